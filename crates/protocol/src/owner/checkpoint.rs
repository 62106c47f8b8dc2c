//! Keeping a checkpoint: the image of the disk at one position in its log.
//!
//! The image is the volume with the log replayed up to that position, so it has an index of its
//! own, which is built from summaries as a takeover's is. While it is held, sweeps walk that index
//! in place of the live one. The volume therefore only comes closer to the image, and is the image
//! once the watermark reaches the position. A guest's write knows nothing of all this.
//!
//! Whoever must put anything newer on the volume first has the checkpoint marked as broken, in the
//! entry and in the superblock.

use std::cell::{Cell, OnceCell, RefCell};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_channel::oneshot;
use tandem_log::record::SECTOR_LIMIT;
use tandem_log::{Sector, Seq};

use super::fetch::{Part, parts_in};
use super::written::Prepared;
use super::{Owner, OwnerIndex, Phase};
use crate::fullness::Fullness;
use crate::node::Node;
use crate::rules::{Rule, holds};
use crate::share::MissDemand;
use crate::task::{Window, unless};
use crate::volume::chunks::Chunks;
use crate::{
    Breakage, Caller, Checkpoint, Context, Decisions, Gap, Generation, GuestError, JobName, Policy,
    Refusal, Urgency,
};

/// How often the time that a checkpoint has left is written to the entry. Each change of owner may
/// make the checkpoint last this much longer.
const COUNTDOWN_SECONDS: u64 = 60;
/// Reads of an image take at most half of the disk's window for misses, so a guest's never wait.
const READS_AT_ONCE: u64 = 16;
/// How long a checkpoint waits for the array to take its map, unless it must be compared with an earlier one.
/// Its guest may be frozen.
const MAP_PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(100);

/// A request for a checkpoint.
#[derive(Clone, Copy)]
pub struct Order {
    /// The count of decisions that came with it.
    pub as_of: Option<Decisions>,
    /// How long the checkpoint must be kept.
    pub seconds: u64,
    pub job: JobName,
    /// The earlier job that it is to be compared with.
    pub since: Option<JobName>,
    pub begun_by: Option<Caller>,
    /// How many disks of this host its caller wants at one instant.
    pub disks: usize,
}

/// What a claim keeps of a checkpoint. From when this is made until it is dropped from
/// [`Disk::image`](crate::disk::Disk::image), nothing newer than `position` goes to the volume.
pub struct Image {
    node: Rc<Node>,
    id: Generation,
    pub(super) position: Seq,
    pub(super) index: RefCell<OwnerIndex>,
    /// Why somebody waits for it to be broken.
    in_the_way: Cell<Option<Breakage>>,
    /// How often it has been renewed. Each time, the countdown's present step begins again.
    renewals: Cell<u64>,
    /// A step of the countdown is on its way into the entry.
    is_counting_down: Cell<bool>,
    /// Its export may have served something, under this claim or an earlier one.
    may_have_been_read: Cell<bool>,
    pub(super) reads: Window,
    /// Its own, so that a backup does not make its guest count as a disk that misses often.
    demand: MissDemand,
    /// What has been written since the earlier job's checkpoint, once that has been read, and if it is known.
    pub(super) difference: OnceCell<Option<Chunks>>,
    /// One request reads that, and the others wait.
    pub(super) comparing: Window,
}

impl Drop for Image {
    fn drop(&mut self) {
        super::discard_index(&self.node, self.index.take());
    }
}

impl Owner {
    pub(super) fn image(&self) -> Option<Rc<Image>> {
        self.disk().image.borrow().clone()
    }

    /// The RAM in the live index and in the checkpoint's.
    pub fn index_bytes(&self) -> u64 {
        let of_image = self.image().map_or(0, |image| image.index.borrow().memory_bytes());
        self.log.index().memory_bytes() + of_image
    }

