//! A volume that goes back in time, and one that only seems to.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Breakage, Command, DiskState, Policy, Refusal};
use tandem_sim::{Ask, Fault, JOB, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const HEIR: Node = Node(1);
const ROLLED_BACK: Fault = Fault::VolumeRolledBack(DISK);

/// The snapshot has one drained write, and nothing is destaged unasked.
fn with_snapshot(policy: Policy) -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.policy = policy;
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..16)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.snapshot_volume(DISK);
    Ok(world)
}

/// The volume has one more write than the snapshot, and a third is dirty.
fn ahead_of_snapshot() -> Verdict<World> {
    let mut world = with_snapshot(Policy::WriteBack)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.write(OWNER, DISK, 8..16)?;
    Ok(world)
}

/// A read that misses the cache makes the owner find its connection broken.
fn roll_back(world: &mut World) -> Verdict {
    world.inject(ROLLED_BACK);
    world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(64..72));
    world.wait_for_rollback_alarm(DISK)
}

fn is_refused(world: &mut World, node: Node, command: Command) -> Verdict<bool> {
    Ok(matches!(world.order(node, command)?, Err(Refusal::VolumeRolledBack { .. })))
}

fn slot_sectors(world: &World) -> [u64; 2] {
    let start = JournalSuperblock::extent(&world.entry(DISK).spec).start;
    [start, start + JournalSuperblock::BYTES / 2].map(|offset| offset / SECTOR_BYTES)
}

#[test]
fn the_disk_stops_keeps_its_dirty_data_and_goes_on_when_the_volume_is_put_right() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    roll_back(&mut world)?;
    let connection = world.connect(OWNER, DISK).unwrap();
    let held = [Ask::Read(8..16), Ask::Write(16..24)].map(|ask| world.ask(connection, ask));
    world.run_for(secs(60))?;
    assert!(held.iter().all(|id| world.answer(*id).is_none()));
    assert!(is_refused(&mut world, OWNER, Command::Drain(DISK))?);

    world.lift(ROLLED_BACK);
    assert!(world.succeeds(held[0], TIMEOUT)? && world.succeeds(held[1], TIMEOUT)?);
    world.read_back(OWNER, DISK)?;
    world.require(OWNER, Command::Drain(DISK))
}

#[test]
fn no_takeover_and_no_accepted_loss_gets_past_it() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    world.inject(Fault::Down(OWNER));
    world.inject(ROLLED_BACK);
    let attach = Command::Attach { disk: DISK, force: true, accept_loss: true };
    assert!(is_refused(&mut world, HEIR, attach)?);
    world.lift(ROLLED_BACK);
    world.attach(HEIR, DISK)?;
    world.read_back(HEIR, DISK)
}

#[test]
fn an_accepted_restore_gives_exactly_the_snapshot_and_ends_the_old_attachment() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    roll_back(&mut world)?;
    let old = world.ask(world.connect(OWNER, DISK).unwrap(), Ask::Write(0..8));
    world.accept_restore(OWNER, DISK)?;
    assert!(world.answer(old).is_some_and(|(result, _)| result.is_err()));
    world.check_drain()?;

    // After a write, the same snapshot is out of date again.
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.attach(HEIR, DISK)?;
    world.attach(OWNER, DISK)?;
    roll_back(&mut world)
}

#[test]
fn an_owner_that_is_cut_off_serves_nothing_after_a_restore_is_accepted_elsewhere() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    world.read(OWNER, DISK, 8..16)?;
    let stale = world.connect(OWNER, DISK).unwrap();
    for fault in [Fault::Isolated, Fault::RegistryCut, Fault::WatchStalls, Fault::ArrayCut] {
        world.inject(fault(OWNER));
    }
    world.inject(ROLLED_BACK);
    world.accept_restore(HEIR, DISK)?;
    let read = world.ask(stale, Ask::Read(8..16));
    assert!(!world.succeeds(read, secs(5))?);
    Ok(())
}

#[test]
fn accepting_a_restore_that_never_happened_gives_up_nothing() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    roll_back(&mut world)?;
    world.lift(ROLLED_BACK);
    world.require(OWNER, Command::AttachRestored { disk: DISK, force: false })?;
    world.read_back(OWNER, DISK)
}

