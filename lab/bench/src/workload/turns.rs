//! Bulk writing that moves from one disk to the next, on top of their ordinary requests.

use fastrand::Rng;

use super::arrivals::exponential;

pub const TURN_SECONDS: f64 = 0.5;
pub const BULK_BLOCK_BYTES: u64 = 1 << 20;
/// The 4 KiB writes that a disk adds during its turn, to show whether they wait for its own bulk.
pub const SMALL_WRITES_PER_SECOND_IN_TURN: f64 = 2000.0;

/// When one disk writes in bulk, and how fast.
#[derive(Clone, Copy, Debug)]
pub struct Turns {
    /// It has the turn at this place in each round.
    pub place: usize,
    pub disks: usize,
    pub bytes_per_second: f64,
}

impl Turns {
    pub fn contains(&self, seconds: f64) -> bool {
        (seconds / TURN_SECONDS) as usize % self.disks == self.place
    }

    /// The time at which the disk has spent `own_seconds` in its turns.
    fn after(&self, own_seconds: f64) -> f64 {
        let rounds = (own_seconds / TURN_SECONDS).floor();
        own_seconds + (rounds * (self.disks - 1) as f64 + self.place as f64) * TURN_SECONDS
    }
}

/// The writes that a disk adds in its turns: a Poisson process that stands still between them.
pub struct TurnArrivals {
    rng: Rng,
    turns: Turns,
    own_seconds: f64,
}

impl TurnArrivals {
    pub fn new(rng: Rng, turns: Turns) -> Self {
        Self { rng, turns, own_seconds: 0.0 }
    }

    /// When the next write is due, and whether it is a bulk one.
    pub fn next(&mut self) -> (f64, bool) {
        let bulk_per_second = self.turns.bytes_per_second / BULK_BLOCK_BYTES as f64;
        let per_second = bulk_per_second + SMALL_WRITES_PER_SECOND_IN_TURN;
        self.own_seconds += exponential(&mut self.rng, 1.0 / per_second);
        (self.turns.after(self.own_seconds), self.rng.f64() * per_second < bulk_per_second)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_writes_at_the_given_rate_in_its_turns_and_never_between_them() {
        let turns = Turns { place: 1, disks: 3, bytes_per_second: 1e9 };
        let mut arrivals = TurnArrivals::new(Rng::with_seed(1), turns);
        let all: Vec<_> = (0..).map(|_| arrivals.next()).take_while(|it| it.0 < 60.0).collect();
        assert!(
            all.iter().all(|(due, _)| turns.contains(*due) && (0.5..1.0).contains(&(due % 1.5)))
        );
        let per_second = |bulk| all.iter().filter(|it| it.1 == bulk).count() as f64 / 20.0;
        assert!((per_second(true) * BULK_BLOCK_BYTES as f64 / 1e9 - 1.0).abs() < 0.03);
        assert!((per_second(false) / 2000.0 - 1.0).abs() < 0.03);
    }
}
