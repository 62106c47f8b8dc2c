//! Incremental backups on real processes, with the manual's script and stock tools.

use std::path::PathBuf;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tandem_cluster::harness::{Cluster, TIMEOUT, run_tool, wait_for};
use tandem_guest::Client;

const MIB: usize = 1 << 20;

fn cluster() -> Result<Cluster> {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).up()
}

/// Runs the script in docs/backups.md, and returns the image that it has made.
fn run_nightly_script(cluster: &Cluster, job: &str) -> Result<PathBuf> {
    let manual = include_str!("../../../docs/backups.md");
    let (_, script) = manual.split_once("```bash\n").context("the manual has no script")?;
    let (script, _) = script.split_once("```").context("the script has no end")?;
    let folder = cluster.dir().join("backups");
    let tandem = r#"tandem() { "$PROGRAM" "$@"; }"#;
    let mut bash = Command::new("bash");
    bash.env("PROGRAM", env!("CARGO_BIN_EXE_e2e-tandem"))
        .env("TANDEM_CONFIG", cluster.config_path());
    run_tool(bash.args(["-c", &format!("{tandem}\n{script}"), "nightly", "vm", job]).arg(&folder))?;
    Ok(folder.join(format!("{job}.qcow2")))
}

/// The extents of a context that have this type, as offsets and lengths.
fn extents(uri: &str, context: &str, kind: u64) -> Result<Vec<(u64, u64)>> {
    let map = run_tool(Command::new("nbdinfo").args(["--json", &format!("--map={context}"), uri]))?;
    let map: Vec<Value> = serde_json::from_str(&map)?;
    let place = |it: &Value| it["offset"].as_u64().zip(it["length"].as_u64());
    map.iter().filter(|it| it["type"] == kind).map(|it| place(it).context("no extent")).collect()
}

/// Makes a checkpoint, and returns its URI and what the command says has changed.
fn checkpoint(cluster: &Cluster, flags: &[&str]) -> Result<(String, Value)> {
    let mut made: Value = cluster.json(&[&["disk", "checkpoint", "vm"], flags].concat())?;
    Ok((made["nbd"].as_str().context("no URI")?.to_owned(), made["changed"].take()))
}

