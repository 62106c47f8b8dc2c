//! Sockets that outlive the daemon. The test plays systemd, and runs itself again as the daemon.

use std::env;
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::{UnixDatagram, UnixListener, UnixStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tandem_frontend::{Addresses, SocketStore};
use tandem_log::DiskId;
use tandem_protocol::{Export, MOST_DISKS_ON_HOST};
use tempfile::tempdir;

use crate::memory_host::{MemoryHost, TIMEOUT, addresses, export};
use crate::raw_nbd::RawNbd;

const TEST: &str =
    "systemd::a_client_that_waits_through_a_restart_is_served_only_by_its_attachment";
const GENERATION: &str = "TANDEM_TEST_GENERATION";

#[test]
fn a_client_that_waits_through_a_restart_is_served_only_by_its_attachment() {
    if let Ok(generation) = env::var(GENERATION) {
        let host = MemoryHost::start_empty(Path::new("."), SocketStore::from_systemd());
        host.export("a", generation.parse().unwrap());
        return std::thread::sleep(TIMEOUT);
    }
    for (generation, errno) in [(1, 0), (2, libc::EIO as u32)] {
        let dir = tempdir().unwrap();
        let systemd = UnixDatagram::bind(dir.path().join("notify")).unwrap();
        systemd.set_read_timeout(Some(TIMEOUT)).unwrap();
        let first = Daemon::start(TEST, dir.path(), 1, None);
        let stored = receive_socket(&systemd);
        drop(first);

        let client = UnixStream::connect(addresses(dir.path(), "a", 1).nbd_socket).unwrap();
        let _second = Daemon::start(TEST, dir.path(), generation, Some(stored));
        assert_eq!(RawNbd::open_on(client).write(0, &[1; 512]), errno);
    }
}

const MANY_DISKS: &str =
    "systemd::a_silent_systemd_holds_no_export_up_and_gets_no_more_names_than_it_can_pass_on";

#[test]
fn a_silent_systemd_holds_no_export_up_and_gets_no_more_names_than_it_can_pass_on() {
    let disk =
        |number: usize| Export { disk: DiskId(number as u64), ..export(&format!("d{number}"), 1) };
    if env::var(GENERATION).is_ok() {
        let limit = getrlimit(Resource::Nofile);
        setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }).unwrap();
        let host = MemoryHost::start_empty(Path::new("."), SocketStore::from_systemd());
        (1..=MOST_DISKS_ON_HOST + 200).for_each(|number| host.export_disk(disk(number)));
        host.with(|state| state.frontends.withdraw(DiskId(1)));
        UnixDatagram::unbound().unwrap().send_to(&[], "exported").unwrap();
        return std::thread::sleep(TIMEOUT);
    }
    let dir = tempdir().unwrap();
    let [systemd, exported] = ["notify", "exported"].map(|name| {
        let socket = UnixDatagram::bind(dir.path().join(name)).unwrap();
        socket.set_read_timeout(Some(3 * TIMEOUT)).unwrap();
        socket
    });
    let _daemon = Daemon::start(MANY_DISKS, dir.path(), 1, None);
    exported.recv(&mut []).unwrap();
    let Export { name, disk: id, generation, .. } = disk(MOST_DISKS_ON_HOST + 200);
    let last = Addresses::of_attachment(dir.path(), &name, id, generation);
    let client = UnixStream::connect(last.nbd_socket).unwrap();
    assert_eq!(RawNbd::open_on(client).write(0, &[1; 512]), 0);

    let next_name = || {
        let mut text = [0; 256];
        let len = systemd.recv(&mut text).unwrap();
        Some(
            str::from_utf8(&text[..len])
                .unwrap()
                .strip_prefix("FDSTORE=1\nFDNAME=")?
                .trim()
                .to_owned(),
        )
    };
    let names = Vec::from_iter(std::iter::from_fn(next_name));
    assert!(names.len() >= 4 * MOST_DISKS_ON_HOST);
    assert!(format!("LISTEN_FDNAMES={}", names.join(":")).len() < 128 << 10);
}

#[test]
fn a_kept_socket_whose_file_has_been_replaced_is_not_used() {
    let dir = tempdir().unwrap();
    let systemd = UnixDatagram::bind(dir.path().join("notify")).unwrap();
    systemd.set_read_timeout(Some(TIMEOUT)).unwrap();
    let first = Daemon::start(TEST, dir.path(), 1, None);
    let (name, socket) = receive_socket(&systemd);
    (0..3).for_each(|_| drop(receive_socket(&systemd)));
    drop(first);
    let path = addresses(dir.path(), "a", 1).nbd_socket;
    std::fs::remove_file(&path).unwrap();
    drop(UnixListener::bind(&path).unwrap());

    let _second = Daemon::start(TEST, dir.path(), 1, Some((name.clone(), socket)));
    systemd.recv(&mut []).unwrap();
    assert_eq!(receive_socket(&systemd).0, name);
    assert_eq!(RawNbd::open_on(UnixStream::connect(path).unwrap()).write(0, &[1; 512]), 0);
}

struct Daemon(Child);

impl Daemon {
    fn start(test: &str, dir: &Path, generation: u64, stored: Option<(String, OwnedFd)>) -> Self {
        let mut command = Command::new("sh");
        command.args(["-c", r#"LISTEN_PID=$$ exec "$0" --exact "$1" 3<&0 </dev/null"#]);
        command.arg(env::current_exe().unwrap()).arg(test).current_dir(dir).stdout(Stdio::null());
        command.env(GENERATION, generation.to_string()).env("NOTIFY_SOCKET", dir.join("notify"));
        if let Some((name, socket)) = stored {
            command.env("LISTEN_FDS", "1").env("LISTEN_FDNAMES", name).stdin(socket);
        }
        Self(command.spawn().unwrap())
    }
}

impl Drop for Daemon {
    fn drop(&mut self) {
        self.0.kill().unwrap();
        self.0.wait().unwrap();
    }
}

/// The name and the descriptor in the next message to the store.
fn receive_socket(systemd: &UnixDatagram) -> (String, OwnedFd) {
    let (mut text, mut space) = ([0; 256], [MaybeUninit::uninit(); 64]);
    let mut files = RecvAncillaryBuffer::new(&mut space);
    let buffers = &mut [IoSliceMut::new(&mut text)];
    let len = recvmsg(systemd, buffers, &mut files, RecvFlags::CMSG_CLOEXEC).unwrap().bytes;
    let name = str::from_utf8(&text[..len]).unwrap().strip_prefix("FDSTORE=1\nFDNAME=").unwrap();
    let Some(RecvAncillaryMessage::ScmRights(mut sockets)) = files.drain().next() else {
        panic!("{name} came without a socket");
    };
    (name.trim().into(), sockets.next().unwrap())
}
