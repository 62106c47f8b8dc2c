//! Where a volume keeps its maps of written chunks: in the last fifth of what was the journal's ring.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tandem_log::SECTOR_BYTES;

use super::chunks::Grid;
use crate::limits::{JOURNAL_BYTES, JOURNAL_SUPERBLOCK_BYTES, RING_PARTS};
use crate::{DiskSpec, Generation};

/// No area is larger, whatever its journal's size.
const MOST_SECTORS: u64 = JOURNAL_BYTES / RING_PARTS / SECTOR_BYTES;
/// There is always room for the last good backup's map, the running one and the next.
const FEWEST_MAPS: u64 = 3;

/// The map of what was written from one checkpoint until the next that has a map. It keeps its grid when
/// the disk grows.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct MapId {
    pub checkpoint: Generation,
    /// Its first sector in the area.
    start: u64,
    pub grid: Grid,
}

impl MapId {
    pub fn is_sound(&self) -> bool {
        self.start < MOST_SECTORS && self.grid.is_sound(MOST_SECTORS)
    }

    fn end(&self) -> u64 {
        self.start + self.grid.map_sectors()
    }
}

/// The part of one journal that is for maps.
#[derive(Clone, Copy, Debug)]
pub struct MapArea {
    disk_bytes: u64,
    /// Its first byte on the volume.
    pub(crate) start: u64,
    sectors: u64,
}

impl MapArea {
    pub(crate) fn of(spec: &DiskSpec) -> Self {
        Self::in_journal(spec.size_bytes..spec.journal_end())
    }

    /// For a journal that takes these bytes of the volume, and so starts where its disk ends.
    pub(crate) fn in_journal(Range { start, end }: Range<u64>) -> Self {
        let end = end - JOURNAL_SUPERBLOCK_BYTES;
        let bytes = Self::bytes_in(end - start);
        Self { disk_bytes: start, start: end - bytes, sectors: bytes / SECTOR_BYTES }
    }

    /// How much a ring of this size gives up.
    pub fn bytes_in(ring_bytes: u64) -> u64 {
        (ring_bytes / RING_PARTS / SECTOR_BYTES).min(MOST_SECTORS) * SECTOR_BYTES
    }

    /// The grid of a new map.
    pub(crate) fn grid(&self) -> Grid {
        Grid::new(self.disk_bytes, self.sectors / FEWEST_MAPS)
    }

    /// Only the journals of old releases can be too small.
    pub(crate) fn has_room(&self) -> bool {
        self.sectors >= FEWEST_MAPS
    }

    /// The first place for a new map that is clear of `others`.
    pub(crate) fn place(&self, checkpoint: Generation, others: &[MapId]) -> Option<MapId> {
        let starts = others.iter().map(MapId::end).chain([0]);
        let maps = starts.map(|start| MapId { checkpoint, start, grid: self.grid() });
        let is_clear =
            |new: &MapId| others.iter().all(|it| it.end() <= new.start || new.end() <= it.start);
        maps.filter(|it| it.end() <= self.sectors && is_clear(it)).min_by_key(|it| it.start)
    }

    /// A map's first byte on the volume. It has none if a resize has left too little of the journal.
    pub(crate) fn offset_of(&self, map: MapId) -> Option<u64> {
        (map.end() <= self.sectors).then_some(self.start + map.start * SECTOR_BYTES)
    }
}

#[test]
fn chunks_have_64_kib_up_to_2_tib_and_three_maps_always_fit() {
    use tandem_log::{Sector, Span};

    const TIB: u64 = 1 << 40;
    for (size_bytes, chunk_kib, fewest) in
        [(1 << 20, 4, 7), (1 << 30, 64, 7), (TIB, 64, 6), (2 * TIB, 64, 3), (64 * TIB, 2048, 3)]
    {
        let area = MapArea::in_journal(size_bytes..size_bytes + JOURNAL_BYTES);
        let mut chunks = super::chunks::Chunks::new(area.grid());
        chunks.mark(&(Sector(0)..Sector(1)));
        assert_eq!(
            chunks
                .runs(Sector(0)..Sector(8192).min(Sector(size_bytes / 512)))
                .next()
                .unwrap()
                .0
                .bytes(),
            chunk_kib << 10
        );
        let mut maps = Vec::new();
        for _ in 0..fewest {
            maps.push(area.place(Generation(1), &maps).unwrap());
        }
        assert!(maps.windows(2).all(|it| it[0].end() <= it[1].start && it[1].is_sound()));
    }
}
