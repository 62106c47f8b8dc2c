//! `disk resize` and `disk set` on real processes.

use std::fs::{self, File, OpenOptions};
use std::os::unix::fs::FileExt;
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{
    Builder, Ceph, Cluster, FaultyFile, FileMode, San, TIMEOUT, Valve, VolumeFault, wait_for,
    wait_until,
};
use tandem_guest::{Client, Stamp};

const MIB: u64 = 1 << 20;
const JOURNAL: u64 = 64 * MIB;

fn builder() -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("256M").set("hold", "1h")
}

fn resize(cluster: &Cluster, bytes: u64) -> Result<String> {
    cluster.run(&["disk", "resize", "vm", "--size", &bytes.to_string()])
}

fn recover_at(name_and_size: &str) -> [&str; 6] {
    ["recover", "--yes", "--accept-loss", "vm", "--size", name_and_size]
}

/// What a guest has written, and its address.
struct Disk {
    uri: String,
    image: Vec<u8>,
    version: u64,
}

impl Disk {
    /// The image must have the disk's bytes, and after those only the room for its stamp.
    fn check_rbd_image(&self, ceph: &Ceph) -> Result<()> {
        let image = fs::read(ceph.export("vm")?)?;
        let room = image.strip_prefix(&self.image[..]).map(<[u8]>::len);
        ensure!(room == Some(MIB as usize), "the image is not the disk and its room: {room:?}");
        Ok(())
    }

    fn attach(cluster: &Cluster, size_bytes: u64) -> Result<Self> {
        let uri = cluster.attach("vm", "h1")?.nbd;
        Ok(Self { uri, image: vec![0; size_bytes as usize], version: 0 })
    }

    fn connect(&self) -> Result<Client> {
        wait_for("the disk's socket", || Ok(Client::connect(&self.uri, TIMEOUT)?))
    }

    /// Writes the last MiB, which a resize has just given it and the next must leave alone.
    fn write_end(&mut self) -> Result<()> {
        self.version += 1;
        let offset = self.image.len() as u64 - MIB;
        let data =
            Stamp { run: 1, disk: 0, sector: offset / 512, version: self.version }.sectors(2048);
        self.connect()?.write(offset, &data)?;
        self.image[offset as usize..].copy_from_slice(&data);
        Ok(())
    }

    /// Checks that the disk has this size, all that was written, and zeros elsewhere.
    fn check(&mut self, size_bytes: u64) -> Result<()> {
        self.image.resize(size_bytes as usize, 0);
        let mut client = self.connect()?;
        ensure!(client.size_bytes() == size_bytes, "it has {} bytes", client.size_bytes());
        for (offset, expected) in (0..).step_by(MIB as usize).zip(self.image.chunks(MIB as usize)) {
            ensure!(
                client.read(offset, expected.len() as u32)? == expected,
                "the MiB at {offset} is wrong"
            );
        }
        Ok(())
    }
}

#[test]
fn a_dirty_disk_grows_under_its_client_and_keeps_what_only_its_journal_had() -> Result<()> {
    let cluster = builder().up()?;
    cluster.create_disk("vm", "8M")?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    let mut client = disk.connect()?;
    disk.write_end()?;
    ["h2", "h3"].iter().try_for_each(|host| cluster.pause(host))?;
    disk.write_end()?;
    ["h2", "h3"].iter().try_for_each(|host| cluster.resume(host))?;

    // The first overlaps the old journal, and the second does not.
    for size in [10 * MIB, 100 * MIB] {
        for _ in 0..2 {
            resize(&cluster, size)?;
        }
        disk.check(size)?;
        disk.write_end()?;
        client.read(0, 4096)?;
    }
    cluster.kill("h1")?;
    disk.uri = cluster.force_attach("vm", "h2")?.nbd;
    disk.check(100 * MIB)?;
    cluster.drain("vm")?;
    assert!(fs::read(cluster.array_path("vm"))?.starts_with(&disk.image));
    Ok(())
}

#[test]
fn a_resize_loses_nothing_whichever_process_is_killed_at_whichever_step() -> Result<()> {
    // Each step then takes long enough to be struck.
    let cluster = builder().array_latency("30ms").up()?;
    cluster.create_disk("vm", "2M")?;
    let (mut size, mut disk) = (2 * MIB, Disk::attach(&cluster, 2 * MIB)?);
    for (step, victim) in (0..20).zip(["h1", "array", "h1", "etcd", "h2"].iter().cycle()) {
        disk.write_end()?;
        size += 2 * MIB;
        let mut command = cluster.command(&["disk", "resize", "vm", "--size", &size.to_string()]);
        let mut command = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
        wait_until("the volume to grow", || {
            cluster.array_path("vm").metadata().is_ok_and(|it| it.len() == size + JOURNAL)
        })?;
        std::thread::sleep(Duration::from_millis(35) * step);
        cluster.kill(victim)?;
        command.kill().and_then(|()| command.wait())?;
        cluster.start(victim)?;
        resize(&cluster, size)?;
        disk.check(size)?;
    }
    Ok(())
}

#[test]
fn a_disk_that_is_not_attached_grows_and_a_shrink_changes_nothing() -> Result<()> {
    let cluster = builder().up()?;
    cluster.create_disk("vm", "8M")?;
    resize(&cluster, 16 * MIB)?;
    let mut disk = Disk::attach(&cluster, 16 * MIB)?;
    disk.write_end()?;
    cluster.detach("vm")?;
    resize(&cluster, 32 * MIB)?;
    cluster.run(&["disk", "set", "vm", "--copies", "3"])?;
    let before = cluster.show("vm")?;
    assert_eq!((before.size, before.state.as_str()), (32 * MIB, "detached"));

    for (size, why) in
        [("16M", "cannot shrink"), ("32772K", "so little"), ("1000", "multiple of 512")]
    {
        let refusal = cluster.refusal(&["disk", "resize", "vm", "--size", size])?;
        assert!(refusal.contains(why), "{refusal}");
    }
    assert_eq!(cluster.show("vm")?.epoch, before.epoch);
    assert_eq!(cluster.array_path("vm").metadata()?.len(), 32 * MIB + JOURNAL);
    disk.image.resize(32 << 20, 0);
    assert!(fs::read(cluster.array_path("vm"))?.starts_with(&disk.image));
    cluster.run(&["disk", "remove", "vm"]).map(drop)
}

#[test]
fn a_recovery_finds_the_new_size_or_else_leaves_the_volume_alone() -> Result<()> {
    let cluster = builder().hosts(2).up()?;
    cluster.create_disk("vm", "8M")?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    let snapshot = cluster.snapshot_etcd()?;
    let old_flash = ["h1", "h2"].map(|host| cluster.snapshot_flash(host));
    resize(&cluster, 72 * MIB)?;
    disk.check(72 * MIB)?;
    disk.write_end()?;
    let restore_etcd = || {
        cluster.kill("etcd")?;
        cluster.replace_etcd_data(Some(&snapshot))?;
        cluster.start("etcd")
    };
    restore_etcd()?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes", "--restored"]))?;
    disk.check(72 * MIB)?;
    cluster.drain("vm")?;

    cluster.kill_together(&["h1", "h2"])?;
    let volume = fs::read(cluster.array_path("vm"))?;
    restore_etcd()?;
    for (host, flash) in ["h1", "h2"].into_iter().zip(old_flash) {
        cluster.roll_back_flash(host, &flash?)?;
        cluster.start(host)?;
    }
    wait_for("the recovery to refuse", || {
        let accept = ["recover", "--yes", "--restored", "--accept-loss", "vm"];
        let output = cluster.command(&accept).output()?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        ensure!(!output.status.success() && said.contains("may have been resized"), "{said}");
        Ok(())
    })?;
    assert!(fs::read(cluster.array_path("vm"))? == volume && volume.starts_with(&disk.image));
    Ok(())
}

