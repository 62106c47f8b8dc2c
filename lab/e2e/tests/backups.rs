//! Incremental backups on real processes.

mod idle_qemu;

use std::collections::BTreeSet;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, chown};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};
use std::sync::mpsc;
use std::time::Instant;
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tandem_admin::Config;
use tandem_cluster::harness::{Cluster, KillOnDrop, TIMEOUT, run_tool, wait_for};
use tandem_guest::Client;
use tandem_tls::RevocationList;

use crate::idle_qemu::qemu_with;

const MIB: usize = 1 << 20;
const CHUNK: u64 = 64 << 10;

fn cluster() -> Result<Cluster> {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).up()
}

/// The chunks that have this type in a context.
fn chunks(uri: &str, context: &str, kind: u64) -> Result<BTreeSet<u64>> {
    let map = run_tool(Command::new("nbdinfo").args(["--json", &format!("--map={context}"), uri]))?;
    let map: Vec<Value> = serde_json::from_str(&map)?;
    let place = |it: &Value| it["offset"].as_u64().zip(it["length"].as_u64());
    let extents = map.iter().filter(|it| it["type"] == kind).filter_map(place);
    Ok(extents.flat_map(|(offset, len)| offset / CHUNK..(offset + len).div_ceil(CHUNK)).collect())
}

/// Makes a checkpoint, and returns its URI and what the command says has changed.
fn checkpoint(cluster: &Cluster, flags: &[&str]) -> Result<(String, Value)> {
    let mut made: Value = cluster.json(&[&["disk", "checkpoint", "vm"], flags].concat())?;
    Ok((made["nbd"].as_str().context("no URI")?.to_owned(), made["changed"].take()))
}

#[test]
fn scattered_writes_to_a_terabyte_are_mapped_exactly_after_their_owners_death() -> Result<()> {
    let (cluster, rng) = (cluster()?, &mut fastrand::Rng::with_seed(2));
    cluster.create_disk("vm", "1T")?;
    let mut disk = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    let (first, _) = checkpoint(&cluster, &["--job", "a"])?;
    cluster.run(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?;
    let written = BTreeSet::from_iter((0..1000).map(|_| rng.u64(..(1 << 40) / CHUNK)));
    for (count, chunk) in written.iter().enumerate() {
        disk.write(chunk * CHUNK + rng.u64(..16) * 4096, &[1; 4096])?;
        if count == 500 {
            cluster.drain("vm")?;
        }
    }
    cluster.kill("h1")?;
    cluster.force_attach("vm", "h2")?;

    let (uri, changed) = checkpoint(&cluster, &["--job", "b", "--since", "a"])?;
    let (context, bytes) = ("qemu:dirty-bitmap:a", written.len() as u64 * CHUNK);
    let id = first.strip_suffix("-checkpoint.nbd").and_then(|it| it.get(it.len() - 16..));
    let expected = json!({"context": context, "bytes": bytes, "everything_because": null, "since_checkpoints": [id]});
    assert_eq!(changed, expected);
    assert_eq!(chunks(&uri, context, 1)?, written);
    assert_eq!(chunks(&uri, "base:allocation", 0)?, written);

    // Neither the maps nor the frames of the shorter ring are taken for somebody's data.
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    let volume = cluster.array_path("vm").display().to_string();
    cluster.run(&["disk", "add", "vm", "--volume", &volume, "--size", "1T"]).map(drop)
}

#[test]
fn an_unknown_job_marks_everything_and_the_command_says_so() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    cluster.attach("vm", "h1")?;
    let (uri, changed) = checkpoint(&cluster, &["--job", "b", "--since", "a"])?;
    assert!(changed["everything_because"].is_string() && changed["bytes"] == 8 << 20, "{changed}");
    let command =
        |since| ["disk", "checkpoint", "vm", "--job", "b", "--existing", "--since", since];
    assert!(cluster.run(&command("a"))?.contains("which is all of it"));
    assert!(cluster.refusal(&command("c"))?.contains("made with --since a"));

    let info: Value =
        serde_json::from_str(&run_tool(Command::new("nbdinfo").args(["--json", &uri]))?)?;
    assert_eq!(info["exports"][0]["contexts"], json!(["base:allocation", "qemu:dirty-bitmap:a"]));
    assert_eq!(chunks(&uri, "qemu:dirty-bitmap:a", 1)?.len(), 128);
    assert!(chunks(&uri, "qemu:dirty-bitmap:c", 1).is_err());
    Ok(())
}

/// `tandem` as a machine would run it that has only the backups' key.
fn as_backup_user(cluster: &Cluster) -> Result<Command> {
    let (config, own) = (Config::load(&cluster.config_path())?, cluster.dir().join("backup-user"));
    fs::create_dir_all(&own)?;
    for name in ["ca.crt", "backup.crt", "backup.key"] {
        fs::copy(config.certs.join(name), own.join(name))?;
    }
    fs::write(own.join("tandem.toml"), toml::to_string(&Config { certs: own.clone(), ..config })?)?;
    let mut command = Command::new(env!("CARGO_BIN_EXE_e2e-tandem"));
    command.env("TANDEM_CONFIG", own.join("tandem.toml")).arg("--json");
    Ok(command)
}

fn backup(cluster: &Cluster, words: &[&str]) -> Result<Command> {
    let mut command = as_backup_user(cluster)?;
    command.args(["backup", "--to"]);
    command.arg(cluster.dir().join("backups")).args(words);
    Ok(command)
}

fn back_up(cluster: &Cluster, words: &[&str]) -> Result<Value> {
    let mut report: Value = serde_json::from_str(&run_tool(&mut backup(cluster, words)?)?)?;
    Ok(report["disks"].take())
}

fn image(report: &Value) -> Result<PathBuf> {
    Ok(report["image"].as_str().context("no image")?.into())
}

