//! Building an index from a whole log, several times faster than record by record.
//!
//! Record by record, nearly all the time goes in cache misses. So whole blocks are sorted by radix:
//! into a few regions as they come, and at the end into chunks and slots, one region at a time. The
//! rest (parts of blocks, zeros and invalidations) is then laid over them.
//!
//! Of the rest, only what no later record has covered is kept. So it takes about as much memory as it
//! does in the index, and each sector is applied once, however often the guest has trimmed it.
//!
//! Regions are independent, so they can be sorted in the order in which reads need them. Until then a
//! block takes half a word, because memory that is used for the first time costs more than the replay.

use std::ops::Range;

use rangemap::RangeMap;

use super::blocks::{self, CHUNK_BLOCKS};
use super::{BLOCK_SECTORS, Index, Version, sectors_of, whole_blocks_of};
use crate::outline::{Metas, Outline};
use crate::record::RecordMeta;
use crate::{Sector, Seq};

const REGION_CHUNKS: u64 = 256;
const REGION_BLOCKS: u64 = REGION_CHUNKS * CHUNK_BLOCKS;
/// The size of the parts of a disk that a [`Replay`] sorts one at a time.
pub const REGION_SECTORS: u64 = REGION_BLOCKS * BLOCK_SECTORS;
/// Regions grow by batches, so that nothing is ever copied to make room.
const BATCH_ENTRIES: usize = 1024;
/// One step goes through this many blocks, which takes a few microseconds.
const BLOCKS_IN_A_STEP: usize = 1024;
/// One range of the rest takes as long as this many blocks.
const REST_COST_BLOCKS: usize = 64;
const REST_IN_A_STEP: usize = BLOCKS_IN_A_STEP / REST_COST_BLOCKS;

/// A log that is being replayed.
#[derive(Default)]
pub struct Replay {
    /// By number. Those that have been taken are empty.
    regions: Vec<Region>,
}

/// The records of one part of a disk.
#[derive(Default)]
pub struct Region {
    number: u64,
    blocks: BlockList,
    /// Newer than any block in the same place.
    rest: RangeMap<Sector, Option<Version>>,
}

/// A region's blocks, oldest first. Each is an entry of 32 bits: its place in the region, and above that
/// how far its record lies past the last one's. That is 0 within a record, and otherwise the block is its
/// record's first. In any other case it is [`Self::ESCAPE`], and the next two entries are the version.
#[derive(Default)]
struct BlockList {
    full: Vec<Vec<u32>>,
    last: Vec<u32>,
    /// That of the last block. Each batch begins with 0, which no record has.
    version: u64,
}

impl BlockList {
    const PLACE_BITS: u32 = REGION_BLOCKS.ilog2();
    const ESCAPE: u64 = (u32::MAX >> Self::PLACE_BITS) as u64;

    #[inline(always)]
    fn push(&mut self, block: u64, version: Version) {
        if self.last.len() + 3 > BATCH_ENTRIES {
            self.begin_batch();
        }
        let last = Version(std::mem::replace(&mut self.version, version.0));
        let distance = version.seq().0.wrapping_sub(last.seq().0);
        if distance < Self::ESCAPE && Self::after(last, distance, block) == version {
            self.last.push(Self::entry(block, distance));
        } else {
            self.escape(block, version);
        }
    }

    #[inline(never)]
    fn escape(&mut self, block: u64, Version(bits): Version) {
        let entry = Self::entry(block, Self::ESCAPE);
        self.last.extend([entry, bits as u32, (bits >> u32::BITS) as u32]);
    }

    #[inline(always)]
    fn entry(block: u64, distance: u64) -> u32 {
        ((distance << Self::PLACE_BITS) | (block % REGION_BLOCKS)) as u32
    }

    #[cold]
    fn begin_batch(&mut self) {
        self.full.push(std::mem::replace(&mut self.last, Vec::with_capacity(BATCH_ENTRIES)));
        self.version = 0;
    }

    #[inline(always)]
    fn after(last: Version, distance: u64, block: u64) -> Version {
        if distance == 0 { last } else { Version::of_dirty_data(last.seq() + distance, block) }
    }

