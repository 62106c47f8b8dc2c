//! One token's use of a LUN, over one channel.

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::ops::Range;
use std::time::Instant;

use bytes::Bytes;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{ArrayOp, MAX_ARRAY_BYTES, VolumeId};
use tokio::sync::{Mutex, RwLock, Semaphore};
use tokio::time::sleep;

use super::channel::{BUSY_PAUSE, Channel, LOOK_EVERY, MAX_ATTENTIONS};
use super::initiator::Look;
use super::mark::Mark;
use super::reservation::{self, Key, Registrar};
use super::scsi::{Command, Fault, Query, field};
use super::thin::Granules;
use super::uri::Lun;
use super::{identity, initiator, mark, unmapping};
use crate::journal_area::is_zeros;
use crate::wire::RequestClass;

/// Operations in the target from each class. The rest wait here, where urgent ones can pass them.
const CLASS_DEPTH: usize = 32;
const MAX_WRITE_SAME_BYTES: u64 = 16 << 20;
/// tgt carries out a WRITE SAME one sector at a time, and the session's other commands must wait for it.
/// Longer runs of zeros go to it as plain writes.
const MAX_LONE_WRITE_SAME_BYTES: u64 = 16 << 10;
/// How much is read back at each end of a range that has been unmapped.
const UNMAP_CHECK_BYTES: u64 = 64 << 10;
/// No journal's ring is shorter.
const LEAST_RING_BYTES: u64 = 16 << 20;
const IGNORES_UNMAP: &str = "sectors that it had unmapped did not read as zeros";
/// The bit of the Caching page that says that the LUN has a write cache (WCE).
const WRITE_CACHE_ENABLED: u64 = 0x04;
/// The family of events that say that the LUN was reset, and may have lost its cache.
const RESET_EVENTS: u16 = 0x29;
/// The family that says that the target's LUNs, or their identities, have changed.
const CHANGE_EVENTS: u16 = 0x3f;

pub(crate) struct Tenure {
    pub(super) channel: Channel,
    pub(super) limits: Limits,
    identity: Option<VolumeId>,
    key: Key,
    mark_offset: Option<u64>,
    /// What the mark is to say. It is held while the mark is written.
    ignores_unmap: Mutex<bool>,
    /// The mark has been written, or the LUN has no place for one.
    is_complete: Cell<bool>,
    /// The login found other bytes than a mark in the mark's place.
    pub(super) found_no_mark: Cell<bool>,
    classes: [Semaphore; RequestClass::COUNT],
    confirming: Cell<bool>,
    /// When the last look on behalf of writes began, of those that succeeded. It is held during a look.
    looked_at: Mutex<Option<Instant>>,
    /// The commands since the login that the target may have run. Until there is one, a reset loses nothing.
    commands: Cell<u64>,
    was_reset: Cell<bool>,
    /// A write of the mark has failed on behalf of a read, so the owner has not heard of it.
    has_taken_an_error: Cell<bool>,
    has_write_same: Cell<bool>,
    /// `None` unless the LUN is thin, and its unmapped sectors can be trusted to read as zeros.
    granules: Cell<Option<Granules>>,
    /// An unmap has turned data into zeros, which one that the LUN ignores cannot do.
    has_unmapped_data: Cell<bool>,
    /// `disk add` saw the same.
    was_tried: bool,
    /// Whether this channel has begun a trial in the ring. It is held during any trial.
    trial: Mutex<bool>,
    /// Where the granules start whose last ragged end of a trim was refused, as a full pool would.
    refused_granules: RefCell<HashSet<u64>>,
    /// Held alone by a trim that unmaps more than its range.
    writing: RwLock<()>,
    /// The target has no PREEMPT AND ABORT, so every taker resets the LUN.
    is_fenced_by_reset: bool,
    /// Held alone by a WRITE SAME on such a target.
    sending: RwLock<()>,
}

/// What a LUN says of itself.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    pub size_bytes: u64,
    pub transfer_bytes: u64,
    write_same_bytes: u64,
    pub granules: Option<Granules>,
}

