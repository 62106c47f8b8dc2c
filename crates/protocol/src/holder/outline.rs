//! Outlining a stretch of a log. Each summary is read once, however many runs its segment has.

use std::ops::Range;
use std::rc::Rc;

use futures_util::{StreamExt, stream};
use tandem_log::outline::{Outline, Outlines};
use tandem_log::segment::Summary;
use tandem_log::{DiskId, Seq, Span};

use super::store::{SegmentId, Store};
use crate::Urgency;
use crate::limits::{MAX_INVENTORY_RUNS, OUTLINE_BYTES};
use crate::node::Node;

/// An answer is made from at most this many summaries.
const SEGMENTS_PER_OUTLINE: usize = 64;
const SUMMARIES_AT_ONCE: usize = 8;

/// Some runs of a log, in order, and the segment that they are in.
type RunsInSegment = (SegmentId, Vec<Range<Seq>>);

impl Store {
    /// The first readable runs within `seqs`, by segment. There are none unless the start is here.
    fn runs_to_outline(
        &self,
        disk: DiskId,
        seqs: Range<Seq>,
        passes_gaps: bool,
    ) -> Vec<RunsInSegment> {
        let (mut segments, mut reached) = (Vec::<RunsInSegment>::new(), seqs.start);
        if seqs.is_empty() || !self.has_record(disk, seqs.start) {
            return segments;
        }
        let runs = self.extents[&disk].runs.overlapping(&seqs).take(MAX_INVENTORY_RUNS);
        for (run, at) in runs.filter(|(_, at)| self.view.readable.has(at.segment.drive())) {
            let Some(run) = run.overlap(&seqs).filter(|it| passes_gaps || it.start == reached)
            else {
                break;
            };
            reached = run.end;
            match segments.iter().rposition(|(id, _)| *id == at.segment) {
                Some(place) => segments[place].1.push(run),
                None if segments.len() == SEGMENTS_PER_OUTLINE => break,
                None => segments.push((at.segment, vec![run])),
            }
        }
        segments
    }
}

impl Node {
    /// The outline of the records that `seqs` touches, from its start and as far as is convenient.
    pub async fn outline(
        self: &Rc<Self>,
        disk: DiskId,
        seqs: Range<Seq>,
        urgency: Urgency,
    ) -> Option<Outline> {
        let segments = self.holder.store.borrow().runs_to_outline(disk, seqs.clone(), false);
        self.outline_runs(disk, segments, urgency).await.unbroken(seqs)
    }

    /// The same, with the records that lie beyond gaps.
    pub async fn outlines(
        self: &Rc<Self>,
        disk: DiskId,
        seqs: Range<Seq>,
        urgency: Urgency,
    ) -> Outlines {
        let segments = self.holder.store.borrow().runs_to_outline(disk, seqs, true);
        self.outline_runs(disk, segments, urgency).await
    }

    /// A segment whose summary lacks one of its runs is verified before this returns.
    async fn outline_runs(
        self: &Rc<Self>,
        disk: DiskId,
        segments: Vec<RunsInSegment>,
        urgency: Urgency,
    ) -> Outlines {
        let read = async |(id, runs): RunsInSegment| {
            (id, self.summary_of(id, disk, runs[0].start, urgency).await, runs)
        };
        let mut reads = stream::iter(segments).map(read).buffered(SUMMARIES_AT_ONCE);
        let (mut summaries, mut bytes) = (Vec::new(), 0);
        while bytes < OUTLINE_BYTES
            && let Some((id, summary, runs)) = reads.next().await
        {
            let Some(summary) = summary else {
                summaries.push((id, Summary::new(disk), runs));
                break;
            };
            bytes += ((summary.records() + 2 * runs.len()) * size_of::<u64>()) as u64;
            summaries.push((id, summary, runs));
        }
        drop(reads);

        let geometry = self.geometry;
        let work = move || {
            let mut buffer = Vec::with_capacity(bytes as usize);
            let lacking = summaries.into_iter().find_map(|(id, summary, runs)| {
                (!summary.outline(runs, &geometry, &mut buffer)).then_some(id)
            });
            (Outlines(buffer.into()), lacking)
        };
        let (outlines, lacking) = self.compute(bytes, work).await;
        if let Some(segment) = lacking {
            self.verify(segment).await;
        }
        outlines
    }

    /// What a segment holds, from RAM, from its summary or, if that is damaged, from its records.
    /// The store has the disk's position `seq` in it.
    async fn summary_of(
        &self,
        id: SegmentId,
        disk: DiskId,
        seq: Seq,
        urgency: Urgency,
    ) -> Option<Summary> {
        let life = {
            let mut store = self.holder.store.borrow_mut();
            let segment = Some(store.segment(id)).filter(|segment| segment.disk == disk)?;
            if let Some(summary) = &segment.summary {
                return Some(Summary::clone(summary));
            }
            segment.life
        };
        let has_seq = |summary: &Summary| summary.runs.iter().any(|run| run.seqs.contains(&seq));
        let summary = match self.read_summary(id, self.usual_summary_bytes(), urgency).await {
            // If the drive has dropped the write of the summary, the label or an older one is there.
            Ok(Some(summary)) if summary.disk == disk && has_seq(&summary) => summary,
            _ => self.scan(id, disk, None).await.ok()?.intact,
        };
        (self.holder.store.borrow_mut().segment(id).life == life).then_some(summary)
    }
}
