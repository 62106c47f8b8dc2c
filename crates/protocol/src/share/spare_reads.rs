//! How many reads of the array aimed writes may make, while guests miss the cache.
//!
//! Nearly every aimed write reads its gaps. An array takes about as many reads as writes, so its reads would
//! have no slack, and waiting until a miss has queued would be too late.

use std::cell::Cell;
use std::time::Duration;

use crate::Time;
use crate::task::OnDrop;

/// All of a shard's reads together stay below this many for each of its writes.
const READS_PER_WRITE: f64 = 0.65;
const MOST_SPARE: f64 = 4.0;
const MOST_OWED: f64 = 16.0;
const RATIONED_AFTER_MISS: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct SpareReads {
    spare: Cell<f64>,
    /// For writes that have been aimed, and wait for their turn.
    promised: Cell<u32>,
    rationed_until: Cell<Time>,
}

impl SpareReads {
    pub fn note_miss(&self, now: Time) {
        self.rationed_until.set(now + RATIONED_AFTER_MISS);
    }

    /// Counts operations of any kind that are sent to the array.
    pub fn count(&self, reads: u64, writes: u64) {
        let most = MOST_SPARE + f64::from(self.promised.get());
        let change = writes as f64 * READS_PER_WRITE - reads as f64;
        self.spare.update(|it| (it + change).clamp(-MOST_OWED, most));
    }

    /// Keeps one read for as long as the result lives, if there is one to spare.
    pub fn reserve(&self, now: Time) -> Option<impl Sized> {
        let has_one =
            self.spare.get() > self.promised.get().into() || now >= self.rationed_until.get();
        has_one.then(|| {
            self.promised.update(|it| it + 1);
            OnDrop(|| self.promised.update(|it| it - 1))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reads_are_rationed_only_while_guests_miss() {
        let (reads, now) = (SpareReads::default(), Time(0));
        reads.count(10, 10);
        assert!(reads.reserve(now).is_some());
        reads.note_miss(now);
        assert!(reads.reserve(now).is_none());
        reads.count(0, 6);
        let only = reads.reserve(now);
        assert!(only.is_some() && reads.reserve(now).is_none());
        assert!(reads.reserve(now + RATIONED_AFTER_MISS).is_some());
    }
}
