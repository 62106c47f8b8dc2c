//! Keeping a guest that was forced out from resuming with a disk that has never had a
//! [ticket](super::ticket). A shared disk gets none, and nor may one that was hot-plugged.
//!
//! A disk's entry counts how often the disk has been taken by force, and a guest that boots gets that
//! count into its running definition. It may be received or restored only while the two are equal.
//! No count means zero, so a disk that was never taken needs none.

use std::collections::BTreeMap;

use anyhow::Result;
use tandem_protocol::Entry;

use super::domain::Domain;
use super::metadata;

/// The element of a guest's metadata that has the counts. libvirt keeps one for each namespace.
pub const ELEMENT: (&str, &str) = ("urn:tandem:libvirt:forced:1", "forced");

/// How often each disk has been taken by force. It is written as words of the form `DISK=COUNT`.
#[derive(Debug, PartialEq, Eq)]
pub struct Counts(BTreeMap<String, u32>);

impl Counts {
    /// A word that cannot be read is left out, which lets no guest in that was forced out.
    pub fn parse(text: &str) -> Self {
        let words = text.split_whitespace().filter_map(|word| word.split_once('='));
        words.filter_map(|(disk, count)| Some((disk.to_owned(), count.parse().ok()?))).collect()
    }

    pub fn of(&self, disk: &str) -> u32 {
        self.0.get(disk).copied().unwrap_or(0)
    }
}

impl FromIterator<(String, u32)> for Counts {
    fn from_iter<T: IntoIterator<Item = (String, u32)>>(counts: T) -> Self {
        Self(counts.into_iter().filter(|(_, count)| *count > 0).collect())
    }
}

/// Puts the counts of `disks` into the definition of a guest that is about to boot, unless it has them.
/// If that fails, the guest cannot migrate.
pub fn hand_to_guest(disks: &[Entry], domain: &Domain) -> Result<()> {
    let counts = Counts::from_iter(disks.iter().map(|it| (it.spec.name.clone(), it.times_forced)));
    if counts == domain.forced {
        return Ok(());
    }
    let words: Vec<_> = counts.0.iter().map(|(disk, count)| format!("{disk}={count}")).collect();
    metadata::set_later(domain, ELEMENT, &words.join(" "))
}
