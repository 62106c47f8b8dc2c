//! `tandem host trace` names the stage of a delay that was planted there.
//!
//! Each delay is tens of milliseconds, so that a busy machine does not outweigh it.

use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{Builder, Cluster, run_tool, wait_for};
use tandem_guest::Client;

const PATIENCE: Duration = Duration::from_secs(120);

/// With two hosts, the mirror of a disk on h1 is h2.
fn two_hosts() -> Builder {
    Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2).flash_size("256M").set("hold", "1h")
}

/// Creates the disk `db` on h1, and connects to it.
fn guest(cluster: &Cluster, options: &[&str]) -> Result<Client> {
    cluster.run(&[&["disk", "create", "db", "--size", "1G"], options].concat())?;
    let socket = cluster.attach("db", "h1")?.vhost_user.context("there is no vhost socket")?;
    let mut client = Client::open(&tandem_guest::Address::VhostUser { socket }, PATIENCE)?;
    client.write(0, &[1; 4096])?;
    Ok(client)
}

/// Runs `body` while the guest makes one write of `bytes` after another.
fn while_writing<T>(
    mut guest: Client,
    bytes: usize,
    body: impl FnOnce() -> Result<T>,
) -> Result<T> {
    let (done, data) = (AtomicBool::new(false), vec![7; bytes]);
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            while !done.load(Ordering::Relaxed) {
                guest.write(0, &data)?;
                std::thread::sleep(Duration::from_millis(2));
            }
            anyhow::Ok(())
        });
        let result = body();
        done.store(true, Ordering::Relaxed);
        writer.join().expect("the writer does not panic").and(result)
    })
}

fn trace(cluster: &Cluster) -> Result<Value> {
    cluster.json(&["host", "trace", "h1", "--for", "2s"])
}

/// Checks that `stage` is the longest on average, and that the figures add up.
fn assert_longest(writes: &Value, stage: &str) {
    let sum = |of: &Value| of.as_object().into_iter().flatten().flat_map(|it| it.1.as_f64()).sum();
    let (all, total) = (&writes["all"], writes["all"]["total_us"].as_f64().unwrap_or_default());
    assert!(all["stages_us"][stage].as_f64() > Some(total / 2.0), "not {stage}: {writes:#}");
    let (stages, behind): (f64, f64) = (sum(&all["stages_us"]), sum(&all["behind_us"]));
    assert!((stages - total).abs() < 1.0 && (behind / total - 1.0).abs() < 0.05, "{writes:#}");
    assert_eq!(all["disk"], "db");
}

#[test]
fn it_names_slow_flash_at_the_owner() -> Result<()> {
    let cluster = two_hosts().array_latency("200ms").up()?;
    cluster.restart_with("h1", "flash_latency", "40ms")?;
    let report = while_writing(guest(&cluster, &[])?, 4096, || trace(&cluster))?;
    assert_longest(&report["small"], "own_flash");
    assert_eq!(report["large"], Value::Null);
    Ok(())
}

#[test]
fn it_names_a_mirror_with_slow_flash_for_large_writes_too() -> Result<()> {
    let cluster = two_hosts().array_latency("200ms").up()?;
    cluster.restart_with("h2", "flash_latency", "40ms")?;
    let report = while_writing(guest(&cluster, &[])?, 64 << 10, || trace(&cluster))?;
    assert_longest(&report["large"], "mirror");
    assert_eq!((&report["large"]["all"]["peer"], &report["small"]), (&"h2".into(), &Value::Null));
    Ok(())
}

#[test]
fn it_names_a_slow_link() -> Result<()> {
    let cluster = two_hosts().array_latency("200ms").netns().up()?;
    let guest = guest(&cluster, &[])?;
    let netns = cluster.process("h1")?.netns.context("h1 has no namespace")?;
    // A record of 16 KiB takes 33 ms at this rate.
    let shape = "qdisc add dev eth0 root tbf rate 4mbit burst 2k latency 5s";
    run_tool(Command::new("tc").args(["-n", &netns]).args(shape.split(' ')))?;
    let report = while_writing(guest, 16 << 10, || trace(&cluster))?;
    assert_longest(&report["small"], "link");
    assert_eq!(report["small"]["all"]["peer"], "h2");
    Ok(())
}

