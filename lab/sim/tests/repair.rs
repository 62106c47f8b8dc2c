//! What an owner says of its copies is true, whether they are all there or all gone.

use tandem_log::{DiskId, Geometry};
use tandem_protocol::Command;
use tandem_protocol::DiskState;
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// Five hosts that destage nothing unasked, and a disk that is all dirty.
fn dirty_disk(seed: u64, copies: usize) -> Verdict<World> {
    let mut layout = Layout::plain(5);
    layout.disks[0].spec.copies = copies;
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..2048)?;
    Ok(world)
}

/// The other hosts that have the first record.
fn mirrors(world: &World) -> Vec<Node> {
    let holders = world.census(DISK).into_values().next().unwrap_or_default();
    holders.into_iter().filter(|node| *node != OWNER).collect()
}

fn await_protection(world: &mut World) -> Verdict {
    world.run_for(secs(15))?;
    let protected = world.run_until(TIMEOUT, |world| {
        let figures = world.disk_report(DISK)?.and_then(|report| report.figures);
        Ok(figures.is_some_and(|it| it.underprotected_bytes == 0 && it.write_set_sound))
    })?;
    assert!(protected && !world.census(DISK).is_empty(), "the log should be repaired, not swept");
    Ok(())
}

fn destroy_and_read_elsewhere(world: &mut World, dead: &[Node]) -> Verdict {
    dead.iter().for_each(|node| world.inject(Fault::Destroyed(*node)));
    let heir = (0..).map(Node).find(|node| !world.suffers(Fault::Destroyed(*node)));
    let heir = heir.expect("some host survives");
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

#[test]
fn the_owner_may_die_once_a_mirrors_loss_is_repaired() -> Verdict {
    let faults = [Fault::Destroyed, Fault::Wiped, Fault::RolledBack, Fault::Rot];
    for (seed, fault) in (0..20).zip(faults.into_iter().cycle()) {
        let mut world = dirty_disk(seed, 2)?;
        world.inject_for(fault(mirrors(&world)[0]), secs(1));
        await_protection(&mut world)?;
        destroy_and_read_elsewhere(&mut world, &[OWNER])?;
    }
    Ok(())
}

#[test]
fn an_evacuated_mirror_may_die_with_the_owner() -> Verdict {
    let mut world = dirty_disk(0, 2)?;
    let mirror = mirrors(&world)[0];
    world.set_evacuating(mirror, true);
    await_protection(&mut world)?;
    destroy_and_read_elsewhere(&mut world, &[OWNER, mirror])
}

#[test]
fn three_copies_survive_two_deaths_at_once() -> Verdict {
    let mut world = dirty_disk(0, 3)?;
    let mirror = mirrors(&world)[0];
    destroy_and_read_elsewhere(&mut world, &[OWNER, mirror])
}

#[test]
fn rot_in_every_copy_fails_reads_until_the_loss_is_accepted() -> Verdict {
    let mut world = dirty_disk(0, 2)?;
    world.allow_loss();
    let records = world.census(DISK).len();
    while world.census(DISK).len() == records {
        (0..5).for_each(|node| world.inject(Fault::Rot(Node(node))));
    }
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    let read = world.ask(connection, Ask::Read(0..2048));
    assert!(!world.succeeds(read, TIMEOUT)? && world.answer(read).is_some());
    assert_eq!(world.state(DISK)?, Some(DiskState::Lost));
    world.accept_loss(DISK)?;
    world.read_back(OWNER, DISK)
}

#[test]
fn a_report_after_a_probe_does_not_vouch_for_a_mirror_that_has_just_frozen() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let (disk, owner) = (world.disks()[0], Node(0));
    world.attach(owner, disk)?;
    world.write(owner, disk, 0..8)?;
    let is_sound = |world: &mut World| -> Verdict<bool> {
        world.require(owner, Command::ProbeReplicas)?;
        Ok(world.disk_report(disk)?.and_then(|it| it.figures).unwrap().write_set_sound)
    };
    assert!(is_sound(&mut world)?);
    world.inject(Fault::Paused(Node(1)));
    assert!(!is_sound(&mut world)?);
    Ok(())
}

#[test]
fn a_log_is_not_heaped_on_the_emptiest_partner() -> Verdict {
    const PARTNERS: usize = 8;
    const WRITE_SECTORS: u64 = 64;
    for seed in 0..10 {
        let mut layout = Layout::plain(1 + PARTNERS as u16);
        layout.disks = vec![DiskLayout::new(DISK.0, 4 << 20)];
        for host in &mut layout.hosts {
            (host.tuning.hold, host.tuning.rotate_bytes) = (secs(3600), WRITE_SECTORS * 512);
        }
        // Going by fullness alone, the one with the most flash would get twice the mean.
        layout.hosts[2..].iter_mut().for_each(|host| host.geometry.segments = 24);
        let mut world = World::new(layout, seed);
        world.attach(OWNER, DISK)?;
        for first in (0..4 << 11).step_by(WRITE_SECTORS as usize) {
            world.write(OWNER, DISK, first..first + WRITE_SECTORS)?;
            world.run_for(ms(200))?;
        }
        let census = world.census(DISK);
        let share = |node| census.values().filter(|holders| holders.contains(&Node(node))).count();
        let shares: Vec<_> = (1..=PARTNERS).map(share).collect();
        let limit = census.len() / PARTNERS * 7 / 4;
        assert!(shares.iter().all(|share| *share <= limit), "seed {seed}: {shares:?}");
    }
    Ok(())
}

