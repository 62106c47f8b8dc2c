//! Where one disk's requests land. A disk has three areas, and a fourth if it writes in bulk:
//!
//! ```text
//! | warm: read again and again | written, and read | cold: each block read once | bulk: only written |
//! ```
//!
//! A database keeps its log in the first eighth of the written area.

use std::collections::VecDeque;
use std::ops::Range;

use fastrand::Rng;
use tandem_guest::SECTOR_BYTES;

use super::{BULK_BLOCK_BYTES, LOG_SIZES, PLAIN, Shape, Sizes};

/// The smallest disk with room for all three areas.
pub const MIN_DISK_BYTES: u64 = 16 << 20;
pub const WARM_SECTORS: Range<u64> = 0..1024;
/// What one operation of the array can cover.
pub const SCATTERED_STRIDE_SECTORS: u64 = 128;

const BLOCK_SECTORS: u64 = 8;
/// The old DOS partition table starts a disk at sector 63.
const MISALIGNED_GUEST_SECTORS: u64 = 63 % BLOCK_SECTORS;
const RECENT_WRITES: usize = 1024;
const WRITTEN_PER_LOG: u64 = 8;
/// A prime, so that cold reads and bulk writes visit every block before any twice, and never look like a scan.
const COLD_STRIDE_BLOCKS: u64 = 1_000_000_007;

/// One request. Ranges are in sectors.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Op {
    Write(Range<u64>),
    /// A write with FUA, to the log.
    Append(Range<u64>),
    /// A write of 1 MiB, in the disk's turn to write in bulk.
    Bulk(Range<u64>),
    /// Of data that a cache has had every chance to keep.
    Read(Range<u64>),
    ColdRead(Range<u64>),
    Flush,
}

impl Op {
    pub fn sectors(&self) -> Range<u64> {
        match self {
            Self::Write(it) | Self::Append(it) | Self::Bulk(it) => it.clone(),
            Self::Read(it) | Self::ColdRead(it) => it.clone(),
            Self::Flush => 0..0,
        }
    }

    pub fn bytes(&self) -> usize {
        let sectors = self.sectors();
        (sectors.end - sectors.start) as usize * SECTOR_BYTES
    }

    pub fn is_write(&self) -> bool {
        matches!(self, Self::Write(_) | Self::Append(_) | Self::Bulk(_))
    }
}

pub struct Picker {
    rng: Rng,
    /// This guest is misaligned in shapes whose share of such guests is above this.
    alignment: f64,
    written: Range<u64>,
    log: Range<u64>,
    cold_blocks: Range<u64>,
    last_cold: u64,
    bulk: Range<u64>,
    last_bulk: u64,
    last_write_end: u64,
    last_read_end: u64,
    last_append_end: u64,
    recent: VecDeque<Range<u64>>,
}

impl Picker {
    /// Draws from this thread's random numbers, so that subjects with one seed choose alike.
    pub fn reseed(&mut self) {
        self.rng = Rng::new();
    }

    /// `rank` is the disk's place among its host's. It decides which guests are misaligned, so that
    /// their share of the load is the same in every run.
    pub fn new(rng: Rng, size_bytes: u64, cold_share: f64, rank: usize) -> Self {
        let blocks = size_bytes / SECTOR_BYTES as u64 / BLOCK_SECTORS;
        let first_cold = blocks - (blocks as f64 * cold_share) as u64;
        let written = WARM_SECTORS.end..first_cold * BLOCK_SECTORS;
        let log_sectors = (written.end - written.start) / WRITTEN_PER_LOG;
        Self {
            rng,
            alignment: ((rank + 3) % 4) as f64 / 4.0,
            log: written.start..written.start + log_sectors.next_multiple_of(BLOCK_SECTORS),
            cold_blocks: first_cold..blocks,
            last_cold: 0,
            bulk: 0..0,
            last_bulk: 0,
            last_write_end: written.start,
            last_read_end: written.start,
            last_append_end: written.start,
            written,
            recent: VecDeque::with_capacity(RECENT_WRITES),
        }
    }

