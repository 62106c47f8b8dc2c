//! No request reaches the host before its connection has been judged, and the last writer's requests are over.

use std::ffi::OsStr;
use std::fs;
use std::io::{Read, Write};
use std::os::fd::{AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::net::{AddressFamily, SocketAddrUnix, SocketType};
use rustix::process::{
    Pid, PidfdFlags, PidfdGetfdFlags, Signal, kill_process, pidfd_getfd, pidfd_open,
};
use tandem_frontend::{Relay, SocketDirectory, SocketStore};
use tandem_protocol::{Clients, Export, Staying};
use tempfile::{TempDir, tempdir};
use vhost::VhostBackend;
use vhost::vhost_user::Frontend;
use virtio_bindings::virtio_blk::VIRTIO_BLK_T_OUT as OUT;

use crate::killed_relay::{connections_of, relay_command, serve_if_relay};
use crate::memory_host::{MemoryHost, export, wait_until};
use crate::raw_nbd::RawNbd;
use crate::raw_vhost::{self, DATA, QUEUES, negotiate, negotiate_on};
use crate::recognition::{make_mounts_private, run};
use crate::returning::{Guest, restart};
use crate::writers::{NOT_PERMITTED, connected, refusal};

fn shared() -> Export {
    Export { is_shared: true, ..export("a", 1) }
}

/// Changes what a daemon that has gone has left on record.
pub fn edit_record(dir: &TempDir, edit: impl FnOnce(&mut serde_json::Value)) {
    let files = dir.path().read_dir().unwrap().map(|it| it.unwrap().path());
    let path = { files }.find(|it| it.extension().is_some_and(|it| it == "offer")).unwrap();
    let mut record = serde_json::from_slice(&fs::read(&path).unwrap()).unwrap();
    edit(&mut record);
    fs::write(path, record.to_string()).unwrap();
}

fn clients(host: &MemoryHost) -> Clients {
    host.with(|state| state.frontends.next_client_count()).unwrap()
}

/// A host whose relay is a process, as a daemon's is.
struct Daemon {
    host: MemoryHost,
    relay: Pid,
}

impl Daemon {
    fn start(dir: &TempDir, export: Export) -> Self {
        let directory =
            SocketDirectory::open(dir.path().into(), SocketStore::default(), 1).unwrap();
        let (command, before) = (relay_command(), children());
        directory.set_relay(Relay::spawn(command).unwrap());
        let relay = children().into_iter().find(|it| !before.contains(it)).unwrap();
        let host = MemoryHost::start_shard(dir.path(), directory, |_| true);
        host.export_disk(export);
        Self { host, relay }
    }

    /// The old relay hands nothing over until the result is dropped.
    fn restart(self, dir: &TempDir) -> (Self, Stopped) {
        self.host.with(|state| state.frontends.next_client_count());
        let stopped = Stopped::new(self.relay);
        drop(self);
        (Self::start(dir, export("a", 1)), stopped)
    }
}

fn children() -> Vec<Pid> {
    let list = fs::read_to_string("/proc/thread-self/children").unwrap();
    list.split_whitespace().map(|it| Pid::from_raw(it.parse().unwrap()).unwrap()).collect()
}

struct Stopped(Pid);

impl Stopped {
    fn new(pid: Pid) -> Self {
        kill_process(pid, Signal::STOP).unwrap();
        let is_stopped = |it: fs::DirEntry| {
            fs::read_to_string(it.path().join("stat")).is_ok_and(|it| it.contains(") T "))
        };
        wait_until("the relay has stopped", || {
            fs::read_dir(format!("/proc/{pid}/task")).unwrap().flatten().all(is_stopped)
        });
        Self(pid)
    }

    /// Returns once the old relay has nothing left to hand over.
    fn finish(self) {
        let stat = format!("/proc/{}/stat", self.0);
        drop(self);
        wait_until("the old relay has gone", || {
            !fs::read_to_string(&stat).is_ok_and(|it| !it.contains(") Z "))
        });
    }
}

impl Drop for Stopped {
    fn drop(&mut self) {
        kill_process(self.0, Signal::CONT).unwrap();
    }
}

/// A process of this name connects a vhost-user socket, on which the test then speaks. It ends with its input.
fn connect_as(program: &str, host: &MemoryHost) -> (Child, Frontend) {
    let (child, socket) = connect_socket_as(program, host);
    (child, negotiate_on(Frontend::from_stream(socket, QUEUES as u64)))
}

#[allow(unsafe_code)]
fn connect_socket_as(program: &str, host: &MemoryHost) -> (Child, UnixStream) {
    let address = SocketAddrUnix::new(host.addresses("a").vhost_user).unwrap();
    let socket = rustix::net::socket_with(
        AddressFamily::UNIX,
        SocketType::STREAM,
        rustix::net::SocketFlags::CLOEXEC,
        None,
    )
    .unwrap();
    let (fd, mut command) = (socket.as_raw_fd(), Command::new("cat"));
    // SAFETY: between fork and exec this makes one system call, on a descriptor that is open.
    unsafe {
        command.pre_exec(move || Ok(rustix::net::connect(BorrowedFd::borrow_raw(fd), &address)?))
    };
    command.arg0(program).stdin(Stdio::piped());
    // The host must not look at the process before that has its name.
    let child = host.with(move |_| {
        let child = command.spawn().unwrap();
        let command_line = format!("/proc/{}/cmdline", child.id());
        wait_until("it has a command line", || !fs::read(&command_line).unwrap().is_empty());
        child
    });
    (child, socket.into())
}

fn boot(vmm: Frontend) -> (raw_vhost::Guest, Frontend) {
    let mut guest = raw_vhost::Guest::new();
    let mut vmm = guest.set_up(vmm);
    guest.start_rings(&mut vmm);
    guest.poke(DATA, &[7; 512]);
    (guest, vmm)
}

/// Keeps a process's sockets open after its death, as the kernel does while it frees a large guest's memory.
fn keep_descriptors(process: &Guest) -> Vec<OwnedFd> {
    let pid = Pid::from_raw(process.pid().cast_signed()).unwrap();
    let pidfd = pidfd_open(pid, PidfdFlags::empty()).unwrap();
    (3..64).filter_map(|fd| pidfd_getfd(&pidfd, fd, PidfdGetfdFlags::empty()).ok()).collect()
}

/// Returns how many requests the host has been given, once it has heard that their client has gone.
fn waiting_once_abandoned(host: &MemoryHost) -> usize {
    wait_until("the dead client has been cut off, or passed", || {
        host.with(|state| state.frontends.next_abandoned().is_some() || state.waiting.len() > 1)
    });
    host.waiting()
}

#[test]
fn the_next_writers_first_write_waits_for_what_a_killed_guest_has_under_way() {
    for export in [export("a", 1), shared()] {
        let dir = tempdir().unwrap();
        let host = MemoryHost::start(dir.path());
        host.export_disk(export);
        let (mut guest, mut tool) = (connected("qemu", &host), RawNbd::open(&host, "a"));
        host.stall(Some("a"));
        guest.say("aio_write -P 7 0 512");
        wait_until("the guest's write is in", || host.waiting() == 1);
        let _sockets = keep_descriptors(&guest);
        drop(guest);
        tool.send_write(0, &[1; 512]);
        assert_eq!(waiting_once_abandoned(&host), 1);
        host.stall(None);
        assert_eq!((tool.reply(), tool.read(0, 512)), (0, vec![1; 512]));
    }
}

#[test]
fn a_shared_disks_other_writer_waits_for_a_client_that_has_left_although_the_relay_is_silent() {
    serve_if_relay();
    let dir = tempdir().unwrap();
    let Daemon { host, relay } = Daemon::start(&dir, shared());
    let socket = UnixStream::connect(host.addresses("a").vhost_user).unwrap();
    let vmm = negotiate_on(Frontend::from_stream(socket.try_clone().unwrap(), QUEUES as u64));
    let ((guest, _vmm), mut other) = (boot(vmm), connected("qemu", &host));
    assert!(other.can("write"));
    host.stall(Some("a"));
    guest.submit(0, 10, OUT, 0, &[(DATA, 512, 0)]);
    wait_until("the guest's write is in", || host.waiting() == 1);
    let _relay = Stopped::new(relay);
    socket.shutdown(std::net::Shutdown::Both).unwrap();
    other.say("aio_write -P 1 0 512");
    assert_eq!(waiting_once_abandoned(&host), 1);
    // Nothing more is taken from its ring.
    guest.submit(0, 20, OUT, 0, &[(DATA, 512, 0)]);
    host.stall(None);
    other.say("aio_flush");
    assert_eq!(RawNbd::open(&host, "a").read(0, 512), [1; 512]);
}

/// A file over its status shows the kill, and keeps it from ending.
#[test]
fn a_killed_guest_that_is_handed_over_repeats_no_write_after_the_next_writers() {
    serve_if_relay();
    make_mounts_private();
    let dir = tempdir().unwrap();
    let daemon = Daemon::start(&dir, export("a", 1));
    let (mut qemu, vmm) = connect_as("qemu", &daemon.host);
    let (guest, vmm) = boot(vmm);
    let (Daemon { host, .. }, relay) = daemon.restart(&dir);
    guest.submit(0, 10, OUT, 0, &[(DATA, 512, 0)]);
    let status = dir.path().join("status");
    fs::write(&status, "ShdPnd:\t0000000000000100\n").unwrap();
    run(Command::new("mount").arg("--bind").arg(status).arg(format!("/proc/{}/status", qemu.id())));
    assert_eq!(RawNbd::open(&host, "a").write(0, &[1; 512]), 0);
    relay.finish();
    // The daemon answers these after it has taken the hand-over, and has had a turn at the ring.
    let _ = vmm.get_features().and_then(|_| vmm.get_features());
    assert_eq!(guest.completed(0), 0);
    drop(vmm);
    drop(qemu.stdin.take());
    qemu.wait().unwrap();
    assert_eq!(RawNbd::open(&host, "a").read(0, 512), [1; 512]);
}

#[test]
fn a_vmm_that_sets_its_device_up_only_after_a_restart_is_judged_like_a_new_one() {
    serve_if_relay();
    let dir = tempdir().unwrap();
    let daemon = Daemon::start(&dir, export("a", 1));
    let (mut first, late) = (connected("qemu", &daemon.host), negotiate(&daemon.host, "a"));
    let (Daemon { host, .. }, relay) = daemon.restart(&dir);
    relay.finish();
    assert!(first.can("write"));
    let _ = late.set_vring_num(0, 64);
    // It is judged once another thread has read its command line.
    wait_until("it is hung up on", || late.get_features().is_err());
    assert!(refusal(&host).contains(&format!("QEMU process {} has the disk", first.pid())));
}

#[test]
fn two_guests_of_one_manager_that_start_while_no_daemon_runs_do_not_pass_for_one() {
    serve_if_relay();
    let dir = tempdir().unwrap();
    let Daemon { host, relay } = Daemon::start(&dir, export("a", 1));
    let sockets = [(); 2].map(|()| negotiate(&host, "a"));
    drop(host);
    let guests = sockets.map(boot);
    guests.iter().for_each(|(guest, _)| guest.submit(0, 10, OUT, 0, &[(DATA, 512, 0)]));
    let _daemon = Daemon::start(&dir, export("a", 1));
    Stopped(relay).finish();
    let has_written = guests.each_ref().map(|(guest, vmm)| {
        wait_until("it is served or hung up on", || {
            guest.completed(0) == 1 || vmm.get_features().is_err()
        });
        guest.completed(0) == 1
    });
    assert_ne!(has_written[0], has_written[1]);
}

#[test]
fn a_guest_whose_manager_has_exited_keeps_its_place_and_counts_before_it_arrives_again() {
    serve_if_relay();
    let dir = tempdir().unwrap();
    let daemon = Daemon::start(&dir, export("a", 1));
    let (mut manager, vmm) = connect_as("manager", &daemon.host);
    drop(manager.stdin.take());
    manager.wait().unwrap();
    let (guest, vmm) = boot(vmm);
    assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), 0);
    let before = clients(&daemon.host).guest;
    assert!(before.is_some());

    let (daemon, relay) = daemon.restart(&dir);
    let host = &daemon.host;
    assert_eq!(clients(host).guest, before);
    assert_eq!(RawNbd::open(host, "a").write(0, &[1; 512]), NOT_PERMITTED);
    relay.finish();
    assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), 0);
    assert_eq!((clients(host).guest, host.with(|it| it.arrivals)), (before, 1));

    // Its place ends with its socket.
    let (Daemon { host, .. }, relay) = daemon.restart(&dir);
    drop(vmm);
    relay.finish();
    assert!(connected("qemu", &host).can("write"));
}

