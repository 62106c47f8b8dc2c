//! A registry that is restored in the middle of something else.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::rules::{Rule, waive};
use tandem_protocol::{Command, Unproved};
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, Weather, World, ms, secs, us};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);

/// The old owner's last compare-and-swap is still on its way when the registry goes back to before
/// the forced attach. It lands, so the entry with the newest log has the old attachment.
#[test]
fn a_guest_that_was_forced_out_stays_out_after_a_recovery() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    let guest = world.connect(OWNER, DISK).expect("the disk is attached");
    world.run_for(secs(1))?;
    let array_writes = world.totals().array_write_ops;
    world.command(OWNER, Command::Drain(DISK));
    assert!(world.run_until(secs(1), |world| Ok(world.totals().array_write_ops > array_writes))?);
    world.inject(Fault::RegistryStalls(OWNER));
    world.run_for(ms(500))?;
    world.snapshot_registry();
    let watermark = world.entry(DISK).watermark;

    world.inject(Fault::ArrayStalls(HEIR));
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(ms(100))?;
    let refused = world.ask(guest, Ask::Write(0..8));
    assert!(!world.succeeds(refused, secs(1))? && world.answer(refused).is_some());

    world.inject(Fault::RegistryRestored);
    world.lift(Fault::RegistryStalls(OWNER));
    world.run_for(ms(100))?;
    assert!(world.entry(DISK).watermark > watermark, "the late swap has landed");
    world.heal();
    assert_eq!(world.recover(false)?, []);
    world.run_for(secs(5))?;

    let again = world.ask(guest, Ask::Write(0..8));
    assert!(!world.succeeds(again, secs(5))?);
    world.read_back(HEIR, DISK)
}

#[test]
fn a_forced_out_guest_whose_host_restarted_on_an_empty_registry_gets_errors_after_the_recovery()
-> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    let guest = world.connect(OWNER, DISK).expect("the disk is attached");
    world.attach(HEIR, DISK)?;
    world.inject(Fault::Down(OWNER));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    world.run_for(secs(2))?;
    assert_eq!(world.reconnect(guest), None, "nothing shows yet that its attachment has ended");

    assert_eq!(world.recover(false)?, []);
    world.run_for(secs(5))?;
    let guest = world.reconnect(guest).expect("the host answers at the old address");
    let write = world.ask(guest, Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(5))? && world.answer(write).is_some());
    Ok(())
}

/// The host has no part in the disk, so only the halt can tell it that the entry is old.
#[test]
fn a_detach_that_spans_a_recovery_does_not_answer_from_the_restored_entry() -> Verdict {
    for seed in 0..32 {
        let mut world = World::new(Layout::plain(4), seed);
        world.snapshot_registry();
        world.attach(OWNER, DISK)?;
        world.write(OWNER, DISK, 0..8)?;
        let holders = world.entry(DISK).holders.clone();
        let is_stranger = |node: &Node| holders.iter().all(|it| it.host != node.id());
        let stranger = (0..4).map(Node).find(is_stranger).expect("three hosts hold the disk");
        world.inject(Fault::RegistryRestored);
        world.run_for(secs(2))?;

        world.inject(Fault::WatchStalls(stranger));
        world.set_weather(Weather { unknown_outcome: 2, ..Weather::default() });
        let detach = world.command(stranger, Command::Detach { disk: DISK, force: true });
        world.run_for(ms(10))?;
        world.set_weather(Weather::default());
        assert_eq!(world.recover(false)?, []);
        world.run_for(secs(10))?;
        // If it has read only the rebuilt entry, it may take the disk and detach it.
        let is_detached = world.entry(DISK).attachment.is_none() && world.entry(DISK).is_at_rest();
        let succeeded = world.result(detach.expect("it runs")).map(Result::is_ok);
        assert_eq!(succeeded, Some(is_detached), "seed {seed}");
    }
    Ok(())
}

/// The operator's change has the revision that the restored registry then gives to the host's swap.
#[test]
fn a_takeover_does_not_take_a_change_of_the_lost_history_for_its_own_swap() -> Verdict {
    for seed in 0..400 {
        let mut world = World::new(Layout::plain(3), seed);
        world.run_for(secs(1))?;
        world.set_weather(Weather { late_registry: 3, ..Weather::default() });
        world.command(OWNER, Command::Attach { disk: DISK, force: false, accept_loss: false });
        world.run_for(us(seed * 2000))?;
        world.snapshot_registry();
        world.set_weight(DISK, 2);
        world.run_for(ms(5))?;
        world.inject(Fault::RegistryRestored);
        world.run_for(secs(10))?;
    }
    Ok(())
}

