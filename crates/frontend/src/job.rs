//! Copying a large request's data, which a front end leaves to whichever thread has time.

/// A thread that takes a job keeps its other work waiting for ten microseconds or so.
pub const STEP_BYTES: usize = 64 << 10;

/// Part of a large request's data, to be moved between a guest and a buffer.
pub struct CopyJob {
    copy: Box<dyn FnOnce() + Send>,
    /// Whether it moves all of its request's data.
    pub is_short: bool,
    /// Whether it is a small write.
    pub is_urgent: bool,
}

impl CopyJob {
    pub(crate) fn new(is_short: bool, copy: impl FnOnce() + Send + 'static) -> Self {
        Self { copy: Box::new(copy), is_short, is_urgent: false }
    }

    /// Moves up to 64 KiB. Then the shard that handed out the job must be made to poll its front ends.
    pub fn run(self) {
        (self.copy)();
    }
}
