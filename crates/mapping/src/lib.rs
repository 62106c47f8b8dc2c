//! Shared files, such as a guest's memory, mapped so that shrinking one cannot kill the daemon.
//!
//! Touching a mapping past the end of its file raises SIGBUS, and not every VMM seals its files.
//! The handler puts blank private memory in the mapping's place, so that the access completes, and
//! trips a [`Fuse`], which the mapping's user checks before it relies on an access.
#![allow(unsafe_code)]

use std::ffi::{c_int, c_void};
use std::fs::File;
use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering, compiler_fence, fence};
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, PoisonError, Weak};
use std::{io, mem, ptr};

use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap_anonymous};
use vm_memory::{FileOffset, MmapRegion};

/// Blows when any of the mappings that were made with it loses its file.
#[derive(Clone, Debug, Default)]
pub struct Fuse(Arc<AtomicBool>);

static BLOWN_FUSES: AtomicU64 = AtomicU64::new(0);

impl Fuse {
    /// A number that changes after any fuse of the process has blown. Whoever has many fuses need
    /// only look at them then.
    #[inline]
    pub fn count_blown() -> u64 {
        BLOWN_FUSES.load(Ordering::Acquire)
    }

    /// Whether an earlier access, on any thread, may have met blank memory in place of the file.
    #[inline]
    pub fn is_blown(&self) -> bool {
        // The handler runs in the middle of an earlier access, which must not move past this.
        compiler_fence(Ordering::SeqCst);
        // Nor may a read that followed the replacement by another thread's handler.
        fence(Ordering::Acquire);
        self.0.load(Ordering::Relaxed)
    }
}

/// Where a mapping is, or was.
struct Guarded {
    addresses: Range<usize>,
    region: Weak<MmapRegion>,
    fuse: Fuse,
}

/// The handler may take this lock. A fault is delivered to the thread that caused it, and no thread
/// touches a mapping while it has the lock.
fn guarded() -> MutexGuard<'static, Vec<Guarded>> {
    static ALL: Mutex<Vec<Guarded>> = Mutex::new(Vec::new());
    ALL.lock().unwrap_or_else(PoisonError::into_inner)
}

static FORMER_HANDLER: OnceLock<libc::sigaction> = OnceLock::new();

/// Part of a shared file. It is guarded on every thread, for as long as it is mapped.
#[derive(Clone, Debug)]
pub struct Mapping {
    region: Arc<MmapRegion>,
    fuse: Fuse,
}

impl Mapping {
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
        let (start, region) = (region.as_ptr().addr(), Arc::new(region));
        let (addresses, mut all) = (start..start + region.size(), guarded());
        all.retain(|it| it.region.strong_count() > 0);
        all.push(Guarded { addresses, region: Arc::downgrade(&region), fuse: fuse.clone() });
        Ok(Self { region, fuse: fuse.clone() })
    }

    /// The memory.
    pub fn region(&self) -> &Arc<MmapRegion> {
        &self.region
    }

    /// The fuse that it was made with.
    pub fn fuse(&self) -> &Fuse {
        &self.fuse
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
    if let (None, Some(former)) = (blank_out(address), FORMER_HANDLER.get()) {
        // SAFETY: this puts back what the kernel gave us. The access then faults again, into it.
        unsafe { libc::sigaction(libc::SIGBUS, former, ptr::null_mut()) };
    }
}

fn blank_out(address: usize) -> Option<()> {
    let if_mapped = |it: &Guarded| Some((it.region.upgrade()?, it.fuse.clone()));
    let (region, fuse) =
        guarded().iter().filter(|it| it.addresses.contains(&address)).find_map(if_mapped)?;
    fuse.0.store(true, Ordering::SeqCst);
    BLOWN_FUSES.fetch_add(1, Ordering::SeqCst);
    let access = ProtFlags::READ | ProtFlags::WRITE;
    let flags = MapFlags::PRIVATE | MapFlags::FIXED | MapFlags::NORESERVE;
    // SAFETY: the range is exactly a live mapping of ours, and stays mapped with the same access, so
    // no pointer into it dangles. Its bytes become zeros, which any other process that has the file
    // could have made them at any time. Users allow for that: they copy through raw pointers or use
    // atomics, and never make a slice of it.
    unsafe { mmap_anonymous(region.as_ptr().cast(), region.size(), access, flags) }.ok()?;
    // The access can go on whether or not this succeeds.
    let _ = keep_out_of_core_dumps(&region);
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
        // SAFETY: it is mapped, and guarded.
        let touch = || unsafe { mapping.region().as_ptr().write_volatile(1) };
        std::thread::scope(|scope| scope.spawn(touch).join().unwrap());
        assert!(mapping.fuse().is_blown() && !is_dumped(&mapping));
    }
}
