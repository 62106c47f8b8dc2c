//! A block device in memory, which hosts reach as they do a drive: by io_uring and direct I/O.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::ptr::null_mut;

use anyhow::{Context, Result};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, munmap};

use super::run_tool;

/// The kernel removes it when nothing has it open, so it outlives no crash. Only root can make one.
#[derive(Debug)]
pub struct LoopDevice {
    path: PathBuf,
    size_bytes: u64,
    backing: File,
    _open: File,
}

impl LoopDevice {
    /// A device of zeros, over a file in `dir` that has no name.
    pub fn new(dir: &Path, size_bytes: u64) -> Result<Self> {
        let backing = tempfile::NamedTempFile::new_in(dir)?;
        backing.as_file().set_len(size_bytes)?;
        let (path, open) = attach(backing.path(), &[])?;
        Ok(Self { path, size_bytes, backing: backing.into_file(), _open: open })
    }

    /// Its node in `/dev`.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Gives it all of its memory, and changes no contents. Formatting takes that memory away, and
    /// then the device's one worker would wait for a new page in every write.
    #[allow(unsafe_code)]
    pub fn populate(&self) -> Result<()> {
        const STEP_BYTES: u64 = 8 << 20;
        for offset in (0..self.size_bytes).step_by(STEP_BYTES as usize) {
            let len = STEP_BYTES.min(self.size_bytes - offset) as usize;
            // SAFETY: the mapping is new, nothing else learns its address, and it is never dereferenced.
            unsafe {
                let (access, file) = (ProtFlags::WRITE, &self.backing);
                let at = mmap(null_mut(), len, access, MapFlags::SHARED, file, offset)?;
                madvise(at, len, Advice::LinuxPopulateWrite).and(munmap(at, len))?;
            }
        }
        Ok(())
    }
}

/// Makes a loop device over `file`, which lasts until its last close. Returns its node, and it open.
pub(super) fn attach(file: &Path, options: &[&str]) -> Result<(PathBuf, File)> {
    let made = run_tool(Command::new("losetup").args(["--find", "--show"]).args(options).arg(file));
    let path = PathBuf::from(made.context("a loop device needs root")?.trim());
    let open = File::open(&path);
    // For a device that is open, this only takes effect at the last close.
    run_tool(Command::new("losetup").arg("--detach").arg(&path))?;
    Ok((path, open?))
}
