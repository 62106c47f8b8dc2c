//! What a disk that says `lost` still does for its clients.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;

use anyhow::{Result, bail, ensure};
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for};
use tandem_guest::Client;

#[test]
fn its_mirrored_writes_outlast_the_acceptance_of_the_loss() -> Result<()> {
    write_after_a_loss(true)
}

#[test]
fn its_writes_without_a_mirror_outlast_the_acceptance_of_the_loss() -> Result<()> {
    write_after_a_loss(false)
}

fn rot_sectors_of(cluster: &Cluster, byte: u8) -> Result<()> {
    for host in cluster.hosts() {
        let path = cluster.flash_path(&host)?;
        let flash = OpenOptions::new().write(true).open(&path)?;
        for (at, sector) in (0..).step_by(512).zip(fs::read(&path)?.chunks(512)) {
            if sector == [byte; 512] {
                flash.write_all_at(&[7; 512], at)?;
            }
        }
    }
    Ok(())
}

fn write_after_a_loss(has_mirror: bool) -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2).flash_size("32M");
    let cluster = builder.set("hold", "1h").up()?;
    cluster.create_disk("vm", "16M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    let mut guest = Client::connect(&uri, TIMEOUT)?;
    guest.write(1 << 20, &[1; 4096])?;
    cluster.drain("vm")?;
    cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")?;
    // A copy can escape, as when a repair comes between the two hosts' turns.
    wait_for("every copy of a write to rot", || {
        guest.write(0, &[2; 4096])?;
        guest.write(2 << 20, &[9; 4096])?;
        rot_sectors_of(&cluster, 2)?;
        let Ok(data) = guest.read(0, 4096) else { return Ok(()) };
        assert!(data == [2; 4096], "a read has returned rot");
        bail!("some copy is intact")
    })?;
    cluster.wait_for_disk("vm", "the loss", |it| it.state == "lost")?;

    if !has_mirror {
        cluster.kill("h2")?;
        wait_for("the retirement", || cluster.run(&["host", "retire", "h2"]))?;
        cluster.wait_for_disk("vm", "the loss", |it| it.state == "lost")?;
    }
    guest.write(2 << 20, &[3; 4096])?;
    guest.write(4 << 20, &[4; 256 << 10])?;
    drop(guest);
    cluster.run(&["disk", "attach", "vm", "--host", "h1", "--force", "--accept-loss"])?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    ensure!(guest.read(1 << 20, 4096)? == [1; 4096] && guest.read(2 << 20, 4096)? == [3; 4096]);
    ensure!(guest.read(4 << 20, 256 << 10)? == [4; 256 << 10]);
    Ok(())
}
