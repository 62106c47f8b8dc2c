//! Telling an old journal from data, in the part of a volume that a new disk's journal would take.
//!
//! A frame states its position, so a header in its right place shows that a journal of this size
//! began at this very offset. It does not show that nothing else has been written since. So each
//! sector that is not zeros must be in a frame whose checksums hold. Nothing can prove what a later lap
//! has left of an older frame, so a disk's removal [zeroes that](leftovers).
//!
//! A ring that has given its end to maps of written chunks has its frames in other places. There an intact
//! sector of a map shows the same as a header in its right place.

use std::ops::Range;

use bytes::Bytes;
use tandem_log::{SECTOR_BYTES, frame};
use tandem_protocol::recovery::{JournalSuperblock, MapArea, is_map_sector};

/// A frame, and what is left behind it of one from an earlier lap.
const REACH_BYTES: u64 = 2 * frame::MAX_BYTES;

/// What is written in the ring to try an unmap. It stays if that trial is cut short.
pub(crate) const TRIAL_SECTOR: [u8; SECTOR_BYTES as usize] = {
    let mut sector = [0; _];
    *sector.first_chunk_mut().unwrap() = *b"TNDMTRY1";
    sector
};

/// How the stamp starts that an RBD image can have past its disk.
pub(crate) const SPARE_STAMP_MAGIC: &[u8; 8] = b"TNDMSTM1";

/// Data that is not Tandem's, where Tandem would write.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ForeignData {
    /// Where its first sector is in the volume.
    pub first_offset: u64,
    /// The size of all its sectors.
    pub bytes: u64,
}

impl ForeignData {
    pub(crate) fn at(offsets: impl IntoIterator<Item = u64>) -> Option<Self> {
        let mut offsets = offsets.into_iter();
        let first_offset = offsets.next()?;
        Some(Self { first_offset, bytes: (1 + offsets.count() as u64) * SECTOR_BYTES })
    }
}

pub(crate) fn is_zeros(bytes: &[u8]) -> bool {
    bytes.iter().all(|byte| *byte == 0)
}

pub(crate) fn is_unused(sectors: &[u8]) -> bool {
    sectors.chunks(SECTOR_BYTES as usize).all(|sector| is_zeros(sector) || sector == TRIAL_SECTOR)
}

/// The offsets of the sectors in `area` that neither are zeros nor belong to a journal. One whose disk
/// `is_unfinished` has never been given to another user, and may have torn frames.
pub(crate) fn foreign_sectors(area: &[u8], is_unfinished: bool) -> impl Iterator<Item = u64> {
    let size = area.len() as u64;
    let ring_bytes = size.saturating_sub(JournalSuperblock::BYTES);
    let mut is_journals = vec![false; size.div_ceil(SECTOR_BYTES) as usize];
    let mut excuse = |part: Range<u64>, wraps_at: u64| {
        for offset in part.step_by(SECTOR_BYTES as usize) {
            is_journals[(offset % wraps_at / SECTOR_BYTES) as usize] = true;
        }
    };
    // The ring of version 0.2 had the superblock's place too.
    for wraps_at in [size, ring_bytes] {
        let is_in_place = |position, offset| position % wraps_at == offset;
        for part in parts_of_frames(&area[..wraps_at as usize], is_unfinished, is_in_place) {
            excuse(part, wraps_at);
        }
    }
    let short_bytes = ring_bytes - MapArea::bytes_in(ring_bytes);
    let is_map = |&(at, sector): &(u64, &[u8])| {
        (short_bytes..ring_bytes).contains(&at) && is_map_sector(sector)
    };
    let maps = Vec::from_iter(sectors(area).filter(is_map).map(|(at, _)| at..at + SECTOR_BYTES));
    if !maps.is_empty() {
        for part in parts_of_frames(&area[..short_bytes as usize], is_unfinished, |_, _| true) {
            excuse(part, short_bytes);
        }
    }
    maps.into_iter().for_each(|part| excuse(part, size));
    for (offset, sector) in sectors(area) {
        if offset >= ring_bytes && JournalSuperblock::starts_slot(sector) {
            excuse(offset..size.min(offset + JournalSuperblock::BYTES / 2), size);
        }
    }
    let judged = sectors(area).zip(is_journals);
    judged
        .filter_map(|((offset, sector), is_own)| (!is_own && !is_unused(sector)).then_some(offset))
}

/// The parts of a journal, which is still its disk's, that hold pieces of frames and would pass for data.
pub(crate) fn leftovers(area: &[u8]) -> Vec<Range<u64>> {
    let out_of_reach = Vec::from_iter(foreign_sectors(area, true));
    let is_in_reach = |offset: &u64| out_of_reach.binary_search(offset).is_err();
    let offsets = Vec::from_iter(foreign_sectors(area, false).filter(is_in_reach));
    let runs = offsets.chunk_by(|one, next| one + SECTOR_BYTES == *next);
    let runs = runs.flat_map(|run| run.chunks((frame::MAX_BYTES / SECTOR_BYTES) as usize));
    runs.map(|run| run[0]..run[0] + run.len() as u64 * SECTOR_BYTES).collect()
}