/// The folders of finished and unfinished runs, the oldest first.
fn runs(folder: &Path) -> Result<Vec<PathBuf>> {
    let paths = fs::read_dir(folder)?.map(|it| Ok(it?.path())).collect::<Result<BTreeSet<_>>>()?;
    Ok(paths.into_iter().filter(|it| !it.ends_with(".lock")).collect())
}

/// The error of a run that must fail.
fn failure(command: &mut Command) -> Result<Value> {
    let output = command.output()?;
    ensure!(!output.status.success(), "it has succeeded");
    Ok(serde_json::from_slice::<Value>(&output.stdout)?["error"].take())
}

fn contents(image: &Path) -> Result<Vec<u8>> {
    let raw = tempfile::NamedTempFile::new()?;
    run_tool(Command::new("qemu-img").args(["convert", "-O", "raw"]).args([image, raw.path()]))?;
    Ok(fs::read(raw.path())?)
}

/// A disk of the group `guest`, and what it must hold.
struct Disk {
    name: &'static str,
    uri: String,
    model: Vec<u8>,
}

impl Disk {
    fn full(cluster: &Cluster, name: &'static str, mib: usize) -> Result<Self> {
        cluster.create_disk(name, &format!("{mib}M"))?;
        let (uri, mut model) = (cluster.attach(name, "h1")?.nbd, vec![0; mib * MIB]);
        cluster.run(&["disk", "set", name, "--group", "guest"])?;
        fastrand::fill(&mut model);
        let mut disk = Client::connect(&uri, TIMEOUT)?;
        (0..).step_by(MIB).zip(model.chunks(MIB)).try_for_each(|(at, it)| disk.write(at, it))?;
        cluster.drain(name).map(|()| Self { name, uri, model })
    }

    /// A day of writes and trims.
    fn work(&mut self, rng: &mut fastrand::Rng) -> Result<()> {
        let mut disk = wait_for("the disk", || Ok(Client::connect(&self.uri, TIMEOUT)?))?;
        for count in 0..30 {
            let len = 512 * rng.usize(1..=if count == 0 { 20_000 } else { 128 });
            let offset = 512 * rng.usize(..=(self.model.len() - len) / 512);
            let data = &mut self.model[offset..][..len];
            if count % 4 == 0 {
                data.fill(0);
                disk.trim(offset as u64, len.try_into()?)?;
            } else {
                rng.fill(data);
                disk.write(offset as u64, data)?;
            }
        }
        Ok(())
    }
}

#[test]
fn a_guests_week_of_backups_restores_every_night_and_only_the_first_is_full() -> Result<()> {
    let (cluster, rng) = (cluster()?, &mut fastrand::Rng::with_seed(1));
    let mut disks = [Disk::full(&cluster, "db", 24)?, Disk::full(&cluster, "log", 16)?];
    let mut nights = Vec::new();
    for night in 0..7 {
        for disk in &mut disks {
            disk.work(rng)?;
            match night {
                1 => cluster.drain(disk.name)?,
                2 => {
                    cluster.run(&["disk", "resize", disk.name, "--size", "36M"])?;
                    disk.model.resize(36 * MIB, 0);
                }
                _ => {}
            }
        }
        match night {
            3 => {
                disks
                    .iter_mut()
                    .try_for_each(|it| cluster.migrate(it.name, "h2").map(|to| it.uri = to.nbd))?;
            }
            4 => {
                cluster.kill("h2")?;
                cluster.run(&["host", "failover", "h2", "--to", "h3"])?;
                disks
                    .iter_mut()
                    .try_for_each(|it| cluster.attach(it.name, "h3").map(|to| it.uri = to.nbd))?;
                cluster.start("h2")?;
            }
            // The owner has no mirror, and writes through.
            5 => {
                cluster.kill_together(&["h1", "h2"])?;
                disks.iter_mut().try_for_each(|it| it.work(rng))?;
                cluster.kill("h3")?;
                ["h1", "h2", "h3"].into_iter().try_for_each(|host| cluster.start(host))?;
            }
            _ => {}
        }
        disks.iter_mut().try_for_each(|it| it.work(rng))?;
        let report = back_up(&cluster, &["--group", "guest"])?;
        for disk in &disks {
            ensure!(report[disk.name]["full"] == (night == 0), "night {night}: {report}");
            nights.push((image(&report[disk.name])?, disk.model.clone()));
        }
    }
    for (image, model) in &nights {
        ensure!(contents(image)? == *model, "{} is not the disk as it was", image.display());
    }

    // The manual's restore, over a disk that has other data.
    let (image, model) = &nights[6];
    let mut convert = Command::new("qemu-img");
    run_tool(convert.args(["convert", "-n", "-W", "-O", "raw"]).arg(image).arg(&disks[0].uri))?;
    let mut disk = Client::connect(&disks[0].uri, TIMEOUT)?;
    for (at, part) in (0..).step_by(MIB).zip(model.chunks(MIB)) {
        ensure!(disk.read(at, MIB.try_into()?)? == part, "the restored disk differs at {at}");
    }
    Ok(())
}

#[test]
fn a_run_that_is_killed_at_any_moment_costs_the_next_nothing() -> Result<()> {
    let (cluster, rng) = (cluster()?, &mut fastrand::Rng::with_seed(3));
    let mut disks = [Disk::full(&cluster, "db", 16)?, Disk::full(&cluster, "log", 16)?];
    let began = Instant::now();
    back_up(&cluster, &["db", "log"])?;
    let whole_run = began.elapsed();
    for _ in 0..12 {
        disks.iter_mut().try_for_each(|it| it.work(rng))?;
        let mut run = backup(&cluster, &["db", "log"])?.stdout(Stdio::null()).spawn()?;
        thread::sleep(whole_run.mul_f64(rng.f64()));
        run.kill().and_then(|()| run.wait())?;
    }
    let report = back_up(&cluster, &["db", "log"])?;
    for disk in &disks {
        ensure!(report[disk.name]["full"] == false, "{report}");
        ensure!(contents(&image(&report[disk.name])?)? == disk.model);
        ensure!(cluster.json::<Value>(&["disk", "show", disk.name])?["checkpoint"].is_null());
    }
    for path in runs(&cluster.dir().join("backups"))? {
        ensure!(path.extension().is_none() && fs::read_dir(&path)?.count() == 2, "{path:?}");
    }
    Ok(())
}

