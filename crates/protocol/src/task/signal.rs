//! Waiting for shared state to change.

use std::cell::{Cell, RefCell};
use std::future::poll_fn;
use std::task::{Poll, Waker};

#[derive(Default)]
pub struct Signal {
    count: Cell<u64>,
    waiters: RefCell<Vec<Waker>>,
}

impl Signal {
    pub fn notify(&self) {
        self.count.set(self.count.get() + 1);
        self.waiters.borrow_mut().drain(..).for_each(Waker::wake);
    }

    /// Waits for the first notification after this call.
    pub fn next(&self) -> impl Future<Output = ()> {
        let seen = self.count.get();
        self.until(move || self.count.get() != seen)
    }

    /// Waits for a condition, looking now and after each notification.
    pub fn until(&self, mut met: impl FnMut() -> bool) -> impl Future<Output = ()> {
        poll_fn(move |context| {
            if met() {
                return Poll::Ready(());
            }
            let mut waiters = self.waiters.borrow_mut();
            if !waiters.iter().any(|waiter| waiter.will_wake(context.waker())) {
                waiters.push(context.waker().clone());
            }
            Poll::Pending
        })
    }
}
