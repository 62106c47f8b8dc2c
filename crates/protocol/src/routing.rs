//! Which of a host's shards something belongs to.

use tandem_log::DiskId;

/// The most shards in a host.
pub const MAX_SHARDS: usize = 64;

/// Which of `count` shards has a disk. Hosts with as many shards agree, so that a record goes from
/// the owner's thread straight to the mirror's.
pub fn shard_of(disk: DiskId, count: usize) -> usize {
    shard_of_tag(disk.0, count)
}

/// Which of `count` shards made a number with [`Shard::tag`](crate::Shard::tag).
pub fn shard_of_tag(number: u64, count: usize) -> usize {
    (number % count as u64) as usize
}
