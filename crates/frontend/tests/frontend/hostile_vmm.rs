//! Whatever a VMM sends or withholds costs only its own connection.

use std::fs::{self, Permissions};
use std::io::{Read, Write};
use std::net::Shutdown;
use std::os::fd::AsRawFd;
use std::os::unix::fs::PermissionsExt;
use std::os::unix::net::UnixStream;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use rustix::net::sockopt::set_socket_send_buffer_size;
use rustix::net::{
    AddressFamily, RecvFlags, SocketAddrUnix, SocketFlags, SocketType, connect, recv, socket_with,
};
use tempfile::tempdir;
use vhost::vhost_user::message::FrontendReq;
use vhost::{VhostBackend, VhostUserMemoryRegionInfo, VringConfigData};
use virtio_bindings::virtio_blk::{VIRTIO_BLK_S_OK, VIRTIO_BLK_T_IN};
use vmm_sys_util::sock_ctrl_msg::ScmSocket;

use crate::memory_host::{MemoryHost, TIMEOUT, take_address_space, wait_until};
use crate::raw_vhost::*;

#[test]
fn a_region_in_which_a_rings_addresses_could_overflow_is_refused() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let file = shared_file(4096);
    for (guest_phys_addr, is_taken) in [(1 << 62, true), (1 << 63, false), (u64::MAX - 8191, false)]
    {
        let (memory_size, mmap_handle) = (4096, file.as_raw_fd());
        let region = VhostUserMemoryRegionInfo {
            guest_phys_addr,
            memory_size,
            mmap_handle,
            ..Default::default()
        };
        assert_eq!(negotiate(&host, "a").set_mem_table(&[region]).is_ok(), is_taken);
    }
}

#[test]
fn a_ring_may_be_given_its_addresses_before_its_size() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut guest = Guest::new();
    let mut vmm = guest.connect(&host, "a");
    let ring = VringConfigData {
        desc_table_addr: VMM_ADDRESS + descriptors(0),
        avail_ring_addr: VMM_ADDRESS + available(0),
        used_ring_addr: VMM_ADDRESS + used(0),
        ..Default::default()
    };
    vmm.set_vring_addr(0, &ring).unwrap();
    guest.start_rings(&mut vmm);
    assert_eq!(guest.ask(0, VIRTIO_BLK_T_IN, 0, &[(DATA, 512, WRITABLE)]), VIRTIO_BLK_S_OK);
}

/// The kernel counts them against the relay's user, for as long as the VMM keeps its sockets.
#[test]
fn a_disks_vmms_can_leave_only_sixteen_of_the_relays_descriptors_unread() {
    const REPLY_BYTES: u64 = 36;
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let request = [FrontendReq::GET_INFLIGHT_FD.into(), 1, 24, 0, 0, 0, 0, 0, 0];
    let ask_twice = || {
        let mut vmm = UnixStream::connect(host.addresses("a").vhost_user).unwrap();
        vmm.set_read_timeout(Some(TIMEOUT)).unwrap();
        // Any of these fails if the connection is refused.
        let _ = vmm.write_all(&request.map(u32::to_ne_bytes).as_flattened().repeat(2));
        let _ = vmm.shutdown(Shutdown::Write);
        let _ = recv(&vmm, &mut [0], RecvFlags::PEEK);
        vmm
    };
    let unread = |vmm: &UnixStream| rustix::io::ioctl_fionread(vmm).unwrap() / REPLY_BYTES;
    let vmms: Vec<_> = (0..40).map(|_| ask_twice()).collect();
    assert_eq!(vmms.iter().map(unread).sum::<u64>(), 16);

    for mut vmm in vmms {
        let _ = vmm.read_to_end(&mut Vec::new());
    }
    wait_until("the disk can be used again", || unread(&ask_twice()) == 1);
}

#[test]
fn the_relay_queues_only_a_few_descriptors_for_a_daemon_that_is_not_reading() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut vmm = UnixStream::connect(host.addresses("a").vhost_user).unwrap();
    let get_features = [FrontendReq::GET_FEATURES.into(), 1, 0].map(u32::to_ne_bytes);
    vmm.write_all(get_features.as_flattened()).unwrap();
    vmm.read_exact(&mut [0; 20]).unwrap();
    set_socket_send_buffer_size(&vmm, 0).unwrap();
    vmm.set_write_timeout(Some(Duration::from_millis(500))).unwrap();
    let sent = host.with(move |_| {
        let (socket, call) = (Socket(vmm.as_raw_fd()), Guest::new().call);
        let message = [FrontendReq::SET_VRING_CALL.into(), 1, 8, 0, 0].map(u32::to_ne_bytes);
        let send = || socket.send_with_fd(message.as_flattened(), call.as_raw_fd()).ok();
        std::iter::from_fn(send).count()
    });
    assert!(sent < 32, "{sent} messages were taken");
}

