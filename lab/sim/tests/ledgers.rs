//! A disk is not used before a recovery of the registry could find it.

use tandem_log::{DiskId, SECTOR_BYTES};
use tandem_protocol::recovery::JournalSuperblock;
use tandem_protocol::{Command, Era, Outcome, Policy, Refusal};
use tandem_sim::{Ask, Connection, DiskLayout, Fault, Layout, Node, Verdict, World, ms, secs};

const DISK: DiskId = DiskId(1);
const OWNER: Node = Node(0);

fn attach(disk: DiskId) -> Command {
    Command::Attach { disk, force: false, accept_loss: false }
}

fn write_through(hosts: u16, disks: u64) -> Verdict<World> {
    let mut layout = Layout::plain(hosts);
    layout.disks = (1..=disks).map(|number| DiskLayout::new(number, 64 << 10)).collect();
    layout.disks.iter_mut().for_each(|disk| disk.spec.policy = Policy::WriteThrough);
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    Ok(world)
}

#[test]
fn the_first_write_of_a_write_through_disk_outlives_its_host_and_the_registry() -> Verdict {
    let mut world = write_through(3, 1)?;
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    world.inject(Fault::Wiped(OWNER));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    assert_eq!(world.recover(false)?, []);
    world.read_back(OWNER, DISK)
}

#[test]
fn a_host_without_flash_takes_a_new_disk_only_if_a_partner_records_it() -> Verdict {
    let mut world = write_through(2, 1)?;
    world.inject(Fault::FlashDies(OWNER));
    world.inject(Fault::Isolated(OWNER));
    assert_eq!(world.order(OWNER, attach(DISK))?, Err(Refusal::NoLedger));
    assert_eq!(world.entry(DISK).attachment, None);
    world.lift(Fault::Isolated(OWNER));
    world.require(OWNER, attach(DISK))?;
    world.write(OWNER, DISK, 0..8)
}

/// Which of the partner's two daemons is asked depends on the seed.
#[test]
fn a_disk_that_only_a_displaced_daemon_has_recorded_comes_back_with_its_writes() -> Verdict {
    for seed in 1..=8 {
        let mut world = World::new(Layout::plain(2), seed);
        world.run_for(secs(1))?;
        world.inject(Fault::FlashDies(OWNER));
        world.inject(Fault::Twin(Node(1)));
        world.require(OWNER, attach(DISK))?;
        world.write(OWNER, DISK, 0..8)?;
        world.inject(Fault::Down(OWNER));
        world.inject(Fault::RegistryEmptied);
        world.heal();
        world.recover(true)?;
        world.attach(OWNER, DISK)?;
        world.read_back(OWNER, DISK)?;
    }
    Ok(())
}

#[test]
fn a_host_in_the_same_fault_domain_records_a_new_disk_if_no_other_can() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.hosts[1].domain = layout.hosts[0].domain;
    let mut world = World::new(layout, 1);
    world.inject(Fault::FlashDies(OWNER));
    world.require(OWNER, attach(DISK))?;
    world.write(OWNER, DISK, 0..8)
}

#[test]
fn a_host_whose_ledger_is_full_refuses_disks_and_a_recovery_finds_all_that_it_took() -> Verdict {
    // One partner would not record as many disks as fill the host's own ledger.
    let mut world = write_through(3, 200)?;
    let (disks, mut taken) = (world.disks(), Vec::new());
    for &disk in &disks[1..] {
        match world.order(OWNER, attach(disk))? {
            Err(Refusal::LedgerFull) => break,
            other => assert!(other.is_ok(), "{other:?}"),
        }
        taken.push(disk);
    }
    assert!(taken.len() < disks.len() - 1, "no disk was refused");
    world.attach(Node(2), DISK)?;
    assert_eq!(world.order(OWNER, Command::PrepareMigration(DISK))?, Err(Refusal::LedgerFull));
    world.require(OWNER, attach(taken[0]))?;

    (0..3).for_each(|node| world.inject_for(Fault::Down(Node(node)), ms(1)));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    world.recover(true)?;
    taken.into_iter().try_for_each(|disk| world.write(OWNER, disk, 0..8))
}

