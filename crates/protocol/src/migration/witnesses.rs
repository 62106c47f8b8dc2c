//! What a migration's source knows of a guest from all of its disks, so that those stay together.
//!
//! The disks may be on different shards. A write and a handover are each judged under this one lock, so
//! that no disk acknowledges a write after the switch-over while another follows the guest.

use std::collections::{BTreeMap, BTreeSet};

use tandem_log::DiskId;

use crate::rules::{Rule, holds};
use crate::{GuestState, QemuId, Ticket};

/// What one disk has seen since a run of its guest arrived at another host.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fact {
    /// That run has asked for the disk, so the switch-over is past.
    Asked,
    /// libvirt has said since then that the guest here is still stopped for the switch-over.
    Stopped,
    /// Some client has sent a write since then.
    Written,
    /// The guest here has run since then.
    Resumed,
    /// The disk has followed that run, or is about to.
    HandedOver,
}

/// Whether a run that has arrived elsewhere gets a disk.
#[derive(PartialEq, Eq)]
pub(super) enum Finding {
    Rightful,
    Stale,
    Unknown,
}

/// What a disk knows of its guest's departure.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Presence {
    Staying,
    /// It has stopped this disk's device for a migration, which NBD never shows.
    Stopped,
    /// It has stopped every disk's.
    Left,
}

/// The facts of all of a host's disks.
#[derive(Default)]
pub struct Witnesses {
    /// Each disk's guest. One that has left is remembered after its QEMU has exited.
    guests: BTreeMap<DiskId, (QemuId, Presence)>,
    /// By the run's ticket. A disk keeps only those of the last run that it has heard of.
    facts: BTreeSet<(u64, Fact, DiskId)>,
    /// The disks that the daemon may have handed over before it restarted, each with the run that may have it.
    /// That is `None` until the disk's entry has been read.
    unaccounted: BTreeMap<DiskId, Option<Ticket>>,
}

impl Witnesses {
    /// `disk` has this guest now, which may have stopped its device for a migration.
    pub fn note_guest(&mut self, disk: DiskId, guest: Option<QemuId>, has_stopped: bool) {
        let Some(guest) = guest else {
            if self.guests.get(&disk).is_some_and(|it| it.1 != Presence::Left) {
                self.guests.remove(&disk);
            }
            return;
        };
        let own = if has_stopped { Presence::Stopped } else { Presence::Staying };
        self.guests.insert(disk, (guest, own));
        let stays = self.guests.values().any(|it| *it == (guest, Presence::Staying));
        for it in self.guests.values_mut().filter(|it| it.0 == guest && it.1 != Presence::Staying) {
            it.1 = if stays { Presence::Stopped } else { Presence::Left };
        }
    }

    /// This host no longer offers `disk`.
    pub fn forget_guest(&mut self, disk: DiskId) {
        self.guests.remove(&disk);
    }

    /// Before the daemon restarted, `disk` may have followed `run`, or any run if that is `None`.
    pub fn suspect_handover(&mut self, disk: DiskId, run: Option<Ticket>) {
        self.unaccounted.insert(disk, run);
    }

    /// It has turned out which run `disk` had followed, if any.
    pub(super) fn account_for(&mut self, disk: DiskId, followed: Option<Ticket>) {
        self.unaccounted.remove(&disk);
        if let Some(run) = followed.filter(|_| holds(Rule::RecallHandovers)) {
            self.note(disk, run, Fact::HandedOver);
        }
    }

    /// `run` asks for `disk`, whose device may have stopped during this migration. A stop after the first
    /// request is for some later migration, and says nothing of `run`.
    pub(super) fn judge(&mut self, disk: DiskId, run: Ticket, has_stopped: bool) -> Finding {
        let has_left = has_stopped
            && !self.facts.contains(&(run.0, Fact::Asked, disk))
            && self.guests.get(&disk).is_some_and(|it| it.1 == Presence::Left);
        self.note(disk, run, Fact::Asked);
        let is_stopped = has_left || self.has(run, Fact::Stopped);
        if self.has(run, Fact::Resumed) {
            Finding::Stale
        } else if self.has_handed_over(run) || is_stopped && !self.is_outdated(run) {
            self.note(disk, run, Fact::HandedOver);
            Finding::Rightful
        } else {
            Finding::Unknown
        }
    }

    /// A write has reached `disk`. Returns whether it may be served.
    pub(super) fn note_write(&mut self, disk: DiskId, run: Ticket, is_guests: bool) -> bool {
        if self.may_have_handed_over(run) {
            return false;
        }
        if self.has(run, Fact::Asked) && holds(Rule::ShutOutStaleCopy) {
            self.note(disk, run, Fact::Written);
            if is_guests {
                self.note(disk, run, Fact::Resumed);
            }
        }
        true
    }

    /// libvirt has answered a question that was put after `run` had asked for `disk`.
    pub fn note_state(&mut self, disk: DiskId, run: Ticket, state: GuestState) {
        // A late answer about an earlier run must not displace the facts of the present one.
        if self.facts.contains(&(run.0, Fact::Asked, disk)) && !self.may_have_handed_over(run) {
            let is_running = state == GuestState::Running;
            self.note(disk, run, if is_running { Fact::Resumed } else { Fact::Stopped });
        }
    }

    /// The guest has run since libvirt gave up the migration to `run`. Returns whether that shuts `run` out.
    pub(super) fn note_stay(&mut self, disk: DiskId, run: Ticket) -> bool {
        let is_in_time = !self.may_have_handed_over(run);
        if is_in_time {
            self.note(disk, run, Fact::Resumed);
        }
        is_in_time
    }

    /// The destination did not take `disk` after all, and this host serves it again.
    pub(super) fn note_return(&mut self, disk: DiskId, run: Ticket) {
        self.facts.remove(&(run.0, Fact::HandedOver, disk));
    }

    /// False only if no disk has followed `run`, before a restart or since.
    pub(super) fn may_have_handed_over(&self, run: Ticket) -> bool {
        let is_suspected = self.unaccounted.values().any(|it| it.is_none_or(|it| it == run));
        self.has_handed_over(run) || is_suspected && holds(Rule::AwaitFormerHandovers)
    }

    /// Whether any disk is known to have followed `run`.
    fn has_handed_over(&self, run: Ticket) -> bool {
        self.has(run, Fact::HandedOver) && holds(Rule::DisksLeaveTogether)
    }

    /// Whether any disk has had a write that `run` knows nothing of.
    fn is_outdated(&self, run: Ticket) -> bool {
        self.has(run, Fact::Written)
    }

    fn has(&self, run: Ticket, fact: Fact) -> bool {
        self.facts
            .range((run.0, fact, DiskId(0))..=(run.0, fact, DiskId(u64::MAX)))
            .next()
            .is_some()
    }

    fn note(&mut self, disk: DiskId, run: Ticket, fact: Fact) {
        if self.facts.insert((run.0, fact, disk)) {
            self.facts.retain(|it| it.2 != disk || it.0 == run.0);
        }
    }
}
