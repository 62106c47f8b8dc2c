//! How a host's disks share the array, and what an operator's limits and weights do.

use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Ask, DiskLayout, Fault, Verdict, World, ms, secs};

use crate::host::{Habit, Host, OWNER, layout};

const EAGER: Habit = Habit { disk_mib: 256, write_kib: 4, writes_per_second: 4000.0 };

#[test]
fn a_write_limit_holds_its_disk_and_no_other() -> Verdict {
    let mut layout = layout(2, 256, 150_000);
    layout.disks = Host::disks(&[EAGER; 2]);
    layout.disks[0].spec.write_limit = Some(500);
    let mut host = Host::with_disks(layout, &[EAGER; 2], 1)?;
    host.watch(1)?;
    let seen = host.watch(3)?;
    let (limited, free) = (seen.writes_each_second(0), seen.writes_each_second(1));
    assert!(limited.iter().all(|rate| (475..=525).contains(rate)), "{limited:?}");
    assert!(free.iter().all(|rate| *rate > 3900), "{free:?}");
    Ok(())
}

#[test]
fn of_two_disks_that_are_slowed_the_one_with_more_weight_writes_more() -> Verdict {
    let mut host = Host::new(layout(2, 64, 400), &[EAGER; 2], 1)?;
    host.world.set_weight(DiskId(1), 4);
    host.fill_to(80.0)?;
    host.watch(10)?;
    let seen = host.watch(30)?;
    let [heavy, light] = [0, 1].map(|guest| seen.writes_each_second(guest).iter().sum::<usize>());
    assert!(heavy > 2 * light && light > 0, "{heavy} against {light}");
    Ok(())
}

/// Dirties `blocks` blocks, no two of which one write can take.
fn scatter(world: &mut World, disk: DiskId, blocks: u64) -> Verdict {
    (0..blocks).try_for_each(|block| world.write(OWNER, disk, block * 256..block * 256 + 8))
}

fn time_drain(world: &mut World, disk: DiskId) -> Verdict<Duration> {
    let began = world.now();
    world.require(OWNER, Command::Drain(disk))?;
    Ok(world.now() - began)
}

fn world_of(disks: u64, flash_mib: u32) -> Verdict<World> {
    world_with_second_array(disks, 0, flash_mib)
}

fn world_with_second_array(first: u64, second: u64, flash_mib: u32) -> Verdict<World> {
    let mut layout = layout(2, flash_mib, 150_000);
    layout.disks = (1..=first + second).map(|number| DiskLayout::new(number, 256 << 20)).collect();
    for disk in &mut layout.disks[first as usize..] {
        disk.spec.volume.uri = format!("tandem://second:1/{}", disk.spec.name);
    }
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.disks().into_iter().try_for_each(|disk| world.attach(OWNER, disk))?;
    Ok(world)
}

#[test]
fn an_array_that_was_faster_once_drains_as_quickly_as_one_that_never_was() -> Verdict {
    let drain_after = |earlier_latency| {
        let (disk, mut world) = (DiskId(1), world_of(1, 256)?);
        world.speeds_mut().array = earlier_latency;
        scatter(&mut world, disk, 200)?;
        time_drain(&mut world, disk)?;
        world.speeds_mut().array = ms(12);
        scatter(&mut world, disk, 2000)?;
        time_drain(&mut world, disk)
    };
    let (usual, slowed) = (drain_after(ms(12))?, drain_after(ms(1))?);
    assert!(slowed < usual + secs(1), "{slowed:?} against {usual:?}");
    Ok(())
}

#[test]
fn slow_volumes_do_not_starve_the_destage_of_a_healthy_one() -> Verdict {
    let healthy = DiskId(1);
    for (slow_disks, late_millis, most) in [(1, 40, 3), (1, 2000, 10), (8, 2000, 40)] {
        let mut world = world_of(1 + slow_disks, 256)?;
        scatter(&mut world, healthy, 2000)?;
        time_drain(&mut world, healthy)?;
        scatter(&mut world, healthy, 2000)?;
        for slow in world.disks().split_off(1) {
            scatter(&mut world, slow, 2000)?;
            world.inject(Fault::VolumeIsSlow(slow, late_millis));
            world.command(OWNER, Command::Drain(slow));
        }
        world.run_for(secs(60))?;
        let took = time_drain(&mut world, healthy)?;
        assert!(took < secs(most), "{took:?} beside {slow_disks} of {late_millis} ms");
    }
    Ok(())
}

/// They do nearly all of the shard's work, so an average of that takes their pace for the usual one.
#[test]
fn nor_do_twenty_slow_volumes() -> Verdict {
    let (healthy, mut world) = (DiskId(1), world_of(21, 256)?);
    scatter(&mut world, healthy, 1000)?;
    time_drain(&mut world, healthy)?;
    world.disks().into_iter().try_for_each(|disk| scatter(&mut world, disk, 1000))?;
    for slow in world.disks().split_off(1) {
        world.inject(Fault::VolumeIsSlow(slow, 2000));
        world.command(OWNER, Command::Drain(slow));
    }
    world.run_for(secs(10))?;
    // Its first write and the reading of its stamp may each wait for every other disk.
    let drain = world.command(OWNER, Command::Drain(healthy)).expect("it runs");
    assert!(world.run_until(secs(120), |world| Ok(world.result(drain).is_some()))?);
    assert!(world.result(drain).is_some_and(Result::is_ok));
    Ok(())
}

