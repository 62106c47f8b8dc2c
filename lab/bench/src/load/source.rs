//! What one guest asks for next, and when.

use std::ops::Range;

use fastrand::Rng;

use super::{Job, Pace};
use crate::workload::{Arrival, Arrivals, Op, Picker, Shape, TurnArrivals};

pub(super) struct Wanted {
    pub op: Op,
    /// `None` in a closed loop, where it is due whenever there is room for it.
    pub due: Option<f64>,
}

pub(super) enum Source {
    Open(Arrivals),
    Scattered(Arrivals),
    /// Each series with its next arrival, which is known so that the earlier can be taken.
    OpenWithBulk {
        ordinary: (Arrivals, Arrival),
        added: (TurnArrivals, (f64, bool)),
    },
    Closed {
        left: u64,
    },
    Listed(Vec<Range<u64>>),
}

impl Source {
    pub fn new(job: &Job, picker: &mut Picker) -> Self {
        let shape = &job.shape;
        let arrivals = |writes_per_second: f64| {
            let per_second = writes_per_second * shape.requests_per_write();
            Arrivals::new(Rng::new(), per_second, shape.bursts, shape.surge_share())
        };
        match job.pace {
            Pace::Open { writes_per_second } => Self::Open(arrivals(writes_per_second)),
            Pace::Scattered { writes_per_second } => Self::Scattered(arrivals(writes_per_second)),
            Pace::OpenWithBulk { writes_per_second, turns } => {
                let mut ordinary = arrivals(writes_per_second);
                let mut added = TurnArrivals::new(Rng::new(), turns);
                let first = (ordinary.next(), added.next());
                Self::OpenWithBulk { ordinary: (ordinary, first.0), added: (added, first.1) }
            }
            Pace::Closed { requests, .. } => Self::Closed { left: requests },
            Pace::EndToEnd { sizes, .. } => Self::Listed(picker.end_to_end(sizes)),
        }
    }

    /// `None` once the job is done.
    pub fn next(&mut self, shape: &Shape, picker: &mut Picker) -> Option<Wanted> {
        match self {
            Self::Open(arrivals) => {
                let Arrival { due, in_surge } = arrivals.next();
                Some(Wanted { op: picker.pick(shape, in_surge), due: Some(due) })
            }
            Self::Scattered(arrivals) => {
                Some(Wanted { op: picker.scattered_write(), due: Some(arrivals.next().due) })
            }
            Self::OpenWithBulk { ordinary, added } if ordinary.1.due < added.1.0 => {
                let Arrival { due, in_surge } =
                    std::mem::replace(&mut ordinary.1, ordinary.0.next());
                Some(Wanted { op: picker.pick(shape, in_surge), due: Some(due) })
            }
            Self::OpenWithBulk { added: (arrivals, next), .. } => {
                let (due, is_bulk) = std::mem::replace(next, arrivals.next());
                let op = if is_bulk { picker.bulk_write() } else { picker.block_write(shape) };
                Some(Wanted { op, due: Some(due) })
            }
            Self::Closed { left } => {
                *left = left.checked_sub(1)?;
                let op = picker.pick(shape, fastrand::f64() < shape.surge_share());
                Some(Wanted { op, due: None })
            }
            Self::Listed(writes) => Some(Wanted { op: Op::Write(writes.pop()?), due: None }),
        }
    }
}
