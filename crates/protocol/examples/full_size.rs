//! The index and a restart at full size, on the real clock: 3 TB of flash and 21 disks of 300 GB.
//!
//! The host is the production one. Its flash is made up: each segment has its first sector and its
//! summary, in RAM, and answers after 20 µs. The array and the registry answer at once. It needs
//! about 8 GB.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tandem_log::index::{BLOCK_SECTORS, Index};
use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::segment::Summary;
use tandem_log::{DiskId, Epoch, FlashId, Geometry, HostId, SECTOR_BYTES, Sector, Seq};
use tandem_protocol::*;

const DISKS: u64 = 21;
const BLOCK_BYTES: u64 = BLOCK_SECTORS * SECTOR_BYTES;
const DISK_BLOCKS: u64 = 300_000_000_000 / BLOCK_BYTES;
const FLASH_BYTES: u64 = 3_000_000_000_000;
const DIRTY_BLOCKS: u64 = 100_000_000;
const RECORDS_IN_A_SEGMENT: u64 = 908;
const TAIL_BYTES: usize = 8192;
const FLASH_LATENCY: Duration = Duration::from_micros(20);

fn main() {
    match std::env::args().nth(1).as_deref() {
        Some("restart") => restart(),
        Some("index") => grow_index(),
        _ => eprintln!("usage: full_size restart|index"),
    }
}

fn random_write(seq: Seq, rng: &mut fastrand::Rng) -> RecordMeta {
    let start = Sector(rng.u64(..DISK_BLOCKS) * BLOCK_SECTORS);
    RecordMeta::new(seq, Kind::Data, start..start + BLOCK_SECTORS, SECTOR_BYTES)
}

/// A line of `/proc/self/status`, in bytes.
fn memory(name: &str) -> u64 {
    let status = std::fs::read_to_string("/proc/self/status").expect("this is Linux");
    let line = status.lines().find(|line| line.starts_with(name));
    line.and_then(|line| line.split_whitespace().nth(1)?.parse::<u64>().ok()).unwrap_or(0) << 10
}

/// The time that this thread has run, which leaves out what other programs took from it.
fn cpu_time() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

/// Threads only make the run shorter. Each has its own disks.
const THREADS: u64 = 3;
/// Reading the thread's clock takes about as long as a write.
const WRITES_TIMED_TOGETHER: u64 = 32;

fn blocks(indexes: &[Index]) -> u64 {
    indexes.iter().map(|index| index.sectors() / BLOCK_SECTORS).sum()
}

/// Returns the indexes, and how many groups of writes took each number of microseconds.
fn grow_some(seed: u64) -> (Vec<Index>, BTreeMap<u128, u64>) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut indexes: Vec<_> = (0..DISKS / THREADS).map(|_| Index::default()).collect();
    let (mut seq, mut times) = (Seq(0), BTreeMap::new());
    while blocks(&indexes) < FLASH_BYTES / BLOCK_BYTES / THREADS {
        let before = cpu_time();
        for _ in 0..WRITES_TIMED_TOGETHER {
            let (meta, disk) = (random_write(seq, &mut rng), rng.usize(..indexes.len()));
            indexes[disk].apply(&meta);
            seq = meta.seqs.end;
        }
        *times.entry((cpu_time() - before).as_micros()).or_default() += 1;
    }
    (indexes, times)
}

