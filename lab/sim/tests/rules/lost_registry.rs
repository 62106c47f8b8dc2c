//! Scenes in which the registry loses data. Each passes while every rule holds.
//!
//! The superblock and its witnesses keep a second history from beginning: see `witnesses`. A scene that tests a
//! later line of defence calls `allow_second_histories`. Disks that release 0.3.0 has served depend on those.

use tandem_log::{DiskId, SECTOR_BYTES, Seq};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::rules::allow_second_histories;
use tandem_protocol::{Action, ArrayOp, Command, DiskState, Entry, Tuning, Unproved};
use tandem_sim::{Ask, Fault, JOB, Layout, Node, TIMEOUT, Trap, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// The owner and its one mirror have a dirty block, and the registry's snapshot is taken.
pub fn scene(seed: u64, hosts: u16) -> Verdict<(World, Node)> {
    scene_in(Layout::plain(hosts), seed)
}

pub fn scene_in(layout: Layout, seed: u64) -> Verdict<(World, Node)> {
    scene_from(Seq(0), layout, seed)
}

fn scene_from(start: Seq, mut layout: Layout, seed: u64) -> Verdict<(World, Node)> {
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), 0);
    }
    let mut world = World::new(layout, seed);
    if start > Seq(0) {
        world.edit_entry(DISK, |entry| (entry.watermark, entry.committed) = (start, start));
    }
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.snapshot_registry();
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    Ok((world, mirror))
}

/// Puts both slots of the superblock on bad sectors, so that it is no second line of defence.
pub fn spoil_superblock(world: &mut World, fault: fn(DiskId) -> Fault) {
    let start = JournalSuperblock::extent(&world.entry(DISK).spec).start;
    for offset in [start, start + JournalSuperblock::BYTES / 2] {
        world.spoil_sector(DISK, offset / SECTOR_BYTES, fault(DISK));
    }
}

/// Asks if the host exports the disk, and gives it some time. It may rightly get no answer.
pub fn try_at(world: &mut World, node: Node, ask: Ask) -> Verdict {
    let Some(connection) = world.connect(node, DISK) else { return Ok(()) };
    let id = world.ask(connection, ask);
    world.succeeds(id, secs(2)).map(drop)
}

fn recover_and_read(world: &mut World, heir: Node) -> Verdict {
    world.heal();
    assert_eq!(world.recover(false)?, []);
    world.retire(OWNER);
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

/// The block is destaged and then written through. The mirror knows of neither.
fn write_through_behind(world: &mut World, mirror: Node) -> Verdict {
    world.inject(Fault::Down(mirror));
    world.run_for(secs(2))?;
    // A drain would also stamp the volume, and so put the watermark in the superblock.
    assert!(world.run_until(TIMEOUT, |world| Ok(world.entry(DISK).watermark.0 > 0))?);
    world.write(OWNER, DISK, 0..8)
}

/// Something other than Tandem writes a watermark that is past the end of the log.
pub fn an_entry_is_overwritten(seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, seed);
    world.attach(Node(0), DISK)?;
    world.run_for(secs(1))?;
    world.write(Node(0), DISK, 0..8)?;
    world.inject(Fault::Down(Node(0)));
    world.edit_entry(DISK, |entry| {
        entry.watermark = entry.committed + 1000;
        entry.log.changes += 1;
    });
    world.lift(Fault::Down(Node(0)));
    world.run_for(secs(2))?;
    world.recover(false)?;
    world.read(Node(0), DISK, 0..8)
}

/// The epoch is the same, and the superblock cannot be read, so only the owner's ledger knows better.
pub fn hosts_restart_on_a_restored_registry(seed: u64) -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(seed, 2)?;
    write_through_behind(&mut world, mirror)?;
    world.inject(Fault::Down(OWNER));
    world.inject(Fault::RegistryRestored);
    world.heal();
    spoil_superblock(&mut world, Fault::UnreadableJournal);
    world.run_for(secs(5))?;
    try_at(&mut world, OWNER, Ask::Read(0..8))?;
    assert_eq!(world.recover(false)?, []);
    world.read_back(OWNER, DISK)
}

pub fn only_the_owner_hears_of_the_watermark(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 2)?;
    write_through_behind(&mut world, mirror)?;
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::RegistryEmptied);
    recover_and_read(&mut world, mirror)
}

/// A restarted owner has sealed its mirror, which then hears no more from the registry. With two hosts the
/// mirror reads the entry all the same, since it is asked to record the opening. With three, the other
/// host is asked in its place, and its flash then goes back to before that.
pub fn only_the_owner_hears_that_its_epoch_is_open(seed: u64) -> Verdict {
    the_mirror_misses_an_opening(seed, 2)?;
    the_mirror_misses_an_opening(seed, 3)
}

fn the_mirror_misses_an_opening(seed: u64, hosts: u16) -> Verdict {
    allow_second_histories();
    let (mut layout, third) = (Layout::plain(hosts), (hosts > 2).then_some(Node(2)));
    // In the owner's fault domain, it cannot replace the mirror.
    third.into_iter().for_each(|third| layout.hosts[third.0].domain = layout.hosts[0].domain);
    let (mut world, mirror) = scene_in(layout, seed)?;
    third.into_iter().for_each(|third| world.snapshot(third));
    spoil_superblock(&mut world, Fault::UnwritableSectors);
    world.inject_for(Fault::Down(OWNER), ms(10));
    let flushes = |action: &Action| matches!(action, Action::Array { request: ArrayOp::Flush, .. });
    world.set_trap(Trap {
        bait: flushes,
        before: false,
        fault: Fault::ArrayStalls,
        lasts: ms(200),
    });
    // The epoch that serves is the one that is claimed after the first refusal.
    let is_claimed = |it: &Entry| !it.possible_forks.is_empty() && it.epoch > it.log.opened;
    let give_up_at = world.now() + TIMEOUT;
    while !is_claimed(world.entry(DISK)) {
        assert!(world.now() < give_up_at);
        world.run_for(ms(1))?;
    }
    world.run_for(ms(5))?;
    world.inject_for(Fault::WatchStalls(mirror), TIMEOUT);
    if third.is_some() {
        world.inject(Fault::RegistryStalls(mirror));
        world.run_for(secs(6))?;
    }
    world.run_for(secs(2))?;
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    third.into_iter().for_each(|third| world.inject(Fault::RolledBack(third)));
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::Down(mirror));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    world.recover(true)?;
    world.retire(OWNER);
    world.command(mirror, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(5))?;
    world.read_back(mirror, DISK)
}

