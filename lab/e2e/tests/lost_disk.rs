//! What a disk that says `lost` still does for its clients.

use std::fs::{self, OpenOptions};
use std::os::unix::fs::FileExt;

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Cluster, TIMEOUT};
use tandem_guest::{Client, Request};

#[test]
fn its_intact_data_can_be_read_after_a_held_writer_has_left() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2).flash_size("32M");
    let cluster = builder.set("hold", "1h").up()?;
    cluster.create_disk("vm", "16M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    let mut guest = Client::connect(&uri, TIMEOUT)?;
    guest.write(1 << 20, &[1; 4096])?;
    cluster.drain("vm")?;
    cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")?;
    guest.write(0, &[2; 4096])?;
    for host in cluster.hosts() {
        let path = cluster.flash_path(&host)?;
        let flash = OpenOptions::new().write(true).open(&path)?;
        for (at, sector) in (0..).step_by(512).zip(fs::read(&path)?.chunks(512)) {
            if sector == [2; 512] {
                flash.write_all_at(&[7; 512], at)?;
            }
        }
    }
    ensure!(guest.read(0, 4096).is_err(), "both copies have rotted");
    cluster.wait_for_disk("vm", "the loss", |it| it.state == "lost")?;

    for (id, data) in [(1, &[3; 4096][..]), (2, &[3; 256 << 10])] {
        guest.submit(id, Request::Write { offset: id << 21, data, fua: false })?;
    }
    // The daemon takes one connection's requests in order, so it holds both writes by this answer.
    ensure!(guest.read(1 << 20, 4096)? == [1; 4096]);
    drop(guest);
    ensure!(Client::connect(&uri, TIMEOUT)?.read(1 << 20, 4096)? == [1; 4096]);
    Ok(())
}
