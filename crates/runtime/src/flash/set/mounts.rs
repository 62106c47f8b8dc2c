//! Notices that a flash file's file system has yet to be mounted.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};
use serde::{Deserialize, Serialize};

use super::note::write_durably;
use crate::flash::FlashError;

/// A file in the state directory, with the mount point under which each flash file was last opened.
#[derive(Clone, Default)]
pub struct MountNote {
    file: Option<PathBuf>,
    writing: Arc<Mutex<()>>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Mount {
    point: PathBuf,
    /// Tells the file system from the folder under it, which a sandbox binds onto itself. Unlike a
    /// device number, or the `f_fsid` that XFS makes of that, it is the same after a reboot.
    root_inode: u64,
}

impl MountNote {
    pub fn new(state_dir: Option<&Path>) -> Self {
        Self { file: state_dir.map(|dir| dir.join("mounts.json")), ..Self::default() }
    }

    pub fn refuse_if_unmounted(&self, flash: &Path) -> Result<(), FlashError> {
        let Some(file) = &self.file else { return Ok(()) };
        let is_missing = flash.try_exists().is_ok_and(|exists| !exists);
        let mount = match read(file) {
            Err(error) if is_missing => return Err(FlashError::MountsUnknown(error)),
            mounts => mounts.unwrap_or_default().remove(flash),
        };
        // What has the note itself is mounted, even if it has been copied to another file system.
        let has_the_note =
            |it: &Mount| file.canonicalize().is_ok_and(|file| file.starts_with(&it.point));
        let Some(mount) = mount.filter(|it| !has_the_note(it) && may_lead_to(flash, &it.point))
        else {
            return Ok(());
        };
        let has_its_root = match fs::metadata(&mount.point) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            found => found?.ino() == mount.root_inode,
        };
        match has_its_root && (!is_missing || is_mount_point(&mount.point)) {
            true => Ok(()),
            false => Err(FlashError::NotMounted(mount.point)),
        }
    }

    /// Call it before the flash takes a record.
    pub fn record(&self, flash: &Path) -> io::Result<()> {
        let Some(file) = self.file.as_ref().filter(|_| flash.is_file()) else { return Ok(()) };
        let real = flash.canonicalize()?;
        let Some(point) = real.ancestors().skip(1).find(|it| is_mount_point(it)) else {
            return Ok(());
        };
        let mount = Mount { point: point.into(), root_inode: fs::metadata(point)?.ino() };
        let _alone = self.writing.lock().expect("a panic ends the daemon");
        let mut mounts = read(file).unwrap_or_default();
        if mounts.insert(flash.into(), mount.clone()) == Some(mount) {
            return Ok(());
        }
        write_durably(file, &mounts)
    }
}

fn read(file: &Path) -> io::Result<BTreeMap<PathBuf, Mount>> {
    match fs::read(file) {
        Err(error)
            if matches!(error.kind(), io::ErrorKind::NotFound | io::ErrorKind::NotADirectory) =>
        {
            Ok(BTreeMap::new())
        }
        text => Ok(serde_json::from_slice(&text?)?),
    }
}

fn is_mount_point(path: &Path) -> bool {
    statx(CWD, path, AtFlags::empty(), StatxFlags::empty())
        .is_ok_and(|it| it.stx_attributes.contains(StatxAttributes::MOUNT_ROOT))
}

/// False once the operator has pointed a link in the path elsewhere.
fn may_lead_to(flash: &Path, mount: &Path) -> bool {
    let leads_there =
        |it: &Path| it.canonicalize().map_or(it.is_symlink(), |it| it.starts_with(mount));
    flash.starts_with(mount) || flash.ancestors().any(leads_there)
}
