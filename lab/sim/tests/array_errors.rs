//! An array that fails some commands, loses them or is very slow, while it stays up.

use std::ops::Range;

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::{Cause, Command, Counters, DiskReport, DiskState, GuestError, Policy};
use tandem_sim::{
    Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, Weather, World, ms, secs,
};

const DISK: DiskId = DiskId(1);
const DISK_SECTORS: u64 = 1 << 15;
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);
const UNREADABLE: Fault = Fault::UnreadableSectors(DISK);
const UNWRITABLE: Fault = Fault::UnwritableSectors(DISK);
const BAD_JOURNAL: Fault = Fault::UnreadableJournal(DISK);
/// Whether a frame's one record has data, and the sectors that the frame takes. Any other record is packed.
const FRAMES: [(bool, u64); 2] = [(true, 3), (false, 1)];

fn attached(adjust: impl FnOnce(&mut Layout)) -> Verdict<World> {
    attached_with_seed(1, adjust)
}

fn attached_with_seed(seed: u64, adjust: impl FnOnce(&mut Layout)) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks = vec![DiskLayout::new(DISK.0, DISK_SECTORS * SECTOR_BYTES)];
    layout.disks[0].prefilled = true;
    adjust(&mut layout);
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    Ok(world)
}

fn never_sweep_unasked(layout: &mut Layout) {
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
}

/// `None` if the read is never answered.
fn try_read(world: &mut World, sectors: Range<u64>) -> Verdict<Option<Result<(), GuestError>>> {
    let read = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(sectors));
    world.succeeds(read, TIMEOUT)?;
    Ok(world.answer(read).map(|(result, _)| result))
}

fn counters(world: &mut World) -> Verdict<Counters> {
    Ok(world.report(OWNER)?.expect("it runs").counters)
}

fn report(world: &mut World) -> Verdict<DiskReport> {
    Ok(world.disk_report(DISK)?.expect("its taker runs"))
}

fn detail(world: &mut World) -> Verdict<String> {
    Ok(report(world)?.detail.unwrap_or_default())
}

fn dirty_sectors(world: &mut World) -> Verdict<u64> {
    Ok(report(world)?.figures.expect("it is served").dirty_bytes.expect("it is loaded")
        / SECTOR_BYTES)
}

#[test]
fn a_bad_sector_fails_only_the_reads_that_need_it_until_it_is_overwritten() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    world.spoil_sector(DISK, 20, UNREADABLE);
    assert_eq!(try_read(&mut world, 16..24)?, Some(Err(GuestError::Damaged)));
    assert!(detail(&mut world)?.contains("4096 bytes at 8192: medium error"));
    world.read(OWNER, DISK, 19..20)?;

    // One array read would serve both sides of the sector that flash has.
    world.write(OWNER, DISK, 20..21)?;
    world.read(OWNER, DISK, 0..64)?;
    world.require(OWNER, Command::Drain(DISK))?;
    let Counters { array_medium_errors, array_logins, .. } = counters(&mut world)?;
    assert_eq!((array_medium_errors, array_logins), (2, 1));

    world.attach(HEIR, DISK)?;
    world.read_back(HEIR, DISK)
}

/// Destage bridges gaps only while its writes queue at the array, which about one seed in five never
/// brings about. Every seed must drain without a new login, and most must have tried to bridge.
#[test]
fn destage_does_without_a_gap_that_cannot_be_read() -> Verdict {
    let medium_errors = (1..=16).map(drain_around_unreadable_gaps).collect::<Verdict<Vec<_>>>()?;
    let bridging = medium_errors.iter().filter(|errors| **errors > 0).count();
    assert!(bridging > medium_errors.len() / 2, "destage seldom tried to bridge a gap");
    Ok(())
}

/// Returns how many medium errors the drain met.
fn drain_around_unreadable_gaps(seed: u64) -> Verdict<u64> {
    let mut world = attached_with_seed(seed, |layout| {
        never_sweep_unasked(layout);
        layout.speeds.array_ops_per_second = 300;
    })?;
    for first in (0..DISK_SECTORS).step_by(128) {
        world.write(OWNER, DISK, first..first + 8)?;
        world.write(OWNER, DISK, first + 64..first + 72)?;
        world.spoil_sector(DISK, first + 32, UNREADABLE);
    }
    world.require(OWNER, Command::Drain(DISK))?;
    let Counters { array_medium_errors, array_logins, .. } = counters(&mut world)?;
    assert_eq!(array_logins, 1);
    Ok(array_medium_errors)
}

#[test]
fn an_unwritable_block_stays_dirty_and_holds_nothing_else_back() -> Verdict {
    let mut world = attached(|_| {})?;
    world.spoil_sector(DISK, 42, UNWRITABLE);
    world.write(OWNER, DISK, 0..128)?;
    let drain = world.command(OWNER, Command::Drain(DISK)).expect("it runs");
    // More than the flash holds, so the log must be freed past the bad block's first record.
    let flash_bytes = world.report(OWNER)?.expect("it runs").flash_bytes;
    for _ in 0..2 * flash_bytes / (1024 * SECTOR_BYTES) {
        world.write(OWNER, DISK, 1024..2048)?;
        world.run_for(ms(100))?;
    }
    world.run_for(secs(10))?;
    assert_eq!(dirty_sectors(&mut world)?, 8);
    assert_eq!(report(&mut world)?.state, DiskState::WriteBack);
    assert!(detail(&mut world)?.contains("a write of 4096 bytes at 20480: medium error"));
    assert!(world.result(drain).is_none());
    assert_eq!(counters(&mut world)?.array_logins, 1);

    world.inject(Fault::Destroyed(OWNER));
    world.attach(HEIR, DISK)?;
    world.read_back(HEIR, DISK)?;
    world.heal();
    world.check_drain()
}

