//! Guests that outlive their attachment, and `detach` under those that have not.

use tandem_protocol::{Command, GuestError, Refusal};
use tandem_sim::{Ask, Fault, Layout, Node, TIMEOUT, Verdict, World, secs};

const OLD: Node = Node(0);
const NEW: Node = Node(1);

#[test]
fn a_guest_that_was_forced_out_while_its_daemon_was_down_gets_errors_from_the_next() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(OLD, disk)?;
    let guest = world.connect(OLD, disk).expect("the disk is exported");
    world.inject(Fault::Down(OLD));
    world.attach(NEW, disk)?;

    // Until the registry says that the attachment has ended, the guest must only wait.
    world.inject(Fault::RegistryCut(OLD));
    world.lift(Fault::Down(OLD));
    world.run_for(secs(10))?;
    assert_eq!(world.reconnect(guest), None);

    world.heal();
    world.run_for(secs(10))?;
    let write = world.ask(world.reconnect(guest).expect("its address is open"), Ask::Write(0..8));
    world.succeeds(write, TIMEOUT)?;
    assert!(matches!(world.answer(write), Some((Err(GuestError::Moved), _))));
    Ok(())
}

#[test]
fn a_client_that_is_still_reconnecting_after_a_restart_keeps_its_disk() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(OLD, disk)?;
    let guest = world.connect(OLD, disk).expect("the disk is exported");
    world.inject(Fault::Down(OLD));
    world.lift(Fault::Down(OLD));
    world.run_until(TIMEOUT, |world| Ok(world.reconnect(guest).is_some()))?;

    let detach = world.command(OLD, Command::Detach { disk, force: false }).expect("it is up");
    world.run_for(secs(2))?;
    world.count_clients(world.reconnect(guest).expect("its address is open"), 1);
    world.run_until(TIMEOUT, |world| Ok(world.result(detach).is_some()))?;
    assert_eq!(world.result(detach), Some(&Err(Refusal::ClientsConnected(1))));
    Ok(())
}

#[test]
fn only_force_ends_an_attachment_whose_host_is_away() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(OLD, disk)?;
    world.write(OLD, disk, 0..8)?;
    world.inject(Fault::Down(OLD));
    let has_caretaker = |world: &mut World| Ok(world.entry(disk).taker != Some(OLD.id()));
    assert!(world.run_until(TIMEOUT, has_caretaker)?);
    let caretaker = Node::of(world.entry(disk).taker.expect("the caretaker has a claim"));

    let refusal = world.order(caretaker, Command::Detach { disk, force: false })?;
    assert_eq!(refusal, Err(Refusal::ClientsUnknown(OLD.id())));
    world.require(caretaker, Command::Detach { disk, force: true })
}
