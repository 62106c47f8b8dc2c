//! Scenes in which a restored registry would start a second history, but for the superblock and its witnesses.

use std::ops::Range;

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Command, DiskSpec, Policy, Unproved};
use tandem_sim::{Ask, DiskLayout, Fault, Layout, Node, Promise, Verdict, World, ms, secs};

use crate::lost_registry::{
    climb_past_the_fence, scene, scene_in, spoil_superblock, strangers, try_at,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);
const FORCE: Command = Command::Attach { disk: DISK, force: true, accept_loss: false };

fn set_apart(world: &mut World, node: Node) {
    for fault in [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated] {
        world.inject(fault(node));
    }
}

/// Spoils some of the superblock's three places: its slots, and the version's sector.
fn spoil_places(world: &mut World, which: &[usize], fault: Fault) {
    let spec = &world.entry(DISK).spec;
    let [first, second] = JournalSuperblock::slots(spec);
    let places = [first, second, JournalSuperblock::version_sector(spec)];
    which.iter().for_each(|at| world.spoil_sector(DISK, places[*at].start / SECTOR_BYTES, fault));
}

/// The registry is restored while the hosts that are `down` are, and `heir` is given the disk. It may
/// refuse to serve. Once every host is back, the disk has every write. A recovery may report that both sides
/// have changed the entry, but the checkers forgive nothing for that.
fn go_on_without(world: &mut World, down: &[Node], heir: Node) -> Verdict {
    down.iter().for_each(|node| world.inject(Fault::Down(*node)));
    let fence = world.entry(DISK).epoch;
    world.inject(Fault::RegistryRestored);
    [Fault::RegistryCut(heir), Fault::Isolated(heir)].into_iter().for_each(|it| world.lift(it));
    if world.entry(DISK).owner.is_none() {
        // Each start without the array uses up an epoch.
        for _ in world.entry(DISK).epoch.0 + 1..fence.0 {
            world.inject(Fault::ArrayCut(heir));
            world.command(heir, FORCE);
            world.run_for(secs(1))?;
            world.inject_for(Fault::Down(heir), ms(1));
            world.lift(Fault::WatchStalls(heir));
            world.run_for(secs(1))?;
        }
        climb_past_the_fence(world, heir)?;
    }
    world.command(heir, FORCE);
    world.run_for(secs(15))?;
    try_at(world, heir, Ask::Read(0..16))?;
    world.heal();
    world.run_for(secs(5))?;
    let doubts = world.recover(true)?;
    assert!(matches!(doubts[..], [] | [(DISK, Unproved::TwoHistories(..))]), "{doubts:?}");
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

/// The owner has no array, and replaces a mirror that is cut off.
pub fn a_mirror_is_replaced_while_the_array_is_away(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 3)?;
    set_apart(&mut world, mirror);
    world.inject(Fault::ArrayCut(OWNER));
    world.run_for(secs(3))?;
    assert_eq!(world.entry(DISK).write_set[1].host, Node(3 - mirror.0).id());
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    go_on_without(&mut world, &[OWNER, Node(3 - mirror.0)], mirror)
}

/// The owner replaces a mirror that is cut off, while the array fails every write of the superblock. Reads
/// fail too, or else they show those writes until the array loses power.
pub fn a_mirror_is_replaced_while_the_superblock_fails(seed: u64) -> Verdict {
    let (mut world, mirror) = scene(seed, 3)?;
    let faults = [Fault::UnwritableSectors(DISK), Fault::UnreadableJournal(DISK)];
    spoil_places(&mut world, &[0, 1, 2], faults[0]);
    match seed % 2 {
        0 => spoil_places(&mut world, &[0, 1, 2], faults[1]),
        _ => world.cache_failed_writes(DISK),
    }
    set_apart(&mut world, mirror);
    world.run_for(secs(20))?;
    let newcomer = Node(3 - mirror.0);
    assert_eq!(world.entry(DISK).write_set[1].host, newcomer.id());
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    [OWNER, newcomer].into_iter().for_each(|node| world.inject(Fault::Down(node)));
    faults.into_iter().for_each(|it| world.lift(it));
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    go_on_without(&mut world, &[], mirror)
}

#[test]
fn neither_a_failed_read_nor_a_cached_write_makes_an_owner_forget_a_witness() -> Verdict {
    (0..4).try_for_each(a_mirror_is_replaced_while_the_superblock_fails)
}

