//! The time that the driver last gave, and the tasks that wait for a later one.

use std::cell::{Cell, RefCell};
use std::collections::BTreeMap;
use std::future::poll_fn;
use std::rc::Rc;
use std::task::{Poll, Waker};
use std::time::Duration;

use futures_util::FutureExt;

use super::{OnDrop, unless};
use crate::Time;

#[derive(Default)]
pub struct Clock {
    now: Cell<Time>,
    timers: RefCell<BTreeMap<(Time, u64), Waker>>,
    next_timer: Cell<u64>,
}

impl Clock {
    pub fn now(&self) -> Time {
        self.now.get()
    }

    pub fn set(&self, now: Time) {
        self.now.set(now.max(self.now()));
    }

    pub fn deadline(&self) -> Option<Time> {
        self.timers.borrow().first_key_value().map(|((at, _), _)| *at)
    }

    pub fn wake_due(&self) {
        let mut timers = self.timers.borrow_mut();
        while let Some(timer) = timers.first_entry().filter(|timer| timer.key().0 <= self.now()) {
            timer.remove().wake();
        }
    }

    fn new_timer(&self) -> u64 {
        self.next_timer.replace(self.next_timer.get() + 1)
    }

    pub async fn sleep_until(&self, at: Time) {
        let key = (at, self.new_timer());
        let _cancel = OnDrop(|| drop(self.timers.borrow_mut().remove(&key)));
        poll_fn(|context| {
            if self.now() >= at {
                return Poll::Ready(());
            }
            self.timers.borrow_mut().insert(key, context.waker().clone());
            Poll::Pending
        })
        .await;
    }

    pub fn sleep(&self, span: Duration) -> impl Future<Output = ()> {
        self.sleep_until(self.now() + span)
    }

    /// Sleeps to the next multiple of `period`, so that an idle host's timers share one wake-up.
    pub fn tick(&self, period: Duration) -> impl Future<Output = ()> {
        self.sleep_until(Time((self.now().0 + 1).next_multiple_of(period.as_nanos() as u64)))
    }

    /// Gives `work` some time. A result that is ready wins, even if the time is up as well.
    pub async fn within<T>(&self, span: Duration, work: impl Future<Output = T>) -> Option<T> {
        let mut work = std::pin::pin!(work);
        unless(self.sleep(span), &mut work).await.or_else(|| work.now_or_never())
    }
}

/// A timer that others can move without waking the task that waits for it. Every write sets one,
/// and nearly every write clears it again.
pub struct Alarm {
    clock: Rc<Clock>,
    timer: u64,
    at: Cell<Option<Time>>,
    waiter: RefCell<Waker>,
}

impl Alarm {
    pub fn new(clock: &Rc<Clock>) -> Self {
        let (timer, waiter) = (clock.new_timer(), Waker::noop().clone().into());
        Self { clock: clock.clone(), timer, at: Cell::default(), waiter }
    }

    /// Makes it ring at `at`, unless it will ring before.
    pub fn set(&self, at: Time) {
        if self.at.get().is_none_or(|set| at < set) {
            self.clear();
            self.at.set(Some(at));
            self.clock.timers.borrow_mut().insert((at, self.timer), self.waiter.borrow().clone());
        }
    }

    pub fn clear(&self) {
        if let Some(at) = self.at.take() {
            self.clock.timers.borrow_mut().remove(&(at, self.timer));
        }
    }

    pub fn rung(&self) -> impl Future<Output = ()> {
        poll_fn(|context| {
            self.waiter.borrow_mut().clone_from(context.waker());
            let Some(at) = self.at.get() else { return Poll::Pending };
            self.clear();
            if at <= self.clock.now() {
                return Poll::Ready(());
            }
            self.set(at);
            Poll::Pending
        })
    }
}
