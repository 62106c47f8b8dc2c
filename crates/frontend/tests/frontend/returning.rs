//! Idle NBD guests, which have no connection after a restart until their next request.

use std::io::{Read, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use tandem_frontend::{Addresses, NotAdmitted, Qemu, SocketStore};
use tandem_log::DiskId;
use tandem_protocol::Export;
use tempfile::tempdir;

use crate::memory_host::{MemoryHost, export, wait_until};

/// A `qemu-io` that the host takes for a QEMU. It ends with its input.
pub struct Guest {
    child: Child,
}

impl Guest {
    pub fn start() -> Self {
        Self::named("qemu")
    }

    /// The host takes this one for the program of that name.
    pub fn named(program: &str) -> Self {
        let mut command = Command::new("qemu-io");
        let mut child =
            command.arg0(program).stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        until_prompt(&mut child);
        Self { child }
    }

    pub fn pid(&self) -> u32 {
        self.child.id()
    }

    fn qemu(&self) -> Qemu {
        let stat = std::fs::read_to_string(format!("/proc/{}/stat", self.pid())).unwrap();
        let started: u64 = stat.split(' ').nth(21).unwrap().parse().unwrap();
        let process = serde_json::json!({"pid": self.pid(), "started": started});
        Qemu::recognise(serde_json::from_value(process).unwrap()).unwrap()
    }

    pub fn say(&mut self, line: &str) -> String {
        self.child.stdin.as_mut().unwrap().write_all(format!("{line}\n").as_bytes()).unwrap();
        until_prompt(&mut self.child)
    }

    pub fn connect(&mut self, addresses: &Addresses) {
        let server = format!("server.type=unix,server.path={}", addresses.nbd_socket.display());
        self.say(&format!("open -o driver=nbd,{server},reconnect-delay=60"));
    }

    pub fn open(&mut self, addresses: &Addresses) {
        self.connect(addresses);
        assert!(self.can("write"));
    }

    pub fn can(&mut self, verb: &str) -> bool {
        self.say(&format!("{verb} 0 512")).contains("512/512")
    }

    fn ask_in(&self, host: &MemoryHost, export: Export) -> Result<(), NotAdmitted> {
        let qemu = self.qemu();
        host.with(move |it| {
            it.frontends.admit_guest(export.disk, export.generation, qemu).map(drop)
        })
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        self.child.kill().and_then(|()| self.child.wait()).unwrap();
    }
}

fn until_prompt(child: &mut Child) -> String {
    let (mut output, mut byte) = (Vec::new(), [0]);
    while !output.ends_with(b"> ") {
        child.stdout.as_mut().unwrap().read_exact(&mut byte).unwrap();
        output.extend(byte);
    }
    String::from_utf8(output).unwrap()
}

/// Has the host record its clients first, as a daemon does after each poll.
pub fn restart(host: MemoryHost, dir: &Path, export: Export) -> MemoryHost {
    host.with(|state| state.frontends.next_client_count());
    drop(host);
    let host = MemoryHost::start_empty(dir, SocketStore::default());
    host.export_disk(export);
    host
}

#[test]
fn a_guest_that_was_forced_out_is_remembered_through_later_attachments_until_it_exits() {
    let dir = tempdir().unwrap();
    let (host, mut old) = (MemoryHost::start(dir.path()), Guest::start());
    old.open(&host.addresses("a"));
    let host = restart(host, dir.path(), export("a", 3));
    let expire = || host.with(|it| it.frontends.expire(Instant::now() + Duration::from_secs(3600)));
    let namesake = Export { disk: DiskId(1), ..export("a", 1) };
    for later in [export("a", 4), namesake] {
        host.withdraw("a");
        expire();
        host.export_disk(later.clone());
        assert!(matches!(old.ask_in(&host, later), Err(NotAdmitted::Stale(_))));
    }

    drop(old);
    host.with(|state| state.frontends.withdraw(DiskId(1)));
    wait_until("nothing is left", || {
        expire();
        dir.path().read_dir().unwrap().count() == 0
    });
}

#[test]
fn every_guest_that_has_hot_plugged_a_shared_disk_has_it_after_a_restart() {
    let (dir, mut guests) = (tempdir().unwrap(), [Guest::start(), Guest::start()]);
    let (host, shared) =
        (MemoryHost::start(dir.path()), Export { is_shared: true, ..export("a", 2) });
    host.export_disk(shared.clone());
    for guest in &mut guests {
        guest.ask_in(&host, shared.clone()).unwrap();
        guest.open(&Addresses::fixed(dir.path(), "a"));
    }
    let _host = restart(host, dir.path(), shared);
    assert_eq!(guests.map(|mut it| it.can("write")), [true; 2]);
}

#[test]
fn a_guest_whose_disk_has_become_read_only_still_reads_it_after_a_restart() {
    let dir = tempdir().unwrap();
    let (host, mut guest) = (MemoryHost::start(dir.path()), Guest::start());
    guest.open(&host.addresses("a"));
    let _host = restart(host, dir.path(), Export { refuses_writes: true, ..export("a", 1) });
    assert!(guest.can("read"));
    assert!(guest.say("write 0 512").contains("not permitted"));
}
