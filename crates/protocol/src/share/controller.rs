//! Sizes a window of requests at the array, for reads and for writes alike.
//!
//! The window follows latency, as in FAST TCP: it grows while requests take about the array's *baseline*,
//! and shrinks when they take longer. But a longer time need not be a queue. The array may have become
//! slower, this host's cores may be busy, or the baseline may have come from a faster volume.
//!
//! So twice a second the window is put to a *trial*: for a few round trips it is small enough to leave the
//! array without a queue. The delay that shrinking does not remove is the baseline.
//!
//! One host among hundreds cannot empty the array's queue by itself, so all hold their trials at the same
//! time of day. Hosts whose clocks disagree keep a longer queue at the array, and that is all that it
//! costs. See journal/array-windows.md.

use std::time::Duration;

use crate::Time;

const MAX_WINDOW: f64 = 256.0;
/// Trials start at multiples of this, or of a power of two times this if round trips are long.
const TRIAL_PERIOD: Duration = Duration::from_millis(500);
/// By how much hosts' clocks may differ without any effect.
const CLOCK_SKEW: Duration = Duration::from_millis(2);
/// A window grows back from a trial by this part of itself in each round trip.
const REGROWTH_STEP: f64 = 0.5;
/// A trial's request replaces the baseline if it is off by this many deviations, and by this part of the
/// baseline. Others only nudge it.
const DEVIATIONS_OF_A_CHANGE: f64 = 3.0;
/// So does the second of two in a row that are slower by this part of that margin.
const PART_OF_A_REPEATED_CHANGE: f64 = 2.0 / 3.0;
const LEAST_CHANGE: f64 = 0.02;
/// A closed window sends one request in a trial, which may be a quick one among its like. So once a trial has
/// shown that the array is slower, the baseline is the mean of this many requests, unless they show a queue.
const REQUESTS_AFTER_A_RISE: f64 = 12.0;
/// The standard deviation of a normal distribution, over the mean difference between two of its samples.
const DEVIATION_PER_DIFFERENCE: f64 = 0.89;

/// How much of a queue one kind of request puts up with.
pub struct Aim {
    /// A request has queued if it took this multiple of the baseline, plus `scheduling`.
    pub tolerance: f64,
    pub scheduling: Duration,
    /// The part of its error that the window makes up in one round trip.
    pub gain: f64,
    /// While there is no sign of a queue, it grows by at least this part of itself in a round trip.
    pub opening_step: f64,
    /// The first baseline is the mean of this many requests. A small tolerance needs many. The window does
    /// not open until then, or the baseline would include its own queue.
    pub first_requests: f64,
    /// A trial keeps this part of the window that would just leave the array without a queue.
    pub trial_part: f64,
    /// The fewest round trips from one trial to the next. Each trial costs the work of about one.
    pub rounds_between_trials: f64,
}

/// What the window's user wants at the moment.
#[derive(Clone, Copy)]
pub struct Demand {
    /// How many requests to keep queued at the array. Its throughput divides in proportion to these.
    pub queued: f64,
    pub least_window: f64,
    /// How long the request had its place in the window before it was sent.
    pub gathering: Duration,
    /// Requests wait for the window. One that is not being used has not been tested, and must not grow.
    pub is_waiting: bool,
    /// This shard had requests at the array that go past the window, and whose queue no trial empties.
    pub was_bypassed: bool,
}

/// What is known of the array's latency, in seconds.
#[derive(Clone, Copy, Default)]
struct Latency {
    count: f64,
    last: f64,
    /// The mean of about one round trip.
    recent: f64,
    /// The mean of many requests outside trials.
    usual: f64,
    /// By how much requests in trials have been quicker than that.
    relief: f64,
    /// The mean while the array has no queue.
    unqueued: f64,
    /// Taken between one request and the next, so that it leaves out a queue that comes and goes.
    deviation: f64,
    /// While the baseline is being learnt again after a rise: how many requests it is the mean of.
    since_rise: Option<f64>,
    /// The last request in a trial was slow, and too little so to replace the baseline by itself.
    was_slow: bool,
}