#[test]
fn an_idle_hidden_guest_still_counts_after_a_restart() {
    let dir = tempdir().unwrap();
    let mut host = MemoryHost::start(dir.path());
    let mut guest = connected("proxy", &host);
    let Export { disk, generation, .. } = export("a", 1);
    let count = move |host: &MemoryHost| {
        host.with(move |it| {
            (it.frontends.guests_of(disk, generation).len(), it.frontends.is_free_to_leave(disk))
        })
    };
    for _ in 0..2 {
        host = restart(host, dir.path(), export("a", 1));
        assert_eq!(count(&host), (1, false));
        assert!(!connected("qemu-io", &host).can("write"));
    }
    assert!(guest.can("write"));
    assert_eq!(count(&host), (1, false));
    drop(guest);
    assert!(count(&host).1);
}

/// The record is made to say that the daemon could not see the guest's process.
#[test]
fn a_guest_out_of_sight_still_counts_after_a_restart_but_keeps_nobody_out() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let guest = connected("proxy", &host);
    drop(host);
    let files = dir.path().read_dir().unwrap().map(|it| it.unwrap().path());
    let record = { files }.find(|it| it.extension().is_some_and(|it| it == "offer")).unwrap();
    let text = fs::read_to_string(&record).unwrap();
    fs::write(record, text.replace(&format!("\"pid\":{}", guest.pid()), "\"pid\":0")).unwrap();
    let host = MemoryHost::start(dir.path());
    assert!(!host.with(|it| it.frontends.is_free_to_leave(export("a", 1).disk)));
    let mut next = connected("qemu", &host);
    assert!(next.can("write") && matches!(clients(&host).staying, Staying::One(_)));
}