#[test]
fn no_recovery_believes_the_old_superblock_that_a_guest_has_put_back_after_a_resize() -> Result<()>
{
    let cluster = builder().hosts(2).up()?;
    cluster.create_disk("vm", "8M")?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    cluster.drain("vm")?;
    let place = 8 * MIB + JOURNAL - (64 << 10);
    let superblock = fs::read(cluster.array_path("vm"))?.split_off(place as usize);
    let snapshot = cluster.snapshot_etcd()?;
    let old_flash = ["h1", "h2"].map(|host| cluster.snapshot_flash(host));
    resize(&cluster, 80 * MIB)?;
    disk.check(80 * MIB)?;
    disk.connect()?.write(place, &superblock)?;
    cluster.drain("vm")?;

    cluster.kill_together(&["h1", "h2", "etcd"])?;
    let volume = fs::read(cluster.array_path("vm"))?;
    cluster.replace_etcd_data(Some(&snapshot))?;
    cluster.start("etcd")?;
    for (host, flash) in ["h1", "h2"].into_iter().zip(old_flash) {
        cluster.roll_back_flash(host, &flash?)?;
        cluster.start(host)?;
    }
    wait_for("the recovery to refuse", || {
        let accept = ["recover", "--yes", "--restored", "--accept-loss", "vm"];
        let output = cluster.command(&accept).output()?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        assert!(!output.status.success(), "{said}");
        ensure!(said.contains("may have been resized"), "{said}");
        Ok(())
    })?;
    assert!(fs::read(cluster.array_path("vm"))? == volume);

    let stranger = builder().hosts(2).up()?;
    fs::write(stranger.array_path("vm"), volume)?;
    let add = |size| ["disk", "add", "vm", "--volume", "vm.raw", "--recover", "--size", size];
    let refusal = stranger.refusal(&add("8M"))?;
    assert!(refusal.contains(&format!("has had a disk of {} bytes", 80 * MIB)), "{refusal}");
    stranger.run(&add("80M")).map(drop)
}

#[test]
fn a_second_recovery_opens_a_disk_whose_resize_only_its_lun_knows_of_with_its_journal() -> Result<()>
{
    // The first stays within the old journal.
    for size in [8 * MIB + (68 << 10), 80 * MIB] {
        let (san, cluster) = (San::tgt(160 * MIB)?, builder().hosts(2).up()?);
        let (uri, flag) = (san.uri(), "--allow-preempt-without-abort");
        cluster.run(&["disk", "add", "vm", "--size", "8M", "--volume", &uri, flag])?;
        let mut disk = Disk::attach(&cluster, 8 * MIB)?;
        disk.write_end()?;
        cluster.drain("vm")?;
        let old_flash = ["h1", "h2"].map(|host| cluster.snapshot_flash(host));
        resize(&cluster, size)?;
        disk.check(size)?;
        // With a mirror that is late, this commits in the journal. Without any, it would be written through.
        cluster.pause("h2")?;
        disk.write_end()?;

        cluster.kill_together(&["h1", "h2", "etcd"])?;
        cluster.replace_etcd_data(None)?;
        cluster.start("etcd")?;
        for (host, flash) in ["h1", "h2"].into_iter().zip(old_flash) {
            cluster.roll_back_flash(host, &flash?)?;
            cluster.start(host)?;
        }
        wait_for("the recovery", || cluster.run(&recover_at(&format!("vm={size}"))))?;
        let attach = ["disk", "attach", "vm", "--host", "h1", "--force", "--accept-loss"];
        cluster.run(&attach)?;
        disk.uri = cluster.attach("vm", "h1")?.nbd;
        disk.check(size)?;
    }
    Ok(())
}

#[test]
fn a_recovery_finds_a_lost_resize_on_a_lun_that_has_lost_its_reservation() -> Result<()> {
    for (is_imitated, had_larger_disk) in [(false, false), (true, false), (false, true)] {
        let (mut san, cluster) = (San::tgt(200 * MIB)?, builder().hosts(2).up()?);
        let (uri, flag) = (san.uri(), "--allow-preempt-without-abort");
        let add =
            |size| cluster.run(&["disk", "add", "vm", "--size", size, "--volume", &uri, flag]);
        if had_larger_disk {
            add("100M")?;
            cluster.attach("vm", "h1")?;
            cluster.run(&["disk", "detach", "vm", "--force"])?;
            cluster.drain("vm")?;
            cluster.run(&["disk", "remove", "vm"])?;
        }
        add("8M")?;
        let mut disk = Disk::attach(&cluster, 8 * MIB)?;
        disk.write_end()?;
        cluster.drain("vm")?;
        // The superblock, and the copy of the fence after it.
        let (place, mut old) = (8 * MIB + JOURNAL - (64 << 10), vec![0; 68 << 10]);
        File::open(san.lun_path())?.read_exact_at(&mut old, place)?;
        let old_flash = ["h1", "h2"].map(|host| cluster.snapshot_flash(host));
        resize(&cluster, 80 * MIB)?;
        disk.check(80 * MIB)?;
        if is_imitated {
            disk.connect()?.write(place, &old)?;
            disk.image[place as usize..][..old.len()].copy_from_slice(&old);
        }
        disk.write_end()?;
        cluster.drain("vm")?;

        cluster.kill_together(&["h1", "h2", "etcd"])?;
        san.restart()?;
        cluster.replace_etcd_data(None)?;
        cluster.start("etcd")?;
        for (host, flash) in ["h1", "h2"].into_iter().zip(old_flash) {
            cluster.roll_back_flash(host, &flash?)?;
            cluster.start(host)?;
        }
        // The LUN has room for a still larger disk, whose guest could have written any superblock.
        let before = fs::read(san.lun_path())?;
        for size in ["vm=8M", "vm=40M", "vm=100M"] {
            recovery_leaves_it_stopped(&cluster, &["--accept-loss", "vm", "--size", size])?;
            recovery_leaves_it_stopped(&cluster, &["--accept-loss", "vm"])?;
        }
        ensure!(fs::read(san.lun_path())? == before, "the LUN has changed");
        cluster.run(&recover_at("vm=80M"))?;
        cluster.run(&["disk", "attach", "vm", "--host", "h1", "--force", "--accept-loss"])?;
        disk.uri = cluster.attach("vm", "h1")?.nbd;
        disk.check(80 * MIB)?;
    }
    Ok(())
}

/// The sector in which a disk of 8 MiB has the copy of its fence.
fn old_place_of_fence(san: &San) -> Result<[u8; 512]> {
    let mut sector = [0; 512];
    File::open(san.lun_path())?.read_exact_at(&mut sector, 8 * MIB + JOURNAL)?;
    Ok(sector)
}

/// A disk grows to 80 MiB while h2 is down. In a power cut its LUN then forgets its reservation, and etcd
/// goes back to the snapshot. Only h2 starts again.
fn host_that_missed_a_resize_starts_first(
    before_snapshot: impl FnOnce(&Cluster, &mut Disk) -> Result<()>,
) -> Result<(San, Cluster, Disk)> {
    let (san, cluster, disk) = miss_a_resize_on(San::tgt(200 * MIB)?, before_snapshot)?;
    cluster.start("h2")?;
    Ok((san, cluster, disk))
}

