//! Whether a guest that libvirt has migrated may take its disk.
//!
//! If libvirt loses touch with the destination at the switch-over, it resumes the guest at the source, although
//! that may run at the destination too. The copy there is then stale. So its arrival moves the disk only if the
//! source knows that its own guest has left. Otherwise the disk moves when the migration is finished by a
//! command, when the source's QEMU has gone without being stopped, or when its host is dead.
//! A source whose guest writes after the arrival ends the migration.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::DiskId;

use crate::disk::Disk;
use crate::rules::{Rule, holds};
use crate::task::OnDrop;
use crate::{Attachment, Entry, GuestRequest, QemuId, Ticket, Time, Urgency};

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
    /// At the source: the run from which it has last kept the disk. Several may come under one intent.
    refused: Cell<Option<Ticket>>,
    /// The same, once any client has sent a write since.
    outdated: Cell<Option<Ticket>>,
    is_ending: Cell<bool>,
}

/// What a host's disks tell each other, on whichever shard, so that a guest's disks stay together.
#[derive(Default)]
pub struct Witnesses {
    /// Each disk's QEMU, unless the disk has seen its guest leave.
    staying: BTreeMap<DiskId, QemuId>,
    /// The last run after whose arrival elsewhere each disk's QEMU has written here.
    stale: BTreeMap<DiskId, Ticket>,
}

impl Witnesses {
    pub fn note_staying(&mut self, disk: DiskId, qemu: Option<QemuId>) {
        match qemu {
            Some(qemu) => self.staying.insert(disk, qemu),
            None => self.staying.remove(&disk),
        };
    }
}

/// Whether every disk of its QEMU has seen the guest leave. One over NBD never does.
fn has_guest_left_all(disk: &Disk) -> bool {
    let qemu = disk.qemu();
    disk.has_guest_left()
        && disk.node.shard.common().witnesses.lock().staying.values().all(|it| Some(*it) != qemu)
}

fn awaited_run(entry: &Entry) -> Option<Ticket> {
    entry.tickets.awaited_under(entry.migration?.generation)
}

/// Ends the intent of a stale copy, so that no restart forgets what it is.
fn shut_out(disk: &Rc<Disk>, run: Ticket) {
    if disk.switch_over.is_ending.replace(true) {
        return;
    }
    let (node, disk) = (&disk.node, disk.clone());
    node.spawn(Urgency::Guest, async move {
        let _done = OnDrop(|| disk.switch_over.is_ending.set(false));
        let name = disk.entry().map(|it| it.spec.name.clone());
        tracing::warn!(disk = name, "the guest runs on here: ending its migration");
        // After a failure, the copy's next request tries again.
        let ended = disk.update(|entry| {
            if awaited_run(entry) == Some(run) && disk.switch_over.open_intent(&disk).is_some() {
                entry.migration = None;
                entry.decisions.count();
            }
            Ok(())
        });
        let _ = ended.await;
    });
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

    /// Call this when a request reaches the host, and not when it is served. QEMU waits for its writes
    /// before a switch-over, so one that it sends after the arrival is from a guest that was resumed.
    pub fn note_request(&self, disk: &Disk, request: &GuestRequest) {
        let Some(run) = self.refused.get() else { return };
        if !request.op.is_write()
            || disk.attached().is_none_or(|it| it.generation != request.generation)
        {
            return;
        }
        self.outdated.set(Some(run));
        // Beside another client it may be a tool's, which must not cost a rightful guest its disks.
        if disk.qemu().is_some() && disk.clients_of(request.generation) == 1 {
            disk.node.shard.common().witnesses.lock().stale.insert(disk.id, run);
            self.refused.take();
        }
    }

    /// The destination's guest has arrived. Returns whether this host gives it the disk.
    pub(super) fn agrees_to_hand_over(&self, disk: &Rc<Disk>) -> bool {
        let Some(intent) = disk.attached().and(self.open_intent(disk)) else { return true };
        let run =
            disk.entry().and_then(|it| awaited_run(&it)).filter(|_| holds(Rule::ShutOutStaleCopy));
        let witnesses = &disk.node.shard.common().witnesses;
        if let Some(run) = run.filter(|run| witnesses.lock().stale.values().any(|it| it == run)) {
            shut_out(disk, run);
            return false;
        }
        let may_be_here = match time_of(&self.doubt, intent) {
            Some(_) => disk.qemu().is_some(),
            None => !has_guest_left_all(disk),
        };
        if may_be_here {
            self.doubt.set(Some((intent, disk.node.now())));
        }
        let is_kept = self.is_in_doubt(disk);
        self.refused.set(run.filter(|_| is_kept));
        !is_kept
    }

    /// Whether the source keeps the disk although the guest has arrived.
    pub fn is_in_doubt(&self, disk: &Disk) -> bool {
        let Some((intent, entry)) = self.open_intent(disk).zip(disk.entry()) else { return false };
        // A guest that the operator has vouched for may have had no ticket to end.
        let was_stopped =
            entry.tickets.is_void() && !entry.tickets.is_vouched_for(intent.generation);
        let is_outdated = self.outdated.get() == awaited_run(&entry);
        time_of(&self.doubt, intent)
            .is_some_and(|at| disk.node.now() - at < HOOK_ENDS_WITHIN || was_stopped || is_outdated)
    }
}
