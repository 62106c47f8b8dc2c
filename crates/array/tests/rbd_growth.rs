//! Growing an image that Ceph limits.
#![allow(clippy::unwrap_used)]

mod common;

use common::images::{DISK_BYTES, add, host_on};
use common::{token, write};
use tandem_cluster::harness::Ceph;
use tandem_protocol::ArrayOp;

#[test]
fn new_space_does_not_use_up_an_images_limit_on_writes() {
    const PIECE_BYTES: u64 = 64 << 20;
    let ceph = Ceph::start().unwrap();
    ceph.create_image("vm", DISK_BYTES).unwrap();
    // At this rate, zeroing the new space would take over four hours.
    ceph.run("rbd config image set vm rbd_qos_write_bps_limit 65536").unwrap();
    let ((mut host, _), own) = (host_on(&add(&ceph, "vm")), token(1, 0));
    host.fence(own);
    let size_bytes = DISK_BYTES + 16 * PIECE_BYTES;
    for offset in (DISK_BYTES..size_bytes).step_by(PIECE_BYTES as usize) {
        host.run(own, ArrayOp::Grow { size_bytes, offset, len: PIECE_BYTES }).unwrap();
    }
    host.run(own, write(0, 1, 512)).unwrap();
}
