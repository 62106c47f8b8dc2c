//! Several LUNs on one host's two sessions, on real iSCSI targets.
#![allow(clippy::unwrap_used)]

mod common;

use std::collections::VecDeque;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use common::{Host, block_on, despite_silence, is_broken, token, write};
use tandem_array::{ArrayAdmin, ClientOptions, initiator_name};
use tandem_cluster::harness::{Cable, CableFault, FileMode, San, wait_until};
use tandem_protocol::{ArrayError, ArrayOp, JOURNAL_BYTES, SessionsOf, Token, Volume};

const DISK_BYTES: u64 = 32 << 20;
const LUN_BYTES: u64 = DISK_BYTES + JOURNAL_BYTES + 512;

/// Adds the target's own LUN, and then these others.
fn adopt(san: &San, neighbours: Vec<String>) -> Vec<Volume> {
    let admin = ArrayAdmin::new(ClientOptions::default());
    let add = |uri: String| {
        let identity = Some(block_on(admin.inspect(&uri.parse().unwrap())).unwrap().identity);
        let volume = Volume { uri, identity, journal_bytes: JOURNAL_BYTES };
        block_on(admin.adopt(&volume, DISK_BYTES, true)).unwrap().volume
    };
    [san.uri()].into_iter().chain(neighbours).map(add).collect()
}

fn luns(san: &mut San, count: u16) -> Vec<Volume> {
    let neighbours = san.restart_with_neighbours(count - 1).unwrap();
    adopt(san, neighbours)
}

fn through(luns: &[Volume], san: &San, portals: &[SocketAddr]) -> Vec<Volume> {
    let others: String = portals[1..].iter().map(|it| format!("&portal={it}")).collect();
    let moved = |it: &Volume| it.uri.replace(&san.portal().to_string(), &portals[0].to_string());
    luns.iter().map(|it| Volume { uri: moved(it) + &others, ..it.clone() }).collect()
}

/// A host that has fenced these LUNs in this epoch.
fn owner(name: &str, luns: &[Volume], epoch: u64) -> Host {
    let options = ClientOptions { host: Some(name.parse().unwrap()), ..ClientOptions::default() };
    let mut host = Host::on(luns[0].clone(), options);
    luns.iter().for_each(|lun| host.at(lun).fence(token(epoch, 0)));
    host
}

fn sessions_of(name: &str) -> SessionsOf {
    SessionsOf::Host { host: name.parse().unwrap(), initiator: initiator_name().into() }
}

/// Gives each LUN data of its own, durably, and reads that back.
fn check_that_they_work(host: &mut Host, luns: &[Volume], token: Token) {
    let first = fastrand::u8(3..50);
    for (lun, fill) in luns.iter().zip(first..) {
        host.at(lun).run(token, write(1 << 20, fill, 4096)).unwrap();
        host.run(token, ArrayOp::Flush).unwrap();
    }
    for (lun, fill) in luns.iter().zip(first..) {
        assert!(host.at(lun).read(token, 1 << 20, 4096) == [fill; 4096][..]);
    }
}

/// Keeps at that for long enough that a fence beside it has reached the point where it waits.
fn check_that_they_keep_working(host: &mut Host, luns: &[Volume], token: Token) {
    for _ in 0..15 {
        check_that_they_work(host, luns, token);
        thread::sleep(Duration::from_millis(200));
    }
}

#[test]
fn two_hundred_luns_have_two_sessions_and_none_once_they_are_released() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    let (luns, cable) = (luns(&mut san, 200), Cable::new(san.portal()).unwrap());
    let luns = through(&luns, &san, &[cable.address()]);
    let mut host = owner("h1", &luns, 1);
    check_that_they_work(&mut host, &luns, token(1, 0));
    assert_eq!(cable.connections(), 2);

    let fence = |lun| host.at(lun).submit(token(1, 1), ArrayOp::Fence);
    let fences: Vec<_> = luns.iter().map(fence).collect();
    fences.into_iter().for_each(|op| drop(host.wait(op).unwrap()));
    check_that_they_work(&mut host, &luns, token(1, 1));
    assert_eq!(cable.connections(), 2);

    for lun in &luns {
        (0..2).for_each(|connection| host.at(lun).release(token(1, connection)));
    }
    wait_until("the sessions' end", || cable.connections() == 0).unwrap();
}

