//! The `disk` and `host` commands. The command line and the admin API both parse them with these
//! definitions, and carry them out with this code.

mod checkpoint;
mod disk;
mod drive;
mod host;
pub(crate) mod json;
mod list;
mod outcome;
mod set;

use std::time::Duration;

pub use disk::DiskCommand;
pub use drive::DriveCommand;
pub use host::HostCommand;
pub use outcome::{CheckpointExport, DiskSettings, Outcome};

use crate::Operator;
use crate::error::Result;

/// For a command that only reads.
pub const LOOK_LIMIT: Duration = Duration::from_secs(10);
/// For one that changes entries, and may wait out an election or a takeover.
pub const CHANGE_LIMIT: Duration = Duration::from_secs(5 * 60);
/// For one that moves data. A full cache of small writes takes days to drain.
pub const MOVE_LIMIT: Duration = Duration::from_secs(30 * 24 * 60 * 60);

#[derive(clap::Subcommand)]
#[allow(missing_docs)]
pub enum Command {
    #[command(subcommand)]
    Disk(DiskCommand),
    #[command(subcommand)]
    Host(HostCommand),
}

/// What a command needs of its caller.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Kind {
    /// It changes nothing.
    Looks,
    /// A control plane's key will do.
    Manages,
    /// It takes the admin's key.
    AdminOnly,
    /// It takes the authority's key too, which no host has.
    RevokesKey,
}

impl Command {
    /// What it needs of its caller.
    pub fn kind(&self) -> Kind {
        match self {
            Self::Disk(command) => command.kind(),
            Self::Host(command) => command.kind(),
        }
    }

    /// Whether it makes or releases checkpoints, which is all that the backups' key may ask for.
    pub(crate) fn is_checkpoint(&self) -> bool {
        matches!(self, Self::Disk(DiskCommand::Checkpoint(_)))
    }

    /// Whether it can undo nothing that a later command has done.
    pub(crate) fn is_harmless_if_late(&self) -> bool {
        self.kind() == Kind::Looks
            || matches!(
                self,
                Self::Disk(DiskCommand::Drain { .. })
                    | Self::Host(HostCommand::Trace { .. } | HostCommand::Reload { .. })
            )
    }

    /// When it gives up, unless its caller says otherwise.
    pub fn time_limit(&self) -> Duration {
        match self {
            Self::Disk(command) => command.time_limit(),
            Self::Host(command) => command.time_limit(),
        }
    }

    /// Carries it out. The caller bounds that with [`Operator::within`].
    pub async fn run(self, operator: &Operator) -> Result<Outcome> {
        match self {
            Self::Disk(command) => Box::pin(command.run(operator)).await,
            Self::Host(command) => Box::pin(command.run(operator)).await,
        }
    }
}
