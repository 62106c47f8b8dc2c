//! A sentinel in guest memory that says: a migration's dirty log may hold pages that were never sent.
//!
//! The relay sets it as logging begins, so the migration carries it to the destination. It clears it
//! only when the VMM is sure to collect the log. A guest that arrives with the sentinel has therefore
//! lost its relay on the way, and some of its pages are stale.
//!
//! That is unless the back end has written nothing. QEMU 10 starts a paused guest's rings when it
//! reconnects, and never stops them, so the sentinel stays although nothing is lost. So as the relay sets it in
//! a ring with no unfinished request, it also tags the available ring's last entry. Any later request
//! has a last entry of its own, which the guest writes, and the VMM tracks the guest's writes itself.
//! A tag that arrives therefore proves that the ring has had no request in the whole migration.
//!
//! It proves nothing of the guest's other disks, which the VMM may start later. If one of those holds
//! the guest, the source must still have this disk. So a second tag makes the disk wait for a request.
//!
//! A ring that starts in mid-migration may have been sent already, so its sentinel can be lost with the
//! log. Its used index is then stale too, and differs from the base that the VMM has migrated.
//!
//! A guest that resets its device throws the sentinel away with its rings. So a relay also signs each ring
//! that it is told of. One that arrives with a request and no signature was made while the source had
//! no relay, and says nothing of the rings before it.

use std::sync::atomic::Ordering;

use vm_memory::{Address, Bytes, GuestAddress};

use crate::vhost_user::Fault;
use crate::vhost_user::memory::Memory;
use crate::vhost_user::outstanding::{HOLD_TAG, IDLE_TAG, NO_KICK, Rings};

/// The lowest bit is clear, because in a used ring's flags it would mean "do not kick".
const SENTINEL: u16 = 0x7a9e;

#[derive(Clone, Copy, Debug)]
pub struct Sentinel {
    address: GuestAddress,
    rings: Rings,
}

impl Sentinel {
    /// A used ring has two fields for suppressing kicks. The driver must ignore one of them.
    ///
    /// SeaBIOS leaves no room for the second, and may keep its own data there. The sentinel then shares
    /// the flags, of which a driver reads only the lowest bit.
    pub fn of(rings: Rings, event_index: bool, memory: &Memory) -> Self {
        let event = rings.available_event();
        let is_spare = !event_index && matches!(memory.load(event), Ok(0 | SENTINEL));
        Self { address: if is_spare { event } else { rings.used }, rings }
    }

    /// Judges a ring that has just arrived, before its guest runs. Returns whether the guest may lack
    /// pages that the back end wrote. `base` is the used index that the source's VMM last knew of.
    pub fn shows_loss(self, memory: &Memory, base: u32) -> Result<bool, Fault> {
        let (is_set, idle) = (self.is_set(memory)?, self.rings.idle_at(memory));
        // The guest writes the available index, so a used index that equals it is not stale.
        if idle.is_none() && u32::from(self.rings.used_index(memory)?) != base {
            return Ok(true);
        }
        let idle = idle.filter(|_| self.rings.has_tag(memory, IDLE_TAG));
        let Some((_, address)) = idle else { return Ok(is_set) };
        match is_set {
            true => memory.field(address)?.fetch_or(HOLD_TAG.to_le(), Ordering::SeqCst),
            // It may have the tag from an earlier migration.
            false => memory.field(address)?.fetch_and(!HOLD_TAG.to_le(), Ordering::SeqCst),
        };
        Ok(false)
    }

    /// Whether the guest has made a request on a ring that no relay or daemon has ever been told of.
    pub fn was_used_unseen(self, memory: &Memory) -> Result<bool, Fault> {
        Ok(self.rings.available_index(memory)? != 0 && self.is_unsigned(memory)?)
    }

    /// Only for a ring that no daemon serves yet. The driver ignores an entry until it is published.
    pub fn sign(self, memory: &Memory) -> Result<(), Fault> {
        if self.is_unsigned(memory)? { memory.store(self.signature(), 1) } else { Ok(()) }
    }

    fn is_unsigned(self, memory: &Memory) -> Result<bool, Fault> {
        let length: u32 = memory.guest.load(self.signature(), Ordering::Acquire)?;
        Ok(length == 0 && self.rings.used_index(memory)? == 0)
    }

    /// The length in the used ring's first entry. It counts the status byte, so a request that
    /// completes leaves the ring signed.
    fn signature(self) -> GuestAddress {
        self.rings.used_entry(0).unchecked_add(4)
    }

    fn is_set(self, memory: &Memory) -> Result<bool, Fault> {
        Ok(memory.load(self.address)? & !NO_KICK == SENTINEL)
    }

    pub fn put(self, memory: &Memory, set: bool) -> Result<(), Fault> {
        // A ring that has a sentinel already may have lost pages, so it gets no tag.
        if self.is_set(memory)? == set {
            return Ok(());
        }
        if set {
            self.tag_if_idle(memory)?;
        }
        self.write(memory, set)
    }

    /// Changes the sentinel alone, and gives no tag.
    pub fn write(self, memory: &Memory, set: bool) -> Result<(), Fault> {
        // A ring that starts in mid-migration is signed before there is a log.
        memory.mark_dirty(self.signature(), 4)?;
        memory.store_bits(self.address, !NO_KICK, if set { SENTINEL } else { 0 })
    }

    /// This is not logged. All pages have yet to be sent, or else the VMM will stop the ring.
    fn tag_if_idle(self, memory: &Memory) -> Result<(), Fault> {
        let Some(idle @ (_, address)) = self.rings.idle_at(memory) else { return Ok(()) };
        // The guest may be running, and may use the entry again at any moment. Its head survives.
        let entry = memory.field(address)?;
        entry.fetch_or(IDLE_TAG.to_le(), Ordering::SeqCst);
        if self.rings.idle_at(memory) != Some(idle) {
            entry.fetch_and(!IDLE_TAG.to_le(), Ordering::SeqCst);
        }
        Ok(())
    }
}