/// Relays connections to `portal`. `meddle` may change or empty each of an initiator's PDUs, and is also
/// given the connection on which that would go.
fn relay(
    portal: SocketAddr,
    meddle: impl Fn(&mut Vec<u8>, &Arc<Mutex<TcpStream>>) + Send + Sync + 'static,
) -> SocketAddr {
    let (listener, meddle) = (TcpListener::bind("127.0.0.1:0").unwrap(), Arc::new(meddle));
    let address = listener.local_addr().unwrap();
    let pass = move |mut initiator: TcpStream, target: &Arc<Mutex<TcpStream>>| -> io::Result<()> {
        loop {
            let mut pdu = vec![0; 48];
            initiator.read_exact(&mut pdu)?;
            let data_bytes = u32::from_be_bytes([0, pdu[5], pdu[6], pdu[7]]) as usize;
            pdu.resize(48 + data_bytes.next_multiple_of(4), 0);
            initiator.read_exact(&mut pdu[48..])?;
            // LIO would take up the offer of header digests, which this cannot follow.
            if let Some(at) = pdu.windows(11).position(|it| it == b"CRC32C,None") {
                pdu[at..at + 11].copy_from_slice(b"None,CRC32C");
            }
            meddle(&mut pdu, target);
            target.lock().unwrap().write_all(&pdu)?;
        }
    };
    thread::spawn(move || {
        for initiator in listener.incoming().map(Result::unwrap) {
            let (target, pass) = (TcpStream::connect(portal).unwrap(), pass.clone());
            initiator.set_nodelay(true).and(target.set_nodelay(true)).unwrap();
            let (mut from, mut to) = (target.try_clone().unwrap(), initiator.try_clone().unwrap());
            thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            let target = Arc::new(Mutex::new(target));
            thread::spawn(move || {
                (pass(initiator, &target), target.lock().unwrap().shutdown(Shutdown::Both))
            });
        }
    });
    address
}

/// A target asks whether a write's *session* holds the reservation, and asks when the data has come. Here
/// only the data is held up, so the session works, and could take the reservation again.
fn a_write_whose_data_is_late_does_not_land_when_its_lun_comes_back(mut san: San) {
    const DATA_OUT: u8 = 5;
    const BYTES: usize = 256 << 10;
    let (direct, held) = (luns(&mut san, 2), Arc::new(Mutex::new(Vec::new())));
    let holder = held.clone();
    let relay = relay(san.portal(), move |pdu, target| {
        if pdu[0] & 0x3f == DATA_OUT && pdu[48] == 1 {
            holder.lock().unwrap().push((std::mem::take(pdu), target.clone()));
        }
    });
    let luns = through(&direct, &san, &[relay]);
    for (epoch, by_way_of_another_host) in [(1, true), (4, false)] {
        let mut host = owner("h1", &luns, epoch);
        host.at(&luns[0]).submit(token(epoch, 0), write(0, 1, BYTES));
        wait_until("held data", || !held.lock().unwrap().is_empty()).unwrap();
        if by_way_of_another_host {
            owner("h2", &direct[..1], epoch + 1);
        }
        // Without the rule, the last of these would be on the write's own session.
        let last = token(epoch + 2, if by_way_of_another_host { 0 } else { 1 });
        (0..=last.connection).for_each(|connection| host.fence(Token { connection, ..last }));
        host.run(last, write(0, 2, BYTES)).unwrap();

        // The target may ask for the data in several parts.
        for _ in 0..10 {
            for (pdu, target) in std::mem::take(&mut *held.lock().unwrap()) {
                drop(target.lock().unwrap().write_all(&pdu));
            }
            thread::sleep(Duration::from_millis(100));
        }
        let is_intact = std::fs::read(san.lun_path()).unwrap().starts_with(&[2; BYTES]);
        assert!(is_intact, "by way of another host: {by_way_of_another_host}");
    }
}

