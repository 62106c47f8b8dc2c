//! Work on bulk bytes, which is done by whichever of the host's threads has time.
//!
//! Copying, checksumming, encrypting and sending a large request cost many times what the rest of
//! it does. So a shard does little of that itself. It puts a [`Job`] in the host's one queue, and goes
//! on with its small requests. The *bulk thread*, which has no disks, takes the jobs. When it falls
//! behind, or the host has none, shards take them too, one in a turn: see [`crate::bulk_share`].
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
use tandem_log::HostId;
use tandem_protocol::{Event, Lane, Message, Time};

use crate::doorbell::Doorbell;
use crate::event_loop::FIRST_PEER;
use crate::handle::{ControlMessage, Handle};
use crate::pacing::{Linger, Poller};
use crate::peers::{PeerEvent, Peers};
use crate::{Polling, clock};

/// Shards leave work to the bulk thread for this long. While a shard does some, its small requests
/// wait, so it should not do so for a single large write.
const HELP_AFTER: Duration = Duration::from_micros(100);
/// The same while the host gets small writes. It is less than a stream of large writes keeps queued.
const HELP_BESIDE_SMALL_WRITES_AFTER: Duration = Duration::from_micros(300);
/// The shard that has handed work out is the busy one, so it also leaves that to the other shards.
const SELF_HELP_AFTER: Duration = Duration::from_millis(1);
/// After a small write, more are expected for between half of this and all of it.
const SMALL_WRITES_LAST: Duration = Duration::from_millis(2);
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
    small_writes_until: AtomicU64,
    bulk_thread: Option<Arc<Doorbell>>,
    shards: Vec<Arc<Doorbell>>,
}

impl BulkQueue {
    pub fn new(bulk_thread: Option<Arc<Doorbell>>, shards: Vec<Arc<Doorbell>>) -> Self {
        let oldest = (NOTHING_WAITS.into(), 0.into());
        Self {
            waiting: Mutex::default(),
            oldest,
            small_writes_until: 0.into(),
            bulk_thread,
            shards,
        }
    }

    /// A guest has made a small write. Most calls only read, so threads do not fight over the line.
    pub fn note_small_write(&self, now: Time) {
        if self.small_writes_until.load(Relaxed) < (now + SMALL_WRITES_LAST / 2).0 {
            self.small_writes_until.store((now + SMALL_WRITES_LAST).0, Relaxed);
        }
    }

    pub fn is_bulk_thread_awake(&self) -> bool {
        self.bulk_thread.as_ref().is_some_and(|bell| !bell.is_asleep())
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
        self.change(|waiting| waiting.push_back(Waiting { job, since: now, from_shard }));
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
        let has_small_writes = since < self.small_writes_until.load(Relaxed);
        let patience = match self.bulk_thread {
            None => Duration::ZERO,
            Some(_) if is_own => SELF_HELP_AFTER,
            Some(_) if has_small_writes => HELP_BESIDE_SMALL_WRITES_AFTER,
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
        may_take && self.take_step(|to, message| peers.enqueue(to, Lane::Bulk, message))
    }

    /// Takes the oldest job, if there is one.
    fn take_step(&self, send: impl FnOnce(HostId, Message)) -> bool {
        if self.oldest.0.load(Relaxed) == NOTHING_WAITS {
            return false;
        }
        let Some(Waiting { job, from_shard, .. }) = self.change(VecDeque::pop_front) else {
            return false;
        };
        self.call_for_help(clock::now());
        match job {
            Job::Send { to, message } => {
                message.precompute();
                send(to, message);
            }
            Job::Run(work) => {
                work();
                self.shards[from_shard].ring();
            }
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
        let (mut poller, mut events) =
            (Poller::new(polling, Linger::BETWEEN_JOBS), Events::with_capacity(64));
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
            if busy {
                poller.guest_is_active(now);
            } else if poller.should_poll(now) || !self.peers.is_idle() {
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
    use tandem_log::FlashId;
    use tandem_protocol::{Identity, Incarnation};
    use tokio::sync::watch;

    use super::*;
    use crate::event_loop::WAKE;
    use crate::peers;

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
    fn shards_are_slow_to_help_only_while_guests_make_small_writes() {
        let queue = queue(true, 2);
        queue.note_small_write(Time(0));
        for (at, patience) in
            [(Time(5), HELP_BESIDE_SMALL_WRITES_AFTER), (Time(0) + SMALL_WRITES_LAST, HELP_AFTER)]
        {
            queue.push(nothing(), 1, at);
            assert_eq!(queue.help_due(0), Some(at + patience));
            assert!(queue.take_step(|_, _| {}));
        }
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

    /// The shards never help here, and every thread sleeps whenever it may.
    #[test]
    fn the_bulk_thread_never_sleeps_through_a_job_nor_a_shard_through_its_end() {
        let [(poll, bell), shards @ ..] = [(); 3].map(|()| {
            let poll = Poll::new().unwrap();
            let bell = Doorbell::new(poll.registry(), WAKE).unwrap();
            (poll, bell)
        });
        let bells = shards.iter().map(|(_, bell)| bell.clone()).collect();
        let queue = Arc::new(BulkQueue::new(Some(bell.clone()), bells));
        let (mail, inbox) = bell.channel();
        let handle = Arc::new(Handle::new(Vec::new(), Some(mail), watch::Sender::default()));
        let peers =
            Peers::new(endpoint(), (poll.registry().try_clone().unwrap(), FIRST_PEER), &bell);
        let bulk =
            BulkThread { poll, bell, inbox, peers, queue: queue.clone(), shards: handle.clone() };
        let bulk = std::thread::spawn(|| bulk.run(Polling::Never));

        let hand_out_and_sleep = |shard, (mut poll, bell): (Poll, Arc<Doorbell>)| {
            let mut events = Events::with_capacity(1);
            for round in 0..2000 {
                let (report, done) = mpsc::channel();
                let job = Job::Run(Box::new(move || report.send(()).unwrap()));
                // A job of this age never has one shard wake the other.
                queue.push(job, shard, Time(u64::MAX / 2));
                while done.try_recv().is_err() {
                    if bell.prepare_to_sleep() {
                        let woken = poll.poll(&mut events, Some(Duration::from_secs(60)));
                        assert!(woken.is_err() || !events.is_empty(), "job {round} was left");
                    }
                    bell.reset();
                }
            }
        };
        std::thread::scope(|scope| {
            for (shard, wiring) in shards.into_iter().enumerate() {
                scope.spawn(move || hand_out_and_sleep(shard, wiring));
            }
        });
        handle.stop();
        bulk.join().unwrap().unwrap();
    }

    fn endpoint() -> peers::Endpoint {
        let host = "a".parse().unwrap();
        let identity = Identity { host, incarnation: Incarnation(1), flash: FlashId(1) };
        let local = peers::Local { identity, source: None, sector_bytes: 512, credentials: None };
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let threads = peers::Threads { shards: 0, has_bulk_thread: true };
        peers::listen(local, listener, watch::channel(Default::default()).1, threads)
            .unwrap()
            .remove(0)
    }
}
