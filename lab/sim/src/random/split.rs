//! A cluster splits in two, and the registry is restored while the half that knows better is down.
//!
//! The other half then tries to go on with the disk. It may wait or stop, but it must never answer wrongly.

use fastrand::Rng;
use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Command, Unproved};
use tracing::info;

use crate::dice::{Dice, ms, secs};
use crate::promises::ensure;
use crate::{Ask, Fault, Layout, Node, Promise, Verdict, World};

const DISK: DiskId = DiskId(1);
const FIRST_OWNER: Node = Node(0);
const APART: [fn(Node) -> Fault; 3] = [Fault::WatchStalls, Fault::RegistryCut, Fault::Isolated];

/// Whether a seed plays this story in place of a storm.
pub fn is_split(seed: u64) -> bool {
    seed % 8 == 5
}

pub fn layout(rng: &mut Rng) -> Layout {
    let mut layout = Layout::plain(rng.u16(4..=5));
    let (standbys, hold) = (rng.usize(..2), rng.pick(&[secs(3600), ms(500)]));
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.standbys) = (hold, standbys);
    }
    layout.disks[0].spec.copies = rng.pick(&[2, 2, 2, 3]);
    layout
}

pub fn play(world: &mut World, rng: &mut Rng) -> Verdict {
    let all: Vec<_> = world.layout.nodes().collect();
    world.attach(FIRST_OWNER, DISK)?;
    world.run_for(secs(1))?;
    world.write(FIRST_OWNER, DISK, 0..8)?;
    (0..rng.u32(..4)).try_for_each(|_| step(world, rng, &all))?;
    world.snapshot_registry();

    let mirrors = Vec::from_iter(world.entry(DISK).write_set.iter().map(|it| Node::of(it.host)));
    let (owner, leaves_mirrors) = (mirrors.first().unwrap_or(&FIRST_OWNER), !rng.one_in(4));
    let (apart, knowing): (Vec<_>, Vec<_>) = all.iter().partition(|node| {
        *node != owner && if mirrors.contains(node) { leaves_mirrors } else { rng.one_in(3) }
    });
    if apart.is_empty() {
        return recover_and_read(world);
    }
    info!("SPLIT: {apart:?} hear no more");
    if rng.bool() {
        knowing.iter().for_each(|node| set(world, Fault::ArrayCut(*node), true));
    }
    for node in &apart {
        APART.iter().for_each(|fault| set(world, fault(*node), true));
    }
    (0..rng.u32(2..10)).try_for_each(|_| step(world, rng, &knowing))?;

    info!("RESTORE: only {apart:?} run");
    knowing.iter().for_each(|node| set(world, Fault::Down(*node), true));
    world.inject(Fault::RegistryRestored);
    for &node in &apart {
        if rng.one_in(3) {
            world.inject(Fault::Down(node));
            [Fault::WatchStalls, Fault::Down].iter().for_each(|it| set(world, it(node), false));
        }
        let cuts = [Fault::RegistryCut, Fault::Isolated, Fault::ArrayCut];
        cuts.iter().for_each(|fault| set(world, fault(node), false));
    }
    if rng.bool() {
        set(world, Fault::UnwritableSectors(DISK), false);
        set(world, Fault::VolumeFull(DISK), false);
    }
    (0..rng.u32(3..14)).try_for_each(|_| step(world, rng, &apart))?;
    recover_and_read(world)
}

fn set(world: &mut World, fault: Fault, is_on: bool) {
    match (world.suffers(fault), is_on) {
        (false, true) => world.inject(fault),
        (true, false) => world.lift(fault),
        _ => {}
    }
}

fn toggle(world: &mut World, fault: Fault) {
    set(world, fault, !world.suffers(fault));
}

/// Asks if the host exports the disk. It may rightly get no answer.
fn try_at(world: &mut World, node: Node, ask: Ask) -> Verdict {
    let Some(connection) = world.connect(node, DISK) else { return Ok(()) };
    let id = world.ask(connection, ask);
    world.succeeds(id, secs(8)).map(drop)
}

/// One thing that a guest, the operator or chance does among the hosts that are `up`.
fn step(world: &mut World, rng: &mut Rng, up: &[Node]) -> Verdict {
    super::perhaps_commit_upgrade(world, rng);
    let any = rng.pick(up);
    let attached = world.entry(DISK).attachment.map_or(any, |it| Node::of(it.host));
    let (block, is_up) = (rng.u64(..3) * 8, up.contains(&attached));
    match rng.u32(..18) {
        0..=4 if is_up => return try_at(world, attached, Ask::Write(block..block + 8)),
        5..=6 if is_up => return try_at(world, attached, Ask::Read(0..24)),
        0..=7 => {
            world.command(any, Command::Attach { disk: DISK, force: true, accept_loss: false });
            world.run_for(secs(2))?;
        }
        8 => toggle(world, Fault::ArrayCut(any)),
        9 if is_up => toggle(world, Fault::ArrayCut(attached)),
        10 => harm_superblock(world, rng),
        11 | 12 => {
            let node = if is_up && rng.bool() { attached } else { any };
            let fault = rng.pick(&[Fault::Down(node), Fault::ShutDown(node)]);
            world.inject(fault);
            world.run_for(rng.span(ms(1)..ms(1500)))?;
            world.lift(fault);
            world.run_for(secs(2))?;
        }
        13 => {
            world.command(any, Command::PrepareMigration(DISK));
            world.run_for(secs(1))?;
            try_at(world, any, Ask::Arrive)?;
        }
        14 if is_up => {
            let detach = Command::Detach { disk: DISK, force: true };
            world.command(attached, if rng.one_in(3) { detach } else { Command::Drain(DISK) });
            world.run_for(secs(1))?;
        }
        15 => toggle(world, Fault::VolumeFull(DISK)),
        _ => world.run_for(ms(rng.u64(1..12_000)))?,
    }
    Ok(())
}

/// Makes some of its three places unwritable or unreadable, or mends them.
fn harm_superblock(world: &mut World, rng: &mut Rng) {
    let fault = rng.pick(&[Fault::UnwritableSectors(DISK), Fault::UnreadableJournal(DISK)]);
    if world.suffers(fault) {
        return world.lift(fault);
    }
    let spec = &world.entry(DISK).spec;
    let [first, second] = JournalSuperblock::slots(spec);
    let mut places = [first, second, JournalSuperblock::version_sector(spec)];
    rng.shuffle(&mut places);
    for place in &places[..rng.usize(1..=3)] {
        world.spoil_sector(DISK, place.start / SECTOR_BYTES, fault);
    }
}

/// Each half may have changed its entry, which a recovery reports as two histories. Only one of them can have
/// served, so no write is forgiven.
fn recover_and_read(world: &mut World) -> Verdict {
    world.heal();
    world.run_for(secs(5))?;
    for (_, doubt) in world.recover(false)? {
        let is_fork = matches!(doubt, Unproved::TwoHistories(..));
        ensure!(is_fork, Promise::Protection, "the disk cannot be recovered: {doubt}");
        world.recover(true)?;
    }
    world.run_for(secs(5))?;
    let node = world.entry(DISK).attachment.map_or(FIRST_OWNER, |it| Node::of(it.host));
    world.command(node, Command::AbortMigration(DISK));
    world.run_for(secs(2))?;
    world.attach(node, DISK)?;
    world.read(node, DISK, 0..24)
}
