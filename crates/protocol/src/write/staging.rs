//! The drafts of large writes that have gone to the mirrors ahead of their records.
//!
//! Records commit in order, so a small write waits for every record before it. A large write
//! therefore crosses the network first, with no position, and waits in the mirror's memory. Once it
//! is there it is numbered, and a short message tells the mirror which records to make of it. All
//! that a small write can then find ahead of it is a write to flash.
//!
//! Staging promises nothing, and leaves nothing on flash. If a draft is lost or late, its records
//! are sent whole, as a small write's are.

use std::collections::VecDeque;
use std::time::Duration;

use tandem_log::draft::Draft;
use tandem_log::{Sector, Span};

use super::admission::WriteKey;
use super::replica_set::MemberSet;
use crate::Time;
use crate::limits::{DRAFT_KEPT_FOR, DRAFT_TRUSTED_FOR};
use crate::message::DraftId;
use crate::patience::Patience;

/// A draft is late when none has reached enough mirrors for this long, or for four round trips.
const LEAST_PATIENCE: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Staging {
    /// In the order in which their records will be admitted.
    drafts: VecDeque<Staged>,
    /// Drafts whose records have gone whole, and that may still be queued on the link: each one's
    /// id, size, missing confirmations and time. They keep their room in the windows, or a slow link
    /// would get ever more.
    overtaken: VecDeque<(DraftId, u64, usize, Time)>,
    /// When those count as lost.
    patience: Patience,
    next_id: u64,
    /// The smoothed time that a confirmation takes.
    round_trip: Duration,
    confirmed_at: Time,
}

pub struct Staged {
    write: WriteKey,
    pub id: DraftId,
    pub draft: Draft,
    pub sent: MemberSet,
    confirmed: MemberSet,
    mirrors_needed: usize,
    staged_at: Time,
}

impl Staged {
    fn bytes(&self) -> u64 {
        self.draft.range().bytes()
    }

    /// It is on its way until it has reached as many mirrors as its records need.
    fn missing_confirmations(&self) -> usize {
        self.mirrors_needed.saturating_sub(self.confirmed.len())
    }

    /// The members that can be counted on to have it.
    pub fn holders(&self, now: Time) -> MemberSet {
        if now < self.staged_at + DRAFT_TRUSTED_FOR { self.confirmed } else { MemberSet::default() }
    }
}

impl Staging {
    /// The data of the drafts whose records have not all been admitted, or that are on their way.
    pub fn bytes(&self) -> u64 {
        self.overtaken_bytes() + self.drafts.iter().map(Staged::bytes).sum::<u64>()
    }

    /// The data of the drafts that are on their way.
    pub fn unconfirmed_bytes(&self) -> u64 {
        let unconfirmed = self.drafts.iter().filter(|staged| staged.missing_confirmations() > 0);
        self.overtaken_bytes() + unconfirmed.map(Staged::bytes).sum::<u64>()
    }

    fn overtaken_bytes(&self) -> u64 {
        self.overtaken.iter().map(|(_, bytes, ..)| bytes).sum()
    }

    /// Takes the overtaken drafts that are still unconfirmed after a long time for lost.
    pub fn expire(&mut self, now: Time) {
        let limit = self.patience.limit(DRAFT_KEPT_FOR, now);
        self.overtaken.retain(|(.., staged_at)| now < *staged_at + limit);
    }

    /// Adds the next draft of the large writes. The caller then sends it.
    pub fn push(&mut self, write: WriteKey, draft: Draft, mirrors_needed: usize, now: Time) {
        let (id, (sent, confirmed)) = (DraftId(self.next_id), Default::default());
        self.next_id += 1;
        let staged = Staged { write, id, draft, sent, confirmed, mirrors_needed, staged_at: now };
        self.drafts.push_back(staged);
    }

    /// The drafts that may go to a mirror that lacks them. Those that have been confirmed take no
    /// room in the shard's window, so a new mirror gets them one at a time.
    pub fn sendable(&mut self) -> impl Iterator<Item = &mut Staged> {
        let drafts = self.drafts.iter_mut().enumerate();
        drafts.filter(|(place, it)| *place == 0 || it.missing_confirmations() > 0).map(|(_, it)| it)
    }

    /// The draft that has the next record of a large write.
    pub fn oldest(&self) -> Option<&Staged> {
        self.drafts.front()
    }

    /// That draft, if it is part of this write.
    pub fn next_of(&self, write: WriteKey) -> Option<&Staged> {
        self.oldest().filter(|staged| staged.write == write)
    }

    /// When to stop waiting for the mirrors to confirm a draft, which may be `queueing` for so long.
    pub fn late_at(&self, staged: &Staged, queueing: Duration) -> Time {
        let patience = LEAST_PATIENCE.max(self.round_trip * 4).max(queueing);
        let late_at = staged.staged_at.max(self.confirmed_at) + patience;
        late_at.min(staged.staged_at + DRAFT_TRUSTED_FOR)
    }

    /// A member has a draft that was sent at `asked_at`. The draft may have been given up since.
    pub fn confirm(&mut self, id: DraftId, member: MemberSet, asked_at: Time, now: Time) {
        self.patience.answered_after(now - asked_at, now);
        self.overtaken.retain_mut(|(overtaken, _, missing, _)| {
            *missing -= usize::from(*overtaken == id);
            *missing > 0
        });
        if let Some(staged) = self.drafts.iter_mut().find(|staged| staged.id == id) {
            staged.confirmed = staged.confirmed.with(member);
            if staged.missing_confirmations() > 0 {
                return;
            }
        }
        self.round_trip = (self.round_trip * 7 + (now - asked_at).min(DRAFT_TRUSTED_FOR)) / 8;
        self.confirmed_at = now;
    }

    /// Drops the drafts of a write that has been admitted as far as `until`.
    pub fn admitted(&mut self, write: WriteKey, until: Sector) {
        let is_done = |it: &mut Staged| it.write == write && it.draft.range().end <= until;
        while let Some(done) = self.drafts.pop_front_if(is_done) {
            if let missing @ 1.. = done.missing_confirmations() {
                self.overtaken.push_back((done.id, done.bytes(), missing, done.staged_at));
            }
        }
    }

    /// A member has left, and its place in a [`MemberSet`] may go to another.
    pub fn forget(&mut self, member: MemberSet) {
        for staged in &mut self.drafts {
            staged.sent = staged.sent.without(member);
            staged.confirmed = staged.confirmed.without(member);
        }
    }
}
