use std::fs::{self, File};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;

use mio::{Events, Poll, Token};
use rustix::thread::{CpuSet, Pid, gettid, sched_getaffinity};
use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::{DiskId, Epoch, Sector, Seq};
use tempfile::TempDir;

use super::deadline::Progress;
use super::device::{
    Access, Drive, FailedSyncs, Inline, MemoryFile, Ring, Syncs, Threads, bypass_cache,
};
use super::purpose::Purpose;
use super::*;
use crate::FlashSettings;
use crate::doorbell::Doorbell;
use crate::pacing::scheduler::pin_to;

pub const SIZE: u64 = 8 << 20;

/// Settings for flash that is an empty file.
pub struct Scratch {
    pub settings: FlashSettings,
    _dir: TempDir,
}

impl Scratch {
    pub fn new() -> Self {
        let dir = TempDir::new().unwrap();
        let (path, latency) = (dir.path().join("flash"), Duration::ZERO);
        File::create(&path).unwrap();
        let settings = FlashSettings {
            path,
            size_bytes: Some(SIZE),
            sector_bytes: 512,
            may_be_in_memory: true,
            latency,
            stand_in: None,
        };
        Self { settings, _dir: dir }
    }

    pub fn open(&self) -> Result<Medium, FlashError> {
        let open = |purpose| {
            Medium::open("h1".parse().unwrap(), &self.settings, purpose, &Progress::UNWATCHED)
        };
        match open(Purpose::Keep) {
            Err(FlashError::Blank | FlashError::Damaged) => open(Purpose::Found),
            kept => kept,
        }
    }

    pub fn file(&self) -> File {
        File::options().write(true).open(&self.settings.path).unwrap()
    }

    pub fn overwrite(&self, offset: u64, bytes: &[u8]) {
        self.file().write_all_at(bytes, offset).unwrap();
    }
}

#[test]
fn a_file_that_is_formatted_is_closed_to_other_users() {
    let scratch = Scratch::new();
    scratch.file().set_permissions(fs::Permissions::from_mode(0o644)).unwrap();
    assert_eq!(
        scratch.open().unwrap().file.metadata().unwrap().permissions().mode() & 0o777,
        0o600
    );
}

#[test]
fn empty_and_zeroed_flash_is_formatted_anew_and_then_kept() {
    let scratch = Scratch::new();
    let mut seen = vec![scratch.open().unwrap().superblock.flash];
    for contents in [vec![], vec![0; SIZE as usize]] {
        assert_eq!(scratch.open().unwrap().superblock.flash, *seen.last().unwrap());
        fs::write(&scratch.settings.path, contents).unwrap();
        let flash = scratch.open().unwrap().superblock.flash;
        assert!(!seen.contains(&flash));
        seen.push(flash);
    }
}

#[test]
fn formatting_leaves_nothing_in_the_segments() {
    let scratch = Scratch::new();
    let mut contents = vec![0; SIZE as usize];
    contents[2 << 20..6 << 20].fill(7);
    fs::write(&scratch.settings.path, contents).unwrap();
    let bytes = scratch.open().unwrap().superblock.geometry.bytes() as usize;
    let contents = fs::read(&scratch.settings.path).unwrap();
    assert!(tandem_log::segment::is_blank(&contents[SEGMENTS_OFFSET as usize..][..bytes]));
}

#[test]
fn flash_from_before_the_marks_and_the_guards_keeps_its_id_unless_it_looks_erased_from_one_end() {
    for is_damaged in [false, true] {
        let scratch = Scratch::new();
        let old = Superblock { has_marks: false, ..scratch.open().unwrap().superblock };
        let meta = RecordMeta::new(Seq(0), Kind::Zero, Sector(0)..Sector(8), 512);
        let header = Header { disk: DiskId(1), epoch: Epoch(1), committed: Seq(0), meta };
        let (record, place) = (Record::new(header, &[]).bytes(), SEGMENTS_OFFSET + (1 << 20));
        scratch.overwrite(0, &vec![0; SIZE as usize]);
        scratch.overwrite(place, &record);
        scratch.overwrite(SIZE - 4096, &old.block());
        // Without this copy, all that lies before the record may have been erased.
        if !is_damaged {
            scratch.overwrite(0, &old.block());
        }
        let [first, second] = [(); 2].map(|()| scratch.open().unwrap().superblock);
        assert_eq!((first == old, second), (!is_damaged, first));
        assert!(fs::read(&scratch.settings.path).unwrap()[place as usize..].starts_with(&record));
    }
}

#[test]
fn either_superblock_is_enough_and_restores_the_other() {
    let scratch = Scratch::new();
    let superblock = scratch.open().unwrap().superblock;
    for offset in [0, SIZE - 4096, 0] {
        scratch.overwrite(offset + 20, b"rot");
        assert_eq!(scratch.open().unwrap().superblock, superblock);
    }
}

