//! What stamps mean for destage: the watermark passes only what a stamp covers, and the rest may have to be repeated.
//!
//! `super::array::stamps` keeps the volume's stamps.

use tandem_log::HostId;
use tandem_log::index::{Index, Piece};

use super::array::{Failure, VolumeUser};
use super::{Owner, OwnerIndex};
use crate::destage::sweeps::Progress;
use crate::limits::ROOM_ENDS;
use crate::rules::{Rule, holds};
use crate::volume::stamp::Haste;
use crate::{Entry, Gap};

impl Owner {
    /// The log that has been swept, and waits for a stamp.
    pub fn unstamped_bytes(&self) -> u64 {
        let (stamped, swept) = (self.stamped().swept(), self.sweeps.borrow().swept());
        if stamped < swept { self.log_bytes_between(stamped, swept) } else { 0 }
    }

    /// How much of the sweeps' progress a stamp covers.
    pub(super) fn stamped(&self) -> Progress {
        self.volume.stamped(self.sweeps.borrow().progress())
    }

    /// Makes dirty again all that was destaged since the last stamp, and has the sweeps repeat it.
    pub fn doubt_unstamped(&self) {
        if !holds(Rule::RepeatUnstampedDestage) {
            return;
        }
        let stamped = self.stamped();
        let ranges = self.volume.begin_round();
        let floor = stamped.swept().max(self.watermark());
        let clean_in = |index: &OwnerIndex, range| -> Vec<Piece> {
            let pieces = index.look_up(range).into_iter().flatten();
            pieces.filter(|it| !it.version.is_dirty() && it.version.is_logged(floor)).collect()
        };
        let unsettle = |index: &mut Index, it: &Piece| {
            index.set(it.range.clone(), Some(it.version.unsettled()));
        };
        for range in &ranges {
            let live = clean_in(&self.index.borrow(), range);
            live.iter().for_each(|it| self.change_index(&it.range, |index| unsettle(index, it)));
            if let Some(image) = self.image() {
                let of_image = &mut *image.index.borrow_mut();
                for piece in clean_in(of_image, range) {
                    of_image.change(&piece.range, |index| unsettle(index, &piece));
                }
            }
        }
        self.sweeps.borrow_mut().go_back(stamped, ranges);
        self.changed.notify();
    }

    /// Gives the next entry the volume's newest stamp, and the watermark that the stamp covers.
    pub(super) fn record_stamp_and_watermark(&self, entry: &mut Entry) {
        self.volume.record_stamp(entry);
        entry.rolled_back_to = self.volume.rolled_back_to();
        if self.written.has_running_map_failed() {
            entry.forget_written(Gap::Damaged);
        }
        entry.raise_watermark(match holds(Rule::StampBeforeWatermark) {
            true => self.stamped().swept(),
            false => self.sweeps.borrow().swept(),
        });
    }
}

impl VolumeUser for Owner {
    fn end_claim(&self, reason: &str) {
        self.end(reason);
    }

    fn resume_writes(&self) {
        self.admissible.notify();
    }

    fn doubt_unstamped(&self) {
        Self::doubt_unstamped(self);
    }

    fn handed_over_by(&self) -> Option<HostId> {
        self.warm_source.get()
    }

    fn haste(&self) -> Haste {
        if self.stamped().swept() == self.sweeps.borrow().swept() {
            return Haste::default();
        }
        let conditions = self.sweep_conditions();
        Haste {
            is_array_idle: !self.node.share.is_busy(),
            is_all_swept: conditions.backlog_sectors == 0,
            is_space_short: conditions.space_is_short(),
            is_nearly_full: conditions.usage.pressure >= ROOM_ENDS,
            is_awaited: self.protection.is_exposed()
                || conditions.call_for_stamp(self.unstamped_bytes()),
        }
    }

    fn sweep_progress(&self) -> Progress {
        self.sweeps.borrow().progress()
    }

    async fn store_running_map(&self) -> Result<(), Failure> {
        self.written.store_running_map(&self.claim, &self.volume).await
    }
}
