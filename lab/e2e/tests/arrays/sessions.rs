//! A former owner's iSCSI sessions, which must not outlast its LUN's reservation.

use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::FileExt;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::mpsc;
use std::thread;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};
use tandem_cluster::harness::{
    Cable, CableFault, Cluster, Door, Reaction, San, TIMEOUT, Valve, wait_until,
};
use tandem_guest::Client;

const BYTES: usize = 1 << 20;
const LUN_BYTES: u64 = 96 << 20;

fn cluster_with_a_disk(uri: &str, flags: &[&str]) -> Result<Cluster> {
    let cluster = crate::cluster().flash_size("64M").set("hold", "1h").up()?;
    let add = ["disk", "add", "vm", "--size", "16M", "--allow-preempt-without-abort", "--volume"];
    cluster.run(&[&add[..], &[uri], flags].concat())?;
    Ok(cluster)
}

fn stale_sessions(cluster: &Cluster) -> Value {
    let shown = cluster.json::<Value>(&["disk", "show", "vm"]);
    shown.map(|it| it["stale_sessions"].clone()).unwrap_or_default()
}

/// Has h1 destage, until a write is held at the valve.
fn hold_destage(cluster: &Cluster, valve: &Valve) -> Result<Client> {
    let mut old = Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?;
    for offset in (0..BYTES).step_by(128 << 10) {
        old.write(offset as u64, &[1; 4096])?;
    }
    // Only destage sends this much. Its next write is held whole.
    valve.allow(6 << 10);
    let mut drain = cluster.command(&["disk", "drain", "vm"]).spawn()?;
    wait_until("destage", || valve.is_holding())?;
    drain.kill().and_then(|()| drain.wait())?;
    Ok(old)
}

/// Kills h1 while its destage is held at the valve, and has h2 overwrite the same place and detach.
fn replace_an_owner_whose_writes_are_held(cluster: &Cluster, valve: &Valve) -> Result<()> {
    hold_destage(cluster, valve)?;
    cluster.kill("h1")?;
    valve.spare_new_connections();

    Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?.write(0, &[2; BYTES])?;
    cluster.force_detach("vm")
}

fn held_writes_do_not_land(san: &San, valve: &Valve) -> Result<()> {
    valve.allow(usize::MAX);
    wait_until("the old owner's session to end", || valve.is_drained())?;
    assert!(std::fs::read(san.lun_path())?.starts_with(&[2; BYTES]));
    Ok(())
}

#[test]
fn a_dead_owners_held_writes_do_not_land_on_a_lun_that_is_mapped_anew() -> Result<()> {
    let san = San::tgt(LUN_BYTES)?;
    let valve = Valve::new(san.portal())?;
    let cluster = cluster_with_a_disk(&san.uri_at(valve.address()), &[])?;
    replace_an_owner_whose_writes_are_held(&cluster, &valve)?;
    wait_until("the sessions' end", || stale_sessions(&cluster) == json!([]))?;
    wait_until("an idle LUN", || san.remap(&san.lun_path()).is_ok())?;
    held_writes_do_not_land(&san, &valve)
}

/// h1's destage is held, and the only portal takes no login after the next fence, so h2 cannot end h1's session.
fn new_data_waits_for_the_end_of_a_held_session(
    san: &San,
    move_disk: impl FnOnce(&Cluster) -> Result<Client>,
    meanwhile: impl FnOnce() -> Result<()>,
) -> Result<()> {
    let valve = Valve::new(san.portal())?;
    let door = Door::new(valve.address())?;
    let cluster = cluster_with_a_disk(&san.uri_at(door.address()), &[])?;
    hold_destage(&cluster, &valve)?;
    valve.spare_new_connections();
    door.react_to(b"TNDMFNC1", Reaction::Shut);
    let mut guest = move_disk(&cluster)?;
    guest.write(0, &[2; BYTES])?;

    let mut drain = cluster.command(&["disk", "drain", "vm"]).spawn()?;
    let is_on_lun = || std::fs::read(san.lun_path()).is_ok_and(|it| it[..BYTES].contains(&2));
    let says_why = |status: Value| status.to_string().contains("the end of h1's sessions");
    wait_until("destage to write or wait", || is_on_lun() || cluster.status().is_ok_and(says_why))?;
    assert!(!is_on_lun(), "a held write could land on this");
    drain.kill().and_then(|()| drain.wait())?;
    assert_eq!(stale_sessions(&cluster), json!(["h1"]));

    meanwhile()?;
    valve.allow(usize::MAX);
    wait_until("the old owner's session to end", || valve.is_drained())?;
    door.open();
    cluster.drain("vm")?;
    held_writes_do_not_land(san, &valve)
}

