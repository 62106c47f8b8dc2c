//! What a flash device says about itself.
//!
//! ```text
//! | superblock | reserved | guard | segment 0 | ... | ledger | guard | skip map | unused | superblock |
//! 0                               64 KiB                                          the last whole 4 KiB
//! ```
//!
//! After formatting, only its version and its note that all segments are marked can change. There are
//! two copies, so that one bad sector does not make a host lose all of its records.
//!
//! The *guards* have the same bytes. Whatever overwrites the flash from one end must pass a copy and
//! its guard before it reaches a record. So flash that has lost both does not keep its id, under
//! which it would pass for intact. `super::marks` does the same for an erasure between the guards.

use std::io;

use serde::Serialize;
use tandem_log::segment::MAX_LEDGER_BYTES;
use tandem_log::{DriveId, FlashId, Geometry, HostId};
use tandem_protocol::{FIRST_FORMAT, FORMATS};
use zerocopy::little_endian::{U32, U64};
use zerocopy::{FromBytes, FromZeros, Immutable, IntoBytes, KnownLayout};

use super::FlashError;
use super::device::Access;

/// Where segment 0 starts. It keeps segments aligned to a drive's internal pages.
pub const SEGMENTS_OFFSET: u64 = 64 << 10;
/// The smallest flash that can be formatted.
pub const MIN_FLASH_BYTES: u64 = 4 << 20;

pub(super) const COPY_BYTES: u64 = 4096;
pub(super) const FIRST_GUARD_OFFSET: u64 = SEGMENTS_OFFSET - COPY_BYTES;
pub(super) const MAGIC: [u8; 8] = *b"TANDEMFL";
/// The version is the cluster's format plus this. A release refuses flash if either copy has a
/// version that it does not know.
const VERSION_OF_FORMAT_0: u32 = 2;

/// One sector, so that it cannot be torn. Every version keeps `magic`, `version` and `checksum`
/// where they are, so that a newer format is never mistaken for damage.
#[derive(FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
struct Raw {
    magic: [u8; 8],
    version: U32,
    segments: U32,
    flash: U64,
    size_bytes: U64,
    sector_bytes: U64,
    segment_bytes: U64,
    /// Padded with zeros.
    host: [u8; 32],
    has_marks: u8,
    /// Release 0.3.0 ignores it, and keeps the marks.
    is_fully_marked: u8,
    /// Zero on the first drive of a set, whose id is the flash id.
    drive: U64,
    /// The size of the ledger, if that is larger than release 0.3.0 would make it.
    ledger_bytes: U64,
    reserved: [u8; 410],
    /// CRC-32C of everything before it.
    checksum: U32,
}

impl Raw {
    fn expected_checksum(&self) -> u32 {
        crc_fast::crc32_iscsi(&self.as_bytes()[..size_of::<Self>() - size_of::<U32>()])
    }
}

/// Whose flash this is, and how it is laid out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct Superblock {
    /// Names the set of drives that it belongs to.
    pub flash: FlashId,
    /// Names this drive.
    pub drive: DriveId,
    /// The host that formatted it.
    pub host: HostId,
    /// The size that it was formatted for, superblocks included.
    pub size_bytes: u64,
    /// Its segments.
    pub geometry: Geometry,
    /// The newest format that its host has known the cluster to have.
    pub format: u16,
    /// Whether all segments have been marked, so that zeros at both ends of any show an erasure.
    pub is_fully_marked: bool,
    /// Whether the segments in its stretches were marked.
    #[serde(skip)]
    pub(super) has_marks: bool,
}

impl Superblock {
    /// Lays out `size_bytes` of new flash, which is at least [`MIN_FLASH_BYTES`].
    pub(crate) fn new(flash: FlashId, host: HostId, size_bytes: u64, sector_bytes: u64) -> Self {
        let geometry = Geometry::for_size(Self::room_in(size_bytes), sector_bytes);
        Self {
            flash,
            drive: DriveId(flash.0),
            host,
            size_bytes,
            geometry,
            format: FORMATS.oldest,
            is_fully_marked: false,
            has_marks: true,
        }
    }

