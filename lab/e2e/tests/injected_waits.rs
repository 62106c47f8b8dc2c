//! The local cluster's array and flash are no faster than they are told to be, as fio sees them.
//!
//! A busy machine can only make them slower, so how close they come is left to the benchmarks.

use std::process::Command;

use anyhow::{Context, Result};
use serde_json::Value;
use tandem_cluster::harness::{Builder, Cluster, run_tool};

fn small() -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("64M")
}

/// Runs fio on a new disk with this policy, and returns its report on the job.
fn fio(cluster: &Cluster, policy: &str, job: &str) -> Result<Value> {
    cluster.run(&["disk", "create", policy, "--size", "4G", "--policy", policy])?;
    let uri = cluster.attach(policy, "h1")?.nbd;
    let report = cluster.dir().join("fio.json");
    let mut fio = Command::new("fio");
    fio.args(["--name=job", "--ioengine=nbd", "--size=4G", "--output-format=json", "--uri", &uri]);
    run_tool(fio.args(job.split(' ')).arg("--output").arg(&report))?;
    Ok(serde_json::from_slice::<Value>(&std::fs::read(report)?)?["jobs"][0].take())
}

fn fastest_ms(report: &Value) -> Result<f64> {
    Ok(report["lat_ns"]["min"].as_f64().context("fio gave no latency")? / 1e6)
}

#[test]
fn no_miss_or_write_through_beats_the_arrays_latency() -> Result<()> {
    let cluster = small().array_latency("30ms").up()?;
    let misses = fio(&cluster, "write-back", "--rw=randread --bs=4k --number_ios=20")?;
    assert!(fastest_ms(&misses["read"])? >= 30.0, "{misses}");
    let writes = fio(&cluster, "write-through", "--rw=randwrite --bs=4k --number_ios=20")?;
    assert!(fastest_ms(&writes["write"])? >= 30.0, "{writes}");
    Ok(())
}

#[test]
fn the_array_keeps_to_its_budget() -> Result<()> {
    let cluster = small().array_iops(200).up()?;
    let job = "--rw=randwrite --bs=4k --iodepth=16 --number_ios=1000";
    let report = fio(&cluster, "write-through", job)?;
    let iops = report["write"]["iops"].as_f64().context("fio gave no rate")?;
    assert!(iops <= 220.0, "{iops} writes a second");
    Ok(())
}

#[test]
fn no_write_beats_the_flashs_latency() -> Result<()> {
    let cluster = small().flash_latency("10ms").array_latency("1ms").up()?;
    let report = fio(&cluster, "write-back", "--rw=randwrite --bs=4k --number_ios=50")?;
    assert!(fastest_ms(&report["write"])? >= 10.0, "{report}");
    Ok(())
}
