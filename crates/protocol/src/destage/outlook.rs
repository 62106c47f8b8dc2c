//! When a host's flash will be full, by running its disks' loads through the model.

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::load::Load;
use super::luck::Luck;
use super::model::{Means, Model};
use crate::fullness::Fullness;
use crate::units::FORECASTS_AGREE;
use crate::{Cause, DiskReport, HostReport, MAX_ARRAY_BYTES};

/// With less of the held flash than this in its own logs, a host is mostly a mirror. It cannot model other
/// hosts' disks, and keeps to its trend.
const LEAST_OWN_PART: f64 = 0.2;
/// A trend can be too long by this factor, and too short by any.
const TREND_ERRS_BY: f64 = 2.0;
/// Where the runs disagree, flash may linger just below the limit for so many times the longest of them.
const LINGERING: f64 = 2.0;
/// If the model frees this part of what guests log, the real flash may level off.
const NEARLY_ALL: f64 = 0.9;
/// The model looks ahead until it has logged so many times the flash. Beyond that, its own trend is followed.
const HORIZON: f64 = 6.0;
/// If dirty data grows by less than this part of the flash in the second half of that, it has levelled off.
const LEAST_GROWTH: f64 = 0.03;

/// What the forecast of time to full needs to know of one disk.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Outlook {
    /// Its recent writes, if it has had any.
    pub load: Option<Load>,
    /// Its recent share of the array.
    pub array_writes_per_second: f64,
    /// The part of its log that has been swept, and waits for a stamp.
    pub unstamped_bytes: u64,
    /// How long it may wait for one.
    pub seconds_between_stamps: f64,
    /// How long its dirty data waits for a sweep.
    pub hold_seconds: f64,
    /// How fast its host may log data again.
    pub relog_bytes_per_second: f64,
    /// How old that data may get.
    pub relog_age_limit_seconds: f64,
    /// How full the fullest thing is that its writes use up, from 0 to 1.
    pub pressure: f64,
    /// How much fuller its host's flash has been in the last minute, as a part of that flash.
    #[serde(default)]
    pub dip: f64,
}

/// Replaces the trends in the report of a host that is filling with the earliest and latest times that the
/// model gives.
pub fn forecast_filling(report: &mut HostReport, has_registry: bool) {
    // The trend counts what sweeps have written as freed, which takes the registry.
    if let Some(seconds) = report.seconds_to_full_without_freeing.filter(|_| !has_registry) {
        let trend = report.seconds_to_full.replace(seconds).filter(|it| *it > 0.0);
        for disk in report.disks.iter_mut().filter_map(|it| it.figures.as_mut()) {
            let share = disk.seconds_to_full.zip(trend).map_or(1.0, |(own, all)| own / all);
            disk.seconds_to_full = Some(share * seconds);
        }
    }
    // The model frees whatever it sweeps, and shares the array among all disks.
    let lacks_array =
        |it: &DiskReport| it.slow.iter().any(|it| it.cause == Cause::ArrayUnreachable);
    let is_modelled = has_registry && !report.disks.iter().any(lacks_array)
        || report.disks.iter().all(lacks_array);
    let fullness = report.held_bytes as f64 / report.flash_bytes as f64;
    // Much can turn on whether a long sweep ends just before sweeps become short, so runs are repeated.
    let lucks = [Luck::Bad, Luck::Bad, Luck::Good, Luck::Good].into_iter().zip(0..);
    let run = |(luck, seed)| {
        report.seconds_to_full.filter(|_| is_modelled).and_then(|_| Growth::of(report, luck, seed))
    };
    let runs: Vec<_> = lucks.map(run).collect();
    let bounds = |trend: Option<f64>, fullness: f64| {
        let times = runs.iter().map(|run| match run {
            Some(run) => [run.seconds_to_slow_from(fullness); 2],
            None => [trend.map(|it| it / TREND_ERRS_BY), None],
        });
        let times = times.flatten().map(|it| it.unwrap_or(f64::INFINITY));
        let (soonest, latest) =
            (times.clone().fold(f64::INFINITY, f64::min), times.fold(0.0, f64::max));
        let doubt = if latest <= soonest * FORECASTS_AGREE { 1.0 } else { LINGERING };
        [soonest, latest * doubt].map(|time| time.is_finite().then_some(time))
    };
    [report.seconds_to_full, report.seconds_to_full_at_most] =
        bounds(report.seconds_to_full, fullness);
    for disk in report.disks.iter_mut().filter_map(|it| it.figures.as_mut()) {
        [disk.seconds_to_full, disk.seconds_to_full_at_most] =
            bounds(disk.seconds_to_full, disk.outlook.pressure.max(fullness));
    }
}

/// The smallest size of an array operation with which a host's flash would last twice as long as it will
/// with `operation_bytes`, if there is one. The report must have its forecasts.
pub fn better_operation_bytes(report: &HostReport, operation_bytes: u64) -> Option<u64> {
    let seconds = report.seconds_to_full.filter(|it| *it > 0.0)?;
    let lasts_twice = |bytes: &u64| {
        let mut report = report.clone();
        let disks = report.disks.iter_mut().filter_map(|it| it.figures.as_mut());
        // A disk whose gaps cannot be read from the array does not use the reach that it has.
        let loads = disks.filter_map(|it| it.outlook.load.as_mut());
        for load in loads.filter(|it| it.reach_bytes >= operation_bytes as f64) {
            load.reach_bytes = *bytes as f64;
        }
        forecast_filling(&mut report, true);
        report.seconds_to_full.is_none_or(|it| it >= 2.0 * seconds)
    };
    (1..).map(|it| operation_bytes << it).take_while(|it| *it <= MAX_ARRAY_BYTES).find(lasts_twice)
}

