//! A one-way hand-off between two polling threads. Sending never blocks, and takes no lock.

use std::collections::VecDeque;
use std::sync::Arc;

pub use rtrb::Consumer as Outlet;
use rtrb::{Producer, PushError, RingBuffer};

use crate::doorbell::Doorbell;

/// More than either end handles in one turn of a surge.
const CAPACITY: usize = 256;

/// The sending end.
pub struct Inlet<T> {
    ring: Producer<T>,
    /// What the ring has had no room for, oldest first.
    overflow: VecDeque<T>,
    bell: Arc<Doorbell>,
    must_ring: bool,
}

/// A pipe to the thread that sleeps on `bell`.
pub fn pipe<T>(bell: &Arc<Doorbell>) -> (Inlet<T>, Outlet<T>) {
    let (ring, outlet) = RingBuffer::new(CAPACITY);
    (Inlet { ring, overflow: VecDeque::new(), bell: bell.clone(), must_ring: false }, outlet)
}

impl<T> Inlet<T> {
    /// A receiver that polls sees the item at once, and one that sleeps after [`Self::flush`].
    pub fn push(&mut self, item: T) {
        self.must_ring = true;
        if !self.overflow.is_empty() {
            self.overflow.push_back(item);
        } else if let Err(PushError::Full(item)) = self.ring.push(item) {
            self.overflow.push_back(item);
        }
    }

    /// Wakes the receiver if need be. Returns whether items still wait for room, which no event announces.
    pub fn flush(&mut self) -> bool {
        if !self.must_ring {
            return false;
        }
        while !self.ring.is_full()
            && let Some(item) = self.overflow.pop_front()
        {
            assert!(self.ring.push(item).is_ok(), "only this thread fills the ring");
        }
        self.bell.ring();
        self.must_ring = !self.overflow.is_empty();
        self.must_ring
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn bursts_longer_than_the_ring_reach_a_sleeping_receiver_in_order() {
        const BURSTS: usize = 100;
        const BURST: usize = 3 * CAPACITY;
        let (mut poll, mut events) = (mio::Poll::new().unwrap(), mio::Events::with_capacity(1));
        let bell = Doorbell::new(poll.registry(), mio::Token(0)).unwrap();
        let (mut inlet, mut outlet) = pipe(&bell);
        std::thread::spawn(move || {
            for burst in 0..BURSTS {
                (0..BURST).for_each(|place| inlet.push(burst * BURST + place));
                while inlet.flush() {
                    std::thread::yield_now();
                }
            }
        });
        let mut received = Vec::new();
        while received.len() < BURSTS * BURST {
            if bell.prepare_to_sleep() {
                let woken = poll.poll(&mut events, Some(Duration::from_secs(60)));
                assert!(woken.is_err() || !events.is_empty(), "it slept through an item");
                bell.reset();
            }
            received.extend(std::iter::from_fn(|| outlet.pop().ok()));
        }
        assert!(received.into_iter().eq(0..BURSTS * BURST));
    }
}
