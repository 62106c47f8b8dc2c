//! `tandem host`.

use tandem_log::HostId;

use crate::daemon;
use crate::global::Global;
use crate::operate::{CHANGE_LIMIT, MOVE_LIMIT, act};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Run a host's daemon until it is told to stop
    Run {
        /// Its section of the config [default: this machine's short name]
        #[arg(env = "TANDEM_HOST")]
        name: Option<HostId>,
    },
    /// Return when a host can be switched off with nothing underprotected
    Evacuate {
        /// The host
        name: HostId,
    },
    /// Put an evacuated host back in service
    Resume {
        /// The host
        name: HostId,
    },
    /// Declare that a host and its flash are gone for good
    Retire {
        /// The host
        name: HostId,
    },
}

pub fn run(global: &Global, command: Command) -> anyhow::Result<()> {
    match command {
        Command::Run { name } => daemon::run(global, name.map_or_else(machine_name, Ok)?),
        Command::Evacuate { name } => {
            act(global, MOVE_LIMIT, async |it| it.evacuate(name).await)?;
            let next = format!("can be switched off; `tandem host resume {name}` puts it back");
            global.confirm(name.as_str(), &next)
        }
        Command::Resume { name } => {
            act(global, CHANGE_LIMIT, async |it| it.resume(name).await)?;
            global.confirm(name.as_str(), "is in service")
        }
        Command::Retire { name } => {
            act(global, CHANGE_LIMIT, async |it| it.retire(name).await)?;
            global.confirm(name.as_str(), "is retired; it can join again only with new flash")
        }
    }
}

pub fn machine_name() -> anyhow::Result<HostId> {
    let full = std::fs::read_to_string("/proc/sys/kernel/hostname")?;
    Ok(full.trim().split('.').next().unwrap_or_default().to_ascii_lowercase().parse()?)
}
