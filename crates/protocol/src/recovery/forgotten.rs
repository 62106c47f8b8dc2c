//! A disk that the registry and every ledger have lost is in no recovery's plan. Its volume's
//! superblock still has its entry, and `disk add` is the first to look there.

use std::ops::Range;

use tandem_log::Epoch;

use super::finding::SKIPPED;
use super::{JournalSuperblock, VolumeFacts};
use crate::limits::EPOCHS_SKIPPED_BY_GROWTH;
use crate::{DiskSpec, Doubt, Entry, Era, Floor, Generation, Token, Unproved};

/// A copy of a volume may lack its fence, so a superblock may be this far ahead of that. It is a
/// small part of the 2^28 epochs that a LUN's fence can hold.
const MOST_EPOCHS_PAST_FENCE: u64 = 1 << 20;

/// Recoveries skip epochs of a detached disk without marking its volume. A snapshot from an era before
/// this one still has a lower epoch than the disk that is brought back.
const FORGOTTEN_ERAS: u64 = 64;

/// A snapshot of a later one has a lower generation. This is more than recoveries can have skipped
/// before they run out of the epochs that a LUN's fence holds.
const FORGOTTEN_GENERATIONS: u64 = 1 << 30;

impl VolumeFacts {
    /// For a volume that is being added as `new`: forgets the slots that no earlier disk can have
    /// written, and returns where they are. If the size is new, a guest had that place.
    pub fn forget_forged_slots(&mut self, new: &DiskSpec) -> Vec<Range<u64>> {
        let most = Epoch(self.fence.epoch.0.saturating_add(MOST_EPOCHS_PAST_FENCE));
        let is_credible =
            |it: &Entry| it.epoch <= most && it.spec.journal_end() <= new.journal_end();
        let slots = self.superblock.disbelieve(is_credible).into_iter();
        let slots = slots.zip(JournalSuperblock::slots(new));
        slots.filter_map(|(is_forged, place)| is_forged.then_some(place)).collect()
    }

    /// Whether a disk that is `known` to have opened an epoch may have grown since, so that what was read
    /// as its superblock is its guest's work. Only a `fence` can show that.
    pub fn may_show_a_guests_data(&self, fence: Token, known: Epoch) -> bool {
        !self.keeps_journal_apart
            && fence.may_follow_a_move()
            && known.0.saturating_add(EPOCHS_SKIPPED_BY_GROWTH) < fence.epoch.0
    }

    /// The newest entry in the superblock, whichever disk's it is.
    pub fn last_entry(&self) -> Option<&Entry> {
        self.superblock.entries().max_by_key(|entry| entry.log)
    }

    /// The same, if that disk may have acknowledged writes that are not in place on the volume. A
    /// detach is not noted there, so only a removal shows that it has none.
    pub fn unfinished_entry(&self) -> Option<&Entry> {
        self.last_entry().filter(|it| it.may_be_dirty() && !self.was_given_back())
    }

    /// Whether the superblock shows that the volume holds its last disk as that was at one instant. A later
    /// epoch that could write only the counter may have gone past the checkpoint that the slots have.
    pub fn vouches_for_an_image(&self) -> bool {
        self.last_entry().is_some_and(|last| {
            let counter = self.superblock.counter(&last.spec);
            let is_stale = counter.is_some_and(|it| it.counter.epoch() > last.log.opened);
            last.vouches_for_an_image() && !(is_stale && last.has_checkpoint_on_volume())
        })
    }

    /// Whether some disk has fenced the volume, and has its superblock elsewhere or none. The place
    /// that was read follows from a size, so that disk may have had another.
    pub fn hides_its_last_entry(&self) -> bool {
        self.fence.epoch > Epoch(0) && !self.was_given_back() && self.last_entry().is_none()
    }

    fn was_given_back(&self) -> bool {
        self.fence >= Token::giving_back(self.fence.epoch)
    }

    /// Makes of such an entry one for a registry of `era`. It is detached, and stopped until a recovery
    /// is told to accept the loss of whatever only flash had. Its takeover then reads the journal.
    pub fn brought_back(&self, found: &Entry, era: Era) -> Entry {
        let floor = Floor {
            era,
            epoch: Epoch(found.epoch.max(self.fence.epoch).0 + SKIPPED * FORGOTTEN_ERAS),
            generation: Generation(found.generation.0 + FORGOTTEN_GENERATIONS),
        };
        let reasons = vec![Unproved::LedgersLost(found.holders.iter().map(|it| it.host).collect())];
        let doubt = Doubt { reasons, unheard: Vec::new(), found_in: found.era, floor };
        let (stopped, doubt) = (Some(doubt.describe()), Some(doubt.into()));
        Entry { attachment: None, migration: None, era, stopped, doubt, ..found.clone() }
    }
}
