//! vhost-user-blk, with good and bad guests and VMMs.

use std::io::{Read, Write};
use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;
use std::thread;

use rustix::io::Errno;
use rustix::net::{RecvFlags, recv};
use rustix::process::{PidfdFlags, PidfdGetfdFlags, getpid, pidfd_getfd, pidfd_open};
use tandem_protocol::Export;
use tempfile::tempdir;
use vhost::vhost_user::VhostUserFrontend;
use vhost::{VhostBackend, VhostUserMemoryRegionInfo};
use virtio_bindings::virtio_blk::*;
use vmm_sys_util::sock_ctrl_msg::ScmSocket;

use crate::memory_host::{DISK_BYTES, MemoryHost, export, wait_until};
use crate::raw_nbd::RawNbd;
use crate::raw_vhost::*;

const OK: u32 = VIRTIO_BLK_S_OK;
const IN: u32 = VIRTIO_BLK_T_IN;
const OUT: u32 = VIRTIO_BLK_T_OUT;
const GET_FEATURES: [u8; 12] = [1, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0, 0];

#[test]
fn what_one_queue_writes_the_other_reads_however_the_buffers_are_cut() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, _vmm) = Guest::boot(&host, "a");
    for len in [512, 4096, 65_536, 3 << 20] {
        let mut data = vec![0; len as usize];
        fastrand::fill(&mut data);
        guest.poke(DATA, &data);
        assert_eq!(guest.ask(0, OUT, 3, &[(DATA, 7, 0), (DATA + 7, len - 7, 0)]), OK);
        let copy =
            [(8 * DATA, len - 100, WRITABLE), (8 * DATA + u64::from(len) - 100, 100, WRITABLE)];
        assert_eq!(guest.ask(1, IN, 3, &copy), OK);
        assert!(guest.peek(8 * DATA, data.len()) == data);
    }
    assert!(guest.call.read().unwrap() > QUEUES as u64, "completions did not interrupt");
}

#[test]
fn a_buffer_may_be_as_large_as_freebsd_needs_and_a_request_may_have_many_of_those() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, mut vmm) = Guest::boot(&host, "a");
    let flags = vhost::vhost_user::message::VhostUserConfigFlags::empty();
    assert_eq!(vmm.get_config(8, 4, flags, &[0; 4]).unwrap().1, (1u32 << 20).to_le_bytes());

    // Each buffer begins a byte later than the last, so no two have the same data.
    let mut data = vec![0; 2 << 20];
    fastrand::fill(&mut data);
    guest.poke(DATA, &data);
    let expected = Vec::from_iter((0..35).map(|at| &data[at..][..1 << 20])).concat();
    assert_eq!(
        guest.ask(0, OUT, 1, &Vec::from_iter((0..35).map(|at| (DATA + at, 1 << 20, 0)))),
        OK
    );
    assert!(RawNbd::open(&host, "a").read(512 + (31 << 20), 4 << 20) == expected[31 << 20..]);
    let buffers = Vec::from_iter((0..35).map(|at| (DATA + (at << 20), 1 << 20, WRITABLE)));
    assert_eq!(guest.ask(0, IN, 1, &buffers), OK);
    assert!(guest.peek(DATA, 35 << 20) == expected);
}

/// UEFI firmware reads a kernel like this.
#[test]
fn one_buffer_may_be_larger_than_any_request_that_the_host_takes() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, _vmm) = Guest::boot(&host, "a");
    let mut data = vec![0; 48 << 20];
    fastrand::fill(&mut data);
    guest.poke(DATA, &data);
    assert_eq!(guest.ask(0, OUT, 1, &[(DATA, 48 << 20, 0)]), OK);
    assert_eq!(guest.ask(0, IN, 1, &[(DATA + 512, 48 << 20, WRITABLE)]), OK);
    assert!(guest.peek(DATA + 512, 48 << 20) == data);
}

#[test]
fn discard_and_write_zeroes_clear_exactly_their_range() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, _vmm) = Guest::boot(&host, "a");
    let mut nbd = RawNbd::open(&host, "a");
    for kind in [VIRTIO_BLK_T_DISCARD, VIRTIO_BLK_T_WRITE_ZEROES] {
        assert_eq!(nbd.write(0, &[1; 2048]), 0);
        guest.poke(DATA, &(1u128 | 2 << 64).to_le_bytes());
        assert_eq!(guest.ask(0, kind, 0, &[(DATA, 16, 0)]), OK);
        assert_eq!(nbd.read(0, 2048), [[1; 512], [0; 512], [0; 512], [1; 512]].concat());
    }
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
}

