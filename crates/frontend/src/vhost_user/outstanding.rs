//! Which requests of a ring are unfinished, recorded in the ring itself.
//!
//! Requests complete out of order, so the used index alone does not say which are finished. A
//! record outside guest memory would not follow a guest that migrates while its daemon is dead.
//! So the available ring is kept such that **its entries from the used index to the available
//! index are exactly the unfinished requests**. Any back end can then start at the used index.
//!
//! When a request overtakes the oldest one, the oldest moves into the entry that it leaves:
//!
//! ```text
//! available ring   [ a  b  c  d ]      c completes      a [ b  a  d ]
//!                    ^ used index                           ^ used index
//! ```
//!
//! A driver writes each entry once, at the available index, and never depends on it afterwards.

use std::collections::VecDeque;

use virtio_bindings::virtio_ring::VRING_USED_F_NO_NOTIFY;
use virtio_queue::{Queue, QueueT};
use vm_memory::{Address, GuestAddress};

use super::Fault;
use super::memory::Memory;

/// Both rings begin with their flags and their index.
const RING_HEADER_BYTES: u64 = 4;
const AVAILABLE_ENTRY_BYTES: u64 = 2;
const USED_ENTRY_BYTES: u64 = 8;
/// The one flag of a used ring. The other bits may hold the relay's sentinel.
pub const NO_KICK: u16 = VRING_USED_F_NO_NOTIFY as u16;
/// A bit that no head has. The relay sets it in an idle available ring as a migration begins.
pub const IDLE_TAG: u16 = 1 << 15;
/// Another, which the relay adds where such a ring arrives and its guest may yet be held. The ring's
/// start then does not mean that the guest runs.
pub const HOLD_TAG: u16 = 1 << 14;

/// The two rings of a queue, in guest memory. Positions are free-running indexes.
#[derive(Clone, Copy, Debug)]
pub struct Rings {
    pub available: GuestAddress,
    pub used: GuestAddress,
    /// A power of two, in a ring that runs. The relay has 0 if the VMM has yet to give it.
    pub size: u16,
}

impl Rings {
    pub fn of(queue: &Queue) -> Self {
        let (available, used) = (GuestAddress(queue.avail_ring()), GuestAddress(queue.used_ring()));
        Self { available, used, size: queue.size() }
    }

    /// How many requests have ever been offered, modulo 2¹⁶.
    pub fn available_index(self, memory: &Memory) -> Result<u16, Fault> {
        memory.load(self.available.unchecked_add(2))
    }

    /// How many requests have ever completed, modulo 2¹⁶.
    pub fn used_index(self, memory: &Memory) -> Result<u16, Fault> {
        memory.load(self.used.unchecked_add(2))
    }

    /// The index after which the guest wants an interrupt, with `VIRTIO_RING_F_EVENT_IDX`.
    pub fn used_event(self) -> GuestAddress {
        self.available
            .unchecked_add(RING_HEADER_BYTES + AVAILABLE_ENTRY_BYTES * u64::from(self.size))
    }

    /// The index after which the back end wants a kick, with `VIRTIO_RING_F_EVENT_IDX`.
    pub fn available_event(self) -> GuestAddress {
        self.used.unchecked_add(RING_HEADER_BYTES + USED_ENTRY_BYTES * u64::from(self.size))
    }

    /// Logs all of both rings for a live migration.
    pub fn mark_dirty(self, memory: &Memory) -> Result<(), Fault> {
        let bytes = |entry_bytes| RING_HEADER_BYTES + entry_bytes * u64::from(self.size) + 2;
        memory.mark_dirty(self.available, bytes(AVAILABLE_ENTRY_BYTES))?;
        memory.mark_dirty(self.used, bytes(USED_ENTRY_BYTES))
    }

    fn slot(self, position: u16) -> u64 {
        u64::from(position & self.size.saturating_sub(1))
    }

    pub fn available_entry(self, position: u16) -> GuestAddress {
        let offset = AVAILABLE_ENTRY_BYTES * self.slot(position);
        self.available.unchecked_add(RING_HEADER_BYTES + offset)
    }

    /// The head in an entry of the available ring.
    #[inline]
    pub fn head(self, memory: &Memory, position: u16) -> Result<u16, Fault> {
        Ok(memory.load(self.available_entry(position))? & !IDLE_TAG)
    }

    /// The available index and the entry before it, if every request has finished.
    pub fn idle_at(self, memory: &Memory) -> Option<(u16, GuestAddress)> {
        let index = self.available_index(memory).ok()?;
        (self.size.is_power_of_two() && self.used_index(memory).ok()? == index)
            .then(|| (index, self.available_entry(index.wrapping_sub(1))))
    }

    /// Whether the ring has had no request since it was given this tag.
    pub fn has_tag(self, memory: &Memory, tag: u16) -> bool {
        self.idle_at(memory).is_some_and(|(_, it)| memory.load(it).is_ok_and(|it| it & tag != 0))
    }

    /// An entry begins with its head, in little-endian order.
    pub fn used_entry(self, position: u16) -> GuestAddress {
        let offset = USED_ENTRY_BYTES * self.slot(position);
        self.used.unchecked_add(RING_HEADER_BYTES + offset)
    }
}

/// The requests that have been taken from one ring and not completed.
#[derive(Debug)]
pub struct Outstanding {
    rings: Rings,
    /// A copy of the available ring from the used index on, out of the guest's reach.
    heads: VecDeque<u16>,
}

