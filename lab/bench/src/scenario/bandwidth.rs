//! Large writes flat out on one host, and then large reads of what it has cached.

use anyhow::Result;

use crate::args::Args;
use crate::load::{Job, Pace, Record};
use crate::plan::{self, Defaults, Plan};
use crate::report::Report;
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

    let (shape, seconds) = (trial.plan.shape, trial.plan.seconds);
    let mut flat_out = |shape| -> Result<Record> {
        let job = Job { shape, pace: Pace::Closed { depth, requests: u64::MAX } };
        Ok(trial.run(|_| job, |control| control.wait(seconds))?.0)
    };
    let (writes, reads) = (flat_out(shape.only_writes())?, flat_out(shape.only_scattered_reads())?);
    trial.warn_if_flash_was_small(writes.achieved_writes_per_second());
    let figures = &mut trial.report.figures;
    figures.set("write_megabytes_per_second", writes.achieved_bytes_per_second() / 1e6);
    figures.set("read_megabytes_per_second", reads.achieved_bytes_per_second() / 1e6);
    figures.set("generator_busy_share_in_reads", reads.busiest_thread_share);
    trial.finish("write_megabytes_per_second")
}
