//! Finding a group's disks, and replacing their entries all at once.

use std::collections::{BTreeMap, BTreeSet};

use etcd_client::{Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tandem_log::DiskId;
use tandem_protocol::{Attachment, DiskSpec, Entry, Generation, Revision};

use crate::disks::unchanged;
use crate::keys::{decode, disk_of, encode};
use crate::scan::NOW;
use crate::{Disk, Registry, Result};

/// etcd allows 128 operations in a transaction, and moving a disk takes two.
pub const MOST_DISKS_IN_GROUP: usize = 64;

/// The disks that a group's guest has besides the group's own.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherDisks {
    /// Those that are shared, or that it had hot-plugged when it stopped.
    pub disks: BTreeMap<String, OtherDisk>,
    /// Whether the group had members too. If it has none now, these disks are only a part of the guest.
    pub had_members: bool,
}

/// Such a disk as it was when the guest had it. Nobody need take it off the list, since its entry tells whether it
/// has been given away.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherDisk {
    id: DiskId,
    is_shared: bool,
    attachment: Option<Attachment>,
    generation: Generation,
}

impl OtherDisk {
    /// The name and the value under which to list a disk that the guest has now.
    pub fn of(entry: &Entry) -> (String, Self) {
        let Entry { ref spec, attachment, generation, .. } = *entry;
        (spec.name.clone(), Self { id: spec.id, is_shared: spec.is_shared, attachment, generation })
    }

    /// Whether `entry` is the same disk, and is still shared or has had no new attachment except by fail-overs.
    pub fn is_kept_in(&self, entry: &Entry) -> bool {
        // Each fail-over takes one generation, and so does any other attachment.
        let left = |it: Attachment| entry.failed_over_from.iter().position(|host| *host == it.host);
        let has_only_failed_over = (self.attachment.and_then(left).zip(entry.attachment))
            .is_some_and(|(later, now)| now.generation.0 == self.generation.0 + 1 + later as u64);
        entry.spec.id == self.id
            && (self.is_shared && entry.spec.is_shared
                || entry.attachment == self.attachment
                || has_only_failed_over)
    }

    /// Starts the count again from `entry`, if that is a later state of a disk that the guest still has.
    fn renew(&mut self, entry: &Entry) {
        if !self.is_shared && self.is_kept_in(entry) && entry.generation > self.generation {
            (self.attachment, self.generation) = (entry.attachment, entry.generation);
        }
    }

    /// Whether the count can miss the next fail-over of `entry`. An aborted migration has taken a generation, and a
    /// return to an earlier host shortens `failed_over_from`.
    fn needs_renewal(entry: &Entry) -> bool {
        // A fail-over to a migration's destination takes no generation, and would leave one over for another guest.
        entry.migration.is_none()
            && entry.spec.group.is_none()
            && (!entry.failed_over_from.is_empty()
                || entry.attachment.is_some_and(|it| it.generation != entry.generation))
    }
}

impl Registry {
    /// The disks of a group. The cost follows their number, not the fleet's.
    pub async fn group(&self, group: &str) -> Result<Vec<Disk>> {
        let (pairs, moment) = self.read_folder(&self.keys().group(group), NOW).await?;
        let listed = Vec::from_iter(pairs.iter().filter_map(disk_of));
        let (mut members, mut stale) = (Vec::new(), Vec::new());
        for stored in self.get_many(&listed, moment).await?.into_iter().flatten() {
            let forget = self.forget(self.keys().membership(group, stored.disk), &stored);
            match Disk::from_stored(stored) {
                Some(disk) if disk.entry.spec.group.as_deref() == Some(group) => members.push(disk),
                _ => stale.push(forget),
            }
        }
        self.tidy(stale);
        members.sort_by(|a, b| a.entry.spec.name.cmp(&b.entry.spec.name));
        Ok(members)
    }

    /// The disks that a group's guest last had outside the group.
    pub async fn other_disks(&self, group: &str) -> Result<OtherDisks> {
        Ok(self.read_other_disks(group).await?.0)
    }

    async fn read_other_disks(&self, group: &str) -> Result<(OtherDisks, Revision)> {
        let found = self.read(self.keys().other_disks(group), None).await?.take_kvs().pop();
        let Some(pair) = found else { return Ok(Default::default()) };
        Ok((decode(&pair)?, Revision(pair.mod_revision().cast_unsigned())))
    }

    /// Changes that list. It writes nothing if the list stays the same.
    pub async fn change_other_disks(
        &self,
        group: &str,
        change: impl Fn(&OtherDisks) -> OtherDisks,
    ) -> Result<()> {
        let key = self.keys().other_disks(group);
        loop {
            let (old, revision) = self.read_other_disks(group).await?;
            let write = match change(&old) {
                new if new == old || new.disks.is_empty() && old.disks.is_empty() => return Ok(()),
                new if new.disks.is_empty() => TxnOp::delete(&*key, None),
                new => TxnOp::put(&*key, encode(&new), None),
            };
            let swap = Txn::new().when([unchanged(&key, revision)]).and_then([write]);
            if self.transact(swap).await?.succeeded() {
                return Ok(());
            }
        }
    }

    /// Renews the lists that have any of these disks, which are about to fail over. It does no harm if they stay.
    pub async fn renew_other_disks(&self, leaving: &[&Entry]) -> Result<()> {
        let leaving = Vec::from_iter(leaving.iter().filter(|it| OtherDisk::needs_renewal(it)));
        if leaving.is_empty() {
            return Ok(());
        }
        let renew = |old: &OtherDisks| {
            let mut list = old.clone();
            for entry in &leaving {
                list.disks.entry(entry.spec.name.clone()).and_modify(|it| it.renew(entry));
            }
            list
        };
        let folder = self.keys().other_disks("");
        for pair in self.read_folder(&folder, NOW).await?.0 {
            // A damaged list fails its own group's backups, and must not stop a fail-over.
            let group = pair.key_str().ok().and_then(|key| key.strip_prefix(&folder));
            if let (Some(group), Ok(list)) = (group, decode(&pair))
                && renew(&list) != list
            {
                self.change_other_disks(group, renew).await?;
            }
        }
        Ok(())
    }

    /// Stores entries that have [moved](tandem_protocol::Entry::move_with_group), if each is still at
    /// its revision. Otherwise it stores none, and returns false.
    pub async fn move_together(&self, moved: &[Disk]) -> Result<bool> {
        let (mut conditions, mut writes) = (Vec::from_iter(self.is_own_cluster()), Vec::new());
        let registration = self.registration().clone();
        conditions.extend(registration.map(|it| it.is_latest(self)));
        let eras = BTreeSet::from_iter(moved.iter().map(|it| it.entry.era));
        conditions.extend(eras.into_iter().map(|era| self.is_open_in(era)));
        for Disk { entry, revision } in moved {
            let key = self.keys().disk(entry.spec.id);
            conditions.push(unchanged(&key, *revision));
            writes.push(TxnOp::put(key, encode(entry), None));
            // No other host gains a role.
            let role = entry.attachment.map(|it| self.keys().role(it.host, entry.spec.id));
            writes.extend(role.map(|key| TxnOp::put(key, [], None)));
        }
        Ok(self.transact(Txn::new().when(conditions).and_then(writes)).await?.succeeded())
    }

    pub(crate) fn end_membership(&self, spec: &DiskSpec) -> Option<TxnOp> {
        Some(TxnOp::delete(self.keys().membership(spec.group.as_ref()?, spec.id), None))
    }
}
