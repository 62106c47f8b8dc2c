//! A flash device fails while its host lives. These need root, for FUSE.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{Cluster, FileMode, TIMEOUT};

use crate::args::Args;
use crate::load::Control;
use crate::parallel;
use crate::plan::{DEFAULTS, Defaults, Plan, host_name};
use crate::report::{Report, Summary};
use crate::subject::{Subject, cluster};
use crate::trial::Trial;
use crate::workload::Workload;

const LOOK_EVERY: Duration = Duration::from_millis(10);
/// The share of a run that passes before the owner's flash hangs.
const HEALTHY_SHARE: f64 = 0.15;

/// The device of an idle disk's mirror fails every request. When the disk says that it is protected
/// again, its owner is destroyed. The array is paused meanwhile, so only repair can have helped.
pub fn dead_mirror(args: &Args, subject: &Subject) -> Result<Report> {
    // A standby would take a part of the data from a busy mirror, and that part would stay safe.
    let mut args = args.clone();
    args.build.tuning.insert(0, "standbys=0".into());
    let defaults = Defaults {
        workload: Workload::Plain,
        owners: Some(1),
        disks: 1,
        seconds: 1.0,
        dirty_bytes: Some(800 << 20),
        flash_bytes: Some(2560 << 20),
        ..DEFAULTS
    };
    let plan = Plan::new(&args, defaults)?;
    ensure!(plan.owners * plan.disks == 1 && plan.hosts > 2, "this takes one disk and three hosts");
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, disk, owner) =
        (trial.cluster()?, trial.guests[0].seat.name.clone(), host_name(0));
    let others = 1..trial.plan.hosts;
    let devices = others.map(|host| Ok((host_name(host), trial.restart_on_faulty_flash(host)?)));
    let devices = devices.collect::<Result<Vec<_>>>()?;
    trial.fill(|_| true)?;
    cluster.pause("array")?;
    let before = cluster.wait_for_disk(&disk, "copies", |it| it.underprotected_bytes == Some(0))?;
    let (_, device) = devices.iter().find(|it| it.0 == before.holders[1]).context("no mirror")?;

    device.set(FileMode::Failing);
    let struck = Instant::now();
    let (mut most_bytes, mut shown_after) = (0, Duration::ZERO);
    loop {
        match cluster.show(&disk)?.underprotected_bytes {
            Some(0) if most_bytes > 0 => break,
            Some(now) if now > most_bytes => (most_bytes, shown_after) = (now, struck.elapsed()),
            _ => std::thread::sleep(LOOK_EVERY),
        }
        ensure!(struck.elapsed() < 4 * TIMEOUT, "the disk was not repaired");
    }
    let figures = &mut trial.report.figures;
    figures.set("dirty_at_failure_bytes", before.dirty_bytes);
    figures.set("most_underprotected_bytes", most_bytes);
    figures.set("shown_after_seconds", shown_after.as_secs_f64());
    figures.set("protected_again_after_seconds", struck.elapsed().as_secs_f64());

    cluster.kill(&owner)?;
    cluster.wipe_flash(&owner)?;
    cluster.start(&owner)?;
    cluster.resume("array")?;
    let attachment = cluster.attach(&disk, &owner)?;
    trial.guests[0].client = Some(cluster::connect(&attachment, args.front_end())?);
    trial.steady()?;
    trial.finish("shown_after_seconds")
}

/// At peak, the busiest host's flash hangs for good. Its disks then drain at the array's budget.
pub fn hung_owner(args: &Args, subject: &Subject) -> Result<Report> {
    let plan = Plan::new(args, Defaults { seconds: 12.0, ..DEFAULTS })?.with_room_to_lose_a_flash();
    let mut trial = Trial::start(plan, subject)?;
    let (cluster, plan) = (trial.cluster()?, trial.plan.clone());
    let device = trial.restart_on_faulty_flash(0)?;
    trial.fill(|_| true)?;

    let script = |control: &Control<'_>| {
        control.wait(plan.seconds * HEALTHY_SHARE)?;
        device.set(FileMode::Hung);
        let struck = control.now();
        control.wait(plan.seconds * (1.0 - HEALTHY_SHARE)).map(|()| struck)
    };
    let (record, struck) = trial.run(|seat| plan.job(seat), script)?;
    ensure!(device.hung_operations() > 0, "nothing hung");
    super::sick_parts::add_waits(&mut trial.report, &record, struck);
    let figures = &mut trial.report.figures;
    figures.set("fullest_flash_share", fullest_flash(&cluster)?);
    let elsewhere = Summary::of_samples(record.of(|seat| seat.host != 0));
    figures.set("longest_request_on_other_hosts_us", elsewhere.max);

    if !args.no_drain {
        let started = Instant::now();
        let seats = trial.guests.iter().map(|guest| &guest.seat).filter(|seat| seat.host == 0);
        parallel::map(seats, |seat| cluster.drain(&seat.name))?;
        figures.set("drain_seconds", started.elapsed().as_secs_f64());
    }
    trial.finish("longest_request_us")
}

/// From 0.8 on, writers are slowed for want of space, and the run measures that instead.
fn fullest_flash(cluster: &Cluster) -> Result<Option<f64>> {
    let status = cluster.status()?;
    let hosts = status["hosts"].as_array().into_iter().flatten();
    let shares =
        hosts.filter_map(|it| Some(it["held_bytes"].as_f64()? / it["flash_bytes"].as_f64()?));
    Ok(shares.reduce(f64::max))
}
