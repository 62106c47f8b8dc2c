//! A checkpoint outlives changes of owner and mirror, and breaks before a guest waits for it.

use std::time::Duration;

use fastrand::Rng;
use tandem_log::DiskId;
use tandem_protocol::{Breakage, Command, DiskState, GuestError, JobName, Policy, Refusal};
use tandem_sim::{
    Ask, Fault, JOB, Layout, Node, TIMEOUT, Verdict, Weather, Workload, World, ms, secs, seeded, us,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const RELEASE: Command = Command::ReleaseCheckpoint(DISK, Some(JOB));

fn checkpoint(to_array: bool) -> Command {
    Command::Checkpoint {
        disk: DISK,
        keep_for_seconds: 3600,
        to_array,
        job: JOB,
        since: None,
        begun_by: None,
    }
}

/// The image has dirty data, some of which has been overwritten since, and data on the array alone.
fn scene_of(mut layout: Layout) -> Verdict<World> {
    layout.disks[0].prefilled = true;
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..64)?;
    world.require(OWNER, checkpoint(false))?;
    world.write(OWNER, DISK, 32..128)?;
    Ok(world)
}

fn scene() -> Verdict<World> {
    scene_of(Layout::plain(4))
}

fn breakage(world: &World) -> Option<Breakage> {
    world.entry(DISK).checkpoint.expect("a checkpoint was made").broken
}

/// Writes 4 KiB at random, once in each such period.
struct Steady(Duration);

impl Workload for Steady {
    fn depth(&self, _: DiskId) -> usize {
        8
    }

    fn next(&mut self, _: DiskId, sectors: u64, rng: &mut Rng) -> (Ask, Duration) {
        let first = rng.u64(..sectors / 8) * 8;
        (Ask::Write(first..first + 8), self.0)
    }
}

#[test]
fn the_first_export_goes_on_through_a_migration_a_mirrors_death_and_a_restart() -> Verdict {
    let mut world = scene()?;
    let made = world.order(OWNER, checkpoint(false))?;
    let heir = Node(3);
    world.require(heir, Command::PrepareMigration(DISK))?;
    world.write(heir, DISK, 0..16)?;
    world.back_up(OWNER, DISK)?;

    let members = world.entry(DISK).write_set.iter().map(|it| Node::of(it.host));
    let mirror = members.rev().find(|it| *it != OWNER).expect("the disk has a standby");
    world.inject(Fault::Destroyed(mirror));
    world.write(heir, DISK, 8..40)?;
    world.inject_for(Fault::Down(OWNER), ms(100));
    world.run_for(secs(10))?;
    world.back_up(OWNER, DISK)?;
    assert_eq!(world.order(heir, checkpoint(true))?, made);
    world.back_up(heir, DISK)?;
    world.require(heir, RELEASE)?;
    world.require(heir, Command::Drain(DISK))
}

#[test]
fn a_caretaker_and_then_a_new_host_obey_the_checkpoint_of_an_owner_that_died() -> Verdict {
    let mut world = scene()?;
    world.inject(Fault::Destroyed(OWNER));
    world.run_for(secs(900))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Caretaker));
    world.attach(Node(3), DISK)?;
    world.back_up(Node(3), DISK)?;
    world.require(Node(3), checkpoint(true))?;
    world.require(Node(3), RELEASE)
}

#[test]
fn a_checkpoint_breaks_before_its_guest_is_slowed_and_says_so_until_it_is_released() -> Verdict {
    let mut world = scene()?;
    let backup = world.connect_to_checkpoint(OWNER, DISK).expect("it is exported");
    world.set_workload(Some(Box::new(Steady(us(2000)))));
    world.boot_vm(OWNER, DISK);
    for _ in 0..1000 {
        world.run_for(ms(20))?;
        assert_eq!(world.state(DISK)?, Some(DiskState::WriteBack));
    }
    assert_eq!(breakage(&world), Some(Breakage::Space));
    let read = world.ask(backup, Ask::Read(0..8));
    assert!(!world.succeeds(read, TIMEOUT)?);
    assert_eq!(world.answer(read).map(|it| it.0), Some(Err(GuestError::Moved)));

    let refusal = world.order(OWNER, checkpoint(true))?;
    assert_eq!(refusal, Err(Refusal::CheckpointBroken(Breakage::Space)));
    for _ in 0..2 {
        assert_eq!(world.order(OWNER, RELEASE)?, Err(Refusal::ReleasedBroken(Breakage::Space)));
    }
    world.require(OWNER, checkpoint(false))
}

