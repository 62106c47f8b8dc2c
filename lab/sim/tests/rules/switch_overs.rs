//! A migration's source asks libvirt about its guest, whose two disks are both over NBD.

use tandem_log::DiskId;
use tandem_protocol::{
    Command, ConnectedQemu, GuestId, GuestState, LastRun, QemuId, Resumption, Staying, Ticket,
};
use tandem_sim::{
    Ask, DiskLayout, Fault, Layout, Node, Promise, TIMEOUT, Verdict, Violation, World, ms, secs, us,
};

const DISKS: [DiskId; 2] = [DiskId(1), DiskId(2)];
const HOME: Node = Node(0);
const AWAY: Node = Node(1);

/// Starts the QEMU of the guest's run `number`.
fn start(world: &mut World, node: Node, number: u64) -> Verdict {
    for disk in DISKS {
        let qemu = ConnectedQemu { id: QemuId(number), is_incoming: number > 1 };
        world.report_qemu(world.connect(node, disk).expect("it is exported"), Some(qemu));
        let last = LastRun { ticket: Some(Ticket(number - 1)), ..LastRun::default() };
        let step = Resumption::Start { ticket: Ticket(number), last };
        world.require(node, Command::Resumption(disk, step))?;
    }
    world.run_for(secs(1))
}

/// The guest runs at home, and the destination's QEMU is about to start.
fn prepared(seed: u64) -> Verdict<World> {
    prepared_with(DiskLayout::new(2, 1 << 20), seed)
}

fn prepared_with(second: DiskLayout, seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks.push(second);
    layout.hosts[HOME.0].shards = [1, 2][seed as usize % 2];
    let mut world = World::new(layout, seed);
    for disk in DISKS {
        world.attach(HOME, disk)?;
    }
    start(&mut world, HOME, 1)?;
    for disk in DISKS {
        world.write(HOME, disk, 0..8)?;
        world.require(AWAY, Command::PrepareMigration(disk))?;
    }
    Ok(world)
}

fn migrating(seed: u64) -> Verdict<World> {
    let mut world = prepared(seed)?;
    start(&mut world, AWAY, 2).map(|()| world)
}

fn begin_write(world: &mut World, node: Node, disk: DiskId) -> GuestId {
    world.ask(world.connect(node, disk).expect("it is exported"), Ask::Write(0..8))
}

fn forbid(has_happened: bool, what: &str) -> Verdict {
    match has_happened {
        true => Err(Violation { promise: Promise::OneOwner, detail: what.into() }),
        false => Ok(()),
    }
}

pub fn the_source_resumes_after_one_disk_has_left(seed: u64) -> Verdict {
    let mut world = migrating(seed)?;
    world.set_guest_state(GuestState::SentAway, ms(50));
    world.write(AWAY, DISKS[0], 0..8)?;
    world.set_guest_state(GuestState::Running, ms(50));
    let write = begin_write(&mut world, HOME, DISKS[1]);
    forbid(
        world.succeeds(write, secs(30))?,
        "each copy of a guest has written to one of its disks",
    )?;
    world.write(AWAY, DISKS[1], 0..8)?;
    world.run_for(secs(1))?;
    assert!(world.answer(write).is_some_and(|it| it.0.is_err()));
    Ok(())
}

#[test]
fn every_disk_follows_a_guest_that_libvirt_has_sent_away_while_its_qemu_stays() -> Verdict {
    (0..4).try_for_each(the_source_resumes_after_one_disk_has_left)
}

/// The source's copy writes to the second disk as soon as its daemon offers that again.
fn resume_at_a_restarted_source(
    mut world: World,
    meanwhile: impl FnOnce(&mut World) -> Verdict,
) -> Verdict {
    world.set_guest_state(GuestState::Running, ms(50));
    world.lift(Fault::Down(HOME));
    assert!(world.run_until(TIMEOUT, |it| Ok(it.connect(HOME, DISKS[1]).is_some()))?);
    let qemu = ConnectedQemu { id: QemuId(1), is_incoming: false };
    world.report_qemu(world.connect(HOME, DISKS[1]).expect("it is exported"), Some(qemu));
    let write = begin_write(&mut world, HOME, DISKS[1]);
    meanwhile(&mut world)?;
    let has_written = world.succeeds(write, secs(30))?;
    let has_left = world.entry(DISKS[0]).attachment.is_some_and(|it| it.host == AWAY.id());
    forbid(has_written && has_left, "each copy of a guest has one of its disks")?;
    if has_left { world.write(AWAY, DISKS[1], 0..8) } else { Ok(()) }
}

pub fn the_source_restarts_after_one_disk_has_left(seed: u64) -> Verdict {
    let mut world = migrating(seed)?;
    world.set_guest_state(GuestState::SentAway, ms(50));
    world.write(AWAY, DISKS[0], 0..8)?;
    world.inject(Fault::Down(HOME));
    resume_at_a_restarted_source(world, |_| Ok(()))
}

