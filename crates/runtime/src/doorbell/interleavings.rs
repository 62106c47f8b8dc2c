//! Every hand-off between threads leaves its work somewhere, and then rings a doorbell. Here loom
//! tries every interleaving of that, and every stale value that a relaxed load may return.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use loom::sync::atomic::{AtomicU8, fence};
use loom::sync::{Condvar, Mutex};

#[path = "state.rs"]
#[allow(clippy::duplicate_mod, reason = "the same code, on loom's atomics")]
#[allow(dead_code, reason = "nothing relies on the answer of `is_asleep`")]
mod state;

const SENDERS: u8 = 2;

struct Shared {
    bell: state::State,
    /// As weak as any hand-off: the bulk queue announces a job by a relaxed store.
    work: AtomicU8,
    eventfd: (Mutex<bool>, Condvar),
}

impl Shared {
    fn send(&self) {
        self.work.fetch_add(1, Relaxed);
        if self.bell.ring() {
            *self.eventfd.0.lock().unwrap() = true;
            self.eventfd.1.notify_one();
        }
    }

    fn has_all_work(&self) -> bool {
        self.work.load(Relaxed) == SENDERS
    }

    fn sleep_unless_rung(&self) {
        if self.bell.prepare_to_sleep() {
            let mut is_set = self.eventfd.0.lock().unwrap();
            while !std::mem::take(&mut *is_set) {
                is_set = self.eventfd.1.wait(is_set).unwrap();
            }
            self.bell.reset();
        }
    }
}

/// A loop that sleeps with work left is a deadlock, which fails the model.
fn model(turn: fn(&Shared) -> bool) {
    loom::model(move || {
        let (bell, work, eventfd) = (state::State::awake(), AtomicU8::new(0), Default::default());
        let shared = Arc::new(Shared { bell, work, eventfd });
        for _ in 0..SENDERS {
            let shared = shared.clone();
            loom::thread::spawn(move || shared.send());
        }
        while !turn(&shared) {
            shared.sleep_unless_rung();
        }
    });
}

#[test]
fn a_loop_never_sleeps_while_work_waits_for_it() {
    model(Shared::has_all_work);
}

#[test]
#[should_panic(expected = "deadlock")]
fn a_loop_that_looks_for_work_before_it_resets_the_bell_would() {
    model(|shared| {
        let has_all_work = shared.has_all_work();
        shared.bell.reset();
        has_all_work
    });
}
