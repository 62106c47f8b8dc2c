//! A set of a disk's chunks, and the sectors in which a volume keeps one.
//!
//! ```text
//! | magic: 4 | checksum of the rest: 4 | checkpoint: 8 | the disk's sectors: 8 | shift: 4 | index: 4 | bits |
//! ```
//!
//! Each sector is valid by itself, and marks are only ever added. So a write that is torn loses no mark
//! that an earlier write had stored.

use std::ops::Range;

use tandem_log::{SECTOR_BYTES, Sector, checksum};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::{Generation, MAX_DISK_BYTES};

const MAGIC: [u8; 4] = *b"TDW1";
const CHECKED_FROM: usize = 8;
const WORDS_IN_A_SECTOR: usize = 60;
const CHUNKS_IN_A_SECTOR: u64 = 64 * WORDS_IN_A_SECTOR as u64;
/// A chunk has 4 KiB at least. It has 4 MiB at most, unless the map would then not fit in its place.
const SHIFTS: (u32, u32) = (3, 13);
/// A disk has the smallest chunks of which it needs no more than this.
const FEW_CHUNKS: u64 = 4096;

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct MapSector {
    magic: [u8; 4],
    checksum: U32,
    checkpoint: U64,
    sectors: U64,
    shift: U32,
    index: U32,
    words: [U64; WORDS_IN_A_SECTOR],
}
const _: () = assert!(size_of::<MapSector>() as u64 == SECTOR_BYTES);

/// The chunks of a disk that are *marked*. Marking any sector of a chunk marks all of it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Chunks {
    sectors: u64,
    /// A chunk has 2 to the power of this many sectors.
    shift: u32,
    words: Vec<u64>,
}

impl Chunks {
    /// No chunk of a disk of this size, in a set that can be stored in `room_bytes`.
    pub fn new(size_bytes: u64, room_bytes: u64) -> Self {
        let sectors = size_bytes / SECTOR_BYTES;
        let shift_for = |chunks| sectors.div_ceil(chunks).next_power_of_two().ilog2();
        let least = shift_for((room_bytes / SECTOR_BYTES).max(1) * CHUNKS_IN_A_SECTOR);
        let shift = shift_for(FEW_CHUNKS).clamp(SHIFTS.0, SHIFTS.1).max(least);
        Self { sectors, shift, words: vec![0; sectors.div_ceil(64 << shift) as usize] }
    }

    /// The most that a set takes on the volume, for a disk of this size or any smaller one.
    pub fn most_bytes(size_bytes: u64) -> u64 {
        let chunks = size_bytes.div_ceil(SECTOR_BYTES << SHIFTS.1).max(FEW_CHUNKS);
        chunks.div_ceil(CHUNKS_IN_A_SECTOR) * SECTOR_BYTES
    }

    /// The words that a range touches, each with its bits in that range.
    fn masks(&self, range: &Range<Sector>) -> impl Iterator<Item = (usize, u64)> + use<> {
        let (start, end) = (range.start.0, range.end.0.min(self.sectors));
        let (first, last) = (start >> self.shift, end.saturating_sub(1) >> self.shift);
        let words = if start < end { first / 64..last / 64 + 1 } else { 0..0 };
        words.map(move |word| {
            let (low, high) = (first.saturating_sub(word * 64), (last - word * 64).min(63));
            (word as usize, (u64::MAX << low) & (u64::MAX >> (63 - high)))
        })
    }

    /// Returns whether any chunk of the range was not marked yet.
    pub fn mark(&mut self, range: &Range<Sector>) -> bool {
        let mut new_bits = 0;
        for (word, mask) in self.masks(range) {
            new_bits |= mask & !self.words[word];
            self.words[word] |= mask;
        }
        new_bits != 0
    }

    pub fn covers(&self, range: &Range<Sector>) -> bool {
        self.masks(range).all(|(word, mask)| self.words[word] & mask == mask)
    }

