//! Turns Ctrl-C and `--timeout` into errors, so that clusters and their gigabytes are cleaned up.

use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use anyhow::{Result, ensure};
use signal_hook::consts::{SIGINT, SIGTERM};

const GRACE: Duration = Duration::from_secs(15);

static INTERRUPTED: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// From now on a signal makes [`check`] fail. A second one ends the process at once.
pub fn install(timeout: Option<Duration>) -> Result<()> {
    for signal in [SIGINT, SIGTERM] {
        signal_hook::flag::register_conditional_default(signal, INTERRUPTED.clone())?;
        signal_hook::flag::register(signal, INTERRUPTED.clone())?;
    }
    if let Some(timeout) = timeout {
        std::thread::spawn(move || {
            std::thread::sleep(timeout);
            INTERRUPTED.store(true, Ordering::Relaxed);
            // A command that hangs never gets to `check`. The cluster's janitor cleans up.
            std::thread::sleep(GRACE);
            eprintln!("tandem: out of time, and a command on the cluster does not return");
            std::process::exit(1);
        });
    }
    Ok(())
}

pub fn check() -> Result<()> {
    ensure!(
        !INTERRUPTED.load(Ordering::Relaxed),
        "interrupted, or out of time; nothing is reported"
    );
    Ok(())
}
