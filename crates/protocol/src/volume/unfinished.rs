//! Which ranges the counter's sector lists as unfinished write-throughs.
//!
//! They are this claim's own writes, and what it has inherited and has yet to rewrite.

use std::collections::BTreeMap;
use std::ops::Range;

use rangemap::RangeSet;
use tandem_log::{Sector, Span};

use super::counter::MOST_RANGES;

/// How many of its own writes a claim lists at once. The next claim then has room for its own.
const MOST_OWN: usize = 32;
/// After several crashes in a row there can be more inherited ranges than this. The nearest are then joined.
const MOST_INHERITED: usize = MOST_RANGES - 8;

/// Names one of a claim's own ranges.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Key(u64);

#[derive(Default)]
pub struct Unfinished {
    /// `None` until a login has read the sector.
    inherited: Option<Vec<Range<Sector>>>,
    /// The parts of those that have not been rewritten.
    in_doubt: RangeSet<Sector>,
    own: BTreeMap<Key, Range<Sector>>,
    next_key: u64,
}

impl Unfinished {
    pub fn has_inherited(&self) -> bool {
        self.inherited.is_some()
    }

    /// Takes the list that a login has found on a disk that ends at `end`.
    pub fn inherit(&mut self, found: &[Range<Sector>], end: Sector) {
        self.in_doubt = found.iter().filter_map(|it| it.overlap(&(Sector(0)..end))).collect();
        let mut listed: Vec<_> = self.in_doubt.iter().cloned().collect();
        while listed.len() > MOST_INHERITED {
            let gap = |at: &usize| listed[*at].start - listed[at - 1].end;
            let nearest = (1..listed.len()).min_by_key(gap).expect("there are several");
            listed[nearest - 1].end = listed.remove(nearest).end;
        }
        self.inherited = Some(listed);
    }

    /// The parts of a range where the array may show a write that it has failed.
    pub fn in_doubt(&self, range: &Range<Sector>) -> impl Iterator<Item = Range<Sector>> {
        self.in_doubt.overlapping(range).filter_map(|it| it.overlap(range))
    }

    pub fn is_settled(&self) -> bool {
        self.in_doubt.is_empty()
    }

    /// The array durably has what it shows in this range, or the log has that.
    pub fn settle(&mut self, range: Range<Sector>) {
        self.in_doubt.remove(range);
        self.inherited.iter_mut().for_each(|all| all.retain(|it| self.in_doubt.overlaps(it)));
    }

    /// How many of its own writes the claim can list in all.
    fn room(&self) -> usize {
        MOST_OWN.min(MOST_RANGES - self.inherited.as_ref().map_or(0, Vec::len))
    }

    /// Whether so much of the room is taken that a write which keeps failing should give up its place.
    pub fn is_crowded(&self) -> bool {
        self.own.len() > self.room() / 2
    }

    /// Adds a write of this claim's, if there is room.
    pub fn add(&mut self, range: Range<Sector>) -> Option<Key> {
        (self.own.len() < self.room()).then_some(())?;
        self.next_key += 1;
        self.own.insert(Key(self.next_key), range);
        Some(Key(self.next_key))
    }

    pub fn remove(&mut self, key: Key) {
        self.own.remove(&key);
    }

    /// What the next write of the sector lists.
    pub fn list(&self) -> Vec<Range<Sector>> {
        self.inherited.iter().flatten().chain(self.own.values()).cloned().collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn block(at: u64) -> Range<Sector> {
        Sector(at)..Sector(at + 8)
    }

    #[test]
    fn an_inherited_range_is_listed_until_all_of_it_is_settled() {
        let mut unfinished = Unfinished::default();
        unfinished.inherit(&[block(0), block(96), block(200)], Sector(100));
        unfinished.settle(Sector(0)..Sector(4));
        assert_eq!(unfinished.list(), [block(0), Sector(96)..Sector(100)]);
        assert_eq!(Vec::from_iter(unfinished.in_doubt(&block(0))), [Sector(4)..Sector(8)]);
        unfinished.settle(Sector(4)..Sector(100));
        assert!(unfinished.is_settled() && unfinished.list().is_empty());
    }

    #[test]
    fn a_full_inheritance_leaves_room_for_new_writes_and_forgets_nothing() {
        let found = Vec::from_iter((0..MOST_RANGES as u64).map(|at| block(at * at * 16)));
        let mut unfinished = Unfinished::default();
        unfinished.inherit(&found, Sector(1 << 30));
        let keys = Vec::from_iter(std::iter::from_fn(|| unfinished.add(block(1 << 29))));
        let listed = unfinished.list();
        assert!(!keys.is_empty() && listed.len() == MOST_RANGES);
        let listed = RangeSet::from_iter(listed);
        assert!(found.iter().all(|it| listed.gaps(it).next().is_none()));
        unfinished.remove(keys[0]);
        assert!(unfinished.add(block(0)).is_some());
    }
}