/// Only the registry and the heir know of the forced attach, so the first recovery keeps the old one.
#[test]
fn a_snapshot_does_not_bring_back_an_attachment_that_a_later_recovery_ended() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    let others = [OWNER, Node(2)].map(Fault::Down);
    others.into_iter().for_each(|fault| world.inject(fault));
    world.inject(Fault::ArrayCut(HEIR));
    world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(ms(100))?;
    let guest = world.connect(HEIR, DISK).expect("the heir offers the disk");
    world.snapshot_registry();
    world.inject(Fault::Wiped(HEIR));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    assert_eq!(world.recover(false)?, []);
    world.write(OWNER, DISK, 0..8)?;

    world.inject(Fault::RegistryRestored);
    assert_eq!(world.recover(false)?, []);
    world.run_for(secs(5))?;
    if let Some(guest) = world.reconnect(guest) {
        let write = world.ask(guest, Ask::Write(0..8));
        assert!(!world.succeeds(write, secs(5))?);
    }
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)
}

/// The second history has the later epoch and fewer changes, and never writes the superblock.
#[test]
fn a_recovery_keeps_the_history_that_the_superblock_has_although_another_looks_newer() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    world.command(HEIR, Command::PrepareMigration(DISK));
    world.run_for(secs(1))?;
    world.snapshot_registry();
    world.inject(Fault::Down(HEIR));
    world.inject(Fault::Down(Node(2)));
    for _ in 0..3 {
        world.write(OWNER, DISK, 0..8)?;
        world.require(OWNER, Command::Drain(DISK))?;
    }
    world.inject(Fault::RegistryCut(OWNER));
    world.inject(Fault::RegistryRestored);
    world.inject(Fault::ArrayCut(HEIR));
    world.lift(Fault::Down(HEIR));
    world.run_for(secs(1))?;
    let finish = world.command(HEIR, Command::FinishMigration(DISK)).expect("it runs");
    world.run_for(secs(10))?;
    assert!(world.entry(DISK).owner.is_some_and(|owner| owner.host == HEIR.id()));
    assert!(world.result(finish).is_none(), "the second history serves nobody");

    world.inject(Fault::Down(HEIR));
    world.heal();
    let doubts = world.recover(true)?;
    assert!(matches!(doubts[..], [(DISK, Unproved::TwoHistories(..))]), "{doubts:?}");
    world.require(HEIR, Command::Attach { disk: DISK, force: false, accept_loss: false })?;
    world.read_back(HEIR, DISK)?;
    world.write(HEIR, DISK, 0..8)
}

/// The volume has room to spare and no superblock, and a recovery that nobody remembers has put its
/// fence far above the entry. Growth would have left all of that too, but for the mark in the fence.
#[test]
fn a_disk_that_has_never_grown_is_not_stopped_as_resized() -> Verdict {
    let mut world = World::new(Layout::plain(2), 1);
    world.snapshot_registry();
    world.grow_volume(DISK, 1 << 20);
    let superblock = JournalSuperblock::extent(&world.entry(DISK).spec).start;
    for slot in [superblock, superblock + JournalSuperblock::BYTES / 2] {
        world.spoil_sector(DISK, slot / SECTOR_BYTES, Fault::UnwritableSectors(DISK));
    }
    world.inject(Fault::RegistryRestored);
    assert_eq!(world.recover(false)?, []);
    // Release 0.4.0 could attach a disk whose superblock had taken only the version's sector.
    waive(Some(Rule::ListHiddenVersions));
    world.attach(OWNER, DISK)?;
    waive(None);
    // A try at a stamp that is still on its way would land once the sectors are mended.
    world.run_for(secs(1))?;

    for fault in [Fault::Wiped(OWNER), Fault::Wiped(HEIR), Fault::RegistryRestored] {
        world.inject(fault);
    }
    world.heal();
    let doubts = world.recover(true)?;
    assert!(doubts.iter().all(|(_, why)| why.is_possible_loss()), "{doubts:?}");
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.read_back(OWNER, DISK)
}

/// The restored entry names a dirty log on flash that has been replaced since, and no ledger knows better.
#[test]
fn a_restored_entry_of_replaced_flash_does_not_make_a_drained_disk_say_lost() -> Verdict {
    let mut world = World::new(Layout::plain(2), 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.snapshot_registry();
    world.require(OWNER, Command::Drain(DISK))?;
    [OWNER, HEIR].into_iter().for_each(|node| world.inject(Fault::Wiped(node)));
    world.inject(Fault::RegistryRestored);
    world.allow_loss();
    world.heal();
    for _ in 0..20 {
        world.run_for(secs(1))?;
        assert_ne!(world.state(DISK)?, Some(tandem_protocol::DiskState::Lost));
    }
    Ok(())
}
