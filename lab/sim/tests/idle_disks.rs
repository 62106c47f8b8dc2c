//! What disks cost their host while their guests do nothing.

use tandem_log::DiskId;
use tandem_sim::{DiskLayout, Layout, Node, Verdict, World, secs};

/// How many steps three hosts take in ten seconds, long after each of so many disks was last written.
fn steps_beside(disks: u64) -> Verdict<u64> {
    let layouts = (1..=disks).map(|number| DiskLayout::new(number, 1 << 20)).collect();
    let mut world = World::new(Layout { disks: layouts, ..Layout::plain(3) }, 1);
    for disk in (1..=disks).map(DiskId) {
        world.attach(Node(0), disk)?;
        world.write(Node(0), disk, 0..8)?;
    }
    world.run_for(secs(300))?;
    let before = world.totals().clone();
    world.run_for(secs(10))?;
    assert_eq!(world.totals().registry_swaps, before.registry_swaps);
    Ok(world.totals().steps - before.steps)
}

#[test]
fn an_idle_disk_changes_no_entry_and_its_tasks_sleep_through_the_heartbeats() -> Verdict {
    let (heartbeats, more_steps) = (50, steps_beside(41)? - steps_beside(1)?);
    let each = more_steps as f64 / f64::from(40 * heartbeats);
    assert!(each < 1.5, "{each} steps for each disk and heartbeat");
    Ok(())
}
