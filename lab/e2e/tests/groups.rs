//! A guest's disks move together.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tandem_cluster::harness::{Builder, Cluster, TIMEOUT, wait_for};
use tandem_guest::Client;

fn hosts(count: usize) -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"))
        .hosts(count)
        .flash_size("256M")
        .set("hold", "1h")
}

fn words(line: &str) -> Vec<&str> {
    line.split(' ').collect()
}

/// Makes a group of dirty disks on h1, and returns a client of each.
fn guest(cluster: &Cluster, group: &str, disks: &[&str]) -> Result<Vec<Client>> {
    let make = |disk: &&str| {
        cluster.create_disk(disk, "16M")?;
        let mut client = Client::connect(&cluster.attach(disk, "h1")?.nbd, TIMEOUT)?;
        client.write(0, &data(disk))?;
        Ok(client)
    };
    let clients = disks.iter().map(make).collect();
    cluster.run(&[&["disk", "set", "--group", group], disks].concat())?;
    clients
}

fn data(disk: &str) -> Vec<u8> {
    disk.bytes().cycle().take(4096).collect()
}

fn check_data(disk: &str, sockets: &Value) -> Result<()> {
    let mut client = Client::connect(sockets["nbd"].as_str().context("no address")?, TIMEOUT)?;
    assert!(client.read(0, 4096)? == data(disk), "{disk} has lost its data");
    Ok(())
}

#[track_caller]
fn check_place(cluster: &Cluster, disks: &[&str], host: &str, to: Option<&str>) -> Result<()> {
    for disk in disks {
        let view: Value = cluster.json(&["disk", "show", disk])?;
        assert_eq!(json!([view["attached_to"], view["migrating_to"]]), json!([host, to]), "{disk}");
    }
    Ok(())
}

#[test]
fn failovers_at_once_spread_the_groups_and_part_none() -> Result<()> {
    let cluster = hosts(4).up()?;
    for group in ["a", "b", "c", "d"] {
        guest(&cluster, group, &words(&format!("{group}1 {group}2 {group}3")))?;
    }
    cluster.kill("h1")?;
    let runs = std::thread::scope(|scope| {
        let runs =
            [(); 3].map(|()| scope.spawn(|| cluster.json::<Value>(&words("host failover h1"))));
        runs.map(|run| run.join().expect("it does not panic"))
    });
    let mut places = BTreeSet::new();
    for run in runs {
        let disks = run?["disks"].as_array().cloned().context("no disks")?;
        assert_eq!(disks.len(), 12);
        for disk in disks {
            let name = disk["name"].as_str().context("no name")?;
            check_data(name, &disk)?;
            places.insert((name[..1].to_owned(), disk["host"].to_string()));
        }
    }
    assert_eq!(places.len(), 4, "{places:?}");
    assert!(BTreeSet::from_iter(places.iter().map(|it| &it.1)).len() > 1, "{places:?}");
    Ok(())
}

#[test]
fn a_failover_goes_to_the_host_that_is_named_unless_that_is_unfit() -> Result<()> {
    let cluster = hosts(4).up()?;
    cluster.run(&words("host evacuate h4"))?;
    guest(&cluster, "web", &["root", "data"])?;
    guest(&cluster, "", &["alone"])?;
    cluster.kill("h1")?;
    for (to, why) in [("h1", "failed over"), ("h4", "out of service"), ("h9", "no host h9")] {
        let refusal = cluster.refusal(&["host", "failover", "h1", "--to", to])?;
        assert!(refusal.contains(why), "{refusal}");
    }
    check_place(&cluster, &["root", "data", "alone"], "h1", None)?;
    cluster.run(&words("host failover h1 --to h3"))?;
    check_place(&cluster, &["root", "data", "alone"], "h3", None)
}