fn grow_index() {
    let threads: Vec<_> = (0..THREADS).map(|n| std::thread::spawn(move || grow_some(n))).collect();
    let (mut indexes, mut times) = (Vec::new(), Vec::new());
    for (some, their_times) in threads.into_iter().map(|it| it.join().expect("it ran")) {
        indexes.extend(some);
        times.extend(their_times);
    }
    let each = |bytes: u64| bytes as f64 / blocks(&indexes) as f64;
    let counted = indexes.iter().map(Index::memory_bytes).sum();
    let over = |us| times.iter().filter(|it| it.0 >= us).map(|(_, count)| count).sum::<u64>();
    let total_us: u64 = times.iter().map(|(us, count)| *us as u64 * count).sum();
    let writes = over(0) * WRITES_TIMED_TOGETHER;
    println!("an index of {} random blocks, from {writes} writes", blocks(&indexes));
    println!("  bytes a block, by its own count: {:.2}", each(counted));
    println!("  bytes a block, of the whole process: {:.2}", each(memory("VmHWM")));
    println!("  mean CPU time of a write: {} ns", total_us * 1000 / writes);
    println!(
        "  longest for {WRITES_TIMED_TOGETHER} writes: {} µs",
        times.iter().max().map_or(0, |it| it.0)
    );
    println!("  over 1 ms: {} of {} such groups", over(1000), over(0));
}

/// A host's flash after a crash, and its disks' entries.
struct Wreck {
    geometry: Geometry,
    /// Each segment's first sector, and its end with the summary.
    segments: Vec<(Bytes, Bytes)>,
    entries: Vec<(Revision, Entry)>,
}

impl Wreck {
    /// Every segment is in use. All but the newest are below their disks' watermarks.
    fn new(before: Identity) -> Self {
        let geometry = Geometry::for_size(FLASH_BYTES, SECTOR_BYTES);
        let clean = u64::from(geometry.segments) - DIRTY_BLOCKS.div_ceil(RECORDS_IN_A_SEGMENT);
        let mut entries: Vec<_> = (0..DISKS).map(|n| (Revision(1), entry(n, before))).collect();
        let mut rng = fastrand::Rng::with_seed(1);
        let segment = |number: u64| {
            let entry = &mut entries[(number % DISKS) as usize].1;
            let (disk, first) = (entry.spec.id, entry.committed);
            let (mut summary, mut head) = (Summary::new(disk), None);
            for _ in 0..RECORDS_IN_A_SEGMENT {
                let committed = entry.committed;
                let meta = random_write(committed, &mut rng);
                entry.committed = meta.seqs.end;
                let header = Header { disk, epoch: entry.epoch, committed, meta };
                summary.push(&header, (committed - first) * SECTOR_BYTES);
                head.get_or_insert_with(|| Record::new(header, &[0; BLOCK_BYTES as usize]));
            }
            if number < clean {
                entry.watermark = entry.committed;
            }
            let head = head.iter().flat_map(|it| it.bytes().slice(..SECTOR_BYTES as usize));
            let summary = summary.encode(&geometry);
            let tail = [&[0; TAIL_BYTES][summary.len()..], &summary].concat();
            (head.collect(), tail.into())
        };
        let segments = (0..geometry.segments.into()).map(segment).collect();
        Self { geometry, segments, entries }
    }

    fn read(&self, offset: u64, len: u64) -> Bytes {
        if self.geometry.ledger().contains(&offset) {
            return vec![0; len as usize].into();
        }
        let size = self.geometry.segment_bytes;
        let (head, tail) = &self.segments[(offset / size) as usize];
        if offset.is_multiple_of(size) && len == SECTOR_BYTES {
            return head.clone();
        }
        assert!((offset + len).is_multiple_of(size), "a restart should read no data");
        tail.slice(TAIL_BYTES - len as usize..)
    }

    fn stored(&self, disk: DiskId) -> Stored {
        let (revision, entry) = self.entries[disk.0 as usize - 1].clone();
        Stored { disk, revision, entry: Some(entry) }
    }

    fn registry(&mut self, request: RegistryOp) -> RegistryReply {
        match request {
            RegistryOp::Get(disk) => RegistryReply::Current(self.stored(disk).into()),
            RegistryOp::Halt { reason, .. } => panic!("{reason}"),
            RegistryOp::Scan(_) => {
                RegistryReply::Found((1..=DISKS).map(|n| self.stored(DiskId(n))).collect())
            }
            RegistryOp::CompareAndSwap { expected, entry } => {
                let (slot, revision) = (entry.spec.id.0 as usize - 1, Revision(expected.0 + 1));
                self.entries[slot] = (revision, *entry);
                RegistryReply::Swapped(revision)
            }
        }
    }

