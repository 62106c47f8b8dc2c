//! Aligned buffers for data, from a pool that each thread has to itself.
//!
//! A buffer is an ordinary [`BytesMut`], and can be frozen, sliced, cloned and dropped on any
//! thread. The pool keeps an empty handle on the same memory, and reuses the memory when that handle
//! is the last. So a slice that lives long pins only its own buffer, and in the steady state
//! nothing is allocated. The buffer that was found free last is used first, while it is still in
//! the processor's cache.
//!
//! A buffer is handed out empty, so safe code cannot read what its last user left in it. Whoever
//! calls `set_len` must have written every byte, padding included.

use std::cell::RefCell;
use std::collections::VecDeque;

use bytes::{Buf, BytesMut};

/// Every buffer starts at a multiple of this.
pub const ALIGN: usize = crate::SECTOR_BYTES as usize;

/// The capacities that are pooled. Each is an eighth more than a power of two, which leaves room for
/// the headers of the records that hold so much data.
const CAPACITIES: [usize; 11] = {
    let mut capacities = [3 * ALIGN; 11];
    let mut class = 1;
    while class < capacities.len() {
        capacities[class] = (4096 + 512) << (class - 1);
        class += 1;
    }
    capacities
};
/// The most memory of one capacity that a thread's pool keeps track of. Buffers beyond that come
/// from the allocator, and go back to it.
const CLASS_BYTES: usize = 8 << 20;
/// How many buffers in use are checked for each that is taken. It must be more than one, or the
/// pool would not catch up after a burst.
const ROUTINE_CHECKS: usize = 2;
/// How many of the buffers that were lent last are checked first. Most are held only for the length of
/// one write, and are still in the processor's cache afterwards.
const RECENT_CHECKS: usize = 4;
/// How many are checked before memory is allocated.
const MAX_CHECKS: usize = 16;

thread_local! {
    static POOL: RefCell<[Class; CAPACITIES.len()]> = RefCell::new(CAPACITIES.map(Class::new));
}

/// An empty buffer with a capacity of exactly `len`, at a multiple of [`ALIGN`]. If it is made to
/// grow beyond that, it moves to memory that is neither aligned nor pooled.
pub fn take(len: usize) -> BytesMut {
    let mut buffer = take_at_least(len, RECENT_CHECKS);
    if len < buffer.capacity() {
        drop(buffer.split_off(len));
    }
    buffer
}

/// Like [`take`], for a record, and perhaps with more capacity. The records that were made last are
/// still in flight, and their reference counts are in other cores' caches, so those are left alone.
pub(crate) fn take_for_record(len: usize) -> BytesMut {
    take_at_least(len, 0)
}

fn take_at_least(len: usize, recent_checks: usize) -> BytesMut {
    let class = CAPACITIES.iter().position(|capacity| len <= *capacity);
    let pooled = |at: usize| POOL.try_with(|pool| pool.borrow_mut()[at].take(recent_checks)).ok();
    class.and_then(pooled).unwrap_or_else(|| allocate(len))
}

/// Like [`take`], at a multiple of `align`, which is a power of two.
pub fn take_aligned(len: usize, align: usize) -> BytesMut {
    if align <= ALIGN { take(len) } else { trim(take(len + align - ALIGN), len, align) }
}

/// A buffer that holds a copy of `data`.
pub fn copy_of(data: &[u8]) -> BytesMut {
    let mut buffer = take(data.len());
    buffer.extend_from_slice(data);
    buffer
}

/// Stocks this thread's pool with `count` buffers of `len` bytes whose pages have been touched, so
/// that the first burst takes no page faults.
pub fn prefault(len: usize, count: usize) {
    let touched = |_| {
        let mut buffer = take(len);
        buffer.resize(len, 0);
        buffer
    };
    std::hint::black_box((0..count).map(touched).collect::<Vec<_>>());
}

fn allocate(len: usize) -> BytesMut {
    trim(BytesMut::with_capacity(len + ALIGN - 1), len, ALIGN)
}

/// Cuts an empty buffer down to `len` bytes of capacity at a multiple of `align`.
fn trim(mut buffer: BytesMut, len: usize, align: usize) -> BytesMut {
    let padding = buffer.as_ptr().addr().wrapping_neg() % align;
    buffer.resize(padding, 0);
    buffer.advance(padding);
    drop(buffer.split_off(len));
    buffer
}

