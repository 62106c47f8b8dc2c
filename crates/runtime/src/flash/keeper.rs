//! Changing the superblock of flash that is in use.
//!
//! The thread that watches the flash makes these changes, because it knows which copies may be written.

use std::sync::atomic::{AtomicU16, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use tandem_protocol::{Event, FIRST_FORMAT};
use tokio::sync::oneshot;
use tokio::time::timeout;

use crate::Handle;

/// How long the news of a format waits for a device that does not answer.
const RAISE_LIMIT: Duration = Duration::from_secs(10);

/// What the watching thread is asked to do.
pub enum Request {
    RaiseFormat(u16),
    ForgetFormat,
    NoteFullyMarked,
    /// Say whether the flash counts, even if that has not changed.
    Report,
}

/// The sender is dropped once the request has been tried.
pub type Requests = mpsc::Receiver<(Request, oneshot::Sender<()>)>;

/// Keeps the cluster's format in the flash's superblock, where it outlives a loss of etcd.
#[derive(Clone)]
pub struct FlashKeeper {
    /// If the run has no flash, nothing receives these.
    requests: mpsc::Sender<(Request, oneshot::Sender<()>)>,
    format: Arc<AtomicU16>,
    shards: Handle,
}

impl FlashKeeper {
    /// `format` is the one that the flash has now.
    pub(crate) fn new(format: u16, shards: Handle) -> (Self, Requests) {
        let (requests, received) = mpsc::channel();
        (Self { requests, format: Arc::new(format.into()), shards }, received)
    }

    /// The newest format that this host knows its cluster to have had, from its flash or from
    /// [`Self::announce_format`].
    pub fn format(&self) -> u16 {
        self.format.load(Relaxed)
    }

    /// Raises the flash to `format`, so that releases which lack that format refuse it, and then
    /// tells the shards. They write nothing to flash that has yet to be raised.
    pub async fn announce_format(self, format: u16) {
        if format > self.format()
            && timeout(RAISE_LIMIT, self.ask(Request::RaiseFormat(format))).await.is_err()
        {
            self.shards.deliver(Event::FlashRecognisable(tandem_protocol::DriveIndex(0), false));
            drop(self.ask(Request::Report));
        }
        self.format.fetch_max(format, Relaxed);
        self.shards.deliver(Event::Format(self.format()));
    }

    /// For flash without records that joins a cluster of an older format.
    /// Call it before the shards hear of any format.
    pub async fn forget_format(&self) {
        timeout(RAISE_LIMIT, self.ask(Request::ForgetFormat)).await.ok();
        self.format.store(FIRST_FORMAT, Relaxed);
    }

    pub(crate) fn note_fully_marked(&self) {
        drop(self.ask(Request::NoteFullyMarked));
    }

    fn ask(&self, request: Request) -> oneshot::Receiver<()> {
        let (tried, answer) = oneshot::channel();
        self.requests.send((request, tried)).ok();
        answer
    }
}