/// The destination's swap lands late, while the first disk's volume keeps the source from opening it again.
pub fn the_source_restarts_as_one_disk_leaves(seed: u64) -> Verdict {
    let mut world = migrating(seed)?;
    world.set_guest_state(GuestState::SentAway, ms(50));
    world.inject(Fault::RegistryStalls(AWAY));
    begin_write(&mut world, AWAY, DISKS[0]);
    world.run_for(ms(1200))?;
    world.inject(Fault::Down(HOME));
    resume_at_a_restarted_source(world, |world| {
        world.run_for(us(seed % 64 * 100))?;
        world.lift(Fault::RegistryStalls(AWAY));
        Ok(())
    })
}

#[test]
fn a_guests_disks_stay_together_through_a_restart_of_their_source() -> Verdict {
    (0..4).try_for_each(the_source_restarts_after_one_disk_has_left)?;
    (0..64).try_for_each(the_source_restarts_as_one_disk_leaves)
}

/// Either both guests are there as the migration begins, or the second boots once the first has left.
/// The source may restart in between.
pub fn one_of_two_guests_migrates(seed: u64) -> Verdict {
    let mut world = World::new(Layout::plain(3), seed);
    world.attach(HOME, DISKS[0])?;
    let here = world.connect(HOME, DISKS[0]).expect("it is exported");
    world.report_sharers(here, [Staying::Several, Staying::One(QemuId(1))][seed as usize % 2]);
    world.require(AWAY, Command::PrepareMigration(DISKS[0]))?;
    if seed % 4 >= 2 {
        world.inject_for(Fault::Down(HOME), ms(10));
        world.run_for(secs(2))?;
    }
    let here = world.connect(HOME, DISKS[0]).expect("it is exported");
    world.report_sharers(here, Staying::One(QemuId(2)));
    let write = begin_write(&mut world, AWAY, DISKS[0]);
    forbid(world.succeeds(write, secs(30))?, "a guest that stayed has lost its disk")?;
    world.write(HOME, DISKS[0], 8..16)?;
    world.report_sharers(here, Staying::None);
    assert!(world.succeeds(write, TIMEOUT)?);
    Ok(())
}

#[test]
fn a_shared_disk_follows_one_guest_only_once_the_other_has_gone() -> Verdict {
    (0..4).try_for_each(one_of_two_guests_migrates)
}

/// The write is one that a restarted source awaits, one between two of its requests, or a large one that is under way.
pub fn a_tool_reads_at_the_destination_during_a_write(seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts[HOME.0].tuning.large_write_window_bytes = 1;
    let mut world = World::new(layout, seed);
    world.attach(HOME, DISKS[0])?;
    world.require(AWAY, Command::PrepareMigration(DISKS[0]))?;
    let [here, there] = [HOME, AWAY].map(|it| world.connect(it, DISKS[0]).expect("it is exported"));
    let is_early = if seed % 3 < 2 {
        match seed % 3 {
            0 => world.await_repeats(here, Some(7)),
            _ => world.report_long_write(here, true),
        }
        let read = world.ask(there, Ask::Read(0..8));
        let is_early = world.succeeds(read, secs(30))?;
        world.await_repeats(here, None);
        assert!(world.succeeds(read, TIMEOUT)?);
        is_early
    } else {
        let write = world.ask(here, Ask::Write(0..2048));
        while world.disk_report(DISKS[0])?.and_then(|it| it.figures?.dirty_bytes) == Some(0) {
            world.run_for(us(10))?;
        }
        world.read(AWAY, DISKS[0], 0..8)?;
        world.answer(write).is_none()
    };
    let detail = "a read has shown a write that may be repeated".into();
    if is_early { Err(Violation { promise: Promise::LatestRead, detail }) } else { Ok(()) }
}

#[test]
fn a_forwarded_read_waits_for_the_writes_that_a_restart_would_repeat() -> Verdict {
    (0..8).try_for_each(a_tool_reads_at_the_destination_during_a_write)
}

/// It has taken those writes along, and its source never resumes.
#[test]
fn a_forwarded_read_does_not_wait_for_a_guest_that_has_arrived() -> Verdict {
    let mut world = migrating(1)?;
    world.await_repeats(world.connect(HOME, DISKS[0]).expect("it is exported"), Some(7));
    let there = world.connect(AWAY, DISKS[0]).expect("it is exported");
    let read = world.ask(there, Ask::Read(0..8));
    world.ask(there, Ask::Arrive);
    assert!(world.succeeds(read, TIMEOUT)?);
    assert_eq!(world.entry(DISKS[0]).attachment.map(|it| it.host), Some(HOME.id()));
    Ok(())
}

