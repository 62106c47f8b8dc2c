//! What a VMM sees when its daemon goes and another comes, at each stage of a live migration. The
//! tests in `lab/e2e/tests/guests` do the same to QEMU itself.

use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::{UnixListener, UnixStream};
use std::thread;
use std::time::Duration;

use tandem_frontend::{Addresses, SocketStore};
use tandem_protocol::{Export, Generation, Time};
use tempfile::{TempDir, tempdir};
use vhost::vhost_user::message::{FrontendReq, VhostUserConfigFlags};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_blk::*;
use virtio_bindings::virtio_config::VIRTIO_F_VERSION_1;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;
use vmm_sys_util::sock_ctrl_msg::ScmSocket;

use crate::memory_host::{DISK_BYTES, MemoryHost, TIMEOUT, export, wait_until};
use crate::raw_vhost::*;

/// Where the relay marks a queue that does not use event indexes.
fn marker(queue: usize) -> u64 {
    used(queue) + 4 + 8 * u64::from(QUEUE_SIZE)
}

fn read_into(guest: &Guest, address: u64) -> u32 {
    guest.ask(0, VIRTIO_BLK_T_IN, 0, &[(address, 512, WRITABLE)])
}

fn wait_for_client(host: &MemoryHost) {
    let has_one = || host.with(|state| state.frontends.next_client_count().map(|it| it.count));
    wait_until("the relay has found the daemon", || has_one() == Some(1));
}

/// A guest in mid-migration, which has read into `DATA` since its log was last collected.
fn lose_daemon_in_migration() -> (TempDir, Guest, Frontend, DirtyLog) {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    let log = Guest::begin_migration(&vmm);
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
    drop(host);
    vmm.get_features().unwrap();
    (dir, guest, vmm, log)
}

#[test]
fn a_running_guest_keeps_its_connection_through_any_number_of_daemons() {
    let dir = tempdir().unwrap();
    let mut host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    for done in 0..20 {
        drop(host);
        guest.submit(0, 0, VIRTIO_BLK_T_FLUSH, 0, &[]);
        host = MemoryHost::start(dir.path());
        wait_until("the request completes", || guest.completed(0) == done + 1);
    }
    // The daemon still hears the VMM, and has one connection from it.
    assert_eq!(vmm.get_vring_base(0).unwrap(), 20);
    wait_for_client(&host);
}

#[test]
fn the_last_daemons_relay_ends_once_it_has_handed_its_connections_over() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, _vmm) = Guest::boot(&host, "a");
    drop(host);
    let _host = MemoryHost::start(dir.path());
    wait_until("one relay is left", || crate::memory_host::relays_in(dir.path()) == 1);
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
}

#[test]
fn a_migrating_guest_is_served_by_the_next_daemon_and_its_log_is_whole() {
    let (dir, guest, _vmm, log) = lose_daemon_in_migration();
    let host = MemoryHost::start(dir.path());
    assert_eq!(read_into(&guest, 2 * DATA), VIRTIO_BLK_S_OK);
    host.with(|_| ());
    // The daemon might have died between a write to a ring and its mark, so all four are there.
    let rings = [available(0), used(0), available(1), used(1)];
    assert_eq!(log.collect(), [&rings[..], &[header_address(0, 0), DATA, 2 * DATA]].concat());
    assert_ne!(guest.peek_u16(marker(0)), 0, "the new relay may be killed too");
}

#[test]
fn a_migration_can_be_cancelled_without_its_daemon() {
    let (dir, guest, vmm, log) = lose_daemon_in_migration();
    let unwanted = LOG_ALL | 1 << VIRTIO_RING_F_EVENT_IDX;
    vmm.set_features(vmm.get_features().unwrap() & !unwanted).unwrap();
    assert_eq!([0, 1].map(|queue| guest.peek_u16(marker(queue))), [0, 0]);
    log.collect();

    let _host = MemoryHost::start(dir.path());
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
    assert_eq!(vmm.get_vring_base(0).unwrap(), 2);
    assert_eq!(log.collect(), [0; 0]);
}