/// When the logs will first reach each multiple of their present size.
struct Growth {
    /// Each multiple, and the seconds from now.
    peaks: Vec<(f64, f64)>,
    /// How fast the multiple grows after the last of those, if it does.
    then_per_second: Option<f64>,
}

impl Growth {
    fn of(report: &HostReport, luck: Luck, seed: u64) -> Option<Self> {
        let disks = || report.disks.iter().filter_map(|it| it.figures.as_ref());
        let log_bytes = disks().map(|it| it.log_bytes).sum::<u64>() as f64;
        let largest = disks().max_by_key(|it| it.log_bytes)?.outlook;
        let held = largest.pressure.max(report.held_bytes as f64 / report.flash_bytes as f64);
        let written = || disks().filter_map(|it| Some((it, it.outlook.load?)));
        let loads: Vec<_> = written().map(|(_, load)| load).collect();
        let is_mirror = log_bytes <= report.held_bytes as f64 * LEAST_OWN_PART;
        if is_mirror || loads.is_empty() || held >= Fullness::SLOW.fraction() {
            return None;
        }
        let capacity = log_bytes / held;
        let sum = |of: fn(&Load) -> f64| loads.iter().map(of).sum::<f64>();
        let even =
            sum(|it| it.runs_per_second * it.copy_bytes()) / sum(|it| it.log_bytes_per_second);
        // What a write-through disk takes of the array frees no flash.
        let logging = disks().filter(|it| it.log_bytes > 0 || it.outlook.load.is_some());
        let array_writes: f64 = logging.map(|it| it.outlook.array_writes_per_second).sum();
        let means = Means {
            log_capacity_bytes: capacity,
            array_writes_per_second: array_writes * luck.worth_of_a_write(1.0 - even),
            seconds_between_stamps: largest.seconds_between_stamps,
            relog_bytes_per_second: largest.relog_bytes_per_second,
            relog_age_limit_seconds: largest.relog_age_limit_seconds,
            hold_seconds: largest.hold_seconds,
        };
        let unstamped = disks().map(|it| it.outlook.unstamped_bytes).sum::<u64>() as f64 / capacity;
        let live_bytes = written().map(|(disk, load)| {
            disk.dirty_bytes.unwrap_or(0) as f64 / load.run_bytes * load.log_bytes_per_run()
        });
        let live = live_bytes.sum::<f64>() / capacity;

        let mut model = Model::new(means, &loads, luck, seed);
        let goal = progress(held - unstamped, live);
        while progress(model.unswept(), model.live()) < goal && model.logged() < HORIZON {
            model.step(1.0);
        }
        // A host that is far fuller than the model ever gets is not as the model takes it to be.
        if held >= Fullness::NEARLY_SLOW.fraction() && model.logged() >= HORIZON {
            return None;
        }
        // Short sweeps free flash in waves that the model lacks, and the next crest may be as high as the last.
        let is_in_waves = held >= Fullness::SHORT.fraction();
        Some(Self::ahead_of(model, luck, held, if is_in_waves { largest.dip } else { 0.0 }))
    }

    fn ahead_of(mut model: Model, luck: Luck, held: f64, dip: f64) -> Self {
        let (start, logged, freed) = (model.seconds(), model.logged(), model.freed());
        // The model is as dirty as the host, but may not be as full. Luck decides which of them counts.
        let gap = held - model.held();
        let gap = if luck == Luck::Bad { gap.max(0.0) } else { gap.min(0.0) };
        let (mut peaks, mut highest, mut halfway) = (vec![(1.0, 0.0)], held, (model.live(), start));
        while highest < Fullness::STOP.fraction() && model.logged() < logged + HORIZON {
            model.step(1.0);
            let (more_logged, more_freed) = (model.logged() - logged, model.freed() - freed);
            if luck == Luck::Good && more_freed > more_logged.max(1.0) * NEARLY_ALL {
                return Self { peaks, then_per_second: None };
            }
            let level = luck.held(model.held() + gap, more_freed, dip);
            if level > highest {
                highest = level;
                peaks.push((highest / held, luck.seconds(model.seconds() - start)));
            }
            if model.logged() < logged + HORIZON / 2.0 {
                halfway = (model.live(), model.seconds());
            }
        }
        let (gain, seconds) = (model.live() - halfway.0, model.seconds() - halfway.1);
        Self { peaks, then_per_second: (gain >= LEAST_GROWTH).then(|| gain / held / seconds) }
    }

    /// How long something that is now this full, and grows with the logs, takes to slow writers.
    fn seconds_to_slow_from(&self, fullness: f64) -> Option<f64> {
        let multiple = Fullness::SLOW.fraction() / fullness;
        match self.peaks.iter().find(|(reached, _)| *reached >= multiple) {
            Some((_, seconds)) => Some(*seconds),
            None => {
                let (reached, seconds) = self.peaks.last()?;
                Some(seconds + (multiple - reached) / self.then_per_second?)
            }
        }
    }
}

/// How far a host has come on its way to full. While sweeps are whole, the log is a sawtooth and dirty data
/// grows steadily. Once they are short, dirty data levels off sooner than the log does.
fn progress(unswept: f64, live: f64) -> f64 {
    live + 16.0 * (unswept - Fullness::SHORT.fraction()).max(0.0)
}
