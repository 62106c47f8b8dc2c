//! A host's flash: where records go, and the operations that are under way.

use std::collections::VecDeque;
use std::fs::File;
use std::io::{Seek, SeekFrom};
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::os::unix::fs::OpenOptionsExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use io_uring::{IoUring, opcode, squeue, types::Fd};
use vm_memory::{Bytes, FileOffset, MmapRegion, VolatileMemory};

use crate::buffer::Buffer;

pub const SEGMENT_BYTES: u64 = 2 << 20;
/// Another host's records are never read, so they go round in this much at the start of the flash.
pub const MIRROR_BYTES: u64 = 128 * SEGMENT_BYTES;
/// The least that a read takes on the stand-in for a drive, as on Tandem's.
const POLLED_READ: Duration = Duration::from_micros(80);
const POLLER_IDLE_MS: u32 = 1000;
const RING_ENTRIES: u32 = 4096;
/// An operation's key has its length in these low bits, and above them whether it is a read.
const LEN_BITS: u32 = 20;

/// How the flash is reached.
#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Access {
    /// By io_uring and direct I/O to a file in memory, where a kernel thread plays the drive
    Polled,
    /// By io_uring and direct I/O
    Direct,
    /// By mapping it
    Mapped,
}

enum Medium {
    Ring(Box<IoUring>, File),
    Mapping(MmapRegion),
}

/// The unused part of a log's open segment.
pub type Cursor = Range<u64>;

/// Operations of one kind. They are numbered from 1, and count as done in that order.
#[derive(Default)]
pub struct Operations {
    pub done: u64,
    latency: Duration,
    /// When each may end, and its buffer for as long as the kernel has that.
    waiting: VecDeque<(Instant, Option<Buffer>)>,
}

impl Operations {
    pub fn last(&self) -> u64 {
        self.done + self.waiting.len() as u64
    }

    fn add(&mut self, in_kernel: Option<Buffer>) -> u64 {
        self.waiting.push_back((Instant::now() + self.latency, in_kernel));
        self.last()
    }

    fn advance(&mut self, now: Instant) {
        while self.waiting.pop_front_if(|(end, held)| held.is_none() && *end <= now).is_some() {
            self.done += 1;
        }
    }
}

pub struct Drive {
    pub writes: Operations,
    pub reads: Operations,
    medium: Medium,
    unused: Range<u64>,
    mirror_segments: u64,
}

impl Drive {
    pub fn open(path: &Path, access: Access, latency: Duration, core: Option<u32>) -> Result<Self> {
        let (flags, read_latency) = match access {
            Access::Polled => (libc::O_DIRECT | libc::O_NONBLOCK, latency.max(POLLED_READ)),
            Access::Direct => (libc::O_DIRECT, latency),
            Access::Mapped => (0, latency),
        };
        let file = File::options().read(true).write(true).custom_flags(flags).open(path);
        let mut file = file.with_context(|| format!("cannot open {}", path.display()))?;
        let len = file.seek(SeekFrom::End(0))?;
        let medium = if access == Access::Mapped {
            let (file, rights) = (FileOffset::new(file, 0), libc::PROT_READ | libc::PROT_WRITE);
            let flags = libc::MAP_SHARED | libc::MAP_POPULATE;
            Medium::Mapping(MmapRegion::build(Some(file), len as usize, rights, flags)?)
        } else {
            let mut builder = IoUring::builder();
            if access == Access::Polled {
                builder.setup_sqpoll(POLLER_IDLE_MS);
                core.map(|core| builder.setup_sqpoll_cpu(core));
            }
            Medium::Ring(builder.build(RING_ENTRIES)?.into(), file)
        };
        Ok(Self {
            writes: Operations { latency, ..Operations::default() },
            reads: Operations { latency: read_latency, ..Operations::default() },
            medium,
            unused: MIRROR_BYTES..len,
            mirror_segments: 0,
        })
    }

    /// Room in the log of one of this host's own disks.
    pub fn allocate(&mut self, cursor: &mut Cursor, len: usize) -> Result<u64> {
        let place = take(cursor, len, || {
            self.unused.start += SEGMENT_BYTES;
            self.unused.start - SEGMENT_BYTES
        });
        let has_room = self.unused.start <= self.unused.end;
        ensure!(has_room, "the floor's flash is full, since nothing destages: raise --flash-size");
        Ok(place)
    }

