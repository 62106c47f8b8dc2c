//! Building an index from a whole log, several times faster than record by record.
//!
//! Record by record, nearly all the time goes in cache misses. So whole blocks are sorted by radix:
//! into a few regions as they come, and at the end into chunks and slots, one region at a time. The
//! rest (parts of blocks, zeros and invalidations) is then laid over them.
//!
//! Of the rest, only what no later record has covered is kept. So it takes about as much memory as it
//! does in the index, and each sector is applied once, however often the guest has trimmed it.
//!
//! Regions are independent, so they can be sorted in the order in which reads need them.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};
use std::ops::Range;

use rangemap::RangeMap;

use super::blocks::{self, CHUNK_BLOCKS};
use super::{BLOCK_SECTORS, Index, Version, sectors_of, whole_blocks_of};
use crate::Sector;
use crate::record::RecordMeta;

const REGION_CHUNKS: u64 = 256;
const REGION_BLOCKS: u64 = REGION_CHUNKS * CHUNK_BLOCKS;
/// The size of the parts of a disk that a [`Replay`] sorts one at a time.
pub const REGION_SECTORS: u64 = REGION_BLOCKS * BLOCK_SECTORS;
/// Regions grow by batches, so that nothing is ever copied to make room.
const BATCH_BLOCKS: usize = 1024;
/// How much of the rest one step applies.
const REST_IN_A_STEP: usize = 64;

/// A log that is being replayed.
#[derive(Default)]
pub struct Replay {
    /// Those that have records, and have not been sorted.
    regions: HashMap<u64, Region, BuildHasherDefault<RegionHasher>>,
    /// Room to sort in: the words of each of a region's chunks.
    chunks: Vec<Vec<u64>>,
}

/// Blocks, oldest first: each one's chunk within the region, and its word, unaligned.
type Batch = Vec<(u8, [u8; 8])>;

#[derive(Default)]
struct Region {
    full: Vec<Batch>,
    last: Batch,
    /// Newer than any block in the same place.
    rest: RangeMap<Sector, Option<Version>>,
}

/// The default hasher would take as long as all the rest, and is seeded at random.
#[derive(Default)]
struct RegionHasher(u64);

impl Hasher for RegionHasher {
    fn write(&mut self, bytes: &[u8]) {
        bytes.iter().for_each(|byte| self.write_u64((*byte).into()));
    }

    fn write_u64(&mut self, number: u64) {
        self.0 = (self.0 ^ number).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    }

    fn finish(&self) -> u64 {
        self.0
    }
}

impl Replay {
    /// Takes the next record of the log.
    #[inline]
    pub fn push(&mut self, meta: &RecordMeta) {
        let (range, version) = (&meta.range, Version::of(meta));
        let whole = whole_blocks_of(range);
        let Some(data) = version.filter(|it| !it.is_zero() && !whole.is_empty()) else {
            return self.push_rest(range.clone(), version);
        };
        for block in whole.clone() {
            let Region { full, last, rest } =
                self.regions.entry(block / REGION_BLOCKS).or_default();
            if !rest.is_empty() {
                rest.remove(sectors_of(block..block + 1));
            }
            let chunk = (block % REGION_BLOCKS / CHUNK_BLOCKS) as u8;
            last.push((chunk, blocks::word(block, data).to_ne_bytes()));
            if last.len() == BATCH_BLOCKS {
                full.push(std::mem::replace(last, Vec::with_capacity(BATCH_BLOCKS)));
            }
        }
        let middle = sectors_of(whole);
        if middle != *range {
            self.push_rest(range.start..middle.start, version);
            self.push_rest(middle.end..range.end, version);
        }
    }

    fn push_rest(&mut self, mut range: Range<Sector>, version: Option<Version>) {
        while !range.is_empty() {
            let region = range.start.0 / REGION_SECTORS;
            let end = range.end.min(Sector((region + 1) * REGION_SECTORS));
            self.regions.entry(region).or_default().rest.insert(range.start..end, version);
            range.start = end;
        }
    }