/// Every pass meets a bad sector, but no block is refused for long.
#[test]
fn a_drain_ends_although_a_bad_sector_keeps_moving_among_a_guests_newer_writes() -> Verdict {
    let mut world = attached(|_| {})?;
    let spoil_and_write = |world: &mut World, step: u64| {
        let first = 1024 * (step % 5);
        world.heal();
        world.spoil_sector(DISK, first, UNWRITABLE);
        world.write(OWNER, DISK, first..first + 8)
    };
    spoil_and_write(&mut world, 0)?;
    let drain = world.command(OWNER, Command::Drain(DISK)).expect("it runs");
    world.run_for(ms(2500))?;
    assert!(world.result(drain).is_none());
    for step in 1..10 {
        spoil_and_write(&mut world, step)?;
        world.run_for(ms(2500))?;
    }
    assert!(matches!(world.result(drain), Some(Ok(_))));
    world.heal();
    world.check_drain()
}

#[test]
fn a_sector_that_fails_only_at_a_later_command_is_found_and_holds_nothing_else_back() -> Verdict {
    for seed in 0..16 {
        let mut world = attached_with_seed(seed, |_| {})?;
        world.inject(Fault::ReportsToAnyCommand(DISK));
        world.spoil_sector(DISK, 42, UNWRITABLE);
        for first in (0..2048).step_by(128) {
            world.write(OWNER, DISK, first..first + 128)?;
        }
        let written = world.entry(DISK).watermark + 2048;
        let drain = world.command(OWNER, Command::Drain(DISK)).expect("it runs");
        world.run_for(secs(20))?;
        assert_eq!(dirty_sectors(&mut world)?, 8);
        assert!(world.entry(DISK).watermark > written && world.result(drain).is_none());
        world.heal();
        world.check_drain()?;
    }
    Ok(())
}

/// So many writes keep failing that one of them is always at the array.
#[test]
fn bad_sectors_starve_no_other_write_through() -> Verdict {
    let mut world = attached(|layout| {
        layout.disks[0].spec.policy = Policy::WriteThrough;
        layout.speeds.array = ms(100);
    })?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let fail = |sector| {
        world.spoil_sector(DISK, sector, UNWRITABLE);
        world.ask(guest, Ask::Write(sector..sector + 1))
    };
    let failing: Vec<_> = (0..64).map(fail).collect();
    world.run_for(secs(1))?;
    for first in (1024..1104).step_by(8) {
        world.write(OWNER, DISK, first..first + 8)?;
    }
    assert!(failing.iter().all(|write| world.answer(*write).is_none()));
    world.heal();
    world.read_back(OWNER, DISK)
}

/// The failed write is in the log, and destage must not queue for its lock ahead of the guest.
#[test]
fn a_write_that_waits_for_a_bad_sector_stops_no_write_beside_it() -> Verdict {
    let mut world = attached(|layout| layout.disks[0].spec.policy = Policy::WriteThrough)?;
    world.spoil_sector(DISK, 0, UNWRITABLE);
    let failing = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    world.run_for(secs(60))?;
    world.write(OWNER, DISK, 64..72)?;
    assert!(world.answer(failing).is_none());
    world.heal();
    assert!(world.succeeds(failing, TIMEOUT)?);
    world.check_drain()
}

/// Destage passes that write by. The volume's sector is in doubt, and only the log has what belongs there.
#[test]
fn a_drain_waits_for_a_write_that_waits_for_a_bad_sector() -> Verdict {
    let mut world = attached(|layout| layout.disks[0].spec.policy = Policy::WriteThrough)?;
    world.spoil_sector(DISK, 0, UNWRITABLE);
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    world.run_for(secs(5))?;
    let drain = world.command(OWNER, Command::Drain(DISK)).expect("it runs");
    world.run_for(secs(60))?;
    assert!(world.result(drain).is_none());
    world.heal();
    world.check_drain()
}

/// The read and the longer write overlap the failing one, and so wait for it.
#[test]
fn requests_that_wait_for_a_failing_write_stop_no_write_beside_it() -> Verdict {
    let asks = [Ask::Read(0..128), Ask::Write(4..128)];
    for (waiting, is_early) in asks.iter().flat_map(|ask| [(ask, true), (ask, false)]) {
        let mut world = attached(|layout| layout.disks[0].spec.policy = Policy::WriteThrough)?;
        let guest = world.connect(OWNER, DISK).expect("it is attached");
        world.spoil_sector(DISK, 0, UNWRITABLE);
        let failing = world.ask(guest, Ask::Write(0..8));
        world.run_for(if is_early { ms(1) } else { secs(5) })?;
        let waiting = world.ask(guest, waiting.clone());
        world.run_for(secs(5))?;
        world.write(OWNER, DISK, 64..72)?;
        assert!(world.answer(failing).is_none() && world.answer(waiting).is_none());
        world.heal();
        assert!(world.succeeds(failing, TIMEOUT)? && world.succeeds(waiting, TIMEOUT)?);
        world.check_drain()?;
    }
    Ok(())
}

