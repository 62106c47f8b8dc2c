//! The floor's log: a file that goes round, with the injected wait on every operation.

use std::collections::VecDeque;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use io_uring::{IoUring, opcode, types};
use slab::Slab;

const RING_ENTRIES: u32 = 4096;
const DIRECT_ALIGN: usize = 4096;

struct Operation<T> {
    purpose: T,
    due: Instant,
    /// What a read returns. While the ring has the operation, its buffer.
    data: Vec<u8>,
}

pub struct Flash<T> {
    file: File,
    size_bytes: u64,
    sector_bytes: usize,
    latency: Duration,
    end: u64,
    /// For a real disk. A file in memory is fastest written in line.
    ring: Option<IoUring>,
    in_ring: Slab<(Operation<T>, usize)>,
    waiting: VecDeque<Operation<T>>,
}

impl<T> Flash<T> {
    pub fn open(path: &Path, latency: Duration, sector_bytes: usize) -> Result<Self> {
        let on_disk = !crate::plan::is_in_memory(path);
        let flags = if on_disk { libc::O_DIRECT | libc::O_DSYNC } else { 0 };
        let file = File::options().read(true).write(true).custom_flags(flags).open(path)?;
        Ok(Self {
            size_bytes: file.metadata()?.len(),
            file,
            sector_bytes,
            latency,
            end: 0,
            ring: on_disk.then(|| IoUring::new(RING_ENTRIES)).transpose()?,
            in_ring: Slab::new(),
            waiting: VecDeque::new(),
        })
    }

    pub fn is_idle(&self) -> bool {
        self.in_ring.is_empty() && self.waiting.is_empty()
    }

    pub fn append(&mut self, record: &[u8], purpose: T) -> Result<()> {
        let operation = self.begin(purpose);
        let len = record.len().next_multiple_of(self.sector_bytes) as u64;
        let offset = if self.end + len > self.size_bytes { 0 } else { self.end };
        self.end = offset + len;
        if self.ring.is_some() {
            return self.submit(operation, offset, record.len(), Some(record));
        }
        self.file.write_all_at(record, offset)?;
        self.waiting.push_back(operation);
        Ok(())
    }

    /// Reads from the start of the log, which costs what any other place would.
    pub fn read(&mut self, len: usize, purpose: T) -> Result<()> {
        let mut operation = self.begin(purpose);
        if self.ring.is_some() {
            return self.submit(operation, 0, len, None);
        }
        operation.data.resize(len, 0);
        self.file.read_exact_at(&mut operation.data, 0)?;
        self.waiting.push_back(operation);
        Ok(())
    }

    /// The next operation that is done and has waited long enough.
    pub fn finished(&mut self) -> Result<Option<(T, Vec<u8>)>> {
        if let Some(ring) = &mut self.ring {
            if !ring.submission().is_empty() {
                ring.submit()?;
            }
            for completion in ring.completion() {
                let result = completion.result();
                ensure!(
                    result >= 0,
                    "flash failed: {}",
                    std::io::Error::from_raw_os_error(-result)
                );
                let (mut operation, len) = self.in_ring.remove(completion.user_data() as usize);
                operation.data.truncate(len);
                self.waiting.push_back(operation);
            }
        }
        let done = self.waiting.pop_front_if(|first| first.due <= Instant::now());
        Ok(done.map(|operation| (operation.purpose, operation.data)))
    }

    fn begin(&self, purpose: T) -> Operation<T> {
        Operation { purpose, due: Instant::now() + self.latency, data: Vec::new() }
    }

    /// Writes `record`, or else reads.
    #[allow(unsafe_code)]
    fn submit(
        &mut self,
        mut operation: Operation<T>,
        offset: u64,
        len: usize,
        record: Option<&[u8]>,
    ) -> Result<()> {
        let Some(ring) = &mut self.ring else { return Ok(()) };
        let padded = len.next_multiple_of(self.sector_bytes);
        operation.data.resize(padded + DIRECT_ALIGN, 0);
        let start = operation.data.as_ptr().align_offset(DIRECT_ALIGN);
        let (file, buffer) = (types::Fd(self.file.as_raw_fd()), &mut operation.data[start..]);
        let entry = match record {
            Some(record) => {
                buffer[..len].copy_from_slice(record);
                opcode::Write::new(file, buffer.as_ptr(), padded as u32).offset(offset).build()
            }
            None => {
                opcode::Read::new(file, buffer.as_mut_ptr(), padded as u32).offset(offset).build()
            }
        };
        let key = self.in_ring.insert((operation, len));
        if ring.submission().is_full() {
            ring.submit()?;
        }
        // SAFETY: `in_ring` keeps the buffer until its completion. The floor stops only by exiting.
        Ok(unsafe { ring.submission().push(&entry.user_data(key as u64)) }?)
    }
}
