//! Incremental backups. The checker holds every export's map against the guests' writes and the two images.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::{JournalSuperblock, MapArea};
use tandem_protocol::{Action, ArrayOp, Breakage, Change, Command, Gap, JobName, Policy, Refusal};
use tandem_sim::{Ask, Fault, Layout, Node, TIMEOUT, Trap, Verdict, World, ms, secs, us};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);

fn job(night: u32) -> JobName {
    JobName::new(&format!("night-{night}")).expect("it is a valid name")
}

fn checkpoint(night: u32, since: u32) -> Command {
    let (job, since) = (job(night), Some(job(since)));
    Command::Checkpoint {
        disk: DISK,
        keep_for_seconds: 3600,
        to_array: false,
        job,
        since,
        begun_by: None,
    }
}

/// Copies a new checkpoint, and returns how it differs from that of the night before.
fn back_up(world: &mut World, node: Node, night: u32) -> Verdict<Result<u64, Gap>> {
    world.require(node, checkpoint(night, night - 1))?;
    world.back_up(node, DISK)?;
    world.require(node, Command::ReleaseCheckpoint(DISK, Some(job(night))))?;
    Ok(world.entry(DISK).comparison().map_or(Err(Gap::OlderRelease), |it| it.marked))
}

fn marked_sectors(world: &mut World, node: Node, night: u32) -> Verdict<Vec<(u64, u64)>> {
    back_up(world, node, night)?.expect("the changes are known");
    Ok(world.marked_sectors(DISK))
}

/// A disk that has had no checkpoint.
fn untracked(mut layout: Layout, hold_seconds: u64, seed: u64) -> Verdict<World> {
    layout.disks[0].prefilled = true;
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(hold_seconds));
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..64)?;
    Ok(world)
}

/// Hosts that destage nothing unasked, and a disk that has had its first backup.
fn scene_of(layout: Layout, seed: u64) -> Verdict<World> {
    let mut world = untracked(layout, 3600, seed)?;
    assert!(back_up(&mut world, OWNER, 1)?.is_err());
    Ok(world)
}

fn scene(seed: u64) -> Verdict<World> {
    scene_of(Layout::plain(3), seed)
}

pub fn an_owner_dies_between_a_drain_and_a_backup(seed: u64) -> Verdict {
    let mut world = scene(seed)?;
    world.write(OWNER, DISK, 81..83)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(HEIR, DISK)?;
    assert_eq!(marked_sectors(&mut world, HEIR, 2)?, [(80, 88)]);
    Ok(())
}

pub fn a_dirty_disk_is_backed_up(seed: u64) -> Verdict {
    let mut world = scene(seed)?;
    world.write(OWNER, DISK, 80..88)?;
    back_up(&mut world, OWNER, 2).map(drop)
}

pub fn a_dirty_disk_moves_between_two_backups(seed: u64) -> Verdict {
    let mut world = scene(seed)?;
    world.write(OWNER, DISK, 80..88)?;
    if seed.is_multiple_of(2) {
        world.require(HEIR, Command::PrepareMigration(DISK))?;
    } else {
        world.inject(Fault::Destroyed(OWNER));
        world.attach(HEIR, DISK)?;
    }
    world.write(HEIR, DISK, 160..168)?;
    world.require(HEIR, Command::Drain(DISK))?;
    assert_eq!(marked_sectors(&mut world, HEIR, 2)?, [(80, 88), (160, 168)]);
    Ok(())
}

pub fn an_owner_dies_between_a_write_through_and_a_backup(seed: u64) -> Verdict {
    write_without_mirrors_and_die(scene(seed)?, None)
}

fn write_without_mirrors_and_die(mut world: World, also: Option<Fault>) -> Verdict {
    world.inject(Fault::Isolated(OWNER));
    world.run_for(secs(30))?;
    also.into_iter().for_each(|fault| world.inject(fault));
    let write = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(80..88));
    assert!(world.succeeds(write, secs(2))?);
    assert_eq!(world.report(OWNER)?.map(|it| it.counters.write_throughs), Some(1));
    world.inject(Fault::Down(OWNER));
    world.heal();
    world.run_for(secs(10))?;
    assert_eq!(marked_sectors(&mut world, OWNER, 2)?, [(80, 88)]);
    Ok(())
}

