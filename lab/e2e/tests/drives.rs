//! Hosts with several drives.

mod busy_guests;

use std::fs::{self, File};
use std::os::unix::fs::{FileExt, symlink};
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use busy_guests::under_load;
use serde_json::Value;
use tandem_admin::api::DriveState::{self, Failing, Missing, Old, Unused, Working};
use tandem_admin::api::DriveStatus;
use tandem_cluster::harness::{
    Cluster, FaultyFile, FileMode, KillOnDrop, LoopDevice, TIMEOUT, run_tool, wait_for, wait_until,
};
use tandem_guest::{Client, Stamp};

const TANDEM: &str = env!("CARGO_BIN_EXE_e2e-tandem");
const MIB: u64 = 1 << 20;

/// Nothing is destaged unless flash runs short.
fn cluster(hosts: usize, drives: u8) -> Result<Cluster> {
    Cluster::builder(TANDEM).hosts(hosts).drives(drives).flash_size("32M").set("hold", "1h").up()
}

fn paths(cluster: &Cluster, host: &str) -> Result<Vec<String>> {
    Ok(cluster.process(host)?.drives.iter().map(|it| it.display().to_string()).collect())
}

fn spare_path(cluster: &Cluster, name: &str) -> String {
    cluster.dir().join("flash").join(name).display().to_string()
}

fn drives(cluster: &Cluster, host: &str) -> Result<Vec<DriveStatus>> {
    let list: Value = cluster.json(&["host", "drive", "list", host])?;
    Ok(serde_json::from_value(list["drives"].clone())?)
}

/// Waits until the only drive that is listed at a path is in this state, and returns it.
fn wait_for_drive(
    cluster: &Cluster,
    host: &str,
    path: &str,
    state: DriveState,
) -> Result<DriveStatus> {
    wait_for(&format!("{path} to be {state:?}"), || {
        let mut here = drives(cluster, host)?;
        here.retain(|it| it.name() == path);
        ensure!(here.len() == 1 && here[0].state == state, "{here:?}");
        Ok(here.remove(0))
    })
}

fn wait_until_sound(cluster: &Cluster) -> Result<()> {
    wait_for("a sound cluster", || cluster.run(&["status", "--check", "--ignore-slowness"]))
        .map(drop)
}

fn wait_for_log(cluster: &Cluster, words: &str) -> Result<()> {
    wait_until(words, || cluster.log("h1").is_ok_and(|log| log.contains(words)))
}

fn mebibyte(number: u64, version: u64) -> Vec<u8> {
    Stamp { run: 1, disk: 0, sector: number * 2048, version }.sectors(2048)
}

/// Makes the disk `vm` on h1 if need be, and writes its first `mib` on h1 and h2.
fn write(cluster: &Cluster, mib: u64, version: u64) -> Result<()> {
    cluster.create_disk("vm", "64M")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    cluster.wait_for_disk("vm", "a mirror", |it| it.holders.len() >= 2)?;
    for number in 0..mib {
        // Small writes in this order are no stream, so they stay in flash.
        for (block, data) in mebibyte(number, version).chunks(16 << 10).enumerate().rev() {
            guest.write(number * MIB + ((block as u64) << 14), data)?;
        }
    }
    Ok(())
}

fn check(cluster: &Cluster, mib: u64, version: u64) -> Result<()> {
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    for number in 0..mib {
        ensure!(guest.read(number * MIB, MIB as u32)? == mebibyte(number, version), "MiB {number}");
    }
    Ok(())
}

/// Kills both hosts, and destroys h2's copy of everything. `meanwhile` runs while they are down.
fn leave_h1_the_only_copy(cluster: &Cluster, meanwhile: impl FnOnce() -> Result<()>) -> Result<()> {
    ensure!(cluster.show("vm")?.dirty_bytes > Some(MIB));
    cluster.kill_together(&["h1", "h2"])?;
    paths(cluster, "h2")?
        .iter()
        .filter(|it| Path::new(it).exists())
        .try_for_each(fs::remove_file)?;
    meanwhile()?;
    ["h2", "h1"].iter().try_for_each(|host| cluster.start(host))
}

fn wait_until_the_disk_waits_for_h1(cluster: &Cluster) -> Result<()> {
    cluster.wait_for_disk("vm", "to wait", |it| it.state == "waiting")?;
    let accept =
        ["disk", "attach", "vm", "--host", "h1", "--force", "--accept-loss", "--timeout", "3s"];
    cluster.refusal(&accept)?;
    ensure!(cluster.show("vm")?.state == "waiting");
    Ok(())
}

#[test]
fn one_disk_holds_more_than_one_drive_has_and_keeps_it_through_a_power_cut() -> Result<()> {
    let cluster = cluster(2, 4)?;
    write(&cluster, 40, 1)?;
    ensure!(cluster.show("vm")?.dirty_bytes > Some(32 * MIB));
    let before = drives(&cluster, "h1")?;
    ensure!(before.len() == 4 && before.iter().all(|it| it.held_bytes > Some(0)), "{before:?}");
    leave_h1_the_only_copy(&cluster, || Ok(()))?;
    check(&cluster, 40, 1)
}

