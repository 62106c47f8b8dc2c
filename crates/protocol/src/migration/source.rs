//! A migration's source: it sends its index to the destination, and in the end stops serving.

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

/// Bounds the forwarded reads in progress, whatever the destination asks for.
const FORWARDED_READS_AT_ONCE: u32 = 256;

/// The source's record of how far the destination has followed the index.
pub struct Follower {
    /// The ranges whose index entries the destination has yet to be sent.
    pub changed: RangeSet<Sector>,
    /// Identifies the last reply, which the next request must name. `None` while a reply is being
    /// made.
    step: Option<Step>,
    asked: Time,
}

impl Follower {
    /// Whether to stop collecting changes, which would pile up for ever if the destination had
    /// died. A destination that returns copies the whole index again.
    pub fn has_gone_quiet(&self, now: Time) -> bool {
        now - self.asked > FOLLOWER_TIMEOUT
    }
}

/// Answers a request, if the entry names its sender as the migration's destination.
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
                    .map_or(Reply::Damaged, |data| Reply::Bytes(data.into_bytes())),
            )
        }
        SourceRequest::Follow { after, hand_over } => {
            // A destination whose guest arrives before the index has loaded takes the disk over.
            let has_index =
                |owner: &Rc<Owner>| owner.phase() > Phase::Opening && owner.is_index_loaded();
            let owner = disk.claim().filter(has_index)?;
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
        // While this waited, the destination may have started again and been sent a first step.
        // Then this request is out of date.
        let follower = follower.as_mut().filter(|follower| follower.step.is_none())?;
        (follower.step, follower.asked) = (Some(step), node.now());
        (take_patches(owner, &mut follower.changed), follower.changed.is_empty())
    };
    let closed = (hand_over && caught_up).then(|| close(owner));
    Some(Changes { step, patches, caught_up, closed })
}

fn take_patches(owner: &Owner, changed: &mut RangeSet<Sector>) -> Vec<Patch> {
    let index = owner.loaded_index();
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

/// Stops serving for good, and describes the end of the epoch. This host answers no read after the
/// destination has this reply, so the destination has no lease to wait out.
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
