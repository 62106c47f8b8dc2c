//! The failures that real iSCSI targets report, played by a relay in front of one.
#![allow(clippy::unwrap_used)]

mod common;

use std::collections::HashMap;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::sync::{Arc, Mutex, mpsc};
use std::thread;
use std::time::Duration;

use common::{Host, block_on, is_broken, token, write};
use tandem_array::{AdminError, ArrayAdmin, ClientOptions};
use tandem_cluster::harness::San;
use tandem_protocol::{ArrayError, ArrayOp, DiskSpec, Entry, JOURNAL_BYTES, Volume};

const DISK_BYTES: u64 = 32 << 20;
const RING_END: u64 = DISK_BYTES + JOURNAL_BYTES - (64 << 10);
const READ: u8 = 0x88;
const WRITE: u8 = 0x8a;
const WRITE_SAME: u8 = 0x93;
const SYNCHRONIZE_CACHE: u8 = 0x35;
const RESERVE_IN: u8 = 0x5e;
const MODE_SENSE: u8 = 0x1a;
/// What a script sees as the opcode of LOGICAL UNIT RESET, which has no CDB.
const RESET: u8 = 0xff;
/// FUA in a write, and UNMAP in WRITE SAME.
const FLAG: u8 = 0x08;

/// What the relay says in the target's place.
#[derive(Clone, Copy)]
enum Answer {
    Good,
    /// CHECK CONDITION, with a response code, a sense key and an additional code.
    Sense(u8, u8, u16),
    /// iSCSI's own response code for a command that has failed. Its status has no meaning.
    TargetFailure,
    /// A deferred medium error, which the answers to three later commands overtake.
    SlowDeferredError,
    /// The response code for a [`RESET`].
    Refusal(u8),
    /// Nothing, while other commands are answered.
    Silence,
}

const DEFERRED_ERROR: Answer = Answer::Sense(0x71, 3, 0x0c00);

impl Answer {
    /// Makes this answer of the target's own, which keeps its numbering.
    fn replace(self, pdu: &mut Vec<u8>) {
        pdu.truncate(48);
        pdu[44..].fill(0);
        match self {
            Self::TargetFailure => pdu[1..8].copy_from_slice(&[0x80, 1, 0, 0, 0, 0, 0]),
            Self::Good => pdu[1..8].copy_from_slice(&[0x80, 0, 0, 0, 0, 0, 0]),
            Self::SlowDeferredError => DEFERRED_ERROR.replace(pdu),
            Self::Refusal(code) => pdu[2] = code,
            Self::Silence => pdu.clear(),
            Self::Sense(response_code, key, code) => {
                pdu[1..8].copy_from_slice(&[0x80, 0, 2, 0, 0, 0, 20]);
                pdu.extend([0, 18, response_code, 0, key, 0, 0, 0, 0, 10, 0, 0, 0, 0]);
                pdu.extend(code.to_be_bytes().into_iter().chain([0; 4]));
            }
        }
    }
}

/// Looks at each command's CDB. If it has an answer, the target does not run the command.
type Script = Box<dyn FnMut(&[u8]) -> Option<Answer> + Send>;

/// Passes PDUs on, and lets `meddle` change each.
fn pump(mut from: &TcpStream, mut to: &TcpStream, meddle: impl Fn(&mut Vec<u8>)) -> io::Result<()> {
    loop {
        let mut pdu = vec![0; 48];
        from.read_exact(&mut pdu)?;
        let data_bytes = u32::from_be_bytes([0, pdu[5], pdu[6], pdu[7]]) as usize;
        pdu.resize(48 + 4 * usize::from(pdu[4]) + data_bytes.next_multiple_of(4), 0);
        from.read_exact(&mut pdu[48..])?;
        meddle(&mut pdu);
        to.write_all(&pdu)?;
    }
}

fn relay(initiator: &TcpStream, portal: SocketAddr, script: &Mutex<Script>) {
    let (target, owed) = (&TcpStream::connect(portal).unwrap(), Mutex::new(HashMap::new()));
    let command = |pdu: &mut Vec<u8>| {
        if pdu[0] & 0x3f == 0x01
            && let Some(answer) = script.lock().unwrap()(&pdu[32..48])
        {
            owed.lock().unwrap().insert(pdu[16..20].to_vec(), answer);
            // No target has this command.
            pdu[32] = 0x8d;
        } else if pdu[0] & 0x3f == 0x02
            && let Some(answer @ Answer::Refusal(_)) = script.lock().unwrap()(&[RESET; 16])
        {
            owed.lock().unwrap().insert(pdu[16..20].to_vec(), answer);
        }
    };
    let held = Mutex::new((Vec::new(), 0));
    let response = |pdu: &mut Vec<u8>| {
        let (mut owed, (slow, overtaken)) = (owed.lock().unwrap(), &mut *held.lock().unwrap());
        let is_slow = matches!(owed.get(&pdu[16..20]), Some(Answer::SlowDeferredError));
        let has_status = pdu[0] & 0x3f == 0x21 || (pdu[0] & 0x3f == 0x25 && pdu[1] & 1 == 1);
        match pdu[0] & 0x3f {
            0x21 | 0x22 => owed.remove(&pdu[16..20]).into_iter().for_each(|it| it.replace(pdu)),
            0x25 if owed.contains_key(&pdu[16..20]) => pdu.clear(),
            // The Block Limits page then says that the LUN unmaps in granules of 4 KiB.
            0x25 if pdu[48..].starts_with(&[0, 0xb0]) => pdu[48 + 31] = 8,
            _ => {}
        }
        *overtaken += u32::from(has_status);
        if is_slow {
            (*slow, *overtaken) = (std::mem::take(pdu), 0);
        } else if *overtaken == 3 {
            pdu.append(slow);
        }
    };
    thread::scope(|scope| {
        scope.spawn(|| {
            pump(initiator, target, command).or_else(|_| target.shutdown(Shutdown::Both))
        });
        let _ = pump(target, initiator, response).or_else(|_| initiator.shutdown(Shutdown::Both));
    });
}

/// A host that has fenced a LUN through the relay.
struct Scene {
    host: Host,
    volume: Volume,
    script: Arc<Mutex<Script>>,
    san: San,
}

impl Scene {
    fn new() -> Self {
        Self::with_room(0)
    }