impl Limits {
    pub(super) async fn read(channel: &Channel) -> Result<Self, Fault> {
        let capacity = channel.retry(&Command::read_capacity()).await?;
        let sector_bytes = field(&capacity, 8, 4)?;
        if sector_bytes != SECTOR_BYTES {
            return Err(Fault::Unusable(format!(
                "its sectors have {sector_bytes} bytes: present it with sectors of {SECTOR_BYTES}"
            )));
        }
        let page = match channel.retry(&Command::block_limits()).await {
            Err(Fault::Unsupported(_)) => Bytes::new(),
            page => page?,
        };
        let limit = |at, len, most: u64| match field(&page, at, len) {
            Ok(0) | Err(_) => most,
            Ok(sectors) => most.min(sectors.saturating_mul(SECTOR_BYTES)),
        };
        Ok(Self {
            size_bytes: field(&capacity, 0, 8)?.saturating_add(1).saturating_mul(SECTOR_BYTES),
            transfer_bytes: limit(8, 4, MAX_ARRAY_BYTES),
            write_same_bytes: limit(36, 8, MAX_WRITE_SAME_BYTES),
            granules: Granules::decode(&capacity, &page),
        })
    }
}

impl Tenure {
    /// Logs in, and raises the fence to `key`, for a caller that has just read the disk's entry.
    pub(super) async fn begin(lun: &Lun, key: Key, writes_mark: bool) -> Result<Self, Fault> {
        let look = Look::for_command(lun, key).await?;
        mark::check(look.mark, key)?;
        let tenure = Self::take(look, lun, key).await?;
        if writes_mark {
            tenure.complete().await?;
        }
        Ok(tenure)
    }

    /// Takes the reservation. It raises the mark too, unless the LUN has none or had no owner.
    pub(super) async fn take(look: Look, lun: &Lun, key: Key) -> Result<Self, Fault> {
        let taken = look.take(lun, key).await?;
        if !lun.abort {
            initiator::outwait_losers(&taken, key).await?;
        }
        let (had_an_owner, channel) = (taken.had_an_owner(), taken.channel);
        // This also uses up the unit attention of a reset.
        let limits = Limits::read(&channel).await?;
        let classes = [(); RequestClass::COUNT].map(|()| Semaphore::new(CLASS_DEPTH));
        // `send_alone` is no fence for a command that others can overtake.
        let is_write_same_fenced = lun.abort || channel.session.has_immediate_data();
        let (confirming, has_write_same) = (Cell::new(false), Cell::new(is_write_same_fenced));
        let identity = lun.identity.clone();
        let tenure = Self {
            channel,
            limits,
            identity,
            key,
            mark_offset: lun.mark_sector.map(|sector| sector.saturating_mul(SECTOR_BYTES)),
            ignores_unmap: Mutex::default(),
            is_complete: Cell::new(lun.mark_sector.is_none() && had_an_owner),
            found_no_mark: Cell::default(),
            classes,
            confirming,
            looked_at: Mutex::default(),
            commands: Cell::default(),
            was_reset: Cell::default(),
            has_taken_an_error: Cell::default(),
            has_write_same,
            granules: limits.granules.filter(|_| lun.unmap && is_write_same_fenced).into(),
            has_unmapped_data: Cell::default(),
            was_tried: lun.has_unmapped_data,
            trial: Mutex::default(),
            refused_granules: RefCell::default(),
            writing: RwLock::default(),
            is_fenced_by_reset: !lun.abort,
            sending: RwLock::default(),
        };
        if let Some(offset) = tenure.mark_offset {
            let started = Instant::now();
            let raised = tenure.raise_mark(offset, lun, had_an_owner).await;
            // A target whose queue is full of slow commands is silent too, and would be on any path.
            tenure.channel.be_patient_for(2 * started.elapsed());
            // If it was preempted meanwhile, that is the better reason.
            tenure.confirm().await.and(raised)?;
        }
        Ok(tenure)
    }

    async fn raise_mark(&self, offset: u64, lun: &Lun, had_an_owner: bool) -> Result<(), Fault> {
        let found = self.watched(mark::read_whole(&self.channel, offset)).await;
        let is_bad = had_an_owner && mark::is_bad(&found, lun);
        let found = if is_bad { None } else { found? };
        mark::check(found.map(|mark| mark.key), self.key)?;
        self.found_no_mark.set(found.is_none());
        let ignores_unmap = match (found, lun.old_mark_sector) {
            _ if is_bad => true,
            (None, _) if self.watched(mark::is_covered(&self.channel, offset)).await? => true,
            (None, Some(old)) => self.watched(mark::may_ignore_unmap(&self.channel, old)).await?,
            _ => found.is_some_and(|mark| mark.ignores_unmap),
        };
        if ignores_unmap {
            *self.ignores_unmap.lock().await = true;
            self.stop_unmapping(IGNORES_UNMAP);
        }
        if found.is_some() && had_an_owner { self.complete().await } else { Ok(()) }
    }

