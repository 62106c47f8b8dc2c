//! The life of an export and of its connections.

use std::fs;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use tandem_frontend::{Addresses, SocketStore, until_next_tick};
use tandem_log::DiskId;
use tandem_protocol::Export;
use tempfile::tempdir;

use crate::memory_host::{MemoryHost, addresses, export, open_directory, wait_until};
use crate::raw_nbd::{READ, RawNbd, header};

const EIO: u32 = 5;

/// The number of clients, if it has changed since the last call.
fn client_count(host: &MemoryHost) -> Option<usize> {
    host.with(|state| state.frontends.next_client_count()).map(|clients| clients.count)
}

/// Whether a process that starts now can write at the fixed address of `a`.
pub fn a_new_process_can_write(dir: &Path) -> bool {
    std::thread::sleep(until_next_tick());
    let mut qemu = Command::new("qemu-io");
    qemu.args(["-f", "raw", "-c", "write 0 512", &Addresses::fixed(dir, "a").nbd_uri]);
    qemu.output().unwrap().status.success()
}

fn restart(host: MemoryHost, dir: &Path) -> MemoryHost {
    drop(host);
    MemoryHost::start_empty(dir, SocketStore::default())
}

#[test]
fn an_attachments_address_gives_only_errors_under_a_later_one_even_after_a_restart() {
    let dir = tempdir().unwrap();
    let host = restart(MemoryHost::start(dir.path()), dir.path());
    host.export("a", 3);
    assert_eq!(RawNbd::open_at(&addresses(dir.path(), "a", 1)).write(0, &[1; 512]), EIO);
    assert_eq!(RawNbd::open(&host, "a").read(0, 512), [0; 512]);
}

#[test]
fn stale_clients_that_hold_all_they_can_do_not_starve_the_rightful_one() {
    for connect_before_the_end in [false, true] {
        let dir = tempdir().unwrap();
        let host = MemoryHost::start(dir.path());
        let connect = || [(); 2].map(|()| RawNbd::open_at(&addresses(dir.path(), "a", 1)));
        let early = connect_before_the_end.then(connect);
        host.export("a", 3);
        host.stall(Some("a"));
        let mut stale = early.unwrap_or_else(connect);
        stale.iter_mut().for_each(|it| it.send(&header(READ, 0, 20 << 20).repeat(2)));
        wait_until("the stale reads are in", || host.waiting() == 4);

        let mut rightful = RawNbd::open(&host, "a");
        rightful.send(&header(READ, 0, 1 << 20));
        wait_until("the rightful read is in", || host.waiting() == 5);
    }
}

#[test]
fn the_fixed_address_serves_only_processes_younger_than_the_attachment() {
    let dir = tempdir().unwrap();
    let (host, fixed) = (MemoryHost::start(dir.path()), Addresses::fixed(dir.path(), "a"));
    assert!(a_new_process_can_write(dir.path()));
    // With no earlier attachment on record, this process might be a guest whose record was lost.
    assert!(RawNbd(UnixStream::connect(&fixed.nbd_socket).unwrap()).is_closed());

    host.export("a", 2);
    assert_eq!(RawNbd::open_at(&fixed).write(0, &[1; 512]), EIO);
    assert!(a_new_process_can_write(dir.path()));
}

#[test]
fn a_withdrawn_disk_gives_errors_until_its_guests_have_long_gone() {
    let dir = tempdir().unwrap();
    let host = restart(MemoryHost::start(dir.path()), dir.path());
    let expire = |after| host.with(move |state| state.frontends.expire(Instant::now() + after));
    host.withdraw("a");
    expire(Duration::from_secs(60));
    let mut stale = RawNbd::open_at(&addresses(dir.path(), "a", 1));
    expire(Duration::from_secs(3600));
    assert_eq!(stale.write(0, &[1; 512]), EIO);

    drop(stale);
    wait_until("nothing is left", || {
        expire(Duration::from_secs(3600));
        fs::read_dir(dir.path()).unwrap().count() == 0
    });
}

#[test]
fn stale_guests_are_not_counted_as_clients_and_cannot_keep_one_out() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let _stale: Vec<_> = (0..128).map(|_| RawNbd::open(&host, "a")).collect();
    assert_eq!(client_count(&host), Some(128));
    host.export("a", 2);
    assert_eq!(client_count(&host), Some(0));
    assert_eq!(RawNbd::open(&host, "a").write(0, &[1; 512]), 0);
}

