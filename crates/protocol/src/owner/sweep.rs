//! When to sweep, and how far.
//!
//! A sweep picks a position in the log and destages everything still live before it. When the
//! array has flushed, the watermark rises to that position, and holders free their space.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::record::MAX_RECORD_SECTORS;
use tandem_log::{SECTOR_BYTES, Seq, Span};

use super::Owner;
use super::commit::Tail;
use super::destage::PassOutcome;
use crate::Time;
use crate::holder::Fullness;
use crate::pace::Trend;
use crate::rules::{Rule, holds};
use crate::share::{Permit, Turn};

/// Each sweep ends in a registry write. A host makes one this often, unless it is in a hurry.
const REGISTRY_INTERVAL: Duration = Duration::from_millis(300);
/// Space comes back only when a sweep ends, so one is worth a hurry for this part of an allowance.
const WORTHWHILE: f64 = 1.0 / 8.0;
const SHORT_SWEEP: Duration = Duration::from_millis(1500);
/// A writer that is being slowed feels space come back in lumps, unless a sweep frees only this
/// part of its log. That matters on small flash alone.
const SMALL_LUMP: f64 = 1.0 / 64.0;
const SHORTEST_SWEEP: Duration = Duration::from_millis(500);
const RETRY: Duration = Duration::from_millis(100);
/// Each try at a write that the array fails uses up some of its budget, to no end.
const RETRY_REJECTED: Duration = Duration::from_secs(1);
/// How much more of the array a disk gets while it is drained or exposed.
const URGENT_WEIGHT: u64 = 8;

#[derive(Default)]
pub struct Sweeps {
    /// The watermark to be, once the registry has it.
    swept: Cell<Seq>,
    resting: Cell<bool>,
    hurried: Cell<bool>,
    drains_asked: Cell<u64>,
    drains_done: Cell<u64>,
    turn: Turn,
    pub(super) settled_bytes: Cell<u64>,
    pub(super) settling: Trend,
    freed_bytes: Cell<u64>,
    freeing: Trend,
}

impl Sweeps {
    pub fn swept(&self) -> Seq {
        self.swept.get()
    }

    pub fn is_resting(&self) -> bool {
        self.resting.get()
    }

    /// A write is waiting for the watermark.
    pub fn hurry(&self) {
        self.hurried.set(true);
    }

    pub fn sample(&self, now: Time) {
        self.settling.sample(now, self.settled_bytes.get());
        self.freeing.sample(now, self.freed_bytes.get());
    }

    /// Overwritten records are freed without being settled, but only settling shows mid-sweep.
    pub fn freeing_bytes_per_second(&self) -> f64 {
        self.freeing.per_second().max(self.settling.per_second())
    }

    fn is_draining(&self) -> bool {
        self.drains_asked.get() > self.drains_done.get()
    }
}

impl Owner {
    /// Returns when everything committed so far is in place on the array, and the registry knows.
    pub async fn drain(&self) {
        let (sweeps, target) = (&self.sweeps, self.committed());
        let ticket = sweeps.drains_asked.get() + 1;
        sweeps.drains_asked.set(ticket);
        self.changed.notify();
        self.changed
            .until(|| sweeps.drains_done.get() >= ticket && self.watermark() >= target)
            .await;
    }

    /// Before the epoch is open, destages the whole of a log that ends at `end`. Returns whether the
    /// array has flushed it.
    pub async fn destage_adopted(self: &Rc<Self>, end: Seq, give_up: impl Fn() -> bool) -> bool {
        self.tail.replace(Tail::new(end));
        loop {
            let dirty_sectors = self.index.borrow().dirty_sectors();
            match self.destage(end, &give_up).await {
                PassOutcome::Complete => return true,
                PassOutcome::Pinned | PassOutcome::Rejected => {
                    self.node.clock.sleep(RETRY_REJECTED).await
                }
                PassOutcome::Relogged | PassOutcome::Incomplete => {}
            }
            // A record may be out of reach, and only a new takeover attempt can say why.
            if give_up() || self.index.borrow().dirty_sectors() == dirty_sectors {
                return false;
            }
        }
    }

    pub(super) async fn array_turn(&self) -> Permit {
        self.fenced().await;
        let urgent = self.sweeps.is_draining() || self.exposed.get();
        let weight = self.weight() * if urgent { URGENT_WEIGHT } else { 1 };
        // Without room every disk's guest competes for the array, however few disks hold the space.
        let heaviness = if self.pressure().has_room() { 1.0 } else { self.heaviness() };
        self.node.share.permit(&self.sweeps.turn, (weight as f64 * heaviness) as u64).await
    }

    fn swept(&self) -> Seq {
        self.sweeps.swept().max(self.watermark())
    }

    fn space_is_short(&self) -> bool {
        self.pressure() >= Fullness::SHORT || self.journal_is_filling()
    }

    /// This disk's part of the host's registry writes.
    fn registry_interval(&self) -> Duration {
        REGISTRY_INTERVAL * self.node.totals.get().disks
    }

