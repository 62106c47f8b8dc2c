//! A bound on work in flight. Whoever finds it full waits, and is served in order of arrival.

use std::rc::Rc;

use futures_intrusive::sync::{LocalSemaphore, LocalSemaphoreReleaser};

/// Clones share one window.
#[derive(Clone)]
pub struct Window {
    free: Rc<LocalSemaphore>,
    size: u64,
}

/// A part of a window. Dropping it frees that part. It can outlive the task that took it, as the
/// work that it stands for can.
pub struct Room {
    free: Rc<LocalSemaphore>,
    amount: usize,
}

impl Window {
    pub fn new(size: u64) -> Self {
        Self { free: Rc::new(LocalSemaphore::new(true, size as usize)), size }
    }

    /// Waits for room. Work that is larger than the window takes all of it.
    pub async fn take(&self, amount: u64) -> Room {
        self.keep(self.free.acquire(amount.min(self.size) as usize).await)
    }

    /// Takes room if there is some, and nobody is waiting for it.
    pub fn try_take(&self, amount: u64) -> Option<Room> {
        self.free.try_acquire(amount.min(self.size) as usize).map(|taken| self.keep(taken))
    }

    fn keep(&self, mut taken: LocalSemaphoreReleaser<'_>) -> Room {
        Room { free: self.free.clone(), amount: taken.disarm() }
    }
}

impl Drop for Room {
    fn drop(&mut self) {
        self.free.release(self.amount);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn small_work_does_not_overtake_large_work_that_waits_for_the_whole_window() {
        let window = Window::new(10);
        let first = window.try_take(4);
        let mut large = Box::pin(window.take(100));
        assert!(large.as_mut().now_or_never().is_none());
        assert!(window.try_take(1).is_none());
        drop(first);
        drop(large.now_or_never().unwrap());
        assert!(window.try_take(10).is_some());
    }
}
