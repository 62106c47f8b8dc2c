//! Who ends a former owner's iSCSI sessions, and when its host leaves the entry's list.

use tandem_log::DiskId;
use tandem_protocol::{Action, Command, Policy};
use tandem_sim::{Ask, Fault, Layout, Node, Trap, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OLD: Node = Node(0);
const NEW: Node = Node(1);

fn attached(seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks[0].put_on_a_lun();
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, seed);
    world.attach(OLD, DISK)?;
    world.write(OLD, DISK, 0..8)?;
    Ok(world)
}

fn hold_a_write(world: &mut World) -> Verdict {
    world.inject(Fault::ArrayStalls(OLD));
    let connection = world.connect(OLD, DISK).expect("the owner exports the disk");
    let write = world.ask(connection, Ask::Write(0..8));
    world.succeeds(write, ms(200)).map(drop)
}

fn former(world: &World) -> Vec<Node> {
    world.entry(DISK).former_logins().map(|it| Node::of(it.host)).collect()
}

#[test]
fn an_ordinary_migration_ends_no_session_and_leaves_nobody_listed() -> Verdict {
    let mut world = attached(1)?;
    world.run_for(secs(30))?;
    world.require(NEW, Command::PrepareMigration(DISK))?;
    world.require(NEW, Command::FinishMigration(DISK))?;
    world.run_for(secs(1))?;
    assert_eq!(former(&world), []);
    world.run_for(secs(60))?;
    world.require(NEW, Command::Detach { disk: DISK, force: true })?;
    world.run_for(secs(1))?;
    assert!(world.entry(DISK).logins.is_empty());
    assert_eq!(world.session_endings(), 0);
    Ok(())
}

#[test]
fn a_taker_ends_a_dead_owners_sessions_once() -> Verdict {
    let mut world = attached(2)?;
    hold_a_write(&mut world)?;
    world.inject(Fault::Down(OLD));
    world.attach(NEW, DISK)?;
    world.run_for(ms(100))?;
    assert_eq!(former(&world), []);
    world.run_for(secs(60))?;
    assert_eq!(world.session_endings(), 1);
    Ok(())
}

#[test]
fn the_destination_ends_the_sessions_of_a_source_that_cannot() -> Verdict {
    let mut world = attached(3)?;
    world.require(NEW, Command::PrepareMigration(DISK))?;
    world.inject(Fault::RegistryCut(OLD));
    world.require(NEW, Command::FinishMigration(DISK))?;
    world.run_for(secs(1))?;
    assert_eq!(former(&world), [OLD]);
    world.run_for(secs(30))?;
    assert_eq!((former(&world), world.session_endings()), (vec![], 1));
    Ok(())
}

#[test]
fn a_host_that_returns_ends_the_sessions_of_its_earlier_run() -> Verdict {
    let mut world = attached(4)?;
    let bait = |action: &Action| matches!(action, Action::EndSessions { .. });
    world.set_trap(Trap { bait, before: true, fault: Fault::Down, lasts: secs(60) });
    world.command(OLD, Command::Detach { disk: DISK, force: true });
    world.run_for(secs(50))?;
    assert_eq!((former(&world), world.session_endings()), (vec![OLD], 0));
    world.run_for(secs(20))?;
    assert_eq!((former(&world), world.session_endings()), (vec![], 1));
    Ok(())
}

#[test]
fn a_taker_that_is_cut_off_from_the_registry_does_not_end_a_later_owners_sessions() -> Verdict {
    let mut world = attached(5)?;
    let bait = |action: &Action| matches!(action, Action::EndSessions { .. });
    world.set_trap(Trap { bait, before: true, fault: Fault::ArrayStalls, lasts: secs(20) });
    world.inject(Fault::RegistryCut(OLD));
    world.command(NEW, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(5))?;
    assert_eq!(world.entry(DISK).taker, Some(NEW.id()));
    world.inject(Fault::RegistryCut(NEW));
    world.lift(Fault::RegistryCut(OLD));
    world.attach(OLD, DISK)?;
    world.run_for(secs(5))?;
    let endings = world.session_endings();
    world.run_for(secs(60))?;
    assert_eq!(world.session_endings(), endings);
    Ok(())
}

#[test]
fn a_destinations_writes_go_on_without_the_registry_while_its_source_is_listed() -> Verdict {
    let mut world = attached(6)?;
    world.require(NEW, Command::PrepareMigration(DISK))?;
    world.inject(Fault::RegistryCut(OLD));
    world.require(NEW, Command::FinishMigration(DISK))?;
    world.inject(Fault::RegistryCut(NEW));
    world.write(NEW, DISK, 0..8)?;
    assert_eq!((former(&world), world.session_endings()), (vec![OLD], 1));
    Ok(())
}

#[test]
fn a_write_just_after_a_migration_ends_no_session() -> Verdict {
    let mut world = attached(7)?;
    world.require(NEW, Command::PrepareMigration(DISK))?;
    world.write(NEW, DISK, 0..8)?;
    world.run_for(secs(30))?;
    assert_eq!((former(&world), world.session_endings()), (vec![], 0));
    Ok(())
}

#[test]
fn an_owner_that_cannot_end_its_earlier_runs_sessions_writes_after_a_vouch_for_each_run() -> Verdict
{
    let mut world = attached(8)?;
    world.lose_a_portal_group(DISK);
    for _ in 0..2 {
        world.inject(Fault::Down(OLD));
        world.lift(Fault::Down(OLD));
        world.run_for(secs(30))?;
        let connection = world.connect(OLD, DISK).expect("the owner exports the disk");
        let write = world.ask(connection, Ask::Write(0..8));
        assert!(!world.succeeds(write, secs(10))?);
        world.edit_entry(DISK, |entry| assert!(entry.vouch_for_sessions_of(OLD.id())));
        assert!(world.succeeds(write, secs(10))?);
    }
    Ok(())
}
