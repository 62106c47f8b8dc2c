//! Taking groups of disks from other hosts. A group moves in one transaction, or not at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::{Query, State};
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use tandem_protocol::{Command, Entry, Refusal};
use tandem_registry::{Disk, MOST_DISKS_IN_GROUP};

use super::input::{from_json, malformed};
use super::routes::Answer;
use super::volume_path::PathChecks;
use super::{CallError, Daemon, Overrides, Problem};
use crate::operations::{Attempt, Taking, attempt_all};

/// Why a group has not moved.
#[derive(Clone)]
pub(super) enum Unmoved {
    /// This host could not serve the disk that this names.
    Declined(String),
    /// An entry is not as the caller found it, or etcd has not answered.
    Missed(Problem),
}

impl<T: Into<Problem>> From<T> for Unmoved {
    fn from(problem: T) -> Self {
        Self::Missed(problem.into())
    }
}

#[derive(Default, serde::Deserialize, utoipa::IntoParams)]
#[serde(default)]
#[into_params(parameter_in = Query)]
pub(super) struct Choice {
    /// The caller has other hosts to try, so decline even a disk that is alone if its array is out of reach.
    may_decline: bool,
}

/// Attach groups of disks to this host, if they are still attached to a dead one
///
/// `tandem host failover` sends this once to each survivor. The answer comes when every disk is served, or has
/// been held up for five seconds. Both bodies are for the same version of `tandem` only.
#[utoipa::path(
    post,
    path = "/v1/takeovers",
    params(Choice),
    request_body(content = Object, description = "The groups."),
    responses(
        (status = OK, description = "What came of each disk.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
    ),
)]
pub(super) async fn take(
    State(daemon): State<Arc<Daemon>>,
    Query(Choice { may_decline }): Query<Choice>,
    body: Bytes,
) -> Answer<Json<BTreeMap<String, Attempt>>> {
    let (daemon, groups): (_, Vec<Vec<Taking>>) = (&daemon, from_json(&body)?);
    if groups.iter().any(|group| group.len() > MOST_DISKS_IN_GROUP) {
        return Err(malformed(format!("a group has at most {MOST_DISKS_IN_GROUP} disks")));
    }
    let paths = may_decline.then(PathChecks::default);
    let mut tries = Vec::new();
    for group in &groups {
        let commands = daemon.commands_to_take(group, paths.as_ref()).shared();
        for (index, Taking { name, .. }) in group.iter().enumerate() {
            let commands = commands.clone();
            tries.push((name.clone(), async move {
                match commands.await {
                    Ok(mut commands) => daemon.attempt(commands.swap_remove(index), name).await,
                    Err(Unmoved::Declined(why)) => Attempt::Declined(why),
                    Err(Unmoved::Missed(problem)) => Attempt::Missed(problem.message),
                }
            }));
        }
    }
    Ok(Json(attempt_all(tries, || daemon.status().map(Result::ok)).await))
}

impl Daemon {
    /// A disk that is alone needs no transaction. Without `paths`, it is taken even if its array is out of reach.
    async fn commands_to_take(
        &self,
        group: &[Taking],
        paths: Option<&PathChecks>,
    ) -> Result<Vec<Command>, Unmoved> {
        let [Taking { name, from, as_of, is_force: true }] = group else {
            return self.move_group(group).await;
        };
        let entry = self.entry_of(name).await?;
        if let Some(paths) = paths.filter(|_| entry.attachment.is_some_and(|it| it.host == *from)) {
            paths.check(self, &entry.spec.volume).await.map_err(|it| self.decline(&entry, it))?;
        }
        self.check_size(&entry, Overrides::default())
            .await
            .map_err(|it| self.decline(&entry, it))?;
        let take = Command::TakeFrom { disk: entry.spec.id, from: *from };
        Ok(vec![Command::AsOf(*as_of, take.into())])
    }

    async fn attempt(&self, command: Command, name: &str) -> Attempt {
        let disk = command.disk().expect("it takes a disk");
        let sockets = self.export_by(command, name, disk).await;
        sockets.map(|it| it.expect("it exports the disk")).map_err(CallError::Answered).into()
    }

    /// Attaches all of a group's disks to this host, or none. Returns a command for each that waits until it is served.
    pub(super) async fn move_group(&self, group: &[Taking]) -> Result<Vec<Command>, Unmoved> {
        let mut is_checked = false;
        loop {
            let disks =
                try_join_all(Vec::from_iter(group.iter().map(|it| self.find(&it.name)))).await?;
            let ends_own_guest = self.ends_own_guest(&disks, group).await?;
            let (mut moved, mut rights) = (Vec::new(), Vec::new());
            for (mut disk, taking) in disks.iter().cloned().zip(group) {
                let ends_guest = ends_own_guest && !self.awaits_next_guest(&disk.entry).await?;
                let is_doubted = taking.is_force && self.has_doubted_guest(&disk.entry).await?;
                let has_moved = self.move_entry(&mut disk.entry, taking, ends_guest, is_doubted)?;
                rights.push((
                    disk.entry.spec.id,
                    disk.entry.attachment.expect("it is attached here"),
                ));
                moved.extend(has_moved.then_some(disk));
            }
            let commands =
                Vec::from_iter(rights.into_iter().zip(group).map(|((disk, right), taking)| {
                    let was_forced = taking.is_force && !moved.is_empty();
                    Command::Serve { disk, generation: right.generation, was_forced }
                }));
            if !moved.is_empty() && !std::mem::replace(&mut is_checked, true) {
                let coming = disks.iter().zip(group).filter(|(_, it)| it.from != self.host);
                try_join_all(Vec::from_iter(coming.map(|(it, _)| self.check_fit_for(&it.entry))))
                    .await?;
            }
            if moved.is_empty() || self.store_move(moved, commands.clone()).await? {
                return Ok(commands);
            }
        }
    }