    fn with_room(spare_bytes: u64) -> Self {
        let san = San::tgt(DISK_BYTES + JOURNAL_BYTES + spare_bytes).unwrap();
        let (portal, listener) = (san.portal(), TcpListener::bind("127.0.0.1:0").unwrap());
        let uri = san.uri_at(listener.local_addr().unwrap());
        let script: Arc<Mutex<Script>> = Arc::new(Mutex::new(Box::new(|_| None)));
        let shared = script.clone();
        thread::spawn(move || {
            for initiator in listener.incoming().map(Result::unwrap) {
                let script = shared.clone();
                thread::spawn(move || relay(&initiator, portal, &script));
            }
        });
        let volume = Volume { uri, identity: None, journal_bytes: JOURNAL_BYTES };
        let admin = ArrayAdmin::new(ClientOptions::default());
        let volume = block_on(admin.adopt(&volume, DISK_BYTES, true)).unwrap().volume;
        let mut host = Host::on(volume.clone(), ClientOptions::default());
        host.fence(token(1, 0));
        Self { host, volume, script, san }
    }

    fn play(&self, script: impl FnMut(&[u8]) -> Option<Answer> + Send + 'static) {
        *self.script.lock().unwrap() = Box::new(script);
    }

    fn spec(&self) -> DiskSpec {
        DiskSpec::new(tandem_log::DiskId(1), "vm".into(), DISK_BYTES, self.volume.clone())
    }

    fn answer_once(&self, opcode: u8, answer: Answer) {
        let mut answer = Some(answer);
        self.play(move |cdb| answer.take_if(|_| cdb[0] == opcode));
    }
}

#[test]
fn a_lun_that_was_just_swapped_in_under_a_busy_session_is_not_written() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    let other = tempfile::NamedTempFile::new().unwrap();
    other.as_file().set_len(DISK_BYTES + JOURNAL_BYTES).unwrap();
    scene.answer_once(READ, Answer::Silence);
    scene.host.submit(token, ArrayOp::Read { offset: 1 << 20, len: 512 });
    scene.host.run(token, write(0, 1, 512)).unwrap();
    scene.san.remap(other.path()).unwrap();
    assert!(scene.host.run(token, write(0, 2, 512)).is_err());
    assert_eq!(std::fs::read(other.path()).unwrap()[0], 0);
}

#[test]
fn each_command_of_a_long_trim_follows_a_look_at_the_reservation() {
    let (mut scene, (sent, opcodes)) = (Scene::new(), mpsc::channel());
    scene.play(move |cdb| sent.send(cdb[0]).ok().and(None));
    let trim = ArrayOp::Zero { offset: 0, len: 8 << 20, unmap: false, durable: false };
    scene.host.run(token(1, 0), trim).unwrap();
    let opcodes = Vec::from_iter(opcodes.try_iter());
    let writes = |run: &[u8]| run.iter().filter(|it| [WRITE, WRITE_SAME].contains(it)).count();
    assert!(writes(&opcodes) > 1);
    assert_eq!(opcodes.split(|it| *it == RESERVE_IN).map(writes).max(), Some(1));
}

#[test]
fn a_login_while_every_read_fails_does_not_take_the_copy_of_the_fence_for_bad() {
    let mut scene = Scene::new();
    scene.play(|cdb| (cdb[0] == READ).then_some(Answer::Sense(0x70, 3, 0x1100)));
    let refusal = format!("{:?}", scene.host.run(token(2, 0), ArrayOp::Fence));
    assert!(refusal.contains("its drive is away"), "{refusal}");
    scene.answer_once(READ, Answer::Sense(0x70, 3, 0x1100));
    scene.host.run(token(2, 1), ArrayOp::Fence).unwrap();
}

#[test]
fn a_removal_that_is_paused_before_or_after_it_asks_etcd_spares_the_luns_next_data() {
    for is_before in [true, false] {
        let (scene, admin) = (Scene::with_room(512), ArrayAdmin::new(ClientOptions::default()));
        let lun = File::options().read(true).write(true).open(scene.san.lun_path()).unwrap();
        let pause = async || {
            admin.give_back(&scene.volume, tandem_log::Epoch(3), async { true }).await.unwrap();
            lun.write_all_at(&[7; 512], DISK_BYTES + JOURNAL_BYTES).unwrap();
        };
        if is_before {
            block_on(pause());
        }
        let is_wanted = async {
            if !is_before {
                pause().await;
            }
            !is_before
        };
        block_on(admin.give_back(&scene.volume, tandem_log::Epoch(2), is_wanted)).unwrap_err();
        let mut sector = [0; 512];
        lun.read_exact_at(&mut sector, DISK_BYTES + JOURNAL_BYTES).unwrap();
        assert_eq!(sector, [7; 512]);
    }
}

#[test]
fn no_flush_succeeds_on_a_session_that_has_had_a_deferred_error() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.host.run(token, write(0, 1, 4096)).unwrap();
    scene.answer_once(READ, Answer::Sense(0x71, 3, 0x0c00));
    assert!(is_broken(&scene.host.run(token, ArrayOp::Read { offset: 1 << 20, len: 512 })));
    assert!(is_broken(&scene.host.run(token, ArrayOp::Flush)));
}

/// The LUN is unmapped, or not ready, or says that a sector is bad.
#[test]
fn a_session_whose_look_at_its_reservation_fails_is_reported_as_broken() {
    for (key, code) in [(5, 0x2500), (2, 0x0401), (3, 0x1100)] {
        let mut scene = Scene::new();
        scene.play(move |cdb| (cdb[0] == RESERVE_IN).then_some(Answer::Sense(0x70, key, code)));
        let read = ArrayOp::Read { offset: 1 << 20, len: 512 };
        assert!(scene.host.run(token(1, 0), read.clone()).is_err());
        scene.play(|_| None);
        assert!(is_broken(&scene.host.run(token(1, 0), read.clone())), "{code:x}");
        scene.host.fence(token(1, 1));
        scene.host.run(token(1, 1), read).unwrap();
    }
}

/// Later commands would overtake it, and use up the unit attentions that are all its fence.
#[test]
fn tgt_gets_no_write_same_that_must_wait_to_be_asked_for_its_sector() {
    let (mut scene, token) = (Scene::new(), token(1, 1));
    scene.san.turn_off_immediate_data().unwrap();
    scene.host.fence(token);
    let (sent, opcodes) = mpsc::channel();
    scene.play(move |cdb| sent.send(cdb[0]).ok().and(None));
    for unmap in [false, true] {
        scene.host.run(token, write(0, 1, 8192)).unwrap();
        let zeros = ArrayOp::Zero { offset: 0, len: 8192, unmap, durable: true };
        scene.host.run(token, zeros).unwrap();
        assert!(scene.host.read(token, 0, 8192) == [0; 8192][..]);
        assert!(opcodes.try_iter().all(|opcode| opcode != WRITE_SAME), "unmap: {unmap}");
    }
}

