//! How long to wait for etcd, going by how long it has lately taken.
//!
//! A call that is given up still costs etcd its work, and is then made again. A connection that is given up costs it
//! a watch and a read for each of the host's disks. So fixed limits would give a slow etcd more to do.

use std::time::Duration;

use etcd_client::Client;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::{Error, Result};

/// A limit is at least this many times the slowest recent answer.
const MARGIN: u32 = 3;
/// With the margin, this outlasts etcd's own limit for a request.
const SLOWEST_ANSWER: Duration = Duration::from_secs(3);
const HALF_LIFE: Duration = Duration::from_secs(10);
/// How long a member that is slow has to show that it is there.
const SIGN_OF_LIFE: Duration = Duration::from_millis(300);

/// The slowest recent answer, and when it came.
pub(crate) struct Patience(Mutex<(Duration, Instant)>);

impl Default for Patience {
    fn default() -> Self {
        Self(Mutex::new((Duration::ZERO, Instant::now())))
    }
}

impl Patience {
    fn slowness(&self) -> Duration {
        let (took, at) = *self.0.lock();
        took.mul_f64((-at.elapsed().div_duration_f64(HALF_LIFE)).exp2())
    }

    fn note(&self, took: Duration) {
        let took = took.min(SLOWEST_ANSWER).max(self.slowness());
        *self.0.lock() = (took, Instant::now());
    }

    /// The `usual` limit, or a longer one while etcd is slow.
    pub fn limit(&self, usual: Duration) -> Duration {
        usual.max(self.slowness() * MARGIN)
    }

    /// Waits for a `call`, and learns from how long its answer takes.
    pub async fn wait<T, E: Into<Error>>(
        &self,
        usual: Duration,
        call: impl Future<Output = std::result::Result<T, E>>,
    ) -> Result<T> {
        let began = Instant::now();
        let answer = timeout(self.limit(usual), call).await.map_err(|_| Error::timed_out())?;
        answer.map_err(Into::into).inspect(|_| self.note(began.elapsed()))
    }

    /// After a time-out: whether `member` is there and has a leader. If so, later calls wait for longer.
    /// Silence teaches nothing, so that a member which is cut off is left as soon as ever.
    pub async fn is_only_slow(&self, mut member: Client) -> bool {
        let status = self.wait(SIGN_OF_LIFE, Box::pin(member.status())).await;
        let is_there = status.is_ok_and(|it| it.leader() != 0);
        if is_there {
            self.note(self.limit(crate::link::TIMEOUT) / 2);
        }
        is_there
    }
}