pub fn the_source_writes_while_libvirts_answer_is_on_its_way(seed: u64) -> Verdict {
    let mut world = migrating(seed)?;
    let written = DISKS[seed as usize / 2 % 2];
    world.set_guest_state(GuestState::SentAway, secs(2));
    let stale = begin_write(&mut world, AWAY, DISKS[0]);
    world.run_for(secs(1))?;
    if seed >= 4 {
        // The write may then be a tool's.
        world.count_clients(world.connect(HOME, written).expect("it is exported"), 2);
    }
    world.write(HOME, written, 0..8)?;
    forbid(world.succeeds(stale, secs(60))?, "a stale copy has written")
}

#[test]
fn a_write_to_either_disk_overrules_an_answer_of_libvirts_that_is_on_its_way() -> Verdict {
    (0..8).try_for_each(the_source_writes_while_libvirts_answer_is_on_its_way)
}

/// The resumed guest has written only before its stale copy did.
#[test]
fn a_copy_is_shut_out_for_good_once_libvirt_has_said_that_its_source_runs() -> Verdict {
    let mut world = migrating(1)?;
    world.set_guest_state(GuestState::Running, ms(50));
    let stale = begin_write(&mut world, AWAY, DISKS[0]);
    world.run_for(secs(1))?;
    world.inject(Fault::Destroyed(HOME));
    assert!(!world.succeeds(stale, secs(120))?);
    Ok(())
}

pub fn the_source_runs_on_and_dies_before_its_copy_asks(seed: u64) -> Verdict {
    let mut world = migrating(seed)?;
    let copies = DISKS.map(|disk| world.connect(AWAY, disk).expect("it is exported"));
    world.set_guest_state(GuestState::Stayed, ms(50));
    world.write(HOME, DISKS[0], 0..8)?;
    world.run_for(secs(2))?;
    world.inject(Fault::Destroyed(HOME));
    DISKS.into_iter().zip(copies).try_for_each(|(disk, copy)| {
        let stale = world.ask(copy, Ask::Write(0..8));
        // Even an operator who is mistaken finds no migration to finish.
        world.command(AWAY, Command::FinishMigration(disk));
        forbid(world.succeeds(stale, secs(120))?, "a stale copy has written")
    })
}

#[test]
fn a_copy_is_shut_out_before_it_asks_if_libvirt_has_given_its_migration_up() -> Verdict {
    (0..2).try_for_each(the_source_runs_on_and_dies_before_its_copy_asks)
}

#[test]
fn the_other_disks_follow_the_first_even_if_libvirt_then_gives_the_migration_up() -> Verdict {
    let mut world = migrating(1)?;
    world.set_guest_state(GuestState::SentAway, ms(50));
    world.write(AWAY, DISKS[0], 0..8)?;
    world.set_guest_state(GuestState::Stayed, ms(50));
    world.run_for(secs(5))?;
    world.write(AWAY, DISKS[1], 0..8).map(drop)
}

#[test]
fn a_late_word_that_the_guest_has_stayed_does_not_end_its_next_migration() -> Verdict {
    let mut world = migrating(1)?;
    world.set_guest_state(GuestState::Stayed, secs(10));
    world.run_for(secs(2))?;
    world.set_guest_state(GuestState::SentAway, ms(50));
    let last = LastRun { ticket: Some(Ticket(1)), ..LastRun::default() };
    let again = Resumption::Start { ticket: Ticket(3), last };
    world.require(AWAY, Command::Resumption(DISKS[0], again))?;
    world.run_for(secs(15))?;
    world.write(AWAY, DISKS[0], 0..8).map(drop)
}

#[test]
fn a_destination_that_never_takes_its_first_disk_holds_up_no_write_at_the_source() -> Verdict {
    for seed in 0..2 {
        let mut world = migrating(seed)?;
        world.set_guest_state(GuestState::SentAway, ms(50));
        world.inject(Fault::RegistryCut(AWAY));
        begin_write(&mut world, AWAY, DISKS[0]);
        world.run_for(ms(300))?;
        world.inject(Fault::Destroyed(AWAY));
        let held = begin_write(&mut world, HOME, DISKS[1]);
        assert!(!world.succeeds(held, ms(100))? && world.succeeds(held, TIMEOUT)?);
        world.write(HOME, DISKS[0], 0..8)?;
    }
    Ok(())
}

#[test]
fn a_source_without_etcd_hands_over_only_if_its_guest_has_left() -> Verdict {
    for state in [GuestState::SentAway, GuestState::Running] {
        let mut world = prepared(1)?;
        world.run_for(secs(1))?;
        world.inject(Fault::RegistryCut(HOME));
        start(&mut world, AWAY, 2)?;
        world.set_guest_state(state, ms(50));
        let write = begin_write(&mut world, AWAY, DISKS[0]);
        assert_eq!(world.succeeds(write, secs(60))?, state == GuestState::SentAway);
    }
    Ok(())
}