#[test]
fn a_group_stays_where_it_is_if_one_of_its_disks_cannot_move() -> Result<()> {
    let cluster = hosts(3).up()?;
    let mut clients = guest(&cluster, "web", &["root", "data"])?;
    let set_volume = |old: &'static str, new| {
        cluster.edit_entry("data", |it| it.spec.volume.uri = it.spec.volume.uri.replace(old, new))
    };
    set_volume("/data", "/missing")?;
    for line in [
        "host failover h1 --force",
        "host failover h1 --force --to h2",
        "disk attach root --host h2 --force",
        "disk migrate root --to h2 --timeout 15s",
    ] {
        let refusal = cluster.refusal(&words(line))?;
        assert!(refusal.contains("group"), "{line}: {refusal}");
        check_place(&cluster, &["root", "data"], "h1", None)?;
        clients[0].write(8192, &[1; 512])?;
    }
    set_volume("/missing", "/data")?;

    let moved: Value = cluster.json(&words("disk attach root --host h2 --force"))?;
    check_data("root", &moved)?;
    check_data("data", &moved["group"]["data"])?;
    assert!(clients.iter_mut().all(|old| old.write(0, &[1; 512]).is_err()));
    // A script that forces each disk in turn does not end what the first force has begun.
    assert_eq!(cluster.force_attach("data", "h2")?.nbd, moved["group"]["data"]["nbd"]);
    Ok(())
}

#[test]
fn a_force_that_takes_an_unplugged_disk_leaves_its_guest_the_others() -> Result<()> {
    let cluster = hosts(3).up()?;
    let mut root = guest(&cluster, "web", &["root"])?.remove(0);
    cluster.create_disk("spare", "16M")?;
    cluster.attach("spare", "h1")?;
    cluster.run(&words("disk set spare --group web"))?;
    cluster.migrate("spare", "h3")?;
    check_place(&cluster, &["root"], "h1", None)?;
    cluster.force_attach("spare", "h2")?;
    Ok(root.write(0, &[1; 512])?)
}

#[test]
fn a_group_migrates_as_one_even_after_etcd_has_been_rebuilt() -> Result<()> {
    let cluster = hosts(3).up()?;
    let both = ["root", "data"];
    guest(&cluster, "web", &["root", "data", "former"])?;
    cluster.run(&words("disk set former --group web-2"))?;
    cluster.kill("etcd")?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes"]))?;

    cluster.migrate("root", "h2")?;
    check_place(&cluster, &both, "h1", Some("h2"))?;
    cluster.run(&words("disk migrate data --abort"))?;
    check_place(&cluster, &both, "h1", None)?;

    let moved: Value = cluster.json(&words("disk migrate root --to h3"))?;
    Client::connect(moved["nbd"].as_str().context("no address")?, TIMEOUT)?
        .write(8192, &[1; 512])?;
    assert!(cluster.refusal(&words("disk migrate data --abort"))?.contains("moved to h3"));
    cluster.finish_migration("root")?;
    check_place(&cluster, &both, "h3", None)?;
    check_place(&cluster, &["former"], "h1", None)?;
    check_data("data", &moved["group"]["data"])
}

#[test]
fn a_migration_that_one_disk_refuses_is_called_off_for_the_others() -> Result<()> {
    let cluster = hosts(3).up()?;
    guest(&cluster, "", &["root", "data"])?;
    cluster.migrate("data", "h3")?;
    cluster.run(&words("disk set root data --group web"))?;
    assert!(cluster.refusal(&words("disk migrate root --to h2"))?.contains("migrating to h3"));
    check_place(&cluster, &["root"], "h1", None)?;
    check_place(&cluster, &["data"], "h1", Some("h3"))
}

#[test]
fn the_largest_group_fails_over_and_a_bad_one_changes_nothing() -> Result<()> {
    let cluster = hosts(3).flash_size("1G").up()?;
    let names = Vec::from_iter((0..65).map(|number| format!("d{number}")));
    for name in &names {
        cluster.create_disk(name, "1M")?;
        cluster.attach(name, "h1")?;
    }
    for (line, why) in [
        (format!("disk set {} --group all", names.join(" ")), "over 64 disks"),
        ("disk set d0 typo --group web".into(), "no disk typo"),
        ("disk set d0 --group a/b".into(), "no slash"),
        ("disk set d0 d1 --group web --serial one".into(), "only one disk"),
    ] {
        let refusal = cluster.refusal(&words(&line))?;
        assert!(refusal.contains(why), "{refusal}");
        assert!(cluster.json::<Value>(&words("disk show d0"))?["group"].is_null());
    }
    cluster.run(&words(&format!("disk set {} --group all", names[1..].join(" "))))?;
    cluster.kill("h1")?;
    cluster.run(&words("host failover h1 --to h2"))?;
    assert_eq!(cluster.run(&words("disk list --host h2 --quiet"))?.lines().count(), 65);
    Ok(())
}

