//! What lets a later command find a LUN's disk, and tell its size, once the target has lost its reservation.

use std::future::ready;
use std::ops::Range;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tandem_log::SECTOR_BYTES;
use tandem_protocol::recovery::{JournalSuperblock, VolumeFacts};
use tandem_protocol::{Token, Volume};

use super::channel::Channel;
use super::initiator::login_as;
use super::probe::{
    READS_AT_ONCE, confirm_unused, mark_offset, on_own_thread, place_mark, places_for_mark,
    read_unless_bad, run_until_disturbed, searched_places,
};
use super::tenure::Limits;
use super::uri::Lun;
use crate::AdminError;
use crate::recheck::Recheck;
use crate::scsi::mark::is_mark;
use crate::scsi::{Command, Fault, Nexus};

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

/// Whether the disk has had its journal further on than `lun` has it. Only a mark that follows this disk's
/// own superblock counts: its guest has never reached that, and an earlier disk's guest did not know its id.
pub(super) async fn has_journal_further_on(channel: &Channel, lun: &Lun) -> Result<bool, Fault> {
    let (Some(disk), Some(_)) = (lun.disk, lun.mark_sector) else { return Ok(false) };
    let (own_end, lun_bytes) = (mark_offset(lun), Limits::read(channel).await?.size_bytes);
    let shows_move = async |place| {
        let sector = read_unless_bad(channel, place, SECTOR_BYTES).await?;
        if !sector.is_some_and(|it| is_mark(&it)) {
            return Ok(false);
        }
        let (start, len) = (place - JournalSuperblock::BYTES, JournalSuperblock::BYTES / 2);
        let first = read_unless_bad(channel, start, len).await?;
        let second = read_unless_bad(channel, start + len, len).await?;
        let facts = VolumeFacts::new(Token::default(), lun_bytes, &[first, second]);
        Ok(facts.last_entry().is_some_and(|it| it.spec.id == disk && it.had_journal_past(own_end)))
    };
    let places = stream::iter(searched_places(own_end.saturating_add(1)..lun_bytes));
    places.map(&shows_move).buffer_unordered(READS_AT_ONCE).try_any(ready).await
}

/// Durably writes `data` at each offset. It registers no key, so any owner's reservation stops it.
pub(super) async fn write_unless_reserved(
    lun: Lun,
    offsets: [u64; 2],
    data: Bytes,
    recheck: Recheck,
) -> Result<(), AdminError> {
    on_own_thread(lun, async move |lun| {
        let channel = login_as(lun, recheck.listed_as).await?;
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
