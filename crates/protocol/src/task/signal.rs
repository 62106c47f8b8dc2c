//! Waiting for shared state to change.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Poll, Waker};

use slab::Slab;

#[derive(Default)]
pub struct Signal {
    count: Cell<u64>,
    /// Those who have waited since the last notification.
    waiters: RefCell<Slab<Waker>>,
}

/// A place among the waiters, which is given up when the wait is.
struct Place<'a> {
    signal: &'a Signal,
    /// The signal's count when the place was taken, and its key until that count changes.
    taken: Option<(u64, usize)>,
}

impl Place<'_> {
    fn take(&mut self, waker: &Waker) {
        self.leave();
        let key = self.signal.waiters.borrow_mut().insert(waker.clone());
        self.taken = Some((self.signal.count.get(), key));
    }

    fn leave(&mut self) {
        if let Some((count, key)) = self.taken.take()
            && count == self.signal.count.get()
        {
            self.signal.waiters.borrow_mut().remove(key);
        }
    }
}

impl Drop for Place<'_> {
    fn drop(&mut self) {
        self.leave();
    }
}

impl Signal {
    pub fn notify(&self) {
        self.count.set(self.count.get() + 1);
        self.waiters.borrow_mut().drain().for_each(Waker::wake);
    }

    /// Waits for the first notification after this call.
    pub fn next(&self) -> impl Future<Output = ()> {
        let seen = self.count.get();
        self.until(move || self.count.get() != seen)
    }

    /// Waits for a condition, looking now and after each notification.
    pub fn until(&self, mut met: impl FnMut() -> bool) -> impl Future<Output = ()> {
        let mut place = Place { signal: self, taken: None };
        poll_fn(move |context| {
            if met() {
                return Poll::Ready(());
            }
            place.take(context.waker());
            Poll::Pending
        })
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;
    use crate::Urgency;
    use crate::task::{Scope, Tasks, unless, yield_now};

    #[test]
    fn a_wait_that_is_given_up_leaves_nothing_behind() {
        let (tasks, signal) = (Tasks::default(), Rc::new(Signal::default()));
        for _ in 0..100 {
            let signal = signal.clone();
            tasks.spawn(&Scope::default(), Urgency::Guest, async move {
                unless(signal.next(), yield_now()).await;
            });
        }
        while tasks.run_one() {}
        assert!(signal.waiters.borrow().is_empty());
    }

    #[test]
    fn giving_up_after_a_notification_leaves_later_waiters_in_place() {
        let signal = Signal::default();
        let place = || {
            let mut place = Place { signal: &signal, taken: None };
            place.take(Waker::noop());
            place
        };
        let early = place();
        signal.notify();
        let _late = place();
        drop(early);
        assert_eq!(signal.waiters.borrow().len(), 1);
    }
}
