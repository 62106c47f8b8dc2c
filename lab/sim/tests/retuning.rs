//! Settings that change while a host runs.

use tandem_log::DiskId;
use tandem_protocol::Tuning;
use tandem_sim::{Fault, Layout, Node, Verdict, World, ms, secs};

const OWNER: Node = Node(0);
const DISK: DiskId = DiskId(1);

fn serving(hosts: u16, tuning: Tuning) -> Verdict<World> {
    let mut layout = Layout::plain(hosts);
    layout.hosts.iter_mut().for_each(|host| host.tuning = tuning);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(2))?;
    world.write(OWNER, DISK, 0..8)?;
    Ok(world)
}

fn held() -> Tuning {
    Tuning { hold: secs(3600), ..Tuning::default() }
}

#[test]
fn a_shorter_hold_starts_the_sweep_that_was_waiting() -> Verdict {
    let mut world = serving(2, held())?;
    world.run_for(secs(30))?;
    let before = world.entry(DISK).watermark;
    world.retune(OWNER, Tuning::default());
    world.run_for(secs(15))?;
    assert!(world.entry(DISK).watermark > before);
    Ok(())
}

#[test]
fn more_standbys_and_partners_enlarge_the_write_set() -> Verdict {
    let mut world = serving(5, Tuning { standbys: 0, partners: 2, ..held() })?;
    assert_eq!(world.entry(DISK).write_set.len(), 2);
    world.retune(OWNER, Tuning { standbys: 2, ..held() });
    world.run_for(secs(2))?;
    assert_eq!(world.entry(DISK).write_set.len(), 4);
    Ok(())
}

#[test]
fn a_shorter_array_deadline_applies_to_a_disk_that_is_open() -> Verdict {
    let mut world = serving(2, Tuning { array_deadline: secs(600), ..Tuning::default() })?;
    world.retune(OWNER, Tuning { array_deadline: ms(300), ..Tuning::default() });
    world.inject_for(Fault::ArrayStalls(OWNER), secs(10));
    world.run_for(secs(8))?;
    assert!(world.report(OWNER)?.is_some_and(|it| it.counters.array_timeouts > 0));
    Ok(())
}

#[test]
fn a_scrub_that_is_turned_on_finds_rot() -> Verdict {
    let mut world = serving(2, Tuning { scrub_bytes_per_second: 0, ..held() })?;
    (0..32).try_for_each(|number| world.write(OWNER, DISK, number * 32..number * 32 + 32))?;
    (0..8).for_each(|_| world.inject_for(Fault::Rot(Node(1)), ms(1)));
    let mut damaged_after_a_minute = |tuning| {
        world.retune(Node(1), tuning);
        world.run_for(secs(60))?;
        Verdict::Ok(world.report(Node(1))?.map(|it| it.counters.damaged_segments))
    };
    assert_eq!(damaged_after_a_minute(Tuning { scrub_bytes_per_second: 0, ..held() })?, Some(0));
    assert!(damaged_after_a_minute(held())? > Some(0));
    Ok(())
}

#[test]
fn a_repair_goes_on_once_a_rate_that_was_far_too_low_is_corrected() -> Verdict {
    let corrected = Tuning { standbys: 0, ..held() };
    let mut layout = Layout::plain(3);
    // Destage must not end the exposure first.
    layout.speeds.array_ops_per_second = 1;
    layout.disks[0].spec.size_bytes = 16 << 20;
    for host in &mut layout.hosts {
        host.tuning = Tuning { repair_bytes_per_second: 10, ..corrected };
        host.geometry.segments = 1024;
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(10))?;
    (0..16).try_for_each(|at| world.write(OWNER, DISK, at * 2048..(at + 1) * 2048))?;
    let mirror = world.census(DISK).into_values().flatten().find(|node| *node != OWNER);
    world.inject(Fault::Destroyed(mirror.expect("the disk has a mirror")));
    let mut exposed_after = |span, tuning| {
        (0..3).for_each(|node| world.retune(Node(node), tuning));
        world.run_for(span)?;
        Verdict::Ok(world.disk_report(DISK)?.and_then(|it| Some(it.figures?.underprotected_bytes)))
    };
    assert!(
        exposed_after(secs(20), Tuning { repair_bytes_per_second: 10, ..corrected })? > Some(0)
    );
    assert_eq!(exposed_after(secs(45), corrected)?, Some(0));
    Ok(())
}
