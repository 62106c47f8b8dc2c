//! Naming the port that this daemon listens on, so that its successor can prove it dead.

use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::{fs, io};

use tandem_registry::BoundPort;

/// Describes `address`, which this process has bound and keeps until it exits.
pub fn describe(address: SocketAddr) -> Option<BoundPort> {
    let read = || -> io::Result<_> {
        let boot_id = fs::read_to_string("/proc/sys/kernel/random/boot_id")?.trim().to_owned();
        let network_namespace = fs::metadata("/proc/self/ns/net")?.ino();
        Ok(BoundPort { boot_id, network_namespace, address })
    };
    let warn = |error: &io::Error| {
        tracing::warn!(%error, "cannot read /proc: each restart will wait for the old lease");
    };
    read().inspect_err(warn).ok()
}
