//! Taking back a drive that has dropped off its bus, and has come back as another device.
//!
//! The old descriptor fails for good. It is made to lead to the new device, so to the shards the
//! drive has simply begun to work again.

use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use tandem_log::DriveId;
use tandem_protocol::{Command, DriveIndex, Event, Outcome, Roster, Standing};

use super::{OpenDrive, Opener, node_at};
use crate::Handle;
use crate::flash::device::{Access, Drive};
use crate::flash::purpose::Purpose;
use crate::flash::{FlashError, Watch};

/// How often a device is tried that was not the drive.
const TRY_AGAIN_EVERY: Duration = Duration::from_secs(30);

/// The device or file that a drive's descriptor leads to.
#[derive(Clone)]
pub struct OpenNode(Arc<Mutex<Option<(u64, u64)>>>);

impl OpenNode {
    pub fn new(node: Option<(u64, u64)>) -> Self {
        Self(Arc::new(node.into()))
    }

    fn lock(&self) -> MutexGuard<'_, Option<(u64, u64)>> {
        self.0.lock().expect("a panic ends the daemon")
    }

    pub fn is(&self, node: Option<(u64, u64)>) -> bool {
        node.is_some() && *self.lock() == node
    }
}

pub struct Reopener {
    pub opener: Opener,
    pub shards: Handle,
    pub index: DriveIndex,
    pub id: DriveId,
    pub path: PathBuf,
    pub node: OpenNode,
    pub next_try: Instant,
}

impl Reopener {
    /// Call it while `failed` fails all reads. Returns the new device's watch, if it now leads there.
    pub fn try_again(&mut self, failed: &Drive) -> Option<Watch> {
        if Instant::now() < self.next_try || self.node.is(Some(node_at(&self.path)?)) {
            return None;
        }
        let (reopened, path) = (self.reopen(failed), self.path.display());
        self.next_try = Instant::now() + TRY_AGAIN_EVERY;
        match &reopened {
            Ok(_) => tracing::warn!(%path, drive = %self.id, "a drive is back as another device"),
            Err(error) => tracing::warn!(%path, %error, "a failed drive was not reopened"),
        }
        reopened.ok()
    }

    fn reopen(&self, failed: &Drive) -> Result<Watch, FlashError> {
        let OpenDrive { node, superblock, ledger, drive, watch, .. } =
            self.opener.open(&self.opener.settings_for(&self.path), Purpose::Follow)?;
        let standing = ledger.zip(self.roster()).map(|(ledger, roster)| roster.standing(&ledger));
        if superblock.drive != self.id || standing != Some(Standing::Member) {
            return Err(io::Error::other("it is another drive, or an older copy").into());
        }
        // Opening may have taken seconds, and what was written meanwhile may be on the old device only.
        if Access::queued(failed)?.read(0, superblock.geometry.sector_bytes).is_ok() {
            return Err(io::Error::other("the old device works again").into());
        }
        self.shards.deliver(Event::DriveReopened(self.index));
        failed.redirect_to(&drive)?;
        *self.node.lock() = node;
        Ok(watch)
    }

    /// The copy that the shards announce lacks the newest frames.
    fn roster(&self) -> Option<Roster> {
        let runtime = tokio::runtime::Builder::new_current_thread().build().ok()?;
        match runtime.block_on(self.shards.command(Command::Report)) {
            Ok(Ok(Outcome::Report(report))) => Some(report.roster),
            _ => None,
        }
    }
}
