//! A disk serves while its index loads, and never takes an unknown range for a clean one.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskReport, DiskState, GuestId};
use tandem_sim::{Ask, Defect, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
/// Long enough for all that a story does during the load.
const LOAD: std::time::Duration = secs(20);

/// The first 64 sectors are dirty. Their owner is gone, and `heir` has just opened the disk without
/// holding any of them. It has not yet asked `mirror` for a summary.
struct Scene {
    world: World,
    mirror: Node,
    heir: Node,
}

fn scene() -> Verdict<Scene> {
    scene_with(|_, _| {})
}

/// `strike` is given the mirror once it has been sealed, before repair can copy its records.
fn scene_with(strike: fn(&mut World, Node)) -> Verdict<Scene> {
    let mut layout = Layout::plain(4);
    for tuning in layout.hosts.iter_mut().map(|host| &mut host.tuning) {
        (tuning.hold, tuning.standbys, tuning.index_load_pause) = (secs(3600), 0, LOAD);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..64)?;
    // A later record shows that the first has committed, so a takeover need not copy that.
    world.write(OWNER, DISK, 64..72)?;
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    let heir = (1..4).map(Node).find(|node| *node != mirror).expect("there are four hosts");
    world.inject(Fault::Destroyed(OWNER));
    world.give_timed_lease(DISK);
    world.run_for(ms(100))?;
    world.command(heir, Command::Attach { disk: DISK, force: true, accept_loss: false });
    // The heir is now waiting out the old owner's leases.
    world.run_for(ms(400))?;
    strike(&mut world, mirror);
    world.attach(heir, DISK)?;
    Ok(Scene { world, mirror, heir })
}

fn report(world: &mut World) -> Verdict<DiskReport> {
    Ok(world.disk_report(DISK)?.expect("the disk has an owner"))
}

fn is_loading(world: &mut World) -> Verdict<bool> {
    Ok(report(world)?.figures.expect("the disk is served").dirty_bytes.is_none())
}

fn ask(world: &mut World, node: Node, ask: Ask) -> GuestId {
    let connection = world.connect(node, DISK).expect("the host exports the disk");
    world.ask(connection, ask)
}

#[test]
fn writes_and_reads_of_them_are_served_during_the_load_and_other_reads_wait() -> Verdict {
    let Scene { mut world, heir, .. } = scene()?;
    let partly_old = ask(&mut world, heir, Ask::Read(0..16));
    world.write(heir, DISK, 4..20)?;
    let zero = ask(&mut world, heir, Ask::Zero(20..40));
    assert!(world.succeeds(zero, secs(1))?);
    world.read(heir, DISK, 8..32)?;
    assert!(!world.succeeds(partly_old, secs(1))? && is_loading(&mut world)?);
    let report = report(&mut world)?;
    assert_eq!(report.state, DiskState::WriteBack);
    assert!(report.detail.is_some_and(|it| it.contains("wait for the index to load")));

    assert!(world.succeeds(partly_old, TIMEOUT)?);
    assert!(world.run_until(secs(1), |world| Ok(!is_loading(world)?))?);
    world.read_back(heir, DISK)
}

#[test]
fn a_write_through_during_the_load_survives_the_load_and_a_second_takeover() -> Verdict {
    for load_ends in [false, true] {
        let Scene { mut world, mirror, heir } = scene()?;
        world.inject(Fault::Isolated(heir));
        world.run_for(secs(3))?;
        world.write(heir, DISK, 8..24)?;
        assert!(world.report(heir)?.is_some_and(|it| it.counters.write_throughs > 0));
        assert!(is_loading(&mut world)?);
        world.lift(Fault::Isolated(heir));
        if load_ends {
            world.read_back(heir, DISK)?;
        }
        world.attach(mirror, DISK)?;
        world.read_back(mirror, DISK)?;
    }
    Ok(())
}

#[test]
fn a_drain_waits_for_the_load_and_the_watermark_stays() -> Verdict {
    let Scene { mut world, heir, .. } = scene()?;
    let watermark = world.entry(DISK).watermark;
    world.write(heir, DISK, 0..8)?;
    let drain = world.command(heir, Command::Drain(DISK)).expect("the host runs");
    world.run_for(LOAD / 2)?;
    assert!(world.result(drain).is_none() && world.entry(DISK).watermark == watermark);
    assert!(world.run_until(TIMEOUT, |world| Ok(world.result(drain).is_some()))?);
    world.check_drain()
}

#[test]
fn a_migration_is_prepared_during_the_load_and_hands_over_before_or_after_its_end() -> Verdict {
    for wait in [ms(0), 2 * LOAD] {
        let Scene { mut world, mirror, heir } = scene()?;
        world.write(heir, DISK, 0..8)?;
        world.require(mirror, Command::PrepareMigration(DISK))?;
        assert!(is_loading(&mut world)?);
        world.run_for(wait)?;
        world.require(mirror, Command::FinishMigration(DISK))?;
        assert!(world.report(mirror)?.is_some_and(|it| it.counters.handovers == 1));
        assert_eq!(is_loading(&mut world)?, wait.is_zero());
        world.read_back(mirror, DISK)?;
    }
    Ok(())
}

#[test]
fn a_read_is_answered_before_the_whole_index_is_sorted() -> Verdict {
    let Scene { mut world, heir, .. } = scene()?;
    let read = ask(&mut world, heir, Ask::Read(56..80));
    world.run_for(LOAD / 2)?;
    while !world.succeeds(read, ms(10))? {
        assert!(is_loading(&mut world)?);
    }
    assert!(is_loading(&mut world)?);
    world.write(heir, DISK, 60..76)?;
    world.read_back(heir, DISK)
}

#[test]
fn a_log_of_several_spans_loads_whole() -> Verdict {
    let mut layout = Layout::plain(3);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.rotate_bytes, host.geometry.segments) =
            (secs(3600), 3 << 20, 512);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    // Each write leaves its first sector to be found, and 2,000 make four spans.
    (0..2000).try_for_each(|first| world.write(OWNER, DISK, first..first + 15))?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(Node(1), DISK)?;
    world.read_back(Node(1), DISK)
}

