//! What one guest asks for next, and when.

use std::ops::Range;

use super::{Job, Pace};
use crate::workload::{Arrival, Arrivals, Op, Picker, Shape};

pub(super) struct Wanted {
    pub op: Op,
    /// `None` in a closed loop, where it is due whenever there is room for it.
    pub due: Option<f64>,
}

pub(super) enum Source {
    Open(Arrivals),
    Closed { left: u64 },
    Listed(Vec<Range<u64>>),
}

impl Source {
    pub fn new(job: &Job, picker: &mut Picker) -> Self {
        let shape = &job.shape;
        match job.pace {
            Pace::Open { writes_per_second } => {
                let per_second = writes_per_second * shape.requests_per_write();
                let rng = fastrand::Rng::new();
                Self::Open(Arrivals::new(rng, per_second, shape.bursts, shape.surge_share()))
            }
            Pace::Closed { requests, .. } => Self::Closed { left: requests },
            Pace::EndToEnd { .. } => Self::Listed(picker.end_to_end()),
        }
    }

    /// `None` once the job is done.
    pub fn next(&mut self, shape: &Shape, picker: &mut Picker) -> Option<Wanted> {
        match self {
            Self::Open(arrivals) => {
                let Arrival { due, in_surge } = arrivals.next();
                Some(Wanted { op: picker.pick(shape, in_surge), due: Some(due) })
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
