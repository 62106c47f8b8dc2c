//! Disks on real iSCSI targets.

use std::fs::{self, OpenOptions};
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::process::Command;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;

use anyhow::Result;
use rustix::fs::{SeekFrom, seek};
use tandem_cluster::harness::{Cluster, San, TIMEOUT, Valve, run_tool, wait_for, wait_until};
use tandem_guest::{Client, Stamp};
use tandem_protocol::DiskSpec;

const DISK_BYTES: usize = 16 << 20;
const LUN_BYTES: u64 = 96 << 20;
const PIECE_BYTES: usize = 1 << 20;
const TRIAL: &[u8] = b"TNDMTRY1";
const WITHOUT_ABORT: &str = "--allow-preempt-without-abort";

fn cluster() -> Result<Cluster> {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("128M").up()
}

fn add<'a>(uri: &'a str, flags: &[&'a str]) -> Vec<&'a str> {
    [&["disk", "add", "vm", "--size", "16M", "--volume", uri], flags].concat()
}

fn image(version: u64) -> Vec<u8> {
    Stamp { run: 1, disk: 0, sector: 0, version }.sectors(DISK_BYTES / 512)
}

fn write_image(guest: &mut Client, version: u64) -> Result<()> {
    for (n, piece) in image(version).chunks(PIECE_BYTES).enumerate() {
        guest.write((n * PIECE_BYTES) as u64, piece)?;
    }
    Ok(())
}

fn reads_as(guest: &mut Client, version: u64) -> Result<bool> {
    Ok(guest.read(0, DISK_BYTES as u32)? == image(version))
}

fn lun_holds(san: &San, version: u64) -> Result<bool> {
    Ok(fs::read(san.lun_path())?.starts_with(&image(version)))
}

fn fail_over_migrate_and_drain(mut san: San, flags: &[&str]) -> Result<()> {
    OpenOptions::new().write(true).open(san.lun_path())?.write_all_at(&image(1), 0)?;
    let cluster = cluster()?;
    cluster.run(&add(&san.uri(), flags))?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    assert!(reads_as(&mut guest, 1)?);
    write_image(&mut guest, 2)?;

    cluster.kill("h1")?;
    let mut guest = Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert!(reads_as(&mut guest, 2)?);
    cluster.start("h1")?;
    write_image(&mut guest, 3)?;

    let mut moved = Client::connect(&cluster.migrate("vm", "h3")?.nbd, TIMEOUT)?;
    cluster.finish_migration("vm")?;
    assert!(reads_as(&mut moved, 3)?);
    assert!(guest.write(0, &[0; 512]).is_err());
    cluster.drain("vm")?;
    assert!(lun_holds(&san, 3)?);

    write_image(&mut moved, 4)?;
    san.restart()?;
    cluster.drain("vm")?;
    assert!(lun_holds(&san, 4)?);

    let mut shown = cluster.status()?.to_string() + &cluster.run(&["disk", "show", "vm"])?;
    for host in cluster.hosts() {
        shown += &cluster.log(&host)?;
    }
    assert!(!shown.contains(San::PASSWORD));
    Ok(())
}

#[test]
fn fail_over_migration_and_drain_work_on_tgt() -> Result<()> {
    fail_over_migrate_and_drain(San::tgt(LUN_BYTES)?, &[WITHOUT_ABORT])
}

#[test]
fn fail_over_migration_and_drain_work_on_lio() -> Result<()> {
    fail_over_migrate_and_drain(San::lio(LUN_BYTES)?, &[])
}

#[test]
fn the_epochs_of_a_luns_next_disk_start_above_those_of_the_last_whatever_its_size() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, cluster()?);
    let uri = san.uri();
    cluster.run(&add(&uri, &[WITHOUT_ABORT]))?;
    for host in ["h1", "h2", "h3"] {
        cluster.force_attach("vm", host)?;
    }
    let last = cluster.show("vm")?.epoch;
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    cluster.run(&[
        "disk",
        "add",
        "vm",
        "--size",
        "24M",
        "--volume",
        &uri,
        WITHOUT_ABORT,
        "--force",
    ])?;
    cluster.attach("vm", "h1")?;
    assert!(cluster.show("vm")?.epoch > last);
    Ok(())
}

#[test]
fn an_owner_paused_in_mid_destage_cannot_change_the_lun_after_a_takeover() -> Result<()> {
    pause_in_mid_destage_and_take_over(false)
}

#[test]
fn an_owner_paused_in_mid_destage_on_one_path_cannot_change_the_lun_after_a_takeover_on_the_other()
-> Result<()> {
    pause_in_mid_destage_and_take_over(true)
}

