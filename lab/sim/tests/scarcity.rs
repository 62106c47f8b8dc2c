//! When something is slow or out of reach, the rest still gets its turn.

use std::collections::VecDeque;

use tandem_log::{Geometry, SECTOR_BYTES};
use tandem_protocol::{Command, DiskState, FORMATS, Tuning};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const OWNER: Node = Node(0);

#[test]
fn repair_finishes_at_a_rate_of_less_than_a_chunk_a_round() -> Verdict {
    let mut layout = Layout::plain(4);
    layout.disks = (1..=8).map(|number| DiskLayout::new(number, 1 << 20)).collect();
    layout.hosts.iter_mut().for_each(|host| host.tuning.repair_bytes_per_second = 100_000);
    let mut world = World::new(layout, 1);
    let disks = world.disks();
    disks.iter().try_for_each(|disk| world.attach(OWNER, *disk))?;
    world.inject(Fault::ArrayStalls(OWNER));
    disks.iter().try_for_each(|disk| world.write(OWNER, *disk, 0..512))?;
    world.set_evacuating(OWNER, true);
    world.run_for(secs(1))?;

    let protected = |world: &mut World| {
        let report = world.report(OWNER)?.unwrap();
        Ok(report.disks.iter().all(|it| it.figures.as_ref().unwrap().underprotected_bytes == 0))
    };
    assert!(!protected(&mut world)?);
    assert!(world.run_until(TIMEOUT, protected)?);
    Ok(())
}

#[test]
fn a_volume_that_is_offline_does_not_hold_up_the_others() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks = (1..=2).map(|number| DiskLayout::new(number, 1 << 20)).collect();
    let mut world = World::new(layout, 1);
    let (offline, healthy) = (world.disks()[0], world.disks()[1]);
    world.attach(OWNER, offline)?;
    world.attach(OWNER, healthy)?;
    world.inject(Fault::VolumeOffline(offline));
    world.write(OWNER, offline, 0..2048)?;
    world.run_for(secs(10))?;
    world.write(OWNER, healthy, 0..8)?;
    world.require(OWNER, Command::Drain(healthy))?;
    world.lift(Fault::VolumeOffline(offline));
    world.require(OWNER, Command::Drain(offline))
}

#[test]
fn a_host_that_only_the_registry_misses_keeps_its_disks() -> Verdict {
    let mut layout = Layout::plain(4);
    // The next in the ring of names shares the owner's fault domain, so they are not partners.
    layout.hosts[1].domain = layout.hosts[OWNER.0].domain;
    let mut world = World::new(layout, 1);
    let disk = world.disks()[0];
    world.attach(OWNER, disk)?;
    world.write(OWNER, disk, 0..8)?;
    let epoch = world.entry(disk).epoch;
    world.inject(Fault::RegistryCut(OWNER));
    world.run_for(secs(60))?;
    assert_eq!(world.entry(disk).epoch, epoch);
    world.write(OWNER, disk, 0..8)
}

#[test]
fn a_deep_queue_of_reads_gets_through_a_slow_link() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.speeds.link_bytes_per_second = 2_500_000;
    let mut world = World::new(layout, 1);
    let (disk, destination) = (world.disks()[0], Node(1));
    world.attach(OWNER, disk)?;
    world.write(OWNER, disk, 0..512)?;
    world.require(destination, Command::PrepareMigration(disk))?;
    let connection = world.connect(destination, disk).unwrap();
    let reads: Vec<_> = (0..256).map(|_| world.ask(connection, Ask::Read(0..512))).collect();
    for read in reads {
        assert!(world.succeeds(read, TIMEOUT)?);
    }
    Ok(())
}

