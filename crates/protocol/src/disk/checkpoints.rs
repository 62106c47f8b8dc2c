//! A checkpoint's commands, and its export.
//!
//! The image is read at the disk's owner. A host that has offered it goes on doing so after the disk
//! has moved, and forwards the reads, so a backup need not notice a migration or a fail-over.

use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use tandem_log::{SECTOR_BYTES, Sector, Span};

use super::Disk;
use super::commands::owner;
use crate::message::{Reply, Request};
use crate::owner::{Backoff, Order, Phase, SLICE_SECTORS};
use crate::task::{either, unless};
use crate::write::cut;
use crate::*;

const SLICES_AT_ONCE: usize = 8;
/// A read that another host has not answered in this time is repeated, in case it was lost.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(5);

/// Returns the checkpoint's id. If the claim ends meanwhile, it goes on with the same checkpoint.
pub async fn make(disk: &Rc<Disk>, order: Order, to_array: bool) -> Result<Generation, Refusal> {
    let checkpoint = loop {
        disk.usable_entry()?.attachment.ok_or(Refusal::NotAttached)?;
        let owner = owner(disk).await?;
        match unless(owner.ended(), owner.checkpoint(order)).await {
            Some(Err(Refusal::NotOwner)) if owner.phase() != Phase::Serving => {}
            Some(result) => break result?,
            None => {}
        }
    };
    let mut is_done = !to_array;
    while !is_done {
        let owner = owner(disk).await?;
        let destaged = unless(owner.ended(), owner.destage_checkpoint(checkpoint)).await;
        is_done = destaged.transpose()?.is_some();
    }
    Ok(checkpoint.id)
}

pub async fn release(disk: &Rc<Disk>, job: Option<JobName>) -> Result<(), Refusal> {
    let id_in = |entry: &Entry| entry.checkpoint.map(|it| it.id);
    let id = id_in(&*disk.usable_entry()?);
    loop {
        let entry = disk.usable_entry()?;
        // If another has been made since, somebody else has released this one and heard the answer.
        if id_in(&entry) != id {
            return Err(Refusal::CheckpointReleased);
        }
        if let Some(outcome) = entry.outcome_of_release(job) {
            return outcome;
        }
        if Entry::clone(&entry).release_if_detached(job) {
            disk.update(|entry| Ok(id_in(entry) == id && entry.release_if_detached(job))).await?;
            continue;
        }
        let owner = owner(disk).await?;
        unless(owner.ended(), owner.release_checkpoint(id)).await;
    }
}

impl Disk {
    /// Offers the checkpoint on the host that made it, and on each that has had the disk since.
    pub(super) fn update_checkpoint_export(&self) {
        let (entry, me) = (self.entry(), self.node.me.host);
        let is_still_held = |id| entry.as_ref().is_some_and(|entry| entry.holds_checkpoint(id));
        match self.exported_checkpoint.get() {
            Some(id) if is_still_held(id) => return,
            Some(_) => self.node.act(Action::WithdrawCheckpoint(self.id)),
            None => {}
        }
        let export = entry.and_then(|entry| {
            let Checkpoint { id, size_bytes, .. } = entry.held_checkpoint()?;
            let name = entry.spec.name.clone();
            let is_here = entry.checkpoint_hosts().any(|it| it == me)
                || entry.owner.is_some_and(|it| it.host == me);
            let since = entry.comparison().map(|it| it.since);
            is_here.then_some(Export { since, ..Export::new(self.id, name, size_bytes, id) })
        });
        self.exported_checkpoint.set(export.as_ref().map(|it| it.generation));
        export.into_iter().for_each(|export| self.node.act(Action::Export(export)));
    }

    /// Checks that the entry has this checkpoint as held, and that its image has the range.
    fn check_held(&self, id: Generation, range: &Range<Sector>) -> Result<(), GuestError> {
        let held = self.entry().and_then(|entry| entry.held_checkpoint()).filter(|it| it.id == id);
        let fits = range.end.0 <= held.ok_or(GuestError::Moved)?.size_bytes / SECTOR_BYTES;
        fits.then_some(()).ok_or(GuestError::Invalid)
    }

