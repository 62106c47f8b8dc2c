//! At peak, a host with much dirty data dies, and `tandem host failover` is run at once.
//!
//! Every time counts from the moment before the signal is sent.

use std::collections::HashMap;
use std::ops::Range;

use anyhow::{Result, ensure};
use serde::Deserialize;
use tandem_cluster::harness::{Attachment, Cluster, DiskView};

use crate::args::{Args, Fault, spelling};
use crate::load::{Control, Kind, Record, Seat};
use crate::parallel;
use crate::plan::{DEFAULTS, Defaults, DoomedHost, Plan, host_name};
use crate::report::{REPAIR_RATE, Report, Summary};
use crate::subject::{Subject, cluster};
use crate::trial::Trial;
use crate::workload::{PLAIN, PREWRITE_SIZES, Workload};

const DIRTY_BYTES: u64 = 2_400_000_000;
const LOOK_EVERY_SECONDS: f64 = 0.1;
/// The repair's best rate is taken over at least this long.
const RATE_SECONDS: f64 = 1.0;
/// The load goes on for this long after the repair, to show what the tail is without one.
const AFTER_SECONDS: f64 = 2.0;

#[derive(Deserialize)]
pub(super) struct Failover {
    disks: Vec<Moved>,
}

#[derive(Deserialize)]
struct Moved {
    name: String,
    host: String,
    #[serde(flatten)]
    attachment: Attachment,
}

/// One look at the repair.
struct Look {
    at: f64,
    /// By all survivors, since they started.
    repaired_bytes: u64,
    moved_are_protected: bool,
    all_are_protected: bool,
}

/// What the script saw. Times are those of the run.
struct Story {
    struck: f64,
    commanded: f64,
    most_disks_to_one_host: usize,
    /// The first is from before the fault.
    looks: Vec<Look>,
}

pub(super) fn is_doomed(seat: &Seat) -> bool {
    seat.host == 0
}

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults = Defaults { workload: Workload::Mixed, seconds: 12.0, ..DEFAULTS };
    let doomed = DoomedHost {
        disks: args.lost_disks.into(),
        dirty_bytes: args.dirty.unwrap_or(DIRTY_BYTES),
    };
    let plan = Plan::new(args, defaults)?.with_doomed_host(doomed);
    ensure!(plan.hosts > 2 && plan.owners > 1, "this takes three hosts or more, and two owners");
    ensure!(!args.build.loop_device, "this scenario cannot use loop devices");
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, plan, victim) = (trial.cluster()?, trial.plan.clone(), host_name(0));
    let sizes = if args.small_records { PLAIN.sizes } else { PREWRITE_SIZES };
    trial.write_end_to_end(is_doomed, sizes)?;
    trial.fill(|seat| !is_doomed(seat))?;

    let lost: Vec<_> = plan.seats().into_iter().filter(is_doomed).map(|seat| seat.name).collect();
    let mut dirty_bytes = None;
    let script = |control: &Control<'_>| {
        let disks = cluster::disks(&cluster)?;
        dirty_bytes = lost.iter().map(|name| disks.get(name)?.dirty_bytes).sum::<Option<u64>>();
        let mut looks = vec![look(control, &cluster, &lost)?];
        // The guests die with their host.
        let _connections = parallel::map(&lost, |name| control.stop(name))?;
        let struck = control.now();
        let failover = std::thread::scope(|scope| {
            // The signal is sent at once. Waiting for a killed process to be gone takes longer.
            let fault = scope.spawn(|| match args.fault {
                Fault::Kill => cluster.kill(&victim),
                Fault::Pause => cluster.pause(&victim),
            });
            let (failover, commanded) = fail_over(control, &cluster, args, struck)?;
            fault.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))?;
            anyhow::Ok((failover, commanded))
        });
        let (Failover { disks }, commanded) = failover?;
        ensure!(disks.len() == lost.len(), "only {} disks were failed over", disks.len());
        loop {
            let look = looks.push_mut(look(control, &cluster, &lost)?);
            if look.all_are_protected || look.at > struck + plan.seconds {
                break;
            }
            control.wait(LOOK_EVERY_SECONDS)?;
        }
        control.wait(AFTER_SECONDS)?;
        cluster.kill(&victim)?;
        let mut counts = HashMap::<_, usize>::new();
        disks.iter().for_each(|disk| *counts.entry(&disk.host).or_default() += 1);
        let most_disks_to_one_host = counts.into_values().max().unwrap_or(0);
        Ok(Story { struck, commanded, most_disks_to_one_host, looks })
    };
    let (record, story) = trial.run(|seat| plan.job(seat), script)?;

    let report = &mut trial.report;
    report.conditions.set("fault", spelling(&args.fault));
    report.conditions.set("lost_disks", lost.len());
    report.conditions.set("small_records", args.small_records);
    report.figures.set("dirty_at_failover_bytes", dirty_bytes);
    add_service(report, &record, &story, lost.len())?;
    add_repair(report, &record, &story, &plan);
    trial.finish("served_after_seconds")
}

