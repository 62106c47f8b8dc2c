//! What a disk's other clients see of a vhost-user write that a restart would do again.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};

use bytes::Bytes;
use tandem_frontend::SocketStore;
use tandem_protocol::{Export, GuestOp, ReadData};
use tempfile::tempdir;
use virtio_bindings::virtio_blk::{VIRTIO_BLK_T_IN as IN, VIRTIO_BLK_T_OUT as OUT};

use crate::memory_host::{MemoryHost, export, relays_in, wait_until};
use crate::raw_nbd::{READ, RawNbd, header};
use crate::raw_vhost::{DATA, Guest, WRITABLE};

/// Answers the last request that waits in the host, with `len` bytes.
fn answer_last(host: &MemoryHost, len: usize) {
    host.with(move |state| {
        let data = ReadData::from(Bytes::from(vec![7; len]));
        state.frontends.answer(state.waiting.pop().unwrap().id, Ok(data));
    });
}

fn begin_a_write(host: &MemoryHost, guest: &Guest) {
    host.stall(Some("a"));
    guest.poke(DATA, &[7; 1024]);
    guest.submit(0, 10, OUT, 0, &[(DATA, 1024, 0)]);
    wait_until("the write is in", || host.waiting() == 1);
}

/// Reports the clients as the daemon's loop does, and returns the process that is awaited.
fn awaited_pid(host: &MemoryHost) -> Option<u32> {
    let clients = host.with(|state| state.frontends.next_client_count()).unwrap();
    clients.awaited_pid.map(i32::cast_unsigned)
}

#[test]
fn an_nbd_read_is_answered_only_after_the_vhost_user_write_that_it_overlaps() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let ((guest, _vmm), mut tool) = (Guest::boot(&host, "a"), RawNbd::open(&host, "a"));
    begin_a_write(&host, &guest);
    for offset in [512, 1024] {
        tool.send(&header(READ, offset, 512));
        wait_until("the read is in", || host.waiting() == 2);
        answer_last(&host, 512);
    }
    // A request's cookie is the complement of its offset.
    let mut next_offset = || !u64::from_be_bytes(tool.receive(16 + 512)[8..16].try_into().unwrap());
    assert_eq!(next_offset(), 1024);
    answer_last(&host, 0);
    assert_eq!((next_offset(), guest.completed(0)), (512, 1));
}

#[test]
fn another_devices_read_waits_too_and_goes_on_if_the_writer_leaves() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let [(writer, vmm), (reader, _vmm)] = [(); 2].map(|()| Guest::boot(&host, "a"));
    begin_a_write(&host, &writer);
    reader.submit(0, 10, IN, 1, &[(DATA, 512, WRITABLE)]);
    wait_until("the read is in", || host.waiting() == 2);
    answer_last(&host, 512);
    assert_eq!(reader.completed(0), 0);
    drop(vmm);
    wait_until("the read completes", || reader.completed(0) == 1);
}

#[test]
fn a_read_waits_for_the_last_part_of_a_write_that_the_host_takes_in_parts() {
    const ELSEWHERE: u64 = 64 << 20;
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let ((guest, _vmm), mut tool) = (Guest::boot(&host, "a"), RawNbd::open(&host, "a"));
    host.stall(Some("a"));
    guest.submit(0, 10, OUT, 0, &[(DATA, 1 << 20, 0); 33]);
    wait_until("the first part is in", || host.waiting() == 1);
    for offset in [0, 512, ELSEWHERE] {
        tool.send(&header(READ, offset, 512));
    }
    wait_until("the reads are in", || host.waiting() == 4);
    // One read is answered during the first part, and the others while the host has neither part.
    host.with(|state| {
        let waiting = std::mem::take(&mut state.waiting);
        for (at, len) in [(1, 512), (0, 0), (2, 512), (3, 512)] {
            state.frontends.answer(waiting[at].id, Ok(Bytes::from(vec![7; len]).into()));
        }
    });
    let mut next_offset = || !u64::from_be_bytes(tool.receive(16 + 512)[8..16].try_into().unwrap());
    assert_eq!(next_offset(), ELSEWHERE);
    wait_until("the second part is in", || host.waiting() == 1);

    tool.send(&header(READ, ELSEWHERE, 512));
    wait_until("the read is in", || host.waiting() == 2);
    answer_last(&host, 512);
    let mut next_offset = || !u64::from_be_bytes(tool.receive(16 + 512)[8..16].try_into().unwrap());
    assert_eq!((next_offset(), guest.completed(0)), (ELSEWHERE, 0));
    answer_last(&host, 0);
    assert_eq!((next_offset(), next_offset(), guest.completed(0)), (0, 512, 1));
}

#[test]
fn the_host_hears_of_a_write_that_it_takes_in_parts_until_the_last_has_been_answered() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, _vmm) = Guest::boot(&host, "a");
    let report = || host.with(|it| it.frontends.next_client_count().map(|it| it.oldest_long_write));
    host.stall(Some("a"));
    guest.submit(0, 10, OUT, 0, &[(DATA, 1 << 20, 0); 33]);
    wait_until("the first part is in", || host.waiting() == 1);
    assert!(report().unwrap().is_some());
    answer_last(&host, 0);
    wait_until("the second part is in", || host.waiting() == 1);
    assert_eq!(report(), None);
    answer_last(&host, 0);
    wait_until("its end is reported", || report() == Some(None));
}

