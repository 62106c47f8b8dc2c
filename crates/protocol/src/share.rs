//! This host's share of an array, and each disk's share of that.
//!
//! Hosts share the array without a coordinator. Each has a window of requests in flight, and
//! adjusts it from the latency that it sees (see [`controller`]), to keep between one and eight of
//! them queued at the array. The array's throughput divides in proportion to those numbers, so a
//! fuller host keeps more queued. Within a host, disks share the window by weighted fair queueing.
//!
//! One volume may be far slower than the others, or hang. So a disk pays for the time for which it
//! keeps a permit beyond what is usual, and loses the permit once its work is overdue.

mod arrays;
mod controller;
mod misses;
mod spare_reads;

use std::cell::{Cell, OnceCell, RefCell};
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use futures_channel::oneshot;

pub use self::arrays::ArrayShares;
use self::controller::{Aim, Controller, Demand};
pub use self::misses::{MissDemand, MissShare};
use self::spare_reads::SpareReads;
use crate::Time;
use crate::fullness::Fullness;
use crate::task::{OnDrop, Signal};

const WRITES: Aim = Aim {
    tolerance: 1.15,
    scheduling: Duration::from_micros(500),
    gain: 0.5,
    opening_step: 0.25,
    first_requests: 1.0,
    trial_part: 0.75,
    rounds_between_trials: 40.0,
};
/// The most permits that go to keeping one request queued, however slow this host's flash is.
const MOST_PERMITS_EACH: f64 = 4.0;
/// Destage stops reading from the array when guests' reads take this multiple of the unqueued
/// latency.
const READS_MAY_TAKE: f64 = 1.25;
/// How long destage leaves the array's reads alone after a guest's read has had to queue.
const READS_RESERVED_FOR: Duration = Duration::from_secs(2);
/// Work is overdue after this multiple of the usual time. That follows the array, so that the window
/// still limits the load on one that is slow for every volume.
const OVERDUE_MULTIPLE: u32 = 4;
const SHORTEST_OVERDUE: Duration = Duration::from_millis(50);
const LONGEST_EXTENSION: Duration = Duration::from_secs(10);

pub struct ArrayShare(Rc<State>);

struct State {
    /// How many shards divide the host's share among them.
    shards: usize,
    controller: RefCell<Controller>,
    /// When the array last answered.
    time_of_day: Cell<Time>,
    in_flight: Cell<u32>,
    /// How many writes are at the array without a permit, and the time of day at which one last ended.
    bypassing: Cell<(u32, Time)>,
    need: Cell<Fullness>,
    write_latency: Smoothed,
    read_latency: Smoothed,
    /// How long the work of one permit usually takes.
    work_time: Smoothed,
    /// Twice the time after which a permit was last given up, until some work is quick again. Otherwise
    /// the window would limit nothing at an array that has fallen far behind.
    extended_time: Cell<Duration>,
    reads_were_cheaper_at: Cell<Option<Time>>,
    reads_reserved_until: Cell<Time>,
    spare_reads: SpareReads,
    /// Requests for permits, in the order of their virtual finishing times and then of their
    /// arrival.
    waiting: RefCell<BTreeMap<(u64, u64), oneshot::Sender<Slot>>>,
    virtual_now: Cell<u64>,
    arrivals: Cell<u64>,
    background_reads: OnceCell<Rc<State>>,
    misses: OnceCell<MissShare>,
}

/// A moving average of latency, so that one slow request is not taken for a queue.
#[derive(Default)]
struct Smoothed(Cell<Duration>);

impl Smoothed {
    fn add(&self, latency: Duration) -> Duration {
        self.0.set((self.0.get() * 7 + latency) / 8);
        self.0.get()
    }
}

/// A disk's place in the weighted queue for permits.
#[derive(Clone, Default)]
pub struct Turn(Rc<Account>);

#[derive(Default)]
struct Account {
    place: Cell<u64>,
    /// How much of its work has lost its permit, and still goes on.
    overdue: Cell<u32>,
    caught_up: Signal,
}