#[test]
fn writes_that_queue_for_a_slow_link_are_not_sent_over_and_over() -> Verdict {
    const LINK_BYTES_PER_SECOND: u64 = 2_000_000;
    let mut layout = Layout::plain(3);
    layout.speeds.link_bytes_per_second = LINK_BYTES_PER_SECOND;
    layout.disks[0].spec.volume.journal_bytes = DiskLayout::FULL_JOURNAL_BYTES;
    let mut world = World::new(layout, 1);
    let disk = world.disks()[0];
    world.attach(OWNER, disk)?;
    let connection = world.connect(OWNER, disk).unwrap();

    let (mut in_flight, start) = (VecDeque::new(), world.now());
    let mut written_bytes = 0;
    while world.now() - start < secs(10) {
        let first = (written_bytes / 4096 + in_flight.len() as u64) % 256 * 8;
        in_flight.push_back(world.ask(connection, Ask::Write(first..first + 8)));
        if in_flight.len() == 128 {
            assert!(world.succeeds(in_flight.pop_front().unwrap(), TIMEOUT)?);
            written_bytes += 4096;
        }
    }
    assert!(written_bytes / 10 > LINK_BYTES_PER_SECOND * 6 / 10, "{written_bytes} in 10 s");
    assert_eq!(world.report(OWNER)?.unwrap().counters.write_throughs, 0);
    Ok(())
}

#[test]
fn disks_that_only_read_give_up_their_clean_index_when_memory_is_short() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks = (1..=2).map(|number| DiskLayout::new(number, 8 << 20)).collect();
    let mut world = World::new(layout.clone(), 1);
    let (reader, writer) = (world.disks()[0], world.disks()[1]);
    world.attach(OWNER, reader)?;
    world.attach(OWNER, writer)?;
    world.run_for(secs(1))?;
    let index_bytes = |world: &mut World| Ok(world.report(OWNER)?.unwrap().index_bytes);
    let empty = index_bytes(&mut world)?;
    world.read_back(OWNER, reader)?;
    world.run_for(secs(1))?;
    let cached = index_bytes(&mut world)?;
    assert!(cached > 2 * empty);

    world.retune(OWNER, Tuning { index_budget_bytes: cached, ..layout.hosts[OWNER.0].tuning });
    world.run_for(secs(10))?;
    assert_eq!(world.state(writer)?, Some(DiskState::WriteBack));
    world.read_back(OWNER, reader)
}

/// Each overwrite needs a record in the journal, whose room comes back only at the end of the log.
#[test]
fn without_a_mirror_overwrites_go_on_while_a_long_log_is_destaged() -> Verdict {
    const BLOCKS: u64 = LONG_LOG_BLOCKS;
    let mut world = full_packed_journal()?;
    let (disk, sectors) = (world.disks()[0], |block| block * 256..block * 256 + 8);
    world.inject(Fault::Destroyed(Node(1)));

    let (guest, mut in_flight) = (world.connect(OWNER, disk).unwrap(), VecDeque::new());
    for block in (BLOCKS - 1000..BLOCKS).rev() {
        in_flight.push_back(world.ask(guest, Ask::Write(sectors(block))));
        if in_flight.len() == 16 {
            assert!(world.succeeds(in_flight.pop_front().unwrap(), secs(10))?, "block {block}");
        }
    }
    assert!(world.report(OWNER)?.unwrap().counters.journal_bytes > DiskLayout::JOURNAL_BYTES / 8);
    world.read_back(OWNER, disk)
}

/// On such flash a record takes 4 KiB, so without packing the journal would have room for 60 of them.
#[test]
fn a_deep_queue_of_such_overwrites_waits_little_longer_than_the_array_needs() -> Verdict {
    const BLOCKS: u64 = 3000;
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(1, BLOCKS << 17)];
    layout.speeds.array_ops_per_second = 100;
    for host in &mut layout.hosts {
        (host.geometry, host.tuning.hold) = (Geometry::new(4096, 128 << 10, 1024), secs(3600));
    }
    let mut world = World::new(layout, 1);
    let (disk, sectors) = (world.disks()[0], |block| block * 256..block * 256 + 8);
    world.attach(OWNER, disk)?;
    (0..BLOCKS).try_for_each(|block| world.write(OWNER, disk, sectors(block)))?;
    world.inject(Fault::Isolated(OWNER));
    world.run_for(secs(2))?;

    let (guest, mut in_flight) = (world.connect(OWNER, disk).unwrap(), VecDeque::new());
    for block in (BLOCKS - 600..BLOCKS).rev() {
        in_flight.push_back(world.ask(guest, Ask::Write(sectors(block))));
        if in_flight.len() == 32 {
            let write = in_flight.pop_front().unwrap();
            assert!(world.succeeds(write, TIMEOUT)?);
            let (_, took) = world.answer(write).unwrap();
            assert!(took < secs(3), "block {block} took {took:?}");
        }
    }
    // The mirror has the old data, and only the journal says that it is old.
    world.inject(Fault::Destroyed(OWNER));
    world.require(Node(1), Command::Attach { disk, force: true, accept_loss: false })?;
    (BLOCKS - 600..BLOCKS).try_for_each(|block| world.read(Node(1), disk, sectors(block)))
}

