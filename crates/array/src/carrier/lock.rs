//! A path's lock, which one carrier holds from before its first change until the kernel has returned every command.
//!
//! The kernel sends what it has queued whenever the path works again. So while the lock is held, nobody else may make
//! that path the holder of the reservation. The lock is a file's, since udev locks the device itself.
//! It is named by the pair of ports, which may have the LUN under several numbers.

use std::fs::{self, File, TryLockError};
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::sysfs::ports_of;
use crate::scsi::Fault;

/// A file in here must never be deleted while its path exists, or two carriers could lock one each.
const FOLDER: &str = "/run/tandem-scsi";
/// The last carrier is usually on its way out.
const PATIENCE: Duration = Duration::from_secs(5);
const POLL: Duration = Duration::from_millis(10);

/// Its file is empty unless a change may have left the kernel without an answer. That outlasts the path.
pub(super) struct PathLock {
    file: File,
    is_unsettled: AtomicBool,
}

impl PathLock {
    pub(super) fn take(wwid: &str, address: &str) -> Result<Self, Fault> {
        let name = Path::new(FOLDER).join(format!("{wwid}@{}", ports_of(address)));
        let file = File::options().append(true).create(true).open(name)?;
        let began_at = Instant::now();
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(Self { file, is_unsettled: false.into() }),
                Err(TryLockError::WouldBlock) if began_at.elapsed() < PATIENCE => sleep(POLL),
                Err(TryLockError::WouldBlock) => {
                    return Err(Fault::Lost(
                        "it is in use, or the kernel still has its last user's commands".into(),
                    ));
                }
                Err(TryLockError::Error(error)) => return Err(error.into()),
            }
        }
    }

    /// Comes before each change.
    pub(super) fn unsettle(&self) -> Result<(), Fault> {
        if !self.is_unsettled.swap(true, SeqCst) {
            self.file.set_len(1)?;
        }
        Ok(())
    }

    /// Notes that every change has been answered, or that the path has answered a later command.
    pub(super) fn settle(&self) -> Result<(), Fault> {
        Ok(self.file.set_len(0)?)
    }

    /// The pairs of ports of a LUN's paths whose files are not empty.
    pub(super) fn unsettled(wwid: &str) -> Result<Vec<String>, Fault> {
        let mut pairs = Vec::new();
        for file in fs::read_dir(FOLDER)? {
            let (file, prefix) = (file?, format!("{wwid}@"));
            if let Some(ports) = file.file_name().to_string_lossy().strip_prefix(&prefix)
                && file.metadata()?.len() > 0
            {
                pairs.push(ports.to_owned());
            }
        }
        Ok(pairs)
    }
}
