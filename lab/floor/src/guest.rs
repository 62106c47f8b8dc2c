//! The device's side of a guest's virtio-blk queue.

use std::fs::File;
use std::io::Write;
use std::sync::atomic::{Ordering, fence};

use anyhow::{Context, Result, ensure};
use virtio_bindings::virtio_blk::{VIRTIO_BLK_S_OK, VIRTIO_BLK_T_IN, VIRTIO_BLK_T_OUT};
use virtio_bindings::virtio_ring::VRING_AVAIL_F_NO_INTERRUPT;
use virtio_queue::{Queue, QueueT};
use vm_memory::{Bytes, GuestAddress, GuestMemoryMmap};

use crate::record::SECTOR;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Kind {
    Read,
    Write,
    Flush,
}

#[derive(Clone, Copy)]
pub struct Request {
    pub kind: Kind,
    /// Where on the disk it begins, in bytes.
    pub offset: u64,
    pub len: usize,
    data: GuestAddress,
    status: GuestAddress,
    head: u16,
}

pub struct Guest {
    queue: Queue,
    memory: GuestMemoryMmap,
    call: File,
}

impl Guest {
    pub fn new(mut queue: Queue, memory: GuestMemoryMmap, call: File) -> Result<Self> {
        queue.set_ready(true);
        ensure!(queue.is_valid(&memory), "the queue is outside the guest's memory");
        queue.disable_notification(&memory)?;
        Ok(Self { queue, memory, call })
    }

    /// A request's data must be in one descriptor, as the benchmark's is.
    pub fn take(&mut self) -> Result<Option<Request>> {
        let Some(mut chain) = self.queue.pop_descriptor_chain(&self.memory) else {
            return Ok(None);
        };
        let (header, data) = chain.next().zip(chain.next()).context("a request has no status")?;
        let (len, status) = chain.next().map_or((0, data), |it| (data.len() as usize, it));
        let [kind, sector]: [u64; 2] = self.memory.read_obj(header.addr())?;
        let kind = match kind as u32 {
            _ if len == 0 => Kind::Flush,
            VIRTIO_BLK_T_IN => Kind::Read,
            VIRTIO_BLK_T_OUT => Kind::Write,
            other => anyhow::bail!("the floor has no requests of type {other}"),
        };
        let (offset, head) = (sector * SECTOR as u64, chain.head_index());
        Ok(Some(Request { kind, offset, len, data: data.addr(), status: status.addr(), head }))
    }

    /// Copies a write's data, from `skip` bytes into it.
    pub fn copy_from(&self, request: &Request, skip: usize, to: &mut [u8]) -> Result<()> {
        Ok(self.memory.read_slice(to, GuestAddress(request.data.0 + skip as u64))?)
    }

    /// Copies a read's data, to `skip` bytes into it.
    pub fn copy_to(&self, request: &Request, skip: usize, from: &[u8]) -> Result<()> {
        Ok(self.memory.write_slice(from, GuestAddress(request.data.0 + skip as u64))?)
    }

    pub fn answer(&mut self, request: &Request) -> Result<()> {
        self.memory.write_obj(VIRTIO_BLK_S_OK as u8, request.status)?;
        let written = if request.kind == Kind::Read { request.len as u32 + 1 } else { 1 };
        self.queue.add_used(&self.memory, request.head, written)?;
        fence(Ordering::SeqCst);
        let flags: u16 =
            self.memory.load(GuestAddress(self.queue.avail_ring()), Ordering::Relaxed)?;
        if u32::from(flags) & VRING_AVAIL_F_NO_INTERRUPT == 0 {
            self.call.write_all(&1u64.to_ne_bytes())?;
        }
        Ok(())
    }
}
