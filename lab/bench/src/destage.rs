//! What the cache and destage achieved during a run, from a reading at each end.

use anyhow::Result;
use serde_json::Value;
use tandem_array::ArrayStats;
use tandem_cluster::harness::Cluster;

use crate::load::{Fate, Guest, Record};
use crate::plan::{ARRAY_OPS_PER_SECOND, PEAK_WRITES_PER_SECOND, Plan};
use crate::report::Figures;
use crate::subject::{array, cluster};

pub struct Reading {
    written_bytes: u64,
    dirty_bytes: Option<u64>,
    /// On the owner that has least.
    least_dirty_bytes: Option<u64>,
    read_hits: Option<u64>,
    read_misses: Option<u64>,
    array: ArrayStats,
}

impl Reading {
    pub fn take(cluster: &Cluster, guests: &[Guest]) -> Result<Self> {
        let status = cluster::status(cluster)?;
        let disks = status["disks"].as_array().map_or(&[][..], Vec::as_slice);
        let total = |name| disks.iter().map(|disk| disk[name].as_u64()).sum();
        let dirty_with = |one: &Value| {
            let same_owner = disks.iter().filter(|disk| disk["owner"] == one["owner"]);
            same_owner.map(|disk| disk["dirty_bytes"].as_u64()).sum::<Option<u64>>()
        };
        Ok(Self {
            written_bytes: guests.iter().map(|guest| guest.ledger.written_bytes()).sum(),
            dirty_bytes: total("dirty_bytes"),
            least_dirty_bytes: disks.iter().map(dirty_with).min().flatten(),
            read_hits: total("read_hits"),
            read_misses: total("read_misses"),
            array: array::stats(cluster)?,
        })
    }

    pub fn since(&self, before: &Self, record: &Record, plan: &Plan) -> Figures {
        let samples = record.tracks.iter().flat_map(|track| &track.samples);
        let writes = samples.filter(|it| it.is_write() && it.fate == Fate::Done).count() as f64;
        let written_bytes = (self.written_bytes - before.written_bytes) as f64;
        let write_bytes = written_bytes / writes;
        let ops = self.array.writes.ops.saturating_sub(before.array.writes.ops) as f64;
        // Writes that only added to the dirty data have not been paid for yet. Counting them
        // would give the ratio of the load to the array's budget, whatever destage did.
        let growth = self.dirty_bytes.zip(before.dirty_bytes).map(|(a, b)| a as f64 - b as f64);
        let per_op = growth.map(|growth| (written_bytes - growth) / write_bytes / ops);

        let mut figures = Figures::default();
        let share_of_flash = |bytes| bytes as f64 / plan.flash_bytes() as f64;
        figures.set("least_dirty_share_at_start", before.least_dirty_bytes.map(share_of_flash));
        // A disk's counts start again when it moves.
        let added = |count: fn(&Self) -> Option<u64>| count(self)?.checked_sub(count(before)?);
        let reads = added(|it| it.read_hits).zip(added(|it| it.read_misses));
        figures.set(
            "read_hit_share",
            reads.map(|(hits, misses)| hits as f64 / (hits + misses) as f64),
        );
        figures.set("dirty_at_start_bytes", before.dirty_bytes);
        figures.set("dirty_at_end_bytes", self.dirty_bytes);
        figures.set("guest_writes_per_array_op", per_op);
        let record_bytes = write_bytes + plan.args.flash_sector as f64;
        let hours = per_op.and_then(|per_op| peak_hours(write_bytes, record_bytes, per_op));
        figures.set("full_size_peak_lasts_hours", hours);
        figures
    }
}

/// How long an average host of 3 TB, starting with 400 GB dirty and mirroring as much, can take
/// the peak. `None` if the array keeps up for ever.
fn peak_hours(write_bytes: f64, record_bytes: f64, writes_per_array_op: f64) -> Option<f64> {
    let (flash_bytes, dirty_bytes, copies) = (3e12, 400e9, 2.0);
    let room_for_writes = flash_bytes / copies / record_bytes - dirty_bytes / write_bytes;
    let excess_per_second = PEAK_WRITES_PER_SECOND - ARRAY_OPS_PER_SECOND * writes_per_array_op;
    (excess_per_second > 0.0).then(|| room_for_writes / excess_per_second / 3600.0)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_peak_lasts_hours_unless_destage_closes_the_gap() {
        assert!((peak_hours(4096.0, 4096.0, 1.0).unwrap() - 9.68).abs() < 0.01);
        assert_eq!(peak_hours(4096.0, 4608.0, 13.4), None);
    }
}
