//! A stretch of a log without its data: all that an index is built from.
//!
//! Each record is one word, as in a segment's summary. A holder passes the words on as they are, so
//! the outline of 400 GB in 4 KiB writes takes 800 MB.
//!
//! Each hedge ends a run at two holders. So a holder outlines all that it has of a span at once, as
//! [`Outlines`], and the owner [merges](Merge) the answers.

use std::cmp::Reverse;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

use crate::index::BLOCK_SECTORS;
use crate::record::{Kind, RecordMeta, record_sectors};
use crate::{Sector, Seq, Span};

/// Consecutive records. It may come from a peer, so nothing in it is trusted to be sound.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Outline {
    /// From the start of the first to the end of the last.
    pub seqs: Range<Seq>,
    /// A little-endian word for each.
    pub words: Bytes,
}

impl Outline {
    /// Its records, up to the first that is not sound, on flash with sectors of this size.
    pub fn metas(&self, sector_bytes: u64) -> Metas<'_> {
        let (seq, words) = (self.seqs.start.min(Seq::LIMIT), self.words.as_chunks().0);
        Metas { seq, words, sector_bytes }
    }
}

/// Several outlines in one buffer, in any order. Each is a head, and then its words.
#[derive(Clone, Debug, Default)]
pub struct Outlines(pub Bytes);

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Head {
    seq: U64,
    sectors: U32,
    records: U32,
}

impl Outlines {
    /// Adds the outline of a run in a segment to such a buffer.
    pub(crate) fn write(buffer: &mut Vec<u8>, seqs: &Range<Seq>, words: &[U64]) {
        let (sectors, records) = (seqs.sectors() as u32, words.len() as u32);
        let head =
            Head { seq: seqs.start.0.into(), sectors: sectors.into(), records: records.into() };
        buffer.extend_from_slice(head.as_bytes());
        buffer.extend_from_slice(words.as_bytes());
    }

    /// The one outline that they make from the start of `seqs`, up to their first gap.
    pub fn unbroken(self, seqs: Range<Seq>) -> Option<Outline> {
        let mut merge = Merge::new(seqs);
        merge.add(self);
        let mut parts = merge.finish().into_iter();
        let Outline { mut seqs, words } = parts.next()?;
        let mut words = words.to_vec();
        for next in parts {
            if next.seqs.start != seqs.end {
                break;
            }
            seqs.end = next.seqs.end;
            words.extend_from_slice(&next.words);
        }
        Some(Outline { seqs, words: words.into() })
    }
}

/// It ends at the first that is cut short, or that no log could have.
impl Iterator for Outlines {
    type Item = Outline;

    fn next(&mut self) -> Option<Outline> {
        let (head, rest) = Head::read_from_prefix(&self.0).ok()?;
        let start = Some(Seq(head.seq.get())).filter(|it| !it.is_fill())?;
        let len = rest.get(..head.records.get() as usize * size_of::<U64>())?.len();
        let words = self.0.split_to(size_of::<Head>() + len).split_off(size_of::<Head>());
        Some(Outline { seqs: start..start + u64::from(head.sectors.get()), words })
    }
}

/// Puts several holders' outlines of a span in order. It never passes a gap.
pub struct Merge {
    missing: Range<Seq>,
    /// These reach from the span's start to `missing`. Neighbours may overlap.
    merged: Vec<Outline>,
    /// These lie beyond a gap. The first is at the end.
    ahead: Vec<Outline>,
}

impl Merge {
    /// A merge that has nothing of the span yet.
    pub fn new(span: Range<Seq>) -> Self {
        Self { missing: span, merged: Vec::new(), ahead: Vec::new() }
    }

    /// The rest of the span, from its first gap on.
    pub fn missing(&self) -> Option<Range<Seq>> {
        Some(self.missing.clone()).filter(|it| !it.is_empty())
    }

    /// Takes one holder's answer.
    pub fn add(&mut self, outlines: impl IntoIterator<Item = Outline>) {
        let Self { missing, merged, ahead } = self;
        ahead.extend(outlines);
        ahead.sort_by_key(|it| Reverse(it.seqs.start));
        while let Some(next) = ahead.pop_if(|it| it.seqs.start <= missing.start) {
            if next.seqs.end > missing.start && !missing.is_empty() {
                missing.start = merged.push_mut(next).seqs.end;
            }
        }
    }

    /// The outlines up to the first gap, in order.
    pub fn finish(self) -> Vec<Outline> {
        self.merged
    }
}

/// The records of an outline.
pub struct Metas<'a> {
    seq: Seq,
    words: &'a [[u8; 8]],
    sector_bytes: u64,
}

