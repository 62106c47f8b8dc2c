//! What one call of the hook tells the next, for one guest on one host.
//!
//! libvirt calls `prepare` alike for a guest that it boots and for one that it receives. Only the
//! second may be given a way to a disk that another host has. `migrate` comes first then, but it
//! also comes for migrations that libvirt goes on to refuse, and for offline ones.
//!
//! So `migrate` hands libvirt the definition back with a new ticket in it, and notes that ticket.
//! A refused migration's definition is thrown away, and an offline one's is stored. A definition
//! that has the noted ticket and has not been stored is therefore the one that is arriving.
//!
//! A stored definition can be undefined again. So `migrate` also lays a *tripwire*: an empty file
//! under the name that libvirt writes a definition to, and then renames. Storing uses that up.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tandem_log::HostId;
use tandem_protocol::Ticket;

/// Where libvirt stores the definitions of persistent guests.
pub const DEFINITIONS: &str = "/etc/libvirt/qemu";
/// libvirt goes from one call to the next at once, or never.
const LIFE: Duration = Duration::from_secs(30);

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Note {
    /// A migration's definition has been given `ticket` in place of `last`. It had named `from` as its host.
    Announced {
        ticket: Option<Ticket>,
        last: Option<Ticket>,
        has_tripwire: bool,
        from: Option<HostId>,
    },
    /// Saved memory whose definition has the ticket `last` may be restored.
    Restoring { last: Option<Ticket> },
    /// QEMU is being started for the run `ticket`. The guest's definition came with `last` and `from`.
    Prepared { ticket: Ticket, last: Option<Ticket>, from: Option<HostId>, is_arrival: bool },
    /// A boot was refused, so the `release` that follows is not the end of any guest.
    Refused,
}

impl Note {
    /// Replaces any other.
    pub fn leave(&self, socket_dir: &Path, guest: &str) -> io::Result<()> {
        Self::take(socket_dir, guest);
        self.create(socket_dir, guest)
    }

    /// Gives way to the note of another start that is under way.
    pub fn leave_if_none(&self, socket_dir: &Path, guest: &str) -> io::Result<()> {
        match self.create(socket_dir, guest) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => Ok(()),
            created => created,
        }
    }

    fn create(&self, socket_dir: &Path, guest: &str) -> io::Result<()> {
        // The folder is the daemon's, so root follows no link in it.
        File::create_new(path(socket_dir, guest))?.write_all(&serde_json::to_vec(self)?)
    }

    /// Removes the guest's note, and returns it if it is fresh. One that can announce no definition but
    /// its own does not age, or an arrival that was held up would pass for a boot.
    /// Nor does one for `started`, which can come minutes later for a large guest.
    pub fn take(socket_dir: &Path, guest: &str) -> Option<Self> {
        let path = path(socket_dir, guest);
        let file = fs::symlink_metadata(&path).ok()?;
        let is_fresh = file.modified().is_ok_and(|at| at.elapsed().is_ok_and(|age| age < LIFE));
        let bytes = file.is_file().then(|| fs::read(&path));
        fs::remove_file(&path).ok()?;
        let note = serde_json::from_slice(&bytes?.ok()?).ok()?;
        let is_lasting = matches!(
            note,
            Self::Announced { ticket: Some(_), has_tripwire: true, .. }
                | Self::Prepared { .. }
                | Self::Restoring { last: Some(_) }
        );
        (is_fresh || is_lasting).then_some(note)
    }

    /// Whether this announces the definition that libvirt is starting, which has `ticket`.
    pub fn announces(&self, guest: &str, ticket: Option<Ticket>) -> bool {
        let Self::Announced { ticket: noted, has_tripwire, .. } = self else { return false };
        // libvirt holds the guest's lock during `prepare`, so it is not writing to that file.
        let is_tripped = *has_tripwire && fs::remove_file(tripwire(guest)).is_err();
        *noted == ticket
            && !is_tripped
            && !ticket.is_some_and(|ticket| may_be_stored(guest, ticket))
    }
}

/// Returns whether it is laid. No other caller of the hook has any business in libvirt's folder.
pub fn lay_tripwire(guest: &str) -> bool {
    let caller = fs::read_to_string(format!("/proc/{}/comm", parent_id())).unwrap_or_default();
    let mut options = File::options();
    options.append(true).create(true).mode(0o600);
    ["libvirtd", "virtqemud"].contains(&caller.trim())
        // libvirt 11.3 makes the folder only when it first stores a definition.
        && fs::create_dir_all(DEFINITIONS).and_then(|()| options.open(tripwire(guest))).is_ok()
}

fn tripwire(guest: &str) -> String {
    format!("{DEFINITIONS}/{guest}.xml.new")
}

fn path(socket_dir: &Path, guest: &str) -> PathBuf {
    socket_dir.join(format!("{guest}.hook"))
}

fn may_be_stored(guest: &str, ticket: Ticket) -> bool {
    match fs::read_to_string(format!("{DEFINITIONS}/{guest}.xml")) {
        Ok(definition) => definition.contains(&ticket.to_string()),
        Err(error) => error.kind() != ErrorKind::NotFound,
    }
}

#[cfg(test)]
mod tests {
    use std::time::SystemTime;

    use super::*;

    #[test]
    fn an_arrival_that_was_held_up_is_still_known_by_its_mark_and_tripwire() {
        let dir = tempfile::tempdir().unwrap();
        let outlasts = |ticket, has_tripwire| {
            let note = Note::Announced { ticket, last: None, has_tripwire, from: None };
            note.leave(dir.path(), "guest").unwrap();
            let file = File::open(path(dir.path(), "guest")).unwrap();
            file.set_modified(SystemTime::now() - 2 * LIFE).unwrap();
            Note::take(dir.path(), "guest") == Some(note)
        };
        assert!(outlasts(Some(Ticket(1)), true));
        assert!(!outlasts(Some(Ticket(1)), false) && !outlasts(None, true));
    }
}