/// Each night's run dies, so that many maps lie between the last good backup and the next.
pub fn many_runs_die_between_two_backups(seed: u64) -> Verdict {
    let mut world = scene(seed)?;
    let sectors = |night: u32| (16 * u64::from(night), 16 * u64::from(night) + 8);
    for night in 2..20 {
        world.write(OWNER, DISK, sectors(night).0..sectors(night).1)?;
        world.require(OWNER, checkpoint(night, 1))?;
        world.back_up(OWNER, DISK)?;
        assert_eq!(world.marked_sectors(DISK), Vec::from_iter((2..=night).map(sectors)));
        world.require(OWNER, Command::ReleaseCheckpoint(DISK, Some(job(night))))?;
    }
    Ok(())
}

#[test]
fn the_map_is_exact_after_a_migration_and_after_a_fail_over() -> Verdict {
    (0..4).try_for_each(a_dirty_disk_moves_between_two_backups)
}

#[test]
fn a_write_with_neither_mirrors_nor_registry_is_answered_and_is_not_missed() -> Verdict {
    write_without_mirrors_and_die(scene(1)?, Some(Fault::RegistryCut(OWNER)))
}

#[test]
fn what_is_written_or_trimmed_during_a_backup_belongs_to_the_next() -> Verdict {
    let mut world = scene(1)?;
    world.write(OWNER, DISK, 80..88)?;
    world.require(OWNER, checkpoint(2, 1))?;
    world.write(OWNER, DISK, 160..168)?;
    let trim = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Zero(400..800));
    assert!(world.succeeds(trim, TIMEOUT)?);
    let refusal = Refusal::OtherSince("--since night-1".into());
    assert_eq!(world.order(OWNER, checkpoint(2, 0))?, Err(refusal));
    assert_eq!(marked_sectors(&mut world, OWNER, 2)?, [(80, 88)]);
    assert_eq!(world.entry(DISK).comparison().map(|it| it.marked), Some(Ok(8 * SECTOR_BYTES)));
    assert_eq!(marked_sectors(&mut world, OWNER, 3)?, [(160, 168), (400, 800)]);
    assert_eq!(marked_sectors(&mut world, OWNER, 4)?, []);
    Ok(())
}

#[test]
fn a_disk_that_has_grown_has_its_writes_and_its_new_space_marked() -> Verdict {
    for (is_on_ceph, moves_superblock) in [(false, true), (false, false), (true, true)] {
        let mut layout = Layout::plain(3);
        layout.disks[0].is_on_ceph = is_on_ceph;
        let mut world = scene_of(layout, 1)?;
        let end = world.entry(DISK).spec.size_bytes / SECTOR_BYTES;
        world.write(OWNER, DISK, 80..88)?;
        world.require(OWNER, Command::Drain(DISK))?;
        world.write(OWNER, DISK, 160..168)?;
        let grow = if moves_superblock { World::grow_volume } else { World::grow_into_journal };
        let resize = grow(&mut world, DISK, 128 << 10);
        world.require(OWNER, resize)?;
        assert_eq!(marked_sectors(&mut world, OWNER, 2)?, [(80, 88), (160, 168), (end, end + 256)]);
    }
    Ok(())
}

