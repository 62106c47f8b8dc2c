//! What a restart of the source's daemon costs a vhost-user guest whose migration is long.
//!
//! Each guest has a cluster to itself, so that a wait is the work of one restart. The guest times
//! its own requests, and checks its disk and the pages that it has read into.

use std::time::{Duration, Instant};
use std::{env, thread};

use anyhow::{Context, Result, ensure};
use fastrand::Rng;
use rustix::process::Signal;

use crate::vm::{FrontEnd, IMPOSSIBLE_PAUSE, LONG_PAUSE, STEPS_PER_SWEEP, Vm};
use crate::{DISK, FULL_SPEED, Site};

const GUESTS: usize = 5;
const MIGRATIONS_EACH: usize = 10;
const LENGTH_MS: u64 = 20_000;
/// Half of the restarts begin this near to the end, where QEMU has most to say to its back end.
const NEAR_THE_END_MS: u64 = 500;
/// The first pass must outlast [`LENGTH_MS`]. After it, a guest that waits for its disk dirties so
/// little that QEMU switches over, however short a pause it is allowed.
const SPEED: u64 = 4 << 20;
const WAIT_LIMIT: Duration = Duration::from_secs(3);

#[derive(Clone, Copy, Debug)]
enum Ending {
    Completes,
    IsCancelled,
    /// The destination's QEMU is killed.
    Fails,
}

#[derive(Clone, Copy, Debug)]
struct Plan {
    ending: Ending,
    restart_at: Duration,
    is_crash: bool,
}

impl Plan {
    fn draw(number: usize, rng: &mut Rng) -> Self {
        use Ending::*;
        let earliest_ms = if rng.bool() { 0 } else { LENGTH_MS - NEAR_THE_END_MS };
        Self {
            ending: [Completes, IsCancelled, Completes, Fails][number % 4],
            restart_at: Duration::from_millis(rng.u64(earliest_ms..LENGTH_MS)),
            is_crash: rng.bool(),
        }
    }
}

#[test]
#[ignore = "takes minutes on many cores; `make restarts` runs it"]
fn fifty_long_migrations_lose_their_daemon_and_no_request_waits_over_three_seconds() -> Result<()> {
    let seed = env::var("SEED").map_or(Ok(1), |seed| seed.parse()).context("SEED")?;
    let rng = &mut Rng::with_seed(seed);
    let plans: Vec<_> = (0..GUESTS * MIGRATIONS_EACH).map(|n| Plan::draw(n, rng)).collect();
    let outcomes: Vec<_> = thread::scope(|scope| {
        let spawn =
            |plans| scope.spawn(move || Site::run(FrontEnd::VhostUser, |it| run(it, plans)));
        let runs: Vec<_> = plans.chunks(MIGRATIONS_EACH).map(spawn).collect();
        runs.into_iter().map(|run| run.join().expect("no panic")).collect()
    });
    let mut waits = outcomes.into_iter().collect::<Result<Vec<_>>>()?.concat();
    waits.sort_unstable();
    let (count, median, longest) = (waits.len(), waits[waits.len() / 2], waits[waits.len() - 1]);
    println!("seed {seed}: the longest wait in each of {count} had a median of {median:?}");
    println!("the longest of all was {longest:?}");
    ensure!(longest <= WAIT_LIMIT, "a request waited {longest:?}");
    Ok(())
}

/// Returns the longest wait of each migration.
fn run(site: &Site, plans: &[Plan]) -> Result<Vec<Duration>> {
    let (mut vm, mut longest_waits) = (site.boot_churning()?, Vec::new());
    for plan in plans {
        let wait = migrate(site, &mut vm, plan).with_context(|| format!("{plan:?}"))?;
        if wait > WAIT_LIMIT {
            site.cluster.keep_logs();
        }
        longest_waits.push(wait);
    }
    vm.expect_steps(STEPS_PER_SWEEP)?;
    Ok(longest_waits)
}

fn migrate(site: &Site, vm: &mut Vm, plan: &Plan) -> Result<Duration> {
    let (cluster, from) = (&site.cluster, &site.owner()?);
    let hosts = cluster.hosts();
    let to = hosts.iter().cycle().skip_while(|it| *it != from).nth(1).expect("there are others");
    let mut destination = site.prepare_destination(to)?;
    let earlier_waits = vm.long_waits().len();
    vm.set_migration_limits(SPEED, IMPOSSIBLE_PAUSE)?;
    vm.migrate(&destination)?;
    let start = Instant::now();
    let outage = thread::scope(|scope| {
        let restart = scope.spawn(|| {
            thread::sleep(plan.restart_at);
            let stopped = Instant::now();
            if plan.is_crash { cluster.kill(from) } else { cluster.stop(from) }?;
            cluster.start(from).map(|()| stopped.elapsed())
        });
        thread::sleep(Duration::from_millis(LENGTH_MS).saturating_sub(start.elapsed()));
        vm.wait_for_migration("active")?;
        end(vm, &destination, plan.ending)?;
        restart.join().expect("no panic")
    })?;

    let has_moved = matches!(plan.ending, Ending::Completes);
    if has_moved {
        // The source's daemon may have missed the switch-over, and NBD never shows it.
        cluster.run(&["disk", "migrate", DISK, "--finish", "--force"])?;
    }
    if has_moved { &destination } else { &*vm }.expect_work()?;
    let waits = [&vm.long_waits()[earlier_waits..], &destination.long_waits()].concat();
    println!("{plan:?}: {from} restarted in {outage:.2?}, and requests waited {waits:?}");
    if has_moved {
        std::mem::swap(vm, &mut destination);
    }
    destination.kill()?;
    if !has_moved {
        cluster.run(&["disk", "migrate", DISK, "--abort"])?;
    }
    let host = if has_moved { to } else { from };
    cluster.wait_for_disk(DISK, "the disk to be with its guest", |disk| {
        disk.owner.as_ref() == Some(host)
    })?;
    Ok(waits.into_iter().max().unwrap_or_default())
}

fn end(source: &mut Vm, destination: &Vm, ending: Ending) -> Result<()> {
    match ending {
        Ending::Completes => {
            source.set_migration_limits(FULL_SPEED, LONG_PAUSE)?;
            source.wait_for_migration("completed")
        }
        Ending::IsCancelled => {
            source.cancel_migration()?;
            source.wait_for_migration("cancelled")
        }
        Ending::Fails => {
            destination.signal(Signal::KILL)?;
            source.wait_for_migration("failed")
        }
    }
}
