//! How long the things that a disk depends on have lately taken, and which of them are slow.

use std::fmt;

use serde::{Deserialize, Serialize};
use tandem_log::HostId;
use utoipa::ToSchema;

/// Operations of one kind, over the last four seconds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Timing {
    /// How many there were.
    pub count: u64,
    /// Their mean time, which includes waiting in queues and for a core.
    pub mean_seconds: f64,
    /// The time of the quickest. Load raises the mean, but hardly this.
    pub floor_seconds: f64,
}

/// A round trip to one mirror or standby, in its two parts.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PeerTiming {
    /// The peer.
    pub host: HostId,
    /// What it reports, from reading a record to acknowledging it.
    pub flash: Timing,
    /// The rest: the network, and the wait for a data thread at each end.
    pub link: Timing,
}

/// What an owner has measured for one disk. A part that the disk has not used lately is absent.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default)]
pub struct Timings {
    /// Writes to the owner's flash.
    pub own_flash: Option<Timing>,
    /// Each peer that has acknowledged records.
    pub peers: Vec<PeerTiming>,
    /// Commands to its volume.
    pub array: Option<Timing>,
    /// Its guest's reads that needed the array, from their arrival to their answer.
    pub missed_reads: Option<Timing>,
    /// What part of its reads those are, from 0 to 1.
    pub missed_part: Option<f64>,
    /// How long its write limit has held writes back, since the owner took over.
    pub limited_seconds: f64,
    /// How long its read limit has held reads back.
    pub read_limited_seconds: f64,
    /// How long its bandwidth limit has held requests back.
    pub bandwidth_limited_seconds: f64,
    /// How long writes have been held back for want of space.
    pub throttled_seconds: f64,
}

/// Why a disk is slow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum Cause {
    /// Its operator's limit holds writes back.
    WriteLimit,
    /// Its operator's limit holds reads back.
    ReadLimit,
    /// Its operator's limit on bytes holds reads and writes back.
    BandwidthLimit,
    /// Writes are held back, or go to the array, because flash or index memory is nearly full.
    FullCache,
    /// Writes go to the array, because too few mirrors answer.
    NoMirror,
    /// Its owner's flash is slow.
    OwnFlash,
    /// A mirror's flash is slow.
    MirrorFlash,
    /// The link to a mirror is slow.
    Link,
    /// Its owner cannot log in to its volume, or gets no answer from it.
    ArrayUnreachable,
    /// The array is slow. Reads that miss, write-throughs and destage wait for it.
    Array,
    /// Most of its reads are not in the cache, and wait for the array.
    ReadMisses,
    /// One that a later release has added.
    #[serde(other)]
    Other,
}

/// A cause, with its evidence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Slowdown {
    /// What is slow.
    pub cause: Cause,
    /// The mirror, for a cause that concerns one.
    pub peer: Option<HostId>,
    /// The evidence, in words.
    pub detail: String,
}

impl fmt::Display for Slowdown {
    /// A few words, for a column of a table.
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self.cause {
            Cause::WriteLimit => "write limit",
            Cause::ReadLimit => "read limit",
            Cause::BandwidthLimit => "bandwidth limit",
            Cause::FullCache => "full cache",
            Cause::NoMirror => "no mirror",
            Cause::OwnFlash => "own flash",
            Cause::MirrorFlash => "mirror flash",
            Cause::Link => "link",
            Cause::ArrayUnreachable => "array unreachable",
            Cause::Array => "array",
            Cause::ReadMisses => "read misses",
            Cause::Other => "other",
        })?;
        self.peer.map_or(Ok(()), |peer| write!(f, " ({peer})"))
    }
}
