//! A write, from its admission to its answer. It is all plain calls, with no `await`.
//!
//! 1. [`WritePath::write`] queues it, and `admit_next` takes it when `route` says that it may go.
//! 2. `append` gives it a position in the log, and sends it to the mirrors and to flash at once.
//! 3. [`WritePath::stored_locally`] and [`WritePath::acknowledged`] note its copies.
//! 4. `commit` puts it in the index and answers the guest.
//!
//! A small write is admitted as it arrives. Large writes, and any that had to wait, are admitted by
//! [`WritePath::admit_step`], so that the driver can send answers between any two steps. Before a
//! large write is admitted, `stage` sends its data to the mirrors: see [`crate::write::staging`].
//!
//! If it is late, [`WritePath::chase_oldest`] sends it to a standby, and then to the array journal.

mod large;
mod late;
mod room;

use std::cell::{Ref, RefMut};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use tandem_log::draft::MAX_DRAFT_SECTORS;
use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::{SECTOR_BYTES, Sector, Seq, Span};

use self::room::Route;
use super::send_window::{SendWindow, Traffic};
use crate::fullness::Fullness;
use crate::holder::{Completion, Stream};
use crate::message::{AppendContext, Body, DraftId, Health, StagedRecord};
use crate::node::Node;
use crate::owner::Owner;
use crate::owner::payload::Payload;
use crate::owner::through::Priority;
use crate::rules::{Rule, holds};
use crate::timings::WriteTimings;
use crate::write::admission::{Admission, InDoubt, Size, WriteKey, WritePart};
use crate::write::commit_queue::{CommitQueue, LocalCopy, Pending};
use crate::write::newcomers::Newcomers;
use crate::write::replica_set::{MemberSet, ReplicaSet};
use crate::write::staging::Staging;
use crate::write::throttle::Throttle;
use crate::*;

/// One step of admission numbers the records of one draft, or as many small writes as take as long.
const STEP_BYTES: u64 = MAX_DRAFT_SECTORS * SECTOR_BYTES;

/// All that a claim's writes change, apart from the index and the replica map.
pub struct WriteState {
    pub admission: Admission,
    staging: Staging,
    pub throttle: Throttle,
    pub replicas: ReplicaSet,
    pub newcomers: Newcomers,
    pub commits: CommitQueue<Waiter>,
    pub timings: WriteTimings,
    send_window: SendWindow,
    draft_window: SendWindow,
    /// Since when writes have found no way into the log.
    unmirrored_since: Option<Time>,
}

impl WriteState {
    pub fn new(spec: &DiskSpec, node: &Node) -> Self {
        Self {
            admission: Admission::default(),
            staging: Staging::default(),
            throttle: Throttle::new(node.tuning.get().longest_pause),
            replicas: ReplicaSet::new(spec.copies, node.tuning.get().hedge_after),
            newcomers: Newcomers::default(),
            commits: CommitQueue::new(Seq(0)),
            timings: WriteTimings::default(),
            send_window: SendWindow::new(node.shard.clone(), Traffic::Records),
            draft_window: SendWindow::new(node.shard.clone(), Traffic::Drafts),
            unmirrored_since: None,
        }
    }
}

/// Who waits for a record to commit.
pub enum Waiter {
    Guest(WritePart),
    Task(oneshot::Sender<()>),
    /// Destage, for a record that repeats older data, and so changes nothing that a guest or a backup sees.
    Copy(oneshot::Sender<()>),
}

/// The write state, borrowed once for the handling of one event. Never hold it across an `await`.
pub struct WritePath<'a> {
    owner: &'a Owner,
    node: &'a Node,
    entry: Ref<'a, Rc<Entry>>,
    state: RefMut<'a, WriteState>,
}

impl Owner {
    pub fn write_path(&self) -> WritePath<'_> {
        let (entry, state) = (self.borrow_entry(), self.log.writes.borrow_mut());
        WritePath { owner: self, node: self.node(), entry, state }
    }
}

