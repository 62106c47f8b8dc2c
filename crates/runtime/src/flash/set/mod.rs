//! A host's set of drives: which paths are opened, and what becomes of whatever is there.
//!
//! A drive is known by the ids in its superblock, and never by its path. `start.rs` opens the members
//! before the host runs. `bay.rs` brings in every other drive while it runs, and `keeper.rs` is what
//! the rest of the daemon sees. The protocol's roster says who is a member.

mod bay;
mod erase;
mod hung;
mod keeper;
mod locks;
mod mounts;
mod note;
mod reopen;
mod start;
#[cfg(test)]
mod tests;

use std::fs;
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

pub use bay::{AddOptions, DriveSlot};
pub use keeper::FlashKeeper;
pub use mounts::MountNote;
pub use start::Found;
use tandem_log::{DriveId, FlashId, HostId};
use tandem_protocol::{DriveConfig, DriveLedger};

use self::hung::{Attempt, HungDevices};
use self::locks::DriveLocks;
use self::note::RosterNote;
use super::device::{Drive, Poller, answers};
use super::open::drive_at;
use super::physical::{Unprotected, tearable_bytes, why_unprotected};
use super::purpose::Purpose;
use super::{FlashError, LedgerImage, Medium, Superblock, Watch, deadline, ready_flash};
use crate::{FlashSettings, Settings};

/// How long one step of opening a drive may take. Guests wait meanwhile, but the first step can be
/// a sync of all that a busy file system has cached, and giving up can cost the whole run its flash.
const OPEN_STEP_LIMIT: Duration = Duration::from_secs(15);

/// All that it takes to open one of a host's drives.
#[derive(Clone)]
pub struct Opener {
    host: HostId,
    /// The drives in the config. Any other is opened with the first one's settings.
    configured: Vec<FlashSettings>,
    note: RosterNote,
    mounts: MountNote,
    locks: DriveLocks,
    hung: HungDevices,
    /// One thread plays all of a host's stand-ins.
    poller: Arc<OnceLock<Arc<Poller>>>,
}

/// A drive that this process has claimed.
pub struct OpenDrive {
    path: PathBuf,
    node: Option<(u64, u64)>,
    superblock: Superblock,
    config: DriveConfig,
    unprotected: Option<Unprotected>,
    /// `None` if none of it can be read.
    ledger: Option<DriveLedger>,
    drive: Arc<Drive>,
    watch: Watch,
}

impl Opener {
    pub fn new(settings: &Settings) -> Self {
        let note = RosterNote::new(settings.state_dir.as_deref());
        Self {
            host: settings.name,
            configured: settings.flash.clone(),
            note,
            mounts: MountNote::new(settings.state_dir.as_deref()),
            locks: DriveLocks::new(settings.state_dir.as_deref()),
            poller: Arc::default(),
            hung: HungDevices::default(),
        }
    }

    /// The id of the flash that a new start would find there.
    pub fn ready_flash(&self, settings: &FlashSettings) -> Option<FlashId> {
        self.refuse_if_unmounted(&settings.path).ok()?;
        let flash = ready_flash(self.host, settings)?;
        self.locks.try_take(drive_at(&settings.path)?).ok().map(|_| flash)
    }

    /// A drive of the last run's set proves by itself that its file system is mounted.
    fn refuse_if_unmounted(&self, path: &Path) -> Result<(), FlashError> {
        let is_noted = |id| self.note.read().is_ok_and(|it| it.is_some_and(|it| it.has(id)));
        match self.mounts.refuse_if_unmounted(path) {
            Err(FlashError::UnreadableMountNote(_)) if drive_at(path).is_some_and(is_noted) => {
                Ok(())
            }
            result => result,
        }
    }

    fn configured_paths(&self) -> impl Iterator<Item = &Path> {
        self.configured.iter().map(|it| &*it.path)
    }

    fn is_configured(&self, path: &Path) -> bool {
        self.configured_paths().any(|it| it == path)
    }

    fn settings_for(&self, path: &Path) -> FlashSettings {
        FlashSettings { path: path.to_owned(), ..self.configured[0].clone() }
    }