impl Outstanding {
    /// Rewinds `queue` to its oldest unfinished request, whichever back end had it last.
    pub fn recover(queue: &mut Queue, memory: &Memory) -> Result<Self, Fault> {
        let rings = Rings::of(queue);
        let used_index = rings.used_index(memory)?;
        queue.set_next_used(used_index);
        queue.set_next_avail(used_index);

        // No driver offers a head twice. If the oldest is there twice, its back end died between
        // `completing` and the used index, and the head that was replaced is in the used ring.
        let available_index = rings.available_index(memory)?;
        let oldest = rings.head(memory, used_index)?;
        for distance in 1..available_index.wrapping_sub(used_index).min(rings.size) {
            let position = used_index.wrapping_add(distance);
            if rings.head(memory, position)? == oldest {
                let entry = rings.available_entry(position);
                memory.store(entry, memory.load(rings.used_entry(used_index))?)?;
                break;
            }
        }
        Ok(Self { rings, heads: VecDeque::with_capacity(rings.size.into()) })
    }

    /// Records the next head from the available ring.
    pub fn taken(&mut self, head: u16) -> Result<(), Fault> {
        if self.heads.len() == usize::from(self.rings.size) {
            return Err(Fault::RingOverrun);
        }
        self.heads.push_back(head);
        Ok(())
    }

    /// Forgets the last head.
    pub fn untaken(&mut self) {
        self.heads.pop_back().expect("only a request that was taken is put back");
    }

    /// Comes just before `head` goes on the used ring at `used_index`.
    pub fn completing(&mut self, memory: &Memory, head: u16, used_index: u16) -> Result<(), Fault> {
        let distance = self.heads.iter().position(|&other| other == head);
        let distance = distance.expect("only a request that was taken is completed");
        let oldest = self.heads[0];
        self.heads.swap_remove_front(distance);
        if distance == 0 {
            return Ok(());
        }
        // In this order, so that `recover` can undo the second store.
        memory.store(self.rings.used_entry(used_index), head)?;
        memory.store(self.rings.available_entry(used_index.wrapping_add(distance as u16)), oldest)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;
    use virtio_queue::{QueueOwnedT, QueueState};

    use super::*;

    const SIZE: u16 = 8;
    const RINGS: Rings =
        Rings { available: GuestAddress(0x100), used: GuestAddress(0x200), size: SIZE };

    #[derive(Clone, Copy, Debug)]
    enum Step {
        Offer,
        Take,
        Complete(usize),
        Crash,
        CrashWhileCompleting(usize),
    }

    fn step() -> impl Strategy<Value = Step> {
        prop_oneof![
            4 => Just(Step::Offer),
            6 => Just(Step::Take),
            3 => (0..64usize).prop_map(Step::Complete),
            1 => Just(Step::Crash),
            1 => (0..64usize).prop_map(Step::CrashWhileCompleting),
        ]
    }

    /// A back end that knows nothing but guest memory.
    fn start(memory: &Memory) -> (Queue, Outstanding) {
        let (avail_ring, used_ring) = (RINGS.available.0, RINGS.used.0);
        let shape = QueueState { max_size: SIZE, size: SIZE, ready: true, ..Default::default() };
        let mut queue = Queue::try_from(QueueState { avail_ring, used_ring, ..shape }).unwrap();
        let outstanding = Outstanding::recover(&mut queue, memory).unwrap();
        (queue, outstanding)
    }

    fn take(queue: &mut Queue, memory: &Memory) -> Option<u16> {
        queue.iter(&memory.guest).unwrap().next().map(|chain| chain.head_index())
    }

    proptest! {
        #[test]
        fn a_new_back_end_finds_exactly_the_unfinished_requests(
            first_index in 65_500..=u16::MAX,
            steps in prop::collection::vec(step(), 0..400),
        ) {
            let memory = Memory::blank(4096);
            for ring in [RINGS.available, RINGS.used] {
                memory.store(ring.unchecked_add(2), first_index).unwrap();
            }
            let (mut available_index, mut unfinished) = (first_index, BTreeSet::new());
            let (mut queue, mut outstanding) = start(&memory);
            for step in steps {
                match step {
                    Step::Offer => {
                        let Some(head) = (0..SIZE).find(|&it| unfinished.insert(it)) else { continue };
                        memory.store(RINGS.available_entry(available_index), head).unwrap();
                        available_index = available_index.wrapping_add(1);
                        memory.store(RINGS.available.unchecked_add(2), available_index).unwrap();
                    }
                    Step::Take => {
                        take(&mut queue, &memory).inspect(|&head| outstanding.taken(head).unwrap());
                    }
                    Step::Complete(pick) | Step::CrashWhileCompleting(pick)
                        if !outstanding.heads.is_empty() =>
                    {
                        let head = outstanding.heads[pick % outstanding.heads.len()];
                        outstanding.completing(&memory, head, queue.next_used()).unwrap();
                        if let Step::Complete(_) = step {
                            queue.add_used(&memory.guest, head, 1).unwrap();
                            prop_assert!(unfinished.remove(&head));
                        } else {
                            (queue, outstanding) = start(&memory);
                        }
                    }
                    _ => (queue, outstanding) = start(&memory),
                }
            }
            let (mut queue, _) = start(&memory);
            let mut found: Vec<_> = std::iter::from_fn(|| take(&mut queue, &memory)).collect();
            found.sort_unstable();
            prop_assert_eq!(found, Vec::from_iter(unfinished));
        }
    }
}