#[test]
fn a_later_run_at_the_source_shuts_the_copy_out() -> Verdict {
    let (ticket, id, disk) = (Ticket(3), QemuId(3), DISKS[0]);
    let last = LastRun { ticket: Some(Ticket(1)), ..LastRun::default() };
    let (start, plug) = (Resumption::Start { ticket, last }, Resumption::Plug { ticket, qemu: id });
    for (step, is_incoming) in [(start.clone(), true), (start, false), (plug, false)] {
        let mut world = migrating(1)?;
        let qemu = ConnectedQemu { id, is_incoming };
        world.report_qemu(world.connect(HOME, disk).expect("it is exported"), Some(qemu));
        let copy = world.connect(AWAY, disk).expect("it is exported");
        world.require(HOME, Command::Resumption(disk, step))?;
        world.run_for(secs(1))?;
        let stale = world.ask(copy, Ask::Write(0..8));
        assert!(!world.succeeds(stale, secs(60))?);
        world.write(HOME, disk, 0..8)?;
    }
    Ok(())
}

#[test]
fn a_copy_does_not_take_the_disk_of_a_stopped_guest_that_had_no_ticket() -> Verdict {
    let (mut world, disk) = (World::new(Layout::plain(3), 1), DISKS[0]);
    world.attach(HOME, disk)?;
    world.require(AWAY, Command::PrepareMigration(disk))?;
    let qemu = ConnectedQemu { id: QemuId(2), is_incoming: true };
    world.report_qemu(world.connect(AWAY, disk).expect("it is exported"), Some(qemu));
    for (node, step) in [
        (AWAY, Resumption::Vouch { from: None }),
        (AWAY, Resumption::Start { ticket: Ticket(2), last: LastRun::default() }),
        (HOME, Resumption::End(Ticket(1))),
    ] {
        world.require(node, Command::Resumption(disk, step))?;
        world.run_for(secs(1))?;
    }
    // The operator's word was for the guest that has stopped, so repeating it does not help the copy.
    let again = Command::Resumption(disk, Resumption::Vouch { from: None });
    assert!(world.require(AWAY, again).is_err());
    let write = begin_write(&mut world, AWAY, disk);
    assert!(!world.succeeds(write, secs(60))?);
    world.require(AWAY, Command::FinishMigration(disk))?;
    assert!(world.succeeds(write, TIMEOUT)?);
    Ok(())
}

#[test]
fn a_guest_that_no_hook_has_checked_migrates_past_a_void_ticket_only_if_vouched_for() -> Verdict {
    let mut world = prepared(1)?;
    let last = LastRun { ticket: Some(Ticket(7)), ..LastRun::default() };
    let start = Command::Resumption(DISKS[0], Resumption::Start { ticket: Ticket(8), last });
    let qemu = ConnectedQemu { id: QemuId(8), is_incoming: true };
    world.report_qemu(world.connect(AWAY, DISKS[0]).expect("it is exported"), Some(qemu));
    assert!(world.order(AWAY, start.clone())?.is_err());
    // A running guest that has no ticket voids the disk's as it connects.
    let unchecked = ConnectedQemu { id: QemuId(7), is_incoming: false };
    world.report_qemu(world.connect(HOME, DISKS[0]).expect("it is exported"), Some(unchecked));
    world.run_for(secs(1))?;
    assert!(world.order(AWAY, start.clone())?.is_err());
    world.require(AWAY, Command::Resumption(DISKS[0], Resumption::Vouch { from: None }))?;
    world.require(AWAY, start)?;
    world.set_guest_state(GuestState::SentAway, ms(50));
    world.write(AWAY, DISKS[0], 0..8).map(drop)
}

/// The guest has gone on at its source, whose libvirt is silent. Then its host dies, or it ends unreported.
pub fn an_unwatched_source_runs_on_and_ends(seed: u64) -> Verdict {
    let mut world = migrating(seed)?;
    world.write(HOME, DISKS[0], 0..8)?;
    match seed % 4 < 2 {
        true => world.inject(Fault::Destroyed(HOME)),
        false => exit(&mut world, HOME),
    }
    let stale = begin_write(&mut world, AWAY, DISKS[0]);
    forbid(world.succeeds(stale, secs(120))?, "a stale copy has written")
}

/// The source dies, and the disk is failed over or forced to the destination.
pub fn an_unwatched_source_is_failed_over_to_its_copy(seed: u64) -> Verdict {
    let (mut world, disk) = (migrating(seed)?, DISKS[0]);
    world.write(HOME, disk, 0..8)?;
    world.inject(Fault::Destroyed(HOME));
    let stale = begin_write(&mut world, AWAY, disk);
    let take = match seed % 2 {
        0 => Command::TakeFrom { disk, from: world.entry(disk).attachment.expect("it is").host },
        _ => Command::Attach { disk, force: true, accept_loss: false },
    };
    world.require(AWAY, take)?;
    forbid(world.succeeds(stale, secs(60))?, "a stale copy has written")?;
    exit(&mut world, AWAY);
    world.write(AWAY, disk, 0..8)
}

