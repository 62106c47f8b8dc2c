//! The ticket in a guest's definition, which tells one run of the guest from every other.
//!
//! An arrival gets its ticket in the definition that `migrate` hands back, and a boot or a restore gets
//! it at `prepare`. At `started` each disk takes the new ticket. If QEMU is incoming, the disk first
//! checks the ticket that the guest came with. A guest that is refused there has not run yet.

use std::hash::{BuildHasher, RandomState};

use anyhow::Result;
use tandem_protocol::Ticket;

use super::domain::Domain;
use super::metadata;

/// The element of a guest's metadata that has the ticket.
pub const ELEMENT: (&str, &str) = ("urn:tandem:libvirt:ticket:1", "ticket");

pub fn new() -> Ticket {
    Ticket(RandomState::new().hash_one(()))
}

/// Puts `ticket` into the definition of a guest that is about to boot or be restored. If that fails,
/// the guest cannot migrate.
pub fn hand_to_guest(ticket: Ticket, domain: &Domain) -> Result<()> {
    metadata::set_later(domain, ELEMENT, &ticket.to_string())
}
