//! A guest's writes as destage feels them, and how an owner measures that.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::census::Count;
use crate::Time;

/// Rates are averaged over this part of the time in which the present log was written, within the bounds below.
const MEMORY_PART: f64 = 0.5;
const SHORTEST_MEMORY_SECONDS: f64 = 1.0;
/// On large flash the limit is hours away, but a change of load must show sooner.
const LONGEST_MEMORY_SECONDS: f64 = 120.0;

/// A disk's load, taken as runs of one length that land at random on a part of the disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Load {
    /// How fast its log grows, with headers, and with data that is overwritten at once.
    pub log_bytes_per_second: f64,
    /// How many runs it writes each second, without those that are overwritten at once.
    pub runs_per_second: f64,
    /// The length of a run: one write, or several that follow one another.
    pub run_bytes: f64,
    /// The size of a record's header on flash.
    pub header_bytes: f64,
    /// How much of the disk the runs land on.
    pub spread_bytes: f64,
    /// How much of the disk one array write can cover.
    pub reach_bytes: f64,
    /// The disk's weight.
    pub weight: f64,
}

impl Load {
    /// The log that a run takes with its header alone.
    pub fn copy_bytes(&self) -> f64 {
        (self.run_bytes + self.header_bytes).min(self.log_bytes_per_run())
    }

    /// How much log comes with each run.
    pub fn log_bytes_per_run(&self) -> f64 {
        self.log_bytes_per_second / self.runs_per_second
    }
}

/// What a disk has done since its owner took over.
#[derive(Clone, Copy, Default)]
pub struct Tally {
    pub logged_bytes: f64,
    /// The part of that which is data.
    pub written_bytes: f64,
    /// The part of that which was not dirty already.
    pub dirtied_bytes: f64,
    pub array_writes: f64,
}

impl Tally {
    fn combine(self, other: Self, how: impl Fn(f64, f64) -> f64) -> Self {
        Self {
            logged_bytes: how(self.logged_bytes, other.logged_bytes),
            written_bytes: how(self.written_bytes, other.written_bytes),
            dirtied_bytes: how(self.dirtied_bytes, other.dirtied_bytes),
            array_writes: how(self.array_writes, other.array_writes),
        }
    }
}

#[derive(Default)]
pub struct LoadMeter {
    last: Option<(Time, Tally)>,
    /// What was done in the last `seconds`. Both fade.
    recent: Tally,
    seconds: f64,
    /// The part of that time in which some disk of the host was sweeping, and this disk's writes in it.
    busy_seconds: f64,
    busy_writes: f64,
    was_array_busy: bool,
}

impl LoadMeter {
    pub fn sample(&mut self, at: Time, tally: Tally, log_bytes: u64, is_array_busy: bool) {
        let Some((then, before)) = self.last.replace((at, tally)) else { return };
        // A coarse clock may not have moved, and every rate must be finite.
        let span = (at - then).as_secs_f64().max(1e-3);
        let age = log_bytes as f64 * self.seconds / self.recent.logged_bytes.max(1.0);
        let memory = (age * MEMORY_PART).clamp(SHORTEST_MEMORY_SECONDS, LONGEST_MEMORY_SECONDS);
        // Time with an empty log must not thin out the load that follows it.
        let kept = if log_bytes == 0 { 0.0 } else { (memory / self.seconds).min(1.0) };
        let done = tally.combine(before, |now, before| now - before);
        self.recent = self.recent.combine(done, |recent, done| recent * kept + done);
        self.seconds = self.seconds * kept + span;
        let was_busy = std::mem::replace(&mut self.was_array_busy, is_array_busy);
        let busy = f64::from(was_busy && is_array_busy);
        self.busy_seconds = self.busy_seconds * kept + busy * span;
        self.busy_writes = self.busy_writes * kept + busy * done.array_writes;
    }

    /// The disk's share of the array. Pauses between sweeps are left out, since they end as flash fills.
    pub fn array_writes_per_second(&self) -> f64 {
        let while_busy = self.busy_writes / self.busy_seconds.max(self.seconds / 8.0);
        while_busy.max(self.recent.array_writes / self.seconds).max(0.0)
    }

    /// The recent load of a disk, if it has been written. `count` is the last census of its dirty data.
    pub fn load(
        &self,
        count: &Count,
        dirty_bytes: u64,
        size_bytes: u64,
        weight: u64,
        header_bytes: u64,
    ) -> Option<Load> {
        let Tally { logged_bytes, written_bytes, dirtied_bytes, .. } = self.recent;
        if logged_bytes < 1.0 {
            return None;
        }
        // How dense the dirty data lies shows in its neighbours, unless the guest writes in order. It shows
        // in overwrites too, unless a few blocks are very busy. Each can only be too high.
        let overwritten = 1.0 - dirtied_bytes / written_bytes.max(1.0);
        let dirty_bytes = dirty_bytes.max(1) as f64;
        let spread_bytes = (count.dirty_bytes as f64 / count.density())
            .max(dirty_bytes / overwritten.max(0.0))
            .min(size_bytes as f64);
        let clean = (1.0 - dirty_bytes / spread_bytes).max(0.05);
        let run_bytes = count.run_bytes() * clean;
        // The disk was cleaner during most of the time that was measured.
        let runs = (dirtied_bytes / clean).min(written_bytes) / run_bytes;
        Some(Load {
            log_bytes_per_second: logged_bytes / self.seconds,
            runs_per_second: runs.max(logged_bytes / 1e7) / self.seconds,
            run_bytes,
            spread_bytes,
            header_bytes: header_bytes as f64,
            reach_bytes: count.reach_bytes(),
            weight: weight as f64,
        })
    }
}
