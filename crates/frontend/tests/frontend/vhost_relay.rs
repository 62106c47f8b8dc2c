//! What a VMM sees when its daemon goes, at each stage of a live migration.

use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::thread;

use tempfile::tempdir;
use vhost::VhostBackend;
use vhost::vhost_user::message::FrontendReq;
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use virtio_bindings::virtio_blk::*;
use vmm_sys_util::sock_ctrl_msg::ScmSocket;

use crate::memory_host::{MemoryHost, TIMEOUT, wait_until};
use crate::raw_vhost::*;

/// Where the relay marks a queue that does not use event indexes.
fn marker(queue: usize) -> u64 {
    used(queue) + 4 + 8 * u64::from(QUEUE_SIZE)
}

fn expect_hangup(vmm: &Frontend) {
    wait_until("the VMM is hung up on", || vmm.get_features().is_err());
}

/// The relay decides anew after each reply, so the second reply shows that it chose to stay.
fn expect_no_hangup(vmm: &Frontend) {
    for _ in 0..2 {
        vmm.get_features().expect("the VMM was hung up on");
    }
}

/// A guest in mid-migration, which has read into `DATA` since its log was last collected.
fn lose_daemon_in_migration() -> (Guest, Frontend, DirtyLog) {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    let log = Guest::begin_migration(&vmm);
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_IN, 0, &[(DATA, 512, WRITABLE)]), VIRTIO_BLK_S_OK);
    drop(host);
    expect_no_hangup(&vmm);
    (guest, vmm, log)
}

#[test]
fn a_running_guest_is_hung_up_on_when_its_daemon_goes() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (_guest, vmm) = Guest::boot(&host, "a");
    drop(host);
    expect_hangup(&vmm);
}

#[test]
fn a_migrating_guest_is_hung_up_on_only_when_its_log_has_been_collected() {
    let (guest, vmm, log) = lose_daemon_in_migration();
    // The daemon might have died between a write to a ring and its mark, so all four are there.
    let rings = [available(0), used(0), available(1), used(1)];
    assert_eq!(log.collect(), [&rings[..], &[header_address(0, 0), DATA]].concat());
    // Then the relay clears its markers, which must get to the destination too.
    wait_until("the markers are cleared", || guest.peek_u16(marker(1)) == 0);
    expect_no_hangup(&vmm);
    assert_eq!(log.collect(), [used(0), used(1)]);
    expect_hangup(&vmm);
}

#[test]
fn a_guest_is_hung_up_on_when_its_migration_is_cancelled() {
    let (_guest, vmm, _log) = lose_daemon_in_migration();
    vmm.set_features(vmm.get_features().unwrap() & !LOG_ALL).unwrap();
    expect_hangup(&vmm);
}

#[test]
fn a_migration_can_end_without_its_daemon() {
    let (guest, mut vmm, log) = lose_daemon_in_migration();
    (0..QUEUES).for_each(|queue| vmm.set_vring_enable(queue, false).unwrap());
    assert_eq!([0, 1].map(|queue| vmm.get_vring_base(queue).unwrap()), [1, 0]);
    assert!(log.collect().contains(&DATA));
    assert_eq!([0, 1].map(|queue| guest.peek_u16(marker(queue))), [0, 0]);
}

#[test]
fn a_stop_that_the_daemon_left_unanswered_is_answered() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
    let _log = Guest::begin_migration(&vmm);
    host.stall(Some("a"));
    guest.submit(0, 0, VIRTIO_BLK_T_FLUSH, 0, &[]);
    wait_until("the request is in", || host.waiting() == 1);
    thread::scope(|scope| {
        let stop = scope.spawn(|| vmm.get_vring_base(0).unwrap());
        thread::sleep(std::time::Duration::from_millis(100));
        drop(host);
        assert_eq!(stop.join().unwrap(), 1);
    });
}

#[test]
fn a_vmm_that_waits_for_its_guest_is_hung_up_on_only_as_it_starts_the_device() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let vmm = negotiate(&host, "a");
    drop(host);
    expect_no_hangup(&vmm);
    vmm.set_features(vmm.get_features().unwrap() & !LOG_ALL).unwrap();
    expect_hangup(&vmm);
}

#[test]
fn a_vmm_that_connects_in_mid_migration_sends_all_memory_again() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut guest = Guest::new();
    guest.migrating = true;
    let vmm = guest.connect(&host, "a");
    assert_eq!(DirtyLog::share(&vmm).collect().len() as u64, MEMORY_BYTES / 4096);
}

#[test]
fn a_source_whose_migration_ended_without_a_relay_runs_on_unmarked() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (mut guest, vmm) = Guest::boot(&host, "a");
    Guest::begin_migration(&vmm);
    drop(vmm);
    assert_ne!(guest.peek_u16(marker(0)), 0);

    let mut vmm = guest.connect(&host, "a");
    guest.start_rings(&mut vmm);
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
    assert_eq!([0, 1].map(|queue| guest.peek_u16(marker(queue))), [0, 0]);
}

#[test]
fn the_relay_waits_for_no_acknowledgement_that_the_daemon_will_not_send() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut vmm = UnixStream::connect(host.addresses("a").vhost_user).unwrap();
    let (need_reply, reply_ack) = (1 | 8, 8);
    let too_early = [FrontendReq::SET_PROTOCOL_FEATURES.into(), need_reply, 8, reply_ack, 0];
    let get_features = [FrontendReq::GET_FEATURES.into(), 1, 0];
    vmm.write_all(too_early.map(u32::to_ne_bytes).as_flattened()).unwrap();
    vmm.write_all(get_features.map(u32::to_ne_bytes).as_flattened()).unwrap();
    vmm.set_read_timeout(Some(TIMEOUT)).unwrap();
    vmm.read_exact(&mut [0; 20]).unwrap();
}

#[test]
fn a_descriptor_that_could_make_the_daemon_wait_never_reaches_it() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (socket, _peer) = UnixStream::pair().unwrap();
    for request in [FrontendReq::SET_VRING_KICK, FrontendReq::SET_VRING_ERR] {
        let vmm = negotiate(&host, "a");
        let message = [request.into(), 1, 8, 0, 0].map(u32::to_ne_bytes);
        Socket(vmm.as_raw_fd()).send_with_fd(message.as_flattened(), socket.as_raw_fd()).unwrap();
        assert!(vmm.get_features().is_err(), "{request:?} took a socket");
    }
}
