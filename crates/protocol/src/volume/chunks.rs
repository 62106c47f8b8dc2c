//! A set of a disk's chunks, and the sectors in which a volume keeps one.
//!
//! ```text
//! | magic: 4 | checksum of the rest: 4 | checkpoint: 8 | shift: 4 | index: 4 | bits |
//! ```
//!
//! Each sector is valid by itself, and marks are only ever added. So a write that is torn loses no mark
//! that an earlier write had stored. A map is read and written in *pages* of 64 KiB.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use tandem_log::{SECTOR_BYTES, Sector, Span, checksum};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::Generation;

const MAGIC: [u8; 4] = *b"TDW2";
const CHECKED_FROM: usize = 8;
const WORDS_IN_A_SECTOR: usize = 61;
const CHUNKS_IN_A_SECTOR: u64 = 64 * WORDS_IN_A_SECTOR as u64;
const SECTORS_IN_A_PAGE: usize = 128;
const WORDS_IN_A_PAGE: usize = SECTORS_IN_A_PAGE * WORDS_IN_A_SECTOR;
/// A chunk has 4 KiB at least. It has 64 KiB at most, unless the map would then not fit in its place.
const SHIFTS: (u32, u32) = (3, 7);
/// A disk has the smallest chunks of which it needs no more than this.
const FEW_CHUNKS: u64 = 4096;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct MapSector {
    magic: [u8; 4],
    checksum: U32,
    checkpoint: U64,
    shift: U32,
    index: U32,
    words: [U64; WORDS_IN_A_SECTOR],
}
const _: () = assert!(size_of::<MapSector>() as u64 == SECTOR_BYTES);

/// How a disk is cut into chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Grid {
    /// The disk's size.
    sectors: u64,
    /// A chunk has 2 to the power of this many sectors.
    shift: u32,
}

impl Grid {
    /// The finest that is worth having, and whose map fits in `room_sectors`.
    pub fn new(size_bytes: u64, room_sectors: u64) -> Self {
        let sectors = size_bytes / SECTOR_BYTES;
        let shift_for = |chunks| sectors.div_ceil(chunks).next_power_of_two().ilog2();
        let least = shift_for(room_sectors.max(1) * CHUNKS_IN_A_SECTOR);
        Self { sectors, shift: shift_for(FEW_CHUNKS).clamp(SHIFTS.0, SHIFTS.1).max(least) }
    }

    /// Whether its map takes from one sector to `most_sectors`. The other methods need that.
    pub fn is_sound(self, most_sectors: u64) -> bool {
        self.shift < 48 && (1..=most_sectors).contains(&self.map_sectors())
    }

    fn words(self) -> usize {
        self.sectors.div_ceil(64 << self.shift) as usize
    }

    /// What its map takes on the volume.
    pub fn map_sectors(self) -> u64 {
        self.words().div_ceil(WORDS_IN_A_SECTOR) as u64
    }

    pub fn pages(self) -> Range<usize> {
        0..self.words().div_ceil(WORDS_IN_A_PAGE)
    }

    /// The pages that have a range's chunks.
    pub fn pages_of(self, range: &Range<Sector>) -> Range<usize> {
        let Range { start, end } = self.words_of(range);
        start / WORDS_IN_A_PAGE..end.div_ceil(WORDS_IN_A_PAGE)
    }

    /// The bytes of the map that a page takes.
    pub fn page_bytes(self, page: usize) -> Range<u64> {
        let start = (page * SECTORS_IN_A_PAGE) as u64;
        let end = self.map_sectors().min(start + SECTORS_IN_A_PAGE as u64);
        start * SECTOR_BYTES..end * SECTOR_BYTES
    }

    fn page_words(self, page: usize) -> Range<usize> {
        page * WORDS_IN_A_PAGE..self.words().min((page + 1) * WORDS_IN_A_PAGE)
    }

    fn words_of(self, range: &Range<Sector>) -> Range<usize> {
        let (start, end) = (range.start.0, range.end.0.min(self.sectors));
        let word = |sector: u64| (sector >> self.shift) as usize / 64;
        if start < end { word(start)..word(end - 1) + 1 } else { 0..0 }
    }

    /// The words that a range touches, each with its bits in that range.
    fn masks(self, range: &Range<Sector>) -> impl Iterator<Item = (usize, u64)> + use<> {
        let last = range.end.0.min(self.sectors).saturating_sub(1) >> self.shift;
        let first = range.start.0 >> self.shift;
        self.words_of(range).map(move |word| {
            let base = word as u64 * 64;
            let (low, high) = (first.saturating_sub(base), (last - base).min(63));
            (word, (u64::MAX << low) & (u64::MAX >> (63 - high)))
        })
    }
}

/// The chunks of a disk that are *marked*. Marking any sector of a chunk marks all of it. What lies past
/// the grid's end is new space, which counts as marked.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunks {
    grid: Grid,
    words: Vec<u64>,
}

