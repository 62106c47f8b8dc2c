//! The task that sweeps a disk's log to the array. `crate::destage::sweeps` decides when, and how far.

use std::rc::Rc;
use std::time::Duration;

use tandem_log::record::MAX_RECORD_SECTORS;
use tandem_log::{SECTOR_BYTES, Sector, Seq};

use super::Destager;
use super::destage::{Goal, PassOutcome};
use crate::destage::sweeps::{Arrears, Conditions, Drain, LEAST_SHARE, Sweep};
use crate::fullness::Fullness;
use crate::owner::{Claim, Owner};
use crate::rules::{Rule, holds};
use crate::share::Permit;
use crate::task::either;
use crate::{Breakage, Gap, Urgency};

const RETRY: Duration = Duration::from_millis(100);
/// The pause after the array has rejected a write. It is long, because each failed try still uses
/// some of the array's budget.
const RETRY_REJECTED: Duration = Duration::from_secs(1);
/// A disk's share of the array is multiplied by this while it is being drained, or has dirty data
/// that repair cannot give its copies.
const URGENT_WEIGHT: u64 = 8;

impl Destager {
    /// Returns when everything committed so far is in place on the array, and the registry knows.
    pub async fn drain(&self, owner: &Owner) {
        if owner.is_past_checkpoint() {
            owner.break_checkpoint(Breakage::Drain).await;
        }
        self.drain_to(owner, owner.log.committed()).await;
    }

    /// The same for the log before `target`, which sweeps must be free to reach.
    pub async fn drain_to(&self, owner: &Owner, target: Seq) {
        let (request, watermark) = (self.sweeps.borrow_mut().request_drain(), owner.watermark());
        owner.volume.reporting().want_watermark(target);
        owner.changed().notify();
        // A session that breaks before the stamp takes the drain back.
        loop {
            owner.changed().until(|| self.sweeps.borrow().is_drained(request)).await;
            owner.volume.stamp_volume(&owner.claim).await;
            if self.stamped(owner).is_drained(request) {
                break;
            }
        }
        owner.changed().until(|| owner.watermark() >= target).await;
        // With this watermark in the superblock, the volume shows by itself that it lacks nothing.
        if owner.watermark() > watermark {
            owner.volume.require_stamp(&owner.claim);
        }
        owner.volume.stamp_volume(&owner.claim).await;
    }

    /// Before the epoch is open, destages the whole of a log that ends at `end`. Returns whether the
    /// array has flushed it, and the volume is stamped.
    pub async fn destage_adopted(
        &self,
        owner: &Rc<Owner>,
        end: Seq,
        give_up: impl Fn() -> bool,
    ) -> bool {
        owner.log.start_at(end);
        owner.break_checkpoint(Breakage::Space).await;
        // A later attempt may leave out records that this one has destaged, and nobody could then mark those.
        if owner.written.give_up_maps(&owner.claim, &owner.volume, Gap::NoSpace).await.is_err() {
            return false;
        }
        loop {
            let dirty_sectors = owner.log.loaded_index().dirty_sectors();
            let (round, mut arrears) = (owner.volume.round(), Arrears::default());
            let goal = Goal { image: None, from: Sector(0), due: end, is_short: false };
            match self.destage(owner, goal, &mut arrears, &give_up).await {
                PassOutcome::Complete => {
                    owner.volume.stamp_at_once(&owner.claim).await;
                    if owner.volume.round() == round {
                        return true;
                    }
                    continue;
                }
                PassOutcome::Pinned(_) | PassOutcome::Rejected => {
                    owner.node().clock.sleep(RETRY_REJECTED).await
                }
                PassOutcome::Relogged | PassOutcome::Stopped(_) | PassOutcome::Incomplete => {}
            }
            // A record may be out of reach, and only a new takeover attempt can say why.
            if give_up() || owner.log.loaded_index().dirty_sectors() == dirty_sectors {
                return false;
            }
        }
    }

    /// Waits for this disk's turn to send one destage request to the array.
    pub async fn array_turn(&self, owner: &Owner) -> Permit {
        owner.volume.fenced().await;
        let urgent = self.sweeps.borrow().is_draining() || owner.protection.is_exposed();
        let weight = owner.weight() * if urgent { URGENT_WEIGHT } else { 1 };
        // Once space is short, the disks with the largest logs get the largest shares. Their data is the
        // densest, so an operation frees the most there.
        let usage = owner.write_path().usage();
        let totals = owner.node().totals.get();
        let size = usage.log_bytes as f64 * f64::from(totals.disks)
            / totals.log_bytes.max(usage.log_bytes).max(1) as f64;
        let share = match usage.pressure {
            pressure if !pressure.has_room() => usage.heaviness(),
            pressure if pressure < Fullness::SHORT => 1.0,
            _ => size.max(if urgent { 1.0 } else { LEAST_SHARE }),
        };
        // Weights are whole numbers, so the disk pays afterwards for what was rounded up.
        let exact = weight as f64 * share;
        let permit = owner.share().permit(&self.destage_turn, exact.ceil() as u64).await;
        self.destage_turn.charge(exact.ceil() / exact - 1.0, exact.ceil() as u64);
        permit
    }

