//! The guest's memory, and the log of pages that a live migration must send again.
//!
//! Nearly every access lies within one region, and goes straight through a pointer. `vm-memory`
//! takes several times as long, and is left those that cross regions or fail.
#![allow(unsafe_code)]

use std::cell::OnceCell;
use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU16, Ordering};
use std::{io, ptr};

use bytes::BytesMut;
use tandem_mapping::{Fuse, Mapping};
use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::{
    Bytes, GuestAddress, GuestMemoryBackend, GuestMemoryMmap, GuestRegionMmap, VolatileMemory,
};

use super::Fault;
use super::reaper::{Reaped, Reaper};

pub const MAX_REGIONS: usize = 32;
pub const MAX_MEMORY_BYTES: u64 = 4 << 40;
/// What an attachment's connections may map together, whatever other attachments do.
pub const RESERVE_BYTES: u64 = 256 << 30;
const LOG_PAGE_BYTES: u64 = 4096;
/// Twice what a bit for every page needs, because guest addresses have holes.
const MAX_LOG_BYTES: u64 = 2 * MAX_MEMORY_BYTES / LOG_PAGE_BYTES / 8;

#[derive(Debug)]
struct Region {
    guest_address: u64,
    vmm_address: u64,
    len: u64,
    /// The first of the `len` bytes that `mapping` keeps mapped.
    start: *mut u8,
    mapping: Mapping,
    _reaped: Option<Reaped>,
}

/// Requests hold guest addresses and never pointers. A region goes only when none is in flight.
#[derive(Debug, Default)]
pub struct Memory {
    /// For reading. Whoever writes through it must call [`Self::mark_dirty`].
    pub guest: GuestMemoryMmap,
    pub fuse: Fuse,
    pub logging: bool,
    /// The present layout, once a large request has needed it. It is dropped before the regions.
    shared: OnceCell<Arc<SharedMemory>>,
    regions: Vec<Region>,
    log: Option<(Mapping, Option<Reaped>)>,
    /// Without one, a region is unmapped by whichever thread lets go of it last.
    reaper: Option<Reaper>,
}

/// The guest's memory as it was laid out at one moment, for any thread. It keeps that mapped.
#[derive(Debug)]
pub struct SharedMemory {
    guest: GuestMemoryMmap,
    /// Each region, and its address for the guest.
    regions: Vec<(u64, Mapping)>,
}

impl SharedMemory {
    /// What is written through it is not logged for a migration.
    pub fn on_this_thread(&self) -> Memory {
        let region = |(guest_address, shared): &(u64, Mapping)| {
            let (len, start) = (shared.region().size() as u64, shared.region().as_ptr());
            let (guest_address, mapping) = (*guest_address, shared.clone());
            Region { guest_address, vmm_address: 0, len, start, mapping, _reaped: None }
        };
        let regions = self.regions.iter().map(region).collect();
        Memory { guest: self.guest.clone(), regions, ..Memory::default() }
    }
}

/// A field of a ring, which can be read without a search through the regions. It keeps its region mapped.
pub struct WatchedField {
    field: *const AtomicU16,
    last_seen: u16,
    _mapping: Mapping,
}

impl WatchedField {
    /// Whether it differs from what it was at the last call, or at first.
    #[inline]
    pub fn has_changed(&mut self) -> bool {
        // SAFETY: it came from a reference into the region that `_mapping` keeps mapped.
        let value = unsafe { &*self.field }.load(Ordering::Acquire);
        let has_changed = value != self.last_seen;
        if has_changed {
            self.last_seen = value;
        }
        has_changed
    }
}

#[inline]
#[cfg_attr(not(target_arch = "x86_64"), expect(unused_variables))]
fn prefetch(line: *const u8, to_write: bool) {
    // SAFETY: a prefetch cannot fault, and changes nothing that a program can see.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::asm;
        match to_write {
            true => {
                asm!("prefetchw [{}]", in(reg) line, options(nostack, readonly, preserves_flags))
            }
            false => {
                asm!("prefetcht0 [{}]", in(reg) line, options(nostack, readonly, preserves_flags))
            }
        }
    }
}

