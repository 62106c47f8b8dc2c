//! Stories in which a volume goes back in time, but not as far as its last stamp, or without breaking
//! its sessions.

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Ask, Fault, JOB, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);

/// The snapshot has one write and its stamp. No other stamp is due for minutes.
fn with_snapshot(mut layout: Layout, seed: u64) -> Verdict<World> {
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
    let to_array =
        Command::Checkpoint { disk: DISK, keep_for_seconds: 3600, to_array: true, job: JOB };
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
    let mut world = with_snapshot(Layout::plain(3), seed)?;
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
    assert!((9..=11).contains(&stamp_reads), "{stamp_reads} reads of the stamp in ten seconds");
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
