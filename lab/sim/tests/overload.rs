//! Guests ask for more than a flash, a link or the array can give. They wait, and nothing is
//! taken to have failed.

use std::cell::Cell;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::{Command, GuestId, Policy};
use tandem_sim::{
    Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, Weather, World, ms, secs, us,
};

const DISK: DiskId = DiskId(1);
const NEIGHBOUR: DiskId = DiskId(2);
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);
const MIB: u64 = (1 << 20) / SECTOR_BYTES;

/// Two hosts with 128 MiB of flash, which destage nothing unasked.
fn attached(change: impl FnOnce(&mut Layout)) -> Verdict<World> {
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(1, 32 << 20), DiskLayout::new(2, 1 << 20)];
    for host in &mut layout.hosts {
        host.geometry.segments = 1024;
        (host.tuning.hold, host.tuning.scrub_bytes_per_second) = (secs(3600), 0);
    }
    change(&mut layout);
    let mut world = World::new(layout, 1);
    let has_read =
        |world: &mut World| Ok(world.report(OWNER)?.is_some_and(|it| !it.is_reading_flash));
    world.run_until(TIMEOUT, has_read)?;
    world.attach(OWNER, DISK)?;
    world.attach(OWNER, NEIGHBOUR)?;
    world.run_for(secs(1))?;
    Ok(world)
}

fn ask(world: &mut World, disk: DiskId, asks: impl IntoIterator<Item = Ask>) -> Vec<GuestId> {
    let connection = world.connect(OWNER, disk).expect("the disk is attached");
    asks.into_iter().map(|it| world.ask(connection, it)).collect()
}

fn megabytes(count: u64) -> impl Iterator<Item = Range<u64>> {
    (0..count).map(|number| number * MIB..(number + 1) * MIB)
}

/// Waits until all these requests have succeeded. Returns the most that `gauge` showed meanwhile.
fn most<T: Ord>(world: &mut World, ids: &[GuestId], gauge: impl Fn(&World) -> T) -> Verdict<T> {
    let mut most = gauge(world);
    for id in ids {
        let deadline = world.now() + TIMEOUT;
        while world.answer(*id).is_none() && world.now() < deadline {
            world.run_for(ms(1))?;
            most = most.max(gauge(world));
        }
        assert!(world.answer(*id).is_some_and(|(result, _)| result.is_ok()));
    }
    Ok(most)
}

/// Gives each of the first sectors a record of its own, too far from the next to be read with it.
fn fragment(world: &mut World, disk: DiskId, sectors: u64) -> Verdict {
    for sector in 0..sectors {
        world.write(OWNER, disk, sector..sector + 1)?;
        world.write(OWNER, disk, MIB..MIB + 16)?;
    }
    Ok(())
}

fn latency(world: &mut World, disk: DiskId, request: Ask) -> Verdict<Duration> {
    let id = ask(world, disk, [request])[0];
    assert!(world.succeeds(id, TIMEOUT)?);
    Ok(world.answer(id).expect("it succeeded").1)
}

#[test]
fn a_cold_read_drops_the_fills_that_its_flash_cannot_keep_up_with() -> Verdict {
    let mut world = attached(|it| (it.speeds.flash, it.speeds.flash_depth) = (ms(2), 1))?;
    let reads = ask(&mut world, DISK, megabytes(32).map(Ask::Read));
    let backlog_bytes = most(&mut world, &reads, |world| world.flash_backlog(OWNER).1)?;
    assert!((1 << 20..5 << 20).contains(&backlog_bytes), "{backlog_bytes}");
    Ok(())
}

#[test]
fn deep_reads_of_fragments_leave_a_short_queue_for_a_neighbours_hit() -> Verdict {
    let mut world = attached(|it| it.speeds.flash_depth = 1)?;
    world.write(OWNER, NEIGHBOUR, 0..128)?;
    fragment(&mut world, DISK, 256)?;
    for sectors in [256, 32] {
        let reads = ask(&mut world, DISK, vec![Ask::Read(0..sectors); 400]);
        world.run_for(ms(50))?;
        let waited = latency(&mut world, NEIGHBOUR, Ask::Read(0..128))?;
        assert!(waited < ms(10), "{waited:?}");
        assert!(most(&mut world, &reads, |world| world.flash_backlog(OWNER).0)? < 300);
    }
    Ok(())
}

