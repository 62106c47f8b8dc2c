use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::{Duration, Instant};

use mio::{Events, Poll};
use socket2::{SockFilter, SockRef};
use tandem_log::FlashId;
use tandem_protocol::{Incarnation, WIRE_VERSIONS};
use tandem_tls::{Authority, Credentials, Role};
use tempfile::TempDir;
use tokio::sync::watch;

use super::*;

const TIMEOUT: Duration = Duration::from_secs(60);

fn host(name: &str) -> HostId {
    name.parse().unwrap()
}

/// Certificates for hosts `a`, `b` and `c`.
fn certificates() -> [Option<Credentials>; 3] {
    let dir = TempDir::new().unwrap();
    let authority = Authority::open(dir.path()).unwrap();
    ["a", "b", "c"].map(|name| {
        authority.issue(Role::Host(host(name)), &[]).unwrap();
        Some(Credentials::load(dir.path(), Role::Host(host(name))).unwrap())
    })
}

/// One shard's links, with just enough of a loop to drive them.
struct Node {
    peers: Peers<Vec<u8>>,
    poll: Poll,
    identity: Identity,
    address: SocketAddr,
    addresses: watch::Sender<Addresses>,
    messages: Vec<(Identity, Lane, Vec<u8>)>,
    unreachable: Vec<HostId>,
}

impl Node {
    fn new(name: &str, credentials: Option<Credentials>) -> Self {
        Self::with_sectors(name, credentials, 512)
    }

    fn with_sectors(name: &str, credentials: Option<Credentials>, sector_bytes: u64) -> Self {
        Self::shards(name, credentials, sector_bytes, 1).remove(0)
    }

    fn shards(
        name: &str,
        credentials: Option<Credentials>,
        sector_bytes: u64,
        count: usize,
    ) -> Vec<Self> {
        let incarnation = Incarnation(fastrand::u64(..));
        let identity = Identity { host: host(name), incarnation, flash: FlashId(1) };
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = listener.local_addr().unwrap();
        let local = Local { identity, source: Some(address.ip()), sector_bytes, credentials };
        let addresses = watch::Sender::default();
        let threads = Threads { links: count, has_bulk_thread: false };
        let endpoints = listen(local, listener, addresses.subscribe(), threads).unwrap();
        let start = |endpoint| {
            let (poll, addresses) = (Poll::new().unwrap(), addresses.clone());
            let bell = Doorbell::new(poll.registry(), Token(0)).unwrap();
            let tokens = (poll.registry().try_clone().unwrap(), Token(1));
            let peers = Peers::new(endpoint, tokens, &bell);
            Self {
                peers,
                poll,
                identity,
                address,
                addresses,
                messages: vec![],
                unreachable: vec![],
            }
        };
        endpoints.into_iter().map(start).collect()
    }

    fn send(&mut self, to: &Self, lane: Lane, message: Vec<u8>) {
        self.addresses.send_replace([(to.identity.host, to.address)].into());
        self.peers.enqueue(to.identity.host, lane, message);
    }

    fn turn(&mut self) {
        let mut events = Events::with_capacity(16);
        let timeout = Duration::from_millis(self.peers.is_idle().into());
        self.poll.poll(&mut events, Some(timeout)).unwrap();
        events.iter().filter(|it| it.token() != Token(0)).for_each(|it| self.peers.ready(it));
        self.peers.take_reports();
        self.peers.receive_fast();
        self.peers.send_small();
        self.peers.send_once(Lane::Fast);
        self.peers.send_once(Lane::Bulk);
        self.peers.receive_once(Lane::Bulk);
        while let Some(event) = self.peers.next_event() {
            match event {
                PeerEvent::Message { from, lane, message } => {
                    self.messages.push((from, lane, message))
                }
                PeerEvent::Unreachable(host) => self.unreachable.push(host),
            }
        }
    }
}