fn pause_in_mid_destage_and_take_over(has_second_path: bool) -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("128M");
    let (san, cluster) = (San::lio(LUN_BYTES)?, builder.set("hold", "1h").up()?);
    let valve = Valve::new(san.portal())?;
    let second_path = ["--portal", &san.second_portal().to_string()];
    cluster.run(&add(
        &san.uri_at(valve.address()),
        if has_second_path { &second_path } else { &[] },
    ))?;
    let mut stale = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    write_image(&mut stale, 1)?;
    // Only destage sends this much, so the valve shuts on its writes, and keeps them on their way for
    // as long as the owner is paused.
    valve.allow(PIECE_BYTES);
    let mut drain = cluster.command(&["disk", "drain", "vm"]).spawn()?;
    wait_until("destage", || valve.is_holding())?;
    cluster.pause("h1")?;
    drain.kill().and_then(|()| drain.wait())?;
    if !has_second_path {
        valve.spare_new_connections();
    }

    let mut guest = Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert!(reads_as(&mut guest, 1)?);
    write_image(&mut guest, 2)?;
    drop(guest);
    cluster.detach("vm")?;
    assert!(lun_holds(&san, 2)?);
    let before = fs::read(san.lun_path())?;

    valve.allow(usize::MAX);
    cluster.resume("h1")?;
    assert!(stale.write(0, &[9; 512]).is_err());
    wait_until("the old owner's session to end", || valve.is_drained())?;
    assert!(fs::read(san.lun_path())? == before);
    Ok(())
}

#[test]
fn a_target_without_abort_needs_the_flag_and_the_risk_is_told() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, cluster()?);
    let uri = san.uri();
    let refusal = cluster.refusal(&add(&uri, &[]))?;
    assert!(refusal.contains("PREEMPT AND ABORT") && refusal.contains(WITHOUT_ABORT));
    assert!(!refusal.contains(San::PASSWORD));

    let added = cluster.command(&add(&uri, &[WITHOUT_ABORT])).output()?;
    assert!(added.status.success());
    assert!(String::from_utf8(added.stderr)?.contains("may still land"));
    cluster.run(&add(&uri, &[WITHOUT_ABORT]))?;
    Ok(())
}

#[test]
fn a_removed_disks_lun_is_free_to_be_added_again() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, cluster()?);
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[7; 4096])?;
    cluster.detach("vm")?;
    let uri = san.uri();
    let again = ["disk", "add", "other", "--size", "16M", "--volume", &uri, WITHOUT_ABORT];
    assert!(cluster.refusal(&again)?.contains("another Tandem disk"));

    cluster.run(&["disk", "remove", "vm"])?;
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    let mut guest = Client::connect(&cluster.attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert_eq!(guest.read(0, 4096)?, [7; 4096]);
    Ok(())
}

#[test]
fn a_forgotten_disks_lun_stays_reserved_until_its_journal_is_found() -> Result<()> {
    let san = San::tgt(2 * LUN_BYTES)?;
    let uri = san.uri();
    let lost = cluster()?;
    lost.run(&add(&uri, &[WITHOUT_ABORT]))?;
    Client::connect(&lost.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[7; 4096])?;
    lost.drain("vm")?;
    let other_name = ["disk", "add", "other", "--size", "16M", "--volume", &uri, "--recover"];
    assert!(lost.refusal(&other_name)?.contains("belongs to disk vm"));
    lost.kill_together(&["h1", "h2", "h3"])?;

    let cluster = cluster()?;
    let too_large = ["disk", "add", "vm", "--size", "100M", "--volume", &uri, WITHOUT_ABORT];
    let refusal = cluster.refusal(&[&too_large[..], &["--recover"]].concat())?;
    assert!(refusal.contains("no journal at this --size"), "{refusal}");
    assert!(cluster.refusal(&other_name)?.contains("add it as vm"));
    assert!(cluster.refusal(&too_large)?.contains("another Tandem disk"));

    cluster.run(&add(&uri, &[WITHOUT_ABORT, "--recover"]))?;
    cluster.run(&["recover", "--yes", "--accept-loss", "vm"])?;
    cluster.run(&["disk", "attach", "vm", "--host", "h1", "--accept-loss"])?;
    assert_eq!(Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.read(0, 512)?, [7; 512]);
    Ok(())
}

#[test]
fn a_forgotten_disk_is_noticed_at_another_size_although_its_reservation_is_gone() -> Result<()> {
    let mut san = San::tgt(2 * LUN_BYTES)?;
    let uri = san.uri();
    let lost = cluster()?;
    lost.run(&add(&uri, &[WITHOUT_ABORT]))?;
    Client::connect(&lost.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[7; 4096])?;
    lost.kill_together(&["h1", "h2", "h3"])?;
    san.restart()?;

    let cluster = cluster()?;
    let at = |size| ["disk", "add", "vm", "--size", size, "--volume", &uri, WITHOUT_ABORT];
    for size in ["100M", "8M"] {
        let refusal = cluster.refusal(&at(size))?;
        assert!(refusal.contains("no journal at this --size"), "{size}: {refusal}");
    }
    cluster.run(&[&at("100M")[..], &["--accept-loss"]].concat()).map(drop)
}

