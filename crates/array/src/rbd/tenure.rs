//! One token's use of an image.

use std::cell::Cell;
use std::convert::Infallible;
use std::ops::Range;
use std::rc::Rc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::{Duration, Instant};

use bytes::Bytes;
use tandem_log::SECTOR_BYTES;
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{ArrayOp, HoleMap, JOURNAL_BYTES, Token};
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::sleep;

use super::aio::Change;
use super::client::Image;
use super::connection::Connection;
use super::copies::Copies;
use super::fault::Fault;
use super::fence::{self, Record};
use super::full::{ASK_EVERY, WhenFull, Writer, may_change_client};
use super::open_image::{Held, OpenImage};
use super::samples::{Edit, Samples};
use super::spare::SpareStamp;
use super::{bans, image_lock, threads};

/// librbd may hold a blocklisted client's requests for ever, so one that waits looks at the fence this often.
const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A host that wakes from a longer pause looks before it writes, in case its entry in the blocklist has gone.
const TRUSTED_FOR: Duration = Duration::from_secs(60);
/// How often a client with a clone asks the monitors whether its pool has filled.
const FILL_CHECK_EVERY: Duration = Duration::from_secs(10);
/// A pool can seem to have room while its OSDs restart. And a new login frees the lock for a moment, so the programs
/// that waited for room must have been refused by then.
const LOOKS_TO_TRUST_ROOM: u32 = 5;

/// Where the superblock is among the journal's bytes.
const SUPERBLOCK_START: u64 = JOURNAL_BYTES - JournalSuperblock::BYTES;

pub(crate) struct Tenure {
    open: OpenImage,
    own: Record,
    journal_offset: u64,
    /// Held while the stamp is compared or written.
    spare: Mutex<Option<SpareStamp>>,
    /// The image may be grown for its stamp.
    may_make_room: Rc<Cell<bool>>,
    samples: Samples,
    /// This client has changed the disk's data since it last wrote the stamp.
    is_stamp_owed: Cell<bool>,
    /// The start and the end of the space that this client has last added to the image. That reads as zeros,
    /// and zeroing it would use up the image's limit on writes.
    added: Cell<(u64, u64)>,
    /// When the fence was last seen to be ours.
    confirmed_at: Cell<Instant>,
    looking: Mutex<()>,
    writer: Writer,
    copies: Copies,
    /// At the login its pool was full or it was in `rbd migration`, so it lacks the image's lock, or sends no writes.
    waits_for_room: bool,
}

impl Tenure {
    /// Raises the fence to `token`.
    pub(super) async fn begin(
        open: OpenImage,
        journal_offset: u64,
        has_spare: bool,
        may_make_room: Rc<Cell<bool>>,
        token: Token,
        grace: Duration,
    ) -> Result<Self, Fault> {
        let own = Record { token, holder: Some(open.status.id.clone()) };
        let own = open.status.record.get_or_init(|| own).clone();
        let record = own.clone();
        open.on_own_thread(move |Held { connection, status, .. }| {
            connection.check_size(journal_offset)?;
            // An owner's last client will never let go if it was banned for another image's sake.
            let is_banned = token.number() > 0 && connection.objects.is_holder_banned()?;
            let grace = if is_banned { Duration::ZERO } else { grace };
            connection.take(&record, grace).inspect_err(|fault| status.seat.note(fault))
        })
        .await?;
        let tenure = Self {
            open,
            own,
            journal_offset,
            spare: Mutex::default(),
            may_make_room,
            samples: Samples::default(),
            is_stamp_owed: false.into(),
            added: Cell::default(),
            confirmed_at: Instant::now().into(),
            looking: Mutex::default(),
            writer: Writer::default(),
            copies: Copies::default(),
            waits_for_room: false,
        };
        let taken = tenure.watched(tenure.take_lock()).await;
        let Held { connection, status, .. } = &*tenure.open;
        let waits_for_room = !taken.inspect_err(|fault| status.seat.note(fault))?;
        let spare = SpareStamp::load(connection, journal_offset, has_spare).await?;
        let samples = tenure.watched(Samples::load(connection, journal_offset, token)).await?;
        samples
            .cover(tenure.watched(tenure.open.call(Image::snapshot_sizes)).await?, journal_offset);
        let (client, seat) = (connection.objects.client.clone(), status.seat.clone());
        let id = status.id.clone();
        threads::spawn(move || {
            if let Err(fault) = bans::collect(&client, &id) {
                tracing::debug!(%fault, "cannot collect entries of Ceph's blocklist");
            }
            drop((client, seat));
        })?;
        Ok(Self { spare: spare.into(), samples, waits_for_room, ..tenure })
    }

