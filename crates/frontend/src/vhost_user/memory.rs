//! The guest's memory, and the log of pages that a live migration must send again.

use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU8, AtomicU64, Ordering};

use tandem_mapping::{Fuse, Mapping};
use vhost::vhost_user::message::VhostUserMemoryRegion;
use vm_memory::{Bytes, GuestAddress, GuestMemoryMmap, GuestRegionMmap, VolatileMemory};

use super::Fault;

pub const MAX_REGIONS: usize = 32;
/// Keeps one VMM from using up the daemon's address space.
const MAX_MEMORY_BYTES: u64 = 4 << 40;
const LOG_PAGE_BYTES: u64 = 4096;
/// Twice what a bit for every page needs, because guest addresses have holes.
const MAX_LOG_BYTES: u64 = 2 * MAX_MEMORY_BYTES / LOG_PAGE_BYTES / 8;

#[derive(Debug)]
struct Region {
    guest_address: u64,
    vmm_address: u64,
    len: u64,
    _mapping: Mapping,
}

/// Requests hold guest addresses and never pointers, so regions may come and go under them.
#[derive(Debug, Default)]
pub struct Memory {
    /// For reading. Whoever writes through it must call [`Self::mark_dirty`].
    pub guest: GuestMemoryMmap,
    pub fuse: Fuse,
    pub logging: bool,
    regions: Vec<Region>,
    log: Option<Mapping>,
}

impl Memory {
    pub fn clear(&mut self) {
        self.guest = GuestMemoryMmap::default();
        self.regions.clear();
    }

    pub fn add(&mut self, region: &VhostUserMemoryRegion, file: File) -> io::Result<()> {
        let (guest_address, len) = (region.guest_phys_addr, region.memory_size);
        let mapped_bytes: u64 = self.regions.iter().map(|region| region.len).sum();
        if self.regions.len() == MAX_REGIONS || len > MAX_MEMORY_BYTES - mapped_bytes {
            return Err(io::Error::other("a guest may have at most 32 regions and 4 TiB"));
        }
        let mapping = Mapping::new(file, region.mmap_offset, len, &self.fuse)?;
        let placed =
            GuestRegionMmap::with_arc(Arc::clone(mapping.region()), GuestAddress(guest_address))
                .ok_or_else(|| io::Error::other("a region runs past the last address"))?;
        self.guest = self.guest.insert_region(Arc::new(placed)).map_err(io::Error::other)?;
        let vmm_address = region.user_addr;
        self.regions.push(Region { guest_address, vmm_address, len, _mapping: mapping });
        Ok(())
    }

    pub fn remove(&mut self, region: &VhostUserMemoryRegion) -> io::Result<()> {
        let (address, len) = (region.guest_phys_addr, region.memory_size);
        (self.guest, _) =
            self.guest.remove_region(GuestAddress(address), len).map_err(io::Error::other)?;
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
        self.log = Some(Mapping::new(file, offset, len, &self.fuse)?);
        Ok(())
    }

    pub fn forget_log(&mut self) {
        self.log = None;
    }

    /// 64 pages' worth of the log, or `None` past its end.
    pub fn log_word(&self, index: usize) -> Option<u64> {
        let word: &AtomicU64 = self.log.as_ref()?.region().get_atomic_ref(index * 8).ok()?;
        Some(word.load(Ordering::SeqCst))
    }

    /// Has the migration send all of the guest's memory again.
    pub fn mark_all_dirty(&self) -> Result<(), Fault> {
        let mut regions = self.regions.iter();
        regions.try_for_each(|it| self.mark_dirty(GuestAddress(it.guest_address), it.len))
    }

    pub fn write(&self, data: &[u8], address: GuestAddress) -> Result<(), Fault> {
        self.guest.write_slice(data, address)?;
        self.mark_dirty(address, data.len() as u64)
    }

    /// Comes after the write: the VMM clears a page's bit before it sends the page.
    pub fn mark_dirty(&self, GuestAddress(address): GuestAddress, len: u64) -> Result<(), Fault> {
        let Some(log) = self.log.as_ref().filter(|_| self.logging) else { return Ok(()) };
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
