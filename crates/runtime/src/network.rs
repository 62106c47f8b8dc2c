//! The peer links, and the thread that works them.
//!
//! Sending, receiving and TLS are nearly half of what a write costs. So a busy event loop lends its
//! links to the *courier*, which polls on a second thread. The courier gives them back when traffic
//! thins or cores are scarce, because a hand-off to a thread that sleeps costs more than it saves.
//! The links are only ever in one place, so there is no lock.
//!
//! The second thread is the array client's. That keeps a host to two cores, and while it polls,
//! the loop need not wake it for each array request.

use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use mio::unix::SourceFd;
use mio::{Events, Interest, Poll, Registry, Token};
use tandem_array::ArrayClient;
use tandem_log::HostId;
use tandem_protocol::{Lane, Message, Time};
use tokio::sync::mpsc::{UnboundedReceiver, UnboundedSender, unbounded_channel};

use crate::Polling;
use crate::clock;
use crate::doorbell::{self, Doorbell};
use crate::pacing::{Load, Lulls, Poller, scheduler};
use crate::peers::{News, Peers};

const EVENTS_PER_POLL: usize = 256;
/// The courier stops reading while the loop is this many messages behind.
const MAX_UNREAD: usize = 1024;
const RECEIVES_PER_SEND: usize = 3;
/// After giving the links back, it is not asked again for this long at least.
const REST: Duration = Duration::from_millis(200);
/// The share of its time that the courier must be at work, to be worth a core.
const WORTHWHILE_LOAD: f64 = 0.02;
/// The array client had nothing to do if it gives the thread back within this time.
const IDLE_STEP: Duration = Duration::from_micros(3);
/// It is then left alone for this long, because asking it takes longer than an empty turn.
const IDLE_PAUSE: Duration = Duration::from_micros(20);

type Letter = (HostId, Lane, Message);

/// All that changes hands.
struct Links {
    peers: Peers<Message>,
    poll: Poll,
    events: Events,
    /// The sockets may have events that have not been collected.
    stirred: bool,
    /// What the loop has sent while the links were lent.
    letters: mpsc::Receiver<Letter>,
}

impl Links {
    fn collect_events(&mut self) {
        let polled = self.poll.poll(&mut self.events, Some(Duration::ZERO));
        self.events.iter().for_each(|event| self.peers.ready(event));
        self.stirred = polled.is_err() || self.events.iter().count() == EVENTS_PER_POLL;
    }

    fn collect_letters(&mut self) -> bool {
        let mut any = false;
        for (to, lane, message) in self.letters.try_iter().take(MAX_UNREAD) {
            self.peers.enqueue(to, lane, message);
            any = true;
        }
        any
    }
}

enum Delivery {
    News(News<Message>),
    /// The links, and when the courier will take them again.
    Returned(Box<Links>, Time),
}

pub struct Network {
    /// `None` while they are lent.
    links: Option<Box<Links>>,
    registry: Registry,
    token: Token,
    lend: UnboundedSender<Box<Links>>,
    lendable_from: Time,
    letters: mpsc::Sender<Letter>,
    deliveries: mpsc::Receiver<Delivery>,
    unread: Arc<AtomicUsize>,
}

impl Network {
    /// `peers` are registered with `poll`, which shows up in the loop's `registry` as `token`.
    pub fn new(
        peers: Peers<Message>,
        poll: Poll,
        (registry, token): (Registry, Token),
        bell: &Arc<Doorbell>,
        array: &ArrayClient,
    ) -> io::Result<Self> {
        let (letters, received) = mpsc::channel();
        let (lend, loans) = unbounded_channel();
        let (deliver, deliveries) = bell.channel();
        let unread = Arc::<AtomicUsize>::default();
        let courier = Courier {
            deliver,
            unread: unread.clone(),
            poller: Poller::new(Polling::Adaptive),
            lulls: Lulls::default(),
            load: Load::assume(0.0, Time(0)),
            background_from: Time(0),
        };
        array.share_thread(courier.run(loans));

        let events = Events::with_capacity(EVENTS_PER_POLL);
        let links = Box::new(Links { peers, poll, events, stirred: true, letters: received });
        registry.register(&mut SourceFd(&links.poll.as_raw_fd()), token, Interest::READABLE)?;
        let (links, lendable_from) = (Some(links), Time(0));
        Ok(Self { links, registry, token, lend, lendable_from, letters, deliveries, unread })
    }

    /// Hands the links to the courier, unless it has them or is resting.
    pub fn lend(&mut self, now: Time) -> io::Result<()> {
        if let Some(links) = self.links.take_if(|_| now >= self.lendable_from) {
            self.registry.deregister(&mut SourceFd(&links.poll.as_raw_fd()))?;
            self.lend.send(links).map_err(|_| io::Error::other("the courier has ended"))?;
        }
        Ok(())
    }

