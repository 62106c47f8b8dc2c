//! A holder keeps each kind of record within its own part of the flash, whatever owners ask of it.

use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISKS: [DiskId; 4] = [DiskId(1), DiskId(2), DiskId(3), DiskId(4)];
const DISK_SECTORS: u64 = 32 << 11;
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);
const SMALL: Node = Node(2);

/// Each disk has `mib` of log on the owner and on `mirror`, which no destage frees.
fn in_debt(mirror: Node, mib: u64, small_mib: u32) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks = DISKS.map(|disk| DiskLayout::new(disk.0, DISK_SECTORS * 512)).into();
    layout.hosts.iter_mut().for_each(|it| (it.tuning.standbys, it.geometry.segments) = (0, 2048));
    layout.hosts[SMALL.0].geometry.segments = small_mib * 8;
    let (mut world, avoided) = (World::new(layout, 1), Node(3 - mirror.0));
    world.set_evacuating(avoided, true);
    world.run_for(secs(1))?;
    DISKS.into_iter().try_for_each(|disk| world.attach(OWNER, disk))?;
    world.run_for(secs(1))?;
    world.speeds_mut().array_ops_per_second = 4;
    for (disk, first) in DISKS.into_iter().flat_map(|it| (0..mib * 32).map(move |at| (it, at * 64)))
    {
        world.write(OWNER, disk, first..first + 64)?;
    }
    world.set_evacuating(avoided, mirror == SMALL);
    Ok(world)
}

fn percent_full(world: &mut World, node: Node) -> Verdict<u64> {
    let report = world.report(node)?.expect("the host runs");
    Ok(report.held_bytes * 100 / report.flash_bytes)
}

/// How full the small host gets in this time.
fn peak_within(world: &mut World, span: Duration) -> Verdict<u64> {
    let (end, mut peak) = (world.now() + span, 0);
    while world.now() < end {
        world.run_for(ms(20))?;
        peak = peak.max(percent_full(world, SMALL)?);
    }
    Ok(peak)
}

/// With a quick array, every disk must soon be in write-back, and have all of its copies.
fn check_recovery(world: &mut World) -> Verdict {
    world.speeds_mut().array_ops_per_second = 1000;
    let is_well = |world: &mut World| {
        DISKS.into_iter().try_fold(true, |so_far, disk| {
            let report = world.disk_report(disk)?.filter(|it| it.state == DiskState::WriteBack);
            Ok(so_far
                && report.and_then(|it| it.figures).is_some_and(|it| it.underprotected_bytes == 0))
        })
    };
    assert!(world.run_until(secs(30), is_well)?);
    Ok(())
}

#[test]
fn an_evacuation_waits_for_room_and_leaves_guests_in_write_back() -> Verdict {
    let mut world = in_debt(MIRROR, 12, 32)?;
    world.set_evacuating(MIRROR, true);
    let peak = peak_within(&mut world, secs(10))?;
    assert!((83..=85).contains(&peak), "{peak}");
    DISKS.into_iter().try_for_each(|disk| world.write(OWNER, disk, 0..8))?;
    assert_eq!(world.report(OWNER)?.map(|it| it.counters.write_throughs), Some(0));
    check_recovery(&mut world)
}

#[test]
fn an_evacuation_goes_on_where_guests_would_take_all_the_room() -> Verdict {
    let mut world = in_debt(MIRROR, 12, 32)?;
    world.set_evacuating(MIRROR, true);
    world.run_for(secs(10))?;
    while percent_full(&mut world, SMALL)? < 86 {
        world.write(OWNER, DISKS[0], 0..64)?;
    }
    let peak = peak_within(&mut world, secs(5))?;
    assert!((87..=88).contains(&peak), "{peak}");
    check_recovery(&mut world)
}

#[test]
fn repair_goes_on_where_an_evacuation_has_stopped_and_leaves_room_for_a_takeover() -> Verdict {
    let mut world = in_debt(MIRROR, 12, 32)?;
    world.set_evacuating(MIRROR, true);
    world.run_for(secs(10))?;
    world.inject(Fault::Destroyed(MIRROR));
    let peak = peak_within(&mut world, secs(10))?;
    assert!((94..=96).contains(&peak), "{peak}");
    check_recovery(&mut world)?;
    DISKS.into_iter().try_for_each(|disk| world.read_back(OWNER, disk))
}

#[test]
fn a_burst_that_was_sent_before_its_mirror_filled_leaves_room_for_repair() -> Verdict {
    let mut world = in_debt(SMALL, 1, 7)?;
    world.inject(Fault::Delayed(OWNER, SMALL));
    let mut writes = Vec::new();
    for disk in DISKS {
        let guest = world.connect(OWNER, disk).expect("it is attached");
        let starts = (0..DISK_SECTORS).step_by(32).take(200);
        writes.extend(starts.map(|first| world.ask(guest, Ask::Write(first..first + 32))));
    }
    world.run_for(ms(5))?;
    world.lift(Fault::Delayed(OWNER, SMALL));
    let peak = peak_within(&mut world, secs(2))?;
    assert!((91..=93).contains(&peak), "{peak}");
    check_recovery(&mut world)?;
    for write in writes {
        assert!(world.succeeds(write, TIMEOUT)?);
    }
    Ok(())
}

#[test]
fn a_disk_that_migrates_to_a_host_in_debt_stops_depending_on_its_old_hosts() -> Verdict {
    let mut world = in_debt(MIRROR, 5, 32)?;
    for disk in DISKS {
        world.require(SMALL, Command::PrepareMigration(disk))?;
        world.require(SMALL, Command::FinishMigration(disk))?;
        world.run_for(secs(2))?;
    }
    assert!(percent_full(&mut world, SMALL)? > 70);
    world.inject(Fault::Isolated(SMALL));
    world.run_for(secs(2))?;
    let guest = world.connect(SMALL, DISKS[3]).expect("it is attached");
    let read = world.ask(guest, Ask::Read(10_000..10_008));
    assert!(world.succeeds(read, secs(3))?);
    Ok(())
}
