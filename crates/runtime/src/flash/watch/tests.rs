use std::fs;

use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::{DiskId, Epoch, Sector, Seq};

use super::*;
use crate::flash::FlashError;
use crate::flash::tests::Scratch;

fn record() -> Bytes {
    let meta = RecordMeta::new(Seq(0), Kind::Zero, Sector(0)..Sector(8), 512);
    Record::new(Header { disk: DiskId(1), epoch: Epoch(1), committed: Seq(0), meta }, &[]).bytes()
}

struct Rig {
    scratch: Scratch,
    watch: Watch,
    access: Access<'static>,
}

impl Rig {
    fn new() -> Self {
        Self::on(Scratch::new())
    }

    fn on(scratch: Scratch) -> Self {
        let medium = scratch.open().unwrap();
        let watch = Watch::new(&medium, &scratch.settings.path).unwrap();
        Self { access: Access::queued(&Drive::new(medium).unwrap()).unwrap(), watch, scratch }
    }

    /// Takes one turn, in which the reads that start at `bad` fail.
    fn look(&mut self, bad: &[u64]) -> Option<bool> {
        let mut run = |request: FlashOp| match request {
            FlashOp::Read { offset, .. } if bad.contains(&offset) => None,
            request => self.access.run(request).ok(),
        };
        let verdict = self.watch.look(&mut run);
        if verdict == Some(false) {
            self.watch.mark_if_erased(&mut run);
        }
        verdict
    }

    fn fill_copy(&self, copy: usize, byte: u8) {
        self.scratch.overwrite(self.watch.offsets[copy], &[byte; COPY_BYTES as usize]);
    }

    /// Whether the next start finds the same flash.
    fn restart(self) -> Result<bool, FlashError> {
        drop(self.access);
        Ok(self.scratch.open()?.superblock == self.watch.superblock)
    }
}

#[test]
fn flash_that_is_erased_from_one_end_to_the_other_comes_back_as_new_flash() {
    for first in [0, 1] {
        let mut rig = Rig::new();
        rig.fill_copy(first, 0);
        assert_eq!(rig.look(&[]), Some(true));
        rig.fill_copy(1 - first, 0);
        rig.scratch.overwrite(SEGMENTS_OFFSET, &record());
        assert_eq!([rig.look(&[]), rig.look(&[])], [Some(false); 2]);
        assert!(!rig.restart().unwrap());
    }
}

#[test]
fn flash_stops_counting_exactly_when_a_start_would_take_its_id_away() {
    let size = Rig::new().watch.superblock.size_bytes;
    for (length, counts) in [(17 << 10, true), (size / 2, false)] {
        for (offset, byte) in [(0, 0), (0, 7), (size - length, 0), (size - length, 7)] {
            let mut rig = Rig::new();
            rig.scratch.overwrite(offset, &vec![byte; length as usize]);
            assert_eq!(rig.look(&[]), Some(counts));
            match rig.restart() {
                Err(FlashError::TakenOver { .. }) => assert!(!counts && byte != 0),
                other => assert!(other.unwrap() == counts && (counts || byte == 0)),
            }
        }
    }
    let mut rig = Rig::new();
    rig.scratch.file().set_len(size / 2).unwrap();
    assert_eq!(rig.look(&[]), Some(false));
}

#[test]
fn flash_that_is_erased_in_its_middle_stops_counting_and_gets_one_new_id() {
    let Superblock { geometry, .. } = Rig::new().watch.superblock;
    let length = 9 * geometry.segment_bytes;
    for (offset, byte) in [(0, 0), (1 << 20, 7), (3_000_320, 0), (geometry.bytes() - length, 7)] {
        let mut rig = Rig::new();
        assert!((0..20).all(|_| rig.look(&[]) == Some(true)));
        rig.scratch.overwrite(SEGMENTS_OFFSET + offset, &vec![byte; length as usize]);
        assert!((0..20).any(|_| rig.look(&[]) == Some(false)));
        assert!((0..20).all(|_| rig.look(&[]) == Some(false)));
        drop(rig.access);
        if byte != 0 {
            assert!(matches!(rig.scratch.open(), Err(FlashError::TakenOver { .. })));
            rig.scratch.overwrite(SEGMENTS_OFFSET + offset, &vec![0; length as usize]);
        }
        let [first, second] = [(); 2].map(|()| rig.scratch.open().unwrap().superblock);
        assert!(first.flash != rig.watch.superblock.flash && second == first);
    }
}

#[test]
fn segments_that_have_lost_both_ends_here_and_there_are_no_erasure() {
    let mut rig = Rig::new();
    let geometry = rig.watch.superblock.geometry;
    for segment in (0..u64::from(geometry.segments)).filter(|it| it % 4 != 0) {
        let start = SEGMENTS_OFFSET + segment * geometry.segment_bytes;
        rig.scratch.overwrite(start, &vec![0; geometry.segment_bytes as usize]);
    }
    assert!((0..20).all(|_| rig.look(&[SEGMENTS_OFFSET]) == Some(true)));
    assert!(rig.restart().unwrap());
}

#[test]
fn guards_that_are_damaged_or_unreadable_cost_nothing() {
    let mut rig = Rig::new();
    let guards = rig.watch.superblock.guard_offsets();
    guards.iter().for_each(|guard| rig.scratch.overwrite(*guard, b"rot"));
    assert_eq!([rig.look(&[]), rig.look(&guards)], [Some(true); 2]);
    assert!(rig.restart().unwrap());
}

