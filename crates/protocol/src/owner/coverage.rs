//! Which parts of the committed log lack copies, or are out of reach. `super::protection` knows what the holders have.

use std::ops::Range;

use rangemap::RangeSet;
use tandem_log::{HostId, Seq, Span};

use super::Owner;
use crate::Identity;
use crate::message::Reply;
use crate::replica_map::{Part, Positions};

impl Owner {
    /// The committed log with fewer than `copies` copies in different fault domains, on hosts
    /// that answer, are in service and have working flash.
    pub(super) fn underprotected(&self) -> Part<'_> {
        self.protection.short_on_flash(&self.claim, self.log_needing_flash())
    }

    /// What the array journal has durably needs no copies.
    pub(super) fn log_needing_flash(&self) -> Positions {
        Positions { except: self.volume.journal().durably_covered(), ..self.log_outside_journal() }
    }

    /// Whether the log has all its copies, without any that a holder had only before this damage count.
    /// If so, the entry gets the commit point, which that holder waits for too.
    pub async fn confirm_repair(&self, holder: Identity, damage: u64) -> Option<Reply> {
        let (run, health) = self.node().standing_of(holder.host)?;
        (run == holder && health.damage >= damage && self.underprotected().is_empty())
            .then_some(())?;
        let committed = self.log.committed();
        let raised = self.change_entry(|entry| entry.committed = entry.committed.max(committed));
        raised.await.ok().map(|_| Reply::Done)
    }

    /// The committed log that would be underprotected if the journal were gone, and is not now.
    pub(super) fn short_without_journal(&self) -> Part<'_> {
        let (log, journaled) =
            (self.entry().log_until(self.log.committed()), self.volume.journal());
        self.protection.short_on_flash(
            &self.claim,
            RangeSet::from_iter(log.intersection(&journaled.all_seqs().collect())),
        )
    }

    pub(super) fn log_outside_journal(&self) -> Positions {
        let log = self.entry().log_until(self.log.committed());
        Positions { log, except: self.volume.journal().covered() }
    }

    /// The committed log that no holder that answers has, and the silent ones that may have it. A
    /// holder is silent about what it may have on a drive that is out of reach.
    pub(super) fn out_of_reach(&self) -> (Part<'_>, Vec<HostId>) {
        self.protection.out_of_reach_in(
            &self.claim,
            self.log_outside_journal(),
            self.destager.sweeps().swept(),
        )
    }

    /// The committed log that no holder has, as far as waiting could change that.
    pub(super) fn holes(&self) -> Part<'_> {
        let (missing, silent) = self.out_of_reach();
        missing.narrowed(|_| silent.is_empty())
    }

    /// Whether some of [`Self::holes`] are in these stretches of a log that has committed up to `committed`.
    pub(super) fn has_holes_in(&self, stretches: &[Range<Seq>], committed: Seq) -> bool {
        let log = self.entry().log_until(committed);
        let log = log.iter().flat_map(|run| stretches.iter().filter_map(|it| it.overlap(run)));
        let among = Positions { log: log.collect(), except: self.volume.journal().covered() };
        let (missing, silent) =
            self.protection.out_of_reach_in(&self.claim, among, self.destager.sweeps().swept());
        !missing.is_empty() && silent.is_empty()
    }

    pub fn has_holes(&self) -> bool {
        !self.holes().is_empty()
    }
}
