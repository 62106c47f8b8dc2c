//! The conditions of one trial: the command line, a scenario's defaults, and sizes that follow.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use tandem_admin::units::format_size;

use crate::args::{Args, FrontEnd};
use crate::layout::Layout;
use crate::load::{Job, Pace, Seat};
use crate::scenario::Scenario;
use crate::workload::{MIN_DISK_BYTES, Shape, Turns, Workload, skew};

/// An average host at the fleet's peak.
pub const PEAK_WRITES_PER_SECOND: f64 = 8333.0;
/// An average host's share of the array.
pub const ARRAY_OPS_PER_SECOND: f64 = 625.0;

const MIB: u64 = 1 << 20;
const MIN_FLASH_BYTES: u64 = 512 * MIB;
const DIRTY_SHARE: f64 = 0.13;
/// A run should leave flash no fuller than this, well short of where writers are slowed.
const FULLEST: f64 = 0.7;
/// Mirrors are chosen for each disk, and disks are uneven, so a host may get more than its part.
const UNEVEN_MIRRORING: f64 = 1.05;
/// What is written from end to end, as a multiple of the dirty data to start with. Destage cleans
/// some of it meanwhile.
const PREWRITTEN_PER_DIRTY: f64 = 1.3;
/// The share of a disk that is kept for cold reads: of any disk, and of a small, prewritten one.
const COLD_SHARE: f64 = 0.125;
const PREWRITTEN_COLD_SHARE: f64 = 0.5;
/// Unless they are prewritten, each host's disks add up to this many times its flash, which keeps overwrites few.
const DISKS_PER_FLASH: f64 = 4.0;
/// Array files and ledgers together, as a multiple of the flash.
const REST_PER_FLASH: f64 = 0.4;
/// The same if the array gets only what destage writes within its budget.
const UNDRAINED_REST_PER_FLASH: f64 = 0.1;

/// The part of a disk that its bulk writes go round and round in.
const BULK_AREA_BYTES: u64 = 128 * MIB;

/// The most that a host starts with, if it is to survive another.
const SURVIVOR_DIRTY_BYTES: u64 = 512 * MIB;
/// A survivor has room for repair at this rate, which is twice the default.
const REPAIR_BYTES_PER_SECOND: f64 = 1e9;

/// The first host, in a scenario in which it dies with disks of its own.
#[derive(Clone, Copy)]
pub struct DoomedHost {
    pub disks: usize,
    pub dirty_bytes: u64,
}

/// What a scenario wants when the command line doesn't say.
#[derive(Clone, Copy)]
pub struct Defaults {
    pub workload: Workload,
    pub hosts: usize,
    /// `None` for every host.
    pub owners: Option<usize>,
    pub disks: usize,
    pub rate: f64,
    pub seconds: f64,
    pub dirty_bytes: Option<u64>,
    pub flash_bytes: Option<u64>,
}

pub const DEFAULTS: Defaults = Defaults {
    workload: Workload::Peak,
    hosts: 3,
    owners: None,
    disks: 21,
    rate: PEAK_WRITES_PER_SECOND,
    seconds: 5.0,
    dirty_bytes: None,
    flash_bytes: None,
};

#[derive(Clone)]
pub struct Plan<'a> {
    pub args: &'a Args,
    pub workload: Workload,
    pub shape: Shape,
    pub hosts: usize,
    pub owners: usize,
    pub disks: usize,
    pub even_hosts: bool,
    pub even_disks: bool,
    /// Writes a second for an average owner.
    pub rate: f64,
    pub seconds: f64,
    pub array_iops_per_host: f64,
    /// The busiest host's disks that write `--bulk`, by rank. If there are several, they take turns.
    pub bulk_writers: Vec<usize>,
    dirty_bytes: Option<u64>,
    flash_bytes: Option<u64>,
    doomed: Option<DoomedHost>,
}

