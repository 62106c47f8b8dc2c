//! The array journal: a ring past the end of the disk, under the same fence, that every takeover
//! reads. A record there needs no other copy. This module knows which frames are where in the ring.
//!
//! An owner uses at most half of the ring. The rest is for a takeover's tail.

use std::cell::{Cell, OnceCell};
use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;

use bytes::Bytes;
use rangemap::RangeSet;
use serde::{Deserialize, Serialize};
use tandem_log::record::{Kind, Record};
use tandem_log::{SECTOR_BYTES, Seq, Span, frame};

use super::map_area::MapArea;
use crate::limits::MAX_RECORD_BYTES;

/// Where some records are in the journal.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Frame {
    position: u64,
    seqs: Range<Seq>,
}

impl Frame {
    /// Whether it could be in a journal whose tail is at `position`.
    pub fn starts_before(&self, position: u64) -> bool {
        self.position < position && !self.seqs.end.is_fill()
    }
}

/// How far the ring has got with giving up its end to the maps of written chunks.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Length {
    Whole,
    /// The entry may get this start of a lap at any moment.
    Undecided(u64),
    /// A lap of the shorter ring starts at this position.
    Short(u64),
}

/// Positions count bytes from the journal's first use, without wrapping.
pub struct Journal {
    /// The ring's bytes on the volume.
    extent: Range<u64>,
    length: Length,
    /// Where the oldest frame starts that the registry's entry needs.
    head: u64,
    tail: u64,
    frames: VecDeque<Frame>,
    /// The positions of frames that failed to give a record back, and no longer count as a copy.
    damaged: BTreeSet<u64>,
    /// [`Self::seqs`] as a set, once it has been asked for.
    covered: OnceCell<Rc<RangeSet<Seq>>>,
    /// This claim has made the last frame durable.
    has_written: bool,
    /// It has tried to, and has not succeeded.
    doubts_last: bool,
    /// That frame, as this claim first read it. The array may lose it meanwhile.
    pub inherited_bytes: Option<Bytes>,
    /// A resize has found only zeros after so many of the ring's bytes.
    data_bytes: u64,
    /// While the journal is filling, how far overwrites may take its tail.
    paced_tail: Cell<Option<u64>>,
}

impl Journal {
    /// A journal with no frames yet, which starts at the entry's `head`.
    pub fn new(extent: Range<u64>, head: u64) -> Self {
        let (frames, damaged, has_written, doubts_last, data_bytes) = Default::default();
        let (tail, paced_tail) = (head, Cell::default());
        Self {
            extent,
            length: Length::Whole,
            head,
            tail,
            frames,
            covered: OnceCell::new(),
            damaged,
            has_written,
            doubts_last,
            inherited_bytes: None,
            data_bytes,
            paced_tail,
        }
    }

    /// The journal that an entry describes, with no frames yet.
    pub fn of(entry: &crate::Entry) -> Self {
        let mut journal = Self::new(entry.spec.journal_ring(), entry.journal_head);
        journal.shorten(entry.short_ring_from);
        journal
    }

    /// The size of the ring once it is short, for a ring that is not yet.
    fn short_bytes(&self) -> u64 {
        self.size_bytes() - MapArea::bytes_in(self.size_bytes())
    }

    /// Returns the position from which the ring can count as short. Both lengths put every frame that is
    /// needed in the same place, and so does one that may be on its way. An empty journal can begin a lap anywhere.
    pub fn plan_to_shorten(&mut self) -> Option<u64> {
        let (Length::Undecided(from) | Length::Short(from)) = self.length else {
            let lap = self.head - self.head % self.size_bytes();
            let is_empty = self.tail == self.head && self.data_bytes <= self.tail;
            let from =
                if self.is_in_both_rings(lap) { lap } else { is_empty.then_some(self.head)? };
            self.length = Length::Undecided(from);
            return Some(from);
        };
        Some(from)
    }