    pub(super) fn is_complete(&self) -> bool {
        self.is_complete.get()
    }

    /// Writes the mark, if that has not been done.
    pub(super) async fn complete(&self) -> Result<(), Fault> {
        if let Some(offset) = self.mark_offset.filter(|_| !self.is_complete()) {
            self.write_mark(offset).await?;
        }
        self.is_complete.set(true);
        Ok(())
    }

    /// This is the channel's first write, so after a reset it is all that must be repeated.
    async fn write_mark(&self, offset: u64) -> Result<(), Fault> {
        let ignores_unmap = self.ignores_unmap.lock().await;
        loop {
            for command in
                mark::write(offset, Mark { key: self.key, ignores_unmap: *ignores_unmap })
            {
                self.run(&command).await?;
                self.commands.set(0);
            }
            if !self.was_reset.take() {
                return Ok(());
            }
        }
    }

    /// Writes the mark again, and changes what it says of unmapping if that is given.
    pub(super) async fn rewrite_mark(&self, ignores_unmap: Option<bool>) -> Result<(), Fault> {
        let Some(offset) = self.mark_offset else { return Ok(()) };
        let mut says = self.ignores_unmap.lock().await;
        *says = ignores_unmap.unwrap_or(*says);
        self.run_all(&mark::write(offset, Mark { key: self.key, ignores_unmap: *says })).await
    }

    /// Carries out an operation whose range has been checked.
    pub(super) async fn apply(&self, op: ArrayOp) -> Result<Bytes, Fault> {
        let _turn = self.classes[RequestClass::of(&op) as usize].acquire().await;
        let is_durable = matches!(
            op,
            ArrayOp::Write { durable: true, .. } | ArrayOp::Zero { durable: true, .. }
        );
        let work = async {
            let attempt = async || self.carry_out(op.clone()).await;
            match op {
                ArrayOp::Read { .. } => self.finding_bad_sectors(true, attempt).await,
                ArrayOp::Write { .. } | ArrayOp::Zero { .. } => {
                    self.finding_bad_sectors(false, attempt).await
                }
                _ => attempt().await,
            }
        };
        if is_durable { self.channel.taking_blame(work).await } else { work.await }
    }

    /// An operation has met a bad sector if it fails again, between two of its kind that succeed on the
    /// sector of the mark. A device that is away fails those too, and guests must then wait.
    async fn finding_bad_sectors(
        &self,
        is_read: bool,
        attempt: impl AsyncFn() -> Result<Bytes, Fault>,
    ) -> Result<Bytes, Fault> {
        let (first, offset) = match (attempt().await, self.mark_offset) {
            (Err(fault), Some(offset)) if fault.is_vague() => (fault, offset),
            (result, _) => return result,
        };
        let control = async || match is_read {
            true => self.check_that_reads_work(offset).await,
            false => self.rewrite_mark(None).await,
        };
        control().await?;
        match attempt().await {
            Err(again @ Fault::Failed { code, .. }) if again == first => {
                control().await?;
                Err(Fault::Medium(code))
            }
            // The first failure may have been that of another write, which the owner must hear of.
            Ok(_) if !is_read => Err(first),
            result => result,
        }
    }

    /// A page cache may have the mark while its device is away, so that is written durably too.
    async fn check_that_reads_work(&self, offset: u64) -> Result<(), Fault> {
        self.run(&Command::read(offset, SECTOR_BYTES)).await?;
        let says = self.ignores_unmap.lock().await;
        let commands = mark::write(offset, Mark { key: self.key, ignores_unmap: *says });
        self.run_all(&commands).await.inspect_err(|_| self.has_taken_an_error.set(true))
    }

