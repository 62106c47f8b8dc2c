//! The fleet that Tandem is designed for, made smaller and slower.

use std::time::Duration;

use serde::Serialize;
use tandem_log::{DiskId, Geometry};
use tandem_protocol::{Command, FORMATS, JOURNAL_BYTES, Tuning};

use super::load::{Habit, Load, Shape};
use super::watch::Watch;
use super::{Plan, Report, Storm, benchmark};
use crate::{
    DiskLayout, HostLayout, Layout, Node, Processors, Promise, Speeds, TIMEOUT, Verdict, World, ms,
    secs,
};

pub const GB: f64 = 1e9;
pub const FLASH_BYTES: f64 = 3000.0 * GB;
const DISK_BYTES: f64 = 300.0 * GB;
/// For an average host.
pub const PEAK_WRITES_PER_SECOND: f64 = 2e6 / 240.0;
pub const ARRAY_OPS_PER_SECOND: f64 = 150e3 / 240.0;
/// What a real host repairs at peak, by `tandem-lab bench mirror-loss`. No storm may claim more.
const REAL_REPAIR_BYTES_PER_SECOND: u64 = 600_000_000;
pub const RACKS: usize = 12;
/// A host's cores: three shards and the bulk thread.
const THREADS: u32 = 4;

/// Two of the largest records and their summary.
const SEGMENT_BYTES: u64 = 68 << 10;
/// The array's latency grows as its budget falls, which keeps the windows that hosts need as they
/// are at full size. It stops here, where it would begin to pass for an outage.
const MAX_ARRAY_DILATION: u64 = 10;
/// A host has a role in as many disks as at full size, so its ledger cannot shrink with its flash. This has
/// room for 500, and a real one for 4,000.
const LEDGER_BYTES: u64 = 4 << 20;
const FILL_TAKES: Duration = secs(6);

/// What is divided by what. Counts, request sizes and the protocol's own times stay as they are.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Scale {
    /// Flash, disks, dirty data, and the log between changes of mirror.
    pub shrink: u64,
    /// Guests' rates, the array's budget, links, repair, the scrub, stamps, and so the array journals.
    pub slow: u64,
}

impl Scale {
    /// How many seconds of filling, draining or copying at full size one second stands for.
    pub fn haste(self) -> f64 {
        self.shrink as f64 / self.slow as f64
    }

    pub fn full_size_gb(self, bytes: u64) -> f64 {
        bytes as f64 * self.shrink as f64 / GB
    }
}

pub struct Fleet {
    pub world: World,
    pub report: Report,
    pub watch: Watch,
    /// What an average host has dirty after a burst, scaled.
    pub burst_bytes: f64,
}

/// A disk's writes, where an average host's add up to one. The busiest hosts make 1.5 times the
/// mean and the first just the mean. A tenth of the disks make 40%.
fn activity(report: &Report, index: usize) -> f64 {
    let host = match report.storm {
        Storm::Benchmark | Storm::Full | Storm::Week => 1.0,
        _ => [1.0, 1.5, 0.5, 1.25, 0.75][index % report.hosts % 5],
    };
    let weight = |index: usize| if index / report.hosts % 10 == 5 { 6.0 } else { 1.0 };
    let neighbours = (index % report.hosts..report.disks).step_by(report.hosts);
    host * weight(index) / neighbours.map(weight).sum::<f64>()
}

fn layout(report: &Report, mut tuning: Tuning, burst_bytes: f64) -> Layout {
    let Scale { shrink, slow } = report.scale;
    // A mirror that got less would hold mostly empty segments.
    tuning.rotate_bytes = (tuning.rotate_bytes / shrink).max(2 * SEGMENT_BYTES);
    tuning.repair_bytes_per_second =
        tuning.repair_bytes_per_second.min(REAL_REPAIR_BYTES_PER_SECOND) / slow;
    tuning.scrub_bytes_per_second /= slow;
    tuning.relog_bytes_per_second /= slow;
    tuning.relog_age_limit = tuning.relog_age_limit.div_f64(report.scale.haste());
    tuning.stamp_interval *= slow as u32;
    if report.storm == Storm::Maintenance {
        // Its guests write less often than once in that pause, so none would ever be slowed.
        tuning.longest_pause *= slow as u32;
    }
    let (flash_bytes, segment_bytes, shards) = match report.storm {
        Storm::Benchmark => (benchmark::FLASH_BYTES, 1 << 20, THREADS as usize - 1),
        _ => (FLASH_BYTES, SEGMENT_BYTES, 1),
    };
    let segments = (flash_bytes as u64 / shrink / segment_bytes) as u32;
    let host = |index| HostLayout {
        domain: (index % RACKS) as u16,
        geometry: Geometry {
            sector_bytes: 512,
            segment_bytes,
            segments,
            least_ledger_bytes: LEDGER_BYTES,
            has_skip_map: false,
        },
        tuning,
        drives: 1,
        has_marked_flash: true,
        physical_bytes: 512,
        clock_rate: 1000,
        shards,
    };
    let disk = |index| {
        let bytes = match report.storm {
            // The checkers' RAM grows with the disks, and repair does not care how large they are.
            Storm::Reprotection | Storm::Rack => 2.0 * burst_bytes * activity(report, index),
            Storm::Benchmark => {
                let is_doomed = index % report.hosts == 0;
                let host =
                    if is_doomed { benchmark::DOOMED_BYTES } else { benchmark::SURVIVOR_BYTES };
                host / shrink as f64 * activity(report, index)
            }
            _ => DISK_BYTES / shrink as f64,
        };
        let mut disk =
            DiskLayout::new(index as u64 + 1, (bytes as u64 + 1).next_multiple_of(1 << 20));
        disk.spec.volume.journal_bytes = (JOURNAL_BYTES / slow).next_multiple_of(1 << 20);
        disk
    };
    let real = Speeds::default();
    let speeds = Speeds {
        link_bytes_per_second: real.link_bytes_per_second / slow,
        array: real.array * slow.min(MAX_ARRAY_DILATION) as u32,
        array_ops_per_second: (ARRAY_OPS_PER_SECOND as u64 * report.hosts as u64).div_ceil(slow),
        array_operation_bytes: tuning.array_operation_bytes,
        processors: Some(Processors { threads: THREADS, slowdown: slow as u32 }),
        ..real
    };
    let (hosts, disks) = ((0..report.hosts).map(host), (0..report.disks).map(disk));
    Layout { hosts: hosts.collect(), disks: disks.collect(), speeds, format: FORMATS.newest }
}

