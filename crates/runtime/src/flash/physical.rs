//! How much of a drive a power cut can destroy while one sector is being written.

use std::fs::{self, File};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};
use tandem_log::SECTOR_BYTES;

use super::FlashError;

/// The superblocks and the halves of the ledger are aligned to no more than this.
const MOST_BYTES: u64 = 4096;

/// Why a write to a drive can share a physical sector with an acknowledged one, whatever gaps the host leaves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum Unprotected {
    #[error(
        "a power cut can destroy acknowledged writes on it, because its physical sectors have {0} \
         bytes: use a drive with power-loss protection, or with physical sectors of {MOST_BYTES} bytes at most"
    )]
    LargeSectors(u64),
    #[error(
        "a power cut can destroy acknowledged writes on it, because it is not aligned to its drive's \
         physical sectors: use the whole drive, or a partition that begins at a multiple of 1 MiB"
    )]
    Misaligned,
}

/// The physical sectors of a drive on which a power cut can tear them.
#[derive(Debug, PartialEq)]
struct Tearable {
    bytes: u64,
    is_aligned: bool,
}

/// The size of the physical sectors of a device, or of the one under a file, unless a power cut
/// cannot tear them or the kernel does not say.
pub fn tearable_bytes(file: &File) -> u64 {
    let bytes = Tearable::under(file).map_or(SECTOR_BYTES, |it| it.bytes);
    bytes.clamp(SECTOR_BYTES, MOST_BYTES).next_power_of_two()
}

/// Why a host cannot protect a device, or the one under a file, from a power cut.
pub fn why_unprotected(file: &File) -> Option<Unprotected> {
    Tearable::under(file)?.why_unprotected()
}

/// Call it before formatting. A drive that is formatted stays in use, since it may have the last copy of a write.
pub fn refuse_if_unprotected(file: &File) -> Result<(), FlashError> {
    why_unprotected(file).map_or(Ok(()), |why| Err(FlashError::Unprotected(why)))
}

impl Tearable {
    fn under(file: &File) -> Option<Self> {
        let found = file.metadata().ok()?;
        let number = if found.file_type().is_block_device() { found.rdev() } else { found.dev() };
        Self::of(&PathBuf::from(format!("/sys/dev/block/{}:{}", major(number), minor(number))))
    }

    fn of(device: &Path) -> Option<Self> {
        // A partition's queue is its drive's.
        let queue =
            ["queue", "../queue"].map(|it| device.join(it)).into_iter().find(|it| it.exists())?;
        let read = |name| fs::read_to_string(queue.join(name)).unwrap_or_default();
        // Flash that has no volatile cache finishes its writes on stored power.
        let is_protected =
            read("write_cache").trim() == "write through" && read("rotational").trim() == "0";
        let bytes = read("physical_block_size").trim().parse().ok()?;
        // It is -1 for a volume whose parts are not aligned alike.
        let offset = fs::read_to_string(device.join("alignment_offset"));
        let is_aligned = offset.ok().is_none_or(|it| it.trim() == "0");
        (!is_protected).then_some(Self { bytes, is_aligned })
    }

    fn why_unprotected(&self) -> Option<Unprotected> {
        match self.bytes {
            // The kernel also reckons the offset against a RAID's chunks, which do not tear.
            bytes if bytes <= SECTOR_BYTES => None,
            ..=MOST_BYTES => (!self.is_aligned).then_some(Unprotected::Misaligned),
            bytes => Some(Unprotected::LargeSectors(bytes)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is made of a drive, and of a partition of it that has this `alignment_offset`.
    fn tearable(physical: &str, cache: &str, rotational: u8, offset: i32) -> [Option<Tearable>; 2] {
        let drive = tempfile::tempdir().unwrap();
        let [queue, partition] = ["queue", "sda1"].map(|it| drive.path().join(it));
        fs::create_dir(&queue).and_then(|()| fs::create_dir(&partition)).unwrap();
        fs::write(queue.join("physical_block_size"), format!("{physical}\n")).unwrap();
        fs::write(queue.join("write_cache"), format!("{cache}\n")).unwrap();
        fs::write(queue.join("rotational"), format!("{rotational}\n")).unwrap();
        fs::write(drive.path().join("alignment_offset"), "0\n").unwrap();
        fs::write(partition.join("alignment_offset"), format!("{offset}\n")).unwrap();
        [drive.path(), &partition].map(Tearable::of)
    }

    #[test]
    fn only_flash_without_a_volatile_cache_is_trusted_not_to_tear_its_physical_sectors() {
        for (physical, cache, rotational, bytes) in [
            ("4096", "write back", 0, Some(4096)),
            ("4096", "write through", 1, Some(4096)),
            ("4096", "write through", 0, None),
            ("512", "write back", 0, Some(512)),
            ("16384", "write back", 0, Some(16384)),
            ("", "write back", 0, None),
        ] {
            let found = tearable(physical, cache, rotational, 0);
            assert_eq!(found.map(|it| Some(it?.bytes)), [bytes; 2]);
        }
    }

    #[test]
    fn sectors_that_can_tear_must_be_small_and_aligned() {
        let large = Some(Unprotected::LargeSectors(16384));
        for (physical, cache, offset, drive_and_partition) in [
            ("4096", "write back", 0, [None, None]),
            ("4096", "write back", 512, [None, Some(Unprotected::Misaligned)]),
            ("4096", "write back", -1, [None, Some(Unprotected::Misaligned)]),
            ("512", "write back", 512, [None, None]),
            ("16384", "write back", 0, [large, large]),
            ("16384", "write through", 512, [None, None]),
        ] {
            let found = tearable(physical, cache, 0, offset);
            assert_eq!(found.map(|it| it?.why_unprotected()), drive_and_partition);
        }
    }
}
