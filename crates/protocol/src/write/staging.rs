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
    /// The drafts that may still be queued for some mirror, whether or not their records have been
    /// admitted. They keep their room in the windows, or a slow link would get ever more.
    underway: Vec<Underway>,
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
    sent: MemberSet,
    confirmed: MemberSet,
    mirrors_needed: usize,
    /// When it was staged, or last sent to another mirror.
    sent_at: Time,
    /// Mirrors keep it from when it arrives, so this counts from its first confirmation.
    trusted_until: Option<Time>,
}

struct Underway {
    id: DraftId,
    bytes: u64,
    /// Those that it was sent to, and that have not confirmed it.
    to: MemberSet,
    sent_at: Time,
}

impl Staged {
    fn bytes(&self) -> u64 {
        self.draft.range().bytes()
    }

    fn missing_confirmations(&self) -> usize {
        self.mirrors_needed.saturating_sub(self.confirmed.len())
    }

    /// The members that can be counted on to have it.
    pub fn holders(&self, now: Time) -> MemberSet {
        if Some(now) < self.trusted_until { self.confirmed } else { MemberSet::default() }
    }
}

impl Staging {
    /// The data of the drafts whose records have not all been admitted, or that are on their way to
    /// any of `members`.
    pub fn bytes(&self, members: MemberSet) -> u64 {
        let oldest = self.oldest().map_or(self.next_id, |staged| staged.id.0);
        let overtaken = self.underway_to(members).filter(|it| it.id.0 < oldest);
        overtaken.map(|it| it.bytes).chain(self.drafts.iter().map(Staged::bytes)).sum()
    }

    /// The data of the drafts that are on their way to any of `members`.
    pub fn unconfirmed_bytes(&self, members: MemberSet) -> u64 {
        self.underway_to(members).map(|it| it.bytes).sum()
    }

    fn underway_to(&self, members: MemberSet) -> impl Iterator<Item = &Underway> {
        self.underway.iter().filter(move |it| it.to.without(members) != it.to)
    }

    /// Takes the drafts that are still unconfirmed after a long time for lost.
    pub fn expire(&mut self, now: Time) {
        let limit = self.patience.limit(DRAFT_KEPT_FOR, now);
        self.underway.retain(|it| now < it.sent_at + limit);
    }

    /// Adds the next draft of the large writes. The caller then sends it.
    pub fn push(&mut self, write: WriteKey, draft: Draft, mirrors_needed: usize, now: Time) {
        let (id, (sent, confirmed, trusted_until)) = (DraftId(self.next_id), Default::default());
        self.next_id += 1;
        self.drafts.push_back(Staged {
            write,
            id,
            draft,
            sent,
            confirmed,
            mirrors_needed,
            sent_at: now,
            trusted_until,
        });
    }

    /// The next draft that a member lacks, which the caller then sends to it. Those that have been
    /// confirmed take no room in the shard's window, so a new mirror gets them one at a time.
    pub fn send_next(&mut self, member: MemberSet, now: Time) -> Option<(DraftId, Draft)> {
        let (_, staged) = self.drafts.iter_mut().enumerate().find(|(place, it)| {
            !it.sent.has(member) && (*place == 0 || it.missing_confirmations() > 0)
        })?;
        (staged.sent, staged.sent_at) = (staged.sent.with(member), now);
        let (id, bytes) = (staged.id, staged.bytes());
        match self.underway.iter_mut().find(|it| it.id == id) {
            Some(it) => (it.to, it.sent_at) = (it.to.with(member), now),
            None => self.underway.push(Underway { id, bytes, to: member, sent_at: now }),
        }
        Some((id, staged.draft.clone()))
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
        let late_at = staged.sent_at.max(self.confirmed_at) + patience;
        staged.trusted_until.map_or(late_at, |until| until.min(late_at))
    }

    /// A member has a draft that was sent at `asked_at`. The draft may have been given up since.
    pub fn confirm(&mut self, id: DraftId, member: MemberSet, asked_at: Time, now: Time) {
        self.patience.answered_after(now - asked_at, now);
        self.no_longer_underway(member, |it| it == id);
        if let Some(staged) = self.drafts.iter_mut().find(|staged| staged.id == id) {
            staged.confirmed = staged.confirmed.with(member);
            staged.trusted_until.get_or_insert(now + DRAFT_TRUSTED_FOR);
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
        while self.drafts.pop_front_if(is_done).is_some() {}
    }

    fn no_longer_underway(&mut self, member: MemberSet, is_meant: impl Fn(DraftId) -> bool) {
        self.underway.retain_mut(|it| {
            if is_meant(it.id) {
                it.to = it.to.without(member);
            }
            it.to.len() > 0
        });
    }

    /// A member has left, and its place in a [`MemberSet`] may go to another.
    pub fn forget(&mut self, member: MemberSet) {
        self.no_longer_underway(member, |_| true);
        for staged in &mut self.drafts {
            staged.sent = staged.sent.without(member);
            staged.confirmed = staged.confirmed.without(member);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::super::admission::Admission;
    use super::*;
    use crate::{Generation, GuestId, GuestOp, GuestRequest};

    #[test]
    fn a_draft_keeps_its_room_at_a_slow_mirror_although_a_quick_one_has_confirmed_it() {
        let (mut admission, mut staging) = (Admission::default(), Staging::default());
        let (range, [quick, slow]) = (Sector(0)..Sector(256), [0, 1].map(MemberSet::of));
        let op = GuestOp::Write { offset: 0, data: vec![0; range.bytes() as usize].into() };
        let (id, disk, generation) = (GuestId(0), tandem_log::DiskId(1), Generation(1));
        admission.push(
            GuestRequest { id, disk, generation, seen: Time(0), op },
            range.clone(),
            None,
        );
        let (write, draft) = admission.next_draft(tandem_log::digest::Key::new([0; 5])).unwrap();
        staging.push(write, draft, 1, Time(0));
        let [id, _] = [quick, slow].map(|member| staging.send_next(member, Time(0)).unwrap().0);

        staging.confirm(id, quick, Time(0), Time(1));
        staging.admitted(write, range.end);
        assert_eq!([quick, slow].map(|it| staging.unconfirmed_bytes(it)), [0, range.bytes()]);
        staging.confirm(id, slow, Time(0), Time(2));
        assert_eq!(staging.bytes(slow), 0);
    }
}
