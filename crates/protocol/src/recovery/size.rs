//! Whether a disk may be larger than its newest entry says.
//!
//! A resize moves the journal, and gives its old place to the guest. A disk that was opened at its old size
//! would write its journal over that guest's data. So a disk opens only at a size that its volume proves, or
//! that the operator states.

use tandem_log::Epoch;

use super::{JournalSuperblock, VolumeFacts};
use crate::limits::EPOCHS_SKIPPED_BY_GROWTH;
use crate::{DiskSpec, Entry, Token};

impl Entry {
    /// Whether a superblock with this entry shows that the journal has reached past `offset`. A resize writes
    /// its superblock ahead and may be given up, so that one speaks only for the journal before it.
    pub fn had_journal_past(&self, offset: u64) -> bool {
        self.old_journal.as_ref().map_or(self.spec.journal_end(), |old| old.end) > offset
    }

    /// Whether `fence` may have been left after a resize that this entry lacks. A resize skips epochs, and
    /// flags every later fence. The entry's own epoch is no measure, because a recovery raises that too.
    pub fn may_be_outgrown_at(&self, fence: Token) -> bool {
        let own_skip = if self.is_growing() { EPOCHS_SKIPPED_BY_GROWTH } else { 0 };
        // The takeover that follows the skip stamps the volume before it opens.
        let last_use = (self.log.opened.0 + own_skip).max(self.stamp.epoch().0);
        fence.may_follow_a_move() && fence.epoch > Epoch(last_use + EPOCHS_SKIPPED_BY_GROWTH)
    }
}

impl VolumeFacts {
    /// Whether a fence hints at a resize that all the `known` entries lack. The superblock's entry must not be
    /// among those, since a guest can have written it.
    pub(super) fn hints_at_growth(&self, known: &[&Entry]) -> bool {
        let mut fences = self.fences_further_on.iter().chain([&self.fence]);
        fences.any(|fence| known.iter().all(|entry| entry.may_be_outgrown_at(*fence)))
    }

    /// Whether the disk must not be opened as `spec`, by which the volume was read. The operator's word ends a
    /// suspicion, but does not overrule a superblock that shows a larger disk.
    pub(super) fn leaves_size_in_doubt(
        &self,
        spec: &DiskSpec,
        is_suspected: bool,
        stated_bytes: Option<u64>,
    ) -> bool {
        if self.keeps_journal_apart {
            return false;
        }
        let found = self.superblock.entry(spec).map(|entry| entry.spec.size_bytes);
        if self.has_journal_further_on || found > Some(spec.size_bytes) {
            return true;
        }
        let is_proved = found.is_some() && !self.has_room_past_superblock(spec);
        stated_bytes.map_or(is_suspected && !is_proved, |bytes| bytes != spec.size_bytes)
    }

    /// Whether a larger disk can have given its guest the superblock's place. Such a disk needs a journal too,
    /// and none is a quarter as long as another.
    fn has_room_past_superblock(&self, spec: &DiskSpec) -> bool {
        self.size_bytes > JournalSuperblock::extent(spec).start + spec.volume.journal_bytes / 4
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::tests::attached_entry;

    /// The fence that the first owner after a resize of `entry` leaves.
    fn fence_after_resize(entry: &Entry) -> Token {
        let epoch = Epoch(entry.epoch.0 + EPOCHS_SKIPPED_BY_GROWTH + 2);
        Token { epoch, connection: 0 }.with_move_flag(true)
    }

    #[test]
    fn only_a_flagged_fence_from_after_the_last_known_opening_hints_at_growth() {
        let mut entry = attached_entry();
        let fence = fence_after_resize(&entry);
        assert!(entry.may_be_outgrown_at(fence));
        assert!(!entry.may_be_outgrown_at(Token { connection: 0, ..fence }));
        entry.epoch.0 += 1024;
        assert!(entry.may_be_outgrown_at(fence), "a recovery's epoch explains nothing");
        let further_on = VolumeFacts { fences_further_on: vec![fence], ..VolumeFacts::default() };
        assert!(further_on.hints_at_growth(&[&entry]));

        let switched = Entry { old_journal: Some(0..1), ..entry.clone() };
        assert!(!further_on.hints_at_growth(&[&entry, &switched]));
        entry.log.opened = fence.epoch;
        assert!(!entry.may_be_outgrown_at(fence));
    }

    #[test]
    fn a_superblock_ends_a_suspicion_only_where_no_guest_can_have_written_it() {
        let entry = attached_entry();
        let (spec, superblock) = (&entry.spec, JournalSuperblock::holding(entry.clone()));
        let full = VolumeFacts { superblock, size_bytes: spec.journal_end(), ..Default::default() };
        let roomy = VolumeFacts { size_bytes: 2 * full.size_bytes, ..full.clone() };
        let blank = VolumeFacts { superblock: Default::default(), ..full.clone() };
        let outgrown = VolumeFacts { has_journal_further_on: true, ..roomy.clone() };
        assert!(!full.leaves_size_in_doubt(spec, true, None));
        for volume in [roomy, blank] {
            assert!(!volume.leaves_size_in_doubt(spec, false, None));
            assert!(volume.leaves_size_in_doubt(spec, true, None));
            assert!(volume.leaves_size_in_doubt(spec, true, Some(2 * spec.size_bytes)));
            assert!(!volume.leaves_size_in_doubt(spec, true, Some(spec.size_bytes)));
        }
        assert!(outgrown.leaves_size_in_doubt(spec, true, Some(spec.size_bytes)));
    }
}
