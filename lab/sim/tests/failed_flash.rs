//! Flash that fails, hangs or forgets while its host lives.

use std::time::Duration;

use tandem_log::DiskId;
use tandem_protocol::{Action, Command, DiskFigures, DiskState, FlashState};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, Trap, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const DIRTY_SECTORS: u64 = 4096;
const DEATHS: [fn(Node) -> Fault; 2] = [Fault::FlashDies, Fault::FlashHangs];

/// Four hosts that neither scrub nor destage unasked, and a dirty disk with no standby.
fn dirty_disk() -> Verdict<(World, Node)> {
    let mut layout = Layout::plain(4);
    layout.disks = vec![DiskLayout::new(DISK.0, 4 << 20)];
    for host in &mut layout.hosts {
        host.tuning.hold = secs(3600);
        (host.tuning.standbys, host.tuning.scrub_bytes_per_second) = (0, 0);
    }
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayCut(OWNER));
    for first in (0..DIRTY_SECTORS).step_by(64) {
        world.write(OWNER, DISK, first..first + 64)?;
    }
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    Ok((world, mirror))
}

fn figures(world: &mut World) -> Verdict<DiskFigures> {
    Ok(world.disk_report(DISK)?.and_then(|report| report.figures).expect("the disk is served"))
}

fn bystanders(mirror: Node) -> impl Iterator<Item = Node> {
    (1..4).map(Node).filter(move |node| *node != mirror)
}

fn is_answered_within(world: &mut World, ask: Ask, limit: Duration) -> Verdict<bool> {
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    let id = world.ask(connection, ask);
    world.succeeds(id, limit)
}

#[test]
fn an_idle_mirrors_copies_all_stop_counting_at_once_and_are_replaced() -> Verdict {
    for fault in DEATHS.into_iter().chain([Fault::FlashErased as fn(Node) -> Fault]) {
        let (mut world, mirror) = dirty_disk()?;
        bystanders(mirror).for_each(|node| world.inject(Fault::Isolated(node)));
        world.inject(fault(mirror));
        let all_shown = |world: &mut World| {
            let DiskFigures { log_bytes, underprotected_bytes, .. } = figures(world)?;
            Ok(log_bytes > 0 && underprotected_bytes == log_bytes)
        };
        assert!(world.run_until(ms(1800), all_shown)?, "{:?}", fault(mirror));

        bystanders(mirror).for_each(|node| world.lift(Fault::Isolated(node)));
        assert!(world.run_until(secs(10), |world| Ok(figures(world)?.underprotected_bytes == 0))?);
        world.inject(Fault::Destroyed(OWNER));
        world.attach(mirror, DISK)?;
        world.read_back(mirror, DISK)?;
    }
    Ok(())
}

#[test]
fn an_owner_without_flash_carries_on_from_its_peers_with_no_array() -> Verdict {
    for fault in DEATHS {
        let (mut world, _) = dirty_disk()?;
        world.inject(fault(OWNER));
        for ask in [Ask::Read(0..8), Ask::Write(4..12), Ask::Read(0..DIRTY_SECTORS)] {
            assert!(is_answered_within(&mut world, ask, secs(2))?, "{:?}", fault(OWNER));
        }
        assert_eq!(world.state(DISK)?, Some(DiskState::WriteBack));
        assert!(world.run_until(secs(10), |world| Ok(figures(world)?.underprotected_bytes == 0))?);
        world.heal();
        world.require(OWNER, Command::Drain(DISK))?;
    }
    Ok(())
}

