//! The journal's superblock: a copy of the disk's entry on its own volume, under the same fence.
//!
//! A write-through below the watermark leaves no invalidation record, and holders still have
//! records that are destaged or void. A recovery from an older entry would replay those over it. So
//! nothing is acknowledged on the array's word until the entry is here too. It also shows a
//! takeover that its entry is out of date, even when every host that knows better is away.
//!
//! So an epoch reads and writes it before it serves, and a new member counts only once it is named here. It
//! is also written when a write-through or the journal needs it, and in the background when a member is
//! lost or a stamp is due. It is read at each login and before each write, since its stamp shows whether
//! the volume has gone back in time: see `crate::volume::stamp`.

use std::cell::{Cell, Ref, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::{join, join_all};
use tandem_log::Epoch;

use super::{Backoff, Failure, FencedVolume, VolumeUser};
use crate::owner::{Claim, Phase};
use crate::rules::{Rule, holds};
use crate::share::{ArrayShare, Turn};
use crate::task::{Signal, either, unless};
use crate::volume::entry_version::{EntryVersion, VersionSector};
use crate::volume::superblock::JournalSuperblock;
use crate::volume::witnesses::Witnesses;
use crate::{ArrayOp, DiskSpec, Entry, Identity, LogVersion, Refusal, Stamp, Time, Token};

/// How often the array must refuse an epoch's opening before the witnesses stand in for it. A full
/// pool must not keep a disk closed, and one passing error must not leave an epoch off its volume.
const REFUSALS: u32 = 3;
/// How often both slots must fail to be read before they count as no evidence, and the pause between.
const READS_OF_BOTH_SLOTS: u32 = 10;
const REREAD_PAUSE: Duration = Duration::from_millis(200);

/// How far one claim has got with the superblock.
#[derive(Default)]
pub(super) struct Progress {
    written: Cell<Option<LogVersion>>,
    wanted: Cell<Option<LogVersion>>,
    /// No guest waits for this version, so it takes its turn with destage.
    wanted_in_turn: Cell<Option<LogVersion>>,
    /// Somebody wants to know whether the superblock can still be written.
    is_trial_wanted: Cell<bool>,
    /// The array has refused the last write that it answered.
    is_refused: Cell<bool>,
    /// How often the array has refused an entry in which this epoch is open.
    refusals: Cell<u32>,
    /// The last of those refusals was a medium error.
    pub(super) has_bad_sectors: Cell<bool>,
    /// The slot that was last written, if that failed. It may read as intact, and not be durable.
    failed_slot: Cell<Option<u64>>,
    /// The last write of the version's sector has failed, so both slots are written in its place.
    has_version_failed: Cell<bool>,
    /// The last login could read too little of the superblock.
    is_unreadable: Cell<bool>,
    witnesses: RefCell<Witnesses>,
    /// Some login has found the superblock in order.
    has_passed: Cell<bool>,
    /// And at some such login, no damage could hide a later entry.
    has_shown_all: Cell<bool>,
    /// The newest entry in a slot may be one of an earlier epoch, which has a checkpoint on the volume.
    shows_old_checkpoint: Cell<bool>,
    pub(super) changed: Signal,
}

impl Progress {
    /// Whether some login has found the superblock in order.
    pub fn has_passed(&self) -> bool {
        self.has_passed.get()
    }

    /// Whether a guest waits for the entry to be written.
    fn is_wanted(&self) -> bool {
        self.wanted.get() > self.written.get() || self.is_trial_wanted.get()
    }
}

/// The entry that two places now have, and its stamp if both slots have that.
type Written = (Rc<Entry>, Option<Stamp>);

/// How a superblock compares with what this claim knows.
pub(super) enum Finding {
    InOrder(JournalSuperblock),
    /// It has a later entry, of this epoch.
    Ahead(Epoch),
    RolledBack(Refusal),
}

impl FencedVolume {
    /// Is notified when the superblock has been read or written, or is wanted.
    pub fn superblock_changed(&self) -> &Signal {
        &self.superblock.changed
    }

    /// The newest version of the entry that two places in the superblock have.
    pub fn superblock_version(&self) -> Option<LogVersion> {
        self.superblock.written.get()
    }

    /// Has the entry written at once, ahead of destage, unless `log` is there already.
    pub fn want_superblock(&self, log: LogVersion) {
        self.superblock.wanted.update(|wanted| wanted.max(Some(log)));
        self.superblock.changed.notify();
    }

    /// Has the entry written in turn with destage, unless `log` is there already.
    pub fn want_superblock_in_turn(&self, log: LogVersion) {
        self.superblock.wanted_in_turn.update(|wanted| wanted.max(Some(log)));
        self.superblock.changed.notify();
    }

    /// Ends a claim that the array has shown to be behind, and has the disk stopped unless the
    /// registry has a newer claim.
    pub(super) fn end_as_outdated(&self, claim: &Claim, user: &impl VolumeUser, reason: String) {
        claim.disk().outdated_claim.replace(Some((claim.epoch(), reason)));
        user.end_claim("the array knows of a newer owner");
    }

    pub(super) fn is_in_superblock(&self, claim: &Claim, offset: u64) -> bool {
        JournalSuperblock::extent(&claim.borrow_entry().spec).contains(&offset)
    }

    /// A bad sector must not keep the disk closed. Its place is no evidence until it is written again.
    async fn read_superblock(
        &self,
        claim: &Claim,
        token: Token,
    ) -> Result<JournalSuperblock, Failure> {
        let spec = &claim.entry().spec;
        let start = JournalSuperblock::extent(spec).start;
        let read = |offset, len| self.attempt_under(claim, token, ArrayOp::Read { offset, len });
        match read(start, JournalSuperblock::BYTES).await {
            Err(Failure::Medium) if token != self.token(claim) => {
                return Err(Failure::Disconnected);
            }
            Err(Failure::Medium) => {}
            both => return both.map(|bytes| JournalSuperblock::decode(&bytes)),
        }
        let part = async |Range { start, end }| match read(start, end - start).await {
            Err(Failure::Medium) => Ok(None),
            one => one.map(Some),
        };
        let mut parts = [const { None }; 4];
        // With neither slot the stamp is taken on trust, so errors that pass must not be enough.
        for _ in 0..READS_OF_BOTH_SLOTS {
            let results = join_all(JournalSuperblock::parts(spec).map(&part)).await;
            for (part, result) in parts.iter_mut().zip(results) {
                *part = result?;
            }
            if parts[..2].iter().any(Option::is_some) {
                break;
            }
            claim.node().clock.sleep(REREAD_PAUSE).await;
        }
        Ok(JournalSuperblock::decode_parts(&parts))
    }

    /// Reads the superblock, and compares it with what was known before the read.
    pub(super) async fn examine_superblock(
        &self,
        claim: &Claim,
        token: Token,
    ) -> Result<Finding, Failure> {
        let entry = claim.entry();
        let known = entry.stamp.max(self.stamping.held());
        let counter = self.known_counter(claim);
        let superblock = self.read_superblock(claim, token).await?;
        self.counter.is_hidden.set(superblock.counter(&entry.spec).is_none());
        let counted = superblock.check_counter(&entry, counter);
        let is_ahead = |found: &Entry| !claim.entry().has_history_of(found);
        let ahead = superblock.entry(&entry.spec).filter(is_ahead).map(|it| it.log);
        let version = superblock.version(&entry.spec).filter(|it| it.is_ahead_of(&claim.entry()));
        let ahead = ahead.or(version.map(|it| it.log));
        Ok(match (ahead, superblock.check_stamp(&entry, known).and(counted)) {
            (Some(log), _) if holds(Rule::CheckSuperblock) => Finding::Ahead(log.opened),
            (_, Err(refusal)) if holds(Rule::CheckStamp) => Finding::RolledBack(refusal),
            _ => Finding::InOrder(superblock),
        })
    }

    /// Whether a connection that has just been fenced may be used.
    pub(super) async fn check_volume(
        &self,
        claim: &Claim,
        user: &impl VolumeUser,
        token: Token,
    ) -> bool {
        match self.examine_superblock(claim, token).await {
            Ok(Finding::InOrder(found)) if !self.has_read_enough(claim, &found) => {}
            Ok(Finding::InOrder(found)) => {
                self.superblock.has_shown_all.update(|before| before || !found.is_harmed());
                if self.is_superblock_unheard() && !self.note_unchecked_opening(claim).await {
                    return false;
                }
                self.inherit_unfinished_writes(claim, &found);
                self.superblock.has_passed.set(true);
                self.stamping.forget_rollback();
                self.superblock.changed.notify();
                return true;
            }
            Ok(Finding::Ahead(epoch)) => self.end_as_outdated(
                claim,
                user,
                format!(
                    "etcd has gone back in time: the volume has a later entry, of epoch {epoch}"
                ),
            ),
            Ok(Finding::RolledBack(refusal)) => self.stop_for_rollback(claim, user, refusal).await,
            Err(_) => {}
        }
        false
    }

    /// Whether this login has seen the volume's last mark and what the last complete write has left, or the
    /// operator lets it go on without. A claim's later logins need only the mark, since the fence shows that the
    /// claim is the newest.
    fn has_read_enough(&self, claim: &Claim, found: &JournalSuperblock) -> bool {
        let (progress, entry) = (&self.superblock, claim.entry());
        if !progress.has_passed.get() {
            progress.witnesses.replace(Witnesses::read(found, &entry.spec));
            progress.shows_old_checkpoint.set(found.may_show_a_checkpoint(&entry.spec));
        }
        let known = entry.mark().max(self.stamping.mark()).max(self.known_counter(claim));
        let has_mark = found.newest_mark(&entry.spec) >= known || !holds(Rule::SeeTheMark);
        let has_places =
            progress.has_passed.get() || found.is_readable() || !holds(Rule::ReadTwoPlaces);
        let is_enough = has_mark && has_places || claim.disk().consent.excuses_superblock();
        progress.is_unreadable.set(!is_enough);
        is_enough
    }

    /// Whether this claim waits because too little of the superblock can be read.
    pub fn is_superblock_unreadable(&self) -> bool {
        self.superblock.is_unreadable.get()
    }

    /// The hosts that the superblock names. There are none before a login has read it.
    pub fn witnesses(&self) -> Ref<'_, Witnesses> {
        self.superblock.witnesses.borrow()
    }

    /// Whether a login that has found no copy of the fence may write one. If the entry is from before a
    /// resize, that place is the guest's, and the superblock is missing too.
    pub(super) async fn may_place_fence_copy(&self, claim: &Claim, user: &impl VolumeUser) -> bool {
        let entry = claim.entry();
        // An open epoch has written the superblock, even if the entry has no stamp yet.
        let opening = entry.owner.map(|it| Stamp::first_of(it.epoch));
        if entry.stamp == Stamp::default() && opening.is_none() {
            return true;
        }
        let refusal = match self.examine_superblock(claim, self.token(claim)).await {
            Ok(Finding::RolledBack(refusal)) => refusal,
            Ok(Finding::InOrder(superblock)) => match (superblock.stamp(&entry.spec), opening) {
                (Some(found), Some(known)) if found == Stamp::default() => {
                    Refusal::VolumeRolledBack { found, known }
                }
                _ => return true,
            },
            Ok(Finding::Ahead(_)) => return true,
            Err(_) => return false,
        };
        self.stop_for_rollback(claim, user, refusal).await;
        false
    }

    /// Sees to it that the entry notes an opening which the superblock cannot vouch for, before anything
    /// overwrites that. Returns whether it does. A takeover makes its note as it opens, so only a handover waits.
    async fn note_unchecked_opening(&self, claim: &Claim) -> bool {
        let entry = claim.entry();
        if entry.log.opened != claim.epoch()
            || entry.possible_forks.iter().any(|it| it.0 == claim.epoch())
        {
            return true;
        }
        let noted = claim.disk().update(|entry| {
            (entry.epoch == claim.epoch()).then_some(()).ok_or(Refusal::NotOwner)?;
            entry.note_own_opening();
            Ok(())
        });
        noted.await.is_ok()
    }

    /// Whether the last fence has failed, and no login has got as far as to judge the superblock.
    pub fn cannot_reach_volume(&self) -> bool {
        self.has_fence_failed() && !self.superblock.has_passed.get() && self.rollback().is_none()
    }

    /// Keeps the superblock's entry current, and stamps the volume.
    pub async fn keep_superblock(&self, claim: &Claim, user: &impl VolumeUser) {
        let progress = &self.superblock;
        let (mut last, mut backoff, mut retry_at) =
            (None::<Rc<Entry>>, Backoff::default(), Time(0));
        let mut unmarked = Backoff::default();
        loop {
            if progress.is_wanted() && last.as_deref().is_some_and(|it| self.is_as_good(claim, it))
            {
                progress.written.set(Some(last.insert(claim.entry()).log));
                progress.changed.notify();
            }
            let is_stamp_due = self.is_stamp_due(claim, user);
            if !is_stamp_due {
                let changed = either(claim.changed().next(), progress.changed.next());
                if !self.is_news(claim, last.as_deref()) && !progress.is_wanted() {
                    changed.await;
                    continue;
                } else if claim.node().now() < retry_at && !progress.is_trial_wanted.get() {
                    either(changed, claim.node().clock.sleep_until(retry_at)).await;
                    continue;
                }
            }
            let coverage = is_stamp_due.then(|| self.begin_stamp(user));
            // This comes first, because the watermark goes on even if the stamp keeps being refused.
            if is_stamp_due
                && holds(Rule::MapBeforeStamp)
                && user.store_running_map().await.is_err()
            {
                continue;
            }
            let result = self.update_superblock(claim, is_stamp_due).await;
            match &result {
                Ok((entry, _)) => {
                    if last.replace(entry.clone()).is_some_and(|it| it.write_set != entry.write_set)
                    {
                        // A former witness can now be dropped from the holders.
                        claim.changed().notify();
                    }
                    backoff = Backoff::default();
                }
                Err(Failure::Disconnected) => continue,
                Err(Failure::Medium | Failure::Rejected) => {
                    retry_at =
                        claim.node().now() + backoff.next(&mut claim.node().rng.borrow_mut());
                }
            }
            progress.is_refused.set(result.is_err());
            if progress.is_trial_wanted.take() {
                progress.changed.notify();
            }
            let Some(coverage) = coverage else { continue };
            if self.finish_stamp(claim, coverage, result.ok().and_then(|(_, stamp)| stamp)).await {
                let is_trial_wanted = progress.changed.until(|| progress.is_trial_wanted.get());
                unless(is_trial_wanted, claim.back_off(&mut unmarked)).await;
            } else {
                unmarked = Backoff::default();
            }
        }
    }

    /// Whether the entry's only change since it was `written` is its stamp or counter, which the superblock has already.
    fn is_as_good(&self, claim: &Claim, written: &Entry) -> bool {
        let entry = claim.entry();
        entry.log.changes == written.log.changes + 1
            && Entry { stamp: entry.stamp, counter: entry.counter, ..written.clone() }
                .has_same_log(&entry)
    }

    /// Whether the entry is worth writing for its own sake, when this claim has `last` written that one.
    /// It is once the epoch is open, when it names a former member that a takeover might not hear from, and
    /// when a disk that writes through has destaged its old log.
    fn is_news(&self, claim: &Claim, last: Option<&Entry>) -> bool {
        let write_set = last.map_or(&[][..], |it| &it.write_set);
        let (entry, fleet, progress) =
            (claim.entry(), claim.node().fleet.borrow(), &self.superblock);
        let is_there = |it: &Identity| {
            fleet.in_service(it.host) && fleet.up(it.host).is_some_and(|(now, _)| now == *it)
        };
        let is_gone = |it: &Identity| !entry.write_set.contains(it) && !is_there(it);
        // A member that joined since the last write may be gone again, so sizes are compared too.
        entry.log.opened == claim.epoch()
            && (write_set.len() != entry.write_set.len()
                || write_set.iter().any(is_gone)
                || (last.is_some_and(Entry::may_be_dirty) && !entry.may_be_dirty())
                || progress.wanted_in_turn.get() > progress.written.get())
    }

    /// Does `work` in its turn at `queue`, or at once if a guest waits for the superblock.
    async fn in_turn<T>(
        &self,
        claim: &Claim,
        queue: &ArrayShare,
        work: impl Future<Output = T>,
    ) -> T {
        let progress = &self.superblock;
        self.fenced().await;
        let turn = Turn::default();
        // A quick volume must not wait for a turn of every slow one.
        let quickness = queue.fits_in_permit(self.connection.timings.borrow().last_answer_took());
        let permit = queue.permit(&turn, claim.weight() * quickness);
        match unless(progress.changed.until(|| progress.is_wanted()), permit).await {
            Some(permit) => self.on_permit(claim, permit, work).await,
            None => work.await,
        }
    }

    /// Reads the superblock, and then writes the entry and a new stamp.
    async fn update_superblock(&self, claim: &Claim, both_slots: bool) -> Result<Written, Failure> {
        let examine = async {
            self.fenced().await;
            self.examine_superblock(claim, self.token(claim)).await
        };
        let share = claim.share();
        let Finding::InOrder(found) =
            self.in_turn(claim, &share.background_reads(), examine).await?
        else {
            // The login finds the same, and stops the disk.
            self.log_in_again();
            return Err(Failure::Disconnected);
        };
        let progress = &self.superblock;
        progress.witnesses.borrow_mut().read_again(&found, &claim.entry().spec);
        let write = async {
            let is_open = claim.entry().log.opened == claim.epoch();
            let result = match self.spare_witnesses(claim, &found).await {
                Ok(()) => self.overwrite_places(claim, &found, both_slots).await,
                Err(failure) => Err(failure),
            };
            if is_open && matches!(result, Err(Failure::Medium | Failure::Rejected)) {
                progress.has_bad_sectors.set(matches!(result, Err(Failure::Medium)));
                progress.refusals.update(|count| count.saturating_add(1));
                progress.changed.notify();
            }
            result
        };
        self.in_turn(claim, share, write).await
    }

    /// A write that a full pool refuses may land all the same. One that named too few witnesses would then keep
    /// every mirror from counting. So before such a write, the present version is written again as a trial.
    async fn spare_witnesses(
        &self,
        claim: &Claim,
        found: &JournalSuperblock,
    ) -> Result<(), Failure> {
        let entry = claim.entry();
        let are_enough = |it: &EntryVersion| it.witnesses().len() >= entry.spec.copies;
        let present = found.versions(&entry.spec).into_iter().max_by_key(|it| it.log);
        let present = present.filter(are_enough).map(|it| self.version_sector(&it));
        let is_at_risk = !are_enough(&EntryVersion::of(&entry)) && found.has_room_for_version();
        let Some(data) = present.filter(|_| is_at_risk && holds(Rule::WriteTwoPlaces)) else {
            return Ok(());
        };
        let offset = JournalSuperblock::version_sector(&entry.spec).start;
        match self.attempt(claim, ArrayOp::Write { offset, data, durable: true }).await {
            Ok(_) | Err(Failure::Medium) => Ok(()),
            Err(failure) => Err(failure),
        }
    }

    fn version_sector(&self, version: &EntryVersion) -> Bytes {
        let hidden = holds(Rule::ListInVersionSector).then(|| self.witnesses().hidden_by(version));
        VersionSector::encode(version, hidden.unwrap_or_default())
    }

    /// What to put in the slots of a superblock that is new, and its stamp. That vouches for this
    /// volume, so the one that is in use is examined first.
    pub(super) async fn next_superblock(&self, claim: &Claim, spec: &DiskSpec) -> (Bytes, Stamp) {
        loop {
            self.fenced().await;
            if let Ok(Finding::InOrder(found)) =
                self.examine_superblock(claim, self.token(claim)).await
            {
                let entry = claim.entry();
                let stamp = self.stamping.issue(found.stamp(&entry.spec));
                // Whoever finds this one knows the new size, so it describes the disk after the switch.
                let grown = Entry {
                    spec: spec.clone(),
                    old_journal: Some(entry.spec.size_bytes..entry.spec.journal_end()),
                    journal_head: self.journal.borrow().head_after_move(),
                    journal_has_moved: true,
                    ..Entry::clone(&entry)
                };
                return (JournalSuperblock::encode(&grown, stamp), stamp);
            }
            self.log_in_again();
        }
    }

    /// Writes one slot and the version's sector at once. The other slot follows if either fails, if the first
    /// lists hidden versions, or if `both_slots` are to have the stamp. Those two are then enough, unless the write set has changed.
    async fn overwrite_places(
        &self,
        claim: &Claim,
        found: &JournalSuperblock,
        both_slots: bool,
    ) -> Result<Written, Failure> {
        let (progress, entry) = (&self.superblock, claim.entry());
        let stamp = self.stamping.issue(found.stamp(&entry.spec));
        let version = EntryVersion::of(&entry);
        let hidden = || self.witnesses().hidden_by(&version);
        let both_slots = both_slots || !hidden().is_empty();
        let (places, needed) = (Cell::new(0), if holds(Rule::WriteTwoPlaces) { 2 } else { 1 });
        progress.witnesses.borrow_mut().add(version.clone());
        let note_written = || {
            progress.written.set(Some(entry.log));
            progress.changed.notify();
        };
        let write = async |offset, data| {
            let result = self.attempt(claim, ArrayOp::Write { offset, data, durable: true }).await;
            places.update(|count| count + usize::from(result.is_ok()));
            if places.get() >= needed {
                progress.witnesses.replace(Witnesses::found(vec![version.clone()]));
                if found.has_room_for_version() {
                    note_written();
                }
            }
            result.map(drop)
        };
        let last_with_list = Cell::new(None);
        let write_slot = async |offset| {
            let has_list = !hidden().is_empty();
            let data = JournalSuperblock::encode_over(&entry, stamp, hidden());
            let has_old_checkpoint =
                entry.log.opened < claim.epoch() && entry.has_checkpoint_on_volume();
            progress.shows_old_checkpoint.update(|before| before || has_old_checkpoint);
            let result = write(offset, data).await;
            if result.is_ok() {
                progress.shows_old_checkpoint.set(has_old_checkpoint);
                last_with_list.set(has_list.then_some(offset));
            }
            progress.failed_slot.set(result.is_err().then_some(offset));
            result
        };
        let has_room = found.has_room_for_version() && holds(Rule::WriteTwoPlaces);
        let write_version = async |is_wanted: bool| {
            if is_wanted && has_room {
                let offset = JournalSuperblock::version_sector(&entry.spec).start;
                let result = write(offset, self.version_sector(&version)).await;
                progress.has_version_failed.set(result == Err(Failure::Medium));
            }
        };
        let is_named = found.version(&entry.spec).is_some_and(|it| it.has_members_of(&version));
        let version_goes_first = !(progress.has_version_failed.get() || (both_slots && is_named));
        let mut order = found.write_order(&entry.spec);
        order.sort_by_key(|offset| Some(*offset) != progress.failed_slot.get());
        let (first, ()) = join(write_slot(order[0]), write_version(version_goes_first)).await;
        let second = match first {
            Ok(()) if both_slots || places.get() < needed => Some(write_slot(order[1]).await),
            // With one slot left, a torn write leaves only the version.
            Err(Failure::Medium) => Some(write_slot(order[1]).await),
            _ => None,
        };
        write_version(!version_goes_first && places.get() == 1).await;
        if places.get() >= needed {
            if let Some(offset) = last_with_list.get() {
                // This clears the list. If it fails, an owner only has more witnesses to tell.
                let _ = write_slot(offset).await;
            }
            note_written();
        }
        if places.get() >= needed && second != Some(Err(Failure::Disconnected)) {
            return Ok((entry.clone(), (first.is_ok() && second == Some(Ok(()))).then_some(stamp)));
        }
        Err(second.and_then(Result::err).or(first.err()).expect("a place has failed"))
    }

    /// Writes the superblock, and returns whether the array refuses that. If it has not answered within
    /// `time_limit`, its last answer stands.
    pub async fn is_superblock_refused(&self, claim: &Claim, time_limit: Duration) -> bool {
        let progress = &self.superblock;
        progress.is_trial_wanted.set(true);
        progress.changed.notify();
        let tried = progress.changed.until(|| !progress.is_trial_wanted.get());
        claim.node().clock.within(time_limit, tried).await;
        progress.is_refused.get()
    }

    /// Waits until the superblock has the entry as it is now.
    pub async fn write_superblock(&self, claim: &Claim) {
        let (progress, entry) = (&self.superblock, claim.entry());
        if !self.is_entry_recoverable(claim) {
            self.want_superblock(entry.log);
            progress.changed.until(|| progress.written.get() >= Some(entry.log)).await;
        }
    }

    /// Tries once to keep the superblock from vouching for an earlier epoch's checkpoint. Returns whether
    /// the disk's data may now be changed in place. A counter of this epoch shows that the slots are out of date.
    pub async fn withdraw_old_checkpoint(&self, claim: &Claim) -> bool {
        if !self.superblock.has_passed() {
            self.fenced().await;
        }
        let is_withdrawn = || {
            !self.superblock.shows_old_checkpoint.get()
                || self.counter.raised() != Stamp::default()
                || !holds(Rule::WithdrawOldCheckpoint)
        };
        if !is_withdrawn() {
            self.require_stamp(claim);
            unless(self.superblock.changed.until(is_withdrawn), self.stamp_at_once(claim)).await;
        }
        is_withdrawn()
    }

    /// Whether the epoch is open, and a login has held it against the superblock. A closed entry no longer
    /// says which run opened its epoch, so nothing could then show that it was the second to.
    pub fn may_close(&self, claim: &Claim) -> bool {
        claim.phase() > Phase::Opening
            && (self.superblock.has_passed.get() || !holds(Rule::CheckBeforeClosing))
    }

    /// Whether the superblock may have a later history than the entry, in a slot that could not be read.
    pub fn is_superblock_unheard(&self) -> bool {
        !self.superblock.has_shown_all.get()
    }

    /// Whether the last write of a slot has failed.
    pub fn has_superblock_write_failed(&self) -> bool {
        self.superblock.failed_slot.get().is_some()
    }

    pub(super) fn has_written_opening(&self, claim: &Claim) -> bool {
        self.superblock.written.get().is_some_and(|log| log.opened == claim.epoch())
    }

    pub(super) fn is_opening_refused(&self) -> bool {
        self.superblock.refusals.get() >= REFUSALS
    }

    /// Whether a recovery would find the entry as it is now.
    pub fn is_entry_recoverable(&self, claim: &Claim) -> bool {
        self.superblock.written.get() >= Some(claim.borrow_entry().log)
            || !holds(Rule::SuperblockBeforeWriteThrough)
    }
}
