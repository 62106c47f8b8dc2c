//! What lets another relay carry a migrating guest's connection on, if this one is killed.
//!
//! A will is one packet, with the device's state and copies of all of the connection's descriptors.
//! It lies unread in a socket pair, the safe, whose reading end the [`keeper`](super::keeper) has.
//! So neither the VMM's socket nor the daemon's closes with the relay, and the VMM keeps its log.
//!
//! The relay revokes the will before it reads from either socket, and writes another before it next
//! waits. An heir therefore never has to guess whether a message was read or answered.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};

use super::message::{Message, Packed, malformed};
use super::{Attachment, packet_pair};

/// The kernel's limit for one packet. A device with the most queues and regions has 164.
const MAX_FILES: usize = 253;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_FILES));
/// Over twice what that device needs.
const MAX_BYTES: usize = 128 << 10;

/// The text of a packet that brings a safe, to the daemon or from it.
pub const SAFE: &[u8] = b"safe";

/// An heir may be of another release, so a new field needs a default.
#[derive(Debug, Serialize, Deserialize)]
pub struct Will {
    pub attachment: Attachment,
    setup: Vec<Packed>,
    unanswered: Option<Packed>,
}

/// A will that has been taken from its safe, with the descriptors that came with it.
pub struct Estate {
    pub will: Will,
    files: Vec<OwnedFd>,
}

impl Estate {
    /// Also returns the VMM's socket and the daemon's. Only one caller gets a safe's will.
    pub fn take(safe: impl AsFd) -> io::Result<(Self, [UnixStream; 2])> {
        let (mut text, mut space) = (vec![0; MAX_BYTES], [MaybeUninit::uninit(); ANCILLARY_BYTES]);
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT;
        let len = recvmsg(safe, &mut [IoSliceMut::new(&mut text)], &mut ancillary, flags)?.bytes;
        let Some(RecvAncillaryMessage::ScmRights(mut files)) = ancillary.drain().next() else {
            return Err(malformed("an empty safe"));
        };
        let (vmm, daemon) =
            files.next().zip(files.next()).ok_or_else(|| malformed("a will without sockets"))?;
        let estate = Self { will: serde_json::from_slice(&text[..len])?, files: files.collect() };
        Ok((estate, [vmm.into(), daemon.into()]))
    }

    /// The messages that make up the device's state, and one that the daemon has yet to answer.
    pub fn unpack(self) -> io::Result<(Vec<Message>, Option<Message>)> {
        let mut files = self.files.into_iter();
        let mut unpack = |packed: Packed| packed.unpack(&mut files);
        let setup = self.will.setup.into_iter().map(&mut unpack).collect::<io::Result<_>>()?;
        Ok((setup, self.will.unanswered.map(unpack).transpose()?))
    }
}

/// Holds at most one will. The keeper sees its end hang up when this is dropped, or the relay dies.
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

    pub fn put(
        &self,
        attachment: Attachment,
        sockets: [&UnixStream; 2],
        setup: &[Message],
        unanswered: Option<&Message>,
    ) -> io::Result<()> {
        let mut files = Vec::from(sockets.map(AsFd::as_fd));
        let setup = setup.iter().map(|it| it.pack(&mut files)).collect();
        let unanswered = unanswered.map(|it| it.pack(&mut files));
        let text = serde_json::to_vec(&Will { attachment, setup, unanswered })?;
        send(self.writer.as_fd(), &text, &files)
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
