use std::ops::{Deref, DerefMut};

use tandem_log::DriveId;

use super::*;
use crate::ledger::cursor::Cursor;
use crate::recovery::tests::attached_entry;
use crate::{DriveConfig, FlashOp, Floor, Revision};

const FLASH: FlashId = FlashId(7);
const GEOMETRY: Geometry = Geometry::new(512, 1 << 16, 0);

/// A table, and its only copy.
struct OneDrive(Table, Cursor);

impl OneDrive {
    fn load(flash: FlashId, region: &[u8]) -> Self {
        Self::on_physical_sectors(512, flash, region)
    }

    fn on_physical_sectors(physical_bytes: u64, flash: FlashId, region: &[u8]) -> Self {
        let geometry = Geometry { least_ledger_bytes: region.len() as u64, ..GEOMETRY };
        let drive = DriveConfig { id: DriveId(flash.0), geometry, is_marked: true, physical_bytes };
        let (mut table, ledger) =
            (Table::new(flash, geometry), DriveLedger::read(flash, drive, region, 0));
        table.merge(&ledger);
        table.number_past(ledger.serial);
        Self(table, Cursor::after(&ledger))
    }

    fn begin_write(&mut self) -> FlashOp {
        self.1.begin(&self.0.begin_write(None)).expect("the limit on records leaves room").frame
    }

    fn finish_write(&mut self, succeeded: bool) {
        self.0.finish_write(self.1.finish(succeeded).is_some());
    }
}

impl Deref for OneDrive {
    type Target = Table;
    fn deref(&self) -> &Table {
        &self.0
    }
}

impl DerefMut for OneDrive {
    fn deref_mut(&mut self) -> &mut Table {
        &mut self.0
    }
}

fn blank() -> Vec<u8> {
    vec![0; GEOMETRY.ledger().end as usize]
}

fn record(disk: u64, revision: u64) -> Arc<LedgerRecord> {
    let mut entry = attached_entry();
    entry.spec.id = DiskId(disk);
    Arc::new(LedgerRecord { revision: Revision(revision), entry, owned: Epoch(0), doubt: None })
}

fn next_write(table: &mut OneDrive) -> (usize, Bytes) {
    let FlashOp::Write { offset, data } = table.begin_write() else { panic!("not a write") };
    (offset as usize, data)
}

fn write(table: &mut OneDrive, region: &mut [u8]) {
    let (offset, data) = next_write(table);
    region[offset..][..data.len()].copy_from_slice(&data);
    table.finish_write(true);
}

fn revision_on_flash(region: &[u8], disk: u64) -> Option<u64> {
    Some(OneDrive::load(FLASH, region).durable(DiskId(disk))?.revision.0)
}

#[test]
fn a_frame_with_the_last_serial_number_stops_no_host() {
    let frame = Frame { cluster: None, serial: u64::MAX, is_snapshot: true, records: vec![] };
    let (mut region, bytes) = (blank(), frame.encode(FLASH, 512));
    region[..bytes.len()].copy_from_slice(&bytes);
    let mut table = OneDrive::load(FLASH, &region);
    table.put(record(1, 2), |_| true).unwrap();
    write(&mut table, &mut region);
    assert_eq!(revision_on_flash(&region, 1), Some(2));
}

#[test]
fn no_write_shares_a_physical_sector_with_a_frame_that_a_start_needs() {
    let mut region = blank();
    let mut table = OneDrive::on_physical_sectors(4096, FLASH, &region);
    for revision in 1..100 {
        table.put(record(revision % 3, revision), |_| true).unwrap();
        let ((offset, data), mut torn) = (next_write(&mut table), region.clone());
        torn[offset / 4096 * 4096..(offset + data.len()).next_multiple_of(4096)].fill(7);
        let last = Some(revision - 1).filter(|it| *it > 0);
        assert_eq!(revision_on_flash(&torn, (revision - 1) % 3), last);
        region[offset..][..data.len()].copy_from_slice(&data);
        table.finish_write(true);
    }
}

#[test]
fn no_torn_write_and_no_restart_loses_a_durable_record() {
    let (mut rng, mut region) = (fastrand::Rng::with_seed(1), blank());
    let mut table = OneDrive::load(FLASH, &region);
    let mut durable = BTreeMap::new();
    for revision in 1..1500 {
        let disk = rng.u64(..5);
        table.put(record(disk, revision), |_| true).unwrap();
        if rng.u32(..64) > 0 {
            write(&mut table, &mut region);
            durable.insert(disk, revision);
            continue;
        }
        let (offset, data) = next_write(&mut table);
        for (sector, new) in region[offset..].chunks_mut(512).zip(data.chunks(512)) {
            if rng.bool() { sector.copy_from_slice(new) } else { rng.fill(sector) }
        }
        table.finish_write(false);
        if rng.bool() {
            table = OneDrive::load(FLASH, &region);
        }
        for (disk, revision) in &durable {
            assert!(revision_on_flash(&region, *disk) >= Some(*revision));
        }
    }
}

