//! What a checkpoint's export tells a backup program about its blocks.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tandem_log::{Sector, Span};

/// A question about each block of an image. Its number is the one that NBD clients are given.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Context {
    /// Is it known to read as zeros?
    Holes,
    /// May it have been written since the earlier job's checkpoint?
    Changes,
}

/// Some bytes for which a [`Context`] has one answer. A list of them follow one another from the start of
/// the range that was asked about, and may end before it does.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    /// Its length.
    pub bytes: u64,
    /// Whether the answer is yes.
    pub is_set: bool,
}

impl Extent {
    /// The most in one list. The lists of both contexts then make a small answer.
    pub const MOST: usize = 960;

    pub(crate) fn of((run, is_set): (Range<Sector>, bool)) -> Self {
        Self { bytes: run.bytes(), is_set }
    }

    /// Leaves out those that do not fit.
    pub fn encode(extents: impl IntoIterator<Item = Self>) -> Bytes {
        let some = Vec::from_iter(extents.into_iter().take(Self::MOST));
        postcard::to_extend(&some, Vec::new()).expect("a vector has room").into()
    }

    /// Takes a list off the front of `answer`, unless that cannot be one for a range of `len` bytes.
    pub fn decode(answer: &mut &[u8], len: u64) -> Option<Vec<Self>> {
        let (extents, rest): (Vec<Self>, _) = postcard::take_from_bytes(answer).ok()?;
        *answer = rest;
        let is_whole =
            |it: &Self| it.bytes > 0 && it.bytes.is_multiple_of(tandem_log::SECTOR_BYTES);
        let take = |rest: u64, it: &Self| rest.checked_sub(it.bytes).filter(|_| is_whole(it));
        extents.iter().try_fold(len, take)?;
        (1..=Self::MOST).contains(&extents.len()).then_some(extents)
    }
}

/// The answer to [`ArrayOp::Holes`](crate::ArrayOp::Holes): a bit for each unit of its range, which is set
/// if any of that may have data.
pub struct HoleMap {
    range: Range<u64>,
    bits: Vec<u8>,
}

impl HoleMap {
    /// What one bit stands for.
    pub const UNIT_BYTES: u64 = 64 << 10;
    /// The longest range.
    pub const MOST_BYTES: u64 = 1 << 30;

    pub(crate) fn bytes_for(len: u64) -> u64 {
        len.div_ceil(Self::UNIT_BYTES).div_ceil(8)
    }

    /// The answer for a `range` of a volume that may have `data` only in these bytes.
    pub fn encode(range: Range<u64>, data: impl IntoIterator<Item = Range<u64>>) -> Bytes {
        let mut bits = vec![0; Self::bytes_for(range.end - range.start) as usize];
        for Range { start, end } in data {
            let [start, end] =
                [start, end].map(|it| it.clamp(range.start, range.end) - range.start);
            let units = start / Self::UNIT_BYTES..end.div_ceil(Self::UNIT_BYTES);
            units.filter(|_| start < end).for_each(|it| bits[it as usize / 8] |= 1 << (it % 8));
        }
        bits.into()
    }

    /// Takes the answer for `range`.
    pub fn decode(range: Range<u64>, answer: &[u8]) -> Self {
        Self { range, bits: answer.to_vec() }
    }

    /// The bytes of each unit that is a hole.
    pub fn holes(&self) -> impl Iterator<Item = Range<u64>> {
        let starts = self.range.clone().step_by(Self::UNIT_BYTES as usize).enumerate();
        let is_hole =
            |unit: usize| self.bits.get(unit / 8).is_some_and(|it| it >> (unit % 8) & 1 == 0);
        let holes = starts.filter(move |(unit, _)| is_hole(*unit));
        holes.map(|(_, start)| start..self.range.end.min(start + Self::UNIT_BYTES))
    }
}
