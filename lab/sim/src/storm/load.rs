//! What guests do during a storm.

use std::time::Duration;

use fastrand::Rng;
use tandem_log::DiskId;
use tandem_log::index::BLOCK_SECTORS;

use crate::dice::Dice;
use crate::{Ask, Workload};

/// As many as QEMU has in flight on an NBD disk.
const DEPTH: usize = 16;

/// The kind of requests that a guest makes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Shape {
    /// Aligned, uniformly random 4 KiB writes.
    Plain,
    /// Mostly those, some from 512 B to 16 KiB, a few misaligned, and a read for every ten.
    Peak,
    /// Writes from 512 B to 1 MiB, sequential runs, and one guest in five misaligned. It reads
    /// little, since a cold cache at this rate would wait for the array's reads alone.
    Mixed,
    /// Uniform 4 KiB writes, but two in three go to 16 blocks of the disk.
    Overwriting,
    /// Like `Mixed`, with the traces' mean size, and as many reads as writes.
    #[value(skip)]
    Traced,
    /// Random 16 KiB writes.
    #[value(skip)]
    Fill,
    /// Random 64 KiB writes.
    #[value(skip)]
    Bulk,
    /// 4 KiB writes, half of them to 64 hot blocks.
    #[value(skip)]
    Hot,
}

impl Shape {
    pub const FILL_BYTES: f64 = (16 << 10) as f64;

    fn reads_per_write(self) -> f64 {
        match self {
            Self::Peak => 0.1,
            Self::Mixed => 0.05,
            Self::Traced => 1.0,
            _ => 0.0,
        }
    }

    fn sectors(self, rng: &mut Rng) -> u64 {
        match (self, rng.u32(..100)) {
            (Self::Peak, ..8) | (Self::Mixed | Self::Traced, ..24) => rng.u64(1..8),
            (Self::Peak, ..20) | (Self::Mixed | Self::Traced, ..48) => {
                rng.u64(2..=4) * BLOCK_SECTORS
            }
            (Self::Mixed | Self::Traced, ..62) => rng.scaled(5..32) * BLOCK_SECTORS,
            (Self::Mixed, 62) | (Self::Traced, 62 | 63) => rng.scaled(32..257) * BLOCK_SECTORS,
            (Self::Fill, _) => 32,
            (Self::Bulk, _) => 128,
            _ => BLOCK_SECTORS,
        }
    }
}

/// How one guest behaves. Its requests arrive at random.
#[derive(Clone, Copy)]
pub struct Habit {
    shape: Shape,
    writes_per_second: f64,
    /// Where its last write ended.
    cursor: u64,
}

impl Habit {
    pub fn new(shape: Shape, writes_per_second: f64) -> Self {
        Self { shape, writes_per_second, cursor: 0 }
    }
}

/// A habit for each disk, in order.
pub struct Load(pub Vec<Habit>);

impl Workload for Load {
    fn depth(&self, _: DiskId) -> usize {
        DEPTH
    }

    fn next(&mut self, disk: DiskId, disk_sectors: u64, rng: &mut Rng) -> (Ask, Duration) {
        let habit = &mut self.0[disk.0 as usize - 1];
        let sectors = habit.shape.sectors(rng);
        let anywhere = rng.u64(..disk_sectors / BLOCK_SECTORS) * BLOCK_SECTORS;
        let start = match habit.shape {
            Shape::Peak if rng.one_in(30) => anywhere + rng.u64(1..BLOCK_SECTORS),
            Shape::Mixed | Shape::Traced if rng.one_in(5) => habit.cursor,
            Shape::Mixed | Shape::Traced if disk.0.is_multiple_of(5) => anywhere + 7,
            Shape::Hot if rng.bool() => rng.u64(..64) * (disk_sectors / 64),
            Shape::Overwriting if !rng.one_in(3) => rng.u64(..16) * BLOCK_SECTORS,
            _ => anywhere,
        };
        let start = start.min(disk_sectors - sectors);
        let requests_per_write = 1.0 + habit.shape.reads_per_write();
        let ask = if rng.f64() * requests_per_write < 1.0 {
            habit.cursor = start + sectors;
            Ask::Write(start..start + sectors)
        } else {
            Ask::Read(start..start + sectors)
        };
        let seconds = -(1.0 - rng.f64()).ln() / (habit.writes_per_second * requests_per_write);
        (ask, Duration::from_secs_f64(seconds))
    }
}