#[test]
fn a_counter_never_falls_and_outlasts_new_records_and_a_restart() {
    let mut region = blank();
    let mut table = OneDrive::load(FLASH, &region);
    let [low, high] = [2, 3].map(|epoch| Stamp::first_of(Epoch(epoch)));
    assert_eq!(table.raise_counter(DiskId(1), high), None);
    table.put(record(1, 1), |_| true).unwrap();
    write(&mut table, &mut region);

    let serial = table.raise_counter(DiskId(1), high).unwrap();
    assert_eq!(table.raise_counter(DiskId(1), low), Some(serial));
    assert!(table.needs_write() && !table.has_written(serial));
    table.put(record(1, 2), |_| true).unwrap();
    write(&mut table, &mut region);
    assert!(table.has_written(serial));
    assert_eq!(OneDrive::load(FLASH, &region).counter(DiskId(1)), Some(high));
    assert_eq!(revision_on_flash(&region, 1), Some(2));
}

#[test]
fn no_single_bad_sector_loses_a_record() {
    let mut region = blank();
    let mut table = OneDrive::load(FLASH, &region);
    for (disk, revision) in [(1, 1), (2, 2), (1, 3)] {
        table.put(record(disk, revision), |_| true).unwrap();
        write(&mut table, &mut region);
    }
    for sector in 0..32 {
        let mut damaged = region.clone();
        damaged[sector * 512 + 20] ^= 1;
        assert_eq!([1, 2].map(|disk| revision_on_flash(&damaged, disk)), [Some(3), Some(2)]);
    }
}

/// Returns how many tries failed.
fn write_around(bad: usize, table: &mut OneDrive, region: &mut [u8]) -> u32 {
    for failures in 0..4 {
        let (offset, data) = next_write(table);
        let fails = (offset..offset + data.len()).contains(&bad);
        let landed = if fails { bad - offset } else { data.len() };
        region[offset..][..landed].copy_from_slice(&data[..landed]);
        table.finish_write(!fails);
        if !fails {
            return failures;
        }
    }
    panic!("byte {bad} stops the ledger");
}

#[test]
fn no_unwritable_sector_stops_a_ledger_however_full_it_is() {
    for disks in [1, u64::MAX] {
        for bad in (0..blank().len()).step_by(blank().len() / 16) {
            let mut region = blank();
            let mut table = OneDrive::load(FLASH, &region);
            let _ = (0..disks).try_for_each(|disk| table.put(record(disk, 1), |_| true));
            // The first record then grows until it has all the room that is left.
            for revision in 2..80 {
                let mut grown = (*record(0, revision)).clone();
                grown.entry.spec.name = "d".repeat(disks.min(64) as usize * revision as usize);
                if table.put(Arc::new(grown), |_| true).is_ok() {
                    write_around(bad, &mut table, &mut region);
                    assert_eq!(revision_on_flash(&region, 0), Some(revision));
                }
            }
        }
    }
}

#[test]
fn a_place_for_snapshots_that_has_failed_is_not_tried_again() {
    let mut region = blank();
    let mut table = OneDrive::load(FLASH, &region);
    let failures = (1..500).map(|revision| {
        table.put(record(0, revision), |_| true).unwrap();
        write_around(0, &mut table, &mut region)
    });
    assert_eq!(failures.sum::<u32>(), 1);
}

#[test]
fn a_ledger_remembers_the_clusters_that_it_has_left() {
    let mut region = blank();
    for (joined, left) in [(1, &[][..]), (2, &[1]), (2, &[1]), (3, &[2, 1]), (1, &[3, 2])] {
        let mut table = OneDrive::load(FLASH, &region);
        table.set_cluster(ClusterId(joined));
        write(&mut table, &mut region);
        let table = OneDrive::load(FLASH, &region);
        assert_eq!(Vec::from_iter(table.former_clusters().iter().map(|it| it.0)), left);
    }
}

#[test]
fn a_ledger_names_its_last_authority_until_it_joins_another_cluster() {
    let mut region = blank();
    let steps = [(1, Some(7), Some(7)), (1, None, Some(7)), (1, Some(8), Some(8)), (2, None, None)];
    for (joined, told, named) in steps {
        let mut table = OneDrive::load(FLASH, &region);
        table.set_cluster(ClusterId(joined));
        write(&mut table, &mut region);
        if let Some(authority) = told {
            table.set_authority(Authority(authority));
            write(&mut table, &mut region);
        }
        assert_eq!(OneDrive::load(FLASH, &region).authority(), named.map(Authority));
    }
}

