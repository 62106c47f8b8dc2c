//! Large writes flat out on one host, and then large reads of what it has cached.

use anyhow::Result;

use crate::args::Args;
use crate::load::{Job, Pace, Record};
use crate::plan::{DEFAULTS, Defaults, Plan};
use crate::report::Report;
use crate::subject::Subject;
use crate::trial::Trial;
use crate::workload::LARGE;

const DEPTH: usize = 2;

/// The rate is only a guess, from which the flash and the generator are sized: 2.5 GB a second.
pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let dirty_bytes = Some(1 << 30);
    let defaults =
        Defaults { owners: Some(1), rate: 6000.0, seconds: 1.5, dirty_bytes, ..DEFAULTS };
    let mut plan = Plan::new(args, defaults)?;
    (plan.shape, plan.even_disks) = (LARGE, true);
    let mut trial = Trial::start(plan, subject)?;
    trial.report.conditions.set("workload", "large");
    trial.fill(|_| true)?;

    let seconds = trial.plan.seconds;
    let mut flat_out = |shape| -> Result<Record> {
        let job = Job { shape, pace: Pace::Closed { depth: DEPTH, requests: u64::MAX } };
        Ok(trial.run(|_| job, |control| control.wait(seconds))?.0)
    };
    let (writes, reads) = (flat_out(LARGE.only_writes())?, flat_out(LARGE.only_scattered_reads())?);
    trial.warn_if_flash_was_small(writes.achieved_writes_per_second());
    let figures = &mut trial.report.figures;
    figures.set("write_megabytes_per_second", writes.achieved_bytes_per_second() / 1e6);
    figures.set("read_megabytes_per_second", reads.achieved_bytes_per_second() / 1e6);
    trial.finish("write_megabytes_per_second")
}
