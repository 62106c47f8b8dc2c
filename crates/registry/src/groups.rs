//! Finding a group's disks, and replacing their entries all at once.

use std::collections::BTreeSet;

use etcd_client::{Txn, TxnOp};
use tandem_protocol::{Entry, UNNAMED_GUESTS};

use crate::disks::{put_if_absent, unchanged};
use crate::keys::{disk_of, encode};
use crate::scan::NOW;
use crate::{Disk, Registry, Result};

/// etcd allows 128 operations in a transaction, and moving a disk takes two.
pub const MOST_DISKS_IN_GROUP: usize = 64;

impl Registry {
    /// The disks of a group. The cost follows their number, not the fleet's.
    pub async fn group(&self, group: &str) -> Result<Vec<Disk>> {
        self.listed_in(&self.keys().group(group), |it| it.spec.group.as_deref() == Some(group))
            .await
    }

    /// The disks that [name](Entry::last_guests) this group's guest, whether or not they are in it.
    pub async fn disks_of_guest(&self, group: &str) -> Result<Vec<Disk>> {
        self.listed_in(&self.keys().guest(group), |it| it.use_by(group).is_some()).await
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

    pub(crate) fn index_by_guest(&self, entry: &Entry) -> Vec<TxnOp> {
        let keys = entry.last_guests().map(|it| self.keys().disk_of_guest(it, entry.spec.id));
        keys.map(put_if_absent).collect()
    }

    /// The attached disks outside a group that name its guest, and have not been given to another group since.
    pub async fn disks_outside(&self, group: &str) -> Result<Vec<Entry>> {
        let named = self.disks_of_guest(group).await?.into_iter().map(|it| it.entry);
        let outside = named.filter(|it| it.spec.group.as_deref() != Some(group));
        Ok(outside.filter(|it| it.attachment.is_some() && !it.has_been_taken_from(group)).collect())
    }

    /// The attached disks that have had more guests than they name.
    pub async fn crowded_disks(&self) -> Result<Vec<Entry>> {
        self.disks_outside(UNNAMED_GUESTS).await
    }

    /// Notes that a group's guest no longer has a disk, unless that has been attached anew since `found`.
    pub async fn give_up(&self, group: &str, found: &Entry) -> Result<()> {
        self.change_last_guests(found, |it| it.forget_guest(group)).await
    }

    /// Stores a change to a disk's last guests, if it has the attachment of `found` and is not stopped. `change`
    /// returns whether it has made one.
    pub async fn change_last_guests(
        &self,
        found: &Entry,
        change: impl Fn(&mut Entry) -> bool,
    ) -> Result<()> {
        while let Some(disk) = Disk::from_stored(self.get(found.spec.id).await?)
            && disk.entry.attachment == found.attachment
            && disk.entry.why_stopped().is_none()
            && !self.swap_last_guests(disk, &change).await?
        {}
        Ok(())
    }

    /// Tries that once, and returns whether the entry has the change now. A stopped disk's does not change.
    pub async fn swap_last_guests(
        &self,
        disk: Disk,
        change: impl FnOnce(&mut Entry) -> bool,
    ) -> Result<bool> {
        let mut entry = disk.entry.clone();
        if !change(&mut entry) {
            return Ok(true);
        } else if entry.why_stopped().is_some()
            || self.compare_and_swap(disk.revision, &entry).await?.is_err()
        {
            return Ok(false);
        }
        for former in disk.entry.last_guests_ever() {
            if entry.use_by(former).is_none() {
                // That deletes the former guest's key, which nobody may read again.
                self.disks_of_guest(former).await?;
            }
        }
        Ok(true)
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
        let of_guests = entry.last_guests_ever().map(move |it| keys.disk_of_guest(it, spec.id));
        in_group.into_iter().chain(of_guests).map(|key| TxnOp::delete(key, None))
    }
}