impl<'a> Plan<'a> {
    pub fn new(args: &'a Args, defaults: Defaults) -> Result<Self> {
        let uris = args.uris.len();
        let hosts = args.hosts.map_or(if uris > 0 { 1 } else { defaults.hosts }, usize::from);
        let owners = args.owners.map(usize::from).or(defaults.owners).unwrap_or(hosts);
        ensure!((1..=hosts).contains(&owners), "this needs more hosts: raise --hosts");
        ensure!(uris.is_multiple_of(owners), "give each of the --hosts the same number of URIs");
        let seconds = args.duration.map_or(defaults.seconds, |span| span.as_secs_f64());
        ensure!(seconds > 0.0, "--duration must be more than zero");
        let workload = args.workload.unwrap_or(defaults.workload);
        let disks =
            if uris > 0 { uris / owners } else { args.disks.map_or(defaults.disks, usize::from) };
        Ok(Self {
            args,
            workload,
            shape: workload.shape(),
            hosts,
            owners,
            disks,
            bulk_writers: args.bulk.map(|_| disks - 1).into_iter().collect(),
            even_hosts: args.even,
            even_disks: false,
            rate: args.rate.map_or(defaults.rate, f64::from),
            seconds,
            array_iops_per_host: args.array_iops.map_or(ARRAY_OPS_PER_SECOND, f64::from),
            dirty_bytes: args.dirty.or(defaults.dirty_bytes),
            flash_bytes: args.flash_size.or(defaults.flash_bytes),
            doomed: None,
        })
    }

    pub fn warm_up_seconds(&self) -> f64 {
        (self.seconds / 4.0).min(0.5)
    }

    /// The flash that one write of average size takes on one host.
    pub fn record_bytes(&self) -> f64 {
        self.shape.mean_write_bytes() + self.args.flash_sector as f64
    }

    /// Each owner's load as a multiple of the mean, the busiest first.
    pub fn host_shares(&self) -> Vec<f64> {
        if self.even_hosts { vec![1.0; self.owners] } else { skew::hosts(self.owners) }
    }

    /// What the fullest host holds, its own and others', as a multiple of what an average owner
    /// writes.
    fn fullest_host(&self) -> f64 {
        let own = self.host_shares()[0];
        let mirrored = (self.owners as f64 - own) / (self.hosts - 1).max(1) as f64;
        (own + mirrored) * UNEVEN_MIRRORING
    }

    fn bulk_bytes_per_second(&self) -> f64 {
        self.args.bulk.map_or(0.0, f64::from) * 1e6
    }

    /// Any host may mirror all of the bulk writes, so each has room for them.
    pub fn flash_bytes(&self) -> u64 {
        let bulk_bytes = self.bulk_bytes_per_second() * (self.warm_up_seconds() + self.seconds);
        let room_for_bulk = ((bulk_bytes / FULLEST) as u64).next_multiple_of(64 * MIB);
        self.flash_bytes.unwrap_or(self.ordinary_flash_bytes() + room_for_bulk)
    }

    fn ordinary_flash_bytes(&self) -> u64 {
        self.flash_bytes.unwrap_or_else(|| {
            let writes = self.rate * (self.warm_up_seconds() + self.seconds);
            let run = self.fullest_host() * writes * self.record_bytes();
            let (log_per_dirty, least) = if self.shape.is_prewritten() {
                // The smallest disks are larger than their share.
                (1.05 * PREWRITTEN_PER_DIRTY, 2 * MIN_FLASH_BYTES)
            } else {
                // A little more is written than stays dirty, because some of it is overwritten.
                (1.1 * self.record_bytes() / self.shape.mean_write_bytes(), MIN_FLASH_BYTES)
            };
            let copies = if self.owners > 1 { 2.0 } else { 1.0 };
            let needed = match self.dirty_bytes {
                Some(bytes) => (run + copies * log_per_dirty * bytes as f64) / FULLEST,
                None => run / (FULLEST - copies * log_per_dirty * DIRTY_SHARE).max(0.1),
            };
            (needed as u64).max(least).next_multiple_of(64 * MIB)
        })
    }

    /// The dirty data to start with.
    pub fn dirty_bytes(&self) -> u64 {
        self.dirty_bytes.unwrap_or((self.ordinary_flash_bytes() as f64 * DIRTY_SHARE) as u64)
    }

    /// Doubles the flash, but not the dirty data, so that the other hosts can hold one host's share.
    /// In a full cache an open loop's requests wait without bound, whatever else is being measured.
    pub fn with_room_to_lose_a_flash(mut self) -> Self {
        self.dirty_bytes = Some(self.dirty_bytes());
        self.flash_bytes = Some(self.args.flash_size.unwrap_or(2 * self.flash_bytes()));
        self
    }

