//! Disks on RBD images.

use std::os::unix::fs::FileExt;
use std::sync::Barrier;
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use anyhow::{Result, ensure};
use tandem_cluster::harness::{Ceph, Cluster, TIMEOUT, wait_for, wait_until};
use tandem_guest::Client;

use crate::load::{Guest, longest_wait};

const DISK_BYTES: u64 = 64 << 20;

fn add(cluster: &Cluster, ceph: &Ceph, name: &str) -> Result<String> {
    cluster.run(&["disk", "add", name, "--volume", &ceph.create_image(name, DISK_BYTES)?])?;
    Ok(cluster.attach(name, "h1")?.nbd)
}

#[test]
fn disks_move_and_daemons_stop_without_the_blocklist() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().flash_size("128M").up()?);
    migrate_together(&cluster, &ceph, 2, &["h2"])?;
    // A source that is slow to let go may rightly be blocklisted, so only this part is certain.
    let before = ceph.blocklist()?;
    cluster.stop("h2")?;
    cluster.start("h2")?;
    cluster.drain("vm0")?;
    assert_eq!(ceph.blocklist()?, before);
    Ok(())
}

#[test]
#[ignore = "it times requests, and needs a quiet machine: run `make ceph`"]
fn ten_disks_migrate_at_once_with_no_wait_over_50_ms() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().up()?);
    let waits = migrate_together(&cluster, &ceph, 10, &["h2", "h3", "h1", "h2", "h3"])?;
    println!(
        "the longest wait in each round: {waits:.1?}; blocklisted: {}",
        ceph.blocklist()?.len()
    );
    assert!(waits.iter().all(|wait| *wait <= Duration::from_millis(50)));
    Ok(())
}

/// Moves busy disks to each of `hosts` in turn, all at the same moment. Most reads miss, the first
/// at the destination among them. Returns the longest wait of any request in each round.
fn migrate_together(
    cluster: &Cluster,
    ceph: &Ceph,
    disks: usize,
    hosts: &[&str],
) -> Result<Vec<Duration>> {
    const BUSY_FOR: Duration = Duration::from_millis(700);
    /// With each wait, about 400 requests a second for a disk.
    const THINK: Duration = Duration::from_millis(2);
    let names: Vec<_> = (0..disks).map(|n| format!("vm{n}")).collect();
    let connect = |name: &String| Guest::connect(&add(cluster, ceph, name)?, 0..DISK_BYTES);
    let (mut guests, mut waits) =
        (names.iter().map(connect).collect::<Result<Vec<_>>>()?, Vec::new());
    let work = |guest: &mut Guest| {
        let started = Instant::now();
        while started.elapsed() < BUSY_FOR {
            guest.step()?;
            thread::sleep(THINK);
        }
        anyhow::Ok(())
    };
    for (guest, name) in guests.iter_mut().zip(&names) {
        guest.write()?;
        cluster.drain(name)?;
    }
    for host in hosts {
        let prepare =
            |name: &String| Ok(Client::connect(&cluster.migrate(name, host)?.nbd, TIMEOUT)?);
        let (clients, start) =
            (names.iter().map(prepare).collect::<Result<Vec<_>>>()?, Barrier::new(disks));
        let move_guest = |guest: &mut Guest, destination| {
            guest.longest_wait = Duration::ZERO;
            let worked = work(guest);
            start.wait();
            guest.client = destination;
            worked.and(guest.write()).and_then(|()| guest.read()).and_then(|()| work(guest))
        };
        thread::scope(|scope| {
            let moves = guests.iter_mut().zip(clients);
            let threads: Vec<_> =
                moves.map(|(guest, to)| scope.spawn(|| move_guest(guest, to))).collect();
            threads.into_iter().try_for_each(|it| it.join().expect("no guest panics"))
        })?;
        waits.push(longest_wait(&guests));
    }
    for (guest, name) in guests.iter().zip(&names) {
        ensure!(
            cluster.show(name)?.owner.as_deref() == hosts.last().copied(),
            "{name} did not move"
        );
        cluster.drain(name)?;
        guest.check(&fs::read(ceph.export(name)?)?)?;
    }
    Ok(waits)
}

