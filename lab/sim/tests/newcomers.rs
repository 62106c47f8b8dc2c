//! What it costs that members count only once the superblock names them, and what it must not cost.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Command, DiskReport, DiskState, Policy, Refusal};
use tandem_sim::{Ask, Fault, Layout, Node, TIMEOUT, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const FORCE: Command = Command::Attach { disk: DISK, force: true, accept_loss: false };
const SEEDS: std::ops::Range<u64> = 604_000_000..604_000_005;

fn layout(hosts: u16, standbys: usize) -> Layout {
    let mut layout = Layout::plain(hosts);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), standbys);
    }
    layout
}

fn dirty_disk(layout: Layout, seed: u64) -> Verdict<World> {
    let mut world = World::new(layout, seed);
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    Ok(world)
}

fn member(world: &World, at: usize) -> Node {
    Node::of(world.entry(DISK).write_set[at].host)
}

fn report(world: &mut World) -> Verdict<DiskReport> {
    Ok(world.disk_report(DISK)?.expect("some host has claimed the disk"))
}

fn says(world: &mut World, words: &str) -> Verdict<bool> {
    Ok(report(world)?.detail.is_some_and(|it| it.contains(words)))
}

/// The first sector of each slot, and the two sectors at the end of the second.
fn superblock_sectors(world: &World) -> [u64; 4] {
    let spec = &world.entry(DISK).spec;
    let [first, second] = JournalSuperblock::slots(spec);
    let [counter, version] =
        [JournalSuperblock::counter_sector(spec), JournalSuperblock::version_sector(spec)];
    [first, second, counter, version].map(|it| it.start / SECTOR_BYTES)
}

#[test]
fn a_disk_without_a_standby_waits_for_the_array_to_replace_its_mirror_and_says_so() -> Verdict {
    let mut world = dirty_disk(layout(3, 0), SEEDS.start)?;
    world.inject(Fault::ArrayDown);
    world.inject(Fault::Down(member(&world, 1)));
    let write = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(8..16));
    world.run_for(secs(30))?;
    assert!(world.answer(write).is_none() && says(&mut world, "a new mirror counts once")?);
    // Repair has not waited.
    assert_eq!(report(&mut world)?.figures.map(|it| it.underprotected_bytes), Some(0));
    world.lift(Fault::ArrayDown);
    assert!(world.succeeds(write, TIMEOUT)?);
    Ok(())
}

#[test]
fn a_standby_takes_a_dead_mirrors_place_while_the_array_is_away() -> Verdict {
    for at in [1, 2] {
        let mut world = dirty_disk(layout(4, 1), SEEDS.start)?;
        world.inject(Fault::ArrayDown);
        world.inject(Fault::Down(member(&world, at)));
        world.run_for(secs(5))?;
        world.write(OWNER, DISK, 8..16)?;
    }
    Ok(())
}

#[test]
fn mirrors_rotate_and_restart_while_the_array_is_away() -> Verdict {
    for (seed, racks) in SEEDS.flat_map(|seed| [(seed, 2), (seed, 6)]) {
        let mut layout = layout(6, 1);
        for (number, host) in (0..).zip(&mut layout.hosts) {
            (host.tuning.rotate_bytes, host.domain) = (256 << 10, number % racks);
        }
        let mut world = dirty_disk(layout, seed)?;
        world.inject(Fault::ArrayDown);
        for round in 0..96 {
            if round % 32 == 16 {
                world.inject_for(Fault::Down(member(&world, 1)), secs(2));
                world.run_for(secs(10))?;
            }
            world.write(OWNER, DISK, 0..64)?;
            world.run_for(ms(200))?;
        }
    }
    Ok(())
}

#[test]
fn any_restart_on_a_full_pool_needs_no_operator() -> Verdict {
    let restarts: [fn(&mut World, u16); 4] = [
        |world, _| world.inject_for(Fault::ShutDown(OWNER), secs(8)),
        |world, _| world.inject_for(Fault::Down(OWNER), secs(8)),
        |world, _| world.inject_for(Fault::Down(member(world, 1)), secs(8)),
        |world, hosts| {
            (0..hosts.into()).for_each(|it| world.inject_for(Fault::Down(Node(it)), secs(8)))
        },
    ];
    for (hosts, standbys) in [(2, 0), (3, 1), (6, 0), (6, 1)] {
        for seed in SEEDS {
            let mut world = dirty_disk(layout(hosts, standbys), seed)?;
            world.inject(Fault::VolumeFull(DISK));
            for restart in restarts {
                restart(&mut world, hosts);
                world.run_for(secs(20))?;
                world.write(OWNER, DISK, 8..16)?;
            }
            world.read_back(OWNER, DISK)?;
        }
    }
    Ok(())
}

