//! Runs inside the guest: writes and verifies a block device without pause, past the page cache.

use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};
use std::{env, io, process, thread};

const O_DIRECT: i32 = 0o40000;
const THREADS: usize = 4;
const SECTOR_BYTES: usize = 512;
const SECTORS_PER_THREAD: usize = 8192;
const MAX_REQUEST_SECTORS: usize = 32;
const READ_BUFFERS: usize = 64;
/// Together these hold all of a thread's sectors.
const KEPT_BUFFERS: usize = SECTORS_PER_THREAD / MAX_REQUEST_SECTORS;
/// Slow enough that a kept buffer outlasts a migration.
const ROUNDS_PER_KEPT_READ: usize = 16;
/// A request that takes this long is reported.
const LONG_WAIT: Duration = Duration::from_millis(100);

#[repr(align(4096))]
struct Buffer([u8; MAX_REQUEST_SECTORS * SECTOR_BYTES]);

impl Buffer {
    fn new() -> Box<Self> {
        Box::new(Self([0; MAX_REQUEST_SECTORS * SECTOR_BYTES]))
    }
}

/// A read that is checked only many rounds later. The guest does not touch the buffer meanwhile,
/// so a migration carries it over only if the back end has logged its pages.
struct Read {
    buffer: Box<Buffer>,
    first_sector: usize,
    expected: Vec<u64>,
}

impl Read {
    fn verify(&self) -> io::Result<()> {
        for (index, (data, &stamp)) in
            self.buffer.0.chunks(SECTOR_BYTES).zip(&self.expected).enumerate()
        {
            if data.chunks(8).any(|word| word != stamp.to_le_bytes()) {
                let (sector, found) = (self.first_sector + index, &data[..8]);
                return Err(io::Error::other(format!(
                    "sector {sector} has {found:x?}, not {stamp:x}"
                )));
            }
        }
        Ok(())
    }
}

fn churn(disk: &File, thread: usize) -> io::Result<()> {
    let mut state = thread as u64 + 1;
    let mut random = move || {
        state ^= state << 13;
        state ^= state >> 7;
        state ^= state << 17;
        state
    };
    let base = thread * SECTORS_PER_THREAD;
    let offset = |sector| ((base + sector) * SECTOR_BYTES) as u64;
    let range = |number: u64| {
        let first = (number >> 8) as usize % (SECTORS_PER_THREAD - MAX_REQUEST_SECTORS);
        first..first + 1 + number as usize % MAX_REQUEST_SECTORS
    };
    let mut stamps = vec![0; SECTORS_PER_THREAD];
    let mut outgoing = Buffer::new();
    let blank = |_| Read { buffer: Buffer::new(), first_sector: 0, expected: Vec::new() };
    let mut reads: Vec<_> = (0..READ_BUFFERS).map(blank).collect();
    let mut kept: Vec<_> = (0..KEPT_BUFFERS).map(blank).collect();
    let refill = |read: &mut Read, sectors: Range<usize>, stamps: &[u64]| {
        read.verify()?;
        let buffer = &mut read.buffer.0[..sectors.len() * SECTOR_BYTES];
        timed(|| disk.read_exact_at(buffer, offset(sectors.start)))?;
        (read.first_sector, read.expected) = (base + sectors.start, stamps[sectors].to_vec());
        io::Result::Ok(())
    };

    for round in 0.. {
        // Each sector is read before it is overwritten, so no lost write goes unseen.
        let sectors = range(random());
        refill(&mut reads[round % READ_BUFFERS], sectors.clone(), &stamps)?;

        let data = &mut outgoing.0[..sectors.len() * SECTOR_BYTES];
        for (stamp, sector) in stamps[sectors.clone()].iter_mut().zip(data.chunks_mut(SECTOR_BYTES))
        {
            *stamp = random();
            sector.chunks_mut(8).for_each(|word| word.copy_from_slice(&stamp.to_le_bytes()));
        }
        timed(|| disk.write_all_at(data, offset(sectors.start)))?;

        kept[round % KEPT_BUFFERS].verify()?;
        if round % ROUNDS_PER_KEPT_READ == 0 {
            let index = round / ROUNDS_PER_KEPT_READ % KEPT_BUFFERS;
            let first = index * MAX_REQUEST_SECTORS;
            refill(&mut kept[index], first..first + MAX_REQUEST_SECTORS, &stamps)?;
        }
        if round % READ_BUFFERS == 0 {
            timed(|| disk.sync_data())?;
        }
        report(thread);
    }
    Ok(())
}

fn timed(request: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
    let start = Instant::now();
    request()?;
    if start.elapsed() >= LONG_WAIT {
        println!("waited {}", start.elapsed().as_millis());
    }
    Ok(())
}

/// Progress is that of the slowest thread, so one lost request stops it. In 4 steps of it every
/// buffer in memory is checked, and in 68 every sector of the disk.
fn report(thread: usize) {
    static ROUNDS: [AtomicU64; THREADS] = [const { AtomicU64::new(0) }; THREADS];
    static REPORTED: AtomicU64 = AtomicU64::new(0);
    ROUNDS[thread].fetch_add(1, Ordering::Relaxed);
    let slowest = ROUNDS.iter().map(|rounds| rounds.load(Ordering::Relaxed)).min().unwrap_or(0);
    let progress = slowest / READ_BUFFERS as u64;
    if REPORTED.fetch_max(progress, Ordering::Relaxed) < progress {
        println!("progress {progress}");
    }
}

fn main() -> io::Result<()> {
    let path = env::args().nth(1).unwrap_or_default();
    let disk = &File::options().read(true).write(true).custom_flags(O_DIRECT).open(path)?;
    thread::scope(|scope| {
        for thread in 0..THREADS {
            scope.spawn(move || {
                println!("{:?}", churn(disk, thread));
                process::exit(1);
            });
        }
    });
    Ok(())
}
