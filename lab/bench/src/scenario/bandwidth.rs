//! Large writes flat out on one host, and then large reads of what it has cached.

use anyhow::Result;

use crate::args::Args;
use crate::load::{Job, Pace};
use crate::plan::{self, Defaults, Plan};
use crate::report::{MEAN_CORES, Report, US_PER_MIB};
use crate::subject::Subject;
use crate::trial::Trial;
use crate::workload::{LARGE, LARGEST};

const DEPTH: usize = 2;
const DEFAULTS: Defaults =
    Defaults { owners: Some(1), seconds: 1.5, dirty_bytes: Some(1 << 30), ..plan::DEFAULTS };

/// The rate is only a guess, from which the flash and the generator are sized: 2.5 GB a second.
pub fn one_host(args: &Args, subject: &Subject) -> Result<Report> {
    let mut plan = Plan::new(args, Defaults { rate: 6000.0, ..DEFAULTS })?;
    (plan.shape, plan.even_disks) = (LARGE, true);
    measure(plan, DEPTH, subject)
}

/// Here the guess is 4.2 GB a second.
pub fn one_disk(args: &Args, subject: &Subject) -> Result<Report> {
    let mut plan = Plan::new(args, Defaults { disks: 1, rate: 4000.0, ..DEFAULTS })?;
    plan.shape = LARGEST;
    measure(plan, args.depth.into(), subject)
}

fn measure(plan: Plan, depth: usize, subject: &Subject) -> Result<Report> {
    let mut trial = Trial::start(plan, subject)?;
    trial.report.conditions.set("workload", "large");
    trial.report.conditions.set("depth", depth);
    trial.fill(|_| true)?;

    let shape = trial.plan.shape;
    let flat_out = |shape| Job { shape, pace: Pace::Closed { depth, requests: u64::MAX } };
    let writes = trial.hold(|_| flat_out(shape.only_writes()))?;
    let cores = trial.report.figures.get(MEAN_CORES).map(|mean| mean * trial.plan.hosts as f64);
    let reads = trial.hold(|_| flat_out(shape.only_scattered_reads()))?;
    trial.warn_if_flash_was_small(writes.achieved_writes_per_second());
    let figures = &mut trial.report.figures;
    figures.set("write_megabytes_per_second", writes.achieved_bytes_per_second() / 1e6);
    let mib_per_us = writes.achieved_bytes_per_second() / f64::from(1 << 20) / 1e6;
    figures.set(US_PER_MIB, cores.map(|cores| cores / mib_per_us));
    figures.set("read_megabytes_per_second", reads.achieved_bytes_per_second() / 1e6);
    figures.set("generator_busy_share_in_reads", reads.busiest_thread_share);
    trial.finish("write_megabytes_per_second")
}
