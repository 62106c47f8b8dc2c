//! Opening and closing epochs, the write set, the watermark and the voids.

use super::{Entry, Identity};
use crate::limits::{SHORTEST_SKIP_SECTORS, SKIP_AFTER_LOSS_SECTORS, UNCOMMITTED_LIMIT_SECTORS};
use crate::rules::{Rule, holds};
use crate::{Gap, Policy};
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tandem_log::{Epoch, FlashId, HostId, Seq};

/// The open epoch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tenure {
    /// Who opened it.
    pub host: HostId,
    /// Its number, which is below the entry's while a takeover is under way.
    pub epoch: Epoch,
}

/// A host that may have records above the watermark.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Holder {
    /// The host.
    pub host: HostId,
    /// The flash that they were written to.
    pub flash: FlashId,
}

impl Entry {
    /// The members of the write set that may have counted towards a commit since it was listed.
    pub fn counted_members(&self) -> &[Identity] {
        self.write_set.get(usize::from(self.owner_is_flashless)..).unwrap_or_default()
    }

    /// Whether any record past `committed` was preceded by one on every member. A rebuilt entry may lack
    /// the swap that withdrew that.
    pub(crate) fn is_idle(&self) -> bool {
        self.idle_at == Some(self.committed) && !self.rebuilt
    }

    /// Makes the newest claim on the log. From here on the old owner can change nothing.
    pub(crate) fn claim(&mut self, taker: HostId) {
        self.epoch = Epoch(self.epoch.0 + 1);
        self.taker = Some(taker);
    }

    /// Whether `epoch` is the newest claim, and can be this run's. A registry that has gone back in time
    /// can give it to another run of the same host, which shows once that has opened it.
    pub(crate) fn is_claimed_by(&self, run: Identity, epoch: Epoch) -> bool {
        let opener = self.write_set.first().filter(|_| self.log.opened == epoch);
        self.epoch == epoch && self.taker == Some(run.host) && opener.is_none_or(|it| *it == run)
    }

    /// Ends the open epoch, if there is one, at `end`.
    pub(crate) fn close_epoch(&mut self, end: Seq) {
        if self.owner.take().is_none() {
            return;
        }
        self.set_write_set(Vec::new());
        (self.owner_is_flashless, self.has_timed_lease) = (false, false);
        self.committed = end;
        if self.attachment.is_none() {
            self.forget_written(Gap::Detach);
        }
        if holds(Rule::VoidPastEnd) {
            self.skip(UNCOMMITTED_LIMIT_SECTORS);
        }
    }

    /// Voids the next positions after `committed`.
    pub(crate) fn skip(&mut self, sectors: u64) {
        let void = self.committed..self.committed + sectors;
        self.committed = void.end;
        self.void(void);
    }

    /// Skips what mirrors of another history may have. So that the positions last, these skips become shorter
    /// after the first 500, by half with every 355. They never end: an entry with no room for one is not sound.
    pub(crate) fn skip_past_unknown_mirrors(&mut self) {
        let left = (Seq::FIRST_FILL.0 / 2).saturating_sub(self.committed.0);
        if holds(Rule::VoidPastEnd) {
            self.skip((left / 512).clamp(SHORTEST_SKIP_SECTORS, SKIP_AFTER_LOSS_SECTORS));
        }
    }

    /// Declares that the log has no records in a range.
    pub(crate) fn void(&mut self, seqs: Range<Seq>) {
        let mut voids: RangeSet<Seq> = self.voids.drain(..).collect();
        voids.insert(seqs);
        self.voids = voids.into_iter().collect();
        self.raise_watermark(self.watermark);
    }

    /// Opens the claimed epoch at `committed`. The owner comes first in the write set.
    pub(crate) fn open_epoch(&mut self, write_set: Vec<Identity>) {
        if std::mem::take(&mut self.rebuilt) {
            // A host whose ledger was lost may have numbered records that nobody else has seen.
            let used = self.strays_reached.take().unwrap_or_default().max(self.committed);
            self.skip(used - self.committed + SKIP_AFTER_LOSS_SECTORS);
        }
        self.saved_cache = None;
        self.strays.clear();
        (self.old_journal, self.old_size_bytes) = (None, None);
        self.owes_stamp = false;
        self.pass_on_checkpoint();
        // Such a disk gets no checkpoint, so its writes would wait for the map in vain.
        if self.spec.policy == Policy::WriteThrough {
            self.forget_written(Gap::WriteThrough);
        }
        self.owner = write_set.first().map(|owner| Tenure { host: owner.host, epoch: self.epoch });
        self.set_write_set(write_set);
    }

    pub(crate) fn set_write_set(&mut self, write_set: Vec<Identity>) {
        for (at, member) in write_set.iter().enumerate() {
            assert!(
                write_set[..at].iter().all(|other| other.host != member.host),
                "{} would count as two copies",
                member.host
            );
            match self.holders.iter_mut().find(|holder| holder.host == member.host) {
                Some(holder) => holder.flash = member.flash,
                None => self.holders.push(Holder { host: member.host, flash: member.flash }),
            }
        }
        self.idle_at.take_if(|_| self.write_set != write_set);
        self.write_set = write_set;
    }

    /// Raises the watermark, and on through any void that it lands in.
    pub(crate) fn raise_watermark(&mut self, to: Seq) {
        self.watermark = self.watermark.max(to);
        for void in &self.voids {
            if void.contains(&self.watermark) {
                self.watermark = void.end;
            }
        }
        self.voids.retain(|void| void.end > self.watermark);
        self.committed = self.committed.max(self.watermark);
    }

    /// The positions between the watermark and `end` at which there must be records.
    pub(crate) fn log_until(&self, end: Seq) -> RangeSet<Seq> {
        let mut log: RangeSet<Seq> =
            Some(self.watermark..end).into_iter().filter(|seqs| !seqs.is_empty()).collect();
        self.voids.iter().for_each(|void| log.remove(void.clone()));
        log
    }
}
