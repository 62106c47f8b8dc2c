//! The `tandem` command: the daemons, and everything an operator asks of them.

mod global;

use std::process::ExitCode;

use clap::{Parser, Subcommand};

use crate::global::Global;

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A flash cache for VMs' disks that acknowledges each write from two hosts.
#[derive(Parser)]
#[command(name = "tandem", version)]
struct Cli {
    #[command(flatten)]
    global: Global,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Check the config, and print it with its defaults filled in
    Config,
    /// Run a whole cluster on this machine
    Local(tandem_lab::local::Args),
    /// Run the protocol through seeded faults on virtual time, and check every promise
    Sim(tandem_sim::Args),
}

fn run(Cli { global, command }: Cli) -> anyhow::Result<()> {
    match command {
        Command::Local(args) => {
            global.print(&tandem_lab::local::run(args, global.timeout)?, |it| it.summary.clone())
        }
        Command::Sim(args) => {
            let batch = tandem_sim::run(args, global.timeout)?;
            global.print(&batch, ToString::to_string)?;
            batch.verdict()
        }
        Command::Config => global.print(&global.load_config()?, |config| format!("{config:#?}")),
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