    /// Whether the next frame's place is the same, however a plan to shorten the ring ends.
    pub fn knows_next_place(&self) -> bool {
        let Length::Undecided(from) = self.length else { return true };
        self.is_in_both_rings(from)
    }

    /// Whether the next frame would be in its present place, were a short lap to start at `from`.
    fn is_in_both_rings(&self, from: u64) -> bool {
        from.is_multiple_of(self.size_bytes())
            && self.tail + frame::MAX_BYTES <= from + self.short_bytes()
    }

    /// Takes up the entry's `short_ring_from`.
    pub fn shorten(&mut self, from: Option<u64>) {
        if let Some(from) = from.filter(|_| !matches!(self.length, Length::Short(_))) {
            self.extent.end = self.extent.start + self.short_bytes();
            self.length = Length::Short(from);
        }
    }

    /// Takes up the frames and the tail that a migration's source has sent.
    pub fn adopt(&mut self, frames: Vec<Frame>, tail: u64) {
        (self.frames, self.tail, self.covered) = (frames.into(), tail, OnceCell::new());
        self.release(self.head);
    }

    pub fn frames(&self) -> Vec<Frame> {
        self.frames.iter().cloned().collect()
    }

    pub fn size_bytes(&self) -> u64 {
        self.extent.end - self.extent.start
    }

    /// Where the next frame goes.
    pub fn tail(&self) -> u64 {
        self.tail
    }

    /// So many of the ring's first bytes may be other than zeros.
    pub fn note_data_until(&mut self, data_bytes: u64) {
        self.data_bytes = self.data_bytes.max(data_bytes);
    }

    /// Where the journal starts in its new place. The old ring has only zeros after so many bytes.
    pub fn head_after_move(&self) -> u64 {
        self.tail.max(self.data_bytes)
    }

    /// The parts of the log that the journal can give back.
    pub fn seqs(&self) -> impl Iterator<Item = Range<Seq>> {
        let sound = self.frames.iter().filter(|frame| !self.damaged.contains(&frame.position));
        sound.map(|frame| frame.seqs.clone()).filter(|seqs| !seqs.is_empty())
    }

    /// The same as a set. It is kept, because an owner asks at each heartbeat and may have thousands of frames.
    pub fn covered(&self) -> Rc<RangeSet<Seq>> {
        self.covered.get_or_init(|| Rc::new(self.seqs().collect())).clone()
    }

    /// [`Self::durable_seqs`] as a set.
    pub fn durably_covered(&self) -> Rc<RangeSet<Seq>> {
        if self.doubts_last { Rc::new(self.durable_seqs().collect()) } else { self.covered() }
    }

    /// The parts of the log that are in the journal, even if a read of them has failed.
    pub fn all_seqs(&self) -> impl Iterator<Item = Range<Seq>> {
        self.frames.iter().map(|frame| frame.seqs.clone()).filter(|seqs| !seqs.is_empty())
    }

    /// The positions of the last frame, if that is still needed and only an earlier claim has written it.
    pub fn inherited_frame(&self) -> Option<Range<u64>> {
        self.frames.back().filter(|_| !self.has_written).map(|last| last.position..self.tail)
    }

    /// This claim has made the last frame durable.
    pub fn note_written(&mut self) {
        (self.has_written, self.doubts_last, self.inherited_bytes) = (true, false, None);
    }

    /// The array may never have had the last frame, until it has been written again.
    pub fn doubt_last_frame(&mut self) {
        self.doubts_last = true;
    }

    /// The parts of the log that the journal can give back, and is known to have durably.
    pub fn durable_seqs(&self) -> impl Iterator<Item = Range<Seq>> {
        let doubted = self.frames.back().filter(|_| self.doubts_last);
        self.seqs().filter(move |seqs| doubted.is_none_or(|frame| frame.seqs != *seqs))
    }

