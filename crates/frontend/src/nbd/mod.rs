//! The NBD server: fixed newstyle, with simple and structured replies.
//!
//! [`Handshake`] and [`Request`] decode everything that a client can send, and do no I/O.

mod contexts;
mod handshake;
mod inbox;
mod outbox;
mod reply;
mod request;
mod server;

pub use handshake::{Handshake, Step};
pub use request::{Command, Errno, Request};
pub(crate) use server::Server;

/// The most of large requests' data that one system call moves, which takes about 15 µs.
const PIECE_BYTES: usize = 128 << 10;

/// Input after which the rest of the stream cannot be understood.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Violation {
    #[error("the client's flags {0:#x} are not those of the fixed newstyle NBD handshake")]
    ClientFlags(u32),
    #[error("an NBD option began with {0:#x}, which is not the option magic")]
    OptionMagic(u64),
    #[error("an NBD option of {0} bytes is longer than any valid one")]
    OptionTooLong(u32),
    #[error("the client asked for another export; each socket serves only its own disk")]
    UnknownExport,
    #[error("an NBD request began with {0:#x}, which is not the request magic")]
    RequestMagic(u32),
}
