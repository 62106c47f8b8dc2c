//! Windows that always have work, at a model of an array with one queue.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::*;
use crate::share::{WRITES, misses};

const READER: (&Aim, Demand) = (&misses::READS, misses::demand(true, false));
/// One of the three shards of a host that is full.
const WRITER: (&Aim, Demand) =
    (&WRITES, Demand { queued: 8.0 / 3.0, least_window: 1.0, is_waiting: true });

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
            spread: 0.2,
            rng: fastrand::Rng::with_seed(1),
        }
    }

    fn run(&mut self, seconds: f64) -> Outcome {
        let (end, mut all) = (self.now + Duration::from_secs_f64(seconds), Samples::default());
        while self.now < end {
            let Reverse((now, at, latency)) = self.events.pop().unwrap();
            let (controller, in_flight) = &mut self.windows[at];
            self.now = now;
            if let Some(latency) = latency {
                all.add(latency.as_secs_f64());
                controller.took(now, latency, self.demand);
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
        Outcome { ops_per_second: f64::from(all.count) / seconds, mean_ms: all.mean() * 1e3 }
    }
}

#[test]
fn explore() {
    for (name, kind) in [("read", READER), ("write", WRITER)] {
        for (n, ops) in [(1, 150_000), (1, 10_000), (3, 1250), (12, 15000), (72, 15_000)] {
            for spread in [0.02, 0.25, 0.9] {
                let mut fleet = Fleet::new(kind, n, ops);
                fleet.spread = spread;
                let mut line = format!("{name} n={n} ops={ops} s={spread}:");
                for (ms, secs) in [(4, 6.0), (4, 10.0), (4, 30.0), (12, 1.0), (12, 1.0), (12, 10.0), (12, 30.0), (4, 5.0), (5, 5.0)] {
                    fleet.latency = Duration::from_millis(ms);
                    let it = fleet.run(secs);
                    line += &format!(" [{ms}] {:.0}% {:.1}", it.ops_per_second / f64::from(ops) * 100.0, it.mean_ms);
                }
                println!("{line}");
            }
        }
    }
}