#[test]
fn an_owner_whose_writes_are_held_in_the_network_cannot_change_the_image_after_a_takeover()
-> Result<()> {
    let (ceph, cluster) =
        (Ceph::start()?, crate::cluster().flash_size("128M").set("hold", "1h").up()?);
    let write_all =
        |guest: &mut Client, fill| (0..16).try_for_each(|n| guest.write(n << 22, &[fill; 1 << 16]));
    let mut stale = Client::connect(&add(&cluster, &ceph, "vm")?, TIMEOUT)?;
    // This makes the objects. In the same place, the withdrawal of its samples would be held before any data.
    (0..16).try_for_each(|n| stale.write((n << 22) + (1 << 20), &[1; 1 << 16]))?;
    cluster.drain("vm")?;
    write_all(&mut stale, 2)?;
    let pid = cluster.process("h1")?.pid;
    let hold = ceph.hold(&ceph.ports_of(pid)?)?;
    let mut drain = cluster.command(&["disk", "drain", "vm"]).spawn()?;
    wait_until("destage", || hold.has_data())?;
    cluster.pause("h1")?;
    drain.kill().and_then(|()| drain.wait())?;

    write_all(&mut Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?, 3)?;
    cluster.drain("vm")?;
    let before = fs::read(ceph.export("vm")?)?;
    assert!(before.starts_with(&[3; 1 << 16]));
    drop(hold);
    cluster.resume("h1")?;
    assert!(stale.write(0, &[9; 512]).is_err());
    wait_until("the old owner's client to end", || {
        ceph.ports_of(pid).is_ok_and(|it| it.is_empty())
    })?;
    // The new owner may have raised its stamp.
    assert!(fs::read(ceph.export("vm")?)?.starts_with(&before[..DISK_BYTES as usize]));
    Ok(())
}

/// Only the journal's objects know the watermark that the write-throughs were made under.
#[test]
fn an_image_is_added_with_its_data_recovered_without_etcd_and_given_back() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().flash_size("128M").up()?);
    let data = cluster.dir().join("data");
    fs::write(&data, vec![7; 1 << 20])?;
    ceph.run(&format!("rbd import --no-progress {} vm", data.display()))?;
    let add = ["disk", "add", "vm", "--volume", &ceph.uri("vm")];
    assert!(
        cluster.refusal(&[&add[..], &["--size", "2M"]].concat())?.contains("has 1048576 bytes")
    );
    assert!(cluster.refusal(&[&add[..], &["--portal", "san"]].concat())?.contains("portals"));
    (0..2).try_for_each(|_| cluster.run(&add).map(drop))?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    assert!(guest.size_bytes() == 1 << 20 && guest.read(0, 1 << 20)? == [7; 1 << 20]);
    guest.write(0, &[1; 8192])?;
    cluster.kill_together(&["h2", "h3"])?;
    cluster.drain("vm")?;
    guest.write(0, &[2; 4096])?;

    cluster.kill_together(&["h1", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    ["etcd", "h2", "h3"].iter().try_for_each(|name| cluster.start(name))?;
    cluster.run(&["recover", "--yes", "--gone", "h1"])?;
    let expected = [[2; 4096], [1; 4096], [7; 4096]].concat();
    assert!(
        Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?.read(0, 12288)?
            == expected
    );
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    assert!(fs::read(ceph.export("vm")?)?.starts_with(&expected));

    cluster.run(&add)?;
    assert!(
        Client::connect(&cluster.attach("vm", "h3")?.nbd, TIMEOUT)?.read(0, 12288)? == expected
    );
    Ok(())
}

/// Only librbd knows what an image's objects may undergo. A write past it belies the object map,
/// and during `rbd migration execute` it gives snapshots the data of earlier ones.
#[test]
fn an_object_that_the_guest_does_not_write_is_left_as_its_snapshot_has_it() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().flash_size("128M").up()?);
    let mut guest = Client::connect(&add(&cluster, &ceph, "vm")?, TIMEOUT)?;
    guest.write(0, &[1; 4096])?;
    cluster.drain("vm")?;
    ceph.run("rbd snap create --no-progress vm@old")?;
    guest.write(DISK_BYTES / 2, &[2; 4096])?;
    cluster.drain("vm")?;
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;

    // It succeeds either way, and leaves its verdict in the image's flags.
    ceph.run("rbd object-map check --no-progress vm")?;
    let info = ceph.run("rbd info vm")?;
    assert!(info.contains("fast-diff") && !info.contains("invalid"), "{info}");
    Ok(())
}

