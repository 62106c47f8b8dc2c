//! Runs of `tandem recover` that are killed, overlap, or are followed by another loss of the registry.

use tandem_log::DiskId;
use tandem_protocol::recovery::{JournalSuperblock, Options};
use tandem_protocol::rules::{Rule, waive};
use tandem_protocol::{Action, ArrayOp, Command, DiskState, Policy, Unproved};
use tandem_sim::{Afterlife, Ask, Fault, Layout, Node, TIMEOUT, Trap, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
/// More than a recovery of one disk takes.
const STEPS: usize = 20;

/// The owner and its one mirror have a dirty block. Returns the mirror, and the third host.
fn scene(seed: u64) -> Verdict<(World, Node, Node)> {
    let mut layout = Layout::plain(3);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), 0);
    }
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    Ok((world, mirror, Node(3 - mirror.0)))
}

fn restart_all(world: &mut World) -> Verdict {
    (0..3).for_each(|node| world.inject_for(Fault::Down(Node(node)), ms(1)));
    world.run_for(ms(100))
}

/// The owner has a dirty block, and has yet to hear that a recovery has superseded it.
fn scene_after_a_recovery() -> Verdict<World> {
    let mut layout = Layout::plain(3);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), 1);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    assert_eq!(world.entry(DISK).write_set.len(), 3);
    world.inject_for(Fault::RegistryEmptied, ms(0));
    assert_eq!(world.recover(false)?, []);
    assert_eq!(world.entry(DISK).taker, None, "its takeover has not begun");
    Ok(world)
}

#[test]
fn an_owner_that_is_cut_off_just_after_a_recovery_serves_without_its_mirrors() -> Verdict {
    let mut world = scene_after_a_recovery()?;
    world.inject(Fault::Isolated(OWNER));
    world.run_for(secs(5))?;
    world.write(OWNER, DISK, 4..12)?;
    world.read_back(OWNER, DISK)
}

#[test]
fn an_owner_whose_mirrors_are_wiped_just_after_a_recovery_has_lost_nothing() -> Verdict {
    let mut world = scene_after_a_recovery()?;
    (1..3).for_each(|node| world.inject_for(Fault::Wiped(Node(node)), ms(1)));
    world.run_for(secs(5))?;
    world.read_back(OWNER, DISK)
}

#[test]
fn a_recovery_that_is_killed_at_any_step_is_finished_by_the_next() -> Verdict {
    for steps in 1..STEPS {
        let (mut world, mirror, _) = scene(1)?;
        world.inject(Fault::Destroyed(OWNER));
        world.inject(Fault::RegistryEmptied);
        world.run_recoveries(&[(&world.recovery_options(), steps)])?;
        assert_eq!(world.recover(false)?, [], "after {steps} steps");
        world.attach(mirror, DISK)?;
        world.read_back(mirror, DISK)?;
    }
    Ok(())
}