    /// Takes the image's lock, and returns whether this login can write.
    async fn take_lock(&self) -> Result<bool, Fault> {
        match self.open.on_own_thread(|held| image_lock::take(&held.connection)).await {
            // A full pool must not stop reads. No roll-back can be written to it either.
            Err(fault @ Fault::Failed(..)) if fault.is_no_space() => Ok(false),
            taken => taken.map(|()| self.open.connection.image.when_full != WhenFull::IsNotSent),
        }
    }

    /// The size of the disk and its journal.
    pub(super) fn size_bytes(&self) -> u64 {
        self.journal_offset.saturating_add(JOURNAL_BYTES)
    }

    /// Carries out a request whose range has been checked.
    pub(super) async fn apply(&self, request: ArrayOp) -> Result<Bytes, Fault> {
        let needs_confirming = fence::needs_confirming(&request);
        let result = async {
            if fence::needs_confirming_first(&request) {
                self.confirm().await?;
            }
            let data = self.watched(self.send_within_image(request)).await?;
            if needs_confirming {
                self.confirm().await?;
            }
            Ok(data.into())
        };
        // The blocklist's only word is that some taker has come, perhaps for another image. The next fence will say which is newer.
        result
            .await
            .inspect_err(|fault| self.open.status.seat.note(fault))
            .map_err(|fault| if fault == Fault::Blocklisted { Fault::Fenced } else { fault })
    }

    /// librbd cuts a request short at the end that it last heard of, and reports success. It looks for news
    /// of a smaller image only after that, and then aborts the process. So the size is checked first, which
    /// has it look, and again before the answer is believed.
    async fn send_within_image(&self, request: ArrayOp) -> Result<Vec<u8>, Fault> {
        let disk_bytes = self.journal_offset;
        let check = || self.open.call(move |image| image.check_size(disk_bytes));
        check().await?;
        let data = self.send(request).await?;
        check().await.map(|()| data)
    }

