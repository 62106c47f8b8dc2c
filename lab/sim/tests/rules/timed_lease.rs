//! Stories of the timed read lease, which only the first owner has turned on.

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Ask, Fault, Layout, Node, Promise, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const TAKER: Node = Node(2);

/// The owner's clock runs at so many thousandths of the others' rate. It has just had a miss and a hit.
fn leased(seed: u64, clock_rate: u64) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.hosts[0].clock_rate = clock_rate;
    layout.hosts[0].tuning.timed_read_lease = true;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.read(OWNER, DISK, 256..264)?;
    world.read(OWNER, DISK, 0..8)?;
    assert!(world.entry(DISK).has_timed_lease);
    Ok(world)
}

/// Takes the disk behind the owner's back and writes these sectors, which the old guest then reads.
fn take_and_read(mut world: World, sectors: std::ops::Range<u64>) -> Verdict {
    let stale = world.connect(OWNER, DISK).expect("it is attached");
    world.inject(Fault::RegistryCut(OWNER));
    world.inject(Fault::Isolated(OWNER));
    world.attach(TAKER, DISK)?;
    assert!(!world.entry(DISK).has_timed_lease);
    world.write(TAKER, DISK, sectors.clone())?;
    world.ask(stale, Ask::Read(sectors));
    world.run_for(secs(5))
}

pub fn a_disk_is_taken_during_a_timed_lease(seed: u64) -> Verdict {
    take_and_read(leased(seed, 100)?, 0..8)
}

pub fn a_fenced_owner_with_a_stopped_clock_misses(seed: u64) -> Verdict {
    let mut world = leased(seed, 1)?;
    world.let_fenced_hosts_read(DISK);
    take_and_read(world, 1024..1032)
}

/// This is what the setting gives up.
#[test]
fn a_timed_lease_on_a_stopped_clock_lets_the_old_guest_hit() -> Verdict {
    let outcome = take_and_read(leased(1, 1)?, 0..8);
    assert!(outcome.is_err_and(|violation| violation.promise == Promise::OneOwner));
    Ok(())
}

#[test]
fn a_timed_lease_runs_out_while_its_owner_is_paused() -> Verdict {
    let mut world = leased(1, 1000)?;
    let stale = world.connect(OWNER, DISK).expect("it is attached");
    for fault in [Fault::RegistryCut, Fault::Isolated, Fault::ArrayCut, Fault::Paused] {
        world.inject(fault(OWNER));
    }
    world.attach(TAKER, DISK)?;
    world.write(TAKER, DISK, 0..8)?;
    let read = world.ask(stale, Ask::Read(0..8));
    world.lift(Fault::Paused(OWNER));
    assert!(!world.succeeds(read, secs(5))?);
    Ok(())
}

#[test]
fn a_timed_lease_covers_its_own_guest_for_a_while_and_never_a_migrations_destination() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts[0].tuning.timed_read_lease = true;
    layout.disks[0].spec.policy = tandem_protocol::Policy::WriteThrough;
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.require(TAKER, Command::PrepareMigration(DISK))?;
    (0..3).try_for_each(|_| world.read(OWNER, DISK, 0..8))?;
    world.inject(Fault::ArrayStalls(OWNER));
    let is_answered = |world: &mut World, node| {
        let guest = world.connect(node, DISK).expect("it is offered");
        let read = world.ask(guest, Ask::Read(0..8));
        world.succeeds(read, ms(5))
    };
    assert!(!is_answered(&mut world, TAKER)? && is_answered(&mut world, OWNER)?);
    world.run_for(ms(50))?;
    assert!(!is_answered(&mut world, OWNER)?);
    Ok(())
}