#[test]
fn a_backup_is_full_if_its_chain_has_lost_an_image_and_leaves_another_jobs_checkpoint() -> Result<()>
{
    let cluster = cluster()?;
    let code = |name| anyhow::Ok(failure(&mut backup(&cluster, &[name])?)?["code"].take());
    assert_eq!(code("absent")?, "no-such-disk");
    let disk = Disk::full(&cluster, "vm", 4)?;
    let first = image(&back_up(&cluster, &["vm"])?["vm"])?;
    assert_eq!(back_up(&cluster, &["vm"])?["vm"]["copied_bytes"], 0);
    fs::remove_file(first)?;
    let report = &back_up(&cluster, &["vm"])?["vm"];
    assert!(report["full"] == true && contents(&image(report)?)? == disk.model, "{report}");
    assert_eq!(back_up(&cluster, &["vm", "--full"])?["vm"]["copied_bytes"], 4 * MIB);

    checkpoint(&cluster, &["--job", "other"])?;
    assert_eq!(code("vm")?, "checkpoint-of-other-job");
    assert_eq!(runs(&cluster.dir().join("backups"))?.len(), 4);
    cluster.run(&["disk", "checkpoint", "vm", "--job", "other", "--release"]).map(drop)
}

#[test]
fn a_backup_is_full_if_an_earlier_image_was_cut_short() -> Result<()> {
    let cluster = cluster()?;
    let disk = Disk::full(&cluster, "vm", 4)?;
    let mut full = image(&back_up(&cluster, &["vm"])?["vm"])?;
    for cut_bytes in [512, MIB as u64] {
        assert_eq!(back_up(&cluster, &["vm"])?["vm"]["full"], false);
        let file = fs::File::options().write(true).open(full)?;
        file.set_len(file.metadata()?.len() - cut_bytes)?;
        let report = &back_up(&cluster, &["vm"])?["vm"];
        full = image(report)?;
        assert!(report["full"] == true && contents(&full)? == disk.model, "{report}");
    }
    Ok(())
}

#[test]
fn a_chain_ends_before_it_is_too_long_for_qemu() -> Result<()> {
    let cluster = cluster()?;
    let disk = Disk::full(&cluster, "vm", 1)?;
    let first = image(&back_up(&cluster, &["vm"])?["vm"])?;
    // Empty images stand for 88 earlier nights.
    let night = |number: u32| format!("../backup-20000101T000000-{number:08x}/vm.qcow2");
    let rest_on = |image: &Path, number| {
        let words = ["rebase", "-u", "-F", "qcow2", "-b", &night(number)];
        run_tool(Command::new("qemu-img").args(words).arg(image))
    };
    for number in 0..88 {
        let image = first.with_file_name(night(number));
        fs::create_dir(image.parent().context("no folder")?)?;
        run_tool(Command::new("qemu-img").args(["create", "-f", "qcow2"]).arg(&image).arg("1M"))?;
        fs::File::options().write(true).open(&image)?.set_len(4 * CHUNK)?;
        number.checked_sub(1).map(|earlier| rest_on(&image, earlier)).transpose()?;
    }
    rest_on(&first, 87)?;

    for is_full in [false, true, false] {
        let report = &back_up(&cluster, &["vm"])?["vm"];
        assert!(report["full"] == is_full && contents(&image(report)?)? == disk.model, "{report}");
    }
    Ok(())
}

#[test]
fn nothing_from_a_full_run_on_needs_an_earlier_folder() -> Result<()> {
    let cluster = cluster()?;
    let disks = [Disk::full(&cluster, "a", 1)?, Disk::full(&cluster, "b", 1)?];
    let first = image(&back_up(&cluster, &["a", "b"])?["a"])?;
    back_up(&cluster, &["a", "--full"])?;
    let refusal = String::from_utf8(backup(&cluster, &["b"])?.output()?.stdout)?;
    assert!(refusal.contains("give each guest a folder of its own"), "{refusal}");

    // Release 0.6.0 locks the folder. Of another machine's run, NFS shows only the file's lock.
    for locked in ["backups", "backups/.lock"] {
        let other_run = fs::File::open(cluster.dir().join(locked))?;
        other_run.lock()?;
        let refusal = String::from_utf8(backup(&cluster, &["a"])?.output()?.stdout)?;
        assert!(refusal.contains("another run is using it"), "{refusal}");
    }

    let report = back_up(&cluster, &["a", "b"])?;
    fs::remove_dir_all(first.parent().context("no folder")?)?;
    for disk in &disks {
        ensure!(contents(&image(&report[disk.name])?)? == disk.model);
    }
    Ok(())
}

#[test]
fn other_users_cannot_read_a_backup() -> Result<()> {
    let cluster = cluster()?;
    Disk::full(&cluster, "vm", 1)?;
    let image = image(&back_up(&cluster, &["vm"])?["vm"])?;
    for path in image.ancestors().take(2) {
        assert_eq!(fs::metadata(path)?.mode() & 0o007, 0, "{path:?}");
    }
    Ok(())
}

