//! Building an index from a whole log, several times faster than record by record.
//!
//! Record by record, nearly all the time goes in cache misses. So whole blocks are sorted by radix:
//! into a few regions as they come, and at the end into chunks and slots, one region at a time. The
//! rest (parts of blocks, zeros and invalidations) is then applied wherever no later block covers
//! it.

use std::collections::HashMap;
use std::hash::{BuildHasherDefault, Hasher};
use std::ops::Range;

use super::blocks::{self, CHUNK_BLOCKS};
use super::{BLOCK_SECTORS, Index, Version, sectors_of, whole_blocks_of};
use crate::record::RecordMeta;
use crate::{Sector, Seq};

const REGION_CHUNKS: u64 = 256;
const REGION_BLOCKS: u64 = REGION_CHUNKS * CHUNK_BLOCKS;
/// Regions grow by batches, so that nothing is ever copied to make room.
const BATCH_BLOCKS: usize = 1024;
/// How much of the rest one step applies.
const REST_IN_A_STEP: usize = 64;

/// A log that is being replayed.
#[derive(Default)]
pub struct Replay {
    regions: HashMap<u64, Region, BuildHasherDefault<RegionHasher>>,
    rest: Vec<(Seq, Range<Sector>, Option<Version>)>,
}

/// Blocks, oldest first: each one's chunk within the region, and its word, unaligned.
type Batch = Vec<(u8, [u8; 8])>;

#[derive(Default)]
struct Region {
    full: Vec<Batch>,
    last: Batch,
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
    pub fn push(&mut self, meta: &RecordMeta) {
        let (seq, range, version) = (meta.seqs.start, &meta.range, Version::of(meta));
        let whole = whole_blocks_of(range);
        let Some(data) = version.filter(|it| !it.is_zero() && !whole.is_empty()) else {
            return self.rest.push((seq, range.clone(), version));
        };
        for block in whole.clone() {
            let Region { full, last } = self.regions.entry(block / REGION_BLOCKS).or_default();
            let chunk = (block % REGION_BLOCKS / CHUNK_BLOCKS) as u8;
            last.push((chunk, blocks::word(block, data).to_ne_bytes()));
            if last.len() == BATCH_BLOCKS {
                full.push(std::mem::replace(last, Vec::with_capacity(BATCH_BLOCKS)));
            }
        }
        let middle = sectors_of(whole);
        for edge in [range.start..middle.start, middle.end..range.end] {
            if !edge.is_empty() {
                self.rest.push((seq, edge, version));
            }
        }
    }

    /// Builds the index. It calls `pause` every few microseconds.
    pub async fn finish(self, mut pause: impl AsyncFnMut()) -> Index {
        let mut index = Index::default();
        let mut chunks = vec![Vec::new(); REGION_CHUNKS as usize];
        let mut slots = Box::new([0; CHUNK_BLOCKS as usize]);
        for (region, Region { full, last }) in self.regions {
            for batch in full.into_iter().chain([last]) {
                for (chunk, word) in batch {
                    chunks[usize::from(chunk)].push(u64::from_ne_bytes(word));
                }
                pause().await;
            }
            let numbered = (region * REGION_CHUNKS..).zip(&mut chunks);
            for (chunk, words) in numbered.filter(|(_, words)| !words.is_empty()) {
                index.sectors +=
                    index.blocks.load(chunk, words.drain(..), &mut slots) * BLOCK_SECTORS;
                pause().await;
            }
        }
        index.dirty_sectors = index.sectors;
        for some in self.rest.chunks(REST_IN_A_STEP) {
            for (seq, range, version) in some {
                index.set_behind(*seq, range.clone(), *version);
            }
            pause().await;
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
