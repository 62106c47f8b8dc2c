//! Letting in a QEMU that was running before its user joined the daemon's group.
//!
//! A running process cannot be given a group. So the socket folder's POSIX ACL names that user with every right,
//! of which the folder's mode withholds writing. Each socket that is made there admits the users who are so named.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use rustix::fs::{XattrFlags, getxattr, setxattr};
use rustix::io::Errno;

const ATTRIBUTE: &str = "system.posix_acl_access";
/// The attribute begins with this, and its entries follow in the order of their tags and ids.
const VERSION: [u8; 4] = 2u32.to_le_bytes();
const MOST_BYTES: usize = 1 << 16;
const OWNER: u16 = 1;
const USER: u16 = 2;
const GROUP: u16 = 4;
const MASK: u16 = 0x10;
const OTHERS: u16 = 0x20;
const NO_ID: u32 = u32::MAX;
const EVERY_RIGHT: u16 = 0o7;
const READ_WRITE: u16 = 0o6;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Entry {
    tag: u16,
    id: u32,
    rights: u16,
}

/// Gives a user what the folder's group has: a way in, and every socket that is made there from now on.
pub fn let_in(socket_dir: &Path, user: u32) -> io::Result<()> {
    let mut entries = read(socket_dir)?;
    if entries.is_empty() {
        entries = of_mode(socket_dir.metadata()?.mode());
    }
    entries.retain(|it| (it.tag, it.id) != (USER, user));
    entries.push(Entry { tag: USER, id: user, rights: EVERY_RIGHT });
    write(socket_dir, entries)
}

/// Opens a new socket, which has `mode`, to the users who have been let in.
pub(crate) fn pass_on(socket_dir: &Path, socket: &Path, mode: u32) -> io::Result<()> {
    let mut users = read(socket_dir)?;
    users.retain(|it| (it.tag, it.rights) == (USER, EVERY_RIGHT));
    if users.is_empty() {
        return Ok(());
    }
    let users = users.into_iter().map(|it| Entry { rights: READ_WRITE, ..it });
    write(socket, users.chain(of_mode(mode)).collect())
}

fn of_mode(mode: u32) -> Vec<Entry> {
    let entry = |(tag, shift)| Entry { tag, id: NO_ID, rights: mode as u16 >> shift & EVERY_RIGHT };
    [(OWNER, 6), (GROUP, 3), (MASK, 3), (OTHERS, 0u16)].map(entry).into()
}

fn read(path: &Path) -> io::Result<Vec<Entry>> {
    let mut bytes = vec![0; MOST_BYTES];
    let len = match getxattr(path, ATTRIBUTE, &mut bytes[..]) {
        Err(Errno::NODATA | Errno::NOTSUP) => return Ok(Vec::new()),
        len => len?,
    };
    let entry = |&[a, b, c, d, id @ ..]: &[u8; 8]| Entry {
        tag: u16::from_le_bytes([a, b]),
        rights: u16::from_le_bytes([c, d]),
        id: u32::from_le_bytes(id),
    };
    let entries = bytes[..len].strip_prefix(&VERSION).ok_or(io::ErrorKind::InvalidData)?;
    Ok(entries.as_chunks().0.iter().map(entry).collect())
}

fn write(path: &Path, mut entries: Vec<Entry>) -> io::Result<()> {
    entries.sort();
    let mut bytes = Vec::from(VERSION);
    for Entry { tag, id, rights } in entries {
        bytes.extend([&tag.to_le_bytes()[..], &rights.to_le_bytes(), &id.to_le_bytes()].concat());
    }
    Ok(setxattr(path, ATTRIBUTE, &bytes, XattrFlags::empty())?)
}