#[test]
fn a_guests_qemu_can_neither_read_backups_nor_lock_their_folder() -> Result<()> {
    let (cluster, sockets_group, other_group) = (cluster()?, 64999, 64998);
    let (folder, open) = (cluster.dir().join("backups"), || fs::Permissions::from_mode(0o755));
    Disk::full(&cluster, "vm", 1)?;
    fs::set_permissions(cluster.dir(), open())?;
    chown(cluster.dir().join("sockets/h1"), None, Some(sockets_group))?;
    // Nobody can lock what they cannot open.
    let opens = |group: u32, path: &Path| {
        let mut shell = Command::new("sh");
        run_tool(shell.args(["-c", r#": <"$0""#]).arg(path).uid(64055).gid(group)).is_ok()
    };
    let back_up_as = |group: u32| {
        let report = run_tool(backup(&cluster, &["vm"])?.gid(group))?;
        image(&serde_json::from_str::<Value>(&report)?["disks"]["vm"])
    };
    let first = back_up_as(sockets_group)?;
    let paths = [&folder, &folder.join(".lock"), &first];
    assert!(!paths.iter().any(|it| opens(sockets_group, it)));

    // Release 0.6.0 leaves these open. The folder itself may have any group.
    for path in first.ancestors().skip(1).take(2) {
        fs::set_permissions(path, open())?;
    }
    chown(&folder, None, Some(other_group))?;
    assert!(opens(sockets_group, &folder) && opens(sockets_group, &first));
    let second = back_up_as(sockets_group)?;
    assert!(!paths.iter().chain([&&second]).any(|it| opens(sockets_group, it)));
    let third = back_up_as(other_group)?;
    assert!(opens(other_group, &folder) && opens(other_group, &third));
    Ok(())
}

#[test]
fn a_folder_keeps_its_setgid_bit_if_the_backups_user_is_not_in_its_group() -> Result<()> {
    let (cluster, copiers) = (cluster()?, 64998);
    let folder = cluster.dir().join("backups");
    Disk::full(&cluster, "vm", 1)?;
    fs::create_dir(&folder)?;
    chown(&folder, None, Some(copiers))?;
    fs::set_permissions(&folder, fs::Permissions::from_mode(0o2755))?;
    // Without that capability, root loses the bit as any other user does.
    let (run, mut user) = (backup(&cluster, &["vm"])?, Command::new("setpriv"));
    user.args(["--bounding-set=-fsetid", "--inh-caps=-fsetid"]);
    user.arg(run.get_program()).args(run.get_args());
    user.envs(run.get_envs().filter_map(|(name, value)| Some((name, value?))));
    let image = image(&serde_json::from_str::<Value>(&run_tool(&mut user)?)?["disks"]["vm"])?;
    assert_eq!(folder.metadata()?.mode() & 0o7777, 0o2755);
    assert_eq!(image.metadata()?.gid(), copiers);

    back_up(&cluster, &["vm"])?;
    assert_eq!(folder.metadata()?.mode() & 0o7777, 0o2751);
    Ok(())
}

/// Has a run reach only h1, and through a gate. That asks `admits` about each call, with whether the run
/// has begun to copy `vm`.
fn gate(cluster: &Cluster, mut admits: impl FnMut(bool) -> bool + Send + 'static) -> Result<()> {
    let (path, gate) =
        (cluster.dir().join("backup-user/tandem.toml"), TcpListener::bind("127.0.0.1:0")?);
    let mut config = Config::load(&path)?;
    config.hosts.retain(|host, _| host.as_str() == "h1");
    let host = config.hosts.values_mut().next().context("no host")?;
    let address = std::mem::replace(&mut host.admin, gate.local_addr()?.to_string());
    fs::write(&path, toml::to_string(&config)?)?;

    let folder = cluster.dir().join("backups");
    thread::spawn(move || -> Result<()> {
        for caller in gate.incoming() {
            let (caller, run) =
                (caller?, runs(&folder)?.pop().filter(|it| it.extension().is_some()));
            let image = run.and_then(|it| fs::metadata(it.join("vm.qcow2")).ok());
            if !admits(image.is_some_and(|it| it.len() > 0)) {
                continue;
            }
            let host = TcpStream::connect(&address)?;
            for (mut from, mut to) in [(caller.try_clone()?, host.try_clone()?), (host, caller)] {
                thread::spawn(move || {
                    io::copy(&mut from, &mut to).and(to.shutdown(Shutdown::Write))
                });
            }
        }
        Ok(())
    });
    Ok(())
}

#[test]
fn a_run_waits_for_hosts_that_do_not_answer_before_its_copy_and_after_it() -> Result<()> {
    let cluster = cluster()?;
    let disk = Disk::full(&cluster, "vm", 1)?;
    let (mut command, mut calls_to_drop) = (backup(&cluster, &["vm"])?, [0..3, 0..3]);
    gate(&cluster, move |has_copied| calls_to_drop[usize::from(has_copied)].next().is_none())?;
    let report: Value = serde_json::from_str(&run_tool(&mut command)?)?;
    ensure!(contents(&image(&report["disks"]["vm"])?)? == disk.model);
    ensure!(cluster.json::<Value>(&["disk", "show", "vm"])?["checkpoint"].is_null());
    Ok(())
}

/// Holds a run of `vm` between its copy and its release, calls `meanwhile` with its job, and returns its error.
fn failure_after_copy(
    cluster: &Cluster,
    meanwhile: impl FnOnce(&str) -> Result<()>,
) -> Result<Value> {
    let ((copied, has_copied), (go_on, may_go_on)) = (mpsc::channel(), mpsc::channel::<()>());
    let mut command = backup(cluster, &["vm"])?;
    // Once either channel is closed, every call passes at once.
    gate(cluster, move |is_late| {
        !is_late || copied.send(()).is_err() || may_go_on.recv().is_err()
    })?;
    let run = thread::spawn(move || failure(&mut command));
    has_copied.recv_timeout(TIMEOUT)?;
    let shown: Value = cluster.json(&["disk", "show", "vm"])?;
    meanwhile(shown["checkpoint"]["job"].as_str().context("no job")?)?;
    drop(go_on);
    run.join().expect("it does not panic")
}

/// Revokes the backups' key between a run's copy and its release. The run can also read `keys`.
fn run_across_a_revocation(cluster: &Cluster, keys: &[&str]) -> Result<Output> {
    let mut command = backup(cluster, &["vm"])?;
    let certs = cluster.dir().join("backup-user");
    let hand_over = |name: &str| fs::copy(cluster.dir().join("certs").join(name), certs.join(name));
    keys.iter().try_for_each(|it| hand_over(it).map(drop))?;
    let ((copied, has_copied), (go_on, may_go_on)) = (mpsc::channel(), mpsc::channel::<()>());
    gate(cluster, move |is_late| {
        !is_late || copied.send(()).is_err() || may_go_on.recv().is_err()
    })?;
    let run = thread::spawn(move || command.output());
    has_copied.recv_timeout(TIMEOUT)?;
    cluster.run(&["certs", "revoke", "h3"])?;
    // A daemon keeps its own folder's list current.
    fs::create_dir(certs.join("revoked"))?;
    fs::copy(RevocationList::path(&cluster.dir().join("certs")), RevocationList::path(&certs))?;
    drop(go_on);
    Ok(run.join().expect("it does not panic")?)
}

#[test]
fn a_run_whose_key_is_revoked_goes_on_with_its_hosts_key() -> Result<()> {
    let cluster = cluster()?;
    let disk = Disk::full(&cluster, "vm", 1)?;
    let output = run_across_a_revocation(&cluster, &["host-h1.crt", "host-h1.key"])?;
    ensure!(output.status.success(), "{output:?}");
    let report: Value = serde_json::from_slice(&output.stdout)?;
    ensure!(contents(&image(&report["disks"]["vm"])?)? == disk.model);
    ensure!(cluster.json::<Value>(&["disk", "show", "vm"])?["checkpoint"].is_null());
    Ok(())
}

#[test]
fn a_run_whose_only_key_is_revoked_fails_and_says_so() -> Result<()> {
    let cluster = cluster()?;
    Disk::full(&cluster, "vm", 1)?;
    let output = run_across_a_revocation(&cluster, &[])?;
    let said = String::from_utf8([output.stdout, output.stderr].concat())?;
    ensure!(!output.status.success() && said.contains("has no current key"), "{said}");
    Ok(())
}

/// Leaves `job` with a checkpoint that the disk takes for its first, and that has more writes.
fn replace_checkpoint(cluster: &Cluster, disk: &mut Disk, job: &str) -> Result<()> {
    cluster.run(&["disk", "checkpoint", "vm", "--job", job, "--release"])?;
    cluster.force_detach("vm")?;
    disk.uri = cluster.attach("vm", "h1")?.nbd;
    disk.work(&mut fastrand::Rng::with_seed(4))?;
    checkpoint(cluster, &["--job", job, "--since", job]).map(drop)
}

#[test]
fn an_image_is_never_taken_for_a_later_checkpoint_of_the_same_job() -> Result<()> {
    let cluster = cluster()?;
    let mut disk = Disk::full(&cluster, "vm", 12)?;
    let first = image(&back_up(&cluster, &["vm"])?["vm"])?;
    let job = first.iter().nth_back(1).and_then(|it| it.to_str()).context("no job")?;
    replace_checkpoint(&cluster, &mut disk, job)?;
    cluster.run(&["disk", "checkpoint", "vm", "--job", job, "--release"])?;
    let report = &back_up(&cluster, &["vm"])?["vm"];
    assert!(contents(&image(report)?)? == disk.model, "{report}");

    let error = failure_after_copy(&cluster, |job| replace_checkpoint(&cluster, &mut disk, job))?;
    assert_eq!(error["code"], "checkpoint-released");
    assert_eq!(runs(&cluster.dir().join("backups"))?.len(), 2);
    Ok(())
}

#[test]
fn a_run_fails_if_the_volume_has_gone_back_while_it_was_copied() -> Result<()> {
    let cluster = cluster()?;
    let mut disk = Disk::full(&cluster, "vm", 12)?;
    let snapshot = fs::read(cluster.array_path("vm"))?;
    disk.work(&mut fastrand::Rng::with_seed(5))?;
    cluster.drain("vm")?;
    let error = failure_after_copy(&cluster, |_| {
        let volume = fs::File::options().write(true).open(cluster.array_path("vm"))?;
        Ok(volume.write_all_at(&snapshot, 0)?)
    })?;
    assert!(error["message"].as_str().is_some_and(|it| it.contains("back in time")), "{error}");
    Ok(())
}

#[test]
fn a_backup_is_full_if_data_that_it_would_rest_on_is_damaged() -> Result<()> {
    let (cluster, rng) = (cluster()?, &mut fastrand::Rng::with_seed(6));
    let mut disk = Disk::full(&cluster, "vm", 40)?;
    let mut full = image(&back_up(&cluster, &["vm"])?["vm"])?;
    for damage in [vec![b'?'; 512], vec![0; 4 * MIB]] {
        disk.work(rng)?;
        let report = &back_up(&cluster, &["vm"])?["vm"];
        assert_eq!(report["full"], false);
        // These bytes of the first image are still the disk's.
        let (file, bytes) = (fs::File::options().write(true).open(&full)?, fs::read(&full)?);
        let is_in_use =
            |it: &[u8]| it[..8] != [0; 8] && disk.model.chunks(CHUNK as usize).any(|own| own == it);
        let cluster_at = bytes.chunks(CHUNK as usize).position(is_in_use).context("none is")?;
        file.write_all_at(&damage, cluster_at as u64 * CHUNK)?;
        assert!(contents(&image(report)?)? != disk.model);

        let report = &back_up(&cluster, &["vm"])?["vm"];
        full = image(report)?;
        assert!(report["full"] == true && contents(&full)? == disk.model, "{report}");
    }
    Ok(())
}

#[test]
fn a_backup_is_full_if_the_last_image_has_no_digest() -> Result<()> {
    let cluster = cluster()?;
    let disk = Disk::full(&cluster, "vm", 12)?;
    // A converted image has no record in its header, as those of release 0.6.0 have none.
    let (first, plain) = (image(&back_up(&cluster, &["vm"])?["vm"])?, cluster.dir().join("plain"));
    run_tool(Command::new("qemu-img").args(["convert", "-O", "qcow2"]).args([&first, &plain]))?;
    fs::rename(plain, &first)?;
    scribble(&first, 0)?;
    assert!(failure(&mut verify(&first))?.to_string().contains("has no digest"));

    let report = &back_up(&cluster, &["vm"])?["vm"];
    assert!(contents(&image(report)?)? == disk.model, "{report}");
    assert!(report["full_because"].to_string().contains("has no digest"), "{report}");
    run_tool(&mut verify(&image(report)?))?;
    assert_eq!(back_up(&cluster, &["vm"])?["vm"]["full"], false);
    Ok(())
}

/// Changes what an image restores at an offset, and leaves its tables sound.
fn scribble(image: &Path, offset: u64) -> Result<String> {
    run_tool(Command::new("qemu-io").arg("-c").arg(format!("write {offset} 512")).arg(image))
}

#[test]
fn an_image_whose_size_is_damaged_is_refused_though_only_zeros_are_added_or_lost() -> Result<()> {
    const SIZE_AT: u64 = 24;
    let cluster = cluster()?;
    cluster.create_disk("vm", "16M")?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &vec![1; MIB])?;
    back_up(&cluster, &["vm"])?;
    for mib in [24_u64, 8] {
        let last = image(&back_up(&cluster, &["vm"])?["vm"])?;
        run_tool(&mut verify(&last))?;
        let file = fs::File::options().write(true).open(&last)?;
        file.write_all_at(&(mib << 20).to_be_bytes(), SIZE_AT)?;
        assert_eq!(contents(&last)?.len() as u64, mib << 20);
        assert!(failure(&mut verify(&last))?.to_string().contains("is damaged"));
        assert_eq!(back_up(&cluster, &["vm"])?["vm"]["full"], true);
    }
    Ok(())
}

#[test]
fn a_run_that_verifies_a_part_finds_data_where_the_disk_had_none() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "8G")?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &vec![1; MIB])?;
    scribble(&image(&back_up(&cluster, &["vm"])?["vm"])?, 7 << 30)?;
    let report = &back_up(&cluster, &["vm", "--verified-bytes=0"])?["vm"];
    assert!(report["full_because"].to_string().contains("is damaged"), "{report}");
    Ok(())
}