impl Drop for WritePath<'_> {
    fn drop(&mut self) {
        let bytes = self.state.commits.uncommitted_bytes();
        self.state.send_window.set(bytes);
        let bytes = self.state.staging.unconfirmed_bytes(self.state.replicas.active());
        self.state.draft_window.set(bytes);
    }
}

impl WritePath<'_> {
    /// Takes a guest's write. `doubt` comes with one that an earlier claim left unfinished.
    pub fn write(&mut self, request: GuestRequest, range: Range<Sector>, doubt: Option<InDoubt>) {
        if self.state.admission.push(request, range, doubt) == Size::Small {
            self.admit_next();
        } else {
            self.stage();
        }
        self.admit_soon();
    }

    /// Asks for [`Self::admit_step`] to be called, if any write waits.
    pub fn admit_soon(&self) {
        if self.state.admission.has_queued() {
            self.owner.log.admissible.notify();
        }
    }

    /// Admits waiting writes for a few microseconds. Returns whether more may be able to go.
    pub fn admit_step(&mut self) -> bool {
        let (mut spent_bytes, mut has_more) = (0, true);
        while has_more && spent_bytes < STEP_BYTES {
            // A large write that has no draft would be sent whole.
            if spent_bytes == 0 || self.state.staging.oldest().is_none() {
                self.stage();
            }
            match self.admit_next() {
                Some(log_bytes) => spent_bytes += log_bytes.max(SMALL_REQUEST_BYTES),
                None => has_more = false,
            }
        }
        self.stage();
        has_more && self.state.admission.next(self.large_may_go()).is_some()
    }

    /// Admits one write, or one part of it, unless all must wait. Returns the bytes that it logged.
    fn admit_next(&mut self) -> Option<u64> {
        let key = self.state.admission.next(self.large_may_go());
        let key = key.filter(|_| self.owner.takes_writes())?;
        match self.route() {
            Route::Log(pressure) => {
                let log_bytes = self.admit_to_log(key);
                if pressure > Fullness::SLOW {
                    self.charge(log_bytes);
                }
                Some(log_bytes)
            }
            Route::Through(priority) => {
                self.admit_to_array(key, priority);
                Some(0)
            }
            Route::Wait(hold, until) => {
                self.probe(|| Probe::Held(hold));
                self.state.admission.hold_back();
                until.into_iter().for_each(|at| self.owner.log.alarm.set(at));
                None
            }
        }
    }

    fn admit_to_log(&mut self, key: WriteKey) -> u64 {
        let (WriteState { admission, commits, .. }, copies) =
            (&*self.state, self.entry.spec.copies);
        self.probe(|| Probe::Appended { write: admission.id(key), seq: commits.next(), copies });
        let first_step = |range| self.owner.log.index.borrow().first_step(range);
        let part = self.state.admission.take_record(key, first_step);
        let header = self.next_header(self.state.admission.kind(key), part.range.clone());
        let log_bytes = header.meta.seqs.bytes();
        let (record, staged) = match self.state.staging.next_of(key) {
            Some(staged) => {
                let record =
                    staged.draft.record(header, None).expect("drafts are cut as records are");
                (record, Some((staged.id, staged.holders(self.node.now()))))
            }
            None => (self.state.admission.record(key, header), None),
        };
        self.state.staging.admitted(key, part.range.end);
        self.push(record, staged, Waiter::Guest(part));
        log_bytes
    }

    fn admit_to_array(&mut self, key: WriteKey, priority: Priority) {
        self.probe(|| Probe::WritingThrough(self.state.admission.id(key)));
        let (part, data) = self.state.admission.take_rest(key);
        self.state.staging.admitted(key, part.range.end);
        let owner = self.owner.disk().claim().expect("a claim that serves is its disk's claim");
        let kind = self.state.admission.kind(key);
        let payload = Payload { range: part.range.clone(), kind, data: data.unwrap_or_default() };
        owner.spawn(Urgency::Guest, |owner| owner.write_through(part, payload, priority));
    }

    /// Appends a record that does not come straight from admission.
    pub fn append(&mut self, kind: Kind, range: Range<Sector>, data: &[u8], waiter: Waiter) {
        self.push(Record::new(self.next_header(kind, range), data), None, waiter);
    }

    fn next_header(&self, kind: Kind, range: Range<Sector>) -> Header {
        let commits = &self.state.commits;
        let meta = RecordMeta::new(commits.next(), kind, range, self.node.geometry.sector_bytes);
        let (disk, epoch) = (self.owner.disk().id, self.owner.epoch());
        Header { disk, epoch, committed: commits.committed(), meta }
    }

    /// Sends the log's next record to the mirrors and to flash at once. `staged` is the draft that
    /// it was made of, and the members that have that.
    fn push(&mut self, record: Record, staged: Option<(DraftId, MemberSet)>, waiter: Waiter) {
        let (owner, WriteState { commits, replicas, .. }) = (self.owner, &mut *self.state);
        if !holds(Rule::ShowOnlyCommitted) {
            let meta = record.meta();
            owner.log.index.borrow_mut().change(&meta.range, |index| index.apply(meta));
        }
        let is_oldest = commits.oldest().is_none();
        let wakes = is_oldest && commits.must_wake_members();
        let pending = commits.push(record, waiter, self.node.now());
        send_to_mirrors(owner, replicas, pending, staged);
        store_locally(owner, pending);
        if wakes {
            for host in replicas.standbys() {
                let (asked, record) =
                    (owner.reader.asking(&owner.claim), pending.record.bytes().into());
                self.node.send(host, Lane::Fast, Body::Append { asked, record });
            }
        }
        // Otherwise the alarm is set for an older record, and that one's commit sets it again.
        if is_oldest {
            self.watch_oldest();
        }
    }

    /// This host's flash has finished writing some records.
    pub fn stored_locally(&mut self, seqs: Range<Seq>, result: Result<(), FlashFailed>) {
        let local = if result.is_ok() { LocalCopy::Durable } else { LocalCopy::Missing };
        let appended = self.state.commits.mark_local(&seqs, local);
        if result.is_ok() {
            self.state.timings.stored_locally(self.node.now(), seqs.end, appended);
            self.probe(|| Probe::Durable(seqs.clone(), Place::OwnFlash));
            self.owner.protection.note_stored(&self.owner.claim, seqs);
        }
        self.commit();
    }

    /// A mirror has these records, if any, and was not sealed when it said so. It `took` so long.
    pub fn acknowledged(
        &mut self,
        from: Identity,
        asked: AppendContext,
        seqs: Range<Seq>,
        health: Health,
        took: Duration,
    ) {
        let now = self.node.now();
        if asked.epoch != self.owner.epoch() || !self.owner.reader.has_asked(asked.at) {
            return;
        }
        if !seqs.is_empty() {
            self.state.timings.acknowledged(now, from.host, asked.at, took);
        }
        self.owner.protection.note_acknowledged(from, health, seqs.clone());
        if let Some(member) =
            self.state.replicas.acknowledged(from, asked.at, now, !seqs.is_empty())
        {
            if !seqs.is_empty() && self.state.replicas.is_active(member) {
                self.state.send_window.answered_after((now - asked.at).saturating_sub(took));
            }
            self.state.commits.mark_acknowledged(&seqs, member);
            self.commit();
            self.owner.reader.member_answered(&self.owner.claim, &self.state);
        }
    }

    /// The array journal has these records.
    pub fn journaled(&mut self, seqs: Range<Seq>) {
        self.probe(|| Probe::Durable(seqs.clone(), Place::Journal));
        self.state.commits.mark_journaled(&seqs);
        self.commit();
    }

    /// Commits the records that are safe, which may make room for waiting writes.
    fn commit(&mut self) {
        let (owner, quorum) = (self.owner, self.state.replicas.quorum(self.node));
        let before = self.state.commits.committed();
        while let Some(done) = self.state.commits.pop_committed(quorum) {
            let meta = done.record.meta();
            self.probe(|| Probe::Committed(meta.seqs.end));
            owner.log.change_index(owner, &meta.range, |index| index.apply(meta));
            if !matches!(done.waiter, Waiter::Copy(_)) {
                owner.written.note_commit(&meta.range);
            }
            let needed = done.acknowledgements_needed(quorum);
            self.state.replicas.keep_quickest(needed, done.sent, done.acknowledged);
            self.state.timings.committed(self.node.now(), &done, quorum);
            match done.waiter {
                Waiter::Guest(part) => {
                    self.state.admission.note_commit(meta, Some(&part));
                    self.finish(&part);
                }
                Waiter::Task(sender) | Waiter::Copy(sender) => {
                    self.state.admission.note_commit(meta, None);
                    let _ = sender.send(());
                }
            }
        }
        if self.state.commits.committed() > before {
            owner.progress().notify();
            if owner.destager.sweeps().is_resting() && self.pressure() >= Fullness::SHORT {
                // Sweeps stop at a checkpoint, so commits past one matter only once it must give way.
                if owner.image_to_sweep().is_none() {
                    owner.destager.note_growth();
                } else if self.usage().is_nearly_slowed() {
                    owner.changed().notify();
                }
            }
            self.admit_soon();
        }
        self.watch_oldest();
    }

    fn probe(&self, probe: impl FnOnce() -> Probe) {
        self.node.probe(self.owner.disk().id, probe);
    }

    /// Answers the guest once the last part of its write is safe.
    pub fn finish(&mut self, part: &WritePart) {
        let Some((id, records)) = self.state.admission.finish(part) else { return };
        let committed = self.state.commits.committed();
        let is_lost = !records.is_empty() && self.owner.has_holes_in(&records, committed);
        let result = match is_lost && holds(Rule::FailWritesWithLostParts) {
            true => Err(GuestError::Damaged),
            false => Ok(ReadData::default()),
        };
        self.node.act(Action::Answer { id, result });
    }

    pub fn has_unfinished_writes(&self) -> bool {
        !self.state.admission.is_empty()
    }

    /// Fails every unanswered write, because the disk has been detached. What has begun may still take effect.
    pub fn fail_writes(&mut self) {
        self.state.staging = Staging::default();
        for id in self.state.admission.abandon() {
            self.node.act(Action::Answer { id, result: Err(GuestError::Moved) });
        }
    }
}

