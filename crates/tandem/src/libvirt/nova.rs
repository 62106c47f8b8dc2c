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

use super::autostart::would_be_resumed;
use super::disks::{TIDYING_LIMIT, admit_incoming, pass_ended_address};
use super::domain::Domain;
use super::ending::Ending;
use super::{snapshots, ticket};
use crate::global::Global;
use crate::operate::act_as_host;

const TIME_LIMIT: Duration = Duration::from_secs(30);
/// The ticket is issued to no process, so anybody's write voids it.
const NOBODY: QemuId = QemuId(0);
/// Stands for the ticket of a run that began before the hook was installed. Its restore gets a real one.
const FIRST_RUN: Ticket = Ticket(0);

#[derive(Clone, Copy)]
enum Moment {
    Restoring,
    /// QEMU has connected for this run.
    Started(Ticket),
    /// Every volume has admitted it.
    Admitted(Ticket),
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
        "started" if !has_booted(guest) => {
            Moment::Started(GuestRun::ticket_of(socket_dir, guest).unwrap_or_else(ticket::new))
        }
        "release" => match Ending::of(guest) {
            Ending::Failed | Ending::Unknown => return Ok(()),
            ending => Moment::Gone(ending),
        },
        _ => return Ok(()),
    };
    let follow_one = async |operator: &Operator, address: &str, now: Moment| {
        let Some(disk) = operator.disk_at_address(address, here).await? else {
            let is_arrival = matches!(now, Moment::Started(_)) && !would_be_resumed(guest);
            return Ok(pass_ended_address(&socket_dir.join(address), is_arrival));
        };
        let decide = async |step| operator.decide_resumption(&disk, here, step).await;
        let entry = operator.entry(&disk).await?;
        // A force would have ended the address.
        let last = |ticket| LastRun { ticket, times_forced: entry.times_forced };
        let (present, to) = (entry.tickets.present(), entry.migration.map(|it| it.host));
        let is_attached = entry.attachment.is_some_and(|it| it.host == here);
        match (now, domain.ticket.unwrap_or(FIRST_RUN)) {
            (Moment::Restoring, ticket) => {
                let is_save = snapshots::is_known_save(guest, ticket, &entry)
                    && !snapshots::may_be_snapshot(guest, ticket);
                entry.may_be_restored(last(is_save.then_some(ticket))).map_err(Error::Unusable)?;
                admit_incoming(operator, &entry, here).await?;
            }
            (Moment::Started(ticket), _) if !is_attached || present.is_some() => {
                decide(Resumption::Start { ticket, last: last(present) }).await?;
            }
            (Moment::Admitted(ticket), _) if to != Some(here) && present.is_some() => {
                decide(Resumption::Confirm(ticket)).await?
            }
            (Moment::Gone(Ending::Stopped), ticket) if to.is_some_and(|it| it != here) => {
                decide(Resumption::End(present.unwrap_or(ticket))).await?
            }
            (Moment::Gone(Ending::Saved), ticket) => {
                decide(Resumption::Plug { ticket, qemu: NOBODY }).await?;
                if snapshots::may_report_save(guest, ticket) {
                    decide(Resumption::Restorable(ticket)).await?;
                }
            }
            (Moment::Gone(Ending::Migrated), _) => {
                operator.report_departure_or_finish(&disk, here).await?
            }
            _ => {}
        }
        Ok(Ok(()))
    };
    let follow = |now| {
        let is_tidying = matches!(now, Moment::Admitted(_) | Moment::Gone(Ending::Stopped));
        let limit = if is_tidying { TIDYING_LIMIT } else { TIME_LIMIT };
        act_as_host(global, here, limit, async |operator: &Operator| {
            let outcomes = join_all(volumes.iter().map(|it| follow_one(operator, it, now))).await;
            outcomes.into_iter().collect::<Result<Result<()>, Error>>()
        })?
    };
    follow(now).with_context(|| format!("the volumes of guest {guest}"))?;
    if let Moment::Started(ticket) = now {
        // If this fails, the guest's first write to each volume does the same.
        follow(Moment::Admitted(ticket)).ok();
    }
    Ok(())
}

/// A QEMU that cannot be found may be an incoming one.
fn has_booted(guest: &str) -> bool {
    let found = Qemu::all_named(guest);
    !found.is_empty() && found.iter().all(|it| !it.is_incoming)
}
