//! A full ledger costs only the roles that do not fit in it, and only while they do not.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState, Era, Outcome, Policy};
use tandem_sim::{Afterlife, DiskLayout, Fault, Layout, Node, Verdict, World, ms, secs};

const LOST: Node = Node(3);
const DENSE: u64 = 240;

fn attach(disk: DiskId) -> Command {
    Command::Attach { disk, force: false, accept_loss: false }
}

fn layout(hosts: u16, disks: u64) -> Layout {
    let mut layout = Layout::plain(hosts);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.geometry.segments) = (secs(3600), 400);
    }
    layout.disks = (1..=disks).map(|number| DiskLayout::new(number, 64 << 10)).collect();
    layout
}

fn home(disk: DiskId) -> Node {
    Node((disk.0 % 4) as usize)
}

/// Four ledgers have room for all roles, and three have not.
fn four_dense_hosts(seed: u64) -> Verdict<World> {
    let mut world = World::new(layout(4, DENSE), seed);
    world.run_for(secs(1))?;
    for disk in world.disks() {
        world.require(home(disk), attach(disk))?;
    }
    world.run_for(secs(10))?;
    assert_eq!(full_ledgers(&mut world, 4)?, 0);
    Ok(world)
}

fn full_ledgers(world: &mut World, hosts: usize) -> Verdict<usize> {
    let mut count = 0;
    for node in (0..hosts).map(Node) {
        count += usize::from(world.report(node)?.expect("it runs").is_ledger_full);
    }
    Ok(count)
}

fn in_write_back(world: &mut World, hosts: usize) -> Verdict<u64> {
    let mut count = 0;
    for node in (0..hosts).map(Node) {
        let disks = world.report(node)?.expect("it runs").disks;
        count += disks.iter().filter(|it| it.state == DiskState::WriteBack).count() as u64;
    }
    Ok(count)
}

fn assert_settles(world: &mut World) -> Verdict {
    world.run_for(secs(60))?;
    let before = world.totals().registry_swaps;
    world.run_for(secs(30))?;
    assert_eq!(world.totals().registry_swaps - before, 0);
    Ok(())
}

#[test]
fn every_disk_is_in_write_back_soon_after_the_host_is_back_whose_absence_filled_the_ledgers()
-> Verdict {
    for seed in 1..=2 {
        let mut world = four_dense_hosts(seed)?;
        world.inject(Fault::Down(LOST));
        world.run_for(secs(10))?;
        assert_eq!(full_ledgers(&mut world, 3)?, 3);
        assert_eq!(in_write_back(&mut world, 3)?, DENSE / 4 * 3);
        world.lift(Fault::Down(LOST));
        world.run_for(secs(30))?;
        assert_eq!(in_write_back(&mut world, 4)?, DENSE);
        assert_settles(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_death_that_fills_the_ledgers_is_repaired_and_its_disks_find_room() -> Verdict {
    for seed in 1..=2 {
        let mut world = four_dense_hosts(seed)?;
        world.disks().into_iter().try_for_each(|disk| world.write(home(disk), disk, 0..8))?;
        world.inject(Fault::Destroyed(LOST));
        world.run_for(secs(5))?;
        let heir = |disk: DiskId| Node((disk.0 / 4 % 3) as usize);
        for disk in world.disks().into_iter().filter(|it| home(*it) == LOST) {
            world.require(heir(disk), Command::TakeFrom { disk, from: LOST.id() })?;
        }
        world.run_for(secs(30))?;
        assert!(full_ledgers(&mut world, 3)? > 0);
        assert_eq!(in_write_back(&mut world, 3)?, DENSE);
        for disk in world.disks() {
            let census = world.census(disk);
            assert!(census.values().all(|at| at.iter().filter(|it| **it != LOST).count() >= 2));
            world.read_back(if home(disk) == LOST { heir(disk) } else { home(disk) }, disk)?;
        }
        assert_settles(&mut world)?;
    }
    Ok(())
}

#[test]
fn a_small_partner_keeps_its_disks_and_its_roles_however_many_disks_its_partners_have() -> Verdict {
    const SMALL: Node = Node(2);
    let mut layout = layout(3, 300);
    layout.hosts[..2].iter_mut().for_each(|host| host.geometry.least_ledger_bytes = 4 << 20);
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    for disk in world.disks() {
        let is_small = disk.0.is_multiple_of(10);
        world.require(if is_small { SMALL } else { Node(disk.0 as usize % 2) }, attach(disk))?;
        world.run_for(ms(200))?;
    }
    assert_eq!(in_write_back(&mut world, 3)?, 300);
    assert!(world.report(SMALL)?.expect("it runs").is_ledger_full);
    assert_settles(&mut world)
}

#[test]
fn a_start_after_a_recovery_holds_nothing_of_a_disk_that_every_ledger_has_dropped() -> Verdict {
    const OLD: DiskId = DiskId(1);
    let mut layout = layout(2, 400);
    // These have no mirror, so they reuse none of its segments.
    layout.disks[1..].iter_mut().for_each(|disk| disk.spec.policy = Policy::WriteThrough);
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    for disk in world.disks() {
        world.require(Node(0), attach(disk))?;
        if disk == OLD {
            world.write(Node(0), disk, 0..64)?;
        }
        world.require(Node(0), Command::Detach { disk, force: true })?;
        world.remove(disk, Afterlife::Gone, &[Node(0), Node(1)]);
    }
    world.run_for(secs(5))?;
    for node in (0..2).map(Node) {
        let read = Command::ReadLedger { freeze: Era(0), doubts: Vec::new() };
        let Ok(Outcome::Ledger(ledger)) = world.order(node, read)? else { panic!("no ledger") };
        assert!(ledger.records.iter().all(|it| it.entry.spec.id != OLD));
    }
    world.inject(Fault::RegistryEmptied);
    world.heal();
    world.recover(false)?;
    (0..2).for_each(|node| world.inject_for(Fault::Down(Node(node)), ms(1)));
    world.run_for(secs(10))?;
    for node in (0..2).map(Node) {
        assert_eq!(world.report(node)?.expect("it runs").held_bytes, 0);
    }
    Ok(())
}
