//! Hosts whose numbers of shards differ, and change.

use tandem_log::DiskId;
use tandem_sim::{DiskLayout, Fault, Layout, Node, Verdict, World, ms, secs};

#[test]
fn hosts_come_back_with_other_numbers_of_shards_and_lose_nothing() -> Verdict {
    let (mut layout, owner, mirror) = (Layout::plain(2), Node(0), Node(1));
    layout.disks = (1..=6).map(|number| DiskLayout::new(number, 1 << 20)).collect();
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let (mut world, disks) = (World::new(layout, 1), (1..=6).map(DiskId));
    disks.clone().try_for_each(|disk| world.attach(owner, disk))?;
    for (round, counts) in (0..).zip([[3, 2], [5, 1], [2, 4]]) {
        world.run_for(secs(2))?;
        disks.clone().try_for_each(|disk| world.write(owner, disk, round * 8..round * 8 + 8))?;
        for (node, shards) in [owner, mirror].into_iter().zip(counts) {
            world.set_shards(node, shards);
        }
        let (kept, wiped) = if round % 2 == 0 { (mirror, owner) } else { (owner, mirror) };
        world.inject_for(Fault::Down(kept), ms(1));
        world.inject_for(Fault::Wiped(wiped), ms(1));
        disks.clone().try_for_each(|disk| world.read_back(owner, disk))?;
    }
    Ok(())
}
