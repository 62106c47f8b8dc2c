//! A host that was shut down cleanly starts with the read cache that it had.

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
/// Several pages of index.
const BLOCKS: u64 = 2400;

/// A third of the cached blocks are fills, a third have been destaged, and a third are dirty.
fn warm() -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.size_bytes = 32 * BLOCKS * 4096;
    layout.disks[0].prefilled = true;
    for host in &mut layout.hosts {
        (host.geometry.segments, host.shards) = (1024, 2);
    }
    layout.hosts[OWNER.0].tuning.hold = secs(3600);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    blocks().step_by(3).try_for_each(|block| world.write(OWNER, DISK, block))?;
    world.require(OWNER, Command::Drain(DISK))?;
    blocks().skip(1).step_by(3).try_for_each(|block| world.write(OWNER, DISK, block))?;
    assert_eq!((misses(&mut world, OWNER)?, misses(&mut world, OWNER)?), (BLOCKS / 3, 0));
    Ok(world)
}

/// They are far enough apart that a miss of one fetches no other.
fn blocks() -> impl Iterator<Item = std::ops::Range<u64>> {
    (0..BLOCKS).map(|block| block * 256..block * 256 + 8)
}

/// Reads every block, and says how many missed.
fn misses(world: &mut World, node: Node) -> Verdict<u64> {
    let so_far = |world: &mut World| {
        let figures = world.disk_report(DISK)?.and_then(|report| report.figures);
        Verdict::Ok(figures.map_or(0, |it| it.read_misses))
    };
    world.run_until(TIMEOUT, |world| Ok(world.entry(DISK).taker == Some(node.id())))?;
    let before = so_far(world)?;
    blocks().try_for_each(|block| world.read(node, DISK, block))?;
    Ok(so_far(world)? - before)
}

fn stop_for(world: &mut World, span: std::time::Duration) -> Verdict {
    world.require(OWNER, Command::Shutdown)?;
    world.inject_for(Fault::Down(OWNER), span);
    world.run_for(span)
}

#[test]
fn every_read_that_hit_still_hits_after_each_of_several_restarts() -> Verdict {
    let mut world = warm()?;
    for _ in 0..3 {
        stop_for(&mut world, ms(100))?;
        assert_eq!(misses(&mut world, OWNER)?, 0);
    }
    Ok(())
}

#[test]
fn a_host_that_serves_before_it_has_read_its_flash_takes_up_the_cache_afterwards() -> Verdict {
    let mut world = warm()?;
    stop_for(&mut world, ms(100))?;
    world.inject(Fault::FlashIsSlow(OWNER));
    // The saved copies of these are out of date by the time that they are found.
    blocks().take(6).try_for_each(|block| world.write(OWNER, DISK, block))?;
    assert!(world.report(OWNER)?.is_some_and(|it| it.is_reading_flash));
    world.lift(Fault::FlashIsSlow(OWNER));
    world.run_for(secs(2))?;
    assert_eq!(misses(&mut world, OWNER)?, 0);
    Ok(())
}

#[test]
fn a_caretaker_that_drains_the_disk_meanwhile_leaves_the_cache_in_force() -> Verdict {
    let mut world = warm()?;
    stop_for(&mut world, secs(60))?;
    let entry = world.entry(DISK);
    assert!(entry.taker != Some(OWNER.id()) && entry.watermark >= entry.committed);
    assert_eq!(misses(&mut world, OWNER)?, 0);
    Ok(())
}

#[test]
fn a_crash_after_a_clean_restart_leaves_only_the_dirty_data() -> Verdict {
    let mut world = warm()?;
    stop_for(&mut world, ms(100))?;
    world.read(OWNER, DISK, 0..8)?;
    world.inject_for(Fault::Down(OWNER), ms(100));
    world.run_for(secs(2))?;
    assert_eq!(misses(&mut world, OWNER)?, BLOCKS / 3 * 2);
    Ok(())
}

#[test]
fn a_disk_that_was_served_elsewhere_meanwhile_comes_back_cold() -> Verdict {
    let mut world = warm()?;
    world.require(OWNER, Command::Shutdown)?;
    world.attach(Node(1), DISK)?;
    world.write(Node(1), DISK, 0..8)?;
    world.require(Node(1), Command::Drain(DISK))?;
    world.inject_for(Fault::Down(OWNER), ms(100));
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    assert_eq!(misses(&mut world, OWNER)?, BLOCKS);
    Ok(())
}

#[test]
fn a_restored_cache_goes_along_with_a_migration() -> Verdict {
    let mut world = warm()?;
    stop_for(&mut world, ms(100))?;
    world.read(OWNER, DISK, 0..8)?;
    world.require(Node(1), Command::PrepareMigration(DISK))?;
    world.require(Node(1), Command::FinishMigration(DISK))?;
    // A read misses if it comes just while the destination writes its own copy of the block.
    world.run_for(secs(1))?;
    assert_eq!(misses(&mut world, Node(1))?, 0);
    Ok(())
}

#[test]
fn flash_that_stalls_at_the_shutdown_does_not_keep_the_epoch_open() -> Verdict {
    let mut world = warm()?;
    world.inject(Fault::FlashStalls(OWNER));
    world.command(OWNER, Command::Shutdown);
    world.run_for(tandem_protocol::SHUTDOWN_TIMEOUT)?;
    assert_eq!(world.entry(DISK).owner, None);
    Ok(())
}
