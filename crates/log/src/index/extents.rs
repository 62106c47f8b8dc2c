//! Zeros and parts of blocks, which are ranges of any length.
//!
//! They are kept in short sorted vectors, the *leaves*. So a change is one descent of a shallow tree,
//! however many extents it cuts, replaces and adds.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Unbounded};
use std::ops::Range;

use arrayvec::ArrayVec;

use super::{Piece, Version};
use crate::{Sector, Span};

/// A leaf with more extents is split.
const LEAF_EXTENTS: usize = 32;
/// A leaf grows by this many, and shrinks once it has twice as many to spare.
const SPARE_EXTENTS: usize = 4;
/// A leaf's share of the tree's nodes, and its allocation's header.
const LEAF_OVERHEAD_BYTES: usize = 72;
/// How many extents one change may add: a record's two edges, and the rest of the blocks around them.
pub(super) const MOST_NEW: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Extents {
    /// A leaf's extents lie between the key before its own, and its own. None is empty.
    leaves: BTreeMap<Sector, Vec<Piece>>,
    capacity: usize,
}

impl Extents {
    /// The extents that have any of a range, whole and in order.
    pub fn overlapping(&self, range: Range<Sector>) -> impl Iterator<Item = &Piece> {
        let leaves = self.leaves.range((Excluded(range.start), Unbounded));
        leaves
            .flat_map(move |(_, it)| &it[it.partition_point(|it| it.range.end <= range.start)..])
            .take_while(move |it| it.range.start < range.end)
    }

    /// Replaces all that is in `range` with at most [`MOST_NEW`] extents, which lie within it and are in
    /// order. It shows `replaced` how many sectors of each old version it drops.
    pub fn replace(
        &mut self,
        range: Range<Sector>,
        new: &[Piece],
        mut replaced: impl FnMut(u64, Version),
    ) {
        loop {
            let first = self.leaves.range_mut((Excluded(range.start), Unbounded)).next();
            let Some((&key, leaf)) = first else {
                return self.insert(Sector(u64::MAX), new.to_vec());
            };
            let is_last = range.end <= key;
            self.capacity -= leaf.capacity();
            splice(leaf, &range, if is_last { new } else { &[] }, &mut replaced);
            let lower = (leaf.len() > LEAF_EXTENTS).then(|| {
                let lower = Vec::from_iter(leaf.drain(..LEAF_EXTENTS / 2));
                (leaf[0].range.start, lower)
            });
            if leaf.capacity() > leaf.len() + 2 * SPARE_EXTENTS {
                leaf.shrink_to(leaf.len() + SPARE_EXTENTS);
            }
            if is_last && !leaf.is_empty() {
                self.capacity += leaf.capacity();
            } else {
                // What is left lies before the range, so the next leaf can have all of that.
                let rest = self.leaves.remove(&key).expect("it was just found");
                self.insert(range.start, rest);
            }
            lower.into_iter().for_each(|(key, lower)| self.insert(key, lower));
            if is_last {
                return;
            }
        }
    }

    fn insert(&mut self, key: Sector, leaf: Vec<Piece>) {
        if !leaf.is_empty() {
            self.capacity += leaf.capacity();
            self.leaves.insert(key, leaf);
        }
    }

    pub fn dismantle(self) -> impl Iterator<Item = ()> {
        self.leaves.into_values().map(drop)
    }

    pub fn memory_bytes(&self) -> usize {
        self.capacity * size_of::<Piece>() + self.leaves.len() * LEAF_OVERHEAD_BYTES
    }
}

