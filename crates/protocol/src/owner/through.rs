//! Write-through: a write that is acknowledged from the array.
//!
//! The trap: a block is dirty on a mirror, it is written through, the owner dies, and the takeover
//! replays the old block over the new. So if the log has anything on the range, a *note* follows
//! the write, and must commit before the write is acknowledged.

use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use futures_channel::oneshot;
use tandem_log::record::{Kind, MAX_RANGE_SECTORS};
use tandem_log::{SECTOR_BYTES, Sector, Span};

use super::array::OPERATION_SECTORS;
use super::commit::Waiter;
use super::locks::{Lock, Mode};
use super::write::WriteKey;
use super::{Owner, Phase, cut};
use crate::rules::{Rule, holds};
use crate::{ArrayOp, MAX_ARRAY_BYTES};

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Manner {
    /// Ahead of destage.
    First,
    /// Beside destage, with a share of the array like a sweep's.
    InTurn,
}

impl Owner {
    /// Without data, it writes zeros.
    pub(super) async fn write_through(
        self: &Rc<Self>,
        key: WriteKey,
        range: Range<Sector>,
        data: Option<Bytes>,
        manner: Manner,
    ) {
        self.node.counters.borrow_mut().write_throughs += 1;
        let limit = match (&data, manner) {
            (None, _) => MAX_RANGE_SECTORS,
            (Some(_), Manner::First) => MAX_ARRAY_BYTES / SECTOR_BYTES,
            (Some(_), Manner::InTurn) => OPERATION_SECTORS,
        };
        let mut rest = data;
        for part in cut(range, limit) {
            let data = rest.as_mut().map(|rest| rest.split_to(part.bytes() as usize));
            let _lock = self.lock_for_write_through(&part).await;
            let write = self.insist(ArrayOp::write(&part, data, true));
            if manner == Manner::InTurn {
                let timed = async {
                    let asked = self.node.now();
                    write.await;
                    self.node.share.wrote_in(self.node.now() - asked);
                };
                self.fenced().await;
                let permit = self.node.share.permit(&self.credit.turn, self.weight()).await;
                self.on_permit(permit, timed).await;
            } else {
                write.await;
            }

            if self.is_logged(&part) && holds(Rule::Supersede) {
                self.progress.until(|| self.tail_has_room()).await;
                let (sender, committed) = oneshot::channel();
                self.log(Kind::Note, part.clone(), &[], Waiter::Note(sender));
                let _ = committed.await;
            } else if holds(Rule::FollowWriteThroughs) {
                self.change_index(&part, |index| index.set(part.clone(), None));
            } else {
                self.index.borrow_mut().set(part.clone(), None);
            }
            self.finish_part(key, part.end, 0);
        }
    }

    /// Waits, without the lock, while a note would be needed and has nowhere to go. Holding the
    /// lock would stop the very sweep that ends the need.
    async fn lock_for_write_through(self: &Rc<Self>, range: &Range<Sector>) -> Lock {
        loop {
            let lock = self.lock(range.clone(), Mode::Exclusive).await;
            let can_note = self.journal_has_room() || self.can_write_back();
            if self.phase() == Phase::Serving && (can_note || !self.is_logged(range)) {
                return lock;
            }
            drop(lock);
            self.sweeps.hurry();
            self.changed.next().await;
        }
    }

    /// Whether a takeover could replay something over this range.
    fn is_logged(&self, range: &Range<Sector>) -> bool {
        let watermark = self.watermark();
        let pending = &self.tail.borrow().pending;
        pending.iter().any(|it| it.record.outline().range.overlap(range).is_some())
            || self.index.borrow().pieces(range.clone()).any(|it| it.version.is_logged(watermark))
    }
}
