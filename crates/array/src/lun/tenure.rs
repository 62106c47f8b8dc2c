//! One token's use of a LUN, over one channel.

mod pacing;
mod zeroing;

use std::cell::{Cell, RefCell};
use std::collections::HashSet;
use std::time::Instant;

use bytes::Bytes;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::{ArrayOp, MAX_ARRAY_BYTES, VolumeId};
use tokio::sync::{Mutex, RwLock, Semaphore};
use tokio::time::sleep;

use self::pacing::Pacing;
use self::zeroing::IGNORES_UNMAP;
use super::channel::{BUSY_PAUSE, Channel, LOOK_EVERY, Link, MAX_ATTENTIONS};
use super::look::{self, Look};
use super::{Lun, Transport};
use crate::scsi::mark;
use crate::scsi::mark::Mark;
use crate::scsi::reservation::{self, Key, Registrar};
use crate::scsi::thin::Granules;
use crate::scsi::{Command, Fault, Nexus, Query, field, identity};
use crate::wire::RequestClass;

/// Operations in the target from each class. The rest wait here, where urgent ones can pass them.
const CLASS_DEPTH: usize = 32;
const MAX_WRITE_SAME_BYTES: u64 = 16 << 20;
/// The family of events that say that the LUN was reset, and may have lost its cache.
const RESET_EVENTS: u16 = 0x29;
/// The family that says that the target's LUNs, or their identities, have changed.
const CHANGE_EVENTS: u16 = 0x3f;

pub(crate) struct Tenure<L: Link> {
    pub(super) channel: Channel<L>,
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
    /// PRgeneration at the last look, on a link that may miss events.
    generation: Cell<Option<u64>>,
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
    status_pacing: Pacing,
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
    pub(super) async fn read(channel: &Channel<impl Link>) -> Result<Self, Fault> {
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
            transfer_bytes: limit(8, 4, MAX_ARRAY_BYTES.min(channel.session.transfer_bytes())),
            write_same_bytes: limit(36, 8, MAX_WRITE_SAME_BYTES),
            granules: Granules::decode(&capacity, &page),
        })
    }
}

impl<L: Link> Tenure<L> {
    /// Raises the fence to `key`, for a command whose sessions no entry lists. Its write could be held up until
    /// the mark's place is somebody's data. So it only replaces a mark, and only with COMPARE AND WRITE.
    /// If there is no mark or no such command, the next owner writes the mark.
    pub(super) async fn fence<T: Transport<Link = L>>(
        look: Look<T>,
        lun: &Lun<T>,
        key: Key,
    ) -> Result<(), Fault> {
        mark::check(look.mark, key)?;
        let (tenure, _) = Self::reserve(look, lun, key).await?;
        let raise = async {
            let Some(offset) = tenure.mark_offset else { return Ok(()) };
            let found = tenure.watched(mark::read_whole(&tenure.channel, offset)).await?;
            let Some(old) = found else { return Ok(()) };
            mark::check(Some(old.key), key)?;
            let new = Mark { key, ..old };
            match tenure.run(&mark::replace(offset, old, new)).await {
                Err(Fault::Unsupported(_)) => Ok(()),
                Err(fault) => Err(fault),
                Ok(_) => tenure.run_all(&[Command::synchronize_cache()]).await,
            }
        };
        let raised = raise.await;
        tenure.confirm().await.and(raised)
    }

    /// Takes the reservation. It raises the mark too, unless the LUN has none or had no owner.
    pub(super) async fn take<T: Transport<Link = L>>(
        look: Look<T>,
        lun: &Lun<T>,
        key: Key,
    ) -> Result<Self, Fault> {
        let (tenure, had_an_owner) = Self::reserve(look, lun, key).await?;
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

    /// Takes the reservation, and writes nothing. It also returns whether the LUN had an owner.
    async fn reserve<T: Transport<Link = L>>(
        look: Look<T>,
        lun: &Lun<T>,
        key: Key,
    ) -> Result<(Self, bool), Fault> {
        let taken = look.take(lun, key).await?;
        if !lun.abort {
            look::outwait_losers(&taken, key).await?;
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
            generation: Cell::default(),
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
            status_pacing: Pacing::new(),
        };
        Ok((tenure, had_an_owner))
    }

    async fn raise_mark<T>(
        &self,
        offset: u64,
        lun: &Lun<T>,
        had_an_owner: bool,
    ) -> Result<(), Fault> {
        let found = self.watched(mark::read_whole(&self.channel, offset)).await;
        let is_bad = had_an_owner && mark::is_bad(&found, lun.mark_sector);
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
            if L::MAY_MISS_EVENTS {
                self.confirm().await?;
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
            ArrayOp::Holes { offset, len } => read = self.find_holes(offset..offset + len).await?,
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
                    return self.check_generation(&answer).await;
                }
                Err(event @ Fault::Attention(_)) => self.end_if_reset_or_replaced(&event).await?,
                _ => break,
            }
        }
        let registrar = Registrar { channel: &self.channel, abort: false };
        let reason = reservation::keys_up_to(&registrar, self.key).await.err();
        Err(self.channel.end(reason.unwrap_or(Fault::Lost("its reservation has gone".into()))))
    }

    /// A target that restarts sets PRgeneration to zero, and a taker raises it before it resets the LUN. So any
    /// change counts as a reset.
    async fn check_generation(&self, answer: &[u8]) -> Result<(), Fault> {
        let generation = field(answer, 0, 4)?;
        if L::MAY_MISS_EVENTS
            && self.generation.replace(Some(generation)).is_some_and(|it| it != generation)
        {
            self.end_if_reset_or_replaced(&Fault::Attention(RESET_EVENTS << 8)).await?;
        }
        Ok(())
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
