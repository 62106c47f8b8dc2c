//! The index: for each sector of a disk, the record that holds its latest data.
//!
//! It names records by sequence number, never by where they are stored. So it means the same on
//! every host, and repair, eviction and migration move records without touching it. A sector that
//! is not in the index is current on the array.

mod blocks;
mod extents;
mod replay;
#[cfg(test)]
mod tests;

use std::ops::Range;

use arrayvec::ArrayVec;
use serde::{Deserialize, Serialize};

use self::blocks::{Blocks, CHUNK_BLOCKS, VACANT};
use self::extents::{Extents, MOST_NEW};
pub use self::replay::{REGION_SECTORS, Region, Replay};
use crate::record::{
    BLOCK_BYTES, Kind, MAX_DATA_SECTORS, MAX_RANGE_SECTORS, RecordMeta, SECTOR_LIMIT,
};
use crate::{SECTOR_BYTES, Sector, Seq, Span};

/// The sectors in a 4 KiB block.
pub const BLOCK_SECTORS: u64 = 8;
const WINDOW_SECTORS: u64 = CHUNK_BLOCKS * BLOCK_SECTORS;
/// One step of a search looks at this many extents, which takes a few microseconds.
const SEARCH_STEP_EXTENTS: usize = 128;
/// Forgetting this many extents takes some tens of microseconds, and so does this many blocks.
const CHANGE_STEP_EXTENTS: usize = 256;
const CHANGE_STEP_BLOCKS: usize = 4096;

/// Which record some sectors' data is in, and whether the array has it yet.
///
/// ```text
/// | zero: 1 | dirty: 1 | the record's first block, modulo 8: 3 | sequence number: 48 |
/// ```
///
/// Zeros have no first block, and use its lowest bit to say that they must be allocated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version(u64);

impl Version {
    /// What a version of data needs. Zeros are never stored as blocks.
    const BITS: u32 = 52;
    const START_SHIFT: u32 = 48;
    const RECORD_BLOCKS: u64 = MAX_DATA_SECTORS / BLOCK_SECTORS;
    const DIRTY: u64 = 1 << 51;
    const ZERO: u64 = 1 << 52;
    const ALLOCATED: u64 = 1 << Self::START_SHIFT;

    /// An invalidation record has none.
    #[inline(always)]
    fn of(meta: &RecordMeta) -> Option<Self> {
        let RecordMeta { seqs, kind, range } = meta;
        let dirty = if seqs.start.is_fill() { 0 } else { Self::DIRTY };
        let shape = match kind {
            Kind::Data => Self::starting_at(range.start.0 / BLOCK_SECTORS),
            Kind::Zero => Self::ZERO,
            Kind::AllocatedZero => Self::ZERO | Self::ALLOCATED,
            Kind::Invalidate => return None,
        };
        Some(Self(seqs.start.0 | shape | dirty))
    }

    /// That of a log record at `seq`, whose data starts in `block`.
    #[inline(always)]
    fn of_dirty_data(Seq(seq): Seq, block: u64) -> Self {
        Self(seq | Self::starting_at(block) | Self::DIRTY)
    }

    #[inline(always)]
    fn starting_at(block: u64) -> u64 {
        (block % Self::RECORD_BLOCKS) << Self::START_SHIFT
    }

    /// The record's sequence number.
    pub fn seq(self) -> Seq {
        Seq(self.0 % Seq::LIMIT.0)
    }

    /// Whether the array may still lack it.
    pub fn is_dirty(self) -> bool {
        self.0 & Self::DIRTY != 0
    }

    /// Whether it reads as zeros, so that there is no need to fetch the record.
    pub fn is_zero(self) -> bool {
        self.0 & Self::ZERO != 0
    }

    /// The kind of its record.
    pub fn kind(self) -> Kind {
        match (self.is_zero(), self.0 & Self::ALLOCATED != 0) {
            (false, _) => Kind::Data,
            (true, false) => Kind::Zero,
            (true, true) => Kind::AllocatedZero,
        }
    }

    /// The bytes of the record in which to look for `part` of the disk. They are the right ones if
    /// the record starts at a block boundary, or as far past one as `part` does. In other cases
    /// they may not be, and then the record's header says which are.
    pub fn likely_blocks(self, part: &Range<Sector>) -> Range<u64> {
        let start = self.0 >> Self::START_SHIFT;
        let skipped = (part.start.0 / BLOCK_SECTORS).wrapping_sub(start) % Self::RECORD_BLOCKS;
        let blocks = (part.start.0 % BLOCK_SECTORS + part.sectors()).div_ceil(BLOCK_SECTORS);
        SECTOR_BYTES + skipped * BLOCK_BYTES..SECTOR_BYTES + (skipped + blocks) * BLOCK_BYTES
    }

    /// Whether a takeover from this watermark would replay the record.
    pub fn is_logged(self, watermark: Seq) -> bool {
        !self.seq().is_fill() && self.seq() >= watermark
    }