fn send_to_mirrors(
    owner: &Owner,
    replicas: &ReplicaSet,
    Pending { record, sent, .. }: &mut Pending<Waiter>,
    staged: Option<(DraftId, MemberSet)>,
) {
    for (host, member) in replicas.recipients(sent) {
        let asked = owner.reader.asking(&owner.claim);
        let body = match staged.filter(|(_, holders)| holders.has(member)) {
            Some((draft, _)) => {
                let Header { meta, committed, .. } = record.header().clone();
                let staged = StagedRecord { draft, meta, committed, checksum: record.checksum() };
                match record.keyed_digest() {
                    Some(digest) => Body::AppendKeyed { asked, record: staged, digest },
                    None => Body::AppendStaged { asked, record: staged },
                }
            }
            None => Body::Append { asked, record: record.bytes().into() },
        };
        owner.node().probe(asked.disk, || Probe::Sent { seq: record.seqs().start, to: host });
        owner.node().send(host, Lane::Fast, body);
    }
}

fn store_locally(owner: &Owner, pending: &mut Pending<Waiter>) {
    let (record, then) = (std::slice::from_ref(&pending.record), Completion::Commit(owner.epoch()));
    if owner.node().append(owner.disk().id, Stream::Live, record, then) > 0 {
        pending.local = LocalCopy::Writing;
    }
}