    /// Starts to obey a checkpoint, and stores it if it comes with an order.
    pub(super) fn hold(self: &Rc<Self>, checkpoint: Checkpoint, order: Option<Order>) {
        let image = Rc::new(Image {
            node: self.node().clone(),
            id: checkpoint.id,
            position: checkpoint.position,
            index: RefCell::default(),
            in_the_way: Cell::default(),
            renewals: Cell::default(),
            is_counting_down: Cell::default(),
            may_have_been_read: Cell::new(order.is_none()),
            reads: Window::new(READS_AT_ONCE),
            demand: MissDemand::default(),
            difference: OnceCell::new(),
            comparing: Window::new(1),
        });
        self.disk().image.replace(Some(image.clone()));
        self.spawn(Urgency::Background, |owner| owner.load_image(image.clone()));
        self.spawn(Urgency::Guest, async move |owner| {
            // Otherwise the claim is over.
            if owner.keep_checkpoint(checkpoint, order, &image).await.is_ok() {
                owner.disk().image.take();
                owner.destager.hurry();
                owner.changed().notify();
            }
        });
    }

    /// Ends once each write over `range` that has begun by this call has been answered.
    pub fn begun_writes_answered(&self, range: Range<Sector>) -> impl Future<Output = ()> {
        let begun = Vec::from_iter(self.log.writes().admission.begun(&range));
        let now = self.node().now();
        async move {
            let is_unanswered =
                || self.log.writes().admission.begun(&range).any(|it| begun.contains(&it));
            self.progress().until(|| !is_unanswered()).await;
            self.disk().long_writes_ended(now).await;
        }
    }

    /// Returns the checkpoint that is held, and makes one at the commit point if there is none.
    pub async fn checkpoint(self: &Rc<Self>, order: Order) -> Result<Checkpoint, Refusal> {
        let Order { seconds, job, begun_by, disks, .. } = order;
        // One that is held would run out while its renewal waited.
        if self.entry().held_checkpoint().is_none() {
            self.disk().writes_repeated().await;
        }
        // An image leaves to the array what the log lacks.
        self.volume.unfinished().settled().await;
        // One may be on its way into the entry, or out of it.
        let is_settled = || self.image().is_some() == self.entry().held_checkpoint().is_some();
        self.changed().until(is_settled).await;
        if let Some(last) = self.entry().unreleased_checkpoint() {
            last.check_job(Some(job))?;
        }
        // Until the commit, scripts and hosts of 0.5.0 cannot say that they mean the existing one.
        let must_be_own = self.node().has_fourth_format() && holds(Rule::OneRunPerCheckpoint);
        let id = match self.image() {
            Some(image) if must_be_own && begun_by.is_some_and(|it| image.id.begun_by() != it) => {
                return Err(Refusal::CheckpointExists(job.into()));
            }
            Some(image) => {
                self.entry().check_since(order.since)?;
                image.renewals.set(image.renewals.get() + 1);
                self.changed().notify();
                self.changed().until(|| !image.is_counting_down.get()).await;
                image.id
            }
            None => match begun_by.filter(|_| disks > 1) {
                Some(caller) => self.make_checkpoint_together(order, caller, disks).await?,
                None => self.make_checkpoint(order)?,
            },
        };
        // A restart has a guest repeat all of an unanswered write, so nobody may learn of a part of one.
        let are_answered = self.begun_writes_answered(Sector(0)..SECTOR_LIMIT);
        let image = self.image();
        let is_stored = || self.entry().checkpoint.is_some_and(|it| it.id == id);
        self.changed().until(|| is_stored() || self.image().is_none_or(|it| it.id != id)).await;
        let threat = image.and_then(|it| it.in_the_way.get());
        is_stored()
            .then_some(())
            .ok_or(threat.map_or(Refusal::ChangedMeanwhile, Refusal::NoCheckpoint))?;
        self.change_entry(|entry| {
            let checkpoint = entry.checkpoint.as_mut().filter(|it| it.id == id && it.is_held());
            checkpoint.into_iter().for_each(|it| it.seconds_left = it.seconds_left.max(seconds));
        })
        .await?;
        unless(self.changed().until(|| self.held(id).is_err()), are_answered).await;
        // A claim that ended now would leave the next backup without a map.
        self.node().clock.within(MAP_PATIENCE, self.written.first_map_written(&self.claim)).await;
        self.held(id)
    }

