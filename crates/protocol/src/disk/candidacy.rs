//! What decides when it is this host's turn to become a disk's caretaker.

use std::cell::Cell;
use std::time::Duration;

use tandem_log::Epoch;

use crate::Time;

/// Both figures start again from zero when some host makes progress with the disk.
#[derive(Default)]
pub(super) struct Candidacy {
    /// Since when the disk has needed a caretaker, and under which claim.
    orphan_since: Cell<Option<(Option<Epoch>, Time)>>,
    /// How often this host has given up its claim as caretaker, since which epoch was opened.
    gave_way: Cell<(Epoch, u32)>,
}

impl Candidacy {
    /// Notes whether the disk is an orphan now. If so, returns how long it has been one under this claim.
    pub fn observe(&self, claim: Option<Epoch>, is_orphan: bool, now: Time) -> Option<Duration> {
        let since = self.orphan_since.get().filter(|(seen, _)| *seen == claim);
        let since = since.or(Some((claim, now))).filter(|_| is_orphan);
        self.orphan_since.set(since);
        since.map(|(_, at)| now - at)
    }

    /// How often this host has given way since `opened` was opened.
    pub fn times_given_way(&self, opened: Epoch) -> u32 {
        let (seen, times) = self.gave_way.get();
        if seen == opened { times } else { 0 }
    }

    pub fn set_times_given_way(&self, opened: Epoch, times: u32) {
        self.gave_way.set((opened, times));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_wait_starts_again_with_a_new_claim_or_after_the_disk_had_an_owner() {
        let candidacy = Candidacy::default();
        let seen = [(1, true, 10), (1, true, 13), (2, true, 14), (2, false, 15), (2, true, 16)];
        let waits = seen.map(|(claim, is_orphan, second)| {
            let now = Time::default() + Duration::from_secs(second);
            candidacy.observe(Some(Epoch(claim)), is_orphan, now).map(|it| it.as_secs())
        });
        assert_eq!(waits, [Some(0), Some(3), Some(0), None, Some(0)]);
    }

    #[test]
    fn giving_way_is_forgotten_when_an_epoch_opens() {
        let candidacy = Candidacy::default();
        candidacy.set_times_given_way(Epoch(3), 2);
        assert_eq!([3, 4].map(|it| candidacy.times_given_way(Epoch(it))), [2, 0]);
    }
}