    /// Whether a force is meant for the guest on this host, so that the disks here need new attachments. One at a
    /// migration's source is meant for the destination, unless the guest here has lost a disk to that already.
    async fn ends_own_guest(&self, disks: &[Disk], group: &[Taking]) -> Answer<bool> {
        let is_own = |it: &Taking| it.is_force && it.from == self.host;
        let is_source =
            disks.iter().zip(group).any(|(disk, it)| is_own(it) && disk.entry.migration.is_some());
        Ok(match disks.first() {
            _ if is_source => group.iter().any(|it| it.is_force && it.from != self.host),
            Some(named) if group.iter().all(is_own) => {
                !self.would_repeat_force(&named.entry).await?
            }
            _ => false,
        })
    }

    /// Whether a recent force has printed addresses for this disk that nobody uses yet.
    async fn awaits_next_guest(&self, entry: &Entry) -> Answer<bool> {
        Ok(self.would_repeat_force(entry).await?
            && self.user_of(&entry.spec.name, None).await?.is_none())
    }

    /// Whether a guest has migrated here, or is about to, without its source's word. A force is no such word.
    async fn has_doubted_guest(&self, entry: &Entry) -> Answer<bool> {
        let intent = entry.migration.filter(|it| it.host == self.host);
        let Some(intent) = intent else { return Ok(false) };
        if !entry.tickets.awaits_run_under(intent.generation) {
            return Ok(!self.guests_of(entry, &intent).await?.is_empty());
        }
        let Some(group) = &entry.spec.group else { return Ok(true) };
        let others = self.registry.group(group).await.map_err(Problem::unavailable)?;
        Ok(!others.iter().any(|it| entry.is_following(&it.entry)))
    }

    /// Returns false if the entry needs no change.
    fn move_entry(
        &self,
        entry: &mut Entry,
        taking: &Taking,
        ends_own_guest: bool,
        has_doubted_guest: bool,
    ) -> Result<bool, Unmoved> {
        let stopped = entry.why_stopped().map(Refusal::Stopped);
        let no_journal =
            (!entry.spec.has_journal()).then_some(Refusal::NoJournal(entry.spec.size_bytes));
        if let Some(refusal) = stopped.or(no_journal) {
            return Err(self.decline(entry, refusal.into()));
        }
        let is_taken_back = taking.from == self.host && entry.migration.is_some();
        let is_renewed = taking.from == self.host && ends_own_guest;
        match entry.attachment.ok_or(Refusal::NotAttached)?.host {
            host if host == self.host && !is_taken_back && !is_renewed => Ok(false),
            host if host != taking.from || entry.decisions != taking.as_of => {
                Err(Refusal::ChangedMeanwhile.into())
            }
            _ => {
                if has_doubted_guest {
                    entry.abort_migration_by_force();
                }
                match is_renewed {
                    true => entry.renew_with_group(self.host),
                    false => entry.move_with_group(self.host, taking.is_force),
                }
                let unsound = |what| Refusal::NotChanged(format!("its entry would have {what}"));
                entry
                    .check()
                    .map(|()| true)
                    .map_err(|what| self.decline(entry, unsound(what).into()))
            }
        }
    }

    async fn check_fit_for(&self, entry: &Entry) -> Result<(), Unmoved> {
        let decline = |problem| self.decline(entry, problem);
        self.check_path_to(&entry.spec.volume).await.map_err(decline)?;
        // The volume may have been put right since, with no owner to notice.
        if entry.rolled_back_to.is_some() {
            let facts = self.array().read_facts_at_rest(&entry.spec).await;
            let superblock = facts.map_err(|it| decline(Problem::unavailable(it)))?.superblock;
            superblock.check_stamp(entry, entry.stamp).map_err(|it| decline(it.into()))?;
        }
        self.check_size(entry, Overrides::default()).await.map_err(decline)
    }

    fn decline(&self, entry: &Entry, problem: Problem) -> Unmoved {
        Unmoved::Declined(format!(
            "{}, which {} cannot take: {}",
            entry.spec.name, self.host, problem.message
        ))
    }

    /// Returns whether the entries were stored. This host may not be watching them, so it is given the
    /// `commands` even if the caller hangs up, or etcd's answer is lost.
    async fn store_move(&self, moved: Vec<Disk>, commands: Vec<Command>) -> Answer<bool> {
        let (registry, handle) = (self.registry.clone(), self.handle.clone());
        let store = self.registry_thread.spawn(async move {
            let stored = registry.move_together(&moved).await;
            for command in commands.into_iter().filter(|_| !matches!(stored, Ok(false))) {
                let handle = handle.clone();
                tokio::spawn(async move { handle.command(command).await });
            }
            stored
        });
        store.await.map_err(Problem::unavailable)?.map_err(Problem::unavailable)
    }
}
