//! What waits for what. Most of these tests run on the loop's thread and make its calls themselves.

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::Cell;
use std::os::fd::AsRawFd;
use std::thread;

use bytes::Bytes;
use tandem_frontend::CopyJob;
use tandem_protocol::{GuestOp, GuestRequest, Time};
use tempfile::{TempDir, tempdir};
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserMemoryRegionInfo};
use virtio_bindings::virtio_blk::{
    VIRTIO_BLK_T_FLUSH, VIRTIO_BLK_T_IN as IN, VIRTIO_BLK_T_OUT as OUT,
};

use crate::memory_host::{MemoryHost, State, wait_until};
use crate::raw_nbd::{READ, RawNbd, WRITE, header};
use crate::raw_vhost::*;

const MIB: u32 = 1 << 20;

thread_local! {
    static ALLOCATIONS: Cell<u64> = const { Cell::new(0) };
    static LARGEST_BYTES: Cell<usize> = const { Cell::new(0) };
}

fn count(layout: Layout) {
    ALLOCATIONS.set(ALLOCATIONS.get() + 1);
    LARGEST_BYTES.set(LARGEST_BYTES.get().max(layout.size()));
}

struct Counting;

#[global_allocator]
static ALLOCATOR: Counting = Counting;

// SAFETY: it only counts, and leaves all else to the system's allocator.
#[allow(unsafe_code)]
unsafe impl GlobalAlloc for Counting {
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        count(layout);
        // SAFETY: the caller's promises are the same.
        unsafe { System.alloc(layout) }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        count(layout);
        // SAFETY: as above.
        unsafe { System.alloc_zeroed(layout) }
    }

    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        // SAFETY: as above.
        unsafe { System.dealloc(pointer, layout) }
    }
}

fn start() -> (TempDir, MemoryHost) {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    (dir, host)
}

/// A guest whose arrival has been answered. It has completed one request on its second queue.
fn boot(host: &MemoryHost, name: &str) -> (Guest, Frontend) {
    let (guest, vmm) = Guest::boot(host, name);
    guest.ask(1, VIRTIO_BLK_T_FLUSH, 0, &[]);
    (guest, vmm)
}

/// Offers a request that uses the three descriptors from `3 * slot`.
fn offer(guest: &Guest, queue: usize, slot: u16, kind: u32, len: u32) {
    let flags = if kind == IN { WRITABLE } else { 0 };
    guest.submit(queue, 3 * slot, kind, slot.into(), &[(DATA, len, flags)]);
}

/// The kind and length of each request.
fn shapes(requests: &[GuestRequest]) -> Vec<(u32, u32)> {
    let shape = |request: &GuestRequest| match &request.op {
        GuestOp::Read { len, .. } => (IN, *len as u32),
        GuestOp::Write { data, .. } => (OUT, data.len() as u32),
        other => panic!("{other:?} was not offered"),
    };
    requests.iter().map(shape).collect()
}

/// Takes all that the front ends will give without an answer.
fn take_all(state: &mut State) {
    while state.frontends.poll(&mut state.waiting) | state.frontends.step() {
        state.frontends.take_jobs().for_each(CopyJob::run);
    }
}

#[test]
fn a_small_write_overtakes_a_large_one_which_other_threads_copy_in_any_order() {
    let (_dir, host) = start();
    let (guest, _vmm) = boot(&host, "a");
    let mut written = vec![0; MIB as usize];
    fastrand::fill(&mut written);
    guest.poke(DATA, &written);
    host.with(move |State { frontends, waiting, .. }| {
        offer(&guest, 0, 0, OUT, MIB);
        offer(&guest, 0, 1, OUT, 4096);
        (0..100).for_each(|_| _ = frontends.poll(waiting));
        assert_eq!(shapes(waiting), [(OUT, 4096)]);
        let mut jobs: Vec<_> = frontends.take_jobs().collect();
        assert_eq!(jobs.len(), 16);
        while let Some(job) = jobs.pop() {
            frontends.poll(waiting);
            assert_eq!(shapes(waiting), [(OUT, 4096)]);
            std::thread::spawn(|| job.run()).join().unwrap();
        }
        frontends.poll(waiting);
        assert_eq!(shapes(waiting), [(OUT, 4096), (OUT, MIB)]);
        assert!(matches!(&waiting[1].op, GuestOp::Write { data, .. } if **data == written));
    });
}