#[test]
fn a_forgotten_disk_of_an_odd_size_is_noticed_and_brought_back() -> Result<()> {
    // The journal ends at a round size's place, and at a multiple of 32 MiB. The last disk has grown.
    for (first, size) in [(None, (16 << 20) + 512), (Some("16M"), (2100u64 << 20) + 512)] {
        let (mut san, lost, size) = (San::tgt(3200 << 20)?, cluster()?, size.to_string());
        let uri = san.uri();
        let at = |size| ["disk", "add", "vm", "--size", size, "--volume", &uri, WITHOUT_ABORT];
        lost.run(&at(first.unwrap_or(&size)))?;
        lost.run(&["disk", "resize", "vm", "--size", &size])?;
        Client::connect(&lost.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[7; 4096])?;
        lost.drain("vm")?;
        lost.kill_together(&["h1", "h2", "h3"])?;
        san.restart()?;

        let cluster = cluster()?;
        let refusal = cluster.refusal(&at("3G"))?;
        assert!(refusal.contains("no journal at this --size"), "{size}: {refusal}");
        let added: serde_json::Value = cluster.json(&[&at(&size)[..], &["--recover"]].concat())?;
        assert_eq!(added["size"].to_string(), size);
    }
    Ok(())
}

#[test]
fn a_disk_grows_by_a_little_and_is_brought_back_at_that_size() -> Result<()> {
    let (mut san, lost) = (San::tgt(LUN_BYTES)?, cluster()?);
    let (uri, size) = (san.uri(), ((16u64 << 20) + (68 << 10)).to_string());
    let at = |size| ["disk", "add", "vm", "--size", size, "--volume", &uri, WITHOUT_ABORT];
    lost.run(&at("16M"))?;
    lost.run(&["disk", "resize", "vm", "--size", &size])?;
    Client::connect(&lost.attach("vm", "h1")?.nbd, TIMEOUT)?.write(16 << 20, &[7; 4096])?;
    lost.kill_together(&["h1", "h2", "h3"])?;
    san.restart()?;

    let added: serde_json::Value = cluster()?.json(&[&at(&size)[..], &["--recover"]].concat())?;
    assert_eq!(added["size"].to_string(), size);
    Ok(())
}

/// As an owner in epoch 7 would.
fn leave_a_copy_of_a_fence(san: &San, offset: u64) -> Result<()> {
    let mut mark = [*b"TNDMFNC1", 0x5400_0007_0000_0001u64.to_be_bytes()].concat();
    mark.extend(tandem_log::checksum(&mark).to_be_bytes());
    Ok(OpenOptions::new().write(true).open(san.lun_path())?.write_all_at(&mark, offset)?)
}

/// Gives a disk that has never been attached the layout of version 0.2.0, which had no first superblock.
fn lay_out_as_0_2(cluster: &Cluster, san: &San) -> Result<()> {
    let mut superblock = 0;
    cluster.edit_entry("vm", |entry| {
        let (spec, end) =
            (&mut entry.spec, |spec: &DiskSpec| format!("mark={}", spec.journal_end() / 512));
        superblock = spec.journal_end() - (64 << 10);
        let old_end = end(spec);
        spec.volume.journal_bytes = 64 << 20;
        spec.volume.uri = spec.volume.uri.replace(&old_end, &end(spec));
        entry.stamp = Default::default();
    })?;
    Ok(OpenOptions::new()
        .write(true)
        .open(san.lun_path())?
        .write_all_at(&[0; 64 << 10], superblock)?)
}

#[test]
fn a_forgotten_disk_that_grew_by_a_little_is_noticed_at_a_near_size_or_if_it_fills_its_lun()
-> Result<()> {
    for (first_mib, tries) in [(16u64, &["16M", "100M"][..]), (500, &["16M"])] {
        let (mut san, lost) = (San::tgt(600 << 20)?, cluster()?);
        // Only a disk that 0.2.0 laid out moves its journal's end by so little.
        let first = (first_mib << 20) + 512;
        let (first, size) = (first.to_string(), (first + (68 << 10)).to_string());
        let uri = san.uri();
        let at = |size| ["disk", "add", "vm", "--size", size, "--volume", &uri, WITHOUT_ABORT];
        lost.run(&at(&first))?;
        lay_out_as_0_2(&lost, &san)?;
        lost.run(&["disk", "resize", "vm", "--size", &size])?;
        Client::connect(&lost.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[7; 4096])?;
        lost.kill_together(&["h1", "h2", "h3"])?;
        san.restart()?;

        let cluster = cluster()?;
        for wrong in tries {
            let refusal = cluster.refusal(&[&at(wrong)[..], &["--force"]].concat())?;
            assert!(refusal.contains("no journal at this --size"), "{size} at {wrong}: {refusal}");
        }
    }
    Ok(())
}

#[test]
fn a_forgotten_fence_in_any_sector_is_noticed_near_the_size_that_its_luns_contents_state()
-> Result<()> {
    let (san, cluster) = (San::tgt(600 << 20)?, cluster()?);
    run_tool(Command::new("mkfs.ext4").arg("-qF").arg(san.lun_path()).arg("16452k"))?;
    leave_a_copy_of_a_fence(&san, (16452 << 10) + (64 << 20))?;
    let add = ["disk", "add", "vm", "--size", "400M", "--volume", &san.uri(), WITHOUT_ABORT];
    let refusal = cluster.refusal(&add)?;
    assert!(refusal.contains("no journal at this --size"), "{refusal}");
    Ok(())
}