    fn open(&self, settings: &FlashSettings, purpose: Purpose) -> Result<OpenDrive, FlashError> {
        self.open_unless_dismissed(settings, purpose, Vec::new())
    }

    /// Opening a drive writes to it, and one that the operator has removed is no longer the host's.
    fn open_unless_dismissed(
        &self,
        settings: &FlashSettings,
        purpose: Purpose,
        dismissed: Vec<DriveId>,
    ) -> Result<OpenDrive, FlashError> {
        let (opener, settings) = (self.clone(), settings.clone());
        let path = settings.path.clone();
        let attempt = Attempt::default();
        let (probing, working) = (attempt.clone(), attempt.clone());
        let probe = move || {
            let _until_the_thread_ends = &probing;
            answers(&path)
        };
        let notify = |state: sd_notify::NotifyState<'_>| drop(sd_notify::notify(&[state]));
        deadline::run_with_probe(OPEN_STEP_LIMIT, probe, notify, move |progress| {
            let Self { host, poller, hung, mounts, locks, .. } = &opener;
            if node_at(&settings.path).is_some_and(|it| hung.has(*working.get_or_init(|| it))) {
                return Err(FlashError::Unfinished);
            }
            opener.refuse_if_unmounted(&settings.path)?;
            if !dismissed.is_empty()
                && drive_at(&settings.path).is_some_and(|it| dismissed.contains(&it))
            {
                return Err(FlashError::Removed);
            }
            // Under a new id, nothing would tie the drive to the writes that it was given under its old one.
            if matches!(purpose, Purpose::Found | Purpose::Join(..))
                && let Some(id) = drive_at(&settings.path)
            {
                locks.await_idle(id, progress)?;
            }
            let medium = Medium::open(*host, &settings, purpose, progress)?;
            let lock = locks.take(medium.superblock.drive, progress)?;
            if let Err(error) = mounts.record(&settings.path) {
                tracing::warn!(%error, "cannot note in mounts.json which file system the flash is on");
            }
            let (watch, superblock) = (Watch::new(&medium, &settings.path)?, medium.superblock);
            let (config, unprotected) = (config_of(&medium), why_unprotected(&medium.file));
            if let Some(why) = unprotected {
                tracing::warn!(path = %settings.path.display(), "{why}");
            } else if config.physical_bytes > superblock.geometry.sector_bytes {
                tracing::warn!(
                    path = %settings.path.display(),
                    config.physical_bytes,
                    "each write starts a new physical sector, which costs room and memory: prefer flash_sector_size = 4096",
                );
            }
            let drive = match settings.stand_in {
                Some(stand_in) => Drive::stand_in(medium, stand_in, poller)?,
                None => Drive::new(medium)?.keeping(lock),
            };
            let read = |offset, len| drive.read_now(offset, len);
            let LedgerImage { bytes, bad_sectors, .. } =
                LedgerImage::read(superblock.geometry, progress, read)?;
            let ledger = (!bytes.is_empty()).then(|| {
                DriveLedger::read(
                    superblock.flash,
                    config,
                    &bytes,
                    bad_sectors.len(),
                )
            });
            let (node, path) = (node_at(&settings.path), settings.path);
            Ok(OpenDrive { path, node, superblock, config, unprotected, ledger, drive: drive.into(), watch })
        })
        .inspect_err(|error| {
            if matches!(error, FlashError::Hung(_)) {
                self.hung.add(&attempt);
            }
        })
    }
}

fn config_of(medium: &Medium) -> DriveConfig {
    let Superblock { drive: id, geometry, is_fully_marked: is_marked, .. } = medium.superblock;
    DriveConfig { id, geometry, is_marked, physical_bytes: tearable_bytes(&medium.file) }
}

/// The same for all paths that lead to one device or file.
fn node_at(path: &Path) -> Option<(u64, u64)> {
    let found = fs::metadata(path).ok()?;
    Some(if found.file_type().is_block_device() {
        (found.rdev(), 0)
    } else {
        (found.dev(), found.ino())
    })
}

/// A path as a roster has it. Paths come from the config or the admin API, so they are text.
fn text_of(path: &Path) -> String {
    path.to_string_lossy().into_owned()
}
