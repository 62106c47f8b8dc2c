//! A device's queues, from being set up to being stopped.

use std::io;

use tandem_protocol::Export;
use vhost::vhost_user::VhostUserVirtioFeatures;
use virtio_bindings::virtio_ring::VIRTIO_RING_F_EVENT_IDX;
use virtio_queue::{Queue, QueueState, QueueT};

use super::Fault;
use super::block::{MAX_QUEUE_SIZE, Request, Status};
use super::chain::Chain;
use super::interrupt::Interrupt;
use super::memory::{Memory, WatchedField};
use super::outstanding::Rings;
use super::reaper::Reaper;
use super::ring::{Kick, Kicks, Ring};
use super::uptime::Uptime;
use crate::connection::{Complaints, Manner};

/// Where a ring's parts are in the VMM's address space.
#[derive(Clone, Copy, Debug, Default)]
pub struct RingAddresses {
    pub descriptors: u64,
    pub available: u64,
    pub used: u64,
}

/// What the VMM has said about one queue, and its ring while that runs.
#[derive(Debug, Default)]
pub struct Slot {
    pub size: u16,
    pub base: u16,
    pub addresses: Option<RingAddresses>,
    pub enabled: bool,
    pub kick: Option<Kick>,
    pub call: Option<Interrupt>,
    pub ring: Option<Ring>,
}

impl Slot {
    pub fn interrupt(&mut self) {
        if let Some(call) = &mut self.call {
            call.signal();
        }
    }
}

#[derive(Debug)]
pub struct Device {
    pub export: Export,
    pub kicks: Kicks,
    pub features: u64,
    pub memory: Memory,
    pub slots: Vec<Slot>,
    /// The first ring has started, and the host has not been told. QEMU connects, negotiates and
    /// shares memory at a migration's destination long before, but starts rings only as the VM runs.
    pub arrived: bool,
    /// A ring was stopped while the VMM was migrating its guest, and none has started since.
    pub has_left: bool,
    pub uptime: Uptime,
    /// The VMM has agreed on the log of changed pages, which it needs to migrate a running guest.
    pub can_log: bool,
    /// What the last message has shown of the VMM.
    pub manner: Manner,
    /// It has been sent `RESET_OWNER`.
    pub was_reset: bool,
    /// Its rings have started, but only a request will prove that the guest runs.
    awaits_guest: bool,
    /// The guest has made a mistake, so nothing more is taken until every ring has been stopped.
    broken: bool,
    /// A ring, or the next request in one, is outside memory. Nothing is taken until the map changes.
    lacks_memory: bool,
    complaints: Complaints,
    /// Counted apart, because an ordinary change of the map can cause one.
    memory_complaints: Complaints,
    /// Where the search for the next request begins, so that queues take turns.
    next_slot: usize,
}

impl Device {
    pub fn new(export: Export, kicks: Kicks, reaper: Reaper) -> Self {
        Self {
            export,
            kicks,
            features: 0,
            memory: Memory::reaped_by(reaper),
            slots: Vec::new(),
            arrived: false,
            has_left: false,
            uptime: Uptime::default(),
            can_log: false,
            manner: Manner::Plain,
            was_reset: false,
            awaits_guest: false,
            broken: false,
            lacks_memory: false,
            complaints: Complaints::default(),
            memory_complaints: Complaints::default(),
            next_slot: 0,
        }
    }

    pub fn is_running(&self) -> bool {
        self.slots.iter().any(|slot| slot.ring.is_some())
    }

    /// Starts a queue's ring if the VMM has now said all that it needs.
    pub fn start_if_ready(&mut self, index: usize) -> io::Result<()> {
        let negotiated = self.features & VhostUserVirtioFeatures::PROTOCOL_FEATURES.bits() != 0;
        let slot = &mut self.slots[index];
        // A VMM without protocol features has no message to enable a ring with.
        slot.enabled |= !negotiated;
        let (Some(addresses), Some(_), true, None) =
            (slot.addresses, &slot.kick, slot.enabled, &slot.ring)
        else {
            return Ok(());
        };
        let queue = self.queue(&self.slots[index], addresses).ok_or_else(|| {
            io::Error::other("a ring has a bad size, is misaligned or is outside shared memory")
        })?;
        let ring = Ring::start(queue, &self.memory).map_err(io::Error::other)?;
        if !self.is_running() {
            self.awaits_guest = ring.may_be_held(&self.memory);
            self.arrived |= !self.awaits_guest;
        }
        self.slots[index].ring = Some(ring);
        self.has_left = false;
        self.uptime.note_start();
        // The previous daemon may have died between a completion and its interrupt.
        self.slots[index].interrupt();
        Ok(())
    }

    fn queue(&self, slot: &Slot, addresses: RingAddresses) -> Option<Queue> {
        let state = QueueState {
            max_size: MAX_QUEUE_SIZE,
            size: slot.size,
            // The ring itself says where to start. After a crash the VMM's base is only a guess.
            next_avail: 0,
            next_used: 0,
            event_idx_enabled: self.features & 1 << VIRTIO_RING_F_EVENT_IDX != 0,
            ready: true,
            desc_table: self.memory.translate(addresses.descriptors)?.0,
            avail_ring: self.memory.translate(addresses.available)?.0,
            used_ring: self.memory.translate(addresses.used)?.0,
        };
        Queue::try_from(state).ok().filter(|queue| queue.is_valid(&self.memory.guest))
    }

