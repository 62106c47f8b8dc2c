//! Keeping a stale copy of one of Nova's guests from its volumes.
//!
//! Cinder decides which running guest has a volume, and Nova hot-plugs it with no word to the hook. So a guest
//! needs no ticket to migrate. Its volumes get one when it is saved, and when it arrives, which makes the source
//! keep them until it knows that its own copy has left.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tandem_admin::guest_run::GuestRun;
use tandem_admin::{Error, Operator};
use tandem_frontend::Qemu;
use tandem_log::HostId;
use tandem_protocol::{LastRun, QemuId, Resumption, Ticket};

use super::disks::admit_incoming;
use super::domain::Domain;
use super::ending::Ending;
use super::{snapshots, ticket};
use crate::global::Global;
use crate::operate::act_as_host;

const TIME_LIMIT: Duration = Duration::from_secs(30);
/// The ticket is issued to no process, so anybody's write voids it.
const NOBODY: QemuId = QemuId(0);

#[derive(Clone, Copy)]
enum Moment {
    Restoring,
    /// QEMU has connected for this run.
    Started(Ticket),
    Gone(Ending),
}

pub fn follow(
    global: &Global,
    here: HostId,
    socket_dir: &Path,
    domain: &Domain,
    operation: &str,
) -> Result<()> {
    let (volumes, guest) = (domain.volumes_in(socket_dir), &domain.name);
    let now = match operation {
        _ if volumes.is_empty() => return Ok(()),
        "restore" => Moment::Restoring,
        // A boot needs nothing of the hook, and so no etcd.
        "started" if Qemu::all_named(guest).iter().any(|it| it.is_incoming) => {
            Moment::Started(GuestRun::ticket_of(socket_dir, guest).unwrap_or_else(ticket::new))
        }
        "release" => match Ending::of(guest) {
            ending @ (Ending::Saved | Ending::Migrated) => Moment::Gone(ending),
            _ => return Ok(()),
        },
        _ => return Ok(()),
    };
    let follow_one = async |operator: &Operator, address: &str| {
        // The guest can get only errors at an address that has ended.
        let Some(disk) = operator.disk_at_address(address, here).await? else { return Ok(()) };
        let decide = async |step| operator.decide_resumption(&disk, here, step).await;
        let entry = operator.entry(&disk).await?;
        // A force would have ended the address.
        let last =
            |ticket| LastRun { ticket, times_forced: entry.times_forced, was_unchecked: false };
        match (now, domain.ticket) {
            (Moment::Restoring, ticket) => {
                let ticket = ticket.filter(|it| !snapshots::may_be_snapshot(guest, *it));
                entry.may_be_restored(last(ticket)).map_err(Error::Unusable)?;
                admit_incoming(operator, &entry, here).await?;
            }
            (Moment::Started(ticket), _) if entry.migration.is_some_and(|it| it.host == here) => {
                decide(Resumption::Start { ticket, last: last(entry.tickets.present()) }).await?;
            }
            (Moment::Gone(Ending::Saved), Some(ticket)) => {
                decide(Resumption::Plug { ticket, qemu: NOBODY }).await?
            }
            (Moment::Gone(Ending::Migrated), _) => operator.report_departure(&disk, here).await,
            _ => {}
        }
        Ok(())
    };
    act_as_host(global, here, TIME_LIMIT, async |operator: &Operator| {
        join_all(volumes.iter().map(|it| follow_one(operator, it))).await.into_iter().collect()
    })
    .with_context(|| format!("the volumes of guest {guest}"))
}