#[test]
fn a_backlog_of_pages_is_copied_and_summed_by_other_threads_only_if_some_can_help() {
    const PAGE: u32 = 8 << 10;
    for (has_helpers, handed_out) in [(false, 0), (true, 3)] {
        let (_dir, host) = start();
        let (guest, _vmm) = boot(&host, "a");
        let written =
            Vec::from_iter(std::iter::repeat_with(|| fastrand::u8(..)).take(PAGE as usize));
        guest.poke(DATA, &written);
        host.with(move |State { frontends, waiting, .. }| {
            frontends.set_has_helpers(has_helpers);
            offer(&guest, 0, 0, OUT, 4096);
            (1..6).for_each(|slot| offer(&guest, 0, slot, OUT, PAGE));
            frontends.poll(waiting);
            let jobs = Vec::from_iter(frontends.take_jobs());
            assert!(jobs.len() == handed_out && jobs.iter().all(|it| it.is_urgent));
            assert_eq!(waiting.len(), 6 - handed_out);
            std::thread::spawn(|| jobs.into_iter().for_each(CopyJob::run)).join().unwrap();
            frontends.poll(waiting);
            let mut sectors = Vec::new();
            for request in &*waiting {
                let GuestOp::Write { offset, data } = &request.op else { panic!("all are writes") };
                assert_eq!(**data, written[..data.len()]);
                sectors.push(offset / 512);
            }
            sectors.sort();
            assert_eq!(sectors, [0, 1, 2, 3, 4, 5]);
        });
    }
}

/// Takes a request of 128 KiB as far as its two copies, and returns those. A read finds ones.
fn hold_copies(host: &MemoryHost, guest: Guest, kind: u32) -> (Guest, Vec<CopyJob>) {
    host.with(move |state| {
        offer(&guest, 0, 0, kind, 128 << 10);
        state.frontends.poll(&mut state.waiting);
        if let Some(read) = state.waiting.pop() {
            state.frontends.answer(read.id, Ok(vec![1; 128 << 10].into()));
            state.frontends.poll(&mut state.waiting);
        }
        let jobs: Vec<_> = state.frontends.take_jobs().collect();
        assert_eq!(jobs.len(), 2);
        (guest, jobs)
    })
}

/// Runs copies on this thread, and then has the loop take a turn, as a driver must.
fn release(host: &MemoryHost, jobs: Vec<CopyJob>) {
    jobs.into_iter().for_each(CopyJob::run);
    host.with(take_all);
}

#[test]
fn a_migration_that_begins_during_a_large_reads_copies_is_told_of_their_pages_afterwards() {
    let (_dir, host) = start();
    let (guest, vmm) = boot(&host, "a");
    let (guest, jobs) = hold_copies(&host, guest, IN);
    let log = Guest::begin_migration(&vmm);
    log.collect();
    release(&host, jobs);
    assert_eq!((guest.completed(0), guest.peek(DATA, 128 << 10)), (1, vec![1; 128 << 10]));
    let logged: Vec<_> = log.collect().into_iter().filter(|page| *page >= DATA).collect();
    assert_eq!(logged, Vec::from_iter((DATA..DATA + (128 << 10)).step_by(4096)));
}

#[test]
fn a_ring_is_reported_stopped_only_when_its_copies_have_run() {
    for kind in [IN, OUT] {
        let (_dir, host) = start();
        let (guest, vmm) = boot(&host, "a");
        let (guest, jobs) = hold_copies(&host, guest, kind);
        thread::scope(|scope| {
            let stop = scope.spawn(|| (vmm.get_vring_base(0).unwrap(), guest.completed(0)));
            thread::sleep(std::time::Duration::from_millis(100));
            release(&host, jobs);
            assert_eq!(stop.join().unwrap(), (1, 1));
        });
    }
}

#[test]
fn memory_that_shrinks_under_another_threads_copy_ends_the_connection_and_writes_nothing() {
    let (_dir, host) = start();
    let mut nbd = RawNbd::open(&host, "a");
    assert_eq!(nbd.write(0, &[1; 512]), 0);
    let (guest, vmm) = boot(&host, "a");
    let (guest, jobs) = hold_copies(&host, guest, OUT);
    guest.memory.set_len(DATA).unwrap();
    release(&host, jobs);
    wait_until("the VMM is hung up on", || vmm.get_features().is_err());
    assert_eq!(nbd.read(0, 512), [1; 512]);
}

