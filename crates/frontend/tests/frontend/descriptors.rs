//! Clients that send a descriptor whose last close never ends.

use std::io::{IoSlice, Read, Write};
use std::mem::MaybeUninit;
use std::net::{TcpListener, TcpStream};
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;
use std::process::{Command, Stdio};
use std::time::Duration;

use rustix::io::Errno;
use rustix::net::sockopt::set_socket_linger;
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, send, sendmsg};
use tandem_frontend::{Addresses, until_next_tick};
use tempfile::tempdir;
use vhost::vhost_user::message::FrontendReq;
use virtio_bindings::virtio_blk::{VIRTIO_BLK_S_OK, VIRTIO_BLK_T_FLUSH};

use crate::memory_host::{MemoryHost, State, TIMEOUT, wait_until};
use crate::raw_nbd::{READ, RawNbd, header};
use crate::raw_vhost::Guest;

/// Sends one byte with the only reference to a TCP socket that lingers for as long as the returned
/// listener lives. Nobody may read `socket` meanwhile, or the last close could be this function's.
fn send_lingering(socket: &UnixStream, flags: SendFlags) -> TcpListener {
    let deaf = TcpListener::bind("127.0.0.1:0").unwrap();
    let mut tcp = TcpStream::connect(deaf.local_addr().unwrap()).unwrap();
    tcp.set_nonblocking(true).unwrap();
    while tcp.write(&[0; 1 << 16]).is_ok() {}
    set_socket_linger(&tcp, Some(Duration::from_secs(1_000_000))).unwrap();

    let (mut space, files) = ([MaybeUninit::uninit(); 64], [tcp.as_fd()]);
    let mut ancillary = SendAncillaryBuffer::new(&mut space);
    assert!(ancillary.push(SendAncillaryMessage::ScmRights(&files)));
    sendmsg(socket, &[IoSlice::new(&[0x25])], &mut ancillary, flags).unwrap();
    deaf
}

/// `attack` is given the host of disk `a`, and disk `b` must be served afterwards.
fn expect_no_harm<T>(attack: impl FnOnce(&MemoryHost) -> T) {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.export("b", 1);
    let _lingers = attack(&host);
    assert_eq!(RawNbd::open(&host, "b").write(0, &[1; 512]), 0);
    let (guest, _vmm) = Guest::boot(&host, "b");
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_FLUSH, 0, &[]), VIRTIO_BLK_S_OK);
}

#[test]
fn a_descriptor_that_is_read_from_an_nbd_client_holds_nobody_up() {
    // A kernel can be built without urgent data on Unix sockets.
    let (probe, _peer) = UnixStream::pair().unwrap();
    let can_send = |flags: &SendFlags| send(&probe, &[0], *flags) != Err(Errno::OPNOTSUPP);
    for flags in [SendFlags::empty(), SendFlags::OOB].into_iter().filter(can_send) {
        expect_no_harm(|host| {
            let mut client = RawNbd::open(host, "a");
            let socket = client.0.try_clone().unwrap();
            let lingers = host.with(move |_| send_lingering(&socket, flags));
            assert!(client.is_closed());
            lingers
        });
    }
}

#[test]
fn a_descriptor_that_an_nbd_client_leaves_unread_holds_nobody_up() {
    expect_no_harm(|host| {
        let mut client = RawNbd::open(host, "a");
        host.stall(Some("a"));
        // The second read has no room, so nothing behind it is looked at.
        client.send(&header(READ, 0, 32 << 20).repeat(2));
        wait_until("the first read is in", || host.waiting() == 1);
        let lingers = host.with(move |_| send_lingering(&client.0, SendFlags::empty()));
        let count = |state: &mut State| state.frontends.next_client_count().map(|it| it.count);
        wait_until("the connection has ended", || host.with(count) == Some(0));
        lingers
    });
}

#[test]
fn a_descriptor_in_the_backlog_of_a_withdrawn_disk_holds_nobody_up() {
    expect_no_harm(|host| {
        let (address, disk) = (host.addresses("a"), crate::memory_host::export("a", 1).disk);
        host.with(move |state| {
            let socket = UnixStream::connect(address.nbd_socket).unwrap();
            let lingers = send_lingering(&socket, SendFlags::empty());
            state.frontends.withdraw(disk);
            lingers
        })
    });
}