#[test]
fn flash_that_was_written_after_all_of_it_was_erased_comes_back_as_new_flash() {
    let mut rig = Rig::new();
    rig.scratch.overwrite(0, &vec![0; rig.watch.superblock.size_bytes as usize]);
    rig.scratch.overwrite(SEGMENTS_OFFSET, &record());
    assert_eq!([rig.look(&[]), rig.look(&[])], [Some(false); 2]);
    assert!(!rig.restart().unwrap());
}

#[test]
fn a_device_that_reads_as_zeros_for_a_moment_keeps_its_id() {
    let mut rig = Rig::new();
    let mut run = |request| match request {
        FlashOp::Read { len, .. } => Some(vec![0; len as usize].into()),
        request => rig.access.run(request).ok(),
    };
    assert_eq!(rig.watch.look(&mut run), Some(false));
    rig.watch.mark_if_erased(&mut run);
    assert_eq!(rig.look(&[]), Some(true));
    assert!(rig.restart().unwrap());
}

#[test]
fn flash_that_somebody_else_has_written_to_is_left_alone() {
    let mut rig = Rig::new();
    rig.fill_copy(0, 7);
    rig.fill_copy(1, 0);
    assert_eq!(rig.look(&[]), Some(false));
    assert!(matches!(rig.restart(), Err(FlashError::Foreign)));
}

#[test]
fn unreadable_superblocks_count_as_gone_only_while_the_device_reads_elsewhere() {
    let mut rig = Rig::new();
    let [first, last] = rig.watch.offsets;
    assert_eq!(rig.look(&[first]), Some(true));
    assert_eq!(rig.look(&[first, last]), Some(false));
    assert_eq!(rig.look(&[first, last, SEGMENTS_OFFSET / 2]), None);
    assert_eq!(rig.look(&[last]), Some(true));
    assert!(rig.restart().unwrap());
}

#[test]
fn a_file_counts_only_while_it_is_at_its_path() {
    let mut rig = Rig::new();
    let path = rig.scratch.settings.path.clone();
    let aside = path.with_extension("aside");
    fs::rename(&path, &aside).unwrap();
    assert_eq!(rig.look(&[]), Some(false));
    fs::copy(&aside, &path).unwrap();
    assert_eq!(rig.look(&[]), Some(false));
    fs::rename(&aside, &path).unwrap();
    assert_eq!(rig.look(&[]), Some(true));
}

impl Rig {
    /// The version in each copy, or `None` where there is no superblock.
    fn versions(&self) -> [Option<u8>; 2] {
        let contents = fs::read(&self.scratch.settings.path).unwrap();
        let version =
            |offset| contents[offset as usize..].strip_prefix(b"TANDEMFL").map(|it| it[0]);
        self.watch.offsets.map(version)
    }

    /// Carries out a request, of whose writes only the first `writes` work.
    fn ask(&mut self, request: Request, mut writes: usize) {
        self.watch.carry_out(request, &mut |request| {
            if !matches!(request, FlashOp::Read { .. }) {
                writes = writes.checked_sub(1)?;
            }
            self.access.run(request).ok()
        });
    }
}

#[test]
fn flash_keeps_its_id_and_its_new_format_whenever_the_power_fails_during_the_raise() {
    for (writes, versions) in [(0, [5, 5]), (1, [6, 5]), (2, [6, 6])] {
        let mut rig = Rig::new();
        let before = rig.watch.superblock;
        rig.ask(Request::RaiseFormat(4), writes);
        assert_eq!(rig.versions(), versions.map(Some));
        drop(rig.access);
        let format = if writes == 0 { 3 } else { 4 };
        assert_eq!(rig.scratch.open().unwrap().superblock, Superblock { format, ..before });
    }
}

#[test]
fn flash_does_not_count_until_a_superblock_has_taken_the_new_format() {
    let mut rig = Rig::new();
    rig.ask(Request::RaiseFormat(4), 0);
    let mut reads_only =
        |request| matches!(request, FlashOp::Read { .. }).then(|| rig.access.run(request).ok())?;
    assert_eq!(rig.watch.look(&mut reads_only), Some(false));
    assert_eq!(rig.look(&[]), Some(true));
    assert_eq!(rig.versions(), [Some(6); 2]);
}

#[test]
fn a_raise_does_not_put_back_a_superblock_that_was_erased() {
    let mut rig = Rig::new();
    rig.fill_copy(0, 0);
    rig.ask(Request::RaiseFormat(4), 2);
    assert_eq!((rig.versions(), rig.look(&[])), ([None, Some(6)], Some(true)));
}

#[test]
fn the_format_falls_only_when_it_is_forgotten() {
    let mut rig = Rig::new();
    [4, 3].into_iter().for_each(|format| rig.ask(Request::RaiseFormat(format), 2));
    assert_eq!(rig.versions(), [Some(6); 2]);
    rig.ask(Request::LowerFormat(3), 2);
    assert_eq!(rig.versions(), [Some(5); 2]);
}

#[test]
fn flash_with_a_new_id_is_not_fully_marked_until_its_host_says_so() {
    let scratch = Scratch::new();
    scratch.open().unwrap();
    scratch.overwrite(1 << 20, &vec![0; 2 << 20]);
    let mut rig = Rig::on(scratch);
    let before = rig.watch.superblock;
    assert!(!before.is_fully_marked);
    rig.ask(Request::NoteFullyMarked, 1);
    assert_eq!(rig.look(&[]), Some(true));
    drop(rig.access);
    assert_eq!(
        rig.scratch.open().unwrap().superblock,
        Superblock { is_fully_marked: true, ..before }
    );
}
