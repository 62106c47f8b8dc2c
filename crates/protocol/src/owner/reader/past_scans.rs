//! The ranges that a disk's scans have lately fetched from the array.
//!
//! Scans mostly evict one another, so a file that is read in order again and again would never be hit. A scan
//! that comes back is therefore cached as any other read is, if that would have kept it until now.

use std::ops::Range;

use rangemap::RangeSet;
use tandem_log::Sector;

/// Bounds the memory of each of the two sets.
const MOST_RANGES: usize = 1024;

#[derive(Default)]
pub struct PastScans {
    /// The ranges of the present `period`, and of the one before.
    sets: [RangeSet<Sector>; 2],
    period: u64,
}

impl PastScans {
    /// Returns whether `range` was noted in this period or the last, and notes it.
    pub fn repeats(&mut self, range: &Range<Sector>, period: u64) -> bool {
        let passed = period.abs_diff(std::mem::replace(&mut self.period, period));
        for _ in 0..passed.max((self.sets[0].len() >= MOST_RANGES).into()).min(2) {
            self.sets = [RangeSet::new(), std::mem::take(&mut self.sets[0])];
        }
        let repeats = self.sets.iter().any(|it| it.overlaps(range));
        self.sets[0].insert(range.clone());
        repeats
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_scan_is_forgotten_after_two_periods_or_among_too_many_others() {
        let (mut scans, range) = (PastScans::default(), |at| Sector(at * 16)..Sector(at * 16 + 8));
        assert_eq!([0, 0, 1, 3].map(|it| scans.repeats(&range(0), it)), [false, true, true, false]);
        assert!((1..=2 * MOST_RANGES as u64).all(|at| !scans.repeats(&range(at), 3)));
        assert!(!scans.repeats(&range(0), 3));
    }
}
