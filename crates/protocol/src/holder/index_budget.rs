//! How much memory the indexes may use.

use std::cell::Cell;
use std::rc::Rc;

use crate::node::Node;

/// An index takes up to 12 bytes for each 4 KiB, and writers are slowed before the budget is used up.
const FLASH_BYTES_PER_INDEX_BYTE: u64 = 256;
/// Enough for 3 TB of flash. Small flash needs more than its share if its records are small.
const LEAST_BYTES: u64 = 12 << 30;
/// The rest of the machine's memory is for its guests.
const MEMORY_BYTES_PER_INDEX_BYTE: u64 = 4;

fn default_budget(flash_bytes: u64, memory_bytes: u64) -> u64 {
    let affordable = memory_bytes / MEMORY_BYTES_PER_INDEX_BYTE;
    (flash_bytes / FLASH_BYTES_PER_INDEX_BYTE).min(affordable).max(LEAST_BYTES)
}

/// Counts an index that no claim has, for as long as this lives.
pub struct IndexCharge {
    total: Rc<Cell<u64>>,
    bytes: u64,
}

impl IndexCharge {
    pub fn set(&mut self, bytes: u64) {
        self.total.update(|total| total - self.bytes + bytes);
        self.bytes = bytes;
    }
}

impl Drop for IndexCharge {
    fn drop(&mut self) {
        self.set(0);
    }
}

impl Node {
    pub fn charge_for_index(&self, bytes: u64) -> IndexCharge {
        let mut charge = IndexCharge { total: self.holder.charged_index_bytes.clone(), bytes: 0 };
        charge.set(bytes);
        charge
    }

    /// The memory of this shard's indexes that are being built, sent or freed.
    pub fn charged_index_bytes(&self) -> u64 {
        self.holder.charged_index_bytes.get()
    }

    /// A failed drive counts until it is removed, since the index does not shrink when one fails.
    pub fn index_budget_bytes(&self) -> u64 {
        let flash_bytes = self.drive_view().member_segments * self.geometry.segment_bytes;
        match self.tuning.get().index_budget_bytes {
            0 => default_budget(flash_bytes, self.holder.memory_bytes),
            bytes => bytes,
        }
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use tandem_log::{DriveId, Geometry};

    use super::*;
    use crate::{DriveConfig, DriveIndex, DriveStage, Tuning};

    #[test]
    fn the_default_follows_the_flash_between_a_floor_and_a_share_of_the_memory() {
        let gib = |(flash_tb, memory_gib): (u64, u64)| {
            default_budget(flash_tb * 10u64.pow(12), memory_gib << 30) >> 30
        };
        assert_eq!(
            [(0, 512), (3, 512), (30, 512), (30, 128), (30, 16)].map(gib),
            [12, 12, 109, 32, 12]
        );
    }

    #[test]
    fn the_budget_changes_as_a_drive_joins_and_leaves_unless_it_is_set() {
        let node = Rc::new(Node::for_tests());
        let (id, geometry) = (DriveId(2), Geometry { segments: 1 << 25, ..node.geometry });
        node.change_flash_status(|it| {
            it.open(
                DriveIndex(1),
                DriveConfig { id, geometry, is_marked: true, physical_bytes: 512 },
                true,
            )
        });
        assert_eq!(node.index_budget_bytes() >> 30, 16);
        node.raise_drive_stage(id, DriveStage::Removed);
        assert_eq!(node.index_budget_bytes(), LEAST_BYTES);
        node.tuning.set(Tuning { index_budget_bytes: 1000, ..Tuning::default() });
        assert_eq!(node.index_budget_bytes(), 1000);
    }
}