impl Memory {
    pub fn reaped_by(reaper: Reaper) -> Self {
        Self { reaper: Some(reaper), ..Self::default() }
    }

    fn map(&self, file: File, offset: u64, len: u64) -> io::Result<(Mapping, Option<Reaped>)> {
        let mapping = Mapping::new(file, offset, len, &self.fuse)?;
        let reaped = self.reaper.as_ref().map(|it| it.guard_region(mapping.region()));
        Ok((mapping, reaped))
    }

    pub fn share(&self) -> Arc<SharedMemory> {
        Arc::clone(self.shared.get_or_init(|| {
            let regions = self.regions.iter().map(|it| (it.guest_address, it.mapping.clone()));
            Arc::new(SharedMemory { guest: self.guest.clone(), regions: regions.collect() })
        }))
    }

    pub fn clear(&mut self) {
        self.shared.take();
        self.guest = GuestMemoryMmap::default();
        self.regions.clear();
    }

    pub fn mapped_bytes(&self) -> u64 {
        self.regions.iter().map(|region| region.len).sum()
    }

    pub fn add(&mut self, region: &VhostUserMemoryRegion, file: File) -> io::Result<()> {
        let (guest_address, len) = (region.guest_phys_addr, region.memory_size);
        if self.regions.len() == MAX_REGIONS || len > MAX_MEMORY_BYTES - self.mapped_bytes() {
            return Err(io::Error::other("a guest may have at most 32 regions and 4 TiB"));
        }
        // So an address in a region, plus the length of any ring, cannot overflow.
        if guest_address >= 1 << 63 {
            return Err(io::Error::other("a region lies above any guest's addresses"));
        }
        let (mapping, _reaped) = self.map(file, region.mmap_offset, len)?;
        let placed =
            GuestRegionMmap::with_arc(Arc::clone(mapping.region()), GuestAddress(guest_address))
                .ok_or_else(|| io::Error::other("a region runs past the last address"))?;
        self.guest = self.guest.insert_region(Arc::new(placed)).map_err(io::Error::other)?;
        self.shared.take();
        let (vmm_address, start) = (region.user_addr, mapping.region().as_ptr());
        self.regions.push(Region { guest_address, vmm_address, len, start, mapping, _reaped });
        Ok(())
    }

    pub fn remove(&mut self, region: &VhostUserMemoryRegion) -> io::Result<()> {
        let (address, len) = (region.guest_phys_addr, region.memory_size);
        (self.guest, _) =
            self.guest.remove_region(GuestAddress(address), len).map_err(io::Error::other)?;
        self.shared.take();
        self.regions.retain(|region| region.guest_address != address);
        Ok(())
    }

    /// The VMM gives the rings' addresses as it sees them itself.
    pub fn translate(&self, vmm_address: u64) -> Option<GuestAddress> {
        self.regions.iter().find_map(|region| {
            let offset = vmm_address.checked_sub(region.vmm_address)?;
            (offset < region.len).then(|| GuestAddress(region.guest_address + offset))
        })
    }

    pub fn set_log(&mut self, file: File, offset: u64, len: u64) -> io::Result<()> {
        if len > MAX_LOG_BYTES {
            return Err(io::Error::other("the dirty log is larger than any guest needs"));
        }
        self.log = Some(self.map(file, offset, len)?);
        Ok(())
    }

    /// Has the migration send all of the guest's memory again.
    pub fn mark_all_dirty(&self) -> Result<(), Fault> {
        let mut regions = self.regions.iter();
        regions.try_for_each(|it| self.mark_dirty(GuestAddress(it.guest_address), it.len))
    }

