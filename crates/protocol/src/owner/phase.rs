//! How far a claim has come, and whether it takes writes.

use std::cell::Cell;

use crate::task::OnDrop;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Phase {
    #[default]
    Opening,
    /// It repairs and destages the log that it has inherited. Guests and commands still wait, until the
    /// volume knows of this epoch.
    Open,
    Serving,
    /// Finishing what is in flight. It never serves again.
    Closing,
    Ended,
}

/// A claim's phase, which never goes back, and the holds on its writes.
#[derive(Default)]
pub(super) struct Lifecycle {
    phase: Cell<Phase>,
    /// How many changes and checkpoints of a group keep new writes waiting, and may yet let them go on.
    holds: Cell<u32>,
}

impl Lifecycle {
    pub fn phase(&self) -> Phase {
        self.phase.get()
    }

    /// Does nothing if the claim is already past `phase`.
    pub fn advance_to(&self, phase: Phase) {
        self.phase.update(|old| old.max(phase));
    }

    /// Whether a new record or a write-through may begin.
    pub fn takes_writes(&self) -> bool {
        self.phase() == Phase::Serving && self.holds.get() == 0
    }

    /// Keeps new writes waiting for as long as the result lives, and then calls `released`.
    pub fn hold_writes(&self, released: impl Fn()) -> impl Sized {
        self.holds.update(|count| count + 1);
        OnDrop(move || {
            self.holds.update(|count| count - 1);
            released();
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_claim_that_has_begun_to_close_never_takes_writes_again() {
        let claim = Lifecycle::default();
        let hold = claim.hold_writes(|| {});
        claim.advance_to(Phase::Closing);
        claim.advance_to(Phase::Serving);
        drop(hold);
        assert_eq!((claim.phase(), claim.takes_writes()), (Phase::Closing, false));
    }

    #[test]
    fn writes_wait_until_the_last_hold_is_released() {
        let (claim, seen) = (Lifecycle::default(), Cell::new(None));
        claim.advance_to(Phase::Serving);
        let hold = || claim.hold_writes(|| seen.set(Some(claim.takes_writes())));
        let (first, second) = (hold(), hold());
        drop(first);
        assert_eq!(seen.get(), Some(false));
        drop(second);
        assert_eq!(seen.get(), Some(true));
    }
}
