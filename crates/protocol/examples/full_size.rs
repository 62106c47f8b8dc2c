//! The index at full size, on the real clock: 3 TB of flash and 21 disks of 300 GB. It needs about 8 GB.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tandem_log::index::{BLOCK_SECTORS, Index};
use tandem_log::record::{BLOCK_BYTES, Kind, RecordMeta};
use tandem_log::{SECTOR_BYTES, Sector, Seq};

const DISKS: u64 = 21;
const DISK_BLOCKS: u64 = 300_000_000_000 / BLOCK_BYTES;
const FLASH_BYTES: u64 = 3_000_000_000_000;

fn random_write(seq: Seq, rng: &mut fastrand::Rng) -> RecordMeta {
    let start = Sector(rng.u64(..DISK_BLOCKS) * BLOCK_SECTORS);
    RecordMeta::new(seq, Kind::Data, start..start + BLOCK_SECTORS, SECTOR_BYTES)
}

/// A line of `/proc/self/status`, in bytes.
fn memory(name: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this is Linux");
    let line = status.lines().find(|line| line.starts_with(name));
    line.and_then(|line| line.split_whitespace().nth(1)?.parse::<u64>().ok()).unwrap_or(0) << 10
}

/// The time that this thread has run, which leaves out what other programs took from it.
fn cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Threads only make the run shorter. Each has its own disks.
const THREADS: u64 = 3;
/// Reading the thread's clock takes about as long as a write.
const WRITES_TIMED_TOGETHER: u64 = 32;
const LONGEST_CONTROL: Duration = Duration::from_micros(100);

fn blocks(indexes: &[Index]) -> u64 {
    indexes.iter().map(|index| index.sectors() / BLOCK_SECTORS).sum()
}

/// How many groups took each number of microseconds.
#[derive(Default)]
struct GroupTimes(BTreeMap<u128, u64>);

impl GroupTimes {
    fn time(&mut self, work: impl FnOnce()) -> Duration {
        let before = cpu_time();
        work();
        let took = cpu_time() - before;
        *self.0.entry(took.as_micros()).or_default() += 1;
        took
    }

    fn add(&mut self, other: Self) {
        other.0.into_iter().for_each(|(us, count)| *self.0.entry(us).or_default() += count);
    }

    fn over(&self, us: u128) -> u64 {
        self.0.range(us..).map(|(_, count)| count).sum()
    }

    fn total_us(&self) -> u64 {
        self.0.iter().map(|(us, count)| *us as u64 * count).sum()
    }

    fn print(&self, what: &str) {
        let (longest, seconds) = (self.0.keys().max().unwrap_or(&0), self.total_us() / 1_000_000);
        println!(
            "  {what}, {seconds} s in all: {} over 1 ms, longest {longest} µs",
            self.over(1000)
        );
    }
}

/// Returns the indexes, the times of groups of writes, and those of a control that follows each.
/// The control only reads the clock for as long, so its pauses are all the machine's.
fn grow_some(seed: u64) -> (Vec<Index>, [GroupTimes; 2]) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut indexes: Vec<_> = (0..DISKS / THREADS).map(|_| Index::default()).collect();
    let (mut seq, [mut writes, mut control]) = (Seq(0), <[GroupTimes; 2]>::default());
    while blocks(&indexes) < FLASH_BYTES / BLOCK_BYTES / THREADS {
        let took = writes.time(|| {
            for _ in 0..WRITES_TIMED_TOGETHER {
                let (meta, disk) = (random_write(seq, &mut rng), rng.usize(..indexes.len()));
                indexes[disk].apply(&meta);
                seq = meta.seqs.end;
            }
        });
        let end = Instant::now() + took.min(LONGEST_CONTROL);
        control.time(|| while Instant::now() < end {});
    }
    (indexes, [writes, control])
}

fn main() {
    let threads: Vec<_> = (0..THREADS).map(|n| std::thread::spawn(move || grow_some(n))).collect();
    let (mut indexes, [mut writes, mut control]) = (Vec::new(), <[GroupTimes; 2]>::default());
    for thread in threads {
        let (some, [their_writes, their_control]) = thread.join().expect("it ran");
        indexes.extend(some);
        writes.add(their_writes);
        control.add(their_control);
    }
    let each = |bytes: u64| bytes as f64 / blocks(&indexes) as f64;
    let counted = indexes.iter().map(Index::memory_bytes).sum();
    let count = writes.over(0) * WRITES_TIMED_TOGETHER;
    println!("an index of {} random blocks, from {count} writes", blocks(&indexes));
    println!("  bytes a block, by its own count: {:.2}", each(counted));
    println!("  bytes a block, of the whole process: {:.2}", each(memory("VmHWM")));
    println!("  mean CPU time of a write: {} ns", writes.total_us() * 1000 / count);
    writes.print(&format!("groups of {WRITES_TIMED_TOGETHER} writes"));
    control.print("a control that touches no memory");
}
