//! How much a host can take: within the goal, and at all.

use anyhow::{Context, Result};

use super::steady;
use crate::args::Args;
use crate::layout::{DEFAULT_HOST_CORES, SERVICE_CORES};
use crate::load::{Job, Pace};
use crate::plan::{DEFAULTS, Defaults, Plan};
use crate::report::{MAIN_NUMBER, PER_HOST, Report, TOTAL};
use crate::subject::Subject;
use crate::trial::Trial;
use crate::workload::Workload;

const LOWEST_RATE: f64 = 500.0;
/// The search ends when the rates that hold and that fail are within this factor.
const PRECISION: f64 = 1.12;
const CLOSED_LOOP_DEPTH: usize = 16;
const OVERLOAD: f64 = 2.0;
/// The rate is only a guess, from which the flash and the generator are sized. Such a load soon
/// dirties more than the usual 13%, so it starts with just enough to keep destage busy.
const FLAT_OUT: Defaults = Defaults {
    workload: Workload::Plain,
    rate: 250_000.0,
    seconds: 2.0,
    dirty_bytes: Some(128 << 20),
    ..DEFAULTS
};

/// Tries each rate on a fresh subject. The report is that of the highest rate that held.
pub fn search(args: &Args, subject: &Subject) -> Result<Report> {
    let mut plan =
        Plan::new(args, Defaults { workload: Workload::Plain, seconds: 3.0, ..DEFAULTS })?;
    // `plain` asks what one host can do. The other workloads stand for a fleet, which is uneven.
    plan.even_hosts |= plan.workload == Workload::Plain;
    let (mut search, mut best, mut tried) = (Search::default(), None, Vec::new());
    loop {
        let report = steady::measure(plan.clone(), subject)?;
        let p99_us = report.figures.get(MAIN_NUMBER).unwrap_or(f64::INFINITY);
        let lost: f64 = ["errors", "unsent"].iter().filter_map(|it| report.figures.get(it)).sum();
        eprintln!("  {:.0} writes/s a host: p99 {p99_us:.0} µs", plan.rate);
        tried.push(serde_json::json!([plan.rate, p99_us]));
        let held = p99_us < args.goal.as_secs_f64() * 1e6 && lost == 0.0;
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

pub fn highest(args: &Args, subject: &Subject) -> Result<Report> {
    flat_out(Plan::new(args, FLAT_OUT)?, subject, PER_HOST)
}

/// Each subject gets as many hosts as it has cores for, its load generator included.
pub fn whole_machine(args: &Args, subject: &Subject) -> Result<Report> {
    let cores = args.machine_cores().len().saturating_sub(SERVICE_CORES);
    // One thread of the generator is enough for two hosts.
    let hosts = 2 * cores / (2 * args.build.cores.unwrap_or(DEFAULT_HOST_CORES).max(1) + 1);
    let hosts = args.hosts.map_or(hosts.max(2), usize::from);
    let rate = (1.5e6 / hosts as f64).min(FLAT_OUT.rate);
    flat_out(Plan::new(args, Defaults { hosts, rate, seconds: 1.5, ..FLAT_OUT })?, subject, TOTAL)
}

/// Finds the limit in a closed loop, and offers a fresh subject twice as much in an open one.
pub fn overload(args: &Args, subject: &Subject) -> Result<Report> {
    let mut plan = Plan::new(args, Defaults { owners: Some(1), ..FLAT_OUT })?;
    (plan.even_hosts, plan.even_disks) = (true, true);
    let closed = flat_out(plan.clone(), subject, PER_HOST)?;
    let limit = closed.figures.get(PER_HOST).context("the closed loop gave no rate")?;

    // A host may do a little more with the longer queues of an open loop.
    plan.rate = limit * 1.25;
    let mut report = steady::measure(plan.clone().overloaded_by(OVERLOAD / 1.25), subject)?;
    let limit = limit * plan.owners as f64;
    report.headline = "share_of_limit_when_overloaded";
    report.figures.set("limit_writes_per_second", limit);
    report.figures.set(report.headline, report.figures.get(TOTAL).map(|rate| rate / limit));
    Ok(report)
}

fn flat_out(mut plan: Plan, subject: &Subject, headline: &'static str) -> Result<Report> {
    (plan.even_hosts, plan.even_disks) = (true, true);
    let mut trial = Trial::start(plan, subject)?;
    trial.fill(|_| true)?;

    let shape = trial.plan.shape;
    let job = Job { shape, pace: Pace::Closed { depth: CLOSED_LOOP_DEPTH, requests: u64::MAX } };
    let record = trial.hold(|_| job)?;
    let total = record.achieved_writes_per_second();
    trial.warn_if_flash_was_small(total);
    trial.report.figures.set(PER_HOST, total / trial.plan.owners as f64);
    trial.finish(headline)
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
