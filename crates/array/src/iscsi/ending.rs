//! Ending sessions at the target, so that no write which is held up on its way can reach a LUN.
//!
//! A login ends the session that has its name and ISID, for all of that session's LUNs. So one login
//! serves every LUN that had asked before it began.

mod lio;

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use tandem_log::HostId;
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::names::{self, SessionName};
use super::session::{Nexus, PATIENCE, Session, SessionState};
use super::uri::{Chap, Lun, Target};
use crate::liveness::CONNECT_WITHIN;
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
    /// Seeing that a portal of LIO answers.
    Check {
        portal: String,
        is_hung: bool,
    },
}

#[derive(Default)]
struct Progress {
    /// When the last try that succeeded began.
    done_at: Cell<Option<Instant>>,
    /// Held during a try. It has the last failure: when, with which password, and why.
    trying: Mutex<Option<(Instant, Option<Chap>, Fault)>>,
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
) -> Vec<(Nexus, Instant)> {
    let names = names::of_host(host, initiator, lun).concat();
    let each = portals.iter().flat_map(|portal| names.iter().map(move |name| (name, portal)));
    each.map(|(name, portal)| (Nexus { name: name.clone(), portal: portal.clone() }, since))
        .collect()
}

impl Endings {
    fn progress(&self, lun: &Lun, step: Step) -> Rc<Progress> {
        self.steps.borrow_mut().entry((lun.target.clone(), step)).or_default().clone()
    }

    /// A host's ordinary login has ended the earlier session of its nexus too.
    pub(super) fn note_login(&self, lun: &Lun, session: &SessionState) {
        let progress = self.progress(lun, Step::Login(session.nexus.clone()));
        progress.done_at.update(|at| at.max(Some(session.began_at)));
        self.note_group(lun, session);
    }

    fn note_group(&self, lun: &Lun, session: &SessionState) {
        let portal = (lun.target.clone(), session.nexus.portal.clone());
        self.groups.borrow_mut().extend(session.portal_group().map(|group| (portal, group)));
    }

    /// When the last login of this nexus began, of those that succeeded.
    fn last_login(&self, lun: &Lun, nexus: &Nexus) -> Option<Instant> {
        self.progress(lun, Step::Login(nexus.clone())).done_at.get()
    }

    /// Sees that each nexus has had a login since its time. It fails if any portal does, and tries the
    /// others all the same, unless it is an ending that has silenced one.
    pub(super) async fn end(&self, lun: &Lun, sessions: &[(Nexus, Instant)]) -> Result<(), Fault> {
        let (asked_at, mut failures) = (Instant::now(), Vec::new());
        for (nexus @ Nexus { portal, .. }, since) in sessions {
            if failures.iter().any(|(failed, _)| *failed == portal) {
                continue;
            }
            let ended = self.end_after_trial(nexus, lun, *since, asked_at).await;
            failures.extend(ended.err().map(|fault| (portal, fault)));
        }
        match failures.first() {
            Some((portal, fault)) => Err(Fault::Lost(format!("through {portal}, {fault}"))),
            None => Ok(()),
        }
    }

    /// Those of this host's names that have had no login since their times. Ending another would end a live
    /// session, if the portals share a target port.
    pub(super) fn not_reused(
        &self,
        lun: &Lun,
        mut names: Vec<(SessionName, Instant)>,
    ) -> Vec<(SessionName, Instant)> {
        names.retain(|(name, since)| {
            lun.portals.iter().all(|portal| {
                let nexus = Nexus { name: name.clone(), portal: portal.clone() };
                self.last_login(lun, &nexus) <= Some(*since)
            })
        });
        names
    }

    /// Sees that each name has had a login since its time, at `own_portal` or else at the first other one
    /// that answers. On tgt that ends its sessions at all portals.
    ///
    /// Writes wait for this. So it fails only while this host could not log in either, and gives up with a
    /// warning if the target will not end those sessions.
    pub(super) async fn end_at_one_portal(
        &self,
        lun: &Lun,
        names: &[(SessionName, Instant)],
        own_portal: &str,
    ) -> Result<(), Fault> {
        let (mut portals, mut failures) = (lun.portals.clone(), Vec::new());
        portals.sort_by_key(|it| it != own_portal);
        for portal in portals {
            let at_portal =
                |name: &SessionName| Nexus { name: name.clone(), portal: portal.clone() };
            let sessions: Vec<_> =
                names.iter().map(|(name, since)| (at_portal(name), *since)).collect();
            // Only on LIO does the silence of one portal say anything of the others.
            let address = Target { portals: vec![portal.clone()], ..lun.address.clone() };
            match self.end_unless_refused(&Lun { address, ..lun.clone() }, &sessions).await {
                Ok(refusal) => {
                    refusal.inspect(|why| warn_of_refusal(lun, why));
                    return Ok(());
                }
                Err(fault) => failures.push(format!("through {portal}, {fault}")),
            }
        }
        Err(Fault::Lost(failures.join("; ")))
    }

    fn is_clogged(&self, portal: &str) -> bool {
        self.clogged.borrow().contains(portal)
    }