/// At any time, one of the small writes in its range has failed and is being tried again.
#[test]
fn newer_writes_to_a_flaky_volume_do_not_starve_a_large_request() -> Verdict {
    let asks = [Ask::Read(0..2048), Ask::Write(0..2048)];
    for (seed, ask) in (1..=8).zip(asks.iter().cycle()) {
        let mut world =
            attached_with_seed(seed, |layout| layout.disks[0].spec.policy = Policy::WriteThrough)?;
        let guest = world.connect(OWNER, DISK).expect("it is attached");
        world.inject(Fault::VolumeIsFlaky(DISK));
        let (start, mut small, mut large) = (world.now(), [None; 64], None);
        while large.is_none_or(|it| world.answer(it).is_none()) {
            assert!(world.now() - start < secs(300), "{ask:?} has no answer");
            for (at, write) in (0..).step_by(8).zip(&mut small) {
                if write.is_none_or(|it| world.answer(it).is_some()) {
                    *write = Some(world.ask(guest, Ask::Write(at..at + 8)));
                }
            }
            if large.is_none() && world.now() - start > secs(2) {
                large = Some(world.ask(guest, ask.clone()));
            }
            world.run_for(ms(1))?;
        }
    }
    Ok(())
}

/// The read has stood aside for one write, so it keeps its place for a while behind the next. Both wait
/// for the first, and either may then go ahead. So several are tried, and some read must end up behind.
#[test]
fn a_request_that_has_waited_before_still_gives_way_to_a_write_that_keeps_failing() -> Verdict {
    let mut reads_behind = 0;
    for (read_end, is_read_earlier) in [(128, false), (128, true), (32, false), (32, true)] {
        let mut world = attached(|layout| layout.disks[0].spec.policy = Policy::WriteThrough)?;
        let guest = world.connect(OWNER, DISK).expect("it is attached");
        world.spoil_sector(DISK, 0, UNWRITABLE);
        let first = world.ask(guest, Ask::Write(0..8));
        world.run_for(secs(5))?;
        let mut ask = |what| {
            let id = world.ask(guest, what);
            world.run_for(secs(1)).map(|()| id)
        };
        let earlier = is_read_earlier.then(|| ask(Ask::Read(0..read_end))).transpose()?;
        let second = ask(Ask::Write(0..16))?;
        let read = earlier.map_or_else(|| ask(Ask::Read(0..read_end)), Ok)?;
        world.heal();
        world.spoil_sector(DISK, 8, UNWRITABLE);
        assert!(world.succeeds(first, TIMEOUT)?);
        world.write(OWNER, DISK, read_end / 2..read_end / 2 + 8)?;
        assert!(world.answer(second).is_none());
        reads_behind += u32::from(world.answer(read).is_none());
        world.heal();
        assert!(world.succeeds(second, TIMEOUT)? && world.succeeds(read, TIMEOUT)?);
        world.check_drain()?;
    }
    assert!(reads_behind > 0);
    Ok(())
}

#[test]
fn bad_sectors_starve_no_frame_of_the_journal() -> Verdict {
    let mut world = attached(|layout| layout.speeds.array = ms(100))?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    for first in (0..2048).step_by(128) {
        world.spoil_sector(DISK, first, UNWRITABLE);
        world.write(OWNER, DISK, first..first + 8)?;
    }
    world.command(OWNER, Command::Drain(DISK));
    world.inject(Fault::Isolated(OWNER));
    for first in (0..2048).step_by(128) {
        world.write(OWNER, DISK, first..first + 8)?;
    }
    assert!(counters(&mut world)?.journal_bytes > 0);
    world.inject(Fault::Destroyed(OWNER));
    world.attach(HEIR, DISK)?;
    world.read_back(HEIR, DISK)
}

/// The drain's write is held at the array until the guest has overwritten the block. When it fails,
/// nothing older than the drain is dirty, but the volume has neither of the two writes.
#[test]
fn a_drain_does_not_end_over_an_unwritable_block_that_was_overwritten_meanwhile() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    world.spoil_sector(DISK, 42, UNWRITABLE);
    world.write(OWNER, DISK, 40..48)?;
    world.inject(Fault::ArrayStalls(OWNER));
    let drain = world.command(OWNER, Command::Drain(DISK)).expect("it runs");
    world.run_for(ms(100))?;
    world.write(OWNER, DISK, 40..48)?;
    assert_eq!(counters(&mut world)?.array_medium_errors, 0);

    world.lift(Fault::ArrayStalls(OWNER));
    world.run_for(secs(10))?;
    assert!(counters(&mut world)?.array_medium_errors > 0);
    assert!(world.result(drain).is_none());
    world.heal();
    world.run_for(secs(10))?;
    assert!(world.result(drain).is_some_and(Result::is_ok));
    world.check_drain()
}

