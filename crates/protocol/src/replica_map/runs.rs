//! The log, cut into runs wherever the set of holders changes.
//!
//! Each hedge ends a run, so a log may have millions. But they are of few *kinds*, since a disk has
//! few holders. A question is therefore put to each kind once, and not to each run. Runs lie in
//! blocks, and a block counts its sectors of each kind. So a search, a sum or a change looks at
//! single runs only in the blocks where it begins and ends.

use std::ops::Range;

use slab::Slab;
use tandem_log::{Seq, Span};

use super::Keepers;

/// Walking or moving this many takes a few microseconds, and so do the blocks of a million hedges.
const RUNS_PER_BLOCK: usize = 2048;
const EVERYTHING: Range<Seq> = Seq(0)..Seq(u64::MAX);

/// It covers every position. One that no holder has is in a run too.
pub struct Runs {
    blocks: Vec<Block>,
    kinds: Slab<Kind>,
    runs_per_block: usize,
}

struct Kind {
    keepers: Keepers,
    sectors: u64,
}

/// Some kinds. It is void once the runs have changed.
#[derive(Clone)]
pub struct Choice(Vec<bool>);

struct Block {
    seqs: Range<Seq>,
    runs: Vec<Run>,
    tallies: Vec<Tally>,
}

#[derive(Clone, Copy)]
struct Run {
    end: Seq,
    /// It names its kind only through this, so that all of a block can change at once.
    tally: usize,
}

/// One that has no sectors is free, and its kind means nothing.
#[derive(Clone, Copy)]
struct Tally {
    kind: usize,
    sectors: u64,
}

/// One change of some runs' holders.
struct Change<'a> {
    kinds: &'a mut Slab<Kind>,
    apply: &'a dyn Fn(&mut Keepers),
    /// What each kind that it has met becomes.
    outcomes: Vec<(usize, usize)>,
}

#[cfg(test)]
thread_local!(pub static VISITS: std::cell::Cell<u64> = const { std::cell::Cell::new(0) });

/// Lets tests count the runs and blocks that are looked at.
fn visit<T>(_: &T) {
    #[cfg(test)]
    VISITS.set(VISITS.get() + 1);
}

impl Default for Runs {
    fn default() -> Self {
        let (mut kinds, sectors) = (Slab::new(), EVERYTHING.sectors());
        let kind = kinds.insert(Kind { keepers: Keepers::default(), sectors });
        let blocks = vec![Block::of(EVERYTHING.start, [(EVERYTHING.end, kind)])];
        Self { blocks, kinds, runs_per_block: RUNS_PER_BLOCK }
    }
}

impl Runs {
    /// Changes the holders of these ranges. That is quickest if they are in order.
    pub fn change(&mut self, ranges: &[Range<Seq>], apply: &dyn Fn(&mut Keepers)) {
        let mut change = Change { kinds: &mut self.kinds, apply, outcomes: Vec::new() };
        let in_order = |one: &Range<Seq>, next: &Range<Seq>| {
            !one.is_empty() && !next.is_empty() && one.end <= next.start
        };
        let mut has_flattened = false;
        for mut ranges in ranges.chunk_by(in_order).filter(|it| !it[0].is_empty()) {
            let mut from = Seq(0);
            while let Some(first) = ranges.first() {
                let at = self.blocks.partition_point(|it| it.seqs.end <= first.start.max(from));
                let block = &mut self.blocks[at];
                let had_several = block.runs.len() > 1;
                from = block.seqs.end;
                block.change(&ranges[..ranges.partition_point(|it| it.start < from)], &mut change);
                has_flattened |= had_several && block.runs.len() == 1;
                if block.runs.len() > self.runs_per_block {
                    let parts = block.split(self.runs_per_block / 2);
                    self.blocks.splice(at..=at, parts);
                }
                ranges = &ranges[ranges.partition_point(|it| it.end <= from)..];
            }
        }
        self.kinds.retain(|_, kind| kind.sectors > 0);
        if has_flattened {
            self.blocks.dedup_by(|next, block| block.absorb(next));
        }
    }