#[test]
fn after_anything_doubtful_one_backup_is_full_and_says_why() -> Verdict {
    type Event = fn(&mut World) -> Verdict;
    let detach: Event = |world| {
        world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        world.attach(OWNER, DISK)
    };
    let recover: Event = |world| {
        world.inject(Fault::RegistryEmptied);
        world.recover(false).map(drop)
    };
    let restore: Event = |world| {
        world.snapshot_volume(DISK);
        world.require(OWNER, Command::Drain(DISK))?;
        world.inject(Fault::VolumeRolledBack(DISK));
        world.inject_for(Fault::Down(OWNER), ms(100));
        world.wait_for_rollback_alarm(DISK)?;
        world.accept_restore(OWNER, DISK)
    };
    let write_through: Event = |world| {
        [Policy::WriteThrough, Policy::WriteBack].into_iter().try_for_each(|policy| {
            let change = Change::Protection { copies: None, policy: Some(policy) };
            world.require(OWNER, Command::Change(DISK, change.into(), None))
        })
    };
    for (event, why) in [
        (detach, Gap::Detach),
        (recover, Gap::Recovery),
        (restore, Gap::Rollback),
        (write_through, Gap::WriteThrough),
    ] {
        let mut world = scene(1)?;
        event(&mut world)?;
        assert_eq!(back_up(&mut world, OWNER, 2)?, Err(why));
        let end = world.entry(DISK).spec.size_bytes / SECTOR_BYTES;
        assert_eq!(world.marked_sectors(DISK), [(0, end)]);
        assert_eq!(marked_sectors(&mut world, OWNER, 3)?, []);
    }
    Ok(())
}

#[test]
fn no_map_is_kept_before_the_upgrade_is_committed() -> Verdict {
    let mut world = scene_of(Layout { format: 3, ..Layout::plain(3) }, 1)?;
    assert_eq!((&world.entry(DISK).written, world.entry(DISK).short_ring_from), (&None, None));
    world.commit_upgrade();
    world.run_for(secs(5))?;
    assert_eq!(back_up(&mut world, OWNER, 3)?, Err(Gap::OlderRelease));
    assert_eq!(marked_sectors(&mut world, OWNER, 4)?, []);
    Ok(())
}

/// The first sector of the map of a disk's first checkpoint.
fn first_map_sector(world: &World) -> u64 {
    let spec = &world.entry(DISK).spec;
    let ring_end = JournalSuperblock::extent(spec).start;
    (ring_end - MapArea::bytes_in(ring_end - spec.size_bytes)) / SECTOR_BYTES
}

#[test]
fn a_map_that_the_array_has_spoilt_stops_no_write_and_marks_everything() -> Verdict {
    let faults = [None, Some(Fault::UnreadableJournal(DISK)), Some(Fault::UnwritableSectors(DISK))];
    for (fault, has_mirrors) in faults.into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut world = scene(1)?;
        let sector = first_map_sector(&world);
        match fault {
            Some(fault) => world.spoil_sector(DISK, sector, fault),
            None => world.leave_junk(DISK, sector),
        }
        if !has_mirrors {
            world.inject_for(Fault::Isolated(OWNER), secs(40));
            world.run_for(secs(30))?;
        }
        world.write(OWNER, DISK, 80..88)?;
        world.require(OWNER, Command::Drain(DISK))?;
        world.inject_for(Fault::Down(OWNER), ms(100));
        world.run_for(secs(30))?;
        assert_eq!(back_up(&mut world, OWNER, 2)?, Err(Gap::Damaged));
    }
    Ok(())
}

#[test]
fn a_volume_that_slips_back_at_any_moment_of_a_drain_loses_no_mark() -> Verdict {
    let mut slips = 0;
    for moment in 0..60 {
        let mut world = scene(1)?;
        world.require(OWNER, Command::Drain(DISK))?;
        world.write(OWNER, DISK, 80..88)?;
        world.snapshot_volume(DISK);
        world.command(OWNER, Command::Drain(DISK));
        world.run_for(us(500) * moment)?;
        if world.is_snapshot_recent(DISK) {
            let map = first_map_sector(&world);
            slips += u32::from(world.has_changed_since_snapshot(DISK, map..map + 1));
            world.slip_volume_back(DISK);
        }
        world.require(OWNER, Command::Drain(DISK))?;
        world.inject(Fault::Destroyed(OWNER));
        world.attach(HEIR, DISK)?;
        assert_eq!(marked_sectors(&mut world, HEIR, 2)?, [(80, 88)]);
    }
    assert!(slips > 0, "the volume never lost a write of the map");
    Ok(())
}

