//! An owner's index, which may still be loading.
//!
//! In a complete index, a sector that is absent is current on the array. After a takeover that is
//! not so until the adopted log has been replayed: the sector may be dirty in a record whose summary
//! has yet to be read. So every look-up here can answer [`NotLoaded`].
//!
//! While it loads, the index knows the ranges that this epoch has written, and those that the load has
//! *revealed* because a read wanted them. The adopted index is built apart (`super::load`), and is
//! then given the known ranges, a step at a time.

use std::ops::Range;

use rangemap::RangeSet;
use tandem_log::index::{Index, Piece, REGION_SECTORS};
use tandem_log::record::SECTOR_LIMIT;
use tandem_log::{Sector, Seq, Span};

use crate::rules::{Rule, holds};

/// An entry in a B-tree whose nodes are two thirds full.
const RANGE_BYTES: u64 = 32;
/// One step of a merge copies this many pieces at most.
const MERGE_STEP_PIECES: usize = 16;
/// Wanted ranges are cut at multiples of this, so that each is revealed in a few microseconds.
const REVEAL_SECTORS: u64 = 256;
const _: () = assert!(REGION_SECTORS.is_multiple_of(REVEAL_SECTORS), "one sort must cover each");

/// The answer depends on records whose summaries have not been read yet.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NotLoaded;

pub struct OwnerIndex {
    /// While `loading` is set, this is right only within its known ranges.
    index: Index,
    loading: Option<Loading>,
}

#[derive(Default)]
struct Loading {
    /// What this epoch has written, zeroed or invalidated, and what has been revealed.
    known: RangeSet<Sector>,
    /// What reads are waiting for.
    wanted: RangeSet<Sector>,
    /// The position whose summary no holder gave at the last try.
    stalled_at: Option<Seq>,
    merge: Option<Merge>,
}

/// The adopted log's index. It gets every change as it is made, and the earlier ones by address.
struct Merge {
    adopted: Index,
    reached: Sector,
}

impl Default for OwnerIndex {
    /// An index that knows nothing.
    fn default() -> Self {
        Self { index: Index::default(), loading: Some(Loading::default()) }
    }
}

impl From<Index> for OwnerIndex {
    fn from(complete: Index) -> Self {
        Self { index: complete, loading: None }
    }
}

impl OwnerIndex {
    /// What it has within a range, in address order. The rest of the range is current on the array.
    ///
    /// Once a range is known, it stays so for as long as the epoch is open.
    pub fn look_up(&self, range: &Range<Sector>) -> Result<impl Iterator<Item = Piece>, NotLoaded> {
        let is_known = self.loading.as_ref().is_none_or(|it| it.known.gaps(range).next().is_none());
        let may_answer = is_known || !holds(Rule::UnloadedIsUnknown);
        may_answer.then(|| self.index.pieces(range.clone())).ok_or(NotLoaded)
    }

    /// Asks the load to reveal a range. Whoever waits for it asks again at each look.
    pub fn want(&mut self, range: Range<Sector>) {
        self.loading.iter_mut().for_each(|it| it.wanted.insert(range.clone()));
    }

    /// The unknown ranges that have been asked for since the last call, in short parts.
    pub fn take_wanted(&mut self) -> Vec<Range<Sector>> {
        let Some(Loading { known, wanted, .. }) = &mut self.loading else { return Vec::new() };
        let mut parts = Vec::new();
        for Range { mut start, end } in std::mem::take(wanted).iter().flat_map(|it| known.gaps(it))
        {
            while start < end {
                let cut = end.min(Sector((start.0 + 1).next_multiple_of(REVEAL_SECTORS)));
                parts.push(std::mem::replace(&mut start, cut)..cut);
            }
        }
        parts
    }

    /// Takes all that the adopted index has within a range, except where it knows better.
    pub fn reveal(&mut self, range: Range<Sector>, pieces: impl IntoIterator<Item = Piece>) {
        let Some(Loading { known, .. }) = &mut self.loading else { return };
        for Piece { range: piece, version } in pieces {
            let Some(piece) = piece.overlap(&range) else { continue };
            known.gaps(&piece).for_each(|gap| self.index.set(gap, Some(version)));
        }
        known.insert(range);
    }

    /// The same from the index that is being merged.
    pub fn reveal_from_merge(&mut self, range: Range<Sector>) {
        let merge = self.loading.as_ref().and_then(|it| it.merge.as_ref());
        let adopted = &merge.expect("the merge has begun").adopted;
        self.reveal(range.clone(), adopted.pieces(range).collect::<Vec<_>>());
    }

    /// All of it, for whoever walks, counts or copies it.
    pub fn whole(&self) -> Result<&Index, NotLoaded> {
        let may_answer = self.loading.is_none() || !holds(Rule::LoadBeforeWalking);
        may_answer.then_some(&self.index).ok_or(NotLoaded)
    }

    /// Makes a change that decides all of `range`, and nothing outside it.
    pub fn change(&mut self, range: &Range<Sector>, change: impl Fn(&mut Index)) {
        change(&mut self.index);
        if let Some(Loading { known, merge, .. }) = &mut self.loading {
            known.insert(range.clone());
            merge.iter_mut().for_each(|merge| change(&mut merge.adopted));
        }
    }

    /// The first part of a range that [`Self::change`] can replace without holding up the thread.
    pub fn first_step(&self, range: Range<Sector>) -> Range<Sector> {
        self.indexes().fold(range, |range, index| index.first_step(range))
    }

