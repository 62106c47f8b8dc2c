//! The options that every command takes, anywhere on its line.

use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use serde::Serialize;
use tandem_admin::Config;
use tandem_admin::units::parse_duration;

static HAS_PRINTED: AtomicBool = AtomicBool::new(false);

/// Whether the command has printed its result.
pub(crate) fn has_printed() -> bool {
    HAS_PRINTED.load(Ordering::Relaxed)
}

#[derive(clap::Args)]
#[allow(missing_docs)] // A doc comment here would replace the program's own in `--help`.
#[command(next_help_heading = "Options for every command")]
pub struct Global {
    /// The file that names the cluster
    #[arg(long, global = true, env = "TANDEM_CONFIG", value_name = "FILE")]
    #[arg(default_value = "/etc/tandem/tandem.toml")]
    pub config: PathBuf,
    /// Print one JSON document instead of tables
    #[arg(long, global = true)]
    pub json: bool,
    /// Give up after this long, as in 30s or 2h
    #[arg(long, global = true, value_parser = parse_duration, value_name = "TIME")]
    pub timeout: Option<Duration>,
}

impl Global {
    /// Reads the file that `--config` names.
    pub fn load_config(&self) -> anyhow::Result<Config> {
        Ok(Config::load(&self.config)?)
    }

    /// Prints the result of a command that has nothing to say but that it is done.
    pub fn confirm(&self, name: &str, outcome: &str) -> anyhow::Result<()> {
        self.print(&serde_json::json!({ "name": name }), |_| format!("{name} {outcome}."))
    }

    /// Prints a command's result: as JSON if that was asked for, or else as `text` words it.
    pub fn print<T: Serialize>(
        &self,
        result: &T,
        text: impl FnOnce(&T) -> String,
    ) -> anyhow::Result<()> {
        let output = if self.json { serde_json::to_string(result)? } else { text(result) };
        HAS_PRINTED.store(true, Ordering::Relaxed);
        if output.is_empty() {
            return Ok(());
        }
        match writeln!(std::io::stdout().lock(), "{}", output.trim_end()) {
            // A reader such as `head` has seen enough.
            Err(error) if error.kind() == std::io::ErrorKind::BrokenPipe => Ok(()),
            written => Ok(written?),
        }
    }
}
