//! Asking holders for the log's records, and giving them records.

use std::ops::Range;
use std::time::Duration;

use tandem_log::outline::{Merge, Outline, Outlines};
use tandem_log::record::Record;
use tandem_log::{HostId, Seq};

use super::Protection;
use crate::Urgency;
use crate::calls::Answer;
use crate::limits::FETCH_TIMEOUT;
use crate::message::{HolderRequest, Reply};
use crate::owner::{Claim, FencedVolume};
use crate::task::OnDrop;

impl Protection {
    pub async fn ask(
        &self,
        claim: &Claim,
        host: HostId,
        urgency: Urgency,
        time_limit: Duration,
        request: HolderRequest,
    ) -> Option<Answer> {
        let _questioned = request.asks_for_copies().then(|| {
            self.questioned.borrow_mut().push(host);
            OnDrop(move || {
                let mut hosts = self.questioned.borrow_mut();
                let at = hosts.iter().position(|it| *it == host).expect("it was added above");
                hosts.swap_remove(at);
            })
        });
        claim.disk().ask_holder(host, claim.epoch(), urgency, time_limit, request).await
    }

    /// Log records within `seqs`, from the one at its start, from any holder that has that one.
    pub async fn fetch(
        &self,
        claim: &Claim,
        volume: &FencedVolume,
        seqs: Range<Seq>,
        urgency: Urgency,
    ) -> Vec<Record> {
        for host in self.sources(claim, seqs.start) {
            let records = self.fetch_from(claim, host, seqs.clone(), urgency, FETCH_TIMEOUT).await;
            if !records.is_empty() {
                return records;
            }
        }
        volume.fetch_from_journal(claim, seqs).await
    }

    async fn fetch_from(
        &self,
        claim: &Claim,
        host: HostId,
        seqs: Range<Seq>,
        urgency: Urgency,
        time_limit: Duration,
    ) -> Vec<Record> {
        if host == claim.node().me.host {
            return claim
                .node()
                .read_records(claim.disk().id, seqs, urgency)
                .await
                .unwrap_or_default()
                .0;
        }
        let start = seqs.start;
        let answer = self.ask(claim, host, urgency, time_limit, HolderRequest::Fetch(seqs)).await;
        let Some(Answer { reply: Reply::Bytes(bytes), .. }) = answer else { return Vec::new() };
        let records = Record::parse_run(claim.disk().id, &bytes);
        if records.first().is_some_and(|first| first.seqs().start == start) {
            records
        } else {
            Vec::new()
        }
    }

    /// The outlines of a span in order, up to the first record that no holder gives. A holder is asked
    /// only for a record that the earlier answers lack.
    pub async fn fetch_outlines(
        &self,
        claim: &Claim,
        span: Range<Seq>,
        urgency: Urgency,
    ) -> Vec<Outline> {
        let mut merge = Merge::new(span);
        while let Some(missing) = merge.missing()
            && let Some(outlines) = self.outlines_from_one_holder(claim, missing, urgency).await
        {
            merge.add(outlines);
        }
        merge.finish()
    }

    /// What a holder has of `seqs`, in any order. One of them has its start.
    async fn outlines_from_one_holder(
        &self,
        claim: &Claim,
        seqs: Range<Seq>,
        urgency: Urgency,
    ) -> Option<Vec<Outline>> {
        let has_start = |outline: &Outline| {
            outline.seqs.contains(&seqs.start)
                && claim.metas(outline).next().is_some_and(|it| it.seqs.contains(&seqs.start))
        };
        for host in self.sources(claim, seqs.start) {
            let request = HolderRequest::outlines(seqs.clone());
            let answer = self.ask(claim, host, urgency, FETCH_TIMEOUT, request).await;
            let outlines = match answer.map(|it| it.reply) {
                Some(Reply::Bytes(bytes)) => Outlines(bytes).collect(),
                Some(Reply::Outline(outline)) => vec![outline],
                _ => continue,
            };
            if outlines.iter().any(has_start) {
                return Some(outlines);
            }
        }
        None
    }

    /// Gives consecutive records to a holder. Returns whether they are durable there.
    pub async fn put(&self, claim: &Claim, host: HostId, records: &[Record]) -> bool {
        let (Some(first), Some(last)) = (records.first(), records.last()) else { return true };
        let request = HolderRequest::Put(Record::join(records));
        let answer = self.ask(claim, host, Urgency::Background, FETCH_TIMEOUT, request).await;
        let Some(Answer { reply: Reply::Done, from, health }) = answer else { return false };
        self.replica_map.add(from, health, first.seqs().start..last.seqs().end);
        true
    }
}