/// No host that runs knows better, and the new claim is above the fence.
pub fn a_mirror_that_was_away_takes_a_restored_entry(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 2)?;
    write_through_behind(&mut world, mirror)?;
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::RegistryRestored);
    world.heal();
    world.retire(OWNER);
    world.command(mirror, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(5))?;
    try_at(&mut world, mirror, Ask::Read(0..8))?;
    recover_and_read(&mut world, mirror)
}

/// The old owner shut down just before the snapshot, and now every other host is. The superblock
/// cannot be read.
pub fn an_old_owner_finds_its_entry_restored(seed: u64) -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(seed, 3)?;
    let third = Node(3 - mirror.0);
    world.inject(Fault::ShutDown(OWNER));
    world.run_for(secs(1))?;
    world.snapshot_registry();
    world.attach(mirror, DISK)?;
    world.attach(third, DISK)?;
    world.write(third, DISK, 0..8)?;
    world.require(third, Command::Drain(DISK))?;
    world.inject(Fault::Down(mirror));
    world.inject(Fault::Down(third));
    world.inject(Fault::RegistryRestored);
    spoil_superblock(&mut world, Fault::UnreadableJournal);
    world.lift(Fault::ShutDown(OWNER));
    world.run_for(secs(30))?;
    try_at(&mut world, OWNER, Ask::Read(0..8))?;
    world.heal();
    assert_eq!(world.recover(false)?, []);
    world.read_back(third, DISK)
}

/// The mirror misses the release. The owner destages a later write, and then has no time to stamp
/// the volume or to raise the watermark.
pub fn a_released_checkpoint_is_restored(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 2)?;
    world.require(
        OWNER,
        Command::Checkpoint {
            disk: DISK,
            keep_for_seconds: 3600,
            to_array: true,
            job: JOB,
            since: None,
            begun_by: None,
        },
    )?;
    world.write(OWNER, DISK, 8..16)?;
    world.snapshot_registry();
    world.inject(Fault::Down(mirror));
    let flushes = |action: &Action| matches!(action, Action::Array { request: ArrayOp::Flush, .. });
    world.command(OWNER, Command::ReleaseCheckpoint(DISK, Some(JOB)));
    world.set_trap(Trap { bait: flushes, before: false, fault: Fault::Destroyed, lasts: ms(1) });
    world.run_for(secs(5))?;
    world.inject(Fault::RegistryRestored);
    world.heal();
    world.retire(OWNER);
    world.command(mirror, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(5))?;
    world.start_backup(mirror, DISK);
    world.run_for(secs(1))
}

/// The disk grows, and its guest fills the new space. Only the owner and the volume know.
fn grow_behind(world: &mut World, owner: Node) -> Verdict {
    let resize = world.grow_volume(DISK, 2 << 20);
    world.require(owner, resize)?;
    world.write(owner, DISK, 2048..4400)?;
    world.require(owner, Command::Drain(DISK))
}

/// The only ledger that is left has the old size, and an entry from before any stamp.
pub fn only_the_owner_hears_that_the_disk_has_grown(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 2)?;
    world.inject(Fault::Down(mirror));
    world.run_for(secs(2))?;
    grow_behind(&mut world, OWNER)?;
    world.inject(Fault::Destroyed(OWNER));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    world.recover(true)?;
    world.retire(OWNER);
    world.command(mirror, Command::Attach { disk: DISK, force: true, accept_loss: true });
    world.run_for(secs(10))
}

/// An owner is paused, and replaced by one that grows the disk. It wakes after the array has restarted
/// without its reservations, and before its watch has told it anything.
pub fn an_owner_sleeps_through_a_resize(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 2)?;
    for fault in [Fault::WatchStalls(OWNER), Fault::RegistryCut(OWNER), Fault::Paused(OWNER)] {
        world.inject(fault);
    }
    world.attach(mirror, DISK)?;
    grow_behind(&mut world, mirror)?;
    world.inject(Fault::Down(mirror));
    world.forget_fence(DISK);
    world.lift(Fault::Paused(OWNER));
    try_at(&mut world, OWNER, Ask::Write(8..16))
}

/// Two hosts that have no part in the disk.
pub fn strangers(mirror: Node) -> [Node; 2] {
    let mut others = (1..4).map(Node).filter(|node| *node != mirror);
    [(); 2].map(|()| others.next().expect("there are four hosts"))
}

/// The mirror takes the disk, and the owner does not hear of it. The registry is restored while the hosts
/// that know better are down. The owner then looks for a new mirror, which believes the old entry as well.
pub fn a_replaced_owner_meets_a_restored_registry(seed: u64) -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(seed, 4)?;
    let [unaware, its_mirror] = strangers(mirror);
    for fault in [Fault::WatchStalls, Fault::RegistryCut, Fault::Paused, Fault::ArrayCut] {
        world.inject(fault(OWNER));
    }
    world.inject(Fault::Down(unaware));
    world.attach(mirror, DISK)?;
    world.write(mirror, DISK, 0..8)?;
    for fault in [Fault::Down(mirror), Fault::Down(its_mirror), Fault::RegistryRestored] {
        world.inject(fault);
    }
    for fault in [Fault::Paused(OWNER), Fault::RegistryCut(OWNER), Fault::Down(unaware)] {
        world.lift(fault);
    }
    world.run_for(secs(10))?;
    try_at(&mut world, OWNER, Ask::Read(0..8))?;
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    world.heal();
    assert_eq!(world.recover(false)?, []);
    world.read_back(mirror, DISK)
}

/// A handover stalls at the registry, and the source takes the disk back. The destination completes it on
/// a restored registry, with the same epoch. Its first login fails, so the second has the higher token.
fn a_handover_ends_late(seed: u64, meanwhile: fn(&mut World)) -> Verdict<(World, Node)> {
    let (mut world, mirror) = scene(seed, 4)?;
    let [destination, spare] = strangers(mirror);
    world.require(destination, Command::PrepareMigration(DISK))?;
    world.snapshot_registry();
    for fault in [Fault::RegistryCut, Fault::WatchStalls] {
        world.inject(fault(destination));
    }
    try_at(&mut world, destination, Ask::Arrive)?;
    world.write(OWNER, DISK, 8..16)?;
    for node in [OWNER, mirror, spare] {
        world.inject(Fault::Down(node));
    }
    world.inject(Fault::RegistryRestored);
    meanwhile(&mut world);
    world.inject_for(Fault::ArrayCut(destination), secs(6));
    world.lift(Fault::RegistryCut(destination));
    world.run_for(secs(10))?;
    Ok((world, destination))
}

