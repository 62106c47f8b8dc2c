//! What lets another relay carry a migrating guest's connection on, if this one is killed.
//!
//! A will is one packet, with the device's state and copies of all of the connection's descriptors.
//! It lies unread in a socket pair, the safe, whose reading end the [`keeper`](super::keeper) and a [`Spare`] have.
//! So neither the VMM's socket nor the daemon's closes with the relay, and the VMM keeps its log.
//!
//! An heir must never have to guess whether a message was read or answered. So the relay only peeks at a message,
//! and writes a will with the state after it, and with the [`Duties`] to take it off its socket and to pass it on.
//! The kernel records each of those in the will's [`Receipts`]. The old will goes only once the new one is there.
//! That holds for an heir's first will too, whose writing is recorded in the receipts of the one that it has claimed.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::rc::Rc;

use rustix::io::{ioctl_fionread, retry_on_intr};
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recv, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};
use vhost::vhost_user::message::MAX_ATTACHED_FD_ENTRIES;

use super::message::{Message, Packed, Packet, malformed};
use super::receipts::Receipts;
use super::spare::{Spare, SpareCommand};
use super::{Attachment, packet_pair};

/// The kernel's limit for one packet. A device with the most queues and regions has 165, and a message at most 32 more.
const MAX_FILES: usize = 253;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_FILES));
/// Over twice what that device needs.
const MAX_BYTES: usize = 128 << 10;

/// What several relays have died on may be what kills them, and other guests' connections with them.
pub const MOST_DEATHS: u8 = 8;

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

/// A dead relay's will, with the descriptors that came with it.
pub struct Estate {
    pub will: Will,
    /// From its receipts.
    counts: [usize; 2],
    files: Vec<OwnedFd>,
}

/// One heir's sole right to the first will of a safe. The will stays there until this is dropped, so it outlasts
/// that heir's death.
pub struct Claim {
    safe: OwnedFd,
    /// Their file is locked.
    receipts: Receipts,
}

impl Drop for Claim {
    fn drop(&mut self) {
        drop_will(&self.safe);
    }
}

pub struct Inheritance {
    /// First, so that a will never has the last copy of a descriptor.
    pub claim: Claim,
    pub estate: Estate,
    /// The VMM's and the daemon's.
    pub sockets: [UnixStream; 2],
}

pub fn is_in(safe: impl AsFd) -> bool {
    ioctl_fionread(safe).is_ok_and(|bytes| bytes > 0)
}

/// Takes a safe whose relay has died. It fails while another heir has a claim, and removes a will that is of no use.
pub fn claim(safe: &OwnedFd) -> io::Result<Inheritance> {
    let (mut text, mut space) = (vec![0; MAX_BYTES], [MaybeUninit::uninit(); ANCILLARY_BYTES]);
    loop {
        let (in_safe, safe) = (ioctl_fionread(safe)?, safe.try_clone()?);
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let flags = RecvFlags::CMSG_CLOEXEC | RecvFlags::DONTWAIT | RecvFlags::PEEK;
        let got = recvmsg(&safe, &mut [IoSliceMut::new(&mut text)], &mut ancillary, flags)?;
        if got.flags.contains(ReturnFlags::CTRUNC) {
            return Err(io::Error::other("the relay is out of descriptors"));
        }
        let Some(RecvAncillaryMessage::ScmRights(files)) = ancillary.drain().next() else {
            return Err(malformed("an empty safe"));
        };
        let mut files = Vec::from_iter(files).into_iter();
        let (Some(vmm), Some(daemon), Some(receipts)) = (files.next(), files.next(), files.next())
        else {
            return Err(malformed("a will without sockets"));
        };
        let receipts = Receipts::lock(&receipts)?;
        // The last holder of the lock has removed that will.
        if ioctl_fionread(&safe)? != in_safe {
            continue;
        }
        let claim = Claim { safe, receipts };
        let [read, sent, bequeathed] = claim.receipts.counts()?;
        // The relay, or an heir, died between writing the next will and revoking this one.
        if got.bytes as u64 != in_safe || bequeathed > 0 {
            continue;
        }
        if claim.receipts.count_heir()? > MOST_DEATHS {
            return Err(malformed("a will that its heirs keep dying on"));
        }
        let will = serde_json::from_slice(&text[..got.bytes])?;
        let estate = Estate { will, counts: [read, sent], files: files.collect() };
        return Ok(Inheritance { claim, estate, sockets: [vmm.into(), daemon.into()] });
    }
}

impl Estate {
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

/// Who gets a copy of each safe.
#[derive(Clone, Copy)]
pub struct Custodians<'a> {
    /// It leads to the daemon, which may have gone.
    pub keeper: BorrowedFd<'a>,
    pub spare: Option<SpareCommand<'a>>,
}

/// Holds one will, or two while it is replaced. The keeper sees its end hang up when this is dropped, or the relay dies.
pub struct Safe {
    reader: OwnedFd,
    writer: OwnedFd,
    _spare: Option<Spare>,
}

impl Safe {
    /// Makes a new safe, of which at least one custodian has a copy. It waits for neither.
    pub fn deposit(custodians: Custodians) -> io::Result<Self> {
        let (reader, writer) = packet_pair()?;
        let kept = send(custodians.keeper, SAFE, &[reader.as_fd()]);
        let spare = match custodians.spare.map(|it| Spare::start(it, reader.as_fd())) {
            Some(Ok(spare)) => Some(spare),
            Some(Err(error)) => kept.map(|()| None).map_err(|_| error)?,
            None => kept.map(|()| None)?,
        };
        Ok(Self { reader, writer, _spare: spare })
    }

    /// Replaces the will, or else the one that `claim` is for. After an error there is none.
    pub fn put(
        &self,
        attachment: Attachment,
        sockets: [&UnixStream; 2],
        setup: &[Message],
        affairs: &Affairs,
        duties: &Duties,
        mut claim: Option<Claim>,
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
            let (writer, text) = (self.writer.as_fd(), serde_json::to_vec(&will)?);
            match &mut claim {
                _ if text.len() > MAX_BYTES => Err(ErrorKind::FileTooLarge.into()),
                Some(claim) => claim.receipts.bequeath(writer, &text, &files),
                None => send(writer, &text, &files),
            }?;
            Ok(receipts)
        });
        if has_old_will {
            self.revoke();
        }
        written
    }

    pub fn revoke(&self) {
        drop_will(&self.reader);
    }
}

/// A connection that ends, even by a panic, has no heir.
impl Drop for Safe {
    fn drop(&mut self) {
        self.revoke();
    }
}

/// Drops a safe's first packet and its descriptors, if it has one.
fn drop_will(safe: &OwnedFd) {
    let _ = retry_on_intr(|| recv(safe, &mut [0], RecvFlags::DONTWAIT));
}

fn send(socket: BorrowedFd, bytes: &[u8], files: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    if !ancillary.push(SendAncillaryMessage::ScmRights(files)) {
        return Err(ErrorKind::FileTooLarge.into());
    }
    let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
    Ok(retry_on_intr(|| sendmsg(socket, &[IoSlice::new(bytes)], &mut ancillary, flags))
        .map(drop)?)
}