    pub fn memory_bytes(&self) -> u64 {
        let known = self.loading.as_ref().map_or(0, |it| it.known.len() as u64);
        self.indexes().map(Index::memory_bytes).sum::<u64>() + known * RANGE_BYTES
    }

    fn indexes(&self) -> impl Iterator<Item = &Index> {
        let merge = self.loading.as_ref().and_then(|it| it.merge.as_ref());
        [&self.index].into_iter().chain(merge.map(|it| &it.adopted))
    }

    /// The log position whose summary the load is waiting for, if it cannot be read.
    pub fn stalled_at(&self) -> Option<Seq> {
        self.loading.as_ref()?.stalled_at
    }

    pub fn set_stalled_at(&mut self, position: Option<Seq>) {
        self.loading.iter_mut().for_each(|it| it.stalled_at = position);
    }

    /// Takes the index of the adopted log, all of which is older than any change made here.
    pub fn begin_merge(&mut self, adopted: Index) {
        let loading = self.loading.as_mut().expect("an index is loaded once");
        loading.merge = Some(Merge { adopted, reached: Sector(0) });
    }

    /// Copies a few of this epoch's changes over the adopted index. After the last, the index is
    /// complete, and this returns what it has replaced, for dismantling.
    pub fn merge_step(&mut self) -> Option<Self> {
        let Loading { known, merge, .. } = self.loading.as_mut().expect("it is still loading");
        let Merge { adopted, reached } = merge.as_mut().expect("the merge has begun");
        let next = known.overlapping(*reached..SECTOR_LIMIT).find(|it| it.end > *reached);
        let Some(next) = next.filter(|_| holds(Rule::LoadUnderWrites)) else {
            let complete = std::mem::take(adopted);
            return Some(std::mem::replace(self, complete.into()));
        };
        let mut range = adopted.first_step(next.start.max(*reached)..next.end);
        let pieces: Vec<_> = self.index.pieces(range.clone()).take(MERGE_STEP_PIECES).collect();
        if let Some(last) = pieces.get(MERGE_STEP_PIECES - 1) {
            range.end = last.range.end;
        }
        *reached = range.end;
        adopted.set(range, None);
        pieces.into_iter().for_each(|piece| adopted.set(piece.range, Some(piece.version)));
        None
    }

    /// Frees a little more of its memory at each step.
    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        let Loading { known, merge, .. } = self.loading.unwrap_or_default();
        let indexes = [self.index].into_iter().chain(merge.map(|it| it.adopted));
        indexes.flat_map(Index::dismantle).chain(known.into_iter().map(drop))
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::record::{Kind, RecordMeta};

    use super::*;

    const SECTORS: u64 = 2000;

    fn record(number: u64, rng: &mut fastrand::Rng) -> RecordMeta {
        let kind = [Kind::Data, Kind::Data, Kind::Zero, Kind::Invalidate][rng.usize(..4)];
        let (start, len) = match rng.bool() {
            true => (rng.u64(..SECTORS), rng.u64(1..=16)),
            false => (rng.u64(..SECTORS / 8) * 8, rng.u64(1..=8) * 8),
        };
        RecordMeta::new(Seq(number * 100), kind, Sector(start)..Sector(start + len), 512)
    }

    #[test]
    fn it_knows_only_what_was_written_or_revealed_until_the_adopted_log_has_gone_under_that() {
        for seed in 0..200 {
            let rng = &mut fastrand::Rng::with_seed(seed);
            let (mut truth, mut adopted) = (Index::default(), Index::default());
            for meta in (0..100).map(|number| record(number, rng)) {
                truth.apply(&meta);
                adopted.apply(&meta);
            }

            let (mut index, mut written) = (OwnerIndex::default(), [false; SECTORS as usize + 64]);
            let sectors = |range: &Range<Sector>| range.start.0 as usize..range.end.0 as usize;
            let merge_from = rng.u64(100..400);
            for number in 100.. {
                // The load answers a read's question some time after it has taken it.
                let asked = record(0, rng).range;
                index.want(asked.clone());
                let wanted = index.take_wanted();

                let meta = record(number, rng);
                truth.apply(&meta);
                index.change(&meta.range, |index| index.apply(&meta));
                written[sectors(&meta.range)].fill(true);

                if rng.u8(..4) == 0 {
                    for range in wanted {
                        match number > merge_from {
                            true => index.reveal_from_merge(range),
                            false => index.reveal(range.clone(), adopted.pieces(range)),
                        }
                    }
                    written[sectors(&asked)].fill(true);
                }

                let range = record(0, rng).range;
                let is_known = written[sectors(&range)].iter().all(|it| *it);
                let expected = is_known.then(|| truth.pieces(range.clone()).collect::<Vec<_>>());
                assert_eq!(index.look_up(&range).ok().map(Vec::from_iter), expected);
                assert!(index.whole().is_err());

                if number == merge_from {
                    index.begin_merge(std::mem::take(&mut adopted));
                }
                if number >= merge_from && index.merge_step().is_some() {
                    break;
                }
            }
            let all = |it: &Index| {
                (it.pieces(Sector(0)..SECTOR_LIMIT).collect::<Vec<_>>(), it.dirty_sectors())
            };
            assert_eq!(index.whole().map(all), Ok(all(&truth)));
        }
    }
}
