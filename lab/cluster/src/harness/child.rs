//! A child process that does not outlive whatever started it.

use std::ops::{Deref, DerefMut};
use std::process::Child;

/// Dropping it kills the process, and waits until it has gone.
#[derive(Debug)]
pub struct KillOnDrop(pub Child);

impl Deref for KillOnDrop {
    type Target = Child;

    fn deref(&self) -> &Child {
        &self.0
    }
}

impl DerefMut for KillOnDrop {
    fn deref_mut(&mut self) -> &mut Child {
        &mut self.0
    }
}

impl Drop for KillOnDrop {
    fn drop(&mut self) {
        // It fails only if the process has gone already.
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}
