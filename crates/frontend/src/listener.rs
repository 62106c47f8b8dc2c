//! Socket files, and the directory that they are in.

use std::fs::{self, DirBuilder, Permissions};
use std::io::{self, ErrorKind};
use std::os::unix::fs::{DirBuilderExt, MetadataExt, PermissionsExt, symlink};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};

use tandem_protocol::{Export, Generation};

use crate::{Addresses, shortcut};

/// The daemon's user and group, which is how QEMU is let in. Whoever can connect owns the disk.
const DIRECTORY_MODE: u32 = 0o750;
const SOCKET_MODE: u32 = 0o660;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
#[serde(rename_all = "snake_case")]
pub enum Protocol {
    Nbd,
    VhostUser,
}

/// Which of a disk's addresses a socket is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Scope {
    /// The one that is named after the disk alone.
    Fixed,
    /// The one that belongs to this attachment.
    Attachment(Generation),
}

impl Protocol {
    pub const ALL: [Self; 2] = [Self::Nbd, Self::VhostUser];

    pub fn path(self, socket_dir: &Path, export: &Export, scope: Scope) -> PathBuf {
        let addresses = match scope {
            Scope::Fixed => Addresses::fixed(socket_dir, &export.name),
            Scope::Attachment(generation) => {
                Addresses::of_attachment(socket_dir, &export.name, export.disk, generation)
            }
        };
        match self {
            Self::Nbd => addresses.nbd_socket,
            Self::VhostUser => addresses.vhost_user,
        }
    }

    /// The most connections to one disk. Stale guests may have as many again.
    pub fn connection_limit(self) -> usize {
        match self {
            Self::Nbd => 128,
            Self::VhostUser => 4,
        }
    }
}

/// The folders that it makes get their mode whatever the umask is. Those that exist keep the operator's.
pub fn create_directory(socket_dir: &Path) -> io::Result<()> {
    let missing = Vec::from_iter(socket_dir.ancestors().take_while(|it| *it != "" && !it.exists()));
    let open_up = |folder: &&Path| {
        let inherited = fs::metadata(folder)?.mode();
        fs::set_permissions(folder, Permissions::from_mode(inherited | DIRECTORY_MODE))
    };
    let created = DirBuilder::new().recursive(true).mode(DIRECTORY_MODE).create(socket_dir);
    let created = created.and_then(|()| missing.iter().try_for_each(open_up));
    created.map_err(|error| explain(error, "cannot create the socket directory", socket_dir))
}

/// Listens at `path`, in place of whatever an earlier run left there.
pub fn bind(socket_dir: &Path, path: &Path) -> io::Result<UnixListener> {
    let attempt = || {
        if path.starts_with(shortcut(socket_dir)) {
            create_shortcut(socket_dir)?;
        }
        fs::remove_file(path).or_else(|error| tolerate(error, ErrorKind::NotFound))?;
        let socket = UnixListener::bind(path)?;
        fs::set_permissions(path, Permissions::from_mode(SOCKET_MODE))?;
        crate::socket_acl::pass_on(socket_dir, path, SOCKET_MODE)?;
        Ok(socket)
    };
    attempt().map_err(|error| explain(error, "cannot listen at", path))
}

fn create_shortcut(socket_dir: &Path) -> io::Result<()> {
    let link = shortcut(socket_dir);
    symlink(socket_dir, &link).or_else(|error| tolerate(error, ErrorKind::AlreadyExists))?;
    // Anybody can make this name first, and then lead guests to sockets of their own.
    let ours = fs::symlink_metadata(&link)?.uid() == rustix::process::geteuid().as_raw();
    if ours && fs::read_link(&link).is_ok_and(|target| target == socket_dir) {
        return Ok(());
    }
    Err(io::Error::other("its directory is not ours; remove it, or use a shorter socket directory"))
}

fn tolerate(error: io::Error, harmless: ErrorKind) -> io::Result<()> {
    if error.kind() == harmless { Ok(()) } else { Err(error) }
}

fn explain(error: io::Error, what: &str, path: &Path) -> io::Error {
    io::Error::new(error.kind(), format!("{what} {}: {error}", path.display()))
}

#[test]
fn the_daemons_group_can_enter_the_folders_that_it_makes_whatever_the_umask() {
    let top = tempfile::tempdir().unwrap();
    fs::set_permissions(&top, Permissions::from_mode(0o700)).unwrap();
    let socket_dir = top.path().join("a/b");
    let umask = rustix::process::umask(0o077.into());
    create_directory(&socket_dir).unwrap();
    rustix::process::umask(umask);
    let modes = socket_dir.ancestors().take(3).map(|it| it.metadata().unwrap().mode() & 0o777);
    assert_eq!(Vec::from_iter(modes), [0o750, 0o750, 0o700]);
}
