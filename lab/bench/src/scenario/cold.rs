//! Disks that start with nothing cached, and a restart that must not leave them so.

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::Cluster;

use super::host_failover::{fail_over, is_doomed};
use crate::args::Args;
use crate::load::{Control, Fate, Kind, Seat};
use crate::parallel;
use crate::plan::{DEFAULTS, Defaults, DoomedHost, Plan, host_name};
use crate::report::{Report, Summary};
use crate::subject::{Subject, array, cluster};
use crate::trial::Trial;
use crate::workload::{PREWRITE_SIZES, Workload};

/// What the cold disks' guests read from.
const WORKING_SET_BYTES: u64 = 2_400_000_000;
const SECONDS_BEFORE: f64 = 2.0;
const STOP_SECONDS: f64 = 60.0;
const SECONDS_OF_READS: f64 = 2.0;

/// At peak a host dies, and its guests go on at their old load on the survivors. Its disks have never
/// been written, so no survivor has any of their data, and nothing needs repair but the survivors' own.
pub fn arrival(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults = Defaults { workload: Workload::Mixed, seconds: 8.0, ..DEFAULTS };
    let doomed = DoomedHost {
        disks: args.lost_disks.into(),
        dirty_bytes: args.dirty.unwrap_or(WORKING_SET_BYTES),
    };
    let plan = Plan::new(args, defaults)?.with_doomed_host(doomed);
    ensure!(plan.hosts > 2 && plan.owners > 1, "this takes three hosts or more, and two owners");
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, plan) = (trial.cluster()?, trial.plan.clone());
    trial.measure_bare_array()?;
    trial.fill(|seat| !is_doomed(seat))?;

    let lost: Vec<_> = plan.seats().into_iter().filter(is_doomed).map(|seat| seat.name).collect();
    let script = |control: &Control<'_>| {
        let _connections = parallel::map(&lost, |name| control.stop(name))?;
        let at_first = array::stats(&cluster)?;
        control.wait(SECONDS_BEFORE)?;
        let (before, struck) = (array::stats(&cluster)?, control.now());
        cluster.kill(&host_name(0))?;
        let (_, arrived) = fail_over(control, &cluster, args, struck)?;
        control.wait(plan.seconds - SECONDS_BEFORE)?;
        Ok(([at_first, before, array::stats(&cluster)?], struck, arrived..control.now()))
    };
    let (record, ([at_first, before, after], struck, cold)) =
        trial.run(|seat| plan.job(seat), script)?;

    let misses = |host| {
        let reads = record.of(move |seat| seat.host == host).filter(|it| it.kind == Kind::ColdRead);
        Summary::of_samples(reads.filter(|it| f64::from(it.due_seconds) >= struck))
    };
    let misses = Summary::worst((1..plan.owners).map(misses));
    let reads = record.of(is_doomed).filter(|it| {
        let is_read = matches!(it.kind, Kind::SmallRead | Kind::LargeRead | Kind::ColdRead);
        is_read && it.fate == Fate::Done && cold.contains(&it.done_seconds())
    });
    let report = &mut trial.report;
    let bare = report.latency_us.get("bare_array_reads").and_then(|it| it.p99);
    let figures = &mut report.figures;
    figures.set("miss_over_bare_array_p99", misses.p99.zip(bare).map(|(miss, bare)| miss / bare));
    figures.set("cold_disk_reads_per_second", reads.count() as f64 / (cold.end - cold.start));
    figures.set("array_busy_share_before", array::busy_share(&at_first, &before, |it| it.writes));
    figures.set("array_busy_share", array::busy_share(&before, &after, |it| it.writes));
    figures.set("array_reads_busy_share", array::busy_share(&before, &after, |it| it.reads));
    report.add_latency("survivors_misses", misses);
    trial.finish("miss_over_bare_array_p99")
}

/// One host is stopped for `--duration`, in which caretakers take its disks. Later it is stopped again,
/// and given the flash that it had at the first stop, when all its data has been replaced since.
pub fn clean_restart(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults = Defaults {
        workload: Workload::Mixed,
        owners: Some(1),
        seconds: STOP_SECONDS,
        dirty_bytes: Some(400 << 20),
        flash_bytes: Some(4 << 30),
        ..DEFAULTS
    };
    let plan = Plan::new(args, defaults)?;
    ensure!(plan.owners == 1 && plan.shape.is_prewritten(), "this takes one owner, that reads");
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, host) = (trial.cluster()?, host_name(0));
    trial.fill(|_| true)?;
    let before = hit_share(&mut trial, &cluster)?;

    let stopping = std::time::Instant::now();
    cluster.stop(&host)?;
    trial.report.figures.set("stop_seconds", stopping.elapsed().as_secs_f64());
    let older_flash = cluster.snapshot_flash(&host)?;
    std::thread::sleep(std::time::Duration::from_secs_f64(trial.plan.seconds));
    crate::interrupt::check()?;
    trial.report.figures.set("dirty_at_restart_bytes", cluster::dirty_bytes(&cluster)?);
    cluster.start(&host)?;
    trial.reconnect(0)?;
    let after = hit_share(&mut trial, &cluster)?;

    trial.write_end_to_end(|_| true, PREWRITE_SIZES)?;
    parallel::map(trial.plan.seats(), |seat| cluster.drain(&seat.name))?;
    cluster.stop(&host)?;
    cluster.roll_back_flash(&host, &older_flash)?;
    cluster.start(&host)?;
    trial.reconnect(0)?;
    let on_older_flash = hit_share(&mut trial, &cluster)?;

    let figures = &mut trial.report.figures;
    figures.set("hit_share_before_stop", before);
    figures.set("hit_share_after_stop", after);
    figures.set("hit_share_on_older_flash", on_older_flash);
    trial.finish("hit_share_after_stop")
}

/// Runs the workload for a moment, and returns the hosts' own count. Every read is checked.
fn hit_share(trial: &mut Trial<'_>, cluster: &Cluster) -> Result<f64> {
    let (plan, before) = (trial.plan.clone(), cluster::read_counts(cluster)?);
    trial.run(|seat: &Seat| plan.job(seat), |control| control.wait(SECONDS_OF_READS))?;
    let after = cluster::read_counts(cluster)?;
    let added = |at: usize| after[at].checked_sub(before[at]).context("a disk changed its owner");
    let (hits, misses) = (added(0)? as f64, added(1)? as f64);
    Ok(hits / (hits + misses))
}