#[test]
fn the_journal_goes_round_its_shorter_ring_and_harms_neither_frames_nor_maps() -> Verdict {
    let mut world = scene(1)?;
    world.inject(Fault::Isolated(OWNER));
    for count in 1.. {
        // A write that the array cannot take in place goes to the journal.
        world.spoil_sector(DISK, 128, Fault::UnwritableSectors(DISK));
        world.write(OWNER, DISK, 128..192)?;
        world.lift(Fault::UnwritableSectors(DISK));
        world.inject_for(Fault::Down(OWNER), ms(100));
        world.lift(Fault::Isolated(OWNER));
        world.run_for(secs(10))?;
        world.read(OWNER, DISK, 128..192)?;
        world.require(OWNER, Command::Drain(DISK))?;
        assert!(world.entry(DISK).journal_head >= count * (32 << 10), "a frame was not found");
        if count == 70 {
            break;
        }
        world.inject(Fault::Isolated(OWNER));
    }
    assert_eq!(marked_sectors(&mut world, OWNER, 2)?, [(128, 192)]);
    Ok(())
}

#[test]
fn a_checkpoint_without_an_earlier_job_needs_no_array_and_spoils_no_map() -> Verdict {
    let mut world = scene(1)?;
    world.write(OWNER, DISK, 80..88)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayCut(OWNER));
    let (job, since) = (job(9), None);
    let plain = Command::Checkpoint {
        disk: DISK,
        keep_for_seconds: 60,
        to_array: false,
        job,
        since,
        begun_by: None,
    };
    let began = world.now();
    world.require(OWNER, plain)?;
    assert!(world.now() - began < secs(3));
    world.require(OWNER, Command::ReleaseCheckpoint(DISK, Some(job)))?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(HEIR, DISK)?;
    assert_eq!(marked_sectors(&mut world, HEIR, 2)?, [(80, 88)]);
    Ok(())
}

#[test]
fn a_checkpoint_that_waits_for_the_array_gives_way_to_its_guest() -> Verdict {
    let mut world = scene(1)?;
    world.inject_for(Fault::ArrayCut(OWNER), secs(10));
    let order = world.command(OWNER, checkpoint(2, 1)).expect("the owner runs");
    world.write(OWNER, DISK, 80..88)?;
    world.inject_for(Fault::Isolated(OWNER), secs(20));
    world.run_for(secs(5))?;
    world.write(OWNER, DISK, 160..168)?;
    assert_eq!(world.result(order), Some(&Err(Refusal::NoCheckpoint(Breakage::WriteThrough))));
    world.run_for(secs(30))?;
    assert_eq!(marked_sectors(&mut world, OWNER, 2)?, [(80, 88), (160, 168)]);
    Ok(())
}

/// The right volume is back before any login has seen the old copy.
#[test]
fn a_map_that_was_read_from_an_old_copy_of_the_volume_is_read_again() -> Verdict {
    let mut world = scene(1)?;
    world.snapshot_volume(DISK);
    world.write(OWNER, DISK, 80..88)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject_for(Fault::Down(OWNER), ms(100));
    world.run_for(secs(10))?;
    world.write(OWNER, DISK, 160..168)?;
    world.command(OWNER, Command::Drain(DISK));
    assert!(world.run_until(TIMEOUT, |it| Ok(it.has_changed_since_snapshot(DISK, 160..168)))?);
    world.roll_back_under_sessions(DISK);
    let bait = |action: &Action| matches!(action, Action::Array { request: ArrayOp::Write { data, .. }, .. } if data.starts_with(b"TDW2"));
    world.set_trap(Trap { bait, before: true, fault: Fault::ArrayCut, lasts: secs(2) });
    world.run_for(secs(1))?;
    world.lift(Fault::VolumeRolledBack(DISK));
    world.run_for(secs(10))?;
    assert_eq!(marked_sectors(&mut world, OWNER, 2)?, [(80, 88), (160, 168)]);
    Ok(())
}