#[test]
fn a_disk_in_debt_keeps_a_checkpoint_for_as_long_as_older_log_is_destaged() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.speeds.array_ops_per_second = 50;
    layout.disks[0].spec.size_bytes = 256 << 20;
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.set_workload(Some(Box::new(Steady(ms(2)))));
    world.boot_vm(OWNER, DISK);
    assert!(
        world.run_until(TIMEOUT, |world| Ok(world.state(DISK)? == Some(DiskState::Throttled)))?
    );
    world.require(OWNER, checkpoint(false))?;
    let position = world.entry(DISK).checkpoint.expect("it was made").position;
    let older_log = |world: &World| position.0.saturating_sub(world.entry(DISK).watermark.0);
    let at_first = older_log(&world);
    let backup = world.connect_to_checkpoint(OWNER, DISK).expect("it is exported");
    let read = world.ask(backup, Ask::Read(0..2048));
    assert!(world.succeeds(read, TIMEOUT)?);

    assert!(world.run_until(TIMEOUT, |world| Ok(breakage(world).is_some()))?);
    assert!(older_log(&world) < at_first / 5, "{} of {at_first}", older_log(&world));
    let host = world.report(OWNER)?.expect("it runs");
    assert!(host.held_bytes * 100 / host.flash_bytes <= 85 && host.counters.write_throughs == 0);
    Ok(())
}

#[test]
fn it_delays_no_write_of_a_guest_that_is_ten_times_faster_than_the_array() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.speeds.array_ops_per_second = 100;
    layout.disks[0].spec.size_bytes = 64 << 20;
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 1024);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    let (guest, mut rng) = (world.connect(OWNER, DISK).expect("it is attached"), seeded(1));
    let mut order = None;
    for count in 0..10_000 {
        let write = world.ask(guest, Steady(ms(1)).next(DISK, 128 << 10, &mut rng).0);
        world.run_for(ms(1))?;
        assert!(world.answer(write).is_some(), "write {count} has taken over 1 ms");
        if count == 500 {
            order = world.command(OWNER, checkpoint(true));
        }
    }
    assert!(order.and_then(|it| world.result(it)).is_some_and(Result::is_ok));
    world.back_up(OWNER, DISK)?;
    world.require(OWNER, RELEASE)
}

#[test]
fn a_write_through_breaks_it_and_is_not_kept_waiting() -> Verdict {
    let mut world = scene()?;
    world.inject(Fault::Isolated(OWNER));
    world.run_for(secs(2))?;
    let write = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    assert!(world.succeeds(write, ms(100))?);
    assert_eq!(breakage(&world), Some(Breakage::WriteThrough));
    Ok(())
}

#[test]
fn it_breaks_when_only_the_array_can_protect_the_writes_after_it() -> Verdict {
    let mut world = scene_of(Layout::plain(2))?;
    world.inject(Fault::Destroyed(Node(1)));
    world.run_for(secs(20))?;
    assert_eq!(breakage(&world), Some(Breakage::Underprotected));
    world.check_drain()
}

#[test]
fn one_that_is_forgotten_expires_however_often_its_owner_restarts() -> Verdict {
    let mut world = scene()?;
    for _ in 0..11 {
        world.run_for(secs(320))?;
        assert_eq!(breakage(&world), None);
        world.inject_for(Fault::Down(OWNER), ms(100));
    }
    world.run_for(secs(320))?;
    assert_eq!(breakage(&world), Some(Breakage::Expired));
    world.require(OWNER, Command::Drain(DISK))?;
    let renewal = world.order(OWNER, checkpoint(false))?;
    assert_eq!(renewal, Err(Refusal::CheckpointBroken(Breakage::Expired)));
    assert_eq!(world.order(OWNER, RELEASE)?, Err(Refusal::ReleasedBroken(Breakage::Expired)));
    world.require(OWNER, checkpoint(false))
}

