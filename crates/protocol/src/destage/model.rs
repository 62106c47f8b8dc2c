//! A scale model of one host's logs and sweeps, which runs hours of load in milliseconds.
//!
//! A trend cannot say when flash will be full, because destage speeds up as flash fills: more of the oldest
//! records have been overwritten by then, and each array write finds more dirty neighbours. The model shrinks
//! the flash, the disks and all rates by one factor, which keeps those densities and all times as they are.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tandem_log::SECTOR_BYTES;
use tandem_log::record::BLOCK_BYTES;

use super::load::Load;
use super::luck::Luck;
use super::relog::{Lap, MOST_RELOGS, Relogs};
use super::sweeps::{LEAST_SHARE, is_stamp_missed};
use crate::fullness::Fullness;
use crate::volume::stamp::{MOST_UNSTAMPED_WRITES, WRITES_WORTH_A_STAMP};

/// Full flash holds about so many of the model's records. Chance then moves its results by about 1%.
const RECORDS: f64 = 12_000.0;
/// One step adds about so many.
const RECORDS_PER_STEP: f64 = 24.0;
const WRITES_IN_A_STAMP: f64 = 2.0;

/// What a host's disks share.
#[derive(Clone, Copy, Debug)]
pub struct Means {
    /// How much of their log would fill the flash, with the copies that come with it.
    pub log_capacity_bytes: f64,
    pub array_writes_per_second: f64,
    /// Swept log is freed at the next stamp, which comes after this long at the latest.
    pub seconds_between_stamps: f64,
    /// Unless space is short, data waits this long for a sweep.
    pub hold_seconds: f64,
    pub relog_bytes_per_second: f64,
    pub relog_age_limit_seconds: f64,
}

pub struct Model {
    means: Means,
    luck: Luck,
    disks: Vec<Disk>,
    /// How many real writes each of the model's stands for.
    scale: f64,
    step_seconds: f64,
    seconds: f64,
    /// The array writes that may be made now.
    credit: f64,
    /// The bytes that may be logged again now.
    relog_credit: f64,
    random: fastrand::Rng,
}

#[derive(Default)]
struct Disk {
    load: Load,
    /// The disk is a row of so many places, each the size of one run.
    places: u64,
    /// The number of the newest record of each dirty place.
    dirty: BTreeMap<u64, u64>,
    /// The records from number `swept` on.
    log: VecDeque<Record>,
    relogs: Relogs,
    scale: u32,
    swept: u64,
    unswept_bytes: f64,
    unstamped_bytes: f64,
    /// How many runs the guest has written.
    written: u64,
    stamped_at: f64,
    /// Real array writes, and not the model's.
    unstamped_writes: f64,
    /// The running sweep takes the records before this one, and has come as far as `reached`. It is zero
    /// between sweeps.
    due: u64,
    reached: u64,
    arrivals: f64,
    /// Its place in the queue for the array.
    turn: f64,
}

#[derive(Clone, Copy)]
struct Record {
    place: u64,
    relogs: u8,
    born: f64,
    appended: f64,
}

impl Model {
    /// A host whose flash is empty. At least one of the loads must write.
    pub fn new(means: Means, loads: &[Load], luck: Luck, seed: u64) -> Self {
        let runs_per_second: f64 = loads.iter().map(|it| it.runs_per_second).sum();
        let bytes_per_second: f64 = loads.iter().map(|it| it.log_bytes_per_second).sum();
        let scale = means.log_capacity_bytes / bytes_per_second * runs_per_second / RECORDS;
        let disk = |load: &Load| Disk {
            load: *load,
            scale: scale.round() as u32,
            places: (load.spread_bytes / load.run_bytes / scale).ceil().max(1.0) as u64,
            ..Disk::default()
        };
        Self {
            means,
            luck,
            disks: loads.iter().map(disk).collect(),
            scale,
            step_seconds: RECORDS_PER_STEP * scale / runs_per_second,
            seconds: 0.0,
            credit: 0.0,
            relog_credit: 0.0,
            random: fastrand::Rng::with_seed(seed),
        }
    }

    pub fn seconds(&self) -> f64 {
        self.seconds
    }

    /// The part of the flash that is held.
    pub fn held(&self) -> f64 {
        self.part_of_flash(|it| it.unswept_bytes + it.unstamped_bytes)
    }

