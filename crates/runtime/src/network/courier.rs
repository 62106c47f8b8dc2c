//! The second thread's turn: one send, a few receives, and background work in the lulls.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use tandem_protocol::{Lane, Time};
use tokio::sync::mpsc::UnboundedReceiver;

use super::{Delivery, Links};
use crate::pacing::{Load, Lulls, Poller};
use crate::{Polling, clock, doorbell};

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

pub struct Courier {
    deliver: doorbell::Sender<Delivery>,
    unread: Arc<AtomicUsize>,
    poller: Poller,
    lulls: Lulls,
    load: Load,
    background_from: Time,
    core_is_spare: fn() -> bool,
}

impl Courier {
    pub(super) fn new(
        deliver: doorbell::Sender<Delivery>,
        unread: Arc<AtomicUsize>,
        core_is_spare: fn() -> bool,
    ) -> Self {
        Self {
            deliver,
            unread,
            poller: Poller::new(Polling::Adaptive),
            lulls: Lulls::default(),
            load: Load::assume(0.0, Time(0)),
            background_from: Time(0),
            core_is_spare,
        }
    }

    pub(super) async fn run(mut self, mut loans: UnboundedReceiver<Box<Links>>) {
        while let Some(mut links) = loans.recv().await {
            if (self.core_is_spare)() {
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
            self.deliver.send(Delivery::PeerEvent(news));
            any = true;
        }
        any
    }
}
