//! Real iSCSI targets, through the client.
#![allow(clippy::unwrap_used)]

mod common;

use std::fs::OpenOptions;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicI32};
use std::sync::{Arc, Mutex};
use std::thread;

use common::{Array, Host, Relayed, block_on, is_broken, token, write};
use tandem_array::{AdminError, Adopted, ArrayAdmin, ClientOptions};
use tandem_cluster::harness::{Cable, CableFault, San, Valve, wait_until};
use tandem_log::Epoch;
use tandem_protocol::{ArrayError, ArrayOp, Era, JOURNAL_BYTES, Token, Volume};

const DISK_BYTES: u64 = 32 << 20;
const LUN_BYTES: u64 = DISK_BYTES + JOURNAL_BYTES;

fn admin() -> ArrayAdmin {
    ArrayAdmin::new(ClientOptions::default())
}

fn adopt(uri: &str, allow_no_abort: bool) -> Result<Adopted, AdminError> {
    block_on(admin().adopt(
        &Volume { uri: uri.into(), identity: None, journal_bytes: JOURNAL_BYTES },
        DISK_BYTES,
        allow_no_abort,
    ))
}

fn refusal(result: Result<Adopted, AdminError>) -> String {
    match result {
        Err(AdminError::Refused(reason)) => reason,
        other => panic!("not refused: {other:?}"),
    }
}

/// A LUN as `disk add` leaves it.
struct Added {
    san: San,
    volume: Volume,
}

impl Added {
    fn tgt() -> Self {
        let san = San::tgt(LUN_BYTES).unwrap();
        Self { volume: adopt(&san.uri(), true).unwrap().volume, san }
    }

    fn lio() -> Self {
        let san = San::lio(LUN_BYTES).unwrap();
        let Adopted { volume, warnings, .. } = adopt(&san.uri(), false).unwrap();
        assert_eq!(warnings, [""; 0]);
        Self { volume, san }
    }
}

impl Relayed for Added {
    fn socket(&self) -> SocketAddr {
        self.san.portal()
    }

    fn raw_file(&self) -> PathBuf {
        self.san.lun_path()
    }

    fn host_via(&self, address: SocketAddr) -> Host {
        let uri = self.volume.uri.replace(&self.socket().to_string(), &address.to_string());
        Host::new(&uri, ClientOptions::default())
    }
}

mod lio {
    super::contract_tests!(super::Added::lio());
    super::contract_tests!(super::Added::lio() => nothing_in_flight_lands_after_a_fence);
}

mod tgt {
    super::contract_tests!(super::Added::tgt());
    super::contract_tests!(super::Added::tgt() => what_was_never_written_is_a_hole);
    super::contract_tests!(super::Added::tgt() => nothing_in_flight_lands_after_a_fence);
}

#[test]
fn a_target_without_abort_is_refused_unless_the_risk_is_accepted() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let lun = OpenOptions::new().write(true).open(san.lun_path()).unwrap();
    lun.write_all_at(b"boot sector", 0).unwrap();
    let before = std::fs::read(san.lun_path()).unwrap();

    assert!(refusal(adopt(&san.uri(), false)).contains("no PREEMPT AND ABORT"));
    assert!(adopt(&san.uri(), true).unwrap().warnings.concat().contains("may still land"));
    assert!(std::fs::read(san.lun_path()).unwrap() == before);
}

#[test]
fn a_wrong_password_is_refused_and_not_repeated() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let reason = refusal(adopt(&san.uri().replace(San::PASSWORD, "a-wrong-password"), true));
    assert!(reason.contains("CHAP") && !reason.contains("a-wrong-password"), "{reason}");
}

#[test]
fn a_lun_can_be_added_again_only_once_it_is_given_back() {
    let lun = Added::tgt();
    let mut host = lun.host();
    host.fence(token(6, 2));
    assert!(refusal(adopt(&lun.san.uri(), true)).contains("another Tandem disk"));
    host.run(token(6, 2), write(0, 1, 512)).unwrap();

    for _ in 0..2 {
        block_on(admin().give_back(&lun.volume, Epoch(7), async { true })).unwrap();
    }
    assert!(host.run(token(6, 2), write(0, 2, 512)).is_err());
    assert_eq!(adopt(&lun.san.uri(), true).unwrap().fence_epoch, Epoch(7));
}