    /// How much of `size_bytes` is left for a geometry.
    pub(super) fn room_in(size_bytes: u64) -> u64 {
        last_copy_offset(size_bytes) - SEGMENTS_OFFSET - COPY_BYTES
    }

    /// Whether the two differ only in what changes after formatting. If release 0.3.0 mends a copy, it
    /// leaves out the size of the ledger.
    pub(crate) fn is_same_flash(&self, other: &Self) -> bool {
        let geometry = Geometry {
            least_ledger_bytes: self.geometry.least_ledger_bytes,
            has_skip_map: self.geometry.has_skip_map,
            ..other.geometry
        };
        *self
            == Self {
                geometry,
                format: self.format,
                is_fully_marked: self.is_fully_marked,
                ..*other
            }
    }

    /// Adds what another copy knows, since a power cut can come between the writes of the two.
    fn merged(self, other: Option<Self>) -> Self {
        let other = other.filter(|it| it.is_same_flash(&self)).unwrap_or(self);
        Self {
            geometry: std::cmp::max_by_key(self.geometry, other.geometry, |it| {
                it.least_ledger_bytes
            }),
            format: self.format.max(other.format).max(FIRST_FORMAT),
            is_fully_marked: self.is_fully_marked || other.is_fully_marked,
            ..self
        }
    }

    /// The first and the last copy, where they are intact. If neither is and one cannot be read,
    /// that is an error: nothing shows then that the flash is blank or damaged.
    pub(crate) fn read_copies(drive: &Access) -> Result<[Option<Self>; 2], FlashError> {
        match copy_offsets(drive)?.map(|offset| Self::read_at(drive, offset)) {
            [Ok(Some(first)), Err(FlashError::Io(_))] => Ok([Some(first), None]),
            [Err(FlashError::Io(_)), Ok(Some(last))] => Ok([None, Some(last)]),
            [first, last] => Ok([first?, last?]),
        }
    }

    fn read_at(drive: &Access, offset: u64) -> Result<Option<Self>, FlashError> {
        match drive.read(offset, size_of::<Raw>() as u64) {
            Ok(sector) => Self::decode(Raw::ref_from_bytes(&sector).expect("a read is whole")),
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => Ok(None),
            Err(error) => Err(error.into()),
        }
    }

    /// What the flash was formatted with, and whether it may keep that id.
    pub(super) fn find(drive: &Access) -> Result<Option<(Self, bool)>, FlashError> {
        let copies = Self::read_copies(drive)?;
        let Some(found) = copies[0].or(copies[1]) else {
            return Ok(Self::of_erased_flash(drive).map(|found| (found.merged(None), false)));
        };
        let found = found.merged(copies[1]);
        let is_lost = |block: Option<Self>| !block.is_some_and(|it| it.is_same_flash(&found));
        let is_overwritten =
            |(copy, guard)| is_lost(copy) && Self::read_at(drive, guard).is_ok_and(is_lost);
        // Where a file was cut short, its first guard may be in the place of its last copy.
        let guards = found.guard_offsets();
        let is_whole = drive.length()? > guards[1];
        Ok(Some((found, is_whole && !copies.into_iter().zip(guards).any(is_overwritten))))
    }

    /// The first guard, if both ends are zeros. Anything else there may be somebody else's.
    fn of_erased_flash(drive: &Access) -> Option<Self> {
        let is_zeros = |(offset, len)| {
            drive.read(offset, len).is_ok_and(|it| it.iter().all(|byte| *byte == 0))
        };
        let is_erased = ends(copy_offsets(drive).ok()?).into_iter().all(is_zeros);
        Self::read_at(drive, FIRST_GUARD_OFFSET).ok()?.filter(|_| is_erased)
    }

    pub(super) fn guard_offsets(&self) -> [u64; 2] {
        [FIRST_GUARD_OFFSET, SEGMENTS_OFFSET + self.geometry.ledger().end]
    }

    /// Call it after [`Self::write_copies`], since it removes the signs of an erasure.
    pub(super) fn write_guards(&self, drive: &Access) {
        for offset in self.guard_offsets() {
            if !Self::read_at(drive, offset).is_ok_and(|it| it == Some(*self))
                && let Err(error) = drive.write(offset, self.block())
            {
                tracing::warn!(%error, offset, "a guard of the flash cannot be written");
            }
        }
    }

