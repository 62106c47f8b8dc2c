//! Ending the iSCSI sessions of a disk's former owners, and taking those hosts off the entry's list.
//!
//! A host that has lost a disk or given it up ends its own sessions, which takes no login if all its
//! writes were answered. The next owner ends those of a host that may be unable to. That takes every
//! portal, so nothing waits for it. `owner/array/predecessors.rs` has the part that writes do wait for.

use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use tandem_log::HostId;

use super::Disk;
use crate::owner::Owner;
use crate::rules::{Rule, holds};
use crate::task::unless;
use crate::{ArrayError, Entry, Login, SessionsOf, Urgency};

/// How long an owner leaves a host that gave the disk up to end its own sessions.
const GRACE: Duration = Duration::from_secs(15);
const FIRST_PAUSE: Duration = Duration::from_millis(250);
const LONGEST_PAUSE: Duration = Duration::from_secs(15);

impl Disk {
    /// One of this host's logins, if it has no more use for them. A lost portal may never answer, so
    /// those come last.
    pub(super) fn own_former_login(&self) -> Option<Login> {
        let entry = self.usable_entry().ok()?;
        let own = entry.former_logins().filter(|it| it.host == self.node.me.host);
        let unused = own.filter(|it| it.lost_portal.is_some() || self.claim().is_none());
        unused.min_by_key(|it| it.lost_portal.is_some()).cloned()
    }

    /// Ends this host's sessions whenever it has lost the disk or a portal, for as long as it watches the entry.
    pub(super) async fn keep_ending_own_sessions(self: &Rc<Self>) {
        self.changed.until(|| self.entry().is_some()).await;
        if self.entry().is_some_and(|entry| !entry.spec.volume.traits().sessions_outlive_fence) {
            return std::future::pending().await;
        }
        loop {
            self.changed.until(|| self.own_former_login().is_some()).await;
            let Some(login) = self.own_former_login() else { continue };
            let initiator = login.initiator.as_ref().unwrap_or(&self.node.initiator).clone();
            let whose = match login.is_only_of(self.node.me) {
                true => SessionsOf::ThisRun,
                false => SessionsOf::Host { host: login.host, initiator },
            };
            let is_over = self.changed.until(|| self.own_former_login().as_ref() != Some(&login));
            unless(is_over, self.end_sessions(&login, whose)).await;
        }
    }

    /// Ends the other listed hosts' sessions, once this claim's fence keeps them from writing through new
    /// ones. That goes on after a detach, until some host makes another claim.
    pub async fn end_other_hosts_sessions(owner: Rc<Owner>) {
        let (disk, entry) = (owner.disk().clone(), owner.entry());
        let others = entry.logins.iter().filter(|it| it.host != disk.node.me.host);
        let others: Vec<_> = others.cloned().collect();
        if others.is_empty() || !holds(Rule::EndSessions) {
            return;
        }
        owner.volume.fenced().await;
        let in_use = disk.in_use();
        owner.node().spawn(Urgency::Background, async move {
            let end = async |login: &Login| {
                let (host, Some(initiator)) = (login.host, login.initiator.clone()) else { return };
                // The host whose epoch a takeover closes is presumed to be silent.
                if entry.owner.is_none_or(|open| open.host != host) {
                    disk.node.clock.sleep(GRACE).await;
                }
                disk.end_sessions(login, SessionsOf::Host { host, initiator }).await;
            };
            let is_relieved = disk.changed.until(|| {
                disk.entry().is_none_or(|now| now.epoch != entry.epoch && now.taker.is_some())
            });
            unless(is_relieved, join_all(others.iter().map(end))).await;
            drop(in_use);
        });
    }

    /// Comes after the logins that were to end the sessions of `host`, and succeeds if LIO has hidden none from them.
    /// The array's client compares the windows of this run's own sessions.
    pub async fn check_none_is_hidden(
        &self,
        entry: &Entry,
        host: HostId,
    ) -> Result<(), ArrayError> {
        let session = entry.data_session_of(host).filter(|_| holds(Rule::DoubtHiddenSession));
        let Some(session) = session else { return Ok(()) };
        let is_own = session.is_of(self.node.me);
        entry.check_session_is_unmarked(host, self.claim().map(|it| it.epoch()))?;
        let volume = Arc::new(entry.spec.volume.clone());
        for window in session.windows().filter(|_| !is_own) {
            self.node
                .end_sessions(volume.clone(), SessionsOf::Hidden(window.clone()), None)
                .await?;
        }
        Ok(())
    }

    /// Returns once the entry no longer lists `login`.
    async fn end_sessions(self: &Rc<Self>, login: &Login, whose: SessionsOf) {
        let listing = || self.entry().filter(|entry| entry.logins.iter().any(|it| it == login));
        let (mut pause, mut has_ended) = (FIRST_PAUSE, false);
        loop {
            // A host that is cut off from the registry would go on ending the sessions of a new owner.
            let _ = self.refresh().await;
            let Some(entry) = listing() else { return };
            if !has_ended {
                let volume = Arc::new(entry.spec.volume.clone());
                let end = async {
                    self.node
                        .end_sessions(volume, whose.clone(), login.lost_portal.clone())
                        .await?;
                    self.check_none_is_hidden(&entry, login.host).await
                };
                match end.await {
                    Ok(()) => has_ended = true,
                    Err(why) if pause == FIRST_PAUSE => {
                        let (disk, host) = (&entry.spec.name, login.host);
                        tracing::warn!(disk, %host, %why, "cannot end a former owner's sessions");
                    }
                    Err(_) => {}
                }
            }
            if has_ended {
                // A takeover may have yet to close that host's epoch.
                let is_closed = || listing().is_none_or(|entry| entry.is_former(login));
                self.changed.until(is_closed).await;
                let unlisted = self.update(|entry| {
                    entry.unlist_login(login);
                    Ok(())
                });
                if unlisted.await.is_ok() && listing().is_none() {
                    return;
                }
            }
            self.node.clock.sleep(pause).await;
            pause = (2 * pause).min(LONGEST_PAUSE);
        }
    }
}
