//! Letting go of guests' memory, away from the data thread.
//!
//! Unmapping takes time for every page that the daemon has touched, and the last close of a file
//! for every page that it has: together, over a tenth of a second a GiB. So a reaper is given a
//! reference to every region and file that a data thread is done with, and its reference goes last.

use std::collections::VecDeque;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::thread::{CpuSet, sched_setaffinity};
use vm_memory::MmapRegion;

use super::memory::{MAX_MEMORY_BYTES, RESERVE_BYTES};

/// With more than this still to unmap, a message that brings a file waits. A VMM can map faster than
/// any thread unmaps, and would use up the address space.
const BYTES_TO_STOP_MAPPING: usize = 256 << 30;
/// The same for the number of regions and files, each of which has a descriptor.
const BACKLOG_TO_STOP_MAPPING: usize = 256;
/// With this many, new connections are refused. One VMM that keeps its connection never gets so far.
const BACKLOG_TO_REFUSE: usize = 1024;
/// The relay takes a VMM's share of the address space back before its memory is unmapped here. So a
/// connection that wants more than its disk is sure of waits while the process would have more than
/// this. The rest of the 128 TiB is for smaller guests, and for the daemon itself.
const BYTES_TO_STOP_LARGE_GUESTS: u64 = 100 << 40;
/// How often it looks whether the copies that have a region have run.
const RECHECK_INTERVAL: Duration = Duration::from_millis(1);

/// Of all guests, whether in use or still to be unmapped.
static PROCESS_MAPPED_BYTES: AtomicU64 = AtomicU64::new(0);

/// Frees what one attachment's VMMs have shared, on a thread that runs only while there is some. So
/// a large guest's end delays no other disk's.
#[derive(Clone, Debug)]
pub struct Reaper {
    /// A new thread would otherwise share the one core of the data thread that starts it.
    cores: Option<Arc<CpuSet>>,
    backlog: Arc<Mutex<Backlog>>,
}

#[derive(Debug, Default)]
struct Backlog {
    queue: VecDeque<Remains>,
    has_thread: bool,
    mapped_bytes: usize,
}

#[derive(Debug)]
enum Remains {
    Region(Arc<MmapRegion>),
    File(OwnedFd),
}

/// A reference that goes to a [`Reaper`] when this is dropped.
#[derive(Debug)]
pub struct Reaped {
    remains: Option<Remains>,
    reaper: Reaper,
}

impl Reaper {
    pub fn new(cores: Option<CpuSet>) -> Self {
        Self { cores: cores.map(Arc::new), backlog: Arc::default() }
    }

    /// The reaper waits for the region's other references to go, on whichever thread they are.
    pub fn guard_region(&self, region: &Arc<MmapRegion>) -> Reaped {
        PROCESS_MAPPED_BYTES.fetch_add(region.size() as u64, Ordering::Relaxed);
        Reaped { remains: Some(Remains::Region(Arc::clone(region))), reaper: self.clone() }
    }

    /// It must be dropped after the data thread's other descriptors of the file.
    pub fn guard_file(&self, file: impl Into<OwnedFd>) -> Reaped {
        Reaped { remains: Some(Remains::File(file.into())), reaper: self.clone() }
    }

    pub fn has_room_for_files(&self) -> bool {
        let backlog = self.backlog.lock();
        backlog.mapped_bytes <= BYTES_TO_STOP_MAPPING
            && backlog.queue.len() < BACKLOG_TO_STOP_MAPPING
    }

    /// Whether a connection that has `held_bytes` may map `more_bytes` now.
    pub fn has_room_to_map(held_bytes: u64, more_bytes: u64) -> bool {
        // More than any guest may have will be refused, and must not wait for ever.
        let more_bytes = more_bytes.min(MAX_MEMORY_BYTES);
        more_bytes == 0
            || held_bytes + more_bytes <= RESERVE_BYTES
            || PROCESS_MAPPED_BYTES.load(Ordering::Relaxed) + more_bytes
                <= BYTES_TO_STOP_LARGE_GUESTS
    }

    pub fn has_room_for_a_connection(&self) -> bool {
        self.backlog.lock().queue.len() < BACKLOG_TO_REFUSE
    }

    fn push(&self, remains: Remains) {
        let mut backlog = self.backlog.lock();
        if let Remains::Region(region) = &remains {
            backlog.mapped_bytes += region.size();
        }
        backlog.queue.push_back(remains);
        if !backlog.has_thread {
            let (this, thread) = (self.clone(), thread::Builder::new().name("reaper".into()));
            // If there is no thread to be had, the next call tries again.
            backlog.has_thread = thread.spawn(move || this.run()).is_ok();
        }
    }

    fn run(&self) {
        if let Some(cores) = &self.cores {
            // If those cores have gone, any will do.
            let _ = sched_setaffinity(None, cores);
        }
        let next = || {
            let mut backlog = self.backlog.lock();
            backlog.has_thread = !backlog.queue.is_empty();
            backlog.queue.pop_front()
        };
        while let Some(remains) = next() {
            match remains {
                Remains::Region(region) => self.reap(region),
                Remains::File(file) => drop(file),
            }
        }
    }

    fn reap(&self, mut shared: Arc<MmapRegion>) {
        let region = loop {
            match Arc::try_unwrap(shared) {
                Ok(region) => break region,
                Err(still_shared) => shared = still_shared,
            }
            thread::sleep(RECHECK_INTERVAL);
        };
        let (bytes, file) = (region.size(), region.file_offset().cloned());
        tandem_mapping::unmap_gently(region);
        self.backlog.lock().mapped_bytes -= bytes;
        PROCESS_MAPPED_BYTES.fetch_sub(bytes as u64, Ordering::Relaxed);
        drop(file);
    }
}

impl Drop for Reaped {
    fn drop(&mut self) {
        self.remains.take().into_iter().for_each(|remains| self.reaper.push(remains));
    }
}