fn take_over(cluster: &Cluster) -> Result<Client> {
    cluster.kill("h1")?;
    Ok(Client::connect(&cluster.force_attach("vm", "h2")?.nbd, TIMEOUT)?)
}

#[test]
fn a_lun_that_is_mapped_anew_while_a_dead_owner_is_listed_loses_nothing() -> Result<()> {
    let san = San::tgt(LUN_BYTES)?;
    let remap = || wait_until("an idle LUN", || san.map_anew().is_ok());
    new_data_waits_for_the_end_of_a_held_session(&san, take_over, remap)
}

#[test]
fn new_data_waits_for_the_end_of_a_dead_owners_session_on_lio() -> Result<()> {
    new_data_waits_for_the_end_of_a_held_session(&San::lio(LUN_BYTES)?, take_over, || Ok(()))
}

#[test]
fn a_dead_owners_held_writes_do_not_land_after_a_takeover_with_one_portal_down() -> Result<()> {
    let san = San::tgt(LUN_BYTES)?;
    let (valve, second) = (Valve::new(san.portal())?, Door::new(san.portal())?);
    let first = Door::new(valve.address())?;
    let portal = ["--portal", &second.address().to_string()];
    let cluster = cluster_with_a_disk(&san.uri_at(first.address()), &portal)?;
    second.shut();
    hold_destage(&cluster, &valve)?;
    first.shut();
    second.open();
    take_over(&cluster)?.write(0, &[2; BYTES])?;
    cluster.drain("vm")?;
    assert_eq!(stale_sessions(&cluster), json!(["h1"]));
    wait_until("an idle LUN", || san.remap(&san.lun_path()).is_ok())?;
    held_writes_do_not_land(&san, &valve)
}

/// h1 keeps the disk, and goes on in another session than the one whose write is held.
#[test]
fn an_owners_own_held_writes_do_not_land_on_a_lun_that_is_mapped_anew() -> Result<()> {
    let san = San::tgt(LUN_BYTES)?;
    let valve = Valve::new(san.portal())?;
    let cluster = crate::cluster().flash_size("64M").set("hold", "1h");
    let cluster = cluster.set("array_deadline", "2s").up()?;
    cluster.run(&adding(&san.uri_at(valve.address())))?;
    hold_destage(&cluster, &valve)?;
    valve.spare_new_connections();
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[2; BYTES])?;
    cluster.drain("vm")?;
    wait_until("an idle LUN", || san.map_anew().is_ok())?;
    held_writes_do_not_land(&san, &valve)
}

#[test]
fn a_dead_owners_held_writes_do_not_land_on_the_lun_of_a_removed_disk() -> Result<()> {
    let san = San::lio(LUN_BYTES)?;
    let valve = Valve::new(san.portal())?;
    let cluster = cluster_with_a_disk(&san.uri_at(valve.address()), &[])?;
    replace_an_owner_whose_writes_are_held(&cluster, &valve)?;
    cluster.run(&["disk", "remove", "vm"])?;
    held_writes_do_not_land(&san, &valve)
}

#[test]
fn a_dead_owners_held_writes_do_not_land_on_a_lun_whose_disk_is_added_again() -> Result<()> {
    let san = San::tgt(LUN_BYTES)?;
    let (valve, cable) = (Valve::new(san.portal())?, Cable::new(san.portal())?);
    let (uri, second) = (san.uri_at(valve.address()), cable.address().to_string());
    let cluster = cluster_with_a_disk(&uri, &[])?;
    hold_destage(&cluster, &valve)?;
    cluster.kill_together(&["h1", "h2", "h3", "etcd"])?;
    valve.spare_new_connections();

    let other = crate::cluster().hosts(2).flash_size("64M").up()?;
    let add = ["disk", "add", "vm", "--size", "16M", "--allow-preempt-without-abort", "--recover"];
    let add = [&add[..], &["--volume", &uri, "--portal", &second]].concat();
    cable.fail(CableFault::Closed)?;
    let refusal = other.refusal(&add)?;
    assert!(refusal.contains("keeps its reservation") && refusal.contains(&second), "{refusal}");
    cable.mend();
    other.run(&add)?;
    std::fs::File::options().write(true).open(san.lun_path())?.write_all(&[2; BYTES])?;
    held_writes_do_not_land(&san, &valve)
}