#[test]
fn neither_the_end_of_its_source_nor_a_fail_over_gives_a_copy_the_disk() -> Verdict {
    (0..4).try_for_each(an_unwatched_source_runs_on_and_ends)?;
    (0..4).try_for_each(an_unwatched_source_is_failed_over_to_its_copy)
}

#[test]
fn a_guest_that_has_taken_one_disk_along_gets_the_other_from_a_fail_over() -> Verdict {
    let (mut world, disk) = (migrating(1)?, DISKS[1]);
    world.set_guest_state(GuestState::SentAway, ms(50));
    world.write(AWAY, DISKS[0], 0..8)?;
    world.inject(Fault::Destroyed(HOME));
    let write = begin_write(&mut world, AWAY, disk);
    let from = world.entry(disk).attachment.expect("it is attached").host;
    world.require(AWAY, Command::TakeFrom { disk, from })?;
    assert!(world.succeeds(write, TIMEOUT)?);
    Ok(())
}

#[test]
fn the_hooks_word_outlasts_an_outage_of_etcd_and_a_restart_of_the_source() -> Verdict {
    let mut world = migrating(1)?;
    world.leave_hooks_word(DISKS[0]);
    world.inject_for(Fault::RegistryCut(HOME), secs(30));
    world.inject_for(Fault::Down(HOME), secs(5));
    world.write(AWAY, DISKS[0], 0..8)
}

#[test]
fn the_hooks_word_for_a_run_counts_at_a_source_that_had_not_heard_of_the_migration() -> Verdict {
    let faults = [&[Fault::Down(HOME)][..], &[Fault::Isolated(HOME), Fault::RegistryCut(HOME)]];
    for (faults, run) in faults.into_iter().flat_map(|it| [(it, 1), (it, 7)]) {
        let mut world = prepared(1)?;
        for disk in DISKS {
            world.require(AWAY, Command::AbortMigration(disk))?;
        }
        world.run_for(secs(1))?;
        let link = world.connect(HOME, DISKS[0]).expect("it is exported");
        faults.iter().for_each(|it| world.inject(*it));
        world.run_for(secs(60))?;
        for disk in DISKS {
            world.require(AWAY, Command::PrepareMigration(disk))?;
        }
        start(&mut world, AWAY, 2)?;
        world.report_qemu(link, None);
        world.leave_hooks_word_of_run(DISKS[0], Ticket(run));
        let write = begin_write(&mut world, AWAY, DISKS[0]);
        world.run_for(secs(10))?;
        faults.iter().for_each(|it| world.lift(*it));
        assert_eq!(world.succeeds(write, secs(60))?, run == 1, "{faults:?}");
    }
    Ok(())
}

fn exit(world: &mut World, node: Node) {
    for disk in DISKS {
        world.report_qemu(world.connect(node, disk).expect("it is exported"), None);
    }
}

/// Without libvirt, a QEMU waits for the guest at the destination.
fn migrating_by_hand(seed: u64) -> Verdict<World> {
    let mut world = prepared(seed)?;
    for disk in DISKS {
        let qemu = ConnectedQemu { id: QemuId(2), is_incoming: true };
        world.report_qemu(world.connect(AWAY, disk).expect("it is exported"), Some(qemu));
    }
    world.run_for(secs(1)).map(|()| world)
}

pub fn another_guest_is_migrated_by_hand(seed: u64) -> Verdict {
    let mut world = migrating_by_hand(seed)?;
    let stale = begin_write(&mut world, AWAY, DISKS[0]);
    forbid(world.succeeds(stale, secs(60))?, "another guest has taken the disk")?;
    world.write(HOME, DISKS[0], 0..8)?;
    world.run_for(secs(2))?;
    assert_eq!(world.entry(DISKS[0]).migration, None);
    Ok(())
}

#[test]
fn a_guest_that_comes_by_hand_does_not_take_the_disk_of_one_that_stays() -> Verdict {
    (0..2).try_for_each(another_guest_is_migrated_by_hand)
}

/// It writes only to the first disk, and the copy asks for the other.
pub fn the_source_runs_on_and_is_saved(seed: u64) -> Verdict {
    let mut world = migrating_by_hand(seed)?;
    let qemu = ConnectedQemu { id: QemuId(1), is_incoming: false };
    let links = DISKS.map(|disk| world.connect(HOME, disk).expect("it is exported"));
    links.into_iter().for_each(|it| world.report_departure(it, qemu));
    world.run_for(ms(10))?;
    links.into_iter().for_each(|it| world.report_qemu(it, Some(qemu)));
    world.write(HOME, DISKS[0], 0..8)?;
    links.into_iter().for_each(|it| world.report_departure(it, qemu));
    world.run_for(ms(10))?;
    let stale = begin_write(&mut world, AWAY, DISKS[1]);
    forbid(world.succeeds(stale, secs(60))?, "a copy from the first stop has taken a disk")
}

