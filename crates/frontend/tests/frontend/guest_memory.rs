//! A guest's memory as it comes, changes and goes.

use std::fs::File;
use std::os::fd::AsRawFd;
use std::thread;
use std::time::Duration;

use rustix::fs::{FallocateFlags, fallocate};
use rustix::time::{ClockId, clock_gettime};
use tandem_frontend::{CopyJob, SocketDirectory, SocketStore};
use tempfile::{TempDir, tempdir};
use vhost::vhost_user::message::FrontendReq;
use vhost::vhost_user::{Frontend, VhostUserFrontend};
use vhost::{VhostBackend, VhostUserDirtyLogRegion, VhostUserMemoryRegionInfo};
use virtio_bindings::virtio_blk::*;
use vmm_sys_util::sock_ctrl_msg::ScmSocket;

use crate::memory_host::{MemoryHost, start_relay, take_address_space, wait_until};
use crate::raw_vhost::*;

fn boot() -> (TempDir, MemoryHost, Guest, Frontend) {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    assert_eq!(guest.ask(1, VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
    (dir, host, guest, vmm)
}

/// The guest's memory from `start` to `end`, as a region of its own.
fn part(guest: &Guest, start: u64, end: u64) -> VhostUserMemoryRegionInfo {
    VhostUserMemoryRegionInfo {
        guest_phys_addr: start,
        memory_size: end - start,
        userspace_addr: VMM_ADDRESS + start,
        mmap_offset: start,
        mmap_handle: guest.memory.as_raw_fd(),
    }
}

/// Every ring has had a turn since the call began.
fn take_turns(host: &MemoryHost) {
    (0..2).for_each(|_| host.with(|_| ()));
}

fn expect_a_completed_read(guest: &Guest, count: u16) {
    wait_until("the read completes", || guest.completed(0) == count);
    assert_eq!(guest.peek(header_address(0, 0) + 16, 1), [VIRTIO_BLK_S_OK as u8]);
    assert_eq!(guest.peek(DATA, 512), [0; 512]);
}

fn offer_a_read(guest: &Guest, len: u32) {
    guest.poke(DATA, &[9; 512]);
    guest.submit(0, 0, VIRTIO_BLK_T_IN, 0, &[(DATA, len, WRITABLE)]);
}

/// The cuts leave out, in turn, a used ring, a request's header, and its data.
#[test]
fn a_request_that_is_offered_while_a_region_is_being_split_waits_for_its_memory() {
    for cut in [used(0), header_address(0, 0), DATA] {
        let (_dir, host, guest, mut vmm) = boot();
        vmm.remove_mem_region(&part(&guest, 0, MEMORY_BYTES)).unwrap();
        offer_a_read(&guest, 512);
        take_turns(&host);
        vmm.add_mem_region(&part(&guest, 0, cut)).unwrap();
        take_turns(&host);
        assert_eq!(guest.completed(0), 0);
        vmm.add_mem_region(&part(&guest, cut, MEMORY_BYTES)).unwrap();
        expect_a_completed_read(&guest, 1);
        assert_eq!(vmm.get_vring_base(0).unwrap(), 1, "it was taken twice");
    }
}

#[test]
fn memory_is_taken_away_only_when_the_requests_in_flight_have_finished() {
    for (len, by_table) in [(512, false), (1 << 20, false), (512, true)] {
        let (_dir, host, guest, mut vmm) = boot();
        host.stall(Some("a"));
        offer_a_read(&guest, len);
        wait_until("the read is in", || host.waiting() == 1);
        thread::scope(|scope| {
            let removal = scope.spawn(|| {
                match by_table {
                    true => drop(vmm.set_mem_table(&[part(&guest, 0, DATA)]).unwrap()),
                    false => vmm.remove_mem_region(&part(&guest, 0, MEMORY_BYTES)).unwrap(),
                }
                guest.completed(0)
            });
            thread::sleep(Duration::from_millis(100));
            host.stall(None);
            assert_eq!(removal.join().unwrap(), 1);
        });
        expect_a_completed_read(&guest, 1);
    }
}

#[test]
fn a_daemon_may_be_replaced_in_the_middle_of_a_split() {
    for cut in [used(0), DATA] {
        let (dir, host, guest, mut vmm) = boot();
        vmm.remove_mem_region(&part(&guest, 0, MEMORY_BYTES)).unwrap();
        vmm.add_mem_region(&part(&guest, 0, cut)).unwrap();
        offer_a_read(&guest, 512);
        drop(host);
        let host = MemoryHost::start(dir.path());
        let has_called = || host.with(|state| state.frontends.next_client_count());
        wait_until("the relay has called", || has_called().is_some());
        thread::sleep(Duration::from_millis(100));
        vmm.add_mem_region(&part(&guest, cut, MEMORY_BYTES)).unwrap();
        expect_a_completed_read(&guest, 1);
    }
}

#[test]
fn memory_in_a_file_that_could_hang_is_refused_unless_the_host_allows_it() {
    let places = [env!("CARGO_TARGET_TMPDIR"), "/var/tmp"].into_iter();
    let mut files = places.map(|dir| tempfile::tempfile_in(dir).unwrap());
    let is_on_disk = |it: &File| rustix::fs::fstatfs(it).unwrap().f_type != libc::TMPFS_MAGIC;
    let on_disk = files.find(is_on_disk).expect("this test needs a folder that is not on tmpfs");
    let on_tmpfs = tempfile::tempfile_in("/dev/shm").unwrap();
    for (file, allows_files, is_accepted) in
        [(&on_disk, false, false), (&on_disk, true, true), (&on_tmpfs, false, true)]
    {
        let dir = tempdir().unwrap();
        let directory =
            SocketDirectory::open(dir.path().into(), SocketStore::default(), 1).unwrap();
        let mut relay = start_relay(dir.path());
        relay.allows_files = allows_files;
        directory.set_relay(relay);
        let host = MemoryHost::start_shard(dir.path(), directory, |_| true);
        host.export("a", 1);
        file.set_len(4096).unwrap();
        let mmap_handle = file.as_raw_fd();
        let region =
            VhostUserMemoryRegionInfo { memory_size: 4096, mmap_handle, ..Default::default() };
        let log = VhostUserDirtyLogRegion { mmap_size: 4096, mmap_offset: 0, mmap_handle };
        assert_eq!(negotiate(&host, "a").add_mem_region(&region).is_ok(), is_accepted);
        assert_eq!(negotiate(&host, "a").set_mem_table(&[region]).is_ok(), is_accepted);
        assert_eq!(negotiate(&host, "a").set_log_base(0, Some(log)).is_ok(), is_accepted);
    }
}

const FULL_BYTES: u64 = 256 << 20;

fn full_file() -> File {
    let file = shared_file(FULL_BYTES);
    fallocate(&file, FallocateFlags::empty(), 0, FULL_BYTES).unwrap();
    file
}

fn region_of(file: &File, guest_phys_addr: u64) -> VhostUserMemoryRegionInfo {
    let (memory_size, mmap_handle) = (file.metadata().unwrap().len(), file.as_raw_fd());
    VhostUserMemoryRegionInfo { guest_phys_addr, memory_size, mmap_handle, ..Default::default() }
}

/// Unlike the wall clock, it does not depend on what else the machine does.
fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().unwrap()
}

fn wait_for_clients(host: &MemoryHost, count: usize) {
    let now = || host.with(|state| state.frontends.next_client_count().map(|it| it.count));
    wait_until("the clients have been counted", || now() == Some(count));
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Parting {
    HangUp,
    Remove,
    ReplaceTable,
    SendNeedlessly,
    LeaveUnread,
}

/// What the loop's thread spends as a VMM leaves the daemon with the last reference to a full file.
fn cost_of(parting: Parting) -> Duration {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (mut vmm, file, small) = (negotiate(&host, "a"), full_file(), shared_file(4096));
    wait_for_clients(&host, 1);
    let (region, before) = (region_of(&file, 0), host.with(|_| cpu_time()));
    if let Parting::SendNeedlessly | Parting::LeaveUnread = parting {
        let vmm = host.with(move |_| {
            let message = [FrontendReq::SET_OWNER.into(), 1, 0].map(u32::to_ne_bytes);
            Socket(vmm.as_raw_fd()).send_with_fd(message.as_flattened(), file.as_raw_fd()).unwrap();
            drop(file);
            let vmm = (parting == Parting::SendNeedlessly).then_some(vmm);
            // The relay passes it on meanwhile, and lets go.
            thread::sleep(Duration::from_millis(100));
            vmm
        });
        vmm.iter().for_each(|vmm| drop(vmm.get_features()));
    } else {
        vmm.add_mem_region(&region).unwrap();
        drop(file);
        match parting {
            Parting::Remove => vmm.remove_mem_region(&region).unwrap(),
            Parting::ReplaceTable => drop(vmm.set_mem_table(&[region_of(&small, 0)]).unwrap()),
            _ => {}
        }
        drop(vmm);
    }
    wait_for_clients(&host, 0);
    host.with(|_| cpu_time()) - before
}

#[test]
fn a_guests_pages_are_never_freed_on_the_data_thread() {
    use Parting::*;
    let (file, before) = (full_file(), cpu_time());
    drop(file);
    let limit = ((cpu_time() - before) / 3).max(Duration::from_millis(3));
    // Noise only ever adds time, so the least of a few counts.
    let is_cheap = |parting| (0..5).any(|_| cost_of(parting) < limit);
    let partings = [HangUp, Remove, ReplaceTable, SendNeedlessly, LeaveUnread];
    assert_eq!(Vec::from_iter(partings.into_iter().filter(|it| !is_cheap(*it))), []);
}

#[test]
fn a_vmm_that_maps_faster_than_its_memory_is_freed_waits_alone() {
    let (_dir, host, guest, mut vmm) = boot();
    host.export("b", 1);
    vmm.add_mem_region(&region_of(&shared_file(1 << 40), 1 << 40)).unwrap();
    // Until this copy has run, none of the guest's memory can be unmapped.
    let jobs = host.with(move |state| {
        guest.submit(0, 0, VIRTIO_BLK_T_OUT, 0, &[(DATA, 64 << 10, 0)]);
        state.frontends.poll(&mut state.waiting);
        while state.frontends.next_client_count().is_some() {}
        state.frontends.take_jobs().collect::<Vec<_>>()
    });
    drop(vmm);
    wait_for_clients(&host, 0);
    let (mut again, file) = (negotiate(&host, "a"), shared_file(4096));
    let sharing = thread::spawn(move || again.add_mem_region(&region_of(&file, 0)).is_ok());
    let (neighbour, _vmm) = Guest::boot(&host, "b");
    assert_eq!(neighbour.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
    thread::sleep(Duration::from_millis(100));
    assert!(!sharing.is_finished());
    jobs.into_iter().for_each(CopyJob::run);
    wait_until("the memory is accepted", || sharing.is_finished());
    assert!(sharing.join().unwrap());
}

/// The relay has given their shares back, and each disk has its own reaper.
#[test]
fn memory_that_many_disks_have_yet_to_unmap_leaves_room_for_a_small_guest() {
    const LARGE_BYTES: u64 = (4 << 40) - MEMORY_BYTES;
    // Reapers on several cores interrupt one another for each piece, which takes minutes in a busy VM.
    let mut one_core = rustix::thread::CpuSet::new();
    one_core.set(rustix::thread::sched_getcpu());
    rustix::thread::sched_setaffinity(None, &one_core).unwrap();
    let _turn = take_address_space();
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut jobs = Vec::new();
    for name in ('A'..='Y').map(String::from) {
        host.export(&name, 1);
        let (guest, mut vmm) = Guest::boot(&host, &name);
        vmm.add_mem_region(&region_of(&shared_file(LARGE_BYTES), 1 << 40)).unwrap();
        // Until this copy has run, none of the guest's memory can be unmapped.
        jobs.extend(host.with(move |state| {
            guest.submit(0, 0, VIRTIO_BLK_T_OUT, 0, &[(DATA, 64 << 10, 0)]);
            state.frontends.poll(&mut state.waiting);
            while state.frontends.next_client_count().is_some() {}
            state.frontends.take_jobs().collect::<Vec<_>>()
        }));
        drop(vmm);
        wait_for_clients(&host, 0);
    }
    let share = |name: &str, bytes| {
        host.export(name, 1);
        let (mut vmm, file) = (negotiate(&host, name), shared_file(bytes));
        thread::spawn(move || vmm.add_mem_region(&region_of(&file, 0)).is_ok())
    };
    let large = share("y", LARGE_BYTES);
    assert!(share("z", 256 << 30).join().unwrap());
    thread::sleep(Duration::from_millis(100));
    assert!(!large.is_finished());
    jobs.into_iter().for_each(CopyJob::run);
    assert!(large.join().unwrap());
}
