//! `fstrim` in a guest, on real arrays.

use anyhow::Result;
use tandem_cluster::harness::{Ceph, Cluster, San, TIMEOUT};
use tandem_guest::Client;

use crate::DISK;
use crate::image::Image;
use crate::vm::{FrontEnd, Machine};

const DISK_BYTES: u64 = 128 << 20;
/// The size of the file that the guest deletes.
const FREED_BYTES: u64 = 64_000_000;

#[test]
fn fstrim_in_a_guest_shrinks_a_thin_lun() -> Result<()> {
    let san = San::lio(DISK_BYTES + (65 << 20))?;
    fill_and_trim(&san.uri(), FrontEnd::Nbd, || san.allocated_bytes())
}

#[test]
fn fstrim_in_a_guest_shrinks_an_rbd_image() -> Result<()> {
    let ceph = Ceph::start()?;
    fill_and_trim(&ceph.create_image(DISK, DISK_BYTES)?, FrontEnd::VhostUser, || {
        ceph.allocated_bytes(DISK)
    })
}

fn fill_and_trim(
    uri: &str,
    front_end: FrontEnd,
    allocated_bytes: impl Fn() -> Result<u64>,
) -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("256M").up()?;
    cluster.run(&["disk", "add", DISK, "--size", "128M", "--volume", uri])?;
    // The guest waits for a write of this test's.
    cluster.run(&["disk", "set", DISK, "--shared"])?;
    let (image, attachment) = (Image::build(cluster.dir())?, cluster.attach(DISK, "h1")?);
    let vm = Machine { image: &image, front_end, job: "trim" }.boot(&attachment)?;
    let measure_at = |progress| {
        vm.wait_for_progress(progress)?;
        cluster.drain(DISK)?;
        allocated_bytes()
    };
    let full = measure_at(1)?;
    Client::connect(&attachment.nbd, TIMEOUT)?.write(DISK_BYTES - 4096, &b"go".repeat(2048))?;
    let trimmed = measure_at(2)?;
    println!("{full} bytes were allocated, and then {trimmed}");
    assert!(trimmed + FREED_BYTES * 95 / 100 <= full);
    Ok(())
}