#[test]
fn a_target_that_forgets_its_reservations_does_not_lower_the_fence() {
    let mut lun = Added::tgt();
    let (mut old, mut new) = (lun.host(), lun.host());
    old.fence(token(1, 0));
    new.fence(token(2, 0));
    lun.san.restart().unwrap();

    assert!(is_broken(&old.run(token(1, 0), write(0, 1, 512))));
    assert_eq!(old.run(token(1, 1), ArrayOp::Fence), Err(ArrayError::Fenced));
    assert!(is_broken(&new.run(token(2, 0), ArrayOp::Flush)));
    new.fence(token(2, 1));
    assert!(new.read(token(2, 1), 0, 512) == [0; 512][..]);
}

#[test]
fn a_taker_that_pauses_at_any_command_never_displaces_a_higher_one() {
    // Without the copy of the fence, the reservations alone must keep the order.
    let san = San::tgt(LUN_BYTES).unwrap();
    let mut volume = adopt(&san.uri(), true).unwrap().volume;
    volume.uri.truncate(volume.uri.find("&mark=").unwrap());
    let lun = Added { san, volume };
    let (mut owner, mut high) = (lun.host(), lun.host());
    // The valve shuts after the read that uses up its allowance, and no command is shorter.
    for (round, allowance) in (1..).step_by(48).take(40).enumerate() {
        let [first, second, third] = [1, 2, 3].map(|n| token(3 * round as u64 + n, 0));
        owner.fence(first);
        let valve = Valve::new(lun.socket()).unwrap();
        valve.allow(allowance);
        let mut slow = lun.host_via(valve.address());
        let fence = slow.submit(second, ArrayOp::Fence);
        wait_until("a pause", || valve.is_shut() || slow.completed() > 0).unwrap();
        high.fence(third);
        valve.allow(usize::MAX);
        drop(slow.wait(fence));

        assert_eq!(slow.run(second, write(0, 1, 512)), Err(ArrayError::Fenced));
        assert_eq!(owner.run(first, write(0, 1, 512)), Err(ArrayError::Fenced));
        high.run(third, write(0, 2, 512)).unwrap();
    }
}

/// A host whose session is still logged in, and the file that is now at its LUN's number.
fn swap_under_live_session() -> (San, Host, tempfile::NamedTempFile) {
    let Added { san, volume } = Added::tgt();
    let identity = block_on(admin().inspect(&volume.uri.parse().unwrap())).unwrap().identity;
    let volume = Volume { identity: Some(identity), ..volume };
    let mut host = Host::on(volume, ClientOptions::default());
    host.fence(token(1, 0));
    let other = tempfile::NamedTempFile::new().unwrap();
    other.as_file().set_len(LUN_BYTES).unwrap();
    san.remap(other.path()).unwrap();
    (san, host, other)
}

#[test]
fn a_durable_write_to_a_lun_that_was_just_swapped_in_does_not_succeed() {
    let (_san, mut host, _other) = swap_under_live_session();
    let write = ArrayOp::Write { offset: 0, data: vec![1; 512].into(), durable: true };
    assert!(host.run(token(1, 0), write).is_err());
}

#[test]
fn a_lun_that_was_just_swapped_in_under_an_idle_session_is_not_written() {
    let (_san, mut host, other) = swap_under_live_session();
    let writes: Vec<_> =
        (0..16).map(|n| host.submit(token(1, 0), write(512 * n, 1, 512))).collect();
    let outcomes: Vec<_> = writes.into_iter().map(|op| host.wait(op)).collect();
    let fence = host.run(token(1, 1), ArrayOp::Fence);
    assert!(matches!(fence, Err(ArrayError::WrongVolume { .. })), "{fence:?}");
    assert!(outcomes.iter().all(Result::is_err), "{outcomes:?}");
    assert!(std::fs::read(other.path()).unwrap().iter().all(|byte| *byte == 0));
}

