//! A log that hedges have cut into hundreds of runs is protected and repaired as one in a single run is.

use std::cell::Cell;
use std::rc::Rc;

use tandem_log::{DiskId, Geometry};
use tandem_protocol::Command;
use tandem_sim::{DiskLayout, Fault, JOB, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const MIRRORS: [Node; 2] = [Node(1), Node(2)];
const SPARE: Node = Node(3);
const TURNS: u64 = 300;

fn layout(hosts: u16) -> Layout {
    let mut layout = Layout::plain(hosts);
    layout.disks[0] = DiskLayout::new(1, 4 * TURNS * 4096);
    for host in &mut layout.hosts {
        (host.geometry, host.tuning.hold) = (Geometry::new(512, 512 << 10, 64), secs(3600));
    }
    layout
}

/// The mirrors stall in turn, so that each has a few records of every other turn. No other host has any.
fn hedged_log(layout: Layout, seed: u64) -> Verdict<World> {
    let others = Vec::from_iter((SPARE.0..layout.hosts.len()).map(Node));
    let mut world = World::new(layout, seed);
    others.iter().for_each(|node| world.set_evacuating(*node, true));
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    for (turn, late) in (0..TURNS).zip(MIRRORS.into_iter().cycle()) {
        world.inject(Fault::Paused(late));
        (4 * turn..4 * turn + 4).try_for_each(|at| world.write(OWNER, DISK, 8 * at..8 * at + 8))?;
        world.lift(Fault::Paused(late));
        world.run_for(ms(1))?;
    }
    let holders = Vec::from_iter(world.census(DISK).into_values());
    assert!(holders.chunk_by(|one, next| one == next).count() as u64 > TURNS);
    others.iter().for_each(|node| world.set_evacuating(*node, false));
    world.inject(Fault::ArrayDown);
    await_protection(&mut world)?;
    Ok(world)
}

fn await_protection(world: &mut World) -> Verdict {
    world.run_for(secs(5))?;
    let is_protected = |world: &mut World| {
        let figures = world.disk_report(DISK)?.and_then(|report| report.figures);
        Ok(figures.is_some_and(|it| it.underprotected_bytes == 0))
    };
    assert!(world.run_until(TIMEOUT, is_protected)?);
    Ok(())
}

fn lose(world: &mut World, dead: &[Node], heir: Node) -> Verdict {
    dead.iter().for_each(|node| world.inject(Fault::Destroyed(*node)));
    world.lift(Fault::ArrayDown);
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

#[derive(Clone, Copy, Debug, Default)]
struct Traffic {
    copies: u64,
    /// The longest chain of copies, each of which was ordered after the one before had been answered.
    round_trips: u64,
    loans: u64,
}

fn watch(world: &mut World) -> Rc<Cell<Traffic>> {
    let traffic = Rc::new(Cell::new(Traffic::default()));
    let (seen, mut depths, mut answered) = (traffic.clone(), std::collections::VecDeque::new(), 0);
    world.tamper_with_messages(move |message| {
        let (mut now, is_small) = (seen.get(), message.size_hint() < 100);
        let text = if is_small { format!("{message:?}") } else { String::new() };
        if text.contains("Copy {") {
            depths.push_back(answered + 1);
            (now.copies, now.round_trips) = (now.copies + 1, answered + 1);
        } else if text.contains("Copied {") {
            answered = depths.pop_front().unwrap_or(answered);
        }
        now.loans += u64::from(text.contains("Lend {"));
        seen.set(now);
        message
    });
    traffic
}

#[test]
fn a_mirror_fills_its_gaps_with_few_requests_and_stores_no_record_twice() -> Verdict {
    let mut world = hedged_log(layout(3), 1)?;
    let traffic = watch(&mut world);
    world.inject(Fault::Destroyed(MIRRORS[0]));
    await_protection(&mut world)?;
    assert!((1..TURNS / 20).contains(&traffic.get().copies), "{:?}", traffic.get());
    assert_eq!(world.record_offsets(MIRRORS[1], DISK).len() as u64, 4 * TURNS);
    lose(&mut world, &[OWNER], MIRRORS[1])
}

/// The owner's successor has no lender with the whole log.
#[test]
fn repair_does_not_wait_for_a_round_trip_after_each_run() -> Verdict {
    let mut world = hedged_log(layout(4), 1)?;
    let traffic = watch(&mut world);
    lose(&mut world, &[OWNER], SPARE)?;
    await_protection(&mut world)?;
    let Traffic { copies, round_trips, .. } = traffic.get();
    assert!(copies > TURNS / 6 && round_trips < copies / 8, "{:?}", traffic.get());
    Ok(())
}

/// Repair leaves a holder with the whole log, in as many runs on its flash as there were hedges.
#[test]
fn a_holder_lends_many_short_runs_at_a_time() -> Verdict {
    let mut world = hedged_log(layout(4), 1)?;
    world.set_evacuating(SPARE, true);
    world.inject(Fault::Destroyed(MIRRORS[0]));
    await_protection(&mut world)?;
    let traffic = watch(&mut world);
    world.set_evacuating(SPARE, false);
    lose(&mut world, &[OWNER], SPARE)?;
    await_protection(&mut world)?;
    assert!((1..TURNS / 5).contains(&traffic.get().loans), "{:?}", traffic.get());
    Ok(())
}

/// An evacuation changes what counts as a copy, although no holder says anything new.
#[test]
fn a_log_that_had_its_copies_is_repaired_when_a_mirror_is_evacuated() -> Verdict {
    for (seed, [leaving, staying]) in [(1, MIRRORS), (2, [MIRRORS[1], MIRRORS[0]])] {
        let mut world = hedged_log(layout(3), seed)?;
        world.set_evacuating(leaving, true);
        await_protection(&mut world)?;
        lose(&mut world, &[OWNER, leaving], staying)?;
    }
    Ok(())
}

/// The simulator checks each release against the other holders' flash.
#[test]
fn a_mirror_that_is_short_of_space_gives_up_its_runs_only_once_they_are_all_spare() -> Verdict {
    let mut layout = layout(3);
    layout.hosts[MIRRORS[0].0].geometry = Geometry::new(512, 128 << 10, 40);
    layout.hosts[MIRRORS[1].0].geometry = Geometry::new(512, 128 << 10, 70);
    let mut world = hedged_log(layout, 1)?;
    world.run_for(secs(40))?;
    assert_eq!(world.totals().released_segments, 0);
    world.set_evacuating(MIRRORS[0], true);
    await_protection(&mut world)?;
    world.set_evacuating(MIRRORS[0], false);
    world.run_for(secs(40))?;
    assert!(world.totals().released_segments > 10);
    await_protection(&mut world)?;
    lose(&mut world, &[OWNER], MIRRORS[1])
}

/// Neither mirror has the runs that lie between its own, and a copy in its fault domain adds nothing to those.
#[test]
fn no_gap_between_the_runs_that_were_copied_counts_as_a_copy() -> Verdict {
    for seed in 0..4 {
        let mut layout = layout(5);
        layout.hosts[4].domain = layout.hosts[MIRRORS[0].0].domain;
        let mut world = hedged_log(layout, seed)?;
        world.inject(Fault::Destroyed(OWNER));
        world.lift(Fault::ArrayDown);
        world.attach(SPARE, DISK)?;
        world.inject(Fault::ArrayDown);
        await_protection(&mut world)?;
        lose(&mut world, &[MIRRORS[0], Node(4)], SPARE)?;
    }
    Ok(())
}

#[test]
fn a_write_under_a_checkpoint_wakes_no_more_tasks_once_space_is_short() -> Verdict {
    let mut layout = layout(3);
    layout.disks[0] = DiskLayout::new(1, 32 << 20);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    let (job, since, begun_by) = (JOB, None, None);
    let (disk, keep_for_seconds, to_array) = (DISK, 3600, false);
    world.require(
        OWNER,
        Command::Checkpoint { disk, keep_for_seconds, to_array, job, since, begun_by },
    )?;
    let steps_of_writes = |world: &mut World| -> Verdict<u64> {
        world.run_for(secs(1))?;
        let before = world.totals().steps;
        (0..100).try_for_each(|_| world.write(OWNER, DISK, 0..1))?;
        Ok(world.totals().steps - before)
    };
    let with_room = steps_of_writes(&mut world)?;
    (0..150).try_for_each(|at| world.write(OWNER, DISK, 256 * at..256 * (at + 1)))?;
    let when_short = steps_of_writes(&mut world)?;
    let report = world.disk_report(DISK)?.expect("the disk is served");
    assert!(
        !report.checkpoint_broken && report.figures.is_some_and(|it| it.outlook.pressure > 0.55)
    );
    assert!(when_short < with_room * 5 / 4, "{when_short} against {with_room}");
    Ok(())
}
