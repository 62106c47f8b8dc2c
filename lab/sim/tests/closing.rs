//! Closing an epoch, when that races with a takeover or leaves records behind.

use tandem_protocol::{Command, DiskState, Refusal};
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

/// Both copies of a write are damaged before the detach can drain it.
#[test]
fn an_attach_says_that_data_is_lost_when_that_holds_up_a_detach() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    let disk = world.disks()[0];
    world.attach(OLD, disk)?;
    world.run_for(secs(1))?;
    world.write(OLD, disk, 0..8)?;
    world.write(OLD, disk, 8..16)?;
    world.allow_loss();
    [OLD, NEW].into_iter().for_each(|node| world.rot_data(node, disk, 8));
    let detach = world.command(OLD, Command::Detach { disk, force: true }).expect("it is up");
    world.run_for(secs(30))?;
    assert_eq!(world.state(disk)?, Some(DiskState::Lost));

    let attached = world.order(OLD, Command::Attach { disk, force: true, accept_loss: false })?;
    assert!(matches!(attached, Err(Refusal::DataLost(_))), "{attached:?}");
    assert!(world.result(detach).is_some_and(Result::is_err));
    Ok(())
}
