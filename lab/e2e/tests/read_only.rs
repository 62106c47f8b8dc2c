//! `tandem disk set --read-only`.

use std::process::Command;

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Cluster, TIMEOUT, run_tool, wait_for};
use tandem_guest::Client;

#[test]
fn a_read_only_disk_refuses_old_and_new_clients_writes_wherever_it_moves() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("64M").up()?;
    cluster.create_disk("vm", "16M")?;
    let mut client = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    client.write(0, &[7; 512])?;
    let check = |client: &mut Client| {
        assert!(client.write(0, &[8; 512]).is_err() && client.zero(0, 512).is_err());
        assert!(client.read(0, 512)? == [7; 512]);
        anyhow::Ok(())
    };
    cluster.run(&["disk", "set", "vm", "--read-only"])?;
    check(&mut client)?;

    cluster.kill("h1")?;
    let address = cluster.force_attach("vm", "h2")?.nbd;
    run_tool(Command::new("nbdinfo").args(["--is", "read-only", &address]))?;
    check(&mut Client::connect(&address, TIMEOUT)?)?;

    cluster.run(&["disk", "set", "vm", "--read-only=false"])?;
    Ok(Client::connect(&address, TIMEOUT)?.write(0, &[9; 512])?)
}

#[test]
fn it_waits_for_an_owner_that_has_not_heard_of_its_detach() -> Result<()> {
    let cluster =
        Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("32M").netns().up()?;
    cluster.create_disk("vm", "16M")?;
    let mut client = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    client.write(0, &[7; 512])?;
    // Without the array, no other host can end h1's epoch.
    cluster.cut(&["h1"], &["etcd"])?;
    cluster.cut(&["array"], &["h2", "h3"])?;
    wait_for("the attachment to end", || {
        cluster.refusal(&["disk", "detach", "vm", "--force", "--timeout", "8s"])?;
        let shown: serde_json::Value = cluster.json(&["disk", "show", "vm"])?;
        ensure!(shown["attached_to"].is_null(), "{shown}");
        Ok(())
    })?;
    cluster.waits_for(&["disk", "set", "vm", "--read-only"], "h1 cannot use etcd")?;
    cluster.heal()?;
    cluster.run(&["disk", "set", "vm", "--read-only"]).map(drop)
}

#[test]
fn a_setting_that_guests_see_waits_for_a_host_that_has_only_lost_etcd() -> Result<()> {
    let cluster =
        Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("32M").netns().up()?;
    cluster.create_disk("vm", "16M")?;
    let address = cluster.attach("vm", "h1")?.nbd;
    cluster.run(&["disk", "set", "vm", "--read-only"])?;
    cluster.cut(&["h1"], &["etcd"])?;
    wait_for("h1 to lose its lease", || {
        let status: serde_json::Value = cluster.json(&["status"])?;
        ensure!(status["hosts"][0]["registered"] == false, "{status}");
        Ok(())
    })?;
    let changes = ["--read-only=false", "--serial=data-1", "--shared"];
    for change in changes {
        cluster.waits_for(&["disk", "set", "vm", change], "h1 cannot use etcd")?;
    }
    cluster.heal()?;
    cluster.run(&[&["disk", "set", "vm"][..], &changes].concat())?;
    Client::connect(&address, TIMEOUT)?.write(0, &[9; 512])?;

    // A fail-over ends the wait for a host that is dead.
    cluster.kill("h1")?;
    cluster.force_attach("vm", "h2")?;
    cluster.run(&[&["disk", "set", "vm"][..], &changes].concat()).map(drop)
}
