//! Sockets that outlive the daemon. The test plays systemd, and runs itself again as the daemon.

use std::env;
use std::io::IoSliceMut;
use std::mem::MaybeUninit;
use std::os::fd::OwnedFd;
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::path::Path;
use std::process::{Child, Command, Stdio};

use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tandem_frontend::SocketStore;
use tempfile::tempdir;

use crate::memory_host::{MemoryHost, TIMEOUT, addresses};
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
        let first = Daemon::start(dir.path(), 1, None);
        let stored = receive_socket(&systemd);
        drop(first);

        let client = UnixStream::connect(addresses(dir.path(), "a", 1).nbd_socket).unwrap();
        let _second = Daemon::start(dir.path(), generation, Some(stored));
        assert_eq!(RawNbd::open_on(client).write(0, &[1; 512]), errno);
    }
}

struct Daemon(Child);

impl Daemon {
    fn start(dir: &Path, generation: u64, stored: Option<(String, OwnedFd)>) -> Self {
        let mut command = Command::new("sh");
        command.args(["-c", r#"LISTEN_PID=$$ exec "$0" --exact "$1" 3<&0 </dev/null"#]);
        command.arg(env::current_exe().unwrap()).arg(TEST).current_dir(dir).stdout(Stdio::null());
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
