//! The libvirt hook's note of each guest on its host, for the daemon.
//!
//! It is there from before the guest's disks are attached until libvirt has released the guest. So the
//! daemon knows of a guest whose QEMU has yet to connect, and the ticket of one that hot-plugs a disk.

use std::collections::BTreeSet;
use std::fs;
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use tandem_protocol::{Entry, Ticket};
use tempfile::NamedTempFile;

const EXTENSION: &str = "run";

/// One run of a guest.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GuestRun {
    pub(crate) guest: String,
    pub(crate) ticket: Ticket,
    /// The disks that it was started with, until the daemon has seen its QEMU on them.
    pub(crate) disks: BTreeSet<String>,
    /// It is being given saved memory, which a force would make unusable.
    #[serde(default)]
    pub(crate) is_restore: bool,
    /// The folder need not be one that a reboot empties.
    boot_id: String,
}

impl GuestRun {
    /// Notes a run, in place of the guest's last.
    pub fn note(
        socket_dir: &Path,
        guest: &str,
        ticket: Ticket,
        disks: BTreeSet<String>,
        is_restore: bool,
    ) -> io::Result<()> {
        let run = Self { guest: guest.to_owned(), ticket, disks, is_restore, boot_id: boot_id()? };
        // The folder is the daemon's, so root follows no link in it. A reader finds the old note or the new.
        let mut file = NamedTempFile::new_in(socket_dir)?;
        file.as_file().set_permissions(fs::Permissions::from_mode(0o644))?;
        file.write_all(&serde_json::to_vec(&run)?)?;
        Ok(file.persist(path(socket_dir, guest)).map(drop)?)
    }

    /// The guest has stopped, or will not start.
    pub fn forget(socket_dir: &Path, guest: &str) {
        fs::remove_file(path(socket_dir, guest)).ok();
    }

    /// The ticket of the guest's present run.
    pub fn ticket_of(socket_dir: &Path, guest: &str) -> Option<Ticket> {
        let run: Self = serde_json::from_slice(&fs::read(path(socket_dir, guest)).ok()?).ok()?;
        (run.boot_id == boot_id().ok()?).then_some(run.ticket)
    }

    /// Whether any run has this disk, or is being started with it.
    pub fn any_has(socket_dir: &Path, entry: &Entry) -> io::Result<bool> {
        let has_it =
            |run: &Self| run.disks.contains(&entry.spec.name) || entry.tickets.has_seen(run.ticket);
        Ok(Self::all(socket_dir)?.iter().any(has_it))
    }

    /// The runs since this machine booted. A note that cannot be read is an error, and one that is no note is left out.
    pub(crate) fn all(socket_dir: &Path) -> io::Result<Vec<Self>> {
        let (mut runs, boot_id) = (Vec::new(), boot_id()?);
        for file in fs::read_dir(socket_dir)? {
            let path = file?.path();
            if path.extension() != Some(EXTENSION.as_ref()) {
                continue;
            }
            match fs::read(path) {
                Ok(note) => runs.extend(serde_json::from_slice::<Self>(&note).ok()),
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                Err(error) => return Err(error),
            }
        }
        runs.retain(|run| run.boot_id == boot_id);
        Ok(runs)
    }
}

fn path(socket_dir: &Path, guest: &str) -> PathBuf {
    socket_dir.join(format!("{guest}.{EXTENSION}"))
}

fn boot_id() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_note_that_cannot_be_read_does_not_pass_for_none() {
        let dir = tempfile::tempdir().unwrap();
        fs::create_dir(path(dir.path(), "web")).unwrap();
        assert!(GuestRun::all(dir.path()).is_err());
    }

    #[test]
    fn a_run_from_before_a_reboot_does_not_count() {
        let dir = tempfile::tempdir().unwrap();
        GuestRun::note(dir.path(), "web.1", Ticket(1), BTreeSet::new(), false).unwrap();
        assert_eq!(GuestRun::all(dir.path()).unwrap().len(), 1);
        let file = path(dir.path(), "web.1");
        let note = fs::read_to_string(&file).unwrap();
        fs::write(file, note.replace(boot_id().unwrap().trim(), "earlier")).unwrap();
        assert_eq!(GuestRun::all(dir.path()).unwrap(), []);
    }
}
