//! A second process that ends a guest's pause if the command that began it cannot.
//!
//! It waits for the guest's lock, which the kernel frees however the command ends.

use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tandem_log::HostId;

use super::release;
use super::switch::Guest;
use crate::global::Global;

/// It outlasts an outage of libvirtd, etcd or the array for as long as an NBD disk does.
const PATIENCE: Duration = Duration::from_secs(3600);
const RETRY_PERIOD: Duration = Duration::from_secs(1);

/// It goes on running unless it is dismissed.
pub struct StandIn(Child);

impl StandIn {
    pub fn start(guest: &Guest) -> Result<Self> {
        let mut command = Command::new("/proc/self/exe");
        command.arg0("tandem").arg("--config").arg(&guest.global.config);
        command.args(["guest", "stand-in", "--", guest.here.as_str(), &guest.name]);
        // In a group of its own, it gets no signal that is meant for the command.
        command.process_group(0).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
        command.spawn().map(Self).context("cannot start a process: run the command again")
    }

    /// The caller still has the lock, so the stand-in has changed nothing.
    pub fn dismiss(mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}

pub fn run(global: &Global, host: HostId, domain: &str) -> Result<()> {
    let attempt = || {
        let guest = Guest { is_stand_in: true, ..Guest::open(global, domain, Some(host))? };
        if guest.present()?.is_paused_for_switch { release::end_pause(&guest) } else { Ok(()) }
    };
    let start = Instant::now();
    loop {
        match attempt() {
            Err(_) if start.elapsed() < PATIENCE => std::thread::sleep(RETRY_PERIOD),
            outcome => return outcome,
        }
    }
}