    /// Shows `visit` each block of a batch, as its place in the region.
    #[inline(always)]
    fn read(mut batch: &[u32], mut visit: impl FnMut(u64, Version)) {
        let mut version = Version(0);
        while let [entry, rest @ ..] = batch {
            let entry = u64::from(*entry);
            let (distance, block) = (entry >> Self::PLACE_BITS, entry % REGION_BLOCKS);
            (version, batch) = match (distance, rest) {
                (Self::ESCAPE, [low, high, rest @ ..]) => {
                    (Version(u64::from(*high) << u32::BITS | u64::from(*low)), rest)
                }
                _ => (Self::after(version, distance, block), rest),
            };
            visit(block, version);
        }
    }
}

impl Replay {
    /// Takes the records that follow one another from the start of `seqs`, and takes them out of that.
    /// It passes over earlier ones, and stops at a gap. It calls `pause` every few microseconds.
    pub async fn push_all(
        &mut self,
        seqs: &mut Range<Seq>,
        outlines: &[Outline],
        sector_bytes: u64,
        mut pause: impl AsyncFnMut(),
    ) {
        let mut cost = 0;
        for mut records in outlines.iter().map(|it| it.metas(sector_bytes)) {
            while !seqs.is_empty() {
                if cost >= BLOCKS_IN_A_STEP {
                    cost = 0;
                    pause().await;
                }
                cost += self.push_blocks(seqs, &mut records, BLOCKS_IN_A_STEP - cost);
                match records.next().filter(|_| !seqs.is_empty()) {
                    Some(meta) if meta.seqs.start == seqs.start => {
                        seqs.start = meta.seqs.end;
                        cost += self.push(&meta);
                    }
                    Some(meta) if meta.seqs.end <= seqs.start => cost += 1,
                    _ => break,
                }
            }
        }
    }

    /// The same for as long as each record is one whole block, and for `most` of them. Returns how many it took.
    /// The longest logs are made of these, and this takes a quarter of the instructions of [`Self::push`].
    #[inline(never)]
    fn push_blocks(&mut self, seqs: &mut Range<Seq>, metas: &mut Metas, most: usize) -> usize {
        metas.take_blocks(seqs, most, |seq, block| {
            let region = self.regions.get_mut((block / REGION_BLOCKS) as usize);
            let region = region.filter(|it| it.rest.is_empty());
            region.map(|it| it.blocks.push(block, Version::of_dirty_data(seq, block))).is_some()
        })
    }

    /// Takes the next record of the log. Returns what that has cost, in blocks.
    pub fn push(&mut self, meta: &RecordMeta) -> usize {
        let (range, version) = (meta.range.clone(), Version::of(meta));
        let whole = whole_blocks_of(&range);
        let Some(data) = version.filter(|it| !it.is_zero() && !whole.is_empty()) else {
            return self.push_rest(range, version);
        };
        let mut cost = 0;
        for block in whole.clone() {
            let region = self.region(block / REGION_BLOCKS);
            region.blocks.push(block, data);
            cost += if region.rest.is_empty() { 1 } else { region.cover_rest(block) };
        }
        let middle = sectors_of(whole);
        if middle != range {
            cost += self.push_rest(range.start..middle.start, version);
            cost += self.push_rest(middle.end..range.end, version);
        }
        cost
    }

    #[inline(never)]
    fn push_rest(&mut self, mut range: Range<Sector>, version: Option<Version>) -> usize {
        while !range.is_empty() {
            let region = range.start.0 / REGION_SECTORS;
            let end = range.end.min(Sector((region + 1) * REGION_SECTORS));
            self.region(region).rest.insert(range.start..end, version);
            range.start = end;
        }
        REST_COST_BLOCKS
    }

    #[inline(always)]
    fn region(&mut self, number: u64) -> &mut Region {
        #[cold]
        fn grow(regions: &mut Vec<Region>, last: u64) {
            let new = regions.len() as u64..=last;
            regions.extend(new.map(|number| Region { number, ..Region::default() }));
        }
        if number >= self.regions.len() as u64 {
            grow(&mut self.regions, number);
        }
        &mut self.regions[number as usize]
    }

