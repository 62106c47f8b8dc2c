//! Ending a host's sessions on real iSCSI targets.
#![allow(clippy::unwrap_used)]

mod common;

use std::fs::File;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use common::{Host, block_on, token, write};
use tandem_array::{ArrayAdmin, ClientOptions, initiator_name};
use tandem_cluster::harness::{Cable, CableFault, Door, Reaction, San, Valve, wait_until};
use tandem_log::{DiskId, Epoch};
use tandem_protocol::{ArrayOp, DiskSpec, Entry, JOURNAL_BYTES, SessionsOf, Token, Volume};

const DISK_BYTES: u64 = 32 << 20;
const LUN_BYTES: u64 = DISK_BYTES + JOURNAL_BYTES + 512;

fn admin() -> ArrayAdmin {
    ArrayAdmin::new(ClientOptions::default())
}

fn adopt(san: &San) -> Volume {
    let volume = Volume { uri: san.uri(), identity: None, journal_bytes: JOURNAL_BYTES };
    block_on(admin().adopt(&volume, DISK_BYTES, true)).unwrap().volume
}

fn through(volume: &Volume, san: &San, portal: std::net::SocketAddr) -> Volume {
    let uri = volume.uri.replace(&san.portal().to_string(), &portal.to_string());
    Volume { uri, ..volume.clone() }
}

fn host(name: &str, volume: &Volume) -> Host {
    let options = ClientOptions { host: Some(name.parse().unwrap()), ..ClientOptions::default() };
    Host::on(volume.clone(), options)
}

fn sessions_of(name: &str) -> SessionsOf {
    SessionsOf::Host { host: name.parse().unwrap(), initiator: initiator_name().into() }
}

fn first_byte(san: &San) -> u8 {
    let mut byte = [0];
    File::open(san.lun_path()).unwrap().read_exact_at(&mut byte, 0).unwrap();
    byte[0]
}

/// Has `old` send writes that stay at the valve. Its later connections pass. The first few writes may
/// only use up the unit attentions of a takeover.
fn hold_writes(old: &mut Host, connection: u64, valve: &Valve) {
    old.run(token(1, connection), ArrayOp::Probe).unwrap();
    // This lets the look at the reservation pass, with which an idle session begins.
    valve.allow(1);
    for _ in 0..24 {
        old.submit(token(1, connection), write(0, 1, 512));
    }
    wait_until("a command at the valve", || valve.is_holding()).unwrap();
    valve.spare_new_connections();
}

/// Takes the reservation away, and lets through all that was held.
fn deliver_without_a_reservation(volume: &Volume, valve: &Valve) {
    block_on(admin().give_back(volume, Epoch(9), async { true })).unwrap();
    valve.allow(usize::MAX);
    wait_until("the old session's end", || valve.is_drained()).unwrap();
    // This waits for whatever the target still runs.
    block_on(admin().give_back(volume, Epoch(10), async { true })).unwrap();
}

/// After each of its own reconnections, a host on LIO is in its other session.
fn a_taker_ends_a_session_with_a_held_write(san: &San, reconnections: u64) {
    let (volume, valve) = (adopt(san), Valve::new(san.portal()).unwrap());
    let mut old = host("old", &through(&volume, san, valve.address()));
    (0..=reconnections).for_each(|connection| old.fence(token(1, connection)));
    hold_writes(&mut old, reconnections, &valve);

    let mut new = host("new", &volume);
    new.fence(token(2, 0));
    drop(old);
    new.must_end_sessions(sessions_of("old"));
    new.run(token(2, 0), ArrayOp::Write { offset: 0, data: vec![2; 512].into(), durable: true })
        .unwrap();
    deliver_without_a_reservation(&volume, &valve);
    assert_eq!(first_byte(san), 2);
}

#[test]
fn a_held_write_of_an_ended_session_does_not_land_on_tgt() {
    a_taker_ends_a_session_with_a_held_write(&San::tgt(LUN_BYTES).unwrap(), 0);
}

#[test]
fn a_held_write_of_an_ended_session_does_not_land_on_lio() {
    a_taker_ends_a_session_with_a_held_write(&San::lio(LUN_BYTES).unwrap(), 0);
}

#[test]
fn a_held_write_of_a_hosts_second_session_does_not_land_on_lio() {
    a_taker_ends_a_session_with_a_held_write(&San::lio(LUN_BYTES).unwrap(), 1);
}

