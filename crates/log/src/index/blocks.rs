//! Whole aligned blocks, at one word each.
//!
//! The disk is cut into chunks of 4,096 blocks. A chunk is a sorted vector of words: 12 bits of
//! address above 52 bits of version. So there is no table to rehash, the longest pause is one
//! 32 KiB copy, and address order comes free.
//!
//! A block that a write cuts through becomes extents, and is often written whole again soon. Closing
//! the gap and opening it again would each move half of the chunk, so its word stays, as a *vacancy*.

use std::collections::BTreeMap;
use std::ops::Range;

use super::{Search, Version};

pub(super) const CHUNK_BLOCKS: u64 = 1 << (u64::BITS - Version::BITS);
/// A chunk's share of the tree's nodes, and its allocation's header.
const CHUNK_OVERHEAD_BYTES: usize = 72;
/// One step of a search looks at this many words, which takes a few microseconds.
const SEARCH_STEP_WORDS: usize = CHUNK_BLOCKS as usize;
/// Going on to another chunk is a cache miss, which takes as long as this many words.
const CHUNK_COST_WORDS: usize = 128;
/// No record of data has this version, since it would end beyond the last position.
pub(super) const VACANT: Version = Version((1 << Version::BITS) - 1);

#[derive(Debug, Default)]
pub(super) struct Blocks {
    chunks: BTreeMap<u64, Vec<u64>>,
    capacity_words: usize,
}

#[inline]
pub(super) fn word(block: u64, version: Version) -> u64 {
    (block % CHUNK_BLOCKS) << Version::BITS | version.0
}

fn version(word: u64) -> Option<Version> {
    Some(Version(word & VACANT.0)).filter(|it| *it != VACANT)
}

/// Where `block`, or else the next one after it, is in the words of `chunk`.
fn position(words: &[u64], chunk: u64, block: u64) -> usize {
    let slot = block.saturating_sub(chunk * CHUNK_BLOCKS).min(CHUNK_BLOCKS);
    let is_before = |word: &u64| word >> Version::BITS < slot;
    // Each probe of a cold chunk is a cache miss. So this starts where the word would be if the blocks
    // were spread evenly, which is usually within a line or two, and doubles its steps from there.
    let guess = words.len() * slot as usize / CHUNK_BLOCKS as usize;
    let (mut low, mut high, mut step) = (guess, guess, 8);
    while low > 0 && !is_before(&words[low - 1]) {
        (low, high, step) = (low.saturating_sub(step), low - 1, step * 2);
    }
    while high < words.len() && is_before(&words[high]) {
        (low, high, step) = (high + 1, words.len().min(high + step), step * 2);
    }
    low + words[low..high].partition_point(is_before)
}

/// The last word of each block, in address order. `slots` is room for a whole chunk.
pub(super) fn latest(words: &[u64], slots: &mut [u64]) -> Vec<u64> {
    let mut present = [0u64; CHUNK_BLOCKS as usize / 64];
    for word in words {
        let slot = (word >> Version::BITS) as usize;
        slots[slot] = *word;
        present[slot / 64] |= 1 << (slot % 64);
    }
    let count = present.iter().map(|bits| bits.count_ones() as usize).sum();
    let mut sorted = Vec::with_capacity(count);
    for (mut bits, slots) in present.into_iter().zip(slots.chunks(64)) {
        while bits != 0 {
            sorted.push(slots[bits.trailing_zeros() as usize]);
            bits &= bits - 1;
        }
    }
    sorted
}

fn chunks_of(blocks: &Range<u64>) -> Range<u64> {
    let first = blocks.start / CHUNK_BLOCKS;
    first..blocks.end.div_ceil(CHUNK_BLOCKS).max(first)
}