/// The buffers of one capacity.
struct Class {
    capacity: usize,
    /// Handles without capacity, at the start of buffers that were in use when last checked.
    lent: VecDeque<BytesMut>,
    free: Vec<BytesMut>,
}

impl Class {
    fn new(capacity: usize) -> Self {
        Self { capacity, lent: VecDeque::new(), free: Vec::new() }
    }

    fn take(&mut self, recent_checks: usize) -> BytesMut {
        let reused = self.reclaim_recent(recent_checks).or_else(|| {
            self.collect();
            self.free.pop()
        });
        let mut handle = reused.unwrap_or_else(|| {
            if self.lent.len() >= CLASS_BYTES / self.capacity {
                self.lent.pop_front();
            }
            allocate(self.capacity)
        });
        let buffer = handle.split_off(0);
        self.lent.push_back(handle);
        buffer
    }

    /// The last buffer that was lent and is free again, if it is recent.
    fn reclaim_recent(&mut self, checks: usize) -> Option<BytesMut> {
        let mut recent = self.lent.iter_mut().enumerate().rev().take(checks);
        let place = recent.find_map(|(place, it)| it.try_reclaim(self.capacity).then_some(place));
        self.lent.remove(place?)
    }

    /// Looks for buffers that nobody refers to any more.
    fn collect(&mut self) {
        for checked in 0..self.lent.len().min(MAX_CHECKS) {
            if checked >= ROUTINE_CHECKS && !self.free.is_empty() {
                return;
            }
            let mut handle = self.lent.pop_front().expect("no more are checked than there were");
            if handle.try_reclaim(self.capacity) {
                self.free.push(handle);
            } else {
                self.lent.push_back(handle);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn a_buffer_is_empty_aligned_and_of_the_capacity_asked_for() {
        for _ in 0..3 {
            for len in [0, 1, 512, 4096, 4608, 4609, 36864, 1 << 20, 5 << 20] {
                for align in [1, 512, 4096] {
                    let mut buffer = take_aligned(len, align);
                    assert_eq!((buffer.len(), buffer.capacity()), (0, len));
                    assert_eq!(buffer.as_ptr().addr() % align.max(ALIGN), 0);
                    buffer.resize(len, 0xff);
                }
            }
        }
    }

    #[test]
    fn memory_is_reused_only_when_its_last_slice_is_gone_on_whatever_thread() {
        let slice = copy_of(&[7; 4096]).freeze().slice(..1);
        let address = slice.as_ptr().addr();
        assert_ne!(copy_of(&[8; 4096]).as_ptr().addr(), address);
        let _other = take(4096);
        assert_eq!(slice[..], [7]);
        std::thread::spawn(|| drop(slice)).join().unwrap();
        assert_eq!(take(4096).as_ptr().addr(), address);
    }

    #[test]
    fn steady_traffic_stays_in_few_buffers_after_a_burst_and_beside_long_lived_ones() {
        [take, take_for_record].into_iter().for_each(stays_in_few_buffers);
    }

    fn stays_in_few_buffers(take: fn(usize) -> BytesMut) {
        prefault(4096, 1000);
        let _long_lived: Vec<_> = (0..20).map(|_| take(4096)).collect();
        let mut in_flight: VecDeque<_> = (0..8).map(|_| take(4096)).collect();
        let mut next = || {
            in_flight.pop_front();
            in_flight.push_back(take(4096));
            in_flight[7].as_ptr().addr()
        };
        (0..2000).for_each(|_| _ = next());
        let used: HashSet<_> = (0..10_000).map(|_| next()).collect();
        assert!(used.len() < 64, "{} buffers", used.len());
    }

    #[test]
    fn a_buffer_that_was_held_briefly_is_used_again_before_older_ones() {
        let mut older: Vec<_> = (0..50).map(|_| take(4096)).collect();
        let address = take(4096).as_ptr().addr();
        while older.pop().is_some() {
            assert_eq!(take(4096).as_ptr().addr(), address);
        }
    }

    #[test]
    fn a_pool_keeps_a_bounded_amount_of_memory() {
        let mut class = Class::new(1 << 20);
        drop((0..100).map(|_| class.take(1)).collect::<Vec<_>>());
        class.take(1);
        assert_eq!(class.lent.len() + class.free.len(), CLASS_BYTES >> 20);
    }
}