impl Turn {
    /// Waits until none of its work is overdue.
    pub async fn caught_up(&self) {
        self.0.caught_up.until(|| self.0.overdue.get() == 0).await;
    }

    /// Puts the disk as far back as so many permits would.
    pub fn charge(&self, permits: f64, weight: u64) {
        self.0.place.update(|place| place + (permits * Self::cost(weight) as f64) as u64);
    }

    /// How far back one permit puts a disk.
    fn cost(weight: u64) -> u64 {
        (1 << 20) / weight.max(1)
    }
}

/// A permit for one in-flight array request. Dropping it frees the slot.
pub struct Permit {
    /// `None` once its work is overdue.
    slot: Option<Slot>,
    state: Rc<State>,
    turn: Turn,
    weight: u64,
}

impl Permit {
    /// How long its work may keep it.
    pub fn overdue_after(&self) -> Duration {
        let usual = self.state.work_time.0.get() * OVERDUE_MULTIPLE;
        usual.max(self.state.extended_time.get()).max(SHORTEST_OVERDUE)
    }

    /// Frees the slot, which was `held` so long, although the work goes on.
    pub fn give_up(&mut self, held: Duration) {
        self.pay_for(held);
        self.turn.0.overdue.update(|count| count + u32::from(self.slot.is_some()));
        self.state.extended_time.set((2 * held).min(LONGEST_EXTENSION));
        self.slot = None;
    }

    /// Puts its disk as far back as so many more permits would.
    pub fn charge(&self, permits: u64) {
        self.turn.charge(permits as f64, self.weight);
    }

    /// Its work has ended, and `took` so long.
    pub fn finish(self, took: Duration) {
        self.pay_for(took);
        self.state.work_time.add(took.min(self.overdue_after()));
        self.state.extended_time.update(|time| time.min(2 * took));
    }

    fn pay_for(&self, held: Duration) {
        if let Some(unqueued) = self.state.unqueued_latency().filter(|_| self.slot.is_some()) {
            // One permit buys the usual time, however long the array's queue makes that.
            let usual = self.state.work_time.0.get();
            // The baseline may be that of slow volumes.
            let unqueued = unqueued.min(SHORTEST_OVERDUE / OVERDUE_MULTIPLE);
            // A stall of the whole array is not the fault of those who had its permits.
            let held = held.min(2 * (usual * OVERDUE_MULTIPLE).max(SHORTEST_OVERDUE));
            let permits = held.saturating_sub(usual).div_duration_f64(usual.max(unqueued));
            self.turn.charge(permits, self.weight);
        }
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        if self.slot.is_none() {
            self.turn.0.overdue.update(|count| count - 1);
            self.turn.0.caught_up.notify();
        }
    }
}

/// A place in the window.
struct Slot(Option<Rc<State>>);

impl Drop for Slot {
    fn drop(&mut self) {
        if let Some(state) = self.0.take() {
            state.in_flight.set(state.in_flight.get() - 1);
            state.grant();
        }
    }
}

impl State {
    fn window(&self) -> u32 {
        (self.controller.borrow().window() as u32).max(1)
    }

    fn is_waited_for(&self) -> bool {
        !self.waiting.borrow().is_empty()
    }

    fn grant(self: &Rc<Self>) {
        while self.in_flight.get() < self.window() {
            let Some(((finish, _), sender)) = self.waiting.borrow_mut().pop_first() else { return };
            self.virtual_now.set(finish);
            match sender.send(Slot(Some(self.clone()))) {
                Ok(()) => self.in_flight.set(self.in_flight.get() + 1),
                Err(mut unwanted) => unwanted.0 = None,
            }
        }
    }

    fn unqueued_latency(&self) -> Option<Duration> {
        self.controller.borrow().tolerated()
    }
}

impl ArrayShare {
    pub fn new(shards: usize) -> Self {
        Self::aiming_at(&WRITES, shards)
    }

