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

use std::cell::{Ref, RefMut};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;
use tandem_log::digest::Key;
use tandem_log::draft::MAX_DRAFT_SECTORS;
use tandem_log::record::{Header, Kind, MAX_DATA_SECTORS, Record, RecordMeta};
use tandem_log::{HostId, SECTOR_BYTES, Sector, Seq, Span};

use super::Owner;
use super::payload::Payload;
use super::send_window::{SendWindow, Traffic};
use super::through::Priority;
use crate::fullness::Fullness;
use crate::holder::{Completion, Stream};
use crate::limits::{COMMIT_WINDOW_BYTES, DRAFT_TRUSTED_FOR, MIRROR_GRACE, STAGING_WINDOW_BYTES};
use crate::message::{AppendContext, Body, DraftId, Health, StagedRecord};
use crate::node::Node;
use crate::rules::{Rule, holds};
use crate::timings::WriteTimings;
use crate::write::admission::{Admission, InDoubt, Size, WriteKey, WritePart};
use crate::write::commit_queue::{CommitQueue, LocalCopy, Pending};
use crate::write::fallback::NoWriteBack;
use crate::write::newcomers::Newcomers;
use crate::write::replica_set::{Choice, MemberSet, ReplicaSet};
use crate::write::staging::Staging;
use crate::write::throttle::{Throttle, Usage};
use crate::*;

/// One step of admission numbers the records of one draft, or as many small writes as take as long.
const STEP_BYTES: u64 = MAX_DRAFT_SECTORS * SECTOR_BYTES;
/// How much of a disk's large writes may be uncommitted when their records have to be sent whole.
const UNSTAGED_WINDOW_BYTES: u64 = MAX_DATA_SECTORS * SECTOR_BYTES;
/// The rate of large writes that a disk is sure of, for round trips up to the longest.
const LARGE_BYTES_PER_MICROSECOND: u64 = 100;
const LONGEST_ROUND_TRIP: Duration = Duration::from_millis(5);
/// Only a deep queue waits this long at the least pace of a disk that is being slowed.
const OVERDUE_AFTER: Duration = Duration::from_secs(60);
/// The least pace of its large writes then. Guests give up on a request after a few minutes.
const OVERDUE_BYTES_PER_SECOND: f64 = (512 << 10) as f64;
/// That pace may be more than its volume takes, and must not end write-back for its neighbours. But a host
/// with many heavy disks settles a little beyond the end of their room.
const OVERDUE_PACE_ENDS: Fullness = Fullness(880);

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
            throttle: Throttle::default(),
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

