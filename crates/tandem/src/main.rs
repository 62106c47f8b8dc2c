//! The `tandem` command: the daemons, and everything an operator asks of them.

mod array;
mod certs;
mod daemon;
mod disk;
mod global;
mod host;
mod inspect;
mod libvirt;
mod manual;
mod operate;
mod tables;
mod top;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::global::Global;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A flash cache for VMs' disks that acknowledges each write from two hosts.
#[derive(Parser)]
#[command(name = "tandem", args_override_self = true, version)]
struct Cli {
    #[command(flatten)]
    global: Global,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Show every host and disk
    Status,
    /// Watch latency, dirty data, repair and migrations, by host and by disk
    Top,
    /// Make, attach, move and drain disks
    #[command(subcommand)]
    Disk(disk::Command),
    /// Run a host, or take one out of service
    #[command(subcommand)]
    Host(host::Command),
    /// Run the test array
    #[command(subcommand)]
    Array(array::Command),
    /// Make or renew the certificates of everything in the config
    Certs,
    /// Check the config, and print it with its defaults filled in
    Config,
    /// Verify every record on a host's flash, and list what is there
    Inspect(inspect::Args),
    /// Print a shell's completion script
    Completions {
        /// The shell
        shell: clap_complete::Shell,
    },
    /// Write a man page for each command
    Man {
        /// Where to put them
        dir: std::path::PathBuf,
    },
    /// Run a whole cluster on this machine
    Local(tandem_cluster::local::Args),
    /// Write under load, kill an owner, move a disk and verify every block, on a local cluster
    Demo(tandem_cluster::demo::Args),
    /// Attach and move a guest's disks; libvirt runs this, with the guest's XML on stdin
    LibvirtHook(libvirt::Args),
    /// Measure latency under load, beside the floor and other systems
    Bench(Box<tandem_bench::Args>),
    /// Draw a benchmark's plot again
    BenchPlot {
        /// The CSV file that `bench --plot` left beside it
        figures: std::path::PathBuf,
    },
    /// One host of the benchmark's floor
    #[command(hide = true)]
    BenchFloor(tandem_bench::floor::Args),
    /// Run the protocol through seeded faults on virtual time, and check every promise
    Sim(tandem_sim::Args),
    /// Break real processes under load, and check every promise from what clients saw
    Chaos(tandem_chaos::Args),
}

fn run(Cli { global, command }: Cli) -> anyhow::Result<()> {
    match command {
        Command::Status => {
            let view = operate::look(&global, async |operator| operator.status().await)?;
            global.print(&view, tables::cluster)
        }
        Command::Disk(command) => disk::run(&global, command),
        Command::Host(command) => host::run(&global, command),
        Command::Array(command) => array::run(&global, command),
        Command::Top => top::run(&global),
        Command::Completions { shell } => manual::completions(shell),
        Command::Man { dir } => manual::man_pages(&dir),
        Command::Certs => certs::run(&global),
        Command::Inspect(args) => inspect::run(&global, &args),
        Command::Local(args) => global
            .print(&tandem_cluster::local::run(args, global.timeout)?, |it| it.summary.clone()),
        Command::Demo(args) => {
            let report = tandem_cluster::demo::run(&args, global.json)?;
            global.print(&report, |_| "\nNothing was lost. The cluster is gone again.".into())
        }
        Command::LibvirtHook(args) => libvirt::run(&global, args),
        Command::Bench(args) => {
            daemon::raise_file_limit();
            global.print(&tandem_bench::run(&args, global.timeout)?, ToString::to_string)
        }
        Command::BenchPlot { figures } => tandem_bench::redraw(&figures),
        Command::BenchFloor(args) => tandem_bench::floor::run(&args),
        Command::Sim(args) => {
            let batch = tandem_sim::run(args, global.timeout)?;
            global.print(&batch, ToString::to_string)?;
            batch.verdict()
        }
        Command::Config => global.print(&global.load_config()?, |config| {
            toml::to_string(config).unwrap_or_else(|error| error.to_string())
        }),
        Command::Chaos(args) => {
            let output = tandem_chaos::run(&args, global.timeout)?;
            global.print(&output, ToString::to_string)?;
            output.result()
        }
    }
}

fn main() -> ExitCode {
    match run(Cli::parse()) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            eprintln!("tandem: {error:#}");
            ExitCode::FAILURE
        }
    }
}
