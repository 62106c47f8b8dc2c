//! `--trace`: runs `tandem host trace` on every owner beside the load.

use std::process::{Child, Stdio};
use std::time::Duration;

use anyhow::Result;
use tandem_cluster::harness::Cluster;

use crate::plan::host_name;

/// Long enough for every trace to have begun before a script injects its fault.
pub const START_SECONDS: f64 = 0.3;
/// A host that the script has paused never answers.
const PATIENCE: Duration = Duration::from_secs(3);

/// The traces that are running. Dropping them ends them.
pub struct Traces(Vec<Child>);

impl Traces {
    pub fn start(cluster: &Cluster, owners: usize, span: Duration) -> Result<Self> {
        let [span, limit] = [span, span + PATIENCE].map(|it| format!("{}ms", it.as_millis()));
        let mut traces = Self(Vec::new());
        for host in (0..owners).map(host_name) {
            let mut trace =
                cluster.command(&["host", "trace", &host, "--for", &span, "--timeout", &limit]);
            traces.0.push(trace.stdout(Stdio::piped()).stderr(Stdio::piped()).spawn()?);
        }
        Ok(traces)
    }

    /// Waits for each, and shows what it found, or why it failed.
    pub fn print(mut self) -> Result<()> {
        for trace in std::mem::take(&mut self.0) {
            let output = trace.wait_with_output()?;
            eprintln!("{}", String::from_utf8_lossy(&[output.stdout, output.stderr].concat()));
        }
        Ok(())
    }
}

impl Drop for Traces {
    fn drop(&mut self) {
        for trace in &mut self.0 {
            trace.kill().and_then(|()| trace.wait()).ok();
        }
    }
}
