//! What all parts of an owner share: its disk and epoch, its entry, its phase, and the scope of its tasks.

use std::cell::{Cell, Ref, RefCell};
use std::rc::Rc;

use tandem_log::outline::Outline;
use tandem_log::record::RecordMeta;
use tandem_log::{Epoch, Seq, Span};

use super::Backoff;
use crate::disk::Disk;
use crate::node::Node;
use crate::share::ArrayShare;
use crate::task::{Scope, Signal, yield_now};
use crate::{Entry, Refusal, Urgency};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    Opening,
    /// It repairs and destages the log that it has inherited. Guests and commands still wait, until the
    /// volume knows of this epoch.
    Open,
    Serving,
    /// Finishing what is in flight. It never serves again.
    Closing,
    Ended,
}

/// This host's claim on one epoch of one disk. It knows none of the owner's other parts.
pub struct Claim {
    node: Rc<Node>,
    disk: Rc<Disk>,
    epoch: Epoch,
    share: ArrayShare,
    /// The latest entry that has this claim.
    entry: RefCell<Rc<Entry>>,
    /// It never goes back.
    phase: Cell<Phase>,
    /// A change keeps new writes waiting, and may yet let them go on.
    holds_writes: Cell<bool>,
    scope: Scope,
    changed: Signal,
    progress: Signal,
}

impl Claim {
    pub(super) fn new(disk: &Rc<Disk>, epoch: Epoch, entry: Rc<Entry>) -> Self {
        assert!(entry.is_claimed_by(disk.node.me, epoch));
        Self {
            node: disk.node.clone(),
            disk: disk.clone(),
            epoch,
            share: disk.node.shares.of(&entry.spec.volume),
            entry: entry.into(),
            phase: Phase::Opening.into(),
            holds_writes: Cell::default(),
            scope: Scope::default(),
            changed: Signal::default(),
            progress: Signal::default(),
        }
    }

    pub fn node(&self) -> &Rc<Node> {
        &self.node
    }

    /// This shard's share of the disk's array.
    pub fn share(&self) -> &ArrayShare {
        &self.share
    }

    pub fn disk(&self) -> &Rc<Disk> {
        &self.disk
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Wakes the tasks: at each heartbeat while it has work, and when anything changes but the commit point.
    pub fn changed(&self) -> &Signal {
        &self.changed
    }

    /// Is notified when a record has committed, or a lock has been released.
    pub(super) fn progress(&self) -> &Signal {
        &self.progress
    }

    /// Runs a task until it returns or the claim ends.
    pub(super) fn run(&self, urgency: Urgency, task: impl Future<Output = ()> + 'static) {
        self.node.tasks.spawn(&self.scope, urgency, task);
    }

    /// Enters the last phase. A task that is running goes on to its next wait, and no task is polled again.
    pub(super) fn end_tasks(&self) {
        assert_ne!(self.phase(), Phase::Ended, "a claim ends once");
        self.enter(Phase::Ended);
        self.node.tasks.cancel(&self.scope);
    }

    pub(super) fn set_holds_writes(&self, holds: bool) {
        assert_ne!(self.holds_writes.get(), holds, "one change at a time holds writes");
        self.holds_writes.set(holds);
    }

    /// Takes a newer entry, and returns the one that it replaces.
    pub(super) fn replace_entry(&self, entry: Rc<Entry>) -> Rc<Entry> {
        assert!(entry.is_claimed_by(self.node.me, self.epoch));
        self.entry.replace(entry)
    }

    /// The entry, without a change to its reference count. Never hold it across an `await`.
    pub(super) fn borrow_entry(&self) -> Ref<'_, Rc<Entry>> {
        self.entry.borrow()
    }

    /// Whether a new record or a write-through may begin.
    pub(super) fn takes_writes(&self) -> bool {
        self.phase() == Phase::Serving && !self.holds_writes.get()
    }

    pub(super) fn enter(&self, phase: Phase) {
        self.phase.set(self.phase().max(phase));
        self.changed.notify();
        self.disk.changed.notify();
    }

    pub fn phase(&self) -> Phase {
        self.phase.get()
    }

    pub async fn ended(&self) {
        self.disk.changed.until(|| self.phase() == Phase::Ended).await;
    }

    /// Returns when the claim has ended, or the disk has been detached under it.
    pub async fn stopped_serving_guest(&self) {
        let is_detached = || self.entry.borrow().attachment.is_none();
        self.disk.changed.until(|| self.phase() == Phase::Ended || is_detached()).await;
    }

    pub fn entry(&self) -> Rc<Entry> {
        self.entry.borrow().clone()
    }

    pub(super) fn watermark(&self) -> Seq {
        self.entry.borrow().watermark
    }

    pub(super) fn copies(&self) -> usize {
        self.entry.borrow().spec.copies
    }

    pub fn weight(&self) -> u64 {
        self.entry.borrow().spec.weight.max(1).into()
    }

    /// Changes the entry, unless a newer claim has been made.
    pub(super) async fn change_entry(
        &self,
        mut change: impl FnMut(&mut Entry),
    ) -> Result<(), Refusal> {
        let mut ours = |entry: &mut Entry| (entry.epoch == self.epoch).then(|| change(entry));
        self.disk.update(|entry| ours(entry).ok_or(Refusal::NotOwner)).await
    }

    /// Waits until the registry has taken a swap that changes nothing. One that is over its quota, or is
    /// halted, would still answer a read.
    pub async fn try_registry(&self) {
        while let Some(entry) = self.disk.entry()
            && !self.disk.compare_and_swap(Entry::clone(&entry)).await
        {
            // The answer may have ended this claim, which cancels this task when it yields.
            yield_now().await;
        }
        yield_now().await;
    }

    pub(super) async fn back_off(&self, backoff: &mut Backoff) {
        let pause = backoff.next(&mut self.node.rng.borrow_mut());
        self.node.clock.sleep(pause).await;
    }

    pub(super) fn log_bytes_between(&self, from: Seq, to: Seq) -> u64 {
        let log = self.entry().log_until(to);
        log.iter().map(|seqs| (seqs.start.max(from)..seqs.end).bytes()).sum()
    }

    pub fn registry_connected(&self) {
        self.changed.notify();
    }

    pub(super) fn metas(&self, outline: &Outline) -> impl Iterator<Item = RecordMeta> {
        outline.metas(self.node.geometry.sector_bytes)
    }
}
