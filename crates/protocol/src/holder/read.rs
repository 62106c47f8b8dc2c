//! Reading records and summaries from flash. Nothing leaves here unverified.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use tandem_log::record::{Outline, Record};
use tandem_log::segment::{NoSummary, Summary};
use tandem_log::{DiskId, Seq, Span};

use super::store::SegmentId;
use crate::node::Node;
use crate::{FlashOp, Urgency};

const MAX_READ_BYTES: u64 = 256 << 10;
/// A batch of outlines ends with the run that passes this many. Larger ones fall out of the CPU's cache.
const OUTLINES_PER_BATCH: usize = 512;

impl Node {
    /// Reads whole flash sectors from a segment.
    pub(super) async fn read_segment(
        &self,
        id: SegmentId,
        bytes: Range<u64>,
        urgency: Urgency,
    ) -> Option<Bytes> {
        let offset = self.flash_offset(id, bytes.start);
        let len = (bytes.end - bytes.start).next_multiple_of(self.geometry.sector_bytes);
        self.flash(urgency, FlashOp::Read { offset, len }).await.ok()
    }

    /// The records within `seqs`, from the one at its start to the end of that one's run.
    pub async fn read_records(
        self: &Rc<Self>,
        disk: DiskId,
        seqs: Range<Seq>,
        urgency: Urgency,
    ) -> Vec<Record> {
        // A second try, after a segment's damage has been mapped, finds a second copy.
        for _ in 0..2 {
            let Some((run, at)) = self.store.borrow().locate(disk, seqs.start) else { break };
            let offset = at.offset(seqs.start);
            let len = (run.start..run.end.min(seqs.end)).bytes();
            if len == 0 || !offset.is_multiple_of(self.geometry.sector_bytes) {
                break;
            }
            let life = {
                let mut store = self.store.borrow_mut();
                let segment = store.segment(at.segment);
                segment.hits = segment.hits.saturating_add(u16::from(urgency == Urgency::Guest));
                segment.life
            };
            let bytes = offset..offset + len.min(MAX_READ_BYTES);
            let read = self.read_segment(at.segment, bytes, urgency).await;
            let records = Record::parse_run(disk, &read.unwrap_or_default());
            if records.first().is_some_and(|first| first.seqs().start == seqs.start) {
                return records;
            }
            if self.store.borrow_mut().segment(at.segment).life == life {
                self.verify(at.segment).await;
            }
        }
        Vec::new()
    }

    /// Enough for a segment of 4 KiB writes.
    pub(super) fn usual_summary_bytes(&self) -> u64 {
        (self.geometry.segment_bytes / 512).next_multiple_of(self.geometry.sector_bytes)
    }

    /// The summary that flash has at the end of a segment.
    pub(super) async fn read_summary(
        &self,
        id: SegmentId,
        first_guess_bytes: u64,
    ) -> Option<Summary> {
        let end = self.geometry.segment_bytes;
        let mut len = first_guess_bytes;
        loop {
            let tail = self.read_segment(id, end - len..end, Urgency::Background).await?;
            match Summary::decode(&tail, &self.geometry) {
                Err(NoSummary::Longer(needed)) if needed > len => len = needed,
                result => return result.ok(),
            }
        }
    }

    /// What a segment holds, from RAM, from its summary or, if that is damaged, from its records.
    async fn segment_outlines(&self, id: SegmentId) -> Vec<Outline> {
        let (disk, life) = {
            let mut store = self.store.borrow_mut();
            let segment = store.segment(id);
            if let Some(summary) = &segment.summary {
                return summary.outlines(&self.geometry);
            }
            (segment.disk, segment.life)
        };
        let summary = match self.read_summary(id, self.usual_summary_bytes()).await {
            Some(summary) if summary.disk == disk => summary,
            _ => {
                self.scan(id, Some(disk), None).await.summary.unwrap_or_else(|| Summary::new(disk))
            }
        };
        let unchanged = self.store.borrow_mut().segment(id).life == life;
        if unchanged { summary.outlines(&self.geometry) } else { Vec::new() }
    }

    /// Outlines of consecutive records, from the first that starts within `seqs`.
    pub async fn outlines(self: &Rc<Self>, disk: DiskId, mut seqs: Range<Seq>) -> Vec<Outline> {
        let mut batch: Vec<Outline> = Vec::new();
        while !seqs.is_empty() && batch.len() < OUTLINES_PER_BATCH {
            let Some((run, at)) = self.store.borrow().locate(disk, seqs.start) else { break };
            let mut all = self.segment_outlines(at.segment).await;
            if !all.is_sorted_by(|one, next| one.seqs.start < next.seqs.start) {
                all.sort_by_key(|outline| outline.seqs.start);
                all.dedup();
            }
            let (mut reached, limit) = (seqs.start, run.end.min(seqs.end));
            let from = all.partition_point(|outline| outline.seqs.end <= seqs.start);
            let follows = |outline: &&Outline| {
                let follows = outline.seqs.start <= reached && reached < limit;
                reached = if follows { outline.seqs.end } else { reached };
                follows
            };
            let found = &all[from..from + all[from..].iter().take_while(follows).count()];
            batch.extend_from_slice(
                &found[found.partition_point(|it| it.seqs.start < seqs.start)..],
            );
            if reached == seqs.start {
                self.verify(at.segment).await;
                break;
            }
            seqs.start = reached;
        }
        batch
    }
}
