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

fn attached_on_lio(seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks[0].put_on_a_lun();
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, seed);
    world.grant_window(DISK, 64);
    world.attach(OLD, DISK)?;
    world.write(OLD, DISK, 0..8)?;
    Ok(world)
}

fn hide_a_write(world: &mut World, window: u32) -> Verdict {
    hold_a_write(world)?;
    world.grant_window(DISK, window);
    world.hide_sessions(DISK);
    world.lift(Fault::ArrayStalls(OLD));
    Ok(())
}

/// Checks that a write at `owner` waits for the hidden one, and goes on once that has landed and `mend` has run.
fn check_that_a_write_waits(world: &mut World, owner: Node, mend: fn(&mut World)) -> Verdict {
    let connection = world.connect(owner, DISK).expect("the owner exports the disk");
    let write = world.ask(connection, Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(40))?);
    assert!(world.end_hidden_sessions()? > 0);
    mend(world);
    assert!(world.succeeds(write, secs(30))?);
    Ok(())
}

fn vouch(world: &mut World) {
    world.edit_entry(DISK, |entry| assert!(entry.vouch_for_sessions_of(OLD.id())));
}

#[test]
fn a_new_owner_waits_for_a_vouch_although_the_old_one_sees_its_hidden_session_close() -> Verdict {
    let mut world = attached_on_lio(9)?;
    hide_a_write(&mut world, 256)?;
    world.run_for(secs(5))?;
    world.attach(NEW, DISK)?;
    check_that_a_write_waits(&mut world, NEW, |world| {
        world.run_for(secs(60)).unwrap();
        assert_eq!(former(world), [OLD]);
        vouch(world)
    })
}

#[test]
fn a_restarted_owner_waits_for_a_vouch_if_its_window_has_changed() -> Verdict {
    let mut world = attached_on_lio(10)?;
    hide_a_write(&mut world, 256)?;
    for _ in 0..2 {
        world.inject(Fault::Down(OLD));
        world.lift(Fault::Down(OLD));
        world.run_for(secs(30))?;
    }
    check_that_a_write_waits(&mut world, OLD, vouch)
}

#[test]
fn a_vouch_outlasts_a_fence_but_does_not_count_for_a_later_write() -> Verdict {
    let mut world = attached_on_lio(16)?;
    for window in [256, 128] {
        hide_a_write(&mut world, window)?;
        let connection = world.connect(OLD, DISK).expect("the owner exports the disk");
        let write = world.ask(connection, Ask::Write(0..8));
        assert!(!world.succeeds(write, secs(10))?);
        world.inject(Fault::RegistryCut(OLD));
        vouch(&mut world);
        world.hide_sessions(DISK);
        world.ask(connection, Ask::Read(64..72));
        world.run_for(secs(3))?;
        world.lift(Fault::RegistryCut(OLD));
        assert!(world.succeeds(write, secs(30))?);
        world.forget_hidden_sessions();
    }
    Ok(())
}

#[test]
fn an_owner_that_has_seen_its_session_hidden_tells_its_successor_although_the_window_is_unchanged()
-> Verdict {
    let mut world = attached_on_lio(11)?;
    hide_a_write(&mut world, 64)?;
    world.run_for(secs(5))?;
    world.inject(Fault::Down(OLD));
    world.attach(NEW, DISK)?;
    check_that_a_write_waits(&mut world, NEW, vouch)
}

/// The array's client has no doubt left, so only the entry has one.
#[test]
fn a_runs_next_claim_waits_for_a_vouch_if_another_host_has_marked_its_session() -> Verdict {
    let mut world = attached_on_lio(18)?;
    world.inject(Fault::RegistryCut(OLD));
    world.replace_access_list(DISK);
    world.attach(NEW, DISK)?;
    world.lift(Fault::RegistryCut(OLD));
    world.run_for(secs(30))?;
    world.attach(OLD, DISK)?;
    let connection = world.connect(OLD, DISK).expect("the owner exports the disk");
    let write = world.ask(connection, Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(40))?);
    vouch(&mut world);
    assert!(world.succeeds(write, secs(30))?);
    Ok(())
}

#[test]
fn a_disk_on_lio_that_moves_away_and_back_needs_no_vouch() -> Verdict {
    let mut world = attached_on_lio(19)?;
    for host in [NEW, OLD, NEW, OLD] {
        world.require(host, Command::PrepareMigration(DISK))?;
        world.require(host, Command::FinishMigration(DISK))?;
    }
    hold_a_write(&mut world)?;
    world.attach(NEW, DISK)?;
    world.lift(Fault::ArrayStalls(OLD));
    world.attach(OLD, DISK)?;
    world.write(OLD, DISK, 0..8).map(drop)
}

