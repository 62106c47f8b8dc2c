//! Reopening the log when its tail can commit neither at mirrors nor in the array journal.
//!
//! Such a tail blocks everything, even the sweep that would make space for it, because a
//! write-through keeps its range locked until its invalidation record commits. But no guest has
//! been told that the tail is written. So the owner closes its epoch at the commit point, which
//! voids the tail. The same host then opens a new epoch, and sends those writes through to the
//! array.

use std::rc::Rc;

use super::{Owner, Phase};
use crate::limits::STUCK_AFTER;

impl Owner {
    pub(super) async fn reopen_if_stuck(self: Rc<Self>) {
        let stuck = || {
            let writes = self.log.writes();
            writes.commits.oldest().is_some_and(|oldest| {
                self.node().now() - oldest.appended_at > STUCK_AFTER
                    && !self.volume.journal().takes(&oldest.record)
            })
        };
        loop {
            self.changed().until(stuck).await;
            // A closing owner never serves again, and needs the registry to finish. So it starts to
            // close only once the registry has answered.
            if self.disk().refresh().await.is_ok() && stuck() {
                break;
            }
        }
        tracing::warn!(disk = self.entry().spec.name, "no mirror takes the last writes: reopening");
        self.enter(Phase::Closing);
        self.log.freeze();
        self.close_at_commit_point(|_| Ok(())).await;
        self.end("its tail was stuck");
    }
}