    /// A sector of some region that has yet to be taken.
    pub fn unsorted(&mut self) -> Option<Sector> {
        while self.regions.pop_if(|it| it.bytes() == 0).is_some() {}
        self.regions.last().map(|region| Sector(region.number * REGION_SECTORS))
    }

    /// The region that a sector is in, unless it has no records or has been taken. The whole log must
    /// have been pushed.
    pub fn take_region(&mut self, at: Sector) -> Option<Region> {
        let region = self.regions.get_mut((at.0 / REGION_SECTORS) as usize)?;
        (region.bytes() > 0).then(|| std::mem::take(region))
    }

    /// The memory of the regions that have not been taken.
    pub fn bytes(&self) -> u64 {
        self.regions.iter().map(Region::bytes).sum()
    }

    #[cfg(test)]
    pub(super) async fn finish(mut self, mut pause: impl AsyncFnMut()) -> Index {
        let mut index = Index::default();
        while let Some(region) = self.unsorted().and_then(|at| self.take_region(at)) {
            region.sort(&mut index, &mut pause).await;
        }
        index
    }
}

impl Region {
    /// About how much memory it takes.
    pub fn bytes(&self) -> u64 {
        let entries = self.blocks.full.len() * BATCH_ENTRIES + self.blocks.last.len();
        let rest = self.rest.len() * size_of::<(Range<Sector>, Option<Version>)>();
        (entries * size_of::<u32>() + rest) as u64
    }

    /// Returns the cost.
    #[inline(never)]
    fn cover_rest(&mut self, block: u64) -> usize {
        self.rest.remove(sectors_of(block..block + 1));
        REST_COST_BLOCKS / 4
    }

