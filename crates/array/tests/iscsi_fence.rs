//! The fence on real iSCSI targets, when drives stall, logins are cut short and hosts are stale.
#![allow(clippy::unwrap_used)]

mod common;

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;
use std::thread::sleep;
use std::time::Duration;

use common::{Host, block_on, is_broken, token, write};
use tandem_array::{ArrayAdmin, ClientOptions};
use tandem_cluster::harness::{FileMode, San, Valve, wait_until};
use tandem_log::Epoch;
use tandem_protocol::{ArrayError, ArrayOp, JOURNAL_BYTES, Volume};

const DISK_BYTES: u64 = 32 << 20;
const LUN_BYTES: u64 = DISK_BYTES + JOURNAL_BYTES + 512;
/// Long enough for a login that does not wait to have done its harm. A slower one only makes a test weaker.
const STALL: Duration = Duration::from_secs(6);

fn admin() -> ArrayAdmin {
    ArrayAdmin::new(ClientOptions::default())
}

fn unadopted(san: &San) -> Volume {
    Volume { uri: san.uri(), identity: None, journal_bytes: JOURNAL_BYTES }
}

fn adopt(san: &San) -> Volume {
    block_on(admin().adopt(&unadopted(san), DISK_BYTES, true)).unwrap().volume
}

fn hosts<const N: usize>(volume: &Volume) -> [Host; N] {
    [(); N].map(|()| Host::on(volume.clone(), ClientOptions::default()))
}

/// One host's write is held up in the drive, while two more take the LUN in turn.
fn take_over_twice_during_a_stall(mut san: San, stall: FileMode) {
    let drive = san.restart_on_faulty_drive().unwrap();
    let [mut old, mut impatient, mut new] = hosts(&adopt(&san));
    old.fence(token(1, 0));
    drive.set(stall);
    old.submit(token(1, 0), write(0, 1, 4096));
    wait_until("a write in the drive", || drive.hung_operations() > 0).unwrap();
    impatient.submit(token(2, 0), ArrayOp::Fence);
    sleep(STALL);
    drop(impatient);
    let fence = new.submit(token(3, 0), ArrayOp::Fence);
    sleep(STALL);
    assert_eq!(new.completed(), 0);

    drive.set(FileMode::Working);
    wait_until("the fence", || new.completed() > 0).unwrap();
    new.wait(fence).unwrap();
    new.run(token(3, 0), write(0, 3, 4096)).unwrap();
    assert!(new.read(token(3, 0), 0, 4096) == [3; 4096][..]);
}

#[test]
fn lio_survives_two_takeovers_while_its_drive_is_stalled() {
    take_over_twice_during_a_stall(San::lio(LUN_BYTES).unwrap(), FileMode::Hung);
}

#[test]
fn lio_survives_two_takeovers_while_only_its_writes_are_stalled() {
    take_over_twice_during_a_stall(San::lio(LUN_BYTES).unwrap(), FileMode::WritesHung);
}

/// The hosts have one initiator name, so the taker registers through both of its sessions.
#[test]
fn a_takeover_that_a_stall_cut_short_on_lio_ends_after_the_stall() {
    let mut san = San::lio(LUN_BYTES).unwrap();
    let drive = san.restart_on_faulty_drive().unwrap();
    let [mut old, mut new] = hosts(&adopt(&san));
    old.fence(token(1, 0));
    drive.set(FileMode::WritesHung);
    old.submit(token(1, 0), write(0, 1, 4096));
    wait_until("a write in the drive", || drive.hung_operations() > 0).unwrap();
    let cut_short = new.submit(token(2, 0), ArrayOp::Fence);
    wait_until("the PREEMPT", || old.run(token(1, 0), ArrayOp::Probe).is_err()).unwrap();
    let mut fence = new.submit(token(2, 1), ArrayOp::Fence);
    assert!(new.wait(cut_short).is_err());

    drive.set(FileMode::Working);
    let mut own = token(2, 1);
    while let Err(why) = new.wait(fence) {
        assert!(own.connection < 180, "{why}");
        sleep(std::time::Duration::from_secs(1));
        own.connection += 1;
        fence = new.submit(own, ArrayOp::Fence);
    }
    new.run(own, write(0, 2, 4096)).unwrap();
    assert_eq!(old.run(token(1, 1), ArrayOp::Fence), Err(ArrayError::Fenced));
    assert!(new.read(own, 0, 4096) == [2; 4096][..]);
}

