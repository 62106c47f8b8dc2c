//! How a LUN's number is spelled in a command.
//!
//! Targets agree only up to 255. Above that, most use SAM's flat addressing, while LIO and some arrays
//! use the bare number. A target may take the other spelling for a different LUN, so it is asked.

use crate::scsi::{Fault, field};

/// The largest number that flat addressing can spell.
pub(super) const MAX_LUN: u16 = FLAT - 1;
const FLAT: u16 = 0x4000;

/// The spelling that every target knows, if there is one.
pub(super) fn universal(number: u16) -> Option<u16> {
    (number < 256).then_some(number)
}

/// The spelling that an answer to REPORT LUNS has.
pub(super) fn reported(number: u16, report: &[u8]) -> Result<u16, Fault> {
    let entries = report.get(8..).ok_or(Fault::Short)?.chunks_exact(8);
    let entries = entries.take(field(report, 0, 4)? as usize / 8);
    let is_listed =
        |it: &u16| entries.clone().any(|entry| entry == (u64::from(*it) << 48).to_be_bytes());
    [FLAT | number, number].into_iter().find(is_listed).ok_or_else(|| {
        Fault::Unusable(format!(
            "the target lists no LUN {number}: check that it is mapped to this initiator"
        ))
    })
}
