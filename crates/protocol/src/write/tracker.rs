//! One claim's copy of the running map of written chunks. See `owner/written.rs`.

use std::ops::Range;

use tandem_log::Sector;

use crate::volume::chunks::{Chunks, Grid, Page};
use crate::volume::stamp::Round;

pub struct Tracker {
    grid: Grid,
    written: Chunks,
    pages: Vec<PageState>,
}

#[derive(Default)]
struct PageState {
    /// This claim has marked something there. It leaves the volume's other pages alone.
    is_touched: bool,
    /// What this claim last made durable. What it has only read may be in the array's cache alone.
    stored: Option<(Round, Page)>,
}

impl Tracker {
    pub fn new(grid: Grid) -> Self {
        let pages = grid.pages().map(|_| PageState::default()).collect();
        Self { grid, written: Chunks::new(grid), pages }
    }

    pub fn mark(&mut self, range: &Range<Sector>) {
        self.written.mark(range);
        self.pages[self.grid.pages_of(range)].iter_mut().for_each(|it| it.is_touched = true);
    }

    pub fn touched_pages(&self) -> Vec<usize> {
        self.grid.pages().filter(|page| self.pages[*page].is_touched).collect()
    }

    /// The volume may have lost what was stored in an earlier round.
    pub fn stored_in(&self, page: usize, round: Round) -> Option<&Page> {
        self.pages[page].stored.as_ref().filter(|it| it.0 == round).map(|it| &it.1)
    }

    pub fn load(&mut self, found: &Page) {
        self.written.add_page(found);
    }

    /// The pages in which the volume may lack a mark of this range.
    pub fn pages_without(&self, range: &Range<Sector>, round: Round) -> Vec<usize> {
        let lacks = |page: &usize| self.stored_in(*page, round).is_none_or(|it| !it.covers(range));
        self.grid.pages_of(range).filter(lacks).collect()
    }

    /// What the page should be, unless the volume has that.
    pub fn news(&self, page: usize, round: Round) -> Option<Page> {
        let is_stored = self.stored_in(page, round).is_some_and(|it| self.written.is_as(it));
        (!is_stored).then(|| self.written.page(page))
    }

    /// A page that was loaded and sent in `round` is durable.
    pub fn note_stored(&mut self, page: usize, content: Page, round: Round) {
        self.pages[page].stored = Some((round, content));
    }
}

#[test]
fn only_what_this_claim_has_written_in_this_round_counts_as_stored() {
    let (grid, mut stamps) = (Grid::new(1 << 40, 8000), crate::volume::stamp::Stamps::default());
    let (mut tracker, mut found) = (Tracker::new(grid), Chunks::new(grid));
    let (old, new, round) = (Sector(0)..Sector(8), Sector(9000)..Sector(9008), stamps.round());
    tracker.mark(&new);
    found.mark(&old);
    assert!(tracker.touched_pages() == [0]);
    tracker.load(&found.page(0));
    assert_eq!(tracker.pages_without(&old, round), [0]);

    tracker.note_stored(0, tracker.news(0, round).unwrap(), round);
    assert!(tracker.pages_without(&old, round).is_empty() && tracker.news(0, round).is_none());
    stamps.begin_round();
    assert_eq!(tracker.pages_without(&new, stamps.round()), [0]);
    assert!(tracker.news(0, stamps.round()).is_some());
}