#[test]
fn mirrors_whose_ledgers_are_full_are_not_changed_round_and_round() -> Verdict {
    let mut layout = Layout::plain(5);
    layout.hosts.iter_mut().for_each(|host| host.tuning.hold = secs(3600));
    layout.hosts[0].geometry.least_ledger_bytes = 4 << 20;
    layout.hosts[0].geometry.segments = 1024;
    layout.disks = (1..=170).map(|number| DiskLayout::new(number, 64 << 10)).collect();
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    for disk in world.disks() {
        world.require(OWNER, attach(disk))?;
    }
    world.run_for(secs(10))?;
    let before = world.totals().registry_swaps;
    world.run_for(secs(30))?;
    let swaps = world.totals().registry_swaps - before;
    assert!(swaps < 30 * 50, "{swaps} swaps in 30 s");
    world.disks().into_iter().try_for_each(|disk| world.write(OWNER, disk, 0..8))
}

#[test]
fn a_host_whose_ledger_is_full_of_disks_that_it_mirrors_still_takes_disks_of_its_own() -> Verdict {
    const MIRROR: Node = Node(1);
    let mut layout = Layout::plain(2);
    layout.hosts[0].geometry.least_ledger_bytes = 4 << 20;
    layout.hosts[1].geometry.segments = 64;
    layout.disks = (1..=170).map(|number| DiskLayout::new(number, 64 << 10)).collect();
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    let disks = world.disks();
    disks.iter().try_for_each(|disk| world.require(OWNER, attach(*disk)))?;
    world.run_for(secs(10))?;
    for &disk in &disks[167..] {
        assert!(!world.entry(disk).concerns(MIRROR.id()), "its ledger has had room for all");
        world.require(MIRROR, Command::PrepareMigration(disk))?;
        world.require(MIRROR, Command::FinishMigration(disk))?;
        world.write(MIRROR, disk, 0..8)?;
    }
    Ok(())
}

#[test]
fn a_partner_that_has_dropped_a_disk_for_want_of_room_records_it_again() -> Verdict {
    const PARTNER: Node = Node(1);
    let mut world = write_through(2, 200)?;
    world.attach(OWNER, DISK)?;
    world.run_for(secs(1))?;
    for disk in world.disks().into_iter().skip(1) {
        world.require(OWNER, attach(disk))?;
        world.require(OWNER, Command::Detach { disk, force: true })?;
    }
    world.run_for(secs(310))?;
    // The partner forgets what only its memory had, and nobody is left to ask it.
    world.inject(Fault::Down(OWNER));
    world.inject_for(Fault::Down(PARTNER), ms(1));
    world.run_for(secs(5))?;
    let read = Command::ReadLedger { freeze: Era(0), doubts: Vec::new() };
    let Ok(Outcome::Ledger(ledger)) = world.order(PARTNER, read)? else { panic!("no ledger") };
    assert!(ledger.records.len() < world.disks().len(), "the ledger has dropped nothing");
    assert!(ledger.records.iter().any(|it| it.entry.spec.id == DISK));
    Ok(())
}

#[test]
fn a_partner_that_takes_disks_of_its_own_keeps_all_that_it_has_recorded_for_a_peer() -> Verdict {
    const PARTNER: Node = Node(1);
    let mut world = write_through(2, 400)?;
    let (mut disks, mut taken) = (world.disks().into_iter(), Vec::new());
    for host in [OWNER, PARTNER] {
        let before = taken.len();
        loop {
            let disk = disks.next().expect("one is refused");
            match world.order(host, attach(disk))? {
                Err(Refusal::LedgerFull) => break,
                other => assert!(other.is_ok(), "{other:?}"),
            }
            taken.push(disk);
        }
        assert!(taken.len() > before + 8, "{host:?} has no room for disks of its own");
    }
    // The partner forgets what only its memory had, and nobody is left to ask it.
    world.inject(Fault::Down(OWNER));
    world.inject_for(Fault::Down(PARTNER), ms(1));
    world.run_for(secs(1))?;
    let read = Command::ReadLedger { freeze: Era(0), doubts: Vec::new() };
    let Ok(Outcome::Ledger(ledger)) = world.order(PARTNER, read)? else { panic!("no ledger") };
    taken.retain(|disk| ledger.records.iter().all(|it| it.entry.spec.id != *disk));
    assert_eq!(taken, [], "these are missing");
    Ok(())
}

