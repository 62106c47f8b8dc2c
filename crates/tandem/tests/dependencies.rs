//! What the daemon is built from. Tests that need a cluster are in `lab/e2e/tests`.

use std::path::Path;
use std::process::Command;

use anyhow::{Context, Result, ensure};

/// The directory of every package of this workspace that `package` is built from.
fn local_dependencies(package: &str) -> Result<Vec<String>> {
    let output = Command::new(env!("CARGO"))
        .args(["tree", "--locked", "--edges=no-dev", "--prefix=none", "--package", package])
        .output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    let tree = String::from_utf8(output.stdout)?;
    let directories = tree.lines().filter_map(|line| line.split_once(" (/")?.1.split_once(')'));
    Ok(directories.map(|(directory, _)| format!("/{directory}")).collect())
}

#[test]
fn the_daemon_links_nothing_from_the_lab() -> Result<()> {
    let root = Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).context("no workspace")?;
    let from_lab = |package| -> Result<Vec<String>> {
        let mut directories = local_dependencies(package)?;
        directories.retain(|directory| Path::new(directory).starts_with(root.join("lab")));
        Ok(directories)
    };
    ensure!(!from_lab("tandem-lab")?.is_empty(), "this test no longer understands `cargo tree`");
    assert_eq!(from_lab("tandem")?, [""; 0]);
    Ok(())
}
