//! A disk with much dirty data loses its owner twice: for good, and then to a restart.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Attachment, TIMEOUT};

use crate::args::Args;
use crate::plan::{DEFAULTS, Defaults, Plan};
use crate::report::Report;
use crate::subject::{Subject, cluster};
use crate::trial::Trial;
use crate::workload::Workload;

const FIRST_OWNER: &str = "h1";
const SECOND_OWNER: &str = "h2";

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults = Defaults {
        workload: Workload::Plain,
        owners: Some(1),
        disks: 1,
        seconds: 2.0,
        dirty_bytes: Some(1 << 30),
        ..DEFAULTS
    };
    let plan = Plan::new(args, defaults)?;
    ensure!(
        plan.owners * plan.disks == 1 && plan.hosts > 1,
        "this takes one disk and two hosts or more"
    );
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, disk) = (trial.cluster()?, trial.guests[0].seat.name.clone());
    trial.fill(|_| true)?;

    trial.report.figures.set("dirty_at_failover_bytes", cluster::dirty_bytes(&cluster)?);
    cluster.kill(FIRST_OWNER)?;
    let started = Instant::now();
    let attachment = cluster.force_attach(&disk, SECOND_OWNER)?;
    first_io(&mut trial, &attachment)?;
    trial.report.figures.set("failover_seconds", started.elapsed().as_secs_f64());

    cluster.start(FIRST_OWNER)?;
    let view = cluster.wait_for_disk(&disk, "repair", |it| it.underprotected_bytes == Some(0))?;
    trial.confine_servers()?;
    trial.report.figures.set("dirty_at_restart_bytes", view.dirty_bytes);
    cluster.kill(SECOND_OWNER)?;
    let started = Instant::now();
    std::thread::scope(|scope| {
        let starting = scope.spawn(|| cluster.start(SECOND_OWNER));
        first_io(&mut trial, &attachment)?;
        trial.report.figures.set("restart_seconds", started.elapsed().as_secs_f64());
        starting.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))
    })?;

    trial.steady()?;
    trial.finish("failover_seconds")
}

/// Connects as soon as it can, reads what the last owner acknowledged, and writes.
fn first_io(trial: &mut Trial, attachment: &Attachment) -> Result<()> {
    let started = Instant::now();
    let client = loop {
        match cluster::connect(attachment, trial.plan.args.front_end()) {
            Err(_) if started.elapsed() < TIMEOUT => std::thread::sleep(Duration::from_millis(2)),
            connected => break connected?,
        }
    };
    trial.guests[0].client = Some(client);
    trial.guests[0].read_and_rewrite()
}
