//! A disk that is made read-only refuses new writes, and finishes those that it has taken.
//!
//! The front ends refuse writes too, but one may have passed them before they were told.

use super::Disk;
use crate::limits::HEARTBEAT;

impl Disk {
    pub(super) fn is_read_only(&self) -> bool {
        self.entry.borrow().as_ref().is_some_and(|entry| entry.spec.is_read_only)
    }

    /// If the disk is read-only, waits until nothing on this host can change it any more.
    pub(super) async fn last_writes_answered(&self) {
        let has_writes = || {
            self.limit_gate.limiter().has_writes()
                || self.waiting.borrow().iter().any(|(request, _)| request.op.is_write())
                || self.claim().is_some_and(|owner| owner.write_path().has_unfinished_writes())
        };
        while self.is_read_only() && has_writes() {
            self.node.clock.tick(HEARTBEAT).await;
        }
    }
}