    /// Writes each copy that is not already this, one at a time. One is enough, so a sector that
    /// takes no writes does not cost the device. A drive that takes none must still give up its records.
    pub(crate) fn write_copies(&self, drive: &Access) -> Result<(), FlashError> {
        let (offsets, found) = (copy_offsets(drive)?, Self::read_copies(drive)?);
        let mend = |copy: usize| match found[copy] == Some(*self) {
            true => Ok(()),
            false => (drive.write(offsets[copy], self.block()))
                .inspect_err(|error| {
                    tracing::warn!(%error, "one of the flash's two superblocks cannot be written");
                })
                .or_else(|error| match found[copy] {
                    Some(old) if old.is_same_flash(self) => Ok(()),
                    _ => Err(error),
                }),
        };
        match [0, 1].map(mend) {
            // A start could believe an older superblock that is still there.
            [Err(error), _] if found[0].is_some() => Err(error.into()),
            [_, Err(error)] if found[1].is_some() => Err(error.into()),
            [Err(error), Err(_)] => Err(error.into()),
            _ => Ok(()),
        }
    }

    /// What is written for each copy.
    pub(super) fn block(&self) -> Vec<u8> {
        let mut block = self.encode().as_bytes().to_vec();
        block.resize(COPY_BYTES as usize, 0);
        block
    }

    /// Whether a start would find this flash's superblock in a sector.
    pub(super) fn is_in(&self, sector: &[u8]) -> bool {
        let found = Raw::ref_from_prefix(sector).ok().and_then(|(raw, _)| Self::decode(raw).ok());
        found.flatten().is_some_and(|it| it.is_same_flash(self))
    }

    fn encode(&self) -> Raw {
        let mut raw = Raw {
            magic: MAGIC,
            version: (VERSION_OF_FORMAT_0 + u32::from(self.format)).into(),
            segments: self.geometry.segments.into(),
            flash: self.flash.0.into(),
            size_bytes: self.size_bytes.into(),
            sector_bytes: self.geometry.sector_bytes.into(),
            segment_bytes: self.geometry.segment_bytes.into(),
            has_marks: self.has_marks.into(),
            is_fully_marked: self.is_fully_marked.into(),
            drive: if self.drive.0 == self.flash.0 { 0 } else { self.drive.0 }.into(),
            ledger_bytes: self.geometry.least_ledger_bytes.into(),
            ..Raw::new_zeroed()
        };
        let name = self.host.as_str().as_bytes();
        raw.host[..name.len()].copy_from_slice(name);
        raw.checksum = raw.expected_checksum().into();
        raw
    }

    fn decode(raw: &Raw) -> Result<Option<Self>, FlashError> {
        if raw.magic != MAGIC || raw.checksum.get() != raw.expected_checksum() {
            return Ok(None);
        }
        let version = raw.version.get();
        let format = match u16::try_from(version.wrapping_sub(VERSION_OF_FORMAT_0)) {
            Ok(format) if format <= FORMATS.newest => format,
            _ if version == 1 => return Err(FlashError::WithoutLedger),
            _ => return Err(FlashError::UnknownVersion(version)),
        };
        let geometry = Geometry {
            least_ledger_bytes: raw.ledger_bytes.get(),
            ..Geometry::new(raw.sector_bytes.get(), raw.segment_bytes.get(), raw.segments.get())
        };
        let (flash, size_bytes) = (FlashId(raw.flash.get()), raw.size_bytes.get());
        let sound = matches!(geometry.sector_bytes, 512 | 4096)
            && geometry.segment_bytes.is_power_of_two()
            && (64 << 10..=1 << 30).contains(&geometry.segment_bytes)
            && geometry.least_ledger_bytes <= MAX_LEDGER_BYTES
            && geometry.least_ledger_bytes.is_multiple_of(128 << 10)
            && SEGMENTS_OFFSET + geometry.ledger().end <= last_copy_offset(size_bytes);
        let host = String::from_utf8_lossy(&raw.host).trim_end_matches('\0').parse().ok();
        let (has_marks, is_fully_marked) = (raw.has_marks != 0, raw.is_fully_marked != 0);
        let drive = DriveId(if raw.drive.get() == 0 { flash.0 } else { raw.drive.get() });
        let found = |host| {
            let geometry = geometry.with_skip_map_within(last_copy_offset(size_bytes));
            Self { flash, drive, host, size_bytes, geometry, format, is_fully_marked, has_marks }
        };
        Ok(host.filter(|_| sound).map(found))
    }
}