fn tandem_objects(ceph: &Ceph) -> Result<Vec<String>> {
    let all = ceph.run("rados -p rbd ls")?;
    let is_a_disks = |it: &&str| it.starts_with("tandem_journal") || it.starts_with("tandem_fence");
    Ok(all.split_whitespace().filter(is_a_disks).map(Into::into).collect())
}

#[test]
fn a_removed_disks_journal_goes_at_once_and_its_fence_once_its_image_has() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("128M").up()?);
    let names = ["removed", "discarded", "deleted", "last"];
    let guests = names.map(|name| Ok(Client::connect(&add(&cluster, &ceph, name)?, TIMEOUT)?));
    // With its mirror late, a write commits in the journal.
    cluster.pause("h2")?;
    guests.into_iter().try_for_each(|guest: Result<Client>| {
        Ok::<_, anyhow::Error>(guest?.write(0, &[1; 4096])?)
    })?;
    cluster.resume("h2")?;
    names.into_iter().try_for_each(|name| cluster.force_detach(name))?;
    let count = |kind: &str| {
        anyhow::Ok(tandem_objects(&ceph)?.iter().filter(|it| it.contains(kind)).count())
    };
    assert_eq!((count(".00")?, count(".15")?, count("fence")?), (4, 4, 4));

    cluster.run(&["disk", "remove", "removed"])?;
    cluster.run(&["disk", "remove", "discarded", "--discard"])?;
    assert_eq!((count("journal")?, count("fence")?), (6, 4));
    let delete = |name| wait_for("the image to be closed", || ceph.run(&format!("rbd rm {name}")));
    delete("deleted")?;
    cluster.run(&["disk", "remove", "deleted", "--discard"])?;
    assert_eq!((count("journal")?, count("fence")?), (3, 3));

    delete("removed")?;
    ceph.run("rbd trash mv discarded")?;
    cluster.run(&["disk", "remove", "last"])?;
    assert_eq!((count("journal")?, count("fence")?), (0, 2));
    Ok(())
}

#[test]
fn a_discard_keeps_the_disk_until_ceph_can_delete_its_journal() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("128M").up()?);
    for name in ["vm", "kept", "poolless"] {
        Client::connect(&add(&cluster, &ceph, name)?, TIMEOUT)?.write(0, &[1; 4096])?;
        cluster.force_detach(name)?;
    }
    let journals =
        || anyhow::Ok(tandem_objects(&ceph)?.iter().filter(|it| it.ends_with(".15")).count());
    assert_eq!(journals()?, 3);

    let discard = ["disk", "remove", "vm", "--discard"];
    Ceph::OSDS.into_iter().try_for_each(|osd| ceph.set_paused(osd, true))?;
    let refusal = cluster.refusal(&[&discard[..], &["--timeout", "15s"]].concat())?;
    assert!(refusal.contains("--keep-fence"), "{refusal}");
    cluster.run(&["disk", "remove", "kept", "--discard", "--keep-fence"])?;
    Ceph::OSDS.into_iter().try_for_each(|osd| ceph.set_paused(osd, false))?;
    ceph.wait_for_osds()?;

    let aside = ceph.conf().with_extension("aside");
    fs::rename(ceph.conf(), &aside)?;
    let refusal = cluster.refusal(&discard)?;
    assert!(refusal.contains("--keep-fence"), "{refusal}");
    fs::rename(&aside, ceph.conf())?;
    cluster.run(&discard)?;
    assert_eq!(journals()?, 2);

    ceph.run("ceph config set mon mon_allow_pool_delete true")?;
    wait_for("the pool to go", || {
        ceph.run("ceph osd pool rm rbd rbd --yes-i-really-really-mean-it")
    })?;
    cluster.run(&["disk", "remove", "poolless", "--discard"]).map(drop)
}

