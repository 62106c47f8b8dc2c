//! `tandem-lab chaos`: faults on real processes, judged only from what their clients saw.
//!
//! Guests keep disks under load and record a [`history`], which the [`check`]er holds to the
//! promises. A trial puts both around a local cluster; scenarios and the random mode say what
//! happens to it. Nothing here knows the protocol.

mod by_hand;
pub mod check;
mod guest;
pub mod history;
mod random;
mod scenarios;
mod trial;

use std::fmt;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::builder::PossibleValuesParser;
use itertools::Itertools;
pub use scenarios::{SCENARIOS, Scenario};
use serde::Serialize;
use tandem_admin::units::{parse_duration, parse_size};
use tandem_cluster::harness::FlashKind;
use trial::{ArrayKind, FrontEnd, Options};

/// The options of `tandem-lab chaos`.
#[derive(Debug, clap::Args)]
#[command(args_conflicts_with_subcommands = true)]
pub struct Args {
    /// Play a named scenario, or `all`, instead of random faults
    #[arg(long, value_name = "NAME")]
    #[arg(value_parser = PossibleValuesParser::new(SCENARIOS.iter().map(|it| it.name).chain(["all"])))]
    scenario: Vec<String>,
    /// How long to inject random faults
    #[arg(long, default_value = "1m", value_parser = parse_duration, value_name = "TIME")]
    duration: Duration,
    /// Chooses the faults and the requests [default: a new one]
    #[arg(long)]
    seed: Option<u64>,
    /// How each VM's main guest connects; a second one always uses NBD
    #[arg(long, default_value = "both")]
    front_end: FrontEnd,
    /// What the disks are on; `all` leaves out the scenarios that need the other
    #[arg(long, default_value = "test")]
    array: ArrayKind,
    /// Run every host through io_uring and direct I/O, and make every kill a power cut; needs root
    /// [default: flash in memory]
    #[arg(long, value_name = "KIND")]
    flash: Option<FlashKind>,
    /// Add partitions to the random faults; needs root
    #[arg(long)]
    netns: bool,
    /// Hosts, for random faults
    #[arg(long, default_value_t = 5, value_parser = clap::value_parser!(u8).range(4..))]
    hosts: u8,
    /// Disks, for random faults; of each four, one has three copies and one writes through
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u8).range(1..))]
    disks: u8,
    /// Each host's flash, for random faults; 32M keeps it short of space
    #[arg(long, default_value = "96M", value_parser = parse_size, value_name = "SIZE")]
    flash_size: u64,
    /// Run the cluster from another build of tandem [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    #[command(subcommand)]
    step: Option<Step>,
}

#[derive(Debug, clap::Subcommand)]
enum Step {
    Record(by_hand::Record),
    Collect(by_hand::Collect),
    Check(by_hand::Judge),
}

/// What `tandem-lab chaos` prints.
#[derive(Debug, Serialize)]
#[serde(transparent)]
pub struct Output(Kind);

#[derive(Debug, Serialize)]
#[serde(untagged)]
enum Kind {
    Trials { trials: Vec<trial::Report> },
    Recorded(guest::Counts),
    Checked(check::Verdict),
}

/// Does what `args` ask. A broken promise is not an error here: see [`Output::result`].
pub fn run(args: &Args, timeout: Option<Duration>) -> Result<Output> {
    Ok(Output(match &args.step {
        None => Kind::Trials { trials: trials(args, timeout)? },
        Some(Step::Record(record)) => Kind::Recorded(record.run()?),
        Some(Step::Collect(collect)) => match collect.run()? {},
        Some(Step::Check(check)) => Kind::Checked(check.run()?),
    }))
}

fn trials(args: &Args, timeout: Option<Duration>) -> Result<Vec<trial::Report>> {
    let options = Options {
        binary: args.binary.clone().map_or_else(tandem_cluster::binaries::tandem, Ok)?,
        front_end: args.front_end,
        array: args.array,
        flash: args.flash,
        seed: args.seed.unwrap_or_else(|| fastrand::u32(..).into()),
        deadline: timeout.map(|timeout| Instant::now() + timeout),
    };
    if args.scenario.is_empty() {
        let (hosts, disks) = (args.hosts.into(), args.disks.into());
        let shape = random::Shape {
            duration: args.duration,
            hosts,
            disks,
            flash_bytes: args.flash_size,
            netns: args.netns,
        };
        return Ok(vec![random::run(shape, &options)?]);
    }
    let chosen = |it: &&Scenario| {
        args.scenario
            .iter()
            .any(|name| name == it.name || (name == "all" && it.can_run_on(args.array)))
    };
    SCENARIOS.iter().filter(chosen).map(|scenario| scenario.run(&options)).collect()
}

impl Output {
    /// An error unless every promise held.
    pub fn result(&self) -> Result<()> {
        let passed = match &self.0 {
            Kind::Trials { trials } => trials.iter().all(|trial| trial.passed),
            Kind::Recorded(_) => true,
            Kind::Checked(verdict) => verdict.is_clean(),
        };
        ensure!(passed, "a promise was broken: match the times above with the daemons' logs");
        Ok(())
    }
}

impl fmt::Display for Output {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Kind::Trials { trials } => write!(f, "{}", trials.iter().format("\n")),
            Kind::Recorded(guest::Counts { writes, reads, rejected }) => {
                write!(f, "recorded {writes} writes, {reads} reads and {rejected} errors")
            }
            Kind::Checked(verdict) => verdict.fmt(f),
        }
    }
}
