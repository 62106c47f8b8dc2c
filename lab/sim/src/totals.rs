//! How much a run, or many runs, did.

use std::collections::BTreeMap;
use std::fmt;

use serde::Serialize;
use tandem_protocol::Time;

/// Counts that add up over runs.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Totals {
    /// Runs.
    pub runs: u64,
    /// Virtual time.
    pub simulated_ms: u64,
    /// Steps of the world.
    pub steps: u64,
    /// Guests' requests that were answered and checked.
    pub requests: u64,
    /// Drains and detaches after which the volume was checked.
    pub barriers: u64,
    /// Reads that checkpoints' exports answered with data.
    pub image_reads: u64,
    /// Times that a volume was checked against the checkpoint that it was said to hold.
    pub images_on_array: u64,
    /// Exports whose map of changes left some sector unmarked, and was checked.
    pub change_maps: u64,
    /// Changes of size, copies or policy that were carried out.
    pub changes: u64,
    /// Runs that ended early, because a recovery rightly could not tell a disk's size.
    pub sizes_lost: u64,
    /// Losses that a host reported and the operator accepted.
    pub accepted_losses: u64,
    /// Write operations that the array charged.
    pub array_write_ops: u64,
    /// The same for reads.
    pub array_read_ops: u64,
    /// Flash reads that a guest was waiting for.
    pub guest_flash_reads: u64,
    /// The bytes of those reads.
    pub guest_flash_read_bytes: u64,
    /// Storms that began after some host had logged data again.
    pub storms_among_relogs: u64,
    /// Segments of spare copies that holders gave up, each after a check of the other copies.
    pub released_segments: u64,
    /// Changes to entries.
    pub registry_swaps: u64,
    /// Faults injected, by kind.
    pub faults: BTreeMap<String, u64>,
    /// A digest of when each step was taken. Runs that differ at all soon differ in this.
    pub fingerprint: u64,
}

impl Totals {
    pub(crate) fn count_step(&mut self, now: Time) {
        self.steps += 1;
        self.fingerprint = (self.fingerprint.rotate_left(5) ^ now.0).wrapping_mul(0x100_0000_01b3);
    }

    /// Adds other runs. The order does not matter.
    pub fn add(&mut self, other: Self) {
        self.runs += other.runs;
        self.simulated_ms += other.simulated_ms;
        self.steps += other.steps;
        self.requests += other.requests;
        self.barriers += other.barriers;
        self.changes += other.changes;
        self.sizes_lost += other.sizes_lost;
        self.image_reads += other.image_reads;
        self.images_on_array += other.images_on_array;
        self.change_maps += other.change_maps;
        self.accepted_losses += other.accepted_losses;
        self.array_write_ops += other.array_write_ops;
        self.array_read_ops += other.array_read_ops;
        self.guest_flash_reads += other.guest_flash_reads;
        self.guest_flash_read_bytes += other.guest_flash_read_bytes;
        self.storms_among_relogs += other.storms_among_relogs;
        self.released_segments += other.released_segments;
        self.registry_swaps += other.registry_swaps;
        self.fingerprint ^= other.fingerprint;
        for (kind, count) in other.faults {
            *self.faults.entry(kind).or_default() += count;
        }
    }
}

impl fmt::Display for Totals {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let rows = [
            ("runs", self.runs),
            ("simulated seconds", self.simulated_ms / 1000),
            ("steps", self.steps),
            ("requests checked", self.requests),
            ("barriers checked", self.barriers),
            ("checkpoint reads", self.image_reads),
            ("images on the array", self.images_on_array),
            ("maps of changes", self.change_maps),
            ("disks changed", self.changes),
            ("sizes lost", self.sizes_lost),
            ("losses accepted", self.accepted_losses),
            ("storms among relogs", self.storms_among_relogs),
            ("segments released", self.released_segments),
            ("entry changes", self.registry_swaps),
            ("faults injected", self.faults.values().sum()),
        ];
        rows.iter().try_for_each(|(name, count)| writeln!(f, "{name:<20}{count:>14}"))?;
        self.faults.iter().try_for_each(|(kind, count)| writeln!(f, "  {kind:<18}{count:>14}"))
    }
}