pub fn a_stalled_handover_ends_on_a_restored_registry(seed: u64) -> Verdict {
    let (mut world, destination) = a_handover_ends_late(seed, |_| {})?;
    try_at(&mut world, destination, Ask::Read(8..16))?;
    world.heal();

    // The recovery cannot know that the second opening served nobody, but it keeps the first.
    world.recover(true)?;
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)
}

/// The same, but the destination is shut down and started again before it has reached the array.
pub fn a_second_opening_is_shut_down_before_it_reaches_the_array(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 4)?;
    let [destination, spare] = strangers(mirror);
    world.require(OWNER, Command::Drain(DISK))?;
    world.require(destination, Command::PrepareMigration(DISK))?;
    world.snapshot_registry();
    let away = [Fault::RegistryCut(destination), Fault::Down(spare)];
    away.into_iter().for_each(|fault| world.inject(fault));
    world.inject(Fault::WatchStalls(destination));
    try_at(&mut world, destination, Ask::Arrive)?;
    world.write(OWNER, DISK, 8..16)?;
    [OWNER, mirror].into_iter().for_each(|node| world.inject(Fault::Down(node)));
    world.inject(Fault::RegistryRestored);
    world.inject_for(Fault::ArrayCut(destination), secs(45));
    away.into_iter().for_each(|fault| world.lift(fault));
    world.run_for(secs(20))?;
    world.inject_for(Fault::ShutDown(destination), secs(20));
    world.run_for(secs(35))?;
    try_at(&mut world, destination, Ask::Read(8..16))?;
    world.heal();
    world.recover(true)?;
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)
}

/// The source and its mirror miss the new entry, and the registry goes back to before it.
pub fn a_destination_cannot_reach_the_array(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 4)?;
    let [destination, its_mirror] = strangers(mirror);
    world.require(destination, Command::PrepareMigration(DISK))?;
    world.snapshot_registry();
    for fault in [Fault::ArrayCut(destination), Fault::RegistryCut(OWNER), Fault::Down(mirror)] {
        world.inject(fault);
    }
    world.run_for(secs(5))?;
    try_at(&mut world, destination, Ask::Write(0..8))?;
    for node in [OWNER, destination, its_mirror] {
        world.inject(Fault::Down(node));
    }
    world.inject(Fault::RegistryRestored);
    for fault in [Fault::RegistryCut(OWNER), Fault::Down(OWNER), Fault::Down(mirror)] {
        world.lift(fault);
    }
    world.run_for(secs(5))?;
    try_at(&mut world, OWNER, Ask::Read(0..8))
}

/// The mirror's claim is lost before it has fenced anything. The owner's change of mirror then gets
/// that claim's revision, which the mirror expects when it opens its epoch.
pub fn a_lost_claim_shares_its_revision_with_a_new_mirror(seed: u64) -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(seed, 3)?;
    world.inject(Fault::WatchStalls(OWNER));
    world.inject(Fault::ArrayStalls(mirror));
    world.command(mirror, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(ms(100))?;
    let deaf = [Fault::RegistryCut(mirror), Fault::WatchStalls(mirror), Fault::Paused(mirror)];
    deaf.into_iter().for_each(|fault| world.inject(fault));
    world.inject(Fault::RegistryRestored);
    // A forced attach takes two revisions.
    world.set_weight(DISK, 2);
    world.run_for(ms(800))?;
    world.inject(Fault::ArrayStalls(OWNER));
    world.run_for(secs(1))?;
    try_at(&mut world, OWNER, Ask::Write(0..8))?;
    world.inject(Fault::Paused(OWNER));
    for fault in [Fault::RegistryCut(mirror), Fault::Paused(mirror), Fault::ArrayStalls(mirror)] {
        world.lift(fault);
    }
    world.run_for(secs(10))?;
    try_at(&mut world, mirror, Ask::Read(0..8))
}

/// The owner replaces its mirror while it has no array, so the superblock does not show that. The old
/// mirror opens the restored entry, and the disk moves on. A recovery must at least report that.
pub fn a_dropped_mirror_takes_a_restored_entry(seed: u64) -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(seed, 3)?;
    let third = Node(3 - mirror.0);
    let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(mirror));
    apart.into_iter().chain([Fault::ArrayCut(OWNER)]).for_each(|fault| world.inject(fault));
    world.write(OWNER, DISK, 8..16)?;
    for fault in [Fault::Down(OWNER), Fault::Down(third), Fault::RegistryRestored] {
        world.inject(fault);
    }
    apart[1..].iter().for_each(|fault| world.lift(*fault));
    for _ in 0..3 {
        world.attach(mirror, DISK)?;
        world.require(mirror, Command::Detach { disk: DISK, force: true })?;
    }
    world.heal();
    world.run_for(secs(5))?;
    if matches!(world.recover(false)?[..], [(DISK, Unproved::TwoHistories(..))]) {
        return Ok(());
    }
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// The history that is given up has written past the void with which the other began. `seed` chooses
/// who takes the disk afterwards.
fn one_of_two_histories_is_given_up(seed: u64) -> Verdict {
    allow_second_histories();
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.size_bytes = 16 << 20;
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 256);
    let (mut world, mirror) = scene_in(layout, seed)?;
    let third = Node(3 - mirror.0);
    let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(mirror));
    apart.into_iter().chain([Fault::ArrayCut(OWNER)]).for_each(|fault| world.inject(fault));
    // With their headers, these leave the log at the position where that void ends.
    let filler = (0..128).map(|it| 1024 + it * 64).map(|at| at..at + 63);
    filler.chain([16..24, 24..32]).try_for_each(|sectors| world.write(OWNER, DISK, sectors))?;
    for fault in [Fault::Down(OWNER), Fault::Down(third), Fault::RegistryRestored] {
        world.inject(fault);
    }
    apart[1..].iter().for_each(|fault| world.lift(*fault));
    world.attach(mirror, DISK)?;
    world.write(mirror, DISK, 16..32)?;
    world.write(mirror, DISK, 1024..1024 + 8192)?;
    world.heal();
    world.run_for(secs(5))?;
    assert!(matches!(world.recover(true)?[..], [(DISK, Unproved::TwoHistories(..))]));

    let heir = [mirror, OWNER, third][seed as usize % 3];
    for _ in 0..2 {
        world.attach(heir, DISK)?;
        world.read_back(heir, DISK)?;
        world.inject_for(Fault::Down(heir), ms(1));
        world.run_for(secs(5))?;
    }
    world.require(heir, Command::Drain(DISK))
}

#[test]
fn whoever_takes_the_disk_after_that_serves_only_the_history_that_was_kept() -> Verdict {
    (0..6).try_for_each(one_of_two_histories_is_given_up)
}

