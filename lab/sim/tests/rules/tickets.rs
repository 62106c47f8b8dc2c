//! Only a disk's present guest may resume.

use tandem_log::DiskId;
use tandem_protocol::{Command, ConnectedQemu, LastRun, QemuId, Refusal, Resumption, Ticket};
use tandem_sim::{
    Ask, DiskLayout, Fault, Layout, Node, Promise, TIMEOUT, Verdict, Violation, World, ms, secs,
};

pub const DISK: DiskId = DiskId(1);
const HOME: Node = Node(0);
const AWAY: Node = Node(1);

/// Tells `node` that the QEMU with this number has the disk, or that none has.
fn set_qemu(world: &mut World, node: Node, number: Option<u64>) -> Verdict {
    // The first boots its guest, and every later one resumes it.
    let qemu = number.map(|it| ConnectedQemu { id: QemuId(it), is_incoming: it > 1 });
    world.report_qemu(world.connect(node, DISK).expect("the disk is exported"), qemu);
    world.run_for(ms(1))
}

/// Starts a QEMU for the run `number` of a guest whose last run was `last`. Returns whether it may.
fn start(world: &mut World, node: Node, number: u64, last: u64) -> Verdict<bool> {
    set_qemu(world, node, Some(number))?;
    begin_run(world, node, number, last)
}

/// The same for a QEMU that has the disk already.
pub fn begin_run(world: &mut World, node: Node, number: u64, last: u64) -> Verdict<bool> {
    let last = LastRun { ticket: Some(Ticket(last)), ..LastRun::default() };
    let step = Resumption::Start { ticket: Ticket(number), last };
    let outcome = world.order(node, Command::Resumption(DISK, step))?;
    assert!(matches!(outcome, Ok(_) | Err(Refusal::NotPresentGuest)), "{outcome:?}");
    Ok(outcome.is_ok())
}

/// A guest with ticket 1 runs at home, and has written.
fn booted(seed: u64) -> Verdict<World> {
    let mut world = World::new(Layout::plain(3), seed);
    world.attach(HOME, DISK)?;
    assert!(start(&mut world, HOME, 1, 0)?);
    world.write(HOME, DISK, 0..8)?;
    Ok(world)
}

/// The daemon dies as soon as it has answered the tool, so the ticket must be void by then.
pub fn a_tool_writes_while_a_guest_is_saved(seed: u64) -> Verdict {
    let mut world = booted(seed)?;
    set_qemu(&mut world, HOME, None)?;
    world.write(HOME, DISK, 0..8)?;
    world.inject(Fault::Down(HOME));
    world.lift(Fault::Down(HOME));
    world.attach(HOME, DISK)?;
    let detail =
        "a guest has resumed although another client had written since it was saved".into();
    match start(&mut world, HOME, 2, 1)? {
        true => Err(Violation { promise: Promise::OneOwner, detail }),
        false => Ok(()),
    }
}

/// The guest was saved without one, or its own disk has been replaced by this one.
pub fn a_tool_writes_to_a_disk_that_never_had_a_ticket(seed: u64) -> Verdict {
    let mut world = World::new(Layout::plain(3), seed);
    world.attach(HOME, DISK)?;
    world.write(HOME, DISK, 0..8)?;
    if start(&mut world, HOME, 2, 1)? {
        let detail = "a guest has resumed on a disk that another client has written to".into();
        return Err(Violation { promise: Promise::OneOwner, detail });
    }
    world.require(HOME, Command::Resumption(DISK, Resumption::Vouch { from: None }))?;
    assert!(start(&mut world, HOME, 3, 1)?);
    Ok(())
}

/// The hook asks before it attaches the disk, and again once QEMU has started.
pub fn a_saved_guests_disk_is_detached(seed: u64) -> Verdict {
    let mut world = booted(seed)?;
    set_qemu(&mut world, HOME, None)?;
    world.require(HOME, Command::Detach { disk: DISK, force: false })?;
    let last = LastRun { ticket: Some(Ticket(1)), ..LastRun::default() };
    let passes_early = world.entry(DISK).may_be_restored(last).is_ok();
    world.attach(HOME, DISK)?;
    if start(&mut world, HOME, 2, 1)? || passes_early {
        let detail = "a guest has resumed although its volume was a plain image meanwhile".into();
        return Err(Violation { promise: Promise::OneOwner, detail });
    }
    world.require(HOME, Command::Resumption(DISK, Resumption::Vouch { from: None }))?;
    assert!(start(&mut world, HOME, 3, 1)?);
    Ok(())
}

