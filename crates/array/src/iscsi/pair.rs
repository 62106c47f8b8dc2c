//! The two sessions that all of a target's LUNs share, and logging them in.
//!
//! There are two because a session cannot fence its own commands. [`super::caller`] chooses between them.

use std::cell::{Cell, RefCell};
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::time::{Duration, Instant};

use tandem_protocol::VolumeId;
use tokio::sync::Mutex;
use tokio::time::timeout;

use super::ending::Endings;
use super::names::SessionName;
use super::path;
use super::session::Session;
use super::uri::Lun;
use crate::lun::Link;
use crate::scsi::Fault;

/// A session that other LUNs use is ended for one LUN's sake at most this often. It is the default
/// `array_deadline`.
const REPLACE_EVERY: Duration = Duration::from_secs(15);
/// How long a login may take if nobody waits for it, and so nobody would give it up.
const SPARE_LOGIN_LIMIT: Duration = Duration::from_secs(15);

/// One of a pair's two sessions.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Side {
    First,
    Second,
}

impl Side {
    pub(super) const BOTH: [Self; 2] = [Self::First, Self::Second];

    pub(super) fn other(self) -> Self {
        if self == Self::First { Self::Second } else { Self::First }
    }
}

pub(super) struct Pair {
    /// Every LUN that uses this pair has this portal, so they are all on one array.
    pub common_portal: String,
    pub names: [SessionName; 3],
    /// Why the second session does not have its own initiator name.
    pub refusal: RefCell<Option<Fault>>,
    /// The numbers of the LUNs that have used it.
    pub luns: RefCell<HashSet<u16>>,
    /// Which LUN each number was last used for.
    pub identities: RefCell<HashMap<u16, Option<VolumeId>>>,
    sides: [Place; 2],
    replaced_at: Cell<Option<Instant>>,
    endings: Rc<Endings>,
}

#[derive(Default)]
struct Place {
    /// The last session, which may have ended.
    session: RefCell<Option<Rc<Session>>>,
    /// Held during a login. It has the last failure: when, for which LUN, and why.
    login: Mutex<Option<(Instant, Lun, Fault)>>,
}

impl Pair {
    pub(super) fn new(lun: &Lun, names: [SessionName; 3], endings: Rc<Endings>) -> Rc<Self> {
        let (refusal, luns, identities, sides, replaced_at) = Default::default();
        let common_portal = lun.portals[0].clone();
        Rc::new(Self {
            common_portal,
            names,
            refusal,
            luns,
            identities,
            sides,
            replaced_at,
            endings,
        })
    }

    fn last(&self, side: Side) -> Option<Rc<Session>> {
        self.sides[side as usize].session.borrow().clone()
    }

    /// A side's session, if it is logged in.
    pub(super) fn live(&self, side: Side) -> Option<Rc<Session>> {
        self.last(side).filter(|session| session.is_up())
    }

    /// A side's session. If it is down, it logs in with this LUN's portals and password. LUNs that wait
    /// meanwhile share the outcome.
    pub(super) async fn session(
        &self,
        side: Side,
        lun: &Lun,
        turn: u64,
    ) -> Result<Rc<Session>, Fault> {
        let (place, asked_at) = (&self.sides[side as usize], Instant::now());
        let mut failure = place.login.lock().await;
        if let Some(session) = self.live(side) {
            return Ok(session);
        }
        if let Some((failed_at, other, fault @ Fault::Lost(_))) = &*failure
            && *failed_at > asked_at
            && (&other.portals, &other.chap) == (&lun.portals, &lun.chap)
        {
            return Err(fault.clone());
        }
        let session = self.log_in(side, lun, turn).await;
        *failure = session.as_ref().err().map(|it| (Instant::now(), lun.clone(), it.clone()));
        session.inspect(|session| {
            self.endings.note_login(lun, &session.state);
            place.session.replace(Some(session.clone()));
        })
    }

    /// Each `turn` starts at the next portal, so one that takes logins and then fails is not chosen twice
    /// in a row. The other session's portal comes later, and the one at which this side has failed comes last.
    async fn log_in(&self, side: Side, lun: &Lun, turn: u64) -> Result<Rc<Session>, Fault> {
        let [failed, taken] = [self.last(side), self.live(side.other())]
            .map(|session| session.map(|it| it.state.nexus.portal.clone()));
        let mut portals = lun.portals.clone();
        portals.rotate_left(turn as usize % lun.portals.len());
        portals.sort_by_key(|it| (Some(it) == failed.as_ref(), Some(it) == taken.as_ref()));

        let [first, second, substitute] = &self.names;
        if side == Side::First {
            return path::open(first, lun, &portals).await;
        }
        self.refusal.take();
        match path::open(second, lun, &portals).await {
            Err(refusal @ Fault::NotAdmitted(_)) => {
                self.refusal.replace(Some(refusal));
                path::open(substitute, lun, &portals).await
            }
            opened => opened,
        }
    }

    /// Logs a side in before it is needed. LIO takes no login while it ends a session whose write has
    /// stalled, and that is just when the other LUNs need somewhere to go.
    pub(super) fn keep_ready(self: &Rc<Self>, side: Side, lun: &Lun) {
        if self.live(side).is_none() && self.sides[side as usize].login.try_lock().is_ok() {
            let (pair, lun) = (self.clone(), lun.clone());
            tokio::task::spawn_local(async move {
                drop(timeout(SPARE_LOGIN_LIMIT, pair.session(side, &lun, 0)).await);
            });
        }
    }

    /// Ends a session that `lun` cannot use, so that its side logs in again. Returns false if that would
    /// disturb other LUNs, and is not due yet.
    pub(super) async fn replace(&self, side: Side, lun: &Lun) -> Result<bool, Fault> {
        let Some(session) = self.live(side) else { return Ok(true) };
        if !session.is_silent() && session.traffic().serves_others_than(lun.number) {
            if self.replaced_at.get().is_some_and(|at| at.elapsed() < REPLACE_EVERY) {
                return Ok(false);
            }
            // The other LUNs must not lose their session for a login that cannot work.
            path::open(&self.names[0].with_random_isid(), lun, &lun.portals).await?;
            self.replaced_at.set(Some(Instant::now()));
        }
        session.state.end(Fault::Lost(format!("its session was replaced for the sake of {lun}")));
        Ok(true)
    }
}