/// Where the next write goes.
enum Route {
    Log,
    Through(Priority),
    /// It waits until this time, or else until the next commit.
    Wait(Hold, Option<Time>),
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
        let (entry, state) = (self.entry.borrow(), self.writes.borrow_mut());
        WritePath { owner: self, node: &self.node, entry, state }
    }

    /// The key for the digests of a draft that is made now. 0.3.0 would take such records for torn.
    fn digest_key(&self) -> Option<Key> {
        let (node, incarnation) = (&self.node, self.node.me.incarnation.0);
        let numbers = [self.disk.id.0, self.epoch.0, node.me.flash.0, incarnation, node.now().0];
        node.has_second_format().then(|| Key::new(numbers))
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
            self.owner.admissible.notify();
        }
    }

    /// Admits waiting writes for a few microseconds. Returns whether more may be able to go.
    pub fn admit_step(&mut self) -> bool {
        let (mut spent_bytes, mut has_more) = (0, true);
        while has_more && spent_bytes < STEP_BYTES {
            self.stage();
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
            Route::Log => Some(self.admit_to_log(key)),
            Route::Through(priority) => {
                self.admit_to_array(key, priority);
                Some(0)
            }
            Route::Wait(hold, until) => {
                self.probe(|| Probe::Held(hold));
                self.state.admission.hold_back();
                until.into_iter().for_each(|at| self.owner.alarm.set(at));
                None
            }
        }
    }

    fn route(&mut self) -> Route {
        let now = self.node.now();
        if let Some(until) = self.state.throttle.limited_until(now) {
            self.state.timings.limited.hold(now, until);
            return Route::Wait(Hold::WriteLimit, Some(until));
        }
        if self.entry.spec.policy == Policy::WriteThrough {
            return Route::Through(Priority::AheadOfDestage);
        }
        if !self.has_room_to_append() {
            return Route::Wait(Hold::Window, None);
        }
        if let Err(why) = self.check_write_back() {
            return self.fall_back(why);
        }
        if self.state.unmirrored_since.take().is_some_and(|since| now - since > MIRROR_GRACE) {
            tracing::info!(disk = self.entry.spec.name, "back to write-back");
        }
        if let Some(until) = self.state.throttle.paced_until(now).filter(|_| self.is_slowed()) {
            if self.state.replicas.seek_room(self.node, now) {
                self.send_pending();
            }
            if self.is_slowed() {
                self.state.timings.throttled.hold(now, until);
                return Route::Wait(Hold::FullCache, Some(until));
            }
        }
        Route::Log
    }

    /// Without mirrors or space, writes go through to the array. None is acknowledged unprotected.
    fn fall_back(&mut self, why: NoWriteBack) -> Route {
        let now = self.node.now();
        let since = *self.state.unmirrored_since.get_or_insert_with(|| {
            tracing::warn!(disk = self.entry.spec.name, %why, "falling back to the array");
            now
        });
        if now < since + MIRROR_GRACE {
            return Route::Wait(why.into(), Some(since + MIRROR_GRACE));
        }
        // The array would take this write only after the superblock, and by then the newcomer counts.
        if !why.is_for_space() && self.state.newcomers.awaited().is_some() {
            return Route::Wait(why.into(), None);
        }
        self.state.timings.fell_back(now, why);
        // From here it can go either way, but not once it waits for the lock on its range.
        if !self.owner.array.is_fenced() {
            return Route::Wait(why.into(), None);
        }
        match why {
            NoWriteBack::FlashAndMirrors | NoWriteBack::Mirrors => {
                Route::Through(Priority::AheadOfDestage)
            }
            // Going first would starve the destage that frees the space.
            NoWriteBack::IndexMemory | NoWriteBack::Space => {
                Route::Through(Priority::BesideDestage)
            }
        }
    }

    fn admit_to_log(&mut self, key: WriteKey) -> u64 {
        let (WriteState { admission, commits, .. }, copies) =
            (&*self.state, self.entry.spec.copies);
        self.probe(|| Probe::Appended { write: admission.id(key), seq: commits.next(), copies });
        let first_step = |range| self.owner.index.borrow().first_step(range);
        let (part, data) = self.state.admission.take_record(key, first_step);
        let header = self.next_header(self.state.admission.kind(key), part.range.clone());
        let log_bytes = header.meta.seqs.bytes();
        let (record, staged) = match self.state.staging.next_of(key) {
            Some(staged) => {
                let record =
                    staged.draft.record(header, None).expect("drafts are cut as records are");
                (record, Some((staged.id, staged.holders(self.node.now()))))
            }
            None => (Record::new(header, &data.unwrap_or_default()), None),
        };
        self.state.staging.admitted(key, part.range.end);
        self.push(record, staged, Waiter::Guest(part));
        self.charge(1, log_bytes);
        log_bytes
    }

    fn admit_to_array(&mut self, key: WriteKey, priority: Priority) {
        self.probe(|| Probe::WritingThrough(self.state.admission.id(key)));
        let (part, data) = self.state.admission.take_rest(key);
        self.state.staging.admitted(key, part.range.end);
        self.charge(
            data.as_ref().map_or(1, |_| part.range.sectors().div_ceil(MAX_DATA_SECTORS)),
            0,
        );
        let owner = self.owner.disk.claim().expect("a claim that serves is its disk's claim");
        let kind = self.state.admission.kind(key);
        let payload = Payload { range: part.range.clone(), kind, data: data.unwrap_or_default() };
        owner.spawn(Urgency::Guest, |owner| owner.write_through(part, payload, priority));
    }

    fn charge(&mut self, writes: u64, log_bytes: u64) {
        let now = self.node.now();
        if let Some(limit) = self.entry.spec.write_limit {
            self.state.throttle.charge_writes(now, writes, limit);
        }
        let rate = match log_bytes >= MAX_DATA_SECTORS * SECTOR_BYTES {
            true => self.allowed_large_bytes_per_second(),
            false => self.allowed_bytes_per_second(),
        };
        if let Some(rate) = rate {
            self.state.throttle.charge_space(now, log_bytes, rate);
        }
    }

    /// Appends a record that is not a guest's write.
    pub fn append(&mut self, kind: Kind, range: Range<Sector>, data: &[u8], waiter: Waiter) {
        self.push(Record::new(self.next_header(kind, range), data), None, waiter);
    }

    fn next_header(&self, kind: Kind, range: Range<Sector>) -> Header {
        let commits = &self.state.commits;
        let meta = RecordMeta::new(commits.next(), kind, range, self.node.geometry.sector_bytes);
        let (disk, epoch) = (self.owner.disk.id, self.owner.epoch);
        Header { disk, epoch, committed: commits.committed(), meta }
    }

    /// Sends the log's next record to the mirrors and to flash at once. `staged` is the draft that
    /// it was made of, and the members that have that.
    fn push(&mut self, record: Record, staged: Option<(DraftId, MemberSet)>, waiter: Waiter) {
        let (owner, WriteState { commits, replicas, .. }) = (self.owner, &mut *self.state);
        if !holds(Rule::ShowOnlyCommitted) {
            let meta = record.meta();
            owner.index.borrow_mut().change(&meta.range, |index| index.apply(meta));
        }
        let wakes = commits.must_wake_members() && commits.oldest().is_none();
        let pending = commits.push(record, waiter, self.node.now());
        send_to_mirrors(owner, replicas, pending, staged);
        store_locally(owner, pending);
        if wakes {
            for host in replicas.standbys() {
                let (asked, record) = (owner.asking(), pending.record.bytes());
                self.node.send(host, Lane::Fast, Body::Append { asked, record });
            }
        }
        self.watch_oldest();
    }

    /// This host's flash has finished writing some records.
    pub fn stored_locally(&mut self, seqs: Range<Seq>, result: Result<(), FlashFailed>) {
        let local = if result.is_ok() { LocalCopy::Durable } else { LocalCopy::Missing };
        let appended = self.state.commits.mark_local(&seqs, local);
        if result.is_ok() {
            self.state.timings.stored_locally(self.node.now(), seqs.end, appended);
            self.probe(|| Probe::Durable(seqs.clone(), Place::OwnFlash));
            self.owner.replica_map.borrow_mut().add(self.node.me, self.node.health(), seqs);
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
        if asked.epoch != self.owner.epoch || !self.owner.lease.has_given(asked.at) {
            return;
        }
        if !seqs.is_empty() {
            self.state.timings.acknowledged(now, from.host, asked.at, took);
        }
        self.owner.replica_map.borrow_mut().add(from, health, seqs.clone());
        if let Some(member) =
            self.state.replicas.acknowledged(from, asked.at, now, !seqs.is_empty())
        {
            if !seqs.is_empty() && self.state.replicas.is_active(member) {
                self.state.send_window.answered_after((now - asked.at).saturating_sub(took));
            }
            self.state.commits.mark_acknowledged(&seqs, member);
            self.commit();
            self.owner.member_answered(&self.state);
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
            owner.change_index(&meta.range, |index| index.apply(meta));
            let needed = done.acknowledgements_needed(quorum);
            self.state.replicas.keep_quickest(needed, done.sent, done.acknowledged);
            self.state.timings.committed(self.node.now(), &done, quorum);
            match done.waiter {
                Waiter::Guest(part) => self.finish(&part),
                Waiter::Task(sender) | Waiter::Copy(sender) => drop(sender.send(())),
            }
        }
        if self.state.commits.committed() > before {
            owner.progress.notify();
            if self.pressure() >= Fullness::SHORT && owner.sweeps.borrow().is_resting() {
                owner.changed.notify();
            }
            self.admit_soon();
        }
        self.watch_oldest();
    }

    fn probe(&self, probe: impl FnOnce() -> Probe) {
        self.node.probe(self.owner.disk.id, probe);
    }

    /// Answers the guest once the last part of its write is safe.
    pub fn finish(&mut self, part: &WritePart) {
        if let Some(id) = self.state.admission.finish(part) {
            self.node.act(Action::Answer { id, result: Ok(crate::ReadData::default()) });
        }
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
        let asked = owner.asking();
        let body = match staged.filter(|(_, holders)| holders.has(member)) {
            Some((draft, _)) => {
                let Header { meta, committed, .. } = record.header().clone();
                let staged = StagedRecord { draft, meta, committed, checksum: record.checksum() };
                match record.keyed_digest() {
                    Some(digest) => Body::AppendKeyed { asked, record: staged, digest },
                    None => Body::AppendStaged { asked, record: staged },
                }
            }
            None => Body::Append { asked, record: record.bytes() },
        };
        owner.node.probe(asked.disk, || Probe::Sent { seq: record.seqs().start, to: host });
        owner.node.send(host, Lane::Fast, body);
    }
}

