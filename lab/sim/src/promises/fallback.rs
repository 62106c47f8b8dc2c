//! Promise 4: without peers, writes go through to the array. That none is acknowledged
//! unprotected is promise 1's check, which never stops.

use std::ops::Range;

use tandem_log::DiskId;

use super::{Promise, Verdict};
use crate::{Ask, DiskLayout, Fault, Node, TIMEOUT, World};

impl World {
    /// In a calm world, makes a block dirty, cuts its owner off from every peer, and checks that
    /// the block can still be overwritten and read.
    pub fn check_fallback(&mut self, disk: DiskId) -> Verdict {
        let entry = self.entry(disk);
        // While the journal is full, a write over a dirty block may wait for a peer.
        let has_room = entry.spec.volume.journal_bytes >= DiskLayout::JOURNAL_BYTES;
        let Some(attachment) = entry.attachment.filter(|_| has_room) else { return Ok(()) };
        let owner = Node::of(attachment.host);
        let works = |world: &mut Self| {
            Ok(world.report(owner)?.is_some_and(|it| it.flash_state.is_working()))
        };
        if self.has_lost_flash(owner) || !works(self)? {
            // An owner without flash leaves the first write with its peers alone, out of reach.
            self.check_isolated(owner, disk, 4..16)?;
        }
        if self.has_lost_flash(owner) {
            return Ok(());
        }
        if !self.run_until(TIMEOUT, works)? {
            return Err(
                self.stuck(Promise::Drain, &format!("{owner:?} never trusts its flash again"))
            );
        }
        self.check_isolated(owner, disk, 0..16)
    }

    fn check_isolated(&mut self, owner: Node, disk: DiskId, readable: Range<u64>) -> Verdict {
        self.write(owner, disk, 0..8)?;
        self.inject(Fault::Isolated(owner));
        for ask in [Ask::Write(4..12), Ask::Read(readable.clone()), Ask::Zero(0..2)] {
            self.must_serve(owner, disk, ask, Promise::Fallback)?;
        }
        self.lift(Fault::Isolated(owner));
        if readable.start > 0 {
            self.must_serve(owner, disk, Ask::Read(0..readable.start), Promise::Fallback)?;
        }
        Ok(())
    }
}
