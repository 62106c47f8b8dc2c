//! Where to put the array write that a due piece needs, so that it cleans the most.

use std::ops::Range;

use tandem_log::index::{Index, Piece};
use tandem_log::{SECTOR_BYTES, Sector, Span};

/// A write that crosses from one RBD object into the next costs two operations.
const OBJECT_SECTORS: u64 = (4 << 20) / SECTOR_BYTES;

/// What one array write may cover.
#[derive(Clone, Copy)]
pub struct Reach {
    pub sectors: u64,
    /// Whether it may cover a gap of which the cache has nothing.
    pub bridges: bool,
}

/// The best write that covers a due piece.
#[derive(Debug, PartialEq, Eq)]
pub struct Aim {
    pub start: Sector,
    /// The dirty sectors that it covers.
    pub gain: u64,
}

impl Reach {
    /// How far a write from `start` may go.
    pub fn end(self, start: Sector) -> Sector {
        (start + self.sectors).min(Sector((start.0 + 1).next_multiple_of(OBJECT_SECTORS)))
    }

    /// The write starts at dirty data, at or after `floor`. `due` is dirty data too.
    pub fn aim(self, index: &Index, due: &Range<Sector>, floor: Sector) -> Aim {
        let object = Sector(due.start.0 / OBJECT_SECTORS * OBJECT_SECTORS);
        let earliest = floor.max(object).max(Sector(due.end.0.saturating_sub(self.sectors)));
        let runs = self.runs_near(index, earliest, due.start);
        let mut best = Aim { start: due.start, gain: 0 };
        // The dirty sectors before each run, so that a window's gain is one subtraction.
        let mut sums = vec![0];
        runs.iter().for_each(|run| sums.push(sums[sums.len() - 1] + run.sectors()));
        let dirty_before = |sector: Sector| {
            let at = runs.partition_point(|run| run.end <= sector);
            sums[at] + runs.get(at).map_or(0, |run| sector.max(run.start) - run.start)
        };
        // A write that began inside a run would leave a stub, which needs an operation of its own.
        let starts =
            runs.iter().map(|run| run.start).filter(|it| (earliest..due.start).contains(it));
        for start in starts.chain([due.start]) {
            let gain = dirty_before(self.end(start)) - dirty_before(start);
            if gain >= best.gain {
                best = Aim { start, gain };
            }
        }
        best
    }

    /// The runs of dirty data that could share a write with `due`, from just before `earliest`.
    fn runs_near(self, index: &Index, earliest: Sector, due: Sector) -> Vec<Range<Sector>> {
        let (mut runs, mut cached_until) = (Vec::<Range<Sector>>::new(), None);
        for Piece { range, version } in
            index.pieces(Sector(earliest.0.saturating_sub(1))..self.end(due))
        {
            let follows_gap = cached_until.replace(range.end).is_some_and(|it| it < range.start);
            if follows_gap && !self.bridges {
                if range.start > due {
                    break;
                }
                runs.clear();
            }
            if version.is_dirty() && !version.is_zero() {
                match runs.last_mut().filter(|last| last.end == range.start) {
                    Some(last) => last.end = range.end,
                    None => runs.push(range),
                }
            }
        }
        runs
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::Seq;
    use tandem_log::record::{Kind, RecordMeta};

    use super::*;

    /// Where the write starts and what it gains. All numbers are blocks.
    fn aim(dirty: &[u64], due: u64, floor: u64, bridges: bool) -> (u64, u64) {
        let (mut index, block) = (Index::default(), |at| Sector(at * 8)..Sector(at * 8 + 8));
        for (&at, seq) in dirty.iter().zip(0..) {
            index.apply(&RecordMeta {
                seqs: Seq(seq)..Seq(seq + 1),
                kind: Kind::Data,
                range: block(at),
            });
        }
        let aim = Reach { sectors: 128, bridges }.aim(&index, &block(due), Sector(floor * 8));
        (aim.start.0 / 8, aim.gain / 8)
    }

    #[test]
    fn a_write_takes_the_densest_window_that_it_may() {
        let dirty = [24, 26, 28, 30, 39, 40, 50];
        assert_eq!(aim(&dirty, 40, 0, true), (26, 5));
        assert_eq!(aim(&dirty, 40, 27, true), (28, 4));
        assert_eq!(aim(&dirty, 40, 0, false), (39, 2));
    }

    #[test]
    fn a_write_stays_within_one_object() {
        assert_eq!(aim(&[1020, 1021, 1022, 1025, 1030], 1025, 0, true), (1025, 2));
        assert_eq!(aim(&[1010, 1022, 1025, 1026, 1027], 1022, 0, true), (1010, 2));
    }
}