#[test]
fn memory_that_is_unplugged_stays_mapped_for_the_copies_that_were_handed_out() {
    let (_dir, host) = start();
    let (guest, mut vmm) = boot(&host, "a");
    let (guest, jobs) = hold_copies(&host, guest, IN);
    let (memory_size, mmap_handle) = (MEMORY_BYTES, guest.memory.as_raw_fd());
    let region = VhostUserMemoryRegionInfo { memory_size, mmap_handle, ..Default::default() };
    thread::scope(|scope| {
        let removal = scope.spawn(|| vmm.remove_mem_region(&region).map(|()| guest.completed(0)));
        thread::sleep(std::time::Duration::from_millis(100));
        release(&host, jobs);
        assert_eq!(removal.join().unwrap().unwrap(), 1);
    });
    assert_eq!(guest.peek(DATA, 128 << 10), [1; 128 << 10]);
    assert_eq!(RawNbd::open(&host, "a").write(0, &[1; 512]), 0);
}

/// By then the guest may have had the read answered by another connection, and reused the memory.
#[test]
fn a_copy_that_outlives_its_connection_leaves_the_guests_memory_alone() {
    let (_dir, host) = start();
    let (guest, vmm) = boot(&host, "a");
    let (guest, jobs) = host.with(move |state| {
        offer(&guest, 0, 0, IN, 64 << 10);
        take_all(state);
        let read = state.waiting.pop().unwrap();
        state.frontends.answer(read.id, Ok(vec![1; 64 << 10].into()));
        state.frontends.poll(&mut state.waiting);
        (guest, state.frontends.take_jobs().collect::<Vec<_>>())
    });
    while host.with(|state| state.frontends.next_client_count()).is_some() {}
    drop(vmm);
    wait_until("it hangs up", || host.with(|state| state.frontends.next_client_count()).is_some());
    assert_eq!(jobs.len(), 1);
    jobs.into_iter().for_each(CopyJob::run);
    assert_eq!(guest.peek_u16(DATA), 0);
}

#[test]
fn a_small_read_overtakes_a_large_one_and_a_connection_has_only_so_many_copies_out() {
    let (_dir, host) = start();
    host.export("b", 1);
    let [(one, _vmm), (other, _other_vmm)] = ["a", "b"].map(|name| boot(&host, name));
    host.with(move |state| {
        for (guest, slot, len) in
            [(&one, 0, MIB), (&one, 2, MIB), (&one, 1, 4096), (&other, 0, 64 << 10)]
        {
            offer(guest, 0, slot, IN, len);
            take_all(state);
        }
        for ((_, len), request) in shapes(&state.waiting).into_iter().zip(state.waiting.drain(..)) {
            state.frontends.answer(request.id, Ok(vec![1; len as usize].into()));
        }
        state.frontends.flush();
        assert_eq!((one.completed(0), one.peek_u16(used(0) + 4)), (1, 3));
        state.frontends.poll(&mut state.waiting);
        assert_eq!(state.frontends.take_jobs().map(CopyJob::run).count(), 16 + 1);
        state.frontends.poll(&mut state.waiting);
        assert_eq!((one.completed(0), other.completed(0)), (2, 1));
    });
}

#[test]
fn writes_beyond_a_disks_window_wait_and_reads_pass_them() {
    let (_dir, host) = start();
    let (guest, _vmm) = boot(&host, "a");
    let guest = host.with(move |state| {
        (0..21).for_each(|slot| offer(&guest, 0, slot, OUT, 512));
        (0..14).for_each(|slot| offer(&guest, 1, slot, OUT, 512));
        (14..20).for_each(|slot| offer(&guest, 1, slot, OUT, MIB));
        offer(&guest, 1, 20, IN, 512);
        take_all(state);
        let count = |shape| shapes(&state.waiting).iter().filter(|it| **it == shape).count();
        assert_eq!([(OUT, 512), (OUT, MIB), (IN, 512)].map(count), [32, 4, 1]);
        guest
    });
    wait_until("all complete", || (guest.completed(0), guest.completed(1)) == (21, 22));
}

