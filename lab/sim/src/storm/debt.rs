//! More is written than the array can take.

use tandem_log::DiskId;

use super::fleet::{ARRAY_OPS_PER_SECOND, FLASH_BYTES, Fleet, GB, PEAK_WRITES_PER_SECOND};
use super::load::{Habit, Shape};
use super::report::Goal::{AtLeast, AtMost};
use super::report::mean;
use super::watch::Served;
use crate::promises::ensure;
use crate::{Promise, Verdict, ms, secs};

const LOAD_SECONDS: usize = 40;
const BULK_WRITES_PER_SECOND: f64 = 400.0;
const DRAIN_TIMEOUT_SECONDS: usize = 600;
/// The mean at which flash counts as full. It is short of the 80% where a host slows its writers.
const FULL_PERCENT: f64 = 70.0;

impl Fleet {
    /// Each host has two bulk writers, nine disks at their peak, and ten that ask for half of
    /// their fair share of the array.
    pub fn debt(&mut self, shape: Shape) -> Verdict {
        let (hosts, slow) = (self.report.hosts, self.report.scale.slow as f64);
        let rank = move |disk: DiskId| (disk.0 as usize - 1) / hosts;
        let is_modest = move |disk| rank(disk) % 2 == 1 && rank(disk) % 10 != 5 || rank(disk) > 18;
        let is_bulk = move |disk| rank(disk) % 10 == 0 && !is_modest(disk);
        let fair_share = ARRAY_OPS_PER_SECOND * hosts as f64 / self.report.disks as f64;
        let mut habits = self.habits(shape, PEAK_WRITES_PER_SECOND);
        for (disk, habit) in self.world.disks().into_iter().zip(&mut habits) {
            if is_bulk(disk) {
                *habit = Habit::new(Shape::Bulk, BULK_WRITES_PER_SECOND / slow);
            } else if is_modest(disk) {
                *habit = Habit::new(shape, fair_share / 2.0 / slow);
            }
        }
        self.set_load(habits);
        self.begin_watch();
        let mut full_since = None;
        for _ in 0..LOAD_SECONDS {
            if self.watch_for(secs(1))?.mean_full_percent >= FULL_PERCENT {
                full_since.get_or_insert(self.world.now());
            }
        }

        let (watch, report) = (&self.watch, &mut self.report);
        let when_full = |it: &Served| full_since.is_some_and(|since| it.at > since);
        let full_seconds = full_since.map_or(0.0, |since| (self.world.now() - since).as_secs_f64());
        report.judge("seconds with the cache full", full_seconds, AtLeast(10.0));
        report.note("fullest host, %", report.highest(|it| it.most_full_percent));
        let failed = watch.served.iter().filter(|it| it.failed).count();
        report.judge("requests that failed", failed as f64, AtMost(0.0));
        let stall = watch.longest_stall(|_| true).as_secs_f64();
        report.judge("longest that any disk made no progress, s", stall, AtMost(1.0));
        let modest = |it: &Served| it.is_write && is_modest(it.disk) && when_full(it);
        let p99 = watch.latency_ms(0.99, modest);
        report.judge("disks within their share, when full: write p99, ms", p99, AtMost(1.0));
        report.note("the same: longest write, ms", watch.latency_ms(1.0, modest));
        let array_ms = self.world.layout.speeds.array.as_secs_f64() * 1e3;
        let p99 = watch.latency_ms(0.99, |it| !it.is_write && when_full(it));
        report.note("read p99 when full, in array latencies", p99 / array_ms);
        let is_settled =
            |it: &Served| (self.world.now() - it.at).as_secs_f64() < full_seconds / 2.0;
        let p99 = watch.latency_ms(0.99, |it| !it.is_write && is_settled(it));
        report.note("read p99 once settled", p99 / array_ms);
        let full = || report.samples.iter().rev().take(full_seconds as usize / 2);
        let rates = || full().map(|it| it.writes_per_host_second);
        let (usual, worst) = (mean(rates()), rates().fold(f64::NAN, f64::min));
        report.note("writes a second for a host, once settled", usual);
        report.note("the same in the worst second", worst);
        self.measure_drain()
    }

    /// The peak, until it has left a burst's dirty data or gone half of the way to full.
    pub fn burst(&mut self, shape: Shape) -> Verdict {
        self.set_load(self.habits(shape, PEAK_WRITES_PER_SECOND));
        self.begin_watch();
        let dirty_gb = self.report.scale.full_size_gb(self.burst_bytes as u64);
        let end = self.world.now() + secs(LOAD_SECONDS as u64);
        let last = loop {
            let sample = self.watch_for(ms(100))?;
            let filling = sample.mean_full_percent < FULL_PERCENT / 2.0 && self.world.now() < end;
            if sample.dirty_gb_per_host >= dirty_gb || !filling {
                break sample;
            }
        };
        let hours = last.seconds * self.report.scale.haste() / 3600.0;
        self.report.note("dirty on a host, GB", last.dirty_gb_per_host);
        self.report.note("hours of peak that made it", hours);
        self.measure_drain()?;

        let writes = self.watch.writes().count() as f64;
        let saving = writes / self.world.totals().array_write_ops as f64;
        self.report.note("guest writes for each array operation", saving);
        // Nothing is counted as freed, since a sweep at this depth outlasts the peak.
        let gb_per_hour = last.mean_full_percent / 100.0 * FLASH_BYTES / GB / hours;
        let lasts = FULL_PERCENT / 100.0 * FLASH_BYTES / GB / gb_per_hour;
        self.report.note("hours of peak until writers are slowed", lasts);
        Ok(())
    }

    /// Stops the guests, and counts what it costs to make the array current.
    pub(super) fn measure_drain(&mut self) -> Verdict {
        self.world.set_workload(None);
        let answered = |world: &mut crate::World| Ok(world.promises.unanswered().next().is_none());
        self.world.run_until(secs(30), answered)?;
        let (began, loaded) = (self.world.now(), self.report.samples.len());
        let (fewest, before) =
            (self.world.fewest_operations(), self.world.totals().array_write_ops);
        while self.watch_for(secs(1))?.dirty_gb_per_host > 0.0 {
            let patient = self.report.samples.len() < loaded + DRAIN_TIMEOUT_SECONDS;
            ensure!(patient, Promise::Drain, "the debt does not drain");
        }
        let spent = (self.world.totals().array_write_ops - before) as f64;
        let report = &mut self.report;
        report.judge(
            "array operations to drain, over the fewest",
            spent / fewest as f64,
            AtMost(1.25),
        );

        // At either end there are too few dirty disks to fill the array's queue.
        let deep = report.highest(|it| it.dirty_gb_per_host) / 10.0;
        let samples = report.samples.windows(2).filter(|pair| pair[1].dirty_gb_per_host >= deep);
        let spans = samples.map(|pair| (pair[1].seconds - pair[0].seconds, pair[1]));
        let (busy, all) = spans.fold((0.0, 0.0), |(busy, all), (seconds, sample)| {
            (busy + seconds * sample.array_busy_percent, all + seconds)
        });
        report.judge("array busy while a tenth of the debt is left, %", busy / all, AtLeast(90.0));
        report.note("seconds to drain", (self.world.now() - began).as_secs_f64());
        let swaps = mean(report.samples.iter().map(|it| it.registry_writes_per_second));
        report.note("registry writes a second", swaps);
        Ok(())
    }
}
