//! Step 5's last resort, when neither a holder nor the journal has room for the tail.
//!
//! The holders may be full of this very log, which only destage can free, so waiting for space
//! might never end. The taker therefore destages the whole adopted log, which then needs no copies
//! on flash. If it dies midway and the next takeover adopts less, the volume may hold a write that
//! was never acknowledged. That is allowed: an interrupted write-through leaves the same behind.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::Seq;

use crate::owner::Owner;
use crate::task::unless;

const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_secs(1);

/// Whether enough hosts have room for copying the tail to be worth another try.
fn there_is_room(owner: &Owner) -> bool {
    let (node, entry) = (owner.node(), owner.entry());
    let here = usize::from(node.health().fullness.has_room());
    here + node.recruits(&entry).len() >= entry.spec.copies
}

/// The journal takes the tail only once the superblock has the entry. Returns whether it has. If the array
/// fails that write, this gives up as soon as enough hosts have room, so that the tail can go there.
pub async fn write_superblock_or_find_room(owner: &Owner) -> bool {
    let room = async {
        while !(owner.volume.has_superblock_write_failed() && there_is_room(owner)) {
            owner.node().clock.tick(LOOK_FOR_ROOM_EVERY).await;
        }
    };
    owner.volume.is_entry_recoverable(&owner.claim)
        || unless(room, owner.volume.write_superblock(&owner.claim)).await.is_some()
}

/// Destages the adopted log, which ends at `end`, and returns whether the array has flushed all of
/// it. That can take hours, so it gives up as soon as enough hosts have space for the tail.
pub async fn destage_instead(owner: &Rc<Owner>, end: Seq) -> bool {
    let room = Cell::new(there_is_room(owner));
    if room.get() {
        return false;
    }
    let watch = async {
        loop {
            owner.node().clock.tick(LOOK_FOR_ROOM_EVERY).await;
            room.set(there_is_room(owner));
        }
    };
    unless(watch, owner.destager.destage_adopted(owner, end, || room.get())).await == Some(true)
}
