//! Appending dirty data to the log again, so that the watermark can pass its old record.
//!
//! `crate::destage::relog` decides when that pays. Holders, takeovers and recoveries see ordinary records.

use futures_channel::oneshot;
use tandem_log::index::Piece;
use tandem_log::record::{BLOCK_BYTES, Kind};
use tandem_log::{Seq, Span};

use super::Destager;
use crate::destage::relog::{Lap, MOST_RELOGS};
use crate::owner::fetch::Part;
use crate::owner::log::Waiter;
use crate::owner::payload::Payload;
use crate::owner::{Claim, Owner};
use crate::rules::{Rule, holds};
use crate::{Policy, Urgency};

impl Destager {
    /// Whether a due piece should be logged again, if the best write for it would clean `gain` sectors.
    pub(super) fn should_relog(&self, owner: &Owner, piece: &Piece, gain: u64) -> bool {
        let (now, seq, tuning) =
            (owner.node().now(), piece.version.seq(), owner.node().tuning.get());
        let (pressure, sweeps) = (owner.write_path().pressure(), self.sweeps.borrow());
        let took = now - sweeps.ages.appended(seq).unwrap_or(now);
        let is_young = sweeps.ages.relogs(seq) < MOST_RELOGS
            && sweeps.ages.after_another_lap(now, seq) < tuning.relog_age_limit;
        (is_young || !holds(Rule::BoundRelogs))
            && tuning.relog_bytes_per_second > 0
            && (owner.share().is_busy() || sweeps.relogs.has_waited(now))
            && self.may_relog(owner)
            && sweeps.relogs.pays(
                gain,
                self.write_reach(&owner.claim).sectors,
                Lap { took, live: self.live_part(owner), pressure },
            )
    }

    /// Whether copies would commit promptly, on flash, and take nothing that a guest or a move needs.
    fn may_relog(&self, owner: &Owner) -> bool {
        let (entry, path) = (owner.entry(), owner.write_path());
        owner.takes_writes()
            && entry.spec.policy == Policy::WriteBack
            && entry.migration.is_none()
            && owner.disk().attached().is_some()
            && path.check_write_back().is_ok()
            && path.has_room_to_append()
            && owner.log.locks().is_quiet()
            && !owner.volume.journal().is_filling()
            && !owner.node().shard.is_link_flooded()
    }

    /// How much of the unswept log its dirty data would take, in records of one block.
    fn live_part(&self, owner: &Owner) -> f64 {
        let blocks = owner.log.dirty_data_bytes() / BLOCK_BYTES;
        let log_bytes = owner.log_bytes_between(self.swept(&owner.claim), owner.log.committed());
        (blocks * (BLOCK_BYTES + owner.node().geometry.sector_bytes)) as f64 / log_bytes as f64
    }

    /// Waits for this host's turn to log so much again.
    pub(super) async fn pace_relog(&self, claim: &Claim, bytes: u64) {
        let (now, rate) = (claim.node().now(), claim.node().tuning.get().relog_bytes_per_second);
        let next = claim.node().shard.common().relog_pace.lock().charge(
            now,
            bytes,
            rate.max(1 << 20) as f64,
        );
        if next > now {
            claim.node().clock.sleep(next - now).await;
        }
    }

    /// Gives new records to what is still live of a piece. After `None`, some of it may still be due.
    pub(super) async fn relog(&self, owner: &Owner, Piece { range, version }: Piece) -> Option<()> {
        let mut parts = [Part { range: range.clone(), version: Some(version), data: None }];
        owner.reader.gather(owner, &mut parts, Urgency::Background).await;
        let payload =
            Payload { range: range.clone(), kind: Kind::Data, data: parts[0].data.take()? };
        let mut rest = range;
        loop {
            let live =
                || owner.log.loaded_index().pieces(rest.clone()).find(|it| it.version == version);
            // The copy must not follow a guest's newer write that has yet to commit. Nothing may be awaited
            // between these checks and the append.
            let is_contested =
                |it: Piece| owner.log.is_being_logged(&it.range) && holds(Rule::RelogOnlyLatest);
            owner.progress().until(|| !live().is_some_and(is_contested)).await;
            let Some(piece) = live() else { return Some(()) };
            self.may_relog(owner).then_some(())?;
            rest.start = piece.range.end;
            let committed = self.append_copy(owner, payload.slice(piece.range), version.seq());
            if holds(Rule::CommitRelogsFirst) {
                committed.await;
            }
            if rest.is_empty() {
                return Some(());
            }
        }
    }

    /// Appends data that the record at `original` has. The result waits until the copy commits.
    pub(super) fn append_copy(
        &self,
        owner: &Owner,
        payload: Payload,
        original: Seq,
    ) -> impl Future<Output = ()> + use<> {
        let (next, (sender, committed)) =
            (|| owner.log.writes().commits.next(), oneshot::channel());
        let start = next();
        owner.write_path().append(payload.kind, payload.range, &payload.data, Waiter::Copy(sender));
        let (mut sweeps, bytes) = (self.sweeps.borrow_mut(), (start..next()).bytes());
        sweeps.ages.note_copy(original, start);
        sweeps.relogs.note_copy(bytes);
        owner.node().counters.borrow_mut().relogged_bytes += bytes;
        async { committed.await.expect("a record leaves the commit queue only by committing") }
    }
}
