//! Writing records to flash.

use std::collections::VecDeque;
use std::rc::Rc;

use futures_channel::oneshot;
use tandem_log::record::Record;
use tandem_log::segment::{Run, Summary};
use tandem_log::{DiskId, Epoch, Geometry, HostId, Seq};

use super::cache::Class;
use super::flash::Waiter;
use super::store::{SegmentId, Store};
use crate::message::AppendContext;
use crate::node::Node;
use crate::rules::{Rule, holds};
use crate::{Action, FlashFailed, FlashOp, Urgency};

/// Each of a disk's streams fills its own segments, so that its records stay in long runs and
/// are freed together.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Stream {
    /// New writes.
    Live,
    /// Old records, for repair.
    Bulk,
    /// Read misses.
    Fill,
    /// Read misses of a sequential reader.
    Scan,
}

impl Stream {
    pub const COUNT: usize = 4;
}

/// What to do when a write has finished.
pub enum Completion {
    /// Tell the owner on this host.
    Commit(Epoch),
    /// Tell the owner on another.
    Acknowledge(HostId, AppendContext),
    Tell(oneshot::Sender<bool>),
    Nothing,
}

/// A segment that is being filled.
#[derive(Default)]
pub(super) struct Writer {
    offset: u64,
    records: usize,
    runs: usize,
    next_seq: Option<Seq>,
    in_flight: VecDeque<Write>,
    /// It takes no more records, and gets its summary once those in flight are durable.
    closing: bool,
    failed: bool,
}

struct Write {
    offset: u64,
    records: Vec<Record>,
    then: Completion,
    succeeded: Option<bool>,
}

impl Writer {
    pub fn is_idle(&self) -> bool {
        self.in_flight.is_empty() && !self.closing
    }

    /// Sets room aside for as many of the records as fit before the summary.
    fn reserve(&mut self, records: &[Record], geometry: &Geometry) -> usize {
        let mut fits = |record: &&Record| {
            let runs = self.runs + usize::from(self.next_seq != Some(record.seqs().start));
            let end = self.offset + record.bytes().len() as u64;
            if end + geometry.summary_bytes(runs, self.records + 1) > geometry.segment_bytes {
                return false;
            }
            (self.offset, self.runs, self.next_seq) = (end, runs, Some(record.seqs().end));
            self.records += 1;
            true
        };
        records.iter().take_while(&mut fits).count()
    }
}

impl Store {
    fn open(&mut self, disk: DiskId, stream: Stream) -> Option<SegmentId> {
        if let Some(id) = self.extents(disk).open[stream as usize] {
            return Some(id);
        }
        let id = self
            .recycle(disk, if stream == Stream::Scan { Class::Scan } else { Class::Probation })?;
        let segment = self.segment(id);
        segment.writer = Some(Box::default());
        if matches!(stream, Stream::Live | Stream::Bulk) {
            segment.summary = Some(Box::new(Summary::new(disk)));
        }
        self.extents(disk).open[stream as usize] = Some(id);
        Some(id)
    }

    fn stop_filling(&mut self, id: SegmentId) {
        let segment = self.segment(id);
        let disk = segment.disk;
        segment.writer.iter_mut().for_each(|writer| writer.closing = true);
        for open in &mut self.extents(disk).open {
            open.take_if(|open| *open == id);
        }
    }

    /// Takes the next write that counts as finished, and says whether it is durable.
    fn finish_next(&mut self, id: SegmentId) -> Option<(Write, bool)> {
        let writer = self.segment(id).writer.as_mut()?;
        let at = writer.in_flight.iter().position(|write| write.succeeded.is_some())?;
        if at > 0 && holds(Rule::SegmentOrder) {
            return None;
        }
        let write = writer.in_flight.remove(at)?;
        writer.failed |= write.succeeded == Some(false);
        if writer.failed {
            self.stop_filling(id);
            return Some((write, false));
        }
        let mut offset = write.offset;
        for record in &write.records {
            self.add_run(id, Run { seqs: record.seqs(), offset });
            self.segment(id)
                .summary
                .iter_mut()
                .for_each(|summary| summary.push(record.header(), offset));
            let extents = self.extents(record.header().disk);
            extents.committed = extents.committed.max(record.header().committed);
            offset += record.bytes().len() as u64;
        }
        Some((write, true))
    }
}