#[test]
fn invalid_requests_fail_and_the_device_goes_on() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, _vmm) = Guest::boot(&host, "a");
    assert_eq!(guest.ask(0, OUT, DISK_BYTES / 512, &[(DATA, 512, 0)]), VIRTIO_BLK_S_IOERR);
    assert_eq!(guest.ask(0, OUT, u64::MAX, &[(DATA, 512, 0)]), VIRTIO_BLK_S_IOERR);
    assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 100, 0)]), VIRTIO_BLK_S_IOERR);
    assert_eq!(guest.ask(0, IN, 0, &[(DATA, 48 << 20, WRITABLE); 3]), VIRTIO_BLK_S_IOERR);
    assert_eq!(guest.ask(0, 99, 0, &[]), VIRTIO_BLK_S_UNSUPP);
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_GET_ID, 0, &[(DATA, 20, WRITABLE)]), OK);
    assert_eq!(guest.peek(DATA, 2), b"a\0");
}

#[test]
fn a_guest_reads_the_serial_number_that_its_disk_has_been_given() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (early, _vmm) = Guest::boot(&host, "a");
    host.export_disk(Export { serial: Some("data".into()), ..export("a", 1) });
    let (late, _vmm) = Guest::boot(&host, "a");
    for guest in [early, late] {
        assert_eq!(guest.ask(0, VIRTIO_BLK_T_GET_ID, 0, &[(DATA, 20, WRITABLE)]), OK);
        assert_eq!(guest.peek(DATA, 5), b"data\0");
    }
}

#[test]
fn a_read_only_disk_says_so_to_new_guests_and_refuses_every_guests_writes() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (early, _vmm) = Guest::boot(&host, "a");
    host.export_disk(Export { refuses_writes: true, ..export("a", 1) });
    let (late, vmm) = Guest::boot(&host, "a");
    assert_ne!(vmm.get_features().unwrap() & 1 << VIRTIO_BLK_F_RO, 0);
    for guest in [early, late] {
        assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), VIRTIO_BLK_S_IOERR);
        guest.poke(DATA, &(1u128 | 2 << 64).to_le_bytes());
        assert_eq!(guest.ask(0, VIRTIO_BLK_T_DISCARD, 0, &[(DATA, 16, 0)]), VIRTIO_BLK_S_IOERR);
        assert_eq!(guest.ask(0, IN, 0, &[(DATA, 512, WRITABLE)]), OK);
    }
}

#[test]
fn a_bad_descriptor_stops_that_device_alone() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.export("b", 1);
    let (neighbour, _vmm) = Guest::boot(&host, "b");
    let status = (DATA, 1, WRITABLE, 0);
    let bad_chains: [&[_]; 7] = [
        &[(DATA, 16, NEXT, 8)],
        &[(DATA, 16, NEXT, 5000)],
        &[(u64::MAX - 3, 16, NEXT, 9), status],
        &[(DATA, 15, NEXT, 9), status],
        &[(DATA, 16, 0, 0)],
        &[(DATA, 1, WRITABLE | NEXT, 9), (DATA, 16, 0, 0)],
        &[(descriptors(0) + 8 * 16, 16, INDIRECT, 0)],
    ];
    for chain in bad_chains {
        let (guest, vmm) = Guest::boot(&host, "a");
        assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
        guest.offer(0, 8, chain);
        guest.submit(0, 0, VIRTIO_BLK_T_FLUSH, 0, &[]);
        // Every ring gets a turn for each of these.
        for _ in 0..2 {
            assert_eq!(neighbour.ask(0, OUT, 0, &[(DATA, 512, 0)]), OK);
        }
        // The bad request is unfinished, so the ring stands before it.
        assert_eq!((vmm.get_vring_base(0).unwrap(), guest.completed(0)), (1, 1), "{chain:?}");
    }
}

#[test]
fn shrinking_shared_memory_ends_only_that_connection() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut nbd = RawNbd::open(&host, "a");
    assert_eq!(nbd.write(0, &[1; 512]), 0);
    let (guest, vmm) = Guest::boot(&host, "a");
    guest.memory.set_len(DATA).unwrap();
    guest.submit(0, 0, OUT, 0, &[(DATA, 512, 0)]);
    wait_until("the VMM is hung up on", || vmm.get_features().is_err());
    assert_eq!(nbd.read(0, 512), [1; 512]);
}

