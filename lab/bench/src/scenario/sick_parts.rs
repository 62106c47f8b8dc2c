//! At peak, one part is slow while the rest is well, or the whole site loses power.

use std::time::Instant;

use anyhow::{Result, ensure};
use tandem_cluster::harness::wait_for;

use crate::args::Args;
use crate::load::{Control, Kind, Record, Sample};
use crate::parallel;
use crate::plan::{DEFAULTS, Defaults, Plan, host_name};
use crate::report::{Report, Summary};
use crate::subject::{Subject, array, cluster};
use crate::trial::Trial;

const SLOW_FLASH: &str = "20ms";
const SLOW_LINK_BITS_PER_SECOND: u64 = 10_000_000;
/// How long after a fault guests should no longer feel it.
const SETTLING_SECONDS: f64 = 2.0;

/// The busiest host's flash is slow from before the load begins.
pub fn slow_owner(args: &Args, subject: &Subject) -> Result<Report> {
    with_slow_flash(Plan::new(args, DEFAULTS)?.with_room_to_lose_a_flash(), subject, 0)
}

/// The same for a host that only mirrors.
pub fn slow_mirror(args: &Args, subject: &Subject) -> Result<Report> {
    let hosts = args.hosts.map_or(4, usize::from);
    let plan = Plan::new(args, Defaults { hosts, owners: Some(hosts - 1), ..DEFAULTS })?;
    with_slow_flash(plan.with_room_to_lose_a_flash(), subject, hosts - 1)
}

fn with_slow_flash(plan: Plan<'_>, subject: &Subject, host: usize) -> Result<Report> {
    let mut trial = Trial::start(plan, subject)?;
    trial.fill(|_| true)?;
    trial.cluster()?.restart_with(&host_name(host), "flash_latency", SLOW_FLASH)?;
    // Every owner chooses its mirrors again, and so some choose the slow host.
    for owner in 0..trial.plan.owners {
        trial.cluster()?.stop(&host_name(owner))?;
        trial.cluster()?.start(&host_name(owner))?;
        trial.reconnect(owner)?;
    }
    measure(trial, || Ok(()))
}

/// The disks have migrated to the second host, which is slow to copy their logs. Then the link of the
/// host that they have left drops to 10 Mbit/s.
pub fn slow_holder(args: &Args, subject: &Subject) -> Result<Report> {
    let mut args = args.clone();
    args.build.link.get_or_insert(25.0);
    args.build.tuning.insert(0, "repair_bytes_per_second=1M".into());
    let plan = Plan::new(&args, Defaults { hosts: 4, owners: Some(1), ..DEFAULTS })?;
    ensure!(plan.owners == 1 && plan.hosts > 2, "this takes one owner, and three hosts or more");
    let mut trial = Trial::start(plan, subject)?;
    let cluster = trial.cluster()?;
    trial.fill(|_| true)?;
    for guest in &mut trial.guests {
        guest.client = None;
        let attachment = cluster.migrate(&guest.seat.name, &host_name(1))?;
        cluster.finish_migration(&guest.seat.name)?;
        guest.client = Some(cluster::connect(&attachment, args.front_end())?);
    }
    measure(trial, || cluster.limit_link(&host_name(0), SLOW_LINK_BITS_PER_SECOND))
}

/// The array restarts, as for a controller's fail-over, and is then three times slower.
pub fn slow_array(args: &Args, subject: &Subject) -> Result<Report> {
    let mut trial = Trial::start(Plan::new(args, DEFAULTS)?, subject)?;
    let cluster = trial.cluster()?;
    trial.fill(|_| true)?;
    let latency = format!("{}ns", 3 * array::LATENCY.as_nanos());
    cluster.edit_config(|config| config["array"]["latency"] = latency.into())?;
    measure(trial, || cluster.kill("array").and_then(|()| cluster.start("array")))
}

/// Every process is killed under dirty disks. The hosts start first, then the array, and etcd last.
pub fn power_cut(args: &Args, subject: &Subject) -> Result<Report> {
    let mut trial = Trial::start(Plan::new(args, Defaults { seconds: 1.0, ..DEFAULTS })?, subject)?;
    let (cluster, front_end) = (trial.cluster()?, args.front_end());
    trial.fill(|_| true)?;
    let mut addresses = Vec::new();
    for guest in &mut trial.guests {
        guest.client = None;
        addresses.push(cluster.attach(&guest.seat.name, &host_name(guest.seat.host))?);
    }
    let hosts = cluster.hosts();
    let all: Vec<_> = hosts.iter().map(String::as_str).chain(["array", "etcd"]).collect();
    cluster.kill_together(&all)?;
    all.iter().try_for_each(|name| cluster.start(name))?;
    let started = Instant::now();
    parallel::map(trial.guests.iter_mut().zip(addresses), |(guest, address)| {
        guest.client = Some(wait_for("its socket", || cluster::connect(&address, front_end))?);
        guest.write(0..8)
    })?;
    trial.report.figures.set("served_after_seconds", started.elapsed().as_secs_f64());
    trial.steady()?;
    trial.finish("served_after_seconds")
}

fn measure(mut trial: Trial<'_>, strike: impl FnOnce() -> Result<()>) -> Result<Report> {
    let plan = trial.plan.clone();
    ensure!(plan.seconds > SETTLING_SECONDS, "this takes a --duration of over two seconds");
    let script = |control: &Control<'_>| {
        let struck = control.now();
        strike()?;
        control.wait(plan.seconds).map(|()| struck)
    };
    let (record, struck) = trial.run(|seat| plan.job(seat), script)?;
    add_waits(&mut trial.report, &record, struck);
    trial.finish("longest_request_us")
}

/// The longest waits, and the p99 of the first host's disks once they have had time to go round the fault.
pub(super) fn add_waits(report: &mut Report, record: &Record, struck: f64) {
    let writes = record.all().filter(|it| it.is_small_write());
    let settled_p99 = |counts: fn(&&Sample) -> bool| {
        let is_settled = |it: &&Sample| f64::from(it.due_seconds) > struck + SETTLING_SECONDS;
        Summary::of_samples(record.of(|seat| seat.host == 0).filter(is_settled).filter(counts)).p99
    };
    report.figures.set("longest_request_us", Summary::of_samples(record.all()).max);
    report.figures.set("longest_small_write_us", Summary::of_samples(writes).max);
    report.figures.set("settled_p99_us", settled_p99(|it| it.is_small_write()));
    report.figures.set("settled_read_p99_us", settled_p99(|it| it.kind == Kind::SmallRead));
}
