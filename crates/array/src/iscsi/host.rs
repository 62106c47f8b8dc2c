//! All of one host's iSCSI sessions: which pair a LUN uses, and which sessions an ending must reach.

use std::collections::HashMap;
use std::rc::{Rc, Weak};
use std::time::{Duration, Instant};

use tandem_log::{DiskId, HostId};
use tandem_protocol::{SessionsOf, Token};
use tokio::time::{sleep, timeout};

use super::caller::Caller;
use super::ending::{self, Endings};
use super::history::History;
use super::names;
use super::pair::Pair;
use super::uri::Lun;
use crate::liveness::LINGER_AFTER_RELEASE;
use crate::scsi::Fault;

/// How long a host that has given a LUN up waits for its last writes, before it ends a session that other
/// LUNs use. A stalled write is answered in the end, but a target may drop an aborted one without a word.
const WAIT_FOR_ANSWERS: Duration = Duration::from_secs(300);
const ANSWER_POLL: Duration = Duration::from_millis(100);

pub(crate) struct OwnSessions {
    /// `None` in a program that is no host.
    host: Option<HostId>,
    started_at: Instant,
    /// By their target's name. A pair logs out when its last caller has gone.
    pairs: HashMap<String, Vec<Weak<Pair>>>,
    luns: HashMap<String, Rc<History>>,
    endings: Rc<Endings>,
}

impl OwnSessions {
    pub(crate) fn new(host: Option<HostId>) -> Self {
        let (pairs, luns, endings) = Default::default();
        Self { host, started_at: Instant::now(), pairs, luns, endings }
    }

    fn history(&mut self, lun: &Lun) -> Rc<History> {
        self.luns.entry(lun.to_string()).or_default().clone()
    }

    pub(super) fn caller(&mut self, lun: &Lun, disk: DiskId, token: Token) -> Caller {
        let history = self.history(lun);
        history.note_epoch(disk, token.epoch);
        Caller::of_host(self.pair(lun), history, lun, token.number())
    }

    /// Two arrays can have one target name, so only LUNs with a portal in common share a pair. Other hosts end
    /// only the names that follow from a LUN's own URI, so it joins no pair that has others.
    fn pair(&mut self, lun: &Lun) -> Rc<Pair> {
        let pairs = self.pairs.entry(lun.target.to_lowercase()).or_default();
        pairs.retain(|pair| pair.strong_count() > 0);
        let live = || pairs.iter().filter_map(Weak::upgrade);
        let own = self.host.map(|host| names::of_host(host, names::initiator_name(), lun));
        let fits = |pair: &Rc<Pair>| {
            lun.portals.contains(&pair.common_portal)
                && own.as_ref().is_none_or(|names| names.contains(&pair.names))
        };
        if let Some(pair) = live().find(fits) {
            return pair;
        }
        let names = own.map_or_else(names::of_command, |[usual, by_portal]| {
            if live().any(|pair| pair.names == usual) { by_portal } else { usual }
        });
        let pair = Pair::new(lun, names, self.endings.clone());
        pairs.push(Rc::downgrade(&pair));
        pair
    }

    /// Ends sessions at `lost_portal`, or else at all of the LUN's portals.
    pub(super) fn end(
        &mut self,
        lun: Lun,
        whose: SessionsOf,
        lost_portal: Option<String>,
    ) -> impl Future<Output = Result<(), Fault>> + use<> {
        let (own, started_at) = (self.host, self.started_at);
        let (history, endings) = (self.history(&lun), self.endings.clone());
        let lun = history.identified(&lun);
        // This must come before any later fence, whose earlier sessions the operator has not seen.
        if whose == SessionsOf::Vouched {
            history.note_vouch();
        }
        async move {
            let not_fenced = || Fault::Lost("this host has not fenced it".into());
            let portals = ending::portals(&lun, lost_portal.as_deref());
            let of_earlier_runs = match &whose {
                SessionsOf::ThisRun => Vec::new(),
                SessionsOf::Host { host, initiator } if Some(*host) == own => {
                    ending::all_of(*host, initiator, &lun, &portals, started_at)
                }
                SessionsOf::Predecessor { host, initiator } => {
                    let (fenced_at, present) = history.fence().ok_or_else(not_fenced)?;
                    let since = if Some(*host) == own { started_at } else { fenced_at };
                    let sessions = ending::all_of(*host, initiator, &lun, &portals, since);
                    return endings
                        .end_before_writing(&lun, &sessions, &present.nexus.portal)
                        .await;
                }
                SessionsOf::EarlierTokens => {
                    let (_, present) = history.fence().ok_or_else(not_fenced)?;
                    let sessions = history.close_replaced(&lun, &present).await;
                    history.check_holder_was_kept(&sessions)?;
                    return endings
                        .end_before_writing(&lun, &sessions, &present.nexus.portal)
                        .await;
                }
                SessionsOf::Vouched => return Ok(()),
                SessionsOf::Hidden(window) => {
                    let own_portal = history.fence().map(|(_, it)| it.nexus.portal.clone());
                    return endings.check_window(&lun, window, own_portal.as_deref()).await;
                }
                // A repeat leaves out what has worked. That host may be alive, and have other LUNs.
                SessionsOf::Host { host, initiator } => {
                    let request = (whose.clone(), lost_portal);
                    let since = history.first_asked(&request);
                    let sessions = ending::all_of(*host, initiator, &lun, &portals, since);
                    return endings
                        .end(&lun, &sessions)
                        .await
                        .map(|()| history.note_done(&request));
                }
            };
            // A LUN never loses its first portal, so all of its callers have that.
            let callers = history.callers_at(&portals[0]);
            let closed = timeout(2 * LINGER_AFTER_RELEASE, callers.closed());
            let in_use = || Fault::Lost("this host still uses it".into());
            closed.await.map_err(|_| in_use())?;
            let would_disturb = || {
                let sessions = history.unanswered(&lun, &portals);
                sessions.iter().any(|it| it.traffic.borrow().serves_others_than(lun.number))
            };
            let given_up_at = Instant::now();
            while would_disturb() && given_up_at.elapsed() < WAIT_FOR_ANSWERS {
                sleep(ANSWER_POLL).await;
                callers.is_closed().then_some(()).ok_or_else(in_use)?;
            }
            let cut_short = history.close_unanswered(&lun, &portals);
            history.check_holder_was_kept(&cut_short)?;
            endings.end(&lun, &[&cut_short[..], &of_earlier_runs].concat()).await?;
            cut_short.iter().for_each(|session| history.note_ended(session));
            Ok(())
        }
    }
}
