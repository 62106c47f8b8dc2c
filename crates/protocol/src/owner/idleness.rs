//! Whether a claim's tasks need waking as time passes. Most disks of a dense host are idle.

use super::{Owner, Phase};
use crate::fullness::Fullness;

impl Owner {
    /// Whether some task may be waiting for a time, or for a change of which nobody tells it.
    pub fn has_work(&self) -> bool {
        let (entry, writes) = (self.borrow_entry(), self.log.writes());
        self.phase() != Phase::Serving
            || entry.attachment.is_none_or(|it| it.host != self.node().me.host)
            || entry.watermark < writes.commits.next()
            || writes.admission.has_queued()
            || !self.log.locks().is_quiet()
            || !self.volume.are_stamps_settled(&self.claim)
            || entry.held_checkpoint().is_some()
            || self.reader.warm_source().is_some()
            || (!entry.is_idle() && self.log.may_go_idle(&self.claim))
            || entry.write_set.len() != 1 + self.node().wanted_members(&entry)
            || entry.owner_is_flashless
            || !self.node().flash_state().is_working()
            || self.node().index_fullness() >= Fullness::SHORT
    }

    pub fn wake_tasks(&self) {
        if self.phase() > Phase::Opening {
            self.changed().notify();
            // Nothing tells a waiting write that there is room again.
            self.write_path().admit_soon();
        }
    }
}