#[test]
fn a_disk_that_grew_into_its_journal_is_noticed_at_any_size_and_comes_back_at_its_own() -> Result<()>
{
    let first = 16u64 << 20;
    let (mut san, lost) = (San::tgt(600 << 20)?, cluster()?);
    let (uri, sizes) = (san.uri(), [68 << 10, 136 << 10].map(|more| first + more));
    let at = |size| ["disk", "add", "vm", "--size", size, "--volume", &uri, WITHOUT_ABORT];
    let (first, last) = (first.to_string(), sizes[1].to_string());
    lost.run(&at(&first))?;
    let socket = lost.attach("vm", "h1")?.nbd;
    for size in sizes {
        lost.run(&["disk", "resize", "vm", "--size", &size.to_string()])?;
        let mut guest = Client::connect(&socket, TIMEOUT)?;
        assert_eq!(guest.read(size - (68 << 10), 68 << 10)?, [0; 68 << 10]);
        guest.write(size - 4096, &[7; 4096])?;
    }
    lost.run(&["disk", "drain", "vm"])?;
    lost.kill_together(&["h1", "h2", "h3"])?;
    san.restart()?;

    let cluster = cluster()?;
    let refusal = cluster.refusal(&[&at("400M")[..], &["--force"]].concat())?;
    assert!(refusal.contains("no journal at this --size"), "{refusal}");
    let refusal = cluster.refusal(&[&at(&first)[..], &["--recover"]].concat())?;
    assert!(refusal.contains(&format!("a disk of {last} bytes")), "{refusal}");
    let added: serde_json::Value = cluster.json(&[&at(&last)[..], &["--recover"]].concat())?;
    assert_eq!(added["size"].to_string(), last);
    Ok(())
}

#[test]
fn a_disk_that_fills_its_lun_is_brought_back_even_if_the_lun_has_grown_since() -> Result<()> {
    const MIB: u64 = 1 << 20;
    // The second comes to fill it by a small resize.
    for (more, later_bytes) in [(0, 200 * MIB), (MIB / 2, 80 * MIB + MIB / 2)] {
        let (mut san, lost) = (San::tgt(80 * MIB + more)?, cluster()?);
        let (uri, size) = (san.uri(), (16 * MIB + more).to_string());
        let at = |size| ["disk", "add", "vm", "--size", size, "--volume", &uri, WITHOUT_ABORT];
        lost.run(&at("16M"))?;
        lost.run(&["disk", "resize", "vm", "--size", &size])?;
        Client::connect(&lost.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[7; 4096])?;
        lost.kill_together(&["h1", "h2", "h3"])?;
        OpenOptions::new().write(true).open(san.lun_path())?.set_len(later_bytes)?;
        san.restart()?;

        let added: serde_json::Value =
            cluster()?.json(&[&at(&size)[..], &["--recover"]].concat())?;
        assert_eq!(added["size"].to_string(), size);
    }
    Ok(())
}

#[test]
fn a_new_disk_is_found_by_a_search_although_an_earlier_release_left_its_fence_elsewhere()
-> Result<()> {
    let (mut san, lost, size) = (San::tgt(600 << 20)?, cluster()?, (16u64 << 20) + 512);
    leave_a_copy_of_a_fence(&san, size + (64 << 20))?;
    let (size, uri) = (size.to_string(), san.uri());
    let at = |size| ["disk", "add", "vm", "--size", size, "--volume", &uri, WITHOUT_ABORT];
    assert!(lost.refusal(&at(&size))?.contains("no journal at this --size"));
    lost.run(&[&at(&size)[..], &["--accept-loss"]].concat())?;
    Client::connect(&lost.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[7; 4096])?;
    assert!(lost.show("vm")?.epoch > 7);
    lost.kill_together(&["h1", "h2", "h3"])?;
    san.restart()?;

    let cluster = cluster()?;
    assert!(cluster.refusal(&at("400M"))?.contains("no journal at this --size"));
    let added: serde_json::Value = cluster.json(&[&at(&size)[..], &["--recover"]].concat())?;
    assert_eq!(added["journal_bytes"], (64 << 20) - 512);
    Ok(())
}

#[test]
fn an_upgrade_is_not_committed_while_a_journal_is_where_no_search_looks() -> Result<()> {
    for is_grown in [true, false] {
        let (san, cluster, size) = (San::tgt(2 * LUN_BYTES)?, cluster()?, (16u64 << 20) + 512);
        let (bytes, uri) = (size.to_string(), san.uri());
        let add = ["disk", "add", "vm", "--size", &bytes, "--volume", &uri, WITHOUT_ABORT];
        cluster.start_again_uncommitted()?;
        cluster.run(&add)?;
        lay_out_as_0_2(&cluster, &san)?;
        Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[7; 4096])?;
        let refusal = cluster.refusal(&["upgrade", "commit"])?;
        assert!(refusal.contains("etcd: vm. For each, grow it by 34M"), "{refusal}");

        if is_grown {
            cluster.run(&["disk", "resize", "vm", "--size", &(size + (34 << 20)).to_string()])?;
        } else {
            cluster.force_detach("vm")?;
            cluster.run(&["disk", "remove", "vm"])?;
            cluster.run(&add)?;
        }
        assert_eq!(cluster.json::<serde_json::Value>(&["upgrade", "commit"])?["format"], 4);
        let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
        assert_eq!(guest.read(0, 4096)?, [7; 4096]);
    }
    Ok(())
}

