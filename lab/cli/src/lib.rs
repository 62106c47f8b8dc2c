//! The `tandem-lab` command: everything for trying and testing Tandem, and nothing that a host needs.

mod array;

use std::process::ExitCode;

use clap::{Parser, Subcommand};
use tandem::{Global, manual};

/// Try, measure and break Tandem: local clusters, a benchmark, faults, a simulator and a test array.
#[derive(Parser)]
#[command(name = "tandem-lab", args_override_self = true, version)]
struct Cli {
    #[command(flatten)]
    global: Global,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Run a whole cluster on this machine
    Local(tandem_cluster::local::Args),
    /// Write under load, kill an owner, move a disk and verify every block, on a local cluster
    Demo(tandem_cluster::demo::Args),
    /// Measure latency under load, beside the floor and other systems
    Bench(Box<tandem_bench::Args>),
    /// Measure the data path against each of its goals
    BenchGoals(tandem_bench::GoalArgs),
    /// Answer the bare round trips of `bench site --echo`, without TLS, until it is stopped
    BenchEcho {
        /// The IP:PORT to listen on
        listen: std::net::SocketAddr,
    },
    /// Play one machine's guests, as lab/storm does
    #[command(hide = true, subcommand)]
    BenchGuests(tandem_bench::guests::Command),
    /// Run one host of the floor, as `bench` does
    #[command(hide = true)]
    BenchFloor(tandem_floor::Args),
    /// Draw a benchmark's plot again
    BenchPlot {
        /// The CSV file that `bench --plot` left beside it
        figures: std::path::PathBuf,
    },
    /// Break real processes under load, and check every promise from what clients saw
    Chaos(tandem_chaos::Args),
    /// Run the protocol through seeded faults on virtual time, and check every promise
    Sim(tandem_sim::Args),
    /// Run the test array
    #[command(subcommand)]
    Array(array::Command),
    #[command(flatten)]
    Manual(manual::Command),
}

fn run(Cli { global, command }: Cli) -> anyhow::Result<()> {
    match command {
        Command::Local(args) => global
            .print(&tandem_cluster::local::run(args, global.timeout)?, |it| it.summary.clone()),
        Command::Demo(args) => {
            let report = tandem_cluster::demo::run(&args, global.json)?;
            global.print(&report, |_| "\nNothing was lost. The cluster is gone again.".into())
        }
        Command::Bench(args) => {
            tandem::raise_file_limit();
            global.print(&tandem_bench::run(&args, global.timeout)?, ToString::to_string)
        }
        Command::BenchGoals(args) => {
            tandem::raise_file_limit();
            global.print(&tandem_bench::measure_goals(&args, global.timeout)?, ToString::to_string)
        }
        Command::BenchEcho { listen } => tandem_bench::echo::serve(listen),
        Command::BenchGuests(command) => {
            tandem::raise_file_limit();
            tandem_bench::guests::run(command)
        }
        Command::BenchFloor(args) => match tandem_floor::serve(&args)? {},
        Command::BenchPlot { figures } => tandem_bench::redraw(&figures),
        Command::Chaos(args) => {
            let output = tandem_chaos::run(&args, global.timeout)?;
            global.print(&output, ToString::to_string)?;
            output.result()
        }
        Command::Sim(args) => {
            let batch = tandem_sim::run(args, global.timeout)?;
            global.print(&batch, ToString::to_string)?;
            batch.verdict()
        }
        Command::Array(command) => array::run(&global, command),
        Command::Manual(command) => manual::run::<Cli>(command),
    }
}

/// Runs the command that the process's arguments name.
pub fn main() -> ExitCode {
    match run(Cli::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("tandem-lab: {error:#}");
            ExitCode::FAILURE
        }
    }
}
