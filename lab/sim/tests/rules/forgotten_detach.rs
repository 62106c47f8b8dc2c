//! A disk at rest is detached, and then the registry forgets that.

use tandem_log::DiskId;
use tandem_protocol::{Command, Refusal};
use tandem_sim::{Ask, Fault, Node, Verdict, World, secs};

use crate::lost_registry::{scene, strangers, try_at};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const DETACH: Command = Command::Detach { disk: DISK, force: true };

/// The disk is at rest, and its last hosts are down. Returns a host whose flash has failed, and one more.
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

/// The array is away, so the drain that follows leaves nothing on the volume.
pub fn a_host_without_flash_detaches_a_disk(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 4)?;
    world.inject(Fault::ArrayDown);
    world.inject(Fault::Down(mirror));
    world.inject(Fault::FlashFails(OWNER));
    world.require(OWNER, Command::EndAttachment { disk: DISK, force: true })?;
    lose_the_registry(&mut world, OWNER)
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

/// Seed 640040664. None of the disk's last hosts hears of the detach.
fn missed_detach(seed: u64, detach: Command) -> Verdict {
    let (mut world, others @ [_, detacher]) = disk_at_rest(seed)?;
    world.snapshot_registry();
    world.require(detacher, detach)?;
    restore_under_the_first_host(&mut world, others)
}

fn restore_under_the_first_host(world: &mut World, others: [Node; 2]) -> Verdict {
    others.into_iter().for_each(|it| world.inject(Fault::Down(it)));
    world.inject(Fault::RegistryRestored);
    world.lift(Fault::ShutDown(OWNER));
    world.run_for(secs(10))?;
    try_at(world, OWNER, Ask::Write(0..8))
}

pub fn a_detach_is_missed_and_the_registry_restored(seed: u64) -> Verdict {
    missed_detach(seed, DETACH)
}

#[test]
fn a_restore_does_not_undo_a_detach_that_did_not_wait() -> Verdict {
    missed_detach(1, Command::EndAttachment { disk: DISK, force: true })
}

/// The detach is then the attached host's own, and the first host has heard of neither command.
#[test]
fn a_restore_does_not_undo_a_detach_after_an_attach_that_never_reached_the_volume() -> Verdict {
    let (mut world, others @ [_, taker]) = disk_at_rest(1)?;
    world.snapshot_registry();
    world.inject(Fault::ArrayCut(taker));
    world.command(taker, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(3))?;
    assert_eq!(world.entry(DISK).attachment.map(|it| Node::of(it.host)), Some(taker));
    world.command(taker, DETACH);
    world.run_for(secs(3))?;
    world.lift(Fault::ArrayCut(taker));
    world.require(taker, DETACH)?;
    restore_under_the_first_host(&mut world, others)
}
