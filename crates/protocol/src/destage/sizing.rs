//! Whether a cluster can take a day's load, by running an average host of it through the scale model.
//!
//! The model has bad luck, so the answers are what an operator can count on.

use serde::Serialize;

use super::load::Load;
use super::luck::Luck;
use super::model::{Means, Model};
use crate::Tuning;
use crate::fullness::Fullness;

const DAY_SECONDS: f64 = 86_400.0;
/// The model runs at most so many days, and stops sooner once flash gets no fuller.
const MOST_DAYS: u32 = 28;
/// After so many of the model's steps at one pace, which at the peak log 20 times the flash, nothing changes.
const MOST_STEPS: u32 = 10_000;

/// A cluster and its load. All hosts are taken to be alike.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Sizing {
    /// How many hosts there are.
    pub hosts: f64,
    /// The flash of each.
    pub flash_bytes: f64,
    /// The size of its sectors.
    pub flash_sector_bytes: f64,
    /// How many hosts keep each write.
    pub copies: f64,
    /// What the array takes, from all hosts together.
    pub array_writes_per_second: f64,
    /// How much one of those writes may carry.
    pub operation_bytes: f64,
    /// What all guests together write at the peak.
    pub peak_writes_per_second: f64,
    /// The mean size of those writes.
    pub write_bytes: f64,
    /// The part of them, from 0 to 1, that is overwritten within minutes.
    pub overwritten: f64,
    /// How much of all disks the others land on.
    pub area_bytes: f64,
    /// The part of those that lands on the busiest tenth of that area.
    pub busiest_tenth: f64,
    /// How long the peak lasts each day.
    pub peak_seconds: f64,
    /// The load during the rest of the day, as a part of the peak's.
    pub off_peak: f64,
    /// The hosts' settings.
    #[serde(skip)]
    pub tuning: Tuning,
}

impl Sizing {
    /// How long the peak can last, from empty flash, until writers are slowed. `None` means for ever.
    pub fn seconds_from_empty(&self) -> Option<f64> {
        let seconds = |seed| {
            let mut model = self.model(seed);
            let fills = run(&mut model, 1.0, f64::INFINITY) >= Fullness::SLOW.fraction();
            fills.then(|| model.seconds())
        };
        (0..3).filter_map(seconds).reduce(f64::min)
    }

    /// How full the flash gets, from 0 to 1, if every day is like this. `None` if writers would be slowed.
    pub fn fullest(&self) -> Option<f64> {
        let (mut model, mut fullest) = (self.model(0), [0.0; 3]);
        for _ in 0..MOST_DAYS {
            let at_peak = run(&mut model, 1.0, self.peak_seconds);
            let today =
                run(&mut model, self.off_peak, DAY_SECONDS - self.peak_seconds).max(at_peak);
            if today >= Fullness::SLOW.fraction() {
                return None;
            }
            // A sweep can last for more than a day, so one day without a new high shows nothing.
            fullest = [fullest[1], fullest[2], today.max(fullest[2])];
            if fullest[0] == fullest[2] && model.live() < today / 4.0 {
                break;
            }
        }
        Some(fullest[2])
    }

    /// The longest that the peak could be every day, within a few percent, without slowing writers.
    pub fn longest_daily_peak_seconds(&self) -> f64 {
        let fits = |peak_seconds| Self { peak_seconds, ..*self }.fullest().is_some();
        let Some(from_empty) = self.seconds_from_empty() else { return DAY_SECONDS };
        let (mut short_enough, mut too_long) = (0.0, from_empty.min(DAY_SECONDS));
        for _ in 0..7 {
            let middle = f64::midpoint(short_enough, too_long);
            *if fits(middle) { &mut short_enough } else { &mut too_long } = middle;
        }
        short_enough
    }

    fn model(&self, seed: u64) -> Model {
        let writes = self.peak_writes_per_second / self.hosts;
        let records = (self.write_bytes / (32 << 10) as f64).ceil();
        let log_bytes = (self.write_bytes / records + 512.0) / self.flash_sector_bytes;
        let log_bytes = log_bytes.ceil() * self.flash_sector_bytes * records;
        let disk = |share: f64| Load {
            log_bytes_per_second: share * writes * log_bytes,
            runs_per_second: share * writes * (1.0 - self.overwritten),
            run_bytes: self.write_bytes,
            spread_bytes: self.area_bytes / self.hosts / 20.0,
            reach_bytes: self.operation_bytes,
            header_bytes: self.flash_sector_bytes,
            weight: 1.0,
        };
        let mut loads = vec![disk(self.busiest_tenth / 2.0); 2];
        loads.resize(20, disk((1.0 - self.busiest_tenth) / 18.0));
        let means = Means {
            log_capacity_bytes: self.flash_bytes / self.copies,
            array_writes_per_second: self.array_writes_per_second / self.hosts,
            seconds_between_stamps: self.tuning.stamp_interval.as_secs_f64(),
            relog_bytes_per_second: self.tuning.relog_bytes_per_second as f64,
            relog_age_limit_seconds: self.tuning.relog_age_limit.as_secs_f64(),
            hold_seconds: self.tuning.hold.as_secs_f64(),
        };
        Model::new(means, &loads, Luck::Bad, seed)
    }
}

/// Runs a part of the peak's load for a time, or until writers would be slowed. Returns how full flash got.
fn run(model: &mut Model, pace: f64, seconds: f64) -> f64 {
    let (end, mut fullest) = (model.seconds() + seconds, 0.0_f64);
    for _ in 0..MOST_STEPS {
        if model.seconds() >= end || fullest >= Fullness::SLOW.fraction() {
            break;
        }
        model.step(pace);
        fullest = fullest.max(Luck::Bad.held(model.held(), model.freed(), 0.0));
    }
    fullest
}
