//! What the guests ask for: the shapes of requests, when they arrive, and where they land.

mod arrivals;
mod picker;
pub mod skew;
mod turns;

pub use arrivals::{Arrival, Arrivals};
pub use picker::{MIN_DISK_BYTES, Op, Picker, SCATTERED_STRIDE_SECTORS, WARM_SECTORS};
pub use turns::{
    BULK_BLOCK_BYTES, SMALL_WRITES_PER_SECOND_IN_TURN, TURN_SECONDS, TurnArrivals, Turns,
};

const KIB: u64 = 1024;

/// Requests up to this size are small. Small writes make the main number.
pub const SMALL_BYTES: u64 = 16 * KIB;

/// The workloads that the main number is defined on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Workload {
    /// Steady, aligned, random 4 KiB writes
    Plain,
    /// Mostly 4 KiB writes, with short bursts, some reads and some flushes
    Peak,
    /// As traced VMs behave: half reads, and writes from 512 B to 1 MiB
    Mixed,
    /// Small FUA appends to a log, flushes, bursts of page writes, and 40% reads
    Database,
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
            Self::Database => DATABASE,
        }
    }
}

/// Sizes in bytes, each with its share in thousandths.
pub type Sizes = &'static [(u64, u32)];

fn mean_bytes(sizes: Sizes) -> f64 {
    sizes.iter().map(|&(len, share)| len * u64::from(share)).sum::<u64>() as f64 / 1000.0
}

/// The mix of one disk's requests.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    /// Of writes other than appends to the log, and of scattered reads.
    pub sizes: Sizes,
    /// The share of writes that are FUA appends to a log. If there is one, the other writes are
    /// its checkpoints: they come in surges, and nothing else does.
    pub log_appends: f64,
    /// The share of writes, and of scattered reads, that start where the last one ended.
    pub sequential: f64,
    /// The share of writes that start inside a 4 KiB block.
    pub misaligned: f64,
    /// The share of guests whose partition starts inside a block, so that all their writes do.
    pub misaligned_guests: f64,
    /// The chance that a request starts a burst.
    pub bursts: f64,
    /// The share of requests that come in surges, if there is no log.
    pub surges: f64,
    /// Reads of any part of the disk, for each write. It is written from end to end beforehand.
    pub scattered_reads: f64,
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
        1.0 + self.scattered_reads
            + self.recent_reads
            + self.warm_reads
            + self.cold_reads
            + self.flushes
    }

    pub fn surge_share(&self) -> f64 {
        if self.has_log() {
            (1.0 - self.log_appends) / self.requests_per_write()
        } else {
            self.surges
        }
    }

    pub fn has_log(&self) -> bool {
        self.log_appends > 0.0
    }

    /// Whether its disks must be written from end to end before it runs.
    pub fn is_prewritten(&self) -> bool {
        self.scattered_reads > 0.0
    }

    pub fn only_writes(self) -> Self {
        Self {
            scattered_reads: 0.0,
            recent_reads: 0.0,
            warm_reads: 0.0,
            cold_reads: 0.0,
            flushes: 0.0,
            ..self
        }
    }

    /// For a closed loop: there are no writes to give a rate in.
    pub fn only_scattered_reads(self) -> Self {
        Self { scattered_reads: f64::MAX, ..self.only_writes() }
    }

    pub fn mean_write_bytes(&self) -> f64 {
        self.log_appends * mean_bytes(LOG_SIZES) + (1.0 - self.log_appends) * mean_bytes(self.sizes)
    }
}

pub const PLAIN: Shape = Shape {
    sizes: &[(4 * KIB, 1000)],
    sequential: 0.0,
    misaligned: 0.0,
    misaligned_guests: 0.0,
    bursts: 0.0,
    surges: 0.0,
    log_appends: 0.0,
    scattered_reads: 0.0,
    recent_reads: 0.0,
    warm_reads: 0.0,
    cold_reads: 0.0,
    flushes: 0.0,
};

pub const PEAK: Shape = Shape {
    sizes: &[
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
    sizes: &[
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
    surges: 0.2,
    scattered_reads: 0.98,
    recent_reads: 0.0,
    cold_reads: 0.02,
    ..PEAK
};

/// Half of the writes go to the log and half to pages, and 40% of the requests are reads.
pub const DATABASE: Shape = Shape {
    sizes: &[(8 * KIB, 500), (16 * KIB, 500)],
    log_appends: 0.5,
    bursts: 0.025,
    scattered_reads: 0.69,
    cold_reads: 0.01,
    flushes: 0.05,
    ..PLAIN
};

const LOG_SIZES: Sizes = &[(512, 250), (KIB, 200), (2 * KIB, 150), (4 * KIB, 300), (8 * KIB, 100)];

/// What a disk is written from end to end with. Three quarters of it get writes of 1 MiB.
pub const PREWRITE_SIZES: Sizes =
    &[(4 * KIB, 200), (16 * KIB, 200), (64 * KIB, 250), (256 * KIB, 150), (1024 * KIB, 200)];

/// Large writes, and as many large reads of a disk that was written from end to end.
pub const LARGE: Shape = Shape {
    sizes: &[(64 * KIB, 400), (256 * KIB, 300), (1024 * KIB, 300)],
    scattered_reads: 1.0,
    ..PLAIN
};

pub const LARGEST: Shape = Shape { sizes: &[(1024 * KIB, 1000)], ..LARGE };

/// As a backup reads.
pub const SCAN: Shape = Shape { sequential: 1.0, ..LARGEST };

/// Writes that leave each sector in a record of its own, and reads that then need hundreds of them.
pub const SECTORS: Shape = Shape { sizes: &[(512, 1000)], ..PLAIN };
pub const FRAGMENTS: Shape = Shape { sizes: &[(256 * KIB, 1000)], ..PLAIN };

/// Ten reads for each write, half of them small and half large.
pub const MODEST: Shape =
    Shape { sizes: &[(4 * KIB, 500), (64 * KIB, 500)], scattered_reads: 10.0, ..PLAIN };

/// Random, so that no stream can be sent past the cache.
pub const BULK: Shape = Shape { sizes: &[(64 * KIB, 1000)], ..PLAIN };

/// `peak`, with reads of dirty, clean and uncached blocks.
pub const READING: Shape = Shape { recent_reads: 0.25, warm_reads: 0.25, cold_reads: 0.02, ..PEAK };

/// `peak`, with reads of clean cached blocks alone.
pub const WARM: Shape = Shape { recent_reads: 0.0, warm_reads: 0.1, cold_reads: 0.0, ..PEAK };

#[cfg(test)]
mod tests {
    use super::*;

    fn thousandths(shape: &Shape, counted: impl Fn(u64) -> bool) -> u32 {
        shape.sizes.iter().filter(|(len, _)| counted(*len)).map(|(_, share)| share).sum()
    }

    #[test]
    fn every_shapes_sizes_add_up() {
        for shape in [&PLAIN, &PEAK, &MIXED, &DATABASE, &BULK, &LARGE, &LARGEST] {
            assert_eq!(thousandths(shape, |_| true), 1000);
        }
        for sizes in [LOG_SIZES, PREWRITE_SIZES] {
            assert_eq!(thousandths(&Shape { sizes, ..PLAIN }, |_| true), 1000);
        }
    }

    #[test]
    fn mixed_has_the_traced_sizes() {
        assert_eq!(thousandths(&MIXED, |len| len < 4 * KIB), 240);
        assert_eq!(thousandths(&MIXED, |len| len <= SMALL_BYTES), 850);
        assert!((MIXED.mean_write_bytes() - 21_500.0).abs() < 300.0);
    }
}
