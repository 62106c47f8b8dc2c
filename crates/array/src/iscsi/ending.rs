//! Ending a host's sessions, so that no write which is held up on its way can reach the LUN.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use tandem_log::HostId;
use tandem_protocol::SessionsOf;
use tokio::sync::watch;
use tokio::time::timeout;

use super::names::{self, SessionName};
use super::path::{self, PATIENCE};
use super::scsi::Fault;
use super::session::Session;
use super::uri::Lun;
use crate::liveness::LINGER_AFTER_RELEASE;

/// What this host has left behind at each LUN.
pub(crate) struct OwnSessions {
    /// `None` in a program that is no host.
    host: Option<HostId>,
    luns: HashMap<String, Arc<Traces>>,
    /// For each LUN and portal. Each [`Caller`] that may log in there has a receiver.
    callers: HashMap<(String, String), watch::Sender<()>>,
}

#[derive(Debug, Default)]
struct Traces {
    /// How many sessions were closed with a write unanswered.
    cut_short: AtomicU64,
    /// How many of those have been ended at the target since.
    ended: AtomicU64,
}

/// A host's use of a LUN under one token. Whatever can still send under that token has a copy.
#[derive(Clone, Debug)]
pub(super) struct Caller {
    pub host: HostId,
    traces: Arc<Traces>,
    _in_use: Vec<watch::Receiver<()>>,
}

impl Caller {
    /// A session is being closed before the target has answered one of its writes.
    pub(super) fn note_unanswered_write(&self) {
        self.traces.cut_short.fetch_add(1, Relaxed);
    }
}

impl OwnSessions {
    pub(crate) fn new(host: Option<HostId>) -> Self {
        Self { host, luns: HashMap::new(), callers: HashMap::new() }
    }

    fn traces(&mut self, lun: &Lun) -> Arc<Traces> {
        self.luns.entry(lun.to_string()).or_default().clone()
    }

    fn callers(&mut self, lun: &Lun, portal: &str) -> &watch::Sender<()> {
        self.callers.entry((lun.to_string(), portal.to_owned())).or_default()
    }

    pub(super) fn caller(&mut self, lun: &Lun) -> Option<Caller> {
        let (host, traces) = (self.host?, self.traces(lun));
        let _in_use = lun.portals.iter().map(|it| self.callers(lun, it).subscribe()).collect();
        Some(Caller { host, traces, _in_use })
    }

    /// Ends sessions at `lost_portal`, or else at all of the LUN's portals.
    pub(super) fn end(
        &mut self,
        lun: Lun,
        whose: SessionsOf,
        lost_portal: Option<String>,
    ) -> impl Future<Output = Result<(), Fault>> + use<> {
        let (own, traces) = (self.host, self.traces(&lun));
        // A LUN never loses its first portal, so all of its callers have that.
        let callers = self.callers(&lun, lost_portal.as_ref().unwrap_or(&lun.portals[0])).clone();
        async move {
            let lost_portal = lost_portal.as_deref();
            let (host, initiator) = match &whose {
                SessionsOf::Host { host, initiator } => (*host, initiator.as_str()),
                SessionsOf::ThisRun => {
                    let no_host = || Fault::Unusable("only a host can end its sessions".into());
                    (own.ok_or_else(no_host)?, names::initiator_name())
                }
            };
            if Some(host) != own {
                return end_all(host, initiator, &lun, lost_portal).await;
            }
            let closed = timeout(2 * LINGER_AFTER_RELEASE, callers.closed());
            closed.await.map_err(|_| Fault::Lost("this host still uses it".into()))?;
            let cut_short = traces.cut_short.load(Relaxed);
            // An ending at the present portals says nothing of a lost one, or the other way round.
            let ended = if lost_portal.is_none() { &traces.ended } else { &AtomicU64::new(0) };
            if whose != SessionsOf::ThisRun || cut_short > ended.load(Relaxed) {
                end_all(host, initiator, &lun, lost_portal).await?;
                ended.fetch_max(cut_short, Relaxed);
            }
            Ok(())
        }
    }
}

/// Logs in and out as each of a host's sessions, at `lost_portal` or else at every portal. It fails if
/// any portal does, and tries the others all the same.
pub(super) async fn end_all(
    host: HostId,
    initiator: &str,
    lun: &Lun,
    lost_portal: Option<&str>,
) -> Result<(), Fault> {
    let names = names::of_host(host, initiator, lun);
    if let Some(portal) = lost_portal {
        return end_at(&names, lun, portal).await;
    }
    let mut result = Ok(());
    // One at a time, since logins at two portals of one target port get in each other's way.
    for portal in &lun.portals {
        result = result.and(end_at(&names, lun, portal).await);
    }
    result
}

/// [`end_all`] for a command. A host may be ending the same sessions, and its login then ends one of
/// ours. So a connection that is lost within the first second is tried again.
pub(super) async fn end_all_beside_hosts(
    host: HostId,
    initiator: &str,
    lun: &Lun,
    lost_portal: Option<&str>,
) -> Result<(), Fault> {
    let began = tokio::time::Instant::now();
    loop {
        match end_all(host, initiator, lun, lost_portal).await {
            Err(Fault::Lost(_)) if began.elapsed().as_secs() < 1 => {
                tokio::time::sleep(std::time::Duration::from_millis(150)).await;
            }
            result => return result,
        }
    }
}

/// On LIO such a login inherits the host's reservation, so it sends no command.
async fn end_at(names: &[SessionName; 3], lun: &Lun, portal: &str) -> Result<(), Fault> {
    let log_in = async |name| {
        let at = async |portal: &str, _| Session::log_in(name, lun, portal, Some(PATIENCE)).await;
        path::following_redirections(portal, at).await
    };
    let end = async {
        // A target says nothing of the session that a login has ended, or has failed to. So one of
        // the logins has a session of ours to end.
        let witness = log_in(&names[0]).await?;
        for name in names {
            match log_in(name).await {
                // The host cannot have had a session under a name that the target refuses.
                Err(Fault::NotAdmitted(_)) if name.is_optional => {}
                logged_in => drop(logged_in?),
            }
        }
        let kept = "it keeps a session although another has logged in with its name and ISID";
        timeout(PATIENCE, witness.closed()).await.map_err(|_| Fault::Unusable(kept.into()))
    };
    end.await.map_err(|fault| Fault::Lost(format!("through {portal}, {fault}")))
}