/// The whole region goes blank, but the rings are in another, and so could still carry an answer.
#[test]
fn no_read_is_answered_once_a_page_of_its_region_is_lost() {
    // The first read's data, or its status, is in the lost page.
    for (data, status) in [(4096, 512), (0, 4096)] {
        let dir = tempdir().unwrap();
        let host = MemoryHost::start(dir.path());
        let (guest, mut vmm) = Guest::boot(&host, "a");
        let high = shared_file(8192);
        let region = VhostUserMemoryRegionInfo {
            guest_phys_addr: MEMORY_BYTES,
            memory_size: 8192,
            userspace_addr: VMM_ADDRESS + MEMORY_BYTES,
            mmap_offset: 0,
            mmap_handle: high.as_raw_fd(),
        };
        vmm.add_mem_region(&region).unwrap();
        vmm.get_features().unwrap();
        host.stall(Some("a"));
        let chain = [
            (header_address(0, 0), 16, NEXT, 1),
            (MEMORY_BYTES + data, 512, WRITABLE | NEXT, 2),
            (MEMORY_BYTES + status, 1, WRITABLE, 0),
        ];
        guest.offer(0, 0, &chain);
        guest.submit(0, 3, IN, 0, &[(MEMORY_BYTES + 1024, 512, WRITABLE)]);
        wait_until("the host has both", || host.waiting() == 2);
        high.set_len(4096).unwrap();
        host.stall(None);
        wait_until("the VMM is hung up on", || vmm.get_features().is_err());
        assert_eq!(guest.completed(0), 0);
    }
}

/// Its rings have had no request, so the blank memory that replaces them has the same indexes.
#[test]
fn an_idle_vmm_whose_rings_are_cut_off_is_hung_up_on_without_a_message_or_a_request() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    let socket = pidfd_open(getpid(), PidfdFlags::empty())
        .and_then(|this| pidfd_getfd(this, vmm.as_raw_fd(), PidfdGetfdFlags::empty()))
        .unwrap();
    wait_until("the guest has arrived", || host.with(|state| state.arrivals == 1));
    host.with(move |state| {
        while state.frontends.poll(&mut state.waiting) {}
        guest.memory.set_len(0).unwrap();
    });
    wait_until("the VMM is hung up on", || {
        let peeked = recv(&socket, &mut [0], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        matches!(peeked, Ok((0, _)) | Err(Errno::CONNRESET))
    });
}

#[test]
fn a_vmm_that_drips_or_never_reads_holds_nobody_up() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut nbd = RawNbd::open(&host, "a");
    let mut vmm = UnixStream::connect(host.addresses("a").vhost_user).unwrap();
    for byte in GET_FEATURES {
        vmm.write_all(&[byte]).unwrap();
        assert_eq!(nbd.write(0, &[1; 512]), 0);
    }
    vmm.read_exact(&mut [0; 20]).unwrap();
    assert!(vmm.write_all(&GET_FEATURES.repeat(1 << 20)).is_err());
    assert_eq!(nbd.write(0, &[1; 512]), 0);
}

#[test]
fn a_guest_arrives_when_its_rings_start_and_no_sooner() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut guest = Guest::new();
    let mut vmm = guest.connect(&host, "a");
    assert_eq!(RawNbd::open(&host, "a").write(0, &[1; 512]), 0);
    assert_eq!(host.with(|state| state.arrivals), 0);
    guest.start_rings(&mut vmm);
    assert_eq!(guest.ask(1, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
    assert_eq!(host.with(|state| state.arrivals), 1);
}

#[test]
fn a_ring_is_reported_stopped_only_when_its_requests_have_finished() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
    host.stall(Some("a"));
    guest.submit(0, 0, IN, 0, &[(DATA, 1 << 20, WRITABLE)]);
    wait_until("the read is in", || host.waiting() == 1);
    thread::scope(|scope| {
        let stop = scope.spawn(|| (vmm.get_vring_base(0).unwrap(), guest.completed(0)));
        thread::sleep(std::time::Duration::from_millis(100));
        host.stall(None);
        assert_eq!(stop.join().unwrap(), (2, 2));
    });
}

#[test]
fn every_page_written_for_a_migrating_guest_is_logged() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    let log = Guest::begin_migration(&vmm);
    assert_eq!(guest.ask(0, IN, 0, &[(DATA + 4000, 512, WRITABLE)]), OK);
    assert_eq!([0, 1].map(|queue| vmm.get_vring_base(queue).unwrap()), [1, 0]);
    assert_eq!(log.collect(), [used(0), used(1), header_address(0, 0), DATA, DATA + 4096]);
}