/// The owner writes past the void that a takeover would leave, and closes its epoch. Then the mirror, which
/// has heard nothing, takes the disk from the snapshot.
fn two_histories(
    seed: u64,
    before: fn(&mut World) -> Verdict,
    after: fn(&mut World, Node) -> Verdict,
) -> Verdict {
    allow_second_histories();
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.size_bytes = 16 << 20;
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 256);
    let tuning = layout.hosts[0].tuning;
    let (mut world, mirror) = scene_in(layout, seed)?;
    let third = Node(3 - mirror.0);
    let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(mirror));
    apart.into_iter().for_each(|fault| world.inject(fault));
    before(&mut world)?;
    let has_opened_twice = !world.entry(DISK).possible_forks.is_empty();
    (0..140).try_for_each(|_| world.write(OWNER, DISK, 1024..1087))?;
    world.inject(Fault::ShutDown(OWNER));
    assert!(world.run_until(TIMEOUT, |world| Ok(world.entry(DISK).owner.is_none()))?);
    world.run_for(ms(100))?;
    for fault in [Fault::Down(OWNER), Fault::Down(third), Fault::RegistryRestored] {
        world.inject(fault);
    }
    apart[1..].iter().for_each(|fault| world.lift(*fault));
    world.lift(Fault::UnwritableSectors(DISK));
    if has_opened_twice {
        // One more epoch is used up, or the fence would stop the second history.
        world.drop_attachment(DISK);
    }
    world.retune(mirror, Tuning { hold: secs(3600), standbys: 1, ..tuning });
    world.attach(mirror, DISK)?;
    world.write(mirror, DISK, 1024..1087)?;
    after(&mut world, mirror)?;
    world.heal();
    world.run_for(secs(5))?;
    // It has often listed both strays by now, so no member is left that has run throughout.
    world.inject_for(Fault::Down(mirror), ms(1));
    world.run_for(secs(5))?;
    assert!(matches!(world.recover(true)?[..], [(DISK, Unproved::TwoHistories(..))]));
    let heir = [mirror, OWNER, third][seed as usize % 3];
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

#[test]
fn two_histories_do_not_mix_once_a_watermark_has_passed_where_they_parted() -> Verdict {
    (461000000..461000006).try_for_each(|seed| {
        let cut = |world: &mut World| {
            world.inject(Fault::ArrayCut(OWNER));
            Ok(())
        };
        two_histories(seed, cut, |world, mirror| world.require(mirror, Command::Drain(DISK)))
    })
}

#[test]
fn two_histories_do_not_mix_if_both_began_with_the_same_void() -> Verdict {
    (461000000..461000006).try_for_each(|seed| {
        let restart = |world: &mut World| {
            spoil_superblock(world, Fault::UnwritableSectors);
            world.inject_for(Fault::ShutDown(OWNER), secs(3));
            world.run_for(secs(5))?;
            world.attach(OWNER, DISK)
        };
        two_histories(seed, restart, |_, _| Ok(()))
    })
}

/// With three copies, a mirror takes the records of one history without hearing of its change of members.
/// Its ledger then fits both histories, so the recovery does not count it among the strays.
pub fn a_mirror_hears_nothing_from_the_registry(seed: u64) -> Verdict {
    a_mirror_hears_nothing_in_a_log_from(Seq(0), seed)
}

fn a_mirror_hears_nothing_in_a_log_from(start: Seq, seed: u64) -> Verdict {
    allow_second_histories();
    let mut layout = Layout::plain(4);
    (layout.disks[0].spec.size_bytes, layout.disks[0].spec.copies) = (16 << 20, 3);
    layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 256);
    let (mut world, _) = scene_from(start, layout, seed)?;
    let [dropped, deaf] = [1, 2].map(|at| Node::of(world.entry(DISK).write_set[at].host));
    let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(dropped));
    let more = [Fault::ArrayCut(OWNER), Fault::WatchStalls(deaf), Fault::RegistryCut(deaf)];
    apart.into_iter().chain(more).for_each(|fault| world.inject(fault));
    (0..140).try_for_each(|_| world.write(OWNER, DISK, 1024..1087))?;
    for node in [OWNER, deaf, Node(6 - dropped.0 - deaf.0)] {
        world.inject(Fault::Down(node));
    }
    world.inject(Fault::RegistryRestored);
    apart[1..].iter().for_each(|fault| world.lift(*fault));
    world.attach(dropped, DISK)?;
    world.write(dropped, DISK, 1024..1087)?;
    world.heal();
    world.run_for(secs(5))?;
    assert_eq!(world.recover(true)?.len(), 1);
    let heir = [dropped, OWNER, deaf][seed as usize % 3];
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

/// With two copies, a host that the snapshot does not list is listed again, and does not hear of that.
#[test]
fn a_former_mirror_whose_ledger_fits_both_histories_does_not_mix_them() -> Verdict {
    allow_second_histories();
    for seed in 463000000..463000003 {
        let mut layout = Layout::plain(3);
        layout.disks[0].spec.size_bytes = 16 << 20;
        layout.hosts.iter_mut().for_each(|host| host.geometry.segments = 256);
        let (mut world, former) = scene_in(layout, seed)?;
        let mirror = Node(3 - former.0);
        world.inject(Fault::WatchStalls(former));
        world.inject_for(Fault::Isolated(former), secs(2));
        world.write(OWNER, DISK, 8..16)?;
        world.run_for(secs(5))?;
        assert_eq!(world.entry(DISK).write_set[1].host, mirror.id());
        world.snapshot_registry();

        let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(mirror));
        apart.into_iter().chain([Fault::ArrayCut(OWNER)]).for_each(|fault| world.inject(fault));
        (0..280).try_for_each(|_| world.write(OWNER, DISK, 1024..1087))?;
        for fault in [Fault::Down(OWNER), Fault::Down(former), Fault::RegistryRestored] {
            world.inject(fault);
        }
        apart[1..].iter().for_each(|fault| world.lift(*fault));
        world.attach(mirror, DISK)?;
        world.inject_for(Fault::Down(mirror), ms(1));
        world.lift(Fault::WatchStalls(mirror));
        world.run_for(secs(2))?;
        // The former mirror returns before the owner, which alone could tell, and so becomes this history's mirror.
        [Fault::WatchStalls(former), Fault::Down(former)].into_iter().for_each(|it| world.lift(it));
        world.run_for(secs(5))?;
        assert_eq!(world.entry(DISK).write_set[1].host, former.id());
        world.write(mirror, DISK, 1024..1087)?;
        world.heal();
        world.run_for(secs(5))?;
        assert!(matches!(world.recover(true)?[..], [(DISK, Unproved::TwoHistories(..))]));
        let heir = [mirror, OWNER, former][seed as usize % 3];
        world.attach(heir, DISK)?;
        world.read_back(heir, DISK)?;
    }
    Ok(())
}