#[test]
fn a_drive_that_fails_or_hangs_under_load_costs_only_its_own_copies_and_then_returns() -> Result<()>
{
    let cluster = Cluster::builder(TANDEM).drives(3).flash_size("128M").up()?;
    let path = &paths(&cluster, "h1")?[0];
    cluster.stop("h1")?;
    let drive = FaultyFile::interpose(Path::new(path), FileMode::Working, || cluster.start("h1"))?;
    let id = wait_for_drive(&cluster, "h1", path, Working)?.id;
    under_load(&cluster, |progress| {
        for mode in [FileMode::Failing, FileMode::Hung] {
            wait_for("records on the drive", || {
                ensure!(wait_for_drive(&cluster, "h1", path, Working)?.held_bytes > Some(0));
                Ok(())
            })?;
            drive.set(mode);
            wait_for_drive(&cluster, "h1", path, Failing)?;
            progress()?;
            cluster.wait_for_disk("one", "write-back with all copies", |it| {
                it.state == "write-back" && it.underprotected_bytes == Some(0)
            })?;
            let status = cluster.run(&["status"])?;
            ensure!(
                status.contains("[drive-out]") && !status.contains("[flash-failing]"),
                "{status}"
            );
            drive.set(FileMode::Working);
            ensure!(wait_for_drive(&cluster, "h1", path, Working)?.id == id);
            progress()?;
        }
        Ok(())
    })
}

#[test]
fn drives_are_added_and_removed_under_load_until_none_of_the_first_is_left() -> Result<()> {
    let cluster = Cluster::builder(TANDEM).flash_size("128M").array_iops(600).up()?;
    let device = LoopDevice::new(cluster.dir(), 128 * MIB)?;
    let (first, file) = (&paths(&cluster, "h1")?[0], &spare_path(&cluster, "a \"new\" one"));
    let device = &device.path().display().to_string();
    under_load(&cluster, |progress| {
        let steps =
            [("add", file), ("remove", first), ("add", device), ("remove", file), ("add", file)];
        for (verb, path) in steps.into_iter().flat_map(|step| [step; 2]) {
            cluster.run(&["host", "drive", verb, "h1", path])?;
            progress()?;
        }
        File::open(first)?.try_lock().context("a removed drive is still claimed")?;

        // The config names only the first drive, which is now somebody else's.
        fs::write(first, "precious")?;
        cluster.kill_together(&["h1", "h2", "h3"])?;
        cluster.up_again()?;
        progress()?;
        wait_until_sound(&cluster)?;
        ensure!(drives(&cluster, "h1")?.len() == 2 && fs::read(first)? == b"precious");
        Ok(())
    })
}

#[test]
fn a_removal_moves_the_only_copy_to_the_other_drives() -> Result<()> {
    let cluster = cluster(2, 1)?;
    write(&cluster, 6, 1)?;
    let (old, new) = (&paths(&cluster, "h1")?[0], &spare_path(&cluster, "new"));
    cluster.run(&["host", "drive", "add", "h1", new, "--size", "48M"])?;
    let advice = cluster.command(&["doctor", "--host", "h1"]).output()?.stdout;
    ensure!(String::from_utf8(advice)?.contains("add that path to hosts.h1.flash"));
    cluster.run(&["host", "drive", "remove", "h1", old])?;
    leave_h1_the_only_copy(&cluster, || Ok(fs::remove_file(old)?))?;
    check(&cluster, 6, 1)?;
    ensure!(fs::metadata(old)?.len() == 0, "a removed drive was formatted again");
    Ok(())
}

#[test]
fn the_removal_of_a_working_drive_does_not_succeed_before_the_host_has_noted_it() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let path = &paths(&cluster, "h1")?[1];
    wait_for_drive(&cluster, "h1", path, Working)?;
    // Nobody reads this pipe, so the next write of the note hangs.
    let draft = cluster.dir().join("state/h1/drives.new");
    wait_for("the pipe", || run_tool(Command::new("mkfifo").arg(&draft)))?;
    let refusal = cluster.refusal(&["host", "drive", "remove", "h1", path, "--timeout", "8s"])?;
    ensure!(refusal.contains("gave up after"), "{refusal}");
    Ok(())
}

#[test]
fn the_removal_of_a_drive_that_has_only_just_hung_returns() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let paths = paths(&cluster, "h1")?;
    wait_for_drive(&cluster, "h1", &paths[1], Working)?;
    cluster.stop("h1")?;
    let start = || cluster.start("h1");
    let drive = FaultyFile::interpose(Path::new(&paths[0]), FileMode::Working, start)?;
    paths.iter().try_for_each(|path| wait_for_drive(&cluster, "h1", path, Working).map(drop))?;
    drive.set(FileMode::Hung);
    cluster.run(&["host", "drive", "remove", "h1", &paths[0], "--force", "--timeout", "3m"])?;
    let working = drives(&cluster, "h1")?.into_iter().filter(|it| it.state == Working);
    ensure!(working.map(|it| it.path).eq([Some(paths[1].clone())]));
    Ok(())
}

