//! One running virtqueue: taking requests, returning them, and who wakes whom.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::atomic::Ordering;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use virtio_bindings::virtio_ring::VRING_AVAIL_F_NO_INTERRUPT;
use virtio_queue::{Queue, QueueOwnedT, QueueT};
use vm_memory::{Bytes, GuestAddress};

use super::Fault;
use super::chain::{Chain, Table};
use super::inflight::Inflight;
use super::memory::Memory;
use super::outstanding::Outstanding;

/// Where kicks are reported. They only end the loop's sleep: every ring is polled anyway.
#[derive(Clone, Debug)]
pub struct Kicks {
    pub registry: Rc<Registry>,
    pub token: Token,
}

/// The eventfd that a guest signals. Every signal is an edge, so it never has to be read.
#[derive(Debug)]
pub struct Kick {
    file: File,
    registry: Rc<Registry>,
}

impl Kick {
    pub fn watch(file: File, Kicks { registry, token }: &Kicks) -> io::Result<Self> {
        registry.register(&mut SourceFd(&file.as_raw_fd()), *token, Interest::READABLE)?;
        Ok(Self { file, registry: Rc::clone(registry) })
    }
}

impl Drop for Kick {
    fn drop(&mut self) {
        // Closing is not enough while the VMM has its own copy.
        let _ = self.registry.deregister(&mut SourceFd(&self.file.as_raw_fd()));
    }
}

#[derive(Debug)]
pub struct Ring {
    queue: Queue,
    outstanding: Outstanding,
    /// The guest may have been told to kick for its next request.
    armed: bool,
    /// Requests have been returned since the guest was last considered for an interrupt.
    unannounced: bool,
}

impl Ring {
    /// Carries on where the ring was left, by this daemon or another, here or on another host.
    pub fn start(
        mut queue: Queue,
        inflight: Option<Inflight>,
        memory: &Memory,
    ) -> Result<Self, Fault> {
        if let Some(record) = inflight {
            let used_index = queue.used_idx(&memory.guest, Ordering::Acquire)?.0;
            Outstanding::restore(&queue, memory, &record.unfinished(used_index)?)?;
            record.erase()?;
        }
        let outstanding = Outstanding::recover(&mut queue, memory)?;
        Ok(Self { queue, outstanding, armed: true, unannounced: false })
    }

    /// Returns the index of the first request that was never taken.
    pub fn stop(mut self, memory: &Memory) -> u16 {
        // The next back end may not poll. If the ring is unreachable there is nobody to ask.
        let _ = self.arm(memory);
        self.queue.next_avail()
    }

    /// The next request, if there is one.
    pub fn take(&mut self, memory: &Memory) -> Result<Option<(u16, Chain)>, Fault> {
        let Some(chain) = self.queue.iter(&memory.guest)?.next() else { return Ok(None) };
        let head = chain.head_index();
        self.outstanding.taken(head)?;
        if std::mem::take(&mut self.armed) {
            self.queue.disable_notification(&memory.guest)?;
            self.mark_used_ring_dirty(memory)?;
        }
        let address = GuestAddress(self.queue.desc_table());
        let table = Table { address, len: self.queue.size().into() };
        Ok(Some((head, Chain::walk(memory, table, head)?)))
    }

    pub fn give_back(&mut self, memory: &Memory, head: u16, written: u32) -> Result<(), Fault> {
        self.outstanding.completing(memory, head, self.queue.next_used())?;
        self.queue.add_used(&memory.guest, head, written)?;
        self.unannounced = true;
        self.mark_used_ring_dirty(memory)
    }

    /// Whether the guest wants an interrupt for what was given back since the last call.
    pub fn wants_interrupt(&mut self, memory: &Memory) -> Result<bool, Fault> {
        if !std::mem::take(&mut self.unannounced)
            || !self.queue.needs_notification(&memory.guest)?
        {
            return Ok(false);
        }
        let flags: u16 =
            memory.guest.load(GuestAddress(self.queue.avail_ring()), Ordering::Relaxed)?;
        let declined = u32::from(u16::from_le(flags)) & VRING_AVAIL_F_NO_INTERRUPT != 0;
        Ok(self.queue.event_idx_enabled() || !declined)
    }

    /// Asks for a kick. Returns whether a request got in first.
    pub fn arm(&mut self, memory: &Memory) -> Result<bool, Fault> {
        self.armed = true;
        let overtaken = self.queue.enable_notification(&memory.guest)?;
        self.mark_used_ring_dirty(memory)?;
        Ok(overtaken)
    }

    /// All of it, which is at most three pages: flags, index, elements and the event index.
    fn mark_used_ring_dirty(&self, memory: &Memory) -> Result<(), Fault> {
        let len = 2 + 2 + 8 * u64::from(self.queue.size()) + 2;
        memory.mark_dirty(GuestAddress(self.queue.used_ring()), len)
    }
}