#[test]
fn the_host_learns_since_when_a_write_has_waited_for_the_window() {
    let (_dir, host) = start();
    let (guest, _vmm) = boot(&host, "a");
    host.with(move |state| {
        state.frontends.set_time(Time(1));
        (0..5).for_each(|slot| offer(&guest, 0, slot, OUT, MIB));
        take_all(state);
        state.frontends.set_time(Time(2));
        for request in std::mem::take(&mut state.waiting) {
            state.frontends.answer(request.id, Ok(Default::default()));
        }
        take_all(state);
        assert_eq!(Vec::from_iter(state.waiting.iter().map(|it| it.seen)), [Time(1)]);
    });
}

#[test]
fn a_small_read_passes_large_ones_that_have_no_memory() {
    let (_dir, host) = start();
    let (guest, _vmm) = boot(&host, "a");
    host.stall(Some("a"));
    (0..20).for_each(|slot| offer(&guest, 0, slot, IN, 8 * MIB));
    wait_until("the budget is used up", || host.waiting() == 5);
    offer(&guest, 0, 20, IN, 512);
    wait_until("the small read is in", || host.waiting() == 6);
}

/// Connections that each ask for the largest request. The disk has room for two.
fn ask_for_most<const N: usize>(host: &MemoryHost, kind: u16) -> [RawNbd; N] {
    [(); N].map(|()| {
        let mut tool = RawNbd::open(host, "a");
        tool.send(&header(kind, 0, 32 * MIB));
        tool
    })
}

#[test]
fn no_room_is_kept_behind_clients_that_have_stopped_reading_or_sending() {
    for (nbd_kind, kind) in [(READ, IN), (WRITE, OUT)] {
        let (_dir, host) = start();
        let (guest, _vmm) = boot(&host, "a");
        let _tools = ask_for_most::<3>(&host, nbd_kind);
        // By this answer, the requests that were sent before have been seen.
        RawNbd::open(&host, "a").read(0, 512);
        offer(&guest, 0, 0, kind, MIB);
        wait_until("the guest is served", || guest.completed(0) == 1);
    }
}

#[test]
fn no_room_is_kept_for_a_request_whose_ring_has_stopped() {
    let (_dir, host) = start();
    let (guest, vmm) = boot(&host, "a");
    host.stall(Some("a"));
    let _tools = ask_for_most::<2>(&host, READ);
    wait_until("the tools have their room", || host.waiting() == 2);
    host.with(move |state| {
        offer(&guest, 0, 0, IN, 32 * MIB);
        take_all(state);
        assert_eq!(state.waiting.len(), 2);
    });
    assert_eq!(vmm.get_vring_base(0).unwrap(), 0);
    let mut tool = RawNbd::open(&host, "a");
    tool.send(&header(READ, 0, MIB));
    wait_until("the next read is in", || host.waiting() == 3);
}

#[test]
fn a_poll_takes_a_bounded_batch_and_the_next_begins_with_other_disks() {
    let (_dir, host) = start();
    let names = ["a", "b", "c", "d"];
    names.iter().for_each(|name| host.export(name, 1));
    let (guests, _vmms): (Vec<_>, Vec<_>) = names.iter().map(|name| boot(&host, name)).unzip();
    host.with(move |State { frontends, waiting, .. }| {
        for guest in &guests {
            (0..21).for_each(|slot| offer(guest, 0, slot, OUT, 512));
        }
        for taken in [32, 64] {
            frontends.poll(waiting);
            assert_eq!(waiting.len(), taken);
        }
        let of_disk = |disk| waiting.iter().filter(|it| it.disk == disk).count();
        assert!(waiting.iter().all(|request| of_disk(request.disk) == 16));
    });
}

#[test]
fn a_ring_stops_without_the_requests_that_wait_and_they_are_done_when_it_starts_again() {
    let (_dir, host) = start();
    let (guest, mut vmm) = boot(&host, "a");
    host.stall(Some("a"));
    (0..10).for_each(|slot| offer(&guest, 0, slot, OUT, MIB));
    offer(&guest, 0, 10, OUT, 512);
    wait_until("the window is full", || host.waiting() == 5);
    let base = thread::scope(|scope| {
        let stop = scope.spawn(|| vmm.get_vring_base(0).unwrap());
        thread::sleep(std::time::Duration::from_millis(200));
        host.stall(None);
        stop.join().unwrap()
    });
    // It is 5, unless the machine was so slow that the stop came after the answers.
    assert_eq!(base, u32::from(guest.completed(0)));

    vmm.get_vring_base(1).unwrap();
    guest.start_rings(&mut vmm);
    wait_until("all complete", || guest.completed(0) >= 11);
    assert_eq!(vmm.get_vring_base(0).unwrap(), 11);
    let mut slots: Vec<_> = (0..11).map(|at| guest.peek_u16(used(0) + 4 + 8 * at) / 3).collect();
    slots.sort_unstable();
    assert_eq!(slots, Vec::from_iter(0..11));
}