#[test]
fn a_drive_that_is_removed_while_it_is_slow_to_open_stays_out() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let (path, away) = (&paths(&cluster, "h1")?[1], spare_path(&cluster, "away"));
    wait_for_drive(&cluster, "h1", path, Working)?;
    cluster.stop("h1")?;
    fs::rename(path, &away)?;
    symlink("/dev/tandem-no-such-drive", path)?;
    cluster.start("h1")?;
    wait_for_drive(&cluster, "h1", path, Unused)?;
    let count = |words| cluster.log("h1").map_or(0, |it| it.matches(words).count());
    let outcomes = || [count("opened a drive"), count("a drive is not in use")];
    let before = outcomes();

    // An attempt to open the drive waits for this claim for seconds.
    let claim = File::open(&away)?;
    claim.lock()?;
    fs::rename(&away, path)?;
    let threads = format!("/proc/{}/task", cluster.process("h1")?.pid);
    wait_until("an attempt to open it", || {
        let mut all = fs::read_dir(&threads).into_iter().flatten().flatten();
        all.any(|it| fs::read(it.path().join("comm")).is_ok_and(|name| name == b"open-flash\n"))
    })?;
    cluster.run(&["host", "drive", "remove", "h1", path, "--keep-data"])?;
    claim.unlock()?;
    wait_until("the end of that attempt", || outcomes() != before)?;
    ensure!(outcomes()[0] == before[0], "the host has taken the drive in");
    Ok(())
}

#[test]
fn a_drive_that_is_removed_just_as_it_joins_stays_out() -> Result<()> {
    let cluster = cluster(2, 1)?;
    // The host lists a new drive once it has read that drive's ledger.
    cluster.restart_with("h1", "flash_latency", "200ms")?;
    let added = spare_path(&cluster, "added");
    let _addition = KillOnDrop(cluster.command(&["host", "drive", "add", "h1", &added]).spawn()?);
    wait_until("the new drive", || {
        cluster.log("h1").is_ok_and(|it| it.contains("opened a drive"))
    })?;
    cluster.run(&["host", "drive", "remove", "h1", &added, "--keep-data"])?;
    let listed = drives(&cluster, "h1")?;
    ensure!(listed.iter().all(|it| it.name() != added), "{listed:?}");
    Ok(())
}

#[test]
fn drives_are_recognised_at_other_paths() -> Result<()> {
    let cluster = cluster(2, 3)?;
    write(&cluster, 6, 1)?;
    let (old, elsewhere) = (paths(&cluster, "h1")?, spare_path(&cluster, "elsewhere"));
    let id_at = |path: &String| Ok(wait_for_drive(&cluster, "h1", path, Working)?.id);
    let ids = old.iter().map(id_at).collect::<Result<Vec<_>>>()?;
    let new = vec![elsewhere, old[0].clone(), old[1].clone()];
    leave_h1_the_only_copy(&cluster, || {
        old.iter().zip(&new).try_for_each(|(from, to)| fs::rename(from, to))?;
        cluster.edit_config(|config| config["hosts"]["h1"]["flash"] = new.clone().into())
    })?;
    check(&cluster, 6, 1)?;
    ensure!(new.iter().map(id_at).collect::<Result<Vec<_>>>()? == ids);
    wait_until_sound(&cluster)
}

#[test]
fn a_disk_waits_for_the_drive_that_has_its_only_copy_while_that_is_old_or_empty() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let path = &paths(&cluster, "h1")?[0];
    let [older, newest] = ["older", "newest"].map(|name| spare_path(&cluster, name));
    write(&cluster, 4, 1)?;
    cluster.stop("h1")?;
    fs::copy(path, &older)?;
    cluster.start("h1")?;
    write(&cluster, 4, 2)?;
    leave_h1_the_only_copy(&cluster, || {
        fs::rename(path, &newest)?;
        Ok(fs::copy(&older, path).map(drop)?)
    })?;
    wait_for_drive(&cluster, "h1", path, Old)?;
    wait_until_the_disk_waits_for_h1(&cluster)?;
    let segments = |path| fs::read(path).map(|it| it[64 << 10..30 << 20].to_vec());
    ensure!(segments(path)? == segments(&older)?, "the old drive was written to");

    cluster.kill("h1")?;
    fs::remove_file(path)?;
    cluster.start("h1")?;
    wait_for("a new drive beside the missing one", || {
        let states = Vec::from_iter(drives(&cluster, "h1")?.into_iter().map(|it| it.state));
        ensure!(states == [Working, Working, Missing], "{states:?}");
        Ok(())
    })?;
    wait_until_the_disk_waits_for_h1(&cluster)?;

    cluster.run(&["host", "drive", "add", "h1", &newest])?;
    check(&cluster, 4, 2)
}

#[test]
fn only_a_forced_removal_gives_up_the_last_copy_and_the_loss_is_reported() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let path = &paths(&cluster, "h1")?[1];
    write(&cluster, 4, 1)?;
    leave_h1_the_only_copy(&cluster, || Ok(fs::write(path, "somebody else's")?))?;
    let id = wait_for_drive(&cluster, "h1", path, Missing)?.id.context("a member has an id")?;
    wait_until_the_disk_waits_for_h1(&cluster)?;
    cluster.waits_for(&["host", "drive", "remove", "h1", path], "--force gives that up")?;

    cluster.run(&["host", "drive", "remove", "h1", &id, "--force"])?;
    cluster.wait_for_disk("vm", "to be lost", |it| it.state == "lost")?;
    cluster.kill("h1")?;
    cluster.start("h1")?;
    cluster.wait_for_disk("vm", "to be lost still", |it| it.state == "lost")?;
    cluster.run(&["disk", "attach", "vm", "--host", "h1", "--force", "--accept-loss"]).map(drop)
}

