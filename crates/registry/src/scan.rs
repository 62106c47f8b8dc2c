//! Reading many entries as they were at one moment.

use std::collections::BTreeMap;

use etcd_client::{GetOptions, KeyValue, Txn, TxnOp};
use tandem_log::{DiskId, HostId};
use tandem_protocol::Stored;

use crate::disks::{absent, readable, stored, unchanged};
use crate::keys::{disk_of, reads_of, revision_of};
use crate::{Disk, Registry, Result};

/// Keeps an answer far below gRPC's limit of 4 MiB.
const PAGE_KEYS: i64 = 1000;
/// Half of the operations that etcd allows in a transaction.
pub(crate) const BATCH_KEYS: usize = 64;
/// As a revision to read at: the latest.
pub(crate) const NOW: i64 = 0;

impl Registry {
    /// Every disk.
    pub async fn disks(&self) -> Result<Vec<Disk>> {
        Ok(self.entries().await?.into_iter().filter(|disk| !disk.entry.removed).collect())
    }

    /// Every disk that concerns any of `hosts`. The cost follows their disks, not the fleet's.
    pub async fn scan(&self, hosts: &[HostId]) -> Result<Vec<Disk>> {
        let mut roles = BTreeMap::<DiskId, Vec<HostId>>::new();
        let mut moment = NOW;
        for &host in hosts {
            let (pairs, read_at) = self.read_folder(&self.keys().roles(host), moment).await?;
            moment = read_at;
            for disk in pairs.iter().filter_map(disk_of) {
                roles.entry(disk).or_default().push(host);
            }
        }
        let disks: Vec<_> = roles.keys().copied().collect();
        let (mut found, mut stale) = (Vec::new(), Vec::new());
        for (stored, hosts) in self.get_many(&disks, moment).await?.into_iter().zip(roles.values())
        {
            let Some(stored) = stored else { continue };
            let concerns = |host| stored.entry.as_ref().is_some_and(|entry| entry.concerns(host));
            let former = hosts.iter().filter(|host| !concerns(**host));
            stale.extend(
                former.map(|host| self.forget(self.keys().role(*host, stored.disk), &stored)),
            );
            if hosts.iter().copied().any(concerns) {
                found.extend(Disk::from_stored(stored));
            }
        }
        self.tidy(stale);
        Ok(found)
    }

    /// Removes a key of an index, unless the entry has changed and may need it again.
    pub(crate) fn forget(&self, key: String, seen: &Stored) -> TxnOp {
        let entry = self.keys().disk(seen.disk);
        let same =
            if seen.entry.is_some() { unchanged(&entry, seen.revision) } else { absent(&entry) };
        let delete = TxnOp::delete(key, None);
        TxnOp::txn(Txn::new().when([same]).and_then([delete]))
    }

    /// Nothing waits for this, and what it fails to remove the next scan finds again.
    pub(crate) fn tidy(&self, removals: Vec<TxnOp>) {
        let registry = self.clone();
        tokio::spawn(async move {
            for batch in removals.chunks(BATCH_KEYS) {
                registry.transact(Txn::new().and_then(batch)).await.ok()?;
            }
            Some(())
        });
    }

    /// The entries of `disks`, in the same order, with `None` for those that cannot be read.
    pub(crate) async fn get_many(
        &self,
        disks: &[DiskId],
        moment: i64,
    ) -> Result<Vec<Option<Stored>>> {
        let mut all = Vec::with_capacity(disks.len());
        for batch in disks.chunks(BATCH_KEYS) {
            let options = GetOptions::new().with_revision(moment);
            let read = |disk: &DiskId| TxnOp::get(self.keys().disk(*disk), Some(options.clone()));
            let reads: Vec<_> = batch.iter().map(read).collect();
            let response = self.transact(Txn::new().and_then(reads)).await?;
            let read_at = if moment == NOW { revision_of(response.header()) } else { moment };
            for (disk, found) in batch.iter().zip(reads_of(&response)) {
                all.push(readable(stored(*disk, found.as_ref(), read_at)));
            }
        }
        Ok(all)
    }

    /// Every key under `folder`, which ends in a slash, and the revision that they were read at.
    pub(crate) async fn read_folder(
        &self,
        folder: &str,
        mut moment: i64,
    ) -> Result<(Vec<KeyValue>, i64)> {
        // The character after the slash.
        let end = format!("{}0", folder.trim_end_matches('/'));
        let mut pairs: Vec<KeyValue> = Vec::new();
        loop {
            let start = pairs.last().map_or(folder.into(), |last| [last.key(), b"\0"].concat());
            let options = GetOptions::new().with_range(&*end).with_limit(PAGE_KEYS);
            let mut page = self.read(start, Some(options.with_revision(moment))).await?;
            if moment == NOW {
                moment = revision_of(page.header());
            }
            pairs.extend(page.take_kvs());
            if !page.more() {
                return Ok((pairs, moment));
            }
        }
    }
}
