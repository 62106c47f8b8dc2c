use std::sync::Arc;

use tandem_log::{ClusterId, DiskId, Epoch, FlashId, Geometry};

use super::*;
use crate::recovery::tests::attached_entry;
use crate::{DriveConfig, LedgerRecord, Revision, Stamp};

const FLASH: FlashId = FlashId(0);
const GEOMETRY: Geometry = Geometry::new(4096, 1 << 16, 0);

/// Each drive's ledger, by its id. The first has founded the set.
#[derive(Clone)]
struct Shelf([Vec<u8>; 3]);

struct Run<'a> {
    shelf: &'a mut Shelf,
    table: Table,
    copies: Copies,
}

impl Shelf {
    fn blank() -> Self {
        Self([(); 3].map(|()| vec![0; GEOMETRY.ledger_bytes() as usize]))
    }

    fn pair() -> Self {
        let mut shelf = Self::blank();
        shelf.start(&[0]).add(1, &[0]);
        shelf
    }

    fn read(&self, drive: u64) -> DriveLedger {
        let config = DriveConfig {
            id: DriveId(drive),
            geometry: GEOMETRY,
            is_marked: true,
            physical_bytes: 512,
        };
        DriveLedger::read(FLASH, config, &self.0[drive as usize], 0)
    }

    fn start(&mut self, present: &[u64]) -> Run<'_> {
        let (mut table, mut copies) = (Table::new(FLASH, GEOMETRY), Copies::default());
        copies.take_in(&mut table, &Vec::from_iter(present.iter().map(|it| self.read(*it))));
        table.set_cluster(ClusterId(1));
        Run { shelf: self, table, copies }
    }
}

impl Run<'_> {
    /// Writes a frame, which only the `working` drives take. Returns whether it is durable.
    fn write(&mut self, working: &[u64]) -> bool {
        for (id, Writes { frame: request, .. }) in
            self.copies.begin_write(&mut self.table, |_| true)
        {
            if working.contains(&id.0) {
                let data = &request.buffers()[0];
                let region = &mut self.shelf.0[id.0 as usize];
                region[request.extent().start as usize..][..data.len()].copy_from_slice(data);
            }
            self.copies.finish_write(id, working.contains(&id.0));
        }
        let is_durable = self.copies.ending_with(self.table.serial()).next().is_some();
        self.table.finish_write(is_durable);
        is_durable
    }

    fn add(&mut self, drive: u64, working: &[u64]) {
        let ledger = self.shelf.read(drive);
        self.copies.list(&mut self.table, &ledger);
        if self.write(working) {
            self.copies.start_writing(&ledger);
            self.write(&[working, &[drive]].concat());
        }
    }

    fn put(&mut self, disk: u64, revision: u64, epoch: u64) {
        let mut entry = attached_entry();
        (entry.spec.id, entry.epoch) = (DiskId(disk), Epoch(entry.epoch.0 + epoch));
        let record =
            LedgerRecord { revision: Revision(revision), entry, owned: Epoch(1), doubt: None };
        self.table.put(Arc::new(record), |_| false).unwrap();
    }

    fn revision(&self, disk: u64) -> Option<u64> {
        Some(self.table.latest(DiskId(disk))?.revision.0)
    }
}

fn subsets(of: &[u64]) -> impl Iterator<Item = Vec<u64>> {
    let subset =
        |bits: u32| (0..of.len()).filter(|at| bits >> at & 1 == 1).map(|at| of[at]).collect();
    (1..1 << of.len()).map(subset)
}

/// Tries every next run: any drives are present, any of those take writes, and any may be added.
/// `used` are the drives that some run could have put records on. Returns how many runs were whole.
fn explore(shelf: &Shelf, used: &BTreeSet<u64>, runs: u32) -> u32 {
    let mut whole = 0;
    for present in subsets(&[0, 1, 2]).filter(|_| runs > 0) {
        for (working, added) in subsets(&present).flat_map(|it| [0, 1, 2].map(|n| (it.clone(), n)))
        {
            let mut shelf = shelf.clone();
            let mut run = shelf.start(&present);
            let is_new = run.copies.roster().get(DriveId(added)).is_none();
            let has_read = |run: &Run<'_>, drive: &u64| run.copies.has_read(DriveId(*drive));
            if !working.iter().all(|it| has_read(&run, it)) || (added > 0 && !is_new) {
                continue;
            }
            if run.copies.has_read_all() {
                assert!(used.iter().all(|it| has_read(&run, it)), "{present:?} pass for {used:?}");
                whole += 1;
            } else {
                assert!(present.len() < 3, "a drive that only missed frames is taken for old");
            }
            if added > 0 {
                run.add(added, &working)
            } else {
                assert!(run.write(&working))
            }
            let used = (0..3).filter(|it| has_read(&run, it)).chain(used.clone()).collect();
            whole += explore(&shelf, &used, runs - 1);
        }
    }
    whole
}