/// The same, but no host has started yet.
fn miss_a_resize_on(
    mut san: San,
    before_snapshot: impl FnOnce(&Cluster, &mut Disk) -> Result<()>,
) -> Result<(San, Cluster, Disk)> {
    let cluster = builder().hosts(2).up()?;
    let (uri, flag) = (san.uri(), "--allow-preempt-without-abort");
    cluster.run(&["disk", "add", "vm", "--size", "8M", "--volume", &uri, flag])?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    before_snapshot(&cluster, &mut disk)?;
    let snapshot = cluster.snapshot_etcd()?;
    cluster.kill("h2")?;
    disk.uri = cluster.attach("vm", "h1")?.nbd;
    resize(&cluster, 80 * MIB)?;
    disk.check(80 * MIB)?;
    disk.write_end()?;
    cluster.drain("vm")?;

    cluster.kill_together(&["h1", "etcd"])?;
    san.restart()?;
    cluster.replace_etcd_data(Some(&snapshot))?;
    cluster.start("etcd")?;
    Ok((san, cluster, disk))
}

fn recover_the_missed_resize(cluster: &Cluster, disk: &mut Disk) -> Result<()> {
    cluster.start("h1")?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes", "--restored"]))?;
    disk.uri = cluster.force_attach("vm", "h1")?.nbd;
    disk.check(80 * MIB)
}

/// A login then finds nothing further on, and has only the superblock's old place to go by.
fn erase_fence_of_80_mib(san: &San) -> Result<()> {
    let lun = OpenOptions::new().write(true).open(san.lun_path())?;
    Ok(lun.write_all_at(&[0; 512], 80 * MIB + JOURNAL)?)
}

#[test]
fn a_host_that_missed_a_resize_writes_no_fence_into_the_guests_data() -> Result<()> {
    for (is_stamped, is_erased) in [(true, false), (false, false), (true, true), (false, true)] {
        let (san, cluster, mut disk) = miss_a_resize_on(San::tgt(200 * MIB)?, |cluster, disk| {
            disk.write_end()?;
            if is_stamped { cluster.drain("vm") } else { Ok(()) }
        })?;
        if is_erased {
            erase_fence_of_80_mib(&san)?;
        }
        cluster.start("h2")?;
        // This returns once h2 has judged the volume, as it would unasked as a caretaker.
        cluster.refusal(&["disk", "attach", "vm", "--host", "h2", "--force"])?;
        ensure!(old_place_of_fence(&san)? == [0; 512], "stamped: {is_stamped}");
        recover_the_missed_resize(&cluster, &mut disk)?;
    }
    Ok(())
}

#[test]
fn a_host_that_missed_a_resize_does_not_believe_a_guests_superblock() -> Result<()> {
    let place = 8 * MIB + JOURNAL - (64 << 10);
    for knows_disk in [false, true] {
        // Two slots that only start like a superblock's look torn, and that needs no knowledge of the disk.
        let mut imitation = [&b"TDE1"[..], &[0; (32 << 10) - 4]].concat().repeat(2);
        let san = San::tgt(200 * MIB)?;
        let lun = OpenOptions::new().read(true).write(true).open(san.lun_path())?;
        let (san, cluster, mut disk) = miss_a_resize_on(san, |cluster, disk| {
            disk.write_end()?;
            cluster.force_detach("vm")?;
            if knows_disk {
                imitation.resize((64 << 10) + 512, 0);
                lun.read_exact_at(&mut imitation, place)?;
            }
            Ok(())
        })?;
        lun.write_all_at(&imitation, place)?;
        disk.image[place as usize..][..imitation.len()].copy_from_slice(&imitation);

        cluster.start("h2")?;
        let before = fs::read(san.lun_path())?;
        let attached = cluster.attach("vm", "h2");
        ensure!(fs::read(san.lun_path())? == before, "the LUN has changed");
        ensure!(attached.is_err(), "it was opened at its old size");
        recover_the_missed_resize(&cluster, &mut disk)?;
    }
    Ok(())
}

#[test]
fn a_lun_that_shows_no_fence_does_not_bear_out_an_entry_from_before_a_resize() -> Result<()> {
    let detach = |cluster: &Cluster, _: &mut Disk| cluster.run(&["disk", "detach", "vm"]).map(drop);
    let (san, cluster, _) = host_that_missed_a_resize_starts_first(detach)?;
    cluster.kill("h2")?;
    // A release turns to the hosts after 5 s.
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
    cluster.waits_for(&["disk", "remove", "vm"], "h1, h2 do not give their ledgers")?;
    // The silence of one fault domain is not waited for.
    cluster.start("h2")?;
    let refusal = cluster.refusal(&["disk", "remove", "vm"])?;
    ensure!(refusal.contains("gone back in time"), "{refusal}");
    assert_eq!(old_place_of_fence(&san)?, [0; 512]);
    Ok(())
}

#[test]
fn a_lun_that_shows_no_fence_does_not_bear_out_an_entry_from_before_any_attachment() -> Result<()> {
    let (mut san, cluster) = (San::tgt(200 * MIB)?, builder().hosts(2).up()?);
    let (uri, flag) = (san.uri(), "--allow-preempt-without-abort");
    cluster.run(&["disk", "add", "vm", "--size", "8M", "--volume", &uri, flag])?;
    cluster.drain("vm")?;
    let snapshot = cluster.snapshot_etcd()?;
    Disk::attach(&cluster, 8 * MIB)?.write_end()?;
    resize(&cluster, 80 * MIB)?;

    cluster.kill_together(&["h1", "h2", "etcd"])?;
    san.restart()?;
    cluster.replace_etcd_data(Some(&snapshot))?;
    cluster.start("etcd")?;
    for verb in
        [&["checkpoint", "--job", "a", "--release"][..], &["drain"], &["detach"], &["remove"]]
    {
        let refusal = cluster.refusal(&[&["disk"], verb, &["vm", "--timeout", "20s"]].concat())?;
        // On a slow machine the search is given up, and the hosts are waited for.
        let reasons = ["a later owner than etcd knows of", "gave up after"];
        ensure!(reasons.iter().any(|it| refusal.contains(it)), "{verb:?}: {refusal}");
    }
    assert_eq!(old_place_of_fence(&san)?, [0; 512]);
    Ok(())
}

#[test]
fn an_entry_from_before_any_write_is_not_opened_at_its_old_size() -> Result<()> {
    for has_first_stamp in [true, false] {
        let (san, cluster, mut disk) = host_that_missed_a_resize_starts_first(|cluster, _| {
            cluster.run(&["disk", "detach", "vm"])?;
            if has_first_stamp {
                return Ok(());
            }
            // As release 0.3.0 leaves a disk that has never been written.
            wait_for("its last owner to leave the entry alone", || {
                cluster.edit_entry("vm", |entry| {
                    entry.stamp = Default::default();
                    entry.log.changes += 1;
                })
            })
        })?;
        if has_first_stamp {
            erase_fence_of_80_mib(&san)?;
        }
        let before = fs::read(san.lun_path())?;
        let attach = ["disk", "attach", "vm", "--host", "h2"];
        let unproved = "does not confirm its size";
        for (flags, reason) in [
            (&[][..], if has_first_stamp { "gone back in time" } else { unproved }),
            (&["--accept-restore"], unproved),
            (&["--accept-restore", "--size", "8M"], "a later owner than etcd knows of"),
            (&["--accept-restore", "--size", "80M"], "--size differs"),
        ] {
            let refusal = cluster.refusal(&[&attach, flags].concat())?;
            assert!(refusal.contains(reason), "{flags:?}: {refusal}");
        }
        cluster.refusal(&["disk", "resize", "vm", "--size", "16M", "--timeout", "20s"])?;
        ensure!(fs::read(san.lun_path())? == before, "the LUN has changed");
        recover_the_missed_resize(&cluster, &mut disk)?;
    }
    Ok(())
}