#[test]
fn a_write_whose_data_is_late_does_not_land_when_its_lun_comes_back_on_tgt() {
    a_write_whose_data_is_late_does_not_land_when_its_lun_comes_back(San::tgt(LUN_BYTES).unwrap());
}

#[test]
fn a_write_whose_data_is_late_does_not_land_when_its_lun_comes_back_on_lio() {
    a_write_whose_data_is_late_does_not_land_when_its_lun_comes_back(San::lio(LUN_BYTES).unwrap());
}

/// The stalled LUN has more commands than the window holds. Its owner then gives up three times, and
/// another host takes it over. Neither host's other LUN needs a new token.
fn a_stalled_lun_holds_up_no_other(mut san: San, stall: FileMode) {
    let neighbours = san.restart_with_neighbours(2).unwrap();
    let drive = san.restart_on_faulty_drive().unwrap();
    let luns = adopt(&san, neighbours);
    let (mut host, mut taker) = (owner("h1", &luns[..2], 1), owner("h2", &luns[2..], 1));
    drive.set(stall);
    for n in 0..100 {
        host.at(&luns[0]).submit(token(1, 0), write(n * 4096, 1, 4096));
        host.submit(token(1, 0), ArrayOp::Read { offset: (n + 1000) * 4096, len: 4096 });
    }
    wait_until("a command in the drive", || drive.hung_operations() > 0).unwrap();
    for connection in 1..=3 {
        check_that_they_work(&mut host, &luns[1..2], token(1, 0));
        host.at(&luns[0]).release(token(1, connection - 1));
        host.submit(token(1, connection), ArrayOp::Fence);
        check_that_they_keep_working(&mut host, &luns[1..2], token(1, 0));
    }
    let fence = taker.at(&luns[0]).submit(token(2, 0), ArrayOp::Fence);
    host.at(&luns[0]).release(token(1, 3));
    let ending = host.begin_ending(SessionsOf::ThisRun);
    check_that_they_keep_working(&mut taker, &luns[2..], token(1, 0));
    check_that_they_keep_working(&mut host, &luns[1..2], token(1, 0));
    assert_eq!(taker.completed(), 0);

    drive.set(FileMode::Working);
    taker.wait(fence).unwrap();
    host.wait(ending).unwrap();
    check_that_they_work(&mut taker, &luns[..1], token(2, 0));
    check_that_they_work(&mut host, &luns[1..2], token(1, 0));
}

#[test]
fn a_stalled_lun_holds_up_no_other_on_tgt() {
    a_stalled_lun_holds_up_no_other(San::tgt(LUN_BYTES).unwrap(), FileMode::Hung);
}

#[test]
fn a_lun_whose_writes_stall_holds_up_no_other_on_tgt() {
    a_stalled_lun_holds_up_no_other(San::tgt(LUN_BYTES).unwrap(), FileMode::WritesHung);
}

#[test]
fn a_stalled_lun_holds_up_no_other_on_lio() {
    a_stalled_lun_holds_up_no_other(San::lio(LUN_BYTES).unwrap(), FileMode::Hung);
}

#[test]
fn a_lun_whose_writes_stall_holds_up_no_other_on_lio() {
    a_stalled_lun_holds_up_no_other(San::lio(LUN_BYTES).unwrap(), FileMode::WritesHung);
}

/// LIO answers nothing on a session whose PREEMPT AND ABORT waits, and a taker cannot see the stalled write.
#[test]
fn taking_over_a_lun_with_a_stalled_write_holds_up_no_other_on_lio() {
    let mut san = San::lio(LUN_BYTES).unwrap();
    let neighbours = san.restart_with_neighbours(2).unwrap();
    let drive = san.restart_on_faulty_drive().unwrap();
    let luns = adopt(&san, neighbours);
    let (mut old, mut taker) = (owner("h1", &luns[..1], 1), owner("h2", &luns[1..], 1));
    // Each of the taker's sessions now has a LUN.
    taker.fence(token(1, 1));
    drive.set(FileMode::WritesHung);
    old.submit(token(1, 0), write(0, 1, 4096));
    wait_until("a write in the drive", || drive.hung_operations() > 0).unwrap();
    let fence = taker.at(&luns[0]).submit(token(2, 0), ArrayOp::Fence);
    check_that_they_keep_working(&mut taker, &luns[1..2], token(1, 0));
    check_that_they_work(&mut taker, &luns[2..], token(1, 1));
    assert_eq!(taker.completed(), 0);
    drive.set(FileMode::Working);
    taker.wait(fence).unwrap();
}

