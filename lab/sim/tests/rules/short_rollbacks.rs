//! Stories in which a volume goes back in time, but not as far as its last stamp, or without breaking
//! its sessions.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Command, DiskState, FORMATS, Policy};
use tandem_sim::{
    Ask, DiskLayout, Fault, JOB, Layout, Node, TIMEOUT, Verdict, World, ms, secs, us,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);

/// The snapshot has one write and its stamp. No other stamp is due for minutes.
pub fn with_snapshot(mut layout: Layout, seed: u64) -> Verdict<World> {
    layout.hosts.iter_mut().for_each(|host| host.tuning.stamp_interval = secs(3600));
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.run_for(secs(1))?;
    world.snapshot_volume(DISK);
    Ok(world)
}

/// The volume has destaged one more write than the snapshot has.
fn destaged_since_snapshot(seed: u64) -> Verdict<World> {
    let mut world = with_snapshot(Layout::plain(3), seed)?;
    world.write(OWNER, DISK, 0..8)?;
    assert!(world.run_until(TIMEOUT, |world| Ok(world.has_changed_since_snapshot(DISK, 0..8)))?);
    world.run_for(secs(2))?;
    Ok(world)
}

/// Once the log is gone, a host with an empty cache reads the volume.
fn drain_and_read_elsewhere(world: &mut World, owner: Node) -> Verdict {
    world.require(owner, Command::Detach { disk: DISK, force: true })?;
    world.attach(Node(2), DISK)?;
    world.read(Node(2), DISK, 0..8)
}

pub fn a_volume_slips_back_as_its_owner_dies(seed: u64) -> Verdict {
    let mut world = destaged_since_snapshot(seed)?;
    world.inject(Fault::Destroyed(OWNER));
    world.slip_volume_back(DISK);
    world.attach(HEIR, DISK)?;
    world.read(HEIR, DISK, 0..8)
}

pub fn a_volume_slips_back_under_its_owner(seed: u64) -> Verdict {
    let mut world = destaged_since_snapshot(seed)?;
    world.slip_volume_back(DISK);
    world.run_for(secs(600))?;
    world.inject(Fault::Down(OWNER));
    world.attach(HEIR, DISK)?;
    world.read(HEIR, DISK, 0..8)
}

pub fn a_volume_slips_back_at_a_handover(seed: u64) -> Verdict {
    let mut world = destaged_since_snapshot(seed)?;
    world.inject(Fault::ArrayStalls(OWNER));
    world.require(HEIR, Command::PrepareMigration(DISK))?;
    world.slip_volume_back(DISK);
    world.require(HEIR, Command::FinishMigration(DISK))?;
    world.run_for(secs(600))?;
    world.inject(Fault::Down(HEIR));
    world.attach(Node(2), DISK)?;
    world.read(Node(2), DISK, 0..8)
}

/// The volume is copied at each moment of a resize in turn, and slips back a little later if no host could
/// notice that. `is_struck` is told whether the entry has the new size by then.
fn slip_back_in_mid_resize(
    is_on_ceph: bool,
    grow: fn(&mut World, DiskId, u64) -> Command,
    is_struck: fn(bool) -> bool,
    seed: u64,
) -> Verdict {
    let mut slips = 0;
    for step in 0..60 {
        let mut layout = Layout::plain(3);
        layout.disks[0].is_on_ceph = is_on_ceph;
        let mut world = with_snapshot(layout, seed)?;
        world.inject(Fault::Isolated(OWNER));
        world.write(OWNER, DISK, 8..16)?;
        world.lift(Fault::Isolated(OWNER));
        world.run_for(secs(3))?;
        world.require(OWNER, Command::Drain(DISK))?;
        let old_bytes = world.entry(DISK).spec.size_bytes;
        let resize = grow(&mut world, DISK, 2 << 20);
        world.command(OWNER, resize.clone());
        world.run_for(ms(3) * step)?;
        world.snapshot_volume(DISK);
        world.run_for(ms(4))?;
        let has_switched = world.entry(DISK).spec.size_bytes > old_bytes;
        if world.is_snapshot_recent(DISK) && is_struck(has_switched) {
            slips += 1;
            world.slip_volume_back(DISK);
            world.require(OWNER, resize)?;
            world.read_back(OWNER, DISK)?;
        }
    }
    assert!(slips > 0);
    Ok(())
}

