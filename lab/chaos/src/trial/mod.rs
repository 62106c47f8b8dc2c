//! A local cluster under load, with everything that is done to it recorded and checked.
//!
//! Scenarios and the random mode are both written in these verbs: [`faults`] break things,
//! [`moves`] take disks from host to host, and [`proofs`] wait for and look at the results.

mod array;
pub mod faults;
pub mod moves;
pub mod proofs;
mod vm;

use std::collections::BTreeMap;
use std::fmt;
use std::io;
use std::panic::resume_unwind;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use anyhow::Result;
pub use array::ArrayKind;
use serde::Serialize;
use tandem_cluster::harness::{Ceph, Cluster, FlashKind};
pub use vm::Vm;

use crate::check::{Checker, Verdict};
use crate::history::{Event, Recorder, SECTOR_BYTES, Sink};

/// Guests use this much of each disk.
pub const GUEST_SECTORS: u64 = (24 << 20) / SECTOR_BYTES;
/// The rest is for writes that a scenario must be able to follow.
pub const DISK_SECTORS: u64 = GUEST_SECTORS + (1 << 20) / SECTOR_BYTES;

/// Long enough for a fault to find writes on their way to flash.
const FLASH_LATENCY: &str = "300us";
/// A lost command costs a run this long, and a long pause of the array outlasts it.
const SHORT_ARRAY_DEADLINE: &str = "3s";

/// Which front end each VM's main guest uses.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum FrontEnd {
    /// NBD.
    Nbd,
    /// vhost-user-blk.
    Vhost,
    /// Each in turn.
    Both,
}

/// What the person running a trial chooses.
#[derive(Clone, Debug)]
pub struct Options {
    /// The `tandem` that runs the cluster.
    pub binary: PathBuf,
    pub front_end: FrontEnd,
    pub array: ArrayKind,
    /// What every host has for a drive, if its flash is not to be plain memory.
    pub flash: Option<FlashKind>,
    pub seed: u64,
    /// When to give up.
    pub deadline: Option<Instant>,
}

/// The cluster that a trial needs.
#[derive(Clone, Copy, Debug)]
pub struct Setup {
    pub hosts: usize,
    pub netns: bool,
    /// How many drives each host has, and the size of each.
    pub drives: u8,
    pub flash_bytes: u64,
    /// Low enough for the array to be always behind the guests.
    pub array_iops: u64,
    pub short_array_deadline: bool,
    /// Whether a late mirror has a standby to take its writes.
    pub standbys: bool,
    /// Nothing is destaged unasked while there is space, so idle disks stay dirty.
    pub holds_dirty_data: bool,
    /// The hosts' drives, for a story that needs them, unless [`Options::flash`] says otherwise.
    pub flash: Option<FlashKind>,
    /// The only array on which the story can be told, if it needs that one's faults or commands.
    pub array: Option<ArrayKind>,
}

impl Setup {
    pub const PLAIN: Self = Self {
        hosts: 3,
        netns: false,
        drives: 1,
        flash_bytes: 96 << 20,
        array_iops: 1000,
        short_array_deadline: false,
        standbys: true,
        holds_dirty_data: false,
        flash: None,
        array: None,
    };

    pub const fn hosts(self, hosts: usize) -> Self {
        Self { hosts, ..self }
    }

    pub const fn netns(self) -> Self {
        Self { netns: true, ..self }
    }

    pub const fn on_devices(self) -> Self {
        Self { flash: Some(FlashKind::Device), ..self }
    }

    pub const fn only_on(self, array: ArrayKind) -> Self {
        Self { array: Some(array), ..self }
    }

    pub const fn array_iops(self, array_iops: u64) -> Self {
        Self { array_iops, ..self }
    }
}

/// One of a trial's disks.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DiskId(usize);

struct Disk {
    name: Arc<str>,
    vm: Vm,
    /// At the destination of a prepared migration.
    incoming: Option<Vm>,
    /// Left running where the disk used to be.
    stale: Vec<Vm>,
}

/// Checks a history as it is recorded, and keeps none of it.
#[derive(Clone)]
struct Judge(Arc<Mutex<Checker>>);

impl Judge {
    fn checker(&self) -> MutexGuard<'_, Checker> {
        self.0.lock().expect("the checker does not panic")
    }
}

impl Sink for Judge {
    fn put(&mut self, event: Event) -> io::Result<()> {
        self.checker().feed(event);
        Ok(())
    }
}

/// A cluster, its disks and VMs, and the judge of their history.
pub struct Trial {
    /// Dropped first: a daemon may be unable to exit until its flash has been healed.
    damage: faults::Damage,
    disks: Vec<Disk>,
    /// Dropped before the cluster, whose network namespace it may be in.
    ceph: Option<Ceph>,
    pub cluster: Cluster,
    pub rng: fastrand::Rng,
    options: Options,
    recorder: Recorder,
    judge: Judge,
    attachments: u32,
    injected: BTreeMap<&'static str, u64>,
}

/// How a trial went.
#[derive(Debug, Serialize)]
pub struct Report {
    name: String,
    seed: u64,
    seconds: u64,
    /// Whether it ran to its end and every promise held.
    pub passed: bool,
    /// What stopped it early.
    error: Option<String>,
    /// How many of each fault and move.
    injected: BTreeMap<&'static str, u64>,
    /// How many written sectors the drives lost from their caches.
    lost_sectors: u64,
    #[serde(flatten)]
    verdict: Verdict,
}

