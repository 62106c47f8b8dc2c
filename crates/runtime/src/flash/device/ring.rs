//! For real flash: io_uring. One system call starts a turn's operations, and any finishes them.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::mem::ManuallyDrop;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use io_uring::types::{Fd, FsyncFlags};
use io_uring::{IoUring, opcode, squeue};
use mio::{Registry, Token};
use slab::Slab;
use tandem_protocol::FlashOp;

use super::buffer::{Buffer, DIRECT_ALIGN, whole};
use super::queue_room::QueueRoom;
use super::shared_sync::{FailedSyncs, Failures, SharedSync};
use super::wake::WakeSource;
use super::{Completion, Device, MAX_IN_FLIGHT, Ticket, WriteLock};
use crate::StandIn;

/// Writes that must be copied reuse their buffers up to this size, which a full batch has.
const POOLED_BYTES: usize = 144 << 10;
/// The most buffers that the kernel takes in one write.
const MAX_BUFFERS: usize = libc::UIO_MAXIOV as usize;
const SYNC_KEY: u64 = u64::MAX;
/// How often an operation is submitted again if the kernel puts it off, is interrupted, or does only a part.
const MAX_REPEATS: u8 = 16;
/// How long a ring that is dropped waits for its operations. A hung device never finishes them.
const DROP_WAIT: Duration = Duration::from_secs(1);
/// How long a [`Poller`] goes on polling with nothing to do, before it sleeps.
const OWN_CORE_IDLE_MS: u32 = 500;
const SHARED_CORE_IDLE_MS: u32 = 1;

/// How writes become durable.
#[derive(Clone, Copy)]
pub enum Syncs {
    /// Each by itself, which is one command on a drive that needs no flush.
    Own,
    /// Those that overlap in time, together.
    Shared,
}

pub struct Ring {
    ring: IoUring,
    wake: WakeSource,
    /// Entries that go into the kernel's queue together, so that its tail is written once.
    staged: Vec<squeue::Entry>,
    /// The keys and results that have left the kernel's queue together.
    reaped: Vec<(u64, i32)>,
    /// Some entries have been queued that the kernel has not been told of.
    has_unsubmitted: bool,
    file: Arc<File>,
    /// Direct I/O takes memory that is aligned like the sectors.
    sector_bytes: usize,
    /// The kernel uses these buffers until their completions have been reaped.
    in_flight: Slab<InFlight>,
    /// How many of those are writes.
    writing: usize,
    /// The keys of those that wait for `room`, oldest first.
    held_back: VecDeque<usize>,
    room: Option<Arc<QueueRoom>>,
    syncs: Syncs,
    entry_flags: squeue::Flags,
    shared: SharedSync,
    done: VecDeque<Completion>,
    pool: Vec<Buffer>,
}

struct InFlight {
    ticket: Ticket,
    kind: Kind,
    memory: Memory,
    entry: squeue::Entry,
    repeats: u8,
}

/// What the kernel reads or fills. Moving it moves none of that.
enum Memory {
    Own(Buffer),
    /// The records' own buffers, and for several of them the list that points there.
    Records {
        _request: FlashOp,
        _list: Vec<libc::iovec>,
    },
}

enum Kind {
    Read,
    SyncedWrite(Failures),
    UnsyncedWrite(Failures),
}

/// The kernel first tries an operation on the thread that submits it, and asks the file not to wait.
/// FUSE and NFS can wait all the same, so their operations go straight to the kernel's workers.
fn entry_flags(file: &File) -> squeue::Flags {
    let may_block = rustix::fs::fstatfs(file)
        .is_ok_and(|it| [libc::FUSE_SUPER_MAGIC, libc::NFS_SUPER_MAGIC].contains(&it.f_type));
    if may_block { squeue::Flags::ASYNC } else { squeue::Flags::empty() }
}

/// Says why this process cannot use io_uring, if it cannot.
pub fn check_io_uring() -> io::Result<()> {
    set_up().map(drop)
}

