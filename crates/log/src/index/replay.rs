//! Building an index from a whole log, several times faster than record by record.
//!
//! Record by record, nearly all the time goes in cache misses. So whole blocks are sorted by radix:
//! into a few regions as they come, and at the end into chunks and slots, one region at a time. The
//! rest (parts of blocks, zeros and invalidations) is then applied wherever no later block covers
//! it.
//!
//! Regions are independent, so they can be sorted in the order in which reads need them.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};
use std::ops::Range;

use super::blocks::{self, CHUNK_BLOCKS};
use super::{BLOCK_SECTORS, Index, Version, sectors_of, whole_blocks_of};
use crate::record::RecordMeta;
use crate::{Sector, Seq};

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
    rest: Vec<(Seq, Range<Sector>, Option<Version>)>,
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
        let (seq, range, version) = (meta.seqs.start, &meta.range, Version::of(meta));
        let whole = whole_blocks_of(range);
        let Some(data) = version.filter(|it| !it.is_zero() && !whole.is_empty()) else {
            return self.push_rest(seq, range.clone(), version);
        };
        for block in whole.clone() {
            let Region { full, last, .. } = self.regions.entry(block / REGION_BLOCKS).or_default();
            let chunk = (block % REGION_BLOCKS / CHUNK_BLOCKS) as u8;
            last.push((chunk, blocks::word(block, data).to_ne_bytes()));
            if last.len() == BATCH_BLOCKS {
                full.push(std::mem::replace(last, Vec::with_capacity(BATCH_BLOCKS)));
            }
        }
        let middle = sectors_of(whole);
        if middle != *range {
            self.push_rest(seq, range.start..middle.start, version);
            self.push_rest(seq, middle.end..range.end, version);
        }
    }

    fn push_rest(&mut self, seq: Seq, mut range: Range<Sector>, version: Option<Version>) {
        while !range.is_empty() {
            let region = range.start.0 / REGION_SECTORS;
            let end = range.end.min(Sector((region + 1) * REGION_SECTORS));
            self.regions.entry(region).or_default().rest.push((seq, range.start..end, version));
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
        for some in rest.chunks(REST_IN_A_STEP) {
            for (seq, range, version) in some {
                index.set_behind(*seq, range.clone(), *version);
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

impl Index {
    /// Sets the parts of a range that have nothing later than `seq`.
    fn set_behind(&mut self, seq: Seq, range: Range<Sector>, version: Option<Version>) {
        let later = self.pieces(range.clone()).filter(|piece| piece.version.seq() > seq);
        let mut from = range.start;
        for kept in later.map(|piece| piece.range).collect::<Vec<_>>() {
            self.set(from..kept.start, version);
            from = kept.end;
        }
        self.set(from..range.end, version);
    }
}
