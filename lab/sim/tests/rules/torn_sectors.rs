//! The whole site loses power, and the sectors that are being written are destroyed in every way.

use fastrand::Rng;
use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState};
use tandem_sim::{
    Ask, DiskLayout, Fault, Layout, Node, Promise, Tear, Verdict, Violation, World, ms, secs,
};

const OWNER: Node = Node(0);
/// It has nothing but old segments, which the other disks reuse.
const DRAINED: DiskId = DiskId(1);
const DIRTY: DiskId = DiskId(2);
/// It is only read, so it has only fills.
const READ: DiskId = DiskId(3);
const BUSY: [DiskId; 3] = [DiskId(4), DiskId(5), DiskId(6)];

const TEARS: [&[Tear]; 4] = [
    &[Tear::Noise],
    &[Tear::Zeros],
    &[Tear::Unreadable],
    &[Tear::Noise, Tear::Zeros, Tear::Unreadable],
];

fn tears(seed: u64) -> &'static [Tear] {
    TEARS[seed as usize % TEARS.len()]
}

fn site(hosts: u16, seed: u64) -> World {
    let mut layout = Layout::plain(hosts);
    layout.disks.extend((2..=6).map(|id| DiskLayout::new(id, 1 << 20)));
    for host in &mut layout.hosts {
        host.physical_bytes = [512, 4096][seed as usize / 4 % 2];
        (host.geometry.segments, host.shards) = (40, 1 + seed as usize / 8 % 2);
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), 2);
    }
    let mut world = World::new(layout, seed);
    world.tear_sectors_into(tears(seed));
    world
}

fn check(is_kept: bool, detail: String) -> Verdict {
    is_kept.then_some(()).ok_or(Violation { promise: Promise::Drain, detail })
}

fn cut_power(world: &mut World, hosts: &[Node]) -> Verdict {
    hosts.iter().for_each(|node| world.inject_for(Fault::Down(*node), ms(1)));
    for node in hosts {
        check(!world.has_segment_without_an_end(*node), format!("{node:?} may disown its drive"))?;
    }
    world.run_for(secs(5))
}

fn opens_by_itself(world: &mut World, disk: DiskId) -> Verdict {
    check(world.state(disk)? != Some(DiskState::Lost), format!("{disk} says that it is lost"))?;
    world.read_back(OWNER, disk)
}

fn power_fails(seed: u64, cuts: u32) -> Verdict {
    let (mut world, mut rng) = (site(2, seed), Rng::with_seed(seed));
    world.disks().into_iter().try_for_each(|disk| world.attach(OWNER, disk))?;
    world.write(OWNER, DIRTY, 0..8)?;
    for _ in 0..2 {
        world.write(OWNER, DRAINED, 0..2048)?;
    }
    world.require(OWNER, Command::Drain(DRAINED))?;
    // Nothing tells an unreadable last record from one that was acknowledged, so its disk may stop.
    let may_stop = tears(seed).contains(&Tear::Unreadable);
    if may_stop {
        world.allow_loss();
    }
    for _ in 0..cuts {
        for disk in BUSY {
            world.write(OWNER, disk, 0..rng.u64(1..700))?;
        }
        for disk in BUSY.into_iter().chain([READ]) {
            let connection = world.connect(OWNER, disk).expect("the owner exports the disk");
            let sectors = 1024..1024 + rng.u64(1..600);
            world.ask(
                connection,
                if disk == READ { Ask::Read(sectors) } else { Ask::Write(sectors) },
            );
        }
        world.run_for(ms(1) * rng.u32(..1000) / 1000)?;
        cut_power(&mut world, &[OWNER, Node(1)])?;
        [DRAINED, DIRTY, READ].into_iter().try_for_each(|it| opens_by_itself(&mut world, it))?;
        for disk in BUSY {
            if may_stop && world.state(disk)? == Some(DiskState::Lost) {
                world.accept_loss(disk)?;
            }
            opens_by_itself(&mut world, disk)?;
            world.require(OWNER, Command::Drain(disk))?;
        }
    }
    Ok(())
}

pub fn power_fails_under_load(seed: u64) -> Verdict {
    power_fails(seed, 1)
}

/// The first cut tears a segment's first record, and the second may come as that segment is labelled again.
pub fn power_fails_twice(seed: u64) -> Verdict {
    let (mut world, hosts) = (site(2, seed), [OWNER, Node(1)]);
    world.tear_sectors_into(&[Tear::Zeros, Tear::Noise]);
    world.attach(OWNER, DIRTY)?;
    world.run_for(secs(1))?;
    hosts.into_iter().for_each(|node| world.inject(Fault::FlashIsSlow(node)));
    world.ask(world.connect(OWNER, DIRTY).expect("the owner exports the disk"), Ask::Write(0..8));
    world.run_for(ms(5))?;
    hosts.into_iter().for_each(|node| world.inject_for(Fault::Down(node), ms(1)));
    world.run_for(ms(seed % 100 * 10))?;
    cut_power(&mut world, &hosts)?;
    opens_by_itself(&mut world, DIRTY)
}