#[test]
fn a_detached_disk_notices_at_its_next_attach() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
    world.inject(ROLLED_BACK);
    let attach = Command::Attach { disk: DISK, force: false, accept_loss: false };
    assert!(is_refused(&mut world, HEIR, attach)?);
    world.accept_restore(HEIR, DISK)
}

#[test]
fn a_migrations_destination_notices() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    world.require(HEIR, Command::PrepareMigration(DISK))?;
    world.inject(ROLLED_BACK);
    world.command(HEIR, Command::FinishMigration(DISK));
    world.wait_for_rollback_alarm(DISK)
}

#[test]
fn writes_through_are_stamped_within_seconds_and_at_little_cost() -> Verdict {
    let mut world = with_snapshot(Policy::WriteThrough)?;
    let before = world.totals().array_write_ops;
    for _ in 0..600 {
        world.write(OWNER, DISK, 0..8)?;
        world.run_for(ms(95))?;
    }
    let extra = world.totals().array_write_ops - before - 2 * 600;
    assert!(extra <= 20, "{extra} writes of the slots in a minute");
    world.snapshot_volume(DISK);
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(11))?;
    let idle = world.totals().array_write_ops;
    world.run_for(secs(600))?;
    assert_eq!(world.totals().array_write_ops, idle);
    roll_back(&mut world)
}

#[test]
fn writes_just_before_a_claim_ends_get_a_stamp() -> Verdict {
    let endings: [fn(&mut World) -> Verdict; 3] = [
        |world| world.require(OWNER, Command::Shutdown),
        |world| world.attach(HEIR, DISK),
        |world| {
            world.require(HEIR, Command::PrepareMigration(DISK))?;
            world.require(HEIR, Command::FinishMigration(DISK))
        },
    ];
    for end in endings {
        let mut world = with_snapshot(Policy::WriteThrough)?;
        let before = world.entry(DISK).stamp;
        world.write(OWNER, DISK, 0..8)?;
        end(&mut world)?;
        world.run_for(secs(1))?;
        assert!(world.entry(DISK).stamp > before);

        world.inject(ROLLED_BACK);
        let attach = Command::Attach { disk: DISK, force: true, accept_loss: false };
        assert!(is_refused(&mut world, Node(2), attach)?);
    }
    Ok(())
}

#[test]
fn a_shutdown_closes_its_epoch_although_the_array_takes_no_stamp() -> Verdict {
    let mut world = with_snapshot(Policy::WriteThrough)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::ArrayDown);
    world.command(OWNER, Command::Shutdown);
    world.run_for(secs(2))?;
    assert_eq!(world.entry(DISK).owner, None);
    Ok(())
}

#[test]
fn a_stamp_that_a_shutdown_could_not_write_is_written_by_a_caretaker() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.stamp_interval = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.snapshot_volume(DISK);
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(5))?;
    assert!(world.has_changed_since_snapshot(DISK, 0..8));

    world.inject_for(Fault::ArrayCut(OWNER), secs(10));
    world.inject(Fault::ShutDown(OWNER));
    world.run_for(secs(7200))?;
    assert!(!world.entry(DISK).owes_stamp);
    world.inject(ROLLED_BACK);
    let attach = Command::Attach { disk: DISK, force: true, accept_loss: false };
    assert!(is_refused(&mut world, HEIR, attach)?);
    Ok(())
}

#[test]
fn a_stamp_that_the_registry_has_yet_to_take_is_not_forgotten() -> Verdict {
    let mut world = with_snapshot(Policy::WriteThrough)?;
    world.inject(Fault::RegistryDown);
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(11))?;
    roll_back(&mut world)?;
    world.lift(Fault::RegistryDown);
    world.run_for(secs(30))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Stopped));
    Ok(())
}

#[test]
fn a_recovery_of_the_registry_carries_the_stamp_over() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    world.inject(Fault::RegistryEmptied);
    assert_eq!(world.recover(false)?, []);
    world.inject(ROLLED_BACK);
    world.wait_for_rollback_alarm(DISK)
}

