//! A destination that has opened its epoch in the registry, and cannot reach the array.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState, GuestError, GuestId};
use tandem_sim::{Ask, Fault, JOB, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const SOURCE: Node = Node(0);
const DESTINATION: Node = Node(1);
const OTHER: Node = Node(2);
const NO_PATH: Fault = Fault::ArrayCut(DESTINATION);
const CHECKPOINT: Command = Command::Checkpoint {
    disk: DISK,
    keep_for_seconds: 3600,
    to_array: false,
    job: JOB,
    since: None,
    begun_by: None,
};

/// The disk is dirty, and has a checkpoint. The guest's first write at the destination waits.
fn stalled(seed: u64, index_is_late: bool) -> Verdict<(World, GuestId)> {
    let mut layout = Layout::plain(4);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.geometry.segments) = (secs(600), 64);
    }
    if index_is_late {
        layout.hosts[DESTINATION.0].tuning.index_load_pause = secs(64);
    }
    let mut world = World::new(layout, seed);
    world.attach(SOURCE, DISK)?;
    world.write(SOURCE, DISK, 0..8)?;
    world.snapshot_volume(DISK);
    world.require(SOURCE, Command::Drain(DISK))?;
    world.run_for(secs(1))?;
    (0..1024).step_by(8).try_for_each(|at| world.write(SOURCE, DISK, at..at + 1))?;
    world.require(SOURCE, CHECKPOINT)?;
    world.write(SOURCE, DISK, 0..4)?;

    world.inject(NO_PATH);
    world.require(DESTINATION, Command::PrepareMigration(DISK))?;
    let guest = world.connect(DESTINATION, DISK).expect("the migration is prepared");
    let write = world.ask(guest, Ask::Write(8..16));
    let has_opened = |world: &mut World| {
        Ok(world.entry(DISK).owner.is_some_and(|it| it.host == DESTINATION.id()))
    };
    assert!(world.run_until(secs(5), has_opened)?);
    Ok((world, write))
}

/// Does something to a stalled opening, and checks that its guest is served once the path is back.
fn goes_on_after(meanwhile: impl Fn(&mut World)) -> Verdict {
    for (seed, index_is_late) in [(1, false), (2, true), (3, true)] {
        let (mut world, _) = stalled(seed, index_is_late)?;
        meanwhile(&mut world);
        for _ in 0..30 {
            world.run_for(secs(2))?;
            assert_ne!(world.state(DISK)?, Some(DiskState::Lost));
        }
        world.lift(NO_PATH);
        world.write(DESTINATION, DISK, 16..24)?;
        world.back_up(DESTINATION, DISK)?;
        world.read_back(DESTINATION, DISK)?;
    }
    Ok(())
}

#[test]
fn it_outlasts_its_source() -> Verdict {
    goes_on_after(|world| world.inject(Fault::Destroyed(SOURCE)))
}

#[test]
fn it_outlasts_a_restart_of_its_source() -> Verdict {
    goes_on_after(|world| world.inject_for(Fault::Down(SOURCE), ms(1)))
}

#[test]
fn it_outlasts_a_shutdown() -> Verdict {
    goes_on_after(|world| world.inject_for(Fault::ShutDown(DESTINATION), secs(5)))
}

#[test]
fn it_outlasts_the_evacuation_of_its_source() -> Verdict {
    goes_on_after(|world| world.set_evacuating(SOURCE, true))
}

#[test]
fn it_outlasts_a_new_connection_to_the_registry() -> Verdict {
    goes_on_after(|world| world.inject_for(Fault::RegistryDown, secs(20)))
}

#[test]
fn commands_wait_for_it_and_then_finish() -> Verdict {
    let commands: [fn(&mut World) -> Command; 5] = [
        |_| CHECKPOINT,
        |_| Command::ReleaseCheckpoint(DISK, Some(JOB)),
        |_| Command::FinishMigration(DISK),
        |_| Command::Attach { disk: DISK, force: true, accept_loss: true },
        |world| world.grow_volume(DISK, 1 << 20),
    ];
    for (command, index_is_late) in commands.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let (mut world, write) = stalled(1, index_is_late)?;
        let command = command(&mut world);
        let id = world.command(DESTINATION, command.clone()).expect("it runs");
        world.run_for(secs(30))?;
        assert!(world.result(id).is_none() && world.answer(write).is_none(), "{command:?}");
        world.lift(NO_PATH);
        world.run_until(TIMEOUT, |world| Ok(world.result(id).is_some()))?;
        assert!(world.result(id).is_some_and(Result::is_ok), "{command:?}: {:?}", world.result(id));
        world.attach(DESTINATION, DISK)?;
        world.read_back(DESTINATION, DISK)?;
    }
    Ok(())
}

