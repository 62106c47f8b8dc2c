//! A superblock vouches for its volume as an image only while it is one.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Change, Command, Policy};
use tandem_sim::{Ask, Fault, JOB, Layout, Node, Promise, Verdict, Violation, World, ms, secs};

use crate::lost_registry::{scene, spoil_superblock};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const UNWRITABLE: Fault = Fault::UnwritableSectors(DISK);

/// How the checkpoint ends.
#[derive(Clone, Copy, Debug)]
enum End {
    Released,
    Expired,
}

const ENDS: [End; 2] = [End::Released, End::Expired];

/// Whether `disk add` would take a snapshot of the volume as it is now.
fn is_vouched_for(world: &World) -> bool {
    let facts = world.volume_facts(&world.entry(DISK).spec).expect("the array is up");
    facts.unfinished_entry().is_none() || facts.vouches_for_an_image()
}

fn spoil_slots(world: &mut World) {
    spoil_superblock(world, Fault::UnwritableSectors);
}

fn spoil_slots_and_counter(world: &mut World) {
    spoil_slots(world);
    let counter = JournalSuperblock::counter_sector(&world.entry(DISK).spec);
    world.spoil_sector(DISK, counter.start / SECTOR_BYTES, UNWRITABLE);
}

/// The volume is a checkpoint's image, and the log has a later write. `spoil` keeps the superblock from
/// showing the checkpoint's end.
fn ends_unnoted(end: End, spoil: fn(&mut World), seed: u64) -> Verdict<World> {
    let (mut world, _) = scene(seed, 3)?;
    let (keep_for_seconds, to_array) = (10, true);
    let begin = Command::Checkpoint {
        disk: DISK,
        keep_for_seconds,
        to_array,
        job: JOB,
        since: None,
        begun_by: None,
    };
    world.require(OWNER, begin)?;
    assert!(is_vouched_for(&world));
    world.snapshot_volume(DISK);
    world.write(OWNER, DISK, 8..16)?;
    spoil(&mut world);
    if let End::Released = end {
        world.require(OWNER, Command::ReleaseCheckpoint(DISK, Some(JOB)))?;
    }
    world.run_for(secs(11))?;
    assert_eq!(world.entry(DISK).held_checkpoint(), None);
    Ok(world)
}

fn goes_on_after(end: End, spoil: fn(&mut World), seed: u64) -> Verdict<World> {
    let mut world = ends_unnoted(end, spoil, seed)?;
    world.inject_for(Fault::Down(OWNER), ms(1));
    watch_volume(&mut world).map(|()| world)
}

/// Fails if at any step the volume's data has changed, and its superblock still vouches for it.
fn watch_volume(world: &mut World) -> Verdict {
    let is_torn = |world: &mut World| {
        Ok(world.has_changed_since_snapshot(DISK, 0..32) && is_vouched_for(world))
    };
    if world.run_until(secs(30), is_torn)? {
        let detail = "the superblock vouches for a volume that has changed".into();
        return Err(Violation { promise: Promise::Checkpoint, detail });
    }
    Ok(())
}

fn drains_once_it_can(end: End, seed: u64) -> Verdict {
    let mut world = goes_on_after(end, spoil_slots_and_counter, seed)?;
    world.command(OWNER, Command::Drain(DISK));
    watch_volume(&mut world)?;
    world.lift(UNWRITABLE);
    watch_volume(&mut world)?;
    assert!(world.has_changed_since_snapshot(DISK, 8..16), "{end:?}");
    world.read_back(OWNER, DISK)
}

pub fn a_superblock_keeps_a_released_checkpoint(seed: u64) -> Verdict {
    drains_once_it_can(End::Released, seed)
}

#[test]
fn destage_waits_while_the_superblock_has_a_checkpoint_that_has_ended() -> Verdict {
    ENDS.into_iter().try_for_each(|end| drains_once_it_can(end, 1))
}

#[test]
fn a_write_through_waits_while_the_superblock_has_a_checkpoint_that_has_ended() -> Verdict {
    for end in ENDS {
        let mut world = goes_on_after(end, spoil_slots_and_counter, 1)?;
        [Node(1), Node(2)].into_iter().for_each(|node| world.inject(Fault::Down(node)));
        watch_volume(&mut world)?;
        world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(16..24));
        watch_volume(&mut world)?;
        world.lift(UNWRITABLE);
        watch_volume(&mut world)?;
        assert!(world.has_changed_since_snapshot(DISK, 16..24), "{end:?}");
    }
    Ok(())
}

#[test]
fn the_counter_withdraws_a_checkpoint_from_slots_that_cannot_be_written() -> Verdict {
    for end in ENDS {
        let mut world = goes_on_after(end, spoil_slots, 1)?;
        world.command(OWNER, Command::Drain(DISK));
        watch_volume(&mut world)?;
        assert!(world.has_changed_since_snapshot(DISK, 8..16), "{end:?}");
    }
    Ok(())
}

#[test]
fn a_caretaker_changes_nothing_while_the_superblock_has_a_checkpoint_that_has_ended() -> Verdict {
    let mut world = ends_unnoted(End::Released, spoil_slots_and_counter, 1)?;
    world.inject(Fault::Down(OWNER));
    (0..4).try_for_each(|_| watch_volume(&mut world))?;
    let caretaker = Node::of(world.entry(DISK).owner.expect("its epoch is open").host);
    assert_ne!(caretaker, OWNER);
    world.command(caretaker, Command::Drain(DISK));
    watch_volume(&mut world)?;
    world.lift(UNWRITABLE);
    watch_volume(&mut world)?;
    assert!(world.has_changed_since_snapshot(DISK, 8..16));
    Ok(())
}

#[test]
fn a_disk_that_is_set_to_write_through_is_vouched_for_once_its_log_is_destaged() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    (0..64).try_for_each(|at| world.write(OWNER, DISK, at * 32..at * 32 + 8))?;
    let change = Change::Protection { copies: None, policy: Some(Policy::WriteThrough) };
    world.require(OWNER, Command::Change(DISK, change.into(), None))?;
    assert!(!is_vouched_for(&world));
    world.run_for(secs(600))?;
    assert!(is_vouched_for(&world));
    Ok(())
}