    /// Notes a frame of consecutive records that is at the tail, and has so many bytes.
    pub fn push(&mut self, records: &[Record], bytes: u64) {
        let seqs = records[0].seqs().start..records[records.len() - 1].seqs().end;
        let position = self.tail;
        self.tail += bytes;
        if let Some(covered) = self.covered.get_mut() {
            Rc::make_mut(covered).insert(seqs.clone());
        }
        self.frames.push_back(Frame { position, seqs });
    }

    fn frame_with(&self, seq: Seq) -> Option<&Frame> {
        self.frames.iter().find(|frame| frame.seqs.contains(&seq))
    }

    /// The positions from the frame that has `seq` to the tail, which are none if no frame has it.
    pub fn frames_from(&self, seq: Seq) -> Range<u64> {
        self.frame_with(seq).map_or(self.tail, |frame| frame.position)..self.tail
    }

    /// The positions from the record at `seq` to the end of its frame.
    pub fn locate(&self, seq: Seq) -> Option<Range<u64>> {
        let Frame { position, seqs } = self.frame_with(seq)?;
        let records = position + frame::HEADER_BYTES;
        Some(records + (seqs.start..seq).bytes()..records + seqs.bytes())
    }

    /// The positions of the frame that has `seq`, if that is a packed one.
    pub fn packed_frame_with(&self, seq: Seq) -> Option<Range<u64>> {
        let mut frames = self.frames.iter().skip_while(|frame| !frame.seqs.contains(&seq));
        let (start, end) =
            (frames.next()?.position, frames.next().map_or(self.tail, |it| it.position));
        (end == start + frame::HEADER_BYTES).then_some(start..end)
    }

    /// The frame with this record has a bad sector.
    pub fn mark_damaged(&mut self, seq: Seq) {
        self.damaged.extend(self.frame_with(seq).map(|frame| frame.position));
        self.covered.take();
    }

    /// Where the oldest frame starts that is still needed at a watermark.
    pub fn head_at(&self, watermark: Seq) -> u64 {
        self.frames.iter().find(|it| it.seqs.end > watermark).map_or(self.tail, |it| it.position)
    }

    /// Forgets the frames before a head that the registry has.
    pub fn release(&mut self, head: u64) {
        self.head = head;
        while self.frames.pop_front_if(|frame| frame.position < head).is_some() {
            self.covered.take();
        }
        self.damaged.retain(|position| *position >= head);
        self.paced_tail.update(|it| it.filter(|_| self.is_filling()));
    }

    /// A migration's source may have sent a tail before the head, so this does not assert.
    fn used_bytes(&self) -> u64 {
        self.tail.saturating_sub(self.head)
    }

    /// The room that an owner has left.
    pub fn owners_room_bytes(&self) -> u64 {
        (self.size_bytes() / 2).saturating_sub(self.used_bytes())
    }

    /// The room that a takeover has for its tail.
    pub fn takers_room_bytes(&self) -> u64 {
        self.size_bytes().saturating_sub(self.used_bytes())
    }

    /// Whether an owner has room for this record.
    pub fn takes(&self, record: &Record) -> bool {
        frame::HEADER_BYTES + record.seqs().bytes() <= self.owners_room_bytes()
    }

    /// Whether new writes may count on the journal. The second quarter is for those already in flight.
    pub fn has_room(&self) -> bool {
        self.used_bytes() + frame::HEADER_BYTES + MAX_RECORD_BYTES <= self.size_bytes() / 4
    }

    /// The same for a block that the array cannot write. Its new record lets the watermark pass the old
    /// one, so it must find room when guests' writes no longer do.
    pub fn has_room_to_log_again(&self) -> bool {
        self.used_bytes() + frame::HEADER_BYTES + MAX_RECORD_BYTES <= self.size_bytes() / 8 * 3
    }