#[test]
fn a_restore_to_before_the_disk_was_added_is_accepted_only_with_its_size() -> Result<()> {
    let (mut san, cluster) = (San::tgt(80 * MIB)?, builder().hosts(2).up()?);
    let (uri, flag) = (san.uri(), "--allow-preempt-without-abort");
    let blank = fs::read(san.lun_path())?;
    cluster.run(&["disk", "add", "vm", "--size", "8M", "--volume", &uri, flag])?;
    Disk::attach(&cluster, 8 * MIB)?.write_end()?;
    cluster.force_detach("vm")?;
    OpenOptions::new().write(true).open(san.lun_path())?.write_all_at(&blank, 0)?;
    san.restart()?;

    let accept = ["disk", "attach", "vm", "--host", "h2", "--accept-restore"];
    assert!(cluster.refusal(&accept)?.contains("attach it with --size"));
    ensure!(fs::read(san.lun_path())? == blank, "the LUN has changed");
    cluster.run(&[&accept[..], &["--size", "8M"]].concat())?;
    let uri = cluster.attach("vm", "h2")?.nbd;
    Disk { uri, image: Vec::new(), version: 0 }.check(8 * MIB)
}

#[test]
fn a_first_superblock_does_not_keep_a_disk_that_was_never_served_from_being_added_again()
-> Result<()> {
    let san = San::tgt(80 * MIB)?;
    let (uri, flag) = (san.uri(), "--allow-preempt-without-abort");
    for _ in 0..2 {
        let cluster = builder().hosts(2).up()?;
        cluster.run(&["disk", "add", "vm", "--size", "8M", "--volume", &uri, flag])?;
        cluster.entry("vm").map(|entry| assert_ne!(entry.stamp, Default::default()))?;
    }
    Ok(())
}

#[test]
fn a_discard_writes_no_fence_into_a_volume_that_a_recovery_doubts() -> Result<()> {
    let (mut san, cluster) = (San::tgt(200 * MIB)?, builder().hosts(2).up()?);
    let (uri, flag) = (san.uri(), "--allow-preempt-without-abort");
    cluster.run(&["disk", "add", "vm", "--size", "8M", "--volume", &uri, flag])?;
    Disk::attach(&cluster, 8 * MIB)?.write_end()?;
    let old_flash = ["h1", "h2"].map(|host| cluster.snapshot_flash(host));
    resize(&cluster, 80 * MIB)?;
    cluster.kill_together(&["h1", "h2", "etcd"])?;
    san.restart()?;
    // With its superblock gone, no recovery finds the size.
    let lun = OpenOptions::new().write(true).open(san.lun_path())?;
    lun.write_all_at(&[0; 64 << 10], 80 * MIB + JOURNAL - (64 << 10))?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    for (host, flash) in ["h1", "h2"].into_iter().zip(old_flash) {
        cluster.roll_back_flash(host, &flash?)?;
        cluster.start(host)?;
    }
    recovery_leaves_it_stopped(&cluster, &[])?;
    cluster.run(&["disk", "remove", "vm", "--discard"])?;
    assert_eq!(old_place_of_fence(&san)?, [0; 512]);
    Ok(())
}

fn zero_superblock_of_80_mib(cluster: &Cluster) -> Result<()> {
    let volume = OpenOptions::new().write(true).open(cluster.array_path("vm"))?;
    Ok(volume.write_all_at(&[0; 64 << 10], 80 * MIB + JOURNAL - (64 << 10))?)
}

fn recovery_must_suspect_growth(cluster: &Cluster) -> Result<()> {
    wait_for("the recovery to refuse", || {
        let accept = ["recover", "--yes", "--restored", "--accept-loss", "vm"];
        let output = cluster.command(&accept).output()?;
        let said = String::from_utf8([output.stdout, output.stderr].concat())?;
        assert!(!output.status.success(), "{said}");
        ensure!(said.contains("may have been resized"), "{said}");
        Ok(())
    })
}

#[test]
fn a_guests_superblock_is_not_believed_when_a_second_resize_has_zeroed_the_real_one() -> Result<()>
{
    let cluster = builder().hosts(2).up()?;
    cluster.create_disk("vm", "8M")?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    cluster.drain("vm")?;
    let place = 8 * MIB + JOURNAL - (64 << 10);
    let superblock = fs::read(cluster.array_path("vm"))?.split_off(place as usize);
    let old_flash = ["h1", "h2"].map(|host| cluster.snapshot_flash(host));
    resize(&cluster, 80 * MIB)?;
    disk.check(80 * MIB)?;
    disk.connect()?.write(place, &superblock)?;
    cluster.drain("vm")?;

    cluster.kill_together(&["h1", "h2", "etcd"])?;
    // That resize has written its superblock ahead, and its takeover has zeroed the one before.
    leave_superblock_of_resize(&cluster, 80 * MIB, 160 * MIB)?;
    zero_superblock_of_80_mib(&cluster)?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    for (host, flash) in ["h1", "h2"].into_iter().zip(old_flash) {
        cluster.roll_back_flash(host, &flash?)?;
        cluster.start(host)?;
    }
    recovery_must_suspect_growth(&cluster)?;
    recovery_must_suspect_growth(&cluster)
}

/// The disk grows to 80 MiB between two restores of etcd. The entry that comes back knows of no
/// superblock, and an earlier recovery has raised it above the fence.
fn restore_twice(at_last: impl FnOnce(&Cluster) -> Result<()>) -> Result<(Cluster, Disk)> {
    let cluster = builder().hosts(2).up()?;
    cluster.create_disk("vm", "8M")?;
    let snapshot = || -> Result<_> {
        let [first, second] = ["h1", "h2"].map(|host| cluster.snapshot_flash(host));
        Ok((cluster.snapshot_etcd()?, [first?, second?]))
    };
    let go_back_to = |(etcd, flashes): (_, [_; 2])| -> Result<()> {
        cluster.replace_etcd_data(Some(&etcd))?;
        cluster.start("etcd")?;
        for (host, flash) in ["h1", "h2"].into_iter().zip(flashes) {
            cluster.roll_back_flash(host, &flash)?;
            cluster.start(host)?;
        }
        Ok(())
    };
    let before = snapshot()?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes", "--restored"]))?;
    let (after, raised) = (snapshot()?, cluster.show("vm")?.epoch);
    cluster.kill_together(&["h1", "h2", "etcd"])?;
    go_back_to(before)?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    resize(&cluster, 80 * MIB)?;
    disk.check(80 * MIB)?;
    disk.write_end()?;
    cluster.drain("vm")?;
    assert!(cluster.show("vm")?.epoch < raised);

    cluster.kill_together(&["h1", "h2", "etcd"])?;
    at_last(&cluster)?;
    go_back_to(after)?;
    Ok((cluster, disk))
}

#[test]
fn a_recovery_finds_the_new_size_after_two_restores_of_etcd() -> Result<()> {
    let (cluster, mut disk) = restore_twice(|_| Ok(()))?;
    recovery_must_suspect_growth(&cluster)?;
    wait_for("the recovery", || cluster.run(&["recover", "--yes", "--accept-loss", "vm"]))?;
    cluster.run(&["disk", "attach", "vm", "--host", "h1", "--force", "--accept-loss"])?;
    disk.uri = cluster.attach("vm", "h1")?.nbd;
    disk.check(80 * MIB)
}

