//! A trial's time stamps: each names the work since the last one on its thread.
#![allow(unsafe_code, missing_docs, clippy::all)]
use std::cell::Cell;
use std::os::fd::AsRawFd;
const N: usize = 1 << 21;
struct S { at: Cell<*mut [u64; 4]>, n: Cell<usize>, last: Cell<u64>, turn: Cell<usize>, began: Cell<u64>, keep: Cell<bool>, idle: Cell<u64>, idle_time: Cell<u64> }
thread_local! { static T: S = const { S { at: Cell::new(std::ptr::null_mut()), n: Cell::new(0), last: Cell::new(0), turn: Cell::new(0), began: Cell::new(0), keep: Cell::new(false), idle: Cell::new(0), idle_time: Cell::new(0) } }; }
unsafe extern "C" { fn mmap(a: usize, l: usize, p: i32, f: i32, fd: i32, o: i64) -> *mut [u64; 4]; }
pub fn open(index: usize) {
    let Ok(dir) = std::env::var("STAMPS") else { return };
    let file = std::fs::File::options().read(true).write(true).create(true).open(format!("{dir}/{}-{index}", std::process::id())).unwrap();
    file.set_len(N as u64 * 32).unwrap();
    T.with(|s| unsafe { s.at.set(mmap(0, N * 32, 3, 1, file.as_raw_fd(), 0)); s.at.get().write_bytes(0, N) });
}
#[inline(always)]
fn word(name: &str) -> u64 { let mut b = [0; 8]; b[..name.len()].copy_from_slice(name.as_bytes()); u64::from_le_bytes(b) }
#[inline(always)]
pub fn at(name: &str) { put(word(name), 0) }
#[inline(always)]
pub fn key(name: &str, key: u64) { put(word(name), key | 1 << 63) }
fn put(name: u64, key: u64) {
    T.with(|s| unsafe {
        if s.at.get().is_null() { return }
        let now = std::arch::x86_64::_rdtsc();
        let took = now.wrapping_sub(s.last.replace(now));
        if key != 0 || took > 400 {
            s.keep.set(s.keep.get() || key != 0 || took > 5000);
            *s.at.get().add(s.n.get() % N) = [now, took, name, key];
            s.n.set(s.n.get() + 1);
        }
    })
}
pub fn turn() {
    at("turn");
    T.with(|s| unsafe {
        if s.at.get().is_null() { return }
        if s.keep.replace(false) {
            *s.at.get().add(s.n.get() % N) = [s.last.get(), s.idle_time.take(), word("IDLE"), s.idle.take()];
            s.n.set(s.n.get() + 1);
        } else {
            s.n.set(s.turn.get());
            s.idle.set(s.idle.get() + 1);
            s.idle_time.set(s.idle_time.get() + s.last.get().saturating_sub(s.began.get()));
        }
        s.turn.set(s.n.get());
        s.began.set(s.last.get());
    })
}
