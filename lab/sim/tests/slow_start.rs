//! A host serves while its start is still reading its flash.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState};
use tandem_sim::{DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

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