#[test]
fn slots_that_cannot_be_read_raise_no_alarm() -> Verdict {
    for bad in [&[0][..], &[1], &[0, 1]] {
        let mut world = ahead_of_snapshot()?;
        world.inject(Fault::Down(OWNER));
        world.inject_for(Fault::ArrayPowerLoss, ms(10));
        for slot in bad {
            world.spoil_sector(DISK, slot_sectors(&world)[*slot], Fault::UnreadableJournal(DISK));
        }
        // With one place of three left, it takes the operator's word that etcd was not restored.
        world.require(
            HEIR,
            Command::Attach { disk: DISK, force: true, accept_loss: bad.len() > 1 },
        )?;
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

#[test]
fn a_disk_that_has_stopped_stays_stopped_while_no_slot_can_be_read() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    roll_back(&mut world)?;
    for sector in slot_sectors(&world) {
        world.spoil_snapshot(DISK, sector);
    }
    world.run_for(secs(30))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Stopped));
    world.inject(Fault::Down(OWNER));
    let attach = Command::Attach { disk: DISK, force: true, accept_loss: false };
    assert!(is_refused(&mut world, HEIR, attach)?);

    world.heal();
    world.read_back(HEIR, DISK)?;
    world.run_for(secs(1))?;
    assert_eq!(world.entry(DISK).rolled_back_to, None);
    Ok(())
}

#[test]
fn passing_errors_in_both_slots_do_not_hide_a_rollback_from_a_login() -> Verdict {
    let mut world = ahead_of_snapshot()?;
    world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
    world.inject(ROLLED_BACK);
    for sector in slot_sectors(&world) {
        world.spoil_snapshot(DISK, sector);
    }
    let attach =
        world.command(HEIR, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(1))?;
    world.mend_snapshot(DISK);
    world.run_for(secs(5))?;
    let result = world.result(attach.expect("the heir runs"));
    assert!(matches!(result, Some(Err(Refusal::VolumeRolledBack { .. }))), "{result:?}");
    Ok(())
}

#[test]
fn one_blank_slot_shows_a_volume_from_before_its_first_superblock() -> Verdict {
    let mut world = World::new(Layout::plain(3), 1);
    world.snapshot_volume(DISK);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject(Fault::Down(OWNER));
    world.inject(ROLLED_BACK);
    world.spoil_snapshot(DISK, slot_sectors(&world)[0]);
    let attach = Command::Attach { disk: DISK, force: true, accept_loss: false };
    assert!(is_refused(&mut world, HEIR, attach)?);
    Ok(())
}

