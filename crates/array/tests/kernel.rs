//! LUNs on kernel paths, over FCoE. A boot is slow, so each test plays several stories on one guest.
#![allow(clippy::unwrap_used)]

mod common;

use std::cell::Cell;
use std::fs::File;
use std::io::{self, Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::Path;
use std::thread;
use std::time::Duration;

use common::{Array, Hold, Host, block_on, is_broken, token, write};
use tandem_array::{AdminError, ArrayAdmin, ClientOptions, VolumeUri, initiator_name};
use tandem_cluster::harness::{Fabric, Transport, Valve, wait_for, wait_until};
use tandem_log::DiskId;
use tandem_protocol::{
    ArrayOp, DiskSpec, JOURNAL_BYTES, OpId, SessionsOf, Token, Volume, VolumeId,
};

const DISK_BYTES: u64 = 32 << 20;
const CARRIER: (&str, &str) = ("tandem-scsi-carrier", env!("CARGO_BIN_EXE_tandem-scsi-carrier"));
/// What [`Fabric::hold_writes`] holds starts with this.
const OLD: u8 = 1;

/// A LUN as `disk add` leaves it.
struct Site {
    fabric: Fabric,
    volume: Volume,
    /// How many hosts the contract has asked for.
    hosts: Cell<usize>,
}

fn unadded() -> Volume {
    let identity = Some(VolumeId(Fabric::URI.replace("scsi://", "")));
    Volume { uri: Fabric::URI.into(), identity, journal_bytes: JOURNAL_BYTES }
}

impl Site {
    /// Its LUN has yet to be added.
    fn boot(transport: Transport, hosts: usize, programs: &[(&str, &str)]) -> Self {
        let fabric = Fabric::start(transport, hosts, DISK_BYTES + JOURNAL_BYTES, programs).unwrap();
        Self { fabric, volume: unadded(), hosts: Cell::default() }
    }

    fn start(hosts: usize, programs: &[(&str, &str)]) -> Self {
        let mut site = Self::boot(Transport::Fcoe, hosts, programs);
        site.volume = site.add().unwrap();
        site
    }

    fn options(&self, carriers: SocketAddr) -> ClientOptions {
        ClientOptions {
            scsi_socket: Some(self.fabric.socket_to(carriers).unwrap()),
            ..Default::default()
        }
    }

    fn admin(&self) -> ArrayAdmin {
        ArrayAdmin::new(self.options(self.fabric.carriers(1)))
    }

    fn add(&self) -> Result<Volume, AdminError> {
        block_on(self.admin().adopt(&unadded(), DISK_BYTES, false)).map(|it| it.volume)
    }

    /// A new run of a host's daemon.
    fn daemon(&self, host: usize) -> Host {
        Host::on(self.volume.clone(), self.options(self.fabric.carriers(host)))
    }

    /// The same, with a valve before its carriers.
    fn holdable_daemon(&self, host: usize) -> (Host, Valve) {
        let valve = Valve::new(self.fabric.carriers(host)).unwrap();
        (Host::on(self.volume.clone(), self.options(valve.address())), valve)
    }

    fn next_host(&self) -> usize {
        self.hosts.update(|count| count + 1);
        self.hosts.get()
    }

    fn run(&self, script: &str) -> String {
        self.fabric.run(script).unwrap()
    }

    /// The fabric through which host 1 holds the reservation, and the other.
    fn fabrics(&self) -> (u8, u8) {
        let holding = self.run("holding_fabric 1").parse().unwrap();
        (holding, 3 - holding)
    }

    fn first_byte(&self) -> u8 {
        let mut byte = [0];
        File::open(self.fabric.lun_path()).unwrap().read_exact_at(&mut byte, 0).unwrap();
        byte[0]
    }

    fn play(&self, name: &str, story: impl FnOnce(&Self)) {
        eprintln!("{name}");
        self.hosts.set(0);
        self.fabric.wipe().unwrap();
        story(self);
    }
}

impl Array for Site {
    fn allocated_bytes(&self) -> u64 {
        self.fabric.lun_path().metadata().unwrap().blocks() * 512
    }

    fn host(&self) -> Host {
        self.daemon(self.next_host())
    }

    fn holdable_host(&self) -> (Host, impl Hold) {
        let (host, valve) = self.holdable_daemon(self.next_host());
        (host, OpensAtEnd(valve))
    }
}

/// A carrier hears that its client has gone only through an open valve.
struct OpensAtEnd(Valve);

impl Hold for OpensAtEnd {
    fn allow(&self, bytes: usize) {
        self.0.allow(bytes);
    }

    fn is_shut(&self) -> bool {
        self.0.is_shut()
    }

    fn spare_new_connections(&self) {
        self.0.spare_new_connections();
    }
}

impl Drop for OpensAtEnd {
    fn drop(&mut self) {
        self.allow(usize::MAX);
    }
}

macro_rules! play {
    ($site:expr => $($story:ident)*) => {$( $site.play(stringify!($story), |site| $story(site)); )*};
}

#[test]
fn the_contract_of_every_array_holds() {
    use common::contract::*;
    let site = Site::start(4, &[CARRIER]);
    contract_tests!(by play, site);
    play!(site => nothing_in_flight_lands_after_a_fence);
}

#[test]
fn no_write_that_is_stalled_in_the_target_lands_after_a_fence() {
    let site = Site::start(2, &[CARRIER]);
    play!(site =>
        another_hosts_fence_waits_for_it
        a_first_fence_waits_for_one_that_has_no_key
        a_killed_daemons_successor_waits_for_it
        a_killed_carrier_keeps_its_path_until_the_write_ends
    );
}

#[test]
fn no_write_that_is_held_on_its_way_lands_after_its_host_has_regained_the_lun() {
    let site = Site::start(2, &[CARRIER]);
    play!(site =>
        one_that_is_queued_on_a_dead_path
        one_whose_path_has_vanished_keeps_its_host_listed
        one_that_has_yet_to_reach_the_kernel_on_the_only_path
        a_flush_fails_once_the_target_may_have_restarted
        one_that_the_fabric_holds
    );
}

#[test]
fn a_lun_that_cannot_be_fenced_or_is_in_use_is_left_alone() {
    let tests = std::env::current_exe().unwrap();
    let site = Site::start(1, &[CARRIER, ("tests", tests.to_str().unwrap())]);
    play!(site =>
        disk_add_says_why_it_refuses
        disk_add_refuses_a_target_that_lacks_what_the_fence_needs
        a_writer_without_a_key_stays_off_the_holders_path
        the_packages_units_serve_the_daemons_account_and_not_its_group
        any_name_of_a_whole_lun_leads_to_its_wwid
    );
}

#[test]
#[ignore = "it boots another guest: run `make fibre-channel`"]
fn fibre_channel_ports_that_have_a_lun_under_two_numbers_are_one_path() {
    let site = Site::start(2, &[CARRIER]);
    let ((mut old, valve, op), (holding, other)) =
        (owner_with_write_at_valve(&site), site.fabrics());
    site.run(&format!("map_again 1 {holding} && cut_link 1 {other}"));
    put(&mut site.daemon(2), token(2, 0), 2);
    let mut new = site.daemon(1);
    assert_path_is_locked(&mut new, token(3, 0));
    // The lock also holds for a host that sees only the second number.
    site.run(&format!("rm /run/hosts/1/block/$(path 1 {holding})"));
    assert_path_is_locked(&mut new, token(3, 1));
    site.run(&format!("find_path 1 {holding}"));
    valve.allow(usize::MAX);
    assert!(old.wait(op).is_err());
    drop(old);
    assert_eq!(site.first_byte(), 2);
    put(&mut new, token(3, 2), 3);
    new.release(token(3, 2));
    site.run(&format!("mend_link 1 {other}"));
    assert_nothing_has_landed(&site, &mut new);
}

#[test]
#[ignore = "it boots another guest: run `make fibre-channel`"]
fn fibre_channel_is_the_only_transport_that_a_carrier_takes() {
    let site = Site::boot(Transport::Iscsi, 1, &[CARRIER]);
    let (refusal, reason) = (site.add().unwrap_err(), "is not Fibre Channel");
    assert!(matches!(&refusal, AdminError::Refused(why) if why.contains(reason)), "{refusal}");
    let why = site.daemon(1).run(token(1, 0), ArrayOp::Fence).unwrap_err().to_string();
    assert!(why.contains(reason), "{why}");
}

#[test]
#[ignore = "it boots another guest: run `make fibre-channel`"]
fn fibre_channel_fences_outlast_a_restart_of_the_target() {
    let site = Site::start(2, &[CARRIER]);
    let ((_old, valve, _), (holding, other)) = (owner_with_write_at_valve(&site), site.fabrics());
    site.run(&format!("hide_state 1 {holding} && cut_link 1 {holding}"));
    valve.allow(usize::MAX);
    site.fabric.wait_for("[ $(commands_in_kernel 1) != 0 ]").unwrap();
    let mut new = site.daemon(2);
    put(&mut new, token(2, 0), 2);
    new.run(token(2, 0), write(4096, 5, 512)).unwrap();
    site.run(&format!(
        "cut_link 1 {other}; hide_state 2 1; hide_state 2 2; cut_link 2 1; cut_link 2 2"
    ));
    site.run("restart_target && for host in 1 2; do mend_link $host 1 && mend_link $host 2; done");
    site.fabric.wait_for("[ $(commands_in_kernel 1) = 0 ]").unwrap();
    assert_eq!(site.first_byte(), 2);
    assert!(is_broken(&new.run(token(2, 0), ArrayOp::Flush)));
}

/// The target has the command, and its request for the data is lost with the link.
///
/// Linux's FC target waits for that data for ever, and hangs when the port logs in again. So the story ends there.
#[test]
fn a_write_that_is_cut_before_its_data_holds_up_no_fence_and_never_lands() {
    let site = Site::start(2, &[CARRIER]);
    let ((mut host, valve, op), (holding, _)) = (owner_with_write_at_valve(&site), site.fabrics());
    site.run(&format!("hold_frames 0 {holding}"));
    valve.allow(usize::MAX);
    site.fabric.wait_for("[ $(commands_in_kernel 1) != 0 ]").unwrap();
    site.run(&format!("sleep 1; link_down 1 {holding}; deliver_frames 0 {holding}"));
    site.run(&format!("cut_link 1 {holding}"));
    assert!(is_broken(&host.wait(op)));
    assert_eq!(site.first_byte(), 9);

    lose_and_regain(&site, &mut host);
    assert!(is_broken(&host.end_sessions(SessionsOf::ThisRun)), "that path is not clear");
    site.run(&format!("link_up 1 {holding}"));
    site.fabric.wait_for("grep -qs ft_prlo /proc/[0-9]*/stack").unwrap();
    assert_eq!(site.first_byte(), 3);
}

/// With `emulate_tas`, Linux's FC target never frees a write that its initiator has given up, and no fence returns.
#[test]
#[ignore = "it waits for over two minutes: run `make fibre-channel`"]
fn fibre_channel_fences_return_after_a_long_stall_if_the_target_sends_no_status_for_aborts() {
    let site = Site::start(2, &[CARRIER]);
    site.run("aborts_have_status=0 && restart_target");
    drop(owner_with_stalled_write(&site));
    // The kernel gives the write up after two minutes.
    thread::sleep(Duration::from_secs(135));
    let mut new = site.daemon(2);
    fence_beside_stalled_write(&site, &mut new, token(2, 0));
    put(&mut new, token(2, 1), 2);
    assert_eq!(site.first_byte(), 2);
}

/// Linux's FC target may never answer a fence after this, so the story ends with the stall.
#[test]
#[ignore = "it boots another guest: run `make fibre-channel`"]
fn fibre_channel_fences_do_not_pass_a_stalled_write_whose_link_has_flapped() {
    let site = Site::start(2, &[CARRIER]);
    let (old, (holding, _)) = (owner_with_stalled_write(&site), site.fabrics());
    drop(old);
    site.run(&format!("cut_link 1 {holding}; sleep 2; link_up 1 {holding}; sleep 8"));
    let mut new = site.daemon(2);
    for token in [token(2, 0), token(2, 1)] {
        let fence = new.submit(token, ArrayOp::Fence);
        thread::sleep(Duration::from_secs(10));
        assert!(!new.has_completed(fence) || is_broken(&new.wait(fence)));
        new.release(token);
    }
    site.fabric.release_writes().unwrap();
}

fn put(host: &mut Host, token: Token, fill: u8) {
    host.fence(token);
    host.run(token, write(0, fill, 512)).unwrap();
    host.run(token, ArrayOp::Flush).unwrap();
}

/// Returns host 1, which has a write in the target's drive.
fn owner_with_stalled_write(site: &Site) -> Host {
    let mut old = site.daemon(1);
    put(&mut old, token(1, 0), 9);
    site.fabric.hold_writes().unwrap();
    old.submit(token(1, 0), write(0, OLD, 512));
    wait_until("the write", || site.fabric.has_held_a_write()).unwrap();
    old
}

/// The fence must not end before the stalled write does.
fn fence_beside_stalled_write(site: &Site, new: &mut Host, token: Token) {
    let mut fence = new.submit(token, ArrayOp::Fence);
    let key = format!("0x{:08x}{:08x}", (0x54 << 24) + token.epoch.0, token.connection);
    wait_until("its key", || {
        // The first fence of a LUN asks for the registry's word.
        if new.has_completed(fence) {
            assert_eq!(new.wait(fence), Err(tandem_protocol::ArrayError::FirstFence));
            fence = new.submit(token, ArrayOp::Probe);
        }
        site.run("cat $DEVICE/pr/res_pr_registered_i_pts").contains(&key)
    })
    .unwrap();
    thread::sleep(Duration::from_secs(3));
    assert!(!new.has_completed(fence), "{:?}", new.wait(fence));
    site.fabric.release_writes().unwrap();
    drop(new.wait(fence));
    assert_eq!(site.first_byte(), OLD);
}

fn another_hosts_fence_waits_for_it(site: &Site) {
    let (mut old, mut new) = (owner_with_stalled_write(site), site.daemon(2));
    fence_beside_stalled_write(site, &mut new, token(2, 0));
    put(&mut new, token(2, 0), 2);
    assert!(old.run(token(1, 0), write(0, 3, 512)).is_err());
    assert_eq!(site.first_byte(), 2);
}

fn a_first_fence_waits_for_one_that_has_no_key(site: &Site) {
    site.fabric.hold_writes().unwrap();
    site.run(
        r"(printf '\1' | dd of=/dev/$(path 1 1) bs=512 conv=sync oflag=direct >/dev/null 2>&1 &)",
    );
    wait_until("the write", || site.fabric.has_held_a_write()).unwrap();
    let mut new = site.daemon(2);
    fence_beside_stalled_write(site, &mut new, token(1, 0));
    put(&mut new, token(1, 0), 2);
    assert_eq!(site.first_byte(), 2);
}

fn a_killed_daemons_successor_waits_for_it(site: &Site) {
    drop(owner_with_stalled_write(site));
    let mut new = site.daemon(1);
    fence_beside_stalled_write(site, &mut new, token(2, 0));
    put(&mut new, token(2, 0), 2);
    assert_eq!(site.first_byte(), 2);
}

fn a_killed_carrier_keeps_its_path_until_the_write_ends(site: &Site) {
    let (mut host, (_, other)) = (owner_with_stalled_write(site), site.fabrics());
    site.run(&format!("kill -9 $(carriers 1) && cut_link 1 {other}"));
    host.release(token(1, 0));
    assert_path_is_locked(&mut host, token(1, 1));
    site.fabric.release_writes().unwrap();
    site.fabric.wait_for("[ $(commands_in_kernel 1) = 0 ]").unwrap();
    put(&mut host, token(1, 2), 2);
    assert_eq!(site.first_byte(), 2);
    site.run(&format!("mend_link 1 {other}"));
}

fn assert_path_is_locked(host: &mut Host, token: Token) {
    let why = host.run(token, ArrayOp::Fence).unwrap_err().to_string();
    assert!(why.contains("still has its last user's commands"), "{why}");
    host.release(token);
}

/// Returns host 1, with a write that has passed its look at the reservation, and is halfway to its carrier.
fn owner_with_write_at_valve(site: &Site) -> (Host, Valve, OpId) {
    let (mut old, valve) = site.holdable_daemon(1);
    put(&mut old, token(1, 0), 9);
    valve.allow(4096);
    let op = old.submit(token(1, 0), write(0, OLD, 64 << 10));
    wait_until("the write", || valve.is_holding()).unwrap();
    valve.spare_new_connections();
    (old, valve, op)
}

/// Host 2 takes the LUN, and then host 1 has it again and gives it up.
fn lose_and_regain(site: &Site, host: &mut Host) {
    put(&mut site.daemon(2), token(2, 0), 2);
    host.release(token(1, 0));
    put(host, token(3, 0), 3);
    host.release(token(3, 0));
}

fn assert_nothing_has_landed(site: &Site, host: &mut Host) {
    wait_for("clear paths", || Ok(host.end_sessions(SessionsOf::ThisRun)?)).unwrap();
    assert_eq!((site.run("commands_in_kernel 1").as_str(), site.first_byte()), ("0", 3));
}

/// If the initiator has given the write up by then, Linux's FC target waits for its data for ever, and
/// answers no more resets. So no story can follow this one.
fn one_that_the_fabric_holds(site: &Site) {
    let ((mut host, valve, _), (holding, _)) = (owner_with_write_at_valve(site), site.fabrics());
    site.run(&format!("hold_frames 1 {holding}"));
    valve.allow(usize::MAX);
    site.fabric.wait_for("[ $(commands_in_kernel 1) != 0 ]").unwrap();
    lose_and_regain(site, &mut host);
    site.run(&format!("deliver_frames 1 {holding}"));
    assert_nothing_has_landed(site, &mut host);
}

fn one_that_is_queued_on_a_dead_path(site: &Site) {
    let ((mut host, valve, op), (holding, _)) = (owner_with_write_at_valve(site), site.fabrics());
    site.run(&format!("hide_state 1 {holding} && cut_link 1 {holding}"));
    valve.allow(usize::MAX);
    site.fabric.wait_for("[ $(commands_in_kernel 1) != 0 ]").unwrap();
    site.run(&format!("show_state 1 {holding}"));
    assert!(is_broken(&host.wait(op)));
    lose_and_regain(site, &mut host);

    // `disk remove` would end the reservation if either of these succeeded.
    let whose =
        SessionsOf::Host { host: "h1".parse().unwrap(), initiator: initiator_name().into() };
    assert!(is_broken(&site.daemon(2).end_sessions(whose)));
    assert!(is_broken(&host.end_sessions(SessionsOf::ThisRun)));
    assert_ne!(site.run("commands_in_kernel 1"), "0");
    site.run(&format!("mend_link 1 {holding}"));
    assert_nothing_has_landed(site, &mut host);
}

fn one_whose_path_has_vanished_keeps_its_host_listed(site: &Site) {
    let ((mut host, valve, _), (holding, _)) = (owner_with_write_at_valve(site), site.fabrics());
    site.run(&format!("hide_state 1 {holding} && cut_link 1 {holding}"));
    valve.allow(usize::MAX);
    site.fabric.wait_for("[ $(commands_in_kernel 1) != 0 ]").unwrap();
    site.run(&format!("show_state 1 {holding} && lose_path 1 {holding}"));
    lose_and_regain(site, &mut host);
    site.fabric.wait_for("[ -z \"$(carriers 1)\" ]").unwrap();
    let why = host.end_sessions(SessionsOf::ThisRun).unwrap_err().to_string();
    assert!(why.contains("it has gone"), "{why}");
    site.run(&format!("find_path 1 {holding}"));
    assert_nothing_has_landed(site, &mut host);
}

/// Without the path's lock, the host would make that path the holder again, and the write would land.
fn one_that_has_yet_to_reach_the_kernel_on_the_only_path(site: &Site) {
    let ((mut old, valve, op), (_, other)) = (owner_with_write_at_valve(site), site.fabrics());
    site.run(&format!("cut_link 1 {other}"));
    put(&mut site.daemon(2), token(2, 0), 2);
    let mut new = site.daemon(1);
    assert_path_is_locked(&mut new, token(3, 0));
    valve.allow(usize::MAX);
    assert!(old.wait(op).is_err());
    drop(old);
    assert_eq!(site.first_byte(), 2);
    // The second of these finds its only path to be the holder.
    put(&mut new, token(3, 1), 3);
    put(&mut new, token(3, 2), 4);
    assert_eq!(site.first_byte(), 4);
    site.run(&format!("mend_link 1 {other}"));
}

/// A restart changes PRgeneration, and so does a registration, which leaves no unit attention.
fn a_flush_fails_once_the_target_may_have_restarted(site: &Site) {
    let mut host = site.daemon(1);
    put(&mut host, token(1, 0), 2);
    host.run(token(1, 0), write(0, 3, 512)).unwrap();
    site.run("register 2 1 0x5400000000000001");
    assert!(is_broken(&host.run(token(1, 0), ArrayOp::Flush)));
    put(&mut host, token(1, 1), 3);
}

fn disk_add_says_why_it_refuses(site: &Site) {
    for (spoil, mend, reason) in [
        (
            ": >/run/hosts/1/etc/luns",
            "echo $WWID >/run/hosts/1/etc/luns",
            "/etc/tandem/luns does not list it",
        ),
        ("cut_link 1 2", "mend_link 1 2", "two working paths, and this machine has 1"),
        ("map_paths LVM-1", "unmap_paths", "has given it to LVM"),
        (
            "start_multipathd 'reservation_key 0x7'",
            "stop_multipathd",
            "multipathd has a reservation_key",
        ),
    ] {
        site.run(spoil);
        let refusal = site.add().unwrap_err();
        assert!(matches!(&refusal, AdminError::Refused(why) if why.contains(reason)), "{refusal}");
        assert!(site.run("cat $DEVICE/pr/res_pr_registered_i_pts").ends_with("None"));
        site.run(mend);
    }
    site.run("start_multipathd ''");
    let mut host = Host::on(site.add().unwrap(), site.options(site.fabric.carriers(1)));
    put(&mut host, token(1, 0), 2);
    site.run("stop_multipathd");
}

/// Stands in for a lesser target, by spoiling each PERSISTENT RESERVE OUT of one service action. `spoil` gets
/// the request from its CDB on.
fn lesser_target(site: &Site, action: u8, spoil: fn(&mut [u8])) -> SocketAddr {
    let (listener, carriers) = (TcpListener::bind("127.0.0.1:0").unwrap(), site.fabric.carriers(1));
    let address = listener.local_addr().unwrap();
    let relay = move |mut client: TcpStream| {
        let mut server = TcpStream::connect(carriers)?;
        let (mut replies, mut to_client) = (server.try_clone()?, client.try_clone()?);
        thread::spawn(move || io::copy(&mut replies, &mut to_client));
        let mut header = [0; 4];
        while client.read_exact(&mut header).is_ok() {
            let mut request = vec![0; u32::from_be_bytes(header) as usize];
            client.read_exact(&mut request)?;
            let cdb =
                request.windows(10).position(|it| it == [0x5f, action, 1, 0, 0, 0, 0, 0, 24, 0]);
            cdb.inspect(|at| spoil(&mut request[*at..]));
            server.write_all(&[&header[..], &request].concat())?;
        }
        server.shutdown(Shutdown::Write)
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            thread::spawn(move || relay(client));
        }
    });
    address
}