#[test]
fn a_copy_of_the_fence_that_a_guest_made_up_is_data_and_spends_no_epochs() -> Result<()> {
    let cluster = cluster()?;
    // The last key there is, and one that is not Tandem's.
    for key in [0x63ff_ffff_ffff_ffff, u64::MAX] {
        let (san, place) = (San::tgt(LUN_BYTES)?, 80 << 20);
        let mut mark = [*b"TNDMFNC1", key.to_be_bytes()].concat();
        mark.extend(tandem_log::checksum(&mark).to_be_bytes());
        OpenOptions::new().write(true).open(san.lun_path())?.write_all_at(&mark, place)?;
        let refusal = cluster.refusal(&add(&san.uri(), &[WITHOUT_ABORT]))?;
        assert!(refusal.contains(&format!("at byte {place}")), "{refusal}");
        if key != u64::MAX {
            let refusal = cluster.refusal(&add(&san.uri(), &[WITHOUT_ABORT, "--force"]))?;
            assert!(refusal.contains(&format!("at byte {place}")), "{refusal}");
            assert!(fs::read(san.lun_path())?[place as usize..].starts_with(&mark));
            OpenOptions::new().write(true).open(san.lun_path())?.write_all_at(&[0; 512], place)?;
        }
        cluster.run(&add(&san.uri(), &[WITHOUT_ABORT, "--force"]))?;
        cluster.attach("vm", "h1")?;
        assert!(cluster.show("vm")?.epoch < 100);
        cluster.force_detach("vm")?;
        cluster.run(&["disk", "remove", "vm"])?;
    }
    Ok(())
}

/// Leaves no daemon that remembers anything, and recovers an empty etcd.
fn lose_etcd_and_recover(cluster: &Cluster) -> Result<()> {
    cluster.kill_together(&["h1", "h2", "h3", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    ["etcd", "h1", "h2", "h3"].into_iter().try_for_each(|process| cluster.start(process))?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes"])).map(drop)
}

#[test]
fn a_recovery_keeps_the_settings_that_a_detached_disk_was_given() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, cluster()?);
    let (old, new) = (Valve::new(san.portal())?, Valve::new(san.portal())?);
    cluster.run(&add(&san.uri_at(old.address()), &[WITHOUT_ABORT]))?;
    write_image(&mut Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?, 1)?;
    cluster.force_detach("vm")?;
    let portal = new.address().to_string();
    cluster.run(&[
        "disk",
        "set",
        "vm",
        "--portal",
        &portal,
        "--write-limit",
        "500",
        "--weight",
        "7",
    ])?;
    drop(old);
    lose_etcd_and_recover(&cluster)?;

    let shown: serde_json::Value = cluster.json(&["disk", "show", "vm"])?;
    assert_eq!((&shown["write_limit"], &shown["weight"]), (&500.into(), &7.into()));
    assert!(reads_as(&mut Client::connect(&cluster.attach("vm", "h2")?.nbd, TIMEOUT)?, 1)?);
    Ok(())
}

#[test]
fn a_repeated_add_gives_a_disk_its_luns_new_password() -> Result<()> {
    let (mut san, cluster) = (San::tgt(LUN_BYTES)?, cluster()?);
    let old = san.uri();
    cluster.run(&add(&old, &[WITHOUT_ABORT]))?;
    write_image(&mut Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?, 1)?;
    cluster.kill("h1")?;

    // A takeover already waits at its login.
    san.restart_with_password("the-second-secret")?;
    cluster.waits_for(&["disk", "attach", "vm", "--host", "h2", "--force"], "CHAP")?;
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    assert!(cluster.refusal(&add(&old, &[WITHOUT_ABORT]))?.contains("CHAP"));
    cluster.attach("vm", "h2")?;
    cluster.force_detach("vm")?;
    assert!(lun_holds(&san, 1)?);

    // No host follows a detached disk, and yet a recovery must log in.
    san.restart_with_password("the-third-secret")?;
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    cluster.start("h1")?;
    lose_etcd_and_recover(&cluster)?;
    assert!(reads_as(&mut Client::connect(&cluster.attach("vm", "h3")?.nbd, TIMEOUT)?, 1)?);
    Ok(())
}

#[test]
fn one_lun_cannot_be_two_disks_under_two_addresses() -> Result<()> {
    let (san, other, cluster) = (San::tgt(LUN_BYTES)?, San::tgt(LUN_BYTES)?, cluster()?);
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    let second_portal = Valve::new(san.portal())?;
    let alias = san.uri().replace(&san.portal().to_string(), &second_portal.address().to_string());
    let twin = ["disk", "add", "twin", "--size", "16M", "--volume", &alias, WITHOUT_ABORT];
    let refusal = cluster.refusal(&twin)?;
    assert!(refusal.contains("disk vm is on the same volume, naa."), "{refusal}");

    cluster.run(&[
        "disk",
        "add",
        "other",
        "--size",
        "16M",
        "--volume",
        &other.uri(),
        WITHOUT_ABORT,
    ])?;
    cluster.run(&["disk", "remove", "vm"])?;
    cluster.run(&twin).map(drop)
}

