//! A copy of the fence in one sector of the LUN.
//!
//! Some targets forget their reservations when they restart. A stale owner would then find a LUN
//! with no keys, and take it. So whoever takes the reservation also reads this sector and then
//! writes it, both under that reservation.
//!
//! The sector moves when the disk grows, and its old place becomes the guest's. So a copy can refuse a
//! login, but admits none (`lun/entrance.rs`).
//!
//! It also tells later owners that the LUN has failed to zero what it had unmapped. They could not
//! find that out again, since the target's cache may show zeros that it has failed to write. So a
//! resize leaves the old copy until the first login at the new size has taken that over.

use crc_fast::CrcAlgorithm::Crc32Iscsi;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::Token;
use tandem_protocol::recovery::JournalSuperblock;

use super::reservation::Key;
use super::{Command, Fault, Nexus, field};

const MAGIC: &[u8; 8] = b"TNDMFNC1";
/// The byte after the checksum.
const IGNORES_UNMAP_AT: usize = 20;
/// This far before the mark is a sector of the ring, which a target's cache is less likely to have than the mark.
const CONTROL_DISTANCE_BYTES: u64 = 8 << 20;

#[derive(Clone, Copy)]
pub(crate) struct Mark {
    pub key: Key,
    pub ignores_unmap: bool,
}

/// The key in the LUN's mark, if it has one.
pub(crate) async fn of(nexus: &impl Nexus, mark_sector: Option<u64>) -> Result<Option<Key>, Fault> {
    match mark_sector {
        Some(sector) => read(nexus, sector.saturating_mul(SECTOR_BYTES)).await,
        None => Ok(None),
    }
}

/// The key in the sector at `offset`, or `None` if it holds anything else.
pub(crate) async fn read(nexus: &impl Nexus, offset: u64) -> Result<Option<Key>, Fault> {
    Ok(read_whole(nexus, offset).await?.map(|mark| mark.key))
}

pub(crate) async fn read_whole(nexus: &impl Nexus, offset: u64) -> Result<Option<Mark>, Fault> {
    let read = async |offset| nexus.retry(&Command::read(offset, SECTOR_BYTES)).await;
    // tgt calls any failed read a medium error. A bad sector fails between two reads of another that work.
    for _ in 0..2 {
        match read(offset).await {
            Err(Fault::Medium(_)) => {}
            sector => return decode(&sector?),
        }
        read(offset.saturating_sub(CONTROL_DISTANCE_BYTES)).await.map_err(|fault| match fault {
            Fault::Medium(_) => Fault::Unusable(format!(
                "its drive is away, or the copy of its fence, at byte {offset}, is on a bad sector among others: see docs/san.md"
            )),
            fault => fault,
        })?;
    }
    Err(bad_sector(offset))
}

fn bad_sector(offset: u64) -> Fault {
    Fault::Unusable(format!(
        "the copy of its fence, at byte {offset}, is on a bad sector: see docs/san.md"
    ))
}

/// Whether a read of the mark has met a bad sector. A login takes that for a missing mark, but only while an
/// owner's key is on the LUN. Without one, that mark may have been all that kept an old owner out.
pub(crate) fn is_bad<T>(read: &Result<T, Fault>, mark_sector: Option<u64>) -> bool {
    let bad = mark_sector.map(|sector| bad_sector(sector.saturating_mul(SECTOR_BYTES)));
    read.as_ref().is_err_and(|fault| Some(fault) == bad.as_ref())
}

fn decode(sector: &[u8]) -> Result<Option<Mark>, Fault> {
    let key = Key(field(sector, MAGIC.len(), 8)?);
    let mark = Mark { key, ignores_unmap: field(sector, IGNORES_UNMAP_AT, 1)? == 1 };
    Ok((sector == encode(mark) && key.token().is_ok()).then_some(mark))
}

/// Whether a sector looks like a mark.
pub(crate) fn is_mark(sector: &[u8]) -> bool {
    sector.starts_with(MAGIC)
}

/// The fences of all the marks among whole sectors.
pub(crate) fn tokens_in(sectors: &[u8]) -> Vec<Token> {
    let likely = sectors.chunks(SECTOR_BYTES as usize).filter(|it| is_mark(it));
    likely.filter_map(|sector| decode(sector).ok()??.key.token().ok()).collect()
}

/// Whether the mark in `sector` says that the LUN ignores unmaps, or may.
pub(crate) async fn may_ignore_unmap(nexus: &impl Nexus, sector: u64) -> Result<bool, Fault> {
    match read_whole(nexus, sector.saturating_mul(SECTOR_BYTES)).await {
        Err(Fault::Unusable(_) | Fault::Failed { .. }) => Ok(true),
        found => Ok(found?.is_some_and(|mark| mark.ignores_unmap)),
    }
}

/// Whether a resize that was given up has left its superblock on the mark, whatever that said.
pub(crate) async fn is_covered(nexus: &impl Nexus, offset: u64) -> Result<bool, Fault> {
    Ok(JournalSuperblock::starts_slot(&nexus.retry(&Command::read(offset, SECTOR_BYTES)).await?))
}

/// Fails if the mark that was `found` rules `own` out.
pub(crate) fn check(found: Option<Key>, own: Key) -> Result<(), Fault> {
    match found {
        Some(key) if key > own => Err(Fault::Fenced),
        Some(key) if key == own => Err(Fault::TokenUsed),
        _ => Ok(()),
    }
}

/// The commands that write the mark durably.
pub(crate) fn write(offset: u64, own: Mark) -> Vec<Command> {
    vec![Command::write(offset, encode(own).into()), Command::synchronize_cache()]
}

/// The command that writes `new`, and does nothing once the sector holds anything but `old`.
pub(crate) fn replace(offset: u64, old: Mark, new: Mark) -> Command {
    Command::compare_and_write(offset, &encode(old), &encode(new))
}

fn encode(Mark { key, ignores_unmap }: Mark) -> Vec<u8> {
    let mut sector = [*MAGIC, key.0.to_be_bytes()].concat();
    sector.extend((crc_fast::checksum(Crc32Iscsi, &sector) as u32).to_be_bytes());
    sector.resize(SECTOR_BYTES as usize, 0);
    sector[IGNORES_UNMAP_AT] = ignores_unmap.into();
    sector
}