/// The snapshot has the entry as a clean shutdown left it. The owner then starts again and writes, and
/// neither the superblock nor the host that is `apart` shows that.
fn reopen_without_the_superblock(world: &mut World, apart: Node) -> Verdict {
    world.inject(Fault::ShutDown(OWNER));
    world.run_for(secs(1))?;
    world.snapshot_registry();
    for fault in [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated] {
        world.inject(fault(apart));
    }
    spoil_superblock(world, Fault::UnwritableSectors);
    world.lift(Fault::ShutDown(OWNER));
    world.write(OWNER, DISK, 8..16)
}

/// Both histories open a closed entry, so neither skips anything. The first one's owner takes the disk in the end.
pub fn two_histories_begin_at_one_position(seed: u64) -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(seed, 4)?;
    let [first, second] = strangers(mirror);
    world.inject(Fault::Down(second));
    reopen_without_the_superblock(&mut world, mirror)?;
    for fault in [Fault::Down(OWNER), Fault::Down(first), Fault::RegistryRestored] {
        world.inject(fault);
    }
    let over = [Fault::RegistryCut(mirror), Fault::Isolated(mirror), Fault::Down(second)];
    over.into_iter().chain([Fault::UnwritableSectors(DISK)]).for_each(|it| world.lift(it));
    climb_past_the_fence(&mut world, mirror)?;
    world.attach(mirror, DISK)?;
    // The first history's second opening has skipped as much.
    world.inject_for(Fault::Down(mirror), ms(1));
    world.run_for(secs(1))?;
    world.write(mirror, DISK, 8..16)?;
    world.inject(Fault::ArrayCut(mirror));
    [OWNER, first].into_iter().for_each(|node| world.lift(Fault::Down(node)));
    world.run_for(secs(5))?;
    assert!(matches!(world.recover(true)?[..], [(DISK, Unproved::TwoHistories(..))]));
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)
}

/// Claims that never reach the array use up the epochs that the first history has fenced the volume with.
pub fn climb_past_the_fence(world: &mut World, heir: Node) -> Verdict {
    world.inject(Fault::ArrayCut(heir));
    world.command(heir, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(1))?;
    world.inject(Fault::Down(heir));
    [Fault::ArrayCut, Fault::WatchStalls, Fault::Down]
        .into_iter()
        .for_each(|it| world.lift(it(heir)));
    world.run_for(secs(1))
}

/// `heir` opens the restored entry, and moves it on until it is ahead of the first history in every count.
fn outgrow_the_first_history(world: &mut World, heir: Node) -> Verdict {
    world.inject(Fault::RegistryRestored);
    [Fault::RegistryCut(heir), Fault::Isolated(heir)].into_iter().for_each(|it| world.lift(it));
    if world.entry(DISK).owner.is_none() {
        climb_past_the_fence(world, heir)?;
    }
    for _ in 0..3 {
        world.attach(heir, DISK)?;
        world.inject_for(Fault::Down(heir), ms(1));
        world.lift(Fault::WatchStalls(heir));
        world.run_for(secs(2))?;
    }
    world.heal();
    world.run_for(secs(5))?;
    let doubts = world.recover(false)?;
    assert!(matches!(doubts[..], [(DISK, Unproved::TwoHistories(..))]), "{doubts:?}");
    Ok(())
}

/// No ledger of the first history is left in the epoch that the second one closed.
#[test]
fn a_second_history_is_reported_although_the_first_had_handed_the_disk_over() -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(463000000, 3)?;
    let third = Node(3 - mirror.0);
    let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(mirror));
    apart.into_iter().chain([OWNER, third].map(Fault::ArrayCut)).for_each(|it| world.inject(it));
    world.write(OWNER, DISK, 8..16)?;
    world.require(third, Command::PrepareMigration(DISK))?;
    world.command(third, Command::FinishMigration(DISK));
    world.run_for(secs(5))?;
    assert!(world.entry(DISK).owner.is_some_and(|owner| owner.host == third.id()));
    [OWNER, third].into_iter().for_each(|node| world.inject(Fault::Down(node)));
    outgrow_the_first_history(&mut world, mirror)
}

/// The snapshot has a closed entry, so the second history misses no owner.
#[test]
fn a_second_history_is_reported_if_the_superblock_had_refused_the_firsts_opening() -> Verdict {
    allow_second_histories();
    for is_mended in [false, true] {
        let (mut world, mirror) = scene(463000000, 4)?;
        let [first, second] = strangers(mirror);
        world.inject(Fault::Down(second));
        reopen_without_the_superblock(&mut world, mirror)?;
        [OWNER, first].into_iter().for_each(|node| world.inject(Fault::Down(node)));
        // A write of the superblock that is on its way must not meet the mended sectors.
        world.run_for(ms(100))?;
        world.lift(Fault::Down(second));
        if is_mended {
            world.lift(Fault::UnwritableSectors(DISK));
        }
        outgrow_the_first_history(&mut world, mirror)?;
    }
    Ok(())
}

