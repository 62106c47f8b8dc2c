//! Scenes that chance seldom sets. Each passes while every rule holds.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::rules::allow_second_histories;
use tandem_protocol::{Action, Caller, Change, Command, Message, Policy, RegistryOp};
use tandem_sim::{
    Ask, DiskLayout, Fault, JOB, Layout, Node, Promise, TIMEOUT, Trap, Verdict, Violation, Weather,
    World, ms, secs,
};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

/// Three hosts that destage nothing unasked, with the disk attached to the first.
struct Scene {
    world: World,
    mirror: Node,
    third: Node,
}

fn scene(seed: u64, standbys: usize) -> Verdict<Scene> {
    let mut layout = Layout::plain(3);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (secs(3600), standbys);
    }
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    let mirror = Node::of(world.entry(DISK).write_set[1].host);
    Ok(Scene { world, mirror, third: Node(3 - mirror.0) })
}

/// Asks on the owner's connection, and gives it a moment. It may rightly get no answer.
fn try_at_owner(world: &mut World, ask: Ask) -> Verdict {
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    let id = world.ask(connection, ask);
    world.succeeds(id, ms(200)).map(drop)
}

fn before_next_swap(world: &mut World, fault: fn(Node) -> Fault) {
    let bait = |action: &Action| {
        matches!(action, Action::Registry { request: RegistryOp::CompareAndSwap { .. }, .. })
    };
    world.set_trap(Trap { bait, before: true, fault, lasts: TIMEOUT });
}

fn destroy_owner_after(world: &mut World, bait: fn(&Action) -> bool) {
    world.set_trap(Trap { bait, before: false, fault: Fault::Destroyed, lasts: TIMEOUT });
}

/// Forces the disk to `heir` while `absent` is away, and reads it when that is back.
fn inherit(world: &mut World, heir: Node, absent: Fault) -> Verdict {
    world.inject_for(absent, secs(10));
    world.retire(OWNER);
    world.attach(heir, DISK)?;
    world.read_back(heir, DISK)
}

/// The only living copy of a write is on a mirror that has just left the write set.
pub fn owner_dies_replacing_a_mirror(seed: u64) -> Verdict {
    allow_second_histories();
    let Scene { mut world, mirror, third } = scene(seed, 0)?;
    world.write(OWNER, DISK, 0..8)?;
    destroy_owner_after(&mut world, |action| {
        matches!(action, Action::Registry { request: RegistryOp::CompareAndSwap { .. }, .. })
    });
    world.inject(Fault::Down(mirror));
    world.run_for(secs(2))?;
    inherit(&mut world, third, Fault::Down(mirror))
}

/// A bit of a large write flips in the mirror's memory, before the write has its records.
pub fn a_draft_is_damaged(seed: u64) -> Verdict {
    let Scene { mut world, .. } = scene(seed, 0)?;
    world.tamper_with_messages(|message| {
        let mut bytes = Vec::new();
        message.encode(&mut bytes);
        if format!("{message:?}").starts_with("Message(Stage {") {
            *bytes.last_mut().expect("the data comes last") ^= 1;
        }
        Message::decode(&bytes).expect("only data has changed")
    });
    world.write(OWNER, DISK, 0..128)
}

/// The only living copy of a write is on a device that fails while its host goes on answering.
pub fn a_mirrors_flash_is_out_for_a_while(seed: u64) -> Verdict {
    let Scene { mut world, mirror, third } = scene(seed, 0)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Destroyed(OWNER));
    world.inject_for(Fault::FlashFails(mirror), secs(10));
    world.run_for(ms(500))?;
    world.retire(OWNER);
    world.attach(third, DISK)?;
    world.read_back(third, DISK)
}

/// The compare-and-swap that drops a mirror times out, a write follows, and then it lands.
pub fn a_drop_lands_late(seed: u64) -> Verdict {
    (0..2).try_for_each(|standbys| a_drop_lands_late_beside(standbys, seed))
}

fn a_drop_lands_late_beside(standbys: usize, seed: u64) -> Verdict {
    let Scene { mut world, mirror, third } = scene(seed, standbys)?;
    world.inject(Fault::ArrayCut(OWNER));
    before_next_swap(&mut world, Fault::RegistryStalls);
    world.set_evacuating(mirror, true);
    world.run_for(ms(100))?;
    try_at_owner(&mut world, Ask::Write(0..8))?;
    world.inject(Fault::Destroyed(OWNER));
    world.lift(Fault::RegistryStalls(OWNER));
    inherit(&mut world, third, Fault::Down(mirror))
}

