//! `disk add` on the test array: which volume a name leads to, and what the journal would overwrite.

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::process::Command;

use anyhow::Result;
use tandem_cluster::harness::{Cluster, TIMEOUT, run_tool, wait_until};
use tandem_guest::Client;

fn cluster() -> Result<Cluster> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2);
    builder.flash_size("64M").set("hold", "1h").up()
}

#[test]
fn a_link_to_a_disks_volume_cannot_be_a_second_disk() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    symlink(cluster.array_path("vm"), cluster.array_path("soft"))?;
    let refusal =
        cluster.refusal(&["disk", "add", "twin", "--volume", "soft.raw", "--size", "8M"])?;
    assert!(refusal.contains("disk vm is on the same volume"), "{refusal}");

    fs::hard_link(cluster.array_path("vm"), cluster.array_path("hard"))?;
    let refusal =
        cluster.refusal(&["disk", "add", "twin", "--volume", "hard.raw", "--size", "8M"])?;
    assert!(refusal.contains("another hard link"), "{refusal}");
    Ok(())
}

#[test]
fn a_link_that_is_pointed_at_another_volume_is_never_written_through() -> Result<()> {
    let cluster = cluster()?;
    for name in ["ours", "theirs"] {
        File::create(cluster.array_path(name))?.set_len(72 << 20)?;
    }
    let link = cluster.array_path("link");
    symlink("ours.raw", &link)?;
    cluster.run(&["disk", "add", "vm", "--volume", "link.raw", "--size", "8M"])?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[7; 512])?;

    cluster.kill("array")?;
    fs::remove_file(&link).and_then(|()| symlink("theirs.raw", &link))?;
    cluster.start("array")?;
    let mut drain = cluster.command(&["disk", "drain", "vm"]).spawn()?;
    let detail = || cluster.show("vm").ok().and_then(|disk| disk.detail).unwrap_or_default();
    wait_until("status to say why", || detail().contains("address now leads to"))?;

    fs::remove_file(&link).and_then(|()| symlink("ours.raw", &link))?;
    assert!(drain.wait()?.success());
    assert!(fs::read(cluster.array_path("ours"))?.starts_with(&[7; 512]));
    assert!(fs::read(cluster.array_path("theirs"))?.iter().all(|byte| *byte == 0));
    Ok(())
}

#[test]
fn a_volume_with_an_old_journal_is_added_again_at_its_size_and_no_smaller() -> Result<()> {
    const DISK_BYTES: u64 = 8 << 20;
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    guest.write(DISK_BYTES - 4096, &[7; 4096])?;
    // With its mirror gone, the next write commits through the journal.
    cluster.pause("h2")?;
    guest.write(DISK_BYTES - 4096, &[8; 4096])?;
    cluster.resume("h2")?;
    drop(guest);
    wait_until("the disk to detach", || cluster.detach("vm").is_ok())?;
    cluster.run(&["disk", "remove", "vm"])?;
    let mut journal = [0; 1 << 16];
    File::open(cluster.array_path("vm"))?.read_exact_at(&mut journal, DISK_BYTES)?;
    assert!(journal != [0; 1 << 16], "the journal was never used");

    let add = |size| ["disk", "add", "vm", "--volume", "vm.raw", "--size", size];
    let refusal = cluster.refusal(&add("7M"))?;
    assert!(refusal.contains(&format!("the first at byte {}", DISK_BYTES - 4096)), "{refusal}");
    cluster.run(&add("8M")).map(drop)
}

#[test]
fn a_size_that_ends_inside_a_file_system_is_refused_although_only_free_space_follows() -> Result<()>
{
    let cluster = cluster()?;
    let (path, fs_bytes) = (cluster.array_path("old"), 2048u64 << 20);
    let volume = File::create(&path)?;
    volume.set_len(fs_bytes)?;
    run_tool(Command::new("mkfs.ext4").arg("-q").arg(&path))?;
    let add = |size| ["disk", "add", "vm", "--volume", "old.raw", "--size", size];
    let refusal = cluster.refusal(&add("1800M"))?;
    assert!(refusal.contains(&format!("ext4 file system of {fs_bytes} bytes")), "{refusal}");

    volume.set_len(fs_bytes + (65 << 20))?;
    assert!(cluster.refusal(&add("2047M"))?.contains("would cut that short"));
    cluster.run(&add("2G"))?;
    cluster.run(&["disk", "remove", "vm"])?;
    cluster.run(&[&add("1800M")[..], &["--force"]].concat()).map(drop)
}

