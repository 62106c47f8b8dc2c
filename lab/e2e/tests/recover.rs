//! What the operator sees and can do when etcd has lost data. The scenarios `etcd-*` check the data.

use std::process::{Command, Stdio};

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{
    Cluster, EtcdSnapshot, FileMode, FlashKind, KillOnDrop, TIMEOUT, VolumeFault, run_tool,
    wait_for,
};
use tandem_guest::Client;

const TANDEM: &str = env!("CARGO_BIN_EXE_e2e-tandem");

fn cluster(hosts: usize) -> Result<Cluster> {
    Cluster::builder(TANDEM).hosts(hosts).flash_size("64M").set("hold", "1h").up()
}

/// Runs one command of `qemu-io`, which fails if a read finds another pattern.
fn io(uri: &str, command: &str) -> Result<()> {
    let run = |command| run_tool(Command::new("qemu-io").args(["-f", "raw", uri, "-c", command]));
    wait_for("the disk to be served", || run("read 0 512"))?;
    run(command).map(drop)
}

fn restart_etcd(cluster: &Cluster, data: Option<&EtcdSnapshot>) -> Result<()> {
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(data)?;
    cluster.start("etcd")
}

fn disk_names(cluster: &Cluster) -> Result<Vec<String>> {
    let status = cluster.status()?;
    let disks = status["disks"].as_array().into_iter().flatten();
    Ok(disks.filter_map(|disk| Some(disk["name"].as_str()?.to_owned())).collect())
}

fn wait_for_status(cluster: &Cluster, text: &str) -> Result<()> {
    wait_for(text, || {
        let status = cluster.run(&["status"])?;
        ensure!(status.contains(text), "{status}");
        Ok(())
    })
}

