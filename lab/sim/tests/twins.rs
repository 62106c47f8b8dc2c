//! Two daemons under one host's name.

use tandem_protocol::{Command, Policy};
use tandem_sim::{Ask, Fault, Layout, Node, Verdict, World, ms, secs};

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

/// Both claim the same epoch, since the registry goes back in between. The first has tried to log in for
/// longer, so its token is the higher, and it has read its twin's entry by the time that it succeeds.
#[test]
fn a_displaced_daemon_does_not_take_its_twins_opening_for_its_own() -> Verdict {
    let mut twins_that_served = 0;
    for seed in 0..16 {
        let mut layout = Layout::plain(1);
        layout.disks[0].spec.policy = Policy::WriteThrough;
        // The twin would otherwise find itself fenced, and stop the disk.
        layout.hosts[HOST.0].tuning.stamp_interval = secs(3600);
        let mut world = World::new(layout, seed);
        let disk = world.disks()[0];
        world.attach(HOST, disk)?;
        world.require(HOST, Command::Shutdown)?;
        world.snapshot_registry();
        world.inject(Fault::ArrayCut(HOST));
        world.inject_for(Fault::Down(HOST), ms(1));
        world.run_for(secs(30))?;
        let (old, epoch) = (world.connect(HOST, disk).unwrap(), world.entry(disk).epoch);

        for fault in [Fault::WatchStalls(HOST), Fault::RegistryRestored, Fault::UnguardedTwin(HOST)]
        {
            world.inject(fault);
        }
        world.lift(Fault::ArrayCut(HOST));
        world.run_for(ms(10))?;
        // A twin on a copy of the flash knows that the registry has gone back.
        let Some(new) = world.connect(HOST, disk) else { continue };
        let write = world.ask(new, Ask::Write(0..8));
        if !world.succeeds(write, secs(1))? {
            continue;
        }
        twins_that_served += 1;
        assert_eq!(world.entry(disk).epoch, epoch);
        world.lift(Fault::WatchStalls(HOST));
        let write = world.ask(old, Ask::Write(0..8));
        let is_served = world.succeeds(write, secs(20))?;
        assert!(!is_served || world.entry(disk).epoch > epoch, "both have served epoch {epoch}");
    }
    assert!(twins_that_served > 0);
    Ok(())
}

#[test]
fn a_twin_confirms_no_detach_while_the_first_daemon_still_serves() -> Verdict {
    let mut detaches = 0;
    for seed in 0..16 {
        let mut world = World::new(Layout::plain(3), seed);
        let disk = world.disks()[0];
        world.attach(HOST, disk)?;
        world.write(HOST, disk, 0..8)?;
        let old = world.connect(HOST, disk).unwrap();
        world.inject(Fault::WatchStalls(HOST));
        world.inject(Fault::UnguardedTwin(HOST));
        world.inject_for(Fault::ArrayStalls(HOST), secs(2));
        world.run_for(std::time::Duration::from_micros(50 << seed))?;
        let detach = world.command(HOST, Command::EndAttachment { disk, force: true }).unwrap();
        world.run_until(secs(60), |world| Ok(world.result(detach).is_some()))?;
        if matches!(world.result(detach), Some(Ok(_))) {
            detaches += 1;
            let write = world.ask(old, Ask::Write(0..8));
            assert!(!world.succeeds(write, secs(20))?, "seed {seed}");
        }
    }
    assert!(detaches > 0);
    Ok(())
}