    async fn carry_out(&self, op: ArrayOp) -> Result<Bytes, Fault> {
        let mut read = Bytes::new();
        match op {
            ArrayOp::Write { offset, data, durable } => {
                self.beside_other_writes(self.write(offset, data)).await?;
                // Nothing relies on the others until a flush has confirmed the reservation.
                if !durable {
                    return Ok(Bytes::new());
                }
                self.sync().await?;
            }
            ArrayOp::Read { offset, len } => read = self.read(offset, len).await?,
            ArrayOp::Zero { offset, len, unmap, durable } => {
                // A resize's new space starts with the mark, which is zeroed after the switch.
                let spared = if Some(offset) == self.mark_offset { SECTOR_BYTES } else { 0 };
                let range = offset + spared.min(len)..offset + len;
                match self.granules.get().filter(|_| unmap) {
                    Some(granules) => self.unmap(range, granules).await?,
                    None => self.beside_other_writes(self.zero_and_allocate(range)).await?,
                }
                if durable {
                    self.sync().await?;
                }
            }
            ArrayOp::Flush => self.sync().await?,
            ArrayOp::Fence | ArrayOp::Probe => {}
            ArrayOp::Grow { .. } => {
                return Err(Fault::Unusable("only the SAN can grow a LUN".into()));
            }
        }
        // A stream of probes must not keep a WRITE SAME from ever being alone.
        drop(self.sending.read().await);
        // A reservation stops only writes, and a LUN that has been swapped in has none. Holding it
        // now proves that we held it all along.
        self.confirm().await?;
        Ok(read)
    }

    /// Any command beside it may have taken a deferred error, however slow its answer is.
    async fn sync(&self) -> Result<(), Fault> {
        self.run(&Command::synchronize_cache()).await?;
        self.watched(self.channel.hear_out()).await?;
        // So may a write of the mark, whose failure has been noted once this is free.
        drop(self.ignores_unmap.lock().await);
        match self.has_taken_an_error.get() {
            true => Err(self.channel.end(Fault::Lost("it may have lost a cached write".into()))),
            false => Ok(()),
        }
    }

    async fn read(&self, offset: u64, len: u64) -> Result<Bytes, Fault> {
        let mut read = Vec::new();
        for (at, step) in pieces(len, self.limits.transfer_bytes) {
            read.extend(self.run(&Command::read(offset + at, step)).await?);
        }
        if read.len() as u64 == len { Ok(read.into()) } else { Err(Fault::Short) }
    }

    async fn write(&self, offset: u64, data: Bytes) -> Result<(), Fault> {
        for (at, step) in pieces(data.len() as u64, self.limits.transfer_bytes) {
            let piece = data.slice(at as usize..(at + step) as usize);
            self.run(&Command::write(offset + at, piece)).await?;
        }
        Ok(())
    }

    async fn zero(&self, offset: u64, len: u64) -> Result<(), Fault> {
        for (at, step) in pieces(len, self.limits.write_same_bytes) {
            let is_too_slow = self.is_fenced_by_reset && step > MAX_LONE_WRITE_SAME_BYTES;
            if self.has_write_same.get() && !is_too_slow {
                match self.run(&Command::write_zeros(offset + at, step, false)).await {
                    Ok(_) => continue,
                    Err(Fault::Unsupported(_)) => self.has_write_same.set(false),
                    Err(fault) => return Err(fault),
                }
            }
            self.write(offset + at, vec![0; step as usize].into()).await?;
        }
        Ok(())
    }

    /// Unmaps the whole granules in a range, and writes zeros to the rest. SBC says that
    /// WRITE SAME zeroes all that it is given, but LIO passes it on as a discard, which need not.
    async fn unmap(&self, range: Range<u64>, granules: Granules) -> Result<(), Fault> {
        let whole = granules.whole_in(&range);
        if !self.unmap_whole(&whole, granules).await? {
            self.zero(whole.start, whole.end - whole.start).await?;
        }
        // An end that reads as zeros is written too, although that may allocate its granule. The read
        // could show the target's cache, after an earlier flush has failed to write those zeros.
        let edges = [range.start..whole.start, whole.end..range.end];
        let around = |edge: &Range<u64>| {
            let granule = granules.around(edge.start)?;
            (!edge.is_empty() && granule.end <= self.limits.size_bytes).then_some(granule)
        };
        let mut result = Ok(());
        for edge in &edges {
            if let Some(granule) = around(edge)
                && self.unmap_if_refused_and_empty(granule).await?
            {
                continue;
            }
            let zeroed =
                self.beside_other_writes(self.zero(edge.start, edge.end - edge.start)).await;
            let granule = around(edge).map(|granule| granule.start);
            match zeroed {
                // These zeros may now be only in the target's cache.
                Ok(()) => drop(granule.map(|it| self.refused_granules.borrow_mut().remove(&it))),
                // The error may be another write's, so it is the next try that does without space.
                Err(fault) if self.may_be_full_pool(&fault).await? => {
                    self.refused_granules.borrow_mut().extend(granule);
                    result = Err(fault);
                }
                Err(fault) => return Err(fault),
            }
        }
        result
    }

