//! How much a host can take: within the goal, and at all.

use anyhow::Result;

use super::{GOAL_US, steady};
use crate::args::Args;
use crate::load::{Job, Pace};
use crate::plan::{DEFAULTS, Defaults, Plan};
use crate::report::{MAIN_NUMBER, Report};
use crate::subject::Subject;
use crate::trial::Trial;
use crate::workload::Workload;

const LOWEST_RATE: f64 = 500.0;
/// The search ends when the rates that hold and that fail are within this factor.
const PRECISION: f64 = 1.12;
const CLOSED_LOOP_DEPTH: usize = 16;

/// Tries each rate on a fresh subject. The report is that of the highest rate that held.
pub fn search(args: &Args, subject: &Subject) -> Result<Report> {
    let mut plan =
        Plan::new(args, Defaults { workload: Workload::Plain, seconds: 3.0, ..DEFAULTS })?;
    plan.even_hosts = true;
    let (mut search, mut best, mut tried) = (Search::default(), None, Vec::new());
    loop {
        let report = steady::measure(plan.clone(), subject)?;
        let figure = |name| report.figures.get(name).unwrap_or(f64::INFINITY);
        let (p99_us, lost) = (figure(MAIN_NUMBER), figure("errors") + figure("unsent"));
        eprintln!("  {:.0} writes/s a host: p99 {p99_us:.0} µs", plan.rate);
        tried.push(serde_json::json!([plan.rate, p99_us]));
        let held = p99_us < GOAL_US && lost == 0.0;
        if held {
            best = Some(report.clone());
        }
        let Some(rate) = search.next(plan.rate, held) else {
            let mut report = best.unwrap_or(report);
            report.headline = "highest_rate_within_goal";
            report.figures.set(report.headline, search.held);
            report.figures.set("rates_and_p99s_tried", tried);
            return Ok(report);
        };
        plan.rate = rate;
    }
}

/// Doubles or halves the rate until the limit is bracketed, and then bisects.
#[derive(Default)]
struct Search {
    held: Option<f64>,
    failed: Option<f64>,
}

impl Search {
    fn next(&mut self, rate: f64, held: bool) -> Option<f64> {
        *(if held { &mut self.held } else { &mut self.failed }) = Some(rate);
        let next = match (self.held, self.failed) {
            (Some(low), Some(high)) => (high / low > PRECISION).then(|| (low * high).sqrt()),
            (Some(_), None) => Some(rate * 2.0),
            (None, _) => Some(rate / 2.0).filter(|rate| *rate >= LOWEST_RATE),
        };
        next.map(f64::round)
    }
}

/// Here the rate is only a guess, from which the flash and the generator are sized.
pub fn highest(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults =
        Defaults { workload: Workload::Plain, rate: 250_000.0, seconds: 2.0, ..DEFAULTS };
    let mut plan = Plan::new(args, defaults)?;
    (plan.even_hosts, plan.even_disks) = (true, true);
    let mut trial = Trial::start(plan, subject)?;
    trial.fill(|_| true)?;

    let (shape, seconds) = (trial.plan.shape, trial.plan.seconds);
    let job = Job { shape, pace: Pace::Closed { depth: CLOSED_LOOP_DEPTH, requests: u64::MAX } };
    let (record, ()) = trial.run(|_| job, |control| control.wait(seconds))?;
    let per_host = record.achieved_writes_per_second() / trial.plan.owners as f64;
    trial.report.figures.set("writes_per_second_per_host", per_host);
    trial.finish("writes_per_second_per_host")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn search_for(limit: f64) -> Option<f64> {
        let (mut search, mut rate) = (Search::default(), 8333.0);
        while let Some(next) = search.next(rate, rate <= limit) {
            rate = next;
        }
        search.held
    }

    #[test]
    fn the_search_closes_in_on_the_limit_from_either_side() {
        for limit in [1000.0, 9000.0, 250_000.0] {
            assert!((limit / PRECISION..=limit).contains(&search_for(limit).unwrap()));
        }
        assert_eq!(search_for(10.0), None);
    }
}