#[test]
fn a_sync_waits_for_a_read_that_may_have_taken_a_deferred_error() {
    let mut scene = Scene::new();
    for (connection, sync) in (1..).zip([ArrayOp::Flush, durable_write()]) {
        let token = token(1, connection);
        scene.host.fence(token);
        scene.host.run(token, write(0, 1, 4096)).unwrap();
        scene.answer_once(READ, Answer::SlowDeferredError);
        scene.host.submit(token, ArrayOp::Read { offset: 1 << 20, len: 512 });
        assert!(scene.host.run(token, sync).is_err());
    }
}

/// A read shows the target's cache, which may have zeros that an earlier flush has failed to write.
#[test]
fn a_trim_writes_its_ragged_ends_although_they_read_as_zeros() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, 0]).then_some(Answer::Sense(0x70, 3, 0x0c00)));
    let trim = ArrayOp::Zero { offset: 512, len: 512, unmap: true, durable: true };
    assert_eq!(scene.host.run(token, trim), Err(ArrayError::Medium));
}

/// The range reads as zeros, as it would from the target's cache, but its drive takes none.
#[test]
fn a_trim_of_what_reads_as_zeros_is_written_on_a_lun_that_has_not_been_seen_to_unmap() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.play(|cdb| match cdb[..2] {
        [WRITE_SAME, FLAG] => Some(Answer::Good),
        [WRITE_SAME, _] => Some(Answer::Sense(0x70, 3, 0x0c00)),
        _ => None,
    });
    let trim = ArrayOp::Zero { offset: 0, len: 4096, unmap: true, durable: true };
    assert_eq!(scene.host.run(token, trim), Err(ArrayError::Medium));
}

/// The zeros that were written in place of an unmap could pass for its effect, from the target's cache.
#[test]
fn no_later_owner_believes_an_unmap_on_a_lun_that_has_ignored_one() {
    let mut scene = Scene::new();
    let trim = ArrayOp::Zero { offset: 0, len: 4096, unmap: true, durable: true };
    scene.host.run(token(1, 0), write(0, 1, 4096)).unwrap();
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, FLAG]).then_some(Answer::Good));
    scene.host.run(token(1, 0), trim.clone()).unwrap();

    scene.play(|cdb| match cdb[..2] {
        [WRITE_SAME, FLAG] => Some(Answer::Good),
        [WRITE_SAME, _] => Some(Answer::Sense(0x70, 3, 0x0c00)),
        _ => None,
    });
    for epoch in [2, 3] {
        scene.host.fence(token(epoch, 0));
        assert_eq!(scene.host.run(token(epoch, 0), trim.clone()), Err(ArrayError::Medium));
    }

    let admin = ArrayAdmin::new(ClientOptions::default());
    block_on(admin.give_back(&scene.volume, tandem_log::Epoch(4), async { true })).unwrap();
    scene.host.fence(token(5, 0));
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, 0]).then_some(Answer::Sense(0x70, 3, 0x0c00)));
    scene.host.run(token(5, 0), write(0, 1, 4096)).unwrap();
    scene.host.run(token(5, 0), trim).unwrap();
}

impl Scene {
    /// Has the LUN tried as `disk add` does, and then taken at epoch 3. Returns the warning.
    fn add_again(&mut self) -> Option<String> {
        let admin = ArrayAdmin::new(ClientOptions::default());
        block_on(admin.give_back(&self.volume, tandem_log::Epoch(2), async { true })).unwrap();
        let (volume, warning) =
            block_on(admin.try_unmapping(&self.spec(), async { true })).unwrap();
        self.host = Host::on(volume, ClientOptions::default());
        self.host.fence(token(3, 0));
        warning
    }
}

/// No owner could find that out from a trim whose ends were zeros before.
#[test]
fn a_lun_that_ignores_an_unmap_as_it_is_added_is_never_unmapped() {
    let (mut scene, token) = (Scene::with_room(2 << 20), token(3, 0));
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, FLAG]).then_some(Answer::Good));
    let warning = scene.add_again();
    scene.host.run(token, write(1 << 20, 1, 4096)).unwrap();
    let trim = ArrayOp::Zero { offset: 0, len: 2 << 20, unmap: true, durable: true };
    scene.host.run(token, trim).unwrap();
    assert!(scene.host.read(token, 1 << 20, 4096) == [0; 4096][..]);
    assert!(warning.is_some());
    assert!(scene.host.read(token, RING_END - 4096, 4096) == [0; 4096][..]);
}

/// Its page cache may have data between the ends. If the journal leaves no room for a trial, all is read back.
#[test]
fn an_owner_does_not_believe_an_unmap_whose_ends_were_zeros_on_a_lun_that_is_untried() {
    for is_ring_used in [false, true] {
        let (mut scene, token) = (Scene::with_room(2 << 20), token(1, 0));
        let last_frame = RING_END - 4096;
        scene.host.run(token, write(last_frame, is_ring_used.into(), 4096)).unwrap();
        scene.play(|cdb| (cdb[..2] == [WRITE_SAME, FLAG]).then_some(Answer::Good));
        scene.host.run(token, write(1 << 20, 1, 4096)).unwrap();
        let trim = ArrayOp::Zero { offset: 0, len: 2 << 20, unmap: true, durable: true };
        scene.host.run(token, trim).unwrap();
        assert!(scene.host.read(token, 1 << 20, 4096) == [0; 4096][..]);
        assert!(scene.host.read(token, last_frame, 4096) == [is_ring_used.into(); 4096][..]);
    }
}

#[test]
fn a_trial_of_unmapping_spares_a_journal_and_is_not_taken_for_data_if_it_is_cut_short() {
    let mut scene = Scene::with_room(2 << 20);
    let (admin, spec) = (ArrayAdmin::new(ClientOptions::default()), scene.spec());
    let header = RING_END - (64 << 10);
    scene.host.run(token(1, 0), write(header, 1, 512)).unwrap();
    block_on(admin.give_back(&scene.volume, tandem_log::Epoch(2), async { true })).unwrap();
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, FLAG]).then_some(Answer::Good));
    assert_eq!(
        block_on(admin.try_unmapping(&spec, async { true })).unwrap(),
        (scene.volume.clone(), None)
    );

    let scene = Scene::with_room(2 << 20);
    block_on(admin.give_back(&scene.volume, tandem_log::Epoch(2), async { true })).unwrap();
    let mut is_cut = false;
    scene.play(move |cdb| {
        is_cut |= cdb[0] == WRITE_SAME;
        (is_cut && [WRITE, WRITE_SAME].contains(&cdb[0])).then_some(NOT_READY)
    });
    assert_eq!(
        block_on(admin.try_unmapping(&scene.spec(), async { true })).unwrap(),
        (scene.volume.clone(), None)
    );
    assert_eq!(block_on(admin.find_foreign_data(&scene.volume, DISK_BYTES, false)).unwrap(), None);
}