#[test]
fn drives_that_were_given_up_and_repaired_do_not_make_a_later_power_cut_a_loss() -> Result<()> {
    let cluster = cluster(2, 2)?;
    for host in ["h1", "h2"] {
        write(&cluster, 2, 1)?;
        let path = &paths(&cluster, host)?[1];
        fs::remove_file(path)?;
        wait_for_drive(&cluster, host, path, Failing)?;
        cluster.run(&["host", "drive", "remove", host, path, "--force"])?;
        wait_until("the repair", || {
            cluster.log(host).is_ok_and(|it| it.contains("a drive has left"))
        })?;
    }
    write(&cluster, 2, 2)?;
    leave_h1_the_only_copy(&cluster, || Ok(()))?;
    check(&cluster, 2, 2)
}

#[test]
fn a_drive_that_comes_back_old_empty_or_partly_erased_needs_no_operator() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let (paths, older) = (paths(&cluster, "h1")?, spare_path(&cluster, "older"));
    type Harm<'a> = &'a dyn Fn(&str) -> std::io::Result<()>;
    let harms: [Harm<'_>; 3] =
        [&|path| fs::copy(&older, path).map(drop), &|path| fs::remove_file(path), &|path| {
            File::options().write(true).open(path)?.write_all_at(&vec![0; 1 << 20], 0)
        }];
    for ((version, harm), path) in (1..).zip(harms).zip(paths.iter().cycle()) {
        cluster.stop("h1")?;
        fs::copy(path, &older)?;
        cluster.start("h1")?;
        write(&cluster, 3, version)?;
        let before = wait_for_drive(&cluster, "h1", path, Working)?.id;
        cluster.kill("h1")?;
        harm(path)?;
        cluster.start("h1")?;
        check(&cluster, 3, version)?;
        ensure!(wait_for_drive(&cluster, "h1", path, Working)?.id != before);
        wait_until_sound(&cluster)?;
    }
    // The drives that have gone no longer make their host silent.
    write(&cluster, 3, 4)?;
    leave_h1_the_only_copy(&cluster, || Ok(()))?;
    check(&cluster, 3, 4)
}

#[test]
fn drives_that_go_back_past_a_replacement_in_a_power_cut_need_no_operator() -> Result<()> {
    let cluster = cluster(2, 2)?;
    write(&cluster, 2, 1)?;
    wait_until_sound(&cluster)?;
    let paths = paths(&cluster, "h1")?;
    cluster.stop("h1")?;
    let older = paths.iter().map(fs::read).collect::<Result<Vec<_>, _>>()?;
    cluster.start("h1")?;
    wait_until_sound(&cluster)?;
    for verb in ["remove", "add"] {
        cluster.run(&["host", "drive", verb, "h1", &paths[1]])?;
    }
    wait_until_sound(&cluster)?;
    write(&cluster, 2, 2)?;
    cluster.kill_together(&["h1", "h2"])?;
    paths.iter().zip(older).try_for_each(|(path, bytes)| fs::write(path, bytes))?;
    ["h2", "h1"].iter().try_for_each(|host| cluster.start(host))?;
    check(&cluster, 2, 2)?;
    wait_until_sound(&cluster)
}

#[test]
fn a_second_file_that_is_mounted_after_the_first_start_is_taken_in() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let (path, away) = (&paths(&cluster, "h1")?[1], spare_path(&cluster, "away"));
    wait_for_drive(&cluster, "h1", path, Working)?;
    write(&cluster, 4, 1)?;
    leave_h1_the_only_copy(&cluster, || {
        fs::remove_file(cluster.dir().join("state/h1/mounts.json"))?;
        fs::rename(path, &away)?;
        // `local start` makes no file through a link.
        Ok(symlink(spare_path(&cluster, "unmounted"), path)?)
    })?;
    cluster.wait_for_disk("vm", "to wait", |it| it.state == "waiting")?;
    let refusal = cluster.refusal(&["host", "drive", "add", "h1", path])?;
    ensure!(refusal.contains("there is no such file"), "{refusal}");
    ensure!(!Path::new(path).exists(), "h1 has made a new file");
    fs::rename(&away, path)?;
    check(&cluster, 4, 1)
}

#[test]
fn a_late_drive_is_taken_in_without_a_restart() -> Result<()> {
    let cluster = cluster(2, 1)?;
    let [added, away] = ["added", "away"].map(|name| spare_path(&cluster, name));
    cluster.run(&["host", "drive", "add", "h1", &added])?;
    write(&cluster, 4, 1)?;
    leave_h1_the_only_copy(&cluster, || Ok(fs::rename(&added, &away)?))?;
    wait_for_drive(&cluster, "h1", &added, Missing)?;
    wait_until_the_disk_waits_for_h1(&cluster)?;
    fs::rename(&away, &added)?;
    check(&cluster, 4, 1)?;
    // Until then the drive has the only copies, and its host would rightly miss it for ever.
    cluster.wait_for_disk("vm", "all copies", |it| it.underprotected_bytes == Some(0))?;

    // A path that is not in the config may lead to anybody's drive after a reboot.
    cluster.stop("h1")?;
    File::create(&added)?.set_len(32 * MIB)?;
    cluster.start("h1")?;
    wait_for_drive(&cluster, "h1", &added, Unused)?;
    ensure!(fs::read(&added)?.iter().all(|byte| *byte == 0));
    cluster.run(&["host", "drive", "remove", "h1", &added, "--keep-data"])?;
    wait_until_sound(&cluster)
}

