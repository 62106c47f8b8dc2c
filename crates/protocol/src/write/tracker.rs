//! One claim's copy of the running map of written chunks. See `owner/written.rs`.

use std::ops::Range;

use tandem_log::Sector;

use crate::Generation;
use crate::rules::{Rule, holds};
use crate::volume::chunks::Chunks;
use crate::volume::stamp::Round;

pub struct Tracker {
    written: Chunks,
    /// This claim has marked something. One that has not leaves the volume's map alone.
    has_marked: bool,
    /// `written` has all that the volume's map had in this round.
    loaded_in: Option<Round>,
    /// What this claim last made durable. What it has only read may be in the array's cache alone.
    stored: Option<(Round, Chunks)>,
}

/// A write that brings the volume's map up to date.
pub struct Update {
    /// Where it starts in the map.
    pub offset: u64,
    pub bytes: Vec<u8>,
    /// What the map has afterwards.
    pub result: Chunks,
}

impl Tracker {
    pub fn new(blank: Chunks) -> Self {
        Self { written: blank, has_marked: false, loaded_in: None, stored: None }
    }

    pub fn mark(&mut self, range: &Range<Sector>) {
        self.has_marked |= self.written.mark(range);
    }

    pub fn has_marked(&self) -> bool {
        self.has_marked
    }

    /// Whether the volume's map must be read before an update. An earlier round may have seen an old copy of
    /// the volume.
    pub fn needs_load(&self, round: Round) -> bool {
        self.has_marked && self.loaded_in.is_none_or(|it| it != round && holds(Rule::ReadMapAgain))
    }

    pub fn load(&mut self, found: &Chunks, round: Round) {
        self.written.add(found);
        self.loaded_in = Some(round);
    }

    /// The volume may have lost what was stored in an earlier round.
    fn stored_in(&self, round: Round) -> Option<&Chunks> {
        self.stored.as_ref().filter(|it| it.0 == round).map(|it| &it.1)
    }

    pub fn is_stored(&self, range: &Range<Sector>, round: Round) -> bool {
        self.stored_in(round).is_some_and(|it| it.covers(range))
    }

    /// Returns `None` if the volume has every mark.
    pub fn update(&self, checkpoint: Generation, round: Round) -> Option<Update> {
        self.has_marked.then_some(())?;
        assert!(!self.needs_load(round), "an update would erase the marks of earlier claims");
        let (offset, bytes) = self.written.encode(checkpoint, self.stored_in(round))?;
        Some(Update { offset, bytes, result: self.written.clone() })
    }

    /// An update that was made and sent in `round` is durable.
    pub fn note_stored(&mut self, result: Chunks, round: Round) {
        self.stored = Some((round, result));
    }
}

#[test]
fn only_what_this_claim_has_written_in_this_round_counts_as_stored() {
    let (blank, mut stamps) = (Chunks::new(1 << 30, 4096), crate::volume::stamp::Stamps::default());
    let (mut tracker, mut found, id) = (Tracker::new(blank.clone()), blank, Generation(1));
    let (old, new, round) = (Sector(0)..Sector(8), Sector(9000)..Sector(9008), stamps.round());
    assert!(!tracker.needs_load(round) && tracker.update(id, round).is_none());
    tracker.mark(&new);
    assert!(tracker.needs_load(round) && found.mark(&old));
    tracker.load(&found, round);
    assert!(!tracker.is_stored(&old, round));

    tracker.note_stored(tracker.update(id, round).unwrap().result, round);
    assert!(tracker.is_stored(&old, round) && tracker.update(id, round).is_none());
    stamps.begin_round();
    assert!(!tracker.is_stored(&new, stamps.round()) && tracker.needs_load(stamps.round()));
    tracker.load(&found, stamps.round());
    assert_eq!(tracker.update(id, stamps.round()).unwrap().bytes.len(), 1024);
}