#[test]
fn an_image_cannot_be_rolled_back_under_its_owner_even_if_that_has_not_written() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().flash_size("128M").up()?);
    let mut guest = Client::connect(&add(&cluster, &ceph, "vm")?, TIMEOUT)?;
    ceph.run("rbd snap create --no-progress vm@old")?;
    guest.write(0, &[1; 4096])?;
    cluster.drain("vm")?;
    assert!(ceph.run("rbd snap rollback --no-progress vm@old").is_err());
    let mut guest = Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert!(ceph.run("rbd snap rollback --no-progress vm@old").is_err());
    assert!(guest.read(0, 4096)? == [1; 4096]);

    cluster.force_detach("vm")?;
    wait_for("the lock to be let go", || ceph.run("rbd snap rollback --no-progress vm@old"))?;
    for verb in ["drain", "remove"] {
        assert!(cluster.refusal(&["disk", verb, "vm"])?.contains("gone back in time"), "{verb}");
    }
    Ok(())
}

#[test]
fn the_roll_back_of_an_image_with_room_past_its_disk_stops_that_disk() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().flash_size("128M").up()?);
    let uri = ceph.create_image("vm", 9 << 20)?;
    cluster.run(&["disk", "add", "vm", "--volume", &uri, "--size", "8M"])?;
    let socket = cluster.attach("vm", "h1")?.nbd;
    // The stamp moves out of the disk's way.
    cluster.run(&["disk", "resize", "vm", "--size", "16M"])?;
    let mut guest = Client::connect(&socket, TIMEOUT)?;
    assert!(guest.read(0, 16 << 20)? == vec![0; 16 << 20]);
    guest.write(0, &[1; 4096])?;
    cluster.drain("vm")?;
    ceph.run("rbd snap create --no-progress vm@old")?;
    guest.write(0, &[2; 4096])?;
    cluster.force_detach("vm")?;
    wait_for("the roll-back", || ceph.run("rbd snap rollback --no-progress vm@old"))?;

    let attach = ["disk", "attach", "vm", "--host", "h2"];
    assert!(cluster.refusal(&attach)?.contains("gone back in time"));
    cluster.run(&[&attach[..], &["--accept-restore"]].concat())?;
    let mut guest = Client::connect(&cluster.force_attach("vm", "h3")?.nbd, TIMEOUT)?;
    assert!(guest.read(0, 4096)? == [1; 4096]);

    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    let image = fs::read(ceph.export("vm")?)?;
    assert!(image.len() == (17 << 20) + 4096 && image[4096..].iter().all(|byte| *byte == 0));
    ceph.run("rbd object-map check --no-progress vm")?;
    assert!(!ceph.run("rbd info vm")?.contains("invalid"));
    Ok(())
}

/// No sample shows this roll-back, which undoes only the later part of a write.
#[test]
fn an_idle_disk_gets_its_stamp_at_the_commit_and_stops_after_a_roll_back() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("64M").up()?);
    cluster.start_again_uncommitted()?;
    let mut guest = Client::connect(&add(&cluster, &ceph, "vm")?, TIMEOUT)?;
    guest.write(0, &[1; 8192])?;
    cluster.drain("vm")?;
    ceph.run("rbd snap create --no-progress vm@old")?;
    guest.write(0, &[[1; 4096], [2; 4096]].concat())?;
    cluster.drain("vm")?;
    assert_eq!(ceph.export("vm")?.metadata()?.len(), DISK_BYTES);

    cluster.run(&["upgrade", "commit"])?;
    wait_until("the stamp's record", || {
        tandem_objects(&ceph).is_ok_and(|all| all.iter().any(|it| it.ends_with(".16")))
    })?;
    cluster.kill_together(&["h1", "h2"])?;
    wait_for("the roll-back", || ceph.run("rbd snap rollback --no-progress vm@old"))?;
    ["h1", "h2"].into_iter().try_for_each(|host| cluster.start(host))?;
    let refusal = cluster.refusal(&["disk", "attach", "vm", "--host", "h1"])?;
    assert!(refusal.contains("gone back in time"), "{refusal}");
    Ok(())
}

