//! Virtual time, chance, and the steps that are yet to be taken.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BinaryHeap};
use std::time::Duration;

use fastrand::Rng;
use slab::Slab;
use tandem_protocol::{DriveIndex, Event, FlashOp, Identity, Message, OpId, Time};

use super::registry::RegistryStep;
use super::{Fault, Process};
use crate::dice::{Dice, us};
use crate::{Node, Speeds, Weather};

/// Something that will happen.
pub(crate) enum Step {
    /// An event reaches a process, if that still runs.
    Deliver(Process, Event),
    /// A message reaches whichever process runs on a host by then.
    Arrive { from: Identity, to: Node, message: Message },
    /// A process gets to do its work.
    Wake(Process),
    /// A process has had the time to make a flash operation.
    Submit(Process, OpId, DriveIndex, FlashOp),
    /// A flash operation takes effect.
    Flash(Process, OpId),
    /// A daemon looks for drives that it does not have open.
    LookAtDrives(Process),
    /// A request reaches the array.
    Array(u64),
    /// Something happens at the registry.
    Registry(RegistryStep),
    /// A guest has finished thinking.
    Guest(usize),
    /// A fault ends.
    Lift(Fault),
}

/// What every part of the world shares.
pub(crate) struct Agenda {
    pub now: Time,
    pub rng: Rng,
    pub speeds: Speeds,
    pub weather: Weather,
    /// The faults in force, each with the steps that wait for it to end.
    faults: BTreeMap<Fault, Vec<Step>>,
    /// When, then the order of scheduling, then the key in `steps`.
    due: BinaryHeap<Reverse<(Time, u64, usize)>>,
    steps: Slab<Step>,
    scheduled: u64,
}

impl Agenda {
    pub fn new(seed: u64, speeds: Speeds) -> Self {
        Self {
            now: Time(0),
            rng: crate::seeded(seed),
            speeds,
            weather: Weather::default(),
            faults: BTreeMap::new(),
            due: BinaryHeap::new(),
            steps: Slab::new(),
            scheduled: 0,
        }
    }

    pub fn at(&mut self, time: Time, step: Step) {
        self.scheduled += 1;
        self.due.push(Reverse((time.max(self.now), self.scheduled, self.steps.insert(step))));
    }

    pub fn after(&mut self, delay: Duration, step: Step) {
        self.at(self.now + delay, step);
    }

    /// Moves time on to the next step, or to `limit` if that comes first.
    pub fn advance(&mut self, limit: Time) -> Option<Step> {
        match self.due.peek() {
            Some(&Reverse((time, _, key))) if time <= limit => {
                self.due.pop();
                self.now = time;
                Some(self.steps.remove(key))
            }
            _ => {
                self.now = limit;
                None
            }
        }
    }

    /// The steps that are due or held back, in no order.
    pub fn pending(&self) -> impl Iterator<Item = &Step> {
        self.steps.iter().map(|(_, step)| step).chain(self.faults.values().flatten())
    }

    /// About `typical`, but once in `late` times anything up to `worst`.
    pub fn latency(&mut self, typical: Duration, late: u32, worst: Duration) -> Duration {
        if self.rng.one_in(late) {
            return self.rng.span(typical..worst);
        }
        let nanos = typical.as_nanos() as u64;
        Duration::from_nanos(self.rng.u64(nanos * 3 / 4..=nanos * 5 / 4))
    }

    pub fn suffers(&self, fault: Fault) -> bool {
        self.faults.contains_key(&fault)
    }

    pub fn faults(&self) -> impl Iterator<Item = Fault> {
        self.faults.keys().copied()
    }

    pub fn begin(&mut self, fault: Fault) {
        self.faults.entry(fault).or_default();
    }

    /// Holds a step back until a fault that is in force has ended.
    pub fn park(&mut self, fault: Fault, step: Step) {
        self.faults.get_mut(&fault).expect("the fault is in force").push(step);
    }

    /// Returns whether the fault was in force.
    pub fn end(&mut self, fault: Fault) -> bool {
        let Some(parked) = self.faults.remove(&fault) else { return false };
        let shuffled = self.weather.reordered_message != 0;
        for step in parked {
            let delay = if shuffled { self.rng.span(us(1)..us(2000)) } else { Duration::ZERO };
            self.after(delay, step);
        }
        true
    }
}
