//! Guests that migrate side by side, while the daemons around them are killed and restarted.
//!
//! Each guest checks its own disk, and the pages that it has read into. A migration that QEMU or
//! Tandem refuses is tried again. A guest that sees an error or a wrong byte, or stops, fails the run.
//! The seed fixes each guest's route and faults, but not how they interleave.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use fastrand::Rng;
use tandem_cluster::harness::{Cluster, run_tool, wait_for};

use crate::image::Image;
use crate::vm::{FrontEnd, Machine, STEPS_PER_SWEEP, Vm};

const HOSTS: usize = 5;
/// A migration then takes a second or two, and as often as not a fault falls inside it.
const SPEED: u64 = 96 << 20;
const LATEST_FAULT_MS: u64 = 2_500;
const LONGEST_OUTAGE_MS: u64 = 3_000;
const MAX_ATTEMPTS: usize = 10;

#[test]
fn a_few_migrations_survive_random_restarts() -> Result<()> {
    run(1, &[FrontEnd::VhostUser], 4)
}

#[test]
#[ignore = "takes minutes on many cores; `make migrations` runs it"]
fn a_hundred_migrations_survive_random_restarts() -> Result<()> {
    use FrontEnd::{Nbd, VhostUser};
    let seed = env::var("SEED").map_or(Ok(1), |seed| seed.parse()).context("SEED")?;
    run(seed, &[VhostUser, VhostUser, VhostUser, VhostUser, Nbd], 20)
}

fn run(seed: u64, guests: &[FrontEnd], migrations_each: usize) -> Result<()> {
    // The array is too slow to keep up with the guests, so there is always dirty data.
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(HOSTS);
    let cluster = builder.array_iops(200 * guests.len() as u64).up()?;
    let image = Image::build(cluster.dir())?;
    let outages = cluster.hosts().into_iter().map(|host| (host, Mutex::default())).collect();
    let fleet = Fleet { cluster, image, outages, tally: Mutex::default() };
    let version = run_tool(std::process::Command::new(&fleet.image.qemu).arg("--version"))?;
    println!("seed {seed}, {}", version.lines().next().unwrap_or_default());

    let mut rng = Rng::with_seed(seed);
    let booted = (0..).zip(guests).map(|(n, &kind)| Guest::boot(&fleet, n, kind, rng.fork()));
    let booted: Vec<_> = booted.collect::<Result<_>>()?;
    let failures: Vec<_> = thread::scope(|scope| {
        let runs = booted.into_iter().map(|guest| scope.spawn(move || guest.run(migrations_each)));
        let runs: Vec<_> = runs.collect();
        runs.into_iter().filter_map(|run| run.join().expect("no panic").err()).collect()
    });
    for (what, count) in &*fleet.tally.lock().expect("no panic") {
        println!("{count:5}  {what}");
    }
    if !failures.is_empty() {
        fleet.cluster.keep_logs();
    }
    ensure!(failures.is_empty(), "{failures:#?}");
    Ok(())
}

struct Fleet {
    cluster: Cluster,
    image: Image,
    /// A host's lock is held while it is down.
    outages: BTreeMap<String, Mutex<()>>,
    tally: Mutex<BTreeMap<String, usize>>,
}

/// One daemon's death and return, timed from the start of a migration.
struct Outage {
    role: &'static str,
    host: String,
    after: Duration,
    lasts: Duration,
    is_crash: bool,
}

impl Fleet {
    fn count(&self, what: impl Into<String>) {
        *self.tally.lock().expect("no panic").entry(what.into()).or_default() += 1;
    }

    fn inflict(&self, Outage { role, host, after, lasts, is_crash }: &Outage) -> Result<()> {
        thread::sleep(*after);
        // Another guest's fault has the host down already.
        let Ok(_down) = self.outages[host].try_lock() else { return Ok(()) };
        let (outcome, how) = match is_crash {
            true => (self.cluster.kill(host), "killed"),
            false => (self.cluster.stop(host), "stopped"),
        };
        outcome?;
        self.count(format!("daemons {how} as a migration's {role}"));
        thread::sleep(*lasts);
        self.cluster.start(host)
    }
}

struct Guest<'a> {
    fleet: &'a Fleet,
    machine: Machine<'a>,
    disk: String,
    host: String,
    vm: Vm,
    rng: Rng,
}

impl<'a> Guest<'a> {
    fn boot(fleet: &'a Fleet, number: usize, front_end: FrontEnd, rng: Rng) -> Result<Self> {
        let (disk, host) = (format!("vm{number}"), format!("h{}", number % HOSTS + 1));
        fleet.cluster.create_disk(&disk, "128M")?;
        let machine = Machine { image: &fleet.image, front_end, job: "churn" };
        let vm = machine.boot(&fleet.cluster.attach(&disk, &host)?)?;
        Ok(Self { fleet, machine, disk, host, vm, rng })
    }