/// The disk is detached, and h1 is dead and listed, because the second portal is down.
fn lose_an_owner_while_a_portal_is_down() -> Result<(San, Cable, Cluster)> {
    let san = San::tgt(LUN_BYTES)?;
    let cable = Cable::new(san.portal())?;
    let cluster = cluster_with_a_disk(&san.uri(), &["--portal", &cable.address().to_string()])?;
    cluster.attach("vm", "h1")?;
    assert!(cluster.refusal(&["disk", "vouch", "vm", "--host", "h1"])?.contains("still the owner"));
    cable.fail(CableFault::Closed)?;
    cluster.kill("h1")?;
    cluster.force_attach("vm", "h2")?;
    cluster.detach("vm")?;
    wait_until("h2 to leave", || stale_sessions(&cluster) == json!(["h1"]))?;
    Ok((san, cable, cluster))
}

#[test]
fn a_host_whose_sessions_cannot_be_ended_keeps_the_reservation_until_the_operator_vouches()
-> Result<()> {
    let (_san, cable, cluster) = lose_an_owner_while_a_portal_is_down()?;
    let status = cluster.status()?;
    let mut problems = status["problems"].as_array().into_iter().flatten();
    let problem = problems.find(|it| it["code"] == "stale-sessions").expect("status names it");
    assert_eq!((&problem["hosts"], &problem["disks"]), (&json!(["h1"]), &json!(["vm"])));

    let refusal = cluster.refusal(&["disk", "remove", "vm"])?;
    assert!(refusal.contains(&cable.address().to_string()), "{refusal}");
    assert!(refusal.contains("tandem disk vouch vm --host h1"), "{refusal}");
    assert!(!refusal.contains(San::PASSWORD));
    cluster.refusal(&["disk", "vouch", "vm", "--host", "h9"])?;
    for _ in 0..2 {
        cluster.run(&["disk", "vouch", "vm", "--host", "h1"])?;
    }
    assert_eq!(stale_sessions(&cluster), json!([]));
    cluster.run(&["disk", "remove", "vm"]).map(drop)
}

fn keep_only_the_first_portal(cluster: &Cluster, portal: SocketAddr) -> Result<()> {
    cluster.run(&["disk", "set", "vm", "--portal", &portal.to_string()]).map(drop)
}

#[test]
fn a_former_owner_stays_listed_for_a_portal_that_is_taken_away() -> Result<()> {
    let (san, cable, cluster) = lose_an_owner_while_a_portal_is_down()?;
    keep_only_the_first_portal(&cluster, san.portal())?;
    assert!(cluster.refusal(&["disk", "remove", "vm"])?.contains(&cable.address().to_string()));
    cable.mend();
    cluster.run(&["disk", "remove", "vm"]).map(drop)
}

#[test]
fn an_owner_whose_writes_were_all_answered_needs_no_login_at_a_portal_that_is_taken_away()
-> Result<()> {
    let san = San::tgt(LUN_BYTES)?;
    let cable = Cable::new(san.portal())?;
    let cluster = cluster_with_a_disk(&san.uri(), &["--portal", &cable.address().to_string()])?;
    cluster.attach("vm", "h1")?;
    cable.fail(CableFault::Closed)?;
    keep_only_the_first_portal(&cluster, san.portal())?;
    wait_until("h1 to leave that portal", || stale_sessions(&cluster) == json!([]))
}

#[test]
fn an_owners_held_writes_at_a_portal_that_is_taken_away_do_not_land() -> Result<()> {
    let san = San::lio(LUN_BYTES)?;
    let (first, valve) = (Cable::new(san.portal())?, Valve::new(san.second_portal())?);
    let second = ["--portal", &valve.address().to_string()];
    let cluster = cluster_with_a_disk(&san.uri_at(first.address()), &second)?;
    first.fail(CableFault::Closed)?;
    let mut guest = hold_destage(&cluster, &valve)?;
    valve.spare_new_connections();
    first.mend();
    keep_only_the_first_portal(&cluster, first.address())?;
    guest.write(0, &[2; BYTES])?;
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    held_writes_do_not_land(&san, &valve)
}

#[test]
fn a_portal_that_comes_back_needs_no_operator() -> Result<()> {
    let (_san, cable, cluster) = lose_an_owner_while_a_portal_is_down()?;
    cable.mend();
    wait_until("the sessions' end", || stale_sessions(&cluster) == json!([]))
}

#[test]
fn a_removal_ends_the_sessions_that_no_host_is_left_to_end() -> Result<()> {
    let (_san, cable, cluster) = lose_an_owner_while_a_portal_is_down()?;
    cluster.kill("h2")?;
    cable.mend();
    assert_eq!(stale_sessions(&cluster), json!(["h1"]));
    cluster.run(&["disk", "remove", "vm"]).map(drop)
}