#[test]
fn a_vmm_that_takes_all_the_address_space_that_it_can_leaves_some_for_large_guests() {
    let _turn = take_address_space();
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let share = |name: &str, memory_size| {
        let file = shared_file(memory_size);
        let mmap_handle = file.as_raw_fd();
        let table = [VhostUserMemoryRegionInfo { memory_size, mmap_handle, ..Default::default() }];
        Some(negotiate(&host, name)).filter(|it| it.set_mem_table(&table).is_ok())
    };
    let names: Vec<_> = ('b'..='s').map(String::from).collect();
    names.iter().for_each(|name| host.export(name, 1));
    let hoard: Vec<_> = names.iter().filter_map(|name| share(name, 4 << 40)).collect();
    assert_eq!(hoard.len(), 8);
    assert!(share("a", 1 << 40).is_some());
}

/// A connection that a process of another user has made, and that process, which waits for its input.
#[allow(unsafe_code)]
fn connect_as_a_tenant(host: &MemoryHost) -> (UnixStream, Child) {
    let path = host.addresses("a").vhost_user;
    for it in path.ancestors().take(2) {
        fs::set_permissions(it, Permissions::from_mode(0o777)).unwrap();
    }
    let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, SocketFlags::CLOEXEC, None);
    let vmm = UnixStream::from(socket.unwrap());
    let copy = vmm.try_clone().unwrap();
    let address = SocketAddrUnix::new(path.file_name().unwrap()).unwrap();
    let as_nobody = move || {
        rustix::thread::set_thread_uid(rustix::process::Uid::from_raw(65534))?;
        Ok(connect(&copy, &address)?)
    };
    let mut command = Command::new("cat");
    command.current_dir(path.parent().unwrap()).stdin(Stdio::piped());
    // SAFETY: it makes two system calls, and allocates nothing.
    let tenant = unsafe { command.pre_exec(as_nobody) }.spawn().expect("this test needs root");
    vmm.set_read_timeout(Some(TIMEOUT)).unwrap();
    (vmm, tenant)
}

/// A VMM can send its own socket to where nobody reads it. Here the test keeps the socket instead.
#[test]
fn a_tenants_connection_ends_with_its_process_although_its_socket_stays_open() {
    for request in [FrontendReq::GET_FEATURES, FrontendReq::GET_INFLIGHT_FD] {
        let dir = tempdir().unwrap();
        let host = MemoryHost::start(dir.path());
        let count = || host.with(|it| it.frontends.next_client_count().map(|it| it.count));
        let (mut vmm, mut tenant) = connect_as_a_tenant(&host);
        let words = if request == FrontendReq::GET_FEATURES { 0 } else { 6 };
        let message = [request.into(), 1, 4 * words, 0, 0, 0, 0, 0, 0].map(u32::to_ne_bytes);
        vmm.write_all(message[..3 + words as usize].as_flattened()).unwrap();
        recv(&vmm, &mut [0], RecvFlags::PEEK).unwrap();
        wait_until("it has been counted", || count() == Some(1));
        tenant.wait().unwrap();
        wait_until("the connection has ended", || count() == Some(0));
    }
}

#[test]
fn a_tenant_cannot_hand_its_connection_over_to_another_process() {
    const HAND_OVER: u32 = 0x7a9e_0001;
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (vmm, mut tenant) = connect_as_a_tenant(&host);
    let (mut ours, theirs) = UnixStream::pair().unwrap();
    let message = [HAND_OVER, 1, 0].map(u32::to_ne_bytes);
    Socket(vmm.as_raw_fd()).send_with_fd(message.as_flattened(), theirs.as_raw_fd()).unwrap();
    drop(theirs);
    ours.set_read_timeout(Some(TIMEOUT)).unwrap();
    assert_eq!(ours.read(&mut [0]).unwrap(), 0);
    tenant.wait().unwrap();
}
