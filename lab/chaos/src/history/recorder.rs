//! Puts the facts of many threads in one order, and hands them to a sink.

use std::io;
use std::ops::Range;
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use super::{Attachment, Event, Fact, Moment, Op, Outcome, RequestId};

/// A request's id is its recorder's clock above a counter of this many bits. Its top bit is
/// clear, so that it can be a client's tag.
const COUNTER_BITS: u32 = 40;

/// Where a history goes.
pub trait Sink: Send {
    /// Takes the next event.
    fn put(&mut self, event: Event) -> io::Result<()>;

    /// Returns once every event so far would outlive this machine's power.
    fn secure(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// A handle on a history that is being recorded.
#[derive(Clone)]
pub struct Recorder(Arc<Mutex<Tape>>);

struct Tape {
    sink: Box<dyn Sink>,
    /// The wall clock is read once, so that it cannot step back in the middle of a history.
    started: Instant,
    started_ns: u64,
    last: Moment,
    requests: u64,
}

impl Tape {
    fn now(&mut self) -> Moment {
        let ns = self.started_ns + self.started.elapsed().as_nanos() as u64;
        self.last.ns = ns.max(self.last.ns + 1);
        self.last
    }

    fn put(&mut self, fact: Fact) -> io::Result<()> {
        let at = self.now();
        self.sink.put(Event { at, fact })
    }
}

impl Recorder {
    /// Starts a history with a clock of its own.
    pub fn new(sink: impl Sink + 'static) -> Self {
        let since_1970 = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let clock = fastrand::u32(1..1 << (i64::BITS - 1 - COUNTER_BITS));
        Self(Arc::new(Mutex::new(Tape {
            sink: Box::new(sink),
            started: Instant::now(),
            started_ns: since_1970.as_nanos() as u64,
            last: Moment { ns: 0, clock },
            requests: 0,
        })))
    }

    fn tape(&self) -> MutexGuard<'_, Tape> {
        self.0.lock().expect("a sink does not panic")
    }

    /// The time on this history's clock.
    pub fn now(&self) -> Moment {
        self.tape().now()
    }

    /// Records a fact as of now.
    pub fn note(&self, fact: Fact) -> io::Result<()> {
        self.tape().put(fact)
    }

    /// Records a request. A write may be sent only after [`Recorder::secure`], or a power cut
    /// could leave data on the disk that the history cannot account for.
    pub fn sent(&self, via: &Attachment, op: Op, sectors: Range<u64>) -> io::Result<RequestId> {
        let mut tape = self.tape();
        tape.requests += 1;
        let id = RequestId(u64::from(tape.last.clock) << COUNTER_BITS | tape.requests);
        tape.put(Fact::Sent { id, via: via.clone(), op, sectors })?;
        Ok(id)
    }

    /// Records how a request ended.
    pub fn answered(&self, id: RequestId, outcome: Outcome) -> io::Result<()> {
        self.note(Fact::Answered { id, outcome })
    }

    /// See [`Sink::secure`].
    pub fn secure(&self) -> io::Result<()> {
        self.tape().sink.secure()
    }
}