#[test]
fn of_recoveries_that_overlap_one_finishes() -> Verdict {
    for seed in 0..50 {
        let (mut world, ..) = scene(seed)?;
        world.inject(Fault::RegistryEmptied);
        restart_all(&mut world)?;
        world.run_recoveries(&[(&Options::default(), usize::MAX); 3])?;
        world.run_for(secs(1))?;
        assert!(!world.needs_recovery(), "seed {seed}");
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

/// The owner lists the third host while the first mirror and the array are away, so only those two know.
#[test]
fn a_doubt_outlasts_new_flash_restarts_and_another_loss_of_the_registry() -> Verdict {
    tandem_protocol::rules::allow_second_histories();
    let (mut world, mirror, third) = scene(1)?;
    world.inject(Fault::ArrayDown);
    world.inject(Fault::Down(mirror));
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Wiped(OWNER));
    world.inject(Fault::Wiped(third));
    world.inject(Fault::RegistryEmptied);
    world.lift(Fault::ArrayDown);
    world.lift(Fault::Down(mirror));
    world.run_for(secs(1))?;
    let gone = vec![OWNER.id(), third.id()];
    world.run_recoveries(&[(&Options { gone: gone.clone(), ..Options::default() }, usize::MAX)])?;

    world.heal();
    for _ in 0..2 {
        restart_all(&mut world)?;
        assert_eq!(world.recover(false)?, [(DISK, Unproved::LedgersLost(gone.clone()))]);
        world.inject_for(Fault::RegistryEmptied, ms(1));
    }
    Ok(())
}

/// Only the owner hears of the first recovery's entry, and its claim never reaches the array.
#[test]
fn no_epoch_is_used_again_when_a_recovery_is_lost_with_the_only_host_that_acted_on_it() -> Verdict {
    let (mut world, mirror, _) = scene(1)?;
    world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
    restart_all(&mut world)?;
    world.inject_for(Fault::RegistryEmptied, ms(1));
    assert_eq!(world.recover(false)?, []);
    let first = world.entry(DISK).clone();

    world.inject(Fault::Destroyed(OWNER));
    world.inject_for(Fault::RegistryEmptied, ms(1));
    restart_all(&mut world)?;
    assert_eq!(world.recover(false)?, []);
    let second = world.entry(DISK);
    assert!(second.era > first.era && second.epoch.0 > first.epoch.0 + 100, "{second:?}");
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// The owner claims the disk after the first recovery, while the array is down.
#[test]
fn no_era_is_used_again_when_every_ledger_has_forgotten_it() -> Verdict {
    let (mut world, ..) = scene(1)?;
    (0..3).for_each(|node| world.snapshot(Node(node)));
    world.inject_for(Fault::RegistryEmptied, ms(1));
    assert_eq!(world.recover(false)?, []);
    let first = world.entry(DISK).era;
    world.inject_for(Fault::ArrayDown, secs(2));
    world.run_for(secs(1))?;
    assert_eq!(world.entry(DISK).taker, Some(OWNER.id()));

    world.inject_for(Fault::RegistryEmptied, ms(1));
    (0..3).for_each(|node| world.inject_for(Fault::RolledBack(Node(node)), ms(1)));
    world.run_for(secs(2))?;
    assert_eq!(world.recover(false)?, []);
    assert!(world.entry(DISK).era > first);
    world.read_back(OWNER, DISK)
}

#[test]
fn a_host_that_cannot_read_its_ledger_is_waited_for() -> Verdict {
    let (mut world, mirror, _) = scene(1)?;
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::FlashAbsent(mirror));
    world.inject(Fault::RegistryEmptied);
    let outcome = world.run_recoveries(&[(&world.recovery_options(), usize::MAX)])?.remove(0);
    let plan = outcome.expect("it ran to its end").expect("nothing overtook it");
    assert!(!plan.applied && plan.waiting_for.contains_key(&mirror.id()), "{plan:?}");
    world.heal();
    assert_eq!(world.recover(false)?, []);
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// The write is of an epoch that only the owner's ledger shows as open.
#[test]
fn a_dead_owners_write_of_the_superblock_cannot_land_after_the_recovery_has_read_it() -> Verdict {
    let (mut world, mirror, third) = scene(1)?;
    world.inject(Fault::Down(mirror));
    world.inject(Fault::Down(third));
    world.run_for(secs(5))?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject_for(Fault::ShutDown(OWNER), secs(1));
    world.run_for(ms(900))?;
    let writes = |it: &Action| matches!(it, Action::Array { request: ArrayOp::Write { .. }, .. });
    world.set_trap(Trap {
        bait: writes,
        before: true,
        fault: Fault::ArrayStalls,
        lasts: secs(3600),
    });
    world.run_for(secs(5))?;
    assert!(world.suffers(Fault::ArrayStalls(OWNER)), "the write is on its way");
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::RegistryEmptied);
    for node in [mirror, third] {
        world.inject(Fault::ArrayCut(node));
        world.lift(Fault::Down(node));
    }
    assert_eq!(world.recover(false)?, []);
    world.lift(Fault::ArrayStalls(OWNER));
    world.run_for(secs(1))?;
    world.heal();
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

#[test]
fn an_owner_that_has_slept_through_a_removal_only_probes_the_volume() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(30))?;
    [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated, Fault::Paused]
        .into_iter()
        .for_each(|it| world.inject(it(OWNER)));
    world.attach(Node(1), DISK)?;
    world.require(Node(1), Command::Detach { disk: DISK, force: true })?;
    world.remove(DISK, Afterlife::Kept, &[]);
    world.inject(Fault::RegistryEmptied);
    world.lift(Fault::Paused(OWNER));
    world.run_for(secs(120))?;
    world.heal();
    world.recover(true)?;
    assert!(world.entry(DISK).removed);
    Ok(())
}

