//! Replacing entries by compare-and-swap, one at a time or several in one write.

use std::collections::BTreeSet;

use etcd_client::{Compare, KeyValue, Txn, TxnOp, TxnOpResponse};
use tandem_log::{DiskId, HostId};
use tandem_protocol::{Entry, Era, Haste, RegistryConnection, Revision, Stored};
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::cluster::open_era;
use crate::disks::{stored, unchanged};
use crate::keys::{decode, encode, reads_of, revision_of};
use crate::scan::NOW;
use crate::{Error, Registry, Result};

/// The revision of the new entry, or else the entry as it is.
type Outcome = std::result::Result<Revision, Stored>;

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
        writes.extend(self.index_by_guest(entry));
        let swap = self.swap(expected, entry, writes);
        self.send(None, entry.era, vec![(entry.spec.id, swap)]).await?.remove(0)
    }

    /// The same for a host, over one connection or not at all. It may share a write with other disks' swaps.
    pub(crate) async fn swap_over(
        &self,
        over: RegistryConnection,
        expected: Revision,
        entry: &Entry,
        new_hosts: BTreeSet<HostId>,
        haste: Haste,
    ) -> Result<Outcome> {
        let swap = self.swap(expected, entry, self.add_roles(entry.spec.id, new_hosts));
        let (answer, answered) = oneshot::channel();
        let (line, waiting) = ((over, entry.era), Waiting { swap, answer });
        if self.queues().push(line, entry.spec.id, haste, waiting) {
            tokio::spawn(self.clone().send_queued(over, entry.era));
        }
        answered.await.map_err(|_| Error::Unavailable("the client has stopped".into()))?
    }

    /// Sends what waits in a queue, one write at a time, until it is empty.
    async fn send_queued(self, over: RegistryConnection, era: Era) {
        loop {
            let pause = self.queues().pause_before_next((over, era), Instant::now());
            let Some((pause, cut_short)) = pause else { return };
            if !pause.is_zero() {
                let _ = timeout(pause, cut_short).await;
            }
            let batch = self.queues().take_next((over, era), Instant::now());
            let (swaps, mut answers): (Vec<_>, Vec<_>) =
                batch.into_iter().map(|(disk, it)| ((disk, it.swap), it.answer)).unzip();
            if swaps.is_empty() {
                continue;
            }
            let outcomes = self.send(Some(over), era, swaps).await.unwrap_or_else(|error| {
                // The rest would fare no better, and their owners should hear of that soon.
                answers.extend(self.queues().take_all((over, era)).map(|it| it.answer));
                vec![Err(error); answers.len()]
            });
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