/// Its writes could land on an owner's superblock, or after a resize in the guest's data.
#[test]
fn a_disk_add_that_is_overtaken_by_an_owner_writes_nothing_although_the_lun_forgets_that_owner() {
    let admin = ArrayAdmin::new(ClientOptions::default());
    for is_trial in [true, false] {
        let mut scene = Scene::with_room(2 << 20);
        block_on(admin.give_back(&scene.volume, tandem_log::Epoch(2), async { true })).unwrap();
        let (entry, (seen, writes)) = (Entry::new(scene.spec()), mpsc::channel());
        let overtake = async {
            scene.host.fence(token(3, 0));
            scene.san.restart().unwrap();
            scene.play(move |cdb| {
                [WRITE, WRITE_SAME].contains(&cdb[0]).then(|| seen.send(()));
                None
            });
            true
        };
        let result = match is_trial {
            true => block_on(admin.try_unmapping(&entry.spec, overtake)).map(drop),
            false => block_on(admin.write_first_superblock(&entry, overtake)).map(drop),
        };
        assert!(result.is_err() && writes.try_recv().is_err(), "{is_trial}");
    }
}

#[test]
fn a_disk_add_writes_no_superblock_if_the_disk_has_come_into_use() {
    let (admin, scene) = (ArrayAdmin::new(ClientOptions::default()), Scene::with_room(2 << 20));
    block_on(admin.give_back(&scene.volume, tandem_log::Epoch(2), async { true })).unwrap();
    for is_unused in [false, true] {
        let entry = Entry::new(scene.spec());
        let result = block_on(admin.write_first_superblock(&entry, async { is_unused }));
        let mut slot = [0; 512];
        File::open(scene.san.lun_path()).unwrap().read_exact_at(&mut slot, RING_END).unwrap();
        assert_eq!((result.is_ok(), slot != [0; 512]), (is_unused, is_unused));
    }
}

/// A second `disk add` that has seen its own unmap ignored writes zeros to the same sector.
#[test]
fn another_commands_zeros_do_not_pass_for_an_unmap() {
    let mut scene = Scene::with_room(2 << 20);
    let mut lun = Some(File::options().write(true).open(scene.san.lun_path()).unwrap());
    scene.play(move |cdb| {
        let is_unmap = cdb[..2] == [WRITE_SAME, FLAG];
        if let Some(lun) = lun.take_if(|_| is_unmap) {
            lun.write_all_at(&[0; 512], RING_END - 4096).unwrap();
        }
        is_unmap.then_some(Answer::Good)
    });
    assert!(scene.add_again().is_some());
}

/// The ring has no place for a trial, but the new space is nobody's yet.
#[test]
fn a_resize_of_an_untried_lun_does_not_read_all_of_its_new_space() {
    const MORE: u64 = 32 << 20;
    const MARK: u64 = DISK_BYTES + JOURNAL_BYTES;
    for is_ignored in [false, true] {
        let (mut scene, token) = (Scene::with_room(MORE + 4096), token(1, 0));
        scene.host.run(token, write(RING_END - 4096, 1, 4096)).unwrap();
        // This uses up the session's trial in the ring.
        let trim = |offset, len| ArrayOp::Zero { offset, len, unmap: true, durable: true };
        scene.host.run(token, trim(0, 1 << 20)).unwrap();
        scene.host.run(token, write(MARK + MORE / 2, 1, 4096)).unwrap();
        let sectors_read = Arc::new(Mutex::new(0));
        let counted = sectors_read.clone();
        scene.play(move |cdb| {
            if cdb[0] == READ {
                *counted.lock().unwrap() += u32::from_be_bytes(cdb[10..14].try_into().unwrap());
            }
            (is_ignored && cdb[..2] == [WRITE_SAME, FLAG]).then_some(Answer::Good)
        });
        scene.host.run(token, trim(MARK, MORE)).unwrap();
        assert!(*sectors_read.lock().unwrap() < 4096);
        let lun = std::fs::read(scene.san.lun_path()).unwrap();
        assert!(lun[MARK as usize + 512..].iter().all(|byte| *byte == 0));
        assert!(lun[MARK as usize..].starts_with(b"TNDMFNC1"));
    }
}

#[test]
fn a_resize_remembers_that_its_lun_has_ignored_an_unmap() {
    // The least growth of a disk whose size is odd, as 0.2.0 laid it out, puts the new superblock on the old mark.
    for (more, is_seen_first) in [(1 << 20, true), (1 << 20, false), (64 << 10, true)] {
        let mut scene = Scene::with_room(2 << 20);
        let size_bytes = DISK_BYTES + if more == 64 << 10 { 512 } else { 0 };
        let mark = size_bytes + JOURNAL_BYTES;
        if size_bytes > DISK_BYTES {
            let [from, to] = [mark / 512 - 1, mark / 512].map(|sector| format!("mark={sector}"));
            scene.volume.uri = scene.volume.uri.replace(&from, &to);
            scene.host = Host::on(scene.volume.clone(), ClientOptions::default());
            scene.host.fence(token(2, 0));
        }
        let owner = token(1 + u64::from(size_bytes > DISK_BYTES), 0);
        let admin = ArrayAdmin::new(ClientOptions::default());
        let grow = |volume| block_on(admin.grow(volume, size_bytes + more)).unwrap();
        let volume = scene.volume.clone();
        let early = (!is_seen_first).then(|| grow(&volume));
        let trim = ArrayOp::Zero { offset: 0, len: 4096, unmap: true, durable: true };
        scene.host.run(owner, write(0, 1, 4096)).unwrap();
        scene.play(|cdb| (cdb[..2] == [WRITE_SAME, FLAG]).then_some(Answer::Good));
        scene.host.run(owner, trim.clone()).unwrap();

        let growth = early.unwrap_or_else(|| grow(&volume));
        let len = growth.moves_journal_until.unwrap() - mark;
        let new_space = ArrayOp::Zero { offset: mark, len, unmap: true, durable: true };
        scene.host.run(owner, new_space).unwrap();
        scene.host.run(owner, write(mark + more - (64 << 10), 1, 512)).unwrap();

        scene.play(|cdb| match cdb[..2] {
            [WRITE_SAME, FLAG] => Some(Answer::Good),
            [WRITE_SAME, _] => Some(Answer::Sense(0x70, 3, 0x0c00)),
            _ => None,
        });
        let mut taker = Host::on(growth.volume, ClientOptions::default());
        for epoch in [66, 67] {
            taker.fence(token(epoch, 0));
            assert_eq!(taker.run(token(epoch, 0), trim.clone()), Err(ArrayError::Medium));
            taker.run(token(epoch, 0), write(mark, 0, 512)).unwrap();
        }
    }
}

