//! Work on bulk bytes, which is done by whichever of the host's threads has time.
//!
//! Copying, checksumming, encrypting and sending a large request cost many times what the rest of
//! it does. So a shard puts a [`Job`] in the host's one queue, and goes on with its small requests. The
//! bulk thread takes the jobs. When it falls behind, [link threads](crate::carrier) take them too, one step in
//! a turn. A host without a bulk thread divides them: the link thread sends, and the shard runs the others.

use std::collections::VecDeque;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, PoisonError};
use std::time::Duration;

use tandem_log::HostId;
use tandem_protocol::{Lane, Message, Time};

use crate::doorbell::Doorbell;
use crate::pacing::Strain;
use crate::peers::Peers;

/// Link threads leave work to the bulk thread for this long.
const HELP_AFTER: Duration = Duration::from_micros(100);
/// The same for one that carries small requests, which wait while it helps. It is longer than a few
/// large requests keep a job waiting. It does not apply in a flood.
const HELP_BESIDE_SMALL_REQUESTS_AFTER: Duration = Duration::from_micros(1500);
/// The bulk thread is flooded once it has worked for this much more than two thirds of its time. Jobs' waits do not
/// show that, since the window of drafts keeps them short. See journal/repair-and-bulk.md.
const FLOODED_AFTER: Duration = Duration::from_millis(20);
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

/// Jobs of one kind, oldest first.
struct Line {
    waiting: Mutex<VecDeque<Waiting>>,
    /// When the oldest was queued. Polling threads look here, and so stay off the lock.
    oldest: AtomicU64,
}

impl Line {
    fn new() -> Self {
        Self { waiting: Mutex::default(), oldest: NOTHING_WAITS.into() }
    }

    fn change<T>(&self, change: impl FnOnce(&mut VecDeque<Waiting>) -> T) -> T {
        let mut waiting = self.waiting.lock().unwrap_or_else(PoisonError::into_inner);
        let result = change(&mut waiting);
        let oldest = waiting.front().map_or(NOTHING_WAITS, |it| it.since.0);
        self.oldest.store(oldest, Relaxed);
        result
    }

    /// When its oldest job was queued, if that has waited for `patience`.
    fn due(&self, patience: Duration, now: Time) -> Option<(Time, &Self)> {
        let since = self.oldest.load(Relaxed);
        let is_due =
            since != NOTHING_WAITS && (patience.is_zero() || Time(since) + patience <= now);
        is_due.then_some((Time(since), self))
    }
}

/// How busy the bulk thread has lately been.
pub struct Load(Strain);

impl Default for Load {
    fn default() -> Self {
        Self(Strain::new(2, 2 * FLOODED_AFTER))
    }
}

/// A thread that has time for a job.
#[derive(Clone, Copy)]
pub enum Taker {
    BulkThread,
    Link { has_small_requests: bool },
    Shard,
}

/// The work that no thread has taken yet. The protocol's and the front ends' windows bound it.
pub struct BulkQueue {
    sends: Line,
    runs: Line,
    bulk_thread: Option<Arc<Doorbell>>,
    links: Vec<Arc<Doorbell>>,
    shards: Vec<Arc<Doorbell>>,
    is_flooded: AtomicBool,
}

impl BulkQueue {
    pub fn new(
        bulk_thread: Option<Arc<Doorbell>>,
        links: Vec<Arc<Doorbell>>,
        shards: Vec<Arc<Doorbell>>,
    ) -> Self {
        Self {
            sends: Line::new(),
            runs: Line::new(),
            bulk_thread,
            links,
            shards,
            is_flooded: false.into(),
        }
    }

    /// Whether a [`Job::Run`] would have to wake a thread, which takes a shard longer than a short job does.
    pub fn is_asleep(&self) -> bool {
        self.bulk_thread.as_ref().is_some_and(|it| it.is_asleep())
    }

    /// The bulk thread has had nothing to do for `idle`, and has then worked for `busy`.
    pub fn count_turn(&self, Load(strain): &mut Load, idle: Duration, busy: Duration) {
        strain.relieve(idle);
        strain.add(busy);
        let is_flooded = strain.excess() > FLOODED_AFTER;
        // Polling threads keep this line of memory in their caches.
        if self.is_flooded.load(Relaxed) != is_flooded {
            self.is_flooded.store(is_flooded, Relaxed);
        }
    }

