//! A migration's source: it sends its index to the destination, and in the end stops serving.

use std::cell::{Cell, RefCell};
use std::ops::Range;
use std::rc::{Rc, Weak};

use rangemap::RangeSet;
use tandem_log::index::Index;
use tandem_log::record::SECTOR_LIMIT;
use tandem_log::{Epoch, SECTOR_BYTES, Sector, Span};

use crate::disk::Disk;
use crate::limits::{
    FOLLOWER_TIMEOUT, HANDOVER_TIMEOUT, INTENT_TIMEOUT, PIECES_PER_STEP, SUPERBLOCK_TRIAL_TIMEOUT,
};
use crate::message::{Changes, Closed, Patch, Reply, SourceRequest, Step};
use crate::node::Node;
use crate::owner::{Owner, OwnerIndex, discard_index};
use crate::rules::{Rule, holds};
use crate::task::{either, unless};
use crate::{Attachment, GuestError, MAX_ARRAY_BYTES, ReadData, Time, Urgency};

/// The index of the last epoch that this host handed over, for as long as its successor copies it.
#[derive(Default)]
pub struct HandedOver(RefCell<Weak<LastIndex>>);

struct LastIndex {
    epoch: Epoch,
    index: OwnerIndex,
    asked: Cell<Time>,
}

impl HandedOver {
    /// Takes the index of a claim that has ended.
    fn keep(&self, owner: &Owner) {
        let (node, index) = (owner.node().clone(), owner.log.take_index());
        let charge = node.charge_for_index(index.memory_bytes());
        let last = Rc::new(LastIndex { epoch: owner.epoch(), index, asked: node.now().into() });
        self.0.replace(Rc::downgrade(&last));
        owner.node().spawn(Urgency::Background, async move {
            while node.now() < last.asked.get() + FOLLOWER_TIMEOUT {
                node.clock.sleep_until(last.asked.get() + FOLLOWER_TIMEOUT).await;
            }
            drop(charge);
            Rc::into_inner(last).into_iter().for_each(|last| discard_index(&node, last.index));
        });
    }

    fn look_up(&self, node: &Node, epoch: Epoch, range: Range<Sector>) -> Option<Patch> {
        let last = self.0.borrow().upgrade().filter(|last| last.epoch == epoch)?;
        last.asked.set(node.now());
        let is_sound = !range.is_empty() && range.end <= SECTOR_LIMIT;
        Some(patch(last.index.whole().ok().filter(|_| is_sound)?, range, page_pieces(node)))
    }
}

/// Answers a migration's destination. Until the handover, the entry must name it as that.
pub async fn serve(disk: &Rc<Disk>, from: Attachment, request: SourceRequest) -> Option<Reply> {
    let is_intended = || disk.entry().is_some_and(|entry| entry.migration == Some(from));
    let intended = || disk.node.clock.within(INTENT_TIMEOUT, disk.changed.until(is_intended));
    match request {
        SourceRequest::LookUp(epoch, range) => {
            disk.handed_over.look_up(&disk.node, epoch, range).map(Reply::Patch)
        }
        SourceRequest::Read(range) => {
            intended().await?;
            let owner = disk.serving()?;
            let fits = range.end.0 <= owner.entry().spec.size_bytes / SECTOR_BYTES;
            if range.is_empty() || !fits || range.bytes() > MAX_ARRAY_BYTES {
                return None;
            }
            let _running = owner.handover.admit_read()?;
            let read = unless(owner.ended(), read_for_destination(&owner, from, range)).await?;
            Some(read.map_or(Reply::Damaged, |data| Reply::Bytes(data.into_bytes())))
        }
        SourceRequest::HandOverTo { after, run } => {
            if !disk.switch_over.has_claimant(from) {
                disk.changed.notify();
            }
            disk.switch_over.note_claimant(from, Some(run));
            intended().await?;
            send_changes(disk, after, true).await
        }
        SourceRequest::Follow { after, hand_over } => {
            intended().await?;
            if hand_over {
                disk.switch_over.note_claimant(from, None);
            }
            send_changes(disk, after, hand_over).await
        }
    }
}