pub fn an_image_slips_back_as_it_grows(seed: u64) -> Verdict {
    slip_back_in_mid_resize(true, World::grow_volume, |_| true, seed)
}

pub fn a_volume_slips_back_before_its_journal_moves(seed: u64) -> Verdict {
    slip_back_in_mid_resize(false, World::grow_volume, |has_switched| !has_switched, seed)
}

pub fn a_volume_slips_back_after_its_journal_has_moved(seed: u64) -> Verdict {
    slip_back_in_mid_resize(false, World::grow_volume, |has_switched| has_switched, seed)
}

pub fn a_lun_slips_back_as_it_grows_into_its_journal(seed: u64) -> Verdict {
    let grow = |world: &mut World, disk, _| world.grow_into_journal(disk, 256 << 10);
    slip_back_in_mid_resize(false, grow, |_| true, seed)
}

/// The owner is lost at the switch, so only the entry can know that the zeros had a stamp.
#[test]
fn an_image_that_goes_back_to_before_its_new_space_was_zeroed_stops_the_next_owner() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].is_on_ceph = true;
    let mut world = with_snapshot(layout, 1)?;
    let resize = world.grow_volume(DISK, 2 << 20);
    world.command(OWNER, resize);
    let end = world.now() + TIMEOUT;
    while world.entry(DISK).old_size_bytes.is_none() {
        assert!(world.now() < end, "the disk does not grow");
        world.run_for(us(10))?;
    }
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::VolumeRolledBack(DISK));
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(5))?;
    stops_until_put_right(&mut world, HEIR)?;
    world.read_back(HEIR, DISK)
}

#[test]
fn a_drain_repeats_what_the_volume_has_lost() -> Verdict {
    let mut world = destaged_since_snapshot(1)?;
    world.slip_volume_back(DISK);
    drain_and_read_elsewhere(&mut world, OWNER)
}

#[test]
fn a_checkpoint_on_the_array_has_what_the_volume_had_lost() -> Verdict {
    let mut world = destaged_since_snapshot(1)?;
    world.slip_volume_back(DISK);
    let to_array = Command::Checkpoint {
        disk: DISK,
        keep_for_seconds: 3600,
        to_array: true,
        job: JOB,
        since: None,
        begun_by: None,
    };
    world.require(OWNER, to_array)?;
    assert!(world.has_changed_since_snapshot(DISK, 0..8));
    Ok(())
}

/// The owner's flash has failed and its peers are away, so the read of the clean block goes to the array.
#[test]
fn a_miss_that_outlasts_its_session_is_not_answered_from_a_volume_that_has_slipped_back() -> Verdict
{
    let mut world = destaged_since_snapshot(1)?;
    world.inject(Fault::FlashFails(OWNER));
    world.inject_for(Fault::Isolated(OWNER), ms(300));
    world.slip_volume_back(DISK);
    let read = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(0..8));
    assert!(world.succeeds(read, TIMEOUT)?);
    Ok(())
}

/// The heir has an empty cache, and the volume has a write and a stamp that the snapshot lacks.
fn cold_and_ahead_of_snapshot(seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.size_bytes = 16 << 20;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.snapshot_volume(DISK);
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
    world.attach(HEIR, DISK)?;
    world.run_for(secs(2))?;
    Ok(world)
}

pub fn a_volume_goes_back_under_its_sessions(seed: u64) -> Verdict {
    let mut world = cold_and_ahead_of_snapshot(seed)?;
    world.roll_back_under_sessions(DISK);
    let read = world.ask(world.connect(HEIR, DISK).expect("it is attached"), Ask::Read(0..8));
    world.wait_for_rollback_alarm(DISK)?;
    world.lift(Fault::VolumeRolledBack(DISK));
    assert!(world.succeeds(read, TIMEOUT)?);
    Ok(())
}

