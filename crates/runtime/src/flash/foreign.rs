//! Telling damaged flash from a drive or a file that somebody else has taken over.
//!
//! A superblock proves only that this was flash once. Partitioning a drive, or copying a smaller image
//! onto it, leaves one or both in place. So before anything is written, a start looks for three signs:
//!
//! - The signature of a format that can be made without erasing both a superblock and its guard.
//! - The header of any other format, in the space before the first segment.
//! - A part that has been overwritten, with anything but zeros. A single rotten sector is no such part.
//!
//! No guest's data can be in any place that is read here.

use std::io;

use bytes::Bytes;
use tandem_log::SECTOR_BYTES;
use tandem_log::segment::{is_an_end, is_blank};

use super::FlashError;
use super::deadline::Progress;
use super::device::Access;
use super::marks::Stretches;
use super::superblock::{COPY_BYTES, MAGIC, SEGMENTS_OFFSET, Superblock, copy_offsets};

const MD_MAGIC: &[u8] = b"\xfc\x4e\x2b\xa9";

/// A sector with a header has at least so many zeros, which noise has not.
const HEADER_ZEROS: usize = 64;
/// It also has at least so many bytes that are neither zeros nor ours, which a few flipped bits are not.
const HEADER_BYTES: usize = 16;

/// So much dense data from a drive's first byte on is still taken for noise.
const NOISE_BYTES: u64 = 20 << 10;

/// What a format is called, and the offset and bytes of its magic.
type Signature = (&'static str, u64, &'static [u8]);

const SIGNATURES_AT_START: [Signature; 22] = [
    ("a gzip file", 0, b"\x1f\x8b\x08"),
    ("an xz file", 0, b"\xfd7zXZ\0"),
    ("a Zstandard file", 0, b"\x28\xb5\x2f\xfd"),
    ("a bzip2 file", 4, b"1AY&SY"),
    ("a zip archive", 0, b"PK\x03\x04"),
    ("a file that OpenSSL has encrypted", 0, b"Salted__"),
    ("a SquashFS file system", 0, b"hsqs"),
    ("an XFS file system", 0, b"XFSB"),
    ("a cramfs file system", 0, b"\x45\x3d\xcd\x28"),
    ("a LUKS volume", 0, b"LUKS\xba\xbe"),
    ("a Ceph OSD", 0, b"bluestore block device"),
    ("a qcow2 image", 0, b"QFI\xfb"),
    ("a RAID member", 0, MD_MAGIC),
    ("a partition table or a boot sector", 510, b"\x55\xaa"),
    ("a partition table", 512, b"EFI PART"),
    ("an LVM volume", 512, b"LABELONE"),
    ("an F2FS file system", 1024, b"\x10\x20\xf5\xf2"),
    ("an ext file system", 1080, b"\x53\xef"),
    ("swap space", 4086, b"SWAPSPACE2"),
    ("a partition table", 4096, b"EFI PART"),
    ("a RAID member", 4096, MD_MAGIC),
    ("a bcache device", 4120, b"\xc6\x85\x73\xf6\x4e\x1a\x45\xca"),
];

/// Linux's RAID in versions 0.90 and 1.0, and DRBD, leave the start of a drive alone.
fn signatures_at_end(length: u64) -> [Signature; 3] {
    let before_end = |bytes, align: u64| (length / align * align).saturating_sub(bytes);
    [
        ("a RAID member", before_end(64 << 10, 64 << 10), MD_MAGIC),
        ("a RAID member", before_end(8 << 10, 4 << 10), MD_MAGIC),
        ("a DRBD device", before_end(4 << 10, 4 << 10) + 60, b"\x83\x74\x02"),
    ]
}

/// Fails if flash that `superblock` describes may be somebody else's now. `erased` are its
/// stretches that have lost their marks.
pub fn refuse_if_taken_over(
    drive: &Access,
    superblock: &Superblock,
    erased: &[u32],
    progress: &Progress,
) -> Result<(), FlashError> {
    let mut reader = Reader { drive, progress, bad_pages: Vec::new() };
    if let Some((what, offset, _)) = reader.find_signature(superblock)? {
        return Err(FlashError::TakenOver { what, offset });
    }
    if let Some(offset) = reader.find_header(superblock)? {
        return Err(FlashError::TakenOver { what: "the header of another format", offset });
    }
    let mut overwritten = reader.overwritten_ends(superblock)?;
    overwritten.extend(erased.iter().flat_map(|it| Stretches::of(superblock).ends(*it).flatten()));
    for offset in overwritten {
        if reader.sector(offset)?.is_some_and(|it| !is_blank(&it) && !is_an_end(&it)) {
            return Err(FlashError::TakenOver { what: "data that Tandem did not write", offset });
        }
    }
    Ok(())
}