/// A handover and a caretaker each open the same epoch. The caretaker lists two hosts of the other history
/// when they return, and restarts. They have acknowledged nothing to it, so nothing is lost with them.
#[test]
fn strays_that_had_opened_the_same_epoch_do_not_make_a_disk_say_lost() -> Verdict {
    let (mut world, mirror) = scene(463000000, 4)?;
    let strays = strangers(mirror);
    // The mirror sees the owner's lease end, and then hears no more.
    world.inject_for(Fault::RegistryCut(OWNER), secs(6));
    world.run_for(secs(5))?;
    let apart = [Fault::WatchStalls, Fault::RegistryCut].map(|it| it(mirror));
    apart.into_iter().for_each(|fault| world.inject(fault));
    world.inject_for(Fault::Paused(mirror), secs(10));
    [OWNER, strays[0]].into_iter().for_each(|node| world.inject(Fault::ArrayCut(node)));
    world.run_for(secs(3))?;
    world.require(strays[0], Command::PrepareMigration(DISK))?;
    world.command(strays[0], Command::FinishMigration(DISK));
    world.run_for(secs(5))?;
    let handed_over = world.entry(DISK).log.opened;
    world.command(strays[1], Command::Record(DISK));
    world.run_for(secs(1))?;
    strays.into_iter().chain([OWNER]).for_each(|node| world.inject(Fault::Down(node)));
    world.inject(Fault::RegistryRestored);

    // This keeps the caretaker's epoch open.
    world.spoil_sector(DISK, 0, Fault::UnwritableSectors(DISK));
    world.lift(Fault::RegistryCut(mirror));
    world.run_for(secs(20))?;
    assert_eq!(world.entry(DISK).log.opened, handed_over);
    world.retune(mirror, Tuning { hold: secs(3600), standbys: 1, ..Tuning::default() });
    for node in strays {
        world.inject(Fault::RegistryStalls(node));
        world.lift(Fault::Down(node));
    }
    world.run_for(secs(2))?;
    assert_eq!(world.entry(DISK).write_set.len(), 3);
    world.inject(Fault::Down(mirror));
    strays.into_iter().for_each(|node| world.lift(Fault::RegistryStalls(node)));
    world.run_for(secs(5))?;
    world.heal();
    assert!(matches!(world.recover(true)?[..], [(DISK, Unproved::TwoHistories(..))]));
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// The first history's mirror hears of an opening, and then of nothing that it need not. It returns before
/// its owner, when the second history is in its second epoch, and must not count as a copy there.
#[test]
fn a_mirror_that_missed_a_refusal_does_not_join_the_second_history() -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(463000000, 3)?;
    let deaf = Node(3 - mirror.0);
    world.inject(Fault::ShutDown(OWNER));
    world.run_for(secs(1))?;
    world.snapshot_registry();
    let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(mirror));
    apart.into_iter().for_each(|fault| world.inject(fault));
    spoil_superblock(&mut world, Fault::UnwritableSectors);
    world.lift(Fault::ShutDown(OWNER));
    assert!(world.run_until(TIMEOUT, |world| Ok(world.entry(DISK).owner.is_some()))?);
    world.run_for(ms(10))?;
    world.inject(Fault::WatchStalls(deaf));
    // It may need the mirror to hear more.
    world.run_for(secs(5))?;
    if world.state(DISK)? != Some(DiskState::WriteBack) {
        world.lift(Fault::WatchStalls(deaf));
    }
    (0..140).try_for_each(|_| world.write(OWNER, DISK, 1024..1087))?;
    for fault in [Fault::Down(OWNER), Fault::Down(deaf), Fault::RegistryRestored] {
        world.inject(fault);
    }
    apart[1..].iter().for_each(|fault| world.lift(*fault));
    world.lift(Fault::UnwritableSectors(DISK));
    climb_past_the_fence(&mut world, mirror)?;
    world.attach(mirror, DISK)?;
    world.inject_for(Fault::Down(mirror), ms(1));
    [mirror, deaf].into_iter().for_each(|node| world.lift(Fault::WatchStalls(node)));
    world.run_for(secs(2))?;
    world.lift(Fault::Down(deaf));
    world.run_for(secs(5))?;
    try_at(&mut world, mirror, Ask::Write(1024..1087))?;
    world.heal();
    assert!(matches!(world.recover(false)?[..], [(DISK, Unproved::TwoHistories(..))]));
    Ok(())
}

/// The second history opens so many more epochs before the first one's hosts return.
fn restart_and_recover(
    world: &mut World,
    heir: Node,
    times: u32,
) -> Verdict<Vec<(DiskId, Unproved)>> {
    for _ in 0..times {
        world.inject(Fault::ShutDown(heir));
        world.run_for(secs(3))?;
        world.inject_for(Fault::Down(heir), ms(1));
        [Fault::WatchStalls(heir), Fault::ShutDown(heir)].into_iter().for_each(|it| world.lift(it));
        world.run_for(secs(15))?;
    }
    world.heal();
    world.run_for(secs(5))?;
    world.recover(false)
}

/// The first logins fail, so that the next has a higher token than any other claim of that epoch.
fn attach_without_the_superblock(world: &mut World, heir: Node) -> Verdict {
    spoil_superblock(world, Fault::UnreadableJournal);
    world.inject_for(Fault::ArrayCut(heir), secs(6));
    world.attach(heir, DISK)
}

/// The snapshot has a closed entry, and the superblock has taken the first history's opening but cannot be
/// read. The second history opens that very epoch, or a later one.
#[test]
fn a_second_history_is_reported_if_it_could_not_read_the_superblock() -> Verdict {
    allow_second_histories();
    for is_same_epoch in [false, true] {
        let (mut world, mirror) = scene(469000000, 3)?;
        let third = Node(3 - mirror.0);
        world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        world.run_for(secs(1))?;
        world.snapshot_registry();
        let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(mirror));
        apart.into_iter().for_each(|fault| world.inject(fault));
        world.attach(OWNER, DISK)?;
        world.write(OWNER, DISK, 8..16)?;
        // A swap that is on its way could land on the restored entry.
        world.run_for(ms(100))?;
        let first = world.entry(DISK).log.opened;
        for fault in [Fault::Down(OWNER), Fault::Down(third), Fault::RegistryRestored] {
            world.inject(fault);
        }
        apart[1..].iter().for_each(|fault| world.lift(*fault));
        if !is_same_epoch {
            world.drop_attachment(DISK);
        }
        attach_without_the_superblock(&mut world, mirror)?;
        assert_eq!(world.entry(DISK).log.opened == first, is_same_epoch);
        let doubts = restart_and_recover(&mut world, mirror, 3)?;
        assert!(matches!(doubts[..], [(DISK, Unproved::TwoHistories(..))]), "{doubts:?}");
    }
    Ok(())
}

/// Each of two mirrors takes the dead owner's disk from the same entry, so both note that opening.
#[test]
fn a_second_history_is_reported_if_both_began_with_the_same_takeover() -> Verdict {
    allow_second_histories();
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.copies = 3;
    let (mut world, first) = scene_in(layout, 469000000)?;
    let second = Node(3 - first.0);
    let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(second));
    apart.into_iter().chain([Fault::Down(OWNER)]).for_each(|fault| world.inject(fault));
    world.attach(first, DISK)?;
    world.write(first, DISK, 8..16)?;
    let log = world.entry(DISK).log;
    [Fault::Down(first), Fault::RegistryRestored].into_iter().for_each(|it| world.inject(it));
    apart[1..].iter().for_each(|fault| world.lift(*fault));
    attach_without_the_superblock(&mut world, second)?;
    let again = world.entry(DISK).log;
    assert_eq!((again.opened, again.opened_at), (log.opened, log.opened_at));
    let doubts = restart_and_recover(&mut world, second, 3)?;
    assert!(matches!(doubts[..], [(DISK, Unproved::TwoHistories(..))]), "{doubts:?}");
    Ok(())
}