#[test]
fn a_roll_back_to_before_a_resize_stops_its_disk_although_the_snapshot_is_deleted() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("64M").up()?);
    let socket = add(&cluster, &ceph, "vm")?;
    Client::connect(&socket, TIMEOUT)?.write(0, &[1; 8192])?;
    cluster.drain("vm")?;
    ceph.run("rbd snap create --no-progress vm@old")?;
    cluster.run(&["disk", "resize", "vm", "--size", "128M"])?;
    // No sample shows the loss of this.
    Client::connect(&socket, TIMEOUT)?.write(0, &[[1; 4096], [2; 4096]].concat())?;
    cluster.force_detach("vm")?;
    wait_for("the roll-back", || ceph.run("rbd snap rollback --no-progress vm@old"))?;
    ceph.run("rbd snap rm --no-progress vm@old")?;

    cluster.run(&["disk", "resize", "vm", "--size", "128M"])?;
    let refusal = cluster.refusal(&["disk", "attach", "vm", "--host", "h2"])?;
    assert!(refusal.contains("gone back in time"), "{refusal}");
    Ok(())
}

#[test]
fn a_removal_takes_back_the_room_for_the_stamp_unless_that_has_other_data() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("64M").up()?);
    for name in ["plain", "grown"] {
        cluster.run(&["disk", "add", name, "--volume", &ceph.create_image(name, 8 << 20)?])?;
        if name == "grown" {
            ceph.run("rbd resize --no-progress grown --size 12M")?;
            ceph.run("rbd bench --io-type write --io-size 4M --io-total 12M --io-threads 1 grown")?;
        }
        let before = fs::read(ceph.export(name)?)?;
        let mut guest = Client::connect(&cluster.attach(name, "h1")?.nbd, TIMEOUT)?;
        ceph.run(&format!("rbd snap create --no-progress {name}@old"))?;
        guest.write(0, &before[..4096])?;
        cluster.force_detach(name)?;
        assert!(ceph.export(name)?.metadata()?.len() > before.len() as u64);

        cluster.run(&["disk", "remove", name])?;
        let after = fs::read(ceph.export(name)?)?;
        let rest = after.strip_prefix(&before[..]).expect("the image has its data");
        assert!(rest.iter().all(|byte| *byte == 0) && rest.is_empty() == (name == "plain"));
        ceph.run(&format!("rbd object-map check --no-progress {name}"))?;
        assert!(!ceph.run(&format!("rbd info {name}"))?.contains("invalid"));
    }
    Ok(())
}

#[test]
fn a_removal_during_a_flatten_does_not_call_its_image_plain() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("64M").up()?);
    ceph.create_image("parent", DISK_BYTES)?;
    for step in ["snap create parent@s", "snap protect parent@s", "clone parent@s vm"] {
        ceph.run(&format!("rbd {step}"))?;
    }
    cluster.run(&["disk", "add", "vm", "--volume", &ceph.uri("vm")])?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    cluster.force_detach("vm")?;
    wait_until("a free lock", || matches!(ceph.lock_holder("vm"), Ok(None)))?;
    let (mut flatten, mut report) = ceph.begin_stalled(&["flatten", "vm"], "vm")?;

    let answer = cluster.run(&["disk", "remove", "vm"])?;
    io::copy(&mut report, &mut io::sink())?;
    assert!(flatten.wait()?.success());
    let advice = answer.split('`').nth(1).unwrap_or_else(|| panic!("no advice: {answer}"));
    ceph.run(&advice.replace("POOL/IMAGE", "vm"))?;
    assert_eq!(ceph.export("vm")?.metadata()?.len(), DISK_BYTES);
    Ok(())
}

#[test]
fn no_command_calls_an_image_complete_that_is_smaller_than_its_disk() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("64M").up()?);
    cluster.run(&["disk", "add", "vm", "--volume", &ceph.create_image("vm", 16 << 20)?])?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(12 << 20, &[1; 4096])?;
    cluster.force_detach("vm")?;
    wait_for("a shrink", || ceph.run("rbd resize vm --size 8M --allow-shrink"))?;
    for verb in ["drain", "detach", "remove"] {
        let refusal = cluster.refusal(&["disk", verb, "vm"])?;
        assert!(refusal.contains("`tandem disk resize vm --size 16777216`"), "{verb}: {refusal}");
    }
    cluster.run(&["disk", "resize", "vm", "--size", "16777216"])?;
    cluster.run(&["disk", "remove", "vm"]).map(drop)
}

