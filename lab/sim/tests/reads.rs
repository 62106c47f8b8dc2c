//! A read takes from flash only what it needs, and damage that it meets there is still repaired.

use std::ops::Range;

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_sim::{Ask, Fault, Layout, Node, TIMEOUT, Verdict, World, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// Hosts that destage nothing unasked and do not scrub, so that only a read can find damage.
fn attached(hosts: u16) -> Verdict<World> {
    let mut layout = Layout::plain(hosts);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.scrub_bytes_per_second) = (secs(3600), 0);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    Ok(world)
}

/// The flash reads that a guest's read takes on all hosts, and their sectors.
fn cost_of_read(world: &mut World, node: Node, sectors: Range<u64>) -> Verdict<(u64, u64)> {
    let before = world.totals();
    world.read(node, DISK, sectors)?;
    let after = world.totals();
    let bytes = after.guest_flash_read_bytes - before.guest_flash_read_bytes;
    Ok((after.guest_flash_reads - before.guest_flash_reads, bytes / SECTOR_BYTES))
}

#[test]
fn a_small_read_of_a_large_write_takes_a_header_and_one_block() -> Verdict {
    let mut world = attached(3)?;
    world.write(OWNER, DISK, 24..88)?;
    assert_eq!(cost_of_read(&mut world, OWNER, 24..32)?, (1, 9));
    assert_eq!(cost_of_read(&mut world, OWNER, 32..40)?, (1, 17));
    assert_eq!(cost_of_read(&mut world, OWNER, 80..88)?, (2, 9));
    assert_eq!(cost_of_read(&mut world, OWNER, 67..68)?, (2, 9));
    Ok(())
}

#[test]
fn a_peer_that_serves_a_small_read_takes_no_more_from_its_flash() -> Verdict {
    let mut world = attached(3)?;
    world.write(OWNER, DISK, 24..88)?;
    world.inject(Fault::FlashDies(OWNER));
    world.run_for(secs(10))?;
    assert_eq!(cost_of_read(&mut world, OWNER, 80..88)?, (2, 9));
    Ok(())
}

#[test]
fn records_that_are_adjacent_on_flash_are_read_together() -> Verdict {
    let mut world = attached(3)?;
    (0..8).try_for_each(|block| world.write(OWNER, DISK, block * 8..block * 8 + 8))?;
    assert_eq!(cost_of_read(&mut world, OWNER, 0..64)?, (1, 8 * 9));
    Ok(())
}

#[test]
fn every_sector_of_a_misaligned_record_is_found() -> Verdict {
    let mut world = attached(3)?;
    world.write(OWNER, DISK, 61..125)?;
    (61..125).try_for_each(|sector| world.read(OWNER, DISK, sector..sector + 1))
}

#[test]
fn damage_that_a_small_read_meets_is_read_around_and_then_repaired() -> Verdict {
    for damage in [World::rot_data, World::lose_data] {
        let mut world = attached(3)?;
        world.write(OWNER, DISK, 0..64)?;
        damage(&mut world, OWNER, DISK, 42);
        let copies = |world: &World| world.census(DISK).into_values().next().map(|it| it.len());
        world.read(OWNER, DISK, 56..64)?;
        world.run_for(secs(15))?;
        assert_eq!(copies(&world), Some(1), "the damage was found without being read");

        world.read(OWNER, DISK, 40..48)?;
        assert!(world.run_until(TIMEOUT, |world| Ok(copies(world) >= Some(2)))?);
    }
    Ok(())
}

#[test]
fn a_bad_sector_between_two_records_that_are_read_together_fails_neither() -> Verdict {
    let mut world = attached(2)?;
    for sectors in [0..8, 100..101, 8..16] {
        world.write(OWNER, DISK, sectors)?;
    }
    world.inject(Fault::Destroyed(Node(1)));
    world.lose_data(OWNER, DISK, 100);
    world.read(OWNER, DISK, 0..16)
}

#[test]
fn a_large_hit_has_zeros_between_its_pieces_and_goes_round_damage() -> Verdict {
    let mut world = attached(3)?;
    let guest = world.connect(OWNER, DISK).expect("the host exports the disk");
    let zero = world.ask(guest, Ask::Zero(0..256));
    assert!(world.succeeds(zero, TIMEOUT)?);
    for sectors in [3..67, 100..101, 128..250] {
        world.write(OWNER, DISK, sectors)?;
    }
    world.read(OWNER, DISK, 0..256)?;
    world.rot_data(OWNER, DISK, 140);
    world.read(OWNER, DISK, 0..256)
}
