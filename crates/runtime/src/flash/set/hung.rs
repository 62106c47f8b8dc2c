//! One attempt at a time to open each device.
//!
//! An attempt on a hung device leaves threads behind, and its probe takes a place in the device's queue.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock, Weak};

type Node = (u64, u64);

/// Each thread of an attempt has a clone. The first to learn the device's node puts it here.
pub type Attempt = Arc<OnceLock<Node>>;

/// The devices on which an abandoned attempt is still stuck.
#[derive(Clone, Default)]
pub struct HungDevices(Arc<Mutex<BTreeMap<Node, Weak<OnceLock<Node>>>>>);

impl HungDevices {
    fn attempts(&self) -> MutexGuard<'_, BTreeMap<Node, Weak<OnceLock<Node>>>> {
        self.0.lock().expect("a panic ends the daemon")
    }

    pub fn add(&self, attempt: &Attempt) {
        self.attempts().extend(attempt.get().map(|node| (*node, Arc::downgrade(attempt))));
    }

    pub fn has(&self, node: Node) -> bool {
        self.attempts().get(&node).is_some_and(|threads| threads.strong_count() > 0)
    }
}