pub(super) fn copy_offsets(drive: &Access) -> io::Result<[u64; 2]> {
    Ok([0, last_copy_offset(drive.length()?)])
}

/// The offset and length of each place that must be zeros for flash to count as merely erased.
pub(super) fn ends(copy_offsets: [u64; 2]) -> [(u64, u64); 2] {
    [(0, FIRST_GUARD_OFFSET), (copy_offsets[1], COPY_BYTES)]
}

fn last_copy_offset(length: u64) -> u64 {
    (length / COPY_BYTES).saturating_sub(1) * COPY_BYTES
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    fn sample() -> Superblock {
        Superblock::new(FlashId(9), "h1".parse().unwrap(), 32 << 20, 512)
    }

    #[test]
    fn damage_to_any_byte_is_noticed() {
        assert_eq!(size_of::<Raw>(), 512);
        assert_eq!(Superblock::decode(&sample().encode()).unwrap(), Some(sample()));
        for at in 0..size_of::<Raw>() {
            let mut raw = sample().encode();
            raw.as_mut_bytes()[at] ^= 4;
            assert_eq!(Superblock::decode(&raw).unwrap(), None, "byte {at}");
        }
    }

    #[test]
    fn a_large_drive_keeps_its_ledger_and_its_map_if_release_0_3_has_mended_one_copy() {
        for size_bytes in [256 << 30, 3_840_755_982_336, 30 << 40] {
            let new = Superblock::new(FlashId(9), "h1".parse().unwrap(), size_bytes, 512);
            let mut mended = Raw { ledger_bytes: 0.into(), ..new.encode() };
            mended.checksum = mended.expected_checksum().into();
            let [mended, whole] = [mended, new.encode()].map(|it| Superblock::decode(&it).unwrap());
            assert_eq!(mended.unwrap().merged(whole), new);
            assert!(new.geometry.has_skip_map && new.geometry.ledger_bytes() >= 64 << 20);
            assert_eq!(mended.unwrap().geometry.ledger_bytes(), new.geometry.small_ledger_bytes());
        }
    }

    #[test]
    fn a_newer_format_is_refused_rather_than_taken_for_damage() {
        let mut raw = Raw { version: 7.into(), ..sample().encode() };
        raw.checksum = raw.expected_checksum().into();
        assert!(matches!(Superblock::decode(&raw), Err(FlashError::UnknownVersion(7))));
    }

    #[test]
    fn flash_of_the_earlier_version_keeps_its_id_and_is_closed_to_the_builds_that_wrote_it() {
        let scratch = crate::flash::tests::Scratch::new();
        let superblock = scratch.open().unwrap().superblock;
        let mut earlier = Raw { version: 2.into(), ..superblock.encode() };
        earlier.checksum = earlier.expected_checksum().into();
        let copies = [0, last_copy_offset(superblock.size_bytes)];
        for offset in copies.into_iter().chain(superblock.guard_offsets()) {
            scratch.overwrite(offset, earlier.as_bytes());
        }
        for _ in 0..2 {
            let medium = scratch.open().unwrap();
            assert_eq!(medium.superblock, Superblock { format: FIRST_FORMAT, ..superblock });
            for offset in copies {
                let mut raw = Raw::new_zeroed();
                medium.file.read_exact_at(raw.as_mut_bytes(), offset).unwrap();
                assert!(raw.version.get() > 2);
            }
        }
    }

    #[test]
    fn flash_without_a_ledger_is_refused() {
        let mut raw = Raw { version: 1.into(), ..sample().encode() };
        raw.checksum = raw.expected_checksum().into();
        assert!(matches!(Superblock::decode(&raw), Err(FlashError::WithoutLedger)));
    }
}