impl Latency {
    fn add(&mut self, seconds: f64, window: f64, aim: &Aim) {
        let difference = (seconds - std::mem::replace(&mut self.last, seconds)).abs();
        let deviation = DEVIATION_PER_DIFFERENCE * difference.min(self.unqueued);
        self.deviation += (deviation - self.deviation) / self.count.clamp(1.0, 32.0);
        self.count += 1.0;
        self.recent += (seconds - self.recent) / window.max(4.0).min(self.count);
        if self.count <= aim.first_requests {
            self.unqueued += (seconds - self.unqueued) / self.count;
            self.usual = self.recent;
        } else if let Some(count) = self.since_rise.take().map(|it| it + 1.0) {
            if self.recent < self.unqueued + DEVIATIONS_OF_A_CHANGE * self.deviation {
                self.unqueued += (seconds - self.unqueued) / count;
                self.since_rise = Some(count).filter(|it| *it < REQUESTS_AFTER_A_RISE);
            }
        } else {
            // Quicker requests need no trial.
            self.unqueued = self.unqueued.min(self.recent + 1.5 * self.deviation);
        }
    }

    /// The last request was sent in a trial.
    fn found_no_queue(&mut self) {
        let error = self.last - self.unqueued;
        let margin = (DEVIATIONS_OF_A_CHANGE * self.deviation).max(LEAST_CHANGE * self.unqueued);
        self.relief += (self.usual - self.last - self.relief) / 8.0;
        let is_slow = error > PART_OF_A_REPEATED_CHANGE * margin;
        let has_risen = error > margin || (is_slow && self.was_slow);
        self.was_slow = is_slow && !has_risen;
        if has_risen {
            (self.relief, self.since_rise) = (0.0, Some(1.0));
        }
        // A baseline that is a little too low closes the window, so one request's time is rounded up.
        self.unqueued +=
            if has_risen || error < -margin { error + self.deviation } else { error / 8.0 };
    }

    /// Whether there is no sign of a queue. The window may then be far too small.
    fn has_room(&self, tolerated: f64) -> bool {
        self.relief < (self.deviation / 3.0).max(LEAST_CHANGE * self.unqueued)
            && self.last < tolerated + self.deviation / 2.0
            && self.recent < tolerated + self.deviation / 2.0
    }

    /// It allows for the deviation, so that an array which is uneven by nature does not seem to queue.
    /// A queue changes little from one request to the next, so a great deviation, as on a host whose cores
    /// are busy, counts for more.
    fn baseline(&self) -> f64 {
        let unevenness = self.deviation / self.unqueued;
        self.unqueued + self.deviation * (8.0 * unevenness.powi(2)).clamp(0.25, 2.0)
    }
}

#[derive(Clone, Copy)]
struct Trial {
    began: Time,
    /// The requests that are sent from here until its `end` find no queue.
    drained: Time,
    end: Time,
    /// Limits the window, until it has grown back after the trial.
    limit: Option<f64>,
}

impl Trial {
    /// When the last one was due.
    fn due(now: Time, round: Duration, aim: &Aim) -> Time {
        let periods = round.div_duration_f64(TRIAL_PERIOD) * aim.rounds_between_trials;
        let period = TRIAL_PERIOD.as_nanos() as u64 * (periods.ceil() as u64).next_power_of_two();
        Time(now.0 - now.0 % period)
    }
}

pub struct Controller {
    aim: &'static Aim,
    window: f64,
    latency: Option<Latency>,
    trial: Option<Trial>,
}

impl Controller {
    pub fn new(aim: &'static Aim) -> Self {
        Self { aim, window: 1.0, latency: None, trial: None }
    }

    pub fn window(&self) -> f64 {
        self.trial.and_then(|it| it.limit).map_or(self.window, |limit| self.window.min(limit))
    }