/// Fails the doomed host over, and restarts its guests. Also returns when the command ended.
pub(super) fn fail_over(
    control: &Control<'_>,
    cluster: &Cluster,
    args: &Args,
    struck: f64,
) -> Result<(Failover, f64)> {
    let host = host_name(0);
    let line = ["host", "failover", &host].into_iter().chain(args.force.then_some("--force"));
    let failover = cluster.json::<Failover>(&Vec::from_iter(line))?;
    let commanded = control.now();
    parallel::map(&failover.disks, |disk| {
        let client = cluster::connect(&disk.attachment, args.front_end())?;
        control.restart(&disk.name, client, struck)
    })?;
    Ok((failover, commanded))
}

fn look(control: &Control<'_>, cluster: &Cluster, lost: &[String]) -> Result<Look> {
    let mut status = cluster.status()?;
    let disks: Vec<DiskView> = serde_json::from_value(status["disks"].take())?;
    let exposed: Vec<_> = disks.iter().filter(|it| it.underprotected_bytes != Some(0)).collect();
    Ok(Look {
        at: control.now(),
        repaired_bytes: cluster::repaired_bytes(&status),
        moved_are_protected: !exposed.iter().any(|disk| lost.contains(&disk.name)),
        all_are_protected: exposed.is_empty(),
    })
}

/// When the slowest of the moved disks answered its first write, and its first read.
fn add_service(report: &mut Report, record: &Record, story: &Story, disks: usize) -> Result<()> {
    let slowest = |kind| {
        let firsts = Summary::of_samples(record.of(is_doomed).filter(|it| it.kind == kind));
        ensure!(firsts.count == disks, "some disk made no first request");
        Ok(firsts.max.unwrap_or_default() / 1e6)
    };
    let (write, read) = (slowest(Kind::FirstWrite)?, slowest(Kind::FirstRead)?);
    let figures = &mut report.figures;
    figures.set("failover_command_seconds", story.commanded - story.struck);
    figures.set("most_disks_to_one_host", story.most_disks_to_one_host);
    figures.set("first_write_seconds", write);
    figures.set("first_read_seconds", read);
    figures.set("served_after_seconds", write.max(read));
    Ok(())
}

fn add_repair(report: &mut Report, record: &Record, story: &Story, plan: &Plan) {
    let Story { struck, looks, .. } = story;
    let since_fault = &looks[1..];
    let when = |is_so: fn(&Look) -> bool| since_fault.iter().find(|it| is_so(it)).map(|it| it.at);
    let (moved, all) = (when(|it| it.moved_are_protected), when(|it| it.all_are_protected));
    let rate = |bytes, seconds| plan.repair_rate(bytes, seconds);
    let last = &looks[looks.len() - 1];
    let repaired_bytes = last.repaired_bytes.saturating_sub(looks[0].repaired_bytes);
    let rates = since_fault.iter().filter_map(|from| {
        let to = since_fault.iter().find(|to| to.at >= from.at + RATE_SECONDS)?;
        Some(rate(to.repaired_bytes.saturating_sub(from.repaired_bytes), to.at - from.at))
    });

    let writes_in = |span: Range<f64>, host| {
        let writes = record.of(move |seat| seat.host == host).filter(|it| it.is_small_write());
        Summary::of_samples(writes.filter(|it| span.contains(&it.due_seconds.into())))
    };
    let during = |host| writes_in(*struck..last.at, host);
    let after = Summary::worst((1..plan.owners).map(|it| writes_in(last.at..f64::INFINITY, it)));
    let survivors = Summary::worst((1..plan.owners).map(during));
    let figures = &mut report.figures;
    figures.set("moved_protected_after_seconds", moved.map(|at| at - struck));
    figures.set("protected_again_after_seconds", all.map(|at| at - struck));
    figures.set("ended_unprotected", u8::from(all.is_none()));
    figures.set("repaired_bytes", repaired_bytes);
    figures.set(REPAIR_RATE, rate(repaired_bytes, last.at - struck));
    figures.set("best_repair_megabytes_per_second", rates.reduce(f64::max));
    figures.set("p99_during_repair_us", survivors.p99);
    figures.set("p99_after_repair_us", after.p99);
    figures.set(
        "longest_small_write_us",
        (1..plan.owners).filter_map(|it| during(it).max).reduce(f64::max),
    );
    report.add_latency("worst_survivor_during_repair", survivors);
    report.add_latency("moved_disks_during_repair", during(0));
}
