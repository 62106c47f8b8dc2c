//! Replacing entries by compare-and-swap, one at a time or several in one write.

use std::collections::BTreeMap;
use std::time::Duration;

use etcd_client::{Txn, TxnOp, TxnOpResponse, TxnResponse};
use futures_util::future::join_all;
use tandem_log::DiskId;
use tandem_protocol::{Entry, RegistryConnection, Revision, Stored};
use tokio::sync::oneshot;
use tokio::time::sleep;

use crate::cluster::open_era;
use crate::disks::{present, stored, unchanged};
use crate::keys::{decode, encode, reads_of, revision_of};
use crate::{Error, Registry, Result};

/// A host's shards send their disks' progress at the same moment, or nearly.
const GATHERING: Duration = Duration::from_millis(10);
/// etcd allows 128 operations for a transaction and the largest one in it together. A swap has one
/// for each of its disk's hosts.
const SWAPS_IN_A_WRITE: usize = 16;

/// The revision of the new entry, or else the entry as it is.
type Outcome = std::result::Result<Revision, Stored>;

/// The swaps that wait to be sent together. etcd refuses a transaction that could write a key twice.
pub(crate) type Batches = BTreeMap<RegistryConnection, BTreeMap<DiskId, Waiting>>;

pub(crate) struct Waiting {
    swap: Txn,
    /// Gets the swap's response, and etcd's revision after the write.
    answer: oneshot::Sender<(TxnResponse, i64)>,
}

impl Registry {
    /// Replaces an entry if it is still at `expected`, or else returns it as it is. A client
    /// that has joined is refused unless etcd has its run under its host's name.
    pub async fn compare_and_swap(&self, expected: Revision, entry: &Entry) -> Result<Outcome> {
        // Only commands change what a disk is looked up by.
        self.swap_alone(None, self.swap(expected, entry, self.index(&entry.spec)), entry).await
    }

    /// The same for a host, over one connection or not at all.
    pub(crate) async fn swap_over(
        &self,
        over: RegistryConnection,
        expected: Revision,
        entry: &Entry,
        is_routine: bool,
    ) -> Result<Outcome> {
        let swap = self.swap(expected, entry, Vec::new());
        if !is_routine {
            return self.swap_alone(Some(over), swap, entry).await;
        }
        let (answer, answered) = oneshot::channel();
        let begin_batch = || {
            tokio::spawn(self.clone().send_batch(over));
            BTreeMap::new()
        };
        let (disk, waiting) = (entry.spec.id, Waiting { swap, answer });
        self.batches().entry(over).or_insert_with(begin_batch).insert(disk, waiting);
        let failed = |_| Error::Unavailable("a write of several entries failed".into());
        let (response, now) = answered.await.map_err(failed)?;
        self.outcome(disk, &response, now)
    }

    async fn swap_alone(
        &self,
        over: Option<RegistryConnection>,
        swap: Txn,
        entry: &Entry,
    ) -> Result<Outcome> {
        let response = self.transact_over(over, swap).await?;
        self.outcome(entry.spec.id, &response, revision_of(response.header()))
    }

    /// Each swap keeps its own conditions, so one that fails holds up no other.
    async fn send_batch(self, over: RegistryConnection) {
        sleep(GATHERING).await;
        let batch = self.batches().remove(&over).unwrap_or_default();
        let (mut waiting, mut writes) = (batch.into_values(), Vec::new());
        while waiting.len() > 0 {
            writes
                .push(self.send_together(over, waiting.by_ref().take(SWAPS_IN_A_WRITE).collect()));
        }
        join_all(writes).await;
    }

    async fn send_together(&self, over: RegistryConnection, waiting: Vec<Waiting>) {
        let (swaps, answers): (Vec<_>, Vec<_>) =
            waiting.into_iter().map(|it| (TxnOp::txn(it.swap), it.answer)).unzip();
        let whole = match self.transact_over(Some(over), Txn::new().and_then(swaps)).await {
            Ok(whole) => whole,
            Err(error) => return tracing::debug!(%error),
        };
        for (part, answer) in whole.op_responses().into_iter().zip(answers) {
            if let TxnOpResponse::Txn(response) = part {
                answer.send((response, revision_of(whole.header()))).ok();
            }
        }
    }

    fn swap(&self, expected: Revision, entry: &Entry, mut writes: Vec<TxnOp>) -> Txn {
        let key = self.keys().disk(entry.spec.id);
        writes.push(TxnOp::put(&*key, encode(entry), None));
        writes.extend(self.add_roles(entry));
        // To etcd a missing key is at revision 0, and a compare-and-swap must not bring a removed
        // disk back.
        let exists = present(&key);
        let mut conditions = vec![exists, unchanged(&key, expected), self.is_open_in(entry.era)];
        conditions.extend(self.is_own_cluster());
        let mut reads = vec![TxnOp::get(key, None), TxnOp::get(self.keys().admission(), None)];
        if let Some(registration) = self.registration().clone() {
            conditions.push(registration.is_latest(self));
            reads.push(TxnOp::get(self.keys().run(registration.host), None));
            reads.push(TxnOp::get(self.keys().replaced_run(registration.host), None));
        }
        Txn::new().when(conditions).and_then(writes).or_else(reads)
    }

    fn outcome(&self, disk: DiskId, response: &TxnResponse, now: i64) -> Result<Outcome> {
        if response.succeeded() {
            return Ok(Ok(Revision(now.cast_unsigned())));
        }
        let mut found = reads_of(response);
        let [current, admission, latest_run, replaced_run] =
            [(); 4].map(|()| found.next().flatten());
        open_era(admission.as_ref().map(decode).transpose()?)?;
        if let Some(registration) = self.registration().clone() {
            registration.check(self, latest_run.as_ref(), replaced_run.as_ref())?;
        }
        Ok(Err(stored(disk, current.as_ref(), now)?))
    }
}