    pub(super) fn make_checkpoint(self: &Rc<Self>, order: Order) -> Result<Generation, Refusal> {
        let Order { seconds: seconds_left, job, begun_by, .. } = order;
        let entry = self.entry();
        if self.phase() != Phase::Serving {
            return Err(Refusal::NotOwner);
        }
        if let Some(why) = entry.unreported_breakage() {
            return Err(Refusal::CheckpointBroken(why));
        }
        // A write-through that has begun has no position in the log, and is still changing the volume.
        if entry.spec.policy == Policy::WriteThrough || !self.log.locks().is_quiet() {
            return Err(Refusal::NoCheckpoint(Breakage::WriteThrough));
        }
        if self.is_short_of_space() {
            return Err(Refusal::NoCheckpoint(Breakage::Space));
        }
        let id = Generation::of_checkpoint(self.node().rng.borrow_mut().u64(..), begun_by);
        let checkpoint = Checkpoint {
            id,
            position: self.log.committed(),
            size_bytes: entry.spec.size_bytes,
            host: self.node().me.host,
            obeyed_in: self.epoch(),
            seconds_left,
            broken: None,
            released: false,
            job: Some(job),
            on_array: false,
        };
        self.hold(checkpoint, Some(order));
        Ok(id)
    }

    /// The checkpoint with this id, or else what has become of it.
    fn held(&self, id: Generation) -> Result<Checkpoint, Refusal> {
        match self.entry().unreleased_checkpoint().filter(|it| it.id == id) {
            Some(Checkpoint { broken: Some(why), .. }) => Err(Refusal::CheckpointBroken(why)),
            other => other.ok_or(Refusal::CheckpointReleased),
        }
    }

    /// Returns once the volume is exactly the checkpoint's image.
    pub async fn destage_checkpoint(&self, checkpoint: Checkpoint) -> Result<(), Refusal> {
        self.change_entry(|entry| {
            let held =
                entry.checkpoint.as_mut().filter(|it| it.id == checkpoint.id && it.is_held());
            held.into_iter().for_each(|it| it.on_array = true);
        })
        .await?;
        self.volume.require_stamp(&self.claim);
        let ended = self.changed().until(|| self.held(checkpoint.id).is_err());
        unless(ended, self.destager.drain_to(self, checkpoint.position)).await;
        self.held(checkpoint.id).map(drop)
    }

    /// Lets a checkpoint go, unless another has taken its place. A release says that all which was copied
    /// from the export or the volume is right, so it reads the stamp after the last of those reads.
    pub async fn release_checkpoint(&self, id: Option<Generation>) -> Result<(), Refusal> {
        let held = || self.entry().held_checkpoint().filter(|it| Some(it.id) == id);
        let is_unread = self.image().is_some_and(|it| !it.may_have_been_read.get());
        if held().is_some_and(|it| it.on_array || !is_unread) {
            unless(
                self.changed().until(|| held().is_none()),
                self.volume.verify_volume(&self.claim),
            )
            .await;
        }
        self.change_entry(|entry| {
            let checkpoint = entry.checkpoint.as_mut().filter(|it| Some(it.id) == id);
            checkpoint.into_iter().for_each(|it| it.released = true);
        })
        .await
    }

    /// Whether a drain would have to write past a checkpoint.
    pub fn is_past_checkpoint(&self) -> bool {
        let log = self.entry().log_until(self.log.committed());
        self.image().is_some_and(|image| log.overlaps(&(image.position..Seq::LIMIT)))
    }

    /// Has the checkpoint broken, if there is one, and does not wait for that.
    pub(super) fn give_up_checkpoint(&self, why: Breakage) {
        if let Some(image) = self.image().filter(|it| it.in_the_way.get().is_none()) {
            image.in_the_way.set(Some(why));
            self.changed().notify();
        }
    }

    /// Returns when no checkpoint keeps anything from the volume.
    pub(super) async fn break_checkpoint(&self, why: Breakage) {
        let is_gone = || {
            self.give_up_checkpoint(why);
            self.image().is_none()
        };
        while !is_gone() {
            self.changed().next().await;
        }
    }

