//! `tandem sizing`, and the age and wear that a cluster reports. The simulator's storms check the model.

use std::process::{Command, Output};

use anyhow::{Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{Cluster, TIMEOUT, wait_for};
use tandem_guest::Client;

const FLEET: &str = "--hosts 240 --flash 3TB --array-iops 150k --peak-iops 2,000,000 --area 1.5PB";

fn size_fleet(more: &str) -> Result<Output> {
    let line = format!("sizing --json --config /nonexistent {FLEET} {more}");
    Ok(Command::new(env!("CARGO_BIN_EXE_e2e-tandem")).args(line.split(' ')).output()?)
}

#[test]
fn a_fleet_is_sized_without_a_cluster() -> Result<()> {
    let answer = |more| anyhow::Ok(serde_json::from_slice::<Value>(&size_fleet(more)?.stdout)?);
    let (short, long) = (answer("--peak 1h")?, answer("--peak 12h --array-bandwidth 40GB/s")?);
    assert!(short["fits"] == true && long["fits"] == false);
    assert_eq!(long["advised_operation_bytes"], 256 << 10);
    let each_day = |choice: usize| long["peaks"][choice]["seconds_each_day"].as_f64();
    assert!((1..4).all(|choice| each_day(choice) > each_day(0)), "{long:#}");
    Ok(())
}

#[test]
fn figures_that_make_no_sense_are_refused_with_their_cause() -> Result<()> {
    for (flag, words) in [
        ("--flash 3", "give a unit"),
        ("--hosts 0", "at least 1"),
        ("--array-iops NaN", "at least 1"),
        ("--overwritten 100%", "from 0% to 99%"),
        ("--peak 25h", "at most 24h"),
        ("--operation-size 2M", "at most 1M"),
    ] {
        let output = size_fleet(flag)?;
        let message = String::from_utf8(output.stderr)?;
        assert!(!output.status.success() && message.contains(words), "{flag}: {message}");
    }
    Ok(())
}

#[test]
fn a_running_cluster_gives_its_size_its_load_its_wear_and_the_age_of_its_data() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2).flash_size("256M");
    let cluster = builder.args(["--set", "hold=1h"]).up()?;
    let json = |line: &str| {
        let output = cluster.command(&line.split(' ').collect::<Vec<_>>()).output()?;
        anyhow::Ok(serde_json::from_slice::<Value>(&output.stdout)?)
    };
    assert!(json("sizing --json")?.to_string().contains("no guest is writing"));
    cluster.create_disk("vm", "1G")?;
    let (mut disk, mut block) = (Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?, 0);
    wait_for("the load to show", || {
        block = (block + 1) % 4096;
        disk.write(block << 18, &[1; 8192])?;
        let (given, status) =
            (json("sizing --json --array-iops 1k")?["given"].take(), json("status --json")?);
        ensure!(given["hosts"] == 2.0 && given["write_bytes"] == 8192.0, "{given}");
        ensure!(status["disks"][0]["dirty_age_seconds"].as_f64() > Some(2.0));
        ensure!(status["hosts"][1]["drive_writes_per_day"].as_f64() > Some(0.0));
        Ok(())
    })?;
    cluster.run(&["disk", "drain", "vm"])?;
    assert_eq!(json("disk show vm --json")?["dirty_age_seconds"], 0.0);
    Ok(())
}