#[test]
fn a_guest_that_was_forced_out_meanwhile_gets_errors_from_the_next_daemon() {
    for is_fixed in [false, true] {
        let dir = tempdir().unwrap();
        let host = MemoryHost::start(dir.path());
        let addresses = match is_fixed {
            true => Addresses::fixed(dir.path(), "a"),
            false => host.addresses("a"),
        };
        // This process is older than the attachment, unless that is from an earlier boot.
        let host = crate::memory_host::reboot(host, dir.path());
        let mut guest = Guest::new();
        let mut vmm = guest.set_up(negotiate_at(&addresses));
        guest.start_rings(&mut vmm);
        assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
        drop(host);

        let host = MemoryHost::start_empty(dir.path(), SocketStore::default());
        host.export("a", 3);
        assert_eq!(guest.ask(0, VIRTIO_BLK_T_OUT, 0, &[(DATA, 512, 0)]), VIRTIO_BLK_S_IOERR);
    }
}

#[test]
fn a_migration_can_end_without_its_daemon() {
    let (dir, guest, mut vmm, log) = lose_daemon_in_migration();
    (0..QUEUES).for_each(|queue| vmm.set_vring_enable(queue, false).unwrap());
    assert!(log.collect().contains(&DATA));
    assert_eq!([0, 1].map(|queue| vmm.get_vring_base(queue).unwrap()), [1, 0]);
    // The relay has cleared its markers, which must get to the destination too.
    assert_eq!(log.collect(), [used(0), used(1)]);
    assert_eq!([0, 1].map(|queue| guest.peek_u16(marker(queue))), [0, 0]);

    // The next daemon leaves the stopped rings alone, until the migration fails after all.
    guest.submit(0, 0, VIRTIO_BLK_T_FLUSH, 0, &[]);
    let host = MemoryHost::start(dir.path());
    wait_for_client(&host);
    assert_eq!(vmm.get_vring_base(0).unwrap(), 1);
    assert_eq!((guest.completed(0), host.with(|state| state.arrivals)), (1, 0));
    guest.start_rings(&mut vmm);
    wait_until("the request completes", || guest.completed(0) == 2);
}

/// QEMU disables every ring before it asks where they stand, and a migration's destination refuses a
/// position that does not fit the ring.
#[test]
fn a_ring_that_is_handed_over_while_it_is_being_stopped_keeps_its_position() {
    let (dir, _guest, mut vmm, _log) = lose_daemon_in_migration();
    (0..QUEUES).for_each(|queue| vmm.set_vring_enable(queue, false).unwrap());
    let host = MemoryHost::start(dir.path());
    wait_for_client(&host);
    wait_until("one relay is left", || crate::memory_host::relays_in(dir.path()) == 1);
    assert_eq!([0, 1].map(|queue| vmm.get_vring_base(queue).unwrap()), [1, 0]);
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
fn a_device_can_be_set_up_and_started_without_a_daemon() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut vmm = negotiate(&host, "a");
    drop(host);
    let (_, capacity) = vmm.get_config(0, 8, VhostUserConfigFlags::empty(), &[0; 8]).unwrap();
    assert_eq!(capacity, (DISK_BYTES / 512).to_le_bytes());
    let mut guest = Guest::new();
    let mut vmm = guest.set_up(vmm);
    guest.start_rings(&mut vmm);

    let host = MemoryHost::start(dir.path());
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
    assert_eq!(host.with(|state| state.arrivals), 1);
}

/// That is how the address looks under systemd.
#[test]
fn the_vmm_is_answered_while_the_relays_call_waits_for_a_daemon() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    let address = host.addresses("a").vhost_user;
    std::fs::remove_file(&address).unwrap();
    let listener = UnixListener::bind(address).unwrap();
    drop(host);
    let unanswered = listener.accept().unwrap();
    let log = Guest::begin_migration(&vmm);
    drop((listener, unanswered));

    let _host = MemoryHost::start(dir.path());
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
    assert!(log.collect().contains(&DATA));
}

#[test]
fn a_connection_that_the_daemon_closes_on_purpose_is_not_replayed() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let vmm = negotiate(&host, "a");
    // The relay passes this on, and does not keep it.
    let not_offered = [FrontendReq::SEND_RARP.into(), 1, 0].map(u32::to_ne_bytes);
    Socket(vmm.as_raw_fd()).send_with_fds(&[not_offered.as_flattened()], &[]).unwrap();
    assert!(vmm.get_features().is_err());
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
fn more_connections_do_not_get_a_disk_more_address_space() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.export("b", 1);
    let file = shared_file(3 << 40);
    let (memory_size, mmap_handle) = (3 << 40, file.as_raw_fd());
    let table = [VhostUserMemoryRegionInfo { memory_size, mmap_handle, ..Default::default() }];
    let share = |name| Some(negotiate(&host, name)).filter(|it| it.set_mem_table(&table).is_ok());
    let first = share("a").unwrap();
    assert!(share("a").is_none() && share("b").is_some());
    drop(first);
    wait_until("the space is given back", || share("a").is_some());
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