/// How many times as long the first disk takes to drain, once all others drain to slow volumes.
fn delay_by_slow_volumes(mut world: World) -> Verdict<f64> {
    let healthy = DiskId(1);
    scatter(&mut world, healthy, 1000)?;
    let alone = time_drain(&mut world, healthy)?;
    world.disks().into_iter().try_for_each(|disk| scatter(&mut world, disk, 1000))?;
    for slow in world.disks().split_off(1) {
        world.inject(Fault::VolumeIsSlow(slow, 2000));
        world.command(OWNER, Command::Drain(slow));
    }
    world.run_for(secs(10))?;
    Ok(time_drain(&mut world, healthy)?.div_duration_f64(alone))
}

#[test]
fn twenty_slow_volumes_of_another_array_cost_a_healthy_disk_nothing() -> Verdict {
    let delay = delay_by_slow_volumes(world_with_second_array(1, 20, 256)?)?;
    assert!(delay < 2.0, "{delay}");
    Ok(())
}

/// A known issue, which docs/known-issues.md lists.
#[test]
fn still_open_twenty_slow_volumes_of_the_same_array_hold_up_a_healthy_drain() -> Verdict {
    let delay = delay_by_slow_volumes(world_of(21, 256)?)?;
    assert!(delay > 10.0, "{delay}");
    Ok(())
}

#[test]
fn a_volume_that_is_full_or_slow_does_not_stop_its_neighbours_write_throughs() -> Verdict {
    let (healthy, sick) = (DiskId(1), DiskId(2));
    for fault in [Fault::VolumeFull(sick), Fault::VolumeIsSlow(sick, 5000)] {
        let mut world = world_of(2, 16)?;
        scatter(&mut world, healthy, 8)?;
        world.inject(fault);
        let connection = world.connect(OWNER, sick).expect("it is attached");
        let mut blocks = (0..2048).map(|block| Ask::Write(block * 256..block * 256 + 64));
        while world.report(OWNER)?.expect("the host runs").counters.write_throughs < 64 {
            world.ask(connection, blocks.next().expect("the flash fills"));
            world.run_for(ms(100))?;
        }
        for _ in 0..20 {
            let began = world.now();
            scatter(&mut world, healthy, 1)?;
            assert!(world.now() - began < secs(6), "{:?} with {fault:?}", world.now() - began);
        }
        let took = time_drain(&mut world, healthy)?;
        assert!(took < secs(10), "{took:?} with {fault:?}");
    }
    Ok(())
}

/// Each disk is held to the pace of its destage. At an equal share, these writes take over three minutes.
#[test]
fn a_deep_queue_of_writes_that_waits_for_space_is_slowed_less_after_a_minute() -> Verdict {
    const MIB: u64 = 2048;
    let mut world = world_of(16, 256)?;
    world.speeds_mut().array_ops_per_second = 32;
    let guests = world.disks().into_iter().map(|disk| world.connect(OWNER, disk).unwrap());
    let mut guests: Vec<_> = guests.map(|guest| (guest, None, 0)).collect();
    let (deep, start, mut last) = (guests[0].0, world.now(), None);
    while last.and_then(|it| world.answer(it)).is_none_or(|(it, _)| it.is_err()) {
        assert!(world.now() - start < secs(100 + 150));
        if last.is_none() && world.now() - start > secs(100) {
            for at in 224..256 {
                last = Some(world.ask(deep, Ask::Write(at * MIB..(at + 1) * MIB)));
            }
            guests.remove(0);
        }
        for (guest, write, at) in &mut guests {
            if write.is_none_or(|(it, _)| world.answer(it).is_some()) {
                *at = (*at + MIB) % (224 * MIB);
                *write = Some((world.ask(*guest, Ask::Write(*at..*at + MIB)), world.now()));
            }
            assert!(write.is_some_and(|(_, asked)| world.now() - asked < secs(20)));
        }
        world.run_for(ms(100))?;
    }
    Ok(())
}

/// A guest keeps so many MiB in flight, and its volume takes less than the pace of an overdue queue. Its
/// neighbour overwrites 16 KiB every 100 ms, after a burst. Returns the longest that that took.
fn beside_a_queue(depth: usize, burst_mib: u64) -> Verdict<Duration> {
    const MIB: u64 = 2048;
    let mut world = world_of(2, 256)?;
    world.speeds_mut().array_ops_per_second = 6;
    (0..burst_mib).try_for_each(|at| world.write(OWNER, DiskId(2), at * MIB..(at + 1) * MIB))?;
    let deep = world.connect(OWNER, DiskId(1)).expect("it is attached");
    let (mut writes, mut places) = (vec![None; depth], (0..256).map(|at| at * MIB).cycle());
    let (start, mut longest) = (world.now(), Duration::ZERO);
    while world.now() - start < secs(300) {
        for write in &mut writes {
            if write.is_none_or(|it| world.answer(it).is_some()) {
                *write = places.next().map(|at| world.ask(deep, Ask::Write(at..at + MIB)));
            }
        }
        world.run_for(ms(100))?;
        let began = world.now();
        world.write(OWNER, DiskId(2), 0..32)?;
        longest = longest.max(world.now() - began);
    }
    let report = world.report(OWNER)?.expect("the host runs");
    assert!(report.held_bytes > report.flash_bytes / 5 * 4 && report.counters.write_throughs == 0);
    Ok(longest)
}

#[test]
fn a_deep_queue_of_writes_does_not_end_write_back_for_a_light_neighbour() -> Verdict {
    assert!(beside_a_queue(32, 0)? < ms(10));
    Ok(())
}

/// The neighbour's share is 51 MiB.
#[test]
fn a_deep_queue_of_writes_does_not_slow_a_neighbour_within_its_share() -> Verdict {
    for depth in [4, 32] {
        let longest = beside_a_queue(depth, 44)?;
        assert!(longest < ms(10), "{longest:?} beside {depth} MiB");
    }
    Ok(())
}