#[test]
fn an_earlier_disks_stamp_neither_stops_the_next_nor_leaves_its_image_larger() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().flash_size("128M").up()?);
    let uri = ceph.create_image("vm", 9 << 20)?;
    for name in ["with-stamp", "without"] {
        let add = ["disk", "add", name, "--volume", &uri, "--size", "8M", "--accept-loss"];
        wait_for("the image to be closed", || cluster.run(&add))?;
        Client::connect(&cluster.attach(name, "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
        cluster.force_detach(name)?;
        if name == "with-stamp" {
            cluster.run(&["disk", "remove", name, "--keep-fence"])?;
            wait_for("a shrink", || ceph.run("rbd resize vm --size 8M --allow-shrink"))?;
        }
    }
    cluster.run(&["disk", "remove", "without"])?;
    assert_eq!(fs::read(ceph.export("vm")?)?.len(), 8 << 20);
    Ok(())
}

#[test]
fn no_size_is_accepted_that_leaves_an_images_data_past_the_disk() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().flash_size("128M").up()?);
    let uri = ceph.create_image("vm", 8 << 20)?;
    ceph.run("rbd bench --io-type write --io-size 4M --io-total 8M --io-threads 1 vm")?;
    let refusal = cluster.refusal(&["disk", "add", "vm", "--volume", &uri, "--size", "7M"])?;
    assert!(refusal.contains("would cut that short"), "{refusal}");
    Ok(())
}

#[test]
fn data_past_the_disk_is_found_far_from_the_end_of_an_image_that_begins_with_zeros() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("64M").up()?);
    for (name, offset) in [("under-the-stamp", 8 << 20), ("further-on", 150 << 20)] {
        let path = cluster.dir().join(name);
        let file = fs::File::create(&path)?;
        file.set_len(300 << 20).and_then(|()| file.write_all_at(b"data", offset))?;
        ceph.run(&format!("rbd import --no-progress {} {name}", path.display()))?;
        let refusal =
            cluster.refusal(&["disk", "add", name, "--volume", &ceph.uri(name), "--size", "8M"])?;
        assert!(refusal.contains("would cut that short"), "{refusal}");
    }
    Ok(())
}

#[test]
fn an_image_without_an_exclusive_lock_gets_no_new_disk_but_its_old_one_goes_on() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("128M").up()?);
    ceph.run("rbd create vm --size 9M --image-feature layering")?;
    let add = ["disk", "add", "vm", "--volume", &ceph.uri("vm")];
    for size in [&[][..], &["--size", "8M"]] {
        assert!(cluster.refusal(&[&add, size].concat())?.contains("rbd feature enable"));
    }
    ceph.run("rbd feature enable vm exclusive-lock")?;
    cluster.run(&add)?;

    // As release 0.3.0 can have left it.
    ceph.run("rbd feature disable vm exclusive-lock")?;
    cluster.run(&add)?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    cluster.force_detach("vm")?;
    let other = crate::cluster().hosts(2).flash_size("128M").up()?;
    wait_for("the image to be closed", || other.run(&[&add[..], &["--recover"]].concat()))?;
    other.run(&["recover", "--yes", "--accept-loss", "vm"])?;
    other.run(&["disk", "attach", "vm", "--host", "h1", "--force", "--accept-loss"])?;
    assert!(Client::connect(&other.attach("vm", "h1")?.nbd, TIMEOUT)?.read(0, 4096)? == [1; 4096]);
    Ok(())
}

fn fill_pool(ceph: &Ceph) -> Result<()> {
    for ratio in ["nearfull", "backfillfull", "full"] {
        ceph.run(&format!("ceph osd set-{ratio}-ratio 0.0001"))?;
    }
    wait_until("the pool to be full", || {
        ceph.run("ceph osd dump").is_ok_and(|map| map.contains("exists,full"))
    })
}

#[test]
fn a_disk_that_has_never_been_opened_is_removed_on_a_full_pool() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("64M").up()?);
    cluster.run(&["disk", "add", "vm", "--volume", &ceph.create_image("vm", DISK_BYTES)?])?;
    ceph.set_full(true)?;
    cluster.run(&["disk", "remove", "vm"]).map(drop)
}