/// The mirror is down from before the disk is detached, so its ledger has the disk attached and dirty.
#[test]
fn a_volume_that_was_given_back_is_left_alone_although_no_ledger_has_heard_of_that() -> Verdict {
    for afterlife in [Afterlife::Kept, Afterlife::Erased, Afterlife::Gone] {
        let (mut world, mirror, third) = scene(1)?;
        world.inject(Fault::Down(mirror));
        world.inject(Fault::Down(third));
        world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        world.remove(DISK, afterlife, &[]);
        world.inject(Fault::Destroyed(OWNER));
        world.inject(Fault::RegistryEmptied);
        world.heal();
        world.recover(true)?;
        world.run_for(secs(30))?;
        assert!(world.entry(DISK).removed, "{afterlife:?}");
    }
    Ok(())
}

#[test]
fn a_host_that_is_not_told_of_a_removal_finds_the_tombstone_by_itself() -> Verdict {
    let (mut world, ..) = scene(1)?;
    world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
    world.run_for(secs(1))?;
    world.remove(DISK, Afterlife::Gone, &[]);
    world.run_for(secs(10))?;
    world.inject(Fault::RegistryEmptied);
    let outcome = world.run_recoveries(&[(&Options::default(), usize::MAX)])?.remove(0);
    let plan = outcome.expect("it ran to its end").expect("nothing overtook it");
    assert!(plan.applied && plan.disks.is_empty(), "{plan:?}");
    Ok(())
}

#[test]
fn the_slower_of_two_recoveries_does_not_fence_the_owner_that_the_other_has_let_in() -> Verdict {
    for seed in 0..100 {
        let (mut world, ..) = scene(seed)?;
        world.inject(Fault::RegistryEmptied);
        world.inject(Fault::VolumeOffline(DISK));
        world.run_recoveries(&[(&world.recovery_options(), usize::MAX)])?;
        world.heal();
        let options = world.recovery_options();
        world.run_recoveries(&[(&options, usize::MAX); 6])?;
        world.write(OWNER, DISK, 8..16)?;
        world.require(OWNER, Command::Drain(DISK))?;
    }
    Ok(())
}

/// Only the host's sockets are left to show that its attachment's generation was ever given out.
#[test]
fn a_host_serves_an_attach_although_its_last_attachment_is_forgotten_by_all() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.run_for(secs(1))?;
    world.snapshot_registry();
    world.inject(Fault::RegistryEmptied);
    world.recover(false)?;
    for offset in JournalSuperblock::extent(&world.entry(DISK).spec).step_by(512) {
        world.spoil_sector(DISK, offset / 512, Fault::UnwritableSectors(DISK));
    }
    for node in [OWNER, Node(1), OWNER, Node(1), OWNER] {
        world.command(node, Command::Attach { disk: DISK, force: true, accept_loss: false });
        world.run_for(ms(100))?;
    }
    (0..3).for_each(|node| world.inject(Fault::Wiped(Node(node))));
    world.inject(Fault::RegistryRestored);
    // A write of the superblock that is still on its way would land once the sectors are mended.
    world.run_for(secs(60))?;
    world.heal();
    world.run_for(secs(1))?;
    world.recover(true)?;
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)
}