#[test]
fn a_forced_detach_refuses_its_guest_and_a_host_with_a_path_drains_the_disk() -> Verdict {
    for index_is_late in [false, true] {
        let (mut world, write) = stalled(1, index_is_late)?;
        let detach = Command::Detach { disk: DISK, force: true };
        let id = world.command(DESTINATION, detach.clone()).expect("it runs");
        world.run_for(secs(5))?;
        assert_eq!(world.answer(write).map(|it| it.0), Some(Err(GuestError::Moved)));
        assert!(world.result(id).is_none());
        assert!(world.run_until(TIMEOUT, |world| Ok(world.entry(DISK).is_at_rest()))?);
        world.require(DESTINATION, detach)?;
        world.lift(NO_PATH);
        world.attach(DESTINATION, DISK)?;
        world.read_back(DESTINATION, DISK)?;
    }
    Ok(())
}

#[test]
fn the_disk_can_be_forced_to_a_host_with_a_path() -> Verdict {
    for (heir, index_is_late) in [(SOURCE, false), (OTHER, true)] {
        let (mut world, write) = stalled(1, index_is_late)?;
        world.attach(heir, DISK)?;
        assert!(!world.succeeds(write, secs(5))? && world.answer(write).is_some());
        world.back_up(heir, DISK)?;
        world.read_back(heir, DISK)?;
    }
    Ok(())
}

#[test]
fn a_caretaker_drains_the_disk_if_the_destination_dies() -> Verdict {
    let (mut world, _) = stalled(1, false)?;
    world.inject(Fault::Destroyed(DESTINATION));
    world.run_for(secs(20))?;
    world.attach(OTHER, DISK)?;
    world.require(OTHER, Command::ReleaseCheckpoint(DISK, Some(JOB)))?;
    world.check_drain()
}

#[test]
fn a_volume_that_was_rolled_back_meanwhile_stops_it_until_that_is_mended_or_accepted() -> Verdict {
    for is_accepted in [false, true] {
        let (mut world, write) = stalled(1, false)?;
        world.inject(Fault::VolumeRolledBack(DISK));
        world.lift(NO_PATH);
        world.wait_for_rollback_alarm(DISK)?;
        assert!(world.answer(write).is_none());
        if is_accepted {
            world.accept_restore(DESTINATION, DISK)?;
        } else {
            world.heal();
            assert!(world.succeeds(write, TIMEOUT)?);
            world.read_back(DESTINATION, DISK)?;
        }
    }
    Ok(())
}

#[test]
fn it_replaces_a_mirror_that_dies_while_it_waits() -> Verdict {
    let mut layout = Layout::plain(4);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), 0);
    }
    let mut world = World::new(layout, 1);
    world.attach(SOURCE, DISK)?;
    world.write(SOURCE, DISK, 0..8)?;
    world.inject(NO_PATH);
    world.require(DESTINATION, Command::PrepareMigration(DISK))?;
    let guest = world.connect(DESTINATION, DISK).expect("the migration is prepared");
    let write = world.ask(guest, Ask::Write(8..16));
    let members = |world: &World| -> Vec<_> {
        world.entry(DISK).write_set.iter().map(|member| Node::of(member.host)).collect()
    };
    assert!(world.run_until(TIMEOUT, |world| Ok(members(world).first() == Some(&DESTINATION)))?);

    // Neither of the hosts that had the write is left, unless the destination was one of them.
    let keepers = world.census(DISK).into_values().flatten();
    for keeper in keepers.filter(|node| *node != DESTINATION).collect::<Vec<_>>() {
        world.inject(Fault::Destroyed(keeper));
        world.run_for(secs(60))?;
        assert!(!members(&world).contains(&keeper));
    }
    assert!(world.answer(write).is_none());
    world.lift(NO_PATH);
    assert!(world.succeeds(write, TIMEOUT)?);
    world.read_back(DESTINATION, DISK)
}
