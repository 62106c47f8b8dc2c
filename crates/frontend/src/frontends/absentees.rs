//! Clients that have lost their connection through no wish of theirs, and still live.
//!
//! QEMU's NBD client reconnects only at its next request, so an idle guest has no connection after
//! the daemon has restarted. A VMM has none for a second after its relay has died. Each keeps its
//! place until it connects again or its process exits.
//!
//! An NBD client that the daemon cannot see, as from a container, counts until it connects again.
//! Before Linux 6.9 nothing shows that it has, so there it counts until the attachment ends.

use std::os::fd::{AsRawFd, OwnedFd};
use std::rc::Rc;

use mio::unix::SourceFd;
use mio::{Interest, Registry, Token};

use crate::listener::Protocol;
use crate::offer_log::Attendance;
use crate::process::{Process, has_exited};
use crate::qemu::Qemu;

pub(super) struct Absentee {
    pub process: Process,
    pub protocol: Protocol,
    pub qemu: Option<Qemu>,
    /// Its rings may hold writes that have begun, and that will be done again when it returns.
    pub may_repeat_writes: bool,
    /// It keeps the [right to write](super::writers). An unseen one does not, since nothing would end that.
    pub has_written: bool,
    exit: Option<OwnedFd>,
}

pub(super) struct Absentees {
    absent: Vec<Absentee>,
    registry: Rc<Registry>,
    /// The exit of each absentee that the daemon can see causes an event with this.
    token: Token,
}

impl Absentees {
    pub fn new(registry: Rc<Registry>, token: Token) -> Self {
        Self { absent: Vec::new(), registry, token }
    }

    /// Adds those clients of an earlier run that may still live.
    pub fn inherit(mut self, disk: &str, earlier: &Attendance) -> Self {
        for &process in &earlier.nbd_clients {
            if process.is_seen() {
                let has_written = earlier.writers.contains(&process);
                self.add(process, Protocol::Nbd, earlier.qemu(process), false, has_written);
                continue;
            }
            tracing::warn!(
                disk,
                "an NBD client of the last run is out of this daemon's sight, so it counts as connected until it returns; if it has gone, `disk detach` needs --force"
            );
            let (protocol, may_repeat_writes) = (Protocol::Nbd, false);
            self.absent.push(Absentee {
                process,
                protocol,
                qemu: None,
                may_repeat_writes,
                has_written: false,
                exit: None,
            });
        }
        for &process in &earlier.vhost_clients {
            let may_repeat_writes = earlier.may_repeat_writes.contains(&process);
            let (qemu, has_written) = (earlier.qemu(process), earlier.writers.contains(&process));
            self.add(process, Protocol::VhostUser, qemu, may_repeat_writes, has_written);
        }
        self
    }

    /// Does nothing if the process has exited, or the daemon cannot see it.
    pub fn add(
        &mut self,
        process: Process,
        protocol: Protocol,
        qemu: Option<Qemu>,
        may_repeat_writes: bool,
        has_written: bool,
    ) {
        let Some(exit) = process.watch() else { return };
        let source = &mut SourceFd(&exit.as_raw_fd());
        if self.registry.register(source, self.token, Interest::READABLE).is_ok() {
            let exit = Some(exit);
            self.absent.push(Absentee {
                process,
                protocol,
                qemu,
                may_repeat_writes,
                has_written,
                exit,
            });
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &Absentee> + Clone {
        self.absent.iter()
    }

    /// How many of them are NBD clients. Only those stay away for long.
    pub fn count_nbd(&self) -> usize {
        self.iter().filter(|it| it.protocol == Protocol::Nbd).count()
    }

    /// How many of them will be back. A tool that uses vhost-user may never reconnect.
    pub fn count_expected(&self) -> usize {
        self.iter().filter(|it| it.protocol == Protocol::Nbd || it.qemu.is_some()).count()
    }

    pub fn includes(&self, process: Process) -> bool {
        self.iter().any(|it| it.process.returns_as(process))
    }

    /// Takes a process off the list, and returns what the list had of it.
    pub fn take(&mut self, process: Process, protocol: Protocol) -> Vec<Absentee> {
        let is_it = |it: &mut Absentee| it.protocol == protocol && it.process.returns_as(process);
        self.absent.extract_if(.., is_it).collect()
    }

    /// Returns whether there were any.
    pub fn forget_exited(&mut self) -> bool {
        self.absent.extract_if(.., |it| it.exit.as_ref().is_some_and(has_exited)).count() > 0
    }

    pub fn clear(&mut self) {
        self.absent.clear();
    }
}