/// A known issue. No SCSI write is conditional on a LUN's identity.
#[test]
fn still_open_a_write_that_is_on_its_way_during_a_swap_lands_on_the_other_lun_and_fails() {
    const WRITE: u8 = 0x8a;
    static SWAP: Mutex<Option<(Arc<San>, PathBuf)>> = Mutex::new(None);
    let lun = Added::tgt();
    let mut host = lun.host_via(spoiling_relay(lun.socket(), |cdb| {
        if let Some((san, other)) = SWAP.lock().unwrap().take_if(|_| cdb[0] == WRITE) {
            san.remap(&other).unwrap();
        }
    }));
    host.fence(token(1, 0));
    let (san, other) = (Arc::new(lun.san), tempfile::NamedTempFile::new().unwrap());
    other.as_file().set_len(LUN_BYTES).unwrap();
    *SWAP.lock().unwrap() = Some((san.clone(), other.path().into()));
    let write = ArrayOp::Write { offset: 0, data: vec![1; 512].into(), durable: true };
    assert!(host.run(token(1, 0), write).is_err());
    assert_eq!(std::fs::read(other.path()).unwrap()[0], 1, "the bug is fixed");
}

/// Passes on an initiator's PDUs, and lets `spoil` change the CDB of each command. With an `isid`, it
/// changes the login's too.
fn spoil_commands(
    mut initiator: TcpStream,
    mut target: &TcpStream,
    spoil: fn(&mut [u8]),
    isid: Option<u8>,
) -> io::Result<()> {
    loop {
        let mut pdu = vec![0; 48];
        initiator.read_exact(&mut pdu)?;
        let data_bytes = u32::from_be_bytes([0, pdu[5], pdu[6], pdu[7]]) as usize;
        pdu.resize(48 + 4 * usize::from(pdu[4]) + data_bytes.next_multiple_of(4), 0);
        initiator.read_exact(&mut pdu[48..])?;
        // LIO would take up the offer of header digests, which this cannot follow.
        if let Some(at) = pdu.windows(11).position(|it| it == b"CRC32C,None") {
            pdu[at..at + 11].copy_from_slice(b"None,CRC32C");
        }
        if let Some(isid) = isid.filter(|_| pdu[0] & 0x3f == 3) {
            pdu[13] = isid;
        }
        if pdu[0] & 0x3f == 1 {
            spoil(&mut pdu[32..48]);
        }
        target.write_all(&pdu)?;
    }
}

/// Returns the address of a relay to `portal` that does so.
fn spoiling_relay(portal: SocketAddr, spoil: fn(&mut [u8])) -> SocketAddr {
    relay(portal, spoil, false)
}

fn relay(portal: SocketAddr, spoil: fn(&mut [u8]), changes_isids: bool) -> SocketAddr {
    let relay = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = relay.local_addr().unwrap();
    thread::spawn(move || {
        for (count, initiator) in relay.incoming().map(Result::unwrap).enumerate() {
            let isid = changes_isids.then_some(count as u8);
            let target = TcpStream::connect(portal).unwrap();
            let (mut from, mut to) = (target.try_clone().unwrap(), initiator.try_clone().unwrap());
            thread::spawn(move || (io::copy(&mut from, &mut to), to.shutdown(Shutdown::Both)));
            thread::spawn(move || {
                spoil_commands(initiator, &target, spoil, isid).or(target.shutdown(Shutdown::Both))
            });
        }
    });
    address
}

#[test]
fn a_target_that_does_not_end_sessions_is_not_believed_to() {
    let Added { san, volume } = Added::tgt();
    let volume = Volume { uri: san.uri_at(relay(san.portal(), |_| (), true)), ..volume };
    let ended = block_on(admin().end_sessions(&volume, "h1".parse().unwrap(), "iqn.old", None));
    assert!(ended.unwrap_err().to_string().contains("it keeps a session"));
}

