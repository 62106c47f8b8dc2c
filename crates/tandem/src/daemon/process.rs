//! What every long-running process sets up first.

use anyhow::Context;
use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use crate::global::Global;

/// Lines beyond these are dropped, so that a stuck terminal or journal never stalls a write.
const LOG_QUEUE_LINES: usize = 4096;

/// Starts logging to stderr: `key=value` lines, or JSON with `--json`. `TANDEM_LOG` sets the level,
/// as in `debug` or `info,tandem_protocol=debug`. Dropping the guard writes out what is queued.
pub fn prepare_process(global: &Global) -> anyhow::Result<WorkerGuard> {
    // Levels below `info` are off by default. They tell more of what a daemon does; neither that
    // gain nor their cost was measured. They are off because more lines fill the queue sooner, and
    // a full queue drops warnings too. Turn them on while you look into a fault, for one crate if
    // you can. No journal entry covers this.
    let levels = std::env::var("TANDEM_LOG").unwrap_or_else(|_| "info".into());
    let levels: Targets = levels.parse().context("set TANDEM_LOG to a level, such as debug")?;
    let queue = NonBlockingBuilder::default().buffered_lines_limit(LOG_QUEUE_LINES);
    let (writer, guard) = queue.thread_name("log").finish(std::io::stderr());
    let lines = tracing_subscriber::fmt::layer().with_writer(writer);
    let lines = if global.json { lines.json().boxed() } else { lines.with_ansi(false).boxed() };
    tracing_subscriber::registry().with(lines).with(levels).init();

    // A host with one thread dead would hold its lease and serve nothing. A dead one is taken over.
    let report = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        report(panic);
        if std::thread::current().name() != Some(tandem_admin::api::OPERATIONS_THREAD) {
            std::process::abort();
        }
    }));

    raise_file_limit();
    Ok(guard)
}

/// Each disk's socket, connection and volume is a descriptor, and the usual soft limit is 1,024.
pub fn raise_file_limit() {
    if let Err(error) = rlimit::increase_nofile_limit(u64::MAX) {
        tracing::warn!(%error, "cannot raise the limit on open files");
    }
}
