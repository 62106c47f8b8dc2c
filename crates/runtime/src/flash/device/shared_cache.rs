//! For a drive that must flush its cache to make a write durable.
//!
//! A flush that fails may drop the whole cache, and the next then succeeds without the writes that were in it.
//! So a write counts only once every write that was under way when it finished, on any thread, has had its result.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::sync::{Arc, Mutex, MutexGuard};

use bytes::Bytes;
use slab::Slab;
use tandem_protocol::{FlashOp, OpId};

use super::{Completion, Device, Ticket};
use crate::doorbell::Doorbell;

/// What all of one drive's devices share.
#[derive(Clone, Default)]
pub struct SharedCache(Arc<Mutex<Writes>>);

#[derive(Default)]
struct Writes {
    /// How many have started. Each is known by its place in that order.
    started: u64,
    under_way: BTreeSet<u64>,
    failures: u64,
    /// The devices to wake when the oldest write finishes.
    waiting: Vec<Arc<Doorbell>>,
}

impl Writes {
    fn finish(&mut self, number: u64, has_failed: bool) {
        self.failures += u64::from(has_failed);
        if self.under_way.first() == Some(&number) {
            self.waiting.drain(..).for_each(|bell| bell.ring());
        }
        self.under_way.remove(&number);
    }
}

impl SharedCache {
    /// Holds back the writes of `device` until they count, and rings `bell` then.
    pub fn guard(&self, device: Box<dyn Device>, bell: &Arc<Doorbell>) -> Box<dyn Device> {
        let (operations, held) = Default::default();
        Box::new(Guarded { device, cache: self.clone(), bell: bell.clone(), operations, held })
    }

    fn lock(&self) -> MutexGuard<'_, Writes> {
        self.0.lock().expect("a panic ends the daemon")
    }
}

struct Guarded {
    device: Box<dyn Device>,
    cache: SharedCache,
    bell: Arc<Doorbell>,
    /// The caller's ids, by those that `device` was given.
    operations: Slab<(OpId, Option<Write>)>,
    /// The writes that have succeeded, each with how many had started by then.
    held: VecDeque<(Ticket, Write, u64)>,
}

#[derive(Clone, Copy)]
struct Write {
    number: u64,
    failures_before: u64,
}

impl Guarded {
    fn release(&mut self) -> Option<Completion> {
        let (ticket, write, started) = *self.held.front()?;
        let mut writes = self.cache.lock();
        if writes.under_way.first().is_some_and(|oldest| *oldest <= started) {
            if !writes.waiting.iter().any(|it| Arc::ptr_eq(it, &self.bell)) {
                writes.waiting.push(self.bell.clone());
            }
            return None;
        }
        self.held.pop_front();
        let durable = (writes.failures == write.failures_before).then(Bytes::new);
        Some((ticket, durable.ok_or_else(|| io::Error::other("a sync failed during the write"))))
    }
}

impl Device for Guarded {
    fn start(&mut self, ticket: Ticket, request: FlashOp) {
        let write = (!matches!(request, FlashOp::Read { .. })).then(|| {
            let writes = &mut *self.cache.lock();
            writes.started += 1;
            writes.under_way.insert(writes.started);
            Write { number: writes.started, failures_before: writes.failures }
        });
        let op = OpId(self.operations.insert((ticket.op, write)) as u64);
        self.device.start(Ticket { op, ..ticket }, request);
    }

    fn submit(&mut self) -> bool {
        self.device.submit()
    }

    fn reap(&mut self) -> Option<Completion> {
        while let Some((ticket, result)) = self.device.reap() {
            let (op, write) = self.operations.remove(ticket.op.0 as usize);
            let ticket = Ticket { op, ..ticket };
            let Some(write) = write else { return Some((ticket, result)) };
            let mut writes = self.cache.lock();
            writes.finish(write.number, result.is_err());
            if result.is_err() {
                return Some((ticket, result));
            }
            self.held.push_back((ticket, write, writes.started));
        }
        self.release()
    }

    fn prepare_to_sleep(&mut self) -> bool {
        self.device.prepare_to_sleep()
    }
}

impl Drop for Guarded {
    /// Nobody will learn how its writes end, so they count as failed.
    fn drop(&mut self) {
        for write in self.operations.drain().filter_map(|(_, write)| write) {
            self.cache.lock().finish(write.number, true);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::flash::Class;

    /// Finishes each operation at once, and fails those at offset 0.
    #[derive(Default)]
    struct Instant(Vec<Completion>);

    impl Device for Instant {
        fn start(&mut self, ticket: Ticket, request: FlashOp) {
            let done = (request.extent().start > 0).then(Bytes::new);
            self.0.push((ticket, done.ok_or(io::ErrorKind::Other.into())));
        }

        fn reap(&mut self) -> Option<Completion> {
            self.0.pop()
        }
    }

    #[test]
    fn a_write_shares_the_fate_of_a_sync_that_another_thread_has_yet_to_reap() {
        let (cache, poll) = (SharedCache::default(), mio::Poll::new().unwrap());
        let bell = Doorbell::new(poll.registry(), mio::Token(0)).unwrap();
        let [mut one, mut other] = [(); 2].map(|()| cache.guard(Box::<Instant>::default(), &bell));
        let ticket =
            Ticket { op: OpId(9), class: Class::GuestWrite, len: 512, due: Default::default() };
        let write = |offset| FlashOp::Write { offset, data: vec![7; 512].into() };
        let outcome = |done: Option<Completion>| done.map(|(it, result)| (it.op, result.is_ok()));
        for (offset, succeeds) in [(0, false), (512, true)] {
            other.start(ticket, write(offset));
            one.start(ticket, write(1024));
            bell.reset();
            assert_eq!(outcome(one.reap()), None);
            assert_eq!(outcome(other.reap()), Some((ticket.op, succeeds)));
            assert!(!bell.prepare_to_sleep());
            assert_eq!(outcome(one.reap()), Some((ticket.op, succeeds)));
        }
        other.start(ticket, write(512));
        one.start(ticket, write(1024));
        drop(other);
        assert_eq!(outcome(one.reap()), Some((ticket.op, false)));
    }
}
