//! A record: a header sector and up to 32 KiB of data, the same on the wire and on flash.
//!
//! It takes the same work as Tandem's: a checksum for each 4 KiB, escaping, and a keyed digest.
//! The code is its own, so that a change to Tandem's does not move what Tandem is measured against.

use std::ops::Range;

use anyhow::{Result, anyhow, ensure};
use tandem_log::checksum;
use tandem_log::escape::MARK;
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

pub const SECTOR: usize = tandem_log::SECTOR_BYTES as usize;
pub const BLOCK: usize = 4 << 10;
pub const MAX_DATA: usize = 32 << 10;
pub const EPOCH: u64 = 1;
/// The checksum of a header covers all of its sector from here on.
const SUMMED_FROM: usize = 8;

#[derive(Clone, Copy, FromBytes, IntoBytes, Immutable)]
#[repr(C)]
pub struct Meta {
    pub disk: u64,
    pub epoch: u64,
    pub position: u64,
    pub committed: u64,
    /// Where on the disk its data begins, in bytes.
    pub offset: u64,
    pub len: u64,
}

#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub struct Header {
    mark: [u8; 4],
    checksum: u32,
    pub meta: Meta,
    blocks: [u32; MAX_DATA / BLOCK],
    /// A bit for each sector that began with the mark.
    escaped: u64,
    digest: u64,
}

/// Fills in the header sector of a record whose data is in place.
pub fn finish(record: &mut [u8], meta: Meta) {
    let (first, data) = record.split_at_mut(SECTOR);
    let mut header = Header { meta, ..Header::new_zeroed() };
    header.mark[..MARK.len()].copy_from_slice(&MARK);
    for (number, sector) in data.chunks_exact_mut(SECTOR).enumerate() {
        if sector.starts_with(&MARK) {
            sector[..MARK.len()].fill(0);
            header.escaped |= 1 << number;
        }
    }
    header.blocks.iter_mut().zip(data.chunks(BLOCK)).for_each(|(sum, it)| *sum = checksum(it));
    header.digest = digest(meta.position ^ meta.offset << 16 ^ meta.disk << 56, data);
    first.fill(0);
    first[..size_of::<Header>()].copy_from_slice(header.as_bytes());
    let sum = checksum(&first[SUMMED_FROM..]);
    first[SUMMED_FROM - size_of_val(&sum)..SUMMED_FROM].copy_from_slice(sum.as_bytes());
}

pub fn header(record: &[u8]) -> Result<&Header> {
    Ok(Header::ref_from_prefix(record).map_err(|_| anyhow!("a record is cut short"))?.0)
}

/// Verifies the header of the record that `bytes` begin with, and some of its blocks.
pub fn verify(bytes: &[u8], blocks: Range<usize>) -> Result<Meta> {
    let it = header(bytes)?;
    ensure!(it.checksum == checksum(&bytes[SUMMED_FROM..SECTOR]), "a header is damaged");
    let sums = bytes[SECTOR..][..it.meta.len as usize].chunks(BLOCK).zip(it.blocks);
    let mut wanted = sums.take(blocks.end).skip(blocks.start);
    ensure!(wanted.all(|(block, sum)| checksum(block) == sum), "a block is damaged");
    Ok(it.meta)
}

pub fn verify_all(mut records: &[u8]) -> Result<()> {
    while !records.is_empty() {
        records = &records[SECTOR + verify(records, 0..MAX_DATA / BLOCK)?.len as usize..];
    }
    Ok(())
}

/// A record's data as the guest wrote it.
pub fn unescape(record: &mut [u8]) -> Result<&[u8]> {
    let (escaped, data) = (header(record)?.escaped, &mut record[SECTOR..]);
    if escaped != 0 {
        for sector in (0..MAX_DATA / SECTOR).filter(|sector| escaped >> sector & 1 == 1) {
            data[sector * SECTOR..][..MARK.len()].copy_from_slice(&MARK);
        }
    }
    Ok(data)
}

fn mix(word: u64) -> u64 {
    let wide = u128::from(word ^ 0x2545_f491_4f6c_dd1d) * 0xd6e8_feb8_6659_fd93;
    (wide >> 64) as u64 ^ wide as u64
}

/// NH over each sector, with keys drawn for this record: one wide product for each 16 bytes.
fn digest(seed: u64, data: &[u8]) -> u64 {
    let mut state = mix(seed);
    let keys: [u64; SECTOR / 8] = std::array::from_fn(|at| mix(state.wrapping_add(at as u64)));
    for sector in data.as_chunks::<SECTOR>().0 {
        let words = sector.as_chunks::<8>().0;
        let term = |at: usize| u128::from(u64::from_le_bytes(words[at]).wrapping_add(keys[at]));
        let products = (0..keys.len() / 2).map(|pair| term(2 * pair) * term(2 * pair + 1));
        let sum = products.fold(0, u128::wrapping_add);
        state = mix(mix(state ^ sum as u64) ^ (sum >> 64) as u64);
    }
    state
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::buffer::Buffer;

    #[test]
    fn data_that_looks_like_a_header_comes_back_and_damage_is_found() {
        let (mut buffer, data) = (Buffer::new(3 * BLOCK), MARK.repeat(BLOCK));
        let record = &mut buffer.bytes_mut()[..SECTOR + data.len()];
        record[SECTOR..].copy_from_slice(&data);
        finish(record, Meta { len: data.len() as u64, ..Meta::new_zeroed() });
        assert!(verify_all(record).is_ok() && !record[SECTOR..].starts_with(&MARK));
        assert_eq!(unescape(record).unwrap(), data);
        assert!(verify_all(record).is_err());
    }
}