#[test]
fn a_vmm_cannot_make_the_relay_hoard_descriptors_while_no_daemon_is_there_to_refuse_them() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let vmm = negotiate(&host, "a");
    drop(host);
    let file = shared_file(4096);
    let message = [FrontendReq::SET_VRING_NUM.into(), 1, 8, 0, 64].map(u32::to_ne_bytes);
    let files = [file.as_raw_fd(); 32];
    Socket(vmm.as_raw_fd()).send_with_fds(&[message.as_flattened()], &files).unwrap();
    assert!(vmm.get_features().is_err());
}

#[test]
fn daemons_may_come_and_go_between_any_two_messages_and_during_a_hand_over() {
    let dir = tempdir().unwrap();
    let mut host = MemoryHost::start(dir.path());
    let (guest, mut vmm) = Guest::boot(&host, "a");
    let log = Guest::begin_migration(&vmm);
    let pause = |most_us| thread::sleep(Duration::from_micros(fastrand::u64(..most_us)));
    thread::scope(|scope| {
        let work = scope.spawn(move || {
            for done in 1..=100 {
                guest.submit(0, 0, VIRTIO_BLK_T_IN, 0, &[(DATA, 512, WRITABLE)]);
                wait_until("the request completes", || guest.completed(0) == done);
                (0..QUEUES).for_each(|queue| vmm.set_vring_enable(queue, false).unwrap());
                pause(40_000);
                let bases = [0, 1].map(|queue| vmm.get_vring_base(queue).unwrap());
                assert_eq!(bases, [done.into(), 0]);
                assert!(log.collect().contains(&DATA));
                guest.start_rings(&mut vmm);
            }
        });
        while !work.is_finished() {
            pause(40_000);
            drop(host);
            host = MemoryHost::start(dir.path());
        }
    });
}

/// QEMU drops the notice while its device is stopped.
#[test]
fn a_vmm_is_told_of_a_new_size_at_each_start_until_it_has_read_it() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, mut vmm) = Guest::boot(&host, "a");
    let read_size = |vmm: &mut Frontend| {
        vmm.get_config(0, 8, VhostUserConfigFlags::empty(), &[0; 8]).unwrap().1
    };
    read_size(&mut vmm);
    let (mut channel, theirs) = UnixStream::pair().unwrap();
    channel.set_read_timeout(Some(TIMEOUT)).unwrap();
    vmm.set_backend_request_fd(&theirs).unwrap();
    let restart = |vmm: &mut Frontend| {
        (0..QUEUES).for_each(|queue| assert_eq!(vmm.get_vring_base(queue).unwrap(), 0));
        guest.start_rings(vmm);
    };

    host.export_disk(Export { size_bytes: 2 * DISK_BYTES, ..export("a", 1) });
    channel.read_exact(&mut [0; 12]).unwrap();
    restart(&mut vmm);
    channel.read_exact(&mut [0; 12]).unwrap();
    assert_eq!(read_size(&mut vmm), (2 * DISK_BYTES / 512).to_le_bytes());

    channel.set_nonblocking(true).unwrap();
    while channel.read(&mut [0; 12]).is_ok() {}
    restart(&mut vmm);
    thread::sleep(Duration::from_millis(200));
    assert!(channel.read(&mut [0; 12]).is_err());
}