    async fn send(&self, request: ArrayOp) -> Result<Vec<u8>, Fault> {
        let Connection { image, objects, .. } = &self.open.connection;
        let mut read = Vec::new();
        match request {
            // A write is durable when it completes.
            ArrayOp::Fence | ArrayOp::Probe | ArrayOp::Flush => {}
            ArrayOp::Read { offset, len } => {
                let (in_image, in_journal) = self.split(offset, len);
                if in_image > 0 {
                    self.writer.check_read(offset..offset + len)?;
                    read = image.read(offset, in_image).await?;
                    image.lineage.check(&image.client).await?;
                }
                let is_superblock = in_journal.start >= SUPERBLOCK_START;
                read.extend(objects.read_journal(in_journal).await?);
                if is_superblock {
                    let spare = self.spare.lock().await;
                    if self.is_rolled_back(*spare).await? {
                        read.fill(0);
                    }
                }
            }
            ArrayOp::Holes { offset, len } => {
                self.writer.check_read(offset..offset + len)?;
                let data = self
                    .open
                    .on_own_thread(move |it| it.connection.image.allocated(offset..offset + len));
                let data = self.writer.unless_held_back(data).await?;
                let all = || std::iter::once(offset..offset + len).collect();
                read = HoleMap::encode(offset..offset + len, data.unwrap_or_else(all)).into();
            }
            ArrayOp::Write { offset, mut data, durable } => {
                let (in_image, in_journal) = self.split(offset, data.len() as u64);
                self.change(async {
                    if in_image > 0 {
                        self.write(offset, data.split_to(in_image), durable).await?;
                        self.is_stamp_owed.set(true);
                    }
                    if in_journal.start >= SUPERBLOCK_START
                        && let Some(stamp) = self.stamp_to_write().await?.as_mut()
                    {
                        if JournalSuperblock::starts_slot(&data) {
                            self.raise_before_superblock(stamp).await?;
                        } else if self.is_stamp_owed.get()
                            && !self.is_rolled_back(Some(*stamp)).await?
                        {
                            // The counter of write-throughs is written unread, which must not hide a roll-back.
                            self.raise_before_superblock(stamp).await?;
                        }
                    }
                    if in_journal.start >= SUPERBLOCK_START {
                        self.samples.store_before_superblock(&self.open).await?;
                    }
                    objects.write_journal(in_journal.start, data).await
                })
                .await?;
            }
            ArrayOp::Grow { offset, .. } if offset < self.journal_offset => {
                return Err(Fault::Unusable("a resize may not zero the disk's own data".into()));
            }
            ArrayOp::Grow { size_bytes, offset, len } => {
                self.change(async {
                    // No first stamp may be put at the image's old end meanwhile.
                    let mut spare = self.stamp_to_write().await?;
                    let old_bytes = self.open.call(Image::size_bytes).await?;
                    self.move_stamp_past(spare.as_mut(), size_bytes).await?;
                    self.grow(size_bytes).await?;
                    drop(spare);
                    // Only the lock's holder is sure to know the image's size.
                    if old_bytes < size_bytes && self.open.call(image_lock::is_held).await? {
                        self.added.set((old_bytes, size_bytes));
                    }
                    let (from, until) = self.added.get();
                    let end = offset + len;
                    let end = if end <= until { end.min(from) } else { end };
                    if offset < end {
                        self.zero(offset, (end - offset) as usize, true, false).await?;
                    }
                    self.open.call(move |image| image.check_size(size_bytes)).await
                })
                .await?;
            }
            ArrayOp::Zero { offset, len, unmap, durable } => {
                let (in_image, Range { start, end }) = self.split(offset, len);
                self.change(async {
                    if in_image > 0 {
                        self.zero(offset, in_image, unmap, durable).await?;
                        self.is_stamp_owed.set(true);
                    }
                    objects.write_journal(start, vec![0; (end - start) as usize].into()).await
                })
                .await?;
            }
        }
        Ok(read)
    }

    async fn write(&self, offset: u64, data: Bytes, is_durable: bool) -> Result<(), Fault> {
        let edit = Edit { bytes: offset..offset + data.len() as u64, data: Some(&data) };
        self.change_image(edit, is_durable, |it| it.write(offset, data.clone())).await
    }

    async fn zero(
        &self,
        offset: u64,
        len: usize,
        unmap: bool,
        is_durable: bool,
    ) -> Result<(), Fault> {
        let edit = Edit { bytes: offset..offset + len as u64, data: None };
        self.change_image(edit, is_durable, |it| it.zero(offset, len, unmap)).await
    }

    /// A guest reads what a durable write covers from the image, and must not see that change once the write
    /// has failed. It reads what destage writes from flash.
    async fn change_image(
        &self,
        edit: Edit<'_>,
        is_durable: bool,
        start: impl FnOnce(&Image) -> Change,
    ) -> Result<(), Fault> {
        let hidden = if is_durable { edit.bytes.clone() } else { 0..0 };
        let image = &self.open.connection.image;
        let bytes = edit.bytes.clone();
        let sent = async {
            self.copies.prepare(&self.open, &self.writer, &bytes).await?;
            image.lineage.check(&image.client).await?;
            self.writer.send(&self.open, hidden, start).await
        };
        let is_in_disk = edit.bytes.start < self.journal_offset;
        self.samples.around(&self.open, (edit, is_in_disk), sent).await
    }

