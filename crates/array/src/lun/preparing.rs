//! What `disk add` writes to a new disk's journal. It registers no key, so any owner's reservation stops it.

use std::ops::Range;

use bytes::Bytes;

use super::channel::{Channel, Link};
use super::tenure::Limits;
use super::{Lun, Transport, confirm_unused, on_own_thread, unmapping};
use crate::AdminError;
use crate::recheck::Recheck;
use crate::scsi::{Command, Fault, Nexus};

/// Durably writes `data` at each offset. It registers no key, so any owner's reservation stops it.
pub(super) async fn write_unless_reserved<T: Transport>(
    lun: Lun<T>,
    offsets: [u64; 2],
    data: Bytes,
    recheck: Recheck,
) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let channel = T::login_as(lun, recheck.listed_as).await?;
        // This uses up any unit attention from before the login.
        channel.retry(&Command::read_capacity()).await?;
        confirm_unused(recheck).await?;
        let writes = offsets.map(|offset| Command::write(offset, data.clone()));
        for command in writes.into_iter().chain([Command::synchronize_cache()]) {
            run_until_disturbed(&channel, command).await?;
        }
        Ok(())
    })
    .await
}

/// It registers no key, so any reservation stops its writes. On tgt none stops an unmap, so it ends at the unit
/// attention that an owner's login leaves. It makes no flush, which could take an owner's error.
pub(super) async fn try_unmapping<T: Transport>(
    lun: Lun<T>,
    ring: Range<u64>,
    recheck: Recheck,
) -> Result<(String, Option<String>), AdminError> {
    on_own_thread(lun, async move |lun| {
        let channel = T::login_as(lun, recheck.listed_as).await?;
        let mut limits = Limits::read(&channel).await?;
        confirm_unused(recheck).await?;
        let run = async |command| run_until_disturbed(&channel, command).await;
        limits.granules.take_if(|_| !lun.unmap);
        // Another `disk add` writes zeros there, once, if its own unmap is ignored.
        let twice = async {
            match unmapping::works(&run, limits, ring.clone()).await? {
                Some(true) => unmapping::works(&run, limits, ring.clone()).await,
                first => Ok(first),
            }
        };
        let works = match twice.await {
            Err(fault @ (Fault::Lost(_) | Fault::Standby)) => return Err(fault),
            tried => tried.ok().flatten(),
        };
        let (unmap, has_unmapped_data) = (lun.unmap && works != Some(false), works == Some(true));
        let warning = (works == Some(false)).then(|| {
            "a sector that the LUN had unmapped did not read as zeros, so trims will write zeros, and \
             give no space back"
                .into()
        });
        Ok((Lun { unmap, has_unmapped_data, ..lun.clone() }.to_stored(), warning))
    })
    .await
}

/// Runs a command, and ends the session at a unit attention, which may be the only sign of an owner's login.
async fn run_until_disturbed(
    channel: &Channel<impl Link>,
    command: Command,
) -> Result<Bytes, Fault> {
    match channel.run(&command).await {
        Err(event @ Fault::Attention(_)) => Err(channel.end(event)),
        answer => answer,
    }
}