#[test]
fn a_request_that_overtakes_another_logs_the_available_ring() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
    let log = Guest::begin_migration(&vmm);
    host.stall(Some("a"));
    [20, 10].into_iter().for_each(|head| guest.submit(0, head, VIRTIO_BLK_T_FLUSH, 0, &[]));
    wait_until("both are in", || host.waiting() == 2);
    host.with(|state| state.frontends.answer(state.waiting.remove(1).id, Ok(Default::default())));
    assert_eq!(guest.completed(0), 2, "the second request waits for the first");
    assert!(log.collect().contains(&available(0)));
}

#[test]
fn a_full_and_blocking_interrupt_eventfd_holds_nobody_up() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, _vmm) = Guest::boot(&host, "a");
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
    host.with(|_| ());
    guest.call.read().unwrap();
    guest.call.write(u64::MAX - 1).unwrap();
    // The daemon's descriptor shares this flag.
    let pidfd = pidfd_open(getpid(), PidfdFlags::empty()).unwrap();
    let call = pidfd_getfd(pidfd, guest.call.as_raw_fd(), PidfdGetfdFlags::empty()).unwrap();
    rustix::io::ioctl_fionbio(call, false).unwrap();
    for _ in 0..3 {
        assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
    }
}

/// Leaves heads 20 and 30 taken and unfinished, overtaken by 10, and then offers 40.
fn crash_with_requests_in_flight(host: MemoryHost) -> Guest {
    let (guest, _lost) = Guest::boot(&host, "a");
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
    host.stall(Some("a"));
    guest.poke(DATA, &[7; 512]);
    for head in [20, 10, 30] {
        guest.submit(0, head, OUT, head.into(), &[(DATA, 512, 0)]);
    }
    wait_until("the writes are in", || host.waiting() == 3);
    host.with(|state| state.frontends.answer(state.waiting.remove(1).id, Ok(Default::default())));
    drop(host);
    guest.submit(0, 40, OUT, 40, &[(DATA, 512, 0)]);
    guest
}

fn expect_exactly_the_unfinished_requests_to_be_done(mut guest: Guest) {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut vmm = guest.connect(&host, "a");
    guest.start_rings(&mut vmm);
    wait_until("all is complete", || guest.completed(0) >= 5);
    assert_eq!(vmm.get_vring_base(0).unwrap(), 5);
    let heads: Vec<_> = (1..5).map(|at| guest.peek_u16(used(0) + 4 + 8 * at)).collect();
    assert_eq!(heads, [10, 20, 30, 40]);
    assert_eq!(RawNbd::open(&host, "a").read(20 * 512, 512), [7; 512]);
}

#[test]
fn after_a_crash_exactly_the_unfinished_requests_are_done_again() {
    let dir = tempdir().unwrap();
    let guest = crash_with_requests_in_flight(MemoryHost::start(dir.path()));
    expect_exactly_the_unfinished_requests_to_be_done(guest);
}

#[test]
fn a_guest_that_migrates_from_a_dead_daemon_has_exactly_its_unfinished_requests_done() {
    let dir = tempdir().unwrap();
    let mut guest = crash_with_requests_in_flight(MemoryHost::start(dir.path()));
    // QEMU sends the guest's memory, and not the in-flight region.
    guest.inflight = None;
    expect_exactly_the_unfinished_requests_to_be_done(guest);
}

/// Answers the request at this place among those that wait in the host, with `len` bytes.
fn answer(host: &MemoryHost, place: usize, len: usize) {
    host.with(move |state| {
        let data = bytes::Bytes::from(vec![7; len]);
        state.frontends.answer(state.waiting.remove(place).id, Ok(data.into()));
    });
}

/// If the daemon died in between, the write would be done again, perhaps over a later one.
#[test]
fn a_read_completes_only_after_the_writes_whose_data_it_may_have() {
    for len in [512, 1 << 20] {
        let dir = tempdir().unwrap();
        let host = MemoryHost::start(dir.path());
        let (guest, _vmm) = Guest::boot(&host, "a");
        assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
        host.stall(Some("a"));
        let submit = |queue, head, kind, sector, buffer| {
            let before = host.waiting();
            guest.submit(queue, head, kind, sector, &[buffer]);
            wait_until("the request is in", || host.waiting() > before);
        };
        submit(0, 10, OUT, 1, (DATA, len, 0));
        submit(1, 10, IN, 0, (4 * DATA, 512, WRITABLE));
        submit(1, 20, IN, 1, (8 * DATA, len, WRITABLE));
        answer(&host, 2, len as usize);
        answer(&host, 1, 512);
        // A write that comes later does not hold it up.
        submit(0, 20, OUT, 1, (DATA, 512, 0));
        assert_eq!((guest.completed(1), guest.peek_u16(used(1) + 4)), (1, 10));
        answer(&host, 0, 0);
        wait_until("the read completes", || guest.completed(1) == 2);
        assert!(guest.peek(8 * DATA, len as usize) == vec![7; len as usize]);
    }
}