    pub fn is_on_trial(&self) -> bool {
        self.trial.is_some_and(|it| it.limit.is_some())
    }

    pub fn baseline(&self) -> Option<Duration> {
        self.latency.map(|it| Duration::from_secs_f64(it.baseline()))
    }

    /// The longest that a request takes without having queued.
    pub fn tolerated(&self) -> Option<Duration> {
        self.baseline().map(|it| it.mul_f64(self.aim.tolerance) + self.aim.scheduling)
    }

    /// Whether a `mean` of many requests shows a queue. At a full array the window settles close to what is
    /// tolerated, so half of that must be enough.
    pub fn shows_queue(&self, mean: Duration) -> bool {
        let mean = mean.saturating_sub(self.aim.scheduling).as_secs_f64();
        self.latency.is_some_and(|it| mean > it.unqueued * self.aim.tolerance.midpoint(1.0))
    }

    /// Adjusts the window to a request that has just succeeded. `now` is the time of day, which may jump.
    pub fn took(&mut self, now: Time, took: Duration, demand: Demand) {
        let seconds = took.as_secs_f64().max(1e-9);
        let sent = Time(now.0.saturating_sub(took.as_nanos() as u64));
        let mut latency = self.latency.unwrap_or_default();
        latency.add(seconds, self.window(), self.aim);
        let mut trial = self.current_trial(now, &latency, demand);
        if trial.drained <= sent && sent + CLOCK_SKEW < trial.end {
            if !demand.was_bypassed || latency.last < latency.unqueued {
                latency.found_no_queue();
            }
            // That is long enough for every host to send a request.
            let enough = Duration::from_secs_f64(2.0 * latency.unqueued) + CLOCK_SKEW;
            trial.end = trial.end.min(trial.drained + enough);
        }
        if now > trial.end {
            trial.limit = trial.limit.map(|it| it + REGROWTH_STEP).filter(|it| *it < self.window);
        }
        if trial.limit.is_none() && sent > trial.end {
            latency.usual += (seconds - latency.usual) / self.window.max(8.0);
            self.follow(&latency, demand);
        }
        (self.latency, self.trial) = (Some(latency), Some(trial));
    }

    /// The last trial, or a new one if that is due.
    fn current_trial(&self, now: Time, latency: &Latency, demand: Demand) -> Trial {
        let round = Duration::from_secs_f64(latency.recent);
        let began = Trial::due(now, round, self.aim);
        if let Some(last) = self.trial.filter(|last| began <= last.end && last.began <= now) {
            return last;
        }
        let gathering = demand.gathering.as_secs_f64();
        // Gathering that takes longer than two reads of the array may itself be in a queue there.
        let unqueued_part = (gathering.min(2.0 * latency.unqueued) + latency.unqueued)
            / (gathering + latency.recent);
        let part = self.aim.trial_part * unqueued_part.min(1.0);
        let limit = (self.window * part).max(demand.least_window);
        let drained = began + CLOCK_SKEW + round;
        Trial { began, drained, end: drained + 2 * round + CLOCK_SKEW, limit: Some(limit) }
    }

    fn follow(&mut self, latency: &Latency, demand: Demand) {
        let tolerated = latency.baseline() * self.aim.tolerance + self.aim.scheduling.as_secs_f64();
        let speed = (tolerated / latency.last).min(2.0);
        let mut step = (speed - 1.0 + demand.queued / self.window) * self.aim.gain;
        if latency.has_room(tolerated) {
            step = step.max(self.aim.opening_step);
        }
        let may_grow = demand.is_waiting && latency.count >= self.aim.first_requests;
        if step < 0.0 || may_grow || self.window < 1.0 {
            self.window += step * self.window.min(1.0);
        }
        self.window = self.window.clamp(demand.least_window, MAX_WINDOW);
    }
}

#[cfg(test)]
mod tests;
