//! An etcd that was restored by `snapshot restore` is not believed, even if no host knows better.

use std::process::Command;

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_admin::Config;
use tandem_cluster::harness::{Cluster, TIMEOUT, run_tool, wait_for, wait_until};
use tandem_guest::Client;

fn etcdctl(cluster: &Cluster, args: &[&str]) -> Result<String> {
    let endpoints = Config::load(&cluster.config_path())?.etcd.endpoints.join(",");
    let mut command = Command::new("etcdctl");
    command.env("ETCDCTL_API", "3").current_dir(cluster.dir());
    run_tool(command.args(["--endpoints", &endpoints]).args(args))
}

/// A snapshot is taken, and h3 is killed. So only the other hosts know of what follows.
fn with_snapshot() -> Result<Cluster> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("32M");
    let cluster = builder.set("hold", "1h").args(["--no-tls"]).up()?;
    ["vm", "locked"].into_iter().try_for_each(|disk| cluster.create_disk(disk, "8M"))?;
    wait_for("a raft index that a restart does not reach", || {
        (0..20).try_for_each(|_| etcdctl(&cluster, &["put", "unrelated", ""]).map(drop))?;
        let index = etcdctl(&cluster, &["get", "--print-value-only", "/tandem/raft-index"])?;
        ensure!(index.trim().parse::<u64>()? > 100);
        Ok(())
    })?;
    etcdctl(&cluster, &["snapshot", "save", "snapshot.db"])?;
    cluster.kill("h3")?;
    Ok(cluster)
}

fn restore_while_only_h3_runs(cluster: &Cluster) -> Result<()> {
    cluster.kill_together(&["h1", "h2", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    etcdctl(cluster, &["snapshot", "restore", "snapshot.db", "--data-dir", "etcd"])?;
    cluster.start("etcd")?;
    cluster.start("h3")?;
    let status = || cluster.run(&["status"]).unwrap_or_default();
    wait_until("the halt", || status().contains("restored from a snapshot"))
}

fn recover(cluster: &Cluster) -> Result<()> {
    ["h1", "h2"].into_iter().try_for_each(|host| cluster.start(host))?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes"])).map(drop)
}

#[test]
fn no_disk_opens_without_its_last_writes() -> Result<()> {
    let cluster = with_snapshot()?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")?;
    Client::connect(&uri, TIMEOUT)?.write(0, &[1; 4096])?;
    restore_while_only_h3_runs(&cluster)?;
    let refusal = cluster.refusal(&["disk", "attach", "vm", "--host", "h3", "--force"])?;
    ensure!(refusal.contains("tandem recover"), "{refusal}");

    recover(&cluster)?;
    let uri = cluster.force_attach("vm", "h3")?.nbd;
    ensure!(Client::connect(&uri, TIMEOUT)?.read(0, 4096)? == [1; 4096]);
    Ok(())
}

#[test]
fn no_abort_or_setting_succeeds_that_the_recovery_would_undo() -> Result<()> {
    let cluster = with_snapshot()?;
    cluster.attach("vm", "h1")?;
    cluster.migrate("vm", "h2")?;
    cluster.run(&["disk", "set", "locked", "--read-only"])?;
    restore_while_only_h3_runs(&cluster)?;
    for command in [["disk", "migrate", "vm", "--abort"], ["disk", "set", "locked", "--weight=2"]] {
        let refusal = cluster.refusal(&command)?;
        ensure!(refusal.contains("tandem recover"), "{command:?}: {refusal}");
    }

    recover(&cluster)?;
    ensure!(cluster.json::<Value>(&["disk", "show", "locked"])?["read_only"] == true);
    Ok(())
}