#[test]
fn a_write_through_disk_is_read_after_a_restart_on_a_full_pool() -> Verdict {
    let mut layout = layout(3, 1);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = dirty_disk(layout, SEEDS.start)?;
    world.inject(Fault::VolumeFull(DISK));
    world.inject_for(Fault::Down(OWNER), secs(8));
    world.run_for(secs(20))?;
    world.read_back(OWNER, DISK)
}

#[test]
fn a_refused_opening_names_a_witness_that_is_down_and_goes_on_once_it_is_retired() -> Verdict {
    let mut world = dirty_disk(layout(4, 1), SEEDS.start)?;
    let standby = member(&world, 2);
    for sector in superblock_sectors(&world) {
        world.spoil_sector(DISK, sector, Fault::UnwritableSectors(DISK));
    }
    world.inject(Fault::Destroyed(standby));
    world.run_for(secs(5))?;
    world.inject_for(Fault::ShutDown(OWNER), secs(2));
    world.run_for(secs(30))?;
    let DiskReport { state, waiting_for, .. } = report(&mut world)?;
    assert_eq!((state, waiting_for), (DiskState::Waiting, vec![standby.id()]));
    world.retire(standby);
    world.write(OWNER, DISK, 8..16)
}

#[test]
fn one_bad_sector_of_the_superblock_stops_neither_a_new_mirror_nor_a_takeover() -> Verdict {
    let faults = [Fault::UnwritableSectors(DISK), Fault::UnreadableJournal(DISK)];
    for (at, faults) in
        (0..4).flat_map(|at| [(at, &faults[..1]), (at, &faults[1..]), (at, &faults)])
    {
        let mut world = dirty_disk(layout(4, 0), SEEDS.start)?;
        let sector = superblock_sectors(&world)[at];
        faults.iter().for_each(|fault| world.spoil_sector(DISK, sector, *fault));
        world.inject(Fault::Destroyed(member(&world, 1)));
        world.write(OWNER, DISK, 8..16)?;
        world.run_for(secs(5))?;
        assert_eq!(report(&mut world)?.state, DiskState::WriteBack);

        let heir = member(&world, 1);
        faults.iter().for_each(|fault| world.spoil_sector(DISK, sector, *fault));
        world.inject(Fault::Destroyed(OWNER));
        world.attach(heir, DISK)?;
        world.write(heir, DISK, 16..24)?;
        world.read_back(heir, DISK)?;
    }
    Ok(())
}

#[test]
fn a_takeover_waits_for_a_superblock_that_cannot_be_read_until_the_operator_vouches() -> Verdict {
    let mut world = dirty_disk(layout(3, 0), SEEDS.start)?;
    let heir = member(&world, 1);
    for sector in superblock_sectors(&world) {
        world.spoil_sector(DISK, sector, Fault::UnreadableJournal(DISK));
    }
    world.inject(Fault::Down(OWNER));
    world.command(heir, FORCE);
    world.run_for(secs(30))?;
    assert!(report(&mut world)?.state == DiskState::Waiting && says(&mut world, "--accept-loss")?);
    world.require(heir, Command::Attach { disk: DISK, force: true, accept_loss: true })?;
    world.read_back(heir, DISK)
}

#[test]
fn a_disk_at_rest_waits_for_one_of_its_last_hosts_unless_it_was_detached() -> Verdict {
    for is_detached in [false, true] {
        let mut world = dirty_disk(layout(3, 0), SEEDS.start)?;
        let mirror = member(&world, 1);
        let heir = Node(3 - mirror.0);
        let detach = Command::Detach { disk: DISK, force: true };
        world.require(OWNER, if is_detached { detach } else { Command::Drain(DISK) })?;
        world.inject(Fault::ShutDown(OWNER));
        world.run_for(secs(5))?;
        world.inject(Fault::Down(mirror));
        world.command(heir, FORCE);
        world.run_for(secs(30))?;
        assert_eq!(report(&mut world)?.waiting_for.len(), if is_detached { 0 } else { 2 });
        [OWNER, mirror].into_iter().filter(|_| !is_detached).for_each(|it| world.retire(it));
        world.read_back(heir, DISK)?;
    }
    Ok(())
}

