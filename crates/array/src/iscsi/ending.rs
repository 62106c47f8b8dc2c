//! Ending sessions at the target, so that no write which is held up on its way can reach a LUN.
//!
//! A login ends the session that has its name and ISID, for all of that session's LUNs. So one login
//! serves every LUN that had asked before it began.

mod before_writing;
mod verdict;
mod window;

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use tandem_log::HostId;
use tandem_protocol::Window;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

pub(super) use self::before_writing::OldSession;
pub(super) use self::verdict::Socket;
use self::verdict::{Place, reaches};
use super::channel::Channel;
use super::kind;
use super::names;
use super::session::{Cause, LoginFailure, Nexus, PATIENCE, Session, SessionState};
use super::uri::{Chap, Lun};
use crate::scsi::Fault;

/// How often a login is made at a portal that works, if other logins under its name keep cutting it.
const MAX_TRIES: u32 = 8;
/// The pause after the first cut is at most this long. It doubles with each further one.
const FIRST_PAUSE: Duration = Duration::from_millis(10);

/// What one program has done to end sessions, by the target's name.
#[derive(Default)]
pub(super) struct Endings {
    steps: RefCell<HashMap<(String, Step), Rc<Progress>>>,
    /// The portals at which a login has met silence, and none has been answered since. LIO takes no login in a
    /// portal group while it ends a session there that has a stalled command, and the next may go the same way.
    clogged: RefCell<HashSet<String>>,
    /// The group that each target's portal named at the last login there.
    groups: RefCell<HashMap<(String, String), u16>>,
}

#[derive(PartialEq, Eq, Hash)]
enum Step {
    /// Seeing that a login at this portal does end a session.
    Trial {
        portal: String,
        initiator: String,
    },
    Login(Nexus),
    /// Asking which command window a name is granted at this portal.
    Window {
        portal: String,
        initiator: String,
    },
}

#[derive(Default)]
struct Progress {
    /// When the last try that succeeded began.
    done_at: Cell<Option<Instant>>,
    /// The portal group that the last login of a [`Step::Login`] has reached.
    group: Cell<Option<u16>>,
    /// What the last [`Step::Window`] has found.
    window: RefCell<Option<Window>>,
    /// Held during a try. It has the last failure: when, with which password, and why.
    trying: Mutex<Option<(Instant, Option<Chap>, LoginFailure)>>,
}

/// `lost_portal`, or else all of the LUN's.
pub(super) fn portals(lun: &Lun, lost_portal: Option<&str>) -> Vec<String> {
    lost_portal.map_or_else(|| lun.portals.clone(), |portal| vec![portal.to_owned()])
}

/// Every session through which a host can have used the LUN at these portals until `since`.
pub(super) fn all_of(
    host: HostId,
    initiator: &str,
    lun: &Lun,
    portals: &[String],
    since: Instant,
) -> Vec<OldSession> {
    let names = names::of_host(host, initiator, lun).concat();
    let each = portals.iter().flat_map(|portal| names.iter().map(move |name| (name, portal)));
    let nexuses = each.map(|(name, portal)| Nexus { name: name.clone(), portal: portal.clone() });
    nexuses.map(|nexus| OldSession { nexus, since, own: None, has_ended: Rc::default() }).collect()
}

impl Endings {
    fn progress(&self, lun: &Lun, step: Step) -> Rc<Progress> {
        self.steps.borrow_mut().entry((lun.target.clone(), step)).or_default().clone()
    }

    /// A login, even a host's ordinary one, has ended the earlier session of its nexus.
    pub(super) fn note_login(&self, lun: &Lun, session: &SessionState) {
        let progress = self.progress(lun, Step::Login(session.nexus.clone()));
        progress.done_at.update(|at| at.max(Some(session.began_at)));
        progress.group.set(session.portal_group());
        self.note_group(lun, session);
    }

    fn note_group(&self, lun: &Lun, session: &SessionState) {
        let portal = (lun.target.clone(), session.nexus.portal.clone());
        self.groups.borrow_mut().extend(session.portal_group().map(|group| (portal, group)));
    }

