//! The metrics, the alert rules and the dashboard, with a real Prometheus.

mod alerts;
mod prometheus;

use anyhow::{Context, Result, ensure};
use serde_json::Value;
use tandem_cluster::harness::{Cluster, TIMEOUT, Writer, wait_for};
use tandem_guest::Client;

use self::prometheus::{Prometheus, alerts, repository};

fn dashboard() -> Result<Value> {
    Ok(serde_json::from_slice(&std::fs::read(repository("packaging/grafana/tandem.json"))?)?)
}

/// What Grafana would send for a panel's `target`, with every host selected.
fn query_of(target: &Value) -> String {
    let expression = target["expr"].as_str().unwrap_or_default();
    expression.replace("$host", ".+").replace("$__rate_interval", "1m")
}

fn panel_query(title: &str) -> Result<String> {
    let dashboard = dashboard()?;
    let mut panels = dashboard["panels"].as_array().into_iter().flatten();
    let panel = panels.find(|it| it["title"] == title).with_context(|| format!("no {title}"))?;
    Ok(query_of(&panel["targets"][0]))
}

#[test]
fn on_a_loaded_cluster_every_query_of_the_dashboard_gives_numbers() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("128M").up()?;
    let prometheus = Prometheus::scraping(&cluster)?;
    let mut guests = Vec::new();
    for host in cluster.hosts() {
        cluster.create_disk(&host, "64M")?;
        let uri = cluster.attach(&host, &host)?.nbd;
        guests.push((Writer::steady(&uri)?, Client::connect(&uri, TIMEOUT)?));
    }
    let dashboard = dashboard()?;
    let panels = dashboard["panels"].as_array().into_iter().flatten();
    let targets = panels.flat_map(|panel| panel["targets"].as_array().into_iter().flatten());
    let is_number = |series: &Value| {
        series["value"][1].as_str().is_some_and(|it| it.parse().is_ok_and(f64::is_finite))
    };
    for query in targets.map(query_of) {
        wait_for(&query, || {
            guests.iter_mut().try_for_each(|(_, reader)| reader.read(0, 4096).map(drop))?;
            let series = prometheus.query(&query)?;
            ensure!(!series.is_empty() && series.iter().all(is_number), "it gives {series:?}");
            Ok(())
        })?;
    }

    // A query with a fall-back gives a number even if it misspells a metric. Some series exist only
    // while a host is down.
    cluster.kill("h3")?;
    let text = dashboard.to_string() + &alerts()?;
    let names = text.split(|c: char| c != '_' && !c.is_alphanumeric());
    let declared = prometheus.declared_metrics()?;
    for metric in names.filter(|it| it.starts_with("tandem_")) {
        // A cause has a series only while it slows a disk, and an estimate once it can be made.
        // A checkpoint has one only while it is broken.
        let is_occasional = ["tandem_disk_slow", "tandem_disk_checkpoint_broken"].contains(&metric);
        if is_occasional || metric.contains("_time_to_") {
            ensure!(declared.contains(&format!("\"{metric}\"")), "no host declares {metric}");
        } else {
            prometheus.wait_for(metric)?;
        }
    }
    Ok(())
}

#[test]
fn the_dashboard_shows_no_zero_while_a_disk_is_unaccounted_for() -> Result<()> {
    let cluster = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).flash_size("32M").up()?;
    let prometheus = Prometheus::scraping(&cluster)?;
    for (disk, host) in [("quiet", "h1"), ("orphan", "h2")] {
        cluster.create_disk(disk, "8M")?;
        cluster.attach(disk, host)?;
    }
    let underprotected = panel_query("Underprotected")?;
    let is_zero = format!("({underprotected}) == 0");
    prometheus.wait_for("count(tandem_disk_underprotected_bytes) == 2")?;
    prometheus.wait_for(&is_zero)?;

    // Without etcd, nobody can take the dead host's disk over.
    cluster.kill_together(&["etcd", "h2"])?;
    prometheus.wait_for(r#"absent(tandem_host_ready{host="h2"})"#)?;
    assert_eq!(prometheus.value(&underprotected)?, None);
    assert_eq!(prometheus.value(&panel_query("Dirty")?)?, None);
    assert!(prometheus.value(&panel_query("Disks unknown")?)? >= Some(1.0));

    cluster.up_again()?;
    prometheus.wait_for(&is_zero)
}
