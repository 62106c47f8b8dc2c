//! Closing what a client has had a hand in, away from the data thread.
//!
//! A client can attach any descriptor to the bytes that it sends, and can make closing that one
//! take for ever: a TCP socket that lingers, or a file on FUSE. Whoever drops the last reference
//! waits. That is whoever reads those bytes without taking the descriptor, or closes the connection
//! with them unread, or closes a listener with that connection in its backlog.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut};
use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut};
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;

use mio::net::UnixStream;
use parking_lot::Mutex;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

/// The kernel's `SCM_MAX_FD`, the most that one read can bring.
const MAX_ATTACHED: usize = 253;
/// With this many descriptors waiting, an address takes no new connections.
const BACKLOG_TO_STOP_ACCEPTING: usize = 256;
/// With this many, it ends those that it has. Connections that merely close never get so far.
const BACKLOG_TO_STOP_READING: usize = 1024;

/// Closes the descriptors of one address, on a thread that runs only while there are some. If that
/// thread gets stuck, no other address suffers.
#[derive(Clone, Debug, Default)]
pub struct Closer(Arc<Shared>);

#[derive(Debug, Default)]
struct Shared {
    queue: Mutex<Queue>,
    /// The descriptors that are not closed yet. Every read looks at this, so it needs no lock.
    backlog: AtomicUsize,
}

#[derive(Debug, Default)]
struct Queue {
    files: VecDeque<OwnedFd>,
    has_thread: bool,
}

impl Closer {
    pub fn close(&self, file: impl Into<OwnedFd>) {
        self.0.backlog.fetch_add(1, Ordering::Relaxed);
        let mut queue = self.0.queue.lock();
        queue.files.push_back(file.into());
        if !queue.has_thread {
            let (this, thread) = (self.clone(), thread::Builder::new().name("closer".into()));
            // If there is no thread to be had, the next call tries again.
            queue.has_thread = thread.spawn(move || this.run()).is_ok();
        }
    }

    fn run(&self) {
        let next = || {
            let mut queue = self.0.queue.lock();
            queue.has_thread = !queue.files.is_empty();
            queue.files.pop_front()
        };
        while let Some(file) = next() {
            drop(file);
            self.0.backlog.fetch_sub(1, Ordering::Relaxed);
        }
    }

    fn backlog(&self) -> usize {
        self.0.backlog.load(Ordering::Relaxed)
    }

    pub fn has_room_for_a_connection(&self) -> bool {
        self.backlog() < BACKLOG_TO_STOP_ACCEPTING
    }

    pub fn guard<T: Into<OwnedFd>>(&self, socket: T) -> Guarded<T> {
        Guarded { socket: Some(socket), closer: self.clone() }
    }
}

/// A socket that goes to a [`Closer`] when it is dropped. It stays open for a while after that, so
/// it must be taken out of `epoll` first.
#[derive(Debug)]
pub struct Guarded<T: Into<OwnedFd>> {
    socket: Option<T>,
    closer: Closer,
}

impl<T: Into<OwnedFd>> Guarded<T> {
    pub fn closer(&self) -> &Closer {
        &self.closer
    }

    /// Leaves the closing to the caller.
    pub fn into_inner(mut self) -> T {
        self.socket.take().expect("it is taken only once")
    }
}

impl Guarded<UnixStream> {
    /// Reads from a client that has no business sending descriptors. The socket needs
    /// `SO_OOBINLINE`, or the kernel would discard an urgent byte, and its descriptors, right here.
    pub fn receive(&self, buffer: &mut [u8]) -> io::Result<usize> {
        let refusal = |what| Err(io::Error::new(ErrorKind::InvalidData, what));
        if self.closer.backlog() >= BACKLOG_TO_STOP_READING {
            return refusal("clients of this address have sent descriptors that will not close");
        }
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_ATTACHED))];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
        let data = &mut [IoSliceMut::new(buffer)];
        let received = recvmsg(&**self, data, &mut ancillary, RecvFlags::CMSG_CLOEXEC)?;
        let Some(RecvAncillaryMessage::ScmRights(files)) = ancillary.drain().next() else {
            return Ok(received.bytes);
        };
        files.for_each(|file| self.closer.close(file));
        refusal("the client sent a descriptor")
    }
}

impl<T: Into<OwnedFd>> Deref for Guarded<T> {
    type Target = T;

    fn deref(&self) -> &T {
        self.socket.as_ref().expect("it is taken only at the end")
    }
}

impl<T: Into<OwnedFd>> DerefMut for Guarded<T> {
    fn deref_mut(&mut self) -> &mut T {
        self.socket.as_mut().expect("it is taken only at the end")
    }
}

impl<T: Into<OwnedFd>> Drop for Guarded<T> {
    fn drop(&mut self) {
        if let Some(socket) = self.socket.take() {
            self.closer.close(socket);
        }
    }
}