#[test]
fn a_target_that_cannot_flush_is_refused() {
    let san = San::tgt(LUN_BYTES).unwrap();
    // SYNCHRONIZE CACHE becomes a command that no target has.
    let relay =
        spoiling_relay(san.portal(), |cdb| cdb[0] = if cdb[0] == 0x35 { 0x20 } else { cdb[0] });
    let uri = san.uri().replace(&san.portal().to_string(), &relay.to_string());
    assert!(refusal(adopt(&uri, true)).contains("SYNCHRONIZE CACHE"));
}

const PERSISTENT_RESERVE_OUT: u8 = 0x5f;

#[test]
fn a_login_that_inherits_its_hosts_reservation_on_lio_still_preempts_and_aborts() {
    const PREEMPT_AND_ABORT: u8 = 5;
    static ABORTS: AtomicI32 = AtomicI32::new(0);
    let lun = Added::lio();
    let mut host = lun.host_via(spoiling_relay(lun.socket(), |cdb| {
        ABORTS.fetch_add((cdb[..2] == [PERSISTENT_RESERVE_OUT, PREEMPT_AND_ABORT]).into(), SeqCst);
    }));
    host.fence(token(1, 0));
    for connection in 1..5 {
        ABORTS.store(0, SeqCst);
        host.fence(token(1, connection));
        assert_eq!(ABORTS.load(SeqCst), 1, "connection {connection}");
        assert!(host.run(token(1, connection - 1), write(0, 1, 512)).is_err());
        host.run(token(1, connection), write(0, 2, 512)).unwrap();
    }
}

#[test]
fn a_trial_whose_key_another_trial_removes_does_not_misjudge_the_target() {
    static RIVAL: Mutex<Option<String>> = Mutex::new(None);
    static HAS_RESERVED: AtomicBool = AtomicBool::new(false);
    let san = San::tgt(LUN_BYTES).unwrap();
    *RIVAL.lock().unwrap() = Some(san.uri());
    // The rival runs between the first session's RESERVE and the second's REGISTER.
    let relay = spoiling_relay(san.portal(), |cdb| {
        if cdb[0] == PERSISTENT_RESERVE_OUT && HAS_RESERVED.fetch_or(cdb[1] == 1, SeqCst) {
            let rival = RIVAL.lock().unwrap().take();
            rival.inspect(|uri| drop(try_fence(uri)));
        }
    });
    let disturbed = try_fence(&san.uri_at(relay));
    assert!(matches!(disturbed, Err(AdminError::Unreachable { .. })), "{disturbed:?}");
    let undisturbed = try_fence(&san.uri_at(relay)).unwrap_err().to_string();
    assert!(undisturbed.contains("no PREEMPT AND ABORT"), "{undisturbed}");
}

#[test]
fn the_trial_of_a_fence_sends_no_data_to_tgt_or_lio() {
    for (san, allow_no_abort) in [(San::tgt(LUN_BYTES), true), (San::lio(LUN_BYTES), false)] {
        let san = san.unwrap();
        let volume = Volume { uri: san.uri(), identity: None, journal_bytes: JOURNAL_BYTES };
        let trial = block_on(admin().try_fence(&volume, false, allow_no_abort)).unwrap();
        assert!(!trial.has_sent_data);
    }
}

fn try_fence(uri: &str) -> Result<tandem_array::FenceTrial, AdminError> {
    let volume = Volume { uri: uri.into(), identity: None, journal_bytes: JOURNAL_BYTES };
    block_on(admin().try_fence(&volume, false, false))
}

fn fence(volume: &Volume, token: Token) -> Result<(), AdminError> {
    block_on(admin().fence(volume, token))
}

/// The sector that has the copy of the fence.
fn copy_of_the_fence(lun: &Added) -> Vec<u8> {
    let copy = DISK_BYTES + lun.volume.journal_bytes;
    std::fs::read(lun.raw_file()).unwrap()[copy as usize..][..512].to_vec()
}

