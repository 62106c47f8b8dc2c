//! Copying old records from one holder straight to another.
//!
//! The owner only says what goes where, so a large disk is repaired at the rate of several hosts.
//! Each host limits the rate at which it sends and takes in copies, over all disks. A host at its
//! limit answers at once and says how long to pause, so that it is never mistaken for a dead one.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_util::future::join;
use tandem_log::record::Record;
use tandem_log::{DiskId, HostId, Seq, Span};

use crate::disk::Disk;
use crate::limits::{COPY_CHUNK_SECTORS, COPY_SLICE, LEND_TIMEOUT};
use crate::message::{Reply, Request};
use crate::node::Node;
use crate::pace::Pacer;
use crate::{Time, Urgency};

/// Bounds the pause that a peer may ask for between two copies.
pub const MAX_PAUSE: Duration = Duration::from_secs(30);
/// Copies that only make reads local, and protect nothing, get this fraction of the repair rate.
const OPTIONAL_SHARE: f64 = 0.25;

#[derive(Default)]
pub struct CopyPace {
    lent: Pacer,
    taken: Pacer,
}

impl Node {
    /// Accounts for a copy that this host takes in, and returns when it may take the next.
    pub fn pace_copy(&self, bytes: u64, needed: bool) -> Time {
        let share = if needed { 1.0 } else { OPTIONAL_SHARE };
        let rate = self.tuning.get().repair_bytes_per_second as f64 * share;
        self.shard.common().copy_pace.lock().taken.charge(self.now(), bytes, rate)
    }

    /// Reads records for a holder that is copying them. The seal does not apply: a position always
    /// means the same bytes, and sending them promises nothing to any owner.
    pub async fn lend(self: &Rc<Self>, disk: DiskId, seqs: Range<Seq>) -> Reply {
        let (_, records) =
            self.read_records(disk, seqs, Urgency::Background).await.unwrap_or_default();
        let rate = self.tuning.get().repair_bytes_per_second as f64;
        let pace = self.shard.common().copy_pace.lock();
        let pause = pace.lent.charge(self.now(), records.len() as u64, rate) - self.now();
        Reply::Lent { records, pause }
    }
}

impl Disk {
    /// Copies as much of `seqs` from another holder as it can in `COPY_SLICE`. Each chunk is
    /// fetched while the one before is being written.
    pub(super) async fn copy_from(
        &self,
        lender: HostId,
        seqs: Range<Seq>,
        needed: bool,
    ) -> Option<Reply> {
        let node = &self.node;
        if lender == node.me.host || seqs.is_empty() {
            return None;
        }
        let (end, mut resume) = (node.now() + COPY_SLICE, node.now());
        let (mut until, mut records) = (seqs.start, Vec::<Record>::new());
        loop {
            let next = records.last().map_or(until, |last| last.seqs().end);
            let borrow = async {
                if next >= seqs.end || resume.max(node.now()) > end {
                    return None;
                }
                node.clock.sleep_until(resume).await;
                self.borrow(lender, next..seqs.end.min(next + COPY_CHUNK_SECTORS), needed).await
            };
            let (borrowed, stored) = join(borrow, node.put(self.id, &records)).await;
            until = if stored { next } else { until };
            let Some(borrowed) = borrowed.filter(|_| stored) else { break };
            (records, resume) = borrowed;
        }
        // The first chunks may have been found damaged since, so check that all are still here.
        let intact = until > seqs.start && node.has_copy(self.id, &(seqs.start..until));
        intact.then_some(Reply::Copied { until, pause: resume - node.now() })
    }

    /// Fetches and verifies records from the start of `seqs`. Returns them, and when to ask for
    /// more.
    async fn borrow(
        &self,
        lender: HostId,
        seqs: Range<Seq>,
        needed: bool,
    ) -> Option<(Vec<Record>, Time)> {
        let (node, start) = (&self.node, seqs.start);
        let answer =
            node.call(lender, Urgency::Background, LEND_TIMEOUT, self.id, Request::Lend(seqs));
        let Reply::Lent { records, pause } = answer.await?.reply else { return None };
        let records = node.parse_run(self.id, records, Urgency::Background).await;
        let seqs = records.first()?.seqs().start..records.last()?.seqs().end;
        let resume = node.pace_copy(seqs.bytes(), needed).max(node.now() + pause.min(MAX_PAUSE));
        let sound = seqs.start == start && records.iter().all(|record| self.fits(record));
        sound.then_some((records, resume))
    }
}
