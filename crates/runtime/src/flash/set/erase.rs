//! Erasing a drive that the operator has removed.
//!
//! The superblocks go last. So an erasure that is cut short leaves a drive that is still recognised, and can be repeated.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{FallocateFlags, fallocate};
use tandem_log::DriveId;
use tokio::time::sleep;

use super::FlashKeeper;
use crate::flash::deadline::Progress;
use crate::flash::device::Access;
use crate::flash::open::{claim, drive_at};
use crate::flash::superblock::copy_offsets;
use crate::flash::{FlashError, SEGMENTS_OFFSET, Superblock};

const STEP_BYTES: u64 = 16 << 20;
/// Nobody waits any longer for a drive that has taken this long for one step.
const STEP_LIMIT: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(20);

/// How far a drive's erasure has got in this run of the daemon.
#[derive(Clone)]
pub(super) enum Erasure {
    /// It last made progress at this time.
    Running(Instant),
    /// The error says why the drive may still have data.
    Ended(Result<(), String>),
}

impl FlashKeeper {
    /// Overwrites all of a removed drive with zeros, or says why it has not. Dropping the future does not stop that.
    pub async fn erase(&self, id: DriveId) -> Result<(), String> {
        let entry = self.0.roster_now().get(id).filter(|it| it.is_dismissed).cloned();
        let entry = entry.ok_or("it has not been removed")?;
        let last_path =
            self.0.state().opened.iter().find(|it| it.id == id).map(|it| it.path.clone());
        let path =
            last_path.or(entry.path.map(Into::into)).ok_or("the host no longer knows its path")?;
        let is_due = {
            let erasures = &mut self.0.state().erasures;
            let is_due = matches!(erasures.get(&id), None | Some(Erasure::Ended(Err(_))));
            erasures.extend(is_due.then(|| (id, Erasure::Running(Instant::now()))));
            is_due
        };
        if is_due {
            let bay = self.0.clone();
            let work = move || {
                let note = |now| drop(bay.state().erasures.insert(id, now));
                let erased = erase(&path, id, || note(Erasure::Running(Instant::now())));
                note(Erasure::Ended(erased.map_err(|why| format!("{}: {why}", path.display()))));
            };
            std::thread::Builder::new()
                .name("erase-drive".into())
                .spawn(work)
                .expect("a thread can be started");
        }
        loop {
            sleep(POLL).await;
            match self.0.state().erasures[&id].clone() {
                Erasure::Ended(outcome) => return outcome,
                Erasure::Running(at) if at.elapsed() > STEP_LIMIT => return Err("it hangs".into()),
                Erasure::Running(_) => {}
            }
        }
    }
}

fn erase(path: &Path, id: DriveId, note_progress: impl Fn()) -> Result<(), FlashError> {
    let absent = || io::Error::other("what is there now, if anything, is not that drive");
    // Whatever else is at the path is not even claimed.
    (drive_at(path) == Some(id)).then_some(()).ok_or_else(absent)?;
    let is_device = path.metadata()?.file_type().is_block_device();
    let file = claim(path, is_device, &Progress::UNWATCHED)?;
    let drive = Access::blocking(&file);
    Superblock::find(&drive)?.filter(|(found, _)| found.drive == id).ok_or_else(absent)?;
    let (end, [_, last_copy]) = (drive.length()?, copy_offsets(&drive)?);
    for Range { start, end } in [SEGMENTS_OFFSET..last_copy, last_copy..end, 0..SEGMENTS_OFFSET] {
        for offset in (start..end).step_by(STEP_BYTES as usize) {
            zero(&file, is_device, offset, STEP_BYTES.min(end - offset))?;
            file.sync_data()?;
            note_progress();
        }
    }
    Ok(())
}

/// A file is overwritten, because a hole would leave its data on the drive under it.
fn zero(file: &File, is_device: bool, offset: u64, len: u64) -> io::Result<()> {
    match is_device {
        true => Ok(fallocate(
            file,
            FallocateFlags::ZERO_RANGE | FallocateFlags::KEEP_SIZE,
            offset,
            len,
        )?),
        false => file.write_all_at(&vec![0; len as usize], offset),
    }
}