/// The owner has no flash, so no ledger hears that the disk was ever attached.
#[test]
fn the_first_write_of_a_superblock_cannot_land_after_a_recovery_has_found_it_blank() -> Verdict {
    for seed in 0..16 {
        let mut layout = Layout::plain(3);
        layout.disks[0].spec.policy = Policy::WriteThrough;
        let mut world = World::new(layout, seed);
        world.require(Node(1), Command::Drain(DISK))?;
        world.run_for(secs(1))?;
        world.inject(Fault::FlashAbsent(OWNER));
        let writes =
            |it: &Action| matches!(it, Action::Array { request: ArrayOp::Write { .. }, .. });
        world.set_trap(Trap {
            bait: writes,
            before: true,
            fault: Fault::ArrayStalls,
            lasts: TIMEOUT,
        });
        world.command(OWNER, Command::Attach { disk: DISK, force: false, accept_loss: false });
        world.run_for(secs(2))?;
        assert!(world.suffers(Fault::ArrayStalls(OWNER)), "the write is on its way");
        world.inject(Fault::RegistryEmptied);
        world.lift(Fault::FlashAbsent(OWNER));
        assert_eq!(world.recover(false)?, []);
        world.heal();
        world.run_for(secs(1))?;
        world.attach(OWNER, DISK)?;
        world.write(OWNER, DISK, 0..8)?;
    }
    Ok(())
}

/// The owner's flash stalls, and the crash keeps some of its writes: perhaps a record, and not the ledger's.
#[test]
fn no_record_is_left_of_an_epoch_that_neither_a_ledger_nor_the_superblock_has() -> Verdict {
    for seed in 0..32 {
        let (mut world, mirror, third) = scene(seed)?;
        world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        // The epoch after a recovery starts far beyond the end of the log.
        world.inject_for(Fault::RegistryEmptied, ms(1));
        assert_eq!(world.recover(false)?, []);
        world.run_for(secs(1))?;
        for fault in [Fault::RegistryCut(mirror), Fault::RegistryCut(third)] {
            world.inject(fault);
        }
        for offset in JournalSuperblock::extent(&world.entry(DISK).spec).step_by(512) {
            world.spoil_sector(DISK, offset / 512, Fault::UnwritableSectors(DISK));
        }
        world.inject(Fault::FlashStalls(OWNER));
        world.command(OWNER, Command::Attach { disk: DISK, force: false, accept_loss: false });
        world.run_for(ms(700))?;
        assert!(world.entry(DISK).owner.is_some());
        world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(8..16));
        world.run_for(ms(10))?;
        (0..3).for_each(|node| world.inject(Fault::Down(Node(node))));
        world.inject(Fault::RegistryEmptied);
        world.heal();
        assert_eq!(world.recover(false)?, []);
        world.attach(OWNER, DISK)?;
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

/// Every ledger forgets the first recovery, and the second finds no fence of it.
#[test]
fn no_era_is_used_again_that_only_the_superblock_remembers() -> Verdict {
    let (mut world, ..) = scene(1)?;
    (0..3).for_each(|node| world.snapshot(Node(node)));
    world.inject_for(Fault::RegistryEmptied, ms(1));
    assert_eq!(world.recover(false)?, []);
    world.require(OWNER, Command::Drain(DISK))?;
    let first = world.entry(DISK).era;

    world.inject_for(Fault::RegistryEmptied, ms(1));
    (0..3).for_each(|node| world.inject_for(Fault::RolledBack(Node(node)), ms(1)));
    world.run_for(secs(2))?;
    world.recover(true)?;
    assert!(world.entry(DISK).era > first);
    Ok(())
}

/// Without the rule its host takes the snapshot for newer, as it would one with a higher epoch.
#[test]
fn a_guest_whose_attachment_a_recovery_has_forgotten_gets_errors_and_does_not_wait() -> Verdict {
    waive(Some(Rule::EpochsOrderEras));
    a_guest_meets_a_snapshot_of_a_later_era(true)
}

#[test]
fn a_snapshot_of_a_later_era_does_not_make_a_recovery_forget_a_generation() -> Verdict {
    a_guest_meets_a_snapshot_of_a_later_era(false)
}

/// The snapshot is of a later era than the one that began after all flash was lost.
fn a_guest_meets_a_snapshot_of_a_later_era(is_forgotten: bool) -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.require(OWNER, Command::Drain(DISK))?;
    for _ in 0..3 {
        world.inject_for(Fault::RegistryEmptied, ms(1));
        world.recover(false)?;
    }
    world.snapshot_registry();
    for _ in 0..3 {
        (0..3).for_each(|node| world.inject_for(Fault::Wiped(Node(node)), ms(1)));
        world.inject_for(Fault::RegistryEmptied, ms(1));
        world.run_for(ms(100))?;
        world.recover(true)?;
    }
    world.inject(Fault::ArrayCut(OWNER));
    world.command(OWNER, Command::Attach { disk: DISK, force: false, accept_loss: false });
    world.run_for(secs(1))?;
    let guest = world.connect(OWNER, DISK).expect("it offers the disk");
    let generation = world.entry(DISK).generation;
    world.inject_for(Fault::RegistryRestored, ms(1));
    world.run_for(secs(1))?;
    world.recover(true)?;
    assert_eq!(world.entry(DISK).generation < generation, is_forgotten);
    let write = world.ask(guest, Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(5))? && world.answer(write).is_some());
    Ok(())
}