    /// Whether a checkpoint would keep the guest from space. In debt it does not for as long as sweeps have
    /// older log to free, which may be hours.
    fn is_short_of_space(&self) -> bool {
        let sweeps = self.destager.sweep_conditions(self);
        let frees_older_log = sweeps.backlog_sectors > sweeps.short_sweep_sectors()
            // An image has an index of its own, and its unwritable blocks cannot be logged again.
            && self.node().index_fullness() < Fullness::NEARLY_SLOW
            && !self.destager.has_failed_writes();
        sweeps.journal_is_filling || (sweeps.usage.is_nearly_slowed() && !frees_older_log)
    }

    fn threat_to(&self, image: &Image) -> Option<Breakage> {
        image.in_the_way.get().or_else(|| self.is_short_of_space().then_some(Breakage::Space))
    }

    /// Puts a new checkpoint in the entry, and returns whether it has. The array may be slow to take the maps,
    /// so a checkpoint that is in the guest's way meanwhile is dropped.
    async fn store_checkpoint(
        self: &Rc<Self>,
        checkpoint: Checkpoint,
        Order { as_of, since, .. }: Order,
        image: &Image,
    ) -> Result<bool, Refusal> {
        // This has a task of its own, because a write that is dropped costs its connection.
        let (done, prepared) = oneshot::channel();
        self.spawn(Urgency::Guest, async move |owner| {
            owner
                .written
                .prepare_maps(&owner.claim, &owner.volume, checkpoint.id, since, |it| {
                    _ = done.send(it)
                })
                .await;
        });
        let threatened = self.changed().until(|| self.threat_to(image).is_some());
        let prepared = async {
            match since {
                Some(_) => prepared.await.ok(),
                None => self.node().clock.within(MAP_PATIENCE, prepared).await?.ok(),
            }
        };
        let Some(prepared) = unless(threatened, prepared).await else {
            image.in_the_way.set(self.threat_to(image));
            return Ok(false);
        };
        let mut is_stored = false;
        self.change_entry(|entry| {
            is_stored = entry.checkpoint.is_some_and(|it| it.id == checkpoint.id);
            // Its caller may have given up, and have been told since that there is nothing to release.
            if !is_stored && !entry.has_overtaken(as_of) {
                is_stored = true;
                self.volume.record_stamp(entry);
                if self.written.has_running_map_failed() {
                    entry.forget_written(Gap::Damaged);
                }
                match prepared {
                    Some(Prepared { map, comparison }) => {
                        entry.set_checkpoint(checkpoint, map, comparison)
                    }
                    None => entry.set_checkpoint_without_map(checkpoint),
                }
                entry.committed = entry.committed.max(checkpoint.position);
            }
        })
        .await?;
        Ok(is_stored)
    }

    /// Returns when the checkpoint has ended, and no later owner can take it for held.
    async fn keep_checkpoint(
        self: &Rc<Self>,
        checkpoint: Checkpoint,
        order: Option<Order>,
        image: &Image,
    ) -> Result<(), Refusal> {
        if let Some(order) = order
            && !self.store_checkpoint(checkpoint, order, image).await?
        {
            return Ok(());
        }
        // A takeover must not change the log before it has checked the entry against the volume.
        let is_open = || self.phase() > Phase::Opening;
        self.changed().until(|| is_open() || image.in_the_way.get().is_some()).await;

        let threat = || self.threat_to(image);
        while let Ok(held) = self.held(image.id) {
            let step = held.seconds_left.min(COUNTDOWN_SECONDS);
            let renewals = image.renewals.get();
            let is_renewed = || image.renewals.get() != renewals;
            let news = self
                .changed()
                .until(|| threat().is_some() || is_renewed() || self.held(image.id) != Ok(held));
            let is_due = self.node().clock.within(Duration::from_secs(step), news).await.is_none()
                && !is_renewed();
            image.is_counting_down.set(is_due);
            let expired = (is_due && step == held.seconds_left).then_some(Breakage::Expired);
            let threat = threat();
            self.change_entry(|entry| match threat {
                Some(why) => entry.break_checkpoint(why),
                None if is_due && entry.checkpoint == Some(held) => {
                    let seconds_left = held.seconds_left - step;
                    entry.checkpoint = Some(Checkpoint { seconds_left, broken: expired, ..held });
                }
                None => {}
            })
            .await?;
            if image.is_counting_down.take() {
                self.changed().notify();
            }
        }
        if let Err(Refusal::CheckpointBroken(why)) = self.held(image.id) {
            tracing::warn!(disk = self.entry().spec.name, "the checkpoint broke, because {why}");
        }
        // A registry that is restored may have it as held again. A takeover from that entry must
        // find that the volume is ahead.
        if holds(Rule::SuperblockBeforeWritingPast) {
            self.volume.write_superblock(&self.claim).await;
        }
        Ok(())
    }

