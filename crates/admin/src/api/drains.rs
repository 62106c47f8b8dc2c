//! Commands that wait for the array: drains, detaches and `checkpoint --to-array`.
//!
//! Only so many may keep a connection, since other requests need some too. A further one goes on without
//! its connection, and its caller comes back for the answer. So no stalled volume holds up another's commands.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, Weak};
use std::time::Duration;

use tandem_log::DiskId;
use tokio::sync::{Semaphore, SemaphorePermit, watch};
use tokio::time::sleep;

use super::routes::Answer;
use super::{Problem, Sockets, TOO_MANY_DRAINS};

/// A command is abandoned if its caller has not come back for this long.
const KEPT_FOR: Duration = Duration::from_secs(15);

type Outcome = Answer<Option<Sockets>>;
/// The command runs for as long as this exists.
type Pending = watch::Receiver<Option<Outcome>>;
/// The number is the caller's, and the same in each of its requests.
type Key = (DiskId, u64);

pub(super) struct Drains {
    places: Semaphore,
    running: Mutex<BTreeMap<Key, Weak<Pending>>>,
}

impl Drains {
    pub fn new(places: usize) -> Self {
        Self { places: Semaphore::new(places), running: Mutex::default() }
    }

    /// The right to keep a connection.
    pub fn place(&self) -> Answer<SemaphorePermit<'_>> {
        self.places.try_acquire().map_err(|_| Problem::unavailable(TOO_MANY_DRAINS))
    }

    /// Begins `work` unless it has been begun, and waits for it if there is a place.
    pub async fn join(
        &self,
        key: Key,
        work: impl Future<Output = Outcome> + Send + 'static,
    ) -> Outcome {
        let pending = self.begin(key, work);
        let mut outcome = Pending::clone(&pending);
        let place = outcome.borrow().is_none().then(|| self.place()).transpose();
        let _place = place.inspect_err(|_| {
            let kept = pending.clone();
            tokio::spawn(async move {
                sleep(KEPT_FOR).await;
                drop(kept);
            });
        })?;
        let outcome =
            outcome.wait_for(Option::is_some).await.map_err(Problem::unavailable)?.clone();
        // After a refusal, the same caller's next request is a new try.
        self.running().remove(&key);
        outcome.expect("it has ended")
    }

    fn begin(
        &self,
        key: Key,
        work: impl Future<Output = Outcome> + Send + 'static,
    ) -> Arc<Pending> {
        let mut running = self.running();
        running.retain(|_, it| it.strong_count() > 0);
        running.get(&key).and_then(Weak::upgrade).unwrap_or_else(|| {
            let (sender, pending) = watch::channel(None);
            tokio::spawn(async move {
                tokio::select! {
                    outcome = work => drop(sender.send(Some(outcome))),
                    () = sender.closed() => {}
                }
            });
            let pending = Arc::new(pending);
            running.insert(key, Arc::downgrade(&pending));
            pending
        })
    }

    fn running(&self) -> MutexGuard<'_, BTreeMap<Key, Weak<Pending>>> {
        self.running.lock().expect("a panic ends the daemon")
    }
}
