//! A value that is not `Send`, and that threads may nevertheless use one after another.

#![allow(unsafe_code)]

use std::io;
use std::sync::Mutex;

/// Holds a value whose parts share `Rc`s and cells with one another, and with nothing else.
///
/// An `Rc` is not `Send` because a clone that stayed behind would race with the one that left. Here all
/// the clones move together, and the mutex orders one thread's use before the next one's. None can
/// stay behind:
///
/// - The closures that make and use the value are `Send`. So they bring no `Rc` in, and have captured
///   no place that could hold one.
/// - What they return is `Send`, and so is whatever a `static` or a channel to another thread holds.
/// - The only other way out is a thread-local. `clippy.toml` forbids those, and each exception says why
///   it keeps nothing of a shard's.
pub struct Movable<T>(Mutex<Option<Confined<T>>>);

struct Confined<T>(T);

// SAFETY: see `Movable`. Its one use is for a shard, which holds no lock's guard between turns, and
// nothing that the kernel ties to one thread: any thread may use an epoll, a socket, a timer, or an
// io_uring that was set up without `SINGLE_ISSUER`.
unsafe impl<T> Send for Confined<T> {}

impl<T> Movable<T> {
    pub fn empty() -> Self {
        Self(Mutex::new(None))
    }

    pub fn fill(&self, make: impl FnOnce() -> io::Result<T> + Send) -> io::Result<()> {
        make().map(|value| self.set(Some(Confined(value))))
    }

    pub fn clear(&self) {
        self.set(None);
    }

    fn set(&self, value: Option<Confined<T>>) {
        *self.0.lock().expect("a data thread has panicked") = value;
    }

    /// Returns `None` if it is empty, or another thread is using it.
    #[inline]
    pub fn try_with<R: Send>(&self, work: impl FnOnce(&mut T) -> R + Send) -> Option<R> {
        self.0.try_lock().ok()?.as_mut().map(|Confined(value)| work(value))
    }
}
