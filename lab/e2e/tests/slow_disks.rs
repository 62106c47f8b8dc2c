//! `disk show` and `top` name a cause of slowness that was planted, and no other.
//!
//! A test that looks for no other cause raises the limits to 20 ms, and plants twice that, because
//! on a machine that runs many tests at once everything can really be slow.

use std::process::Command;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};
use std::time::Instant;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{Builder, Cluster, TIMEOUT, Writer, run_tool, wait_for};
use tandem_guest::Client;

fn hosts(count: usize) -> Builder {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(count);
    let builder = builder.flash_size("256M").set("slow_array", "100ms");
    builder.set("slow_flash", "20ms").set("slow_link", "20ms")
}

/// Creates the disk `db` on h1, and keeps writing to it.
fn guest(cluster: &Cluster) -> Result<Writer> {
    cluster.create_disk("db", "1G")?;
    Writer::steady(&cluster.attach("db", "h1")?.nbd)
}

fn causes(disk: &Value) -> Vec<String> {
    let name = |it: &Value| match it["peer"].as_str() {
        Some(peer) => format!("{} at {peer}", it["cause"].as_str().unwrap_or_default()),
        None => it["cause"].as_str().unwrap_or_default().to_owned(),
    };
    disk["slow"].as_array().into_iter().flatten().map(name).collect()
}

/// Waits until both views give exactly these causes. Returns the text of `disk show`.
fn expect_causes(cluster: &Cluster, expected: &[&str]) -> Result<String> {
    let started = Instant::now();
    wait_for(&format!("the causes to be {expected:?}"), || {
        let (shown, top): (Value, Value) =
            (cluster.json(&["disk", "show", "db"])?, cluster.json(&["top"])?);
        ensure!(causes(&shown) == expected && causes(&top["disks"][0]) == expected, "{shown:#}");
        Ok(())
    })?;
    println!("{expected:?} took {:.1?}", started.elapsed());
    cluster.run(&["disk", "show", "db"])
}

#[test]
fn slow_flash_at_the_owner_is_named() -> Result<()> {
    let cluster = hosts(2).up()?;
    cluster.restart_with("h1", "flash_latency", "40ms")?;
    let _guest = guest(&cluster)?;
    let text = expect_causes(&cluster, &["own-flash"])?;
    assert!(text.contains("own flash: a write to its owner's flash takes "), "{text}");
    Ok(())
}

#[test]
fn slow_flash_at_the_mirror_is_named() -> Result<()> {
    let cluster = hosts(2).up()?;
    cluster.restart_with("h2", "flash_latency", "40ms")?;
    let _guest = guest(&cluster)?;
    expect_causes(&cluster, &["mirror-flash at h2"]).map(drop)
}

#[test]
fn a_slow_link_is_named_and_cleared() -> Result<()> {
    let cluster = hosts(2).set("hold", "1h").netns().up()?;
    let _guest = guest(&cluster)?;
    let netns = cluster.process("h1")?.netns.context("h1 has no namespace")?;
    let tc = |args: &str| run_tool(Command::new("tc").args(["-n", &netns]).args(args.split(' ')));
    // A record of 4 KiB takes 37 ms at this rate.
    tc("qdisc add dev eth0 root tbf rate 1mbit burst 2k latency 5s")?;
    expect_causes(&cluster, &["link at h2"])?;
    tc("qdisc del dev eth0 root")?;
    expect_causes(&cluster, &[]).map(drop)
}

#[test]
fn a_slow_array_is_named() -> Result<()> {
    let cluster = hosts(2).array_latency("200ms").up()?;
    let _guest = guest(&cluster)?;
    expect_causes(&cluster, &["array"]).map(drop)
}