/// Whether a destination runs a guest whose source never stopped its rings. `at_source` is the
/// number of requests before the migration and in it.
fn runs_after_unstopped_migration(at_source: [u32; 2]) -> bool {
    let (dir, other_dir) = (tempdir().unwrap(), tempdir().unwrap());
    let (source, destination) =
        (MemoryHost::start(dir.path()), MemoryHost::start(other_dir.path()));
    let (guest, vmm) = Guest::boot(&source, "a");
    (0..at_source[0]).for_each(|_| assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK));
    let _log = Guest::begin_migration(&vmm);
    (0..at_source[1]).for_each(|_| assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK));

    let mut arrival = Guest::new();
    arrival.poke(0, &guest.peek(0, DATA as usize));
    assert_ne!(arrival.peek_u16(marker(0)), 0);
    let mut vmm = arrival.connect(&destination, "a");
    wait_for_client(&destination);
    let start = thread::spawn(move || {
        arrival.start_rings(&mut vmm);
        assert_eq!(read_into(&arrival, DATA), VIRTIO_BLK_S_OK);
        assert_eq!([0, 1].map(|queue| arrival.peek_u16(marker(queue))), [0, 0]);
        vmm
    });
    // A relay that holds a guest hangs up on its daemon, and leaves the VMM waiting.
    let count = || destination.with(|it| it.frontends.next_client_count().map(|it| it.count));
    wait_until("the relay has decided", || start.is_finished() || count() == Some(0));
    start.is_finished() && start.join().map(|_| true).unwrap()
}

/// QEMU 10 starts a paused guest's rings when it reconnects, and then does not stop them.
#[test]
fn a_marked_guest_runs_if_it_has_made_no_request_since_its_migration_began() {
    assert!([0, 1, 100].into_iter().all(|before| runs_after_unstopped_migration([before, 0])));
}

#[test]
fn a_marked_guest_is_held_if_it_has_made_any_request_since_its_migration_began() {
    assert!(![1, 63, 64, 65].into_iter().any(|during| runs_after_unstopped_migration([1, during])));
}

fn give_addresses(guest: &Guest, vmm: &Frontend) {
    for queue in 0..QUEUES {
        let ring = VringConfigData {
            desc_table_addr: VMM_ADDRESS + descriptors(queue),
            avail_ring_addr: VMM_ADDRESS + available(queue),
            used_ring_addr: VMM_ADDRESS + used(queue),
            ..Default::default()
        };
        vmm.set_vring_base(queue, guest.completed(queue)).unwrap();
        vmm.set_vring_addr(queue, &ring).unwrap();
    }
}

fn give_sizes(vmm: &Frontend, size: u16) {
    (0..QUEUES).for_each(|queue| vmm.set_vring_num(queue, size).unwrap());
}

fn start_named_rings(guest: &Guest, vmm: &mut Frontend) {
    for queue in 0..QUEUES {
        vmm.set_vring_kick(queue, &guest.kick).unwrap();
        vmm.set_vring_enable(queue, true).unwrap();
    }
}

/// Before that it may have no size, or that of the ring that was stopped, or one that is corrected.
#[test]
fn a_ring_that_is_given_its_size_after_its_addresses_is_marked_in_the_right_place() {
    for (old_size, is_stopped) in [(0, false), (8, false), (128, true)] {
        for is_migrating in [false, true] {
            let dir = tempdir().unwrap();
            let host = MemoryHost::start(dir.path());
            let mut guest = Guest::new();
            let mut vmm = guest.connect(&host, "a");
            (old_size > 0).then(|| give_sizes(&vmm, old_size));
            is_stopped.then(|| stop_rings(&vmm));
            give_addresses(&guest, &vmm);
            let log = is_migrating.then(|| Guest::begin_migration(&vmm));
            give_sizes(&vmm, QUEUE_SIZE);
            start_named_rings(&guest, &mut vmm);
            let _log = log.unwrap_or_else(|| Guest::begin_migration(&vmm));

            assert_ne!(guest.peek_u16(marker(0)), 0);
            assert_eq!(guest.peek_u16(used(0) + 4 + 8 * u64::from(old_size)), 0);
            assert_eq!(guest.peek(available(0) + 4 + 2 * u64::from(QUEUE_SIZE), 256), [0; 256]);
            assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
            assert!(!lets_start(&guest.peek(0, DATA as usize), [1, 0]));
            let bases = stop_rings(&vmm);
            assert!(lets_start(&guest.peek(0, DATA as usize), bases));
        }
    }
}

/// With an event index the mark is in the ring's flags, whatever its size.
#[test]
fn a_ring_whose_size_is_corrected_in_mid_migration_is_not_held_for_the_relays_own_mark() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut guest = Guest::new();
    let mut vmm = guest.connect(&host, "a");
    let features = vmm.get_features().unwrap();
    vmm.set_features(features & !LOG_ALL).unwrap();
    give_sizes(&vmm, 8);
    give_addresses(&guest, &vmm);
    let _log = DirtyLog::share(&vmm);
    vmm.set_features(features).unwrap();
    let start = thread::spawn(move || {
        give_sizes(&vmm, QUEUE_SIZE);
        start_named_rings(&guest, &mut vmm);
        vmm.get_features().unwrap();
        guest.peek_u16(used(0))
    });
    wait_until("the rings have started", || start.is_finished());
    assert_ne!(start.join().unwrap() & !1, 0);
}

