//! How much all of a shard's disks may have on its way to their mirrors.
//!
//! Each disk has a window of its own too, but dozens of those are more than a slow link can queue.
//!
//! The disks also share what they learn of that queue. A record that only waits in it is not late:
//! sending it to a standby, to the array journal or again would lengthen the queue that holds it up.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use crate::Shard;
use crate::limits::{
    SEND_RESERVE_BYTES, SEND_WINDOW_BYTES, SHARD_STAGING_WINDOW_BYTES, STAGING_RESERVE_BYTES,
};

/// What is sent. Each has its own window.
#[derive(Clone, Copy)]
pub enum Traffic {
    Records,
    Drafts,
}

impl Traffic {
    /// A disk's reserve, and the shard's window.
    fn limits_bytes(self) -> (u64, u64) {
        match self {
            Self::Records => (SEND_RESERVE_BYTES, SEND_WINDOW_BYTES),
            Self::Drafts => (STAGING_RESERVE_BYTES, SHARD_STAGING_WINDOW_BYTES),
        }
    }

    fn beyond_reserve(self, bytes: u64) -> u64 {
        bytes.saturating_sub(self.limits_bytes().0)
    }
}

/// While answers take longer than this, disks have only their reserves on their way.
const LONGEST_QUEUE: Duration = Duration::from_millis(50);
/// A disk whose writes are overdue may then have this many. Equal shares of a slow link would keep a
/// deep queue waiting for minutes.
const RESERVES_WHEN_OVERDUE: u64 = 4;
/// But a shard has only this much beyond its reserves, or the queue would grow when all are overdue.
const MOST_BYTES_FOR_OVERDUE: u64 = SHARD_STAGING_WINDOW_BYTES;
/// An answer that took longer says that something paused, and not how long the queue is.
const LONGEST_DELAY: Duration = Duration::from_secs(1);
/// The time for a byte on a link of 1 Gbit/s that also carries hedges and destage. A record is never
/// sent again sooner than such a link would have taken, in case its mirror has merely paused.
const USUAL_NANOSECONDS_PER_BYTE: u64 = 40;
/// No queue explains a longer wait than this for each byte in it, whatever answers have lately taken.
const MOST_NANOSECONDS_PER_BYTE: u64 = 500;

/// One kind of traffic that a shard's disks have sent to their mirrors, and still wait for.
#[derive(Default)]
pub struct Unanswered {
    bytes: Cell<u64>,
    /// How much of that is beyond its disks' reserves.
    bytes_beyond_reserves: Cell<u64>,
    /// How long answers spend on the links. It rises at once, so that it keeps up with a burst.
    delay: Cell<Duration>,
}

impl Shard {
    /// Whether its records or drafts are waiting in a long queue.
    pub(crate) fn is_link_flooded(&self) -> bool {
        self.unanswered.iter().any(|it| it.bytes.get() > 0 && it.delay.get() >= LONGEST_QUEUE)
    }
}

/// One disk's part in the shard's window. Dropping it frees that part.
pub struct SendWindow {
    shard: Rc<Shard>,
    traffic: Traffic,
    counted_bytes: u64,
}

impl SendWindow {
    pub fn new(shard: Rc<Shard>, traffic: Traffic) -> Self {
        Self { shard, traffic, counted_bytes: 0 }
    }

    fn shared(&self) -> &Unanswered {
        &self.shard.unanswered[self.traffic as usize]
    }

    /// Whether a disk that has `own_bytes` on their way may send more. One that may not is sure to
    /// get an answer for some of its own, so no other disk has to wake it.
    pub fn has_room(&self, own_bytes: u64, is_overdue: bool) -> bool {
        let (reserve_bytes, window_bytes) = self.traffic.limits_bytes();
        let (bytes, bytes_beyond_reserves) = self.totals_with(own_bytes);
        own_bytes < reserve_bytes
            || (bytes < window_bytes && self.shared().delay.get() < LONGEST_QUEUE)
            || (is_overdue
                && own_bytes < RESERVES_WHEN_OVERDUE * reserve_bytes
                && bytes_beyond_reserves < MOST_BYTES_FOR_OVERDUE)
    }