/// One page of a set, as it was at some moment.
#[derive(Debug)]
pub struct Page {
    grid: Grid,
    number: usize,
    words: Vec<u64>,
}

impl Chunks {
    pub fn new(grid: Grid) -> Self {
        Self { grid, words: vec![0; grid.words()] }
    }

    /// Nothing here depends on what a word was, so a commit does not wait for a word that is not in the cache.
    pub fn mark(&mut self, range: &Range<Sector>) {
        self.grid.masks(range).for_each(|(word, mask)| self.words[word] |= mask);
    }

    /// Marks what `other` has, and all that lies past its end.
    pub fn add(&mut self, other: &Self) {
        if self.grid.shift == other.grid.shift {
            self.words.iter_mut().zip(&other.words).for_each(|(own, its)| *own |= its);
        } else {
            let runs = other.runs(Sector(0)..Sector(other.grid.sectors));
            runs.filter(|it| it.1).for_each(|(run, _)| self.mark(&run));
        }
        self.mark(&(Sector(other.grid.sectors)..Sector(self.grid.sectors)));
    }

    pub fn marked_bytes(&self) -> u64 {
        let Grid { sectors, shift } = self.grid;
        let whole = Sector(0)..Sector(sectors >> shift << shift);
        let count = |(word, mask): (usize, u64)| u64::from((self.words[word] & mask).count_ones());
        let rest = self.runs(whole.end..Sector(sectors)).filter(|it| it.1).map(|it| it.0.bytes());
        (self.grid.masks(&whole).map(count).sum::<u64>() << shift) * SECTOR_BYTES
            + rest.sum::<u64>()
    }

    /// Cuts a range of the grid into the longest runs that are marked, or are not.
    pub fn runs(&self, mut rest: Range<Sector>) -> impl Iterator<Item = (Range<Sector>, bool)> {
        std::iter::from_fn(move || {
            let first = (!rest.is_empty()).then_some(rest.start.0 >> self.grid.shift)?;
            let is_marked = self.words[first as usize / 64] >> (first % 64) & 1 == 1;
            let other = self.grid.masks(&rest).find_map(|(at, mask)| {
                let hits = mask & if is_marked { !self.words[at] } else { self.words[at] };
                (hits != 0).then(|| at as u64 * 64 + u64::from(hits.trailing_zeros()))
            });
            let end = other.map_or(rest.end, |chunk| Sector(chunk << self.grid.shift));
            Some((std::mem::replace(&mut rest.start, end)..end, is_marked))
        })
    }

    pub fn page(&self, number: usize) -> Page {
        Page { grid: self.grid, number, words: self.words[self.grid.page_words(number)].to_vec() }
    }

    /// Whether `page` has all that this set has there.
    pub fn is_as(&self, page: &Page) -> bool {
        self.words[self.grid.page_words(page.number)] == page.words
    }

    pub fn add_page(&mut self, page: &Page) {
        let own = &mut self.words[self.grid.page_words(page.number)];
        own.iter_mut().zip(&page.words).for_each(|(own, its)| *own |= its);
    }
}

impl Page {
    /// Whether it marks all of a range that it has bits for.
    pub fn covers(&self, range: &Range<Sector>) -> bool {
        let own = self.grid.page_words(self.number);
        let mut masks = self.grid.masks(range).filter(|(word, _)| own.contains(word));
        masks.all(|(word, mask)| self.words[word - own.start] & mask == mask)
    }

    /// The bytes that make this page of `stored`, and their offset in the map.
    pub fn encode(&self, checkpoint: Generation, stored: Option<&Self>) -> (u64, Vec<u8>) {
        let all = self.words.chunks(WORDS_IN_A_SECTOR).enumerate();
        let differs = |(at, words): &(usize, &[u64])| {
            stored.is_none_or(|it| !it.words[at * WORDS_IN_A_SECTOR..].starts_with(words))
        };
        let first = all.clone().find(differs).map_or(0, |it| it.0);
        let end = all.clone().rfind(differs).map_or(0, |it| it.0 + 1);
        let (base, mut bytes) = (self.number * SECTORS_IN_A_PAGE, Vec::new());
        for (at, words) in all.take(end).skip(first) {
            let mut sector = MapSector {
                magic: MAGIC,
                checksum: 0.into(),
                checkpoint: checkpoint.0.into(),
                shift: self.grid.shift.into(),
                index: ((base + at) as u32).into(),
                words: std::array::from_fn(|at| words.get(at).copied().unwrap_or(0).into()),
            };
            sector.checksum = checksum(&sector.as_bytes()[CHECKED_FROM..]).into();
            bytes.extend_from_slice(sector.as_bytes());
        }
        ((base + first) as u64 * SECTOR_BYTES, bytes)
    }