/// [`Extents::replace`] within one leaf. Neighbours that come to have one version are joined.
fn splice(
    leaf: &mut Vec<Piece>,
    range: &Range<Sector>,
    new: &[Piece],
    mut replaced: impl FnMut(u64, Version),
) {
    let at = leaf.partition_point(|it| it.range.end < range.start);
    let old = &leaf[at..];
    let old = &old[..old.iter().take_while(|it| it.range.start <= range.end).count()];
    if old.is_empty() && new.is_empty() {
        return;
    }
    for Piece { range: extent, version } in old {
        replaced(extent.overlap(range).map_or(0, |both| both.sectors()), *version);
    }
    let before = old.first().map(|it| Piece { range: it.range.start..range.start, ..*it });
    let after = old.last().map(|it| Piece { range: range.end..it.range.end, ..*it });
    let mut kept = ArrayVec::<Piece, { MOST_NEW + 2 }>::new();
    for next in before.iter().chain(new).chain(&after).filter(|it| !it.range.is_empty()) {
        match kept.last_mut() {
            Some(last) if last.version == next.version && last.range.end == next.range.start => {
                last.range.end = next.range.end;
            }
            _ => kept.push(next.clone()),
        }
    }
    let count = old.len();
    if leaf.len() - count + kept.len() > leaf.capacity() {
        leaf.reserve_exact(kept.len() - count + SPARE_EXTENTS);
    }
    leaf.splice(at..at + count, kept);
}

#[cfg(test)]
mod tests {
    use rangemap::RangeMap;

    use super::*;

    fn sectors<'a>(pieces: impl Iterator<Item = &'a Piece>) -> RangeMap<Sector, Version> {
        pieces.map(|it| (it.range.clone(), it.version)).collect()
    }

    #[test]
    fn it_holds_what_a_plain_range_map_does_and_knows_its_memory() {
        let (mut rng, mut most_leaves) = (fastrand::Rng::with_seed(1), 0);
        let (mut extents, mut plain) = (Extents::default(), RangeMap::new());
        for _ in 0..10_000 {
            let len = if rng.u8(..100) == 0 { rng.u64(1..1000) } else { rng.u64(1..8) };
            let (start, version) = (Sector(rng.u64(..2000)), Version(rng.u64(..5)));
            let range = start..start + len;
            let cuts = [(); 2].map(|()| start + rng.u64(..=len));
            let edges = [start..cuts[0].min(cuts[1]), cuts[0].max(cuts[1])..range.end];
            let new = edges.into_iter().filter(|it| !it.is_empty());
            let new = Vec::from_iter(new.map(|range| Piece { range, version }));

            let (mut expected, mut shown) = ([0; 5], [0; 5]);
            for (extent, Version(old)) in plain.overlapping(&range) {
                expected[*old as usize] += extent.overlap(&range).unwrap().sectors();
            }
            plain.remove(range.clone());
            plain.extend(new.iter().map(|it| (it.range.clone(), it.version)));
            extents.replace(range, &new, |count, old| shown[old.0 as usize] += count);
            assert_eq!(shown, expected);

            let all = Vec::from_iter(extents.overlapping(Sector(0)..Sector(u64::MAX)));
            assert!(all.is_sorted_by(|one, next| one.range.end <= next.range.start));
            assert_eq!(sectors(all.iter().copied()), plain);
            let from = Sector(rng.u64(..2000));
            let asked = from..from + rng.u64(1..100);
            let there = all.into_iter().filter(|it| it.range.overlap(&asked).is_some());
            assert!(extents.overlapping(asked.clone()).eq(there));
            assert_eq!(extents.capacity, extents.leaves.values().map(Vec::capacity).sum::<usize>());
            most_leaves = most_leaves.max(extents.leaves.len());
        }
        assert!(most_leaves > 10, "{most_leaves}");
    }

    #[test]
    fn a_long_extent_that_is_settled_in_steps_ends_as_one() {
        let mut extents = Extents::default();
        let mut set = |range: Range<Sector>, version| {
            extents.replace(range.clone(), &[Piece { range, version }], |_, _| {});
        };
        set(Sector(0)..Sector(1000), Version(1));
        (0..1000).for_each(|at| set(Sector(at)..Sector(at + 1), Version(2)));
        assert_eq!(extents.overlapping(Sector(0)..Sector(1000)).count(), 1);
    }
}
