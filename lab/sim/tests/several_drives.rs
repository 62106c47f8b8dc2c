//! Hosts with several drives.

use std::collections::BTreeSet;

use tandem_log::{DiskId, Geometry};
use tandem_protocol::{Command, DiskState, Refusal};
use tandem_sim::DriveFault::{self, *};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs, us};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);

/// Two hosts with three drives of 4 MiB each, and a disk with so many dirty sectors.
fn dirty_disk(sectors: u64, seed: u64) -> Verdict<World> {
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(DISK.0, sectors * 512)];
    for host in &mut layout.hosts {
        (host.drives, host.geometry.segments, host.shards) = (3, 32, 1 + seed as usize % 3);
        host.tuning.hold = secs(3600);
    }
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.snapshot(MIRROR);
    world.inject(Fault::ArrayCut(OWNER));
    write(&mut world, sectors)?;
    Ok(world)
}

fn write(world: &mut World, sectors: u64) -> Verdict {
    (0..sectors).step_by(16).try_for_each(|first| world.write(OWNER, DISK, first..first + 16))
}

fn newest_bay(world: &World, node: Node) -> usize {
    world.record_bays(node, DISK).pop().expect("the host has records")
}

fn strike(world: &mut World, fault: DriveFault, node: Node) -> Fault {
    let fault = Fault::Drive(fault, node, newest_bay(world, node));
    world.inject(fault);
    fault
}

fn is_protected(world: &mut World) -> Verdict<bool> {
    let figures = world.disk_report(DISK)?.and_then(|report| report.figures);
    Ok(figures.is_some_and(|it| it.underprotected_bytes == 0))
}

/// The mirror restarts on the way, so its segments begin at other records than the owner's.
#[test]
fn both_copies_of_a_record_are_on_large_drives_in_the_same_bay() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(DISK.0, 32 << 20)];
    for host in &mut layout.hosts {
        (host.drives, host.geometry.segments, host.tuning.hold) = (3, 1024, secs(3600));
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(2))?;
    world.inject(Fault::ArrayCut(OWNER));
    write(&mut world, 4000)?;
    world.inject_for(Fault::Down(MIRROR), ms(1));
    world.lift(Fault::ArrayCut(OWNER));
    world.run_for(secs(2))?;
    write(&mut world, 32_000)?;
    let bays = world.record_bays(OWNER, DISK);
    assert_eq!(BTreeSet::from_iter(&bays).len(), 3);
    assert!(bays.len() >= 2000 && bays == world.record_bays(MIRROR, DISK));
    world.read_back(OWNER, DISK)
}