#[test]
fn an_idle_guest_still_counts_for_a_daemon_in_another_pid_namespace() {
    for program in ["proxy", "qemu"] {
        let dir = tempdir().unwrap();
        let host = MemoryHost::start(dir.path());
        let mut guest = connected(program, &host);
        drop(host);
        edit_record(&dir, |it| it["pid_namespace"] = "pid:[1]".into());
        let mut host = MemoryHost::start(dir.path());
        for _ in 0..2 {
            assert!(matches!(clients(&host).staying, Staying::One(_)), "{program}");
            host = restart(host, dir.path(), export("a", 1));
        }
        assert!(guest.can("write") && matches!(clients(&host).staying, Staying::One(_)));
        drop(guest);
        assert!(host.with(|it| it.frontends.is_free_to_leave(export("a", 1).disk)));
    }
}

/// Release 0.6.0 notes only the process that has connected.
fn forget_hidden_guests(dir: &TempDir) {
    edit_record(dir, |it| drop(it.as_object_mut().unwrap().remove("hidden").unwrap()));
}

#[test]
fn a_guest_that_the_previous_release_served_keeps_its_disk_from_a_newcomer_that_is_handed_over_first()
 {
    serve_if_relay();
    for has_manager_exited in [false, true] {
        let dir = tempdir().unwrap();
        let Daemon { host, relay } = Daemon::start(&dir, export("a", 1));
        let (mut manager, mut socket) = connect_socket_as("manager", &host);
        if !has_manager_exited {
            // The test is then the manager of both.
            socket = UnixStream::connect(host.addresses("a").vhost_user).unwrap();
        }
        let vmm = negotiate_on(Frontend::from_stream(socket.try_clone().unwrap(), QUEUES as u64));
        let ((guest, _vmm), late) = (boot(vmm), negotiate(&host, "a"));
        assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), 0);
        clients(&host);
        drop(host);
        forget_hidden_guests(&dir);
        drop(manager.stdin.take());
        manager.wait().unwrap();
        let (newcomer, late) = boot(late);
        newcomer.submit(0, 10, OUT, 0, &[(DATA, 512, 0)]);
        // The relay cannot hand the guest over while it waits for the rest of this GET_FEATURES.
        socket.write_all(&1_u32.to_ne_bytes()).unwrap();
        let _daemon = Daemon::start(&dir, export("a", 1));
        wait_until("the newcomer has been handed over", || connections_of(relay) == 1);
        let _ = late.get_features().and_then(|_| late.get_features());
        socket.write_all(&[1_u32, 0].map(u32::to_ne_bytes).concat()).unwrap();
        socket.read_exact(&mut [0; 20]).unwrap();

        wait_until("one is refused", || late.get_features().is_err() || newcomer.completed(0) > 0);
        assert_eq!(newcomer.completed(0), 0);
        assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), 0);
    }
}

