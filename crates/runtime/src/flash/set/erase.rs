//! Erasing a drive that the operator has removed.
//!
//! The first superblock goes last, and a tombstone takes its place. So the drive is recognised at every point, and
//! an erasure that is cut short can be repeated.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, FileTypeExt};
use std::path::Path;
use std::time::{Duration, Instant};

use rustix::fs::{Advice, FallocateFlags, fadvise, fallocate};
use tandem_log::DriveId;
use tokio::time::sleep;

use super::bay::Bay;
use super::{FlashKeeper, Opener};
use crate::flash::deadline::Progress;
use crate::flash::device::Access;
use crate::flash::open::{claim, drive_at, examine};
use crate::flash::superblock::{COPY_BYTES, copy_offsets};
use crate::flash::{FlashError, SEGMENTS_OFFSET, Superblock, format, tombstone};

const STEP_BYTES: u64 = 16 << 20;
/// Nobody waits any longer for a drive that has taken this long for one step.
const STEP_LIMIT: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(20);

/// How far the last erasure of a drive has got.
#[derive(Clone)]
pub(super) enum Erasure {
    /// It last made progress at this time.
    Running(Instant),
    /// The error says why the drive may still have data. It answers only those who were waiting, since
    /// another drive may be at the path a moment later.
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
            let is_due = !matches!(erasures.get(&id), Some(Erasure::Running(_)));
            erasures.extend(is_due.then(|| (id, Erasure::Running(Instant::now()))));
            is_due
        };
        if is_due {
            let bay = self.0.clone();
            std::thread::Builder::new()
                .name("erase-drive".into())
                .spawn(move || bay.run_erasure(&path, id))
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

impl Bay {
    fn run_erasure(&self, path: &Path, id: DriveId) {
        let note = |now| drop(self.state().erasures.insert(id, now));
        let (progress, steps) = Progress::watched();
        let erased = std::thread::scope(|scope| {
            scope.spawn(|| steps.into_iter().for_each(|()| note(Erasure::Running(Instant::now()))));
            self.opener.erase(path, id, &{ progress })
        });
        note(Erasure::Ended(erased.map_err(|why| format!("{}: {why}", path.display()))));
    }
}

impl Opener {
    /// Succeeds only if it has just read the drive's tombstone at `path`, and no data at its ends or in a sample of the rest.
    pub(super) fn erase(
        &self,
        path: &Path,
        id: DriveId,
        progress: &Progress,
    ) -> Result<(), FlashError> {
        let absent = || io::Error::other("what is there now, if anything, is not that drive");
        self.mounts.refuse_if_unmounted(path)?;
        // Whatever else is at the path is not even claimed.
        (drive_at(path) == Some(id)).then_some(()).ok_or_else(absent)?;
        let is_device = path.metadata()?.file_type().is_block_device();
        let file = claim(path, is_device, progress)?;
        let drive = Access::blocking(&file);
        if Superblock::find(&drive)?.is_some_and(|(found, _)| found.drive == id) {
            examine(&file, self.host, &self.settings_for(path), progress)?;
            overwrite(&file, is_device, id, progress)?;
        }
        fadvise(&file, 0, None, Advice::DontNeed).map_err(io::Error::from)?;
        let is_erased = tombstone::read(&drive)? == Some(id)
            && format::is_blank(&drive)?
            && format::find_data(&file, progress)?.is_none();
        let has_data = "it has been overwritten with zeros, but reading it gives other data";
        is_erased.then_some(()).ok_or(io::Error::other(has_data))?;
        Ok((drive_at(path) == Some(id)).then_some(()).ok_or_else(absent)?)
    }
}

fn overwrite(file: &File, is_device: bool, id: DriveId, progress: &Progress) -> io::Result<()> {
    let drive = Access::blocking(file);
    let (end, [_, last_copy]) = (drive.length()?, copy_offsets(&drive)?);
    for Range { start, end } in
        [SEGMENTS_OFFSET..last_copy, last_copy..end, COPY_BYTES..SEGMENTS_OFFSET]
    {
        for offset in (start..end).step_by(STEP_BYTES as usize) {
            zero(file, is_device, offset, STEP_BYTES.min(end - offset))?;
            file.sync_data()?;
            progress.step()?;
        }
    }
    let mut first_block = tombstone::of(id);
    first_block.resize(COPY_BYTES as usize, 0);
    drive.write(0, first_block)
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