/// The LUN's volume, behind a relay that may `spoil` each command.
fn spoiled(lun: &Added, spoil: fn(&mut [u8])) -> Volume {
    let relay = spoiling_relay(lun.socket(), spoil);
    let uri = lun.volume.uri.replace(&lun.socket().to_string(), &relay.to_string());
    Volume { uri, ..lun.volume.clone() }
}

#[test]
fn an_owner_that_a_command_has_fenced_needs_etcds_word_after_a_restart_of_the_target() {
    let mut lun = Added::tgt();
    let mut owner = lun.host();
    owner.fence(token(1, 0));
    fence(&lun.volume, token(2, 0)).unwrap();
    lun.san.restart().unwrap();
    assert!(is_broken(&owner.run(token(1, 0), write(0, 1, 512))));
    assert_eq!(owner.run(token(1, 1), ArrayOp::Fence), Err(ArrayError::FirstFence));

    lun.host().fence(token(3, 0));
    lun.san.restart().unwrap();
    assert_eq!(owner.run(token(1, 2), ArrayOp::Fence), Err(ArrayError::Fenced));
}

/// Mapping the LUN anew would drop the unit attention that could fail a late one.
#[test]
fn a_commands_fence_sends_tgt_no_plain_write() {
    static WRITES: AtomicI32 = AtomicI32::new(0);
    let lun = Added::tgt();
    let volume = spoiled(&lun, |cdb| {
        WRITES.fetch_add((cdb[0] == 0x8a).into(), SeqCst);
    });
    let mut owner = lun.host();
    owner.fence(token(1, 0));
    fence(&volume, token(2, 0)).unwrap();
    assert_eq!(WRITES.load(SeqCst), 0);
    assert!(owner.run(token(1, 0), write(0, 1, 512)).is_err());
    assert_eq!(owner.run(token(1, 1), ArrayOp::Fence), Err(ArrayError::Fenced));
}

#[test]
fn a_commands_fence_raises_its_copy_on_lio() {
    let lun = Added::lio();
    lun.host().fence(token(1, 0));
    let old = copy_of_the_fence(&lun);
    fence(&lun.volume, token(2, 0)).unwrap();
    let new = copy_of_the_fence(&lun);
    assert!(new[..8] == old[..8] && new[8..16] > old[8..16]);
}

#[test]
fn a_commands_fence_writes_nothing_on_lio_without_compare_and_write() {
    let lun = Added::lio();
    let volume = spoiled(&lun, |cdb| {
        if cdb[0] == 0x89 {
            cdb[0] = 0x20;
        }
    });
    let mut owner = lun.host();
    owner.fence(token(1, 0));
    let old = copy_of_the_fence(&lun);
    for _ in 0..2 {
        fence(&volume, token(2, 0)).unwrap();
        assert_eq!(copy_of_the_fence(&lun), old);
        assert!(owner.run(token(1, 0), write(0, 1, 512)).is_err());
    }
    assert_eq!(owner.run(token(1, 1), ArrayOp::Fence), Err(ArrayError::Fenced));
    owner.fence(token(3, 0));
    assert_ne!(copy_of_the_fence(&lun), old);
}

#[test]
fn a_commands_fence_on_lio_spares_data_that_takes_its_copys_place_at_the_last_moment() {
    static PLACE: Mutex<Option<(std::fs::File, u64)>> = Mutex::new(None);
    let lun = Added::lio();
    let volume = spoiled(&lun, |cdb| {
        let is_write = [0x8a, 0x89].contains(&cdb[0]);
        if let Some((file, offset)) = PLACE.lock().unwrap().take_if(|_| is_write) {
            file.write_all_at(&[7; 512], offset).unwrap();
        }
    });
    lun.host().fence(token(1, 0));
    let file = std::fs::File::options().write(true).open(lun.raw_file()).unwrap();
    *PLACE.lock().unwrap() = Some((file, DISK_BYTES + lun.volume.journal_bytes));
    assert!(fence(&volume, token(2, 0)).is_err());
    assert_eq!(copy_of_the_fence(&lun), [7; 512]);
}