    fn serving(&self, now: Identity) -> usize {
        self.entries.iter().filter(|(_, entry)| entry.write_set.first() == Some(&now)).count()
    }
}

fn entry(index: u64, owner: Identity) -> Entry {
    let mut entry = Entry::new(DiskSpec {
        id: DiskId(index + 1),
        name: format!("d{index}"),
        size_bytes: DISK_BLOCKS * BLOCK_BYTES,
        copies: 2,
        policy: Policy::WriteBack,
        volume: Volume {
            uri: format!("d{index}"),
            identity: None,
            journal_bytes: tandem_protocol::JOURNAL_BYTES,
        },
        write_limit: None,
        weight: 1,
        unknown: Default::default(),
    });
    entry.attachment = Some(Attachment { host: owner.host, generation: Generation(1) });
    (entry.epoch, entry.taker) = (Epoch(1), Some(owner.host));
    entry.owner = Some(Tenure { host: owner.host, epoch: entry.epoch });
    entry.write_set = vec![owner];
    entry.holders = vec![Holder { host: owner.host, flash: owner.flash }];
    entry
}

fn restart() {
    let host: HostId = "h1".parse().expect("that is a name");
    let before = Identity { host, incarnation: Incarnation(1), flash: FlashId(1) };
    let identity = Identity { incarnation: Incarnation(2), ..before };
    let mut wreck = Wreck::new(before);
    // There is no data to destage or to scrub.
    let tuning = Tuning { scrub_bytes_per_second: 0, ..Tuning::default() };

    let (began, cpu_before) = (Instant::now(), cpu_time());
    let now = || Time(began.elapsed().as_nanos() as u64);
    let mut host = Host::new(
        HostConfig { identity, geometry: wreck.geometry, flash_failure: None, tuning },
        Shard::only(),
        now(),
    );
    let (mut reads, mut read_count, mut recovered) = (VecDeque::new(), 0, None);
    let mut serving = 0;
    while serving < DISKS as usize {
        let time = now();
        host.work(time);
        while let Some(action) = host.next_action() {
            let event = match action {
                Action::Flash { op, request: FlashOp::Read { offset, len }, .. } => {
                    reads.push_back((time + FLASH_LATENCY, op, offset, len));
                    continue;
                }
                Action::Flash { op, .. } => Event::FlashDone { op, result: Ok(Bytes::new()) },
                Action::Array { op, .. } => Event::ArrayDone { op, result: Ok(Bytes::new()) },
                Action::Registry { op, request } => {
                    recovered.get_or_insert(began.elapsed());
                    let reply = wreck.registry(request);
                    serving = wreck.serving(identity);
                    Event::RegistryDone { op, reply }
                }
                Action::Watch(disk) => Event::Entry(wreck.stored(disk)),
                _ => continue,
            };
            host.handle(time, event);
        }
        while let Some((_, op, offset, len)) = reads.pop_front_if(|(due, ..)| *due <= time) {
            read_count += 1;
            // A disk that is already open begins to destage. That read is left unanswered.
            if serving == 0 || (offset + len).is_multiple_of(wreck.geometry.segment_bytes) {
                host.handle(time, Event::FlashDone { op, result: Ok(wreck.read(offset, len)) });
            }
        }
    }
    println!("a restart with {DIRTY_BLOCKS} dirty records, in {} segments", wreck.segments.len());
    println!("  flash read after: {:.1?}", recovered.unwrap_or_default());
    println!("  every disk open after: {:.1?}", began.elapsed());
    println!("  CPU time: {:.1?}; flash reads: {read_count}", cpu_time() - cpu_before);
}
