//! Live migration: an epoch begins by agreement, and nothing is drained.
//!
//! The destination copies the source's index while the guest still runs there, and goes on copying
//! what changes, just as a hypervisor copies memory. At the guest's first write, the source stops,
//! sends the last changes, and the destination opens its epoch with one swap. The data stays where
//! it is, and follows later.

mod destination;
mod source;

pub use self::destination::{forward, receive, seize};
pub use self::source::{Follower, serve};