#[test]
fn a_size_that_leaves_data_past_the_journal_is_refused() -> Result<()> {
    let cluster = cluster()?;
    // Contents of an unknown size are looked for everywhere, and other data near the end.
    for (name, head, offset) in [("encrypted", &b"LUKS"[..], 100 << 20), ("raw", b"", 300 << 20)] {
        let volume = File::create(cluster.array_path(name))?;
        volume.set_len(400 << 20)?;
        volume.write_all_at(head, 0)?;
        volume.write_all_at(b"data", offset)?;
        let file = format!("{name}.raw");
        let add = |size| ["disk", "add", name, "--volume", &file, "--size", size];
        let refusal = cluster.refusal(&add("8M"))?;
        assert!(refusal.contains(&format!("data up to byte {}", offset + 512)), "{refusal}");
        cluster.run(&add("335M"))?;
    }
    Ok(())
}

#[test]
fn a_volume_is_added_only_with_a_size_and_room_for_the_journal_past_it() -> Result<()> {
    let cluster = cluster()?;
    let (path, image) = (cluster.array_path("old"), vec![7; 8 << 20]);
    fs::write(&path, &image)?;
    let add = ["disk", "add", "vm", "--volume", "old.raw", "--size", "8M"];
    let refusal = cluster.refusal(&add[..5])?;
    assert!(refusal.contains("grow it by 64M and pass --size 8388608"), "{refusal}");
    let refusal = cluster.refusal(&[&add[..], &["--force"]].concat())?;
    assert!(refusal.contains("grow the volume by 64M"), "{refusal}");
    assert!(fs::read(&path)? == image && cluster.show("vm").is_err());

    let file = File::options().write(true).open(&path)?;
    file.set_len((72 << 20) - 512)?;
    let refusal = cluster.refusal(&add)?;
    assert!(refusal.contains("by 1M (512 bytes are missing)"), "{refusal}");
    file.set_len(72 << 20)?;
    cluster.run(&add)?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    assert_eq!(guest.read((8 << 20) - 512, 512)?, [7; 512]);
    Ok(())
}

#[test]
fn an_existing_disk_without_a_journal_is_refused_untouched_and_the_advice_works() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    cluster.edit_entry("vm", |entry| entry.spec.volume.journal_bytes = 0)?;
    let (path, image) = (cluster.array_path("vm"), vec![7; 8 << 20]);
    fs::write(&path, &image)?;

    let advice = "grow its volume by 64M, and add it again with --size 8388608";
    for command in [&["disk", "attach", "vm", "--host", "h1"][..], &["disk", "drain", "vm"]] {
        let refusal = cluster.refusal(command)?;
        assert!(refusal.contains(advice), "{refusal}");
    }
    let view = cluster.show("vm")?;
    assert!(view.state == "stopped" && view.detail.is_some_and(|it| it.contains(advice)));
    assert!(view.epoch == 0 && fs::read(&path)? == image);

    cluster.run(&["disk", "remove", "vm"])?;
    File::options().write(true).open(&path)?.set_len(72 << 20)?;
    cluster.run(&["disk", "add", "vm", "--volume", "vm.raw", "--size", "8388608"])?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    assert_eq!(guest.read((8 << 20) - 512, 512)?, [7; 512]);
    Ok(())
}