impl Blocks {
    /// Sets a range of blocks, and shows `replaced` each that was there.
    pub fn insert(&mut self, blocks: Range<u64>, new: Version, mut replaced: impl FnMut(Version)) {
        for chunk in chunks_of(&blocks) {
            let here =
                blocks.start.max(chunk * CHUNK_BLOCKS)..blocks.end.min((chunk + 1) * CHUNK_BLOCKS);
            let words = self.chunks.entry(chunk).or_default();
            let at = position(words, chunk, here.start);
            let last_slot = (here.end - 1) % CHUNK_BLOCKS;
            let old = words[at..].iter().take_while(|word| **word >> Version::BITS <= last_slot);
            let old_count =
                old.inspect(|it| version(**it).into_iter().for_each(&mut replaced)).count();
            let (len, count) = (words.len(), (here.end - here.start) as usize);
            if count > old_count {
                let capacity = words.capacity();
                if len + count - old_count > capacity {
                    // Doubling would waste a third of the memory on average.
                    words.reserve_exact(count - old_count + len / 8 + 1);
                    self.capacity_words += words.capacity() - capacity;
                }
                words.resize(len + count - old_count, 0);
                words.copy_within(at + old_count..len, at + count);
            }
            words[at..].iter_mut().zip(here).for_each(|(slot, block)| *slot = word(block, new));
        }
    }

    /// Takes a block out, and leaves a vacancy.
    pub fn vacate(&mut self, block: u64) -> Option<Version> {
        let (chunk, vacancy) = (block / CHUNK_BLOCKS, word(block, VACANT));
        let words = self.chunks.get_mut(&chunk)?;
        let at = position(words, chunk, block);
        let found = words.get_mut(at).filter(|word| **word | VACANT.0 == vacancy)?;
        version(std::mem::replace(found, vacancy))
    }

    /// Makes a new chunk from what [`latest`] has returned.
    pub fn load(&mut self, chunk: u64, words: Vec<u64>) {
        self.capacity_words += words.capacity();
        self.chunks.insert(chunk, words);
    }

    /// Removes a range of blocks and vacancies, and shows `removed` each block that was there.
    pub fn remove(&mut self, blocks: Range<u64>, mut removed: impl FnMut(Version)) {
        if blocks.is_empty() {
            return;
        }
        let mut emptied = Vec::new();
        for (&chunk, words) in self.chunks.range_mut(chunks_of(&blocks)) {
            let within = position(words, chunk, blocks.start)..position(words, chunk, blocks.end);
            words.drain(within).filter_map(version).for_each(&mut removed);
            if words.is_empty() || words.capacity() > words.len() + words.len() / 4 + 4 {
                self.capacity_words -= words.capacity();
                words.shrink_to_fit();
                self.capacity_words += words.capacity();
            }
            if words.is_empty() {
                emptied.push(chunk);
            }
        }
        for chunk in emptied {
            self.chunks.remove(&chunk);
        }
    }

    /// The blocks and vacancies in a range, in order.
    pub fn iter(&self, blocks: Range<u64>) -> impl Iterator<Item = (u64, Option<Version>)> {
        self.chunks.range(chunks_of(&blocks)).flat_map(move |(&chunk, words)| {
            words[position(words, chunk, blocks.start)..]
                .iter()
                .map(move |word| (chunk * CHUNK_BLOCKS + (word >> Version::BITS), version(*word)))
                .take_while(move |(block, _)| *block < blocks.end)
        })
    }

    /// One step of a search for a wanted block, from `from` on. Sweeps spend their time in this loop.
    pub fn search(&self, from: u64, wanted: impl Fn(Version) -> bool) -> Search<u64> {
        let mut cost = 0;
        for (&chunk, words) in self.chunks.range(from / CHUNK_BLOCKS..) {
            let rest = &words[position(words, chunk, from)..];
            if cost > 0 && cost + rest.len() > SEARCH_STEP_WORDS {
                return Search::ResumeAt(chunk * CHUNK_BLOCKS);
            }
            if let Some(word) = rest.iter().find(|word| version(**word).is_some_and(&wanted)) {
                return Search::Found(chunk * CHUNK_BLOCKS + (word >> Version::BITS));
            }
            cost += CHUNK_COST_WORDS + rest.len();
        }
        Search::Exhausted
    }

    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        self.chunks.into_values().map(drop)
    }

    pub fn memory_bytes(&self) -> usize {
        self.capacity_words * size_of::<u64>() + self.chunks.len() * CHUNK_OVERHEAD_BYTES
    }
}
