//! What a doorbell's threads share. The model in `interleavings` compiles this with its own atomics.

use std::sync::atomic::Ordering;

use super::AtomicU8;

const AWAKE: u8 = 0;
const RUNG: u8 = 1;
const ASLEEP: u8 = 2;

pub struct State(AtomicU8);

impl State {
    pub fn awake() -> Self {
        Self(AtomicU8::new(AWAKE))
    }

    pub fn prepare_to_sleep(&self) -> bool {
        self.0.compare_exchange(AWAKE, ASLEEP, Ordering::AcqRel, Ordering::Acquire).is_ok()
    }

    pub fn is_asleep(&self) -> bool {
        self.0.load(Ordering::Relaxed) == ASLEEP
    }

    pub fn reset(&self) {
        self.0.swap(AWAKE, Ordering::AcqRel);
    }

    /// Returns whether the loop must be woken.
    pub fn ring(&self) -> bool {
        self.0.swap(RUNG, Ordering::AcqRel) == ASLEEP
    }
}