/// The owner turns to a new mirror while it cannot reach the registry.
pub fn a_listing_never_lands(seed: u64) -> Verdict {
    let Scene { mut world, mirror, .. } = scene(seed, 0)?;
    world.inject(Fault::ArrayCut(OWNER));
    before_next_swap(&mut world, Fault::RegistryCut);
    world.inject(Fault::Cut(OWNER, mirror));
    // This ends just before the mirror becomes a caretaker.
    world.run_for(ms(4500))?;
    try_at_owner(&mut world, Ask::Write(0..8))?;
    world.inject(Fault::Destroyed(OWNER));
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// A mirror dies and is dropped. Its last answers arrive long afterwards, and then the owner's flash
/// is lost. The array has everything, so the disk must open without an operator's consent to a loss.
pub fn a_dead_hosts_answer_arrives_late(seed: u64) -> Verdict {
    let (mut world, mirror) = (World::new(Layout::plain(2), seed), Node(1));
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.inject(Fault::Delayed(mirror, OWNER));
    world.run_for(ms(500))?;
    world.inject(Fault::Destroyed(mirror));
    world.run_for(secs(10))?;
    // The owner hears of no broken connection, so only missed pings can correct it.
    world.set_weather(Weather { missing_hint: 1, ..Weather::default() });
    world.lift(Fault::Delayed(mirror, OWNER));
    world.run_for(ms(500))?;
    world.inject_for(Fault::Wiped(OWNER), ms(1));
    world.retire(mirror);
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)
}

#[test]
fn a_torn_first_record_does_not_hide_the_rest() -> Verdict {
    (0..50).try_for_each(power_fails_on_slow_flash)
}

/// Each mirror finishes the first writes of a segment in its own order, and then loses power.
fn power_fails_on_slow_flash(seed: u64) -> Verdict {
    let Scene { mut world, mirror, third } = scene(seed, 1)?;
    world.inject(Fault::ArrayCut(OWNER));
    world.set_weather(Weather { late_flash: 2, ..Weather::default() });
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    world.ask(connection, Ask::Write(0..8));
    let second = world.ask(connection, Ask::Write(8..16));
    world.succeeds(second, TIMEOUT)?;
    world.inject(Fault::Destroyed(OWNER));
    world.inject_for(Fault::Down(mirror), ms(1));
    world.inject_for(Fault::Down(third), ms(1));
    world.run_for(ms(2))?;
    world.heal();
    world.retire(OWNER);
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// The mirror is wiped, and the owner starts again while its flash fails every read. The disk may
/// say that it is lost, but must not open without the write, and must have it once the flash works.
pub fn the_last_copy_is_unreadable_at_a_start(seed: u64) -> Verdict {
    let Scene { mut world, mirror, .. } = scene(seed, 0)?;
    world.write(OWNER, DISK, 0..8)?;
    world.allow_loss();
    world.inject_for(Fault::FlashFails(OWNER), secs(10));
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.inject_for(Fault::Wiped(mirror), ms(1));
    world.read_back(OWNER, DISK)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.check_drain()
}

/// The old owner still reaches a mirror, but hears from neither the registry nor the taker.
pub fn a_disk_is_taken_from_a_live_owner(seed: u64) -> Verdict {
    let Scene { mut world, third, .. } = scene(seed, 1)?;
    world.write(OWNER, DISK, 0..8)?;
    for fault in [Fault::ArrayCut(OWNER), Fault::RegistryCut(OWNER), Fault::Cut(third, OWNER)] {
        world.inject(fault);
    }
    world.attach(third, DISK)?;
    world.write(third, DISK, 0..8)?;
    try_at_owner(&mut world, Ask::Read(0..8))?;
    try_at_owner(&mut world, Ask::Write(0..8))
}

/// The owner cannot hear from the registry that another host has ended its attachment.
pub fn a_disk_is_detached_from_a_live_owner(seed: u64) -> Verdict {
    let Scene { mut world, third, .. } = scene(seed, 1)?;
    world.write(OWNER, DISK, 0..8)?;
    for fault in [Fault::RegistryCut(OWNER), Fault::Cut(third, OWNER)] {
        world.inject(fault);
    }
    world.inject_for(Fault::ArrayStalls(third), secs(1));
    world.require(third, Command::EndAttachment { disk: DISK, force: true })?;
    try_at_owner(&mut world, Ask::Read(0..8))?;
    try_at_owner(&mut world, Ask::Write(0..8))
}

pub fn a_detach_is_left_to_itself(seed: u64) -> Verdict {
    let Scene { mut world, .. } = scene(seed, 1)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::EndAttachment { disk: DISK, force: false })?;
    world.check_drain()
}

