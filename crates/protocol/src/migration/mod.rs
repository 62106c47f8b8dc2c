//! Live migration: the owner hands its disk to another host, without draining it.
//!
//! The destination copies the source's index while the guest still runs there, and goes on copying
//! what changes, just as a hypervisor copies memory. At the guest's first write to the destination,
//! the source stops and sends the last changes. The destination then opens its epoch with one
//! compare-and-swap. The records stay with their holders, and are copied over later.

mod destination;
mod source;

pub use self::destination::{forward, receive, seize};
pub use self::source::{Follower, serve};
