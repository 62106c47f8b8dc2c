//! Sizes a window of requests at the array, for reads and for writes alike.
//!
//! The window follows latency, as in FAST TCP: it grows while requests take about the array's *baseline*,
//! and shrinks when they take longer. But a longer time need not be a queue. The array may have become
//! slower, this host's cores may be busy, or the baseline may have come from a faster volume.
//!
//! So a window that latency has held back for a while is put to a *trial*. It is made small enough to empty
//! the queue, if there is one. If latency then falls, the queue was real. If it stays where it was,
//! shrinking does not help, and that latency becomes the baseline.
//!
//! One host among hundreds cannot empty the array's queue by itself. But all hosts see the same queue, and
//! a trial lasts longer than any of them keeps a queue without starting a trial of its own. So their trials
//! come to overlap, and none takes the others' queue for the baseline. See journal/array-windows.md.

use std::time::Duration;

use crate::Time;

const MAX_WINDOW: f64 = 256.0;
/// How many round trips latency may hold a window back before its trial.
const ROUNDS_BEFORE_TRIAL: f64 = 20.0;
/// How many round trips a trial waits for latency to fall.
const ROUNDS_OF_TRIAL: f64 = 36.0;
/// A trial keeps this part of the window that would just leave the array without a queue.
const TRIAL_PART: f64 = 0.75;
/// Latency has changed only if it has moved by this part of itself, and by its standard deviation.
const LEAST_CHANGE: f64 = 0.05;
/// After a trial, the window grows by at least this part of itself in each round trip.
const REOPENING_STEP: f64 = 0.25;
/// The baseline falls to that of any batch of this many requests.
const BATCH: u32 = 32;
/// No trial starts or fails on fewer requests than this.
const FEWEST_SAMPLES: u32 = 8;

const _: () = assert!(ROUNDS_OF_TRIAL > 1.5 * ROUNDS_BEFORE_TRIAL, "hosts' trials must overlap");

/// How much of a queue one kind of request puts up with.
pub struct Aim {
    /// A request has queued if it took this multiple of the baseline, plus `scheduling`.
    pub tolerance: f64,
    pub scheduling: Duration,
    /// The part of its error that the window makes up in one round trip.
    pub gain: f64,
    /// Whether the window stays at one until a whole batch has given the first baseline.
    pub starts_with_batch: bool,
}

/// What the window's user wants at the moment.
#[derive(Clone, Copy)]
pub struct Demand {
    /// How many requests to keep queued at the array. Its throughput divides in proportion to these.
    pub queued: f64,
    pub least_window: f64,
    /// Requests wait for the window. One that is not being used has not been tested, and must not grow.
    pub is_waiting: bool,
}

/// Some latencies, in seconds.
#[derive(Clone, Copy, Default)]
struct Samples {
    count: u32,
    sum: f64,
    last: Option<f64>,
    /// Of the difference between each and the one before.
    squares: f64,
}

impl Samples {
    fn add(&mut self, seconds: f64) {
        self.count += 1;
        self.sum += seconds;
        self.squares += self.last.replace(seconds).map_or(0.0, |last| (seconds - last).powi(2));
    }

    fn mean(&self) -> f64 {
        self.sum / f64::from(self.count)
    }

    /// Their standard deviation, without that of a queue which comes and goes slowly.
    fn deviation(&self) -> f64 {
        (self.squares / f64::from(2 * self.count)).sqrt()
    }

    /// How far from their mean a latency must be to differ from them.
    fn margin(&self) -> f64 {
        self.deviation().max(self.mean() * LEAST_CHANGE)
    }

    /// Whether there are enough of them, and `elapsed` is so many of their round trips.
    fn span(&self, elapsed: Duration, rounds: f64) -> bool {
        self.count >= FEWEST_SAMPLES && elapsed.as_secs_f64() >= rounds * self.mean()
    }

    fn baseline(&self) -> Baseline {
        Baseline { seconds: self.mean() + self.deviation(), deviation: self.deviation() }
    }
}

/// How long a request takes while the array has no queue.
#[derive(Clone, Copy)]
struct Baseline {
    /// The mean plus the deviation, so that an array which is uneven by nature does not seem to queue.
    seconds: f64,
    deviation: f64,
}

enum Phase {
    /// There is no sign of a queue.
    Free,
    /// Latency went beyond what is tolerated at `since`.
    Held { since: Time, seen: Samples },
    /// The window was shrunk at `since`, and may not grow.
    Trial { since: Time, before: Samples, old_baseline: f64, seen: Samples, lowest: f64 },
}

pub struct Controller {
    aim: &'static Aim,
    window: f64,
    /// The window grows quickly up to here, unless a queue shows first.
    reopen_to: f64,
    baseline: Option<Baseline>,
    /// The last trial found the baseline as it was.
    is_confirmed: bool,
    batch: Samples,
    /// The mean latency of about the last round trip.
    recent: Option<f64>,
    phase: Phase,
}

