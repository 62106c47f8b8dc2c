//! A link that is too slow for the usual time limits still carries what is wanted, and little else.

use std::cell::Cell;
use std::io::Write;
use std::rc::Rc;
use std::time::Duration;

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::GuestId;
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
    let layout = layout(2 + heirs as u16, heirs as u64, 1 << 30);
    let mut world = World::new(layout, 1);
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
    // So the heirs start half a second apart.
    seats.iter().for_each(|(_, disk)| world.give_timed_lease(*disk));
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

/// 40 disks write 4 MiB each, all at once. Returns how many drafts and whole records were sent.
fn sent_in_a_flood(hosts: u16, write_sectors: u64) -> Verdict<[u64; 2]> {
    let mut world = World::new(layout(hosts, 40, 5_000_000), 1);
    let (sent, mut writes) = (Rc::new([0, 0].map(Cell::new)), Vec::new());
    let counted = sent.clone();
    world.tamper_with_messages(move |message| {
        let mut start = [0; 16];
        let _ = write!(&mut start[..], "{message:?}");
        for (count, name) in counted.iter().zip(["Message(Stage ", "Message(Append "]) {
            count.update(|count| count + u64::from(start.starts_with(name.as_bytes())));
        }
        message
    });
    (1..=40).try_for_each(|disk| world.attach(OWNER, DiskId(disk)))?;
    world.run_for(secs(1))?;
    for disk in 1..=40 {
        let guest = world.connect(OWNER, DiskId(disk)).expect("the disk is attached");
        let starts = (0..4 * MIB).step_by(write_sectors as usize);
        writes.extend(starts.map(|at| world.ask(guest, Ask::Write(at..at + write_sectors))));
    }
    time_to_answer(&mut world, &writes)?;
    Ok(sent.each_ref().map(Cell::get))
}

fn time_to_answer(world: &mut World, writes: &[GuestId]) -> Verdict<Duration> {
    let start = world.now();
    while !writes.iter().all(|write| world.answer(*write).is_some_and(|(it, _)| it.is_ok())) {
        assert!(world.now() - start < secs(600));
        world.run_for(secs(1))?;
    }
    Ok(world.now() - start)
}

#[test]
fn drafts_that_queue_for_over_a_second_are_still_used() -> Verdict {
    // They are 1,280 drafts or 5,120 records.
    let [drafts, records] = sent_in_a_flood(2, MIB)?;
    assert!(drafts > 1000 && records < 500, "{drafts}, {records}");
    Ok(())
}

#[test]
fn disks_do_not_keep_changing_mirrors_when_it_is_their_own_link_that_is_slow() -> Verdict {
    // They are 10,240 records. With a change of mirror every 1.6 s, 15,000 were sent.
    let [_, records] = sent_in_a_flood(4, 32)?;
    assert!(records < 13_000, "{records}");
    Ok(())
}

#[test]
fn a_holder_that_was_slow_and_then_fails_holds_up_a_read_no_longer_than_any_other() -> Verdict {
    let (disk, heir) = (DiskId(1), Node(3));
    let faults: [fn(Node) -> Fault; 5] = [
        Fault::Destroyed,
        Fault::Paused,
        Fault::FlashHangs,
        |holder| Fault::Cut(holder, Node(3)),
        |holder| Fault::Cut(Node(3), holder),
    ];
    for fault in faults.map(|fault| fault(MIRROR)) {
        let mut layout = layout(4, 1, 1 << 30);
        layout.disks[0].spec.copies = 3;
        let mut world = World::new(layout, 1);
        world.inject(Fault::Down(heir));
        world.run_for(secs(1))?;
        world.attach(OWNER, disk)?;
        (0..4).try_for_each(|at| world.write(OWNER, disk, at * MIB..(at + 1) * MIB))?;
        world.lift(Fault::Down(heir));
        world.run_for(secs(5))?;
        world.speeds_mut().link_bytes_per_second = 100_000;
        world.speeds_mut().array_ops_per_second = 8;
        world.inject(Fault::Destroyed(OWNER));
        world.attach(heir, disk)?;
        let guest = world.connect(heir, disk).expect("the disk is attached");
        let slow = world.ask(guest, Ask::Read(2 * MIB..3 * MIB));
        assert!(time_to_answer(&mut world, &[slow])? > secs(5));

        world.speeds_mut().link_bytes_per_second = 1 << 30;
        world.inject(fault);
        let read = world.ask(guest, Ask::Read(4 * MIB - 8..4 * MIB));
        let took = time_to_answer(&mut world, &[read])?;
        assert!(took <= secs(2), "{fault:?}: {took:?}");
    }
    Ok(())
}

/// At an equal share of the link, its writes would take over three minutes.
#[test]
fn a_deep_queue_of_writes_gets_more_of_a_flooded_link_and_its_neighbours_go_on() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.speeds.link_bytes_per_second = 1_000_000;
    layout.disks = (1..=8).map(|number| DiskLayout::new(number, 25 << 20)).collect();
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 4096);
    let mut world = World::new(layout, 1);
    (1..=8).try_for_each(|disk| world.attach(OWNER, DiskId(disk)))?;
    let guests = (1..=8).map(|disk| world.connect(OWNER, DiskId(disk)).unwrap());
    let mut guests: Vec<_> = guests.map(|guest| (guest, None)).collect();
    let ((deep, _), start) = (guests.remove(0), world.now());
    let writes = (0..25).map(|at| world.ask(deep, Ask::Write(at * MIB..(at + 1) * MIB)));
    let last = writes.collect::<Vec<_>>()[24];
    while world.answer(last).is_none_or(|(it, _)| it.is_err()) {
        assert!(world.now() - start < secs(150));
        for (guest, write) in &mut guests {
            if write.is_none_or(|(it, _)| world.answer(it).is_some()) {
                *write = Some((world.ask(*guest, Ask::Write(0..MIB)), world.now()));
            }
            assert!(write.is_some_and(|(_, asked)| world.now() - asked < secs(20)));
        }
        world.run_for(ms(100))?;
    }
    Ok(())
}
