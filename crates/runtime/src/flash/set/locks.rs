//! Keeps a drive out of use while writes that an earlier run gave it may still land.
//!
//! The claim on a device lasts as long as those writes do, but the drive may be another device by now.
//! So each drive also has a lock in the state directory, under its id. Whatever writes records to the
//! drive keeps that file open, and the kernel does so for a process that has exited with writes in flight.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex, Weak};
use std::thread::sleep;
use std::time::{Duration, Instant};

use tandem_log::DriveId;

use crate::flash::FlashError;
use crate::flash::deadline::Progress;
use crate::flash::device::WriteLock;
use crate::flash::open::CLAIM_TIMEOUT;

/// Without a state directory that it can write, a host has only its claims.
#[derive(Clone, Default)]
pub struct DriveLocks {
    folder: Option<PathBuf>,
    held: Arc<Mutex<BTreeMap<DriveId, Weak<File>>>>,
}

impl DriveLocks {
    pub fn new(state_dir: Option<&Path>) -> Self {
        Self { folder: state_dir.map(|dir| dir.join("locks")), held: Arc::default() }
    }

    /// Returns a drive's lock, which this run may have already.
    pub fn take(&self, id: DriveId, progress: &Progress) -> Result<WriteLock, FlashError> {
        patiently(progress, || self.try_take(id))
    }

    /// Waits until no run, this one included, can have a write in flight to a drive.
    pub fn await_idle(&self, id: DriveId, progress: &Progress) -> Result<(), FlashError> {
        patiently(progress, || self.try_lock(id)).map(drop)
    }

    pub fn try_take(&self, id: DriveId) -> Result<WriteLock, FlashError> {
        let mut held = self.held.lock().expect("a panic ends the daemon");
        if let Some(file) = held.get(&id).and_then(Weak::upgrade) {
            return Ok(Some(file));
        }
        let lock = self.try_lock(id)?;
        held.extend(lock.as_ref().map(|file| (id, Arc::downgrade(file))));
        Ok(lock)
    }

    fn try_lock(&self, id: DriveId) -> Result<WriteLock, FlashError> {
        let Some(folder) = &self.folder else { return Ok(None) };
        let path = folder.join(id.to_string());
        let file = match File::open(&path) {
            // No run has the lock of a file that is not there.
            Err(error)
                if matches!(
                    error.kind(),
                    io::ErrorKind::NotFound | io::ErrorKind::NotADirectory
                ) =>
            {
                match fs::create_dir_all(folder).and_then(|()| File::create(&path)) {
                    Ok(file) => file,
                    Err(error) => {
                        tracing::warn!(path = %path.display(), %error, "cannot make a drive's lock");
                        return Ok(None);
                    }
                }
            }
            file => file.map_err(FlashError::UnreadableLock)?,
        };
        match file.try_lock() {
            Ok(()) => Ok(Some(file.into())),
            Err(TryLockError::WouldBlock) => Err(FlashError::StillClaimed),
            Err(TryLockError::Error(error)) => Err(FlashError::UnreadableLock(error)),
        }
    }
}

fn patiently(
    progress: &Progress,
    attempt: impl Fn() -> Result<WriteLock, FlashError>,
) -> Result<WriteLock, FlashError> {
    let started = Instant::now();
    loop {
        progress.step()?;
        match attempt() {
            Err(FlashError::StillClaimed) if started.elapsed() < CLAIM_TIMEOUT => {
                sleep(Duration::from_millis(10));
            }
            result => return result,
        }
    }
}
