//! Reads that miss the cache use few of the array's operations, and cold disks hold up no others.

use std::time::Duration;

use fastrand::Rng;
use tandem_log::DiskId;
use tandem_log::segment::Summary;
use tandem_sim::{
    Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, Workload, World, ms, secs,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const DISK_SECTORS: u64 = 1 << 20;
/// Each way to the simulated array takes from 1.5 to 2.5 ms, evenly spread.
const BARE_ARRAY_P99: Duration = Duration::from_micros(4850);

/// Every disk is attached to the first host.
fn attached(disks: u64, array_ops_per_second: u64) -> Verdict<World> {
    attached_with_seed(disks, array_ops_per_second, 1)
}

fn attached_with_seed(disks: u64, array_ops_per_second: u64, seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(2);
    layout.disks = (1..=disks).map(|number| DiskLayout::new(number, DISK_SECTORS * 512)).collect();
    layout.speeds.array_ops_per_second = array_ops_per_second;
    layout.hosts[OWNER.0].shards = 3;
    let mut world = World::new(layout, seed);
    world.disks().into_iter().try_for_each(|disk| world.attach(OWNER, disk))?;
    world.run_for(secs(1))?;
    Ok(world)
}

/// Makes reads all at once, and returns the array's operations for them.
fn cost_of(world: &mut World, firsts: impl Iterator<Item = u64>, sectors: u64) -> Verdict<u64> {
    let before = world.totals().array_read_ops;
    let connection = world.connect(OWNER, DISK).expect("it is exported");
    for id in Vec::from_iter(firsts.map(|it| world.ask(connection, Ask::Read(it..it + sectors)))) {
        assert!(world.succeeds(id, TIMEOUT)?);
    }
    Ok(world.totals().array_read_ops - before)
}

/// Every disk but the first reads at random, as fast as it can.
struct ColdDisks;

impl Workload for ColdDisks {
    fn depth(&self, disk: DiskId) -> usize {
        if disk == DISK { 0 } else { 32 }
    }

    fn next(&mut self, _: DiskId, sectors: u64, rng: &mut Rng) -> (Ask, Duration) {
        let first = rng.u64(..sectors / 8) * 8;
        (Ask::Read(first..first + 8), Duration::from_micros(20))
    }
}

fn start_cold_disks(world: &mut World) -> Verdict {
    world.set_workload(Some(Box::new(ColdDisks)));
    world.disks().into_iter().for_each(|disk| world.boot_vm(OWNER, disk));
    world.run_for(ms(700))
}

fn slowest_of_a_hundred_misses(world: &mut World, offset: u64) -> Verdict<Duration> {
    let connection = world.connect(OWNER, DISK).expect("it is exported");
    let mut slowest = Duration::ZERO;
    for first in (0..100).map(|miss| miss * 1024 + offset) {
        let id = world.ask(connection, Ask::Read(first..first + 8));
        world.run_for(ms(30))?;
        slowest = slowest.max(world.answer(id).map_or(TIMEOUT, |(_, took)| took));
    }
    Ok(slowest)
}

fn array_reads_in_a_second(world: &mut World) -> Verdict<u64> {
    let before = world.totals().array_read_ops;
    world.run_for(secs(1))?;
    Ok(world.totals().array_read_ops - before)
}

#[test]
fn a_miss_brings_the_rest_of_its_operation_and_reads_that_come_meanwhile_wait_for_it() -> Verdict {
    let mut world = attached(1, 1000)?;
    // The second operation reads the stamp, which is good for a second.
    assert_eq!(cost_of(&mut world, (7..7 + 64).step_by(8), 8)?, 2);
    assert_eq!(cost_of(&mut world, (7..7 + 128).step_by(8), 8)?, 0);
    assert_eq!(cost_of(&mut world, [7 + 128].into_iter(), 8)?, 1);
    Ok(())
}

#[test]
fn a_write_that_comes_while_its_range_is_fetched_ahead_is_not_hidden() -> Verdict {
    for is_written_through in [false, true] {
        let mut world = attached(1, 1000)?;
        if is_written_through {
            world.inject(Fault::Isolated(OWNER));
            world.run_for(secs(5))?;
        }
        let connection = world.connect(OWNER, DISK).expect("it is exported");
        world.read(OWNER, DISK, 1000..1008)?;
        world.ask(connection, Ask::Read(0..8));
        world.run_for(ms(1))?;
        world.write(OWNER, DISK, 40..48)?;
        world.run_for(ms(100))?;
        world.read(OWNER, DISK, 0..128)?;
    }
    Ok(())
}

#[test]
fn cold_disks_use_all_of_the_array_and_a_neighbours_miss_takes_under_twice_as_long() -> Verdict {
    let mut seen = Vec::new();
    for seed in 1..=20 {
        let mut world = attached_with_seed(11, 1250, seed)?;
        let alone = slowest_of_a_hundred_misses(&mut world, 0)?.min(BARE_ARRAY_P99);
        start_cold_disks(&mut world)?;
        let beside_them = slowest_of_a_hundred_misses(&mut world, 512)?;
        seen.push((beside_them.div_duration_f64(alone), array_reads_in_a_second(&mut world)?));
    }
    assert!(seen.iter().all(|(slowdown, reads)| *slowdown < 2.0 && *reads > 1100), "{seen:.2?}");
    Ok(())
}

#[test]
fn one_cold_disk_has_all_its_reads_at_an_array_that_has_room() -> Verdict {
    let mut reads = Vec::new();
    for seed in 1..=20 {
        let mut world = attached_with_seed(2, 150_000, seed)?;
        start_cold_disks(&mut world)?;
        reads.push(array_reads_in_a_second(&mut world)?);
    }
    assert!(reads.iter().all(|it| *it > 32 * 250 * 8 / 10), "{reads:?}");
    Ok(())
}

#[test]
fn a_host_whose_cores_are_busy_does_not_take_its_own_delays_for_a_queue_at_the_array() -> Verdict {
    let reads = (1..=20).map(fewest_reads_in_a_busy_second).collect::<Verdict<Vec<_>>>()?;
    // One at a time, with rests between them, there are about a hundred.
    assert!(reads.iter().all(|it| *it > 200), "{reads:?}");
    Ok(())
}

fn fewest_reads_in_a_busy_second(seed: u64) -> Verdict<u64> {
    let (mut world, mut rng) = (attached_with_seed(2, 150_000, seed)?, Rng::with_seed(seed));
    start_cold_disks(&mut world)?;
    let mut reads_in_a_busy_second = || {
        let before = world.totals().array_read_ops;
        for _ in 0..50 {
            world.inject_for(Fault::Paused(OWNER), ms(rng.u64(4..=16)));
            world.run_for(ms(20))?;
        }
        Ok(world.totals().array_read_ops - before)
    };
    (0..8).try_fold(u64::MAX, |fewest, _| reads_in_a_busy_second().map(|it: u64| it.min(fewest)))
}

#[test]
fn cold_reads_do_not_go_one_at_a_time_after_a_delay_that_is_no_queue_of_theirs() -> Verdict {
    const MIB: u64 = 2048;
    let mut times = Vec::new();
    // A window's only request in a trial is a very quick one in about one seed of a hundred.
    for seed in 1..=100 {
        let mut world = attached_with_seed(1, 100_000, seed)?;
        world.speeds_mut().array = ms(8);
        (0..16).try_for_each(|at| world.read(OWNER, DISK, at * MIB..(at + 1) * MIB))?;
        world.speeds_mut().array = ms(16);
        let began = world.now();
        cost_of(&mut world, (32..64).map(|at| at * MIB), MIB)?;
        times.push(world.now() - began);
    }
    // One at a time, with rests between them, their 256 slices take 6 s.
    assert!(times.iter().all(|it| *it < secs(2)), "{times:?}");
    Ok(())
}

#[test]
fn a_volume_that_is_offline_does_not_hold_up_its_neighbours_misses() -> Verdict {
    let mut world = attached(7, 1250)?;
    start_cold_disks(&mut world)?;
    (2..=4).for_each(|disk| world.inject(Fault::VolumeOffline(DiskId(disk))));
    world.run_for(ms(500))?;
    assert!(array_reads_in_a_second(&mut world)? > 1100);
    Ok(())
}

/// The store keeps each run in memory, where no budget counts it.
#[test]
fn misses_and_what_they_fetch_ahead_each_lie_in_one_run_of_a_segment() -> Verdict {
    let (mut world, geometry) = (attached(1, 100_000)?, Layout::plain(2).hosts[OWNER.0].geometry);
    for miss in 0..200 {
        cost_of(&mut world, [miss * 1000].into_iter(), 8)?;
    }
    world.run_for(secs(1))?;
    let summary = |segment: u64| {
        let (end, mut tail) = (segment * geometry.segment_bytes, Vec::new());
        for offset in (end - 4096..end).step_by(512) {
            world.alter_flash(OWNER, offset, |sector| tail.extend_from_slice(sector));
        }
        Summary::decode(&tail, &geometry).ok()
    };
    let summaries: Vec<_> = (1..=geometry.segments.into()).filter_map(summary).collect();
    assert!(summaries.iter().any(|it| it.records() > 20), "no segment of misses has been closed");
    assert_eq!(summaries.iter().map(|it| it.runs.len()).max(), Some(1));
    Ok(())
}
