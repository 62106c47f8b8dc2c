//! A mark in guest memory that says: a migration's dirty log may hold pages that were never sent.
//!
//! The relay sets it as logging begins, so the migration carries it to the destination. It clears it
//! only when the VMM is sure to collect the log. A guest that arrives with the mark has therefore
//! lost its relay on the way, and some of its pages are stale.
//!
//! That is unless the back end has written nothing. QEMU 10 starts a paused guest's rings when it
//! reconnects, and never stops them, so the mark stays although nothing is lost. So as the relay marks
//! a ring with no unfinished request, it also tags the available ring's last entry. Any later request
//! has a last entry of its own, which the guest writes, and the VMM tracks the guest's writes itself.
//! A tag that arrives therefore proves that the ring has had no request in the whole migration.

use std::sync::atomic::Ordering;

use vm_memory::{Bytes, GuestAddress};

use crate::vhost_user::Fault;
use crate::vhost_user::memory::Memory;
use crate::vhost_user::outstanding::{IDLE_TAG, Rings};

/// The lowest bit is clear, because in a used ring's flags it would mean "do not kick".
const MARK: u16 = 0x7a9e;

#[derive(Clone, Copy, Debug)]
pub struct Marker {
    address: GuestAddress,
    rings: Rings,
}

impl Marker {
    /// A used ring has two fields for suppressing kicks. The driver must ignore one of them.
    pub fn of(rings: Rings, event_index: bool) -> Self {
        Self { address: if event_index { rings.used } else { rings.available_event() }, rings }
    }

    /// Whether a guest that arrives like this may lack pages that the back end wrote.
    pub fn shows_loss(self, memory: &Memory) -> Result<bool, Fault> {
        let is_tagged = |entry| memory.load(entry).is_ok_and(|head| head & IDLE_TAG != 0);
        Ok(self.is_set(memory)? && !self.idle_at(memory).is_some_and(|(_, it)| is_tagged(it)))
    }

    fn is_set(self, memory: &Memory) -> Result<bool, Fault> {
        Ok(memory.guest.load::<u16>(self.address, Ordering::Acquire)? == MARK.to_le())
    }

    pub fn put(self, memory: &Memory, set: bool) -> Result<(), Fault> {
        // A ring that is marked already may have lost pages, so it gets no tag.
        if self.is_set(memory)? == set {
            return Ok(());
        }
        if set {
            self.tag_if_idle(memory)?;
        }
        memory.write(&if set { MARK } else { 0 }.to_le_bytes(), self.address)
    }

    /// The available index and the entry before it, if every request has finished.
    fn idle_at(self, memory: &Memory) -> Option<(u16, GuestAddress)> {
        let index = self.rings.available_index(memory).ok()?;
        (self.rings.size.is_power_of_two() && self.rings.used_index(memory).ok()? == index)
            .then(|| (index, self.rings.available_entry(index.wrapping_sub(1))))
    }

    /// This is not logged. All pages have yet to be sent, or else the VMM will stop the ring.
    fn tag_if_idle(self, memory: &Memory) -> Result<(), Fault> {
        let Some(idle @ (_, address)) = self.idle_at(memory) else { return Ok(()) };
        // The guest may be running, and may use the entry again at any moment. Its head survives.
        let entry = memory.field(address)?;
        entry.fetch_or(IDLE_TAG.to_le(), Ordering::SeqCst);
        if self.idle_at(memory) != Some(idle) {
            entry.fetch_and(!IDLE_TAG.to_le(), Ordering::SeqCst);
        }
        Ok(())
    }
}
