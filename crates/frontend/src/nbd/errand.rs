//! Lending one direction of a client's socket to another thread, for one long payload.
//!
//! Whatever follows the payload in the stream waits for it, so the job goes on for as long as the
//! client keeps up, and comes back to the shard only when it is done or the client has stalled.

use std::sync::mpsc;
use std::time::{Duration, Instant};

use crate::CopyJob;
use crate::connection::Hangup;

/// A client that is running refills or drains its socket well within this.
const PATIENCE: Duration = Duration::from_micros(50);

/// What one system call achieved.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Moved {
    All,
    Some,
    /// The socket was empty, or full.
    Nothing,
}

/// A `T` that another thread has.
#[derive(Debug)]
pub struct Errand<T>(mpsc::Receiver<(T, Result<Moved, Hangup>)>);

impl<T: Send + 'static> Errand<T> {
    /// Has `step` called until it has moved all, has failed, or has moved nothing for a while.
    pub fn start(
        lent: T,
        mut step: impl FnMut(&mut T) -> Result<Moved, Hangup> + Send + 'static,
    ) -> (Self, CopyJob) {
        let ((sender, receiver), mut lent, mut stalled) = (mpsc::channel(), Some(lent), None);
        let job = CopyJob::in_steps(move || {
            let moved = step(lent.as_mut().expect("a finished job takes no step"));
            let is_over = match moved {
                Ok(Moved::Some) => {
                    stalled = None;
                    false
                }
                Ok(Moved::Nothing) => stalled.get_or_insert_with(Instant::now).elapsed() > PATIENCE,
                Ok(Moved::All) | Err(_) => true,
            };
            if let Some(lent) = lent.take_if(|_| is_over) {
                // The connection may have ended.
                sender.send((lent, moved)).unwrap_or_default();
            }
            is_over
        });
        (Self(receiver), job)
    }

    /// What was lent, and how the last step went, once the job is over.
    pub fn finished(&self) -> Option<(T, Result<Moved, Hangup>)> {
        self.0.try_recv().ok()
    }
}
