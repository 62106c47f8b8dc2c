//! The daemon's driver for [`tandem_protocol::Host`].

mod settings;

use std::collections::BTreeMap;
use std::net::SocketAddr;

use hdrhistogram::Histogram;
pub use settings::{Credentials, FlashSettings, Polling, Settings};
use tandem_log::{DiskId, HostId};
use tandem_protocol::{Command, Event, Identity, OpId, Outcome, Refusal, RegistryOp};

/// Why the daemon could not start or go on.
#[derive(Debug, thiserror::Error)]
#[error("the event loop is not written yet")]
pub struct Error;

/// The event loop has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the host is shutting down: try again when it is back")]
pub struct Stopped;

/// What a host asks of the registry. The answers come back through [`Handle::deliver`].
#[derive(Debug)]
#[allow(missing_docs)]
pub enum RegistryCall {
    /// To be answered with [`Event::RegistryDone`].
    Op { op: OpId, request: RegistryOp },
    /// Send [`Event::Entry`] for this disk from now on.
    Watch(DiskId),
    /// Stop sending it.
    Unwatch(DiskId),
}

/// Nanoseconds from a request's arrival to its answer, since the daemon started.
#[derive(Clone, Debug)]
pub struct Latencies {
    /// Reads.
    pub read: Histogram<u64>,
    /// Writes, trims and write-zeroes.
    pub write: Histogram<u64>,
    /// Flushes.
    pub flush: Histogram<u64>,
    /// The writes of each exported disk, at a coarser resolution.
    pub disk_writes: BTreeMap<DiskId, Histogram<u64>>,
}

/// A daemon whose flash is open and whose port is bound, and which has not yet begun to serve.
pub struct Runtime(Identity);

impl Runtime {
    /// Opens the flash, formatting it if it is new, and binds the peers' port.
    pub fn open(_settings: Settings) -> Result<Self, Error> {
        Err(Error)
    }

    /// Who this run is.
    pub fn identity(&self) -> Identity {
        self.0
    }

    /// The way in for other threads. What they send before [`Runtime::run`] waits for it.
    pub fn handle(&self) -> Handle {
        Handle
    }

    /// Makes this thread the data path, until [`Handle::stop`]. `registry` must not block.
    pub fn run(self, _registry: impl FnMut(RegistryCall) + 'static) -> Result<(), Error> {
        Err(Error)
    }
}

/// How other threads reach the event loop.
#[derive(Clone)]
pub struct Handle;

impl Handle {
    /// Runs a command until it is done or refused. Dropping the future abandons the command.
    pub async fn command(&self, _command: Command) -> Result<Result<Outcome, Refusal>, Stopped> {
        Err(Stopped)
    }

    /// Passes on news from the registry: `RegistryDone`, `Entry` or `Fleet`. Never blocks.
    pub fn deliver(&self, _event: Event) {}

    /// Says where every host's peer port is, replacing what was said before.
    pub fn set_peers(&self, _addresses: BTreeMap<HostId, SocketAddr>) {}

    /// A copy of the latency histograms.
    pub async fn latencies(&self) -> Result<Latencies, Stopped> {
        Err(Stopped)
    }

    /// Makes [`Runtime::run`] return. For a clean exit, run [`Command::Shutdown`] first.
    pub fn stop(&self) {}
}
