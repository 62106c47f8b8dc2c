//! A small deterministic executor.
//!
//! The write path is plain function calls. Everything with several steps (takeover, destage,
//! repair) is an `async fn`, so that it reads from top to bottom. Tasks run one poll at a time,
//! which lets the driver put a guest's write between any two of them.

mod clock;
mod signal;
mod window;

use std::cell::{Cell, RefCell};
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::rc::Rc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, PoisonError};
use std::task::{Context, Poll, Wake, Waker};

use futures_util::future::LocalBoxFuture;
use slab::Slab;

pub use self::clock::{Alarm, Clock};
pub use self::signal::Signal;
pub use self::window::{Room, Window};
use crate::Urgency;

/// However busy the guests are, background tasks get one poll in this many. So do large requests.
const BACKGROUND_SHARE: u32 = 4;
/// How much data a task copies or verifies in one poll. That takes a few microseconds.
const STEP_BYTES: u64 = 64 << 10;

/// Tasks that are cancelled together.
#[derive(Clone, Default)]
pub struct Scope {
    cancelled: Rc<Cell<bool>>,
}

#[derive(Default)]
pub struct Tasks {
    tasks: RefCell<Slab<Task>>,
    ready: Arc<Ready>,
    polls: Cell<u32>,
}

struct Task {
    /// Out while it is being polled.
    future: Option<LocalBoxFuture<'static, ()>>,
    bell: Arc<Bell>,
    scope: Scope,
}

/// A queue for each urgency. The mutex is never contended: wakers must be `Sync`.
#[derive(Default)]
struct Ready(Mutex<[VecDeque<usize>; 3]>);

impl Ready {
    fn queues(&self) -> MutexGuard<'_, [VecDeque<usize>; 3]> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct Bell {
    key: usize,
    urgency: Urgency,
    /// Set while the task is queued, and for good once it has ended.
    muted: AtomicBool,
    ready: Arc<Ready>,
}

impl Wake for Bell {
    fn wake(self: Arc<Self>) {
        if !self.muted.swap(true, Relaxed) {
            self.ready.queues()[self.urgency as usize].push_back(self.key);
        }
    }
}

impl Tasks {
    pub fn spawn(&self, scope: &Scope, urgency: Urgency, task: impl Future<Output = ()> + 'static) {
        let mut tasks = self.tasks.borrow_mut();
        let (key, ready) = (tasks.vacant_key(), self.ready.clone());
        let bell = Arc::new(Bell { key, urgency, muted: false.into(), ready });
        bell.clone().wake();
        tasks.insert(Task { future: Some(Box::pin(task)), bell, scope: scope.clone() });
    }

    /// None of the scope's tasks is polled again. One that is running goes on to its next wait.
    pub fn cancel(&self, scope: &Scope) {
        scope.cancelled.set(true);
        for (_, task) in self.tasks.borrow().iter().filter(|(_, task)| task.scope.cancelled.get()) {
            task.bell.clone().wake();
        }
    }

    /// Polls one task. Returns whether more are ready.
    pub fn run_one(&self) -> bool {
        self.polls.set(self.polls.get().wrapping_add(1));
        let order = match self.polls.get() % BACKGROUND_SHARE {
            0 => [Urgency::Background, Urgency::Guest, Urgency::GuestBulk],
            2 => [Urgency::GuestBulk, Urgency::Guest, Urgency::Background],
            _ => [Urgency::Guest, Urgency::GuestBulk, Urgency::Background],
        };
        let next = {
            let mut queues = self.ready.queues();
            order.into_iter().find_map(|urgency| queues[urgency as usize].pop_front())
        };
        let Some(key) = next else { return false };
        self.poll(key);
        self.ready.queues().iter().any(|queue| !queue.is_empty())
    }

    /// Polls one task of this urgency. Returns whether there was one.
    pub fn run_only(&self, urgency: Urgency) -> bool {
        let next = self.ready.queues()[urgency as usize].pop_front();
        next.map(|key| self.poll(key)).is_some()
    }

    fn poll(&self, key: usize) {
        // A task that woke itself in its last poll leaves its key in the queue.
        let taken = self.tasks.borrow_mut().get_mut(key).and_then(|task| {
            Some((task.future.take()?, task.bell.clone(), task.scope.cancelled.get()))
        });
        let Some((mut future, bell, cancelled)) = taken else { return };
        bell.muted.store(false, Relaxed);
        let waker = Waker::from(bell);
        if cancelled || future.as_mut().poll(&mut Context::from_waker(&waker)).is_ready() {
            self.tasks.borrow_mut().remove(key).bell.muted.store(true, Relaxed);
        } else {
            self.tasks.borrow_mut()[key].future = Some(future);
        }
    }

    /// Drops every task, and with them their references to the host.
    pub fn clear(&self) {
        drop(self.tasks.take());
    }
}

/// Runs `work`, unless `stop` comes first.
pub async fn unless<T>(stop: impl Future, work: impl Future<Output = T>) -> Option<T> {
    let (mut stop, mut work) = (pin!(stop), pin!(work));
    poll_fn(|context| match stop.as_mut().poll(context) {
        Poll::Ready(_) => Poll::Ready(None),
        Poll::Pending => work.as_mut().poll(context).map(Some),
    })
    .await
}

/// Waits for whichever comes first.
pub async fn either(one: impl Future, other: impl Future) {
    unless(one, other).await;
}

/// Lets everything else that is ready have its turn.
pub async fn yield_now() {
    let mut rested = false;
    poll_fn(|context| {
        if std::mem::replace(&mut rested, true) {
            return Poll::Ready(());
        }
        context.waker().wake_by_ref();
        Poll::Pending
    })
    .await;
}

/// Cuts a task's work on data into steps, so that a guest's small request can go between any two.
#[derive(Default)]
pub struct Steps {
    bytes: u64,
}

impl Steps {
    /// Yields first if work on this much more data would make the step too long. Handling even the
    /// smallest piece costs about as much as a block does.
    pub async fn make_room_for(&mut self, bytes: u64) {
        let bytes = bytes.max(tandem_log::record::BLOCK_BYTES);
        if self.bytes > 0 && self.bytes + bytes > STEP_BYTES {
            self.bytes = 0;
            yield_now().await;
        }
        self.bytes += bytes;
    }
}

/// Runs a closure when it is dropped, so that a cancelled task cleans up too.
pub struct OnDrop<F: FnMut()>(pub F);

impl<F: FnMut()> Drop for OnDrop<F> {
    fn drop(&mut self) {
        (self.0)();
    }
}