#[test]
fn a_change_of_an_idle_owners_window_does_not_hold_up_a_later_fail_over() -> Verdict {
    let mut world = attached_on_lio(12)?;
    world.run_for(secs(10))?;
    world.grant_window(DISK, 256);
    world.hide_sessions(DISK);
    world.run_for(secs(90))?;
    world.inject(Fault::Down(OLD));
    world.attach(NEW, DISK)?;
    world.write(NEW, DISK, 0..8)?;
    assert_eq!(former(&world), []);
    Ok(())
}

fn recorded_windows(world: &World) -> Vec<u32> {
    let entry = world.entry(DISK);
    entry.data_session.iter().flat_map(|it| it.windows()).map(|it| it.commands).collect()
}

#[test]
fn writes_to_lio_outlast_reconnections_without_the_registry_even_on_a_disk_that_was_idle() -> Verdict
{
    let mut layout = Layout::plain(3);
    layout.disks[0].put_on_a_lun();
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, 13);
    world.grant_window(DISK, 64);
    world.attach(OLD, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::RegistryCut(OLD));
    for _ in 0..5 {
        let connection = world.connect(OLD, DISK).expect("the owner exports the disk");
        let write = world.ask(connection, Ask::Write(0..8));
        assert!(world.succeeds(write, secs(4))?);
        world.run_for(secs(2))?;
        world.hide_sessions(DISK);
    }
    world.lift(Fault::RegistryCut(OLD));
    world.run_for(secs(60))?;
    assert_eq!(recorded_windows(&world), [64]);
    Ok(())
}

#[test]
fn writes_to_lio_wait_for_the_registry_if_their_window_has_changed() -> Verdict {
    let mut world = attached_on_lio(15)?;
    world.inject(Fault::RegistryCut(OLD));
    world.grant_window(DISK, 256);
    world.hide_sessions(DISK);
    let connection = world.connect(OLD, DISK).expect("the owner exports the disk");
    let write = world.ask(connection, Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(10))?);
    world.lift(Fault::RegistryCut(OLD));
    assert!(world.succeeds(write, secs(20))?);
    world.run_for(secs(1))?;
    assert_eq!(recorded_windows(&world), [256]);
    Ok(())
}

#[test]
fn a_clean_shutdown_waits_for_the_answers_to_its_writes_on_lio() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].put_on_a_lun();
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 17);
    world.grant_window(DISK, 64);
    world.attach(OLD, DISK)?;
    world.write(OLD, DISK, 0..8)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayStalls(OLD));
    world.command(OLD, Command::Drain(DISK));
    world.run_for(ms(200))?;
    world.command(OLD, Command::Shutdown);
    // The shutdown has stopped waiting for its last stamp by then.
    world.run_for(ms(1500))?;
    assert_eq!(recorded_windows(&world), [64]);
    world.lift(Fault::ArrayStalls(OLD));
    world.run_for(secs(3))?;
    assert!(recorded_windows(&world).is_empty());
    Ok(())
}

#[test]
fn a_clean_shutdown_has_the_entry_forget_its_session_only_if_every_write_was_answered() -> Verdict {
    for (is_stalled, is_hidden) in [(false, false), (true, false), (true, true)] {
        let mut layout = Layout::plain(3);
        layout.disks[0].put_on_a_lun();
        layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
        let mut world = World::new(layout, 14);
        world.grant_window(DISK, 64);
        world.attach(OLD, DISK)?;
        world.write(OLD, DISK, 0..8)?;
        world.require(OLD, Command::Drain(DISK))?;
        world.write(OLD, DISK, 0..8)?;
        world.run_for(secs(1))?;
        if is_stalled {
            world.inject(Fault::ArrayStalls(OLD));
            world.command(OLD, Command::Drain(DISK));
            world.run_for(ms(200))?;
        }
        if is_hidden {
            world.hide_sessions(DISK);
            world.lift(Fault::ArrayStalls(OLD));
        }
        assert!(world.entry(DISK).data_session.is_some());
        world.require(OLD, Command::Shutdown)?;
        let entry = world.entry(DISK);
        assert_eq!((entry.owner, entry.data_session.is_some()), (None, is_stalled));
    }
    Ok(())
}
