//! The threads that run a host's shards: one of them, and more only while that one is too busy.
//!
//! There are as many data threads as shards. The first runs every shard, and the *spare* ones sleep.
//! When the first is overloaded, it calls a spare to take its busiest shard, and goes on running that
//! shard until the spare is awake. The spare gives it back once one thread would do again. With
//! [`Polling::Always`](crate::Polling::Always), each thread keeps a shard for good.
//!
//! Each turn serves the small requests of all the thread's shards. If there were none, it gives one
//! shard's large requests a slice, and then perhaps background work. A slice takes some microseconds,
//! which is all that a small request ever waits for. In a lasting overload, every turn does all three.

mod movable;
mod roster;

use std::io;
use std::sync::mpsc;

use tandem_protocol::Time;

pub use self::roster::{Roster, ShardSet};
use crate::clock;
use crate::event_loop::{EventLoop, Served};
use crate::pacing::{BackgroundShare, Load, Poller, Precedence, SPARE_STAYS};
use crate::trace::Work;

/// Which data thread one is. A call names the shard to take.
pub enum Role {
    First { spares: Vec<mpsc::Sender<usize>> },
    Spare { calls: mpsc::Receiver<usize> },
}

impl Role {
    /// The roles of so many threads, in order.
    pub fn all(threads: usize) -> impl Iterator<Item = Self> {
        let (spares, calls): (_, Vec<_>) = (1..threads).map(|_| mpsc::channel()).unzip();
        let others = calls.into_iter().map(|calls| Self::Spare { calls });
        std::iter::once(Self::First { spares }).chain(others)
    }
}

pub struct DataThread<'a> {
    roster: &'a Roster,
    index: usize,
    /// The shard that a spare thread has.
    borrowed: Option<usize>,
    poller: Poller,
    precedence: Precedence,
    background: BackgroundShare,
    load: Load,
    /// When its last step ended, apart from those that found nothing to do.
    now: Time,
    /// What it has done since it last left each shard, for that shard's trace.
    meanwhile: Vec<Work>,
    /// The last turn looked for background work in every shard, and found none.
    rested: bool,
    next_large: usize,
    next_background: usize,
}

impl<'a> DataThread<'a> {
    pub fn new(roster: &'a Roster, index: usize, poller: Poller) -> Self {
        Self {
            roster,
            index,
            borrowed: None,
            poller,
            precedence: Precedence::default(),
            background: BackgroundShare::default(),
            load: Load::new(roster.len(), clock::now()),
            now: clock::now(),
            meanwhile: vec![Work::Polling; roster.len()],
            rested: false,
            next_large: 0,
            next_background: 0,
        }
    }

    /// Runs until a shard is told to stop.
    pub fn run(mut self, role: Role) -> io::Result<()> {
        match role {
            Role::First { spares } => self.run_first(&spares),
            Role::Spare { calls } => {
                std::iter::once(self.index).chain(calls).try_for_each(|it| self.run_borrowed(it))
            }
        }
    }

    fn run_first(&mut self, spares: &[mpsc::Sender<usize>]) -> io::Result<()> {
        while !self.roster.is_stopped() {
            self.turn()?;
            let Some(period) = self.load.end_period(self.now) else { continue };
            self.roster.set_first_load(period.percent);
            if period.is_overload()
                && let Some(spare) = self.roster.reserve_spare(period.busiest)
            {
                // It has ended only if the host is stopping.
                spares[spare - 1].send(period.busiest).unwrap_or_default();
            }
        }
        Ok(())
    }

    fn run_borrowed(&mut self, shard: usize) -> io::Result<()> {
        self.roster.borrow(shard);
        (self.borrowed, self.now) = (Some(shard), clock::now());
        self.load = Load::new(self.roster.len(), self.now);
        // Otherwise the time that it has slept could pass for time lost on a shared core.
        self.poller.guest_is_active(self.now);
        self.precedence.rested(self.now);
        self.background.pass(self.now);
        while !self.roster.is_stopped()
            && (self.poller.never_sleeps()
                || self.load.is_needed(self.now, self.roster.first_load()))
        {
            self.turn()?;
        }
        self.roster.give_back(shard, self.index);
        Ok(())
    }

    fn shards(&self) -> ShardSet {
        self.borrowed.map_or_else(|| self.roster.not_lent(), ShardSet::of)
    }

