//! Guests that outlive their attachment, and `detach` under those that have not.

use tandem_protocol::{Command, DiskState, GuestError, Refusal};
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

/// The client comes during the first drain, or during the second, for which requests are held back.
#[test]
fn a_client_that_connects_during_the_drain_keeps_its_disk() -> Verdict {
    for comes_in_second_drain in [false, true] {
        let mut layout = Layout::plain(3);
        layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
        let mut world = World::new(layout, 1);
        let disk = world.disks()[0];
        world.attach(OLD, disk)?;
        world.write(OLD, disk, 0..8)?;
        let guest = world.connect(OLD, disk).expect("the disk is exported");
        let before = world.entry(disk).clone();

        world.inject(Fault::ArrayStalls(OLD));
        let detach = world.command(OLD, Command::Detach { disk, force: false }).expect("it is up");
        world.run_for(secs(1))?;
        // This is left over for the second drain.
        world.write(OLD, disk, 8..16)?;
        if comes_in_second_drain {
            world.lift(Fault::ArrayStalls(OLD));
            world.run_until(TIMEOUT, |it| Ok(it.entry(disk).watermark > before.watermark))?;
            // The first drain ends with one more stamp.
            let stamp = world.entry(disk).stamp;
            world.run_until(TIMEOUT, |it| Ok(it.entry(disk).stamp > stamp))?;
            world.inject(Fault::ArrayStalls(OLD));
            world.run_for(secs(1))?;
        }
        world.count_clients(guest, 1);
        world.heal();
        world.run_until(TIMEOUT, |world| Ok(world.result(detach).is_some()))?;

        assert_eq!(world.result(detach), Some(&Err(Refusal::ClientsConnected(1))));
        let read = world.ask(guest, Ask::Read(0..16));
        assert!(world.succeeds(read, TIMEOUT)?);
        assert_eq!(world.entry(disk).epoch > before.epoch, comes_in_second_drain);
    }
    Ok(())
}

/// `tandem recover` detaches a disk when the ledger that had its last claim is gone.
#[test]
fn detach_drains_a_disk_that_is_dirty_and_has_no_attachment() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    let disk = world.disks()[0];
    world.attach(OLD, disk)?;
    world.run_for(secs(1))?;
    world.write(OLD, disk, 0..8)?;
    world.drop_attachment(disk);

    // A caretaker takes the disk, and any other host must refuse.
    let is_cared_for = |world: &mut World| Ok(world.state(disk)? == Some(DiskState::Caretaker));
    assert!(world.run_until(TIMEOUT, is_cared_for)?);
    let caretaker = Node::of(world.entry(disk).taker.expect("the caretaker has a claim"));
    let detach = Command::Detach { disk, force: false };
    let other = Node((caretaker.0 + 1) % 3);
    assert_eq!(world.order(other, detach.clone())?, Err(Refusal::NotOwner));
    world.require(caretaker, detach)?;
    let entry = world.entry(disk);
    assert!(entry.is_at_rest() && entry.taker.is_none() && entry.holders.is_empty());
    Ok(())
}