    /// The same data, now that the array has it.
    pub fn settled(self) -> Self {
        Self(self.0 & !Self::DIRTY)
    }

    /// The same data, now that the array may have lost it.
    pub fn unsettled(self) -> Self {
        Self(self.0 | Self::DIRTY)
    }
}

/// Neighbouring sectors from one record.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Piece {
    /// The sectors.
    pub range: Range<Sector>,
    /// Their data.
    pub version: Version,
}

impl Piece {
    /// Whether a record could have given it. Stray bits in a version would spill into a block's
    /// address, and data takes memory for each block.
    pub fn is_sound(&self) -> bool {
        let Self { range, version } = self;
        let fits = version.is_zero() || range.sectors() <= MAX_DATA_SECTORS;
        fits && version.unsettled() != VACANT && version.0 < Version::ZERO << 1
    }
}

/// How one step of a search ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Search<T> {
    /// This is the first.
    Found(T),
    /// There is none before this, and the step has taken long enough.
    ResumeAt(T),
    /// There is none.
    Exhausted,
}

/// One disk's index.
#[derive(Debug, Default)]
pub struct Index {
    blocks: Blocks,
    /// Zeros, and parts of blocks. No sector is both here and in `blocks`.
    extents: Extents,
    sectors: u64,
    dirty_sectors: u64,
    dirty_zero_sectors: u64,
}

/// The blocks that a range touches.
fn blocks_of(range: &Range<Sector>) -> Range<u64> {
    range.start.0 / BLOCK_SECTORS..range.end.0.div_ceil(BLOCK_SECTORS)
}

#[inline]
fn whole_blocks_of(range: &Range<Sector>) -> Range<u64> {
    range.start.0.div_ceil(BLOCK_SECTORS)..range.end.0 / BLOCK_SECTORS
}

#[inline]
fn sectors_of(blocks: Range<u64>) -> Range<Sector> {
    Sector(blocks.start * BLOCK_SECTORS)..Sector(blocks.end * BLOCK_SECTORS)
}

/// Takes out the blocks that a range's edges cut through, and shows `replaced` how much of each is in
/// the range. Returns what is left of them before the range and after it.
fn split_blocks(
    blocks: &mut Blocks,
    range: &Range<Sector>,
    mut replaced: impl FnMut(u64, Version),
) -> [Option<Piece>; 2] {
    let cut = |at: Sector| (!at.0.is_multiple_of(BLOCK_SECTORS)).then_some(at.0 / BLOCK_SECTORS);
    let (first, last) = (cut(range.start), cut(range.end));
    let (mut before, mut after) = (None, None);
    for block in first.into_iter().chain(last.filter(|_| last != first)) {
        let Some(version) = blocks.vacate(block) else { continue };
        let old = sectors_of(block..block + 1);
        replaced(old.overlap(range).map_or(0, |both| both.sectors()), version);
        let rest = |range: Range<_>| (!range.is_empty()).then_some(Piece { range, version });
        before = before.or(rest(old.start..range.start));
        after = rest(range.end..old.end);
    }
    [before, after]
}

impl Index {
    /// Makes a record the latest word on its range. Log records are dirty; fills are not.
    pub fn apply(&mut self, meta: &RecordMeta) {
        self.set(meta.range.clone(), Version::of(meta));
    }

    /// Gives a range a version or, with `None`, leaves it to the array.
    pub fn set(&mut self, range: Range<Sector>, version: Option<Version>) {
        if range.is_empty() {
            return;
        }
        let Self { blocks, extents, sectors, dirty_sectors, dirty_zero_sectors } = self;
        let mut forget = |count: u64, old: Version| {
            *sectors -= count;
            *dirty_sectors -= count * u64::from(old.is_dirty());
            *dirty_zero_sectors -= count * u64::from(old.is_dirty() && old.is_zero());
        };
        let [before, after] = split_blocks(blocks, &range, &mut forget);
        let whole = whole_blocks_of(&range);
        let data = version.filter(|it| !it.is_zero() && !whole.is_empty());
        // All but data's whole blocks becomes extents.
        let middle = data.map_or(range.end..range.end, |_| sectors_of(whole.clone()));
        let edges = [range.start..middle.start, middle.end..range.end];
        let edges = edges.into_iter().filter(|it| !it.is_empty());
        let edges = edges.filter_map(|range| Some(Piece { range, version: version? }));
        let reach = before.as_ref().map_or(range.start, |it| it.range.start)
            ..after.as_ref().map_or(range.end, |it| it.range.end);
        let new: ArrayVec<_, MOST_NEW> = before.into_iter().chain(edges).chain(after).collect();
        extents.replace(reach, &new, &mut forget);
        match data {
            Some(version) => blocks.insert(whole, version, |old| forget(BLOCK_SECTORS, old)),
            None => {
                // Each vacancy must have an extent in it, or vacancies could pile up.
                let gone = if version.is_some() { whole } else { blocks_of(&range) };
                blocks.remove(gone, |old| forget(BLOCK_SECTORS, old));
            }
        }
        if let Some(version) = version {
            *sectors += range.sectors();
            *dirty_sectors += range.sectors() * u64::from(version.is_dirty());
            *dirty_zero_sectors +=
                range.sectors() * u64::from(version.is_dirty() && version.is_zero());
        }
    }