#[test]
fn sessions_are_ended_on_tgt_without_chap() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    san.restart_with_password("").unwrap();
    a_taker_ends_a_session_with_a_held_write(&san, 0);
}

#[test]
fn sessions_are_ended_on_lio_without_chap() {
    let mut san = San::lio(LUN_BYTES).unwrap();
    san.restart_with_password("").unwrap();
    a_taker_ends_a_session_with_a_held_write(&san, 1);
}

#[test]
fn a_target_that_does_not_admit_the_second_name_needs_no_login_under_it() {
    let san = San::tgt(LUN_BYTES).unwrap();
    san.admit_only(initiator_name()).unwrap();
    a_taker_ends_a_session_with_a_held_write(&san, 1);
}

#[test]
fn a_target_that_refuses_the_usual_name_has_ended_nothing() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let volume = adopt(&san);
    san.admit_only(initiator_name()).unwrap();
    let ended = block_on(admin().end_sessions(&volume, "old".parse().unwrap(), "iqn.other", None));
    assert!(ended.unwrap_err().to_string().contains("admits iqn.other"));
}

#[test]
fn a_host_ends_its_own_session_if_a_write_was_left_unanswered() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let (volume, valve) = (adopt(&san), Valve::new(san.portal()).unwrap());
    let mut old = host("old", &through(&volume, &san, valve.address()));
    old.fence(token(1, 0));
    hold_writes(&mut old, 0, &valve);
    old.release(token(1, 0));
    old.end_sessions(SessionsOf::ThisRun).unwrap();
    deliver_without_a_reservation(&volume, &valve);
    assert_eq!(first_byte(&san), 0);
}

#[test]
fn a_late_login_at_a_second_portal_does_not_end_the_session_at_the_first() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    san.restart_with_password("").unwrap();
    let valves = [(); 2].map(|()| Valve::new(san.portal()).unwrap());
    let mut paths = through(&adopt(&san), &san, valves[0].address());
    paths.uri += &format!("&portal={}", valves[1].address());
    let mut owner = host("owner", &paths);
    valves.iter().for_each(|valve| valve.allow(0));
    owner.submit(token(1, 0), ArrayOp::Fence);
    wait_until("both logins", || valves.iter().all(Valve::is_holding)).unwrap();
    valves[0].allow(usize::MAX);
    owner.fence(token(1, 0));

    valves[1].allow(usize::MAX);
    wait_until("the late login's end", || valves[1].is_drained()).unwrap();
    owner.run(token(1, 0), write(0, 1, 512)).unwrap();
}

#[test]
fn sessions_are_ended_through_two_slow_portals_of_one_target_port() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    san.restart_with_password("").unwrap();
    let cables = [(); 2].map(|()| Cable::new(san.portal()).unwrap());
    let mut paths = through(&adopt(&san), &san, cables[0].address());
    paths.uri += &format!("&portal={}", cables[1].address());
    for millis in [130, 170] {
        cables.iter().for_each(|cable| cable.delay_by(Duration::from_millis(millis)));
        host("new", &paths).end_sessions(sessions_of("old")).unwrap();
    }
}

#[test]
fn a_host_whose_writes_were_all_answered_needs_no_login_to_leave() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let (volume, cable) = (adopt(&san), Cable::new(san.portal()).unwrap());
    let mut old = host("old", &through(&volume, &san, cable.address()));
    old.fence(token(1, 0));
    old.run(token(1, 0), write(0, 1, 512)).unwrap();
    cable.fail(CableFault::Closed).unwrap();
    old.release(token(1, 0));
    old.end_sessions(SessionsOf::ThisRun).unwrap();
    assert!(old.end_sessions(sessions_of("old")).is_err(), "an earlier run needs one");
}