/// A restarted owner adopts a write that only its own flash has, and dies as its epoch opens.
pub fn a_taker_dies_as_it_opens(seed: u64) -> Verdict {
    let Scene { mut world, mirror, .. } = scene(seed, 1)?;
    world.inject(Fault::ArrayCut(OWNER));
    world.inject(Fault::Isolated(OWNER));
    try_at_owner(&mut world, Ask::Write(0..8))?;
    world.inject(Fault::Down(OWNER));
    world.heal();
    destroy_owner_after(&mut world, |action| {
        let Action::Registry { request: RegistryOp::CompareAndSwap { entry, .. }, .. } = action
        else {
            return false;
        };
        entry.owner.is_some_and(|tenure| tenure.epoch == entry.epoch)
    });
    world.run_for(secs(2))?;
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// The last of many dirty blocks is overwritten before the drain's sweep has reached it.
pub fn a_block_is_overwritten_during_a_drain(seed: u64) -> Verdict {
    let Scene { mut world, .. } = scene(seed, 1)?;
    for first in (0..2048).step_by(256) {
        world.write(OWNER, DISK, first..first + 8)?;
    }
    world.inject_for(Fault::ArrayStalls(OWNER), ms(50));
    let drain = world.command(OWNER, Command::Drain(DISK)).expect("the owner runs");
    world.run_for(ms(20))?;
    world.write(OWNER, DISK, 1792..1800)?;
    world.run_until(TIMEOUT, |world| Ok(world.result(drain).is_some())).map(drop)
}

/// The array loses a destaged write, and tells another write of the sweep.
pub fn a_sweep_loses_a_write_in_the_arrays_cache(seed: u64) -> Verdict {
    let Scene { mut world, .. } = scene(seed, 1)?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    world.spoil_sector(DISK, 2, Fault::UnwritableSectors(DISK));
    for first in (0..2048).step_by(256) {
        world.write(OWNER, DISK, first..first + 8)?;
    }
    world.command(OWNER, Command::Drain(DISK));
    world.run_for(secs(5))?;
    world.heal();
    world.check_drain()
}

/// The array loses a write-through, and tells one of the writes beside it.
pub fn a_neighbour_takes_a_write_throughs_error(seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    world.spoil_sector(DISK, 2, Fault::UnwritableSectors(DISK));
    let guest = world.connect(OWNER, DISK).expect("the owner exports the disk");
    for first in (0..64).step_by(8) {
        world.ask(guest, Ask::Write(first..first + 8));
    }
    world.run_for(secs(5))?;
    world.heal();
    world.read_back(OWNER, DISK)
}

/// The owner dies while a frame keeps failing. Its heir reads that frame from the array's cache, and
/// commits a write through the journal. Then the cache and the heir are gone too.
pub fn a_takeover_reads_a_frame_that_the_array_has_lost(seed: u64) -> Verdict {
    let Scene { mut world, mirror, third } = scene(seed, 0)?;
    let ring = world.entry(DISK).spec.size_bytes / SECTOR_BYTES;
    world.inject(Fault::ReportsToAnyCommand(DISK));
    world.spoil_sector(DISK, ring, Fault::UnwritableSectors(DISK));
    world.inject(Fault::Isolated(OWNER));
    try_at_owner(&mut world, Ask::Write(0..8))?;
    world.inject(Fault::Destroyed(OWNER));
    world.retire(OWNER);
    world.attach(mirror, DISK)?;
    world.heal();
    world.run_for(secs(1))?;

    world.inject(Fault::Isolated(mirror));
    world.write(mirror, DISK, 0..16)?;
    world.inject(Fault::Destroyed(mirror));
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.retire(mirror);
    world.attach(third, DISK)?;
    world.read_back(third, DISK)
}

/// Both hosts that have a write are away when the third is told to take over.
pub fn every_copy_is_out_of_sight(seed: u64) -> Verdict {
    allow_second_histories();
    let Scene { mut world, mirror, third } = scene(seed, 0)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Destroyed(OWNER));
    inherit(&mut world, third, Fault::Down(mirror))
}

