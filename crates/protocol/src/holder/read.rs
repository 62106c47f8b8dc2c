//! Reading records and summaries from flash. Nothing leaves here unverified.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use tandem_log::record::{Record, RecordMeta};
use tandem_log::segment::{NoSummary, Summary};
use tandem_log::{DiskId, Seq, Span};

use super::flash::FlashError;
use super::store::SegmentId;
use crate::limits::MAX_FETCH_BYTES;
use crate::node::Node;
use crate::{FlashOp, Urgency};

/// A batch of metadata ends with the run that passes this many records. Larger ones fall out of the
/// CPU's cache.
const METAS_PER_BATCH: usize = 512;

/// A survey of a segment was cut short, and says nothing of it.
pub(super) struct DeviceFailed;

impl Node {
    /// Reads whole flash sectors from a segment.
    pub(super) async fn read_segment(
        &self,
        id: SegmentId,
        bytes: Range<u64>,
        urgency: Urgency,
    ) -> Result<Bytes, FlashError> {
        let offset = self.flash_offset(id, bytes.start);
        let len = (bytes.end - bytes.start).next_multiple_of(self.geometry.sector_bytes);
        self.flash(urgency, FlashOp::Read { offset, len }).await
    }

    /// The same in the background, with `None` for bytes that the medium has lost.
    pub(super) async fn read_unless_damaged(
        &self,
        id: SegmentId,
        bytes: Range<u64>,
    ) -> Result<Option<Bytes>, DeviceFailed> {
        match self.read_segment(id, bytes, Urgency::Background).await {
            Err(FlashError::Device) => Err(DeviceFailed),
            Err(FlashError::Medium) => {
                self.doubt_segment(id);
                Ok(None)
            }
            Ok(bytes) => Ok(Some(bytes)),
        }
    }

    /// The records within `seqs`, from the one at its start to the end of that one's run, and
    /// their bytes in one buffer.
    pub async fn read_records(
        self: &Rc<Self>,
        disk: DiskId,
        seqs: Range<Seq>,
        urgency: Urgency,
    ) -> Option<(Vec<Record>, Bytes)> {
        let (run, at) = self.store.borrow().locate(disk, seqs.start)?;
        let offset = at.offset(seqs.start);
        let len = (run.start..run.end.min(seqs.end)).bytes();
        if len == 0 || !offset.is_multiple_of(self.geometry.sector_bytes) {
            return None;
        }
        let life = self.store.borrow_mut().segment(at.segment).life;
        let read =
            self.read_segment(at.segment, offset..offset + len.min(MAX_FETCH_BYTES), urgency);
        let bytes = match read.await {
            Err(FlashError::Device) => return None,
            read => read.unwrap_or_default(),
        };
        // What the segment holds now may be a guest's data, made to look like these records.
        if self.store.borrow_mut().segment(at.segment).life != life {
            return None;
        }
        let records = self.parse_run(disk, bytes.clone(), urgency).await;
        if let Some(last) = records.last().filter(|_| records[0].seqs().start == seqs.start) {
            let verified = bytes.slice(..(seqs.start..last.seqs().end).bytes() as usize);
            return Some((records, verified));
        }
        // Bad sectors can be slow to fail, so the reader goes on to another holder meanwhile.
        if self.store.borrow_mut().segment(at.segment).life == life {
            self.start_verifying(at.segment);
        }
        None
    }

    /// Verifies records as [`Record::parse_run`] does, on whichever thread has time.
    pub async fn parse_run(&self, disk: DiskId, bytes: Bytes, urgency: Urgency) -> Vec<Record> {
        self.compute(bytes.len() as u64, urgency, move || Record::parse_run(disk, &bytes)).await
    }

    /// Enough for a segment of 4 KiB writes.
    pub(super) fn usual_summary_bytes(&self) -> u64 {
        (self.geometry.segment_bytes / 512).next_multiple_of(self.geometry.sector_bytes)
    }

    /// The summary that flash has at the end of a segment, if it has an intact one.
    pub(super) async fn read_summary(
        &self,
        id: SegmentId,
        first_guess_bytes: u64,
    ) -> Result<Option<Summary>, DeviceFailed> {
        let end = self.geometry.segment_bytes;
        let mut len = first_guess_bytes;
        loop {
            let Some(tail) = self.read_unless_damaged(id, end - len..end).await? else {
                return Ok(None);
            };
            match Summary::decode(&tail, &self.geometry) {
                Err(NoSummary::Longer(needed)) if needed > len => len = needed,
                result => return Ok(result.ok()),
            }
        }
    }

    /// What a segment holds, from RAM, from its summary or, if that is damaged, from its records.
    async fn segment_metas(&self, id: SegmentId) -> Vec<RecordMeta> {
        let (disk, life) = {
            let mut store = self.store.borrow_mut();
            let segment = store.segment(id);
            if let Some(summary) = &segment.summary {
                return summary.metas(&self.geometry);
            }
            (segment.disk, segment.life)
        };
        let summary = match self.read_summary(id, self.usual_summary_bytes()).await {
            Ok(Some(summary)) if summary.disk == disk => Some(summary),
            _ => self.scan(id, disk, None).await.ok().map(|scan| scan.intact),
        };
        let unchanged = self.store.borrow_mut().segment(id).life == life;
        summary.filter(|_| unchanged).map_or_else(Vec::new, |it| it.metas(&self.geometry))
    }

    /// Metadata of consecutive records, from the first that starts within `seqs`.
    pub async fn metas(self: &Rc<Self>, disk: DiskId, mut seqs: Range<Seq>) -> Vec<RecordMeta> {
        let mut batch: Vec<RecordMeta> = Vec::new();
        while !seqs.is_empty() && batch.len() < METAS_PER_BATCH {
            let Some((run, at)) = self.store.borrow().locate(disk, seqs.start) else { break };
            let mut all = self.segment_metas(at.segment).await;
            if !all.is_sorted_by(|one, next| one.seqs.start < next.seqs.start) {
                all.sort_by_key(|meta| meta.seqs.start);
                all.dedup();
            }
            let (mut reached, limit) = (seqs.start, run.end.min(seqs.end));
            let from = all.partition_point(|meta| meta.seqs.end <= seqs.start);
            let follows = |meta: &&RecordMeta| {
                let follows = meta.seqs.start <= reached && reached < limit;
                reached = if follows { meta.seqs.end } else { reached };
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
