//! `tandem host drive`.

use std::time::Duration;

use tandem_log::HostId;

use super::{Kind, LOOK_LIMIT, MOVE_LIMIT, Outcome};
use crate::Operator;
use crate::api::{DriveRemoval, NewDrive, check_drive_path};
use crate::error::Result;
use crate::units::parse_size;

/// Formatting writes to every segment.
const FORMAT_LIMIT: Duration = Duration::from_secs(3600);

#[derive(clap::Subcommand)]
#[allow(missing_docs)]
pub enum DriveCommand {
    /// List a host's drives
    List {
        /// The host
        name: HostId,
    },
    /// Format a blank drive, and return when a running host uses it
    Add {
        /// The host
        name: HostId,
        /// The block device or file, on that host
        #[arg(value_parser = check_drive_path)]
        path: String,
        /// How much of it to format [default: the host's flash_size, or else all]
        #[arg(long, value_parser = parse_size)]
        size: Option<u64>,
        /// Format it although it has data between its first and last MiB, which must be zeros
        #[arg(long)]
        erase: bool,
    },
    /// Take a drive out of a running host, and return when nothing depends on it and it is erased
    Remove {
        /// The host
        name: HostId,
        /// The drive's path, or its id from `host drive list`
        path: String,
        /// Give a failed or missing drive up at once, with any records that no other host has
        #[arg(long)]
        force: bool,
        /// Leave guests' data on the drive. Otherwise it is overwritten with zeros, unless --force is given
        #[arg(long)]
        keep_data: bool,
    },
}

impl DriveCommand {
    pub(super) fn kind(&self) -> Kind {
        if matches!(self, Self::List { .. }) { Kind::Looks } else { Kind::AdminOnly }
    }

    pub(super) fn time_limit(&self) -> Duration {
        match self {
            Self::List { .. } => LOOK_LIMIT,
            Self::Add { .. } => FORMAT_LIMIT,
            Self::Remove { .. } => MOVE_LIMIT,
        }
    }

    pub(super) async fn run(self, operator: &Operator) -> Result<Outcome> {
        Ok(match self {
            Self::List { name } => Outcome::Drives { name, drives: operator.drives(name).await? },
            Self::Add { name, path, size, erase } => {
                let drive = operator.add_drive(name, &NewDrive { path, size, erase }).await?;
                Outcome::DriveAdded { name, drive }
            }
            Self::Remove { name, path, force, keep_data } => {
                let id = operator.remove_drive(name, &DriveRemoval { drive: path, force }).await?;
                let not_erased_because = match (keep_data, force) {
                    (true, _) => Some("--keep-data was given".into()),
                    (_, true) => Some("--force was given".into()),
                    _ => operator.erase_drive(name, &id).await?,
                };
                Outcome::DriveRemoved {
                    name,
                    id,
                    erased: not_erased_because.is_none(),
                    not_erased_because,
                    should_be_erased: !keep_data && !force,
                }
            }
        })
    }
}