/// The owner is away, and its mirror comes back with flash from before the write.
pub fn a_mirror_is_rolled_back(seed: u64) -> Verdict {
    let Scene { mut world, mirror, .. } = scene(seed, 0)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject_for(Fault::Down(OWNER), secs(10));
    world.inject_for(Fault::RolledBack(mirror), ms(1));
    world.run_for(secs(1))?;
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// An owner leaves an uncommitted record on its flash, misses an epoch, and takes the disk back.
pub fn an_old_tail_returns(seed: u64) -> Verdict {
    let Scene { mut world, mirror, .. } = scene(seed, 1)?;
    world.inject(Fault::ArrayCut(OWNER));
    world.inject(Fault::Isolated(OWNER));
    try_at_owner(&mut world, Ask::Write(0..8))?;
    world.inject(Fault::Down(OWNER));
    world.attach(mirror, DISK)?;
    world.write(mirror, DISK, 0..8)?;
    world.heal();
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)
}

/// A cached block is written through after a migration's destination has copied the index.
pub fn a_write_through_precedes_a_handover(seed: u64) -> Verdict {
    let (mut layout, destination) = (Layout::plain(2), Node(1));
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.read(OWNER, DISK, 0..8)?;
    world.require(destination, Command::PrepareMigration(DISK))?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(destination, Command::FinishMigration(DISK))?;
    world.read(destination, DISK, 0..8)
}

/// A guest has moved and not yet written, when its disk is forced to the host that it came from.
pub fn a_disk_is_forced_back_to_its_source(seed: u64) -> Verdict {
    let Scene { mut world, third: destination, .. } = scene(seed, 0)?;
    world.require(destination, Command::PrepareMigration(DISK))?;
    world.read(destination, DISK, 0..8)?;
    let old_guest = world.connect(destination, DISK).expect("it has just read there");
    let attach = |force| Command::Attach { disk: DISK, force, accept_loss: false };
    if world.order(OWNER, attach(false))?.is_err() {
        world.require(OWNER, attach(true))?;
    }
    world.write(OWNER, DISK, 0..8)?;
    let late = world.ask(old_guest, Ask::Write(0..8));
    world.succeeds(late, TIMEOUT)?;
    world.read(OWNER, DISK, 0..8)
}

/// The start of a large write is read and overwritten, and then its claim ends.
pub fn a_large_write_outlives_its_claim(seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    layout.disks[0].spec.volume.journal_bytes = DiskLayout::FULL_JOURNAL_BYTES;
    // The large write takes 10 ms to cross the link, so after 3 ms only its start has committed.
    layout.speeds.link_bytes_per_second = 100_000_000;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    let large = world.ask(connection, Ask::Write(0..2048));
    world.run_for(ms(3))?;
    world.read(OWNER, DISK, 0..8)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Isolated(OWNER));
    world.succeeds(large, TIMEOUT)?;
    world.read_back(OWNER, DISK)
}

/// A caretaker adopts three writes to one block, and the owner comes back and repeats them.
pub fn unanswered_writes_are_adopted(seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    // Other writes on a slow link leave time for reads between the repeats.
    layout.speeds.link_bytes_per_second = 12_000_000;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(1))?;
    let deaf = [Fault::Cut(Node(1), OWNER), Fault::Cut(Node(2), OWNER), Fault::ArrayCut(OWNER)];
    let absent = [Fault::RegistryCut(OWNER), Fault::Paused(OWNER)];
    deaf.into_iter().for_each(|fault| world.inject(fault));
    let connection = world.connect(OWNER, DISK).expect("the owner exports the disk");
    for sectors in (0..21).map(|at| if at % 10 == 0 { 0..8 } else { at * 32..(at + 1) * 32 }) {
        world.ask(connection, Ask::Write(sectors));
    }
    world.run_for(ms(120))?;
    absent.into_iter().for_each(|fault| world.inject(fault));
    world.run_for(secs(20))?;
    world.heal();
    (0..50).try_for_each(|_| world.read(OWNER, DISK, 0..8).and_then(|()| world.run_for(ms(5))))
}