    /// Marks what `earlier` has, and all that the disk has grown by since then.
    pub fn add(&mut self, earlier: &Self) {
        if (self.sectors, self.shift) == (earlier.sectors, earlier.shift) {
            return self.words.iter_mut().zip(&earlier.words).for_each(|(own, its)| *own |= its);
        }
        for (run, _) in earlier.runs(Sector(0)..Sector(earlier.sectors)).filter(|it| it.1) {
            self.mark(&run);
        }
        self.mark(&(Sector(earlier.sectors)..Sector(self.sectors)));
    }

    /// Cuts a range of the disk into the longest runs that are marked, or are not.
    pub fn runs(&self, mut rest: Range<Sector>) -> impl Iterator<Item = (Range<Sector>, bool)> {
        std::iter::from_fn(move || {
            let first = (!rest.is_empty()).then_some(rest.start.0 >> self.shift)?;
            let is_marked = self.words[first as usize / 64] >> (first % 64) & 1 == 1;
            let other = self.masks(&rest).find_map(|(at, mask)| {
                let hits = mask & if is_marked { !self.words[at] } else { self.words[at] };
                (hits != 0).then(|| at as u64 * 64 + u64::from(hits.trailing_zeros()))
            });
            let end = other.map_or(rest.end, |chunk| Sector(chunk << self.shift));
            Some((std::mem::replace(&mut rest.start, end)..end, is_marked))
        })
    }

    /// The bytes that make this set of `stored`, and their offset in the map, unless the two are the same.
    pub fn encode(&self, checkpoint: Generation, stored: Option<&Self>) -> Option<(u64, Vec<u8>)> {
        let all = self.words.chunks(WORDS_IN_A_SECTOR).enumerate();
        let differs = |(index, words): &(usize, &[u64])| {
            stored.is_none_or(|it| !it.words[index * WORDS_IN_A_SECTOR..].starts_with(words))
        };
        let (first, last) = (all.clone().find(differs)?.0, all.clone().rfind(differs)?.0);
        let mut bytes = Vec::new();
        for (index, words) in all.take(last + 1).skip(first) {
            let mut sector = MapSector {
                magic: MAGIC,
                checksum: 0.into(),
                checkpoint: checkpoint.0.into(),
                sectors: self.sectors.into(),
                shift: self.shift.into(),
                index: (index as u32).into(),
                words: std::array::from_fn(|at| words.get(at).copied().unwrap_or(0).into()),
            };
            sector.checksum = checksum(&sector.as_bytes()[CHECKED_FROM..]).into();
            bytes.extend_from_slice(sector.as_bytes());
        }
        Some((first as u64 * SECTOR_BYTES, bytes))
    }

    /// Which sector of a map this is, if it is an intact one of any.
    pub fn index_of(sector: &[u8]) -> Option<u32> {
        let it = MapSector::ref_from_bytes(sector).ok()?;
        (it.magic == MAGIC && it.checksum == checksum(&sector[CHECKED_FROM..]))
            .then(|| it.index.get())
    }

    /// Reads the map of `checkpoint`. Returns `None` if any of its sectors is damaged, or is another's.
    pub fn decode(checkpoint: Generation, bytes: &[u8]) -> Option<Self> {
        let found = <[MapSector]>::ref_from_bytes(bytes).ok()?;
        let (sectors, shift) = found.first().map(|it| (it.sectors.get(), it.shift.get()))?;
        ((1..=MAX_DISK_BYTES / SECTOR_BYTES).contains(&sectors) && shift < 32).then_some(())?;
        let count = sectors.div_ceil(64 << shift) as usize;
        let found = found.get(..count.div_ceil(WORDS_IN_A_SECTOR))?;
        let is_intact = |(index, it): (u32, &MapSector)| {
            (Self::index_of(it.as_bytes()), it.checkpoint.get()) == (Some(index), checkpoint.0)
                && (it.sectors.get(), it.shift.get()) == (sectors, shift)
        };
        (0..).zip(found).all(is_intact).then_some(())?;
        let words = found.iter().flat_map(|it| it.words).take(count).map(U64::get).collect();
        Some(Self { sectors, shift, words })
    }
}

