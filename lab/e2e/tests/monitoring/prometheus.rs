//! A real Prometheus, with the packaged rules.

use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tandem_admin::Config;
use tandem_cluster::harness::{Cluster, KillOnDrop, run_tool, wait_for};

/// Longer than any rule waits.
const LONGEST_WAIT: Duration = Duration::from_secs(20 * 60);

pub fn repository(path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)
}

/// The packaged rules. Unless `ALERTS=in-full`, each waits only a moment before it fires.
pub fn alerts() -> Result<String> {
    let rules = std::fs::read_to_string(repository("packaging/prometheus/alerts.yml"))?;
    let shorten = |line: &str| match line.split_once(" for: ") {
        Some((indent, _)) if !is_in_full() => format!("{indent} for: 3s\n"),
        _ => format!("{line}\n"),
    };
    Ok(rules.lines().map(shorten).collect())
}

fn is_in_full() -> bool {
    std::env::var("ALERTS").is_ok_and(|it| it == "in-full")
}

pub struct Prometheus {
    _process: KillOnDrop,
    url: String,
}

impl Prometheus {
    pub fn scraping(cluster: &Cluster) -> Result<Self> {
        let config = Config::load(&cluster.config_path())?;
        let targets: Vec<_> = config.hosts.values().map(|host| &host.admin).collect();
        let [ca, cert, key] =
            ["ca.crt", "monitor.crt", "monitor.key"].map(|it| config.certs.join(it));
        let settings = json!({
            "global": { "scrape_interval": "1s", "evaluation_interval": "1s" },
            "rule_files": ["alerts.yml"],
            "scrape_configs": [{
                "job_name": "tandem",
                "scheme": "https",
                "tls_config": { "ca_file": ca, "cert_file": cert, "key_file": key },
                "static_configs": [{ "targets": targets }],
            }],
        });
        std::fs::write(cluster.dir().join("prometheus.yml"), settings.to_string())?;
        std::fs::write(cluster.dir().join("alerts.yml"), alerts()?)?;
        let address = format!("{}:7490", cluster.process("etcd")?.address);
        let process = Command::new("prometheus")
            .args(["--config.file=prometheus.yml", "--storage.tsdb.path=prometheus"])
            .arg(format!("--web.listen-address={address}"))
            .current_dir(cluster.dir())
            .stderr(Stdio::null())
            .spawn()?;
        Ok(Self { _process: KillOnDrop(process), url: format!("http://{address}") })
    }

    pub fn query(&self, expression: &str) -> Result<Vec<Value>> {
        let mut query = Command::new("promtool");
        query.args(["query", "instant", "--format=json", &self.url, expression]);
        Ok(serde_json::from_str(&run_tool(&mut query)?)?)
    }

    /// The value of an expression that has at most one series.
    pub fn value(&self, expression: &str) -> Result<Option<f64>> {
        let series = self.query(expression)?;
        Ok(series.first().and_then(|it| it["value"][1].as_str()).map(str::parse).transpose()?)
    }

    pub fn wait_for(&self, expression: &str) -> Result<()> {
        wait_for(expression, || {
            ensure!(!self.query(expression)?.is_empty(), "no series matches");
            Ok(())
        })
    }

    /// JSON that names every metric that hosts declare, whether or not it has a series now.
    pub fn declared_metrics(&self) -> Result<String> {
        run_tool(
            Command::new("curl")
                .args(["--silent", "--fail", "--noproxy", "*"])
                .arg(format!("{}/api/v1/metadata", self.url)),
        )
    }

    /// Waits until an alert with these labels is firing.
    pub fn fires(&self, alert: &str, labels: &str) -> Result<()> {
        let in_state =
            |state| format!(r#"ALERTS{{alertname="{alert}",alertstate=~"{state}",{labels}}}"#);
        let started = Instant::now();
        self.wait_for(&in_state("pending|firing"))?;
        while is_in_full()
            && started.elapsed() < LONGEST_WAIT
            && self.query(&in_state("firing"))?.is_empty()
        {
            std::thread::sleep(Duration::from_secs(5));
        }
        self.wait_for(&in_state("firing"))?;
        println!("{alert} fired after a wait of {:.0?}", started.elapsed());
        Ok(())
    }
}
