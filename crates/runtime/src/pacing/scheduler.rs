//! What the kernel's scheduler is asked, and told.

#![allow(unsafe_code)]

use rustix::thread::{CpuSet, sched_setaffinity};

/// Keeps this thread on one core.
pub fn pin_to(core: usize) -> std::io::Result<()> {
    let mut cores = CpuSet::new();
    cores.set(core);
    Ok(sched_setaffinity(None, &cores)?)
}

/// How often this thread has given its core to another while it could have run.
pub fn preemptions() -> u64 {
    // SAFETY: the structure is plain integers, which the kernel fills in.
    unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_THREAD, &raw mut usage);
        usage.ru_nivcsw as u64
    }
}

/// Asks for this thread to be scheduled in short slices. Its share of the processor stays the
/// same, but when it wakes it goes ahead of threads with longer ones, and when it polls it makes
/// way sooner. Kernels before 6.12 ignore the request.
pub fn ask_for_short_slices() {
    const SLICE_NANOS: u64 = 100_000;
    let size = size_of::<libc::sched_attr>();
    // SAFETY: the structure is plain integers, and the kernel touches only its `size` bytes.
    unsafe {
        let mut attributes: libc::sched_attr = std::mem::zeroed();
        // The operator may have chosen a priority or a real-time policy, and that must stay.
        if libc::syscall(libc::SYS_sched_getattr, 0, &raw mut attributes, size, 0) == 0
            && attributes.sched_policy == libc::SCHED_OTHER as u32
        {
            attributes.sched_runtime = SLICE_NANOS;
            libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
        }
    }
}