    /// Changes the holders of every position.
    pub fn change_all(&mut self, apply: impl Fn(&mut Keepers)) {
        self.kinds.iter_mut().for_each(|(_, kind)| apply(&mut kind.keepers));
    }

    pub fn keepers_at(&self, seq: Seq) -> &Keepers {
        let seq = seq.min(Seq(EVERYTHING.end.0 - 1));
        let block = &self.blocks[self.blocks.partition_point(|it| it.seqs.end <= seq)];
        &self.kinds[block.kind_of(&block.runs[block.run_at(seq)])].keepers
    }

    pub fn choose(&self, is_wanted: impl Fn(&Keepers) -> bool) -> Choice {
        let mut choice = Choice(vec![true; self.kinds.capacity()]);
        self.narrow(&mut choice, is_wanted);
        choice
    }

    pub fn narrow(&self, Choice(chosen): &mut Choice, is_wanted: impl Fn(&Keepers) -> bool) {
        self.kinds.iter().for_each(|(at, it)| chosen[at] = chosen[at] && is_wanted(&it.keepers));
    }

    /// The first range in `seqs` that is all of the chosen kinds, and as long as it can be.
    pub fn first_in(&self, seqs: &Range<Seq>, choice: &Choice) -> Option<Range<Seq>> {
        let start = self.start_in(seqs, choice)?;
        Some(start..self.seek(&(start..seqs.end), |kind| !choice.0[kind]).unwrap_or(seqs.end))
    }

    pub fn start_in(&self, seqs: &Range<Seq>, Choice(chosen): &Choice) -> Option<Seq> {
        self.seek(seqs, |kind| chosen[kind])
    }

    fn seek(&self, seqs: &Range<Seq>, is_sought: impl Fn(usize) -> bool) -> Option<Seq> {
        let blocks = self.blocks_in(seqs).filter(|it| it.sectors_of(&is_sought) > 0);
        let mut runs = blocks.flat_map(|block| block.runs_in(seqs));
        runs.find(|(_, kind)| is_sought(*kind)).map(|(run, _)| run.start)
    }

    /// Where the last run of the chosen kinds ends.
    pub fn end_of(&self, Choice(chosen): &Choice) -> Option<Seq> {
        let block = self.blocks.iter().rfind(|it| it.sectors_of(|kind| chosen[kind]) > 0)?;
        block.runs.iter().rfind(|run| chosen[block.kind_of(run)]).map(|run| run.end)
    }

    pub fn sectors_in(&self, seqs: &Range<Seq>, Choice(chosen): &Choice) -> u64 {
        let count = |block: &Block| match block.sectors_of(|kind| chosen[kind]) {
            all if all == 0 || block.lies_in(seqs) => all,
            _ => block.runs_in(seqs).filter(|it| chosen[it.1]).map(|it| it.0.sectors()).sum(),
        };
        self.blocks_in(seqs).map(count).sum()
    }

    pub fn sectors(&self, is_wanted: impl Fn(&Keepers) -> bool) -> u64 {
        self.kinds.iter().filter(|(_, it)| is_wanted(&it.keepers)).map(|(_, it)| it.sectors).sum()
    }

    fn blocks_in(&self, seqs: &Range<Seq>) -> impl Iterator<Item = &Block> {
        let first = self.blocks.partition_point(|it| it.seqs.end <= seqs.start);
        self.blocks[first..].iter().take_while(|it| it.seqs.overlap(seqs).is_some()).inspect(visit)
    }
}

impl Change<'_> {
    /// Changes so many sectors of a kind, and returns their new kind.
    fn of(&mut self, kind: usize, sectors: u64) -> usize {
        let known = self.outcomes.iter().find(|it| it.0 == kind).map(|it| it.1);
        let outcome = known.unwrap_or_else(|| {
            let mut keepers = self.kinds[kind].keepers.clone();
            (self.apply)(&mut keepers);
            let same = self.kinds.iter().find(|(_, it)| it.keepers == keepers).map(|it| it.0);
            let outcome = same.unwrap_or_else(|| self.kinds.insert(Kind { keepers, sectors: 0 }));
            self.outcomes.push((kind, outcome));
            outcome
        });
        self.kinds[kind].sectors -= sectors;
        self.kinds[outcome].sectors += sectors;
        outcome
    }
}

