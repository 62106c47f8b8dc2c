//! Reading and replacing the files of a certificates' folder.

use std::fs::{self, File, Permissions};
use std::io::Write;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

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
