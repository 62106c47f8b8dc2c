//! Notices that a flash file's file system has yet to be mounted.

use std::collections::BTreeMap;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::time::UNIX_EPOCH;
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statfs, statvfs, statx};
use serde::{Deserialize, Serialize};

use super::note::write_durably;
use crate::flash::FlashError;
use crate::flash::open::nearest_existing;

/// A file in the state directory, with the mount point under which each flash file was last opened.
#[derive(Clone, Default)]
pub struct MountNote {
    file: Option<PathBuf>,
    /// Speaks for the files that the note lacks, as after an upgrade.
    pub(super) fstab: PathBuf,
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
        Self { file, fstab: "/etc/fstab".into(), writing: Arc::default() }
    }

    /// Fails unless the path leads to the file system that the flash should be on.
    pub fn refuse_if_unmounted(&self, flash: &Path) -> Result<(), FlashError> {
        let Some(file) = &self.file else { return Ok(()) };
        let is_missing = flash.try_exists().is_ok_and(|exists| !exists);
        let mount = match read(file) {
            Err(error) if is_missing => return Err(FlashError::MountsUnknown(error)),
            mounts => mounts.unwrap_or_default().remove(flash),
        };
        if mount.is_none() && is_missing {
            return self
                .unmounted_in_fstab(flash)
                .map_or(Ok(()), |it| Err(FlashError::NotMounted(it)));
        }
        let Some(mount) = mount.filter(|it| !it.has(file) && may_lead_to(flash, &it.point)) else {
            return Ok(());
        };
        let has_its_root = match fs::metadata(&mount.point) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => false,
            found => found?.ino() == mount.root_inode,
        };
        let is_mounted = match mount.file_system {
            Some(id) => file_system_at(&mount.point) == Some(id),
            None => !is_missing || is_mount_point(&mount.point) == Some(true),
        };
        (has_its_root && is_mounted).then_some(()).ok_or(FlashError::NotMounted(mount.point))
    }

    /// Whether a file that [`Self::refuse_if_unmounted`] has passed is missing, and may yet come back
    /// with another mount. A path that the note lacks is new in the config, unless it `has_had_a_drive`.
    pub fn may_be_hidden(&self, flash: &Path, has_had_a_drive: bool) -> bool {
        let Some(file) = self.file.as_ref().filter(|_| !flash.exists()) else { return false };
        let Some(mut mounts) = read(file).ok().filter(|_| file.exists()) else { return true };
        let Some(mount) = mounts.remove(flash) else { return has_had_a_drive };
        may_lead_to(flash, &mount.point) && {
            let is_covered = nearest_existing(flash).is_some_and(|real| {
                mount_point_of(&real)
                    .is_some_and(|it| it != mount.point && it.starts_with(&mount.point))
            });
            let is_in_memory = statfs(&mount.point).is_ok_and(|it| it.f_type == libc::TMPFS_MAGIC);
            is_covered || !(mount.file_system.is_some() || mount.has(file) || is_in_memory)
        }
    }

    fn unmounted_in_fstab(&self, flash: &Path) -> Option<PathBuf> {
        let table = fs::read_to_string(&self.fstab).ok()?;
        let real = flash.ancestors().find_map(|it| it.canonicalize().ok())?;
        let rows = table.lines().filter(|it| !it.trim_start().starts_with('#'));
        rows.filter_map(|it| {
            Some(PathBuf::from(it.split_whitespace().nth(1)?.replace("\\040", " ")))
        })
        .filter(|point| point.parent().is_some())
        .filter(|point| flash.starts_with(point) || real.starts_with(point))
        .find(|point| !point.exists() || is_mount_point(point) == Some(false))
    }

    /// Call it before the flash takes a record. A device leaves a note that lists nothing.
    pub fn record(&self, flash: &Path) -> io::Result<()> {
        let Some(file) = &self.file else { return Ok(()) };
        let real = flash.canonicalize()?;
        let mount = match real.parent().filter(|_| real.is_file()).and_then(mount_point_of) {
            Some(point) => {
                let (root_inode, file_system) = (fs::metadata(point)?.ino(), file_system_at(point));
                Some(Mount { point: point.into(), root_inode, file_system })
            }
            None if file.exists() => return Ok(()),
            None => None,
        };
        let _alone = self.writing.lock().expect("a panic ends the daemon");
        let mut mounts = read(file).unwrap_or_default();
        if mount.is_some_and(|it| mounts.insert(flash.into(), it.clone()) == Some(it)) {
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