#[test]
fn a_resize_that_was_given_up_hides_no_growth_after_two_restores_of_etcd() -> Result<()> {
    let (cluster, mut disk) =
        restore_twice(|it| leave_superblock_of_resize(it, 80 * MIB, 160 * MIB))?;
    recovery_must_suspect_growth(&cluster)?;
    recovery_must_suspect_growth(&cluster)?;
    for size in ["vm=8M", "vm=160M"] {
        recovery_leaves_it_stopped(&cluster, &["--accept-loss", "vm", "--size", size])?;
    }
    wait_for("the recovery", || cluster.run(&recover_at("vm=80M")))?;
    cluster.run(&["disk", "attach", "vm", "--host", "h1", "--force", "--accept-loss"])?;
    disk.uri = cluster.attach("vm", "h1")?.nbd;
    disk.check(80 * MIB)
}

/// The real superblock is gone, so the disk can only be added again. That is what the recovery advises.
fn only_a_new_disk_has_80_mib(cluster: &Cluster, mut disk: Disk) -> Result<()> {
    let volume = fs::read(cluster.array_path("vm"))?;
    recovery_must_suspect_growth(cluster)?;
    recovery_must_suspect_growth(cluster)?;
    let said = String::from_utf8(cluster.command(&recover_at("vm=80M")).output()?.stdout)?;
    ensure!(fs::read(cluster.array_path("vm"))? == volume, "the volume has changed");
    let id = said.split_once("pass --discard ").and_then(|(_, rest)| rest.split(',').next());
    cluster.run(&["recover", "--yes", "--discard", id.context(said.clone())?])?;
    cluster.run(&["disk", "add", "vm", "--volume", "vm.raw", "--size", "80M", "--accept-loss"])?;
    disk.uri = cluster.attach("vm", "h1")?.nbd;
    disk.check(80 * MIB)
}

#[test]
fn two_restores_of_etcd_hide_no_growth_although_the_real_superblock_is_gone() -> Result<()> {
    let (cluster, disk) = restore_twice(zero_superblock_of_80_mib)?;
    only_a_new_disk_has_80_mib(&cluster, disk)
}

#[test]
fn a_guests_superblock_is_not_believed_although_the_real_one_is_gone() -> Result<()> {
    let cluster = builder().hosts(2).up()?;
    cluster.create_disk("vm", "8M")?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    cluster.drain("vm")?;
    let place = |size| size + JOURNAL - (64 << 10);
    let superblock = fs::read(cluster.array_path("vm"))?.split_off(place(8 * MIB) as usize);
    let old_flash = ["h1", "h2"].map(|host| cluster.snapshot_flash(host));
    resize(&cluster, 80 * MIB)?;
    disk.check(80 * MIB)?;
    disk.connect()?.write(place(8 * MIB), &superblock)?;
    disk.image[place(8 * MIB) as usize..][..superblock.len()].copy_from_slice(&superblock);
    cluster.drain("vm")?;

    cluster.kill_together(&["h1", "h2", "etcd"])?;
    let volume = OpenOptions::new().write(true).open(cluster.array_path("vm"))?;
    volume.write_all_at(&[0; 64 << 10], place(80 * MIB))?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    for (host, flash) in ["h1", "h2"].into_iter().zip(old_flash) {
        cluster.roll_back_flash(host, &flash?)?;
        cluster.start(host)?;
    }
    only_a_new_disk_has_80_mib(&cluster, disk)
}

