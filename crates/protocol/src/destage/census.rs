//! Counting the array writes that a drain would take, from an even sample of the index.

use tandem_log::index::{Index, Piece, Search};
use tandem_log::record::SECTOR_LIMIT;
use tandem_log::{SECTOR_BYTES, Sector, Seq, Span};

/// One step looks at this much of the disk, which takes a few microseconds.
const STRIPE_SECTORS: u64 = (1 << 20) / SECTOR_BYTES;
/// Stripes are skipped, so that those which are looked at have about this much dirty data.
const SAMPLE_BYTES: u64 = 32 << 20;
const NEAR_SECTORS: u64 = 64;

/// One pass through the disk.
pub struct Census {
    from: Sector,
    /// It looks at one stripe in so many.
    stride: u64,
    /// Where the last run of dirty zeros has ended.
    zeros_until: Option<Sector>,
    count: Count,
}

/// What a census has found.
#[derive(Clone, Copy)]
pub struct Count {
    /// The disk's dirty data when it began.
    pub dirty_bytes: u64,
    /// The most that one write covers.
    write_sectors: u64,
    /// Whether a write may cover a gap of which the cache has nothing.
    bridges: bool,
    /// The array writes for its data.
    pub writes: u64,
    /// The runs of zeros that no such write covers. Each takes an operation of its own.
    pub trims: u64,
    /// The dirty sectors in the sample, and how many unbroken runs they form.
    sectors: u64,
    runs: u64,
    /// How many of those runs begin within `NEAR_SECTORS` of the last one's end.
    near_runs: u64,
}

impl Count {
    /// The mean length of a run of dirty data.
    pub fn run_bytes(&self) -> f64 {
        (self.sectors.max(1) * SECTOR_BYTES) as f64 / self.runs.max(1) as f64
    }

    /// The part of the disk that is dirty where dirty data lies, if it lies there at random.
    pub fn density(&self) -> f64 {
        let far = 1.0 - self.near_runs as f64 / (self.runs + 1) as f64;
        let gap_bytes = (NEAR_SECTORS * SECTOR_BYTES) as f64 / far.recip().ln();
        self.run_bytes() / (self.run_bytes() + gap_bytes)
    }

    /// How much of the disk one write can cover.
    pub fn reach_bytes(&self) -> f64 {
        let most = (self.write_sectors * SECTOR_BYTES) as f64;
        if self.bridges { most } else { most.min(self.dirty_bytes as f64 / self.writes as f64) }
    }
}

impl Census {
    pub fn new(dirty_bytes: u64, write_sectors: u64, bridges: bool) -> Self {
        // An even stride could fall into step with a file system's layout.
        let stride = (dirty_bytes / SAMPLE_BYTES) | 1;
        let count = Count {
            dirty_bytes,
            write_sectors,
            bridges,
            writes: 0,
            trims: 0,
            sectors: 0,
            runs: 0,
            near_runs: 0,
        };
        Self { from: Sector(0), stride, zeros_until: None, count }
    }

    /// Takes one short step. After the last it returns the estimate for the whole disk.
    pub fn step(&mut self, index: &Index) -> Option<Count> {
        let found = match index.search_dirty(self.from, Seq::LIMIT) {
            Search::Found(sector) => sector,
            Search::ResumeAt(sector) => {
                self.from = sector;
                return None;
            }
            Search::Exhausted => {
                let [writes, trims] =
                    [self.count.writes, self.count.trims].map(|it| it * self.stride);
                return Some(Count { writes, trims, ..self.count });
            }
        };
        let start =
            Sector((found.0 / STRIPE_SECTORS).next_multiple_of(self.stride) * STRIPE_SECTORS);
        self.from = start + STRIPE_SECTORS;
        self.count.add(index.pieces(start..self.from), &mut self.zeros_until);
        // A long trim needs next to no writes, and may cover millions of stripes.
        let trim = index.pieces(self.from..SECTOR_LIMIT.max(self.from)).next();
        if let Some(trim) = trim.filter(|it| it.version.is_zero() && it.range.start == self.from) {
            self.zeros_until =
                self.zeros_until.filter(|it| *it == self.from).and(Some(trim.range.end));
            self.from = trim.range.end;
        }
        None
    }
}

impl Count {
    fn add(&mut self, pieces: impl Iterator<Item = Piece>, zeros_until: &mut Option<Sector>) {
        let mut dirty_until = None;
        let (mut reach, mut cached_until) = (Sector(0), Sector(0));
        for Piece { range, version } in pieces {
            if range.start > cached_until && !self.bridges {
                reach = Sector(0);
            }
            cached_until = range.end;
            if version.is_dirty() && !version.is_zero() {
                let gap = dirty_until.replace(range.end).map(|end| range.start - end);
                self.sectors += range.sectors();
                self.runs += u64::from(gap != Some(0));
                self.near_runs += u64::from(matches!(gap, Some(1..=NEAR_SECTORS)));
            }
            if !version.is_dirty() || range.end <= reach {
                continue;
            }
            let rest = range.start.max(reach)..range.end;
            if version.is_zero() {
                self.trims += u64::from(zeros_until.replace(rest.end) != Some(rest.start));
            } else {
                self.writes += 1;
                reach = rest.start + self.write_sectors;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::record::{Kind, RecordMeta};

    use super::*;

    fn writes_for(changes: impl Iterator<Item = (u64, u64, Kind)>, bridges: bool) -> u64 {
        let (mut index, mut dirty_bytes) = (Index::default(), 0);
        for ((start, sectors, kind), seq) in changes.zip(0..) {
            let range = Sector(start)..Sector(start + sectors);
            dirty_bytes += if kind == Kind::Data { range.bytes() } else { 0 };
            index.apply(&RecordMeta { seqs: Seq(seq)..Seq(seq + 1), kind, range });
        }
        let mut census = Census::new(dirty_bytes, 128, bridges);
        let count = (0..100_000).find_map(|_| census.step(&index)).unwrap();
        count.writes + count.trims
    }

    #[test]
    fn neighbours_share_a_write_and_gaps_part_them_unless_they_are_bridged() {
        let every_other_block = || (0..128).map(|block| (block * 16, 8, Kind::Data));
        assert_eq!([true, false].map(|it| writes_for(every_other_block(), it)), [16, 128]);
    }

    #[test]
    fn a_sample_sees_both_a_small_dense_part_and_a_large_sparse_one() {
        let dense = (0..40_000).map(|record| (record * 64, 64, Kind::Data));
        let mut random = fastrand::Rng::with_seed(1);
        let sparse = (0..20_000).map(|_| (random.u64(1 << 20..1 << 28) * 8, 8, Kind::Data));
        let estimate = writes_for(dense.chain(sparse), true);
        assert!((36_000..44_000).contains(&estimate), "{estimate}");
    }

    #[test]
    fn a_trim_of_terabytes_takes_few_steps_and_next_to_no_writes() {
        let trims = (0..16_000).map(|record| (record << 21, 1 << 21, Kind::Zero));
        assert_eq!(writes_for(trims, true), 1);
    }

    #[test]
    fn each_scattered_trim_takes_an_operation() {
        for sectors in [8, 3 * STRIPE_SECTORS] {
            let trims = (0..1000).map(|record| (record * 10_000, sectors, Kind::Zero));
            assert_eq!(writes_for(trims, true), 1000);
        }
    }
}
