//! The libvirt hook's word that a guest has migrated away. It is left in a file, so that it needs neither etcd
//! nor a running daemon.
//!
//! The hook cannot name a migration without etcd. So while a guest is migrating, its daemon keeps a note for each
//! disk that names the guest and the intent. The hook only renames that note, and so its word never counts for a
//! later migration. Nobody parses a note: each side compares it with what it expects.
//!
//! A daemon that is down or cut off makes no such note. So the hook also says what it knows by itself, in a way that
//! ends with any later use of the disk. At a fixed address it names the run's ticket, which any other's write voids.
//! A guest at a printed address may have no ticket. There it names the address, and the daemon removes that word
//! when a client connects.

use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tandem_log::DiskId;
use tandem_protocol::{Export, Generation, Ticket};

use crate::address::{attachment_stem, disk_tag, stem};

const LEAVING: &str = "leaving";
const LEFT: &str = "left";
const SENT: &str = "sent";

/// Whether the hook has said that the disk's guest has left under `intent`. If `guest` still has the disk, this
/// also makes the note with which the hook can say so.
pub(crate) fn has_happened(
    socket_dir: &Path,
    name: &str,
    disk: DiskId,
    intent: Generation,
    guest: Option<&str>,
) -> bool {
    let (path, migration) = (path(socket_dir, name), format!("{} {}\n", disk_tag(disk), intent.0));
    let leaving = path(LEAVING);
    if let Some(note) = guest.map(|it| format!("{migration}{it}"))
        && read(&leaving).as_ref() != Some(&note)
        && let Err(error) = fs::write(&leaving, note)
    {
        tracing::debug!(disk = name, %error, "cannot note that the guest is migrating");
    }
    read(&path(LEFT)).is_some_and(|it| it.starts_with(&migration))
}

/// libvirt has released `guest`, whose disks on this host are those for which `is_its_own` accepts a fixed address's
/// stem, or the tag of a printed one.
pub fn note_end(
    socket_dir: &Path,
    guest: &str,
    has_migrated: bool,
    is_its_own: impl Fn(&str, &str) -> bool,
) {
    for file in fs::read_dir(socket_dir).into_iter().flatten().flatten().map(|it| it.path()) {
        if file.extension() == Some(LEAVING.as_ref())
            && let Some(name) = file.file_stem().and_then(|it| it.to_str())
            && let Some(note) = read(&file).filter(|it| it.ends_with(&format!("\n{guest}")))
            && is_its_own(name, note.split(' ').next().unwrap_or_default())
        {
            // The hook's other ways of telling the daemons remain.
            let _ = match has_migrated {
                true => fs::rename(&file, file.with_extension(LEFT)),
                false => fs::remove_file(&file),
            };
        }
    }
}

/// libvirt has sent away the run with this ticket, which had the disk `name` at its fixed address.
pub fn note_sent_run(socket_dir: &Path, name: &str, run: Ticket) -> io::Result<()> {
    write(&path(socket_dir, name)(SENT), &run.to_string())
}

/// libvirt has sent away the guest of the printed address whose socket has this file name.
pub fn note_sent_address(socket_dir: &Path, socket: &str) -> io::Result<()> {
    let address = socket.rsplit_once('.').map_or(socket, |it| it.0);
    let tag = address.rsplit('-').next().unwrap_or_default();
    write(&path_by_tag(socket_dir, tag), address)
}

/// Whether the hook has said that the attachment's last guest was sent away. `run` is the disk's present ticket.
pub(crate) fn was_sent(socket_dir: &Path, export: &Export, run: Option<Ticket>) -> bool {
    let Export { name, disk, generation, .. } = export;
    run.is_some_and(|it| read(&path(socket_dir, name)(SENT)) == Some(it.to_string()))
        || read(&path_by_tag(socket_dir, &disk_tag(*disk)))
            == Some(attachment_stem(name, *disk, *generation))
}

/// The disk has a client, which may write what the guest that was sent away knows nothing of.
pub(crate) fn forget_sending(socket_dir: &Path, disk: DiskId) {
    let _ = fs::remove_file(path_by_tag(socket_dir, &disk_tag(disk)));
}

/// No [`stem`] has an `@`.
fn path_by_tag(socket_dir: &Path, tag: &str) -> PathBuf {
    socket_dir.join(format!("@{tag}.{SENT}"))
}

/// The folder is the daemon's, so root follows no link in it. Half a word matches nothing.
fn write(path: &Path, word: &str) -> io::Result<()> {
    let _ = fs::remove_file(path);
    let mut file = File::create_new(path)?;
    file.set_permissions(Permissions::from_mode(0o644))?;
    file.write_all(word.as_bytes())
}

fn path(socket_dir: &Path, name: &str) -> impl Fn(&str) -> PathBuf {
    move |extension| socket_dir.join(format!("{}.{extension}", stem(name)))
}

/// The folder is the daemon's, so root follows no link in it.
fn read(path: &Path) -> Option<String> {
    fs::symlink_metadata(path).ok().filter(|it| it.is_file())?;
    fs::read_to_string(path).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_word_is_only_for_the_migration_of_a_guest_that_has_left_with_the_disk() {
        for (guest, has_migrated, has_disk, counts) in [
            ("web", true, true, true),
            ("web", false, true, false),
            ("web", true, false, false),
            ("eb", true, true, false),
        ] {
            let dir = tempfile::tempdir().unwrap();
            let ask = |disk, intent, guest| {
                has_happened(dir.path(), "a.b", DiskId(disk), Generation(intent), guest)
            };
            assert!(!ask(1, 20, Some("web")));
            let is_its_own = |name: &str, tag: &str| {
                assert_eq!([name, tag], ["a.b", &disk_tag(DiskId(1))]);
                has_disk
            };
            note_end(dir.path(), guest, has_migrated, is_its_own);
            assert_eq!(ask(1, 20, None), counts);
            assert!(!ask(1, 2, None) && !ask(2, 20, None) && !ask(1, 21, Some("web")));
        }
    }
}