#[test]
fn a_disk_that_keeps_missing_reads_its_stamp_once_a_second_and_no_miss_is_slower() -> Verdict {
    let mut world = cold_and_ahead_of_snapshot(1)?;
    let (before, latency) = (world.totals().array_read_ops, world.speeds_mut().array);
    let mut waited = secs(0);
    for first in (1..=100).map(|it| it * 256) {
        let asked = world.now();
        world.read(HEIR, DISK, first..first + 8)?;
        waited += world.now() - asked;
        world.run_for(ms(100))?;
    }
    let stamp_reads = world.totals().array_read_ops - before - 100;
    assert!((9..=12).contains(&stamp_reads), "{stamp_reads} reads of the stamp in ten seconds");
    assert!(waited < latency * 150, "{waited:?}");
    Ok(())
}

/// No read of the stamp can show this: see `journal/bugs/volume-goes-back-unnoticed.md`.
#[test]
fn still_open_a_miss_is_wrong_for_a_second_after_a_rollback_under_its_session() -> Verdict {
    let mut world = cold_and_ahead_of_snapshot(1)?;
    world.read(HEIR, DISK, 1024..1032)?;
    world.roll_back_under_sessions(DISK);
    let broken = world.read(HEIR, DISK, 0..8).expect_err("the bug is fixed");
    assert_eq!(broken.promise, tandem_sim::Promise::LatestRead, "{broken}");
    Ok(())
}

pub fn writing_through() -> Layout {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    layout
}

fn written_through_since_snapshot(seed: u64) -> Verdict<World> {
    let mut world = with_snapshot(writing_through(), seed)?;
    world.write(OWNER, DISK, 0..8)?;
    Ok(world)
}

/// A guest's read waits while the disk is stopped, and is answered once the right volume is back.
pub fn stops_until_put_right(world: &mut World, node: Node) -> Verdict {
    assert!(world.run_until(TIMEOUT, |world| Ok(world.connect(node, DISK).is_some()))?);
    let read = world.ask(world.connect(node, DISK).expect("it is exported"), Ask::Read(0..8));
    world.wait_for_rollback_alarm(DISK)?;
    world.lift(Fault::VolumeRolledBack(DISK));
    assert!(world.succeeds(read, TIMEOUT)?);
    Ok(())
}

pub fn a_volume_loses_a_write_through_in_a_power_cut(seed: u64) -> Verdict {
    stops_after_a_power_cut(&mut written_through_since_snapshot(seed)?)
}

/// The volume comes back as its snapshot.
pub fn stops_after_a_power_cut(world: &mut World) -> Verdict {
    (0..3).for_each(|node| world.inject_for(Fault::Down(Node(node)), ms(100)));
    world.inject(Fault::VolumeRolledBack(DISK));
    stops_until_put_right(world, OWNER)
}

pub fn a_volume_loses_a_write_through_at_a_handover(seed: u64) -> Verdict {
    let mut world = written_through_since_snapshot(seed)?;
    world.require(HEIR, Command::PrepareMigration(DISK))?;
    world.inject(Fault::ArrayStalls(OWNER));
    world.inject(Fault::VolumeRolledBack(DISK));
    world.command(HEIR, Command::FinishMigration(DISK));
    world.run_for(secs(1))?;
    stops_until_put_right(&mut world, HEIR)
}

/// The destination never reaches the array, and the next owner has no reason to ask the source.
#[test]
fn a_lost_write_through_from_before_a_handover_also_stops_the_owner_after_next() -> Verdict {
    let mut world = written_through_since_snapshot(1)?;
    world.require(HEIR, Command::PrepareMigration(DISK))?;
    world.snapshot_volume(DISK);
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::ArrayCut(HEIR));
    world.inject(Fault::ArrayStalls(OWNER));
    world.inject(Fault::VolumeRolledBack(DISK));
    world.command(HEIR, Command::FinishMigration(DISK));
    world.run_for(secs(1))?;
    assert_eq!(world.entry(DISK).owner.map(|it| Node::of(it.host)), Some(HEIR));
    world.command(Node(2), Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(5))?;
    stops_until_put_right(&mut world, Node(2))
}

