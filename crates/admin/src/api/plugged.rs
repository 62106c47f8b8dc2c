//! Keeping etcd's word on whose each disk is in step with the QEMUs that run here.
//!
//! No hook hears of a hot-plug, and none runs when a host dies. No guest waits for any of this.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use tandem_frontend::Qemu;
use tandem_log::DiskId;
use tandem_protocol::{Entry, Generation};
use tandem_registry::{Disk, Error, Registry};
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::routes::Answer;
use super::{Daemon, Problem};
use crate::operations::{group_of_qemu, may_have_proxy};

const RETRY_EVERY: Duration = Duration::from_secs(1);
/// A QEMU that starts or stops has only some of its disks open for a moment.
const SETTLING: Duration = Duration::from_secs(2);

/// The named QEMUs that have an attachment or an intent, each with its group.
#[derive(Clone, Default)]
struct Sighting {
    generation: Generation,
    guests: BTreeMap<Qemu, String>,
}

struct Lookout {
    daemon: Arc<Daemon>,
    seen: Mutex<BTreeMap<DiskId, Sighting>>,
    /// What etcd has yet to be told. The guests may be gone by then.
    unstored: watch::Sender<BTreeMap<DiskId, Sighting>>,
    /// The groups whose guest has opened or closed a disk.
    unchecked: watch::Sender<BTreeSet<String>>,
}

pub(super) async fn follow_guests(daemon: Arc<Daemon>) {
    let (seen, unstored, unchecked) = Default::default();
    let lookout = Lookout { daemon, seen, unstored, unchecked };
    tokio::join!(lookout.watch_clients(), lookout.store_sightings(), lookout.forget_unplugged());
}

impl Lookout {
    async fn watch_clients(&self) {
        loop {
            for (disk, generation) in self.daemon.handle.disks_with_new_clients().await {
                // It fails only if the daemon is stopping.
                self.look_at(disk, generation).await.ok();
            }
        }
    }

    async fn look_at(&self, disk: DiskId, generation: Generation) -> Answer<()> {
        let qemus = self.daemon.handle.guests_of(disk, generation).await?.into_iter().flatten();
        let named = qemus.filter_map(|it| Some((it, group_of_qemu(&it.name()?)?)));
        let guests = spawn_blocking(|| named.collect()).await.map_err(Problem::unavailable)?;
        let now = Sighting { generation, guests };
        let mut seen = self.seen.lock().expect("nothing panics with it");
        let before = seen.remove(&disk).unwrap_or_default();
        if (before.generation, &before.guests) != (generation, &now.guests) {
            self.unchecked.send_modify(|it| it.extend(before.guests.into_values()));
            if !now.guests.is_empty() {
                self.unstored.send_modify(|it| drop(it.insert(disk, now.clone())));
            }
        }
        seen.extend((!now.guests.is_empty()).then_some((disk, now)));
        Ok(())
    }

    async fn store_sightings(&self) {
        let mut left = BTreeMap::new();
        loop {
            tokio::select! {
                new = take(&self.unstored, BTreeMap::is_empty) => left.extend(new),
                () = sleep(RETRY_EVERY), if !left.is_empty() => {}
            }
            for (disk, sighting) in std::mem::take(&mut left) {
                let seen = sighting.clone();
                let stored = self.in_registry(move |it| store(it, disk, seen)).await;
                match stored {
                    // The guest may have unplugged it while this waited.
                    Ok(true) => {
                        self.unchecked.send_modify(|it| it.extend(sighting.guests.into_values()))
                    }
                    _ => drop(left.insert(disk, sighting)),
                }
            }
        }
    }

    async fn forget_unplugged(&self) {
        loop {
            let mut suspects = Vec::new();
            for group in take(&self.unchecked, BTreeSet::is_empty).await {
                match self.unplugged(&group).await {
                    Ok(disks) if disks.is_empty() => {}
                    disks => suspects.push((group, disks.unwrap_or_default())),
                }
            }
            if !suspects.is_empty() {
                sleep(SETTLING).await;
            }
            for (group, disks) in suspects {
                // Another round sees to a failure, or to a disk that is missing only now.
                self.forget_if_still_unplugged(&group, &disks).await.ok();
                self.unchecked.send_modify(|it| it.extend([group]));
            }
        }
    }

