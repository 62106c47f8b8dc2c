//! Spacing large operations out, so that a small write finds little ahead of it in the device.

use std::time::Duration;

use tandem_protocol::Time;

/// The record of a small write is never longer, whatever the flash's sector size.
const SMALL_BYTES: u64 = tandem_protocol::SMALL_REQUEST_BYTES + 4096;

/// The next large operation may start when the earlier ones have finished, or have had the time that
/// a drive needs to move their bytes. So a device with a long latency loses no throughput by this.
#[derive(Default)]
pub struct Pace {
    in_flight: usize,
    moved_at: Time,
}

impl Pace {
    pub fn started(&mut self, now: Time, bytes: u64) {
        if bytes > SMALL_BYTES {
            self.in_flight += 1;
            self.moved_at = self.moved_at.max(now)
                + Duration::from_nanos(bytes * tandem_log::knob!("TP", 0) / 1000);
        }
    }

    pub fn finished(&mut self, bytes: u64) {
        self.in_flight -= usize::from(bytes > SMALL_BYTES);
        if self.in_flight == 0 {
            self.moved_at = Time(0);
        }
    }

    pub fn has_room(&self, now: Time) -> bool {
        now >= self.moved_at
    }
}
