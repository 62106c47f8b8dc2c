//! One writing process for each attachment. This process is one, and each `qemu-io` is another.

use tandem_protocol::Export;
use tempfile::tempdir;
use virtio_bindings::virtio_blk::VIRTIO_BLK_T_OUT as OUT;

use crate::memory_host::{MemoryHost, export, relays_in, wait_until};
use crate::raw_nbd::{RawNbd, TRIM, WRITE_ZEROES};
use crate::raw_vhost::{self, DATA};
use crate::returning::{Guest, restart};

pub const NOT_PERMITTED: u32 = 1;

pub fn connected(program: &str, host: &MemoryHost) -> Guest {
    let mut process = Guest::named(program);
    process.connect(&host.addresses("a"));
    process
}

pub fn refusal(host: &MemoryHost) -> String {
    host.with(|state| state.frontends.next_refusal()).unwrap().1
}

#[test]
fn beside_a_guest_that_has_only_connected_a_tool_reads_and_changes_nothing() {
    // The second is known only by how it sets its connection up.
    for program in ["qemu", "proxy"] {
        let dir = tempdir().unwrap();
        let host = MemoryHost::start(dir.path());
        let mut tool = RawNbd::open(&host, "a");
        let mut guest = connected(program, &host);
        assert_eq!(tool.write(0, &[1; 512]), NOT_PERMITTED);
        let reason = refusal(&host);
        assert!(reason.contains(&format!("process {} has the disk", guest.pid())), "{reason}");
        assert!(guest.say("write -P 7 0 1M").contains("wrote"));
        assert_eq!(tool.write(0, &vec![1; 1 << 20]), NOT_PERMITTED);
        assert_eq!([TRIM, WRITE_ZEROES].map(|it| tool.ask(it, 0, 4096)), [NOT_PERMITTED; 2]);
        assert!(tool.read(0, 1 << 20) == [7; 1 << 20]);
        drop(guest);
        assert_eq!(tool.write(0, &[1; 512]), 0);
    }
}

#[test]
fn a_tool_has_the_right_from_its_first_write_until_it_closes_the_disk() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let mut other = connected("qemu-io", &host);
    for _ in 0..20 {
        let mut connections = [(); 2].map(|()| RawNbd::open(&host, "a"));
        assert_eq!(connections.each_mut().map(|it| it.write(0, &[1; 512])), [0; 2]);
        assert!(!other.can("write") && other.can("read"));
        drop(connections);
        assert!(other.can("write"));
        assert_eq!(RawNbd::open(&host, "a").write(0, &[1; 512]), NOT_PERMITTED);
        other.say("close");
        other.connect(&host.addresses("a"));
    }
}

#[test]
fn a_guest_is_refused_while_a_tool_writes_and_not_while_it_reads() {
    for program in ["qemu", "proxy"] {
        let dir = tempdir().unwrap();
        let host = MemoryHost::start(dir.path());
        let mut tool = RawNbd::open(&host, "a");
        tool.read(0, 512);
        assert!(connected(program, &host).can("write"));
        assert_eq!(tool.write(0, &[1; 512]), 0);
        assert!(!connected(program, &host).can("write"));
        drop(tool);
        assert!(connected(program, &host).can("write"));
    }
}

#[test]
fn no_tool_writes_beside_a_vhost_user_client_of_another_process() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let (guest, vmm) = raw_vhost::Guest::boot(&host, "a");
    assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), 0);
    let mut tool = connected("qemu-io", &host);
    assert!(!tool.can("write"));
    let _host = restart(host, dir.path(), export("a", 1));
    assert!(!tool.can("write"));
    assert_eq!(guest.ask(0, OUT, 0, &[(DATA, 512, 0)]), 0);
    wait_until("the old relay has gone", || relays_in(dir.path()) == 1);
    // The daemon answers this after it has taken the hand-over.
    vhost::VhostBackend::get_features(&vmm).unwrap();
    drop(vmm);
    assert!(tool.can("write"));
}

#[test]
fn nobody_overwrites_the_first_try_of_a_write_that_is_sent_again_after_a_restart() {
    let dir = tempdir().unwrap();
    let mut host = MemoryHost::start(dir.path());
    let mut first = RawNbd::open(&host, "a");
    host.stall(Some("a"));
    first.send_write(0, &[1; 512]);
    wait_until("the write is in", || host.waiting() == 1);
    // The second time, the daemon that ends has never seen the writer.
    for _ in 0..2 {
        host = restart(host, dir.path(), export("a", 1));
        assert!(!connected("qemu-io", &host).can("write"));
        assert!(refusal(&host).contains("has yet to reconnect"));
    }
    assert!(!connected("qemu", &host).can("write"));
    let mut again = RawNbd::open(&host, "a");
    assert!(!connected("qemu-io", &host).can("write"));
    assert_eq!(again.write(0, &[1; 512]), 0);
    drop(again);
    assert!(connected("qemu-io", &host).can("write"));
}

#[test]
fn an_absent_writers_right_ends_with_its_process_or_its_attachment_and_a_reader_has_none() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let [mut writer, mut reader] = [(); 2].map(|()| connected("qemu-io", &host));
    assert!(writer.can("write") && reader.can("read"));
    let host = restart(host, dir.path(), export("a", 1));
    let mut next = RawNbd::open(&host, "a");
    assert_eq!(next.write(0, &[1; 512]), NOT_PERMITTED);
    drop(writer);
    assert_eq!(next.write(0, &[1; 512]), 0);

    let host = restart(host, dir.path(), export("a", 1));
    host.export("a", 2);
    assert!(connected("qemu-io", &host).can("write"));
}

#[test]
fn a_shared_disk_has_any_number_of_writers_who_keep_their_right_when_it_is_shared_no_more() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    host.export_disk(Export { is_shared: true, ..export("a", 1) });
    let mut writers = ["qemu-io", "qemu", "qemu-io"].map(|it| connected(it, &host));
    assert_eq!(writers.each_mut().map(|it| it.can("write")), [true; 3]);
    let mut idle_guests = ["qemu", "proxy"].map(|it| connected(it, &host));
    host.export("a", 1);
    assert_eq!(idle_guests.each_mut().map(|it| it.can("write")), [true; 2]);
    assert_eq!(writers.each_mut().map(|it| it.can("write")), [true; 3]);
    assert_eq!(RawNbd::open(&host, "a").write(0, &[1; 512]), NOT_PERMITTED);
}
