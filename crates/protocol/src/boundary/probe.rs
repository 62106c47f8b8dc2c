//! What a host tells a driver that is tracing writes. Probes change nothing that the host does.

use std::ops::Range;
use std::time::Duration;

use tandem_log::{DiskId, Epoch, HostId, Seq};

use super::{DriveIndex, GuestId, Time};

/// A step in the life of one of a disk's writes.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum Probe {
    /// The disk's next write was not admitted, so all of its queued writes wait.
    Held(Hold),
    /// A part of `write` has become the record at `seq`, which is safe once it has `copies`.
    Appended { write: GuestId, seq: Seq, copies: usize },
    /// The record at `seq` was sent to a mirror.
    Sent { seq: Seq, to: HostId },
    /// The records at these positions are durable in one more place.
    Durable(Range<Seq>, Place),
    /// Every record before this position has committed.
    Committed(Seq),
    /// The rest of this write goes through to the array.
    WritingThrough(GuestId),
    /// The owner of `epoch` has had this host give up its spare copies in the segments at these offsets.
    /// This one is sent even to a driver that has asked for no probes.
    Released { epoch: Epoch, segments: Vec<(DriveIndex, u64)> },
}

/// A [`Probe`], with its disk and its time.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct ProbeEvent {
    pub at: Time,
    pub disk: DiskId,
    pub probe: Probe,
}

/// Why a disk admits no write for now.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// This host is still taking the disk over.
    Takeover,
    /// The operator's limit.
    WriteLimit,
    /// Flash here or at the mirrors, or index memory, is full or nearly so.
    FullCache,
    /// Too few mirrors answer.
    NoMirror,
    /// The data of its next large write is on its way to the mirrors. Small writes do not wait.
    Draft,
    /// As much of the disk's log is uncommitted as may be.
    Window,
}

/// Where a record has become durable.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Place {
    /// On this host's flash.
    OwnFlash,
    /// On a mirror's flash.
    Mirror {
        /// The mirror.
        host: HostId,
        /// When the record was sent to it.
        sent: Time,
        /// How long it says that it took, from reading the record to acknowledging it.
        took: Duration,
    },
    /// In the array journal.
    Journal,
}