#[test]
fn a_write_through_that_meets_a_bad_sector_is_logged_instead() -> Verdict {
    let mut world = attached(|_| {})?;
    world.spoil_sector(DISK, 42, UNWRITABLE);
    world.inject(Fault::Isolated(OWNER));
    world.run_for(secs(5))?;
    world.write(OWNER, DISK, 0..128)?;
    assert!(counters(&mut world)?.write_throughs > 0);
    world.inject(Fault::Destroyed(OWNER));
    world.attach(HEIR, DISK)?;
    world.read_back(HEIR, DISK)
}

#[test]
fn a_bad_block_that_cannot_be_logged_again_is_still_read_and_the_rest_destaged() -> Verdict {
    let mut world = attached(|_| {})?;
    world.spoil_sector(DISK, 42, UNWRITABLE);
    world.inject(Fault::Isolated(OWNER));
    world.inject(Fault::FlashWritesFail(OWNER));
    world.run_for(secs(5))?;
    // This leaves the journal no room to log the bad block again.
    world.write(OWNER, DISK, 0..640)?;
    world.run_for(secs(30))?;
    assert_eq!(dirty_sectors(&mut world)?, 8);
    world.read(OWNER, DISK, 0..64)
}

#[test]
fn a_full_volume_keeps_its_dirty_data_says_why_and_is_not_hammered() -> Verdict {
    let mut world = attached(|_| {})?;
    world.inject(Fault::VolumeFull(DISK));
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(60))?;
    assert_eq!(dirty_sectors(&mut world)?, 8);
    assert!(detail(&mut world)?.contains("out of space"));
    let Counters { array_rejections, array_logins, .. } = counters(&mut world)?;
    assert!((1..=60).contains(&array_rejections) && array_logins == 1);
    world.heal();
    world.check_drain()
}

/// The owner is alone for a moment, so two writes go through to its volume, which is full.
fn refused_writes_go_to_the_log(mut world: World) -> Verdict {
    world.inject(Fault::Isolated(OWNER));
    world.run_for(secs(2))?;
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let writes = [4..12, 1024..1280].map(|sectors| world.ask(guest, Ask::Write(sectors)));
    world.run_for(secs(5))?;
    assert!(writes.iter().all(|write| world.answer(*write).is_none()));
    world.lift(Fault::Isolated(OWNER));
    for write in writes {
        assert!(world.succeeds(write, TIMEOUT)?);
    }
    world.inject(Fault::Destroyed(OWNER));
    world.lift(Fault::VolumeFull(DISK));
    world.attach(HEIR, DISK)?;
    world.read_back(HEIR, DISK)?;
    world.check_drain()
}

#[test]
fn writes_that_a_full_volume_refuses_go_to_the_log_once_a_mirror_is_back() -> Verdict {
    let mut world = attached(|_| {})?;
    world.inject(Fault::VolumeFull(DISK));
    world.write(OWNER, DISK, 0..8)?;
    refused_writes_go_to_the_log(world)
}

#[test]
fn they_do_so_while_their_disk_is_being_slowed_too() -> Verdict {
    let mut world = attached(|_| {})?;
    world.inject(Fault::VolumeFull(DISK));
    let mut starts = (0..DISK_SECTORS).step_by(64);
    while report(&mut world)?.state != DiskState::Throttled {
        let start = starts.next().expect("the disk is larger than its share of the flash");
        world.write(OWNER, DISK, start..start + 64)?;
    }
    refused_writes_go_to_the_log(world)
}

/// The owner is alone for one write, and then dies. The journal's only frame has that write if it was late at
/// the mirror, and otherwise its invalidation record.
fn owner_dies_after_one_frame((has_data, frame_sectors): (bool, u64)) -> Verdict<World> {
    let mut world = attached(never_sweep_unasked)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Isolated(OWNER));
    world.inject(Fault::RegistryCut(OWNER));
    world.run_for(ms(if has_data { 0 } else { 1500 }))?;
    world.write(OWNER, DISK, 0..if has_data { 1 } else { 8 })?;
    assert_eq!(counters(&mut world)?.journal_bytes, frame_sectors * SECTOR_BYTES);
    world.inject(Fault::Destroyed(OWNER));
    Ok(world)
}

#[test]
fn a_frame_that_only_the_arrays_cache_had_does_not_count_as_a_copy() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    world.spoil_sector(DISK, DISK_SECTORS, UNWRITABLE);
    world.inject(Fault::Isolated(OWNER));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    world.run_for(ms(200))?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(HEIR, DISK)?;
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.read_back(HEIR, DISK)
}

#[test]
fn nor_does_it_count_if_the_array_turns_it_down_when_it_is_written_again() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    world.spoil_sector(DISK, DISK_SECTORS, UNWRITABLE);
    world.inject(Fault::Isolated(OWNER));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    world.run_for(ms(200))?;
    world.inject(Fault::Destroyed(OWNER));
    world.lift(UNWRITABLE);
    world.inject_for(Fault::VolumeFull(DISK), secs(10));
    world.attach(HEIR, DISK)?;
    world.run_for(secs(10))?;
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.read_back(HEIR, DISK)
}

