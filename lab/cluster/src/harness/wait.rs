//! Waiting for conditions, so that no test depends on how fast the machine is.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};

/// How long a wait lasts before it counts as a hang.
pub const TIMEOUT: Duration = Duration::from_secs(180);

/// Calls `attempt` until it succeeds. After [`TIMEOUT`], returns its last error.
pub fn wait_for<T>(what: &str, mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + TIMEOUT;
    let mut pause = Duration::from_millis(1);
    loop {
        let outcome = attempt();
        if outcome.is_ok() || Instant::now() > deadline {
            return outcome.with_context(|| format!("gave up waiting for {what}"));
        }
        std::thread::sleep(pause);
        pause = (pause * 2).min(Duration::from_millis(100));
    }
}

/// Like [`wait_for`], but gives up at once with `guard`'s error, after which waiting is pointless.
pub fn wait_guarded<T>(
    what: &str,
    mut guard: impl FnMut() -> Result<()>,
    mut attempt: impl FnMut() -> Result<T>,
) -> Result<T> {
    wait_for(what, || match guard() {
        Ok(()) => attempt().map(Ok),
        Err(error) => Ok(Err(error)),
    })?
}

/// Waits until `condition` holds.
pub fn wait_until(what: &str, mut condition: impl FnMut() -> bool) -> Result<()> {
    wait_for(what, || {
        ensure!(condition(), "it never happened");
        Ok(())
    })
}
