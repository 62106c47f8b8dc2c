//! What a host's earlier tokens have left behind at one LUN.

use std::cell::{Cell, RefCell};
use std::collections::HashMap;
use std::rc::Rc;
use std::time::Instant;

use tandem_log::{DiskId, Epoch};
use tandem_protocol::{SessionsOf, Window};
use tokio::sync::watch;

use super::ending::OldSession;
use super::kind::Kind;
use super::pair::Side;
use super::session::SessionState;
use super::uri::Lun;
use crate::scsi::Fault;

/// Whose sessions are to end, and at which lost portal, if not at the present ones.
pub(super) type Request = (SessionsOf, Option<String>);

#[derive(Default)]
pub(super) struct History {
    /// The side that the last token used, or tried first.
    pub side: Cell<Option<Side>>,
    /// What the target said of itself at the last fence.
    pub kind: Cell<Option<Kind>>,
    latest_caller: Cell<u64>,
    /// For each portal. Each caller that may use it has a receiver.
    callers: RefCell<HashMap<String, watch::Sender<()>>>,
    /// The sessions that it has used, until they are seen to have been closed.
    sessions: RefCell<Vec<Rc<SessionState>>>,
    /// The sessions that were closed with a change of this LUN unanswered. They stay if the LUN gets another disk.
    cut_short: RefCell<Vec<OldSession>>,
    /// Since the last fence, a session has been closed with a command that may be in the LUN's drive.
    has_lost_commands: Cell<bool>,
    /// The LUN has lost its reservation while a change was unanswered, so no login or window can show that session's end.
    has_lost_holder: Cell<bool>,
    /// Whose tokens use it now. Each disk counts its epochs afresh.
    epoch: Cell<Option<(DiskId, Epoch)>>,
    fence: RefCell<Option<(Instant, Rc<SessionState>)>>,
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
            if owed.change {
                let (nexus, own) = (session.nexus.clone(), Some(session.clone()));
                let mut cut_short = self.cut_short.borrow_mut();
                cut_short.retain(|it| !it.is_ended_with(session, closed_at));
                cut_short.push(OldSession {
                    nexus,
                    since: closed_at,
                    own,
                    has_ended: Rc::default(),
                });
            }
            false
        });
    }

    /// The LUN with what its last fence has shown of the target.
    pub(super) fn identified(&self, lun: &Lun) -> Lun {
        let mut lun = lun.clone();
        lun.address.kind = self.kind.get().unwrap_or(lun.kind);
        lun
    }

    /// Whether a command of an earlier token may be held up in the LUN's drive.
    pub(super) fn may_have_stalled(&self, lun: &Lun) -> bool {
        self.note_closed_sessions(lun);
        self.has_lost_commands.get()
            || self.sessions.borrow().iter().any(|it| it.traffic.borrow().owed(lun.number).drive)
    }

    pub(super) fn note_lost_holder(&self, lun: &Lun) {
        self.note_closed_sessions(lun);
        let is_owed = !self.unanswered(lun, &lun.portals).is_empty()
            || self.cut_short.borrow().iter().any(OldSession::is_in_doubt);
        self.has_lost_holder.set(is_owed);
    }

    /// Fails if the access list of one of these sessions may have been deleted. It must precede their ending, which would
    /// take the unchanged window for proof.
    pub(super) fn check_holder_was_kept(&self, sessions: &[OldSession]) -> Result<(), Fault> {
        match self.has_lost_holder.get() && sessions.iter().any(OldSession::is_in_doubt) {
            true => Err(Fault::HiddenSession(
                "the LUN lost its reservation with a write unanswered, and LIO hides a session \
                 whose access list is deleted"
                    .into(),
            )),
            false => Ok(()),
        }
    }

    /// When this epoch first fenced the LUN, and through which session it last did.
    pub(super) fn fence(&self) -> Option<(Instant, Rc<SessionState>)> {
        self.fence.borrow().clone()
    }

    /// That of the last fence's session, if the target is LIO.
    pub(super) fn window(&self) -> Option<Window> {
        self.fence().filter(|_| self.kind.get().is_some_and(Kind::is_lio))?.1.window()
    }

    pub(super) fn note_fence(&self, side: Side, session: &Rc<SessionState>) {
        session.may_keep_socket.update(|may| may || self.kind.get().is_some_and(Kind::is_lio));
        let first_at = self.fence.take().map_or_else(Instant::now, |(at, _)| at);
        self.fence.replace(Some((first_at, session.clone())));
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
    /// all earlier such sessions.
    pub(super) fn close_unanswered(&self, lun: &Lun, portals: &[String]) -> Vec<OldSession> {
        for session in self.unanswered(lun, portals) {
            session.end(Fault::Lost(format!("its session had a write to {lun} unanswered")));
        }
        self.note_closed_sessions(lun);
        let cut_short = self.cut_short.borrow().clone();
        cut_short.into_iter().filter(|it| portals.contains(&it.nexus.portal)).collect()
    }

    /// Closes each session but `present` that has a change of the LUN unanswered, even at a portal that the LUN has
    /// lost. Returns those and all earlier such sessions.
    ///
    /// One that answers a ping has delivered that change, and was still open at the fence, which has therefore stopped
    /// it. Such a session is spared if other LUNs use it, and on LIO, where a login can silence a portal.
    pub(super) async fn close_replaced(
        &self,
        lun: &Lun,
        present: &Rc<SessionState>,
    ) -> Vec<OldSession> {
        let mut sessions = self.sessions.borrow().clone();
        sessions.retain(|it| it.traffic.borrow().owed(lun.number).change);
        for session in sessions.iter().filter(|it| !Rc::ptr_eq(it, present)) {
            let may_spare =
                lun.kind.is_lio() || session.traffic.borrow().serves_others_than(lun.number);
            if !(may_spare && session.has_delivered_all().await) {
                session.end(Fault::Lost(format!("its session had a write to {lun} unanswered")));
            }
        }
        self.note_closed_sessions(lun);
        let cut_short = self.cut_short.borrow().clone();
        self.has_lost_holder.update(|has| has && cut_short.iter().any(OldSession::is_in_doubt));
        cut_short
    }

    /// Notes that the target no longer has a session that was cut short.
    pub(super) fn note_ended(&self, ended: &OldSession) {
        ended.note_end();
        let is_same = |it: &OldSession| it.nexus == ended.nexus && it.since == ended.since;
        self.cut_short.borrow_mut().retain(|it| !is_same(it));
    }

    /// Takes the operator's word that the target has none of the sessions from before the last fence.
    pub(super) fn note_vouch(&self) {
        let Some((_, present)) = self.fence() else { return };
        self.has_lost_holder.set(false);
        let is_present = |it: &OldSession| it.own.iter().any(|it| Rc::ptr_eq(it, &present));
        let cut_short = self.cut_short.borrow().clone();
        cut_short.iter().filter(|it| !is_present(it)).for_each(|it| self.note_ended(it));
    }

    /// Another host may have had the LUN before a new epoch or a new disk, so no earlier ending counts for that.
    pub(super) fn note_epoch(&self, disk: DiskId, epoch: Epoch) {
        if self.epoch.replace(Some((disk, epoch))) != Some((disk, epoch)) {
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
