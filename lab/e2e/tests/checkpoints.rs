//! `disk checkpoint` on real processes, under a guest that is faster than the array.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};
use std::{fs, thread};

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_admin::Config;
use tandem_cluster::harness::{
    Attachment, Builder, Cluster, TIMEOUT, run_tool, wait_for, wait_until,
};
use tandem_guest::stamp::versions;
use tandem_guest::{Client, Stamp};

const BLOCKS: u64 = 4096;
const BLOCK_BYTES: u64 = 4096;
const DISK_BYTES: usize = (BLOCKS * BLOCK_BYTES) as usize;

fn builder() -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem"))
}

fn open_disk(cluster: &Cluster) -> Result<Client> {
    cluster.create_disk("vm", &DISK_BYTES.to_string())?;
    Ok(Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?)
}

fn checkpoint(cluster: &Cluster, flags: &[&str]) -> Result<String> {
    Ok(cluster
        .json::<Attachment>(&[&["disk", "checkpoint", "vm", "--job", "a"], flags].concat())?
        .nbd)
}

/// The guest's writes are numbered from one, and each has its place. Half go to a few hot blocks.
fn block_of(number: u64) -> u64 {
    fastrand::Rng::with_seed(number).u64(..if number.is_multiple_of(2) { 64 } else { BLOCKS })
}

fn write(disk: &mut Client, version: u64) -> Result<()> {
    let offset = block_of(version) * BLOCK_BYTES;
    Ok(disk.write(offset, &Stamp { run: 1, disk: 0, sector: offset / 512, version }.sectors(8))?)
}

/// After how many writes the disk was exactly `image`. It fails if the disk never was.
fn moment_of(image: &[u8]) -> Result<u64> {
    let found = versions(image, 1, 0, 0)?;
    let (last, mut expected) = (found.iter().copied().max().unwrap_or(0), vec![0; found.len()]);
    (1..=last).for_each(|number| expected[block_of(number) as usize * 8..][..8].fill(number));
    ensure!(found == expected, "the image has write {last}, and is not the disk as it was then");
    Ok(last)
}

/// Copies an export as a backup program would.
fn back_up(cluster: &Cluster, uri: &str) -> Result<Vec<u8>> {
    let path = cluster.dir().join("backup");
    run_tool(std::process::Command::new("nbdcopy").arg(uri).arg(&path))?;
    Ok(fs::read(path)?)
}

/// One guest, which writes one block at a time, on whichever host it is.
#[derive(Default)]
struct Guest {
    acknowledged: AtomicU64,
    longest_wait_us: AtomicU64,
}

impl Guest {
    fn run_during<T>(&self, disk: &mut Client, work: impl FnOnce() -> Result<T>) -> Result<T> {
        let is_done = AtomicBool::new(false);
        thread::scope(|scope| {
            let writer = scope.spawn(|| {
                while !is_done.load(SeqCst) {
                    let sent = Instant::now();
                    write(disk, self.acknowledged.load(SeqCst) + 1)?;
                    self.longest_wait_us.fetch_max(sent.elapsed().as_micros() as u64, SeqCst);
                    self.acknowledged.fetch_add(1, SeqCst);
                    thread::sleep(Duration::from_micros(500));
                }
                anyhow::Ok(())
            });
            let result = self.wait_for_writes(200).and_then(|_| work());
            is_done.store(true, SeqCst);
            writer.join().expect("the guest does not panic").and(result)
        })
    }

    fn wait_for_writes(&self, count: u64) -> Result<u64> {
        let target = self.acknowledged.load(SeqCst) + count;
        wait_until("the guest's writes", || self.acknowledged.load(SeqCst) >= target)?;
        Ok(target)
    }
}

