//! Telling which disk a path in a guest's definition leads to, however it is spelled.

use std::fs;
use std::iter::successors;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tandem_frontend::{Addresses, is_checkpoint_socket, shortcuts};

/// Linux follows no more symbolic links than this in one path.
const MOST_LINKS: usize = 40;

/// The disk that has `socket` as a fixed address in `socket_dir`.
///
/// Neither need exist: the socket is made when the disk is attached, and the folder when the daemon starts.
pub fn disk_at(socket: &Path, socket_dir: &Path) -> Option<String> {
    successors(Some(socket.to_owned()), |it| link_target(it)).take(MOST_LINKS).find_map(|path| {
        let name = path.file_stem()?.to_str()?;
        let Addresses { nbd_socket, vhost_user, .. } = Addresses::fixed(socket_dir, name);
        let leads_to =
            |fixed: &PathBuf| fixed.file_name() == path.file_name() && is_in(&path, socket_dir);
        [nbd_socket, vhost_user].iter().any(leads_to).then(|| name.to_owned())
    })
}

/// The file name of the printed address in `socket_dir` that `socket` leads to, unless it gets there by a fixed one.
/// A checkpoint's export is no such address: nobody can write there.
pub fn printed_at(socket: &Path, socket_dir: &Path) -> Option<String> {
    let mut paths = successors(Some(socket.to_owned()), |it| link_target(it)).take(MOST_LINKS);
    let printed = paths.find_map(|path| {
        let file = path.file_name()?.to_str()?;
        (file.contains('@') && is_in(&path, socket_dir)).then(|| file.to_owned())
    });
    printed.filter(|it| !is_checkpoint_socket(it) && disk_at(socket, socket_dir).is_none())
}

/// A path goes through a shortcut if `socket_dir` is too long for a socket.
fn is_in(socket: &Path, socket_dir: &Path) -> bool {
    socket.parent().is_some_and(|folder| {
        shortcuts(socket_dir).iter().any(|it| it == folder) || locate(folder) == locate(socket_dir)
    })
}

fn link_target(path: &Path) -> Option<PathBuf> {
    Some(path.parent()?.join(fs::read_link(path).ok()?))
}

/// The device and inode of the nearest folder that exists, and the path from there.
fn locate(folder: &Path) -> Option<(u64, u64, PathBuf)> {
    let folder =
        successors(Some(folder.to_owned()), |it| link_target(it)).take(MOST_LINKS).last()?;
    folder.ancestors().find_map(|ancestor| {
        let found = fs::metadata(ancestor).ok()?;
        Some((found.dev(), found.ino(), folder.strip_prefix(ancestor).ok()?.to_owned()))
    })
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::symlink;

    use super::*;

    #[test]
    fn a_checkpoints_export_is_no_printed_address() {
        let dir = tempfile::tempdir().unwrap();
        let printed = |file| printed_at(&dir.path().join(file), dir.path());
        assert_eq!(printed("db@1-ab.nbd").as_deref(), Some("db@1-ab.nbd"));
        assert_eq!(printed("db@80000000000000ab-checkpoint.nbd"), None);
    }

    #[test]
    fn a_disk_is_found_through_links_whether_or_not_the_daemon_has_started() {
        let root = tempfile::tempdir().unwrap();
        let at = |path: &str| root.path().join(path);
        fs::create_dir(at("run")).unwrap();
        symlink("run", at("var-run")).unwrap();
        symlink("run/tandem", at("sockets")).unwrap();
        symlink("var-run/tandem/db.nbd", at("root-disk")).unwrap();
        symlink("loop.nbd", at("loop.nbd")).unwrap();
        let check = || {
            for dir in ["run/tandem", "var-run/tandem"] {
                let disk = |socket| disk_at(&at(socket), &at(dir));
                for ours in [
                    "var-run/tandem/db.vhost",
                    "run//tandem/./db.nbd",
                    "sockets/db.nbd",
                    "root-disk",
                ] {
                    assert_eq!(disk(ours).as_deref(), Some("db"), "{ours} in {dir}");
                }
                for other in ["run/db.nbd", "run/other/db.nbd", "sockets/db@1-ab.nbd", "loop.nbd"] {
                    assert_eq!(disk(other), None, "{other} in {dir}");
                }
            }
        };
        check();
        fs::create_dir(at("run/tandem")).unwrap();
        check();
    }
}