#[test]
fn every_portal_is_tried_although_one_is_silent_and_the_reservation_stays() {
    let san = San::lio_with_three_groups(LUN_BYTES).unwrap();
    let (volume, silent) = (adopt(&san), Valve::new(san.portal()).unwrap());
    let mut old = host("old", &through(&volume, &san, san.second_portal()));
    old.fence(token(1, 0));
    silent.allow(0);
    let mut paths = through(&volume, &san, silent.address());
    paths.uri += &format!("&portal={}&portal={}", san.standby_portal(), san.second_portal());

    // An emulated target can be so slow that another portal passes for silent too.
    let has_ended = || {
        let why = host("new", &paths).end_sessions(sessions_of("old")).unwrap_err().to_string();
        assert!(why.contains(&format!("through {}", silent.address())), "{why}");
        old.run(token(1, 0), ArrayOp::Probe).is_err()
    };
    wait_until("the old session's end", has_ended).unwrap();
    // It registers no key, so only a reservation can stop its write.
    let spec = DiskSpec::new(DiskId(1), "vm".into(), DISK_BYTES, volume.clone());
    let entry = Entry::above_fence(spec, Epoch(0));
    let written = block_on(admin().write_first_superblock(&entry, async { true }));
    assert!(written.is_err(), "the LUN is still reserved");
    old.fence(token(1, 1));
    old.run(token(1, 1), write(0, 1, 512)).unwrap();
}

/// So ending sessions cannot stand in for PREEMPT AND ABORT, or for a reset.
#[test]
fn ending_a_session_on_tgt_does_not_wait_for_a_write_that_is_running() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    san.restart_holding_writes().unwrap();
    let volume = adopt(&san);
    let mut old = host("old", &volume);
    old.fence(token(1, 0));
    old.submit(token(1, 0), write(0, 1, 4096));
    wait_until("a write in the drive", || san.has_held_a_write()).unwrap();
    host("new", &volume).end_sessions(sessions_of("old")).unwrap();
    assert_eq!(first_byte(&san), 0);
    san.release_writes().unwrap();
    wait_until("the write", || first_byte(&san) == 1).unwrap();
}

fn predecessor(initiator: &str) -> SessionsOf {
    SessionsOf::Predecessor { host: "old".parse().unwrap(), initiator: initiator.into() }
}

/// A host that has fenced through the first of two doors to one target port.
fn taker_behind_doors(san: &San, volume: &Volume) -> (Host, [Door; 2]) {
    let doors = [(); 2].map(|()| Door::new(san.portal()).unwrap());
    let mut paths = through(volume, san, doors[0].address());
    paths.uri += &format!("&portal={}", doors[1].address());
    paths.identity = Some(block_on(admin().inspect(&san.uri().parse().unwrap())).unwrap().identity);
    let mut new = host("new", &paths);
    doors[1].shut();
    new.fence(token(2, 0));
    doors[1].open();
    (new, doors)
}

fn one_portal_is_enough_to_end_a_predecessors_session(san: &San, shut: usize) {
    let (volume, valve) = (adopt(san), Valve::new(san.portal()).unwrap());
    let mut old = host("old", &through(&volume, san, valve.address()));
    old.fence(token(1, 0));
    hold_writes(&mut old, 0, &valve);
    let (mut new, doors) = taker_behind_doors(san, &volume);
    drop(old);

    doors.iter().for_each(Door::shut);
    let why = new.end_sessions(predecessor(initiator_name())).unwrap_err().to_string();
    assert!(doors.iter().all(|it| why.contains(&it.address().to_string())), "{why}");
    doors[1 - shut].open();
    // An emulated LIO can be so slow that it passes for silent. A repeat makes only the logins that failed.
    (0..3).for_each(|_| new.must_end_sessions(predecessor(initiator_name())));
    new.run(token(2, 0), ArrayOp::Write { offset: 0, data: vec![2; 512].into(), durable: true })
        .unwrap();
    deliver_without_a_reservation(&volume, &valve);
    assert_eq!(first_byte(san), 2);
}

#[test]
fn a_predecessors_session_is_ended_at_the_takers_own_portal_on_tgt() {
    one_portal_is_enough_to_end_a_predecessors_session(&San::tgt(LUN_BYTES).unwrap(), 1);
}

#[test]
fn a_predecessors_session_is_ended_at_the_takers_own_portal_on_lio() {
    one_portal_is_enough_to_end_a_predecessors_session(&San::lio(LUN_BYTES).unwrap(), 1);
}

#[test]
fn a_predecessors_session_is_ended_elsewhere_if_the_takers_portal_takes_no_login_on_tgt() {
    one_portal_is_enough_to_end_a_predecessors_session(&San::tgt(LUN_BYTES).unwrap(), 0);
}

#[test]
fn a_predecessors_session_is_ended_elsewhere_if_the_takers_portal_takes_no_login_on_lio() {
    one_portal_is_enough_to_end_a_predecessors_session(&San::lio(LUN_BYTES).unwrap(), 0);
}