    /// The same for a write that can wait. Room comes back only once all of the log before the frames
    /// has been destaged, which can take hours. So when the journal starts to fill, half of what is left
    /// is kept back, and [`Self::pace`] gives that out. `coming_bytes` are what other writes count for,
    /// against the pace and against the room.
    ///
    /// There is none behind an inherited frame. If the array has lost that, only destage can pass it.
    pub fn has_paced_room(&self, coming_bytes: (u64, u64)) -> bool {
        if self.is_filling() && self.paced_tail.get().is_none() {
            self.paced_tail.set(Some(self.tail.midpoint(self.last_tail_with_room())));
        }
        let (likely_tail, tail) = (self.tail + coming_bytes.0, self.tail + coming_bytes.1);
        self.has_room()
            && self.inherited_frame().is_none()
            && tail <= self.last_tail_with_room()
            && self.paced_tail.get().is_none_or(|paced| likely_tail <= paced)
    }

    /// Gives out as large a part of the room that is kept back, as a rise of the watermark is of its
    /// way to where the journal stops filling. Both are measured by `bytes_until`, which leaves out the log's voids.
    pub fn pace(&mut self, rise: Range<Seq>, bytes_until: impl Fn(Seq) -> u64) {
        let Some(paced) = self.paced_tail.get().filter(|_| !rise.is_empty()) else { return };
        let recent = self.tail.saturating_sub(self.size_bytes() / 8);
        let goal = self.frames.iter().rfind(|it| it.position < recent).map(|it| it.seqs.end);
        let way_bytes = bytes_until(goal.unwrap_or_default().max(rise.end)).max(1);
        let kept = self.last_tail_with_room().saturating_sub(paced);
        let given = kept as f64 * bytes_until(rise.end) as f64 / way_bytes as f64;
        self.paced_tail.set(Some(paced + given.ceil() as u64));
    }

    /// A copy of an unwritable block is about to take a frame. Each pass makes such copies anew, so if they
    /// counted against the pace they would take all that it gives out.
    pub fn exempt_from_pace(&self, data_bytes: u64) {
        let frame_bytes = frame::HEADER_BYTES + SECTOR_BYTES + data_bytes;
        self.paced_tail.update(|it| it.map(|paced| paced + frame_bytes));
    }

    fn last_tail_with_room(&self) -> u64 {
        self.head + (self.size_bytes() / 4).saturating_sub(frame::HEADER_BYTES + MAX_RECORD_BYTES)
    }

    /// Whether the watermark should rise soon, to free some of the ring.
    pub fn is_filling(&self) -> bool {
        self.used_bytes() > self.size_bytes() / 8
    }

    /// The volume's byte that a position wraps to.
    pub fn offset_of(&self, position: u64) -> u64 {
        let size = self.size_bytes();
        let lap_start = if let Length::Short(from) = self.length { from % size } else { 0 };
        self.extent.start + (position + size - lap_start) % size
    }

    /// The one or two byte ranges of the volume that some positions wrap to.
    pub fn extents_of(&self, positions: Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
        let Range { start: first, end: limit } = self.extent;
        let start = self.offset_of(positions.start);
        let end = start + (positions.end - positions.start);
        let halves = [start..end.min(limit), first..first + end.saturating_sub(limit)];
        halves.into_iter().filter(|half| !half.is_empty())
    }
}

/// The leading records that fit in one frame of at most `room_bytes`. If frames `may_be_packed`, one
/// that begins with a record without data has only as many such records as can be packed.
pub fn one_frame<'a>(
    records: impl Iterator<Item = &'a Record>,
    room_bytes: u64,
    may_be_packed: bool,
) -> Vec<Record> {
    let mut size = frame::HEADER_BYTES;
    let fits = |record: &&Record| {
        size += record.seqs().bytes();
        size <= room_bytes.min(frame::MAX_BYTES)
    };
    let mut records: Vec<_> = records.take_while(fits).cloned().collect();
    let without_data = records.iter().take_while(|it| it.meta().kind != Kind::Data).count();
    if may_be_packed && without_data > 0 {
        records.truncate(without_data.min(frame::MAX_PACKED_RECORDS));
    }
    records
}