/// Each restart notes an opening that the superblock has refused, which pushes the fork out of the entry's list.
#[test]
fn no_write_is_lost_although_eight_more_noted_openings_hide_a_fork() -> Verdict {
    let (mut world, mirror) = scene(469000000, 4)?;
    let [first, second] = strangers(mirror);
    let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(mirror));
    let more = [Fault::ArrayCut(OWNER), Fault::Down(second)];
    apart.into_iter().chain(more).for_each(|fault| world.inject(fault));
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    world.run_for(secs(10))?;
    for fault in [Fault::Down(OWNER), Fault::Down(first), Fault::RegistryRestored] {
        world.inject(fault);
    }
    apart[1..].iter().chain(&more[1..]).for_each(|fault| world.lift(*fault));
    world.attach(mirror, DISK)?;
    spoil_superblock(&mut world, Fault::UnwritableSectors);
    assert_eq!(restart_and_recover(&mut world, mirror, 8)?, []);
    world.read_back(mirror, DISK)
}

/// The same without a restore. The owner's ledger is as far behind the list of forks, and must not be doubted.
#[test]
fn an_owner_that_was_away_for_eight_more_noted_openings_is_not_from_another_history() -> Verdict {
    let (mut world, mirror) = scene(471600000, 3)?;
    world.inject(Fault::Down(OWNER));
    world.attach(mirror, DISK)?;
    spoil_superblock(&mut world, Fault::UnwritableSectors);
    assert_eq!(restart_and_recover(&mut world, mirror, 8)?, []);
    world.read_back(mirror, DISK)
}

/// To the mirror this looks like a restore, and it must go on.
#[test]
fn a_disk_outlives_an_owner_that_dies_as_the_registry_restarts() -> Verdict {
    let (mut world, mirror) = scene(471600000, 3)?;
    world.inject(Fault::Down(OWNER));
    world.inject_for(Fault::RegistryDown, secs(3));
    world.run_for(secs(10))?;
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// A handover opens its epoch before its first login, which then cannot read the superblock.
pub fn a_handover_begins_a_second_history(seed: u64) -> Verdict {
    allow_second_histories();
    let (mut world, destination) = a_handover_ends_late(469000000 + seed, |world| {
        spoil_superblock(world, Fault::UnreadableJournal);
    })?;
    world.run_for(secs(5))?;
    match restart_and_recover(&mut world, destination, 3)?[..] {
        [(DISK, Unproved::TwoHistories(..))] => Ok(()),
        _ => world.read_back(destination, DISK),
    }
}

/// The destination dies before it has reached the array, so its next run must make the note.
#[test]
fn a_second_history_is_reported_if_the_handover_that_began_it_never_logged_in() -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(471600000, 4)?;
    let [destination, spare] = strangers(mirror);
    world.require(OWNER, Command::Drain(DISK))?;
    world.require(destination, Command::PrepareMigration(DISK))?;
    world.snapshot_registry();
    [Fault::RegistryCut, Fault::WatchStalls]
        .into_iter()
        .for_each(|it| world.inject(it(destination)));
    try_at(&mut world, destination, Ask::Arrive)?;
    world.write(OWNER, DISK, 8..16)?;
    [OWNER, mirror, spare].into_iter().for_each(|node| world.inject(Fault::Down(node)));
    world.inject(Fault::RegistryRestored);
    spoil_superblock(&mut world, Fault::UnreadableJournal);
    world.inject(Fault::ArrayCut(destination));
    world.lift(Fault::RegistryCut(destination));
    world.run_for(secs(10))?;
    assert!(world.entry(DISK).owner.is_some_and(|owner| owner.host == destination.id()));
    world.inject(Fault::Down(destination));
    // It had dropped its mirrors, in more changes than the first history has made, so no count tells.
    world.edit_entry(DISK, |entry| {
        entry.write_set.truncate(1);
        entry.log.changes += 10;
    });
    [Fault::ArrayCut, Fault::Down].into_iter().for_each(|it| world.lift(it(destination)));
    world.run_for(secs(10))?;
    let doubts = restart_and_recover(&mut world, destination, 3)?;
    assert!(matches!(doubts[..], [(DISK, Unproved::TwoHistories(..))]), "{doubts:?}");
    Ok(())
}

/// A disk has used that many after some 3,500 deaths of its owner, or 32 PiB of writes.
#[test]
fn two_histories_do_not_mix_once_half_of_all_positions_are_used() -> Verdict {
    let half = Seq(Seq::FIRST_FILL.0 / 2);
    (469000000..469000003).try_for_each(|seed| a_mirror_hears_nothing_in_a_log_from(half, seed))
}

/// Its owner needs no long skip, and so can still drain it.
#[test]
fn a_disk_with_no_room_for_a_skip_waits_for_its_owner() -> Verdict {
    // This is 128 GiB before the last position that an entry may have.
    let start = Seq(Seq::FIRST_FILL.0 - (1 << 38) - (1 << 28));
    let (mut world, mirror) = scene_from(start, Layout::plain(3), 469000000)?;
    let opened = world.entry(DISK).log.opened;
    world.inject(Fault::Down(OWNER));
    world.command(mirror, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(30))?;
    assert_eq!(world.entry(DISK).log.opened, opened);
    world.heal();
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)?;
    world.require(OWNER, Command::Drain(DISK))
}

/// Both mirrors open a later epoch while the superblock is out of reach, and the recovery keeps the entry in
/// that. They may have acknowledged writes to their first owner, so they count as two lost copies.
#[test]
fn still_open_strays_with_a_later_epoch_make_a_disk_say_lost() -> Verdict {
    allow_second_histories();
    let (mut world, _) = scene(469000000, 3)?;
    world.retune(OWNER, Tuning { hold: secs(3600), standbys: 1, ..Tuning::default() });
    world.run_for(secs(5))?;
    assert_eq!(world.entry(DISK).write_set.len(), 3);
    world.snapshot_registry();
    let strays = [Node(1), Node(2)];
    let deaf = [Fault::WatchStalls, Fault::RegistryCut];
    deaf.iter().flat_map(|it| strays.map(it)).for_each(|fault| world.inject(fault));
    for _ in 0..2 {
        world.write(OWNER, DISK, 8..16)?;
        world.require(OWNER, Command::Drain(DISK))?;
    }
    [Fault::Down(OWNER), Fault::RegistryRestored].into_iter().for_each(|it| world.inject(it));
    spoil_superblock(&mut world, Fault::UnreadableJournal);
    spoil_superblock(&mut world, Fault::UnwritableSectors);
    strays.into_iter().for_each(|node| world.lift(Fault::RegistryCut(node)));
    world.command(strays[0], Command::Attach { disk: DISK, force: true, accept_loss: false });
    for _ in 0..20 {
        // This has it read the entry, although its watch is silent.
        world.command(strays[1], Command::Record(DISK));
        world.run_for(secs(1))?;
    }
    strays.into_iter().for_each(|node| world.inject(Fault::Down(node)));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    assert!(matches!(world.recover(true)?[..], [(DISK, Unproved::TwoHistories(..))]));
    world.allow_loss();
    world.command(OWNER, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(20))?;
    assert_eq!(world.state(DISK)?, Some(DiskState::Lost), "the bug is fixed");
    // The simulator forgives no write here.
    world.require(OWNER, Command::Attach { disk: DISK, force: true, accept_loss: true })?;
    world.read_back(OWNER, DISK)
}

