//! As much of a record as one read needs: its header, and the blocks around some of its data.

use std::ops::Range;

use bytes::Bytes;

use crate::record::{BadRecord, Header, VerifiedHeader};
use crate::{SECTOR_BYTES, Sector, buffer, escape};

/// A record's header and some of its blocks, whose checksums are known to be right.
#[derive(Clone, Debug)]
pub struct Excerpt {
    header: Header,
    header_sector: Bytes,
    blocks: Bytes,
    /// What was asked for, within `blocks`.
    data: Range<usize>,
    /// Where that starts in the record, and which of the record's sectors are escaped.
    offset: u64,
    escaped: u64,
}

/// Why some bytes are not the excerpt that was wanted.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadExcerpt {
    /// The header or a block is damaged.
    #[error(transparent)]
    Damaged(#[from] BadRecord),
    /// The header is intact, but says that the record does not have that part of the disk.
    #[error("the record does not have those sectors")]
    OtherSectors,
    /// The header is intact, and says that these bytes of the record are needed too.
    #[error("bytes {0:?} of the record are missing")]
    Missing(Range<u64>),
}

impl Excerpt {
    /// Verifies a record's header, and then its blocks around `part` of the disk. `bytes_at` gives
    /// a range of the record's bytes, if the caller has them. The caller must check that the header
    /// is of the record that it wants.
    pub fn assemble(
        part: &Range<Sector>,
        bytes_at: impl Fn(Range<u64>) -> Option<Bytes>,
    ) -> Result<Self, BadExcerpt> {
        let header_sector =
            bytes_at(0..SECTOR_BYTES).ok_or(BadExcerpt::Missing(0..SECTOR_BYTES))?;
        Self::with_header(header_sector, part, bytes_at)
    }

    /// Verifies what [`Self::encode`] made of `part`.
    pub fn decode(bytes: &Bytes, part: &Range<Sector>) -> Result<Self, BadExcerpt> {
        let mut header_sector = bytes.clone();
        let blocks = header_sector.split_off(bytes.len().min(SECTOR_BYTES as usize));
        let if_as_long =
            |at: Range<u64>| (at.end - at.start == blocks.len() as u64).then_some(blocks);
        Self::with_header(header_sector, part, if_as_long)
    }

    fn with_header(
        header_sector: Bytes,
        part: &Range<Sector>,
        blocks_at: impl FnOnce(Range<u64>) -> Option<Bytes>,
    ) -> Result<Self, BadExcerpt> {
        let verified = VerifiedHeader::parse(&header_sector)?;
        let data = verified.data_at(part).ok_or(BadExcerpt::OtherSectors)?;
        let at = verified.blocks_around(&data);
        let blocks = blocks_at(at.clone()).ok_or(BadExcerpt::Missing(at.clone()))?;
        assert_eq!(blocks.len() as u64, at.end - at.start);
        verified.verify(at.start, &blocks)?;
        let (offset, escaped) = (data.start, verified.escaped);
        let data = (data.start - at.start) as usize..(data.end - at.start) as usize;
        Ok(Self { header: verified.header().clone(), header_sector, blocks, data, offset, escaped })
    }

    /// The header's sector and then the blocks, for another host to verify.
    pub fn encode(&self) -> Bytes {
        let mut bytes = buffer::take(self.header_sector.len() + self.blocks.len());
        bytes.extend_from_slice(&self.header_sector);
        bytes.extend_from_slice(&self.blocks);
        bytes.freeze()
    }

    /// The record's header.
    pub fn header(&self) -> &Header {
        &self.header
    }

    /// The data that was asked for.
    pub fn into_data(mut self) -> Bytes {
        self.blocks.truncate(self.data.end);
        bytes::Buf::advance(&mut self.blocks, self.data.start);
        escape::restore_prefixes(self.blocks, self.offset, self.escaped)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::Record;
    use crate::record::tests::sample;

    fn excerpt(record: &[u8], part: &Range<Sector>) -> Result<Excerpt, BadExcerpt> {
        let bytes_at = |at: Range<u64>| record.get(at.start as usize..at.end as usize);
        Excerpt::assemble(part, |at| bytes_at(at).map(Bytes::copy_from_slice))
    }

    #[test]
    fn every_part_of_a_record_reads_the_same_from_an_excerpt_here_and_on_another_host() {
        let record = sample(10, 21);
        for part in (3..24).flat_map(|from| (from + 1..=24).map(move |to| Sector(from)..Sector(to)))
        {
            let here = excerpt(&record.bytes(), &part).unwrap();
            let there = Excerpt::decode(&here.encode(), &part).unwrap();
            assert_eq!(Some(here.into_data()), record.data(&part));
            assert_eq!(Some(there.into_data()), record.data(&part));
        }
        let beyond = excerpt(&record.bytes(), &(Sector(23)..Sector(25)));
        assert_eq!(beyond.unwrap_err(), BadExcerpt::OtherSectors);
    }

    #[test]
    fn damage_matters_in_the_header_and_in_the_blocks_that_are_needed_and_nowhere_else() {
        let record = sample(10, 21);
        for at in 0..record.bytes().len() {
            let mut bytes = record.bytes().to_vec();
            bytes[at] ^= 0x10;
            let is_needed = at < 512 || (4608..8704).contains(&at);
            assert_eq!(excerpt(&bytes, &(Sector(12)..Sector(13))).is_err(), is_needed, "byte {at}");
        }
    }

    #[test]
    fn a_block_of_the_record_that_took_the_same_place_later_is_refused() {
        let old = sample(10, 16);
        let new = Record::new(old.header().clone(), &[0xee; 16 * 512]);
        let torn = [&old.bytes()[..512], &new.bytes()[512..]].concat();
        let read = excerpt(&torn, &(Sector(11)..Sector(19)));
        assert_eq!(read.unwrap_err(), BadExcerpt::Damaged(BadRecord::Checksum));
    }

    #[test]
    fn a_part_that_lies_beyond_any_disk_is_refused() {
        let read = excerpt(&sample(10, 21).bytes(), &(Sector(1 << 60)..Sector(u64::MAX)));
        assert_eq!(read.unwrap_err(), BadExcerpt::OtherSectors);
    }

    #[test]
    fn a_header_alone_says_which_bytes_to_read() {
        let read = excerpt(&sample(10, 21).bytes()[..512], &(Sector(12)..Sector(13)));
        assert_eq!(read.unwrap_err(), BadExcerpt::Missing(4608..8704));
    }
}
