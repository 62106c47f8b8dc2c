//! Which guest may go on with a disk in a new process, after a migration or from saved memory.
//!
//! A guest's memory caches its disk, so it must not resume once anybody else has written there. Under
//! libvirt each run of a guest has a random *ticket* in its definition, which travels with its memory.
//! The entry has the same ticket until a later run replaces it, or until it is voided.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use super::{Entry, Generation};
use crate::Refusal;
use crate::rules::{Rule, holds};

/// Names one run of a guest: from a boot, an arrival or a restore until its QEMU exits.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Ticket(pub u64);

impl fmt::Display for Ticket {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Ticket {
    type Err = ParseIntError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        u64::from_str_radix(text, 16).map(Self)
    }
}

/// Tells a QEMU process from every other of its host. It stays the same when the daemon restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QemuId(pub u64);

/// What a guest's definition says of its last run.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LastRun {
    /// Its ticket. A guest that was booted by 0.3.0 has none.
    pub ticket: Option<Ticket>,
    /// What [`Entry::times_forced`] was at its boot. It counts only on a disk that is shared or has never had a ticket.
    pub times_forced: u32,
}

/// A ticket, and where its guest runs or last ran.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Run {
    pub ticket: Ticket,
    pub generation: Generation,
    pub qemu: QemuId,
    /// No save of it has been reported, so memory that has its ticket may be a snapshot's. Format 3.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_unsaved: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Present {
    #[default]
    NeverIssued,
    Void,
    Valid(Run),
}

/// A disk's tickets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tickets {
    /// Counts the changes to the other fields, so that a recovery can tell the later of two copies.
    changes: u32,
    present: Present,
    /// A run that has been admitted and may yet fail to start, which would leave the present ticket
    /// valid. It counts for as long as its generation is the attachment's or the intent's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    next: Option<Run>,
    /// The operator has vouched for the next guest that resumes under this attachment or intent.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    vouched: Option<Generation>,
}

impl Tickets {
    pub(super) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn were_issued(&self) -> bool {
        self.present != Present::NeverIssued
    }

    /// Whether the operator has vouched for the next guest under this attachment or intent.
    pub fn is_vouched_for(&self, generation: Generation) -> bool {
        self.vouched == Some(generation)
    }

    /// Whether the hook has admitted a guest under this intent.
    pub fn awaits_run_under(&self, generation: Generation) -> bool {
        self.awaited_under(generation).is_some()
    }

    /// The ticket of that guest.
    pub(crate) fn awaited_under(&self, generation: Generation) -> Option<Ticket> {
        self.next.filter(|run| run.generation == generation).map(|run| run.ticket)
    }

    /// Forgets the operator's word for an intent, if a guest has been admitted under that.
    pub(crate) fn use_up_vouching(&mut self, generation: Generation) {
        if self.awaits_run_under(generation) && self.is_vouched_for(generation) {
            self.change(|it| it.vouched = None);
        }
    }

    pub(super) fn descends_from(&self, earlier: &Self) -> bool {
        self.changes > earlier.changes || self == earlier
    }

    fn change(&mut self, edit: impl FnOnce(&mut Self)) {
        let before = *self;
        edit(self);
        self.changes = self.changes.saturating_add(u32::from(*self != before));
    }

    fn valid(&self) -> Option<Run> {
        match self.present {
            Present::Valid(run) => Some(run),
            _ => None,
        }
    }

    /// The present ticket.
    pub fn present(&self) -> Option<Ticket> {
        self.valid().map(|run| run.ticket)
    }

    /// Whether the QEMU of the run with this ticket is known to have connected.
    pub fn has_seen(&self, ticket: Ticket) -> bool {
        self.valid().iter().chain(&self.next).any(|run| run.ticket == ticket)
    }

    /// The present ticket, if it was issued to `qemu`.
    pub(crate) fn held_by(&self, qemu: QemuId) -> Option<Ticket> {
        self.valid().filter(|run| run.qemu == qemu).map(|run| run.ticket)
    }

    /// The ticket of the run in `qemu`, whether or not that run has the disk yet.
    pub(crate) fn of_run_in(&self, qemu: QemuId) -> Option<Ticket> {
        self.valid().into_iter().chain(self.next).find(|run| run.qemu == qemu).map(|run| run.ticket)
    }