#[test]
fn a_predecessor_whose_name_the_target_refuses_holds_up_no_write() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let (mut new, _doors) = taker_behind_doors(&san, &adopt(&san));
    san.admit_only(initiator_name()).unwrap();
    new.end_sessions(predecessor("iqn.other")).unwrap();
    let all = SessionsOf::Host { host: "old".parse().unwrap(), initiator: "iqn.other".into() };
    assert!(new.end_sessions(all).is_err(), "that host must stay listed");
}

#[test]
fn a_name_that_tgt_hangs_up_on_counts_as_refused_and_one_that_it_ignores_does_not() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let (mut new, doors) = taker_behind_doors(&san, &adopt(&san));
    for (reaction, may_write) in [(Reaction::Ignore, false), (Reaction::HangUp, true)] {
        doors.iter().for_each(|door| door.react_to(b"InitiatorName=iqn.other", reaction));
        assert_eq!(new.end_sessions(predecessor("iqn.other")).is_ok(), may_write);
    }
}

#[test]
fn a_name_that_gets_no_login_on_lio_holds_up_writes_until_it_gets_one() {
    let san = San::lio(LUN_BYTES).unwrap();
    let (mut new, doors) = taker_behind_doors(&san, &adopt(&san));
    for reaction in [Reaction::HangUp, Reaction::Ignore] {
        doors.iter().for_each(|door| door.react_to(b"InitiatorName=iqn.other", reaction));
        new.end_sessions(predecessor("iqn.other")).unwrap_err();
    }
    doors.iter().for_each(Door::open);
    new.must_end_sessions(predecessor("iqn.other"));
}

/// A host that has fenced through the first of two portals, of which the second is behind a cable that is closed.
fn taker_beside_a_cable(san: &San) -> (Host, Cable) {
    let (mut volume, cable) = (adopt(san), Cable::new(san.second_portal()).unwrap());
    volume.uri += &format!("&portal={}", cable.address());
    cable.fail(CableFault::Closed).unwrap();
    let mut new = host("new", &volume);
    new.fence(token(2, 0));
    (new, cable)
}

#[test]
fn a_portal_that_was_never_seen_holds_up_no_write_if_lio_has_one_group() {
    let san = San::lio(LUN_BYTES).unwrap();
    let (mut new, cable) = taker_beside_a_cable(&san);
    cable.fail(CableFault::Silent).unwrap();
    new.end_sessions(sessions_of("old")).unwrap_err();
    new.must_end_sessions(predecessor("iqn.other"));
}

#[test]
fn a_portal_group_of_lio_holds_up_writes_however_its_path_has_failed() {
    let san = San::lio_with_three_groups(LUN_BYTES).unwrap();
    let (mut new, cable) = taker_beside_a_cable(&san);
    for fault in [CableFault::Closed, CableFault::Silent, CableFault::Cut] {
        cable.fail(fault).unwrap();
        let why = new.end_sessions(predecessor(initiator_name())).unwrap_err().to_string();
        assert!(why.contains(&format!("through {}", cable.address())), "{why}");
    }
    cable.mend();
    new.must_end_sessions(predecessor(initiator_name()));
}

#[test]
fn an_ending_for_a_luns_earlier_disk_does_not_count_for_its_next_in_the_same_epoch() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let (mut new, doors) = taker_behind_doors(&san, &adopt(&san));
    new.must_end_sessions(predecessor(initiator_name()));
    new.release(token(2, 0));
    new.disk = DiskId(2);
    new.fence(token(2, 1));
    doors.iter().for_each(Door::shut);
    new.end_sessions(predecessor(initiator_name())).unwrap_err();
}

#[test]
fn a_predecessor_whose_sessions_have_ended_since_the_fence_needs_no_login() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let (mut new, doors) = taker_behind_doors(&san, &adopt(&san));
    new.must_end_sessions(sessions_of("old"));
    let before = doors.each_ref().map(Door::admitted);
    new.end_sessions(predecessor(initiator_name())).unwrap();
    assert_eq!(doors.each_ref().map(Door::admitted), before);

    // That host may have had the disk in between.
    new.release(token(2, 0));
    new.fence(token(4, 0));
    doors.iter().for_each(Door::shut);
    new.end_sessions(predecessor(initiator_name())).unwrap_err();
}

