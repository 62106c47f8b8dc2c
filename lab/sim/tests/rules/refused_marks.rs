//! Stories in which bad sectors keep a volume from taking or showing its stamp or its counter.

use std::ops::Range;

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Command, DiskState, GuestId};
use tandem_sim::{Ask, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

use crate::short_rollbacks::{
    stops_after_a_power_cut, stops_until_put_right, with_snapshot, writing_through,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);
const UNWRITABLE: Fault = Fault::UnwritableSectors(DISK);
const UNREADABLE: Fault = Fault::UnreadableSuperblock(DISK);

#[derive(Clone, Copy)]
enum Place {
    Slot(usize),
    Counter,
}

const EVERY_PLACE: [Place; 3] = [Place::Slot(0), Place::Slot(1), Place::Counter];

fn spoil(world: &mut World, places: &[Place], fault: Fault) {
    let spec = world.entry(DISK).spec.clone();
    for place in places {
        let bytes = match *place {
            Place::Slot(index) => JournalSuperblock::slots(&spec)[index].clone(),
            Place::Counter => JournalSuperblock::counter_sector(&spec),
        };
        world.spoil_sector(DISK, bytes.start / SECTOR_BYTES, fault);
    }
}

pub fn a_volume_that_took_no_mark_loses_what_was_destaged(seed: u64) -> Verdict {
    let mut world = with_snapshot(Layout::plain(3), seed)?;
    let Range { start, end } = JournalSuperblock::extent(&world.entry(DISK).spec);
    (start / SECTOR_BYTES..end / SECTOR_BYTES)
        .for_each(|it| world.spoil_sector(DISK, it, UNWRITABLE));
    world.write(OWNER, DISK, 0..8)?;
    world.command(OWNER, Command::Drain(DISK));
    world.run_for(secs(60))?;
    world.inject(Fault::Destroyed(OWNER));
    world.slip_volume_back(DISK);
    world.lift(UNWRITABLE);
    world.attach(HEIR, DISK)?;
    world.read(HEIR, DISK, 0..8)
}

#[test]
fn a_write_through_waits_while_the_volume_takes_no_mark_and_costs_the_array_little() -> Verdict {
    let mut world = with_snapshot(writing_through(), 1)?;
    world.write(OWNER, DISK, 8..16)?;
    spoil(&mut world, &EVERY_PLACE, UNWRITABLE);
    let before = world.totals().array_write_ops;
    let write = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(60))?);
    let tries = world.totals().array_write_ops - before;
    assert!(tries < 1000, "{tries} writes in a minute");
    world.lift(UNWRITABLE);
    assert!(world.succeeds(write, TIMEOUT)?);
    Ok(())
}

#[test]
fn a_stamp_guards_a_write_through_while_the_counter_is_refused() -> Verdict {
    let mut world = with_snapshot(writing_through(), 1)?;
    world.write(OWNER, DISK, 0..8)?;
    world.snapshot_volume(DISK);
    spoil(&mut world, &[Place::Counter], UNWRITABLE);
    world.write(OWNER, DISK, 0..8)?;
    stops_after_a_power_cut(&mut world)
}

#[test]
fn the_counter_guards_a_drain_while_a_slot_is_refused() -> Verdict {
    for slot in [0, 1] {
        let mut world = with_snapshot(Layout::plain(3), 1)?;
        spoil(&mut world, &[Place::Slot(slot)], UNWRITABLE);
        world.write(OWNER, DISK, 0..8)?;
        world.require(OWNER, Command::Drain(DISK))?;
        world.inject(Fault::Destroyed(OWNER));
        world.inject(Fault::VolumeRolledBack(DISK));
        world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
        world.run_for(secs(5))?;
        stops_until_put_right(&mut world, HEIR)?;
    }
    Ok(())
}

/// The volume has a stamped write that the snapshot lacks, and neither slot can be read.
fn with_hidden_stamp(seed: u64) -> Verdict<World> {
    let mut world = with_snapshot(writing_through(), seed)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.run_for(secs(1))?;
    spoil(&mut world, &[Place::Slot(0), Place::Slot(1)], UNREADABLE);
    Ok(world)
}

