//! Counting the disks that are attached to this host or on their way here, in all shards.

use std::rc::{Rc, Weak};
use std::sync::atomic::Ordering::Relaxed;

use super::Disk;
use crate::limits::MOST_DISKS_ON_HOST;
use crate::{Refusal, Shard};

/// A disk's place on this host. Its entry and the commands that bring it here share one.
pub struct Place(Rc<Shard>);

impl Drop for Place {
    fn drop(&mut self) {
        self.0.common().taken_places.fetch_sub(1, Relaxed);
    }
}

#[derive(Default)]
pub(super) struct Places {
    shared: Weak<Place>,
    by_entry: Option<Rc<Place>>,
}

impl Disk {
    /// Keeps a place for the disk for as long as the result lives. What `is_urgent` gets one in any case.
    pub(super) fn take_place(&self, is_urgent: bool) -> Result<Rc<Place>, Refusal> {
        let (shared, shard) = (&mut self.places.borrow_mut().shared, &self.node.shard);
        if let Some(place) = shared.upgrade() {
            return Ok(place);
        }
        let one_more = |taken| (is_urgent || taken < MOST_DISKS_ON_HOST).then_some(taken + 1);
        let taken = shard.common().taken_places.fetch_update(Relaxed, Relaxed, one_more);
        taken.map_err(Refusal::TooManyDisks)?;
        let place = Rc::new(Place(shard.clone()));
        *shared = Rc::downgrade(&place);
        Ok(place)
    }

    /// Call it whenever the entry has changed.
    pub(super) fn update_place(&self) {
        let place = self.attached().or(self.incoming()).and_then(|_| self.take_place(true).ok());
        self.places.borrow_mut().by_entry = place;
    }
}
