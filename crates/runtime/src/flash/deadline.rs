//! A deadline for opening flash, whose system calls cannot be given one.
//!
//! The deadlines for reads and writes are the protocol's: see its `holder/device.rs`.

use std::io;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{Builder, JoinHandle};
use std::time::{Duration, Instant};

use sd_notify::NotifyState;

use super::FlashError;

/// The deadline is counted in these, so that a pause of the whole process uses up only one.
const TICK: Duration = Duration::from_millis(100);

/// A step may take this many times its limit while the device answers other reads. The page cache
/// tries a bad sector twice for one read, and a drive may retry each time for many seconds.
const MOST_LIMITS_FOR_A_STEP: u32 = 4;

/// While the work moves, systemd is asked this often to wait longer for the start.
pub const EXTEND_START_EVERY: Duration = Duration::from_secs(1);
/// How much longer that is.
pub const EXTEND_START_BY_MICROS: u32 = 600_000_000;

/// Lets slow work show that it is moving. Formatting may take minutes, but none of its steps does.
pub struct Progress(Option<mpsc::SyncSender<()>>);

impl Progress {
    /// For work that has no deadline.
    pub const UNWATCHED: Self = Self(None);

    /// For work whose steps the caller hears through the receiver.
    pub fn watched() -> (Self, mpsc::Receiver<()>) {
        let (step, steps) = mpsc::sync_channel(1);
        (Self(Some(step)), steps)
    }

    /// Starts the deadline anew. Fails if it has passed already, and the work must then stop.
    pub fn step(&self) -> io::Result<()> {
        match self.0.as_ref().map(|steps| steps.try_send(())) {
            Some(Err(mpsc::TrySendError::Disconnected(()))) => Err(io::ErrorKind::TimedOut.into()),
            _ => Ok(()),
        }
    }
}

#[cfg(test)]
pub fn run<T: Send + 'static>(
    limit: Duration,
    work: impl FnOnce(&Progress) -> Result<T, FlashError> + Send + 'static,
) -> Result<T, FlashError> {
    run_with_probe(limit, || false, |_| (), work)
}

/// Runs `work` on a thread of its own, and abandons that thread if one step takes over `limit`.
/// A slow step gets more time if `probe` finds meanwhile that the device answers. `notify` talks to systemd.
pub fn run_with_probe<T: Send + 'static>(
    limit: Duration,
    probe: impl Fn() -> bool + Clone + Send + 'static,
    mut notify: impl FnMut(NotifyState<'_>),
    work: impl FnOnce(&Progress) -> Result<T, FlashError> + Send + 'static,
) -> Result<T, FlashError> {
    let (progress, steps) = Progress::watched();
    let worker = Builder::new().name("open-flash".into());
    let worker = worker.spawn(move || work(&progress))?;
    let (mut waited, mut allowed, mut prober) = (Duration::ZERO, limit, None::<JoinHandle<bool>>);
    let mut extended = Instant::now();
    while waited < allowed {
        match steps.recv_timeout(TICK) {
            Ok(()) => {
                (waited, allowed, prober) = (Duration::ZERO, limit, None);
                if extended.elapsed() >= EXTEND_START_EVERY {
                    extended = Instant::now();
                    notify(NotifyState::ExtendTimeoutUsec(EXTEND_START_BY_MICROS));
                }
            }
            Err(RecvTimeoutError::Timeout) => waited += TICK,
            Err(RecvTimeoutError::Disconnected) => {
                return worker.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            }
        }
        if let Some(prober) = prober.take_if(|it| it.is_finished()) {
            if prober.join().unwrap_or(false) {
                allowed = (allowed + limit).min(limit * MOST_LIMITS_FOR_A_STEP);
            }
        } else if prober.is_none() && allowed - waited.min(allowed) <= limit / 2 {
            prober = Builder::new().name("probe-flash".into()).spawn(probe.clone()).ok();
        }
    }
    Err(FlashError::Hung(allowed))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn work_that_hangs_is_abandoned_and_cannot_go_on_when_it_wakes() {
        let ((wake, woken), (tell, told)) = (mpsc::channel(), mpsc::channel());
        let result = run(TICK, move |progress| {
            woken.recv().unwrap();
            tell.send(progress.step().is_ok()).unwrap();
            Ok(())
        });
        assert!(matches!(result, Err(FlashError::Hung(_))));
        wake.send(()).unwrap();
        assert!(!told.recv().unwrap());
    }

    #[test]
    fn a_slow_step_gets_more_time_while_the_device_answers_but_not_for_ever() {
        for (answers, limits) in [(false, 1), (true, MOST_LIMITS_FOR_A_STEP)] {
            let ((_wake, woken), limit) = (mpsc::channel::<()>(), 30 * TICK);
            let result = run_with_probe(limit, move || answers, |_| (), move |_| Ok(woken.recv()));
            assert!(matches!(result, Err(FlashError::Hung(waited)) if waited == limit * limits));
        }
    }

    #[test]
    fn systemd_is_asked_for_more_time_while_the_work_moves() {
        let (tell, told) = mpsc::channel();
        let notify = |state: NotifyState<'_>| drop(tell.send(state.to_string()));
        let work = move |progress: &Progress| {
            for _ in 0..20 {
                progress.step()?;
                std::thread::sleep(TICK);
            }
            Ok(())
        };
        run_with_probe(Duration::from_secs(3600), || false, notify, work).unwrap();
        assert_eq!(told.try_recv().unwrap(), "EXTEND_TIMEOUT_USEC=600000000");
    }

    #[test]
    fn work_that_keeps_moving_may_take_longer_than_the_limit() {
        let slow = |progress: &Progress| {
            for _ in 0..15 {
                std::thread::sleep(2 * TICK);
                progress.step()?;
            }
            Ok(())
        };
        run(20 * TICK, slow).unwrap();
    }
}