#[test]
fn a_lone_heir_does_not_wait_for_a_frame_that_cannot_be_written_again() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    world.spoil_sector(DISK, DISK_SECTORS, UNWRITABLE);
    world.inject(Fault::Isolated(OWNER));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    world.run_for(ms(200))?;
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::FlashWritesFail(Node(2)));
    world.attach(HEIR, DISK)?;
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.read_back(HEIR, DISK)
}

/// The heir of a write-through disk adopts a write from a frame that only the array's cache has, and cannot write that again.
fn inherit_an_unwritable_frame() -> Verdict<World> {
    let mut world = attached(|layout| {
        layout.disks[0].spec.policy = Policy::WriteThrough;
        never_sweep_unasked(layout);
    })?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    [DISK_SECTORS, 0].into_iter().for_each(|it| world.spoil_sector(DISK, it, UNWRITABLE));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    world.run_for(ms(200))?;
    world.attach(HEIR, DISK)?;
    world.lift(UNWRITABLE);
    Ok(world)
}

#[test]
fn a_takeover_that_waits_for_a_second_copy_outlives_the_loss_of_its_inherited_frame() -> Verdict {
    (0..40).map(ms).chain([secs(5)]).try_for_each(lose_the_inherited_frame_after)
}

fn lose_the_inherited_frame_after(delay: std::time::Duration) -> Verdict {
    let mut world = attached(|layout| {
        layout.disks[0].spec.policy = Policy::WriteThrough;
        never_sweep_unasked(layout);
    })?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    [DISK_SECTORS, 0].into_iter().for_each(|it| world.spoil_sector(DISK, it, UNWRITABLE));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    world.run_for(ms(200))?;
    world.inject(Fault::Wiped(OWNER));
    [HEIR, Node(2)].into_iter().for_each(|it| world.inject(Fault::FlashFails(it)));
    world.run_for(secs(1))?;
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(delay)?;
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.run_for(secs(5))?;
    world.heal();
    world.check_drain()?;
    world.read_back(HEIR, DISK)
}

/// The write needs a frame, which needs destage to pass the lost one, which needs the write's range.
#[test]
fn a_write_through_does_not_keep_destage_from_passing_a_frame_that_the_array_has_lost() -> Verdict {
    let mut world = inherit_an_unwritable_frame()?;
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.write(HEIR, DISK, 4..6)?;
    world.read_back(HEIR, DISK)
}

#[test]
fn nor_from_passing_one_whose_sector_stays_unwritable() -> Verdict {
    let mut world = inherit_an_unwritable_frame()?;
    world.spoil_sector(DISK, DISK_SECTORS, UNWRITABLE);
    world.write(HEIR, DISK, 4..6)?;
    world.read_back(HEIR, DISK)
}

#[test]
fn a_write_that_needs_the_journal_has_destage_pass_a_lost_frame_at_once() -> Verdict {
    let mut world = inherit_an_unwritable_frame()?;
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.run_for(secs(5))?;
    world.spoil_sector(DISK, 64, UNWRITABLE);
    let write = world.ask(world.connect(HEIR, DISK).expect("it is attached"), Ask::Write(64..72));
    world.run_for(ms(100))?;
    world.lift(UNWRITABLE);
    assert!(world.succeeds(write, TIMEOUT)?);
    world.read_back(HEIR, DISK)
}

/// The disk migrates after the array has lost the frame, so its destination cannot write that again.
/// Destage then meets a bad sector under the frame's own data.
#[test]
fn destage_does_not_wait_for_a_frame_that_only_destage_can_pass() -> Verdict {
    let (mut world, destination) = (inherit_an_unwritable_frame()?, Node(2));
    world.spoil_sector(DISK, 0, UNWRITABLE);
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.run_for(secs(1))?;
    world.require(destination, Command::PrepareMigration(DISK))?;
    world.require(destination, Command::FinishMigration(DISK))?;
    let guest = world.connect(destination, DISK).expect("it has arrived");
    let write = world.ask(guest, Ask::Write(4..6));
    world.run_for(secs(5))?;
    world.lift(UNWRITABLE);
    assert!(world.succeeds(write, TIMEOUT)?);
    world.read_back(destination, DISK)
}

/// The block can be logged again only once the frame has been written again, so that must still be tried.
#[test]
fn destage_passes_an_unwritable_block_once_the_inherited_frame_can_be_written() -> Verdict {
    let mut world = inherit_an_unwritable_frame()?;
    world.spoil_sector(DISK, 0, UNWRITABLE);
    let watermark = world.entry(DISK).watermark;
    world.command(HEIR, Command::Drain(DISK));
    world.run_for(secs(20))?;
    assert!(world.entry(DISK).watermark > watermark);
    world.heal();
    world.read_back(HEIR, DISK)
}