    /// Makes `index` complete for this region. It calls `pause` every few microseconds.
    pub async fn sort(self, index: &mut Index, mut pause: impl AsyncFnMut()) {
        let Self { number, blocks: BlockList { full, last, .. }, rest } = self;
        // An eighth more than their even share spares nearly all of the chunks a copy.
        let usual_words = full.len() * BATCH_ENTRIES / REGION_CHUNKS as usize * 9 / 8;
        let room = || Vec::with_capacity(usual_words.min(2 * CHUNK_BLOCKS as usize));
        let mut chunks = Vec::from_iter((0..REGION_CHUNKS).map(|_| room()));
        let mut slots = vec![0; CHUNK_BLOCKS as usize];
        for batch in full.into_iter().chain([last]) {
            BlockList::read(&batch, |block, version| {
                let words = &mut chunks[(block / CHUNK_BLOCKS) as usize];
                if words.len() == 2 * CHUNK_BLOCKS as usize {
                    // A chunk that is written again and again must not make one step long.
                    *words = blocks::latest(words, &mut slots);
                }
                words.push(blocks::word(block, version));
            });
            pause().await;
        }
        let mut cost = 0;
        let numbered = (number * REGION_CHUNKS..).zip(chunks);
        for (chunk, words) in numbered.filter(|(_, words)| !words.is_empty()) {
            let sorted = blocks::latest(&words, &mut slots);
            let sectors = sorted.len() as u64 * BLOCK_SECTORS;
            index.blocks.load(chunk, sorted);
            index.sectors += sectors;
            index.dirty_sectors += sectors;
            cost += REST_COST_BLOCKS + words.len();
            if cost >= BLOCKS_IN_A_STEP {
                cost = 0;
                pause().await;
            }
        }
        let mut rest = rest.into_iter().peekable();
        while rest.peek().is_some() {
            for (range, version) in rest.by_ref().take(REST_IN_A_STEP) {
                index.set(range, version);
            }
            pause().await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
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
        let (waiting, mut steps) = (replay.regions.iter().map(|it| it.rest.len()).sum(), 0);
        let index = replay.finish(async || steps += 1).now_or_never().unwrap();
        assert!(index.pieces(Sector(0)..SECTOR_LIMIT).eq(expected.pieces(Sector(0)..SECTOR_LIMIT)));
        (waiting, steps)
    }

    #[test]
    fn blocks_at_any_distance_in_the_log_replay_as_they_apply_and_near_ones_take_half_a_word() {
        let mut rng = fastrand::Rng::with_seed(1);
        for (farthest, most_bytes_a_block) in [(1000, 4.1), (4096, 5.0), (1 << 33, 12.1)] {
            let (mut replay, mut expected) = (Replay::default(), Index::default());
            let (mut seq, mut blocks) = (Seq(0), 0);
            for _ in 0..30_000 {
                // They straddle two regions, and overwrite two chunks many times.
                let (first, count) = (REGION_BLOCKS - 300 + rng.u64(..600), rng.u64(1..=8));
                let meta = RecordMeta::new(seq, Kind::Data, sectors_of(first..first + count), 512);
                (seq, blocks) = (seq + rng.u64(72..=farthest), blocks + count);
                replay.push(&meta);
                expected.apply(&meta);
            }
            let bytes: u64 = replay.regions.iter().map(Region::bytes).sum();
            assert!(bytes as f64 <= most_bytes_a_block * blocks as f64, "{bytes} for {blocks}");
            let (index, all) =
                (replay.finish(async || {}).now_or_never().unwrap(), Sector(0)..SECTOR_LIMIT);
            assert!(index.pieces(all.clone()).eq(expected.pieces(all)));
            assert_eq!(index.dirty_sectors(), expected.dirty_sectors());
        }
    }

    fn outline(metas: impl IntoIterator<Item = RecordMeta>) -> Outline {
        let metas = Vec::from_iter(metas);
        let words = metas.iter().flat_map(|it| crate::outline::pack(it).to_le_bytes()).collect();
        Outline { seqs: metas[0].seqs.start..metas[metas.len() - 1].seqs.end, words }
    }

    #[test]
    fn an_outline_that_is_mostly_whole_blocks_replays_as_its_records_apply() {
        let mut rng = fastrand::Rng::with_seed(1);
        for sector_bytes in [512, 4096].repeat(20) {
            let mut seq = Seq(0);
            let metas = Vec::from_iter((0..5000).map(|_| {
                let start = Sector(rng.u64(..4) * REGION_SECTORS + rng.u64(..200) * BLOCK_SECTORS);
                let (kind, range) = match rng.u16(..2000) {
                    0 => (Kind::Zero, start..start + 8),
                    1 => (Kind::Invalidate, start..start + 8),
                    2 => (Kind::Data, start + 1..start + 9),
                    3 => (Kind::Data, start..start + 16),
                    _ => (Kind::Data, start..start + 8),
                };
                let meta = RecordMeta::new(seq, kind, range, sector_bytes);
                seq = meta.seqs.end;
                meta
            }));
            let wanted = &metas[rng.usize(..100)..rng.usize(4900..5000)];
            let (mut replay, mut expected) = (Replay::default(), Index::default());
            wanted.iter().for_each(|meta| expected.apply(meta));
            let mut seqs = outline(wanted.to_vec()).seqs;
            let outlines = [0..3000, 2500..5000].map(|some| outline(metas[some].to_vec()));
            replay
                .push_all(&mut seqs, &outlines, sector_bytes, async || {})
                .now_or_never()
                .unwrap();
            assert_eq!(seqs.start, seqs.end);
            let (index, all) =
                (replay.finish(async || {}).now_or_never().unwrap(), Sector(0)..SECTOR_LIMIT);
            assert!(index.pieces(all.clone()).eq(expected.pieces(all)));
        }
    }

    #[test]
    fn it_passes_over_repeats_and_stops_at_a_gap_or_at_the_end() {
        let trim = |at| RecordMeta::new(Seq(at), Kind::Zero, Sector(at)..Sector(at + 1), 512);
        for (end, reached) in [(9000, 5000), (2500, 2500)] {
            let (mut replay, mut seqs, mut steps) = (Replay::default(), Seq(10)..Seq(end), 0);
            let outlines = [0..2000, 1500..5000, 5001..6000].map(|it| outline(it.map(trim)));
            replay.push_all(&mut seqs, &outlines, 512, async || steps += 1).now_or_never().unwrap();
            assert_eq!(seqs.start, Seq(reached));
            assert!(steps >= (reached as usize - 10) / REST_IN_A_STEP);
            let index = replay.finish(async || {}).now_or_never().unwrap();
            assert_eq!(index.sectors(), reached - 10);
        }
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
