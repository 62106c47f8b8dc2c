//! Reading and replacing the files of a certificates' folder.

use std::fs::{self, File, Permissions, TryLockError};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt, fchown};
use std::path::Path;
use std::thread::sleep;
use std::time::{Duration, Instant};

use crate::{Certificate, TlsError};

pub(crate) const PUBLIC: u32 = 0o644;
pub(crate) const SECRET: u32 = 0o600;

pub(crate) fn read(path: &Path) -> Result<Vec<u8>, TlsError> {
    fs::read(path).map_err(|error| TlsError::file(path, error))
}

/// There is at least one.
pub(crate) fn read_certificates(path: &Path) -> Result<Vec<Certificate>, TlsError> {
    Certificate::parse_all(&read(path)?).map_err(|reason| TlsError::file(path, reason))
}

/// Replaces a file at one instant, and durably.
pub(crate) fn replace_file(path: &Path, contents: &[u8], mode: u32) -> Result<(), TlsError> {
    let folder = path.parent().unwrap_or(Path::new("."));
    let replace = || {
        let mut file = tempfile::NamedTempFile::new_in(folder)?;
        file.write_all(contents)?;
        file.as_file().set_permissions(Permissions::from_mode(mode))?;
        file.as_file().sync_all()?;
        file.persist(path)?;
        File::open(folder)?.sync_all()
    };
    replace().map_err(|source| TlsError::Write { path: path.to_owned(), source })
}

/// Makes a folder if need be, and keeps other writers out of it for as long as the result lives.
///
/// Whoever can open a file can lock it, so the lock is on one that only the folder's owner can open.
pub(crate) fn lock_folder(folder: &Path, patience: Duration) -> Result<File, TlsError> {
    let path = folder.join(".lock");
    let lock = || {
        fs::create_dir_all(folder)?;
        let (file, give_up_at) = (open_lock(folder, &path)?, Instant::now() + patience);
        loop {
            match file.try_lock() {
                Ok(()) => return Ok(file),
                Err(TryLockError::Error(error)) => return Err(error),
                Err(_) if Instant::now() < give_up_at => sleep(Duration::from_millis(10)),
                Err(_) => return Err(io::Error::other("another process keeps it locked")),
            }
        }
    };
    lock().map_err(|source| TlsError::Write { path: path.clone(), source })
}

fn open_lock(folder: &Path, path: &Path) -> io::Result<File> {
    // Root may be doing this in the daemon's folder, so it must follow no link, and wait at no pipe.
    let mut options = File::options();
    options.write(true).mode(SECRET).custom_flags(libc::O_NOFOLLOW | libc::O_NONBLOCK);
    loop {
        match options.clone().create_new(true).open(path) {
            Ok(file) => {
                fchown(&file, Some(folder.metadata()?.uid()), None).ok();
                return Ok(file);
            }
            Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
            Err(error) => return Err(error),
        }
        match options.open(path) {
            // It is from before the folder was given to this user.
            Err(error) if error.kind() == ErrorKind::PermissionDenied => fs::remove_file(path)?,
            opened => return opened,
        }
    }
}
