//! How the program ends.

use std::process::Command;

/// librbd's destructors crash its threads. The dynamic linker says when it calls any.
#[test]
fn no_librarys_destructors_run_at_the_end() {
    let ended = Command::new(env!("CARGO_BIN_EXE_tandem"))
        .args(["config", "--json", "--config", "/nonexistent/tandem.toml"])
        .env("LD_DEBUG", "files")
        .output()
        .unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert_eq!(ended.status.code(), Some(1), "{said}");
    assert!(String::from_utf8_lossy(&ended.stdout).contains("\"error\""));
    assert!(said.contains("calling init") && !said.contains("calling fini"), "{said}");
}