    /// Makes the first host one that will die, and puts every other at the mean load. The survivors'
    /// flash has room for their share of its log, for the repair, and for all the writes of the run.
    pub fn with_doomed_host(mut self, doomed: DoomedHost) -> Self {
        (self.even_hosts, self.doomed) = (true, Some(doomed));
        self.dirty_bytes = Some(SURVIVOR_DIRTY_BYTES.min(doomed.dirty_bytes));
        let survivors = (self.hosts - 1).max(1) as f64;
        let share = self.doomed_log_bytes(doomed) / survivors * UNEVEN_MIRRORING;
        let repair = share.min(REPAIR_BYTES_PER_SECOND * self.seconds);
        let load = 2.0 * self.hosts as f64 / survivors * self.own_log_bytes(self.seconds);
        let bytes = ((share + repair + load) / FULLEST) as u64;
        let needed = bytes.max(MIN_FLASH_BYTES).next_multiple_of(64 * MIB);
        self.flash_bytes = Some(self.args.flash_size.unwrap_or(needed));
        self
    }

    fn doomed_log_bytes(&self, doomed: DoomedHost) -> f64 {
        let header = if self.args.small_records { self.args.flash_sector } else { 64 };
        doomed.dirty_bytes as f64 * (1.0 + header as f64 / 4096.0)
    }

    /// The log of an average host, this long after the warm-up.
    fn own_log_bytes(&self, seconds: f64) -> f64 {
        let writes = self.rate * (self.warm_up_seconds() + seconds);
        self.dirty_bytes() as f64 * PREWRITTEN_PER_DIRTY + writes * self.record_bytes()
    }

    /// The flash of a host that will die. It has all of its own log, and none of the run's.
    pub fn doomed_flash_bytes(&self) -> Option<u64> {
        let bytes = (self.doomed_log_bytes(self.doomed?) + 2.0 * self.own_log_bytes(1.0)) / FULLEST;
        Some((bytes as u64).max(MIN_FLASH_BYTES).next_multiple_of(64 * MIB))
    }

    /// Megabytes a second for each host that outlives one. Each repaired byte is sent by one survivor and taken in
    /// by another.
    pub fn repair_rate(&self, bytes: u64, seconds: f64) -> f64 {
        bytes as f64 / 1e6 / seconds / (self.hosts - 1) as f64
    }

    /// Changes the rate, and keeps the flash that the present one needs.
    pub fn overloaded_by(mut self, factor: f64) -> Self {
        self.flash_bytes = Some(self.flash_bytes());
        self.rate *= factor;
        self
    }

    /// Shortens the run, if it must, until its cluster fits in its directories.
    pub fn fit_in_dirs(&mut self) -> Result<()> {
        let args = self.args;
        let rest = if args.no_drain { UNDRAINED_REST_PER_FLASH } else { REST_PER_FLASH };
        match &args.flash_dir {
            Some(dir) => self.fit_in(dir, 1.0).and_then(|()| self.fit_in(&args.dir, rest)),
            None => self.fit_in(&args.dir, 1.0 + rest),
        }
    }

    fn fit_in(&mut self, dir: &Path, space_per_flash: f64) -> Result<()> {
        let space_bytes = |plan: &Self| {
            let first = plan.doomed_flash_bytes().unwrap_or(plan.flash_bytes());
            ((first + plan.flash_bytes() * (plan.hosts as u64 - 1)) as f64 * space_per_flash) as u64
        };
        let room = room_bytes(dir)?;
        let (needed, asked) = (space_bytes(self), self.seconds);
        while space_bytes(self) > room {
            self.seconds *= 0.9;
            ensure!(
                self.seconds >= 0.5,
                "this run needs {} in {}, which has room for {}: make it smaller, or name another folder",
                format_size(needed),
                dir.display(),
                format_size(room)
            );
        }
        if self.seconds < asked {
            eprintln!("  there is only room for a run of {:.1} s", self.seconds);
        }
        Ok(())
    }

