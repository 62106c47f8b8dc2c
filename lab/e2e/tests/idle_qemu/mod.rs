//! A QEMU that runs no guest, and only has a disk open.

use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use tandem_cluster::harness::{KillOnDrop, run_tool};

/// Starts one that has opened this disk.
pub fn qemu_with(name: Option<&str>, uri: &str) -> Result<KillOnDrop> {
    let fetch = concat!(env!("CARGO_MANIFEST_DIR"), "/../../scripts/fetch-guest-tools");
    let tools = run_tool(&mut Command::new(fetch))?;
    let mut qemu = Command::new(Path::new(tools.trim()).join("bin/qemu-system-x86_64"));
    qemu.args(name.into_iter().flat_map(|it| ["-name".into(), format!("guest={it}")]));
    qemu.args("-machine none -S -nodefaults -display none -qmp stdio -drive".split(' '));
    qemu.arg(format!("if=none,format=raw,file={uri}"));
    let mut qemu = KillOnDrop(qemu.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?);
    // It answers a command only once it has opened its disks.
    qemu.0.stdin.as_mut().context("no pipe")?.write_all(br#"{"execute": "qmp_capabilities"}"#)?;
    let mut answers = BufReader::new(qemu.0.stdout.as_mut().context("no pipe")?).lines();
    ensure!(answers.nth(1).context("QEMU has exited")??.contains("return"));
    Ok(qemu)
}