#[test]
fn a_guest_of_the_previous_release_whose_rings_are_new_goes_on_once_its_relay_has_nobody_else() {
    serve_if_relay();
    let dir = tempdir().unwrap();
    let Daemon { host, .. } = Daemon::start(&dir, export("a", 1));
    let (guest, _vmm) = boot(negotiate(&host, "a"));
    clients(&host);
    drop(host);
    forget_hidden_guests(&dir);
    let _daemon = Daemon::start(&dir, export("a", 1));
    assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), 0);
}

#[test]
fn a_shared_disk_that_is_migrating_takes_no_second_guest_and_reports_those_that_it_has() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.export_disk(Export { is_migrating: true, ..shared() });
    let mut first = connected("qemu", &host);
    assert!(!connected("qemu", &host).can("write"));
    assert!(refusal(&host).contains("the disk is migrating"));
    assert!(first.can("write") && connected("qemu-io", &host).can("write"));
    assert!(matches!(clients(&host).staying, Staying::One(_)));
    host.export_disk(shared());
    let _second = connected("qemu", &host);
    assert_eq!(clients(&host).staying, Staying::Several);
}

/// A small file system over a folder.
struct Mounted(TempDir);

impl Mounted {
    fn new() -> Self {
        make_mounts_private();
        let mounted = Self(tempdir().unwrap());
        mounted.mount("size=1M");
        mounted
    }