    pub fn push(&self, job: Job, from_shard: usize, now: Time) {
        let (line, stand_in) = match job {
            Job::Send { .. } => (&self.sends, &self.links[0]),
            Job::Run(_) => (&self.runs, &self.shards[from_shard]),
        };
        line.change(|waiting| waiting.push_back(Waiting { job, since: now, from_shard }));
        self.bulk_thread.as_ref().unwrap_or(stand_in).ring();
    }

    /// The line with the oldest job that `taker` should take.
    fn line_for(&self, taker: Taker, now: Time) -> Option<&Line> {
        let has_bulk_thread = self.bulk_thread.is_some();
        let (for_sends, for_runs) = match taker {
            Taker::BulkThread => (Duration::ZERO, Duration::ZERO),
            Taker::Link { has_small_requests } => {
                let help_after = match has_small_requests && !self.is_flooded.load(Relaxed) {
                    true => HELP_BESIDE_SMALL_REQUESTS_AFTER,
                    false => HELP_AFTER,
                };
                (if has_bulk_thread { help_after } else { Duration::ZERO }, help_after)
            }
            Taker::Shard if has_bulk_thread => return None,
            Taker::Shard => return self.runs.due(Duration::ZERO, now).map(|(_, line)| line),
        };
        let due = [self.sends.due(for_sends, now), self.runs.due(for_runs, now)];
        due.into_iter().flatten().min_by_key(|(since, _)| *since).map(|(_, line)| line)
    }

    /// Takes one step of what `peers` has begun to send, or else of a job. Returns whether there was any.
    pub fn step(&self, peers: &mut Peers<Message>, taker: Taker, now: Time) -> bool {
        peers.send_once(Lane::Bulk)
            || self.take(taker, now, |to, message| peers.enqueue(to, Lane::Bulk, message))
    }

    /// Runs a job on a shard's thread, if that should. Returns whether it did.
    pub fn run_on_shard(&self, now: Time) -> bool {
        self.take(Taker::Shard, now, |_, _| unreachable!("a shard has no socket to a peer"))
    }