/// A restart has a vhost-user guest repeat its unanswered writes, so no reader may see their first tries. A guest
/// that has arrived has taken those writes along, and will never repeat them here.
async fn read_for_destination(
    owner: &Rc<Owner>,
    intent: Attachment,
    range: Range<Sector>,
) -> Result<ReadData, GuestError> {
    let (disk, hides_first_tries) = (owner.disk(), holds(Rule::ForwardNoFirstTry));
    if hides_first_tries {
        let has_arrived = disk.changed.until(|| disk.switch_over.has_claimant(intent));
        either(disk.writes_repeated(), has_arrived).await;
    }
    let data = owner.reader.read(owner, range.clone()).await?;
    if hides_first_tries {
        owner.begun_writes_answered(range).await;
    }
    Ok(data)
}

async fn send_changes(disk: &Rc<Disk>, after: Option<Step>, hand_over: bool) -> Option<Reply> {
    let owner = disk.claim().filter(|owner| owner.volume.may_close(&owner.claim))?;
    // The destination would not serve without the superblock, so the guest must not go there.
    let trial = owner.volume.is_superblock_refused(&owner.claim, SUPERBLOCK_TRIAL_TIMEOUT);
    if after.is_none() && !hand_over && unless(owner.ended(), trial).await? {
        return Some(Reply::Full);
    }
    unless(owner.ended(), follow(&owner, after, hand_over)).await?.map(Reply::Changes)
}

async fn follow(owner: &Rc<Owner>, after: Option<Step>, hand_over: bool) -> Option<Changes> {
    let node = owner.node();
    if let Some(after) = after {
        owner.handover.resume(after).then_some(())?;
    } else if owner.handover.begin(node.now()) && holds(Rule::HandOverOnlyStamped) {
        // From here on, the index calls clean only what a stamp in the entry covers.
        owner.destager.doubt_unstamped(owner);
        owner.volume.stamp_recorded(&owner.claim).await;
    }
    let hand_over = hand_over && owner.disk().switch_over.agrees_to_hand_over(owner.disk());
    if hand_over {
        owner.spawn(Urgency::Guest, |owner| async move {
            owner.node().clock.sleep(HANDOVER_TIMEOUT).await;
            owner.end("the handover stalled");
        });
        owner.quiesce().await;
    }

    let step = Step(node.rng.borrow_mut().u64(..));
    let (patches, unsent) = owner.handover.reply(step, node.now(), |changed| {
        (take_patches(owner, changed), changed.first().map(|it| it.start))
    })?;
    let has_more = unsent.is_some() && !patches.is_empty();
    let closed = hand_over.then(|| close(owner, unsent));
    Some(Changes { step, patches, has_more, closed })
}

/// Small flash has short pages, so that small tests need several too.
fn page_pieces(node: &Node) -> usize {
    (node.geometry.segments as usize / 2).clamp(1, PIECES_PER_STEP)
}

/// All that an index has at the start of a range, up to a number of pieces.
fn patch(index: &Index, mut range: Range<Sector>, most_pieces: usize) -> Patch {
    let pieces: Vec<_> = index.pieces(range.clone()).take(most_pieces).collect();
    if let Some(last) = pieces.last().filter(|_| pieces.len() == most_pieces) {
        range.end = last.range.end;
    }
    Patch { range, pieces }
}

/// There are none while the index is loading.
fn take_patches(owner: &Owner, changed: &mut RangeSet<Sector>) -> Vec<Patch> {
    let index = owner.log.index();
    let Ok(index) = index.whole() else { return Vec::new() };
    let (mut patches, mut room) = (Vec::new(), page_pieces(owner.node()));
    while let Some(range) = changed.first().filter(|_| room > 0).cloned() {
        let patch = patches.push_mut(patch(index, range, room));
        room -= patch.pieces.len().max(1);
        changed.remove(patch.range.clone());
    }
    patches
}

/// Stops serving for good, and describes the end of the epoch. This host answers no read after the
/// destination has this reply, so the destination has no lease to wait out.
fn close(owner: &Owner, unsent: Option<Sector>) -> Closed {
    owner.disk().yielded_until.set(owner.node().now() + HANDOVER_TIMEOUT);
    owner.end("handed over");
    if unsent.is_some() {
        owner.disk().handed_over.keep(owner);
    }
    let journal = owner.volume.journal();
    Closed {
        epoch: owner.epoch(),
        end: owner.log.committed(),
        lineage: owner.reader.lineage(),
        next_fill: owner.reader.end_of_fills(),
        frames: journal.frames(),
        journal_tail: journal.tail(),
        unsent,
    }
}
