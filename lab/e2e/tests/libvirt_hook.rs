//! The libvirt hook, called in the order and with the arguments that libvirt 9 uses.

use std::io::Write;
use std::process::Stdio;

use anyhow::Result;
use serde_json::{Value, json};
use tandem_cluster::harness::Cluster;

const BOOT: [&str; 3] = ["prepare begin", "start begin", "started begin"];
const RECEIVE: [&str; 4] = ["migrate begin", "prepare begin", "start begin", "started begin"];
const END: [&str; 2] = ["stopped end", "release end"];

/// A cluster with a guest that was started on h1.
fn running_guest() -> Result<Cluster> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("32M").up()?;
    cluster.create_disk("root", "16M")?;
    cluster.create_disk("data", "16M")?;
    assert!(hook(&cluster, "h1", &BOOT)?);
    assert_disks(&cluster, "h1", None)?;
    Ok(cluster)
}

/// Makes the calls on `host` until one fails, and returns whether none did.
fn hook(cluster: &Cluster, host: &str, calls: &[&str]) -> Result<bool> {
    let sockets = cluster.dir().join("sockets").join(host);
    let sockets = sockets.display();
    let domain = format!(
        "<domain><name>guest</name><devices>
           <disk type='vhostuser'><source type='unix' path='{sockets}/root.vhost'/></disk>
           <disk type='network'><source protocol='nbd' name='data'>
             <host transport='unix' socket='{sockets}/data.nbd'/></source></disk>
           <disk type='file'><source file='/var/lib/install.iso'/></disk>
         </devices></domain>"
    );
    // It has no key but the host's.
    let config = cluster.unpack_bundle(host)?;
    for call in calls {
        let mut command = cluster.command(&["libvirt-hook", "guest"]);
        command
            .args(call.split(' '))
            .arg("-")
            .env("TANDEM_HOST", host)
            .env("TANDEM_CONFIG", &config);
        let mut child = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
        child.stdin.take().expect("it is piped").write_all(domain.as_bytes())?;
        let output = child.wait_with_output()?;
        assert!(output.stdout.is_empty(), "libvirt would take the output for XML");
        if !output.status.success() {
            return Ok(false);
        }
    }
    Ok(true)
}

fn assert_disks(cluster: &Cluster, attached_to: &str, migrating_to: Option<&str>) -> Result<()> {
    for disk in ["root", "data"] {
        let view: Value = cluster.json(&["disk", "show", disk])?;
        let found = json!([view["attached_to"], view["migrating_to"]]);
        assert_eq!(found, json!([attached_to, migrating_to]), "{disk}");
    }
    Ok(())
}

#[test]
fn disks_follow_a_guest_that_migrates_without_writing() -> Result<()> {
    let cluster = running_guest()?;
    assert!(hook(&cluster, "h2", &RECEIVE)?);
    assert_disks(&cluster, "h1", Some("h2"))?;
    assert!(hook(&cluster, "h1", &END)?);
    assert_disks(&cluster, "h2", None)
}

#[test]
fn a_cancelled_migration_leaves_the_disks_at_the_source() -> Result<()> {
    let cluster = running_guest()?;
    assert!(hook(&cluster, "h2", &RECEIVE)?);
    assert!(hook(&cluster, "h2", &END)?);
    assert_disks(&cluster, "h1", None)
}

#[test]
fn a_guest_cannot_be_started_on_a_second_host() -> Result<()> {
    let cluster = running_guest()?;
    assert!(!hook(&cluster, "h2", &BOOT)?);
    assert!(hook(&cluster, "h2", &END)?);
    assert_disks(&cluster, "h1", None)
}

#[test]
fn libvirt_reconnects_to_its_guests_even_with_the_cluster_down() -> Result<()> {
    let cluster = running_guest()?;
    cluster.down()?;
    assert!(hook(&cluster, "h1", &["reconnect begin"])?);
    Ok(())
}
