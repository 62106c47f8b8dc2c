//! A link that is too slow for the usual time limits still carries what is wanted, and little else.

use std::time::Duration;

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, Verdict, World, ms, secs};

const MIB: u64 = (1 << 20) / SECTOR_BYTES;
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);

/// Disks of 4 MiB, which are destaged too slowly to matter.
fn layout(hosts: u16, disks: u64, link_bytes_per_second: u64) -> Layout {
    let mut layout = Layout::plain(hosts);
    layout.speeds.link_bytes_per_second = link_bytes_per_second;
    layout.disks = (1..=disks).map(|number| DiskLayout::new(number, 4 << 20)).collect();
    for host in &mut layout.hosts {
        host.geometry.segments = 4096;
        (host.tuning.hold, host.tuning.scrub_bytes_per_second) = (secs(3600), 0);
    }
    layout
}

/// Each heir has taken a disk of a dead host, all of whose data is behind the mirror's slow link.
fn failed_over(heirs: usize, link_bytes_per_second: u64) -> Verdict<(World, Vec<(Node, DiskId)>)> {
    let mut world = World::new(layout(2 + heirs as u16, heirs as u64, 1 << 30), 1);
    let seats: Vec<_> = (0..heirs).map(|at| (Node(2 + at), DiskId(1 + at as u64))).collect();
    seats.iter().for_each(|(heir, _)| world.inject(Fault::Down(*heir)));
    world.run_for(secs(1))?;
    for (_, disk) in &seats {
        world.attach(OWNER, *disk)?;
        (0..4).try_for_each(|at| world.write(OWNER, *disk, at * MIB..(at + 1) * MIB))?;
    }
    seats.iter().for_each(|(heir, _)| world.lift(Fault::Down(*heir)));
    world.run_for(secs(5))?;
    world.speeds_mut().link_bytes_per_second = link_bytes_per_second;
    world.speeds_mut().array_ops_per_second = 8;
    world.inject(Fault::Destroyed(OWNER));
    seats.iter().try_for_each(|(heir, disk)| world.attach(*heir, *disk))?;
    Ok((world, seats))
}

#[test]
fn repair_ends_although_every_chunk_takes_longer_than_its_usual_limit() -> Verdict {
    let (mut world, seats) = failed_over(6, 500_000)?;
    let start = world.now();
    for (_, disk) in seats {
        while world.disk_report(disk)?.and_then(|it| it.figures).unwrap().underprotected_bytes > 0 {
            // The link carries it all in 50 s.
            assert!(world.now() - start < secs(75), "{disk} is still underprotected");
            world.run_for(ms(100))?;
        }
    }
    Ok(())
}

#[test]
fn reads_end_although_the_askers_windows_are_more_than_the_link_carries_in_time() -> Verdict {
    let (mut world, seats) = failed_over(6, 1_250_000)?;
    let (start, mut reads, mut backlog) = (world.now(), Vec::new(), Duration::ZERO);
    for (heir, disk) in seats {
        let guest = world.connect(heir, disk).expect("the disk is attached");
        reads.extend((0..4).map(|at| world.ask(guest, Ask::Read(at * MIB..(at + 1) * MIB))));
    }
    while !reads.iter().all(|read| world.answer(*read).is_some_and(|(it, _)| it.is_ok())) {
        // The link carries them in 20 s, and repair takes as long.
        assert!(world.now() - start < secs(50), "the link is {backlog:?} behind");
        world.run_for(ms(100))?;
        backlog = backlog.max(world.link_backlog(MIRROR));
    }
    // Two windows of each heir take 10 s.
    assert!(backlog < secs(12), "{backlog:?}");
    Ok(())
}

#[test]
fn drafts_that_are_late_keep_their_room_for_as_long_as_they_may_be_queued() -> Verdict {
    let mut world = World::new(layout(2, 40, 2_000_000), 1);
    (1..=40).try_for_each(|disk| world.attach(OWNER, DiskId(disk)))?;
    world.run_for(secs(1))?;
    for disk in 1..=40 {
        let guest = world.connect(OWNER, DiskId(disk)).expect("the disk is attached");
        (0..4).for_each(|at| _ = world.ask(guest, Ask::Write(at * MIB..(at + 1) * MIB)));
    }
    let mut backlog = Duration::ZERO;
    for _ in 0..60 {
        world.run_for(secs(1))?;
        backlog = backlog.max(world.link_backlog(OWNER));
    }
    // It grows until the first confirmations have come. Under a fixed limit it passed a minute.
    assert!(backlog < secs(25), "{backlog:?}");
    Ok(())
}

/// The simulated array is not behind the link, so the story gives it the link's delay by hand.
#[test]
fn cold_reads_do_not_take_the_queue_of_a_flooded_link_for_one_at_the_array() -> Verdict {
    let (mut layout, cold) = (layout(2, 41, 37_000_000), DiskId(41));
    layout.disks[40].spec.size_bytes = 32 << 20;
    let mut world = World::new(layout, 1);
    (1..=41).try_for_each(|disk| world.attach(OWNER, DiskId(disk)))?;
    world.run_for(secs(1))?;
    (0..16).try_for_each(|at| world.read(OWNER, cold, at * MIB..(at + 1) * MIB))?;

    for disk in 1..=40 {
        let guest = world.connect(OWNER, DiskId(disk)).expect("the disk is attached");
        (0..4).for_each(|at| _ = world.ask(guest, Ask::Write(at * MIB..(at + 1) * MIB)));
    }
    world.speeds_mut().array = ms(36);
    let guest = world.connect(OWNER, cold).expect("the disk is attached");
    let reads = (16..32).map(|at| world.ask(guest, Ask::Read(at * MIB..(at + 1) * MIB)));
    let reads: Vec<_> = reads.collect();
    // One at a time, their 128 slices take over 4 s.
    world.run_for(secs(2))?;
    assert!(reads.iter().all(|read| world.answer(*read).is_some_and(|(it, _)| it.is_ok())));
    Ok(())
}
