//! A descriptor chain, copied out of the guest's reach and checked.
//!
//! `virtio-queue`'s iterator would not do: it ends quietly on a bad descriptor, which would turn a
//! broken request into a shorter one.

use bytes::BytesMut;
use smallvec::SmallVec;
use virtio_queue::desc::split::Descriptor;
use vm_memory::{Address, ByteValued, Bytes, GuestAddress};

use super::Fault;
use super::memory::Memory;

pub const MAX_DESCRIPTORS: usize = 1024;
/// An indirect table, a header, four pages and a status.
const PREFETCHED_DESCRIPTORS: usize = 7;
const DESCRIPTOR_BYTES: u32 = size_of::<Descriptor>() as u32;

/// Scattered guest memory, used as one stream of bytes. A guest may cut a request up anywhere.
#[derive(Clone, Debug, Default)]
pub struct Buffers {
    /// None is empty. A header and one buffer, or a buffer and a status, need no allocation.
    pieces: SmallVec<[(GuestAddress, usize); 2]>,
    /// How many of those have been used up.
    taken: usize,
    len: usize,
}

impl Buffers {
    pub fn len(&self) -> usize {
        self.len
    }

    /// Moves `len` bytes from the front to the end of `data`.
    pub fn gather(
        &mut self,
        memory: &Memory,
        data: &mut BytesMut,
        len: usize,
    ) -> Result<(), Fault> {
        self.take(len, |address, _, len| memory.read_onto(data, address, len))
    }

    /// Takes a request's header, or the range of a discard, from the front.
    pub fn read_record(&mut self, memory: &Memory) -> Result<[u8; 16], Fault> {
        let mut bytes = [0; 16];
        self.take(bytes.len(), |address, at, len| {
            if len == bytes.len() {
                bytes = memory.read_record(address)?;
            } else {
                memory.guest.read_slice(&mut bytes[at..][..len], address)?;
            }
            Ok(())
        })?;
        Ok(bytes)
    }

    /// Fills the front with `data`.
    pub fn scatter(&mut self, memory: &Memory, data: &[u8]) -> Result<(), Fault> {
        self.take(data.len(), |address, at, len| memory.write(&data[at..][..len], address))
    }

    /// Has a migration send all of it again, and empties it.
    pub fn mark_dirty(&mut self, memory: &Memory) -> Result<(), Fault> {
        self.take(self.len, |address, _, len| memory.mark_dirty(address, len as u64))
    }

    /// Takes up to `len` bytes from the front.
    pub fn split_to(&mut self, len: usize) -> Self {
        let mut front = Self::default();
        let moved = self.take(len.min(self.len), |address, _, len| {
            front.push(address, len);
            Ok(())
        });
        moved.map(|()| front).expect("it has that many bytes")
    }

    pub fn split_off_last_byte(&mut self) -> Result<GuestAddress, Fault> {
        let (address, len) = self.pieces[self.taken..].last_mut().ok_or(Fault::ShortRequest)?;
        (*len, self.len) = (*len - 1, self.len - 1);
        let last_byte = address.unchecked_add(*len as u64);
        if *len == 0 {
            self.pieces.pop();
        }
        Ok(last_byte)
    }

    fn push(&mut self, address: GuestAddress, len: usize) {
        if len > 0 {
            self.pieces.push((address, len));
            self.len += len;
        }
    }

    /// Calls `copy` with the address, position and length of each piece of the first `len` bytes.
    fn take(
        &mut self,
        len: usize,
        mut copy: impl FnMut(GuestAddress, usize, usize) -> Result<(), Fault>,
    ) -> Result<(), Fault> {
        let mut done = 0;
        while done < len {
            let piece = self.pieces.get_mut(self.taken).ok_or(Fault::ShortRequest)?;
            let (address, available) = *piece;
            let count = available.min(len - done);
            match count < available {
                true => *piece = (address.unchecked_add(count as u64), available - count),
                false => self.taken += 1,
            }
            self.len -= count;
            copy(address, done, count)?;
            done += count;
        }
        Ok(())
    }
}

#[derive(Debug, Default)]
pub struct Chain {
    pub readable: Buffers,
    pub writable: Buffers,
    pub descriptors: usize,
}

/// An array of descriptors: the ring's own, or an indirect one.
#[derive(Clone, Copy, Debug)]
pub struct Table {
    pub address: GuestAddress,
    pub len: u32,
}

impl Table {
    /// Begins to fetch the short chain that starts at `head`.
    pub fn prefetch(self, memory: &Memory, head: u16) {
        for index in [u64::from(head), u64::from(head) + 2] {
            memory.prefetch(self.address.unchecked_add(index * u64::from(DESCRIPTOR_BYTES)), false);
        }
    }

    fn check(self, index: u16) -> Result<(), Fault> {
        let inside = u32::from(index) < self.len;
        inside.then_some(()).ok_or(Fault::Index { index, table_len: self.len })
    }

    fn get(self, memory: &Memory, index: u16) -> Result<Descriptor, Fault> {
        self.check(index)?;
        let offset = u64::from(index) * u64::from(DESCRIPTOR_BYTES);
        let mut descriptor = Descriptor::default();
        descriptor
            .as_mut_slice()
            .copy_from_slice(&memory.read_record(self.address.unchecked_add(offset))?);
        let (address, len) = (descriptor.addr(), descriptor.len());
        if !memory.contains(address, len as usize) {
            return Err(Fault::NotYetMapped { address: address.0, len });
        }
        Ok(descriptor)
    }
}

impl Chain {
    /// Reads the chain that starts at `head` into this one, which must be empty.
    pub fn walk(&mut self, memory: &Memory, mut table: Table, head: u16) -> Result<(), Fault> {
        let (mut index, mut indirect) = (head, false);
        for _ in 0..=MAX_DESCRIPTORS {
            let descriptor = table.get(memory, index)?;
            self.descriptors += 1;
            let (address, len) = (descriptor.addr(), descriptor.len());
            // The header, the data and the status are each in another core's cache. Their fetches
            // overlap, and the status is ours by the time of the answer.
            if self.descriptors <= PREFETCHED_DESCRIPTORS {
memory.prefetch(address, descriptor.is_write_only());
 let k = tandem_log::knob!("X_PFW",0); if k>0 && !descriptor.is_write_only() && (512..=16384).contains(&len) { for page in (0..u64::from(len)).step_by(4096) { for line in 0..k { memory.prefetch(address.unchecked_add(page+line*64), false) } } }
            }
            if descriptor.refers_to_indirect_table() {
                if indirect || !len.is_multiple_of(DESCRIPTOR_BYTES) {
                    return Err(Fault::IndirectTable);
                }
                (table, index, indirect) =
                    (Table { address, len: len / DESCRIPTOR_BYTES }, 0, true);
                continue;
            }
            match descriptor.is_write_only() {
                true => self.writable.push(address, len as usize),
                false if self.writable.len() == 0 => self.readable.push(address, len as usize),
                false => return Err(Fault::BufferOrder),
            }
            if !descriptor.has_next() {
                return Ok(());
            }
            index = descriptor.next();
        }
        Err(Fault::EndlessChain)
    }
}
