//! Bugs that are still open, and that the README lists. Each test asserts that its bug is **there**,
//! so it fails once that is fixed. Then turn it round, move it, and delete its row.

use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, Verdict, World, secs};

/// Write-throughs that have begun are not counted against the journal's room. So a queue that is very deep
/// for its size also takes the room that unwritable blocks need, and those then hold the watermark back.
#[test]
fn still_open_a_deep_queue_over_bad_sectors_fills_a_lone_owners_journal_for_good() -> Verdict {
    const BLOCKS: u64 = 1500;
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(1, BLOCKS << 17)];
    layout.speeds.array_ops_per_second = 100;
    for host in &mut layout.hosts {
        (host.geometry.segments, host.tuning.hold) = (512, secs(3600));
    }
    let mut world = World::new(layout, 1);
    let (owner, disk) = (Node(0), world.disks()[0]);
    let (sectors, bad) = (|block, len| block * 256..block * 256 + len, (0..BLOCKS).step_by(131));
    world.attach(owner, disk)?;
    (0..BLOCKS).try_for_each(|block| world.write(owner, disk, sectors(block, 8)))?;
    for block in bad.clone() {
        world.spoil_sector(disk, block * 256 + block % 2 * 16, Fault::UnwritableSectors(disk));
    }
    world.inject(Fault::Destroyed(Node(1)));
    world.run_for(secs(2))?;

    let guest = world.connect(owner, disk).expect("it is attached");
    (900..BLOCKS).rev().for_each(|block| _ = world.ask(guest, Ask::Write(sectors(block, 8))));
    world.run_for(secs(2))?;
    let writes = Vec::from_iter(bad.map(|block| world.ask(guest, Ask::Write(sectors(block, 24)))));
    let are_answered = |world: &mut World| Ok(writes.iter().all(|it| world.answer(*it).is_some()));
    assert!(!world.run_until(secs(400), are_answered)?, "the bug is fixed");
    world.lift(Fault::UnwritableSectors(disk));
    assert!(world.run_until(secs(60), are_answered)?);
    world.read_back(owner, disk)
}
