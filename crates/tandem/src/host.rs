//! `tandem host`.

use anyhow::Context;
use tandem_admin::commands::{self, HostCommand};
use tandem_log::HostId;

use crate::global::Global;
use crate::{bundle, daemon, shared};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a host's daemon until it is told to stop
    Run {
        /// Its section of the config [default: this machine's short name]
        #[arg(env = "TANDEM_HOST")]
        name: Option<HostId>,
    },
    /// Pack a machine's config and keys into a tar archive, to be unpacked in its /etc/tandem
    Bundle(bundle::Args),
    #[command(flatten)]
    Shared(HostCommand),
}

pub fn run(global: &Global, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run { name: Some(name) } => daemon::run(global, name),
        Command::Run { name: None } => {
            let config = global.load_config()?;
            let name = machine_name().and_then(|name| Ok(config.host(name).map(|_| name)?));
            daemon::run(global, name.context(daemon::NotAHost)?)
        }
        Command::Bundle(args) => bundle::run(global, args),
        Command::Shared(command) => shared::run(global, commands::Command::Host(command)),
    }
}

pub fn machine_name() -> anyhow::Result<HostId> {
    let full = std::fs::read_to_string("/proc/sys/kernel/hostname")?;
    Ok(full.trim().split('.').next().unwrap_or_default().to_ascii_lowercase().parse()?)
}
