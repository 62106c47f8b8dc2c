//! A migrating guest's relay is a process here, and is killed in the midst of its work.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::{Duration, Instant};
use std::{env, fs, io, thread};

use parking_lot::Mutex;
use rustix::process::{Pid, Signal, kill_process};
use tandem_frontend::{Relay, SocketDirectory, SocketStore};
use tempfile::{TempDir, tempdir};
use vhost::VhostBackend;
use vhost::vhost_user::Frontend;
use virtio_bindings::virtio_blk::{VIRTIO_BLK_S_OK, VIRTIO_BLK_T_IN};

use crate::memory_host::{MemoryHost, wait_until};
use crate::raw_vhost::*;

const IS_RELAY: &str = "TANDEM_TEST_IS_RELAY";
const HAS_SPARES: &str = "TANDEM_TEST_HAS_SPARES";
const KILLS: usize = 40;

/// In a relay that [`relay_command`] has started, this does not return.
pub fn serve_if_relay() {
    if env::var_os(IS_RELAY).is_some() {
        let command = relay_command();
        let spare = env::var_os(HAS_SPARES).map(|_| &command as _);
        std::process::exit(Relay::serve_with_spares(io::stdin(), spare).is_err().into());
    }
}

/// It runs the calling test again, and has the argument by which a daemon knows a relay.
pub fn relay_command() -> impl Fn() -> Command + Send + Sync + 'static {
    let test = thread::current().name().unwrap().to_owned();
    move || {
        let mut command = Command::new(env::current_exe().unwrap());
        command.args(["--exact", &test, "vhost-relay"]).env(IS_RELAY, "").stdout(Stdio::null());
        command
    }
}

pub fn connections_of(relay: impl std::fmt::Display) -> usize {
    let threads = fs::read_dir(format!("/proc/{relay}/task")).unwrap().flatten();
    let names = threads.flat_map(|it| fs::read_to_string(it.path().join("comm")));
    names.filter(|it| it.trim() == Relay::CONNECTION_THREAD).count()
}

/// The relays of a daemon.
#[derive(Clone, Default)]
struct Relays(Arc<Mutex<Vec<Child>>>);

impl Relays {
    /// In a relay, this does not return.
    fn start() -> (Self, TempDir, SocketDirectory) {
        Self::start_with(None)
    }

    fn start_with(variable: Option<&'static str>) -> (Self, TempDir, SocketDirectory) {
        serve_if_relay();
        let (relays, command) = (Self::default(), relay_command());
        let started = relays.clone();
        let relay = Relay::start(move |socket| {
            let child = command().envs(variable.map(|it| (it, ""))).stdin(socket).spawn();
            child.map(|child| started.0.lock().push(child))
        });
        let dir = tempdir().unwrap();
        let directory =
            SocketDirectory::open(dir.path().into(), SocketStore::default(), 1).unwrap();
        directory.set_relay(relay.unwrap());
        (relays, dir, directory)
    }

    fn connections(&self) -> usize {
        connections_of(self.0.lock().last().unwrap().id())
    }

    fn kill(&self) {
        let mut relay = self.0.lock().pop().unwrap();
        relay.kill().unwrap();
        relay.wait().unwrap();
    }
}

fn start_host(socket_dir: &Path, directory: &SocketDirectory) -> MemoryHost {
    let host = MemoryHost::start_shard(socket_dir, directory.clone(), |_| true);
    host.export("a", 1);
    host
}

/// Reads, and then stops the device and starts it again, as a guest does that loads its driver anew.
/// A reply that is lost, repeated or out of place fails or hangs this.
fn read_and_restart(guest: &mut Guest, mut vmm: Frontend, log: &DirtyLog) -> Frontend {
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_IN, 0, &[(DATA, 512, WRITABLE)]), VIRTIO_BLK_S_OK);
    let bases = [0, 1].map(|queue| vmm.get_vring_base(queue).unwrap());
    assert_eq!(bases, [guest.completed(0).into(), 0]);
    assert!(log.collect().contains(&DATA));
    (guest.inflight, guest.migrating) = (None, true);
    vmm = guest.set_up(vmm);
    guest.start_rings(&mut vmm);
    vmm
}