    /// Returns whether whole granules now read as zeros. Their ends show nothing if they were zeros before.
    async fn unmap_whole(&self, whole: &Range<u64>, granules: Granules) -> Result<bool, Fault> {
        let len = whole.end - whole.start;
        for (at, step) in pieces(len, granules.bytes_per_command) {
            if !self.try_unmap(whole.start + at, step).await? {
                return Ok(false);
            }
        }
        let is_in_doubt = || self.granules.get().is_some() && !self.is_known_to_unmap();
        if len > 2 * UNMAP_CHECK_BYTES && is_in_doubt() {
            self.try_unmapping_for(whole).await?;
            if is_in_doubt() {
                self.read_back(std::slice::from_ref(whole)).await?;
            }
        }
        // Zeros that are read may be a failed write's, which only the target's cache has. Written again, they
        // are durable after the next flush, whether the unmap that follows does anything or not.
        if is_in_doubt() {
            for (at, step) in pieces(len, granules.bytes_per_command) {
                self.zero(whole.start + at, step).await?;
                self.try_unmap(whole.start + at, step).await?;
            }
        }
        Ok(self.granules.get().is_some())
    }

    fn is_known_to_unmap(&self) -> bool {
        self.was_tried || self.has_unmapped_data.get()
    }

    /// The ring is tried once. What is `unmapped` past the mark is a resize's new space, and nobody's
    /// until it has been zeroed, so it can take the trial itself.
    async fn try_unmapping_for(&self, unmapped: &Range<u64>) -> Result<(), Fault> {
        let mut has_tried_ring = self.trial.lock().await;
        let place = match self.mark_offset {
            Some(mark) if unmapped.start > mark => unmapped.clone(),
            Some(mark) if !*has_tried_ring => {
                *has_tried_ring = true;
                let end = mark.saturating_sub(JournalSuperblock::BYTES);
                end.saturating_sub(LEAST_RING_BYTES)..end
            }
            _ => return Ok(()),
        };
        let _alone = self.writing.write().await;
        match unmapping::works(async |it| self.run(&it).await, self.limits, place).await? {
            Some(true) => self.has_unmapped_data.set(true),
            Some(false) => self.note_ignored_unmap().await?,
            None => {}
        }
        Ok(())
    }

    /// Returns whether what has been unmapped reads as zeros. If not, this channel unmaps no more.
    async fn read_back(&self, ranges: &[Range<u64>]) -> Result<bool, Fault> {
        match self.reads_as_zeros(ranges).await {
            Ok(true) => return Ok(true),
            Ok(false) => self.note_ignored_unmap().await?,
            Err(Fault::Medium(_)) => {
                self.stop_unmapping("sectors that it has unmapped cannot be read")
            }
            Err(fault) => return Err(fault),
        }
        Ok(false)
    }

    /// This comes before any zeros are written in the unmap's place.
    async fn note_ignored_unmap(&self) -> Result<(), Fault> {
        self.rewrite_mark(Some(true)).await.map(|()| self.stop_unmapping(IGNORES_UNMAP))
    }