/// Destage takes half a minute for so many, and the journal's room comes back only after that.
const LONG_LOG_BLOCKS: u64 = 3000;

/// The owner is cut off from its mirror, and has overwritten the log's last blocks but one, each with a
/// packed frame of its own, until one of them had to wait for room in the journal.
fn full_packed_journal() -> Verdict<World> {
    full_packed_journal_after(OWNER)
}

/// The same, with a log that `writer` has left. If that is not the owner, it has died.
fn full_packed_journal_after(writer: Node) -> Verdict<World> {
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(1, LONG_LOG_BLOCKS << 17)];
    layout.speeds.array_ops_per_second = 100;
    for host in &mut layout.hosts {
        (host.geometry.segments, host.tuning.hold) = (512, secs(3600));
    }
    let mut world = World::new(layout, 1);
    let (disk, sectors) = (world.disks()[0], |block| block * 256..block * 256 + 8);
    world.attach(writer, disk)?;
    (0..LONG_LOG_BLOCKS).try_for_each(|block| world.write(writer, disk, sectors(block)))?;
    if writer != OWNER {
        world.inject(Fault::Destroyed(writer));
        world.attach(OWNER, disk)?;
        world.read(OWNER, disk, sectors(0))?;
    }
    world.inject(Fault::Isolated(OWNER));
    // This keeps destage from beginning until the journal is full.
    world.inject(Fault::FlashFails(OWNER));
    world.run_for(secs(2))?;

    let guest = world.connect(OWNER, disk).expect("it is attached");
    let (mut frames, tail_bytes) =
        (0, world.report(OWNER)?.expect("it runs").counters.journal_bytes);
    while let write = world.ask(guest, Ask::Write(sectors(LONG_LOG_BLOCKS - 2 - frames)))
        && world.succeeds(write, secs(2))?
    {
        frames += 1;
    }
    let journal_bytes = world.report(OWNER)?.expect("it runs").counters.journal_bytes;
    assert_eq!(
        (journal_bytes, world.entry(disk).journal_head),
        (tail_bytes + frames * SECTOR_BYTES, 0)
    );
    assert!(journal_bytes > DiskLayout::JOURNAL_BYTES / 8);
    world.lift(Fault::FlashFails(OWNER));
    Ok(world)
}

#[test]
fn overwrites_go_on_when_a_packed_journal_is_full() -> Verdict {
    overwrites_go_on(full_packed_journal()?)
}

#[test]
fn so_they_do_after_a_failover_has_skipped_far_ahead_in_the_log() -> Verdict {
    overwrites_go_on(full_packed_journal_after(Node(1))?)
}

fn overwrites_go_on(mut world: World) -> Verdict {
    let disk = world.disks()[0];
    let guest = world.connect(OWNER, disk).expect("it is attached");
    for block in (LONG_LOG_BLOCKS - 1000..LONG_LOG_BLOCKS).rev() {
        let write = world.ask(guest, Ask::Write(block * 256..block * 256 + 8));
        assert!(world.succeeds(write, secs(10))?, "block {block}");
    }
    world.read_back(OWNER, disk)
}

/// The mirror has the old data, and only the journal says that it is old.
#[test]
fn a_lone_mirror_takes_over_a_full_packed_journal() -> Verdict {
    let (mut world, mirror) = (full_packed_journal()?, Node(1));
    let disk = world.disks()[0];
    world.inject(Fault::Destroyed(OWNER));
    world.attach(mirror, disk)?;
    world.write(mirror, disk, (LONG_LOG_BLOCKS - 1) * 256..LONG_LOG_BLOCKS * 256)?;
    world.read_back(mirror, disk)
}

/// The write can be logged only once destage has got past the dirty block just before it.
#[test]
fn a_write_to_a_bad_sector_does_not_keep_destage_from_emptying_a_full_journal() -> Verdict {
    write_to_a_bad_sector_with_a_full_journal(|_| Vec::new())
}