/// A smaller disk's journal could lie in the other's data, which no reservation guards yet.
#[test]
fn an_add_that_is_refused_for_another_disks_lun_tries_no_unmap_there() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, cluster()?);
    let uri = san.uri();
    cluster.run(&add(&uri, &[WITHOUT_ABORT]))?;
    let modified = || fs::metadata(san.lun_path())?.modified();
    let long_ago = std::time::UNIX_EPOCH;
    OpenOptions::new().write(true).open(san.lun_path())?.set_modified(long_ago)?;
    let twin = ["disk", "add", "twin", "--size", "8M", "--volume", &uri, WITHOUT_ABORT];
    let refusal = cluster.refusal(&twin)?;
    assert!(refusal.contains("vm"), "{refusal}");
    assert_eq!(modified()?, long_ago);
    Ok(())
}

/// A portal whose first connection to pass the sector of an unmap's trial passes nothing more, until the
/// sender is dropped. If it `keeps_session`, it hangs up meanwhile on each login that would end that session.
fn portal_that_hangs_in_a_trial(
    target: SocketAddr,
    keeps_session: bool,
) -> Result<(SocketAddr, mpsc::Sender<()>)> {
    let (hold, held) = mpsc::channel();
    let (held, kept_isid) = (Arc::new(Mutex::new(Some(held))), Arc::new(Mutex::new(None)));
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let address = listener.local_addr()?;
    let relay = move |mut initiator: TcpStream| -> io::Result<()> {
        let mut target = TcpStream::connect(target)?;
        initiator.set_nodelay(true).and(target.set_nodelay(true))?;
        let (mut answers, mut back) = (target.try_clone()?, initiator.try_clone()?);
        thread::spawn(move || {
            let _ = io::copy(&mut answers, &mut back);
            back.shutdown(Shutdown::Both)
        });
        let kept_isid = || kept_isid.lock().expect("nothing panics under this lock");
        let (mut pdu, mut isid) = (vec![0; 48], None);
        while !pdu[48..].starts_with(TRIAL) {
            initiator.read_exact(&mut pdu[..48])?;
            if isid.is_none() {
                isid = Some(pdu[8..14].to_vec());
                if *kept_isid() == isid {
                    return target.shutdown(Shutdown::Both);
                }
            }
            let data_bytes = u32::from_be_bytes([0, pdu[5], pdu[6], pdu[7]]) as usize;
            pdu.resize(48 + data_bytes.next_multiple_of(4), 0);
            initiator.read_exact(&mut pdu[48..])?;
            target.write_all(&pdu)?;
        }
        let held = held.lock().expect("nothing panics under this lock").take();
        if let Some(held) = held {
            *kept_isid() = isid.filter(|_| keeps_session);
            held.into_iter().for_each(drop);
            kept_isid().take();
        }
        io::copy(&mut initiator, &mut target).map(drop)
    };
    thread::spawn(move || {
        for initiator in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(initiator));
        }
    });
    Ok((address, hold))
}

fn wait_for_the_trials_sector(san: &San) -> Result<()> {
    let (lun, mut end_of_ring) = (fs::File::open(san.lun_path())?, vec![0; PIECE_BYTES]);
    wait_until("the trial's sector is on the LUN", || {
        lun.read_exact_at(&mut end_of_ring, 79 << 20).is_ok()
            && end_of_ring.chunks(512).any(|sector| sector.starts_with(TRIAL))
    })
}

/// No reservation stops an unmap on tgt.
#[test]
fn a_trials_unmap_that_is_held_up_erases_nothing_once_the_disk_has_grown() -> Result<()> {
    let (san, cluster) = (San::tgt(2 * LUN_BYTES)?, cluster()?);
    let (portal, hold) = portal_that_hangs_in_a_trial(san.portal(), true)?;
    let mut adding = cluster.command(&add(&san.uri_at(portal), &[WITHOUT_ABORT])).spawn()?;
    wait_for_the_trials_sector(&san)?;
    cluster.attach("vm", "h1")?;
    cluster.run(&["disk", "resize", "vm", "--size", "100M"])?;
    let data = vec![7; PIECE_BYTES];
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(79 << 20, &data)?;
    cluster.drain("vm")?;
    assert!(cluster.log("h1")?.contains("may have sessions"), "the held session has ended");
    drop(hold);
    adding.wait()?;
    assert!(fs::read(san.lun_path())?[79 << 20..].starts_with(&data));
    Ok(())
}

