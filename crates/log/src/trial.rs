//! Switches and counters for comparing designs within one cluster. They are in a file that all map.
#![allow(unsafe_code, missing_docs, clippy::all, clippy::undocumented_unsafe_blocks)]

use std::os::fd::AsRawFd;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

unsafe extern "C" {
    fn mmap(at: *mut u8, len: usize, prot: i32, flags: i32, fd: i32, offset: i64) -> *mut u8;
    fn clock_gettime(clock: i32, time: *mut [u64; 2]) -> i32;
}
const WORDS: usize = 1 << 18;
pub const COUNTERS: usize = 256;
pub const SPANS: usize = 1024;
pub const STALLS: usize = 1 << 17;

pub static SHARED: LazyLock<&'static [AtomicU64]> = LazyLock::new(|| {
    let Ok(path) = std::env::var("TRIAL_FILE") else {
        return Vec::from_iter((0..WORDS).map(|_| AtomicU64::new(0))).leak();
    };
    let file = std::fs::File::options().read(true).write(true).create(true).open(path).unwrap();
    file.set_len(WORDS as u64 * 8).unwrap();
    unsafe {
        let at = mmap(std::ptr::null_mut(), WORDS * 8, 3, 0x8001, file.as_raw_fd(), 0);
        std::slice::from_raw_parts(at.cast(), WORDS)
    }
});

pub fn nanos() -> u64 {
    let mut time = [0; 2];
    unsafe { clock_gettime(7, &mut time) };
    time[0] * 1_000_000_000 + time[1]
}

/// A switch's value, which is stored plus one.
pub fn knob(name: char, default: u64) -> u64 {
    SHARED[name as usize].load(Relaxed).checked_sub(1).unwrap_or(default)
}

pub fn on(name: char) -> bool {
    knob(name, 1) > 0
}

pub fn count(counter: usize, amount: u64) {
    SHARED[COUNTERS + counter].fetch_add(amount, Relaxed);
}

fn stall_word(nanos: u64) -> &'static AtomicU64 {
    &SHARED[STALLS + (nanos / 1_000_000) as usize % STALLS]
}

/// A thread has had no core for this long.
pub fn stalled(took: u64) {
    let now = nanos();
    for at in (now - took - 500_000..now + took.min(20_000_000) + 2_000_000).step_by(500_000) {
        stall_word(at).store(at / 1_000_000, Relaxed);
    }
}

pub fn was_stalled(at: u64) -> bool {
    stall_word(at).load(Relaxed) == at / 1_000_000
}

/// Times a step that returns whether it did anything.
pub fn timed(kind: usize, step: impl FnOnce() -> bool) -> bool {
    if knob('T', 0) == 0 {
        return step();
    }
    let began = nanos();
    let any = step();
    let took = nanos() - began;
    if any && took < 1_000_000 {
        for (place, amount) in [1, took, took * took / 1000].into_iter().enumerate() {
            SHARED[SPANS + kind * 16 + place].fetch_add(amount, Relaxed);
        }
    }
    any
}