    /// Whether the two differ in nothing but the operator's vouching.
    pub(crate) fn has_same_runs(&self, other: &Self) -> bool {
        (self.present, self.next) == (other.present, other.next)
    }

    pub(crate) fn is_void(&self) -> bool {
        self.present == Present::Void
    }

    /// The guest of the present ticket has stopped, and its memory has not been saved.
    pub(crate) fn end_run(&mut self) {
        self.change(|it| it.present = Present::Void);
    }

    /// Whether the run with this ticket is known, and no save of it is.
    pub fn is_unsaved(&self, ticket: Ticket) -> bool {
        self.valid().iter().chain(&self.next).any(|run| run.ticket == ticket && run.is_unsaved)
    }

    pub(crate) fn note_save(&mut self, ticket: Ticket) {
        self.change(|it| {
            let present = if let Present::Valid(run) = &mut it.present { Some(run) } else { None };
            let runs = present.into_iter().chain(&mut it.next);
            runs.filter(|run| run.ticket == ticket).for_each(|run| run.is_unsaved = false);
        });
    }

    /// The volume was restored before the attachment `generation` began, so no earlier run may resume.
    pub(crate) fn end_run_before(&mut self, generation: Generation) {
        if self.valid().is_some_and(|run| run.generation < generation) {
            self.end_run();
        }
    }

    /// Gives a disk that has no ticket that of the running guest which has hot-plugged it.
    pub(crate) fn join(&mut self, run: Run) {
        if self.present().is_none() {
            self.change(|it| it.present = Present::Valid(run));
        }
    }

    pub(crate) fn vouch_for(&mut self, generation: Generation) {
        self.change(|it| it.vouched = Some(generation));
    }

    /// Makes `run` the only one that counts.
    pub(crate) fn issue(&mut self, run: Run) {
        self.change(|it| (it.present, it.next, it.vouched) = (Present::Valid(run), None, None));
    }

    /// The next run has begun, if it is this one.
    pub(crate) fn begin_next_if(&mut self, has_begun: impl FnOnce(&Run) -> bool) {
        self.next.filter(has_begun).into_iter().for_each(|run| self.issue(run));
    }

    /// The intent `generation` has become the attachment.
    pub(super) fn hand_over(&mut self, generation: Generation) {
        self.begin_next_if(|next| next.generation == generation);
        self.change(|it| it.vouched = None);
    }

    /// No guest that has run under the attachment `generation`, or before it, may resume.
    pub(crate) fn void(&mut self, generation: Generation) {
        self.change(|it| {
            it.vouched.take_if(|vouched| *vouched <= generation);
            let next = it.next.take_if(|next| next.generation <= generation);
            if it.were_issued() || next.is_some() {
                it.present = Present::Void;
            }
        });
    }

    /// The change that must be stored before anybody writes under the attachment `generation`, which
    /// `qemu` has now. Tools that write beside a running guest are the operator's affair.
    pub(crate) fn before_write(&mut self, generation: Generation, qemu: Option<QemuId>) {
        let is_running = |run: &Run| (run.generation, Some(run.qemu)) == (generation, qemu);
        self.begin_next_if(is_running);
        if !self.valid().is_some_and(|run| is_running(&run)) {
            self.void(generation);
        }
    }
}

impl Entry {
    /// Whether a guest needs a ticket even to migrate. The guests of a shared disk expect others' writes.
    pub fn needs_ticket(&self) -> bool {
        self.tickets.were_issued() && !self.spec.is_shared
    }

    /// Whether the guest of a migrating disk has ended at the source, or somebody has written there since it went.
    /// A copy at the destination may then be stale. A guest that was vouched for may have had no ticket to end.
    pub fn was_stopped_at_source(&self) -> bool {
        self.tickets.is_void()
            && self.migration.is_some_and(|it| !self.tickets.is_vouched_for(it.generation))
    }

    /// Whether the disk is detached, so that its volume may be written to unseen. Its next attach voids its ticket.
    pub(super) fn has_outlived_tickets(&self) -> bool {
        self.attachment.is_none() && holds(Rule::DetachEndsTicket)
    }

