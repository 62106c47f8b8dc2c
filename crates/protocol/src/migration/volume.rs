//! Getting a destination's array client ready, since its guest's first request waits for the fence.

use std::time::Duration;

use crate::disk::Disk;
use crate::limits::PREPARED_VOLUME_LIFETIME;
use crate::task::unless;
use crate::{Attachment, Time};

/// Only the switch-over needs the array, so one that is away delays the preparation by no more than this.
const LONGEST_WAIT: Duration = Duration::from_secs(1);

/// When the array client was last told.
#[derive(Default)]
pub(super) struct Preparation(Option<Time>);

impl Preparation {
    /// Only the first call waits, and not if the guest has arrived.
    pub(super) async fn renew(&mut self, disk: &Disk, intent: Attachment) {
        let (node, Some(entry)) = (&disk.node, disk.entry()) else { return };
        if self.0.is_some_and(|at| node.now() - at < PREPARED_VOLUME_LIFETIME / 3) {
            return;
        }
        let prepared = node.prepare_volume(&entry.spec);
        if self.0.replace(node.now()).is_none() {
            let arrival = disk.changed.until(|| disk.switch_over.has_arrived(intent));
            unless(arrival, node.clock.within(LONGEST_WAIT, prepared)).await;
        }
    }
}
