//! Where a volume keeps its maps of written chunks: in the last sixteenth of what was the journal's ring.

use std::ops::Range;

use tandem_log::SECTOR_BYTES;

use super::chunks::Chunks;
use crate::DiskSpec;
use crate::limits::{JOURNAL_SUPERBLOCK_BYTES, MAX_ARRAY_BYTES, RING_PARTS};

/// How many maps there is room for.
pub const SLOTS: u8 = 8;

/// The slots of one journal.
#[derive(Clone, Copy, Debug)]
pub struct MapArea {
    disk_bytes: u64,
    end: u64,
    slot_bytes: u64,
}

impl MapArea {
    pub(crate) fn of(spec: &DiskSpec) -> Self {
        Self::in_journal(spec.size_bytes..spec.journal_end())
    }

    /// For a journal that takes these bytes of the volume, and so starts where its disk ends.
    pub(crate) fn in_journal(Range { start, end }: Range<u64>) -> Self {
        let end = end - JOURNAL_SUPERBLOCK_BYTES;
        Self { disk_bytes: start, end, slot_bytes: Self::bytes_in(end - start) / u64::from(SLOTS) }
    }

    /// How much a ring of this size gives up. That is nothing if the slots would be under a sector each.
    pub fn bytes_in(ring_bytes: u64) -> u64 {
        let slot_sectors = ring_bytes / RING_PARTS / u64::from(SLOTS) / SECTOR_BYTES;
        (slot_sectors * SECTOR_BYTES).min(MAX_ARRAY_BYTES) * u64::from(SLOTS)
    }

    /// The bytes of the volume that a map in this slot can take.
    pub(crate) fn extent(&self, slot: u8) -> Range<u64> {
        let start = self.end - u64::from(SLOTS - slot) * self.slot_bytes;
        start..start + Chunks::most_bytes(self.disk_bytes).min(self.slot_bytes)
    }

    /// Whether a sector is a part of some map.
    pub fn is_map_sector(sector: &[u8]) -> bool {
        Chunks::index_of(sector).is_some()
    }

    /// Whether these bytes have a map just where a journal of their size would.
    pub fn is_in(journal: &[u8]) -> bool {
        let area = Self::in_journal(0..JOURNAL_SUPERBLOCK_BYTES.max(journal.len() as u64));
        let first_sector =
            |slot| journal.get(area.extent(slot).start as usize..)?.get(..SECTOR_BYTES as usize);
        (0..SLOTS).any(|slot| first_sector(slot).and_then(Chunks::index_of) == Some(0))
    }

    pub(crate) fn blank_map(&self) -> Chunks {
        Chunks::new(self.disk_bytes, self.slot_bytes)
    }
}
