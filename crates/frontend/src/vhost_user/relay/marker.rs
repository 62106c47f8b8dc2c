//! A mark in guest memory that says: a migration's dirty log may hold pages that were never sent.
//!
//! The relay sets it as logging begins, so the migration carries it to the destination. It clears it
//! only when the VMM is sure to collect the log. A guest that arrives with the mark has therefore
//! lost its relay on the way, and some of its pages are stale.

use std::sync::atomic::Ordering;

use vm_memory::{Address, Bytes, GuestAddress};

use crate::vhost_user::Fault;
use crate::vhost_user::memory::Memory;
use crate::vhost_user::outstanding::Rings;

/// The lowest bit is clear, because in a used ring's flags it would mean "do not kick".
const MARK: u16 = 0x7a9e;

#[derive(Clone, Copy, Debug)]
pub struct Marker(GuestAddress);

impl Marker {
    /// A used ring has two fields for suppressing kicks. The driver must ignore one of them.
    pub fn of(rings: Rings, event_index: bool) -> Self {
        let after_the_entries = 4 + 8 * u64::from(rings.size);
        Self(rings.used.unchecked_add(if event_index { 0 } else { after_the_entries }))
    }

    pub fn is_set(self, memory: &Memory) -> Result<bool, Fault> {
        Ok(memory.guest.load::<u16>(self.0, Ordering::Acquire)? == MARK.to_le())
    }

    pub fn put(self, memory: &Memory, set: bool) -> Result<(), Fault> {
        if self.is_set(memory)? == set {
            return Ok(());
        }
        memory.write(&if set { MARK } else { 0 }.to_le_bytes(), self.0)
    }
}
