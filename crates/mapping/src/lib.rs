//! Shared files, such as a guest's memory, mapped so that shrinking one cannot kill the daemon.
//!
//! Touching a mapping past the end of its file raises SIGBUS, and not every VMM seals its files.
//! The handler puts blank private memory in the mapping's place, so that the access completes, and
//! trips a [`Fuse`], which the mapping's user checks before it relies on an access.
#![allow(unsafe_code)]

use std::cell::RefCell;
use std::ffi::{c_int, c_void};
use std::fs::File;
use std::marker::PhantomData;
use std::sync::atomic::{AtomicBool, Ordering, compiler_fence, fence};
use std::sync::{Arc, OnceLock};
use std::{io, mem, ptr};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use vm_memory::{FileOffset, MmapRegion};

/// Blows when any of the mappings that were made with it loses its file.
#[derive(Clone, Debug, Default)]
pub struct Fuse(Arc<AtomicBool>);

impl Fuse {
    /// Whether an earlier access, on any thread, may have met blank memory in place of the file.
    pub fn is_blown(&self) -> bool {
        // The handler runs in the middle of an earlier access, which must not move past this.
        compiler_fence(Ordering::SeqCst);
        // Nor may a read that followed the replacement by another thread's handler.
        fence(Ordering::Acquire);
        self.0.load(Ordering::Relaxed)
    }
}

thread_local! {
    /// A [`Mapping`] cannot leave its thread, and a fault is delivered to the thread that caused it.
    static GUARDED: RefCell<Vec<(Arc<MmapRegion>, Fuse)>> = const { RefCell::new(Vec::new()) };
}

static FORMER_HANDLER: OnceLock<libc::sigaction> = OnceLock::new();

/// Part of a shared file. Each thread that touches it needs a [`Mapping`] of its own.
#[derive(Clone, Debug)]
pub struct SharedMapping {
    region: Arc<MmapRegion>,
    fuse: Fuse,
}

/// Part of a shared file, guarded on this thread for as long as this lives.
#[derive(Debug)]
pub struct Mapping {
    shared: SharedMapping,
    _this_thread: PhantomData<*const ()>,
}

impl SharedMapping {
    /// Maps `len` bytes of `file` for reading and writing.
    pub fn new(file: File, offset: u64, len: u64, fuse: &Fuse) -> io::Result<Self> {
        let filesystem = rustix::fs::fstatfs(&file)?;
        if filesystem.f_type == libc::HUGETLBFS_MAGIC
            && !len.is_multiple_of(filesystem.f_bsize.unsigned_abs())
        {
            // The kernel would refuse to replace or unmap it.
            return Err(io::Error::other("a shared region ends in the middle of a huge page"));
        }
        FORMER_HANDLER.get_or_init(install_handler);
        let region = MmapRegion::from_file(FileOffset::new(file, offset), len as usize);
        let region = region.map_err(io::Error::other)?;
        keep_out_of_core_dumps(&region)?;
        Ok(Self { region: Arc::new(region), fuse: fuse.clone() })
    }

    /// The memory, which is not guarded by this alone.
    pub fn region(&self) -> &Arc<MmapRegion> {
        &self.region
    }

    /// Makes it safe for this thread to touch.
    pub fn guard(&self) -> Mapping {
        GUARDED.with_borrow_mut(|all| all.push((self.region.clone(), self.fuse.clone())));
        Mapping { shared: self.clone(), _this_thread: PhantomData }
    }
}

impl Mapping {
    /// Maps `len` bytes of `file` for this thread alone.
    pub fn new(file: File, offset: u64, len: u64, fuse: &Fuse) -> io::Result<Self> {
        Ok(SharedMapping::new(file, offset, len, fuse)?.guard())
    }

    /// The memory.
    pub fn region(&self) -> &Arc<MmapRegion> {
        &self.shared.region
    }

    /// The same, for other threads to guard.
    pub fn shared(&self) -> &SharedMapping {
        &self.shared
    }

    /// The fuse that it was made with.
    pub fn fuse(&self) -> &Fuse {
        &self.shared.fuse
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        GUARDED.with_borrow_mut(|all| {
            let at = all.iter().position(|(region, _)| Arc::ptr_eq(region, self.region()));
            all.swap_remove(at.expect("a mapping is guarded until it is dropped"));
        });
    }
}

