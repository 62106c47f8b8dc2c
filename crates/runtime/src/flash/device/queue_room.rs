//! Keeping a block device's queue from filling.
//!
//! An operation that finds the queue full goes to one of io_uring's kernel workers, which waits for a
//! place uninterruptibly. If the drive hangs, those workers keep the daemon from exiting, and leave
//! none for its other drives.

use std::fs::{self, File};
use std::os::unix::fs::MetadataExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rustix::fs::{major, minor};

const PAGE_BYTES: u64 = 4096;

/// The places in one device's queue, which all of its rings share.
pub struct QueueRoom {
    places: u64,
    /// The kernel splits a longer operation, and each part takes a place.
    request_bytes: u64,
    taken: AtomicU64,
}

impl QueueRoom {
    /// `None` for a regular file, and for a device that has no queue of its own.
    pub fn of(file: &File) -> Option<Arc<Self>> {
        let number = file.metadata().ok()?.rdev();
        let device = PathBuf::from(format!("/sys/dev/block/{}:{}", major(number), minor(number)));
        // A partition's queue is its parent's.
        let disk = [device.join(".."), device].into_iter().find(|it| it.join("mq").exists())?;
        let limit = |name: &str| -> Option<u64> {
            fs::read_to_string(disk.join("queue").join(name)).ok()?.trim().parse().ok()
        };
        let request_bytes =
            (limit("max_sectors_kb")? << 10).min(limit("max_segments")? * PAGE_BYTES);
        // The rest is for each ring's first operation, and for other programs.
        let places = limit("nr_requests")? * 3 / 4;
        Some(Self::new(places, request_bytes.max(PAGE_BYTES)))
    }

    pub fn new(places: u64, request_bytes: u64) -> Arc<Self> {
        Arc::new(Self { places, request_bytes, taken: 0.into() })
    }

    /// Takes the places for an operation of `len` bytes, if they are free. A ring's only operation
    /// always gets them, since no completion would wake that ring to ask again.
    pub fn take(&self, len: u64, is_only_one: bool) -> bool {
        let needed = len.div_ceil(self.request_bytes);
        let take = |taken| Some(taken + needed).filter(|it| *it <= self.places || is_only_one);
        self.taken.fetch_update(Relaxed, Relaxed, take).is_ok()
    }

    pub fn give_back(&self, len: u64) {
        self.taken.fetch_sub(len.div_ceil(self.request_bytes), Relaxed);
    }
}
