//! Two daemons under one host's name.

use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, secs};

const HOST: Node = Node(0);

#[test]
fn a_displaced_daemon_never_reads_what_its_twin_has_overwritten() -> Verdict {
    let mut twins_that_served = 0;
    for seed in 0..16 {
        let mut world = World::new(Layout::plain(3), seed);
        let disk = world.disks()[0];
        world.attach(HOST, disk)?;
        world.write(HOST, disk, 0..8)?;
        let old = world.connect(HOST, disk).unwrap();
        world.inject(Fault::Twin(HOST));
        // The twin cannot take over if the holders still talk to the first daemon.
        world.run_for(secs(5))?;
        let Some(new) = world.connect(HOST, disk) else { continue };
        let write = world.ask(new, Ask::Write(0..8));
        twins_that_served += u32::from(world.succeeds(write, secs(5))?);
        let epoch = world.entry(disk).epoch;
        world.ask(old, Ask::Read(0..8));
        world.run_for(secs(30))?;
        assert_eq!(world.entry(disk).epoch, epoch);
        world.heal();
        world.read(HOST, disk, 0..8)?;
    }
    assert!(twins_that_served > 0);
    Ok(())
}

#[test]
fn two_daemons_that_supersede_each_other_soon_slow_down() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(HOST, disk)?;
    world.write(HOST, disk, 0..8)?;
    let before = world.entry(disk).epoch.0;
    world.inject(Fault::UnguardedTwin(HOST));
    world.run_for(secs(100))?;
    // Each has a burst of 16 claims, and then one every 10 s.
    let used = world.entry(disk).epoch.0 - before;
    assert!((20..=2 * (16 + 10)).contains(&used), "{used} epochs were used");
    world.heal();
    world.read(HOST, disk, 0..8)
}
