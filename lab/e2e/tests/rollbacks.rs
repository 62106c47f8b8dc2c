//! Volumes that go back in time by little, or without breaking their sessions.

use std::fs;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::Result;
use tandem_cluster::harness::{Cluster, San, TIMEOUT};
use tandem_guest::Client;

fn cluster(stamp_interval: &str) -> Result<Cluster> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2);
    builder.flash_size("64M").set("stamp_interval", stamp_interval).up()
}

/// Overwrites the volume's file in place, so the array notices nothing.
fn put_on_the_array(cluster: &Cluster, image: &[u8]) -> Result<()> {
    let file = fs::File::options().write(true).open(cluster.array_path("vm"))?;
    Ok(file.write_all_at(image, 0)?)
}

/// Writes 1 and then 2 to the first block. Returns the volume as it was after each.
fn write_twice(cluster: &Cluster, drains_second: bool) -> Result<[Vec<u8>; 2]> {
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    guest.write(0, &[1; 4096])?;
    cluster.drain("vm")?;
    let old = fs::read(cluster.array_path("vm"))?;
    guest.write(0, &[2; 4096])?;
    if drains_second {
        cluster.run(&["disk", "detach", "vm", "--force"])?;
        cluster.attach("vm", "h2")?;
        cluster.drain("vm")?;
    }
    Ok([old, fs::read(cluster.array_path("vm"))?])
}

#[test]
fn a_write_through_that_its_volume_has_lost_stops_the_disk() -> Result<()> {
    let cluster = cluster("1h")?;
    cluster.create_disk("vm", "8M")?;
    cluster.run(&["disk", "set", "vm", "--policy", "write-through"])?;
    let [old, new] = write_twice(&cluster, false)?;
    cluster.kill("h1")?;
    put_on_the_array(&cluster, &old)?;
    cluster.start("h1")?;
    cluster.wait_for_disk("vm", "to stop", |view| view.state == "stopped")?;

    put_on_the_array(&cluster, &new)?;
    cluster.wait_for_disk("vm", "to go on", |view| view.state == "write-through")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    assert!(guest.read(0, 4096)? == [2; 4096]);
    Ok(())
}

#[test]
fn a_miss_notices_a_volume_that_has_gone_back_under_its_session() -> Result<()> {
    let cluster = cluster("10s")?;
    cluster.create_disk("vm", "8M")?;
    let [old, new] = write_twice(&cluster, true)?;
    let mut guest = Client::connect(&cluster.attach("vm", "h2")?.nbd, TIMEOUT)?;
    put_on_the_array(&cluster, &old)?;
    // The login's read of the stamp is good for a second.
    std::thread::sleep(Duration::from_millis(1100));
    let read = std::thread::spawn(move || guest.read(0, 4096));
    cluster.wait_for_disk("vm", "to stop", |view| view.state == "stopped")?;

    put_on_the_array(&cluster, &new)?;
    assert!(read.join().expect("the guest does not panic")? == [2; 4096]);
    Ok(())
}

#[test]
fn a_disk_whose_volume_has_gone_back_is_not_removed_unless_it_is_discarded() -> Result<()> {
    let cluster = cluster("1h")?;
    cluster.create_disk("vm", "8M")?;
    let [old, _] = write_twice(&cluster, true)?;
    cluster.force_detach("vm")?;
    put_on_the_array(&cluster, &old)?;
    for flags in [&[][..], &["--keep-fence"]] {
        let refusal = cluster.refusal(&[&["disk", "remove", "vm"], flags].concat())?;
        assert!(refusal.contains("gone back in time"), "{refusal}");
    }
    cluster.run(&["disk", "remove", "vm", "--discard"]).map(drop)
}

#[test]
fn a_lun_that_has_gone_back_to_before_it_was_added_is_not_removed() -> Result<()> {
    let (mut san, cluster) = (San::tgt(80 << 20)?, cluster("1h")?);
    let risk = "--allow-preempt-without-abort";
    cluster.run(&["disk", "add", "vm", "--size", "8M", "--volume", &san.uri(), risk])?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    cluster.force_detach("vm")?;
    fs::File::create(san.lun_path())?.set_len(80 << 20)?;
    san.restart()?;
    let refusal = cluster.refusal(&["disk", "remove", "vm"])?;
    assert!(refusal.contains("gone back in time"), "{refusal}");
    cluster.run(&["disk", "remove", "vm", "--discard"]).map(drop)
}