#[test]
fn a_superblock_that_cannot_be_mended_is_an_error_only_if_the_other_is_gone_too() {
    for offsets in [[0, SIZE - 4096], [SIZE - 4096, 0]] {
        let scratch = Scratch::new();
        let superblock = scratch.open().unwrap().superblock;
        let read_only = File::open(&scratch.settings.path).unwrap();
        let is_usable = offsets.map(|offset| {
            scratch.overwrite(offset + 20, b"rot");
            superblock.write_copies(&Access::blocking(&read_only)).is_ok()
        });
        assert_eq!(is_usable, [true, false]);
    }
}

#[test]
fn a_file_that_loses_both_superblocks_keeps_its_segments_under_a_new_identity() {
    let scratch = Scratch::new();
    let Medium { file, superblock: before, .. } = scratch.open().unwrap();
    let labelled = format::was_flash(&file);
    drop(file);
    for offset in [20, SEGMENTS_OFFSET, SIZE - 4096 + 20] {
        scratch.overwrite(offset, b"rot");
    }
    assert!(matches!(scratch.open(), Err(FlashError::Foreign)), "nothing in it is ours");
    let meta = RecordMeta::new(Seq(0), Kind::Zero, Sector(0)..Sector(8), 512);
    let header = Header { disk: DiskId(1), epoch: Epoch(1), committed: Seq(0), meta };
    let second_segment = SEGMENTS_OFFSET + before.geometry.segment_bytes;
    scratch.overwrite(second_segment, &Record::new(header, &[]).bytes());
    if !labelled {
        // This file system takes no labels, so the file could be anybody's.
        return assert!(matches!(scratch.open(), Err(FlashError::Foreign)));
    }
    let after = scratch.open().unwrap().superblock;
    assert_ne!(after.flash, before.flash);
    assert_eq!(after.geometry, before.geometry);
    let contents = fs::read(&scratch.settings.path).unwrap();
    assert!(contents[SEGMENTS_OFFSET as usize..].starts_with(b"rot"));
}

#[test]
fn a_file_of_release_0_2_that_has_lost_both_superblocks_is_refused_and_left_alone() {
    let scratch = Scratch::new();
    let labelled = format::was_flash(&scratch.open().unwrap().file);
    let record = |seq, kind, data: &[u8]| {
        let meta = RecordMeta::new(Seq(seq), kind, Sector(0)..Sector(8), 512);
        let header = Header { disk: DiskId(1), epoch: Epoch(1), committed: Seq(0), meta };
        let mut bytes = Record::new(header, data).bytes().to_vec();
        // Release 0.2 had no block checksums, and its one checksum covered the data.
        bytes[56..512].fill(0);
        let sum = tandem_log::checksum(&bytes[8..]);
        bytes[4..8].copy_from_slice(&sum.to_le_bytes());
        bytes
    };
    let records = [record(0, Kind::Zero, &[]), record(1, Kind::Data, &[7; 4096])];
    scratch.overwrite(SEGMENTS_OFFSET, &records.concat());
    [20, SIZE - 4096 + 20].into_iter().for_each(|offset| scratch.overwrite(offset, b"rot"));
    let before = fs::read(&scratch.settings.path).unwrap();
    match scratch.open() {
        Err(FlashError::WithoutLedger) => {}
        Err(FlashError::Foreign) if !labelled => {}
        other => panic!("{:?}", other.map(|medium| medium.superblock)),
    }
    assert!(fs::read(&scratch.settings.path).unwrap() == before);
}

#[test]
fn a_file_that_was_cut_short_gets_its_size_back_under_a_new_identity() {
    let scratch = Scratch::new();
    let superblock = scratch.open().unwrap().superblock;
    scratch.file().set_len(SIZE / 2).unwrap();
    let medium = scratch.open().unwrap();
    assert_ne!(medium.superblock.flash, superblock.flash);
    let superblock = Superblock {
        flash: medium.superblock.flash,
        drive: medium.superblock.drive,
        is_fully_marked: false,
        ..superblock
    };
    assert_eq!(
        Superblock::read_copies(&Access::blocking(&medium.file)).unwrap(),
        [Some(superblock); 2]
    );
    assert_eq!(medium.file.metadata().unwrap().len(), SIZE);
    drop(medium);
    scratch.file().set_len(SEGMENTS_OFFSET).unwrap();
    assert_ne!(scratch.open().unwrap().superblock.flash, superblock.flash);
}

#[test]
fn foreign_data_is_refused_and_left_alone() {
    let scratch = Scratch::new();
    for at in [0, 1080, SIZE as usize - 1] {
        let mut contents = vec![0; SIZE as usize];
        contents[at] = 1;
        fs::write(&scratch.settings.path, &contents).unwrap();
        assert!(matches!(scratch.open(), Err(FlashError::Foreign)));
        assert!(fs::read(&scratch.settings.path).unwrap() == contents);
    }
}

#[test]
fn flash_of_another_host_or_sector_size_is_refused() {
    let mut scratch = Scratch::new();
    scratch.open().unwrap();
    let result = Medium::open(
        "h2".parse().unwrap(),
        &scratch.settings,
        Purpose::Found,
        &Progress::UNWATCHED,
    );
    assert!(matches!(result, Err(FlashError::OtherHost(host)) if host.as_str() == "h1"));
    scratch.settings.sector_bytes = 4096;
    assert!(matches!(scratch.open(), Err(FlashError::OtherSectorSize(512))));
}

