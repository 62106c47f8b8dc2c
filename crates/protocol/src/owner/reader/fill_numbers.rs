//! Numbering fills.
//!
//! The store keeps a few dozen bytes for each run of records that follow one another both in number and
//! on flash, and no budget counts those. Each stream of fills has segments of its own, so each takes its
//! numbers from a stretch of its own. A segment is then one run or two, however the streams alternate.

use std::ops::Range;

use tandem_log::record::MAX_RECORD_SECTORS;
use tandem_log::{Seq, Span};

use crate::holder::Stream;

/// Eight of the largest segments. A migration or a clean restart wastes three stretches at most.
const STRETCH_SECTORS: u64 = 1 << 16;

/// Gives no position twice.
pub struct FillNumbers {
    /// What is left of each stream's stretch.
    left: [Range<Seq>; Stream::COUNT],
    end: Seq,
}

impl FillNumbers {
    pub fn starting_at(first: Seq) -> Self {
        Self { left: Default::default(), end: first }
    }

    /// No position from here on has been given.
    pub fn end(&self) -> Seq {
        self.end
    }

    /// Where a stream's next record starts.
    pub fn next(&mut self, stream: Stream) -> Seq {
        let left = &mut self.left[stream as usize];
        if left.sectors() < MAX_RECORD_SECTORS {
            *left = self.end..self.end + STRETCH_SECTORS;
            self.end = left.end;
        }
        left.start
    }

    /// That record ends here.
    pub fn advance(&mut self, stream: Stream, end: Seq) {
        let left = &mut self.left[stream as usize];
        assert!((left.start..=left.end).contains(&end), "a fill lies within its stretch");
        left.start = end;
    }
}

#[cfg(test)]
mod tests {
    use rangemap::RangeSet;

    use super::*;

    #[test]
    fn no_position_is_given_twice_and_each_streams_are_in_long_runs() {
        let (mut rng, mut numbers) =
            (fastrand::Rng::with_seed(1), FillNumbers::starting_at(Seq::FIRST_FILL));
        let mut given = [RangeSet::new(), RangeSet::new()];
        for count in 1..=100_000 {
            let which = rng.usize(..2);
            let stream = [Stream::Fill, Stream::Scan][which];
            let start = numbers.next(stream);
            let seqs = start..start + rng.u64(1..=MAX_RECORD_SECTORS);
            numbers.advance(stream, seqs.end);
            assert!(start.is_fill() && seqs.end <= numbers.end());
            assert!(!given.iter().any(|it| it.overlaps(&seqs)));
            given[which].insert(seqs);
            if count % 10_000 == 0 {
                numbers = FillNumbers::starting_at(numbers.end());
            }
        }
        assert!(given.iter().all(|runs| runs.len() < 100));
    }
}
