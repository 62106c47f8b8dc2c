//! A trim costs one header and one piece of index, however long it is.

use tandem_log::DiskId;
use tandem_protocol::Command;
use tandem_sim::{Ask, DiskLayout, Layout, Node, TIMEOUT, Verdict, World, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const MIB: u64 = 2048;

fn large_disk() -> Verdict<World> {
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(1, 512 << 20)];
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 32);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    Ok(world)
}

fn trim_the_unused_part(world: &mut World) -> Verdict {
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let trim = world.ask(guest, Ask::Zero(64 * MIB..512 * MIB));
    assert!(world.succeeds(trim, TIMEOUT)?);
    Ok(())
}

#[test]
fn a_trimmed_disk_drops_evicted_blocks_from_its_index_like_any_other() -> Verdict {
    let index_bytes = |is_trimmed| -> Verdict<u64> {
        let mut world = large_disk()?;
        if is_trimmed {
            trim_the_unused_part(&mut world)?;
        }
        for block in 0..8192 {
            world.write(OWNER, DISK, block * 16..block * 16 + 8)?;
            if block % 256 == 0 {
                world.require(OWNER, Command::Drain(DISK))?;
            }
        }
        Ok(world.report(OWNER)?.expect("it runs").index_bytes)
    };
    let (plain, trimmed) = (index_bytes(false)?, index_bytes(true)?);
    assert!(trimmed < plain * 3 / 2, "{trimmed} bytes, against {plain}");
    Ok(())
}

/// The throttle and the forecast go by the same count of what has become clean.
#[test]
fn trims_do_not_count_as_data_that_has_been_destaged() -> Verdict {
    let mut world = large_disk()?;
    for _ in 0..10 {
        trim_the_unused_part(&mut world)?;
        for _ in 0..100 {
            world.write(OWNER, DISK, 0..8)?;
            world.run_for(tandem_sim::ms(20))?;
        }
    }
    let figures = world.disk_report(DISK)?.and_then(|it| it.figures).expect("it serves");
    let load = figures.outlook.load.expect("it is written");
    assert!(load.runs_per_second < 10.0, "{load:?}");
    Ok(())
}

#[test]
fn the_operations_to_drain_include_scattered_trims() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(1, 512 << 20)];
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    for first in (0..200).map(|it| it * 2 * MIB) {
        let trim = world.ask(guest, Ask::Zero(first..first + 8));
        assert!(world.succeeds(trim, TIMEOUT)?);
    }
    world.run_for(secs(3))?;
    let figures = world.disk_report(DISK)?.and_then(|it| it.figures).expect("it is served");
    assert_eq!(figures.writes_to_drain, 200);
    Ok(())
}
