//! The index and a restart at full size, on the real clock: 3 TB of flash and 21 disks of 300 GB.
//!
//! The host is the production one. Its flash is made up: each segment has its first sector and its
//! summary, in RAM, and answers after 20 µs, at 3 GB/s at most. The array and the registry answer at
//! once. The host has no peers, so its guests' writes go through to the array. It needs about 8 GB.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tandem_log::index::{BLOCK_SECTORS, Index};
use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::segment::Summary;
use tandem_log::{ClusterId, DiskId, Epoch, FlashId, Geometry, HostId, SECTOR_BYTES, Sector, Seq};
use tandem_protocol::*;

const DISKS: u64 = 21;
const BLOCK_BYTES: u64 = BLOCK_SECTORS * SECTOR_BYTES;
const DISK_BLOCKS: u64 = 300_000_000_000 / BLOCK_BYTES;
const FLASH_BYTES: u64 = 3_000_000_000_000;
const DIRTY_BLOCKS: u64 = 100_000_000;
const RECORDS_IN_A_SEGMENT: u64 = 908;
const TAIL_BYTES: usize = 8192;
const FLASH_LATENCY: Duration = Duration::from_micros(20);
const FLASH_BYTES_PER_SECOND: f64 = 3e9;
const GIVE_UP_AFTER: Duration = Duration::from_secs(60);
/// What a daemon with four cores has.
const SHARDS: usize = 3;

