//! Keeping a guest's data from looking like anything of Tandem's.
//!
//! Recovery looks for a header in every sector, since it must find the records behind a damaged
//! one, and what lies past a log's end is old data of any guest. No secret would keep a guest from
//! imitating a header for long, because a copy of a volume has its journal.
//!
//! So every header starts its sector with [`MAGIC_PREFIX`], and no sector of stored data does. Where a
//! guest's sector has the prefix, its record has zeros, and a bit in the header says so.

use bytes::Bytes;

use crate::{SECTOR_BYTES, buffer};

/// How the magic starts of a record, a summary, a ledger frame, a journal frame and its superblock.
pub const MAGIC_PREFIX: [u8; 2] = *b"TD";
const SECTOR: usize = SECTOR_BYTES as usize;

/// Whether some data cannot be stored as it is.
pub(crate) fn is_needed(data: &[u8]) -> bool {
    data.chunks(SECTOR).any(|sector| sector.starts_with(&MAGIC_PREFIX))
}

/// Takes the prefixes out of one record's data. Returns a bit for each sector, set if it had one.
pub(crate) fn remove_prefixes(data: &mut [u8]) -> u64 {
    let mut escaped = 0;
    for (place, sector) in data.chunks_mut(SECTOR).enumerate() {
        if sector.starts_with(&MAGIC_PREFIX) {
            sector[..MAGIC_PREFIX.len()].fill(0);
            escaped |= 1 << place;
        }
    }
    escaped
}

/// Gives back what the guest wrote, of some sectors that start `offset` bytes into a record.
pub(crate) fn restore_prefixes(stored: Bytes, offset: u64, escaped: u64) -> Bytes {
    let first = offset / SECTOR_BYTES - 1;
    let was_prefixed = |place: usize| escaped >> (first + place as u64) & 1 == 1;
    if escaped == 0 || !(0..stored.len() / SECTOR).any(was_prefixed) {
        return stored;
    }
    let mut data = buffer::take(stored.len());
    data.extend_from_slice(&stored);
    for (_, sector) in data.chunks_mut(SECTOR).enumerate().filter(|(place, _)| was_prefixed(*place))
    {
        sector[..MAGIC_PREFIX.len()].copy_from_slice(&MAGIC_PREFIX);
    }
    data.freeze()
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use super::*;
    use crate::draft::Draft;
    use crate::excerpt::Excerpt;
    use crate::record::tests::sample;
    use crate::record::{Header, Kind, Record, RecordMeta};
    use crate::segment::Summary;
    use crate::{DiskId, Sector, Seq, Span, frame};

    fn header(sectors: u64, align_bytes: u64) -> Header {
        let meta = RecordMeta::new(Seq(8), Kind::Data, Sector(0)..Sector(sectors), align_bytes);
        Header { meta, ..sample(8, 1).header().clone() }
    }

    /// A record with this data, as a small write makes it and as a large one does.
    fn carriers(data: &[u8], align_bytes: u64) -> [Record; 2] {
        let header = header(data.len() as u64 / SECTOR_BYTES, align_bytes);
        let draft = Draft::new(Sector(0), data.to_vec().into(), None);
        [Record::new(header.clone(), data), draft.record(header, None).unwrap()]
    }

    #[test]
    fn a_perfect_imitation_of_a_record_is_found_neither_behind_damage_nor_in_old_data() {
        for carrier in carriers(&sample(100, 7).bytes(), 512) {
            let next = sample(17, 8);
            let mut damaged = Record::join(&[carrier, next.clone()]).to_vec();
            let mut reused = damaged.clone();
            damaged[0] ^= 1;
            reused[..SECTOR].copy_from_slice(&[1; SECTOR]);
            for segment in [damaged, reused] {
                let mut found = Summary::new(DiskId(7));
                found.scan(&segment.into(), 0, usize::MAX);
                assert!(found.runs.iter().map(|run| run.seqs.clone()).eq([next.seqs()]));
            }
        }
    }

    #[test]
    fn a_perfect_imitation_of_a_frame_is_not_found_on_the_journals_next_lap() {
        let next_lap = (1 << 20) + 1024;
        for carrier in carriers(&frame::encode(next_lap, &[sample(100, 7)]), 512) {
            let ring = frame::encode(0, &[carrier]);
            assert!(frame::decode(DiskId(7), next_lap, &ring.slice(1024..)).is_none());
            assert_eq!(frame::stated_position(&ring[1024..]), None);
        }
    }

    #[test]
    fn every_part_of_prefixed_data_reads_back_as_it_was_written() {
        for (sectors, align_bytes) in [(1, 512), (11, 4096), (64, 512), (64, 4096)] {
            let sector = |at: u64| match at % 3 {
                0 => [&MAGIC_PREFIX[..], &[at as u8; SECTOR - 2]].concat(),
                1 => [&[0; 2][..], &[at as u8; SECTOR - 2]].concat(),
                _ => MAGIC_PREFIX.repeat(SECTOR / 2),
            };
            let data =
                |part: &Range<Sector>| Vec::from_iter((part.start.0..part.end.0).flat_map(sector));
            let [copied, drafted] = carriers(&data(&(Sector(0)..Sector(sectors))), align_bytes);
            let stored = copied.bytes();
            assert!(stored == drafted.bytes() && !is_needed(&stored[SECTOR..]));
            let read = Record::parse(&stored).unwrap();
            for part in
                (0..=sectors).flat_map(|end| (0..end).map(move |at| Sector(at)..Sector(end)))
            {
                let bytes_at =
                    |at: Range<u64>| Some(stored.slice(at.start as usize..at.end as usize));
                let here = Excerpt::assemble(&part, bytes_at).unwrap();
                let there = Excerpt::decode(&here.encode(), &part).unwrap();
                let whole = [&copied, &drafted, &read].map(|it| it.data(&part).unwrap());
                for found in whole.into_iter().chain([here.into_data(), there.into_data()]) {
                    assert!(found.len() as u64 == part.bytes() && found == data(&part), "{part:?}");
                }
            }
        }
    }
}