    async fn forget_if_still_unplugged(&self, group: &str, earlier: &[Entry]) -> Answer<()> {
        for entry in self.unplugged(group).await? {
            let (disk, attachment) = (entry.spec.id, entry.attachment);
            if earlier.iter().any(|it| (it.spec.id, it.attachment) == (disk, attachment)) {
                let group = group.to_owned();
                let forget = move |it: Registry| async move { it.give_up(&group, &entry).await };
                let outcome = self.in_registry(forget).await;
                // It may have been plugged in again just before that.
                let seen = self.seen.lock().expect("nothing panics with it");
                let again = seen.get(&disk).map(|it| (disk, it.clone()));
                self.unstored.send_modify(|it| it.extend(again));
                outcome?;
            }
        }
        Ok(())
    }

    /// The disks outside a group that etcd counts as its guest's, although that runs here without them.
    async fn unplugged(&self, group: &str) -> Answer<Vec<Entry>> {
        let name = group.to_owned();
        let read = move |it: Registry| async move {
            let mut others = it.disks_outside(&name).await?;
            others.retain(|it| it.migration.is_none() && it.why_stopped().is_none());
            Ok((if others.is_empty() { Vec::new() } else { it.group(&name).await? }, others))
        };
        let (members, others) = self.in_registry(read).await?;
        let is_its = |name: &String| group_of_qemu(name).is_some_and(|it| it == group);
        let (mut runs_here, mut unplugged) = (false, Vec::new());
        for entry in others {
            let names = self.names_on(&entry).await?;
            if !names.iter().any(is_its) && !may_have_proxy(group, &entry) {
                unplugged.push(entry);
            }
        }
        for member in &members {
            runs_here = runs_here || self.names_on(&member.entry).await?.iter().any(is_its);
        }
        // In a migration, either end may lack a disk that the guest has.
        let is_settled = members.iter().all(|it| it.entry.migration.is_none());
        Ok(if runs_here && is_settled { unplugged } else { Vec::new() })
    }

    async fn names_on(&self, entry: &Entry) -> Answer<Vec<String>> {
        match entry.attachment.filter(|it| it.host == self.daemon.host) {
            Some(right) => self.daemon.guests_of(entry, &right).await,
            None => Ok(Vec::new()),
        }
    }

    async fn in_registry<T: Send + 'static, F>(&self, work: impl FnOnce(Registry) -> F) -> Answer<T>
    where
        F: Future<Output = Result<T, Error>> + Send + 'static,
    {
        let done = self.daemon.registry_thread.spawn(work(self.daemon.registry.clone())).await;
        done.map_err(Problem::unavailable)?.map_err(Problem::unavailable)
    }
}

/// Waits until a queue has something, and empties it.
async fn take<T: Default>(queue: &watch::Sender<T>, is_empty: fn(&T) -> bool) -> T {
    drop(queue.subscribe().wait_for(|it| !is_empty(it)).await);
    queue.send_replace(T::default())
}

/// Returns false if it must be tried again.
async fn store(registry: Registry, disk: DiskId, seen: Sighting) -> Result<bool, Error> {
    let stored = registry.get(disk).await?;
    let Some(entry) = stored.entry else { return Ok(true) };
    let is_attached = entry.attachment.is_some_and(|it| it.generation == seen.generation);
    let is_incoming = entry.migration.is_some_and(|it| it.generation == seen.generation);
    let groups = BTreeSet::from_iter(seen.guests.values());
    match Vec::from_iter(&groups)[..] {
        _ if entry.spec.is_shared && (is_attached || is_incoming) => {}
        [_] if is_attached => {}
        // A guest that waits at a destination may never get the disk.
        [group] if is_incoming => return Ok(entry.is_surely_of(group)),
        // Of two guests at once, one is being refused.
        _ => return Ok(true),
    }
    let name_all = |entry: &mut Entry| {
        let mut is_change = false;
        for group in groups {
            is_change |= entry.name_guest(group, |it| it.is_direct = true);
        }
        is_change
    };
    registry.swap_last_guests(Disk { entry, revision: stored.revision }, name_all).await
}