#[test]
fn a_resize_that_covers_the_mark_forgets_no_unmap_that_is_ignored_meanwhile() {
    // Version 0.2.0 ended a journal in any sector.
    const MARK: u64 = DISK_BYTES + 4096 + JOURNAL_BYTES;
    let scene = Scene::with_room(2 << 20);
    let (place, _) = scene.volume.uri.split_once("mark=").unwrap();
    let volume = Volume { uri: format!("{place}mark={}", MARK / 512), ..scene.volume.clone() };
    let mut owner = Host::on(volume.clone(), ClientOptions::default());
    owner.fence(token(2, 0));
    let admin = ArrayAdmin::new(ClientOptions::default());
    let growth = block_on(admin.grow(&volume, DISK_BYTES + 4096 + (64 << 10))).unwrap();
    assert_eq!(growth.moves_journal_until, Some(MARK + (64 << 10) + 512));

    let trim = ArrayOp::Zero { offset: 0, len: 4096, unmap: true, durable: true };
    owner.run(token(2, 0), write(0, 1, 4096)).unwrap();
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, FLAG]).then_some(Answer::Good));
    owner.run(token(2, 0), trim.clone()).unwrap();
    owner.run(token(2, 0), write(MARK, 1, 512)).unwrap();

    scene.play(|cdb| match cdb[..2] {
        [WRITE_SAME, FLAG] => Some(Answer::Good),
        [WRITE_SAME, _] => Some(Answer::Sense(0x70, 3, 0x0c00)),
        _ => None,
    });
    let mut taker = Host::on(growth.volume, ClientOptions::default());
    taker.fence(token(67, 0));
    assert_eq!(taker.run(token(67, 0), trim), Err(ArrayError::Medium));
}

#[test]
fn a_resize_that_covers_the_mark_and_is_given_up_forgets_no_ignored_unmap() {
    let mut scene = Scene::with_room(2 << 20);
    let trim = ArrayOp::Zero { offset: 0, len: 4096, unmap: true, durable: true };
    scene.host.run(token(1, 0), write(0, 1, 4096)).unwrap();
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, FLAG]).then_some(Answer::Good));
    scene.host.run(token(1, 0), trim.clone()).unwrap();
    let (offset, data) = (DISK_BYTES + JOURNAL_BYTES, b"TDE1".repeat(128).into());
    scene.host.run(token(1, 0), ArrayOp::Write { offset, data, durable: true }).unwrap();

    // The cache now shows zeros, so only an owner that remembers tries to write them.
    scene.play(|cdb| match cdb[..2] {
        [WRITE_SAME, FLAG] => Some(Answer::Good),
        [WRITE_SAME, _] => Some(Answer::Sense(0x70, 3, 0x0c00)),
        _ => None,
    });
    for epoch in [2, 3] {
        scene.host.fence(token(epoch, 0));
        assert_eq!(scene.host.run(token(epoch, 0), trim.clone()), Err(ArrayError::Medium));
    }
}

/// Two controllers have one medium, and reservations of their own. The second has kept an old owner's.
#[test]
fn a_new_portal_is_refused_if_its_reservation_is_older_than_the_mark() {
    let [mut first, mut second] = [Scene::new(), Scene::new()];
    let mut entry = Entry::new(second.spec());
    entry.epoch = tandem_log::Epoch(5);
    // The portal that the disk knows is down.
    let (_, path) = second.volume.uri.trim_start_matches("iscsi://").split_once('/').unwrap();
    entry.spec.volume.uri = format!("iscsi://127.0.0.1:1/{path}");
    let admin = ArrayAdmin::new(ClientOptions::default());
    // Until a disk has opened, the mark too is its predecessor's.
    block_on(admin.check_paths(&second.volume, &entry)).unwrap_err();
    entry.log.opened = tandem_log::Epoch(1);
    block_on(admin.check_paths(&second.volume, &entry)).unwrap();

    let offset = entry.spec.journal_end();
    first.host.fence(token(5, 0));
    let data = first.host.read(token(5, 0), offset, 512);
    second.host.run(token(1, 0), ArrayOp::Write { offset, data, durable: true }).unwrap();
    let refusal = block_on(admin.check_paths(&second.volume, &entry)).unwrap_err();
    assert!(refusal.to_string().contains("does not hold its reservation"), "{refusal}");
}

#[test]
fn a_target_failure_is_no_success() {
    let mut scene = Scene::new();
    let requests = [
        (READ, ArrayOp::Read { offset: 0, len: 4096 }),
        (WRITE, write(0, 1, 4096)),
        (WRITE_SAME, ArrayOp::Zero { offset: 0, len: 4096, unmap: false, durable: false }),
        (SYNCHRONIZE_CACHE, ArrayOp::Flush),
    ];
    for (connection, (opcode, request)) in (1..).zip(requests) {
        scene.host.fence(token(1, connection));
        scene.answer_once(opcode, Answer::TargetFailure);
        let outcome = scene.host.run(token(1, connection), request);
        assert!(is_broken(&outcome) && format!("{outcome:?}").contains("01h"), "{outcome:?}");
    }
}

/// Whether a read or a write is of the sector at `offset`.
fn touches(cdb: &[u8], offset: u64) -> bool {
    let first = u64::from_be_bytes(cdb[2..10].try_into().unwrap());
    let count = u32::from_be_bytes(cdb[10..14].try_into().unwrap());
    [READ, WRITE, WRITE_SAME].contains(&cdb[0])
        && (first..first + u64::from(count)).contains(&(offset / 512))
}

/// All that LIO says of any failure of its device.
const NOT_READY: Answer = Answer::Sense(0x70, 2, 0x0800);

fn requests_at(offset: u64) -> [ArrayOp; 3] {
    let zeros = ArrayOp::Zero { offset, len: 4096, unmap: false, durable: true };
    [ArrayOp::Read { offset, len: 4096 }, write(offset, 1, 4096), zeros]
}

#[test]
fn a_sector_that_keeps_failing_while_others_work_is_bad_whatever_the_target_says() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.play(|cdb| touches(cdb, 8192).then_some(NOT_READY));
    for request in requests_at(8192) {
        assert_eq!(scene.host.run(token, request), Err(ArrayError::Medium));
    }
}