/// Has an owner without mirrors overwrite one block until its journal's tail has reached a sector of the
/// volume, and waits for destage. A drain would also bring the superblock up to date.
fn advance_journal_to(world: &mut World, sector: u64) -> Verdict {
    let bytes = sector * SECTOR_BYTES - world.entry(DISK).spec.size_bytes;
    // A write that the array cannot take in place goes to the journal.
    world.spoil_sector(DISK, 128, Fault::UnwritableSectors(DISK));
    while world.report(OWNER)?.expect("the owner runs").counters.journal_bytes < bytes {
        world.write(OWNER, DISK, 128..144)?;
    }
    world.lift(Fault::UnwritableSectors(DISK));
    assert!(world.run_until(TIMEOUT, |it| Ok(it.entry(DISK).journal_head >= bytes))?);
    Ok(())
}

/// A disk with no mirror and no checkpoint, whose journal's tail is just before the maps' place.
fn near_the_rings_end(seed: u64) -> Verdict<World> {
    let mut world = untracked(Layout::plain(3), 5, seed)?;
    world.inject(Fault::Isolated(OWNER));
    let sector = first_map_sector(&world) - 40;
    advance_journal_to(&mut world, sector)?;
    Ok(world)
}

/// The journal's head has just entered the maps' place, and the superblock's has not.
fn just_past_the_short_ring(seed: u64) -> Verdict<World> {
    let mut world = near_the_rings_end(seed)?;
    let sector = first_map_sector(&world) + 40;
    advance_journal_to(&mut world, sector)?;
    Ok(world)
}

pub fn all_but_the_volume_is_lost_during_a_first_checkpoint(seed: u64) -> Verdict {
    let mut world = just_past_the_short_ring(seed)?;
    world.require(OWNER, checkpoint(1, 0))?;
    assert!(world.entry(DISK).short_ring_from.is_some());
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::RegistryEmptied);
    assert_eq!(world.recover(false)?, []);
    world.attach(HEIR, DISK)?;
    world.read(HEIR, DISK, 128..144).map(drop)
}

#[test]
fn an_empty_journal_makes_way_for_the_maps_wherever_it_has_got_to() -> Verdict {
    let mut world = near_the_rings_end(1)?;
    assert_eq!(back_up(&mut world, OWNER, 1)?, Err(Gap::UnknownJob));
    assert_eq!(world.entry(DISK).short_ring_from, Some(world.entry(DISK).journal_head));
    let ring_end = JournalSuperblock::extent(&world.entry(DISK).spec).start / SECTOR_BYTES;
    advance_journal_to(&mut world, ring_end + 4000)?;
    assert_eq!(marked_sectors(&mut world, OWNER, 2)?, [(128, 144)]);
    Ok(())
}

#[test]
fn a_first_checkpoint_is_made_without_a_map_if_the_superblock_is_refused() -> Verdict {
    let mut world = just_past_the_short_ring(1)?;
    for offset in JournalSuperblock::extent(&world.entry(DISK).spec).step_by(512) {
        world.spoil_sector(DISK, offset / SECTOR_BYTES, Fault::UnwritableSectors(DISK));
    }
    assert_eq!(back_up(&mut world, OWNER, 1)?, Err(Gap::Damaged));
    world.lift(Fault::UnwritableSectors(DISK));
    assert_eq!(back_up(&mut world, OWNER, 2)?, Err(Gap::Damaged));
    assert_eq!(marked_sectors(&mut world, OWNER, 3)?, []);
    Ok(())
}

#[test]
fn the_backup_after_an_accepted_loss_is_full() -> Verdict {
    let mut world = scene_of(Layout::plain(5), 1)?;
    let holders = world.entry(DISK).holders.clone();
    let (lost, left): (Vec<_>, Vec<_>) =
        (0..5).map(Node).partition(|node| holders.iter().any(|it| it.host == node.id()));
    world.allow_loss();
    lost.iter().for_each(|node| world.inject(Fault::Destroyed(*node)));
    lost.iter().for_each(|node| world.retire(*node));
    world.require(left[0], Command::Attach { disk: DISK, force: true, accept_loss: true })?;
    world.write(left[0], DISK, 0..64)?;
    assert_eq!(back_up(&mut world, left[0], 2)?, Err(Gap::Loss));
    assert_eq!(marked_sectors(&mut world, left[0], 3)?, []);
    Ok(())
}