#[test]
fn disks_take_turns_at_large_reads_however_many_of_them_are_deep() -> Verdict {
    let mut world = attached(|layout| {
        layout.speeds.flash_depth = 1;
        layout.disks.extend((3..11).map(|number| DiskLayout::new(number, 2 << 20)));
    })?;
    world.write(OWNER, NEIGHBOUR, 0..128)?;
    let deep = (3..11).map(DiskId);
    for disk in deep.clone() {
        world.attach(OWNER, disk)?;
        fragment(&mut world, disk, 128)?;
    }
    deep.for_each(|disk| drop(ask(&mut world, disk, vec![Ask::Read(0..128); 100])));
    world.run_for(ms(50))?;
    // A window and a turn of each disk are 384 operations. A window for each would be 1,024.
    let waited = latency(&mut world, NEIGHBOUR, Ask::Read(0..128))?;
    assert!(waited < ms(14), "{waited:?}");
    Ok(())
}

#[test]
fn a_flash_whose_queue_takes_longer_than_an_operations_deadline_has_not_failed() -> Verdict {
    let mut world = attached(|it| (it.speeds.flash, it.speeds.flash_depth) = (ms(40), 1))?;
    fragment(&mut world, DISK, 128)?;
    let reads = ask(&mut world, DISK, vec![Ask::Read(0..128); 4]);
    while reads.iter().any(|id| world.answer(*id).is_none()) {
        assert!(world.report(OWNER)?.is_some_and(|report| !report.flash_failing));
        world.run_for(ms(100))?;
    }
    assert!(world.answer(reads[1]).is_some_and(|(_, took)| took > secs(5)));
    Ok(())
}

#[test]
fn pauses_of_every_flash_twice_a_minute_each_cost_no_more_than_the_first() -> Verdict {
    let mut world = attached(|_| ())?;
    for _ in 0..6 {
        [OWNER, MIRROR]
            .map(Fault::FlashStalls)
            .into_iter()
            .for_each(|it| world.inject_for(it, secs(2)));
        world.run_for(ms(1900))?;
        assert!(world.report(OWNER)?.is_some_and(|report| report.flash_failing));
        world.run_for(secs(3))?;
        assert!(world.report(OWNER)?.is_some_and(|report| !report.flash_failing));
        world.run_for(secs(22))?;
    }
    Ok(())
}

#[test]
fn deep_reads_of_data_on_a_peer_put_only_a_window_on_its_link() -> Verdict {
    let mut world = attached(|layout| {
        layout.speeds.link_bytes_per_second = 12_500_000;
        layout.speeds.array_ops_per_second = 2;
    })?;
    megabytes(16).try_for_each(|sectors| world.write(OWNER, DISK, sectors))?;
    world.inject(Fault::FlashDies(OWNER));
    world.run_for(secs(3))?;
    let reads = ask(&mut world, DISK, megabytes(16).map(Ask::Read));
    let backlog = most(&mut world, &reads, |world| world.link_backlog(MIRROR))?;
    assert!((ms(50)..ms(200)).contains(&backlog), "{backlog:?}");
    Ok(())
}

#[test]
fn many_deep_writers_put_only_one_window_on_the_link() -> Verdict {
    let backlog = link_backlog_of_deep_writers(125_000_000)?;
    assert!((ms(50)..ms(100)).contains(&backlog), "{backlog:?}");
    Ok(())
}

#[test]
fn records_that_wait_behind_the_window_do_not_multiply_on_a_slower_link() -> Verdict {
    let backlog = link_backlog_of_deep_writers(40_000_000)?;
    // The window and the reserves take 290 ms. Sending every late record again made it 1,470.
    assert!((ms(150)..ms(400)).contains(&backlog), "{backlog:?}");
    Ok(())
}

fn link_backlog_of_deep_writers(link_bytes_per_second: u64) -> Verdict<Duration> {
    let mut world = attached(|layout| {
        layout.speeds.link_bytes_per_second = link_bytes_per_second;
        layout.disks.extend((3..43).map(|number| DiskLayout::new(number, 1 << 20)));
        layout.disks.iter_mut().for_each(|disk| disk.spec.volume.journal_bytes = 8 << 20);
    })?;
    (3..43).try_for_each(|disk| world.attach(OWNER, DiskId(disk)))?;
    world.run_for(secs(1))?;
    let small_writes = (0..64).map(|number| Ask::Write(number * 32..number * 32 + 32));
    let writes = (3..43).flat_map(|disk| ask(&mut world, DiskId(disk), small_writes.clone()));
    let writes: Vec<_> = writes.collect();
    most(&mut world, &writes, |world| world.link_backlog(OWNER))
}

/// Forty disks of 4 MiB on one host, each with a standby.
fn forty_disks(link_bytes_per_second: u64, change: fn(&mut Layout)) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.speeds.link_bytes_per_second = link_bytes_per_second;
    layout.disks = (1..=40).map(|number| DiskLayout::new(number, 4 << 20)).collect();
    for DiskLayout { spec, .. } in &mut layout.disks {
        spec.volume.journal_bytes = 8 << 20;
    }
    for host in &mut layout.hosts {
        host.geometry.segments = 4096;
        (host.tuning.hold, host.tuning.scrub_bytes_per_second) = (secs(3600), 0);
    }
    change(&mut layout);
    let mut world = World::new(layout, 1);
    (1..=40).try_for_each(|disk| world.attach(OWNER, DiskId(disk)))?;
    world.run_for(secs(1))?;
    Ok(world)
}

