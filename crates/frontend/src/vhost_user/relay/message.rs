//! Whole vhost-user messages, with the descriptors that they carry.

use std::cmp::Ordering;
use std::fs::File;
use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;
use std::rc::Rc;

use rustix::fs::{FileType, fcntl_get_seals, fstat, fstatfs};
use rustix::io::retry_on_intr;
use rustix::net::sockopt::{socket_domain, socket_type};
use rustix::net::{
    AddressFamily, RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags,
    SendAncillaryBuffer, SendAncillaryMessage, SendFlags, SocketType, recvmsg, sendmsg,
};
use serde::{Deserialize, Serialize};
use vhost::vhost_user::message::BackendReq;
use vhost::vhost_user::message::{
    FrontendReq, MAX_ATTACHED_FD_ENTRIES, MAX_MSG_SIZE, VhostUserHeaderFlag, VhostUserMemoryRegion,
};
use vm_memory::ByteValued;

const PROTOCOL_VERSION: u32 = 1;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_ATTACHED_FD_ENTRIES));

/// A region's description follows a count or padding.
pub const FIRST_REGION_AT: usize = 8;
/// Tandem's own messages, far from the protocol's numbers. Relays of different releases
/// exchange the first, so it must never change.
pub const HAND_OVER: u32 = 0x7a9e_0001;
const DISMISSAL: u32 = 0x7a9e_0002;
const NEW_SIZE: u32 = 0x7a9e_0003;

/// What a relay can read from a connection.
pub enum Received {
    Message(Message),
    /// From an earlier daemon's relay: the VMM's own socket, on which the connection goes on.
    HandOver(UnixStream),
    /// From the daemon: it closes this connection on purpose, so nothing is to be replayed.
    Dismissal,
    /// From the daemon: the disk has grown to this many bytes.
    NewSize(u64),
}

#[derive(Clone, Debug)]
pub struct Message {
    pub request: FrontendReq,
    flags: u32,
    body: Vec<u8>,
    files: Vec<Rc<OwnedFd>>,
}

/// A message in a [will](super::will): its request, flags, body and number of descriptors.
#[derive(Debug, Serialize, Deserialize)]
pub struct Packed(u32, u32, Vec<u8>, usize);

impl Packed {
    pub fn unpack(self, files: impl Iterator<Item = OwnedFd>) -> io::Result<Message> {
        let Self(code, flags, body, count) = self;
        let request = code.try_into().map_err(|_| malformed("an unknown message"))?;
        let files: Vec<_> = files.take(count).map(Rc::new).collect();
        if files.len() < count {
            return Err(malformed("a missing descriptor"));
        }
        Ok(Message { request, flags, body, files })
    }
}

pub fn malformed(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}

/// What is sent with one call.
#[derive(Clone, Debug)]
pub struct Packet {
    pub bytes: Vec<u8>,
    pub files: Vec<Rc<OwnedFd>>,
}

impl Packet {
    pub fn hand_over(vmm: &UnixStream) -> io::Result<Self> {
        let bytes = ByteValued::as_slice(&[HAND_OVER, PROTOCOL_VERSION, 0]).to_vec();
        Ok(Self { bytes, files: vec![Rc::new(vmm.try_clone()?.into())] })
    }

    pub fn borrow_files(&self) -> Vec<BorrowedFd<'_>> {
        self.files.iter().map(AsFd::as_fd).collect()
    }

    pub fn write(&self, socket: &UnixStream) -> io::Result<()> {
        send(socket, &self.bytes, &self.borrow_files())
    }
}

/// Reads a hand-over that is at the front of `socket`.
pub fn take_hand_over(socket: &UnixStream) -> io::Result<UnixStream> {
    match Received::read(socket)? {
        Received::HandOver(vmm) => Ok(vmm),
        _ => Err(malformed("an unknown message")),
    }
}

/// Tells the relay that the daemon is about to close `socket`, and has not died.
pub fn dismiss(socket: &UnixStream) {
    // If this fails, the relay has hung up already.
    let _ = send(socket, ByteValued::as_slice(&[DISMISSAL, PROTOCOL_VERSION, 0]), &[]);
}