/// The miss makes about a segment of fills, which are all in flight at once.
pub fn power_fails_during_a_large_miss(seed: u64) -> Verdict {
    let (mut world, mut rng) = (site(2, 4 + 8 * seed), Rng::with_seed(seed));
    world.tear_sectors_into(&[Tear::Zeros]);
    world.attach(OWNER, READ)?;
    world.run_for(secs(1))?;
    world.speeds_mut().flash = ms(10);
    let connection = world.connect(OWNER, READ).expect("the owner exports the disk");
    world.ask(connection, Ask::Read(0..rng.u64(240..=256)));
    world.run_for(ms(rng.u64(10..30)))?;
    cut_power(&mut world, &[OWNER])?;
    opens_by_itself(&mut world, READ)
}

#[test]
fn a_cut_leaves_a_segment_of_fills_one_end() -> Verdict {
    (0..200).try_for_each(power_fails_during_a_large_miss)
}

/// Both hosts are caching a miss at the cut. Logs then reuse those segments, and are idle when both hosts restart.
pub fn a_log_reuses_torn_fills(seed: u64) -> Verdict {
    let (mut world, mut rng, hosts) = (site(2, seed), Rng::with_seed(seed), [OWNER, Node(1)]);
    let readers = [(OWNER, READ), (Node(1), DRAINED)];
    world.tear_sectors_into(&[Tear::Unreadable]);
    world.allow_loss();
    readers.into_iter().try_for_each(|(host, disk)| world.attach(host, disk))?;
    world.run_for(secs(1))?;
    world.speeds_mut().flash = ms(10);
    // In every other run, the segments have their first fill well before the cut.
    for (first, wait) in
        [(0, secs(1)), (1024, ms(rng.u64(12..22)))].into_iter().skip(rng.usize(..2))
    {
        for (host, disk) in readers {
            let connection = world.connect(host, disk).expect("the host exports the disk");
            world.ask(connection, Ask::Read(first + 96..first + 128));
        }
        world.run_for(wait)?;
    }
    cut_power(&mut world, &hosts)?;
    for disk in BUSY {
        world.attach(OWNER, disk)?;
    }
    for disk in [READ].into_iter().chain(BUSY) {
        world.write(OWNER, disk, 0..rng.u64(1..32))?;
    }
    world.write(Node(1), DRAINED, 0..rng.u64(1..32))?;
    world.run_for(secs(10))?;
    cut_power(&mut world, &hosts)?;
    check(world.state(DRAINED)? != Some(DiskState::Lost), "a disk says that it is lost".into())?;
    [READ].into_iter().chain(BUSY).try_for_each(|it| opens_by_itself(&mut world, it))
}

#[test]
fn a_torn_fill_never_stops_a_later_log() -> Verdict {
    (0..200).try_for_each(|seed| {
        a_log_reuses_torn_fills(seed).inspect_err(|_| eprintln!("seed {seed} has failed"))
    })
}

/// An idle disk has lost its mirror, and its log is being copied to the two other members.
pub fn power_fails_during_a_repair(seed: u64) -> Verdict {
    let mut world = site(4, seed);
    world.tear_sectors_into(&[Tear::Unreadable]);
    world.attach(OWNER, DIRTY)?;
    world.run_for(secs(1))?;
    // Changes of mirror cut the log into stretches, and repair gives each stretch to one host.
    let peers = [1, 2, 3].map(Node);
    for (first, stalled) in (0..2048).step_by(128).zip(peers.into_iter().cycle()) {
        world.inject_for(Fault::FlashStalls(stalled), ms(5));
        world.write(OWNER, DIRTY, first..first + 128)?;
        world.run_for(secs(1))?;
    }
    let mirror = peers.into_iter().max_by_key(|it| world.record_offsets(*it, DIRTY).len());
    let mirror = mirror.expect("there are three");
    let left = Vec::from_iter((0..4).map(Node).filter(|it| *it != mirror));
    world.run_for(secs(5))?;
    world.inject(Fault::ArrayDown);
    world.inject(Fault::Destroyed(mirror));
    world.retire(mirror);
    left.iter().for_each(|node| world.inject_for(Fault::FlashIsSlow(*node), secs(5)));
    world.run_for(ms(seed % 50 * 10))?;
    world.allow_loss();
    cut_power(&mut world, &left)?;
    world.lift(Fault::ArrayDown);
    world.run_for(secs(5))?;
    opens_by_itself(&mut world, DIRTY)
}

#[test]
fn no_kind_of_tear_costs_a_drive_or_stops_an_idle_disk() -> Verdict {
    (0..96).try_for_each(|seed| {
        power_fails(seed, 2).inspect_err(|_| eprintln!("seed {seed} has failed"))
    })
}

#[test]
fn neither_does_a_second_cut_or_one_during_a_repair() -> Verdict {
    (0..100).try_for_each(|seed| power_fails_twice(seed).and(power_fails_during_a_repair(seed)))
}

#[test]
fn a_small_write_does_not_wait_for_the_label_of_a_new_segment() -> Verdict {
    for drives in [1, 3] {
        let mut layout = Layout::plain(2);
        layout.hosts.iter_mut().for_each(|host| host.drives = drives);
        let mut world = World::new(layout, 1);
        world.attach(OWNER, DRAINED)?;
        world.run_for(secs(1))?;
        world.speeds_mut().flash = ms(2);
        // These fill four segments.
        for first in (0..1024).step_by(8) {
            let began = world.now();
            world.write(OWNER, DRAINED, first..first + 8)?;
            assert!(world.now() - began < ms(3), "the write at {first} took two flash writes");
        }
    }
    Ok(())
}
