//! Memory that direct I/O accepts, and that a read fills without its being zeroed first.

use std::fs::File;
use std::io;
use std::mem::MaybeUninit;

use bytes::{Bytes, BytesMut};

/// Satisfies every device that we accept.
pub const DIRECT_ALIGN: usize = 4096;

/// Bytes from this thread's pool that start at an aligned address, and never move.
pub struct Buffer {
    memory: BytesMut,
}

impl Buffer {
    /// An empty buffer with room for `capacity` bytes at a multiple of `align`.
    pub fn new(capacity: usize, align: usize) -> Self {
        Self { memory: tandem_log::buffer::take_aligned(capacity, align) }
    }

    pub fn contents(&self) -> &[u8] {
        &self.memory
    }

    /// Replaces the contents with `parts`, which must fit.
    pub fn set(&mut self, parts: &[Bytes]) {
        self.memory.clear();
        for part in parts {
            assert!(part.len() <= self.memory.spare_capacity_mut().len());
            self.memory.extend_from_slice(part);
        }
    }

    /// The `len` bytes after the contents.
    pub fn unfilled(&mut self, len: usize) -> &mut [MaybeUninit<u8>] {
        &mut self.memory.spare_capacity_mut()[..len]
    }

    /// Adds the next `len` bytes to the contents.
    ///
    /// # Safety
    /// They must have been written through [`Self::unfilled`].
    #[allow(unsafe_code)]
    pub unsafe fn assume_filled(&mut self, len: usize) {
        // SAFETY: the caller has initialised them, and `unfilled` keeps within the capacity.
        unsafe { self.memory.set_len(self.memory.len() + len) }
    }

    /// Adds exactly `len` bytes of `file` to the contents.
    #[allow(unsafe_code)]
    pub fn read(&mut self, file: &File, offset: u64, len: usize) -> io::Result<()> {
        let (filled, _) = rustix::io::pread(file, self.unfilled(len), offset)?;
        whole(filled.len(), len)?;
        // SAFETY: `pread` has just initialised all `len` bytes.
        unsafe { self.assume_filled(len) };
        Ok(())
    }

    pub fn into_bytes(self) -> Bytes {
        self.memory.freeze()
    }
}

/// Fails a transfer that moved less than was asked: the file was cut short, or space ran out.
pub fn whole(moved: usize, len: usize) -> io::Result<()> {
    if moved < len {
        return Err(io::Error::other(format!("only {moved} of {len} bytes were transferred")));
    }
    Ok(())
}
