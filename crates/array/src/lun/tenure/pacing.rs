//! Keeping the search for holes from taking over a target.
//!
//! tgt answers GET LBA STATUS by walking every extent up to the end of its file, in the one thread that serves
//! all of its sessions. So those commands go one at a time, and each is followed by a rest that grows with its cost.

use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

/// A rest is at least so many times as long as its command, which leaves others four fifths of the target's time.
const LEAST_REST_FACTOR: f64 = 4.0;
/// Guests notice a slow command, so the factor is its time in these units if that is more: 40 s after one of 1 s.
const REST_FACTOR_UNIT: Duration = Duration::from_millis(25);

/// When the next command may be sent. It is locked during one.
pub(super) struct Pacing(Mutex<Instant>);

impl Pacing {
    pub(super) fn new() -> Self {
        Self(Mutex::new(Instant::now()))
    }

    /// Runs a command in its turn. Returns `None`, without waiting out a rest, if that comes after `latest`.
    pub(super) async fn run<T>(
        &self,
        latest: Instant,
        command: impl Future<Output = T>,
    ) -> Option<T> {
        let mut next = self.0.lock().await;
        if Instant::now().max(*next) > latest {
            return None;
        }
        sleep_until(*next).await;
        let began = Instant::now();
        let answer = command.await;
        *next = Instant::now() + rest_after(began.elapsed());
        Some(answer)
    }
}

fn rest_after(took: Duration) -> Duration {
    took.mul_f64(took.div_duration_f64(REST_FACTOR_UNIT).max(LEAST_REST_FACTOR))
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use tokio::time::sleep;

    use super::*;

    #[tokio::test]
    async fn commands_that_come_together_go_one_at_a_time_with_rests() {
        let (pacing, latest) = (Pacing::new(), Instant::now() + Duration::from_secs(86_400));
        let command = async || {
            let began = Instant::now();
            sleep(Duration::from_millis(2)).await;
            began..Instant::now()
        };
        let spans = join_all([(); 3].map(|()| pacing.run(latest, command()))).await;
        let spans = Vec::from_iter(spans.into_iter().map(Option::unwrap));
        assert!(
            spans.windows(2).all(|it| it[1].start >= it[0].end + 4 * (it[0].end - it[0].start))
        );
    }

    #[tokio::test]
    async fn after_a_slow_answer_a_search_gives_up_at_once() {
        let rest = rest_after(Duration::from_secs(1));
        assert_eq!(rest.as_secs_f64().round(), 40.0);
        let pacing = Pacing(Mutex::new(Instant::now() + rest));
        assert_eq!(pacing.run(Instant::now() + Duration::from_secs(1), async {}).await, None);
    }
}