#[test]
fn a_lun_that_moves_to_and_fro_does_not_disturb_its_neighbours() {
    for start in [San::tgt, San::lio] {
        let mut san = start(LUN_BYTES).unwrap();
        let luns = luns(&mut san, 3);
        let mut hosts = [owner("h1", &luns[1..2], 1), owner("h2", &luns[2..], 1)];
        // On tgt, each move leaves the idle sessions one more unit attention.
        for epoch in 1..80 {
            let host = hosts[epoch as usize % 2].at(&luns[0]);
            host.fence(token(epoch, 0));
            check_that_they_work(host, &luns[..1], token(epoch, 0));
            host.release(token(epoch, 0));
            host.must_end_sessions(SessionsOf::ThisRun);
        }
        hosts[1].fence(token(79, 1));
        check_that_they_work(&mut hosts[0], &luns[1..2], token(1, 0));
        check_that_they_work(&mut hosts[1], &luns[2..], token(1, 0));
    }
}

#[test]
fn the_reset_of_a_lun_that_arrives_breaks_no_large_write_of_its_neighbour() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    let luns = luns(&mut san, 2);
    let (mut host, mut other) = (owner("h1", &luns[..1], 1), owner("h2", &luns[1..], 1));
    let large_write = |host: &mut Host| host.at(&luns[0]).submit(token(1, 0), write(0, 1, 1 << 20));
    let mut writes: VecDeque<_> = (0..32).map(|_| large_write(&mut host)).collect();
    for epoch in (2..22).step_by(2) {
        let fence = host.at(&luns[1]).submit(token(epoch, 0), ArrayOp::Fence);
        while !host.has_completed(fence) {
            host.wait(writes.pop_front().unwrap()).unwrap();
            writes.push_back(large_write(&mut host));
        }
        host.wait(fence).unwrap();
        host.at(&luns[1]).release(token(epoch, 0));
        other.fence(token(epoch + 1, 0));
    }
}

#[test]
fn a_restarted_host_gives_a_lun_up_without_ending_its_new_sessions() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    let luns = luns(&mut san, 3);
    let mut earlier_run = owner("h1", &luns, 1);
    earlier_run.fence(token(1, 1));
    let mut host = owner("h1", &luns, 2);
    host.fence(token(2, 1));
    host.at(&luns[0]).release(token(2, 0));
    host.end_sessions(sessions_of("h1")).unwrap();
    check_that_they_work(&mut host, &luns[1..2], token(2, 0));
    check_that_they_work(&mut host, &luns[2..], token(2, 1));
}

#[test]
fn a_live_host_whose_sessions_are_ended_fences_its_other_luns_again_and_only_once() {
    for start in [San::tgt, San::lio] {
        let mut san = start(LUN_BYTES).unwrap();
        let (luns, dead) = (luns(&mut san, 4), Cable::new(san.portal()).unwrap());
        dead.fail(CableFault::Closed).unwrap();
        let luns = through(&luns, &san, &[san.portal(), dead.address()]);
        let (mut host, mut taker) = (owner("h1", &luns, 1), owner("h2", &luns[..1], 2));
        assert!(taker.end_sessions(sessions_of("h1")).is_err());
        for lun in &luns[1..] {
            assert!(is_broken(&host.at(lun).run(token(1, 0), ArrayOp::Flush)));
            host.fence(token(1, 1));
        }
        assert_eq!(host.at(&luns[0]).run(token(1, 1), ArrayOp::Fence), Err(ArrayError::Fenced));
        assert!(taker.end_sessions(sessions_of("h1")).is_err());
        check_that_they_work(&mut host, &luns[1..], token(1, 1));

        // The first ending does not count for a later takeover.
        host.at(&luns[0]).fence(token(3, 0));
        taker.fence(token(4, 0));
        assert!(taker.end_sessions(sessions_of("h1")).is_err());
        assert!(is_broken(&host.at(&luns[1]).run(token(1, 1), ArrayOp::Flush)));
    }
}

