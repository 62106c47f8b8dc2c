//! [`Part`]: the answer to a question such as "what is short of copies?", which may be millions of ranges.

use std::cell::Ref;
use std::ops::Range;
use std::rc::Rc;

use rangemap::RangeSet;
use tandem_log::{SECTOR_BYTES, Seq, Span};

use super::Keepers;
use super::runs::{Choice, Runs};

/// The positions that a question is about.
#[derive(Clone, Default)]
pub struct Positions {
    pub log: RangeSet<Seq>,
    /// These are left out. They may be thousands of ranges, so they are looked at only where they change an answer.
    pub except: Rc<RangeSet<Seq>>,
}

impl From<RangeSet<Seq>> for Positions {
    fn from(log: RangeSet<Seq>) -> Self {
        Self { log, except: Rc::default() }
    }
}

/// The positions of a log whose holders pass some test. It borrows the map, so never hold it across an `await`.
pub struct Part<'a> {
    pub(super) runs: Ref<'a, Runs>,
    pub(super) among: Rc<Positions>,
    pub(super) choice: Choice,
}

impl Part<'_> {
    /// What of it passes another test too.
    pub fn narrowed(&self, is_wanted: impl Fn(&Keepers) -> bool) -> Self {
        let mut choice = self.choice.clone();
        self.runs.narrow(&mut choice, is_wanted);
        Self { runs: Ref::clone(&self.runs), among: self.among.clone(), choice }
    }

    pub fn is_empty(&self) -> bool {
        self.start_in(Seq(0)..Seq::LIMIT).is_none()
    }

    pub fn first(&self) -> Option<Range<Seq>> {
        self.first_in(Seq(0)..Seq::LIMIT)
    }

    pub fn first_in(&self, seqs: Range<Seq>) -> Option<Range<Seq>> {
        let (start, _) = self.start_in(seqs.clone())?;
        let free = self.among.except.gaps(&(start..seqs.end)).next()?;
        self.runs.first_in(&self.log_in(free).next()?, &self.choice)
    }

    /// Its first position in `seqs`, and who has that.
    pub fn start_in(&self, mut seqs: Range<Seq>) -> Option<(Seq, &Keepers)> {
        loop {
            let start =
                self.log_in(seqs.clone()).find_map(|it| self.runs.start_in(&it, &self.choice))?;
            match self.among.except.get(&start) {
                Some(left_out) => seqs.start = left_out.end,
                None => return Some((start, self.runs.keepers_at(start))),
            }
        }
    }

    pub fn contains(&self, seq: &Seq) -> bool {
        self.first_in(*seq..*seq + 1).is_some()
    }

    /// Each takes a search, so take only so many in one step.
    pub fn ranges_in(&self, seqs: Range<Seq>) -> impl Iterator<Item = Range<Seq>> {
        let end = seqs.end;
        std::iter::successors(self.first_in(seqs), move |last| self.first_in(last.end..end))
    }

    pub fn bytes(&self) -> u64 {
        self.bytes_in(Seq(0)..Seq::LIMIT)
    }

    pub fn bytes_in(&self, seqs: Range<Seq>) -> u64 {
        let rest = self.start_in(seqs.clone()).map_or(Range::default(), |it| it.0..seqs.end);
        let log = self.among.except.gaps(&rest).flat_map(|seqs| self.log_in(seqs));
        let sectors = log.map(|seqs| self.runs.sectors_in(&seqs, &self.choice));
        sectors.sum::<u64>() * SECTOR_BYTES
    }

    fn log_in(&self, seqs: Range<Seq>) -> impl Iterator<Item = Range<Seq>> {
        self.among.log.overlapping(seqs.clone()).filter_map(move |it| it.overlap(&seqs))
    }
}
