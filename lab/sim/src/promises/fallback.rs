//! Promise 4: without peers, writes go through to the array. That none is acknowledged
//! unprotected is promise 1's check, which never stops.

use tandem_log::DiskId;

use super::{Promise, Verdict};
use crate::{Ask, Fault, Node, World};

impl World {
    /// In a calm world, makes a block dirty, cuts its owner off from every peer, and checks that
    /// the block can still be overwritten and read.
    pub fn check_fallback(&mut self, disk: DiskId) -> Verdict {
        let entry = self.entry(disk);
        let Some(attachment) = entry.attachment.filter(|_| entry.spec.volume.journal_bytes > 0)
        else {
            return Ok(());
        };
        let owner = Node::of(attachment.host);
        self.write(owner, disk, 0..8)?;
        self.inject(Fault::Isolated(owner));
        for ask in [Ask::Write(4..12), Ask::Read(0..16), Ask::Zero(0..2)] {
            self.must_serve(owner, disk, ask, Promise::Fallback)?;
        }
        self.lift(Fault::Isolated(owner));
        Ok(())
    }
}