impl Block {
    /// Makes one of the ends and kinds of its runs.
    fn of(start: Seq, runs: impl IntoIterator<Item = (Seq, usize)>) -> Self {
        let mut block = Self { seqs: start..start, runs: Vec::new(), tallies: Vec::new() };
        for (end, kind) in runs {
            let tally = block.count(kind, end - block.seqs.end);
            block.runs.push(Run { end, tally });
            block.seqs.end = end;
        }
        block
    }

    fn lies_in(&self, seqs: &Range<Seq>) -> bool {
        seqs.start <= self.seqs.start && self.seqs.end <= seqs.end
    }

    fn kind_of(&self, run: &Run) -> usize {
        self.tallies[run.tally].kind
    }

    fn run_at(&self, seq: Seq) -> usize {
        self.runs.partition_point(|run| run.end <= seq)
    }

    /// Each with its kind, and cut to `seqs`.
    fn runs_in(&self, seqs: &Range<Seq>) -> impl Iterator<Item = (Range<Seq>, usize)> {
        let runs = self.runs[self.run_at(seqs.start)..].iter().inspect(visit);
        runs.scan(seqs.start.max(self.seqs.start), |start, run| {
            let end = run.end.min(seqs.end);
            (*start < end).then(|| (std::mem::replace(start, end)..end, self.kind_of(run)))
        })
    }

    fn sectors_of(&self, is_wanted: impl Fn(usize) -> bool) -> u64 {
        let used = self.tallies.iter().filter(|it| it.sectors > 0);
        used.filter(|it| is_wanted(it.kind)).map(|it| it.sectors).sum()
    }

    /// Returns the tally that it has added the sectors to.
    fn count(&mut self, kind: usize, sectors: u64) -> usize {
        let same = self.tallies.iter().position(|it| it.sectors > 0 && it.kind == kind);
        let at = same.or_else(|| self.tallies.iter().position(|it| it.sectors == 0));
        let at = at.unwrap_or_else(|| {
            self.tallies.push(Tally { kind, sectors: 0 });
            self.tallies.len() - 1
        });
        self.tallies[at] = Tally { kind, sectors: self.tallies[at].sectors + sectors };
        at
    }

    /// The ranges are in order, and each has some of the block.
    fn change(&mut self, ranges: &[Range<Seq>], change: &mut Change) {
        visit(self);
        if !self.lies_in(&ranges[0]) {
            return self.change_runs(ranges, change);
        }
        let used = self.tallies.iter_mut().filter(|it| it.sectors > 0);
        used.for_each(|tally| tally.kind = change.of(tally.kind, tally.sectors));
        let kind = self.kind_of(&self.runs[0]);
        if self.sectors_of(|other| other != kind) == 0 {
            *self = Self::of(self.seqs.start, [(self.seqs.end, kind)]);
        }
    }

    fn change_runs(&mut self, mut ranges: &[Range<Seq>], change: &mut Change) {
        // A run may come to continue its neighbour on either side.
        let first = self.run_at(ranges[0].start).saturating_sub(1);
        let end = self.runs.len().min(self.run_at(ranges[ranges.len() - 1].end) + 1);
        let mut from = first.checked_sub(1).map_or(self.seqs.start, |it| self.runs[it].end);
        let mut changed: Vec<Run> = Vec::new();
        for at in (first..end).inspect(visit) {
            let old = self.runs[at];
            while from < old.end {
                let mut run = old;
                match ranges.first() {
                    Some(range) if range.start <= from => {
                        run.end = old.end.min(range.end);
                        let (kind, sectors) = (self.kind_of(&old), run.end - from);
                        self.tallies[old.tally].sectors -= sectors;
                        run.tally = self.count(change.of(kind, sectors), sectors);
                        ranges = &ranges[usize::from(run.end == range.end)..];
                    }
                    Some(range) => run.end = old.end.min(range.start),
                    None => {}
                }
                changed.pop_if(|last| last.tally == run.tally);
                changed.push(run);
                from = run.end;
            }
        }
        self.runs.splice(first..end, changed);
    }