impl Node {
    /// Starts one write, of as many of the records as fit in a segment. Returns how many that is,
    /// which is none if the flash is full or failing.
    pub fn append(
        self: &Rc<Self>,
        disk: DiskId,
        stream: Stream,
        records: &[Record],
        then: Completion,
    ) -> usize {
        if !self.flash_state().is_working() {
            return 0;
        }
        let (id, offset, records) = loop {
            let mut store = self.store.borrow_mut();
            let Some(id) = store.open(disk, stream) else { return 0 };
            let writer = store.segment(id).writer.as_mut().expect("an open segment has a writer");
            let offset = writer.offset;
            let records = &records[..writer.reserve(records, &self.geometry)];
            if let Some(last) = records.last() {
                let write = Write { offset, records: records.to_vec(), then, succeeded: None };
                writer.in_flight.push_back(write);
                if !last.seqs().start.is_fill() && holds(Rule::KeepNeededRecords) {
                    store.hold(id, last.seqs().end);
                }
                break (id, offset, records);
            }
            store.stop_filling(id);
            drop(store);
            self.close_if_ready(id);
        };
        let urgency = if stream == Stream::Live { Urgency::Guest } else { Urgency::Background };
        let request =
            FlashOp::Write { offset: self.flash_offset(id, offset), data: Record::join(records) };
        let op = self.device.borrow_mut().start(Waiter::Append(id, offset));
        self.act(Action::Flash { op, urgency, request });
        records.len()
    }

    /// Makes old records durable.
    pub async fn put(self: &Rc<Self>, disk: DiskId, mut records: &[Record]) -> bool {
        while let Some(first) = records.first() {
            if self.has_copy(disk, &first.seqs()) {
                records = &records[1..];
                continue;
            }
            let (sender, durable) = oneshot::channel();
            records =
                &records[self.append(disk, Stream::Bulk, records, Completion::Tell(sender))..];
            if durable.await != Ok(true) {
                return false;
            }
        }
        true
    }

    pub(super) fn flash_offset(&self, segment: SegmentId, offset: u64) -> u64 {
        u64::from(segment.0) * self.geometry.segment_bytes + offset
    }

    /// The driver has finished the write at `offset` in a segment.
    pub(super) fn appended(self: &Rc<Self>, id: SegmentId, offset: u64, succeeded: bool) {
        let disk = {
            let mut store = self.store.borrow_mut();
            let segment = store.segment(id);
            let mut writes = segment.writer.iter_mut().flat_map(|writer| &mut writer.in_flight);
            if let Some(write) = writes.find(|write| write.offset == offset) {
                write.succeeded = Some(succeeded);
            }
            segment.disk
        };
        // Everything is settled in the store before anyone hears, since they may append at once.
        let finished: Vec<_> =
            std::iter::from_fn(|| self.store.borrow_mut().finish_next(id)).collect();
        if !finished.is_empty() {
            self.close_if_ready(id);
        }
        let Some(disk) = self.known_disk(disk) else { return };
        for (Write { records, then, .. }, durable) in finished {
            match then {
                Completion::Commit(epoch) => {
                    if let Some(owner) = disk.claim().filter(|owner| owner.epoch == epoch) {
                        let result = if durable { Ok(()) } else { Err(FlashFailed) };
                        owner.write_path().stored_locally(records[0].seqs(), result);
                    }
                }
                Completion::Acknowledge(to, asked) if durable => {
                    disk.acknowledge(to, asked, records[0].seqs())
                }
                Completion::Acknowledge(to, _) => self.pong(to, None),
                Completion::Tell(sender) => drop(sender.send(durable)),
                Completion::Nothing => {}
            }
        }
    }

    /// Puts no more records in a segment, and gives it its summary.
    pub(super) fn close_segment(self: &Rc<Self>, id: SegmentId) {
        let mut store = self.store.borrow_mut();
        if store.segment(id).writer.as_ref().is_some_and(|writer| !writer.closing) {
            store.stop_filling(id);
            drop(store);
            self.close_if_ready(id);
        }
    }

    fn close_if_ready(self: &Rc<Self>, id: SegmentId) {
        let mut store = self.store.borrow_mut();
        let segment = store.segment(id);
        if !segment.writer.as_ref().is_some_and(|it| it.closing && it.in_flight.is_empty()) {
            return;
        }
        let Some(summary) = segment.summary.as_ref().filter(|summary| summary.records() > 0) else {
            segment.writer = None;
            return;
        };
        let data = summary.encode(&self.geometry);
        let offset = self.flash_offset(id, self.geometry.segment_bytes - data.len() as u64);
        let node = self.clone();
        self.spawn(Urgency::Background, async move {
            let written = node.flash(Urgency::Background, FlashOp::Write { offset, data }).await;
            let mut store = node.store.borrow_mut();
            let segment = store.segment(id);
            segment.writer = None;
            segment.summary.take_if(|_| written.is_ok());
        });
    }
}
