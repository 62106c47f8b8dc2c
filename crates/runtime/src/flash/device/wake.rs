//! Lets an io_uring's completions end its thread's sleep, and cost nothing while that thread polls.
//!
//! A polling thread finds completions in memory. If the ring stayed in its epoll, each would also be
//! an event there, which takes about a microsecond to collect.

use std::io;
use std::os::fd::RawFd;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

/// The ring leaves the epoll after this many completions without a sleep. So a thread that often
/// sleeps does not add and remove it each time.
const COMPLETIONS_TO_LEAVE: u32 = 64;

pub struct WakeSource {
    ring: RawFd,
    registry: Registry,
    token: Token,
    /// While the ring is in the epoll: how many more completions it stays for.
    stays_for: u32,
}

impl WakeSource {
    pub fn new(ring: RawFd, registry: &Registry, token: Token) -> io::Result<Self> {
        Ok(Self { ring, registry: registry.try_clone()?, token, stays_for: 0 })
    }

    /// Makes completions show up in the epoll, including those that wait already.
    pub fn arm(&mut self) -> io::Result<()> {
        if self.stays_for == 0 {
            self.registry.register(&mut SourceFd(&self.ring), self.token, Interest::READABLE)?;
        }
        self.stays_for = COMPLETIONS_TO_LEAVE;
        Ok(())
    }

    pub fn count_completion(&mut self) {
        if self.stays_for != 1 || self.registry.deregister(&mut SourceFd(&self.ring)).is_ok() {
            self.stays_for = self.stays_for.saturating_sub(1);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::os::fd::AsRawFd;
    use std::time::Duration;

    use rustix::event::{EventfdFlags, eventfd};

    use super::*;

    #[test]
    fn a_completion_just_before_a_sleep_ends_it_and_those_of_a_polling_thread_cause_no_event() {
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        let ring = eventfd(0, EventfdFlags::CLOEXEC).unwrap();
        let mut wake = WakeSource::new(ring.as_raw_fd(), poll.registry(), Token(0)).unwrap();
        let complete = || rustix::io::write(&ring, &1u64.to_ne_bytes()).unwrap();
        let mut has_event = || {
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            !events.is_empty()
        };
        for polled in [0, 1, COMPLETIONS_TO_LEAVE - 1, COMPLETIONS_TO_LEAVE, 1000, 0] {
            complete();
            wake.arm().unwrap();
            assert!(has_event());
            (0..polled).for_each(|_| wake.count_completion());
            complete();
            assert_eq!(has_event(), polled < COMPLETIONS_TO_LEAVE);
        }
    }
}