    fn worthwhile_sectors(&self) -> u64 {
        let bytes = (self.allowance_bytes().max(self.log_bytes() as f64) * WORTHWHILE) as u64;
        bytes.max(self.node.geometry.segment_bytes) / SECTOR_BYTES
    }

    /// When space is short, a sweep is sized to end within seconds. A heavy disk's may be shorter
    /// still, since it has more of the host's registry writes.
    fn short_sweep_sectors(&self) -> u64 {
        let freed_in = |time: Duration| self.sweeps.freeing_bytes_per_second() * time.as_secs_f64();
        let least =
            freed_in(self.registry_interval().div_f64(self.heaviness()).max(SHORTEST_SWEEP));
        let most = freed_in(self.registry_interval().max(SHORT_SWEEP));
        let bytes = (self.log_bytes() as f64 * SMALL_LUMP).max(least).min(most) as u64;
        (bytes.max(self.node.geometry.segment_bytes) / SECTOR_BYTES).min(self.worthwhile_sectors())
    }

    pub(super) async fn keep_sweeping(self: Rc<Self>) {
        let sweeps = &self.sweeps;
        let mut last_start = Time(0);
        // How far all but unwritable blocks has been destaged, while those pin the watermark.
        let mut reached = Seq(0);
        loop {
            self.rest(last_start).await;
            last_start = self.node.now();
            sweeps.hurried.set(false);

            let (from, drains) = (self.swept(), sweeps.drains_asked.get());
            let draining = sweeps.is_draining();
            let short = self.space_is_short() && !draining;
            let to = if short {
                self.boundary_after(from.max(reached) + self.short_sweep_sectors()).await
            } else {
                self.committed()
            };
            // An ordinary sweep skips a block that is overwritten meanwhile. A drain must not:
            // the volume would have neither version.
            let due = if draining && holds(Rule::DrainSkipsNothing) { Seq::LIMIT } else { to };
            let log_bytes = self
                .entry()
                .log_until(to)
                .iter()
                .map(|seqs| (seqs.start.max(from)..seqs.end).bytes())
                .sum::<u64>();
            // A long sweep makes way for short ones when space runs short. A short one always ends.
            let is_long = || !short && log_bytes / SECTOR_BYTES > 4 * self.short_sweep_sectors();
            let give_up =
                || !draining && (sweeps.is_draining() || (self.space_is_short() && is_long()));
            let outcome = self.destage(due, give_up).await;
            if let PassOutcome::Complete | PassOutcome::Relogged = outcome {
                sweeps.freed_bytes.set(sweeps.freed_bytes.get() + log_bytes);
                sweeps.swept.set(to);
                self.changed.notify();
            }
            match outcome {
                PassOutcome::Complete => sweeps.drains_done.set(drains),
                // The volume lacks those blocks, so a drain goes on.
                PassOutcome::Relogged if draining => self.node.clock.sleep(RETRY_REJECTED).await,
                PassOutcome::Relogged => {}
                PassOutcome::Pinned => {
                    reached = to;
                    self.node.clock.sleep(RETRY_REJECTED).await;
                    sweeps.hurry();
                }
                PassOutcome::Rejected | PassOutcome::Incomplete => {
                    if !give_up() {
                        let rejected = outcome == PassOutcome::Rejected;
                        self.node.clock.sleep(if rejected { RETRY_REJECTED } else { RETRY }).await;
                    }
                    sweeps.hurry();
                }
            }
        }
    }

    /// Waits for dirty data, and then a little for overwrites of it, unless there is a need.
    async fn rest(&self, last_start: Time) {
        let sweeps = &self.sweeps;
        let backlog = || self.committed() - self.swept();
        let hold = self.node.tuning.hold;
        let dirty_since = Cell::new((backlog() > 0).then_some(last_start));
        let due = || {
            let now = self.node.now();
            dirty_since.set(dirty_since.get().or((backlog() > 0).then_some(now)));
            let worthwhile = backlog() >= self.worthwhile_sectors();
            let needed = sweeps.hurried.get()
                || self.journal_is_filling()
                || (worthwhile && self.space_is_short());
            let allowed = worthwhile || now >= last_start + self.registry_interval();
            let ripe = |since| now >= since + hold && allowed;
            sweeps.is_draining() || dirty_since.get().is_some_and(|since| needed || ripe(since))
        };
        sweeps.resting.set(true);
        self.changed.until(due).await;
        sweeps.resting.set(false);
    }

    /// The start of a record soon after `seq`, or else the commit point.
    async fn boundary_after(&self, seq: Seq) -> Seq {
        let log = self.entry().log_until(self.committed());
        let Some(run) = log.iter().find(|run| run.end > seq) else { return self.committed() };
        let nearby = seq.max(run.start)..seq.max(run.start) + MAX_RECORD_SECTORS;
        if nearby.end >= run.end {
            return run.end;
        }
        let journaled = self.journal.borrow().seqs().find(|frame| frame.contains(&nearby.start));
        match journaled {
            Some(frame) => frame.end.min(run.end),
            None => self.fetch_outlines(nearby).await.first().map_or(run.end, |it| it.seqs.start),
        }
    }
}