    fn place<'a>(&self, lun: &Lun, portal: &'a str) -> Place<'a> {
        let group = self.groups.borrow().get(&(lun.target.clone(), portal.into())).copied();
        Place { portal, group }
    }

    /// Whether two portals are known to be in one portal group of LIO.
    fn share_a_group(&self, lun: &Lun, one: &str, other: &str) -> bool {
        lun.kind.is_lio() && reaches(lun.kind, self.place(lun, one), self.place(lun, other))
    }

    /// Sees that each nexus has had a login since its time. It fails if any portal does, and tries the
    /// others all the same, unless it is an ending that has silenced one.
    pub(super) async fn end(&self, lun: &Lun, sessions: &[OldSession]) -> Result<(), Fault> {
        let (asked_at, mut failures) = (Instant::now(), Vec::new());
        for old @ OldSession { nexus: nexus @ Nexus { portal, .. }, since, .. } in sessions {
            if failures.iter().any(|(failed, _)| *failed == portal) {
                continue;
            }
            match self.end_after_trial(nexus, lun, *since, asked_at).await {
                Ok(()) => self.check_closed(lun, old, portal).await?,
                Err(failure) => failures.push((portal, failure.fault)),
            }
        }
        match failures.first() {
            Some((portal, fault)) => Err(Fault::Lost(format!("through {portal}, {fault}"))),
            None => Ok(()),
        }
    }

    async fn end_after_trial(
        &self,
        nexus: &Nexus,
        lun: &Lun,
        since: Instant,
        asked_at: Instant,
    ) -> Result<(), LoginFailure> {
        self.trial(nexus, lun, since, asked_at).await?;
        self.end_one(nexus, lun, &lun.portals, since, asked_at).await
    }

    async fn trial(
        &self,
        nexus: &Nexus,
        lun: &Lun,
        since: Instant,
        asked_at: Instant,
    ) -> Result<(), LoginFailure> {
        let Nexus { name, portal } = nexus;
        let step = Step::Trial { portal: portal.clone(), initiator: name.usual().initiator };
        let work = async { try_ending(nexus, lun).await.map(|it| self.note_group(lun, &it)) };
        self.progress(lun, step).once(lun, since, asked_at, work).await
    }

    /// Logs in under the nexus, unless its name has done so since its time in this portal's group. A second login
    /// there could end this host's present session.
    ///
    /// The login can silence this portal's group, so it is not made while an ending has silenced one of `others`.
    async fn end_one(
        &self,
        nexus: &Nexus,
        lun: &Lun,
        others: &[String],
        since: Instant,
        asked_at: Instant,
    ) -> Result<(), LoginFailure> {
        let is_in_group = |portal: &String| self.share_a_group(lun, portal, &nexus.portal);
        let login_at = |portal: &String| self.progress(lun, Step::Login(nexus.at(portal)));
        let mut alike = lun.portals.iter().filter(|it| is_in_group(it)).chain([&nexus.portal]);
        if alike.any(|portal| login_at(portal).done_at.get() > Some(since)) {
            return Ok(());
        }
        for portal in others.iter().filter(|it| !is_in_group(it)) {
            if self.clogged.borrow().contains(portal) {
                let trial = harmless(nexus).at(portal);
                let is_busy =
                    |_| Fault::Lost(format!("{portal} has not finished ending a session"));
                let log_in = async { Session::log_in(&trial, lun, true).await.map(drop) };
                self.note_silence(portal, log_in).await.map_err(is_busy)?;
            }
        }
        let log_in = self.note_silence(&nexus.portal, self.log_in_and_out(nexus, lun));
        login_at(&nexus.portal).once(lun, since, asked_at, log_in).await
    }

    /// A portal that takes no connection stays as it was, since the logins that wait at a clogged portal can fill
    /// its queue.
    async fn note_silence(
        &self,
        portal: &str,
        login: impl Future<Output = Result<(), LoginFailure>>,
    ) -> Result<(), LoginFailure> {
        let result = login.await;
        match result.as_ref().map_err(|it| it.cause) {
            Err(Cause::Silent) => drop(self.clogged.borrow_mut().insert(portal.to_owned())),
            Err(Cause::NoHandshake) => {}
            _ => drop(self.clogged.borrow_mut().remove(portal)),
        }
        result
    }

    /// On LIO such a login inherits the host's reservations, so it sends no command.
    ///
    /// Every taker of a host's disks ends the same sessions, and so may `disk remove` and the host itself.
    /// The target cuts a login when the next one under its name arrives. So a login that is cut is made again.
    async fn log_in_and_out(&self, nexus: &Nexus, lun: &Lun) -> Result<(), LoginFailure> {
        let mut tries = 0;
        loop {
            match Session::log_in(nexus, lun, true).await {
                Err(refusal) if refusal.cause == Cause::Refused && nexus.name.is_optional => {
                    return excuse_refusal(nexus, lun, refusal).await;
                }
                Err(it) if it.cause == Cause::TurnedAway && tries + 1 < MAX_TRIES => {}
                logged_in => return logged_in.map(|it| self.note_login(lun, &it.state)),
            }
            sleep((FIRST_PAUSE * (1 << tries)).mul_f64(fastrand::f64())).await;
            tries += 1;
        }
    }
}