#[test]
fn a_slot_that_cannot_be_written_holds_no_drain_back_and_raises_no_alarm() -> Verdict {
    for [stuck, other] in [[0, 1], [1, 0]] {
        let mut world = ahead_of_snapshot()?;
        world.spoil_sector(DISK, slot_sectors(&world)[stuck], Fault::UnwritableSectors(DISK));
        world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        world.spoil_sector(DISK, slot_sectors(&world)[other], Fault::UnreadableJournal(DISK));
        world.attach(HEIR, DISK)?;
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

#[test]
fn the_drain_of_a_clean_disk_notices_it() -> Verdict {
    let mut world = with_snapshot(Policy::WriteBack)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject(ROLLED_BACK);
    assert!(is_refused(&mut world, OWNER, Command::Drain(DISK))?);
    Ok(())
}

/// The heir's sweep frees the old holders before a stamp is due, and its compare-and-swap is lost.
/// The next one is made while a stamp is due and cannot be written.
#[test]
fn holders_are_not_dropped_under_a_watermark_that_waits_for_a_stamp() -> Verdict {
    for seed in 0..16 {
        let mut layout = Layout::plain(6);
        for host in &mut layout.hosts {
            (host.tuning.hold, host.tuning.standbys) = (secs(3600), 0);
            host.tuning.repair_bytes_per_second = 1;
        }
        layout.hosts[HEIR.0].tuning.hold = ms(100);
        let mut world = World::new(layout, seed);
        world.attach(OWNER, DISK)?;
        world.write(OWNER, DISK, 0..1024)?;
        world.write(OWNER, DISK, 1024..1032)?;
        world.attach(HEIR, DISK)?;
        world.inject(Fault::RegistryCut(HEIR));
        world.run_for(ms(450))?;
        world.inject(Fault::ArrayStalls(HEIR));
        world.run_for(ms(200))?;
        world.lift(Fault::RegistryCut(HEIR));
        world.run_for(secs(4))?;
        world.inject(Fault::Down(HEIR));
        world.heal();
        world.attach(HEIR, DISK)?;
        world.read_back(HEIR, DISK)?;
    }
    Ok(())
}

/// A refused write can be whole in the array's cache, and yet be torn when the power fails.
#[test]
fn refused_writes_of_the_superblock_leave_a_slot_to_show_that_the_volume_is_right() -> Verdict {
    for seed in 0..40 {
        let mut world = World::new(Layout::plain(3), seed);
        world.snapshot_volume(DISK);
        world.attach(OWNER, DISK)?;
        world.write(OWNER, DISK, 0..8)?;
        world.require(OWNER, Command::Drain(DISK))?;
        world.inject(Fault::VolumeFull(DISK));
        world.inject_for(Fault::Down(OWNER), ms(1));
        world.run_for(secs(10))?;
        world.inject_for(Fault::ArrayPowerLoss, ms(1));
        roll_back(&mut world)?;
        world.heal();
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

/// It leaves the disk at rest, so no claim follows that could make up for it.
#[test]
fn a_caretaker_that_steps_down_stamps_what_it_has_destaged() -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.stamp_interval = secs(3600));
    layout.hosts[OWNER.0].tuning.hold = secs(3600);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Down(OWNER));
    assert!(world.run_until(TIMEOUT, |world| Ok(world.has_changed_since_snapshot(DISK, 0..8)))?);
    world.run_for(secs(1))?;
    let (opening, caretaker) = (world.entry(DISK).stamp, world.entry(DISK).owner.unwrap().host);

    world.set_evacuating(Node::of(caretaker), true);
    assert!(world.run_until(TIMEOUT, |world| Ok(world.entry(DISK).is_at_rest()))?);
    assert!(world.entry(DISK).stamp > opening);
    Ok(())
}

/// After a medium error in one slot the other is written, and a failure there tears that too.
#[test]
fn two_torn_slots_do_not_keep_a_disk_stopped_after_its_volume_is_put_right() -> Verdict {
    let stays_stopped = |seed| -> Verdict<bool> {
        let mut world = World::new(Layout::plain(3), seed);
        world.snapshot_volume(DISK);
        world.attach(OWNER, DISK)?;
        world.write(OWNER, DISK, 0..8)?;
        world.require(OWNER, Command::Drain(DISK))?;
        for slot in JournalSuperblock::slots(&world.entry(DISK).spec) {
            world.spoil_sector(DISK, slot.start / SECTOR_BYTES + 1, Fault::UnwritableSectors(DISK));
        }
        world.inject_for(Fault::Down(OWNER), ms(1));
        world.run_for(secs(10))?;
        world.inject_for(Fault::ArrayPowerLoss, ms(1));
        world.inject(ROLLED_BACK);
        world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Read(64..72));
        world.wait_for_rollback_alarm(DISK)?;
        world.heal();
        world.run_for(secs(120))?;
        Ok(world.state(DISK)? == Some(DiskState::Stopped))
    };
    for seed in 0..40 {
        assert!(!stays_stopped(seed)?, "seed {seed}");
    }
    Ok(())
}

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

/// The disk is clean and idle, so its owner sends the array nothing.
fn idle_and_ahead_of_snapshot() -> Verdict<World> {
    let mut world = ahead_of_snapshot()?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.run_for(secs(20))?;
    Ok(world)
}

#[test]
fn no_checkpoint_is_put_on_a_volume_that_has_gone_back() -> Verdict {
    let mut world = idle_and_ahead_of_snapshot()?;
    world.inject(ROLLED_BACK);
    assert!(world.order(OWNER, checkpoint(true))?.is_err());
    Ok(())
}

