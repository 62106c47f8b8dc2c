//! Finds where a shard's writes wait, for `tandem host trace`.
//!
//! | module | follows |
//! | --- | --- |
//! | `writes` | each write through its stages, from the protocol's probes |
//! | `timeline` | what the shard's thread spends its time on |
//! | `summary` | the finished writes of one trace, in bounded memory |
//!
//! While no trace runs there is no state, and each hook is one branch.

mod stage;
mod summary;
mod timeline;
mod writes;

use std::collections::BTreeMap;

use tandem_protocol::{GuestId, GuestOp, GuestRequest, Message, ProbeEvent, Time};

pub use self::stage::{Stage, Work};
pub use self::summary::{Distribution, Mean, Summary, TracedWrite, Unanswered};
use self::timeline::Timeline;
use self::writes::Writes;
use crate::clock;
use crate::peers::SMALL_MESSAGE_BYTES;

/// Names one of the traces that run at a time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct TraceId(pub u64);

/// One shard's tracer.
#[derive(Default)]
pub(crate) struct Tracer(Option<Box<Tracing>>);

struct Tracing {
    timeline: Timeline,
    writes: Writes,
    /// The writes whose answers are queued in the front end.
    answered: Vec<GuestId>,
    received_bulk: bool,
    summaries: BTreeMap<TraceId, Summary>,
}

impl Tracing {
    /// Ends a step of `work`, and returns the time.
    fn did(&mut self, work: Work) -> Time {
        let (now, was_bulk) = (clock::now(), std::mem::take(&mut self.received_bulk));
        self.timeline.did(if was_bulk { Work::PeersBulk } else { work }, now);
        now
    }
}

impl Tracer {
    pub fn is_on(&self) -> bool {
        self.0.is_some()
    }

    pub fn start(&mut self, id: TraceId) {
        let tracing = self.0.get_or_insert_with(|| {
            Box::new(Tracing {
                timeline: Timeline::new(clock::now(), clock::thread_time),
                writes: Writes::default(),
                answered: Vec::new(),
                received_bulk: false,
                summaries: BTreeMap::new(),
            })
        });
        tracing.summaries.insert(id, Summary::default());
    }

    /// Ends a trace. The last one to end frees all of the tracer's memory.
    pub fn stop(&mut self, id: TraceId) -> Option<Summary> {
        let summary = self.0.as_mut()?.summaries.remove(&id);
        self.0.take_if(|tracing| tracing.summaries.is_empty());
        summary
    }

    #[inline]
    fn if_on(&mut self, hook: impl FnOnce(&mut Tracing)) {
        if let Some(tracing) = &mut self.0 {
            std::hint::cold_path();
            hook(tracing);
        }
    }

    /// The thread has spent the time since the last such call on `work`.
    #[inline]
    pub fn did(&mut self, work: Work) {
        self.if_on(|it| _ = it.did(work));
    }

    /// The same if it found `any` to do. Otherwise it has only polled.
    #[inline]
    pub fn tried(&mut self, work: Work, any: bool) {
        self.did(if any { work } else { Work::Polling });
    }

    /// A peer's message is part of the work in progress.
    #[inline]
    pub fn received(&mut self, message: &Message) {
        self.if_on(|it| it.received_bulk |= message.size_hint() > SMALL_MESSAGE_BYTES);
    }

    /// The front ends are about to look for requests.
    #[inline]
    pub fn looking(&mut self, now: Time) {
        self.if_on(|it| it.timeline.look(now));
    }

    /// They have found none.
    #[inline]
    pub fn found_nothing(&mut self) {
        self.if_on(|it| it.timeline.forget_look());
    }

    /// The host is about to be given a request, which a front end first saw at the time `seen` gives.
    #[inline]
    pub fn submitting(&mut self, request: &GuestRequest, seen: impl FnOnce() -> Time) {
        self.if_on(|it| {
            let bytes = match &request.op {
                GuestOp::Write { data, .. } => data.len() as u64,
                GuestOp::Zero { len, .. } => *len,
                GuestOp::Read { .. }
                | GuestOp::Flush
                | GuestOp::Arrive
                | GuestOp::Status { .. } => return,
            };
            let look = it.timeline.look_at(seen());
            it.writes.begin(request.id, request.disk, bytes, look, clock::now());
        });
    }

    pub fn probe(&mut self, event: ProbeEvent) {
        self.if_on(|it| it.writes.probe(event));
    }

    /// A front end has been given the answer to a request.
    #[inline]
    pub fn answering(&mut self, id: GuestId) {
        self.if_on(|it| {
            if it.writes.answer(id, clock::now()) {
                it.answered.push(id);
            }
        });
    }

    /// The front ends have sent their answers.
    #[inline]
    pub fn answers_sent(&mut self) {
        self.if_on(|it| {
            if it.answered.is_empty() {
                return;
            }
            let now = it.did(Work::SmallRequests);
            for id in it.answered.drain(..) {
                let Some(write) = it.writes.finish(id, now, it.timeline.spent()) else { continue };
                it.summaries.values_mut().for_each(|summary| summary.add(&write));
            }
        });
    }
}

#[cfg(test)]
mod tests {
    use tandem_log::DiskId;
    use tandem_protocol::Generation;

    use super::*;

    fn write(tracer: &mut Tracer) {
        let (id, op) = (GuestId(0), GuestOp::Write { offset: 0, data: vec![0; 512].into() });
        let request =
            GuestRequest { id, disk: DiskId(1), generation: Generation(1), seen: Time(0), op };
        tracer.submitting(&request, clock::now);
        tracer.answering(id);
        tracer.answers_sent();
    }

    #[test]
    fn overlapping_traces_each_count_the_writes_of_their_own_time_and_the_last_frees_all() {
        let mut tracer = Tracer::default();
        write(&mut tracer);
        tracer.start(TraceId(1));
        write(&mut tracer);
        tracer.start(TraceId(2));
        write(&mut tracer);
        assert_eq!(tracer.stop(TraceId(1)).unwrap().small.writes(), 2);
        (0..2).for_each(|_| write(&mut tracer));
        assert_eq!(tracer.stop(TraceId(2)).unwrap().small.writes(), 3);
        assert!(!tracer.is_on() && tracer.stop(TraceId(2)).is_none());
    }
}
