//! `disk checkpoint` for several disks, on real processes.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::Value;
use tandem_admin::api::{Overrides, Verb};
use tandem_admin::{Config, Operator};
use tandem_cluster::harness::{Attachment, Cluster, TIMEOUT, Valve, wait_for, wait_until};
use tandem_guest::Client;
use tandem_protocol::{Caller, JobName};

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

/// The command has read the entries, and found none, by the time that it overtakes late swaps.
#[test]
fn existing_takes_checkpoints_that_were_stored_after_it_had_looked() -> Result<()> {
    let (cluster, _disks) = guests_disks()?;
    let (config, h1) = (Config::load(&cluster.config_path())?, "h1".parse()?);
    let valve = Valve::new(config.host(h1)?.admin.parse()?)?;
    valve.allow(0);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let host = runtime.block_on(Operator::new(config)?.client(h1))?;
    cluster.edit_config(|it| it["hosts"]["h1"]["admin"] = valve.address().to_string().into())?;
    let decisions = |name| cluster.entry(name).map(|it| it.decisions);
    let before = NAMES.into_iter().map(decisions).collect::<Result<Vec<_>>>()?;
    thread::scope(|scope| {
        // With `--group`, it would first ask the host for the guest's disks.
        let repeat = scope.spawn(|| counts(&cluster, "data index log --job a --existing"));
        for (name, before) in NAMES.into_iter().zip(before) {
            wait_until("the command to overtake late swaps", || {
                decisions(name).is_ok_and(|now| now != before)
            })?;
        }
        let (job, caller) = (JobName::new("a"), Some(Caller(7)));
        let how = Overrides { job, caller, together: Some(NAMES.len()), ..Overrides::default() };
        let make = |name| host.command::<Value>(name, Verb::Checkpoint, how, None);
        wait_for("the interrupted run's checkpoints", || {
            let [data, index, log] = NAMES.map(make);
            Ok(runtime.block_on(async { tokio::try_join!(data, index, log) })?)
        })?;
        valve.allow(usize::MAX);
        ensure!(repeat.join().expect("it does not panic")? == [0; 3]);
        for name in NAMES {
            let begun_by = cluster.entry(name)?.checkpoint.map(|it| it.id.begun_by());
            ensure!(begun_by == caller, "{name} has another checkpoint");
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
