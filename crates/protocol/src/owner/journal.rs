//! The array journal: a ring past the end of the disk, under the same fence, that every takeover
//! reads. A record there needs no other copy.
//!
//! An owner uses at most half of it. The rest is for a takeover's tail.
//!
//! A bad sector past the last frame does no harm. One that hides a frame, or the place where the
//! next would start, makes a takeover wait until it can be read or the operator accepts the loss.

use std::collections::{BTreeSet, VecDeque};
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::future::join_all;
use serde::{Deserialize, Serialize};
use tandem_log::record::{Outline, Record};
use tandem_log::{SECTOR_BYTES, Seq, Span, frame};

use super::Owner;
use super::array::MediumError;
use crate::ArrayOp;

/// How often a takeover tries again to read a bad sector.
const REREAD_INTERVAL: Duration = Duration::from_secs(1);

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

/// Positions count bytes from the journal's first use, without wrapping.
#[derive(Default)]
pub struct Journal {
    pub frames: VecDeque<Frame>,
    pub tail: u64,
    /// The positions of frames that failed to give a record back, and no longer count as a copy.
    damaged: BTreeSet<u64>,
    /// The volume's byte that a takeover waits to be able to read.
    blocked_at: Option<u64>,
    cut_short: bool,
}

impl Journal {
    pub fn seqs(&self) -> impl Iterator<Item = Range<Seq>> {
        let sound = self.frames.iter().filter(|frame| !self.damaged.contains(&frame.position));
        sound.map(|frame| frame.seqs.clone()).filter(|seqs| !seqs.is_empty())
    }

    pub fn blocked_at(&self) -> Option<u64> {
        self.blocked_at
    }

    /// Whether the operator had it opened without its end. How far the log reached is then unknown.
    pub fn is_cut_short(&self) -> bool {
        self.cut_short
    }

    /// Where the oldest frame starts that is still needed at a watermark.
    pub fn head_at(&self, watermark: Seq) -> u64 {
        self.frames.iter().find(|it| it.seqs.end > watermark).map_or(self.tail, |it| it.position)
    }

    /// Forgets the frames before a head that the registry has.
    pub fn release(&mut self, head: u64) {
        while self.frames.pop_front_if(|frame| frame.position < head).is_some() {}
        self.damaged.retain(|position| *position >= head);
    }

    fn push(&mut self, seqs: Range<Seq>) {
        let position = self.tail;
        self.tail += frame::HEADER_BYTES + seqs.bytes();
        self.frames.push_back(Frame { position, seqs });
    }
}

/// The leading records that fit in one frame of at most `room_bytes`.
fn one_frame<'a>(records: impl Iterator<Item = &'a Record>, room_bytes: u64) -> Vec<Record> {
    let mut size = frame::HEADER_BYTES;
    let fits = |record: &&Record| {
        size += record.seqs().bytes();
        size <= room_bytes.min(frame::MAX_BYTES)
    };
    records.take_while(fits).cloned().collect()
}

impl Owner {
    pub(super) fn journal_bytes(&self) -> u64 {
        self.entry.borrow().spec.volume.journal_bytes
    }

    fn journal_used_bytes(&self) -> u64 {
        self.journal.borrow().tail.saturating_sub(self.entry.borrow().journal_head)
    }

    fn journal_room_bytes(&self) -> u64 {
        (self.journal_bytes() / 2).saturating_sub(self.journal_used_bytes())
    }

    pub(super) fn journal_takes(&self, record: &Record) -> bool {
        frame::HEADER_BYTES + record.seqs().bytes() <= self.journal_room_bytes()
    }

    /// Whether writes may count on the journal. The margin is for those already in flight.
    pub(super) fn journal_has_room(&self) -> bool {
        self.journal_used_bytes() < self.journal_bytes() / 4
    }

    pub(super) fn journal_is_filling(&self) -> bool {
        self.journal_used_bytes() > self.journal_bytes() / 8
    }

    /// The one or two byte ranges of the volume that some journal positions wrap to.
    fn unwrap_positions(&self, positions: Range<u64>) -> impl Iterator<Item = Range<u64>> + use<> {
        let (base, size) = (self.entry.borrow().spec.size_bytes, self.journal_bytes());
        let start = positions.start % size;
        let end = start + (positions.end - positions.start);
        let halves = [start..end.min(size), 0..end.saturating_sub(size)];
        halves.into_iter().filter(|it| !it.is_empty()).map(move |it| base + it.start..base + it.end)
    }

    async fn read_journal(&self, positions: Range<u64>) -> Result<Bytes, MediumError> {
        let read = |at: Range<u64>| {
            self.retry_unless_medium_error(ArrayOp::Read {
                offset: at.start,
                len: at.end - at.start,
            })
        };
        let halves = join_all(self.unwrap_positions(positions).map(read)).await;
        Ok(halves.into_iter().collect::<Result<Vec<_>, _>>()?.concat().into())
    }

    /// Reads as far as the first bad sector, which it finds by halving.
    async fn read_journal_prefix(&self, positions: Range<u64>) -> Bytes {
        let (mut prefix, mut step) = (Vec::new(), positions.end - positions.start);
        loop {
            let from = positions.start + prefix.len() as u64;
            step = step.min(positions.end - from);
            if step == 0 {
                return prefix.into();
            }
            match self.read_journal(from..from + step).await {
                Ok(bytes) => prefix.extend_from_slice(&bytes),
                Err(MediumError) => step = step / SECTOR_BYTES / 2 * SECTOR_BYTES,
            }
        }
    }

