//! Notices that a flash file's file system has yet to be mounted, although a file may lie under the
//! mount point.

use std::collections::BTreeMap;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statfs, statvfs, statx};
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
    /// Tells it from another file system of its kind, whose root has the same inode.
    #[serde(default)]
    file_system: Option<u64>,
}

impl Mount {
    /// What has the note itself is mounted, even if it has been copied to another file system.
    fn has(&self, note: &Path) -> bool {
        note.canonicalize().is_ok_and(|it| it.starts_with(&self.point))
    }
}

impl MountNote {
    /// Without a state directory, nothing is noted or refused.
    pub fn new(state_dir: Option<&Path>) -> Self {
        let file = state_dir.map(|dir| dir.join("mounts.json"));
        Self { file, writing: Arc::default() }
    }

    /// Fails unless the path leads to the file system that the flash should be on.
    pub fn refuse_if_unmounted(&self, flash: &Path) -> Result<(), FlashError> {
        let Some(file) = &self.file else { return Ok(()) };
        if fs::metadata(flash).is_ok_and(|it| it.file_type().is_block_device()) {
            return Ok(());
        }
        let mount = read(file).map_err(FlashError::UnreadableMountNote)?.remove(flash);
        let Some(mount) = mount.filter(|it| !it.has(file) && may_lead_to(flash, &it.point)) else {
            return Ok(());
        };
        let has_its_root = match fs::metadata(&mount.point) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            found => found?.ino() == mount.root_inode,
        };
        let is_mounted =
            mount.file_system.is_none_or(|it| file_system_at(&mount.point) == Some(it));
        (has_its_root && is_mounted).then_some(()).ok_or(FlashError::NotMounted(mount.point))
    }

    /// Call it before the flash takes a record. A device needs no note. A note that cannot be read is
    /// left as it is, since it may have been all that guarded another path.
    pub fn record(&self, flash: &Path) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let real = flash.canonicalize()?;
        let Some(point) = real.parent().filter(|_| real.is_file()).and_then(mount_point_of) else {
            return Ok(());
        };
        let (root_inode, file_system) = (fs::metadata(point)?.ino(), file_system_at(point));
        let mount = Mount { point: point.into(), root_inode, file_system };
        let _alone = self.writing.lock().expect("a panic ends the daemon");
        let mut mounts = read(file)?;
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

fn mount_point_of(real: &Path) -> Option<&Path> {
    real.ancestors().find(|it| is_mount_point(it) == Some(true))
}

/// `None` if the kernel does not say.
fn is_mount_point(path: &Path) -> Option<bool> {
    let found = statx(CWD, path, AtFlags::empty(), StatxFlags::empty()).ok()?;
    let has_it = |attributes: StatxAttributes| attributes.contains(StatxAttributes::MOUNT_ROOT);
    has_it(found.stx_attributes_mask).then(|| has_it(found.stx_attributes))
}

/// A number that a file system gets when it is made, and keeps through reboots.
fn file_system_at(point: &Path) -> Option<u64> {
    match statfs(point).ok()?.f_type {
        // These make it of their UUID.
        libc::EXT4_SUPER_MAGIC | libc::BTRFS_SUPER_MAGIC => Some(statvfs(point).ok()?.f_fsid),
        libc::XFS_SUPER_MAGIC => {
            let made = fs::metadata(point).and_then(|it| it.created()).ok()?;
            Some(made.duration_since(UNIX_EPOCH).ok()?.as_nanos() as u64)
        }
        _ => None,
    }
}

/// False once the operator has pointed a link in the path elsewhere.
fn may_lead_to(flash: &Path, mount: &Path) -> bool {
    let leads_there =
        |it: &Path| it.canonicalize().map_or(it.is_symlink(), |it| it.starts_with(mount));
    flash.starts_with(mount) || flash.ancestors().any(leads_there)
}
