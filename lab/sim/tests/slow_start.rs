//! A host serves while its start is still reading its flash.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState};
use tandem_sim::{DiskLayout, DriveFault, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const NEW_DISK: DiskId = DiskId(2);
const OWNER: Node = Node(0);

/// Slow flash of this size takes several seconds to read. The array lacks the first writes.
fn dirty_world(hosts: u16, drives: usize) -> Verdict<World> {
    let mut layout = Layout::plain(hosts);
    layout.disks.push(DiskLayout::new(2, 1 << 20));
    for host in &mut layout.hosts {
        (host.geometry.segments, host.shards, host.drives) = (8192, 2, drives);
        host.tuning.hold = secs(3600);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(2))?;
    (0..40).try_for_each(|block| world.write(OWNER, DISK, block * 8..block * 8 + 8))?;
    Ok(world)
}

fn restart_slowly(world: &mut World, node: Node) {
    world.inject(Fault::FlashIsSlow(node));
    world.inject_for(Fault::Down(node), ms(1));
}

fn is_reading(world: &mut World, node: Node) -> Verdict<bool> {
    Ok(world.report(node)?.is_none_or(|it| it.is_reading_flash))
}

#[test]
fn guests_are_served_meanwhile_and_the_old_log_is_not_copied() -> Verdict {
    for (hosts, drives) in [(2, 1), (4, 1), (4, 3)] {
        let mut world = dirty_world(hosts, drives)?;
        restart_slowly(&mut world, OWNER);
        world.write(OWNER, DISK, 0..8)?;
        world.read(OWNER, DISK, 0..64)?;
        world.run_for(secs(1))?;
        let report = world.report(OWNER)?.expect("it runs");
        assert!(report.ready && report.is_reading_flash && !report.flash_failing);
        assert_eq!(report.counters.repaired_bytes, 0);
        assert_eq!(report.disks[0].state == DiskState::WriteBack, hosts > 2);

        world.run_until(TIMEOUT, |world| Ok(!is_reading(world, OWNER)?))?;
        world.heal();
        world.run_for(secs(1))?;
        assert!(!world.entry(DISK).owner_is_flashless);
        world.read_back(OWNER, DISK)?;
        world.require(OWNER, Command::Drain(DISK))?;
        world.check_drain()?;
    }
    Ok(())
}

/// The owner restarts. It soon has the drive with its records again, and another is slow to read.
fn world_with_an_unread_drive() -> Verdict<(World, usize)> {
    let mut world = dirty_world(4, 3)?;
    let used = world.record_bays(OWNER, DISK);
    let bay = (0..3).find(|bay| !used.contains(bay)).expect("the log is within one stripe");
    world.speeds_mut().flash_depth = 4;
    world.inject(Fault::Drive(DriveFault::IsSlow, OWNER, bay));
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.run_for(secs(2))?;
    world.read(OWNER, DISK, 0..8)?;
    Ok((world, bay))
}

fn underprotected_bytes(world: &mut World) -> Verdict<Option<u64>> {
    Ok(world.disk_report(DISK)?.and_then(|it| it.figures).map(|it| it.underprotected_bytes))
}

#[test]
fn a_mirrors_loss_is_repaired_from_the_drives_that_have_been_read() -> Verdict {
    let (mut world, _) = world_with_an_unread_drive()?;
    let peers = (1..4).map(Node);
    let mirror = peers.max_by_key(|it| world.record_offsets(*it, DISK).len()).expect("a peer");
    world.inject(Fault::ArrayDown);
    world.inject(Fault::Destroyed(mirror));
    world.run_for(secs(10))?;
    assert!(is_reading(&mut world, OWNER)?);
    assert_eq!(underprotected_bytes(&mut world)?, Some(0));
    Ok(())
}

#[test]
fn repair_waits_for_a_minute_at_most_and_not_at_all_for_new_flash() -> Verdict {
    for (fault, wait) in [(Fault::Down as fn(_) -> _, secs(70)), (Fault::Wiped, secs(10))] {
        let mut world = dirty_world(4, 1)?;
        world.speeds_mut().flash_depth = 2;
        world.inject(Fault::FlashIsSlow(OWNER));
        world.inject_for(fault(OWNER), ms(1));
        world.run_for(wait)?;
        assert!(is_reading(&mut world, OWNER)?);
        assert_eq!(underprotected_bytes(&mut world)?, Some(0));
    }
    Ok(())
}

#[test]
fn a_forced_removal_does_not_wait_until_its_drive_has_been_read() -> Verdict {
    let (mut world, bay) = world_with_an_unread_drive()?;
    let (drive, began) = (world.drive_id(OWNER, bay), world.now());
    world.require(OWNER, Command::RemoveDrive { drive, force: true })?;
    assert!(world.now() - began < secs(10));
    assert!(!is_reading(&mut world, OWNER)?);
    world.read_back(OWNER, DISK)
}

/// Its newest frames may be on that drive, so the next owner cannot rule out that etcd has gone back.
#[test]
fn an_owner_that_is_reading_its_flash_is_heard_only_if_it_has_all_of_its_ledger() -> Verdict {
    for lacks_a_drive in [false, true] {
        let mut world = dirty_world(3, 2)?;
        let epoch = world.entry(DISK).epoch;
        restart_slowly(&mut world, OWNER);
        if lacks_a_drive {
            world.inject(Fault::Drive(DriveFault::IsAbsent, OWNER, 1));
        }
        world.write(OWNER, DISK, 0..8)?;
        assert!(is_reading(&mut world, OWNER)?);
        let may_have_forked = world.entry(DISK).possible_forks.iter().any(|it| it.0 > epoch);
        assert_eq!(may_have_forked, lacks_a_drive);
    }
    Ok(())
}

#[test]
fn flash_that_has_the_only_copy_does_not_pass_for_empty() -> Verdict {
    let mut world = dirty_world(2, 1)?;
    world.allow_loss();
    world.inject_for(Fault::Wiped(Node(1)), ms(1));
    restart_slowly(&mut world, OWNER);
    world.run_for(secs(2))?;
    assert!(is_reading(&mut world, OWNER)?);
    assert_eq!(world.disk_report(DISK)?.map(|it| it.state), Some(DiskState::Waiting));
    // Not even the operator's consent gives up what may be there.
    world.require(OWNER, Command::Attach { disk: DISK, force: true, accept_loss: true })?;
    assert!(!is_reading(&mut world, OWNER)?);
    world.read_back(OWNER, DISK)
}

#[test]
fn a_new_disk_can_be_attached_while_every_host_reads_its_flash() -> Verdict {
    let mut world = dirty_world(3, 1)?;
    (0..3).map(Node).for_each(|node| restart_slowly(&mut world, node));
    world.run_for(ms(10))?;
    world.attach(OWNER, NEW_DISK)?;
    world.write(OWNER, NEW_DISK, 0..8)?;
    for node in (0..3).map(Node) {
        assert!(is_reading(&mut world, node)?);
    }
    world.read_back(OWNER, DISK)?;
    world.read_back(OWNER, NEW_DISK)
}

#[test]
fn a_taker_that_never_held_the_disk_has_its_log_repaired_meanwhile() -> Verdict {
    let mut world = dirty_world(5, 1)?;
    let is_holder = |node: &Node| world.entry(DISK).holders.iter().any(|it| it.host == node.id());
    let taker = (1..5).map(Node).find(|it| !is_holder(it)).expect("some host has no role");
    restart_slowly(&mut world, taker);
    world.inject(Fault::Destroyed(OWNER));
    world.run_for(ms(10))?;
    world.attach(taker, DISK)?;
    world.run_for(secs(1))?;
    assert!(is_reading(&mut world, taker)?);
    let mut repaired_bytes = 0;
    for node in (1..5).map(Node) {
        repaired_bytes += world.report(node)?.expect("it runs").counters.repaired_bytes;
    }
    assert!(repaired_bytes > 0);
    world.read_back(taker, DISK)
}