fn main() {
    let shards =
        std::env::args().nth(2).map_or(SHARDS, |it| it.parse().expect("a number of shards"));
    match std::env::args().nth(1).as_deref() {
        Some("restart") => restart(shards),
        Some("index") => grow_index(),
        _ => eprintln!("usage: full_size restart [SHARDS] | index"),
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
const LONGEST_CONTROL: Duration = Duration::from_micros(100);

fn blocks(indexes: &[Index]) -> u64 {
    indexes.iter().map(|index| index.sectors() / BLOCK_SECTORS).sum()
}

/// How many groups took each number of microseconds.
#[derive(Default)]
struct GroupTimes(BTreeMap<u128, u64>);

impl GroupTimes {
    fn time(&mut self, work: impl FnOnce()) -> Duration {
        let before = cpu_time();
        work();
        let took = cpu_time() - before;
        *self.0.entry(took.as_micros()).or_default() += 1;
        took
    }

    fn add(&mut self, other: Self) {
        other.0.into_iter().for_each(|(us, count)| *self.0.entry(us).or_default() += count);
    }

    fn over(&self, us: u128) -> u64 {
        self.0.range(us..).map(|(_, count)| count).sum()
    }

    fn total_us(&self) -> u64 {
        self.0.iter().map(|(us, count)| *us as u64 * count).sum()
    }

    fn print(&self, what: &str) {
        let (longest, seconds) = (self.0.keys().max().unwrap_or(&0), self.total_us() / 1_000_000);
        println!(
            "  {what}, {seconds} s in all: {} over 1 ms, longest {longest} µs",
            self.over(1000)
        );
    }
}

/// Returns the indexes, the times of groups of writes, and those of a control that follows each.
/// The control only reads the clock for as long, so its pauses are all the machine's.
fn grow_some(seed: u64) -> (Vec<Index>, [GroupTimes; 2]) {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut indexes: Vec<_> = (0..DISKS / THREADS).map(|_| Index::default()).collect();
    let (mut seq, [mut writes, mut control]) = (Seq(0), <[GroupTimes; 2]>::default());
    while blocks(&indexes) < FLASH_BYTES / BLOCK_BYTES / THREADS {
        let took = writes.time(|| {
            for _ in 0..WRITES_TIMED_TOGETHER {
                let (meta, disk) = (random_write(seq, &mut rng), rng.usize(..indexes.len()));
                indexes[disk].apply(&meta);
                seq = meta.seqs.end;
            }
        });
        let end = Instant::now() + took.min(LONGEST_CONTROL);
        control.time(|| while Instant::now() < end {});
    }
    (indexes, [writes, control])
}

fn grow_index() {
    let threads: Vec<_> = (0..THREADS).map(|n| std::thread::spawn(move || grow_some(n))).collect();
    let (mut indexes, [mut writes, mut control]) = (Vec::new(), <[GroupTimes; 2]>::default());
    for thread in threads {
        let (some, [their_writes, their_control]) = thread.join().expect("it ran");
        indexes.extend(some);
        writes.add(their_writes);
        control.add(their_control);
    }
    let each = |bytes: u64| bytes as f64 / blocks(&indexes) as f64;
    let counted = indexes.iter().map(Index::memory_bytes).sum();
    let count = writes.over(0) * WRITES_TIMED_TOGETHER;
    println!("an index of {} random blocks, from {count} writes", blocks(&indexes));
    println!("  bytes a block, by its own count: {:.2}", each(counted));
    println!("  bytes a block, of the whole process: {:.2}", each(memory("VmHWM")));
    println!("  mean CPU time of a write: {} ns", writes.total_us() * 1000 / count);
    writes.print(&format!("groups of {WRITES_TIMED_TOGETHER} writes"));
    control.print("a control that touches no memory");
}

/// A host's flash after a crash, and its disks' entries.
struct Wreck {
    geometry: Geometry,
    /// Each segment's first sector, and its end with the summary.
    segments: Vec<(Bytes, Bytes)>,
    entries: Mutex<Vec<(Revision, Entry)>>,
    /// For each disk, a block of one of its dirty records, chosen at random.
    dirty_blocks: Vec<Sector>,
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
        let mut wreck =
            Self { geometry, segments, entries: entries.into(), dirty_blocks: Vec::new() };
        for disk in 0..DISKS {
            let round = rng.u64(clean / DISKS + 1..u64::from(geometry.segments) / DISKS);
            let metas = wreck.summary(round * DISKS + disk).metas(&geometry);
            wreck.dirty_blocks.push(metas[rng.usize(..metas.len())].range.start);
        }
        wreck
    }

    fn summary(&self, segment: u64) -> Summary {
        Summary::decode(&self.segments[segment as usize].1, &self.geometry).expect("it is intact")
    }

    /// Makes up the records that are read, from their segment's summary.
    fn read_records(&self, offset: u64, len: u64) -> Bytes {
        let (size, record_bytes) = (self.geometry.segment_bytes, SECTOR_BYTES + BLOCK_BYTES);
        let summary = self.summary(offset / size);
        let record = |meta: RecordMeta| {
            let (disk, committed) = (summary.disk, meta.seqs.start);
            Record::new(
                Header { disk, epoch: Epoch(1), committed, meta },
                &[0; BLOCK_BYTES as usize],
            )
        };
        let metas =
            summary.metas(&self.geometry).into_iter().skip((offset % size / record_bytes) as usize);
        let records: Vec<_> = metas.take(len.div_ceil(record_bytes) as usize).map(record).collect();
        Record::join(&records).slice(..len as usize)
    }

    fn read(&self, offset: u64, len: u64) -> Bytes {
        if self.geometry.ledger().contains(&offset) {
            return vec![0; len as usize].into();
        }
        let size = self.geometry.segment_bytes;
        let (head, tail) = &self.segments[(offset / size) as usize];
        if offset.is_multiple_of(size) && len == SECTOR_BYTES {
            head.clone()
        } else if (offset + len).is_multiple_of(size) {
            tail.slice(TAIL_BYTES - len as usize..)
        } else if len == SECTOR_BYTES {
            // The host tests its device by reading random sectors.
            vec![0; len as usize].into()
        } else {
            self.read_records(offset, len)
        }
    }

    fn stored(&self, disk: DiskId) -> Stored {
        let (revision, entry) =
            self.entries.lock().expect("no thread panics")[disk.0 as usize - 1].clone();
        Stored { disk, revision, entry: Some(entry) }
    }

    fn registry(&self, request: RegistryOp) -> RegistryReply {
        match request {
            RegistryOp::Get(disk) => RegistryReply::Current(self.stored(disk).into()),
            RegistryOp::Halt { reason, .. } => panic!("{reason}"),
            RegistryOp::Scan(_) => {
                RegistryReply::Found((1..=DISKS).map(|n| self.stored(DiskId(n))).collect())
            }
            RegistryOp::CompareAndSwap { expected, entry } => {
                let (slot, revision) = (entry.spec.id.0 as usize - 1, Revision(expected.0 + 1));
                self.entries.lock().expect("no thread panics")[slot] = (revision, *entry);
                RegistryReply::Swapped(revision)
            }
        }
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
    entry.log.opened = entry.epoch;
    entry.write_set = vec![owner];
    entry.holders = vec![Holder { host: owner.host, flash: owner.flash }];
    entry
}

/// When things happened on one shard, counted from the host's start.
#[derive(Default)]
struct Times {
    flash_read: Option<Duration>,
    /// The answers to each disk's one write, and to its one read.
    writes: Vec<Duration>,
    reads: Vec<Duration>,
    cpu: Duration,
}

/// A write and a read of a dirty block, as a guest sends them as soon as its disk is offered.
fn first_requests(wreck: &Wreck, export: &Export) -> [GuestRequest; 2] {
    let Export { disk, generation, .. } = *export;
    let offset = wreck.dirty_blocks[disk.0 as usize - 1].0 * SECTOR_BYTES;
    // Destage starts at the other end of the disk, and keeps its locks there.
    let last_block = (DISK_BLOCKS - 1) * BLOCK_BYTES;
    let write = GuestOp::Write { offset: last_block, data: vec![1; BLOCK_BYTES as usize].into() };
    [(2 * disk.0, write), (2 * disk.0 + 1, GuestOp::Read { offset, len: BLOCK_BYTES })]
        .map(|(id, op)| GuestRequest { id: GuestId(id), disk, generation, op })
}

/// Carries out a request on a volume that has these sectors, by offset, and zeros elsewhere.
fn at_array(sectors: &mut BTreeMap<u64, Vec<u8>>, request: ArrayOp) -> Bytes {
    const SECTOR: usize = SECTOR_BYTES as usize;
    match request {
        ArrayOp::Write { offset, data, .. } => {
            sectors.extend((offset..).step_by(SECTOR).zip(data.chunks(SECTOR).map(Vec::from)));
            Bytes::new()
        }
        ArrayOp::Read { offset, len } => {
            let sector = |at| sectors.get(&at).cloned().unwrap_or_else(|| vec![0; SECTOR]);
            (offset..offset + len).step_by(SECTOR).flat_map(sector).collect()
        }
        _ => Bytes::new(),
    }
}

/// What the shards' threads share.
struct Run {
    wreck: Wreck,
    config: HostConfig,
    began: Instant,
    /// How often a shard has woken the others.
    wakes: AtomicU64,
    unanswered: AtomicU64,
}

fn run_shard(shard: Shard, run: &Run) -> Times {
    let Run { wreck, began, .. } = run;
    let bytes_per_second = FLASH_BYTES_PER_SECOND / shard.count() as f64;
    let now = || Time(began.elapsed().as_nanos() as u64);
    let mut host = Host::new(run.config.clone(), shard, now());
    host.handle(now(), Event::Joined(ClusterId(1)));
    let (mut times, mut reads) = (Times::default(), VecDeque::new());
    let (mut flash_busy_until, mut wakes, mut volumes) = (Time(0), 0, BTreeMap::new());
    while run.unanswered.load(SeqCst) > 0 {
        let time = now();
        assert!(time - Time(0) < GIVE_UP_AFTER, "some request has no answer");
        if wakes < run.wakes.load(SeqCst) {
            wakes += 1;
            host.handle(time, Event::ShardsChanged);
        }
        host.work(time);
        while let Some(action) = host.next_action() {
            let mut tell = |event| host.handle(time, event);
            match action {
                Action::Flash { op, request: FlashOp::Read { offset, len }, .. } => {
                    let transfer = Duration::from_secs_f64(len as f64 / bytes_per_second);
                    flash_busy_until = flash_busy_until.max(time) + transfer;
                    reads.push_back((flash_busy_until + FLASH_LATENCY, op, offset, len));
                }
                Action::Flash { op, .. } => tell(Event::FlashDone { op, result: Ok(Bytes::new()) }),
                // A disk that has loaded begins to destage. An array that took that at once would
                // keep the shard busy.
                Action::Array { request: ArrayOp::Write { durable: false, .. }, .. } => {}
                Action::Compute { op, work } => {
                    work.run();
                    tell(Event::Computed { op });
                }
                Action::Array { op, volume, request, .. } => {
                    let sectors = volumes.entry(volume.uri.clone()).or_default();
                    tell(Event::ArrayDone { op, result: Ok(at_array(sectors, request)) });
                }
                Action::Registry { op, request } => {
                    times.flash_read.get_or_insert(began.elapsed());
                    tell(Event::RegistryDone { op, reply: wreck.registry(request) });
                }
                Action::Watch(disk) => tell(Event::Entry(wreck.stored(disk))),
                Action::Export(export) => {
                    first_requests(wreck, &export).map(Event::Guest).into_iter().for_each(tell);
                }
                Action::Answer { id, result } => {
                    result.expect("the request succeeds");
                    let is_write = id.0.is_multiple_of(2);
                    if is_write { &mut times.writes } else { &mut times.reads }
                        .push(began.elapsed());
                    run.unanswered.fetch_sub(1, SeqCst);
                }
                Action::WakeShards => drop(run.wakes.fetch_add(1, SeqCst)),
                _ => {}
            }
        }
        while let Some((_, op, offset, len)) = reads.pop_front_if(|it| it.0 <= time) {
            host.handle(time, Event::FlashDone { op, result: Ok(wreck.read(offset, len)) });
        }
    }
    Times { cpu: cpu_time(), ..times }
}

fn restart(shards: usize) {
    let host: HostId = "h1".parse().expect("that is a name");
    let before = Identity { host, incarnation: Incarnation(1), flash: FlashId(1) };
    let identity = Identity { incarnation: Incarnation(2), ..before };
    let wreck = Wreck::new(before);
    // There is no data to scrub.
    let tuning = Tuning { scrub_bytes_per_second: 0, ..Tuning::default() };
    let config = HostConfig { identity, geometry: wreck.geometry, flash_failure: None, tuning };
    let (wakes, unanswered) = (0.into(), (2 * DISKS).into());
    let run = &Run { wreck, config, began: Instant::now(), wakes, unanswered };

    let all: Vec<Times> = std::thread::scope(|scope| {
        let start = |shard| scope.spawn(move || run_shard(shard, run));
        let threads: Vec<_> = Shard::split(shards).into_iter().map(start).collect();
        threads.into_iter().map(|it| it.join().expect("it ran")).collect()
    });
    let spread = |of: fn(&Times) -> &Vec<Duration>| {
        let mut times: Vec<_> = all.iter().flat_map(of).collect();
        times.sort();
        format!(
            "{:.2?} at the median disk, {:.2?} at the last",
            times[times.len() / 2],
            times[times.len() - 1]
        )
    };
    let segments = run.wreck.segments.len();
    println!(
        "a restart with {DIRTY_BLOCKS} dirty records, in {segments} segments, on {shards} shard(s)"
    );
    println!(
        "  flash read after: {:.2?}",
        all.iter().filter_map(|it| it.flash_read).max().unwrap_or_default()
    );
    println!("  first write after: {}", spread(|it| &it.writes));
    println!("  first read after: {}", spread(|it| &it.reads));
    println!(
        "  CPU time of the busiest shard: {:.2?}",
        all.iter().map(|it| it.cpu).max().unwrap_or_default()
    );
}
