//! Letting a guest arrive only from the host that has its disks.
//!
//! A migration that breaks at its very end can leave the guest at both hosts. The one at the source is
//! stale, although nothing was taken by force. libvirt does not say where a guest comes from, so the
//! hook names each guest's host in its definition. A definition that names none is not checked.
//!
//! This check is for disks that have never had a [ticket](super::ticket).

use std::io::Write;

use anyhow::Result;
use tandem_admin::Error;
use tandem_log::HostId;
use tandem_protocol::Entry;

use super::domain::{Domain, with_element};
use super::metadata;

/// The element of a guest's metadata that names the host which it runs on.
pub const ELEMENT: (&str, &str) = ("urn:tandem:libvirt:host:1", "host");

/// Names `here` in the definition of a guest that is about to boot or be restored.
pub fn hand_to_guest(here: HostId, domain: &Domain) -> Result<()> {
    if domain.host == Some(here) {
        return Ok(());
    }
    metadata::set_later(domain, ELEMENT, here.as_str())
}

/// Takes the name from a guest that moves while it has no disk to follow it. One may be plugged in again.
pub fn forget(operation: &str, xml: &str, domain: &Domain) -> Result<()> {
    match (operation, domain.host) {
        ("migrate", Some(_)) => {
            let unnamed = with_element(xml, ELEMENT, "")?.unwrap_or_default();
            Ok(std::io::stdout().write_all(unnamed.as_bytes())?)
        }
        ("prepare", Some(_)) => metadata::set_later(domain, ELEMENT, ""),
        _ => Ok(()),
    }
}

/// A disk that is still on its way to `from` passes, since no other migration can be prepared for it.
pub fn check(from: HostId, entry: &Entry) -> Result<(), Error> {
    let is_on_its_way = entry.migration.is_some_and(|intent| intent.host == from);
    match entry.attachment.map(|right| right.host) {
        Some(attached) if attached != from && !is_on_its_way => {
            Err(Error::GuestLeftBehind { attached, from })
        }
        _ => Ok(()),
    }
}