/// A migration's destination is cut off for 30 s. Its guest's first write comes at the start of that, or after it.
fn cut_at_the_switch_over(seed: u64) -> Verdict<(World, tandem_protocol::GuestId)> {
    let mut world = booted(seed)?;
    world.require(AWAY, Command::PrepareMigration(DISK))?;
    assert!(start(&mut world, AWAY, 2, 1)?);
    let guest = world.connect(AWAY, DISK).expect("it is prepared");
    let etcd = [Fault::RegistryCut, Fault::RegistryStalls][seed as usize % 2];
    [etcd, Fault::Isolated].iter().for_each(|fault| world.inject_for(fault(AWAY), secs(30)));
    let early = (seed % 4 < 2).then(|| world.ask(guest, Ask::Write(0..8)));
    world.run_for(secs(20))?;
    world.write(HOME, DISK, 0..8)?;
    world.run_for(secs(20))?;
    let write = early.unwrap_or_else(|| world.ask(guest, Ask::Write(0..8)));
    Ok((world, write))
}

/// The guest goes on at the source, and is later shut down there.
pub fn the_source_resumes_after_a_cut_at_the_switch_over(seed: u64) -> Verdict {
    let (mut world, write) = cut_at_the_switch_over(seed)?;
    if world.succeeds(write, secs(60))? {
        let detail =
            "a guest with memory from the switch-over has overwritten a later write".into();
        return Err(Violation { promise: Promise::OneOwner, detail });
    }
    world.write(HOME, DISK, 0..8)?;
    set_qemu(&mut world, HOME, None)?;
    world.run_for(secs(2))?;
    world.require(HOME, Command::Resumption(DISK, Resumption::End(Ticket(1))))?;
    assert!(!world.succeeds(write, secs(60))?);
    Ok(())
}

#[test]
fn after_a_silence_only_a_guest_that_has_left_its_source_gets_the_disk() -> Verdict {
    for seed in 0..8 {
        the_source_resumes_after_a_cut_at_the_switch_over(seed)?;
        let (mut world, write) = cut_at_the_switch_over(seed)?;
        set_qemu(&mut world, HOME, None)?;
        assert!(!world.succeeds(write, secs(120))?);
        match seed < 4 {
            true => drop(world.require(AWAY, Command::FinishMigration(DISK))?),
            false => world.leave_hooks_word(DISK),
        }
        assert!(world.succeeds(write, secs(if seed < 4 { 1 } else { 3 }))?);
    }
    Ok(())
}

/// No daemon has a fault. The source's guest writes, and then the destination's tries to.
fn guest_at_both_ends(seed: u64) -> Verdict<(World, tandem_protocol::GuestId)> {
    let mut world = booted(seed)?;
    world.require(AWAY, Command::PrepareMigration(DISK))?;
    assert!(start(&mut world, AWAY, 2, 1)?);
    // The guest's memory is copied.
    world.run_for(secs(1))?;
    world.write(HOME, DISK, 0..8)?;
    let write = world.ask(world.connect(AWAY, DISK).expect("it is prepared"), Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(30))?);
    Ok((world, write))
}

#[test]
fn a_guest_that_libvirt_has_resumed_at_its_source_keeps_the_disk_through_a_restart() -> Verdict {
    for seed in 0..8 {
        let (mut world, write) = guest_at_both_ends(seed)?;
        world.inject_for(Fault::Down(HOME), secs(1 + 10 * seed));
        assert!(!world.succeeds(write, secs(10 + 10 * seed))?);
        set_qemu(&mut world, HOME, Some(1))?;
        assert!(!world.succeeds(write, secs(60))?);
        world.write(HOME, DISK, 0..8)?;
    }
    Ok(())
}

#[test]
fn the_write_of_a_copy_that_is_destroyed_at_its_destination_never_lands() -> Verdict {
    let (mut world, write) = guest_at_both_ends(1)?;
    world.abandon_request(write);
    set_qemu(&mut world, AWAY, None)?;
    world.write(HOME, DISK, 0..8)?;
    assert!(start(&mut world, AWAY, 3, 1)?);
    set_qemu(&mut world, HOME, None)?;
    world.run_for(secs(60))?;
    assert!(world.entry(DISK).migration.is_some(), "the dead copy's arrival has moved the disk");
    world.require(AWAY, Command::FinishMigration(DISK))?;
    assert!(!world.succeeds(write, secs(10))?);
    Ok(())
}

