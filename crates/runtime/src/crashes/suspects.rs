//! Which disks to hold back after a crash.
//!
//! A disk that causes crashes has a request at its array in each of them, but so may a busy neighbour. While
//! several disks fit, a *trial* lets half of them run and holds all other busy disks back for a moment. A crash in that
//! time clears the other half.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tandem_log::DiskId;

use super::last_words::Crash;

/// How long a disk is held back to see whether the daemon crashes without it.
const TRIAL: Duration = Duration::from_secs(20);
/// How long one is held back that alone fits the crashes. Each further crash on it doubles this.
const FIRST_HOLD: Duration = Duration::from_secs(5 * 60);
const LONGEST_HOLD: Duration = Duration::from_secs(24 * 3600);
/// A disk that has been in use for this long without a crash starts afresh.
const MEMORY: Duration = Duration::from_secs(3600);

#[derive(Default, Serialize, Deserialize)]
pub struct Suspects {
    /// The disks that were at their arrays in each of the last crashes.
    fitting: BTreeSet<DiskId>,
    /// The disks that sit out this run's trial.
    benched: BTreeSet<DiskId>,
    /// The trials take the two halves in turn.
    trials: usize,
    /// The disks that alone have fitted some crashes, and how long this run holds each back.
    culprits: Vec<(DiskId, Duration)>,
}

impl Suspects {
    /// The suspects for the run after `crash`, where `self` were those of the run that crashed.
    pub fn after(self, Crash { ran_for, disks }: &Crash) -> Self {
        let is_recent = |hold: Duration| *ran_for < hold.saturating_add(MEMORY);
        // A second culprit must not free the first.
        let (mut culprits, freed): (BTreeMap<_, _>, _) =
            self.culprits.into_iter().partition(|(_, hold)| ran_for < hold);
        let mut relapsed = freed
            .into_iter()
            .filter(|(disk, hold)| disks.contains(disk) && is_recent(*hold))
            .peekable();
        let fitting = BTreeSet::from_iter(
            self.fitting.intersection(disks).copied().filter(|_| is_recent(TRIAL)),
        );
        let mut next = Self::default();
        if relapsed.peek().is_some() {
            culprits.extend(
                relapsed.map(|(disk, hold)| (disk, hold.saturating_mul(2).min(LONGEST_HOLD))),
            );
        } else if fitting.is_empty() {
            next.fitting.clone_from(disks);
        } else if fitting.len() == 1 {
            culprits.extend(fitting.into_iter().map(|disk| (disk, FIRST_HOLD)));
        } else {
            let running =
                BTreeSet::from_iter(fitting.iter().copied().skip(self.trials % 2).step_by(2));
            // A disk that has been cleared of one culprit's crashes may be a second culprit.
            next.benched = &(disks | &self.benched) - &running;
            (next.fitting, next.trials) = (fitting, self.trials.wrapping_add(1));
        }
        Self { culprits: culprits.into_iter().collect(), ..next }
    }

    pub fn holds(&self) -> impl Iterator<Item = (DiskId, Duration)> {
        self.benched.iter().map(|disk| (*disk, TRIAL)).chain(self.culprits.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn crash(seconds: u64, disks: impl IntoIterator<Item = u64>) -> Crash {
        let disks = disks.into_iter().map(DiskId).collect();
        Crash { ran_for: Duration::from_secs(seconds), disks }
    }

    /// Every disk is busy whenever it is not held back, and a culprit then crashes the daemon within a second.
    /// Returns how many crashes come before five minutes without any, and the disks that are held back then.
    fn settle(disks: u64, culprits: &[u64]) -> (usize, Vec<u64>) {
        let mut suspects = Suspects::default();
        for crashes in 0..1000 {
            let holds =
                BTreeMap::from_iter(suspects.holds().map(|(disk, it)| (disk.0, it.as_secs())));
            let hold_of = |disk: &u64| holds.get(disk).copied().unwrap_or_default();
            let due = culprits.iter().map(hold_of).min().unwrap();
            if due >= FIRST_HOLD.as_secs() {
                return (crashes, holds.into_keys().collect());
            }
            suspects = suspects.after(&crash(due + 1, (0..disks).filter(|it| hold_of(it) <= due)));
        }
        panic!("it never settles");
    }

    #[test]
    fn a_culprit_is_found_among_disks_that_are_always_busy_and_only_it_is_held_back() {
        assert_eq!(settle(1, &[0]), (2, vec![0]));
        for (disks, most_crashes) in [(2, 4), (3, 6), (64, 14)] {
            for culprit in 0..disks {
                let (crashes, held) = settle(disks, &[culprit]);
                assert!(crashes <= most_crashes && held == [culprit], "{crashes} {held:?}");
            }
        }
    }

    #[test]
    fn several_culprits_are_all_held_back() {
        for culprits in [&[0, 1][..], &[2, 4], &[1, 5, 6]] {
            assert_eq!(settle(8, culprits).1, culprits);
        }
    }

    #[test]
    fn crashes_hold_nothing_back_if_they_share_no_disk_or_are_hours_apart() {
        let holds =
            |second| Suspects::default().after(&crash(1, [1])).after(&second).holds().count();
        assert_eq!(
            [crash(1, [2]), crash(1, []), crash(7200, [1]), crash(1, [1])].map(holds),
            [0, 0, 0, 1]
        );
    }

    #[test]
    fn each_crash_after_a_hold_doubles_it() {
        let mut suspects = Suspects::default().after(&crash(1, [1]));
        for (ran_minutes, hold_minutes) in
            [(0, 5), (5, 10), (10, 20), (20, 40), (40, 80), (80, 160)]
        {
            suspects = suspects.after(&crash(60 * ran_minutes + 1, [1]));
            assert!(suspects.holds().eq([(DiskId(1), Duration::from_secs(60 * hold_minutes))]));
        }
    }
}
