//! The units in which a thin LUN gives space back.

use std::ops::Range;

use tandem_log::SECTOR_BYTES;

use super::field;

/// The bits of READ CAPACITY that say that the LUN is thin (LBPME), and that unmapped sectors read as
/// zeros (LBPRZ).
const THIN_AND_ZEROED: u64 = 0xc0;
/// The bit that says that the alignment beside it is valid.
const ALIGNMENT_VALID: u64 = 1 << 31;
/// A target takes time in proportion to what it unmaps, and other commands may wait meanwhile.
const MAX_BYTES_PER_COMMAND: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Granules {
    bytes: u64,
    /// Where the first one starts.
    first_offset: u64,
    /// A whole number of them.
    pub bytes_per_command: u64,
}

impl Granules {
    /// Reads the answers to READ CAPACITY and for the Block Limits page. `None` unless the LUN is thin,
    /// and promises zeros.
    pub(crate) fn decode(capacity: &[u8], limits: &[u8]) -> Option<Self> {
        if field(capacity, 14, 1).ok()? & THIN_AND_ZEROED != THIN_AND_ZEROED {
            return None;
        }
        let number = |at, len| field(limits, at, len).unwrap_or(0);
        let bytes = number(28, 4).max(1) * SECTOR_BYTES;
        let first_sector = number(32, 4).saturating_sub(ALIGNMENT_VALID);
        let most = match number(36, 8).saturating_mul(SECTOR_BYTES) {
            0 => MAX_BYTES_PER_COMMAND,
            limit => limit.min(MAX_BYTES_PER_COMMAND),
        };
        let (first_offset, bytes_per_command) =
            (first_sector * SECTOR_BYTES % bytes, most / bytes * bytes);
        (bytes_per_command > 0).then_some(Self { bytes, first_offset, bytes_per_command })
    }

    /// The granule that has the byte at `offset`.
    pub(crate) fn around(&self, offset: u64) -> Option<Range<u64>> {
        let start = offset - offset.checked_sub(self.first_offset)? % self.bytes;
        Some(start..start + self.bytes)
    }

    /// The part of `range` that whole granules fill. If there is none, it is empty and still within `range`.
    pub(crate) fn whole_in(&self, range: &Range<u64>) -> Range<u64> {
        let start = range.start.saturating_sub(self.first_offset).next_multiple_of(self.bytes);
        let start = range.end.min(start + self.first_offset);
        start..start + (range.end - start) / self.bytes * self.bytes
    }
}

/// Reads the answer to GET LBA STATUS at `offset`. Returns the bytes from there on that it tells of, in runs,
/// each with whether it is deallocated.
pub(crate) fn decode_status(mut offset: u64, answer: &[u8]) -> Vec<(Range<u64>, bool)> {
    const DEALLOCATED: u64 = 1;
    let stated = field(answer, 0, 4).unwrap_or(0) as usize + 4;
    let descriptors = answer.get(8..stated.min(answer.len())).unwrap_or_default();
    let run = |it: &[u8]| {
        let start = field(it, 0, 8).ok()?.checked_mul(SECTOR_BYTES)?;
        let end = start.checked_add(field(it, 8, 4).ok()? * SECTOR_BYTES)?;
        (start..end).contains(&offset).then_some(())?;
        Some((
            std::mem::replace(&mut offset, end)..end,
            field(it, 12, 1).ok()? & 0xf == DEALLOCATED,
        ))
    };
    descriptors.chunks_exact(16).map_while(run).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn decode(flags: u8, granule: u32, alignment: u32, most: u64) -> Option<Granules> {
        let capacity = [&[0; 14][..], &[flags, 0]].concat();
        let limits =
            [&[0; 28][..], &granule.to_be_bytes(), &alignment.to_be_bytes(), &most.to_be_bytes()];
        Granules::decode(&capacity, &limits.concat())
    }

    #[test]
    fn a_status_counts_only_as_far_as_its_runs_follow_one_another() {
        let run = |first: u64, count: u32, status| {
            [&first.to_be_bytes()[..], &count.to_be_bytes(), &[status, 0, 0, 0]].concat()
        };
        let answer =
            [vec![0, 0, 0, 68, 0, 0, 0, 0], run(0, 4, 1), run(4, 2, 0), run(6, 2, 2), run(9, 1, 1)]
                .concat();
        assert_eq!(
            decode_status(512, &answer),
            [(512..2048, true), (2048..3072, false), (3072..4096, false)]
        );
        assert_eq!(decode_status(512, &answer[..30]).len(), 1);
        assert!(decode_status(2048, &answer).is_empty() && decode_status(0, &[]).is_empty());
    }

    #[test]
    fn a_lun_that_is_thick_or_promises_no_zeros_is_never_unmapped() {
        assert_eq!([0, 0x40, 0x80].map(|flags| decode(flags, 8, 0, 0)), [None; 3]);
    }

    #[test]
    fn a_command_never_ends_inside_a_granule() {
        assert_eq!(decode(0xc0, 2048, 0, 0xffff).unwrap().bytes_per_command, 31 << 20);
        assert_eq!(decode(0xc0, 2048, 0, 2047), None);
    }

    #[test]
    fn only_granules_that_are_wholly_in_a_range_are_unmapped() {
        let granules = decode(0xc0, 8, 1 << 31 | 7, 0).unwrap();
        for (sectors, whole) in
            [(0..3, 3..3), (0..15, 7..15), (7..30, 7..23), (8..22, 15..15), (8..9, 9..9)]
        {
            let bytes = |it: Range<u64>| it.start * SECTOR_BYTES..it.end * SECTOR_BYTES;
            assert_eq!(granules.whole_in(&bytes(sectors)), bytes(whole));
        }
    }
}
