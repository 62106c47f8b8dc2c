//! What a doorbell's threads share. The model in `interleavings` compiles this with its own atomics.

use std::sync::atomic::Ordering;

use super::{AtomicU8, fence};

const AWAKE: u8 = 0;
const RUNG: u8 = 1;
const ASLEEP: u8 = 2;

#[repr(align(128))]
pub struct State(AtomicU8);

impl State {
    pub fn awake() -> Self {
        Self(AtomicU8::new(AWAKE))
    }

    pub fn prepare_to_sleep(&self) -> bool {
        let falls_asleep =
            self.0.compare_exchange(AWAKE, ASLEEP, Ordering::AcqRel, Ordering::Acquire);
        falls_asleep.inspect_err(|_| self.reset()).is_ok()
    }

    pub fn is_asleep(&self) -> bool {
        self.0.load(Ordering::Relaxed) == ASLEEP
    }

    pub fn reset(&self) {
        self.0.swap(AWAKE, Ordering::AcqRel);
        fence(Ordering::SeqCst);
    }

    /// Returns whether the loop must be woken. The bell of a loop that polls stays rung, so this only reads.
    pub fn ring(&self) -> bool {
        fence(Ordering::SeqCst);
        self.0.load(Ordering::Relaxed) != RUNG && self.0.swap(RUNG, Ordering::AcqRel) == ASLEEP
    }
}