/// The history that is given up has outlived an owner, and so has skipped as far as a recovery does.
#[test]
fn the_log_goes_on_past_a_history_that_had_skipped_further() -> Verdict {
    allow_second_histories();
    let (mut world, mirror) = scene(469000000, 4)?;
    world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
    world.run_for(secs(1))?;
    world.snapshot_registry();
    let apart = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated].map(|it| it(mirror));
    apart.into_iter().for_each(|fault| world.inject(fault));
    world.run_for(secs(5))?;
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 8..16)?;
    let stray = Node::of(world.entry(DISK).write_set[1].host);
    world.inject(Fault::Down(OWNER));
    world.attach(stray, DISK)?;
    world.write(stray, DISK, 8..16)?;
    strangers(mirror).into_iter().for_each(|node| world.inject(Fault::Down(node)));
    world.inject(Fault::RegistryRestored);

    apart[1..].iter().for_each(|fault| world.lift(*fault));
    // Attachments that never reach the array use up the first history's epochs and generations.
    world.inject(Fault::ArrayCut(mirror));
    for _ in 0..3 {
        world.command(mirror, Command::Attach { disk: DISK, force: true, accept_loss: false });
        world.run_for(ms(100))?;
        world.drop_attachment(DISK);
    }
    world.lift(Fault::ArrayCut(mirror));
    attach_without_the_superblock(&mut world, mirror)?;
    world.write(mirror, DISK, 8..16)?;
    world.heal();
    world.run_for(secs(5))?;
    assert!(matches!(world.recover(true)?[..], [(DISK, Unproved::TwoHistories(..))]));
    world.attach(mirror, DISK)?;
    world.write(mirror, DISK, 8..16)?;
    world.attach(stray, DISK)?;
    world.read_back(stray, DISK)
}

/// The mirror outlives the owner, and the superblock refuses its openings. It and its own mirror have other
/// flash during the recovery, so only the fence shows that history. Its old flash is then put back.
fn an_unseen_history(seed: u64, meanwhile: fn(&mut World)) -> Verdict {
    let (mut world, mirror) = scene(seed, 3)?;
    let third = Node(3 - mirror.0);
    spoil_superblock(&mut world, Fault::UnwritableSectors);
    world.inject(Fault::Down(OWNER));
    world.command(mirror, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(20))?;
    try_at(&mut world, mirror, Ask::Write(8..16))?;
    world.inject(Fault::Down(mirror));
    world.snapshot(mirror);
    for fault in [Fault::Wiped(mirror), Fault::Wiped(third), Fault::RegistryEmptied] {
        world.inject(fault);
    }
    meanwhile(&mut world);
    world.heal();
    world.recover(true)?;
    // The simulator takes an attachment that the other history had ended for a stale one.
    world.drop_attachment(DISK);
    world.attach(OWNER, DISK)?;
    // The other history's second opening has skipped as much.
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.run_for(secs(5))?;
    world.write(OWNER, DISK, 8..16)?;
    world.inject_for(Fault::RolledBack(mirror), ms(1));
    world.run_for(secs(5))?;
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

pub fn the_flash_of_an_unseen_history_comes_back(seed: u64) -> Verdict {
    allow_second_histories();
    an_unseen_history(seed, |_| {})
}

#[test]
fn an_unseen_history_has_no_records_to_mix_although_the_fence_is_lost_too() -> Verdict {
    an_unseen_history(471600000, |world| world.forget_fence(DISK))
}

/// The taker's first write set lacks a mirror, so it turns to the journal, which needs the superblock.
#[test]
fn a_takeover_leaves_a_superblock_that_cannot_be_written_for_a_mirror_that_has_room() -> Verdict {
    let (mut world, mirror) = scene(471600000, 3)?;
    let third = Node(3 - mirror.0);
    world.inject(Fault::Down(third));
    world.run_for(secs(5))?;
    world.write(OWNER, DISK, 8..16)?;
    spoil_superblock(&mut world, Fault::UnwritableSectors);
    world.inject(Fault::Down(OWNER));
    world.command(mirror, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(10))?;
    assert_eq!(world.entry(DISK).owner.map(|it| it.host), Some(OWNER.id()));
    world.lift(Fault::Down(third));
    let has_opened =
        |it: &mut World| Ok(it.entry(DISK).owner.is_some_and(|it| it.host == mirror.id()));
    assert!(world.run_until(TIMEOUT, has_opened)?);
    world.lift(Fault::UnwritableSectors(DISK));
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// The registry is emptied, and all of the cluster's flash is lost. A machine with another cluster's answers.
fn only_a_strangers_ledger_is_left(layout: Layout, seed: u64) -> Verdict {
    let mut world = World::new(layout, seed);
    world.attach(Node(0), DiskId(1))?;
    (0..3).for_each(|node| world.inject(Fault::Destroyed(Node(node))));
    world.inject_for(Fault::RegistryEmptied, ms(0));
    world.inject(Fault::ForeignFlash);
    let outcome = world.run_recoveries(&[(&world.recovery_options(), usize::MAX)])?.remove(0);
    let plan = outcome.expect("it ran to its end").expect("nothing overtook it");
    assert!(!plan.applied && plan.clusters.is_empty() && plan.foreign.len() == 1, "{plan:?}");
    Ok(())
}

pub fn only_a_stranger_has_a_ledger(seed: u64) -> Verdict {
    only_a_strangers_ledger_is_left(Layout { format: 3, ..Layout::plain(3) }, seed)
}

pub fn only_a_stranger_with_familiar_hosts_has_a_ledger(seed: u64) -> Verdict {
    only_a_strangers_ledger_is_left(Layout::plain(3), seed)
}

#[test]
fn a_recovery_asks_before_it_goes_by_a_lone_ledger_that_knows_no_other_host() -> Verdict {
    only_a_stranger_has_a_ledger(1)
}