    fn take(&self, taker: Taker, now: Time, send: impl FnOnce(HostId, Message)) -> bool {
        let next = self.line_for(taker, now).and_then(|line| line.change(VecDeque::pop_front));
        let Some(Waiting { job, from_shard, .. }) = next else { return false };
        if self.line_for(Taker::Link { has_small_requests: false }, now).is_some() {
            self.links.iter().for_each(|bell| bell.ring());
        }
        match job {
            Job::Send { to, mut message } => {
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

#[cfg(test)]
mod tests {
    use std::sync::mpsc;

    use mio::{Events, Poll};
    use tandem_log::FlashId;
    use tandem_protocol::{Identity, Incarnation};
    use tokio::sync::watch;

    use super::*;
    use crate::carrier::{Carrier, Pipes};
    use crate::event_loop::WAKE;
    use crate::handle::{ControlMessage, Inbox};
    use crate::pacing::{Linger, Poller};
    use crate::{Polling, clock, peers};

    fn queue(has_bulk_thread: bool) -> BulkQueue {
        let bell = || Doorbell::new(Poll::new().unwrap().registry(), WAKE).unwrap();
        BulkQueue::new(has_bulk_thread.then(bell), vec![bell()], vec![bell()])
    }

    fn nothing() -> Job {
        Job::Run(Box::new(|| {}))
    }

    fn takes(queue: &BulkQueue, taker: Taker, now: Time) -> bool {
        queue.line_for(taker, now).is_some()
    }

    #[test]
    fn a_job_is_left_to_the_bulk_thread_and_for_longer_beside_small_requests() {
        let queue = queue(true);
        let helpers = |waited| {
            let links = [false, true].map(|has_small_requests| Taker::Link { has_small_requests });
            links.map(|link| takes(&queue, link, Time(5) + waited))
        };
        assert_eq!(helpers(Duration::from_secs(9)), [false, false]);
        queue.push(nothing(), 0, Time(5));
        let waits = [Duration::ZERO, HELP_AFTER, HELP_BESIDE_SMALL_REQUESTS_AFTER];
        assert_eq!(waits.map(helpers), [[false, false], [true, false], [true, true]]);
    }

    #[test]
    fn a_link_with_small_requests_helps_early_only_while_the_bulk_thread_is_flooded() {
        let (queue, mut load) = (queue(true), Load::default());
        queue.push(nothing(), 0, Time(0));
        let mut helps_after = |turns, idle_and_busy: [u64; 2]| {
            let [idle, busy] = idle_and_busy.map(Duration::from_micros);
            (0..turns).for_each(|_| queue.count_turn(&mut load, idle, busy));
            takes(&queue, Taker::Link { has_small_requests: true }, Time(0) + HELP_AFTER)
        };
        assert!(!helps_after(100_000, [40, 60]), "it keeps up");
        assert!(!helps_after(100, [0, 100]), "a burst is no flood");
        assert!(helps_after(100_000, [15, 85]));
        assert!(!helps_after(1, [20_000, 0]), "the flood is over");
    }

    #[test]
    fn without_a_bulk_thread_the_shard_stays_awake_and_runs_a_job_whatever_its_clock_says() {
        let queue = queue(false);
        queue.push(nothing(), 0, Time(5));
        assert!(!queue.shards[0].prepare_to_sleep());
        assert!(!takes(&queue, Taker::Link { has_small_requests: false }, Time(5)));
        assert!(queue.run_on_shard(Time(0)) && !queue.run_on_shard(Time(9)));
    }

    #[test]
    fn a_sleeping_link_thread_is_woken_only_once_the_bulk_thread_is_behind() {
        let (queue, now) = (queue(true), Time(0) + HELP_BESIDE_SMALL_REQUESTS_AFTER);
        [now, now, Time(0)].into_iter().for_each(|at| queue.push(nothing(), 0, at));
        let take = || queue.take(Taker::BulkThread, now, |_, _| {});
        assert!(queue.links[0].prepare_to_sleep() && take());
        assert!(queue.links[0].is_asleep() && take());
        assert!(!queue.links[0].is_asleep());
    }

    /// Every thread sleeps whenever it may.
    #[test]
    fn the_bulk_thread_never_sleeps_through_a_job_nor_a_shard_through_its_end() {
        let shards = [(); 2].map(|()| {
            let poll = Poll::new().unwrap();
            let bell = Doorbell::new(poll.registry(), WAKE).unwrap();
            (poll, bell)
        });
        let bells = shards.iter().map(|(_, bell)| bell.clone()).collect();
        let (mail, inbox) = Inbox::new().unwrap();
        let queue = Arc::new(BulkQueue::new(Some(inbox.bell.clone()), Vec::new(), bells));
        let poller = Poller::new(Polling::Never, Linger::BETWEEN_JOBS);
        let bulk = Carrier::new(inbox, endpoint(), Pipes::default(), queue.clone(), poller);
        let bulk = std::thread::spawn(|| bulk?.run());

        let hand_out_and_sleep = |shard, (mut poll, bell): (Poll, Arc<Doorbell>)| {
            let mut events = Events::with_capacity(1);
            for round in 0..2000 {
                let (report, done) = mpsc::channel();
                let job = Job::Run(Box::new(move || report.send(()).unwrap()));
                queue.push(job, shard, clock::now());
                while done.try_recv().is_err() {
                    if bell.prepare_to_sleep() {
                        let woken = poll.poll(&mut events, Some(Duration::from_secs(60)));
                        assert!(woken.is_err() || !events.is_empty(), "job {round} was left");
                        bell.reset();
                    }
                }
            }
        };
        std::thread::scope(|scope| {
            for (shard, wiring) in shards.into_iter().enumerate() {
                scope.spawn(move || hand_out_and_sleep(shard, wiring));
            }
        });
        mail.send(ControlMessage::Stop);
        bulk.join().unwrap().unwrap();
    }

    fn endpoint() -> peers::Endpoint {
        let host = "a".parse().unwrap();
        let identity = Identity { host, incarnation: Incarnation(1), flash: FlashId(1) };
        let local = peers::Local { identity, source: None, sector_bytes: 512, credentials: None };
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let threads = peers::Threads { links: 0, has_bulk_thread: true };
        peers::listen(local, listener, watch::channel(Default::default()).1, threads)
            .unwrap()
            .remove(0)
    }
}
