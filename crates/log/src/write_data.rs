//! The data of a guest's write, in the buffer that will be its record.
//!
//! A front end copies from its guest once, into a buffer that has a free sector in front. Making the
//! record fills that sector, and the same memory then goes to flash and to the mirrors.

use std::ops::{Deref, Range};

use bytes::{Buf, Bytes, BytesMut};

use crate::digest::{Key, KeyedDigest};
use crate::record::{BLOCK_BYTES, Header, Record, free_sector};
use crate::{SECTOR_BYTES, Sector, escape};

const SECTOR: usize = SECTOR_BYTES as usize;

/// What a guest wrote. It reads the same before and after a record has been made of it.
#[derive(Clone, Debug)]
pub struct WriteData(Memory);

#[derive(Clone, Debug)]
enum Memory {
    /// A sector of zeros, and then the data. Nobody else can see it.
    Own(BytesMut),
    /// The same, with all that a header needs to say of it. It needs no escaping.
    Summed(BytesMut, Box<Sums>),
    Shared(Bytes),
}

#[derive(Clone, Debug)]
struct Sums {
    whole_blocks: arrayvec::ArrayVec<u32, 8>,
    digest: KeyedDigest,
}

impl WriteData {
    /// Like [`Self::filled`], and reads the data now, so that the thread that makes its record need not.
    pub fn summed(room: BytesMut, start: Sector, key: Key) -> Self {
        let data = &room[SECTOR..];
        if escape::is_needed(data) {
            return Self::filled(room);
        }
        let whole_blocks = data.chunks_exact(BLOCK_BYTES as usize).map(crate::checksum).collect();
        let sums = Box::new(Sums { whole_blocks, digest: key.digest(start, data) });
        Self(Memory::Summed(room, sums))
    }

    /// A buffer that holds the free sector. Append `len` bytes, and give it to [`Self::filled`].
    pub fn room_for(len: usize) -> BytesMut {
        // No flash has sectors that are larger than a block, so this covers any record's padding.
        free_sector((SECTOR + len).next_multiple_of(BLOCK_BYTES as usize))
    }

    /// The data that has been appended to a buffer from [`Self::room_for`].
    pub fn filled(room: BytesMut) -> Self {
        Self(Memory::Own(room))
    }

    /// A copy of `data`, as a front end makes it.
    pub fn copy_of(data: &[u8]) -> Self {
        let mut room = Self::room_for(data.len());
        room.extend_from_slice(data);
        Self::filled(room)
    }

    /// Some of its bytes, without a copy. Any record that is made afterwards is one.
    pub fn share(&mut self, part: Range<usize>) -> Bytes {
        match &mut self.0 {
            Memory::Shared(data) => data.slice(part),
            Memory::Own(room) | Memory::Summed(room, _) => {
                room.advance(SECTOR);
                self.0 = Memory::Shared(std::mem::take(room).freeze());
                self.share(part)
            }
        }
    }

    /// The record with this header, whose data is `part` of the bytes.
    ///
    /// A claim can end before the record commits, and the next one then makes another. So the data is
    /// copied unless the record can have all of it, unchanged and for the first time.
    pub fn record(&mut self, header: Header, part: Range<usize>) -> Record {
        let len = self.len();
        match &mut self.0 {
            Memory::Own(room) if part == (0..len) && !escape::is_needed(&room[SECTOR..]) => {
                let record = Record::in_place(header, std::mem::take(room), 0);
                self.0 = Memory::Shared(record.stored_data());
                record
            }
            Memory::Summed(room, sums) if part == (0..len) => {
                let record =
                    Record::summed(header, std::mem::take(room), &sums.whole_blocks, sums.digest);
                self.0 = Memory::Shared(record.stored_data());
                record
            }
            _ => Record::new(header, &self[part]),
        }
    }
}

impl Deref for WriteData {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        match &self.0 {
            Memory::Own(room) | Memory::Summed(room, _) => &room[SECTOR..],
            Memory::Shared(data) => data,
        }
    }
}

impl From<Bytes> for WriteData {
    fn from(data: Bytes) -> Self {
        Self(Memory::Shared(data))
    }
}

impl From<Vec<u8>> for WriteData {
    fn from(data: Vec<u8>) -> Self {
        Bytes::from(data).into()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::{Kind, RecordMeta};
    use crate::{DiskId, Epoch, Sector, Seq};

    fn header(epoch: u64, len: usize, align_bytes: u64) -> Header {
        let range = Sector(3)..Sector(3 + (len / SECTOR) as u64);
        let meta = RecordMeta::new(Seq(8), Kind::Data, range, align_bytes);
        Header { disk: DiskId(7), epoch: Epoch(epoch), committed: Seq(8), meta }
    }

    fn pattern(len: usize) -> Vec<u8> {
        (0..len).map(|at| (at / 7 % 251) as u8).collect()
    }

    #[test]
    fn a_record_is_made_where_its_data_lies_and_is_what_a_copy_would_give() {
        for len in [512, 3584, 4096, 5632, 16 << 10, 32 << 10] {
            for align_bytes in [512, 4096] {
                let (written, header) = (pattern(len), header(1, len, align_bytes));
                let mut data = WriteData::copy_of(&written);
                let address = data.as_ptr();
                let stored = data.record(header.clone(), 0..len).bytes();
                assert_eq!(stored[SECTOR..].as_ptr(), address);
                assert_eq!(stored, Record::new(header, &written).bytes());
                assert_eq!(*data, written);
            }
        }
    }

    #[test]
    fn a_second_claims_record_has_what_the_guest_wrote_and_leaves_the_first_as_it_was() {
        let marked = [pattern(SECTOR), escape::MARK.repeat(SECTOR / 2)].concat();
        for written in [pattern(2 * SECTOR), marked] {
            let mut data = WriteData::copy_of(&written);
            let records = [1, 2].map(|epoch| data.record(header(epoch, 1024, 512), 0..1024));
            for (record, epoch) in records.iter().zip([1, 2]) {
                assert_eq!(record.bytes(), Record::new(header(epoch, 1024, 512), &written).bytes());
            }
            assert_eq!(data.share(0..1024), written);
        }
    }

    #[test]
    fn a_part_can_be_recorded_or_shared_and_the_rest_stays() {
        let written = pattern(4096);
        let mut data = WriteData::copy_of(&written);
        let record = data.record(header(1, 1024, 512), 512..1536);
        assert_eq!(record.bytes()[SECTOR..], written[512..1536]);
        assert_eq!(data.share(1536..4096), written[1536..]);
        assert_eq!(*data, written);
    }
}