#[track_caller]
fn run_until(a: &mut Node, b: &mut Node, done: impl Fn(&Node, &Node) -> bool) {
    let started = Instant::now();
    while !done(a, b) {
        assert!(started.elapsed() < TIMEOUT, "it never happened");
        a.turn();
        b.turn();
    }
}

fn connected() -> (Node, Node) {
    let [a, b, _] = certificates();
    let (mut a, mut b) = (Node::new("a", a), Node::new("b", b));
    a.send(&b, Lane::Fast, vec![1]);
    run_until(&mut a, &mut b, |_, b| b.messages.len() == 1);
    (a, b)
}

#[test]
fn messages_of_every_size_arrive_in_order_with_and_without_tls() {
    let mut rng = fastrand::Rng::with_seed(2);
    for [a, b, _] in [certificates(), [None, None, None]] {
        let (mut a, mut b) = (Node::new("a", a), Node::new("b", b));
        for lane in [Lane::Fast, Lane::Bulk] {
            let sizes = [0, 1, 4700, 16 << 10, 4 << 20, 3, 4 << 20].into_iter();
            let sizes: Vec<_> = sizes.chain((0..500).map(|_| rng.usize(..9000))).collect();
            let sent: Vec<Vec<_>> =
                sizes.iter().map(|&len| (0..len).map(|_| rng.u8(..)).collect()).collect();
            sent.iter().for_each(|message| a.send(&b, lane, message.clone()));
            run_until(&mut a, &mut b, |_, b| b.messages.len() == sent.len());
            assert!(b.messages.drain(..).eq(sent.into_iter().map(|it| (a.identity, lane, it))));
        }
        assert_eq!((a.unreachable, b.unreachable), (vec![], vec![]));
    }
}

#[test]
fn a_reply_goes_back_on_the_callers_connection() {
    let (mut a, mut b) = connected();
    b.peers.enqueue(host("a"), Lane::Fast, vec![2]);
    run_until(&mut a, &mut b, |a, b| a.messages == [(b.identity, Lane::Fast, vec![2])]);
    assert_eq!(b.peers.connections.len(), 1);
}

#[test]
fn hosts_that_dial_each_other_at_once_lose_nothing() {
    let [a, b, _] = certificates();
    let (mut a, mut b) = (Node::new("a", a), Node::new("b", b));
    for i in 0..100 {
        a.send(&b, Lane::Fast, vec![i]);
        b.send(&a, Lane::Fast, vec![i]);
        for node in [&mut a, &mut b] {
            node.peers.send_small();
            node.peers.send_once(Lane::Fast);
        }
        run_until(&mut a, &mut b, |a, b| a.messages.len().min(b.messages.len()) > i.into());
    }
    assert_eq!((a.unreachable, b.unreachable), (vec![], vec![]));
}

#[test]
fn a_long_message_is_finished_on_its_connection_although_a_better_one_appears() {
    let [a, b, _] = certificates();
    let (mut a, mut b) = (Node::new("a", a), Node::new("b", b));
    a.addresses.send_replace([(host("b"), b.address)].into());
    b.send(&a, Lane::Fast, vec![1]);
    run_until(&mut a, &mut b, |a, _| !a.messages.is_empty());
    let long: Vec<_> = (0..1 << 20).map(|i| (i / 7) as u8).collect();
    a.send(&b, Lane::Fast, long.clone());
    a.send(&b, Lane::Fast, vec![2]);
    a.peers.send_small();
    a.peers.send_once(Lane::Fast);

    // As if it had dialled at the same time as its peer, and had only now got through.
    a.peers.dialler.dial(host("b"), Lane::Fast, Duration::ZERO);
    let report = a.peers.reports.recv_timeout(TIMEOUT).unwrap();
    a.peers.take_report(report);
    run_until(&mut a, &mut b, |a, b| b.messages.len() == 2 || !a.unreachable.is_empty());
    assert!(b.messages.into_iter().map(|it| it.2).eq([long, vec![2]]));
}

