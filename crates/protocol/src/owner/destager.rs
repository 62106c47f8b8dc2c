//! [`Destager`]: writing the log to the array, and sharing the array with write-throughs.

mod destage;
mod relog;
mod stamps;
mod sweep;

use std::cell::{Cell, Ref, RefCell};

use tandem_log::Seq;

use super::Claim;
use crate::destage::sweeps::Sweeps;
use crate::share::Turn;
use crate::task::{Signal, Window};

/// One claim's sweeps, and its turns at the array.
pub struct Destager {
    sweeps: RefCell<Sweeps>,
    /// A sweep may have fallen due. Commits raise it, so no other task may wait for it.
    log_grew: Signal,
    /// The array has failed writes since the last complete pass.
    has_failed_writes: Cell<bool>,
    /// The commit point at which the last round of copies into a filling journal began.
    copy_round: Cell<Seq>,
    /// This disk's places in the host's queue for the array. A sweep asks for one permit at a time,
    /// so in one queue with write-throughs it would get one for every depth of the guest's.
    destage_turn: Turn,
    write_through_turn: Turn,
    /// Only one write-through is in that queue, so that what the disk is charged acts at once.
    write_through_gate: Window,
}

impl Default for Destager {
    fn default() -> Self {
        let (sweeps, has_failed_writes, destage_turn, write_through_turn) = Default::default();
        let (copy_round, write_through_gate) = (Cell::default(), Window::new(1));
        Self {
            sweeps,
            log_grew: Signal::default(),
            has_failed_writes,
            copy_round,
            destage_turn,
            write_through_turn,
            write_through_gate,
        }
    }
}

impl Destager {
    /// Never hold it across an `await`.
    pub fn sweeps(&self) -> Ref<'_, Sweeps> {
        self.sweeps.borrow()
    }

    /// Has the next sweep begin without a rest.
    pub fn hurry(&self) {
        self.sweeps.borrow_mut().hurry();
    }

    /// Records have committed while space is short.
    pub fn note_growth(&self) {
        self.log_grew.notify();
    }

    /// Whether the array has failed writes since the last complete pass.
    pub fn has_failed_writes(&self) -> bool {
        self.has_failed_writes.get()
    }

    /// Call it at each heartbeat, with the end of the log.
    pub fn sample(&self, claim: &Claim, end: Seq) {
        let mut sweeps = self.sweeps.borrow_mut();
        assert!(sweeps.swept() <= end, "no sweep passes the end of the log");
        sweeps.sample(claim.node().now());
        sweeps.ages.sample(claim.node().now(), claim.watermark(), end);
    }
}
