//! Listing the disks that guests have opened outside their groups, so that their backups keep those.
//!
//! No hook hears of a hot-plug, and none runs when a host dies. So the daemon lists a disk as soon as a named
//! QEMU has it. A guest that closes a disk may only be shutting down, so that takes nothing off the list.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tandem_frontend::Qemu;
use tandem_log::{DiskId, HostId};
use tandem_protocol::{Entry, Generation};
use tandem_registry::Registry;
use tokio::task::spawn_blocking;
use tokio::time::{sleep, timeout};

use super::routes::Answer;
use super::{Daemon, Problem};
use crate::operations::group_of_guest;

const RETRY_EVERY: Duration = Duration::from_secs(1);
/// One disk is looked at again so often, since its group can change, and a recovery of etcd loses the lists.
const REVISIT_EVERY: Duration = Duration::from_secs(10);

/// The guests that last had a disk.
#[derive(Clone, Default)]
struct Users {
    generation: Generation,
    qemus: BTreeSet<Qemu>,
    groups: BTreeSet<String>,
}

pub(super) async fn list_plugged_disks(daemon: Arc<Daemon>) {
    let (mut known, mut last) = (BTreeMap::<DiskId, Users>::new(), DiskId::default());
    loop {
        let Ok(changed) = timeout(REVISIT_EVERY, daemon.handle.disks_with_new_clients()).await
        else {
            let next = known.range(last..).find(|it| *it.0 != last).or(known.first_key_value());
            if let Some((&disk, users)) = next {
                last = disk;
                if daemon.revisit(disk, users).await.is_ok_and(|is_here| !is_here) {
                    known.remove(&disk);
                }
            }
            continue;
        };
        for (disk, generation) in changed {
            while daemon.list_if_new(disk, generation, &mut known).await.is_err() {
                sleep(RETRY_EVERY).await;
            }
        }
    }
}

impl Daemon {
    async fn list_if_new(
        &self,
        disk: DiskId,
        generation: Generation,
        known: &mut BTreeMap<DiskId, Users>,
    ) -> Answer<()> {
        let guests = self.handle.guests_of(disk, generation).await?;
        let qemus = BTreeSet::from_iter(guests.into_iter().flatten());
        let former = known.get(&disk).cloned().unwrap_or_default();
        if qemus.is_empty() || (generation, &qemus) == (former.generation, &former.qemus) {
            return Ok(());
        }
        let name = move || {
            let groups = qemus.iter().filter_map(|it| it.name()).map(|it| group_of_guest(&it));
            Users { generation, groups: groups.collect(), qemus }
        };
        let users = spawn_blocking(name).await.map_err(Problem::unavailable)?;
        // The guest may exit before etcd is back.
        while self.list(disk, &former, &users, true).await.is_err() {
            sleep(RETRY_EVERY).await;
        }
        known.insert(disk, users);
        Ok(())
    }

    /// A boot writes its guest's list afresh, so a disk that an earlier run had is not added again.
    async fn revisit(&self, disk: DiskId, users: &Users) -> Answer<bool> {
        let guests = self.handle.guests_of(disk, users.generation).await?;
        let is_open = users.qemus.iter().all(|it| guests.contains(&Some(*it)));
        self.list(disk, users, users, is_open).await
    }

    /// Returns whether this host still has the disk.
    async fn list(
        &self,
        disk: DiskId,
        former: &Users,
        users: &Users,
        is_open: bool,
    ) -> Answer<bool> {
        if former.groups.is_empty() && users.groups.is_empty() {
            return Ok(false);
        }
        let (former, groups) = (former.groups.clone(), users.groups.clone());
        let work = list(self.registry.clone(), self.host, disk, former, groups, is_open);
        let listed = self.registry_thread.spawn(work).await;
        listed.map_err(Problem::unavailable)?.map_err(Problem::unavailable)
    }
}

async fn list(
    registry: Registry,
    host: HostId,
    disk: DiskId,
    former: BTreeSet<String>,
    groups: BTreeSet<String>,
    is_open: bool,
) -> Result<bool, tandem_registry::Error> {
    let Some(entry) = registry.get(disk).await?.entry else { return Ok(false) };
    let (spec, is_attached, is_here) =
        (&entry.spec, entry.attachment.is_some(), is_on(&entry, host));
    for group in former.iter().filter(|it| !is_attached || !spec.is_shared && !groups.contains(*it))
    {
        registry.drop_other_disk(group, &spec.name).await?;
    }
    let is_outside = spec.is_shared || spec.group.is_none();
    for group in groups.iter().filter(|_| is_open && is_here && is_outside) {
        // Nothing would delete the list of a guest without a group, and one that was forced out has no say.
        if registry.group(group).await?.iter().any(|it| is_on(&it.entry, host)) {
            registry.add_other_disks(group, &[spec.name.clone()].into()).await?;
        }
    }
    Ok(is_here)
}

fn is_on(entry: &Entry, host: HostId) -> bool {
    entry.attachment.iter().chain(&entry.migration).any(|it| it.host == host)
}