impl Fleet {
    /// Starts every host, and attaches the disks to them in turn.
    pub fn start(report: Report, tuning: Tuning, plan: &Plan) -> Verdict<Self> {
        let burst_bytes = plan.dirty_gb as f64 * GB / report.scale.shrink as f64;
        let mut layout = layout(&report, tuning, burst_bytes);
        layout.speeds.charges_journal_reads = !plan.quick_journals;
        let world = World::new(layout, report.seed);
        let mut fleet = Self { world, report, watch: Watch::default(), burst_bytes };
        fleet.at_full_speed(|fleet| {
            fleet.world.run_for(secs(1))?;
            let attach = |disk| Command::Attach { disk, force: false, accept_loss: false };
            let disks = fleet.world.disks().into_iter();
            fleet.require_all(disks.map(|disk| (fleet.home(disk), attach(disk))).collect())?;
            fleet.world.run_for(secs(1))
        })?;
        fleet.boot_vms();
        Ok(fleet)
    }

    /// They stop again if they find no workload.
    pub fn boot_vms(&mut self) {
        for disk in self.world.disks() {
            self.world.boot_vm(self.home(disk), disk);
        }
    }

    /// For what comes before and after the part that is measured.
    pub fn at_full_speed(&mut self, steps: impl FnOnce(&mut Self) -> Verdict) -> Verdict {
        // The simulated array keeps unflushed writes in RAM, which bounds this.
        let array_ops_per_second = 37_500;
        self.world.agenda.speeds = Speeds { array_ops_per_second, ..Speeds::default() };
        steps(self)?;
        self.world.agenda.speeds = self.world.layout.speeds.clone();
        Ok(())
    }

    /// Where a disk is attached at first.
    pub fn home(&self, disk: DiskId) -> Node {
        Node((disk.0 as usize - 1) % self.report.hosts)
    }

    pub fn rack(&self, rack: usize) -> Vec<Node> {
        (rack..self.report.hosts).step_by(RACKS).map(Node).collect()
    }

    /// Gives commands all at once. Each must be carried out.
    pub fn require_all(&mut self, commands: Vec<(Node, Command)>) -> Verdict {
        let give = |(node, command): &(Node, Command)| self.world.command(*node, command.clone());
        let ids: Vec<_> = commands.iter().map(give).collect();
        self.world.run_until(TIMEOUT, |world| Ok(world.unfinished_commands().next().is_none()))?;
        for (id, command) in ids.into_iter().zip(commands) {
            let result = id.and_then(|id| self.world.result(id));
            if !result.is_some_and(Result::is_ok) {
                return Err(Promise::Drain.broken(format!("{command:?} came to {result:?}")));
            }
        }
        Ok(())
    }

    /// Each disk's habit, if an average host makes so many writes a second at full size.
    pub fn habits(&self, shape: Shape, writes_per_second: f64) -> Vec<Habit> {
        let rate = writes_per_second / self.report.scale.slow as f64;
        let habit = |index| Habit::new(shape, rate * activity(&self.report, index));
        (0..self.report.disks).map(habit).collect()
    }

    pub fn set_load(&mut self, habits: Vec<Habit>) {
        self.world.set_workload(Some(Box::new(Load(habits))));
    }

    /// Leaves a burst's dirty data, in a few seconds of larger writes that links and processors do not limit.
    pub fn fill(&mut self, then: Vec<Habit>) -> Verdict {
        if self.burst_bytes > 0.0 {
            let writes = self.burst_bytes / Shape::FILL_BYTES * self.report.scale.slow as f64;
            self.set_load(self.habits(Shape::Fill, writes / FILL_TAKES.as_secs_f64()));
            let speeds = &mut self.world.agenda.speeds;
            speeds.link_bytes_per_second = Speeds::default().link_bytes_per_second;
            speeds.processors = None;
            self.world.run_for(FILL_TAKES)?;
        }
        self.set_load(then);
        self.world.run_for(ms(500))?;
        self.world.agenda.speeds = self.world.layout.speeds.clone();
        self.world.run_for(ms(500))
    }

    /// Stops the guests, and checks that the array comes to hold every disk as it was written.
    pub fn finish(mut self) -> Verdict<Report> {
        self.world.set_workload(None);
        self.world.heal();
        self.at_full_speed(|fleet| fleet.world.check_drain())?;
        self.report.totals = self.world.totals();
        Ok(self.report)
    }
}