/// Removes a drive of h1. Returns whether it is erased, if the report, the exit status and the drive agree on that.
fn remove_and_erase(cluster: &Cluster, path: &str, flags: &[&str]) -> Result<bool> {
    let words = [&["host", "drive", "remove", "h1", path, "--json"], flags].concat();
    let output = cluster.command(&words).output()?;
    let said = serde_json::from_slice::<Value>(&output.stdout)?["erased"].as_bool();
    let said = said.with_context(|| format!("{output:?}"))?;
    ensure!(output.status.success() == (said || !flags.is_empty()), "{output:?}");
    ensure!(said == is_erased(path)?, "{output:?}");
    Ok(said)
}

/// An erasure leaves the drive's id in its first 64 bytes.
fn is_erased(path: &str) -> Result<bool> {
    Ok(fs::read(path)?[64..].iter().all(|byte| *byte == 0))
}

#[test]
fn a_removal_erases_neither_another_users_data_nor_calls_another_drive_erased() -> Result<()> {
    let cluster = cluster(2, 3)?;
    write(&cluster, 8, 1)?;
    let (ours, theirs) = (paths(&cluster, "h1")?, &paths(&cluster, "h2")?[0]);
    ensure!(!remove_and_erase(&cluster, &ours[0], &["--keep-data"])?);
    // This leaves the superblock at the drive's end.
    File::options().write(true).open(&ours[0])?.write_all_at(&mebibyte(0, 2), 0)?;
    let before = fs::read(&ours[0])?;
    ensure!(!remove_and_erase(&cluster, &ours[0], &[])? && fs::read(&ours[0])? == before);

    ensure!(remove_and_erase(&cluster, &ours[1], &[])?);
    // One erased drive does not pass for another.
    fs::copy(&ours[1], &ours[0])?;
    ensure!(cluster.refusal(&["host", "drive", "remove", "h1", &ours[0]])?.contains("not erased"));
    File::options().write(true).open(&ours[1])?.write_all_at(b"precious", 8 * MIB)?;
    ensure!(!remove_and_erase(&cluster, &ours[1], &[])?);
    fs::copy(theirs, &ours[1])?;
    ensure!(!remove_and_erase(&cluster, &ours[1], &[])?);
    Ok(())
}

#[test]
fn an_erased_drive_stays_out_at_any_path_until_it_is_added_again() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let (paths, away) = (paths(&cluster, "h1")?, spare_path(&cluster, "away"));
    wait_for_drive(&cluster, "h1", &paths[1], Working)?;
    ensure!(remove_and_erase(&cluster, &paths[1], &[])?);
    cluster.kill("h1")?;
    cluster.start("h1")?;
    ensure!(remove_and_erase(&cluster, &paths[1], &[])?);

    cluster.kill("h1")?;
    for (from, to) in [(&paths[0], &away), (&paths[1], &paths[0]), (&away, &paths[1])] {
        fs::rename(from, to)?;
    }
    cluster.start("h1")?;
    wait_for_drive(&cluster, "h1", &paths[1], Working)?;
    wait_for_drive(&cluster, "h1", &paths[0], Unused)?;
    write(&cluster, 4, 1)?;
    ensure!(is_erased(&paths[0])?, "the host has taken the drive back");
    cluster.run(&["host", "drive", "add", "h1", &paths[0]])?;
    wait_for_drive(&cluster, "h1", &paths[0], Working).map(drop)
}