#[test]
fn an_owner_that_lost_its_flash_long_ago_can_be_lost_together_with_one_mirror() -> Verdict {
    let (mut world, mirror) = dirty_disk()?;
    world.inject(Fault::FlashDies(OWNER));
    world.run_for(secs(10))?;
    world.write(OWNER, DISK, 0..8)?;
    // Until then the superblock names only the two hosts that are about to be lost.
    world.lift(Fault::ArrayCut(OWNER));
    let before = world.totals().array_write_ops;
    assert!(world.run_until(secs(60), |world| Ok(world.totals().array_write_ops > before))?);
    world.run_for(ms(20))?;
    assert!(figures(&mut world)?.log_bytes > 0);
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::Destroyed(mirror));
    let heir = bystanders(mirror).next().expect("there are four hosts");
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

#[test]
fn an_owner_without_flash_says_so_in_the_swap_that_opens_its_epoch() -> Verdict {
    let (mut world, mirror) = dirty_disk()?;
    let heir = bystanders(mirror).next().expect("there are four hosts");
    world.inject(Fault::FlashDies(heir));
    world.run_for(secs(2))?;
    world.command(heir, Command::Attach { disk: DISK, force: true, accept_loss: false });
    let is_open = |world: &mut World| Ok(world.entry(DISK).write_set[0].host == heir.id());
    assert!(world.run_until(secs(10), is_open)? && world.entry(DISK).owner_is_flashless);
    Ok(())
}

#[test]
fn a_host_that_starts_without_its_flash_serves_its_disks() -> Verdict {
    let (mut world, _) = dirty_disk()?;
    world.heal();
    world.inject(Fault::FlashAbsent(OWNER));
    world.write(OWNER, DISK, 4..12)?;
    world.read_back(OWNER, DISK)?;
    world.heal();
    world.read_back(OWNER, DISK)
}

#[test]
fn a_read_waits_without_an_error_while_every_copy_is_on_a_failed_device() -> Verdict {
    for fault in [Fault::FlashStalls, Fault::FlashFails] {
        let (mut world, mirror) = dirty_disk()?;
        world.inject(fault(OWNER));
        world.inject(fault(mirror));
        let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
        let read = world.ask(connection, Ask::Read(0..8));
        world.run_for(secs(20))?;
        assert_eq!((world.answer(read), world.state(DISK)?), (None, Some(DiskState::Waiting)));
        world.heal();
        assert!(world.succeeds(read, secs(2))?);
        world.run_for(secs(5))?;
        assert_eq!(world.report(OWNER)?.map(|it| it.flash_state), Some(FlashState::Working));
    }
    Ok(())
}

#[test]
fn a_device_that_is_trusted_again_has_its_last_writes_verified() -> Verdict {
    let mut layout = Layout::plain(2);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.scrub_bytes_per_second) = (secs(3600), 0);
    }
    let (mut world, mirror) = (World::new(layout, 1), Node(1));
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayCut(OWNER));
    (0..4).try_for_each(|block| world.write(OWNER, DISK, block * 8..block * 8 + 8))?;
    world.inject(Fault::Rot(mirror));
    world.inject_for(Fault::FlashStalls(mirror), secs(2));
    world.run_for(secs(6))?;
    assert!(world.report(mirror)?.is_some_and(|it| it.counters.damaged_segments > 0));
    Ok(())
}

#[test]
fn a_paused_host_does_not_blame_its_flash() -> Verdict {
    let (mut world, _) = dirty_disk()?;
    world.inject_for(Fault::FlashStalls(OWNER), secs(30) + ms(100));
    assert!(!is_answered_within(&mut world, Ask::Read(0..8), ms(1))?);
    world.inject_for(Fault::Paused(OWNER), secs(30));
    world.run_for(secs(30) + ms(50))?;
    assert_eq!(world.report(OWNER)?.map(|it| it.flash_state), Some(FlashState::Working));
    Ok(())
}

#[test]
fn a_few_bad_sectors_cost_only_their_own_records() -> Verdict {
    let (mut world, _) = dirty_disk()?;
    world.inject(Fault::BadFlashSectors(OWNER));
    world.read(OWNER, DISK, 0..DIRTY_SECTORS)?;
    world.run_for(secs(1))?;
    let report = world.report(OWNER)?.expect("the owner runs");
    assert!(report.counters.damaged_segments > 0 && report.flash_state == FlashState::Working);
    assert_eq!(figures(&mut world)?.underprotected_bytes, 0);
    Ok(())
}