/// The place of its journal would be in the data of any larger disk.
#[test]
fn an_add_that_is_cut_off_in_its_trial_leaves_no_sector_in_a_larger_disk() -> Result<()> {
    let (san, cluster) = (San::tgt(2 * LUN_BYTES)?, cluster()?);
    let (portal, _hold) = portal_that_hangs_in_a_trial(san.portal(), false)?;
    let (uri, hanging) = (san.uri(), san.uri_at(portal));
    let mut small = cluster.command(&add(&hanging, &[WITHOUT_ABORT])).spawn()?;
    wait_for_the_trials_sector(&san)?;
    small.kill()?;
    small.wait()?;

    let large = ["disk", "add", "large", "--size", "100M", "--volume", &uri, WITHOUT_ABORT];
    let refusal = cluster.refusal(&large)?;
    assert!(refusal.contains("vm"), "{refusal}");
    cluster.run(&add(&hanging, &[WITHOUT_ABORT]))?;
    // The repeat has made no trial, which would have unmapped it.
    wait_for_the_trials_sector(&san)
}

#[test]
fn an_add_stores_what_its_trial_has_shown() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, cluster()?);
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    cluster.entry("vm").map(|entry| assert!(entry.spec.volume.uri.contains("unmap=tried")))
}

#[test]
fn another_lun_at_a_disks_address_is_never_written() -> Result<()> {
    let mut san = San::tgt(LUN_BYTES)?;
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("128M");
    let cluster = builder.set("hold", "1h").up()?;
    san.restart_as(1)?;
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    guest.write(0, &[7; 4096])?;
    let before = fs::read(san.lun_path())?;

    san.restart_as(2)?;
    let mut drain = cluster.command(&["disk", "drain", "vm"]).spawn()?;
    let detail = || cluster.show("vm").ok().and_then(|disk| disk.detail).unwrap_or_default();
    wait_until("status to say why", || detail().contains("address now leads to naa."))?;
    assert!(fs::read(san.lun_path())? == before);

    san.restart_as(1)?;
    assert!(drain.wait()?.success());
    assert!(fs::read(san.lun_path())?.starts_with(&[7; 4096]));
    Ok(())
}

#[test]
fn a_lun_without_a_size_or_without_room_is_refused_and_left_as_it_was() -> Result<()> {
    let (san, cluster) = (San::tgt(DISK_BYTES as u64)?, cluster()?);
    OpenOptions::new().write(true).open(san.lun_path())?.write_all_at(&image(1), 0)?;
    let uri = san.uri();
    let refusal = cluster.refusal(&["disk", "add", "vm", "--volume", &uri, WITHOUT_ABORT])?;
    assert!(refusal.contains("--size is needed"), "{refusal}");
    let refusal = cluster.refusal(&add(&uri, &[WITHOUT_ABORT, "--force"]))?;
    assert!(refusal.contains("grow the volume by 64M"), "{refusal}");
    assert!(fs::read(san.lun_path())? == image(1) && cluster.show("vm").is_err());
    Ok(())
}

#[test]
fn a_size_that_puts_the_journal_or_the_fence_over_data_needs_force() -> Result<()> {
    let cluster = cluster()?;
    for offset in [20 << 20, 80 << 20] {
        let san = San::tgt(LUN_BYTES)?;
        OpenOptions::new().write(true).open(san.lun_path())?.write_all_at(b"data", offset)?;
        let refusal = cluster.refusal(&add(&san.uri(), &[WITHOUT_ABORT]))?;
        let loss = format!("512 bytes of data past --size, the first at byte {offset}");
        assert!(refusal.contains(&loss), "{refusal}");
        cluster.run(&add(&san.uri(), &[WITHOUT_ABORT, "--force"]))?;
        cluster.run(&["disk", "remove", "vm"])?;
    }
    Ok(())
}

/// A read past the end of the file behind a LUN is the one medium error that tgt gives on demand.
#[test]
fn a_medium_error_fails_one_read_and_stops_nothing_else() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, cluster()?);
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    // After this the superblock is at rest. A write to it would make the file long again.
    guest.write(0, &[1; 512])?;
    cluster.drain("vm")?;
    let last = DISK_BYTES as u64 - 512;
    let rest = fs::read(san.lun_path())?.split_off(DISK_BYTES);
    let lun = OpenOptions::new().write(true).open(san.lun_path())?;
    lun.set_len(last)?;
    assert!(guest.read(last, 512).is_err());
    assert_eq!(guest.read(last - 512, 512)?, [0; 512]);
    // The superblock fails too, and only some of a disk's failures are logged.
    wait_until("that read's warning", || {
        assert!(guest.read(last, 512).is_err());
        cluster.log("h1").is_ok_and(|it| it.contains(&format!("512 bytes at {last}: medium error")))
    })?;

    lun.write_all_at(&rest, DISK_BYTES as u64)?;
    write_image(&mut guest, 1)?;
    cluster.drain("vm")?;
    assert!(lun_holds(&san, 1)?);
    let mut guest = Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert!(reads_as(&mut guest, 1)?);
    Ok(())
}

