//! Whether a guest that libvirt has migrated may take its disk.
//!
//! If libvirt loses touch with the destination at the switch-over, it resumes the guest at the source, although
//! that may run at the destination too. The copy there is then stale. So its arrival moves the disk only if the
//! source knows that its own guest has left, from its stopped devices or from libvirt. Otherwise the disk moves when
//! the migration is finished by a command, when the source's QEMU has gone without being stopped, or when its host is dead.
//! A source whose guest runs after the arrival ends the migration. The copy may never ask for the disk while the
//! source lives, so the source also watches its guest from the moment that the destination's hook announces the copy.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use super::witnesses::Finding;
use crate::disk::Disk;
use crate::rules::{Rule, holds};
use crate::task::OnDrop;
use crate::{Action, Attachment, Entry, GuestRequest, Question, Ticket, Time, Urgency};

/// How often libvirt is asked again, and how often a held write looks whether another shard has freed it.
const RECHECK_INTERVAL: Duration = Duration::from_millis(500);
/// How often libvirt is asked whether it has given a migration up. Each question is a process.
const WATCH_INTERVAL: Duration = Duration::from_secs(1);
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
    /// At the source: the run that the destination has last named.
    claimant: Cell<Option<(Attachment, Ticket)>>,
    /// At the source: when libvirt may next be asked about the guest.
    next_question: Cell<Time>,
    is_watching: Cell<bool>,
    is_ending: Cell<bool>,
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
        // After a failure, the copy's next request or libvirt's next answer tries again.
        let ended = disk.update(|entry| {
            if disk.switch_over.awaited_run(entry) == Some(run)
                && disk.switch_over.open_intent(&disk).is_some()
            {
                entry.migration = None;
                entry.decisions.count();
            }
            Ok(())
        });
        let _ = ended.await;
    });
}

/// A handover that the destination does not complete must not hold up the guest's writes for ever.
fn watch_for_return(disk: &Rc<Disk>, intent: Attachment, run: Ticket) {
    let (node, disk) = (&disk.node, disk.clone());
    let closing = disk.claim().map(|it| it.epoch);
    node.spawn(Urgency::Guest, async move {
        let is_back = || disk.serving().is_some_and(|it| Some(it.epoch) > closing);
        disk.changed.until(|| is_back() || disk.attached().is_none()).await;
        if disk.attached().is_some_and(|it| it.generation < intent.generation) {
            disk.node.shard.common().witnesses.lock().note_return(disk.id, run);
        }
    });
}

fn noted_for<T: Copy>(noted: &Cell<Option<(Attachment, T)>>, intent: Attachment) -> Option<T> {
    noted.get().filter(|it| it.0 == intent).map(|it| it.1)
}

impl SwitchOver {
    /// Returns whether that is news.
    pub fn note_arrival(&self, intent: Attachment, now: Time) -> bool {
        let known = noted_for(&self.arrival, intent);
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
        noted_for(&self.arrival, intent).is_some()
    }

    pub fn note_finish(&self, intent: Attachment) {
        self.finished.set(Some(intent));
    }

    pub(super) fn is_finished(&self, intent: Attachment) -> bool {
        self.finished.get() == Some(intent)
    }

    pub(super) fn note_claimant(&self, intent: Attachment, run: Ticket) {
        self.claimant.set(Some((intent, run)));
    }

    /// The run that libvirt has brought to the destination. A source that is cut off from etcd has only that host's word.
    fn awaited_run(&self, entry: &Entry) -> Option<Ticket> {
        let intent = entry.migration?;
        entry.tickets.awaited_under(intent.generation).or(noted_for(&self.claimant, intent))
    }

    /// The disk's migration, if libvirt makes it and nobody has said how it ended.
    fn open_intent(&self, disk: &Disk) -> Option<Attachment> {
        let entry = disk.entry().filter(|_| holds(Rule::DoubtLateArrival))?;
        let intent = entry.migration.filter(|it| !self.is_finished(*it))?;
        self.awaited_run(&entry).and(Some(intent))
    }

    /// The run that would take the disk from this host, while that is undecided.
    fn rival(&self, disk: &Disk) -> Option<Ticket> {
        disk.attached().and(self.open_intent(disk)).and_then(|_| self.awaited_run(&*disk.entry()?))
    }

