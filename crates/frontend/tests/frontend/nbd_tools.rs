//! The NBD clients that people use.

use std::fs;
use std::path::Path;
use std::process::Command;

use tempfile::tempdir;

use crate::memory_host::{DISK_BYTES, MemoryHost};

fn run(dir: &Path, line: &str) -> String {
    let mut words = line.split_whitespace();
    let output = Command::new(words.next().unwrap()).args(words).current_dir(dir).output().unwrap();
    assert!(output.status.success(), "{line}: {output:?}");
    String::from_utf8(output.stdout).unwrap()
}

#[test]
fn nbdinfo_lists_the_disk_and_what_it_can_do() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let info = run(dir.path(), &format!("nbdinfo --list {}", host.addresses("a").nbd_uri));
    let abilities =
        ["flush", "fua", "trim", "zero", "multi_conn"].map(|x| format!("can_{x}: true"));
    let terms = ["export=\"a\"", "block_size_minimum: 512", "block_size_maximum: 33554432"];
    for line in abilities.iter().map(String::as_str).chain(terms) {
        assert!(info.contains(line), "{line} is missing from {info}");
    }
}

#[test]
fn what_qemu_img_writes_nbdcopy_reads() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let uri = host.addresses("a").nbd_uri;
    let mut image = vec![0; DISK_BYTES as usize];
    image.chunks_mut(3 << 20).step_by(2).for_each(fastrand::fill);
    fs::write(dir.path().join("in"), &image).unwrap();

    run(dir.path(), &format!("qemu-img convert -n -W -f raw -O raw in {uri}"));
    run(dir.path(), &format!("qemu-img compare -f raw -F raw in {uri}"));
    run(dir.path(), &format!("nbdcopy --connections=4 --request-size=4194304 {uri} out"));
    assert!(fs::read(dir.path().join("out")).unwrap() == image);
}

#[test]
fn fio_verifies_mixed_sizes_at_depth() {
    let dir = tempdir().unwrap();
    let host = MemoryHost::start(dir.path());
    let uri = host.addresses("a").nbd_uri;
    let job = "--rw=randwrite --bsrange=512-256k --iodepth=64 --verify=crc32c --fsync=50";
    run(dir.path(), &format!("fio --name=verify --ioengine=nbd --uri={uri} {job}"));
}
