//! Reading many entries as they were at one moment.

use std::collections::BTreeMap;

use etcd_client::{GetOptions, KeyValue, Txn, TxnOp};
use futures_util::{StreamExt, TryStreamExt, stream};
use tandem_log::{DiskId, HostId};
use tandem_protocol::Stored;
use tokio::task::spawn_blocking;

use crate::disks::{readable, stored};
use crate::keys::{disk_of, paired_reads_of, revision_of};
use crate::{Disk, Registry, Result};

/// Keeps an answer far below gRPC's limit of 4 MiB.
const PAGE_KEYS: i64 = 1000;
/// Leaves a small etcd some cores for its leases.
const PARTS_AT_ONCE: usize = 4;
/// Half of the operations that etcd allows in a transaction.
pub(crate) const BATCH_KEYS: usize = 64;
/// As a revision to read at: the latest.
pub(crate) const NOW: i64 = 0;

impl Registry {
    /// Every entry, tombstones included.
    pub async fn entries(&self) -> Result<Vec<Disk>> {
        let moment = self.revision().await?;
        let mut entries = self.entries_in(&self.keys().disks(), moment).await?;
        entries.extend(self.entries_in(&self.keys().moved_tombstones(), moment).await?);
        Ok(entries)
    }

    async fn revision(&self) -> Result<i64> {
        Ok(revision_of(self.read(self.keys().admission(), None).await?.header()))
    }

    /// Ids are random, so their first digit divides the work evenly among etcd's cores, and this machine's.
    async fn entries_in(&self, folder: &str, moment: i64) -> Result<Vec<Disk>> {
        let read_part = async |digit: u8| {
            let prefix = format!("{folder}{digit:x}");
            let (pairs, _) = self.read_folder(&prefix, moment).await?;
            let decode = move || pairs.iter().map(Disk::decode).collect::<Result<Vec<_>>>();
            spawn_blocking(decode).await.expect("decoding does not panic")
        };
        stream::iter(0..16).map(read_part).buffered(PARTS_AT_ONCE).try_concat().await
    }

    /// Every disk.
    pub async fn disks(&self) -> Result<Vec<Disk>> {
        let mut disks = self.entries_in(&self.keys().disks(), self.revision().await?).await?;
        disks.retain(|disk| !disk.entry.removed);
        Ok(disks)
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
        let delete = TxnOp::delete(key, None);
        TxnOp::txn(Txn::new().when(self.is_still(seen)).and_then([delete]))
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
        Ok(self.try_to_get_many(disks, moment).await?.into_iter().map(readable).collect())
    }

    pub(crate) async fn try_to_get_many(
        &self,
        disks: &[DiskId],
        moment: i64,
    ) -> Result<Vec<Result<Stored>>> {
        let mut all = Vec::with_capacity(disks.len());
        for batch in disks.chunks(BATCH_KEYS) {
            let reads =
                Vec::from_iter(batch.iter().flat_map(|it| self.read_either_place(*it, moment)));
            let response = self.transact(Txn::new().and_then(reads)).await?;
            let read_at = if moment == NOW { revision_of(response.header()) } else { moment };
            for (disk, found) in batch.iter().zip(paired_reads_of(&response)) {
                all.push(stored(*disk, found.as_ref(), read_at));
            }
        }
        Ok(all)
    }

    /// Every key that starts with `folder`, and the revision that they were read at.
    pub(crate) async fn read_folder(
        &self,
        folder: &str,
        mut moment: i64,
    ) -> Result<(Vec<KeyValue>, i64)> {
        let mut end = Vec::from(folder);
        end.last_mut().into_iter().for_each(|last| *last += 1);
        let mut pairs: Vec<KeyValue> = Vec::new();
        loop {
            let start = pairs.last().map_or(folder.into(), |last| [last.key(), b"\0"].concat());
            let options = GetOptions::new().with_range(end.clone()).with_limit(PAGE_KEYS);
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
