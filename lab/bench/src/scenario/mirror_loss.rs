//! At peak, a host that only mirrors is killed or goes silent.

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Cluster, DiskView};

use crate::args::{Args, Fault, spelling};
use crate::load::{Control, Kind, Sample};
use crate::plan::{DEFAULTS, Defaults, Plan, host_name};
use crate::report::{REPAIR_RATE, Report, Summary};
use crate::subject::{Subject, cluster};
use crate::trial::Trial;
use crate::workload::{BULK_BLOCK_BYTES, TURN_SECONDS};

const LOOK_EVERY_SECONDS: f64 = 0.05;
/// Several of the segments in which a host counts its flash.
const PROBE_BLOCKS: u64 = 16;

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let hosts = args.hosts.map_or(4, usize::from);
    // Every host has room for all that is written meanwhile.
    let seconds = if args.bulk.is_some() { 6.0 } else { 15.0 };
    let defaults = Defaults { hosts, owners: Some(hosts - 1), seconds, ..DEFAULTS };
    let plan = Plan::new(args, defaults)?;
    ensure!(plan.owners < hosts, "one host must only mirror: lower --owners");
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, mut plan, victim) = (trial.cluster()?, trial.plan.clone(), host_name(hosts - 1));
    trial.fill(|_| true)?;
    if args.bulk.is_some() {
        plan.bulk_writers = mirrored_by(&mut trial, &victim)?;
    }

    let disks = cluster::disks(&cluster)?.into_values();
    let affected: Vec<_> =
        disks.filter(|it| it.holders.contains(&victim)).map(|it| it.name).collect();
    ensure!(!affected.is_empty(), "{victim} mirrors nothing: pass more --disks");

    let script = |control: &Control<'_>| {
        if args.bulk.is_some() {
            control.wait(TURN_SECONDS * (0.1 + 0.8 * fastrand::f64()))?;
        }
        let repaired_bytes = || Ok::<_, anyhow::Error>(cluster::repaired_bytes(&cluster.status()?));
        let (before, struck) = (repaired_bytes()?, control.now());
        match args.fault {
            Fault::Kill => cluster.kill(&victim)?,
            Fault::Pause => cluster.pause(&victim)?,
        }
        let silent = control.now();
        let repaired = await_repair(control, &cluster, &affected, struck + plan.seconds)?;
        let seconds = control.now() - struck;
        let rate = plan.repair_rate(repaired_bytes()?.saturating_sub(before), seconds);
        // The load goes on a little, so that a wait at the very end of the repair shows.
        control.wait(0.5)?;
        cluster.kill(&victim)?;
        Ok((struck, silent, repaired, rate))
    };
    let (record, (struck, silent, repaired, rate)) = trial.run(|seat| plan.job(seat), script)?;
    cluster.start(&victim)?;

    let repair = struck..repaired.unwrap_or(f64::INFINITY);
    let during_repair = Summary::worst((0..plan.owners).map(|host| {
        let writes = record.of(|seat| seat.host == host).filter(|it| it.is_small_write());
        Summary::of_samples(writes.filter(|it| repair.contains(&it.due_seconds.into())))
    }));
    let writes = record.tracks.iter().flat_map(|track| &track.samples).filter(|it| it.is_write());
    let report = &mut trial.report;
    report.conditions.set("fault", spelling(&args.fault));
    report.figures.set("disks_that_lost_a_holder", affected.len());
    let writes = writes.filter(|it| it.done_seconds() >= struck);
    let longest =
        |counted: fn(&&Sample) -> bool| Summary::of_samples(writes.clone().filter(counted)).max;
    report.figures.set("longest_write_us", longest(|_| true));
    report.figures.set("longest_small_write_us", longest(|it| it.is_small_write()));
    if args.bulk.is_some() {
        let is_caught =
            |it: &&Sample| it.kind == Kind::BulkWrite && f64::from(it.due_seconds) < silent;
        report.figures.set("bulk_writes_in_flight_at_fault", writes.filter(is_caught).count());
    }
    report.figures.set("p99_during_repair_us", during_repair.p99);
    report.figures.set("protected_again_after_seconds", repaired.map(|at| at - struck));
    report.figures.set(REPAIR_RATE, rate);
    report.figures.set("ended_unprotected", u8::from(repaired.is_none()));
    report.add_latency("worst_host_during_repair", during_repair);
    trial.finish("longest_write_us")
}

/// The ranks of the busiest host's disks whose writes go to `mirror`. `status` does not tell a
/// mirror from a standby, so this writes to each disk and sees whether that host's flash fills.
fn mirrored_by(trial: &mut Trial, mirror: &str) -> Result<Vec<usize>> {
    let (cluster, mut ranks) = (trial.cluster()?, Vec::new());
    for guest in trial.guests.iter_mut().filter(|guest| guest.seat.host == 0) {
        let before = cluster::used_bytes(&cluster, mirror)?;
        (0..PROBE_BLOCKS).try_for_each(|_| guest.write_in_bulk())?;
        if cluster::used_bytes(&cluster, mirror)? > before + PROBE_BLOCKS * BULK_BLOCK_BYTES / 2 {
            ranks.push(guest.seat.rank);
        }
    }
    ensure!(!ranks.is_empty(), "{mirror} mirrors no disk of the busiest host: pass more --disks");
    Ok(ranks)
}

/// When every disk had its copies again, or `None` if that was not seen by `deadline`.
fn await_repair(
    control: &Control<'_>,
    cluster: &Cluster,
    disks: &[String],
    deadline: f64,
) -> Result<Option<f64>> {
    let mut was_exposed = false;
    while control.now() <= deadline {
        let views: Vec<DiskView> = serde_json::from_value(cluster.status()?["disks"].take())?;
        let is_exposed =
            views.iter().any(|it| disks.contains(&it.name) && it.underprotected_bytes != Some(0));
        // Until somebody notices the loss, nothing counts as underprotected.
        if was_exposed && !is_exposed {
            return Ok(Some(control.now()));
        }
        was_exposed |= is_exposed;
        control.wait(LOOK_EVERY_SECONDS)?;
    }
    Ok(None)
}
