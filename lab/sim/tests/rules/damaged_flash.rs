//! Scenes in which a start must find, or doubt, a record that has only one copy left.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskState, FORMATS, GuestError};
use tandem_sim::{
    Ask, Defect, DiskLayout, Fault, Layout, Node, Promise, Verdict, Violation, Weather, World, ms,
    secs,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);

/// Two hosts that destage nothing unasked, with the disk attached to the first.
fn scene(mut layout: Layout, seed: u64) -> Verdict<World> {
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    Ok(world)
}

/// The erasure loses nothing, so nobody notices it. The next write goes into the open segment.
pub fn clean_flash_is_erased(seed: u64) -> Verdict {
    let mut world = scene(Layout::plain(2), seed)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject(Fault::FlashErased(OWNER));
    world.run_for(secs(12))?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.inject_for(Fault::Wiped(MIRROR), ms(1));
    world.read_back(OWNER, DISK)
}

/// The same, but the flash finishes the record and the segment's new label in any order.
pub fn power_fails_on_slow_flash_that_was_erased(seed: u64) -> Verdict {
    let mut world = scene(Layout::plain(2), seed)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject(Fault::FlashErased(OWNER));
    world.run_for(secs(12))?;
    world.set_weather(Weather { late_flash: 3, ..Weather::default() });
    world.write(OWNER, DISK, 0..8)?;
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.inject_for(Fault::Wiped(MIRROR), ms(1));
    world.set_weather(Weather::default());
    world.read_back(OWNER, DISK)
}

/// Both hosts lose power in the middle of a write. Those before it were acknowledged, and have filled
/// up to two segments.
pub fn power_fails_on_large_physical_sectors(seed: u64) -> Verdict {
    let mut layout = Layout::plain(2);
    layout.hosts.iter_mut().for_each(|host| host.physical_bytes = 4096);
    let mut world = scene(layout, seed)?;
    for block in 0..=seed % 40 {
        world.write(OWNER, DISK, 8 * block..8 * block + 1 + (seed + block) % 8)?;
    }
    world.inject_for(Fault::FlashIsSlow(OWNER), ms(10));
    world.inject_for(Fault::FlashIsSlow(MIRROR), ms(10));
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    world.ask(connection, Ask::Write(512..520));
    world.run_for(ms(2))?;
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.read_back(OWNER, DISK)
}

#[test]
fn no_power_cut_harms_an_acknowledged_write_on_large_physical_sectors() -> Verdict {
    (0..200).try_for_each(power_fails_on_large_physical_sectors)
}

/// The owner's flash is lost. The mirror's start finds its last record unreadable, and nobody has seen
/// that three earlier segments are damaged too.
pub fn the_last_copy_rots_in_several_segments(seed: u64) -> Verdict {
    let mut layout = Layout::plain(2);
    layout.hosts.iter_mut().for_each(|host| host.tuning.scrub_bytes_per_second = 0);
    let mut world = scene(layout, seed)?;
    (0..16).try_for_each(|part| world.write(OWNER, DISK, 64 * part..64 * (part + 1)))?;
    world.run_for(secs(5))?;
    world.allow_loss();
    let records = world.record_offsets(MIRROR, DISK);
    for record in records.iter().step_by(4).take(3) {
        world.alter_flash(MIRROR, record + 1024, |sector| sector.fill(7));
    }
    let last = *records.last().expect("the mirror has the writes");
    world.spoil_flash(MIRROR, last..last + 1, Defect::Lost);
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.inject_for(Fault::Wiped(OWNER), ms(1));
    world.run_for(secs(20))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Lost));
    world.accept_loss(DISK)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.read_back(OWNER, DISK)
}

#[test]
fn one_acceptance_covers_damage_that_nobody_had_read() -> Verdict {
    (0..20).try_for_each(the_last_copy_rots_in_several_segments)
}

/// What is wrong with the segment that has the last copy of a write.
#[derive(Clone, Copy, Debug)]
enum Damage {
    /// The record cannot be read, and is the segment's first.
    OnlyRecord,
    /// It cannot be read, and those before it have been destaged.
    LastRecord,
    /// Neither can the label, so the segment may be any disk's.
    BothEnds,
}

const OTHER_DISK: DiskId = DiskId(2);
const SEGMENT_BYTES: u64 = 128 << 10;

/// Has another disk's writes go twice round the mirror's flash.
fn reuse_mirrors_flash(world: &mut World) -> Verdict {
    for _ in 0..16 {
        world.write(MIRROR, OTHER_DISK, 0..1024)?;
        world.require(MIRROR, Command::Drain(OTHER_DISK))?;
    }
    world.run_for(secs(2))
}