/// A command that has been taken off the wire, with its connection to the target.
struct Held {
    pdu: Vec<u8>,
    target: TcpStream,
    /// Ends when the target has answered it, or has closed the connection.
    answers: thread::JoinHandle<()>,
}

impl Held {
    fn deliver(mut self) {
        let _ = self.target.write_all(&self.pdu);
        self.answers.join().expect("it does not panic");
    }
}

/// The NOP-Out for a NOP-In. It has the same LUN and tags, and the sequence numbers that the target expects.
fn answer_to_ping(ping: &[u8]) -> Vec<u8> {
    let flags = [0x40, 0x80, 0, 0, 0, 0, 0, 0];
    [&flags, &ping[8..24], &ping[28..32], &ping[24..28], &[0; 16]].concat()
}

/// A portal that holds each write whose data `is_wanted`, and hangs up on its sender if it `cuts`.
fn holding_portal(
    target: SocketAddr,
    is_wanted: fn(&[u8]) -> bool,
    cuts: bool,
) -> Result<(SocketAddr, mpsc::Receiver<Held>)> {
    editing_portal(target, |_| (), is_wanted, cuts)
}

/// The same, and it may `edit` each header first.
fn editing_portal(
    target: SocketAddr,
    edit: fn(&mut [u8]),
    is_wanted: fn(&[u8]) -> bool,
    cuts: bool,
) -> Result<(SocketAddr, mpsc::Receiver<Held>)> {
    let (listener, (hold, held)) = (TcpListener::bind("127.0.0.1:0")?, mpsc::channel());
    let address = listener.local_addr()?;
    let relay = move |mut initiator: TcpStream| -> io::Result<()> {
        let mut target = TcpStream::connect(target)?;
        initiator.set_nodelay(true).and(target.set_nodelay(true))?;
        let (mut from, mut back) = (target.try_clone()?, initiator.try_clone()?);
        let (stop, stopped) = mpsc::channel();
        let answers = thread::spawn(move || {
            let mut buffer = vec![0; 1 << 16];
            let mut is_holding = false;
            while let Ok(len @ 1..) = from.read(&mut buffer) {
                is_holding |= stopped.try_recv().is_ok();
                let passed_on = match &buffer[..len] {
                    answer if !is_holding => back.write_all(answer),
                    // LIO would end a session that left its pings unanswered.
                    ping @ [0x20, ..] => from.write_all(&answer_to_ping(ping)),
                    _ => break,
                };
                if passed_on.is_err() {
                    break;
                }
            }
            let _ = back.shutdown(Shutdown::Both);
        });
        let mut pdu = vec![0; 48];
        while initiator.read_exact(&mut pdu[..48]).is_ok() {
            let data_bytes = u32::from_be_bytes([0, pdu[5], pdu[6], pdu[7]]) as usize;
            pdu.resize(48 + data_bytes.next_multiple_of(4), 0);
            initiator.read_exact(&mut pdu[48..])?;
            // LIO takes the first choice, and this reads no digests.
            let (offer, plain) = (b"HeaderDigest=CRC32C,None", b"HeaderDigest=None,CRC32C");
            let is_login = pdu[0] & 0x3f == 3;
            if is_login && let Some(at) = pdu.windows(offer.len()).position(|it| it == offer) {
                pdu[at..][..plain.len()].copy_from_slice(plain);
            }
            edit(&mut pdu[..48]);
            if is_wanted(&pdu[48..]) {
                let _ = (stop.send(()), hold.send(Held { pdu, target, answers }));
                return if cuts { initiator.shutdown(Shutdown::Both) } else { Ok(()) };
            }
            target.write_all(&pdu)?;
        }
        target.shutdown(Shutdown::Both)
    };
    thread::spawn(move || {
        for initiator in listener.incoming().flatten() {
            let relay = relay.clone();
            thread::spawn(move || relay(initiator));
        }
    });
    Ok((address, held))
}

fn adding(uri: &str) -> [&str; 8] {
    ["disk", "add", "vm", "--size", "16M", "--allow-preempt-without-abort", "--volume", uri]
}

