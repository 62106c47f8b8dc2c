//! Segments that flash failed to read when the host started.
//!
//! Such a segment may hold acknowledged records of any disk, so it must not pass for an empty one.
//! Until it has been read, it is never reused, and every inventory says that it may be incomplete.
//! The reads are tried again, because a device or its cable often recovers.

use std::collections::BTreeMap;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use super::recovery::{identify, load};
use super::store::SegmentId;
use crate::Urgency;
use crate::disk::Disk;
use crate::node::Node;

const BACK_OFF: Range<Duration> = Duration::from_millis(250)..Duration::from_secs(10);

/// For each unread segment, the bytes within it of a read that failed.
pub(super) type UnreadSegments = BTreeMap<SegmentId, Range<u64>>;

/// Returns when every segment has been read.
pub async fn read_unread_segments(node: Rc<Node>) {
    let mut pause = BACK_OFF.start;
    while !node.store.borrow().unread.is_empty() {
        node.clock.sleep(pause).await;
        pause = (pause * 2).min(BACK_OFF.end);

        let unread = node.store.borrow().unread.clone();
        let mut any_loaded = false;
        for (id, failed_read) in unread {
            // A segment that is still bad costs one read, and not a scan.
            if node.read_segment(id, failed_read, Urgency::Background).await.is_some() {
                load_late(&node, id).await;
                any_loaded = true;
            }
        }
        if any_loaded {
            let mut store = node.store.borrow_mut();
            tracing::info!(unread_segments = store.unread.len(), "read more of the flash");
            // This makes owners ask for a new inventory.
            store.damage += 1;
            node.fleet_changed.notify();
        }
    }
}

async fn load_late(node: &Rc<Node>, id: SegmentId) {
    let contents = identify(node, id).await;
    let disk = contents.summary.as_ref().map(|summary| summary.disk);
    load(&mut node.store.borrow_mut(), id, contents);
    if let Some(disk) = disk {
        // The watermark may have passed the segment already. If not, the entry will say when.
        let watermark = node.store.borrow_mut().shelf(disk).watermark;
        node.store.borrow_mut().release(disk, watermark, false);
        Disk::follow(node, disk);
    }
}