    fn run(mut self, migrations: usize) -> Result<()> {
        self.vm.expect_work()?;
        for number in 1..=migrations {
            let from = self.host.clone();
            let others: Vec<_> = self.fleet.outages.keys().filter(|it| **it != from).collect();
            let to = self.rng.choice(others).expect("there are other hosts");
            let name = format!("{}'s migration {number}, from {from} to {to}", self.disk);
            self.migrate(to).with_context(|| name.clone())?;
            println!("done: {name}");
        }
        self.vm.expect_steps(STEPS_PER_SWEEP).with_context(|| format!("{}'s last check", self.disk))
    }

    fn migrate(&mut self, to: &str) -> Result<()> {
        let (fleet, front_end) = (self.fleet, self.machine.front_end);
        let destination = self.prepare(to)?;
        let outages = self.draw_outages(to)?;
        thread::scope(|scope| {
            let faults = outages.iter().map(|outage| scope.spawn(|| fleet.inflict(outage)));
            let faults: Vec<_> = faults.collect();
            let attempts = self.switch_over(destination, to)?;
            self.vm.expect_work()?;
            let when = if attempts == 1 { "at once" } else { "when tried again" };
            fleet.count(format!("migrations over {front_end:?} that completed {when}"));
            faults.into_iter().try_for_each(|fault| fault.join().expect("no panic"))
        })?;
        fleet.cluster.wait_for_disk(&self.disk, "the disk to follow its guest", |disk| {
            disk.owner.as_deref() == Some(to)
        })?;
        self.host = to.into();
        Ok(())
    }

    /// Starts the destination's QEMU. Another guest's fault can make either step fail.
    fn prepare(&self, to: &str) -> Result<Vm> {
        wait_for("a destination", || {
            let attachment = self.fleet.cluster.migrate(&self.disk, to);
            let vm = attachment.and_then(|it| self.machine.await_migration(&it));
            vm.inspect_err(|_| self.fleet.count("tries to start a destination that failed"))
        })
    }

    fn draw_outages(&mut self, to: &str) -> Result<Vec<Outage>> {
        let holders = self.fleet.cluster.show(&self.disk)?.holders;
        let mirrors: Vec<_> = holders.iter().filter(|it| **it != self.host && *it != to).collect();
        // Always one draw, so that the later ones do not depend on how many mirrors there are.
        let pick = self.rng.usize(..);
        let mirror = mirrors.get(pick % mirrors.len().max(1)).map(|it| it.as_str());
        let victims =
            [("source", Some(&*self.host)), ("destination", Some(to)), ("mirror", mirror)];
        // Any one of them, the source more often, or the source with one of the others.
        let chosen = self.rng.choice([&[0][..], &[0], &[1], &[2], &[0, 1], &[0, 2]]).expect("some");
        let outages = chosen.iter().filter_map(|&index| {
            let after = Duration::from_millis(self.rng.u64(..LATEST_FAULT_MS));
            let lasts = Duration::from_millis(self.rng.u64(..LONGEST_OUTAGE_MS));
            let (is_crash, (role, host)) = (self.rng.u8(..4) > 0, victims[index]);
            Some(Outage { role, host: host?.into(), after, lasts, is_crash })
        });
        Ok(outages.collect())
    }

    /// Moves the guest, and returns how many attempts that took.
    fn switch_over(&mut self, mut destination: Vm, to: &str) -> Result<usize> {
        for attempt in 1..=MAX_ATTEMPTS {
            self.vm.begin_migration(&destination, SPEED)?;
            let Err(reason) = self.vm.migration_outcome()? else {
                for (role, host) in [("source", &*self.host), ("destination", to)] {
                    if !self.fleet.cluster.is_alive(host) {
                        self.fleet.count(format!("switch-overs with the {role}'s daemon dead"));
                    }
                }
                std::mem::replace(&mut self.vm, destination).kill()?;
                // The source's daemon may have missed the switch-over, and NBD never shows it.
                wait_for("the migration to be finished", || {
                    self.fleet.cluster.finish_migration(&self.disk)
                })?;
                return Ok(attempt);
            };
            println!("{} tries again after: {reason}", self.disk);
            drop(destination);
            self.vm.expect_work()?;
            destination = self.prepare(to)?;
        }
        bail!("QEMU gave the migration up {MAX_ATTEMPTS} times")
    }
}
