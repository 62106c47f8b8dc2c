//! Whether a copy of a volume is an image of its disk, going by the entry in the copy's own superblock.

use crate::{Entry, Policy};

impl Entry {
    /// Whether a volume whose superblock has this entry holds the disk as it was at one instant.
    ///
    /// A guest's writes reach the volume long before `committed` counts them, so a watermark that has reached
    /// that shows nothing while a guest can write. But an owner writes the superblock before it serves an attachment,
    /// and that or the counter before it destages past a checkpoint.
    pub(crate) fn vouches_for_an_image(&self) -> bool {
        let is_detached = self.attachment.is_none()
            && self.log.opened == self.epoch
            && !self.owes_drain
            && self.watermark >= self.committed;
        self.has_checkpoint_on_volume() || is_detached || self.is_closed_and_drained()
    }

    /// Whether the volume is the image of a checkpoint that is held.
    pub(crate) fn has_checkpoint_on_volume(&self) -> bool {
        self.held_checkpoint().is_some_and(|it| self.watermark >= it.position)
    }

    /// Whether acknowledged writes may be missing from the volume while this entry stands. A disk that writes
    /// through may still have a log from when it did not.
    pub(crate) fn may_be_dirty(&self) -> bool {
        self.spec.policy == Policy::WriteBack || self.watermark < self.committed
    }
}
