//! The file that takes a guest's writes while its disk changes hands.

use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use rustix::fs::{Access, access, statfs};

use super::qemu::{Credentials, as_root_or_qemu};

/// The magic numbers of tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];
/// Those of NFS, CephFS, GFS2, OCFS2, CIFS and SMB2.
const SHARED: [u32; 6] = [0x6969, 0x00c3_6400, 0x0116_1970, 0x7461_636f, 0xff53_4d42, 0xfe53_4d42];

/// Refuses a place for `overlay` that would not outlive this host or, if it `may_be_local`, a power cut.
/// It also refuses one that libvirt, the guest's QEMU or this command could not use.
pub fn check_place(guest: &str, overlay: &Path, may_be_local: bool) -> Result<()> {
    let folder = overlay.parent().unwrap_or(overlay);
    let shown = folder.display();
    let is_there = as_root_or_qemu(guest, || folder.join(".").try_exists());
    ensure!(is_there.unwrap_or(true), "there is no folder {shown} for the overlay: make it");
    let all = Access::READ_OK | Access::WRITE_OK | Access::EXEC_OK;
    let kind = as_root_or_qemu(guest, || Ok(access(folder, all).and_then(|()| statfs(folder))?))
        .with_context(|| format!("cannot write in {shown}: give that folder to QEMU's user"))?
        .f_type as u32;
    ensure!(
        !IN_MEMORY.contains(&kind),
        "{shown} is in memory, and the overlay has the only copy of the guest's newest writes: \
         give --overlay-dir a folder on shared storage"
    );
    ensure!(
        may_be_local || SHARED.contains(&kind),
        "{shown} is not known to outlive this host, and the overlay has the only copy of the guest's \
         newest writes: give --overlay-dir a folder on NFS, CephFS, GFS2, OCFS2 or SMB, or vouch for \
         this one with --trust-overlay-dir"
    );
    Credentials::of(guest)?.act(|| Ok(access(folder, Access::EXEC_OK)?)).with_context(|| {
        format!("the guest's QEMU cannot enter {shown}: give that folder to QEMU's user")
    })
}

pub fn exists(guest: &str, overlay: &Path) -> Result<bool> {
    as_root_or_qemu(guest, || overlay.try_exists())
        .with_context(|| format!("cannot look for {}", overlay.display()))
}

/// Makes the file and its name durable.
pub fn sync(guest: &str, overlay: &Path) -> Result<()> {
    let sync = |path: &Path| as_root_or_qemu(guest, || File::open(path)?.sync_all());
    let synced = overlay.ancestors().take(2).try_for_each(sync);
    synced.with_context(|| format!("cannot sync {}", overlay.display()))
}

pub fn delete(guest: &str, overlay: &Path) -> Result<()> {
    as_root_or_qemu(guest, || fs::remove_file(overlay))
        .with_context(|| format!("cannot delete {}", overlay.display()))
}

/// Refuses an overlay that QEMU has open. A libvirtd that dies in a snapshot may not know of that.
pub fn check_unused(guest: &str, overlay: &Path) -> Result<()> {
    // Even without an overlay, this shows before any pause that the tool is there.
    Command::new("qemu-img")
        .arg("--version")
        .output()
        .context("cannot run `qemu-img`: install it")?;
    // For a file that it cannot open, qemu-img would say nothing of a lock.
    let inspect = || match File::open(overlay) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        Err(error) => Err(error),
        Ok(_) => {
            Ok(Some(Command::new("qemu-img").args(["info", "-f", "qcow2"]).arg(overlay).output()))
        }
    };
    let inspected = as_root_or_qemu(guest, inspect);
    let Some(output) = inspected.with_context(|| format!("cannot read {}", overlay.display()))?
    else {
        return Ok(());
    };
    let output = output?;
    ensure!(
        !String::from_utf8_lossy(&output.stderr).contains("Is another process using the image"),
        "QEMU has {} open, and libvirt does not list it: restart libvirtd and run this again. If \
         that does not help, do not resume the guest, but destroy it and start it",
        overlay.display()
    );
    Ok(())
}
