//! The questions that the benchmark answers, each a short script over one trial.

mod bandwidth;
mod cold;
mod debt;
mod failed_flash;
mod failover;
mod fleet;
mod flood;
mod full_size;
mod host_failover;
mod migration;
mod mirror_loss;
mod operations;
mod rate;
mod replay;
mod sick_parts;
pub mod site;
mod steady;

use anyhow::Result;

use crate::args::Args;
use crate::report::Report;
use crate::subject::Subject;
use crate::workload::Workload;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Scenario {
    /// The main number: p99 of small writes on the worst host
    Latency,
    /// The highest rate that holds p99 under --goal
    Search,
    /// The highest rate at any latency, in a closed loop
    MaxRate,
    /// What is left of that rate when twice as much is offered
    Overload,
    /// The highest rate of as many hosts as the machine has cores for
    Machine,
    /// The throughput of large writes, and of large reads that hit flash
    Bandwidth,
    /// The same for one disk, in blocks of 1 MiB
    OneDisk,
    /// Reads that hit flash, and misses beside the bare array's
    Reads,
    /// Reads, trims, zeroes, a checkpoint's export and a drain, small and large, on idle hosts
    Operations,
    /// The cores that hosts use with nothing to do
    Idle,
    /// The wait and the repair when a mirror dies or goes silent
    MirrorLoss,
    /// The time to notice and to repair when a mirror's flash fails every request
    DeadFlash,
    /// The longest wait, and the drain, when an owner's flash hangs
    HungFlash,
    /// The waits when an owner's flash takes 20 ms
    SlowFlash,
    /// The same for a mirror's flash
    SlowMirror,
    /// The waits when a host that migrated disks still read from gets a link of 10 Mbit/s
    SlowHolder,
    /// The waits when the array becomes three times slower
    SlowArray,
    /// The time to serve every disk again after all processes were killed
    PowerCut,
    /// The time to serve a dirty disk again: on another host, and after a crash
    Failover,
    /// The time to serve and to protect a dead host's disks, with every survivor at peak
    HostFailover,
    /// The survivors' misses and destage, while a dead host's disks arrive with nothing cached
    ColdStart,
    /// The reads that still hit after a clean stop of a minute, and none stale on older flash
    CleanRestart,
    /// The misses and the array's reads when a recorded trace starts on an empty cache
    Replay,
    /// The time to serve a dead host's disks with 400 GB dirty, on made-up flash
    FullSizeFailover,
    /// The same after a restart
    FullSizeRestart,
    /// The wait and the hit rate when ten disks leave a host at once
    Migration,
    /// Progress and fairness while bulk writers hold the cache full
    Debt,
    /// Whether a host that is asked for far too much takes its flash or a link to have failed
    Flood,
    /// The cost of many hosts: `status`, etcd's writes and each host's cores
    Fleet,
    /// One host of a cluster that is already running, through the disks in --uri
    Site,
}

impl Scenario {
    /// Whether the floor is measured beside Tandem by default.
    pub fn has_floor(self) -> bool {
        matches!(self, Self::Latency | Self::MaxRate | Self::Machine)
    }

    /// Whether nothing happens in it but the load, so that it can be cut into turns.
    pub fn is_steady(self, args: &Args) -> bool {
        use Scenario::{Bandwidth, Latency, MaxRate, OneDisk, Reads};
        matches!(self, Latency | Reads | MaxRate | Bandwidth | OneDisk)
            && args.workload != Some(Workload::Debt)
    }

    pub fn run(self, args: &Args, subject: &Subject) -> Result<Report> {
        let scenario = match self {
            Self::Latency if args.workload == Some(Workload::Debt) => debt::run,
            Self::Latency => steady::latency,
            Self::Search => rate::search,
            Self::MaxRate => rate::highest,
            Self::Overload => rate::overload,
            Self::Machine => rate::whole_machine,
            Self::Bandwidth => bandwidth::one_host,
            Self::OneDisk => bandwidth::one_disk,
            Self::Reads => steady::reads,
            Self::Operations => operations::run,
            Self::Idle => steady::idle,
            Self::MirrorLoss => mirror_loss::run,
            Self::DeadFlash => failed_flash::dead_mirror,
            Self::HungFlash => failed_flash::hung_owner,
            Self::SlowFlash => sick_parts::slow_owner,
            Self::SlowMirror => sick_parts::slow_mirror,
            Self::SlowHolder => sick_parts::slow_holder,
            Self::SlowArray => sick_parts::slow_array,
            Self::PowerCut => sick_parts::power_cut,
            Self::Failover => failover::run,
            Self::HostFailover => host_failover::run,
            Self::ColdStart => cold::arrival,
            Self::CleanRestart => cold::clean_restart,
            Self::Replay => replay::run,
            Self::FullSizeFailover => full_size::failover,
            Self::FullSizeRestart => full_size::restart,
            Self::Migration => migration::run,
            Self::Debt => debt::run,
            Self::Flood => flood::run,
            Self::Fleet => fleet::run,
            Self::Site => site::run,
        };
        scenario(args, subject)
    }
}
