//! What lets a later command find a LUN's disk, and tell its size, once the target has lost its reservation.

use std::ops::Range;

use bytes::Bytes;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::Volume;

use super::initiator::login;
use super::probe::{on_own_thread, place_mark, places_for_mark, run_until_disturbed};
use super::scsi::Command;
use super::uri::Lun;
use crate::AdminError;

/// Returns the volume with a shorter `journal`, if searches do not read the place where that ends.
/// Version 0.2.0 laid disks out so.
pub(super) fn with_findable_journal(lun: &Lun, mut journal: Range<u64>) -> Option<Volume> {
    let has_mark = lun.mark_sector == Some(journal.end / SECTOR_BYTES);
    if has_mark && places_for_mark(journal.end).contains(&journal.end) {
        return None;
    }
    let mut lun = lun.clone();
    place_mark(&mut lun, &mut journal, u64::MAX);
    let journal_bytes = journal.end.saturating_sub(journal.start);
    Some(Volume { uri: lun.to_stored(), identity: lun.identity, journal_bytes })
}

/// Durably writes `data` at each offset. It registers no key, so any owner's reservation stops it.
pub(super) async fn write_unless_reserved(
    lun: Lun,
    offsets: [u64; 2],
    data: Bytes,
) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let session = login(lun).await?;
        // This uses up any unit attention from before the login.
        session.retry(&Command::read_capacity()).await?;
        let writes = offsets.map(|offset| Command::write(offset, data.clone()));
        for command in writes.into_iter().chain([Command::synchronize_cache()]) {
            run_until_disturbed(&session, command).await?;
        }
        Ok(())
    })
    .await
}