    fn aiming_at(aim: &'static Aim, shards: usize) -> Self {
        Self(Rc::new(State {
            shards,
            controller: Controller::new(aim).into(),
            time_of_day: Cell::default(),
            in_flight: Cell::default(),
            bypassing: Cell::default(),
            need: Cell::default(),
            write_latency: Smoothed::default(),
            read_latency: Smoothed::default(),
            work_time: Smoothed::default(),
            extended_time: Cell::default(),
            reads_were_cheaper_at: Cell::default(),
            reads_reserved_until: Cell::default(),
            spare_reads: SpareReads::default(),
            waiting: RefCell::default(),
            virtual_now: Cell::default(),
            arrivals: Cell::default(),
            background_reads: OnceCell::new(),
            misses: OnceCell::new(),
        }))
    }

    /// A queue of its own, whose window stays at one, for reads that no guest waits for. They then
    /// neither crowd out a takeover's reads, nor keep a permit from a write.
    pub fn background_reads(&self) -> Self {
        Self(self.0.background_reads.get_or_init(|| Self::new(1).0).clone())
    }

    /// The window for guests' reads.
    pub fn misses(&self) -> &MissShare {
        self.0.misses.get_or_init(MissShare::default)
    }

    /// Tells the windows when the answer came that they are about to hear of.
    pub fn set_time_of_day(&self, time: Time) {
        self.0.time_of_day.set(time);
        self.misses().queue.0.time_of_day.set(time);
    }

    /// How many pieces of work that take `expected` fit in the usual time of a permit, and at least one.
    pub fn fits_in_permit(&self, expected: Duration) -> u64 {
        (self.0.work_time.0.get().div_duration_f64(expected) as u64).clamp(1, 1000)
    }

    pub async fn permit(&self, turn: &Turn, weight: u64) -> Permit {
        let (state, place) = (&self.0, &turn.0.place);
        place.set(place.get().max(state.virtual_now.get()) + Turn::cost(weight));
        let arrival = state.arrivals.replace(state.arrivals.get() + 1);
        let (sender, receiver) = oneshot::channel();
        state.waiting.borrow_mut().insert((place.get(), arrival), sender);
        state.grant();
        let slot = receiver.await.expect("a request leaves the queue only with a permit");
        Permit { slot: Some(slot), state: state.clone(), turn: turn.clone(), weight }
    }

    /// A permit that does not wait, for a request that must go together with one that has waited. It
    /// may overfill the window, and later permits then wait for that much longer.
    pub fn permit_at_once(&self, turn: &Turn, weight: u64) -> Permit {
        let state = self.0.clone();
        turn.charge(1.0, weight);
        state.in_flight.update(|count| count + 1);
        Permit { slot: Some(Slot(Some(state.clone()))), state, turn: turn.clone(), weight }
    }

    /// Notes a write that goes to the array without a permit, for as long as the result lives.
    pub fn bypass(&self) -> impl Sized {
        let State { bypassing, time_of_day, .. } = &*self.0;
        bypassing.update(|(count, ended)| (count + 1, ended));
        OnDrop(|| bypassing.update(|(count, _)| (count - 1, time_of_day.get())))
    }

    /// Adjusts the window from the latency of a write. Call it while the write's permit is still held.
    /// It had been for `gathering` when the write was sent.
    pub fn wrote_in(&self, latency: Duration, gathering: Duration) {
        let state = &self.0;
        if !state.controller.borrow().is_on_trial() {
            state.write_latency.add(latency);
        }
        // Slow volumes may do most of the work, but one quick write shows that they are not the array.
        let most = (latency + gathering) * OVERDUE_MULTIPLE;
        for queue in [state, &self.background_reads().0] {
            queue.work_time.0.update(|usual| usual.min(most));
            queue.extended_time.update(|time| time.min(most));
        }

        // A request that is still gathering its data has a permit, but no place in the array's queue.
        let seconds = latency.as_secs_f64().max(1e-9);
        let permits_each = (1.0 + gathering.as_secs_f64() / seconds).min(MOST_PERMITS_EACH);
        let queued = permits_each * (1.0 + 7.0 * state.need.get().fraction()) / state.shards as f64;
        let (bypassing, ended) = state.bypassing.get();
        let was_bypassed = bypassing > 0 || ended + latency > state.time_of_day.get();
        let is_waiting = state.is_waited_for();
        let demand = Demand { queued, least_window: 1.0, gathering, is_waiting, was_bypassed };
        state.controller.borrow_mut().took(state.time_of_day.get(), latency, demand);
        state.grant();
    }

