//! Tells a flash file that was deleted from one whose file system has yet to be mounted.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};
use std::{fs, io};

use rustix::fs::{AtFlags, CWD, StatxAttributes, StatxFlags, statx};

use super::note::write_durably;
use crate::flash::FlashError;

/// A file in the state directory, with the mount point under which each flash file was last opened.
#[derive(Clone, Default)]
pub struct MountNote {
    file: Option<PathBuf>,
    writing: Arc<Mutex<()>>,
}

impl MountNote {
    pub fn new(state_dir: Option<&Path>) -> Self {
        Self { file: state_dir.map(|dir| dir.join("mounts.json")), ..Self::default() }
    }

    pub fn refuse_if_unmounted(&self, flash: &Path) -> Result<(), FlashError> {
        let is_missing = |_: &&PathBuf| flash.try_exists().is_ok_and(|exists| !exists);
        let Some(file) = self.file.as_ref().filter(is_missing) else { return Ok(()) };
        let mount = read(file).map_err(FlashError::MountsUnknown)?.remove(flash);
        match mount.filter(|it| !is_mount_point(it) && may_lead_to(flash, it)) {
            Some(mount) => Err(FlashError::NotMounted(mount)),
            None => Ok(()),
        }
    }

    /// Call it before the flash takes a record.
    pub fn record(&self, flash: &Path) -> io::Result<()> {
        let Some(file) = self.file.as_ref().filter(|_| flash.is_file()) else { return Ok(()) };
        let real = flash.canonicalize()?;
        let Some(mount) = real.ancestors().find(|it| is_mount_point(it)) else { return Ok(()) };
        let _alone = self.writing.lock().expect("a panic ends the daemon");
        let mut mounts = read(file).unwrap_or_default();
        if mounts.insert(flash.into(), mount.into()).as_deref() == Some(mount) {
            return Ok(());
        }
        write_durably(file, &mounts)
    }
}

fn read(file: &Path) -> io::Result<BTreeMap<PathBuf, PathBuf>> {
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
