//! What can go wrong, sorted by what it says about the request's fate.

use std::io;
use std::time::Duration;

/// The server's answer that a request failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the server answered with an error: {}", io::Error::from_raw_os_error(*errno))]
pub struct Refusal {
    /// NBD's error number. A virtio status becomes `EIO` or `ENOTSUP`.
    pub errno: i32,
}

/// Why a call did not succeed.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The text names no disk.
    #[error(
        "`{0}` is not a disk's address; use nbd+unix:///NAME?socket=PATH, \
         nbd://HOST:PORT/NAME or vhost-user:PATH"
    )]
    Address(String),
    /// Nobody listens there, or the handshake failed. No request was sent.
    #[error("cannot open {address}: {source}; check that the disk is attached there")]
    Connect {
        /// Where the disk was looked for.
        address: String,
        /// What happened.
        source: io::Error,
    },
    /// The queue is full. The request was not sent.
    #[error("the queue is full; poll for completions and submit again")]
    Busy,
    /// This kind of connection cannot express the request, so it was not sent.
    #[error("the request was not sent: {0}")]
    Unsendable(&'static str),
    /// The server answered a blocking call with an error. The connection still works.
    #[error(transparent)]
    Refused(#[from] Refusal),
    /// The connection is gone. Requests in flight may or may not take effect.
    #[error("the connection was lost: {0}; connect again")]
    Lost(#[source] io::Error),
    /// A blocking call got no answer in time. The request may still take effect.
    #[error("no answer within {0:?}; check the disk's state")]
    TimedOut(Duration),
}

/// The server broke its protocol.
pub(crate) fn violation(what: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what.into())
}
