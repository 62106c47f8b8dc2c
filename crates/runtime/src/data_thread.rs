//! The thread that runs a shard, and how it divides its time.
//!
//! Each turn serves the shard's small requests. If there were none, it gives large requests a slice, and
//! then perhaps background work. A slice takes some microseconds, which is all that a small request ever
//! waits for. In a lasting overload, every turn does all three.

use std::io;

use tandem_protocol::Time;

use crate::clock;
use crate::event_loop::{EventLoop, Served};
use crate::pacing::{BackgroundShare, Poller, Precedence};

pub struct DataThread {
    shard: EventLoop,
    poller: Poller,
    precedence: Precedence,
    background: BackgroundShare,
    /// When its last step ended, apart from those that found nothing to do.
    now: Time,
}

impl DataThread {
    pub fn new(shard: EventLoop, poller: Poller) -> Self {
        let (precedence, background) = Default::default();
        Self { shard, poller, precedence, background, now: clock::now() }
    }

    /// Runs until the shard is told to stop.
    pub fn run(&mut self) -> io::Result<()> {
tandem_log::x::on(); while !self.shard.is_stopped() { tandem_log::x::m("idle"); tandem_log::x::turn();
            self.turn()?;
        }
        Ok(())
    }

    fn turn(&mut self) -> io::Result<()> {
        let small = self.shard.serve_urgent(self.now)?;
        self.end_step();
        if self.precedence.ends_turn(self.now, small.any) {
            self.background.pass(self.now);
            return Ok(());
        }
        let large = self.shard.serve_large(self.now);
        if large {
            self.end_step();
        }
        let background = self.do_background_work();
        if small.has_more || large || background.as_ref().is_some_and(|it| it.any || it.has_more) {
            return Ok(());
        }
        if self.poller.should_poll(self.now) {
            self.now = self.poller.offer_core(self.now);
        } else if background.is_some() && self.shard.sleep(self.now)? {
            self.now = clock::now();
            self.precedence.rested(self.now);
        }
        Ok(())
    }

    fn end_step(&mut self) {
        self.now = clock::now();
        if let Some(activity) = self.shard.take_activity() {
            self.poller.note(activity, self.now);
        }
    }

    /// Returns `None` if it is not its turn.
    fn do_background_work(&mut self) -> Option<Served> {
        let slice = self.background.slice(self.now, self.poller.quiet(self.now))?;
        let served = self.shard.work_until(self.now + slice);
        if served.any {
            self.end_step();
        }
        self.background.end_slice(self.now, served.has_more);
        Some(served)
    }
}
