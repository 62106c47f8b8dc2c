//! Whether a guest that libvirt has migrated may still take its disk.
//!
//! If libvirt loses touch with the destination at the switch-over, it resumes the guest at the source, although
//! that may run at the destination too. The copy there is then stale. No daemon sees this, but both see the
//! silence. So after one, a guest's arrival no longer moves the disk by itself. It moves when the migration is
//! finished by a command, when the source's QEMU has gone without being stopped, or when its host is dead.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use crate::disk::Disk;
use crate::owner::Owner;
use crate::rules::{Rule, holds};
use crate::{Attachment, Time, Urgency};

/// A daemon restarts in less, and libvirt gives a silent destination 30 s.
const SILENCE: Duration = Duration::from_secs(5);
/// By then the hook has ended the ticket of a guest that was stopped, and did not migrate.
const HOOK_ENDS_WITHIN: Duration = Duration::from_secs(20);

/// What one host knows of the end of a disk's migration. Each time is kept with its intent.
#[derive(Default)]
pub struct SwitchOver {
    /// At the destination: when the guest arrived.
    arrival: Cell<Option<(Attachment, Time)>>,
    /// At the destination: a command has finished this migration.
    finished: Cell<Option<Attachment>>,
    /// At either end: when it last heard the other, as the destination follows the index.
    followed: Cell<Option<(Attachment, Time)>>,
    /// At the source, once the destination has been silent: when the guest's QEMU was last seen here.
    doubt: Cell<Option<(Attachment, Time)>>,
    /// Whether that guest had a ticket when the doubt began.
    had_ticket: Cell<bool>,
}

fn time_of(noted: &Cell<Option<(Attachment, Time)>>, intent: Attachment) -> Option<Time> {
    noted.get().filter(|it| it.0 == intent).map(|it| it.1)
}

/// The disk's migration, if libvirt makes it.
fn libvirts_intent(disk: &Disk) -> Option<Attachment> {
    let entry = disk.entry().filter(|_| holds(Rule::DoubtLateArrival))?;
    entry.migration.filter(|intent| entry.tickets.awaits_run_under(intent.generation))
}

impl SwitchOver {
    /// Returns whether that is news.
    pub fn note_arrival(&self, intent: Attachment, now: Time) -> bool {
        let known = time_of(&self.arrival, intent);
        self.arrival.set(Some((intent, known.unwrap_or(now))));
        known.is_none()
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

    /// Whether the destination may move the attachment without the source's word.
    pub(super) fn may_seize(&self, disk: &Disk, intent: Attachment) -> bool {
        let (now, source) = (disk.node.now(), disk.entry().and_then(|it| it.attachment));
        // An NBD guest is seen to arrive only when it writes, which may be long after the switch-over.
        let since = [&self.arrival, &self.followed].map(|noted| time_of(noted, intent));
        libvirts_intent(disk) != Some(intent)
            || self.is_finished(intent)
            || since.into_iter().flatten().min().is_some_and(|at| now - at < SILENCE)
            || source.is_some_and(|it| disk.node.fleet.borrow().is_absent(it.host, now))
    }

    pub(super) fn note_follow(&self, intent: Attachment, now: Time) {
        self.followed.set(Some((intent, now)));
    }

    /// Call it at each of the source's heartbeats.
    pub fn watch_destination(&self, owner: &Rc<Owner>) {
        let (disk, now) = (&owner.disk, owner.node.now());
        let Some(intent) = libvirts_intent(disk).filter(|_| disk.has_qemu()) else { return };
        let is_doubted = time_of(&self.doubt, intent).is_some();
        if is_doubted || time_of(&self.followed, intent).is_some_and(|at| now - at > SILENCE) {
            self.doubt.set(Some((intent, now)));
            if !is_doubted {
                self.had_ticket.set(owner.entry().tickets.present().is_some());
                // A swap that the destination sent as it fell silent can then no longer land.
                owner.spawn(Urgency::Guest, async |owner| owner.try_registry().await);
            }
        }
    }

    /// Whether the source keeps the disk although the guest has arrived.
    pub fn is_in_doubt(&self, disk: &Disk) -> bool {
        let seen = libvirts_intent(disk).and_then(|intent| time_of(&self.doubt, intent));
        let was_stopped =
            self.had_ticket.get() && disk.entry().is_some_and(|entry| entry.tickets.is_void());
        seen.is_some_and(|at| disk.node.now() - at < HOOK_ENDS_WITHIN || was_stopped)
    }
}
