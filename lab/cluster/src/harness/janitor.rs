//! Cleans up after a program that is interrupted or killed before it can drop its cluster.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};

use super::KillOnDrop;

/// Its input is a pipe from us, so `read` returns when we exit, however that happens. Faulty
/// flash may be mounted at that moment.
const SCRIPT: &str =
    r#"read -r _; umount -lc "$1"/flash/*; "$0" local down --dir "$1" && rm -rf -- "$@""#;

/// A shell in a process group of its own, where Ctrl-C does not reach it.
#[derive(Debug)]
pub(super) struct Janitor {
    _shell: KillOnDrop,
}

impl Janitor {
    /// `flash_dir` is for flash that is kept outside the cluster's directory.
    pub fn watch(lab: &Path, dir: &Path, flash_dir: Option<&Path>) -> Result<Self> {
        let mut shell = Command::new("sh");
        shell.args(["-c", SCRIPT]).arg(lab).arg(dir).args(flash_dir).process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self { _shell: KillOnDrop(shell.spawn().context("cannot run sh")?) })
    }
}
