//! Trying a Ceph configuration in a process of its own.
//!
//! librados aborts its process at some mistakes there, and a daemon's would take all of its guests' disks along.

use std::collections::BTreeMap;
use std::process::{Command, Stdio};
use std::sync::{Mutex, OnceLock};
use std::time::SystemTime;

use super::client::Client;
use super::fault::Fault;
use super::lock;
use super::uri::RbdImage;
use crate::BadUri;

static PROGRAM: OnceLock<fn() -> Command> = OnceLock::new();

/// Has this process try each Ceph configuration in a child before it first uses it, and after each change.
/// The command gets a URI as one more argument, and must pass it to [`run_ceph_trial`].
pub fn try_ceph_with(program: fn() -> Command) {
    let _ = PROGRAM.set(program);
}

/// Logs in to Ceph. All that counts is that this returns: the parent will meet any error itself.
pub fn run_ceph_trial(uri: &str) -> Result<(), BadUri> {
    let image = RbdImage::parse(uri.trim_start_matches("rbd://"), None)?;
    drop(Client::connect_untried(&image));
    Ok(())
}

/// Blocks. Fails if this configuration would end the process.
pub(super) fn check(uri: &RbdImage) -> Result<(), Fault> {
    type FileAndUser = (Option<String>, Option<String>);
    static PASSED: Mutex<BTreeMap<FileAndUser, Option<SystemTime>>> = Mutex::new(BTreeMap::new());
    let Some(program) = PROGRAM.get() else { return Ok(()) };
    let path = uri.conf.as_deref().unwrap_or("/etc/ceph/ceph.conf");
    let file = std::fs::metadata(path).ok();
    if file.as_ref().is_some_and(|it| !it.is_file()) {
        return Err(Fault::Unusable(format!("Ceph's configuration, {path}, is not a file")));
    }
    let (key, changed_at) =
        ((uri.conf.clone(), uri.user.clone()), file.and_then(|it| it.modified().ok()));
    if lock(&PASSED).get(&key) == Some(&changed_at) {
        return Ok(());
    }
    // What it prints may quote the file, which the caller may have no right to read.
    let mut child = program();
    child.arg(uri.to_stored()).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    let status = child
        .status()
        .map_err(|it| Fault::Unusable(format!("cannot try Ceph's configuration: {it}")))?;
    if !status.success() {
        return Err(Fault::Unusable(format!(
            "librados crashes on Ceph's configuration ({status}), as it does at a byte order mark or a \
             mistyped value: `rbd -c {path} ls` shows why"
        )));
    }
    lock(&PASSED).insert(key, changed_at);
    Ok(())
}
