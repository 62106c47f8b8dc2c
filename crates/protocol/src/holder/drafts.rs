//! The drafts that a disk's owner has sent ahead of their records. `write::staging` says why.
//!
//! They are only in memory, and no read, inventory or acknowledgement knows of them. So any may be
//! dropped at any time, and the owner then sends its records whole.

use std::collections::VecDeque;

use tandem_log::digest::KeyedDigest;
use tandem_log::draft::Draft;
use tandem_log::record::{Header, Record};
use tandem_log::{Epoch, Span};

use crate::Time;
use crate::limits::{DRAFT_KEPT_FOR, MAX_DRAFT_BYTES_KEPT};
use crate::message::DraftId;
use crate::rules::{Rule, holds};

/// The owner numbers its drafts in order, but their records may take different paths. A draft that is
/// further behind than this has been given up.
const MAX_OVERTAKING_DRAFTS: u64 = 16;

/// Oldest first.
#[derive(Default)]
pub struct Drafts(VecDeque<Kept>);

struct Kept {
    /// Each epoch counts its drafts from zero.
    name: (Epoch, DraftId),
    draft: Draft,
    since: Time,
    /// How much of it no record has been made of.
    unused_bytes: u64,
}

/// Why a draft gave no record.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum NoRecord {
    /// The draft is not here.
    Unknown,
    /// The record would not be the one that the owner has.
    Differs,
}

impl Drafts {
    /// Keeps a sound draft, at the cost of the oldest if there are too many.
    pub fn keep(&mut self, epoch: Epoch, id: DraftId, draft: Draft, now: Time) {
        let unused_bytes = draft.range().bytes();
        self.0.push_back(Kept { name: (epoch, id), draft, since: now, unused_bytes });
        while self.0.iter().map(|it| it.draft.range().bytes()).sum::<u64>() > MAX_DRAFT_BYTES_KEPT {
            self.0.pop_front();
        }
    }

    /// Makes the record that the owner has made of its own copy of a draft, whose header came out
    /// with `checksum`.
    pub fn record(
        &mut self,
        id: DraftId,
        header: Header,
        digest: Option<KeyedDigest>,
        checksum: u32,
    ) -> Result<Record, NoRecord> {
        let name = (header.epoch, id);
        let kept = self.0.iter_mut().find(|kept| kept.name == name).ok_or(NoRecord::Unknown)?;
        let is_same = |it: &Record| it.checksum() == checksum || !holds(Rule::DraftMatchesRecord);
        let record = kept.draft.record(header, digest).filter(is_same).ok_or(NoRecord::Differs)?;
        kept.unused_bytes = kept.unused_bytes.saturating_sub(record.meta().range.bytes());
        let oldest = (name.0, DraftId(id.0.saturating_sub(MAX_OVERTAKING_DRAFTS)));
        self.0.retain(|it| it.name >= oldest && it.unused_bytes > 0);
        Ok(record)
    }

    /// Drops the drafts that their owner has given up on.
    pub fn expire(&mut self, now: Time) {
        self.0.retain(|kept| now < kept.since + DRAFT_KEPT_FOR);
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::draft::MAX_DRAFT_SECTORS;
    use tandem_log::record::{Kind, RecordMeta};
    use tandem_log::{DiskId, SECTOR_BYTES, Sector, Seq};

    use super::*;

    fn draft(byte: u8) -> Draft {
        Draft::new(Sector(0), vec![byte; (MAX_DRAFT_SECTORS * SECTOR_BYTES) as usize].into(), None)
    }

    /// Asks for a draft's record number `place`, as an owner whose data is all `byte` would.
    fn ask(drafts: &mut Drafts, (epoch, id): (u64, u64), place: u64, byte: u8) -> Option<NoRecord> {
        let range = Sector(place * 64)..Sector(place * 64 + 64);
        let meta = RecordMeta::new(Seq(0), Kind::Data, range, SECTOR_BYTES);
        let header = Header { disk: DiskId(1), epoch: Epoch(epoch), committed: Seq(0), meta };
        let checksum = draft(byte).record(header.clone(), None).unwrap().checksum();
        drafts.record(DraftId(id), header, None, checksum).err()
    }

    #[test]
    fn a_record_is_made_only_of_its_own_epochs_draft_and_only_if_the_data_is_the_same() {
        let mut drafts = Drafts::default();
        drafts.keep(Epoch(2), DraftId(0), draft(1), Time(0));
        assert_eq!(ask(&mut drafts, (3, 0), 0, 1), Some(NoRecord::Unknown));
        assert_eq!(ask(&mut drafts, (2, 0), 0, 9), Some(NoRecord::Differs));
        assert_eq!(ask(&mut drafts, (2, 0), 1, 1), None);
    }

    #[test]
    fn a_draft_goes_once_all_its_records_have_come_in_any_order_or_when_it_is_far_behind_or_old() {
        let (mut drafts, late) = (Drafts::default(), 1 + MAX_OVERTAKING_DRAFTS);
        [0, 1, 2, late]
            .into_iter()
            .for_each(|id| drafts.keep(Epoch(1), DraftId(id), draft(1), Time(id)));
        let ids = |drafts: &Drafts| drafts.0.iter().map(|it| it.name.1.0).collect::<Vec<_>>();
        assert_eq!((ask(&mut drafts, (1, late), 0, 1), ids(&drafts)), (None, vec![1, 2, late]));
        assert_eq!([3, 0, 2, 1].map(|place| ask(&mut drafts, (1, 1), place, 1)), [None; 4]);
        assert_eq!(ids(&drafts), [2, late]);
        drafts.expire(Time(2) + DRAFT_KEPT_FOR);
        assert_eq!(ids(&drafts), [late]);
    }

    #[test]
    fn an_owner_that_never_numbers_its_drafts_takes_a_bounded_amount_of_memory() {
        let (mut drafts, draft) = (Drafts::default(), draft(1));
        (0..1000).for_each(|id| drafts.keep(Epoch(1), DraftId(id), draft.clone(), Time(0)));
        assert_eq!(drafts.0.len() as u64, MAX_DRAFT_BYTES_KEPT / draft.range().bytes());
    }
}