#[test]
fn a_source_hands_over_once_its_hook_has_said_that_the_guest_has_left() -> Verdict {
    let (mut world, write) = guest_at_both_ends(1)?;
    set_qemu(&mut world, HOME, None)?;
    world.require(HOME, Command::Resumption(DISK, Resumption::Left))?;
    assert!(world.succeeds(write, secs(1))?);
    Ok(())
}

/// No hook ends its ticket. Meanwhile etcd is away, or the source's daemon restarts, or neither.
fn the_source_writes_after_the_arrival_and_closes_the_disk(seed: u64) -> Verdict {
    let (mut world, write) = guest_at_both_ends(seed)?;
    if seed % 3 == 1 {
        world.inject_for(Fault::RegistryCut(HOME), secs(40));
    }
    world.write(HOME, DISK, 0..8)?;
    set_qemu(&mut world, HOME, None)?;
    if seed % 3 == 2 {
        world.run_for(secs(1))?;
        world.inject_for(Fault::Down(HOME), secs(1));
    }
    let detail = "a stale copy of the guest has overwritten a later write".into();
    match world.succeeds(write, secs(120))? {
        true => Err(Violation { promise: Promise::OneOwner, detail }),
        false => {
            assert_eq!(world.entry(DISK).migration, None);
            Ok(())
        }
    }
}

#[test]
fn a_write_after_the_arrival_ends_the_migration_despite_an_outage_or_a_restart() -> Verdict {
    (0..9).try_for_each(the_source_writes_after_the_arrival_and_closes_the_disk)
}

#[test]
fn a_tools_write_at_the_source_does_not_end_a_migration() -> Verdict {
    let (mut world, write) = guest_at_both_ends(1)?;
    set_qemu(&mut world, HOME, None)?;
    world.write(HOME, DISK, 8..16)?;
    assert!(!world.succeeds(write, secs(60))?);
    world.require(HOME, Command::Resumption(DISK, Resumption::Left))?;
    assert!(world.succeeds(write, secs(1))?);
    Ok(())
}

#[test]
fn a_guest_that_was_vouched_for_and_is_stopped_at_its_source_keeps_the_disk() -> Verdict {
    let (mut world, write) = guest_at_both_ends(1)?;
    world.require(AWAY, Command::Resumption(DISK, Resumption::Vouch { from: None }))?;
    set_qemu(&mut world, HOME, None)?;
    world.require(HOME, Command::Resumption(DISK, Resumption::End(Ticket(1))))?;
    assert!(!world.succeeds(write, secs(60))?);
    Ok(())
}

#[test]
fn a_disk_follows_its_guest_at_once_only_if_all_of_its_disks_have_seen_it_leave() -> Verdict {
    const OTHER: DiskId = DiskId(2);
    for (shards, has_seen) in [(1, false), (2, false), (2, true)] {
        let mut layout = Layout::plain(3);
        layout.disks.push(DiskLayout::new(2, 1 << 20));
        layout.hosts[HOME.0].shards = shards;
        let mut world = World::new(layout, 1);
        world.attach(HOME, DISK)?;
        world.attach(HOME, OTHER)?;
        assert!(start(&mut world, HOME, 1, 0)?);
        let qemu = ConnectedQemu { id: QemuId(1), is_incoming: false };
        let other = world.connect(HOME, OTHER).expect("it is exported");
        world.report_qemu(other, Some(qemu));
        world.require(AWAY, Command::PrepareMigration(DISK))?;
        assert!(start(&mut world, AWAY, 2, 1)?);
        world.run_for(secs(1))?;
        world.report_departure(world.connect(HOME, DISK).expect("it is exported"), qemu);
        if has_seen {
            world.report_departure(other, qemu);
        }
        world.run_for(ms(10))?;
        let write = world.ask(world.connect(AWAY, DISK).expect("it is prepared"), Ask::Write(0..8));
        assert_eq!(world.succeeds(write, secs(30))?, has_seen);
    }
    Ok(())
}

#[test]
fn a_save_at_the_source_shuts_the_destinations_copy_out_and_keeps_its_ticket() -> Verdict {
    let (mut world, write) = cut_at_the_switch_over(1)?;
    set_qemu(&mut world, HOME, None)?;
    world.require(HOME, Command::Resumption(DISK, Resumption::Saved))?;
    assert!(!world.succeeds(write, secs(60))?);
    assert!(start(&mut world, HOME, 3, 1)?);
    Ok(())
}

