//! Whether a guest that libvirt has migrated may take its disk.
//!
//! If libvirt loses touch with the destination at the switch-over, it resumes the guest at the source, although
//! that may run at the destination too. The copy there is then stale. So its arrival moves the disk only if the
//! source knows that its own guest has left. Otherwise the disk moves when the migration is finished by a
//! command, when the source's QEMU has gone without being stopped, or when its host is dead.

use std::cell::Cell;
use std::time::Duration;

use crate::disk::Disk;
use crate::rules::{Rule, holds};
use crate::{Attachment, Time};

/// A source that keeps the disk for this long after the arrival has probably resumed its guest.
const SOURCE_ENDS_WITHIN: Duration = Duration::from_secs(5);
/// By then the hook has ended the ticket of a guest that was stopped, and did not migrate.
const HOOK_ENDS_WITHIN: Duration = Duration::from_secs(20);

/// What one host knows of the end of a disk's migration. Each fact is kept with its intent.
#[derive(Default)]
pub struct SwitchOver {
    /// At the destination: when the guest arrived.
    arrival: Cell<Option<(Attachment, Time)>>,
    /// At either end: a command has said that the guest has moved.
    finished: Cell<Option<Attachment>>,
    /// At the destination: the source has kept the disk for so long that its death no longer decides.
    rebuffed: Cell<Option<Attachment>>,
    /// At the source, once it has kept the disk: the last time at which the guest's QEMU may have been here.
    doubt: Cell<Option<(Attachment, Time)>>,
}

fn time_of(noted: &Cell<Option<(Attachment, Time)>>, intent: Attachment) -> Option<Time> {
    noted.get().filter(|it| it.0 == intent).map(|it| it.1)
}

impl SwitchOver {
    /// Returns whether that is news.
    pub fn note_arrival(&self, intent: Attachment, now: Time) -> bool {
        let known = time_of(&self.arrival, intent);
        self.arrival.set(Some((intent, known.unwrap_or(now))));
        known.is_none()
    }

    /// The guest that had arrived is gone. A later one may come under the same intent.
    pub fn forget_arrival(&self, intent: Attachment) {
        if !self.is_finished(intent) {
            self.arrival.take();
            self.rebuffed.take();
        }
    }

    pub fn has_arrived(&self, intent: Attachment) -> bool {
        time_of(&self.arrival, intent).is_some()
    }

    pub fn note_finish(&self, intent: Attachment) {
        self.finished.set(Some(intent));
    }

    pub(super) fn is_finished(&self, intent: Attachment) -> bool {
        self.finished.get() == Some(intent)
    }

    /// The disk's migration, if libvirt makes it and nobody has said how it ended.
    fn open_intent(&self, disk: &Disk) -> Option<Attachment> {
        let entry = disk.entry().filter(|_| holds(Rule::DoubtLateArrival))?;
        let intent = entry.migration.filter(|it| !self.is_finished(*it))?;
        entry.tickets.awaits_run_under(intent.generation).then_some(intent)
    }

    /// The source has answered a request for the disk, and has kept it.
    pub(super) fn note_refusal(&self, intent: Attachment, now: Time) {
        if time_of(&self.arrival, intent).is_some_and(|at| now - at > SOURCE_ENDS_WITHIN) {
            self.rebuffed.set(Some(intent));
        }
    }

    /// Whether only the source or a command can give the destination the disk.
    pub(super) fn is_rebuffed(&self, intent: Attachment) -> bool {
        self.rebuffed.get() == Some(intent) && !self.is_finished(intent)
    }

    /// Whether the destination may move the attachment without the source's word.
    pub(super) fn may_seize(&self, disk: &Disk, intent: Attachment) -> bool {
        let (now, source) = (disk.node.now(), disk.entry().and_then(|it| it.attachment));
        let is_dead = source.is_some_and(|it| disk.node.fleet.borrow().is_absent(it.host, now));
        self.open_intent(disk) != Some(intent) || is_dead && !self.is_rebuffed(intent)
    }

    /// The destination's guest has arrived. Returns whether this host gives it the disk.
    pub(super) fn agrees_to_hand_over(&self, disk: &Disk) -> bool {
        let Some(intent) = disk.attached().and(self.open_intent(disk)) else { return true };
        let may_be_here = match time_of(&self.doubt, intent) {
            Some(_) => disk.has_qemu(),
            None => !disk.has_guest_left(),
        };
        if may_be_here {
            self.doubt.set(Some((intent, disk.node.now())));
        }
        !self.is_in_doubt(disk)
    }

    /// Whether the source keeps the disk although the guest has arrived.
    pub fn is_in_doubt(&self, disk: &Disk) -> bool {
        let Some((intent, entry)) = self.open_intent(disk).zip(disk.entry()) else { return false };
        // A guest that the operator has vouched for may have had no ticket to end.
        let was_stopped =
            entry.tickets.is_void() && !entry.tickets.is_vouched_for(intent.generation);
        time_of(&self.doubt, intent)
            .is_some_and(|at| disk.node.now() - at < HOOK_ENDS_WITHIN || was_stopped)
    }
}