#[test]
fn a_ring_that_starts_again_without_being_given_its_size_is_marked() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, mut vmm) = Guest::boot(&host, "a");
    stop_rings(&vmm);
    give_addresses(&guest, &vmm);
    start_named_rings(&guest, &mut vmm);
    let _log = Guest::begin_migration(&vmm);
    assert_ne!(guest.peek_u16(marker(0)), 0);
}

#[test]
fn a_marked_guest_is_held_although_its_rings_are_given_their_sizes_last() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let [source, destination] = [0, 1].map(|it| MemoryHost::start(dirs[it].path()));
    let (guest, vmm) = Guest::boot(&source, "a");
    let _log = Guest::begin_migration(&vmm);
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);

    let mut arrival = Guest::new();
    arrival.poke(0, &guest.peek(0, DATA as usize));
    let mut vmm = arrival.connect(&destination, "a");
    wait_for_client(&destination);
    let start = thread::spawn(move || {
        give_addresses(&arrival, &vmm);
        give_sizes(&vmm, QUEUE_SIZE);
        start_named_rings(&arrival, &mut vmm);
        vmm
    });
    let count = || destination.with(|it| it.frontends.next_client_count().map(|it| it.count));
    wait_until("the relay has decided", || start.is_finished() || count() == Some(0));
    assert!(!start.is_finished());
}

#[test]
fn a_ring_with_an_unfinished_request_is_not_tagged_as_idle() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    host.stall(Some("a"));
    guest.submit(0, 0, VIRTIO_BLK_T_IN, 0, &[(DATA, 512, WRITABLE)]);
    wait_until("the request is in", || host.waiting() == 1);
    let _log = Guest::begin_migration(&vmm);
    assert_eq!(guest.peek_u16(available(0) + 4), 0);
}

