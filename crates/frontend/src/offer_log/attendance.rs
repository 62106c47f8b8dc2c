//! What a daemon records of an attachment's clients, for the next daemon.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::listener::Protocol;
use crate::party::{Party, Presence};
use crate::process::Process;
use crate::qemu::Qemu;

/// One client, connected or expected back.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Attendee {
    /// The process that connected, unless it had exited by the time that the daemon looked.
    pub process: Option<Process>,
    /// The proxy that has forked that process for this connection, and would fork another for the next.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proxy: Option<Process>,
    pub protocol: Protocol,
    pub place: Option<Party>,
    /// Its rings may hold writes that have begun, and that will be done again when it returns.
    pub may_repeat_writes: bool,
    /// False if its set-up has shown that it cannot migrate a running guest.
    pub can_migrate_guest: bool,
    /// Only for a holder whose process need not be its VMM's.
    pub transit: Option<Transit>,
}

/// How a vhost-user connection gets from one daemon to the next.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Transit {
    pub relay: Process,
    /// The inode of the relay's end of the VMM's socket.
    pub socket: u64,
}

impl Attendee {
    pub fn qemu(&self) -> Option<Qemu> {
        self.place?.qemu()
    }

    pub fn is_guest(&self) -> bool {
        self.place.is_some_and(Party::is_guest)
    }

    /// Whether it may stand for a vhost-user guest whose connection the record cannot tell from others.
    pub fn may_hide_a_guest(&self) -> bool {
        let was_served = self.place.is_some() || self.may_repeat_writes;
        self.protocol == Protocol::VhostUser
            && was_served
            && !self.is_guest()
            && self.transit.is_none()
    }

    /// Where it is, if it has no connection to this daemon.
    pub fn presence(&self) -> Presence {
        if self.transit.is_some_and(|it| it.relay.may_have_socket(it.socket)) {
            Presence::InTransit
        } else if self.process.iter().chain(&self.proxy).any(|it| it.is_seen() && !it.is_dying()) {
            Presence::Expected
        } else {
            Presence::Gone
        }
    }
}

/// The clients of an attachment.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Attendance {
    nbd_clients: BTreeSet<Process>,
    vhost_clients: BTreeSet<Process>,
    /// The vhost-user clients whose rings may hold writes that have begun.
    may_repeat_writes: BTreeSet<Process>,
    /// The clients that have a place.
    writers: BTreeSet<Process>,
    /// The clients that are known to run guests.
    pub(super) qemus: BTreeSet<Qemu>,
    /// The holders of which those lists do not say enough. Two guests behind one proxy look the same here.
    /// 0.6.0 reads only the lists.
    hidden: Vec<Attendee>,
    /// The inodes of the writers that were out of sight and absent when another took their place.
    displaced: BTreeSet<u64>,
}

impl FromIterator<Attendee> for Attendance {
    fn from_iter<T: IntoIterator<Item = Attendee>>(attendees: T) -> Self {
        let mut all = Self::default();
        for it in attendees {
            match it.protocol {
                Protocol::Nbd => all.nbd_clients.extend(it.process),
                Protocol::VhostUser => all.vhost_clients.extend(it.process),
            }
            all.may_repeat_writes.extend(it.process.filter(|_| it.may_repeat_writes));
            all.writers.extend(it.process.filter(|_| it.place.is_some()));
            all.qemus.extend(it.qemu());
            let is_hidden =
                it.transit.is_some() || it.proxy.is_some() || it.is_guest() && it.qemu().is_none();
            all.hidden.extend(is_hidden.then_some(it));
        }
        all.hidden.sort_unstable();
        all
    }
}

impl Attendance {
    pub fn attendees(&self) -> impl Iterator<Item = Attendee> {
        let nbd = self.nbd_clients.iter().map(|it| (*it, Protocol::Nbd));
        let listed = nbd.chain(self.vhost_clients.iter().map(|it| (*it, Protocol::VhostUser)));
        let is_plain = |&(process, protocol): &(Process, Protocol)| {
            !self.hidden.iter().any(|it| (it.process, it.protocol) == (Some(process), protocol))
        };
        let plain = listed.filter(is_plain).map(|(process, protocol)| {
            let qemu = self.qemus.iter().find(|it| it.process == process);
            let tool = self.writers.contains(&process).then_some(Party::Tool(Some(process)));
            Attendee {
                process: Some(process),
                proxy: None,
                protocol,
                place: qemu.copied().map(Party::Known).or(tool),
                may_repeat_writes: protocol == Protocol::VhostUser
                    && self.may_repeat_writes.contains(&process),
                can_migrate_guest: true,
                transit: None,
            }
        });
        plain.chain(self.hidden.iter().copied())
    }

    pub fn displaced(&self) -> &BTreeSet<u64> {
        &self.displaced
    }

    pub fn with_displaced(self, displaced: BTreeSet<u64>) -> Self {
        Self { displaced, ..self }
    }

    /// Only what changes when a guest comes or goes.
    pub(super) fn of_guests(&self) -> Self {
        let guests = self.attendees().filter(Attendee::is_guest);
        guests.map(|it| Attendee { may_repeat_writes: false, ..it }).collect()
    }

    /// What holds of them for a daemon that has other pids or another clock.
    pub(super) fn unseen(&self) -> Self {
        let unseen = |it: Attendee| {
            let process = it.process.map(Process::unseen);
            let party = if it.is_guest() { Party::Behind(process) } else { Party::Tool(process) };
            Attendee { process, proxy: None, place: it.place.map(|_| party), ..it }
        };
        let clients = self.attendees().filter(|it| it.protocol == Protocol::Nbd).map(unseen);
        Self::from_iter(clients).with_displaced(self.displaced.clone())
    }

    /// Completes a record of 0.3.0's, which did not say which clients are QEMUs. It waits for each of them.
    pub(super) fn find_qemus(&mut self) {
        self.qemus = self.nbd_clients.iter().copied().filter_map(Qemu::recognise).collect();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::process::Tick;

    #[test]
    fn two_guests_behind_one_proxy_are_two_on_record() {
        let process = Some(Process { pid: 7, started: Tick(1), inode: 0 });
        let guest = Attendee {
            process,
            proxy: None,
            protocol: Protocol::Nbd,
            place: Some(Party::Behind(process)),
            may_repeat_writes: false,
            can_migrate_guest: true,
            transit: None,
        };
        let text = serde_json::to_string(&Attendance::from_iter([guest; 2])).unwrap();
        assert!(serde_json::from_str::<Attendance>(&text).unwrap().attendees().eq([guest; 2]));
    }
}
