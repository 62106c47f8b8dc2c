//! Trying a thin LUN's promise of zeros. `disk add` does so, and an owner if that had no result.
//!
//! An owner reads back only the ends of what it unmaps, and those may have been zeros before. Over a block
//! device, LIO's `fileio` makes that promise, and then goes on showing whatever its page cache has.

use std::ops::Range;

use bytes::Bytes;
use tandem_log::{SECTOR_BYTES, frame};

use super::tenure::Limits;
use crate::journal_area::{TRIAL_SECTOR, is_unused};
use crate::scsi::{Command, Fault};

const ZEROS: [u8; SECTOR_BYTES as usize] = [0; _];

/// Writes a sector in the last granule of a journal's ring or of new space, unmaps that, and returns whether it is
/// zeros again. It is `None` if the LUN is not thin, or that place may be in use. No frame may be written meanwhile.
pub(super) async fn works(
    run: impl AsyncFn(Command) -> Result<Bytes, Fault>,
    Limits { granules, transfer_bytes, .. }: Limits,
    ring: Range<u64>,
) -> Result<Option<bool>, Fault> {
    let within = ring.end.min(ring.start + frame::MAX_BYTES)..ring.end;
    let whole = granules.map(|all| (all, all.whole_in(&within)));
    let last = whole.filter(|(_, it)| !it.is_empty()).and_then(|(all, it)| all.around(it.end - 1));
    let Some(Range { start, end }) = last else { return Ok(None) };
    // A frame that reaches into the granule would have its header here.
    for at in (start - frame::MAX_BYTES..end).step_by(transfer_bytes as usize) {
        if !is_unused(&run(Command::read(at, transfer_bytes.min(end - at))).await?) {
            return Ok(None);
        }
    }
    run(Command::write(start, Bytes::from_static(&TRIAL_SECTOR))).await?;
    let unmap = async {
        run(Command::write_zeros(start, end - start, true)).await?;
        Ok(run(Command::read(start, SECTOR_BYTES)).await? == ZEROS[..])
    };
    let works = unmap.await;
    if works != Ok(true) {
        run(Command::write(start, Bytes::from_static(&ZEROS))).await?;
    }
    works.map(Some)
}
