//! Where a disk's sockets are.
//!
//! Each attachment has addresses of its own, which follow from the disk's identity and the
//! generation. They are the same after a restart, and no other attachment ever has them. Each disk
//! also has fixed addresses, which follow from its name alone, for libvirt's domain definitions.

use std::os::unix::ffi::OsStrExt;
use std::path::{Path, PathBuf};

use aws_lc_rs::digest::SHA256;
use crc_fast::{CrcAlgorithm, checksum};
use tandem_log::DiskId;
use tandem_protocol::Generation;

/// `sun_path` has 108 bytes, and clients want room for the terminator.
const MAX_SOCKET_PATH_BYTES: usize = 107;
/// The longest name that fits below a [`shortcut`].
const MAX_STEM_BYTES: usize = 70;
/// How much of a disk's name is in an attachment's address. It is there only for people to read.
const LABEL_BYTES: usize = 32;

/// The folder that systemd makes for the packaged unit.
const RUNTIME_DIRECTORY: &str = "/run/tandem";

const CHECKPOINT_SUFFIX: &str = "-checkpoint";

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
    /// The addresses of one attachment or checkpoint, on a host whose sockets are in `socket_dir`, which should
    /// be absolute. A path too long for a socket goes through the directory's [`shortcut`].
    pub fn of_attachment(
        socket_dir: &Path,
        name: &str,
        disk: DiskId,
        generation: Generation,
    ) -> Self {
        Self::with_stem(socket_dir, name, &attachment_stem(name, disk, generation))
    }

    /// The addresses that the disk `name` has on that host under every attachment. They serve only
    /// processes that started after the present one was first offered.
    pub fn fixed(socket_dir: &Path, name: &str) -> Self {
        Self::with_stem(socket_dir, name, &stem(name))
    }

    fn with_stem(socket_dir: &Path, name: &str, stem: &str) -> Self {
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

/// Whether `address` is a printed address of this attachment: a socket's path, with or without its
/// extension, or an NBD URI. The folder is not compared, since no two attachments share a file name.
pub fn is_address_of(address: &str, name: &str, disk: DiskId, generation: Generation) -> bool {
    let file = address.rsplit('/').next().unwrap_or_default();
    let stem = [".nbd", ".vhost"].iter().find_map(|it| file.strip_suffix(it)).unwrap_or(file);
    stem == attachment_stem(name, disk, generation)
}

/// The symbolic link to `socket_dir` that a host makes if that path is too long for a socket.
/// Whoever removes the directory may remove this too.
pub fn shortcut(socket_dir: &Path) -> PathBuf {
    let [under_unit, by_hand] = shortcuts(socket_dir);
    // The packaged unit's `/tmp` is private.
    let has_folder =
        std::env::var_os("RUNTIME_DIRECTORY").is_some_and(|it| it == RUNTIME_DIRECTORY);
    if has_folder { under_unit } else { by_hand }
}

/// Where that link is if the packaged unit runs the daemon, and otherwise. The two are equally long.
pub fn shortcuts(socket_dir: &Path) -> [PathBuf; 2] {
    let normal: PathBuf = socket_dir.components().collect();
    let digest = digest(normal.as_os_str().as_bytes());
    [format!("{RUNTIME_DIRECTORY}/{digest}").into(), format!("/tmp/tandem-{digest}").into()]
}

/// `NAME@GENERATION-TAG`. No [`stem`] has an `@`, so this is never another disk's fixed address.
///
/// A checkpoint's id is random, and needs no tag.
pub(crate) fn attachment_stem(name: &str, disk: DiskId, generation: Generation) -> String {
    let (label, tag) = (label(name), disk_tag(disk));
    match generation.is_checkpoint() {
        true => format!("{label}@{:x}{CHECKPOINT_SUFFIX}", generation.0),
        false => format!("{label}@{}-{tag}", generation.0),
    }
}

/// What the file name of each of the disk's sockets begins with.
pub(crate) fn label(name: &str) -> String {
    let mut label = stem(name);
    label.truncate(LABEL_BYTES);
    label
}

/// Tells a disk from any other of the same name. It is a one-way hash, because the disk's id must stay
/// secret from guests.
pub fn disk_tag(disk: DiskId) -> String {
    let hash = aws_lc_rs::digest::digest(&SHA256, &disk.0.to_le_bytes());
    hash.as_ref()[..8].iter().map(|byte| format!("{byte:02x}")).collect()
}

/// Whether a file in the socket directory is a checkpoint's socket.
pub fn is_checkpoint_socket(file_name: &str) -> bool {
    let stem = file_name.strip_suffix(".nbd").unwrap_or_default();
    stem.contains('@') && stem.ends_with(CHECKPOINT_SUFFIX)
}

/// The id of the checkpoint whose export has this URI, in hexadecimal.
pub fn checkpoint_id_in(uri: &str) -> Option<&str> {
    let stem = uri.strip_suffix(".nbd")?.strip_suffix(CHECKPOINT_SUFFIX)?;
    stem.get(stem.len().checked_sub(16)?..)
}

/// The name itself, if it makes a good file name.
pub(crate) fn stem(name: &str) -> String {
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
    let escape_one = |&byte: &u8| match is_unreserved(byte) || b"/@".contains(&byte) {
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
        let addresses = Addresses::fixed(Path::new("/run/my tandem"), "vm-1");
        assert_eq!(addresses.nbd_uri, "nbd+unix:///vm-1?socket=/run/my%20tandem/vm-1.nbd");
        assert_eq!(addresses.vhost_user, Path::new("/run/my tandem/vm-1.vhost"));
    }

    #[test]
    fn any_directory_and_name_fit_in_a_socket_address() {
        let dir = PathBuf::from("/d".repeat(100));
        for name in ["a".repeat(MAX_STEM_BYTES), "a".repeat(300), "../../etc".to_owned()] {
            let last = Addresses::of_attachment(&dir, &name, DiskId(1), Generation(u64::MAX));
            for socket in [Addresses::fixed(&dir, &name).vhost_user, last.vhost_user] {
                assert!(socket.as_os_str().len() <= MAX_SOCKET_PATH_BYTES);
                assert_eq!(socket.parent(), Some(&*shortcut(&dir)));
            }
        }
    }

    /// Running guests depend on this across an upgrade.
    #[test]
    fn an_attachments_address_never_changes() {
        let addresses = Addresses::of_attachment(Path::new("/t"), "vm", DiskId(0), Generation(7));
        assert_eq!(addresses.nbd_uri, "nbd+unix:///vm?socket=/t/vm@7-af5570f5a1810b7a.nbd");
    }

    #[test]
    fn each_printed_form_names_its_own_attachment_alone() {
        let (name, disk) = ("vm.1", DiskId(1));
        let own = Addresses::of_attachment(Path::new("/my t"), name, disk, Generation(2));
        let path = own.vhost_user.to_str().unwrap();
        for address in [&own.nbd_uri, path, path.trim_end_matches(".vhost")] {
            let is = |disk, generation| is_address_of(address, name, disk, Generation(generation));
            assert!(is(disk, 2) && !is(disk, 3) && !is(DiskId(2), 2), "{address}");
        }
    }

    #[test]
    fn no_two_attachments_share_an_address_nor_does_a_fixed_one() {
        let dir = Path::new("/t");
        let of = |id, generation| {
            Addresses::of_attachment(dir, "vm", DiskId(id), Generation(generation)).nbd_socket
        };
        assert_ne!(of(1, 1), of(1, 2));
        assert_ne!(of(1, 1), of(2, 1));
        let lookalike = attachment_stem("vm", DiskId(1), Generation(1));
        assert_ne!(of(1, 1), Addresses::fixed(dir, &lookalike).nbd_socket);
    }
}