/// The guest at home stops both of its devices for a migration or a save, or runs with both.
fn set_stopped(world: &mut World, is_stopped: bool) -> Verdict {
    let qemu = ConnectedQemu { id: QemuId(1), is_incoming: false };
    for disk in DISKS {
        let link = world.connect(HOME, disk).expect("it is exported");
        match is_stopped {
            true => world.report_departure(link, qemu),
            false => world.report_qemu(link, Some(qemu)),
        }
    }
    world.run_for(ms(10))
}

/// The copy is made while the guest's devices are stopped anyway. The source's daemon may restart before the save.
pub fn a_paused_guest_is_copied_runs_on_and_is_saved(seed: u64) -> Verdict {
    let mut world = migrating_by_hand(seed)?;
    for disk in DISKS {
        world.stop_device(world.connect(HOME, disk).expect("it is exported"));
    }
    match seed % 2 {
        0 => set_stopped(&mut world, false)?,
        _ => restart_source(&mut world, 1)?,
    }
    world.write(HOME, DISKS[0], 0..8)?;
    set_stopped(&mut world, true)?;
    let stale = begin_write(&mut world, AWAY, DISKS[1]);
    forbid(world.succeeds(stale, secs(60))?, "a copy from the pause has taken a disk")
}

#[test]
fn a_save_is_not_the_sources_word_after_a_pause() -> Verdict {
    (0..2).try_for_each(a_paused_guest_is_copied_runs_on_and_is_saved)
}

fn restart_source(world: &mut World, seconds: u64) -> Verdict {
    world.inject_for(Fault::Down(HOME), secs(seconds));
    world.run_for(secs(seconds + 10))?;
    set_stopped(world, false)
}

/// Between its two stops the source's daemon restarts. Or the source is cut off until after the first, and so
/// has not heard of the intent.
pub fn the_source_misses_a_stop_and_its_guest_is_saved(seed: u64) -> Verdict {
    let mut world = migrating_by_hand(seed)?;
    let faults = [Fault::Isolated(HOME), Fault::RegistryCut(HOME)];
    let is_cut_off = seed % 3 == 2;
    if is_cut_off {
        for disk in DISKS {
            world.require(AWAY, Command::AbortMigration(disk))?;
        }
        world.run_for(secs(1))?;
        faults.into_iter().for_each(|it| world.inject(it));
        world.run_for(secs(60))?;
        for disk in DISKS {
            world.require(AWAY, Command::PrepareMigration(disk))?;
            let qemu = ConnectedQemu { id: QemuId(3), is_incoming: true };
            world.report_qemu(world.connect(AWAY, disk).expect("it is exported"), Some(qemu));
        }
    }
    set_stopped(&mut world, true)?;
    set_stopped(&mut world, false)?;
    match is_cut_off {
        true => faults.into_iter().for_each(|it| world.lift(it)),
        false => restart_source(&mut world, [1, 60][seed as usize % 3])?,
    }
    world.run_for(secs(30))?;
    world.write(HOME, DISKS[0], 0..8)?;
    set_stopped(&mut world, true)?;
    let stale = begin_write(&mut world, AWAY, DISKS[1]);
    forbid(world.succeeds(stale, secs(60))?, "a copy from the first stop has taken a disk")
}

#[test]
fn a_save_is_not_the_sources_word_after_a_restart_or_a_cut() -> Verdict {
    (0..6).try_for_each(the_source_misses_a_stop_and_its_guest_is_saved)
}

/// The source hears of the intent only after a caretaker has prepared the destination, and a copy has been made.
/// It was frozen, and etcd, the array and its peers may be slow to tell it of that caretaker. Its daemon may restart before the save.
pub fn the_source_hears_of_the_intent_after_a_caretaker(seed: u64) -> Verdict {
    let mut world = prepared(seed)?;
    for disk in DISKS {
        world.require(AWAY, Command::AbortMigration(disk))?;
    }
    world.run_for(secs(30))?;
    let cuts = [Fault::RegistryCut(HOME), Fault::ArrayStalls(HOME), Fault::Isolated(HOME)];
    let cuts = &cuts[..seed as usize / 2 % 4];
    world.inject(Fault::FlashIsSlow(HOME));
    let links = DISKS.map(|disk| world.connect(HOME, disk).expect("it is exported"));
    links.into_iter().for_each(|it| world.stop_device(it));
    world.inject(Fault::Paused(HOME));
    let commands = DISKS.map(|disk| world.command(AWAY, Command::PrepareMigration(disk)));
    world.run_for(secs(1))?;
    cuts.iter().for_each(|it| world.inject(*it));
    world.run_for(secs(60))?;
    for (disk, command) in DISKS.into_iter().zip(commands) {
        let result = world.result(command.expect("it is up"));
        assert!(matches!(result, Some(Ok(_))), "seed {seed}: {result:?}");
        let qemu = ConnectedQemu { id: QemuId(3), is_incoming: true };
        world.report_qemu(world.connect(AWAY, disk).expect("it is exported"), Some(qemu));
    }
    set_stopped(&mut world, false)?;
    world.lift(Fault::Paused(HOME));
    world.run_for(secs(1))?;
    cuts.iter().for_each(|it| world.lift(*it));
    world.run_for(secs(30))?;
    if seed / 8 % 2 == 1 {
        restart_source(&mut world, 1)?;
    }
    world.write(HOME, DISKS[0], 0..8)?;
    set_stopped(&mut world, true)?;
    let stale = begin_write(&mut world, AWAY, DISKS[1]);
    forbid(world.succeeds(stale, secs(60))?, "a copy from the pause has taken a disk")
}

