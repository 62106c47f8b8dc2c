//! Finding a LUN's paths, and the devices above them.

use std::path::{self, PathBuf};
use std::{fs, io};

use super::messages::Path;

/// Every block device, partitions included.
fn folder(device: &str) -> PathBuf {
    path::Path::new("/sys/class/block").join(device)
}

/// One of a block device's attributes. It is empty if the device lacks it, or has gone.
pub(crate) fn attribute(device: &str, name: &str) -> String {
    fs::read_to_string(folder(device).join(name)).unwrap_or_default().trim().to_owned()
}

fn names_in(folder: impl AsRef<path::Path>) -> io::Result<Vec<String>> {
    fs::read_dir(folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into_owned())).collect()
}

/// A device's `holders` or `slaves`.
pub(crate) fn related(device: &str, how: &str) -> Vec<String> {
    names_in(folder(device).join(how)).unwrap_or_default()
}

pub(crate) fn is_multipath_map(device: &str) -> bool {
    attribute(device, "dm/uuid").starts_with("mpath-")
}

pub(crate) fn is_partition(device: &str) -> bool {
    !attribute(device, "partition").is_empty() || attribute(device, "dm/uuid").starts_with("part")
}

pub(super) fn address_of(device: &str) -> Option<String> {
    Some(fs::read_link(folder(device).join("device")).ok()?.file_name()?.to_str()?.to_owned())
}

/// The pair of ports in an address, `HOST:CHANNEL:TARGET`. A reservation is theirs, under whichever number they see the LUN.
pub(super) fn ports_of(address: &str) -> &str {
    address.rsplit_once(':').map_or(address, |(ports, _)| ports)
}

/// Only Fibre Channel puts a remote port above a device.
pub(super) fn is_fibre_channel(device: &str) -> io::Result<bool> {
    let place = fs::read_link(folder(device))?;
    Ok(place.iter().any(|it| it.as_encoded_bytes().starts_with(b"rport-")))
}

/// In the order of their addresses.
pub(super) fn paths(wwid: &str) -> io::Result<Vec<Path>> {
    let path = |device: String| {
        Some(Path {
            address: address_of(&device)?,
            state: attribute(&device, "device/state"),
            is_optimized: attribute(&device, "device/access_state") == "active/optimized",
            device,
        })
    };
    let disks = names_in("/sys/block")?.into_iter();
    let disks = disks.filter(|it| it.starts_with("sd") && attribute(it, "device/wwid") == wwid);
    let mut paths: Vec<_> = disks.filter_map(path).collect();
    paths.sort_by(|a, b| a.address.cmp(&b.address));
    Ok(paths)
}
