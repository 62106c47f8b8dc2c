//! What a drive is opened for, which decides whether it may be formatted and what ids it gets.

use std::ops::RangeInclusive;

use tandem_log::{DriveId, FlashId, Geometry};

use super::{FlashError, Superblock};

/// How many segments a further drive can have. The protocol numbers them in 27 bits.
const SEGMENTS: RangeInclusive<u32> = 16..=(1 << 27) - 1;

/// What a drive is opened for.
#[derive(Clone, Copy)]
pub enum Purpose {
    /// To use it as it is. One that is blank or damaged is left alone.
    Keep,
    /// The same, at a path where somebody else's device may be by now. That is not even claimed.
    Follow,
    /// To make it the first drive of a new set.
    Found,
    /// To make it a new drive of this set.
    Join(Set, Formatting),
}

/// What all of a host's drives have in common.
#[derive(Clone, Copy)]
pub struct Set {
    pub flash: FlashId,
    pub geometry: Geometry,
}

/// When a drive without a superblock is formatted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Formatting {
    Never,
    /// If its ends are blank, and so is a sample of the rest.
    IfUnused,
    IfEndsAreBlank,
}

impl Purpose {
    pub fn formatting(self) -> Formatting {
        match self {
            Self::Keep | Self::Follow => Formatting::Never,
            Self::Found => Formatting::IfEndsAreBlank,
            Self::Join(_, formatting) => formatting,
        }
    }

    /// Gives a superblock new ids.
    pub fn name(self, superblock: Superblock) -> Result<Superblock, FlashError> {
        let id = crate::random()?;
        let flash = match self {
            Self::Keep | Self::Follow => return Err(FlashError::Damaged),
            Self::Found => FlashId(id),
            Self::Join(set, _) => set.flash,
        };
        Ok(Superblock { flash, drive: DriveId(id), ..superblock })
    }
}

impl Set {
    /// The geometry of a further drive of this size.
    pub fn lay_out(&self, size_bytes: u64) -> Result<Geometry, FlashError> {
        let geometry = self.geometry.for_another_drive(Superblock::room_in(size_bytes));
        let size = |segments: &u32| u64::from(*segments) * geometry.segment_bytes;
        let least = (size(SEGMENTS.start()) + geometry.ledger_bytes()).next_multiple_of(1 << 20);
        let unlike =
            FlashError::UnlikeTheOthers { least: least + (1 << 20), most: size(SEGMENTS.end()) };
        SEGMENTS.contains(&geometry.segments).then_some(geometry).ok_or(unlike)
    }

    /// Whether a formatted drive can join. One that has been in the set may have its smallest ledger.
    pub fn takes(&self, drive: &Superblock) -> bool {
        let has_our_segments = drive.geometry.segment_bytes == self.geometry.segment_bytes;
        self.suits(drive.geometry) || (drive.flash == self.flash && has_our_segments)
    }

    pub fn suits(&self, geometry: Geometry) -> bool {
        geometry.segment_bytes == self.geometry.segment_bytes
            && geometry.ledger_bytes() >= self.geometry.ledger_bytes()
    }
}