#[test]
fn a_chain_goes_on_from_an_image_that_was_rebased() -> Result<()> {
    let (cluster, rng) = (cluster()?, &mut fastrand::Rng::with_seed(7));
    let mut disk = Disk::full(&cluster, "vm", 12)?;
    let first = image(&back_up(&cluster, &["vm"])?["vm"])?;
    for night in 0..4 {
        disk.work(rng)?;
        let report = &back_up(&cluster, &["vm"])?["vm"];
        assert!(report["full"] == false && contents(&image(report)?)? == disk.model, "{report}");
        if night == 1 {
            run_tool(
                Command::new("qemu-img")
                    .args(["rebase", "-f", "qcow2", "-b", ""])
                    .arg(image(report)?),
            )?;
            fs::remove_file(&first)?;
        }
    }
    Ok(())
}

#[test]
fn a_run_on_a_machine_that_lacks_the_disk_changes_nothing() -> Result<()> {
    let cluster = cluster()?;
    Disk::full(&cluster, "vm", 1)?;
    let running = cluster.dir().join("backups/backup-20270110T020000-5c1e0b7a.partial");
    fs::create_dir_all(&running)?;
    let (mut command, path) =
        (backup(&cluster, &["vm"])?, cluster.dir().join("backup-user/tandem.toml"));
    let mut config = Config::load(&path)?;
    config.hosts.values_mut().for_each(|it| it.socket_dir = cluster.dir().join("no-sockets"));
    fs::write(&path, toml::to_string(&config)?)?;
    let error = failure(&mut command)?;
    assert!(error["message"].as_str().is_some_and(|it| it.contains("attached to h1")), "{error}");
    assert!(running.exists());
    Ok(())
}

