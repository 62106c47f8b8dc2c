//! The setting `flash`, which is one path or a list.

use std::path::PathBuf;

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use tandem_protocol::{MAX_DRIVE_PATH_BYTES, MAX_DRIVES};

#[derive(Deserialize)]
#[serde(untagged, expecting = "expected a path in quotes, or a list of paths")]
enum Written {
    One(PathBuf),
    Several(Vec<PathBuf>),
}

pub fn deserialize<'de, D: Deserializer<'de>>(from: D) -> Result<Vec<PathBuf>, D::Error> {
    Ok(match Written::deserialize(from)? {
        Written::One(path) => vec![path],
        Written::Several(paths) => paths,
    })
}

/// A single drive is written without a list, which is all that release 0.3.0 reads.
pub fn serialize<S: Serializer>(paths: &[PathBuf], to: S) -> Result<S::Ok, S::Error> {
    match paths {
        [only] => only.serialize(to),
        _ => paths.serialize(to),
    }
}

/// Completes a sentence about the setting, if it cannot be used.
pub fn flaw(paths: &[PathBuf]) -> Option<String> {
    if !(1..=MAX_DRIVES).contains(&paths.len()) {
        return Some(format!("has {} paths: list 1 to {MAX_DRIVES} drives", paths.len()));
    }
    paths.iter().enumerate().filter(|_| paths.len() > 1).find_map(|(place, path)| {
        let is_long = path.as_os_str().len() > MAX_DRIVE_PATH_BYTES;
        let long = is_long.then(|| format!("has a path of over {MAX_DRIVE_PATH_BYTES} bytes"));
        long.or(paths[..place].contains(path).then(|| format!("names {} twice", path.display())))
    })
}