#[test]
fn a_guest_whose_ticket_was_void_before_a_silence_does_not_pass_for_stopped() -> Verdict {
    let mut world = booted(1)?;
    world.require(AWAY, Command::PrepareMigration(DISK))?;
    world.require(HOME, Command::Resumption(DISK, Resumption::End(Ticket(1))))?;
    world.require(AWAY, Command::Resumption(DISK, Resumption::Vouch { from: None }))?;
    assert!(start(&mut world, AWAY, 2, 1)?);
    world.inject_for(Fault::Isolated(AWAY), secs(10));
    world.run_for(secs(15))?;
    set_qemu(&mut world, HOME, None)?;
    world.leave_hooks_word(DISK);
    world.write(AWAY, DISK, 0..8)
}

#[test]
fn a_first_write_long_into_a_silence_does_not_take_the_disk_from_a_live_source() -> Verdict {
    let mut world = booted(1)?;
    world.require(AWAY, Command::PrepareMigration(DISK))?;
    assert!(start(&mut world, AWAY, 2, 1)?);
    [Fault::Cut(HOME, AWAY), Fault::Cut(AWAY, HOME)].into_iter().for_each(|it| world.inject(it));
    world.run_for(secs(10))?;
    let write = world.ask(world.connect(AWAY, DISK).expect("it is prepared"), Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(30))?);
    world.write(HOME, DISK, 0..8)?;
    world.inject(Fault::Destroyed(HOME));
    assert!(!world.succeeds(write, secs(120))?);
    world.require(AWAY, Command::FinishMigration(DISK))?;
    assert!(world.succeeds(write, TIMEOUT)?);
    Ok(())
}

#[test]
fn without_etcd_a_guest_with_the_ticket_writes_and_its_successor_waits() -> Verdict {
    let mut world = booted(1)?;
    world.run_for(secs(1))?;
    world.inject(Fault::RegistryCut(HOME));
    world.write(HOME, DISK, 0..8)?;
    set_qemu(&mut world, HOME, None)?;
    world.read(HOME, DISK, 0..8)?;
    let write = world.ask(world.connect(HOME, DISK).expect("it is exported"), Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(2))?);
    world.heal();
    assert!(world.succeeds(write, TIMEOUT)?);
    assert!(!start(&mut world, HOME, 2, 1)?);
    Ok(())
}

#[test]
fn a_saved_guest_follows_its_disk_to_another_host_and_is_restored_only_once() -> Verdict {
    let mut world = booted(1)?;
    set_qemu(&mut world, HOME, None)?;
    world.require(AWAY, Command::PrepareMigration(DISK))?;
    world.require(AWAY, Command::FinishMigration(DISK))?;
    world.read(AWAY, DISK, 0..8)?;
    assert!(start(&mut world, AWAY, 2, 1)?);
    world.write(AWAY, DISK, 0..8)?;
    assert!(!start(&mut world, AWAY, 3, 1)?);
    assert!(start(&mut world, AWAY, 4, 2)?);
    Ok(())
}

#[test]
fn the_first_write_after_a_migration_leaves_the_source_no_ticket() -> Verdict {
    let mut world = booted(1)?;
    world.require(AWAY, Command::PrepareMigration(DISK))?;
    assert!(start(&mut world, AWAY, 2, 1)?);
    world.write(HOME, DISK, 0..8)?;
    let qemu = ConnectedQemu { id: QemuId(1), is_incoming: false };
    world.report_departure(world.connect(HOME, DISK).expect("it is exported"), qemu);
    let write = world.ask(world.connect(AWAY, DISK).expect("it is prepared"), Ask::Write(0..8));
    assert!(world.succeeds(write, secs(1))?);
    world.require(HOME, Command::PrepareMigration(DISK))?;
    assert!(!start(&mut world, HOME, 3, 1)?);
    assert!(start(&mut world, HOME, 4, 2)?);
    Ok(())
}

/// Whether a write is answered while its host cannot reach etcd.
fn writes_without_etcd(world: &mut World, node: Node) -> Verdict<bool> {
    world.run_for(secs(1))?;
    world.inject(Fault::RegistryCut(node));
    let write = world.ask(world.connect(node, DISK).expect("it is exported"), Ask::Write(0..8));
    let is_answered = world.succeeds(write, secs(2))?;
    world.heal();
    world.run_for(secs(10)).map(|()| is_answered)
}

