//! Memory that is aligned for direct I/O.

use std::sync::Arc;

use zerocopy::{FromBytes, Immutable, IntoBytes};

#[derive(Clone, FromBytes, IntoBytes, Immutable)]
#[repr(C, align(4096))]
struct Page([u8; 4096]);

/// A clone shares the bytes, so that the drive and a link can both read one batch.
#[derive(Clone)]
pub struct Buffer(Arc<[Page]>);

impl Buffer {
    /// Its pages are touched now, so that no request waits for the kernel to provide them.
    pub fn new(bytes: usize) -> Self {
        Self(vec![Page([1; _]); bytes.div_ceil(size_of::<Page>())].into())
    }

    pub fn bytes(&self) -> &[u8] {
        self.0.as_bytes()
    }

    pub fn bytes_mut(&mut self) -> &mut [u8] {
        Arc::get_mut(&mut self.0).expect("nobody else has a buffer that is filled").as_mut_bytes()
    }
}

/// Free buffers. The one that was freed last is used next, so a few stay in the cache.
pub struct Pool {
    free: Vec<Buffer>,
    count: usize,
    bytes: usize,
}

impl Pool {
    pub fn new(count: usize, bytes: usize) -> Self {
        Self { free: (0..count).map(|_| Buffer::new(bytes)).collect(), count, bytes }
    }

    /// Whether new work should wait. Work that has begun always gets a buffer.
    pub fn is_low(&self) -> bool {
        self.free.len() < self.count / 8
    }

    pub fn take(&mut self) -> Buffer {
        self.free.pop().unwrap_or_else(|| Buffer::new(self.bytes))
    }

    pub fn give(&mut self, buffer: Buffer) {
        self.free.push(buffer);
    }
}