/// The heir logs a write-through that the old owner had begun, since it cannot write that either.
#[test]
fn nor_does_an_unfinished_write_through_keep_destage_from_passing_a_lost_frame() -> Verdict {
    for millis in 1..16 {
        let mut world = attached(|layout| {
            layout.disks[0].put_on_a_lun();
            layout.disks[0].spec.policy = Policy::WriteThrough;
            never_sweep_unasked(layout);
        })?;
        world.inject(Fault::ReportsToAnyCommand(DISK));
        [DISK_SECTORS, 0, 64].into_iter().for_each(|it| world.spoil_sector(DISK, it, UNWRITABLE));
        for (sectors, wait) in [(0..8, 200), (64..72, millis)] {
            world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(sectors));
            world.run_for(ms(wait))?;
        }
        world.attach(HEIR, DISK)?;
        world.run_for(ms(200))?;
        world.inject_for(Fault::ArrayPowerLoss, ms(10));
        world.lift(UNWRITABLE);
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

/// Only flash has the write, and the first taker has found that it cannot write the frame again.
#[test]
fn a_migration_does_not_make_such_a_frame_count() -> Verdict {
    let mut world = attached(|layout| {
        *layout = Layout { disks: layout.disks.clone(), ..Layout::plain(5) };
        never_sweep_unasked(layout);
    })?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    [DISK_SECTORS, 0].into_iter().for_each(|it| world.spoil_sector(DISK, it, UNWRITABLE));
    world.inject_for(Fault::Isolated(OWNER), ms(100));
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(5))?;
    let keepers = |world: &World| world.census(DISK).into_values().next().unwrap_or_default();
    let mirror = keepers(&world).pop_last().expect("the record is on flash");
    world.inject(Fault::Destroyed(OWNER));
    world.retire(OWNER);
    world.attach(mirror, DISK)?;
    world.run_for(secs(20))?;

    let destination = (1..5).map(Node).find(|it| !keepers(&world).contains(it)).expect("a third");
    world.require(destination, Command::PrepareMigration(DISK))?;
    world.write(destination, DISK, 8..16)?;
    let holders = keepers(&world).into_iter().filter(|it| ![OWNER, destination].contains(it));
    for holder in holders.collect::<Vec<_>>() {
        world.inject(Fault::Destroyed(holder));
        world.retire(holder);
        world.run_for(secs(20))?;
    }
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.read(destination, DISK, 0..16)
}

/// The mirror is late, so the owner tries the journal too. It is the mirror that commits the write.
#[test]
fn repair_does_not_count_a_frame_that_only_the_arrays_cache_has() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    world.spoil_sector(DISK, DISK_SECTORS, UNWRITABLE);
    world.inject_for(Fault::Isolated(OWNER), ms(100));
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(5))?;
    assert!(counters(&mut world)?.journal_bytes > 0 && dirty_sectors(&mut world)? == 8);
    let keepers = world.census(DISK).into_values().flatten();
    let mirror = keepers.max().expect("the record is on flash");
    let third = Node(3 - mirror.0);
    world.inject(Fault::Destroyed(OWNER));
    world.retire(OWNER);
    world.attach(mirror, DISK)?;
    world.run_for(secs(20))?;

    world.inject(Fault::Destroyed(mirror));
    world.retire(mirror);
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.attach(third, DISK)?;
    world.read_back(third, DISK)
}

#[test]
fn a_bad_sector_past_the_end_of_the_journal_delays_no_takeover() -> Verdict {
    for frame @ (_, sectors) in FRAMES {
        let mut world = owner_dies_after_one_frame(frame)?;
        world.spoil_sector(DISK, DISK_SECTORS + sectors + 1, BAD_JOURNAL);
        world.attach(HEIR, DISK)?;
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

#[test]
fn a_takeover_waits_for_a_journal_that_it_cannot_read_and_says_so() -> Verdict {
    // The frame's header, its record, and the place where the next frame would start.
    let places = |frame @ (_, sectors)| (0..=sectors).map(move |at| (frame, DISK_SECTORS + at));
    for (frame, sector) in FRAMES.into_iter().flat_map(places) {
        let mut world = owner_dies_after_one_frame(frame)?;
        world.spoil_sector(DISK, sector, BAD_JOURNAL);
        world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
        world.run_for(secs(60))?;
        assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
        assert!(detail(&mut world)?.contains(&format!("byte {}", sector * SECTOR_BYTES)));
        world.lift(BAD_JOURNAL);
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

#[test]
fn a_closed_log_with_a_record_behind_a_bad_sector_of_the_journal_is_waited_for() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    (0..3).for_each(|node| world.inject(Fault::FlashWritesFail(Node(node))));
    world.write(OWNER, DISK, 0..8)?;
    world.spoil_sector(DISK, DISK_SECTORS + 2, BAD_JOURNAL);
    world.require(OWNER, Command::Shutdown)?;
    let entry = world.entry(DISK);
    assert!(entry.owner.is_none() && entry.watermark < entry.committed);
    (0..3).for_each(|node| world.inject_for(Fault::Wiped(Node(node)), ms(1)));
    world.run_for(secs(10))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
    world.heal();
    world.read_back(OWNER, DISK)
}

#[test]
fn a_closed_log_keeps_its_copy_in_the_journal_although_one_holder_lists_the_record() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    world.inject(Fault::Isolated(OWNER));
    world.write(OWNER, DISK, 0..8)?;
    world.spoil_sector(DISK, DISK_SECTORS + 2, BAD_JOURNAL);
    world.require(OWNER, Command::Shutdown)?;
    let entry = world.entry(DISK);
    assert!(entry.owner.is_none() && entry.watermark < entry.committed);

    // The owner finds its record when it starts, and that copy rots before it can be destaged.
    world.inject(Fault::VolumeFull(DISK));
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.run_for(secs(5))?;
    world.rot_data(OWNER, DISK, 0);
    world.heal();
    world.read_back(OWNER, DISK)
}

#[test]
fn a_bad_sector_in_the_journal_of_a_drained_disk_delays_no_attach() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    world.require(OWNER, Command::Detach { disk: DISK, force: false })?;
    world.spoil_sector(DISK, DISK_SECTORS, BAD_JOURNAL);
    world.attach(HEIR, DISK)?;
    world.read_back(HEIR, DISK)
}

#[test]
fn a_bad_sector_in_the_journal_of_a_disk_that_owes_only_a_stamp_delays_no_attach() -> Verdict {
    let mut world = attached(|layout| {
        layout.hosts.iter_mut().for_each(|host| host.tuning.stamp_interval = secs(3600));
        layout.disks[0].spec.policy = Policy::WriteThrough;
    })?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(120))?;

    world.spoil_sector(DISK, DISK_SECTORS, BAD_JOURNAL);
    world.inject(Fault::ArrayCut(OWNER));
    world.inject(Fault::ShutDown(OWNER));
    world.run_for(ms(1500))?;
    assert!(world.entry(DISK).owes_stamp);
    world.require(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false })?;
    world.read_back(HEIR, DISK)
}