#[test]
fn sending_small_messages_leaves_large_ones_for_their_own_steps() {
    let (mut a, mut b) = connected();
    a.send(&b, Lane::Fast, vec![2]);
    a.send(&b, Lane::Fast, vec![3; 32 << 10]);
    a.peers.send_small();
    let queue = &a.peers.links[&(host("b"), Lane::Fast)].queue;
    assert!(!queue.has(Sizes::Small) && queue.has(Sizes::All) && !queue.is_midway());
    assert!(!a.peers.is_idle());
    run_until(&mut a, &mut b, |_, b| b.messages.len() == 3);
}

#[test]
fn a_message_that_was_cut_off_goes_whole_by_the_next_connection() {
    let (mut a, mut b) = connected();
    let long: Vec<_> = (0..1 << 20).map(|i| (i / 7) as u8).collect();
    a.send(&b, Lane::Fast, long.clone());
    a.peers.send_small();
    a.peers.send_once(Lane::Fast);
    a.peers.close(0, "the test cuts it");
    run_until(&mut a, &mut b, |_, b| b.messages.len() == 2);
    assert!(b.messages[1].2 == long);
}

#[track_caller]
fn run_shards_until(a: &mut [Node], b: &mut [Node], done: impl Fn(&[Node], &[Node]) -> bool) {
    let started = Instant::now();
    while !done(a, b) {
        assert!(started.elapsed() < TIMEOUT, "it never happened");
        a.iter_mut().chain(&mut *b).for_each(Node::turn);
    }
}

fn received(shards: &[Node]) -> usize {
    shards.iter().map(|shard| shard.messages.len()).sum()
}

#[test]
fn a_call_reaches_the_callers_number_modulo_the_shards_and_replaces_no_other_shards_call() {
    for (callers, called) in [(3, 3), (5, 2), (2, 3)] {
        let mut a = Node::shards("a", None, 512, callers);
        let mut b = Node::shards("b", None, 512, called);
        for round in 1..=2 {
            for (index, shard) in a.iter_mut().enumerate() {
                shard.send(&b[0], Lane::Fast, vec![index as u8]);
            }
            run_shards_until(&mut a, &mut b, |_, b| received(b) == round * callers);
        }
        for (index, shard) in b.iter_mut().enumerate() {
            assert!(shard.messages.iter().all(|it| usize::from(it.2[0]) % called == index));
            shard.send(&a[0], Lane::Fast, vec![index as u8]);
        }
        run_shards_until(&mut a, &mut b, |a, _| received(a) == called);
        for (index, shard) in a.iter().enumerate() {
            assert!(shard.messages.iter().all(|it| usize::from(it.2[0]) % callers == index));
        }
        assert!(a.iter().chain(&b).all(|shard| shard.unreachable.is_empty()));
    }
}

#[test]
fn every_shard_drops_its_connections_to_a_peer_that_has_restarted() {
    let (mut a, mut old) = (Node::shards("a", None, 512, 2), [Node::new("b", None)]);
    a[1].send(&old[0], Lane::Fast, vec![1]);
    run_shards_until(&mut a, &mut old, |_, old| received(old) == 1);
    let mut new = [Node::new("b", None)];
    new[0].send(&a[0], Lane::Fast, vec![2]);
    run_shards_until(&mut a, &mut new, |a, _| a[1].unreachable == [host("b")]);
}

#[test]
fn a_dead_peer_is_reported_for_the_broken_connection_and_for_each_refusal() {
    let (mut a, b) = connected();
    drop(b);
    let mut idle = Node::new("c", None);
    run_until(&mut a, &mut idle, |a, _| a.unreachable == [host("b")]);
    for reports in 2..5 {
        a.peers.enqueue(host("b"), Lane::Fast, vec![0]);
        run_until(&mut a, &mut idle, |a, _| a.unreachable.len() == reports);
    }
}