impl Progress {
    /// Does `work`, unless a try that began after `since` has succeeded, or one has failed since `asked_at`.
    async fn once(
        &self,
        lun: &Lun,
        since: Instant,
        asked_at: Instant,
        work: impl Future<Output = Result<(), LoginFailure>>,
    ) -> Result<(), LoginFailure> {
        let mut failure = self.trying.lock().await;
        match &*failure {
            _ if self.done_at.get() > Some(since) => return Ok(()),
            Some((at, chap, why)) if *at > asked_at && *chap == lun.chap => return Err(why.clone()),
            _ => {}
        }
        let began_at = Instant::now();
        let result = work.await;
        *failure = result.clone().err().map(|why| (Instant::now(), lun.chap.clone(), why));
        result.map(|()| self.done_at.update(|at| at.max(Some(began_at))))
    }
}

/// The same machine's usual name at the same portal, with an ISID that ends nobody's session.
fn harmless(nexus: &Nexus) -> Nexus {
    Nexus { name: nexus.name.usual().with_random_isid(), ..nexus.clone() }
}

/// Logs in under this machine's own name, and ends nobody's session.
async fn log_in_harmlessly(lun: &Lun, portal: &str) -> Result<(), LoginFailure> {
    let [name, ..] = names::of_command();
    Session::log_in(&Nexus { name, portal: portal.to_owned() }, lun, true).await.map(drop)
}

/// A target says nothing of the session that a login has ended, or has failed to. So this has one
/// session of ours end another, under an ISID that nobody else uses. Returns the one that has ended.
async fn try_ending(nexus: &Nexus, lun: &Lun) -> Result<Rc<SessionState>, LoginFailure> {
    let own = harmless(nexus);
    let witness = Session::log_in(&own, lun, true).await?;
    let successor = Session::log_in(&own, lun, true).await?;
    let _ = timeout(PATIENCE, witness.state.ended_at.wait()).await;
    if witness.state.has_delivered_all().await {
        let kept = "it keeps a session although another has logged in with its name and ISID";
        return Err(LoginFailure { cause: Cause::Refused, fault: Fault::Unusable(kept.into()) });
    }
    // A proxy may not pass the close on. The witness's silence then counts only beside its successor's answer.
    match witness.state.has_been_hung_up_on() || successor.state.has_delivered_all().await {
        true => Ok(witness.state.clone()),
        false => Err(Fault::Lost(format!("this path has been silent for {PATIENCE:?}")).into()),
    }
}

/// Most targets need no second name, and a host has had no session under one that they refuse. The cause must be the
/// name, though: the trial may have had another password, or have come before a change of it.
///
/// LIO needs that name. If it refuses it, the name may have left the access list after a session had used it.
async fn excuse_refusal(
    nexus: &Nexus,
    lun: &Lun,
    refusal: LoginFailure,
) -> Result<(), LoginFailure> {
    let session = Session::log_in(&harmless(nexus), lun, true).await?;
    // A command has not asked the LUN for its vendor. LUN 0 answers for the target.
    let is_lio = lun.kind.is_lio() || kind::has_lios_vendor(&Channel::open(&session, 0)?).await?;
    if is_lio { Err(refusal) } else { Ok(()) }
}