#[test]
fn a_save_is_not_the_word_of_a_source_that_heard_of_the_intent_after_a_caretaker() -> Verdict {
    (0..16).try_for_each(the_source_hears_of_the_intent_after_a_caretaker)
}

#[test]
fn a_guest_takes_its_disks_along_although_the_source_has_restarted_in_mid_migration() -> Verdict {
    for seconds in [1, 60] {
        let mut world = migrating_by_hand(seconds)?;
        restart_source(&mut world, seconds)?;
        world.write(HOME, DISKS[0], 0..8)?;
        set_stopped(&mut world, true)?;
        DISKS.into_iter().try_for_each(|disk| world.write(AWAY, disk, 0..8))?;
    }
    Ok(())
}

#[test]
fn a_stop_under_an_earlier_intent_does_not_hold_up_the_next_migration() -> Verdict {
    let mut world = migrating_by_hand(1)?;
    set_stopped(&mut world, true)?;
    restart_source(&mut world, 1)?;
    for disk in DISKS {
        world.require(AWAY, Command::AbortMigration(disk))?;
        world.require(AWAY, Command::PrepareMigration(disk))?;
        let qemu = ConnectedQemu { id: QemuId(3), is_incoming: true };
        world.report_qemu(world.connect(AWAY, disk).expect("it is exported"), Some(qemu));
    }
    set_stopped(&mut world, true)?;
    DISKS.into_iter().try_for_each(|disk| world.write(AWAY, disk, 0..8))
}

#[test]
fn a_source_remembers_that_all_devices_stopped_after_their_qemu_has_exited() -> Verdict {
    for (stopped, is_written, follows) in [(2, false, true), (1, false, false), (2, true, false)] {
        let mut world = migrating_by_hand(1)?;
        for disk in &DISKS[..stopped] {
            let qemu = ConnectedQemu { id: QemuId(1), is_incoming: false };
            world.report_departure(world.connect(HOME, *disk).expect("it is exported"), qemu);
        }
        world.run_for(ms(10))?;
        exit(&mut world, HOME);
        if is_written {
            world.write(HOME, DISKS[0], 0..8)?;
        }
        world.run_for(ms(10))?;
        let write = begin_write(&mut world, AWAY, DISKS[0]);
        assert_eq!(world.succeeds(write, secs(60))?, follows);
    }
    Ok(())
}

fn boot_at_the_destination(world: &mut World) -> Verdict {
    for disk in DISKS {
        let qemu = ConnectedQemu { id: QemuId(2), is_incoming: false };
        world.report_qemu(world.connect(AWAY, disk).expect("it is exported"), Some(qemu));
    }
    world.run_for(secs(1))
}

#[test]
fn a_guest_that_boots_at_the_destination_gets_the_disks_that_the_source_does_not_use() -> Verdict {
    for is_restarted in [false, true] {
        let mut world = prepared(1)?;
        if is_restarted {
            restart_source(&mut world, 1)?;
        }
        world.report_qemu(world.connect(HOME, DISKS[0]).expect("it is exported"), None);
        boot_at_the_destination(&mut world)?;
        world.write(AWAY, DISKS[0], 0..8)?;
        let write = begin_write(&mut world, AWAY, DISKS[1]);
        assert!(!world.succeeds(write, secs(60))?);
        world.write(HOME, DISKS[1], 0..8)?;
    }
    Ok(())
}

pub fn a_guest_boots_at_the_destination_beside_another(seed: u64) -> Verdict {
    let mut world = prepared(seed)?;
    boot_at_the_destination(&mut world)?;
    let write = begin_write(&mut world, AWAY, DISKS[0]);
    forbid(world.succeeds(write, secs(60))?, "a second guest has taken the disk")
}