    /// The part of the flash that no sweep has passed.
    pub fn unswept(&self) -> f64 {
        self.part_of_flash(|it| it.unswept_bytes)
    }

    /// The part of the flash that dirty data takes, with its share of headers and overwrites.
    pub fn live(&self) -> f64 {
        self.part_of_flash(|it| it.dirty.len() as f64 * it.load.log_bytes_per_run())
    }

    /// All that guests have logged, as a multiple of the flash.
    pub fn logged(&self) -> f64 {
        self.part_of_flash(|it| it.written as f64 * it.load.log_bytes_per_run())
    }

    /// All that has been freed, less the copies that were made, as a multiple of the flash.
    pub fn freed(&self) -> f64 {
        self.logged() - self.held()
    }

    fn part_of_flash(&self, bytes: impl Fn(&Disk) -> f64) -> f64 {
        self.disks.iter().map(bytes).sum::<f64>() * self.scale / self.means.log_capacity_bytes
    }

    /// Lets a moment pass, in which guests write this part of their loads.
    pub fn step(&mut self, pace: f64) {
        let share = self.step_seconds / self.scale;
        self.seconds += self.step_seconds;
        for disk in &mut self.disks {
            disk.arrivals += disk.load.runs_per_second * pace * share;
            while disk.arrivals >= 1.0 {
                (disk.arrivals, disk.written) = (disk.arrivals - 1.0, disk.written + 1);
                let (place, born) = (self.random.u64(..disk.places), self.seconds);
                disk.append(Record { place, relogs: 0, born, appended: born });
            }
        }
        let writes_per_second =
            self.luck.array_writes_per_second(self.means.array_writes_per_second);
        self.credit += writes_per_second * share;
        let is_short = self.unswept() >= Fullness::SHORT.fraction();
        // Pressure is looked at once in a step, so one step must not add many copies.
        let most = self.means.log_capacity_bytes / self.scale / 200.0;
        self.relog_credit =
            self.relog_credit.min(0.0) + most.min(self.means.relog_bytes_per_second * share);
        let pressure = Fullness((self.held() * 1000.0) as u16);
        let mean_bytes =
            self.disks.iter().map(|it| it.unswept_bytes).sum::<f64>() / self.disks.len() as f64;
        let mut now = 0.0;
        while self.credit > 0.0 {
            let may_sweep = |it: &Disk| {
                is_short
                    || it.due > 0
                    || self.seconds >= it.log[0].appended + self.means.hold_seconds
            };
            let waiting = self.disks.iter_mut().filter(|it| !it.log.is_empty() && may_sweep(it));
            let Some(disk) = waiting.min_by(|a, b| a.turn.total_cmp(&b.turn)) else {
                self.credit = 0.0;
                break;
            };
            if disk.due == 0 {
                (disk.due, disk.reached) = (disk.next(), 0);
            }
            let writes = match is_short {
                true => disk.sweep_oldest(
                    self.seconds,
                    pressure,
                    self.luck,
                    &self.means,
                    &mut self.relog_credit,
                ),
                false => disk.sweep_on(),
            };
            let size =
                if is_short { (disk.unswept_bytes / mean_bytes).max(LEAST_SHARE) } else { 1.0 };
            self.credit -= writes;
            disk.unstamped_writes += writes * self.scale;
            now = disk.turn;
            disk.turn += writes / self.luck.share(size, writes_per_second) / disk.load.weight;
        }
        self.disks.iter_mut().for_each(|it| it.turn = it.turn.max(now));
        self.stamp(is_short, pressure);
    }

    fn stamp(&mut self, is_short: bool, pressure: Fullness) {
        let unstamped = Fullness((self.part_of_flash(|it| it.unstamped_bytes) * 1000.0) as u16);
        let mean_bytes =
            self.disks.iter().map(|it| it.unstamped_bytes).sum::<f64>() / self.disks.len() as f64;
        let most = if is_short { WRITES_WORTH_A_STAMP } else { MOST_UNSTAMPED_WRITES } as f64;
        for disk in &mut self.disks {
            let is_late = self.seconds >= disk.stamped_at + self.means.seconds_between_stamps;
            let is_missed =
                is_stamp_missed(pressure, unstamped) && disk.unstamped_bytes >= mean_bytes;
            if is_late || is_missed || disk.unstamped_writes >= most {
                // The measured rate of writes already allows for stamps that come on time.
                self.credit -= if is_late { 0.0 } else { WRITES_IN_A_STAMP / self.scale };

                (disk.unstamped_bytes, disk.stamped_at, disk.unstamped_writes) =
                    (0.0, self.seconds, 0.0);
            }
        }
    }
}

