//! Step 5's last resort, when neither a holder nor the journal has room for the tail.
//!
//! The holders may be full of this very log, which only a sweep frees, so waiting might never end.
//! Instead the whole adopted log is destaged, and then needs no copies. If the takeover dies first
//! and the next adopts less, an unacknowledged write has landed in place, as a write-through may.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::Seq;

use crate::owner::Owner;
use crate::task::unless;

const LOOK_FOR_ROOM_EVERY: Duration = Duration::from_secs(1);

/// Whether enough hosts have room for copying the tail to be worth another try.
fn there_is_room(owner: &Owner) -> bool {
    let (node, entry) = (&owner.node, owner.entry());
    let here = usize::from(node.health().fullness.has_room());
    here + node.recruits(&entry, &[], &[]).len() >= entry.spec.copies
}

/// Returns whether the array has flushed all that is in the index, whose log ends at `end`. That can
/// take hours, so it gives up as soon as there is room after all.
pub async fn destage_instead(owner: &Rc<Owner>, end: Seq) -> bool {
    let room = Cell::new(there_is_room(owner));
    if room.get() {
        return false;
    }
    let watch = async {
        loop {
            owner.node.clock.tick(LOOK_FOR_ROOM_EVERY).await;
            room.set(there_is_room(owner));
        }
    };
    unless(watch, owner.destage_adopted(end, || room.get())).await == Some(true)
}