    /// Where a range is mapped, if it lies within one region. It stays so while `self` is borrowed.
    #[inline]
    fn locate(&self, GuestAddress(address): GuestAddress, len: usize) -> Option<*mut u8> {
        self.regions.iter().find_map(|region| {
            let offset = address.wrapping_sub(region.guest_address);
            (offset < region.len && len as u64 <= region.len - offset)
                .then(|| region.start.wrapping_add(offset as usize))
        })
    }

    /// Begins to fetch the cache line at `address`, which the guest's core is likely to have. If
    /// `to_write`, that core loses its copy now, and not while the write waits.
    #[inline]
    pub fn prefetch(&self, address: GuestAddress, to_write: bool) {
        if let Some(line) = self.locate(address, 1) {
            prefetch(line, to_write);
        }
    }

    pub fn contains(&self, address: GuestAddress, len: usize) -> bool {
        self.locate(address, len).is_some() || self.guest.check_range(address, len)
    }

    /// Copies a descriptor or a request's header, which the guest can then no longer change.
    pub fn read_record(&self, address: GuestAddress) -> Result<[u8; 16], Fault> {
        match self.locate(address, 16).map(|source| source.cast::<[u64; 2]>()) {
            Some(source) if source.is_aligned() => {
                // SAFETY: it is mapped and aligned, and any bits are valid integers.
                let [low, high] = unsafe { source.read_volatile() }.map(u64::from_le);
                Ok((u128::from(low) | u128::from(high) << 64).to_le_bytes())
            }
            _ => Ok(self.guest.read_obj(address)?),
        }
    }

    /// Appends `len` bytes to `data`, which must have room for them.
    pub fn read_onto(
        &self,
        data: &mut BytesMut,
        address: GuestAddress,
        len: usize,
    ) -> Result<(), Fault> {
        let (filled, room) = (data.len(), &mut data.spare_capacity_mut()[..len]);
        let Some(source) = self.locate(address, len) else {
            data.resize(filled + len, 0);
            return Ok(self.guest.read_slice(&mut data[filled..], address)?);
        };
        // SAFETY: the source is mapped and apart from `room`, and the copy fills all `len` bytes.
        unsafe {
            ptr::copy_nonoverlapping(source, room.as_mut_ptr().cast(), len);
            data.set_len(filled + len);
        }
        Ok(())
    }

    pub fn write(&self, data: &[u8], address: GuestAddress) -> Result<(), Fault> {
        match self.locate(address, data.len()) {
            // SAFETY: the target is mapped, and no slice ever refers to guest memory.
            Some(target) => unsafe { ptr::copy_nonoverlapping(data.as_ptr(), target, data.len()) },
            None => self.guest.write_slice(data, address)?,
        }
        self.mark_dirty(address, data.len() as u64)
    }

    /// Reads a field of a ring, before anything that the guest wrote earlier is read.
    #[inline]
    pub fn load(&self, address: GuestAddress) -> Result<u16, Fault> {
        Ok(u16::from_le(self.field(address)?.load(Ordering::Acquire)))
    }

    /// Writes a field of a ring, after all that was written earlier.
    pub fn store(&self, address: GuestAddress, value: u16) -> Result<(), Fault> {
        self.field(address)?.store(value.to_le(), Ordering::Release);
        self.mark_dirty(address, 2)
    }

    /// Like [`Self::store`], for the bits of `mask` alone. Another process may write the others.
    pub fn store_bits(&self, address: GuestAddress, mask: u16, value: u16) -> Result<(), Fault> {
        // No loop, which a guest could keep going.
        let field = self.field(address)?;
        if value & mask != mask {
            field.fetch_and((value | !mask).to_le(), Ordering::SeqCst);
        }
        if value & mask != 0 {
            field.fetch_or((value & mask).to_le(), Ordering::SeqCst);
        }
        self.mark_dirty(address, 2)
    }

    #[inline]
    pub fn field(&self, address: GuestAddress) -> Result<&AtomicU16, Fault> {
        match self.locate(address, 2).map(|field| field.cast::<u16>()) {
            // SAFETY: it is aligned, and mapped for as long as `self` is borrowed.
            Some(field) if field.is_aligned() => Ok(unsafe { AtomicU16::from_ptr(field) }),
            _ => Err(Fault::OutsideMemory { address: address.0, len: 2 }),
        }
    }