fn disk_add_refuses_a_target_that_lacks_what_the_fence_needs(site: &Site) {
    // The first sets SPEC_I_PT, which only REGISTER may have. The second clears APTPL.
    let without_abort = lesser_target(site, 5, |request| request[request.len() - 4] = 0x08);
    let forgetful = lesser_target(site, 6, |request| request[request.len() - 4] = 0);
    for (target, reason) in [(without_abort, "no PREEMPT AND ABORT"), (forgetful, "(APTPL)")] {
        let admin = ArrayAdmin::new(site.options(target));
        let refusal = block_on(admin.adopt(&unadded(), DISK_BYTES, true)).unwrap_err();
        assert!(matches!(&refusal, AdminError::Refused(why) if why.contains(reason)), "{refusal}");
        assert!(site.run("cat $DEVICE/pr/res_pr_registered_i_pts").ends_with("None"));
    }
}

fn a_writer_without_a_key_stays_off_the_holders_path(site: &Site) {
    let spec = DiskSpec::new(DiskId(1), "vm".into(), DISK_BYTES, site.volume.clone());
    let try_unmapping = || block_on(site.admin().try_unmapping(&spec, async { true }));
    assert!(try_unmapping().unwrap().0.uri.contains("unmap=tried"));
    put(&mut site.daemon(1), token(1, 0), 2);
    let (_, other) = site.fabrics();
    site.run(&format!("cut_link 1 {other}"));
    assert!(try_unmapping().unwrap_err().to_string().contains("reserved for another"));
    site.run(&format!("mend_link 1 {other}"));
}