/// Asks for the start of a disk to be written, all at once.
fn ask_writes(world: &mut World, disk: DiskId, sectors: u64, write_sectors: u64) -> Vec<GuestId> {
    let starts = (0..sectors).step_by(write_sectors as usize);
    ask(world, disk, starts.map(|start| Ask::Write(start..start + write_sectors)))
}

/// How many times as long as its link needs for the data a flood of 40 disks takes, and how much of
/// it goes to the array journal. Each disk writes 2 MiB at once.
fn flood(link_bytes_per_second: u64, write_sectors: u64) -> Verdict<(f64, u64)> {
    let mut world = forty_disks(link_bytes_per_second, |_| {})?;
    let writes =
        (1..=40).flat_map(|disk| ask_writes(&mut world, DiskId(disk), 2 * MIB, write_sectors));
    let (writes, start): (Vec<_>, _) = (writes.collect(), world.now());
    most(&mut world, &writes, |_| ())?;
    let least_seconds = (80 << 20) as f64 / link_bytes_per_second as f64;
    let slowness = (world.now() - start).as_secs_f64() / least_seconds;
    Ok((slowness, world.report(OWNER)?.expect("the host runs").counters.journal_bytes))
}

#[test]
fn a_flooded_link_carries_little_twice_at_any_speed_down_to_100_megabits() -> Verdict {
    for speed in [125_000_000, 37_000_000, 12_000_000] {
        for write_sectors in [32, MIB / 2] {
            let (slowness, journaled) = flood(speed, write_sectors)?;
            assert!(slowness < 1.5 && journaled == 0, "{speed}: {slowness}, {journaled}");
        }
    }
    Ok(())
}

#[test]
fn a_disk_gets_its_share_of_a_flooded_link_although_its_writes_are_shorter() -> Verdict {
    for write_sectors in [64, 128] {
        let mut world = forty_disks(125_000_000, |_| {})?;
        (2..=40).for_each(|disk| drop(ask_writes(&mut world, DiskId(disk), 4 * MIB, MIB / 2)));
        world.run_for(ms(100))?;
        let (writes, start) = (ask_writes(&mut world, DISK, MIB, write_sectors), world.now());
        most(&mut world, &writes, |_| ())?;
        // A fortieth of the link carries them in 335 ms.
        let took = world.now() - start;
        assert!(took < ms(450), "{write_sectors}: {took:?}");
    }
    Ok(())
}

/// The longest queue on the owner's link, when the mirror of forty disks with large writes goes silent.
fn backlog_for_a_new_mirror(hold_back: fn(&mut Layout)) -> Verdict<Duration> {
    let mut world = forty_disks(125_000_000, hold_back)?;
    let writes = (1..=40).flat_map(|disk| ask_writes(&mut world, DiskId(disk), 2 * MIB, MIB));
    let writes: Vec<_> = writes.collect();
    world.run_for(ms(700))?;
    world.inject(Fault::Paused(MIRROR));
    most(&mut world, &writes, |world| world.link_backlog(OWNER))
}

#[test]
fn disks_that_are_held_back_do_not_all_send_their_drafts_to_a_new_mirror_at_once() -> Verdict {
    let backlog = backlog_for_a_new_mirror(|layout| {
        layout.disks.iter_mut().for_each(|disk| disk.spec.write_limit = Some(20));
    })?;
    assert!(backlog < ms(60), "{backlog:?}");
    // Here every disk has staged its whole window, which together would take the link over 300 ms.
    let backlog = backlog_for_a_new_mirror(|layout| {
        layout.speeds.flash = ms(50);
        layout.hosts[OWNER.0].tuning.large_write_window_bytes = 32 << 10;
    })?;
    assert!(backlog < ms(100), "{backlog:?}");
    Ok(())
}

#[test]
fn large_writes_that_a_full_cache_slows_cross_the_link_once() -> Verdict {
    let mut world = attached(|layout| {
        layout.speeds.array_ops_per_second = 8;
        layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 128);
    })?;
    let whole_records = Rc::new(Cell::new(0));
    let counted = whole_records.clone();
    world.tamper_with_messages(move |message| {
        let is_whole = format!("{message:?}").starts_with("Message(Append ");
        counted.update(|count| count + u32::from(is_whole));
        message
    });
    let start = world.now();
    megabytes(20).try_for_each(|sectors| world.write(OWNER, DISK, sectors))?;
    assert!(world.now() - start > secs(8), "it was slowed");
    assert!(whole_records.get() < 32, "{} of 640", whole_records.get());
    Ok(())
}

