//! Whether an image may be restored, or a new one may rest on it.

use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use super::copy::run;
use super::digest::{Coverage, Digest};
use super::image::{self, CLUSTER_BYTES, Record};

/// QEMU joins the relative paths of a chain without resolving them. Each image adds 35 bytes, and a
/// path may have 4,096, so this leaves 900 for the folder's own path.
const MOST_IMAGES: usize = 90;

#[derive(Deserialize)]
struct Link {
    filename: PathBuf,
}

/// An image that a new one may rest on.
pub struct Verified {
    /// The id of its checkpoint.
    pub checkpoint: String,
    pub digest: Digest,
    pub coverage: Coverage,
}

/// Fails, with the reason for a full backup, unless the chain that ends in `image` is whole and has room for one more.
/// Of a large disk it reads only a part, which has at least `enough_bytes` of data.
pub fn check_base(image: &Path, enough_bytes: u64) -> Result<Verified, String> {
    let unusable = |why| format!("the last image cannot be used ({why:#})");
    let links = links_of(image).map_err(unusable)?;
    if links.len() >= MOST_IMAGES {
        return Err(format!("the chain has {MOST_IMAGES} images, and QEMU cannot open many more"));
    }
    links.iter().try_for_each(|it| check_whole(&it.filename)).map_err(unusable)?;
    check_data(image, enough_bytes).map_err(unusable)
}

/// Fails unless `image` restores exactly what its run copied. It reads all of the data.
pub fn check_all(image: &Path) -> Result<Coverage> {
    links_of(image)?.iter().try_for_each(|it| check_whole(&it.filename))?;
    Ok(check_data(image, u64::MAX)?.coverage)
}

fn check_data(path: &Path, enough_bytes: u64) -> Result<Verified> {
    let name = path.display();
    let Record { checkpoint, size_bytes, mut digest } = image::record_of(path)?.with_context(|| {
        format!(
            "{name} is readable, but has no digest, so nothing shows whether its data is right. Release 0.6.0 wrote \
             none, and `qemu-img convert` drops it"
        )
    })?;
    let chain = image::open_to_read(path)?;
    // The digest leaves zeros out, so it does not show where the disk ends.
    let found_bytes = chain.size_bytes()?;
    ensure!(
        found_bytes == size_bytes,
        "{name} is damaged: it restores {found_bytes} bytes, and its disk had {size_bytes}"
    );
    let damaged = || format!("the data in {name}, or in an image that it rests on, is damaged");
    let coverage = digest.verify(&chain, enough_bytes)?.with_context(damaged)?;
    Ok(Verified { checkpoint, digest, coverage })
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
    // A finished image has no leaked clusters either, unless it has lost the tables that led to them.
    let is_sound = qemu_img("check", &image).output()?.status.success();
    ensure!(is_padded && is_sound, "{} is damaged or cut short", image.display());
    Ok(())
}
