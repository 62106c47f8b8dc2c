//! Pauses between tries of something that keeps failing.

use std::time::Duration;

use fastrand::Rng;

const FIRST: Duration = Duration::from_millis(10);
/// The most that a guest waits on after the array has recovered.
pub const LONGEST: Duration = Duration::from_secs(1);

/// The first retry is immediate, and each later one waits twice as long as the one before.
#[derive(Default)]
pub struct Backoff {
    ceiling: Duration,
}

impl Backoff {
    /// The next pause. It is random, so that disks which failed together do not retry together.
    pub fn next(&mut self, rng: &mut Rng) -> Duration {
        let pause = self.ceiling.mul_f64(1.0 - rng.f64() / 2.0);
        self.ceiling = (self.ceiling * 2).clamp(FIRST, LONGEST);
        pause
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pauses_grow_from_nothing_to_between_half_the_longest_and_all_of_it() {
        let (mut backoff, mut rng) = (Backoff::default(), Rng::with_seed(1));
        let pauses: Vec<_> = (0..100).map(|_| backoff.next(&mut rng)).collect();
        assert_eq!(pauses[0], Duration::ZERO);
        assert!(pauses[1] <= FIRST);
        assert!(pauses[8..].iter().all(|pause| (LONGEST / 2..=LONGEST).contains(pause)));
    }
}
