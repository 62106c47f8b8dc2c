//! Whole vhost-user messages, with the descriptors that they carry.

use std::io::{self, ErrorKind, IoSlice, IoSliceMut};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd};
use std::os::unix::net::UnixStream;

use rustix::fs::{FileType, fstat, fstatfs};
use rustix::io::retry_on_intr;
use rustix::net::{
    RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, ReturnFlags, SendAncillaryBuffer,
    SendAncillaryMessage, SendFlags, recvmsg, sendmsg,
};
use vhost::vhost_user::message::{
    FrontendReq, MAX_ATTACHED_FD_ENTRIES, MAX_MSG_SIZE, VhostUserHeaderFlag,
};
use vm_memory::ByteValued;

const PROTOCOL_VERSION: u32 = 1;
const ANCILLARY_BYTES: usize = rustix::cmsg_space!(ScmRights(MAX_ATTACHED_FD_ENTRIES));

#[derive(Debug)]
pub struct Message {
    pub request: FrontendReq,
    flags: u32,
    body: Vec<u8>,
    pub files: Vec<OwnedFd>,
}

pub fn malformed(what: &str) -> io::Error {
    io::Error::new(ErrorKind::InvalidData, what)
}

impl Message {
    pub fn read(socket: &UnixStream) -> io::Result<Self> {
        let (mut header, mut files) = ([0u32; 3], Vec::new());
        receive(socket, ByteValued::as_mut_slice(&mut header), &mut files)?;
        let [code, flags, body_bytes] = header;
        let request = FrontendReq::try_from(code).map_err(|_| malformed("an unknown message"))?;
        if body_bytes as usize > MAX_MSG_SIZE {
            return Err(malformed("an oversized message"));
        }
        let mut body = vec![0; body_bytes as usize];
        receive(socket, &mut body, &mut files)?;
        Ok(Self { request, flags, body, files })
    }

    pub fn write(&self, socket: &UnixStream) -> io::Result<()> {
        let header = [self.request.into(), self.flags, self.body.len() as u32];
        let files: Vec<_> = self.files.iter().map(AsFd::as_fd).collect();
        send(socket, &[ByteValued::as_slice(&header), &self.body].concat(), &files)
    }

    /// The part of the body that begins at `offset`.
    pub fn field<T: ByteValued + Default>(&self, offset: usize) -> io::Result<T> {
        let bytes = self.body.get(offset..offset + size_of::<T>());
        let mut value = T::default();
        value.as_mut_slice().copy_from_slice(bytes.ok_or_else(|| malformed("a short message"))?);
        Ok(value)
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

    pub fn reply(&self, body: impl ByteValued) -> Self {
        let flags = PROTOCOL_VERSION | VhostUserHeaderFlag::REPLY.bits();
        Self { request: self.request, flags, body: body.as_slice().to_vec(), files: Vec::new() }
    }

    /// Refuses descriptors whose owner could make the daemon wait as it polls, touches or closes
    /// them. The check itself may wait, which holds up only this connection's thread.
    pub fn check_files(&self) -> io::Result<()> {
        use FrontendReq::*;
        for file in &self.files {
            if matches!(self.request, SET_VRING_KICK | SET_VRING_CALL | SET_VRING_ERR) {
                let target = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
                if target.as_os_str() != "anon_inode:[eventfd]" {
                    return Err(malformed("a ring's notifier is not an eventfd"));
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
pub fn receive(socket: impl AsFd, buffer: &mut [u8], files: &mut Vec<OwnedFd>) -> io::Result<()> {
    let mut filled = 0;
    while filled < buffer.len() {
        let mut space = [MaybeUninit::uninit(); ANCILLARY_BYTES];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let rest = &mut [IoSliceMut::new(&mut buffer[filled..])];
        let got =
            retry_on_intr(|| recvmsg(&socket, rest, &mut ancillary, RecvFlags::CMSG_CLOEXEC))?;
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
        filled += got.bytes;
    }
    Ok(())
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
