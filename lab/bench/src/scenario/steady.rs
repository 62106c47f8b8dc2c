//! Scenarios in which nothing happens but the load.

use std::time::Duration;

use anyhow::Result;

use crate::args::Args;
use crate::plan::{DEFAULTS, Defaults, Plan};
use crate::report::{MAIN_NUMBER, Report};
use crate::subject::Subject;
use crate::subject::usage::Meter;
use crate::trial::Trial;
use crate::workload::READING;

/// Long enough for a host to notice that its guests have stopped.
const SETTLE: Duration = Duration::from_secs(2);

pub fn latency(args: &Args, subject: &Subject) -> Result<Report> {
    measure(Plan::new(args, DEFAULTS)?, subject)
}

pub fn measure(plan: Plan, subject: &Subject) -> Result<Report> {
    let mut trial = Trial::start(plan, subject)?;
    trial.fill(|_| true)?;
    trial.steady()?;
    trial.finish(MAIN_NUMBER)
}

pub fn reads(args: &Args, subject: &Subject) -> Result<Report> {
    let mut plan = Plan::new(args, DEFAULTS)?;
    plan.shape = READING;
    let mut trial = Trial::start(plan, subject)?;
    trial.measure_bare_array()?;
    trial.warm()?;
    trial.fill(|_| true)?;
    trial.steady()?;

    let Report { latency_us, figures, .. } = &mut trial.report;
    let row = |name| latency_us.get(name).cloned().unwrap_or_default();
    let (misses, bare) = (row("cold_read"), row("bare_array_reads"));
    figures.set("miss_over_bare_array_p50", misses.p50.zip(bare.p50).map(|(a, b)| a / b));
    figures.set("miss_over_bare_array_p99", misses.p99.zip(bare.p99).map(|(a, b)| a / b));
    trial.finish("small_read_p99_us")
}

/// The disks stay attached and connected, and have been used.
pub fn idle(args: &Args, subject: &Subject) -> Result<Report> {
    let plan = Plan::new(args, Defaults { rate: 0.0, ..DEFAULTS })?;
    let mut trial = Trial::start(plan, subject)?;
    trial.warm()?;
    std::thread::sleep(SETTLE);
    let meter = Meter::start(trial.servers()?);
    std::thread::sleep(Duration::from_secs_f64(trial.plan.seconds));
    meter.read(&mut trial.report.figures);
    trial.finish("host_cores_most")
}
