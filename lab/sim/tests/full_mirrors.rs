//! A mirror that has filled up is replaced when that would help, and only then.

use tandem_log::{DiskId, Seq};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, secs};

const DISK: DiskId = DiskId(1);
const DISK_BYTES: u64 = 8 << 20;
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);
const OTHER: Node = Node(2);

/// Three hosts and no standbys. The owner has much more flash than the others.
fn layout() -> Layout {
    let mut layout = Layout::plain(3);
    layout.disks = vec![DiskLayout::new(DISK.0, DISK_BYTES)];
    layout.hosts.iter_mut().for_each(|host| host.tuning.standbys = 0);
    layout.hosts[MIRROR.0].geometry.segments = 40;
    layout.hosts[OTHER.0].geometry.segments = 40;
    layout
}

/// Attaches a disk while one host is out of service, which leaves one choice of mirror. Nothing
/// that is then written to it can reach the array.
fn attach_avoiding(world: &mut World, owner: Node, disk: DiskId, avoided: Node) -> Verdict {
    world.set_evacuating(avoided, true);
    world.run_for(secs(1))?;
    world.attach(owner, disk)?;
    world.set_evacuating(avoided, false);
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayStalls(owner));
    Ok(())
}

fn percent_full(world: &mut World, node: Node) -> Verdict<u64> {
    let report = world.report(node)?.expect("the host runs");
    Ok(report.held_bytes * 100 / report.flash_bytes)
}

fn write_until(world: &mut World, owner: Node, disk: DiskId, node: Node, percent: u64) -> Verdict {
    // Overwrites would let the watermark move without the array.
    let mut first = 0;
    while percent_full(world, node)? < percent {
        world.write(owner, disk, first..first + 64)?;
        first += 64;
    }
    Ok(())
}

fn write_set(world: &World) -> Vec<Node> {
    world.entry(DISK).write_set.iter().map(|member| Node::of(member.host)).collect()
}

#[test]
fn with_two_racks_a_full_mirror_gives_way_to_a_host_in_its_own() -> Verdict {
    let mut layout = layout();
    layout.hosts[OTHER.0].domain = layout.hosts[MIRROR.0].domain;
    let mut world = World::new(layout, 1);
    attach_avoiding(&mut world, OWNER, DISK, OTHER)?;
    assert_eq!(write_set(&world), [OWNER, MIRROR]);

    write_until(&mut world, OWNER, DISK, MIRROR, 90)?;
    world.run_for(secs(10))?;
    assert_eq!(write_set(&world), [OWNER, OTHER]);
    // The array is still stalled, so only a mirror can let this through.
    world.write(OWNER, DISK, 0..64)
}

#[test]
fn a_full_mirror_is_not_swapped_for_a_host_that_is_nearly_full() -> Verdict {
    let (mut layout, ballast) = (layout(), DiskId(2));
    layout.disks.push(DiskLayout::new(ballast.0, DISK_BYTES));
    let mut world = World::new(layout, 1);
    attach_avoiding(&mut world, OTHER, ballast, MIRROR)?;
    attach_avoiding(&mut world, OWNER, DISK, OTHER)?;
    write_until(&mut world, OTHER, ballast, OTHER, 85)?;
    // The owner hears of that at the next heartbeat.
    world.run_for(secs(1))?;
    assert_eq!(write_set(&world), [OWNER, MIRROR]);

    assert!([DISK, ballast].into_iter().all(|disk| world.entry(disk).committed == Seq(0)));
    let swaps = world.totals().registry_swaps;
    write_until(&mut world, OWNER, DISK, MIRROR, 90)?;
    world.run_for(secs(10))?;
    assert_eq!(percent_full(&mut world, OTHER)?, 85);
    // Each disk has made one swap, for a commit point that now stands still.
    assert!([DISK, ballast].into_iter().all(|disk| world.entry(disk).committed > Seq(0)));
    assert_eq!(write_set(&world), [OWNER, MIRROR]);
    assert_eq!(world.totals().registry_swaps, swaps + 2);

    // Once that host has room to spare, the compare-and-swap is worth making.
    world.lift(Fault::ArrayStalls(OTHER));
    assert!(world.run_until(TIMEOUT, |world| Ok(write_set(world) == [OWNER, OTHER]))?);
    world.write(OWNER, DISK, 0..64)
}

#[test]
fn a_write_that_found_no_room_and_no_volume_goes_on_once_a_neighbour_has_drained() -> Verdict {
    let (mut layout, neighbour) = (Layout::plain(2), DiskId(2));
    layout.disks = [DISK, neighbour].map(|disk| DiskLayout::new(disk.0, 32 << 20)).into();
    let mut world = World::new(layout, 1);
    for disk in [DISK, neighbour] {
        world.attach(OWNER, disk)?;
        world.run_for(secs(1))?;
        world.inject(Fault::VolumeOffline(disk));
    }
    write_until(&mut world, OWNER, neighbour, OWNER, 79)?;
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let mut first = 0;
    let held = loop {
        let write = world.ask(guest, Ask::Write(first..first + 8));
        if !world.succeeds(write, secs(120))? {
            break write;
        }
        first += 8;
    };
    world.lift(Fault::VolumeOffline(neighbour));
    assert!(world.succeeds(held, TIMEOUT)?);
    Ok(())
}