/// They cover the dirty block, and wait for the failing write.
#[test]
fn nor_do_requests_that_wait_for_that_write() -> Verdict {
    write_to_a_bad_sector_with_a_full_journal(|bad| vec![Ask::Write(bad - 8..bad + 8)])?;
    write_to_a_bad_sector_with_a_full_journal(|bad| {
        vec![Ask::Read(bad - 8..bad + 8), Ask::Write(bad - 8..bad)]
    })
}

fn write_to_a_bad_sector_with_a_full_journal(followers: fn(u64) -> Vec<Ask>) -> Verdict {
    let mut world = full_packed_journal()?;
    let (disk, sectors) = (world.disks()[0], |block| block * 256..block * 256 + 8);
    let full_bytes = world.report(OWNER)?.expect("it runs").counters.journal_bytes;
    world.inject(Fault::Destroyed(Node(1)));
    let (guest, bad) =
        (world.connect(OWNER, disk).expect("it is attached"), sectors(LONG_LOG_BLOCKS - 1).end);
    world.spoil_sector(disk, bad, Fault::UnwritableSectors(disk));
    (2000..2500).for_each(|block| _ = world.ask(guest, Ask::Write(sectors(block))));
    world.run_for(secs(8))?;
    let counters = world.report(OWNER)?.expect("it runs").counters;
    assert!(counters.journal_bytes >= full_bytes, "the journal has room again");
    write_to_the_bad_sector(world, bad, followers)?;

    let mut world = full_packed_journal()?;
    world.spoil_sector(disk, bad, Fault::UnwritableSectors(disk));
    write_to_the_bad_sector(world, bad, followers)
}

fn write_to_the_bad_sector(mut world: World, bad: u64, followers: fn(u64) -> Vec<Ask>) -> Verdict {
    let disk = world.disks()[0];
    let guest = world.connect(OWNER, disk).expect("it is attached");
    let mut requests = vec![world.ask(guest, Ask::Write(bad..bad + 8))];
    for ask in followers(bad) {
        world.run_for(ms(100))?;
        requests.push(world.ask(guest, ask));
    }
    for request in requests {
        assert!(world.succeeds(request, secs(300))?);
    }
    world.read_back(OWNER, disk)
}

/// Without that room they would hold the watermark back, and nothing would empty the journal.
#[test]
fn a_deep_queue_leaves_the_journal_room_for_unwritable_blocks() -> Verdict {
    (FORMATS.oldest..=FORMATS.newest).try_for_each(deep_queue_beside_unwritable_blocks)
}

fn deep_queue_beside_unwritable_blocks(format: u16) -> Verdict {
    const BLOCKS: u64 = 1500;
    let mut layout = Layout { format, ..Layout::plain(2) };
    layout.disks = vec![DiskLayout::new(1, BLOCKS << 17)];
    layout.speeds.array_ops_per_second = 100;
    for host in &mut layout.hosts {
        (host.geometry.segments, host.tuning.hold) = (512, secs(3600));
    }
    let mut world = World::new(layout, 1);
    let (owner, disk) = (Node(0), world.disks()[0]);
    let (sectors, bad) = (|block, len| block * 256..block * 256 + len, (0..BLOCKS).step_by(131));
    world.attach(owner, disk)?;
    (0..BLOCKS).try_for_each(|block| world.write(owner, disk, sectors(block, 8)))?;
    for block in bad.clone() {
        world.spoil_sector(disk, block * 256 + block % 2 * 16, Fault::UnwritableSectors(disk));
    }
    world.inject(Fault::Destroyed(Node(1)));
    world.run_for(secs(2))?;

    let guest = world.connect(owner, disk).expect("it is attached");
    (900..BLOCKS).rev().for_each(|block| _ = world.ask(guest, Ask::Write(sectors(block, 8))));
    world.run_for(secs(2))?;
    let writes = Vec::from_iter(bad.map(|block| world.ask(guest, Ask::Write(sectors(block, 24)))));
    let are_answered = |world: &mut World| Ok(writes.iter().all(|it| world.answer(*it).is_some()));
    assert!(world.run_until(secs(400), are_answered)?);
    world.read_back(owner, disk)
}
