//! A flash file on tmpfs, read and written through a shared mapping.
//!
//! `pwrite` holds the file's lock while it copies, so the threads would wait for each other. What is
//! stored through the mapping is in the file at once, and outlives the process just the same.

#![allow(unsafe_code)]

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use rustix::mm::{Advice, madvise};
use tandem_mapping::{Fuse, Mapping};
use tandem_protocol::SMALL_REQUEST_BYTES;

use super::buffer::Buffer;

/// The kernel holds up changes to the process's mappings while it fills in one step's page tables.
const POPULATE_STEP_BYTES: usize = 2 << 20;

/// The file and its mapping, for any number of threads.
#[derive(Clone)]
pub struct MemoryFile {
    file: Arc<File>,
    mapping: Mapping,
}

impl MemoryFile {
    /// Maps the first `len` bytes. A thread fills in the page tables, so that operations take no
    /// page faults and a restart does not wait for that.
    pub fn new(file: File, len: u64) -> io::Result<Self> {
        let mapping = Mapping::new(file.try_clone()?, 0, len, &Fuse::default())?;
        let region = Arc::downgrade(mapping.region());
        let populate = move |offset: usize| {
            let region = region.upgrade()?;
            let len = POPULATE_STEP_BYTES.min(region.size() - offset);
            // SAFETY: the range is within a live mapping, and this advice changes no contents. On
            // tmpfs it makes the pages writable too, in a third of the time that asking for that takes.
            unsafe { madvise(region.as_ptr().add(offset).cast(), len, Advice::LinuxPopulateRead) }
                .ok()
        };
        let populate_all =
            move || (0..len as usize).step_by(POPULATE_STEP_BYTES).try_for_each(populate);
        std::thread::Builder::new().name("map-flash".into()).spawn(populate_all)?;
        Ok(Self { file: Arc::new(file), mapping })
    }

    pub fn file(&self) -> &File {
        &self.file
    }

    pub fn write(&self, offset: u64, data: &[u8]) -> io::Result<()> {
        // SAFETY: `at` has room for `data`, which is not in the mapping. No reference into the
        // mapping exists.
        let copy = |at: *mut u8| unsafe { store(at, data) };
        self.try_mapped(offset, data.len(), copy)
            .or_else(|Unmapped| self.file.write_all_at(data, offset))
    }

    /// Adds exactly `len` bytes to `buffer`.
    pub fn read(&self, offset: u64, len: usize, buffer: &mut Buffer) -> io::Result<()> {
        let target = buffer.unfilled(len).as_mut_ptr().cast();
        // SAFETY: both ranges have `len` bytes, and the buffer is not in the mapping. If a write
        // overlaps, the bytes are a mixture, as they are from a device, and fail their checksum.
        let copy = |at: *mut u8| unsafe { at.copy_to_nonoverlapping(target, len) };
        if self.try_mapped(offset, len, copy).is_err() {
            return buffer.read(&self.file, offset, len);
        }
        // SAFETY: the copy has initialised them.
        unsafe { buffer.assume_filled(len) };
        Ok(())
    }

    /// Calls `copy` with the address of a range of the file. Once any thread has found the file cut
    /// short, or its file system full, the mapping is private memory and no copy counts.
    fn try_mapped(
        &self,
        offset: u64,
        len: usize,
        copy: impl FnOnce(*mut u8),
    ) -> Result<(), Unmapped> {
        let (region, fuse) = (self.mapping.region(), self.mapping.fuse());
        if fuse.is_blown() || offset + len as u64 > region.size() as u64 {
            return Err(Unmapped);
        }
        copy(region.as_ptr().wrapping_add(offset as usize));
        if fuse.is_blown() { Err(Unmapped) } else { Ok(()) }
    }
}

/// Copies `data` to `at`. Large data goes past the processor's caches, as it would to a drive: that
/// saves reading what it replaces, and leaves the caches to small requests.
///
/// # Safety
/// `at` must have room for `data`, and not overlap it.
unsafe fn store(at: *mut u8, data: &[u8]) {
    #[cfg(target_arch = "x86_64")]
    if data.len() as u64 > SMALL_REQUEST_BYTES
        && (at.addr() | data.len()).is_multiple_of(32)
        && is_x86_feature_detected!("avx")
    {
        // SAFETY: the processor has AVX, both are aligned, and the caller vouches for the rest.
        return unsafe { stream(at, data) };
    }
    // SAFETY: the caller vouches for it.
    unsafe { at.copy_from_nonoverlapping(data.as_ptr(), data.len()) }
}

/// # Safety
/// As for [`store`]. Both `at` and the length must be multiples of 32.
#[cfg(target_arch = "x86_64")]
#[target_feature(enable = "avx")]
unsafe fn stream(at: *mut u8, data: &[u8]) {
    use std::arch::x86_64::{_mm_sfence, _mm256_loadu_si256, _mm256_stream_si256};
    for (place, piece) in data.as_chunks::<32>().0.iter().enumerate() {
        // SAFETY: the piece has 32 bytes, and its place in `at` is aligned.
        unsafe {
            _mm256_stream_si256(
                at.add(place * 32).cast(),
                _mm256_loadu_si256(piece.as_ptr().cast()),
            );
        }
    }
    // The write is reported complete only after these stores can be seen.
    _mm_sfence();
}

/// The operation must be done by a system call, which reports what is wrong.
struct Unmapped;