/// A disk on a LUN with two portals, whose hosts have started again with an empty etcd.
fn before_recovery(san: &mut San) -> Result<(Cluster, FaultyFile, Valve, Disk)> {
    let cluster = builder().hosts(2).up()?;
    let (drive, valve) = (san.restart_on_faulty_drive()?, Valve::new(san.portal())?);
    let (uri, portal) = (san.uri(), valve.address().to_string());
    let add = ["disk", "add", "vm", "--size", "8M", "--volume", &uri, "--portal", &portal];
    cluster.run(&[&add[..], &["--allow-preempt-without-abort"]].concat())?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    cluster.kill_together(&["h1", "h2", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    ["etcd", "h1", "h2"].into_iter().try_for_each(|name| cluster.start(name))?;
    Ok((cluster, drive, valve, disk))
}

fn recovery_leaves_it_stopped(cluster: &Cluster, flags: &[&str]) -> Result<()> {
    wait_for("the recovery", || {
        let refusal = cluster.refusal(&[&["recover", "--yes"], flags].concat())?;
        ensure!(refusal.contains("1 disk(s) stay stopped"), "{refusal}");
        Ok(())
    })
}

/// A known issue, which docs/known-issues.md lists.
#[test]
fn still_open_a_superblock_sector_that_is_slow_to_fail_keeps_its_disk_stopped() -> Result<()> {
    let (mut san, slot) = (San::tgt(200 * MIB)?, 8 * MIB + JOURNAL - (64 << 10));
    let (cluster, drive, _valve, _) = before_recovery(&mut san)?;
    drive.set(FileMode::SectorHung(slot));
    recovery_leaves_it_stopped(&cluster, &["--timeout", "1m"])?;
    recovery_leaves_it_stopped(&cluster, &["--timeout", "1m", "--accept-loss", "vm"])?;
    drive.set(FileMode::BadSector(slot));
    wait_for("the disk to open", || cluster.run(&["recover", "--yes", "--accept-loss", "vm"]))?;
    Ok(())
}

#[test]
fn one_recovery_opens_a_disk_whose_volume_is_too_slow_to_hold_the_others_up() -> Result<()> {
    let (mut san, slot) = (San::tgt(200 * MIB)?, 8 * MIB + JOURNAL - (64 << 10));
    let (cluster, drive, _valve, mut disk) = before_recovery(&mut san)?;
    drive.set(FileMode::SectorHung(slot));
    let mut recovery = cluster.command(&["recover", "--yes", "--timeout", "10m"]);
    let mut recovery = recovery.stdout(Stdio::null()).spawn()?;
    wait_until("the read", || drive.hung_operations() > 0)?;
    wait_for("etcd to open", || cluster.create_disk("other", "8M"))?;
    std::thread::sleep(Duration::from_secs(12));
    drive.set(FileMode::Working);
    ensure!(recovery.wait()?.success(), "the disk stays stopped");
    disk.uri = cluster.attach("vm", "h1")?.nbd;
    disk.check(8 * MIB)
}

/// The first run waits a minute for such a sector. With a second portal, a path has only 4 s.
#[test]
fn a_second_recovery_waits_for_a_spare_sector_that_takes_over_a_minute_to_fail() -> Result<()> {
    let mut san = San::tgt(200 * MIB)?;
    let (cluster, drive, _valve, mut disk) = before_recovery(&mut san)?;
    // This leaves the disk stopped as well, and sooner.
    drive.set(FileMode::Failing);
    recovery_leaves_it_stopped(&cluster, &[])?;

    drive.set(FileMode::SectorHung(150 * MIB));
    let mut second = cluster.command(&["recover", "--yes", "--timeout", "10m"]);
    let mut second = second.stdout(Stdio::null()).spawn()?;
    wait_until("the search", || drive.hung_operations() > 0)?;
    std::thread::sleep(Duration::from_secs(70));
    drive.set(FileMode::BadSector(150 * MIB));
    ensure!(second.wait()?.success(), "the disk stays stopped");
    disk.uri = cluster.attach("vm", "h1")?.nbd;
    disk.check(8 * MIB)
}

fn grow_on_a_lun(mut san: San, flags: &[&str]) -> Result<()> {
    let (cluster, uri) = (builder().up()?, san.uri());
    cluster.run(&[&["disk", "add", "vm", "--size", "8M", "--volume", &uri], flags].concat())?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    let epoch = cluster.show("vm")?.epoch;
    let refusal = cluster.refusal(&["disk", "resize", "vm", "--size", "80M"])?;
    assert!(refusal.contains("grow the LUN") && cluster.show("vm")?.epoch == epoch, "{refusal}");

    // The old owner sleeps through the resize. The new space has its last user's data.
    let mut stale = disk.connect()?;
    cluster.pause("h1")?;
    disk.uri = cluster.force_attach("vm", "h2")?.nbd;
    let lun = OpenOptions::new().write(true).open(san.lun_path())?;
    lun.write_all_at(&vec![0xa5; 72 << 20], 8 * MIB + JOURNAL)?;
    san.restart()?;
    resize(&cluster, 80 * MIB)?;
    disk.check(80 * MIB)?;
    disk.write_end()?;
    cluster.detach("vm")?;

    // It wakes to a LUN with no reservation, and with the guest's zeros where its copy of the fence was.
    san.restart()?;
    cluster.pause("etcd")?;
    cluster.resume("h1")?;
    stale.submit(0, tandem_guest::Request::Write { offset: 0, data: &[9; 512], fua: false })?;
    stale.poll(|_| {})?;
    std::thread::sleep(Duration::from_secs(5));
    cluster.resume("etcd")?;
    wait_until("the stale guest's answer", || {
        stale.poll(|_| {}).is_err() || stale.in_flight() == 0
    })?;
    let mut found = vec![0; disk.image.len()];
    File::open(san.lun_path())?.read_exact_at(&mut found, 0)?;
    assert!(found == disk.image, "the LUN has changed");
    disk.uri = cluster.attach("vm", "h3")?.nbd;
    disk.check(80 * MIB)
}

#[test]
fn a_disk_on_tgt_grows_once_its_lun_has_and_an_owner_that_slept_changes_nothing() -> Result<()> {
    grow_on_a_lun(San::tgt(8 * MIB + JOURNAL)?, &["--allow-preempt-without-abort"])
}

#[test]
fn a_disk_on_lio_grows_once_its_lun_has_and_an_owner_that_slept_changes_nothing() -> Result<()> {
    grow_on_a_lun(San::lio(8 * MIB + JOURNAL)?, &[])
}

/// A login puts the copy of the fence back, in space that the resize has zeroed already.
#[test]
fn the_new_space_reads_as_zeros_although_the_owner_logged_in_again_while_zeroing_it() -> Result<()>
{
    const GROWN: u64 = 32 << 30;
    // The request that is interrupted is repeated, so it must not be the first.
    const WELL_INSIDE: u64 = 2 << 30;
    let (mut san, cluster) = (San::tgt(8 * MIB + JOURNAL + MIB)?, builder().up()?);
    let lun = OpenOptions::new().read(true).write(true).open(san.lun_path())?;
    lun.set_len(GROWN + JOURNAL)?;
    san.restart()?;
    let valve = Valve::new(san.portal())?;
    let (uri, risk) = (san.uri_at(valve.address()), "--allow-preempt-without-abort");
    cluster.run(&["disk", "add", "vm", "--size", "8M", "--volume", &uri, risk])?;
    let disk = Disk::attach(&cluster, 8 * MIB)?;
    let is_zeros = |offset| {
        let mut sector = [0; 512];
        lun.read_exact_at(&mut sector, offset).is_ok() && sector == [0; 512]
    };
    lun.write_all_at(&[0xa5; 512], WELL_INSIDE)?;
    assert!(!is_zeros(8 * MIB + JOURNAL), "the copy is elsewhere");

    let mut command = cluster.command(&["disk", "resize", "vm", "--size", &GROWN.to_string()]);
    let mut command = command.stdout(Stdio::null()).spawn()?;
    wait_until("the zeroing to be under way", || {
        valve.allow(2048);
        is_zeros(WELL_INSIDE)
    })?;
    valve.spare_new_connections();
    san.restart()?;
    assert!(command.wait()?.success());
    let sector = disk.connect()?.read(8 * MIB + JOURNAL, 512)?;
    assert!(sector == [0; 512], "it has {}", String::from_utf8_lossy(&sector[..8]));
    Ok(())
}

#[test]
fn copies_and_policy_change_under_a_client() -> Result<()> {
    let cluster = builder().hosts(4).up()?;
    cluster.create_disk("vm", "8M")?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    let mut client = disk.connect()?;
    disk.write_end()?;
    assert!(cluster.refusal(&["disk", "set", "vm", "--copies", "4"])?.contains("2 or 3"));
    let set: Value = cluster.json(&["disk", "set", "vm", "--copies", "3", "--weight", "2"])?;
    assert_eq!((&set["copies"], &set["weight"]), (&3.into(), &2.into()));
    wait_for("a third copy of the dirty data", || {
        let has_it = |host: &String| {
            cluster
                .find_in_flash(host, &disk.image[7 << 20..][..512])
                .is_ok_and(|it| !it.is_empty())
        };
        ensure!(cluster.hosts().into_iter().filter(has_it).count() >= 3);
        Ok(())
    })?;

    for (policy, byte, is_in_place) in [("write-through", 1, true), ("write-back", 2, false)] {
        cluster.run(&["disk", "set", "vm", "--policy", policy])?;
        cluster.wait_for_disk("vm", policy, |view| view.state == policy)?;
        client.write(0, &[byte; 512])?;
        assert_eq!(fs::read(cluster.array_path("vm"))?[0] == byte, is_in_place);
        disk.image[..512].fill(byte);
    }
    disk.check(8 * MIB)
}

#[test]
fn a_disk_on_ceph_grows_with_its_image_and_keeps_what_only_its_journal_had() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, builder().up()?);
    cluster.run(&["disk", "add", "vm", "--volume", &ceph.create_image("vm", 8 * MIB)?])?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    ["h2", "h3"].iter().try_for_each(|host| cluster.pause(host))?;
    disk.write_end()?;
    (0..2).try_for_each(|_| resize(&cluster, 9 * MIB).map(drop))?;
    disk.check(9 * MIB)?;
    disk.write_end()?;
    cluster.kill("h1")?;
    cluster.wipe_flash("h1")?;
    ["h2", "h3"].iter().try_for_each(|host| cluster.resume(host))?;
    disk.uri = cluster.force_attach("vm", "h2")?.nbd;
    disk.check(9 * MIB)?;

    // As an interrupted command leaves it.
    ceph.run("rbd resize --no-progress vm --size 20M")?;
    disk.write_end()?;
    resize(&cluster, 20 * MIB)?;
    disk.check(20 * MIB)?;
    disk.write_end()?;
    cluster.force_detach("vm")?;
    resize(&cluster, 21 * MIB)?;
    disk.uri = cluster.attach("vm", "h3")?.nbd;
    disk.check(21 * MIB)?;
    disk.check_rbd_image(&ceph)?;
    Ok(())
}

