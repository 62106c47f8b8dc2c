//! One running virtqueue: taking requests, returning them, and who wakes whom.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::rc::Rc;
use std::sync::atomic::{Ordering, fence};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};
use virtio_bindings::virtio_ring::VRING_AVAIL_F_NO_INTERRUPT;
use virtio_queue::{Queue, QueueT};
use vm_memory::{Address, GuestAddress};

use super::Fault;
use super::chain::{Chain, Table};
use super::memory::{Memory, WatchedField};
use super::outstanding::{HOLD_TAG, NO_KICK, Outstanding, Rings};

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

/// `virtio-queue` checks a ring's shape, but does not run it: its every access is a search through
/// the regions, and an idle ring is looked at a million times a second.
#[derive(Debug)]
pub struct Ring {
    rings: Rings,
    table: Table,
    has_event_index: bool,
    next_available: u16,
    next_used: u16,
    /// What `next_used` was when the guest was last considered for an interrupt.
    announced: u16,
    outstanding: Outstanding,
    /// How many of the next requests were there when it started, or have been put back.
    inherited: u16,
    /// The guest may have been told to kick for its next request.
    armed: bool,
}

impl Ring {
    /// Carries on where the ring was left, by this daemon or another, here or on another host.
    pub fn start(mut queue: Queue, memory: &Memory) -> Result<Self, Fault> {
        let outstanding = Outstanding::recover(&mut queue, memory)?;
        let rings = Rings::of(&queue);
        Ok(Self {
            rings,
            inherited: rings.available_index(memory)?.wrapping_sub(queue.next_avail()),
            table: Table { address: GuestAddress(queue.desc_table()), len: queue.size().into() },
            has_event_index: queue.event_idx_enabled(),
            next_available: queue.next_avail(),
            next_used: queue.next_used(),
            announced: queue.next_used(),
            outstanding,
            armed: true,
        })
    }

    /// Returns the used index, where the ring will start again. A request that was a mistake is
    /// unfinished, like any that was never taken. A migration's destination holds a guest otherwise.
    pub fn stop(mut self, memory: &Memory) -> u16 {
        // The next back end may not poll. If the ring is unreachable there is nobody to ask.
        let _ = self.arm(memory);
        self.next_used
    }

    /// Whether its table and both of its rings are in the guest's memory.
    pub fn is_inside(&self, memory: &Memory) -> bool {
        let Rings { available, used, size } = self.rings;
        let size = usize::from(size);
        let parts =
            [(self.table.address, 16 * size), (available, 6 + 2 * size), (used, 6 + 8 * size)];
        parts.into_iter().all(|(address, len)| memory.contains(address, len))
    }

    /// Whether its guest may yet be held, for the sake of another disk.
    pub fn may_be_held(&self, memory: &Memory) -> bool {
        self.rings.has_tag(memory, HOLD_TAG)
    }

    /// Whether it has requests yet to be taken that another back end may have begun.
    pub fn has_inherited(&self) -> bool {
        self.inherited > 0
    }

    /// Whether there is certainly nothing to take.
    pub fn is_empty(&self, memory: &Memory) -> bool {
        self.rings.available_index(memory).is_ok_and(|index| index == self.next_available)
    }

    /// Watches the available index, which moves when the guest offers a request.
    pub fn watch(&self, memory: &Memory) -> Option<WatchedField> {
        memory.watch(self.rings.available.unchecked_add(2))
    }

    /// The head of the next request, if there is one. Its buffers go into `chain`.
    pub fn take(&mut self, memory: &Memory, chain: &mut Chain) -> Result<Option<u16>, Fault> {
        let offered = match self.rings.available_index(memory)?.wrapping_sub(self.next_available) {
            0 => return Ok(None),
            offered if offered > self.rings.size => return Err(Fault::RingOverrun),
            offered => offered,
        };
        let head = self.rings.head(memory, self.next_available)?;
        self.table.prefetch(memory, head);
        if offered > 1 {
            let next = self.rings.head(memory, self.next_available.wrapping_add(1))?;
            self.table.prefetch(memory, next);
        }
        memory.prefetch(self.rings.used_entry(self.next_available), true);
        self.next_available = self.next_available.wrapping_add(1);
        self.inherited = self.inherited.saturating_sub(1);
        self.outstanding.taken(head)?;
        // An event index that has been passed asks for no more kicks by itself.
        if std::mem::take(&mut self.armed) && !self.has_event_index {
            memory.store_bits(self.rings.used, NO_KICK, NO_KICK)?;
        }
        chain.walk(memory, self.table, head).map(|()| Some(head))
    }

    /// Leaves the last unfinished entry of the available ring to be taken again.
    pub fn put_back(&mut self) {
        self.outstanding.untaken();
        self.inherited = self.inherited.saturating_add(1);
        self.next_available = self.next_available.wrapping_sub(1);
    }

    pub fn give_back(&mut self, memory: &Memory, head: u16, written: u32) -> Result<(), Fault> {
        self.outstanding.completing(memory, head, self.next_used)?;
        let entry = u64::from(head) | u64::from(written) << 32;
        memory.write(&entry.to_le_bytes(), self.rings.used_entry(self.next_used))?;
        self.next_used = self.next_used.wrapping_add(1);
        memory.store(self.rings.used.unchecked_add(2), self.next_used)
    }

