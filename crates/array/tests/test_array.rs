//! The test array, through its client.

mod common;

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, Instant};

use common::{Array, Host, Relayed, TestArray, VOLUME_BYTES, block_on, is_broken, token, write};
use tandem_array::{AdminError, ClientOptions, VolumeFault, wire};
use tandem_cluster::harness::Valve;

use tandem_protocol::{ArrayError, ArrayOp};
use tandem_test_array::{Server, ServerConfig, ServerError};
use tandem_tls::Role;

contract_tests!(TestArray::fast());
contract_tests!(TestArray::fast() => what_was_never_written_is_a_hole);
contract_tests!(TestArray::fast() => nothing_in_flight_lands_after_a_fence);

#[test]
fn a_fence_overtakes_any_backlog_and_voids_it() {
    // An hour's worth, and more than the connection's window holds.
    let array = TestArray::start(1, Duration::from_millis(1));
    let mut host = array.host();
    host.fence(token(1, 0));
    let ops: Vec<_> = (0..2000).map(|_| host.submit(token(1, 0), write(0, 1, 128 << 10))).collect();
    host.fence(token(1, 1));
    let fenced = ops.into_iter().filter(|&op| host.wait(op) == Err(ArrayError::Fenced));
    assert!(fenced.count() > 1800);
}

#[test]
fn reads_and_durable_writes_overtake_a_backlog() {
    let array = TestArray::start(10, Duration::from_millis(1));
    let (mut host, token) = (array.host(), token(1, 0));
    host.fence(token);
    for _ in 0..10_000 {
        host.submit(token, write(0, 1, 512));
    }
    host.run(token, ArrayOp::Write { offset: 512, data: vec![2; 512].into(), durable: true })
        .unwrap();
    assert!(host.read(token, 512, 512) == [2; 512][..]);
    assert!(host.completed() < 5000);
}

#[test]
fn nothing_beats_the_latency_or_the_budget() {
    let latency = Duration::from_millis(20);
    let array = TestArray::start(200, latency);
    let (mut host, token) = (array.host(), token(1, 0));
    host.fence(token);
    let start = Instant::now();
    host.run(token, ArrayOp::Probe).unwrap();
    assert!(start.elapsed() >= latency);

    let start = Instant::now();
    let ops: Vec<_> = (0..51).map(|_| host.submit(token, write(0, 1, (64 << 10) + 512))).collect();
    ops.into_iter().for_each(|op| drop(host.wait(op).unwrap()));
    assert!(start.elapsed() >= Duration::from_millis(500));
    let stats = block_on(array.admin().stats(&array.address())).unwrap();
    assert_eq!((stats.writes.requests, stats.writes.ops, stats.reads.ops), (51, 102, 0));
}

#[test]
fn an_array_that_stops_reading_fails_nothing() {
    let array = TestArray::fast();
    let valve = Valve::new(array.socket()).unwrap();
    let (mut host, token) = (array.host_via(valve.address()), token(1, 0));
    host.fence(token);
    valve.allow(0);
    let ops: Vec<_> = (0..32).map(|_| host.submit(token, write(0, 1, 1 << 20))).collect();
    // Twice the silence after which an array counts as gone.
    std::thread::sleep(Duration::from_secs(8));
    valve.allow(usize::MAX);
    ops.into_iter().for_each(|op| drop(host.wait(op).unwrap()));
}

#[test]
fn zeroing_a_gibibyte_costs_sixteen_operations_and_frees_the_space() {
    let array = TestArray::fast();
    let (mut host, token) = (array.host(), token(1, 0));
    host.fence(token);
    host.run(token, write(0, 1, 1 << 20)).unwrap();
    host.run(token, ArrayOp::Zero { offset: 0, len: 1 << 30, unmap: true, durable: true }).unwrap();
    assert_eq!(block_on(array.admin().stats(&array.address())).unwrap().writes.ops, 16 + 16);
    assert!(fs::metadata(array.file("v.raw")).unwrap().blocks() < 64);
}

#[test]
fn a_restart_ends_every_token_and_keeps_the_fence() {
    let mut array = TestArray::fast();
    let mut host = array.host();
    host.fence(token(3, 0));
    host.run(token(3, 0), write(0, 9, 512)).unwrap();
    array.stop();
    assert!(is_broken(&host.run(token(3, 0), ArrayOp::Probe)));
    assert!(is_broken(&host.run(token(3, 1), ArrayOp::Fence)));
    array.restart();
    assert!(is_broken(&host.run(token(3, 0), ArrayOp::Flush)));
    assert_eq!(host.run(token(3, 0), ArrayOp::Fence), Err(ArrayError::TokenUsed));
    assert_eq!(host.run(token(2, 0), ArrayOp::Fence), Err(ArrayError::Fenced));
    host.fence(token(3, 2));
    assert!(host.read(token(3, 2), 0, 512) == [9; 512][..]);
}