#[test]
fn a_small_request_allocates_nothing_and_a_large_one_only_its_jobs() {
    let (_dir, host) = start();
    let (guest, _vmm) = boot(&host, "a");
    let allocations = host.with(move |state| {
        let data = Bytes::from_static(&[1; MIB as usize]);
        let mut round = |(kind, len)| {
            offer(&guest, 0, 0, kind, len);
            let before = ALLOCATIONS.get();
            LARGEST_BYTES.set(0);
            take_all(state);
            let request = state.waiting.pop().unwrap();
            let answer = data.slice(..if kind == IN { len as usize } else { 0 });
            state.frontends.answer(request.id, Ok(answer.into()));
            state.frontends.flush();
            take_all(state);
            (ALLOCATIONS.get() - before, LARGEST_BYTES.get())
        };
        [(); 5].map(|()| [(OUT, 4096), (IN, 4096), (OUT, MIB), (IN, MIB)].map(&mut round))
    });
    for [small_write, small_read, large_write, large_read] in &allocations[2..] {
        assert_eq!([small_write.0, small_read.0], [0, 0]);
        for (count, largest_bytes) in [large_write, large_read] {
            assert!(*count <= 6 * 16, "{allocations:?} for 16 jobs");
            assert!(*largest_bytes < 16 << 10, "{allocations:?}: data has left its pooled buffer");
        }
    }
}

#[test]
fn over_nbd_a_read_passes_writes_that_wait_for_the_window() {
    let (_dir, host) = start();
    host.stall(Some("a"));
    let mut client = RawNbd::open(&host, "a");
    (0..6).for_each(|_| client.send_write(0, &vec![1; MIB as usize]));
    (0..40).for_each(|_| client.send_write(0, &[1; 512]));
    client.send(&header(READ, 0, 512));
    wait_until("the read is in", || host.with(|state| shapes(&state.waiting).contains(&(IN, 512))));
    host.with(take_all);
    assert_eq!(host.waiting(), 4 + 32 + 1);
    host.stall(None);
    wait_until("all is answered", || host.waiting() == 0);
    client.receive(47 * 16 + 512);
}

#[test]
fn over_nbd_a_small_reply_waits_for_one_large_reply_at_most() {
    let (_dir, host) = start();
    host.stall(Some("a"));
    let mut client = RawNbd::open(&host, "a");
    client.send(&header(READ, 0, 8 * MIB).repeat(3));
    wait_until("the reads are in", || host.waiting() == 3);
    host.stall(None);
    assert_eq!(client.reply(), 0);
    host.stall(Some("a"));
    client.send(&header(READ, 512, 512));
    wait_until("the small read is in", || host.waiting() == 1);
    host.stall(None);

    client.receive(8 * MIB as usize);
    assert_eq!(client.receive(16 + 512)[8..16], (!512u64).to_be_bytes());
    for _ in 0..2 {
        assert_eq!(client.reply(), 0);
        client.receive(8 * MIB as usize);
    }
}

#[test]
fn over_nbd_a_small_reply_passes_between_the_chunks_of_a_large_one() {
    let (_dir, host) = start();
    let (mut client, mut written) =
        (RawNbd::open_structured(&host, "a"), vec![0; 8 * MIB as usize]);
    fastrand::fill(&mut written);
    assert_eq!(client.write(4096, &written), 0);
    client.send(&header(READ, 4096, 8 * MIB));
    let mut read = client.chunk().2.split_off(8);
    host.stall(Some("a"));
    client.send(&header(READ, 512, 512));
    wait_until("the small read is in", || host.waiting() == 1);
    host.stall(None);
    wait_until("it is answered", || host.waiting() == 0);

    let mut has_passed = false;
    while read.len() < written.len() {
        let (flags_and_type, cookie, payload) = client.chunk();
        if cookie == !512 {
            has_passed = true;
            continue;
        }
        assert_eq!(payload[..8], (4096 + read.len() as u64).to_be_bytes());
        read.extend(&payload[8..]);
        assert_eq!(flags_and_type, [(read.len() == written.len()).into(), 1]);
    }
    assert!(has_passed && read == written);
}