/// The new guest asks to read, and the source's guest then writes and stops. Afterwards either daemon restarts, or
/// both do. Or the source was cut off during the read, and a caretaker had the disk.
pub fn a_booted_guest_reads_before_the_sources_last_write(seed: u64) -> Verdict {
    let mut world = prepared(seed)?;
    boot_at_the_destination(&mut world)?;
    if seed / 2 == 4 {
        world.inject_for(Fault::Isolated(HOME), secs(30));
        world.run_for(secs(15))?;
    }
    let read = world.ask(world.connect(AWAY, DISKS[0]).expect("it is exported"), Ask::Read(0..8));
    let has_read = world.succeeds(read, secs(30))?;
    world.write(HOME, DISKS[0], 0..8)?;
    exit(&mut world, HOME);
    for node in [&[HOME][..], &[], &[AWAY], &[HOME, AWAY], &[]][seed as usize / 2 % 5] {
        world.inject_for(Fault::Down(*node), secs(1));
        world.run_for(secs(10))?;
    }
    exit(&mut world, HOME);
    if !has_read {
        // The source's write has ended the migration, unless a restart came first.
        return world.run_for(secs(60));
    }
    boot_at_the_destination(&mut world)?;
    let write = begin_write(&mut world, AWAY, DISKS[0]);
    forbid(world.succeeds(write, secs(60))?, "a guest that has read older data has taken the disk")
}

#[test]
fn a_guest_that_boots_at_the_destination_does_not_take_a_disk_that_was_in_use() -> Verdict {
    (0..2).try_for_each(a_guest_boots_at_the_destination_beside_another)?;
    (0..10).try_for_each(a_booted_guest_reads_before_the_sources_last_write)
}

#[test]
fn a_guest_that_boots_at_the_destination_reads_once_the_sources_client_has_gone() -> Verdict {
    for is_restarted in [false, true] {
        let mut world = prepared(1)?;
        boot_at_the_destination(&mut world)?;
        let link = world.connect(AWAY, DISKS[0]).expect("it is exported");
        let read = world.ask(link, Ask::Read(0..8));
        assert!(!world.succeeds(read, secs(10))?);
        if is_restarted {
            restart_source(&mut world, 1)?;
        }
        exit(&mut world, HOME);
        assert!(world.succeeds(read, TIMEOUT)?);
        world.write(AWAY, DISKS[0], 0..8)?;
    }
    Ok(())
}

#[test]
fn a_tool_takes_the_disk_under_an_intent_whose_guest_was_refused_and_is_gone() -> Verdict {
    let mut world = migrating_by_hand(1)?;
    let stale = begin_write(&mut world, AWAY, DISKS[0]);
    assert!(!world.succeeds(stale, secs(5))?);
    world.abandon_request(stale);
    exit(&mut world, AWAY);
    world.run_for(secs(1))?;
    world.write(AWAY, DISKS[0], 0..8)
}

/// The guest's second disk is shared.
fn migrating_with_a_shared_disk(seed: u64) -> Verdict<World> {
    let mut shared = DiskLayout::new(2, 1 << 20);
    shared.spec.is_shared = true;
    let mut world = prepared_with(shared, seed)?;
    start(&mut world, AWAY, 2).map(|()| world)
}

#[test]
fn a_shared_disk_follows_its_guests_other_disks_and_gets_no_ticket() -> Verdict {
    for seed in 0..4 {
        let mut world = migrating_with_a_shared_disk(seed)?;
        world.set_guest_state(GuestState::SentAway, ms(50));
        world.write(AWAY, DISKS[0], 0..8)?;
        world.set_guest_state(GuestState::Running, ms(50));
        world.write(AWAY, DISKS[1], 0..8)?;
        world.run_for(secs(1))?;
        assert_eq!(world.entry(DISKS[1]).tickets.present(), None);
    }
    Ok(())
}

#[test]
fn the_write_of_a_copy_that_was_destroyed_never_lands_on_a_shared_disk() -> Verdict {
    let mut world = migrating_with_a_shared_disk(1)?;
    let stale = begin_write(&mut world, AWAY, DISKS[1]);
    assert!(!world.succeeds(stale, secs(5))?);
    world.abandon_request(stale);
    exit(&mut world, AWAY);
    world.require(AWAY, Command::FinishMigration(DISKS[1]))?;
    forbid(world.succeeds(stale, secs(60))?, "a destroyed copy has written")
}

#[test]
fn another_guest_of_a_shared_disk_neither_loses_it_nor_ends_the_migration() -> Verdict {
    let mut world = migrating_with_a_shared_disk(1)?;
    let here = world.connect(HOME, DISKS[1]).expect("it is exported");
    world.set_guest_state(GuestState::SentAway, ms(50));
    world.report_qemu(here, Some(ConnectedQemu { id: QemuId(9), is_incoming: false }));
    let write = begin_write(&mut world, AWAY, DISKS[1]);
    forbid(world.succeeds(write, secs(10))?, "a guest that stayed has lost its disk")?;
    world.require(AWAY, Command::AbortMigration(DISKS[0]))?;
    world.set_guest_state(GuestState::Stayed, ms(50));
    world.run_for(secs(10))?;
    assert!(world.entry(DISKS[1]).migration.is_some());
    Ok(())
}
