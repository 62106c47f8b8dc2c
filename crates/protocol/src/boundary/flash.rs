//! Operations on this host's flash, and what the host makes of the device.

use std::fmt;
use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tandem_log::{DriveId, Geometry};
use utoipa::ToSchema;

/// How many drives one run of a host can open.
pub const MAX_DRIVES: usize = 32;

/// The driver numbers the drives that it opens, in order from zero. A number lasts for one run, is
/// never stored, and is below [`MAX_DRIVES`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct DriveIndex(pub u8);

/// A drive that the driver has opened.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct DriveConfig {
    /// The id in its superblock.
    pub id: DriveId,
    /// Its layout. All of a host's drives have the same sizes of sector and segment.
    pub geometry: Geometry,
    /// Whether every segment has been marked, by formatting or before an
    /// [`Action::FlashMarked`](crate::Action::FlashMarked). If not, unused segments may read as
    /// zeros, and the host marks them.
    pub is_marked: bool,
    /// A power cut during a write may destroy each aligned block of this size that the write touches.
    /// It is a power of two, at most 4096. Anything less than the geometry's sector counts as that.
    pub physical_bytes: u64,
}

impl DriveConfig {
    /// A write that begins at a multiple of this cannot harm the bytes before it.
    pub(crate) fn write_alignment(&self) -> u64 {
        match crate::rules::holds(crate::rules::Rule::FreshPhysicalSector) {
            true => self.physical_bytes.max(self.geometry.sector_bytes),
            false => self.geometry.sector_bytes,
        }
    }
}

/// What a drive is to its host. A stage only rises.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum DriveStage {
    /// It may have records.
    Member,
    /// It will not return. A takeover may still have to know that it had records.
    GivenUp,
    /// Nothing depends on it.
    Removed,
}

/// A flash operation. Offsets count from the drive's first segment; offsets and lengths are multiples of
/// the geometry's sector size. Operations in flight together may finish in any order. On a device
/// that has hung they never finish, and the host gives up on them by itself.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub enum FlashOp {
    /// Returns only what is durable: a driver syncs the device before it starts a host.
    Read { offset: u64, len: u64 },
    /// Completes, with no bytes, when the data is durable.
    Write { offset: u64, data: Bytes },
    /// One write of these buffers, one after another. Each is a multiple of 512 bytes.
    WriteVectored { offset: u64, buffers: Vec<Bytes> },
}

impl FlashOp {
    /// The bytes of flash that it reads or writes.
    pub fn extent(&self) -> Range<u64> {
        match self {
            Self::Read { offset, len } => *offset..offset + len,
            Self::Write { offset, .. } | Self::WriteVectored { offset, .. } => {
                *offset..offset + self.buffers().iter().map(|it| it.len() as u64).sum::<u64>()
            }
        }
    }

    /// What it writes, which for a read is nothing.
    pub fn buffers(&self) -> &[Bytes] {
        match self {
            Self::Read { .. } => &[],
            Self::Write { data, .. } => std::slice::from_ref(data),
            Self::WriteVectored { buffers, .. } => buffers,
        }
    }

    /// Makes a write longer.
    pub(crate) fn extend(&mut self, more: Bytes) {
        /// Enough for a full batch of 4 KiB writes.
        const CAPACITY: usize = 16;
        match self {
            Self::Read { .. } => unreachable!("only a write is extended"),
            Self::Write { offset, data } => {
                let mut buffers = Vec::with_capacity(CAPACITY);
                buffers.extend([std::mem::take(data), more]);
                *self = Self::WriteVectored { offset: *offset, buffers };
            }
            Self::WriteVectored { buffers, .. } => buffers.push(more),
        }
    }
}

/// The device reported an error.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct FlashFailed;

/// How far a host trusts its flash.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "kebab-case")]
pub enum FlashState {
    /// Its records count as copies.
    #[default]
    Working,
    /// It is read where it can be, but it takes no records, and those that it has do not count.
    Suspect(FlashFailure),
    /// It is not used at all. In a takeover its host counts as silent.
    Failed(FlashFailure),
}

/// What went wrong with a flash device.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[serde(rename_all = "kebab-case")]
#[allow(missing_docs)]
pub enum FlashFailure {
    #[error("it could not be opened when the daemon started")]
    NotOpened,
    #[error("an operation was overdue")]
    Hung,
    #[error("reads failed all over it")]
    ReadErrors,
    #[error("a write failed")]
    WriteErrors,
    #[error("records were missing all over it")]
    LostRecords,
    #[error("a start would not recognise it, because it was overwritten or its file is gone")]
    Unrecognisable,
}

impl FlashState {
    /// Whether the device's records count as copies, and it takes new ones.
    pub fn is_working(self) -> bool {
        self == Self::Working
    }

    /// Whether records can be read from the device.
    pub fn is_readable(self) -> bool {
        !matches!(self, Self::Failed(_))
    }
}

/// Completes a sentence whose subject is the flash.
impl fmt::Display for FlashState {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Working => write!(f, "works"),
            Self::Suspect(why) => write!(f, "is failing, and no longer counts as a copy: {why}"),
            Self::Failed(why) => write!(f, "has failed, and no longer counts as a copy: {why}"),
        }
    }
}