    /// The first part of a range that one record without data should cover: no more than a record
    /// can, and no more than [`Self::set`] can replace without holding up the thread.
    pub fn first_step(&self, range: Range<Sector>) -> Range<Sector> {
        let boundary = |at: Sector| Sector(at.0 / BLOCK_SECTORS * BLOCK_SECTORS);
        let mut end = range.end.min(boundary(range.start + MAX_RANGE_SECTORS));
        if let Some(extent) = self.extents.overlapping(range.start..end).nth(CHANGE_STEP_EXTENTS) {
            end = boundary(extent.range.start);
        }
        let block = self.blocks.iter(blocks_of(&(range.start..end))).nth(CHANGE_STEP_BLOCKS);
        range.start..block.map_or(end, |(block, _)| Sector(block * BLOCK_SECTORS))
    }

    /// Where the dirty zeros of one kind at the start of a range end, whichever records they are
    /// from. It looks no further than one step of a search does.
    pub fn end_of_dirty_zeros(&self, range: Range<Sector>) -> Sector {
        let (mut end, mut kind) = (range.start, None);
        for Piece { range, version } in self.pieces(range).take(SEARCH_STEP_EXTENTS) {
            let is_alike =
                version.is_zero() && *kind.get_or_insert(version.kind()) == version.kind();
            if range.start != end || !is_alike || !version.is_dirty() {
                break;
            }
            end = range.end;
        }
        end
    }

    /// What it has within a range, in address order.
    pub fn pieces(&self, range: Range<Sector>) -> impl Iterator<Item = Piece> {
        let blocks =
            self.blocks.iter(blocks_of(&range)).map(|(n, version)| (sectors_of(n..n + 1), version));
        let extents =
            self.extents.overlapping(range.clone()).map(|it| (it.range.clone(), Some(it.version)));
        let (mut blocks, mut extents) = (blocks.peekable(), extents.peekable());
        // Vacancies are merged too, so that no look-up passes more of them than it does extents.
        let merged = std::iter::from_fn(move || match (blocks.peek(), extents.peek()) {
            (Some(block), Some(extent)) if extent.0.start < block.0.start => extents.next(),
            (Some(_), _) => blocks.next(),
            (None, _) => extents.next(),
        });
        let mut clipped = merged
            .filter_map(move |(at, version)| {
                Some(Piece { range: at.overlap(&range)?, version: version? })
            })
            .peekable();
        std::iter::from_fn(move || {
            let mut piece = clipped.next()?;
            while let Some(next) = clipped.next_if(|next| {
                next.version == piece.version && next.range.start == piece.range.end
            }) {
                piece.range.end = next.range.end;
            }
            Some(piece)
        })
    }

    /// The next stretch from `from` on that has anything in it, short enough to walk in one go.
    pub fn window(&self, from: Sector) -> Option<Range<Sector>> {
        let start = self.pieces(from..SECTOR_LIMIT.max(from)).next()?.range.start;
        Some(start..Sector((start.0 + 1).next_multiple_of(WINDOW_SECTORS)))
    }

    /// One short step of a search, from `from` on, for a dirty sector whose record is older than
    /// `before`.
    pub fn search_dirty(&self, from: Sector, before: Seq) -> Search<Sector> {
        let due = |version: Version| version.is_dirty() && version.seq() < before;
        let sector = |block: u64| Sector(block * BLOCK_SECTORS).max(from);
        let (in_blocks, reached) = match self.blocks.search(from.0 / BLOCK_SECTORS, due) {
            Search::Found(block) => (Search::Found(sector(block)), sector(block)),
            Search::ResumeAt(block) => (Search::ResumeAt(sector(block)), sector(block)),
            Search::Exhausted => (Search::Exhausted, SECTOR_LIMIT.max(from)),
        };
        for (passed, Piece { range: at, version }) in
            self.extents.overlapping(from..reached).enumerate()
        {
            if due(*version) {
                return Search::Found(at.start.max(from));
            }
            if passed == SEARCH_STEP_EXTENTS {
                return Search::ResumeAt(at.end);
            }
        }
        in_blocks
    }

    /// Frees a little more of its memory at each step.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        self.blocks.dismantle().chain(self.extents.dismantle())
    }

    /// How much of the disk it knows.
    pub fn sectors(&self) -> u64 {
        self.sectors
    }

    /// How much of that the array may lack.
    pub fn dirty_sectors(&self) -> u64 {
        self.dirty_sectors
    }

    /// How much of that is trims and write-zeroes, which have no data.
    pub fn dirty_zero_sectors(&self) -> u64 {
        self.dirty_zero_sectors
    }

    /// The RAM that it takes.
    pub fn memory_bytes(&self) -> u64 {
        (self.blocks.memory_bytes() + self.extents.memory_bytes()) as u64
    }
}
