//! Large writes, before they have a place in the log. [`crate::write::staging`] says why they wait.

use std::time::Duration;

use tandem_log::SECTOR_BYTES;
use tandem_log::digest::Key;
use tandem_log::record::MAX_DATA_SECTORS;

use super::{WritePath, WriteState};
use crate::fullness::Fullness;
use crate::limits::{DRAFT_TRUSTED_FOR, STAGING_WINDOW_BYTES};
use crate::message::{AppendContext, Body, DraftId};
use crate::owner::Claim;
use crate::write::replica_set::MemberSet;
use crate::{Hold, Identity, Lane, Policy, Probe};

/// How much of a disk's large writes may be uncommitted when their records have to be sent whole.
const UNSTAGED_WINDOW_BYTES: u64 = MAX_DATA_SECTORS * SECTOR_BYTES;
/// The rate of large writes that a disk is sure of, for round trips up to the longest.
const LARGE_BYTES_PER_MICROSECOND: u64 = 100;
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(5);
/// Only a deep queue waits this long at the least pace of a disk that is being slowed.
const OVERDUE_AFTER: Duration = Duration::from_secs(60);

impl Claim {
    /// The key for the digests of a draft that is made now.
    fn digest_key(&self) -> Key {
        let (node, incarnation) = (self.node(), self.node().me.incarnation.0);
        let numbers =
            [self.disk().id.0, self.epoch().0, node.me.flash.0, incarnation, node.now().0];
        Key::new(numbers)
    }
}

impl WritePath<'_> {
    fn can_stage(&self) -> bool {
        self.state.admission.has_large()
            && self.owner.takes_writes()
            && self.entry.spec.policy == Policy::WriteBack
            && self.check_write_back().is_ok()
    }

    /// Sends the next drafts to the mirrors, and the earlier ones to any mirror that is new.
    pub(super) fn stage(&mut self) {
        if !self.can_stage() {
            return;
        }
        let (window_bytes, is_overdue) = (self.staging_window_bytes(), self.is_overdue());
        let WriteState { admission, staging, replicas, draft_window, .. } = &mut *self.state;
        let (active, now) = (replicas.active(), self.node.now());
        loop {
            for (host, member) in replicas.recipients(&mut MemberSet::default()) {
                while draft_window.has_room(staging.unconfirmed_bytes(member), is_overdue)
                    && let Some((id, draft)) = staging.send_next(member, now)
                {
                    let asked = self.owner.reader.asking(&self.owner.claim);
                    self.node.send(host, Lane::Bulk, Body::Stage { asked, id, draft });
                }
            }
            let has_room = staging.bytes(active) < window_bytes
                && draft_window.has_room(staging.unconfirmed_bytes(active), is_overdue);
            let Some((write, draft)) =
                has_room.then(|| admission.next_draft(self.owner.digest_key())).flatten()
            else {
                return;
            };
            staging.push(write, draft, replicas.mirrors_needed(self.node), now);
        }
    }

    /// Whether its guest has waited very long for the next large write.
    pub(super) fn is_overdue(&self) -> bool {
        let seen = self.state.admission.next_large_seen();
        seen.is_some_and(|seen| self.node.now() - seen >= OVERDUE_AFTER)
    }

    /// A disk that is being slowed, or is about to be, stages only what it will admit long before the drafts expire.
    fn staging_window_bytes(&self) -> u64 {
        // Its drafts may spend most of that time on the link, and then limit it more than space does.
        let soon = if self.is_overdue() { DRAFT_TRUSTED_FOR } else { DRAFT_TRUSTED_FOR / 4 };
        let admitted_soon = |rate: f64| (rate * soon.as_secs_f64()) as u64;
        let until_slowed = || {
            let room = Fullness((Fullness::SLOW.0 + 1).saturating_sub(self.pressure().0));
            let is_near =
                self.pressure() >= Fullness::NEARLY_SLOW && self.usage().is_nearly_slowed();
            if is_near && room.0 > 0 {
                (room.fraction() * self.node.flash_bytes() as f64) as u64
            } else {
                u64::MAX
            }
        };
        let most_bytes =
            self.allowed_large_bytes_per_second().map_or_else(until_slowed, admitted_soon);
        (STAGING_WINDOW_BYTES + self.bytes_on_their_way()).min(most_bytes.max(1))
    }

    /// Call it at each heartbeat.
    pub fn expire_drafts(&mut self) {
        self.state.staging.expire(self.node.now());
    }

    /// A mirror has a draft in its memory.
    pub fn draft_confirmed(&mut self, from: Identity, asked: AppendContext, id: DraftId) {
        let member = self.state.replicas.member(from).filter(|_| asked.epoch == self.owner.epoch());
        if let Some(member) = member {
            if self.state.replicas.is_active(member) {
                self.state.draft_window.answered_after(self.node.now() - asked.at);
            }
            self.state.staging.confirm(id, member, asked.at, self.node.now());
            self.admit_soon();
        }
    }

    /// Whether the next record of a large write may be admitted. While its draft is on its way, this
    /// sets the alarm for when that will be late.
    pub(super) fn large_may_go(&self) -> bool {
        let (WriteState { admission, staging, replicas, draft_window, .. }, now) =
            (&*self.state, self.node.now());
        if !admission.has_large() {
            return false;
        }
        let mut window_bytes = UNSTAGED_WINDOW_BYTES;
        if let Some(next) = staging.oldest().filter(|_| self.can_stage()) {
            let late_at = staging.late_at(next, draft_window.queueing_time());
            if replicas.is_enough(self.node, next.holders(now)) {
                window_bytes = self.node.tuning.get().large_write_window_bytes.max(1);
            } else if now < late_at {
                self.probe(|| Probe::Held(Hold::Draft));
                self.owner.log.alarm.set(late_at);
                return false;
            }
        }
        admission.large_uncommitted_bytes() < window_bytes + self.bytes_on_their_way()
    }

    /// What is merely on its way to a distant mirror is in nobody's way, so windows grow with the
    /// round trip.
    fn bytes_on_their_way(&self) -> u64 {
        let round_trip = self.state.replicas.round_trip().min(LONGEST_ROUND_TRIP);
        round_trip.as_micros() as u64 * LARGE_BYTES_PER_MICROSECOND
    }
}