#[test]
fn one_disk_spreads_over_all_drives_and_holds_more_than_any_of_them() -> Verdict {
    for seed in 0..3 {
        let mut world = dirty_disk(12_000, seed)?;
        for node in [OWNER, MIRROR] {
            let bays = world.record_bays(node, DISK);
            let counts = [0, 1, 2].map(|bay| bays.iter().filter(|it| **it == bay).count());
            assert!(counts.iter().all(|count| (225..275).contains(count)), "{counts:?}");
            world.inject_for(Fault::Down(node), ms(1));
        }
        world.lift(Fault::ArrayCut(OWNER));
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

#[test]
fn a_bad_drive_costs_only_its_own_copies_and_its_host_stays_in_write_back() -> Verdict {
    for (seed, fault) in (0..).zip([Dies, Fails, FailsWrites, Stalls, IsUnrecognisable]) {
        for (node, other) in [(OWNER, MIRROR), (MIRROR, OWNER)] {
            let mut world = dirty_disk(4096, seed)?;
            let (write_set, bay) = (world.entry(DISK).write_set.clone(), newest_bay(&world, node));
            strike(&mut world, fault, node);
            write(&mut world, 1024)?;
            world.run_for(secs(5))?;
            assert!(is_protected(&mut world)?, "{fault:?}");
            assert_eq!(world.state(DISK)?, Some(DiskState::WriteBack));
            assert_eq!(world.entry(DISK).write_set, write_set);
            let repaired = world.report(OWNER)?.expect("it runs").counters.repaired_bytes;
            assert!((500_000..1_000_000).contains(&repaired), "{fault:?}: {repaired}");

            world.inject(Fault::Drive(Dies, node, bay));
            world.inject_for(Fault::Wiped(other), secs(1));
            world.lift(Fault::ArrayCut(OWNER));
            world.read_back(OWNER, DISK)?;
        }
    }
    Ok(())
}

#[test]
fn a_takeover_adopts_the_last_copy_from_a_drive_that_is_only_suspect() -> Verdict {
    for fault in [FailsWrites, IsUnrecognisable] {
        let mut world = dirty_disk(1024, 1)?;
        strike(&mut world, fault, MIRROR);
        world.inject_for(Fault::Wiped(OWNER), secs(1));
        world.lift(Fault::ArrayCut(OWNER));
        world.read_back(OWNER, DISK)?;
        let drives = world.report(MIRROR)?.expect("it runs").drives;
        assert_eq!(drives.iter().filter(|it| !it.state.is_working()).count(), 1);
    }
    Ok(())
}

#[test]
fn a_loss_cannot_be_accepted_while_the_drive_with_the_last_copy_may_return() -> Verdict {
    for (seed, fault) in (0..).zip([Fails, Stalls, IsAbsent]) {
        let mut world = dirty_disk(1024, seed)?;
        let fault = strike(&mut world, fault, MIRROR);
        world.inject_for(Fault::Wiped(OWNER), secs(3));
        world.lift(Fault::ArrayCut(OWNER));
        world.run_for(secs(300))?;
        let id =
            world.command(OWNER, Command::Attach { disk: DISK, force: true, accept_loss: true });
        world.run_for(secs(10))?;
        assert!(!matches!(id.and_then(|id| world.result(id)), Some(Ok(_))));
        assert_eq!(world.state(DISK)?, Some(DiskState::Waiting), "{fault:?}");
        world.lift(fault);
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

#[test]
fn an_old_copy_of_a_drive_is_not_believed() -> Verdict {
    let mut world = dirty_disk(1024, 1)?;
    world.inject(Fault::RegistryCut(OWNER));
    world.run_for(secs(3))?;
    let fault = strike(&mut world, RolledBack, MIRROR);
    world.lift(fault);
    world.inject(Fault::Wiped(OWNER));
    world.heal();
    world.run_for(secs(30))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
    Ok(())
}

#[test]
fn a_power_cut_some_minutes_after_a_drive_has_died_needs_no_operator() -> Verdict {
    for (seed, node) in (1..).zip([OWNER, MIRROR]) {
        let mut world = dirty_disk(1024, seed)?;
        strike(&mut world, Dies, node);
        world.lift(Fault::ArrayCut(OWNER));
        for _ in 0..600 {
            world.run_for(ms(250))?;
            world.write(OWNER, DISK, 0..1)?;
        }
        [OWNER, MIRROR].into_iter().for_each(|it| world.inject_for(Fault::Down(it), secs(1)));
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

#[test]
fn a_removal_that_a_crash_cuts_short_loses_nothing_and_can_be_run_again() -> Verdict {
    let mut outcomes = BTreeSet::new();
    for step in 0..60 {
        let mut world = dirty_disk(1024, step)?;
        let drive = world.drive_id(MIRROR, newest_bay(&world, MIRROR));
        world.inject(Fault::Wiped(OWNER));
        world.command(MIRROR, Command::RemoveDrive { drive, force: false });
        world.run_for(us(10).mul_f64(1.2f64.powi(step as i32)))?;
        outcomes.insert(world.roster(MIRROR).is_member(drive));
        world.inject_for(Fault::Down(MIRROR), ms(1));
        world.run_for(secs(1))?;
        world.require(MIRROR, Command::RemoveDrive { drive, force: false })?;
        assert!(world.run_until(TIMEOUT, |world| Ok(world.has_all_drives(MIRROR)))?);
        world.heal();
        world.read_back(OWNER, DISK)?;
    }
    assert_eq!(outcomes.len(), 2);
    Ok(())
}

#[test]
fn a_drive_whose_addition_a_crash_cuts_short_joins_at_the_next_start() -> Verdict {
    for step in 0..60 {
        let mut layout = Layout::plain(2);
        layout.hosts.iter_mut().for_each(|it| (it.drives, it.shards) = (3, 1 + step as usize % 3));
        let mut world = World::new(layout, step);
        world.run_for(ms(1) + us(10 * step))?;
        world.inject_for(Fault::Down(MIRROR), ms(1));
        world.run_for(secs(2))?;
        assert!(world.has_all_drives(MIRROR), "step {step}");
        world.attach(OWNER, DISK)?;
        write(&mut world, 1024)?;
        assert_eq!(BTreeSet::from_iter(world.record_bays(MIRROR, DISK)).len(), 3);
    }
    Ok(())
}

#[test]
fn a_removal_without_room_waits_for_destage() -> Verdict {
    let mut world = dirty_disk(15_200, 1)?;
    let removal = Command::RemoveDrive { drive: world.drive_id(MIRROR, 0), force: false };
    let id = world.command(MIRROR, removal).expect("the host runs");
    world.run_for(secs(10))?;
    assert!(world.result(id).is_none() && is_protected(&mut world)?);
    world.heal();
    assert!(world.run_until(TIMEOUT, |world| Ok(world.result(id).is_some_and(Result::is_ok)))?);
    world.read_back(OWNER, DISK)
}

#[test]
fn a_world_is_not_at_rest_until_a_host_that_began_without_flash_has_restarted() -> Verdict {
    let mut world = dirty_disk(16, 1)?;
    world.heal();
    world.require(OWNER, Command::Drain(DISK))?;
    (0..3).for_each(|bay| world.inject(Fault::Drive(IsAbsent, OWNER, bay)));
    world.run_for(ms(10_100))?;
    world.heal();
    world.check_drain()?;
    assert!(world.has_all_drives(OWNER));
    world.read_back(OWNER, DISK)
}

/// The first drive's segments all look erased, so none may take the write that would end its probation.
#[test]
fn a_missing_drive_can_be_given_up_while_the_only_other_stays_suspect() -> Verdict {
    let mut world = dirty_disk(1024, 1)?;
    let missing = [1, 2].map(|bay| world.drive_id(MIRROR, bay));
    [OWNER, MIRROR].into_iter().for_each(|it| world.inject_for(Fault::Down(it), ms(1)));
    (1..3).for_each(|bay| world.inject(Fault::Drive(Dies, MIRROR, bay)));
    for offset in (0..4 << 20).step_by(512) {
        world.alter_flash(MIRROR, offset, |sector| sector.fill(0));
    }
    world.lift(Fault::ArrayCut(OWNER));
    world.run_for(secs(1))?;
    world.inject_for(Fault::Drive(Stalls, MIRROR, 0), secs(5));
    world.run_for(secs(60))?;
    assert!(world.report(MIRROR)?.expect("it runs").flash_failing);
    assert_eq!(world.state(DISK)?, Some(DiskState::Waiting));
    for drive in missing {
        world.require(MIRROR, Command::RemoveDrive { drive, force: true })?;
    }
    world.read_back(OWNER, DISK)?;
    world.heal();
    world.check_drives()
}

#[test]
fn a_host_that_has_lost_every_drive_says_so_and_comes_back_after_a_restart() -> Verdict {
    let mut world = dirty_disk(1024, 1)?;
    let drive = world.drive_id(MIRROR, 0);
    (0..3).for_each(|bay| world.inject(Fault::Drive(Dies, MIRROR, bay)));
    world.heal();
    world.run_for(secs(10))?;
    let id = world.command(MIRROR, Command::RemoveDrive { drive, force: true });
    world.run_for(secs(1))?;
    assert!(matches!(id.and_then(|id| world.result(id)), Some(Err(Refusal::LastDrive))));
    world.restart_hosts_without_drives()?;
    world.check_drives()?;
    world.read_back(OWNER, DISK)
}

#[test]
fn the_restart_of_a_host_without_drives_hides_no_other_hang() -> Verdict {
    for hangs in [false, true] {
        let mut world = dirty_disk(64, 1)?;
        (0..3).for_each(|bay| world.inject(Fault::Drive(Dies, OWNER, bay)));
        world.heal();
        if hangs {
            world.inject(Fault::Paused(OWNER));
        }
        world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
        let verdict = world.restart_hosts_without_drives();
        assert_eq!(verdict.map_err(|it| it.detail.contains("hangs")).err(), hangs.then_some(true));
    }
    Ok(())
}

#[test]
fn what_is_written_to_a_dead_drive_lands_on_no_other() -> Verdict {
    for seed in 0..12 {
        let mut world = dirty_disk(64, seed)?;
        world.inject(Fault::Drive(IsAbsent, MIRROR, 0));
        world.run_for(secs(3))?;
        let ledger = Geometry { segments: 32, ..Layout::plain(2).hosts[0].geometry }.ledger();
        let ledger_of_absent_drive = |world: &mut World| {
            let mut bytes = Vec::new();
            for offset in ledger.clone().step_by(512) {
                world.alter_flash(MIRROR, offset, |sector| bytes.extend_from_slice(sector));
            }
            bytes
        };
        let before = ledger_of_absent_drive(&mut world);
        world.inject(Fault::Drive(Dies, MIRROR, 2));
        write(&mut world, 64)?;
        world.run_for(secs(3))?;
        assert!(ledger_of_absent_drive(&mut world) == before, "seed {seed}");
    }
    Ok(())
}

#[test]
fn of_removals_of_all_drives_at_once_the_last_is_refused_without_delay() -> Verdict {
    for step in 0..30 {
        let mut world = dirty_disk(16, step)?;
        world.heal();
        world.require(OWNER, Command::Drain(DISK))?;
        let mut removals = Vec::new();
        for bay in 0..3 {
            let drive = world.drive_id(MIRROR, bay);
            removals.extend(world.command(MIRROR, Command::RemoveDrive { drive, force: false }));
            world.run_for(us(5 * step))?;
        }
        world.run_for(ms(100))?;
        let mut results = Vec::from_iter(removals.iter().map(|id| world.result(*id)));
        results.retain(|result| !matches!(result, Some(Ok(_))));
        assert!(matches!(results[..], [Some(Err(Refusal::LastDrive))]), "{step}: {results:?}");
    }
    Ok(())
}

#[test]
fn a_missing_drive_is_let_go_although_a_late_ledger_lists_a_disk_that_has_left() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.hosts[OWNER.0].drives = 2;
    let mut world = World::new(layout, 1);
    // A record on the flash would make the host follow the disk anyway, so nothing is written.
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::Down(OWNER));
    world.inject(Fault::Drive(Dies, OWNER, 0));
    world.inject(Fault::FlashStalls(OWNER));
    world.lift(Fault::Down(OWNER));
    world.run_for(secs(5))?;
    world.attach(MIRROR, DISK)?;
    world.require(MIRROR, Command::Detach { disk: DISK, force: true })?;
    world.run_for(secs(10))?;
    world.heal();
    world.check_drives()
}

#[test]
fn a_missing_drive_is_let_go_although_a_disk_has_left_while_the_ledger_took_no_record() -> Verdict {
    for seed in 0..6 {
        let mut layout = Layout::plain(2);
        layout.hosts[MIRROR.0].drives = 2;
        let mut world = World::new(layout, seed);
        // A record on the flash would make the host follow the disk anyway, so nothing is written.
        world.attach(OWNER, DISK)?;
        world.run_for(secs(1))?;
        // The write set goes on naming the mirror's earlier run.
        world.inject(Fault::RegistryCut(OWNER));
        world.inject(Fault::Down(MIRROR));
        world.inject(Fault::Drive(Dies, MIRROR, 0));
        world.lift(Fault::Down(MIRROR));
        world.run_for(secs(2))?;
        // The ledger fails at this change, and so refuses the one by which the disk leaves.
        world.inject(Fault::FlashStalls(MIRROR));
        world.set_weight(DISK, 7);
        world.run_for(secs(10))?;
        world.lift(Fault::RegistryCut(OWNER));
        world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        world.run_for(secs(10))?;
        assert!(!world.entry(DISK).concerns(MIRROR.id()), "seed {seed}");
        // The drive is not yet replaced, because reading a new one makes the host follow the disk again.
        world.lift(Fault::FlashStalls(MIRROR));
        let has_left = |world: &mut World| Ok(world.roster(MIRROR).members().count() == 1);
        assert!(world.run_until(TIMEOUT, has_left)?, "seed {seed}: {:?}", world.roster(MIRROR));
        world.heal();
        world.check_drives()?;
    }
    Ok(())
}

#[test]
fn an_idle_host_whose_last_ledger_frame_rots_has_all_its_drives_after_a_restart() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.hosts[MIRROR.0].drives = 2;
    for seed in 0..50 {
        let mut world = World::new(layout.clone(), seed);
        world.run_for(secs(10))?;
        for _ in 0..5000 {
            world.inject(Fault::Rot(MIRROR));
            world.lift(Fault::Rot(MIRROR));
            let began = world.now();
            world.check_drives()?;
            // The check restarts a host only after it has waited in vain.
            if world.now() - began >= TIMEOUT {
                return Ok(());
            }
        }
    }
    panic!("no drive ever looked old");
}

#[test]
fn a_missing_drive_is_let_go_although_it_had_rot_of_a_disk_that_has_left() -> Verdict {
    for seed in 0..6 {
        let mut layout = Layout::plain(3);
        layout.hosts.iter_mut().for_each(|it| (it.drives, it.tuning.hold) = (2, secs(3600)));
        let mut world = World::new(layout, seed);
        world.attach(OWNER, DISK)?;
        world.run_for(secs(1))?;
        world.write(OWNER, DISK, 0..8)?;
        let mirror = Node::of(world.entry(DISK).write_set[1].host);
        let bay = newest_bay(&world, mirror);
        // The mirror's ledger notes the rot, and nobody can repair it.
        (0..3).for_each(|node| world.inject(Fault::ArrayCut(Node(node))));
        world.inject(Fault::Paused(OWNER));
        world.rot_data(mirror, DISK, 0);
        world.run_for(secs(20))?;
        world.inject(Fault::Down(mirror));
        world.inject(Fault::Drive(Dies, mirror, bay));
        world.set_evacuating(mirror, true);
        world.heal();
        // It recalls the rot for the owner. It is no holder any more when it can next let a drive go.
        let has_opened = |world: &mut World| {
            Ok(world.entry(DISK).write_set.iter().all(|it| it.host != mirror.id()))
        };
        assert!(world.run_until(TIMEOUT, has_opened)?);
        (0..2).for_each(|bay| world.inject(Fault::Drive(IsUnrecognisable, mirror, bay)));
        world.run_for(secs(10))?;
        world.heal();
        world.check_drives()?;
    }
    Ok(())
}

#[test]
fn a_drive_is_not_let_go_however_long_its_survey_takes() -> Verdict {
    a_long_survey_ends(|_| {})
}

#[test]
fn nor_when_it_hangs_for_a_moment_in_that_survey() -> Verdict {
    a_long_survey_ends(|world| world.inject_for(Fault::Drive(Stalls, MIRROR, 0), secs(10)))
}

fn a_long_survey_ends(meanwhile: impl FnOnce(&mut World)) -> Verdict {
    let mut world = dirty_disk(4096, 0)?;
    let (drive, mut tuning) = (world.drive_id(MIRROR, 0), Layout::plain(2).hosts[0].tuning);
    tuning.repair_bytes_per_second = 16 << 10;
    world.retune(MIRROR, tuning);
    let records = world.record_offsets(MIRROR, DISK).into_iter();
    let records = records.zip(world.record_bays(MIRROR, DISK)).filter(|(_, bay)| *bay == 0);
    for (offset, _) in records.step_by(8) {
        world.alter_flash(MIRROR, offset + 1024, |sector| sector.fill(7));
    }
    world.run_for(secs(200))?;
    assert!(!world.report(MIRROR)?.expect("it runs").drives[0].state.is_working());
    meanwhile(&mut world);
    world.run_for(secs(700))?;
    assert!(world.roster(MIRROR).is_member(drive), "it has joined again, with its survey undone");
    assert!(world.report(MIRROR)?.expect("it runs").drives.iter().all(|it| it.state.is_working()));
    Ok(())
}

/// The slow drive's frame says that the other has the one before. An idle host writes no further frame, so
/// the other then looks like an older copy, which only a start can see.
#[test]
fn an_idle_host_gets_its_drives_back_although_one_takes_a_late_frame_after_both_were_erased()
-> Verdict {
    for erased_after in (0..40).map(|step| ms(5) * step) {
        let mut layout = Layout::plain(2);
        (layout.hosts[MIRROR.0].drives, layout.hosts[MIRROR.0].geometry.segments) = (2, 16);
        let mut world = World::new(layout, 1);
        world.inject(Fault::Drive(IsSlow, MIRROR, 1));
        world.run_for(erased_after)?;
        world.inject(Fault::FlashErased(MIRROR));
        world.heal();
        world.run_for(secs(5))?;
        world.restart_hosts_without_drives()?;
        world.check_drives()?;
    }
    Ok(())
}

#[test]
fn a_new_drive_that_fails_before_it_has_joined_can_be_removed() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.hosts.iter_mut().for_each(|it| it.drives = 2);
    let mut world = World::new(layout, 1);
    world.inject(Fault::Drive(Stalls, MIRROR, 1));
    world.run_for(secs(1))?;
    world.inject(Fault::Drive(Fails, MIRROR, 1));
    world.lift(Fault::Drive(Stalls, MIRROR, 1));
    world.run_for(secs(1))?;
    let stage = |world: &mut World| -> Verdict<_> {
        let drives = world.report(MIRROR)?.expect("the host runs").drives;
        Ok(drives.get(1).map(|it| it.stage))
    };
    assert_eq!(stage(&mut world)?, Some(None));
    let drive = world.drive_id(MIRROR, 1);
    world.require(MIRROR, Command::RemoveDrive { drive, force: false })?;
    assert_ne!(stage(&mut world)?, Some(None));
    Ok(())
}