#[test]
fn an_owner_without_a_ledger_says_that_it_waits_for_the_superblock() -> Verdict {
    let (mut world, _, third) = scene(1)?;
    for offset in JournalSuperblock::extent(&world.entry(DISK).spec).step_by(512) {
        world.spoil_sector(DISK, offset / 512, Fault::UnwritableSectors(DISK));
    }
    world.inject(Fault::FlashDies(third));
    world.command(third, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(30))?;
    let report = world.disk_report(DISK)?.expect("the third host has claimed the disk");
    assert_eq!(report.state, DiskState::Waiting, "{report:?}");
    assert!(report.detail.is_some_and(|it| it.contains("ledger") && it.contains("superblock")));

    world.lift(Fault::UnwritableSectors(DISK));
    world.read_back(third, DISK)
}

/// The destination's ledger has the new epoch, but a restored registry could be believed without it.
#[test]
fn a_handover_waits_for_the_array_and_says_so() -> Verdict {
    let (mut world, _, third) = scene(1)?;
    world.require(third, Command::PrepareMigration(DISK))?;
    world.inject(Fault::ArrayDown);
    let write = world.ask(world.connect(third, DISK).expect("it is offered"), Ask::Write(0..8));
    world.run_for(secs(30))?;
    assert!(world.answer(write).is_none());
    let report = world.disk_report(DISK)?.expect("the destination has claimed the disk");
    assert!(report.detail.is_some_and(|it| it.contains("waiting for the array")));

    world.lift(Fault::ArrayDown);
    assert!(world.succeeds(write, secs(5))?);
    world.require(third, Command::FinishMigration(DISK))?;
    world.read_back(third, DISK)
}

#[test]
fn a_host_logs_that_a_write_of_its_ledger_is_overdue() -> Verdict {
    let (mut world, ..) = scene(1)?;
    let log = tempfile::NamedTempFile::new().expect("there is a temporary folder");
    let logger = tracing_subscriber::fmt().with_writer(log.reopen().expect("it is there"));
    let _logging = tracing::subscriber::set_default(logger.finish());
    world.inject_for(Fault::FlashStalls(OWNER), ms(500));
    world.set_weight(DISK, 2);
    world.run_for(secs(1))?;
    let log = std::fs::read_to_string(log).expect("it is text");
    assert!(log.contains("the ledger is overdue") && log.contains("written again"), "{log}");
    Ok(())
}
