//! Scenes in which a host with several drives answers, while one of them has let it down.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState, Refusal};
use tandem_sim::{DriveFault, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// Hosts with two drives each, and a disk whose only write has just been acknowledged. Returns its mirror too.
fn scene(hosts: u16, standbys: usize, seed: u64) -> Verdict<(World, Node)> {
    let mut layout = Layout::plain(hosts);
    for host in &mut layout.hosts {
        (host.drives, host.shards) = (2, 1 + seed as usize % 3);
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), standbys);
    }
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    let mut others = (1..hosts.into()).map(Node);
    let mirror =
        others.find(|it| !world.record_bays(*it, DISK).is_empty()).expect("it has two copies");
    Ok((world, mirror))
}

/// A fault of the drive that has the write.
fn at_the_write(world: &World, fault: DriveFault, node: Node) -> Fault {
    Fault::Drive(fault, node, world.record_bays(node, DISK)[0])
}

pub fn a_drive_dies_some_time_before_the_owner(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(2, 0, seed)?;
    world.inject_for(Fault::ArrayCut(OWNER), secs(10));
    world.inject(at_the_write(&world, DriveFault::Dies, mirror));
    world.run_for(secs(10))?;
    world.inject_for(Fault::Wiped(OWNER), ms(1));
    world.read_back(OWNER, DISK)
}

pub fn a_suspect_drive_dies_with_the_owner(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(2, 0, seed)?;
    let death = at_the_write(&world, DriveFault::Dies, mirror);
    world.inject_for(Fault::ArrayCut(OWNER), secs(10));
    world.inject(at_the_write(&world, DriveFault::IsUnrecognisable, mirror));
    world.run_for(secs(10))?;
    world.inject(death);
    world.inject_for(Fault::Wiped(OWNER), secs(1));
    world.read_back(OWNER, DISK)
}

/// The owner's copy is gone, and the mirror's is out of reach for a while.
fn fail_both_copies(world: &mut World, mirror: Node) {
    world.inject(at_the_write(world, DriveFault::Dies, OWNER));
    world.inject_for(at_the_write(world, DriveFault::Fails, mirror), secs(10));
}

pub fn a_guest_reads_while_the_last_copy_is_away(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(2, 0, seed)?;
    fail_both_copies(&mut world, mirror);
    world.read_back(OWNER, DISK)
}

pub fn a_mirror_is_replaced_while_the_last_copy_is_away(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(3, 0, seed)?;
    fail_both_copies(&mut world, mirror);
    world.set_evacuating(mirror, true);
    world.run_for(secs(12))?;
    world.read_back(OWNER, DISK)
}

fn the_last_copy_is_away_during_a_takeover(fault: DriveFault, seed: u64) -> Verdict {
    let (mut world, mirror) = scene(3, 1, seed)?;
    world.inject_for(at_the_write(&world, fault, mirror), secs(10));
    world.inject_for(Fault::Wiped(OWNER), secs(1));
    world.run_for(secs(5))?;
    world.state(DISK)?;
    world.read_back(OWNER, DISK)
}

pub fn the_last_copy_is_on_a_failed_drive(seed: u64) -> Verdict {
    the_last_copy_is_away_during_a_takeover(DriveFault::Fails, seed)
}

pub fn the_last_copy_is_on_a_missing_drive(seed: u64) -> Verdict {
    the_last_copy_is_away_during_a_takeover(DriveFault::IsAbsent, seed)
}

fn the_last_copy_is_given_up(restarts: bool, seed: u64) -> Verdict {
    let (mut world, mirror) = scene(2, 0, seed)?;
    let drive = world.drive_id(mirror, world.record_bays(mirror, DISK)[0]);
    world.allow_loss();
    world.inject(at_the_write(&world, DriveFault::Dies, mirror));
    world.inject_for(Fault::Wiped(OWNER), secs(2));
    world.run_for(secs(1))?;
    world.require(mirror, Command::RemoveDrive { drive, force: true })?;
    if restarts {
        world.inject_for(Fault::Down(mirror), ms(1));
    }
    world.run_for(secs(10))?;
    if world.state(DISK)? == Some(DiskState::Lost) { Ok(()) } else { world.read_back(OWNER, DISK) }
}

pub fn a_running_mirror_gives_up_the_last_copy(seed: u64) -> Verdict {
    the_last_copy_is_given_up(false, seed)
}

pub fn a_mirror_gives_up_the_last_copy_and_restarts(seed: u64) -> Verdict {
    the_last_copy_is_given_up(true, seed)
}