    fn turn(&mut self) -> io::Result<()> {
        let (shards, mut any, mut busy) = (self.shards(), false, false);
        let elsewhere = self.roster.all_but(shards);
        for shard in shards.starting_at(0) {
            let served = self.visit(shard, Work::SmallRequests, |it| it.serve_urgent(elsewhere))?;
            (any, busy) = (any | served.any, busy | served.has_more);
        }
        self.now = clock::now();
        if self.precedence.ends_turn(self.now, any) {
            self.background.pass(self.now);
            return Ok(());
        }
        busy |= self.serve_large_requests(shards)?;
        busy |= self.do_background_work(shards)?;
        if busy { Ok(()) } else { self.wait() }
    }

    /// Does some `work` in a shard. If that is just changing threads, the turn counts as unfinished.
    #[inline]
    fn visit(
        &mut self,
        shard: usize,
        work: Work,
        step: impl FnOnce(&mut EventLoop) -> io::Result<Served> + Send,
    ) -> io::Result<Served> {
        let (roster, thread, is_borrowed) = (self.roster, self.index, self.borrowed.is_some());
        let meanwhile = std::mem::replace(&mut self.meanwhile[shard], Work::Polling);
        let visited = roster.shard(shard).try_with(|it| {
            // A spare may already be asleep on this shard, and would miss what the step leaves to do.
            (is_borrowed || roster.not_lent().has(shard)).then(|| {
                it.resume(thread, meanwhile);
                (step(it), it.take_activity(), it.is_stopped())
            })
        });
        let Some((served, activity, is_stopped)) = visited.flatten() else {
            // Its last thread may be waiting for this very core.
            std::thread::yield_now();
            return Ok(Served { any: false, has_more: true });
        };
        if is_stopped {
            roster.stop();
        }
        let (served, began) = (served?, self.now);
        // Reading the clock takes about as long as a visit that finds nothing to do.
        if served.any || served.has_more || activity.is_some() {
            self.now = clock::now();
        }
        if let Some(activity) = activity {
            self.poller.note(activity, self.now);
        }
        if served.any {
            self.load.add(shard, self.now - began);
            self.meanwhile.fill(work);
            self.meanwhile[shard] = Work::Polling;
        }
        Ok(served)
    }

    /// Gives a slice to the next shard that has large requests. Returns whether there may be more.
    fn serve_large_requests(&mut self, shards: ShardSet) -> io::Result<bool> {
        let mut has_more = false;
        for shard in shards.starting_at(self.next_large) {
            let now = self.now;
            let served = self.visit(shard, Work::LargeRequests, |it| Ok(it.serve_large(now)))?;
            if served.any {
                self.next_large = shard + 1;
                return Ok(true);
            }
            has_more |= served.has_more;
        }
        Ok(has_more)
    }

    /// The same for background work, if it is its turn.
    fn do_background_work(&mut self, shards: ShardSet) -> io::Result<bool> {
        self.rested = false;
        let quiet = self.poller.quiet(self.now);
        let Some(slice) = self.background.slice(self.now, quiet) else { return Ok(false) };
        let (until, mut any, mut has_more) = (self.now + slice, false, false);
        for shard in shards.starting_at(self.next_background) {
            let served = self.visit(shard, Work::Background, |it| Ok(it.work_until(until)))?;
            (any, has_more) = (any | served.any, served.has_more);
            if has_more {
                self.next_background = shard + 1;
                break;
            }
        }
        self.background.end_slice(self.now, has_more);
        self.rested = !any && !has_more;
        Ok(!self.rested)
    }

    /// Ends a turn that has left nothing to do.
    fn wait(&mut self) -> io::Result<()> {
        if self.poller.should_poll(self.now) {
            self.now = self.poller.offer_core(self.now);
            return Ok(());
        }
        if !self.rested || self.roster.is_stopped() {
            return Ok(());
        }
        let (shards, now) = (self.shards(), self.now);
        for shard in shards.starting_at(0) {
            let prepare = |it: &mut EventLoop| {
                Ok(Served { any: false, has_more: !it.prepare_to_sleep(now)? })
            };
            if self.visit(shard, Work::Polling, prepare)?.has_more {
                return Ok(());
            }
        }
        if self.borrowed.is_none() {
            self.roster.set_first_load(0);
        }
        self.roster.sleep(shards, self.borrowed.map(|_| SPARE_STAYS))?;
        self.now = clock::now();
        self.precedence.rested(self.now);
        shards.starting_at(0).for_each(|shard| self.meanwhile[shard] = Work::Asleep);
        Ok(())
    }
}
