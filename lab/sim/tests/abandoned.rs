//! Commands that the operator gives up on.

use tandem_protocol::{Action, Command, RegistryOp};
use tandem_sim::{Fault, Layout, Node, Trap, Verdict, World, ms, secs};

const SOURCE: Node = Node(0);
const DESTINATION: Node = Node(1);

#[test]
fn a_world_is_not_at_rest_until_an_abandoned_finish_has_moved_its_disk() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(SOURCE, disk)?;
    world.require(DESTINATION, Command::PrepareMigration(disk))?;

    // The destination's next request is lost without a hint, so it waits for half a second.
    world.set_weather(tandem_sim::Weather { missing_hint: 1, ..Default::default() });
    world.inject(Fault::Cut(DESTINATION, SOURCE));
    let finish = world.command(DESTINATION, Command::FinishMigration(disk)).expect("it runs");
    world.run_for(ms(50))?;
    world.abandon(finish);
    world.heal();

    world.check_drain()?;
    assert_eq!(world.entry(disk).attachment.map(|right| right.host), Some(DESTINATION.id()));
    world.read_back(DESTINATION, disk)
}

#[test]
fn a_world_is_not_at_rest_while_the_swap_of_an_abandoned_prepare_is_on_its_way() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    let disk = world.disks()[0];
    world.attach(SOURCE, disk)?;
    world.check_drain()?;

    // The destination reads the entry, and its swap is held up.
    let bait = |action: &Action| {
        matches!(action, Action::Registry { request: RegistryOp::CompareAndSwap { .. }, .. })
    };
    world.set_trap(Trap { bait, before: true, fault: Fault::RegistryStalls, lasts: secs(60) });
    let prepare = world.command(DESTINATION, Command::PrepareMigration(disk)).expect("it runs");
    world.run_for(ms(50))?;
    world.abandon(prepare);
    world.heal();
    assert_eq!(world.entry(disk).migration, None);

    world.check_drain()?;
    assert_eq!(world.entry(disk).migration.map(|intent| intent.host), Some(DESTINATION.id()));
    world.require(SOURCE, Command::AbortMigration(disk))?;
    world.attach(SOURCE, disk)?;
    world.read_back(SOURCE, disk)
}