    /// Whether the guest wants an interrupt for what was given back since the last call.
    pub fn wants_interrupt(&mut self, memory: &Memory) -> Result<bool, Fault> {
        let count = self.next_used.wrapping_sub(self.announced);
        if count == 0 {
            return Ok(false);
        }
        let first = std::mem::replace(&mut self.announced, self.next_used);
        // The guest says what it wants and then looks at the used index, so one of us sees the other.
        fence(Ordering::SeqCst);
        Ok(match self.has_event_index {
            true => memory.load(self.rings.used_event())?.wrapping_sub(first) < count,
            false => {
                u32::from(memory.load(self.rings.available)?) & VRING_AVAIL_F_NO_INTERRUPT == 0
            }
        })
    }

    /// Asks for a kick. Returns whether a request got in first.
    pub fn arm(&mut self, memory: &Memory) -> Result<bool, Fault> {
        self.armed = true;
        match self.has_event_index {
            true => memory.store(self.rings.available_event(), self.next_available)?,
            false => memory.store_bits(self.rings.used, NO_KICK, 0)?,
        }
        // The guest moves the available index and then looks at what we want.
        fence(Ordering::SeqCst);
        Ok(self.rings.available_index(memory)? != self.next_available)
    }
}

#[cfg(test)]
mod tests {
    use virtio_bindings::virtio_ring::VRING_USED_F_NO_NOTIFY;
    use virtio_queue::QueueState;

    use super::*;

    const RINGS: Rings =
        Rings { available: GuestAddress(0x100), used: GuestAddress(0x200), size: 8 };

    /// A ring whose indexes are about to wrap, on which the guest has offered `count` requests.
    fn ring(event_idx_enabled: bool, count: u16) -> (Ring, Memory) {
        let (memory, first) = (Memory::blank(4096), u16::MAX - 1);
        memory.store(RINGS.used.unchecked_add(2), first).unwrap();
        memory.store(RINGS.available.unchecked_add(2), first.wrapping_add(count)).unwrap();
        for head in 0..count {
            memory.store(RINGS.available_entry(first.wrapping_add(head)), head).unwrap();
        }
        let (avail_ring, used_ring, size) = (RINGS.available.0, RINGS.used.0, RINGS.size);
        let shape = QueueState { max_size: size, size, ready: true, ..Default::default() };
        let state = QueueState { avail_ring, used_ring, event_idx_enabled, ..shape };
        (Ring::start(state.try_into().unwrap(), &memory).unwrap(), memory)
    }

    /// Completes `count` requests, and returns whether that interrupts the guest.
    fn complete(ring: &mut Ring, memory: &Memory, count: u16) -> bool {
        for _ in 0..count {
            let head = ring.take(memory, &mut Chain::default()).unwrap().unwrap();
            ring.give_back(memory, head, 1).unwrap();
        }
        ring.wants_interrupt(memory).unwrap()
    }

    #[test]
    fn a_guest_is_interrupted_exactly_when_its_event_index_is_passed() {
        for (event, wanted) in [(65533, 9), (65534, 0), (65535, 1), (0, 1), (1, 1), (2, 2), (3, 9)]
        {
            let (mut ring, memory) = ring(true, 5);
            memory.store(RINGS.used_event(), event).unwrap();
            for (batch, count) in [1, 3, 1, 0].into_iter().enumerate() {
                assert_eq!(complete(&mut ring, &memory, count), batch == wanted, "{event}");
            }
        }
    }

    #[test]
    fn without_event_indexes_the_flags_suppress_kicks_and_interrupts() {
        let (mut ring, memory) = ring(false, 2);
        assert!(complete(&mut ring, &memory, 1));
        memory.store(RINGS.available, VRING_AVAIL_F_NO_INTERRUPT as u16).unwrap();
        assert!(!complete(&mut ring, &memory, 1));
        assert_eq!(memory.load(RINGS.used).unwrap(), VRING_USED_F_NO_NOTIFY as u16);
        assert!(!ring.arm(&memory).unwrap());
        assert_eq!(memory.load(RINGS.used).unwrap(), 0);
    }

    #[test]
    fn arming_asks_for_a_kick_at_the_next_request_and_sees_one_that_came_first() {
        let (mut ring, memory) = ring(true, 4);
        complete(&mut ring, &memory, 3);
        assert!(ring.arm(&memory).unwrap());
        assert_eq!(memory.load(RINGS.available_event()).unwrap(), 1);
        complete(&mut ring, &memory, 1);
        assert!(!ring.arm(&memory).unwrap());
    }

    #[test]
    fn an_available_index_that_runs_ahead_of_the_ring_is_a_fault() {
        let (mut ring, memory) = ring(true, 0);
        memory.store(RINGS.available.unchecked_add(2), 7).unwrap();
        assert!(matches!(ring.take(&memory, &mut Chain::default()), Err(Fault::RingOverrun)));
    }
}
