//! Where a disk's sockets are. It follows from the directory and the name alone, so it is the
//! same after a restart, and any process can work it out.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use crc_fast::{CrcAlgorithm, checksum};

/// `sun_path` has 108 bytes, and clients want room for the terminator.
const MAX_SOCKET_PATH_BYTES: usize = 107;
/// The longest name that fits below a [`shortcut`].
const MAX_STEM_BYTES: usize = 70;

/// What a guest connects to.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Addresses {
    /// The NBD socket.
    pub nbd_socket: PathBuf,
    /// The same, as `nbd+unix:///NAME?socket=PATH`.
    pub nbd_uri: String,
    /// The vhost-user-blk socket.
    pub vhost_user: PathBuf,
}

impl Addresses {
    /// The addresses of the disk `name` on a host whose sockets are in `socket_dir`, which should
    /// be absolute. A path too long for a socket goes through the directory's [`shortcut`].
    pub fn of(socket_dir: &Path, name: &str) -> Self {
        let stem = stem(name);
        let vhost_file = format!("{stem}.vhost");
        let fits = socket_dir.join(&vhost_file).as_os_str().len() <= MAX_SOCKET_PATH_BYTES;
        let dir = if fits { socket_dir.to_owned() } else { shortcut(socket_dir) };
        let nbd_socket = dir.join(format!("{stem}.nbd"));
        let nbd_uri = format!(
            "nbd+unix:///{}?socket={}",
            escape(name.as_bytes()),
            escape(nbd_socket.as_os_str().as_bytes())
        );
        Self { nbd_socket, nbd_uri, vhost_user: dir.join(vhost_file) }
    }
}

/// The symbolic link to `socket_dir` that a host makes if that path is too long for a socket.
/// Whoever removes the directory may remove this too.
pub fn shortcut(socket_dir: &Path) -> PathBuf {
    let normal: PathBuf = socket_dir.components().collect();
    PathBuf::from(format!("/tmp/tandem-{}", digest(normal.as_os_str().as_bytes())))
}

/// The name itself, if it makes a good file name.
fn stem(name: &str) -> String {
    let plain = name.bytes().all(is_unreserved) && !name.starts_with('~');
    if plain && name.len() <= MAX_STEM_BYTES {
        name.to_owned()
    } else {
        format!("~{}", digest(name.as_bytes()))
    }
}

fn digest(bytes: &[u8]) -> String {
    format!("{:016x}", checksum(CrcAlgorithm::Crc64Nvme, bytes))
}

fn is_unreserved(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"-._~".contains(&byte)
}

fn escape(bytes: &[u8]) -> String {
    let escape_one = |&byte: &u8| match is_unreserved(byte) || byte == b'/' {
        true => char::from(byte).to_string(),
        false => format!("%{byte:02X}"),
    };
    bytes.iter().map(escape_one).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sockets_are_named_after_the_disk() {
        let addresses = Addresses::of(Path::new("/run/my tandem"), "vm-1");
        assert_eq!(addresses.nbd_uri, "nbd+unix:///vm-1?socket=/run/my%20tandem/vm-1.nbd");
        assert_eq!(addresses.vhost_user, Path::new("/run/my tandem/vm-1.vhost"));
    }

    #[test]
    fn any_directory_and_name_fit_in_a_socket_address() {
        let dir = PathBuf::from("/d".repeat(100));
        for name in ["a".repeat(MAX_STEM_BYTES), "a".repeat(300), "../../etc".to_owned()] {
            let socket = Addresses::of(&dir, &name).vhost_user;
            assert!(socket.as_os_str().len() <= MAX_SOCKET_PATH_BYTES);
            assert_eq!(socket.parent(), Some(&*shortcut(&dir)));
        }
    }
}
