//! A detach is made at a host whose ledger does not work, and then the registry is lost.

use tandem_log::DiskId;
use tandem_protocol::{Command, Refusal};
use tandem_sim::{Ask, Fault, Node, Verdict, World, secs};

use crate::lost_registry::{scene, strangers, try_at};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const DETACH: Command = Command::Detach { disk: DISK, force: true };

/// The disk is at rest, so its detach leaves nothing on the volume, and its last hosts are down. Returns a
/// host whose flash has failed, and one more.
fn disk_at_rest(seed: u64) -> Verdict<(World, [Node; 2])> {
    let (mut world, mirror) = scene(seed, 4)?;
    let others = strangers(mirror);
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject(Fault::ShutDown(OWNER));
    world.run_for(secs(5))?;
    world.inject(Fault::Down(mirror));
    world.inject(Fault::FlashFails(others[0]));
    Ok((world, others))
}

fn lose_the_registry(world: &mut World, flashless: Node) -> Verdict {
    world.inject(Fault::Down(flashless));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    assert_eq!(world.recover(false)?, []);
    world.run_for(secs(10))?;
    try_at(world, OWNER, Ask::Read(0..8))
}

pub fn a_host_without_flash_detaches_a_disk(seed: u64) -> Verdict {
    let (mut world, [flashless, _]) = disk_at_rest(seed)?;
    world.require(flashless, DETACH)?;
    lose_the_registry(&mut world, flashless)
}

#[test]
fn a_detach_that_no_ledger_can_record_fails_until_one_can() -> Verdict {
    let (mut world, [flashless, other]) = disk_at_rest(614_000_000)?;
    world.inject(Fault::Down(other));
    assert_eq!(world.order(flashless, DETACH)?, Err(Refusal::NoLedger));
    world.lift(Fault::Down(other));
    world.require(flashless, DETACH)?;
    lose_the_registry(&mut world, flashless)?;
    assert_eq!(world.entry(DISK).attachment, None);
    Ok(())
}
