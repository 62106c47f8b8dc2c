//! Which data thread has which shard.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize};
use std::time::Duration;

use rustix::event::{PollFd, PollFlags, poll};
use rustix::io::Errno;
use tandem_protocol::MAX_SHARDS;

use super::movable::Movable;
use crate::doorbell::Doorbell;
use crate::event_loop::EventLoop;

const NO_SHARD: usize = usize::MAX;

/// Some of a host's shards.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct ShardSet(u64);

const _: () = assert!(MAX_SHARDS <= u64::BITS as usize);

impl ShardSet {
    pub fn of(index: usize) -> Self {
        Self(1 << index)
    }

    pub fn first(count: usize) -> Self {
        Self(u64::MAX >> (u64::BITS as usize - count))
    }

    pub fn has(self, index: usize) -> bool {
        self.0 >> index & 1 == 1
    }

    /// Every member once, beginning with the first from `start` on.
    pub fn starting_at(self, start: usize) -> impl Iterator<Item = usize> {
        let mut rest = self.0.rotate_right(start as u32);
        std::iter::from_fn(move || {
            let next = (rest != 0).then(|| rest.trailing_zeros() as usize)?;
            rest &= rest - 1;
            Some((next + start) % u64::BITS as usize)
        })
    }
}

/// A shard, and what its thread sleeps on.
#[repr(align(128))]
struct Seat {
    shard: Movable<EventLoop>,
    events: mio::Registry,
    bell: Arc<Doorbell>,
}

/// What a host's data threads share. The first has every shard that is not lent to a spare one.
pub struct Roster {
    seats: Vec<Seat>,
    lent: AtomicU64,
    /// For each spare thread, the shard that it has or is waking to take.
    called_for: Vec<AtomicUsize>,
    /// How busy the first thread has lately been, in per cent.
    first_load: AtomicU32,
    is_stopped: AtomicBool,
}

impl Roster {
    /// Each thread begins with the shard of its own number, so that all read the flash at once.
    pub fn new(shards: Vec<(mio::Registry, Arc<Doorbell>)>) -> Self {
        let spares = ShardSet::first(shards.len()).0 & !1;
        let seat = |(events, bell)| Seat { shard: Movable::empty(), events, bell };
        let (first_load, is_stopped) = Default::default();
        let called_for = (0..shards.len()).map(AtomicUsize::new).collect();
        let seats = shards.into_iter().map(seat).collect();
        Self { seats, lent: spares.into(), called_for, first_load, is_stopped }
    }

    pub fn len(&self) -> usize {
        self.seats.len()
    }

    pub fn shard(&self, index: usize) -> &Movable<EventLoop> {
        &self.seats[index].shard
    }

    pub fn all_but(&self, set: ShardSet) -> ShardSet {
        ShardSet(ShardSet::first(self.len()).0 & !set.0)
    }

    pub fn not_lent(&self) -> ShardSet {
        self.all_but(ShardSet(self.lent.load(SeqCst)))
    }

    /// Reserves the lowest spare thread that is free, unless one has been called for `shard` already.
    /// There is one spare fewer than there are shards, so the first thread always keeps a shard.
    pub fn reserve_spare(&self, shard: usize) -> Option<usize> {
        let with = |wanted| (1..self.len()).find(|it| self.called_for[*it].load(SeqCst) == wanted);
        let spare = with(NO_SHARD).filter(|_| with(shard).is_none())?;
        self.called_for[spare].store(shard, SeqCst);
        Some(spare)
    }

    pub fn borrow(&self, shard: usize) {
        self.lent.fetch_or(ShardSet::of(shard).0, SeqCst);
    }

    /// The first thread may be asleep on its other shards alone, so this rings every bell. That thread
    /// must ask for [`Self::not_lent`] again between resetting a bell and sleeping.
    pub fn give_back(&self, shard: usize, spare: usize) {
        self.lent.fetch_and(!ShardSet::of(shard).0, SeqCst);
        self.called_for[spare].store(NO_SHARD, SeqCst);
        self.seats.iter().for_each(|seat| seat.bell.ring());
    }

    pub fn first_load(&self) -> u32 {
        self.first_load.load(Relaxed)
    }

    pub fn set_first_load(&self, percent: u32) {
        self.first_load.store(percent, Relaxed);
    }

    /// Sleeps until one of these shards has an event, and leaves that for the shard to collect.
    pub fn sleep(&self, shards: ShardSet, limit: Option<Duration>) -> io::Result<()> {
        let watch = |shard: usize| PollFd::new(&self.seats[shard].events, PollFlags::IN);
        let limit = limit.map(|it| it.try_into().expect("the limit is short"));
        match poll(&mut Vec::from_iter(shards.starting_at(0).map(watch)), limit.as_ref()) {
            Ok(_) | Err(Errno::INTR) => Ok(()),
            Err(error) => Err(error.into()),
        }
    }

    pub fn stop(&self) {
        self.is_stopped.store(true, SeqCst);
        self.seats.iter().for_each(|seat| seat.bell.ring());
    }

    pub fn is_stopped(&self) -> bool {
        self.is_stopped.load(SeqCst)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event_loop::WAKE;

    /// Its spare threads have given their shards back.
    fn gathered(shards: usize) -> Roster {
        let seat = |_| {
            let events = mio::Poll::new().unwrap().registry().try_clone().unwrap();
            let bell = Doorbell::new(&events, WAKE).unwrap();
            (events, bell)
        };
        let roster = Roster::new((0..shards).map(seat).collect());
        assert_eq!((roster.not_lent(), roster.reserve_spare(0)), (ShardSet::of(0), None));
        (1..shards).for_each(|shard| roster.give_back(shard, shard));
        roster
    }

    #[test]
    fn a_set_is_gone_through_once_from_any_place() {
        assert!(ShardSet::first(3).starting_at(2).eq([2, 0, 1]));
        assert!(ShardSet::first(3).starting_at(3).eq([0, 1, 2]));
        assert!(ShardSet::first(MAX_SHARDS).starting_at(MAX_SHARDS).eq(0..MAX_SHARDS));
    }

    #[test]
    fn the_first_thread_keeps_a_shard_until_its_one_spare_has_come_and_never_lends_its_last() {
        let roster = gathered(3);
        let called = [0, 0, 2, 1].map(|shard| roster.reserve_spare(shard));
        assert_eq!(called, [Some(1), None, Some(2), None]);
        assert_eq!(roster.not_lent(), ShardSet::first(3));
        [0, 2].into_iter().for_each(|shard| roster.borrow(shard));
        assert_eq!(roster.not_lent(), ShardSet::of(1));
        roster.give_back(0, 1);
        assert_eq!(roster.reserve_spare(1), Some(1));
    }

    #[test]
    fn a_shard_that_comes_back_wakes_a_thread_that_sleeps_on_the_others() {
        let roster = gathered(2);
        roster.borrow(0);
        roster.seats[1].bell.reset();
        assert!(roster.seats[1].bell.prepare_to_sleep());
        std::thread::scope(|scope| {
            scope.spawn(|| roster.give_back(0, 1));
            roster.sleep(ShardSet::of(1), None).unwrap();
        });
        assert_eq!(roster.not_lent(), ShardSet::first(2));
    }
}