impl Disk {
    fn next(&self) -> u64 {
        self.swept + self.log.len() as u64
    }

    fn append(&mut self, record: Record) {
        self.dirty.insert(record.place, self.next());
        self.log.push_back(record);
        self.unswept_bytes += self.bytes_of(record);
    }

    /// One step of a sweep of the whole log. Returns how many array writes that took.
    fn sweep_on(&mut self) -> f64 {
        if let Some((&place, _)) = self.dirty.range(self.reached..).find(|it| *it.1 < self.due) {
            self.reached = place;
            return self.write_from(place);
        }
        while self.swept < self.due {
            self.pass_oldest();
        }
        self.due = 0;
        0.0
    }

    /// One step of a short sweep. Returns how many array writes that took.
    fn sweep_oldest(
        &mut self,
        now: f64,
        pressure: Fullness,
        luck: Luck,
        means: &Means,
        relog_credit: &mut f64,
    ) -> f64 {
        let (record, number) = self.pass_oldest();
        self.due = 0;
        if self.dirty.get(&record.place) != Some(&number) {
            return 0.0;
        }
        let (runs, start) = self.aim(record.place);
        let Load { run_bytes, reach_bytes, .. } = self.load;
        let [gain, reach] =
            [runs as f64 * run_bytes, reach_bytes].map(|it| it as u64 / SECTOR_BYTES);
        let live = luck.live_part(self.live_part());
        let is_young = record.relogs < MOST_RELOGS
            && 2.0 * now - record.born - record.appended < means.relog_age_limit_seconds;
        let took = Duration::try_from_secs_f64(now - record.appended).unwrap_or(Duration::MAX);
        if is_young
            && *relog_credit > 0.0
            && self.relogs.pays(luck.gain(gain), reach, Lap { took, live, pressure })
        {
            *relog_credit -= self.load.copy_bytes();
            self.append(Record { relogs: record.relogs + 1, appended: now, ..record });
            return 0.0;
        }
        self.relogs.note_writes(gain, self.scale);
        self.write_from(start)
    }

    /// The most dirty places that a write can cover along with this one, and where that write starts.
    fn aim(&self, place: u64) -> (usize, u64) {
        let reach = self.places_in_reach();
        let near = self.dirty.range((place + 1).saturating_sub(reach)..place + reach);
        let near: Vec<u64> = near.map(|it| *it.0).collect();
        let starts = near.iter().copied().enumerate().take_while(|(_, start)| *start <= place);
        let windows =
            starts.map(|(at, start)| (near.partition_point(|it| *it < start + reach) - at, start));
        windows.max().expect("the place is dirty")
    }

    /// As an owner reckons it, in records of one block.
    fn live_part(&self) -> f64 {
        let dirty_bytes = self.dirty.len() as f64 * self.load.run_bytes;
        dirty_bytes * (1.0 + self.load.header_bytes / BLOCK_BYTES as f64) / self.unswept_bytes
    }

    fn places_in_reach(&self) -> u64 {
        ((self.load.reach_bytes / self.load.run_bytes).round() as u64).max(1)
    }

    fn bytes_of(&self, record: Record) -> f64 {
        if record.relogs == 0 { self.load.log_bytes_per_run() } else { self.load.copy_bytes() }
    }

    /// Passes the oldest record, and returns it with its number.
    fn pass_oldest(&mut self) -> (Record, u64) {
        let record = self.log.pop_front().expect("the disk has a log");
        self.swept += 1;
        self.unswept_bytes -= self.bytes_of(record);
        self.unstamped_bytes += self.bytes_of(record);
        (record, self.swept - 1)
    }

    fn write_from(&mut self, start: u64) -> f64 {
        let window = start..start + self.places_in_reach();
        while let Some((&place, _)) = self.dirty.range(window.clone()).next() {
            self.dirty.remove(&place);
        }
        (self.load.run_bytes / self.load.reach_bytes).max(1.0)
    }
}
