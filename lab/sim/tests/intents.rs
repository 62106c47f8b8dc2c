//! While a migration is prepared, its guest may be running at either end.

use tandem_log::DiskId;
use tandem_protocol::{Command, Refusal};
use tandem_sim::{Layout, Node, Verdict, World};

const DISK: DiskId = DiskId(1);
const SOURCE: Node = Node(0);
const DESTINATION: Node = Node(1);

fn attach(force: bool) -> Command {
    Command::Attach { disk: DISK, force, accept_loss: false }
}

fn prepared() -> Verdict<World> {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(SOURCE, DISK)?;
    world.write(SOURCE, DISK, 0..8)?;
    world.require(DESTINATION, Command::PrepareMigration(DISK))?;
    Ok(world)
}

#[test]
fn the_source_takes_no_guest_until_the_migration_is_settled() -> Verdict {
    let mut world = prepared()?;
    for command in [attach(false), Command::PrepareMigration(DISK)] {
        assert_eq!(world.order(SOURCE, command)?, Err(Refusal::Migrating(DESTINATION.id())));
    }
    world.write(DESTINATION, DISK, 0..8)?;
    world.require(SOURCE, Command::PrepareMigration(DISK))?;
    world.write(DESTINATION, DISK, 0..8)?;
    world.write(SOURCE, DISK, 0..8)
}

#[test]
fn force_at_the_source_ends_the_intent_and_keeps_the_attachment() -> Verdict {
    let mut world = prepared()?;
    let attachment = world.entry(DISK).attachment;
    for _ in 0..2 {
        world.require(SOURCE, attach(true))?;
        assert_eq!((world.entry(DISK).attachment, world.entry(DISK).migration), (attachment, None));
        world.write(SOURCE, DISK, 0..8)?;
    }
    Ok(())
}