#[test]
fn two_daemons_cannot_open_one_flash() {
    let scratch = Scratch::new();
    let first = scratch.open().unwrap();
    assert!(matches!(scratch.open(), Err(FlashError::InUse)));
    drop(first);
    scratch.open().unwrap();
}

#[test]
fn a_device_that_is_absent_is_never_created_as_a_file() {
    let mut scratch = Scratch::new();
    let absent = PathBuf::from(format!("/dev/tandem-test-{}", fastrand::u64(..)));
    fs::remove_file(&scratch.settings.path).unwrap();
    std::os::unix::fs::symlink(&absent, &scratch.settings.path).unwrap();
    for path in [scratch.settings.path.clone(), absent.clone(), absent.join("by-id/drive")] {
        scratch.settings.path = path;
        open::make_file_if_missing(&scratch.settings.path).unwrap();
        let result = scratch.open();
        let created = fs::remove_file(&absent).or_else(|_| fs::remove_dir_all(&absent)).is_ok();
        assert!(matches!(result, Err(FlashError::Absent)) && !created);
    }
}

#[test]
fn only_a_failed_device_or_a_full_file_system_lets_a_daemon_start_without_it() {
    let io = |code| FlashError::Io(std::io::Error::from_raw_os_error(code));
    let failures = [FlashError::Absent, FlashError::Hung(Duration::ZERO), io(libc::EIO)];
    assert!(failures.iter().all(FlashError::is_device_failure));
    let error = std::io::Error::from_raw_os_error(libc::ENOSPC);
    let full = [FlashError::NoRoom { size_bytes: 1, error }, io(libc::EDQUOT)];
    assert!(full.iter().all(FlashError::is_device_failure));
    let mistakes = [FlashError::InUse, FlashError::Foreign, io(libc::EACCES), io(libc::EROFS)];
    assert!(!mistakes.iter().any(FlashError::is_device_failure));
}

/// A block device with sectors of 4,096 bytes, over a scratch file.
struct LoopDevice(PathBuf);

impl LoopDevice {
    /// Points `scratch` at a new device over its file.
    fn over(scratch: &mut Scratch) -> Option<Self> {
        let mut losetup = Command::new("losetup");
        losetup.args(["--find", "--show", "--sector-size", "4096"]).arg(&scratch.settings.path);
        let Some(made) = losetup.output().ok().filter(|it| it.status.success()) else {
            skip("root and a free loop device");
            return None;
        };
        scratch.settings.path = String::from_utf8(made.stdout).unwrap().trim().into();
        Some(Self(scratch.settings.path.clone()))
    }
}

impl Drop for LoopDevice {
    fn drop(&mut self) {
        Command::new("losetup").arg("--detach").arg(&self.0).status().unwrap();
    }
}

#[test]
fn a_4kn_device_is_left_blank_until_the_sector_size_fits_it() {
    let mut scratch = Scratch::new();
    fs::write(&scratch.settings.path, vec![0; SIZE as usize]).unwrap();
    let Some(device) = LoopDevice::over(&mut scratch) else { return };
    assert!(matches!(scratch.open(), Err(FlashError::SectorsTooLarge(4096))));
    assert!(is_blank(&Access::blocking(&File::open(&device.0).unwrap())).unwrap());
    scratch.settings.sector_bytes = 4096;
    scratch.open().unwrap();
}

#[test]
fn a_read_only_path_is_a_failed_device_only_if_it_has_been_flash() {
    for is_formatted in [false, true] {
        let scratch = Scratch::new();
        let path = &scratch.settings.path;
        fs::write(path, "").unwrap();
        if is_formatted {
            scratch.open().unwrap();
        }
        let mount = Command::new("mount").args(["-o", "bind,ro"]).args([path, path]).output();
        if !mount.is_ok_and(|it| it.status.success()) {
            return skip("root");
        }
        let error = scratch.open().err();
        Command::new("umount").arg("--lazy").arg(path).status().unwrap();
        assert_eq!(error.unwrap().is_device_failure(), is_formatted);
    }
}

#[test]
fn writes_to_a_block_device_sync_themselves_although_it_needs_flushes() {
    let mut scratch = Scratch::new();
    fs::write(&scratch.settings.path, vec![0; SIZE as usize]).unwrap();
    let Some(_device) = LoopDevice::over(&mut scratch) else { return };
    scratch.settings.sector_bytes = 4096;
    let drive = Drive::new(scratch.open().unwrap()).unwrap();
    assert!(matches!(drive, Drive::File { syncs: Syncs::Own, .. }));
}

