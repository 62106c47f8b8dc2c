//! The servers that guests connect to: NBD and vhost-user-blk, one socket of each for every disk.
//!
//! [`Frontends`] lives on the data-path thread, inside its `mio` loop, and never blocks. One turn
//! of that loop is: `ready` for each event, `poll`, `answer` for whatever has finished, `flush`;
//! and `prepare_to_sleep` before any wait that is not zero.

mod address;

use std::io;
use std::path::PathBuf;

pub use address::{Addresses, shortcut};
use bytes::Bytes;
use tandem_log::DiskId;
use tandem_protocol::{Export, GuestError, GuestId, GuestRequest};

/// Listening sockets that systemd kept while the daemon restarted. The default has none.
#[derive(Debug, Default)]
pub struct SocketStore {}

impl SocketStore {
    /// Takes the sockets that systemd passed in, and from now on gives it each new one to keep.
    /// Does nothing outside systemd. Call it once, before opening any file.
    pub fn from_systemd() -> Self {
        Self {}
    }
}

/// Every export of one host, with its connections.
pub struct Frontends {}

#[allow(unused_variables, clippy::ptr_arg)]
impl Frontends {
    /// Creates `socket_dir` if need be. Every token from `first_token` upwards belongs to this.
    pub fn new(
        registry: mio::Registry,
        first_token: mio::Token,
        socket_dir: PathBuf,
        store: SocketStore,
    ) -> io::Result<Self> {
        Ok(Self {})
    }

    /// Offers a disk, or changes its terms. Existing connections keep their generation.
    pub fn export(&mut self, export: &Export) -> io::Result<()> {
        Err(io::ErrorKind::Unsupported.into())
    }

    /// Stops offering a disk and closes its connections. Late answers are dropped.
    pub fn withdraw(&mut self, disk: DiskId) {}

    /// Takes note of an event with one of its tokens.
    pub fn ready(&mut self, event: &mio::event::Event) {}

    /// Gives every connection one short turn, and appends what the guests ask for. Returns
    /// whether anything happened or is left to do, in which case the loop should keep polling.
    pub fn poll(&mut self, requests: &mut Vec<GuestRequest>) -> bool {
        false
    }

    /// Queues the answer to a request from [`Self::poll`]. Every request must get exactly one.
    pub fn answer(&mut self, id: GuestId, result: Result<Bytes, GuestError>) {}

    /// Sends queued answers, a bounded amount for each connection.
    pub fn flush(&mut self) {}

    /// Asks guests to wake the loop again. Returns whether it may sleep now; if not, poll again.
    pub fn prepare_to_sleep(&mut self) -> bool {
        true
    }
}