    /// Adds the bulk area, after the others.
    pub fn with_bulk_area(self, bytes: u64) -> Self {
        let start = self.cold_blocks.end * BLOCK_SECTORS;
        Self { bulk: start..start + bytes / SECTOR_BYTES as u64, ..self }
    }

    pub fn bulk_write(&mut self) -> Op {
        let len = BULK_BLOCK_BYTES / SECTOR_BYTES as u64;
        let count = (self.bulk.end - self.bulk.start) / len;
        self.last_bulk = (self.last_bulk + COLD_STRIDE_BLOCKS) % count;
        let start = self.bulk.start + self.last_bulk * len;
        Op::Bulk(start..start + len)
    }

    /// One sector of the bulk area, which costs the array an operation of its own.
    pub fn scattered_write(&mut self) -> Op {
        let places = (self.bulk.end - self.bulk.start) / SCATTERED_STRIDE_SECTORS;
        let start = self.bulk.start + self.rng.u64(..places) * SCATTERED_STRIDE_SECTORS;
        Op::Write(start..start + 1)
    }

    /// An aligned 4 KiB write, which interrupts no sequential run.
    pub fn block_write(&mut self, shape: &Shape) -> Op {
        Op::Write(self.anywhere(&PLAIN, self.pages(shape), BLOCK_SECTORS))
    }

    pub fn pick(&mut self, shape: &Shape, in_surge: bool) -> Op {
        if shape.has_log() && in_surge {
            return Op::Write(self.write(shape));
        }
        let checkpoint_writes = if shape.has_log() { 1.0 - shape.log_appends } else { 0.0 };
        let mut roll = self.rng.f64() * (shape.requests_per_write() - checkpoint_writes);
        let mut falls_in = |share: f64| {
            roll -= share;
            roll < 0.0
        };
        if falls_in(shape.scattered_reads) {
            Op::Read(self.scattered_read(shape))
        } else if falls_in(shape.recent_reads) {
            Op::Read(self.recent_write())
        } else if falls_in(shape.warm_reads) {
            Op::Read(self.warm_block())
        } else if falls_in(shape.cold_reads) {
            Op::ColdRead(self.cold_block())
        } else if falls_in(shape.flushes) {
            Op::Flush
        } else if shape.has_log() {
            let len = self.sectors(LOG_SIZES);
            Op::Append(self.append(len))
        } else {
            Op::Write(self.write(shape))
        }
    }

    /// The same kind of request in another place, for one that overlaps a request in flight.
    /// Picking afresh would favour small requests, which overlap less often.
    pub fn relocate(&mut self, shape: &Shape, op: &Op) -> Op {
        let len = (op.bytes() / SECTOR_BYTES) as u64;
        match op {
            Op::Write(_) => Op::Write(self.anywhere(shape, self.pages(shape), len)),
            Op::Append(_) => Op::Append(self.append(len)),
            Op::Bulk(_) => self.bulk_write(),
            Op::Read(_) if shape.is_prewritten() => {
                Op::Read(self.anywhere(shape, self.written.clone(), len))
            }
            Op::Read(sectors) if WARM_SECTORS.contains(&sectors.start) => {
                Op::Read(self.warm_block())
            }
            Op::Read(_) => Op::Read(self.recent_write()),
            Op::ColdRead(_) => Op::ColdRead(self.cold_block()),
            Op::Flush => Op::Flush,
        }
    }

    /// Writes that cover the written area once. They are shuffled, so that no cache takes them for
    /// a stream that it need not keep.
    pub fn end_to_end(&mut self, sizes: Sizes) -> Vec<Range<u64>> {
        let (mut pieces, mut start) = (Vec::new(), self.written.start);
        while start < self.written.end {
            let end = self.written.end.min(start + self.sectors(sizes));
            pieces.push(start..end);
            start = end;
        }
        self.rng.shuffle(&mut pieces);
        pieces
    }

