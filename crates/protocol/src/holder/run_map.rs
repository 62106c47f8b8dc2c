//! Where a disk's runs of records are.
//!
//! Every write makes the newest run longer. In a tree that is a removal and an insertion, which may
//! merge and split nodes, so the run that is growing is kept outside the tree.

use std::ops::Range;

use rangemap::RangeMap;
use tandem_log::{Seq, Span};

/// It behaves as a [`RangeMap`] does: neighbours with equal values are one run.
pub struct RunMap<V> {
    tree: RangeMap<Seq, V>,
    growing: Option<Growing<V>>,
}

/// The run of the log that was inserted into last.
struct Growing<V> {
    seqs: Range<Seq>,
    value: V,
    /// The tree has nothing from the run's start up to here.
    free_until: Seq,
}

impl<V> Default for RunMap<V> {
    fn default() -> Self {
        Self { tree: RangeMap::new(), growing: None }
    }
}

impl<V: Copy + Eq> RunMap<V> {
    pub fn get_key_value(&self, seq: &Seq) -> Option<(&Range<Seq>, &V)> {
        let growing = self.growing.as_ref().filter(|run| run.seqs.contains(seq));
        growing.map(|run| (&run.seqs, &run.value)).or_else(|| self.tree.get_key_value(seq))
    }

    /// The runs that have any of `seqs`, whole and in order.
    pub fn overlapping(&self, seqs: &Range<Seq>) -> impl Iterator<Item = (&Range<Seq>, &V)> {
        // A mirror asks this of each new record, which lies just past the growing run.
        let is_clear =
            |run: &Growing<V>| run.seqs.start <= seqs.start && seqs.end <= run.free_until;
        let tree = Some(&self.tree).filter(|_| !self.growing.as_ref().is_some_and(is_clear));
        let mut others =
            tree.map(|it| it.overlapping(seqs.clone())).into_iter().flatten().peekable();
        let mut growing = self.growing.as_ref().filter(|run| run.seqs.overlap(seqs).is_some());
        std::iter::from_fn(move || {
            let other = others.peek().map(|(seqs, _)| seqs.start);
            let first = growing.take_if(|run| other.is_none_or(|other| run.seqs.start < other));
            first.map(|run| (&run.seqs, &run.value)).or_else(|| others.next())
        })
    }

    /// The parts of `seqs` that are in no run, in order.
    pub fn gaps(&self, seqs: &Range<Seq>) -> impl Iterator<Item = Range<Seq>> {
        let runs = self.overlapping(seqs).map(|(run, _)| run.clone());
        let mut from = seqs.start;
        let gap_before = move |run: Range<Seq>| std::mem::replace(&mut from, run.end)..run.start;
        runs.chain(std::iter::once(seqs.end..seqs.end))
            .map(gap_before)
            .filter(|gap| !gap.is_empty())
    }

    /// Inserts `seqs` if they continue the growing run and replace nothing. Returns whether it did.
    pub fn try_extend(&mut self, seqs: &Range<Seq>, value: V) -> bool {
        let continues = |run: &&mut Growing<V>| {
            run.seqs.end == seqs.start && run.value == value && seqs.end < run.free_until
        };
        self.growing.as_mut().filter(continues).map(|run| run.seqs.end = seqs.end).is_some()
    }

    pub fn insert(&mut self, seqs: Range<Seq>, value: V) {
        self.settle_before_changing(&seqs);
        self.tree.insert(seqs.clone(), value);
        let (run, _) = self.tree.get_key_value(&seqs.start).expect("it was just inserted");
        if !run.end.is_fill() {
            let (seqs, above) = (run.clone(), run.end..Seq::FIRST_FILL);
            self.tree.remove(seqs.clone());
            let free_until =
                self.tree.overlapping(&above).next().map_or(above.end, |it| it.0.start);
            self.growing = Some(Growing { seqs, value, free_until });
        }
    }

    pub fn remove(&mut self, seqs: Range<Seq>) {
        self.settle_before_changing(&seqs);
        self.tree.remove(seqs);
    }

    /// Puts the growing run in the tree, unless the change is among the fills, which are far above.
    fn settle_before_changing(&mut self, seqs: &Range<Seq>) {
        if let Some(run) = self.growing.take_if(|_| !seqs.start.is_fill()) {
            self.tree.insert(run.seqs, run.value);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_answers_as_a_plain_range_map_does() {
        let (mut rng, mut extended) = (fastrand::Rng::with_seed(1), 0);
        let base = Seq::FIRST_FILL.0 - 100;
        for _ in 0..200 {
            let (mut map, mut plain, mut next) = (RunMap::default(), RangeMap::new(), Seq(base));
            for _ in 0..100 {
                let start = if rng.bool() { next } else { Seq(base + rng.u64(..130)) };
                let (seqs, value) = (start..start + rng.u64(1..8), rng.u8(..2));
                next = seqs.end;
                if rng.u8(..4) == 0 {
                    map.remove(seqs.clone());
                    plain.remove(seqs);
                } else {
                    match map.try_extend(&seqs, value) {
                        true => extended += 1,
                        false => map.insert(seqs.clone(), value),
                    }
                    plain.insert(seqs, value);
                }
                let at = Seq(base + rng.u64(..130));
                for asked in [at..at + rng.u64(1..20), Seq(0)..Seq::LIMIT] {
                    assert!(map.overlapping(&asked).eq(plain.overlapping(&asked)));
                    assert!(map.gaps(&asked).eq(plain.gaps(&asked)));
                }
                assert_eq!(map.get_key_value(&at), plain.get_key_value(&at));
            }
        }
        assert!(extended > 500, "{extended}");
    }
}
