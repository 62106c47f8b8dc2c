//! Bulk writers fill the cache and hold it full, beside disks that ask for little.

use anyhow::{Result, ensure};
use tandem_cluster::harness::Cluster;

use crate::args::Args;
use crate::load::{Control, Fate, Job, Pace, Sample, Seat};
use crate::plan::{DEFAULTS, Defaults, Plan};
use crate::report::{Report, Summary};
use crate::subject::{Subject, cluster};
use crate::trial::Trial;
use crate::workload::{BULK, Workload};

const BULK_WRITERS: usize = 2;
const BULK_DEPTH: usize = 4;
/// The cache is full once its dirty data has not grown for this long.
const PLATEAU_SECONDS: f64 = 2.0;
const LOOK_EVERY_SECONDS: f64 = 0.5;

/// These are also the largest disks: together, larger than the flash.
fn is_bulk(seat: &Seat) -> bool {
    seat.rank < BULK_WRITERS
}

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let defaults = Defaults {
        workload: Workload::Debt,
        // Half of the array's budget, so each small writer asks for half of its fair share.
        rate: 312.0,
        seconds: 20.0,
        flash_bytes: Some(1 << 30),
        ..DEFAULTS
    };
    let mut plan = Plan::new(args, defaults)?;
    ensure!(plan.disks > BULK_WRITERS, "this needs more disks: raise --disks");
    plan.even_hosts = true;
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, plan) = (trial.cluster()?, trial.plan.clone());

    let bulk = Job { shape: BULK, pace: Pace::Closed { depth: BULK_DEPTH, requests: u64::MAX } };
    let writes_per_second = plan.rate / plan.disks as f64;
    let small = Job { shape: plan.shape, pace: Pace::Open { writes_per_second } };
    let job = |seat: &Seat| if is_bulk(seat) { bulk } else { small };
    let (record, held) = trial.run(job, |control| hold_full(control, &cluster, plan.seconds))?;

    let while_full = |sample: &&Sample| f64::from(sample.due_seconds) >= held.full_at;
    let small = Summary::worst((0..plan.owners).map(|host| {
        Summary::of_samples(record.of(|it| it.host == host && !is_bulk(it)).filter(while_full))
    }));
    let bulk = Summary::of_samples(record.of(is_bulk).filter(while_full));
    let bulk_bytes = bulk.count as f64 * BULK.mean_write_bytes() / plan.owners as f64;
    let stalled = |chosen: &dyn Fn(&Seat) -> bool| {
        let mut progress = vec![false; record.measured.end as usize];
        for sample in record.of(chosen).filter(|it| it.fate == Fate::Done) {
            if let Some(second) = progress.get_mut(sample.done_seconds() as usize) {
                *second = true;
            }
        }
        progress.into_iter().skip(record.measured.start.ceil() as usize).filter(|it| !it).count()
    };
    let hosts = 0..plan.owners;

    let figures = &mut trial.report.figures;
    figures.set("full_after_seconds", held.full_at);
    figures.set("dirty_most_bytes", held.most_dirty_bytes);
    figures.set("underprotected_most_bytes", held.most_underprotected_bytes);
    figures.set(
        "bulk_megabytes_per_second_per_host",
        bulk_bytes / 1e6 / (record.measured.end - held.full_at),
    );
    figures.set(
        "seconds_without_progress",
        hosts.clone().map(|host| stalled(&|it| it.host == host)).max(),
    );
    figures.set(
        "seconds_without_bulk_progress",
        hosts.map(|host| stalled(&|it| it.host == host && is_bulk(it))).max(),
    );
    figures.set("fair_share_p99_us", small.p99);
    trial.report.add_latency("fair_share_writes_while_full", small);
    trial.report.add_latency("bulk_writes_while_full", bulk);
    trial.finish("fair_share_p99_us")
}

#[derive(Default)]
struct Held {
    full_at: f64,
    most_dirty_bytes: u64,
    most_underprotected_bytes: u64,
}

/// Watches the cache fill, and returns once it has been full for `seconds`.
fn hold_full(control: &Control<'_>, cluster: &Cluster, seconds: f64) -> Result<Held> {
    let (mut held, mut full) = (Held::default(), false);
    while !full || control.now() < held.full_at + seconds {
        let disks = cluster::disks(cluster)?;
        let dirty: u64 = disks.values().filter_map(|it| it.dirty_bytes).sum();
        let underprotected = disks.values().filter_map(|it| it.underprotected_bytes).sum();
        if !full && dirty > held.most_dirty_bytes + held.most_dirty_bytes / 50 {
            held.full_at = control.now();
        }
        full |= control.now() > held.full_at + PLATEAU_SECONDS;
        held.most_dirty_bytes = held.most_dirty_bytes.max(dirty);
        held.most_underprotected_bytes = held.most_underprotected_bytes.max(underprotected);
        control.wait(LOOK_EVERY_SECONDS)?;
    }
    Ok(held)
}
