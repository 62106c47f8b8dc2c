//! A host's whole behaviour, with no socket, file, thread, clock or source of randomness.
//!
//! A driver feeds a [`Host`] with [`Event`]s and carries out its [`Action`]s. The daemon and the
//! simulator are the two drivers.

mod boundary;
mod entry;
mod host;
mod message;
mod tuning;

pub use boundary::*;
pub use entry::*;
pub use host::{Host, HostConfig};
pub use message::*;
pub use tuning::*;
