//! The shapes of chance that the simulator uses.

use std::ops::Range;
use std::sync::LazyLock;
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

/// The draws that a seed stands for. Each value of `TANDEM_SEED_SHIFT` gives every seed other draws, and 0 is the default.
///
/// # Panics
///
/// If that variable is set to anything but a number.
pub fn seeded(seed: u64) -> Rng {
    static SHIFT: LazyLock<u32> = LazyLock::new(|| {
        let Some(text) = std::env::var_os("TANDEM_SEED_SHIFT") else { return 0 };
        let shift = text.to_str().and_then(|it| it.parse().ok());
        shift.expect("TANDEM_SEED_SHIFT must be a whole number below 2^32")
    });
    // Stories count their seeds up from 0, so two shifts share none.
    Rng::with_seed(seed.wrapping_add(u64::from(*SHIFT) << 32))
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