    /// Answers a request that came to a checkpoint's export.
    pub(super) fn read_checkpoint(self: &Rc<Self>, request: GuestRequest, range: Range<Sector>) {
        let GuestRequest { id, generation, op, .. } = request;
        let disk = self.clone();
        self.node.spawn(Urgency::Background, async move {
            let read = async {
                if let GuestOp::Status { holes, changes, .. } = op {
                    let wanted =
                        [holes.then_some(Context::Holes), changes.then_some(Context::Changes)];
                    let mut lists = ReadData::default();
                    for context in wanted.into_iter().flatten() {
                        lists.push(disk.describe(generation, context, range.clone()).await?);
                    }
                    return Ok(lists);
                }
                matches!(op, GuestOp::Read { .. }).then_some(()).ok_or(GuestError::Invalid)?;
                let slices =
                    cut(range, SLICE_SECTORS).map(|it| disk.ask_owner(generation, None, it));
                let mut slices = stream::iter(slices).buffered(SLICES_AT_ONCE);
                let mut data = ReadData::default();
                while let Some(slice) = slices.try_next().await? {
                    data.push(slice);
                }
                Ok(data)
            };
            let result = read.await;
            disk.node.act(Action::Answer { id, result });
        });
    }

    async fn describe(
        &self,
        id: Generation,
        context: Context,
        range: Range<Sector>,
    ) -> Result<Bytes, GuestError> {
        self.check_held(id, &range)?;
        (!range.is_empty()).then_some(()).ok_or(GuestError::Invalid)?;
        // Until the upgrade is committed, the owner may be one that cannot say.
        match self.node.has_fourth_format() {
            true => self.ask_owner(id, Some(context), range).await,
            false => Ok(Extent::encode([Extent::of((range, context == Context::Changes))])),
        }
    }

    /// Asks whichever host owns the disk, for as long as the checkpoint is held. It gives the data, unless
    /// there is a `context`.
    async fn ask_owner(
        &self,
        id: Generation,
        context: Option<Context>,
        range: Range<Sector>,
    ) -> Result<Bytes, GuestError> {
        let (node, mut backoff) = (&self.node, Backoff::default());
        let owner = || self.entry().and_then(|entry| entry.owner);
        let is_whole = |mut answer: &[u8]| match context {
            None => answer.len() as u64 == range.bytes(),
            Some(_) => Extent::decode(&mut answer, range.bytes()).is_some() && answer.is_empty(),
        };
        // A repeat joins the read that is running, and must not start it again.
        let call = node.new_call_number();
        loop {
            self.check_held(id, &range)?;
            let (asked, began) = (owner(), node.now());
            let moved = self.changed.until(|| owner() != asked);
            let reply = match asked.map(|it| it.host).filter(|host| *host != node.me.host) {
                None => unless(moved, self.read_checkpoint_here(id, context, range.clone()))
                    .await
                    .flatten(),
                Some(host) => {
                    let request = match context {
                        None => Request::Checkpoint(id, range.clone()),
                        Some(context) => Request::CheckpointStatus(id, context, range.clone()),
                    };
                    let (urgency, limit) = (Urgency::Background, FORWARD_TIMEOUT);
                    let call = node.call_numbered(call, host, urgency, limit, self.id, request);
                    unless(moved, call).await.flatten().map(|answer| answer.reply)
                }
            };
            match reply {
                Some(Reply::Bytes(data)) if is_whole(&data) => return Ok(data),
                Some(Reply::Damaged) => return Err(GuestError::Damaged),
                _ => {
                    let is_over = || owner() != asked || self.check_held(id, &range).is_err();
                    // After a slow try there is no pause, in which its reply would be missed.
                    let again = began + backoff.next(&mut node.rng.borrow_mut());
                    either(self.changed.until(is_over), node.clock.sleep_until(again)).await;
                }
            }
        }
    }

    /// Reads a slice of the image, once this host serves the disk and if it holds that checkpoint. Were
    /// it to refuse during a takeover, every slice of a backup would ask again and again. The read itself
    /// has no deadline: the array would go on with one that was cancelled, outside every window.
    pub async fn read_checkpoint_here(
        &self,
        id: Generation,
        context: Option<Context>,
        range: Range<Sector>,
    ) -> Option<Reply> {
        let is_held = || self.check_held(id, &range).is_ok();
        let is_decided = self.changed.until(|| self.serving().is_some() || !is_held());
        self.node.clock.within(FORWARD_TIMEOUT, is_decided).await?;
        let most_sectors = context.map_or(SLICE_SECTORS, |_| u64::MAX);
        let is_valid = is_held() && (1..=most_sectors).contains(&range.sectors());
        let owner = self.serving().filter(|_| is_valid)?;
        match unless(owner.ended(), owner.read_image(id, context, range.clone())).await? {
            Ok(data) => Some(Reply::Bytes(data)),
            Err(GuestError::Damaged) => Some(Reply::Damaged),
            Err(GuestError::Moved | GuestError::Invalid | GuestError::ReadOnly) => None,
        }
    }
}
