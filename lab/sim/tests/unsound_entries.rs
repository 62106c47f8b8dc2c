//! Numbers that no disk can have, from the registry or from the operator.

use tandem_log::{DiskId, Seq};
use tandem_protocol::{Change, Command, DiskState, Entry, Refusal};
use tandem_sim::{DiskLayout, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const NEIGHBOUR: DiskId = DiskId(2);
const OWNER: Node = Node(0);

/// Two disks on one host, each with a write that the array lacks.
fn scene() -> Verdict<World> {
    let mut layout = Layout::plain(3);
    layout.disks.push(DiskLayout::new(NEIGHBOUR.0, 1 << 20));
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    let mut world = World::new(layout, 1);
    for disk in world.disks() {
        world.attach(OWNER, disk)?;
        world.run_for(secs(1))?;
        world.write(OWNER, disk, 0..64)?;
    }
    world.run_for(secs(1))?;
    Ok(world)
}

#[test]
fn a_change_that_no_disk_can_bear_is_refused() -> Verdict {
    let mut world = scene()?;
    let Command::Change(_, resize, _) = world.grow_volume(DISK, 1 << 20) else { unreachable!() };
    let Change::Growth(growth) = *resize else { unreachable!() };
    let mut changes = Vec::new();
    for number in [0, 1, u64::MAX] {
        let mut growths = [growth.clone(), growth.clone(), growth.clone()];
        growths[0].size_bytes = number;
        growths[1].volume.journal_bytes = number;
        growths[2].moves_journal_until = Some(number);
        changes.extend(growths.map(Change::Growth));
        changes.push(Change::Protection { copies: Some(number as usize), policy: None });
    }
    let before = world.entry(DISK).clone();
    for change in changes {
        let result = world.order(OWNER, Command::Change(DISK, change.clone().into(), None))?;
        assert!(matches!(result, Err(Refusal::NotChanged(_))), "{change:?} gave {result:?}");
    }
    assert_eq!((&world.entry(DISK).spec, world.entry(DISK).epoch), (&before.spec, before.epoch));
    world.read_back(OWNER, DISK)
}

#[test]
fn an_unsound_entry_stops_its_disk_alone_and_a_recovery_mends_it_without_loss() -> Verdict {
    const MAX: u64 = u64::MAX;
    let edits: &[fn(&mut Entry)] = &[
        |it| it.spec.copies = 0,
        |it| it.spec.copies = 1,
        |it| it.spec.copies = usize::MAX,
        |it| it.spec.size_bytes = 0,
        |it| it.spec.size_bytes = MAX,
        |it| it.spec.volume.journal_bytes = 0,
        |it| it.spec.volume.journal_bytes = MAX,
        |it| it.spec.weight = 0,
        |it| it.spec.write_limit = Some(0),
        |it| it.spec.read_limit = Some(0),
        |it| it.spec.bandwidth_limit = Some(0),
        |it| it.epoch.0 = 0,
        |it| it.epoch.0 = MAX,
        |it| it.generation.0 = MAX,
        |it| it.era.0 = MAX,
        |it| it.log.changes = MAX,
        |it| it.log.opened.0 = MAX,
        |it| it.watermark.0 = MAX,
        |it| it.committed.0 = MAX,
        |it| it.journal_head = MAX,
        |it| it.voids.push(Seq(0)..Seq(0)),
        |it| it.old_journal = Some(0..0),
        |it| it.old_size_bytes = Some(MAX),
        |it| it.write_set.push(it.write_set[0]),
    ];
    for (number, edit) in edits.iter().enumerate() {
        let mut world = scene()?;
        world.edit_entry(DISK, edit);
        world.run_for(secs(1))?;
        world.inject_for(Fault::Down(OWNER), secs(15));
        world.run_for(secs(20))?;
        let report = world.report(OWNER)?.expect("it runs");
        let is_stopped =
            report.disks.iter().any(|it| (it.disk, it.state) == (DISK, DiskState::Stopped));
        assert!(is_stopped, "edit {number}");
        // This takes swaps, so the registry has not been halted.
        world.attach(Node(1), NEIGHBOUR)?;
        world.read_back(Node(1), NEIGHBOUR)?;

        assert_eq!(world.recover(false)?, [], "edit {number}");
        world.read_back(OWNER, DISK)?;
        world.write(OWNER, DISK, 0..8)?;
    }
    Ok(())
}

/// The largest number that `set` can give an entry without making it unsound.
fn bound(entry: &Entry, set: fn(&mut Entry, u64)) -> u64 {
    (0..64).rev().fold(0, |found, bit| {
        let mut entry = entry.clone();
        set(&mut entry, found | 1 << bit);
        if entry.check().is_ok() { found | 1 << bit } else { found }
    })
}

#[test]
fn nothing_that_adds_to_a_number_at_its_bound_stores_an_unsound_entry() -> Verdict {
    let setters: [fn(&mut Entry, u64); 5] = [
        |it, number| it.epoch.0 = number,
        |it, number| it.generation.0 = number,
        |it, number| it.log.changes = number,
        |it, number| (it.watermark.0, it.committed.0) = (number, number),
        |it, number| it.journal_head = number.saturating_mul(512),
    ];
    for (set, below) in setters.into_iter().flat_map(|set| [(set, 0), (set, 3)]) {
        let mut world = scene()?;
        world.require(OWNER, Command::Detach { disk: DISK, force: true })?;
        world.edit_entry(DISK, |entry| {
            entry.log.changes += 1;
            set(entry, bound(entry, set) - below);
        });
        let attach = Command::Attach { disk: DISK, force: true, accept_loss: true };
        let resize = world.grow_volume(DISK, 1 << 20);
        for (node, command) in [(OWNER, attach.clone()), (OWNER, resize), (Node(1), attach)] {
            let command = world.command(node, command);
            world.run_for(secs(10))?;
            command.into_iter().for_each(|it| world.abandon(it));
            assert_eq!(world.entry(DISK).check(), Ok(()));
        }
        world.inject_for(Fault::Down(OWNER), ms(1));
        world.run_for(secs(5))?;
        let options = tandem_protocol::recovery::Options { restored: true, ..Default::default() };
        world.run_recoveries(&[(&options, usize::MAX)])?;
        world.run_for(secs(10))?;
        world.read_back(OWNER, NEIGHBOUR)?;
    }
    Ok(())
}

#[test]
fn a_long_history_of_resizes_takeovers_and_recoveries_is_never_refused() -> Verdict {
    let mut world = scene()?;
    let options = tandem_protocol::recovery::Options { restored: true, ..Default::default() };
    for round in 0..60 {
        let (node, before) = (Node(round % 3), world.entry(DISK).clone());
        world.require(node, Command::Attach { disk: DISK, force: true, accept_loss: true })?;
        let resize = world.grow_volume(DISK, 1 << 20);
        world.require(node, resize)?;
        world.write(node, DISK, 0..8)?;
        world.run_recoveries(&[(&options, usize::MAX)])?;
        world.run_for(secs(5))?;
        world.read_back(node, DISK)?;
        let entry = world.entry(DISK);
        assert!(entry.era > before.era && entry.spec.size_bytes > before.spec.size_bytes);
        assert_eq!(entry.check(), Ok(()));
    }
    Ok(())
}