#[test]
fn without_abort_a_fence_waits_for_a_write_that_is_held_up_in_the_target() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    san.restart_holding_writes().unwrap();
    let [mut old, mut impatient, mut new] = hosts(&adopt(&san));
    old.fence(token(1, 0));
    old.submit(token(1, 0), write(0, 1, 4096));
    wait_until("a write in the drive", || san.has_held_a_write()).unwrap();
    drop(old);
    impatient.submit(token(2, 0), ArrayOp::Fence);
    sleep(STALL);
    assert_eq!(impatient.completed(), 0);
    drop(impatient);
    let fence = new.submit(token(3, 0), ArrayOp::Fence);
    sleep(STALL);
    assert_eq!(new.completed(), 0);

    san.release_writes().unwrap();
    new.wait(fence).unwrap();
    new.run(token(3, 0), write(0, 3, 4096)).unwrap();
    assert!(new.read(token(3, 0), 0, 4096) == [3; 4096][..]);
}

/// tgt does not hold WRITE SAME against a reservation.
#[test]
fn zeros_that_reach_tgt_after_a_takeover_do_not_land() {
    const PIECE: u64 = 1 << 20;
    for (unmap, beside) in [(false, false), (true, false), (false, true)] {
        let san = San::tgt(LUN_BYTES).unwrap();
        let (volume, valve) = (adopt(&san), Valve::new(san.portal()).unwrap());
        let uri = volume.uri.replace(&san.portal().to_string(), &valve.address().to_string());
        let ([mut old], [mut new]) = (hosts(&Volume { uri, ..volume.clone() }), hosts(&volume));
        let offsets = || (0..8).map(|piece| piece * PIECE);
        old.fence(token(1, 0));
        // After this, an unmap starts with no read, and the reservation is fresh in mind.
        let zeros = |offset| ArrayOp::Zero { offset, len: PIECE, unmap, durable: false };
        for request in [write(0, 1, 4096), zeros(0), ArrayOp::Probe] {
            old.run(token(1, 0), request).unwrap();
        }
        valve.allow(0);
        let reads = offsets().filter(|_| beside).map(|offset| ArrayOp::Read { offset, len: 512 });
        let requests = reads.chain(offsets().map(zeros));
        let late: Vec<_> = requests.map(|request| old.submit(token(1, 0), request)).collect();
        wait_until("a command at the valve", || valve.is_holding()).unwrap();

        new.fence(token(2, 0));
        offsets().for_each(|at| drop(new.run(token(2, 0), write(at, 2, 4096)).unwrap()));
        valve.allow(usize::MAX);
        late.into_iter().for_each(|op| assert!(old.wait(op).is_err()));
        drop(old);
        wait_until("the old session's end", || valve.is_drained()).unwrap();
        // This waits for whatever the target still runs.
        new.fence(token(2, 1));
        for offset in offsets() {
            assert!(new.read(token(2, 1), offset, 4096) == [2; 4096][..], "at {offset}");
        }
    }
}

/// An owner without mirrors probes its LUN for its guest's reads, which may never pause.
#[test]
fn zeros_get_their_turn_on_tgt_amid_probes() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let ([mut host], own) = (hosts(&adopt(&san)), token(1, 0));
    host.fence(own);
    host.run(own, write(0, 1, 512)).unwrap();
    let (lun, mut byte) = (File::open(san.lun_path()).unwrap(), [1]);
    let mut probes = VecDeque::from([(); 256].map(|()| host.submit(own, ArrayOp::Probe)));
    host.submit(own, ArrayOp::Zero { offset: 0, len: 512, unmap: false, durable: false });
    for _ in 0..2000 {
        probes.push_back(host.submit(own, ArrayOp::Probe));
        host.wait(probes.pop_front().unwrap()).unwrap();
    }
    lun.read_exact_at(&mut byte, 0).unwrap();
    assert_eq!(byte, [0], "the probes keep the zeros out");
}

fn mark(san: &San) -> [u8; 512] {
    let mut sector = [0; 512];
    File::open(san.lun_path()).unwrap().read_exact_at(&mut sector, LUN_BYTES - 512).unwrap();
    sector
}