/// The disk says `lost`. Its mirror then goes on with another disk, and restarts.
fn lose_and_restart(seed: u64, damage: Damage) -> Verdict<World> {
    let mut layout = Layout::plain(2);
    layout.disks.push(DiskLayout::new(OTHER_DISK.0, 1 << 20));
    for host in &mut layout.hosts {
        (host.geometry.segments, host.shards) = (32, 1 + seed as usize % 3);
    }
    let mut world = scene(layout, seed)?;
    if matches!(damage, Damage::LastRecord) {
        world.write(OWNER, DISK, 0..8)?;
        world.require(OWNER, Command::Drain(DISK))?;
    }
    world.write(OWNER, DISK, 0..8)?;
    world.allow_loss();
    let record = world.record_offsets(MIRROR, DISK).pop().expect("the mirror has the write");
    world.inject_for(Fault::Wiped(OWNER), ms(1));
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.spoil_flash(MIRROR, record..record + 1, Defect::Lost);
    if matches!(damage, Damage::BothEnds) {
        let label = record + SEGMENT_BYTES - 512;
        world.spoil_flash(MIRROR, label..label + 1, Defect::Lost);
    }
    world.run_for(secs(5))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Lost), "{damage:?}");
    world.attach(MIRROR, OTHER_DISK)?;
    reuse_mirrors_flash(&mut world)?;
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.run_for(secs(5))?;
    Ok(world)
}

/// Both copies of a large write's first parts are lost while its guest still waits. A small write that
/// has yet to commit waits too, and has lost nothing.
pub fn a_large_write_spans_a_loss(seed: u64) -> Verdict {
    let mut layout = Layout::plain(2);
    // The large write takes 10 ms to cross the link, so after 3 ms only its start has committed.
    layout.speeds.link_bytes_per_second = 100_000_000;
    let mut world = scene(layout, seed)?;
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    let large = world.ask(connection, Ask::Write(8..2048));
    world.run_for(ms(3))?;
    world.allow_loss();
    world.inject_for(Fault::ArrayDown, secs(20));
    world.inject(Fault::FlashErased(OWNER));
    world.inject(Fault::Destroyed(MIRROR));
    let small = world.ask(connection, Ask::Write(0..8));
    world.run_for(secs(5))?;
    world.retire(MIRROR);
    world.run_for(secs(10))?;
    assert_eq!((world.state(DISK)?, world.answer(large)), (Some(DiskState::Lost), None));
    world.accept_loss(DISK)?;
    assert!(world.succeeds(small, secs(10))?);
    if world.succeeds(large, secs(10))? {
        let detail = "a write was acknowledged after the loss of its first parts".into();
        return Err(Violation { promise: Promise::Protection, detail });
    }
    assert!(matches!(world.answer(large), Some((Err(GuestError::Damaged), _))));
    world.read_back(OWNER, DISK)
}

/// The same loss, but the owner keeps its epoch, and the array returns and takes the rest of the write.
pub fn a_large_write_ends_after_a_loss(seed: u64) -> Verdict {
    let mut layout = Layout::plain(2);
    layout.speeds.link_bytes_per_second = 100_000_000;
    let mut world = scene(layout, seed)?;
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    let large = world.ask(connection, Ask::Write(8..2048));
    world.run_for(ms(3))?;
    world.allow_loss();
    world.inject_for(Fault::ArrayDown, secs(20));
    world.inject(Fault::FlashErased(OWNER));
    world.inject(Fault::Destroyed(MIRROR));
    world.run_for(secs(5))?;
    world.retire(MIRROR);
    world.run_for(secs(10))?;
    assert_eq!((world.state(DISK)?, world.answer(large)), (Some(DiskState::Lost), None));
    if world.succeeds(large, secs(60))? {
        let detail = "a write was acknowledged after the loss of its first parts".into();
        return Err(Violation { promise: Promise::Protection, detail });
    }
    assert!(matches!(world.answer(large), Some((Err(GuestError::Damaged), _))));
    Ok(())
}

