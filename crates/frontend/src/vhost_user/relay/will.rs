//! What lets another relay carry a migrating guest's connection on, if this one is killed.
//!
//! A will is one packet, with the device's state and copies of all of the connection's descriptors.
//! It lies unread in a socket pair, the safe, whose reading end the [`keeper`](super::keeper) has.
//! So neither the VMM's socket nor the daemon's closes with the relay, and the VMM keeps its log.
//!
//! An heir must never have to guess whether a message was read or answered. So the relay only peeks at a message,
//! and writes a will with the state after it, and with the [`Duties`] to take it off its socket and to pass it on.
//! The kernel records each of those in the will's [`Receipts`]. The old will goes only once the new one is there.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::rc::Rc;

use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};
use vhost::vhost_user::message::MAX_ATTACHED_FD_ENTRIES;

use super::message::{Message, Packed, Packet, malformed};
use super::receipts::Receipts;
use super::{Attachment, packet_pair};

/// The kernel's limit for one packet. A device with the most queues and regions has 165, and a message at most 32 more.
const MAX_FILES: usize = 253;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_FILES));
/// Over twice what that device needs.
const MAX_BYTES: usize = 128 << 10;

/// The text of a packet that brings a safe, to the daemon or from it.
pub const SAFE: &[u8] = b"safe";

/// Whose socket.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Vmm,
    Daemon,
}

/// What has yet to be done for the sockets to match the device's state.
#[derive(Default)]
pub struct Duties {
    /// So many bytes at the front of a socket have been taken into account.
    pub discard: Option<(Side, usize)>,
    pub send: Option<(Side, Packet)>,
}

/// What a will says of the connection, apart from the device's state.
#[derive(Default)]
pub struct Affairs {
    /// The message that the daemon has yet to answer.
    pub unanswered: Option<Message>,
    /// The next daemon may be serving the rings. The will's send is that of the VMM's socket to it.
    pub is_handing_over: bool,
    /// How many relays in a row have died with the same message waiting.
    pub deaths: u8,
}

/// An heir may be of a later release, so a field that such a release adds needs a default.
#[derive(Debug, Serialize, Deserialize)]
pub struct Will {
    pub attachment: Attachment,
    setup: Vec<Packed>,
    unanswered: Option<Packed>,
    is_handing_over: bool,
    deaths: u8,
    discard: Option<(Side, usize)>,
    /// Its descriptors are the last.
    send: Option<(Side, Vec<u8>)>,
}

/// A will that has been taken from its safe, with the descriptors that came with it.
pub struct Estate {
    pub will: Will,
    /// From its receipts.
    counts: [usize; 2],
    files: Vec<OwnedFd>,
}

impl Estate {
    /// Also returns the VMM's socket and the daemon's. Only one caller gets a safe's last will.
    pub fn take(safe: impl AsFd) -> io::Result<(Self, [UnixStream; 2])> {
        let (mut text, mut space) = (vec![0; MAX_BYTES], [MaybeUninit::uninit(); ANCILLARY_BYTES]);
        loop {
            let in_safe = ioctl_fionread(&safe)?;
            let mut ancillary = RecvAncillaryBuffer::new(&mut space);
            let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
            let len =
                recvmsg(&safe, &mut [IoSliceMut::new(&mut text)], &mut ancillary, flags)?.bytes;
            let Some(RecvAncillaryMessage::ScmRights(files)) = ancillary.drain().next() else {
                return Err(malformed("an empty safe"));
            };
            let mut files = Vec::from_iter(files).into_iter();
            if len as u64 != in_safe {
                // The relay died before it could revoke this one.
                continue;
            }
            let (Some(vmm), Some(daemon), Some(receipts)) =
                (files.next(), files.next(), files.next())
            else {
                return Err(malformed("a will without sockets"));
            };
            let (will, counts) =
                (serde_json::from_slice(&text[..len])?, Receipts::counts(receipts)?);
            return Ok((
                Self { will, counts, files: files.collect() },
                [vmm.into(), daemon.into()],
            ));
        }
    }