/// A new owner without peers overwrites a dirty block before its index has loaded, and dies.
pub fn a_write_through_precedes_the_load(seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.index_load_pause) = (secs(3600), secs(20));
    }
    let (mut world, heir) = (World::new(layout, seed), Node(1));
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.attach(heir, DISK)?;
    world.inject(Fault::Isolated(heir));
    world.run_for(secs(3))?;
    world.write(heir, DISK, 0..8)?;
    world.inject(Fault::Destroyed(heir));
    world.attach(OWNER, DISK)?;
    world.read_back(OWNER, DISK)
}

/// A drain's sweep is held up at the array, and a write after a checkpoint lies ahead of it.
pub fn a_checkpoint_is_made_during_a_sweep(seed: u64) -> Verdict {
    let Scene { mut world, .. } = scene(seed, 1)?;
    for first in (0..2048).step_by(256) {
        world.write(OWNER, DISK, first..first + 8)?;
    }
    world.inject_for(Fault::ArrayStalls(OWNER), ms(100));
    world.command(OWNER, Command::Drain(DISK));
    world.run_for(ms(20))?;
    world.require(
        OWNER,
        Command::Checkpoint {
            disk: DISK,
            keep_for_seconds: 60,
            to_array: false,
            job: JOB,
            since: None,
            begun_by: None,
        },
    )?;
    world.write(OWNER, DISK, 1792..1808)?;
    world.run_for(secs(1))?;
    world.back_up(OWNER, DISK)
}

/// The first run's command is repeated at a new owner, and the second's comes after a write.
pub fn two_runs_of_a_backup_give_one_name(seed: u64) -> Verdict {
    let Scene { mut world, mirror, .. } = scene(seed, 1)?;
    let begin = |run| Command::Checkpoint {
        disk: DISK,
        keep_for_seconds: 600,
        to_array: false,
        job: JOB,
        since: None,
        begun_by: Some(Caller(run)),
    };
    world.require(OWNER, begin(1))?;
    world.write(OWNER, DISK, 0..8)?;
    world.attach(mirror, DISK)?;
    world.require(mirror, begin(1))?;
    if world.order(mirror, begin(2))?.is_ok() {
        let detail = "the second run's image lacks a write from before its command".into();
        return Err(Violation { promise: Promise::Checkpoint, detail });
    }
    Ok(())
}

/// A write is in the journal, and on the owner's flash alone, when the disk grows.
pub fn an_owner_without_mirrors_dies_as_its_disk_grows(seed: u64) -> Verdict {
    grow_without_mirrors(seed, |world| {
        world.run_until(secs(5), |it| Ok(it.entry(DISK).old_journal.is_some())).map(drop)
    })
}

pub fn a_disk_without_mirrors_grows(seed: u64) -> Verdict {
    grow_without_mirrors(seed, |world| world.run_for(secs(5)))
}

fn grow_without_mirrors(seed: u64, until_death: fn(&mut World) -> Verdict) -> Verdict {
    let Scene { mut world, mirror, .. } = scene(seed, 1)?;
    world.write(OWNER, DISK, 0..16)?;
    world.inject(Fault::Isolated(OWNER));
    world.write(OWNER, DISK, 0..8)?;
    let resize = world.grow_volume(DISK, 1 << 20);
    world.command(OWNER, resize);
    until_death(&mut world)?;
    world.inject(Fault::Destroyed(OWNER));
    world.retire(OWNER);
    world.attach(mirror, DISK)?;
    world.read_back(mirror, DISK)
}

/// The old owner reaches only Ceph, where some OSD has yet to hear that it is blocklisted.
pub fn a_stale_owner_writes_through_to_ceph(seed: u64) -> Verdict {
    let mut layout = Layout::plain(3);
    (layout.disks[0].is_on_ceph, layout.disks[0].spec.policy) = (true, Policy::WriteThrough);
    let mut world = World::new(layout, seed);
    world.spread_no_bans();
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    for fault in [Fault::Isolated(OWNER), Fault::RegistryCut(OWNER), Fault::WatchStalls(OWNER)] {
        world.inject(fault);
    }
    world.attach(Node(1), DISK)?;
    try_at_owner(&mut world, Ask::Write(0..8))
}