/// Tells the relay the disk's new size.
pub fn announce_size(socket: &UnixStream, size_bytes: u64) {
    let header = [NEW_SIZE, PROTOCOL_VERSION, size_of::<u64>() as u32];
    // The relay reads all that it is sent, so this fails only if it has hung up.
    let _ = send(socket, &[ByteValued::as_slice(&header), size_bytes.as_slice()].concat(), &[]);
}

/// Asks a VMM, over the channel that it gave for the back end's requests, to read the configuration again.
pub fn announce_new_config(channel: impl AsFd) -> io::Result<()> {
    let header = [BackendReq::CONFIG_CHANGE_MSG.into(), PROTOCOL_VERSION, 0];
    let flags = SendFlags::NOSIGNAL | SendFlags::DONTWAIT;
    Ok(rustix::net::send(channel, ByteValued::as_slice(&header), flags).map(drop)?)
}

/// Whether the other end is open, and has yet to read something that was sent.
#[allow(unsafe_code)]
pub fn has_unread(socket: &UnixStream) -> bool {
    let mut bytes: libc::c_int = 0;
    // SAFETY: this request, which sockets call `SIOCOUTQ`, stores one integer.
    unsafe { libc::ioctl(socket.as_raw_fd(), libc::TIOCOUTQ, &raw mut bytes) == 0 && bytes > 0 }
}

impl Received {
    pub fn read(socket: &UnixStream) -> io::Result<Self> {
        let (mut header, mut files) = ([0u32; 3], Vec::new());
        receive(socket, ByteValued::as_mut_slice(&mut header), &mut files)?;
        let mut body = vec![0; body_bytes(header)?];
        receive(socket, &mut body, &mut files)?;
        Self::parse(header, body, files)
    }

    /// The message at the front of a socket and its length, if it was sent in one piece, as QEMU and the daemon
    /// do. It stays there.
    pub fn peek(socket: &UnixStream) -> io::Result<Option<(Self, usize)>> {
        let (mut header, flags) = ([0u32; 3], RecvFlags::PEEK | RecvFlags::DONTWAIT);
        let header_bytes = size_of_val(&header);
        let into = ByteValued::as_mut_slice(&mut header);
        if receive_with(flags, socket, into, &mut Vec::new())? < header_bytes {
            return Ok(None);
        }
        let len = header_bytes + body_bytes(header)?;
        // A peek brings the first descriptors in the queue, whoever's they are, and no byte after those.
        let (mut bytes, mut files) = (vec![0; len + 1], Vec::new());
        match receive_with(flags, socket, &mut bytes, &mut files)?.cmp(&len) {
            Ordering::Less => return Ok(None),
            Ordering::Equal => {}
            Ordering::Greater => files.clear(),
        }
        bytes.truncate(len);
        Ok(Some((Self::parse(header, bytes.split_off(header_bytes), files)?, len)))
    }

    fn parse(
        [code, flags, _]: [u32; 3],
        body: Vec<u8>,
        mut files: Vec<OwnedFd>,
    ) -> io::Result<Self> {
        match code {
            DISMISSAL => Ok(Self::Dismissal),
            NEW_SIZE => match body.try_into() {
                Ok(size_bytes) => Ok(Self::NewSize(u64::from_ne_bytes(size_bytes))),
                Err(_) => Err(malformed("a short message")),
            },
            HAND_OVER => match files.pop().filter(is_unix_stream) {
                Some(socket) => Ok(Self::HandOver(socket.into())),
                None => Err(malformed("a hand-over without a Unix socket")),
            },
            _ => {
                let request = code.try_into().map_err(|_| malformed("an unknown message"))?;
                let files = files.into_iter().map(Rc::new).collect();
                Ok(Self::Message(Message { request, flags, body, files }))
            }
        }
    }
}

fn body_bytes([_, _, bytes]: [u32; 3]) -> io::Result<usize> {
    Some(bytes as usize)
        .filter(|it| *it <= MAX_MSG_SIZE)
        .ok_or_else(|| malformed("an oversized message"))
}

fn is_unix_stream(file: &OwnedFd) -> bool {
    socket_domain(file) == Ok(AddressFamily::UNIX) && socket_type(file) == Ok(SocketType::STREAM)
}

impl Message {
    pub fn new(request: FrontendReq, body: &[u8]) -> Self {
        Self { request, flags: PROTOCOL_VERSION, body: body.to_vec(), files: Vec::new() }
    }

