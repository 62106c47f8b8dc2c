//! Finding sockets in the arguments that libvirt passes to QEMU unread.
//!
//! QEMU takes a block device or a character device as `key=value` pairs, as JSON, or with a URI, and
//! one form can be inside another. A disk that is overlooked goes unchecked, while a path too many
//! costs only a look at the file system. So this gives every reading.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use percent_encoding::percent_decode_str;

/// In each form, these set a path or a value apart.
const SEPARATORS: [char; 12] = [',', '=', ':', '"', '\'', ' ', '\t', '\n', '{', '}', '&', ';'];
/// The size of `sun_path`.
const MOST_PATH_BYTES: usize = 108;

/// All that could be a socket's path. libvirt runs QEMU in the root directory.
pub fn paths(argument: &str) -> BTreeSet<PathBuf> {
    let without_pairs = argument.replace(",,", ",");
    let without_json = unescape_json(&without_pairs);
    let without_uri = percent_decode_str(&without_json).decode_utf8_lossy();
    let readings = [argument, &without_pairs, &without_json, &without_uri];
    readings.into_iter().flat_map(stretches).map(|it| Path::new("/").join(it)).collect()
}

/// Whether QEMU is told to wait for a socket that has gone.
pub fn reconnects(argument: &str) -> bool {
    let words = argument.split(SEPARATORS).filter(|it| !it.is_empty());
    let is_delay = |word: &str| {
        ["reconnect-delay", "reconnect", "reconnect-ms"].iter().any(|it| word.ends_with(it))
    };
    words.skip_while(|word| !is_delay(word)).nth(1).is_some_and(|it| it != "0")
}

fn unescape_json(text: &str) -> String {
    let unescape = |it| serde_json::from_str(&format!("\"{it}\"")).unwrap_or(String::from(it));
    Vec::from_iter(text.split(['"', '\'']).map(unescape)).join("\"")
}

/// Each word that has a slash, alone and with those that follow it, since a path may contain a separator.
fn stretches(text: &str) -> impl Iterator<Item = &str> {
    let starts = [0].into_iter().chain(text.match_indices(SEPARATORS).map(|(at, _)| at + 1));
    let has_slash = |rest: &&str| rest.split(SEPARATORS).next().is_some_and(|it| it.contains('/'));
    starts.map(|at| &text[at..]).filter(has_slash).flat_map(|rest| {
        let ends = rest.match_indices(SEPARATORS).map(|(at, _)| at).chain([rest.len()]);
        ends.take_while(|end| *end <= MOST_PATH_BYTES).map(|end| &rest[..end])
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_folder_may_have_separators_in_its_name() {
        for argument in [
            "path=/my sockets,,a=b/db.nbd,id=d",
            "{'path':'/my sockets,a=b/db.nbd'}",
            "file=nbd+unix:///db?socket=/my%20sockets%2Ca%3Db/db.nbd",
        ] {
            assert!(paths(argument).contains(Path::new("/my sockets,a=b/db.nbd")), "{argument}");
        }
    }
}
