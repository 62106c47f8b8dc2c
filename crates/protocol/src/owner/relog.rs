//! Appending dirty data to the log again, so that the watermark can pass its old record.
//!
//! `crate::destage::relog` decides when that pays. Holders, takeovers and recoveries see ordinary records.

use futures_channel::oneshot;
use tandem_log::index::Piece;
use tandem_log::record::{BLOCK_BYTES, Kind};
use tandem_log::{Seq, Span};

use super::Owner;
use super::fetch::Part;
use super::payload::Payload;
use super::write::Waiter;
use crate::destage::relog::{Lap, MOST_RELOGS};
use crate::rules::{Rule, holds};
use crate::{Policy, Urgency};

impl Owner {
    /// Whether a due piece should be logged again, if the best write for it would clean `gain` sectors.
    pub(super) fn should_relog(&self, piece: &Piece, gain: u64) -> bool {
        let (now, seq, tuning) = (self.node.now(), piece.version.seq(), self.node.tuning.get());
        let (pressure, sweeps) = (self.write_path().pressure(), self.sweeps.borrow());
        let took = now - sweeps.ages.appended(seq).unwrap_or(now);
        let is_young = sweeps.ages.relogs(seq) < MOST_RELOGS
            && sweeps.ages.after_another_lap(now, seq) < tuning.relog_age_limit;
        (is_young || !holds(Rule::BoundRelogs))
            && tuning.relog_bytes_per_second > 0
            && (self.node.share.is_busy() || sweeps.relogs.has_waited(now))
            && self.may_relog()
            && sweeps.relogs.pays(
                gain,
                self.write_reach().sectors,
                Lap { took, live: self.live_part(), pressure },
            )
    }

    /// Whether copies would commit promptly, on flash, and take nothing that a guest or a move needs.
    fn may_relog(&self) -> bool {
        let (entry, path) = (self.entry(), self.write_path());
        self.takes_writes()
            && entry.spec.policy == Policy::WriteBack
            && entry.migration.is_none()
            && self.disk.attached().is_some()
            && path.check_write_back().is_ok()
            && path.has_room_to_append()
            && self.locks.borrow().is_quiet()
            && !self.volume.journal().is_filling()
            && !self.node.shard.is_link_flooded()
    }

    /// How much of the unswept log its dirty data would take, in records of one block.
    fn live_part(&self) -> f64 {
        let blocks = self.dirty_data_bytes() / BLOCK_BYTES;
        let log_bytes = self.log_bytes_between(self.swept(), self.committed());
        (blocks * (BLOCK_BYTES + self.node.geometry.sector_bytes)) as f64 / log_bytes as f64
    }

    /// Waits for this host's turn to log so much again.
    pub(super) async fn pace_relog(&self, bytes: u64) {
        let (now, rate) = (self.node.now(), self.node.tuning.get().relog_bytes_per_second);
        let next =
            self.node.shard.common().relog_pace.lock().charge(now, bytes, rate.max(1 << 20) as f64);
        if next > now {
            self.node.clock.sleep(next - now).await;
        }
    }

    /// Gives new records to what is still live of a piece. After `None`, some of it may still be due.
    pub(super) async fn relog(&self, Piece { range, version }: Piece) -> Option<()> {
        let mut parts = [Part { range: range.clone(), version: Some(version), data: None }];
        self.gather(&mut parts, Urgency::Background).await;
        let payload =
            Payload { range: range.clone(), kind: Kind::Data, data: parts[0].data.take()? };
        let mut rest = range;
        loop {
            let live = || self.loaded_index().pieces(rest.clone()).find(|it| it.version == version);
            // The copy must not follow a guest's newer write that has yet to commit. Nothing may be awaited
            // between these checks and the append.
            let is_contested =
                |it: Piece| self.is_being_logged(&it.range) && holds(Rule::RelogOnlyLatest);
            self.progress.until(|| !live().is_some_and(is_contested)).await;
            let Some(piece) = live() else { return Some(()) };
            self.may_relog().then_some(())?;
            rest.start = piece.range.end;
            let committed = self.append_copy(payload.slice(piece.range), version.seq());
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
        payload: Payload,
        original: Seq,
    ) -> impl Future<Output = ()> + use<> {
        let (next, (sender, committed)) =
            (|| self.writes.borrow().commits.next(), oneshot::channel());
        let start = next();
        self.write_path().append(payload.kind, payload.range, &payload.data, Waiter::Copy(sender));
        let (mut sweeps, bytes) = (self.sweeps.borrow_mut(), (start..next()).bytes());
        sweeps.ages.note_copy(original, start);
        sweeps.relogs.note_copy(bytes);
        self.node.counters.borrow_mut().relogged_bytes += bytes;
        async { committed.await.expect("a record leaves the commit queue only by committing") }
    }
}
