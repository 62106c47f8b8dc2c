//! For real flash: io_uring. One system call starts a turn's operations, and none finishes them.

#![allow(unsafe_code)]

use std::collections::VecDeque;
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;
use std::time::{Duration, Instant};

use io_uring::types::{Fd, FsyncFlags};
use io_uring::{IoUring, opcode, squeue};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use slab::Slab;
use tandem_protocol::FlashOp;

use super::buffer::{Buffer, DIRECT_ALIGN, whole};
use super::shared_sync::{FailedSyncs, Failures, SharedSync};
use super::{Completion, Device, MAX_IN_FLIGHT, Ticket};

/// Writes up to this size reuse their buffers.
const POOLED_BYTES: usize = 64 << 10;
const SYNC_KEY: u64 = u64::MAX;
/// How long a ring that is dropped waits for its operations. A hung device never finishes them.
const DROP_WAIT: Duration = Duration::from_secs(1);

/// How writes become durable.
#[derive(Clone)]
pub enum Syncs {
    /// Each by itself, which costs nothing on a drive that needs no flush.
    Own,
    /// Those that overlap in time, together.
    Shared(FailedSyncs),
}

pub struct Ring {
    ring: IoUring,
    file: Arc<File>,
    /// The kernel uses these buffers until their completions have been reaped.
    in_flight: Slab<InFlight>,
    /// How many of those are writes.
    writing: usize,
    syncs: Syncs,
    shared: SharedSync,
    done: VecDeque<Completion>,
    pool: Vec<Buffer>,
}

struct InFlight {
    ticket: Ticket,
    kind: Kind,
    buffer: Buffer,
}

enum Kind {
    Read,
    SyncedWrite(Failures),
    UnsyncedWrite(Failures),
}

impl Ring {
    /// Completions show up in `registry` as `token`. The event needs no handling.
    pub fn new(
        file: Arc<File>,
        syncs: Syncs,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let ring = IoUring::new(MAX_IN_FLIGHT as u32)?;
        if !ring.params().is_feature_rw_cur_pos() {
            return Err(io::Error::other("this kernel's io_uring has no plain read and write"));
        }
        registry.register(&mut SourceFd(&ring.as_raw_fd()), token, Interest::READABLE)?;
        let failed = match &syncs {
            Syncs::Shared(failed) => failed.clone(),
            Syncs::Own => FailedSyncs::default(),
        };
        Ok(Self {
            ring,
            file,
            in_flight: Slab::new(),
            writing: 0,
            syncs,
            shared: SharedSync::new(failed),
            done: VecDeque::new(),
            pool: Vec::new(),
        })
    }

    fn write_buffer(&mut self, data: &[u8]) -> Buffer {
        let pooled = if data.len() <= POOLED_BYTES { self.pool.pop() } else { None };
        let mut buffer =
            pooled.unwrap_or_else(|| Buffer::new(data.len().max(POOLED_BYTES), DIRECT_ALIGN));
        buffer.set(data);
        buffer
    }

    /// # Safety
    /// Whatever `entry` points to must stay in place, untouched, until its completion is reaped.
    unsafe fn push(&mut self, entry: &squeue::Entry) {
        // SAFETY: the caller keeps the memory, and the file stays open.
        unsafe { self.ring.submission().push(entry) }
            .expect("the ring has room for all that may be in flight");
    }

    /// Takes the kernel's answer to a read or a write.
    fn finish(&mut self, key: usize, moved: Result<usize, i32>) {
        let InFlight { ticket, kind, mut buffer } = self.in_flight.remove(key);
        let len = ticket.len as usize;
        let result = moved.map_err(io::Error::from_raw_os_error).and_then(|it| whole(it, len));
        match (kind, result) {
            (Kind::Read, Ok(())) => {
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
        if len <= POOLED_BYTES {
            self.pool.push(buffer);
        }
    }
}

impl Device for Ring {
    fn start(&mut self, ticket: Ticket, request: FlashOp) {
        let (fd, len) = (Fd(self.file.as_raw_fd()), ticket.len as u32);
        let (entry, kind, buffer) = match request {
            FlashOp::Read { offset, .. } => {
                let mut buffer = Buffer::new(len as usize, DIRECT_ALIGN);
                let target = buffer.unfilled(len as usize).as_mut_ptr().cast();
                (opcode::Read::new(fd, target, len).offset(offset).build(), Kind::Read, buffer)
            }
            FlashOp::Write { offset, data } => {
                // A write with nobody to share with saves a round trip by syncing itself.
                let is_alone = self.writing == 0 && self.shared.is_idle();
                let (kind, flags) = match self.syncs {
                    Syncs::Shared(_) if !is_alone => {
                        (Kind::UnsyncedWrite(self.shared.failures()), 0)
                    }
                    _ => (Kind::SyncedWrite(self.shared.failures()), libc::RWF_DSYNC),
                };
                self.writing += 1;
                let buffer = self.write_buffer(&data);
                let source = buffer.contents();
                let write = opcode::Write::new(fd, source.as_ptr(), source.len() as u32);
                (write.offset(offset).rw_flags(flags).build(), kind, buffer)
            }
        };
        let key = self.in_flight.insert(InFlight { ticket, kind, buffer });
        // SAFETY: `in_flight` keeps the buffer, and `drop` waits for its completion or leaks it.
        unsafe { self.push(&entry.user_data(key as u64)) };
    }

    fn submit(&mut self) -> bool {
        // The kernel may be short of memory for a moment. What it did not take stays queued.
        self.ring.submission().is_empty()
            || self.ring.submit().is_ok() && self.ring.submission().is_empty()
    }

    fn reap(&mut self) -> Option<Completion> {
        while let Some(entry) = { self.ring.completion().next() } {
            let result = usize::try_from(entry.result()).map_err(|_| -entry.result());
            match entry.user_data() {
                SYNC_KEY => self.shared.end(result.map(drop), &mut self.done),
                key => self.finish(key as usize, result),
            }
        }
        if self.shared.begin() {
            let sync = opcode::Fsync::new(Fd(self.file.as_raw_fd())).flags(FsyncFlags::DATASYNC);
            // SAFETY: a sync points to no memory.
            unsafe { self.push(&sync.build().user_data(SYNC_KEY)) };
        }
        self.done.pop_front()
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