/// On tgt a removal's reset would fail one held write anyway, so this looks at the session.
#[test]
fn the_session_of_a_disk_add_whose_write_is_held_does_not_outlast_its_disk() -> Result<()> {
    let cluster = crate::cluster().hosts(2).flash_size("64M").up()?;
    for is_killed in [true, false] {
        let san = San::tgt(LUN_BYTES)?;
        let is_trial = |data: &[u8]| data.starts_with(b"TNDMTRY1");
        let (portal, held) = holding_portal(san.portal(), is_trial, !is_killed)?;
        let mut command = cluster.command(&adding(&san.uri_at(portal))).spawn()?;
        let held = held.recv()?;
        if is_killed {
            command.kill()?;
        }
        assert_eq!(command.wait()?.success(), !is_killed);
        cluster.entry("vm").map(|entry| assert!(is_killed || entry.logins.is_empty()))?;
        assert_eq!(stale_sessions(&cluster), json!([]));
        cluster.run(&["disk", "remove", "vm"])?;
        wait_until("the target to end that session", || held.answers.is_finished())?;
    }
    Ok(())
}

/// A unit attention fails such a write, unless the LUN's next user has taken that. So this looks at the session.
fn a_removals_held_write_ends_with_its_disk(san: &San, is_killed: bool) -> Result<()> {
    static IS_ARMED: AtomicBool = AtomicBool::new(false);
    let is_fence = |data: &[u8]| data.starts_with(b"TNDMFNC1") && IS_ARMED.swap(false, SeqCst);
    let (portal, held) = holding_portal(san.portal(), is_fence, !is_killed)?;
    let cluster = cluster_with_a_disk(&san.uri_at(portal), &[])?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    cluster.force_detach("vm")?;
    wait_until("h1 to leave", || stale_sessions(&cluster) == json!([]))?;

    IS_ARMED.store(true, SeqCst);
    let mut command = cluster.command(&["disk", "remove", "vm"]).spawn()?;
    let held = held.recv()?;
    if is_killed {
        command.kill()?;
    }
    assert_eq!(command.wait()?.success(), !is_killed);
    cluster.run(&["disk", "remove", "vm"])?;
    wait_until("the target to end that session", || held.answers.is_finished())?;
    // This is refused if the LUN is still reserved.
    cluster.run(&adding(&san.uri())).map(drop)
}

#[test]
fn the_session_of_a_disk_remove_whose_write_is_held_does_not_outlast_its_disk() -> Result<()> {
    for is_killed in [true, false] {
        a_removals_held_write_ends_with_its_disk(&San::tgt(LUN_BYTES)?, is_killed)?;
    }
    Ok(())
}

#[test]
fn removals_of_one_disk_at_once_all_succeed_on_a_slow_lun() -> Result<()> {
    static IS_SLOW: AtomicBool = AtomicBool::new(false);
    let delay = |_: &[u8]| {
        thread::sleep(Duration::from_millis(if IS_SLOW.load(SeqCst) { 10 } else { 0 }));
        false
    };
    let san = San::tgt(LUN_BYTES)?;
    let (portal, _) = holding_portal(san.portal(), delay, false)?;
    let cluster = cluster_with_a_disk(&san.uri_at(portal), &["--policy", "write-through"])?;
    // Each removal then reads the journal, which gives the others time to overtake it.
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    cluster.force_detach("vm")?;
    IS_SLOW.store(true, SeqCst);
    let commands = [(); 3].map(|()| cluster.command(&["disk", "remove", "vm"]).spawn());
    let statuses = commands.map(|it| it?.wait());
    for status in statuses {
        assert!(status?.success());
    }
    Ok(())
}

#[test]
fn the_trial_of_a_luns_fence_sends_no_data_that_could_be_held() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, crate::cluster().hosts(2).flash_size("64M").up()?);
    let lun = std::fs::File::options().write(true).open(san.lun_path())?;
    lun.write_all_at(b"old data", 0)?;
    let (portal, held) = holding_portal(san.portal(), |data| data.starts_with(b"old data"), false)?;
    let mut command = cluster.command(&adding(&san.uri_at(portal))).spawn()?;
    let mut write = None;
    wait_until("the command to end, or to write", || {
        write = held.try_recv().ok();
        write.is_some() || command.try_wait().is_ok_and(|it| it.is_some())
    })?;
    command.kill().and_then(|()| command.wait())?;
    if write.is_some() {
        cluster.run(&adding(&san.uri()))?;
    }
    cluster.run(&["disk", "remove", "vm"])?;
    lun.write_all_at(b"new data", 0)?;
    let was_sent = write.map(Held::deliver).is_some();
    assert!(std::fs::read(san.lun_path())?.starts_with(b"new data") && !was_sent);
    Ok(())
}