    pub fn is_sweeping(&self) -> bool {
        !self.sweeps.borrow().is_resting()
    }

    pub fn swept(&self, claim: &Claim) -> Seq {
        self.sweeps.borrow().swept().max(claim.watermark())
    }

    /// How far sweeps may go: to the checkpoint if one is held, and otherwise to the commit point.
    fn sweep_limit(&self, owner: &Owner) -> Seq {
        owner
            .image_to_sweep()
            .map_or(owner.log.committed(), |image| image.position.max(self.swept(&owner.claim)))
    }

    pub fn sweep_conditions(&self, owner: &Owner) -> Conditions {
        let (usage, totals) = (owner.write_path().usage(), owner.node().totals.get());
        Conditions {
            usage,
            journal_is_filling: owner.volume.journal().is_filling(),
            backlog_sectors: self.sweep_limit(owner) - self.swept(&owner.claim),
            disks: totals.disks,
            hosts_log_bytes: totals.log_bytes,
            hosts_unstamped_bytes: totals.unstamped_bytes.max(self.unstamped_bytes(owner)),
            passing_bytes_per_second: self.sweeps.borrow().passing_bytes_per_second(),
            segment_bytes: owner.node().geometry.segment_bytes,
        }
    }

    pub async fn keep_sweeping(&self, owner: &Rc<Owner>) {
        self.sweeps.borrow_mut().ages.inherit(owner.entry().committed);
        owner.log.index_loaded(&owner.claim).await;
        let sweeps = &self.sweeps;
        // While unwritable blocks hold the watermark back, everything else has been destaged up to
        // here.
        let mut reached = Seq(0);
        loop {
            self.rest(owner).await;
            let image = owner.image_to_sweep();
            let (from, conditions) = (self.swept(&owner.claim), self.sweep_conditions(owner));
            let (limit, checkpoint) =
                (self.sweep_limit(owner), image.as_ref().map(|it| it.position));
            let sweep =
                sweeps.borrow_mut().start(owner.node().now(), limit, checkpoint, &conditions);
            let (start, to) = match sweep {
                Sweep::Whole => (Sector(0), limit),
                Sweep::Short => {
                    let end = from.max(reached) + conditions.short_sweep_sectors();
                    (Sector(0), self.boundary_after(owner, end).await)
                }
                Sweep::Drain(drain) => (drain.reached, drain.limit.max(from)),
            };
            // An ordinary sweep skips a block that is overwritten while it runs, and leaves the new
            // version to the next sweep. A drain must not, or the volume would have neither
            // version.
            let draining = matches!(sweep, Sweep::Drain(_));
            let due = if draining && holds(Rule::DrainSkipsNothing) { Seq::LIMIT } else { to };
            let log_bytes = owner.log_bytes_between(from, to);
            let should_stop = || {
                let (now, conditions) = (owner.node().now(), self.sweep_conditions(owner));
                sweeps.borrow().should_stop(now, sweep, log_bytes / SECTOR_BYTES, &conditions)
            };
            let mut arrears = sweeps.borrow().arrears();
            let goal = Goal { image, from: start, due, is_short: matches!(sweep, Sweep::Short) };
            let mut outcome = self.destage(owner, goal, &mut arrears, should_stop).await;
            if sweeps.borrow_mut().take_undone(&mut arrears) {
                outcome = PassOutcome::Incomplete;
            }
            if let Sweep::Short = sweep {
                sweeps.borrow_mut().end_short_sweep(owner.node().now());
            }
            if let PassOutcome::Complete | PassOutcome::Relogged = outcome {
                sweeps.borrow_mut().advance(to, log_bytes);
                owner.changed().notify();
            }
            // Dead copies of unwritable blocks may fill the journal, and leave no room to copy the live ones.
            if let PassOutcome::Pinned(oldest) = outcome
                && oldest.min(to) > self.swept(&owner.claim)
                && holds(Rule::SweepUpToPinned)
            {
                let log_bytes = owner.log_bytes_between(self.swept(&owner.claim), oldest.min(to));
                sweeps.borrow_mut().advance(oldest.min(to), log_bytes);
                owner.changed().notify();
            }
            if let Sweep::Drain(drain) = sweep
                && !matches!(outcome, PassOutcome::Complete | PassOutcome::Stopped(_))
            {
                self.settle_arrears(&owner.claim, drain, arrears);
            }
            match (outcome, sweep) {
                (PassOutcome::Complete, Sweep::Drain(drain)) => {
                    sweeps.borrow_mut().complete_drain(drain)
                }
                (PassOutcome::Stopped(at), Sweep::Drain(drain)) => {
                    sweeps.borrow_mut().pause_drain(drain, at)
                }
                // Blocks that the array could not write were logged again, so the drain is not
                // done.
                (PassOutcome::Relogged, Sweep::Drain(_)) => {
                    owner.node().clock.sleep(RETRY_REJECTED).await
                }
                (PassOutcome::Complete | PassOutcome::Relogged, _) => {}
                (PassOutcome::Pinned(_), _) => {
                    reached = to;
                    owner.node().clock.sleep(RETRY_REJECTED).await;
                    sweeps.borrow_mut().hurry();
                }
                (PassOutcome::Stopped(_) | PassOutcome::Rejected | PassOutcome::Incomplete, _) => {
                    if !should_stop() {
                        let rejected = outcome == PassOutcome::Rejected;
                        owner
                            .node()
                            .clock
                            .sleep(if rejected { RETRY_REJECTED } else { RETRY })
                            .await;
                    }
                    sweeps.borrow_mut().hurry();
                }
            }
        }
    }