impl Controller {
    pub fn new(aim: &'static Aim) -> Self {
        let (baseline, is_confirmed, batch, recent) = Default::default();
        Self { aim, window: 1.0, reopen_to: MAX_WINDOW, baseline, is_confirmed, batch, recent, phase: Phase::Free }
    }

    pub fn window(&self) -> f64 {
        self.window
    }

    pub fn baseline(&self) -> Option<Duration> {
        self.baseline.map(|it| Duration::from_secs_f64(it.seconds))
    }

    /// The longest that a request takes without having queued.
    pub fn tolerated(&self) -> Option<Duration> {
        self.baseline().map(|it| it.mul_f64(self.aim.tolerance) + self.aim.scheduling)
    }

    /// Adjusts the window to a request that has just succeeded.
    pub fn took(&mut self, now: Time, latency: Duration, demand: Demand) {
        let seconds = latency.as_secs_f64().max(1e-9);
        let recent = self.recent.map_or(seconds, |it| it + (seconds - it) / self.window.max(4.0));
        self.recent = Some(recent);
        self.lower_baseline(seconds, recent);
        let Some(tolerated) = self.tolerated().map(|it| it.as_secs_f64()) else { return };
        if recent > tolerated && matches!(self.phase, Phase::Free) {
            self.phase = Phase::Held { since: now, seen: Samples::default() };
            self.reopen_to = 0.0;
        }

        let speed = (tolerated / seconds).min(2.0);
        let mut step = (speed - 1.0 + demand.queued / self.window) * self.aim.gain;
        if self.window < self.reopen_to && matches!(self.phase, Phase::Free) {
            step = step.max(REOPENING_STEP);
        }
        let is_tested = demand.is_waiting || self.window < 1.0;
        if matches!(self.phase, Phase::Trial { .. }) {
            step = (tolerated / recent - 1.0).min(0.0);
        } else if !is_tested {
            step = if recent > tolerated { step.min(0.0) } else { 0.0 };
        }
        if !matches!(self.phase, Phase::Trial { since, .. } if now - since < latency) {
            self.window += step * self.window.min(1.0);
            self.advance(now, seconds, recent, demand.is_waiting);
        }
        self.window = self.window.clamp(demand.least_window, MAX_WINDOW);
    }

    /// Quicker requests need no trial: they show that the baseline had a queue in it, or is out of date.
    fn lower_baseline(&mut self, seconds: f64, recent: f64) {
        match &mut self.baseline {
            Some(it) => it.seconds = it.seconds.min(recent + 2.0 * it.deviation),
            None if self.aim.starts_with_batch => {}
            None => self.baseline = Some(Baseline { seconds, deviation: 0.0 }),
        }
        self.batch.add(seconds);
        if self.batch.count == BATCH {
            let found = std::mem::take(&mut self.batch).baseline();
            self.baseline = self.baseline.filter(|it| it.seconds < found.seconds).or(Some(found));
        }
    }

    /// Starts and ends trials.
    fn advance(&mut self, now: Time, seconds: f64, recent: f64, is_waiting: bool) {
        let Some(Baseline { seconds: baseline, .. }) = self.baseline else { return };
        match &mut self.phase {
            Phase::Free => {}
            Phase::Held { since, seen } => {
                seen.add(seconds);
                let (rounds, part) = match self.is_confirmed {
                    true => (ROUNDS_BEFORE_TRIAL, TRIAL_PART),
                    false => (2.0, 0.0),
                };
                if !seen.span(now - *since, rounds) {
                    return;
                }
                self.phase = if is_waiting && seen.mean() > baseline {
                    self.reopen_to = self.window;
                    self.window *= part * baseline / seen.mean();
                    let (before, seen) = (*seen, Samples::default());
                    Phase::Trial { since: now, before, old_baseline: baseline, seen, lowest: recent }
                } else {
                    Phase::Free
                };
            }
            Phase::Trial { since, before, old_baseline, seen, lowest } => {
                seen.add(seconds);
                *lowest = lowest.min(recent);
                if self.is_confirmed && recent < (baseline * 1.02).min(before.mean() - before.margin()) {
                    self.phase = Phase::Free;
                } else if seen.span(now - *since, ROUNDS_OF_TRIAL) {
                    let mut found = seen.baseline();
                    found.seconds = found.seconds.min(*lowest + 2.0 * found.deviation);
                    self.is_confirmed = (found.seconds - *old_baseline).abs() < seen.margin();
                    if found.seconds > *old_baseline && (!self.is_confirmed || seen.mean() > baseline) {
                        self.baseline = Some(found);
                        if !self.is_confirmed { self.reopen_to = MAX_WINDOW; }
                        self.is_confirmed = false;
                    }
                    self.phase = Phase::Free;
                }
            }
        }
    }
}

#[cfg(test)]
mod tests;