    /// Whether a guest may be restored from saved memory, on the host that has the disk.
    pub fn may_be_restored(&self, last: LastRun) -> Result<(), Refusal> {
        self.may_resume(last, Some(self.attachment.map_or(Generation::NONE, |it| it.generation)))
    }

    /// Whether a guest may resume under the attachment or intent `generation`, or under an intent that
    /// has yet to be made.
    pub fn may_resume(&self, last: LastRun, generation: Option<Generation>) -> Result<(), Refusal> {
        let tickets = &self.tickets;
        let is_live = |run: &Run| {
            let intent = self.migration.filter(|_| !self.was_stopped_at_source());
            self.attachment.iter().chain(&intent).any(|it| it.generation == run.generation)
        };
        let mut runs = tickets.valid().into_iter().chain(tickets.next.filter(is_live));
        let own = runs.find(|run| Some(run.ticket) == last.ticket && !self.has_outlived_tickets());
        // A saved guest's disk may be moved for it, but a running guest has lost a disk that has moved.
        let is_migration =
            generation.is_none_or(|it| self.migration.is_some_and(|to| to.generation == it));
        match own {
            _ if generation.is_some_and(|it| tickets.is_vouched_for(it)) => Ok(()),
            Some(run) if is_live(&run) || !is_migration => Ok(()),
            _ if self.needs_ticket() => Err(Refusal::NotPresentGuest),
            _ if last.times_forced != self.times_forced => {
                Err(Refusal::ForcedSinceBoot(self.spec.name.clone(), self.times_forced))
            }
            _ if is_migration || self.spec.is_shared || !holds(Rule::RestoreNeedsTicket) => Ok(()),
            // No ticket was there to be voided, so nothing says who has written since the save.
            _ => Err(Refusal::NotPresentGuest),
        }
    }

    /// Admits a guest that is about to resume as `run`. A repetition changes nothing.
    pub(crate) fn resume(&mut self, last: LastRun, run: Run) -> Result<(), Refusal> {
        if [self.tickets.valid(), self.tickets.next].contains(&Some(run)) {
            return Ok(());
        }
        self.may_resume(last, Some(run.generation))?;
        self.tickets.begin_next_if(|next| Some(next.ticket) == last.ticket);
        self.tickets.change(|it| it.next = Some(run));
        Ok(())
    }

