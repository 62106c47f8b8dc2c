//! Groups: the disks of one guest, which move together.

use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use tandem_log::HostId;
use tandem_protocol::Entry;
use tandem_registry::MOST_DISKS_IN_GROUP;
use tokio::time::{sleep, timeout};

use super::attachment::ATTACH_ADVICE;
use super::migration::{ABORT_ADVICE, FINISH_ADVICE, PREPARE_ADVICE};
use super::taking::{Attempt, Taking};
use super::{Operator, POLL};
use crate::Error;
use crate::api::{Overrides, Sockets};
use crate::error::Result;

const MAX_GROUP_BYTES: usize = 128;
/// How long before its time is up a migration is called off, if some of its disks are still not ready.
const TIME_TO_UNDO: Duration = Duration::from_secs(10);

/// The addresses of the disk that a command named, and then those of the others that moved with it.
pub type GroupSockets = Vec<(String, Sockets)>;

impl Operator {
    /// Puts disks in a group, or in none.
    pub async fn set_group(&self, names: &[String], group: Option<&str>) -> Result<()> {
        if let Some(group) = group {
            if !is_group_name(group) {
                return Err(Error::BadGroup(group.into()));
            }
            self.require_commit("--group").await?;
            let others = self.group(group).await?;
            let others = others.iter().filter(|it| !names.contains(&it.spec.name));
            if names.len() + others.count() > MOST_DISKS_IN_GROUP {
                return Err(Error::GroupTooLarge(group.into()));
            }
        }
        let change = |entry: &mut Entry| entry.spec.group = group.map(Into::into);
        try_join_all(names.iter().map(|name| self.change_settings(name, change))).await.map(drop)
    }

    /// Like [`Self::attach`], but a force takes the rest of the disk's group from the same host too.
    pub async fn attach_with_group(
        &self,
        name: &str,
        host: HostId,
        how: Overrides,
    ) -> Result<GroupSockets> {
        self.advise(ATTACH_ADVICE);
        let is_plain_force = how == Overrides { force: true, ..Overrides::default() };
        let mut names = vec![name.to_owned()];
        while is_plain_force && let Some(group) = self.group_to_force(name, host).await? {
            names = group.iter().map(|it| it.name.clone()).collect();
            match self.hand_to(host, &[group]).await?.remove(name) {
                Some(Attempt::Declined(why)) => return Err(Error::GroupNotMoved(why)),
                Some(Attempt::Missed(why)) => self.note(why),
                _ => break,
            }
            sleep(POLL).await;
        }
        let how = Overrides { force: how.force && names.len() == 1, ..how };
        let sockets = try_join_all(names.iter().map(|name| self.attach(name, host, how))).await?;
        Ok(names.into_iter().zip(sockets).collect())
    }

    /// What a force that brings a disk to `host` must take, unless that is the disk alone.
    async fn group_to_force(&self, name: &str, host: HostId) -> Result<Option<Vec<Taking>>> {
        let group = self.with_companions(name).await?;
        let from = group[0].attachment.map(|it| it.host).filter(|it| *it != host);
        let Some(from) = from.filter(|_| group.len() > 1) else { return Ok(None) };
        // A guest that has unplugged this disk, and runs on, must keep its others.
        let users = self.users_at(from, &Vec::from_iter(&group), None, 3 * POLL).await;
        if users.is_ok_and(|it| it[0].is_none() && it.iter().any(Option::is_some)) {
            return Ok(None);
        }
        Ok(Some(group.iter().map(|entry| Taking::by_force(entry, from)).collect()))
    }

