//! Looking for requests on a timer, instead of being woken by them.
//!
//! On one machine the sender's own system call wakes the receiver, and pays for it: 20 µs on a
//! virtual machine. No real array costs its hosts that. So while requests keep coming, this one
//! stays out of `epoll_wait`, where they would wake it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use super::Array;

/// A request may wait this long to be noticed, and so may its answer.
const NAP: Duration = Duration::from_micros(50);
const AFTER_LAST_REQUEST: Duration = Duration::from_millis(10);

/// It blocks its thread, and helps only if the runtime has no other.
pub(super) async fn between_requests(array: Arc<Array>) {
    loop {
        array.requested.notified().await;
        let until = Instant::now() + AFTER_LAST_REQUEST;
        while Instant::now() < until {
            std::thread::sleep(NAP);
            tokio::task::yield_now().await;
        }
    }
}