#[test]
fn a_discards_fence_leaves_a_guests_data_where_its_copy_once_was() {
    let lun = Added::tgt();
    let (mut owner, copy) = (lun.host(), DISK_BYTES + lun.volume.journal_bytes);
    let sector = || copy_of_the_fence(&lun);
    owner.fence(token(1, 0));
    let old = sector();
    fence(&lun.volume, token(2, 0)).unwrap();
    assert!(sector() == old, "tgt has no write that fails if it is late");

    owner.fence(token(3, 0));
    owner.run(token(3, 0), write(copy, 7, 512)).unwrap();
    fence(&lun.volume, token(4, 0)).unwrap();
    assert!(sector() == [7; 512]);
    assert!(owner.run(token(3, 0), write(0, 1, 512)).is_err());
}

#[test]
fn a_recoverys_fence_can_be_repeated_wherever_it_was_cut_short() {
    /// How many more commands the target gets to see. It rejects the rest.
    static COUNTDOWN: AtomicI32 = AtomicI32::new(0);
    let lun = Added::tgt();
    let relay = spoiling_relay(lun.socket(), |cdb| {
        if COUNTDOWN.fetch_sub(1, SeqCst) <= 0 {
            cdb[0] = 0x20;
        }
    });
    let uri = lun.volume.uri.replace(&lun.socket().to_string(), &relay.to_string());
    let (cut_short, mut owner) = (Volume { uri, ..lun.volume.clone() }, lun.host());
    for commands in 0..40 {
        let epoch = commands as u64 + 1;
        let ending = Token::ending(Epoch(epoch), Era(1));
        owner.fence(token(epoch, 0));
        COUNTDOWN.store(commands, SeqCst);
        let first = fence(&cut_short, ending);
        assert!(first.is_ok() || commands < 39, "the fence has more commands than are tried");
        for _ in 0..2 {
            fence(&lun.volume, ending).unwrap();
            assert!(owner.run(token(epoch, 0), write(0, 1, 512)).is_err(), "after {commands}");
        }
        assert_eq!(owner.run(token(epoch, 1), ArrayOp::Fence), Err(ArrayError::Fenced));
    }
    // A later owner is left alone.
    owner.fence(token(50, 0));
    fence(&lun.volume, Token::ending(Epoch(49), Era(1))).unwrap();
    owner.run(token(50, 0), write(0, 1, 512)).unwrap();
}

#[test]
fn a_trim_reads_as_zeros_on_a_target_that_unmaps_less_than_it_says() {
    let lun = Added::tgt();
    let relay = spoiling_relay(lun.socket(), |cdb| {
        if cdb[..2] == [0x93, 0x08] {
            cdb[10..14].copy_from_slice(&8u32.to_be_bytes());
        }
    });
    let mut host = lun.host_via(relay);
    host.fence(token(1, 0));
    host.run(token(1, 0), write(0, 1, 1 << 20)).unwrap();
    let trim = ArrayOp::Zero { offset: 0, len: 1 << 20, unmap: true, durable: false };
    host.run(token(1, 0), trim).unwrap();
    assert!(host.read(token(1, 0), 0, 1 << 20).iter().all(|byte| *byte == 0));
}

/// Adds a LUN as `disk add` does, and checks that a host's write reaches its file.
fn add_and_write(san: &San, uri: &str) -> Volume {
    let identity = block_on(admin().inspect(&uri.parse().unwrap())).unwrap().identity;
    let volume = Volume { uri: uri.into(), identity: Some(identity), journal_bytes: JOURNAL_BYTES };
    let volume = block_on(admin().adopt(&volume, DISK_BYTES, true)).unwrap().volume;
    let mut host = Host::on(volume.clone(), ClientOptions::default());
    host.fence(token(1, 0));
    host.run(token(1, 0), write(0, 7, 512)).unwrap();
    host.run(token(1, 0), ArrayOp::Flush).unwrap();
    assert!(std::fs::read(san.lun_path()).unwrap().starts_with(&[7; 512]));
    volume
}

