//! Waiting for the disks of a guest that starts with its host, without holding libvirt up.
//!
//! After a power cut etcd and the other hosts may take minutes, and libvirt tries an autostart only
//! once. So a hook that gives up leaves a process behind, which waits on and then asks for another
//! start. That start runs the hook like any other, so it cannot start a guest twice.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::Result;
use tandem_admin::Error;
use tandem_log::HostId;

use super::note::DEFINITIONS;

/// The hook's operation in that process. libvirt has none of this name.
pub const OPERATION: &str = "start-when-ready";

/// Where `virsh managedsave` puts a guest's memory.
const MANAGED_SAVES: &str = "/var/lib/libvirt/qemu/save";

/// Where `virsh autostart` leaves its marks.
fn marks() -> PathBuf {
    Path::new(DEFINITIONS).join("autostart")
}

/// Whether the guest has a mark.
pub fn is_wanted(guest: &str) -> bool {
    is_marked(&marks(), guest)
}

/// Whether `virsh start` would give the guest back its saved memory. A boot in place of `virsh restore`
/// would change the disks under the saved guest, which would ruin them once it was restored after all.
pub fn would_be_resumed(guest: &str) -> bool {
    managed_save(guest).exists()
}

pub fn managed_save(guest: &str) -> PathBuf {
    Path::new(MANAGED_SAVES).join(format!("{guest}.save"))
}

/// A file that says that the guest has been asked to restore its saved memory, and has not been let start
/// since. It outlasts the call that failed, because other restores may have queued behind that, and an
/// earlier start may have left a process.
pub struct PendingRestore(PathBuf);

impl PendingRestore {
    pub fn of(socket_dir: &Path, guest: &str) -> Self {
        Self(socket_dir.join(format!("{guest}.restoring")))
    }

    pub fn note(&self) -> io::Result<()> {
        // The folder is the daemon's, so root follows no link in it.
        match File::create_new(&self.0) {
            Err(error) if !self.is_noted() => Err(error),
            _ => Ok(()),
        }
    }

    pub fn forget(&self) {
        fs::remove_file(&self.0).ok();
    }

    /// Whether a `virsh start` that nobody has asked for would leave the saved memory usable.
    pub fn allows_start(&self, guest: &str) -> bool {
        !self.is_noted() || would_be_resumed(guest)
    }

    fn is_noted(&self) -> bool {
        fs::symlink_metadata(&self.0).is_ok_and(|it| it.is_file())
    }
}

fn is_marked(marks: &Path, guest: &str) -> bool {
    marks.join(format!("{guest}.xml")).exists()
}

/// Whether a hook has given up waiting, and was not refused.
pub fn has_timed_out(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(Error::TimedOut { .. }))
}

/// Repeats `attach` while it times out, once for each guest that is marked, and says whether to start.
///
/// That is as long as the last of them would have, if each waited in its turn inside libvirt.
fn wait(marks: &Path, guest: &str, mut attach: impl FnMut() -> Result<()>) -> Result<bool> {
    for _ in 0..fs::read_dir(marks)?.count() {
        match is_marked(marks, guest).then(&mut attach) {
            Some(Err(error)) if has_timed_out(&error) => {}
            Some(outcome) => return outcome.map(|()| is_marked(marks, guest)),
            None => break,
        }
    }
    Ok(false)
}

/// Starts that process. libvirt waits for the end of a hook's output, so it shares none.
pub fn leave_waiter(config: &Path, host: HostId, guest: &str, xml: &str) -> io::Result<()> {
    // An upgrade may have replaced the program's file while the hook waited.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tandem").arg("--config").arg(config);
    command.args(["libvirt-hook", "--host", host.as_str(), "--", guest, OPERATION]);
    command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).process_group(0);
    command.spawn()?.stdin.take().expect("it is piped").write_all(xml.as_bytes())
}

/// Asks libvirt to start the guest once `attach` succeeds, unless the mark has been taken off meanwhile, or
/// a restore has been asked for.
pub fn start_when_ready(
    guest: &str,
    restore: &PendingRestore,
    attach: impl FnMut() -> Result<()>,
) -> Result<()> {
    if !wait(&marks(), guest, attach)? || !restore.allows_start(guest) {
        return Ok(());
    }
    Err(Command::new("virsh")
        .args(["--connect", "qemu:///system", "start", "--domain", guest])
        .exec()
        .into())
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    fn three_marks() -> tempfile::TempDir {
        let marks = tempfile::tempdir().unwrap();
        for name in ["a.xml", "b.xml", "c.xml"] {
            fs::write(marks.path().join(name), "").unwrap();
        }
        marks
    }

    fn timeout() -> Result<()> {
        Err(Error::TimedOut { after: Duration::ZERO, waiting: String::new(), advice: "" }.into())
    }

    #[test]
    fn the_first_guest_waits_as_long_as_all_would_in_turn() {
        for (timeouts, starts) in [(2, true), (3, false)] {
            let mut outcomes = (0..timeouts).map(|_| timeout());
            let attach = || outcomes.next().unwrap_or(Ok(()));
            assert_eq!(wait(three_marks().path(), "a", attach).unwrap(), starts);
        }
    }

    #[test]
    fn a_refusal_or_the_loss_of_its_mark_ends_the_wait() {
        let marks = three_marks();
        let mut outcomes = [Err(anyhow::anyhow!("another host has it")), Ok(())].into_iter();
        assert!(wait(marks.path(), "a", || outcomes.next().unwrap()).is_err());
        let unmark = || {
            fs::remove_file(marks.path().join("a.xml")).expect("it is tried only once");
            timeout()
        };
        assert!(!wait(marks.path(), "a", unmark).unwrap());
    }
}
