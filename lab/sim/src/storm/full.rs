//! The peak fills the flash, and goes on.

use super::fleet::{Fleet, PEAK_WRITES_PER_SECOND};
use super::load::Shape;
use super::report::Goal::{AtLeast, AtMost};
use super::report::mean;
use crate::{Verdict, ms};

const SLOWED_PERCENT: f64 = 80.0;
const DAYS: usize = 7;
const DAILY_PEAK_HOURS: f64 = 4.0;
const OFF_PEAK: f64 = 0.1;

impl Fleet {
    /// The peak lasts so long at full size. Its second half is measured.
    pub fn full(&mut self, shape: Shape, hours: f64) -> Verdict {
        self.set_load(self.habits(shape, PEAK_WRITES_PER_SECOND));
        self.begin_watch();
        self.watch_hours(hours / 2.0)?;
        let (before, halfway) = (self.work_done()?, self.report.samples.len());
        let oldest_hours = self.watch_hours(hours / 2.0)?;
        let after = self.work_done()?;
        let [writes, operations, for_data, drive_writes] =
            [0, 1, 2, 3].map(|at| after[at] - before[at]);

        let report = &mut self.report;
        let settled = report.samples[halfway..].to_vec();
        let slowed = report.samples.iter().find(|it| it.most_full_percent >= SLOWED_PERCENT);
        let lasted = slowed.map_or(hours, |it| it.full_size_seconds / 3600.0);
        report.note("hours of peak until writers are slowed", lasted);
        report.note("guest writes for each array operation", writes / operations);
        // Segments do not shrink with the rest, so sweeps and their stamps are far more frequent than at full size.
        report.note("guest writes for each operation that carries data", writes / for_data);
        report.note(
            "writes a second for a host",
            mean(settled.iter().map(|it| it.writes_per_host_second)),
        );
        report.judge(
            "array busy, %",
            mean(settled.iter().map(|it| it.array_busy_percent)),
            AtLeast(90.0),
        );
        report.judge("fullest host, %", report.highest(|it| it.most_full_percent), AtMost(88.0));
        let stall = self.watch.longest_stall(|_| true).as_secs_f64();
        report.judge("longest that any disk made no progress, s", stall, AtMost(1.0));
        report.note("oldest dirty data, hours", oldest_hours);
        report.note("drive writes a day", drive_writes * 48.0 / hours);
        self.measure_drain()
    }

    /// A week with four hours of peak each day, and a tenth of that load otherwise.
    pub fn week(&mut self, shape: Shape) -> Verdict {
        self.set_load(self.habits(shape, PEAK_WRITES_PER_SECOND));
        self.begin_watch();
        let mut oldest_hours: f64 = 0.0;
        let day = [(1.0, DAILY_PEAK_HOURS), (OFF_PEAK, 24.0 - DAILY_PEAK_HOURS)];
        for (part, hours) in day.repeat(DAYS) {
            self.set_load(self.habits(shape, part * PEAK_WRITES_PER_SECOND));
            oldest_hours = oldest_hours.max(self.watch_hours(hours)?);
        }
        let [.., drive_writes] = self.work_done()?;
        let report = &mut self.report;
        report.note("fullest host, %", report.highest(|it| it.most_full_percent));
        report.note("oldest dirty data, hours", oldest_hours);
        report.note("drive writes a day", drive_writes / DAYS as f64);
        Ok(())
    }

    /// Lets so many hours pass at full size. Returns the highest age of dirty data meanwhile, in hours too.
    fn watch_hours(&mut self, hours: f64) -> Verdict<f64> {
        let (haste, mut oldest) = (self.report.scale.haste(), 0.0);
        for _ in 0..(hours * 3600.0 / haste / 0.12).round() as u64 {
            self.watch_for(ms(120))?;
            let disks = self.watch.disks.values().filter_map(|it| it.figures.as_ref());
            oldest = disks.filter_map(|it| it.dirty_age_seconds).fold(oldest, f64::max);
        }
        Ok(oldest * haste / 3600.0)
    }

    /// Guests' writes, the array's operations, those of them that carry data, and how often an average
    /// host has written all its flash.
    fn work_done(&mut self) -> Verdict<[f64; 4]> {
        let mut drive_writes = Vec::new();
        for node in self.world.layout.nodes() {
            let host = self.world.report(node)?.expect("no host dies in this storm");
            drive_writes.push(host.counters.flash_written_bytes as f64 / host.flash_bytes as f64);
        }
        let (writes, totals) = (self.watch.writes().count(), self.world.totals());
        let disks = self.watch.disks.values().filter_map(|it| it.figures.as_ref());
        let for_data = disks.map(|it| it.array_write_ops as f64).sum();
        Ok([writes as f64, totals.array_write_ops as f64, for_data, mean(drive_writes.into_iter())])
    }
}
