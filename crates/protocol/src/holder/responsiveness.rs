//! Whether reads should go round this host's flash.
//!
//! This is no verdict of failure: slow flash still counts as a copy. A wrong guess costs only some reads
//! from peers. It rests on the probe that each heartbeat makes, so no guest's read has to be timed.
//! A probe seldom meets a sector that is slow to fail, so each heartbeat also notes the records whose reads are late.

use std::cell::{Cell, RefCell};
use std::collections::BTreeSet;
use std::time::Duration;

use tandem_log::index::Piece;
use tandem_log::{DiskId, Seq};

use super::drive_view::DriveSet;
use crate::task::Signal;
use crate::{DriveIndex, MAX_DRIVES};

/// A surge delays some probes, and slow flash delays all of them.
const SLOW_PROBES_TO_GO_ROUND: u32 = 3;
const SLOW_PROBES_TO_REPORT: u32 = 10;

/// Reads go round all of the drives while any one of them is slow.
#[derive(Default)]
pub struct Responsiveness {
    /// For each drive, how many probes in a row have been slow, and the time of the quickest of those.
    slow_probes: [Cell<(u32, Duration)>; MAX_DRIVES],
    /// The drives whose last probe is still out, after a whole heartbeat.
    stalled: Cell<DriveSet>,
    /// The stalled drives, and those with several slow probes in a row.
    slow: Cell<DriveSet>,
    /// Only the reads of these go round, or one bad sector would send all hits to the array.
    late_records: RefCell<BTreeSet<(DiskId, Seq)>>,
    worsened: Signal,
}

fn set(drives: &Cell<DriveSet>, drive: DriveIndex, is_in: bool) {
    let mut changed = drives.get();
    changed.set(drive, is_in);
    drives.set(changed);
}

impl Responsiveness {
    pub(super) fn probe_is_late(&self, drive: DriveIndex) {
        set(&self.stalled, drive, true);
        set(&self.slow, drive, true);
        self.worsened.notify();
    }

    pub(super) fn probe_took(&self, drive: DriveIndex, took: Duration, limit: Duration) {
        let slow_probes = &self.slow_probes[usize::from(drive.0)];
        slow_probes.update(|(count, quickest)| match count {
            _ if took < limit => (0, took),
            0 => (1, took),
            _ => (count.saturating_add(1), quickest.min(took)),
        });
        set(&self.stalled, drive, false);
        set(&self.slow, drive, slow_probes.get().0 >= SLOW_PROBES_TO_GO_ROUND);
        if self.is_slow() {
            self.worsened.notify();
        }
    }

    pub(super) fn set_late_records(&self, records: BTreeSet<(DiskId, Seq)>) {
        self.late_records.replace(records);
        if self.has_late_records() {
            self.worsened.notify();
        }
    }

    pub(super) fn has_late_records(&self) -> bool {
        !self.late_records.borrow().is_empty()
    }

    /// Whether a read that begins now may have to go round.
    pub fn is_in_doubt(&self) -> bool {
        self.is_slow() || self.has_late_records()
    }

    /// Waits until a read of the record of one of these pieces is late.
    pub fn late_with(&self, disk: DiskId, pieces: &[Piece]) -> impl Future<Output = ()> {
        let is_late =
            move |it: &Piece| self.late_records.borrow().contains(&(disk, it.version.seq()));
        self.worsened.until(move || self.has_late_records() && pieces.iter().any(is_late))
    }

    /// A drive that is out of use is no reason to go round the others.
    pub(super) fn forget(&self, drive: DriveIndex) {
        self.probe_took(drive, Duration::ZERO, Duration::MAX);
    }

    pub(super) fn slow_drives(&self) -> DriveSet {
        self.slow.get()
    }

    pub fn is_slow(&self) -> bool {
        !self.slow.get().is_empty()
    }

    pub fn slowed(&self) -> impl Future<Output = ()> {
        self.worsened.until(|| self.is_slow())
    }

    pub fn stalled(&self) -> impl Future<Output = ()> {
        self.worsened.until(|| !self.stalled.get().is_empty())
    }

    /// The least that a read of the slowest drive takes, once it has been slow for long enough to
    /// tell the operator.
    pub fn lasting_delay(&self) -> Option<Duration> {
        let lasting =
            self.slow_probes.iter().map(Cell::get).filter(|it| it.0 >= SLOW_PROBES_TO_REPORT);
        lasting.map(|(_, quickest)| quickest).max()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_takes_three_slow_probes_in_a_row_or_one_that_does_not_return() {
        let (flash, ms) = (Responsiveness::default(), Duration::from_millis);
        let verdicts = [9, 9, 0, 9, 9, 9, 0].map(|took| {
            flash.probe_took(DriveIndex(1), ms(took), ms(1));
            flash.is_slow()
        });
        assert_eq!(verdicts, [false, false, false, false, false, true, false]);
        flash.probe_is_late(DriveIndex(1));
        assert!(flash.is_slow());
    }
}
