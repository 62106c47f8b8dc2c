//! How long guests wait. Only the loop's thread records, so nothing is locked.

use std::collections::BTreeMap;

use hdrhistogram::Histogram;
use tandem_log::DiskId;
use tandem_protocol::{GuestId, GuestOp, GuestRequest, Time};

use crate::trace::Unanswered;

/// Longer waits are recorded as this, an hour.
const LONGEST_NANOS: u64 = 3_600_000_000_000;
const HOST_DIGITS: u8 = 2;
const DISK_DIGITS: u8 = 1;

/// Nanoseconds from a request's arrival to its answer, since the daemon started.
#[derive(Clone, Debug)]
pub struct Latencies {
    /// Reads.
    pub read: Histogram<u64>,
    /// Writes, trims and write-zeroes.
    pub write: Histogram<u64>,
    /// Flushes.
    pub flush: Histogram<u64>,
    /// The writes of each exported disk, at a coarser resolution.
    pub disk_writes: BTreeMap<DiskId, Histogram<u64>>,
}

impl Latencies {
    /// Adds another shard's, whose disks are others.
    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.read += other.read;
        self.write += other.write;
        self.flush += other.flush;
        self.disk_writes.extend(other.disk_writes);
        self
    }
}

fn histogram(digits: u8) -> Histogram<u64> {
    Histogram::new_with_max(LONGEST_NANOS, digits).expect("the bounds are valid")
}

enum Kind {
    Read,
    Write(DiskId),
    Flush,
}

/// Times every request.
pub(crate) struct Stopwatch {
    /// By id. The front ends reuse ids, so they stay small.
    running: Vec<Option<(Kind, Time)>>,
    pub latencies: Latencies,
}

impl Stopwatch {
    pub fn new() -> Self {
        let [read, write, flush] = [HOST_DIGITS; 3].map(histogram);
        let latencies = Latencies { read, write, flush, disk_writes: BTreeMap::new() };
        Self { running: Vec::new(), latencies }
    }

    pub fn unanswered_writes(&self, now: Time) -> BTreeMap<DiskId, Unanswered> {
        let mut disks = BTreeMap::<_, Unanswered>::new();
        for (kind, started) in self.running.iter().flatten() {
            if let Kind::Write(disk) = kind {
                let of_disk = disks.entry(*disk).or_default();
                of_disk.writes += 1;
                of_disk.longest_nanos = of_disk.longest_nanos.max(now.0 - started.0);
            }
        }
        disks
    }

    pub fn add_disk(&mut self, disk: DiskId) {
        self.latencies.disk_writes.entry(disk).or_insert_with(|| histogram(DISK_DIGITS));
    }

    pub fn remove_disk(&mut self, disk: DiskId) {
        self.latencies.disk_writes.remove(&disk);
    }

    pub fn start(&mut self, request: &GuestRequest, now: Time) {
        let kind = match request.op {
            // A backup's reads are no guest's.
            GuestOp::Read { .. } if request.generation.is_checkpoint() => return,
            GuestOp::Read { .. } => Kind::Read,
            GuestOp::Write { .. } | GuestOp::Zero { .. } => Kind::Write(request.disk),
            GuestOp::Flush => Kind::Flush,
            GuestOp::Arrive => return,
        };
        let index = request.id.0 as usize;
        if index >= self.running.len() {
            self.running.resize_with(index + 1, || None);
        }
        self.running[index] = Some((kind, now));
    }

    pub fn stop(&mut self, id: GuestId, now: Time) {
        let Some((kind, started)) = self.running.get_mut(id.0 as usize).and_then(Option::take)
        else {
            return;
        };
        let nanos = (now - started).as_nanos() as u64;
        match kind {
            Kind::Read => self.latencies.read.saturating_record(nanos),
            Kind::Flush => self.latencies.flush.saturating_record(nanos),
            Kind::Write(disk) => {
                self.latencies.write.saturating_record(nanos);
                if let Some(histogram) = self.latencies.disk_writes.get_mut(&disk) {
                    histogram.saturating_record(nanos);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use tandem_protocol::Generation;

    use super::*;

    #[test]
    fn a_write_counts_for_its_host_and_its_disk_and_a_read_for_its_host() {
        let (mut stopwatch, disk) = (Stopwatch::new(), DiskId(4));
        stopwatch.add_disk(disk);
        let ops = [
            GuestOp::Zero { offset: 0, len: 512, unmap: true },
            GuestOp::Read { offset: 0, len: 512 },
        ];
        for (id, op) in [GuestId(1), GuestId(2)].into_iter().zip(ops) {
            stopwatch.start(
                &GuestRequest { id, disk, generation: Generation(1), seen: Time(0), op },
                Time(100),
            );
        }
        stopwatch.stop(GuestId(2), Time(130));
        stopwatch.stop(GuestId(1), Time(120));
        let Latencies { read, write, flush, disk_writes } = stopwatch.latencies;
        assert_eq!((read.max(), write.max(), flush.len()), (30, 20, 0));
        assert_eq!((disk_writes[&disk].len(), disk_writes[&disk].max()), (1, 20));
    }
}
