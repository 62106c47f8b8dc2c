//! Reading from a socket and sending to one, so that another process can tell afterwards whether that was done.
//!
//! `recvmmsg` and `sendmmsg` store their counts in the caller's memory before they return, and a kill takes
//! effect only then. That memory is a file here, which goes into the [will](super::will).

use std::fs::File;
use std::io::{self, ErrorKind};
use std::mem::offset_of;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, OwnedFd, RawFd};
use std::os::unix::fs::FileExt;
use std::os::unix::net::UnixStream;

use libc::{c_int, mmsghdr};
use rustix::fs::{MemfdFlags, memfd_create};
use vm_memory::{FileOffset, MmapRegion};

/// Each has a `mmsghdr` at its place in the file.
#[derive(Clone, Copy)]
enum Call {
    Read,
    Send,
    Bequeath,
}

const HEIRS_AT: usize = 3 * size_of::<mmsghdr>();
const FILE_BYTES: usize = HEIRS_AT + 1;

/// The receipts for one read, one send, and an heir's will.
pub struct Receipts {
    memory: MmapRegion,
}

impl AsFd for Receipts {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file().as_fd()
    }
}

impl Receipts {
    pub fn new() -> io::Result<Self> {
        Self::map(memfd_create("tandem-receipts", MemfdFlags::CLOEXEC)?.into())
    }

    /// A dead relay's receipts, unless another heir has them. The lock ends with this, or with the process.
    pub fn lock(file: &OwnedFd) -> io::Result<Self> {
        // All copies of a descriptor would share one lock.
        let path = format!("/proc/self/fd/{}", file.as_raw_fd());
        let file = File::options().read(true).write(true).open(path)?;
        file.try_lock()?;
        Self::map(file)
    }

    fn map(file: File) -> io::Result<Self> {
        file.set_len(FILE_BYTES as u64)?;
        let memory = MmapRegion::from_file(FileOffset::new(file, 0), FILE_BYTES);
        Ok(Self { memory: memory.map_err(io::Error::other)? })
    }

    fn file(&self) -> &File {
        self.memory.file_offset().expect("it maps a file").file()
    }

    /// How many bytes were read, how many were sent, and how many an heir's will had.
    pub fn counts(&self) -> io::Result<[usize; 3]> {
        let count = |call: Call| {
            let (mut count, mut at) = ([0; 4], call as usize * size_of::<mmsghdr>());
            at += offset_of!(mmsghdr, msg_len);
            let read = self.file().read_exact_at(&mut count, at as u64);
            read.map(|()| u32::from_ne_bytes(count) as usize)
        };
        Ok([count(Call::Read)?, count(Call::Send)?, count(Call::Bequeath)?])
    }

    /// Notes one more heir of the will, and returns how many it has had.
    pub fn count_heir(&self) -> io::Result<u8> {
        let mut earlier = [0];
        self.file().read_exact_at(&mut earlier, HEIRS_AT as u64)?;
        let heirs = earlier[0].saturating_add(1);
        self.file().write_all_at(&[heirs], HEIRS_AT as u64).map(|()| heirs)
    }

    /// Puts the will that replaces this one into an empty safe.
    pub fn bequeath(
        &mut self,
        safe: BorrowedFd,
        text: &[u8],
        files: &[BorrowedFd],
    ) -> io::Result<()> {
        self.call(Call::Bequeath, safe, &mut text.to_vec(), files)
    }

    /// Takes bytes that have been peeked at off the socket, with their descriptors.
    pub fn discard(&mut self, socket: &UnixStream, bytes: usize) -> io::Result<()> {
        self.call(Call::Read, socket.as_fd(), &mut vec![0; bytes], &[])
    }

    pub fn send(
        &mut self,
        socket: &UnixStream,
        bytes: &[u8],
        files: &[BorrowedFd],
    ) -> io::Result<()> {
        self.call(Call::Send, socket.as_fd(), &mut bytes.to_vec(), files)
    }

    #[allow(unsafe_code)]
    fn call(
        &mut self,
        call: Call,
        socket: BorrowedFd,
        bytes: &mut [u8],
        files: &[BorrowedFd],
    ) -> io::Result<()> {
        let mut data = libc::iovec { iov_base: bytes.as_mut_ptr().cast(), iov_len: bytes.len() };
        let files_bytes = (files.len() * size_of::<RawFd>()) as u32;
        // SAFETY: this only adds numbers.
        let control_bytes = unsafe { libc::CMSG_SPACE(files_bytes) } as usize;
        let mut control = vec![0_usize; control_bytes.div_ceil(size_of::<usize>())];
        // SAFETY: the mapping is aligned and has room for every header, zeros are a valid one, and no other
        // process writes to it.
        let entry = unsafe { &mut *self.memory.as_ptr().cast::<mmsghdr>().add(call as usize) };
        (entry.msg_hdr.msg_iov, entry.msg_hdr.msg_iovlen) = (&raw mut data, 1);
        // An earlier call's buffer has been freed.
        (entry.msg_hdr.msg_control, entry.msg_hdr.msg_controllen) = (std::ptr::null_mut(), 0);
        if !files.is_empty() {
            entry.msg_hdr.msg_control = control.as_mut_ptr().cast();
            entry.msg_hdr.msg_controllen = control_bytes as _;
            // SAFETY: `control` is aligned for a header, and has room for it and the descriptors.
            unsafe {
                let header = libc::CMSG_FIRSTHDR(&raw const entry.msg_hdr);
                (*header).cmsg_level = libc::SOL_SOCKET;
                (*header).cmsg_type = libc::SCM_RIGHTS;
                (*header).cmsg_len = libc::CMSG_LEN(files_bytes) as _;
                let numbers = libc::CMSG_DATA(header).cast::<c_int>();
                numbers.copy_from_nonoverlapping(files.as_ptr().cast(), files.len());
            }
        }
        let socket = socket.as_raw_fd();
        loop {
            // SAFETY: the entry's pointers are to `data`, `bytes` and `control`, which outlive the call.
            let done = unsafe {
                match call {
                    Call::Read => {
                        libc::recvmmsg(socket, entry, 1, libc::MSG_DONTWAIT, std::ptr::null_mut())
                    }
                    Call::Send | Call::Bequeath => {
                        libc::sendmmsg(socket, entry, 1, libc::MSG_NOSIGNAL)
                    }
                }
            };
            match (done, io::Error::last_os_error()) {
                (1, _) if entry.msg_len as usize == bytes.len() => return Ok(()),
                (1, _) => return Err(ErrorKind::WriteZero.into()),
                (_, error) => match (call, error.kind()) {
                    // `recvmmsg` reports a peer's death once, ahead of the bytes that it had sent.
                    (_, ErrorKind::Interrupted) | (Call::Read, ErrorKind::ConnectionReset) => {}
                    _ => return Err(error),
                },
            }
        }
    }
}
