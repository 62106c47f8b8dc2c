//! Closing an epoch, when that races with a takeover or leaves records behind.

use tandem_protocol::Command;
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, secs};

const OLD: Node = Node(0);
const NEW: Node = Node(1);

#[test]
fn a_stale_owner_that_shuts_down_leaves_its_successors_epoch_alone() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(OLD, disk)?;
    world.write(OLD, disk, 0..8)?;
    world.require(OLD, Command::Drain(disk))?;
    let deaf = [Fault::WatchStalls(OLD), Fault::Isolated(OLD), Fault::ArrayCut(OLD)];
    deaf.into_iter().for_each(|fault| world.inject(fault));
    world.inject(Fault::RegistryCut(OLD));
    world.attach(NEW, disk)?;
    world.write(NEW, disk, 0..8)?;
    world.inject(Fault::ArrayStalls(NEW));
    let successor = world.entry(disk).owner;

    // Its first word of the takeover is the refusal of its own compare-and-swap.
    world.command(OLD, Command::Shutdown);
    world.lift(Fault::RegistryCut(OLD));
    world.run_for(secs(10))?;
    world.lift(Fault::ArrayStalls(NEW));
    world.read(NEW, disk, 0..8)?;
    assert_eq!(world.entry(disk).owner, successor);
    Ok(())
}

#[test]
fn a_write_caught_with_no_mirror_and_a_full_journal_goes_through_to_the_array() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.volume.journal_bytes = DiskLayout::FULL_JOURNAL_BYTES;
    let mut world = World::new(layout, 1);
    let disk = world.disks()[0];
    world.attach(OLD, disk)?;
    world.write(OLD, disk, 0..8)?;
    world.inject(Fault::Isolated(OLD));
    let caught = world.ask(world.connect(OLD, disk).unwrap(), Ask::Write(4..12));
    assert!(world.succeeds(caught, TIMEOUT)?);
    world.inject(Fault::Destroyed(OLD));
    world.attach(NEW, disk)?;
    world.read(NEW, disk, 0..16)
}