    /// Makes an acknowledged write a candidate for reading.
    pub fn note_written(&mut self, sectors: Range<u64>) {
        if self.recent.len() == RECENT_WRITES {
            self.recent.pop_front();
        }
        self.recent.push_back(sectors);
    }

    pub fn recent_write(&mut self) -> Range<u64> {
        if self.recent.is_empty() {
            return self.warm_block();
        }
        self.recent[self.rng.usize(..self.recent.len())].clone()
    }

    fn warm_block(&mut self) -> Range<u64> {
        block(self.rng.u64(WARM_SECTORS) / BLOCK_SECTORS)
    }

    fn cold_block(&mut self) -> Range<u64> {
        let count = self.cold_blocks.end - self.cold_blocks.start;
        self.last_cold = (self.last_cold + COLD_STRIDE_BLOCKS) % count;
        block(self.cold_blocks.start + self.last_cold)
    }

    fn append(&mut self, len: u64) -> Range<u64> {
        let fits = self.last_append_end + len <= self.log.end;
        let start = if fits { self.last_append_end } else { self.log.start };
        self.last_append_end = start + len;
        start..start + len
    }

    fn write(&mut self, shape: &Shape) -> Range<u64> {
        let sectors = self.following_or_anywhere(shape, self.pages(shape), self.last_write_end);
        self.last_write_end = sectors.end;
        sectors
    }

    fn scattered_read(&mut self, shape: &Shape) -> Range<u64> {
        let sectors = self.following_or_anywhere(shape, self.written.clone(), self.last_read_end);
        self.last_read_end = sectors.end;
        sectors
    }

    /// The written area, without the log.
    fn pages(&self, shape: &Shape) -> Range<u64> {
        if shape.has_log() { self.log.end..self.written.end } else { self.written.clone() }
    }

    fn following_or_anywhere(
        &mut self,
        shape: &Shape,
        area: Range<u64>,
        last_end: u64,
    ) -> Range<u64> {
        let len = self.sectors(shape.sizes);
        if self.rng.f64() < shape.sequential && last_end + len <= area.end {
            last_end..last_end + len
        } else {
            self.anywhere(shape, area, len)
        }
    }

    fn anywhere(&mut self, shape: &Shape, area: Range<u64>, len: u64) -> Range<u64> {
        let within_block = if len < BLOCK_SECTORS {
            self.rng.u64(..=BLOCK_SECTORS - len)
        } else if self.alignment < shape.misaligned_guests {
            MISALIGNED_GUEST_SECTORS
        } else if self.rng.f64() < shape.misaligned {
            self.rng.u64(1..BLOCK_SECTORS)
        } else {
            0
        };
        let blocks = area.start / BLOCK_SECTORS..(area.end - len) / BLOCK_SECTORS;
        let start = self.rng.u64(blocks) * BLOCK_SECTORS + within_block;
        start..start + len
    }

    /// Draws a size.
    fn sectors(&mut self, sizes: Sizes) -> u64 {
        let mut roll = i64::from(self.rng.u32(..1000));
        let size = sizes.iter().find(|(_, share)| {
            roll -= i64::from(*share);
            roll < 0
        });
        size.expect("the shares add up to a thousand").0 / SECTOR_BYTES as u64
    }
}

