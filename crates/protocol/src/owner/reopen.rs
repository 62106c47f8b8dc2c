//! The way out when the tail of the log can commit neither at mirrors nor in the journal.
//!
//! Everything queues behind such a tail, even the sweep that would make room for it: a
//! write-through keeps its lock until its note commits. But none of it has been acknowledged. So
//! the owner closes its epoch at the commit point, which voids the tail, and the writes go on
//! in the next epoch, where they go through to the array.

use std::rc::Rc;

use super::{Owner, Phase};
use crate::limits::STUCK_AFTER;

impl Owner {
    pub(super) async fn reopen_if_stuck(self: Rc<Self>) {
        let stuck = || {
            let writes = self.writes.borrow();
            writes.commits.oldest().is_some_and(|oldest| {
                self.node.now() - oldest.appended_at > STUCK_AFTER
                    && !self.journal.borrow().takes(&oldest.record)
            })
        };
        loop {
            self.changed.until(stuck).await;
            // There is no way back from here, so it must not begin while the registry is down.
            if self.disk.refresh().await.is_ok() && stuck() {
                break;
            }
        }
        tracing::warn!(disk = self.entry().spec.name, "no mirror takes the last writes: reopening");
        self.enter(Phase::Closing);
        self.writes.borrow_mut().commits.freeze();
        self.close_at_commit_point(|_| Ok(())).await;
        self.end("its tail was stuck");
    }
}
