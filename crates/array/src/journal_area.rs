//! Telling an old journal from data, in the part of a volume that a new disk's journal would take.
//!
//! A frame states its position, so a header in its right place shows that a journal of this size
//! began at this very offset. It does not show that nothing else has been written since. So each
//! sector that is not zeros must be close behind such a header.
//!
//! A ring that has given its end to maps of written chunks has its frames in other places. There a map in
//! its right place shows the same, and any header counts.

use tandem_log::{SECTOR_BYTES, frame};
use tandem_protocol::recovery::{JournalSuperblock, MapArea};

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

/// The offsets of the sectors in `ring` that neither are zeros nor belong to a journal.
pub(crate) fn foreign_sectors(ring: &[u8]) -> impl Iterator<Item = u64> {
    // The ring of version 0.2 had the superblock's place too.
    let size = ring.len() as u64;
    let ring_bytes = size.saturating_sub(JournalSuperblock::BYTES).max(1);
    let sectors = || (0..).step_by(SECTOR_BYTES as usize).zip(ring.chunks(SECTOR_BYTES as usize));
    let has_maps = MapArea::is_in(ring);
    let is_header = move |&(offset, sector): &(u64, &[u8])| {
        let is_here = |position| [size, ring_bytes].iter().any(|size| position % size == offset);
        frame::stated_position(sector).is_some_and(|position| has_maps || is_here(position))
    };
    // The last frame may wrap around to the start.
    let last_reach = sectors().filter(is_header).last().map_or(0, |(at, _)| at + REACH_BYTES);
    let map_bytes = if has_maps { MapArea::bytes_in(ring_bytes) } else { 0 };
    let mut reach = last_reach.saturating_sub(ring_bytes - map_bytes).min(REACH_BYTES);
    sectors().filter_map(move |(offset, sector)| {
        if is_header(&(offset, sector)) {
            reach = offset + REACH_BYTES;
        } else if offset >= ring_bytes && JournalSuperblock::starts_slot(sector) {
            reach = reach.max(offset + JournalSuperblock::BYTES / 2);
        }
        let is_map = has_maps && MapArea::is_map_sector(sector);
        (offset >= reach && !is_unused(sector) && !is_map).then_some(offset)
    })
}

#[cfg(test)]
mod tests {
    use tandem_log::record::{Header, Kind, Record, RecordMeta};
    use tandem_log::{DiskId, Epoch, Sector, Seq};

    use super::*;

    const RING_BYTES: usize = 4 << 20;

    /// A ring through which this many bytes of frames have gone.
    fn journal(used_bytes: usize) -> Vec<u8> {
        let meta = RecordMeta::new(Seq(0), Kind::Data, Sector(0)..Sector(61), SECTOR_BYTES);
        let header = Header { disk: DiskId(7), epoch: Epoch(1), committed: Seq(0), meta };
        let records = vec![Record::new(header, &[9; 61 * 512]); 7];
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
    fn an_old_journal_is_not_data_however_often_it_has_wrapped() {
        for used_bytes in [0, 1, RING_BYTES / 2, RING_BYTES, 5 * RING_BYTES / 2] {
            assert_eq!(foreign_sectors(&journal(used_bytes)).next(), None, "{used_bytes}");
        }
    }

    #[test]
    fn a_frame_that_wraps_around_a_short_ring_is_not_data() {
        // The ring that gives up a sixteenth, and is then as long as `journal`'s.
        let map_bytes = 68 << 12;
        assert_eq!(MapArea::bytes_in(RING_BYTES as u64 + map_bytes), map_bytes);
        let rest = [0; 504];
        let map = [&b"TDW1"[..], &tandem_log::checksum(&rest).to_le_bytes(), &rest].concat();
        let mut area = [journal(RING_BYTES), map].concat();
        area.resize(RING_BYTES + (map_bytes + JournalSuperblock::BYTES) as usize, 0);
        assert_eq!(foreign_sectors(&area).next(), None);
    }

    #[test]
    fn data_beside_an_old_journal_is_found() {
        let mut ring = journal(1 << 20);
        (ring[3 << 20], ring[RING_BYTES - 1]) = (1, 1);
        let found = ForeignData::at(foreign_sectors(&ring));
        assert_eq!(found, Some(ForeignData { first_offset: 3 << 20, bytes: 1024 }));
    }

    #[test]
    fn the_journal_of_a_larger_disk_excuses_nothing() {
        let ring = [&[1; 512][..], &journal(RING_BYTES)[..RING_BYTES - 512]].concat();
        assert_eq!(foreign_sectors(&ring).next(), Some(0));
    }
}