#[test]
fn deep_misses_at_a_slow_array_do_not_time_out_in_their_own_queue() -> Verdict {
    let mut world = attached(|it| it.speeds.array_ops_per_second = 20)?;
    let reads = ask(&mut world, DISK, megabytes(32).map(Ask::Read));
    most(&mut world, &reads, |_| ())?;
    assert_eq!(world.report(OWNER)?.map(|report| report.counters.array_timeouts), Some(0));
    Ok(())
}

/// The host has no memory for an index, so every write goes through, in turn with destage.
#[test]
fn deep_write_throughs_at_a_slow_array_do_not_time_out_in_their_own_queue() -> Verdict {
    let mut world = attached(|layout| {
        layout.speeds.array_ops_per_second = 2;
        layout.hosts[OWNER.0].tuning.index_budget_bytes = 1;
    })?;
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(ms(300))?;
    let writes = ask(&mut world, DISK, (1..400).map(|it| Ask::Write(it * 16..it * 16 + 8)));
    most(&mut world, &writes, |_| ())?;
    let counters = world.report(OWNER)?.expect("the owner runs").counters;
    assert_eq!((counters.write_throughs, counters.array_timeouts), (399, 0));
    Ok(())
}

#[test]
fn a_trim_of_many_extents_goes_in_steps_and_reaches_the_array_in_one_operation() -> Verdict {
    let mut world = attached(|_| ())?;
    (0..4096).try_for_each(|sector| world.write(OWNER, DISK, 2 * sector..2 * sector + 1))?;
    let one_record = latency(&mut world, DISK, Ask::Zero(16 * MIB - 8..16 * MIB))?;
    let trim = ask(&mut world, DISK, [Ask::Zero(0..16 * MIB)])[0];
    latency(&mut world, DISK, Ask::Write(17 * MIB..17 * MIB + 8))?;
    assert!(world.answer(trim).is_none(), "the write went between two steps");
    assert!(world.succeeds(trim, TIMEOUT)?);
    assert!(world.answer(trim).is_some_and(|(_, took)| took > 8 * one_record));

    let before = world.totals().array_write_ops;
    world.require(OWNER, Command::Drain(DISK))?;
    assert!(world.totals().array_write_ops - before < 8);
    world.read_back(OWNER, DISK)
}

#[test]
fn a_trim_of_many_extents_that_is_written_through_survives_its_owner() -> Verdict {
    let mut world = attached(|it| it.speeds.array_ops_per_second = 10)?;
    (0..1024).try_for_each(|sector| world.write(OWNER, DISK, 2 * sector..2 * sector + 1))?;
    world.inject(Fault::Isolated(MIRROR));
    world.run_for(secs(2))?;
    latency(&mut world, DISK, Ask::Zero(0..MIB))?;
    world.lift(Fault::Isolated(MIRROR));
    world.inject(Fault::Destroyed(OWNER));
    world.attach(MIRROR, DISK)?;
    world.read(MIRROR, DISK, 0..MIB)
}

/// The owner has no flash, so it fetches each fragment from a peer, and a lost message breaks a link.
#[test]
fn fragmented_reads_that_a_destination_forwards_over_lossy_links_all_finish() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks = vec![DiskLayout::new(1, 32 << 20)];
    layout.speeds.network = us(300);
    for host in &mut layout.hosts {
        (host.geometry.segments, host.tuning.hold) = (1024, secs(3600));
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    fragment(&mut world, DISK, 256)?;
    world.inject(Fault::FlashDies(OWNER));
    world.write(OWNER, DISK, MIB..MIB + 8)?;
    world.require(MIRROR, Command::PrepareMigration(DISK))?;
    world.run_for(secs(5))?;

    world.set_weather(Weather { lost_message: 13, ..Weather::default() });
    let guest = world.connect(MIRROR, DISK).expect("the migration is prepared");
    for _ in 0..8 {
        let read = world.ask(guest, Ask::Read(0..256));
        assert!(world.succeeds(read, secs(3))?);
    }
    Ok(())
}

#[test]
fn write_throughs_that_together_outlast_the_arrays_deadline_are_answered() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    layout.speeds.array_ops_per_second = 40;
    layout.hosts.iter_mut().for_each(|host| host.tuning.array_deadline = ms(300));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    // This write's stamp is owed at every login, and is still on its way when the deadline passes.
    world.write(OWNER, DISK, 8..16)?;
    // After an outage, the pause before each login is longer than the deadline.
    world.inject_for(Fault::ArrayDown, secs(60));
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let writes = (0..20).map(|at| world.ask(guest, Ask::Write(at * 64..at * 64 + 8)));
    for write in Vec::from_iter(writes) {
        assert!(world.succeeds(write, TIMEOUT)?);
    }
    Ok(())
}