struct Reader<'a, 'f> {
    drive: &'a Access<'f>,
    progress: &'a Progress,
    /// Each may be slow to fail, so none is asked for twice.
    bad_pages: Vec<u64>,
}

impl Reader<'_, '_> {
    /// The sector that `offset` lies in, if it can be read.
    fn sector(&mut self, offset: u64) -> io::Result<Option<Bytes>> {
        self.progress.step()?;
        let page = offset / COPY_BYTES;
        if self.bad_pages.contains(&page) {
            return Ok(None);
        }
        let read = self.drive.read(offset - offset % SECTOR_BYTES, SECTOR_BYTES);
        Ok(read.inspect_err(|_| self.bad_pages.push(page)).ok())
    }

    fn find_signature(&mut self, superblock: &Superblock) -> io::Result<Option<Signature>> {
        // A file that was cut short ends among its records.
        let past_records = SEGMENTS_OFFSET + superblock.geometry.bytes();
        let at_end = signatures_at_end(self.drive.length()?).into_iter();
        let at_end = at_end.filter(|(_, offset, _)| *offset >= past_records);
        for signature @ (_, offset, magic) in SIGNATURES_AT_START.into_iter().chain(at_end) {
            let Some(sector) = self.sector(offset)? else { continue };
            // A superblock's checksum lies where a partition table has its magic.
            if sector[(offset % SECTOR_BYTES) as usize..].starts_with(magic)
                && !superblock.is_in(&sector)
            {
                return Ok(Some(signature));
            }
        }
        Ok(None)
    }

    /// Before the first segment, Tandem writes only zeros and superblocks. A format that begins later,
    /// or that no list has, still puts some fields among those zeros, or else fills more of the drive's start
    /// than noise may.
    fn find_header(&mut self, superblock: &Superblock) -> io::Result<Option<u64>> {
        let (ours, mut run_bytes) = (superblock.block(), 0);
        for offset in (0..SEGMENTS_OFFSET).step_by(SECTOR_BYTES as usize) {
            let Some(sector) = self.sector(offset)? else { continue };
            let zeros = sector.iter().filter(|byte| **byte == 0).count();
            let strange = sector.iter().zip(&ours).filter(|(it, ours)| **it != 0 && it != ours);
            let is_strange = strange.count() >= HEADER_BYTES && !sector.starts_with(&MAGIC);
            run_bytes = if is_strange { run_bytes + SECTOR_BYTES } else { 0 };
            if is_strange
                && (zeros >= HEADER_ZEROS || (run_bytes > offset && run_bytes > NOISE_BYTES))
            {
                return Ok(Some(offset));
            }
        }
        Ok(None)
    }

    /// The sectors to look at, at each end where not even the magic of a copy or its guard is left.
    fn overwritten_ends(&mut self, superblock: &Superblock) -> io::Result<Vec<u64>> {
        let ([first, last], [first_guard, last_guard]) =
            (copy_offsets(self.drive)?, superblock.guard_offsets());
        let sectors = |start, bytes| (start..start + bytes).step_by(SECTOR_BYTES as usize);
        let mut is_gone =
            |offset| io::Result::Ok(!self.sector(offset)?.is_some_and(|it| it.starts_with(&MAGIC)));
        let mut offsets = Vec::new();
        if is_gone(first)? && is_gone(first_guard)? {
            // Btrfs has only zeros before its superblock, which is where the first segment starts.
            offsets.extend(sectors(first, SEGMENTS_OFFSET + SECTOR_BYTES));
        }
        if last > last_guard && is_gone(last)? && is_gone(last_guard)? {
            offsets.extend(sectors(last_guard, COPY_BYTES).chain(sectors(last, COPY_BYTES)));
        }
        Ok(offsets)
    }
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::process::Command;

    use tandem_log::record::{Header, Kind, Record, RecordMeta};
    use tandem_log::{DiskId, Epoch, Sector, Seq};

    use super::*;
    use crate::flash::tests::{SIZE, Scratch, skip};
    use crate::flash::{examine_flash, ready_flash};

    /// Flash with a record in its last segment, which few overwrites reach.
    fn used_flash() -> Scratch {
        let scratch = Scratch::new();
        let geometry = scratch.open().unwrap().superblock.geometry;
        let meta = RecordMeta::new(Seq(0), Kind::Zero, Sector(0)..Sector(8), 512);
        let header = Header { disk: DiskId(1), epoch: Epoch(1), committed: Seq(0), meta };
        let last_segment = SEGMENTS_OFFSET + geometry.bytes() - geometry.segment_bytes;
        scratch.overwrite(last_segment, &Record::new(header, &[]).bytes());
        scratch
    }

