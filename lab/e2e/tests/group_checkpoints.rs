//! `disk checkpoint` for several disks, on real processes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use tandem_cluster::harness::{Attachment, Cluster, TIMEOUT, wait_until};
use tandem_guest::Client;

const NAMES: [&str; 3] = ["data", "index", "log"];

#[derive(Deserialize)]
struct Checkpoints {
    disks: BTreeMap<String, Attachment>,
}

fn guests_disks() -> Result<(Cluster, Vec<Client>)> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("256M").up()?;
    let mut disks = Vec::new();
    for name in NAMES {
        cluster.create_disk(name, "1M")?;
        disks.push(Client::connect(&cluster.attach(name, "h1")?.nbd, TIMEOUT)?);
    }
    cluster.run(&[&["disk", "set", "--group", "db"], &NAMES[..]].concat())?;
    Ok((cluster, disks))
}

fn words(line: &str) -> Vec<&str> {
    ["disk", "checkpoint"].into_iter().chain(line.split(' ')).collect()
}

/// Makes checkpoints, and returns the count that each image has.
fn counts(cluster: &Cluster, line: &str) -> Result<Vec<u64>> {
    let Checkpoints { disks } = cluster.json(&words(line))?;
    let count = |export: Attachment| {
        let sector = Client::connect(&export.nbd, TIMEOUT)?.read(0, 512)?;
        Ok(u64::from_le_bytes(sector[..8].try_into()?))
    };
    disks.into_values().map(count).collect()
}

fn expect_refusal(cluster: &Cluster, line: &str, reason: &str) -> Result<()> {
    let refusal = cluster.run(&words(line)).err().context("it was not refused")?;
    ensure!(format!("{refusal:#}").contains(reason), "{refusal:#}");
    Ok(())
}

/// Does `work` while a guest writes each number to every disk in turn.
fn while_counting(disks: &mut [Client], work: impl FnOnce(&AtomicU64) -> Result<()>) -> Result<()> {
    let (count, is_done) = (AtomicU64::new(0), AtomicBool::new(false));
    thread::scope(|scope| {
        let guest = scope.spawn(|| {
            while !is_done.load(SeqCst) {
                let sector = (count.load(SeqCst) + 1).to_le_bytes().repeat(64);
                disks.iter_mut().try_for_each(|disk| disk.write(0, &sector))?;
                count.fetch_add(1, SeqCst);
                thread::sleep(Duration::from_micros(300));
            }
            anyhow::Ok(())
        });
        let result = wait_until("the guest", || count.load(SeqCst) > 0).and_then(|()| work(&count));
        is_done.store(true, SeqCst);
        guest.join().expect("the guest does not panic").and(result)
    })
}

fn check_one_instant(counts: &[u64]) -> Result<()> {
    let is_possible = counts.is_sorted_by(|a, b| a >= b) && counts[0] <= counts[2] + 1;
    ensure!(is_possible, "the disks never had {counts:?}");
    Ok(())
}

#[test]
fn a_groups_images_are_of_one_instant_within_the_command() -> Result<()> {
    let (cluster, mut disks) = guests_disks()?;
    while_counting(&mut disks, |count| {
        for which in ["--group db", "log data index", "--group db --to-array"].repeat(5) {
            let before = count.load(SeqCst);
            let found = counts(&cluster, &format!("{which} --job a"))?;
            check_one_instant(&found)?;
            ensure!((before..=count.load(SeqCst) + 1).contains(&found[2]));
            expect_refusal(&cluster, "--group db --job a", "--existing")?;
            ensure!(counts(&cluster, "--group db --job a --existing")? == found);
            cluster.run(&words("--group db --job a --release"))?;
        }
        Ok(())
    })
}

#[test]
fn a_command_that_is_killed_leaves_one_instant_or_a_refusal() -> Result<()> {
    let (cluster, mut disks) = guests_disks()?;
    while_counting(&mut disks, |_| {
        for delay in (0..100).step_by(5) {
            let mut command = cluster.command(&words("--group db --job a")).spawn()?;
            thread::sleep(Duration::from_millis(delay));
            command.kill().and_then(|()| command.wait())?;
            match counts(&cluster, "--group db --job a --existing") {
                Ok(found) => check_one_instant(&found)?,
                Err(refusal) => {
                    ensure!(format!("{refusal:#}").contains("--release"), "{refusal:#}")
                }
            }
            cluster.run(&words("--group db --job a --release"))?;
        }
        Ok(())
    })
}

#[test]
fn disks_that_cannot_have_one_instant_are_refused_and_left_without_checkpoints() -> Result<()> {
    let (cluster, _disks) = guests_disks()?;
    expect_refusal(&cluster, "--group nobody --job a", "no disk is in the group")?;
    cluster.create_disk("far", "1M")?;
    expect_refusal(&cluster, "data far --job a", "is not attached")?;
    cluster.attach("far", "h2")?;
    expect_refusal(&cluster, "data far --job a", "different hosts")?;

    cluster.run(&words("log --job a"))?;
    expect_refusal(&cluster, "--group db --job b", "--job a")?;
    expect_refusal(&cluster, "--group db --job a --existing", "not made with all the others")?;
    cluster.run(&words("log --job a --release"))?;

    cluster.run(&["disk", "set", "log", "--policy", "write-through"])?;
    expect_refusal(&cluster, "--group db --job a", "go through to the array")?;
    ensure!(counts(&cluster, "data index --job b")? == [0, 0]);
    Ok(())
}
