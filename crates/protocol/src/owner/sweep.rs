//! The task that sweeps a disk's log to the array. `crate::sweeps` decides when, and how far.

use std::rc::Rc;
use std::time::Duration;

use tandem_log::record::MAX_RECORD_SECTORS;
use tandem_log::{SECTOR_BYTES, Seq, Span};

use super::Owner;
use super::destage::PassOutcome;
use crate::rules::{Rule, holds};
use crate::share::Permit;
use crate::sweeps::Conditions;
use crate::write::commit_queue::CommitQueue;
use crate::{Breakage, Urgency};

const RETRY: Duration = Duration::from_millis(100);
/// The pause after the array has rejected a write. It is long, because each failed try still uses
/// some of the array's budget.
const RETRY_REJECTED: Duration = Duration::from_secs(1);
/// A disk's share of the array is multiplied by this while it is being drained, or has dirty data
/// that repair cannot give its copies.
const URGENT_WEIGHT: u64 = 8;

impl Owner {
    /// Returns when everything committed so far is in place on the array, and the registry knows.
    pub async fn drain(&self) {
        if self.is_past_checkpoint() {
            self.break_checkpoint(Breakage::Drain).await;
        }
        self.drain_to(self.committed()).await;
    }

    /// The same for the log before `target`, which sweeps must be free to reach.
    pub(super) async fn drain_to(&self, target: Seq) {
        let request = self.sweeps.borrow_mut().request_drain();
        self.changed.notify();
        self.changed
            .until(|| self.sweeps.borrow().is_drained(request) && self.watermark() >= target)
            .await;
        self.stamp_volume().await;
    }

    /// Before the epoch is open, destages the whole of a log that ends at `end`. Returns whether the
    /// array has flushed it.
    pub async fn destage_adopted(self: &Rc<Self>, end: Seq, give_up: impl Fn() -> bool) -> bool {
        self.writes.borrow_mut().commits = CommitQueue::new(end);
        self.break_checkpoint(Breakage::Space).await;
        loop {
            let dirty_sectors = self.loaded_index().dirty_sectors();
            match self.destage(None, end, &give_up).await {
                PassOutcome::Complete => return true,
                PassOutcome::Pinned | PassOutcome::Rejected => {
                    self.node.clock.sleep(RETRY_REJECTED).await
                }
                PassOutcome::Relogged | PassOutcome::Incomplete => {}
            }
            // A record may be out of reach, and only a new takeover attempt can say why.
            if give_up() || self.loaded_index().dirty_sectors() == dirty_sectors {
                return false;
            }
        }
    }

    /// Waits for this disk's turn to send one destage request to the array.
    pub(super) async fn array_turn(&self) -> Permit {
        self.fenced().await;
        let urgent = self.sweeps.borrow().is_draining() || self.exposed.get();
        let weight = self.weight() * if urgent { URGENT_WEIGHT } else { 1 };
        // Once flash is full, every disk writes through and competes for the array. The disks with
        // the largest logs then get a larger share, because only their destage frees much space.
        let usage = self.write_path().usage();
        let heaviness = if usage.pressure.has_room() { 1.0 } else { usage.heaviness() };
        self.node.share.permit(&self.destage_turn, (weight as f64 * heaviness) as u64).await
    }

    pub(super) fn swept(&self) -> Seq {
        self.sweeps.borrow().swept().max(self.watermark())
    }

    /// How far sweeps may go: to the checkpoint if one is held, and otherwise to the commit point.
    fn sweep_limit(&self) -> Seq {
        self.image_to_sweep().map_or(self.committed(), |image| image.position.max(self.swept()))
    }

    fn sweep_conditions(&self) -> Conditions {
        let usage = self.write_path().usage();
        Conditions {
            usage,
            journal_is_filling: self.journal.borrow().is_filling(),
            backlog_sectors: self.sweep_limit() - self.swept(),
            disks: self.node.totals.get().disks,
            segment_bytes: self.node.geometry.segment_bytes,
        }
    }