#[test]
fn descriptors_on_more_vhost_user_connections_than_the_relay_takes_hold_nobody_up() {
    expect_no_harm(|host| {
        let attack = |_| {
            let address = host.addresses("a").vhost_user;
            host.with(move |_| {
                let socket = UnixStream::connect(address).unwrap();
                send_lingering(&socket, SendFlags::empty())
            })
        };
        (0..40).map(attack).collect::<Vec<_>>()
    });
}

/// This process is older than the second attachment.
#[test]
fn a_stale_clients_descriptors_do_not_keep_the_rightful_guest_from_the_fixed_address() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.export("a", 2);
    let Addresses { nbd_socket: address, nbd_uri, .. } = Addresses::fixed(dir.path(), "a");
    // A child that began later would inherit the sockets that linger, and could be the last to close one.
    std::thread::sleep(until_next_tick());
    let mut rightful = Command::new("sh");
    rightful.args(["-c", r#"read go && exec qemu-io -f raw -c 'write 0 512' "$0""#, &nbd_uri]);
    let mut rightful = rightful.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let attack = |count| {
        let address = address.clone();
        host.with(move |_| {
            let socket = UnixStream::connect(address).unwrap();
            (count % 20 == 0).then(|| send_lingering(&socket, SendFlags::empty()))
        })
    };
    let _lingers: Vec<_> = (0..600).map(attack).collect();
    rightful.stdin.take().unwrap().write_all(b"\n").unwrap();
    wait_until("the rightful guest is served", || {
        // A daemon's timers wake its loop now and then.
        host.with(|_| ());
        rightful.try_wait().unwrap().is_some()
    });
    assert!(rightful.wait().unwrap().success());
}

#[test]
fn descriptors_on_connections_that_give_way_before_the_relay_sees_them_hold_nobody_up() {
    let dir = tempdir().unwrap();
    let (host, delay) = MemoryHost::start_with_late_relay(dir.path());
    let attack = |_| {
        let address = host.addresses("a").vhost_user;
        host.with(|_| send_lingering(&UnixStream::connect(address).unwrap(), SendFlags::empty()))
    };
    let _lingers: Vec<_> = (0..40).map(attack).collect();
    let mut vmm = UnixStream::connect(host.addresses("b").vhost_user).unwrap();
    drop(delay);
    expect_an_answer(&mut vmm);
}

#[test]
fn a_flood_of_connections_to_one_disk_gets_none_to_another_refused() {
    let dir = tempdir().unwrap();
    let (host, delay) = MemoryHost::start_with_late_relay(dir.path());
    for _ in 0..400 {
        // Once the backlog is full, this fails and does not wait.
        let _ = mio::net::UnixStream::connect(host.addresses("a").vhost_user);
    }
    let mut vmm = UnixStream::connect(host.addresses("b").vhost_user).unwrap();
    (0..2).for_each(|_| host.with(|_| ()));
    drop(delay);
    expect_an_answer(&mut vmm);
}

#[test]
fn a_descriptor_that_the_relay_has_read_does_not_keep_its_connection_for_ever() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let address = host.addresses("a").vhost_user;
    let (vmm, _lingers) = host.with(|_| {
        let vmm = UnixStream::connect(address).unwrap();
        let lingers = send_lingering(&vmm, SendFlags::empty());
        (vmm, lingers)
    });
    let count = |state: &mut State| state.frontends.next_client_count().map(|it| it.count);
    wait_until("it has been counted", || host.with(count) == Some(1));
    drop(vmm);
    wait_until("the connection has ended", || host.with(count) == Some(0));
}

fn expect_an_answer(vmm: &mut UnixStream) {
    let get_features = [FrontendReq::GET_FEATURES.into(), 1, 0].map(u32::to_ne_bytes);
    vmm.set_read_timeout(Some(TIMEOUT)).unwrap();
    vmm.write_all(get_features.as_flattened()).unwrap();
    vmm.read_exact(&mut [0; 20]).unwrap();
}
