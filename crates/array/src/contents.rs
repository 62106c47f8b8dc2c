//! Whether a new disk would be smaller than what its volume holds.

use std::ops::Range;

use tandem_log::SECTOR_BYTES;
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{DiskSpec, JOURNAL_BYTES};

use crate::AdminError;
use crate::drivers::Driver;
use crate::journal_area::{SPARE_STAMP_MAGIC, is_unused, is_zeros};
use crate::labels::{HEAD_BYTES, Label};
use crate::scsi::mark::is_mark;
use crate::types::SEARCH_BYTES;

/// How much of a volume's end is always read. Several formats keep a label at the end of their device, and
/// the volume may since have been grown for the journal.
const TAIL_BYTES: u64 = 2 * JOURNAL_BYTES;

/// What a disk would cut off.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CutOff {
    /// A partition table, a file system or the like, which says that it reaches further.
    Label(Label),
    /// Data past the journal, which ends at this offset.
    Data(u64),
}

impl std::fmt::Display for CutOff {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Label(Label { kind, end }) => write!(f, "{kind} of {end} bytes"),
            Self::Data(end) => write!(f, "data up to byte {end}"),
        }
    }
}

/// Contents that do not state their size, such as an encrypted volume, can be anywhere. For those it reads
/// all that lies past the journal. The journal's own place has a [check of its own](crate::journal_area).
/// An RBD image has no such place, and all that lies past its disk is read.
pub(crate) async fn find_cut_off(
    backend: &Driver,
    spec: &DiskSpec,
) -> Result<Option<CutOff>, AdminError> {
    let head = backend.read_spare(0..HEAD_BYTES).await?.0;
    let label = Label::find(&head);
    if let Some(label) = label.filter(|label| label.end > spec.size_bytes) {
        return Ok(Some(CutOff::Label(label)));
    }
    let end = backend.inspect().await?.size_bytes / SECTOR_BYTES * SECTOR_BYTES;
    if backend.keeps_journal_apart() {
        // A size that is far too small is refused without a long search.
        let near = end.min(spec.size_bytes + TAIL_BYTES);
        return match find_data(backend, spec.size_bytes..near).await? {
            None => find_data(backend, near..end).await,
            found => Ok(found),
        };
    }
    let is_bounded = label.is_some() || is_zeros(&head);
    let first = spec.journal_end().max(if is_bounded { end.saturating_sub(TAIL_BYTES) } else { 0 });
    find_data(backend, first..end).await
}

async fn find_data(backend: &Driver, within: Range<u64>) -> Result<Option<CutOff>, AdminError> {
    let Range { start: first, mut end } = within;
    let mut search = BackwardSearch::default();
    while end > first && !search.is_over(end) {
        let start = end.saturating_sub(SEARCH_BYTES).max(first);
        search.examine(start, &backend.read_spare(start..end).await?.0);
        end = start;
    }
    Ok(search.last_data.map(|offset| CutOff::Data(offset + SECTOR_BYTES)))
}

/// Finds the last sector that has neither zeros nor a part of an earlier disk's journal. A journal ends with
/// its superblock and a copy of its fence, so the search goes backwards.
#[derive(Default)]
struct BackwardSearch {
    last_data: Option<u64>,
    /// Where the last journal that was met can have begun.
    journal_start: Option<u64>,
}

impl BackwardSearch {
    /// Takes the sectors from `start` on, which must end where those of the last call began.
    fn examine(&mut self, start: u64, sectors: &[u8]) {
        for (index, sector) in sectors.chunks(SECTOR_BYTES as usize).enumerate().rev() {
            let offset = start + index as u64 * SECTOR_BYTES;
            if JournalSuperblock::starts_slot(sector) || is_mark(sector) {
                self.journal_start = Some(offset.saturating_sub(JOURNAL_BYTES));
                self.last_data.take_if(|data| *data < offset + JournalSuperblock::BYTES);
            } else if self.journal_start.is_none_or(|it| offset < it)
                && !is_unused(sector)
                && !sector.starts_with(SPARE_STAMP_MAGIC)
            {
                self.last_data.get_or_insert(offset);
            }
        }
    }

    /// Whether data has been found that no superblock before `offset` could account for.
    fn is_over(&self, offset: u64) -> bool {
        self.last_data.is_some_and(|data| data >= offset + JournalSuperblock::BYTES)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_earlier_disks_journal_is_no_data_but_what_lies_on_either_side_of_it_is() {
        let last_data = |sectors: &[(u64, &[u8])]| {
            let mut search = BackwardSearch::default();
            sectors.iter().rev().for_each(|(offset, sector)| search.examine(*offset, sector));
            search.last_data
        };
        let slot = 100 << 20;
        let journal: [(u64, &[u8]); 3] = [(40 << 20, b"x"), (slot, b"TDE1"), (slot + 512, b"x")];
        assert_eq!(last_data(&journal), None);
        assert_eq!(last_data(&[&[(8 << 20, &b"x"[..])], &journal[..]].concat()), Some(8 << 20));
        assert_eq!(last_data(&[&journal[..], &[(101 << 20, b"x")]].concat()), Some(101 << 20));
    }
}