/// Prepares the migration of `root` and `data` to h2, and returns a client of each there.
fn twin(cluster: &Cluster) -> Result<Vec<Client>> {
    clients_of(&cluster.json(&words("disk migrate root --to h2"))?)
}

fn clients_of(printed: &Value) -> Result<Vec<Client>> {
    let connect =
        |it: &Value| Ok(Client::connect(it["nbd"].as_str().context("no address")?, TIMEOUT)?);
    [printed, &printed["group"]["data"]].into_iter().map(connect).collect()
}

fn can_write(guest: &mut [Client]) -> Vec<bool> {
    guest.iter_mut().map(|it| it.write(8192, &[1; 512]).is_ok()).collect()
}

#[test]
fn a_force_on_its_own_host_ends_all_of_a_guests_disks_and_a_repeat_none() -> Result<()> {
    let cluster = hosts(3).up()?;
    let mut old = guest(&cluster, "web", &["root", "data"])?;
    let force = || cluster.json::<Value>(&words("disk attach root --host h1 --force"));
    let printed = force()?;
    assert_eq!(can_write(&mut old), [false; 2]);
    check_data("data", &printed["group"]["data"])?;
    assert_eq!(force()?, printed);
    cluster.stop("h1")?;
    cluster.start("h1")?;
    assert_eq!(force()?, printed);
    assert_eq!(can_write(&mut clients_of(&printed)?), [true; 2]);
    Ok(())
}

#[test]
fn a_force_at_the_source_calls_off_the_migration_of_every_disk() -> Result<()> {
    let cluster = hosts(3).up()?;
    let mut source = guest(&cluster, "web", &["root", "data"])?;
    let mut destination = twin(&cluster)?;
    for disk in ["root", "root", "data"] {
        cluster.force_attach(disk, "h1")?;
        check_place(&cluster, &["root", "data"], "h1", None)?;
    }
    assert_eq!(can_write(&mut destination), [false; 2]);
    assert_eq!(can_write(&mut source), [true; 2]);
    Ok(())
}

#[test]
fn a_group_that_has_half_arrived_is_taken_whole() -> Result<()> {
    for (line, host) in [
        ("host failover h2 --force --to h3", "h3"),
        ("disk attach root --force --host h1", "h1"),
        ("disk attach root --force --host h2", "h2"),
        ("disk attach data --force --host h3", "h3"),
    ] {
        let cluster = hosts(3).up()?;
        let mut old = guest(&cluster, "web", &["root", "data"])?;
        old.extend(twin(&cluster)?);
        old[2].write(8192, &[1; 512])?;
        assert!(cluster.refusal(&words("disk migrate root --abort"))?.contains("moved to h2"));
        assert!(cluster.refusal(&words("disk migrate root --to h3"))?.contains("migrating to h2"));
        cluster.run(&words(line))?;
        check_place(&cluster, &["root", "data"], host, None)?;
        assert_eq!(can_write(&mut old), [false; 4], "{line}");
    }
    Ok(())
}

#[test]
fn a_failover_leaves_a_guest_at_its_destination_although_that_is_out_of_service() -> Result<()> {
    let cluster = hosts(4).up()?;
    guest(&cluster, "web", &["root", "data"])?;
    let mut moved = twin(&cluster)?;
    cluster.refusal(&words("host evacuate h2"))?;
    moved[0].write(8192, &[1; 512])?;
    cluster.kill("h1")?;
    cluster.run(&words("host failover h1"))?;
    assert_eq!(can_write(&mut moved), [true; 2]);
    check_place(&cluster, &["root", "data"], "h2", None)
}