#[test]
fn a_damaged_fence_file_lets_nobody_in() {
    let array = TestArray::fast();
    array.host().fence(token(7, 0));
    let line = fs::read_to_string(array.file("v.fence")).unwrap();
    fs::write(array.file("v.fence"), line.replacen('7', "1", 1)).unwrap();
    assert!(is_broken(&array.host().run(token(2, 0), ArrayOp::Fence)));
}

#[test]
fn creating_can_be_repeated_until_the_volume_is_used() {
    let array = TestArray::fast();
    let create = |name| block_on(array.admin().create(&array.uri(name), VOLUME_BYTES));
    assert_eq!(create("v").unwrap().size_bytes, VOLUME_BYTES);
    array.host().fence(token(4, 0));
    assert!(matches!(create("v"), Err(AdminError::Refused(_))));

    fs::write(array.file("old.raw"), [1; 512]).unwrap();
    assert!(matches!(create("old"), Err(AdminError::Refused(_))));
    assert_eq!(block_on(array.admin().inspect(&array.uri("old"))).unwrap().size_bytes, 512);
    assert!(block_on(array.admin().inspect(&array.uri("missing"))).is_err());
}

#[test]
fn a_volume_made_anew_is_blank_and_still_fenced() {
    let array = TestArray::fast();
    let mut host = array.host();
    host.fence(token(4, 0));
    host.run(token(4, 0), write(0, 1, 512)).unwrap();
    fs::remove_file(array.file("v.raw")).unwrap();
    let info = block_on(array.admin().create(&array.uri("v"), VOLUME_BYTES)).unwrap();
    assert_eq!(info.fence, token(4, 0));
    host.fence(token(5, 0));
    assert!(host.read(token(5, 0), 0, 512) == [0; 512][..]);
}

#[test]
fn two_arrays_cannot_share_a_folder() {
    let array = TestArray::fast();
    assert!(matches!(Server::start(array.config()), Err(ServerError::InUse(_))));
}

#[test]
fn only_hosts_and_admins_get_in() {
    let array = TestArray::fast();
    let stranger = TestArray::fast().options(Role::Admin);
    for options in [ClientOptions::default(), array.options(Role::Etcd), stranger] {
        let mut host = Host::new(&array.uri("v").to_stored(), options);
        assert!(is_broken(&host.run(token(1, 0), ArrayOp::Fence)));
    }
}

#[test]
fn garbage_is_cut_off_while_others_are_served() {
    let mut array = TestArray::fast();
    array.stop();
    let config = ServerConfig { credentials: None, ..array.config() };
    let _server = Server::start(config).unwrap();
    let after_hello = |rest: &[u8]| [&wire::HELLO, rest].concat();
    let inputs =
        [vec![0xff; 64], after_hello(&[0xff; 4]), after_hello(&[0, 0, 0, 2, 0, 99]), vec![b'T']];
    let callers = inputs.map(|input| {
        let mut caller = TcpStream::connect(array.address()).unwrap();
        caller.write_all(&input).unwrap();
        caller
    });
    Host::new(&array.uri("v").to_stored(), ClientOptions::default()).fence(token(1, 0));
    for mut caller in callers {
        let mut heard = Vec::new();
        let _ = caller.read_to_end(&mut heard);
        assert!(wire::HELLO.starts_with(&heard));
    }
}

#[test]
fn a_bad_sector_fails_only_the_commands_that_touch_it() {
    let array = TestArray::fast();
    let (mut host, token) = (array.host(), token(1, 0));
    host.fence(token);
    for fault in [VolumeFault::Unreadable(1), VolumeFault::Unwritable(2)] {
        block_on(array.admin().inject(&array.uri("v"), fault)).unwrap();
    }
    assert_eq!(host.run(token, ArrayOp::Read { offset: 0, len: 1024 }), Err(ArrayError::Medium));
    assert_eq!(host.run(token, write(1024, 1, 512)), Err(ArrayError::Medium));
    host.run(token, write(0, 1, 1024)).unwrap();
    assert!(host.read(token, 0, 1024) == [1; 1024][..]);
}