#[test]
fn a_4kn_device_with_a_format_of_small_sectors_is_formatted_again_unless_it_holds_records() {
    for holds_a_record in [false, true] {
        let mut scratch = Scratch::new();
        let old = scratch.open().unwrap().superblock;
        if holds_a_record {
            let meta = RecordMeta::new(Seq(0), Kind::Zero, Sector(0)..Sector(8), 512);
            let header = Header { disk: DiskId(1), epoch: Epoch(1), committed: Seq(0), meta };
            scratch.overwrite(SEGMENTS_OFFSET, &Record::new(header, &[]).bytes());
        }
        let Some(device) = LoopDevice::over(&mut scratch) else { return };
        scratch.settings.sector_bytes = 4096;
        let opened = scratch.open().map(|medium| medium.superblock);
        let copies =
            Superblock::read_copies(&Access::blocking(&File::open(&device.0).unwrap())).unwrap();
        if holds_a_record {
            assert!(matches!(opened, Err(FlashError::CopiedToLargerSectors)));
            assert_eq!(copies, [Some(old); 2]);
        } else {
            let new = opened.unwrap();
            assert!(new.geometry.sector_bytes == 4096 && new.flash != old.flash);
            assert_eq!(copies, [Some(new); 2]);
        }
    }
}

/// Runs `test` with flash that is a file in a file system of its own. `mount` gets the directory.
fn in_file_system(mount: &str, test: impl FnOnce(&mut Scratch) + std::panic::UnwindSafe) {
    let dir = TempDir::new().unwrap();
    let run = |script| Command::new("sh").args(["-c", script]).arg(dir.path()).status().unwrap();
    if !run(mount).success() {
        return skip("root, to mount a file system");
    }
    let path = dir.path().join("flash");
    File::create(&path).unwrap();
    let result = std::panic::catch_unwind(|| {
        let mut scratch = Scratch::new();
        scratch.settings.path = path;
        test(&mut scratch);
    });
    assert!(run("umount -l $0").success() && result.is_ok());
}

#[test]
fn a_ram_disk_is_refused_outside_a_trial() {
    assert!(open::is_ram_disk(rustix::fs::makedev(1, 0)));
    let Ok(number) = fs::read_to_string("/sys/class/zram-control/hot_add") else {
        return skip("root and zram");
    };
    let (name, mut scratch) = (format!("zram{}", number.trim()), Scratch::new());
    fs::write(format!("/sys/block/{name}/disksize"), SIZE.to_string()).unwrap();
    (scratch.settings.path, scratch.settings.may_be_in_memory) =
        (format!("/dev/{name}").into(), false);
    let refusal = scratch.open().err();
    fs::write("/sys/class/zram-control/hot_remove", number).ok();
    assert!(matches!(refusal, Some(FlashError::InMemory)), "{refusal:?}");
}

#[test]
fn a_file_without_direct_io_is_refused() {
    in_file_system("mount -t ramfs none $0", |scratch| {
        assert!(matches!(Drive::new(scratch.open().unwrap()), Err(FlashError::NoDirectIo(512))));
    });
}

#[test]
fn a_file_system_that_only_pretends_to_have_direct_io_is_refused_before_anything_is_written() {
    for (mkfs, options) in [("mkfs.ext4 -q", "data=journal"), ("mkfs.btrfs -q", "nodatacow")] {
        let image = Scratch::new();
        File::create(&image.settings.path).unwrap().set_len(128 << 20).unwrap();
        let mount =
            format!("{mkfs} {0:?} && mount -o loop,{options} {0:?} $0", image.settings.path);
        in_file_system(&mount, |scratch| {
            let examined = examine_flash("h1".parse().unwrap(), &scratch.settings);
            assert!(matches!(examined, Err(FlashError::NoDirectIo(512))), "{options}");
            assert!(matches!(scratch.open(), Err(FlashError::NoDirectIo(512))), "{options}");
            assert_eq!(fs::metadata(&scratch.settings.path).unwrap().len(), 0);
            // An older kernel's `statx` would not have shown it.
            assert_eq!(device::journals_data(&scratch.file()), options == "data=journal");
        });
    }
}

#[test]
fn a_file_with_shared_blocks_is_used_if_its_sectors_are_whole_blocks() {
    let image = Scratch::new();
    File::create(&image.settings.path).unwrap().set_len(320 << 20).unwrap();
    let mount = format!("mkfs.xfs -q {0:?} && mount -o loop {0:?} $0", image.settings.path);
    in_file_system(&mount, |scratch| {
        scratch.settings.sector_bytes = 4096;
        let before = scratch.open().unwrap().superblock;
        let copy = File::create(scratch.settings.path.with_extension("copy")).unwrap();
        rustix::fs::ioctl_ficlone(copy, File::open(&scratch.settings.path).unwrap()).unwrap();
        assert_eq!(scratch.open().unwrap().superblock, before);
    });
}