/// A day of writes and trims, made on the disk and on its `model`.
fn work(disk: &mut Client, model: &mut [u8], rng: &mut fastrand::Rng) -> Result<()> {
    for count in 0..40 {
        let len = 512 * rng.usize(1..=128);
        let offset = 512 * rng.usize(..=(model.len() - len) / 512);
        let data = &mut model[offset..][..len];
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

#[test]
fn a_week_of_backups_restores_every_night_and_only_the_first_is_full() -> Result<()> {
    let (cluster, rng) = (cluster()?, &mut fastrand::Rng::with_seed(1));
    cluster.create_disk("vm", "32M")?;
    let (mut uri, mut model) = (cluster.attach("vm", "h1")?.nbd, vec![0; 32 * MIB]);
    let mut disk = Client::connect(&uri, TIMEOUT)?;
    rng.fill(&mut model);
    (0..).step_by(MIB).zip(model.chunks(MIB)).try_for_each(|(at, data)| disk.write(at, data))?;
    drop(disk);
    cluster.drain("vm")?;

    let mut nights = Vec::new();
    for night in 0..7 {
        let connect = |uri: &str| wait_for("the disk", || Ok(Client::connect(uri, TIMEOUT)?));
        work(&mut connect(&uri)?, &mut model, rng)?;
        match night {
            1 => cluster.drain("vm")?,
            2 => uri = cluster.migrate("vm", "h2")?.nbd,
            3 => {
                cluster.kill("h2")?;
                uri = cluster.force_attach("vm", "h3")?.nbd;
                cluster.start("h2")?;
            }
            4 => {
                cluster.run(&["disk", "resize", "vm", "--size", "36M"])?;
                model.resize(36 * MIB, 0);
            }
            // The owner has no mirror, and writes through.
            5 => cluster.kill_together(&["h1", "h2"])?,
            _ => {}
        }
        work(&mut connect(&uri)?, &mut model, rng)?;
        if night == 5 {
            cluster.kill("h3")?;
            ["h1", "h2", "h3"].into_iter().try_for_each(|host| cluster.start(host))?;
        }
        nights.push((run_nightly_script(&cluster, &format!("night-{night}"))?, model.clone()));
    }

    let restored = cluster.dir().join("restored");
    for (night, (image, model)) in nights.iter().enumerate() {
        run_tool(Command::new("qemu-img").args(["convert", "-O", "raw"]).args([image, &restored]))?;
        ensure!(fs::read(&restored)? == *model, "night {night} is not restored as it was");
        let bytes = fs::metadata(image)?.len();
        ensure!((bytes > 16 * MIB as u64) == (night == 0), "night {night} has {bytes} bytes");
    }

    // Neither the maps nor the frames of the shorter ring are taken for somebody's data.
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    let volume = cluster.array_path("vm").display().to_string();
    cluster.run(&["disk", "add", "vm", "--volume", &volume, "--size", "36M"])?;
    Ok(())
}

#[test]
fn a_hundredth_of_a_terabyte_is_mapped_exactly_after_its_owners_death() -> Result<()> {
    const CHUNK: u64 = 4 << 20;
    let (cluster, rng) = (cluster()?, &mut fastrand::Rng::with_seed(2));
    cluster.create_disk("vm", "1T")?;
    let mut disk = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    checkpoint(&cluster, &["--job", "a"])?;
    cluster.run(&["disk", "checkpoint", "vm", "--job", "a", "--release"])?;
    let written = std::collections::BTreeSet::from_iter((0..2621).map(|_| rng.u64(..1 << 18)));
    for chunk in &written {
        disk.write(chunk * CHUNK + rng.u64(..1024) * 4096, &[1; 4096])?;
    }
    cluster.drain("vm")?;
    cluster.kill("h1")?;
    cluster.force_attach("vm", "h2")?;

    let (uri, changed) = checkpoint(&cluster, &["--job", "b", "--since", "a"])?;
    let (context, bytes) = ("qemu:dirty-bitmap:a", written.len() as u64 * CHUNK);
    let told = json!({"since": "a", "context": context, "bytes": bytes, "full_because": null});
    assert_eq!(changed, told);
    let chunks = |(offset, len): (u64, u64)| offset / CHUNK..(offset + len) / CHUNK;
    assert!(extents(&uri, context, 1)?.into_iter().flat_map(chunks).eq(written));
    Ok(())
}

#[test]
fn an_unknown_job_marks_everything_and_the_command_says_so() -> Result<()> {
    let cluster = cluster()?;
    cluster.create_disk("vm", "8M")?;
    cluster.attach("vm", "h1")?;
    let (uri, changed) = checkpoint(&cluster, &["--job", "b", "--since", "a"])?;
    assert!(changed["full_because"].is_string() && changed["bytes"] == 8 << 20, "{changed}");
    let command = |since| ["disk", "checkpoint", "vm", "--job", "b", "--since", since];
    assert!(cluster.run(&command("a"))?.contains("everything is marked"));
    assert!(cluster.refusal(&command("c"))?.contains("made with --since a"));

    let info: Value =
        serde_json::from_str(&run_tool(Command::new("nbdinfo").args(["--json", &uri]))?)?;
    assert_eq!(info["exports"][0]["contexts"], json!(["base:allocation", "qemu:dirty-bitmap:a"]));
    assert_eq!(extents(&uri, "qemu:dirty-bitmap:a", 1)?, [(0, 8 << 20)]);
    assert_eq!(extents(&uri, "base:allocation", 0)?, [(0, 8 << 20)]);
    assert!(extents(&uri, "qemu:dirty-bitmap:c", 1).is_err());
    Ok(())
}

#[test]
fn the_checkpoints_of_a_guests_disks_are_of_one_instant() -> Result<()> {
    let (cluster, names) = (cluster()?, ["a", "b", "c"]);
    let mut disks = Vec::new();
    for name in names {
        cluster.create_disk(name, "8M")?;
        disks.push(Client::connect(&cluster.attach(name, "h1")?.nbd, TIMEOUT)?);
    }
    let back_up = |job: &str| {
        let command = ["disk", "checkpoint", "a", "b", "c", "--job", job];
        let (made, mut numbers) = (cluster.json::<Value>(&command)?, Vec::new());
        for name in names {
            let uri = made["disks"][name]["nbd"].as_str().context("no URI")?;
            numbers.push(u64::from_le_bytes(
                Client::connect(uri, TIMEOUT)?.read(0, 512)?[..8].try_into()?,
            ));
        }
        ensure!(numbers.iter().rev().is_sorted() && numbers[0] - numbers[2] <= 1, "{numbers:?}");
        ensure!(cluster.json::<Value>(&command)? == made, "repeating the command made others");
        cluster.run(&[&command[..], &["--release"]].concat()).map(|_| numbers[0])
    };
    let is_done = AtomicBool::new(false);
    let numbers = thread::scope(|scope| {
        // The guest writes each number to its disks in turn.
        let guest = scope.spawn(|| {
            for number in (1u64..).take_while(|_| !is_done.load(SeqCst)) {
                disks
                    .iter_mut()
                    .try_for_each(|it| it.write(0, &number.to_le_bytes().repeat(64)))?;
                thread::sleep(Duration::from_micros(200));
            }
            anyhow::Ok(())
        });
        let numbers: Result<Vec<_>> = (0..10).map(|job| back_up(&job.to_string())).collect();
        is_done.store(true, SeqCst);
        guest.join().expect("the guest does not panic").and(numbers)
    })?;
    ensure!(numbers[9] > numbers[0], "the guest did not write meanwhile");
    Ok(())
}

#[test]
fn disks_that_cannot_share_an_instant_are_refused() -> Result<()> {
    let cluster = cluster()?;
    for (name, host) in [("a", "h1"), ("b", "h1"), ("through", "h1"), ("far", "h2")] {
        cluster.create_disk(name, "8M")?;
        cluster.attach(name, host)?;
    }
    cluster.run(&["disk", "set", "through", "--policy", "write-through"])?;
    let with = |other| cluster.refusal(&["disk", "checkpoint", "a", other, "--job", "j"]);
    assert!(with("far")?.contains("different hosts"));
    assert!(with("through")?.contains("go through to the array"));
    assert!(cluster.json::<Value>(&["disk", "show", "a"])?["checkpoint"].is_null());
    cluster.run(&["disk", "checkpoint", "a", "--job", "j"])?;
    assert!(with("b")?.contains("not made together"));
    Ok(())
}