/// Makes a ring that disturbs the calling thread as little as this kernel allows.
fn set_up() -> io::Result<IoUring> {
    // By default each completion interrupts the thread, which costs both cores more than the
    // operation does. The thread polls, so it can as well look at a flag. That needs Linux 5.19.
    let ring = (IoUring::builder().setup_coop_taskrun().setup_taskrun_flag())
        .build(MAX_IN_FLIGHT as u32)
        .or_else(|_| IoUring::new(MAX_IN_FLIGHT as u32))?;
    // The kernel's workers keep the cores that the thread has now. Otherwise they would follow it to
    // the core that it is then pinned to, and take turns with it there. That needs Linux 5.14.
    // SAFETY: the set is plain integers, and the kernel fills in no more than its size.
    unsafe {
        let mut cores: libc::cpu_set_t = std::mem::zeroed();
        if libc::sched_getaffinity(0, size_of_val(&cores), &raw mut cores) == 0 {
            ring.submitter().register_iowq_aff(&cores).ok();
        }
    }
    Ok(ring)
}

/// The kernel thread of a [`StandIn`]. It lives as long as this ring, to which the others attach.
pub struct Poller(IoUring);

impl Poller {
    pub fn start(core: Option<u32>) -> io::Result<Self> {
        let mut builder = IoUring::builder();
        // A drive needs no waking, so a thread with a core of its own polls through long pauses.
        match core {
            Some(core) => builder.setup_sqpoll(OWN_CORE_IDLE_MS).setup_sqpoll_cpu(core),
            None => builder.setup_sqpoll(SHARED_CORE_IDLE_MS),
        };
        builder.build(1).map(Self)
    }

    /// A ring that this thread serves. See [`Ring::new`].
    pub fn ring(
        &self,
        file: Arc<File>,
        sector_bytes: u64,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Ring> {
        // The thread goes by the longest idle time of its rings.
        let ring = (IoUring::builder().setup_sqpoll(SHARED_CORE_IDLE_MS))
            .setup_attach_wq(self.0.as_raw_fd())
            .build(MAX_IN_FLIGHT as u32)?;
        Ring::with(ring, file, sector_bytes, Syncs::Own, FailedSyncs::default(), registry, token)
    }
}

impl Ring {
    /// While the loop sleeps, completions show up in `registry` as `token`. The event needs no handling.
    pub fn new(
        file: Arc<File>,
        sector_bytes: u64,
        syncs: Syncs,
        failed: FailedSyncs,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        Self::with(set_up()?, file, sector_bytes, syncs, failed, registry, token)
    }

    /// The kernel closes a ring's registered files only after its last operation, even if the process
    /// has exited by then.
    pub fn keeping(self, lock: &WriteLock) -> io::Result<Self> {
        if let Some(file) = lock {
            self.ring.submitter().register_files(&[file.as_raw_fd()])?;
        }
        Ok(self)
    }

    fn with(
        ring: IoUring,
        file: Arc<File>,
        sector_bytes: u64,
        syncs: Syncs,
        failed: FailedSyncs,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        if !ring.params().is_feature_rw_cur_pos() {
            return Err(io::Error::other("this kernel's io_uring has no plain read and write"));
        }
        Ok(Self {
            wake: WakeSource::new(ring.as_raw_fd(), registry, token)?,
            staged: Vec::new(),
            reaped: Vec::new(),
            has_unsubmitted: false,
            ring,
            entry_flags: entry_flags(&file),
            file,
            sector_bytes: sector_bytes as usize,
            in_flight: Slab::new(),
            writing: 0,
            held_back: VecDeque::new(),
            room: None,
            syncs,
            shared: SharedSync::new(failed),
            done: VecDeque::new(),
            pool: Vec::new(),
        })
    }

    /// Has it give the kernel no more at once than a device's queue has room for.
    pub fn within(mut self, room: Option<Arc<QueueRoom>>) -> Self {
        self.room = room;
        self
    }