#[test]
fn a_guest_that_migrates_during_the_load_writes_at_once() -> Verdict {
    let Scene { mut world, mirror, .. } = scene()?;
    world.command(mirror, Command::PrepareMigration(DISK));
    world.run_for(secs(1))?;
    let write = ask(&mut world, mirror, Ask::Write(0..8));
    assert!(world.succeeds(write, LOAD / 4)?);
    world.read_back(mirror, DISK)
}

#[test]
fn the_log_is_repaired_during_the_load() -> Verdict {
    let Scene { mut world, .. } = scene()?;
    world.run_for(LOAD / 2)?;
    assert!(is_loading(&mut world)?);
    assert_eq!(report(&mut world)?.figures.map(|it| it.underprotected_bytes), Some(0));
    Ok(())
}

#[test]
fn a_summary_out_of_reach_makes_reads_wait_and_says_for_whom() -> Verdict {
    let Scene { mut world, mirror, heir } =
        scene_with(|world, mirror| world.inject(Fault::Down(mirror)))?;
    let read = ask(&mut world, heir, Ask::Read(200..208));
    assert!(!world.succeeds(read, 2 * LOAD)?);
    world.write(heir, DISK, 0..8)?;
    let report = report(&mut world)?;
    assert!(report.state == DiskState::Waiting && report.waiting_for.contains(&mirror.id()));
    assert!(report.detail.is_some_and(|it| it.contains("reads wait")));

    world.lift(Fault::Down(mirror));
    assert!(world.succeeds(read, TIMEOUT)?);
    world.read_back(heir, DISK)
}

/// The heir has the log's last record itself: see `journal/outlines.md`.
#[test]
fn still_open_a_silent_holder_holds_up_reads_of_records_that_others_have() -> Verdict {
    let mut scene = scene_with(|world, mirror| world.inject(Fault::Down(mirror)))?;
    let read = ask(&mut scene.world, scene.heir, Ask::Read(64..72));
    assert!(!scene.world.succeeds(read, 4 * LOAD)?, "the bug is fixed");
    Ok(())
}

#[test]
fn a_summary_that_is_gone_for_good_is_a_loss_that_the_operator_must_accept() -> Verdict {
    let Scene { mut world, heir, .. } = scene_with(|world, mirror| {
        world.allow_loss();
        world.inject_for(Fault::Wiped(mirror), ms(1));
    })?;
    world.retire(OWNER);
    let read = ask(&mut world, heir, Ask::Read(0..8));
    assert!(!world.succeeds(read, 2 * LOAD)?);
    assert_eq!(report(&mut world)?.state, DiskState::Lost);

    world.accept_loss(DISK)?;
    assert!(world.succeeds(read, TIMEOUT)?);
    world.read_back(heir, DISK)
}