#[test]
fn a_ledger_from_before_formatting_is_ignored() {
    let mut region = blank();
    let mut table = OneDrive::load(FlashId(8), &region);
    table.set_cluster(ClusterId(1));
    table.put(record(1, 1), |_| true).unwrap();
    write(&mut table, &mut region);
    assert_eq!(OneDrive::load(FlashId(8), &region).cluster(), Some(ClusterId(1)));
    assert_eq!(OneDrive::load(FLASH, &region).cluster(), None);
    assert_eq!(revision_on_flash(&region, 1), None);
}

#[test]
fn a_full_ledger_evicts_detached_disks_last_and_disks_in_use_never() {
    let mut region = blank();
    let mut table = OneDrive::load(FLASH, &region);
    let entry = Entry { attachment: None, ..record(0, 1).entry.clone() };
    table.put(Arc::new(LedgerRecord { entry, ..(*record(0, 1)).clone() }), |_| true).unwrap();
    let refused = (1..).find(|disk| table.put(record(*disk, 1), |_| true).is_err()).unwrap();
    assert_eq!(table.put(record(1, 1000), |_| true), Ok(()), "a disk that is here can change");

    table.put(record(refused, 1), |disk| ![0, 2].contains(&disk.0)).unwrap();
    write(&mut table, &mut region);
    let kept = [0, 1, 2, refused].map(|disk| revision_on_flash(&region, disk));
    assert_eq!(kept, [Some(1), Some(1000), None, Some(1)]);
}

#[test]
fn a_ledger_that_is_full_of_tombstones_seldom_writes_a_snapshot() {
    let mut region = blank();
    let mut table = OneDrive::load(FLASH, &region);
    let mut snapshots = 0;
    for disk in 0..1000 {
        let entry = record(disk, 1).entry.tombstone();
        table
            .put(Arc::new(LedgerRecord { entry, ..(*record(disk, 1)).clone() }), |_| false)
            .unwrap();
        snapshots += u32::from(table.needs_snapshot);
        write(&mut table, &mut region);
    }
    assert!(table.rows.len() < 100 && snapshots < 500, "{snapshots} for {}", table.rows.len());
}

#[test]
fn a_recoverys_era_and_doubts_outlast_a_restart_and_entries_from_before_it() {
    let mut region = blank();
    let mut table = OneDrive::load(FLASH, &region);
    table.put(record(1, 1), |_| true).unwrap();
    let floor = Floor { era: Era(3), epoch: Epoch(3072), ..Floor::default() };
    let doubt = Doubt { reasons: Vec::new(), unheard: Vec::new(), found_in: Era(0), floor };
    let serial = table.record_recovery(Era(3), &[(DiskId(1), doubt.clone())], |_| true);
    assert!(!table.has_written(serial));
    write(&mut table, &mut region);
    assert!(table.has_written(serial));

    let mut table = OneDrive::load(FLASH, &region);
    table.put(record(1, 2), |_| true).unwrap();
    let kept = |table: &Table| table.latest(DiskId(1)).unwrap().doubt.clone();
    assert_eq!((table.frozen_until(), kept(&table)), (Era(3), Some(doubt.into())));
    let entry = Entry { era: Era(3), epoch: Epoch(3073), ..record(1, 1).entry.clone() };
    table.put(Arc::new(LedgerRecord { entry, ..(*record(1, 1)).clone() }), |_| true).unwrap();
    assert_eq!(kept(&table), None);
}

#[test]
fn a_large_ledger_outgrows_the_small_one_and_no_torn_write_loses_a_record() {
    let (small, mut region) = (blank().len(), blank().repeat(4));
    let (mut table, mut disks) = (OneDrive::load(FLASH, &region), 0);
    while table.put(record(disks, 1), |_| true).is_ok() {
        write(&mut table, &mut region);
        // These updates run across the middle of the small ledger, once it has been outgrown.
        for revision in 2..2 + disks % 20 {
            table.put(record(disks, revision), |_| true).unwrap();
            write(&mut table, &mut region);
        }
        table = OneDrive::load(FLASH, &region);
        let (offset, data) = next_write(&mut table);
        region[offset..][..data.len()].fill(1);
        table = OneDrive::load(FLASH, &region);
        disks += 1;
        let revision = |disk| table.durable(DiskId(disk)).map(|it| it.revision.0);
        assert!((0..disks).all(|disk| revision(disk) == Some(1 + disk % 20)));
    }
    assert!(region[small..].iter().any(|byte| *byte != 0));
    assert!(disks > 60, "{disks}");
}
