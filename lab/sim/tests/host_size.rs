//! A host refuses more disks than it can keep through a restart, unless they have nowhere else to go.

use tandem_log::DiskId;
use tandem_protocol::{Command, MOST_DISKS_ON_HOST, Refusal};
use tandem_sim::{DiskLayout, Layout, Node, Verdict, World, secs};

const FULL: Node = Node(0);
const OTHER: Node = Node(1);

fn attach(disk: DiskId) -> Command {
    Command::Attach { disk, force: false, accept_loss: false }
}

#[test]
fn a_host_with_the_most_disks_takes_another_only_in_a_failover_or_in_place_of_one() -> Verdict {
    let mut layout = Layout::plain(2);
    for host in &mut layout.hosts {
        (host.geometry.least_ledger_bytes, host.geometry.segments) = (16 << 20, 2048);
    }
    let numbers = 1..=MOST_DISKS_ON_HOST as u64 + 2;
    layout.disks = numbers.map(|number| DiskLayout::new(number, 64 << 10)).collect();
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    let [next, elsewhere, own @ ..] = &world.disks()[..] else { unreachable!() };
    own.iter().for_each(|disk| _ = world.command(FULL, attach(*disk)));
    world.attach(OTHER, *elsewhere)?;
    world.run_for(secs(3))?;

    let refusal = Err(Refusal::TooManyDisks(MOST_DISKS_ON_HOST));
    assert_eq!(world.order(FULL, attach(*next))?, refusal);
    assert_eq!(world.order(FULL, Command::PrepareMigration(*elsewhere))?, refusal);
    world.require(FULL, attach(own[0]))?;
    world.require(FULL, Command::Detach { disk: own[0], force: true })?;
    world.require(FULL, attach(*next))?;
    world.require(FULL, Command::TakeFrom { disk: *elsewhere, from: OTHER.id() })?;
    world.write(FULL, *elsewhere, 0..8)
}
