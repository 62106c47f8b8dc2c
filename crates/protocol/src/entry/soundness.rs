//! What an entry may say, whoever wrote it.
//!
//! Entries come from the registry and from volumes, and changes to them from the admin API. None is
//! used or stored unless it passes [`Entry::check`]. The bounds leave so much room below 2^64 that
//! nothing which is added to a sound entry's numbers can overflow.

use std::ops::Range;

use tandem_log::{Epoch, SECTOR_BYTES, Seq};

use crate::limits::{JOURNAL_SUPERBLOCK_BYTES, SKIP_AFTER_LOSS_SECTORS};
use crate::rules::{Rule, holds};
use crate::{DiskSpec, Entry, Era, Generation};

/// The size of the largest disk.
pub const MAX_DISK_BYTES: u64 = 64 << 40;
const MAX_JOURNAL_BYTES: u64 = 1 << 40;
/// The most epochs, generations, stamps or changes. A thousand a second last for 8,000 years.
pub(crate) const MAX_COUNT: u64 = 1 << 48;
/// No epoch can follow this one. A tombstone has it in place of an impossible one.
pub const LAST_EPOCH: Epoch = Epoch(MAX_COUNT);
/// A recovery's fence has room for this many eras.
const MAX_ERA: Era = Era((1 << 29) - 1);
/// A log that ends here can still be closed after a loss and a recovery without reaching the fills.
const MAX_POSITION: Seq = Seq(Seq::FIRST_FILL.0 - 4 * SKIP_AFTER_LOSS_SECTORS);
const MAX_JOURNAL_POSITION: u64 = 1 << 62;
/// JSON can make each of these six bytes, which is still under half of a superblock's slot.
const MAX_TEXT_BYTES: usize = 2048;
/// Far more than the copies, standbys and witnesses of any disk.
const MOST_MEMBERS: usize = 64;