#[test]
fn a_guest_keeps_its_disk_although_a_claim_that_never_served_is_lost_with_the_registry() -> Verdict
{
    let mut layout = Layout::plain(3);
    layout.hosts.iter_mut().for_each(|host| host.tuning.standbys = 0);
    let mut world = World::new(layout, 1);
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    let before = world.entry(DISK).clone();
    let holders = Vec::from_iter(before.holders.iter().map(|it| Node::of(it.host)));
    let taker = (0..3).map(Node).find(|it| !holders.contains(it)).expect("one holds nothing");
    // The claim fences the volume, and then waits for the holders, which never hear of it.
    holders.iter().for_each(|holder| world.inject(Fault::Down(*holder)));
    world.command(taker, Command::Attach { disk: DISK, force: true, accept_loss: false });
    world.run_for(secs(10))?;
    assert_eq!(world.entry(DISK).taker, Some(taker.id()));
    world.inject(Fault::Wiped(taker));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    assert_eq!(world.recover(false)?, []);
    assert_eq!(world.entry(DISK).attachment, before.attachment);
    world.read_back(OWNER, DISK)
}

const TAKER: Node = Node(1);
const PEER: Node = Node(2);

/// The owner of a write-through disk is off, the registry's snapshot is taken, and the array will refuse the
/// next superblock. Also returns the connection of the owner's guest.
fn before_a_refused_opening() -> Verdict<(World, Connection)> {
    tandem_protocol::rules::allow_second_histories();
    let mut world = write_through(3, 1)?;
    world.attach(OWNER, DISK)?;
    world.write(OWNER, DISK, 0..8)?;
    let guest = world.connect(OWNER, DISK).expect("it is attached");
    world.inject(Fault::ShutDown(OWNER));
    world.run_for(secs(30))?;
    assert!(world.entry(DISK).is_at_rest());
    // From here on nobody watches the entry.
    world.inject_for(Fault::Down(PEER), ms(1));
    world.run_for(secs(5))?;
    world.snapshot_registry();
    for slot in JournalSuperblock::slots(&world.entry(DISK).spec) {
        world.spoil_sector(DISK, slot.start / SECTOR_BYTES, Fault::UnwritableSectors(DISK));
    }
    Ok((world, guest))
}

const FORCE: Command = Command::Attach { disk: DISK, force: true, accept_loss: false };

/// The checkers object if that write is taken from a guest whose successor has been served.
fn recover_and_write(world: &mut World, old_guest: Connection) -> Verdict {
    world.recover(true)?;
    world.run_for(secs(10))?;
    world.reconnect(old_guest).into_iter().for_each(|guest| _ = world.ask(guest, Ask::Write(0..8)));
    world.run_for(secs(10))
}

#[test]
fn a_peer_that_reads_a_restored_registry_does_not_vouch_for_an_opening() -> Verdict {
    let (mut world, old_guest) = before_a_refused_opening()?;
    world.inject(Fault::Cut(TAKER, PEER));
    world.inject(Fault::WatchStalls(PEER));
    world.command(TAKER, FORCE);
    world.run_for(secs(10))?;
    assert_eq!(world.entry(DISK).owner.map(|it| it.host), Some(TAKER.id()));
    world.inject(Fault::RegistryCut(TAKER));
    world.inject(Fault::RegistryRestored);
    world.lift(Fault::Cut(TAKER, PEER));
    world.run_for(secs(10))?;
    world.inject(Fault::Wiped(TAKER));
    world.heal();
    recover_and_write(&mut world, old_guest)
}

#[test]
fn new_flash_that_has_joined_a_restored_registry_is_no_witness_against_an_opening() -> Verdict {
    let (mut world, old_guest) = before_a_refused_opening()?;
    world.require(TAKER, FORCE)?;
    world.inject(Fault::Wiped(TAKER));
    world.inject(Fault::Wiped(PEER));
    world.inject(Fault::RegistryRestored);
    world.lift(Fault::Wiped(TAKER));
    world.lift(Fault::Wiped(PEER));
    world.run_for(secs(2))?;
    world.heal();
    recover_and_write(&mut world, old_guest)
}