#[test]
fn a_volume_that_goes_back_in_time_stops_its_disk_until_it_is_put_right_or_accepted() -> Result<()>
{
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    let path = cluster.array_path("vm");
    let put_on_the_array = |image: &[u8]| {
        cluster.kill("array")?;
        fs::write(&path, image)?;
        cluster.start("array")
    };
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    let [old, new] = [1, 2].map(|byte| -> Result<_> {
        guest.write(0, &[byte; 4096])?;
        cluster.drain("vm")?;
        Ok(fs::read(&path)?)
    });
    let (old, new) = (old?, new?);
    guest.write(4096, &[3; 4096])?;

    put_on_the_array(&old)?;
    let refusal = cluster.refusal(&["disk", "drain", "vm"])?;
    assert!(refusal.contains("gone back in time") && refusal.contains("--accept-restore"));
    cluster.wait_for_disk("vm", "to stop", |view| view.state == "stopped")?;
    assert!(cluster.run(&["status"])?.contains("its volume has gone back in time"));
    assert!(fs::read(&path)? == old);

    put_on_the_array(&new)?;
    assert!(guest.read(0, 8192)? == [[2; 4096], [3; 4096]].concat());

    put_on_the_array(&old)?;
    cluster.kill("h1")?;
    let attach = ["disk", "attach", "vm", "--host", "h2", "--force"];
    assert!(cluster.refusal(&attach)?.contains("gone back in time"));
    for _ in 0..2 {
        cluster.run(&[&attach[..], &["--accept-restore"]].concat())?;
    }
    let mut guest = Client::connect(&cluster.attach("vm", "h2")?.nbd, TIMEOUT)?;
    assert!(guest.read(0, 8192)? == [[1; 4096], [0; 4096]].concat());
    Ok(())
}

#[test]
fn the_drain_of_a_detached_disk_says_that_it_waits_for_the_array() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    cluster.run(&["disk", "detach", "vm", "--force"])?;
    cluster.pause("array")?;
    let refusal = cluster.refusal(&["disk", "drain", "vm", "--timeout", "4s"])?;
    assert!(refusal.contains("array") && !refusal.contains("etcd"), "{refusal}");
    Ok(())
}

#[test]
fn a_drain_does_not_vouch_for_a_detached_disks_volume_that_has_gone_back_in_time() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    let blank = fs::read(cluster.array_path("vm"))?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    cluster.run(&["disk", "detach", "vm", "--force"])?;
    cluster.drain("vm")?;
    cluster.kill("array")?;
    fs::write(cluster.array_path("vm"), blank)?;
    cluster.start("array")?;
    assert!(cluster.refusal(&["disk", "drain", "vm"])?.contains("gone back in time"));
    assert!(cluster.refusal(&["disk", "detach", "vm"])?.contains("gone back in time"));
    Ok(())
}

#[test]
fn a_disk_whose_entry_is_impossible_is_stopped_and_can_be_removed() -> Result<()> {
    let cluster = cluster()?;
    for name in ["copies", "epoch"] {
        cluster.create_disk(name, "8M")?;
    }
    cluster.edit_entry("copies", |entry| entry.spec.copies = 0)?;
    cluster.edit_entry("epoch", |entry| entry.epoch.0 = u64::MAX)?;
    for name in ["copies", "epoch"] {
        let refusal = cluster.refusal(&["disk", "attach", name, "--host", "h1"])?;
        assert!(refusal.contains("an impossible") && refusal.contains(name), "{refusal}");
        assert_eq!(cluster.show(name)?.state, "stopped");
    }
    cluster.run(&["disk", "remove", "copies"])?;
    let refusal = cluster.refusal(&["disk", "remove", "epoch"])?;
    assert!(refusal.contains("--keep-fence"), "{refusal}");
    cluster.run(&["disk", "remove", "epoch", "--keep-fence"])?;
    cluster.run(&["recover", "--restored", "--yes"])?;
    cluster.run(&["disk", "add", "epoch", "--volume", "epoch.raw", "--size", "8M"])?;
    cluster.attach("epoch", "h1").map(drop)
}

#[test]
fn a_disk_whose_epoch_is_impossible_is_discarded_without_a_fence() -> Result<()> {
    let cluster = cluster()?;
    for (name, epoch) in [("highest", u64::MAX), ("high", 1 << 60)] {
        cluster.create_disk(name, "8M")?;
        cluster.edit_entry(name, |entry| entry.epoch.0 = epoch)?;
        cluster.run(&["disk", "remove", name, "--discard"])?;
        cluster.run(&["disk", "add", name, "--volume", &format!("{name}.raw"), "--size", "8M"])?;
    }
    Ok(())
}