    pub fn with_file(self, file: Rc<OwnedFd>) -> Self {
        Self { files: vec![file], ..self }
    }

    /// Adds its descriptors to `files`.
    pub fn pack<'a>(&'a self, files: &mut Vec<BorrowedFd<'a>>) -> Packed {
        files.extend(self.files.iter().map(AsFd::as_fd));
        Packed(self.request.into(), self.flags, self.body.clone(), self.files.len())
    }

    pub fn has_files(&self) -> bool {
        !self.files.is_empty()
    }

    pub fn packet(&self) -> Packet {
        let header = [self.request.into(), self.flags, self.body.len() as u32];
        let bytes = [ByteValued::as_slice(&header), &self.body].concat();
        Packet { bytes, files: self.files.clone() }
    }

    /// The part of the body that begins at `offset`.
    pub fn field<T: ByteValued + Default>(&self, offset: usize) -> io::Result<T> {
        let bytes = self.body.get(offset..offset + size_of::<T>());
        let mut value = T::default();
        value.as_mut_slice().copy_from_slice(bytes.ok_or_else(|| malformed("a short message"))?);
        Ok(value)
    }

    /// A copy of the message's one descriptor.
    pub fn file(&self) -> io::Result<File> {
        Ok(self.files.first().ok_or_else(|| malformed("a missing descriptor"))?.try_clone()?.into())
    }

    /// The regions of a `SET_MEM_TABLE`, each with its descriptor.
    pub fn regions(&self) -> io::Result<Vec<(VhostUserMemoryRegion, &Rc<OwnedFd>)>> {
        let offsets = (FIRST_REGION_AT..).step_by(size_of::<VhostUserMemoryRegion>());
        offsets.zip(&self.files).map(|(at, file)| Ok((self.field(at)?, file))).collect()
    }

    /// The queue that the message is about, if it is about one.
    pub fn queue_index(&self) -> io::Result<Option<u32>> {
        use FrontendReq::*;
        Ok(match self.request {
            SET_VRING_NUM | SET_VRING_BASE | GET_VRING_BASE | SET_VRING_ADDR | SET_VRING_ENABLE => {
                Some(self.field(0)?)
            }
            // The bits above the first byte are flags.
            SET_VRING_KICK | SET_VRING_CALL => Some((self.field::<u64>(0)? as u8).into()),
            _ => None,
        })
    }

    /// Changes a body that is one `u64`.
    pub fn edit_bits(&mut self, edit: impl FnOnce(u64) -> u64) -> io::Result<()> {
        let bits = edit(self.field(0)?);
        self.body[..size_of::<u64>()].copy_from_slice(&bits.to_ne_bytes());
        Ok(())
    }

    /// Whether the sender waits for a reply. `acks` is whether it has negotiated `REPLY_ACK`.
    pub fn expects_reply(&self, acks: bool) -> bool {
        use FrontendReq::*;
        acks && self.flags & VhostUserHeaderFlag::NEED_REPLY.bits() != 0
            || matches!(
                self.request,
                GET_FEATURES
                    | GET_PROTOCOL_FEATURES
                    | GET_QUEUE_NUM
                    | GET_MAX_MEM_SLOTS
                    | GET_CONFIG
                    | GET_STATUS
                    | GET_INFLIGHT_FD
                    | GET_VRING_BASE
                    | SET_LOG_BASE
            )
    }

    pub fn reply(&self, body: &[u8]) -> Self {
        let flags = PROTOCOL_VERSION | VhostUserHeaderFlag::REPLY.bits();
        Self { flags, ..Self::new(self.request, body) }
    }

    /// Refuses descriptors whose owner could make the daemon wait as it polls, touches or closes
    /// them. The check itself may wait, which holds up only this connection's thread.
    pub fn check_files(&self, allows_files: bool) -> io::Result<()> {
        use FrontendReq::*;
        // A message is kept with all of its descriptors, and no daemon may be there to refuse it.
        if self.files.len() > 1 && self.request != SET_MEM_TABLE {
            return Err(malformed("a message with too many descriptors"));
        }
        for file in &self.files {
            if matches!(self.request, SET_VRING_KICK | SET_VRING_CALL | SET_VRING_ERR) {
                let target = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
                if target.as_os_str() != "anon_inode:[eventfd]" {
                    return Err(malformed("a ring's notifier is not an eventfd"));
                }
            } else if self.request == SET_BACKEND_REQ_FD {
                if !is_unix_stream(file) {
                    return Err(malformed("the back end's channel is not a Unix socket"));
                }
            } else if !allows_files {
                // Only tmpfs and hugetlbfs have seals, and the question never reaches a file system.
                if fcntl_get_seals(file).is_err() {
                    return Err(malformed(
                        "shared memory must be a memfd, or a file on tmpfs or hugetlbfs: give the guest such memory, or set this host's `guest_memory_in_files`",
                    ));
                }
            } else if fstatfs(file)?.f_type == libc::FUSE_SUPER_MAGIC
                || !FileType::from_raw_mode(fstat(file)?.st_mode).is_file()
            {
                return Err(malformed("shared memory must be a regular file, and not on FUSE"));
            }
        }
        Ok(())
    }
}

