//! Finding a group's disks, and replacing their entries all at once.

use std::collections::{BTreeMap, BTreeSet};

use etcd_client::{Txn, TxnOp};
use serde::{Deserialize, Serialize};
use tandem_log::DiskId;
use tandem_protocol::{Entry, Revision};

use crate::disks::{put_if_absent, unchanged};
use crate::keys::{decode, disk_of, encode};
use crate::scan::NOW;
use crate::{Disk, Registry, Result};

/// etcd allows 128 operations in a transaction, and moving a disk takes two.
pub const MOST_DISKS_IN_GROUP: usize = 64;

/// The shared disks that a group's guest has. Any other disk [names its guest](Entry::last_guest) itself.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OtherDisks {
    /// Their names and ids.
    pub shared: BTreeMap<String, DiskId>,
    /// Whether the group had members too. If it has none now, these disks are only a part of the guest.
    pub had_members: bool,
}

impl Registry {
    /// The disks of a group. The cost follows their number, not the fleet's.
    pub async fn group(&self, group: &str) -> Result<Vec<Disk>> {
        self.listed_in(&self.keys().group(group), |it| it.spec.group.as_deref() == Some(group))
            .await
    }

    /// The disks whose [last guest](Entry::last_guest) is this group's, whether or not they are in it.
    pub async fn disks_of_guest(&self, group: &str) -> Result<Vec<Disk>> {
        self.listed_in(&self.keys().guest(group), |it| it.last_guest() == Some(group)).await
    }

    /// Reads the disks that have a key in `folder`, and deletes the keys of those that no longer belong there.
    async fn listed_in(&self, folder: &str, belongs: impl Fn(&Entry) -> bool) -> Result<Vec<Disk>> {
        let (pairs, moment) = self.read_folder(folder, NOW).await?;
        let listed = Vec::from_iter(pairs.iter().filter_map(disk_of));
        let (mut members, mut stale) = (Vec::new(), Vec::new());
        for stored in self.get_many(&listed, moment).await?.into_iter().flatten() {
            let forget = self.forget(format!("{folder}{}", stored.disk), &stored);
            match Disk::from_stored(stored) {
                Some(disk) if belongs(&disk.entry) => members.push(disk),
                _ => stale.push(forget),
            }
        }
        self.tidy(stale);
        members.sort_by(|a, b| a.entry.spec.name.cmp(&b.entry.spec.name));
        Ok(members)
    }

    pub(crate) fn index_by_guest(&self, entry: &Entry) -> Option<TxnOp> {
        Some(put_if_absent(self.keys().disk_of_guest(entry.last_guest()?, entry.spec.id)))
    }

    /// The attached disks outside a group that are, or may be, its guest's. A disk that was listed as shared is
    /// among them until it has another guest or a group.
    pub async fn disks_outside(&self, group: &str) -> Result<Vec<Entry>> {
        let named = self.disks_of_guest(group).await?.into_iter().map(|it| it.entry);
        let is_outside = |it: &Entry| it.spec.group.as_deref() != Some(group);
        let mut disks =
            Vec::from_iter(named.filter(|it| is_outside(it) && !it.has_changed_hands()));
        for id in self.other_disks(group).await?.shared.into_values() {
            let is_its = |it: &Entry| match it.spec.group.as_deref() {
                Some(own) => it.spec.is_shared && own != group,
                None => it.spec.is_shared || it.last_guest().is_none(),
            };
            if disks.iter().all(|it| it.spec.id != id) {
                disks.extend(
                    Disk::from_stored(self.get(id).await?).map(|it| it.entry).filter(is_its),
                );
            }
        }
        disks.retain(|it| it.attachment.is_some());
        Ok(disks)
    }

    /// Notes that a group's guest no longer has a disk, unless that has been attached anew since `found`.
    pub async fn give_up(&self, group: &str, found: &Entry) -> Result<()> {
        let without = |old: &OtherDisks| {
            let mut list = old.clone();
            list.shared.retain(|_, id| *id != found.spec.id);
            list
        };
        self.change_other_disks(group, without).await?;
        self.replace_last_guest(found, Some(group), None).await
    }

    /// Changes a disk's last guest if it is `old`, and the disk has the attachment of `found` and is not stopped.
    pub async fn replace_last_guest(
        &self,
        found: &Entry,
        old: Option<&str>,
        new: Option<&str>,
    ) -> Result<()> {
        while let Some(disk) = Disk::from_stored(self.get(found.spec.id).await?)
            && (disk.entry.attachment, disk.entry.last_guest()) == (found.attachment, old)
            && disk.entry.why_stopped().is_none()
            && !self.swap_last_guest(disk, new).await?
        {}
        Ok(())
    }

    /// Returns whether the disk has that last guest now. A stopped disk's does not change.
    pub async fn swap_last_guest(&self, disk: Disk, guest: Option<&str>) -> Result<bool> {
        let mut entry = disk.entry.clone();
        if !entry.set_last_guest(guest) {
            return Ok(true);
        } else if entry.why_stopped().is_some() {
            return Ok(false);
        }
        let swapped = self.compare_and_swap(disk.revision, &entry).await?.is_ok();
        if let Some(former) =
            disk.entry.last_guest_ever().filter(|it| swapped && Some(*it) != guest)
        {
            // That deletes the former guest's key, which nobody may read again.
            self.disks_of_guest(former).await?;
        }
        Ok(swapped)
    }

    /// The shared disks that a group's guest last had.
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
                new if new == old || new.shared.is_empty() && old.shared.is_empty() => {
                    return Ok(());
                }
                new if new.shared.is_empty() => TxnOp::delete(&*key, None),
                new => TxnOp::put(&*key, encode(&new), None),
            };
            let swap = Txn::new().when([unchanged(&key, revision)]).and_then([write]);
            if self.transact(swap).await?.succeeded() {
                return Ok(());
            }
        }
    }

    /// Adds to that list.
    pub async fn add_shared_disks(
        &self,
        group: &str,
        disks: &[Entry],
        has_members: bool,
    ) -> Result<()> {
        let add = |old: &OtherDisks| {
            let mut list = old.clone();
            list.shared.extend(disks.iter().map(|it| (it.spec.name.clone(), it.spec.id)));
            list.had_members |= has_members;
            list
        };
        self.change_other_disks(group, add).await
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

    pub(crate) fn end_memberships(&self, entry: &Entry) -> impl Iterator<Item = TxnOp> {
        let (keys, spec) = (self.keys(), &entry.spec);
        let in_group = spec.group.as_ref().map(|it| keys.membership(it, spec.id));
        let of_guest = entry.last_guest_ever().map(|it| keys.disk_of_guest(it, spec.id));
        in_group.into_iter().chain(of_guest).map(|key| TxnOp::delete(key, None))
    }
}