    /// Reads a page of the map of `checkpoint`. Returns `None` if any sector is damaged, or is another's.
    pub fn decode(checkpoint: Generation, grid: Grid, number: usize, bytes: &[u8]) -> Option<Self> {
        let (found, count) = (<[MapSector]>::ref_from_bytes(bytes).ok()?, grid.page_words(number));
        let is_intact = |(index, it): (usize, &MapSector)| {
            let place = (it.checkpoint.get(), it.shift.get(), it.index.get() as usize);
            is_map_sector(it.as_bytes()) && place == (checkpoint.0, grid.shift, index)
        };
        (number * SECTORS_IN_A_PAGE..).zip(found).all(is_intact).then_some(())?;
        let words =
            Vec::from_iter(found.iter().flat_map(|it| it.words).take(count.len()).map(U64::get));
        (words.len() == count.len()).then_some(Self { grid, number, words })
    }
}

/// Whether a sector is an intact one of any map of written chunks.
pub fn is_map_sector(sector: &[u8]) -> bool {
    MapSector::ref_from_bytes(sector)
        .is_ok_and(|it| it.magic == MAGIC && it.checksum == checksum(&sector[CHECKED_FROM..]))
}

#[cfg(test)]
mod tests {
    use rangemap::RangeSet;

    use super::*;

    const ID: Generation = Generation(7);
    const ROOM: u64 = 8000;

    fn marked(chunks: &Chunks) -> Vec<(u64, u64)> {
        let runs = chunks.runs(Sector(0)..Sector(chunks.grid.sectors));
        runs.filter(|it| it.1).map(|(run, _)| (run.start.0, run.end.0)).collect()
    }

    #[test]
    fn it_marks_and_stores_exactly_the_chunks_that_were_touched() {
        for seed in 0..60 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let sectors = [1 << 15, 1 << 27][seed as usize % 2] - rng.u64(..1 << (seed % 15));
            let grid = Grid::new(sectors * 512, ROOM);
            let (mut chunks, mut model) = (Chunks::new(grid), RangeSet::new());
            let mut volume =
                Vec::from_iter(grid.pages().flat_map(|it| chunks.page(it).encode(ID, None).1));
            for _ in 0..rng.u32(..50) {
                let (start, most) = (rng.u64(..sectors), 1 << rng.u32(..sectors.ilog2()));
                let range = Sector(start)..Sector(sectors.min(start + rng.u64(1..=most)));
                let stored = Vec::from_iter(grid.pages_of(&range).map(|it| chunks.page(it)));
                let is_new = model.gaps(&range).next().is_some();
                assert_eq!(stored.iter().all(|it| it.covers(&range)), !is_new);
                chunks.mark(&range);
                assert_eq!(stored.iter().all(|it| chunks.is_as(it)), !is_new);
                let end = range.end.0.next_multiple_of(1 << grid.shift).min(sectors);
                model.insert(Sector(start >> grid.shift << grid.shift)..Sector(end));
                for old in stored {
                    let (offset, bytes) = chunks.page(old.number).encode(ID, Some(&old));
                    volume[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
                }
            }
            let mut found = Chunks::new(grid);
            for number in grid.pages() {
                let Range { start, end } = grid.page_bytes(number);
                let bytes = &volume[start as usize..end as usize];
                found.add_page(&Page::decode(ID, grid, number, bytes).unwrap());
            }
            assert_eq!(
                marked(&found),
                Vec::from_iter(model.iter().map(|it| (it.start.0, it.end.0)))
            );
            assert_eq!(found.marked_bytes(), model.iter().map(Span::bytes).sum::<u64>());
        }
    }

    #[test]
    fn a_larger_disks_set_gets_the_earlier_marks_and_the_new_space() {
        let mut earlier = Chunks::new(Grid::new(80 * 512, ROOM));
        earlier.mark(&(Sector(17)..Sector(18)));
        for (sectors, expected) in [(160, (16, 24)), (1 << 16, (16, 32))] {
            let mut grown = Chunks::new(Grid::new(sectors * 512, ROOM));
            grown.add(&earlier);
            assert_eq!(marked(&grown), [expected, (80, sectors)]);
        }
    }

    #[test]
    fn a_page_with_a_missing_damaged_misplaced_or_foreign_sector_is_refused() {
        let grid = Grid::new(256 << 20, ROOM);
        let encode = |id| Chunks::new(grid).page(0).encode(id, None).1;
        let is_intact = |bytes: &[u8]| Page::decode(ID, grid, 0, bytes).is_some();
        let (whole, foreign) = (encode(ID), encode(Generation(8)));
        assert!(is_intact(&whole));
        for second in [&[], &[0; 512][..], &whole[..512], &foreign[512..]] {
            assert!(!is_intact(&[&whole[..512], second].concat()));
        }
        for at in 0..whole.len() {
            let mut rotten = whole.clone();
            rotten[at] ^= 0x10;
            assert!(!is_intact(&rotten));
        }
    }
}
