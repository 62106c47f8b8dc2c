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
use std::sync::{Arc, Mutex, MutexGuard, Once, PoisonError, Weak};
use std::{io, mem, ptr};

use rustix::fs::{MemfdFlags, ftruncate, memfd_create};
use rustix::mm::{Advice, MapFlags, ProtFlags, madvise, mmap, mmap_anonymous};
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

static HANDLER: Once = Once::new();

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
        HANDLER.call_once(install_handler);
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

fn install_handler() {
    // SAFETY: all zeros is a valid `sigaction`, and `on_bus_error` has the signature that
    // `SA_SIGINFO` calls for.
    unsafe {
        let mut action: libc::sigaction = mem::zeroed();
        action.sa_sigaction = on_bus_error as *const () as usize;
        action.sa_flags = libc::SA_SIGINFO | libc::SA_ONSTACK | libc::SA_RESTART;
        libc::sigaction(libc::SIGBUS, &action, ptr::null_mut());
    }
}

/// The process goes on with its guard, or not at all.
extern "C" fn on_bus_error(_: c_int, info: *mut libc::siginfo_t, _: *mut c_void) {
    // SAFETY: the kernel passes a valid `siginfo_t`, which for a fault holds an address.
    let (code, address) = unsafe { ((*info).si_code, (*info).si_addr().addr()) };
    // Otherwise a process has sent it, or the kernel warns of a page that nothing has touched yet.
    let is_fault = code > 0 && code != libc::BUS_MCEERR_AO;
    if is_fault && blank_out(address).is_none() {
        // SAFETY: neither call touches memory. The signal ends the process as this handler returns.
        unsafe {
            libc::signal(libc::SIGBUS, libc::SIG_DFL);
            libc::raise(libc::SIGBUS);
        }
    }
}

fn blank_out(address: usize) -> Option<()> {
    let if_mapped = |it: &Guarded| Some((it.region.upgrade()?, it.fuse.clone()));
    let (region, fuse) =
        guarded().iter().filter(|it| it.addresses.contains(&address)).find_map(if_mapped)?;
    fuse.0.store(true, Ordering::SeqCst);
    BLOWN_FUSES.fetch_add(1, Ordering::SeqCst);
    let (start, len) = (region.as_ptr().cast(), region.size());
    let (access, flags) =
        (ProtFlags::READ | ProtFlags::WRITE, MapFlags::FIXED | MapFlags::NORESERVE);
    // A kernel that does not overcommit charges for all of an anonymous mapping at once, and for a file page by page.
    let file = memfd_create(c"blank", MemfdFlags::CLOEXEC)
        .and_then(|file| ftruncate(&file, len as u64).map(|()| file));
    // SAFETY: the range is exactly a live mapping of ours, and stays mapped with the same access, so
    // no pointer into it dangles. Its bytes become zeros, which any other process that has the file
    // could have made them at any time. Users allow for that: they copy through raw pointers or use
    // atomics, and never make a slice of it.
    let blank = unsafe {
        file.and_then(|file| mmap(start, len, access, flags | MapFlags::SHARED, file, 0))
            .or_else(|_| mmap_anonymous(start, len, access, flags | MapFlags::PRIVATE))
    };
    blank.ok()?;
    // The access can go on whether or not this succeeds.
    let _ = keep_out_of_core_dumps(&region);
    Some(())
}

#[cfg(test)]
mod tests {
    use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

    use super::*;

    /// The kernel's flag `dd` means "do not dump".
    fn is_dumped(mapping: &Mapping) -> bool {
        let start = format!("{:x}-", mapping.region().as_ptr().addr());
        let all = std::fs::read_to_string("/proc/self/smaps").unwrap();
        let mut lines = all.lines().skip_while(|line| !line.starts_with(&start));
        let flags = lines.find(|line| line.starts_with("VmFlags:")).unwrap();
        !flags.split_whitespace().any(|flag| flag == "dd")
    }

    /// A mapping whose file has been cut to nothing.
    fn shrunk() -> Mapping {
        let file = File::from(memfd_create("test", MemfdFlags::CLOEXEC).unwrap());
        file.set_len(4096).unwrap();
        let mapping = Mapping::new(file.try_clone().unwrap(), 0, 4096, &Fuse::default()).unwrap();
        file.set_len(0).unwrap();
        mapping
    }

    fn touch(mapping: &Mapping) {
        // SAFETY: it is mapped, and guarded.
        unsafe { mapping.region().as_ptr().write_volatile(1) }
    }

    #[test]
    fn neither_a_mapping_nor_the_blank_that_replaces_it_is_in_a_core_dump() {
        let mapping = shrunk();
        assert!(!is_dumped(&mapping));
        std::thread::scope(|scope| scope.spawn(|| touch(&mapping)).join().unwrap());
        assert!(mapping.fuse().is_blown() && !is_dumped(&mapping));
    }

    #[test]
    fn the_guard_outlasts_a_signal_that_no_access_has_caused() {
        let mapping = shrunk();
        // SAFETY: the call touches no memory.
        assert_eq!(unsafe { libc::raise(libc::SIGBUS) }, 0);
        assert!(!mapping.fuse().is_blown());
        touch(&mapping);
        assert!(mapping.fuse().is_blown());
    }

    /// The limit on data refuses an anonymous mapping, as a kernel that does not overcommit would.
    #[test]
    fn the_guard_works_without_anonymous_memory_or_without_descriptors() {
        for resource in [Resource::Data, Resource::Nofile] {
            let (mapping, limit) = (shrunk(), getrlimit(resource));
            setrlimit(resource, Rlimit { current: Some(1), ..limit }).unwrap();
            touch(&mapping);
            setrlimit(resource, limit).unwrap();
            assert!(mapping.fuse().is_blown());
        }
    }
}