#[cfg(test)]
mod tests {
    use tandem_log::record::{Header, RecordMeta};
    use tandem_log::{DiskId, Epoch, Sector};

    use super::*;

    const START: u64 = 1 << 20;
    const RING_BYTES: u64 = 8192;

    /// Frames of one sector-sized record each, which take 1,024 bytes of the ring.
    fn journal_with(frames: u64) -> Journal {
        let mut journal = Journal::new(START..START + RING_BYTES, 0);
        for seq in 0..frames {
            let meta = RecordMeta::new(Seq(seq), Kind::Zero, Sector(0)..Sector(8), 512);
            let header = Header { disk: DiskId(1), epoch: Epoch(1), committed: Seq(0), meta };
            let records = [Record::new(header, &[])];
            journal.push(&records, frame::encode(0, &records).len() as u64);
        }
        journal
    }

    #[test]
    fn shortening_the_ring_moves_no_frame_and_keeps_later_ones_off_the_maps() {
        const RING: u64 = 4 << 20;
        let short = RING - MapArea::bytes_in(RING);
        for head in (0..3 * RING).step_by(100 << 10) {
            let mut journal = Journal::new(START..START + RING, head);
            journal.adopt(Vec::new(), head + (1 << 20));
            let Some(from) = journal.plan_to_shorten() else {
                assert!(head % RING + (1 << 20) + frame::MAX_BYTES > short);
                continue;
            };
            while journal.knows_next_place() {
                journal.adopt(Vec::new(), journal.tail() + frame::MAX_BYTES);
            }
            let places = |it: &Journal| Vec::from_iter(it.extents_of(head..it.tail()));
            let before = places(&journal);
            (0..2).for_each(|_| journal.shorten(Some(from)));
            assert!(places(&journal) == before && journal.knows_next_place());
            let lap = journal.extents_of(head..head + journal.size_bytes());
            assert_eq!(lap.map(|it| it.end).max(), Some(START + short));
        }
    }

    #[test]
    fn an_owner_leaves_half_of_the_ring_for_a_takeover() {
        let journal = journal_with(4);
        assert_eq!((journal.owners_room_bytes(), journal.takers_room_bytes()), (0, RING_BYTES / 2));
    }

    #[test]
    fn room_comes_back_only_when_the_registry_has_the_new_head() {
        let mut journal = journal_with(4);
        let head = journal.head_at(Seq(3));
        assert_eq!(journal.owners_room_bytes(), 0);
        journal.release(head);
        assert!(journal.owners_room_bytes() == 3072 && journal.seqs().eq([Seq(3)..Seq(4)]));
    }

    #[test]
    fn positions_wrap_at_the_end_of_the_ring() {
        let extents = journal_with(0).extents_of(2 * RING_BYTES - 512..2 * RING_BYTES + 1024);
        assert!(extents.eq([START + RING_BYTES - 512..START + RING_BYTES, START..START + 1024]));
    }

    #[test]
    fn the_set_of_what_it_covers_follows_every_change() {
        let mut journal = journal_with(4);
        let changes: [fn(&mut Journal); 4] = [
            |it| it.mark_damaged(Seq(2)),
            |it| it.release(it.head_at(Seq(1))),
            Journal::doubt_last_frame,
            |it| it.adopt(Vec::new(), it.tail()),
        ];
        for change in changes {
            let before = journal.durably_covered();
            change(&mut journal);
            assert_eq!(*journal.covered(), journal.seqs().collect());
            assert_eq!(*journal.durably_covered(), journal.durable_seqs().collect());
            assert_ne!(journal.durably_covered(), before);
        }
    }

    #[test]
    fn a_frame_with_a_bad_sector_is_no_copy_but_keeps_its_place() {
        let mut journal = journal_with(2);
        journal.mark_damaged(Seq(0));
        assert!(journal.seqs().eq([Seq(1)..Seq(2)]));
        assert_eq!((journal.head_at(Seq(0)), journal.locate(Seq(1))), (0, Some(1536..2048)));
    }
}
