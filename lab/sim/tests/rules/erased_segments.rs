//! Scenes in which a segment has lost both of its ends, or has yet to get its marks.

use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState};
use tandem_sim::{Defect, Fault, Layout, Node, Verdict, World, ms, secs, us};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);
const SEGMENT_BYTES: u64 = 128 << 10;
/// No story writes enough to reach it.
const UNUSED_SEGMENT: u64 = 100 * SEGMENT_BYTES;

/// Two hosts that destage nothing unasked.
fn layout(seed: u64, has_marked_flash: bool) -> Layout {
    let mut layout = Layout::plain(2);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.shards) = (secs(3600), 1 + seed as usize % 3);
        host.has_marked_flash = has_marked_flash;
        host.geometry.sector_bytes = [512, 4096][seed as usize % 2];
    }
    layout
}

/// The disk has one write on the array, and a newer one on flash, of which the registry has not heard.
fn dirty(layout: Layout, seed: u64) -> Verdict<World> {
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.write(OWNER, DISK, 0..8)?;
    Ok(world)
}

fn fill_segment(world: &mut World, node: Node, offset: u64, byte: u8) {
    let start = offset - offset % SEGMENT_BYTES;
    for sector in (start..start + SEGMENT_BYTES).step_by(512) {
        world.alter_flash(node, sector, |bytes| bytes.fill(byte));
    }
}

fn cut_power(world: &mut World) {
    [OWNER, MIRROR].into_iter().for_each(|node| world.inject_for(Fault::Down(node), ms(1)));
}

fn lose_owners_flash(world: &mut World) -> Verdict {
    world.inject_for(Fault::Wiped(OWNER), ms(1));
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.run_for(secs(5))
}

/// The owner's flash is lost, and the mirror's segment with the last write is filled with `byte`.
fn overwrite_last_copy(seed: u64, has_marked_flash: bool, byte: u8) -> Verdict<World> {
    let mut world = dirty(layout(seed, has_marked_flash), seed)?;
    world.allow_loss();
    let record = world.record_offsets(MIRROR, DISK).pop().expect("the mirror has the write");
    fill_segment(&mut world, MIRROR, record, byte);
    lose_owners_flash(&mut world)?;
    Ok(world)
}

pub fn the_last_copys_segment_is_erased(seed: u64) -> Verdict {
    let mut world = overwrite_last_copy(seed, true, 0)?;
    if world.state(DISK)? == Some(DiskState::Lost) {
        world.accept_loss(DISK)?;
    }
    world.read_back(OWNER, DISK)
}

/// That includes the flash of 0.3.0, once a host has run on it for a moment.
#[test]
fn a_disk_whose_last_copy_was_overwritten_is_lost_and_stays_so_after_a_restart() -> Verdict {
    for (has_marked_flash, byte) in [(true, 0), (true, 7), (false, 0)] {
        for seed in 0..6 {
            let mut world = overwrite_last_copy(seed, has_marked_flash, byte)?;
            for _ in 0..2 {
                assert_eq!(world.state(DISK)?, Some(DiskState::Lost), "{has_marked_flash} {byte}");
                world.inject_for(Fault::Down(MIRROR), ms(1));
                world.run_for(secs(5))?;
            }
        }
    }
    Ok(())
}

#[test]
fn an_erased_segment_stops_nothing_by_itself_and_gets_its_marks_back() -> Verdict {
    for seed in 0..6 {
        let mut world = dirty(layout(seed, true), seed)?;
        let record = world.record_offsets(MIRROR, DISK).pop().expect("the mirror has the write");
        [record, UNUSED_SEGMENT].into_iter().for_each(|at| fill_segment(&mut world, MIRROR, at, 0));
        cut_power(&mut world);
        world.run_for(secs(10))?;
        world.read_back(OWNER, DISK)?;
        world.write(OWNER, DISK, 8..16)?;
        lose_owners_flash(&mut world)?;
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

#[test]
fn a_segment_that_has_kept_either_mark_raises_no_doubt() -> Verdict {
    for (seed, end) in (0..6).zip([0, 0, SEGMENT_BYTES - 512].into_iter().cycle()) {
        let mut world = dirty(layout(seed, true), seed)?;
        world.alter_flash(MIRROR, UNUSED_SEGMENT + end, |bytes| bytes.fill(0));
        lose_owners_flash(&mut world)?;
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

#[test]
fn rot_at_both_ends_of_an_unused_segment_raises_no_doubt() -> Verdict {
    for seed in 0..6 {
        let mut world = dirty(layout(seed, true), seed)?;
        for end in [0, SEGMENT_BYTES - 512] {
            world.alter_flash(MIRROR, UNUSED_SEGMENT + end, |bytes| bytes.fill(7));
        }
        lose_owners_flash(&mut world)?;
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

/// The guest writes while the flash is being marked, so it takes segments that have no marks yet.
#[test]
fn a_power_cut_that_kills_one_device_in_mid_marking_needs_no_operator() -> Verdict {
    let mut cut_short = 0;
    for seed in 0..60 {
        let mut layout = layout(seed, false);
        layout.speeds.flash = us(700);
        let mut world = World::new(layout, seed);
        world.attach(OWNER, DISK)?;
        for part in 0..=seed % 4 {
            world.write(OWNER, DISK, 400 * part..400 * (part + 1))?;
        }
        world.run_for(Duration::from_millis(4 * seed))?;
        cut_short += u32::from(!world.is_flash_marked(MIRROR));
        lose_owners_flash(&mut world)?;
        world.read_back(OWNER, DISK)?;
        assert!(world.is_flash_marked(MIRROR));
        lose_owners_flash(&mut world)?;
        world.read_back(OWNER, DISK)?;
    }
    assert!((10..=50).contains(&cut_short), "{cut_short} of 60 cuts came in mid-marking");
    Ok(())
}

#[test]
fn a_sector_that_takes_no_mark_does_not_keep_the_flash_from_being_marked() -> Verdict {
    for (seed, end) in (0..6).zip([0, 0, SEGMENT_BYTES - 512].into_iter().cycle()) {
        let mut world = World::new(layout(seed, false), seed);
        let sector = UNUSED_SEGMENT + end;
        world.spoil_flash(MIRROR, sector..sector + 1, Defect::Unwritable);
        world.run_for(secs(10))?;
        assert!(world.is_flash_marked(MIRROR), "seed {seed}");
    }
    Ok(())
}

/// Every segment is then in quarantine, and the device needs one for the write that ends its probation.
#[test]
fn flash_that_fails_at_a_start_and_comes_back_erased_is_used_again() -> Verdict {
    for seed in 0..3 {
        let mut world = dirty(layout(seed, true), seed)?;
        world.inject_for(Fault::FlashFails(MIRROR), secs(2));
        world.inject_for(Fault::Down(MIRROR), ms(1));
        (0..128).for_each(|it| fill_segment(&mut world, MIRROR, it * SEGMENT_BYTES, 0));
        world.run_for(secs(60))?;
        world.write(OWNER, DISK, 8..16)?;
        assert!(!world.record_offsets(MIRROR, DISK).is_empty(), "seed {seed}");
    }
    Ok(())
}