#[test]
fn a_file_whose_blocks_a_copy_has_shared_is_left_out_until_the_copy_is_gone() {
    let image = Scratch::new();
    File::create(&image.settings.path).unwrap().set_len(320 << 20).unwrap();
    in_file_system(
        &format!("mkfs.xfs -q {0:?} && mount -o loop {0:?} $0", image.settings.path),
        |scratch| {
            let (before, path) = (scratch.open().unwrap().superblock, &scratch.settings.path);
            let mut copy = Command::new("cp");
            assert!(
                copy.arg("--reflink")
                    .args([path, &path.with_extension("copy")])
                    .status()
                    .unwrap()
                    .success()
            );
            if !device::has_shared_blocks(&scratch.file(), 512) {
                return skip("Linux 6.14");
            }
            let refusal = scratch.open().err().unwrap();
            assert!(matches!(refusal, FlashError::SharedBlocks) && refusal.is_device_failure());
            // XFS would free a deleted file's blocks a moment later.
            File::create(path.with_extension("copy")).unwrap();
            assert_eq!(scratch.open().unwrap().superblock, before);
            let contents = fs::read(path).unwrap();
            fs::remove_file(path).and_then(|()| fs::write(path, contents)).unwrap();
            assert_eq!(scratch.open().unwrap().superblock, before);
        },
    );
}

#[test]
fn a_rotten_inode_and_a_drive_that_has_shrunk_are_failures_and_not_mistakes() {
    assert!(FlashError::from(std::io::Error::from_raw_os_error(libc::EBADMSG)).is_device_failure());
    let mut scratch = Scratch::new();
    scratch.settings.sector_bytes = 4096;
    scratch.open().unwrap().file.set_len(SIZE / 2).unwrap();
    let Some(_device) = LoopDevice::over(&mut scratch) else { return };
    assert!(scratch.open().is_err_and(|it| it.is_device_failure()));
}

#[test]
fn a_file_on_a_4kn_device_is_left_blank_until_the_sector_size_fits_it() {
    let mut under = Scratch::new();
    fs::write(&under.settings.path, vec![0; 4 * SIZE as usize]).unwrap();
    let Some(device) = LoopDevice::over(&mut under) else { return };
    in_file_system(&format!("mkfs.ext4 -q {0:?} && mount {0:?} $0", device.0), |scratch| {
        assert!(matches!(scratch.open(), Err(FlashError::SectorsTooLarge(4096))));
        scratch.settings.sector_bytes = 4096;
        assert!(Drive::new(scratch.open().unwrap()).is_ok());
    });
}

#[test]
fn a_superblock_that_cannot_be_read_is_an_error_and_not_a_missing_one() {
    let scratch = Scratch::new();
    scratch.open().unwrap();
    let write_only = scratch.file();
    assert!(matches!(
        Superblock::read_copies(&Access::blocking(&write_only)),
        Err(FlashError::Io(_))
    ));
}

/// Flash with just enough of a loop to drive it.
struct Rig {
    flash: Flash,
    poll: Poll,
    bell: Arc<Doorbell>,
    scratch: Scratch,
}

impl Rig {
    /// One for each kind of device that this kernel allows.
    fn each(latency: Duration) -> impl Iterator<Item = Self> {
        ["inline", "threads", "ring", "shared"].into_iter().filter_map(move |kind| {
            let (scratch, poll) = (Scratch::new(), Poll::new().unwrap());
            let bell = Doorbell::new(poll.registry(), Token(0)).unwrap();
            let file = scratch.open().unwrap().file;
            if kind != "inline" {
                bypass_cache(&file, 512).ok();
            }
            let device: Box<dyn Device> = match kind {
                "inline" => Box::new(Inline::new(
                    MemoryFile::new(file, SIZE).unwrap(),
                    Box::new(|work| work()),
                )),
                "threads" => Box::new(
                    Threads::new(file.into(), &None, &FailedSyncs::default(), &bell).unwrap(),
                ),
                _ => {
                    let syncs = if kind == "ring" { Syncs::Own } else { Syncs::Shared };
                    let failed = FailedSyncs::default();
                    Box::new(
                        Ring::new(file.into(), 512, syncs, failed, poll.registry(), Token(0))
                            .ok()?,
                    )
                }
            };
            Some(Self { flash: Flash::new(device, latency), poll, bell, scratch })
        })
    }

    /// Flash in memory on a host where no thread has time for bulk.
    fn never_helped() -> Flash {
        let file = MemoryFile::new(Scratch::new().open().unwrap().file, SIZE).unwrap();
        Flash::new(Box::new(Inline::new(file, Box::new(drop))), Duration::ZERO)
    }

    fn on(drive: &Drive) -> Self {
        let poll = Poll::new().unwrap();
        let bell = Doorbell::new(poll.registry(), Token(0)).unwrap();
        let device =
            drive.device(poll.registry(), Token(0), &bell, Box::new(|work| work())).unwrap();
        Self { flash: Flash::new(device, Duration::ZERO), poll, bell, scratch: Scratch::new() }
    }

