//! What stamps mean for destage: the watermark passes only what a stamp covers, and the rest may have to be repeated.
//!
//! `crate::owner::array::stamps` keeps the volume's stamps.

use tandem_log::index::{Index, Piece};

use super::Destager;
use crate::destage::sweeps::Progress;
use crate::limits::ROOM_ENDS;
use crate::owner::{Owner, OwnerIndex};
use crate::rules::{Rule, holds};
use crate::volume::stamp::Haste;
use crate::{Entry, Gap};

impl Destager {
    /// The log that has been swept, and waits for a stamp.
    pub fn unstamped_bytes(&self, owner: &Owner) -> u64 {
        let (stamped, swept) = (self.stamped(owner).swept(), self.sweeps.borrow().swept());
        if stamped < swept { owner.log_bytes_between(stamped, swept) } else { 0 }
    }

    /// How much of the sweeps' progress a stamp covers.
    pub(super) fn stamped(&self, owner: &Owner) -> Progress {
        owner.volume.stamped(self.sweeps.borrow().progress())
    }

    /// Makes dirty again all that was destaged since the last stamp, and has the sweeps repeat it.
    pub fn doubt_unstamped(&self, owner: &Owner) {
        if !holds(Rule::RepeatUnstampedDestage) {
            return;
        }
        let stamped = self.stamped(owner);
        let ranges = owner.volume.begin_round();
        let floor = stamped.swept().max(owner.watermark());
        let clean_in = |index: &OwnerIndex, range| -> Vec<Piece> {
            let pieces = index.look_up(range).into_iter().flatten();
            pieces.filter(|it| !it.version.is_dirty() && it.version.is_logged(floor)).collect()
        };
        let unsettle = |index: &mut Index, it: &Piece| {
            index.set(it.range.clone(), Some(it.version.unsettled()));
        };
        for range in &ranges {
            let live = clean_in(&owner.log.index(), range);
            live.iter().for_each(|it| {
                owner.log.change_index(owner, &it.range, |index| unsettle(index, it))
            });
            if let Some(image) = owner.image() {
                let of_image = &mut *image.index.borrow_mut();
                for piece in clean_in(of_image, range) {
                    of_image.change(&piece.range, |index| unsettle(index, &piece));
                }
            }
        }
        self.sweeps.borrow_mut().go_back(stamped, ranges);
        owner.changed().notify();
    }

    /// Gives the next entry the volume's newest stamp, and the watermark that the stamp covers.
    pub fn record_stamp_and_watermark(&self, owner: &Owner, entry: &mut Entry) {
        owner.volume.record_stamp(entry);
        entry.rolled_back_to = owner.volume.rolled_back_to();
        if owner.written.has_running_map_failed() {
            entry.forget_written(Gap::Damaged);
        }
        entry.raise_watermark(match holds(Rule::StampBeforeWatermark) {
            true => self.stamped(owner).swept(),
            false => self.sweeps.borrow().swept(),
        });
    }

    pub fn haste(&self, owner: &Owner) -> Haste {
        if self.stamped(owner).swept() == self.sweeps.borrow().swept() {
            return Haste::default();
        }
        let conditions = self.sweep_conditions(owner);
        Haste {
            is_array_idle: !owner.share().is_busy(),
            is_all_swept: conditions.backlog_sectors == 0,
            is_space_short: conditions.space_is_short(),
            is_nearly_full: conditions.usage.pressure >= ROOM_ENDS,
            is_awaited: owner.protection.is_exposed()
                || conditions.call_for_stamp(self.unstamped_bytes(owner)),
        }
    }
}