    fn push_what_fits(&mut self) {
        while let Some(&key) = self.held_back.front() {
            let InFlight { ticket, entry, .. } = &self.in_flight[key];
            let is_only_one = self.held_back.len() == self.in_flight.len();
            if self.room.as_ref().is_some_and(|room| !room.take(ticket.len, is_only_one)) {
                return;
            }
            let entry = entry.clone();
            self.held_back.pop_front();
            // SAFETY: `in_flight` keeps the memory, and `drop` waits for its completion or leaks it.
            unsafe { self.push(&entry) };
        }
    }

    /// Writes straight from the request's buffers if the kernel takes them, and else from a copy.
    fn prepare_write(
        &mut self,
        request: FlashOp,
        len: usize,
        flags: i32,
    ) -> (squeue::Entry, Memory) {
        let (fd, offset) = (Fd(self.file.as_raw_fd()), request.extent().start);
        let single = |data: &[u8]| {
            opcode::Write::new(fd, data.as_ptr(), len as u32).offset(offset).rw_flags(flags).build()
        };
        let buffers = request.buffers();
        let is_aligned =
            |it: &Bytes| (it.as_ptr().addr() | it.len()).is_multiple_of(self.sector_bytes);
        if buffers.len() > MAX_BUFFERS || !buffers.iter().all(is_aligned) {
            let pooled = if len <= POOLED_BYTES { self.pool.pop() } else { None };
            let mut copy =
                pooled.unwrap_or_else(|| Buffer::new(len.max(POOLED_BYTES), DIRECT_ALIGN));
            copy.set(buffers);
            return (single(copy.contents()), Memory::Own(copy));
        }
        if let [only] = buffers {
            return (single(only), Memory::Records { _request: request, _list: Vec::new() });
        }
        let point =
            |it: &Bytes| libc::iovec { iov_base: it.as_ptr().cast_mut().cast(), iov_len: it.len() };
        let list: Vec<_> = buffers.iter().map(point).collect();
        let write = opcode::Writev::new(fd, list.as_ptr(), list.len() as u32);
        (
            write.offset(offset).rw_flags(flags).build(),
            Memory::Records { _request: request, _list: list },
        )
    }

    /// # Safety
    /// Whatever `entry` points to must stay in place, untouched, until its completion is reaped.
    unsafe fn push(&mut self, entry: &squeue::Entry) {
        self.staged.push(entry.clone());
        self.has_unsubmitted = true;
    }

    /// Whether the kernel has nothing of this ring's. Each look at its queues writes to memory that
    /// another core may be polling, and a thread would look some twenty times in an empty turn.
    fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && self.shared.is_idle()
    }

    /// Takes the kernel's answer to a read or a write.
    fn finish(&mut self, key: usize, moved: Result<usize, i32>) {
        let operation = &mut self.in_flight[key];
        let is_unfinished = match moved {
            Ok(bytes) => (1..operation.ticket.len as usize).contains(&bytes),
            Err(code) => matches!(code, libc::EAGAIN | libc::EINTR),
        };
        if is_unfinished && operation.repeats < MAX_REPEATS {
            operation.repeats += 1;
            let entry = operation.entry.clone();
            // SAFETY: the operation stays in `in_flight`, with its memory.
            return unsafe { self.push(&entry) };
        }
        let InFlight { ticket, kind, memory, .. } = self.in_flight.remove(key);
        self.room.iter().for_each(|room| room.give_back(ticket.len));
        let len = ticket.len as usize;
        let result = moved.map_err(io::Error::from_raw_os_error).and_then(|it| whole(it, len));
        match (kind, result) {
            (Kind::Read, Ok(())) => {
                let Memory::Own(mut buffer) = memory else { unreachable!("a read has a buffer") };
                // SAFETY: the kernel has filled all `len` bytes.
                unsafe { buffer.assume_filled(len) };
                return self.done.push_back((ticket, Ok(buffer.into_bytes())));
            }
            (Kind::Read, Err(error)) => return self.done.push_back((ticket, Err(error))),
            (Kind::UnsyncedWrite(before), Ok(())) => self.shared.written(ticket, before),
            (Kind::SyncedWrite(before), result) => {
                self.done.push_back((ticket, self.shared.synced_alone(before, result)));
            }
            (Kind::UnsyncedWrite(_), Err(error)) => self.done.push_back((ticket, Err(error))),
        }
        self.writing -= 1;
        if let Memory::Own(buffer) = memory
            && len <= POOLED_BYTES
        {
            self.pool.push(buffer);
        }
    }
}