/// Checks that the owner's present session has been spared, and that nothing held lands on what it writes.
fn goes_on_unharmed(owner: &mut Host, token: Token, san: &San, valve: &Valve) {
    owner
        .run(token, ArrayOp::Write { offset: 0, data: vec![2; 512].into(), durable: true })
        .unwrap();
    wait_until("an idle LUN", || san.map_anew().is_ok()).unwrap();
    valve.allow(usize::MAX);
    wait_until("the old session's end", || valve.is_drained()).unwrap();
    // tgt keeps a LUN for as long as it runs a command.
    wait_until("an idle LUN", || san.map_anew().is_ok()).unwrap();
    assert_eq!(first_byte(san), 2);
}

#[test]
fn a_host_ends_the_session_that_it_has_left_with_a_write_unanswered() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let (volume, valve) = (adopt(&san), Valve::new(san.portal()).unwrap());
    let door = Door::new(valve.address()).unwrap();
    let mut owner = host("old", &through(&volume, &san, door.address()));
    owner.fence(token(1, 0));
    let before = door.admitted();
    owner.end_sessions(SessionsOf::EarlierTokens).unwrap();
    assert_eq!(door.admitted(), before, "nothing is unanswered yet");

    hold_writes(&mut owner, 0, &valve);
    owner.release(token(1, 0));
    owner.fence(token(1, 1));
    owner.must_end_sessions(SessionsOf::EarlierTokens);
    goes_on_unharmed(&mut owner, token(1, 1), &san, &valve);
}

#[test]
fn a_host_that_has_restarted_ends_the_session_that_its_own_login_has_not_replaced() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let (volume, valve) = (adopt(&san), Valve::new(san.portal()).unwrap());
    let volume = through(&volume, &san, valve.address());
    let mut earlier = host("old", &volume);
    (0..2).for_each(|connection| earlier.fence(token(1, connection)));
    hold_writes(&mut earlier, 1, &valve);
    drop(earlier);

    let mut owner = host("old", &volume);
    owner.fence(token(2, 0));
    owner.must_end_sessions(predecessor(initiator_name()));
    goes_on_unharmed(&mut owner, token(2, 0), &san, &valve);
}

/// A host that has gone on in its other session, and has left writes at the valve in one that a second LUN uses.
fn leave_shared_session(san: &mut San) -> (Host, Volume, Valve) {
    let uri = san.restart_with_neighbours(1).unwrap().remove(0);
    let neighbour = Volume { uri, identity: None, journal_bytes: JOURNAL_BYTES };
    let neighbour = block_on(admin().adopt(&neighbour, DISK_BYTES, true)).unwrap().volume;
    let (volume, valve) = (adopt(san), Valve::new(san.portal()).unwrap());
    let [volume, neighbour] = [volume, neighbour].map(|it| {
        let mut paths = through(&it, san, valve.address());
        paths.uri += &format!("&portal={}", san.portal());
        paths
    });
    let mut owner = host("old", &neighbour);
    owner.fence(token(1, 0));
    owner.at(&volume).fence(token(1, 0));
    hold_writes(&mut owner, 0, &valve);
    owner.release(token(1, 0));
    owner.fence(token(1, 1));
    (owner, neighbour, valve)
}

#[test]
fn a_host_ends_a_session_that_holds_its_write_although_another_lun_uses_it() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    let (mut owner, neighbour, valve) = leave_shared_session(&mut san);
    owner.must_end_sessions(SessionsOf::EarlierTokens);
    owner.run(token(1, 1), write(0, 2, 512)).unwrap();
    wait_until("an idle LUN", || san.map_anew().is_ok()).unwrap();
    valve.allow(usize::MAX);
    // An answer would come through the old session, behind the writes.
    let probe = owner.at(&neighbour).run(token(1, 0), ArrayOp::Probe);
    wait_until("an idle LUN", || san.map_anew().is_ok()).unwrap();
    assert_eq!(first_byte(&san), 2);
    assert!(common::is_broken(&probe), "{probe:?}");
}

#[test]
fn a_host_spares_a_shared_session_that_has_delivered_its_writes() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    let (mut owner, neighbour, valve) = leave_shared_session(&mut san);
    let ending = owner.begin_ending(SessionsOf::EarlierTokens);
    valve.allow(usize::MAX);
    owner.wait(ending).unwrap();
    owner.at(&neighbour).run(token(1, 0), write(0, 3, 512)).unwrap();
    assert_eq!(first_byte(&san), 0);
}
