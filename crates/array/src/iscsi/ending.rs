//! Ending a host's sessions, so that no write which is held up on its way can reach the LUN.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use tandem_log::HostId;
use tandem_protocol::SessionsOf;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::names::{self, SessionName};
use super::path::{self, HEAD_START, PATIENCE};
use super::scsi::Fault;
use super::session::Session;
use super::uri::Lun;
use crate::liveness::LINGER_AFTER_RELEASE;

/// What this host has left behind at each LUN.
pub(crate) struct OwnSessions {
    /// `None` in a program that is no host.
    host: Option<HostId>,
    luns: HashMap<String, Arc<Traces>>,
}

#[derive(Debug, Default)]
struct Traces {
    /// Each [`Caller`] has a receiver.
    callers: watch::Sender<()>,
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
    _in_use: watch::Receiver<()>,
}

impl Caller {
    /// A session is being closed before the target has answered one of its writes.
    pub(super) fn note_unanswered_write(&self) {
        self.traces.cut_short.fetch_add(1, Relaxed);
    }
}

impl OwnSessions {
    pub(crate) fn new(host: Option<HostId>) -> Self {
        Self { host, luns: HashMap::new() }
    }

    fn traces(&mut self, lun: &Lun) -> Arc<Traces> {
        self.luns.entry(lun.to_string()).or_default().clone()
    }

    pub(super) fn caller(&mut self, lun: &Lun) -> Option<Caller> {
        let (host, traces) = (self.host?, self.traces(lun));
        Some(Caller { host, _in_use: traces.callers.subscribe(), traces })
    }

    pub(super) fn end(
        &mut self,
        lun: Lun,
        whose: SessionsOf,
    ) -> impl Future<Output = Result<(), Fault>> + use<> {
        let (own, traces) = (self.host, self.traces(&lun));
        async move {
            let (host, initiator) = match &whose {
                SessionsOf::Host { host, initiator } => (*host, initiator.as_str()),
                SessionsOf::ThisRun => {
                    let no_host = || Fault::Unusable("only a host can end its sessions".into());
                    (own.ok_or_else(no_host)?, names::initiator_name())
                }
            };
            if Some(host) != own {
                return end_all(host, initiator, &lun).await;
            }
            let closed = timeout(2 * LINGER_AFTER_RELEASE, traces.callers.closed());
            closed.await.map_err(|_| Fault::Lost("this host still uses it".into()))?;
            let cut_short = traces.cut_short.load(Relaxed);
            if whose != SessionsOf::ThisRun || cut_short > traces.ended.load(Relaxed) {
                end_all(host, initiator, &lun).await?;
                traces.ended.fetch_max(cut_short, Relaxed);
            }
            Ok(())
        }
    }
}

/// Logs in and out as each of a host's sessions, at every portal. It fails if any portal does, and
/// tries the others all the same.
pub(super) async fn end_all(host: HostId, initiator: &str, lun: &Lun) -> Result<(), Fault> {
    let names = names::of_host(host, initiator, lun);
    let (mut untried, mut trying, mut result) =
        (lun.portals.iter(), FuturesUnordered::new(), Ok(()));
    // Two portals of one target port would end each other's logins, so each has a head start.
    loop {
        trying.extend(untried.next().map(|portal| end_at(&names, lun, portal)));
        tokio::select! {
            ended = trying.next() => match ended {
                Some(ended) => result = result.and(ended),
                None => return result,
            },
            () = sleep(HEAD_START) => {}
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