#[test]
fn a_lun_stays_reserved_while_its_disk_is_added_again_without_one_of_its_portals() -> Result<()> {
    let san = San::lio_with_three_groups(LUN_BYTES)?;
    let valve = Valve::new(san.second_portal())?;
    let cluster = cluster_with_a_disk(&san.uri_at(valve.address()), &[])?;
    hold_destage(&cluster, &valve)?;
    cluster.kill_together(&["h1", "h2", "h3", "etcd"])?;

    let other = crate::cluster().flash_size("64M").up()?;
    other.run(&[&adding(&san.uri())[..], &["--recover"]].concat())?;
    let (array, uri) = (tandem_array::ArrayAdmin::new(Default::default()), san.uri());
    let volume = tandem_protocol::Volume { uri, identity: None, journal_bytes: 64 << 20 };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    assert!(runtime.block_on(array.lay_out_if_reserved(&volume, 16 << 20))?.is_some());
    std::fs::File::options().write(true).open(san.lun_path())?.write_all(&[2; BYTES])?;
    held_writes_do_not_land(&san, &valve)?;

    other.run(&["recover", "--yes", "--accept-loss", "vm"])?;
    other.run(&["disk", "attach", "vm", "--host", "h1", "--accept-loss"]).map(drop)
}

/// Checks that the LUN stays reserved until the operator has vouched for the sessions that nothing records.
fn is_given_back_only_on_a_vouch(cluster: &Cluster, san: &San) -> Result<()> {
    let refusal = cluster.refusal(&["disk", "remove", "vm"])?;
    assert!(refusal.contains("keeps its reservation"), "{refusal}");
    let other = ["disk", "add", "other", "--size", "16M", "--allow-preempt-without-abort"];
    let taken = cluster.refusal(&[&other[..], &["--volume", &san.uri()]].concat())?;
    assert!(taken.contains("another Tandem disk"), "{taken}");
    let vouch = refusal.split('`').find_map(|it| it.strip_prefix("tandem disk vouch "));
    let arguments = vouch.expect("it names the next step").split(' ');
    cluster.run(&Vec::from_iter(["disk", "vouch"].into_iter().chain(arguments)))?;
    cluster.run(&["disk", "remove", "vm"])?;
    cluster.run(&adding(&san.uri())).map(drop)
}

/// Returns another cluster, which has brought the disk back through the target's own portal, and has used it.
fn recover_elsewhere(san: &San) -> Result<Cluster> {
    let other = crate::cluster().flash_size("64M").up()?;
    other.run(&[&adding(&san.uri())[..], &["--recover"]].concat())?;
    other.run(&["recover", "--yes", "--accept-loss", "vm"])?;
    other.run(&["disk", "attach", "vm", "--host", "h1", "--accept-loss"])?;
    Client::connect(&other.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[2; BYTES])?;
    other.force_detach("vm").map(|()| other)
}

#[test]
fn a_recovered_disks_lun_is_not_given_back_while_a_portal_that_was_left_out_holds_writes()
-> Result<()> {
    let san = San::lio_with_three_groups(LUN_BYTES)?;
    let valve = Valve::new(san.second_portal())?;
    let cluster = cluster_with_a_disk(&san.uri_at(valve.address()), &[])?;
    hold_destage(&cluster, &valve)?;
    cluster.kill_together(&["h1", "h2", "h3", "etcd"])?;

    let other = recover_elsewhere(&san)?;
    other.refusal(&["disk", "remove", "vm"])?;
    held_writes_do_not_land(&san, &valve)?;
    is_given_back_only_on_a_vouch(&other, &san)
}

static HOLDS_A_FENCE: AtomicBool = AtomicBool::new(false);

/// Returns a cluster whose disk is attached through a portal that [`interrupt`] can use.
fn a_disk_whose_fence_can_be_held(san: &San) -> Result<(Cluster, mpsc::Receiver<Held>)> {
    let is_fence = |data: &[u8]| data.starts_with(b"TNDMFNC1") && HOLDS_A_FENCE.swap(false, SeqCst);
    let (portal, writes) = holding_portal(san.portal(), is_fence, false)?;
    let cluster = cluster_with_a_disk(&san.uri_at(portal), &[])?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(0, &[1; 4096])?;
    cluster.drain("vm")?;
    Ok((cluster, writes))
}

/// Kills a command while its write of the fence's copy is held.
fn interrupt(cluster: &Cluster, writes: &mpsc::Receiver<Held>, arguments: &[&str]) -> Result<Held> {
    HOLDS_A_FENCE.store(true, SeqCst);
    let mut command = cluster.command(arguments).spawn()?;
    let held = writes.recv()?;
    command.kill().and_then(|()| command.wait())?;
    Ok(held)
}

