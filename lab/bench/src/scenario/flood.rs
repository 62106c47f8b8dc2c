//! Guests ask one host for far more than its flash, its link and the array can give.
//!
//! They read cold disks, fragments, and data that a fail-over has left on peers, and they write as
//! fast as they can. The host must make them wait: it may not give up its flash, drop a link, take
//! ever more memory, or hold up a modest neighbour's cache hits.

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::Cluster;

use crate::args::Args;
use crate::load::{Control, Fate, Job, Pace, Record, Seat};
use crate::plan::{DEFAULTS, Defaults, Plan, host_name};
use crate::report::{Figures, Report, Summary};
use crate::subject::usage::kib_field;
use crate::subject::{Subject, cluster};
use crate::trial::Trial;
use crate::workload::{FRAGMENTS, LARGEST, MODEST, PLAIN, PREWRITE_SIZES, SCAN, SECTORS, Shape};

const MIB: u64 = 1 << 20;
/// A fail-over comes this often, so that some data is always new on a peer.
const FAIL_OVER_EVERY_SECONDS: f64 = 2.0;
const NEIGHBOUR_WRITES_PER_SECOND: f64 = 20.0;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Role {
    /// It reads a small working set that is cached, and writes a little.
    Neighbour,
    ColdReader,
    /// Each sector of its disk is in a record of its own.
    FragmentReader,
    /// It reads and writes, and is forced to another host and back again.
    FailedOver,
    LargeWriter,
    SmallWriter,
}
use Role::*;

/// How many disks have each role, in the order of their ranks.
const ROLES: [(Role, usize); 6] = [
    (Neighbour, 1),
    (ColdReader, 3),
    (FragmentReader, 4),
    (FailedOver, 4),
    (LargeWriter, 28),
    (SmallWriter, 8),
];

fn roles() -> impl Iterator<Item = Role> {
    ROLES.into_iter().flat_map(|(role, disks)| std::iter::repeat_n(role, disks))
}

impl Role {
    fn of(seat: &Seat) -> Self {
        roles().nth(seat.rank).expect("there is a disk for each role, and no other")
    }

    fn size_bytes(self, flash_bytes: u64) -> u64 {
        match self {
            Neighbour => 16 * MIB,
            FragmentReader => (flash_bytes / 128).max(16 * MIB),
            FailedOver => (flash_bytes / 32).max(64 * MIB),
            ColdReader => flash_bytes,
            LargeWriter | SmallWriter => (flash_bytes / 32).max(32 * MIB),
        }
    }

    fn job(self) -> Job {
        let flat_out =
            |shape, depth| Job { shape, pace: Pace::Closed { depth, requests: u64::MAX } };
        match self {
            Neighbour => Job {
                shape: MODEST,
                pace: Pace::Open { writes_per_second: NEIGHBOUR_WRITES_PER_SECOND },
            },
            ColdReader => flat_out(SCAN.only_scattered_reads(), 32),
            FragmentReader => flat_out(FRAGMENTS.only_scattered_reads(), 64),
            FailedOver => flat_out(Shape { scattered_reads: 3.0, ..LARGEST }, 32),
            LargeWriter => flat_out(LARGEST.only_writes(), 4),
            SmallWriter => flat_out(PLAIN, 64),
        }
    }
}

pub fn run(args: &Args, subject: &Subject) -> Result<Report> {
    let mut args = args.clone();
    (args.build.loop_device, args.build.link) = (true, args.build.link.or(Some(1.0)));
    // The neighbour has the first to itself.
    args.threads = args.threads.or(Some(3));
    let defaults = Defaults {
        hosts: 4,
        owners: Some(1),
        disks: roles().count(),
        seconds: 600.0,
        flash_bytes: Some(4 << 30),
        ..DEFAULTS
    };
    let plan = Plan::new(&args, defaults)?;
    let is_usual = (plan.owners, plan.disks) == (1, defaults.disks);
    ensure!(is_usual && plan.hosts > 1, "this needs two hosts or more, and chooses its own disks");
    let seat = |seat: Seat| Seat {
        size_bytes: Role::of(&seat).size_bytes(plan.flash_bytes()) / MIB * MIB,
        share: if Role::of(&seat) == Neighbour { plan.disks as f64 } else { 1.0 },
        // That leaves the neighbour a working set of about 1 MiB.
        cold_share: if Role::of(&seat) == Neighbour { 0.9 } else { 0.0 },
        ..seat
    };
    let seats = plan.seats().into_iter().map(seat).collect();
    let mut trial = Trial::start_with(plan, subject, seats)?;
    trial.report.conditions.set("workload", "flood");
    let (cluster, plan) = (trial.cluster()?, trial.plan.clone());
    trial.prepare(|seat| match Role::of(seat) {
        Neighbour => {
            Some(Job { shape: MODEST, pace: Pace::EndToEnd { depth: 1, sizes: PREWRITE_SIZES } })
        }
        // Twice as many writes as sectors leave one in seven unwritten.
        FragmentReader => {
            let pace = Pace::Closed { depth: 32, requests: 2 * seat.size_bytes / 512 };
            Some(Job { shape: SECTORS, pace })
        }
        _ => None,
    })?;

    let seats: Vec<_> = trial.guests.iter().map(|guest| guest.seat.clone()).collect();
    let movers: Vec<_> = seats.iter().filter(|seat| Role::of(seat) == FailedOver).collect();
    let before = Troubles::count(&cluster)?;
    let script = |control: &Control<'_>| {
        let end = control.now() + plan.seconds;
        std::thread::scope(|scope| {
            let fail_overs = scope.spawn(|| fail_over(control, &cluster, &plan, &movers, end));
            let most_bytes = watch_memory(control, &cluster, end);
            Ok((fail_overs.join().expect("failing over does not panic"), most_bytes?))
        })
    };
    let (record, (fail_overs, most_bytes)) = trial.run(|seat| Role::of(seat).job(), script)?;
    let after = Troubles::count(&cluster)?;

    let of_neighbour = |is_write| {
        let requests = record.of(|seat| Role::of(seat) == Neighbour);
        Summary::of_samples(requests.filter(|it| it.is_write() == is_write))
    };
    let (hits, writes) = (of_neighbour(false), of_neighbour(true));
    let neighbour: Value = cluster.json(&["disk", "show", &seats[0].name])?;
    let figures = &mut trial.report.figures;
    figures.set("flash_failures", after.flash_failures - before.flash_failures);
    figures.set("link_drops", after.link_drops - before.link_drops);
    figures.set("peers_taken_for_down", after.peers_down - before.peers_down);
    figures.set("array_timeouts", after.array_timeouts - before.array_timeouts);
    figures.set("ram_beyond_index_most_bytes", most_bytes);
    figures.set("neighbour_read_p99_us", hits.p99);
    figures.set("neighbour_read_longest_us", hits.max);
    // While its writes wait, they may cover its whole working set, and then no read can be sent.
    let reads = record.of(|seat| Role::of(seat) == Neighbour).filter(|it| !it.is_write());
    let once_sent = Summary::of(reads.map(|it| it.latency_us - it.lateness_us));
    figures.set("neighbour_read_once_sent_p99_us", once_sent.p99);
    figures.set("neighbour_read_once_sent_longest_us", once_sent.max);
    figures.set("neighbour_read_misses", neighbour["read_misses"].as_u64());
    figures.set("neighbour_write_p99_us", writes.p99);
    figures.set("fail_overs", fail_overs.as_ref().ok().copied());
    add_throughputs(figures, &record);
    trial.report.add_latency("neighbour_reads", hits);
    trial.report.add_latency("neighbour_writes", writes);
    // The figures of so long a run are worth having even if it fails.
    fail_overs.with_context(|| format!("{}\na disk could not be failed over", trial.report))?;
    trial.finish("neighbour_read_longest_us")
}