#[test]
fn a_command_does_without_a_slot_that_keeps_failing_whatever_the_target_says() {
    let scene = Scene::new();
    let (admin, spec) = (ArrayAdmin::new(ClientOptions::default()), scene.spec());
    let last_sector = spec.journal_end() - 512;
    scene.play(move |cdb| touches(cdb, last_sector).then_some(NOT_READY));
    let facts = block_on(admin.read_facts(&spec)).unwrap();
    assert!(facts.has_bad_sector && facts.fence == token(1, 0));

    scene.answer_once(READ, NOT_READY);
    assert!(!block_on(admin.read_facts(&spec)).is_ok_and(|facts| facts.has_bad_sector));
    scene.play(|cdb| (cdb[0] == READ).then_some(NOT_READY));
    assert!(block_on(admin.read_facts(&spec)).is_err());
}

#[test]
fn a_device_that_is_away_has_no_bad_sectors() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    // It is away throughout, or comes back for just one command.
    for answered in [0, 2, 3] {
        for request in requests_at(8192) {
            let mut count = 0;
            scene.play(move |cdb| {
                let needs_device = [READ, WRITE, WRITE_SAME].contains(&cdb[0]);
                count += u32::from(needs_device);
                (needs_device && count != answered).then_some(NOT_READY)
            });
            assert!(matches!(scene.host.run(token, request), Err(ArrayError::Rejected(_))));
        }
    }
}

/// Its page cache takes every write, and has the sector of the mark, which the login wrote.
#[test]
fn a_device_that_is_away_behind_a_page_cache_has_no_bad_sectors() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    let read = ArrayOp::Read { offset: 8192, len: 4096 };
    // It is away throughout, or comes back for just one flush.
    for answered in [0, 1, 2] {
        let mut count = 0;
        scene.play(move |cdb| {
            let is_flush = cdb[0] == SYNCHRONIZE_CACHE;
            count += u32::from(is_flush);
            (touches(cdb, 8192) || (is_flush && count != answered)).then_some(NOT_READY)
        });
        assert!(matches!(scene.host.run(token, read.clone()), Err(ArrayError::Rejected(_))));
    }
    scene.play(|_| None);
    scene.host.run(token, read).unwrap();
}

#[test]
fn no_flush_succeeds_after_a_read_has_taken_a_flushs_error() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.host.run(token, write(0, 1, 4096)).unwrap();
    let mut is_owed = true;
    scene.play(move |cdb| {
        let takes_it = cdb[0] == SYNCHRONIZE_CACHE && std::mem::take(&mut is_owed);
        (takes_it || touches(cdb, 8192)).then_some(NOT_READY)
    });
    assert!(scene.host.run(token, ArrayOp::Read { offset: 8192, len: 4096 }).is_err());
    assert!(scene.host.run(token, ArrayOp::Flush).is_err());
}

/// The error may be that of another write, which the target has lost from its cache.
#[test]
fn a_write_that_has_failed_is_not_reported_as_done_because_a_second_try_works() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.answer_once(WRITE, NOT_READY);
    assert!(matches!(scene.host.run(token, write(0, 1, 512)), Err(ArrayError::Rejected(_))));
}

#[test]
fn a_trim_heals_a_sector_that_it_cannot_read_back_whatever_the_target_says() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    let mut is_bad = true;
    scene.play(move |cdb| {
        is_bad &= !(cdb[..2] == [WRITE_SAME, 0] && touches(cdb, 512));
        (is_bad && cdb[0] == READ && touches(cdb, 512)).then_some(NOT_READY)
    });
    scene
        .host
        .run(token, ArrayOp::Zero { offset: 0, len: 4096, unmap: true, durable: true })
        .unwrap();
    assert!(scene.host.read(token, 0, 4096) == [0; 4096][..]);
}

#[test]
fn a_ragged_end_that_was_refused_once_is_written_beside_a_sector_that_cannot_be_read() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    let mut has_refused = false;
    scene.play(move |cdb| {
        let refuses = cdb[0] == WRITE_SAME && !std::mem::replace(&mut has_refused, true);
        (refuses || (cdb[0] == READ && touches(cdb, 2048))).then_some(NOT_READY)
    });
    let trim = ArrayOp::Zero { offset: 512, len: 512, unmap: true, durable: true };
    assert!(scene.host.run(token, trim.clone()).is_err());
    scene.host.run(token, trim).unwrap();
}

#[test]
fn a_trim_writes_zeros_on_a_thin_lun_whose_store_cannot_unmap() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.host.run(token, write(0, 1, 1 << 20)).unwrap();
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, FLAG]).then_some(Answer::Sense(0x70, 4, 0x4400)));
    let trim = ArrayOp::Zero { offset: 0, len: 1 << 20, unmap: true, durable: false };
    assert!(matches!(scene.host.run(token, trim.clone()), Err(ArrayError::Rejected(_))));
    scene.host.run(token, trim).unwrap();
    assert!(scene.host.read(token, 0, 1 << 20).iter().all(|byte| *byte == 0));
}

#[test]
fn a_trim_that_fails_once_is_tried_again_as_a_trim() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.answer_once(WRITE_SAME, NOT_READY);
    let trim = ArrayOp::Zero { offset: 0, len: 1 << 20, unmap: true, durable: false };
    assert!(scene.host.run(token, trim.clone()).is_err());
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, 0]).then_some(NOT_READY));
    scene.host.run(token, trim).unwrap();
}

fn durable_write() -> ArrayOp {
    ArrayOp::Write { offset: 0, data: vec![1; 512].into(), durable: true }
}

#[test]
fn a_lun_that_rejects_fua_takes_logins_and_durable_writes() {
    let (mut scene, token) = (Scene::new(), token(1, 1));
    scene.play(|cdb| (cdb[..2] == [WRITE, FLAG]).then_some(Answer::Sense(0x70, 5, 0x2400)));
    scene.host.fence(token);
    scene.host.run(token, durable_write()).unwrap();
    assert!(scene.host.read(token, 0, 512) == [1; 512][..]);
}

/// Over a file, LIO answers GOOD to a write with FUA whose sync has failed, and the error is then gone.
#[test]
fn a_durable_write_fails_on_a_target_that_reports_a_failed_sync_only_to_a_flush() {
    let mut scene = Scene::new();
    let mut is_owed = false;
    scene.play(move |cdb| {
        is_owed = if cdb[0] == WRITE { cdb[1] != FLAG } else { is_owed };
        let fails = cdb[0] == SYNCHRONIZE_CACHE && std::mem::take(&mut is_owed);
        fails.then_some(Answer::Sense(0x70, 3, 0x0c00))
    });
    assert_eq!(scene.host.run(token(1, 0), durable_write()), Err(ArrayError::Medium));
    assert!(is_broken(&scene.host.run(token(1, 1), ArrayOp::Fence)));
}