    pub(super) async fn keep_sweeping(self: Rc<Self>) {
        self.index_loaded().await;
        let sweeps = &self.sweeps;
        // While unwritable blocks hold the watermark back, everything else has been destaged up to
        // here.
        let mut reached = Seq(0);
        loop {
            self.rest().await;
            let drains = sweeps.borrow_mut().start(self.node.now());

            let image = self.image_to_sweep();
            let (from, conditions) = (self.swept(), self.sweep_conditions());
            let draining = sweeps.borrow().is_draining();
            let short = conditions.space_is_short() && !draining;
            let to = if short {
                self.boundary_after(from.max(reached) + conditions.short_sweep_sectors()).await
            } else {
                self.sweep_limit()
            };
            // An ordinary sweep skips a block that is overwritten while it runs, and leaves the new
            // version to the next sweep. A drain must not, or the volume would have neither
            // version.
            let due = if draining && holds(Rule::DrainSkipsNothing) { Seq::LIMIT } else { to };
            let log_bytes = self
                .entry()
                .log_until(to)
                .iter()
                .map(|seqs| (seqs.start.max(from)..seqs.end).bytes())
                .sum::<u64>();
            // Space is freed only when a sweep ends. So a long sweep is abandoned when space runs
            // short, in favour of short ones, which are never abandoned for that reason.
            let is_too_long = |now: Conditions| {
                now.space_is_short() && log_bytes / SECTOR_BYTES > 4 * now.short_sweep_sectors()
            };
            let give_up = || {
                let drain_waits = sweeps.borrow().is_draining();
                !draining && (drain_waits || (!short && is_too_long(self.sweep_conditions())))
            };
            let outcome = self.destage(image, due, give_up).await;
            if let PassOutcome::Complete | PassOutcome::Relogged = outcome {
                sweeps.borrow_mut().advance(to, log_bytes);
                self.changed.notify();
            }
            match outcome {
                PassOutcome::Complete => sweeps.borrow_mut().complete_drain(drains),
                // Blocks that the array could not write were logged again, so the drain is not
                // done.
                PassOutcome::Relogged if draining => self.node.clock.sleep(RETRY_REJECTED).await,
                PassOutcome::Relogged => {}
                PassOutcome::Pinned => {
                    reached = to;
                    self.node.clock.sleep(RETRY_REJECTED).await;
                    sweeps.borrow_mut().hurry();
                }
                PassOutcome::Rejected | PassOutcome::Incomplete => {
                    if !give_up() {
                        let rejected = outcome == PassOutcome::Rejected;
                        self.node.clock.sleep(if rejected { RETRY_REJECTED } else { RETRY }).await;
                    }
                    sweeps.borrow_mut().hurry();
                }
            }
        }
    }

    /// Waits until the next sweep is due.
    async fn rest(&self) {
        let conditions = self.sweep_conditions();
        self.sweeps.borrow_mut().rest(&conditions);
        let is_due = || {
            let conditions = self.sweep_conditions();
            self.image_to_sweep().is_none_or(|image| image.index.borrow().whole().is_ok())
                && self.sweeps.borrow_mut().is_due(
                    self.node.now(),
                    self.node.tuning.hold,
                    &conditions,
                )
        };
        self.changed.until(is_due).await;
    }

    /// The start of a record soon after `seq`, or else as far as sweeps may go.
    async fn boundary_after(&self, seq: Seq) -> Seq {
        let log = self.entry().log_until(self.sweep_limit());
        let Some(run) = log.iter().find(|run| run.end > seq) else { return self.sweep_limit() };
        let nearby = seq.max(run.start)..seq.max(run.start) + MAX_RECORD_SECTORS;
        if nearby.end >= run.end {
            return run.end;
        }
        let journaled = self.journal.borrow().seqs().find(|frame| frame.contains(&nearby.start));
        match journaled {
            Some(frame) => frame.end.min(run.end),
            None => self
                .fetch_metas(nearby, Urgency::Background)
                .await
                .first()
                .map_or(run.end, |it| it.seqs.start),
        }
    }
}
