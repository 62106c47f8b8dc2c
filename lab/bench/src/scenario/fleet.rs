//! Many hosts on one machine. The rate is scaled down, and the array's budget with it.

use std::time::Instant;

use anyhow::Result;

use crate::args::Args;
use crate::load::Control;
use crate::plan::{DEFAULTS, Defaults, PEAK_WRITES_PER_SECOND, Plan};
use crate::report::Report;
use crate::subject::{Subject, cluster};
use crate::trial::Trial;

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults = Defaults {
        hosts: 24,
        seconds: 10.0,
        rate: 100.0,
        flash_bytes: Some(128 << 20),
        ..DEFAULTS
    };
    let mut plan = Plan::new(args, defaults)?;
    if args.array_iops.is_none() {
        plan.array_iops_per_host *= plan.rate / PEAK_WRITES_PER_SECOND;
    }
    let started = Instant::now();
    let mut trial = Trial::start(plan, subject)?;
    trial.report.figures.set("start_and_attach_seconds", started.elapsed().as_secs_f64());
    let (cluster, plan) = (trial.cluster()?, trial.plan.clone());
    trial.fill(|_| true)?;

    let script = |control: &Control<'_>| {
        let (first_revision, started) = (cluster::etcd_revision(&cluster)?, control.now());
        control.wait(plan.seconds)?;
        let etcd_writes = cluster::etcd_revision(&cluster)? - first_revision;
        let asked = control.now();
        let disks = cluster::disks(&cluster)?;
        let served = disks.values().filter(|disk| disk.dirty_bytes.is_some()).count();
        Ok((etcd_writes as f64 / (asked - started), control.now() - asked, served))
    };
    let (_, (etcd_rate, status_seconds, served)) = trial.run(|seat| plan.job(seat), script)?;
    trial.report.figures.set("etcd_writes_per_second", etcd_rate);
    trial.report.figures.set("status_seconds", status_seconds);
    trial.report.figures.set("disks_with_figures_in_status", served);
    trial.finish("host_cores_mean")
}