/// The VMM starts one disk after another, and a later one may hold the guest. The source then goes on.
#[test]
fn an_idle_disk_of_a_marked_guest_moves_only_when_the_guest_uses_it() {
    let dirs = [(); 3].map(|()| tempdir().unwrap());
    let [source, destination, third] = [0, 1, 2].map(|it| MemoryHost::start(dirs[it].path()));
    let arrive = |from: &Guest, host: &MemoryHost| {
        let mut guest = Guest::new();
        guest.poke(0, &from.peek(0, DATA as usize));
        let mut vmm = guest.connect(host, "a");
        guest.name_rings(&vmm);
        (0..QUEUES).for_each(|queue| vmm.set_vring_enable(queue, true).unwrap());
        (guest, vmm)
    };
    let arrivals = |host: &MemoryHost| {
        (0..2).for_each(|_| host.with(|_| ()));
        host.with(|state| state.arrivals)
    };
    let (guest, vmm) = Guest::boot(&source, "a");
    let _log = Guest::begin_migration(&vmm);
    let (guest, vmm) = arrive(&guest, &destination);
    assert_eq!(arrivals(&destination), 0);

    drop(destination);
    let destination = MemoryHost::start(dirs[1].path());
    wait_until("one relay is left", || crate::memory_host::relays_in(dirs[1].path()) == 1);
    assert_eq!(arrivals(&destination), 0);
    assert_eq!(guest.ask(1, VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
    assert_eq!(arrivals(&destination), 1);

    // The first ring is still idle, and its next migration is an ordinary one.
    let _log = Guest::begin_migration(&vmm);
    guest.name_rings(&vmm);
    (0..QUEUES).for_each(|queue| drop(vmm.get_vring_base(queue)));
    let _running = arrive(&guest, &third);
    assert_eq!(arrivals(&third), 1);
}

#[test]
fn a_ring_that_was_used_holds_its_guest_although_an_idle_one_has_started() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let [source, destination] = [0, 1].map(|it| MemoryHost::start(dirs[it].path()));
    let (guest, vmm) = Guest::boot(&source, "a");
    let _log = Guest::begin_migration(&vmm);
    assert_eq!(guest.ask(1, VIRTIO_BLK_T_IN, 0, &[(DATA, 512, WRITABLE)]), VIRTIO_BLK_S_OK);

    let mut arrival = Guest::new();
    arrival.poke(0, &guest.peek(0, DATA as usize));
    let mut vmm = arrival.connect(&destination, "a");
    wait_for_client(&destination);
    let start = thread::spawn(move || (arrival.start_rings(&mut vmm), vmm));
    let count = || destination.with(|it| it.frontends.next_client_count().map(|it| it.count));
    wait_until("the relay has decided", || start.is_finished() || count() == Some(0));
    assert!(!start.is_finished());
    assert_eq!(destination.with(|state| state.arrivals), 0);
}

/// Whether a destination lets a guest start that has this memory, and whose rings stand at `bases`.
fn lets_start(memory: &[u8], bases: [u16; QUEUES]) -> bool {
    lets_start_after(memory, bases, |_| {})
}

/// The same, for a VMM that does `prepare` before it starts the rings.
fn lets_start_after(memory: &[u8], bases: [u16; QUEUES], prepare: fn(&mut Frontend)) -> bool {
    let dir = tempdir().unwrap();
    let destination = MemoryHost::start(dir.path());
    let mut arrival = Guest::new();
    arrival.poke(0, memory);
    arrival.bases = Some(bases);
    let mut vmm = arrival.connect(&destination, "a");
    prepare(&mut vmm);
    wait_for_client(&destination);
    let start = thread::spawn(move || (arrival.start_rings(&mut vmm), vmm));
    let count = || destination.with(|it| it.frontends.next_client_count().map(|it| it.count));
    wait_until("the relay has decided", || start.is_finished() || count() == Some(0));
    start.is_finished() && start.join().map(|_| true).unwrap()
}

fn stop_rings(vmm: &Frontend) -> [u16; QUEUES] {
    [0, 1].map(|queue| vmm.get_vring_base(queue).unwrap() as u16)
}

#[test]
fn a_guest_that_was_resumed_in_its_migration_is_held_if_its_mark_was_lost_with_the_log() {
    let dir = tempdir().unwrap();
    let source = MemoryHost::start(dir.path());
    let (guest, mut vmm) = Guest::boot(&source, "a");
    let _log = Guest::begin_migration(&vmm);
    stop_rings(&vmm);
    let sent_in_pause = guest.peek(used(0), 4096);
    guest.start_rings(&mut vmm);
    let _log = DirtyLog::share(&vmm);
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);

    let mut memory = guest.peek(0, DATA as usize);
    memory[used(0) as usize..][..4096].copy_from_slice(&sent_in_pause);
    assert!(!lets_start(&memory, [1, 0]));
    let bases = stop_rings(&vmm);
    assert!(lets_start(&guest.peek(0, DATA as usize), bases));
}

#[test]
fn a_guest_whose_device_was_stopped_for_its_mistake_can_migrate() {
    let dir = tempdir().unwrap();
    let source = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&source, "a");
    let _log = Guest::begin_migration(&vmm);
    guest.offer(0, 8, &[(DATA, 16, NEXT, 5000)]);
    (0..4).for_each(|_| source.with(|_| ()));
    let bases = stop_rings(&vmm);
    assert!(lets_start(&guest.peek(0, DATA as usize), bases));
}

/// Its earlier rings may have had requests, whose pages were lost with an earlier relay.
#[test]
fn a_device_that_was_reset_while_its_migration_had_no_relay_does_not_pass_as_idle() {
    let dir = tempdir().unwrap();
    let source = MemoryHost::start(dir.path());
    let starts_after_reconnecting = |guest: &mut Guest| {
        guest.poke(0, &[0; 0x8000]);
        let vmm = guest.connect(&source, "a");
        guest.name_rings(&vmm);
        let _log = DirtyLog::share(&vmm);
        lets_start(&guest.peek(0, DATA as usize), [0, 0])
    };
    let mut guest = Guest::new();
    guest.migrating = true;
    assert!(!starts_after_reconnecting(&mut guest));
    // Now the VMM has its in-flight region, as it has if there was no reset.
    assert!(starts_after_reconnecting(&mut guest));
}

/// QEMU does this as it creates a device, and not when it reconnects.
fn read_capacity(vmm: &mut Frontend) {
    vmm.get_config(0, 8, VhostUserConfigFlags::empty(), &[0; 8]).unwrap();
}

