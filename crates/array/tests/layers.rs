//! Imports within this crate run one way, and no kind of array knows another.

use std::path::{Path, PathBuf};
use std::{fs, io};

/// The modules, lowest layer first. Each may name those below it.
const LAYERS: [&[&str]; 9] = [
    &["dynamic", "journal_area", "labels", "liveness", "machine", "recheck", "types", "wire"],
    &["backend", "scsi"],
    &["carrier", "login"],
    &["lun"],
    &["iscsi", "kernel", "rbd", "test_array"],
    &["drivers"],
    &["contents", "uri"],
    &["admin", "client"],
    &["bin", "lib"],
];

/// What `lib.rs` passes on from modules above the kinds of array. Nothing below those may name it.
const FROM_ABOVE: [(&str, &str); 4] = [
    ("ArrayAdmin", "admin"),
    ("ArrayClient", "client"),
    ("CutOff", "contents"),
    ("VolumeUri", "uri"),
];

fn files_under(directory: &Path) -> io::Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for item in fs::read_dir(directory)? {
        let path = item?.path();
        files.extend(if path.is_dir() { files_under(&path)? } else { vec![path] });
    }
    Ok(files)
}

fn layer_of(module: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| layer.contains(&module))
}

/// The other modules, not below `own`, that some source text names before its tests.
fn upward_references<'a>(source: &'a str, own: &str) -> Vec<&'a str> {
    let code = (source.lines().take_while(|line| *line != "mod tests {"))
        .filter(|line| !line.trim_start().starts_with("//"));
    let words =
        code.flat_map(|line| line.split(|c: char| !c.is_alphanumeric() && !"_:".contains(c)));
    let named = words.filter_map(|word| {
        let first = word.trim_start_matches("crate::").split("::").next()?;
        let passed_on = FROM_ABOVE.iter().find(|it| it.0 == first).map(|it| it.1);
        passed_on.or(word.starts_with("crate::").then_some(first))
    });
    named.filter(|name| *name != own && layer_of(name) >= layer_of(own)).collect()
}

#[test]
fn an_import_from_above_or_from_another_kind_of_array_is_seen() {
    assert_eq!(upward_references("use crate::rbd::Ceph;", "iscsi"), ["rbd"]);
    assert_eq!(upward_references("use crate::{BadUri, VolumeUri};", "scsi"), ["uri"]);
    assert_eq!(upward_references("use crate::scsi::Fault; use super::uri::Lun;", "iscsi"), [""; 0]);
}

#[test]
fn modules_import_only_from_lower_layers() -> io::Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let mut faults = Vec::new();
    for path in files_under(&root)? {
        let file = path.strip_prefix(&root).expect("it was found there").to_string_lossy();
        let module = file.split(['/', '.']).next().expect("a split has a first part");
        assert!(layer_of(module).is_some(), "add `{module}` to a layer in {}", file!());
        let source = fs::read_to_string(&path)?;
        let above = upward_references(&source, module);
        faults.extend(above.iter().map(|name| format!("{file} imports `{name}`")));
    }
    assert!(faults.is_empty(), "{}", faults.join("\n"));
    Ok(())
}