    /// QEMU splits a region by removing it and then adding its parts, and nothing marks the last
    /// of those messages. So what was outside memory is tried again after each one.
    pub fn review_memory(&mut self) {
        let mut rings = self.slots.iter().flat_map(|slot| &slot.ring);
        self.lacks_memory = !rings.all(|ring| ring.is_inside(&self.memory));
    }

    pub fn is_broken(&self) -> bool {
        self.broken
    }

    fn is_halted(&self) -> bool {
        self.broken || self.lacks_memory
    }

    /// Only for when nothing is in flight.
    pub fn stop(&mut self, index: usize) {
        self.announce();
        let slot = &mut self.slots[index];
        slot.kick = None;
        if let Some(ring) = slot.ring.take() {
            slot.base = ring.stop(&self.memory);
            self.has_left = self.memory.logging;
        }
        self.uptime.note_stop();
        self.broken &= self.is_running();
        self.review_memory();
    }

    /// Whether [`Self::take`] would find nothing.
    pub fn is_empty(&self) -> bool {
        let mut rings = self.slots.iter().filter(|slot| slot.enabled).flat_map(|slot| &slot.ring);
        self.is_halted() || rings.all(|ring| ring.is_empty(&self.memory))
    }

    pub fn watch_rings(&self) -> Vec<WatchedField> {
        self.slots.iter().filter_map(|slot| slot.ring.as_ref()?.watch(&self.memory)).collect()
    }

    /// Whether some request that another back end may have begun has yet to be taken. A VMM enables
    /// its rings one by one, so that may be in a ring that is set up and does not run yet.
    pub fn has_inherited(&self) -> bool {
        self.slots.iter().any(|slot| match (&slot.ring, &slot.kick, slot.addresses) {
            (Some(ring), ..) => slot.enabled && ring.has_inherited(),
            (None, Some(_), Some(addresses)) => self
                .queue(slot, addresses)
                .is_some_and(|queue| Rings::of(&queue).idle_at(&self.memory).is_none()),
            _ => false,
        })
    }

    /// The next request from any ring. One that is outside memory stays in its ring.
    pub fn take(&mut self) -> Result<Option<Request>, Fault> {
        let count = if self.is_halted() { 0 } else { self.slots.len() };
        for index in (self.next_slot..count).chain(0..self.next_slot.min(count)) {
            let Slot { ring: Some(ring), enabled: true, .. } = &mut self.slots[index] else {
                continue;
            };
            let mut chain = Chain::default();
            let taken = ring.take(&self.memory, &mut chain);
            if let Err(fault @ Fault::NotYetMapped { .. }) = &taken {
                ring.put_back();
                self.lacks_memory = true;
                if self.memory_complaints.worth_logging() {
                    let disk = &self.export.name;
                    tracing::warn!(disk, %fault, "a vhost-user device waits until its guest's memory map changes, or its guest resets it");
                }
                break;
            }
            if let Some(head) = taken? {
                self.next_slot = index + 1;
                self.arrived |= std::mem::take(&mut self.awaits_guest);
                return Request::parse((index, head), chain, &self.memory, &self.export).map(Some);
            }
        }
        Ok(None)
    }

    /// Once the VMM has lost any of its memory, the request stays unfinished, and the connection is about to end.
    pub fn complete(&mut self, request: Request, status: Status) -> Result<(), Fault> {
        self.memory.write(&[status as u8], request.status_address)?;
        // This comes after the status, because that may have gone into blank memory too, like a read's data.
        if self.memory.fuse.is_blown() {
            return self.memory.write(&[Status::IoError as u8], request.status_address);
        }
        let Some(ring) = &mut self.slots[request.ring].ring else { return Ok(()) };
        ring.give_back(&self.memory, request.head, request.written_bytes as u32 + 1)
    }

    /// Undoes a [`Self::take`]. Only for when no request of that ring has been begun and is unfinished.
    pub fn put_back(&mut self, request: Request) {
        self.slots[request.ring].ring.as_mut().expect("a ring stops only when empty").put_back();
    }

    /// Interrupts the guest for the requests completed since the last call, if it wants that.
    pub fn announce(&mut self) {
        for slot in &mut self.slots {
            let wanted = slot.ring.as_mut().map(|ring| ring.wants_interrupt(&self.memory));
            if wanted.is_some_and(|wanted| wanted.unwrap_or(true)) {
                slot.interrupt();
            }
        }
    }

    /// Asks for kicks. Returns whether a request got in first.
    pub fn arm(&mut self) -> Result<bool, Fault> {
        let is_halted = self.is_halted();
        let open = self.slots.iter_mut().filter(|slot| slot.enabled && !is_halted);
        let mut rings = open.flat_map(|slot| &mut slot.ring);
        rings.try_fold(false, |overtaken, ring| Ok(ring.arm(&self.memory)? | overtaken))
    }

    /// Stops the device if the guest has made a mistake.
    pub fn contain<T>(&mut self, outcome: Result<T, Fault>) -> Option<T> {
        let fault = match outcome {
            Ok(value) => return Some(value),
            Err(fault) => fault,
        };
        if !std::mem::replace(&mut self.broken, true) && self.complaints.worth_logging() {
            let disk = &self.export.name;
            tracing::warn!(disk, %fault, "stopped a vhost-user device until its guest resets it");
        }
        None
    }
}
