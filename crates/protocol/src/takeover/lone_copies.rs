//! Finding the rest of a loss while the operator's acceptance lasts.
//!
//! A holder lists a damaged record until somebody reads it. Repair and destage stop at the first that is
//! missing, so each damaged segment would make the disk say `lost` again, and need an acceptance of its own.

use std::ops::Range;

use rangemap::RangeSet;
use tandem_log::Seq;

use super::BlockedReason;
use crate::Urgency;
use crate::limits::TAIL_CHUNK_SECTORS;
use crate::owner::Owner;
use crate::replica_map::Positions;

/// The records that are short of copies, as far as one takeover's attempts have read them.
#[derive(Default)]
pub struct LoneCopies {
    verified: RangeSet<Seq>,
}

impl LoneCopies {
    /// Reads those in `log`. A holder stops listing one that fails, so the next attempt gives it up too.
    pub async fn verify(
        &mut self,
        owner: &Owner,
        log: &RangeSet<Seq>,
    ) -> Result<(), BlockedReason> {
        let except = owner.volume.journal().durably_covered();
        let (log, mut from) = (Positions { log: log.clone(), except }, Seq(0));
        let next_short = |from| {
            owner.protection.short_on_flash(&owner.claim, log.clone()).first_in(from..Seq::LIMIT)
        };
        while let Some(Range { mut start, end }) = next_short(from) {
            from = end;
            while start < end {
                if let Some(verified) = self.verified.get(&start) {
                    start = verified.end;
                    continue;
                }
                let chunk = start..end.min(start + TAIL_CHUNK_SECTORS);
                let records = owner
                    .protection
                    .fetch(&owner.claim, &owner.volume, chunk, Urgency::GuestBulk)
                    .await;
                let unreadable = || BlockedReason::unreadable(owner, "the record", start);
                let next = records.last().ok_or_else(unreadable)?.seqs().end;
                self.verified.insert(start..next);
                start = next;
            }
        }
        Ok(())
    }
}