#[test]
fn a_drive_with_large_physical_sectors_is_not_formatted_and_is_reported_if_in_use() -> Result<()> {
    let cluster = cluster(2, 1)?;
    let devices =
        [LoopDevice::new(cluster.dir(), 32 * MIB)?, LoopDevice::new(cluster.dir(), 32 * MIB)?];
    let [used, new] = devices.each_ref().map(|it| it.path().display().to_string());
    cluster.restart_with("h1", "flash", &used)?;
    wait_for_drive(&cluster, "h1", &used, Working)?;
    cluster.stop("h1")?;

    // No loop device has such sectors, so these programs get a view of their own of what the kernel says.
    let size = cluster.dir().join("physical_block_size");
    fs::write(&size, "16384\n")?;
    let with_large_sectors = |words: &[&str]| {
        let script = r#"for it in $1 $2; do
            mount --bind "$0" /sys/block/${it#/dev/}/queue/physical_block_size; done; shift 2; exec "$@""#;
        let (tandem, mut command) = (cluster.command(words), Command::new("unshare"));
        command.args(["--mount", "sh", "-ec", script]).arg(&size).args([&used, &new]);
        command.arg(tandem.get_program()).args(tandem.get_args());
        command.envs(tandem.get_envs().filter_map(|(name, value)| Some((name, value?))));
        command
    };
    let doctor = with_large_sectors(&["doctor", "--host", "h1"]).output()?;
    ensure!(!doctor.status.success() && String::from_utf8(doctor.stdout)?.contains("16384 bytes"));
    let mut daemon = with_large_sectors(&["host", "run", "h1"]);
    let _daemon = KillOnDrop(daemon.spawn()?);
    wait_until("the warning", || {
        cluster.run(&["status"]).is_ok_and(|it| it.contains("[drive-unprotected]"))
    })?;
    // This is how an upgrade waits for each host.
    wait_for("a sound cluster", || cluster.run(&["status", "--check", "--ignore-slowness"]))?;
    ensure!(cluster.run(&["status", "--check"]).is_err());
    let refusal = cluster.refusal(&["host", "drive", "add", "h1", &new])?;
    ensure!(refusal.contains("16384 bytes"), "{refusal}");
    ensure!(fs::read(&new)?.iter().all(|byte| *byte == 0));
    Ok(())
}

#[test]
fn a_removed_drive_is_erased_unless_its_data_is_to_be_kept_or_another_is_at_its_path() -> Result<()>
{
    let cluster = cluster(2, 3)?;
    write(&cluster, 8, 1)?;
    let (paths, away) = (paths(&cluster, "h1")?, spare_path(&cluster, "away"));
    let is_erased = |path: &str, flags: &[&str]| remove_and_erase(&cluster, path, flags);
    ensure!(is_erased(&paths[0], &[])? && is_erased(&paths[0], &[])?);
    ensure!(!is_erased(&paths[1], &["--keep-data"])?);
    fs::rename(&paths[1], &away)?;
    fs::write(&paths[1], [7; 4096])?;
    ensure!(!is_erased(&paths[1], &[])? && fs::read(&paths[1])? == [7; 4096]);

    // This is what an erasure leaves that a restart has cut short.
    fs::rename(&away, &paths[1])?;
    cluster.kill("h1")?;
    let file = File::options().write(true).open(&paths[1])?;
    std::os::unix::fs::FileExt::write_all_at(&file, &vec![0; 8 << 20], 64 << 10)?;
    cluster.start("h1")?;
    ensure!(is_erased(&paths[1], &[])? && drives(&cluster, "h1")?.len() == 1);
    check(&cluster, 8, 1)
}

#[test]
fn a_removed_drive_that_a_start_finds_alone_takes_no_records() -> Result<()> {
    let cluster = cluster(2, 1)?;
    let [added, away] = ["added", "away"].map(|name| spare_path(&cluster, name));
    let first = &paths(&cluster, "h1")?[0];
    cluster.run(&["host", "drive", "add", "h1", &added])?;
    cluster.run(&["host", "drive", "remove", "h1", first, "--keep-data"])?;
    write(&cluster, 2, 1)?;
    cluster.stop("h1")?;
    // Now only etcd knows that the first drive has left.
    fs::rename(&added, &away)?;
    fs::remove_file(cluster.dir().join("state/h1/drives.json"))?;
    cluster.start("h1")?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(8 * MIB, &[9; 4096])?;
    ensure!(cluster.find_in_flash("h1", &[9; 512])?.is_empty());
    check(&cluster, 2, 1)
}

#[test]
fn a_late_drive_is_taken_in_at_a_path_where_another_was_once_removed() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let (paths, away) = (paths(&cluster, "h1")?, spare_path(&cluster, "away"));
    wait_for_drive(&cluster, "h1", &paths[1], Working)?;
    cluster.run(&["host", "drive", "remove", "h1", &paths[0]])?;
    fs::remove_file(&paths[0])?;
    cluster.run(&["host", "drive", "add", "h1", &paths[0]])?;
    write(&cluster, 4, 1)?;
    leave_h1_the_only_copy(&cluster, || {
        fs::rename(&paths[1], &away)?;
        fs::rename(&paths[0], &paths[1])?;
        Ok(symlink("/dev/tandem-no-such-drive", &paths[0])?)
    })?;
    cluster.wait_for_disk("vm", "to wait", |it| it.state == "waiting")?;
    fs::rename(&away, &paths[0])?;
    wait_for_drive(&cluster, "h1", &paths[0], Working)?;
    check(&cluster, 4, 1)
}

#[test]
fn an_addition_is_refused_if_the_only_other_drive_dies_meanwhile_and_ends_if_that_returns()
-> Result<()> {
    let cluster = cluster(2, 1)?;
    let (first, added) = (&paths(&cluster, "h1")?[0], &spare_path(&cluster, "added"));
    cluster.stop("h1")?;
    let old = FaultyFile::interpose(Path::new(first), FileMode::Working, || cluster.start("h1"))?;
    wait_for_drive(&cluster, "h1", first, Working)?;
    // An idle host only reads, so its first write is the one that lists the new drive.
    old.set(FileMode::WritesHung);
    let refusal = cluster.refusal(&["host", "drive", "add", "h1", added, "--timeout", "50s"])?;
    ensure!(!refusal.contains("gave up after"), "{refusal}");
    wait_for_drive(&cluster, "h1", added, Unused)?;
    old.set(FileMode::Working);
    wait_for_drive(&cluster, "h1", added, Working).map(drop)
}

#[test]
fn a_daemon_can_die_while_its_block_device_hangs_under_load() -> Result<()> {
    let cluster = cluster(3, 1)?;
    let path = &paths(&cluster, "h1")?[0];
    cluster.stop("h1")?;
    let start = || cluster.start("h1");
    let device = FaultyFile::interpose_device(Path::new(path), FileMode::Working, start)?;
    write(&cluster, 1, 1)?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    device.set(FileMode::Hung);
    // The device's queue has 128 places.
    (0..1000).try_for_each(|block| guest.write(block * 8192, &[7; 4096]))?;
    wait_for_drive(&cluster, "h1", path, Failing)?;
    cluster.kill("h1")
}

#[test]
fn a_daemon_that_started_beside_a_hung_block_device_exits() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let paths = paths(&cluster, "h1")?;
    wait_for_drive(&cluster, "h1", &paths[1], Working)?;
    cluster.stop("h1")?;
    let start = || cluster.start("h1");
    let _device = FaultyFile::interpose_device(Path::new(&paths[1]), FileMode::Hung, start)?;
    wait_for_drive(&cluster, "h1", &paths[0], Working)?;
    cluster.stop("h1")
}

