//! How much all of a shard's disks may have on its way to their mirrors.
//!
//! Each disk has a window of its own too, but dozens of those are more than a slow link can queue.

use std::rc::Rc;

use crate::Shard;
use crate::limits::{SEND_RESERVE_BYTES, SEND_WINDOW_BYTES};

/// One disk's part in the shard's window. Dropping it frees that part.
pub struct SendWindow {
    shard: Rc<Shard>,
    counted_bytes: u64,
}

impl SendWindow {
    pub fn new(shard: Rc<Shard>) -> Self {
        Self { shard, counted_bytes: 0 }
    }

    /// Whether a disk that has `own_bytes` on their way may send more. One that may not is sure to
    /// get an answer for some of its own, so no other disk has to wake it.
    pub fn has_room(&self, own_bytes: u64) -> bool {
        let others_bytes = self.shard.unanswered_bytes.get() - self.counted_bytes;
        own_bytes < SEND_RESERVE_BYTES || others_bytes + own_bytes < SEND_WINDOW_BYTES
    }

    /// Tells the other disks how much this one has on its way now.
    pub fn set(&mut self, own_bytes: u64) {
        self.shard.unanswered_bytes.update(|all| all - self.counted_bytes + own_bytes);
        self.counted_bytes = own_bytes;
    }
}

impl Drop for SendWindow {
    fn drop(&mut self) {
        self.set(0);
    }
}