#[test]
fn a_running_guest_without_a_ticket_needs_no_etcd_for_its_first_write() -> Verdict {
    let mut world = booted(1)?;
    let by_hand = ConnectedQemu { id: QemuId(7), is_incoming: false };
    world.report_qemu(world.connect(HOME, DISK).expect("it is exported"), Some(by_hand));
    assert!(writes_without_etcd(&mut world, HOME)?);
    assert!(!start(&mut world, HOME, 2, 1)?);
    Ok(())
}

#[test]
fn a_guest_that_was_vouched_for_uses_that_up_without_waiting_for_etcd() -> Verdict {
    let mut world = booted(1)?;
    world.require(HOME, Command::Resumption(DISK, Resumption::End(Ticket(1))))?;
    set_qemu(&mut world, HOME, None)?;
    world.require(HOME, Command::Resumption(DISK, Resumption::Vouch { from: None }))?;
    set_qemu(&mut world, HOME, Some(2))?;
    assert!(writes_without_etcd(&mut world, HOME)?);
    assert!(!start(&mut world, HOME, 3, 1)?);
    Ok(())
}

#[test]
fn a_hot_plugged_disk_takes_the_ticket_that_its_guest_has_on_another_disk() -> Verdict {
    const ROOT: DiskId = DiskId(2);
    for shards in 1..=2 {
        let mut layout = Layout::plain(3);
        layout.disks.push(DiskLayout::new(2, 1 << 20));
        layout.hosts[HOME.0].shards = shards;
        let mut world = World::new(layout, 1);
        world.attach(HOME, DISK)?;
        assert!(start(&mut world, HOME, 1, 0)?);

        world.attach(HOME, ROOT)?;
        let qemu = ConnectedQemu { id: QemuId(2), is_incoming: true };
        world.report_qemu(world.connect(HOME, ROOT).expect("it is exported"), Some(qemu));
        let restore = Resumption::Start { ticket: Ticket(2), last: LastRun::default() };
        for step in [Resumption::Vouch { from: None }, restore, Resumption::Confirm(Ticket(2))] {
            world.require(HOME, Command::Resumption(ROOT, step))?;
        }
        set_qemu(&mut world, HOME, Some(2))?;
        assert!(writes_without_etcd(&mut world, HOME)?);
        assert!(!start(&mut world, HOME, 3, 1)?);
        assert!(start(&mut world, HOME, 4, 2)?);
    }
    Ok(())
}

#[test]
fn a_hot_plugged_disk_that_has_never_had_a_ticket_takes_its_guests() -> Verdict {
    const ROOT: DiskId = DiskId(2);
    let mut layout = Layout::plain(3);
    layout.disks.push(DiskLayout::new(2, 1 << 20));
    let mut world = World::new(layout, 1);
    world.attach(HOME, ROOT)?;
    let qemu = ConnectedQemu { id: QemuId(1), is_incoming: false };
    world.report_qemu(world.connect(HOME, ROOT).expect("it is exported"), Some(qemu));
    let boot = Resumption::Start { ticket: Ticket(1), last: LastRun::default() };
    world.require(HOME, Command::Resumption(ROOT, boot))?;

    world.attach(HOME, DISK)?;
    set_qemu(&mut world, HOME, Some(1))?;
    assert!(writes_without_etcd(&mut world, HOME)?);
    set_qemu(&mut world, HOME, None)?;
    world.write(HOME, DISK, 0..8)?;
    assert!(!start(&mut world, HOME, 2, 1)?);
    Ok(())
}

#[test]
fn a_restore_that_no_stamp_shows_ends_a_saved_guests_ticket_and_not_its_successors() -> Verdict {
    let accept = || Command::AttachRestored { disk: DISK, force: false };
    let mut world = booted(1)?;
    set_qemu(&mut world, HOME, None)?;
    let serve = world.move_with_group(DISK, AWAY, false).expect("it is attached elsewhere");
    world.require(AWAY, serve)?;
    assert_eq!(world.entry(DISK).tickets.present(), Some(Ticket(1)));
    world.require(AWAY, accept())?;
    assert!(!start(&mut world, AWAY, 2, 1)?);

    assert!(start(&mut world, AWAY, 1, 0)?);
    world.require(AWAY, accept())?;
    assert!(start(&mut world, AWAY, 3, 1)?);
    Ok(())
}

#[test]
fn a_copy_whose_source_was_stopped_has_no_ticket_to_resume_with() -> Verdict {
    let (mut world, write) = guest_at_both_ends(1)?;
    world.abandon_request(write);
    world.require(HOME, Command::Resumption(DISK, Resumption::End(Ticket(1))))?;
    assert!(!start(&mut world, AWAY, 3, 2)?);
    Ok(())
}
