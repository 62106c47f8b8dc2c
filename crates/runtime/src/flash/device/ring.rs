//! For real flash: io_uring. One system call starts a turn's operations, and none finishes them.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::Arc;

use bytes::Bytes;
use io_uring::types::Fd;
use io_uring::{IoUring, opcode};
use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use slab::Slab;
use tandem_protocol::FlashOp;

use super::buffer::{Buffer, DIRECT_ALIGN, whole};
use super::{Completion, Device, MAX_IN_FLIGHT, Ticket};

/// Writes up to this size reuse their buffers.
const POOLED_BYTES: usize = 64 << 10;

pub struct Ring {
    ring: IoUring,
    file: Arc<File>,
    /// The kernel uses these buffers until their completions have been reaped.
    in_flight: Slab<InFlight>,
    pool: Vec<Buffer>,
}

struct InFlight {
    ticket: Ticket,
    is_read: bool,
    buffer: Buffer,
}

impl Ring {
    /// Completions show up in `registry` as `token`. The event needs no handling.
    pub fn new(file: Arc<File>, registry: &Registry, token: Token) -> io::Result<Self> {
        let ring = IoUring::new(MAX_IN_FLIGHT as u32)?;
        if !ring.params().is_feature_rw_cur_pos() {
            return Err(io::Error::other("this kernel's io_uring has no plain read and write"));
        }
        registry.register(&mut SourceFd(&ring.as_raw_fd()), token, Interest::READABLE)?;
        Ok(Self { ring, file, in_flight: Slab::new(), pool: Vec::new() })
    }

    fn write_buffer(&mut self, data: &[u8]) -> Buffer {
        let pooled = if data.len() <= POOLED_BYTES { self.pool.pop() } else { None };
        let mut buffer =
            pooled.unwrap_or_else(|| Buffer::new(data.len().max(POOLED_BYTES), DIRECT_ALIGN));
        buffer.set(data);
        buffer
    }
}

impl Device for Ring {
    fn start(&mut self, ticket: Ticket, request: FlashOp) {
        let (fd, len) = (Fd(self.file.as_raw_fd()), ticket.len as u32);
        let (entry, is_read, buffer) = match request {
            FlashOp::Read { offset, .. } => {
                let mut buffer = Buffer::new(len as usize, DIRECT_ALIGN);
                let target = buffer.unfilled(len as usize).as_mut_ptr().cast();
                (opcode::Read::new(fd, target, len).offset(offset).build(), true, buffer)
            }
            FlashOp::Write { offset, data } => {
                let buffer = self.write_buffer(&data);
                let source = buffer.contents();
                let write = opcode::Write::new(fd, source.as_ptr(), source.len() as u32);
                (write.offset(offset).build(), false, buffer)
            }
        };
        let key = self.in_flight.insert(InFlight { ticket, is_read, buffer });
        // SAFETY: the buffer's memory stays where it is, untouched, until the completion is
        // reaped, and the file stays open. `drop` waits for every completion.
        unsafe { self.ring.submission().push(&entry.user_data(key as u64)) }
            .expect("the ring has room for all that may be in flight");
    }

    fn submit(&mut self) -> bool {
        // The kernel may be short of memory for a moment. What it did not take stays queued.
        self.ring.submission().is_empty()
            || self.ring.submit().is_ok() && self.ring.submission().is_empty()
    }

    fn reap(&mut self) -> Option<Completion> {
        let entry = self.ring.completion().next()?;
        let InFlight { ticket, is_read, mut buffer } =
            self.in_flight.remove(entry.user_data() as usize);
        let len = ticket.len as usize;
        let result = match usize::try_from(entry.result()) {
            Ok(moved) => whole(moved, len),
            Err(_) => Err(io::Error::from_raw_os_error(-entry.result())),
        };
        if is_read && result.is_ok() {
            // SAFETY: the kernel has filled all `len` bytes.
            unsafe { buffer.assume_filled(len) };
            return Some((ticket, Ok(buffer.into_bytes())));
        }
        if !is_read && len <= POOLED_BYTES {
            self.pool.push(buffer);
        }
        Some((ticket, result.map(|()| Bytes::new())))
    }
}

impl Drop for Ring {
    fn drop(&mut self) {
        while !self.in_flight.is_empty() {
            match self.ring.submit_and_wait(1) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => {
                    // The kernel may still use the buffers, so they must never be freed.
                    std::mem::forget(std::mem::take(&mut self.in_flight));
                }
                _ => drop(self.reap()),
            }
        }
    }
}
