//! The in-flight region: memory that the VMM keeps for its back end through a restart.
//!
//! Release 0.2 recorded unfinished requests here. They are now [in the ring](super::outstanding),
//! and the region is only read, for a guest that runs on through the upgrade.
//!
//! Each queue has the layout that the vhost-user specification gives for split rings:
//!
//! ```text
//! header   features: u64   version: u16   slots: u16   last_completed: u16   used_index: u16
//! slot     in_flight: u8   padding: [u8; 7]   order: u64          (one for each descriptor)
//! ```

use std::fs::File;
use std::io;
use std::sync::atomic::Ordering;

use rustix::fs::{MemfdFlags, memfd_create};
use tandem_mapping::{Fuse, Mapping};
use vhost::vhost_user::message::VhostUserInflight;
use vm_memory::{AtomicAccess, Bytes, VolatileMemory};

use super::Fault;
use super::block::{MAX_QUEUE_SIZE, MAX_QUEUES};

const VERSION: u16 = 1;
const HEADER_BYTES: usize = 16;
const VERSION_AT: usize = 8;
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
    mapping: Mapping,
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
        Ok(Self { mapping, slots: shape.queue_size })
    }

    pub fn queue(&self, index: usize, ring_size: u16) -> Result<Inflight<'_>, Fault> {
        if ring_size > self.slots {
            return Err(Fault::InflightTooSmall);
        }
        let start = index * queue_bytes(self.slots);
        Ok(Inflight { mapping: &self.mapping, start, slots: ring_size })
    }
}

/// One queue's record. Its writer may have died between any two of its stores.
#[derive(Debug)]
pub struct Inflight<'a> {
    mapping: &'a Mapping,
    start: usize,
    slots: u16,
}

impl Inflight<'_> {
    /// The heads that were taken and never completed, oldest first. `used_index` is the ring's.
    pub fn unfinished(&self, used_index: u16) -> Result<Vec<u16>, Fault> {
        if self.load::<u16>(VERSION_AT)? != VERSION {
            return Ok(Vec::new());
        }
        // If the indexes differ, the last completion was cut short after the guest had seen it.
        let cut_short = self.load::<u16>(USED_INDEX_AT)? != used_index;
        let finished = Some(self.load::<u16>(LAST_COMPLETED_AT)?).filter(|_| cut_short);
        let mut taken: Vec<(u64, u16)> = Vec::new();
        for head in (0..self.slots).filter(|&head| Some(head) != finished) {
            if self.load::<u8>(slot_at(head))? != 0 {
                taken.push((self.load(slot_at(head) + ORDER_AT)?, head));
            }
        }
        taken.sort_unstable();
        Ok(taken.into_iter().map(|(_, head)| head).collect())
    }

    /// Makes the record blank. After a downgrade, release 0.2 then starts from the ring too.
    pub fn erase(&self) -> Result<(), Fault> {
        self.store(VERSION_AT, 0u16)?;
        (0..self.slots).try_for_each(|head| self.store(slot_at(head), 0u8))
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
        let region = region();
        let record = region.queue(1, 8).unwrap();
        assert_eq!(record.unfinished(700).unwrap(), [0u16; 0]);
        for (at, value) in [(VERSION_AT, VERSION), (USED_INDEX_AT, 700), (LAST_COMPLETED_AT, 2)] {
            record.store(at, value).unwrap();
        }
        for (order, head) in (0u64..).zip([5, 2, 3]) {
            record.store(slot_at(head) + ORDER_AT, order).unwrap();
            record.store(slot_at(head), 1u8).unwrap();
        }
        assert_eq!(record.unfinished(700).unwrap(), [5, 2, 3]);
        assert_eq!(record.unfinished(701).unwrap(), [5, 3]);

        record.erase().unwrap();
        assert_eq!(record.unfinished(700).unwrap(), [0u16; 0]);
    }
}