/// A recovery asks the fence whether the journal of the volume's earlier disk can still be in use.
#[test]
fn a_disk_that_is_not_its_volumes_first_says_that_the_journal_may_have_moved() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    cluster.attach("vm", "h1")?;
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    cluster.run(&["disk", "add", "vm", "--volume", "vm.raw", "--size", "4M", "--force"])?;
    let mut has_moved = false;
    cluster.edit_entry("vm", |entry| has_moved = entry.journal_has_moved)?;
    assert!(has_moved);
    Ok(())
}

/// Has the guest of a new disk write a superblock where a disk of 1M will have one. Returns that place.
fn forge_superblock(cluster: &Cluster, name: &str, epoch: u64) -> Result<u64> {
    let spec = serde_json::json!({
        "id": 1, "name": name, "size_bytes": 1 << 20, "copies": 2, "weight": 1,
        "policy": "write-back", "volume": { "uri": "", "journal_bytes": 64 << 20 },
    });
    let mut entry = tandem_protocol::Entry::new(serde_json::from_value(spec)?);
    entry.epoch.0 = epoch;
    let json = serde_json::to_vec(&entry)?;
    let numbers = [tandem_log::checksum(&json), json.len() as u32].map(u32::to_le_bytes);
    let mut slot = [b"TDE1", numbers.as_flattened(), &json].concat();
    slot.resize(4096, 0);
    let place = entry.spec.journal_end() - (64 << 10);
    cluster.create_disk(name, "72M")?;
    Client::connect(&cluster.attach(name, "h1")?.nbd, TIMEOUT)?.write(place, &slot)?;
    cluster.run(&["disk", "detach", name, "--force"])?;
    cluster.run(&["disk", "remove", name, "--keep-fence"])?;
    Ok(place)
}

#[test]
fn a_superblock_that_a_guest_made_up_is_data_and_gives_a_smaller_disk_no_epoch() -> Result<()> {
    let cluster = cluster()?;
    for (name, epoch) in [("absurd", u64::MAX - 2), ("high", 1 << 28)] {
        let (place, volume) = (forge_superblock(&cluster, name, epoch)?, format!("{name}.raw"));
        let add = ["disk", "add", name, "--volume", &volume, "--size", "1M"];
        let refusal = cluster.refusal(&add)?;
        assert!(refusal.contains(&format!("the first at byte {place}")), "{refusal}");
        cluster.run(&[&add[..], &["--force"]].concat())?;
        cluster.attach(name, "h1")?;
        assert!(cluster.show(name)?.epoch < 100);
    }
    Ok(())
}

#[test]
fn a_credible_superblock_in_a_removed_disks_data_spends_no_epochs() -> Result<()> {
    let cluster = cluster()?;
    forge_superblock(&cluster, "vm", 1 << 19)?;
    cluster.run(&["disk", "add", "vm", "--volume", "vm.raw", "--size", "1M"])?;
    cluster.attach("vm", "h1")?;
    assert!(cluster.show("vm")?.epoch < 100);
    Ok(())
}

#[test]
fn a_credible_superblock_in_a_removed_disks_data_is_not_offered_for_recovery() -> Result<()> {
    let cluster = cluster()?;
    forge_superblock(&cluster, "vm", 1)?;
    cluster.run(&["disk", "add", "vm", "--volume", "vm.raw", "--size", "1M"])?;
    cluster.attach("vm", "h1").map(drop)
}

#[test]
fn an_add_is_no_repeat_if_its_address_leads_to_another_volume() -> Result<()> {
    let (mut san, cluster) = (tandem_cluster::harness::San::tgt(80 << 20)?, cluster()?);
    let (uri, risk) = (san.uri(), "--allow-preempt-without-abort");
    let add = ["disk", "add", "vm", "--size", "8M", "--volume", &uri, risk];
    cluster.run(&add)?;
    cluster.attach("vm", "h1")?;
    cluster.run(&add)?;
    san.restart_as(77)?;
    let refusal = cluster.refusal(&add)?;
    assert!(refusal.contains("another volume"), "{refusal}");
    Ok(())
}
