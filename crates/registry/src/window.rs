//! How many requests a host has at etcd at once, apart from its swaps, which have queues of their own.
//!
//! Each of a host's disks asks for itself. If a whole fleet's did so at once, etcd would answer none in
//! time, and they would all ask again. So a host sends a few, and only one while answers are slow.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::{Mutex, Semaphore};
use tokio::time::{Instant, timeout};

const REQUESTS_AT_ONCE: u32 = 8;
const SLOW_ANSWER: Duration = Duration::from_millis(150);

pub(crate) struct Window {
    line: Mutex<()>,
    places: Semaphore,
    is_slow: AtomicBool,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            line: Mutex::default(),
            places: Semaphore::new(REQUESTS_AT_ONCE as usize),
            is_slow: false.into(),
        }
    }
}

impl Window {
    /// Makes a request in its turn. Returns `None`, without having begun it, if that does not come within `limit`.
    pub async fn send<T>(&self, limit: Duration, request: impl Future<Output = T>) -> Option<T> {
        let _turn = timeout(limit, self.turn()).await.ok()?;
        let sent = Instant::now();
        let answer = request.await;
        self.is_slow.store(sent.elapsed() > SLOW_ANSWER, Relaxed);
        Some(answer)
    }

    async fn turn(&self) -> impl Sized {
        // Only the first in line decides how much of the window it needs.
        let _first = self.line.lock().await;
        let places = if self.is_slow.load(Relaxed) { REQUESTS_AT_ONCE } else { 1 };
        self.places.acquire_many(places).await
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures_util::FutureExt;
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;
    use crate::link::TIMEOUT;

    #[tokio::test]
    async fn a_slow_answer_leaves_room_for_one_request() {
        let window = Window::default();
        let begun_of_many = || {
            let begun = Cell::new(0);
            let request = async || {
                begun.update(|count| count + 1);
                std::future::pending::<()>().await;
            };
            join_all((0..20).map(|_| window.send(TIMEOUT, request()))).now_or_never();
            begun.get()
        };
        assert_eq!(begun_of_many(), REQUESTS_AT_ONCE);
        window.send(TIMEOUT, async { sleep(2 * SLOW_ANSWER).await }).await;
        assert_eq!(begun_of_many(), 1);
    }
}
