//! Live migration: the owner hands its disk to another host, without draining it.
//!
//! The destination copies the source's index while the guest still runs there, and goes on copying
//! what changes, just as a hypervisor copies memory. At the guest's first write to the destination,
//! the source stops and sends the last changes. The destination then opens its epoch with one
//! compare-and-swap. The records stay with their holders, and are copied over later.
//!
//! Nothing waits for the copy to finish. If the guest arrives first, the destination copies the rest
//! while it serves, and first of all what reads wait for. If the source cannot send the rest, the
//! destination loads it from the log's summaries as a takeover does, and loses only clean data.

mod destination;
mod source;
mod switch_over;
mod volume;
mod witnesses;

pub use self::destination::{forward, receive, seize};
pub use self::source::{HandedOver, serve};
pub use self::switch_over::{SwitchOver, recall_handover};
pub use self::witnesses::Witnesses;
