//! `tandem vhost-relay`: the process that keeps guests' vhost-user sockets open if the daemon dies.

use std::os::unix::process::CommandExt;
use std::process::{Command, Stdio};
use std::{panic, thread};

use anyhow::Context;
use rustix::io::retry_on_intr;
use rustix::process::{Pid, WaitOptions, waitpid};
use tandem_frontend::Relay;
use tokio::signal::unix::{SignalKind, signal};

use super::prepare_process;
use crate::global::Global;
use crate::operate::block_on;

pub fn spawn(global: &Global) -> anyhow::Result<Relay> {
    reap_earlier_relays();
    let json = global.json;
    Relay::spawn(move || command(json)).context("cannot start the vhost-user relay")
}

fn command(json: bool) -> Command {
    // This is the caller's own program, even after an upgrade has replaced the file.
    let mut command = Command::new("/proc/self/exe");
    command.arg0("tandem").args(json.then_some("--json")).arg("vhost-relay");
    // A signal for the caller's process group must not reach it.
    command.process_group(0).stdout(Stdio::null());
    command
}

/// A daemon that has replaced itself with a new run still has the last run's relay as a child.
fn reap_earlier_relays() {
    let list = format!("/proc/self/task/{}/children", std::process::id());
    let children = std::fs::read_to_string(list).unwrap_or_default();
    for pid in children.split_whitespace().filter_map(|it| Pid::from_raw(it.parse().ok()?)) {
        let reap = move || retry_on_intr(|| waitpid(Some(pid), WaitOptions::empty()));
        // Without a thread, a zombie is all the harm.
        let _ = thread::Builder::new().name("reaper".into()).spawn(reap);
    }
}

pub fn run(global: &Global) -> anyhow::Result<()> {
    rustix::thread::set_name(c"tandem-relay")?;
    let report = panic::take_hook();
    let _logs = prepare_process(global)?;
    let abort = panic::take_hook();
    panic::set_hook(Box::new(move |panic| match thread::current().name() {
        Some(Relay::CONNECTION_THREAD) => report(panic),
        _ => abort(panic),
    }));
    // It stops when its guests no longer need it, and not when the daemon is told to. A signal
    // that has once been listened for is ignored from then on.
    let stop_signals = [SignalKind::terminate(), SignalKind::interrupt(), SignalKind::hangup()];
    block_on(async { stop_signals.into_iter().try_for_each(|kind| signal(kind).map(drop)) })??;
    // It shares the bulk thread's core, and a migrating guest waits for the start of its ring.
    tandem_runtime::ask_for_short_slices();
    Relay::serve_with_spares(std::io::stdin(), Some(&|| command(global.json)))
        .context("cannot hear from the daemon")
}
