//! A guest that needs no root disk: Debian's kernel, and the files in `inside/`.

use std::env;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, bail};
use tandem_cluster::harness::run_tool;

pub struct Image {
    pub qemu: PathBuf,
    pub kernel: PathBuf,
    pub initrd: PathBuf,
    pub dir: PathBuf,
}

impl Image {
    /// Builds the image in `dir`, which also takes the files of the VMs that run it.
    /// With `QEMU=backports` in the environment, they run on a newer QEMU.
    pub fn build(dir: &Path) -> Result<Self> {
        let package = Path::new(env!("CARGO_MANIFEST_DIR"));
        let (options, qemu): (&[_], _) = match env::var("QEMU").as_deref() {
            Ok("backports") => (&["--backports"], "qemu-backports"),
            Ok("" | "default") | Err(_) => (&[], "qemu-system-x86_64"),
            Ok(other) => bail!("QEMU is {other}, and must be `default` or `backports`"),
        };
        let fetch = package.join("../../scripts/fetch-guest-tools");
        let fetched = run_tool(Command::new(fetch).args(options))?;
        let tools = Path::new(fetched.trim());
        let initrd = dir.join("initrd");
        let script = package.join("tests/guests/build-initrd");
        run_tool(Command::new(script).arg(tools.join("guest")).arg(&initrd))?;
        let qemu = tools.join("bin").join(qemu);
        Ok(Self { qemu, kernel: tools.join("guest/vmlinuz"), initrd, dir: dir.into() })
    }
}