impl Metas<'_> {
    /// Takes at most `most` records from the start of `seqs`, and out of that, while each is the data of one
    /// whole block. `take` is given its position and its block, and may refuse. Returns how many it took.
    #[inline(always)]
    pub(crate) fn take_blocks(
        &mut self,
        seqs: &mut Range<Seq>,
        most: usize,
        mut take: impl FnMut(Seq, u64) -> bool,
    ) -> usize {
        let first = RecordMeta::new(
            seqs.start,
            Kind::Data,
            Sector(0)..Sector(BLOCK_SECTORS),
            self.sector_bytes,
        );
        if self.seq != seqs.start || seqs.end > Seq::FIRST_FILL {
            return 0;
        }
        // Such words differ from this one only in the bits of their block.
        let (shape, block_shift) = (pack(&first), START_SHIFT + BLOCK_SECTORS.ilog2());
        let (step, mut seq) = (first.seqs.sectors(), seqs.start);
        let words = self.words.iter().take(most.min(seqs.sectors().div_ceil(step) as usize));
        for word in words.map(|it| u64::from_le_bytes(*it)) {
            if word % (1 << block_shift) != shape || !take(seq, word >> block_shift) {
                break;
            }
            seq.0 += step;
        }
        let taken = ((seq - seqs.start) / step) as usize;
        (self.seq, seqs.start, self.words) = (seq, seq, &self.words[taken..]);
        taken
    }
}

impl Iterator for Metas<'_> {
    type Item = RecordMeta;

    #[inline(always)]
    fn next(&mut self) -> Option<RecordMeta> {
        let (word, rest) = self.words.split_first()?;
        let meta = unpack(self.seq, u64::from_le_bytes(*word), self.sector_bytes)?;
        (self.seq, self.words) = (meta.seqs.end, rest);
        Some(meta)
    }
}

const START_SHIFT: u32 = 24;

/// A record's position is left out, because it follows from the lengths of those before it.
#[inline]
pub(crate) fn pack(RecordMeta { kind, range, .. }: &RecordMeta) -> u64 {
    range.start.0 << START_SHIFT | range.sectors() << 2 | *kind as u64
}

/// How many positions a word's record takes, whether or not it is sound.
#[inline(always)]
pub(crate) fn length(word: u64, sector_bytes: u64) -> u64 {
    let data = if word & 3 == Kind::Data as u64 { word >> 2 & 0x3f_ffff } else { 0 };
    record_sectors(data, sector_bytes)
}

/// The record that starts at `seq`, if the word describes a sound one.
#[inline(always)]
pub(crate) fn unpack(seq: Seq, word: u64, sector_bytes: u64) -> Option<RecordMeta> {
    let (kind, start) = (Kind::from_code(word & 3)?, Sector(word >> START_SHIFT));
    let range = start..start + (word >> 2 & 0x3f_ffff);
    let meta = RecordMeta::new(seq, kind, range, sector_bytes);
    meta.is_sound().then_some(meta)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each record is one sector long.
    fn outlines(runs: &[Range<u64>]) -> Outlines {
        let mut buffer = Vec::new();
        for run in runs {
            let trim = |at| RecordMeta::new(Seq(at), Kind::Zero, Sector(at)..Sector(at + 1), 512);
            let words = Vec::from_iter(run.clone().map(|at| U64::new(pack(&trim(at)))));
            Outlines::write(&mut buffer, &(Seq(run.start)..Seq(run.end)), &words);
        }
        Outlines(buffer.into())
    }

    #[test]
    fn a_merge_stops_at_each_gap_and_at_the_end_of_its_span() {
        let mut merge = Merge::new(Seq(5)..Seq(50));
        merge.add(outlines(&[20..30, 0..10, 41..50, 50..60]));
        assert_eq!(merge.missing(), Some(Seq(10)..Seq(50)));
        merge.add(outlines(&[9..20, 22..25, 29..40]));
        assert_eq!(merge.missing(), Some(Seq(40)..Seq(50)));
        merge.add(outlines(&[40..41, 0..1]));
        assert_eq!(merge.missing(), None);
        let starts = Vec::from_iter(merge.finish().iter().map(|it| it.seqs.start.0));
        assert_eq!(starts, [0, 9, 20, 29, 40, 41]);
    }

    #[test]
    fn an_unbroken_outline_has_each_record_once_and_ends_before_a_gap() {
        for after in [21..30, 19..30] {
            let whole = outlines(&[10..20, after, 0..10]).unbroken(Seq(3)..Seq(99)).unwrap();
            assert_eq!(whole.seqs, Seq(0)..Seq(20));
            assert!(whole.metas(512).map(|it| it.range.start.0).eq(0..20));
        }
    }

    #[test]
    fn outlines_that_are_cut_short_give_only_the_whole_ones() {
        let Outlines(bytes) = outlines(&[0..2, 5..7]);
        let counts = (0..=bytes.len()).map(|len| Outlines(bytes.slice(..len)).count());
        assert!(counts.eq((0..=64).map(|len| len / 32)));
    }
}
