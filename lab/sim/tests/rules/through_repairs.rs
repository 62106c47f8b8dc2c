//! A disk that is set to write-through still has its dirty data, which must keep its copies.

use tandem_log::DiskId;
use tandem_protocol::{Change, Command, Policy};
use tandem_sim::{Fault, Layout, Node, Promise, Verdict, Violation, World, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// There are two fault domains, so the disk has no standby. Its one mirror is lost, and nothing can be destaged.
fn without_its_mirror(seed: u64) -> Verdict<(World, Node)> {
    let mut layout = Layout::plain(4);
    for (number, host) in layout.hosts.iter_mut().enumerate() {
        (host.domain, host.tuning.hold) = (number as u16 % 2, secs(3600));
    }
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::UnwritableSectors(DISK));
    // The sectors that the fault draws may all lie outside the write.
    world.spoil_sector(DISK, 0, Fault::UnwritableSectors(DISK));
    world.write(OWNER, DISK, 0..2048)?;
    let is_first = world.entry(DISK).write_set[1].host == Node(1).id();
    let [mirror, spare] = if is_first { [Node(1), Node(3)] } else { [Node(3), Node(1)] };
    let through = Change::Protection { copies: None, policy: Some(Policy::WriteThrough) };
    world.require(OWNER, Command::Change(DISK, through.into(), None))?;
    world.inject(Fault::Destroyed(mirror));
    world.run_for(secs(30))?;
    assert!(world.entry(DISK).watermark < world.entry(DISK).committed);
    Ok((world, spare))
}

pub fn a_dirty_disk_writes_through_and_loses_two_hosts_in_turn(seed: u64) -> Verdict {
    let (mut world, spare) = without_its_mirror(seed)?;
    let figures = world.disk_report(DISK)?.and_then(|it| it.figures).expect("it is served");
    if figures.underprotected_bytes > 0 {
        let detail = "the owner has the only copy of acknowledged writes".into();
        return Err(Violation { promise: Promise::LatestRead, detail });
    }
    world.inject(Fault::Destroyed(OWNER));
    world.lift(Fault::UnwritableSectors(DISK));
    world.attach(spare, DISK)?;
    world.read_back(spare, DISK)
}

#[test]
fn the_log_of_a_disk_that_writes_through_is_repaired_and_its_members_go_with_it() -> Verdict {
    for seed in 0..8 {
        a_dirty_disk_writes_through_and_loses_two_hosts_in_turn(seed)?;
        let (mut world, _) = without_its_mirror(seed)?;
        world.lift(Fault::UnwritableSectors(DISK));
        world.require(OWNER, Command::Drain(DISK))?;
        world.run_for(secs(10))?;
        assert_eq!(world.entry(DISK).write_set.len(), 1);
    }
    Ok(())
}