    /// Runs `requests` together, sleeping whenever the loop would. Returns the results in order.
    fn run(&mut self, urgency: Urgency, requests: Vec<FlashOp>) -> Vec<Result<Bytes, FlashFailed>> {
        let (count, mut done) = (requests.len(), Vec::new());
        for (op, request) in (0..).map(OpId).zip(requests) {
            self.flash.enqueue(op, urgency, request);
        }
        let mut events = Events::with_capacity(4);
        loop {
            self.bell.reset();
            done.extend(std::iter::from_fn(|| self.flash.next_done(clock::now())));
            if done.len() == count {
                done.sort_by_key(|(op, _)| *op);
                return done.into_iter().map(|(_, result)| result).collect();
            }
            self.flash.start_urgent();
            let busy = self.flash.step() || self.flash.deadline().is_some();
            if !busy && self.flash.prepare_to_sleep() && self.bell.prepare_to_sleep() {
                let woken = self.poll.poll(&mut events, Some(Duration::from_secs(60)));
                assert!(woken.is_err() || !events.is_empty(), "slept through a completion");
            }
        }
    }
}

#[test]
fn every_device_reads_back_what_was_written() {
    let mut rng = fastrand::Rng::with_seed(1);
    for mut rig in Rig::each(Duration::ZERO) {
        for urgency in [Urgency::Guest, Urgency::Background] {
            let (mut offset, mut writes, mut reads, mut expected) = (0, vec![], vec![], vec![]);
            for i in 0..600 {
                let len = 512 * if i % 100 == 0 { 601 } else { rng.u64(1..10) };
                let data: Bytes = (0..len).map(|_| rng.u8(..)).collect();
                writes.push(FlashOp::Write { offset, data: data.clone() });
                reads.push(FlashOp::Read { offset, len });
                expected.push(Ok(data));
                offset += len;
            }
            assert!(rig.run(urgency, writes).iter().all(|result| *result == Ok(Bytes::new())));
            assert!(rig.run(urgency, reads) == expected);
        }
        let file = File::open(&rig.scratch.settings.path).unwrap();
        assert!(
            Superblock::read_copies(&Access::blocking(&file)).unwrap().iter().all(Option::is_some)
        );
    }
}

#[test]
fn every_device_writes_a_list_of_buffers_whether_or_not_they_are_aligned() {
    let mut rng = fastrand::Rng::with_seed(1);
    let memory: Bytes = (0..2 << 20).map(|_| rng.u8(..)).collect();
    let aligned = memory.as_ptr().addr().wrapping_neg() % 512;
    for mut rig in Rig::each(Duration::ZERO) {
        for (count, skew) in [(1, 0), (2, 0), (2, 1), (100, 0), (100, 8), (1100, 0)] {
            let buffer = |_| {
                let start = aligned + skew + 512 * rng.usize(..1000);
                memory.slice(start..start + 512 * rng.usize(1..10))
            };
            let buffers: Vec<_> = (0..count).map(buffer).collect();
            let (offset, expected) = (4096, buffers.concat());
            let write = FlashOp::WriteVectored { offset, buffers };
            assert!(rig.run(Urgency::Guest, vec![write])[0].is_ok());
            let read = FlashOp::Read { offset, len: expected.len() as u64 };
            assert!(
                rig.run(Urgency::Guest, vec![read]) == [Ok(expected.into())],
                "{count} buffers"
            );
        }
    }
}

#[test]
fn a_read_past_the_end_of_a_truncated_file_fails() {
    for mut rig in Rig::each(Duration::ZERO) {
        rig.scratch.overwrite(SEGMENTS_OFFSET, &[0; 4096]);
        rig.scratch.file().set_len(SEGMENTS_OFFSET + 4096).unwrap();
        for urgency in [Urgency::Guest, Urgency::Background] {
            let reads = [(0, 4096), (0, 8192), (8192, 512)];
            let reads = reads.map(|(offset, len)| FlashOp::Read { offset, len }).into();
            let results = rig.run(urgency, reads);
            assert_eq!(results, [Ok(vec![0; 4096].into()), Err(FlashFailed), Err(FlashFailed)]);
        }
    }
}

#[test]
fn threads_with_a_device_each_share_one_drive() {
    const THREADS: u8 = 3;
    for in_memory in [true, false] {
        let scratch = Scratch::new();
        let medium = scratch.open().unwrap();
        let drive = match in_memory {
            true => Drive::Memory(MemoryFile::new(medium.file, SIZE).unwrap()),
            false => Drive::new(medium).unwrap(),
        };
        let all_written = std::sync::Barrier::new(THREADS.into());
        let offsets = |thread: u8| (0..200).map(move |i| (i * 3 + u64::from(thread)) * 512);
        let run = |me: u8| {
            let mut rig = Rig::on(&drive);
            let write = |offset| FlashOp::Write { offset, data: vec![me + 1; 512].into() };
            let written = rig.run(Urgency::Guest, offsets(me).map(write).collect());
            all_written.wait();
            assert!(written.iter().all(Result::is_ok));
            let next = (me + 1) % THREADS;
            let reads = offsets(next).map(|offset| FlashOp::Read { offset, len: 512 }).collect();
            assert_eq!(rig.run(Urgency::Guest, reads), vec![Ok(vec![next + 1; 512].into()); 200]);
        };
        std::thread::scope(|scope| (0..THREADS).for_each(|me| drop(scope.spawn(move || run(me)))));
    }
}

