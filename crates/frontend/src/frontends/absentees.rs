//! NBD clients of an earlier run that still live, and have yet to connect again.
//!
//! QEMU's NBD client reconnects only at its next request, so an idle guest has no connection after
//! the daemon has restarted. It counts as a client all the same, until its process exits.

use std::collections::BTreeMap;
use std::os::fd::{AsRawFd, OwnedFd};

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use crate::process::{Process, has_exited};

#[derive(Default)]
pub(super) struct Absentees(BTreeMap<Process, OwnedFd>);

impl Absentees {
    /// Those of `processes` that still run. The exit of each causes an event with `token`.
    pub fn watch(
        processes: impl Iterator<Item = Process>,
        registry: &Registry,
        token: Token,
    ) -> Self {
        let watch = |process: Process| {
            let pidfd = process.watch()?;
            registry.register(&mut SourceFd(&pidfd.as_raw_fd()), token, Interest::READABLE).ok()?;
            Some((process, pidfd))
        };
        Self(processes.filter_map(watch).collect())
    }

    pub fn processes(&self) -> impl ExactSizeIterator<Item = Process> {
        self.0.keys().copied()
    }

    pub fn has_returned(&mut self, process: Process) {
        self.0.remove(&process);
    }

    /// Returns whether there were any.
    pub fn forget_exited(&mut self) -> bool {
        self.0.extract_if(.., |_, pidfd| has_exited(pidfd)).count() > 0
    }
}
