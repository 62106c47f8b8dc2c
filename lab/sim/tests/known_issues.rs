//! Bugs that are still open, and that docs/known-issues.md lists. Each test asserts that its bug is **there**,
//! so it fails once that is fixed. Then turn it round, move it, and delete its row.

use tandem_log::DiskId;
use tandem_protocol::{Action, Command, DiskState, Policy, RegistryOp, Unproved};
use tandem_sim::{Ask, Defect, Fault, Layout, Node, Trap, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// The owner and its one mirror have a dirty block. Returns the mirror.
fn scene(hosts: u16) -> Verdict<(World, Node)> {
    let mut layout = Layout::plain(hosts);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), 0);
        host.tuning.scrub_bytes_per_second = 0;
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(5))?;
    world.allow_loss();
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    Ok((world, mirror))
}

/// The simulator forgives no write here, so the last read shows that nothing was lost.
fn says_lost_although_nothing_is(mut world: World, node: Node) -> Verdict {
    world.run_for(secs(20))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Lost), "the bug is fixed");
    world.require(node, Command::Attach { disk: DISK, force: true, accept_loss: true })?;
    world.read_back(node, DISK)
}

/// The sector looks just as it would if it held an acknowledged write.
#[test]
fn still_open_a_bad_sector_after_the_last_record_makes_one_loss_look_like_two() -> Verdict {
    let (mut world, mirror) = scene(2)?;
    let next = world.record_offsets(mirror, DISK)[0] + 9 * 512;
    world.spoil_flash(mirror, next..next + 1, Defect::Lost);
    world.inject_for(Fault::Down(mirror), ms(1));
    world.inject_for(Fault::Wiped(OWNER), ms(1));
    says_lost_although_nothing_is(world, OWNER)
}

/// Nothing shows that the new member never acknowledged a write.
#[test]
fn still_open_flash_that_is_lost_as_it_is_listed_makes_one_loss_look_like_two() -> Verdict {
    let (mut world, mirror) = scene(3)?;
    let third = Node(3 - mirror.0);
    world.set_trap(Trap {
        bait: |action| {
            matches!(action, Action::Registry { request: RegistryOp::CompareAndSwap { .. }, .. })
        },
        before: false,
        fault: Fault::Wiped,
        lasts: secs(1),
    });
    world.set_evacuating(mirror, true);
    let is_listed =
        |it: &mut World| Ok(it.entry(DISK).write_set.iter().any(|it| it.host == third.id()));
    assert!(world.run_until(secs(5), is_listed)?);
    world.inject_for(Fault::Wiped(third), ms(1));
    says_lost_although_nothing_is(world, OWNER)
}

/// Its host's ledger has forgotten the attachment too, so to that host the registry seems to be behind.
#[test]
fn still_open_a_guest_waits_if_the_recovery_and_its_own_host_have_forgotten_it() -> Verdict {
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
    world.inject(Fault::Wiped(OWNER));
    world.inject(Fault::RegistryRestored);
    world.heal();
    world.run_for(secs(1))?;
    world.recover(true)?;
    world.run_for(secs(600))?;
    assert!(world.reconnect(guest).is_none(), "the bug is fixed");
    world.attach(OWNER, DISK)?;
    let write = world.ask(world.reconnect(guest).expect("its address is open"), Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(5))? && world.answer(write).is_some());
    Ok(())
}

/// The guest's attachment is of a lower era than the snapshot, as one that a recovery has ended would be.
#[test]
fn still_open_a_snapshot_of_a_later_era_costs_a_guest_its_disk() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
    for _ in 0..3 {
        world.inject_for(Fault::RegistryEmptied, ms(1));
        world.recover(false)?;
    }
    world.snapshot_registry();
    (0..3).for_each(|node| world.inject_for(Fault::Wiped(Node(node)), ms(1)));
    world.inject_for(Fault::RegistryEmptied, ms(1));
    world.run_for(ms(100))?;
    world.recover(true)?;
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    let guest = world.connect(OWNER, DISK).expect("it is attached");

    world.inject_for(Fault::RegistryRestored, ms(1));
    world.run_for(secs(5))?;
    let doubts = world.recover(true)?;
    assert!(matches!(doubts[..], [(DISK, Unproved::TwoHistories(..))]), "the bug is fixed");
    world.run_for(secs(5))?;
    let write = world.ask(world.reconnect(guest).expect("its address is open"), Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(5))? && world.answer(write).is_some(), "the bug is fixed");
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)
}
