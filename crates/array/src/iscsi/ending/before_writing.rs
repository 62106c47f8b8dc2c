//! Gathering what [`verdict`] needs to know of each old session, before an owner writes data.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Instant;

use tokio::time::timeout;

use super::super::session::{Cause, LoginFailure, Nexus, PATIENCE, SessionState};
use super::super::uri::Lun;
use super::verdict::{Outcome, Place, Socket, Verdict, reaches, verdict};
use super::{Endings, Step, log_in_harmlessly};
use crate::scsi::Fault;

/// A session that may hold a write of the LUN.
#[derive(Clone)]
pub(in crate::iscsi) struct OldSession {
    pub nexus: Nexus,
    /// Only a login that began after this can have ended it.
    pub since: Instant,
    /// What is known of it, if this process made it.
    pub own: Option<Rc<SessionState>>,
    /// It can hold no write of this LUN any more. Each LUN that has shared the session finds that out for itself, because
    /// only some of them may know that LIO can be hiding it.
    pub has_ended: Rc<Cell<bool>>,
}

/// The portals at which a login has failed in the present try.
type Failures<'a> = [(&'a str, LoginFailure)];

impl OldSession {
    fn socket(&self) -> Socket {
        let Some(own) = self.own.as_ref().filter(|_| !self.has_ended.get()) else {
            return Socket::Gone;
        };
        match own.socket() {
            // Another LUN has closed it.
            Socket::Gone if own.may_keep_socket.get() => Socket::Closed,
            socket => socket,
        }
    }

    pub(in crate::iscsi) fn note_end(&self) {
        self.has_ended.set(true);
        self.own.iter().for_each(|it| it.close_socket());
    }

    /// Whether LIO may still have this session's write.
    pub(in crate::iscsi) fn is_in_doubt(&self) -> bool {
        self.socket() != Socket::Gone
    }

    /// Whether any login that ends `later`, which was closed at this time, leaves nothing of this session either.
    pub(in crate::iscsi) fn is_ended_with(&self, later: &SessionState, closed_at: Instant) -> bool {
        self.nexus == later.nexus
            && self.since <= closed_at
            && !self.is_in_doubt()
            && self.own.iter().all(|it| it.portal_group() == later.portal_group())
    }
}

impl Endings {
    /// Comes after a login under the session's name. The target closes the connection at once if that login has ended
    /// the session. After a close the window decides.
    pub(super) async fn check_closed(
        &self,
        lun: &Lun,
        old: &OldSession,
        own_portal: &str,
    ) -> Result<(), Fault> {
        let Some(own) = &old.own else { return Ok(()) };
        let _ = timeout(PATIENCE, own.socket_is_gone()).await;
        let held = format!(
            "through {}, the target still holds a connection that has a write unanswered. Do not \
             restart this host until it lets go",
            old.nexus.portal
        );
        match old.socket() {
            Socket::Gone => Ok(()),
            Socket::Closed => self.compare_windows(lun, old, own_portal).await,
            Socket::OpenOnWorkingPath => Err(Fault::HiddenSession(held)),
            Socket::Open | Socket::OpenOnHungPath => Err(Fault::Lost(held)),
        }
    }

    /// A session that has been seen to end is not doubted for a later change of the window.
    async fn compare_windows(
        &self,
        lun: &Lun,
        old: &OldSession,
        own_portal: &str,
    ) -> Result<(), Fault> {
        let Some(own) = &old.own else { return Ok(()) };
        let unknown = || Fault::Lost("an old session's command window is unknown".into());
        let window = own.window().ok_or_else(unknown)?;
        self.check_window(lun, &window, Some(own_portal)).await.map(|()| old.note_end())
    }

    /// Succeeds if every session's verdict lets the owner write. It logs in under their names at as many portals as
    /// that takes, starting with `own_portal`.
    pub(in crate::iscsi) async fn end_before_writing(
        &self,
        lun: &Lun,
        sessions: &[OldSession],
        own_portal: &str,
    ) -> Result<(), Fault> {
        let mut portals = lun.portals.clone();
        for portal in sessions.iter().map(|it| &it.nexus.portal).filter(|_| lun.kind.is_lio()) {
            portals.extend(Some(portal.clone()).filter(|it| !portals.contains(it)));
        }
        portals.sort_by_key(|it| it != own_portal);

        let mut failures = Vec::new();
        let judge = |old, failures: &Failures| self.judge(lun, old, &portals, failures);
        for portal in &portals {
            let mut waiting: Vec<_> = sessions.iter().collect();
            waiting.retain(|old| judge(old, &failures) == Verdict::WaitForLogin);
            let ended = self.end_unless_refused(lun, &waiting, portal).await;
            failures.extend(ended.err().map(|failure| (&**portal, failure)));
        }
        let why = || {
            let each =
                failures.iter().map(|(portal, it)| format!("through {portal}, {}", it.fault));
            let why = each.collect::<Vec<_>>().join("; ");
            if why.is_empty() { "no portal leads to a session's portal group".into() } else { why }
        };
        if sessions.iter().any(|old| judge(old, &failures) == Verdict::WaitForLogin) {
            return Err(Fault::Lost(why()));
        }
        for old in sessions {
            if judge(old, &failures) == Verdict::WaitForSocket {
                self.try_path(lun, old, &portals).await;
            }
            match judge(old, &failures) {
                Verdict::WaitForLogin => return Err(Fault::Lost(why())),
                Verdict::WaitForSocket => self.check_closed(lun, old, own_portal).await?,
                Verdict::CompareWindows => self.compare_windows(lun, old, own_portal).await?,
                Verdict::Write | Verdict::WriteBehindFence => old.note_end(),
            }
        }
        if sessions.iter().any(|old| judge(old, &failures) == Verdict::WriteBehindFence) {
            tracing::warn!(%lun, why = why(), "writing although a former owner may have sessions");
        }
        Ok(())
    }

