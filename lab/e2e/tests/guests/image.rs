//! A guest that needs no root disk: Debian's kernel, and the files in `inside/`.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::Result;
use tandem_cluster::harness::run_tool;

pub struct Image {
    pub qemu: PathBuf,
    pub kernel: PathBuf,
    pub initrd: PathBuf,
    pub dir: PathBuf,
}

impl Image {
    /// Builds the image in `dir`, which also takes the files of the VMs that run it.
    pub fn build(dir: &Path) -> Result<Self> {
        let package = Path::new(env!("CARGO_MANIFEST_DIR"));
        let fetched = run_tool(&mut Command::new(package.join("../../scripts/fetch-guest-tools")))?;
        let tools = Path::new(fetched.trim());
        let initrd = dir.join("initrd");
        let script = package.join("tests/guests/build-initrd");
        run_tool(Command::new(script).arg(tools.join("guest")).arg(&initrd))?;
        let qemu = tools.join("bin/qemu-system-x86_64");
        Ok(Self { qemu, kernel: tools.join("guest/vmlinuz"), initrd, dir: dir.into() })
    }
}
