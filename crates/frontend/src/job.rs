//! Copying a large request's data, which a front end leaves to whichever thread has time.

/// A thread that takes a step of a job keeps its other work waiting for ten microseconds or so.
pub const STEP_BYTES: usize = 64 << 10;

/// Part of a large request's data, to be moved between a guest and a buffer.
pub struct CopyJob {
    step: Box<dyn FnMut() -> bool + Send>,
    /// Whether one step moves all of its request's data.
    pub is_short: bool,
}

impl CopyJob {
    /// `step` returns whether it has finished, and is not called again after that.
    pub fn in_steps(step: impl FnMut() -> bool + Send + 'static) -> Self {
        Self { step: Box::new(step), is_short: false }
    }

    pub(crate) fn once(is_short: bool, copy: impl FnOnce() + Send + 'static) -> Self {
        let mut copy = Some(copy);
        Self { is_short, ..Self::in_steps(move || copy.take().map(|copy| copy()).is_some()) }
    }

    /// Moves up to 64 KiB, and returns what is left to do. Once nothing is, the shard that
    /// handed out the job must be made to poll its front ends.
    pub fn step(mut self) -> Option<Self> {
        (!(self.step)()).then_some(self)
    }

    /// Takes all of its steps.
    pub fn run(mut self) {
        while !(self.step)() {}
    }
}
