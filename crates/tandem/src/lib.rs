//! The `tandem` command: the daemon, and everything an operator asks of it.
//!
//! It is a library so that `tandem-lab` can share its options, and so that the end-to-end tests can
//! have Cargo build it for them.

mod backup;
mod bundle;
mod ceph_trial;
mod certs;
mod daemon;
mod doctor;
mod failure;
mod global;
mod guest;
mod host;
mod inspect;
mod libvirt;
pub mod manual;
mod operate;
mod recover;
mod shared;
mod sizing;
mod status;
mod tables;
mod top;
mod trace;
mod upgrade;

use std::io::Write;

use clap::{Parser, Subcommand};
use tandem_admin::commands;

pub use crate::daemon::{prepare_process, raise_file_limit};
pub use crate::global::Global;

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
    /// Say what is wrong with the cluster, and sum it up
    Status(status::Args),
    /// Watch latency, dirty data, repair and migrations, by host and by disk
    Top,
    /// Make, attach, move and drain disks
    #[command(subcommand)]
    Disk(commands::DiskCommand),
    /// Run a host, or take one out of service
    #[command(subcommand)]
    Host(host::Command),
    /// Put a running libvirt guest's disks behind Tandem, or take them out
    #[command(subcommand)]
    Guest(guest::Command),
    /// Back up a disk or a guest's disks as qcow2 images: in full the first time, and then only what has changed
    Backup(backup::Args),
    /// Rebuild etcd from the hosts' flash and the array, after it was lost or restored
    Recover(recover::Args),
    /// Make or renew the certificates of everything in the config; check, revoke or rotate them
    Certs(certs::Args),
    /// Check this machine as a host, and say what to mend
    Doctor(doctor::Args),
    /// Say whether a day's peak fits, how long it can last, and what would lengthen it
    Sizing(sizing::Args),
    /// Follow a rolling upgrade, and commit the cluster to it
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Check the config, and print it with its defaults filled in
    Config,
    /// Verify every record on a host's flash, and list what is there
    Inspect(inspect::Args),
    /// Attach and move a guest's disks; libvirt runs this, with the guest's XML on stdin
    LibvirtHook(libvirt::Args),
    /// Hold guests' vhost-user connections for a daemon, which starts this itself
    #[command(hide = true)]
    VhostRelay,
    /// Try a Ceph configuration for a daemon or a command, which starts this itself
    #[command(hide = true)]
    CephTrial {
        /// An image that has this configuration
        uri: String,
    },
    #[command(flatten)]
    Manual(manual::Command),
}

fn run(Cli { global, command }: Cli) -> anyhow::Result<u8> {
    match command {
        Command::Status(args) => return status::run(&global, &args),
        Command::Disk(command) => {
            if let commands::DiskCommand::Attach { host, guest: Some(domain), .. } = &command {
                guest::prepare_for_hot_plug(&global, *host, domain)?;
            }
            shared::run(&global, commands::Command::Disk(command))
        }
        Command::Host(command) => host::run(&global, command),
        Command::Guest(command) => guest::run(&global, command),
        Command::Backup(args) => backup::run(&global, args),
        Command::Recover(args) => recover::run(&global, args),
        Command::Doctor(args) => doctor::run(&global, args),
        Command::Upgrade(command) => upgrade::run(&global, command),
        Command::Sizing(args) => sizing::run(&global, args),
        Command::Top => top::run(&global),
        Command::Manual(command) => manual::run::<Cli>(command),
        Command::Certs(args) => certs::run(&global, args),
        Command::Inspect(args) => inspect::run(&global, &args),
        Command::LibvirtHook(args) => libvirt::run(&global, args),
        Command::VhostRelay => daemon::relay::run(&global),
        Command::CephTrial { uri } => ceph_trial::run(&uri),
        Command::Config => global.print(&global.load_config()?, |config| {
            toml::to_string(config).unwrap_or_else(|error| error.to_string())
        }),
    }?;
    Ok(0)
}

/// Runs the command that the process's arguments name.
pub fn main() -> ! {
    tandem_array::try_ceph_with(ceph_trial::command);
    let cli = Cli::try_parse().unwrap_or_else(|error| {
        if error.use_stderr() && std::env::args_os().any(|word| word == "--json") {
            failure::print_json(failure::USAGE, error.to_string().trim_end());
        }
        error.exit()
    });
    let (json, is_check) =
        (cli.global.json, matches!(&cli.command, Command::Status(args) if args.check));
    let status = run(cli).unwrap_or_else(|error| {
        eprintln!("tandem: {error:#}");
        if json {
            failure::print_json(failure::code(&error), &format!("{error:#}"));
        }
        if is_check { status::UNKNOWN } else { daemon::exit_code(&error) }
    });
    exit_at_once(status)
}

/// Ends the process without running any library's destructors. librbd's would free what its threads
/// still use, and a command that has given up cannot wait for those.
#[allow(unsafe_code)]
fn exit_at_once(status: u8) -> ! {
    let _ = std::io::stdout().flush();
    // SAFETY: `_exit` has no preconditions.
    unsafe { libc::_exit(status.into()) }
}