#[test]
fn one_that_is_renewed_in_time_does_not_expire() -> Verdict {
    let mut world = scene()?;
    world.require(OWNER, RELEASE)?;
    let renew = Command::Checkpoint {
        disk: DISK,
        keep_for_seconds: 8,
        to_array: false,
        job: JOB,
        since: None,
        begun_by: None,
    };
    let first = world.order(OWNER, renew.clone())?;
    for _ in 0..20 {
        world.run_for(secs(7))?;
        assert_eq!(world.order(OWNER, renew.clone())?, first);
    }
    world.run_for(secs(9))?;
    assert_eq!(breakage(&world), Some(Breakage::Expired));
    Ok(())
}

#[test]
fn one_that_a_detach_broke_is_not_replaced_before_its_job_has_heard() -> Verdict {
    let mut world = scene()?;
    world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
    world.attach(OWNER, DISK)?;
    let renewal = world.order(OWNER, checkpoint(false))?;
    assert_eq!(renewal, Err(Refusal::CheckpointBroken(Breakage::Drain)));
    assert_eq!(world.order(OWNER, RELEASE)?, Err(Refusal::ReleasedBroken(Breakage::Drain)));
    world.require(OWNER, checkpoint(false))
}

#[test]
fn a_release_while_the_disk_is_detached_lets_the_next_job_have_a_checkpoint() -> Verdict {
    for next in [OWNER, Node(3)] {
        let mut world = scene()?;
        world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        world.run_for(secs(10))?;
        let (log, broken) = (world.entry(DISK).log, Err(Refusal::ReleasedBroken(Breakage::Drain)));
        assert_eq!(world.order(OWNER, RELEASE)?, broken);
        assert_eq!(world.entry(DISK).log, log, "the release must not open the disk");

        world.attach(next, DISK)?;
        let job = JobName::new("next").expect("it is a valid name");
        let make = Command::Checkpoint {
            disk: DISK,
            keep_for_seconds: 60,
            to_array: false,
            job,
            since: None,
            begun_by: None,
        };
        assert!(world.order(next, make)?.is_ok());
    }
    Ok(())
}

#[test]
fn only_a_forced_detach_changes_the_volume_under_a_checkpoint() -> Verdict {
    let mut world = scene()?;
    for command in [Command::Drain(DISK), Command::Detach { disk: DISK, force: false }] {
        assert_eq!(world.order(OWNER, command)?, Err(Refusal::CheckpointHeld));
    }
    world.back_up(OWNER, DISK)?;
    let write = world.connect_to_checkpoint(OWNER, DISK).map(|it| world.ask(it, Ask::Write(0..8)));
    assert!(!world.succeeds(write.expect("it is exported"), TIMEOUT)?);

    world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
    assert_eq!(world.order(OWNER, RELEASE)?, Err(Refusal::ReleasedBroken(Breakage::Drain)));
    assert_eq!(world.order(OWNER, checkpoint(false))?, Err(Refusal::NotAttached));
    Ok(())
}

#[test]
fn a_recovery_of_the_registry_breaks_it() -> Verdict {
    let mut world = scene()?;
    world.inject(Fault::RegistryEmptied);
    assert_eq!(world.recover(false)?, []);
    assert_eq!(world.order(OWNER, RELEASE)?, Err(Refusal::ReleasedBroken(Breakage::Recovery)));
    assert!(world.connect_to_checkpoint(OWNER, DISK).is_none());
    Ok(())
}

#[test]
fn a_disk_that_writes_through_gets_none() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    let refusal = world.order(OWNER, checkpoint(false))?;
    assert_eq!(refusal, Err(Refusal::NoCheckpoint(Breakage::WriteThrough)));
    Ok(())
}