/// A command has no fence, so one that was paused could cut short an image that has grown since.
#[test]
fn only_its_owner_grows_an_image_and_the_new_space_is_zeros_whatever_the_image_had() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, builder().up()?);
    cluster.run(&["disk", "add", "vm", "--volume", &ceph.create_image("vm", 8 * MIB)?])?;
    ceph.run("rbd resize --no-progress vm --size 16M")?;
    ceph.run("rbd bench --io-type write --io-size 4M --io-total 16M --io-threads 1 vm")?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.image = fs::read(ceph.export("vm")?)?;
    assert!(disk.image.split_off(8 << 20).iter().any(|byte| *byte != 0));
    // The first ends in the middle of an object.
    for size in [9 * MIB, 20 * MIB] {
        resize(&cluster, size)?;
        disk.check(size)?;
    }

    cluster.pause("h1")?;
    cluster.refusal(&["disk", "resize", "vm", "--size", "24M", "--timeout", "3s"])?;
    disk.check_rbd_image(&ceph)?;
    Ok(())
}

#[test]
fn a_disk_whose_image_has_been_made_smaller_keeps_its_writes_until_that_is_restored() -> Result<()>
{
    // An owner that has written holds librbd's lock, and so carries out the shrink itself.
    for has_written in [true, false] {
        let (ceph, cluster) = (Ceph::start()?, builder().up()?);
        cluster.run(&["disk", "add", "vm", "--volume", &ceph.create_image("vm", 16 * MIB)?])?;
        let mut disk = Disk::attach(&cluster, 16 * MIB)?;
        let mut write = |offset: u64, byte| {
            disk.image[offset as usize..][..16 << 10].fill(byte);
            anyhow::Ok(disk.connect()?.write(offset, &[byte; 16 << 10])?)
        };
        if has_written {
            write(0, 1)?;
            cluster.drain("vm")?;
        }
        ceph.run("rbd resize --no-progress vm --size 8M --allow-shrink")?;
        write(8 * MIB - 8192, 2)?;
        cluster.refusal(&["disk", "drain", "vm", "--timeout", "3s"])?;
        cluster.wait_for_disk("vm", "the reason", |view| {
            view.detail.as_ref().is_some_and(|it| it.contains("smaller than its disk"))
        })?;
        let refusal = cluster.refusal(&["disk", "resize", "vm", "--size", "20M"])?;
        assert!(refusal.contains(&format!("--size {}", 16 * MIB)), "{refusal}");

        resize(&cluster, 16 * MIB)?;
        cluster.drain("vm")?;
        disk.check_rbd_image(&ceph)?;
    }
    Ok(())
}

#[test]
fn a_recovery_finds_the_size_of_a_disk_on_ceph_that_no_ledger_knows_to_have_grown() -> Result<()> {
    let (ceph, cluster) = (Ceph::start()?, builder().hosts(2).up()?);
    cluster.run(&["disk", "add", "vm", "--volume", &ceph.create_image("vm", 8 * MIB)?])?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    let snapshot = cluster.snapshot_etcd()?;
    let old_flash = ["h1", "h2"].map(|host| cluster.snapshot_flash(host));
    resize(&cluster, 80 * MIB)?;
    disk.check(80 * MIB)?;
    disk.write_end()?;
    cluster.drain("vm")?;

    cluster.kill_together(&["h1", "h2", "etcd"])?;
    cluster.replace_etcd_data(Some(&snapshot))?;
    cluster.start("etcd")?;
    for (host, flash) in ["h1", "h2"].into_iter().zip(old_flash) {
        cluster.roll_back_flash(host, &flash?)?;
        cluster.start(host)?;
    }
    wait_for("the recovery", || {
        cluster.run(&["recover", "--yes", "--restored", "--accept-loss", "vm"])
    })?;
    cluster.run(&["disk", "attach", "vm", "--host", "h2", "--force", "--accept-loss"])?;
    disk.uri = cluster.attach("vm", "h2")?.nbd;
    disk.check(80 * MIB)
}

#[test]
fn a_resize_that_waits_at_a_silent_host_does_not_follow_one_that_found_nothing_to_do() -> Result<()>
{
    const DISKS: [&str; 2] = ["attached", "detached"];
    let cluster = builder().netns().up()?;
    DISKS.iter().try_for_each(|disk| cluster.create_disk(disk, "8M"))?;
    cluster.attach("attached", "h1")?;
    cluster.cut(&["h1"], &["array"])?;
    for disk in DISKS {
        cluster.refusal(&["disk", "resize", disk, "--size", "16M", "--timeout", "3s"])?;
    }
    cluster.pause("h1")?;
    cluster.run(&["disk", "resize", "detached", "--size", "8M"])?;
    // This one cannot end before the disk's host has heard of it.
    wait_for("the resize", || {
        let said =
            cluster.refusal(&["disk", "resize", "attached", "--size", "8M", "--timeout", "9s"])?;
        ensure!(said.contains("has that size"), "{said}");
        Ok(())
    })?;
    cluster.heal()?;
    cluster.resume("h1")?;
    cluster.wait_until_up("h1")?;
    for disk in DISKS {
        // This has its turn after any change that is left.
        cluster.attach(disk, "h1")?;
        cluster.run(&["disk", "set", disk, "--copies", "2"])?;
        let shown: Value = cluster.json(&["disk", "show", disk])?;
        assert_eq!(shown["size"], 8 * MIB, "{disk}");
    }
    Ok(())
}

#[test]
fn a_detached_disk_grows_although_the_first_host_has_no_path_to_its_volume() -> Result<()> {
    let cluster = builder().netns().up()?;
    cluster.create_disk("vm", "8M")?;
    cluster.cut(&["h1"], &["array"])?;
    cluster.run(&["disk", "resize", "vm", "--size", "16M", "--timeout", "90s"])?;
    assert_eq!(cluster.json::<Value>(&["disk", "show", "vm"])?["size"], 16 * MIB);
    Ok(())
}

#[test]
fn changes_that_are_asked_for_at_once_are_all_made() -> Result<()> {
    let cluster = builder().up()?;
    cluster.create_disk("vm", "8M")?;
    let commands = [
        ["set", "vm", "--copies", "3"],
        ["set", "vm", "--policy", "write-through"],
        ["set", "vm", "--copies", "3"],
        ["resize", "vm", "--size", "16M"],
    ];
    let start = |args| cluster.command(&["disk"]).args(args).stdout(Stdio::null()).spawn();
    for command in commands.map(start) {
        assert!(command?.wait()?.success());
    }
    let spec: Value = cluster.json(&["disk", "set", "vm", "--weight", "2"])?;
    assert_eq!((&spec["copies"], &spec["policy"]), (&3.into(), &"write-through".into()));
    Ok(())
}

#[test]
fn a_change_that_timed_out_does_not_undo_a_later_one() -> Result<()> {
    let cluster = builder().up()?;
    cluster.run(&["disk", "create", "vm", "--size", "8M", "--copies", "3"])?;
    cluster.attach("vm", "h1")?;
    let set = |copies, timeout| {
        cluster.command(&["disk", "set", "vm", "--copies", copies, "--timeout", timeout])
    };
    cluster.pause("array")?;
    assert!(!set("2", "2s").output()?.status.success());
    let mut later = set("3", "5m").stdout(Stdio::null()).spawn()?;
    std::thread::sleep(Duration::from_secs(2));
    cluster.resume("array")?;
    assert!(later.wait()?.success());

    // This has its turn after any change that is left.
    resize(&cluster, 16 * MIB)?;
    assert_eq!(cluster.json::<Value>(&["disk", "set", "vm", "--weight", "2"])?["copies"], 3);
    Ok(())
}