#[test]
fn a_large_write_outlives_the_loss_of_a_record_that_lies_between_its_parts() -> Verdict {
    for seed in 0..10 {
        let mut layout = Layout::plain(2);
        layout.speeds.link_bytes_per_second = 100_000_000;
        let mut world = scene(layout, seed)?;
        let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
        let large = world.ask(connection, Ask::Write(8..2048));
        world.run_for(ms(3))?;
        world.write(OWNER, DISK, 0..8)?;
        world.allow_loss();
        world.inject_for(Fault::ArrayDown, secs(20));
        world.rot_data(OWNER, DISK, 0);
        world.inject(Fault::Destroyed(MIRROR));
        world.run_for(secs(5))?;
        world.retire(MIRROR);
        world.ask(connection, Ask::Read(0..8));
        world.run_for(secs(10))?;
        assert_eq!((world.state(DISK)?, world.answer(large)), (Some(DiskState::Lost), None));
        assert!(world.succeeds(large, secs(60))?, "seed {seed}: {:?}", world.answer(large));
        world.read(OWNER, DISK, 8..2048)?;
        world.accept_loss(DISK)?;
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

pub fn the_last_copy_has_bad_sectors(seed: u64) -> Verdict {
    let mut world = lose_and_restart(seed, Damage::OnlyRecord)?;
    if world.state(DISK)? == Some(DiskState::Lost) {
        world.accept_loss(DISK)?;
    }
    world.read_back(OWNER, DISK)
}

#[test]
fn a_disk_stays_lost_after_a_restart_whichever_sectors_hide_its_last_write() -> Verdict {
    for damage in [Damage::OnlyRecord, Damage::LastRecord, Damage::BothEnds] {
        for seed in 0..3 {
            let mut world = lose_and_restart(seed, damage)?;
            assert_eq!(world.state(DISK)?, Some(DiskState::Lost), "{damage:?}");
        }
    }
    Ok(())
}

#[test]
fn once_the_loss_is_accepted_the_segment_is_mended_and_one_copy_is_enough_again() -> Verdict {
    for damage in [Damage::OnlyRecord, Damage::BothEnds] {
        for seed in 0..3 {
            let mut world = lose_and_restart(seed, damage)?;
            world.accept_loss(DISK)?;
            reuse_mirrors_flash(&mut world)?;
            world.write(OWNER, DISK, 0..8)?;
            world.inject_for(Fault::Wiped(OWNER), ms(1));
            world.inject_for(Fault::Down(MIRROR), ms(1));
            world.read_back(OWNER, DISK)?;
        }
    }
    Ok(())
}

/// The scrub finds the rot while the owner is away. After the restart it is too slow to matter.
pub fn a_mirror_restarts_with_known_rot(seed: u64) -> Verdict {
    let layout = Layout { format: FORMATS.oldest + seed as u16 % 2, ..Layout::plain(2) };
    let mut tuning = layout.hosts[MIRROR.0].tuning;
    let mut world = scene(layout, seed)?;
    let cuts = [OWNER, MIRROR].map(Fault::ArrayCut);
    cuts.into_iter().for_each(|cut| world.inject(cut));
    // The first segment gets its summary.
    (0..512).step_by(8).try_for_each(|first| world.write(OWNER, DISK, first..first + 8))?;
    let record = world.record_offsets(MIRROR, DISK)[1];
    world.inject(Fault::Down(OWNER));
    world.alter_flash(MIRROR, record + 1024, |sector| sector.fill(7));
    world.run_for(secs(10))?;
    (tuning.hold, tuning.scrub_bytes_per_second) = (secs(3600), 0);
    world.retune(MIRROR, tuning);
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.lift(Fault::Down(OWNER));
    world.lift(cuts[0]);
    world.write(OWNER, DISK, 512..520)?;
    world.inject(cuts[0]);
    world.run_for(secs(10))?;
    world.inject_for(Fault::Wiped(OWNER), ms(1));
    cuts.into_iter().for_each(|cut| world.lift(cut));
    world.read_back(OWNER, DISK)
}

#[test]
fn known_rot_is_repaired_after_a_restart_in_either_format() -> Verdict {
    (0..6).try_for_each(a_mirror_restarts_with_known_rot)
}

/// The write's segment has no summary, so a start finds only the records that are intact.
#[test]
fn a_restart_does_not_forget_that_the_last_write_has_rotted() -> Verdict {
    let mut world = scene(Layout::plain(2), 1)?;
    world.write(OWNER, DISK, 0..8)?;
    world.allow_loss();
    world.inject(Fault::Wiped(OWNER));
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.run_for(secs(20))?;
    world.rot_data(MIRROR, DISK, 0);
    world.run_for(secs(20))?;
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.run_for(secs(1))?;
    world.lift(Fault::Wiped(OWNER));
    world.run_for(secs(10))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Lost));
    Ok(())
}
