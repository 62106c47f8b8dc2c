//! The life of an export and of its connections.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;

use tempfile::tempdir;

use crate::memory_host::{MemoryHost, export, wait_until};
use crate::raw_nbd::RawNbd;

const EIO: u32 = 5;

#[test]
fn a_connection_keeps_the_generation_that_it_came_under() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut stale = RawNbd::open(&host, "a");
    host.export("a", 2);
    assert_eq!(stale.write(0, &[1; 512]), EIO);
    assert_eq!(RawNbd::open(&host, "a").write(0, &[2; 512]), 0);
}

#[test]
fn a_late_answer_does_not_reach_the_next_connection() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.stall(Some("a"));
    let mut old = RawNbd::open(&host, "a");
    old.send_write(0, &[1; 512]);
    wait_until("the write is in", || host.waiting() == 1);
    host.with(|state| state.frontends.withdraw(export("a", 1).disk));
    assert!(old.is_closed());
    assert!(UnixStream::connect(host.addresses("a").nbd_socket).is_err());

    host.export("a", 2);
    let mut new = RawNbd::open(&host, "a");
    host.stall(None);
    assert_eq!(new.read(0, 512), [0; 512]);
}

#[test]
fn a_disk_is_back_at_its_address_after_a_restart_however_long_the_directory() {
    let dir = tempdir().unwrap();
    let socket_dir = dir.path().join("long".repeat(40));
    for _ in 0..2 {
        let host = MemoryHost::start(&socket_dir);
        assert_eq!(RawNbd::open(&host, "a").write(0, &[1; 512]), 0);
    }
    let mode = fs::metadata(socket_dir.join("a.nbd")).unwrap().permissions().mode();
    assert_eq!(mode & 0o777, 0o660);
    fs::remove_file(tandem_frontend::shortcut(&socket_dir)).unwrap();
}

#[test]
fn a_flood_of_silent_connections_displaces_only_itself() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut established = RawNbd::open(&host, "a");
    let mut flood: Vec<_> = (0..200).map(|_| RawNbd::greet(&host, "a")).collect();
    assert!(flood[0].is_closed());
    assert_eq!(established.write(0, &[1; 512]), 0);
    assert_eq!(RawNbd::open(&host, "a").read(0, 512), [1; 512]);
}