    fn mount(&self, options: impl AsRef<OsStr>) {
        run(Command::new("mount")
            .args(["-t", "tmpfs", "-o"])
            .arg(options)
            .arg("run")
            .arg(self.path()));
    }

    /// The kernel refuses this while the daemon has a record open for writing.
    fn make_read_only(&self) {
        let mut mount = Command::new("mount");
        mount.args(["-o", "remount,ro"]).arg(self.path());
        wait_until("the folder is read-only", || mount.status().unwrap().success());
    }

    fn path(&self) -> &Path {
        self.0.path()
    }
}

impl Drop for Mounted {
    fn drop(&mut self) {
        run(Command::new("umount").arg("--lazy").arg(self.path()));
    }
}

#[test]
fn a_guest_that_connects_while_the_folder_is_full_is_known_after_a_restart() {
    let dir = Mounted::new();
    let (host, filler) = (MemoryHost::start(dir.path()), dir.path().join("filler"));
    assert!(fs::write(&filler, vec![0; 2 << 20]).is_err());
    let mut guest = connected("qemu", &host);
    assert!(guest.can("write"));
    host.with(|state| state.frontends.next_client_count());
    fs::remove_file(filler).unwrap();
    let host = restart(host, dir.path(), export("a", 1));
    assert_eq!(RawNbd::open(&host, "a").write(0, &[1; 512]), NOT_PERMITTED);
}

#[test]
fn a_new_writer_waits_until_its_place_is_on_record() {
    let dir = Mounted::new();
    let host = MemoryHost::start(dir.path());
    dir.make_read_only();
    let mut tool = RawNbd::open(&host, "a");
    tool.send_write(0, &[1; 512]);
    wait_until("the record has failed", || {
        host.with(|it| it.frontends.next_unrecorded().is_some())
    });
    assert_eq!(RawNbd::open(&host, "a").read(0, 512), [0; 512]);
    dir.mount("remount,rw");
    host.export("a", 1);
    assert_eq!((tool.reply(), tool.read(0, 512)), (0, vec![1; 512]));
}

#[test]
fn a_guest_that_is_on_record_goes_on_after_a_restart_although_nothing_can_be_recorded() {
    let dir = Mounted::new();
    let host = MemoryHost::start(dir.path());
    let mut guest = connected("qemu", &host);
    let host = restart(host, dir.path(), export("a", 1));
    dir.make_read_only();
    let _reader = RawNbd::open(&host, "a");
    guest.say("aio_write -P 7 0 512");
    wait_until("it has written", || RawNbd::open(&host, "a").read(0, 512) == [7; 512]);
}
