//! The commands of `tandem host` that act on the cluster, and not on the machine that they run on.

use std::time::Duration;

use tandem_log::HostId;

use super::list::HostFilters;
use super::{CHANGE_LIMIT, DriveCommand, Kind, LOOK_LIMIT, MOVE_LIMIT, Outcome};
use crate::Operator;
use crate::api::LONGEST_TRACE;
use crate::error::Result;
use crate::units::parse_duration;

/// How long a host has to answer once its trace is over.
const TRACE_SLACK: Duration = Duration::from_secs(20);

#[derive(clap::Subcommand)]
#[allow(missing_docs)]
pub enum HostCommand {
    /// List hosts, all of them or those that pass the filters
    List(HostFilters),
    /// Have daemons read their own config files again, and put the tuning into effect
    Reload {
        /// The hosts [default: all]
        names: Vec<HostId>,
    },
    /// Watch a host's writes for a while, and say where the slowest waited
    // A daemon traces only while this command runs. A trace says in which stage slow writes waited,
    // which the histograms cannot. It gains no speed, and its cost in latency was not measured. It
    // is off otherwise, so that writes do not pay for it, and it takes about a megabyte for each
    // data thread (docs/runbook.md). Run it when writes are slow and `disk show` names no cause.
    // See journal/trace.md.
    Trace {
        /// The host
        name: HostId,
        /// How long to watch, up to 10m
        #[arg(long = "for", default_value = "5s", value_parser = parse_span, value_name = "TIME")]
        span: Duration,
    },
    /// List a host's drives, and add or remove one under running guests
    #[command(subcommand)]
    Drive(DriveCommand),
    /// Attach all of a dead host's disks elsewhere, and print where
    Failover {
        /// The host
        name: HostId,
        /// Attach them all to this host [default: spread them, and keep each group together]
        #[arg(long, value_name = "HOST")]
        to: Option<HostId>,
        /// Take them at once, even if it is alive. Its guests then get only errors
        #[arg(long)]
        force: bool,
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
    /// After a power cut, let disks go on without a host that stays off
    ///
    /// You vouch that neither etcd nor any other host's flash has been put back to an older copy. The host can return later.
    Excuse {
        /// The host
        name: HostId,
    },
    /// Declare that a host and its flash are gone for good, and revoke its key
    Retire {
        /// The host
        name: HostId,
        /// Give up only its flash, because the machine stays in service
        #[arg(long)]
        keep_key: bool,
    },
}

fn parse_span(text: &str) -> std::result::Result<Duration, String> {
    let span = parse_duration(text).map_err(|error| error.to_string())?;
    if span <= LONGEST_TRACE { Ok(span) } else { Err("a trace lasts ten minutes at most".into()) }
}

impl HostCommand {
    pub(super) fn kind(&self) -> Kind {
        match self {
            Self::List(_) => Kind::Looks,
            Self::Drive(command) => command.kind(),
            Self::Failover { .. } | Self::Evacuate { .. } | Self::Resume { .. } => Kind::Manages,
            Self::Retire { keep_key: false, .. } => Kind::RevokesKey,
            _ => Kind::AdminOnly,
        }
    }

    pub(super) fn time_limit(&self) -> Duration {
        match self {
            Self::List(_) => LOOK_LIMIT,
            Self::Drive(command) => command.time_limit(),
            Self::Trace { span, .. } => *span + TRACE_SLACK,
            Self::Evacuate { .. } => MOVE_LIMIT,
            _ => CHANGE_LIMIT,
        }
    }

    pub(super) async fn run(self, operator: &Operator) -> Result<Outcome> {
        Ok(match self {
            Self::List(filters) => filters.apply(operator.status().await?),
            Self::Drive(command) => command.run(operator).await?,
            Self::Reload { names } => Outcome::Reloads { hosts: operator.reload(names).await? },
            Self::Trace { name, span } => Outcome::Trace(operator.trace(name, span).await?.into()),
            Self::Failover { name, to, force } => {
                Outcome::Failover(operator.fail_over(name, to, force).await?)
            }
            Self::Evacuate { name } => {
                operator.take_out_of_service(name).await?;
                operator.note_done(format!(
                    "{name} must not be switched off yet, and stays out of service until `tandem host resume {name}`"
                ));
                operator.await_evacuation(name).await?;
                Outcome::done(
                    name,
                    format!("can be switched off; `tandem host resume {name}` puts it back"),
                )
            }
            Self::Resume { name } => {
                operator.resume(name).await?;
                Outcome::done(name, "is in service")
            }
            Self::Excuse { name } => {
                operator.excuse(name).await?;
                Outcome::done(name, "holds up no takeover")
            }
            Self::Retire { name, keep_key } => {
                // Disks may be waiting for the flash to be retired, so nothing about the key holds that up.
                operator.retire_flash(name).await?;
                operator.note_done(format!(
                    "{name}'s flash is retired, and only its key is left to deal with"
                ));
                let not_checked = if keep_key { None } else { operator.retire_key(name).await? };
                Outcome::Retired { name, key_revoked: not_checked.is_some(), not_checked }
            }
        })
    }
}