#[test]
fn a_second_recovery_does_not_bring_back_a_guest_that_the_first_has_shut_out() -> Verdict {
    let (mut world, old_guest) = before_a_refused_opening()?;
    world.require(TAKER, FORCE)?;
    world.inject(Fault::Wiped(TAKER));
    world.inject(Fault::Wiped(PEER));
    world.inject(Fault::RegistryRestored);
    world.heal();
    world.recover(true)?;
    assert_eq!(world.entry(DISK).attachment, None);
    world.run_for(secs(2))?;
    // Nobody remembers any more that two hosts have had other flash.
    (0..3).for_each(|node| world.inject(Fault::Down(Node(node))));
    world.inject(Fault::RegistryEmptied);
    world.heal();
    recover_and_write(&mut world, old_guest)
}

#[test]
fn a_mirror_records_a_refused_opening_although_it_has_no_more_room_for_peers_disks() -> Verdict {
    let mut layout = Layout::plain(2);
    layout.disks = (1..=200).map(|number| DiskLayout::new(number, 64 << 10)).collect();
    layout.disks[1..].iter_mut().for_each(|disk| disk.spec.policy = Policy::WriteThrough);
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    world.attach(OWNER, DISK)?;
    for slot in JournalSuperblock::slots(&world.entry(DISK).spec) {
        world.spoil_sector(DISK, slot.start / SECTOR_BYTES, Fault::UnwritableSectors(DISK));
    }
    let mut others = world.disks().into_iter().skip(1);
    while world.order(OWNER, attach(others.next().expect("one is refused")))?.is_ok() {}
    world.inject_for(Fault::Down(OWNER), ms(1));
    world.run_for(secs(1))?;
    world.require(OWNER, attach(DISK))?;
    assert!(!world.entry(DISK).possible_forks.is_empty(), "the opening was refused");
    world.write(OWNER, DISK, 0..8)
}

const DENSE_HOSTS: u16 = 12;

fn dense_owner(disk: DiskId) -> Node {
    Node((disk.0 as usize - 1) % usize::from(DENSE_HOSTS))
}

/// Every host has `disks` disks, and a ledger with room for about 200 entries. The first `busy` of
/// each host write enough to change mirrors 20 times, and nothing is destaged.
fn dense_hosts_in_debt(disks: u16, busy: u16) -> Verdict<World> {
    let mut layout = Layout::plain(DENSE_HOSTS);
    for host in &mut layout.hosts {
        (host.tuning.hold, host.tuning.rotate_bytes) = (secs(3600), SECTOR_BYTES);
        host.geometry.segments = 400;
    }
    let numbers = 1..=u64::from(disks * DENSE_HOSTS);
    layout.disks = numbers.map(|number| DiskLayout::new(number, 64 << 10)).collect();
    let mut world = World::new(layout, 1);
    world.run_for(secs(1))?;
    for disk in world.disks() {
        world.require(dense_owner(disk), attach(disk))?;
    }
    for sector in 0..20 {
        for disk in world.disks().into_iter().take((busy * DENSE_HOSTS).into()) {
            world.write(dense_owner(disk), disk, sector..sector + 1)?;
        }
        world.run_for(ms(500))?;
    }
    Ok(world)
}

#[test]
fn dense_hosts_in_debt_leave_room_in_their_ledgers_to_repair_a_death() -> Verdict {
    const DEAD: Node = Node(1);
    let mut world = dense_hosts_in_debt(22, 22)?;
    for disk in world.disks() {
        assert_eq!(world.entry(disk).write_set.len(), 3);
    }
    let read = Command::ReadLedger { freeze: Era(0), doubts: Vec::new() };
    let Ok(Outcome::Ledger(ledger)) = world.order(OWNER, read)? else { panic!("no ledger") };
    assert!(ledger.records.len() < 160, "{} records", ledger.records.len());
    world.inject(Fault::Destroyed(DEAD));
    world.run_for(secs(15))?;
    for disk in world.disks().into_iter().filter(|it| dense_owner(*it) != DEAD) {
        let census = world.census(disk);
        assert!(census.values().all(|at| at.iter().filter(|it| **it != DEAD).count() >= 2));
        world.read_back(dense_owner(disk), disk)?;
    }
    Ok(())
}

#[test]
fn a_busy_disk_among_idle_ones_still_spreads_its_log() -> Verdict {
    let holders = dense_hosts_in_debt(10, 1)?.entry(DISK).holders.len();
    assert!(holders >= 9, "{holders} holders");
    Ok(())
}
