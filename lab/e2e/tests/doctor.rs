//! `tandem doctor` finds faults that were planted on a host. `guests/libvirt.rs` has those of guests.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{Cluster, wait_for};

fn cluster() -> Result<Cluster> {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2).flash_size("32M").up()
}

/// Waits until one of h1's findings has this check, this verdict and these words.
fn expect(cluster: &Cluster, check: &str, verdict: &str, words: &str) -> Result<()> {
    wait_for(&format!("{check} to say {words}"), || {
        let output = cluster.command(&["doctor", "--host", "h1", "--json"]).output()?;
        let findings = serde_json::from_slice::<Value>(&output.stdout)?["findings"].take();
        let all = || findings.as_array().into_iter().flatten();
        assert_eq!(output.status.success(), all().all(|it| it["verdict"] != "failed"));
        let is_it = |it: &Value| {
            it["check"] == check && it["verdict"] == verdict && it.to_string().contains(words)
        };
        ensure!(all().any(is_it), "{findings:#}");
        Ok(())
    })
}

fn set(cluster: &Cluster, field: &str, value: impl Into<toml::Value>) -> Result<()> {
    cluster.edit_config(|config| {
        config["hosts"]["h1"].as_table_mut().map(|host| host.insert(field.into(), value.into()));
    })
}

#[test]
fn it_finds_mistakes_in_a_hosts_section_and_touches_no_flash() -> Result<()> {
    let cluster = cluster()?;
    expect(&cluster, "flash", "ok", "is h1's, with 32M")?;
    expect(&cluster, "daemon", "ok", "is serving")?;

    set(&cluster, "cores", vec![1000, 1001])?;
    expect(&cluster, "cores", "failed", "core 1000 is missing")?;
    expect(&cluster, "daemon", "warning", "hosts.NAME.cores from unset to [1000, 1001]")?;
    set(&cluster, "flash_sector_size", 4096)?;
    expect(&cluster, "flash", "failed", "formatted with sectors of 512 bytes")?;

    let [new, foreign] = ["new", "foreign"].map(|name| cluster.dir().join(name));
    fs::write(&foreign, vec![7; 8 << 20])?;
    for (flash, verdict, words) in [
        (&cluster.flash_path("h2")?, "failed", "it belongs to host h2"),
        (&"/dev/disk/by-id/none".into(), "failed", "there is no such device"),
        (&foreign, "failed", "holds data but no intact Tandem superblock"),
        (&new, "ok", "is blank, and the daemon will format 32M"),
    ] {
        set(&cluster, "flash", &*flash.to_string_lossy())?;
        expect(&cluster, "flash", verdict, words)?;
    }
    set(&cluster, "flash_size", "1000T")?;
    expect(&cluster, "flash", "failed", "its file system has only")?;
    assert!(!new.exists() && fs::read(&foreign)? == vec![7; 8 << 20]);

    set(&cluster, "socket_dir", &*foreign.join("sockets").to_string_lossy())?;
    expect(&cluster, "sockets", "failed", "is not a folder")?;
    fs::remove_file(cluster.dir().join("certs/host-h1.key"))?;
    expect(&cluster, "keys", "failed", "tandem host bundle h1")
}

#[test]
fn it_warns_against_a_restart_without_etcd_and_explains_the_wait_after_one() -> Result<()> {
    let cluster = cluster()?;
    expect(&cluster, "etcd", "ok", "has a quorum")?;
    expect(&cluster, "peers", "ok", "it reaches 1 host")?;
    cluster.kill_together(&["etcd", "h1", "h2"])?;
    expect(&cluster, "etcd", "failed", "do not restart the daemon")?;
    expect(&cluster, "peers", "warning", "peer port of h2")?;
    cluster.start("h1")?;
    expect(&cluster, "daemon", "failed", "Its guests wait, without errors")?;
    cluster.start("etcd")?;
    expect(&cluster, "daemon", "ok", "is serving")
}
