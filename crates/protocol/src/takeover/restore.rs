//! Accepting a volume that the operator has put back to a snapshot on purpose.
//!
//! The log was written over another state of the volume, and replaying it would make an image that
//! never existed. So all of it is given up, and the attachment ends, because its guest has cached
//! that other state too. This takes the first steps of a takeover, so that no old owner is left
//! serving.

use std::rc::Rc;

use super::verdict::Evidence;
use super::{RETRY, lease_wait, seal};
use crate::limits::SKIP_AFTER_LOSS_SECTORS;
use crate::owner::Owner;
use crate::{Breakage, Refusal, Stamp};

/// Leaves the disk detached and at rest, unless the claim is superseded or the volume that the entry
/// knows comes back first.
pub async fn give_up_log(owner: &Rc<Owner>) {
    let mut evidence = Evidence::default();
    let adoption = loop {
        match seal(owner, &mut evidence, &|| true).await {
            Ok(adoption) => break adoption,
            Err(reason) => super::report(owner, reason),
        }
        owner.node().clock.sleep(RETRY).await;
    };
    owner.node().clock.sleep(lease_wait(owner, &evidence)).await;
    let given_up = owner.disk().update(|entry| {
        if entry.epoch != owner.epoch() || owner.volume.stopped_by_rollback(&owner.claim).is_none()
        {
            return Err(Refusal::NotOwner);
        }
        tracing::warn!(disk = entry.spec.name, "giving up the log for a volume that was restored");
        entry.close_epoch(adoption.end);
        // The journal has not been read, so the log may have reached further.
        entry.skip(SKIP_AFTER_LOSS_SECTORS);
        entry.raise_watermark(entry.committed);
        (entry.stamp, entry.rolled_back_to) = (Stamp::default(), None);
        (entry.owes_stamp, entry.counter) = (false, None);
        entry.break_checkpoint(Breakage::Loss);
        entry.forget_written(crate::Gap::Loss);
        entry.claim(owner.node().me.host);
        entry.note_force();
        (entry.attachment, entry.migration) = (None, None);
        // The restored superblock names the hosts of its own time, and no takeover should wait for those.
        entry.holders.clear();
        Ok(())
    });
    let _ = given_up.await;
}
