//! A command that stalls leaves alone whatever has replaced its disk or its migration meanwhile.

use std::pin::pin;

use anyhow::{Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use tandem_admin::api::DriveRemoval;
use tandem_admin::{Config, Operator};
use tandem_cluster::harness::{Cluster, EtcdSnapshot, KillOnDrop, TIMEOUT, wait_for};
use tandem_guest::Client;
use tandem_protocol::Entry;

fn attached_disk() -> Result<Cluster> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(3).flash_size("64M").up()?;
    cluster.create_disk("vm", "16M")?;
    cluster.attach("vm", "h1")?;
    Ok(cluster)
}

fn disk_in_namespaces(hosts: usize) -> Result<Cluster> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(hosts).flash_size("64M").netns().up()?;
    cluster.create_disk("vm", "16M")?;
    Ok(cluster)
}

fn restore_where_no_host_reaches_it(cluster: &Cluster, snapshot: &EtcdSnapshot) -> Result<()> {
    cluster.cut(&Vec::from_iter(cluster.hosts().iter().map(String::as_str)), &["etcd"])?;
    restore(cluster, snapshot)
}

fn restore(cluster: &Cluster, snapshot: &EtcdSnapshot) -> Result<()> {
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(Some(snapshot))?;
    cluster.start("etcd")
}

fn asks_for_a_recovery(cluster: &Cluster, verb: &str, flag: &str) -> Result<()> {
    let refusal = cluster.refusal(&["disk", verb, "vm", flag])?;
    ensure!(refusal.contains("tandem recover"), "{flag}: {refusal}");
    Ok(())
}

fn entry(cluster: &Cluster) -> Result<Entry> {
    let operator = Operator::new(Config::load(&cluster.config_path())?)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    Ok(runtime.block_on(operator.entry("vm"))?)
}

/// Runs a command, and stops it from its first change to the entry until `meanwhile` is done.
fn stall<T>(cluster: &Cluster, args: &[&str], meanwhile: impl FnOnce() -> Result<T>) -> Result<T> {
    let before = entry(cluster)?.decisions;
    let mut command = KillOnDrop(cluster.command(args).spawn()?);
    wait_for("the command to begin", || {
        ensure!(!entry(cluster).is_ok_and(|it| it.decisions == before && it.stopped.is_none()));
        Ok(())
    })?;
    kill_process(Pid::from_child(&command), Signal::STOP)?;
    let made = meanwhile()?;
    kill_process(Pid::from_child(&command), Signal::CONT)?;
    command.wait()?;
    Ok(made)
}

#[test]
fn a_discard_spares_the_next_disk_of_that_name() -> Result<()> {
    let cluster = attached_disk()?;
    let old_count = entry(&cluster)?.decisions;
    cluster.pause("array")?;
    let discard = ["disk", "remove", "vm", "--discard"];
    let mut guest = stall(&cluster, &discard, || {
        cluster.resume("array")?;
        cluster.run(&discard)?;
        cluster.create_disk("other", "16M")?;
        cluster.run(&["disk", "remove", "other"])?;
        cluster.run(&["disk", "add", "vm", "--volume", "other.raw", "--size", "16M"])?;
        let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
        guest.write(0, &[7; 4096])?;
        Ok(guest)
    })?;
    assert_ne!(entry(&cluster)?.decisions, old_count, "a request for the old disk would pass");
    assert!(guest.read(0, 4096)? == [7; 4096]);
    Ok(())
}