impl Device for Ring {
    fn start(&mut self, ticket: Ticket, request: FlashOp) {
        let (fd, len) = (Fd(self.file.as_raw_fd()), ticket.len as u32);
        let (entry, kind, memory) = match request {
            FlashOp::Read { offset, .. } => {
                let mut buffer = Buffer::new(len as usize, self.sector_bytes);
                let target = buffer.unfilled(len as usize).as_mut_ptr().cast();
                let read = opcode::Read::new(fd, target, len).offset(offset);
                (read.build(), Kind::Read, Memory::Own(buffer))
            }
            write => {
                // A write with nobody to share with saves a round trip by syncing itself.
                let is_alone = self.writing == 0 && self.shared.is_idle();
                let (kind, flags) = match self.syncs {
                    Syncs::Shared if !is_alone => (Kind::UnsyncedWrite(self.shared.failures()), 0),
                    _ => (Kind::SyncedWrite(self.shared.failures()), libc::RWF_DSYNC),
                };
                self.writing += 1;
                let (entry, memory) = self.prepare_write(write, len as usize, flags);
                (entry, kind, memory)
            }
        };
        let entry = entry.user_data(self.in_flight.vacant_key() as u64).flags(self.entry_flags);
        let key = self.in_flight.insert(InFlight { ticket, kind, memory, entry, repeats: 0 });
        self.held_back.push_back(key);
        self.push_what_fits();
    }

    fn submit(&mut self) -> bool {
        if !self.staged.is_empty() {
            // SAFETY: the callers of `push` keep the memory, and the file stays open.
            unsafe { self.ring.submission().push_multiple(&self.staged) }
                .expect("the ring has room for all that may be in flight");
            self.staged.clear();
        }
        if self.has_unsubmitted && self.ring.submit().is_ok() {
            // The kernel may be short of memory for a moment. What it did not take stays queued.
            self.has_unsubmitted =
                !self.ring.params().is_setup_sqpoll() && !self.ring.submission().is_empty();
        }
        !self.has_unsubmitted
    }

    fn prepare_to_sleep(&mut self) -> bool {
        self.is_idle() || self.wake.arm().is_ok()
    }

    fn reap(&mut self) -> Option<Completion> {
        if self.is_idle() || !self.done.is_empty() {
            return self.done.pop_front();
        }
        // Dropping a view of a queue stores its index, in a cache line that the kernel's side uses
        // too. So a look that changes nothing drops none.
        // Any system call posts the completions that wait. If this one fails, the flag stays set.
        if ManuallyDrop::new(self.ring.submission()).taskrun() {
            self.ring.submit().ok();
        }
        let (mut reaped, queue) =
            (std::mem::take(&mut self.reaped), ManuallyDrop::new(self.ring.completion()));
        if !queue.is_empty() {
            reaped.extend(ManuallyDrop::into_inner(queue).map(|it| (it.user_data(), it.result())));
        }
        for (key, result) in reaped.drain(..) {
            self.wake.count_completion();
            let result = usize::try_from(result).map_err(|_| -result);
            match key {
                SYNC_KEY => self.shared.end(result.map(drop), &mut self.done),
                key => self.finish(key as usize, result),
            }
        }
        self.reaped = reaped;
        self.push_what_fits();
        if self.shared.begin() {
            let sync = opcode::Fsync::new(Fd(self.file.as_raw_fd())).flags(FsyncFlags::DATASYNC);
            // SAFETY: a sync points to no memory.
            unsafe { self.push(&sync.build().user_data(SYNC_KEY)) };
        }
        self.done.pop_front()
    }

