//! NBD clients of an earlier run that still live, and have yet to connect again.
//!
//! QEMU's NBD client reconnects only at its next request, so an idle guest has no connection after
//! the daemon has restarted. It counts as a client all the same, until its process exits.
//! One that the daemon cannot see, as from a container, counts until it connects again. Before
//! Linux 6.9 nothing shows that it has, so there it counts until the attachment ends.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, OwnedFd};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use crate::process::{Process, has_exited};

#[derive(Default)]
pub(super) struct Absentees(BTreeMap<Process, Option<OwnedFd>>);

impl Absentees {
    /// Those of `processes` that may still run. The exit of each that is seen causes an event with `token`.
    pub fn watch(
        disk: &str,
        processes: impl Iterator<Item = Process>,
        registry: &Registry,
        token: Token,
    ) -> Self {
        let watch = |process: Process| {
            if !process.is_seen() {
                tracing::warn!(
                    disk,
                    "an NBD client of the last run is out of this daemon's sight, so it counts as connected until it returns; if it has gone, `disk detach` needs --force"
                );
                return Some((process, None));
            }
            let pidfd = process.watch()?;
            registry.register(&mut SourceFd(&pidfd.as_raw_fd()), token, Interest::READABLE).ok()?;
            Some((process, Some(pidfd)))
        };
        Self(processes.filter_map(watch).collect())
    }

    pub fn processes(&self) -> impl ExactSizeIterator<Item = Process> {
        self.0.keys().copied()
    }

    pub fn has_returned(&mut self, process: Process) {
        self.0.retain(|absent, _| !absent.returns_as(process));
    }

    /// Returns whether there were any.
    pub fn forget_exited(&mut self) -> bool {
        self.0.extract_if(.., |_, pidfd| pidfd.as_ref().is_some_and(has_exited)).count() > 0
    }
}