/// Otherwise each try would cost a login, and destage would never learn which block is bad.
#[test]
fn a_sector_that_fails_only_with_a_deferred_error_fails_a_durable_write_and_not_its_session() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    let mut is_owed = false;
    scene.play(move |cdb| {
        std::mem::replace(&mut is_owed, touches(cdb, 0)).then_some(DEFERRED_ERROR)
    });
    assert_eq!(scene.host.run(token, durable_write()), Err(ArrayError::Medium));
    let elsewhere = ArrayOp::Write { offset: 4096, data: vec![1; 512].into(), durable: true };
    scene.host.run(token, elsewhere).unwrap();

    scene.play(|cdb| (cdb[0] == SYNCHRONIZE_CACHE).then_some(DEFERRED_ERROR));
    assert!(is_broken(&scene.host.run(token, durable_write())));
}

#[test]
fn without_abort_a_fence_fails_while_the_target_rejects_its_reset() {
    let mut scene = Scene::new();
    scene.answer_once(RESET, Answer::Refusal(0xff));
    let fenced = scene.host.run(token(2, 0), ArrayOp::Fence);
    assert!(is_broken(&fenced) && format!("{fenced:?}").contains("RESET"), "{fenced:?}");
    scene.host.fence(token(2, 1));
}

#[test]
fn a_bad_sector_with_the_copy_of_the_fence_stops_only_logins_that_find_no_owners_key() {
    let mut scene = Scene::with_room(512);
    let mark = ((DISK_BYTES + JOURNAL_BYTES) / 512).to_be_bytes();
    scene.play(move |cdb| {
        (cdb[0] == READ && cdb[2..10] == mark).then_some(Answer::Sense(0x70, 3, 0x1100))
    });
    assert_eq!(scene.host.run(token(3, 0), ArrayOp::Fence), Err(ArrayError::FirstFence));
    assert_eq!(scene.host.run(token(3, 0), ArrayOp::Probe), Err(ArrayError::FirstCopy));
    scene.host.run(token(3, 0), ArrayOp::Probe).unwrap();
    scene.host.run(token(3, 0), durable_write()).unwrap();

    let stale = || {
        Host::on(scene.volume.clone(), ClientOptions::default()).run(token(2, 0), ArrayOp::Fence)
    };
    assert_eq!(stale(), Err(ArrayError::Fenced));
    scene.san.restart().unwrap();
    assert!(format!("{:?}", stale()).contains("is on a bad sector"));
}

#[test]
fn a_target_with_neither_abort_nor_reset_is_taken_only_after_its_restart_and_gets_no_new_disk() {
    let mut scene = Scene::new();
    scene.play(|cdb| (cdb[0] == RESET).then_some(Answer::Refusal(5)));
    for connection in 0..2 {
        let fenced = scene.host.run(token(2, connection), ArrayOp::Fence);
        assert!(is_broken(&fenced) && format!("{fenced:?}").contains("Restart the"), "{fenced:?}");
    }
    scene.san.restart().unwrap();
    scene.host.fence(token(2, 2));
    scene.host.run(token(2, 2), durable_write()).unwrap();
    scene.san.restart().unwrap();
    let admin = ArrayAdmin::new(ClientOptions::default());
    block_on(admin.give_back(&scene.volume, tandem_log::Epoch(3), async { true })).unwrap();
    let refusal = block_on(admin.adopt(&scene.volume, DISK_BYTES, true)).unwrap_err();
    assert!(refusal.to_string().contains("LOGICAL UNIT RESET"), "{refusal}");
}

#[test]
fn a_trim_with_ragged_ends_needs_no_space_in_a_full_pool() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.host.run(token, write(4096, 1, 8192)).unwrap();
    // Only those two granules are allocated.
    scene.play(|cdb| {
        let allocates = touches(cdb, 3584) || touches(cdb, 12288);
        let is_plain = cdb[0] == WRITE || cdb[..2] == [WRITE_SAME, 0];
        (is_plain && allocates).then_some(Answer::Sense(0x70, 7, 0x2707))
    });
    let trim = ArrayOp::Zero { offset: 512, len: 12288, unmap: true, durable: true };
    // That error may be another write's, so the owner must hear of it.
    assert_eq!(scene.host.run(token, trim.clone()), Err(ArrayError::NoSpace));
    for _ in 0..2 {
        scene.host.run(token, trim.clone()).unwrap();
    }
    assert!(scene.host.read(token, 0, 16384).iter().all(|byte| *byte == 0));

    // Data beside a ragged end stays, and so does space that has been asked for since.
    scene.host.run(token, write(0, 2, 512)).unwrap();
    assert_eq!(scene.host.run(token, trim.clone()), Err(ArrayError::NoSpace));
    assert!(scene.host.read(token, 0, 512) == [2; 512][..]);
    scene.play(|_| None);
    scene
        .host
        .run(token, ArrayOp::Zero { offset: 0, len: 4096, unmap: false, durable: true })
        .unwrap();
    scene.play(|cdb| (cdb[..2] == [WRITE_SAME, FLAG] && touches(cdb, 0)).then_some(NOT_READY));
    scene.host.run(token, trim).unwrap();
}

/// Whether a command would allocate the first granule or the fourth.
fn allocates(cdb: &[u8]) -> bool {
    (cdb[0] == WRITE || cdb[..2] == [WRITE_SAME, 0]) && (touches(cdb, 3584) || touches(cdb, 12288))
}

const RAGGED_TRIM: ArrayOp = ArrayOp::Zero { offset: 512, len: 12288, unmap: true, durable: true };

#[test]
fn a_trim_needs_no_space_on_a_target_that_cannot_say_that_its_pool_is_full() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.host.run(token, write(4096, 1, 8192)).unwrap();
    scene.play(|cdb| allocates(cdb).then_some(NOT_READY));
    assert!(matches!(scene.host.run(token, RAGGED_TRIM), Err(ArrayError::Rejected(_))));
    scene.host.run(token, RAGGED_TRIM).unwrap();
    assert!(scene.host.read(token, 0, 16384).iter().all(|byte| *byte == 0));
}