#[test]
fn all_luns_change_path_together_and_each_portal_has_one_session() {
    let mut san = San::lio(LUN_BYTES).unwrap();
    let luns = luns(&mut san, 8);
    let cables = [san.portal(), san.second_portal()].map(|it| Cable::new(it).unwrap());
    let [a, b] = cables.each_ref().map(Cable::address);
    let luns = [through(&luns[..4], &san, &[a, b]), through(&luns[4..], &san, &[b, a])].concat();
    let mut host = owner("h1", &luns, 1);
    wait_until("two sessions", || cables.iter().all(|it| it.connections() == 1)).unwrap();
    for (connection, fault) in (1..).zip([CableFault::Silent, CableFault::Closed, CableFault::Cut])
    {
        let before = cables[1].sent_bytes();
        host.run(token(1, connection - 1), write(0, 2, 1 << 20)).unwrap();
        let active = usize::from(cables[1].sent_bytes() > before + (1 << 20));
        cables[active].fail(fault).unwrap();
        assert!(is_broken(&host.run(token(1, connection - 1), write(1 << 20, 1, 4096))));
        let fence = |lun| host.at(lun).submit(token(1, connection), ArrayOp::Fence);
        let fences: Vec<_> = luns.iter().map(fence).collect();
        fences.into_iter().for_each(|op| drop(host.wait(op).unwrap()));
        cables[active].mend();
        check_that_they_work(&mut host, &luns, token(1, connection));
    }
}

#[test]
fn luns_with_no_portal_in_common_neither_share_sessions_nor_end_each_others() {
    let [mut san, other] = [(); 2].map(|()| San::tgt(LUN_BYTES).unwrap());
    let mut luns = luns(&mut san, 3);
    let cables = [(); 3].map(|()| Cable::new(san.portal()).unwrap());
    for (n, cable) in cables.iter().enumerate() {
        luns[n] = through(&luns, &san, &[cable.address()]).swap_remove(n);
    }
    // Another array with the same target name, and the same LUN number.
    luns.extend(adopt(&other, Vec::new()));
    let mut host = owner("h1", &luns, 1);
    check_that_they_work(&mut host, &luns, token(1, 0));

    owner("h2", &luns[2..3], 2).end_sessions(sessions_of("h1")).unwrap();
    assert!(is_broken(&host.at(&luns[2]).run(token(1, 0), ArrayOp::Probe)), "it was only fenced");
}

#[test]
fn a_taker_ends_the_sessions_of_a_lun_whose_neighbour_has_its_portals_in_another_order() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    let mut luns = luns(&mut san, 3);
    let cables = [(); 2].map(|()| Cable::new(san.portal()).unwrap());
    let [first, second] = cables.each_ref().map(Cable::address);
    luns[1] = through(&luns, &san, &[first, second]).swap_remove(1);
    luns[2] = through(&luns[2..], &san, &[second, first]).swap_remove(0);
    let mut host = owner("h1", &luns, 1);

    owner("h2", &luns[2..], 2).end_sessions(sessions_of("h1")).unwrap();
    assert!(is_broken(&host.at(&luns[2]).run(token(1, 0), ArrayOp::Probe)), "it was only fenced");
}