#[test]
fn an_idle_nbd_client_counts_through_restarts_until_it_exits() {
    let dir = tempdir().unwrap();
    let mut host = MemoryHost::start(dir.path());
    let mut qemu = Command::new("qemu-io");
    qemu.args(["-f", "raw", &addresses(dir.path(), "a", 1).nbd_uri]);
    let mut qemu = qemu.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
    // It prompts once it has connected.
    qemu.stdout.as_mut().unwrap().read_exact(&mut [0; 8]).unwrap();
    wait_until("it has connected", || client_count(&host) == Some(1));
    for _ in 0..2 {
        host = restart(host, dir.path());
        host.export("a", 1);
        assert_eq!(client_count(&host), Some(1));
    }
    qemu.kill().unwrap();
    qemu.wait().unwrap();
    wait_until("its exit is seen", || client_count(&host) == Some(0));
}

#[test]
fn a_client_that_has_come_back_after_a_restart_counts_only_while_it_is_connected() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let _broken = RawNbd::open(&host, "a");
    assert_eq!(client_count(&host), Some(1));
    let host = restart(host, dir.path());
    host.export("a", 1);
    let again = RawNbd::open(&host, "a");
    assert_eq!(client_count(&host), Some(1));
    drop(again);
    wait_until("the hang-up is seen", || client_count(&host) == Some(0));
}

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
    drop(old);
    wait_until("the hang-up is seen", || client_count(&host) == Some(0));
    host.withdraw("a");
    assert_eq!(fs::read_dir(dir.path()).unwrap().count(), 0);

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

/// The shards of the odd and of the even disks. `a` is odd, and `b` is even.
fn two_shards(dir: &Path) -> [MemoryHost; 2] {
    let directory = open_directory(dir, SocketStore::default(), 2);
    let shards: [fn(DiskId) -> bool; 2] = [|disk| disk.0 % 2 == 1, |disk| disk.0 % 2 == 0];
    shards.map(|serves| MemoryHost::start_shard(dir, directory.clone(), serves))
}

#[test]
fn after_a_restart_each_shard_knows_only_its_own_former_exports() {
    let dir = tempdir().unwrap();
    MemoryHost::start(dir.path()).export("b", 1);
    let former = two_shards(dir.path()).map(|shard| {
        shard.with(|state| Vec::from_iter(state.frontends.former_exports().into_keys()))
    });
    assert_eq!(former, ["a", "b"].map(|name| vec![export(name, 1).disk]));
}

#[test]
fn a_removed_disk_leaves_the_fixed_address_to_its_namesake_on_another_shard() {
    for is_withdrawn in [false, true] {
        let dir = tempdir().unwrap();
        let [old, new] = two_shards(dir.path());
        old.export("a", 1);
        new.export_disk(Export { disk: DiskId(2), ..export("a", 1) });
        assert_eq!(RawNbd::open_at(&Addresses::fixed(dir.path(), "a")).write(0, &[1; 512]), EIO);
        if is_withdrawn {
            old.withdraw("a");
        }
        wait_until("the removed disk's addresses are closed", || {
            old.with(|state| state.frontends.expire(Instant::now() + Duration::from_secs(3600)));
            !addresses(dir.path(), "a", 1).nbd_socket.exists()
        });
        assert!(a_new_process_can_write(dir.path()));
    }
}

#[test]
fn a_shard_that_sleeps_hears_that_its_former_export_has_a_namesake() {
    let dir = tempdir().unwrap();
    drop(MemoryHost::start(dir.path()));
    let stale = addresses(dir.path(), "a", 1);
    // Another thread closes the first host's listeners, which a process's end would do at once.
    wait_until("nothing listens", || UnixStream::connect(&stale.nbd_socket).is_err());
    let [old, new] = two_shards(dir.path());
    old.with(|_| ());
    new.export_disk(Export { disk: DiskId(2), ..export("a", 1) });
    wait_until("it listens", || UnixStream::connect(&stale.nbd_socket).is_ok());
    assert_eq!(RawNbd::open_at(&stale).write(0, &[1; 512]), EIO);
}

/// It runs itself again, in the environment that systemd gives the daemon.
#[test]
fn under_the_packaged_unit_a_long_address_avoids_the_private_tmp() {
    if std::env::var_os("RUNTIME_DIRECTORY").is_some_and(|it| it == "/run/tandem") {
        let socket = Addresses::fixed(Path::new(&"/d".repeat(100)), "a").nbd_socket;
        return assert!(socket.starts_with("/run/tandem"), "{socket:?}");
    }
    let mut again = Command::new(std::env::current_exe().unwrap());
    again.arg("under_the_packaged_unit").env("RUNTIME_DIRECTORY", "/run/tandem");
    let said = String::from_utf8(again.output().unwrap().stdout).unwrap();
    assert!(said.contains("ok. 1 passed"), "{said}");
}
