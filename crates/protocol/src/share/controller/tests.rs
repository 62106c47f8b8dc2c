//! Windows that always have work, at a model of an array with one queue.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::*;
use crate::share::{WRITES, misses};

const READER: (&Aim, Demand) = (&misses::READS, misses::demand(true, false));
/// One of the three shards of a host that is full.
const WRITER: (&Aim, Demand) = (
    &WRITES,
    Demand {
        queued: 8.0 / 3.0,
        least_window: 1.0,
        gathering: Duration::ZERO,
        is_waiting: true,
        was_bypassed: false,
    },
);

struct Fleet {
    demand: Demand,
    /// Each with its number of requests in flight.
    windows: Vec<(Controller, u32)>,
    /// When a permit of which window comes back, and the latency to report if it has not rested.
    events: BinaryHeap<Reverse<(Time, usize, Option<Duration>)>>,
    now: Time,
    busy_until: Time,
    ops_per_second: u32,
    latency: Duration,
    /// The part of `latency` by which a request may be quicker or slower.
    spread: f64,
    /// The windows' clocks are spread evenly over this time.
    skew: Duration,
    rng: fastrand::Rng,
}

#[derive(Debug)]
struct Outcome {
    ops_per_second: f64,
    mean_ms: f64,
}

impl Fleet {
    /// The windows start one after another within five seconds, so most of them find a queue.
    fn new((aim, demand): (&'static Aim, Demand), windows: usize, ops_per_second: u32) -> Self {
        let start = |at| Time(0) + Duration::from_secs(5) * at as u32 / windows as u32;
        Self {
            demand,
            windows: (0..windows).map(|_| (Controller::new(aim), 1)).collect(),
            events: (0..windows).map(|at| Reverse((start(at), at, None))).collect(),
            now: Time(0),
            busy_until: Time(0),
            ops_per_second,
            latency: Duration::from_millis(4),
            spread: 0.25,
            skew: Duration::from_millis(5),
            rng: fastrand::Rng::with_seed(1),
        }
    }

    fn run(&mut self, seconds: f64) -> Outcome {
        let (end, mut all) = (self.now + Duration::from_secs_f64(seconds), Vec::new());
        while self.now < end {
            let Reverse((now, at, latency)) = self.events.pop().unwrap();
            let count = self.windows.len() as u32;
            let (controller, in_flight) = &mut self.windows[at];
            self.now = now;
            if let Some(latency) = latency {
                all.push(latency.as_secs_f64());
                controller.took(now + self.skew * at as u32 / count, latency, self.demand);
                if controller.window() < 1.0 {
                    self.events.push(Reverse((now + misses::rest(controller), at, None)));
                    continue;
                }
            }
            *in_flight -= 1;
            while *in_flight < (controller.window() as u32).max(1) {
                *in_flight += 1;
                self.busy_until =
                    self.busy_until.max(now) + Duration::from_secs(1) / self.ops_per_second;
                let luck = 1.0 + self.spread * (self.rng.f64() - self.rng.f64());
                let done = self.busy_until + self.latency.mul_f64(luck);
                self.events.push(Reverse((done, at, Some(done - now))));
            }
        }
        Outcome {
            ops_per_second: all.len() as f64 / seconds,
            mean_ms: all.iter().sum::<f64>() / all.len() as f64 * 1e3,
        }
    }
}

#[test]
fn a_fleet_that_fills_the_array_never_takes_its_own_queue_for_the_baseline() {
    // The writers mean to keep 192 requests queued, which is 13 ms.
    for (kind, most_ms) in [(READER, 5.5), (WRITER, 20.0)] {
        let mut fleet = Fleet::new(kind, 72, 15_000);
        fleet.run(30.0);
        let settled = fleet.run(5.0);
        assert!(settled.ops_per_second > 14_500.0 && settled.mean_ms < most_ms, "{settled:?}");
    }
}

#[test]
fn an_array_that_changes_its_speed_is_in_full_use_again_within_a_second() {
    for (kind, spread) in [READER, WRITER].into_iter().flat_map(|it| [(it, 0.02), (it, 0.9)]) {
        let mut fleet = Fleet { spread, ..Fleet::new(kind, 1, 10_000) };
        fleet.run(3.0);
        for millis in [12, 4, 5, 1, 4] {
            fleet.latency = Duration::from_millis(millis);
            fleet.run(1.0);
            let then = fleet.run(2.0);
            assert!(then.ops_per_second > 8500.0, "{then:?} at {millis} ms, spread by {spread}");
        }
    }
}

#[test]
fn hosts_whose_clocks_disagree_keep_a_longer_queue_that_does_not_grow_for_ever() {
    for kind in [READER, WRITER] {
        let mut fleet = Fleet { skew: TRIAL_PERIOD, ..Fleet::new(kind, 72, 15_000) };
        fleet.run(120.0);
        let settled = fleet.run(20.0);
        assert!(settled.ops_per_second > 14_500.0 && settled.mean_ms < 250.0, "{settled:?}");
    }
}

/// A known issue. Their trials never coincide, so each takes the others' queue for the baseline.
#[test]
fn still_open_clocks_that_differ_by_500_ms_make_a_full_array_many_times_slower() {
    for kind in [READER, WRITER] {
        let [agreed, skewed] = [5, 500].map(|millis| {
            let skew = Duration::from_millis(millis);
            let mut fleet = Fleet { skew, ..Fleet::new(kind, 72, 15_000) };
            fleet.run(60.0);
            fleet.run(10.0).mean_ms
        });
        assert!(skewed > 5.0 * agreed, "the bug is fixed: {skewed} ms against {agreed}");
    }
}

#[test]
fn one_quick_request_in_a_trial_does_not_become_the_baseline_of_an_array_that_has_slowed() {
    let mut latency = Latency::default();
    let add_many = |latency: &mut Latency, mean: f64, count| {
        let luck = [1.0, 0.9, 1.1, 1.05, 0.95].into_iter().cycle().take(count);
        luck.for_each(|it| latency.add(mean * it, 1.0, READER.0));
    };
    add_many(&mut latency, 0.008, 100);
    add_many(&mut latency, 0.016, 20);
    latency.add(0.0125, 1.0, READER.0);
    latency.found_no_queue();
    add_many(&mut latency, 0.016, 20);
    assert!((0.0155..0.0165).contains(&latency.unqueued), "{}", latency.unqueued);
}

#[test]
fn two_trials_with_a_quick_request_each_show_that_the_array_has_slowed() {
    let mut latency =
        Latency { unqueued: 0.008, deviation: 0.002, last: 0.0135, ..Latency::default() };
    latency.found_no_queue();
    assert_eq!(latency.since_rise, None);
    latency.found_no_queue();
    assert_eq!(latency.since_rise, Some(1.0));
}

#[test]
fn windows_that_start_together_keep_their_own_queue_out_of_the_first_baseline() {
    let mut fleet = Fleet::new(READER, 3, 1250);
    // They have just missed a trial.
    fleet.now = Time(0) + Duration::from_millis(50);
    fleet.events = (0..3).map(|at| Reverse((fleet.now, at, None))).collect();
    fleet.run(0.4);
    // Without a queue, a request takes 4.8 ms.
    let found = Vec::from_iter(fleet.windows.iter().map(|it| it.0.latency.unwrap().unqueued));
    assert!(found.iter().all(|it| *it < 0.0052), "{found:?}");
}
