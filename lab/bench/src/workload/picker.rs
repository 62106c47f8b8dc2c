//! Where one disk's requests land. A disk has three areas:
//!
//! ```text
//! | warm: read again and again | written, and read soon after | cold: each block read once |
//! ```

use std::collections::VecDeque;
use std::ops::Range;

use fastrand::Rng;
use tandem_guest::SECTOR_BYTES;

use super::Shape;

/// The smallest disk with room for all three areas.
pub const MIN_DISK_BYTES: u64 = 16 << 20;
pub const WARM_SECTORS: Range<u64> = 0..1024;

const BLOCK_SECTORS: u64 = 8;
const RECENT_WRITES: usize = 1024;
/// Checking a longer read would make the generator late for the disks beside this one.
const MAX_READ_SECTORS: u64 = 128;
/// A prime, so that cold reads visit every block before any twice, and never look like a scan.
const COLD_STRIDE_BLOCKS: u64 = 1_000_000_007;

/// One request. Ranges are in sectors.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Op {
    Write(Range<u64>),
    /// Of data that a cache has had every chance to keep.
    Read(Range<u64>),
    ColdRead(Range<u64>),
    Flush,
}

impl Op {
    pub fn sectors(&self) -> Range<u64> {
        match self {
            Self::Write(range) | Self::Read(range) | Self::ColdRead(range) => range.clone(),
            Self::Flush => 0..0,
        }
    }
}

pub struct Picker {
    rng: Rng,
    /// This guest is misaligned in shapes whose share of such guests is above this.
    alignment: f64,
    written_blocks: Range<u64>,
    cold_blocks: Range<u64>,
    last_cold: u64,
    last_write_end: u64,
    recent: VecDeque<Range<u64>>,
}

impl Picker {
    pub fn new(mut rng: Rng, size_bytes: u64) -> Self {
        let blocks = size_bytes / SECTOR_BYTES as u64 / BLOCK_SECTORS;
        let first_cold = blocks - blocks / 8;
        Self {
            alignment: rng.f64(),
            rng,
            written_blocks: WARM_SECTORS.end / BLOCK_SECTORS..first_cold,
            cold_blocks: first_cold..blocks,
            last_cold: 0,
            last_write_end: WARM_SECTORS.end,
            recent: VecDeque::with_capacity(RECENT_WRITES),
        }
    }

    pub fn pick(&mut self, shape: &Shape) -> Op {
        let mut roll = self.rng.f64() * shape.requests_per_write();
        let mut falls_in = |share: f64| {
            roll -= share;
            roll < 0.0
        };
        if falls_in(shape.recent_reads) {
            Op::Read(self.recent_write())
        } else if falls_in(shape.warm_reads) {
            Op::Read(self.warm_block())
        } else if falls_in(shape.cold_reads) {
            Op::ColdRead(self.cold_block())
        } else if falls_in(shape.flushes) {
            Op::Flush
        } else {
            Op::Write(self.write(shape))
        }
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
        let write = &self.recent[self.rng.usize(..self.recent.len())];
        write.start..write.end.min(write.start + MAX_READ_SECTORS)
    }

    fn warm_block(&mut self) -> Range<u64> {
        block(self.rng.u64(WARM_SECTORS) / BLOCK_SECTORS)
    }

    fn cold_block(&mut self) -> Range<u64> {
        let count = self.cold_blocks.end - self.cold_blocks.start;
        self.last_cold = (self.last_cold + COLD_STRIDE_BLOCKS) % count;
        block(self.cold_blocks.start + self.last_cold)
    }

    fn write(&mut self, shape: &Shape) -> Range<u64> {
        let mut roll = i64::from(self.rng.u32(..1000));
        let size = shape.write_sizes.iter().find(|(_, share)| {
            roll -= i64::from(*share);
            roll < 0
        });
        let len = size.map_or(BLOCK_SECTORS, |(bytes, _)| bytes / SECTOR_BYTES as u64);

        let limit = self.written_blocks.end * BLOCK_SECTORS - len;
        let start = if self.rng.f64() < shape.sequential && self.last_write_end <= limit {
            self.last_write_end
        } else {
            let within_block = if len < BLOCK_SECTORS {
                self.rng.u64(..=BLOCK_SECTORS - len)
            } else if self.alignment < shape.misaligned_guests {
                // The old DOS partition table starts a disk at sector 63.
                63 % BLOCK_SECTORS
            } else if self.rng.f64() < shape.misaligned {
                self.rng.u64(1..BLOCK_SECTORS)
            } else {
                0
            };
            let first_block = self.rng.u64(self.written_blocks.start..limit / BLOCK_SECTORS);
            first_block * BLOCK_SECTORS + within_block
        };
        self.last_write_end = start + len;
        start..start + len
    }
}

fn block(number: u64) -> Range<u64> {
    number * BLOCK_SECTORS..(number + 1) * BLOCK_SECTORS
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;
    use crate::workload::{MIXED, PLAIN};

    fn picks(shape: &Shape) -> Vec<Op> {
        let mut picker = Picker::new(Rng::with_seed(1), MIN_DISK_BYTES);
        (0..40_000).map(|_| picker.pick(shape)).collect()
    }

    #[test]
    fn plain_is_aligned_blocks_and_nothing_else() {
        let is_block = |op: &Op| *op == Op::Write(block(op.sectors().start / BLOCK_SECTORS));
        assert!(picks(&PLAIN).iter().all(is_block));
    }

    #[test]
    fn mixed_is_half_writes_and_they_keep_clear_of_warm_and_cold_blocks() {
        let (mut writes, mut cold) = (Vec::new(), HashSet::new());
        for op in picks(&MIXED) {
            match op {
                Op::Write(sectors) => writes.push(sectors),
                Op::ColdRead(sectors) => assert!(cold.insert(sectors.start), "read twice"),
                _ => {}
            }
        }
        assert!((19_000..21_000).contains(&writes.len()));
        let first_cold = cold.into_iter().min().unwrap();
        assert!(writes.iter().all(|it| it.start >= WARM_SECTORS.end && it.end <= first_cold));
    }
}