/// The guest has lost its relay, has reset its device, and waits for its first request.
#[test]
fn a_guest_that_arrives_with_a_request_on_rings_that_no_relay_has_seen_is_held() {
    let guest = Guest::new();
    assert!(lets_start_after(&guest.peek(0, DATA as usize), [0, 0], read_capacity));
    guest.submit(0, 0, VIRTIO_BLK_T_FLUSH, 0, &[]);
    let memory = guest.peek(0, DATA as usize);
    assert!(!lets_start_after(&memory, [0, 0], read_capacity));

    // It has not moved, and its VMM reconnects.
    assert!(lets_start(&memory, [0, 0]));
    // A legacy driver may make a request before it has started its device.
    assert!(lets_start_after(&memory, [0, 0], |vmm| {
        read_capacity(vmm);
        let unwanted = 1 << VIRTIO_F_VERSION_1 | 1 << VIRTIO_RING_F_EVENT_IDX | LOG_ALL;
        vmm.set_features(vmm.get_features().unwrap() & !unwanted).unwrap();
    }));
}

/// Nothing stops the rings, as when the relay too has died before the migration.
#[test]
fn a_guest_can_leave_a_dead_daemon_with_the_first_request_of_a_ring() {
    let dir = tempdir().unwrap();
    let source = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&source, "a");
    drop(source);
    vmm.get_features().unwrap();
    guest.submit(0, 0, VIRTIO_BLK_T_FLUSH, 0, &[]);
    assert!(lets_start_after(&guest.peek(0, DATA as usize), [0, 0], read_capacity));
}

/// SeaBIOS leaves no room for an event index, and keeps its largest ring's size there.
#[test]
fn a_migration_spares_what_a_driver_keeps_just_after_its_used_ring() {
    let dir = tempdir().unwrap();
    let source = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&source, "a");
    guest.poke(marker(0), &QUEUE_SIZE.to_le_bytes());
    let _log = Guest::begin_migration(&vmm);
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
    assert_eq!(guest.peek_u16(marker(0)), QUEUE_SIZE);
    assert!(!lets_start(&guest.peek(0, DATA as usize), [1, 0]));

    let bases = stop_rings(&vmm);
    assert_eq!([marker(0), used(0)].map(|it| guest.peek_u16(it)), [QUEUE_SIZE, 0]);
    assert!(lets_start(&guest.peek(0, DATA as usize), bases));
}

/// The disk may have grown while the guest was paused, and its new VMM has never had the old size.
#[test]
fn a_guest_that_comes_from_another_vmm_is_told_of_its_disks_size() {
    let dirs = [(); 2].map(|()| tempdir().unwrap());
    let [source, destination] = [0, 1].map(|it| MemoryHost::start(dirs[it].path()));
    let start = |guest: &mut Guest, host| {
        let (channel, theirs) = UnixStream::pair().unwrap();
        let mut vmm = guest.connect(host, "a");
        vmm.set_backend_request_fd(&theirs).unwrap();
        read_capacity(&mut vmm);
        guest.start_rings(&mut vmm);
        (vmm, channel)
    };
    let mut guest = Guest::new();
    let (vmm, mut channel) = start(&mut guest, &source);
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
    channel.set_read_timeout(Some(Duration::from_millis(200))).unwrap();
    assert!(channel.read(&mut [0; 12]).is_err(), "a guest that boots reads the size itself");
    stop_rings(&vmm);

    let mut arrival = Guest::new();
    arrival.poke(0, &guest.peek(0, DATA as usize));
    let (_vmm, mut channel) = start(&mut arrival, &destination);
    channel.set_read_timeout(Some(TIMEOUT)).unwrap();
    channel.read_exact(&mut [0; 12]).unwrap();
}

/// QEMU splits a region by removing it and adding its parts.
#[test]
fn address_space_that_a_guest_lets_go_of_for_a_moment_cannot_be_taken_from_it() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let file = shared_file(3 << 40);
    let (memory_size, mmap_handle) = (3 << 40, file.as_raw_fd());
    let region = VhostUserMemoryRegionInfo { memory_size, mmap_handle, ..Default::default() };
    let [mut running, mut rival] = [(); 2].map(|()| negotiate(&host, "a"));
    running.add_mem_region(&region).unwrap();
    running.remove_mem_region(&region).unwrap();
    running.add_mem_region(&VhostUserMemoryRegionInfo { memory_size: 4096, ..region }).unwrap();
    assert!(rival.add_mem_region(&region).is_err());
    let (guest_phys_addr, userspace_addr, memory_size) = (4096, 4096, memory_size - 4096);
    let rest = VhostUserMemoryRegionInfo { guest_phys_addr, userspace_addr, memory_size, ..region };
    running.add_mem_region(&rest).unwrap();
}