#[test]
fn it_names_a_write_limit_in_words_too() -> Result<()> {
    let cluster = two_hosts().up()?;
    let guest = guest(&cluster, &[])?;
    cluster.run(&["disk", "set", "db", "--write-limit", "5"])?;
    let (report, text) = while_writing(guest, 4096, || {
        Ok((trace(&cluster)?, cluster.run(&["host", "trace", "h1", "--for", "2s"])?))
    })?;
    assert_longest(&report["small"], "write_limit");
    assert_eq!(report["small"]["dominant"], "write_limit");
    assert!(text.contains("% of their time for the write limit;"), "{text}");
    Ok(())
}

#[test]
fn it_names_a_slow_array_and_a_disk_that_gets_no_answer_at_all() -> Result<()> {
    let cluster = two_hosts().array_latency("40ms").up()?;
    let guest = guest(&cluster, &["--policy", "write-through"])?;
    while_writing(guest, 4096, || {
        let report = trace(&cluster);
        cluster.pause("array")?;
        let stuck = cluster.run(&["host", "trace", "h1", "--for", "1s"]);
        cluster.resume("array")?;
        Ok((report?, stuck?))
    })
    .map(|(report, stuck)| {
        assert_longest(&report["small"], "write_through");
        assert!(stuck.contains("db had 1 unanswered write(s) at the end"), "{stuck}");
    })
}

#[test]
fn an_idle_host_has_nothing_to_report_and_a_dead_one_is_an_error() -> Result<()> {
    let cluster = two_hosts().up()?;
    let text = cluster.run(&["host", "trace", "h1", "--for", "100ms"])?;
    assert_eq!(text.matches("none in 0.1s").count(), 2, "{text}");
    assert!(cluster.refusal(&["host", "trace", "h1", "--for", "1h"])?.contains("ten minutes"));
    cluster.kill("h1")?;
    assert!(cluster.refusal(&["host", "trace", "h1"])?.contains("h1 does not answer"));
    Ok(())
}

#[test]
fn four_traces_run_at_once_and_an_interrupted_one_makes_room_for_another() -> Result<()> {
    let cluster = two_hosts().up()?;
    let long = ["host", "trace", "h1", "--for", "10m"];
    let start = |_| cluster.command(&long).stderr(Stdio::null()).spawn();
    let mut running = (0..4).map(start).collect::<Result<Vec<_>, _>>()?;
    wait_for("four traces to begin", || {
        ensure!(cluster.log("h1")?.matches("an operator traces writes").count() == 4);
        Ok(())
    })?;
    assert!(cluster.refusal(&long)?.contains("too many traces"));

    running[0].kill()?;
    let report =
        while_writing(guest(&cluster, &[])?, 4096, || wait_for("room", || trace(&cluster)))?;
    assert!(report["small"]["writes"].as_u64() > Some(0), "{report:#}");
    for mut trace in running {
        trace.kill()?;
        trace.wait()?;
    }
    Ok(())
}

/// A delay that the daemon must not plant itself: small writes wait behind whatever is in that queue.
#[test]
fn bulk_does_not_pile_up_at_the_network_card() -> Result<()> {
    let cluster = two_hosts().array_latency("200ms").netns().up()?;
    let guest = guest(&cluster, &[])?;
    let netns = cluster.process("h1")?.netns.context("h1 has no namespace")?;
    let tc = |args: &str| run_tool(Command::new("tc").args(["-n", &netns]).args(args.split(' ')));
    tc("qdisc add dev eth0 root tbf rate 1gbit burst 128k latency 1s")?;
    let backlog_bytes = |_| {
        let queues: Value = serde_json::from_str(&tc("-s -j qdisc show dev eth0")?)?;
        queues[0]["backlog"].as_u64().context("tc shows no backlog")
    };
    let mut samples: Vec<u64> =
        while_writing(guest, 4 << 20, || (0..200).map(backlog_bytes).collect())?;
    samples.sort_unstable();
    // The median is about 74 kB, and 273 kB when only TCP limits the queue.
    ensure!(samples[100] < 200_000 && samples[199] > 0, "{samples:?}");
    Ok(())
}