    /// What the shard has on its way if this disk has `own_bytes`: in all, and beyond the reserves.
    fn totals_with(&self, own_bytes: u64) -> (u64, u64) {
        let (all, beyond) = (self.shared(), |bytes| self.traffic.beyond_reserve(bytes));
        (
            all.bytes.get() - self.counted_bytes + own_bytes,
            all.bytes_beyond_reserves.get() - beyond(self.counted_bytes) + beyond(own_bytes),
        )
    }

    /// An answer has come after this long on the links, there and back.
    pub fn answered_after(&self, took: Duration) {
        self.shared().delay.update(|delay| took.min(LONGEST_DELAY).max(delay - delay / 8));
    }

    /// How long something may just be waiting behind the rest that the shard has sent.
    pub fn queueing_time(&self) -> Duration {
        // A link that drafts have flooded also loses records' packets, however short their own queue.
        let drafts = self.shard.unanswered[Traffic::Drafts as usize].delay.get();
        let flood = if drafts >= LONGEST_QUEUE { drafts } else { Duration::ZERO };
        (self.shared().delay.get().max(flood) * 2).min(self.time_for_all(MOST_NANOSECONDS_PER_BYTE))
    }

    /// How long a record waits, at the least, before it is sent again.
    pub fn resend_delay(&self) -> Duration {
        (self.queueing_time() * 2).max(self.time_for_all(USUAL_NANOSECONDS_PER_BYTE))
    }

    fn time_for_all(&self, nanoseconds_per_byte: u64) -> Duration {
        let bytes: u64 = self.shard.unanswered.iter().map(|it| it.bytes.get()).sum();
        Duration::from_nanos(bytes * nanoseconds_per_byte)
    }

    /// Tells the other disks how much this one has on its way now.
    pub fn set(&mut self, own_bytes: u64) {
        let (bytes, bytes_beyond_reserves) = self.totals_with(own_bytes);
        self.shared().bytes.set(bytes);
        self.shared().bytes_beyond_reserves.set(bytes_beyond_reserves);
        self.counted_bytes = own_bytes;
    }
}

impl Drop for SendWindow {
    fn drop(&mut self) {
        self.set(0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_answers_close_the_window_to_the_reserve_until_quick_ones_come() {
        let window = SendWindow::new(Rc::new(Shard::only()), Traffic::Records);
        window.answered_after(Duration::from_secs(60));
        assert!(
            window.has_room(SEND_RESERVE_BYTES - 1, false)
                && !window.has_room(SEND_RESERVE_BYTES, false)
        );
        (0..25).for_each(|_| window.answered_after(Duration::from_micros(100)));
        assert!(window.has_room(SEND_RESERVE_BYTES, false));
    }

    #[test]
    fn overdue_disks_together_have_no_more_than_a_window_beyond_their_reserves() {
        let shard = Rc::new(Shard::only());
        let fill = |_| {
            let (mut window, mut reserves) = (SendWindow::new(shard.clone(), Traffic::Drafts), 0);
            window.answered_after(LONGEST_DELAY);
            while window.has_room(reserves * STAGING_RESERVE_BYTES, true) {
                reserves += 1;
                window.set(reserves * STAGING_RESERVE_BYTES);
            }
            (window, reserves)
        };
        assert_eq!([(); 5].map(fill).map(|(_, reserves)| reserves), [4, 4, 3, 1, 1]);
    }

    #[test]
    fn a_record_is_not_late_while_drafts_show_that_the_link_is_flooded() {
        let shard = Rc::new(Shard::only());
        let [records, mut drafts] =
            [Traffic::Records, Traffic::Drafts].map(|it| SendWindow::new(shard.clone(), it));
        drafts.set(4 << 20);
        drafts.answered_after(LONGEST_QUEUE / 2);
        assert_eq!(records.queueing_time(), Duration::ZERO);
        drafts.answered_after(Duration::from_millis(400));
        assert_eq!(records.queueing_time(), Duration::from_millis(800));
    }

    #[test]
    fn a_slow_answer_of_long_ago_does_not_keep_a_lone_record_from_its_standby() {
        let mut window = SendWindow::new(Rc::new(Shard::only()), Traffic::Records);
        window.answered_after(Duration::from_millis(300));
        window.set(4608);
        assert!(window.queueing_time() < Duration::from_millis(3));
        window.set(SEND_WINDOW_BYTES);
        assert_eq!(window.queueing_time(), Duration::from_millis(600));
    }
}
