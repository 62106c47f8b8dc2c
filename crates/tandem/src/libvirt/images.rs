//! Finding the image of a guest's memory that libvirt is restoring.
//!
//! libvirt does not say which file that is, and `virsh restore` passes a managed save by. But it opens
//! the file before it calls the hook, and leaves it to a helper if the page cache is to be bypassed.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::path::{Path, PathBuf};

use tandem_protocol::Ticket;

const MAGIC: &[u8] = b"LibvirtQemudSave";
/// The guest's definition follows the header, which has its length after the magic and a version.
const HEADER_BYTES: usize = 92;

/// Whether libvirt has this file open.
pub fn is_being_read(file: &Path) -> bool {
    let Ok(file) = file.canonicalize() else { return false };
    descriptors().any(|descriptor| fs::read_link(descriptor).is_ok_and(|it| it == file))
}

/// Whether libvirt may have an image of that run open. Root cannot read one on an export that squashes it.
pub fn may_be_reading_run(ticket: Ticket) -> bool {
    descriptors().any(|it| is_of_run(&it, ticket).unwrap_or(true))
}

/// Whether `file` is an image of the run with this ticket.
pub fn is_of_run(file: &Path, ticket: Ticket) -> io::Result<bool> {
    let read =
        || Ok(fs::metadata(file)?.is_file() && definition_in(file)?.contains(&ticket.to_string()));
    read().or_else(|error: io::Error| match error.kind() {
        ErrorKind::NotFound | ErrorKind::UnexpectedEof => Ok(false),
        _ => Err(error),
    })
}

fn definition_in(file: &Path) -> io::Result<String> {
    let (mut file, mut header, mut definition) = (File::open(file)?, [0; HEADER_BYTES], Vec::new());
    file.read_exact(&mut header)?;
    if let Some(&[_, _, _, _, a, b, c, d, ..]) = header.strip_prefix(MAGIC) {
        file.take(u32::from_ne_bytes([a, b, c, d]).into()).read_to_end(&mut definition)?;
    }
    Ok(String::from_utf8_lossy(&definition).into_owned())
}

fn descriptors() -> impl Iterator<Item = PathBuf> {
    let list = |dir: PathBuf| fs::read_dir(dir).into_iter().flatten().flatten().map(|it| it.path());
    let is_libvirt = |process: &PathBuf| {
        let name = fs::read_to_string(process.join("comm")).unwrap_or_default();
        ["libvirtd", "virtqemud", "libvirt_iohelpe"].contains(&name.trim())
    };
    list("/proc".into()).filter(is_libvirt).flat_map(move |it| list(it.join("fd")))
}

#[test]
fn an_image_that_cannot_be_read_is_not_known_to_be_of_another_run() {
    let dir = tempfile::tempdir().unwrap();
    let is_of_run = |name| is_of_run(&dir.path().join(name), Ticket(1)).ok();
    fs::write(dir.path().join("short"), "text").unwrap();
    std::os::unix::fs::symlink("loop", dir.path().join("loop")).unwrap();
    assert_eq!(["none", "short", "loop"].map(is_of_run), [Some(false), Some(false), None]);
}