#[test]
fn a_discarded_disks_lun_is_not_given_back_while_the_discards_write_is_held() -> Result<()> {
    let san = San::tgt(LUN_BYTES)?;
    let (cluster, writes) = a_disk_whose_fence_can_be_held(&san)?;
    cluster.force_detach("vm")?;
    let discard = ["disk", "remove", "vm", "--discard"];
    let _held = interrupt(&cluster, &writes, &discard)?;
    cluster.run(&discard)?;
    is_given_back_only_on_a_vouch(&recover_elsewhere(&san)?, &san)
}

/// It has room for a disk whose data covers the place of the first disk's copy of the fence.
const LARGER_LUN_BYTES: u64 = 160 << 20;

/// Gives the LUN back, has a larger disk's guest write where the fence's copy was, and then delivers `held`.
fn a_held_fence_spares_the_next_disk(cluster: &Cluster, san: &San, held: Held) -> Result<()> {
    let lun = std::fs::read(san.lun_path())?;
    let copy = lun.chunks(512).position(|it| it.starts_with(b"TNDMFNC1")).expect("it has one");
    let (place, uri) = (copy as u64 * 512, san.uri());
    let add =
        ["disk", "add", "vm", "--size", "88M", "--allow-preempt-without-abort", "--volume", &uri];
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    cluster.run(&add)?;
    Client::connect(&cluster.attach("vm", "h1")?.nbd, TIMEOUT)?.write(place, &[7; 4096])?;
    cluster.force_detach("vm")?;
    cluster.run(&["disk", "remove", "vm"])?;
    // On LIO this takes the unit attention that would have failed the held write.
    cluster.run(&add)?;
    assert!(!held.answers.is_finished(), "its session has ended, so nothing is tested");
    held.deliver();
    let mut sector = [0; 512];
    std::fs::File::open(san.lun_path())?.read_exact_at(&mut sector, place)?;
    assert!(sector == [7; 512], "the guest's data now starts with {}", sector[..8].escape_ascii());
    Ok(())
}

/// Restarts everything with an empty etcd, and waits until a recovery could rebuild the disk.
fn lose_etcd(cluster: &Cluster) -> Result<()> {
    cluster.kill_together(&["h1", "h2", "h3", "etcd"])?;
    cluster.replace_etcd_data(None)?;
    ["etcd", "h1", "h2", "h3"].into_iter().try_for_each(|process| cluster.start(process))?;
    wait_until("every host's ledger", || {
        let plan = cluster.command(&["recover", "--json"]).output();
        let plan = plan.ok().and_then(|it| serde_json::from_slice::<Value>(&it.stdout).ok());
        plan.is_some_and(|it| it["waiting_for"] == json!({}) && it["disks"][0]["name"] == "vm")
    })
}

fn an_interrupted_discard_spares_the_next_disk(san: &San, loses_etcd: bool) -> Result<()> {
    let (cluster, writes) = a_disk_whose_fence_can_be_held(san)?;
    cluster.force_detach("vm")?;
    let held = interrupt(&cluster, &writes, &["disk", "remove", "vm", "--discard"])?;
    if loses_etcd {
        lose_etcd(&cluster)?;
    }
    cluster.run(&["recover", "--yes", "--accept-loss", "vm"])?;
    a_held_fence_spares_the_next_disk(&cluster, san, held)
}

#[test]
fn an_interrupted_discard_spares_the_next_disk_on_tgt() -> Result<()> {
    an_interrupted_discard_spares_the_next_disk(&San::tgt(LARGER_LUN_BYTES)?, false)
}

#[test]
fn an_interrupted_discard_spares_the_next_disk_on_lio_although_etcd_is_lost() -> Result<()> {
    an_interrupted_discard_spares_the_next_disk(&San::lio(LARGER_LUN_BYTES)?, true)
}

fn an_interrupted_recovery_spares_the_next_disk(san: &San) -> Result<()> {
    let (cluster, writes) = a_disk_whose_fence_can_be_held(san)?;
    lose_etcd(&cluster)?;
    let held = interrupt(&cluster, &writes, &["recover", "--yes"])?;
    lose_etcd(&cluster)?;
    cluster.run(&["recover", "--yes"])?;
    a_held_fence_spares_the_next_disk(&cluster, san, held)
}

#[test]
fn an_interrupted_recovery_spares_the_next_disk_on_tgt_although_etcd_is_lost_again() -> Result<()> {
    an_interrupted_recovery_spares_the_next_disk(&San::tgt(LARGER_LUN_BYTES)?)
}

#[test]
fn an_interrupted_recovery_spares_the_next_disk_on_lio_although_etcd_is_lost_again() -> Result<()> {
    an_interrupted_recovery_spares_the_next_disk(&San::lio(LARGER_LUN_BYTES)?)
}