#[test]
fn a_disk_that_is_forgotten_in_the_middle_of_a_resize_comes_back_with_the_size_of_its_journal()
-> Result<()> {
    const OLD_SUPERBLOCK: u64 = 8 * MIB + JOURNAL - (64 << 10);
    let cluster = builder().hosts(2).up()?;
    cluster.create_disk("vm", "8M")?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    cluster.drain("vm")?;
    // The takeover cannot zero the old superblock, so the volume is left with two.
    for sector in (0..8).chain(64..72) {
        cluster.spoil_volume("vm", VolumeFault::Unwritable(OLD_SUPERBLOCK / 512 + sector))?;
    }
    let epoch = cluster.show("vm")?.epoch;
    let mut command = cluster.command(&["disk", "resize", "vm", "--size", "80M"]).spawn()?;
    cluster.wait_for_disk("vm", "the switch", |view| view.epoch > epoch + 64)?;
    command.kill().and_then(|()| command.wait())?;
    cluster.kill_together(&["h1", "h2", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    cluster.start("etcd")?;
    for host in ["h1", "h2"] {
        cluster.wipe_flash(host)?;
        cluster.start(host)?;
    }
    cluster.run(&["recover", "--yes"])?;
    cluster.spoil_volume("vm", VolumeFault::Heal)?;

    // The volume would look the same if the resize had been given up, and the old journal used since.
    let add = ["disk", "add", "vm", "--volume", "vm.raw", "--size", "80M", "--recover"];
    let refusal = cluster.refusal(&add)?;
    assert!(refusal.contains(&format!("--size {}", 8 * MIB)), "{refusal}");

    let volume = OpenOptions::new().write(true).open(cluster.array_path("vm"))?;
    volume.write_all_at(&[0; 64 << 10], OLD_SUPERBLOCK)?;
    cluster.run(&add)?;
    cluster.run(&["recover", "--yes", "--accept-loss", "vm"])?;
    cluster.run(&["disk", "attach", "vm", "--host", "h2", "--force", "--accept-loss"])?;
    disk.uri = cluster.attach("vm", "h2")?.nbd;
    disk.check(80 * MIB)
}

/// Leaves on the volume what a resize does that is given up just before its switch.
fn leave_superblock_of_resize(cluster: &Cluster, from: u64, to: u64) -> Result<()> {
    let place = |size| size + JOURNAL - (64 << 10);
    let volume = OpenOptions::new().read(true).write(true).open(cluster.array_path("vm"))?;
    let mut slot = vec![0; 32 << 10];
    volume.read_exact_at(&mut slot, place(from))?;
    let len = u32::from_le_bytes(slot[8..12].try_into()?) as usize;
    let mut entry: Value = serde_json::from_slice(&slot[12..][..len])?;
    entry["spec"]["size_bytes"] = to.into();
    entry["old_journal"] = serde_json::json!({"start": from, "end": from + JOURNAL});
    let json = serde_json::to_vec(&entry)?;
    let (sum, len) = (tandem_log::checksum(&json).to_le_bytes(), (json.len() as u32).to_le_bytes());
    volume.set_len(to + JOURNAL)?;
    Ok(volume.write_all_at(&[&slot[..4], &sum, &len, &json].concat(), place(to))?)
}

#[test]
fn a_resize_that_was_given_up_is_not_believed_once_a_smaller_one_has_followed() -> Result<()> {
    let cluster = builder().hosts(2).up()?;
    cluster.create_disk("vm", "8M")?;
    let mut disk = Disk::attach(&cluster, 8 * MIB)?;
    disk.write_end()?;
    cluster.drain("vm")?;
    leave_superblock_of_resize(&cluster, 8 * MIB, 80 * MIB)?;
    resize(&cluster, 10 * MIB)?;
    disk.check(10 * MIB)?;
    disk.write_end()?;
    cluster.drain("vm")?;

    let stranger = builder().hosts(2).up()?;
    fs::copy(cluster.array_path("vm"), stranger.array_path("vm"))?;
    let add = |size| ["disk", "add", "vm", "--volume", "vm.raw", "--recover", "--size", size];
    let refusal = stranger.refusal(&add("80M"))?;
    assert!(refusal.contains(&format!("--size {}", 10 * MIB)), "{refusal}");
    stranger.run(&add("10M"))?;
    stranger.run(&["recover", "--yes", "--accept-loss", "vm"])?;
    stranger.run(&["disk", "attach", "vm", "--host", "h2", "--force", "--accept-loss"])?;
    disk.uri = stranger.attach("vm", "h2")?.nbd;
    disk.check(10 * MIB)
}

#[test]
fn a_resize_goes_on_after_a_timeout_but_not_after_an_interrupt() -> Result<()> {
    // Zeroing then takes minutes for the mistyped size, and more than a second for the other.
    let cluster = builder().array_latency("100ms").up()?;
    cluster.create_disk("vm", "8M")?;
    cluster.attach("vm", "h1")?;
    let requests = || cluster.log("h1").map_or(0, |it| it.matches("changes a disk").count());
    let mut command = cluster.command(&["disk", "resize", "vm", "--size", "1T"]).spawn()?;
    wait_until("the resize to begin", || requests() > 0)?;
    std::thread::sleep(Duration::from_secs(1));
    command.kill().and_then(|()| command.wait())?;
    cluster.run(&["disk", "set", "vm", "--copies", "2"])?;
    assert_eq!(cluster.show("vm")?.size, 8 * MIB);

    // On a slow machine, a command may time out before it has asked.
    let (before, mut timeout_ms) = (requests(), 500);
    while requests() == before {
        timeout_ms *= 2;
        let timeout = format!("{timeout_ms}ms");
        cluster
            .command(&["disk", "resize", "vm", "--size", "16M", "--timeout", &timeout])
            .output()?;
    }
    cluster.wait_for_disk("vm", "the new size", |view| view.size == 16 * MIB).map(drop)
}

#[test]
fn a_set_that_finds_nothing_to_do_waits_for_an_owner_that_may_be_making_another() -> Result<()> {
    let cluster = builder().hosts(2).up()?;
    cluster.create_disk("vm", "8M")?;
    cluster.attach("vm", "h1")?;
    // Otherwise h2 would claim the disk, after which h1 can change nothing.
    cluster.kill("h2")?;
    cluster.pause("h1")?;
    wait_until("h1 to count as down", || {
        cluster.status().is_ok_and(|status| {
            let mut problems = status["problems"].as_array().into_iter().flatten();
            problems.any(|it| it["code"] == "host-down" && it["hosts"].to_string().contains("h1"))
        })
    })?;
    cluster.refusal(&["disk", "set", "vm", "--copies", "2", "--timeout", "3s"])?;
    cluster.resume("h1")?;
    cluster.run(&["disk", "set", "vm", "--copies", "2"]).map(drop)
}

#[test]
fn a_resize_that_a_caretaker_makes_waits_for_the_guests_host() -> Result<()> {
    let cluster = builder().up()?;
    cluster.create_disk("vm", "8M")?;
    let disk = Disk::attach(&cluster, 8 * MIB)?;
    cluster.wait_for_disk("vm", "a mirror", |it| it.state == "write-back")?;
    disk.connect()?.write(0, &[1; 4096])?;
    cluster.pause("h1")?;
    cluster.wait_for_disk("vm", "a caretaker", |it| it.state == "caretaker")?;
    wait_for("the caretaker's change", || {
        let outcome = cluster.run(&["disk", "resize", "vm", "--size", "16M", "--timeout", "3s"]);
        assert!(outcome.is_err(), "the resize has returned before h1 knew of it");
        ensure!(cluster.json::<Value>(&["disk", "show", "vm"])?["size"] == 16 * MIB);
        Ok(())
    })?;
    cluster.resume("h1")?;
    resize(&cluster, 16 * MIB)?;
    ensure!(disk.connect()?.read(12 * MIB, 4096)? == [0; 4096]);
    Ok(())
}