#[test]
fn a_restarted_peer_replaces_its_stale_connections() {
    let (mut a, mut old) = (Node::new("a", None), Node::new("b", None));
    a.send(&old, Lane::Bulk, vec![1]);
    run_until(&mut a, &mut old, |_, old| !old.messages.is_empty());
    // The old run's socket stays open, as when its machine lost power.
    let mut new = Node::new("b", None);
    new.send(&a, Lane::Fast, vec![2]);
    run_until(&mut a, &mut new, |a, new| a.messages == [(new.identity, Lane::Fast, vec![2])]);
    assert_eq!(a.unreachable, [host("b")]);
    a.send(&new, Lane::Bulk, vec![3]);
    run_until(&mut a, &mut new, |a, new| new.messages == [(a.identity, Lane::Bulk, vec![3])]);
}

#[test]
fn a_peer_that_stops_reading_costs_bounded_memory_and_is_served_when_it_resumes() {
    let (mut a, mut b) = connected();
    for _ in 0..3 * (MAX_QUEUED_BYTES >> 20) {
        a.send(&b, Lane::Fast, vec![0; 1 << 20]);
        a.turn();
        assert!(a.peers.links[&(host("b"), Lane::Fast)].queue.bytes() <= MAX_QUEUED_BYTES);
    }
    assert!(a.unreachable.contains(&host("b")));
    let started = Instant::now();
    while b.messages.last().is_none_or(|(_, _, message)| *message != [9]) {
        assert!(started.elapsed() < TIMEOUT);
        a.send(&b, Lane::Fast, vec![9]);
        a.turn();
        b.turn();
    }
}

/// Drops every packet that comes for a node's only connection.
fn deafen(node: &Node) -> SockRef<'_> {
    let socket = SockRef::from(&node.peers.connections[0].socket);
    let drop_it = SockFilter::new((libc::BPF_RET | libc::BPF_K) as u16, 0, 0, 0);
    socket.attach_filter(&[drop_it]).unwrap();
    socket
}

#[test]
fn packets_that_are_lost_while_a_connection_is_idle_do_not_break_it() {
    let (mut a, mut b) = connected();
    let socket = deafen(&b);
    std::thread::sleep(Duration::from_secs(11));
    socket.detach_filter().unwrap();
    std::thread::sleep(Duration::from_secs(3));
    a.send(&b, Lane::Fast, vec![2]);
    run_until(&mut a, &mut b, |a, b| b.messages.len() == 2 || !a.unreachable.is_empty());
    assert_eq!((a.unreachable, b.unreachable), (vec![], vec![]));
}

#[test]
fn a_connection_stalls_if_its_packets_are_lost_and_not_if_the_peer_is_only_slow_to_read() {
    let (mut a, b) = connected();
    let send_and_look = |a: &mut Node| {
        a.send(&b, Lane::Fast, vec![2]);
        a.turn();
        Vec::from_iter(a.peers.stalled())
    };
    for _ in 0..3 {
        assert_eq!(send_and_look(&mut a), []);
        while a.peers.connections[0].unacknowledged_bytes() > 0 {
            std::thread::yield_now();
        }
    }
    deafen(&b);
    assert_eq!([(); 3].map(|()| send_and_look(&mut a)), [vec![], vec![host("b")], vec![host("b")]]);
}

#[test]
fn a_connection_that_is_black_holed_either_way_is_replaced() {
    for sender_is_deaf in [false, true] {
        let (mut a, mut b) = connected();
        deafen(if sender_is_deaf { &a } else { &b });
        a.send(&b, Lane::Fast, vec![2]);
        run_until(&mut a, &mut b, |a, _| !a.unreachable.is_empty());
        a.send(&b, Lane::Fast, vec![3]);
        run_until(&mut a, &mut b, |_, b| b.messages.last().is_some_and(|it| it.2 == [3]));
        b.peers.enqueue(host("a"), Lane::Fast, vec![4]);
        run_until(&mut a, &mut b, |a, _| !a.messages.is_empty());
    }
}

