//! Storms: what befalls a whole fleet, with measurements on top of the usual checks.
//!
//! A storm fails only if it breaks a promise. A goal that it misses is reported as missed.

mod benchmark;
mod death;
mod debt;
mod fleet;
mod full;
mod load;
mod maintenance;
mod plot;
mod report;
mod trade_offs;
mod truth;
mod watch;

use anyhow::{Context, ensure};
use serde::Serialize;
use tandem_protocol::Tuning;

use self::death::Response;
use self::fleet::{Fleet, Scale};
use self::load::Shape;
pub use self::report::Report;

/// What happens.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, clap::ValueEnum)]
#[serde(rename_all = "kebab-case")]
pub enum Storm {
    /// Writers hold the cache full, and then stop.
    Debt,
    /// A host dies at peak, with a burst's dirty data.
    Reprotection,
    /// A whole rack does.
    Rack,
    /// The benchmark's `host-failover`, to check the simulator against real processes.
    Benchmark,
    /// Every host is emptied and switched off, a rack at a time, and some are cut off meanwhile.
    Maintenance,
    /// The peak lasts until it has left a burst's dirty data, which then drains.
    Burst,
    /// On hosts that are equally busy, the peak goes on long after flash is full.
    Full,
    /// Hosts that are equally busy have four hours of peak on each of seven days.
    Week,
    /// A light load with overwrites, which the array keeps up with.
    Calm,
    /// A host loses all its peers, and must write to the array.
    Island,
}

/// A storm, and the fleet that it strikes.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Storms")]
pub struct Plan {
    /// Run a storm on a whole fleet, in place of random faults.
    #[arg(long, conflicts_with_all = ["seeds", "jobs"])]
    pub storm: Option<Storm>,
    /// How many hosts, in twelve racks.
    #[arg(long, default_value_t = 240, requires = "storm", value_parser = clap::value_parser!(u16).range(4..))]
    hosts: u16,
    /// How many disks [default: 5,000 for 240 hosts].
    #[arg(long, requires = "storm")]
    disks: Option<usize>,
    /// Divide every size by this [default: the storm's own].
    #[arg(long, requires = "storm", value_parser = clap::value_parser!(u64).range(1..=200_000))]
    shrink: Option<u64>,
    /// Divide every rate by this [default: the storm's own].
    #[arg(long, requires = "storm", value_parser = clap::value_parser!(u64).range(1..=2000))]
    slow: Option<u64>,
    /// The dirty data of an average host before a storm that needs some, at full size.
    #[arg(long, default_value_t = 400, requires = "storm", value_parser = clap::value_parser!(u64).range(..=1200))]
    dirty_gb: u64,
    /// Fail dead hosts over at once, as `tandem host failover` does, and do not wait for caretakers.
    #[arg(long, requires = "storm")]
    failover: bool,
    /// Let reads of journals skip the array's queue, for truer times: a takeover makes as many at any
    /// scale, so a slowed array holds it up for far longer than a real one.
    #[arg(long, requires = "storm")]
    quick_journals: bool,
    /// How long the peak of `full` lasts, at full size.
    #[arg(long, default_value_t = 200, requires = "storm", value_parser = clap::value_parser!(u16).range(1..))]
    hours: u16,
    /// What guests do.
    #[arg(long, default_value = "peak", requires = "storm")]
    workload: Shape,
    /// A line of the config's [tuning] table, at full size, such as partners=8.
    #[arg(long, value_name = "KEY=VALUE", requires = "storm")]
    tune: Vec<String>,
    /// Draw the storm's course in this SVG file.
    #[arg(long, value_name = "FILE", requires = "storm")]
    plot: Option<std::path::PathBuf>,
}

impl Storm {
    /// Sizes small enough for RAM, and rates at which a run takes minutes.
    fn scale(self) -> Scale {
        let (shrink, slow) = match self {
            Self::Debt | Self::Burst | Self::Calm | Self::Island => (50_000, 10),
            Self::Full | Self::Week => (50_000, 10),
            Self::Reprotection | Self::Rack => (10_000, 1000),
            Self::Benchmark => (4, 4),
            Self::Maintenance => (100_000, 200),
        };
        Scale { shrink, slow }
    }

    /// Plays it, and checks that everything drains afterwards.
    pub fn play(self, plan: &Plan, seed: u64) -> anyhow::Result<Report> {
        let tuning: Tuning = toml::from_str(&plan.tune.join("\n")).context("bad --tune")?;
        let own = self.scale();
        let scale = Scale {
            shrink: plan.shrink.unwrap_or(own.shrink),
            slow: plan.slow.unwrap_or(own.slow),
        };
        let hosts = usize::from(plan.hosts);
        let disks = plan.disks.unwrap_or(hosts * 5000 / 240);
        ensure!(disks >= hosts, "every host needs a disk: raise --disks");

        let report = Report::new(self, hosts, disks, scale, seed);
        let mut fleet = Fleet::start(report, tuning, plan)?;
        let response = if plan.failover { Response::Failover } else { Response::Caretakers };
        match self {
            Self::Debt => fleet.debt(plan.workload),
            Self::Reprotection => fleet.death_at_peak(plan.workload, 1, response),
            Self::Rack => fleet.death_at_peak(plan.workload, usize::MAX, response),
            Self::Benchmark => fleet.benchmark(),
            Self::Maintenance => fleet.maintenance(plan.workload),
            Self::Burst => fleet.burst(plan.workload),
            Self::Full => fleet.full(plan.workload, plan.hours.into()),
            Self::Week => fleet.week(plan.workload),
            Self::Calm => fleet.calm(),
            Self::Island => fleet.island(plan.workload),
        }?;
        let report = fleet.finish()?;
        if let Some(path) = &plan.plot {
            report.plot(path).with_context(|| format!("can't write {}", path.display()))?;
        }
        Ok(report)
    }
}