    /// Ends sessions that are all at one portal, or returns the target's reason not to. It fails if that portal is down.
    async fn end_unless_refused(
        &self,
        lun: &Lun,
        sessions: &[(Nexus, Instant)],
    ) -> Result<Option<Fault>, Fault> {
        let end = async || {
            let asked_at = Instant::now();
            for (nexus, since) in sessions {
                self.end_after_trial(nexus, lun, *since, asked_at).await?;
            }
            Ok(())
        };
        match end().await {
            Err(Fault::Lost(_)) => {}
            ended => return Ok(ended.err()),
        }
        // A target may hang up on a name that it does not admit, or ignore it.
        let [name, ..] = names::of_command();
        Session::log_in(&Nexus { name, portal: sessions[0].0.portal.clone() }, lun, true).await?;
        Ok(end().await.err())
    }

    async fn end_after_trial(
        &self,
        nexus: &Nexus,
        lun: &Lun,
        since: Instant,
        asked_at: Instant,
    ) -> Result<(), Fault> {
        self.trial(nexus, lun, since, asked_at).await?;
        let login = self.progress(lun, Step::Login(nexus.clone()));
        // The trial has shown the portal's group. A second login there could end this host's present session.
        if lun.is_on_lio() {
            login.done_at.update(|at| at.max(self.last_login_in_group(lun, nexus)));
        }
        login.once(lun, since, asked_at, self.end_one(nexus, lun)).await
    }

    async fn trial(
        &self,
        nexus: &Nexus,
        lun: &Lun,
        since: Instant,
        asked_at: Instant,
    ) -> Result<(), Fault> {
        let Nexus { name, portal } = nexus;
        let step = Step::Trial { portal: portal.clone(), initiator: name.usual().initiator };
        let work = async { try_ending(nexus, lun).await.map(|it| self.note_group(lun, &it)) };
        self.progress(lun, step).once(lun, since, asked_at, work).await
    }

    async fn end_one(&self, nexus: &Nexus, lun: &Lun) -> Result<(), Fault> {
        for portal in lun.portals.iter().filter(|it| self.clogged.borrow().contains(*it)) {
            let trial = Nexus { portal: portal.clone(), ..harmless(nexus) };
            let is_busy = |_| Fault::Lost(format!("{portal} has not finished ending a session"));
            let log_in = async { Session::log_in(&trial, lun, true).await.map(drop) };
            self.note_silence(portal, log_in).await.map_err(is_busy)?;
        }
        self.note_silence(&nexus.portal, log_in_and_out(nexus, lun)).await
    }

    /// A portal that answers `login`, or hangs up on it, is not clogged. One that takes no connection stays as it
    /// was, since the logins that wait at a clogged portal can fill its queue.
    async fn note_silence(
        &self,
        portal: &str,
        login: impl Future<Output = Result<(), Fault>>,
    ) -> Result<(), Fault> {
        let began_at = Instant::now();
        let result = login.await;
        let waited = matches!(result, Err(Fault::Lost(_))).then(|| began_at.elapsed());
        if waited >= Some(PATIENCE) {
            self.clogged.borrow_mut().insert(portal.to_owned());
        } else if waited < Some(CONNECT_WITHIN) {
            self.clogged.borrow_mut().remove(portal);
        }
        result
    }
}

impl Progress {
    /// Does `work`, unless a try that began after `since` has succeeded, or one has failed since `asked_at`.
    async fn once(
        &self,
        lun: &Lun,
        since: Instant,
        asked_at: Instant,
        work: impl Future<Output = Result<(), Fault>>,
    ) -> Result<(), Fault> {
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

fn warn_of_refusal(lun: &Lun, why: &Fault) {
    tracing::warn!(%lun, %why, "writing although a former owner may have sessions");
}

/// The same machine's usual name at the same portal, with an ISID that ends nobody's session.
fn harmless(nexus: &Nexus) -> Nexus {
    Nexus { name: nexus.name.usual().with_random_isid(), ..nexus.clone() }
}

/// A target says nothing of the session that a login has ended, or has failed to. So this has one
/// session of ours end another, under an ISID that nobody else uses. Returns the one that has ended.
async fn try_ending(nexus: &Nexus, lun: &Lun) -> Result<Rc<SessionState>, Fault> {
    let own = harmless(nexus);
    let witness = Session::log_in(&own, lun, true).await?;
    let _successor = Session::log_in(&own, lun, true).await?;
    let kept = "it keeps a session although another has logged in with its name and ISID";
    let closed = timeout(PATIENCE, witness.state.ended_at.wait()).await;
    closed.map(|_| witness.state.clone()).map_err(|_| Fault::Unusable(kept.into()))
}

/// On LIO such a login inherits the host's reservations, so it sends no command.
///
/// Every taker of a host's disks ends the same sessions, and so may `disk remove` and the host itself.
/// The target cuts a login when the next one under its name arrives. So a login that is cut is made again.
async fn log_in_and_out(nexus: &Nexus, lun: &Lun) -> Result<(), Fault> {
    let mut tries = 0;
    loop {
        let began_at = Instant::now();
        match Session::log_in(nexus, lun, true).await {
            // The host cannot have had a session under a name that the target refuses. But the cause
            // must be the name, and the trial may have had another password, or come before a change of it.
            Err(Fault::NotAdmitted(_)) if nexus.name.is_optional => {
                return Session::log_in(&harmless(nexus), lun, true).await.map(drop);
            }
            Err(Fault::Lost(_)) if tries + 1 < MAX_TRIES && began_at.elapsed() < PATIENCE / 2 => {}
            logged_in => return logged_in.map(drop),
        }
        sleep((FIRST_PAUSE * (1 << tries)).mul_f64(fastrand::f64())).await;
        tries += 1;
    }
}