    /// Prepares the migration of a disk and of the rest of its group. If that fails for any, it calls off
    /// those that it has begun. `from` is the guest's printed address for the disk that is named.
    pub async fn prepare_group_migration(
        &self,
        name: &str,
        to: HostId,
        from: Option<&str>,
    ) -> Result<GroupSockets> {
        self.advise(PREPARE_ADVICE);
        let group = self.with_companions(name).await?;
        let prepare = async |Entry { spec, .. }: &Entry| {
            let sockets = match from.filter(|_| spec.name == name) {
                Some(from) => self.prepare_migration_from(name, to, from).await,
                None => self.prepare_migration(&spec.name, to).await,
            };
            sockets.map(|it| (spec.name.clone(), it)).map_err(|error| (spec.name.clone(), error))
        };
        if let [alone] = &group[..] {
            return prepare(alone).await.map(|it| vec![it]).map_err(|(_, error)| error);
        }
        let left = self.deadline.get().map(|it| it.saturating_duration_since(Instant::now()));
        let after = left.map_or(Duration::MAX, |left| left - TIME_TO_UNDO.min(left / 3));
        let (culprit, error) = match timeout(after, try_join_all(group.iter().map(prepare))).await {
            Ok(Ok(sockets)) => return Ok(sockets),
            Ok(Err(failure)) => failure,
            Err(_) => {
                let waiting = self.progress.borrow().waiting.clone();
                let after = Duration::from_secs(after.as_secs());
                let advice = "Mend that, and repeat the command";
                ("one of them".into(), Error::TimedOut { after, waiting, advice })
            }
        };
        let undo = async |Entry { spec, .. }: &Entry| {
            self.overtake_late_swaps(&spec.name).await?;
            match self.entry(&spec.name).await?.migration {
                Some(intent) if intent.host == to => {
                    self.abort_migration(&spec.name).await.map(drop)
                }
                _ => Ok(()),
            }
        };
        try_join_all(group.iter().filter(|it| it.migration.is_none()).map(undo)).await?;
        self.note_done(format!("the group's disks stay where they were, because of {culprit}"));
        Err(error)
    }

    /// Finishes the migration of a disk, and of each disk of its group that is going to the same host.
    pub async fn finish_group_migration(&self, name: &str) -> Result<()> {
        self.advise(FINISH_ADVICE);
        let (entry, others) = self.with_group(name).await?;
        let to = entry.migration.or(entry.attachment.filter(|_| entry.has_arrived()));
        let names = going_to(to.map(|it| it.host), &others).chain([name]);
        try_join_all(names.map(|name| self.finish_migration(name))).await.map(drop)
    }

    /// Aborts those migrations, unless the guest has taken one of the disks along already. Returns the host
    /// that the disk is attached to.
    pub async fn abort_group_migration(&self, name: &str) -> Result<Option<HostId>> {
        self.advise(ABORT_ADVICE);
        let (entry, others) = self.with_group(name).await?;
        let to = entry.migration.map(|it| it.host);
        let mut arrived =
            others.iter().filter(|it| it.has_arrived()).filter_map(|it| it.attachment);
        if let Some(right) = arrived.find(|it| Some(it.host) == to) {
            return Err(Error::AlreadyMoved(right.host));
        }
        // The disk that is named goes last, so that a repeat still finds the others.
        try_join_all(going_to(to, &others).map(|name| self.abort_migration(name))).await?;
        self.abort_migration(name).await
    }

    /// A disk's entry, and then those of its group that the same guest has on the same host. A disk that
    /// has been plugged into another guest shows that by its ticket.
    async fn with_companions(&self, name: &str) -> Result<Vec<Entry>> {
        let (entry, mut group) = self.with_group(name).await?;
        let guest = |it: &Entry| it.attachment.map(|right| (right.host, it.tickets.present()));
        group.retain(|other| other.attachment.is_some() && guest(other) == guest(&entry));
        group.insert(0, entry);
        Ok(group)
    }

    /// A disk's entry, and those of the other disks in its group.
    async fn with_group(&self, name: &str) -> Result<(Entry, Vec<Entry>)> {
        let entry = self.entry(name).await?;
        let Some(group) = &entry.spec.group else { return Ok((entry, Vec::new())) };
        let mut others = self.group(group).await?;
        others.retain(|other| other.spec.id != entry.spec.id);
        Ok((entry, others))
    }

    pub(super) async fn group(&self, group: &str) -> Result<Vec<Entry>> {
        let disks = self.believe(|| self.registry.group(group)).await?;
        Ok(disks.into_iter().map(|disk| disk.entry).collect())
    }
}

fn going_to(host: Option<HostId>, entries: &[Entry]) -> impl Iterator<Item = &str> {
    let is_going = move |it: &&Entry| it.migration.is_some_and(|it| Some(it.host) == host);
    entries.iter().filter(is_going).map(|it| it.spec.name.as_str())
}

fn is_group_name(text: &str) -> bool {
    (1..=MAX_GROUP_BYTES).contains(&text.len())
        && !text.contains(|c: char| c == '/' || c.is_control())
}

/// The group of a libvirt guest: its name if that will do, and otherwise a checksum of it.
pub(super) fn group_of_guest(guest: &str) -> String {
    match is_group_name(guest) {
        true => guest.to_owned(),
        false => format!("guest-{:08x}", tandem_log::checksum(guest.as_bytes())),
    }
}
