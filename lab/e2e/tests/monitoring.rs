//! The metrics, the alert rules and the dashboard, with a real Prometheus.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};
use tandem_admin::Config;
use tandem_cluster::harness::{Cluster, KillOnDrop, TIMEOUT, run_tool, wait_for};
use tandem_guest::Client;

const UNDERPROTECTED: &str = r#"ALERTS{alertname="TandemDataUnderprotected",alertstate="firing"}"#;

fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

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

struct Prometheus {
    _process: KillOnDrop,
    url: String,
}

impl Prometheus {
    fn scraping(cluster: &Cluster) -> Result<Self> {
        let config = Config::load(&cluster.config_path())?;
        let targets: Vec<_> = config.hosts.values().map(|host| &host.admin).collect();
        let [ca, cert, key] =
            ["ca.crt", "monitor.crt", "monitor.key"].map(|it| config.certs.join(it));
        let settings = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": [repository("packaging/prometheus/alerts.yml")],
            "scrape_configs": [{
                "job_name": "tandem",
                "scheme": "https",
                "tls_config": { "ca_file": ca, "cert_file": cert, "key_file": key },
                "static_configs": [{ "targets": targets }],
            }],
        });
        std::fs::write(cluster.dir().join("prometheus.yml"), settings.to_string())?;
        let address = format!("{}:7490", cluster.process("etcd")?.address);
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(cluster.dir())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Self { _process: KillOnDrop(process), url: format!("http://{address}") })
    }

    fn query(&self, expression: &str) -> Result<Vec<Value>> {
        let mut query = Command::new("promtool");
        query.args(["query", "instant", "--format=json", &self.url, expression]);
        Ok(serde_json::from_str(&run_tool(&mut query)?)?)
    }

    /// The value of an expression that has at most one series.
    fn value(&self, expression: &str) -> Result<Option<f64>> {
        let series = self.query(expression)?;
        Ok(series.first().and_then(|it| it["value"][1].as_str()).map(str::parse).transpose()?)
    }

    fn wait_for(&self, expression: &str) -> Result<()> {
        wait_for(expression, || {
            ensure!(!self.query(expression)?.is_empty(), "no series matches");
            Ok(())
        })
    }
}

#[test]
fn the_alert_rules_pass_their_tests_and_each_is_in_the_runbook() -> Result<()> {
    let tests = repository("packaging/prometheus/alerts.test.yml");
    run_tool(Command::new("promtool").args(["test", "rules"]).arg(tests))?;
    let runbook = std::fs::read_to_string(repository("docs/runbook.md"))?;
    let rules = std::fs::read_to_string(repository("packaging/prometheus/alerts.yml"))?;
    for alert in rules.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(runbook.contains(&format!("## {alert}\n")), "the runbook lacks {alert}");
    }
    Ok(())
}

#[test]
fn killing_a_host_fires_the_alert_for_underprotected_data() -> Result<()> {
    // With no third host to repair to and a crawling array, the data stays at risk for minutes.
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2).flash_size("128M");
    let cluster = builder.array_iops(5).up()?;
    let prometheus = Prometheus::scraping(&cluster)?;
    cluster.create_disk("vm", "1G")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    for block in 0..4000 {
        guest.write(block * (256 << 10), &[1; 4096])?;
    }
    prometheus.wait_for(r#"tandem_disk_guest_writes_total{host="h1",disk="vm"} == 4000"#)?;
    prometheus.wait_for(r#"tandem_request_duration_seconds_count{op="write"} == 4000"#)?;
    prometheus.wait_for(&format!("count(up == 1) == 2 unless on () {UNDERPROTECTED}"))?;

    cluster.kill("h2")?;
    prometheus.wait_for(UNDERPROTECTED)?;
    prometheus.wait_for(r#"ALERTS{alertname="TandemHostDown",peer="h2"}"#)?;
    assert_dashboard_and_rules_fit(&prometheus)
}

#[test]
fn slow_writes_show_in_the_percentiles_and_raise_their_alert() -> Result<()> {
    let builder = Cluster::builder(env!("CARGO_BIN_EXE_e2e-tandem")).hosts(2).flash_size("32M");
    let cluster = builder.flash_latency("3ms").up()?;
    let prometheus = Prometheus::scraping(&cluster)?;
    cluster.create_disk("vm", "8M")?;
    let mut guest = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    let p99 = panel_query("Write p99, worst host")?;
    wait_for("the dashboard and the alert to see slow writes", || {
        guest.write(0, &[1; 4096])?;
        let seconds = prometheus.value(&p99)?;
        ensure!(seconds >= Some(0.002), "the dashboard's p99 is {seconds:?}");
        let alerts = prometheus.query(r#"ALERTS{alertname="TandemWritesSlow",host="h1"}"#)?;
        ensure!(!alerts.is_empty(), "the alert is not pending");
        Ok(())
    })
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

/// Every query parses, and every metric that they name is one that hosts declare.
fn assert_dashboard_and_rules_fit(prometheus: &Prometheus) -> Result<()> {
    let text = std::fs::read_to_string(repository("packaging/grafana/tandem.json"))?;
    for panel in dashboard()?["panels"].as_array().into_iter().flatten() {
        for target in panel["targets"].as_array().into_iter().flatten() {
            prometheus.query(&query_of(target))?;
        }
    }
    let text = text + &std::fs::read_to_string(repository("packaging/prometheus/alerts.yml"))?;
    let names = text.split(|c: char| c != '_' && !c.is_alphanumeric());
    // Estimates are left out until they can be made.
    for metric in names.filter(|it| it.starts_with("tandem_") && !it.contains("_time_to_")) {
        assert!(!prometheus.query(metric)?.is_empty(), "no host has {metric}");
    }
    Ok(())
}