impl Trial {
    /// Starts a cluster, plays `story` on it, lets it calm down, and judges all that happened.
    pub fn run(
        name: &str,
        setup: Setup,
        options: &Options,
        story: impl FnOnce(&mut Self) -> Result<()>,
    ) -> Result<Report> {
        let started = Instant::now();
        let mut trial = Self::start(setup, options)?;
        trial.say(format_args!("{name}, seed {}, in {:?}", options.seed, trial.cluster.dir()));
        let played = trial.move_to_drives().and_then(|()| story(&mut trial));
        let error = played.and_then(|()| trial.calm()).err();
        let verdict = trial.judge.checker().verdict().clone();
        let passed = error.is_none() && verdict.is_clean();
        if !passed {
            trial.cluster.keep_logs();
        }
        Ok(Report {
            name: name.to_owned(),
            seed: options.seed,
            seconds: started.elapsed().as_secs(),
            passed,
            error: error.map(|error| format!("{error:#}")),
            lost_sectors: trial.lost_sectors(),
            injected: trial.injected,
            verdict,
        })
    }

    fn start(setup: Setup, options: &Options) -> Result<Self> {
        let builder = Cluster::builder(&options.binary)
            .hosts(setup.hosts)
            .drives(setup.drives)
            .flash_size(&setup.flash_bytes.to_string())
            .flash_latency(FLASH_LATENCY)
            .array_iops(setup.array_iops)
            .set("shards", &(1 + (options.seed % 3 + 1) % 3).to_string());
        let builder = match setup.short_array_deadline {
            true => builder.set("array_deadline", SHORT_ARRAY_DEADLINE),
            false => builder,
        };
        let builder = if setup.standbys { builder } else { builder.set("standbys", "0") };
        let builder = if setup.holds_dirty_data { builder.set("hold", "1h") } else { builder };
        let judge = Judge(Arc::new(Mutex::new(Checker::new(Duration::ZERO))));
        let cluster = if setup.netns { builder.netns() } else { builder }.up()?;
        let mut ceph = None;
        if setup.array.unwrap_or(options.array) == ArrayKind::Ceph {
            ceph.insert(Ceph::start_beside(&cluster.process("array")?)?)
                .limit_writes(setup.array_iops)?;
        }
        Ok(Self {
            disks: Vec::new(),
            ceph,
            cluster,
            rng: fastrand::Rng::with_seed(options.seed),
            options: Options { flash: options.flash.or(setup.flash), ..options.clone() },
            recorder: Recorder::new(judge.clone()),
            judge,
            attachments: 0,
            damage: faults::Damage::default(),
            injected: BTreeMap::new(),
        })
    }

    /// Tells the story on stderr, with times that match the daemons' logs.
    pub fn say(&self, what: impl fmt::Display) {
        eprintln!("{} {what}", self.recorder.now());
    }

    fn inject(&mut self, kind: &'static str, target: impl fmt::Display) {
        self.say(format_args!("{kind} {target}"));
        *self.injected.entry(kind).or_default() += 1;
    }

    /// Every disk.
    pub fn disks(&self) -> impl Iterator<Item = DiskId> + use<> {
        (0..self.disks.len()).map(DiskId)
    }

    /// Does `job` for these disks side by side.
    pub fn at_once(
        &self,
        disks: impl IntoIterator<Item = DiskId>,
        job: impl Fn(DiskId) -> Result<()> + Sync,
    ) -> Result<()> {
        std::thread::scope(|scope| {
            let job = &job;
            let threads: Vec<_> =
                disks.into_iter().map(|it| scope.spawn(move || job(it))).collect();
            let mut results = threads.into_iter().map(|thread| thread.join());
            results.try_for_each(|result| result.unwrap_or_else(|panic| resume_unwind(panic)))
        })
    }

    /// A disk's name.
    pub fn name(&self, disk: DiskId) -> Arc<str> {
        self.disks[disk.0].name.clone()
    }

    /// The VM that has the disk.
    pub fn vm(&mut self, disk: DiskId) -> &mut Vm {
        &mut self.disks[disk.0].vm
    }

    /// Where that VM runs.
    pub fn host(&self, disk: DiskId) -> String {
        self.disks[disk.0].vm.host.clone()
    }

    /// Lets the load run for a random time of at most `limit`.
    pub fn dawdle(&mut self, limit: Duration) {
        std::thread::sleep(limit.mul_f64(self.rng.f64()));
    }
}

impl fmt::Display for Report {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, seed, seconds, .. } = self;
        let result = if self.passed { "passed" } else { "FAILED" };
        writeln!(f, "{name}: {result} (seed {seed}, {seconds} s)")?;
        if let Some(error) = &self.error {
            writeln!(f, "stopped early: {error}")?;
        }
        let kinds: Vec<_> = self.injected.iter().map(|(kind, n)| format!("{n} {kind}")).collect();
        let total: u64 = self.injected.values().sum();
        writeln!(f, "{total} faults and moves injected: {}", kinds.join(", "))?;
        if self.lost_sectors > 0 {
            writeln!(f, "{} unsynced sectors were lost", self.lost_sectors)?;
        }
        self.verdict.fmt(f)
    }
}
