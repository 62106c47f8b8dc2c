//! The driver's side of a split virtqueue, in memory shared with the back end.
//!
//! ```text
//! 0            4 KiB       8 KiB   12 KiB            64 KiB
//! descriptors  available   used    header + status   data, MAX_DATA_BYTES for each slot; buffers
//! ```
//!
//! A slot is one request in flight, and owns three descriptors. The memory is sparse, so a slot
//! costs only the pages that it has used.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::fd::AsRawFd;
use std::sync::atomic::{Ordering, fence};

use rustix::fs::MemfdFlags;
use vhost::{VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_ring::{
    VRING_AVAIL_F_NO_INTERRUPT, VRING_DESC_F_NEXT, VRING_DESC_F_WRITE, VRING_USED_F_NO_NOTIFY,
};
use vm_memory::{ByteValued, Bytes, FileOffset, MmapRegion, VolatileMemory, VolatileSlice};

use crate::memory::{self, BUFFER_MEMORY_BYTES};

pub(super) const QUEUE_SIZE: u16 = 256;
pub(super) const SLOTS: usize = QUEUE_SIZE as usize / 3;
pub(super) const MAX_DATA_BYTES: usize = 4 << 20;

const AVAILABLE: usize = 4 << 10;
const USED: usize = 8 << 10;
const HEADERS: usize = 12 << 10;
const DATA: usize = 64 << 10;
const BUFFERS: usize = DATA + SLOTS * MAX_DATA_BYTES;
const HEADER_BYTES: usize = 16;
/// A cache line each, so that the two sides don't contend over neighbours.
const HEADER_STRIDE: usize = 64;
const IN_BOUNDS: &str = "the layout fits the memory";

/// What goes between a request's header and its status.
#[derive(Clone, Copy)]
pub(super) enum Payload<'a> {
    None,
    ToDevice(&'a [u8]),
    FromDevice(usize),
    /// Data that is in the buffer memory already, or is to be put there.
    Buffer {
        at: usize,
        len: usize,
        from_device: bool,
    },
}

pub(super) struct Ring {
    memory: MmapRegion,
    next_available: u16,
    next_used: u16,
}

impl Ring {
    pub(super) fn new() -> io::Result<Self> {
        let bytes = BUFFERS + BUFFER_MEMORY_BYTES;
        let file = File::from(rustix::fs::memfd_create("guest", MemfdFlags::CLOEXEC)?);
        file.set_len(bytes as u64)?;
        let memory = MmapRegion::from_file(FileOffset::new(file, 0), bytes);
        let ring =
            Self { memory: memory.map_err(io::Error::other)?, next_available: 0, next_used: 0 };
        ring.want_interrupts(false);
        Ok(ring)
    }

    /// The memory and the ring in it, as vhost-user describes them.
    pub(super) fn describe(&self) -> (VhostUserMemoryRegionInfo, VringConfigData) {
        let base = self.memory.as_ptr() as u64;
        let region = VhostUserMemoryRegionInfo {
            memory_size: self.memory.size() as u64,
            userspace_addr: base,
            mmap_handle: self.memory.file_offset().map_or(-1, |at| at.file().as_raw_fd()),
            ..Default::default()
        };
        let ring = VringConfigData {
            queue_max_size: QUEUE_SIZE,
            queue_size: QUEUE_SIZE,
            desc_table_addr: base,
            avail_ring_addr: base + AVAILABLE as u64,
            used_ring_addr: base + USED as u64,
            ..Default::default()
        };
        (region, ring)
    }

    /// Offers a request to the device. Returns whether the device wants a kick.
    pub(super) fn offer(&mut self, slot: usize, kind: u32, sector: u64, payload: Payload) -> bool {
        let header = HEADERS + slot * HEADER_STRIDE;
        let mut data = DATA + slot * MAX_DATA_BYTES;
        self.put(header, [u64::from(kind).to_le(), sector.to_le()]);
        self.put(header + HEADER_BYTES, u8::MAX);
        let (data_bytes, direction) = match payload {
            Payload::None => (0, 0),
            Payload::FromDevice(len) => (len, VRING_DESC_F_WRITE),
            Payload::ToDevice(bytes) => {
                self.slice().write_slice(bytes, data).expect(IN_BOUNDS);
                (bytes.len(), 0)
            }
            Payload::Buffer { at, len, from_device } => {
                data = BUFFERS + at;
                (len, if from_device { VRING_DESC_F_WRITE } else { 0 })
            }
        };
        let head = slot * 3;
        let after_header = if data_bytes == 0 { head + 2 } else { head + 1 };
        self.put_descriptor(head, header, HEADER_BYTES, VRING_DESC_F_NEXT, after_header);
        self.put_descriptor(head + 1, data, data_bytes, VRING_DESC_F_NEXT | direction, head + 2);
        self.put_descriptor(head + 2, header + HEADER_BYTES, 1, VRING_DESC_F_WRITE, 0);

        let place = usize::from(self.next_available % QUEUE_SIZE);
        self.put(AVAILABLE + 4 + 2 * place, (head as u16).to_le());
        self.next_available = self.next_available.wrapping_add(1);
        self.publish(AVAILABLE + 2, self.next_available);
        u32::from(self.observe(USED)) & VRING_USED_F_NO_NOTIFY == 0
    }

    pub(super) fn has_used(&self) -> bool {
        self.observe(USED + 2) != self.next_used
    }

    /// The next slot that the device has finished with. The number is the device's, unchecked.
    pub(super) fn take_used(&mut self) -> Option<usize> {
        self.has_used().then(|| {
            let place = usize::from(self.next_used % QUEUE_SIZE);
            self.next_used = self.next_used.wrapping_add(1);
            u32::from_le(self.slice().read_obj(USED + 4 + 8 * place).expect(IN_BOUNDS)) as usize / 3
        })
    }

    pub(super) fn status(&self, slot: usize) -> u8 {
        self.slice().read_obj(HEADERS + slot * HEADER_STRIDE + HEADER_BYTES).expect(IN_BOUNDS)
    }

    pub(super) fn read_data(&self, slot: usize, into: &mut [u8]) {
        self.slice().read_slice(into, DATA + slot * MAX_DATA_BYTES).expect(IN_BOUNDS);
    }

    pub(super) fn buffer(&mut self, range: Range<usize>) -> &mut [u8] {
        memory::buffer(&mut self.memory, range)
    }

    pub(super) fn want_interrupts(&self, wanted: bool) {
        self.publish(AVAILABLE, if wanted { 0 } else { VRING_AVAIL_F_NO_INTERRUPT as u16 });
    }

    fn put_descriptor(&self, index: usize, address: usize, len: usize, flags: u32, next: usize) {
        let rest = len as u64 | u64::from(flags) << 32 | (next as u64) << 48;
        self.put(index * 16, [(address as u64).to_le(), rest.to_le()]);
    }

    fn put(&self, at: usize, value: impl ByteValued) {
        self.slice().write_obj(value, at).expect(IN_BOUNDS);
    }

    /// The fence keeps the load that follows from passing this store, or both sides could decide
    /// that the other needs no waking.
    fn publish(&self, at: usize, value: u16) {
        self.slice().store(value.to_le(), at, Ordering::Release).expect(IN_BOUNDS);
        fence(Ordering::SeqCst);
    }

    fn observe(&self, at: usize) -> u16 {
        u16::from_le(self.slice().load(at, Ordering::Acquire).expect(IN_BOUNDS))
    }

    fn slice(&self) -> VolatileSlice<'_> {
        self.memory.as_volatile_slice()
    }
}