    /// Records the latency of a guest's read. If those queue, destage leaves the array's reads to
    /// guests.
    pub fn read_in(&self, now: Time, latency: Duration) {
        self.0.spare_reads.note_miss(now);
        let usual = self.0.read_latency.add(latency);
        if self.0.unqueued_latency().is_some_and(|it| usual > it.mul_f64(READS_MAY_TAKE)) {
            self.0.reads_reserved_until.set(now + READS_RESERVED_FOR);
        }
    }

    /// Whether writes queue at the array and reads do not. Destage then reads the gap between two
    /// dirty ranges, so that it can write both in one request.
    pub fn reads_are_cheaper(&self, now: Time) -> bool {
        let are_cheaper = self.is_congested() && !self.are_reads_reserved(now);
        self.0.reads_were_cheaper_at.update(|at| are_cheaper.then_some(now).or(at));
        are_cheaper
    }

    /// The same for a forecast, which must not jump whenever the array's queue is empty for a moment.
    pub fn reads_were_lately_cheaper(&self, now: Time) -> bool {
        self.reads_are_cheaper(now)
            || self.0.reads_were_cheaper_at.get().is_some_and(|at| now - at < READS_RESERVED_FOR)
    }

    /// Whether guests' reads have lately had to queue.
    pub fn are_reads_reserved(&self, now: Time) -> bool {
        now < self.0.reads_reserved_until.get()
    }

    pub fn spare_reads(&self) -> &SpareReads {
        &self.0.spare_reads
    }

    fn is_congested(&self) -> bool {
        self.0.controller.borrow().shows_queue(self.0.write_latency.0.get())
    }

    /// Whether writes queue, at the array or for permits.
    pub fn is_busy(&self) -> bool {
        self.is_congested() || self.0.is_waited_for()
    }

    /// Sets how badly this host needs the array: the fuller it is, the more requests it keeps
    /// queued.
    pub fn set_need(&self, need: Fullness) {
        self.0.need.set(need);
    }

    pub fn window(&self) -> u32 {
        self.0.window()
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    /// Where the window of a full host with a backlog settles, if writes queue for 16 ms.
    fn settled_window(gathering: Duration) -> u32 {
        let share = ArrayShare::new(1);
        share.set_need(Fullness::FULL);
        share.0.in_flight.set(u32::MAX);
        share.0.waiting.borrow_mut().insert((0, 0), oneshot::channel().0);
        share.wrote_in(Duration::from_millis(4), gathering);
        share.set_time_of_day(Time(0) + Duration::from_millis(400));
        (0..5000).for_each(|_| share.wrote_in(Duration::from_millis(20), gathering));
        share.window()
    }

    #[test]
    fn work_that_takes_twice_the_usual_time_costs_two_permits_on_a_congested_array_too() {
        let (share, turn, ms) = (ArrayShare::new(1), Turn::default(), Duration::from_millis);
        share.wrote_in(ms(4), Duration::ZERO);
        share.0.work_time.0.set(ms(100));
        share.permit(&turn, 1).now_or_never().unwrap().finish(ms(200));
        assert_eq!(turn.0.place.get(), 2 * Turn::cost(1));
    }

    #[test]
    fn a_host_whose_flash_is_busy_keeps_as_many_writes_at_the_array_within_a_limit() {
        let windows = [0, 40, 5000].map(|ms| settled_window(Duration::from_millis(ms)));
        assert_eq!(windows, [10, 32, 42]);
    }
}