#[test]
fn a_migrating_guest_keeps_its_connection_whatever_message_its_relay_has_in_hand() {
    let (relays, dir, directory) = Relays::start();
    let host = start_host(dir.path(), &directory);
    let (mut guest, mut vmm) = Guest::boot(&host, "a");
    let log = Guest::begin_migration(&vmm);
    let (rounds, is_over) = (Arc::new(AtomicUsize::new(0)), Arc::new(AtomicBool::new(false)));
    let (done, must_end) = (rounds.clone(), is_over.clone());
    let driver = thread::spawn(move || {
        while !must_end.load(Ordering::SeqCst) {
            vmm = read_and_restart(&mut guest, vmm, &log);
            done.fetch_add(1, Ordering::SeqCst);
        }
    });
    for _ in 0..KILLS {
        let wanted = rounds.load(Ordering::SeqCst) + 2;
        wait_until("the VMM goes on", || {
            assert!(!driver.is_finished(), "the VMM has lost its connection");
            rounds.load(Ordering::SeqCst) >= wanted
        });
        thread::sleep(Duration::from_micros(fastrand::u64(..5000)));
        relays.kill();
    }
    is_over.store(true, Ordering::SeqCst);
    driver.join().unwrap();
}

/// The daemons share a keeper, as they share systemd's store. So one kill hits both ends of the hand-over.
#[test]
fn a_migrating_guest_keeps_its_connection_if_its_relay_is_killed_as_it_hands_over() {
    let (relays, dir, directory) = Relays::start();
    let mut host = start_host(dir.path(), &directory);
    let (mut guest, mut vmm) = Guest::boot(&host, "a");
    let log = Guest::begin_migration(&vmm);
    for _ in 0..KILLS {
        drop(host);
        host = start_host(dir.path(), &directory);
        let began = Instant::now();
        // The hand-over has two connections, and may be over before they are seen.
        while relays.connections() < 2 && began.elapsed() < Duration::from_millis(100) {}
        thread::sleep(Duration::from_micros(fastrand::u64(..3000)));
        relays.kill();
        vmm = read_and_restart(&mut guest, vmm, &log);
    }
}

#[test]
fn a_migrating_guest_keeps_its_connection_if_an_heir_is_killed_as_it_takes_over() {
    let (relays, dir, directory) = Relays::start();
    let host = start_host(dir.path(), &directory);
    let (mut guest, mut vmm) = Guest::boot(&host, "a");
    let log = Guest::begin_migration(&vmm);
    for _ in 0..KILLS {
        relays.kill();
        wait_until("there is an heir", || !relays.0.lock().is_empty());
        while relays.connections() == 0 {}
        relays.kill();
        vmm = read_and_restart(&mut guest, vmm, &log);
    }
}

/// The one process that a relay has started.
fn spare_of(relay: impl std::fmt::Display) -> Pid {
    let find = || {
        let threads = fs::read_dir(format!("/proc/{relay}/task")).unwrap().flatten();
        let lists = threads.flat_map(|it| fs::read_to_string(it.path().join("children")));
        lists.collect::<String>().trim().parse().ok().and_then(Pid::from_raw)
    };
    wait_until("the relay has a spare", || find().is_some());
    find().unwrap()
}

#[test]
fn a_migrating_guest_keeps_its_connection_if_its_relays_are_killed_while_no_daemon_runs() {
    for begins_without_daemon in [false, true] {
        let (relays, dir, directory) = Relays::start_with(Some(HAS_SPARES));
        let mut daemon = Some((start_host(dir.path(), &directory), directory));
        let (mut guest, vmm) = Guest::boot(&daemon.as_ref().unwrap().0, "a");
        daemon.take_if(|_| begins_without_daemon);
        let log = Guest::begin_migration(&vmm);
        drop(daemon);

        let first = spare_of(relays.0.lock()[0].id());
        relays.kill();
        vmm.get_features().unwrap();
        spare_of(first);
        kill_process(first, Signal::KILL).unwrap();
        vmm.get_features().unwrap();

        let host = MemoryHost::start(dir.path());
        read_and_restart(&mut guest, vmm, &log);
        drop(host);
    }
}

#[test]
fn a_spare_ends_with_its_migration() {
    let (relays, dir, directory) = Relays::start_with(Some(HAS_SPARES));
    let host = start_host(dir.path(), &directory);
    let (_guest, vmm) = Guest::boot(&host, "a");
    Guest::begin_migration(&vmm);
    let spare = spare_of(relays.0.lock()[0].id());
    vmm.set_features(vmm.get_features().unwrap() & !LOG_ALL).unwrap();
    assert!(!Path::new(&format!("/proc/{spare}")).exists());
}
