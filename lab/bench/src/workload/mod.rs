//! What the guests ask for: the shapes of requests, when they arrive, and where they land.

mod arrivals;
mod picker;
pub mod skew;

pub use arrivals::Arrivals;
pub use picker::{MIN_DISK_BYTES, Op, Picker, WARM_SECTORS};

const KIB: u64 = 1024;

/// Writes up to this size count towards the main number.
pub const SMALL_WRITE_BYTES: u64 = 16 * KIB;

/// The workloads that the main number is defined on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// Steady, aligned, random 4 KiB writes
    Plain,
    /// Mostly 4 KiB writes, with short bursts, some reads and some flushes
    Peak,
    /// As traced VMs behave: half reads, and writes from 512 B to 1 MiB
    Mixed,
    /// A few bulk writers fill the cache beside many small writers
    Debt,
}

impl Workload {
    /// The requests of an ordinary disk. In `debt`, that is a small writer.
    pub fn shape(self) -> Shape {
        match self {
            Self::Plain | Self::Debt => PLAIN,
            Self::Peak => PEAK,
            Self::Mixed => MIXED,
        }
    }
}

/// The mix of one disk's requests.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Sizes in bytes, each with its share of the writes in thousandths.
    pub write_sizes: &'static [(u64, u32)],
    /// The share of writes that start where the last one ended.
    pub sequential: f64,
    /// The share of writes that start inside a 4 KiB block.
    pub misaligned: f64,
    /// The share of guests whose partition starts inside a block, so that all their writes do.
    pub misaligned_guests: f64,
    /// The chance that a request starts a burst.
    pub bursts: f64,
    /// Reads of recent writes, for each write.
    pub recent_reads: f64,
    /// Reads of a small working set that is never written, for each write.
    pub warm_reads: f64,
    /// Reads of blocks that nobody has touched, for each write. They must stay within the
    /// array's budget, which is 0.075 for each write at peak, or their queue grows without end.
    pub cold_reads: f64,
    /// Flushes for each write.
    pub flushes: f64,
}

impl Shape {
    pub fn requests_per_write(&self) -> f64 {
        1.0 + self.recent_reads + self.warm_reads + self.cold_reads + self.flushes
    }

    pub fn only_writes(self) -> Self {
        Self { recent_reads: 0.0, warm_reads: 0.0, cold_reads: 0.0, flushes: 0.0, ..self }
    }

    pub fn mean_write_bytes(&self) -> f64 {
        let total: u64 = self.write_sizes.iter().map(|&(len, share)| len * u64::from(share)).sum();
        total as f64 / 1000.0
    }
}

pub const PLAIN: Shape = Shape {
    write_sizes: &[(4 * KIB, 1000)],
    sequential: 0.0,
    misaligned: 0.0,
    misaligned_guests: 0.0,
    bursts: 0.0,
    recent_reads: 0.0,
    warm_reads: 0.0,
    cold_reads: 0.0,
    flushes: 0.0,
};

pub const PEAK: Shape = Shape {
    write_sizes: &[
        (512, 40),
        (KIB, 20),
        (2 * KIB, 20),
        (4 * KIB, 800),
        (8 * KIB, 70),
        (12 * KIB, 10),
        (16 * KIB, 40),
    ],
    misaligned: 0.03,
    bursts: 0.025,
    recent_reads: 0.09,
    cold_reads: 0.01,
    flushes: 0.02,
    ..PLAIN
};

/// From a summary of 106 traced disks: 24% of writes are under 4 KiB, 37% exactly 4 KiB, 85% at
/// most 16 KiB, their mean is 21.5 kB, and 19% are sequential.
pub const MIXED: Shape = Shape {
    write_sizes: &[
        (512, 90),
        (KIB, 50),
        (2 * KIB, 60),
        (3 * KIB, 40),
        (4 * KIB, 370),
        (8 * KIB, 100),
        (12 * KIB, 40),
        (16 * KIB, 100),
        (32 * KIB, 52),
        (64 * KIB, 60),
        (128 * KIB, 20),
        (256 * KIB, 10),
        (512 * KIB, 5),
        (1024 * KIB, 3),
    ],
    sequential: 0.19,
    misaligned_guests: 0.25,
    recent_reads: 0.98,
    cold_reads: 0.02,
    ..PEAK
};

/// Random, so that no stream can be sent past the cache.
pub const BULK: Shape = Shape { write_sizes: &[(64 * KIB, 1000)], ..PLAIN };

/// `peak`, with reads of dirty, clean and uncached blocks.
pub const READING: Shape = Shape { recent_reads: 0.25, warm_reads: 0.25, cold_reads: 0.02, ..PEAK };

/// `peak`, with reads of clean cached blocks alone.
pub const WARM: Shape = Shape { recent_reads: 0.0, warm_reads: 0.1, cold_reads: 0.0, ..PEAK };

#[cfg(test)]
mod tests {
    use super::*;

    fn thousandths(shape: &Shape, counted: impl Fn(u64) -> bool) -> u32 {
        shape.write_sizes.iter().filter(|(len, _)| counted(*len)).map(|(_, share)| share).sum()
    }

    #[test]
    fn every_shapes_sizes_add_up() {
        for shape in [&PLAIN, &PEAK, &MIXED, &BULK] {
            assert_eq!(thousandths(shape, |_| true), 1000);
        }
    }

    #[test]
    fn mixed_has_the_traced_sizes() {
        assert_eq!(thousandths(&MIXED, |len| len < 4 * KIB), 240);
        assert_eq!(thousandths(&MIXED, |len| len <= SMALL_WRITE_BYTES), 850);
        assert!((MIXED.mean_write_bytes() - 21_500.0).abs() < 300.0);
    }
}