#[test]
fn no_migration_is_prepared_while_the_superblock_cannot_be_written() -> Verdict {
    let mut world = dirty_disk(layout(3, 1), SEEDS.start)?;
    world.inject(Fault::VolumeFull(DISK));
    let refused = world.order(Node(1), Command::PrepareMigration(DISK))?;
    assert_eq!(refused, Err(Refusal::SuperblockUnwritable));
    assert_eq!(world.entry(DISK).migration, None);
    world.write(OWNER, DISK, 8..16)?;
    world.lift(Fault::VolumeFull(DISK));
    world.require(Node(1), Command::PrepareMigration(DISK))?;
    world.require(Node(1), Command::FinishMigration(DISK))?;
    world.read_back(Node(1), DISK)
}

/// The registry can forget a flash that has been replaced, and `host retire` then cannot name it.
#[test]
fn a_retired_host_is_no_witness_whichever_flash_the_superblock_names() -> Verdict {
    let mut world = dirty_disk(layout(3, 0), SEEDS.start)?;
    let mirror = member(&world, 1);
    let heir = Node(3 - mirror.0);
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject(Fault::ArrayDown);
    world.inject_for(Fault::Wiped(mirror), secs(5));
    world.run_for(secs(30))?;
    assert!(world.entry(DISK).holders.iter().all(|it| it.host != mirror.id()));
    [OWNER, mirror].into_iter().for_each(|it| world.inject(Fault::Destroyed(it)));
    world.lift(Fault::ArrayDown);
    world.command(heir, FORCE);
    world.run_for(secs(30))?;
    assert!(says(&mut world, "one of them must confirm")?);
    [OWNER, mirror].into_iter().for_each(|it| world.retire(it));
    world.read_back(heir, DISK)
}

#[test]
fn vouching_for_an_unreadable_superblock_gives_up_no_write() -> Verdict {
    let mut world = dirty_disk(layout(3, 0), SEEDS.start)?;
    let mirror = member(&world, 1);
    let heir = Node(3 - mirror.0);
    for sector in superblock_sectors(&world) {
        world.spoil_sector(DISK, sector, Fault::UnreadableJournal(DISK));
    }
    world.allow_loss();
    [OWNER, mirror].into_iter().for_each(|it| world.inject(Fault::Destroyed(it)));
    [OWNER, mirror].into_iter().for_each(|it| world.retire(it));
    world.command(heir, FORCE);
    world.run_for(secs(30))?;
    assert!(says(&mut world, "loses nothing")?);
    let accept = || Command::Attach { disk: DISK, force: true, accept_loss: true };
    let answer = world.order(heir, accept())?;
    assert!(matches!(answer, Err(Refusal::DataLost(_))), "{answer:?}");
    world.require(heir, accept())
}

#[test]
fn a_mirrors_evacuation_does_not_end_while_a_takeover_could_need_it() -> Verdict {
    for (standbys, is_drained) in [(0, false), (0, true), (1, false)] {
        let mut world = dirty_disk(layout(4, standbys), SEEDS.start)?;
        if is_drained {
            world.require(OWNER, Command::Drain(DISK))?;
        }
        let mirror = member(&world, 1);
        world.inject_for(Fault::ArrayDown, secs(30));
        world.set_evacuating(mirror, true);
        let has_ended = |world: &mut World| {
            let figures = report(world)?.figures.expect("it is served");
            let is_protected = figures.underprotected_bytes == 0 && figures.write_set_sound;
            Ok(is_protected || !world.entry(DISK).concerns(mirror.id()))
        };
        world.run_for(secs(20))?;
        assert_eq!(has_ended(&mut world)?, standbys == 1);
        assert!(world.run_until(TIMEOUT, has_ended)?);
        let heir = member(&world, 1);
        [mirror, OWNER].into_iter().for_each(|it| world.inject(Fault::Destroyed(it)));
        world.attach(heir, DISK)?;
        world.read_back(heir, DISK)?;
    }
    Ok(())
}

#[test]
fn an_attachment_that_only_the_versions_sector_has_taken_does_not_vouch_for_itself() -> Verdict {
    let mut world = World::new(layout(2, 0), SEEDS.start);
    for slot in JournalSuperblock::slots(&world.entry(DISK).spec) {
        world.spoil_sector(DISK, slot.start / SECTOR_BYTES, Fault::UnwritableSectors(DISK));
    }
    let attach = world.command(OWNER, FORCE).expect("it is up");
    world.run_for(secs(60))?;
    assert!(world.result(attach).is_none() && says(&mut world, "repair its sectors")?);
    world.heal();
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)
}
