//! When to give up on the silent ones among many hosts that were asked at once.
//!
//! Hundreds of handshakes can take the caller longer than any one host needs. So the time limit grows for as long
//! as answers keep coming.

use std::cell::Cell;
use std::time::Duration;

use tokio::time::{Instant, sleep};

pub(super) struct Lull {
    began: Instant,
    limit: Cell<Duration>,
    longest: Duration,
}

impl Lull {
    pub fn new(usual: Duration, longest: Duration) -> Self {
        Self { began: Instant::now(), limit: usual.into(), longest }
    }

    pub fn note_answer(&self) {
        self.limit.update(|it| it.max(self.longest.min(self.began.elapsed() * 2)));
    }

    /// Returns once nobody has answered in the second half of the time so far.
    pub async fn wait(&self) {
        while self.began.elapsed() < self.limit.get() {
            sleep(self.limit.get().saturating_sub(self.began.elapsed())).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When the silent hosts are given up, if so many others answer at 10 ms each.
    async fn given_up_at(answers: u32) -> u128 {
        let lull = Lull::new(Duration::from_millis(1500), Duration::from_secs(5));
        let answering = async {
            for _ in 0..answers {
                sleep(Duration::from_millis(10)).await;
                lull.note_answer();
            }
            std::future::pending().await
        };
        tokio::select! { () = lull.wait() => lull.began.elapsed().as_millis(), never = answering => never }
    }

    #[tokio::test(start_paused = true)]
    async fn hosts_are_not_given_up_while_answers_keep_coming() {
        assert_eq!([given_up_at(0).await, given_up_at(20).await], [1500, 1500]);
        assert_eq!([given_up_at(200).await, given_up_at(1000).await], [4000, 5000]);
    }
}