/// A dead owner's write is on its way to an object that the next owner has no reason to touch.
pub fn a_write_reaches_ceph_after_a_checkpoint(seed: u64) -> Verdict {
    let (mut layout, heir) = (Layout::plain(3), Node(1));
    (layout.disks[0].is_on_ceph, layout.disks[0].spec.policy) = (true, Policy::WriteThrough);
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::ArrayStalls(OWNER));
    try_at_owner(&mut world, Ask::Write(0..8))?;
    world.inject(Fault::Down(OWNER));
    world.attach(heir, DISK)?;
    let write_back = Change::Protection { copies: None, policy: Some(Policy::WriteBack) };
    world.require(heir, Command::Change(DISK, write_back.into(), None))?;
    world.run_for(secs(1))?;
    let make = Command::Checkpoint {
        disk: DISK,
        keep_for_seconds: 60,
        to_array: true,
        job: JOB,
        since: None,
        begun_by: None,
    };
    world.require(heir, make)?;
    world.check_checkpoint_on_array(DISK)?;
    world.lift(Fault::ArrayStalls(OWNER));
    world.run_for(secs(10))?;
    world.check_checkpoint_on_array(DISK)
}

/// Both copies are gone, so the disk may say that data is lost. It must not serve the older write.
pub fn an_idle_disks_last_record_rots(seed: u64) -> Verdict {
    let (disk, owner, mirror) = (DiskId(1), Node(0), Node(1));
    let mut layout = Layout::plain(2);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, seed);
    world.attach(owner, disk)?;
    world.run_for(secs(1))?;
    world.write(owner, disk, 0..8)?;
    world.run_for(secs(5))?;
    world.inject(Fault::Down(mirror));
    world.inject_for(Fault::Wiped(owner), ms(1));
    world.rot_data(mirror, disk, 0);
    world.heal();
    world.run_for(secs(5))?;
    let read = world.ask(world.connect(owner, disk).expect("it is attached"), Ask::Read(0..8));
    world.succeeds(read, secs(5)).map(drop)
}

/// A forced attach is interrupted while its swap is on the way, and the operator takes it back.
pub fn an_interrupted_attach_lands_late(seed: u64) -> Verdict {
    let Scene { mut world, third, .. } = scene(seed, 0)?;
    world.run_for(secs(30))?;
    let bait = |action: &Action| {
        matches!(action, Action::Registry { request: RegistryOp::CompareAndSwap { .. }, .. })
    };
    world.set_trap(Trap { bait, before: true, fault: Fault::RegistryStalls, lasts: secs(1) });
    let attach = Command::Attach { disk: DISK, force: true, accept_loss: false };
    let interrupted = world.command(third, attach).expect("it runs");
    world.run_for(ms(100))?;
    world.abandon(interrupted);
    // Without a force, this finds nothing to change.
    world.attach(OWNER, DISK)?;
    world.run_for(secs(2))?;
    world.write(OWNER, DISK, 0..8)
}

/// That host never hears that the caller has given up, and the operator takes the attach back.
pub fn an_attach_waits_at_a_host_that_is_cut_off(seed: u64) -> Verdict {
    let Scene { mut world, third, .. } = scene(seed, 0)?;
    let attach = Command::Attach { disk: DISK, force: true, accept_loss: false };
    let earlier = Command::AsOf(world.entry(DISK).decisions, attach.clone().into());
    world.inject(Fault::RegistryCut(third));
    world.command(third, earlier).expect("it runs");
    world.run_for(secs(1))?;
    world.require(OWNER, attach)?;
    world.heal();
    world.run_for(secs(10))?;
    world.write(OWNER, DISK, 0..8)
}

/// The command that takes it back finds nothing to do. Under the other policy, the last write would wait.
pub fn a_change_waits_at_a_host_that_is_paused(seed: u64) -> Verdict {
    let mut world = World::new(Layout::plain(3), seed);
    let set = |policy| Change::Protection { copies: None, policy: Some(policy) };
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayDown);
    let earlier = world.announce(DISK, set(Policy::WriteThrough));
    world.command(OWNER, earlier).expect("it runs");
    world.run_for(secs(1))?;
    world.inject(Fault::Paused(OWNER));
    world.announce(DISK, set(Policy::WriteBack));
    world.heal();
    world.run_for(secs(10))?;
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayDown);
    world.write(OWNER, DISK, 0..8)
}