#[test]
fn an_array_that_is_silent_or_gone_is_named_until_it_is_back() -> Result<()> {
    let cluster = hosts(2).up()?;
    let _guest = guest(&cluster)?;
    cluster.pause("array")?;
    let text = expect_causes(&cluster, &["array-unreachable"])?;
    assert!(text.contains("array unreachable: "), "{text}");
    cluster.resume("array")?;
    expect_causes(&cluster, &[])?;
    cluster.kill("array")?;
    let text = expect_causes(&cluster, &["array-unreachable"])?;
    assert!(text.contains("cannot log in to its volume"), "{text}");
    cluster.start("array")?;
    expect_causes(&cluster, &[]).map(drop)
}

#[test]
fn a_write_limit_is_named_only_while_it_holds_writes_back() -> Result<()> {
    let cluster = hosts(2).up()?;
    let _guest = guest(&cluster)?;
    cluster.run(&["disk", "set", "db", "--write-limit", "5"])?;
    let text = expect_causes(&cluster, &["write-limit"])?;
    assert!(text.contains("limited for"), "{text}");
    cluster.run(&["disk", "set", "db", "--write-limit", "1000000"])?;
    expect_causes(&cluster, &[]).map(drop)
}

#[test]
fn a_full_cache_is_named() -> Result<()> {
    let cluster = hosts(2).flash_size("32M").array_iops(100).set("slow_array", "1h").up()?;
    cluster.create_disk("db", "1G")?;
    let _guest = Writer::flat_out(&cluster.attach("db", "h1")?.nbd)?;
    expect_causes(&cluster, &["full-cache"]).map(drop)
}

#[test]
fn a_disk_without_a_mirror_says_so() -> Result<()> {
    let cluster = hosts(2).up()?;
    let _guest = guest(&cluster)?;
    cluster.kill("h2")?;
    expect_causes(&cluster, &["no-mirror"]).map(drop)
}

#[test]
fn a_healthy_disk_under_load_has_measurements_and_no_cause() -> Result<()> {
    let cluster = hosts(3).set("hold", "10ms").up()?;
    // Each sweep of so small a disk is brief, so the cache does not fill however fast the machine is.
    cluster.create_disk("db", "1M")?;
    let _guest = Writer::flat_out(&cluster.attach("db", "h1")?.nbd)?;
    wait_for("every part to be measured", || {
        let disk: Value = cluster.json(&["disk", "show", "db"])?;
        assert_eq!(disk["slow"], Value::Array(Vec::new()), "{disk:#}");
        let times = &disk["timings"];
        let parts = [&times["own_flash"], &times["peers"][0]["flash"], &times["array"]];
        ensure!(parts.iter().all(|it| it["mean_seconds"].as_f64() > Some(0.0)), "{times}");
        ensure!(disk["guest_writes"].as_u64() > Some(20_000), "{disk}");
        Ok(())
    })
}

#[test]
fn reads_that_miss_are_named_until_they_hit() -> Result<()> {
    let cluster = hosts(2).up()?;
    cluster.create_disk("db", "1T")?;
    let mut disk = Client::connect(&cluster.attach("db", "h1")?.nbd, TIMEOUT)?;
    let (stride, is_done) = (AtomicU64::new(1 << 20), AtomicBool::new(false));
    std::thread::scope(|scope| {
        let mut offsets =
            (0..).take_while(|_| !is_done.load(SeqCst)).map(|it| it * stride.load(SeqCst));
        let guest = scope.spawn(move || offsets.try_for_each(|at| disk.read(at, 4096).map(drop)));
        let check = || {
            let text = expect_causes(&cluster, &["read-misses"])?;
            ensure!(text.contains("100% of its reads are not in the cache"), "{text}");
            ensure!(text.contains("reads that miss") && text.contains("guest reads"), "{text}");
            ensure!(cluster.run(&["status"])?.contains("reading mostly from the array"));
            stride.store(0, SeqCst);
            expect_causes(&cluster, &[])
        };
        let checked = check();
        is_done.store(true, SeqCst);
        guest.join().expect("the guest does not panic")?;
        checked.map(drop)
    })
}