/// Another process, which sends a read of the guest's data, and then a write elsewhere.
fn read_and_write(host: &MemoryHost) -> Child {
    let mut tool = Command::new("qemu-io");
    tool.args(["-f", "raw", "-c", "aio_read -P 7 0 512", "-c", "write 4096 512"]);
    tool.arg(host.addresses("a").nbd_uri).stdout(Stdio::piped()).spawn().unwrap()
}

#[test]
fn after_a_restart_another_process_reads_only_once_the_guest_has_repeated_its_write() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, _vmm) = Guest::boot(&host, "a");
    begin_a_write(&host, &guest);
    assert_eq!(awaited_pid(&host), None);
    drop(host);

    let host = MemoryHost::start_empty(dir.path(), SocketStore::default());
    host.stall(Some("a"));
    host.export_disk(Export { is_shared: true, ..export("a", 1) });
    let tool = read_and_write(&host);
    let count = |is_meant: fn(&GuestOp) -> bool| {
        host.with(move |state| state.waiting.iter().filter(|it| is_meant(&it.op)).count())
    };
    wait_until("both writes are in", || count(|it| matches!(it, GuestOp::Write { .. })) == 2);
    assert_eq!(count(|it| matches!(it, GuestOp::Read { .. })), 0);
    assert_eq!(awaited_pid(&host), Some(std::process::id()));

    host.stall(None);
    let output = String::from_utf8(tool.wait_with_output().unwrap().stdout).unwrap();
    assert!(output.contains("read 512/512") && !output.contains("failed"), "{output}");
    assert_eq!(awaited_pid(&host), None);
}

#[test]
fn its_reads_wait_on_a_disk_that_is_not_shared_too() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, _vmm) = Guest::boot(&host, "a");
    begin_a_write(&host, &guest);
    assert_eq!(awaited_pid(&host), None);
    drop(host);

    let host = MemoryHost::start_empty(dir.path(), SocketStore::default());
    host.stall(Some("a"));
    host.export("a", 1);
    let count = |is_meant: fn(&GuestOp) -> bool| {
        host.with(move |state| state.waiting.iter().filter(|it| is_meant(&it.op)).count())
    };
    wait_until("the guest's write is in", || count(|it| matches!(it, GuestOp::Write { .. })) == 1);
    let mut tool = crate::returning::Guest::named("qemu-io");
    tool.connect(&host.addresses("a"));
    tool.say("aio_read -P 7 0 512");
    // The refusal shows that the read has arrived.
    assert!(!tool.can("write"));
    assert_eq!(count(|it| matches!(it, GuestOp::Read { .. })), 0);

    host.stall(None);
    let output = tool.say("aio_flush") + &tool.say("length");
    assert!(output.contains("read 512/512") && !output.contains("failed"), "{output}");
}

#[test]
fn nobody_waits_after_a_restart_for_a_device_that_was_stopped() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = Guest::boot(&host, "a");
    assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), 0);
    for queue in 0..crate::raw_vhost::QUEUES {
        vhost::VhostBackend::get_vring_base(&vmm, queue).unwrap();
    }
    assert_eq!(awaited_pid(&host), None);
    drop(host);
    assert_eq!(awaited_pid(&MemoryHost::start(dir.path())), None);
}

#[test]
fn a_device_that_stops_while_no_daemon_runs_is_awaited_only_if_it_has_an_unfinished_request() {
    for has_request in [true, false] {
        let dir = tempdir().unwrap();
        let mut host = MemoryHost::start(dir.path());
        let (guest, vmm) = Guest::boot(&host, "a");
        assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), 0);
        if has_request {
            begin_a_write(&host, &guest);
        }
        assert_eq!(awaited_pid(&host), None);
        for queues_to_stop in [crate::raw_vhost::QUEUES, 0] {
            drop(host);
            for queue in 0..queues_to_stop {
                vhost::VhostBackend::get_vring_base(&vmm, queue).unwrap();
            }
            host = MemoryHost::start(dir.path());
            wait_until("the old relay has gone", || relays_in(dir.path()) == 1);
            // The daemon answers this after it has taken the hand-over.
            vhost::VhostBackend::get_features(&vmm).unwrap();
            assert_eq!(awaited_pid(&host), has_request.then(std::process::id));
        }
    }
}

#[test]
fn a_guest_does_not_wait_for_a_tool_that_may_never_reconnect() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (tool, vmm) = Guest::boot(&host, "a");
    assert_eq!(tool.ask(0, IN, 0, &[(DATA, 512, WRITABLE)]), 0);
    assert_eq!(awaited_pid(&host), None);
    drop((host, vmm));
    wait_until("the relay has gone", || relays_in(dir.path()) == 0);

    // It has kept its place, so a guest gets in only on a shared disk.
    let host = MemoryHost::start(dir.path());
    assert!(!crate::writers::connected("qemu", &host).can("read"));
    host.export_disk(Export { is_shared: true, ..export("a", 1) });
    let mut guest = Command::new("qemu-io");
    guest.arg0("qemu-kvm").args(["-f", "raw", "-c", "read 0 512", &host.addresses("a").nbd_uri]);
    let mut guest = guest.stdout(Stdio::null()).spawn().unwrap();
    wait_until("the guest has read", || guest.try_wait().unwrap().is_some());
    assert!(guest.wait().unwrap().success());
    assert_eq!(awaited_pid(&host), Some(std::process::id()));
}
