//! Flash that works, except at some places.

use tandem_log::DiskId;
use tandem_protocol::{Command, DiskFigures, FlashState, Tuning};
use tandem_sim::{Ask, Defect, DiskLayout, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const DISK_SECTORS: u64 = 8192;
const OWNER: Node = Node(0);
const MIRROR: Node = Node(1);
const SEGMENT_BYTES: u64 = 128 << 10;
const SEGMENTS: u64 = 128;

/// Two hosts that destage only when they are told to.
fn world(tune: impl Fn(&mut Tuning)) -> Verdict<World> {
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout::new(DISK.0, DISK_SECTORS * 512)];
    for host in &mut layout.hosts {
        host.tuning.hold = secs(3600);
        tune(&mut host.tuning);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    Ok(world)
}

fn fill(world: &mut World) -> Verdict {
    (0..DISK_SECTORS).step_by(64).try_for_each(|first| world.write(OWNER, DISK, first..first + 64))
}

fn figures(world: &mut World) -> Verdict<DiskFigures> {
    Ok(world.disk_report(DISK)?.and_then(|report| report.figures).expect("the disk is served"))
}

fn mirror_works(world: &mut World) -> Verdict<bool> {
    Ok(world.report(MIRROR)?.is_some_and(|report| report.flash_state == FlashState::Working))
}

#[test]
fn flash_with_damage_all_over_counts_only_for_what_has_been_verified() -> Verdict {
    // The scrub takes 40 s for the log, and needs 10 s to meet four damaged segments.
    let mut world = world(|tuning| {
        (tuning.scrub_bytes_per_second, tuning.repair_bytes_per_second) = (128 << 10, 16 << 20);
    })?;
    world.inject(Fault::ArrayCut(OWNER));
    fill(&mut world)?;
    for segment in (0..SEGMENTS).step_by(3) {
        let offset = segment * SEGMENT_BYTES + 40_000;
        world.spoil_flash(MIRROR, offset..offset + 512, Defect::Dead);
    }
    let none_counts = |world: &mut World| {
        let DiskFigures { log_bytes, underprotected_bytes, .. } = figures(world)?;
        Ok(!mirror_works(world)? && underprotected_bytes == log_bytes)
    };
    assert!(world.run_until(secs(20), none_counts)?);

    // The mirror is the only place for repair, which must keep clear of the dead sectors.
    assert!(world.run_until(secs(5), |world| Ok(figures(world)?.underprotected_bytes == 0))?);
    world.inject(Fault::Destroyed(OWNER));
    world.attach(MIRROR, DISK)?;
    world.read_back(MIRROR, DISK)
}

#[test]
fn a_slow_scrub_does_not_bring_back_a_record_that_a_read_found_damaged_meanwhile() -> Verdict {
    // The scrub starts on the only segment within 5 s, and pauses for 8 s after each half of it.
    let mut world = world(|tuning| tuning.scrub_bytes_per_second = 8 << 10)?;
    world.inject(Fault::ArrayCut(OWNER));
    (0..4).try_for_each(|block| world.write(OWNER, DISK, block * 8..block * 8 + 8))?;
    world.run_for(secs(5))?;
    world.rot_data(OWNER, DISK, 8);
    world.read(OWNER, DISK, 8..16)?;
    world.run_for(secs(60))?;
    assert_eq!(world.report(OWNER)?.map(|it| it.counters.damaged_segments), Some(1));
    Ok(())
}

#[test]
fn an_unwritable_sector_costs_its_segment_and_not_the_device() -> Verdict {
    for offset in [8192, SEGMENT_BYTES - 512].map(|offset| SEGMENT_BYTES + offset) {
        let mut world = world(|tuning| tuning.hold = ms(100))?;
        world.spoil_flash(MIRROR, offset..offset + 1, Defect::Unwritable);
        let mut states = vec![true];
        for _ in 0..3000 {
            world.write(OWNER, DISK, 0..64)?;
            world.run_for(ms(10))?;
            states.push(mirror_works(&mut world)?);
        }
        states.dedup();
        assert_eq!(states, [true, false, true]);
    }
    Ok(())
}

#[test]
fn a_probation_ends_although_the_next_free_segments_are_unwritable_too() -> Verdict {
    let mut world = world(|_| ())?;
    world.spoil_flash(MIRROR, 0..4 * SEGMENT_BYTES, Defect::Unwritable);
    world.write(OWNER, DISK, 0..8)?;
    assert!(!mirror_works(&mut world)?);
    assert!(world.run_until(secs(60), mirror_works)?);
    fill(&mut world)?;
    assert!(mirror_works(&mut world)?);
    world.read_back(OWNER, DISK)
}

#[test]
fn segments_that_a_test_mends_are_used_again() -> Verdict {
    let mut world = world(|_| ())?;
    world.inject(Fault::Down(MIRROR));
    for offset in (0..SEGMENTS).filter(|it| it % 4 != 0).map(|it| it * SEGMENT_BYTES) {
        world.spoil_flash(MIRROR, offset..offset + 1, Defect::Lost);
    }
    world.lift(Fault::Down(MIRROR));
    world.run_for(secs(2))?;
    fill(&mut world)?;
    world.run_for(secs(30))?;
    world.require(OWNER, Command::Drain(DISK))?;
    // The log is larger than the quarter that was never doubted, and has nowhere else to go.
    world.inject(Fault::ArrayCut(OWNER));
    fill(&mut world)?;
    assert_eq!(figures(&mut world)?.underprotected_bytes, 0);
    Ok(())
}

#[test]
fn flash_whose_every_segment_is_in_one_shards_quarantine_returns_to_service() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.disks = vec![DiskLayout { prefilled: true, ..DiskLayout::new(DISK.0, 8 << 20) }];
    let host = &mut layout.hosts[OWNER.0];
    (host.shards, host.geometry.segments, host.geometry.segment_bytes) = (3, 24, 64 << 10);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    let read_and_write = |world: &mut World| {
        (0..60).map(|number| number * 256).try_for_each(|first| {
            world.ask(connection, Ask::Read(first..first + 256));
            world.ask(connection, Ask::Write(first + 128..first + 256));
            world.run_for(ms(10))
        })
    };

    // Fills and writes are queued in every segment, and fail together.
    world.inject(Fault::FlashStalls(OWNER));
    read_and_write(&mut world)?;
    world.run_for(secs(3))?;
    world.heal();
    world.run_for(ms(300))?;
    read_and_write(&mut world)?;
    let works = |world: &mut World| Ok(world.report(OWNER)?.is_some_and(|it| !it.flash_failing));
    assert!(world.run_until(secs(60), works)?);
    world.read_back(OWNER, DISK)
}

