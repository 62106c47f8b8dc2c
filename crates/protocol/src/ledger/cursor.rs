//! Where in one drive's ledger the next frame goes.
//!
//! A snapshot goes to a half that has none of the frames that a start would need. Those are the halves
//! of the small ledger while it fits there, and of the whole ledger after that.

use std::cell::LazyCell;
use std::ops::Range;

use bytes::Bytes;
use tandem_log::{Geometry, Span};

use super::DriveLedger;
use super::passwords::{ErasureStep, Exposed};
use crate::FlashOp;

/// The two forms of the next frame, each with both of its copies.
pub struct NextFrame<F> {
    pub serial: u64,
    /// For a drive that has the frame before. There is none if every drive needs a snapshot.
    pub update: Option<Bytes>,
    pub snapshot: LazyCell<Bytes, F>,
    /// It has no password in the clear, and nor will any later frame.
    pub is_encrypted: bool,
}

/// What one drive is given for a frame.
pub struct Writes {
    /// Erases frames that are no longer needed. It must be over before the frame is written, which may go
    /// to the same place.
    pub zeros: Option<FlashOp>,
    pub frame: FlashOp,
}

pub struct Cursor {
    geometry: Geometry,
    /// An update starts at a multiple of this, so that it cannot tear the frames before it.
    alignment: u64,
    /// The bytes from the newest durable snapshot to the last durable frame.
    needed: Range<u64>,
    /// The last frame that this run has written here, unless a write has failed since. Whatever
    /// follows the last frame of an earlier run may be torn, so nothing is appended to that.
    last: Option<Write>,
    /// Where in each half the last snapshot started.
    starts: [u64; 2],
    /// Where the snapshot after a failed one starts.
    retry_at: Option<u64>,
    in_flight: Option<Write>,
    exposed: Exposed,
}

#[derive(Clone, Copy)]
struct Write {
    serial: u64,
    /// Where the last snapshot starts, where this frame ends, and where their half ends.
    start: u64,
    end: u64,
    limit: u64,
}

impl Cursor {
    pub fn after(ledger: &DriveLedger) -> Self {
        let (geometry, needed) = (ledger.drive.geometry, ledger.needed.clone());
        let alignment = ledger.drive.write_alignment();
        Self {
            geometry,
            alignment,
            needed,
            last: None,
            starts: [0; 2],
            retry_at: None,
            in_flight: None,
            exposed: ledger.exposed.clone(),
        }
    }

    /// Whether this frame is the last that the drive has taken.
    pub fn has(&self, serial: u64) -> bool {
        self.last.is_some_and(|it| it.serial == serial)
    }

    /// The serial number of the frame that is being written.
    pub fn writing(&self) -> Option<u64> {
        Some(self.in_flight?.serial)
    }

    /// Whether nothing is left to do about passwords in the clear.
    pub fn is_erased(&self) -> bool {
        self.exposed.is_erased()
    }

    pub fn give_up_erasing(&mut self) {
        self.exposed = Exposed::default();
    }

    /// After a start or a failed write, a later snapshot than the needed one may turn up. So nothing is
    /// erased until a frame has succeeded, and never in a physical sector that has a needed frame.
    fn next_erasure_step(&mut self) -> Option<ErasureStep> {
        let Write { start, end, .. } = self.last?;
        self.exposed.next_step(self.whole_sectors(start..end))
    }

    fn whole_sectors(&self, bytes: Range<u64>) -> Range<u64> {
        bytes.start - bytes.start % self.alignment..bytes.end.next_multiple_of(self.alignment)
    }

    /// The writes for this drive, unless its ledger is too small. They must be
    /// [finished](Self::finish) before others are begun.
    pub fn begin(&mut self, frame: &NextFrame<impl FnOnce() -> Bytes>) -> Option<Writes> {
        assert!(self.in_flight.is_none(), "a torn frame must be the last");
        let step = frame.is_encrypted.then(|| self.next_erasure_step()).flatten();
        let after = |last: &Write| last.end.next_multiple_of(self.alignment);
        let update = self.last.zip(frame.update.clone()).filter(|(last, data)| {
            last.serial + 1 == frame.serial
                && after(last) + data.len() as u64 <= last.limit
                && !matches!(step, Some(ErasureStep::Snapshot))
        });
        let (start, offset, limit, data) = match update {
            Some((last, data)) => (last.start, after(&last), last.limit, data),
            None => {
                let half = self.free_half(frame.snapshot.len() as u64)?;
                let (start, data) = self.place_snapshot(&half, frame.snapshot.clone());
                (start, start, half.end, data)
            }
        };
        let (serial, end) = (frame.serial, offset + data.len() as u64);
        self.in_flight = Some(Write { serial, start, end, limit });
        if !frame.is_encrypted {
            self.exposed.note(self.whole_sectors(offset..end), &data);
        }
        let write = |at, data| FlashOp::Write { offset: self.geometry.ledger().start + at, data };
        let zeros = match step {
            Some(ErasureStep::Erase(Range { start, end })) => {
                Some(write(start, vec![0; (end - start) as usize].into()))
            }
            _ => None,
        };
        Some(Writes { zeros, frame: write(offset, data) })
    }

    /// The half for a snapshot whose two copies have `bytes`, if there is room for one copy at least.
    fn free_half(&self, bytes: u64) -> Option<Range<u64>> {
        let small = Some(self.geometry.small_ledger_bytes() / 2).filter(|half| bytes <= *half);
        let large = Some(self.geometry.ledger_bytes() / 2).filter(|half| bytes / 2 <= *half);
        let mut halves = small.into_iter().chain(large).flat_map(|it| [0..it, it..2 * it]);
        halves.find(|half| half.overlap(&self.needed).is_none())
    }

    /// Where in a half a snapshot goes, and the copies of it that fit there. Each try starts one
    /// copy further on than the last, to get past a sector that cannot be written.
    fn place_snapshot(&mut self, half: &Range<u64>, both_copies: Bytes) -> (u64, Bytes) {
        let (which, half_bytes) = (usize::from(half.start > 0), half.end - half.start);
        let copy_bytes = both_copies.len() as u64 / 2;
        let retry = self.retry_at.map(|at| Some(at).filter(|at| at + copy_bytes <= half_bytes));
        let usual = Some(self.starts[which]).filter(|at| at + 2 * copy_bytes <= half_bytes);
        let start = retry.unwrap_or(usual).unwrap_or(0);
        (self.starts[which], self.retry_at) = (start, Some(start + copy_bytes));
        let copies = if start + 2 * copy_bytes <= half_bytes { 2 } else { 1 };
        (half.start + start, both_copies.slice(..copies * copy_bytes as usize))
    }

    /// Returns the frame's serial number, if it is durable.
    pub fn finish(&mut self, succeeded: bool) -> Option<u64> {
        let write = self.in_flight.take().expect("a write was begun");
        self.last = succeeded.then_some(write);
        (self.needed, self.retry_at) = (self.last?.start..write.end, None);
        Some(write.serial)
    }
}