fn store_locally(owner: &Owner, pending: &mut Pending<Waiter>) {
    let (record, then) = (std::slice::from_ref(&pending.record), Completion::Commit(owner.epoch));
    if owner.node.append(owner.disk.id, Stream::Live, record, then) > 0 {
        pending.local = LocalCopy::Writing;
    }
}

/// Large writes, before they have a place in the log.
impl WritePath<'_> {
    fn can_stage(&self) -> bool {
        self.state.admission.has_large()
            && self.owner.takes_writes()
            && self.entry.spec.policy == Policy::WriteBack
            && self.check_write_back().is_ok()
    }

    /// Sends the next drafts to the mirrors, and the earlier ones to any mirror that is new.
    fn stage(&mut self) {
        if !self.can_stage() {
            return;
        }
        let (window_bytes, is_overdue) = (self.staging_window_bytes(), self.is_overdue());
        let WriteState { admission, staging, replicas, draft_window, .. } = &mut *self.state;
        let (active, now) = (replicas.active(), self.node.now());
        loop {
            for (host, member) in replicas.recipients(&mut MemberSet::default()) {
                while draft_window.has_room(staging.unconfirmed_bytes(member), is_overdue)
                    && let Some((id, draft)) = staging.send_next(member, now)
                {
                    let asked = self.owner.asking();
                    self.node.send(host, Lane::Bulk, Body::Stage { asked, id, draft });
                }
            }
            let has_room = staging.bytes(active) < window_bytes
                && draft_window.has_room(staging.unconfirmed_bytes(active), is_overdue);
            let Some((write, draft)) =
                has_room.then(|| admission.next_draft(self.owner.digest_key())).flatten()
            else {
                return;
            };
            staging.push(write, draft, replicas.mirrors_needed(self.node), now);
        }
    }

    /// Whether its guest has waited very long for the next large write.
    fn is_overdue(&self) -> bool {
        let seen = self.state.admission.next_large_seen();
        seen.is_some_and(|seen| self.node.now() - seen >= OVERDUE_AFTER)
    }

    /// A disk that is being slowed stages only what it will admit long before the drafts expire.
    fn staging_window_bytes(&self) -> u64 {
        // Its drafts may spend most of that time on the link, and then limit it more than space does.
        let soon = if self.is_overdue() { DRAFT_TRUSTED_FOR } else { DRAFT_TRUSTED_FOR / 4 };
        let admitted_soon = |rate: f64| (rate * soon.as_secs_f64()) as u64;
        let most_bytes = self.allowed_large_bytes_per_second().map_or(u64::MAX, admitted_soon);
        (STAGING_WINDOW_BYTES + self.bytes_on_their_way()).min(most_bytes.max(1))
    }

    /// Call it at each heartbeat.
    pub fn expire_drafts(&mut self) {
        self.state.staging.expire(self.node.now());
    }

    /// A mirror has a draft in its memory.
    pub fn draft_confirmed(&mut self, from: Identity, asked: AppendContext, id: DraftId) {
        let member = self.state.replicas.member(from).filter(|_| asked.epoch == self.owner.epoch);
        if let Some(member) = member {
            if self.state.replicas.is_active(member) {
                self.state.draft_window.answered_after(self.node.now() - asked.at);
            }
            self.state.staging.confirm(id, member, asked.at, self.node.now());
            self.admit_soon();
        }
    }

    /// Whether the next record of a large write may be admitted. While its draft is on its way, this
    /// sets the alarm for when that will be late.
    fn large_may_go(&self) -> bool {
        let (WriteState { admission, staging, replicas, draft_window, .. }, now) =
            (&*self.state, self.node.now());
        let mut window_bytes = UNSTAGED_WINDOW_BYTES;
        if let Some(next) = staging.oldest().filter(|_| self.can_stage()) {
            let late_at = staging.late_at(next, draft_window.queueing_time());
            if replicas.is_enough(self.node, next.holders(now)) {
                window_bytes = self.node.tuning.get().large_write_window_bytes.max(1);
            } else if now < late_at {
                self.probe(|| Probe::Held(Hold::Draft));
                self.owner.alarm.set(late_at);
                return false;
            }
        }
        admission.large_uncommitted_bytes() < window_bytes + self.bytes_on_their_way()
    }

    /// What is merely on its way to a distant mirror is in nobody's way, so windows grow with the
    /// round trip.
    fn bytes_on_their_way(&self) -> u64 {
        let round_trip = self.state.replicas.round_trip().min(LONGEST_ROUND_TRIP);
        round_trip.as_micros() as u64 * LARGE_BYTES_PER_MICROSECOND
    }
}