pub fn a_volume_goes_back_while_its_stamp_is_hidden(seed: u64) -> Verdict {
    let mut world = with_hidden_stamp(seed)?;
    for slot in JournalSuperblock::slots(&world.entry(DISK).spec) {
        world.spoil_snapshot(DISK, slot.start / SECTOR_BYTES);
    }
    world.inject(Fault::VolumeRolledBack(DISK));
    let read = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(0..8));
    assert!(!world.succeeds(read, secs(30))?);
    world.lift(Fault::VolumeRolledBack(DISK));
    world.lift(UNREADABLE);
    assert!(world.succeeds(read, TIMEOUT)?);
    Ok(())
}

#[test]
fn the_operator_can_vouch_for_a_hidden_stamp_and_the_guest_goes_on() -> Verdict {
    let mut world = with_hidden_stamp(1)?;
    world.inject_for(Fault::ArrayDown, ms(1));
    let read = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(0..8));
    assert!(!world.succeeds(read, secs(30))?);
    assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
    world.require(OWNER, Command::Attach { disk: DISK, force: true, accept_loss: true })?;
    assert!(world.succeeds(read, TIMEOUT)?);
    Ok(())
}

fn trim_on_a_full_pool(layout: Layout) -> Verdict<(World, GuestId)> {
    let mut world = with_snapshot(layout, 1)?;
    world.inject(Fault::Isolated(OWNER));
    world.run_for(secs(3))?;
    world.write(OWNER, DISK, 8..16)?;
    // Every third request for zeros has them allocated.
    world.read(OWNER, DISK, 8..16)?;
    world.snapshot_volume(DISK);
    world.let_trims_pass(DISK);
    world.inject(Fault::VolumeFull(DISK));
    let trim = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Zero(0..8));
    world.run_for(secs(30))?;
    assert!(world.has_changed_since_snapshot(DISK, 0..8), "the trim has freed nothing");
    Ok((world, trim))
}

#[test]
fn a_volume_that_goes_back_does_not_undo_a_trim_on_a_full_pool() -> Verdict {
    let (mut world, trim) = trim_on_a_full_pool(writing_through())?;
    world.restore_volume(DISK);
    world.heal();
    assert!(world.succeeds(trim, TIMEOUT)?);
    world.attach(HEIR, DISK)?;
    world.read(HEIR, DISK, 0..8)
}

#[test]
fn a_trim_that_gets_no_mark_waits_if_its_disk_has_no_mirror_either() -> Verdict {
    let (mut world, trim) = trim_on_a_full_pool(Layout::plain(3))?;
    assert!(world.answer(trim).is_none());
    world.heal();
    assert!(world.succeeds(trim, TIMEOUT)?);
    world.read_back(OWNER, DISK)
}

#[test]
fn a_full_pool_holds_up_no_drain_whose_writes_all_have_their_mark() -> Verdict {
    for layout in [Layout::plain(3), writing_through()] {
        let writes_through = layout.disks[0].spec.policy == tandem_protocol::Policy::WriteThrough;
        let mut world = with_snapshot(layout, 1)?;
        if writes_through {
            world.write(OWNER, DISK, 0..8)?;
        }
        world.inject(Fault::VolumeFull(DISK));
        world.require(OWNER, Command::Drain(DISK))?;
        if writes_through {
            world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        }
    }
    Ok(())
}

#[test]
fn a_counter_that_is_known_to_be_unreadable_holds_up_no_failover() -> Verdict {
    let mut world = with_snapshot(writing_through(), 1)?;
    spoil(&mut world, &[Place::Counter], UNREADABLE);
    world.require(OWNER, Command::Drain(DISK))?;
    for _ in 0..3 {
        let write =
            world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
        let end = world.now() + TIMEOUT;
        // No write mends this sector.
        while world.answer(write).is_none() {
            assert!(world.now() < end, "the write is not answered");
            world.run_for(tandem_sim::us(100))?;
            spoil(&mut world, &[Place::Counter], UNREADABLE);
        }
    }
    world.inject(Fault::Destroyed(OWNER));
    world.attach(HEIR, DISK)?;
    world.read(HEIR, DISK, 0..8)
}