#[test]
fn a_device_that_is_plugged_in_again_on_the_same_socket_shares_its_memory_anew() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, mut vmm) = Guest::boot(&host, "a");
    assert_eq!([0, 1].map(|queue| vmm.get_vring_base(queue).unwrap()), [0, 0]);
    vmm.set_owner().unwrap();
    let region = VhostUserMemoryRegionInfo {
        memory_size: MEMORY_BYTES,
        userspace_addr: VMM_ADDRESS,
        mmap_handle: guest.memory.as_raw_fd(),
        ..Default::default()
    };
    vmm.add_mem_region(&region).unwrap();
    guest.start_rings(&mut vmm);
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
    drop(host);
    let _host = MemoryHost::start(dir.path());
    assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
}

#[test]
fn a_guest_has_left_only_while_a_migration_has_its_device_stopped() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, mut vmm) = Guest::boot(&host, "a");
    let has_left = || host.with(|it| it.frontends.next_client_count().unwrap().has_guest_left);
    let stop = |vmm: &Frontend| [0, 1].map(|queue| vmm.get_vring_base(queue).unwrap());
    stop(&vmm);
    assert!(!has_left(), "it is only paused");
    guest.start_rings(&mut vmm);
    let _log = Guest::begin_migration(&vmm);
    stop(&vmm);
    assert!(has_left());
    guest.start_rings(&mut vmm);
    assert!(!has_left(), "it has been resumed");
}

#[test]
fn a_stop_is_the_first_only_if_the_device_has_had_no_break_since_before_the_intent() {
    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Before {
        Nothing,
        PauseBeforeIntent,
        PauseAcrossIntent,
        Pause,
        Stop,
        StopWithoutDaemon,
        NoDriver,
        NoIntent,
    }
    use Before::*;
    let stop = |vmm: &Frontend| [0, 1].map(|queue| vmm.get_vring_base(queue).unwrap());
    let breaks = [PauseBeforeIntent, PauseAcrossIntent, Pause, Stop, StopWithoutDaemon, NoDriver];
    for before in [Nothing, NoIntent].into_iter().chain(breaks) {
        for restarts in usize::from(before == StopWithoutDaemon)..3 {
            let dir = tempdir().unwrap();
            let mut host = MemoryHost::start(dir.path());
            let mut guest = Guest::new();
            let mut vmm = guest.connect(&host, "a");
            let stop_and_go_on = |vmm: &mut Frontend, now| {
                if before == now {
                    stop(vmm);
                    guest.start_rings(vmm);
                }
            };
            if before != NoDriver {
                guest.start_rings(&mut vmm);
                stop_and_go_on(&mut vmm, PauseBeforeIntent);
                assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
            }
            if before == PauseAcrossIntent {
                stop(&vmm);
            }
            let now = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
            let learned = Time(now.tv_sec as u64 * 1_000_000_000 + now.tv_nsec as u64);
            if matches!(before, NoDriver | PauseAcrossIntent) {
                guest.start_rings(&mut vmm);
            }
            // The note waits for a lease, so it can be made after the device has started.
            if before != NoIntent {
                host.with(move |it| {
                    let disk = it.frontends.next_client_count().unwrap().disk;
                    it.frontends.note_intent(disk, Generation(9), learned);
                });
            }
            stop_and_go_on(&mut vmm, Pause);
            let _log = Guest::begin_migration(&vmm);
            stop_and_go_on(&mut vmm, Stop);
            for _ in 0..restarts {
                drop(host);
                stop_and_go_on(&mut vmm, StopWithoutDaemon);
                host = MemoryHost::start(dir.path());
                assert_eq!(read_into(&guest, DATA), VIRTIO_BLK_S_OK);
            }
            stop(&vmm);
            let clients = host.with(|it| it.frontends.next_client_count().unwrap());
            assert!(clients.has_guest_left);
            let is_first = matches!(before, Nothing | PauseBeforeIntent);
            assert_eq!(
                clients.ran_throughout,
                is_first.then_some(Generation(9)),
                "{before:?}, {restarts} restarts"
            );
        }
    }
}
