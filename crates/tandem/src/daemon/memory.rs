//! Keeping page faults off the data path.
//!
//! The first use of a page costs a microsecond, and fifteen where a hypervisor must find it too.
//! For a huge page that is seven milliseconds, in which a backlog builds that needs more pages.
//!
//! But a huge page that is already there makes every access cheaper. So the reserve that is touched
//! at the start may have them, and memory that is first used later may not.

use std::hint::black_box;
use std::io;

const MAX_RESERVE_BYTES: u64 = 128 << 20;
/// A small flash means a small host, which may be one of hundreds on its machine.
const FLASH_BYTES_PER_RESERVE_BYTE: u64 = 8;
/// With less than this, the unused parts of huge pages would be much of a host's memory.
const MIN_HUGE_RESERVE_BYTES: u64 = 64 << 20;
/// One size of each kind that the allocator keeps apart.
const BUFFER_BYTES: [usize; 4] = [4 << 10, 32 << 10, 256 << 10, 1 << 20];

/// Sets the allocator up, and fills it with memory that has been used once.
pub fn prepare(flash_bytes: Option<u64>) -> io::Result<()> {
    keep_what_is_freed();
    let reserve_bytes = flash_bytes.unwrap_or(u64::MAX) / FLASH_BYTES_PER_RESERVE_BYTE;
    let each_bytes = reserve_bytes.min(MAX_RESERVE_BYTES) as usize / BUFFER_BYTES.len();
    if reserve_bytes < MIN_HUGE_RESERVE_BYTES {
        take_no_more_huge_pages();
    }
    // Beside the recovery, which guests may be waiting for.
    let touch = move |len| (0..each_bytes / len).map(|_| vec![1u8; len]).collect::<Vec<_>>();
    let reserve = move || {
        drop(black_box(BUFFER_BYTES.map(touch)));
        take_no_more_huge_pages();
    };
    std::thread::Builder::new().name("reserve".into()).spawn(reserve).map(drop)
}

fn take_no_more_huge_pages() {
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(true) {
        tracing::warn!(%error, "cannot turn huge pages off: writes may stall as memory grows");
    }
}

/// Left alone, the allocator gives idle pages back to the kernel every second.
#[allow(unsafe_code)]
fn keep_what_is_freed() {
    /// `mi_option_purge_delay`, which the bindings do not name.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    const NEVER: std::ffi::c_long = -1;
    // SAFETY: it sets an integer, before the threads that allocate much have started.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, NEVER) }
}
