//! Work on bulk bytes, which is done by whichever of the host's threads has time.
//!
//! Copying, checksumming, encrypting and sending a large request cost many times what the rest of
//! it does. So a shard does none of that itself. It puts a [`Job`] in the host's one queue, and goes
//! on with its small requests. The *bulk thread*, which has no disks, takes the jobs. When it falls
//! behind, or the host has none, shards take them too, one in a turn.
//!
//! Each thread sends on bulk connections of its own, which lead to its counterpart at the peer. So
//! receiving is spread as sending is. The thread that receives a message verifies it, and passes it
//! on to the disk's shard.

use std::collections::VecDeque;
use std::io;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError, mpsc};
use std::time::Duration;

use mio::{Events, Poll};
use tandem_frontend::CopyJob;
use tandem_log::HostId;
use tandem_protocol::{Event, Lane, Message, Time};

use crate::doorbell::Doorbell;
use crate::event_loop::FIRST_PEER;
use crate::handle::{ControlMessage, Handle};
use crate::pacing::Poller;
use crate::peers::{PeerEvent, Peers};
use crate::{Polling, clock};

/// Shards leave work to the bulk thread for this long. While a shard does some, its small requests
/// wait, so it should not do so for a single large write.
const HELP_AFTER: Duration = Duration::from_micros(100);
/// The shard that has handed work out is the busy one, so it also leaves that to the other shards.
const SELF_HELP_AFTER: Duration = Duration::from_millis(1);
const NOTHING_WAITS: u64 = u64::MAX;

/// Work that any thread can do.
#[allow(clippy::large_enum_variant, reason = "few wait at a time")]
pub enum Job {
    Send {
        to: HostId,
        message: Message,
    },
    /// The shard that handed it out takes a turn afterwards.
    Run(Work),
    /// The same, for a front end.
    Copy(CopyJob),
}

pub type Work = Box<dyn FnOnce() + Send>;
/// Queues work for one shard.
pub type HandOut = Box<dyn Fn(Work)>;

struct Waiting {
    job: Job,
    since: Time,
    from_shard: usize,
}

/// The work that no thread has taken yet. The protocol's and the front ends' windows bound it.
pub struct BulkQueue {
    waiting: Mutex<VecDeque<Waiting>>,
    /// When the oldest was queued, and by which shard. Polling threads look here, and so stay off
    /// the lock.
    oldest: (AtomicU64, AtomicUsize),
    bulk_thread: Option<Arc<Doorbell>>,
    shards: Vec<Arc<Doorbell>>,
}

impl BulkQueue {
    pub fn new(bulk_thread: Option<Arc<Doorbell>>, shards: Vec<Arc<Doorbell>>) -> Self {
        let oldest = (NOTHING_WAITS.into(), 0.into());
        Self { waiting: Mutex::default(), oldest, bulk_thread, shards }
    }

    fn change<T>(&self, change: impl FnOnce(&mut VecDeque<Waiting>) -> T) -> T {
        let mut waiting = self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
        let result = change(&mut waiting);
        self.oldest.0.store(waiting.front().map_or(NOTHING_WAITS, |it| it.since.0), Relaxed);
        self.oldest.1.store(waiting.front().map_or(0, |it| it.from_shard), Relaxed);
        result
    }

    /// Queues a job. The shard does not sleep beyond [`Self::help_due`], so no job is ever left.
    pub fn push(&self, job: Job, from_shard: usize, now: Time) {
        self.insert(usize::MAX, Waiting { job, since: now, from_shard });
    }

    fn insert(&self, place: usize, job: Waiting) {
        let now = job.since;
        self.change(|waiting| waiting.insert(place.min(waiting.len()), job));
        self.bulk_thread.iter().for_each(|bell| bell.ring());
        self.call_for_help(now);
    }

    fn call_for_help(&self, now: Time) {
        let is_due = |(shard, _): &(usize, _)| self.help_due(*shard).is_some_and(|due| due <= now);
        self.shards.iter().enumerate().filter(is_due).for_each(|(_, bell)| bell.ring());
    }

    /// From when a shard should take the oldest job.
    pub fn help_due(&self, shard: usize) -> Option<Time> {
        let since = Some(self.oldest.0.load(Relaxed)).filter(|since| *since != NOTHING_WAITS)?;
        let is_own = self.oldest.1.load(Relaxed) == shard && self.shards.len() > 1;
        let patience = match self.bulk_thread {
            None => Duration::ZERO,
            Some(_) if is_own => SELF_HELP_AFTER,
            Some(_) => HELP_AFTER,
        };
        Some(Time(since) + patience)
    }