/// How long one stream takes to repair 8 MiB, when each chunk's round trip takes 20 ms.
fn time_to_repair(bytes_per_second: u64) -> Verdict<std::time::Duration> {
    let mut layout = Layout::plain(3);
    // Destage must not end the exposure first.
    (layout.speeds.network, layout.speeds.array_ops_per_second) = (ms(10), 10);
    layout.disks[0].spec.size_bytes = 8 << 20;
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys, host.geometry.segments) = (secs(3600), 0, 512);
        host.tuning.repair_bytes_per_second = bytes_per_second;
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    (0..8).try_for_each(|at| world.write(OWNER, DISK, at * 2048..(at + 1) * 2048))?;
    world.inject(Fault::Destroyed(mirrors(&world)[0]));
    let mut wait_until = |is_protected: bool| {
        for _ in 0..1000 {
            let figures = world.disk_report(DISK)?.and_then(|report| report.figures);
            if figures.is_some_and(|it| (it.underprotected_bytes == 0) == is_protected) {
                return Ok(world.now());
            }
            world.run_for(ms(10))?;
        }
        panic!("the loss was not noticed, or not repaired");
    };
    let noticed = wait_until(false)?;
    Ok(wait_until(true)? - noticed)
}

#[test]
fn one_copy_has_several_chunks_on_their_way_and_keeps_to_the_rate() -> Verdict {
    let (unlimited, limited) = (time_to_repair(1 << 30)?, time_to_repair(4 << 20)?);
    assert!(unlimited < ms(900), "{unlimited:?}, where one chunk at a time takes 1.5 s or more");
    assert!((ms(1800)..ms(2800)).contains(&limited), "{limited:?}");
    Ok(())
}

/// Destage overtakes the repair, and the registry has yet to hear of that.
#[test]
fn the_owner_may_die_at_the_instant_that_nothing_is_underprotected() -> Verdict {
    for seed in 0..8 {
        let mut layout = Layout::plain(3);
        for host in &mut layout.hosts {
            (host.tuning.standbys, host.tuning.repair_bytes_per_second) = (0, 10_000);
        }
        layout.speeds.registry = ms(20);
        let mut world = World::new(layout, seed);
        world.attach(OWNER, DISK)?;
        world.run_for(secs(1))?;
        world.write(OWNER, DISK, 0..2048)?;
        let mirror = mirrors(&world)[0];
        world.inject_for(Fault::Wiped(mirror), ms(100));
        let is_protected = |world: &mut World| -> Verdict<bool> {
            let figures = world.disk_report(DISK)?.and_then(|report| report.figures);
            Ok(figures.expect("it is served").underprotected_bytes == 0)
        };
        for awaited in [false, true] {
            while is_protected(&mut world)? != awaited {
                world.run_for(ms(1))?;
            }
        }
        world.inject(Fault::RegistryStalls(OWNER));
        assert!(world.census(DISK).values().all(|holders| holders.len() >= 2));
        destroy_and_read_elsewhere(&mut world, &[OWNER])?;
    }
    Ok(())
}

#[test]
fn a_member_that_turns_out_to_share_a_fault_domain_is_replaced() -> Verdict {
    for (moved, other) in [(1, 0), (2, 1)] {
        let mut world = dirty_disk(0, 2)?;
        let members = |world: &World| {
            Vec::from_iter(world.entry(DISK).write_set.iter().map(|it| Node::of(it.host)))
        };
        let before = members(&world);
        world.move_to_domain_of(before[moved], before[other]);
        world.run_for(secs(2))?;
        assert!(members(&world).len() == 3 && !members(&world).contains(&before[moved]));
    }
    Ok(())
}

/// Two copies of all dirty data take under half of the flash, and the array is away. Each host is then cut off in turn.
#[test]
fn spare_copies_are_freed_before_they_slow_any_disk() -> Verdict {
    const SECTORS: u64 = 7168;
    let mut layout = Layout::plain(4);
    layout.disks = (1..=4).map(|number| DiskLayout::new(number, SECTORS * 512)).collect();
    let owners = Vec::from_iter(layout.nodes().zip((1..).map(DiskId)));
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    owners.iter().try_for_each(|(node, disk)| world.attach(*node, *disk))?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayDown);
    for first in (0..SECTORS).step_by(64) {
        owners.iter().try_for_each(|(node, disk)| world.write(*node, *disk, first..first + 64))?;
        // Owners even out their mirrors at heartbeats. Without any, three disks may all fill one host.
        world.run_for(ms(200))?;
    }
    for (_, disk) in &owners {
        assert_eq!(world.state(*disk)?, Some(DiskState::WriteBack));
    }
    for (node, _) in &owners {
        world.inject_for(Fault::Isolated(*node), secs(10));
        world.run_for(secs(20))?;
    }
    world.run_for(secs(120))?;
    for (_, disk) in &owners {
        assert_eq!(world.state(*disk)?, Some(DiskState::WriteBack));
        assert!(world.census(*disk).values().all(|copies| copies.len() >= 2));
    }
    assert!(world.totals().released_segments > 0);
    Ok(())
}

#[test]
fn no_copy_is_freed_until_the_upgrade_is_committed() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.format = 3;
    layout.hosts[1..].iter_mut().for_each(|it| it.geometry = Geometry::new(512, 128 << 10, 16));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayDown);
    world.write(OWNER, DISK, 0..2048)?;
    for node in [Node(1), Node(2)] {
        world.inject_for(Fault::Isolated(node), secs(5));
        world.run_for(secs(15))?;
    }
    assert!(world.census(DISK).values().all(|copies| copies.len() == 3));
    world.commit_upgrade();
    world.run_for(secs(5))?;
    assert!(world.census(DISK).values().all(|copies| copies.len() == 2));
    Ok(())
}
