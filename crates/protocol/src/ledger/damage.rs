//! Where in a disk's log this host has found its own records damaged.

use std::ops::Range;

use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tandem_log::Seq;

/// More are merged, so that they need no room of their own in the ledger.
const MOST_RANGES: usize = 4;

/// Log positions that include every damaged record that is still needed. They may include others.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Damage(Vec<Range<Seq>>);

impl Damage {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn ranges(&self) -> &[Range<Seq>] {
        &self.0
    }

    pub fn with(&self, more: &[Range<Seq>]) -> Self {
        let all = self.0.iter().chain(more).filter(|it| !it.is_empty()).cloned();
        let mut ranges = Vec::from_iter(RangeSet::from_iter(all));
        while ranges.len() > MOST_RANGES {
            let closest = (1..ranges.len()).min_by_key(|at| ranges[*at].start - ranges[at - 1].end);
            let at = closest.expect("there are several");
            ranges[at - 1].end = ranges.remove(at).end;
        }
        Self(ranges)
    }

    pub fn above(&self, watermark: Seq) -> Self {
        Self(self.0.iter().filter(|it| it.end > watermark).cloned().collect())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_closest_ranges_are_merged_and_only_destaged_ones_are_dropped() {
        let found = [0, 100, 110, 300, 400].map(|start| Seq(start)..Seq(start + 5));
        let damage = Damage::default().with(&found).above(Seq(114));
        assert_eq!(damage.ranges(), [Seq(100)..Seq(115), found[3].clone(), found[4].clone()]);
    }
}