#[test]
fn reads_of_an_export_wait_quietly_while_its_disk_has_no_owner() -> Verdict {
    let mut world = scene()?;
    let heir = Node(3);
    world.require(heir, Command::PrepareMigration(DISK))?;
    world.write(heir, DISK, 0..16)?;
    // The heir's flash is intact, but no new claim can reach the array.
    world.inject_for(Fault::ArrayDown, secs(30));
    world.inject_for(Fault::Down(heir), ms(100));
    let steps_in = |world: &mut World, span| {
        let before = world.totals().steps;
        world.run_for(span).map(|()| world.totals().steps - before)
    };
    world.run_for(secs(5))?;
    let idle = steps_in(&mut world, secs(10))?;
    let export = world.connect_to_checkpoint(OWNER, DISK).expect("the first host still offers it");
    let reads: Vec<_> = (0..64).map(|n| world.ask(export, Ask::Read(n..n + 1))).collect();
    let waiting = steps_in(&mut world, secs(10))?;
    assert!(waiting < idle + 64 * 40, "{waiting} steps, against {idle} with no reads");
    for read in reads {
        assert!(world.succeeds(read, TIMEOUT)?);
    }
    Ok(())
}

/// A sweep ends early for a checkpoint, which is gone again before the sweep's last answer comes.
#[test]
fn a_sweep_that_a_brief_checkpoint_has_cut_short_moves_no_watermark() -> Verdict {
    for seed in 0..20 {
        let mut layout = Layout::plain(3);
        layout.hosts.iter_mut().for_each(|host| host.tuning.hold = ms(1));
        (layout.speeds.array_ops_per_second, layout.disks[0].spec.size_bytes) = (200, 32 << 20);
        let (mut world, mut rng) = (World::new(layout, seed), seeded(seed));
        world.attach(OWNER, DISK)?;
        world.set_weather(Weather { late_array: 4, ..Weather::default() });
        for round in 0..8 {
            for sector in (round..65536).step_by(256) {
                world.write(OWNER, DISK, sector..sector + 1)?;
            }
            for _ in 0..16 {
                world.run_for(ms(rng.u64(..600)))?;
                world.command(OWNER, checkpoint(false));
                world.run_for(ms(20))?;
                world.command(OWNER, RELEASE);
            }
        }
        world.set_weather(Weather::default());
        world.run_for(secs(10))?;
        world.order(OWNER, RELEASE)?.ok();
        world.require(OWNER, Command::Drain(DISK))?;
    }
    Ok(())
}

/// The backup keeps far more in flight than the array gives in the 5 s after which a read is repeated.
#[test]
fn a_backup_from_a_slow_array_reads_each_sector_once_at_the_owner_and_elsewhere() -> Verdict {
    for has_moved in [false, true] {
        let mut layout = Layout::plain(4);
        (layout.disks[0].spec.size_bytes, layout.speeds.array_ops_per_second) = (16 << 20, 10);
        let mut world = scene_of(layout)?;
        if has_moved {
            world.require(Node(3), Command::PrepareMigration(DISK))?;
            world.write(Node(3), DISK, 0..16)?;
        }
        let reads = world.start_backup(OWNER, DISK);
        // Its 281 operations take 28 s.
        world.run_for(secs(32))?;
        let left = reads.iter().filter(|it| world.answer(**it).is_none_or(|it| it.0.is_err()));
        assert_eq!((left.count(), reads.len()), (0, 47), "{has_moved}");
    }
    Ok(())
}

/// Its reads have no deadline, and have by then taught their host to wait for a long time.
#[test]
fn a_backup_from_a_slow_array_waits_for_no_owner_or_checkpoint_that_has_gone() -> Verdict {
    let (owner, heir) = (Node(3), Node(2));
    let faults = [Fault::Destroyed(owner), Fault::Paused(owner), Fault::Isolated(owner)];
    for fault in faults.map(Some).into_iter().chain([None]) {
        let mut layout = Layout::plain(4);
        (layout.disks[0].spec.size_bytes, layout.speeds.array_ops_per_second) = (16 << 20, 4);
        let mut world = scene_of(layout)?;
        world.require(owner, Command::PrepareMigration(DISK))?;
        world.write(owner, DISK, 0..16)?;
        let reads = world.start_backup(OWNER, DISK);
        world.run_for(secs(25))?;
        assert!(reads.iter().any(|it| world.answer(*it).is_none()));
        world.speeds_mut().array_ops_per_second = 10_000;
        match fault {
            Some(fault) => {
                world.inject(fault);
                world.attach(heir, DISK)?;
            }
            None => world.require(owner, RELEASE)?,
        }
        world.run_for(secs(2))?;
        let is_over = |it| world.answer(it).is_some_and(|it| it.0.is_ok() || fault.is_none());
        assert!(reads.into_iter().all(is_over), "{fault:?}");
    }
    Ok(())
}

