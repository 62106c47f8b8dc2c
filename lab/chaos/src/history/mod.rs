//! The record of a run: what clients sent and got back, and what was done to them.
//!
//! It holds only what can be seen from outside a cluster. Data is reduced to which write each
//! sector came from.

pub mod collector;
mod data;
pub mod file;
mod recorder;

use std::fmt;
use std::ops::Range;
use std::sync::Arc;

pub use data::SECTOR_BYTES;
pub use recorder::{Recorder, Sink};
use serde::{Deserialize, Serialize};

use crate::check::Check;

/// A reading of one recorder's clock.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Moment {
    /// Nanoseconds since 1970.
    pub ns: u64,
    /// Which recorder. Its own moments are in exact order; others' agree with them only roughly.
    pub clock: u32,
}

impl fmt::Display for Moment {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let time = std::time::UNIX_EPOCH + std::time::Duration::from_nanos(self.ns);
        humantime::format_rfc3339_micros(time).fmt(f)
    }
}

/// Names a request, and so the data of a write. Unique across recorders.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RequestId(pub u64);

/// One stay of a disk on a host, or a prepared migration that may become one.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attachment {
    /// The disk's name.
    pub disk: Arc<str>,
    /// Higher for each later stay.
    pub number: u32,
}

/// What a sector held.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Content {
    /// Zeros.
    Zeros,
    /// Exactly what this write put at this address.
    Written(RequestId),
    /// Anything else.
    Garbage,
}

/// What a client asked.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Op {
    /// Write data stamped with the request's id.
    Write,
    /// Trim, or write zeros.
    Zero,
    /// Flush.
    Flush,
    /// Read through a front end. Old data fails the given check.
    Read(Check),
    /// Read the array's file, which should hold all that was acknowledged before this was sent.
    ReadArray(Check),
}

/// How a request ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It succeeded. A read lists what it found, as runs of so many sectors.
    Done(Vec<(Content, u32)>),
    /// It was answered with an error.
    Failed,
    /// Its connection, which was opened at this moment, was closed from the other end.
    Broken(Moment),
    /// The client hung up without waiting. Only reads are left so.
    Dropped,
    /// The client waited far longer than any fault lasted.
    Ignored,
}

/// Something that happened.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs)]
pub enum Fact {
    /// A request is about to be sent.
    Sent { id: RequestId, via: Attachment, op: Op, sectors: Range<u64> },
    /// A request has ended.
    Answered { id: RequestId, outcome: Outcome },
    /// The attachment is about to be moved or ended, so its requests may fail.
    Ending(Attachment),
    /// The command that moved or ended it has returned, so its reads and writes must fail.
    Ended(Attachment),
    /// Its host is about to be killed, so its connections may break.
    HostDown(Attachment),
    /// Its host has been started again.
    HostUp(Attachment),
    /// Every copy of some of this disk's data is about to be damaged, so reads may fail.
    Damaged(Arc<str>),
    /// The array is about to be unable to read this sector, so reads that cover it may fail.
    BadSector(Arc<str>, u64),
    /// The operator has accepted a loss, so each sector may hold anything ever written to it.
    LossAccepted(Arc<str>),
    /// This recorder's history stops here. Its unanswered writes may land at any later time.
    Silence,
}

/// A line of a history.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Event {
    /// When.
    pub at: Moment,
    /// What.
    pub fact: Fact,
}