    /// Takes one step of what `peers` has begun to send or else, if `may_take`, of the oldest job.
    /// Returns whether there was anything to do.
    pub fn step(&self, peers: &mut Peers<Message>, may_take: bool) -> bool {
        if peers.send_once(Lane::Bulk) {
            return true;
        }
        if !may_take || self.oldest.0.load(Relaxed) == NOTHING_WAITS {
            return false;
        }
        let Some(Waiting { job, from_shard, .. }) = self.change(VecDeque::pop_front) else {
            return false;
        };
        self.call_for_help(clock::now());
        match job {
            Job::Send { to, message } => {
                message.precompute();
                peers.enqueue(to, Lane::Bulk, message);
            }
            Job::Run(work) => {
                work();
                self.shards[from_shard].ring();
            }
            Job::Copy(copy) => match copy.step() {
                // Small requests may be waiting in the same stream, so it keeps its lead.
                Some(rest) => {
                    self.insert(
                        1,
                        Waiting { job: Job::Copy(rest), since: clock::now(), from_shard },
                    );
                }
                None => self.shards[from_shard].ring(),
            },
        }
        true
    }
}

/// The thread that takes jobs first, and has no other work.
pub struct BulkThread {
    pub poll: Poll,
    pub bell: Arc<Doorbell>,
    pub inbox: mpsc::Receiver<ControlMessage>,
    pub peers: Peers<Message>,
    pub queue: Arc<BulkQueue>,
    pub shards: Arc<Handle>,
}

impl BulkThread {
    /// Runs until told to stop.
    pub fn run(mut self, polling: Polling) -> io::Result<()> {
        let (mut poller, mut events) = (Poller::new(polling), Events::with_capacity(64));
        loop {
            for message in self.inbox.try_iter() {
                match message {
                    ControlMessage::Stop => return Ok(()),
                    ControlMessage::Probe(reply) => reply.send(()).unwrap_or_default(),
                    _ => unreachable!("all other messages are for shards"),
                }
            }
            self.peers.take_reports();
            let busy = self.queue.step(&mut self.peers, true) | self.receive_step();

            let (now, mut timeout) = (clock::now(), Some(Duration::ZERO));
            if busy || !self.peers.is_idle() {
                poller.guest_is_active(now);
            } else if poller.should_poll(now) {
                poller.offer_core(now);
            } else if self.bell.prepare_to_sleep() {
                timeout = None;
            }
            match self.poll.poll(&mut events, timeout) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ => self.bell.reset(),
            }
            events.iter().filter(|it| it.token() >= FIRST_PEER).for_each(|it| self.peers.ready(it));
        }
    }

    fn receive_step(&mut self) -> bool {
        let received = self.peers.receive_once(Lane::Bulk);
        while let Some(event) = self.peers.next_event() {
            self.shards.deliver(match event {
                PeerEvent::Message { from, message, .. } => {
                    message.precompute();
                    Event::Message { from, message }
                }
                PeerEvent::Unreachable(host) => Event::Unreachable(host),
            });
        }
        received
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::event_loop::WAKE;

    fn queue(has_bulk_thread: bool, shards: usize) -> BulkQueue {
        let bell = || Doorbell::new(Poll::new().unwrap().registry(), WAKE).unwrap();
        BulkQueue::new(has_bulk_thread.then(bell), (0..shards).map(|_| bell()).collect())
    }

    fn nothing() -> Job {
        Job::Run(Box::new(|| {}))
    }

    #[test]
    fn a_job_is_left_to_the_bulk_thread_then_to_other_shards_and_then_to_its_own() {
        let queue = queue(true, 2);
        assert_eq!(queue.help_due(0), None);
        queue.push(nothing(), 1, Time(5));
        queue.push(nothing(), 0, Time(6));
        let due = [HELP_AFTER, SELF_HELP_AFTER].map(|patience| Some(Time(5) + patience));
        assert_eq!([0, 1].map(|shard| queue.help_due(shard)), due);
    }

    #[test]
    fn without_a_bulk_thread_a_job_is_due_at_once() {
        let queue = queue(false, 1);
        queue.push(nothing(), 0, Time(5));
        assert_eq!(queue.help_due(0), Some(Time(5)));
    }

    #[test]
    fn a_sleeping_shard_is_woken_only_once_the_bulk_thread_is_behind() {
        let queue = queue(true, 2);
        queue.push(nothing(), 0, Time(0));
        assert!(queue.shards[1].prepare_to_sleep());
        queue.shards[1].reset();
        queue.push(nothing(), 0, Time(0) + HELP_AFTER);
        assert!(!queue.shards[1].prepare_to_sleep());
    }
}
