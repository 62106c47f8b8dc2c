//! The file that takes a guest's writes while its disk changes hands.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// The magic numbers of tmpfs and ramfs.
const IN_MEMORY: [u32; 2] = [0x0102_1994, 0x8584_58f6];
/// Those of NFS, CephFS, GFS2, OCFS2, CIFS and SMB2.
const SHARED: [u32; 6] = [0x6969, 0x00c3_6400, 0x0116_1970, 0x7461_636f, 0xff53_4d42, 0xfe53_4d42];

/// Refuses a place for `overlay` that would not outlive this host or, if it `may_be_local`, a power cut.
pub fn check_place(overlay: &Path, may_be_local: bool) -> Result<()> {
    let folder = overlay.parent().unwrap_or(overlay);
    let shown = folder.display();
    ensure!(folder.is_dir(), "there is no folder {shown} for the overlay: make it");
    let kind = rustix::fs::statfs(folder)?.f_type as u32;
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
    Ok(())
}

/// Refuses an overlay that QEMU has open. A libvirtd that dies in a snapshot may not know of that.
pub fn check_unused(overlay: &Path) -> Result<()> {
    let mut info = Command::new("qemu-img");
    let output = info.args(["info", "-f", "qcow2"]).arg(overlay).output();
    let output = output.context("cannot run `qemu-img`: install it")?;
    ensure!(
        !String::from_utf8_lossy(&output.stderr).contains("Is another process using the image"),
        "QEMU has {} open, and libvirt does not list it: restart libvirtd and run this again. If \
         that does not help, do not resume the guest, but destroy it and start it",
        overlay.display()
    );
    Ok(())
}
