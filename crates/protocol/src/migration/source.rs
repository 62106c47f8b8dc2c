//! The owner's side.

use std::rc::Rc;

use rangemap::RangeSet;
use tandem_log::record::SECTOR_LIMIT;
use tandem_log::{SECTOR_BYTES, Sector, Span};

use crate::disk::Disk;
use crate::limits::{FOLLOWER_TIMEOUT, HANDOVER_TIMEOUT, INTENT_TIMEOUT, PIECES_PER_STEP};
use crate::message::{Changes, Closed, Patch, Reply, SourceRequest, Step};
use crate::owner::{Owner, Phase};
use crate::task::{OnDrop, unless};
use crate::{Attachment, MAX_ARRAY_BYTES, Time, Urgency};

/// A destination asks again whenever its link breaks, while what it asked before goes on here.
const FORWARDED_READS_AT_ONCE: u32 = 256;

/// What the destination has yet to be told.
pub struct Follower {
    pub changed: RangeSet<Sector>,
    /// The last step sent, unless the next is being made.
    step: Option<Step>,
    asked: Time,
}

impl Follower {
    /// Changes pile up for a destination that has died. If it returns, it starts from nothing.
    pub fn has_gone_quiet(&self, now: Time) -> bool {
        now - self.asked > FOLLOWER_TIMEOUT
    }
}

/// Serves the destination, and nobody else.
pub async fn serve(disk: &Rc<Disk>, from: Attachment, request: SourceRequest) -> Option<Reply> {
    let intended = || disk.entry().is_some_and(|entry| entry.migration == Some(from));
    disk.node.clock.within(INTENT_TIMEOUT, disk.changed.until(intended)).await?;
    match request {
        SourceRequest::Read(range) => {
            let owner = disk.serving()?;
            let fits = range.end.0 <= owner.entry().spec.size_bytes / SECTOR_BYTES;
            if range.is_empty() || !fits || range.bytes() > MAX_ARRAY_BYTES {
                return None;
            }
            let running = &owner.forwarded_reads;
            if running.get() >= FORWARDED_READS_AT_ONCE {
                return None;
            }
            running.set(running.get() + 1);
            let _done = OnDrop(|| running.set(running.get() - 1));
            Some(
                unless(owner.ended(), owner.read(range))
                    .await?
                    .map_or(Reply::Damaged, Reply::Bytes),
            )
        }
        SourceRequest::Follow { after, hand_over } => {
            let owner = disk.claim().filter(|owner| owner.phase() > Phase::Opening)?;
            unless(owner.ended(), follow(&owner, after, hand_over)).await?.map(Reply::Changes)
        }
    }
}

async fn follow(owner: &Rc<Owner>, after: Option<Step>, hand_over: bool) -> Option<Changes> {
    let node = &owner.node;
    if after.is_none() {
        let changed = [Sector(0)..SECTOR_LIMIT].into_iter().collect();
        owner.follower.replace(Some(Follower { changed, step: None, asked: node.now() }));
    } else {
        owner.follower.borrow_mut().as_mut()?.step.take_if(|step| Some(*step) == after)?;
    }
    if hand_over {
        owner.spawn(Urgency::Guest, |owner| async move {
            owner.node.clock.sleep(HANDOVER_TIMEOUT).await;
            owner.end("the handover stalled");
        });
        owner.quiesce().await;
    }

    let step = Step(node.rng.borrow_mut().u64(..));
    let (patches, caught_up) = {
        let mut follower = owner.follower.borrow_mut();
        // If a step has been sent meanwhile, it went to a request that started from nothing.
        let follower = follower.as_mut().filter(|follower| follower.step.is_none())?;
        (follower.step, follower.asked) = (Some(step), node.now());
        (take_patches(owner, &mut follower.changed), follower.changed.is_empty())
    };
    let closed = (hand_over && caught_up).then(|| close(owner));
    Some(Changes { step, patches, caught_up, closed })
}

fn take_patches(owner: &Owner, changed: &mut RangeSet<Sector>) -> Vec<Patch> {
    let index = owner.index.borrow();
    let (mut patches, mut room) = (Vec::new(), PIECES_PER_STEP);
    while let Some(mut range) = changed.first().filter(|_| room > 0).cloned() {
        let pieces: Vec<_> = index.pieces(range.clone()).take(room).collect();
        if let Some(last) = pieces.last().filter(|_| pieces.len() == room) {
            range.end = last.range.end;
        }
        room -= pieces.len().max(1);
        changed.remove(range.clone());
        patches.push(Patch { range, pieces });
    }
    patches
}

/// The claim ends before the destination can hear of it, so there is no lease to wait out.
fn close(owner: &Owner) -> Closed {
    owner.disk.yielded_until.set(owner.node.now() + HANDOVER_TIMEOUT);
    owner.end("handed over");
    let journal = owner.journal.borrow();
    Closed {
        epoch: owner.epoch,
        end: owner.committed(),
        lineage: owner.clean.lineage.get(),
        next_fill: owner.clean.next_fill.get(),
        frames: journal.frames(),
        journal_tail: journal.tail(),
    }
}