fn the_packages_units_serve_the_daemons_account_and_not_its_group(site: &Site) {
    for unit in ["tandem-scsi.socket", "tandem-scsi@.service"] {
        let folder = concat!(env!("CARGO_MANIFEST_DIR"), "/../../packaging/systemd");
        let text = std::fs::read_to_string(format!("{folder}/{unit}")).unwrap();
        site.run(&format!("cat >/etc/systemd/system/{unit} <<'END'\n{text}END"));
    }
    site.run("start_systemd");
    let as_user = |id| {
        site.fabric
            .run(&format!("under_systemd {id} tests --ignored --nocapture use_the_machines_socket"))
    };
    assert!(as_user("qemu").unwrap_err().to_string().contains("this account may not use"));
    as_user("tandem").unwrap();
    assert_eq!(site.first_byte(), 2);
    site.run("stop_systemd");
}

#[test]
#[ignore = "another test runs it within the guest"]
fn use_the_machines_socket() {
    if Path::new("/programs/functions.sh").exists() {
        let admin = ArrayAdmin::new(ClientOptions::default());
        let volume = block_on(admin.adopt(&unadded(), DISK_BYTES, false)).unwrap().volume;
        put(&mut Host::on(volume, ClientOptions::default()), token(1, 0), 2);
    }
}

fn any_name_of_a_whole_lun_leads_to_its_wwid(site: &Site) {
    let uri_of =
        |name: &str| site.run(&format!("DEVICE_NAME={name} tests --ignored --nocapture print_uri"));
    site.run("ln -s /dev/$(path 1 1) /tmp/by-id && addpart /tmp/by-id 1 2048 2048");
    assert!(uri_of("/tmp/by-id").contains(Fabric::URI));
    assert!(uri_of("/dev/$(path 1 1)1").contains("is a partition"));
    assert!(uri_of("/dev/vda").contains("is not a SCSI LUN"));
    site.run("delpart /tmp/by-id 1 && map_paths mpath-1");
    assert!(uri_of("/dev/dm-0").contains(Fabric::URI));
}

#[test]
#[ignore = "another test runs it within the guest"]
fn print_uri() {
    if let Some(name) = std::env::var_os("DEVICE_NAME") {
        println!("{:?}", VolumeUri::of_device(Path::new(&name)));
    }
}
