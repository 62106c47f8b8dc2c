//! What disks cost their host and the registry while their guests do little or nothing.

use tandem_log::{DiskId, Geometry};
use tandem_protocol::{Command, Policy};
use tandem_sim::{DiskLayout, Layout, Node, Verdict, World, ms, secs};

/// Three hosts, of which the first has so many disks, each written once.
fn dense_host(disks: u64, policy: Policy) -> Verdict<World> {
    let mut layouts = Vec::from_iter((1..=disks).map(|number| DiskLayout::new(number, 1 << 20)));
    layouts.iter_mut().for_each(|disk| disk.spec.policy = policy);
    let mut layout = Layout { disks: layouts, ..Layout::plain(3) };
    layout.hosts.iter_mut().for_each(|host| host.geometry = Geometry::new(512, 128 << 10, 4096));
    let mut world = World::new(layout, 1);
    for disk in (1..=disks).map(DiskId) {
        world.attach(Node(0), disk)?;
        world.write(Node(0), disk, 0..8)?;
    }
    Ok(world)
}

/// How many steps three hosts take in ten seconds, long after each of so many disks was last written.
fn steps_beside(disks: u64) -> Verdict<u64> {
    let mut world = dense_host(disks, Policy::WriteBack)?;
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

#[test]
fn the_progress_of_many_disks_reaches_the_registry_together_once_a_second() -> Verdict {
    let mut world = dense_host(50, Policy::WriteBack)?;
    // Writes each disk every 5 s for 90 s. Returns the swaps of each tenth of a second that has any.
    let trickle = |world: &mut World| -> Verdict<Vec<u64>> {
        let mut batches = Vec::new();
        for tenth in 0..900 {
            let before = world.totals().registry_swaps;
            world.write(Node(0), DiskId(1 + tenth % 50), 0..8)?;
            world.run_for(ms(100))?;
            batches.extend(Some(world.totals().registry_swaps - before).filter(|it| *it > 0));
        }
        Ok(batches)
    };
    trickle(&mut world)?;
    let before = Vec::from_iter(world.disks().iter().map(|it| world.entry(*it).clone()));
    let batches = trickle(&mut world)?;
    assert!(batches.len() <= 90 && batches.iter().sum::<u64>() <= 4 * 90, "{batches:?}");
    assert!(before.iter().all(|old| world.entry(old.spec.id).watermark > old.watermark));
    Ok(())
}

#[test]
fn a_drain_does_not_wait_for_a_batch() -> Verdict {
    let mut world = dense_host(50, Policy::WriteBack)?;
    let start = world.now();
    (1..=5).try_for_each(|disk| world.require(Node(0), Command::Drain(DiskId(disk))))?;
    assert!(world.now() - start < secs(1), "{:?}", world.now() - start);
    Ok(())
}

/// Until the registry has that stamp, only the owner would notice a volume that had lost the write.
#[test]
fn nor_does_the_stamp_of_a_write_through() -> Verdict {
    let mut world = dense_host(50, Policy::WriteThrough)?;
    world.require(Node(0), Command::Drain(DiskId(1)))?;
    let before = world.entry(DiskId(1)).stamp;
    world.write(Node(0), DiskId(1), 0..8)?;
    world.run_for(secs(11))?;
    assert!(world.entry(DiskId(1)).stamp > before);
    Ok(())
}