/// Every host loses power, and the owner's drives come back as they were before one was replaced.
pub fn all_drives_go_back_past_a_replacement(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(2, 0, seed)?;
    world.snapshot(OWNER);
    let drive = world.drive_id(OWNER, seed as usize % 2);
    world.require(OWNER, Command::RemoveDrive { drive, force: false })?;
    world.check_drives()?;
    world.write(OWNER, DISK, 0..16)?;
    world.inject_for(Fault::Down(mirror), ms(1));
    world.inject_for(Fault::RolledBack(OWNER), ms(1));
    world.read_back(OWNER, DISK)?;
    world.check_drives()
}

#[test]
fn drives_that_go_back_past_a_replacement_need_no_operator() -> Verdict {
    (0..30).try_for_each(all_drives_go_back_past_a_replacement)
}

pub fn the_drive_with_the_last_copy_is_removed(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(2, 0, seed)?;
    let drive = world.drive_id(mirror, world.record_bays(mirror, DISK)[0]);
    world.inject_for(Fault::Wiped(OWNER), secs(2));
    world.require(mirror, Command::RemoveDrive { drive, force: false })?;
    world.inject_for(Fault::Down(mirror), ms(1));
    world.read_back(OWNER, DISK)
}

pub fn a_drive_is_removed_just_after_the_other_has_died(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(2, 0, seed)?;
    let death = at_the_write(&world, DriveFault::Dies, mirror);
    let drive = world.drive_id(mirror, 1 - world.record_bays(mirror, DISK)[0]);
    world.inject(death);
    let id = world.command(mirror, Command::RemoveDrive { drive, force: seed % 2 == 1 });
    world.run_for(secs(40))?;
    assert!(matches!(id.and_then(|id| world.result(id)), Some(Err(Refusal::LastDrive))));
    world.lift(death);
    world.check_drives()?;
    world.read_back(OWNER, DISK)
}

/// Spoils the data of one of a host's copies of the write. Probes read only its header.
fn rot(world: &mut World, node: Node, copy: usize) {
    let offset = world.record_offsets(node, DISK)[copy];
    world.alter_flash(node, offset + 1024, |sector| sector.fill(7));
}

pub fn a_drive_is_removed_beside_a_rotten_copy(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(2, 0, seed)?;
    world.inject(Fault::ArrayCut(OWNER));
    // Repair gives the mirror's other drive a copy too.
    world.inject_for(at_the_write(&world, DriveFault::Fails, mirror), secs(5));
    world.run_for(secs(20))?;
    let drive = world.drive_id(mirror, world.record_bays(mirror, DISK)[1]);
    rot(&mut world, mirror, 0);
    world.inject_for(Fault::Wiped(OWNER), secs(2));
    world.require(mirror, Command::RemoveDrive { drive, force: false })?;
    world.lift(Fault::ArrayCut(OWNER));
    world.read_back(OWNER, DISK)
}

/// Returns whether the removal ended.
fn remove_a_rotten_last_copy(force: bool, seed: u64) -> Verdict<bool> {
    let (mut world, mirror) = scene(2, 0, seed)?;
    let drive = world.drive_id(mirror, world.record_bays(mirror, DISK)[0]);
    world.allow_loss();
    rot(&mut world, mirror, 0);
    world.inject_for(Fault::Wiped(OWNER), secs(20));
    let removal = world.command(mirror, Command::RemoveDrive { drive, force }).expect("it runs");
    world.run_for(secs(10))?;
    let has_ended = world.result(removal).is_some_and(Result::is_ok);
    world.abandon(removal);
    world.inject_for(Fault::Down(mirror), ms(1));
    world.run_for(secs(20))?;
    if world.state(DISK)? != Some(DiskState::Lost) {
        world.read_back(OWNER, DISK)?;
    }
    Ok(has_ended)
}

pub fn a_drive_is_removed_with_a_rotten_last_copy(seed: u64) -> Verdict {
    // The ledger's note of the rot would show the loss too, unless 0.4.0 has rewritten that ledger.
    tandem_protocol::rules::also_waive(&[tandem_protocol::rules::Rule::RememberDamage]);
    remove_a_rotten_last_copy(false, seed).map(drop)
}

#[test]
fn only_force_removes_a_drive_with_a_rotten_last_copy_and_the_loss_is_reported() -> Verdict {
    for force in [false, true] {
        assert_eq!(remove_a_rotten_last_copy(force, 1)?, force);
    }
    Ok(())
}