    /// A call that a full pool held back would hold up the image's reads.
    async fn grow(&self, size_bytes: u64) -> Result<(), Fault> {
        match self.open.connection.image.when_full {
            WhenFull::IsNotSent => Err(self.open.connection.image.why_unsent()),
            WhenFull::Waits if self.open.is_pool_full(ASK_EVERY).await? => Err(Fault::PoolFull),
            _ => self.open.call(move |image| image.grow(size_bytes)).await,
        }
    }

    async fn is_rolled_back(&self, spare: Option<SpareStamp>) -> Result<bool, Fault> {
        if self.samples.has_gone_back() {
            return Ok(true);
        }
        let Some(stamp) = spare else { return Ok(false) };
        let image_bytes = self.open.call(Image::size_bytes).await?;
        Ok(stamp.is_missing(&self.open.connection, image_bytes).await?
            && !self.open.call(move |image| stamp.is_cut_off(image)).await?)
    }

    /// An image that has no stamp gets one past its end, since what lies before that may be a resize's or another program's.
    async fn stamp_to_write(&self) -> Result<MutexGuard<'_, Option<SpareStamp>>, Fault> {
        let mut spare = self.spare.lock().await;
        if spare.is_none() && self.may_make_room.get() {
            *spare = Some(SpareStamp::unwritten(self.open.call(Image::size_bytes).await?));
        }
        Ok(spare)
    }

    /// Writes the next stamp past `disk_bytes`, and grows the image if that has no room for it.
    async fn raise(&self, stamp: &mut SpareStamp, disk_bytes: u64) -> Result<(), Fault> {
        let (last, may_move) = (*stamp, self.may_make_room.get());
        let plan = move |it: &Image| Ok((last.next(disk_bytes, may_move, it)?, it.size_bytes()?));
        let (next, image_bytes) = self.open.call(plan).await?;
        if image_bytes < next.offset + SECTOR_BYTES {
            // librbd would give up an object map that it could not grow.
            if self.open.is_pool_full(ASK_EVERY).await? {
                return Err(Fault::PoolFull);
            }
            self.grow(next.image_bytes(disk_bytes)).await?;
        }
        self.write(next.offset, next.encode(), false).await?;
        next.record(&self.open.connection).await?;
        *stamp = next;
        if last.is_written() && last.offset != next.offset {
            self.zero(last.offset, SECTOR_BYTES as usize, true, false).await?;
        }
        Ok(())
    }

    /// A full pool must not keep a disk from opening, so a write that vouches for no new data can do without.
    async fn raise_before_superblock(&self, stamp: &mut SpareStamp) -> Result<(), Fault> {
        let was_owed = self.is_stamp_owed.take();
        let Err(fault) = self.raise(stamp, self.journal_offset).await else { return Ok(()) };
        self.is_stamp_owed.update(|is_owed| is_owed || was_owed);
        let can_do_without = !was_owed && (fault.is_no_space() || fault.is_unsent());
        if !can_do_without || self.is_rolled_back(Some(*stamp)).await? {
            return Err(fault);
        }
        // The refused write may still land.
        self.open.status.unsettled.fetch_add((!fault.is_unsent()).into(), SeqCst);
        Ok(())
    }

    /// Takes the stamp out of a growing disk's way. A new one would hide a roll-back, so the old one is read first.
    async fn move_stamp_past(
        &self,
        spare: Option<&mut SpareStamp>,
        size_bytes: u64,
    ) -> Result<(), Fault> {
        let Some(stamp) = spare.filter(|it| it.offset < size_bytes) else { return Ok(()) };
        if self.is_rolled_back(Some(*stamp)).await? {
            return Err(Fault::Unusable("it has been rolled back".into()));
        }
        self.raise(stamp, size_bytes).await
    }

    /// How many of a request's first bytes are in the image, and where the rest are in the journal.
    fn split(&self, offset: u64, len: u64) -> (usize, Range<u64>) {
        let in_journal = |at: u64| at.saturating_sub(self.journal_offset);
        let in_image = len.min(self.journal_offset.saturating_sub(offset));
        (in_image as usize, in_journal(offset)..in_journal(offset + len))
    }

    /// Runs a write. One that fails or is dropped may still land, so it stays counted.
    async fn change(&self, write: impl Future<Output = Result<(), Fault>>) -> Result<(), Fault> {
        self.confirm_if_older(TRUSTED_FOR).await?;
        self.open.status.unsettled.fetch_add(1, SeqCst);
        let result = write.await;
        if result.as_ref().err().is_none_or(Fault::is_unsent) {
            self.open.status.unsettled.fetch_sub(1, SeqCst);
        }
        result
    }

    /// Returns once the host should log in again although no request may have failed. An idle image would
    /// otherwise stay without its lock, or unable to take a write.
    pub(super) async fn until_outdated(&self) {
        let room = async {
            while self.open.call(Image::is_migrating).await != Ok(false)
                || self.open.is_pool_full(ASK_EVERY).await != Ok(false)
            {
                sleep(LOOK_EVERY).await;
            }
        };
        let look = async || {
            sleep(LOOK_EVERY).await;
            self.confirm_if_older(LOOK_EVERY).await
        };
        tokio::select! {
            () = self.sit_out_full_pools(), if self.open.connection.image.when_full == WhenFull::Waits => {}
            () = self.until_parents_change() => {}
            () = room, if self.waits_for_room => {}
            () = self.open.status.seat.until_banned(look) => {}
        }
    }

    /// Another program can have an idle login flatten its image, which reads through the parents.
    async fn until_parents_change(&self) {
        let Image { lineage, client, .. } = &self.open.connection.image;
        while lineage.check(client).await != Err(Fault::ParentChanged) {
            sleep(LOOK_EVERY).await;
        }
    }

    /// For an image whose writes a full pool holds back. Returns once that calls for a new login.
    async fn sit_out_full_pools(&self) {
        loop {
            sleep(FILL_CHECK_EVERY / 2).await;
            if self.open.is_pool_full(FILL_CHECK_EVERY).await != Ok(true) {
                continue;
            }
            // The lock's holder does `rbd snap rm`, which a full pool must not hold back. A new login has no lock.
            if self.open.call(may_change_client).await == Ok(true) {
                return;
            }
            let mut looks_with_room = 0;
            while looks_with_room < LOOKS_TO_TRUST_ROOM {
                if let Err(fault) = self.open.cover_lock().await {
                    tracing::debug!(%fault, "cannot renew an image's lock on a full pool");
                }
                sleep(LOOK_EVERY).await;
                let has_room = self.open.is_pool_full(ASK_EVERY).await == Ok(false);
                looks_with_room = if has_room { looks_with_room + 1 } else { 0 };
            }
            if self.open.uncover_lock().await != Ok(true) {
                return;
            }
        }
    }

    /// Waits for a call into librbd, but only while the fence is this client's.
    async fn watched<T>(&self, call: impl Future<Output = Result<T, Fault>>) -> Result<T, Fault> {
        tokio::select! {
            biased;
            result = call => result,
            Err(fault) = self.watch() => Err(fault),
        }
    }

    async fn watch(&self) -> Result<Infallible, Fault> {
        loop {
            sleep(LOOK_EVERY).await;
            self.confirm_if_older(LOOK_EVERY).await?;
        }
    }

    async fn confirm_if_older(&self, age: Duration) -> Result<(), Fault> {
        let is_old = || self.confirmed_at.get().elapsed() >= age;
        if is_old() {
            let _one_at_a_time = self.looking.lock().await;
            if is_old() {
                self.confirm().await?;
            }
        }
        Ok(())
    }

    async fn confirm(&self) -> Result<(), Fault> {
        self.open.connection.objects.confirm(&self.own).await?;
        self.confirmed_at.set(Instant::now());
        Ok(())
    }
}
