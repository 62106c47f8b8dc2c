//! Which of a disk's handed-over connections is judged first, if the record does not say which had the place.
//!
//! Release 0.6.0 notes only the process that has connected, which may have done so for several guests, or have
//! exited. But only a guest that it has served has rings that have moved. Any other waits until such a guest has
//! its place, or until the old relay has nothing more to hand over.

use std::os::fd::OwnedFd;

use tandem_log::DiskId;

use super::{Client, Frontends};
use crate::listener::Protocol;
use crate::party::Party;
use crate::process::has_exited;

/// A hand-over of which the daemon has yet to take note.
pub(super) struct Deferral {
    relay_exit: Option<OwnedFd>,
}

impl Frontends {
    /// Whether a connection that has just been handed over must wait. Its process is still the old relay.
    pub(super) fn defer_hand_over(&mut self, key: usize, disk: DiskId) -> bool {
        let client = self.client(key).expect("only a client is handed over");
        let (relay, is_fresh) = (client.process, !client.connection.was_served_before());
        let absentees = &self.offers[&disk].absentees;
        let deferral = (is_fresh && absentees.lacks_a_guest)
            .then(|| Deferral { relay_exit: absentees.watch(relay) });
        let client = self.client(key).expect("only a client is handed over");
        client.deferral = deferral.filter(|_| client.is_handing_over());
        client.deferral.is_some()
    }

    pub(super) fn resume_hand_overs(&mut self, disk: DiskId) {
        let (deferred, others): (Vec<_>, Vec<_>) =
            self.clients(disk).partition(|it| it.deferral.is_some());
        let is_back = |it: &&Client| {
            it.protocol == Protocol::VhostUser && it.place.is_some_and(Party::is_guest)
        };
        let may_be_next = |it: &&Client| it.is_handing_over() || it.program.is_none();
        let is_due = |it: &&Client| {
            let relay_exit = it.deferral.as_ref().and_then(|it| it.relay_exit.as_ref());
            others.iter().any(is_back)
                || relay_exit.is_none_or(has_exited) && !others.iter().any(may_be_next)
        };
        for key in Vec::from_iter(deferred.into_iter().filter(is_due).map(|it| it.session.key)) {
            let Some(client) = self.client(key) else { continue };
            client.deferral = None;
            self.receive_hand_over(key, disk);
            self.seat_guest(key);
        }
    }
}
