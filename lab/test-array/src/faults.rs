//! The faults that a test has injected into one volume.

use std::collections::BTreeSet;
use std::ops::Range;

use tandem_array::VolumeFault;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::{ArrayError, ArrayOp};

#[derive(Default)]
pub(crate) struct Faults {
    unreadable: BTreeSet<u64>,
    unwritable: BTreeSet<u64>,
    full: bool,
    commands_to_lose: u32,
}

/// Where a command goes missing.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Loss {
    Request,
    Answer,
}

fn sectors(offset: u64, len: u64) -> Range<u64> {
    offset / SECTOR_BYTES..(offset + len) / SECTOR_BYTES
}

impl Faults {
    pub(crate) fn inject(&mut self, fault: VolumeFault) {
        match fault {
            VolumeFault::Unreadable(sector) => drop(self.unreadable.insert(sector)),
            VolumeFault::Unwritable(sector) => drop(self.unwritable.insert(sector)),
            VolumeFault::Full => self.full = true,
            VolumeFault::LoseCommands(count) => self.commands_to_lose = count,
            VolumeFault::Heal => *self = Self::default(),
        }
    }

    /// Whether the command that has just arrived is to be lost.
    pub(crate) fn next_loss(&mut self) -> Option<Loss> {
        self.commands_to_lose = self.commands_to_lose.checked_sub(1)?;
        Some(if self.commands_to_lose.is_multiple_of(2) { Loss::Request } else { Loss::Answer })
    }

    /// Fails an operation, whose range has been checked, or else lets it heal what it overwrites.
    pub(crate) fn admit(&mut self, op: &ArrayOp) -> Result<(), ArrayError> {
        let (bad, range) = match op {
            ArrayOp::Fence
            | ArrayOp::Probe
            | ArrayOp::Flush
            | ArrayOp::Holes { .. }
            | ArrayOp::Grow { .. } => {
                return Ok(());
            }
            ArrayOp::Read { offset, len } => (&self.unreadable, sectors(*offset, *len)),
            _ if self.full => return Err(ArrayError::NoSpace),
            ArrayOp::Write { offset, data, .. } => {
                (&self.unwritable, sectors(*offset, data.len() as u64))
            }
            ArrayOp::Zero { offset, len, .. } => (&self.unwritable, sectors(*offset, *len)),
        };
        if bad.range(range.clone()).next().is_some() {
            return Err(ArrayError::Medium);
        }
        self.unreadable.retain(|sector| !range.contains(sector));
        Ok(())
    }
}
