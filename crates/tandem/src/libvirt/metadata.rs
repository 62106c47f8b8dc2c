//! Writing to the definition of a guest that is about to boot or be restored.
//!
//! libvirt's `prepare` hook can neither change the definition nor call libvirt, so it leaves a process
//! behind for that. The process names the guest by libvirt's id, which stands for this run alone.

use std::os::unix::process::{CommandExt, parent_id};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};

use super::domain::Domain;

/// libvirt holds the call until the guest has started, and fails it if that takes 30 s. The tries end
/// with the libvirtd that called the hook, because the next one may give the id to another guest.
const KEEP_TRYING: &str =
    r#"for try in $(seq 30); do [ -e "/proc/$0/exe" ] || exit; "$@" && exit; sleep 2; done"#;

pub fn set_later(domain: &Domain, (namespace, name): (&str, &str), text: &str) -> Result<()> {
    let Some(id) = domain.id else { return Ok(()) };
    let mut command = Command::new("sh");
    command.args(["-c", KEEP_TRYING, &parent_id().to_string()]);
    command.args(["virsh", "--connect", "qemu:///system", "metadata"]);
    command.args([&id.to_string(), namespace, "--live", "--key", "tandem", "--set"]);
    command.arg(format!("<{name}>{text}</{name}>"));
    // libvirt waits for the end of a hook's output.
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    command.spawn().map(drop).context("cannot start `sh`")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tries_end_with_the_libvirtd_that_gave_out_the_id() {
        // The first try fails as libvirtd dies, and any later one would reach another guest.
        let mut libvirtd = Command::new("sleep").arg("600").spawn().unwrap();
        let pid = libvirtd.id().to_string();
        let virsh = format!(
            "echo try; [ -e /proc/{pid}/exe ] || exit 0; while [ -e /proc/{pid}/exe ]; do kill {pid}; done; exit 1"
        );
        let tries = Command::new("sh").args(["-c", KEEP_TRYING, &pid, "sh", "-c", &virsh]).output();
        libvirtd.wait().unwrap();
        assert_eq!(tries.unwrap().stdout, b"try\n");
    }
}
