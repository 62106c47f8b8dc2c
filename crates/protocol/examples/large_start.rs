//! Times a start on 30 TB of made-up flash, of which 13% is dirty in 4 KiB records.
//!
//! The first start finds no skip map, and writes one. The others use it. The drives answer at once, so
//! this measures the protocol's own work, and counts the reads that real drives would have to serve.
//!
//!     cargo run --release -p tandem-protocol --example large_start

#![allow(clippy::unwrap_used, clippy::print_stdout)]

use std::collections::HashMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{LazyLock, Mutex};
use std::time::{Duration, Instant};

use bytes::Bytes;
use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::segment::{Summary, UNUSED_MARK};
use tandem_log::{DiskId, DriveId, Epoch, FlashId, Geometry, Sector, Seq, checksum};
use tandem_protocol::*;

const DRIVES: u64 = 8;
const SHARDS: usize = 3;
const DISKS: u64 = 500;
const RECORDS: u64 = 908;
static GEOMETRY: LazyLock<Geometry> = LazyLock::new(|| Geometry::for_size(3_750_000_000_000, 512));

fn header(disk: u64, seq: u64, kind: Kind) -> Header {
    let meta = RecordMeta::new(Seq(seq), kind, Sector(0)..Sector(8), 512);
    Header { disk: DiskId(disk), epoch: Epoch(1), committed: Seq(0), meta }
}

#[derive(Default)]
struct Flash {
    /// The last 8 KiB of a full segment.
    tail: Vec<u8>,
    /// The sectors of the ledgers and the maps.
    written: Mutex<HashMap<(u8, u64), Vec<u8>>>,
}

impl Flash {
    fn new() -> Self {
        let mut summary = Summary::new(DiskId(0));
        (0..RECORDS).for_each(|it| summary.push(&header(0, 9 * it, Kind::Data), it * 4608));
        let summary = summary.encode(&GEOMETRY);
        Self { tail: [&[0; 8192][summary.len()..], &summary].concat(), ..Self::default() }
    }

    fn read_segment(&self, drive: u8, offset: u64) -> Bytes {
        let number = offset / GEOMETRY.segment_bytes * DRIVES + u64::from(drive);
        let mut rng = fastrand::Rng::with_seed(number);
        // Segments are reused in no order, so a log is scattered over them.
        let (disk, seq) = (rng.u64(..DISKS), u64::from(rng.u32(..)) * 9 * RECORDS);
        if rng.u32(..100) >= 13 {
            return Bytes::from_static(&UNUSED_MARK);
        } else if offset.is_multiple_of(GEOMETRY.segment_bytes) {
            return Record::new(header(disk, seq, Kind::Zero), &[]).bytes();
        }
        let (mut tail, start) =
            (self.tail.clone(), 8192 - GEOMETRY.summary_bytes(1, RECORDS as usize) as usize);
        tail[start + 4..][..8].copy_from_slice(&seq.to_le_bytes());
        tail[8160..8168].copy_from_slice(&disk.to_le_bytes());
        let sum = checksum(&tail[start..8188]);
        tail[8188..].copy_from_slice(&sum.to_le_bytes());
        tail.into()
    }

    fn run(&self, DriveIndex(drive): DriveIndex, request: &FlashOp) -> Bytes {
        if request.extent().start < GEOMETRY.bytes() {
            return self.read_segment(drive, request.extent().start);
        }
        let (mut written, sectors) = (self.written.lock().unwrap(), request.extent().step_by(512));
        let data = request.buffers().concat();
        written.extend(sectors.clone().map(|at| (drive, at)).zip(data.chunks(512).map(Vec::from)));
        let sector = |at| written.get(&(drive, at)).map_or(&[0; 512][..], Vec::as_slice);
        Vec::from_iter(sectors.map(sector)).concat().into()
    }
}

/// Runs until a second after it has read the flash. Returns when that was, and its reads until then.
fn run_shard(
    config: HostConfig,
    shard: Shard,
    flash: &Flash,
    wakes: &AtomicU64,
) -> (Duration, u64) {
    let (began, mut host) = (Instant::now(), Host::new(config, shard, Time(0)));
    let (mut reads, mut woken, mut result) = (0, 0, None);
    host.handle(Time(0), Event::Format(SECOND_FORMAT));
    loop {
        let now = Time(0) + began.elapsed();
        if let Some(result) = result.filter(|(at, _)| now > Time(1_000_000_000) + *at) {
            return result;
        }
        if std::mem::replace(&mut woken, wakes.load(Relaxed)) != woken {
            host.handle(now, Event::ShardsChanged);
        }
        host.work(now);
        while let Some(action) = host.next_action() {
            match action {
                Action::Flash { op, drive, request, .. } => {
                    reads += u64::from(request.buffers().is_empty());
                    host.handle(
                        now,
                        Event::FlashDone { op, result: Ok(flash.run(drive, &request)) },
                    );
                }
                Action::WakeShards => drop(wakes.fetch_add(1, Relaxed)),
                Action::Registry { request: RegistryOp::Scan(_), .. } => {
                    result.get_or_insert((began.elapsed(), reads));
                }
                _ => {}
            }
        }
    }
}

fn main() {
    let (flash, wakes, geometry) = (&Flash::new(), &AtomicU64::new(0), *GEOMETRY);
    let drives = (1..=DRIVES).map(|id| DriveConfig { id: DriveId(id), geometry, is_marked: true });
    let identity =
        Identity { host: "h1".parse().unwrap(), incarnation: Incarnation(1), flash: FlashId(1) };
    let tuning = Tuning { scrub_bytes_per_second: 0, skip_map: true, ..Tuning::default() };
    let config = HostConfig {
        memory_bytes: 512 << 30,
        identity,
        initiator: String::new(),
        geometry,
        drives: drives.collect(),
        tuning,
    };
    for name in ["without a map", "with a map", "with a map", "with a map"] {
        let shards = Shard::split(SHARDS);
        let blank = |drive: &DriveConfig| DriveLedger::read(identity.flash, *drive, &[0; 1024], 0);
        shards[0].give_ledgers(config.drives.iter().map(blank).collect());
        let (times, reads): (Vec<_>, Vec<_>) = std::thread::scope(|scope| {
            let spawn = |shard| scope.spawn(|| run_shard(config.clone(), shard, flash, wakes));
            Vec::from_iter(shards.into_iter().map(spawn))
                .into_iter()
                .map(|it| it.join().unwrap())
                .unzip()
        });
        println!(
            "{name}: {:.2?}, {} reads",
            times.iter().max().unwrap(),
            reads.iter().sum::<u64>()
        );
    }
}
