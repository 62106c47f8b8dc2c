//! The named checks, and what they found.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

/// The first few failures of a check tell the story. The rest are only counted.
const EXAMPLES: usize = 5;

/// One promise, as it looks from outside. `docs/promises.md` has the full wording.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Check {
    /// Promise 1: reading back after a fault finds every acknowledged write.
    NothingAcknowledgedIsLost,
    /// Promise 2: a read returns the latest acknowledged write, or one that is under way.
    ReadsAreLatest,
    /// Promise 2: what one read has seen, no later read takes back.
    ReadsNeverGoBack,
    /// Promise 2: a read returns whole sectors that were written at that address.
    ReadsAreIntact,
    /// Promise 3: no read or write sent after its attachment has moved succeeds.
    StaleOwnerNeverAnswers,
    /// Promise 3: a stale owner that wakes leaves the array as it is.
    StaleOwnerNeverDestages,
    /// Promise 4: what an owner acknowledged with no mirror outlives that owner.
    NothingIsAcknowledgedUnprotected,
    /// Promise 5: once failures stop, the array comes to hold every write without being asked.
    EverythingDrains,
    /// After `drain`, the array holds all that was written before it.
    DrainIsABarrier,
    /// A request fails only if its attachment has moved or every copy is damaged.
    FaultsOnlyDelay,
    /// No request waits for ever.
    EveryRequestIsAnswered,
}

impl fmt::Display for Check {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(f)
    }
}

/// How one check fared.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tally {
    /// Requests that it judged.
    pub judged: u64,
    /// Those that failed it.
    pub failed: u64,
    /// The first failures.
    pub examples: Vec<String>,
}

/// What a history showed.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Verdict {
    /// Requests of every kind.
    pub requests: u64,
    /// Writes, trims and write-zeroes that were acknowledged.
    pub writes_acknowledged: u64,
    /// Those that ended in any other way, and so may or may not have landed.
    pub writes_in_doubt: u64,
    /// Sectors read and judged.
    pub sectors_read: u64,
    /// Every check that had something to judge.
    pub checks: BTreeMap<Check, Tally>,
}

impl Verdict {
    /// Whether every promise held.
    pub fn is_clean(&self) -> bool {
        self.failed().next().is_none()
    }

    /// The checks that failed.
    pub fn failed(&self) -> impl Iterator<Item = Check> {
        self.checks.iter().filter(|(_, tally)| tally.failed > 0).map(|(check, _)| *check)
    }

    pub(super) fn count(&mut self, check: Check, failure: Option<String>) {
        let tally = self.checks.entry(check).or_default();
        tally.judged += 1;
        if let Some(failure) = failure {
            tally.failed += 1;
            if tally.examples.len() < EXAMPLES {
                tally.examples.push(failure);
            }
        }
    }
}

impl fmt::Display for Verdict {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            f,
            "{} requests checked: {} writes acknowledged, {} in doubt, {} sectors read",
            self.requests, self.writes_acknowledged, self.writes_in_doubt, self.sectors_read
        )?;
        writeln!(f, "{:<38}{:>12}{:>8}", "CHECK", "JUDGED", "FAILED")?;
        for (check, tally) in &self.checks {
            writeln!(f, "{:<38}{:>12}{:>8}", check.to_string(), tally.judged, tally.failed)?;
            for example in &tally.examples {
                writeln!(f, "    {example}")?;
            }
        }
        Ok(())
    }
}
