//! Whether the next write may go to the log, and at what pace. That depends on mirrors and space.

use std::sync::atomic::Ordering::Relaxed;

use tandem_log::record::MAX_DATA_SECTORS;
use tandem_log::{SECTOR_BYTES, Span};

use super::WritePath;
use crate::fullness::Fullness;
use crate::limits::{COMMIT_WINDOW_BYTES, MIRROR_GRACE};
use crate::owner::through::Priority;
use crate::write::fallback::NoWriteBack;
use crate::write::throttle::Usage;
use crate::{Entry, Hold, Policy, Time};

/// The least pace of a disk's large writes once they are overdue. Guests give up on a request after a few minutes.
const OVERDUE_BYTES_PER_SECOND: f64 = (512 << 10) as f64;
/// That pace may be more than its volume takes, and must not end write-back for its neighbours. But a host
/// with many heavy disks settles a little beyond the end of their room.
const OVERDUE_PACE_ENDS: Fullness = Fullness(880);

/// Where the next write goes.
pub(super) enum Route {
    /// To the log, under this [`WritePath::pressure`].
    Log(Fullness),
    Through(Priority),
    /// It waits until this time, or else until the next commit or heartbeat.
    Wait(Hold, Option<Time>),
}

impl WritePath<'_> {
    pub(super) fn route(&mut self) -> Route {
        let now = self.node.now();
        if self.entry.spec.policy == Policy::WriteThrough {
            return Route::Through(Priority::AheadOfDestage);
        }
        if !self.has_room_to_append() {
            return Route::Wait(Hold::Window, None);
        }
        let pressure = match self.check_write_back() {
            Ok(pressure) => pressure,
            Err(why) => return self.fall_back(why),
        };
        if self.state.unmirrored_since.take().is_some_and(|since| now - since > MIRROR_GRACE) {
            tracing::info!(disk = self.entry.spec.name, "back to write-back");
        }
        if let Some(until) = self.state.throttle.paced_until(now).filter(|_| self.is_slowed()) {
            if self.state.replicas.seek_room(self.node, now) {
                self.send_pending();
            }
            if self.is_slowed() {
                if self.waits_in_vain() {
                    return self.route_without_registry();
                }
                self.state.timings.throttled.hold(now, until);
                return Route::Wait(Hold::FullCache, Some(until));
            }
        }
        Route::Log(pressure)
    }

    /// Only the registry can free log. Without it the pace falls to nothing, while the array may be idle.
    /// But a checkpoint must be broken before a write-through, and that takes the registry too.
    fn waits_in_vain(&self) -> bool {
        self.node.shard.common().is_registry_stuck.load(Relaxed)
            && self.owner.volume.is_fenced()
            && self.owner.image().is_none()
    }

    /// The room that is left goes to the disks within their fair shares, and the others write through.
    fn route_without_registry(&mut self) -> Route {
        if self.usage().heaviness() <= 1.0 {
            return Route::Log(self.pressure());
        }
        let now = self.node.now();
        self.state.throttle.pause(now);
        self.state.timings.fell_back(now, NoWriteBack::Space);
        Route::Through(Priority::BesideDestage)
    }

    /// Without mirrors or space, writes go through to the array. None is acknowledged unprotected.
    fn fall_back(&mut self, why: NoWriteBack) -> Route {
        let now = self.node.now();
        let since = *self.state.unmirrored_since.get_or_insert_with(|| {
            tracing::warn!(disk = self.entry.spec.name, %why, "falling back to the array");
            now
        });
        if now < since + MIRROR_GRACE {
            return Route::Wait(why.into(), Some(since + MIRROR_GRACE));
        }
        // The array would take this write only after the superblock, and by then the newcomer counts.
        if !why.is_for_space() && self.state.newcomers.awaited().is_some() {
            return Route::Wait(why.into(), None);
        }
        self.state.timings.fell_back(now, why);
        // From here it can go either way, and keeps its turn and its pace.
        if !self.owner.volume.is_fenced() {
            return Route::Wait(why.into(), None);
        }
        match why {
            NoWriteBack::FlashAndMirrors | NoWriteBack::Mirrors => {
                Route::Through(Priority::AheadOfDestage)
            }
            // No destage frees anything now, so a disk within its share need not wait for it.
            NoWriteBack::Space if self.waits_in_vain() && self.usage().heaviness() <= 1.0 => {
                Route::Through(Priority::AheadOfDestage)
            }
            // Going first would starve the destage that frees the space.
            NoWriteBack::IndexMemory | NoWriteBack::Ledger | NoWriteBack::Space => {
                Route::Through(Priority::BesideDestage)
            }
        }
    }

    pub(super) fn charge(&mut self, log_bytes: u64) {
        let now = self.node.now();
        let rate = match log_bytes >= MAX_DATA_SECTORS * SECTOR_BYTES {
            true => self.allowed_large_bytes_per_second(),
            false => self.allowed_bytes_per_second(),
        };
        if let Some(rate) = rate {
            self.state.throttle.charge_space(now, log_bytes, rate);
        }
    }

    /// The uncommitted records must fit, for a takeover, into the journal's reserve, and with
    /// those of the shard's other disks into the queue of a link.
    pub fn has_room_to_append(&self) -> bool {
        let reserve = self.entry.spec.volume.journal_bytes / 4;
        let bytes = self.state.commits.uncommitted_bytes();
        bytes < reserve.min(COMMIT_WINDOW_BYTES)
            && self.state.send_window.has_room(bytes, self.is_overdue())
    }

    /// Returns the [`Self::pressure`], if writes may go to the log.
    pub fn check_write_back(&self) -> Result<Fullness, NoWriteBack> {
        if !self.state.replicas.is_mirrored(self.node) {
            let flash_works = self.node.flash_state().is_working();
            return Err(if flash_works {
                NoWriteBack::Mirrors
            } else {
                NoWriteBack::FlashAndMirrors
            });
        }
        match self.pressure() {
            pressure if pressure.has_room() => Ok(pressure),
            _ if self.owner.disk().is_refused_by_ledger() => Err(NoWriteBack::Ledger),
            _ if self.node.index_fullness().has_room() => Err(NoWriteBack::Space),
            _ => Err(NoWriteBack::IndexMemory),
        }
    }

    /// The fullest of the three things that a write uses up. A log that the ledger has refused is never freed.
    pub fn pressure(&self) -> Fullness {
        if self.owner.disk().is_refused_by_ledger() {
            return Fullness::FULL;
        }
        let mirrors = self.state.replicas.fullness(self.node);
        self.node.own_fullness().max(mirrors).max(self.node.index_fullness())
    }

    pub fn usage(&self) -> Usage {
        let Entry { spec, watermark, voids, .. } = &**self.entry;
        let void_bytes: u64 = voids.iter().map(Span::bytes).sum();
        // The rest of the flash is for other hosts' copies.
        let usable =
            self.node.flash_bytes() as f64 * Fullness::SLOW.fraction() / spec.copies as f64;
        let weight = u64::from(spec.weight.max(1));
        Usage {
            pressure: self.pressure(),
            log_bytes: (*watermark..self.state.commits.committed())
                .bytes()
                .saturating_sub(void_bytes),
            fair_share_bytes: usable * weight as f64
                / self.node.totals.get().weight.max(weight) as f64,
            freeing_bytes_per_second: self.owner.destager.sweeps().freeing_bytes_per_second(),
        }
    }

    fn allowed_bytes_per_second(&self) -> Option<f64> {
        (self.pressure() > Fullness::SLOW).then(|| self.usage().allowed_bytes_per_second())?
    }

    pub(super) fn allowed_large_bytes_per_second(&self) -> Option<f64> {
        let rate = self.allowed_bytes_per_second()?;
        let may_hurry = self.is_overdue()
            && self.pressure() < OVERDUE_PACE_ENDS
            && self.node.totals.get().squeezed == 0;
        Some(if may_hurry { rate.max(OVERDUE_BYTES_PER_SECOND) } else { rate })
    }

    /// Whether its guest has not been asking for more than it gets, and a fuller flash would slow it.
    pub fn is_squeezed(&self) -> bool {
        !self.state.admission.has_queued() && self.usage().is_squeezed()
    }

    pub fn is_slowed(&self) -> bool {
        self.allowed_bytes_per_second().is_some()
    }
}
