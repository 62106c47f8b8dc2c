//! The thread that runs a shard, and how it divides its time.
//!
//! Each turn serves the shard's small requests. If there were none, large requests and background work
//! each take a step. That lasts some microseconds, which is all that a small request ever waits for.
//! [`Precedence`] says how a lasting overload is shared.

use std::io;
use std::time::Duration;

use tandem_protocol::Time;

use crate::clock;
use crate::event_loop::EventLoop;
use crate::pacing::{Poller, Precedence};

pub struct DataThread {
    shard: EventLoop,
    poller: Poller,
    precedence: Precedence,
    /// When its last step ended, apart from those that found nothing to do.
    now: Time,
}

impl DataThread {
    pub fn new(shard: EventLoop, poller: Poller) -> Self {
        Self { shard, poller, precedence: Precedence::default(), now: clock::now() }
    }

    /// Runs until the shard is told to stop.
    pub fn run(&mut self) -> io::Result<()> {
        while !self.shard.is_stopped() {
            self.turn()?;
        }
        Ok(())
    }

    fn turn(&mut self) -> io::Result<()> {
        let began = self.now;
        let small = self.shard.serve_urgent(began)?;
        self.end_step();
        let (others_began, slice) = match small.any {
            true => (self.now, self.precedence.after_small_requests(self.now - began)),
            false => (began, Some(Duration::ZERO)),
        };
        let Some(slice) = slice else { return Ok(()) };
        let has_more = self.do_other_work(slice);
        if !has_more && !small.has_more {
            self.rest()?;
        }
        self.precedence.after_other_work(self.now - others_began, has_more);
        Ok(())
    }

    /// Large requests and background work each take a step, and more for `slice`. Returns whether there were any.
    fn do_other_work(&mut self, slice: Duration) -> bool {
        let large = self.shard.serve_large(self.now, slice);
        if large {
            self.end_step();
        }
        let background = self.shard.work_until(self.now + slice);
        if background {
            self.end_step();
        }
        large || background
    }

    fn rest(&mut self) -> io::Result<()> {
        if self.poller.should_poll(self.now) {
            self.now = self.poller.offer_core(self.now);
        } else if self.shard.sleep(self.now)? {
            self.now = clock::now();
        }
        Ok(())
    }

    fn end_step(&mut self) {
        self.now = clock::now();
        if let Some(activity) = self.shard.take_activity() {
            self.poller.note(activity, self.now);
        }
    }
}