    /// Whether an unmap may be tried in place of a write that has failed in this way. LIO says no more of a
    /// full pool than of a bad sector, whose zeros it may go on showing from its page cache. But with a
    /// write cache, a page cache takes every write, and only the flush fails. Without, both look the same, so
    /// the LUN must have shown that its unmaps work. Whatever the cache has, one then makes the zeros durable.
    async fn may_be_full_pool(&self, fault: &Fault) -> Result<bool, Fault> {
        if !fault.is_vague() {
            return Ok(*fault == Fault::NoSpace);
        }
        if self.is_known_to_unmap() {
            return Ok(true);
        }
        let page = match self.run(&Command::caching()).await {
            Err(Fault::Unsupported(_)) => return Ok(false),
            page => page?,
        };
        // The page follows a header, which ends with the length of what lies between them.
        let flags = field(&page, 3, 1).and_then(|gap| field(&page, 4 + gap as usize + 2, 1));
        Ok(flags.is_ok_and(|flags| flags & WRITE_CACHE_ENABLED != 0))
    }

    /// Zeroes the ragged end of a trim without allocating, if the rest of its granule is zeros too.
    /// Returns whether it has.
    async fn unmap_if_refused_and_empty(&self, granule: Range<u64>) -> Result<bool, Fault> {
        let is_refused = || self.refused_granules.borrow().contains(&granule.start);
        if !is_refused() {
            return Ok(false);
        }
        let _alone = self.writing.write().await;
        match self.reads_as_zeros(std::slice::from_ref(&granule)).await {
            Ok(true) if is_refused() => {
                self.try_unmap(granule.start, granule.end - granule.start).await
            }
            Ok(_) | Err(Fault::Medium(_)) => Ok(false),
            Err(fault) => Err(fault),
        }
    }

    /// Writes zeros whose space no trim beside them may give back.
    async fn zero_and_allocate(&self, range: Range<u64>) -> Result<(), Fault> {
        self.zero(range.start, range.end - range.start).await?;
        self.refused_granules.take();
        Ok(())
    }

    async fn beside_other_writes<T>(&self, write: impl Future<Output = T>) -> T {
        let _shared = self.writing.read().await;
        write.await
    }

    /// Returns whether it worked. Once it has not, this channel unmaps no more.
    async fn try_unmap(&self, offset: u64, len: u64) -> Result<bool, Fault> {
        if self.granules.get().is_none() {
            return Ok(false);
        }
        let (end, checked) = (offset + len, len.min(UNMAP_CHECK_BYTES));
        let ends = [offset..offset + checked, (end - checked).max(offset + checked)..end];
        // This also brings that data into any page cache, where it shows an unmap that leaves it there.
        let had_data =
            !self.has_unmapped_data.get() && self.reads_as_zeros(&ends).await == Ok(false);
        let unmap = Command::write_zeros(offset, len, true);
        let why = match self.run(&unmap).await {
            Err(Fault::Unsupported(_)) => "it rejects WRITE SAME with the UNMAP bit",
            // Its store cannot unmap if it takes plain zeros there, and then fails in the same way. The
            // operation fails in any case, since the error may be that of another write.
            Err(fault) if fault.is_vague() => {
                self.zero(offset, SECTOR_BYTES).await?;
                match self.run(&unmap).await {
                    Err(again) if again == fault => self.stop_unmapping(&fault.to_string()),
                    result => drop(result?),
                }
                return Err(fault);
            }
            Err(fault) => return Err(fault),
            Ok(_) => {
                let has_worked = self.read_back(&ends).await?;
                self.has_unmapped_data.update(|has| has || (had_data && has_worked));
                return Ok(has_worked);
            }
        };
        self.stop_unmapping(why);
        Ok(false)
    }

    fn stop_unmapping(&self, why: &str) {
        if self.granules.take().is_some() {
            tracing::warn!(lun = ?self.identity, "trims will not give space back to a thin LUN: {why}");
        }
    }

    async fn reads_as_zeros(&self, ranges: &[Range<u64>]) -> Result<bool, Fault> {
        for range in ranges {
            for (at, step) in pieces(range.end - range.start, self.limits.transfer_bytes) {
                let read = async || self.read(range.start + at, step).await;
                if !is_zeros(&self.finding_bad_sectors(true, read).await?) {
                    return Ok(false);
                }
            }
        }
        Ok(true)
    }

    /// Runs a command, and never sends it again without knowing that the reservation is still ours.
    async fn run(&self, command: &Command) -> Result<Bytes, Fault> {
        for _ in 0..MAX_ATTENTIONS {
            let answer = match self.is_fenced_by_reset && command.is_write_same() {
                true => self.send_alone(command).await,
                false => self.send_beside_others(command).await,
            };
            let fault = match answer {
                Ok(data) => return Ok(data),
                Err(fault) => fault,
            };
            if matches!(fault, Fault::Attention(_)) {
                self.commands.update(|count| count.saturating_sub(1));
            }
            self.end_if_reset_or_replaced(&fault).await?;
            self.confirm().await?;
            if !matches!(fault, Fault::Attention(_)) {
                return Err(fault);
            }
        }
        Err(Fault::Busy)
    }