    fn judge(
        &self,
        lun: &Lun,
        old: &OldSession,
        portals: &[String],
        failures: &Failures,
    ) -> Verdict {
        let admitted = self.admitted(lun, old, portals).map(|at| (at, Outcome::Admitted));
        let failed = failures.iter().map(|(portal, failure)| {
            let is_refusal = failure.cause == Cause::Refused;
            (
                self.place(lun, portal),
                if is_refusal { Outcome::Refused } else { Outcome::Unanswered },
            )
        });
        let logins: Vec<_> = admitted.chain(failed).collect();
        verdict(lun.kind, self.place_of(lun, old), old.socket(), &logins)
    }

    /// Where the session's name has logged in since its time.
    fn admitted<'a>(
        &self,
        lun: &Lun,
        old: &OldSession,
        portals: &'a [String],
    ) -> impl Iterator<Item = Place<'a>> {
        portals.iter().filter_map(|portal| {
            let login = self.progress(lun, Step::Login(old.nexus.at(portal)));
            let place = Place { portal, group: login.group.get() };
            (login.done_at.get() > Some(old.since)).then_some(place)
        })
    }

    fn place_of<'a>(&self, lun: &Lun, old: &'a OldSession) -> Place<'a> {
        let place = self.place(lun, &old.nexus.portal);
        old.own.as_ref().map_or(place, |own| Place { group: own.portal_group(), ..place })
    }

    /// A target may also refuse a name by turning its logins away. That shows if it does so again, after it has
    /// admitted this machine's own.
    async fn end_unless_refused(
        &self,
        lun: &Lun,
        sessions: &[&OldSession],
        portal: &str,
    ) -> Result<(), LoginFailure> {
        match self.end_at(lun, sessions, portal).await {
            Err(LoginFailure { cause: Cause::TurnedAway, .. }) => {}
            ended => return ended,
        }
        let own = log_in_harmlessly(lun, portal).await;
        own.map_err(|failure| LoginFailure { cause: Cause::TurnedAway, ..failure })?;
        self.end_at(lun, sessions, portal).await.map_err(|failure| match failure.cause {
            Cause::TurnedAway => LoginFailure { cause: Cause::Refused, ..failure },
            _ => failure,
        })
    }

    /// Logs in under the name of each session that a login at this portal reaches, unless an earlier one has.
    async fn end_at(
        &self,
        lun: &Lun,
        sessions: &[&OldSession],
        portal: &str,
    ) -> Result<(), LoginFailure> {
        let asked_at = Instant::now();
        for old in sessions {
            let nexus = old.nexus.at(portal);
            self.trial(&nexus, lun, old.since, asked_at).await?;
            if reaches(lun.kind, self.place(lun, portal), self.place_of(lun, old)) {
                // Only on LIO does the silence of one portal say anything of the others.
                let others = if lun.kind.is_lio() { &lun.portals[..] } else { &[] };
                self.end_one(&nexus, lun, others, old.since, asked_at).await?;
            }
        }
        Ok(())
    }

    /// Finds out whether the path of an open socket would have passed the target's close on. A path that has been
    /// seen to work is never called hung later.
    async fn try_path(&self, lun: &Lun, old: &OldSession, portals: &[String]) {
        let Some(own) = old.own.as_ref().filter(|it| it.socket() == Socket::Open) else { return };
        let (portal, place) = (&old.nexus.portal, self.place_of(lun, old));
        let mut admitted = self.admitted(lun, old, portals).collect::<Vec<_>>();
        admitted.retain(|at| reaches(lun.kind, *at, place));
        let Some(other) =
            admitted.first().filter(|_| admitted.iter().all(|at| at.portal != portal))
        else {
            return own.note_socket(Socket::OpenOnWorkingPath);
        };
        let try_both = async {
            // A group that is ending a stalled session is silent at all of its portals.
            let group_answers = async || log_in_harmlessly(lun, other.portal).await.is_ok();
            if !group_answers().await {
                return;
            }
            match log_in_harmlessly(lun, portal).await.map_err(|it| it.cause) {
                Err(Cause::Silent | Cause::NoHandshake) if group_answers().await => {
                    own.note_socket(Socket::OpenOnHungPath)
                }
                Ok(()) | Err(Cause::Refused) => own.note_socket(Socket::OpenOnWorkingPath),
                Err(_) => {}
            }
        };
        tokio::select! {
            () = own.socket_is_gone() => {}
            () = try_both => {}
        }
    }
}