#[test]
fn a_lost_frame_of_the_journal_stops_the_disk() -> Verdict {
    let mut world = with_snapshot(Layout::plain(3), 1)?;
    world.inject(Fault::Isolated(OWNER));
    world.write(OWNER, DISK, 0..8)?;
    assert!(!world.has_changed_since_snapshot(DISK, 0..8), "it was not written through");
    world.inject_for(Fault::Down(OWNER), ms(100));
    world.lift(Fault::Isolated(OWNER));
    world.inject(Fault::VolumeRolledBack(DISK));
    stops_until_put_right(&mut world, OWNER)
}

#[test]
fn a_disk_that_its_counter_has_stopped_stays_stopped_when_its_owner_dies() -> Verdict {
    let mut world = written_through_since_snapshot(1)?;
    world.inject(Fault::VolumeRolledBack(DISK));
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(0..8));
    world.wait_for_rollback_alarm(DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::Destroyed(OWNER));
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(5))?;
    stops_until_put_right(&mut world, HEIR)
}

#[test]
fn no_ledger_stops_a_disk_for_a_write_through_that_a_restore_has_given_up() -> Verdict {
    for accepted_at in [OWNER, HEIR] {
        let mut world = written_through_since_snapshot(1)?;
        world.inject(Fault::VolumeRolledBack(DISK));
        world.accept_restore(accepted_at, DISK)?;
        world.attach(OWNER, DISK)?;
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

#[test]
fn a_counter_that_cannot_be_written_is_reported_and_holds_no_write_back() -> Verdict {
    let mut world = with_snapshot(writing_through(), 1)?;
    let is_reported = |world: &mut World| -> Verdict<bool> {
        let report = world.report(OWNER)?.expect("the owner runs");
        Ok(report.disks[0].figures.as_ref().is_some_and(|it| it.stamps_refused))
    };
    let sector = JournalSuperblock::counter_sector(&world.entry(DISK).spec).start / SECTOR_BYTES;
    world.spoil_sector(DISK, sector, Fault::UnwritableSectors(DISK));
    world.write(OWNER, DISK, 0..8)?;
    assert!(is_reported(&mut world)?);
    world.heal();
    world.run_for(secs(11))?;
    world.write(OWNER, DISK, 0..8)?;
    assert!(!is_reported(&mut world)?);
    Ok(())
}

#[test]
fn a_lost_write_through_stops_the_disk_before_an_upgrade_is_committed_too() -> Verdict {
    let mut world = with_snapshot(Layout { format: FORMATS.oldest, ..writing_through() }, 1)?;
    // The first one brings the superblock's entry up to date.
    world.write(OWNER, DISK, 0..8)?;
    world.snapshot_volume(DISK);
    world.write(OWNER, DISK, 0..8)?;
    stops_after_a_power_cut(&mut world)
}

#[test]
fn writes_through_that_end_together_share_a_counter() -> Verdict {
    let mut world = with_snapshot(writing_through(), 1)?;
    let (guest, before) = (world.connect(OWNER, DISK).expect("it is attached"), world.totals());
    let writes = Vec::from_iter((0..32).map(|at| world.ask(guest, Ask::Write(at * 8..at * 8 + 8))));
    for write in writes {
        assert!(world.succeeds(write, TIMEOUT)?);
    }
    let extra = world.totals().array_write_ops - before.array_write_ops - 32;
    assert!((1..=3).contains(&extra), "{extra} writes of the counter");
    Ok(())
}

pub fn a_volume_loses_a_write_through_as_its_owner_dies(seed: u64) -> Verdict {
    let mut world = written_through_since_snapshot(seed)?;
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::VolumeRolledBack(DISK));
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    stops_until_put_right(&mut world, HEIR)
}

/// Only the owner's ledger knew: see `journal/bugs/volume-goes-back-unnoticed.md`.
#[test]
fn still_open_a_recent_write_through_is_lost_unnoticed_with_an_owner_that_had_no_peers() -> Verdict
{
    let mut world = with_snapshot(writing_through(), 1)?;
    world.inject(Fault::Isolated(OWNER));
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::VolumeRolledBack(DISK));
    let broken = world.attach(HEIR, DISK).expect_err("the bug is fixed");
    assert_eq!(broken.promise, tandem_sim::Promise::LatestRead, "{broken}");
    assert_ne!(world.state(DISK)?, Some(DiskState::Stopped));
    Ok(())
}