    fn take_back(&mut self, mut links: Box<Links>) {
        let source = &mut SourceFd(&links.poll.as_raw_fd());
        let registered = self.registry.register(source, self.token, Interest::READABLE);
        registered.expect("what was registered before can be registered again");
        while links.collect_letters() {}
        links.stirred = true;
        self.links = Some(links);
    }

    /// Takes note of an event with its token.
    pub fn ready(&mut self) {
        self.links.iter_mut().for_each(|links| links.stirred = true);
    }

    pub fn enqueue(&mut self, to: HostId, lane: Lane, message: Message) {
        match &mut self.links {
            Some(links) => links.peers.enqueue(to, lane, message),
            None => drop(self.letters.send((to, lane, message))),
        }
    }

    pub fn receive_fast(&mut self) {
        if let Some(links) = &mut self.links {
            if links.stirred {
                links.collect_events();
            }
            links.peers.take_reports();
            links.peers.receive_fast();
        }
    }

    pub fn is_lent(&self) -> bool {
        self.links.is_none()
    }

    /// The links, if it is up to the loop to work them.
    pub fn peers(&mut self) -> Option<&mut Peers<Message>> {
        self.links.as_mut().map(|links| &mut links.peers)
    }

    pub fn next_news(&mut self) -> Option<News<Message>> {
        if self.is_lent() {
            match self.deliveries.try_recv().ok()? {
                Delivery::News(news) => {
                    self.unread.fetch_sub(1, Relaxed);
                    return Some(news);
                }
                Delivery::Returned(links, lendable_from) => {
                    self.lendable_from = lendable_from;
                    self.take_back(links);
                }
            }
        }
        self.peers()?.next_news()
    }

    /// Whether nothing can be done until a socket or the doorbell says so.
    pub fn is_idle(&self) -> bool {
        self.links.as_ref().is_none_or(|links| !links.stirred && links.peers.is_idle())
    }
}

struct Courier {
    deliver: doorbell::Sender<Delivery>,
    unread: Arc<AtomicUsize>,
    poller: Poller,
    lulls: Lulls,
    load: Load,
    background_from: Time,
}

impl Courier {
    async fn run(mut self, mut loans: UnboundedReceiver<Box<Links>>) {
        while let Some(mut links) = loans.recv().await {
            if scheduler::cores_are_spare() {
                self.poller.guest_is_active(clock::now());
                self.load = Load::assume(1.0, clock::now());
                while self.turn(&mut links) {
                    self.background(&mut links).await;
                }
            }
            let again = self.poller.retreat_until().max(clock::now() + REST);
            self.deliver.send(Delivery::Returned(links, again));
        }
    }

    /// Makes one send, which takes three times as long as a receive, and then lets nothing that
    /// has arrived wait for a second. Returns whether it is worth going on.
    fn turn(&mut self, links: &mut Links) -> bool {
        let started = clock::now();
        links.collect_letters();
        let mut busy = links.peers.send_once(Lane::Fast);
        links.collect_events();
        links.peers.take_reports();
        for _ in 0..RECEIVES_PER_SEND {
            let received = self.has_room() && links.peers.receive_once(Lane::Fast);
            busy |= self.pass_on(links);
            if !received {
                break;
            }
        }

        let now = clock::now();
        if busy {
            self.load.add(now - started);
        } else {
            self.poller.offer_core(now);
        }
        self.poller.should_poll(now) && self.load.share(now) >= WORTHWHILE_LOAD
    }

    /// Bulk links and the array client take a step each, and more if they have been kept waiting.
    async fn background(&mut self, links: &mut Links) {
        let started = clock::now();
        if started < self.background_from {
            return;
        }
        let Some(slice) = self.lulls.slice(started, self.poller.quiet(started)) else { return };
        loop {
            let received = self.has_room() && links.peers.receive_once(Lane::Bulk);
            let moved = links.peers.send_once(Lane::Bulk) || received;
            self.pass_on(links);
            let before = clock::now();
            tokio::task::yield_now().await;
            let now = clock::now();
            let idle = !moved && now - before <= IDLE_STEP;
            if idle {
                self.background_from = now + IDLE_PAUSE;
            }
            if idle || now >= started + slice {
                return;
            }
        }
    }

    fn has_room(&self) -> bool {
        self.unread.load(Relaxed) < MAX_UNREAD
    }

    fn pass_on(&mut self, links: &mut Links) -> bool {
        let mut any = false;
        while let Some(news) = links.peers.next_news() {
            if news.is_guest_traffic() {
                self.poller.guest_is_active(clock::now());
            }
            self.unread.fetch_add(1, Relaxed);
            self.deliver.send(Delivery::News(news));
            any = true;
        }
        any
    }
}

impl News<Message> {
    /// Whether this shows that some guest is doing I/O.
    pub fn is_guest_traffic(&self) -> bool {
        matches!(self, Self::Message { lane: Lane::Fast, message, .. } if message.is_for_a_guest())
    }
}
