//! Detaching a disk. A host ends the attachment and drains the disk by itself, so this only asks and waits.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;

use serde::de::IgnoredAny;
use tandem_protocol::{Entry, Generation, Refusal};
use tandem_registry::Disk;

use super::Operator;
use super::attachment::ask_the_owner;
use super::attachment::check_is_whole;
use super::owner_routing::Step;
use crate::Error;
use crate::api::{Overrides, Verb};
use crate::error::Result;

impl Operator {
    /// Ends a disk's attachment, and unless `no_wait` returns only when the disk has drained. Unless
    /// `force`, it refuses if a client is connected, or if the attached host is not there to say.
    pub async fn detach(&self, name: &str, force: bool, no_wait: bool) -> Result<()> {
        self.advise("If `tandem disk show` says `draining`, the drain goes on by itself, though a guest whose host is cut off may still be served. Otherwise the disk may still be attached. Repeat the command with a longer --timeout");
        let found = self.disk(name).await?.entry.attachment;
        self.overtake_late_swaps(name).await?;
        // The drain can take hours, and a guest that was given the disk meanwhile must keep it.
        let check_not_cancelled = |entry: &Entry| match entry.attachment {
            Some(_) if entry.attachment != found => Err(Error::Unusable(Refusal::AttachedAgain)),
            _ => Ok(()),
        };
        let (volume, asked) = (RefCell::new(Ok(())), Cell::new(None));
        let is_confirmed = async |disk: &Disk| -> Result<bool> {
            let (facts, entry) = (self.confirm_at_rest(disk).await?, &disk.entry);
            Ok(facts.map(|it| volume.replace(check_is_whole(&it, entry))).is_some())
        };
        let silent = RefCell::new(BTreeSet::new());
        let route = async |disk: &Disk| {
            let silent = silent.borrow().clone();
            let entry = &disk.entry;
            check_not_cancelled(entry)?;
            match entry.attachment {
                // This comes first, since a detach raises the entry's epoch towards the fence's.
                _ if entry.is_at_rest() && !is_confirmed(disk).await? => Ok(Step::Wait),
                None if entry.generation == Generation::NONE && entry.is_at_rest() => {
                    Ok(Step::Done)
                }
                // The entry is not enough: a host's answer says that a ledger has the detach too.
                None if entry.is_at_rest() => match asked.get() {
                    Some(host) if !silent.contains(&host) && self.is_live(host).await? => {
                        Ok(Step::Ask(host))
                    }
                    _ => {
                        let host = self.any_live_host(entry, &silent).await?;
                        Ok(host.map_or(Step::Done, Step::Ask))
                    }
                },
                None => Ok(ask_the_owner(entry)),
                // Only that host sees the clients, and it can stop them without a takeover.
                Some(right)
                    if !silent.contains(&right.host) && self.is_live(right.host).await? =>
                {
                    Ok(Step::Ask(right.host))
                }
                Some(_) => {
                    let host = self.any_live_host(entry, &silent).await?;
                    Ok(host.map_or(Step::Wait, Step::Ask))
                }
            }
        };
        let how = Overrides { force, no_wait, ..Overrides::default() };
        let ask = async |host| loop {
            asked.set(Some(host));
            let entry = self.disk(name).await?.entry;
            check_not_cancelled(&entry)?;
            let as_of = Some(entry.decisions);
            match self.retry::<IgnoredAny>(host, name, Verb::Detach, how, as_of).await {
                Err(Error::Refused { problem, .. }) if problem.is_overtaken() => {}
                answer => return answer,
            }
        };
        // A host that only etcd hears keeps its lease.
        let pass_over = async {
            if let Some(right) = found.filter(|_| force) {
                self.lasting_problem_at(right.host).await;
                if self
                    .with_retries(|| self.registry.fleet())
                    .await?
                    .iter()
                    .any(|(host, it)| it.live && *host != right.host)
                {
                    silent.borrow_mut().insert(right.host);
                }
            }
            std::future::pending().await
        };
        tokio::select! {
            answer = self.route(name, route, ask) => answer?,
            error = pass_over => return error,
        };
        // The attachment has ended all the same, as it must before a restore.
        volume.into_inner()
    }
}