#[test]
fn a_hung_drive_is_still_reported_after_it_has_been_let_go() -> Result<()> {
    let cluster = cluster(2, 2)?;
    let path = &paths(&cluster, "h1")?[1];
    wait_for_drive(&cluster, "h1", path, Working)?;
    cluster.stop("h1")?;
    let drive = FaultyFile::interpose(Path::new(path), FileMode::Working, || cluster.start("h1"))?;
    drive.set(FileMode::Hung);
    wait_for_drive(&cluster, "h1", path, Failing)?;
    // A failed drive keeps its place for this long.
    std::thread::sleep(Duration::from_secs(120));
    wait_for_drive(&cluster, "h1", path, Unused)?;
    drive.set(FileMode::Working);
    wait_for_drive(&cluster, "h1", path, Working).map(drop)
}

#[test]
fn a_drive_that_comes_back_as_another_device_is_taken_back_without_a_restart() -> Result<()> {
    let cluster = cluster(2, 1)?;
    let path = &paths(&cluster, "h1")?[0];
    cluster.stop("h1")?;
    let drive = FaultyFile::interpose(Path::new(path), FileMode::Working, || cluster.start("h1"))?;
    write(&cluster, 4, 1)?;
    drive.come_back_as_another_device();
    wait_for_log(&cluster, "a drive is back as another device")?;
    wait_for_drive(&cluster, "h1", path, Working)?;
    cluster.wait_for_disk("vm", "all copies", |it| it.underprotected_bytes == Some(0))?;
    ensure!(File::open(path)?.try_lock().is_err(), "the new device is not claimed");
    cluster.kill("h2")?;
    check(&cluster, 4, 1)
}

#[test]
fn a_restart_leaves_a_drive_alone_while_a_write_hangs_on_the_device_that_it_was() -> Result<()> {
    let cluster = cluster(3, 1)?;
    let path = &paths(&cluster, "h1")?[0];
    cluster.stop("h1")?;
    let start = || cluster.start("h1");
    let old_device = FaultyFile::interpose_device(Path::new(path), FileMode::Working, start)?;
    write(&cluster, 1, 1)?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    old_device.set(FileMode::WritesHung);
    guest.write(8 * MIB, &[7; 4096])?;
    wait_for_drive(&cluster, "h1", path, Failing)?;
    ensure!(old_device.hung_operations() > 0);
    cluster.kill("h1")?;

    // The path now leads to the file under that device, which nothing has claimed.
    cluster.start("h1")?;
    let log = cluster.log("h1")?;
    ensure!(log.contains("its last write to it has not finished"), "{log}");
    check(&cluster, 1, 1)?;
    cluster.kill("h1")?;
    old_device.set(FileMode::Working);
    wait_until("the old writes to end", || {
        let locks = fs::read_dir(cluster.dir().join("state/h1/locks")).into_iter().flatten();
        locks.flatten().all(|it| File::open(it.path()).is_ok_and(|it| it.try_lock().is_ok()))
    })?;
    cluster.start("h1")?;
    wait_for_drive(&cluster, "h1", path, Working)?;
    check(&cluster, 1, 1)
}

#[test]
fn an_older_copy_does_not_take_the_place_of_a_drive_that_has_failed() -> Result<()> {
    let cluster = cluster(2, 1)?;
    let path = &paths(&cluster, "h1")?[0];
    cluster.stop("h1")?;
    let older = fs::read(path)?;
    let drive = FaultyFile::interpose(Path::new(path), FileMode::Working, || cluster.start("h1"))?;
    write(&cluster, 1, 1)?;
    fs::remove_file(path).and_then(|()| fs::write(path, older))?;
    drive.set(FileMode::Failing);
    wait_for_log(&cluster, "or an older copy")?;
    wait_for_drive(&cluster, "h1", path, Failing).map(drop)
}

#[test]
fn a_stale_note_does_not_make_a_start_prefer_the_flash_that_was_replaced() -> Result<()> {
    let cluster = cluster(2, 1)?;
    let (old, new) = (paths(&cluster, "h1")?.remove(0), spare_path(&cluster, "new"));
    let note = cluster.dir().join("state/h1/drives.json");
    let stale = fs::read(&note)?;
    cluster.restart_with("h1", "flash", &new)?;
    write(&cluster, 1, 1)?;
    cluster.stop("h1")?;
    fs::write(note, stale)?;
    cluster.edit_config(|config| config["hosts"]["h1"]["flash"] = vec![&*new, &*old].into())?;
    cluster.start("h1")?;
    wait_for_drive(&cluster, "h1", &new, Working).map(drop)
}