#[test]
fn the_export_and_then_the_volume_are_one_instant_through_a_migration_and_a_mirrors_death()
-> Result<()> {
    let cluster = builder().hosts(4).array_iops(100).up()?;
    let (mut disk, guest) = (open_disk(&cluster)?, Guest::default());
    let (uri, image) = guest.run_during(&mut disk, || {
        let before = guest.wait_for_writes(500)?;
        let uri = checkpoint(&cluster, &[])?;
        let after = guest.acknowledged.load(SeqCst) + 1;
        guest.wait_for_writes(200)?;
        let image = back_up(&cluster, &uri)?;
        let moment = moment_of(&image)?;
        ensure!((before..=after).contains(&moment), "{moment} is not within {before}..={after}");
        ensure!(
            checkpoint(&cluster, &["--existing"])? == uri,
            "repeating the command made another"
        );
        Ok((uri, image))
    })?;

    let mut disk = Client::connect(&cluster.migrate("vm", "h2")?.nbd, TIMEOUT)?;
    guest.run_during(&mut disk, || {
        let holders = cluster.show("vm")?.holders;
        let mirror = holders.iter().find(|it| !["h1", "h2"].contains(&it.as_str()));
        cluster.kill(mirror.expect("there are a mirror and a standby"))?;
        guest.wait_for_writes(200)?;
        ensure!(back_up(&cluster, &uri)? == image, "the first export has changed");

        let second_uri = checkpoint(&cluster, &["--existing", "--to-array"])?;
        guest.wait_for_writes(200)?;
        ensure!(fs::read(cluster.array_path("vm"))?[..DISK_BYTES] == image, "the volume differs");
        ensure!(back_up(&cluster, &second_uri)? == image, "the new owner's export differs");
        Ok(())
    })?;

    let shown: Value = cluster.json(&["disk", "show", "vm"])?;
    assert_eq!(shown["checkpoint"]["on_array"], true, "{shown}");
    assert!(cluster.refusal(&["disk", "drain", "vm"])?.contains("--release"));
    for _ in 0..2 {
        cluster.run(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?;
    }
    cluster.drain("vm")?;
    let volume = fs::read(cluster.array_path("vm"))?;
    assert_eq!(moment_of(&volume[..DISK_BYTES])?, guest.acknowledged.load(SeqCst));
    Ok(())
}

#[test]
fn the_export_is_read_only_is_no_client_of_the_disk_and_returns_after_a_crash() -> Result<()> {
    let cluster = builder().up()?;
    let mut disk = open_disk(&cluster)?;
    (1..=100).try_for_each(|number| write(&mut disk, number))?;
    let uri = checkpoint(&cluster, &[])?;
    (101..=200).try_for_each(|number| write(&mut disk, number))?;
    drop(disk);

    let mut backup = Client::connect(&uri, TIMEOUT)?;
    for refusal in [write(&mut backup, 201), backup.trim(0, 4096).map_err(Into::into)] {
        assert!(refusal.is_err_and(|it| it.to_string().contains("not permitted")));
    }
    run_tool(std::process::Command::new("nbdinfo").args(["--is", "read-only", &uri]))?;
    assert!(cluster.refusal(&["disk", "detach", "vm"])?.contains("has a checkpoint"));

    cluster.kill("h1")?;
    cluster.start("h1")?;
    wait_until("the export to return", || Client::connect(&uri, TIMEOUT).is_ok())?;
    assert_eq!(moment_of(&back_up(&cluster, &uri)?)?, 100);
    cluster.run(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?;
    assert!(Client::connect(&uri, TIMEOUT).is_err());
    cluster.detach("vm")?;
    assert!(cluster.refusal(&["disk", "checkpoint", "vm", "--job", "a"])?.contains("not attached"));
    Ok(())
}

#[test]
fn a_checkpoint_that_would_fill_the_flash_breaks_and_its_export_and_release_fail() -> Result<()> {
    let cluster = builder().flash_size("32M").up()?;
    let mut disk = open_disk(&cluster)?;
    let mut backup = Client::connect(&checkpoint(&cluster, &[])?, TIMEOUT)?;
    backup.read(0, 4096)?;
    (0..64).try_for_each(|_| disk.write(0, &[7; 1 << 20]))?;

    assert!(backup.read(0, 4096).is_err());
    assert!(cluster.run(&["disk", "show", "vm"])?.contains("broken, because"));
    assert!(
        cluster
            .refusal(&["disk", "checkpoint", "vm", "--job", "a", "--to-array"])?
            .contains("broke")
    );
    for _ in 0..2 {
        assert!(
            cluster
                .refusal(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?
                .contains("had broken")
        );
    }
    cluster.drain("vm")?;
    assert_eq!(Client::connect(&checkpoint(&cluster, &[])?, TIMEOUT)?.read(0, 512)?, [7; 512]);
    Ok(())
}

#[test]
fn a_checkpoint_that_is_forgotten_expires_and_the_disk_drains() -> Result<()> {
    let cluster = builder().up()?;
    let mut disk = open_disk(&cluster)?;
    checkpoint(&cluster, &["--keep-for", "2s"])?;
    write(&mut disk, 1)?;
    cluster.wait_for_disk("vm", "a clean disk", |view| view.dirty_bytes == Some(0))?;
    assert!(
        cluster
            .refusal(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?
            .contains("in time")
    );
    Ok(())
}

#[test]
fn a_job_neither_shares_nor_releases_the_checkpoint_of_another() -> Result<()> {
    let cluster = builder().up()?;
    write(&mut open_disk(&cluster)?, 1)?;
    let command = |flags: &[&'static str]| [&["disk", "checkpoint", "vm"], flags].concat();
    let others_are_refused = || {
        for flags in [&["--job", "b"][..], &["--job", "b", "--release"], &["--release"]] {
            let refusal = cluster.refusal(&command(flags))?;
            ensure!(refusal.contains("which gave --job a"), "{refusal}");
        }
        Ok(())
    };
    for _ in 0..2 {
        let uri = checkpoint(&cluster, &[])?;
        others_are_refused()?;
        ensure!(cluster.json::<Value>(&["disk", "show", "vm"])?["checkpoint"]["job"] == "a");
        ensure!(cluster.run(&["disk", "show", "vm"])?.contains("of job a: held"));
        ensure!(checkpoint(&cluster, &["--existing", "--to-array"])? == uri);
        for _ in 0..2 {
            cluster.run(&command(&["--job", "a", "--release"]))?;
        }
        cluster.refusal(&command(&["--job", "b", "--release"]))?;
    }
    ensure!(cluster.refusal(&command(&["--job", "a&force=true"]))?.contains("1 to 32 letters"));
    cluster.run(&command(&["--job", "b"])).map(drop)
}

#[test]
fn a_second_run_under_one_name_is_not_given_the_checkpoint_of_the_first() -> Result<()> {
    let cluster = builder().up()?;
    let mut disk = open_disk(&cluster)?;
    let command = ["disk", "checkpoint", "vm", "--job", "a"];
    write(&mut disk, 1)?;
    checkpoint(&cluster, &[])?;
    write(&mut disk, 2)?;
    for host in ["h1", "h2"] {
        cluster.force_attach("vm", host)?;
        for flags in [&["--json"][..], &["--json", "--to-array"]] {
            let said = cluster.command(&[&command, flags].concat()).output()?;
            let answer = String::from_utf8(said.stdout)?;
            ensure!(!said.status.success() && answer.contains("checkpoint-exists"), "{answer}");
        }
        ensure!(moment_of(&back_up(&cluster, &checkpoint(&cluster, &["--existing"])?)?)? == 1);
    }
    cluster.run(&[&command[..], &["--release"]].concat())?;
    ensure!(moment_of(&back_up(&cluster, &checkpoint(&cluster, &[])?)?)? == 2);
    Ok(())
}

#[test]
fn of_runs_that_begin_together_under_one_name_only_one_gets_a_checkpoint() -> Result<()> {
    let cluster = builder().up()?;
    write(&mut open_disk(&cluster)?, 1)?;
    for _ in 0..5 {
        let runs = thread::scope(|scope| {
            let runs = [(); 4].map(|()| scope.spawn(|| checkpoint(&cluster, &[])));
            runs.map(|it| it.join().expect("a run does not panic"))
        });
        let is_refused = |it: &anyhow::Error| format!("{it:#}").contains("a checkpoint already");
        let refused = runs.iter().filter(|it| it.as_ref().is_err_and(is_refused)).count();
        ensure!(refused == 3 && runs.iter().any(Result::is_ok), "{runs:?}");
        cluster.run(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?;
    }
    Ok(())
}

#[test]
fn a_command_whose_host_dies_goes_on_with_the_checkpoint_that_it_began() -> Result<()> {
    let cluster = builder().set("hold", "1h").up()?;
    let mut disk = open_disk(&cluster)?;
    write(&mut disk, 1)?;
    cluster.kill("array")?;
    let command = ["disk", "checkpoint", "vm", "--job", "a", "--to-array"];
    let mut waiting = cluster.command(&command).spawn()?;
    wait_for("the checkpoint", || {
        ensure!(cluster.json::<Value>(&["disk", "show", "vm"])?["checkpoint"]["job"] == "a");
        Ok(())
    })?;
    write(&mut disk, 2)?;
    cluster.kill("h1")?;
    cluster.start("array")?;
    cluster.start("h1")?;
    ensure!(waiting.wait()?.success());
    ensure!(moment_of(&fs::read(cluster.array_path("vm"))?[..DISK_BYTES])? == 1);
    Ok(())
}

#[test]
fn until_the_commit_a_script_may_repeat_its_command_with_or_without_the_flag() -> Result<()> {
    let cluster = builder().up()?;
    cluster.start_again_uncommitted()?;
    write(&mut open_disk(&cluster)?, 1)?;
    let uri = checkpoint(&cluster, &[])?;
    ensure!(checkpoint(&cluster, &[])? == uri && checkpoint(&cluster, &["--existing"])? == uri);
    Ok(())
}

#[test]
fn a_job_without_a_name_can_only_release_a_checkpoint_that_has_none() -> Result<()> {
    let cluster = builder().args(["--no-tls"]).up()?;
    write(&mut open_disk(&cluster)?, 1)?;
    let command = |flags: &[&'static str]| [&["disk", "checkpoint", "vm"], flags].concat();
    for flags in [&[][..], &["--to-array"], &["--release"]] {
        let refusal = cluster.refusal(&command(flags))?;
        ensure!(refusal.contains("give --job NAME"), "{refusal}");
    }
    let admin = Config::load(&cluster.config_path())?.hosts[&"h1".parse()?].admin.clone();
    for verb in ["checkpoint", "release-checkpoint"] {
        let (mut host, mut answer) = (TcpStream::connect(&admin)?, String::new());
        write!(host, "POST /v1/disks/vm/{verb} HTTP/1.0\r\n\r\n")?;
        host.read_to_string(&mut answer)?;
        ensure!(answer.contains("409") && answer.contains("job-needed"), "{answer}");
    }

    // This leaves the entry as release 0.3.0 stores it for a job that gives no name.
    checkpoint(&cluster, &[])?;
    wait_for("the name to go", || {
        cluster.edit_entry("vm", |entry| {
            entry.checkpoint.iter_mut().for_each(|it| it.job = None);
            entry.log.changes += 1;
        })
    })?;
    ensure!(cluster.refusal(&command(&["--job", "b"]))?.contains("which gave no --job"));
    for _ in 0..2 {
        cluster.run(&command(&["--release"]))?;
    }
    checkpoint(&cluster, &[]).map(drop)
}

/// Each round is followed by as long without a checkpoint, which shows the machine's own pauses.
#[test]
#[ignore = "it times requests: run `make checkpoints` on a quiet machine"]
fn no_write_waits_over_ten_milliseconds_for_a_checkpoint() -> Result<()> {
    let cluster = builder().array_iops(100).up()?;
    let (mut disk, guest) = (open_disk(&cluster)?, Guest::default());
    let take_longest = || Duration::from_micros(guest.longest_wait_us.swap(0, SeqCst));
    let longest = guest.run_during(&mut disk, || {
        guest.wait_for_writes(5000)?;
        take_longest();
        let round = |_| {
            let (began, before) = (Instant::now(), guest.acknowledged.load(SeqCst));
            moment_of(&back_up(&cluster, &checkpoint(&cluster, &[])?)?)?;
            checkpoint(&cluster, &["--existing", "--to-array"])?;
            cluster.run(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?;
            let (with, took) = (take_longest(), began.elapsed());
            let writes = guest.acknowledged.load(SeqCst) - before;
            thread::sleep(took);
            let without = take_longest();
            println!(
                "{writes} writes in {took:.1?}: at most {with:.1?}, and {without:.1?} without"
            );
            Ok(with)
        };
        (0..5).map(round).collect::<Result<Vec<_>>>()
    })?;
    assert!(longest.iter().all(|it| *it <= Duration::from_millis(10)));
    Ok(())
}

#[test]
fn a_release_fails_if_the_disk_was_removed_and_added_again_under_its_checkpoint() -> Result<()> {
    let cluster = builder().up()?;
    let release = ["disk", "checkpoint", "vm", "--job", "a", "--release"];
    let (volume, size) = (cluster.array_path("vm").display().to_string(), DISK_BYTES.to_string());
    open_disk(&cluster)?;
    for is_discarded in [false, true] {
        checkpoint(&cluster, &["--to-array"])?;
        if is_discarded {
            cluster.run(&["disk", "remove", "vm", "--discard"])?;
        } else {
            cluster.run(&["disk", "detach", "vm", "--force"])?;
            cluster.run(&["disk", "remove", "vm"])?;
        }
        cluster.run(&["disk", "add", "vm", "--volume", &volume, "--size", &size])?;
        cluster.attach("vm", "h1")?;
        ensure!(cluster.refusal(&release)?.contains("it had broken"));
        checkpoint(&cluster, &[])?;
        cluster.run(&release)?;
    }
    Ok(())
}

#[test]
fn a_release_while_the_disk_is_detached_need_not_be_repeated() -> Result<()> {
    let cluster = builder().up()?;
    open_disk(&cluster)?;
    checkpoint(&cluster, &[])?;
    cluster.run(&["disk", "detach", "vm", "--force"])?;
    let release = ["disk", "checkpoint", "vm", "--job", "a", "--release"];
    ensure!(cluster.refusal(&release)?.contains("it had broken"));
    cluster.attach("vm", "h2")?;
    cluster.run(&["disk", "checkpoint", "vm", "--job", "b"]).map(drop)
}

#[test]
fn a_detached_disks_broken_checkpoint_is_a_problem_until_it_is_released() -> Result<()> {
    let cluster = builder().up()?;
    open_disk(&cluster)?;
    checkpoint(&cluster, &[])?;
    cluster.run(&["disk", "detach", "vm", "--force"])?;
    let is_reported =
        || anyhow::Ok(cluster.status()?["problems"].to_string().contains("checkpoint-broken"));
    wait_for("the problem", || {
        ensure!(is_reported()?);
        Ok(())
    })?;
    cluster.refusal(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?;
    ensure!(!is_reported()?);
    Ok(())
}

#[test]
fn a_uri_on_a_host_that_the_disk_has_passed_through_outlasts_a_restart() -> Result<()> {
    let cluster = builder().hosts(4).flash_size("64M").up()?;
    write(&mut open_disk(&cluster)?, 1)?;
    let migrate = |host| cluster.migrate("vm", host).and_then(|_| cluster.finish_migration("vm"));
    checkpoint(&cluster, &[])?;
    migrate("h2")?;
    let uri = checkpoint(&cluster, &["--existing"])?;
    migrate("h3")?;
    cluster.stop("h2")?;
    cluster.start("h2")?;
    let mut backup = wait_for("the export", || Ok(Client::connect(&uri, TIMEOUT)?))?;
    ensure!(moment_of(&backup.read(0, DISK_BYTES as u32)?)? == 1);
    Ok(())
}

/// Takes the array's snapshot of the disk's volume, and returns the command that adds it.
fn snapshot(cluster: &Cluster, name: &str) -> Result<std::process::Command> {
    cluster.pause("array")?;
    let mut copy = std::process::Command::new("cp");
    run_tool(
        copy.arg("--sparse=always").args([cluster.array_path("vm"), cluster.array_path(name)]),
    )?;
    cluster.resume("array")?;
    let (volume, size) = (format!("{name}.raw"), DISK_BYTES.to_string());
    Ok(cluster.command(&["disk", "add", name, "--volume", &volume, "--size", &size]))
}

fn is_refused_as_torn(add: &mut std::process::Command) -> Result<()> {
    let said = String::from_utf8(add.output()?.stderr)?;
    ensure!(said.contains("a state that its guest never had"), "it was not refused: {said}");
    Ok(())
}

#[test]
fn a_snapshot_of_a_disk_in_use_is_added_only_if_a_checkpoint_was_on_the_array() -> Result<()> {
    let cluster = builder().set("hold", "1h").up()?;
    let mut disk = open_disk(&cluster)?;
    (1..=50).try_for_each(|number| write(&mut disk, number))?;
    let mut add = snapshot(&cluster, "dirty")?;
    is_refused_as_torn(&mut add)?;
    run_tool(add.arg("--accept-loss"))?;

    checkpoint(&cluster, &["--to-array"])?;
    (51..=100).try_for_each(|number| write(&mut disk, number))?;
    run_tool(&mut snapshot(&cluster, "held")?)?;
    ensure!(moment_of(&back_up(&cluster, &cluster.attach("held", "h2")?.nbd)?)? == 50);

    cluster.run(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?;
    cluster.drain("vm")?;
    is_refused_as_torn(&mut snapshot(&cluster, "released")?)
}

#[test]
fn a_removed_disks_volume_is_not_added_once_it_is_rolled_back_to_when_it_was_in_use() -> Result<()>
{
    let cluster = builder().set("hold", "1h").up()?;
    let mut disk = open_disk(&cluster)?;
    (1..=50).try_for_each(|number| write(&mut disk, number))?;
    snapshot(&cluster, "dirty")?;
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    cluster.kill("array")?;
    let mut restore = std::process::Command::new("cp");
    run_tool(restore.args([cluster.array_path("dirty"), cluster.array_path("vm")]))?;
    cluster.start("array")?;
    let size = DISK_BYTES.to_string();
    is_refused_as_torn(
        &mut cluster.command(&["disk", "add", "vm", "--volume", "vm.raw", "--size", &size]),
    )
}

#[test]
fn a_snapshot_of_a_disk_that_is_unused_or_detached_or_writes_through_is_added() -> Result<()> {
    let cluster = builder().up()?;
    cluster.create_disk("vm", &DISK_BYTES.to_string())?;
    run_tool(&mut snapshot(&cluster, "unused")?)?;
    for (number, name) in [(1, "dirty"), (2, "drained"), (3, "forced"), (4, "orphan")] {
        write(&mut Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?, number)?;
        match name {
            "drained" => cluster.drain("vm").and_then(|_| cluster.detach("vm")).map(drop)?,
            "forced" => cluster.force_detach("vm").map(drop)?,
            "orphan" => cluster.kill("h1").and_then(|_| cluster.force_detach("vm")).map(drop)?,
            _ => cluster.detach("vm").map(drop)?,
        }
        run_tool(&mut snapshot(&cluster, name)?)?;
    }
    let mut disk = Client::connect(&cluster.attach("vm", "h2")?.nbd, TIMEOUT)?;
    write(&mut disk, 5)?;
    is_refused_as_torn(&mut snapshot(&cluster, "attached")?)?;
    cluster.run(&["disk", "set", "vm", "--policy", "write-through"])?;
    cluster.drain("vm")?;
    write(&mut disk, 6)?;
    run_tool(&mut snapshot(&cluster, "through")?).map(drop)
}

#[test]
fn a_snapshot_is_added_once_a_disk_that_was_set_to_write_through_has_destaged_its_log() -> Result<()>
{
    let cluster = builder().up()?;
    let mut disk = open_disk(&cluster)?;
    (1..=50).try_for_each(|number| write(&mut disk, number))?;
    cluster.run(&["disk", "set", "vm", "--policy", "write-through"])?;
    wait_for("a snapshot that is added", || run_tool(&mut snapshot(&cluster, "idle")?))?;
    ensure!(moment_of(&back_up(&cluster, &cluster.attach("idle", "h2")?.nbd)?)? == 50);
    Ok(())
}

/// Snapshots are taken all through each drain. Any that is added must be an image.
#[test]
fn no_snapshot_from_the_middle_of_a_drain_is_added() -> Result<()> {
    for drain in ["drain vm", "checkpoint vm --job a --to-array", "detach vm --force"] {
        let cluster = builder().set("hold", "1h").array_iops(20).up()?;
        let mut disk = open_disk(&cluster)?;
        (1..=200).try_for_each(|number| write(&mut disk, number))?;
        let words = Vec::from_iter(["disk"].into_iter().chain(drain.split(' ')));
        let (mut draining, mut torn) = (cluster.command(&words).spawn()?, Vec::new());
        for name in (0..).map(|number| format!("copy{number}")) {
            let add = snapshot(&cluster, &name)?;
            match moment_of(&fs::read(cluster.array_path(&name))?[..DISK_BYTES]) {
                Ok(_) => fs::remove_file(cluster.array_path(&name))?,
                Err(_) => torn.push(add),
            }
            if draining.try_wait()?.is_some() {
                break;
            }
            thread::sleep(Duration::from_millis(200));
        }
        ensure!(draining.wait()?.success() && !torn.is_empty(), "{drain} left no torn snapshot");
        torn.iter_mut().try_for_each(is_refused_as_torn)?;
    }
    Ok(())
}
