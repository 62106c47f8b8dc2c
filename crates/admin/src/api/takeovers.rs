//! Taking groups of disks from other hosts. A group moves in one transaction, or not at all.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::body::Bytes;
use axum::extract::State;
use futures_util::FutureExt;
use futures_util::future::try_join_all;
use tandem_protocol::{Command, Entry, Refusal};
use tandem_registry::{Disk, MOST_DISKS_IN_GROUP};

use super::input::{from_json, malformed};
use super::routes::Answer;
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

/// Attach groups of disks to this host, if they are still attached to a dead one
///
/// `tandem host failover` sends this once to each survivor. The answer comes when every disk is served, or has
/// been held up for five seconds. Both bodies are for the same version of `tandem` only.
#[utoipa::path(
    post,
    path = "/v1/takeovers",
    request_body(content = Object, description = "The groups."),
    responses(
        (status = OK, description = "What came of each disk.", body = Object),
        (status = FORBIDDEN, description = "The caller's certificate is not the admin's.", body = Problem),
    ),
)]
pub(super) async fn take(
    State(daemon): State<Arc<Daemon>>,
    body: Bytes,
) -> Answer<Json<BTreeMap<String, Attempt>>> {
    let (daemon, groups): (_, Vec<Vec<Taking>>) = (&daemon, from_json(&body)?);
    if groups.iter().any(|group| group.len() > MOST_DISKS_IN_GROUP) {
        return Err(malformed(format!("a group has at most {MOST_DISKS_IN_GROUP} disks")));
    }
    let mut tries = Vec::new();
    for group in &groups {
        let commands = daemon.commands_to_take(group).shared();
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
    /// A disk that is alone needs no transaction, and is taken even if its volume is out of reach.
    async fn commands_to_take(&self, group: &[Taking]) -> Result<Vec<Command>, Unmoved> {
        let [Taking { name, from, as_of, is_force: true }] = group else {
            return self.move_group(group).await;
        };
        let take = Command::TakeFrom { disk: self.disk_to_open(name).await?, from: *from };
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
            let (mut moved, mut commands) = (Vec::new(), Vec::new());
            for (mut disk, taking) in disks.iter().cloned().zip(group) {
                let has_moved = self.move_entry(&mut disk.entry, taking)?;
                commands.push(Command::Serve {
                    disk: disk.entry.spec.id,
                    generation: disk.entry.attachment.expect("it is attached here").generation,
                    was_forced: has_moved && taking.is_force,
                });
                moved.extend(has_moved.then_some(disk));
            }
            if !moved.is_empty() && !std::mem::replace(&mut is_checked, true) {
                try_join_all(Vec::from_iter(disks.iter().map(|it| self.check_fit_for(&it.entry))))
                    .await?;
            }
            if moved.is_empty() || self.store_move(moved, commands.clone()).await? {
                return Ok(commands);
            }
        }
    }

    /// Returns false if the entry needs no change.
    fn move_entry(&self, entry: &mut Entry, taking: &Taking) -> Result<bool, Unmoved> {
        let stopped = entry.why_stopped().map(Refusal::Stopped);
        let no_journal =
            (!entry.spec.has_journal()).then_some(Refusal::NoJournal(entry.spec.size_bytes));
        if let Some(refusal) = stopped.or(no_journal) {
            return Err(self.decline(entry, refusal.into()));
        }
        let is_taken_back = taking.from == self.host && entry.migration.is_some();
        match entry.attachment.ok_or(Refusal::NotAttached)?.host {
            host if host == self.host && !is_taken_back => Ok(false),
            host if host != taking.from || entry.decisions != taking.as_of => {
                Err(Refusal::ChangedMeanwhile.into())
            }
            _ => {
                entry.move_with_group(self.host, taking.is_force);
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