/// The owner loses the registry after it has read the entry, and does not hear that its caller has gone.
#[test]
fn a_checkpoint_is_not_stored_once_a_later_command_has_been_counted() -> Verdict {
    let (mut stored, mut refused) = (0, 0);
    for delay in (0..60).map(|step| us(200) * step) {
        let mut world = World::new(Layout::plain(3), 1);
        world.attach(OWNER, DISK)?;
        world.write(OWNER, DISK, 0..8)?;
        let request = Command::AsOf(world.entry(DISK).decisions, checkpoint(false).into());
        let late = world.command(OWNER, request).expect("it is up");
        world.run_for(delay)?;
        world.inject(Fault::RegistryCut(OWNER));
        world.run_for(secs(1))?;
        if world.entry(DISK).checkpoint.is_some() {
            stored += 1;
            continue;
        }
        // `--release` moves the count, and finds nothing to do.
        world.edit_entry(DISK, |entry| entry.decisions.count());
        world.write(OWNER, DISK, 0..8)?;
        world.heal();
        world.run_for(secs(10))?;
        assert_eq!(world.entry(DISK).checkpoint, None, "after {delay:?}");
        assert_eq!(world.result(late), Some(&Err(Refusal::ChangedMeanwhile)));
        world.require(OWNER, Command::Drain(DISK))?;
        world.require(OWNER, checkpoint(true))?;
        refused += 1;
    }
    assert!(stored > 0 && refused > 0, "the cuts must span the command: {stored}, {refused}");
    Ok(())
}

fn with_a_write_to_repeat() -> Verdict<World> {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.await_repeats(world.connect(OWNER, DISK).expect("it is attached"), Some(7));
    world.run_for(secs(1))?;
    Ok(world)
}

#[test]
fn a_checkpoint_waits_for_a_guest_that_has_writes_to_repeat() -> Verdict {
    let mut world = with_a_write_to_repeat()?;
    let command = world.command(OWNER, checkpoint(false)).expect("the owner runs");
    world.run_for(secs(10))?;
    assert_eq!((world.result(command), world.entry(DISK).checkpoint), (None, None));
    world.await_repeats(world.connect(OWNER, DISK).expect("it is attached"), None);
    assert!(world.run_until(secs(1), |it| Ok(it.result(command).is_some_and(Result::is_ok)))?);
    Ok(())
}

#[test]
fn a_checkpoint_is_renewed_without_waiting_for_such_a_guest() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.attach(OWNER, DISK)?;
    world.require(OWNER, checkpoint(false))?;
    world.await_repeats(world.connect(OWNER, DISK).expect("it is attached"), Some(7));
    world.run_for(secs(1))?;
    world.require(OWNER, checkpoint(false)).map(drop)
}

#[test]
fn a_checkpoint_is_given_out_only_once_each_write_that_it_has_a_part_of_is_answered() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts[OWNER.0].tuning.large_write_window_bytes = 1;
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let write = world.ask(guest, Ask::Write(0..1024));
    while world.disk_report(DISK)?.and_then(|it| it.figures?.dirty_bytes) == Some(0) {
        world.run_for(us(10))?;
    }
    [Fault::Isolated(OWNER), Fault::ArrayCut(OWNER)].into_iter().for_each(|it| world.inject(it));
    let command = world.command(OWNER, checkpoint(false)).expect("the owner runs");
    world.run_for(ms(200))?;
    assert!(world.answer(write).is_none() && world.entry(DISK).checkpoint.is_some());
    assert_eq!(world.result(command), None);
    world.lift(Fault::Isolated(OWNER));
    assert!(world.run_until(TIMEOUT, |it| Ok(it.result(command).is_some_and(Result::is_ok)))?);
    assert!(world.answer(write).is_some());
    Ok(())
}