#[test]
fn a_takeover_that_cannot_read_what_a_holder_listed_says_why_it_waits() -> Verdict {
    let (mut world, mirror) = dirty_disk()?;
    let heir = bystanders(mirror).next().expect("there are four hosts");
    world.inject(Fault::Destroyed(OWNER));
    // The mirror's inventory gets through, but none of its answers after that.
    world.set_trap(Trap {
        bait: |action| {
            let Action::Send { message, .. } = action else { return false };
            // Bytes that are no record are outlines.
            let text = format!("{message:?}");
            text.contains("reply: Bytes(") && !text.contains("TDR1")
        },
        before: true,
        fault: Fault::Paused,
        lasts: secs(60),
    });
    world.command(heir, Command::Attach { disk: DISK, force: true, accept_loss: false });
    let says_why = |world: &mut World| {
        let detail = world.disk_report(DISK)?.and_then(|report| report.detail);
        Ok(detail.is_some_and(|detail| detail.contains("cannot be read")))
    };
    assert!(world.run_until(secs(10), says_why)?);
    world.heal();
    world.read_back(heir, DISK)
}

#[test]
fn what_is_written_after_damage_was_found_survives_a_restart() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let (mut world, mirror) = (World::new(layout, 1), Node(1));
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::FlashErased(mirror));
    world.run_for(secs(2))?;
    assert_eq!(figures(&mut world)?.underprotected_bytes, 0);
    world.write(OWNER, DISK, 8..16)?;
    world.inject_for(Fault::Down(mirror), ms(1));
    world.inject_for(Fault::Wiped(OWNER), ms(1));
    world.read_back(OWNER, DISK)
}

#[test]
fn an_owner_on_old_flash_waits_for_a_mirror_whose_flash_has_stalled() -> Verdict {
    let (mut world, mirror) = dirty_disk()?;
    world.heal();
    world.snapshot(OWNER);
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::RolledBack(OWNER));
    world.inject_for(Fault::FlashStalls(mirror), secs(20));
    world.run_for(secs(5))?;
    world.lift(Fault::RolledBack(OWNER));
    world.run_for(secs(10))?;
    world.read_back(OWNER, DISK)
}

#[test]
fn an_owner_on_old_flash_waits_for_a_mirror_whose_flash_gives_errors() -> Verdict {
    for fault in [Fault::FlashFails, Fault::FlashAbsent] {
        let (mut world, mirror) = dirty_disk()?;
        world.snapshot(OWNER);
        world.write(OWNER, DISK, 0..8)?;
        world.inject(Fault::RolledBack(OWNER));
        world.lift(Fault::ArrayCut(OWNER));
        world.inject_for(fault(mirror), secs(20));
        world.run_for(secs(1))?;
        world.lift(Fault::RolledBack(OWNER));
        world.run_for(secs(10))?;
        let state = world.state(DISK)?;
        world.read_back(OWNER, DISK)?;
        assert_eq!(state, Some(DiskState::Waiting), "{:?}", fault(mirror));
    }
    Ok(())
}

/// Its mirror and its standby have both lost their flash.
#[test]
fn a_disk_is_not_lost_while_its_old_owner_answers_with_every_write() -> Verdict {
    let heir = Node(1);
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.allow_loss();
    world.inject(Fault::RegistryCut(OWNER));
    world.inject(Fault::ArrayStalls(OWNER));
    [heir, Node(2)].into_iter().for_each(|node| world.inject_for(Fault::Wiped(node), ms(1)));
    world.run_for(secs(1))?;
    world.command(heir, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(ms(100))?;
    world.heal();
    world.run_for(secs(10))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::WriteBack));
    world.read_back(heir, DISK)
}
