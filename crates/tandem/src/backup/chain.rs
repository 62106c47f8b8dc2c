//! Whether a new image may rest on an earlier one.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::copy::run;

/// qcow2's unit of allocation.
pub const CLUSTER_BYTES: usize = 64 << 10;
/// QEMU joins the relative paths of a chain without resolving them. Each image adds 35 bytes, and a
/// path may have 4,096, so this leaves 900 for the folder's own path.
const MOST_IMAGES: usize = 90;
/// The exit status of `qemu-img check` for an image that wastes space and is otherwise sound.
const ONLY_LEAKS: i32 = 3;

#[derive(Deserialize)]
struct Link {
    filename: PathBuf,
}

/// Fails, with the reason for a full backup, unless the chain that ends in `image` is whole and has room for one more.
pub fn check_base(image: &Path) -> Result<(), String> {
    let unusable = |why| format!("the last image cannot be used ({why:#})");
    let links = links_of(image).map_err(unusable)?;
    if links.len() >= MOST_IMAGES {
        return Err(format!("the chain has {MOST_IMAGES} images, and QEMU cannot open many more"));
    }
    links.iter().try_for_each(|it| check_whole(&it.filename)).map_err(unusable)
}

/// Ends a finished image with a whole cluster. `qemu-img check` does not notice a cut within the last one.
pub fn pad(image: &Path) -> Result<()> {
    let file = File::options().write(true).open(image)?;
    file.set_len(file.metadata()?.len().next_multiple_of(CLUSTER_BYTES as u64))?;
    Ok(file.sync_all()?)
}

fn qemu_img(verb: &str, image: &Path) -> Command {
    let mut command = Command::new("qemu-img");
    command.args([verb, "--output=json", "-U", "-f", "qcow2"]).arg(image);
    command
}

fn links_of(image: &Path) -> Result<Vec<Link>> {
    Ok(serde_json::from_slice(&run(qemu_img("info", image).arg("--backing-chain"))?)?)
}

/// QEMU reads zeros past the end of an image that was cut short, and reports no error.
fn check_whole(image: &Path) -> Result<()> {
    let image = image.canonicalize().with_context(|| image.display().to_string())?;
    let is_padded = image.metadata()?.len().is_multiple_of(CLUSTER_BYTES as u64);
    let is_sound =
        matches!(qemu_img("check", &image).output()?.status.code(), Some(0 | ONLY_LEAKS));
    ensure!(is_padded && is_sound, "{} is damaged or cut short", image.display());
    Ok(())
}