#[test]
fn a_release_does_not_vouch_for_a_volume_that_has_gone_back() -> Verdict {
    for (to_array, is_put_right) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut world = idle_and_ahead_of_snapshot()?;
        world.require(OWNER, checkpoint(to_array))?;
        if !to_array {
            world.back_up(OWNER, DISK)?;
        }
        if is_put_right {
            roll_back(&mut world)?;
            world.lift(ROLLED_BACK);
            world.write(OWNER, DISK, 0..8)?;
        } else {
            world.inject(ROLLED_BACK);
        }
        assert!(world.order(OWNER, RELEASE)?.is_err());
        assert_eq!(world.entry(DISK).checkpoint.unwrap().broken, Some(Breakage::Rollback));
    }
    Ok(())
}

#[test]
fn a_release_waits_until_the_array_has_shown_its_stamp() -> Verdict {
    let mut world = idle_and_ahead_of_snapshot()?;
    world.require(OWNER, checkpoint(false))?;
    world.back_up(OWNER, DISK)?;
    world.inject(Fault::ArrayDown);
    world.command(OWNER, RELEASE);
    world.run_for(secs(60))?;
    assert!(world.entry(DISK).held_checkpoint().is_some());
    world.lift(Fault::ArrayDown);
    world.require(OWNER, RELEASE)
}

#[test]
fn an_idle_owner_looks_at_its_volume_when_a_restore_is_accepted() -> Verdict {
    let mut world = idle_and_ahead_of_snapshot()?;
    let before = world.entry(DISK).attachment;
    world.inject(ROLLED_BACK);
    world.accept_restore(OWNER, DISK)?;
    assert_ne!(world.entry(DISK).attachment, before);
    world.read_back(OWNER, DISK)
}

/// The read is held while the claim closes, and so is ahead of the writes that the claim then hands on.
#[test]
fn a_read_that_waited_for_a_claim_to_end_sees_no_write_that_is_yet_to_be_repeated() -> Verdict {
    let mut layout = Layout::plain(3);
    // Other writes on a slow link leave time for reads between the repeats.
    layout.speeds.link_bytes_per_second = 12_000_000;
    let mut world = World::new(layout, 1);
    world.snapshot_volume(DISK);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    let deaf = [Fault::Cut(HEIR, OWNER), Fault::Cut(Node(2), OWNER), Fault::RegistryCut(OWNER)];
    deaf.into_iter().chain([Fault::ArrayCut(OWNER)]).for_each(|fault| world.inject(fault));
    let ranges = (0..21).map(|at| if at % 10 == 0 { 0..8 } else { at * 32..(at + 1) * 32 });
    let writes = Vec::from_iter(ranges.map(|sectors| world.ask(guest, Ask::Write(sectors))));
    world.run_for(ms(120))?;
    world.inject(ROLLED_BACK);
    world.lift(Fault::ArrayCut(OWNER));
    world.run_for(secs(5))?;
    let read = world.ask(guest, Ask::Read(0..8));
    world.lift(Fault::RegistryCut(OWNER));
    world.run_for(secs(5))?;
    world.heal();
    assert!(world.succeeds(read, TIMEOUT)?);
    assert!(writes.iter().step_by(10).all(|id| world.answer(*id).is_some()), "the read went first");
    Ok(())
}

#[test]
fn a_restore_is_accepted_without_the_hosts_that_the_snapshot_names() -> Verdict {
    let (mut world, heir) = (World::new(Layout::plain(6), 1), Node(3));
    let evacuate = |world: &mut World, hosts: std::ops::Range<usize>| {
        (0..6).for_each(|it| world.set_evacuating(Node(it), hosts.contains(&it)));
        world.run_for(secs(1))
    };
    for (owner, others) in [(OWNER, 3..6), (heir, 0..3)] {
        world.snapshot_volume(DISK);
        evacuate(&mut world, others)?;
        world.attach(owner, DISK)?;
        world.write(owner, DISK, 0..16)?;
        world.require(owner, Command::Drain(DISK))?;
    }
    (0..3).for_each(|it| world.inject(Fault::Down(Node(it))));
    world.inject(ROLLED_BACK);
    world.wait_for_rollback_alarm(DISK)?;
    world.accept_restore(heir, DISK)
}
