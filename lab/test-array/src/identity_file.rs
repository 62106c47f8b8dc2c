//! A volume's identity: a random number, in a file beside the real one that its name leads to.
//!
//! Every symbolic link to a volume therefore finds the same identity, and a link that is pointed
//! elsewhere finds another. Unlike an inode's number, it survives a copy of the whole folder.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use tandem_protocol::VolumeId;

/// Reads the identity of the volume at `path`, and first gives it one if it has none.
pub(crate) fn load_or_create(path: &Path) -> io::Result<VolumeId> {
    let id_path = path_for(path)?;
    if !id_path.try_exists()? {
        if fs::metadata(path)?.nlink() > 1 {
            return Err(io::Error::other(
                "it has another hard link, which may be a disk's volume: remove that, or copy it",
            ));
        }
        let dir = id_path.parent().unwrap_or(Path::new("/"));
        let mut file = tempfile::NamedTempFile::new_in(dir)?;
        writeln!(file, "test.{:032x}", fastrand::u128(..))?;
        file.as_file().sync_all()?;
        match file.persist_noclobber(&id_path) {
            Err(failed) if failed.error.kind() != io::ErrorKind::AlreadyExists => {
                return Err(failed.error);
            }
            _ => File::open(dir)?.sync_all()?,
        }
    }
    Ok(VolumeId(fs::read_to_string(id_path)?.trim().to_owned()))
}

/// Forgets the identity of an earlier file at `path`.
pub(crate) fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path_for(path)?) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
        result => result,
    }
}

fn path_for(path: &Path) -> io::Result<PathBuf> {
    let mut real = path.canonicalize()?.into_os_string();
    real.push(".id");
    Ok(real.into())
}