#[test]
fn a_sector_that_is_slow_to_fail_does_not_keep_a_host_from_reading_its_flash() -> Verdict {
    let mut world = world(|_| {})?;
    world.write(OWNER, DISK, 0..8)?;
    let unused = 100 * SEGMENT_BYTES;
    world.spoil_flash(MIRROR, unused..unused + 512, Defect::SlowToFail);
    [OWNER, MIRROR].into_iter().for_each(|host| world.inject_for(Fault::Down(host), ms(1)));
    world.read_back(OWNER, DISK)
}

#[test]
fn a_host_does_not_wait_again_for_a_bad_page_of_the_ledger_that_its_daemon_has_read() -> Verdict {
    let mut world = world(|_| {})?;
    world.write(OWNER, DISK, 0..8)?;
    let end = Layout::plain(2).hosts[OWNER.0].geometry.ledger().end;
    world.spoil_flash(OWNER, end - 4096..end, Defect::SlowToFail);
    let began = world.now();
    world.restart_with_ledgers_read(OWNER);
    world.write(OWNER, DISK, 8..16)?;
    assert!(world.now() - began < secs(4), "one read of the page takes that long to fail");
    world.read_back(OWNER, DISK)
}

#[test]
fn a_sector_that_is_slow_to_fail_costs_its_record_and_not_the_device() -> Verdict {
    // The probes read a segment's first header, so they all wait too if that is the one.
    for sector in [0, 2] {
        let mut world = world(|_| {})?;
        world.write(OWNER, DISK, 0..8)?;
        let offset = world.record_offsets(OWNER, DISK)[0] + sector * 512;
        world.spoil_flash(OWNER, offset..offset + 512, Defect::SlowToFail);
        world.read(OWNER, DISK, 0..8)?;
        for _ in 0..600 {
            let report = world.report(OWNER)?.expect("the owner runs");
            assert_eq!(report.flash_state, FlashState::Working);
            world.run_for(ms(100))?;
        }
        assert_eq!(world.report(OWNER)?.map(|it| it.counters.damaged_segments), Some(1));
        let began = world.now();
        world.read(OWNER, DISK, 0..8)?;
        assert!(world.now() < began + ms(100));
    }
    Ok(())
}

/// The sector takes 4 s to fail. The other copy is the mirror's, or once it has been drained the array's.
#[test]
fn the_first_read_of_a_sector_that_is_slow_to_fail_is_answered_from_another_copy() -> Verdict {
    for (sectors, is_drained) in [(8, false), (256, false), (8, true), (256, true)] {
        let mut world = world(|_| {})?;
        world.write(OWNER, DISK, 0..sectors)?;
        world.write(OWNER, DISK, 1024..1032)?;
        let offset = world.record_offsets(OWNER, DISK)[0] + 2 * 512;
        if is_drained {
            world.require(OWNER, Command::Drain(DISK))?;
        }
        world.spoil_flash(OWNER, offset..offset + 512, Defect::SlowToFail);
        let began = world.now();
        world.read(OWNER, DISK, 0..sectors)?;
        let took = world.now() - began;
        assert!((ms(200)..ms(450)).contains(&took), "{took:?} for {sectors} sectors");

        let misses = figures(&mut world)?.read_misses;
        world.read(OWNER, DISK, 1024..1032)?;
        assert_eq!(figures(&mut world)?.read_misses, misses, "a sound hit went to the array");
    }
    Ok(())
}