    fn injected_read_latency(&self) -> Duration {
        if self.ring.params().is_setup_sqpoll() { StandIn::READ_LATENCY } else { Duration::ZERO }
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        let deadline = Instant::now() + DROP_WAIT;
        while !self.in_flight.is_empty() && Instant::now() < deadline {
            self.submit();
            if self.reap().is_none() {
                std::thread::sleep(Duration::from_millis(1));
            }
        }
        if !self.in_flight.is_empty() {
            // The kernel may still use the buffers, so they must never be freed.
            std::mem::forget(std::mem::take(&mut self.in_flight));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_that_is_put_off_or_cut_short_fails_only_if_that_keeps_happening() {
        let (file, poll) = (Arc::new(tempfile::tempfile().unwrap()), mio::Poll::new().unwrap());
        let failed = FailedSyncs::default();
        let Ok(mut ring) = Ring::new(file, 512, Syncs::Own, failed, poll.registry(), Token(0))
        else {
            return crate::flash::tests::skip("io_uring");
        };
        // Nothing is submitted, so this test gives the kernel's answers.
        for answer in [Err(libc::EAGAIN), Err(libc::EINTR), Ok(512)] {
            let (op, class) = (tandem_protocol::OpId(1), crate::flash::Class::GuestRead);
            let ticket = Ticket { op, class, len: 4096, due: Default::default() };
            ring.start(ticket, FlashOp::Read { offset: 0, len: 4096 });
            (0..MAX_REPEATS).for_each(|_| ring.finish(0, answer));
            assert!(ring.done.is_empty() && ring.staged.len() > 1);
            ring.finish(0, answer);
            assert!(ring.done.pop_front().is_some_and(|(_, result)| result.is_err()));
        }
    }

    #[test]
    fn rings_share_a_queues_places_and_each_finishes_without_the_others() {
        let (file, poll) = (Arc::new(tempfile::tempfile().unwrap()), mio::Poll::new().unwrap());
        file.set_len(8192).unwrap();
        let (room, mut rings) = (QueueRoom::new(6, 4096), Vec::new());
        for given_to_the_kernel in [3, 1] {
            let failed = FailedSyncs::default();
            let Ok(ring) =
                Ring::new(file.clone(), 512, Syncs::Own, failed, poll.registry(), Token(0))
            else {
                return crate::flash::tests::skip("io_uring");
            };
            let mut ring = ring.within(Some(room.clone()));
            let (op, class) = (tandem_protocol::OpId(1), crate::flash::Class::GuestRead);
            let ticket = Ticket { op, class, len: 8192, due: Default::default() };
            (0..10).for_each(|_| ring.start(ticket, FlashOp::Read { offset: 0, len: 8192 }));
            assert_eq!(ring.staged.len(), given_to_the_kernel);
            rings.push(ring);
        }
        for ring in rings.iter_mut().rev() {
            let turns = std::iter::repeat_with(|| (ring.submit(), ring.reap()).1);
            assert!(turns.flatten().take(10).all(|(_, result)| result.is_ok()));
        }
        assert!(room.take(6 * 4096, false));
    }

    /// Recent kernels take such a list, so no test on a device can be sure to notice.
    #[test]
    fn buffers_that_are_whole_sectors_only_together_are_copied() {
        let (file, poll) = (Arc::new(tempfile::tempfile().unwrap()), mio::Poll::new().unwrap());
        let failed = FailedSyncs::default();
        let Ok(mut ring) = Ring::new(file, 4096, Syncs::Own, failed, poll.registry(), Token(0))
        else {
            return crate::flash::tests::skip("io_uring");
        };
        let buffer = |len| {
            let mut buffer = tandem_log::buffer::take_aligned(len, 4096);
            buffer.resize(len, 7);
            buffer.freeze()
        };
        let is_copied = |lengths: [usize; 2]| {
            let write = FlashOp::WriteVectored { offset: 0, buffers: lengths.map(buffer).into() };
            matches!(ring.prepare_write(write, 8192, 0).1, Memory::Own(_))
        };
        assert_eq!([[4096, 4096], [512, 7680]].map(is_copied), [false, true]);
    }
}