    /// Ends a drain once each sector has been made durable by one of the passes since it began.
    fn settle_arrears(&self, claim: &Claim, failed: Drain, arrears: Arrears) {
        let Some(done) = self.sweeps.borrow_mut().fail_drain(failed, arrears) else { return };
        if done.limit > self.swept(claim) {
            let log_bytes = claim.log_bytes_between(self.swept(claim), done.limit);
            self.sweeps.borrow_mut().advance(done.limit, log_bytes);
        }
        self.sweeps.borrow_mut().complete_drain(done);
        claim.changed().notify();
    }

    /// Waits until the next sweep is due.
    async fn rest(&self, owner: &Owner) {
        let conditions = self.sweep_conditions(owner);
        self.sweeps.borrow_mut().rest(&conditions);
        let is_due = || {
            let conditions = self.sweep_conditions(owner);
            owner.image_to_sweep().is_none_or(|image| image.index.borrow().whole().is_ok())
                && owner.written.knows_all_written()
                && self.sweeps.borrow_mut().is_due(
                    owner.node().now(),
                    owner.node().tuning.get().hold,
                    &conditions,
                )
        };
        either(owner.changed().until(is_due), self.log_grew.until(is_due)).await;
    }

    /// The start of a record soon after `seq`, or else as far as sweeps may go.
    async fn boundary_after(&self, owner: &Owner, seq: Seq) -> Seq {
        let log = owner.entry().log_until(self.sweep_limit(owner));
        let Some(run) = log.iter().find(|run| run.end > seq) else {
            return self.sweep_limit(owner);
        };
        let nearby = seq.max(run.start)..seq.max(run.start) + MAX_RECORD_SECTORS;
        if nearby.end >= run.end {
            return run.end;
        }
        let journaled = owner.volume.journal().seqs().find(|frame| frame.contains(&nearby.start));
        if let Some(frame) = journaled {
            return frame.end.min(run.end);
        }
        let outlines = owner
            .protection
            .fetch_outlines(&owner.claim, nearby.clone(), Urgency::Background)
            .await;
        let mut starts = outlines.iter().flat_map(|it| owner.metas(it)).map(|meta| meta.seqs.start);
        starts.find(|it| nearby.contains(it)).unwrap_or(run.end)
    }

    /// A permit is for one try, so a volume that refuses writes keeps none between them. It pays for the
    /// counter's writes too, which would otherwise take the array from destage.
    pub async fn permit_to_write_through(&self, owner: &Owner) -> Permit {
        let _gate = self.write_through_gate.take(1).await;
        let (share, turn) = (owner.share(), &self.write_through_turn);
        if owner.volume.join_batch(owner.node().now()) {
            share.permit_at_once(turn, owner.weight())
        } else {
            owner.volume.fenced().await;
            let permit = share.permit(turn, owner.weight()).await;
            let counter_writes =
                if owner.volume.lists_write_throughs(&owner.claim) { 2.0 } else { 1.0 };
            turn.charge(counter_writes, owner.weight());
            owner.volume.begin_batch(owner.node().now());
            permit
        }
    }
}