/// Only the LUN knows the watermark that the write-throughs were made under.
#[test]
fn a_recovery_reads_the_fence_and_the_superblock_of_a_lun() -> Result<()> {
    let san = San::tgt(LUN_BYTES)?;
    let cluster = cluster()?;
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    write_image(&mut guest, 1)?;
    cluster.kill_together(&["h2", "h3"])?;
    cluster.drain("vm")?;
    write_image(&mut guest, 2)?;

    cluster.kill_together(&["h1", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    ["etcd", "h2", "h3"].iter().try_for_each(|name| cluster.start(name))?;
    cluster.run(&["recover", "--yes", "--gone", "h1"])?;
    let mut guest = Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert!(reads_as(&mut guest, 2)?);
    Ok(())
}

/// h1 last saw the disk attached and dirty, and the only ledger that knew better is lost with etcd.
#[test]
fn a_recovery_leaves_a_lun_alone_that_was_given_back() -> Result<()> {
    let san = San::tgt(LUN_BYTES)?;
    let cluster = cluster()?;
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    write_image(&mut Client::connect(&cluster.attach("vm", "h2")?.nbd, TIMEOUT)?, 1)?;
    cluster.kill_together(&["h1", "h3"])?;
    cluster.run(&["disk", "detach", "vm", "--force"])?;
    cluster.run(&["disk", "remove", "vm"])?;
    OpenOptions::new().write(true).open(san.lun_path())?.write_all_at(&image(2), 0)?;
    let given_back = fs::read(san.lun_path())?;

    cluster.kill_together(&["h2", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    ["etcd", "h1", "h3"].iter().try_for_each(|name| cluster.start(name))?;
    let recover = ["recover", "--yes", "--gone", "h2", "--accept-loss", "vm"];
    wait_until("the hosts to be heard", || {
        cluster.refusal(&recover).is_ok_and(|it| it.contains("stay stopped"))
    })?;
    assert!(fs::read(san.lun_path())? == given_back);
    Ok(())
}

/// The snapshot has an older copy of the fence too.
#[test]
fn a_lun_that_is_put_back_to_a_snapshot_stops_its_disk_until_that_is_accepted() -> Result<()> {
    let (mut san, cluster) = (San::tgt(LUN_BYTES)?, cluster()?);
    cluster.run(&add(&san.uri(), &[WITHOUT_ABORT]))?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    write_image(&mut guest, 1)?;
    cluster.drain("vm")?;
    let snapshot = fs::read(san.lun_path())?;
    let mut guest = Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?;
    write_image(&mut guest, 2)?;
    cluster.drain("vm")?;

    OpenOptions::new().write(true).open(san.lun_path())?.write_all_at(&snapshot, 0)?;
    san.restart()?;
    guest.write(0, &[7; 4096])?;
    let view = cluster.wait_for_disk("vm", "to stop", |view| view.state == "stopped")?;
    assert!(view.detail.is_some_and(|it| it.contains("its volume has gone back in time")));
    assert!(lun_holds(&san, 1)?);

    cluster.run(&["disk", "attach", "vm", "--host", "h2", "--accept-restore"])?;
    assert!(guest.write(0, &[8; 4096]).is_err());
    let mut guest = Client::connect(&cluster.attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert!(reads_as(&mut guest, 1)?);
    Ok(())
}

/// The takeover rebuilds the index from the records, so those must tell the two kinds of zeros apart.
#[test]
fn trims_free_a_thin_luns_space_and_zeros_with_no_hole_take_it() -> Result<()> {
    const MIB: u64 = 1 << 20;
    for policy in ["write-back", "write-through"] {
        let san = San::tgt(LUN_BYTES)?;
        let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("128M");
        let cluster = builder.set("hold", "1h").up()?;
        OpenOptions::new()
            .write(true)
            .open(san.lun_path())?
            .write_all_at(&image(1)[..8 << 20], 0)?;
        cluster.run(&add(&san.uri(), &[WITHOUT_ABORT, "--policy", policy]))?;
        let mut io = Command::new("qemu-io");
        io.args(["-f", "raw", "-d", "unmap", &cluster.attach("vm", "h1")?.nbd]);
        io.args(["-c", "discard 0 4M", "-c", "write -z -u 4M 4M", "-c", "write -z 8M 2M"]);
        io.args(["-c", "write 10M 4K", "-c", "discard 10244K 1M"]);
        // Short trims of space that was never used.
        io.args((0..32).map(|n| format!("-cdiscard {} 16K", 12 * MIB + n * 32768)));
        run_tool(&mut io)?;

        cluster.kill("h1")?;
        cluster.force_attach("vm", "h2")?;
        cluster.drain("vm")?;
        assert_eq!(allocated_ranges(&san)?, [(8 * MIB, 10 * MIB + 4096)], "{policy}");
    }
    Ok(())
}

/// The parts of the disk that have space in the file behind the LUN.
fn allocated_ranges(san: &San) -> Result<Vec<(u64, u64)>> {
    let (lun, mut ranges, mut end) = (fs::File::open(san.lun_path())?, Vec::new(), 0);
    while let Some(start) =
        seek(&lun, SeekFrom::Data(end)).ok().filter(|at| *at < DISK_BYTES as u64)
    {
        end = seek(&lun, SeekFrom::Hole(start))?;
        ranges.push((start, end));
    }
    Ok(ranges)
}
