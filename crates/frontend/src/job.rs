//! Copying a large request's data, which a front end leaves to whichever thread has time.

/// A thread that takes a step of a job keeps its other work waiting for ten microseconds or so.
pub const STEP_BYTES: usize = 64 << 10;

/// Part of a large request's data, to be moved between a guest and a buffer.
pub struct CopyJob(Box<dyn FnMut() -> Stepped + Send>);

/// What a step of a [`CopyJob`] has come to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stepped {
    /// The job needs another step.
    Unfinished,
    /// The shard that handed out the job must now be made to poll its front ends.
    Finished,
    /// The job has finished, but the shard can do nothing until another job of its request has.
    AheadOfOthers,
}

impl CopyJob {
    /// `step` returns whether it has finished, and is not called again after that.
    pub fn in_steps(mut step: impl FnMut() -> bool + Send + 'static) -> Self {
        Self(Box::new(move || if step() { Stepped::Finished } else { Stepped::Unfinished }))
    }

    /// `copy` returns whether it was the last of its request's jobs that are out.
    pub(crate) fn once(copy: impl FnOnce() -> bool + Send + 'static) -> Self {
        let mut copy = Some(copy);
        Self(Box::new(move || match copy.take().expect("a finished job takes no step")() {
            true => Stepped::Finished,
            false => Stepped::AheadOfOthers,
        }))
    }

    /// Moves up to 64 KiB.
    pub fn step(&mut self) -> Stepped {
        (self.0)()
    }

    /// Takes all of its steps.
    pub fn run(mut self) {
        while self.step() == Stepped::Unfinished {}
    }
}