#[test]
fn the_kernels_workers_do_not_follow_a_thread_to_the_core_that_it_is_pinned_to() {
    let allowed = sched_getaffinity(None).unwrap();
    let mut cores = (0..CpuSet::MAX_CPU).filter(|core| allowed.is_set(*core));
    pin_to(cores.next().unwrap()).unwrap();
    let earlier = sched_getaffinity(None).unwrap();
    let Some((mut rig, own)) = Rig::each(Duration::ZERO).nth(3).zip(cores.next()) else {
        return skip("io_uring and two cores");
    };
    pin_to(own).unwrap();
    // The second write shares a sync, which always runs in a worker.
    let write = |offset| FlashOp::Write { offset, data: vec![1; 512].into() };
    rig.run(Urgency::Guest, vec![write(0), write(512)]);
    let name = format!("iou-wrk-{}\n", gettid().as_raw_nonzero());
    let threads = fs::read_dir("/proc/self/task").unwrap().flatten();
    let mut workers =
        threads.filter(|it| fs::read_to_string(it.path().join("comm")).is_ok_and(|it| it == name));
    let id = workers.next().unwrap().file_name().to_str().unwrap().parse().unwrap();
    assert!(sched_getaffinity(Pid::from_raw(id)).unwrap() == earlier);
}

#[test]
fn a_write_that_syncs_itself_fails_if_one_fails_on_another_ring_meanwhile() {
    let (scratch, poll, failed) = (Scratch::new(), Poll::new().unwrap(), FailedSyncs::default());
    let file = Arc::new(scratch.open().unwrap().file);
    if Ring::new(file.clone(), 512, Syncs::Own, failed.clone(), poll.registry(), Token(0)).is_err()
    {
        return skip("io_uring");
    }
    let drive = Drive::File {
        file,
        sector_bytes: 512,
        syncs: Syncs::Own,
        failed,
        room: None,
        cache: None,
        lock: None,
    };
    let (mut one, mut other) = (Rig::on(&drive), Rig::on(&drive));
    let write = |offset| FlashOp::Write { offset, data: vec![7; 512].into() };
    one.flash.enqueue(OpId(0), Urgency::Guest, write(0));
    assert!(one.flash.start(Class::GuestWrite, 1));
    assert!(other.run(Urgency::Guest, vec![write(1 << 63)])[0].is_err());
    let done = std::iter::repeat_with(|| one.flash.next_done(clock::now())).flatten().next();
    assert_eq!(done, Some((OpId(0), Err(FlashFailed))));
    assert!(one.run(Urgency::Guest, vec![write(0)])[0].is_ok());
}

#[test]
fn an_operation_is_reported_as_started_when_it_leaves_the_queue_and_not_before() {
    let mut flash = Flash::new(Box::new(device::Missing::default()), Duration::ZERO);
    for op in (0..100).map(OpId) {
        flash.enqueue(op, Urgency::GuestBulk, FlashOp::Read { offset: 0, len: 64 << 10 });
    }
    assert_eq!(flash.take_started().count(), 0);
    flash.start_large_reads();
    assert!(flash.take_started().eq([OpId(0), OpId(1)]));
}

#[test]
fn without_io_uring_a_sync_that_fails_fails_the_writes_under_way_too() {
    let (poll, failed) = (Poll::new().unwrap(), FailedSyncs::default());
    let bell = Doorbell::new(poll.registry(), Token(0)).unwrap();
    // It takes every write, and refuses every sync.
    let file = File::options().write(true).open("/dev/null").unwrap();
    let device = Box::new(Threads::new(file.into(), &None, &failed, &bell).unwrap());
    let flash = Flash::new(device, Duration::ZERO);
    let mut rig = Rig { flash, poll, bell, scratch: Scratch::new() };
    let under_way = failed.count();
    let write = FlashOp::Write { offset: 0, data: vec![7; 512].into() };
    assert_eq!(rig.run(Urgency::Guest, vec![write]), [Err(FlashFailed)]);
    assert!(failed.synced_alone(under_way, Ok(())).is_err());
}

#[test]
fn after_one_thread_finds_a_mapped_file_cut_short_every_thread_still_reaches_the_file() {
    let scratch = Scratch::new();
    let drive = Drive::Memory(MemoryFile::new(scratch.open().unwrap().file, SIZE).unwrap());
    let mut rig = Rig::on(&drive);
    let write = |offset| vec![FlashOp::Write { offset, data: vec![7; 512].into() }];
    let read = |offset| vec![FlashOp::Read { offset, len: 512 }];
    assert!(rig.run(Urgency::Guest, write(0))[0].is_ok());
    scratch.file().set_len(SEGMENTS_OFFSET + 4096).unwrap();
    let past_the_end = || assert!(Rig::on(&drive).run(Urgency::Guest, read(8192))[0].is_err());
    std::thread::scope(|scope| drop(scope.spawn(past_the_end)));
    assert_eq!(rig.run(Urgency::Guest, read(0)), [Ok(vec![7; 512].into())]);
    assert!(rig.run(Urgency::Guest, write(512))[0].is_ok());
    let contents = fs::read(&scratch.settings.path).unwrap();
    assert_eq!(contents[SEGMENTS_OFFSET as usize..][..1024], [7; 1024]);
}