/// A `PATH` on which `qemu-img` runs this line of shell first.
fn path_with_qemu_img(cluster: &Cluster, line: &str) -> Result<String> {
    let (folder, path) = (cluster.dir().join("bin"), std::env::var("PATH")?);
    fs::create_dir(&folder)?;
    // Another process writes it. A child that this one forked meanwhile would have it open, and so keep it from running.
    let script = format!("#!/bin/sh\n{line}\nPATH='{path}' exec qemu-img \"$@\"");
    let write = ["-c", r#"printf '%s\n' "$0" >qemu-img && chmod +x qemu-img"#, &script];
    run_tool(Command::new("sh").args(write).current_dir(&folder))?;
    Ok(format!("{}:{path}", folder.display()))
}

#[test]
fn a_chain_is_checked_before_the_checkpoint_is_made() -> Result<()> {
    let cluster = cluster()?;
    Disk::full(&cluster, "vm", 1)?;
    back_up(&cluster, &["vm"])?;
    let (config, shown) = (cluster.config_path(), cluster.dir().join("shown"));
    let tandem = env!("CARGO_BIN_EXE_e2e-tandem");
    let show = format!(
        r#"[ "$1" != check ] || {tandem} --config {config:?} disk show vm --json >{shown:?}"#
    );
    run_tool(backup(&cluster, &["vm"])?.env("PATH", path_with_qemu_img(&cluster, &show)?))?;
    let shown: Value = serde_json::from_slice(&fs::read(shown)?)?;
    assert!(shown["name"] == "vm" && shown["checkpoint"].is_null(), "{shown}");
    Ok(())
}

#[test]
fn a_large_group_is_copied_a_few_disks_at_a_time() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("256M").up()?;
    for number in 0..24 {
        Disk::full(&cluster, format!("d{number}").leak(), 1)?;
    }
    // Each copy counts those that are beginning with it.
    let path = path_with_qemu_img(
        &cluster,
        r#"[ "$1" != create ] || { touch "$5.begun"; ls "${5%/*}" | grep -c begun >>"$0.counts"; sleep 1; rm "$5.begun"; }"#,
    )?;
    run_tool(backup(&cluster, &["--group", "guest"])?.env("PATH", path))?;
    let counts = fs::read_to_string(cluster.dir().join("bin/qemu-img.counts"))?;
    let counts = counts.lines().map(str::parse).collect::<Result<Vec<u32>, _>>()?;
    assert!(counts.len() == 24 && counts.iter().all(|it| *it <= 8), "{counts:?}");
    Ok(())
}