    /// The messages that make up the device's state, and what the dead relay has left undone. It fails if the
    /// connection is no longer that relay's.
    pub fn unpack(self) -> io::Result<(Vec<Message>, Affairs, Duties)> {
        let Will { setup, unanswered, is_handing_over, deaths, discard, send, .. } = self.will;
        let (mut files, [read, sent]) = (self.files.into_iter(), self.counts);
        if is_handing_over && sent > 0 {
            return Err(ErrorKind::UnexpectedEof.into());
        }
        let mut unpack = |packed: Packed| packed.unpack(&mut files);
        let setup = setup.into_iter().map(&mut unpack).collect::<io::Result<_>>()?;
        let unanswered = unanswered.map(unpack).transpose()?;
        let files = Vec::from_iter(files.map(Rc::new));
        let is_sound = discard
            .is_none_or(|(_, bytes)| bytes <= MAX_BYTES && [0, bytes].contains(&read))
            && send.as_ref().is_none_or(|(_, bytes)| [0, bytes.len()].contains(&sent))
            && files.len() <= MAX_ATTACHED_FD_ENTRIES;
        if !is_sound {
            return Err(malformed("a will with a part of a message"));
        }
        let duties = Duties {
            discard: discard.filter(|_| read == 0),
            send: send.filter(|_| sent == 0).map(|(to, bytes)| (to, Packet { bytes, files })),
        };
        Ok((setup, Affairs { unanswered, is_handing_over, deaths }, duties))
    }
}

/// Holds one will, or two while it is replaced. The keeper sees its end hang up when this is dropped, or the relay dies.
pub struct Safe {
    reader: OwnedFd,
    writer: OwnedFd,
}

impl Safe {
    /// Gives the daemon at the other end of `keeper` a new safe. It never waits.
    pub fn deposit(keeper: BorrowedFd) -> io::Result<Self> {
        let (reader, writer) = packet_pair()?;
        send(keeper, SAFE, &[reader.as_fd()])?;
        Ok(Self { reader, writer })
    }

    /// Replaces the will. After an error there is none.
    pub fn put(
        &self,
        attachment: Attachment,
        sockets: [&UnixStream; 2],
        setup: &[Message],
        affairs: &Affairs,
        duties: &Duties,
    ) -> io::Result<Receipts> {
        let has_old_will = ioctl_fionread(&self.reader) != Ok(0);
        let written = Receipts::new().and_then(|receipts| {
            let mut files = vec![sockets[0].as_fd(), sockets[1].as_fd(), receipts.as_fd()];
            let will = Will {
                attachment,
                setup: setup.iter().map(|it| it.pack(&mut files)).collect(),
                unanswered: affairs.unanswered.as_ref().map(|it| it.pack(&mut files)),
                is_handing_over: affairs.is_handing_over,
                deaths: affairs.deaths,
                discard: duties.discard,
                send: duties.send.as_ref().map(|(to, packet)| (*to, packet.bytes.clone())),
            };
            files.extend(duties.send.iter().flat_map(|(_, packet)| packet.borrow_files()));
            send(self.writer.as_fd(), &serde_json::to_vec(&will)?, &files)?;
            Ok(receipts)
        });
        if has_old_will {
            self.revoke();
        }
        written
    }

    pub fn revoke(&self) {
        // This drops the whole packet and its descriptors. It fails only if there is none.
        let _ = retry_on_intr(|| recv(&self.reader, &mut [0], RecvFlags::DONTWAIT));
    }
}

/// A connection that ends, even by a panic, has no heir.
impl Drop for Safe {
    fn drop(&mut self) {
        self.revoke();
    }
}

fn send(socket: BorrowedFd, bytes: &[u8], files: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    if bytes.len() > MAX_BYTES || !ancillary.push(SendAncillaryMessage::ScmRights(files)) {
        return Err(ErrorKind::FileTooLarge.into());
    }
    let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
    Ok(retry_on_intr(|| sendmsg(socket, &[IoSlice::new(bytes)], &mut ancillary, flags))
        .map(drop)?)
}