/// Each session lasts for less than the usual time between flushes, or between stamps.
#[test]
fn a_drain_keeps_much_of_each_sessions_work_although_they_keep_breaking() -> Verdict {
    const WRITES: u64 = 2000;
    for session in [ms(700), secs(5)] {
        let mut layout = Layout::plain(3);
        layout.disks[0] = DiskLayout::new(1, 256 << 20);
        layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
        layout.speeds.array_ops_per_second = 200;
        let mut world = World::new(layout, 1);
        world.attach(OWNER, DISK)?;
        for first in (0..WRITES).map(|it| it * 256) {
            world.write(OWNER, DISK, first..first + 1)?;
        }
        let before = world.totals().array_write_ops;
        let spent = |world: &World| world.totals().array_write_ops - before;
        let drain = world.command(OWNER, Command::Drain(DISK)).expect("the owner runs");
        while world.result(drain).is_none() {
            let so_far = spent(&world);
            world.run_until(TIMEOUT, |it| Ok(spent(it) > so_far || it.result(drain).is_some()))?;
            world.run_for(session)?;
            world.inject_for(Fault::ArrayDown, ms(1));
            world.run_for(ms(10))?;
            assert!(spent(&world) < 3 * WRITES, "sessions of {session:?} waste most writes");
        }
    }
    Ok(())
}

/// The disk is so new that its entry has no stamp, and its second owner is lost as it opens its epoch.
#[test]
fn a_lost_write_through_from_before_a_takeover_also_stops_the_owner_after_next() -> Verdict {
    let mut world = World::new(writing_through(), 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.snapshot_volume(DISK);
    world.write(OWNER, DISK, 0..8)?;
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    let end = world.now() + TIMEOUT;
    while world.entry(DISK).owner.is_none_or(|it| it.host != HEIR.id()) {
        assert!(world.now() < end, "the disk does not open");
        world.run_for(us(100))?;
    }
    world.inject(Fault::Destroyed(HEIR));
    world.run_for(secs(1))?;
    world.inject(Fault::VolumeRolledBack(DISK));
    world.command(Node(2), Command::Attach { disk: DISK, force: true, accept_loss: false });
    stops_until_put_right(&mut world, Node(2))
}

#[test]
fn the_first_host_to_boot_does_not_stamp_over_a_lost_write_through() -> Verdict {
    for first in [Node(1), Node(2)] {
        let mut world = written_through_since_snapshot(1)?;
        stops_although_one_host_boots_early(&mut world, first)?;
    }
    Ok(())
}

#[test]
fn nor_does_a_former_partner() -> Verdict {
    for first in [Node(1), Node(2)] {
        let mut world = with_snapshot(writing_through(), 1)?;
        world.inject(Fault::Down(first));
        world.run_for(secs(5))?;
        world.write(OWNER, DISK, 0..8)?;
        stops_although_one_host_boots_early(&mut world, first)?;
    }
    Ok(())
}

#[test]
fn a_drain_does_not_wait_for_hosts_that_may_know_a_counter() -> Verdict {
    let mut world = World::new(writing_through(), 1);
    world.attach(OWNER, DISK)?;
    [OWNER, Node(2)].into_iter().for_each(|node| world.inject(Fault::Down(node)));
    world.run_for(secs(60))?;
    world.require(HEIR, Command::Drain(DISK))
}

fn stops_although_one_host_boots_early(world: &mut World, first: Node) -> Verdict {
    world.heal();
    (0..3).for_each(|node| world.inject(Fault::Down(Node(node))));
    world.inject(Fault::VolumeRolledBack(DISK));
    world.lift(Fault::Down(first));
    world.run_for(secs(60))?;
    (0..3).map(Node).filter(|it| *it != first).for_each(|it| world.lift(Fault::Down(it)));
    stops_until_put_right(world, OWNER)
}