#[test]
fn a_lun_numbered_above_255_is_found_however_its_target_spells_that() {
    for start in [San::tgt_numbered, San::lio_numbered] {
        let san = start(16383, LUN_BYTES).unwrap();
        add_and_write(&san, &san.uri());
    }
}

#[test]
fn a_high_number_that_is_not_mapped_is_not_taken_for_a_low_one() {
    let san = San::tgt(LUN_BYTES).unwrap();
    let uri = san.uri().strip_suffix('1').unwrap().to_owned() + "257";
    assert!(refusal(adopt(&uri, true)).contains("no LUN 257"));
}

/// Answers every login with a redirection to `next`, or else to itself. `detail` is 1 for a
/// temporary move, and 2 for a permanent one.
fn redirector(next: Option<SocketAddr>, detail: u8) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let mut keys = format!("TargetAddress={},1\0", next.unwrap_or(address)).into_bytes();
    let length = (keys.len() as u32).to_be_bytes();
    keys.resize(keys.len().next_multiple_of(4), 0);
    let redirect = move |mut initiator: TcpStream| {
        let (mut request, mut answer) = ([0; 48], [0; 48]);
        initiator.read_exact(&mut request)?;
        (answer[0], answer[36], answer[37]) = (0x23, 1, detail);
        answer[4..8].copy_from_slice(&length);
        answer[8..20].copy_from_slice(&request[8..20]);
        initiator.write_all(&[&answer[..], &keys].concat())?;
        io::copy(&mut initiator, &mut io::sink())
    };
    thread::spawn(move || listener.incoming().flatten().for_each(|it| drop(redirect(it))));
    address
}

#[test]
fn a_login_follows_redirections_but_not_for_ever() {
    let san = San::tgt(LUN_BYTES).unwrap();
    add_and_write(&san, &san.uri_at(redirector(Some(redirector(Some(san.portal()), 2)), 1)));
    let circle = adopt(&san.uri_at(redirector(None, 1)), true).unwrap_err();
    assert!(circle.to_string().contains("keeps redirecting"), "{circle}");
}

#[test]
fn a_portal_that_is_down_silent_or_on_standby_is_passed_over() {
    let san = San::lio_with_three_groups(LUN_BYTES).unwrap();
    let cable = Cable::new(san.portal()).unwrap();
    let (first, last) = (san.uri_at(san.standby_portal()), san.second_portal());
    let volume = add_and_write(&san, &format!("{first}?portal={}&portal={last}", cable.address()));
    let mut host = Host::on(volume, ClientOptions::default());
    for (epoch, fault) in (2..).zip([CableFault::Closed, CableFault::Cut, CableFault::Silent]) {
        cable.fail(fault).unwrap();
        host.fence(token(epoch, 0));
        assert!(host.read(token(epoch, 0), 0, 512) == [7; 512][..]);
        cable.mend();
    }
}

#[test]
fn a_portal_of_another_array_is_refused_even_if_it_claims_the_same_identity() {
    let [mut san, mut other] = [(); 2].map(|()| San::tgt(LUN_BYTES).unwrap());
    san.restart_as(1).unwrap();
    let uri = format!("{}?portal={}", san.uri(), other.portal());
    let identity = block_on(admin().inspect(&san.uri().parse().unwrap())).unwrap().identity;
    let volume = Volume { uri, identity: Some(identity), journal_bytes: JOURNAL_BYTES };
    let add = || refusal(block_on(admin().adopt(&volume, DISK_BYTES, true)));
    assert!(add().contains("it is now the LUN"));
    other.restart_as(1).unwrap();
    assert!(add().contains("do not show the same reservation"));
    // No key has been left behind.
    assert!([san, other].iter().all(|it| adopt(&it.uri(), true).is_ok()));
}