#[test]
fn a_removal_on_a_full_pool_says_how_to_cut_off_the_room_for_the_stamp() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().hosts(2).flash_size("64M").up()?);
    for image in ["plain", "parent"] {
        ceph.create_image(image, 8 << 20)?;
    }
    for step in ["snap create parent@s", "snap protect parent@s", "clone parent@s clone"] {
        ceph.run(&format!("rbd {step}"))?;
    }
    let names = ["plain", "clone"];
    for name in names {
        cluster.run(&["disk", "add", name, "--volume", &ceph.uri(name)])?;
        Client::connect(&cluster.attach(name, "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
        cluster.force_detach(name)?;
    }
    ceph.set_full(true)?;
    let answers = names.map(|name| cluster.run(&["disk", "remove", name]));
    ceph.set_full(false)?;
    for (name, answer) in names.into_iter().zip(answers) {
        let answer = answer?;
        let advice = answer.split('`').nth(1).unwrap_or_else(|| panic!("no advice: {answer}"));
        ceph.run(&advice.replace("POOL/IMAGE", name))?;
        let image = fs::read(ceph.export(name)?)?;
        assert!(image.len() == 8 << 20 && image.starts_with(&[1; 4096]), "{name}");
    }
    Ok(())
}

#[test]
fn a_clone_that_fails_over_on_a_full_pool_drains_once_there_is_room() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().flash_size("128M").up()?);
    ceph.create_image("parent", DISK_BYTES)?;
    for step in ["snap create parent@s", "snap protect parent@s", "clone parent@s vm"] {
        ceph.run(&format!("rbd {step}"))?;
    }
    cluster.run(&["disk", "add", "vm", "--volume", &ceph.uri("vm")])?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    guest.write(0, &[1; 4096])?;
    cluster.drain("vm")?;
    ceph.set_full(true)?;

    cluster.kill("h1")?;
    let mut guest = Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert!(guest.read(0, 4096)? == [1; 4096]);
    guest.write(8 << 20, &[2; 4096])?;
    ceph.set_full(false)?;
    cluster.drain("vm")?;
    assert!(fs::read(ceph.export("vm")?)?[8 << 20..].starts_with(&[2; 4096]));
    Ok(())
}

/// An image with `journaling` takes no write at all then, not even that of its stamp.
#[test]
fn a_disk_with_a_stamp_in_its_image_fails_over_and_another_is_removed_on_a_full_pool() -> Result<()>
{
    let (ceph, cluster) = (Ceph::start()?, crate::cluster().flash_size("128M").up()?);
    for name in ["vm", "removed"] {
        ceph.run(&format!(
            "rbd create {name} --size 9M --image-feature exclusive-lock,journaling"
        ))?;
        cluster.run(&["disk", "add", name, "--volume", &ceph.uri(name), "--size", "8M"])?;
        Client::connect(&cluster.attach(name, "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
        cluster.drain(name)?;
    }
    cluster.force_detach("removed")?;
    let journals =
        || anyhow::Ok(tandem_objects(&ceph)?.iter().filter(|it| it.ends_with(".15")).count());
    assert_eq!(journals()?, 2);
    fill_pool(&ceph)?;

    cluster.kill("h1")?;
    let mut guest = Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert!(guest.read(0, 4096)? == [1; 4096]);
    cluster.run(&["disk", "remove", "removed"])?;
    assert_eq!(journals()?, 1);
    Ok(())
}

#[test]
fn a_roll_back_to_just_before_a_write_through_stops_a_disk_with_a_stamp_in_its_image() -> Result<()>
{
    let ceph = Ceph::start()?;
    let cluster = crate::cluster().hosts(2).flash_size("128M").set("stamp_interval", "1h").up()?;
    let uri = ceph.create_image("vm", 9 << 20)?;
    cluster.run(&[
        "disk",
        "add",
        "vm",
        "--volume",
        &uri,
        "--size",
        "8M",
        "--policy",
        "write-through",
    ])?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    guest.write(0, &[1; 4096])?;
    cluster.drain("vm")?;
    ceph.run("rbd snap create --no-progress vm@old")?;
    guest.write(0, &[2; 4096])?;
    cluster.kill_together(&["h1", "h2"])?;
    wait_for("the roll-back", || ceph.run("rbd snap rollback --no-progress vm@old"))?;

    ["h1", "h2"].into_iter().try_for_each(|host| cluster.start(host))?;
    let refusal = cluster.refusal(&["disk", "attach", "vm", "--host", "h1"])?;
    assert!(refusal.contains("gone back in time"), "{refusal}");
    Ok(())
}
