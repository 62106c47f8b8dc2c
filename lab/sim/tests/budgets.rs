//! Memory and cache go to what is in use, and all that is in use is counted.

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Afterlife, DiskLayout, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const OTHER: Node = Node(1);

fn index_bytes(world: &mut World, node: Node) -> Verdict<u64> {
    Ok(world.report(node)?.expect("it runs").index_bytes)
}

/// Also returns the memory of the disk's index.
fn with_a_scattered_disk() -> Verdict<(World, u64)> {
    let mut layout = Layout::plain(3);
    layout.disks = vec![DiskLayout::new(1, 16 << 20)];
    for host in &mut layout.hosts {
        (host.tuning.hold, host.geometry.segments) = (secs(3600), 400);
        host.tuning.index_load_pause = secs(2);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    (0..2000).try_for_each(|block| world.write(OWNER, DISK, block * 8..block * 8 + 1))?;
    let whole = index_bytes(&mut world, OWNER)?;
    Ok((world, whole))
}

#[test]
fn both_ends_of_a_migration_count_their_copies_of_the_index_while_they_have_them() -> Verdict {
    let (mut world, whole) = with_a_scattered_disk()?;
    world.require(OTHER, Command::PrepareMigration(DISK))?;
    world.run_for(secs(30))?;
    assert!(index_bytes(&mut world, OTHER)? > whole / 2);
    world.require(OTHER, Command::AbortMigration(DISK))?;
    world.run_for(secs(1))?;
    assert_eq!(index_bytes(&mut world, OTHER)?, 0);

    world.require(OTHER, Command::PrepareMigration(DISK))?;
    world.require(OTHER, Command::FinishMigration(DISK))?;
    assert_eq!(index_bytes(&mut world, OWNER)?, whole);
    world.run_for(secs(60))?;
    assert_eq!(index_bytes(&mut world, OWNER)?, 0);
    assert!((whole / 2..whole * 3 / 2).contains(&index_bytes(&mut world, OTHER)?));
    Ok(())
}

#[test]
fn an_index_counts_while_it_is_built_from_the_summaries() -> Verdict {
    let (mut world, whole) = with_a_scattered_disk()?;
    world.inject(Fault::Down(OWNER));
    world.require(OTHER, Command::TakeFrom { disk: DISK, from: OWNER.id() })?;
    let mut most_while_loading = 0;
    while let report = world.report(OTHER)?.expect("it runs")
        && report.disks[0].figures.as_ref().is_none_or(|it| it.dirty_bytes.is_none())
    {
        most_while_loading = most_while_loading.max(report.index_bytes);
        world.run_for(ms(10))?;
    }
    assert!(most_while_loading > whole / 2, "{most_while_loading} of {whole} bytes");
    Ok(())
}

#[test]
fn two_thousand_removed_disks_leave_no_memory_and_no_segment_behind() -> Verdict {
    let (mut layout, hosts) = (Layout::plain(3), [0, 1, 2].map(Node));
    layout.disks = (1..=2000).map(|number| DiskLayout::new(number, 64 << 10)).collect();
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    for disk in world.disks() {
        let owner = hosts[disk.0 as usize % 3];
        world.require(owner, Command::Attach { disk, force: false, accept_loss: false })?;
        world.write(owner, disk, 0..8)?;
        world.read(owner, disk, 0..16)?;
        world.require(owner, Command::Detach { disk, force: true })?;
        // The command does not reach every host.
        world.remove(disk, Afterlife::Gone, &hosts[usize::from(disk.0.is_multiple_of(100))..]);
    }
    world.run_for(secs(120))?;
    for host in hosts {
        let report = world.report(host)?.expect("it runs");
        assert_eq!([report.held_bytes, report.cached_bytes, report.index_bytes], [0; 3]);
        assert_eq!(world.remembered_disks(host), 0);
    }
    Ok(())
}

#[test]
fn a_full_cache_learns_a_file_that_is_read_in_order_and_keeps_it_through_a_long_scan() -> Verdict {
    const MIB: u64 = 2048;
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(1, 256 << 20)];
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 256);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    for at in (0..40 * MIB).step_by(128) {
        world.write(OWNER, DISK, at..at + 128)?;
    }
    world.require(OWNER, Command::Drain(DISK))?;
    let mut misses_in = |mibs: std::ops::Range<u64>| -> Verdict<u64> {
        let misses = |world: &mut World| -> Verdict<u64> {
            let report = world.report(OWNER)?.expect("it runs");
            Ok(report.disks[0].figures.as_ref().expect("it is served").read_misses)
        };
        let before = misses(&mut world)?;
        for at in (mibs.start * MIB..mibs.end * MIB).step_by(128) {
            world.read(OWNER, DISK, at..at + 128)?;
        }
        Ok(misses(&mut world)? - before)
    };
    let passes = [misses_in(50..56)?, misses_in(50..56)?, misses_in(50..56)?];
    assert!(passes[2] < passes[0] / 10, "{passes:?}");
    misses_in(100..200)?;
    assert!(misses_in(50..56)? < passes[0] / 10);
    Ok(())
}