/// Unmaps a region without holding up the process's other threads. One long `munmap` would keep the
/// lock that their every `mmap` needs, so the pages are let go in pieces first.
pub fn unmap_gently(region: MmapRegion) {
    const PIECE_BYTES: usize = 32 << 20;
    let release = |offset: usize| {
        let (start, len) = (region.as_ptr().wrapping_add(offset), region.size() - offset);
        // SAFETY: the range is within a mapping that nobody else has, and that is never used again.
        // A file's contents stay as they are.
        unsafe { madvise(start.cast(), len.min(PIECE_BYTES), Advice::LinuxDontNeed) }
    };
    // The kernel may refuse for huge pages, which are too few to matter.
    let _ = (0..region.size()).step_by(PIECE_BYTES).try_for_each(release);
}

/// A dump would have tenants' secrets, and take minutes, in which the daemon cannot be restarted.
fn keep_out_of_core_dumps(region: &MmapRegion) -> rustix::io::Result<()> {
    // SAFETY: the range is exactly a live mapping of ours, and this advice changes no contents.
    unsafe { madvise(region.as_ptr().cast(), region.size(), Advice::LinuxDontDump) }
}

fn install_handler() -> libc::sigaction {
    // SAFETY: all zeros is a valid `sigaction`, and `on_bus_error` has the signature that
    // `SA_SIGINFO` calls for.
    unsafe {
        let (mut action, mut former): (libc::sigaction, libc::sigaction) = mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK;
        libc::sigaction(libc::SIGBUS, &action, &mut former);
        former
    }
}

extern "C" fn on_bus_error(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, which for SIGBUS holds an address.
    let address = unsafe { (*info).si_addr() }.addr();
    let rescue = |guarded: &RefCell<Vec<_>>| blank_out(&guarded.try_borrow().ok()?, address);
    if let (None, Some(former)) = (GUARDED.try_with(rescue).ok().flatten(), FORMER_HANDLER.get()) {
        // SAFETY: this puts back what the kernel gave us. The access then faults again, into it.
        unsafe { libc::sigaction(libc::SIGBUS, former, ptr::null_mut()) };
    }
}

fn blank_out(guarded: &[(Arc<MmapRegion>, Fuse)], address: usize) -> Option<()> {
    let holds = |region: &MmapRegion| address.wrapping_sub(region.as_ptr().addr()) < region.size();
    let (region, fuse) = guarded.iter().find(|(region, _)| holds(region))?;
    fuse.0.store(true, Ordering::SeqCst);
    let access = ProtFlags::READ | ProtFlags::WRITE;
    let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
    // SAFETY: the range is exactly a live mapping of ours, and stays mapped with the same access, so
    // no pointer into it dangles. Its bytes become zeros, which any other process that has the file
    // could have made them at any time. Users allow for that: they copy through raw pointers or use
    // atomics, and never make a slice of it.
    unsafe { mmap_anonymous(region.as_ptr().cast(), region.size(), access, flags) }.ok()?;
    // The access can go on whether or not this succeeds.
    let _ = keep_out_of_core_dumps(region);
    Some(())
}

#[cfg(test)]
mod tests {
    use rustix::fs::{MemfdFlags, memfd_create};

    use super::*;

    /// The kernel's flag `dd` means "do not dump".
    fn is_dumped(mapping: &Mapping) -> bool {
        let start = format!("{:x}-", mapping.region().as_ptr().addr());
        let all = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let mut lines = all.lines().skip_while(|line| !line.starts_with(&start));
        let flags = lines.find(|line| line.starts_with("VmFlags:")).unwrap();
        !flags.split_whitespace().any(|flag| flag == "dd")
    }

    #[test]
    fn neither_a_mapping_nor_the_blank_that_replaces_it_is_in_a_core_dump() {
        let file = File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
        file.set_len(4096).unwrap();
        let mapping = Mapping::new(file.try_clone().unwrap(), 0, 4096, &Fuse::default()).unwrap();
        assert!(!is_dumped(&mapping));
        file.set_len(0).unwrap();
        // SAFETY: it is mapped, and guarded on this thread.
        unsafe { mapping.region().as_ptr().write_volatile(1) };
        assert!(mapping.fuse().is_blown() && !is_dumped(&mapping));
    }
}
