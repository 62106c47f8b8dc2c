//! A scale model of one host's logs and sweeps, which runs hours of load in milliseconds.
//!
//! A trend cannot say when flash will be full, because destage speeds up as flash fills: more of the oldest
//! records have been overwritten by then, and each array write finds more dirty neighbours. The model shrinks
//! the flash, the disks and all rates by one factor, which keeps those densities and all times as they are.

use std::collections::{BTreeMap, VecDeque};

use super::load::Load;
use crate::fullness::Fullness;
use crate::volume::stamp::{MOST_UNSTAMPED_WRITES, WRITES_WORTH_A_STAMP};

/// Full flash holds about so many of the model's records. Chance then moves its results by about 1%.
const RECORDS: f64 = 12_000.0;
/// One step adds about so many.
const RECORDS_PER_STEP: f64 = 24.0;

/// What a host's disks share.
#[derive(Clone, Copy, Debug)]
pub struct Means {
    /// How much of their log would fill the flash, with the copies that come with it.
    pub log_capacity_bytes: f64,
    pub array_writes_per_second: f64,
    /// Swept log is freed at the next stamp, which comes after this long at the latest.
    pub seconds_between_stamps: f64,
    /// Unless space is short, a sweep starts no sooner than this after the last one did.
    pub hold_seconds: f64,
}

pub struct Model {
    means: Means,
    disks: Vec<Disk>,
    /// How many real writes each of the model's stands for.
    scale: f64,
    step_seconds: f64,
    seconds: f64,
    /// The array writes that may be made now.
    credit: f64,
    random: fastrand::Rng,
}

#[derive(Default)]
struct Disk {
    load: Load,
    /// The disk is a row of so many places, each the size of one run.
    places: u64,
    /// The number of the newest record of each dirty place.
    dirty: BTreeMap<u64, u64>,
    /// The place of each record from number `swept` on.
    log: VecDeque<u64>,
    swept: u64,
    freed: u64,
    stamped_at: f64,
    /// Real array writes, and not the model's.
    unstamped_writes: f64,
    /// The running sweep takes the records before this one, and has come as far as `reached`. It is zero
    /// between sweeps.
    due: u64,
    reached: u64,
    started_at: f64,
    arrivals: f64,
    /// Its place in the queue for the array.
    turn: f64,
}

impl Model {
    /// A host whose flash is empty. At least one of the loads must write.
    pub fn new(means: Means, loads: &[Load]) -> Self {
        let runs_per_second: f64 = loads.iter().map(|it| it.runs_per_second).sum();
        let bytes_per_second: f64 = loads.iter().map(|it| it.log_bytes_per_second).sum();
        let scale = means.log_capacity_bytes / bytes_per_second * runs_per_second / RECORDS;
        let disk = |load: &Load| Disk {
            load: *load,
            places: (load.spread_bytes / load.run_bytes / scale).ceil().max(1.0) as u64,
            ..Disk::default()
        };
        Self {
            means,
            disks: loads.iter().map(disk).collect(),
            scale,
            step_seconds: RECORDS_PER_STEP * scale / runs_per_second,
            seconds: 0.0,
            credit: 0.0,
            random: fastrand::Rng::with_seed(0),
        }
    }

    pub fn seconds(&self) -> f64 {
        self.seconds
    }

    /// The part of the flash that is held.
    pub fn held(&self) -> f64 {
        self.part_of_flash(|it| it.next() - it.freed)
    }

    /// The part of the flash that no sweep has passed.
    pub fn unswept(&self) -> f64 {
        self.part_of_flash(|it| it.next() - it.swept)
    }

    /// The part of the flash that dirty data takes, with its share of headers and overwrites.
    pub fn live(&self) -> f64 {
        self.part_of_flash(|it| it.dirty.len() as u64)
    }

    /// All that has been logged, as a multiple of the flash.
    pub fn logged(&self) -> f64 {
        self.part_of_flash(Disk::next)
    }

    fn part_of_flash(&self, records: impl Fn(&Disk) -> u64) -> f64 {
        let bytes = self.disks.iter().map(|it| records(it) as f64 * it.load.log_bytes_per_run());
        bytes.sum::<f64>() * self.scale / self.means.log_capacity_bytes
    }

    /// Lets a moment pass, in which guests write this part of their loads.
    pub fn step(&mut self, pace: f64) {
        let share = self.step_seconds / self.scale;
        self.seconds += self.step_seconds;
        for disk in &mut self.disks {
            disk.arrivals += disk.load.runs_per_second * pace * share;
            while disk.arrivals >= 1.0 {
                disk.arrivals -= 1.0;
                disk.append(self.random.u64(..disk.places));
            }
        }
        self.credit += self.means.array_writes_per_second * share;
        let is_short = self.unswept() >= Fullness::SHORT.fraction();
        let mut now = 0.0;
        while self.credit > 0.0 {
            let may_sweep = |it: &Disk| {
                is_short || it.due > 0 || self.seconds >= it.started_at + self.means.hold_seconds
            };
            let waiting = self.disks.iter_mut().filter(|it| !it.log.is_empty() && may_sweep(it));
            let Some(disk) = waiting.min_by(|a, b| a.turn.total_cmp(&b.turn)) else {
                self.credit = 0.0;
                break;
            };
            if disk.due == 0 {
                (disk.due, disk.reached, disk.started_at) = (disk.next(), 0, self.seconds);
            }
            let writes = if is_short { disk.sweep_oldest() } else { disk.sweep_on() };
            self.credit -= writes;
            disk.unstamped_writes += writes * self.scale;
            now = disk.turn;
            disk.turn += writes / disk.load.weight;
        }
        self.disks.iter_mut().for_each(|it| it.turn = it.turn.max(now));
        let most = if is_short { WRITES_WORTH_A_STAMP } else { MOST_UNSTAMPED_WRITES } as f64;
        for disk in &mut self.disks {
            let is_late = self.seconds >= disk.stamped_at + self.means.seconds_between_stamps;
            if is_late || disk.unstamped_writes >= most {
                (disk.freed, disk.stamped_at, disk.unstamped_writes) =
                    (disk.swept, self.seconds, 0.0);
            }
        }
    }
}

impl Disk {
    fn next(&self) -> u64 {
        self.swept + self.log.len() as u64
    }

    fn append(&mut self, place: u64) {
        self.dirty.insert(place, self.next());
        self.log.push_back(place);
    }

    /// One step of a sweep of the whole log. Returns how many array writes that took.
    fn sweep_on(&mut self) -> f64 {
        if let Some((&place, _)) = self.dirty.range(self.reached..).find(|it| *it.1 < self.due) {
            self.reached = place;
            return self.write_from(place);
        }
        self.log.drain(..(self.due - self.swept) as usize);
        (self.swept, self.due) = (self.due, 0);
        0.0
    }

    /// One step of a short sweep. Returns how many array writes that took.
    fn sweep_oldest(&mut self) -> f64 {
        let (place, record) = (self.log.pop_front().expect("the disk has a log"), self.swept);
        (self.swept, self.due) = (record + 1, 0);
        if self.dirty.get(&place) == Some(&record) { self.write_from(place) } else { 0.0 }
    }

    fn write_from(&mut self, start: u64) -> f64 {
        let runs = self.load.reach_bytes / self.load.run_bytes;
        let window = start..start + (runs.round() as u64).max(1);
        while let Some((&place, _)) = self.dirty.range(window.clone()).next() {
            self.dirty.remove(&place);
        }
        runs.recip().max(1.0)
    }
}