/// Fills `buffer`, and adds the descriptors that come with it to `files`.
fn receive(socket: impl AsFd, buffer: &mut [u8], files: &mut Vec<OwnedFd>) -> io::Result<()> {
    let mut filled = 0;
    while filled < buffer.len() {
        filled += receive_once(&socket, &mut buffer[filled..], files)?;
    }
    Ok(())
}

/// Like [`receive`], but returns as soon as some bytes have come, and says how many.
pub fn receive_once(
    socket: impl AsFd,
    buffer: &mut [u8],
    files: &mut Vec<OwnedFd>,
) -> io::Result<usize> {
    receive_with(RecvFlags::empty(), socket, buffer, files)
}

fn receive_with(
    flags: RecvFlags,
    socket: impl AsFd,
    buffer: &mut [u8],
    files: &mut Vec<OwnedFd>,
) -> io::Result<usize> {
    let flags = flags | RecvFlags::CMSG_CLOEXEC;
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = RecvAncillaryBuffer::new(&mut space);
    let data = &mut [IoSliceMut::new(buffer)];
    let got = retry_on_intr(|| recvmsg(&socket, data, &mut ancillary, flags))?;
    for message in ancillary.drain() {
        if let RecvAncillaryMessage::ScmRights(received) = message {
            files.extend(received);
        }
    }
    if got.bytes == 0 {
        return Err(ErrorKind::UnexpectedEof.into());
    }
    if got.flags.contains(ReturnFlags::CTRUNC) || files.len() > MAX_ATTACHED_FD_ENTRIES {
        return Err(malformed("a message with too many descriptors"));
    }
    Ok(got.bytes)
}

pub fn send(socket: impl AsFd, bytes: &[u8], files: &[BorrowedFd]) -> io::Result<()> {
    let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    let fits = files.is_empty() || ancillary.push(SendAncillaryMessage::ScmRights(files));
    assert!(fits, "`receive` limits a message's descriptors");
    let data = [IoSlice::new(bytes)];
    match retry_on_intr(|| sendmsg(&socket, &data, &mut ancillary, SendFlags::NOSIGNAL))? {
        sent if sent == bytes.len() => Ok(()),
        _ => Err(ErrorKind::WriteZero.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peek_gives_a_message_only_its_own_descriptors_and_no_part_of_one() {
        let (vmm, relay) = UnixStream::pair().unwrap();
        let plain = Message::new(FrontendReq::SET_FEATURES, &[0; 8]);
        let with_file = plain.clone().with_file(Rc::new(vmm.try_clone().unwrap().into()));
        let messages = [&plain, &with_file, &with_file, &plain, &plain];
        messages.iter().for_each(|it| it.packet().write(&vmm).unwrap());
        for sent in messages {
            let Some((Received::Message(peeked), 20)) = Received::peek(&relay).unwrap() else {
                panic!("the whole message is there");
            };
            assert_eq!(peeked.files.len(), sent.files.len());
            Received::read(&relay).unwrap();
        }
        for part in plain.packet().bytes.chunks(7).take(2) {
            send(&vmm, part, &[]).unwrap();
            assert!(Received::peek(&relay).unwrap().is_none());
        }
    }
}
