//! What makes the checkpoints of several disks one of a group. See `crate::meetings`.

use serde::{Deserialize, Serialize};

use crate::{Checkpoint, Generation};

/// A checkpoint's id ends with so many bits for its seat, after the number of its meeting.
const SEAT_BITS: u32 = 6;

/// One disk's place among those whose checkpoints are to be of one instant.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "(u64, u8, u8)")]
pub struct Seat(u64, u8, u8);

impl Seat {
    /// The most disks in one meeting.
    pub const MOST: usize = 1 << SEAT_BITS;

    /// Seat `index` of `count`, if there can be one. `meeting` is random, and new at each try.
    pub fn new(meeting: u64, index: usize, count: usize) -> Option<Self> {
        (index < count && count <= Self::MOST).then_some(Self(meeting, index as u8, count as u8))
    }

    pub(crate) fn meeting(self) -> u64 {
        self.0
    }

    pub(crate) fn bit(self) -> u64 {
        1 << self.1
    }

    pub(crate) fn all_bits(self) -> u64 {
        u64::MAX >> (64 - self.2)
    }

    /// The id of the checkpoint that is made in it.
    pub fn checkpoint(self) -> Generation {
        Generation::of_checkpoint(self.0 << SEAT_BITS | u64::from(self.1))
    }
}

impl TryFrom<(u64, u8, u8)> for Seat {
    type Error = &'static str;

    fn try_from((meeting, index, count): (u64, u8, u8)) -> Result<Self, Self::Error> {
        Self::new(meeting, index.into(), count.into()).ok_or("there is no such seat")
    }
}

impl Checkpoint {
    /// It is the same for checkpoints that were made together, and for no others.
    pub fn instant(&self) -> u64 {
        self.id.0 >> SEAT_BITS
    }
}