    /// Follows a change of the entry. Asks libvirt about the guest here for as long as that has a rival.
    pub fn watch_guest(&self, disk: &Rc<Disk>) {
        let is_wanted = self.rival(disk).is_some() && holds(Rule::WatchMigratingGuest);
        if !is_wanted || self.is_watching.replace(true) {
            return;
        }
        let (node, disk) = (&disk.node, disk.clone());
        node.spawn(Urgency::Guest, async move {
            let _done = OnDrop(|| disk.switch_over.is_watching.set(false));
            while let Some(run) = disk.switch_over.rival(&disk) {
                let question = Question::HasStayed;
                disk.node.act(Action::AskLibvirt { disk: disk.id, run, question });
                disk.node.clock.sleep(WATCH_INTERVAL).await;
            }
        });
    }

    /// libvirt has given up the migration that made `run`, and the guest runs on here.
    pub fn note_stay(&self, disk: &Rc<Disk>, run: Ticket) {
        if self.rival(disk) == Some(run)
            && disk.node.shard.common().witnesses.lock().note_stay(disk.id, run)
        {
            shut_out(disk, run);
        }
    }

    /// The source has answered a request for the disk, and has kept it.
    pub(super) fn note_refusal(&self, intent: Attachment, now: Time) {
        if noted_for(&self.arrival, intent).is_some_and(|at| now - at > SOURCE_ENDS_WITHIN) {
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
    /// Returns whether the request may go on.
    pub fn note_request(&self, disk: &Disk, request: &GuestRequest) -> bool {
        let run = request.op.is_write().then(|| self.awaited_run(&*disk.entry()?));
        let Some(run) = run.flatten() else { return true };
        // Beside another client it may be a tool's, which must not cost a rightful guest its disks.
        let is_guests = disk.qemu().is_some() && disk.clients_of(request.generation) == 1;
        disk.attached().is_none_or(|it| it.generation != request.generation)
            || disk.node.shard.common().witnesses.lock().note_write(disk.id, run, is_guests)
    }

    /// Whether writes wait here, because another of the guest's disks has followed it.
    pub fn holds_writes(&self, disk: &Disk) -> bool {
        let run = disk.attached().and(disk.entry()).and_then(|it| self.awaited_run(&it));
        run.is_some_and(|run| disk.node.shard.common().witnesses.lock().has_handed_over(run))
    }

    /// Keeps a write that may not go on, until this disk has moved too or its migration has ended.
    #[cold]
    pub fn hold(&self, disk: &Rc<Disk>, request: GuestRequest) {
        let (node, disk) = (&disk.node, disk.clone());
        node.spawn(Urgency::Guest, async move {
            while disk.switch_over.holds_writes(&disk) {
                disk.node.clock.within(RECHECK_INTERVAL, disk.changed.next()).await;
            }
            disk.admit(request);
        });
    }

    /// The destination's guest has arrived. Returns whether this host gives it the disk.
    pub(super) fn agrees_to_hand_over(&self, disk: &Rc<Disk>) -> bool {
        let run = disk.attached().and(disk.entry()).and_then(|it| self.awaited_run(&it));
        let Some((intent, run)) = self.open_intent(disk).zip(run) else { return true };
        let (now, is_first) = (disk.node.now(), noted_for(&self.doubt, intent).is_none());
        let left = disk.qemu().filter(|_| is_first && disk.has_guest_left());
        let finding = disk.node.shard.common().witnesses.lock().judge(disk.id, run, left);
        match finding {
            Finding::Rightful => watch_for_return(disk, intent, run),
            Finding::Stale => shut_out(disk, run),
            Finding::Unknown => {
                if is_first || disk.qemu().is_some() {
                    self.doubt.set(Some((intent, now)));
                }
                if disk.qemu().is_some() && now >= self.next_question.get() {
                    self.next_question.set(now + RECHECK_INTERVAL);
                    let question = Question::State;
                    disk.node.act(Action::AskLibvirt { disk: disk.id, run, question });
                }
                return !self.is_in_doubt(disk);
            }
        }
        finding == Finding::Rightful
    }

    /// Whether the source keeps the disk although the guest has arrived.
    pub fn is_in_doubt(&self, disk: &Disk) -> bool {
        let Some((intent, entry)) = self.open_intent(disk).zip(disk.entry()) else { return false };
        let was_stopped = entry.was_stopped_at_source();
        let witnesses = &disk.node.shard.common().witnesses;
        let is_outdated =
            self.awaited_run(&entry).is_some_and(|run| witnesses.lock().is_outdated(run));
        noted_for(&self.doubt, intent)
            .is_some_and(|at| disk.node.now() - at < HOOK_ENDS_WITHIN || was_stopped || is_outdated)
    }
}