#[test]
fn the_operator_can_give_up_a_journal_that_cannot_be_read() -> Verdict {
    for frame @ (_, sectors) in FRAMES {
        let mut world = owner_dies_after_one_frame(frame)?;
        world.spoil_sector(DISK, DISK_SECTORS + sectors, BAD_JOURNAL);
        world.require(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: true })?;
        // Frames that could not be seen may have records at any position that a flash could hold.
        assert!(world.entry(DISK).committed.0 > 1 << 32);
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

/// Only that frame would tell an heir that the mirror's record of the block is old.
#[test]
fn an_overwrite_whose_packed_frame_meets_an_unwritable_sector_is_not_undone() -> Verdict {
    for is_reported_late in [false, true] {
        let mut world = attached(never_sweep_unasked)?;
        world.write(OWNER, DISK, 0..16)?;
        world.inject(Fault::Isolated(OWNER));
        // So no watermark rises, and no caretaker steps in.
        (0..3).for_each(|node| world.inject(Fault::RegistryCut(Node(node))));
        world.run_for(ms(1500))?;
        world.write(OWNER, DISK, 0..8)?;
        assert_eq!(counters(&mut world)?.journal_bytes, SECTOR_BYTES);
        if is_reported_late {
            world.inject(Fault::ReportsToAnyCommand(DISK));
        }
        world.spoil_sector(DISK, DISK_SECTORS + 1, UNWRITABLE);
        let guest = world.connect(OWNER, DISK).expect("it is attached");
        let write = world.ask(guest, Ask::Write(8..16));
        world.run_for(secs(10))?;
        world.lift(UNWRITABLE);
        assert!(world.succeeds(write, TIMEOUT)?);
        world.inject(Fault::Destroyed(OWNER));
        world.inject_for(Fault::ArrayPowerLoss, ms(10));
        (1..3).for_each(|node| world.lift(Fault::RegistryCut(Node(node))));
        world.attach(HEIR, DISK)?;
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

#[test]
fn a_record_whose_only_copy_is_on_a_bad_sector_of_the_journal_fails_its_read() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    (0..3).for_each(|node| world.inject(Fault::FlashWritesFail(Node(node))));
    world.write(OWNER, DISK, 0..8)?;
    world.spoil_sector(DISK, DISK_SECTORS + 2, BAD_JOURNAL);
    assert_eq!(try_read(&mut world, 0..8)?, Some(Err(GuestError::Damaged)));
    world.heal();
    world.check_drain()
}

#[test]
fn a_lost_command_is_fenced_and_sent_again() -> Verdict {
    let mut world = attached(|layout| layout.disks[0].spec.policy = Policy::WriteThrough)?;
    world.inject(Fault::ArrayLosesCommands(OWNER));
    let connection = world.connect(OWNER, DISK).expect("it is attached");
    let writes: Vec<_> = (0..32).map(|n| world.ask(connection, Ask::Write(n..n + 1))).collect();
    world.run_for(secs(1))?;
    world.heal();
    for write in writes {
        assert!(world.succeeds(write, TIMEOUT)?);
    }
    let Counters { array_timeouts, array_logins, .. } = counters(&mut world)?;
    assert!(array_timeouts > 0 && array_logins == 2);
    world.read_back(OWNER, DISK)
}

#[test]
fn an_array_that_is_always_slower_than_the_deadline_still_serves() -> Verdict {
    let mut world = attached(|layout| {
        layout.speeds.array = secs(10);
        layout.hosts.iter_mut().for_each(|host| host.tuning.array_deadline = secs(1));
    })?;
    for first in (0..160).step_by(8) {
        world.read(OWNER, DISK, first..first + 8)?;
    }
    assert_eq!(counters(&mut world)?.array_logins, 5);
    Ok(())
}

#[test]
fn an_array_that_pauses_for_ten_minutes_fails_no_read_and_gets_few_logins() -> Verdict {
    let mut world = attached(|_| {})?;
    world.inject(Fault::ArrayStalls(OWNER));
    let read = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(0..8));
    world.run_for(secs(600))?;
    assert!(detail(&mut world)?.contains("no answer within"));
    world.heal();
    assert!(world.succeeds(read, secs(1))?);
    assert!(counters(&mut world)?.array_logins < 10);
    Ok(())
}

#[test]
fn logins_back_off_while_each_new_connection_breaks() -> Verdict {
    let mut world = attached(|_| {})?;
    world.set_weather(Weather { broken_array: 2, ..Weather::default() });
    let connection = world.connect(OWNER, DISK).expect("it is attached");
    for first in (0..DISK_SECTORS).step_by(32) {
        world.ask(connection, Ask::Read(first..first + 8));
    }
    world.run_for(secs(20))?;
    let logins = counters(&mut world)?.array_logins;
    assert!((10..50).contains(&logins), "{logins}");
    Ok(())
}

/// A login passes the array's queue, so it is prompt however long the reads take.
#[test]
fn reads_that_queue_for_longer_than_the_deadline_finish_although_logins_are_prompt() -> Verdict {
    let mut world = attached(|layout| {
        layout.speeds.array_ops_per_second = 200;
        layout.hosts.iter_mut().for_each(|host| host.tuning.array_deadline = ms(300));
    })?;
    // After an outage, the pause before each login is longer than the deadline.
    world.inject_for(Fault::VolumeOffline(DISK), secs(5));
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let reads: Vec<_> =
        (0..1000).map(|at| world.ask(guest, Ask::Read(at * 16..at * 16 + 8))).collect();
    let all_done = |world: &mut World| Ok(reads.iter().all(|read| world.answer(*read).is_some()));
    assert!(world.run_until(TIMEOUT, all_done)?);
    Ok(())
}

#[test]
fn an_error_from_the_array_is_timed_as_an_answer_and_a_lost_command_as_silence() -> Verdict {
    let mut world = attached(never_sweep_unasked)?;
    world.run_for(secs(10))?;
    world.spoil_sector(DISK, 0, UNREADABLE);
    assert!(try_read(&mut world, 0..1)?.is_some_and(|it| it.is_err()));
    assert!(report(&mut world)?.figures.is_some_and(|it| it.timings.array.is_some()));

    world.inject(Fault::ArrayStalls(OWNER));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(4096..4104));
    world.run_for(secs(4))?;
    // Through missed deadlines, and the pauses before each new login.
    for _ in 0..600 {
        let causes: Vec<_> = report(&mut world)?.slow.iter().map(|it| it.cause).collect();
        assert_eq!(causes, [Cause::ArrayUnreachable]);
        world.run_for(ms(100))?;
    }
    Ok(())
}

