//! The peer links, and the thread that works them.
//!
//! Sending, receiving and TLS are nearly half of what a write costs. So a busy event loop lends its
//! links to the *courier*, which polls on a second thread. The courier gives them back when traffic
//! thins or cores are scarce, because a hand-off to a thread that sleeps costs more than it saves.
//! The links are only ever in one place, so there is no lock.
//!
//! The second thread is the array client's. That keeps a host to two cores, and while it polls,
//! the loop need not wake it for each array request.

mod courier;
#[cfg(test)]
mod tests;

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
use tokio::sync::mpsc::{UnboundedSender, unbounded_channel};

use self::courier::Courier;
use crate::doorbell::Doorbell;
use crate::peers::{PeerEvent, Peers};

const EVENTS_PER_POLL: usize = 256;
/// The most letters taken at a time.
const LETTERS_PER_TURN: usize = 1024;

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
        for (to, lane, message) in self.letters.try_iter().take(LETTERS_PER_TURN) {
            self.peers.enqueue(to, lane, message);
            any = true;
        }
        any
    }
}

enum Delivery {
    PeerEvent(PeerEvent<Message>),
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
        core_is_spare: fn() -> bool,
    ) -> io::Result<Self> {
        let (letters, received) = mpsc::channel();
        let (lend, loans) = unbounded_channel();
        let (deliver, deliveries) = bell.channel();
        let unread = Arc::<AtomicUsize>::default();
        let courier = Courier::new(deliver, unread.clone(), core_is_spare);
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

    pub fn next_news(&mut self) -> Option<PeerEvent<Message>> {
        if self.is_lent() {
            match self.deliveries.try_recv().ok()? {
                Delivery::PeerEvent(news) => {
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

impl PeerEvent<Message> {
    /// Whether this shows that some guest is doing I/O.
    pub fn is_guest_traffic(&self) -> bool {
        matches!(self, Self::Message { lane: Lane::Fast, message, .. } if message.is_for_a_guest())
    }
}
