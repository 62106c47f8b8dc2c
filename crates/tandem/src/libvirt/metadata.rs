//! Writing to the definition of a guest that is about to boot or be restored.
//!
//! libvirt's `prepare` hook can neither change the definition nor call libvirt, so it leaves a process
//! behind for that. The process names the guest by libvirt's id, which stands for this run alone.

use std::os::unix::process::{CommandExt, parent_id};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};

use super::domain::Domain;

/// libvirt holds the call until the guest has started, and fails it if that takes 30 s. A later libvirtd
/// may give the id to another guest, unless this one still runs. So there are more tries only while the
/// hook's caller lives, or the QEMU that the guest had when the first try failed.
const KEEP_TRYING: &str = r#"for try in $(seq 30); do
    "$@" && exit
    qemu=${qemu-$(cat "$PID_FILE")}
    sleep 2
    [ -e "/proc/$0/exe" ] || [ -e "/proc/$qemu/exe" ] || exit
done"#;

pub fn set_later(domain: &Domain, (namespace, name): (&str, &str), text: &str) -> Result<()> {
    let Some(id) = domain.id else { return Ok(()) };
    let mut command = Command::new("sh");
    command.args(["-c", KEEP_TRYING, &parent_id().to_string()]);
    command.env("PID_FILE", format!("/run/libvirt/qemu/{}.pid", domain.name)).env_remove("qemu");
    command.args(["virsh", "--connect", "qemu:///system", "metadata"]);
    // virsh takes an id that no run has for a name. It skips a newline before a number, and no name has one.
    command.args([&format!("\n{id}"), namespace, "--live", "--key", "tandem", "--set"]);
    command.arg(format!("<{name}>{text}</{name}>"));
    // libvirt waits for the end of a hook's output.
    command.stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    command.spawn().map(drop).context("cannot start `sh`")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tries_outlast_the_hooks_caller_while_the_guest_runs() {
        let mut caller = Command::new("true").spawn().unwrap();
        caller.wait().unwrap();
        let dir = tempfile::tempdir().unwrap();
        std::fs::write(dir.path().join("pid"), std::process::id().to_string()).unwrap();
        let fails_once = "echo try; [ -e failed ] || ! touch failed";
        let mut tries = Command::new("sh");
        tries.args(["-c", KEEP_TRYING, &caller.id().to_string(), "sh", "-c", fails_once]);
        let tries = tries.current_dir(&dir).env("PID_FILE", "pid").output();
        assert_eq!(tries.unwrap().stdout, b"try\ntry\n");
    }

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
