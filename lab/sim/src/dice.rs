//! The shapes of chance that the simulator uses.

use std::ops::Range;
use std::time::Duration;

use fastrand::Rng;

/// Microseconds.
pub const fn us(n: u64) -> Duration {
    Duration::from_micros(n)
}

/// Milliseconds.
pub const fn ms(n: u64) -> Duration {
    Duration::from_millis(n)
}

/// Seconds.
pub const fn secs(n: u64) -> Duration {
    Duration::from_secs(n)
}

/// Draws that use only integers, so that a seed means the same on every machine.
pub(crate) trait Dice {
    /// True once in `n` times, and never if `n` is zero.
    fn one_in(&mut self, n: u32) -> bool;
    /// A number whose every order of magnitude is about as likely as any other.
    fn scaled(&mut self, range: Range<u64>) -> u64;
    /// One of a list that is not empty.
    fn pick<T: Copy>(&mut self, choices: &[T]) -> T;

    /// The same as [`Dice::scaled`], for time.
    fn span(&mut self, range: Range<Duration>) -> Duration {
        let nanos = |span: Duration| span.as_nanos() as u64;
        Duration::from_nanos(self.scaled(nanos(range.start)..nanos(range.end)))
    }
}

impl Dice for Rng {
    fn one_in(&mut self, n: u32) -> bool {
        n != 0 && self.u32(..n) == 0
    }

    fn scaled(&mut self, range: Range<u64>) -> u64 {
        let bits = self.u32(range.start.max(1).ilog2()..=(range.end - 1).max(1).ilog2());
        self.u64(range.start.max(1 << bits)..range.end.min(2 << bits))
    }

    fn pick<T: Copy>(&mut self, choices: &[T]) -> T {
        choices[self.u32(..choices.len() as u32) as usize]
    }
}