#[test]
fn a_trim_needs_no_space_without_a_write_cache_once_an_unmap_has_been_seen_to_work() {
    let (mut scene, token) = (Scene::new(), token(1, 0));
    scene.play(|cdb| match cdb[0] {
        MODE_SENSE => Some(Answer::Sense(0x70, 5, 0x2000)),
        _ => allocates(cdb).then_some(NOT_READY),
    });
    // What was zeros before shows nothing.
    let elsewhere = ArrayOp::Zero { offset: 1 << 20, len: 4096, unmap: true, durable: true };
    scene.host.run(token, elsewhere.clone()).unwrap();
    assert_eq!(scene.host.run(token, RAGGED_TRIM), Err(ArrayError::Medium));

    scene.host.run(token, write(1 << 20, 1, 4096)).unwrap();
    scene.host.run(token, elsewhere).unwrap();
    assert!(matches!(scene.host.run(token, RAGGED_TRIM), Err(ArrayError::Rejected(_))));
    scene.host.run(token, RAGGED_TRIM).unwrap();
    assert!(scene.host.read(token, 0, 16384).iter().all(|byte| *byte == 0));
}

#[test]
fn a_trim_needs_no_space_without_a_write_cache_if_an_unmap_worked_as_its_lun_was_added() {
    let (mut scene, token) = (Scene::new(), token(3, 0));
    assert_eq!(scene.add_again(), None);
    scene.play(|cdb| match cdb[0] {
        MODE_SENSE => Some(Answer::Sense(0x70, 5, 0x2000)),
        _ => allocates(cdb).then_some(NOT_READY),
    });
    assert!(matches!(scene.host.run(token, RAGGED_TRIM), Err(ArrayError::Rejected(_))));
    scene.host.run(token, RAGGED_TRIM).unwrap();
}

/// Such a target may also be one that keeps a write in its page cache after its drive has failed it.
#[test]
fn still_open_a_trim_waits_in_a_full_pool_on_a_target_that_reports_no_write_cache() {
    let mut scene = Scene::new();
    scene.play(|cdb| match cdb[0] {
        MODE_SENSE => Some(Answer::Sense(0x70, 5, 0x2000)),
        _ => allocates(cdb).then_some(NOT_READY),
    });
    for _ in 0..2 {
        assert_eq!(scene.host.run(token(1, 0), RAGGED_TRIM), Err(ArrayError::Medium));
    }
}

#[test]
fn no_unmap_stands_in_for_zeros_that_a_target_may_show_from_its_cache() {
    let mut scene = Scene::new();
    // It refuses the zeros once. Then it takes them into its cache, and cannot flush them.
    scene.host.fence(token(2, 0));
    scene.host.run(token(2, 0), write(512, 1, 512)).unwrap();
    let (mut has_refused, mut is_owed) = (false, false);
    scene.play(move |cdb| {
        let is_end = cdb[..2] == [WRITE_SAME, 0];
        let refuses = is_end && !std::mem::replace(&mut has_refused, true);
        is_owed |= is_end && !refuses;
        let fails = cdb[0] == SYNCHRONIZE_CACHE && std::mem::take(&mut is_owed);
        (refuses || fails).then_some(NOT_READY)
    });
    let trim = ArrayOp::Zero { offset: 512, len: 512, unmap: true, durable: true };
    for _ in 0..3 {
        assert_eq!(scene.host.run(token(2, 0), trim.clone()), Err(ArrayError::Medium));
    }
}

#[test]
fn a_look_at_a_silent_portal_ends_when_its_caller_gives_up() {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    let mut connection = runtime.block_on(async {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let uri = format!("iscsi://{}/iqn.2026-01.example:t/1", listener.local_addr().unwrap());
        let (admin, uri) = (ArrayAdmin::new(ClientOptions::default()), uri.parse().unwrap());
        tokio::select! {
            answer = admin.inspect(&uri) => panic!("{answer:?}"),
            accepted = listener.accept() => accepted.unwrap().0.into_std().unwrap(),
        }
    });
    connection.set_nonblocking(false).unwrap();
    connection.set_read_timeout(Some(std::time::Duration::from_secs(60))).unwrap();
    let ended = connection.read_to_end(&mut Vec::new());
    assert!(!ended.is_err_and(|it| it.kind() == io::ErrorKind::WouldBlock), "the login goes on");
}

/// A recovery makes this search of every LUN, so one that never ended would keep all disks closed.
#[test]
fn a_search_for_fences_further_on_gives_up_a_lun_that_stops_answering() {
    let scene = Scene::with_room(8 << 20);
    let (_stall, resumed) = mpsc::channel::<()>();
    scene.play(move |cdb| {
        if cdb[0] == READ {
            let _ = resumed.recv();
        }
        None
    });
    let (volume, (done, result)) = (scene.volume.clone(), mpsc::channel());
    thread::spawn(move || {
        let admin = ArrayAdmin::new(ClientOptions::default());
        done.send(block_on(admin.fences_further_on(&volume)))
    });
    let result = result.recv_timeout(Duration::from_secs(100)).expect("the search ends");
    assert!(matches!(result, Err(AdminError::Unreachable { .. })), "{result:?}");
}

#[test]
fn a_search_for_fences_further_on_waits_for_a_sector_that_is_slow_to_fail() {
    let (scene, mut is_first) = (Scene::with_room(8 << 20), true);
    scene.play(move |cdb| {
        (cdb[0] == READ && std::mem::take(&mut is_first)).then(|| {
            thread::sleep(Duration::from_secs(12));
            Answer::Sense(0x70, 3, 0x1100)
        })
    });
    let admin = ArrayAdmin::new(ClientOptions::default());
    assert_eq!(block_on(admin.fences_further_on(&scene.volume)).unwrap(), []);
}

/// A known issue, which docs/known-issues.md lists.
#[test]
fn still_open_one_sector_that_never_answers_fails_the_search_for_fences_further_on() {
    let scene = Scene::with_room(8 << 20);
    scene.answer_once(READ, Answer::Silence);
    let admin = ArrayAdmin::new(ClientOptions::default());
    let found = block_on(admin.fences_further_on_within(&scene.volume, Duration::from_secs(2)));
    assert!(matches!(found, Err(AdminError::Unreachable { .. })), "the bug is fixed: {found:?}");
}

#[test]
fn a_search_for_a_lost_resize_gives_up_a_lun_that_stops_answering() {
    let scene = Scene::with_room(8 << 20);
    scene.answer_once(READ, Answer::Silence);
    let (spec, (done, result)) = (scene.spec(), mpsc::channel());
    thread::spawn(move || {
        let admin = ArrayAdmin::new(ClientOptions::default());
        done.send(
            block_on(admin.read_facts_after_growth(&spec, tandem_log::Epoch(0), None)).map(drop),
        )
    });
    let result = result.recv_timeout(Duration::from_secs(150)).expect("the search ends");
    assert!(matches!(result, Err(AdminError::Unreachable { .. })), "{result:?}");
}
