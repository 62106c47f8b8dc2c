//! A disk's limits, and the metrics of its traffic, over both front ends.

use std::process::Command;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_admin::Config;
use tandem_cluster::harness::{Cluster, TIMEOUT, run_tool, wait_for};
use tandem_guest::{Address, Client, Request};

fn scrape(cluster: &Cluster) -> Result<String> {
    let config = Config::load(&cluster.config_path())?;
    let mut curl = Command::new("curl");
    curl.current_dir(&config.certs).args(["-fsS", "--noproxy", "*", "--cacert", "ca.crt"]);
    curl.args(["--cert", "monitor.crt", "--key", "monitor.key"]);
    run_tool(curl.arg(format!("https://{}/metrics", config.host("h1".parse()?)?.admin)))
}

#[test]
fn both_front_ends_share_a_disks_limits_and_its_metrics() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("64M").up()?;
    cluster.create_disk("vm", "16M")?;
    let set =
        |options: &'static str| Vec::from_iter("disk set vm".split(' ').chain(options.split(' ')));
    assert!(cluster.refusal(&set("--bandwidth-limit 200"))?.contains("give a unit"));
    cluster.run(&set("--read-limit 20 --bandwidth-limit 1MiB/s --burst 0"))?;
    let shown: Value = cluster.json(&["disk", "show", "vm"])?;
    assert!(shown["read_limit"] == 20 && shown["bandwidth_limit"] == 1 << 20, "{shown}");

    let sockets = cluster.attach("vm", "h1")?;
    let vhost = Address::VhostUser { socket: sockets.vhost_user.context("no socket")? };
    let mut clients = [Client::connect(&sockets.nbd, TIMEOUT)?, Client::open(&vhost, TIMEOUT)?];
    let began = Instant::now();
    (0..18).try_for_each(|at| clients[at % 2].write(0, &[7; 64 << 10]))?;
    assert!(began.elapsed() > Duration::from_secs(1));
    (0..22).try_for_each(|at| clients[at % 2].read(0, 512).map(drop))?;
    assert!(began.elapsed() > Duration::from_secs(2));
    clients[0].trim(0, 1 << 20)?;
    clients[0].flush()?;

    let page = scrape(&cluster)?;
    for (name, op, value) in [
        ("requests_total", "read", 22),
        ("requests_total", "write", 19),
        ("requests_total", "flush", 1),
        ("bytes_total", "read", 22 * 512),
        ("bytes_total", "write", 18 << 16),
        ("request_duration_seconds_count", "read", 22),
    ] {
        let line = format!(r#"tandem_disk_{name}{{host="h1",disk="vm",op="{op}"}} {value}"#);
        assert!(page.lines().any(|it| it == line), "no {line} in {page}");
    }

    cluster.edit_config(|config| {
        let tuning = config.entry("tuning").or_insert(toml::Table::new().into());
        tuning
            .as_table_mut()
            .expect("it is a section")
            .insert("disk_traffic_metrics".into(), false.into());
    })?;
    cluster.run(&["host", "reload", "h1"])?;
    let page = scrape(&cluster)?;
    assert!(!page.contains(r#"disk="vm",op="#) && page.contains("tandem_disk_dirty_bytes{"));
    Ok(())
}

#[test]
fn a_dead_clients_write_behind_a_limit_holds_up_nobody_and_never_lands() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("64M").up()?;
    for disk in ["nbd", "vhost"] {
        cluster.create_disk(disk, "16M")?;
        cluster.run(&["disk", "set", disk, "--write-limit", "1"])?;
        let sockets = cluster.attach(disk, "h1")?;
        let address = match disk {
            "nbd" => sockets.nbd.parse()?,
            _ => Address::VhostUser { socket: sockets.vhost_user.context("no socket")? },
        };
        let mut writer = Client::open(&address, TIMEOUT)?;
        // Large writes then wait for over four minutes.
        Client::connect(&sockets.nbd, TIMEOUT)?.write(0, &vec![1; 8 << 20])?;
        writer.submit(0, Request::Write { offset: 0, data: &[2; 32 << 10], fua: false })?;
        wait_for("the limit to hold that write", || {
            writer.poll(|_| panic!("the write passed its limit"))?;
            let shown: Value = cluster.json(&["disk", "show", disk])?;
            ensure!(shown["slow"].to_string().contains("its write limit holds"), "{shown}");
            Ok(())
        })?;
        drop(writer);

        let mut next = Client::open(&address, TIMEOUT)?;
        assert_eq!(next.read(0, 512)?, [1; 512]);
        cluster.run(&["disk", "set", disk, "--write-limit", "0"])?;
        next.write(512, &[3; 512])?;
        assert_eq!(next.read(0, 512)?, [1; 512]);
    }
    Ok(())
}