    /// Every disk, host by host. A disk's size follows its load, so all are equally dirty.
    pub fn seats(&self) -> Vec<Seat> {
        let shares = |disks| match self.even_disks {
            true => vec![1.0 / disks as f64; disks],
            false => skew::disks(disks),
        };
        let (host_bytes, cold_share) = if self.shape.is_prewritten() {
            let written_bytes = self.dirty_bytes() as f64 * PREWRITTEN_PER_DIRTY;
            (written_bytes / (1.0 - PREWRITTEN_COLD_SHARE), PREWRITTEN_COLD_SHARE)
        } else {
            (self.ordinary_flash_bytes() as f64 * DISKS_PER_FLASH, COLD_SHARE)
        };
        let mut seats = Vec::new();
        for (host, host_share) in self.host_shares().into_iter().enumerate() {
            // A doomed host's disks have, on average, the load of any other disk.
            let (disks, host_share, host_bytes) = match self.doomed.filter(|_| host == 0) {
                Some(DoomedHost { disks, dirty_bytes }) => (
                    shares(disks),
                    disks as f64 / self.disks as f64,
                    dirty_bytes as f64 / (1.0 - cold_share),
                ),
                None => (shares(self.disks), host_share, host_bytes),
            };
            let bulk_bytes =
                if host == 0 && self.args.bulk.is_some() { BULK_AREA_BYTES } else { 0 };
            seats.extend(disks.iter().enumerate().map(|(rank, disk_share)| Seat {
                name: format!("{}-d{}", host_name(host), rank + 1),
                host,
                rank,
                share: host_share * disk_share,
                size_bytes: ((host_bytes * disk_share) as u64).max(MIN_DISK_BYTES) / MIB * MIB
                    + bulk_bytes,
                cold_share,
                bulk_bytes,
            }));
        }
        seats
    }

    /// A disk's part of the open-loop load.
    pub fn job(&self, seat: &Seat) -> Job {
        let writes_per_second = self.rate * seat.share;
        let place = self.bulk_writers.iter().position(|rank| (seat.host, seat.rank) == (0, *rank));
        let pace = place.map_or(Pace::Open { writes_per_second }, |place| {
            // The warm-up takes the first turn, which goes to the last disk.
            let disks = self.bulk_writers.len();
            let bytes_per_second = self.bulk_bytes_per_second();
            let turns = Turns { place: (place + 1) % disks, disks, bytes_per_second };
            Pace::OpenWithBulk { writes_per_second, turns }
        });
        Job { shape: self.shape, pace }
    }

    pub fn layout(&self) -> Result<Layout> {
        let threads = self.args.threads.unwrap_or_else(|| self.generator_threads()).max(1);
        if self.args.scenario == Scenario::Site {
            return Ok(Layout::without_hosts(self.args.machine_cores(), threads));
        }
        // Whatever serves URIs has not been told to keep off the generator's cores.
        let cores = self.args.build.cores.or((!self.args.uris.is_empty()).then_some(0));
        Layout::new(self.args.machine_cores(), self.hosts, cores, self.args.flash_io(), threads)
    }

    /// One for each owner, or as many as keep each mostly idle: a burst queues in a thread long
    /// before it is busy on average.
    fn generator_threads(&self) -> usize {
        const SECONDS_PER_BYTE: f64 = 0.2e-9;
        // A system call for each send and each poll holds up the thread's other guests.
        let (seconds_per_request, most_busy) = match self.args.front_end() {
            FrontEnd::Vhost => (1.2e-6, 0.3),
            FrontEnd::Nbd => (6e-6, 0.04),
        };
        let requests = self.rate * self.owners as f64 * self.shape.requests_per_write();
        let bytes = requests * self.shape.mean_write_bytes() + self.bulk_bytes_per_second();
        let work = requests * seconds_per_request + bytes * SECONDS_PER_BYTE;
        ((work / most_busy).ceil() as usize).clamp(self.owners.min(8), 4 * self.owners)
    }
}

/// A host's name in a local cluster.
pub fn host_name(host: usize) -> String {
    format!("h{}", host + 1)
}

pub fn is_in_memory(dir: &Path) -> bool {
    rustix::fs::statfs(dir).is_ok_and(|stats| stats.f_type == libc::TMPFS_MAGIC)
}

fn room_bytes(dir: &Path) -> Result<u64> {
    let stats = rustix::fs::statvfs(dir).with_context(|| format!("can't use {}", dir.display()))?;
    let mut free = stats.f_bavail * stats.f_frsize;
    if is_in_memory(dir) {
        free = free.min(crate::subject::usage::kib_field("/proc/meminfo", "MemAvailable:")?);
    }
    Ok(free / 10 * 9)
}
