//! The one sector that an erasure leaves, at the start of the drive.
//!
//! It has the drive's id and nothing else. So a host knows a drive that it has removed at any path, as it does
//! one that still has its superblock. To formatting, the sector is blank.

use std::io;

use tandem_log::{DriveId, SECTOR_BYTES};

use super::device::Access;

/// The id follows, and then zeros.
const WORDS: &[u8] = b"Tandem has erased this drive.\n";

/// The tombstone of a drive.
pub fn of(id: DriveId) -> Vec<u8> {
    let mut sector = [WORDS, &id.0.to_le_bytes()].concat();
    sector.resize(SECTOR_BYTES as usize, 0);
    sector
}

fn id_in(bytes: &[u8]) -> Option<DriveId> {
    let id = DriveId(u64::from_le_bytes(*bytes.strip_prefix(WORDS)?.first_chunk()?));
    bytes.starts_with(&of(id)).then_some(id)
}

/// The id that a drive had, if it has been erased.
pub fn read(drive: &Access) -> io::Result<Option<DriveId>> {
    Ok(id_in(&drive.read(0, drive.length()?.min(SECTOR_BYTES))?))
}

/// The bytes that were read at `offset`, without a tombstone.
pub fn skip(offset: u64, bytes: &[u8]) -> &[u8] {
    if offset == 0 && id_in(bytes).is_some() { &bytes[SECTOR_BYTES as usize..] } else { bytes }
}
