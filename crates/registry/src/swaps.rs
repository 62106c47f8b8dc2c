//! Replacing entries by compare-and-swap, one at a time or several in one write.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use etcd_client::{Compare, KeyValue, Txn, TxnOp, TxnOpResponse};
use tandem_log::{DiskId, HostId};
use tandem_protocol::{Entry, Era, RegistryConnection, Revision, Stored};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::cluster::open_era;
use crate::disks::{stored, unchanged};
use crate::keys::{decode, encode, reads_of, revision_of};
use crate::scan::{BATCH_KEYS, NOW};
use crate::{Error, Registry, Result};

/// A host's shards send their disks' progress at the same moment, or nearly.
const GATHERING: Duration = Duration::from_millis(10);

/// The revision of the new entry, or else the entry as it is.
type Outcome = std::result::Result<Revision, Stored>;

/// The swaps that wait to be sent together. etcd refuses a transaction that could write a key twice.
pub(crate) type Batches = BTreeMap<(RegistryConnection, Era), BTreeMap<DiskId, Waiting>>;

/// One disk's part of a write. If its condition fails, that holds up no other's.
struct Swap {
    condition: Compare,
    writes: Vec<TxnOp>,
}

pub(crate) struct Waiting {
    swap: Swap,
    answer: oneshot::Sender<Result<Outcome>>,
}

impl Registry {
    /// Replaces an entry if it is still at `expected`, or else returns it as it is. A client
    /// that has joined is refused unless etcd has its run under its host's name.
    pub async fn compare_and_swap(&self, expected: Revision, entry: &Entry) -> Result<Outcome> {
        let mut writes = self.add_roles(entry.spec.id, entry.hosts().collect());
        // Only commands change what a disk is looked up by.
        writes.extend(self.index(&entry.spec));
        self.swap_alone(None, self.swap(expected, entry, writes), entry).await
    }

    /// The same for a host, over one connection or not at all.
    pub(crate) async fn swap_over(
        &self,
        over: RegistryConnection,
        expected: Revision,
        entry: &Entry,
        new_hosts: BTreeSet<HostId>,
        is_routine: bool,
    ) -> Result<Outcome> {
        let swap = self.swap(expected, entry, self.add_roles(entry.spec.id, new_hosts));
        if !is_routine {
            return self.swap_alone(Some(over), swap, entry).await;
        }
        let (answer, answered) = oneshot::channel();
        let begin_batch = || {
            tokio::spawn(self.clone().send_batch(over, entry.era));
            BTreeMap::new()
        };
        let (disk, waiting) = (entry.spec.id, Waiting { swap, answer });
        self.batches().entry((over, entry.era)).or_insert_with(begin_batch).insert(disk, waiting);
        answered.await.map_err(|_| Error::Unavailable("a later swap took its place".into()))?
    }

    async fn swap_alone(
        &self,
        over: Option<RegistryConnection>,
        swap: Swap,
        entry: &Entry,
    ) -> Result<Outcome> {
        self.send(over, entry.era, vec![(entry.spec.id, swap)]).await?.remove(0)
    }

    async fn send_batch(self, over: RegistryConnection, era: Era) {
        sleep(GATHERING).await;
        let mut batch = self.batches().remove(&(over, era)).unwrap_or_default().into_iter();
        while batch.len() > 0 {
            let some = batch.by_ref().take(BATCH_KEYS);
            let (swaps, answers): (_, Vec<_>) =
                some.map(|(disk, it)| ((disk, it.swap), it.answer)).unzip();
            let outcomes = self.send(Some(over), era, swaps).await;
            let outcomes = outcomes.unwrap_or_else(|error| vec![Err(error); answers.len()]);
            answers.into_iter().zip(outcomes).for_each(|(answer, it)| drop(answer.send(it)));
        }
    }

    fn swap(&self, expected: Revision, entry: &Entry, mut writes: Vec<TxnOp>) -> Swap {
        let key = self.keys().disk(entry.spec.id);
        writes.push(TxnOp::put(&*key, encode(entry), None));
        // To etcd a missing key is at revision 0, and a swap must not bring a removed disk back. No key is at 1.
        let condition = unchanged(&key, expected.max(Revision(1)));
        Swap { condition, writes }
    }

    /// Makes one write of these swaps, and returns what came of each.
    async fn send(
        &self,
        over: Option<RegistryConnection>,
        era: Era,
        swaps: Vec<(DiskId, Swap)>,
    ) -> Result<Vec<Result<Outcome>>> {
        let disks = Vec::from_iter(swaps.iter().map(|(disk, _)| *disk));
        let (mut conditions, mut parts) = (vec![self.is_open_in(era)], Vec::new());
        let is_alone = disks.len() == 1;
        for (disk, Swap { condition, writes }) in swaps {
            if is_alone {
                conditions.push(condition);
                parts.extend(writes);
            } else {
                let swap = Txn::new().when([condition]).and_then(writes);
                parts.push(TxnOp::txn(swap.or_else(self.read_either_place(disk, NOW))));
            }
        }
        // etcd holds a write to its quota only if it has a put that is not nested.
        parts.extend((!is_alone).then(|| TxnOp::put(self.keys().last_batch(), [], None)));
        conditions.extend(self.is_own_cluster());
        let mut keys = Vec::from_iter(disks.iter().map(|disk| self.keys().disk(*disk)));
        keys.push(self.keys().admission());
        let registration = self.registration().clone();
        if let Some(registration) = &registration {
            conditions.push(registration.is_latest(self));
            keys.extend([
                self.keys().run(registration.host),
                self.keys().replaced_run(registration.host),
            ]);
        }
        let reads = Vec::from_iter(keys.into_iter().map(|key| TxnOp::get(key, None)));
        let write = Txn::new().when(conditions).and_then(parts).or_else(reads);
        let response = self.transact_over(over, write).await?;
        let now = revision_of(response.header());
        let refused = |disk, found: Option<KeyValue>| stored(disk, found.as_ref(), now).map(Err);
        let swapped = || Ok(Ok(Revision(now.cast_unsigned())));
        if response.succeeded() && is_alone {
            return Ok(vec![swapped()]);
        } else if response.succeeded() {
            let outcome = |(disk, part)| match part {
                TxnOpResponse::Txn(it) if it.succeeded() => swapped(),
                TxnOpResponse::Txn(it) => refused(disk, reads_of(&it).flatten().next()),
                _ => Err(Error::Unavailable("it answered another request".into())),
            };
            return Ok(disks.into_iter().zip(response.op_responses()).map(outcome).collect());
        }
        let mut found = reads_of(&response);
        let outcomes =
            disks.into_iter().map(|disk| refused(disk, found.next().flatten())).collect();
        let [admission, latest_run, replaced_run] = [(); 3].map(|()| found.next().flatten());
        open_era(admission.as_ref().map(decode).transpose()?)?;
        if let Some(registration) = registration {
            registration.check(self, latest_run.as_ref(), replaced_run.as_ref())?;
        }
        Ok(outcomes)
    }
}
