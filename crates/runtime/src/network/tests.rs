use std::net::{SocketAddr, TcpListener};
use std::time::Instant;

use tandem_array::ClientOptions;
use tandem_log::FlashId;
use tandem_protocol::{Identity, Incarnation};
use tokio::sync::watch;

use super::*;
use crate::peers::{Addresses, Local, listen};

const TIMEOUT: Duration = Duration::from_secs(60);

/// One host's network, with just enough of a loop to drive it.
struct Node {
    network: Network,
    addresses: watch::Sender<Addresses>,
    place: (HostId, SocketAddr),
    received: Vec<Vec<u8>>,
    received_while_lent: usize,
    _array: ArrayClient,
}

impl Node {
    fn new(name: &str, core_is_spare: fn() -> bool) -> Self {
        let host = name.parse().unwrap();
        let identity = Identity { host, incarnation: Incarnation(1), flash: FlashId(1) };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let place = (host, listener.local_addr().unwrap());
        let local = Local { identity, source: None, sector_bytes: 512, credentials: None };
        let (outer, inner) = (Poll::new().unwrap(), Poll::new().unwrap());
        let bell = Doorbell::new(outer.registry(), Token(0)).unwrap();
        let tokens = |poll: &Poll| (poll.registry().try_clone().unwrap(), Token(1));
        let addresses = watch::Sender::default();
        let endpoint = listen(local, listener, addresses.subscribe(), 1).unwrap().remove(0);
        let peers = Peers::new(endpoint, tokens(&inner), &bell);
        let options = ClientOptions { credentials: None, source: None };
        let array = ArrayClient::start(options, |_, _| ()).unwrap();
        let network = Network::new(peers, inner, tokens(&outer), &bell, &array, core_is_spare);
        let network = network.unwrap();
        Self { network, addresses, place, received: vec![], received_while_lent: 0, _array: array }
    }

    /// Whether or not the courier is resting.
    fn lend(&mut self) {
        self.network.lend(Time(u64::MAX)).unwrap();
    }

    fn turn(&mut self) {
        self.network.ready();
        self.network.receive_fast();
        self.network.peers().into_iter().for_each(Peers::send_fast);
        while let Some(news) = self.network.next_news() {
            let PeerEvent::Message { message, .. } = news else { panic!("a link broke") };
            self.received.push(Vec::new());
            message.encode(self.received.last_mut().unwrap());
            self.received_while_lent += usize::from(self.network.is_lent());
        }
        std::thread::yield_now();
    }
}

/// A reminder of the disk with this number, encoded. It does not count as a guest's traffic, so
/// the courier soon gives the links back.
fn numbered(number: usize) -> Vec<u8> {
    postcard::to_stdvec(&(2u8, number)).unwrap()
}

#[test]
fn no_message_is_lost_repeated_or_reordered_as_the_links_change_hands() {
    let (mut a, mut b) = (Node::new("a", || true), Node::new("b", || true));
    a.addresses.send_replace([b.place].into());
    let (started, mut sent, mut loans) = (Instant::now(), 0, 0);
    while loans < 50 || b.received_while_lent == 0 {
        assert!(started.elapsed() < TIMEOUT, "the links never changed hands");
        for _ in 0..fastrand::usize(..4).min(b.received.len() + 5000 - sent) {
            a.network.enqueue(b.place.0, Lane::Fast, Message::decode(&numbered(sent)).unwrap());
            sent += 1;
        }
        for node in [&mut a, &mut b] {
            node.turn();
            if !node.network.is_lent() && fastrand::u8(..50) == 0 {
                node.lend();
                loans += 1;
            }
        }
    }
    while b.received.len() < sent {
        assert!(started.elapsed() < 2 * TIMEOUT, "{} of {sent} arrived", b.received.len());
        a.turn();
        b.turn();
    }
    assert!(b.received.into_iter().eq((0..sent).map(numbered)));
}

#[test]
fn without_a_spare_core_the_links_come_back_with_what_was_sent_meanwhile() {
    let (mut a, mut b) = (Node::new("a", || false), Node::new("b", || false));
    a.addresses.send_replace([b.place].into());
    a.lend();
    a.network.enqueue(b.place.0, Lane::Fast, Message::decode(&numbered(7)).unwrap());
    let started = Instant::now();
    while b.received.is_empty() {
        assert!(started.elapsed() < TIMEOUT, "it never arrived");
        a.turn();
        b.turn();
    }
    assert_eq!(b.received, [numbered(7)]);
    a.network.lend(Time(0)).unwrap();
    assert!(!a.network.is_lent(), "the courier was asked again at once");
}
