//! Whether a copy of a volume is an image of its disk, going by the entry in the copy's own superblock.

use crate::Entry;

impl Entry {
    /// Whether a volume whose superblock has this entry holds the disk as it was at one instant.
    ///
    /// A guest's writes reach the volume long before `committed` counts them, so a watermark that has reached
    /// that shows nothing while a guest can write. But an owner writes the superblock before it serves an attachment,
    /// and before it destages past a checkpoint.
    pub fn vouches_for_an_image(&self) -> bool {
        let is_checkpoint = self.held_checkpoint().is_some_and(|it| self.watermark >= it.position);
        let is_detached = self.attachment.is_none()
            && self.log.opened == self.epoch
            && !self.owes_drain
            && self.watermark >= self.committed;
        is_checkpoint || is_detached || self.is_closed_and_drained()
    }
}
