//! Interrupting a guest, in a way that its VMM cannot make wait.
//!
//! A write to an eventfd blocks while its counter is full, unless `O_NONBLOCK` is set, and the VMM
//! shares both the counter and that flag. When the kernel signals an eventfd itself, it never
//! waits. So the eventfd is registered with an io_uring of its own, and each interrupt is a no-op
//! that completes there.
#![allow(unsafe_code)]

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::AsRawFd;

use io_uring::{IoUring, opcode};

/// One ring's call eventfd.
pub enum Interrupt {
    Completion(Box<IoUring>),
    /// Where io_uring is forbidden.
    Write(File),
}

impl Interrupt {
    pub fn new(eventfd: File) -> io::Result<Self> {
        match IoUring::new(1) {
            Ok(uring) => {
                uring.submitter().register_eventfd(eventfd.as_raw_fd())?;
                Ok(Self::Completion(Box::new(uring)))
            }
            Err(_) => {
                rustix::io::ioctl_fionbio(&eventfd, true)?;
                Ok(Self::Write(eventfd))
            }
        }
    }

    pub fn signal(&mut self) {
        match self {
            Self::Completion(uring) => {
                // SAFETY: a no-op refers to no memory. If the queue is full, it holds a no-op already.
                let _ = unsafe { uring.submission().push(&opcode::Nop::new().build()) };
                // A lost interrupt would hang the guest, so a kernel short of memory is asked again.
                while uring.submit().is_err_and(|error| is_transient(&error)) {}
                uring.completion().for_each(drop);
            }
            // If the counter is full, an interrupt is pending anyway.
            Self::Write(eventfd) => drop(eventfd.write(&1u64.to_ne_bytes())),
        }
    }
}

fn is_transient(error: &io::Error) -> bool {
    matches!(error.kind(), io::ErrorKind::Interrupted | io::ErrorKind::WouldBlock)
}

impl std::fmt::Debug for Interrupt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str(match self {
            Self::Completion(_) => "Interrupt::Completion",
            Self::Write(_) => "Interrupt::Write",
        })
    }
}