#[test]
fn a_group_stays_until_a_volume_that_has_gone_back_is_put_right() -> Result<()> {
    let cluster = hosts(3).up()?;
    guest(&cluster, "web", &["root", "data"])?;
    let volume = cluster.array_path("data");
    let old = std::fs::read(&volume)?;
    cluster.drain("data")?;
    let swap_in = |image: Vec<u8>| {
        cluster.kill_together(&["h1", "array"])?;
        let before = std::fs::read(&volume)?;
        std::fs::write(&volume, image)?;
        cluster.start("array").map(|()| before)
    };
    let new = swap_in(old)?;
    cluster.start("h1")?;
    wait_for("the roll-back to be on record", || {
        let mut is_noted = false;
        cluster.edit_entry("data", |it| is_noted = it.rolled_back_to.is_some())?;
        is_noted.then_some(()).context("not yet")
    })?;
    let force = words("disk attach root --host h2 --force");
    assert!(cluster.refusal(&force)?.contains("gone back in time"));
    check_place(&cluster, &["root", "data"], "h1", None)?;
    swap_in(new)?;
    check_data("data", &cluster.json::<Value>(&force)?["group"]["data"])
}

#[test]
fn a_failover_gives_no_disk_to_a_host_that_cannot_reach_the_array() -> Result<()> {
    let cluster = hosts(3).netns().up()?;
    let disks = ["a", "b", "c", "d"];
    guest(&cluster, "", &disks)?;
    cluster.cut(&["h2"], &["array"])?;
    cluster.kill("h1")?;
    wait_for("the fail-over", || cluster.run(&words("host failover h1")))?;
    check_place(&cluster, &disks, "h3", None)
}

#[test]
fn a_disk_that_migrated_earlier_is_not_half_of_its_groups_migration() -> Result<()> {
    let cluster = hosts(3).up()?;
    let mut root = guest(&cluster, "web", &["root"])?;
    guest(&cluster, "", &["spare"])?;
    cluster.migrate("spare", "h2")?;
    cluster.finish_migration("spare")?;
    cluster.run(&words("disk set spare --group web"))?;
    for line in [
        "disk migrate root --abort",
        "disk attach root --host h1 --force",
        "host failover h2 --force --to h3",
    ] {
        cluster.migrate("root", "h2")?;
        cluster.run(&words(line))?;
        assert_eq!(can_write(&mut root), [true], "{line}");
    }
    check_place(&cluster, &["spare"], "h3", None)
}

#[test]
fn a_failover_passes_over_a_destination_without_a_path_unless_the_guest_is_there() -> Result<()> {
    let cluster = hosts(3).netns().up()?;
    guest(&cluster, "web", &["root", "data"])?;
    let moved = twin(&cluster)?;
    cluster.cut(&["h2"], &["array"])?;
    cluster.kill("h1")?;
    let failover = words("host failover h1 --force --to h3");
    cluster.refusal(&failover)?;
    check_place(&cluster, &["root", "data"], "h1", Some("h2"))?;
    drop(moved);
    wait_for("the fail-over", || cluster.run(&failover))?;
    check_place(&cluster, &["root", "data"], "h3", None)
}

#[test]
fn forcing_each_disk_in_turn_keeps_the_new_address_of_an_unused_one() -> Result<()> {
    let cluster = hosts(3).up()?;
    let mut old = guest(&cluster, "web", &["root"])?;
    for disk in ["spare", "plugged"] {
        cluster.create_disk(disk, "16M")?;
        cluster.attach(disk, "h1")?;
        cluster.run(&["disk", "set", disk, "--group", "web"])?;
    }
    old.push(Client::connect(&cluster.force_attach("plugged", "h1")?.nbd, TIMEOUT)?);
    for printed in [cluster.force_attach("spare", "h1")?, cluster.force_attach("root", "h1")?] {
        Client::connect(&printed.nbd, TIMEOUT)?.write(0, &[1; 512])?;
    }
    assert_eq!(can_write(&mut old), [false; 2]);
    Ok(())
}
