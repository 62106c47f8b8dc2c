//! Waiting for the disks of a guest that starts with its host, without holding libvirt up.
//!
//! After a power cut etcd and the other hosts may take minutes, and libvirt tries an autostart only
//! once. So a hook that gives up leaves a process behind, which waits on and then asks for another
//! start. That start runs the hook like any other, so it cannot start a guest twice.

use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Command, Stdio};

use tandem_log::HostId;

use super::note::DEFINITIONS;

/// The hook's operation in that process. libvirt has none of this name.
pub const OPERATION: &str = "start-when-ready";

/// Whether `virsh autostart` has marked the guest.
pub fn is_wanted(guest: &str) -> bool {
    Path::new(&format!("{DEFINITIONS}/autostart/{guest}.xml")).exists()
}

/// Starts that process. libvirt waits for the end of a hook's output, so it shares none.
pub fn leave_waiter(config: &Path, host: HostId, guest: &str, xml: &str) -> io::Result<()> {
    let mut command = Command::new(std::env::current_exe()?);
    command.arg("--config").arg(config);
    command.args(["libvirt-hook", "--host", host.as_str(), "--", guest, OPERATION]);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    command.spawn()?.stdin.take().expect("it is piped").write_all(xml.as_bytes())
}

/// Asks libvirt to start the guest, unless the mark has been taken off meanwhile.
pub fn start(guest: &str) -> io::Result<()> {
    if !is_wanted(guest) {
        return Ok(());
    }
    Err(Command::new("virsh")
        .args(["--connect", "qemu:///system", "start", "--domain", guest])
        .exec())
}
