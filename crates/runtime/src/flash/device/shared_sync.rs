//! One sync for many writes to a file whose drive must flush its cache to make any of them durable.
//!
//! For such a file the kernel gives each synchronous write a thread to wait for a flush in, and
//! in a burst the writes queue for those threads longer than for the drive. A block device needs none
//! of this: the block layer shares its flushes by itself, and with no thread.

use std::collections::VecDeque;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;

use super::{Completion, Ticket};

/// One ring's writes that the drive has taken, and that are not yet durable. A ring runs one sync at
/// a time. The drive has one cache, so a sync that fails on any ring may lose the writes of all.
pub struct SharedSync {
    /// They had finished when the running sync began.
    covered: Vec<(Ticket, Failures)>,
    waiting: Vec<(Ticket, Failures)>,
    failed: FailedSyncs,
}

/// Counts the failed syncs of all the devices on one drive.
#[derive(Clone, Default)]
pub struct FailedSyncs(Arc<AtomicU64>);

/// How many syncs have failed. Any write that was under way may have been lost with one.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Failures(u64);

impl FailedSyncs {
    /// Call it before a write starts.
    pub fn count(&self) -> Failures {
        Failures(self.0.load(Ordering::SeqCst))
    }

    pub fn add(&self) {
        self.0.fetch_add(1, Ordering::SeqCst);
    }

    /// The outcome of a write that synced itself. If it failed, that may have been its sync.
    pub fn synced_alone(&self, before: Failures, result: io::Result<()>) -> io::Result<Bytes> {
        if result.is_err() {
            self.add();
        }
        result.and_then(|()| self.outcome(before))
    }

    /// The outcome of a write whose own sync has succeeded.
    fn outcome(&self, before: Failures) -> io::Result<Bytes> {
        match before == self.count() {
            true => Ok(Bytes::new()),
            false => Err(io::Error::other("a sync failed during the write")),
        }
    }
}

impl SharedSync {
    pub fn new(failed: FailedSyncs) -> Self {
        Self { covered: Vec::new(), waiting: Vec::new(), failed }
    }

    pub fn is_idle(&self) -> bool {
        self.covered.is_empty() && self.waiting.is_empty()
    }

    pub fn failures(&self) -> Failures {
        self.failed.count()
    }

    /// Takes a finished write, with what [`Self::failures`] was when it started.
    pub fn written(&mut self, ticket: Ticket, before: Failures) {
        self.waiting.push((ticket, before));
    }

    pub fn synced_alone(&self, before: Failures, result: io::Result<()>) -> io::Result<Bytes> {
        self.failed.synced_alone(before, result)
    }

    /// Whether the caller must start a sync now.
    pub fn begin(&mut self) -> bool {
        let due = self.covered.is_empty() && !self.waiting.is_empty();
        if due {
            std::mem::swap(&mut self.covered, &mut self.waiting);
        }
        due
    }

    /// The running sync has ended. An error is the kernel's number for it.
    pub fn end(&mut self, result: Result<(), i32>, done: &mut VecDeque<Completion>) {
        if result.is_err() {
            self.failed.add();
            self.covered.append(&mut self.waiting);
        }
        let result = || result.map_err(io::Error::from_raw_os_error);
        for (ticket, before) in &self.covered {
            done.push_back((*ticket, result().and_then(|()| self.failed.outcome(*before))));
        }
        self.covered.clear();
    }
}

/// Whether a drive, or the one under a regular file, says that it has no volatile cache, or can write past it.
pub fn needs_no_flushes(file: &File) -> bool {
    let Ok(meta) = file.metadata() else { return false };
    let number = if meta.is_file() { meta.dev() } else { meta.rdev() };
    let (major, minor) = (rustix::fs::major(number), rustix::fs::minor(number));
    // A partition's queue is its parent's.
    ["queue", "../queue"].into_iter().any(|queue| {
        let is = |name, value| {
            let path = format!("/sys/dev/block/{major}:{minor}/{queue}/{name}");
            fs::read_to_string(path).is_ok_and(|text| text.trim() == value)
        };
        is("write_cache", "write through") || is("fua", "1")
    })
}

#[cfg(test)]
mod tests {
    use tandem_protocol::{OpId, Time};

    use super::*;
    use crate::flash::Class;

    fn ticket(op: u64) -> Ticket {
        Ticket { op: OpId(op), class: Class::GuestWrite, len: 512, due: Time(0) }
    }

    fn outcomes(done: &mut VecDeque<Completion>) -> Vec<(u64, bool)> {
        done.drain(..).map(|(ticket, result)| (ticket.op.0, result.is_ok())).collect()
    }

    #[test]
    fn a_write_is_durable_only_after_a_sync_that_began_after_it() {
        let (mut sync, done) = (SharedSync::new(FailedSyncs::default()), &mut VecDeque::new());
        assert!(!sync.begin());
        sync.written(ticket(1), sync.failures());
        assert!(sync.begin());
        sync.written(ticket(2), sync.failures());
        sync.written(ticket(3), sync.failures());
        assert!(!sync.begin() && done.is_empty());
        sync.end(Ok(()), done);
        assert_eq!(outcomes(done), [(1, true)]);
        assert!(sync.begin());
        sync.end(Ok(()), done);
        assert_eq!(outcomes(done), [(2, true), (3, true)]);
        assert!(!sync.begin());
    }

    #[test]
    fn a_failed_sync_fails_every_write_that_had_started_and_no_later_one() {
        let (mut sync, done) = (SharedSync::new(FailedSyncs::default()), &mut VecDeque::new());
        let before = sync.failures();
        sync.written(ticket(1), before);
        assert!(sync.begin());
        sync.written(ticket(2), before);
        sync.end(Err(libc::EIO), done);
        sync.written(ticket(3), before);
        sync.written(ticket(4), sync.failures());
        assert!(sync.begin());
        sync.end(Ok(()), done);
        assert_eq!(outcomes(done), [(1, false), (2, false), (3, false), (4, true)]);
    }

    #[test]
    fn a_sync_that_fails_on_one_ring_fails_the_writes_under_way_on_another() {
        let (failed, done) = (FailedSyncs::default(), &mut VecDeque::new());
        let [mut one, mut other] = [failed.clone(), failed].map(SharedSync::new);
        let before = one.failures();
        one.written(ticket(1), before);
        other.written(ticket(2), before);
        assert!(one.begin() && other.begin());
        one.end(Err(libc::EIO), done);
        other.end(Ok(()), done);
        assert_eq!(outcomes(done), [(1, false), (2, false)]);
        assert!(other.synced_alone(before, Ok(())).is_err());
        assert!(other.synced_alone(other.failures(), Ok(())).is_ok());
    }
}