    /// Takes the tickets of `other`, if those are later. If two histories disagree, or the earlier has
    /// seen more forces, no guest may resume.
    pub(super) fn keep_latest_tickets(&mut self, other: &Self) {
        let mut both = [&*self, other];
        both.sort_by_key(|it| (it.tickets.changes, it.times_forced));
        let [earlier, later] = both;
        let mut tickets = later.tickets;
        if !tickets.descends_from(&earlier.tickets) || earlier.times_forced > later.times_forced {
            tickets.void(self.generation.max(other.generation));
        }
        self.tickets = tickets;
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::recovery::tests::{attached_entry, host};

    fn run(entry: &Entry, number: u64) -> Run {
        let generation = entry.migration.or(entry.attachment).unwrap().generation;
        Run { ticket: Ticket(number), generation, qemu: QemuId(number), is_unsaved: false }
    }

    fn last(number: u64) -> LastRun {
        LastRun { ticket: Some(Ticket(number)), ..LastRun::default() }
    }

    /// Its guest has ticket 1.
    fn booted() -> Entry {
        let mut entry = attached_entry();
        entry.tickets.issue(run(&entry, 1));
        entry
    }

    fn may_be_restored(entry: &Entry, number: u64) -> bool {
        entry.may_be_restored(last(number)).is_ok()
    }

    fn write(entry: &mut Entry, qemu: Option<u64>) {
        entry.tickets.before_write(entry.attachment.unwrap().generation, qemu.map(QemuId));
    }

    fn prepare_migration(entry: &mut Entry) {
        entry.migration = Some(entry.new_attachment(host(3)));
    }

    #[test]
    fn only_a_write_in_the_guests_absence_voids_its_ticket() {
        for (qemu, survives) in [(Some(1), true), (Some(2), false), (None, false)] {
            let mut entry = booted();
            write(&mut entry, qemu);
            assert_eq!(may_be_restored(&entry, 1), survives, "{qemu:?}");
            assert!(entry.may_resume(LastRun::default(), None).is_err());
        }
    }

    #[test]
    fn a_disk_that_never_had_a_ticket_goes_by_its_count_of_forces() {
        let mut entry = attached_entry();
        write(&mut entry, None);
        entry.note_force();
        assert!(entry.tickets.is_default());
        assert!(matches!(entry.may_resume(last(1), None), Err(Refusal::ForcedSinceBoot(_, 1))));
        assert_eq!(
            entry.may_resume(LastRun { times_forced: 1, ..LastRun::default() }, None),
            Ok(())
        );
    }

    #[test]
    fn a_disk_that_never_had_a_ticket_admits_a_restore_only_if_it_is_shared_or_vouched_for() {
        let mut entry = attached_entry();
        assert_eq!(entry.may_be_restored(last(1)), Err(Refusal::NotPresentGuest));
        let mut shared = entry.clone();
        shared.spec.is_shared = true;
        entry.tickets.vouch_for(entry.generation);
        assert!(may_be_restored(&entry, 1) && may_be_restored(&shared, 1));
    }

    #[test]
    fn a_disk_that_is_set_to_be_shared_no_longer_asks_for_its_ticket() {
        let mut entry = booted();
        entry.spec.is_shared = true;
        write(&mut entry, None);
        assert!(may_be_restored(&entry, 2));
    }

    #[test]
    fn saved_memory_can_be_restored_again_until_a_restore_of_it_has_begun_to_run() {
        let mut entry = booted();
        for attempt in [2, 2, 3] {
            entry.resume(last(1), run(&entry, attempt)).unwrap();
        }
        write(&mut entry, Some(3));
        assert_eq!([1, 2, 3].map(|it| may_be_restored(&entry, it)), [false, false, true]);
    }

    #[test]
    fn a_migration_leaves_only_the_end_that_has_the_disk_a_ticket() {
        let mut entry = booted();
        prepare_migration(&mut entry);
        entry.resume(last(1), run(&entry, 2)).unwrap();
        write(&mut entry, Some(1));
        let aborted = Entry { migration: None, ..entry.clone() };
        entry.reattach(entry.migration.unwrap());
        assert_eq!([1, 2].map(|it| may_be_restored(&aborted, it)), [true, false]);
        assert_eq!([1, 2].map(|it| may_be_restored(&entry, it)), [false, true]);
    }

    #[test]
    fn a_guest_whose_disk_has_moved_unwritten_may_be_restored_but_may_not_migrate() {
        let mut entry = booted();
        prepare_migration(&mut entry);
        entry.reattach(entry.migration.unwrap());
        assert!(may_be_restored(&entry, 1));
        assert_eq!(entry.may_resume(last(1), None), Err(Refusal::NotPresentGuest));
    }

    #[test]
    fn a_force_voids_the_ticket_but_spares_a_guest_on_its_way_to_the_taker() {
        let mut entry = booted();
        prepare_migration(&mut entry);
        entry.resume(last(1), run(&entry, 2)).unwrap();
        entry.note_force();
        assert!(!may_be_restored(&entry, 1));
        entry.reattach(entry.migration.unwrap());
        assert!(may_be_restored(&entry, 2));
    }

    #[test]
    fn the_operator_vouches_for_one_guest() {
        let mut entry = booted();
        entry.tickets.vouch_for(entry.generation);
        entry.resume(last(7), run(&entry, 8)).unwrap();
        write(&mut entry, Some(8));
        assert!(!may_be_restored(&entry, 7));

        entry.tickets.vouch_for(entry.generation);
        write(&mut entry, None);
        assert!(!may_be_restored(&entry, 8), "somebody else has written since");
    }

    #[test]
    fn a_recovery_keeps_the_later_ticket_and_voids_one_that_is_disputed() {
        let first = booted();
        let reissued = |number| {
            let mut entry = first.clone();
            entry.tickets.issue(run(&entry, number));
            entry
        };
        let forced = Entry { times_forced: 1, ..attached_entry() };
        for (other, survives) in [(first.clone(), true), (reissued(3), false), (forced, false)] {
            for (mut kept, other) in [(reissued(2), other.clone()), (other, reissued(2))] {
                kept.keep_latest_attachment(&other);
                assert_eq!(
                    [1, 2, 3].map(|it| may_be_restored(&kept, it)),
                    [false, survives, false]
                );
            }
        }
    }
}
