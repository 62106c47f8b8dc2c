//! When a source learned of a disk's migration. That is kept in a file, so that a later run can still tell whether
//! the guest's device has had a break since.

use std::path::{Path, PathBuf};
use std::{fs, io};

use tandem_log::DiskId;
use tandem_protocol::{Generation, Time};

use crate::address::disk_tag;

/// The boot comes last, so half a note counts for nothing.
pub fn write(
    dir: &Path,
    boot_id: &str,
    disk: DiskId,
    intent: Generation,
    at: Time,
) -> io::Result<()> {
    fs::write(path(dir, disk), format!("{} {} {boot_id}", intent.0, at.0))
}

/// The last intent that was noted in this boot, with its time since boot.
pub fn read(dir: &Path, boot_id: &str, disk: DiskId) -> Option<(Generation, Time)> {
    let note = fs::read_to_string(path(dir, disk)).ok()?;
    let (intent, time) = note.strip_suffix(boot_id)?.trim_end().split_once(' ')?;
    Some((Generation(intent.parse().ok()?), Time(time.parse().ok()?)))
}

pub fn forget(dir: &Path, disk: DiskId) {
    let _ = fs::remove_file(path(dir, disk));
}

fn path(dir: &Path, disk: DiskId) -> PathBuf {
    dir.join(format!("@{}.intent", disk_tag(disk)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_counts_only_if_it_is_whole_and_for_this_disk_and_boot() {
        let dir = tempfile::tempdir().unwrap();
        let (dir, disk) = (dir.path(), DiskId(1));
        write(dir, "this", disk, Generation(7), Time(50)).unwrap();
        assert_eq!(read(dir, "this", disk), Some((Generation(7), Time(50))));
        assert_eq!([read(dir, "next", disk), read(dir, "this", DiskId(2))], [None; 2]);
        let note = fs::read(path(dir, disk)).unwrap();
        for length in 0..note.len() {
            fs::write(path(dir, disk), &note[..length]).unwrap();
            assert_eq!(read(dir, "this", disk), None);
        }
    }
}
