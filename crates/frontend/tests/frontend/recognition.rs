//! Telling guests from tools must cost the other clients nothing.

use std::fs::File;
use std::io::Write;
use std::process::{Command, Stdio};

use tempfile::tempdir;

use crate::memory_host::MemoryHost;
use crate::raw_nbd::RawNbd;

pub fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}

/// For this thread, and the threads and processes that it starts.
#[allow(unsafe_code)]
pub fn make_mounts_private() {
    // SAFETY: the call takes no pointer, and leaves the table of descriptors shared.
    assert_eq!(unsafe { libc::unshare(libc::CLONE_NEWNS) }, 0, "this test needs root");
    run(Command::new("mount").args(["--make-rprivate", "/"]));
}

/// A pipe over the file in `/proc` stands in for a memory-map lock that the test can hold.
#[test]
fn a_client_whose_command_line_is_slow_to_read_holds_up_no_other() {
    make_mounts_private();
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let script = r#"read go && exec qemu-io -f raw -c 'read -P 7 0 512' "$0""#;
    let mut slow = Command::new("sh");
    slow.args(["-c", script, &host.addresses("a").nbd_uri]);
    let mut slow = slow.stdin(Stdio::piped()).stdout(Stdio::null()).spawn().unwrap();
    let pipe = dir.path().join("pipe");
    run(Command::new("mkfifo").arg(&pipe));
    run(Command::new("mount").arg("--bind").arg(&pipe).arg(format!("/proc/{}/cmdline", slow.id())));
    slow.stdin.take().unwrap().write_all(b"\n").unwrap();

    // This returns once the host has begun to read.
    let mut command_line = File::options().write(true).open(&pipe).unwrap();
    assert_eq!(RawNbd::open(&host, "a").write(0, &[7; 512]), 0);
    command_line.write_all(b"qemu-io\0").unwrap();
    drop(command_line);
    assert!(slow.wait().unwrap().success());
}
