//! Where a disk's journal ends, so that a later command finds its mark once the target has lost its reservation.

use std::collections::BTreeSet;
use std::ops::Range;

use tandem_log::SECTOR_BYTES;
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Growth, JOURNAL_BYTES, MAX_DISK_BYTES, Volume};

use super::channel::Channel;
use super::reading::inspect;
use super::tenure::Limits;
use super::{Lun, Transport};
use crate::AdminError;
use crate::scsi::{Fault, mark};

/// Taken from the journal for the mark, when the LUN has not a sector to spare.
pub(super) const MARK_ROOM_BYTES: u64 = 1 << 20;

/// A size is round if it is up to [`MOST_UNITS`] of one of these.
const UNITS: [u64; 4] = [1 << 20, 1_000_000_000, 1 << 30, 1 << 40];
const MOST_UNITS: u64 = 2048;
/// The journal of a disk of any other size is shortened, so that its mark is at a multiple of this.
const MARK_STRIDE_BYTES: u64 = JOURNAL_BYTES / 2;
/// Every place `within` a part of a LUN where [`place_mark`] can have put a mark.
pub(super) fn searched_places(within: Range<u64>) -> BTreeSet<u64> {
    let end = within.end.min(MAX_DISK_BYTES + JOURNAL_BYTES + 1);
    let strides = (0..end).step_by(MARK_STRIDE_BYTES as usize).skip(1);
    round_places().chain(strides).filter(|place| within.contains(place)).collect()
}

pub(super) fn mark_offset<T: Transport>(lun: &Lun<T>) -> u64 {
    lun.mark_sector.unwrap_or(0).saturating_mul(SECTOR_BYTES)
}

/// Where the disks of round sizes have their marks.
fn round_places() -> impl Iterator<Item = u64> {
    let sizes = UNITS.iter().flat_map(|unit| (1..=MOST_UNITS).map(move |count| count * unit));
    sizes.map(|size| size + JOURNAL_BYTES).flat_map(|end| [end, end - MARK_ROOM_BYTES])
}

/// The last place for a mark that a journal which may reach `end` leaves on the LUN.
fn last_place(end: u64, lun_bytes: u64) -> u64 {
    if end >= lun_bytes { end - MARK_ROOM_BYTES } else { end }
}

/// Where a journal that may reach `last` can end, in order: at the last place that `search_for_marks`
/// reads, or at one so near before it that a resize could not move a superblock from there.
pub(super) fn places_for_mark(last: u64) -> Vec<u64> {
    let stride = last - last % MARK_STRIDE_BYTES;
    let places: BTreeSet<_> = round_places().chain([stride]).filter(|it| *it <= last).collect();
    let best = places.last().copied().unwrap_or(stride);
    places.range(best.saturating_sub(JournalSuperblock::BYTES)..).copied().collect()
}

/// Ends the journal at a place that `search_for_marks` reads, puts the mark there, and returns its
/// offset. Once the target has lost its reservation, nothing else shows that the LUN was used.
pub(super) fn place_mark<T: Transport>(
    lun: &mut Lun<T>,
    journal: &mut Range<u64>,
    lun_bytes: u64,
) -> u64 {
    journal.end = places_for_mark(last_place(journal.end, lun_bytes)).into_iter().fold(0, u64::max);
    lun.mark_sector = Some(journal.end / SECTOR_BYTES);
    journal.end
}

/// The same, unless a disk of this size has left its mark in another place that it can have, whether it
/// filled its LUN then or not. Version 0.2.0 put every mark at the last. Of several, the latest counts.
pub(super) async fn find_or_place_mark<T: Transport>(
    channel: &Channel<T::Link>,
    lun: &mut Lun<T>,
    journal: &mut Range<u64>,
) -> Result<u64, Fault> {
    let lun_bytes = Limits::read(channel).await?.size_bytes;
    let lasts = [journal.end, journal.end - MARK_ROOM_BYTES];
    let places: BTreeSet<_> = lasts.into_iter().flat_map(places_for_mark).chain(lasts).collect();
    place_mark(lun, journal, lun_bytes);
    let mut marks = Vec::new();
    for &place in places.range(..lun_bytes) {
        marks.extend(mark::read(channel, place).await?.map(|key| (key, place)));
    }
    if let Some((_, place)) = marks.into_iter().max() {
        (journal.end, lun.mark_sector) = (place, Some(place / SECTOR_BYTES));
    }
    Ok(journal.end)
}

/// Returns the volume with a shorter `journal`, if searches do not read the place where that ends.
/// Version 0.2.0 laid disks out so.
pub(super) fn with_findable_journal<T: Transport>(
    lun: &Lun<T>,
    mut journal: Range<u64>,
) -> Option<Volume> {
    let has_mark = lun.mark_sector == Some(journal.end / SECTOR_BYTES);
    if has_mark && places_for_mark(journal.end).contains(&journal.end) {
        return None;
    }
    let mut lun = lun.clone();
    place_mark(&mut lun, &mut journal, u64::MAX);
    let journal_bytes = journal.end.saturating_sub(journal.start);
    Some(Volume { uri: lun.to_stored(), identity: lun.identity, journal_bytes })
}

/// Lays a larger disk out on a LUN that has grown. It writes nothing.
pub(super) async fn grow<T: Transport>(
    mut lun: Lun<T>,
    from: Volume,
    size_bytes: u64,
) -> Result<Growth, AdminError> {
    let lun_bytes = inspect(lun.clone()).await?.size_bytes;
    let mut journal = size_bytes..size_bytes + JOURNAL_BYTES;
    if journal.end > lun_bytes {
        return Err(AdminError::Refused(format!(
            "the LUN has {lun_bytes} bytes, and the disk and its journal would need {}: grow the LUN \
             on the SAN first",
            journal.end
        )));
    }
    let (old_end, last) = (mark_offset(&lun), last_place(journal.end, lun_bytes));
    // A disk that now fills its LUN needs no room for a mark that is there already.
    if [last, journal.end].into_iter().flat_map(places_for_mark).any(|place| place == old_end) {
        let volume = Volume { journal_bytes: old_end - size_bytes, ..from.clone() };
        let moves_journal_until = Some(old_end + SECTOR_BYTES);
        return Ok(Growth { size_bytes, from, volume, moves_journal_until });
    }
    lun.old_mark_sector = lun.mark_sector;
    // Version 0.2.0 may have ended the journal in any sector, from which it must move even if it
    // reaches no place that is searched. Its next move may reach one.
    if place_mark(&mut lun, &mut journal, lun_bytes)
        < old_end.saturating_add(JournalSuperblock::BYTES)
    {
        (journal.end, lun.mark_sector) = (last, Some(last / SECTOR_BYTES));
    }
    let moves_journal_until = Some(journal.end + SECTOR_BYTES);
    // The least growth puts the new superblock on the old mark, so no later login can read that. Until
    // then, the owner may yet note there that the LUN ignores unmaps.
    lun.unmap &= old_end != journal.end - JournalSuperblock::BYTES;
    let (uri, journal_bytes) = (lun.to_stored(), journal.end - journal.start);
    let volume = Volume { uri, journal_bytes, ..from.clone() };
    Ok(Growth { size_bytes, from, volume, moves_journal_until })
}
