//! How much of a drive a power cut can destroy while one sector is being written.

use std::fs::{self, File};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};

use rustix::fs::{major, minor};
use tandem_log::SECTOR_BYTES;

/// The superblocks and the halves of the ledger are aligned to no more than this.
const MOST_BYTES: u64 = 4096;

/// The size of the physical sectors of a device, or of the one under a file, unless a power cut
/// cannot tear them or the kernel does not say.
pub fn tearable_bytes(file: &File) -> u64 {
    let of_file = || {
        let found = file.metadata().ok()?;
        let number = if found.file_type().is_block_device() { found.rdev() } else { found.dev() };
        of_device(&PathBuf::from(format!("/sys/dev/block/{}:{}", major(number), minor(number))))
    };
    of_file().unwrap_or(SECTOR_BYTES)
}

fn of_device(device: &Path) -> Option<u64> {
    // A partition's queue is its drive's.
    let queue =
        ["queue", "../queue"].map(|it| device.join(it)).into_iter().find(|it| it.exists())?;
    let read = |name| fs::read_to_string(queue.join(name)).unwrap_or_default();
    // Flash that has no volatile cache finishes its writes on stored power.
    let is_protected =
        read("write_cache").trim() == "write through" && read("rotational").trim() == "0";
    let bytes: u64 = read("physical_block_size").trim().parse().ok()?;
    (!is_protected).then(|| bytes.clamp(SECTOR_BYTES, MOST_BYTES).next_power_of_two())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_flash_without_a_volatile_cache_is_trusted_not_to_tear_its_physical_sectors() {
        for (physical, cache, rotational, bytes) in [
            ("4096\n", "write back\n", "0\n", Some(4096)),
            ("4096\n", "write through\n", "1\n", Some(4096)),
            ("4096\n", "write through\n", "0\n", None),
            ("512\n", "write back\n", "0\n", Some(512)),
            ("16384\n", "write back\n", "0\n", Some(4096)),
            ("", "write back\n", "0\n", None),
        ] {
            let drive = tempfile::tempdir().unwrap();
            let [queue, partition] = ["queue", "sda1"].map(|it| drive.path().join(it));
            fs::create_dir(&queue).and_then(|()| fs::create_dir(&partition)).unwrap();
            fs::write(queue.join("physical_block_size"), physical).unwrap();
            fs::write(queue.join("write_cache"), cache).unwrap();
            fs::write(queue.join("rotational"), rotational).unwrap();
            assert_eq!([of_device(drive.path()), of_device(&partition)], [bytes; 2]);
        }
    }
}
