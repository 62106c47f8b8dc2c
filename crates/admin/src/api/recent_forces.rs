//! Telling a repeated force from a new one after the daemon has restarted.
//!
//! The data path knows only the forces of its own run. So each attachment that a force gives also gets an empty
//! file beside the sockets, whose age is that of the force.

use std::fs;
use std::path::{Path, PathBuf};

use tandem_log::DiskId;
use tandem_protocol::{Command, Entry, FORCE_IS_REPEAT_FOR, Generation, Outcome};
use tokio::time::sleep;

use super::Daemon;
use super::routes::Answer;

const FOLDER: &str = ".forces";

pub(super) fn is_force(command: &Command) -> bool {
    match command {
        Command::AsOf(_, command) => is_force(command),
        Command::Attach { force, .. }
        | Command::AttachRestored { force, .. }
        | Command::Serve { was_forced: force, .. } => *force,
        Command::TakeFrom { .. } => true,
        _ => false,
    }
}

impl Daemon {
    /// Call it after a force. A repeat leaves the time as it was.
    pub(super) async fn note_force(&self, disk: DiskId) -> Answer<()> {
        let path = self.forced_in_this_run(disk).await?.map(|it| self.path_of_force(disk, it));
        let Some(path) = path.filter(|it| !is_recent(it)) else { return Ok(()) };
        let made =
            fs::create_dir_all(self.socket_dir.join(FOLDER)).and_then(|()| fs::write(&path, []));
        if let Err(error) = made {
            tracing::warn!(%error, ?path, "a restart will forget this force");
        }
        tokio::spawn(async move {
            sleep(FORCE_IS_REPEAT_FOR).await;
            fs::remove_file(path).ok()
        });
        Ok(())
    }

    /// Whether the file shows that a force would only repeat the one that gave this host its attachment.
    pub(super) fn has_noted_force(&self, entry: &Entry) -> bool {
        let right = entry.attachment.filter(|it| it.host == self.host && entry.migration.is_none());
        right.is_some_and(|it| is_recent(&self.path_of_force(entry.spec.id, it.generation)))
    }

    /// Asks the data path too, which also knows of a force that has not been answered.
    pub(super) async fn would_repeat_force(&self, entry: &Entry) -> Answer<bool> {
        Ok(self.has_noted_force(entry) || self.forced_in_this_run(entry.spec.id).await?.is_some())
    }

    async fn forced_in_this_run(&self, disk: DiskId) -> Answer<Option<Generation>> {
        Ok(match self.handle.command(Command::RecentForce(disk)).await?? {
            Outcome::Exported(generation) => Some(generation),
            _ => None,
        })
    }

    fn path_of_force(&self, disk: DiskId, Generation(generation): Generation) -> PathBuf {
        self.socket_dir.join(FOLDER).join(format!("{disk}-{generation}"))
    }
}

fn is_recent(path: &Path) -> bool {
    let made = fs::metadata(path).and_then(|it| it.modified());
    made.is_ok_and(|it| it.elapsed().is_ok_and(|age| age < FORCE_IS_REPEAT_FOR))
}