    /// A sector of some region that has yet to be sorted.
    pub fn unsorted(&self) -> Option<Sector> {
        self.regions.keys().next().map(|region| Sector(region * REGION_SECTORS))
    }

    /// Makes `index` complete for the region that a sector is in, once the whole log has been
    /// pushed. It calls `pause` every few microseconds.
    pub async fn sort(&mut self, at: Sector, index: &mut Index, mut pause: impl AsyncFnMut()) {
        let region = at.0 / REGION_SECTORS;
        let Some(Region { full, last, rest }) = self.regions.remove(&region) else { return };
        self.chunks.resize(REGION_CHUNKS as usize, Vec::new());
        for batch in full.into_iter().chain([last]) {
            for (chunk, word) in batch {
                self.chunks[usize::from(chunk)].push(u64::from_ne_bytes(word));
            }
            pause().await;
        }
        let mut slots = Box::new([0; CHUNK_BLOCKS as usize]);
        let numbered = (region * REGION_CHUNKS..).zip(&mut self.chunks);
        for (chunk, words) in numbered.filter(|(_, words)| !words.is_empty()) {
            let sectors = index.blocks.load(chunk, words.drain(..), &mut slots) * BLOCK_SECTORS;
            index.sectors += sectors;
            index.dirty_sectors += sectors;
            pause().await;
        }
        let mut rest = rest.into_iter().peekable();
        while rest.peek().is_some() {
            for (range, version) in rest.by_ref().take(REST_IN_A_STEP) {
                index.set(range, version);
            }
            pause().await;
        }
    }

    /// Builds the whole index.
    pub async fn finish(mut self, mut pause: impl AsyncFnMut()) -> Index {
        let mut index = Index::default();
        while let Some(at) = self.unsorted() {
            self.sort(at, &mut index, &mut pause).await;
        }
        index
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::Seq;
    use crate::record::{Kind, SECTOR_LIMIT};

    /// Replays records of these kinds and sectors. Returns how much of the rest was waiting at the
    /// end of the log, and how many steps the sort took.
    fn replay(records: impl Iterator<Item = (Kind, Range<u64>)>) -> (usize, usize) {
        let (mut replay, mut expected) = (Replay::default(), Index::default());
        for (seq, (kind, range)) in (0..).step_by(100).zip(records) {
            let meta = RecordMeta::new(Seq(seq), kind, Sector(range.start)..Sector(range.end), 512);
            replay.push(&meta);
            expected.apply(&meta);
        }
        let (waiting, mut steps) = (replay.regions.values().map(|it| it.rest.len()).sum(), 0);
        let index = replay.finish(async || steps += 1).now_or_never().unwrap();
        assert!(index.pieces(Sector(0)..SECTOR_LIMIT).eq(expected.pieces(Sector(0)..SECTOR_LIMIT)));
        (waiting, steps)
    }

    #[test]
    fn sectors_that_are_trimmed_or_written_again_and_again_take_memory_once() {
        for kind in [Kind::Zero, Kind::Data, Kind::Invalidate] {
            let (waiting, _) = replay((0..50_000).map(|n| (kind, n % 100..n % 100 + 1)));
            assert!(waiting <= 100, "{waiting} of {kind:?}");
        }
    }

    #[test]
    fn sectors_that_a_whole_block_has_replaced_take_no_memory() {
        let of_block = |block: u64| {
            let sectors = block * 8..block * 8 + 8;
            sectors.clone().map(|at| (Kind::Zero, at..at + 1)).chain([(Kind::Data, sectors)])
        };
        assert_eq!(replay((0..1000).flat_map(of_block)).0, 0);
    }

    #[test]
    fn the_steps_of_a_sort_follow_the_size_of_the_index_and_not_the_number_of_trims() {
        let steps = |trims: usize| {
            let blocks = (0..2048).map(|block| (Kind::Data, block * 16..block * 16 + 8));
            replay(std::iter::repeat_n((Kind::Zero, 0..2048 * 16), trims).chain(blocks)).1
        };
        assert_eq!(steps(1), steps(200));
        assert!(steps(1) > 2048 / REST_IN_A_STEP, "the gaps between blocks were done in one step");
    }
}