/// Records that are late, and changes of mirror.
impl WritePath<'_> {
    /// Sets the alarm for when the oldest record will be late.
    fn watch_oldest(&self) {
        if let Some((oldest, journal_due)) = self.state.commits.oldest().zip(self.journal_due()) {
            self.owner.alarm.set(journal_due.min(oldest.appended_at + self.hedge_delay()));
        } else if !self.state.admission.has_queued() {
            self.owner.alarm.clear();
        }
    }

    /// When the oldest record should go to the array journal: at once, if flash cannot commit it,
    /// and with its hedge if the journal was quicker than the mirrors last time.
    pub fn journal_due(&self) -> Option<Time> {
        let (oldest, replicas) = (self.state.commits.oldest()?, &self.state.replicas);
        let refused =
            oldest.local == LocalCopy::Missing && replicas.quorum(self.node).own_flash_counts;
        let hopeless = (refused && replicas.active().len() < self.entry.spec.copies)
            || !replicas.is_mirrored(self.node);
        let delay = if hopeless {
            Duration::ZERO
        } else if self.state.timings.do_mirrors_lag() && !self.owner.journal.borrow().is_filling() {
            self.hedge_delay()
        } else {
            self.resend_delay()
        };
        Some(oldest.appended_at + delay)
    }

    fn hedge_delay(&self) -> Duration {
        self.state.replicas.hedge_delay().max(self.state.send_window.queueing_time())
    }

    fn resend_delay(&self) -> Duration {
        self.state.replicas.resend_delay().max(self.state.send_window.resend_delay())
    }

    /// Deals with a late record in steps: a standby first, then the journal and sending it again.
    pub fn chase_oldest(&mut self) {
        let Some(journal_due) = self.journal_due() else { return };
        let (owner, now) = (self.owner, self.node.now());
        let (hedge_delay, resend_delay) = (self.hedge_delay(), self.resend_delay());
        let WriteState { commits, replicas, .. } = &mut *self.state;
        let resend_due = |commits: &CommitQueue<_>| {
            commits.last_sent_at().expect("a record is waiting") + resend_delay
        };
        if now >= resend_due(commits) {
            commits.mark_unsent(now);
            let missing = commits.iter_mut().filter(|it| it.local == LocalCopy::Missing);
            missing.for_each(|pending| store_locally(owner, pending));
        }
        let (oldest, resend_due) =
            (commits.oldest().expect("a record is waiting"), resend_due(commits));
        let hedge_due = oldest.appended_at + hedge_delay;
        if now >= hedge_due {
            self.node.counters.borrow_mut().hedges += u64::from(replicas.hedge(self.node));
            self.send_pending();
        }
        if now >= journal_due || self.is_late_to_wake() {
            owner.changed.notify();
        }
        let dues = [hedge_due, journal_due, resend_due];
        dues.into_iter().filter(|due| *due > now).for_each(|due| owner.alarm.set(due));
    }

    /// Whether a record that needs every member has waited as long as for a hedge.
    pub fn is_late_to_wake(&self) -> bool {
        let commits = &self.state.commits;
        let is_late = |it: &Pending<_>| self.node.now() >= it.appended_at + self.hedge_delay();
        commits.must_wake_members() && commits.oldest().is_some_and(is_late)
    }

    /// The registry has confirmed an entry that does not call the disk idle.
    pub fn stop_waking_members(&mut self) {
        if self.state.commits.must_wake_members() {
            self.state.commits.set_members_to_wake(None);
            self.commit();
        }
    }

    /// Sends the uncommitted records to the active members that lack them.
    fn send_pending(&mut self) {
        let WriteState { commits, replicas, .. } = &mut *self.state;
        commits.iter_mut().for_each(|it| send_to_mirrors(self.owner, replicas, it, None));
        self.admit_soon();
    }

    /// Starts to count members that the entry lists.
    pub fn add_members(&mut self, joining: &[Identity]) {
        for member in joining {
            self.state.replicas.add(*member);
            self.owner.replica_map.borrow_mut().list(member.host);
        }
        self.choose_active();
    }

    /// Stops counting a member: its lease, and its acknowledgements of uncommitted records.
    pub fn remove_member(&mut self, host: HostId) {
        self.state.newcomers.remove(host);
        self.owner.admissible.notify();
        if let Some(member) = self.state.replicas.remove(host) {
            self.state.commits.forget(member);
            self.state.staging.forget(member);
        }
    }

    pub fn choose_active(&mut self) {
        let choice = self.state.replicas.choose_active(self.node);
        if choice != Choice::Unchanged {
            self.send_pending();
        }
        if choice == Choice::Changed {
            self.owner.alarm.set(self.node.now());
        }
    }

    pub fn rotate_mirrors(&mut self) {
        let WriteState { commits, replicas, staging, .. } = &mut *self.state;
        let flooding_bytes = match self.node.shard.is_link_flooded() {
            true => commits.uncommitted_bytes() + staging.bytes(replicas.active()),
            false => 0,
        };
        let (bytes, rng) = (self.node.tuning.get().rotate_bytes, &self.node.rng);
        if replicas.rotate(
            self.node,
            commits.committed(),
            bytes,
            flooding_bytes,
            &mut rng.borrow_mut(),
        ) {
            self.send_pending();
        }
    }
}

