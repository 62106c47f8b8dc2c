//! A restarted host serves before it has read its flash.

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for};
use tandem_guest::Client;

#[test]
fn guests_old_and_new_are_served_while_the_flash_is_read() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(4).flash_size("256M");
    let cluster = builder.set("hold", "1h").set("shards", "1").up()?;
    cluster.create_disk("old", "16M")?;
    let uri = cluster.attach("old", "h1")?.nbd;
    cluster.wait_for_disk("old", "a mirror and a standby", |view| view.holders.len() == 3)?;
    Client::connect(&uri, TIMEOUT)?.write(0, &[1; 4096])?;

    // At this latency the reading takes half a minute.
    cluster.kill("h1")?;
    cluster.edit_config(|config| config["hosts"]["h1"]["flash_latency"] = "250ms".into())?;
    cluster.start("h1")?;
    let mut old = wait_for("the guest's socket", || Ok(Client::connect(&uri, TIMEOUT)?))?;
    ensure!(old.read(0, 4096)? == [1; 4096][..], "the write is gone");
    old.write(4096, &[2; 4096])?;
    cluster.create_disk("new", "16M")?;
    Client::connect(&cluster.attach("new", "h1")?.nbd, TIMEOUT)?.write(0, &[3; 4096])?;

    let status = cluster.status()?.to_string();
    ensure!(status.contains("h1 is reading its flash"), "{status}");
    ensure!(status.contains("host-starting") && !status.contains("flash-failing"), "{status}");
    Ok(())
}