/// The first portal behaves as LIO's does while it ends a session that has a stalled command.
#[test]
fn an_ending_that_silences_one_portal_leaves_the_other_alone_until_that_answers_again() {
    static IS_STALLED: AtomicBool = AtomicBool::new(true);
    static ENDINGS: [AtomicBool; 2] = [const { AtomicBool::new(false) }; 2];
    let san = San::tgt(LUN_BYTES).unwrap();
    let portals = [0, 1].map(|n| {
        relay(san.portal(), move |pdu, _| {
            // A login under the first ISID of the host below.
            let is_ending = pdu[0] & 0x3f == 3 && pdu[9..14] == [0x06, 0x92, 0x83, 0, 0];
            ENDINGS[n].fetch_or(is_ending, SeqCst);
            if n == 0 && ENDINGS[0].load(SeqCst) && IS_STALLED.load(SeqCst) {
                pdu.clear();
            }
        })
    });
    let lun = through(&adopt(&san, Vec::new()), &san, &portals).remove(0);
    let mut taker = Host::on(lun, ClientOptions::default());
    for _ in 0..2 {
        taker.end_sessions(sessions_of("123456789")).unwrap_err();
        assert!(!ENDINGS[1].load(SeqCst));
    }
    IS_STALLED.store(false, SeqCst);
    wait_until("the ending", || taker.end_sessions(sessions_of("123456789")).is_ok()).unwrap();
    assert!(ENDINGS[1].load(SeqCst));
}

/// Several takers of one host's disks do this, and `disk remove` may do it beside them.
#[test]
fn hosts_and_commands_that_end_the_same_sessions_at_once_all_succeed() {
    for (san, rounds) in [(San::tgt(LUN_BYTES).unwrap(), 100), (San::lio(LUN_BYTES).unwrap(), 3)] {
        let volume = &Volume { uri: san.uri(), identity: None, journal_bytes: JOURNAL_BYTES };
        thread::scope(|scope| {
            for _ in 0..3 {
                scope.spawn(|| {
                    let mut host = Host::on(volume.clone(), ClientOptions::default());
                    (0..rounds).for_each(|_| host.must_end_sessions(sessions_of("old")));
                });
            }
            let (admin, old) = (ArrayAdmin::new(ClientOptions::default()), "old".parse().unwrap());
            for _ in 0..rounds {
                let end = || block_on(admin.end_sessions(volume, old, initiator_name(), None));
                despite_silence(end).unwrap();
            }
        });
    }
}

/// The relay does what the target does in that race: it closes a login's connection before the last answer.
#[test]
fn an_ending_outlasts_rivals_that_cut_its_login_but_does_not_count_a_login_that_was_cut() {
    const LOGIN: u8 = 3;
    let san = San::tgt(LUN_BYTES).unwrap();
    for (cuts, succeeds) in [(3, true), (1000, false)] {
        let left = Mutex::new(0..cuts);
        let relay = relay(san.portal(), move |pdu, target| {
            let is_first_name = pdu[0] & 0x3f == LOGIN && pdu[12..14] == [0, 0];
            if is_first_name && left.lock().unwrap().next().is_some() {
                target.lock().unwrap().shutdown(Shutdown::Both).unwrap();
            }
        });
        let mut host = Host::new(&san.uri_at(relay), ClientOptions::default());
        assert_eq!(host.end_sessions(sessions_of("old")).is_ok(), succeeds);
    }
}

/// A refusal of `.second` shows that no such session exists only if the password was not its cause.
#[test]
fn a_password_that_goes_out_of_date_during_an_ending_does_not_pass_for_a_refused_name() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let is_out_of_date = Arc::new(Mutex::new(None));
    let state = is_out_of_date.clone();
    let relay = relay(san.portal(), move |pdu, _| {
        let find = |text: &[u8]| pdu.windows(text.len()).position(|it| it == text);
        let (second, user) = (find(b".second\0"), find(b"CHAP_N="));
        if let Some(is_out_of_date) = &mut *state.lock().unwrap() {
            *is_out_of_date |= second.is_some();
            user.filter(|_| *is_out_of_date).into_iter().for_each(|at| pdu[at + 7] = b'x');
        }
    });
    let luns = through(&adopt(&san, Vec::new()), &san, &[relay]);
    let mut old = owner("old", &luns, 1);
    old.fence(token(1, 1));
    let mut taker = Host::on(luns[0].clone(), ClientOptions::default());
    *is_out_of_date.lock().unwrap() = Some(false);
    assert!(taker.end_sessions(sessions_of("old")).is_err());
    *is_out_of_date.lock().unwrap() = None;
    taker.end_sessions(sessions_of("old")).unwrap();
    assert!(is_broken(&old.run(token(1, 1), ArrayOp::Probe)));
}

