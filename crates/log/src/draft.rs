//! A draft: part of a large write that has no position in the log yet.
//!
//! Nearly all the work of a write is on its bytes: checksums, encryption and the copy to a mirror.
//! None of that depends on the position, so any thread can do it beforehand. Giving a draft its
//! position then only makes a header sector for each record. A draft without a [`Key`], as in the
//! first format, is read once more at that moment, for its digests.

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use arrayvec::ArrayVec;
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::digest::{Key, KeyedDigest};
use crate::record::{BLOCK_BYTES, Header, Kind, MAX_DATA_SECTORS, Record, SECTOR_LIMIT};
use crate::{SECTOR_BYTES, Sector, Span, checksum, cut, escape};

/// The most data in one draft.
pub const MAX_DRAFT_SECTORS: u64 = 4 * MAX_DATA_SECTORS;
const MAX_BLOCKS: usize = (MAX_DATA_SECTORS * SECTOR_BYTES / BLOCK_BYTES) as usize;

/// The data of consecutive records. Clones share the data and its checksums.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Draft {
    start: Sector,
    data: Bytes,
    /// Only the owner has it. A mirror is told each digest.
    #[serde(skip)]
    key: Option<Key>,
    /// Of each record in turn. Each host computes its own, from its own copy. A record that must be
    /// escaped has none, and its data is copied.
    #[serde(skip)]
    sums: Arc<OnceLock<Vec<Option<Sums>>>>,
}

/// All that a record's header says about its data.
#[derive(Debug)]
struct Sums {
    whole_blocks: ArrayVec<u32, MAX_BLOCKS>,
    digest: Option<KeyedDigest>,
}

impl Draft {
    /// The draft of `data`, which belongs at `start` on the disk.
    pub fn new(start: Sector, data: Bytes, key: Option<Key>) -> Self {
        let draft = Self { start, data, key, sums: Arc::default() };
        assert!(draft.is_sound());
        draft
    }

    /// Whether it is within the format's limits. One that comes from a peer may not be.
    pub fn is_sound(&self) -> bool {
        (self.data.len() as u64).is_multiple_of(SECTOR_BYTES)
            && (1..=MAX_DRAFT_SECTORS).contains(&(self.data.len() as u64 / SECTOR_BYTES))
            && self.range().end <= SECTOR_LIMIT
    }

    /// The part of the disk that it is for.
    pub fn range(&self) -> Range<Sector> {
        self.start..self.start + self.data.len() as u64 / SECTOR_BYTES
    }

    /// Its data.
    pub fn data(&self) -> &Bytes {
        &self.data
    }

    /// Its data, for a message that carries that apart from the rest.
    pub fn data_mut(&mut self) -> &mut Bytes {
        &mut self.data
    }

    /// Computes the checksums now, so that the thread that makes the records need not.
    pub fn precompute(&self) {
        if self.is_sound() {
            self.sums();
        }
    }

    fn sums(&self) -> &[Option<Sums>] {
        // They are computed outside the cell, so that no thread waits for one that has lost its core.
        self.sums.get().unwrap_or_else(|| {
            let sums = self.parts().map(|part| self.sum(&part)).collect();
            self.sums.get_or_init(|| sums)
        })
    }

    /// A record fits in the processor's first cache, so only the first of these passes waits for memory.
    fn sum(&self, part: &Range<Sector>) -> Option<Sums> {
        let data = &self.data[self.bytes_of(part)];
        let whole_blocks = data.chunks_exact(BLOCK_BYTES as usize).map(checksum).collect();
        let digest = self.key.map(|key| key.digest(part.start, data));
        (!escape::is_needed(data)).then_some(Sums { whole_blocks, digest })
    }

    /// The ranges of its records.
    fn parts(&self) -> impl Iterator<Item = Range<Sector>> {
        cut(self.range(), MAX_DATA_SECTORS)
    }

    fn bytes_of(&self, part: &Range<Sector>) -> Range<usize> {
        (self.start..part.start).bytes() as usize..(self.start..part.end).bytes() as usize
    }

    /// The record with this header, if that describes one of a sound draft's records.
    /// A mirror passes the `digest` that the owner's record has, if that is keyed.
    pub fn record(&self, header: Header, digest: Option<KeyedDigest>) -> Option<Record> {
        let meta = Some(&header.meta).filter(|meta| meta.kind == Kind::Data && meta.is_sound())?;
        let place = self.parts().position(|part| part == meta.range)?;
        let data = self.data.slice(self.bytes_of(&meta.range));
        Some(match &self.sums()[place] {
            Some(sums) => Record::around(header, data, &sums.whole_blocks, digest.or(sums.digest)),
            None => Record::new(header, &data),
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::RecordMeta;
    use crate::{DiskId, Epoch, Seq};

    fn header(range: Range<Sector>, align_bytes: u64) -> Header {
        let meta = RecordMeta::new(Seq(80), Kind::Data, range, align_bytes);
        Header { disk: DiskId(7), epoch: Epoch(2), committed: Seq(8), meta }
    }

    fn draft(start: u64, sectors: u64) -> Draft {
        let data: Vec<u8> = (0..sectors * SECTOR_BYTES).map(|at| (at / 7 % 251) as u8).collect();
        Draft::new(Sector(start), data.into(), None)
    }

    #[test]
    fn a_drafts_records_are_those_that_copying_its_data_would_give() {
        for (start, sectors) in [(0, 256), (3, 256), (7, 65), (5, 2), (8, 100), (63, 255)] {
            let draft = draft(start, sectors);
            for (part, align) in draft.parts().flat_map(|it| [(it.clone(), 512), (it, 4096)]) {
                let header = header(part.clone(), align);
                let copied = Record::new(header.clone(), &draft.data[draft.bytes_of(&part)]);
                let drafted = draft.record(header, None).unwrap();
                assert_eq!(drafted.bytes(), copied.bytes());
                assert_eq!(drafted.data(&part), copied.data(&part));
            }
        }
    }

    #[test]
    fn a_mirror_that_is_told_each_digest_makes_its_owners_records_and_only_a_prefixed_one_is_copied()
     {
        let mut data = draft(3, 250).data.to_vec();
        data[100 * SECTOR_BYTES as usize..][..2].copy_from_slice(&escape::MAGIC_PREFIX);
        let [owner, mirror] = [Some(Key::new([1; 5])), None]
            .map(|key| Draft::new(Sector(3), data.clone().into(), key));
        for (part, align) in owner.parts().flat_map(|it| [(it.clone(), 512), (it, 4096)]) {
            let made = owner.record(header(part.clone(), align), None).unwrap();
            assert_eq!(made.keyed_digest().is_none(), part.contains(&Sector(103)));
            let mirrored = mirror.record(made.header().clone(), made.keyed_digest()).unwrap();
            assert_eq!(mirrored.bytes(), made.bytes());
            let read = Record::parse(&mirrored.bytes()).unwrap();
            assert!(read.is_untorn() && read.data(&part).unwrap() == data[owner.bytes_of(&part)]);
        }
    }

    #[test]
    fn a_header_that_is_cut_otherwise_gets_no_record() {
        for sectors in [0..8, 8..64, 256..264] {
            let header = header(Sector(sectors.start)..Sector(sectors.end), 512);
            assert!(draft(0, 256).record(header, None).is_none());
        }
    }
}