#[test]
fn nothing_is_taken_from_a_caller_that_is_not_what_it_should_be() {
    let ([a, b, c], [foreign, ..]) = (certificates(), certificates());
    let mut b = Node::new("b", b);
    let callers = [
        Node::new("a", c),
        Node::new("a", foreign),
        Node::new("a", None),
        Node::with_sectors("a", a, 4096),
    ];
    for mut caller in callers {
        caller.send(&b, Lane::Fast, vec![1]);
        run_until(&mut caller, &mut b, |caller, _| !caller.unreachable.is_empty());
        assert!(b.messages.is_empty() && b.peers.connections.is_empty());
    }
}

#[test]
fn a_caller_is_answered_only_if_it_shares_a_wire_version() {
    let (a, b) = (Node::new("a", None), Node::new("b", None));
    let is_answered = |oldest: u16, newest: u16| {
        let fields = (a.identity, host("b"), Lane::Fast, 512_u64, 0_u8, oldest, "a later field");
        let body = postcard::to_stdvec(&fields).unwrap();
        let mut caller = TcpStream::connect(b.address).unwrap();
        let hello = [&b"TANDEM"[..], &newest.to_le_bytes(), &[body.len() as u8], &body].concat();
        caller.write_all(&hello).unwrap();
        caller.read(&mut [0]).is_ok_and(|len| len > 0)
    };
    let (oldest, newest) = (WIRE_VERSIONS.oldest, WIRE_VERSIONS.newest);
    assert!(!is_answered(0, oldest - 1) && !is_answered(newest + 1, newest + 2));
    assert!(!is_answered(5, 5), "builds of wire version 5 may misread escaped records");
    assert!(is_answered(0, oldest) && is_answered(newest, newest + 2));
}

#[test]
fn nothing_is_sent_to_the_wrong_host() {
    for [a, _, c] in [certificates(), [None, None, None]] {
        let (mut a, mut c) = (Node::new("a", a), Node::new("c", c));
        a.addresses.send_replace([(host("b"), c.address)].into());
        a.peers.enqueue(host("b"), Lane::Fast, vec![1]);
        run_until(&mut a, &mut c, |a, _| a.unreachable == [host("b")]);
        assert!(c.peers.connections.is_empty());
    }
}

#[test]
fn garbage_gets_no_answer_and_silent_callers_lock_nobody_out() {
    let (mut a, mut b) = (Node::new("a", None), Node::new("b", None));
    let mut garbage = TcpStream::connect(b.address).unwrap();
    garbage.write_all(b"GET / HTTP/1.0\r\n\r\n").unwrap();
    assert_eq!(garbage.read(&mut [0; 64]).unwrap_or(0), 0);

    let connect = |_| TcpStream::connect(b.address).unwrap();
    let _silent: Vec<_> = (0..connector::MAX_HANDSHAKES + 10).map(connect).collect();
    a.send(&b, Lane::Fast, vec![1]);
    run_until(&mut a, &mut b, |_, b| b.messages.len() == 1);
}

#[test]
fn a_path_that_carries_only_a_little_makes_no_connection() {
    for (out_bytes, back_bytes) in [(1000, u64::MAX), (u64::MAX, 1000)] {
        let (mut a, mut b) = (Node::new("a", None), Node::new("b", None));
        let (path, far_end) = (TcpListener::bind("127.0.0.1:0").unwrap(), b.address);
        b.address = path.local_addr().unwrap();
        std::thread::spawn(move || {
            let (near, far) = (path.accept().unwrap().0, TcpStream::connect(far_end).unwrap());
            std::thread::scope(|scope| {
                scope.spawn(|| std::io::copy(&mut (&near).take(out_bytes), &mut &far).ok());
                std::io::copy(&mut (&far).take(back_bytes), &mut &near).ok();
            });
        });
        a.send(&b, Lane::Fast, vec![1]);
        run_until(&mut a, &mut b, |a, b| !a.unreachable.is_empty() || !b.messages.is_empty());
        assert_eq!(b.messages, []);
    }
}