fn block(number: u64) -> Range<u64> {
    number * BLOCK_SECTORS..(number + 1) * BLOCK_SECTORS
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::workload::{DATABASE, MIXED};

    fn picker(rank: usize) -> Picker {
        Picker::new(Rng::with_seed(1), 16 * MIN_DISK_BYTES, 0.5, rank)
    }

    fn picks(shape: &Shape, rank: usize) -> Vec<Op> {
        let (mut picker, mut rng) = (picker(rank), Rng::with_seed(2));
        (0..400_000).map(|_| picker.pick(shape, rng.f64() < shape.surge_share())).collect()
    }

    fn only(ops: &[Op], kept: impl Fn(&Op) -> bool) -> Vec<Op> {
        ops.iter().filter(|op| kept(op)).cloned().collect()
    }

    #[track_caller]
    fn assert_share(ops: &[Op], counted: impl Fn(&Op) -> bool, expected: f64) {
        let share = only(ops, counted).len() as f64 / ops.len() as f64;
        assert!((share - expected).abs() < 0.01, "{share} and not {expected}");
    }

    fn followers(ops: &[Op]) -> f64 {
        let follows = |pair: &&[Op]| pair[0].sectors().end == pair[1].sectors().start;
        ops.windows(2).filter(follows).count() as f64 / ops.len() as f64
    }

    #[test]
    fn plain_is_aligned_blocks_and_nothing_else() {
        let is_block = |op: &Op| *op == Op::Write(block(op.sectors().start / BLOCK_SECTORS));
        assert!(picks(&PLAIN, 1).iter().all(is_block));
    }

    #[test]
    fn mixed_is_half_reads_and_both_halves_have_the_traced_sizes() {
        let ops = picks(&MIXED, 0);
        assert_share(&ops, |op| matches!(op, Op::Read(_) | Op::ColdRead(_)), 0.5);
        for half in [only(&ops, Op::is_write), only(&ops, |op| matches!(op, Op::Read(_)))] {
            assert_share(&half, |op| op.bytes() < 4096, 0.24);
            assert_share(&half, |op| op.bytes() == 4096, 0.37);
            assert_share(&half, |op| op.bytes() <= 16 << 10, 0.85);
            assert_eq!(half.iter().map(Op::bytes).max(), Some(1 << 20));
            assert!((followers(&half) - 0.19).abs() < 0.01);
        }
    }

    #[test]
    fn every_fourth_guest_is_misaligned() {
        let is_misaligned = |rank: &usize| {
            let blocks = only(&picks(&MIXED, *rank), |op| op.is_write() && op.bytes() == 4096);
            only(&blocks, |op| op.sectors().start % BLOCK_SECTORS != 0).len() > blocks.len() / 2
        };
        assert!((0..8).filter(is_misaligned).eq([1, 5]));
    }

    #[test]
    fn reads_land_all_over_what_was_written_beforehand_and_only_cold_ones_elsewhere() {
        let mut pieces = picker(0).end_to_end(crate::workload::PREWRITE_SIZES);
        pieces.sort_by_key(|piece| piece.start);
        assert!(pieces.windows(2).all(|pair| pair[0].end == pair[1].start));
        assert!(pieces.iter().any(|piece| piece.end - piece.start == 2048));
        let (start, end) = (pieces[0].start, pieces[pieces.len() - 1].end);
        for shape in [&MIXED, &DATABASE] {
            let ops = only(&picks(shape, 1), |op| *op != Op::Flush);
            for op in &ops {
                let inside = op.sectors().start >= start && op.sectors().end <= end;
                assert_eq!(inside, !matches!(op, Op::ColdRead(_)), "{op:?}");
            }
            let reads = only(&ops, |op| matches!(op, Op::Read(_)));
            assert_share(&reads, |op| op.sectors().start < start + (end - start) / 4, 0.25);
        }
    }

    #[test]
    fn a_database_appends_to_its_log_and_writes_pages_only_in_surges() {
        let ops = picks(&DATABASE, 0);
        assert_share(&ops, |op| matches!(op, Op::Read(_) | Op::ColdRead(_)), 0.4);
        assert_share(&only(&ops, Op::is_write), |op| matches!(op, Op::Append(_)), 0.5);
        assert!(followers(&only(&ops, |op| matches!(op, Op::Append(_)))) > 0.99);
        let mut picker = picker(0);
        assert!((0..1000).all(|_| !matches!(picker.pick(&DATABASE, false), Op::Write(_))));
    }

    #[test]
    fn a_relocated_request_keeps_its_kind_and_size() {
        let mut picker = picker(0);
        for op in &picks(&MIXED, 0)[..10_000] {
            let moved = picker.relocate(&MIXED, op);
            assert_eq!((moved.is_write(), moved.bytes()), (op.is_write(), op.bytes()));
        }
    }
}
