//! Noticing that a data thread has stopped turning, as it would in a deadlock or an endless loop.
//!
//! Data threads never wait for flash, etcd or the array, so they answer a probe however slow those
//! are. The watchdog counts its own ticks and not the time, so a pause of the whole process, however
//! long, counts as one tick.

use std::pin::pin;
use std::time::Duration;

use futures_util::future::{Either, select};
use sd_notify::NotifyState;
use tokio::sync::watch;
use tokio::time::sleep;

const TICK: Duration = Duration::from_millis(250);
/// After this many ticks without an answer, the host's lease is left to lapse, so that caretakers
/// look after its disks. A false alarm costs little: an answer brings the lease back.
const TICKS_TO_BE_STUCK: u32 = 8;
/// After this many, systemd is asked to kill the daemon and start it again.
const TICKS_TO_BE_RESTARTED: u32 = 40;

const _: () = assert!(TICKS_TO_BE_STUCK < TICKS_TO_BE_RESTARTED);

/// What the watchdog believes of the data threads.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataPath {
    Turning,
    Stuck,
}

/// Probes the data threads for ever. It keeps `state` current, and talks to systemd by `notify`.
pub async fn supervise(
    probe: impl AsyncFn(),
    state: &watch::Sender<DataPath>,
    notify: impl Fn(NotifyState<'_>),
) {
    supervise_by(async || sleep(TICK).await, probe, state, notify).await;
}

async fn supervise_by(
    tick: impl AsyncFn(),
    probe: impl AsyncFn(),
    state: &watch::Sender<DataPath>,
    notify: impl Fn(NotifyState<'_>),
) {
    loop {
        let (mut answer, mut missed) = (pin!(probe()), 0u32);
        while let Either::Right(_) = select(&mut answer, pin!(tick())).await {
            missed = missed.saturating_add(1);
            if missed == TICKS_TO_BE_STUCK {
                tracing::error!("a data thread is stuck: this host lets its lease in etcd lapse");
                state.send_replace(DataPath::Stuck);
            } else if missed == TICKS_TO_BE_RESTARTED {
                tracing::error!("a data thread is still stuck: this daemon must be restarted");
                notify(NotifyState::WatchdogTrigger);
            }
        }
        if missed >= TICKS_TO_BE_STUCK {
            tracing::warn!("the data threads answer again");
            state.send_replace(DataPath::Turning);
        }
        notify(NotifyState::Watchdog);
        tick().await;
    }
}

/// Runs `task` whenever the data threads turn, anew after each time that one was stuck.
pub async fn while_turning<T>(state: &watch::Sender<DataPath>, task: impl AsyncFn() -> T) -> T {
    let mut state = state.subscribe();
    let mut becomes = async |wanted| drop(state.wait_for(|it| *it == wanted).await);
    loop {
        becomes(DataPath::Turning).await;
        tokio::select! {
            outcome = task() => return outcome,
            () = becomes(DataPath::Stuck) => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use tokio::task::yield_now;

    use super::*;

    async fn ticks(count: u32) {
        for _ in 0..count {
            yield_now().await;
        }
    }

    /// Whether threads that take `delay` ticks to answer are ever found stuck, and restarted.
    async fn verdict(delay: u32) -> (bool, bool) {
        let (state, restarted) = (watch::Sender::new(DataPath::Turning), Cell::new(false));
        let seen = state.subscribe();
        let notify = |message: NotifyState<'_>| {
            restarted.set(restarted.get() || matches!(message, NotifyState::WatchdogTrigger));
        };
        let probe = async || ticks(delay).await;
        tokio::select! {
            () = supervise_by(async || ticks(1).await, probe, &state, notify) => unreachable!(),
            () = ticks(1000) => (seen.has_changed().unwrap(), restarted.get()),
        }
    }

    #[tokio::test]
    async fn a_short_stall_costs_nothing_a_longer_one_the_lease_and_an_endless_one_a_restart() {
        assert_eq!(verdict(TICKS_TO_BE_STUCK - 1).await, (false, false));
        assert_eq!(verdict(TICKS_TO_BE_RESTARTED - 1).await, (true, false));
        assert_eq!(verdict(u32::MAX).await, (true, true));
    }
}
