//! Closing what a client has had a hand in, away from the data thread.
//!
//! A client can attach any descriptor to the bytes that it sends, and can make closing that one
//! take for ever: a TCP socket that lingers, or a file on FUSE. Whoever drops the last reference
//! waits. That is whoever reads those bytes without taking the descriptor, or closes the connection
//! with them unread, or closes a listener with that connection in its backlog.
//!
//! A signal ends the wait for a socket that lingers, so a closer is sent one every millisecond. Nothing
//! ends the wait for FUSE, but only a descriptor that has been read can cause that.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, IoSliceMut};
use std::mem::MaybeUninit;
use std::ops::{Deref, DerefMut};
use std::os::fd::OwnedFd;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::{Arc, Once};
use std::time::Duration;
use std::{mem, ptr, thread};

use mio::net::UnixStream;
use parking_lot::Mutex;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};

/// The kernel's `SCM_MAX_FD`, the most that one read can bring.
const MAX_ATTACHED: usize = 253;
/// With this many descriptors waiting, an address takes no new connections.
const BACKLOG_TO_STOP_ACCEPTING: usize = 256;
/// With this many, it ends those that it has. Connections that merely close never get so far.
const BACKLOG_TO_STOP_READING: usize = 1024;

/// Closes the descriptors of one address, or of one kind of client there, on a thread that runs only
/// while there are some. If that thread gets stuck, nobody else suffers.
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
        let _interruptions = Interruptions::start(Duration::from_millis(1));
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

/// A timer that keeps signalling the thread that started it, with a signal that does nothing else.
pub struct Interruptions(libc::timer_t);

#[allow(unsafe_code)]
impl Interruptions {
    /// Without a timer, a close may merely take longer.
    pub fn start(interval: Duration) -> Option<Self> {
        static HANDLER: Once = Once::new();
        extern "C" fn ignore(_: libc::c_int) {}
        // SAFETY: all zeros is a valid `sigaction` and a valid `sigevent`, the handler does nothing,
        // and each call is given live values of the types that it takes.
        unsafe {
            HANDLER.call_once(|| {
                let mut action: libc::sigaction = mem::zeroed();
                action.sa_sigaction = ignore as *const () as usize;
                action.sa_flags = libc::SA_RESTART;
                libc::sigaction(libc::SIGURG, &action, ptr::null_mut());
            });
            let (mut event, mut timer): (libc::sigevent, _) = (mem::zeroed(), ptr::null_mut());
            (event.sigev_notify, event.sigev_signo) = (libc::SIGEV_THREAD_ID, libc::SIGURG);
            event.sigev_notify_thread_id = libc::gettid();
            if libc::timer_create(libc::CLOCK_MONOTONIC, &mut event, &mut timer) != 0 {
                return None;
            }
            let (tv_sec, tv_nsec) = (interval.as_secs() as _, interval.subsec_nanos().into());
            let interval = libc::timespec { tv_sec, tv_nsec };
            let period = libc::itimerspec { it_interval: interval, it_value: interval };
            libc::timer_settime(timer, 0, &period, ptr::null_mut());
            Some(Self(timer))
        }
    }
}

#[allow(unsafe_code)]
impl Drop for Interruptions {
    fn drop(&mut self) {
        // SAFETY: the timer exists, and is deleted only here.
        unsafe { libc::timer_delete(self.0) };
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
    pub fn receive_vectored(&self, data: &mut [IoSliceMut]) -> io::Result<usize> {
        let refusal = |what| Err(io::Error::new(ErrorKind::InvalidData, what));
        if self.closer.backlog() >= BACKLOG_TO_STOP_READING {
            return refusal("clients of this address have sent descriptors that will not close");
        }
        let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(MAX_ATTACHED))];
        let mut ancillary = RecvAncillaryBuffer::new(&mut space);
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