#[test]
fn an_idle_disk_notices_that_the_array_is_gone_and_that_it_is_back() -> Verdict {
    for fault in [Fault::ArrayDown, Fault::ArrayStalls(OWNER)] {
        let mut world = attached(|_| {})?;
        world.run_for(secs(100))?;
        assert!(report(&mut world)?.slow.is_empty());
        world.inject_for(fault, secs(70));
        world.run_for(secs(65))?;
        let causes: Vec<_> = report(&mut world)?.slow.iter().map(|it| it.cause).collect();
        assert_eq!(causes, [Cause::ArrayUnreachable]);
        world.run_for(secs(120))?;
        assert!(report(&mut world)?.slow.is_empty());
    }
    Ok(())
}

#[test]
fn a_takeover_reads_the_journal_in_long_steps_again_once_its_bad_sectors_have_healed() -> Verdict {
    let attach = Command::Attach { disk: DISK, force: true, accept_loss: false };
    for wait in (500..4000).step_by(100) {
        let mut world = owner_dies_after_one_frame(FRAMES[0])?;
        world.speeds_mut().array = ms(100);
        world.spoil_sector(DISK, DISK_SECTORS + 1, BAD_JOURNAL);
        let id = world.command(HEIR, attach.clone()).expect("it runs");
        world.run_for(ms(wait))?;
        world.lift(BAD_JOURNAL);
        let is_done = world.run_until(secs(15), |it| Ok(it.result(id).is_some()))?;
        assert!(is_done, "the sector healed after {wait} ms");
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

/// Giving a request up would ban the client that it shares with other disks.
#[test]
fn a_request_to_ceph_is_not_given_up_in_a_stall_that_ceph_outlasts() -> Verdict {
    let mut world = attached(|layout| layout.disks[0].spec.volume.uri = "rbd://pool/image".into())?;
    world.inject(Fault::ArrayStalls(OWNER));
    let read = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(0..8));
    world.run_for(secs(600))?;
    world.heal();
    assert!(world.succeeds(read, ms(100))?);
    let Counters { array_timeouts, array_logins, .. } = counters(&mut world)?;
    assert_eq!((array_timeouts, array_logins), (0, 1));
    Ok(())
}
