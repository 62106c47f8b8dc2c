//! Ending a run's ticket on the disks that its guest has unplugged.
//!
//! Only a snapshot of the guest's memory can still come with such a disk and that ticket, and it is out of date.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use tandem_admin::Operator;
use tandem_frontend::is_address_of;
use tandem_log::HostId;
use tandem_protocol::{Entry, Resumption, Ticket};

use super::domain::Domain;
use crate::global::Global;
use crate::operate::act_as_host;

/// Even a guest that has nothing to do with Tandem waits for this as it stops.
const TIME_LIMIT: Duration = Duration::from_secs(5);

pub fn end_tickets(
    global: &Global,
    here: HostId,
    socket_dir: &Path,
    domain: &Domain,
    ticket: Ticket,
) -> Result<()> {
    act_as_host(global, here, TIME_LIMIT, async |operator: &Operator| {
        let disks = operator.disks_of_run(&domain.name, here, ticket).await?;
        for disk in disks.iter().filter(|it| !is_plugged(domain, socket_dir, it)) {
            operator.decide_resumption(&disk.spec.name, here, Resumption::End(ticket)).await?;
        }
        Ok(())
    })
}

/// Whether the definition has this disk, at any address that it has now.
pub fn is_plugged(domain: &Domain, socket_dir: &Path, entry: &Entry) -> bool {
    let (Entry { spec, attachment, migration, .. }, printed) =
        (entry, domain.printed_in(socket_dir));
    let has_address =
        |generation| printed.iter().any(|it| is_address_of(it, &spec.name, spec.id, generation));
    domain.disks_in(socket_dir).any(|(name, _)| name == spec.name)
        || attachment.iter().chain(migration).any(|it| has_address(it.generation))
}