/// Returns a cluster whose etcd is empty, with the paths from and to which a drive of h1 has been moved.
fn a_recovery_waits_for_a_host_that_lacks_a_drive() -> Result<(Cluster, [String; 2])> {
    let cluster = cluster(2, 1)?;
    let [added, away] = ["added", "away"].map(|name| spare_path(&cluster, name));
    cluster.run(&["host", "drive", "add", "h1", &added])?;
    write(&cluster, 2, 1)?;
    cluster.kill_together(&["h1", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    fs::rename(&added, &away)?;
    ["etcd", "h1"].iter().try_for_each(|name| cluster.start(name))?;
    let refusal = cluster.refusal(&["recover", "--yes", "--timeout", "10s"])?;
    ensure!(refusal.contains("h1 must be heard first"), "{refusal}");
    Ok((cluster, [added, away]))
}

#[test]
fn a_recovery_goes_on_without_a_drive_that_is_gone_and_its_host_stays() -> Result<()> {
    let (cluster, [added, _]) = a_recovery_waits_for_a_host_that_lacks_a_drive()?;
    cluster.run(&["recover", "--yes", "--gone-drives", "h1"])?;
    check(&cluster, 2, 1)?;
    cluster.run(&["host", "drive", "remove", "h1", &added, "--keep-data"])?;
    wait_until_sound(&cluster)
}

#[test]
fn a_recovery_goes_on_when_the_missing_drive_is_back() -> Result<()> {
    let (cluster, [added, away]) = a_recovery_waits_for_a_host_that_lacks_a_drive()?;
    fs::rename(&away, &added)?;
    wait_for("a recovery", || cluster.run(&["recover", "--yes"]))?;
    check(&cluster, 2, 1)
}

#[test]
fn nobody_elses_drive_is_added_and_the_last_is_not_removed() -> Result<()> {
    let cluster = cluster(2, 1)?;
    let [text, image, copy, tiny] =
        ["text", "image", "copy", "tiny"].map(|it| spare_path(&cluster, it));
    let (own, neighbours) = (&paths(&cluster, "h1")?[0], &paths(&cluster, "h2")?[0]);
    fs::write(&text, "precious")?;
    let file = File::create(&image)?;
    file.set_len(64 * MIB).and_then(|()| file.write_all_at(b"precious", 40 * MIB))?;
    fs::copy(own, &copy)?;
    let contents = || [&text, &image].map(|it| fs::read(it).ok());
    let before = contents();
    for (args, reason) in [
        (&["add", "h1", &text][..], "holds data"),
        (&["add", "h1", &text, "--erase"], "holds data"),
        (&["add", "h1", &image], "pass --erase"),
        (&["add", "h1", neighbours], "belongs to host h2"),
        (&["add", "h1", &copy], "one is a copy"),
        (&["add", "h1", &spare_path(&cluster, "")], "neither a regular file nor a block device"),
        (&["add", "h1", "/dev/no-such-drive"], "no such device"),
        (&["add", "h1", "relative"], "absolute path"),
        (&["add", "h1", &tiny, "--size", "1M"], "too few to format"),
        (&["remove", "h1", &text], "has never had a drive"),
        (&["remove", "h1", own], "no other drive"),
        (&["remove", "h1", own, "--force"], "no other drive"),
    ] {
        let refusal = cluster.refusal(&[&["host", "drive"], args].concat())?;
        ensure!(refusal.contains(reason), "{args:?}: {refusal}");
    }
    ensure!(contents() == before && drives(&cluster, "h1")?.len() == 1);
    wait_until_sound(&cluster)
}

#[test]
fn a_start_finds_a_large_drives_dirty_data_and_its_saved_cache() -> Result<()> {
    const SEGMENTS: u64 = 10_000;
    let builder = Cluster::builder(TANDEM).hosts(2).flash_size("64M").set("hold", "1h");
    let cluster = builder.set("scrub_bytes_per_second", "0").up()?;
    // Unlike the builder's devices, this one takes memory only where it is written.
    let device = LoopDevice::new(cluster.dir(), SEGMENTS * 4 * MIB)?;
    cluster.kill("h1")?;
    cluster.edit_config(|config| {
        config["hosts"]["h1"]["flash"] = device.path().display().to_string().into();
        config["hosts"]["h1"]["flash_size"] = format!("{}M", SEGMENTS * 4).into();
    })?;
    cluster.start("h1")?;
    write(&cluster, 9, 1)?;
    cluster.drain("vm")?;
    cluster.stop("h1")?;
    cluster.start("h1")?;
    check(&cluster, 9, 1)?;
    ensure!(cluster.json::<Value>(&["disk", "show", "vm"])?["read_misses"] == 0);

    write(&cluster, 9, 2)?;
    cluster.kill_together(&["h1", "h2"])?;
    cluster.wipe_flash("h2")?;
    ["h2", "h1"].iter().try_for_each(|host| cluster.start(host))?;
    cluster.wait_until_up("h1")?;
    check(&cluster, 9, 2)
}

/// A drive that is added to a small one has small segments, and so has enough of them for the skip map of 0.4.0.
#[test]
fn a_large_drive_that_went_back_in_time_while_it_was_clean_keeps_later_writes() -> Result<()> {
    let cluster = cluster(2, 1)?;
    let (small, large) = (&paths(&cluster, "h1")?[0], spare_path(&cluster, "large"));
    cluster.run(&["host", "drive", "add", "h1", &large, "--size", "1100M"])?;
    cluster.run(&["host", "drive", "remove", "h1", small])?;
    write(&cluster, 1, 1)?;
    cluster.drain("vm")?;
    // This is all that follows the segments.
    let drive = File::options().read(true).write(true).open(&large)?;
    let (offset, mut older) = (1096 * MIB, vec![0; 4 * MIB as usize]);
    drive.read_exact_at(&mut older, offset)?;
    for version in 2..6 {
        write(&cluster, 8, version)?;
        cluster.drain("vm")?;
    }
    drive.write_all_at(&older, offset)?;
    write(&cluster, 2, 6)?;
    leave_h1_the_only_copy(&cluster, || Ok(()))?;
    check(&cluster, 2, 6)
}