    /// Returns `None` if there is no such field.
    pub fn watch(&self, address: GuestAddress) -> Option<WatchedField> {
        let field = self.field(address).ok()?;
        let (last_seen, field) = (field.load(Ordering::Acquire), ptr::from_ref(field));
        let has_it = |it: &&Region| field.addr().wrapping_sub(it.start.addr()) < it.len as usize;
        let _mapping = self.regions.iter().find(has_it)?.mapping.clone();
        Some(WatchedField { field, last_seen, _mapping })
    }

    /// Comes after the write: the VMM clears a page's bit before it sends the page.
    pub fn mark_dirty(&self, GuestAddress(address): GuestAddress, len: u64) -> Result<(), Fault> {
        let Some((log, _)) = self.log.as_ref().filter(|_| self.logging) else { return Ok(()) };
        let (mut page, end) =
            (address / LOG_PAGE_BYTES, address.saturating_add(len).div_ceil(LOG_PAGE_BYTES));
        while page < end {
            let pages = (8 - page % 8).min(end - page);
            let byte: &AtomicU8 = log.region().get_atomic_ref((page / 8) as usize)?;
            byte.fetch_or((u8::MAX >> (8 - pages)) << (page % 8), Ordering::SeqCst);
            page += pages;
        }
        Ok(())
    }
}

#[cfg(test)]
impl Memory {
    /// `len` bytes of zeros, at address zero for both the guest and the VMM.
    pub fn blank(len: u64) -> Self {
        let file = tempfile::tempfile().unwrap();
        file.set_len(len).unwrap();
        let mut memory = Self::default();
        memory.add(&VhostUserMemoryRegion::new(0, len, 0, 0), file).unwrap();
        memory
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn other_threads_are_given_the_layout_as_it_is_after_each_change() {
        let mut memory = Memory::blank(4096);
        let reach = |memory: &Memory| {
            [0, 4096].map(|it| memory.share().on_this_thread().contains(GuestAddress(it), 1))
        };
        assert_eq!(reach(&memory), [true, false]);
        let (file, region) =
            (tempfile::tempfile().unwrap(), VhostUserMemoryRegion::new(4096, 4096, 1 << 20, 0));
        file.set_len(4096).unwrap();
        memory.add(&region, file).unwrap();
        assert_eq!(reach(&memory), [true, true]);
        memory.remove(&region).unwrap();
        assert_eq!(reach(&memory), [true, false]);
        memory.clear();
        assert_eq!(reach(&memory), [false, false]);
    }

    #[test]
    fn an_access_may_cross_into_the_next_region_and_not_into_a_hole() {
        let mut memory = Memory::blank(4096);
        let file = tempfile::tempfile().unwrap();
        file.set_len(4096).unwrap();
        memory.add(&VhostUserMemoryRegion::new(4096, 4096, 1 << 20, 0), file).unwrap();
        let record: [u8; 16] = std::array::from_fn(|at| at as u8);
        for address in [0, 3, 4080, 4088, 8176].map(GuestAddress) {
            memory.write(&record, address).unwrap();
            let mut data = BytesMut::with_capacity(16);
            memory.read_onto(&mut data, address, 16).unwrap();
            assert_eq!((memory.read_record(address).unwrap(), &data[..]), (record, &record[..]));
        }
        for address in [8177, 8184, 8192, u64::MAX - 7].map(GuestAddress) {
            assert!(!memory.contains(address, 16) && memory.read_record(address).is_err());
            assert!(memory.write(&record, address).is_err());
            assert!(memory.read_onto(&mut BytesMut::with_capacity(16), address, 16).is_err());
        }
        assert!(memory.load(GuestAddress(1)).is_err() && memory.load(GuestAddress(8192)).is_err());
    }
}