#[test]
fn a_tail_that_the_takeover_copied_to_the_journal_loads_from_there() -> Verdict {
    let mut layout = Layout::plain(3);
    for tuning in layout.hosts.iter_mut().map(|host| &mut host.tuning) {
        (tuning.hold, tuning.standbys, tuning.index_load_pause) = (secs(3600), 0, LOAD);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    let heir = Node(3 - mirror.0);
    // Without the heir's flash, only the journal can take a second copy of the last write.
    world.inject(Fault::FlashDies(heir));
    world.run_for(secs(5))?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(heir, DISK)?;
    assert!(is_loading(&mut world)?);
    world.inject(Fault::Destroyed(mirror));
    world.read_back(heir, DISK)
}

/// The holder learns of each bad sector only when it is asked for that segment's summary.
#[test]
fn one_acceptance_covers_the_losses_that_only_the_summaries_show() -> Verdict {
    let mut layout = Layout::plain(3);
    for tuning in layout.hosts.iter_mut().map(|host| &mut host.tuning) {
        (tuning.hold, tuning.standbys, tuning.scrub_bytes_per_second) = (secs(3600), 0, 0);
    }
    let segment_bytes = layout.hosts[0].geometry.segment_bytes;
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    (0..150).try_for_each(|block| world.write(OWNER, DISK, block * 8..block * 8 + 8))?;
    world.run_for(ms(10))?;
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    let records = world.record_offsets(mirror, DISK);
    world.allow_loss();
    for record in [records[10], records[70]] {
        let summary = (record + 1).next_multiple_of(segment_bytes) - 512;
        for offset in [record, summary] {
            world.spoil_flash(mirror, offset..offset + 1, Defect::Lost);
        }
    }
    world.inject(Fault::Destroyed(OWNER));
    world.retire(OWNER);

    world.require(mirror, Command::Attach { disk: DISK, force: true, accept_loss: true })?;
    let read = ask(&mut world, mirror, Ask::Read(1000..1008));
    assert!(world.succeeds(read, TIMEOUT)?, "{:?}", report(&mut world)?.detail);
    Ok(())
}

#[test]
fn a_detach_waits_for_the_load_and_leaves_the_old_log_on_the_volume() -> Verdict {
    let Scene { mut world, heir, .. } = scene()?;
    world.write(heir, DISK, 4..12)?;
    assert!(is_loading(&mut world)?);
    world.require(heir, Command::Detach { disk: DISK, force: true })?;
    world.check_drain()?;
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

#[test]
fn writes_that_run_out_of_space_during_the_load_wait_and_lose_nothing() -> Verdict {
    for is_isolated in [false, true] {
        let Scene { mut world, mirror, heir } = scene()?;
        world.run_for(secs(1))?;
        if is_isolated {
            world.inject(Fault::Isolated(heir));
        }
        // Large writes fill the flash. Small write-throughs fill the journal with invalidations.
        let (sectors, mut longest) = (if is_isolated { 1 } else { 256 }, ms(0));
        for number in 0..600 {
            let (first, began) = (number * sectors % 1024 + 32, world.now());
            world.write(heir, DISK, first..first + sectors)?;
            longest = longest.max(world.now() - began);
        }
        assert!(longest > ms(300), "no write had to wait for space");
        world.lift(Fault::Isolated(heir));
        world.attach(mirror, DISK)?;
        world.read_back(mirror, DISK)?;
    }
    Ok(())
}

/// Each write-through leaves a frame whose record no flash has. The disk then moves on before its
/// index has loaded, so the destination has no takeover's list of the journal.
#[test]
fn a_destination_does_not_load_the_journal_one_frame_at_a_time() -> Verdict {
    let (heir, destination) = (Node(1), Node(2));
    let mut layout = Layout::plain(3);
    for tuning in layout.hosts.iter_mut().map(|host| &mut host.tuning) {
        (tuning.hold, tuning.index_load_pause) = (secs(3600), LOAD);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..128)?;
    world.inject(Fault::FlashDies(OWNER));
    world.inject(Fault::Isolated(OWNER));
    world.run_for(secs(10))?;
    (0..40).try_for_each(|at| world.write(OWNER, DISK, 2 * at..2 * at + 1))?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(heir, DISK)?;
    world.require(destination, Command::PrepareMigration(DISK))?;
    world.require(destination, Command::FinishMigration(DISK))?;
    assert!(is_loading(&mut world)?);
    assert!(world.run_until(8 * LOAD, |world| Ok(!is_loading(world)?))?);
    world.read_back(destination, DISK)
}