#[test]
fn a_host_that_has_read_all_of_its_roster_has_read_every_drive_that_was_ever_used() {
    assert!(explore(&Shelf::blank(), &[0].into(), 3) > 100);
}

#[test]
fn two_runs_with_one_drive_each_leave_the_newest_record_and_counter_of_every_disk() {
    let (mut shelf, counter) = (Shelf::pair(), Stamp::first_of(Epoch(3)));
    let mut run = shelf.start(&[0]);
    run.put(1, 10, 0);
    run.put(2, 10, 0);
    run.table.raise_counter(DiskId(2), counter);
    run.write(&[0]);
    let mut run = shelf.start(&[1]);
    run.put(2, 20, 0);
    run.write(&[1]);

    let run = shelf.start(&[0, 1]);
    assert_eq!([1, 2].map(|disk| run.revision(disk)), [Some(10), Some(20)]);
    assert!(run.copies.has_read_all() && run.table.counter(DiskId(2)) == Some(counter));
}

#[test]
fn a_merge_keeps_the_record_that_shows_the_registry_to_have_gone_back() {
    let mut shelf = Shelf::pair();
    for (drive, revision, epoch) in [(0, 10, 5), (1, 20, 0)] {
        let mut run = shelf.start(&[drive]);
        run.put(1, revision, epoch);
        run.write(&[drive]);
    }
    assert_eq!(shelf.start(&[0, 1]).revision(1), Some(10));
}

#[test]
fn a_drive_that_has_missed_frames_brings_back_no_dropped_record_and_then_catches_up() {
    let mut shelf = Shelf::pair();
    let mut run = shelf.start(&[0, 1]);
    run.put(0, 1, 0);
    run.write(&[0, 1]);
    (1..100).for_each(|disk| run.put(disk, 1, 0));
    run.write(&[0]);
    assert_eq!(run.revision(0), None, "it was evicted");
    assert_eq!(run.shelf.clone().start(&[0, 1]).revision(0), None);

    run.write(&[0, 1]);
    let alone = shelf.start(&[1]);
    assert_eq!([0, 99].map(|disk| alone.revision(disk)), [None, Some(1)]);
}

#[test]
fn a_drive_is_not_old_for_lacking_only_the_frames_that_its_bad_sectors_may_hold() {
    let mut shelf = Shelf::pair();
    let (before, drive) = (shelf.0[1].clone(), shelf.read(1).drive);
    let mut run = shelf.start(&[0, 1]);
    let mut standings = |frames, bad_sectors: [usize; 2]| {
        assert!((0..frames).all(|_| run.write(&[0, 1])));
        bad_sectors
            .map(|bad| run.copies.roster().standing(&DriveLedger::read(FLASH, drive, &before, bad)))
    };
    assert_eq!(standings(4, [7, 8]), [Standing::Old, Standing::Member]);
    assert_eq!(standings(5, [8, 1000]), [Standing::Old; 2]);
}

#[test]
fn an_older_copy_of_a_drive_stays_unread() {
    for drive in [0, 1] {
        let mut shelf = Shelf::pair();
        let old = shelf.0[drive].clone();
        let mut run = shelf.start(&[0, 1]);
        assert!(run.write(&[0, 1]) && run.write(&[0, 1]));
        shelf.0[drive] = old;
        let read = [0, 1].map(|it| shelf.start(&[0, 1]).copies.has_read(DriveId(it)));
        assert_eq!(read, [drive == 1, drive == 0]);
    }
}

#[test]
fn without_one_of_its_drives_a_host_does_not_vouch_for_its_last_watermarks() {
    let mut shelf = Shelf::pair();
    let mut run = shelf.start(&[0, 1]);
    run.put(1, 10, 0);
    run.write(&[0, 1]);
    let mut owned = |present| shelf.start(present).table.latest(DiskId(1)).unwrap().owned;
    assert_eq!([owned(&[0, 1]), owned(&[1])], [Epoch(1), Epoch(0)]);
}
