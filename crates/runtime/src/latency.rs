//! How long guests wait. Only the loop's thread records, so nothing is locked.

use std::collections::BTreeMap;
use std::sync::Arc;

use hdrhistogram::Histogram;
use tandem_log::DiskId;
use tandem_protocol::{GuestId, GuestOp, GuestRequest, Time};

use crate::trace::Unanswered;

/// Longer waits are recorded as this, an hour.
const LONGEST_NANOS: u64 = 3_600_000_000_000;
/// Requests are counted in an idle turn, or when this many have been answered without one.
const BATCH: usize = 32;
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
    /// Each exported disk's requests. They are copied only if they change while a reader has them.
    pub disks: BTreeMap<DiskId, Arc<DiskTraffic>>,
}

/// One disk's answered requests since it was exported. Its latencies have a coarser resolution.
#[derive(Clone, Debug)]
#[allow(missing_docs)]
pub struct DiskTraffic {
    pub read: Histogram<u64>,
    pub write: Histogram<u64>,
    pub flushes: u64,
    pub read_bytes: u64,
    /// Trims and write-zeroes add nothing.
    pub written_bytes: u64,
}

impl Default for Latencies {
    fn default() -> Self {
        let [read, write, flush] = [HOST_DIGITS; 3].map(histogram);
        Self { read, write, flush, disks: BTreeMap::new() }
    }
}

impl Latencies {
    /// Adds another shard's, whose disks are others.
    pub(crate) fn merge(mut self, other: Self) -> Self {
        self.read += other.read;
        self.write += other.write;
        self.flush += other.flush;
        self.disks.extend(other.disks);
        self
    }
}

fn histogram(digits: u8) -> Histogram<u64> {
    Histogram::new_with_max(LONGEST_NANOS, digits).expect("the bounds are valid")
}

/// With the bytes of data.
#[derive(Clone, Copy)]
enum Kind {
    Read(u64),
    Write(u64),
    Flush,
}

/// Times every request.
pub(crate) struct Stopwatch {
    /// By id. The front ends reuse ids, so they stay small.
    running: Vec<Option<(DiskId, Kind, Time)>>,
    /// Answered, and not yet in `latencies`. Each has its nanoseconds.
    stopped: Vec<(DiskId, Kind, u64)>,
    latencies: Latencies,
}

impl Stopwatch {
    pub fn new() -> Self {
        Self { running: Vec::new(), stopped: Vec::new(), latencies: Latencies::default() }
    }

    pub fn latencies(&self) -> Latencies {
        let mut latencies = self.latencies.clone();
        self.stopped.iter().for_each(|it| latencies.count(*it));
        latencies
    }

    /// Call it when there is nothing else to do.
    pub fn count_stopped(&mut self) {
        self.stopped.drain(..).for_each(|it| self.latencies.count(it));
    }

    pub fn unanswered_writes(&self, now: Time) -> BTreeMap<DiskId, Unanswered> {
        let mut disks = BTreeMap::<_, Unanswered>::new();
        for (disk, kind, started) in self.running.iter().flatten() {
            if let Kind::Write(_) = kind {
                let of_disk = disks.entry(*disk).or_default();
                of_disk.writes += 1;
                of_disk.longest_nanos = of_disk.longest_nanos.max(now.0 - started.0);
            }
        }
        disks
    }

    pub fn add_disk(&mut self, disk: DiskId) {
        self.count_stopped();
        self.latencies.disks.entry(disk).or_insert_with(|| {
            let [read, write] = [DISK_DIGITS; 2].map(histogram);
            Arc::new(DiskTraffic { read, write, flushes: 0, read_bytes: 0, written_bytes: 0 })
        });
    }

    pub fn remove_disk(&mut self, disk: DiskId) {
        self.latencies.disks.remove(&disk);
    }

    pub fn start(&mut self, request: &GuestRequest, now: Time) {
        let kind = match &request.op {
            // A backup's reads are no guest's.
            GuestOp::Read { .. } if request.generation.is_checkpoint() => return,
            GuestOp::Read { len, .. } => Kind::Read(*len),
            GuestOp::Write { data, .. } => Kind::Write(data.len() as u64),
            GuestOp::Zero { .. } => Kind::Write(0),
            GuestOp::Flush => Kind::Flush,
            GuestOp::Arrive | GuestOp::Status { .. } => return,
        };
        let index = request.id.0 as usize;
        if index >= self.running.len() {
            self.running.resize_with(index + 1, || None);
        }
        self.running[index] = Some((request.disk, kind, now));
    }

    pub fn stop(&mut self, id: GuestId, now: Time) {
        let Some((disk, kind, started)) =
            self.running.get_mut(id.0 as usize).and_then(Option::take)
        else {
            return;
        };
        self.stopped.push((disk, kind, (now - started).as_nanos() as u64));
        if self.stopped.len() == BATCH {
            self.count_stopped();
        }
    }
}

impl Latencies {
    fn count(&mut self, (disk, kind, nanos): (DiskId, Kind, u64)) {
        let Self { read, write, flush, disks } = self;
        let traffic = disks.get_mut(&disk).map(Arc::make_mut);
        let (of_host, of_disk) = match kind {
            Kind::Read(len) => (read, traffic.map(|it| (&mut it.read, &mut it.read_bytes, len))),
            Kind::Write(len) => {
                (write, traffic.map(|it| (&mut it.write, &mut it.written_bytes, len)))
            }
            Kind::Flush => {
                traffic.into_iter().for_each(|it| it.flushes += 1);
                (flush, None)
            }
        };
        of_host.saturating_record(nanos);
        if let Some((histogram, bytes, len)) = of_disk {
            histogram.saturating_record(nanos);
            *bytes += len;
        }
    }
}

#[cfg(test)]
mod tests {
    use tandem_protocol::Generation;

    use super::*;

    #[test]
    fn a_request_counts_for_its_host_and_its_disk_and_a_trim_has_no_bytes() {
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
        let Latencies { read, write, flush, disks } = stopwatch.latencies();
        assert_eq!((read.max(), write.max(), flush.len()), (30, 20, 0));
        let DiskTraffic { read, write, read_bytes, written_bytes, .. } = &*disks[&disk];
        assert_eq!((write.len(), write.max(), read.len()), (1, 20, 1));
        assert_eq!((*read_bytes, *written_bytes), (512, 0));
    }

    #[test]
    fn each_request_counts_once_and_at_once_and_not_for_a_later_export_of_its_disk() {
        let (mut stopwatch, disk, id) = (Stopwatch::new(), DiskId(4), GuestId(0));
        stopwatch.add_disk(disk);
        let (generation, seen) = (Generation(1), Time(0));
        let requests = 2 * BATCH as u64 + 1;
        for count in 1..=requests {
            stopwatch.start(&GuestRequest { id, disk, generation, seen, op: GuestOp::Flush }, seen);
            stopwatch.stop(id, Time(1));
            let Latencies { flush, disks, .. } = stopwatch.latencies();
            assert_eq!((flush.len(), disks[&disk].flushes), (count, count));
        }
        stopwatch.remove_disk(disk);
        stopwatch.add_disk(disk);
        let Latencies { flush, disks, .. } = stopwatch.latencies();
        assert_eq!((flush.len(), disks[&disk].flushes), (requests, 0));
    }
}
