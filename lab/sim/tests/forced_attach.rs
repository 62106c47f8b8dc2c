//! A forced attach ends the attachment on its own host too, unless it only repeats a recent force.

use tandem_log::DiskId;
use tandem_protocol::{Command, GuestError};
use tandem_sim::{Ask, Connection, Fault, Layout, Node, TIMEOUT, Verdict, World, secs};

const DISK: DiskId = DiskId(1);
const OLD: Node = Node(0);
const NEW: Node = Node(1);
const FORCE: Command = Command::Attach { disk: DISK, force: true, accept_loss: false };

fn attached_without_force() -> Verdict<World> {
    let mut world = World::new(Layout::plain(3), 1);
    world.require(OLD, Command::Attach { disk: DISK, force: false, accept_loss: false })?;
    world.write(OLD, DISK, 0..8)?;
    Ok(world)
}

fn write(world: &mut World, guest: Connection) -> Verdict<Result<(), GuestError>> {
    let write = world.ask(guest, Ask::Write(0..8));
    world.succeeds(write, TIMEOUT)?;
    Ok(world.answer(write).expect("it was answered").0)
}

/// Forces the disk to the host that has it, and says whether the guest there is still served.
fn guest_survives_force(world: &mut World, host: Node) -> Verdict<bool> {
    let guest = world.connect(host, DISK).expect("the disk is exported");
    let before = world.entry(DISK).clone();
    world.require(host, FORCE)?;
    let is_kept = world.entry(DISK).attachment == before.attachment;
    assert_eq!(world.entry(DISK).times_forced, before.times_forced + u32::from(!is_kept));
    for connection in [guest, world.reconnect(guest).expect("its address is open")] {
        let expected = if is_kept { Ok(()) } else { Err(GuestError::Moved) };
        assert_eq!(write(world, connection)?, expected);
    }
    world.read(host, DISK, 0..8)?;
    Ok(is_kept)
}

#[test]
fn a_forced_attach_on_the_same_host_ends_the_old_guests_address() -> Verdict {
    assert!(!guest_survives_force(&mut attached_without_force()?, OLD)?);
    Ok(())
}

#[test]
fn a_force_is_a_repeat_for_five_minutes_and_no_longer() -> Verdict {
    let failover = Command::TakeFrom { disk: DISK, from: OLD.id() };
    for (host, first) in [(OLD, FORCE), (NEW, FORCE), (NEW, failover)] {
        let mut world = attached_without_force()?;
        world.require(host, first)?;
        assert!(guest_survives_force(&mut world, host)?);
        world.run_for(secs(295))?;
        assert!(guest_survives_force(&mut world, host)?);
        world.run_for(secs(6))?;
        assert!(!guest_survives_force(&mut world, host)?);
        assert!(guest_survives_force(&mut world, host)?);
    }
    Ok(())
}

#[test]
fn the_five_minutes_begin_when_a_force_that_had_to_wait_is_done() -> Verdict {
    let mut world = attached_without_force()?;
    world.inject(Fault::ArrayDown);
    let force = world.command(NEW, FORCE).expect("it is up");
    world.run_for(secs(400))?;
    world.heal();
    assert!(world.run_until(TIMEOUT, |world| Ok(world.result(force).is_some()))?);
    assert!(guest_survives_force(&mut world, NEW)?);
    Ok(())
}

#[test]
fn a_forced_detach_shuts_out_a_guest_that_a_force_has_just_let_in() -> Verdict {
    let mut world = attached_without_force()?;
    world.require(NEW, FORCE)?;
    let guest = world.connect(NEW, DISK).expect("the disk is exported");
    world.require(NEW, Command::EndAttachment { disk: DISK, force: true })?;
    assert_eq!(write(&mut world, guest)?, Err(GuestError::Moved));
    world.require(NEW, Command::Attach { disk: DISK, force: false, accept_loss: false })?;
    assert!(!guest_survives_force(&mut world, NEW)?);
    Ok(())
}

#[test]
fn a_repeated_failover_keeps_its_attachment_for_ever() -> Verdict {
    let mut world = attached_without_force()?;
    let failover = Command::TakeFrom { disk: DISK, from: OLD.id() };
    let first = world.order(NEW, failover.clone())?;
    world.inject_for(Fault::Down(NEW), secs(1));
    world.run_for(secs(400))?;
    assert!(first.is_ok() && world.order(NEW, failover)? == first);
    Ok(())
}

#[test]
fn a_force_spares_a_guest_that_has_just_arrived_from_a_dead_source() -> Verdict {
    let mut world = attached_without_force()?;
    world.require(NEW, Command::PrepareMigration(DISK))?;
    world.inject(Fault::Down(OLD));
    world.write(NEW, DISK, 0..8)?;
    assert!(guest_survives_force(&mut world, NEW)?);
    Ok(())
}

#[test]
fn a_force_ends_a_guest_that_has_arrived_from_a_source_that_was_only_slow() -> Verdict {
    for is_switched_off_later in [false, true] {
        let mut world = attached_without_force()?;
        world.require(NEW, Command::PrepareMigration(DISK))?;
        world.inject(Fault::Paused(OLD));
        world.write(NEW, DISK, 0..8)?;
        world.heal();
        world.run_for(secs(10))?;
        if is_switched_off_later {
            world.inject(Fault::Down(OLD));
            world.run_for(secs(10))?;
        }
        assert!(!guest_survives_force(&mut world, NEW)?);
    }
    Ok(())
}

#[test]
fn a_replaced_owner_does_not_call_a_block_damaged_that_its_successor_has_written() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OLD, DISK)?;
    world.write(OLD, DISK, 0..8)?;
    world.allow_loss();
    (0..2).for_each(|node| world.rot_data(Node(node), DISK, 0));
    let guest = world.connect(OLD, DISK).expect("it is attached");
    let is_damaged = |world: &mut World| -> Verdict<bool> {
        let read = world.ask(guest, Ask::Read(0..8));
        world.run_for(secs(1))?;
        Ok(world.answer(read).is_some_and(|it| it.0 == Err(GuestError::Damaged)))
    };
    assert!(is_damaged(&mut world)?);
    world.inject(Fault::RegistryCut(OLD));
    world.retire(OLD);
    assert!(world.order(NEW, FORCE)?.is_err());
    world.accept_loss(DISK)?;
    world.write(NEW, DISK, 0..8)?;
    assert!(!is_damaged(&mut world)?);
    Ok(())
}