/// Room and space.
impl WritePath<'_> {
    /// The uncommitted records must fit, for a takeover, into the journal's reserve, and with
    /// those of the shard's other disks into the queue of a link.
    pub fn has_room_to_append(&self) -> bool {
        let reserve = self.entry.spec.volume.journal_bytes / 4;
        let bytes = self.state.commits.uncommitted_bytes();
        bytes < reserve.min(COMMIT_WINDOW_BYTES)
            && self.state.send_window.has_room(bytes, self.is_overdue())
    }

    pub fn check_write_back(&self) -> Result<(), NoWriteBack> {
        if !self.state.replicas.is_mirrored(self.node) {
            let flash_works = self.node.flash_state().is_working();
            Err(if flash_works { NoWriteBack::Mirrors } else { NoWriteBack::FlashAndMirrors })
        } else if !self.node.index_fullness().has_room() {
            Err(NoWriteBack::IndexMemory)
        } else if !self.pressure().has_room() {
            Err(NoWriteBack::Space)
        } else {
            Ok(())
        }
    }

    /// The fullest of the three things that a write uses up.
    pub fn pressure(&self) -> Fullness {
        let mirrors = self.state.replicas.fullness(self.node);
        self.node.own_fullness().max(mirrors).max(self.node.index_fullness())
    }

    pub fn usage(&self) -> Usage {
        let Entry { spec, watermark, voids, .. } = &**self.entry;
        let void_bytes: u64 = voids.iter().map(Span::bytes).sum();
        // The rest of the flash is for other hosts' copies.
        let usable =
            self.node.geometry.bytes() as f64 * Fullness::SLOW.fraction() / spec.copies as f64;
        let weight = u64::from(spec.weight.max(1));
        Usage {
            pressure: self.pressure(),
            log_bytes: (*watermark..self.state.commits.committed())
                .bytes()
                .saturating_sub(void_bytes),
            fair_share_bytes: usable * weight as f64
                / self.node.totals.get().weight.max(weight) as f64,
            freeing_bytes_per_second: self.owner.sweeps.borrow().freeing_bytes_per_second(),
        }
    }

    fn allowed_bytes_per_second(&self) -> Option<f64> {
        (self.pressure() > Fullness::SLOW).then(|| self.usage().allowed_bytes_per_second())?
    }

    fn allowed_large_bytes_per_second(&self) -> Option<f64> {
        let rate = self.allowed_bytes_per_second()?;
        let may_hurry = self.is_overdue() && self.pressure() < OVERDUE_PACE_ENDS;
        Some(if may_hurry { rate.max(OVERDUE_BYTES_PER_SECOND) } else { rate })
    }

    pub fn is_slowed(&self) -> bool {
        self.allowed_bytes_per_second().is_some()
    }
}