/// The part of an entry that no disk can have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an impossible {0}")]
pub struct Unsound(&'static str);

fn require(is_sound: bool, what: &'static str) -> Result<(), Unsound> {
    is_sound.then_some(()).ok_or(Unsound(what))
}

fn is_in_sectors(bytes: u64, most: u64) -> bool {
    bytes <= most && bytes.is_multiple_of(SECTOR_BYTES)
}

impl DiskSpec {
    /// Whether a disk can be like this. One without a journal passes: see [`Self::has_journal`].
    pub fn check(&self) -> Result<(), Unsound> {
        require((2..=3).contains(&self.copies), "number of copies")?;
        require(self.size_bytes > 0 && is_in_sectors(self.size_bytes, MAX_DISK_BYTES), "size")?;
        require(is_in_sectors(self.volume.journal_bytes, MAX_JOURNAL_BYTES), "journal size")?;
        require(self.weight > 0, "weight")?;
        require(self.read_limit != Some(0), "read limit")?;
        require(self.bandwidth_limit != Some(0), "bandwidth limit")?;
        require(self.write_limit != Some(0), "write limit")
    }
}

impl Entry {
    /// Whether a host can act on this entry. A tombstone passes, since it only frees records.
    pub fn check(&self) -> Result<(), Unsound> {
        if self.removed || !holds(Rule::SoundEntries) {
            return Ok(());
        }
        self.spec.check()?;
        // Version 0.2, which allowed a disk to have no journal, did not note the epochs that it opened.
        require(self.spec.has_journal() || self.log.opened == Epoch(0), "journal size")?;
        self.check_counts()?;
        self.check_log()?;

        let is_old_place = |Range { start, end }: &Range<u64>| {
            is_in_sectors(*start, self.spec.size_bytes)
                && is_in_sectors(*end, self.spec.journal_end())
                && start + JOURNAL_SUPERBLOCK_BYTES < *end
                && (*end == self.spec.journal_end()
                    || end + JOURNAL_SUPERBLOCK_BYTES <= self.spec.journal_end())
        };
        require(self.old_journal.iter().all(is_old_place), "place for its old journal")?;
        let is_old_size = |bytes: &u64| is_in_sectors(*bytes, self.spec.size_bytes);
        require(self.old_size_bytes.iter().all(is_old_size), "old size")?;
        let mut checkpoints = self.checkpoint.iter();
        let fits = checkpoints.all(|it| {
            it.position <= MAX_POSITION && is_in_sectors(it.size_bytes, self.spec.size_bytes)
        });
        require(fits, "checkpoint")?;
        require(self.written.iter().all(|it| it.is_sound()), "list of maps")?;
        let mut pages = self.saved_cache.iter().map(|it| &it.pages);
        require(pages.all(|it| it.start <= it.end && it.end <= Seq::LIMIT), "saved cache")?;
        let members = &self.write_set;
        require(self.owner.is_none() || !members.is_empty(), "write set")?;
        self.check_lengths()?;
        let is_new = |at: usize| members[..at].iter().all(|it| it.host != members[at].host);
        require((0..members.len()).all(is_new), "write set")
    }

    /// The part of [`Self::check`] that concerns epochs and other numbers which only rise.
    pub fn check_counts(&self) -> Result<(), Unsound> {
        let floor = self.doubt.as_ref().map(|it| it.floor).unwrap_or_default();
        require(self.epoch.max(floor.epoch) <= LAST_EPOCH, "epoch")?;
        let opened = self.owner.map(|it| it.epoch).unwrap_or_default().max(self.log.opened);
        require(opened <= self.epoch, "epoch")?;
        let rights = self.attachment.iter().chain(&self.migration).map(|it| it.generation);
        let generation = rights.fold(self.generation.max(floor.generation), Generation::max);
        require(generation.0 <= MAX_COUNT, "generation")?;
        require(self.log.changes.max(self.log.opened_at) <= MAX_COUNT, "log version")?;
        require(self.era.max(floor.era) <= MAX_ERA, "era")?;
        require(self.stamp.is_sound() && self.counter.is_none_or(|it| it.is_sound()), "stamp")
    }

    /// Bounds what a superblock cannot leave out, so that it fits its slot.
    fn check_lengths(&self) -> Result<(), Unsound> {
        let DiskSpec { name, serial, group, volume, .. } = &self.spec;
        let identity = volume.identity.as_ref().map(|it| &it.0);
        require(self.write_set.len() <= MOST_MEMBERS, "write set")?;
        let texts = [Some(name), serial.as_ref(), group.as_ref(), identity];
        require(
            texts.into_iter().flatten().map(String::len).sum::<usize>() <= MAX_TEXT_BYTES,
            "name",
        )
    }

    fn check_log(&self) -> Result<(), Unsound> {
        let reached = self.strays_reached.unwrap_or_default();
        require(self.committed.max(reached) <= MAX_POSITION, "commit point")?;
        require(self.watermark <= self.committed, "watermark")?;
        let is_short = self.possible_forks.len() <= Self::MOST_POSSIBLE_FORKS;
        require(is_short && self.has_history_of(self), "list of forks")?;
        require(self.voids.iter().all(|it| it.start < it.end && it.end <= self.committed), "void")?;
        let lap = self.short_ring_from.unwrap_or_default();
        require(is_in_sectors(lap, MAX_JOURNAL_POSITION), "start of its short ring")?;
        require(is_in_sectors(self.journal_head, MAX_JOURNAL_POSITION), "journal head")
    }

    /// Why no host may act on this entry until `tandem recover` has rebuilt it, if that is so.
    pub fn why_stopped(&self) -> Option<String> {
        let unsound = self.check().err().map(|what| format!("its entry in etcd has {what}"));
        unsound.or_else(|| self.stopped.clone())
    }

    /// Brings back within bounds the counts that a recovery reads even in a tombstone.
    pub(crate) fn clamp_counts(&mut self) {
        for count in [&mut self.epoch.0, &mut self.generation.0, &mut self.log.changes] {
            *count = MAX_COUNT.min(*count);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::tests::attached_entry;

    #[test]
    fn an_open_epoch_needs_a_write_set_and_a_name_must_fit_a_superblock() {
        let flaws: [fn(&mut Entry); 2] =
            [|it| it.write_set.clear(), |it| it.spec.name = "x".repeat(40_000)];
        for flaw in flaws {
            let mut entry = attached_entry();
            flaw(&mut entry);
            assert!(entry.check().is_err());
        }
    }

    #[test]
    fn an_entry_passes_at_each_bound_and_not_past_it() {
        type Setter = fn(&mut Entry, u64);
        let numbers: [(Setter, u64, u64); 9] = [
            (|it, n| it.spec.copies = n as usize, 3, 1),
            (|it, n| it.spec.size_bytes = n, MAX_DISK_BYTES, 512),
            (|it, n| it.spec.volume.journal_bytes = n, MAX_JOURNAL_BYTES, 512),
            (|it, n| it.epoch.0 = n, MAX_COUNT, 1),
            (|it, n| it.generation.0 = n, MAX_COUNT, 1),
            (|it, n| it.era.0 = n, MAX_ERA.0, 1),
            (|it, n| it.committed.0 = n, MAX_POSITION.0, 1),
            (|it, n| it.strays_reached = Some(Seq(n)), MAX_POSITION.0, 1),
            (|it, n| it.journal_head = n, MAX_JOURNAL_POSITION, 512),
        ];
        for (set, bound, step) in numbers {
            for (number, is_sound) in [(bound, true), (bound + step, false), (u64::MAX, false)] {
                let mut entry = attached_entry();
                set(&mut entry, number);
                assert_eq!(entry.check().is_ok(), is_sound, "{entry:?}");
                assert_eq!(entry.tombstone().check(), Ok(()));
            }
        }
    }
}
