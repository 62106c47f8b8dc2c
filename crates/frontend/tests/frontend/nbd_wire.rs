//! NBD clients at their most awkward.

use std::io::Write;
use std::net::Shutdown;
use std::time::Duration;

use proptest::collection::vec;
use proptest::prelude::*;
use tandem_frontend::nbd::{Handshake, Request};
use tempfile::tempdir;

use crate::memory_host::{DISK_BYTES, MemoryHost, export, wait_until};
use crate::raw_nbd::*;

const EINVAL: u32 = 22;
const ENOSPC: u32 = 28;

#[test]
fn writes_of_every_size_read_back() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut client = RawNbd::open(&host, "a");
    for len in [512, 4096, 65_024, 65_536, 98_816, (1 << 20) + 512, 32 << 20] {
        let mut data = vec![0; len];
        fastrand::fill(&mut data);
        assert_eq!(client.write(1536, &data), 0);
        assert!(client.read(1536, len as u32) == data, "{len} bytes differ");
    }
    assert_eq!(client.ask(WRITE_ZEROES, 0, DISK_BYTES as u32), 0);
    assert_eq!(client.read(1536, 512), [0; 512]);
}

#[test]
fn invalid_requests_are_refused_and_the_connection_goes_on() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut client = RawNbd::open(&host, "a");
    assert_eq!(client.write(1, &[1; 512]), EINVAL);
    assert_eq!(client.write(0, &[1; 100]), EINVAL);
    assert_eq!(client.write(0, &vec![1; (32 << 20) + 512]), EINVAL);
    assert_eq!(client.write(DISK_BYTES - 512, &[1; 1024]), ENOSPC);
    assert_eq!(client.ask(WRITE_ZEROES, u64::MAX - 511, 1024), ENOSPC);
    assert_eq!(client.ask(TRIM, DISK_BYTES, 512), EINVAL);
    assert_eq!(client.ask(READ, 0, 0), EINVAL);
    assert_eq!(client.ask(99, 0, 512), EINVAL);
    assert_eq!(client.read(0, 1024), [0; 1024]);
}

#[test]
fn with_structured_replies_an_invalid_read_gets_an_error_chunk() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut client = RawNbd::open_structured(&host, "a");
    client.send(&header(READ, DISK_BYTES, 512));
    assert_eq!(client.chunk(), ([1, 0x8001], !DISK_BYTES, vec![0, 0, 0, EINVAL as u8, 0, 0]));
    assert_eq!(client.write(1, &[1; 512]), EINVAL);
}

#[test]
fn a_socket_reaches_only_its_own_disk() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.export("b", 1);
    let mut client = RawNbd::greet(&host, "a");
    client.send(&option(7, b"\0\0\0\x01b\0\0"));
    let reply = client.receive(20);
    assert_eq!(reply[12..16], [0x80, 0, 0, 6]);
    client.receive(reply[19].into());
    client.send(&option(1, b"b"));
    assert!(client.is_closed());
}

#[test]
fn garbage_ends_only_the_connection_that_sent_it() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut good = RawNbd::open(&host, "a");
    let mut bad_request = RawNbd::open(&host, "a");
    bad_request.send(&[7; 28]);
    let mut huge_option = RawNbd::greet(&host, "a");
    huge_option.send(b"IHAVEOPT\0\0\0\x07\xff\xff\xff\xff");
    assert!(bad_request.is_closed() && huge_option.is_closed());
    assert_eq!(good.write(0, &[1; 512]), 0);
}

#[test]
fn a_write_that_drips_in_holds_nobody_up() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (mut slow, mut quick) = (RawNbd::open(&host, "a"), RawNbd::open(&host, "a"));
    for byte in [header(WRITE, 0, 512), vec![9; 512]].concat() {
        assert_eq!(quick.read(0, 512), [0; 512]);
        slow.send(&[byte]);
    }
    assert_eq!(slow.reply(), 0);
    assert_eq!(quick.read(0, 512), [9; 512]);
}

#[test]
fn a_flood_of_requests_waits_in_its_socket_while_other_disks_are_served() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.export("b", 1);
    host.stall(Some("a"));
    let mut greedy = RawNbd::open(&host, "a");
    greedy.send(&header(READ, 0, 1 << 20).repeat(500));
    wait_until("the budget is used up", || host.waiting() >= 40);
    assert_eq!(RawNbd::open(&host, "b").write(0, &[1; 4096]), 0);
    assert_eq!(host.waiting(), 40);

    host.stall(None);
    for _ in 0..500 {
        assert_eq!(greedy.reply(), 0);
        greedy.receive(1 << 20);
    }
}

#[test]
fn a_client_that_never_reads_is_soon_not_heard() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let haggler = (RawNbd::greet(&host, "a"), option(3, b""));
    let blunderer = (RawNbd::open(&host, "a"), header(99, 0, 0));
    for (mut client, message) in [haggler, blunderer] {
        client.0.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
        assert!(client.0.write_all(&message.repeat(1 << 20)).is_err());
    }
    assert_eq!(RawNbd::open(&host, "a").write(0, &[1; 512]), 0);
}

#[test]
fn a_client_that_says_goodbye_still_gets_its_answers() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.stall(Some("a"));
    let (mut polite, mut curt) = (RawNbd::open(&host, "a"), RawNbd::open(&host, "a"));
    polite.send_write(0, &[1; 512]);
    polite.send(&header(DISCONNECT, 0, 0));
    curt.send_write(512, &[1; 512]);
    curt.0.shutdown(Shutdown::Write).unwrap();
    wait_until("both writes are in", || host.waiting() == 2);
    host.stall(None);
    for mut client in [polite, curt] {
        assert_eq!(client.reply(), 0);
        assert!(client.is_closed());
    }
}

#[test]
fn a_client_that_stops_in_the_middle_of_a_payload_still_gets_its_earlier_answers() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    // The shard reads a short payload itself, and hands a long one out.
    for len in [32 << 10, 1 << 20] {
        host.stall(Some("a"));
        let mut client = RawNbd::open(&host, "a");
        client.send_write(0, &[1; 512]);
        wait_until("the whole write is in", || host.waiting() == 1);
        client.send(&[&header(WRITE, 4096, len)[..], &[2; 512]].concat());
        client.0.shutdown(Shutdown::Write).unwrap();
        // Each call takes a turn of the loop.
        (0..20).for_each(|_| assert_eq!(host.waiting(), 1));
        host.stall(None);
        assert_eq!(client.reply(), 0);
        assert!(client.is_closed());
    }
}

proptest! {
    #[test]
    fn no_input_panics_the_decoders(code in 0..9u32, data in vec(prop_oneof![0..3u8, any::<u8>()], 0..40)) {
        let (mut handshake, export) = (Handshake::default(), export("a", 1));
        for input in [&[0, 0, 0, 3][..], &option(code, &data), &data] {
            if let Ok(Some((len, _))) = handshake.step(input, &export, &mut Vec::new()) {
                prop_assert!(len <= input.len());
            }
        }
        let _ = Request::decode(&[&header(0, 0, 0)[..4], &data].concat(), DISK_BYTES);
    }
}
