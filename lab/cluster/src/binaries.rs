//! Finding `tandem` from `tandem-lab`, and the other way round.
//!
//! The two programs of one build are in one directory, and their names differ only by `-lab`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};

/// The environment variable that names a `tandem` to use in place of the one beside `tandem-lab`.
pub const OVERRIDE_VARIABLE: &str = "TANDEM_BINARY";
const LAB_SUFFIX: &str = "-lab";

/// The `tandem` that this `tandem-lab` is to run.
pub fn tandem() -> Result<PathBuf> {
    if let Some(chosen) = std::env::var_os(OVERRIDE_VARIABLE) {
        return Ok(std::path::absolute(chosen)?);
    }
    let lab = std::env::current_exe()?;
    let name = lab.file_name().and_then(|name| name.to_str()?.strip_suffix(LAB_SUFFIX));
    let beside = lab.with_file_name(name.unwrap_or("tandem"));
    (beside != lab && beside.is_file()).then_some(beside).with_context(|| {
        format!(
            "there is no tandem beside {}: run `make build`, or name one in {OVERRIDE_VARIABLE}",
            lab.display()
        )
    })
}

/// The program that can start a local cluster of `tandem`: the `tandem-lab` of the same build.
pub(crate) fn lab_for(tandem: &Path) -> Result<PathBuf> {
    let mut beside = tandem.as_os_str().to_owned();
    beside.push(LAB_SUFFIX);
    let beside = PathBuf::from(beside);
    ensure!(beside.is_file(), "put the tandem-lab of the same build at {}", beside.display());
    Ok(beside)
}