#[test]
fn a_failed_run_does_not_stop_the_next() -> Result<()> {
    let cluster = cluster()?;
    let disk = Disk::full(&cluster, "vm", 1)?;
    let show = || anyhow::Ok(cluster.json::<Value>(&["disk", "show", "vm"])?["checkpoint"].take());
    // On a full file system, `qemu-img create` deletes the file that it was given.
    let path = path_with_qemu_img(&cluster, r#"[ "$1" != create ] || { rm "$5"; exit 1; }"#)?;
    failure(backup(&cluster, &["vm"])?.env("PATH", path))?;
    assert!(show()?.is_null());

    // A dead run had a disk that has left the guest since, and whose host is down.
    cluster.create_disk("other", "1M")?;
    cluster.attach("other", "h2")?;
    let dead = "backup-20270109T020000-5c1e0b7a";
    cluster.run(&["disk", "checkpoint", "other", "--job", dead])?;
    let partial = cluster.dir().join(format!("backups/{dead}.partial"));
    fs::create_dir(&partial).and_then(|()| fs::write(partial.join("other.qcow2"), ""))?;
    cluster.kill("h2")?;
    back_up(&cluster, &["vm"])?;

    // Somebody has deleted the folder of a dead run, whose checkpoint has expired.
    checkpoint(&cluster, &["--job", "backup-20270110T020000-5c1e0b7a", "--keep-for", "2s"])?;
    wait_for("its end", || show()?["broken"].as_str().map(drop).context("it is held"))?;
    ensure!(contents(&image(&back_up(&cluster, &["vm"])?["vm"])?)? == disk.model);
    Ok(())
}

#[test]
fn a_groups_backup_has_every_disk_that_its_qemu_has_open_and_names_any_that_has_left() -> Result<()>
{
    let cluster = cluster()?;
    let disks = [Disk::full(&cluster, "root", 1)?, Disk::full(&cluster, "plugged", 1)?];
    cluster.run(&["disk", "set", "plugged", "--group", ""])?;
    let qemu = qemu_with(Some("guest"), &disks[1].uri)?;

    let report = back_up(&cluster, &["--group", "guest"])?;
    for disk in &disks {
        ensure!(contents(&image(&report[disk.name])?)? == disk.model);
    }
    drop(qemu);
    wait_for("QEMU's exit to be seen", || cluster.run(&["disk", "detach", "plugged"]))?;
    let report: Value =
        serde_json::from_str(&run_tool(&mut backup(&cluster, &["--group", "guest"])?)?)?;
    assert_eq!(report["left_out"], json!(["plugged"]));
    Ok(())
}

#[test]
fn guests_that_share_a_disk_take_turns_to_back_it_up() -> Result<()> {
    let cluster = cluster()?;
    let shared = Disk::full(&cluster, "common", 8)?;
    cluster.run(&["disk", "set", "common", "--shared"])?;
    let mut runs = Vec::new();
    for name in ["a", "b", "c"] {
        Disk::full(&cluster, name, 1)?;
        let mut run = as_backup_user(&cluster)?;
        run.args(["backup", name, "common", "--to"])
            .arg(cluster.dir().join(format!("backups-of-{name}")));
        runs.push(run);
    }
    let runs =
        Vec::from_iter(runs.into_iter().map(|mut it| thread::spawn(move || run_tool(&mut it))));
    for run in runs {
        let report: Value = serde_json::from_str(&run.join().expect("it does not panic")?)?;
        ensure!(contents(&image(&report["disks"]["common"])?)? == shared.model);
    }
    Ok(())
}

#[test]
fn the_backups_key_makes_and_releases_checkpoints_by_command() -> Result<()> {
    let cluster = cluster()?;
    Disk::full(&cluster, "vm", 1)?;
    let command = |words: &str| {
        let mut command = as_backup_user(&cluster)?;
        command.args(["disk", "checkpoint", "--job", "a"]).args(words.split(' '));
        anyhow::Ok(command)
    };
    let made = |words| anyhow::Ok(serde_json::from_str::<Value>(&run_tool(&mut command(words)?)?)?);
    let export = made("vm --keep-for 1h --since earlier")?;
    assert_eq!(failure(&mut command("vm")?)?["code"], "checkpoint-exists");
    assert_eq!(made("--group guest --existing --to-array --keep-for 1m")?["disks"]["vm"], export);
    let shown = &cluster.json::<Value>(&["disk", "show", "vm"])?["checkpoint"];
    assert!(shown["on_array"] == true && shown["seconds_left"].as_u64() <= Some(3600), "{shown}");
    assert_eq!(made("vm --release")?["name"], "vm");
    assert!(cluster.json::<Value>(&["disk", "show", "vm"])?["checkpoint"].is_null());
    Ok(())
}

#[test]
fn a_run_that_waits_for_a_shared_disk_has_a_disk_that_joins_meanwhile() -> Result<()> {
    let cluster = cluster()?;
    Disk::full(&cluster, "common", 1)?;
    cluster.run(&["disk", "set", "common", "--shared"])?;
    let other_run = ["disk", "checkpoint", "common", "--job", "backup-20270110T235959-ffffffff"];
    cluster.run(&other_run)?;
    let mut run = backup(&cluster, &["--group", "guest"])?;
    let run = thread::spawn(move || run_tool(&mut run));
    wait_for("the run to have listed its disks", || {
        ensure!(!runs(&cluster.dir().join("backups"))?.is_empty());
        Ok(())
    })?;
    let plugged = Disk::full(&cluster, "plugged", 1)?;
    cluster.run(&[&other_run[..], &["--release"]].concat())?;

    let report: Value = serde_json::from_str(&run.join().expect("it does not panic")?)?;
    ensure!(contents(&image(&report["disks"]["plugged"])?)? == plugged.model);
    assert_eq!(runs(&cluster.dir().join("backups"))?.len(), 1);
    Ok(())
}

/// The guest has `plugged` outside its group, and has had a backup with it.
fn guest_with_plugged_disk() -> Result<(Cluster, KillOnDrop)> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(3).up()?;
    let [_, plugged] = [Disk::full(&cluster, "root", 1)?, Disk::full(&cluster, "plugged", 1)?];
    cluster.run(&["disk", "set", "plugged", "--group", ""])?;
    let qemu = qemu_with(Some("guest"), &plugged.uri)?;
    ensure!(
        contents(&image(&back_up(&cluster, &["--group", "guest"])?["plugged"])?)? == plugged.model
    );
    Ok((cluster, qemu))
}