fn overwrite_mark(san: &San, sector: [u8; 512]) {
    let lun = File::options().write(true).open(san.lun_path()).unwrap();
    lun.write_all_at(&sector, LUN_BYTES - 512).unwrap();
}

/// `disk add` refuses a LUN that has an owner's key.
fn has_no_owners_key(san: &San) -> bool {
    block_on(admin().adopt(&unadopted(san), DISK_BYTES, true)).is_ok()
}

#[test]
fn a_copy_of_the_fence_admits_nobody_to_a_lun_that_has_forgotten_its_keys() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    let [mut stale, mut new] = hosts(&adopt(&san));
    stale.fence(token(1, 0));
    let forged = mark(&san);
    new.fence(token(2, 0));
    overwrite_mark(&san, forged);
    san.restart().unwrap();

    assert_eq!(stale.run(token(1, 1), ArrayOp::Fence), Err(ArrayError::FirstFence));
    assert!(stale.run(token(1, 1), write(0, 1, 512)).is_err());
    assert!(has_no_owners_key(&san) && mark(&san) == forged);
}

#[test]
fn the_registrys_word_does_not_outlive_a_restart_of_the_target() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    let [mut stale, mut new] = hosts(&adopt(&san));
    stale.fence(token(1, 0));
    let forged = mark(&san);
    san.restart().unwrap();
    assert_eq!(stale.run(token(1, 1), ArrayOp::Fence), Err(ArrayError::FirstFence));
    new.fence(token(2, 0));
    overwrite_mark(&san, forged);
    san.restart().unwrap();

    assert!(is_broken(&stale.run(token(1, 1), ArrayOp::Probe)));
    assert!(has_no_owners_key(&san) && mark(&san) == forged);
}

fn a_stale_owner_returns_to_a_lun_that_was_given_back(san: &San) {
    let volume = adopt(san);
    let [mut stale] = hosts(&volume);
    stale.fence(token(4, 0));
    block_on(admin().give_back(&volume, Epoch(6), async { true })).unwrap();
    assert_eq!(stale.run(token(4, 1), ArrayOp::Fence), Err(ArrayError::Fenced));
    assert!(has_no_owners_key(san));
    overwrite_mark(san, [7; 512]);
    assert_asks_the_registry(stale.run(token(4, 2), ArrayOp::Fence));
    assert!(has_no_owners_key(san));

    // The LUN's next disk is smaller, and its epochs are those of another cluster.
    let next = block_on(admin().adopt(&unadopted(san), DISK_BYTES / 2, true)).unwrap().volume;
    let [mut owner] = hosts(&next);
    for (epoch, connection) in [(1, 3), (4, 4)] {
        owner.fence(token(epoch, 0));
        assert_asks_the_registry(stale.run(token(4, connection), ArrayOp::Fence));
        owner.run(token(epoch, 0), write(0, 2, 512)).unwrap();
    }
}

#[test]
fn a_stale_owner_does_not_reserve_a_lun_that_was_given_back_on_tgt() {
    a_stale_owner_returns_to_a_lun_that_was_given_back(&San::tgt(LUN_BYTES).unwrap());
}

#[test]
fn a_stale_owner_does_not_reserve_a_lun_that_was_given_back_on_lio() {
    a_stale_owner_returns_to_a_lun_that_was_given_back(&San::lio(LUN_BYTES).unwrap());
}

#[test]
fn a_host_that_pauses_on_the_registrys_word_writes_nothing_to_a_lun_that_was_given_back() {
    let mut san = San::tgt(LUN_BYTES).unwrap();
    let volume = adopt(&san);
    let [mut stale] = hosts(&volume);
    stale.fence(token(1, 0));
    let forged = mark(&san);
    san.restart().unwrap();
    assert_eq!(stale.run(token(1, 1), ArrayOp::Fence), Err(ArrayError::FirstFence));
    block_on(admin().give_back(&volume, Epoch(3), async { true })).unwrap();
    overwrite_mark(&san, forged);

    assert_eq!(stale.run(token(1, 1), ArrayOp::Probe), Err(ArrayError::FirstFence));
    assert!(mark(&san) == forged);
}

/// LIO has lost the reservation without a restart, which its client reports too.
fn assert_asks_the_registry(fenced: common::Outcome) {
    assert!(matches!(fenced, Err(ArrayError::FirstFence | ArrayError::LostFence)), "{fenced:?}");
}