    /// Appends one frame. Only one is ever in flight, so a torn frame is always the last.
    async fn append_frame(&self, records: &[Record]) {
        let position = self.journal.borrow().tail;
        let mut bytes = frame::encode(position, records);
        self.node.counters.borrow_mut().journal_bytes += bytes.len() as u64;
        let writes = self.unwrap_positions(position..position + bytes.len() as u64).map(|at| {
            let data = bytes.split_to((at.end - at.start) as usize);
            self.insist(ArrayOp::Write { offset: at.start, data, durable: true })
        });
        join_all(writes).await;
        self.journal
            .borrow_mut()
            .push(records[0].seqs().start..records[records.len() - 1].seqs().end);
    }

    /// Commits through the journal the records that the mirrors are not committing.
    pub(super) async fn keep_journal(self: Rc<Self>) {
        loop {
            let room = self.journal_room_bytes();
            let records = match self.journal_due() {
                Some(due) if due <= self.node.now() => {
                    one_frame(self.tail.borrow().pending.iter().map(|it| &it.record), room)
                }
                _ => Vec::new(),
            };
            let (Some(first), Some(last)) = (records.first(), records.last()) else {
                self.changed.next().await;
                continue;
            };
            self.append_frame(&records).await;
            let seqs = first.seqs().start..last.seqs().end;
            self.tail.borrow_mut().within(&seqs).for_each(|pending| pending.journaled = true);
            self.advance();
        }
    }

    /// Appends a takeover's consecutive records. Returns whether there was room.
    pub async fn journal_tail(&self, mut records: &[Record]) -> bool {
        while !records.is_empty() {
            let room = self.journal_bytes().saturating_sub(self.journal_used_bytes());
            let frame = one_frame(records.iter(), room);
            if frame.is_empty() {
                return false;
            }
            self.append_frame(&frame).await;
            records = &records[frame.len()..];
        }
        true
    }

    /// Reads the journal from its head, after the fence. Returns its records' outlines, and the
    /// highest commit point in them.
    pub async fn load_journal(&self) -> (Vec<Outline>, Seq) {
        let (head, size) = (self.entry().journal_head, self.journal_bytes());
        self.journal.borrow_mut().tail = head;
        let (mut outlines, mut committed) = (Vec::new(), Seq(0));
        // What is read here will be relied on, so it must not be something that the array can forget.
        self.insist(ArrayOp::Flush).await;
        if size == 0 {
            return (outlines, committed);
        }
        let mut buffer = self.read_journal_prefix(head..head + frame::HEADER_BYTES).await;
        loop {
            let position = self.journal.borrow().tail;
            // The size of the frame here, or of the header that shows that there is none.
            let needed = |bytes: &[u8]| {
                frame::peek(self.disk.id, position, bytes).unwrap_or(frame::HEADER_BYTES)
            };
            if (buffer.len() as u64) < needed(&buffer) {
                let ahead = position..position + size.min(2 * frame::MAX_BYTES);
                buffer = self.read_journal_prefix(ahead).await;
            }
            let len = needed(&buffer);
            if (buffer.len() as u64) < len.min(size) {
                if self.may_stop_at_bad_sector(position + buffer.len() as u64) {
                    break;
                }
                self.node.clock.sleep(REREAD_INTERVAL).await;
                continue;
            }
            self.journal.borrow_mut().blocked_at = None;
            let Some(records) = frame::decode(self.disk.id, position, &buffer) else { break };
            self.journal
                .borrow_mut()
                .push(records[0].seqs().start..records[records.len() - 1].seqs().end);
            committed = records.iter().map(|it| it.header().committed).fold(committed, Seq::max);
            outlines.extend(records.iter().map(|record| record.outline().clone()));
            buffer = buffer.slice(len as usize..);
        }
        outlines.sort_by_key(|outline| outline.seqs.start);
        outlines.dedup();
        (outlines, committed)
    }

    /// Whether a takeover may go on without what follows a bad sector. If not, it notes why it waits.
    fn may_stop_at_bad_sector(&self, position: u64) -> bool {
        let (entry, journal) = (self.entry(), &mut *self.journal.borrow_mut());
        let (disk, offset) =
            (&entry.spec.name, entry.spec.size_bytes + position % self.journal_bytes());
        let was_blocked = journal.blocked_at.take().is_some();
        // The registry knows where a closed epoch ended, so the verdict will miss no record.
        if entry.owner.is_none() {
            return true;
        }
        if self.disk.loss_accepted.get() > 0 {
            tracing::warn!(disk, offset, "giving up the array journal from a bad sector on");
            journal.cut_short = true;
            return true;
        }
        if !was_blocked {
            tracing::warn!(disk, offset, "the takeover waits: the array cannot read its journal");
        }
        journal.blocked_at = Some(offset);
        false
    }

    pub(super) async fn fetch_from_journal(&self, seqs: Range<Seq>) -> Vec<Record> {
        let frame =
            self.journal.borrow().frames.iter().find(|it| it.seqs.contains(&seqs.start)).cloned();
        let Some(Frame { position, seqs: all }) = frame else { return Vec::new() };
        let start = position + frame::HEADER_BYTES + (all.start..seqs.start).bytes();
        // A record's checksum covers its padding too.
        let len = seqs.bytes().next_multiple_of(self.node.geometry.sector_bytes);
        let len = len.min((seqs.start..all.end).bytes());
        let bytes = self.read_journal_prefix(start..start + len).await;
        let mut records = Record::parse_run(self.disk.id, &bytes);
        if records.first().is_none_or(|first| first.seqs().start != seqs.start) {
            records.clear();
        }
        if records.is_empty() && (bytes.len() as u64) < len {
            self.journal.borrow_mut().damaged.insert(position);
        }
        records
    }
}