/// Detaches the guest's hot-plugged disk. `give` must attach a disk of that name, and return its URI.
fn check_backups_lack_disk_given_away(give: fn(&Cluster) -> Result<String>) -> Result<()> {
    let (cluster, qemu) = guest_with_plugged_disk()?;
    drop(qemu);
    wait_for("the detach", || cluster.run(&["disk", "detach", "plugged"]))?;
    let _another = qemu_with(Some("another"), &give(&cluster)?)?;
    let report = back_up(&cluster, &["--group", "guest"])?;
    assert!(report["root"].is_object() && report["plugged"].is_null(), "{report}");
    Ok(())
}

#[test]
fn a_groups_backup_lacks_a_plugged_disk_that_another_guest_got_after_a_restart() -> Result<()> {
    check_backups_lack_disk_given_away(|cluster| {
        cluster.kill("h1")?;
        cluster.start("h1")?;
        Ok(cluster.attach("plugged", "h1")?.nbd)
    })
}

#[test]
fn a_groups_backup_lacks_another_guests_disk_that_has_the_name_of_a_plugged_one() -> Result<()> {
    check_backups_lack_disk_given_away(|cluster| {
        cluster.run(&["disk", "remove", "plugged"])?;
        fs::remove_file(cluster.array_path("plugged"))?;
        cluster.create_disk("plugged", "1M")?;
        Ok(cluster.attach("plugged", "h1")?.nbd)
    })
}

#[test]
fn a_groups_backup_lacks_a_once_plugged_disk_after_a_failover_to_its_new_host() -> Result<()> {
    check_backups_lack_disk_given_away(|cluster| {
        let uri = cluster.attach("plugged", "h2")?.nbd;
        cluster.kill("h1")?;
        cluster.run(&["host", "failover", "h1", "--to", "h2"]).map(|_| uri)
    })
}

/// `backup --verify`, on a machine without a config.
fn verify(image: &Path) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_e2e-tandem"));
    command.env("TANDEM_CONFIG", "/nonexistent").args(["--json", "backup", "--verify"]).arg(image);
    command
}

#[test]
fn runs_verify_a_large_disk_in_turns_and_say_so_while_a_restores_check_reads_all() -> Result<()> {
    const STRIPES: u64 = 32;
    let cluster = cluster()?;
    cluster.create_disk("vm", "8G")?;
    let mut disk = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    let data = |stripe: u64| vec![100 + stripe as u8; CHUNK as usize];
    (0..STRIPES).try_for_each(|stripe| disk.write(stripe << 28, &data(stripe)))?;
    let run =
        |flag: &[&str]| anyhow::Ok(back_up(&cluster, &[&["vm"], flag].concat())?["vm"].take());
    let coverage = |it: &Value| ["verified_bytes", "unverified_bytes"].map(|key| it[key].as_u64());
    let (all, quarter) = (STRIPES * CHUNK, STRIPES * CHUNK / 4);

    let mut full = image(&run(&[])?)?;
    assert_eq!(coverage(&run(&[])?), [all, 0].map(Some));
    for (stripe, unaware_runs) in [(0, 0), (15, 1), (16, 2), (31, 3)] {
        run_tool(&mut verify(&full))?;
        let at = fs::read(&full)?.chunks(CHUNK as usize).position(|it| it == data(stripe));
        let at = at.context("the image lacks that data")? as u64 * CHUNK;
        fs::File::options().write(true).open(&full)?.write_all_at(b"?", at)?;
        for _ in 0..unaware_runs {
            let report = run(&["--verified-bytes=0"])?;
            assert_eq!(coverage(&report), [quarter, all - quarter].map(Some), "{report}");
            let error = failure(&mut verify(&image(&report)?))?.to_string();
            assert!(error.contains("is damaged"), "{error}");
        }
        let report = run(&["--verified-bytes=0"])?;
        assert!(report["full_because"].to_string().contains("is damaged"), "{report}");
        full = image(&report)?;
    }
    Ok(())
}