/// The array's cache keeps a write that its drive has failed, until it loses power.
pub fn a_failed_write_through_outlives_its_owner(seed: u64) -> Verdict {
    let (heir, mut layout) = (Node(1), Layout::plain(3));
    layout.disks[0].spec.policy = Policy::WriteThrough;
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.cache_failed_writes(DISK);
    world.spoil_sector(DISK, 0, Fault::UnwritableSectors(DISK));
    let write = world.ask(world.connect(OWNER, DISK).expect("it is attached"), Ask::Write(0..8));
    assert!(!world.succeeds(write, secs(3))?, "its policy is to wait for the volume");
    world.inject(Fault::Destroyed(OWNER));
    world.attach(heir, DISK)?;
    world.read(heir, DISK, 0..8)?;
    world.inject_for(Fault::ArrayPowerLoss, ms(10));
    world.inject_for(Fault::Down(heir), ms(10));
    world.run_for(secs(5))?;
    world.read(heir, DISK, 0..8)
}

/// A migration's source dies with a write held up, and the LUN loses its reservation while that host is listed.
pub fn a_sources_held_write_outlasts_the_reservation(seed: u64) -> Verdict {
    let (mut layout, heir) = (Layout::plain(3), Node(1));
    layout.disks[0].put_on_a_lun();
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(1))?;
    world.require(heir, Command::PrepareMigration(DISK))?;
    world.inject(Fault::ArrayStalls(OWNER));
    world.command(OWNER, Command::Drain(DISK));
    world.run_for(ms(200))?;
    world.require(heir, Command::FinishMigration(DISK))?;
    world.inject(Fault::Down(OWNER));
    world.write(heir, DISK, 0..8)?;
    world.require(heir, Command::Drain(DISK))?;
    world.map_anew(DISK);
    world.lift(Fault::ArrayStalls(OWNER));
    world.run_for(secs(30))
}

/// A change of the command window has LIO close a dead owner's session, whose write is stalled in the drive.
pub fn lio_hides_a_dead_owners_write(seed: u64) -> Verdict {
    lose_a_hidden_sessions_owner(seed, |_| Ok(()), |world| world.change_window_in_use(DISK, 256))
}

/// The same, after the owner has reconnected under its other name while it could not reach the registry.
pub fn lio_hides_a_write_that_was_sent_without_the_registry(seed: u64) -> Verdict {
    let reconnect = |world: &mut World| {
        world.inject(Fault::RegistryCut(OWNER));
        world.hide_sessions(DISK);
        world.write(OWNER, DISK, 8..16)?;
        world.run_for(secs(10))
    };
    lose_a_hidden_sessions_owner(seed, reconnect, |world| world.change_window_in_use(DISK, 256))
}

/// The same, but the session is hidden because its access list is deleted, and the window stays.
pub fn lio_replaces_a_dead_owners_access_list(seed: u64) -> Verdict {
    lose_a_hidden_sessions_owner(seed, |_| Ok(()), |world| world.replace_access_list(DISK))
}

fn lose_a_hidden_sessions_owner(
    seed: u64,
    prepare: fn(&mut World) -> Verdict,
    hide: fn(&mut World),
) -> Verdict {
    let (mut layout, heir) = (Layout::plain(3), Node(1));
    layout.disks[0].put_on_a_lun();
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(2));
    let mut world = World::new(layout, seed);
    world.grant_window(DISK, 64);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.require(OWNER, Command::Drain(DISK))?;
    world.run_for(secs(1))?;
    prepare(&mut world)?;
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayStalls(OWNER));
    world.run_for(secs(4))?;
    hide(&mut world);
    world.inject(Fault::Down(OWNER));
    world.attach(heir, DISK)?;
    world.write(heir, DISK, 0..8)?;
    world.command(heir, Command::Drain(DISK));
    world.run_for(secs(30))?;
    world.end_hidden_sessions()?;
    world.edit_entry(DISK, |entry| assert!(entry.vouch_for_sessions_of(OWNER.id())));
    world.require(heir, Command::Drain(DISK)).map(drop)
}

/// A dead owner's write is held up in the network until the LUN has lost its reservation.
pub fn a_held_write_outlasts_the_reservation(seed: u64) -> Verdict {
    let (mut layout, heir) = (Layout::plain(3), Node(1));
    layout.disks[0].put_on_a_lun();
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, seed);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.run_for(secs(1))?;
    world.inject(Fault::ArrayStalls(OWNER));
    world.command(OWNER, Command::Drain(DISK));
    world.run_for(ms(200))?;
    world.inject(Fault::Down(OWNER));
    world.attach(heir, DISK)?;
    world.write(heir, DISK, 0..8)?;
    world.require(heir, Command::Drain(DISK))?;
    world.map_anew(DISK);
    world.lift(Fault::ArrayStalls(OWNER));
    world.run_for(secs(30))
}