#[test]
fn a_removal_spares_the_next_drive_at_that_path() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"));
    let cluster = builder.hosts(2).drives(2).flash_size("32M").up()?;
    let path = cluster.process("h1")?.drives[0].display().to_string();
    let operator = Operator::new(Config::load(&cluster.config_path())?)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let (removal, mut progress) =
        (DriveRemoval { drive: path.clone(), force: false }, operator.progress());
    let mut late = pin!(operator.remove_drive("h1".parse()?, &removal));
    // The command stalls when it is about to send its request.
    runtime.block_on(async {
        tokio::select! {
            biased;
            begun = progress.wait_for(|it| it.waiting.contains("emptying")) => begun.map(drop).map_err(anyhow::Error::from),
            early = &mut late => bail!("it did not stall: {early:?}"),
        }
    })?;
    cluster.run(&["host", "drive", "remove", "h1", &path])?;
    std::fs::remove_file(&path)?;
    cluster.run(&["host", "drive", "add", "h1", &path])?;
    let outcome = runtime.block_on(late);
    ensure!(outcome.as_ref().is_err_and(|it| it.code() == "superseded"), "{outcome:?}");
    // A new command removes the new drive, and can be repeated.
    (0..2).try_for_each(|_| cluster.run(&["host", "drive", "remove", "h1", &path]).map(drop))
}

#[test]
fn a_finish_or_an_abort_spares_the_next_migration() -> Result<()> {
    let cluster = attached_disk()?;
    cluster.migrate("vm", "h2")?;
    for stage in ["--abort", "--finish"] {
        cluster.pause("h2")?;
        let intent = stall(&cluster, &["disk", "migrate", "vm", stage], || {
            cluster.run(&["disk", "migrate", "vm", "--abort"])?;
            cluster.resume("h2")?;
            wait_for("h2 to be back", || cluster.migrate("vm", "h2"))?;
            Ok(entry(&cluster)?.migration)
        })?;
        assert!(intent.is_some() && entry(&cluster)?.migration == intent, "{stage}");
    }
    Ok(())
}

#[test]
fn a_guest_whose_disk_has_yet_to_follow_it_is_not_said_to_have_lost_it() -> Result<()> {
    let cluster = attached_disk()?;
    let at_h2 = cluster.migrate("vm", "h2")?.nbd;
    let onward = ["disk", "migrate", "vm", "--to", "h3", "--from", &at_h2];
    let refusal = cluster.refusal(&onward)?;
    ensure!(refusal.contains("migrating to h2: finish"), "{refusal}");
    cluster.finish_migration("vm")?;
    cluster.run(&onward).map(drop)
}

#[test]
fn an_abort_waits_until_the_source_or_the_destination_knows_of_it() -> Result<()> {
    let cluster = disk_in_namespaces(3)?;
    let mut source = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    let mut destination = Client::connect(&cluster.migrate("vm", "h2")?.nbd, TIMEOUT)?;
    // Without the array, h3 cannot end the wait by taking the disk over.
    cluster.cut(&["h3"], &["array"])?;
    cluster.cut(&["h1", "h2"], &["etcd"])?;
    let abort = ["disk", "migrate", "vm", "--abort"];
    // The repeat finds no intent, and so no destination to ask.
    for _ in 0..2 {
        cluster.waits_for(&abort, "may still answer reads")?;
    }
    cluster.heal()?;
    cluster.run(&abort)?;
    assert!(destination.read(0, 4096).is_err() && destination.write(0, &[1; 4096]).is_err());
    Ok(source.write(0, &[2; 4096])?)
}

#[test]
fn an_abort_and_its_repeat_do_without_a_dead_source() -> Result<()> {
    let cluster = attached_disk()?;
    cluster.migrate("vm", "h2")?;
    // No takeover can end the wait.
    cluster.pause("array")?;
    cluster.kill("h1")?;
    for _ in 0..2 {
        cluster.run(&["disk", "migrate", "vm", "--abort"])?;
    }
    assert_eq!(entry(&cluster)?.migration, None);
    Ok(())
}

#[test]
fn a_restored_etcd_that_no_host_has_reached_is_not_believed() -> Result<()> {
    let cluster = disk_in_namespaces(2)?;
    cluster.attach("vm", "h1")?;
    let snapshot = cluster.snapshot_etcd()?;
    // A forwarded read shows that the source knows of the migration too.
    Client::connect(&cluster.migrate("vm", "h2")?.nbd, TIMEOUT)?.read(0, 512)?;
    restore_where_no_host_reaches_it(&cluster, &snapshot)?;
    for [verb, flag] in [["migrate", "--abort"], ["migrate", "--finish"], ["set", "--weight=2"]] {
        asks_for_a_recovery(&cluster, verb, flag)?;
    }
    Ok(())
}

