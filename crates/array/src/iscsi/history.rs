//! What a host's earlier tokens have left behind at one LUN.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::time::Instant;

use tandem_log::Epoch;
use tandem_protocol::{SessionsOf, VolumeId};
use tokio::sync::watch;

use super::names::SessionName;
use super::pair::Side;
use super::session::{Nexus, SessionState};
use super::uri::Lun;
use crate::scsi::Fault;

/// Whose sessions are to end, and at which lost portal, if not at the present ones.
pub(super) type Request = (SessionsOf, Option<String>);

#[derive(Default)]
pub(super) struct History {
    /// The side that the last token used, or tried first.
    pub side: Cell<Option<Side>>,
    /// What the LUN gave as its identity at the last fence, if the disk has none on record.
    pub identity: RefCell<Option<VolumeId>>,
    latest_caller: Cell<u64>,
    /// For each portal. Each caller that may use it has a receiver.
    callers: RefCell<HashMap<String, watch::Sender<()>>>,
    /// The sessions that it has used, until they are seen to have been closed.
    sessions: RefCell<Vec<Rc<SessionState>>>,
    /// When each nexus was last closed with a change of this LUN unanswered.
    cut_short: RefCell<HashMap<Nexus, Instant>>,
    /// The portals at which its last session stopped answering pings.
    hung: RefCell<HashSet<String>>,
    /// Since the last fence, a session has been closed with a command that may be in the LUN's drive.
    has_lost_commands: Cell<bool>,
    epoch: Cell<Epoch>,
    fence: RefCell<Option<(Instant, Nexus)>>,
    /// The endings that have not succeeded yet in that epoch, and when each was first asked for.
    requests: RefCell<Vec<(Request, Instant)>>,
}

impl History {
    pub(super) fn next_caller(&self) -> u64 {
        self.latest_caller.update(|number| number + 1);
        self.latest_caller.get()
    }

    pub(super) fn is_latest(&self, caller: u64) -> bool {
        self.latest_caller.get() == caller
    }

    pub(super) fn callers_at(&self, portal: &str) -> watch::Sender<()> {
        self.callers.borrow_mut().entry(portal.to_owned()).or_default().clone()
    }

    pub(super) fn note_use(&self, session: &Rc<SessionState>, lun: &Lun) {
        self.note_closed_sessions(lun);
        self.hung.borrow_mut().remove(&session.nexus.portal);
        let mut sessions = self.sessions.borrow_mut();
        if !sessions.iter().any(|it| Rc::ptr_eq(it, session)) {
            sessions.push(session.clone());
        }
    }

    fn note_closed_sessions(&self, lun: &Lun) {
        self.sessions.borrow_mut().retain(|session| {
            let Some(&closed_at) = session.ended_at.get() else { return true };
            let owed = session.traffic.borrow().owed(lun.number);
            self.has_lost_commands.update(|has| has || owed.drive);
            if session.has_hung.get() {
                self.hung.borrow_mut().insert(session.nexus.portal.clone());
            }
            if owed.change {
                let mut cut_short = self.cut_short.borrow_mut();
                let last = cut_short.entry(session.nexus.clone()).or_insert(closed_at);
                *last = closed_at.max(*last);
            }
            false
        });
    }

    pub(super) fn hung_portals(&self) -> Vec<String> {
        self.hung.borrow().iter().cloned().collect()
    }

    /// The LUN with its identity, which shows what kind of target has it.
    pub(super) fn identified(&self, lun: &Lun) -> Lun {
        Lun { identity: lun.identity.clone().or(self.identity.borrow().clone()), ..lun.clone() }
    }

    /// Whether a command of an earlier token may be held up in the LUN's drive.
    pub(super) fn may_have_stalled(&self, lun: &Lun) -> bool {
        self.note_closed_sessions(lun);
        self.has_lost_commands.get()
            || self.sessions.borrow().iter().any(|it| it.traffic.borrow().owed(lun.number).drive)
    }

    /// When this epoch first fenced the LUN, and through which session it last did.
    pub(super) fn fence(&self) -> Option<(Instant, Nexus)> {
        self.fence.borrow().clone()
    }

    pub(super) fn note_fence(&self, side: Side, nexus: &Nexus) {
        let first_at = self.fence.take().map_or_else(Instant::now, |(at, _)| at);
        self.fence.replace(Some((first_at, nexus.clone())));
        self.side.set(Some(side));
        self.has_lost_commands.set(false);
    }

    /// The sessions at these portals that have a change of the LUN unanswered.
    pub(super) fn unanswered(&self, lun: &Lun, portals: &[String]) -> Vec<Rc<SessionState>> {
        let mut sessions = self.sessions.borrow().clone();
        sessions.retain(|it| {
            it.traffic.borrow().owed(lun.number).change && portals.contains(&it.nexus.portal)
        });
        sessions
    }

    /// Closes each session at these portals that has a change of the LUN unanswered. Returns those and
    /// all earlier such sessions, each with the time after which a login ends it at the target.
    pub(super) fn close_unanswered(&self, lun: &Lun, portals: &[String]) -> Vec<(Nexus, Instant)> {
        for session in self.unanswered(lun, portals) {
            session.end(Fault::Lost(format!("its session had a write to {lun} unanswered")));
        }
        self.note_closed_sessions(lun);
        let cut_short = self.cut_short.borrow().clone();
        cut_short.into_iter().filter(|(nexus, _)| portals.contains(&nexus.portal)).collect()
    }

    /// Closes each session but `present` that has a change of the LUN unanswered. Returns the names of those and of all
    /// earlier such sessions, each with when it was closed.
    ///
    /// One that answers a ping has delivered that change, and was still open at the fence, which has therefore stopped
    /// it. Such a session is spared if other LUNs use it, and on LIO, where a login can silence a portal.
    pub(super) async fn close_replaced(
        &self,
        lun: &Lun,
        present: &Nexus,
    ) -> Vec<(SessionName, Instant)> {
        for session in self.unanswered(lun, &lun.portals) {
            let may_spare =
                lun.is_on_lio() || session.traffic.borrow().serves_others_than(lun.number);
            if session.nexus != *present && !(may_spare && session.has_delivered_all().await) {
                session.end(Fault::Lost(format!("its session had a write to {lun} unanswered")));
            }
        }
        self.note_closed_sessions(lun);
        self.cut_short.borrow().iter().map(|(nexus, at)| (nexus.name.clone(), *at)).collect()
    }

    /// Notes that the target has ended a session that was closed at this time.
    pub(super) fn note_ended(&self, (nexus, closed_at): &(Nexus, Instant)) {
        self.cut_short.borrow_mut().retain(|it, last| it != nexus || *last > *closed_at);
    }

    /// Another host may have had the disk before a new epoch, so no earlier ending counts for that.
    pub(super) fn note_epoch(&self, epoch: Epoch) {
        if self.epoch.replace(epoch) != epoch {
            self.requests.take();
            self.fence.take();
        }
    }

    /// When an ending that is being repeated was first asked for.
    pub(super) fn first_asked(&self, request: &Request) -> Instant {
        let mut requests = self.requests.borrow_mut();
        let earlier = requests.iter().find(|(it, _)| it == request).map(|(_, at)| *at);
        earlier.unwrap_or_else(|| {
            let now = Instant::now();
            requests.push((request.clone(), now));
            now
        })
    }

    pub(super) fn note_done(&self, request: &Request) {
        self.requests.borrow_mut().retain(|(it, _)| it != request);
    }
}