#[test]
fn injected_latency_delays_every_operation_and_blocks_none() {
    let latency = Duration::from_secs(3600);
    let mut flash = Rig::each(latency).next().unwrap().flash;
    let started = clock::now();
    for op in 0..1000 {
        flash.enqueue(OpId(op), Urgency::Guest, FlashOp::Read { offset: 0, len: 512 });
        flash.start_urgent();
    }
    assert!(flash.deadline().unwrap() >= started + latency);
    assert!(flash.next_done(started + latency).is_none());
    let due = clock::now() + latency;
    assert_eq!(std::iter::from_fn(|| flash.next_done(due)).count(), 1000);
}

#[test]
fn a_guest_does_not_wait_for_background_operations() {
    let mut flash = Rig::never_helped();
    for op in 1..=100 {
        flash.enqueue(OpId(op), Urgency::Background, FlashOp::Read { offset: 0, len: 1 << 20 });
    }
    assert!(flash.step() && !flash.step());
    assert_eq!(flash.queues[Class::Background as usize].waiting.len(), 99);
    flash.enqueue(OpId(0), Urgency::Guest, FlashOp::Read { offset: 0, len: 512 });
    flash.start_urgent();
    assert_eq!(flash.next_done(clock::now()).unwrap().0, OpId(0));
}

#[test]
fn neither_a_write_nor_a_small_read_waits_for_large_reads() {
    let mut flash = Rig::never_helped();
    for op in 2..=100 {
        flash.enqueue(OpId(op), Urgency::GuestBulk, FlashOp::Read { offset: 0, len: 128 << 10 });
    }
    while flash.start_large_reads() {}
    flash.enqueue(OpId(0), Urgency::Guest, FlashOp::Write { offset: 0, data: vec![1; 512].into() });
    flash.enqueue(OpId(1), Urgency::Guest, FlashOp::Read { offset: 0, len: 512 });
    flash.start_urgent();
    assert_eq!(flash.next_done(clock::now()).unwrap().0, OpId(0));
    assert_eq!(flash.next_done(clock::now()).unwrap().0, OpId(1));
    assert!(flash.next_done(clock::now()).is_none());
}

#[test]
fn bulk_goes_to_the_device_an_operation_at_a_time_while_there_are_small_writes() {
    const START: Time = Time(1_000_000_000);
    const LEN: u64 = 64 << 10;
    for urgency in [Urgency::GuestBulk, Urgency::Background] {
        let mut flash = Rig::never_helped();
        let start_bulk = |flash: &mut Flash| {
            while flash.start_large_reads() || flash.step() {}
            flash.take_started().count()
        };
        flash.now = || START;
        let write = FlashOp::Write { offset: 0, data: vec![1; 4608].into() };
        flash.enqueue(OpId(0), Urgency::Guest, write);
        flash.start_urgent();
        assert!(flash.take_started().eq([OpId(0)]) && flash.next_done(START).is_some());
        for op in 1..=4 {
            flash.enqueue(OpId(op), urgency, FlashOp::Read { offset: 0, len: LEN });
        }
        assert_eq!(start_bulk(&mut flash), 1);

        // The first never finishes.
        assert_eq!(flash.deadline(), Some(Time(START.0 + LEN)));
        flash.now = || Time(START.0 + LEN);
        assert_eq!(start_bulk(&mut flash), 1);

        flash.now = || START + SMALL_WRITES_LAST;
        assert_eq!(start_bulk(&mut flash), 2);
    }
}

#[test]
fn paced_reads_do_not_wait_for_a_device_that_has_finished_the_last() {
    let mut flash = Flash::new(Box::new(device::Missing::default()), Duration::ZERO);
    flash.now = || Time(1);
    flash.enqueue(OpId(0), Urgency::Guest, FlashOp::Write { offset: 0, data: vec![1; 512].into() });
    flash.start_urgent();
    for op in 1..=4 {
        flash.enqueue(OpId(op), Urgency::GuestBulk, FlashOp::Read { offset: 0, len: 64 << 10 });
    }
    while flash.start_large_reads() {}
    assert_eq!(flash.take_started().count(), 5);
}

/// Says that a test cannot run here. A passing test's output is hidden, so `scripts/run-tests` also
/// collects these in a file, and prints that last.
pub fn skip(needs: &str) {
    use std::io::Write;
    let line =
        format!("SKIPPED: {} needs {needs}\n", std::thread::current().name().unwrap_or("a test"));
    eprint!("{line}");
    if let Some(path) = std::env::var_os("TANDEM_SKIPPED_TESTS") {
        std::fs::File::options()
            .append(true)
            .open(path)
            .unwrap()
            .write_all(line.as_bytes())
            .unwrap();
    }
}