fn sectors(bytes: &[u8]) -> impl Iterator<Item = (u64, &[u8])> {
    (0..).step_by(SECTOR_BYTES as usize).zip(bytes.chunks(SECTOR_BYTES as usize))
}

/// The parts of a ring that its frames account for. They may go on past its end, which stands for its start.
fn parts_of_frames(
    ring: &[u8],
    may_be_torn: bool,
    is_in_place: impl Fn(u64, u64) -> bool,
) -> Vec<Range<u64>> {
    let size = ring.len() as u64;
    let headers = sectors(ring).filter_map(|(offset, sector)| {
        frame::stated_position(sector).filter(|it| is_in_place(*it, offset)).map(|_| offset)
    });
    if may_be_torn {
        return headers.map(|offset| offset..offset + REACH_BYTES).collect();
    }
    let unwrapped = Bytes::from([ring, &ring[..size.min(frame::MAX_BYTES) as usize]].concat());
    let whole = |at: u64| Some(at..at + frame::whole_bytes(&unwrapped.slice(at as usize..))?);
    headers.filter_map(whole).collect()
}

#[cfg(test)]
mod tests {
    use tandem_log::record::{Header, Kind, Record, RecordMeta};
    use tandem_log::{DiskId, Epoch, Sector, Seq};

    use super::*;

    const RING_BYTES: usize = 4 << 20;

    /// A ring through which this many bytes of frames have gone.
    fn journal(used_bytes: usize) -> Vec<u8> {
        let record = |n: u64| {
            let meta =
                RecordMeta::new(Seq(n * 62), Kind::Data, Sector(0)..Sector(61), SECTOR_BYTES);
            let header = Header { disk: DiskId(7), epoch: Epoch(1), committed: Seq(0), meta };
            Record::new(header, &[9; 61 * 512])
        };
        let records: Vec<_> = (0..7).map(record).collect();
        let (mut ring, mut position) = (vec![0; RING_BYTES], 0);
        while position < used_bytes {
            for byte in frame::encode(position as u64, &records) {
                ring[position % RING_BYTES] = byte;
                position += 1;
            }
        }
        ring
    }

    #[test]
    fn a_removed_disks_journal_is_not_data_however_often_it_has_wrapped() {
        for used_bytes in [0, 1, RING_BYTES / 2, RING_BYTES, 5 * RING_BYTES / 2] {
            let mut ring = journal(used_bytes);
            assert_eq!(foreign_sectors(&ring, true).next(), None, "{used_bytes}");
            for part in leftovers(&ring) {
                ring[part.start as usize..part.end as usize].fill(0);
            }
            assert_eq!(foreign_sectors(&ring, false).next(), None, "{used_bytes}");
        }
    }

    #[test]
    fn data_in_the_gap_between_two_laps_is_found() {
        let mut ring = journal(5 * RING_BYTES / 2);
        let offset = leftovers(&ring)[0].start;
        ring[offset as usize..][..512].fill(1);
        assert!(foreign_sectors(&ring, false).any(|it| it == offset));
    }

    #[test]
    fn a_removal_leaves_alone_what_no_frame_can_have_reached() {
        let mut ring = journal(1 << 20);
        ring[3 << 20] = 1;
        assert_eq!(leftovers(&ring), []);
        assert_eq!(leftovers(&vec![1; RING_BYTES]), []);
    }

    #[test]
    fn data_beside_an_old_journal_is_found() {
        let mut ring = journal(1 << 20);
        (ring[3 << 20], ring[RING_BYTES - 1]) = (1, 1);
        let found = ForeignData::at(foreign_sectors(&ring, false));
        assert_eq!(found, Some(ForeignData { first_offset: 3 << 20, bytes: 1024 }));
    }

    #[test]
    fn data_within_or_just_behind_a_frame_is_found_unless_its_disk_is_unfinished() {
        let end = journal(1 << 20).iter().rposition(|byte| *byte != 0).unwrap() + 1;
        for offset in [300 << 10, end - 512, end, end + (96 << 10)] {
            let mut ring = journal(1 << 20);
            ring[offset..offset + 512].fill(1);
            assert!(foreign_sectors(&ring, false).any(|it| it == offset as u64), "{offset}");
            assert_eq!(foreign_sectors(&ring, true).next(), None);
        }
    }

    #[test]
    fn the_journal_of_a_larger_disk_excuses_nothing() {
        let ring = [&[1; 512][..], &journal(RING_BYTES)[..RING_BYTES - 512]].concat();
        assert_eq!(foreign_sectors(&ring, false).next(), Some(0));
    }
}
