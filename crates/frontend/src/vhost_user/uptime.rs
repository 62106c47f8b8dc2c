//! Since when a device has run without a break.
//!
//! QEMU stops a device for a switch-over, and tells one that is already stopped nothing. So a copy of the guest may
//! be from any break. The daemon can be down at the time, so the relay keeps the same account, and tells its successor.

use crate::process::nanos_since_boot;

/// A place in the device's configuration that no guest can write. A relay writes the time of the device's last
/// start there. Every release accepts that message.
pub const STARTED_OFFSET: u32 = 0x800;

/// What one connection knows of its device's last start. Times are in nanoseconds since boot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Uptime {
    started: Option<u64>,
    has_stopped: bool,
}

impl Uptime {
    /// A relay says so before it names any ring. A connection that is not told counts from its own first ring.
    pub fn inherit(&mut self, started: u64) {
        self.started.get_or_insert(started);
    }

    pub fn note_start(&mut self) {
        if self.running_since().is_none() {
            *self = Self { started: Some(nanos_since_boot()), has_stopped: false };
        }
    }

    /// Any one of its rings has stopped.
    pub fn note_stop(&mut self) {
        self.has_stopped = true;
    }

    pub fn last_start(self) -> Option<u64> {
        self.started
    }

    pub fn running_since(self) -> Option<u64> {
        self.started.filter(|_| !self.has_stopped)
    }
}
