//! Checking the volumes of a guest that Nova restores.
//!
//! Cinder decides which running guest has a volume, and Nova hot-plugs it with no word to the hook. So these
//! disks have a ticket only while their guest is saved: it is issued at the save, and the next write voids it.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use futures_util::future::join_all;
use tandem_admin::{Error, Operator};
use tandem_log::HostId;
use tandem_protocol::{LastRun, QemuId, Resumption};

use super::domain::Domain;
use super::ending::Ending;
use super::snapshots;
use crate::global::Global;
use crate::operate::act_as_host;

const TIME_LIMIT: Duration = Duration::from_secs(30);
/// The ticket is issued to no process, so anybody's write voids it.
const NOBODY: QemuId = QemuId(0);

pub fn follow(
    global: &Global,
    here: HostId,
    socket_dir: &Path,
    domain: &Domain,
    operation: &str,
) -> Result<()> {
    let (volumes, guest) = (domain.volumes_in(socket_dir), &domain.name);
    let is_save = || operation == "release" && Ending::of(guest) == Ending::Saved;
    if volumes.is_empty() || !(operation == "restore" || is_save()) {
        return Ok(());
    }
    let follow_one = async |operator: &Operator, address: &str| {
        // The guest can get only errors at an address that has ended.
        let Some(disk) = operator.disk_at_address(address, here).await? else { return Ok(()) };
        if operation == "restore" {
            let entry = operator.entry(&disk).await?;
            let ticket = domain.ticket.filter(|it| !snapshots::may_be_snapshot(guest, *it));
            // A force would have ended the address.
            let last = LastRun { ticket, times_forced: entry.times_forced, was_unchecked: false };
            return entry.may_be_restored(last).map_err(Error::Unusable);
        }
        let Some(ticket) = domain.ticket else { return Ok(()) };
        operator.decide_resumption(&disk, here, Resumption::Plug { ticket, qemu: NOBODY }).await
    };
    act_as_host(global, here, TIME_LIMIT, async |operator: &Operator| {
        join_all(volumes.iter().map(|it| follow_one(operator, it))).await.into_iter().collect()
    })
    .with_context(|| format!("the volumes of guest {guest}"))
}
