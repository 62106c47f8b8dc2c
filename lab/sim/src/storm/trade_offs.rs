//! Small scenes that each show what one setting costs and gains.

use super::fleet::{ARRAY_OPS_PER_SECOND, Fleet};
use super::load::Shape;
use super::report::mean;
use super::watch::Served;
use crate::{Fault, Node, Verdict, secs};

const CALM_SECONDS: usize = 240;
const ISLAND_SECONDS: usize = 120;

impl Fleet {
    /// How much holding dirty data saves, and how much it leaves off the array.
    pub fn calm(&mut self) -> Verdict {
        self.set_load(self.habits(Shape::Hot, ARRAY_OPS_PER_SECOND / 2.0));
        self.world.run_for(secs(CALM_SECONDS as u64 / 2))?;
        self.begin_watch();
        let before = self.world.totals().array_write_ops;
        (0..CALM_SECONDS).try_for_each(|_| self.watch_for(secs(1)).map(drop))?;

        let spent = (self.world.totals().array_write_ops - before) as f64;
        let (report, writes) = (&mut self.report, self.watch.writes().count() as f64);
        report.note("guest writes for each array operation", writes / spent);
        let dirty_gb = mean(report.samples.iter().map(|it| it.dirty_gb_per_host));
        let dirty_mb = dirty_gb * 1e3 / report.scale.haste();
        report.note("mean dirty on a host, MB", dirty_mb);
        let swaps = mean(report.samples.iter().map(|it| it.registry_writes_per_second));
        report.note("registry writes a second for a host", swaps / report.hosts as f64);
        Ok(())
    }

    /// What the guests of a host get once it has no peers. They ask for twice its share of the array.
    pub fn island(&mut self, shape: Shape) -> Verdict {
        self.fill(self.habits(shape, 2.0 * ARRAY_OPS_PER_SECOND))?;
        self.world.inject(Fault::Isolated(Node(0)));
        self.begin_watch();
        (0..ISLAND_SECONDS).try_for_each(|_| self.watch_for(secs(1)).map(drop))?;
        let journal_bytes = self.world.report(Node(0))?.map_or(0, |it| it.counters.journal_bytes);
        let ended = self.world.now();
        // Writes that are still waiting count too.
        self.world.heal();
        self.watch_for(secs(5))?;

        let (hosts, watch, report) = (self.report.hosts as u64, &self.watch, &mut self.report);
        let is_there = |disk: tandem_log::DiskId| (disk.0 - 1).is_multiple_of(hosts);
        let chosen = |it: &Served| it.is_write && is_there(it.disk) && it.at <= ended + it.took;
        let writes = watch.writes().filter(|it| chosen(it) && it.at <= ended).count() as f64;
        let rate = writes * report.scale.slow as f64 / ISLAND_SECONDS as f64;
        report.note("writes a second", rate);
        report.note("write p50, ms", watch.latency_ms(0.5, chosen));
        report.note("write p99, ms", watch.latency_ms(0.99, chosen));
        report.note(
            "longest that a disk made no progress, s",
            watch.longest_stall(is_there).as_secs_f64(),
        );
        report.note("journal bytes for each write", journal_bytes as f64 / writes);
        Ok(())
    }
}