#[test]
fn a_lun_whose_trial_had_to_send_data_is_given_back_only_on_a_vouch() -> Result<()> {
    // No reservation stops a READ(16), so the target seems to take an empty WRITE(16). And it
    // seems to lack COMPARE AND WRITE.
    let take_empty_writes = |header: &mut [u8]| {
        if header[0] & 0x3f == 1 && header[32] == 0x8a && header[42..46] == [0; 4] {
            header[32] = 0x88;
        } else if header[0] & 0x3f == 1 && header[32] == 0x89 {
            header[32] = 0x9d;
        }
    };
    let san = San::tgt(LUN_BYTES)?;
    let (portal, _) = editing_portal(san.portal(), take_empty_writes, |_| false, false)?;
    let cluster = cluster_with_a_disk(&san.uri_at(portal), &[])?;
    cluster.attach("vm", "h1")?;
    cluster.detach("vm")?;
    is_given_back_only_on_a_vouch(&cluster, &san)
}

/// Runs `commands` through a portal, and checks that they sent nothing which another initiator could notice.
fn leaves_the_luns_user_alone(san: &San, commands: impl FnOnce(&str) -> Result<()>) -> Result<()> {
    static HAS_DISTURBED: AtomicBool = AtomicBool::new(false);
    let watch = |header: &mut [u8]| {
        let (opcode, cdb) = (header[0] & 0x3f, &header[32..]);
        // A task management function, a RESERVE, or a WRITE or WRITE SAME.
        let is_reserve = cdb[0] == 0x5f && cdb[1] & 0x1f == 1;
        let disturbs =
            opcode == 2 || (opcode == 1 && (is_reserve || [0x89, 0x8a, 0x93].contains(&cdb[0])));
        HAS_DISTURBED.fetch_or(disturbs, SeqCst);
    };
    let (portal, _) = editing_portal(san.portal(), watch, |_| false, false)?;
    commands(&san.uri_at(portal))?;
    assert!(!HAS_DISTURBED.load(SeqCst));
    Ok(())
}

#[test]
fn a_refused_disk_add_neither_reserves_nor_resets_the_lun() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, crate::cluster().hosts(2).flash_size("64M").up()?);
    let lun = std::fs::File::options().write(true).open(san.lun_path())?;
    leaves_the_luns_user_alone(&san, |uri| {
        let refusal = cluster.refusal(&["disk", "add", "vm", "--size", "16M", "--volume", uri])?;
        assert!(refusal.contains("no PREEMPT AND ABORT"), "{refusal}");
        let refusal = cluster.refusal(&[&adding(uri)[..], &["--recover"]].concat())?;
        assert!(refusal.contains("nothing to recover"), "{refusal}");
        for (offset, why) in [(20 << 20, "would overwrite"), (90 << 20, "--size")] {
            lun.write_all_at(b"data", offset)?;
            let refusal = cluster.refusal(&adding(uri))?;
            assert!(refusal.contains(why), "{refusal}");
            lun.write_all_at(&[0; 4], offset)?;
        }
        Ok(())
    })?;
    let other = ["disk", "add", "other", "--size", "16M", "--allow-preempt-without-abort"];
    cluster.run(&[&other[..], &["--volume", &san.uri()]].concat())?;
    leaves_the_luns_user_alone(&san, |uri| {
        let refusal = cluster.refusal(&[&adding(uri)[..], &["--force"]].concat())?;
        assert!(refusal.contains("other"), "{refusal}");
        Ok(())
    })
}

#[test]
fn a_dry_run_of_disk_add_checks_the_lun_and_neither_disturbs_nor_adds_it() -> Result<()> {
    let (san, cluster) = (San::tgt(LUN_BYTES)?, crate::cluster().hosts(2).flash_size("64M").up()?);
    leaves_the_luns_user_alone(&san, |uri| {
        let disk: Value = cluster.json(&[&adding(uri)[..], &["--dry-run"]].concat())?;
        assert_eq!(disk["size"], 16 << 20);
        let strict = ["disk", "add", "vm", "--size", "16M", "--dry-run", "--volume", uri];
        assert!(cluster.refusal(&strict)?.contains("no PREEMPT AND ABORT"));
        Ok(())
    })?;
    cluster.refusal(&["disk", "show", "vm"])?;
    cluster.run(&adding(&san.uri()))?;
    cluster.attach("vm", "h1")?;
    cluster.run(&[&adding(&san.uri())[..], &["--dry-run"]].concat()).map(drop)
}