/// Takers race for one LUN while its last owner's writes are in flight, all through sessions that have
/// held it before. Each host has a neighbour, which may have to fence again, and must keep its data.
#[test]
fn no_write_in_flight_outlives_a_race_of_takers_on_shared_sessions() {
    for (start, rounds) in [(San::tgt as fn(_) -> _, 40), (San::lio, 12)] {
        let mut san: San = start(LUN_BYTES).unwrap();
        let luns = luns(&mut san, 4);
        let mut hosts = [1, 2, 3].map(|n| owner(&format!("h{n}"), &luns[n..=n], 1));
        hosts.iter_mut().for_each(|host| drop(host.run(token(1, 0), write(0, 7, 4096)).unwrap()));
        for round in 1..=rounds {
            let mut order = [0, 1, 2];
            fastrand::shuffle(&mut order);
            let tokens = [0, 1, 2].map(|rank| token(3 * round + rank, 0));
            for (n, token) in order.into_iter().zip(tokens) {
                hosts[n].at(&luns[0]).submit(token, ArrayOp::Fence);
            }
            // A loser's reset may break the winner's token, as it may on a session of its own.
            let (winner, mut own, fill) = (order[2], tokens[2], round as u8 + 1);
            hosts[winner].fence(own);
            let mut insist = |request: ArrayOp| loop {
                match hosts[winner].run(own, request.clone()) {
                    Ok(data) => break data,
                    Err(_) => own.connection += 1,
                }
                hosts[winner].fence(own);
            };
            insist(write(0, fill, 16 * 4096));
            thread::sleep(Duration::from_millis(100));
            let read = insist(ArrayOp::Read { offset: 0, len: 16 * 4096 });
            assert!(read.iter().all(|byte| *byte == fill), "in round {round}");
            (0..256).for_each(|n| _ = hosts[winner].submit(own, write(n % 16 * 4096, 1, 4096)));
        }
        for (host, lun) in hosts.iter_mut().zip(&luns[1..]) {
            host.at(lun).fence(token(1, 1));
            assert!(host.read(token(1, 1), 0, 4096) == [7; 4096][..]);
        }
    }
}

#[test]
fn a_disk_whose_lun_has_gone_does_not_disturb_the_lun_that_has_its_number_now() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let (new, second) = (adopt(&san, Vec::new()), Cable::new(san.portal()).unwrap());
    let mut old = through(&new, &san, &[second.address(), san.portal()]).remove(0);
    old.identity = Some(tandem_protocol::VolumeId("naa.6000".into()));
    let new = through(&new, &san, &[san.portal(), second.address()]);
    let mut host = owner("h1", &new, 1);
    let fence = host.at(&old).run(token(1, 0), ArrayOp::Fence);
    assert!(matches!(fence, Err(ArrayError::WrongVolume { .. })), "{fence:?}");
    check_that_they_work(&mut host, &new, token(1, 0));
}

#[test]
fn a_targets_pings_are_answered_while_the_data_of_writes_is_queued() {
    const NOP_OUT_THAT_ANSWERS: u8 = 0x40;
    let (san, answers) = (San::tgt(LUN_BYTES).unwrap(), Arc::new(Mutex::new(0)));
    san.ping_every_second().unwrap();
    let seen = answers.clone();
    // It is slower than the host, so the host always has data to send.
    let slow = relay(san.portal(), move |pdu, _| {
        *seen.lock().unwrap() += usize::from(pdu[0] == NOP_OUT_THAT_ANSWERS);
        thread::sleep(Duration::from_micros(pdu.len() as u64 / 40));
    });
    let mut host = owner("h1", &through(&adopt(&san, Vec::new()), &san, &[slow]), 1);
    let large_write = |host: &mut Host| host.submit(token(1, 0), write(0, 1, 1 << 20));
    let mut writes: VecDeque<_> = (0..32).map(|_| large_write(&mut host)).collect();
    while *answers.lock().unwrap() < 6 {
        host.wait(writes.pop_front().unwrap()).unwrap();
        writes.push_back(large_write(&mut host));
    }
}