#[cfg(test)]
mod tests {
    use rangemap::RangeSet;

    use super::*;

    const ID: Generation = Generation(7);
    const TIB: u64 = 1 << 40;
    const ROOM: u64 = 1023 * SECTOR_BYTES;

    fn marked(chunks: &Chunks) -> Vec<(u64, u64)> {
        let runs = chunks.runs(Sector(0)..Sector(chunks.sectors));
        runs.filter(|it| it.1).map(|(run, _)| (run.start.0, run.end.0)).collect()
    }

    #[test]
    fn it_marks_and_stores_exactly_the_chunks_that_were_touched() {
        for seed in 0..300 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let sectors = 32_768 - rng.u64(..1 << (seed % 16));
            let (mut chunks, mut model) = (Chunks::new(sectors * 512, ROOM), RangeSet::new());
            let (_, mut volume) = chunks.encode(ID, None).unwrap();
            for _ in 0..rng.u32(..200) {
                let (start, most, stored) =
                    (rng.u64(..sectors), 1 << rng.u32(..11), chunks.clone());
                let range = Sector(start)..Sector(sectors.min(start + rng.u64(1..=most)));
                let is_new = model.gaps(&range).next().is_some();
                assert_eq!((chunks.covers(&range), chunks.mark(&range)), (!is_new, is_new));
                let end = range.end.0.next_multiple_of(8).min(sectors);
                model.insert(Sector(start / 8 * 8)..Sector(end));

                let (offset, bytes) = chunks.encode(ID, Some(&stored)).unwrap_or_default();
                assert_eq!(bytes.is_empty(), !is_new);
                volume[offset as usize..][..bytes.len()].copy_from_slice(&bytes);
            }
            let expected = Vec::from_iter(model.iter().map(|it| (it.start.0, it.end.0)));
            assert_eq!(marked(&Chunks::decode(ID, &volume).unwrap()), expected);
        }
    }

    #[test]
    fn chunks_have_at_most_4_mib_for_as_long_as_the_map_fits() {
        for (size_bytes, chunk_kib) in
            [(512, 4), (1 << 30, 256), (TIB + 512, 4096), (14 * TIB, 4096), (64 * TIB, 32_768)]
        {
            let chunks = Chunks::new(size_bytes, ROOM);
            assert_eq!(SECTOR_BYTES << chunks.shift, chunk_kib << 10);
            let bytes = chunks.encode(ID, None).unwrap().1.len() as u64;
            assert!(bytes <= Chunks::most_bytes(size_bytes).min(ROOM));
        }
    }

    #[test]
    fn the_space_that_a_disk_has_grown_by_is_marked() {
        let mut grown = Chunks::new(160 * 512, ROOM);
        grown.add(&Chunks::new(80 * 512, ROOM));
        assert_eq!(marked(&grown), [(80, 160)]);
    }

    #[test]
    fn a_map_with_a_missing_damaged_misplaced_or_foreign_sector_is_refused() {
        let encode = |id, size_bytes| Chunks::new(size_bytes, ROOM).encode(id, None).unwrap().1;
        let whole = encode(ID, 1 << 30);
        let (first, second) = whole.split_at(512);
        assert!(Chunks::decode(ID, &[first, second, &[0xff; 512]].concat()).is_some());
        let (foreign, resized) = (encode(Generation(8), 1 << 30), encode(ID, 1 << 31));
        for second in [&[], &[0; 512][..], first, &foreign[512..], &resized[512..]] {
            assert_eq!(Chunks::decode(ID, &[first, second].concat()), None);
        }
        for at in 0..whole.len() {
            let mut rotten = whole.clone();
            rotten[at] ^= 0x10;
            assert_eq!(Chunks::decode(ID, &rotten), None);
        }
    }
}
