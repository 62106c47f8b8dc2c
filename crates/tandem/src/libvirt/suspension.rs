//! Telling a suspend that this hook has seen from one that came before it.
//!
//! 0.4.0 reported no suspend of Nova's guests, so their volumes' tickets say nothing about it. A suspend
//! is a managed save, which only its own host resumes. So a mark beside the save tells the two apart.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::PathBuf;

use super::autostart::{managed_save, would_be_resumed};
use super::ending::Ending;
use super::snapshots::is_managed_save;

/// Marks the guest's managed save, if the run that has just ended made it. A power cut may follow.
pub fn note_end(guest: &str, ending: Ending) -> io::Result<()> {
    let mark = mark(guest);
    if !would_be_resumed(guest) {
        fs::remove_file(mark).ok();
    } else if matches!(ending, Ending::Saved | Ending::Unknown) {
        File::create(&mark)?.sync_all()?;
        File::open(mark.with_file_name("."))?.sync_all()?;
    }
    Ok(())
}

/// Whether libvirt is restoring a managed save that this hook has not seen.
pub fn is_unseen(guest: &str) -> bool {
    fs::symlink_metadata(mark(guest)).is_err_and(|it| it.kind() == ErrorKind::NotFound)
        && is_managed_save(guest)
}

fn mark(guest: &str) -> PathBuf {
    managed_save(guest).with_extension("tandem")
}
