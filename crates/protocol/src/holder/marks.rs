//! Telling a segment that was never used from one that has been erased.
//!
//! Formatting puts a *mark* in both ends of every segment, and whatever a host writes there later
//! says whose the segment is. So a segment with zeros at both ends has been erased, and may have held
//! any disk's newest records. The same goes for one that is noise from end to end. A power cut cannot
//! do that, because a host writes one end only while the other is whole.
//!
//! Flash from 0.3.0, and flash that has just been given a new id, has zeros in many unused segments.
//! Those are marked here while the host runs. Only starts after that take zeros for an erasure.

use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use tandem_log::segment::{Summary, UNUSED_MARK, is_an_end, is_blank};
use tandem_log::{DiskId, SECTOR_BYTES, Seq};

use super::read::DeviceFailed;
use super::recovery::SCAN_STEP_BYTES;
use super::store::SegmentId;
use crate::node::Node;
use crate::rules::{Rule, holds};
use crate::{Action, DriveIndex, FlashOp, Urgency};

/// The wait before another look at the segments that a writer or a test had taken.
const LOOK_AGAIN_AFTER: Duration = Duration::from_secs(1);

/// A segment in which a start has found no records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Vacancy {
    /// It has none that ever counted.
    Empty,
    /// It is taken for empty, and needs its marks.
    Unmarked,
    /// It may have had some.
    Unknown,
}

impl Node {
    /// Judges a segment of which neither end names a disk. `head` is its first sector, if that can be read.
    pub(super) async fn judge_vacancy(
        &self,
        id: SegmentId,
        head: Option<Bytes>,
    ) -> Result<Vacancy, DeviceFailed> {
        let is_marked =
            self.holder.drive(id.drive()).config.is_marked && holds(Rule::ErasedIsNotEmpty);
        match &head {
            Some(head) if head.starts_with(&UNUSED_MARK) => return Ok(Vacancy::Empty),
            Some(head) if !is_marked && is_blank(head) => return Ok(Vacancy::Unmarked),
            _ => {}
        }
        // No record counts before a label has replaced what the last sector had.
        let tail = self.read_end(id, self.label_offset()).await?;
        Ok(match (head, tail) {
            (_, Some(tail)) if tail.ends_with(&UNUSED_MARK) => Vacancy::Empty,
            (head, Some(tail)) if !is_marked && (head.is_some() || is_blank(&tail)) => {
                Vacancy::Unmarked
            }
            (Some(head), Some(tail)) if is_blank(&head) && is_blank(&tail) => Vacancy::Unknown,
            // Heavy rot takes both ends of some idle segments too, and must not stop a disk.
            (Some(_), Some(_)) if !self.is_all_noise(id).await? => Vacancy::Empty,
            _ => Vacancy::Unknown,
        })
    }

    /// Whether a segment has no header, no summary and no unused space left.
    async fn is_all_noise(&self, id: SegmentId) -> Result<bool, DeviceFailed> {
        let size = self.geometry.segment_bytes;
        for start in (0..size).step_by(SCAN_STEP_BYTES as usize) {
            let bytes = start..size.min(start + SCAN_STEP_BYTES);
            let part = self.read_unless_damaged(id, bytes, Urgency::Background).await?;
            let part = part.unwrap_or_default();
            if part.chunks(SECTOR_BYTES as usize).any(|it| is_blank(it) || is_an_end(it)) {
                return Ok(false);
            }
        }
        Ok(true)
    }

    pub(super) fn label_offset(&self) -> u64 {
        self.geometry.segment_bytes - self.geometry.sector_bytes
    }

    async fn read_end(&self, id: SegmentId, offset: u64) -> Result<Option<Bytes>, DeviceFailed> {
        let bytes = offset..offset + self.geometry.sector_bytes;
        self.read_unless_damaged(id, bytes, Urgency::Background).await
    }

    /// Marks a segment that is still in the pool. Returns whether it has its marks now, or
    /// something in their place.
    async fn ensure_marked(&self, id: SegmentId) -> bool {
        self.changed.until(|| self.drive_view().writable.has(id.drive())).await;
        let pool = &self.shard.drive(id.drive()).pool;
        if !pool.lock().take_unmarked(id) {
            return self.has_an_end(id).await;
        }
        let head = self.write_mark(id, 0).await;
        let tail = self.write_mark(id, self.label_offset()).await;
        if head && tail {
            pool.lock().give(id);
        } else {
            // A failed write may still land, so no other shard must get the segment. Its test marks it.
            self.holder.store.borrow_mut().quarantine(id);
        }
        head || tail
    }

    /// Makes a segment that has records pass for unused, so that no start holds them again. The
    /// summary goes first, since without the
    /// first record it would be a sign of damage.
    pub(super) async fn mark_unused(&self, id: SegmentId) -> bool {
        self.write_mark(id, self.label_offset()).await && self.write_mark(id, 0).await
    }

    /// The label of a segment that is being written, but not with any disk's log. A start reads such a segment
    /// through, and so doubts it if a power cut has left a sector unreadable. A later log could otherwise end just
    /// before that sector, which would pass for its last record.
    pub(super) fn scratch_label(&self) -> Bytes {
        match holds(Rule::FindTornFills) {
            true => Summary::label(DiskId::default(), Some(Seq(1))).encode(&self.geometry),
            false => self.mark_sector(),
        }
    }

    fn mark_sector(&self) -> Bytes {
        UNUSED_MARK.repeat((self.geometry.sector_bytes / SECTOR_BYTES) as usize).into()
    }

    async fn write_mark(&self, id: SegmentId, end: u64) -> bool {
        let (offset, data) = (self.flash_offset(id, end), self.mark_sector());
        self.flash(id.drive(), Urgency::Background, FlashOp::Write { offset, data }).await.is_ok()
    }

    async fn has_an_end(&self, id: SegmentId) -> bool {
        for end in [0, self.label_offset()] {
            let sector = self.read_end(id, end).await.ok().flatten().unwrap_or_default();
            if sector.chunks(SECTOR_BYTES as usize).any(is_an_end) {
                return true;
            }
        }
        false
    }
}

/// Marks these segments one at a time, in the order in which the pool hands them out, and then
/// tells the driver that their whole drive is marked.
pub(super) async fn mark_flash(node: Rc<Node>, drive: DriveIndex, mut unmarked: Vec<SegmentId>) {
    unmarked.sort_unstable();
    loop {
        for id in std::mem::take(&mut unmarked) {
            if !node.ensure_marked(id).await {
                unmarked.push(id);
            }
        }
        if unmarked.is_empty() {
            return node.act(Action::FlashMarked(drive));
        }
        node.clock.sleep(LOOK_AGAIN_AFTER).await;
    }
}