#[test]
fn a_host_that_starts_on_an_empty_etcd_keeps_its_records_and_joins_when_the_real_one_is_back()
-> Result<()> {
    let cluster = cluster(2)?;
    cluster.create_disk("vm", "8M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    io(&uri, "write -P 1 0 1M")?;
    cluster.kill_together(&["h2", "etcd"])?;
    let real = cluster.snapshot_etcd()?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    cluster.start("h2")?;
    wait_for("h2 to say why it waits", || {
        let host = cluster.status()?["hosts"][1].take();
        ensure!(host["detail"].to_string().contains("does not hold cluster"), "{host}");
        Ok(())
    })?;
    ensure!(cluster.refusal(&["disk", "create", "vm", "--size", "8M"])?.contains("tandem recover"));

    restart_etcd(&cluster, Some(&real))?;
    cluster.wait_for_disk("vm", "to write back", |view| view.state == "write-back")?;
    io(&uri, "write -P 2 1M 1M")?;
    cluster.kill("h1")?;
    cluster.wipe_flash("h1")?;
    let uri = cluster.force_attach("vm", "h2")?.nbd;
    io(&uri, "read -P 1 0 1M")?;
    io(&uri, "read -P 2 1M 1M")
}

#[test]
fn one_bad_sector_hides_nothing_in_the_ledger_of_a_host_that_waits_for_etcd() -> Result<()> {
    let cluster = cluster(1)?;
    cluster.create_disk("vm", "8M")?;
    cluster.attach("vm", "h1")?;
    cluster.drain("vm")?;
    // The last change must have both its copies in one page.
    let mut weight = 1;
    let first_copy = loop {
        weight += 1;
        ensure!(weight < 50, "no two copies share a page");
        cluster.run(&["disk", "set", "vm", "--weight", &weight.to_string()])?;
        let copies = wait_for("the ledger to have the change", || {
            let copies =
                cluster.find_in_flash("h1", format!("\"weight\":{weight}}}").as_bytes())?;
            ensure!(copies.len() >= 2);
            Ok(copies)
        })?;
        if copies.iter().all(|at| at / 4096 == copies[0] / 4096) {
            break copies[0];
        }
    };
    cluster.kill("h1")?;
    restart_etcd(&cluster, None)?;
    let bad_sector = FileMode::BadSector(first_copy);
    let _flash = cluster.start_on_faulty_flash("h1", FlashKind::File, bad_sector)?;
    wait_for_status(&cluster, "tandem recover")?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes"]))?;
    assert_eq!(cluster.json::<Value>(&["disk", "show", "vm"])?["weight"], weight);
    Ok(())
}

#[test]
fn a_restored_etcd_stops_every_change_until_the_plan_is_confirmed() -> Result<()> {
    let cluster = cluster(3)?;
    cluster.create_disk("vm", "8M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    io(&uri, "write -P 1 0 1M")?;
    let old = cluster.snapshot_etcd()?;
    io(&uri, "write -P 2 0 1M")?;
    cluster.drain("vm")?;
    restart_etcd(&cluster, Some(&old))?;

    let view = cluster.wait_for_disk("vm", "to stop", |view| view.state == "stopped")?;
    ensure!(view.detail.is_some_and(|it| it.contains("tandem recover")));
    wait_for_status(&cluster, "no disk's entry can change")?;
    for command in
        [&["disk", "drain", "vm"][..], &["disk", "attach", "vm", "--host", "h2", "--force"]]
    {
        ensure!(cluster.refusal(command)?.contains("tandem recover"));
    }
    ensure!(cluster.refusal(&["recover"])?.contains("--yes"));
    ensure!(cluster.show("vm")?.state == "stopped");
    ensure!(cluster.refusal(&["recover", "--yes", "--gone", "h3"])?.contains("not gone"));

    cluster.run(&["recover", "--yes"])?;
    io(&uri, "read -P 2 0 1M")?;
    io(&uri, "write -P 3 0 1M")?;
    cluster.drain("vm")
}

#[test]
fn no_command_believes_a_halted_or_empty_etcd() -> Result<()> {
    let cluster = cluster(3)?;
    cluster.create_disk("vm", "8M")?;
    ensure!(cluster.refusal(&["disk", "remove", "unknown"])?.contains("no disk unknown"));
    let old = cluster.snapshot_etcd()?;
    io(&cluster.attach("vm", "h1")?.nbd, "write -P 1 0 4K")?;
    for data in [Some(&old), None] {
        restart_etcd(&cluster, data)?;
        wait_for_status(&cluster, "tandem recover")?;
        for command in [
            &["host", "evacuate", "h1"][..],
            &["disk", "remove", "vm"],
            &["disk", "migrate", "vm", "--abort"],
        ] {
            let refusal = cluster.refusal(command)?;
            ensure!(refusal.contains("tandem recover"), "{command:?}: {refusal}");
        }
    }
    Ok(())
}

#[test]
fn a_restored_entry_does_not_pass_for_at_rest_while_the_hosts_that_know_are_down() -> Result<()> {
    let cluster = cluster(2)?;
    cluster.create_disk("vm", "8M")?;
    let old = cluster.snapshot_etcd()?;
    io(&cluster.attach("vm", "h1")?.nbd, "write -P 1 0 4K")?;
    cluster.kill_together(&["h1", "h2"])?;
    restart_etcd(&cluster, Some(&old))?;
    for verb in ["drain", "detach", "remove", "remove", "drain"] {
        let refusal = cluster.refusal(&["disk", verb, "vm"])?;
        ensure!(refusal.contains("a later owner than etcd knows of"), "{verb}: {refusal}");
    }
    cluster.start("h1")?;
    cluster.start("h2")?;
    cluster.run(&["recover", "--yes", "--restored"])?;
    io(&cluster.attach("vm", "h1")?.nbd, "read -P 1 0 4K")?;
    cluster.force_detach("vm")?;

    // Removal can be repeated, and can do without the array.
    cluster.kill("array")?;
    (0..2).try_for_each(|_| cluster.run(&["disk", "remove", "vm", "--keep-fence"]).map(drop))
}

/// It turns from the array to the hosts after 5 s.
fn check_release_waits(cluster: &Cluster) -> Result<()> {
    let refusal = cluster.refusal(&[
        "disk",
        "checkpoint",
        "vm",
        "--job",
        "a",
        "--release",
        "--timeout",
        "9s",
    ])?;
    ensure!(refusal.contains("gave up after"), "{refusal}");
    Ok(())
}

#[test]
fn a_restored_etcd_does_not_vouch_for_a_checkpoint_that_has_broken() -> Result<()> {
    let release = ["disk", "checkpoint", "vm", "--job", "a", "--release"];
    for has_had_one in [false, true] {
        let cluster = cluster(2)?;
        cluster.create_disk("vm", "8M")?;
        let uri = cluster.attach("vm", "h1")?.nbd;
        if has_had_one {
            cluster.run(&["disk", "checkpoint", "vm", "--job", "a"])?;
            cluster.run(&release)?;
        }
        let old = cluster.snapshot_etcd()?;
        // On a slow machine it expires before the command returns.
        let _ = cluster.run(&["disk", "checkpoint", "vm", "--job", "a", "--keep-for", "3s"]);
        io(&uri, "write -P 1 0 4K")?;
        wait_for("the checkpoint to expire", || cluster.drain("vm"))?;
        cluster.kill_together(&["h1", "h2"])?;
        restart_etcd(&cluster, Some(&old))?;
        let refusal = cluster.refusal(&release)?;
        ensure!(refusal.contains("a later owner than etcd knows of"), "{refusal}");
        cluster.kill("array")?;
        check_release_waits(&cluster)?;
    }
    Ok(())
}

#[test]
fn a_release_that_has_nothing_to_do_needs_either_the_array_or_the_owner() -> Result<()> {
    let cluster = cluster(3)?;
    let release = ["disk", "checkpoint", "vm", "--job", "a", "--release"];
    cluster.create_disk("vm", "8M")?;
    cluster.run(&release)?;
    cluster.attach("vm", "h1")?;
    cluster.run(&["disk", "checkpoint", "vm", "--job", "a"])?;
    cluster.kill_together(&["array", "h3"])?;
    (0..2).try_for_each(|_| cluster.run(&release).map(drop))?;
    cluster.start("h3")?;
    cluster.kill("h1")?;
    check_release_waits(&cluster)?;
    cluster.start("array")?;
    cluster.kill_together(&["h2", "h3"])?;
    cluster.run(&release).map(drop)
}

#[test]
fn a_host_that_cannot_tell_etcd_that_it_was_restored_is_not_let_go() -> Result<()> {
    let cluster =
        Cluster::builder(TANDEM).hosts(2).flash_size("64M").set("hold", "1h").netns().up()?;
    cluster.create_disk("vm", "8M")?;
    let old = cluster.snapshot_etcd()?;
    io(&cluster.attach("vm", "h1")?.nbd, "write -P 1 0 4K")?;
    cluster.cut(&["h1", "h2"], &["etcd"])?;
    restart_etcd(&cluster, Some(&old))?;
    wait_for("the restored leases to lapse", || {
        let hosts = cluster.status()?["hosts"].take();
        ensure!(hosts[0]["registered"] == false && hosts[1]["registered"] == false);
        Ok(())
    })?;
    cluster.waits_for(&["host", "evacuate", "h2"], "h2 has not heard of the evacuation")
}

#[test]
fn an_etcd_that_nobody_has_halted_is_compared_with_the_ledgers() -> Result<()> {
    let cluster =
        Cluster::builder(TANDEM).hosts(2).flash_size("64M").set("hold", "1h").netns().up()?;
    cluster.create_disk("vm", "8M")?;
    let old = cluster.snapshot_etcd()?;
    io(&cluster.attach("vm", "h1")?.nbd, "write -P 1 0 4K")?;
    cluster.kill_together(&["h1", "h2", "array"])?;
    restart_etcd(&cluster, Some(&old))?;
    let (evacuate, remove) = (["host", "evacuate", "h2"], ["disk", "remove", "vm", "--keep-fence"]);
    for command in [&evacuate[..], &remove] {
        cluster.waits_for(command, "h1, h2 do not give their ledgers")?;
    }

    // A host that is still starting has a ledger too.
    cluster.cut(&["h1"], &["etcd"])?;
    cluster.start("h1")?;
    for command in [&evacuate[..], &["host", "evacuate", "h1"], &remove] {
        let refusal = cluster.refusal(command)?;
        ensure!(refusal.contains("lacks changes that h1 has"), "{command:?}: {refusal}");
    }

    cluster.heal()?;
    cluster.start("array")?;
    cluster.start("h2")?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes", "--restored"]))?;
    cluster.run(&["host", "resume", "h1"])?;
    io(&cluster.attach("vm", "h1")?.nbd, "read -P 1 0 4K")?;
    cluster.force_detach("vm")?;
    cluster.kill_together(&["h2", "array"])?;
    [&evacuate[..], &remove, &evacuate, &remove].iter().try_for_each(|it| cluster.run(it).map(drop))
}

/// `tandem recover` leaves such flash out, and so could never end a refusal.
#[test]
fn another_clusters_flash_is_no_sign_that_etcd_was_restored() -> Result<()> {
    let cluster = cluster(3)?;
    cluster.create_disk("theirs", "8M")?;
    io(&cluster.attach("theirs", "h3")?.nbd, "write -P 1 0 4K")?;
    cluster.kill_together(&["h1", "h2", "h3"])?;
    restart_etcd(&cluster, None)?;
    for host in ["h1", "h2"] {
        cluster.wipe_flash(host)?;
        cluster.start(host)?;
    }
    wait_for("a cluster to be founded", || cluster.create_disk("vm", "8M"))?;
    cluster.start("h3")?;
    wait_for_status(&cluster, "this flash is foreign")?;
    // The second finds nothing to do, and so asks the ledgers.
    for _ in 0..2 {
        cluster.run(&["disk", "remove", "vm", "--keep-fence"])?;
    }

    // The flash that h3 should have may know more, so it counts as silent.
    cluster.kill("h2")?;
    cluster.waits_for(&["host", "evacuate", "h2"], "h2, h3 do not give their ledgers")
}

#[test]
fn a_recovery_does_not_adopt_another_cluster_whose_hosts_have_the_same_names() -> Result<()> {
    let (theirs, ours, hosts) = (cluster(2)?, cluster(2)?, ["h1", "h2"]);
    theirs.create_disk("vm", "8M")?;
    io(&theirs.attach("vm", "h1")?.nbd, "write -P 1 0 4K")?;
    for cluster in [&theirs, &ours] {
        cluster.kill_together(&hosts)?;
        restart_etcd(cluster, None)?;
    }
    for host in hosts {
        ours.wipe_flash(host)?;
        ours.roll_back_flash(host, &theirs.snapshot_flash(host)?)?;
        ours.start(host)?;
        theirs.start(host)?;
    }
    wait_for("both hosts to answer", || {
        let refusal = ours.refusal(&["recover", "--yes"])?;
        ensure!(
            refusal.contains("the flash of h1, h2 was left out, because it may be"),
            "{refusal}"
        );
        Ok(())
    })?;
    wait_for("the flash's own cluster to recover", || theirs.run(&["recover", "--yes"]))?;
    io(&theirs.attach("vm", "h1")?.nbd, "read -P 1 0 4K")
}

#[test]
fn a_host_is_not_let_go_with_the_dirty_flash_of_a_cluster_that_etcd_has_lost() -> Result<()> {
    let cluster = cluster(3)?;
    cluster.create_disk("old", "8M")?;
    io(&cluster.attach("old", "h3")?.nbd, "write -P 1 0 4K")?;
    cluster.kill_together(&["h1", "h2", "h3"])?;
    let flash = cluster.snapshot_flash("h3")?;
    restart_etcd(&cluster, None)?;
    for host in ["h1", "h2", "h3"] {
        cluster.wipe_flash(host)?;
        cluster.start(host)?;
    }
    wait_for("h3 to join", || cluster.run(&["host", "resume", "h3"]))?;
    cluster.kill("h3")?;
    cluster.roll_back_flash("h3", &flash)?;
    cluster.start("h3")?;
    wait_for_status(&cluster, "this flash is foreign")?;
    let refusal = cluster.refusal(&["host", "evacuate", "h3"])?;
    ensure!(refusal.contains("disks that etcd lacks: old"), "{refusal}");
    Ok(())
}

#[test]
fn a_fail_over_names_the_silent_hosts_that_may_know_of_more_disks() -> Result<()> {
    let cluster = cluster(4)?;
    cluster.create_disk("vm", "8M")?;
    cluster.run(&["host", "evacuate", "h4"])?;
    io(&cluster.attach("vm", "h1")?.nbd, "write -P 1 0 4K")?;
    cluster.kill_together(&["h1", "h4"])?;
    let fail_over = || -> Result<Value> {
        Ok(serde_json::from_str(&cluster.run(&["host", "failover", "h1", "--json"])?)?)
    };
    let moved = fail_over()?;
    ensure!(moved["disks"][0]["name"] == "vm", "{moved}");
    ensure!(moved["unconfirmed"] == serde_json::json!(["h4"]), "{moved}");

    cluster.start("h4")?;
    wait_for("the list to be confirmed", || {
        let again = fail_over()?;
        ensure!(again["disks"][0]["moved_earlier"] == true, "{again}");
        ensure!(again["unconfirmed"] == serde_json::json!([]), "{again}");
        Ok(())
    })
}

#[test]
fn a_restored_etcd_that_shows_nothing_to_do_is_not_believed() -> Result<()> {
    let cluster = cluster(2)?;
    cluster.create_disk("vm", "8M")?;
    let (remove, fail_over) = (["disk", "remove", "vm"], ["host", "failover", "h1"]);
    cluster.run(&remove)?;
    let old = cluster.snapshot_etcd()?;
    cluster.run(&["disk", "add", "vm", "--volume", "vm.raw", "--size", "8M"])?;
    io(&cluster.attach("vm", "h1")?.nbd, "write -P 1 0 4K")?;
    cluster.kill_together(&["h1", "h2"])?;
    restart_etcd(&cluster, Some(&old))?;
    let refusal = cluster.refusal(&fail_over)?;
    ensure!(refusal.contains("h1, h2 do not give their ledgers"), "{refusal}");
    for command in [&remove[..], &["disk", "remove", "vm", "--discard"]] {
        cluster.waits_for(command, "h1, h2 do not give their ledgers")?;
    }
    Ok(())
}

#[test]
fn a_host_without_disks_halts_an_etcd_that_is_restored_under_it() -> Result<()> {
    let cluster = cluster(3)?;
    cluster.kill("h3")?;
    let old = cluster.snapshot_etcd()?;
    // More changes than leases that end could make up for.
    (0..8).try_for_each(|disk| cluster.create_disk(&format!("vm{disk}"), "8M").map(drop))?;
    cluster.start("h3")?;
    cluster.kill_together(&["h1", "h2"])?;
    restart_etcd(&cluster, Some(&old))?;
    wait_for_status(&cluster, "etcd has gone back in time")?;
    let refusal = cluster.refusal(&["host", "failover", "h1"])?;
    ensure!(refusal.contains("tandem recover"), "{refusal}");
    Ok(())
}

#[test]
fn flash_that_was_away_during_a_recovery_is_named_and_halts_nothing() -> Result<()> {
    let cluster = cluster(3)?;
    cluster.run(&["disk", "create", "lone", "--size", "8M", "--policy", "write-through"])?;
    cluster.create_disk("vm", "8M")?;
    let uri = cluster.attach("vm", "h2")?.nbd;
    io(&uri, "write -P 2 0 4K")?;
    // No other ledger can take the disk.
    cluster.kill_together(&["h2", "h3"])?;
    io(&cluster.attach("lone", "h1")?.nbd, "write -P 1 0 4K")?;

    cluster.kill("h1")?;
    let (flash, aside) = (cluster.flash_path("h1")?, cluster.dir().join("aside"));
    std::fs::rename(&flash, &aside)?;
    restart_etcd(&cluster, None)?;
    ["h1", "h2", "h3"].into_iter().try_for_each(|host| cluster.start(host))?;
    cluster.run(&["recover", "--yes"])?;
    io(&uri, "read -P 2 0 4K")?;

    cluster.kill("h1")?;
    std::fs::rename(&aside, &flash)?;
    cluster.start("h1")?;
    wait_for_status(&cluster, "h1's flash has disks that etcd lacks")?;
    let uri = cluster.migrate("vm", "h3")?.nbd;
    cluster.finish_migration("vm")?;
    io(&uri, "read -P 2 0 4K")?;
    let refusal = cluster.refusal(&["host", "evacuate", "h1"])?;
    ensure!(refusal.contains("disks that etcd lacks: lone"), "{refusal}");
    Ok(())
}

#[test]
fn an_owner_runs_through_a_recovery_that_another_hosts_flash_misses() -> Result<()> {
    let cluster = cluster(3)?;
    cluster.run(&["disk", "create", "other", "--size", "8M", "--policy", "write-through"])?;
    io(&cluster.attach("other", "h1")?.nbd, "write -P 1 0 4K")?;
    cluster.create_disk("vm", "8M")?;
    let uri = cluster.attach("vm", "h2")?.nbd;
    io(&uri, "write -P 2 0 4K")?;

    cluster.kill("h1")?;
    let (flash, aside) = (cluster.flash_path("h1")?, cluster.dir().join("aside"));
    std::fs::rename(&flash, &aside)?;
    restart_etcd(&cluster, None)?;
    cluster.start("h1")?;
    cluster.run(&["recover", "--yes"])?;
    io(&uri, "read -P 2 0 4K")?;

    cluster.kill("h1")?;
    std::fs::rename(&aside, &flash)?;
    cluster.start("h1")?;
    cluster.wait_until_up("h1")?;
    let uri = cluster.migrate("vm", "h3")?.nbd;
    cluster.finish_migration("vm")?;
    io(&uri, "read -P 2 0 4K")
}

#[test]
fn detached_disks_come_back_and_a_name_goes_to_the_last_disk_that_had_it() -> Result<()> {
    let cluster = cluster(2)?;
    let volume = cluster.array_path("first").display().to_string();
    for name in ["first", "kept"] {
        cluster.create_disk(name, "8M")?;
        io(&cluster.attach(name, "h1")?.nbd, "write -P 1 0 1M")?;
        wait_for("the client to go", || cluster.detach(name))?;
    }
    cluster.run(&["disk", "remove", "first"])?;
    cluster.run(&["disk", "add", "second", "--volume", &volume, "--size", "8M"])?;
    let uri = cluster.attach("second", "h2")?.nbd;
    io(&uri, "write -P 2 0 1M")?;

    restart_etcd(&cluster, None)?;
    cluster.run(&["recover", "--yes"])?;
    ensure!(disk_names(&cluster)? == ["kept", "second"]);
    io(&uri, "read -P 2 0 1M")?;
    io(&cluster.attach("kept", "h2")?.nbd, "read -P 1 0 1M")
}

#[test]
fn a_disk_whose_whole_write_set_may_be_gone_stays_stopped_until_the_risk_is_accepted() -> Result<()>
{
    let cluster = cluster(3)?;
    cluster.create_disk("two", "8M")?;
    cluster.run(&["disk", "create", "vm", "--size", "8M", "--copies", "3"])?;
    io(&cluster.attach("two", "h1")?.nbd, "write -P 1 0 1M")?;
    cluster.drain("two")?;
    io(&cluster.attach("vm", "h1")?.nbd, "write -P 1 0 1M")?;
    cluster.kill_together(&["h1", "h2"])?;
    restart_etcd(&cluster, None)?;

    ensure!(cluster.refusal(&["recover", "--yes"])?.contains("--gone"));
    let refusal = cluster.refusal(&["recover", "--yes", "--gone", "h1", "--gone", "h2"])?;
    ensure!(refusal.contains("1 disk(s) stay stopped"), "{refusal}");
    io(&cluster.force_attach("vm", "h3")?.nbd, "read -P 1 0 1M")?;
    let attach = ["disk", "attach", "two", "--host", "h3", "--force"];
    let refusal = cluster.refusal(&attach)?;
    ensure!(refusal.contains("the ledgers of h1, h2 are gone"), "{refusal}");

    let epoch = cluster.show("vm")?.epoch;
    let plan: Value = cluster.json(&["recover", "--yes", "--accept-loss", "two"])?;
    ensure!(plan["applied"] == true && cluster.show("vm")?.epoch == epoch, "{plan}");
    cluster.run(&[&attach[..], &["--accept-loss"]].concat())?;
    io(&cluster.force_attach("two", "h3")?.nbd, "read -P 1 0 1M")
}

/// With its mirror silent, h1 acknowledges a write through the journal. Then etcd and both hosts'
/// flash are lost, so that no ledger has the disk. Returns the command that adds its volume again.
fn forget_a_dirty_disk(cluster: &Cluster) -> Result<[&'static str; 7]> {
    cluster.create_disk("vm", "8M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    io(&uri, "write -P 1 0 4K")?;
    cluster.drain("vm")?;
    let mut guest = Client::connect(&uri, TIMEOUT)?;
    guest.write(0, &[3; 4096])?;
    cluster.pause("h2")?;
    guest.write(0, &[2; 4096])?;
    cluster.kill_together(&["h1", "h2"])?;
    let is_in_place = std::fs::read(cluster.array_path("vm"))?[0] == 2;
    ensure!(!is_in_place, "the write did not stay in the journal");
    restart_etcd(cluster, None)?;
    for host in ["h1", "h2"] {
        cluster.wipe_flash(host)?;
        cluster.start(host)?;
    }
    cluster.run(&["recover", "--yes"])?;
    ensure!(disk_names(cluster)?.is_empty());
    Ok(["disk", "add", "vm", "--volume", "vm.raw", "--size", "8M"])
}

#[test]
fn a_disk_that_only_its_volume_remembers_comes_back_with_the_writes_in_its_journal() -> Result<()> {
    let cluster = cluster(2)?;
    let add = forget_a_dirty_disk(&cluster)?;
    ensure!(cluster.refusal(&add)?.contains("add it as vm with --recover"));
    for _ in 0..2 {
        cluster.run(&[&add[..], &["--recover"]].concat())?;
        ensure!(cluster.refusal(&["recover", "--yes"])?.contains("1 disk(s) stay stopped"));
    }
    cluster.run(&["recover", "--yes", "--accept-loss", "vm"])?;
    cluster.run(&["disk", "attach", "vm", "--host", "h2", "--force", "--accept-loss"])?;
    io(&cluster.attach("vm", "h2")?.nbd, "read -P 2 0 4K")
}

#[test]
fn a_forgotten_disks_volume_is_taken_as_it_is_once_the_loss_is_accepted() -> Result<()> {
    let cluster = cluster(2)?;
    let add = forget_a_dirty_disk(&cluster)?;
    cluster.run(&[&add[..], &["--accept-loss"]].concat())?;
    io(&cluster.attach("vm", "h2")?.nbd, "read -P 1 0 4K")
}

#[test]
fn a_forgotten_disks_volume_is_not_taken_unnoticed_at_a_size_that_hides_its_journal() -> Result<()>
{
    let cluster = cluster(2)?;
    let mut add = forget_a_dirty_disk(&cluster)?;
    cluster.kill("array")?;
    std::fs::File::options().write(true).open(cluster.array_path("vm"))?.set_len(256 << 20)?;
    cluster.start("array")?;
    add[6] = "128M";
    ensure!(cluster.refusal(&add)?.contains("no journal at this --size"));
    cluster.run(&[&add[..], &["--accept-loss"]].concat()).map(drop)
}

/// A copy of a volume lacks its fence, as does a LUN whose target has forgotten its reservations.
#[test]
fn a_recovery_of_a_volume_that_finds_no_disk_makes_none() -> Result<()> {
    let cluster = cluster(2)?;
    let mut add = forget_a_dirty_disk(&cluster)?;
    std::fs::copy(cluster.array_path("vm"), cluster.array_path("copy"))?;
    std::fs::File::options().write(true).open(cluster.array_path("copy"))?.set_len(256 << 20)?;
    (add[4], add[6]) = ("copy.raw", "128M");
    ensure!(cluster.refusal(&[&add[..], &["--recover"]].concat())?.contains("nothing to recover"));
    ensure!(disk_names(&cluster)?.is_empty());
    add[6] = "8M";
    cluster.run(&[&add[..], &["--recover"]].concat()).map(drop)
}

#[test]
fn a_disk_on_a_copy_of_anothers_volume_is_recovered() -> Result<()> {
    let cluster = cluster(2)?;
    cluster.create_disk("vm", "8M")?;
    for host in ["h1", "h2", "h1"] {
        io(&cluster.force_attach("vm", host)?.nbd, "write -P 1 0 4K")?;
    }
    cluster.drain("vm")?;
    std::fs::copy(cluster.array_path("vm"), cluster.array_path("copy"))?;
    cluster.run(&[
        "disk",
        "add",
        "copy",
        "--volume",
        "copy.raw",
        "--size",
        "8M",
        "--accept-loss",
    ])?;
    let uri = cluster.attach("copy", "h2")?.nbd;
    io(&uri, "write -P 2 0 4K")?;
    restart_etcd(&cluster, None)?;
    cluster.run(&["recover", "--yes"])?;
    io(&uri, "read -P 2 0 4K")
}

#[test]
fn a_volume_that_goes_back_in_time_while_etcd_is_lost_is_still_noticed() -> Result<()> {
    let cluster = cluster(2)?;
    cluster.create_disk("vm", "8M")?;
    let (uri, path) = (cluster.attach("vm", "h1")?.nbd, cluster.array_path("vm"));
    io(&uri, "write -P 1 0 4K")?;
    cluster.drain("vm")?;
    let old = std::fs::read(&path)?;
    io(&uri, "write -P 2 0 4K")?;
    cluster.drain("vm")?;
    cluster.kill_together(&["h1", "array"])?;
    std::fs::write(&path, &old)?;
    restart_etcd(&cluster, None)?;
    cluster.start("array")?;
    cluster.start("h1")?;
    cluster.run(&["recover", "--yes"])?;
    let refusal = cluster.refusal(&["disk", "attach", "vm", "--host", "h1"])?;
    ensure!(refusal.contains("gone back in time") && std::fs::read(&path)? == old, "{refusal}");
    Ok(())
}

#[test]
fn a_bad_sector_in_a_superblock_does_not_keep_a_disk_stopped() -> Result<()> {
    let cluster = cluster(2)?;
    cluster.create_disk("vm", "8M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    io(&uri, "write -P 1 0 4K")?;
    let last_sector = std::fs::metadata(cluster.array_path("vm"))?.len() / 512 - 1;
    cluster.spoil_volume("vm", VolumeFault::Unreadable(last_sector))?;
    restart_etcd(&cluster, None)?;
    cluster.run(&["recover", "--yes"])?;
    io(&uri, "read -P 1 0 4K")
}

#[test]
fn a_host_that_cannot_read_its_flash_founds_no_cluster_in_an_empty_etcd() -> Result<()> {
    let cluster = cluster(2)?;
    cluster.create_disk("vm", "8M")?;
    io(&cluster.attach("vm", "h1")?.nbd, "write -P 1 0 4K")?;
    cluster.kill("h1")?;
    let flash = cluster.flash_path("h1")?;
    std::fs::remove_file(&flash)?;
    std::os::unix::fs::symlink(format!("/dev/tandem-test-{}", fastrand::u64(..)), &flash)?;
    restart_etcd(&cluster, None)?;
    cluster.start("h1")?;
    let log = wait_for("h1 to reach etcd", || {
        let log = cluster.log("h1")?;
        let log = log.split("starting without flash").nth(1).unwrap_or_default();
        ensure!(log.contains("founded a cluster") || log.contains("tandem recover"), "{log}");
        Ok(log.to_owned())
    })?;
    ensure!(!log.contains("founded a cluster"), "{log}");
    cluster.run(&["recover", "--yes", "--gone", "h1"])?;
    io(&cluster.force_attach("vm", "h2")?.nbd, "read -P 1 0 4K")
}

#[test]
fn a_host_that_never_had_a_disk_outlives_a_cluster_that_blank_flash_founds() -> Result<()> {
    let cluster = cluster(2)?;
    cluster.kill("h1")?;
    std::fs::remove_file(cluster.flash_path("h1")?)?;
    restart_etcd(&cluster, None)?;
    cluster.start("h1")?;
    wait_for("h2 to join h1's cluster", || {
        let log = cluster.log("h2")?;
        let since = log.split("holds another cluster").nth(1).unwrap_or_default();
        ensure!(since.contains(" ready host=h2"), "{log}");
        Ok(())
    })?;
    wait_for("the first run's relay to be reaped", || {
        let parent = format!("PPid:\t{}\n", cluster.process("h2")?.pid);
        let status = |it: std::fs::DirEntry| std::fs::read_to_string(it.path().join("status")).ok();
        let processes = std::fs::read_dir("/proc")?.flatten().filter_map(status);
        let children: Vec<_> = processes.filter(|it| it.contains(&parent)).collect();
        ensure!(children.len() == 1, "{children:?}");
        Ok(())
    })?;
    cluster.create_disk("vm", "8M")?;
    io(&cluster.attach("vm", "h2")?.nbd, "write -P 1 0 4K")
}

#[test]
fn an_idle_host_that_joins_the_cluster_of_blank_flash_is_no_lost_ledger() -> Result<()> {
    let cluster = cluster(3)?;
    cluster.run(&["host", "evacuate", "h3"])?;
    wait_for("h3's ledger to name the cluster", || {
        ensure!(!cluster.find_in_flash("h3", b"TDL1")?.is_empty());
        Ok(())
    })?;
    cluster.kill("h3")?;
    cluster.create_disk("vm", "8M")?;
    io(&cluster.attach("vm", "h1")?.nbd, "write -P 1 0 4K")?;
    cluster.kill_together(&["h1", "h2"])?;
    std::fs::remove_file(cluster.flash_path("h1")?)?;
    restart_etcd(&cluster, None)?;
    cluster.start("h1")?;
    wait_for("h1 to found a cluster", || {
        ensure!(cluster.log("h1")?.matches(" ready host=h1").count() == 2);
        Ok(())
    })?;
    cluster.start("h3")?;
    wait_for("h3 to join that", || {
        ensure!(cluster.log("h3")?.matches(" ready host=h3").count() == 2);
        Ok(())
    })?;
    cluster.start("h2")?;
    cluster.run(&["recover", "--yes"])?;
    io(&cluster.force_attach("vm", "h2")?.nbd, "read -P 1 0 4K")
}

/// The volume is deleted, so a recovery that still knew the disk would leave it stopped.
#[test]
fn a_removal_reaches_the_ledgers_before_the_command_returns() -> Result<()> {
    let cluster = cluster(3)?;
    for name in ["old", "vm"] {
        cluster.create_disk(name, "8M")?;
        io(&cluster.attach(name, "h1")?.nbd, "write -P 1 0 4K")?;
    }
    wait_for("the client to go", || cluster.detach("old"))?;
    cluster.run(&["disk", "remove", "old"])?;
    restart_etcd(&cluster, None)?;
    std::fs::remove_file(cluster.array_path("old"))?;
    cluster.run(&["recover", "--yes"])?;
    ensure!(disk_names(&cluster)? == ["vm"]);
    Ok(())
}

#[test]
fn an_array_that_does_not_answer_stops_only_its_disks_and_only_until_it_does() -> Result<()> {
    let cluster = cluster(2)?;
    cluster.create_disk("vm", "8M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    io(&uri, "write -P 1 0 4K")?;
    cluster.kill("array")?;
    restart_etcd(&cluster, None)?;
    ensure!(cluster.refusal(&["recover", "--yes"])?.contains("1 disk(s) stay stopped"));
    cluster.start("array")?;
    cluster.run(&["recover", "--yes"])?;
    io(&uri, "read -P 1 0 4K")
}

#[test]
fn two_recoveries_at_once_both_succeed() -> Result<()> {
    let cluster = cluster(3)?;
    cluster.create_disk("vm", "8M")?;
    let uri = cluster.attach("vm", "h1")?.nbd;
    io(&uri, "write -P 1 0 4K")?;
    for _ in 0..3 {
        restart_etcd(&cluster, None)?;
        let runs = [(); 2].map(|()| cluster.command(&["recover", "--yes"]).spawn());
        for run in runs {
            ensure!(run?.wait()?.success());
        }
        ensure!(cluster.run(&["recover"])?.contains("etcd agrees with every host"));
        io(&uri, "read -P 1 0 4K")?;
    }
    Ok(())
}

#[test]
fn finish_tells_a_move_from_an_abort_whichever_side_of_a_recovery_they_are_on() -> Result<()> {
    let cluster = cluster(3)?;
    let settle = |disk, how| cluster.run(&["disk", "migrate", disk, how]);
    for disk in ["moved-before", "moved-after", "aborted-before", "aborted-after"] {
        cluster.create_disk(disk, "8M")?;
        io(&cluster.attach(disk, "h1")?.nbd, "write -P 1 0 4K")?;
        cluster.run(&["disk", "migrate", disk, "--to", "h2"])?;
    }
    settle("moved-before", "--finish")?;
    settle("aborted-before", "--abort")?;
    // A drain's watermark comes after those changes, in the entry and on the volume.
    for disk in ["moved-before", "aborted-before"] {
        cluster.drain(disk)?;
    }
    restart_etcd(&cluster, None)?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes"]))?;
    settle("moved-after", "--finish")?;
    settle("aborted-after", "--abort")?;

    for disk in ["moved-before", "moved-after"] {
        settle(disk, "--finish")?;
    }
    for disk in ["aborted-before", "aborted-after"] {
        ensure!(cluster.refusal(&["disk", "migrate", disk, "--finish"])?.contains("not migrating"));
    }
    Ok(())
}

#[test]
fn a_host_that_a_recovery_has_forgotten_can_be_retired_again() -> Result<()> {
    let cluster =
        Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(4).flash_size("64M").up()?;
    let (left, retire) = (["h1", "h2", "h3"], ["host", "retire", "h4", "--keep-key"]);
    cluster.create_disk("vm", "16M")?;
    cluster.attach("vm", "h4")?;
    cluster.kill("h4")?;
    cluster.force_attach("vm", "h1")?;
    cluster.run(&retire)?;
    // The machine may come back with new flash, and with its old guest still running.
    wait_for("the entry", || {
        cluster.entry("vm").map(|it| assert_eq!(it.forced_out.hosts().len(), 1))
    })?;
    cluster.drain("vm")?;
    cluster.kill_together(&["h1", "h2", "h3", "etcd"])?;
    cluster.edit_config(|it| drop(it["hosts"].as_table_mut().map(|it| it.remove("h4"))))?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    let run = |host| {
        Ok(KillOnDrop(cluster.command(&["host", "run", host]).stderr(Stdio::null()).spawn()?))
    };
    let _daemons = left.into_iter().map(run).collect::<Result<Vec<_>>>()?;
    wait_for("the recovery", || {
        cluster.run(&["recover", "--yes"])?;
        cluster.run(&["upgrade", "status"])
    })?;
    cluster.run(&retire)?;
    cluster.attach("vm", "h1")?;
    wait_for("the entry", || cluster.entry("vm").map(|it| assert_eq!(it.forced_out.hosts(), [])))
}

#[test]
fn a_recovery_of_an_empty_etcd_fails_while_no_host_answers() -> Result<()> {
    let cluster = cluster(2)?;
    cluster.kill_together(&["h1", "h2"])?;
    cluster.run(&["recover", "--yes"])?;
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    let refusal = cluster.refusal(&["recover", "--yes"])?;
    ensure!(refusal.contains("h1, h2 must be heard first"), "{refusal}");
    Ok(())
}
