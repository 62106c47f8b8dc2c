//! Keeping a guest from resuming with a disk that only has the name of its own.
//!
//! A new disk has no [ticket](super::ticket) to refuse a guest with, and neither has a shared one. So
//! a guest that boots or is restored gets the identity of each of its disks into its running definition.

use std::collections::BTreeMap;

use anyhow::Result;
use tandem_frontend::disk_tag;
use tandem_protocol::{DiskSpec, Entry};

use super::domain::Domain;
use super::metadata;

/// The element of a guest's metadata that has them, as words of the form `DISK=TAG`.
pub const ELEMENT: (&str, &str) = ("urn:tandem:libvirt:disks:1", "disks");

#[derive(Debug, PartialEq, Eq)]
pub struct Identities(BTreeMap<String, String>);

impl Identities {
    pub fn parse(text: &str) -> Self {
        let words = text.split_whitespace().filter_map(|word| word.split_once('='));
        Self(words.map(|(disk, tag)| (disk.to_owned(), tag.to_owned())).collect())
    }

    /// Whether a disk that has no ticket can be the one that the guest's memory has cached.
    ///
    /// One that is not listed was hot-plugged. Unless it is shared, it would have taken the ticket of the
    /// guest's other disks. If there were none, the guest may migrate with it.
    pub fn include(&self, disk: &DiskSpec) -> bool {
        match self.0.get(&disk.name) {
            Some(tag) => *tag == disk_tag(disk.id),
            None => disk.is_shared || self.0.is_empty(),
        }
    }
}

/// Lists `disks` in the definition of a guest that is about to boot or be restored, unless it lists them.
pub fn hand_to_guest(disks: &[Entry], domain: &Domain) -> Result<()> {
    let words = disks.iter().map(|it| format!("{}={}", it.spec.name, disk_tag(it.spec.id)));
    let text = Vec::from_iter(words).join(" ");
    if domain.identities == Some(Identities::parse(&text)) || domain.is_novas && disks.is_empty() {
        return Ok(());
    }
    metadata::set_later(domain, ELEMENT, &text)
}