    /// Room in the log of a disk that this host mirrors.
    pub fn allocate_as_mirror(&mut self, cursor: &mut Cursor, len: usize) -> u64 {
        take(cursor, len, || {
            self.mirror_segments += 1;
            self.mirror_segments * SEGMENT_BYTES % MIRROR_BYTES
        })
    }

    /// Starts a durable write for each run.
    pub fn write(&mut self, from: &Buffer, runs: &mut Runs) -> Result<()> {
        for (part, place) in runs.0.drain(..) {
            let bytes = &from.bytes()[part];
            match &mut self.medium {
                Medium::Mapping(mapping) => {
                    self.writes.add(None);
                    mapping.as_volatile_slice().write_slice(bytes, place as usize)?;
                }
                Medium::Ring(ring, file) => {
                    let (number, len) = (self.writes.add(Some(from.clone())), bytes.len() as u32);
                    let write = opcode::Write::new(Fd(file.as_raw_fd()), bytes.as_ptr(), len);
                    let write = write.offset(place).rw_flags(libc::RWF_DSYNC).build();
                    submit(ring, write, number << 1, len)?;
                }
            }
        }
        Ok(())
    }

    /// Starts to read these parts of the record at `place`. Nobody may look at `to` until
    /// `reads.done` has reached the number that this returns.
    pub fn read(&mut self, to: &mut Buffer, parts: &[Range<usize>], place: u64) -> Result<u64> {
        let room = to.bytes_mut().as_mut_ptr_range();
        for part in parts {
            let from = place + part.start as u64;
            match &mut self.medium {
                Medium::Mapping(mapping) => {
                    self.reads.add(None);
                    let to = &mut to.bytes_mut()[part.clone()];
                    mapping.as_volatile_slice().read_slice(to, from as usize)?;
                }
                Medium::Ring(ring, file) => {
                    assert!(room.start.wrapping_add(part.end) <= room.end);
                    let (number, len) = (self.reads.add(Some(to.clone())), part.len() as u32);
                    let start = room.start.wrapping_add(part.start);
                    let read = opcode::Read::new(Fd(file.as_raw_fd()), start, len);
                    submit(ring, read.offset(from).build(), number << 1 | 1, len)?;
                }
            }
        }
        Ok(self.reads.last())
    }

    pub fn reap(&mut self, now: Instant) -> Result<()> {
        if let Medium::Ring(ring, _) = &mut self.medium {
            for entry in ring.completion() {
                let (key, len) =
                    (entry.user_data() >> LEN_BITS, entry.user_data() % (1 << LEN_BITS));
                ensure!(entry.result() == len as i32, "the flash answered {}", entry.result());
                let kind = if key & 1 == 1 { &mut self.reads } else { &mut self.writes };
                kind.waiting[((key >> 1) - kind.done - 1) as usize].1 = None;
            }
        }
        self.writes.advance(now);
        self.reads.advance(now);
        Ok(())
    }
}

fn take(cursor: &mut Cursor, len: usize, new_segment: impl FnOnce() -> u64) -> u64 {
    if cursor.start + len as u64 > cursor.end {
        let start = new_segment();
        *cursor = start..start + SEGMENT_BYTES;
    }
    cursor.start += len as u64;
    cursor.start - len as u64
}

#[allow(unsafe_code)]
fn submit(ring: &mut IoUring, entry: squeue::Entry, key: u64, len: u32) -> Result<()> {
    let entry = entry.user_data(key << LEN_BITS | u64::from(len));
    // SAFETY: `Operations` keeps a clone of the buffer until the kernel has answered. So its memory
    // stays, and `Buffer::bytes_mut` refuses to lend it out.
    unsafe { ring.submission().push(&entry) }?;
    // With a polling thread this is a system call only if that sleeps.
    ring.submit()?;
    Ok(())
}

/// The parts of a batch, each with its place on flash. Neighbours in both are joined.
#[derive(Default)]
pub struct Runs(Vec<(Range<usize>, u64)>);

impl Runs {
    pub fn add(&mut self, record: Range<usize>, place: u64) {
        match self.0.last_mut() {
            Some((run, start)) if *start + run.len() as u64 == place => run.end = record.end,
            _ => self.0.push((record, place)),
        }
    }
}