#[test]
fn after_a_crash_a_read_waits_for_an_unfinished_write_in_a_ring_that_starts_later() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut guest = Guest::new();
    guest.poke(DATA, &[7; 512]);
    guest.submit(1, 10, OUT, 0, &[(DATA, 512, 0)]);
    guest.submit(0, 10, IN, 0, &[(8 * DATA, 512, WRITABLE)]);
    let mut vmm = guest.connect(&host, "a");
    guest.name_rings(&vmm);
    vmm.set_vring_enable(0, true).unwrap();
    assert_eq!(guest.ask(0, OUT, 1, &[(DATA, 512, 0)]), OK);
    assert_eq!(guest.completed(0), 1);
    vmm.set_vring_enable(1, true).unwrap();
    wait_until("the read completes", || guest.completed(0) == 2);
    assert_eq!(guest.peek(8 * DATA, 512), [7; 512]);
}

#[test]
fn a_read_that_waits_for_a_write_that_was_never_begun_goes_back_to_its_ring_with_it() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), OK);
    host.stall(Some("a"));
    // The first fills the window.
    guest.submit(0, 10, OUT, 8192, &[(DATA, 4 << 20, 0)]);
    wait_until("the first write is in", || host.waiting() == 1);
    guest.submit(0, 20, OUT, 0, &[(DATA, 1 << 20, 0)]);
    guest.submit(0, 30, IN, 0, &[(8 * DATA, 512, WRITABLE)]);
    wait_until("the read is in", || host.waiting() == 2);
    answer(&host, 1, 512);
    thread::scope(|scope| {
        let stop = scope.spawn(|| (vmm.get_vring_base(0).unwrap(), guest.completed(0)));
        thread::sleep(std::time::Duration::from_millis(100));
        host.stall(None);
        // If the message to stop came late, the second write was begun, and both have completed.
        let stopped = stop.join().unwrap();
        assert!(matches!(stopped, (2, 2) | (4, 4)), "{stopped:?}");
    });
    guest.name_rings(&vmm);
    wait_until("both complete", || guest.completed(0) == 4);
    assert_eq!(guest.ask(0, IN, 0, &[(8 * DATA, 512, WRITABLE)]), OK);
}

/// Mostly the values at which arithmetic goes wrong.
fn awkward(rng: &mut fastrand::Rng) -> u64 {
    let values = [0, 1, 2, 16, 64, 512, 4096, DATA, (64 << 20) - 1, 1 << 63, u64::MAX, rng.u64(..)];
    values[rng.usize(..values.len())]
}

#[test]
fn random_chains_and_messages_leave_other_disks_served() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.export("b", 1);
    let mut neighbour = RawNbd::open(&host, "b");
    let rng = &mut fastrand::Rng::with_seed(1);
    for _ in 0..500 {
        let (guest, vmm) = Guest::boot(&host, "a");
        guest
            .poke(DATA, &(u128::from(rng.u8(..15)) | u128::from(awkward(rng)) << 64).to_le_bytes());
        let mut chain = vec![(DATA, 16, NEXT, 1)];
        for next in 2..6 {
            chain.push((awkward(rng), awkward(rng) as u32, rng.u16(..5), next % 5));
        }
        guest.offer(0, 0, &chain);
        assert_eq!(neighbour.write(0, &[1; 512]), 0);

        let body: Vec<_> = (0..rng.usize(..6)).flat_map(|_| awkward(rng).to_ne_bytes()).collect();
        let header = [rng.u32(..45), 1, body.len() as u32].map(u32::to_ne_bytes);
        let message = [header.as_flattened(), &body];
        let files = [guest.memory.as_raw_fd()];
        let socket = Socket(vmm.as_raw_fd());
        socket.send_with_fds(&message, &files[..rng.usize(..2)]).unwrap();
        assert_eq!(neighbour.write(0, &[1; 512]), 0);
    }
}
