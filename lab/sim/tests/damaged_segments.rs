//! A host that starts on flash with damage at the places that say what a segment holds.

use tandem_log::record::{Header, Kind, Record, RecordMeta};
use tandem_log::{DiskId, Epoch, Sector, Seq};
use tandem_protocol::{Command, DiskState};
use tandem_sim::{Defect, DiskLayout, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OTHER_DISK: DiskId = DiskId(2);
const HOSTS: [Node; 2] = [OWNER, MIRROR];
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);
const SEGMENT_BYTES: u64 = 128 << 10;
const RECORD_BYTES: u64 = 9 * 512;

/// Two hosts and two disks. Each disk has this many writes of 4 KiB that the array lacks.
fn dirty_world(writes: u64) -> Verdict<World> {
    let mut layout = Layout::plain(2);
    layout.disks.push(DiskLayout::new(OTHER_DISK.0, 1 << 20));
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.scrub_bytes_per_second) = (secs(3600), 0);
    }
    let mut world = World::new(layout, 1);
    for disk in world.disks() {
        world.attach(OWNER, disk)?;
        world.run_for(secs(1))?;
        (0..writes).try_for_each(|block| world.write(OWNER, disk, block * 8..block * 8 + 8))?;
    }
    world.run_for(ms(10))?;
    Ok(world)
}

fn cut_power(world: &mut World) -> Verdict {
    HOSTS.into_iter().for_each(|host| world.inject_for(Fault::Down(host), ms(1)));
    world.run_for(secs(5))
}

fn lose_sector(world: &mut World, host: Node, offset: u64) {
    world.spoil_flash(host, offset..offset + 1, Defect::Lost);
}

/// Restarts the mirror with its first record damaged. It must need only that one repaired.
fn only_the_first_record_is_lost(damage: impl FnOnce(&mut World, u64)) -> Verdict {
    let mut world = dirty_world(10)?;
    let first = world.record_offsets(MIRROR, DISK)[0];
    world.inject(Fault::Down(MIRROR));
    damage(&mut world, first);
    world.lift(Fault::Down(MIRROR));
    world.run_for(secs(5))?;
    let repaired = world.report(OWNER)?.map(|report| report.counters.repaired_bytes);
    assert_eq!(repaired, Some(RECORD_BYTES));
    world.disks().into_iter().try_for_each(|disk| world.require(OWNER, Command::Drain(disk)))?;
    world.check_drain()
}

#[test]
fn a_guests_imitation_of_a_record_does_not_hide_the_segment_that_it_lies_in() -> Verdict {
    // The simulator knows no made-up disks, so this guest has even guessed another one's id.
    let meta = RecordMeta::new(Seq(1 << 30), Kind::Zero, Sector(0)..Sector(1), 512);
    let header = Header { disk: OTHER_DISK, epoch: Epoch(1), committed: Seq(0), meta };
    let imitation = Record::new(header, &[]);
    only_the_first_record_is_lost(|world, first| {
        world.alter_flash(MIRROR, first + 512, |data| data.copy_from_slice(&imitation.bytes()));
        world.alter_flash(MIRROR, first, |header| header[0] ^= 1);
    })
}

#[test]
fn a_first_header_that_rots_into_zeros_or_into_a_fills_does_not_hide_its_segment() -> Verdict {
    let into_a_fill: fn(&mut [u8]) = |header| header[29] |= 0x80;
    [into_a_fill, |header| header.fill(0)].into_iter().try_for_each(|rot| {
        only_the_first_record_is_lost(|world, first| world.alter_flash(MIRROR, first, rot))
    })
}

#[test]
fn bad_sectors_that_hide_no_record_on_both_hosts_stop_no_disk() -> Verdict {
    for place in ["unused", "closed head", "closed tail", "open tail", "open and unwritten"] {
        let mut world = dirty_world(30)?;
        for host in HOSTS {
            let records = world.record_offsets(host, DISK);
            let (closed, open) = (records[0], records[29] / SEGMENT_BYTES * SEGMENT_BYTES);
            let offset = match place {
                "unused" => 100 * SEGMENT_BYTES,
                // The two hosts lose different records.
                "closed head" => closed + host.0 as u64 * RECORD_BYTES,
                "closed tail" => closed + SEGMENT_BYTES - 512,
                "open tail" => open + SEGMENT_BYTES - 512,
                _ => open + SEGMENT_BYTES / 2,
            };
            lose_sector(&mut world, host, offset);
        }
        cut_power(&mut world)?;
        assert_eq!(world.state(DISK)?, Some(DiskState::WriteBack), "{place}");
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

#[test]
fn bad_sectors_under_both_copies_of_the_last_write_stop_that_disk_and_no_other() -> Verdict {
    for writes in [1, 3] {
        let mut world = dirty_world(writes)?;
        world.allow_loss();
        for host in HOSTS {
            let last = world.record_offsets(host, DISK).pop().expect("both hosts have the writes");
            lose_sector(&mut world, host, last);
        }
        cut_power(&mut world)?;
        assert_eq!(world.state(DISK)?, Some(DiskState::Lost));
        assert_eq!(world.state(OTHER_DISK)?, Some(DiskState::WriteBack));
    }
    Ok(())
}

#[test]
fn a_segment_with_both_ends_unreadable_may_have_held_any_disks_last_write() -> Verdict {
    let mut world = dirty_world(3)?;
    world.allow_loss();
    for host in HOSTS {
        let first = world.record_offsets(host, DISK)[0];
        lose_sector(&mut world, host, first);
        lose_sector(&mut world, host, first + SEGMENT_BYTES - 512);
    }
    cut_power(&mut world)?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Lost));
    Ok(())
}

/// So it would be if the drive had dropped both writes of that sector since the segment's last use.
#[test]
fn a_segment_that_ends_in_a_summary_of_other_records_is_read_through() -> Verdict {
    let mut world = dirty_world(80)?;
    world.run_for(secs(1))?;
    let records = world.record_offsets(MIRROR, DISK);
    let [first, second] = [0, SEGMENT_BYTES / RECORD_BYTES]
        .map(|record| records[record as usize] + SEGMENT_BYTES - 512);
    let mut summary = Vec::new();
    world.alter_flash(MIRROR, first, |sector| summary = sector.to_vec());
    world.alter_flash(MIRROR, second, |sector| sector.copy_from_slice(&summary));
    world.inject(Fault::Down(OWNER));
    world.attach(MIRROR, DISK)?;
    world.read_back(MIRROR, DISK)
}

#[test]
fn a_segment_whose_summary_never_replaced_its_label_is_read_through() -> Verdict {
    let mut world = dirty_world(1)?;
    let end = world.record_offsets(MIRROR, DISK)[0] + SEGMENT_BYTES - 512;
    let mut label = Vec::new();
    world.alter_flash(MIRROR, end, |sector| label = sector.to_vec());
    (1..80).try_for_each(|block| world.write(OWNER, DISK, block * 8..block * 8 + 8))?;
    world.run_for(secs(1))?;
    world.alter_flash(MIRROR, end, |sector| {
        assert_ne!(sector, label, "the segment has been closed");
        sector.copy_from_slice(&label);
    });
    world.inject(Fault::Down(OWNER));
    world.attach(MIRROR, DISK)?;
    world.read_back(MIRROR, DISK)
}