    fn split(&self, most_runs: usize) -> Vec<Self> {
        let parts = self.runs.chunks(most_runs).scan(self.seqs.start, |start, runs| {
            let block = Self::of(*start, runs.iter().map(|run| (run.end, self.kind_of(run))));
            *start = block.seqs.end;
            Some(block)
        });
        parts.collect()
    }

    /// Takes in the next block if the two are one run, and returns whether they are.
    fn absorb(&mut self, next: &Self) -> bool {
        let ([run], [other]) = (&self.runs[..], &next.runs[..]) else { return false };
        let kind = self.kind_of(run);
        let is_one = kind == next.kind_of(other);
        if is_one {
            *self = Self::of(self.seqs.start, [(next.seqs.end, kind)]);
        }
        is_one
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::HostId;

    use super::*;

    #[test]
    fn it_answers_as_a_list_of_every_positions_holders_does() {
        const END: u64 = 200;
        let mut rng = fastrand::Rng::with_seed(1);
        let hosts: [HostId; 3] = ["a", "b", "c"].map(|it| it.parse().unwrap());
        let some_range = |rng: &mut fastrand::Rng| {
            let (start, longest) = (rng.u64(..END), if rng.u8(..8) == 0 { END } else { 5 });
            Seq(start)..Seq(END.min(start + rng.u64(..longest)))
        };
        for runs_per_block in [2, 4, 16, RUNS_PER_BLOCK].repeat(20) {
            let mut runs = Runs { runs_per_block, ..Runs::default() };
            let mut plain = vec![Keepers::default(); END as usize];
            for _ in 0..200 {
                let (host, how) = (hosts[rng.usize(..3)], rng.u8(..20));
                let apply = |keepers: &mut Keepers| match how {
                    ..5 => keepers.remove(host),
                    5 => *keepers = Keepers::default(),
                    6..9 => keepers.suspect(host),
                    _ => keepers.add(host),
                };
                let mut ranges: Vec<_> = (0..rng.u8(..8)).map(|_| some_range(&mut rng)).collect();
                if rng.bool() {
                    ranges.sort_by_key(|it| it.start);
                }
                if how == 0 {
                    runs.change_all(apply);
                    plain.iter_mut().for_each(apply);
                } else {
                    runs.change(&ranges, &apply);
                    let positions = ranges.iter().flat_map(|it| it.start.0..it.end.0);
                    positions.for_each(|at| apply(&mut plain[at as usize]));
                }

                assert!((0..END).all(|at| *runs.keepers_at(Seq(at)) == plain[at as usize]));
                assert!(runs.blocks.iter().all(|it| it.runs.len() <= runs_per_block));
                let (host, asked) = (hosts[rng.usize(..3)], some_range(&mut rng));
                let (has, choice) =
                    (|at: &u64| plain[*at as usize].has(host), runs.choose(|it| it.has(host)));
                let within = asked.start.0..asked.end.0;
                let first = within.clone().find(has).map(|start| {
                    Seq(start)..(start..within.end).find(|at| !has(at)).map_or(asked.end, Seq)
                });
                assert_eq!(runs.first_in(&asked, &choice), first);
                assert_eq!(runs.sectors_in(&asked, &choice), within.filter(has).count() as u64);
                assert_eq!(runs.sectors(|it| it.has(host)), (0..END).filter(has).count() as u64);
                assert_eq!(runs.end_of(&choice), (0..END).rfind(has).map(|at| Seq(at + 1)));
            }
            runs.change(&[Seq(0)..Seq(END)], &|keepers| *keepers = Keepers::default());
            assert!(runs.blocks.len() <= 2, "what nobody has takes no room");
        }
    }
}
