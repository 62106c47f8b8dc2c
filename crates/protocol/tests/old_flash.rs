//! A host whose ledger has a disk that the registry lacks, with a driver that keeps flash in memory.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::segment::Summary;
use tandem_log::{ClusterId, DiskId, DriveId, Epoch, FlashId, Geometry, Sector, Seq, checksum};
use tandem_protocol::recovery::HostLedger;
use tandem_protocol::*;

const DISK: DiskId = DiskId(1);
const FLASH_BYTES: u64 = 32 << 20;

fn identity() -> Identity {
    let host = "h1".parse().expect("that is a name");
    Identity { host, incarnation: Incarnation(1), flash: FlashId(1) }
}

fn geometry() -> Geometry {
    Geometry::for_size(FLASH_BYTES, 512)
}

/// Runs a host for a second in `cluster`, whose registry has `entry` or nothing. Returns the era of
/// the evidence with which it asked for a halt, if it did.
fn run(flash: &mut [u8], cluster: ClusterId, entry: Option<Entry>) -> Option<Era> {
    run_and_watch_reads(flash, cluster, entry, |_| {})
}

fn run_and_watch_reads(
    flash: &mut [u8],
    cluster: ClusterId,
    entry: Option<Entry>,
    mut on_read: impl FnMut(Range<u64>),
) -> Option<Era> {
    let (identity, geometry, tuning) = (identity(), geometry(), Tuning::default());
    let config = HostConfig {
        identity,
        geometry,
        drives: vec![DriveConfig {
            id: DriveId(1),
            geometry,
            is_marked: false,
            physical_bytes: 512,
        }],
        initiator: String::new(),
        memory_bytes: 512 << 30,
        tuning,
    };
    let mut host = Host::new(config, Shard::only(), Time(0));
    let stored = Stored { disk: DISK, revision: Revision(1), entry };
    let (mut events, mut halt) = (VecDeque::from([Event::Joined(cluster)]), None);
    for step in 0..100_000 {
        let now = Time(0) + Duration::from_micros(10 * step);
        events.drain(..).for_each(|event| host.handle(now, event));
        host.work(now);
        while let Some(action) = host.next_action() {
            events.push_back(match action {
                Action::Flash { op, request: FlashOp::Read { offset, len }, .. } => {
                    on_read(offset..offset + len);
                    let bytes = flash[offset as usize..][..len as usize].to_vec();
                    Event::FlashDone { op, result: Ok(bytes.into()) }
                }
                Action::Flash { op, request: FlashOp::Write { offset, data }, .. } => {
                    flash[offset as usize..][..data.len()].copy_from_slice(&data);
                    Event::FlashDone { op, result: Ok(Default::default()) }
                }
                Action::Watch(_) => Event::Entry(stored.clone().into()),
                Action::Registry { op, request: RegistryOp::Scan(_) } => {
                    let found = stored.entry.is_some().then(|| stored.clone());
                    Event::RegistryDone { op, reply: RegistryReply::Found(Vec::from_iter(found)) }
                }
                Action::Registry { op, request } => {
                    if let RegistryOp::Halt { evidence_of, .. } = request {
                        halt = Some(evidence_of);
                    }
                    Event::RegistryDone { op, reply: RegistryReply::Current(stored.clone().into()) }
                }
                _ => continue,
            });
        }
    }
    halt
}

/// Flash that has held a disk of cluster 1, in era 3.
fn used_flash() -> Vec<u8> {
    let mut entry = Entry::new(DiskSpec::new(
        DISK,
        "d1".into(),
        1 << 30,
        Volume { uri: "d1".into(), identity: None, journal_bytes: 64 << 20 },
    ));
    entry.era = Era(3);
    entry.holders.push(Holder { host: identity().host, flash: identity().flash });
    let mut flash = vec![0; FLASH_BYTES as usize];
    assert_eq!(run(&mut flash, ClusterId(1), Some(entry)), None);
    flash
}

#[test]
fn a_host_that_asks_for_a_halt_says_from_which_era_its_evidence_is() {
    assert_eq!(run(&mut used_flash(), ClusterId(1), None), Some(Era(3)));
}

/// The daemon joins whichever cluster etcd holds if it cannot read the ledger as it starts.
#[test]
fn a_ledger_that_turns_out_to_be_another_clusters_halts_nothing_and_stays_as_it_is() {
    let mut flash = used_flash();
    assert_eq!(run(&mut flash, ClusterId(2), None), None);
    let region = &flash[geometry().ledger().start as usize..geometry().ledger().end as usize];
    let drive = DriveConfig {
        id: DriveId(identity().flash.0),
        geometry: geometry(),
        is_marked: false,
        physical_bytes: 512,
    };
    let drive = DriveLedger::read(identity().flash, drive, region, 0);
    let ledger = HostLedger::from_drives(identity(), geometry(), &[drive]);
    assert_eq!(ledger.bound_to(), Some(ClusterId(1)));
}

/// Whether a start reads the middle of a segment whose summary takes two sectors, and lacks the magic in the
/// first. The builds with wire version 5 wrote such summaries, and records without a digest.
fn reads_through_unmarked_segment(has_digests: bool) -> bool {
    const DIGEST: Range<usize> = 100..108;
    let (mut flash, mut summary) = (vec![0; FLASH_BYTES as usize], Summary::new(DISK));
    for n in 0..100 {
        let meta = RecordMeta::new(Seq(2 * n), Kind::Data, Sector(n)..Sector(n + 1), 512);
        let header = Header { disk: DISK, epoch: Epoch(1), committed: Seq(0), meta };
        summary.push(&header, n * 1024);
        let record = &mut flash[n as usize * 1024..][..1024];
        record.copy_from_slice(&Record::new(header, &[7; 512]).bytes());
        if !has_digests {
            record[DIGEST].fill(0);
            let sum = checksum(&record[8..512]);
            record[4..8].copy_from_slice(&sum.to_le_bytes());
        }
    }
    let mut bytes = summary.encode(&geometry()).to_vec();
    bytes.copy_within(4..1024 - 32, 0);
    let sum = checksum(&bytes[..1020]);
    bytes[1020..].copy_from_slice(&sum.to_le_bytes());
    flash[geometry().segment_bytes as usize - 1024..][..1024].copy_from_slice(&bytes);

    let mut is_read = false;
    run_and_watch_reads(&mut flash, ClusterId(1), None, |it| is_read |= it.contains(&50_000));
    is_read
}

#[test]
fn a_start_takes_an_earlier_builds_summary_but_only_for_that_builds_records() {
    assert!(!reads_through_unmarked_segment(false));
    assert!(reads_through_unmarked_segment(true));
}