#[test]
fn an_abort_on_a_restored_etcd_hears_a_destination_that_alone_knows_of_the_migration() -> Result<()>
{
    let cluster = disk_in_namespaces(3)?;
    cluster.run(&["host", "evacuate", "h3"])?;
    cluster.attach("vm", "h1")?;
    // The mirror misses the migration.
    cluster.cut(&["h2"], &["etcd"])?;
    cluster.run(&["host", "resume", "h3"])?;
    let snapshot = cluster.snapshot_etcd()?;
    cluster.migrate("vm", "h3")?;
    restore_where_no_host_reaches_it(&cluster, &snapshot)?;
    cluster.kill("h1")?;
    asks_for_a_recovery(&cluster, "migrate", "--abort")
}

#[test]
fn a_restored_etcd_is_not_believed_about_a_detached_disk() -> Result<()> {
    let cluster = disk_in_namespaces(3)?;
    let snapshot = cluster.snapshot_etcd()?;
    cluster.attach("vm", "h1")?;
    cluster.migrate("vm", "h2")?;
    cluster.run(&["disk", "set", "vm", "--read-only"])?;
    restore_where_no_host_reaches_it(&cluster, &snapshot)?;
    asks_for_a_recovery(&cluster, "set", "--weight=2")?;
    asks_for_a_recovery(&cluster, "migrate", "--abort")?;
    cluster.kill_together(&["h1", "h2", "h3"])?;
    cluster.waits_for(&["disk", "set", "vm", "--weight=2"], "do not give their ledgers")
}

#[test]
fn a_restored_etcd_is_not_believed_about_an_earlier_migration_or_an_earlier_disk() -> Result<()> {
    let cluster = disk_in_namespaces(3)?;
    cluster.create_disk("old", "16M")?;
    cluster.attach("vm", "h1")?;
    cluster.migrate("vm", "h3")?;
    cluster.kill("h3")?;
    let snapshot = cluster.snapshot_etcd()?;
    cluster.run(&["disk", "migrate", "vm", "--abort"])?;
    cluster.migrate("vm", "h2")?;
    cluster.run(&["disk", "remove", "old"])?;
    std::fs::remove_file(cluster.array_path("old"))?;
    cluster.create_disk("old", "16M")?;
    cluster.attach("old", "h1")?;
    // Only h3 will reach etcd, and it learns nothing from the others.
    cluster.cut(&["h1", "h2"], &["etcd", "h3"])?;
    cluster.cut(&["h3"], &["array"])?;
    restore(&cluster, &snapshot)?;
    cluster.start("h3")?;
    cluster.wait_until_up("h3")?;
    for words in
        [["migrate", "vm", "--abort"], ["migrate", "old", "--abort"], ["set", "old", "--weight=2"]]
    {
        let refusal = cluster.refusal(&[&["disk"], &words[..]].concat())?;
        ensure!(refusal.contains("tandem recover"), "{words:?}: {refusal}");
    }
    Ok(())
}

#[test]
fn silent_hosts_hold_up_no_setting_and_no_abort_while_another_is_in_service() -> Result<()> {
    let cluster = attached_disk()?;
    cluster.create_disk("spare", "16M")?;
    cluster.pause("h2")?;
    cluster.kill("h3")?;
    for disk in ["vm", "spare"] {
        cluster.run(&["disk", "set", disk, "--weight=2"])?;
        cluster.run(&["disk", "migrate", disk, "--abort"])?;
    }
    Ok(())
}

#[test]
fn nothing_waits_for_a_destination_that_is_retired() -> Result<()> {
    let cluster = attached_disk()?;
    cluster.migrate("vm", "h2")?;
    cluster.kill("h2")?;
    cluster.run(&["host", "retire", "h2", "--keep-key"])?;
    cluster.run(&["disk", "set", "vm", "--read-only"])?;
    cluster.pause("array")?;
    cluster.kill("h1")?;
    cluster.run(&["disk", "migrate", "vm", "--abort"]).map(drop)
}
