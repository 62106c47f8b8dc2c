//! Which requests have been taken from a ring and not yet completed, kept in memory that the VMM
//! holds on to. Requests complete out of order, so after a crash the ring alone cannot tell.
//!
//! Each queue has the layout that the vhost-user specification gives for split rings:
//!
//! ```text
//! header   features: u64   version: u16   slots: u16   last_completed: u16   used_index: u16
//! slot     in_flight: u8   padding: [u8; 7]   order: u64          (one for each descriptor)
//! ```

use std::fs::File;
use std::io;
use std::rc::Rc;
use std::sync::atomic::Ordering;

use rustix::fs::{MemfdFlags, memfd_create};
use vhost::vhost_user::message::VhostUserInflight;
use vm_memory::{AtomicAccess, Bytes, VolatileMemory};

use super::Fault;
use super::block::{MAX_QUEUE_SIZE, MAX_QUEUES};
use super::mapping::{Fuse, Mapping};

const VERSION: u16 = 1;
const HEADER_BYTES: usize = 16;
const VERSION_AT: usize = 8;
const SLOTS_AT: usize = 10;
const LAST_COMPLETED_AT: usize = 12;
const USED_INDEX_AT: usize = 14;
const SLOT_BYTES: usize = 16;
const ORDER_AT: usize = 8;

fn slot_at(head: u16) -> usize {
    HEADER_BYTES + usize::from(head) * SLOT_BYTES
}

fn queue_bytes(slots: u16) -> usize {
    slot_at(slots).next_multiple_of(64)
}

fn region_bytes(shape: &VhostUserInflight) -> io::Result<u64> {
    if shape.num_queues > MAX_QUEUES || shape.queue_size > MAX_QUEUE_SIZE {
        return Err(io::Error::other("a device may have at most 64 queues of 1024 descriptors"));
    }
    Ok(u64::from(shape.num_queues) * queue_bytes(shape.queue_size) as u64)
}

/// The records of all of a device's queues.
#[derive(Debug)]
pub struct InflightRegion {
    mapping: Rc<Mapping>,
    slots: u16,
}

impl InflightRegion {
    /// Makes a blank region for the VMM to keep.
    pub fn allocate(wanted: &VhostUserInflight) -> io::Result<(VhostUserInflight, File)> {
        let len = region_bytes(wanted)?;
        let file = File::from(memfd_create("tandem-inflight", MemfdFlags::CLOEXEC)?);
        file.set_len(len)?;
        Ok((VhostUserInflight::new(len, 0, wanted.num_queues, wanted.queue_size), file))
    }

    pub fn open(shape: &VhostUserInflight, file: File, fuse: &Fuse) -> io::Result<Self> {
        let mapping = Mapping::new(file, shape.mmap_offset, region_bytes(shape)?, fuse)?;
        Ok(Self { mapping: Rc::new(mapping), slots: shape.queue_size })
    }

    pub fn queue(&self, index: usize, ring_size: u16) -> Result<Inflight, Fault> {
        if ring_size > self.slots {
            return Err(Fault::InflightTooSmall);
        }
        let (mapping, start) = (Rc::clone(&self.mapping), index * queue_bytes(self.slots));
        Ok(Inflight { mapping, start, slots: ring_size, next_order: 0 })
    }
}

/// One queue's record. The daemon may die between any two of its stores.
#[derive(Debug)]
pub struct Inflight {
    mapping: Rc<Mapping>,
    start: usize,
    slots: u16,
    next_order: u64,
}

impl Inflight {
    /// The heads that an earlier run took and never completed, oldest first, or `None` if the
    /// record is new. `used_index` comes from the ring: after a migration it is not zero.
    pub fn recover(&mut self, used_index: u16) -> Result<Option<Vec<u16>>, Fault> {
        if self.load::<u16>(VERSION_AT)? != VERSION {
            self.store(SLOTS_AT, self.slots)?;
            self.store(USED_INDEX_AT, used_index)?;
            self.store(VERSION_AT, VERSION)?;
            return Ok(None);
        }
        if self.load::<u16>(USED_INDEX_AT)? != used_index {
            // The guest has seen the last completion, which was cut short.
            self.completed(self.load(LAST_COMPLETED_AT)?, used_index)?;
        }
        let mut taken: Vec<(u64, u16)> = Vec::new();
        for head in 0..self.slots {
            if self.load::<u8>(slot_at(head))? != 0 {
                taken.push((self.load(slot_at(head) + ORDER_AT)?, head));
            }
        }
        taken.sort_unstable();
        self.next_order = taken.last().map_or(0, |(order, _)| order.wrapping_add(1));
        Ok(Some(taken.into_iter().map(|(_, head)| head).collect()))
    }

    pub fn taken(&mut self, head: u16) -> Result<(), Fault> {
        self.store(slot_at(head) + ORDER_AT, self.next_order)?;
        self.next_order = self.next_order.wrapping_add(1);
        self.store(slot_at(head), 1u8)
    }

    /// Comes before the head goes on the used ring.
    pub fn completing(&self, head: u16) -> Result<(), Fault> {
        self.store(LAST_COMPLETED_AT, head)
    }

    /// Comes after.
    pub fn completed(&self, head: u16, used_index: u16) -> Result<(), Fault> {
        self.store(slot_at(head), 0u8)?;
        self.store(USED_INDEX_AT, used_index)
    }

    fn load<T: AtomicAccess>(&self, at: usize) -> Result<T, Fault> {
        Ok(self.mapping.region().as_volatile_slice().load(self.start + at, Ordering::Acquire)?)
    }

    fn store<T: AtomicAccess>(&self, at: usize, value: T) -> Result<(), Fault> {
        let region = self.mapping.region().as_volatile_slice();
        Ok(region.store(value, self.start + at, Ordering::Release)?)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn region() -> InflightRegion {
        let (shape, file) = InflightRegion::allocate(&VhostUserInflight::new(0, 0, 2, 8)).unwrap();
        InflightRegion::open(&shape, file, &Fuse::default()).unwrap()
    }

    #[test]
    fn a_completion_that_was_cut_short_counts_only_if_the_guest_saw_it() {
        for (used_index, expected) in [(700, vec![5, 2, 3]), (701, vec![5, 3])] {
            let region = region();
            let mut before = region.queue(1, 8).unwrap();
            assert_eq!(before.recover(700).unwrap(), None);
            [5, 2, 3].into_iter().for_each(|head| before.taken(head).unwrap());
            before.completing(2).unwrap();

            assert_eq!(region.queue(1, 8).unwrap().recover(used_index).unwrap(), Some(expected));
        }
    }
}
