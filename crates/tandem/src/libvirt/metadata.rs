//! Writing to the definition of a guest that is about to boot.
//!
//! A boot's hook can neither change the definition nor call libvirt, so it leaves a process behind for
//! that. The process names this run of the guest, and no other.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};

use anyhow::{Context, Result};

use super::domain::Domain;

/// libvirt holds the call until the guest has started, and fails it if that takes 30 s.
const KEEP_TRYING: &str = r#"for try in $(seq 30); do "$@" && exit; sleep 2; done"#;

pub fn set_later(domain: &Domain, (namespace, name): (&str, &str), text: &str) -> Result<()> {
    let Some(id) = domain.id else { return Ok(()) };
    let mut command = Command::new("sh");
    command.args(["-c", KEEP_TRYING, "sh", "virsh", "--connect", "qemu:///system", "metadata"]);
    command.args([&id.to_string(), namespace, "--live", "--key", "tandem", "--set"]);
    command.arg(format!("<{name}>{text}</{name}>"));
    // libvirt waits for the end of a hook's output.
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    command.spawn().map(drop).context("cannot start `sh`")
}
