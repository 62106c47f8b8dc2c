//! Making calls into Ceph that block, with no thread for an image that is idle.

use std::sync::LazyLock;
use std::time::Duration;

use tokio::runtime::{Builder, Runtime};
use tokio::sync::Semaphore;
use tokio::time::timeout;

use super::fault::Fault;

/// A call that takes longer than this is waiting for Ceph, and no longer keeps the next one back.
const QUICK: Duration = Duration::from_millis(20);

/// Only its pool of threads is used. It is never dropped, since that would wait for calls which block for as
/// long as Ceph is away.
static POOL: LazyLock<Runtime> = LazyLock::new(|| {
    let mut builder = Builder::new_current_thread();
    builder.thread_name("rbd").max_blocking_threads(1 << 16);
    builder.thread_keep_alive(Duration::from_secs(1)).build().expect("it opens nothing")
});

/// Runs a call that usually returns at once. A burst of them shares a few threads.
pub(super) async fn quickly<T: Send + 'static>(work: impl FnOnce() -> T + Send + 'static) -> T {
    static TURNS: Semaphore = Semaphore::const_new(4);
    let turn = TURNS.acquire().await;
    let mut call = POOL.spawn_blocking(work);
    let early = timeout(QUICK, &mut call).await;
    drop(turn);
    match early {
        Ok(result) => result,
        Err(_) => call.await,
    }
    .expect("the call does not panic")
}

/// Runs calls that block for as long as Ceph is away. A runtime's own pool would wait for them at its end.
pub(super) async fn on_own_thread<T: Send + 'static>(
    work: impl FnOnce() -> Result<T, Fault> + Send + 'static,
) -> Result<T, Fault> {
    let (done, result) = tokio::sync::oneshot::channel();
    spawn(move || drop(done.send(work())))?;
    result.await.expect("the thread always answers")
}

pub(super) fn spawn(work: impl FnOnce() + Send + 'static) -> Result<(), Fault> {
    let thread = std::thread::Builder::new().name("rbd".into()).spawn(work);
    thread.map(drop).map_err(|error| Fault::Unusable(format!("cannot start a thread: {error}")))
}