    async fn load_image(self: Rc<Self>, image: Rc<Image>) {
        let load = async {
            // Guests' reads wait for the live index, so that has the summaries to itself first.
            self.changed()
                .until(|| self.phase() > Phase::Opening && self.log.is_index_loaded())
                .await;
            // The image leaves to the array what has been swept, and could not make that dirty again.
            self.destager.doubt_unstamped(&self);
            let mut log = self.entry().log_until(image.position);
            // No sweep moves the watermark until this is loaded, but an earlier one may be about to.
            if self.destager.swept(&self.claim) > Seq(0) {
                log.remove(Seq(0)..self.destager.swept(&self.claim));
            }
            image.index.replace(self.log.replay(&self, &log).await.into());
            self.changed().notify();
        };
        unless(self.changed().until(|| self.image().is_none_or(|it| it.id != image.id)), load)
            .await;
    }

    /// Whether this is the image that is held or, for `None`, whether none is.
    pub(super) fn sweeps_walk(&self, image: Option<&Rc<Image>>) -> bool {
        self.image_to_sweep().map(|it| it.id) == image.map(|it| it.id)
    }

    pub(super) fn image_to_sweep(&self) -> Option<Rc<Image>> {
        self.image().filter(|_| holds(Rule::DestageOnlyTheImage))
    }

    /// Reads at most a slice of a checkpoint's image or, with a `context`, describes any range of it. It needs no lease: records never change, and
    /// the array answers no owner that a later one has fenced in order to write.
    pub async fn read_image(
        &self,
        id: Generation,
        context: Option<Context>,
        range: Range<Sector>,
    ) -> Result<Bytes, GuestError> {
        let is_held = || self.held(id).is_ok();
        let image = self.image().filter(|_| is_held()).ok_or(GuestError::Moved)?;
        image.may_have_been_read.set(true);
        // This looks at the checkpoint whenever the read has got further, and so after its last step.
        let ended = self.changed().until(|| !is_held() && holds(Rule::CheckAfterReadingImage));
        let read = async {
            match context {
                Some(context) => Ok(self.describe_held(&image, context, range).await),
                None => self.read_held(&image, range).await,
            }
        };
        unless(ended, read).await.ok_or(GuestError::Moved)?
    }

    async fn read_held(&self, image: &Image, range: Range<Sector>) -> Result<Bytes, GuestError> {
        self.changed().until(|| image.index.borrow().whole().is_ok()).await;
        loop {
            let room = image.reads.take(1).await;
            let (mut parts, round) = (parts_in(&image.index.borrow(), &range), self.volume.round());
            self.reader.gather(self, &mut parts, Urgency::Background).await;
            let is_stranded = |part: &Part| part.is_dirty() && part.data.is_none();
            if !parts.iter().any(is_stranded) {
                self.reader.read_misses(self, &mut parts, &image.demand, None).await;
                if self.reader.may_be_dirty_again(self, &parts, round) {
                    continue;
                }
                parts
                    .iter()
                    .all(|part| part.data.is_some())
                    .then_some(())
                    .ok_or(GuestError::Damaged)?;
                return Ok(self.reader.join_elsewhere(&self.claim, &parts).await);
            }
            // Its holders may come back, or it may have been destaged meanwhile.
            drop(room);
            let now = parts_in(&image.index.borrow(), &range);
            let mut dirty = now.iter().filter(|it| it.is_dirty()).filter_map(|it| it.version);
            if dirty.any(|version| self.holes().contains(&version.seq())) {
                return Err(GuestError::Damaged);
            }
            self.node().clock.sleep(RETRY).await;
        }
    }
}