    async fn send_beside_others(&self, command: &Command) -> Result<Bytes, Fault> {
        let _shared = self.sending.read().await;
        if command.is_change() {
            self.look_before_writing().await?;
        }
        self.commands.update(|count| count + 1);
        self.watched(self.channel.run(command)).await
    }

    /// tgt takes WRITE SAME from a session that has lost the reservation. But a taker's reset leaves that
    /// session a unit attention, which fails its next command. So this must be the very next after one that has
    /// shown the reservation to be ours, with none under way that could use the attention up.
    async fn send_alone(&self, command: &Command) -> Result<Bytes, Fault> {
        let _alone = self.sending.write().await;
        loop {
            self.watched(self.channel.hear_out()).await?;
            let Some(before) = self.channel.sent_and_answered()? else { continue };
            self.confirm().await?;
            if self.channel.sent_and_answered()? == Some(before + 1) {
                self.commands.update(|count| count + 1);
                match self.watched(self.channel.send_next(command)).await {
                    Err(Fault::Busy) => sleep(BUSY_PAUSE).await,
                    answer => return answer,
                }
            }
        }
    }

    async fn run_all(&self, commands: &[Command]) -> Result<(), Fault> {
        for command in commands {
            self.run(command).await?;
        }
        Ok(())
    }

    async fn watched<T>(&self, work: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        tokio::pin!(work);
        loop {
            tokio::select! {
                result = &mut work => return result,
                () = sleep(LOOK_EVERY) => if !self.confirming.replace(true) {
                    self.confirm().await?;
                    self.confirming.set(false);
                },
            }
        }
    }

    /// A target may map another LUN at this number without a word to the session. No command can
    /// be made conditional on a LUN's identity, so the most that a write can have is a look that began after
    /// it was ready to go. The writes that wait together share one.
    async fn look_before_writing(&self) -> Result<(), Fault> {
        let ready_at = Instant::now();
        let mut looked_at = self.looked_at.lock().await;
        if *looked_at <= Some(ready_at) {
            let began_at = Instant::now();
            self.confirm().await?;
            *looked_at = Some(began_at);
        }
        Ok(())
    }

    /// Succeeds if the reservation is still ours. Otherwise it ends the channel, and says why.
    async fn confirm(&self) -> Result<(), Fault> {
        for _ in 0..MAX_ATTENTIONS {
            match self.channel.run(&Command::query(Query::Reservation)).await {
                Ok(answer) if reservation::decode_holder(&answer) == Ok(Some(self.key)) => {
                    return Ok(());
                }
                Err(event @ Fault::Attention(_)) => self.end_if_reset_or_replaced(&event).await?,
                _ => break,
            }
        }
        let registrar = Registrar { channel: &self.channel, abort: false };
        let reason = reservation::keys_up_to(&registrar, self.key).await.err();
        Err(self.channel.end(reason.unwrap_or(Fault::Lost("its reservation has gone".into()))))
    }

    async fn end_if_reset_or_replaced(&self, fault: &Fault) -> Result<(), Fault> {
        match fault {
            // A taker that has lost may reset the LUN just after the winner's login.
            Fault::Attention(code) if code >> 8 == RESET_EVENTS && self.commands.get() > 0 => {
                Err(self.channel.end(Fault::Lost("it was reset".into())))
            }
            Fault::Attention(code) if [RESET_EVENTS, CHANGE_EVENTS].contains(&(code >> 8)) => {
                self.was_reset.set(true);
                let same = identity::check(&self.channel, self.identity.as_ref()).await;
                same.map_err(|fault| self.channel.end(fault))
            }
            _ => Ok(()),
        }
    }
}

/// The start and length of each piece of `0..len`.
fn pieces(len: u64, most: u64) -> impl Iterator<Item = (u64, u64)> {
    (0..len).step_by(most as usize).map(move |at| (at, most.min(len - at)))
}
