//! Measuring a fleet while time passes.

use std::collections::BTreeMap;
use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::{DiskReport, Time};

use super::fleet::Fleet;
use super::report::Sample;
use crate::{Ask, Verdict};

/// A request that has been answered.
pub struct Served {
    pub disk: DiskId,
    pub is_write: bool,
    pub failed: bool,
    pub at: Time,
    pub took: Duration,
}

#[derive(Default)]
pub struct Watch {
    pub served: Vec<Served>,
    /// Each disk, as the host with the newest claim on it last reported it.
    pub disks: BTreeMap<DiskId, DiskReport>,
    /// The log of each disk when it last had an owner.
    log_bytes: BTreeMap<DiskId, u64>,
    began: Time,
    /// The time, the array's writes and the registry's at the last look.
    last: (Time, u64, u64),
}

impl Watch {
    /// The time within which this part of the chosen requests was answered, in milliseconds.
    pub fn latency_ms(&self, part: f64, chosen: impl Fn(&Served) -> bool) -> f64 {
        let mut times: Vec<_> =
            self.served.iter().filter(|it| chosen(it)).map(|it| it.took).collect();
        times.sort_unstable();
        let rank = ((times.len() as f64 * part).ceil() as usize).saturating_sub(1);
        times.get(rank).map_or(f64::NAN, |time| time.as_secs_f64() * 1e3)
    }

    pub fn writes(&self) -> impl Iterator<Item = &Served> {
        self.served.iter().filter(|it| it.is_write && !it.failed)
    }

    /// The longest time between two acknowledgements on one disk.
    pub fn longest_stall(&self, chosen: impl Fn(DiskId) -> bool) -> Duration {
        let mut last = BTreeMap::new();
        // A guest that had nothing to write was not stalled.
        let stall =
            |it: &Served| (it.at - last.insert(it.disk, it.at).unwrap_or(self.began)).min(it.took);
        self.writes().filter(|it| chosen(it.disk)).map(stall).max().unwrap_or_default()
    }
}

impl Fleet {
    pub fn begin_watch(&mut self) {
        let (now, totals) = (self.world.now(), self.world.totals());
        self.world.take_answered();
        let last = (now, totals.array_write_ops, totals.registry_swaps);
        self.watch = Watch { began: now, last, ..Watch::default() };
    }

    /// Lets time pass, and then looks.
    pub fn watch_for(&mut self, span: Duration) -> Verdict<Sample> {
        self.world.run_for(span)?;
        let (writes, fullness) = (self.collect_answers(), self.collect_reports()?);
        let (now, totals, watch) = (self.world.now(), self.world.totals(), &mut self.watch);
        let last = (now, totals.array_write_ops, totals.registry_swaps);
        let (then, array_ops, swaps) = std::mem::replace(&mut watch.last, last);
        let (seconds, scale) = ((now - then).as_secs_f64(), self.report.scale);

        let figures = |disk| watch.disks.get(disk)?.figures.as_ref();
        let exposed = |(disk, log_bytes): (_, &u64)| {
            figures(disk).map_or(*log_bytes, |it| it.underprotected_bytes)
        };
        let dirty_bytes =
            watch.disks.keys().filter_map(figures).filter_map(|it| it.dirty_bytes).sum();
        let (hosts, budget) =
            (self.report.hosts as f64, self.world.layout.speeds.array_ops_per_second);
        let sample = Sample {
            seconds: (now - watch.began).as_secs_f64(),
            full_size_seconds: (now - watch.began).as_secs_f64() * scale.haste(),
            writes_per_host_second: (writes * scale.slow) as f64 / seconds / hosts,
            array_busy_percent: 100.0 * (last.1 - array_ops) as f64 / seconds / budget as f64,
            registry_writes_per_second: (last.2 - swaps) as f64 / seconds,
            dirty_gb_per_host: scale.full_size_gb(dirty_bytes) / hosts,
            underprotected_gb: scale.full_size_gb(watch.log_bytes.iter().map(exposed).sum()),
            mean_full_percent: fullness.iter().sum::<f64>() / fullness.len() as f64,
            most_full_percent: fullness.into_iter().fold(0.0, f64::max),
        };
        self.report.samples.push(sample);
        Ok(sample)
    }

    /// Returns how many writes have been acknowledged since the last look.
    fn collect_answers(&mut self) -> u64 {
        let mut writes = 0;
        for (id, at) in self.world.take_answered() {
            let request = self.world.promises.request(id);
            let Some((result, took)) = request.answer else { continue };
            let (disk, is_write) = (request.connection.disk, matches!(request.ask, Ask::Write(_)));
            writes += u64::from(is_write && result.is_ok());
            self.watch.served.push(Served { disk, is_write, failed: result.is_err(), at, took });
        }
        writes
    }

    /// Returns how full each running host is, in percent.
    pub fn collect_reports(&mut self) -> Verdict<Vec<f64>> {
        let mut fullness = Vec::new();
        self.watch.disks.clear();
        for node in self.world.layout.nodes() {
            let Some(host) = self.world.report(node)? else { continue };
            fullness.push(100.0 * host.held_bytes as f64 / host.flash_bytes as f64);
            for disk in host.disks {
                if disk.epoch == self.world.entry(disk.disk).epoch {
                    let log = disk.figures.as_ref().map(|it| (disk.disk, it.log_bytes));
                    self.watch.log_bytes.extend(log);
                    self.watch.disks.insert(disk.disk, disk);
                }
            }
        }
        Ok(fullness)
    }
}