    fn assert_left_alone(scratch: &Scratch, case: &str) {
        let (before, host) = (fs::read(&scratch.settings.path).unwrap(), "h1".parse().unwrap());
        let opened = scratch.open().map(|medium| medium.superblock);
        assert!(fs::read(&scratch.settings.path).unwrap() == before, "{case} was written to");
        assert!(
            matches!(opened, Err(FlashError::TakenOver { .. } | FlashError::Foreign)),
            "{case}: {opened:?}"
        );
        assert!(examine_flash(host, &scratch.settings).is_err(), "{case}");
        assert_eq!(ready_flash(host, &scratch.settings), None, "{case}");
    }

    #[test]
    fn flash_that_data_was_copied_over_is_left_alone_wherever_that_lies() {
        let (mib, all_but_last) = (1 << 20, SIZE - COPY_BYTES);
        let ranges =
            [0..30 << 10, 0..64 << 10, 0..mib, 0..all_but_last, 2 * mib..4 * mib, 7 * mib..SIZE];
        for range in ranges {
            let scratch = used_flash();
            scratch.overwrite(range.start, &vec![7; (range.end - range.start) as usize]);
            assert_left_alone(&scratch, &format!("{range:?}"));
        }
    }

    #[test]
    fn a_file_that_has_lost_both_superblocks_to_other_data_is_left_alone() {
        let scratch = used_flash();
        scratch.overwrite(0, &vec![7; 1 << 20]);
        scratch.overwrite(SIZE - COPY_BYTES, &[0; COPY_BYTES as usize]);
        assert_left_alone(&scratch, "an image");
    }

    #[test]
    fn a_drive_whose_last_partition_is_flash_is_left_alone() {
        let scratch = used_flash();
        let mut drive = vec![0; 2 * SIZE as usize];
        drive[510..512].copy_from_slice(b"\x55\xaa");
        drive.extend(fs::read(&scratch.settings.path).unwrap());
        fs::write(&scratch.settings.path, drive).unwrap();
        assert_left_alone(&scratch, "the drive");
    }

    #[test]
    fn a_signature_is_enough_and_the_flash_keeps_its_id_once_that_is_wiped() {
        for (what, offset, magic) in SIGNATURES_AT_START.into_iter().chain(signatures_at_end(SIZE))
        {
            let scratch = used_flash();
            let superblock = scratch.open().unwrap().superblock;
            scratch.overwrite(offset, magic);
            assert_left_alone(&scratch, what);
            scratch.overwrite(offset, &vec![0; magic.len()]);
            assert_eq!(scratch.open().unwrap().superblock, superblock, "{what}");
        }
    }

    #[test]
    fn what_real_tools_make_of_old_flash_is_left_alone() {
        for tool in [
            "mkfs.ext4 -qF -E nodiscard $0",
            "mkfs.ext4 -qF -E nodiscard $0 2M",
            "mkswap $0",
            "mkswap --pagesize 16384 $0",
            "mkfs.bfs $0",
            "seq 99999 | gzip | head -c 16384 1<>$0",
            "echo label:sun | sfdisk --wipe never $0",
            "echo start=2048 | sfdisk --wipe never $0",
            "echo label:gpt | sfdisk --wipe never $0",
        ] {
            let scratch = used_flash();
            let run = Command::new("sh").args(["-c", tool]).arg(&scratch.settings.path).output();
            match run.unwrap().status.success() {
                true => assert_left_alone(&scratch, tool),
                false => skip(&format!("`{tool}` to work")),
            }
        }
    }

    /// ZFS spares the first 8 KiB, and the last guard unless that is within 512 KiB of the end.
    #[test]
    fn a_label_like_that_of_zfs_is_left_alone() {
        let scratch = used_flash();
        let mut label = b"\x01\x01\0\0\0\0\0\0\0\0\0\x01".to_vec();
        for name in ["version", "name", "state", "txg", "pool_guid"] {
            label.extend([&[0, 0, 0, name.len() as u8], name.as_bytes(), &[0; 16]].concat());
        }
        label.resize(112 << 10, 0);
        scratch.overwrite(16 << 10, &label);
        assert_left_alone(&scratch, "a pool");
    }

    #[test]
    fn a_few_rotten_bytes_before_the_first_segment_cost_nothing() {
        let scratch = used_flash();
        let superblock = scratch.open().unwrap().superblock;
        for offset in (0..SEGMENTS_OFFSET - COPY_BYTES).step_by(SECTOR_BYTES as usize) {
            scratch.overwrite(offset, &[7; 8]);
        }
        assert_eq!(scratch.open().unwrap().superblock, superblock);
    }

    #[test]
    fn noise_in_any_one_page_costs_nothing() {
        let scratch = used_flash();
        let superblock = scratch.open().unwrap().superblock;
        let pages = |start| (start..start + (132 << 10)).step_by(COPY_BYTES as usize);
        for offset in pages(0).chain(pages(SIZE - (132 << 10))) {
            scratch.overwrite(offset, &[7; COPY_BYTES as usize]);
            assert_eq!(scratch.open().unwrap().superblock, superblock, "at {offset}");
        }
    }
}