/// Forces each disk in turn to another host, and in the next round back. Returns how often.
fn fail_over(
    control: &Control<'_>,
    cluster: &Cluster,
    plan: &Plan,
    seats: &[&Seat],
    end: f64,
) -> Result<usize> {
    let mut count = 0;
    while control.now() < end {
        let (round, seat) = (count / seats.len(), seats[count % seats.len()]);
        let away = 1 + (round / 2 + seat.rank) % (plan.hosts - 1);
        let host = host_name(if round % 2 == 0 { away } else { 0 });
        control.reconnect(&seat.name, || {
            cluster::connect(&cluster.force_attach(&seat.name, &host)?, plan.args.front_end())
        })?;
        count += 1;
        control.wait(FAIL_OVER_EVERY_SECONDS.min(end - control.now()))?;
    }
    Ok(count)
}

/// The most anonymous memory that any daemon has beyond its indexes, until `end`.
fn watch_memory(control: &Control<'_>, cluster: &Cluster, end: f64) -> Result<u64> {
    let mut most_bytes = 0;
    while control.now() < end {
        for host in cluster.status()?["hosts"].as_array().context("status lists no hosts")? {
            let pid = cluster.process(host["name"].as_str().unwrap_or_default())?.pid;
            let bytes = kib_field(&format!("/proc/{pid}/status"), "RssAnon:")?;
            let index_bytes = host["index_bytes"].as_u64().unwrap_or(0);
            most_bytes = most_bytes.max(bytes.saturating_sub(index_bytes));
        }
        control.wait(0.5)?;
    }
    Ok(most_bytes)
}

/// Shows that every kind of guest got on, and so that the load was what it should be.
fn add_throughputs(figures: &mut Figures, record: &Record) {
    for (rate, wait, role) in [
        ("cold_read_megabytes_per_second", "cold_read_longest_us", ColdReader),
        ("fragment_read_megabytes_per_second", "fragment_read_longest_us", FragmentReader),
        ("failed_over_megabytes_per_second", "failed_over_longest_us", FailedOver),
        ("large_write_megabytes_per_second", "flat_out_large_write_longest_us", LargeWriter),
        ("small_write_megabytes_per_second", "flat_out_small_write_longest_us", SmallWriter),
    ] {
        let requests = || record.of(|seat| Role::of(seat) == role);
        let done = requests().filter(|it| it.fate == Fate::Done);
        let sectors: u64 = done.map(|sample| u64::from(sample.sectors)).sum();
        figures.set(rate, sectors as f64 * 512.0 / 1e6 / record.seconds());
        figures.set(wait, Summary::of_samples(requests()).max);
    }
}

/// How often the hosts' logs have said that something failed.
struct Troubles {
    flash_failures: usize,
    link_drops: usize,
    peers_down: usize,
    array_timeouts: usize,
}

impl Troubles {
    fn count(cluster: &Cluster) -> Result<Self> {
        let logs =
            cluster.hosts().iter().map(|host| cluster.log(host)).collect::<Result<String>>()?;
        let drops = logs.lines().filter(|line| line.contains("lost a connection"));
        drops.take(10).for_each(|line| eprintln!("  {line}"));
        let count = |words| logs.matches(words).count();
        Ok(Self {
            flash_failures: count("no longer counts as a copy"),
            link_drops: count("lost a connection"),
            peers_down: count("peer is not answering"),
            array_timeouts: count("no answer within"),
        })
    }
}
