//! A host that starts while its flash fails every read.

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Fault, Layout, Node, Verdict, World, ms, secs, us};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);

/// Two hosts that have one write, which the array lacks.
fn dirty_world() -> Verdict<World> {
    let mut layout = Layout::plain(2);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    Ok(world)
}

#[test]
fn its_disk_opens_from_the_mirror_and_its_space_returns_with_the_flash() -> Verdict {
    let mut world = dirty_world()?;
    world.inject(Fault::FlashFails(OWNER));
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.read_back(OWNER, DISK)?;
    world.write(OWNER, DISK, 8..16)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.lift(Fault::FlashFails(OWNER));
    world.check_drain()
}

#[test]
fn what_it_could_not_read_is_not_overwritten_when_the_flash_works_again() -> Verdict {
    let mut world = dirty_world()?;
    // A clean shutdown closes the epoch, so the mirror's copy is the last, and is known to be needed.
    world.inject(Fault::ShutDown(OWNER));
    world.run_for(secs(1))?;
    world.allow_loss();
    world.inject(Fault::FlashFails(MIRROR));
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.run_for(secs(1))?;
    let mirror = world.report(MIRROR)?.expect("the mirror runs");
    assert!(mirror.flash_failing);
    assert!(!mirror.flash_state.is_readable(), "it must not pass for empty flash");

    world.inject_for(Fault::Wiped(OWNER), ms(1));
    world.heal();
    world.read_back(OWNER, DISK)
}

#[test]
fn a_segment_that_was_read_in_part_is_completed_later() -> Verdict {
    // The failure begins at every stage of recovery in turn, so some scans are cut off midway.
    for delay in (0..400).step_by(10).map(us) {
        let mut world = dirty_world()?;
        for first in (8..200).step_by(8) {
            world.write(OWNER, DISK, first..first + 8)?;
        }
        world.allow_loss();
        world.inject_for(Fault::Wiped(MIRROR), ms(1));
        world.inject(Fault::Down(OWNER));
        world.lift(Fault::Down(OWNER));
        world.run_for(delay)?;
        world.inject_for(Fault::FlashFails(OWNER), ms(100));
        world.read_back(OWNER, DISK)?;
        world.require(OWNER, Command::Drain(DISK))?;
        world.check_drain()?;
    }
    Ok(())
}

/// `tandem recover` reaches a host as soon as it has read its ledger, long before the rest.
#[test]
fn a_host_does_not_take_over_from_flash_that_it_is_still_reading() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.speeds.flash = ms(50);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.geometry.segments) = (secs(3600), 2000);
    }
    let (mut world, owner, mirror, disk) = (World::new(layout, 1), Node(0), Node(1), DiskId(1));
    world.run_for(secs(20))?;
    world.attach(owner, disk)?;
    world.run_for(secs(2))?;
    world.inject(Fault::ArrayCut(owner));
    world.write(owner, disk, 0..8)?;
    world.inject(Fault::Down(owner));
    world.inject(Fault::FlashDies(mirror));
    world.run_for(secs(2))?;
    world.inject(Fault::RegistryEmptied);
    world.lift(Fault::ArrayCut(owner));
    world.lift(Fault::Down(owner));
    world.run_for(ms(300))?;
    assert_eq!(world.recover(false)?, []);
    // The owner has restarted, so it is believed only once the dead device has been given up.
    world.retire(mirror);
    world.run_for(secs(20))?;
    world.read_back(owner, disk)
}

/// The host sees the watermark while its ledger fails, and before it knows that it has records.
#[test]
fn records_that_are_found_after_the_host_has_lost_its_role_are_freed() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.speeds.flash = ms(20);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys, host.geometry.segments) = (secs(3600), 0, 8000);
    }
    let mut world = World::new(layout, 1);
    world.run_for(secs(20))?;
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    world.inject(Fault::FlashWritesFail(mirror));
    world.inject_for(Fault::Down(mirror), ms(1));
    world.run_for(secs(1))?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.run_for(secs(1))?;
    world.heal();
    world.run_for(secs(20))?;
    world.check_drain()
}
