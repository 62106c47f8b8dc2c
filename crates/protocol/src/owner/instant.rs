//! One instant for the checkpoints of several disks, with no write waiting for it.
//!
//! Each disk's owner first takes a seat at a meeting, in what the shards share. The instant comes when the last
//! has. From then on an owner fixes its image before it takes another write. So no image has a write that was sent
//! after the instant, and each has every write that was answered before it.

use std::cell::OnceCell;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;
use std::time::Duration;

use tandem_log::DiskId;

use super::Owner;
use super::checkpoint::Order;
use crate::node::Node;
use crate::rules::{Rule, holds};
use crate::{Caller, Generation, Refusal};

/// How often an owner whose guest writes nothing looks whether the instant has come.
const POLL: Duration = Duration::from_millis(5);
/// How long it waits for the others. Its caller then tries again.
const PATIENCE: Duration = Duration::from_secs(5);

/// A host's meetings, by their callers.
pub type Meetings = BTreeMap<u32, Meeting>;

#[derive(Default)]
pub struct Meeting {
    seated: BTreeSet<DiskId>,
    has_instant_come: bool,
}

/// A disk's place at a meeting, which it leaves when this is dropped.
pub(super) struct Seat {
    node: Rc<Node>,
    disk: DiskId,
    caller: Caller,
    order: Order,
    made: OnceCell<Result<Generation, Refusal>>,
}

impl Seat {
    fn has_instant_come(&self) -> bool {
        self.node.shard.common().meetings.lock()[&self.caller.0].has_instant_come
    }
}

impl Drop for Seat {
    fn drop(&mut self) {
        let mut meetings = self.node.shard.common().meetings.lock();
        meetings.entry(self.caller.0).or_default().seated.remove(&self.disk);
        meetings.retain(|_, it| !it.seated.is_empty());
    }
}

impl Owner {
    /// Makes a checkpoint once this many `disks` have been asked for one by `caller`.
    pub(super) async fn make_checkpoint_together(
        self: &Rc<Self>,
        order: Order,
        caller: Caller,
        disks: usize,
    ) -> Result<Generation, Refusal> {
        let seat = self.take_seat(order, caller, disks).ok_or(Refusal::ChangedMeanwhile)?;
        let end = self.node().now() + PATIENCE;
        loop {
            self.fix_image_if_due(&seat);
            match seat.made.get() {
                Some(made) => return made.clone(),
                None if self.node().now() >= end => return Err(Refusal::ChangedMeanwhile),
                None => self.node().clock.sleep(POLL).await,
            }
        }
    }

    /// A disk that comes after the instant may have taken later writes, so it gets no seat.
    fn take_seat(&self, order: Order, caller: Caller, disks: usize) -> Option<Rc<Seat>> {
        let (node, disk) = (self.node().clone(), self.disk().id);
        self.seat.borrow().upgrade().is_none().then_some(())?;
        {
            let mut meetings = node.shard.common().meetings.lock();
            let meeting = meetings.entry(caller.0).or_default();
            (!meeting.has_instant_come && meeting.seated.insert(disk)).then_some(())?;
            meeting.has_instant_come = meeting.seated.len() >= disks;
        }
        let seat = Rc::new(Seat { node, disk, caller, order, made: OnceCell::new() });
        self.seat.replace(Rc::downgrade(&seat));
        Some(seat)
    }

    /// Must come before the write path is given any write.
    pub fn fix_image_before_write(self: &Rc<Self>) {
        let seat = self.seat.borrow().upgrade();
        if let Some(seat) = seat.filter(|_| holds(Rule::FixImageBeforeNextWrite)) {
            self.fix_image_if_due(&seat);
        }
    }

    #[cold]
    fn fix_image_if_due(self: &Rc<Self>, seat: &Seat) {
        if seat.has_instant_come() {
            seat.made.get_or_init(|| {
                // While it was seated, another command may have made one, or a write gone through and failed.
                let is_ready = self.image().is_none() && self.volume.unfinished().is_settled();
                is_ready.then_some(()).ok_or(Refusal::ChangedMeanwhile)?;
                self.make_checkpoint(seat.order)
            });
        }
    }
}
