//! Taking all of a guest's disks by force.

use std::time::Duration;

use futures_util::future::try_join_all;
use tandem_log::HostId;
use tandem_protocol::Entry;
use tokio::time::sleep;

use super::attachment::{ATTACH_ADVICE, has_changed_hands};
use super::guests_disks::{arrived_at, attached_to, going_to};
use super::silence::Verdict;
use super::taking::{Attempt, Taking};
use super::{GroupSockets, Operator, POLL};
use crate::Error;
use crate::api::{HostClient, Overrides};
use crate::error::Result;

/// How long a host that may be dead has to say which of its disks are in use.
const LAST_CALL: Duration = Duration::from_millis(300);

impl Operator {
    /// Like [`Self::attach`], but a force takes the guest's other disks too.
    pub async fn attach_with_group(
        &self,
        name: &str,
        host: HostId,
        mut how: Overrides,
    ) -> Result<GroupSockets> {
        self.advise(ATTACH_ADVICE);
        let mut names = vec![name.to_owned()];
        if how == (Overrides { force: true, ..Overrides::default() })
            && let group @ [_, _, ..] = &self.with_companions(name).await?[..]
            && !self.is_unplugged(group, host).await?
        {
            let group = self.complete_arrival(group, host).await?;
            names = group.iter().map(|it| it.spec.name.clone()).collect();
            if !self.gather(&group, host).await? {
                // The host has changed nothing. Unless that is because this force is a repeat, each disk needs one.
                self.attach(name, host, how).await?;
                if self.entry(name).await?.attachment != group[0].attachment {
                    try_join_all(names[1..].iter().map(|name| self.attach(name, host, how)))
                        .await?;
                }
            }
            how.force = false;
        }
        let sockets = try_join_all(names.iter().map(|name| self.attach(name, host, how))).await?;
        Ok(names.into_iter().zip(sockets).collect())
    }

    /// Whether the guest runs on without the first of these disks, and so must keep the others.
    pub(super) async fn is_unplugged(&self, group: &[Entry], host: HostId) -> Result<bool> {
        let users = match attached_to(&group[0]).filter(|from| *from != host) {
            Some(from) => self.users_at(from, &Vec::from_iter(group), None, LAST_CALL).await.ok(),
            // The force must wait for this host anyway.
            None => {
                let ask = async |client: &HostClient| {
                    try_join_all(group.iter().map(|it| client.user_of(&it.spec.name, None))).await
                };
                Some(self.retry_call(host, &group[0].spec.name, false, ask).await?)
            }
        };
        Ok(users.is_some_and(|it| it[0].is_none() && it.iter().any(Option::is_some)))
    }

    /// A force keeps a guest that is migrating to `host`. But if the first disk has arrived and the source is
    /// alive, the force can only be meant for that guest. The migration is then finished first.
    async fn complete_arrival(&self, group: &[Entry], host: HostId) -> Result<Vec<Entry>> {
        let late = group.iter().filter(|it| going_to(it) == Some(host));
        let source = late.clone().find_map(attached_to);
        if let Some(source) = source.filter(|_| arrived_at(&group[0]) == Some(host))
            && let fleet = self.with_retries(|| self.registry.fleet()).await?
            && let Verdict::HeardBy(_) = self.judge_silence(source, &fleet).await?
        {
            try_join_all(late.map(|it| self.finish_migration_in(it))).await?;
            let now = self.read_again(group).await?;
            return check_same_hands(group, &now).map(|()| now);
        }
        Ok(group.to_vec())
    }

    /// Returns once every disk is attached to `host` and none is migrating. Says whether that took a change.
    async fn gather(&self, found: &[Entry], host: HostId) -> Result<bool> {
        let rights = |it: &Entry| (it.attachment, it.migration);
        let mut group = found.to_vec();
        loop {
            let takings = group.iter().map(Taking::from_its_host).collect::<Result<_>>()?;
            let attempt = self.hand_to(host, &[takings], false).await?.remove(&found[0].spec.name);
            group = self.read_again(found).await?;
            let is_gathered =
                group.iter().all(|it| attached_to(it) == Some(host) && it.migration.is_none());
            let has_changed = !group.iter().map(rights).eq(found.iter().map(rights));
            if is_gathered {
                for now in &group {
                    self.note_own_change(&now.spec.name, |it| it.clone_from(now));
                }
            }
            match attempt {
                _ if is_gathered && has_changed => return Ok(true),
                Some(Attempt::Declined(why)) => return Err(Error::GroupNotMoved(why)),
                Some(Attempt::Missed(why)) => self.note(why),
                _ if is_gathered => return Ok(false),
                _ => {}
            }
            check_same_hands(found, &group)?;
            sleep(POLL).await;
        }
    }

    async fn read_again(&self, entries: &[Entry]) -> Result<Vec<Entry>> {
        try_join_all(entries.iter().map(|it| self.entry(&it.spec.name))).await
    }
}

fn check_same_hands(found: &[Entry], now: &[Entry]) -> Result<()> {
    let changed = found.iter().zip(now).find(|(found, now)| has_changed_hands(found, now));
    changed.map_or(Ok(()), |(it, _)| Err(Error::Superseded(it.spec.name.clone())))
}