/// A takeover's skip is of a limited length, so no host may have records of any length past the end that
/// it finds. Whatever the guest asks, the owner logs nothing with the new mirror.
#[test]
fn an_owner_logs_nothing_with_a_mirror_that_a_restored_entry_could_lack() -> Verdict {
    let (mut world, mirror) = scene(604000000, 3)?;
    set_apart(&mut world, mirror);
    world.inject(Fault::ArrayCut(OWNER));
    world.run_for(secs(3))?;
    let log_bytes = |world: &mut World| -> Verdict<_> {
        Ok(world.disk_report(DISK)?.and_then(|it| it.figures).expect("it is served").log_bytes)
    };
    let before = log_bytes(&mut world)?;
    (0..140).try_for_each(|_| try_at(&mut world, OWNER, Ask::Write(1024..1087)))?;
    assert_eq!(log_bytes(&mut world)?, before);
    go_on_without(&mut world, &[OWNER, Node(3 - mirror.0)], mirror)
}

/// The new mirror was a member before, so it would take records without hearing that it is listed again.
#[test]
fn a_dropped_mirror_has_every_write_although_only_the_owner_is_down() -> Verdict {
    let (mut world, former) = scene(463000000, 3)?;
    let mirror = Node(3 - former.0);
    world.inject(Fault::WatchStalls(former));
    world.inject_for(Fault::Isolated(former), secs(2));
    world.write(OWNER, DISK, 8..16)?;
    world.run_for(secs(5))?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.run_for(secs(15))?;
    world.snapshot_registry();
    set_apart(&mut world, mirror);
    world.inject(Fault::ArrayCut(OWNER));
    world.run_for(secs(3))?;
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    [Fault::Down(OWNER), Fault::RegistryRestored].into_iter().for_each(|it| world.inject(it));
    [Fault::RegistryCut, Fault::Isolated].into_iter().for_each(|it| world.lift(it(mirror)));
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// The owner's flash returns while it has no array. The snapshot says that this flash does not count, so a
/// takeover from it would need only one of the two mirrors.
#[test]
fn an_owners_returning_flash_does_not_count_behind_a_mirrors_back() -> Verdict {
    let (mut world, _) = scene(604000000, 3)?;
    world.inject(Fault::FlashFails(OWNER));
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    world.run_for(secs(10))?;
    assert!(world.entry(DISK).owner_is_flashless);
    world.snapshot_registry();
    let [dropped, other] = [Node(1), Node(2)];
    set_apart(&mut world, dropped);
    world.inject(Fault::ArrayCut(OWNER));
    world.lift(Fault::FlashFails(OWNER));
    assert!(world.run_until(secs(600), |world| Ok(!world.entry(DISK).owner_is_flashless))?);
    world.run_for(secs(3))?;
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    go_on_without(&mut world, &[OWNER, other], dropped)
}

/// One write of the superblock names a mirror for a disk that had none. Then some of its places go bad.
fn the_superblock_goes_bad(seed: u64, unreadable: &[usize]) -> Verdict {
    let other = (0..3).find(|place| !unreadable.contains(place));
    [None, other].iter().try_for_each(|it| a_write_misses_a_place(seed, it.as_slice(), unreadable))
}

fn a_write_misses_a_place(seed: u64, unwritable: &[usize], unreadable: &[usize]) -> Verdict {
    let (mut world, mirror) = scene(seed, 3)?;
    let third = Node(3 - mirror.0);
    world.inject(Fault::Down(third));
    set_apart(&mut world, mirror);
    world.run_for(secs(30))?;
    world.snapshot_registry();
    spoil_places(&mut world, unwritable, Fault::UnwritableSectors(DISK));
    world.lift(Fault::Down(third));
    assert!(world.run_until(secs(30), |world| Ok(world.entry(DISK).write_set.len() == 2))?);
    world.run_for(ms(100))?;
    world.write(OWNER, DISK, 8..16)?;
    spoil_places(&mut world, unreadable, Fault::UnreadableJournal(DISK));
    go_on_without(&mut world, &[OWNER, third], mirror)
}

pub fn one_place_of_the_superblock_goes_bad(seed: u64) -> Verdict {
    (0..3).try_for_each(|place| the_superblock_goes_bad(seed, &[place]))
}

pub fn two_places_of_the_superblock_go_bad(seed: u64) -> Verdict {
    [[0, 1], [0, 2], [1, 2]].iter().try_for_each(|places| the_superblock_goes_bad(seed, places))
}

fn snapshot_at_rest(world: &mut World) -> Verdict {
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject(Fault::ShutDown(OWNER));
    world.run_for(secs(5))?;
    assert!(world.entry(DISK).is_at_rest());
    world.snapshot_registry();
    Ok(())
}

/// The snapshot has a drained disk whose owner has shut down. That starts again while the superblock cannot be
/// written, which is mended before the restore. The heir has no part in the disk, and needs no record of it.
fn a_refused_opening(seed: u64, is_mirror_apart: bool, is_cached: bool) -> Verdict {
    let (mut world, mirror) = scene(seed, 4)?;
    if is_cached {
        world.cache_failed_writes(DISK);
    }
    let [heir, spare] = strangers(mirror);
    snapshot_at_rest(&mut world)?;
    set_apart(&mut world, heir);
    if is_mirror_apart {
        set_apart(&mut world, mirror);
    }
    spoil_places(&mut world, &[0, 1, 2], Fault::UnwritableSectors(DISK));
    world.lift(Fault::ShutDown(OWNER));
    world.run_for(secs(20))?;
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    [OWNER, spare].into_iter().for_each(|node| world.inject(Fault::Down(node)));
    world.lift(Fault::UnwritableSectors(DISK));
    if is_cached {
        world.inject_for(Fault::ArrayPowerLoss, ms(10));
    }
    if is_mirror_apart {
        [Fault::RegistryCut, Fault::Isolated].into_iter().for_each(|it| world.lift(it(heir)));
        return go_on_without(&mut world, &[], mirror);
    }
    go_on_without(&mut world, &[mirror], heir)
}

pub fn a_witness_misses_a_refused_opening(seed: u64) -> Verdict {
    a_refused_opening(seed, true, false)
}

pub fn the_array_shows_an_opening_that_it_has_refused(seed: u64) -> Verdict {
    a_refused_opening(seed, true, true)
}

pub fn every_witness_of_a_refused_opening_is_down(seed: u64) -> Verdict {
    a_refused_opening(seed, false, false)
}

/// Only the `place` takes the write that names the heir. The array's cache then shows a refused opening that the
/// heir never hears of, but for the `dropped` bytes, and the owner restarts once more.
fn one_place_names_the_heir(
    seed: u64,
    place: usize,
    dropped: fn(&DiskSpec) -> Range<u64>,
) -> Verdict {
    let (mut world, first_mirror) = scene(seed, 4)?;
    spoil_places(&mut world, &[(place + 1) % 3, (place + 2) % 3], Fault::UnwritableSectors(DISK));
    world.set_evacuating(first_mirror, true);
    world.run_for(secs(10))?;
    let heir = Node::of(world.entry(DISK).write_set[1].host);
    let spare = Node(6 - heir.0 - first_mirror.0);
    snapshot_at_rest(&mut world)?;
    set_apart(&mut world, heir);
    spoil_places(&mut world, &[place], Fault::UnwritableSectors(DISK));
    world.cache_failed_writes(DISK);
    world.lift(Fault::ShutDown(OWNER));
    world.run_for(secs(20))?;
    world.inject_for(Fault::Down(OWNER), secs(1));
    world.run_for(ms(500))?;
    world.drop_cached(DISK, dropped(&world.entry(DISK).spec));
    world.run_for(secs(20))?;
    try_at(&mut world, OWNER, Ask::Write(8..16))?;
    [OWNER, first_mirror, spare].into_iter().for_each(|node| world.inject(Fault::Down(node)));
    world.lift(Fault::UnwritableSectors(DISK));
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    go_on_without(&mut world, &[], heir)
}

pub fn a_refused_write_hides_the_versions_sector(seed: u64) -> Verdict {
    one_place_names_the_heir(seed, 2, |spec| {
        JournalSuperblock::extent(spec).start..JournalSuperblock::counter_sector(spec).start
    })
}

pub fn a_slot_is_torn_only_in_the_arrays_cache(seed: u64) -> Verdict {
    one_place_names_the_heir(seed, 0, |spec| {
        JournalSuperblock::extent(spec).start + SECTOR_BYTES..JournalSuperblock::extent(spec).end
    })
}

/// The witness is no member of the refused opening. Its full ledger then takes a peer's disks, whose entries are
/// from before the snapshot, and so show no restore.
pub fn a_witness_has_a_full_ledger(seed: u64) -> Verdict {
    let mut layout = Layout::plain(4);
    layout.disks.extend((2..=200).map(|number| DiskLayout::new(number, 64 << 10)));
    layout.disks[1..].iter_mut().for_each(|disk| disk.spec.policy = Policy::WriteThrough);
    let (mut world, witness) = scene_in(layout, seed)?;
    let ([mirror, peer], disks) = (strangers(witness), world.disks());
    snapshot_at_rest(&mut world)?;
    for &disk in &disks[20..] {
        world.attach(witness, disk)?;
        world.require(witness, Command::Detach { disk, force: true })?;
    }
    world.set_evacuating(witness, true);
    world.run_for(secs(1))?;
    disks[1..20].iter().try_for_each(|disk| world.attach(peer, *disk))?;
    world.set_evacuating(peer, true);
    world.run_for(secs(120))?;
    world.snapshot_registry();

    spoil_places(&mut world, &[0, 1, 2], Fault::UnwritableSectors(DISK));
    world.lift(Fault::ShutDown(OWNER));
    world.write(OWNER, DISK, 8..16)?;
    world.set_evacuating(witness, false);
    world.run_for(secs(5))?;
    [OWNER, mirror].into_iter().for_each(|node| world.inject(Fault::Down(node)));
    world.run_for(secs(3))?;
    world.inject(Fault::Down(peer));
    world.inject(Fault::RegistryCut(witness));
    world.inject_for(Fault::Down(witness), ms(1));
    world.run_for(secs(1))?;
    go_on_without(&mut world, &[], witness)
}

fn reads_old_data(story: Verdict) {
    let broken = story.expect_err("the bug is fixed");
    assert_eq!(broken.promise, Promise::LatestRead, "{broken}");
}

/// The heir sees just what it would if the owner had died at the snapshot: see
/// `journal/bugs/restored-entry-lacks-a-mirror.md`.
#[test]
fn still_open_a_volume_that_goes_back_with_the_registry_hides_a_new_mirror() -> Verdict {
    let (mut world, mirror) = scene(1, 3)?;
    world.snapshot_volume(DISK);
    set_apart(&mut world, mirror);
    world.run_for(secs(3))?;
    world.write(OWNER, DISK, 8..16)?;
    world.restore_volume(DISK);
    reads_old_data(go_on_without(&mut world, &[OWNER, Node(3 - mirror.0)], mirror));
    Ok(())
}

/// Here it sees just what it would if the owner had never started again.
#[test]
fn still_open_a_witness_whose_flash_goes_back_with_the_registry_hides_a_refused_opening() -> Verdict
{
    let (mut world, mirror) = scene(1, 3)?;
    snapshot_at_rest(&mut world)?;
    world.snapshot(mirror);
    spoil_places(&mut world, &[0, 1, 2], Fault::UnwritableSectors(DISK));
    world.lift(Fault::ShutDown(OWNER));
    world.write(OWNER, DISK, 8..16)?;
    [OWNER, Node(3 - mirror.0)].into_iter().for_each(|node| world.inject(Fault::Down(node)));
    world.lift(Fault::UnwritableSectors(DISK));
    world.inject(Fault::RolledBack(mirror));
    world.inject(Fault::RegistryRestored);
    world.lift(Fault::RolledBack(mirror));
    world.run_for(secs(5))?;
    reads_old_data(go_on_without(&mut world, &[], mirror));
    Ok(())
}

/// A recovery skips only what the fence shows of takeovers that it cannot see. None of them can have served.
#[test]
fn no_takeover_serves_without_its_old_owner_or_the_superblock() -> Verdict {
    let (mut world, mirror) = scene(471600000, 3)?;
    spoil_superblock(&mut world, Fault::UnwritableSectors);
    world.inject(Fault::Down(OWNER));
    for _ in 0..40 {
        world.command(mirror, FORCE);
        world.run_for(secs(5))?;
        let guest = world.connect(mirror, DISK);
        let write = guest.map(|guest| world.ask(guest, Ask::Write(8..16)));
        world.run_for(secs(5))?;
        assert!(write.is_none_or(|write| world.answer(write).is_none()));
        world.inject_for(Fault::Down(mirror), ms(1));
        world.run_for(secs(1))?;
    }
    assert!(world.entry(DISK).log.opened.0 > 40);
    world.heal();
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}
